//! A commit's claims, guards and reads held at its timestamp, and a refusal had a reason.

use tidepool_base::{Amount, Change, Edit, Guard, Increment, Row};
use tidepool_txn::{Awaited, Commit, LockMode, Premise, Reply, Request, RowKey};

use super::oracle::{Committed, Window};
use super::{Oracle, Verdict, require};
use crate::history::{Attempt, Brief, Call, History};

pub fn check_commits(oracle: &Oracle) -> Verdict {
    for commit in &oracle.commits {
        let Committed { attempt, request, record, appended: at, .. } = *commit;
        let (id, timestamp) = (attempt.id, record.timestamp);
        let before = |row| oracle.row_at(row, timestamp.previous());
        let versions = |row| oracle.describe(row, timestamp);
        for write in &request.writes {
            let row = &write.row;
            let guards = match (&write.claim, &write.change) {
                (Premise::Absent, _) => {
                    require!(
                        before(row).is_none(),
                        "unique",
                        at,
                        "{id}, {row:?}:{}",
                        versions(row)
                    );
                    continue;
                }
                (Premise::Allows { increment, .. }, _) => &increment.guards,
                (Premise::Held, Change::Edit(_)) => {
                    match reservations(attempt, row, commit.call).last() {
                        Some(increment) => &increment.guards,
                        None => continue,
                    }
                }
                _ => continue,
            };
            let after = oracle.row_at(row, timestamp).expect("the oracle applied the addition");
            let broken = guards.iter().find(|guard| may_fail(guard, after, &[], &[]));
            require!(
                broken.is_none(),
                "escrow",
                at,
                "{id} broke {broken:?} of {row:?}:{}",
                versions(row)
            );
        }
        for row in &request.required {
            require!(
                before(row).is_some(),
                "required",
                at,
                "{id} needed {row:?}:{}",
                versions(row)
            );
        }
        let Some(reads) = &request.reads else { continue };
        for (row, _) in reads.ranges.iter().flat_map(|(tree, range)| oracle.range(*tree, range)) {
            require!(
                before(row) == oracle.row_at(row, reads.snapshot),
                "serializable",
                at,
                "{id} read {row:?} as of {} and committed at {timestamp}:{}",
                reads.snapshot,
                versions(row)
            );
        }
    }
    Ok(())
}

/// A refusal must rest on committed rows. One that rests on a reservation or a lock whose holder
/// then rolls back is a refusal that waiting would have avoided.
pub fn check_refusals(history: &History, oracle: &Oracle) -> Verdict {
    let is_refused = |call: &Call| {
        matches!(call.reply(), Some(Reply::Refused | Reply::RefusedInPlace | Reply::TurnedAway(_)))
    };
    for (attempt, call) in history.calls().filter(|each| is_refused(each.1)) {
        let justified = match &call.request {
            Request::Commit(commit) => commit_may_fail(oracle, commit, call),
            Request::Reserve { row, increment, .. } => {
                // Escrow keeps each guard true in any order, even of one transaction's increments.
                let own = || reservations(attempt, row, call).chain([increment]);
                let edits: Vec<_> = own().flat_map(|each| each.edits.clone()).collect();
                let guards: Vec<_> = own().flat_map(|each| each.guards.clone()).collect();
                increment_may_fail(&oracle.windows(row, call), &edits, &guards)
            }
            Request::Acquire(needs) => needs.iter().any(|(row, _, premise)| match premise {
                Premise::FetchUnlessTaken | Premise::Late => {
                    oracle.windows(row, call).iter().any(|window| window.row.is_some())
                }
                Premise::Successor { forecast: Some(forecast), .. }
                    if increment_may_fail(
                        &oracle.windows(row, call),
                        &forecast.edits,
                        &forecast.guards,
                    ) =>
                {
                    true
                }
                Premise::Present => {
                    oracle.windows(row, call).iter().any(|window| window.row.is_none())
                }
                Premise::Incumbent | Premise::Successor { .. } => {
                    oracle.windows(row, call).iter().any(|window| window.row.is_none())
                        || has_had_deleter(history, row, call)
                }
                Premise::Allows { increment, .. } => increment_may_fail(
                    &oracle.windows(row, call),
                    &increment.edits,
                    &increment.guards,
                ),
                _ => false,
            }),
            _ => false,
        };
        // A page that has forgotten a deletion can't tell whether it was of this row.
        let justified = justified
            || matches!(call.reply(), Some(Reply::TurnedAway(awaited))
                if awaited.iter().any(|it| has_had_deleter(history, &it.row, call) || has_had_deletion(oracle, it, call)));
        let request = Brief(&call.request);
        require!(justified, "refusal", call.answered, "{} was refused {request}", attempt.id);
    }
    Ok(())
}

