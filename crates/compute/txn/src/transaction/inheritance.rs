//! A second run that keeps the locks of the first.
//!
//! DDL makes those run again who have used what it changes ahead of a lock. If they let go of that lock, each would
//! land at the back of its queue, which clients can tell. So after a long wait the second run is in the same
//! transaction of the node. So it is after a wrong premise that came after a wait (`waits.rs`). It starts with blank slots and asks for its locks as usual, and is granted them at once.
//!
//! **Invariant.** It gives up none of those locks until it is made final, and then all that it does not need. To keep a later
//! lock and wait again for an earlier one would be a deadlock that the program could not have made.
//!
//! Its increments stay increments. If they became locks, a hot row would pass one run at a time, all behind would wait
//! until the next DDL, and the queue would renew itself.

use std::collections::BTreeSet;

use tidepool_base::mark;

use super::attempt::Attempt;
use super::buffer::Slot;
use super::{Result, State, Transaction};
use crate::{Request, RowKey};

#[derive(Default)]
pub(super) struct Inheritance {
    /// If an earlier run has left it locks, of which its slots know nothing: their keys.
    rows: Option<BTreeSet<RowKey>>,
    /// The rows on which an earlier run may have left a reservation.
    reserved_before: BTreeSet<RowKey>,
}

impl Attempt {
    /// Whether its locks would be good for another run. A provisional row is not, nor can a promise be taken back.
    pub fn may_keep_locks(&self) -> bool {
        !self.premises.chain.is_following()
            && !self.premises.chain.has_promised()
            && !self.staging.is_rehearsal()
    }
}

impl Inheritance {
    pub fn is_heir(&self) -> bool {
        self.rows.is_some()
    }

    /// A commit may have locked the keys of the premises too.
    pub fn inherit(&mut self, slots: &[Slot]) {
        self.note_reservations(slots);
        let slots = slots.iter().filter(|slot| slot.may_be_held() || slot.premise.is_some());
        mark!(second_run_keeps_locks);
        self.rows.get_or_insert_default().extend(slots.map(|slot| slot.row.clone()));
    }

    pub fn note_reservations(&mut self, slots: &[Slot]) {
        let reserved = slots.iter().filter(|slot| slot.is_reserved());
        self.reserved_before.extend(reserved.map(|slot| slot.row.clone()));
    }

    /// Whether the row's owner would count an earlier run's increment along with this one's. It may then refuse one
    /// that fits, so nothing is assumed of it.
    pub fn would_count_twice(&self, row: &RowKey) -> bool {
        self.rows.is_some() && self.reserved_before.contains(row)
    }

    /// Takes the inherited keys out of a request that gives up locks, and says whether that was all.
    #[inline]
    pub fn puts_off(&self, request: &mut Request) -> bool {
        match (&self.rows, request) {
            (Some(inherited), Request::Unlock(rows)) => {
                rows.retain(|row| !inherited.contains(row));
                rows.is_empty()
            }
            (Some(inherited), Request::Weaken(rows)) => {
                rows.retain(|(row, _)| !inherited.contains(row));
                rows.is_empty()
            }
            _ => false,
        }
    }
}

impl Transaction {
    /// For a rerun point before its beginning. If the second run is to keep the locks, this becomes that run's
    /// transaction, and says so. Otherwise it must end. It has no views by now.
    pub async fn start_over(&self) -> bool {
        let has_locked_findings = self.state().attempt.rank_notes.has_locked_findings;
        if has_locked_findings || Box::pin(self.keep_awaited_locks()).await.is_err() {
            return false;
        }
        let shared = self.state().shared_rows();
        let has_forecast = {
            let state = &mut *self.state();
            if !state.attempt.premises.keeps_locks() || state.ended || state.turns.has_ever_booked()
            {
                return false;
            }
            let State { isolation, escrow, allowance, awaited, attempt, buffer, snapshot, .. } =
                std::mem::take(state);
            *state = State {
                isolation,
                escrow: escrow.for_second_run(),
                allowance,
                awaited,
                ..State::default()
            };
            state.awaited.ask_again();
            (state.attempt.gate, state.attempt.inheritance) = (attempt.gate, attempt.inheritance);
            // A commit has taken its slots along, but then the second run has its commit in hand too.
            state.attempt.inheritance.inherit(buffer.slots());
            snapshot.into_iter().for_each(|it| self.0.engine.release_snapshot(self.0.id, it));
            attempt.premises.chain.has_forecast()
        };
        let must_leave = has_forecast || shared.is_some();
        if must_leave && self.request(Request::LeaveChains).await.is_err() {
            return false;
        }
        match shared {
            Some(rows) => Box::pin(self.take_shared_rows(rows)).await,
            None => true,
        }
    }

    /// Leaves it with just the locks that its slots have.
    pub(super) async fn disinherit(&self) -> Result<()> {
        let (mut unlocked, mut weakened) = (Vec::new(), Vec::new());
        {
            let State { attempt, buffer, failure, .. } = &mut *self.state();
            let Inheritance { rows, .. } = std::mem::take(&mut attempt.inheritance);
            for row in rows.filter(|_| failure.is_none()).unwrap_or_default() {
                match buffer.find(&row) {
                    Some(slot) if slot.newest().is_some() => {}
                    Some(&Slot { mode: Some(mode), .. }) => weakened.push((row, mode)),
                    _ => unlocked.push(row),
                }
            }
        }
        self.retract(weakened, unlocked).await
    }
}
