//! Locks and table locks keep out what they promise to.

use std::collections::BTreeMap;
use std::fmt::Debug;

use tidepool_base::TransactionId;
use tidepool_txn::{LockMode, Reply, Request, RowKey, TableLock, TableLockMode};

use super::{Oracle, Verdict, require};
use crate::history::{Attempt, History};
use crate::time::Time;

#[derive(Clone, Copy, Debug)]
struct Hold<Mode> {
    transaction: TransactionId,
    mode: Mode,
    from: Time,
    until: Time,
}

/// `None` is a reservation.
type RowMode = Option<LockMode>;

pub fn check_locks(history: &History) -> Verdict {
    let mut holds: BTreeMap<&RowKey, Vec<Hold<RowMode>>> = BTreeMap::new();
    for attempt in &history.transactions {
        for (row, hold) in row_holds(attempt) {
            holds.entry(row).or_default().push(hold);
        }
    }
    check_overlaps(holds, |first, second| {
        let strength = |mode: RowMode| mode.unwrap_or(LockMode::NoKeyUpdate);
        first.or(second).is_some() && strength(first).conflicts_with(strength(second))
    })
}

pub fn check_table_locks(history: &History) -> Verdict {
    let mut holds: BTreeMap<TableLock, Vec<Hold<TableLockMode>>> = BTreeMap::new();
    for (attempt, call) in history.calls() {
        if let (&Request::TableLock { table_lock, mode, .. }, Some(_)) =
            (&call.request, call.reply())
        {
            let (from, until) = (call.answered, attempt.surely_alive_until());
            holds.entry(table_lock).or_default().push(Hold {
                transaction: attempt.id,
                mode,
                from,
                until,
            });
        }
    }
    check_overlaps(holds, |first, second| [first, second].contains(&TableLockMode::Exclusive))
}

/// Between two entries to a table lock that a node gave the same schema version, no one closed the table lock
/// and committed.
pub fn check_schema_versions(history: &History) -> Verdict {
    let mut changes: Vec<(TableLock, Time, TransactionId)> = Vec::new();
    let mut entries: BTreeMap<_, (Time, Time)> = BTreeMap::new();
    for (attempt, call) in history.calls() {
        let (&Request::TableLock { table_lock, mode, .. }, Some(&Reply::Entered(version))) =
            (&call.request, call.reply())
        else {
            continue;
        };
        let time = call.answered;
        if time < attempt.surely_alive_until() {
            let span =
                entries.entry((table_lock, attempt.id.node, version)).or_insert((time, time));
            *span = (span.0.min(time), span.1.max(time));
        }
        if let Some((commit, call)) = attempt.commit()
            && mode == TableLockMode::Exclusive
            && !commit.writes.is_empty()
            && call.reply() == Some(&Reply::Committed)
        {
            changes.push((table_lock, call.asked, attempt.id));
        }
    }
    for ((table_lock, node, version), (first, last)) in entries {
        let missed =
            changes.iter().find(|each| each.0 == table_lock && (first..last).contains(&each.1));
        require!(
            missed.is_none(),
            "schema",
            last,
            "node {node} kept version {version} across {missed:?}"
        );
    }
    Ok(())
}

/// What a committed transaction found under a lock was still there when it committed. This rests
/// on timestamps alone, so it must hold whatever the clocks do.
pub fn check_no_lost_update(oracle: &Oracle) -> Verdict {
    for commit in &oracle.commits {
        let timestamp = commit.record.timestamp;
        for call in &commit.attempt.calls {
            let (Request::Lock { rows, mode, .. }, Some(Reply::Locked(found))) =
                (&call.request, call.reply())
            else {
                continue;
            };
            for (row, found) in rows.iter().zip(found) {
                let is_kept = !commit.attempt.unlocks(row, call.answered);
                let Some(found) = found.as_ref().filter(|_| is_kept) else {
                    continue;
                };
                let before = oracle.row_at(row, timestamp.previous());
                let unchanged = match mode {
                    LockMode::KeyShare => found.row.is_none() || before.is_some(),
                    _ => found.row.as_ref() == before,
                };
                require!(
                    unchanged,
                    "lost update",
                    commit.appended,
                    "{} held {row:?} in mode {mode:?} as {found:?} and committed at {timestamp}:{}",
                    commit.attempt.id,
                    oracle.describe(row, timestamp)
                );
            }
        }
    }
    Ok(())
}

fn row_holds(attempt: &Attempt) -> Vec<(&RowKey, Hold<RowMode>)> {
    let mut holds: Vec<(&RowKey, Hold<RowMode>)> = Vec::new();
    let until = attempt.surely_alive_until();
    for call in &attempt.calls {
        let hold = |mode| Hold { transaction: attempt.id, mode, from: call.answered, until };
        match (&call.request, call.reply()) {
            (Request::Lock { rows, mode, .. }, Some(Reply::Locked(found))) => {
                let locked = rows.iter().zip(found).filter(|(_, found)| found.is_some());
                holds.extend(locked.map(|(row, _)| (row, hold(Some(*mode)))));
            }
            (Request::Reserve { row, is_exclusive, .. }, Some(Reply::Reserved)) => {
                holds.push((row, hold(None)));
                if *is_exclusive {
                    let until = attempt.commit().map_or(until, |(_, call)| until.min(call.asked));
                    holds.push((row, Hold { until, ..hold(Some(LockMode::NoKeyUpdate)) }));
                }
            }
            (Request::Unlock(rows), _) => {
                for (_, hold) in holds.iter_mut().filter(|(row, _)| rows.contains(row)) {
                    hold.until = hold.until.min(call.asked);
                }
            }
            _ => {}
        }
    }
    holds
}

fn check_overlaps<Mode: Copy + Debug>(
    holds: BTreeMap<impl Debug, Vec<Hold<Mode>>>,
    conflict: impl Fn(Mode, Mode) -> bool,
) -> Verdict {
    for (what, mut holds) in holds {
        holds.retain(|hold| hold.from < hold.until);
        holds.sort_by_key(|hold| hold.from);
        for (position, first) in holds.iter().enumerate() {
            for second in holds[position + 1..].iter().take_while(|each| each.from < first.until) {
                require!(
                    first.transaction == second.transaction || !conflict(first.mode, second.mode),
                    "exclusion",
                    second.from,
                    "{what:?} had both {first:?} and {second:?}"
                );
            }
        }
    }
    Ok(())
}
