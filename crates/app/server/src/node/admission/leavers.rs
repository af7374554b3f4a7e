//! Paces the errors for those who have given up in the queue, and keep their connections.
//!
//! Such a client rolls back and asks again at once. That costs half of what a transaction does, so a large pool with a short timeout
//! could fill the thread with failures alone. Only a later answer holds it back.

use std::collections::VecDeque;
use std::time::Duration;

use tidepool_base::Moment;

use crate::node::logins::Cost;

/// Of a busy thread's time. They get the second once the first of them is `LATE`.
const SHARES: [f64; 2] = [0.05, 0.5];
const LATE: Duration = Duration::from_secs(1);
/// So much may be spent at once.
const MOST_SAVED: Duration = Duration::from_millis(5);
const LEAST_COST: Duration = Duration::from_micros(10);

pub(super) struct Leavers<Leaver> {
    line: VecDeque<(Leaver, Moment)>,
    /// From its error until it asks for its next turn.
    pub cost: Cost,
    saved: Duration,
}

impl<Leaver> Default for Leavers<Leaver> {
    fn default() -> Self {
        Leavers { line: VecDeque::new(), cost: Cost::default(), saved: MOST_SAVED }
    }
}

impl<Leaver> Leavers<Leaver> {
    pub fn join(&mut self, now: Moment, leaver: Leaver) {
        self.line.push_back((leaver, now));
    }

    pub fn earn(&mut self, now: Moment, elapsed: Duration, is_thread_wanted: bool) {
        let is_late = self.line.front().is_some_and(|it| now - it.1 >= LATE);
        let share = if is_thread_wanted { SHARES[usize::from(is_late)] } else { 1.0 };
        self.saved = (self.saved + elapsed.mul_f64(share)).min(MOST_SAVED.max(elapsed));
    }

    /// The next that may be told now.
    pub fn release(&mut self) -> Option<Leaver> {
        let left = self.saved.checked_sub(self.cost.each().clamp(LEAST_COST, MOST_SAVED))?;
        let (leaver, _) = self.line.pop_front()?;
        self.saved = left;
        self.cost.count();
        Some(leaver)
    }
}
