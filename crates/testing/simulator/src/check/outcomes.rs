//! What a client is told of its commit is true: "committed" only once it is durable, "retry" only
//! if it never commits, and the log holds its writes exactly once.

use rustc_hash::{FxHashMap, FxHashSet};
use tidepool_txn::{EngineError, Reply};

use super::{Oracle, Verdict, require};
use crate::history::{Brief, History};

pub fn check(history: &History, oracle: &Oracle) -> Verdict {
    let mut by_id = FxHashMap::default();
    let mut previous = None;
    for commit in &oracle.commits {
        let (id, at, record) = (commit.attempt.id, commit.appended, commit.record);
        require!(by_id.insert(id, commit).is_none(), "atomic", at, "{id} was logged twice");
        let shared = previous.replace(record.timestamp) == Some(record.timestamp);
        require!(!shared, "order", at, "{id} shares its timestamp {}", record.timestamp);

        let mut asked: Vec<_> =
            commit.request.writes.iter().map(|write| (&write.row, &write.change)).collect();
        let mut logged: Vec<_> = record.writes.iter().map(|(row, change)| (row, change)).collect();
        asked.sort_by_key(|write| write.0);
        logged.sort_by_key(|write| write.0);
        require!(
            asked == logged,
            "atomic",
            at,
            "{id} wrote {}, not {}",
            Brief(logged),
            Brief(asked)
        );
    }
    for attempt in &history.transactions {
        let Some((request, call)) = attempt.commit() else { continue };
        let (id, at) = (attempt.id, call.answered);
        let durable = by_id.get(&id).map(|commit| commit.durable);
        match &call.result {
            None | Some(Err(EngineError::OutcomeUnknown(_))) => {}
            Some(Ok(Reply::Committed)) => require!(
                request.writes.is_empty() || durable.is_some_and(|durable| durable < at),
                "durable",
                at,
                "{id} was acknowledged, but durable at {durable:?}"
            ),
            Some(result) => {
                require!(durable.is_none(), "retry", at, "{id} heard {result:?} and committed");
            }
        }
    }
    Ok(())
}

/// A commit that writes nothing counts too: its locks and snapshots went with the eviction. One
/// that writes must not even be sent to the log, where only a race with the seal would stop it.
pub fn check_evicted_commit_nothing(history: &History) -> Verdict {
    let entries = history.logs.values().flat_map(|log| &log.entries);
    let logged: FxHashSet<_> =
        entries.flat_map(|it| &it.records).map(|it| it.transaction).collect();
    let commits = history.transactions.iter().filter_map(|it| Some((it, it.commit()?.1)));
    for (attempt, call) in commits
        .filter(|(it, call)| call.reply() == Some(&Reply::Committed) || logged.contains(&it.id))
    {
        let is_late = history.evicted.get(&attempt.id.node).is_some_and(|&time| time < call.asked);
        require!(!is_late, "lease", call.asked, "{} committed on an evicted node", attempt.id);
    }
    Ok(())
}
