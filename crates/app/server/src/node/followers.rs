//! Letting a running backup store this node's last commits before the node stops.
//!
//! **Invariant:** a node that is told to stop ends only once each `backup --follow` that it knows of has
//! stored every commit that its clients were told of, or else it logs why not. Whether other nodes stay makes no
//! difference, since they may have been told to stop too.

use std::collections::BTreeMap;
use std::time::Duration;

use tidepool_base::Timestamp;
use tokio::time::{Instant, sleep, timeout};

use super::Process;
use crate::{Operator, Shipped};

const POLL: Duration = Duration::from_millis(10);
/// A backup that runs speaks several times a second.
const SILENCE: Duration = Duration::from_secs(3);
/// One that has been silent for this long is forgotten.
const MEMORY: Duration = Duration::from_secs(600);
const STALL_PATIENCE: Duration = Duration::from_secs(10);
/// `tidepool down` waits a little longer.
const PATIENCE: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct Followers {
    by_tag: BTreeMap<u32, (Shipped, Instant)>,
    is_waiting: bool,
}

impl Followers {
    /// Says whether the backup is being waited for.
    pub fn hear(&mut self, shipped: Shipped) -> bool {
        self.by_tag.retain(|_, (_, heard)| heard.elapsed() < MEMORY);
        self.by_tag.insert(shipped.tag, (shipped, Instant::now()));
        self.is_waiting
    }

    /// How far the hindmost of those that are running has come.
    fn least_running(&self) -> Option<Timestamp> {
        let running =
            self.by_tag.values().filter(|(it, heard)| it.goes_on && heard.elapsed() < SILENCE);
        running.map(|(it, _)| it.through).min()
    }

    fn through(&self, tag: u32) -> Option<Timestamp> {
        self.by_tag.get(&tag).map(|it| it.0.through)
    }
}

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

    pub(super) fn operator(&self) -> Operator {
        Operator::with_secret(self.options.cluster.clone(), self.secret.clone())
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
