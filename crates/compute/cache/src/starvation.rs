//! A *locker* that waits for foreign keys' checks, which pass every queue.
//!
//! FOR UPDATE and DELETE must wait for each `KeyShare`, and while children are inserted without a break there is always one.
//! So two things happen, in turn:
//!
//! - While the checks that it has found go on, it holds up no one that they don't. An UPDATE passes it, as in PostgreSQL.
//! - Once all of those have ended, it is only being overtaken. New checks then queue too, and the row drains.
//!
//! **Invariant.** That delays a check for a bounded time, and is no wait to the search for deadlocks. So it fails no one who may wait.

use serde::{Deserialize, Serialize};
use tidepool_base::Key;
use tidepool_btree::Leaf;
use tidepool_protocol::{LockMode, Premise};

use crate::message::Want;
use crate::outbox::Outbox;
use crate::roster::Rank;
use crate::row_locks::{HolderKind, RowLocks};

/// Both are in reports. A shorter wait is an ordinary one, and keeps its place.
const PATIENCE: u32 = 3;
const LONGEST_DRAINING: u32 = 20;

#[derive(Debug, Serialize, Deserialize)]
pub struct Starvation {
    /// The last of the checks that the locker has found. None while the row drains.
    last_found: Option<Rank>,
    reports: u32,
}

pub fn waits_for_checks(mode: LockMode) -> bool {
    mode.conflicts_with(LockMode::KeyShare)
}

fn is_check(holder: HolderKind) -> bool {
    holder.mode == LockMode::KeyShare
}

impl RowLocks {
    /// Whether those in weaker modes go past the lockers.
    #[inline]
    pub fn are_lockers_passed(&self) -> bool {
        self.starvation.as_ref().is_some_and(|it| it.last_found.is_some() && it.reports >= PATIENCE)
            && self.holders.any(is_check)
    }

    /// Whether a foreign key's check is to queue. One that must not wait hears that the row is busy, since most checks first ask so.
    #[inline]
    pub fn delays_check(&self, want: &Want) -> bool {
        want.mode == LockMode::KeyShare
            && !matches!(want.premise, Premise::Peek)
            && self.starvation.as_ref().is_some_and(|it| it.last_found.is_none())
            && self.has_locker()
    }

    fn has_locker(&self) -> bool {
        self.waiters.any(|it| waits_for_checks(it.mode))
    }

    /// The last check, if any is in the first locker's way.
    fn last_check_in_the_way(&self) -> Option<Rank> {
        let (_, locker) = self.waiters.first(0, |it| waits_for_checks(it.mode))?;
        let transaction = locker.operation.transaction;
        self.holders.alike(is_check).find(|it| !it.is_own_to(transaction, locker.want()))?;
        Some(self.holders.last(is_check)?.0)
    }

    pub fn may_starve_locker(&self) -> bool {
        self.starvation.is_some() || self.last_check_in_the_way().is_some()
    }

    /// For each report.
    pub fn review_starvation(&mut self, key: &Key, leaf: &Leaf, outbox: &mut Outbox) {
        let in_the_way = self.last_check_in_the_way();
        let afresh = in_the_way.map(|last| Starvation { last_found: Some(last), reports: 0 });
        let first_check = self.holders.first(0, is_check).map(|(rank, _)| rank);
        let next = match self.starvation.take().map(|it| *it) {
            Some(Starvation { last_found: None, reports }) => {
                if reports < LONGEST_DRAINING && self.has_locker() {
                    Some(Starvation { last_found: None, reports: reports + 1 })
                } else {
                    self.serve_checks(key, leaf, outbox);
                    None
                }
            }
            Some(Starvation { last_found, reports }) if in_the_way.is_some() => {
                Some(match reports >= PATIENCE && first_check > last_found {
                    true => Starvation { last_found: None, reports: 0 },
                    false => Starvation { last_found, reports: reports.saturating_add(1) },
                })
            }
            _ => afresh,
        };
        self.starvation = next.map(Box::new);
    }
}
