//! The outbox, from which workers take messages under SKIP LOCKED.

use std::collections::BTreeSet;

use super::Tables;
use crate::check::{Verdict, require};
use crate::sql::history::{Deed, History, Outcome, Write};
use crate::time::Time;

fn leaves_message(write: &Write) -> bool {
    matches!(write.deed, Deed::Transfer { leaves_message: true, .. })
}

/// Every message is in the outbox or has been sent, once, by the worker that was told so.
pub fn check_each_sent_once(history: &History, tables: &Tables) -> Verdict {
    let posted = tables["transfers"].iter().map(|row| row[0]);
    let mut left: BTreeSet<_> = posted.filter(|it| leaves_message(&history.writes[it])).collect();
    let waiting = tables["outbox"].iter().map(|row| row[0]);
    for request in waiting.chain(tables["sent"].iter().map(|row| row[1])) {
        require!(left.remove(&request), "queue", Time::ZERO, "message {request} is one too many");
    }
    require!(left.is_empty(), "queue", Time::ZERO, "messages {left:?} are lost");
    for row in &tables["sent"] {
        let write = &history.writes[&row[0]];
        let is_other =
            matches!(write.deed, Deed::Deliver { message: Some(told) } if told != row[1]);
        require!(!is_other, "answer", write.began, "{} sent {}: {write:?}", row[0], row[1]);
    }
    Ok(())
}

/// A worker finds the outbox empty only if others may have taken every message.
pub fn check_none_passed_over(history: &History) -> Verdict {
    let found_none = |write: &&Write| {
        matches!(write.deed, Deed::Deliver { message: None }) && write.outcome == Outcome::Committed
    };
    let writes = || history.writes.values();
    for idle in writes().filter(found_none) {
        let committed =
            writes().filter(|it| it.outcome == Outcome::Committed && it.ended < idle.began);
        let messages = committed.filter(|it| leaves_message(it)).count();
        // One that found none in the end may have held one in a run that was taken back.
        let is_rival = |it: &&Write| {
            matches!(it.deed, Deed::Deliver { .. })
                && it.began < idle.ended
                && it.began != idle.began
                && !(found_none(it) && it.ended < idle.began)
        };
        let rivals = writes().filter(is_rival).count();
        require!(
            messages <= rivals,
            "queue",
            idle.ended,
            "{idle:?} found none of {messages} messages, with only {rivals} others taking"
        );
    }
    Ok(())
}
