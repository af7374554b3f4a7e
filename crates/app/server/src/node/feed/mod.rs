//! The scribe of the change feed: the one node in each epoch that holds the logs for it, runs its capture, and bounds it.

mod capture;

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use tidepool_catalog::{Errand, FeedState};
use tidepool_feed::Capture;
use tidepool_node::FeedInquiry;
use tidepool_store_client::COPIES;
use tidepool_txn::{Engine, EngineError};
use tidepool_types::{Result, SqlError};
use tokio::sync::watch;
use tokio::time::sleep;

pub(super) use self::capture::{Refusal, read_rows};
use super::state::Process;
use super::ways_back::{Subscribers, WaysBack};

const LOOK_INTERVAL: Duration = Duration::from_millis(50);
const TIDY_INTERVAL: Duration = Duration::from_secs(1);
/// Five seconds. Only a log that fills faster than payments could fill it is full by then.
const MOST_OBSTRUCTED_ROUNDS: u32 = 100;

/// Runs for ever, on the first shard of every node.
pub(super) async fn keep(process: Arc<Process>, engine: Rc<dyn Engine>) {
    tidepool_feed::ON_DECODING_THREAD.get_or_init(|| crate::cores::leave_share);
    let scribe = Scribe { process, engine, state: watch::Sender::new(None) };
    tokio::join!(
        scribe.keep_holding(),
        scribe.keep_capturing(),
        scribe.keep_tidying(),
        scribe.keep_watching()
    );
}

struct Scribe {
    process: Arc<Process>,
    engine: Rc<dyn Engine>,
    /// As it was last read, while this node is the scribe.
    state: watch::Sender<Option<FeedState>>,
}

fn is_active(state: &Option<FeedState>) -> bool {
    state.as_ref().is_some_and(|state| !state.scopes.is_empty())
}

/// Whether the same step would fail again.
fn is_lasting(error: &SqlError) -> bool {
    matches!(
        error.engine,
        None | Some(EngineError::SnapshotTooOld | EngineError::TreeDropped | EngineError::DiskFull)
    )
}

impl Process {
    /// How much more data would fill the fullest store.
    pub(super) async fn free_bytes(&self) -> Option<u64> {
        let stores = self.options.cluster.book().ask_all(&self.secret).await.ok()?;
        let count = stores.len().max(COPIES) as u64;
        let least =
            stores.into_values().filter_map(|store| Some(store.status.ok()?.free_bytes)).min()?;
        Some(least / COPIES as u64 * count)
    }
}

impl Scribe {
    async fn keep_holding(&self) {
        loop {
            match self
                .process
                .with_first_shard(|shard| (shard.is_feed_scribe(), shard.feed_inquiry()))
            {
                Some((true, Some(inquiry))) => _ = self.look(inquiry).await,
                Some((true, None)) => {}
                _ => _ = self.state.send_if_modified(|state| state.take().is_some()),
            }
            sleep(LOOK_INTERVAL).await;
        }
    }

    async fn look(&self, inquiry: FeedInquiry) -> Result<()> {
        let state = FeedState::read(&Errand::begin(&self.engine)?).await?;
        self.process.with_first_shard(|shard| shard.learn_of_feed(inquiry, state.needs_after()));
        let before = self.state.send_replace(Some(state));
        match before.filter(|_| inquiry.obstructed_rounds > MOST_OBSTRUCTED_ROUNDS) {
            Some(stuck) => {
                tidepool_feed::abandon(
                    &self.engine,
                    &stuck,
                    "the feed stood still while the logs filled up",
                )
                .await
            }
            None => Ok(()),
        }
    }

    async fn keep_capturing(&self) {
        let (mut state, mut failed_at) = (self.state.subscribe(), None);
        loop {
            _ = state.wait_for(is_active).await;
            let (stored, error) = tokio::select! {
                failure = self.capture() => failure,
                _ = state.wait_for(|it| !is_active(it)) => continue,
            };
            tracing::debug!(%error, "the capture starts again");
            // The first failure may come of a race with the last scribe.
            if is_lasting(&error) && failed_at.replace(stored.through) == Some(stored.through) {
                let reason = format!("commits could not be captured: {}", error.message);
                _ = tidepool_feed::abandon(&self.engine, &stored, &reason).await;
                // A dropped tree that was kept for the feed may in turn be keeping the logs.
                _ = tidepool_catalog::collect_garbage(&self.engine).await;
            }
            sleep(LOOK_INTERVAL).await;
        }
    }

    /// Returns how far it has come, and what has stopped it.
    async fn capture(&self) -> (FeedState, SqlError) {
        loop {
            let known = self.state.borrow().clone().unwrap_or_default();
            match Capture::load(&self.engine).await {
                Ok(Some(capture)) => {
                    return capture::run_aside(self.process.clone(), capture).await;
                }
                Ok(None) => sleep(LOOK_INTERVAL / 5).await,
                Err(error) => return (known, error),
            }
        }
    }

    async fn keep_tidying(&self) {
        let (mut state, mut tidy_revision) = (self.state.subscribe(), 0);
        loop {
            let is_due = |it: &Option<FeedState>| {
                is_active(it) || it.as_ref().is_some_and(|it| it.revision != tidy_revision)
            };
            let revision =
                state.wait_for(is_due).await.ok().and_then(|it| Some(it.as_ref()?.revision));
            if tidepool_feed::tidy(&self.engine, self.process.free_bytes()).await.is_ok() {
                tidy_revision = revision.unwrap_or_default();
            }
            sleep(TIDY_INTERVAL).await;
        }
    }

    async fn keep_watching(&self) {
        let (mut seen_revision, mut subscribers) = (0, Subscribers::default());
        loop {
            sleep(TIDY_INTERVAL).await;
            let state = self.state.borrow().clone();
            let Some(revision) = state.as_ref().map(|it| it.revision) else {
                (*self.process.ways_back.lock(), seen_revision) = (WaysBack::default(), 0);
                continue;
            };
            // A slot that is lost outlasts the feed.
            let has_stopped = self.process.ways_back.lock().stopped > 0;
            let Ok(expected) = subscribers.slots(&self.engine).await else { continue };
            if (is_active(&state)
                || revision != seen_revision
                || has_stopped
                || !expected.is_empty())
                && let Ok(slots) = tidepool_feed::standings(&self.engine).await
            {
                self.process.ways_back.lock().learn(slots, expected);
                seen_revision = revision;
            }
        }
    }
}
