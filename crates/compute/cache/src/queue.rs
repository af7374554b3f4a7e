//! Taking from the head of a queue: `ORDER BY id LIMIT n FOR UPDATE SKIP LOCKED`.
//!
//! Asking row by row, a worker would chase the head for ever. So [`Action::LockFirst`] chooses at the
//! leaf, and moves right by itself until it has locked something.
//!
//! **Invariant.** A taker gets only rows of its snapshot, and passes one of those only if another transaction has locked it
//! since. So it never sees half of a commit, however many leaves and requests it takes.
//!
//! Behind the head lie leaves that are empty, but can't be retired for some seconds: hundreds, on a
//! busy queue. An operation that crosses one earns its node a *vacancy*. That is a read right like a
//! copy, and is revoked like one before anyone may lock a key there. So a node can skip its vacancies
//! without a message, and still never miss a row that is inserted behind the head.
//!
//! A vacancy outlives its leaf. Were it revoked when the leaf retires, every taker would have to follow
//! the detours of a hundred retirements a second. Instead, a leaf that absorbs another assumes that anyone
//! may have a vacancy in its range, and revokes by range before its next write. No row can appear in a
//! retired leaf's range before that. The retiring leaf first makes sure that its grants have arrived
//! (`sharers.rs`), or one could come after its heir's revocation.

use tidepool_base::{Incarnation, Key, KeyRange, Shortcut};
use tidepool_protocol::Taken;

use crate::contents::Contents;
use crate::message::{Action, Message, Operation, Outcome};
use crate::pool::Pool;
use crate::site::Site;

impl Pool {
    /// Returns the operation if it is to go on, with the next leaf.
    pub fn lock_first(
        &mut self,
        site: &mut Site,
        index: usize,
        mut operation: Operation,
    ) -> Option<(Operation, Option<u64>)> {
        let Contents { page, locks, .. } = &mut self.owned[index].contents;

        let caller = operation.caller();
        let Action::LockFirst { range, mode, count, pick, snapshot, .. } = &mut operation.action
        else {
            unreachable!()
        };
        let (rows, changed) =
            locks.lock_first(caller, range, *mode, (*count, pick, *snapshot), page);
        let next = match rows.iter().last() {
            Some((last, _)) if rows.len() == *count as usize => Some(Key::from(last).successor()),
            _ => page.range.end.clone(),
        };
        let rest = next.map(|start| KeyRange { start, end: range.end.clone() });
        match rest.filter(|rest| !rest.is_empty()) {
            Some(rest) if rows.is_empty() => {
                // Where there are no locks, every row is free.
                let is_vacant =
                    locks.is_empty() && locks.first_free_row(&page.range, *mode, page).is_none();
                let right = page.right;
                *range = rest;
                if is_vacant && Shortcut::Vacancies.is_on() {
                    self.grant_vacancy(site, index, caller.transaction.node);
                }
                return Some((operation, right));
            }
            rest => {
                site.outbox.answer(caller, Outcome::Taken(Taken { rows, changed, rest }.into()))
            }
        }
        None
    }

    fn grant_vacancy(&mut self, site: &mut Site, index: usize, to: Incarnation) {
        let (id, owned) = (self.id(index), &mut self.owned[index]);
        if owned.may_share() && site.homes.is_staying(site.me) && site.homes.is_staying(to) {
            owned.sharers.add(to);
            let range = owned.contents.page.range.clone();
            site.outbox.send(to, Message::Vacancy { page: id, range });
        }
    }
}
