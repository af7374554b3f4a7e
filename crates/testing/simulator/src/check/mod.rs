//! Judges a finished run's history. Each rule has its own checker; see README.md for the list.

mod chains;
mod claims;
mod errors;
mod exclusion;
mod money;
mod oracle;
mod outcomes;
mod reads;
mod real_time;
mod waits;

use std::fmt;

pub use oracle::Oracle;

use crate::history::History;
use crate::shape::Shape;
use crate::time::Time;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    pub rule: &'static str,
    pub at: Time,
    pub detail: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "[{}] at {:.6?}: {}", self.rule, self.at, self.detail)
    }
}

pub type Verdict = Result<(), Violation>;

/// Returns a [`Violation`] of the named rule unless the condition holds.
macro_rules! require {
    ($condition:expr, $rule:literal, $at:expr, $($detail:tt)+) => {
        if !$condition {
            return Err($crate::check::Violation { rule: $rule, at: $at, detail: format!($($detail)+) });
        }
    };
}
pub(crate) use require;

/// Reports the earliest violation, which is the likeliest to be near the cause.
pub fn check(history: &History, shape: &Shape) -> Verdict {
    let mut oracle = Oracle::new(history)?;
    let mut verdicts = vec![
        outcomes::check(history, &oracle),
        claims::check_commits(&oracle),
        chains::check(history, &oracle),
        exclusion::check_no_lost_update(&oracle),
        money::check(history, &oracle, shape),
        errors::check(history, shape),
        waits::check(history),
    ];
    // A node whose clock is broken may serve stale reads. No write's safety depends on a clock.
    if !shape.broken_clocks {
        verdicts.push(reads::check(history, &mut oracle));
        verdicts.extend([
            outcomes::check_evicted_commit_nothing(history),
            real_time::check(history, &oracle),
            real_time::check_followers(history, &oracle),
            real_time::check_turns(&oracle),
            claims::check_refusals(history, &oracle),
            exclusion::check_locks(history),
            exclusion::check_table_locks(history),
            exclusion::check_schema_versions(history),
        ]);
    }
    let violations = verdicts.into_iter().filter_map(Result::err);
    violations.min_by_key(|violation| violation.at).map_or(Ok(()), Err)
}