fn has_had_deleter(history: &History, row: &RowKey, before: &Call) -> bool {
    history.calls().filter(|(_, call)| call.asked < before.answered).any(|(_, call)| {
        matches!(&call.request, Request::Lock { rows, mode: LockMode::Delete, .. } if rows.contains(row))
    })
}

fn has_had_deletion(oracle: &Oracle, beside: &Awaited, before: &Call) -> bool {
    let earlier = oracle.commits.iter().filter(|commit| commit.appended < before.answered);
    let since = earlier.filter(|commit| commit.record.timestamp > beside.since);
    let mut writes = since.flat_map(|commit| &commit.request.writes);
    writes.any(|write| write.row.tree == beside.row.tree && write.change == Change::Delete)
}

fn commit_may_fail(oracle: &Oracle, commit: &Commit, call: &Call) -> bool {
    let may_be =
        |row, present| oracle.windows(row, call).iter().any(|each| each.row.is_some() == present);
    commit.required.iter().any(|row| may_be(row, false))
        || commit.writes.iter().any(|write| match (&write.claim, &write.change) {
            (Premise::Absent, _) => may_be(&write.row, true),
            (Premise::Allows { increment, .. }, Change::Edit(edits)) => {
                increment_may_fail(&oracle.windows(&write.row, call), edits, &increment.guards)
            }
            _ => false,
        })
}

fn increment_may_fail(windows: &[Window], own: &[Edit], guards: &[Guard]) -> bool {
    windows.iter().any(|window| {
        let Some(row) = &window.row else { return true };
        let others: Vec<Edit> = window.optional.iter().flat_map(|each| &each.1).cloned().collect();
        guards.iter().any(|guard| may_fail(guard, row, own, &others))
    })
}

/// Whether the guard fails after all of the `certain` additions and some of the `optional`.
fn may_fail(guard: &Guard, row: &Row, certain: &[Edit], optional: &[Edit]) -> bool {
    let extreme = |column: u16, keep: fn(i128, i128) -> i128| {
        let units =
            |edit: &Edit| edit.amount().filter(|_| edit.column() == column).map(Amount::units);
        let start = Amount::of(row.fields().nth(column.into())?)?.units();
        let certain: i128 = certain.iter().filter_map(units).sum();
        let optional: i128 = optional.iter().filter_map(units).map(|each| keep(each, 0)).sum();
        Some(start + certain + optional)
    };
    match *guard {
        Guard::AtLeast { column, units } => {
            extreme(column, i128::min).is_none_or(|least| least < units)
        }
        Guard::AtMost { column, units } => {
            extreme(column, i128::max).is_none_or(|most| most > units)
        }
        Guard::NoWiderThan { .. } => !guard.holds(row),
        Guard::Equals { column, ref value } => {
            row.fields().nth(column.into()) != value.fields().next()
        }
    }
}

/// What the transaction had reserved on the row when it made the call `until`.
fn reservations<'run>(
    attempt: &'run Attempt,
    row: &RowKey,
    until: &Call,
) -> impl Iterator<Item = &'run Increment> {
    let earlier = &attempt.calls[..attempt.calls.partition_point(|call| call.asked < until.asked)];
    let unlocks =
        |call: &Call| matches!(&call.request, Request::Unlock(rows) if rows.contains(row));
    let start = earlier.iter().rposition(unlocks).unwrap_or(0);
    earlier[start..].iter().filter_map(move |call| match (&call.request, call.reply()) {
        (Request::Reserve { row: reserved, increment, .. }, Some(Reply::Reserved))
            if reserved == row =>
        {
            Some(increment)
        }
        _ => None,
    })
}
