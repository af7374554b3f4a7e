//! Letting a running backup store this node's last commits before the node stops.
//!
//! **Invariant:** a node that is told to stop ends only once each `backup --follow` that it knows of has
//! stored every commit that its clients were told of, or else it logs why not. Whether other nodes stay makes no
//! difference, since they may have been told to stop too.

use std::time::Duration;

use tidepool_base::Timestamp;
use tokio::time::{Instant, sleep, timeout};

use super::followers::SILENCE;
use super::state::Process;

const POLL: Duration = Duration::from_millis(10);
const STALL_PATIENCE: Duration = Duration::from_secs(10);
/// `tidepool down` waits a little longer.
const PATIENCE: Duration = Duration::from_secs(30);

impl Process {
    /// For when no client is left.
    pub(super) async fn await_backups(&self) {
        let began = Instant::now();
        let spool = timeout(SILENCE, self.operator().spool()).await.ok().and_then(Result::ok);
        let is_known = spool.is_some();
        let mut cursors = spool.unwrap_or_default().cursors;
        cursors.retain(|_, it| !it.lapses());
        let through = |tag| self.followers.lock().through(tag);
        if !cursors.is_empty() {
            timeout(SILENCE, self.operator().tick()).await.ok();
        }
        let is_unheard =
            || cursors.iter().any(|(&tag, it)| it.runner.is_some() && through(tag).is_none());
        while is_unheard() && began.elapsed() < SILENCE {
            sleep(POLL).await;
        }
        let is_any_running = self.followers.lock().least_running().is_some();
        let goal = match is_any_running {
            true => timeout(STALL_PATIENCE, self.last_commit()).await.unwrap_or(Timestamp::MAX),
            false => Timestamp::MAX,
        };
        self.followers.lock().is_waiting = true;
        let (mut reached, mut moved) = (Timestamp::ZERO, began);
        let hindmost = || self.followers.lock().least_running().filter(|&it| it < goal);
        while let Some(through) = hindmost() {
            if through > reached {
                (reached, moved) = (through, Instant::now());
            }
            let is_spent = moved.elapsed() > STALL_PATIENCE || began.elapsed() > PATIENCE;
            if is_spent || goal == Timestamp::MAX {
                return tracing::error!(
                    "the archive may lack the last commits, since the running backup did not store them in time"
                );
            }
            sleep(POLL).await;
        }
        let tags: Vec<u32> = match is_known {
            true => cursors.into_keys().collect(),
            false => self.followers.lock().by_tag.keys().copied().collect(),
        };
        if tags.into_iter().any(|tag| through(tag) < Some(goal)) {
            tracing::warn!(
                "the archive may lack the last commits, since its backup is not running"
            );
        }
    }

    /// At or above all that have been acknowledged.
    async fn last_commit(&self) -> Timestamp {
        let operator = self.operator();
        loop {
            match operator.snapshot().await {
                Ok(snapshot) => return snapshot,
                Err(_) => sleep(10 * POLL).await,
            }
        }
    }
}
