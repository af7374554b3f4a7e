//! Locking or installing many of a leaf's rows with one operation.
//!
//! **Invariant.** Such an operation does just what one for each of its keys would have done. It grants only the keys
//! that no one else has anything to do with, and hands each of the others on as an ordinary [`Action::Lock`].

use tidepool_base::{Change, Key, KeyRange, Timestamp, mark, planted};
use tidepool_btree::Page;

use crate::locks::LockTable;
use crate::message::{Action, Locks, Operation, Outcome, Ticket, Want};
use crate::outbox::{Caller, Outbox};
use crate::row_locks::{Holder, committed};

/// An answer takes no more rows once it has this much.
const MAX_ANSWER_BYTES: usize = 256 << 10;

/// Runs an [`Action::LockMany`].
pub(crate) fn lock_many(
    (keys, want): (Vec<Key>, Want),
    caller: Caller,
    page: &Page,
    locks: &mut LockTable,
    outbox: &mut Outbox,
) {
    let leaf = page.leaf().expect("rows are on leaves");
    let ticket_at = |index: usize| Ticket(caller.ticket.0 + index as u64);
    let onward =
        |index, action| Operation::new(caller.transaction, ticket_at(index), caller.page, action);
    let (mut rows, mut bytes) = (Vec::with_capacity(keys.len()), 0);
    let mut keys = keys.into_iter().peekable();
    while let Some(key) = keys.next_if(|key| page.range.ends_after(key) && bytes < MAX_ANSWER_BYTES)
    {
        let has_no_intent = leaf.intents().at(&key).is_empty() || planted!(many_locks_pass_intents);
        let holder = Holder {
            principal: want.principal,
            ..Holder::of(caller.transaction, ticket_at(rows.len()), want.mode)
        };
        if has_no_intent && want.excess(&key, leaf).is_none() && locks.take_if_free(&key, holder) {
            let found = committed(&key, leaf);
            bytes += found.row.as_ref().map_or(0, |row| row.len());
            rows.push(Some(found));
        } else {
            mark!(one_of_many_locks_goes_alone);
            outbox
                .requeue(onward(rows.len(), Action::Lock { key, want: want.clone(), wait: false }));
            rows.push(None);
        }
    }
    if keys.peek().is_some() {
        outbox.requeue(onward(rows.len(), Action::LockMany { keys: keys.collect(), want }));
    }
    outbox.answer(caller, Outcome::GrantedMany(rows));
}

/// Runs an [`Action::InstallMany`] for the keys of one leaf. Returns the operations that can now go ahead.
pub(crate) fn install_many(
    (changes, timestamp): (Vec<(Key, Change)>, Timestamp),
    caller: Caller,
    page: &mut Page,
    locks: &mut LockTable,
    outbox: &mut Outbox,
) -> Vec<Operation> {
    let (leaf, mut unblocked) = (page.leaf_mut().expect("rows are on leaves"), Vec::new());
    for (key, change) in changes {
        locks.note_install(&key, (caller.transaction, timestamp), &change, leaf, outbox);
        leaf.install(&key, timestamp, change);
        unblocked.extend(locks.release(key, (caller.transaction, Locks::All), leaf, outbox));
    }
    unblocked
}

/// Takes off those that lie beyond a page, which has split since they were locked.
pub(crate) fn split_off_beyond<T>(all: &mut Vec<(Key, T)>, fences: &KeyRange) -> Vec<(Key, T)> {
    all.split_off(all.partition_point(|(key, _)| fences.ends_after(key)))
}

/// Answers an operation that installs many, unless some of it has to go on to the right.
pub(crate) fn finish_installing(
    rest: Option<Action>,
    has_strayed: bool,
    caller: Caller,
    outbox: &mut Outbox,
) {
    match rest {
        Some(rest) => {
            outbox.requeue(Operation::new(caller.transaction, caller.ticket, caller.page, rest))
        }
        None if has_strayed => outbox.answer(caller, Outcome::Strayed),
        None => outbox.answer(caller, Outcome::Installed),
    }
}
