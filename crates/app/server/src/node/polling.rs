//! Looking for input for a moment, before falling asleep.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::Notify;

#[derive(Default)]
pub(super) struct Polling {
    pub limit: Duration,
    /// When the loop last had something to do, and how much it had done by then.
    idle_since: Option<(Instant, u64)>,
    pub spent: Duration,
    wanted: Arc<Notify>,
}

impl Polling {
    /// Must run on the loop. Whenever it yields, the loop looks at its sockets without waiting.
    pub fn task(&self) -> impl Future<Output = ()> + use<> {
        let wanted = self.wanted.clone();
        async move {
            loop {
                wanted.notified().await;
                tokio::task::yield_now().await;
            }
        }
    }

    /// Whether the loop has done anything since it was last idle.
    pub fn note_idle(&mut self, now: Instant, steps: u64) -> bool {
        let has_worked = self.idle_since.is_none_or(|(_, known)| known != steps);
        if has_worked {
            self.idle_since = Some((now, steps));
        }
        has_worked
    }

    /// Says whether the loop stays awake.
    pub fn go_on(&mut self, now: Instant) -> bool {
        let goes_on = self.idle_since.is_some_and(|(since, _)| now - since < self.limit);
        if goes_on {
            self.wanted.notify_one();
        }
        goes_on
    }
}
