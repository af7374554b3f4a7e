//! In fair weather, only a lock or a table lock may keep a client waiting, and not once it cancels.
//!
//! The one exception is by design: a reader waits for a commit that its snapshot includes, and a
//! SERIALIZABLE commit takes time in proportion to the pages that it read.

use std::time::Duration;

use bytes::Bytes;
use tidepool_node::LiveShard;
use tidepool_txn::{Commit, Request, RowKey, WaitPolicy};

use super::{Verdict, require};
use crate::history::{Attempt, Brief, Call, History, SlowSpell};
use crate::time::{NEVER, Time, millis};

/// Dozens of the slowest messages and syncs, and yet less than a client may idle while it holds a
/// lock, or than a store may be away.
const LONGEST_WAIT: Duration = millis(1200);
/// A round trip to a slow node, and one of that node to the stores.
const SLOW_TRIP: Duration = millis(150);

pub fn check(history: &History) -> Verdict {
    let is_fair = |answered| answered != NEVER && answered < history.fair_until;
    for (attempt, call) in history.calls().filter(|(_, call)| is_fair(call.answered)) {
        let since = match &call.request {
            Request::Lock { wait: WaitPolicy::Wait, .. }
            | Request::TableLock { wait: true, .. }
            | Request::Reserve { .. }
            | Request::Acquire(_)
            | Request::Commit(_) => call.cancelled.unwrap_or(call.answered),
            _ => call.asked,
        };
        require!(
            call.answered - since < LONGEST_WAIT
                || call.answered - since < LONGEST_WAIT + slow_trips(history, attempt, call)
                || call.answered - validations_end(history, call) < LONGEST_WAIT,
            "wait",
            call.answered,
            "{} waited from {since:.6?} for {}",
            attempt.id,
            Brief(&call.request)
        );
    }
    Ok(())
}

/// What slow nodes may have cost a scan, which can make any number of trips to one.
fn slow_trips(history: &History, attempt: &Attempt, call: &Call) -> Duration {
    let name = format!("transaction: {},", attempt.id);
    let is_trip = |(sent, frame): &&(Time, Bytes)| {
        (call.asked..call.answered).contains(sent)
            && LiveShard::describe_frame(frame).any(|message| message.contains(&name))
    };
    let cost = |SlowSpell { shards, time, frames, .. }: &SlowSpell| {
        let within = |moment: Time| moment.clamp(time.start, time.end);
        let overlap = within(call.answered) - within(call.asked);
        match shards.contains(&attempt.id.node) {
            true => overlap,
            false => overlap.min(SLOW_TRIP * frames.iter().filter(is_trip).count() as u32),
        }
    };
    match call.request {
        Request::Scan(_) => history.slow_spells.iter().map(cost).sum(),
        _ => Duration::ZERO,
    }
}

/// When the last SERIALIZABLE commit ended that wrote a row which the read asked for.
fn validations_end(history: &History, read: &Call) -> Time {
    let is_read = |row: &RowKey| match &read.request {
        Request::Read { rows, .. } => rows.contains(row),
        Request::ReadLatest(wanted) => wanted == row,
        Request::Scan(scan) => scan.tree == row.tree && scan.range.contains(&row.key),
        Request::Rewind { reads, .. } => {
            reads.ranges.iter().any(|(tree, range)| *tree == row.tree && range.contains(&row.key))
        }
        _ => false,
    };
    let is_in_the_way = |commit: &Commit| {
        commit.reads.is_some() && commit.writes.iter().any(|write| is_read(&write.row))
    };
    // One that still waited for a lock then had no timestamp, and the read should have passed it.
    let had_its_locks = |attempt: &&Attempt| {
        history.seen_waiting.get(&attempt.id).is_none_or(|&seen| seen < read.asked + LONGEST_WAIT)
    };
    let commits = history.transactions.iter().filter(had_its_locks).filter_map(Attempt::commit);
    let earlier = commits.filter(|(commit, call)| call.asked < read.asked && is_in_the_way(commit));
    earlier
        .map(|(_, call)| call.answered)
        .filter(|&end| end != NEVER)
        .max()
        .unwrap_or_default()
        .min(read.answered)
}
