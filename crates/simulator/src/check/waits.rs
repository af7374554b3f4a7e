//! In fair weather, only a lock or a gate may keep a client waiting, and not once it cancels.

use std::time::Duration;

use tidepool_engine::{Request, WaitPolicy};

use super::{Verdict, require};
use crate::history::{Brief, History};
use crate::time::{NEVER, millis};

/// Dozens of the slowest messages and syncs, and yet less than a client may idle while it holds a
/// lock, or than a store may be away.
const LONGEST_WAIT: Duration = millis(1200);

pub fn check(history: &History) -> Verdict {
    let is_fair = |answered| answered != NEVER && answered < history.fair_until;
    for (attempt, call) in history.calls().filter(|(_, call)| is_fair(call.answered)) {
        let since = match &call.request {
            Request::Lock { wait: WaitPolicy::Wait, .. }
            | Request::Gate { wait: true, .. }
            | Request::Reserve { .. }
            | Request::Commit(_) => call.cancelled.unwrap_or(call.answered),
            _ => call.asked,
        };
        require!(
            call.answered - since < LONGEST_WAIT,
            "wait",
            call.answered,
            "{} waited from {since:.6?} for {}",
            attempt.id,
            Brief(&call.request)
        );
    }
    Ok(())
}
