//! A row that was taken from an uncommitted writer shows only if that writer committed it.

use tidepool_txn::Request;

use super::{Oracle, Verdict, require};
use crate::history::{Brief, History};

pub fn check(history: &History, oracle: &Oracle) -> Verdict {
    for commit in &oracle.commits {
        let (attempt, timestamp) = (commit.attempt, commit.record.timestamp);
        for (row, found, call) in attempt.followed_rows() {
            let before = oracle.version_at(row, timestamp.previous());
            require!(
                attempt.unlocks(row, call.answered)
                    || before.is_none_or(|it| oracle.commits[it.commit].durable <= commit.durable)
                        && found.row.as_ref() == before.and_then(|it| it.row.as_ref()),
                "lost update",
                commit.appended,
                "{} followed on {row:?} as {found:?} and committed at {timestamp}:{}",
                attempt.id,
                oracle.describe(row, timestamp)
            );
        }
    }
    for attempt in &history.transactions {
        for (row, found, taken) in attempt.followed_rows().filter(|it| it.1.is_provisional()) {
            let mut later = attempt.calls.iter().filter(|call| call.asked > taken.answered);
            let Some(call) = later.find(|call| match &call.request {
                Request::Acquire(_) => false,
                Request::Commit(_) => call.outcome() == "committed",
                _ => call.reply().is_some(),
            }) else {
                continue;
            };
            let versions = oracle.versions.get(row).into_iter().flatten();
            let mut writers = versions.filter(|it| it.row == found.row).map(|it| it.commit);
            require!(
                writers.any(|writer| oracle.commits[writer].durable < call.answered),
                "provisional",
                call.answered,
                "{} was answered {} while it had {found:?} of {row:?}, which was not durable",
                attempt.id,
                Brief(&call.request)
            );
        }
    }
    Ok(())
}
