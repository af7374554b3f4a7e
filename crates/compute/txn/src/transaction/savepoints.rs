//! Going back to an earlier step, for a savepoint or a rerun point.

use std::collections::BTreeMap;

use tidepool_base::planted;

use super::buffer::Step;
use super::{Result, Source, State, Transaction};
use crate::{LockMode, Request, RowKey};

/// A point to roll back to. Savepoints nest: releasing or rolling back to one ends all later ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Savepoint {
    depth: usize,
}

#[derive(Default)]
pub(super) struct Savepoints {
    /// The step of each, and how long `touched` was then.
    stack: Vec<(Step, usize)>,
    /// The slots written or locked since the first.
    touched: Vec<usize>,
    /// When more was asked for on a locked or written slot, and what its lock was before. Since the first savepoint
    /// or the rerun point.
    upgrades: Vec<(Step, usize, Option<LockMode>)>,
}

impl Savepoints {
    pub fn is_empty(&self) -> bool {
        self.stack.is_empty()
    }

    /// What the next one will be.
    pub fn next(&self) -> Savepoint {
        Savepoint { depth: self.stack.len() }
    }

    /// In order.
    pub fn steps(&self) -> impl DoubleEndedIterator<Item = Step> {
        self.stack.iter().map(|(step, _)| *step)
    }

    pub fn any_within(&self, above: Step, through: Step) -> bool {
        let next = self.stack.partition_point(|(step, _)| *step <= above);
        self.stack.get(next).is_some_and(|(step, _)| *step <= through)
    }

    pub fn note_touched(&mut self, position: usize) {
        if let Some(&(_, start)) = self.stack.last()
            && self.touched[start..].last() != Some(&position)
        {
            self.touched.push(position);
        }
    }

    pub fn note_upgrade(&mut self, step: Step, position: usize, before: Option<LockMode>) {
        self.upgrades.push((step, position, before));
    }

    /// After a spill, which has taken some slots away and moved the others.
    pub fn follow_slots(&mut self, moved: impl Fn(usize) -> Option<usize>) {
        let mut kept = 0;
        let mut starts = self.stack.iter_mut().map(|(_, start)| start).peekable();
        for index in 0..self.touched.len() {
            while let Some(start) = starts.next_if(|start| **start <= index) {
                *start = kept;
            }
            if let Some(position) = moved(self.touched[index]) {
                self.touched[kept] = position;
                kept += 1;
            }
        }
        starts.for_each(|start| *start = kept);
        self.touched.truncate(kept);
        self.upgrades
            .retain_mut(|(_, position, _)| moved(*position).map(|to| *position = to).is_some());
    }
}

impl Transaction {
    pub fn savepoint(&self) -> Savepoint {
        let State { savepoints, buffer, .. } = &mut *self.state();
        let savepoint = savepoints.next();
        savepoints.stack.push((buffer.now(), savepoints.touched.len()));
        savepoint
    }

    /// Ends the savepoint and keeps what was done since.
    pub fn release(&self, savepoint: Savepoint) {
        let state = &mut *self.state();
        state.savepoints.stack.truncate(savepoint.depth);
        if state.savepoints.is_empty() {
            state.savepoints.touched.clear();
            state.checks.forget_standing();
        }
        state.forget_needless_upgrades();
    }

    /// Undoes later writes, and gives up later locks. The savepoint stays. No interrupt stops this.
    pub async fn rollback_to(&self, savepoint: Savepoint) -> Result<()> {
        // Whatever led here may itself be the result of a wrong premise, which must not be undone unverified.
        if !self.usable_state()?.may_keep_premises_past(savepoint) {
            self.observe(Source::Rows).await?;
        }
        let (step, _) = self.state().savepoints.stack[savepoint.depth];
        self.undo(step, |State { savepoints, .. }| {
            savepoints.stack.truncate(savepoint.depth + 1);
            savepoints.touched.split_off(savepoints.stack[savepoint.depth].1)
        })
        .await
    }

