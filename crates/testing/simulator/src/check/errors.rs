//! Every error had a cause. Without this, a cluster could pass by refusing everything.

use tidepool_txn::{EngineError, Premise, Reply, Request, WaitPolicy};

use super::{Verdict, require};
use crate::history::{Attempt, Brief, Call, History};
use crate::shape::Shape;

pub fn check(history: &History, shape: &Shape) -> Verdict {
    for (attempt, call) in history.calls() {
        let Some(error) = call.error() else { continue };
        require!(
            is_justified(history, shape, attempt, call, error),
            "error",
            call.answered,
            "{} heard {error:?} for {}",
            attempt.id,
            Brief(&call.request)
        );
    }
    Ok(())
}

fn is_justified(
    history: &History,
    shape: &Shape,
    attempt: &Attempt,
    call: &Call,
    error: EngineError,
) -> bool {
    let leaving = history.leaving.get(&attempt.id.node).is_some_and(|&time| time < call.answered);
    let is_stormy = call.answered > history.fair_until;
    let may_follow = attempt.calls.iter().any(|call| {
        matches!(&call.request, Request::Acquire(needs) if needs.iter().any(|it| matches!(it.2, Premise::Successor { .. })))
    });
    let is_excused = |tree| history.excused_tree(call.answered) == Some(tree);
    match (error, &call.request) {
        (EngineError::Cancelled, _) => call.cancelled.is_some(),
        (EngineError::WouldWait, Request::Lock { wait, .. }) => *wait == WaitPolicy::Fail,
        (EngineError::WouldWait, Request::TableLock { wait, .. }) => !wait,
        (EngineError::Cascade, _) => may_follow,
        (EngineError::Deadlock, _) => !shape.workload.orderly,
        (EngineError::ReadsChanged, Request::Commit(commit)) => commit.reads.is_some(),
        (EngineError::WrongGuess, Request::Read { is_guess, .. }) => *is_guess,
        (EngineError::WrongGuess, Request::Scan(scan)) => scan.is_guess,
        (EngineError::SnapshotTooOld, Request::ReadLatest(_)) => {
            call.answered - call.asked > shape.node.max_snapshot_age / 2
        }
        (EngineError::SnapshotTooOld, _) => {
            let snapshots = attempt.calls.iter();
            let mut snapshots =
                snapshots.filter(|each| matches!(each.reply(), Some(Reply::Snapshot(_))));
            snapshots.any(|taken| call.answered - taken.asked > shape.node.max_snapshot_age / 2)
        }
        // Nothing justifies `Recovery`: another node's death ends no transaction.
        (EngineError::NotServing(_), _) => leaving || is_stormy,
        (EngineError::OutcomeUnknown(_), Request::Commit(_)) => is_stormy,
        (EngineError::DiskFull, Request::Commit(_)) => {
            is_stormy && history.lacks_space(call.answered)
        }
        (EngineError::PageLost, Request::ReadLatest(row)) => is_excused(row.tree),
        (EngineError::PageLost, Request::Commit(commit)) => {
            commit.writes.iter().any(|write| is_excused(write.row.tree))
        }
        _ => false,
    }
}
