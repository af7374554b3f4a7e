//! Taking from the head of a queue: `ORDER BY id LIMIT n FOR UPDATE SKIP LOCKED`.
//!
//! Asking row by row, a worker would chase the head for ever. So [`Action::LockFirst`] chooses at the
//! leaf, and moves right by itself until it has locked something.
//!
//! Behind the head lie leaves that are empty, but can't be retired for some seconds: hundreds, on a
//! busy queue. An operation that crosses one earns its node a *vacancy*. That is a read right like a
//! copy, and is revoked like one before anyone may lock a key there. So a node can skip its vacancies
//! without a message, and still never miss a row that is inserted behind the head.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use tidepool_base::{Incarnation, Key, KeyRange, PageId, RowBatch, Timestamp, TreeId};
use tidepool_btree::Page;

use crate::cache::Contents;
use crate::{Action, Message, Operation, Outcome, PageCache};

/// A node may forget a vacancy at any time, and beyond this many it does.
const MAX_VACANCIES: usize = 16_384;

/// The leaves that this node knows to have no rows.
#[derive(Default)]
pub struct Vacancies {
    /// Where each ends, by where it starts.
    ranges: BTreeMap<(TreeId, Key), Key>,
    starts: FxHashMap<PageId, Key>,
}

impl Vacancies {
    pub fn insert(&mut self, page: PageId, KeyRange { start, end }: KeyRange) {
        if let Some(end) = end.filter(|_| self.starts.len() < MAX_VACANCIES) {
            self.starts.insert(page, start.clone());
            self.ranges.insert((page.tree, start), end);
        }
    }

    pub fn remove(&mut self, page: PageId) {
        if let Some(start) = self.starts.remove(&page) {
            self.ranges.remove(&(page.tree, start));
        }
    }

    /// The first key from `key` on that may have a row, unless that is `key` itself.
    fn skip(&self, tree: TreeId, key: &Key) -> Option<Key> {
        let (first, end) = self.ranges.range(..=(tree, key.clone())).next_back()?;
        if first.0 != tree || end <= key {
            return None;
        }
        let mut reached = end;
        for ((of, start), end) in self.ranges.range(first..).skip(1) {
            if *of != tree || start > reached {
                break;
            }
            reached = reached.max(end);
        }
        Some(reached.clone())
    }
}

/// Whether an [`Action::LockFirst`] may lock something here, so that read rights must end first.
pub fn has_rows_in(page: &Page, range: &KeyRange) -> bool {
    let leaf = page.leaf().expect("rows are on leaves");
    leaf.scan(range, Timestamp::MAX, false).next().is_some()
}

impl PageCache {
    /// Sends an [`Action::LockFirst`] to the first leaf that is not known to be vacant. `next` is
    /// the leaf at the start of its range, if that is known.
    pub(crate) fn seek_head(&mut self, mut operation: Operation, next: Option<u64>) {
        let Action::LockFirst { range, .. } = &mut operation.action else { unreachable!() };
        let skipped = self.vacancies.skip(operation.page.tree, &range.start);
        let next = next.filter(|_| skipped.is_none());
        range.start = skipped.unwrap_or_else(|| std::mem::take(&mut range.start));
        let is_empty = range.is_empty();
        operation.steps = 0;
        match next {
            _ if is_empty => {
                let nothing = Outcome::Rows { rows: RowBatch::default(), rest: None };
                self.outbox.answer(operation.caller(), nothing);
            }
            // By way of the queue, since a walk may be longer than the stack is deep.
            Some(number) => {
                operation.page.number = number;
                self.outbox.send(self.me, Message::Operation(operation));
            }
            None => self.route(operation, None),
        }
    }

    /// For an [`Action::LockFirst`] that need wait for no more commits on its page.
    pub(crate) fn resume_taker(&mut self, id: PageId, operation: Operation) {
        match self.cache.owned.get_index_of(&id) {
            Some(index) => self.lock_first(index, operation),
            // One that was resumed before it has gone on, and set off the page's move.
            None => self.dispatch(operation),
        }
    }

    fn lock_first(&mut self, index: usize, mut operation: Operation) {
        let caller = operation.caller();
        let Action::LockFirst { range, mode, count } = &mut operation.action else {
            unreachable!()
        };
        let Contents { page, locks, .. } = &mut self.cache.owned[index].contents;
        let leaf = page.leaf().expect("rows are on leaves");
        let rows = locks.lock_first(caller, range, *mode, *count, leaf);
        let next = match rows.iter().last() {
            Some((last, _)) if rows.len() == *count as usize => Some(Key::from(last).successor()),
            _ => page.range.end.clone(),
        };
        let rest = next.map(|start| KeyRange { start, end: range.end.clone() });
        match rest.filter(|rest| !rest.is_empty()) {
            Some(rest) if rows.is_empty() => {
                *range = rest;
                let right = page.right;
                self.grant_vacancy(index, caller.transaction.node);
                self.seek_head(operation, right);
            }
            rest => self.outbox.answer(caller, Outcome::Rows { rows, rest }),
        }
    }

    fn grant_vacancy(&mut self, index: usize, to: Incarnation) {
        let (id, owned) = (self.cache.id(index), &mut self.cache.owned[index]);
        if owned.may_share()
            && !has_rows_in(&owned.contents.page, &KeyRange::default())
            && self.homes.is_staying(self.me)
            && self.homes.is_staying(to)
        {
            owned.sharers.retain(|&sharer| sharer != to);
            owned.sharers.push(to);
            let range = owned.contents.page.range.clone();
            self.outbox.send(to, Message::Vacancy { page: id, range });
        }
    }
}