    /// Undoes all that was done from `step` on, spilled or not. `touched` lists the slots that may
    /// have changed since, and is asked once slots have stopped moving.
    pub(super) async fn undo(
        &self,
        step: Step,
        touched: impl FnOnce(&mut State) -> Vec<usize>,
    ) -> Result<()> {
        if self.has_spilled() {
            Box::pin(self.land_batches()).await?;
        }
        let (mut unlocked, mut weakened) = (Vec::new(), BTreeMap::new());
        {
            let state = &mut *self.usable_state()?;
            let mut positions = touched(state);
            state.note_locks_given_up(&positions, step);
            state.count_checks_as_reads(step);
            // There is no `..`, so that a new field must be given its place here.
            let State {
                buffer,
                spill,
                savepoints,
                turns,
                // The premises that it undoes have been verified or dropped by now, and views end with their statements.
                attempt: _,
                views: _,
                // These the connection sets.
                isolation: _,
                escrow: _,
                allowance: _,
                // What it has learnt stays known, and what it has held may still be.
                snapshot: _,
                memo: _,
                reads: _,
                checks: _,
                foreseeing: _,

                awaited: _,
                origins: _,
                locking_paces: _,
                table_locks: _,
                has_taken: _,
                has_asked_to_log: _,
                has_spilled: _,
                carried_cost: _,
                failure: _,
                redefinition: _,
                ended: _,
            } = state;
            // A spilled write may have come back into any slot: see `spill/README.md`.
            if spill.as_mut().is_some_and(|spill| spill.undo(step))
                && !planted!(spill_rollback_misses_restored_write)
            {
                positions = (0..buffer.slots().len()).collect();
            }
            buffer.events.undo(step);
            unlocked.extend(positions.into_iter().filter_map(|it| buffer.undo(it, step)));
            turns.forget_undone(buffer, step);
            while let Some((_, position, before)) = savepoints.upgrades.pop_if(|it| it.0 >= step) {
                let slot = buffer.slot(position);
                // A write from before the savepoint may have had its lock only after it.
                let Some(mode) = before.max(slot.mode_kept_for_writes()) else { continue };
                if slot.mode > Some(mode) || slot.mode == Some(mode) && slot.mode == before {
                    slot.mode = Some(mode);
                    slot.uses.end_above(mode);
                    weakened.insert(slot.row.clone(), mode);
                }
            }
        }
        self.retract(weakened.into_iter().collect(), unlocked).await
    }

    pub(super) async fn give_up(
        &self,
        weakened: Vec<(RowKey, LockMode)>,
        unlocked: Vec<RowKey>,
    ) -> Result<()> {
        if !weakened.is_empty() {
            self.request(Request::Weaken(weakened)).await?;
        }
        if !unlocked.is_empty() {
            self.request(Request::Unlock(unlocked)).await?;
        }
        Ok(())
    }
}

impl State {
    /// Whether all that it has done since is to assume that keys are taken, which only its commit or its rollback will verify.
    fn may_keep_premises_past(&self, savepoint: Savepoint) -> bool {
        let (step, first) = self.savepoints.stack[savepoint.depth];
        let is_only_required = |&position: &usize| {
            let slot = &self.buffer.slots()[position];
            slot.is_at_most_required() && !slot.may_be_held()
        };
        !self.attempt.premises.findings.is_empty()
            && self.savepoints.touched[first..].iter().all(is_only_required)
            && self.savepoints.upgrades.last().is_none_or(|it| it.0 < step)
    }

    pub(super) fn may_go_back(&self) -> bool {
        !self.savepoints.is_empty() || self.attempt.midway.is_some()
    }

    pub(super) fn forget_needless_upgrades(&mut self) {
        if !self.may_go_back() {
            self.savepoints.upgrades.clear();
        }
    }
}
