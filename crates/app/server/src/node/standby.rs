//! Ending the sessions that began before the cluster became a standby, or was promoted.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use tidepool_catalog::{Errand, standby_mark};
use tidepool_txn::Engine;
use tokio::time::sleep;

use super::Process;
use super::tasks::Outcome;

const RETRY: Duration = Duration::from_millis(20);

pub(super) async fn end_stale_sessions(process: &Process, errand: Errand) -> Outcome<()> {
    let is_standby = errand.read(standby_mark(), None).await?.is_some();
    process.clients.sessions().end_stale(is_standby);
    Ok(())
}

/// Idle sessions outlive their node's eviction, and no one tells a node that is no member.
pub(super) async fn review_at_each_join(process: Arc<Process>, engine: Rc<dyn Engine>) {
    let mut incarnations = process.watched.subscribe();
    let review = async || end_stale_sessions(&process, Errand::begin(&engine)?).await;
    while incarnations.changed().await.is_ok() {
        while process.clients.sessions().count() > 0 && review().await.is_err() {
            sleep(RETRY).await;
        }
    }
}
