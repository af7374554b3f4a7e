//! Timestamps agree with real time: what begins after a commit was known comes after it, and a
//! commit that begins after a snapshot was taken stays out of it.

use std::collections::{BTreeMap, BTreeSet};

use tidepool_base::{Timestamp, TransactionId};
use tidepool_txn::{Premise, Reply, Request, RowKey};

use super::{Oracle, Verdict, require};
use crate::history::{Attempt, History};
use crate::time::Time;

/// The highest timestamp that clients had seen by each time.
struct Frontier(Vec<(Time, Timestamp, TransactionId)>);

impl Frontier {
    fn new(mut seen: Vec<(Time, Timestamp, TransactionId)>) -> Frontier {
        seen.sort();
        seen.dedup_by(|later, earlier| later.1 <= earlier.1);
        Frontier(seen)
    }

    fn before(&self, time: Time) -> Option<(Timestamp, TransactionId)> {
        let earlier = &self.0[..self.0.partition_point(|seen| seen.0 < time)];
        earlier.last().map(|&(_, timestamp, id)| (timestamp, id))
    }
}

pub fn check(history: &History, oracle: &Oracle) -> Verdict {
    let known =
        oracle.commits.iter().map(|each| (each.known, each.record.timestamp, each.attempt.id));
    let mut seen: Vec<_> = known.collect();

    let commits = Frontier::new(seen.clone());
    for (attempt, call) in history.calls() {
        // One that was rewound lies before its request. `reads.rs` checks those.
        let (tidepool_txn::Request::Snapshot, Some(&Reply::Snapshot(snapshot))) =
            (&call.request, call.reply())
        else {
            continue;
        };
        seen.push((call.answered, snapshot, attempt.id));
        if let Some((timestamp, other)) = commits.before(call.asked) {
            require!(
                snapshot >= timestamp,
                "real time",
                call.answered,
                "{}'s snapshot {snapshot} misses {other}, known to have committed at {timestamp}",
                attempt.id
            );
        }
    }

    let commits_and_snapshots = Frontier::new(seen);
    for commit in &oracle.commits {
        if let Some((timestamp, other)) = commits_and_snapshots.before(commit.call.asked) {
            require!(
                commit.record.timestamp > timestamp,
                "real time",
                commit.appended,
                "{} committed at {}, after {other} had {timestamp}",
                commit.attempt.id,
                commit.record.timestamp
            );
        }
    }
    Ok(())
}

/// An exclusive reservation may pass to the next writer before its holder's commit is durable, but
/// not before that has its place: the follower's commit and later snapshots come after it.
pub fn check_followers(history: &History, oracle: &Oracle) -> Verdict {
    // By row, and by whether the reservation was exclusive.
    let mut reserved: BTreeMap<(&RowKey, bool), Vec<_>> = BTreeMap::new();
    let mut timestamps = BTreeMap::new();
    for commit in &oracle.commits {
        let (id, timestamp) = (commit.attempt.id, commit.record.timestamp);
        timestamps.insert(id, timestamp);
        for (row, is_exclusive, granted) in reservations(commit.attempt) {
            if !commit.attempt.unlocks(row, granted) {
                reserved.entry((row, is_exclusive)).or_default().push((granted, timestamp, id));
            }
        }
    }
    let frontiers: BTreeMap<_, _> =
        reserved.into_iter().map(|(key, seen)| (key, Frontier::new(seen))).collect();

    for attempt in &history.transactions {
        let claims = attempt.commit().into_iter().flat_map(|(commit, call)| {
            let escrowed =
                commit.writes.iter().filter(|write| matches!(write.claim, Premise::Allows { .. }));
            escrowed.map(|write| (&write.row, false, call.asked))
        });
        for (row, is_exclusive, since) in reservations(attempt).chain(claims) {
            let before = |was_exclusive| frontiers.get(&(row, was_exclusive))?.before(since);
            let last = before(true).max(before(false).filter(|_| is_exclusive));
            let Some((least, leader)) = last.filter(|last| last.1 != attempt.id) else { continue };
            let later = attempt.calls.iter().filter(|call| call.asked > since);
            let snapshots = later.filter_map(|call| match call.reply()? {
                Reply::Snapshot(snapshot) => Some(snapshot),
                _ => None,
            });
            let early = snapshots.chain(timestamps.get(&attempt.id)).find(|&&own| own < least);
            require!(
                early.is_none(),
                "follower",
                since,
                "{} followed {leader} on {row:?}, and had {early:?}, below {least}",
                attempt.id
            );
        }
    }
    Ok(())
}

/// Whoever has a row to itself may rely on what it then reads: no other writer of the row commits between that and its own commit.
pub fn check_turns(oracle: &Oracle) -> Verdict {
    let mut written: BTreeMap<&RowKey, BTreeSet<Timestamp>> = BTreeMap::new();
    for commit in &oracle.commits {
        for write in &commit.request.writes {
            written.entry(&write.row).or_default().insert(commit.record.timestamp);
        }
    }
    for commit in &oracle.commits {
        let (attempt, timestamp) = (commit.attempt, commit.record.timestamp);
        for (row, _, granted) in
            reservations(attempt).filter(|it| it.1 && !attempt.unlocks(it.0, it.2))
        {
            let mut later = attempt.calls.iter().filter(|call| call.asked >= granted);
            let snapshot = later.find_map(|call| match call.reply()? {
                Reply::Snapshot(snapshot) if matches!(call.request, Request::Snapshot) => {
                    Some(*snapshot)
                }
                _ => None,
            });
            let last = written.get(row).and_then(|all| all.range(..timestamp).next_back());
            require!(
                snapshot.is_none_or(|snapshot| last.is_none_or(|last| *last <= snapshot)),
                "turn",
                granted,
                "{} had {row:?} to itself and read at {snapshot:?}, but another wrote it at {last:?}",
                attempt.id
            );
        }
    }
    Ok(())
}

/// Each with whether it is exclusive, and when it was granted.
fn reservations(attempt: &Attempt) -> impl Iterator<Item = (&RowKey, bool, Time)> {
    attempt.calls.iter().filter_map(|call| match (&call.request, call.reply()?) {
        (Request::Reserve { row, is_exclusive, .. }, Reply::Reserved) => {
            Some((row, *is_exclusive, call.answered))
        }
        _ => None,
    })
}
