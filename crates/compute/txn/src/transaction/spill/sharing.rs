//! The `Share` locks of a transaction that spills.
//!
//! An intent has room for one holder, and whoever writes it must have the key alone for a moment. So
//! the transaction takes these locks itself, as a small one does. Only when they outgrow its memory do
//! they become intents, and only those that no one else shares.

use super::LEAST_RESIDENT_BYTES;
use super::batch::{MAX_FOUND_BYTES, ranges_of, write_of};
use super::locking::answers_in;
use super::locking::into_locked;
use super::sweep::{ROWS_PER_COMMIT, commit_sweep};
use crate::intent::{Intent, WriterId};
use crate::transaction::{Result, State, Transaction};
use crate::{LockMode, LockedRow, Premise, Request, RowKey, WaitPolicy, Write};

impl Transaction {
    /// Comes after a batch is sent, when only the slots that stay in memory are left.
    pub(super) async fn limit_shared_locks(&self) -> Result<()> {
        let parts = {
            let state = self.state();
            if state.buffer.footprint() < state.allowance.shares_due_at {
                return Ok(());
            }
            state.shared_slots()
        };
        for positions in parts {
            self.wait_for_batches(0).await?;
            self.spill_shared_locks(&positions).await?;
        }
        self.state().buffer.make_blank_slots_spillable();
        self.send_batch(true)?;
        self.state().allow_more_shares();
        Ok(())
    }

    /// Gives up the locks of those slots for which it could store an intent.
    async fn spill_shared_locks(&self, positions: &[usize]) -> Result<()> {
        let writer = self.state().spill.as_ref().expect("it is spilling").writer;
        let key_of = |&position: &usize| self.state().buffer.slots()[position].row.clone();
        let rows = positions.iter().map(key_of).collect();
        let errand = self.begin_helper()?;
        self.adopt(errand.request_raw(Request::LockFor(self.id())).await)?;
        // No row changes its meaning, so to other sharers this is a sweep.
        let lock = Request::Lock { rows, mode: LockMode::NoKeyUpdate, wait: WaitPolicy::Sweep };
        let answers = answers_in(self.adopt(errand.request_raw(lock).await)?);

        let (mut writes, mut spilled, mut at_work) = (Vec::new(), Vec::new(), Vec::new());
        for (position, answer) in positions.iter().zip(answers.expect("nothing was assumed")) {
            let Some(found) = answer else { continue };
            match Intent::of_locked(&found) {
                None => writes.push(share(key_of(position), writer, found)?),
                Some(own) if own.writer == writer => {}
                Some(other) => {
                    let ending = errand.ending_unless_known(other.writer, &mut at_work).await;
                    let Some(ending) = self.adopt(ending)? else { continue };
                    writes.push(share(
                        key_of(position),
                        writer,
                        into_locked(other, Some(&ending)),
                    )?);
                }
            }
            spilled.push(*position);
        }
        // The bases are right only if the transaction has had its locks until now.
        self.vouch_despite_lapse().await?;
        let notes = self.state().note_shares(&writes);
        writes.extend(notes);
        self.adopt(commit_sweep(&errand, writes).await)?;

        let rows = spilled.iter().map(key_of).collect();
        spilled.iter().for_each(|&position| self.state().buffer.forget_lock(position));
        self.request_raw(Request::Unlock(rows)).await.map(drop)
    }
}

impl State {
    /// The positions of the slots that only share a row, in key order, one commit's worth at a time.
    fn shared_slots(&self) -> Vec<Vec<usize>> {
        let slots = self.buffer.slots();
        let mut shared = Vec::from_iter((0..slots.len()).filter(|&it| slots[it].only_shares()));
        shared.sort_unstable_by_key(|&position| &slots[position].row);
        let (mut parts, mut bytes) = (Vec::<Vec<usize>>::new(), 0);
        for position in shared {
            match parts.last_mut() {
                Some(part) if part.len() < ROWS_PER_COMMIT && bytes < MAX_FOUND_BYTES => {
                    part.push(position)
                }
                _ => {
                    parts.push(vec![position]);
                    bytes = 0;
                }
            }
            bytes += slots[position].held_bytes();
        }
        parts
    }

    /// Counts these intents as a batch, and returns the writes that tell the sweep where they are.
    fn note_shares(&mut self, intents: &[Write]) -> Vec<Write> {
        let spill = self.spill.as_mut().expect("it is spilling");
        intents.iter().for_each(|write| spill.extend_to(&write.row, None));
        let ranges = ranges_of(intents.iter().map(|write| &write.row));
        spill.notes.for_batch(spill.writer, spill.free_lane(), intents.len(), &ranges)
    }

    /// The more locks have had to stay, the longer until it tries them all again.
    pub(super) fn allow_more_shares(&mut self) {
        let kept = self.buffer.footprint();
        let more = self.allowance.memory_bytes.max(LEAST_RESIDENT_BYTES).max(kept / 4);
        self.allowance.shares_due_at = kept.saturating_add(more);
    }
}

fn share(row: RowKey, writer: WriterId, base: LockedRow) -> Result<Write> {
    let (versions, marks) = Default::default();
    write_of(row, &Intent { writer, mode: LockMode::Share, base, versions, marks }, Premise::Held)
}
