//! Timestamps agree with real time: what begins after a commit was known comes after it, and a
//! commit that begins after a snapshot was taken stays out of it.

use tidepool_base::{Timestamp, TransactionId};
use tidepool_engine::Reply;

use super::{Oracle, Verdict, require};
use crate::history::History;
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
        let Some(&Reply::Snapshot(snapshot)) = call.reply() else { continue };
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
