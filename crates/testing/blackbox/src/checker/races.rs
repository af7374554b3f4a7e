//! The checks of pairs, idempotency keys and queues.

use std::collections::{BTreeMap, BTreeSet};

use super::{Checker, Promise};
use crate::history::{
    Answer, Books, JOBS_PER_TURN, Operation, PAIRS, RINGS, Request, Scan, jobs_after,
};

impl Checker<'_> {
    /// Every pair, key and queue must be exactly what the deeds in the books make it.
    pub(super) fn check_deeds(&mut self, books: &Books) {
        let mut deeds: BTreeSet<_> = books.deeds.iter().copied().collect();
        let is_unique = deeds.len() == books.deeds.len();
        self.demand(is_unique, Promise::Constraints, || "a deed is there twice".into());
        let (mut bumps, mut turns) = ([0; PAIRS as usize], [0; RINGS.len()]);
        let mut users = BTreeMap::<i64, Vec<&Operation>>::new();
        for operation in self.operations.iter().filter(|it| it.request.is_deed()) {
            let is_present = deeds.remove(&operation.id);
            self.check_fate(operation, is_present);
            match operation.request {
                Request::Bump { pair, .. } if is_present => bumps[pair as usize] += 1,
                Request::Turn(queue) if is_present => turns[queue] += 1,
                Request::UseKey { key, .. } if is_present => {
                    users.entry(key).or_default().push(operation)
                }
                _ => {}
            }
        }
        self.demand(deeds.is_empty(), Promise::Atomic, || format!("no one sent {deeds:?}"));
        self.demand(books.pairs == bumps.map(|count| [count; 2]), Promise::Atomic, || {
            format!("the pairs are {:?} after {bumps:?} bumps", books.pairs)
        });
        for (queue, scan, found) in &books.queues {
            let expected = turns_and_jobs(*queue, *scan, turns[*queue]);
            self.demand(*found == expected, Promise::Atomic, || {
                format!("queue {queue} has {found:?} after {} turns, by {scan:?}", turns[*queue])
            });
        }
        self.check_keys(books, users);
    }

    /// Of those that used a key, just one was first, and it alone was told so.
    fn check_keys(&mut self, books: &Books, mut users: BTreeMap<i64, Vec<&Operation>>) {
        for &(key, first, uses) in &books.keys {
            let users = users.remove(&key).unwrap_or_default();
            let evidence = || format!("key {key} has {uses} uses, from {first} on: {users:?}");
            self.demand(uses == users.len() as i64, Promise::Atomic, evidence);
            let began = users.iter().find(|it| it.id == first).map(|it| it.start);
            let may_be_first = began.is_some_and(|began| {
                users.iter().all(|it| began <= it.end || !matches!(it.answer, Answer::Done(_)))
            });
            self.demand(may_be_first, Promise::Fresh, evidence);
            let were_told = users.iter().all(|it| match &it.answer {
                Answer::Done(was_first) => was_first[..] == [i64::from(it.id == first)],
                _ => true,
            });
            self.demand(were_told, Promise::Constraints, evidence);
        }
        self.demand(users.is_empty(), Promise::Atomic, || format!("no key for {users:?}"));
    }

    /// What one answer shows of a pair or a queue must be one moment.
    pub(super) fn check_view(&mut self, operation: &Operation) {
        let Answer::Done(values) = &operation.answer else { return };
        let count = values.first().copied().unwrap_or(0);
        let expected = match operation.request {
            Request::ReadSide { .. } => vec![count],
            Request::ReadPair { .. } => vec![count; 3],
            Request::ScanQueue(queue, scan) => turns_and_jobs(queue, scan, count),
            Request::Turn(_) => {
                let oldest = jobs_after(count - 1).take(JOBS_PER_TURN as usize);
                std::iter::once(count).chain(oldest).collect()
            }
            _ => return,
        };
        self.demand(*values == expected, Promise::Consistent, || format!("{operation:?}"));
    }
}

fn turns_and_jobs(queue: usize, scan: Scan, turns: i64) -> Vec<i64> {
    let mut jobs: Vec<_> = jobs_after(turns).collect();
    if !scan.is_by_index {
        jobs.sort_by_key(|number| number % RINGS[queue]);
    }
    if scan.is_backward {
        jobs.reverse();
    }
    [vec![turns], jobs].concat()
}
