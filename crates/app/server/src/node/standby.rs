//! Seeing that sessions and the status know whether the cluster is a standby.

use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use tidepool_base::Field;
use tidepool_catalog::{Errand, standby_mark};
use tidepool_txn::{Engine, closed_mark};
use tokio::time::{sleep, timeout};

use super::state::Process;
use crate::error::Outcome;
use crate::{Milestone, Operator, standby_time};

const RETRY: Duration = Duration::from_millis(20);
const REPORT_INTERVAL: Duration = Duration::from_secs(10);

pub(super) async fn end_stale_sessions(process: &Process, errand: Errand) -> Outcome<()> {
    let mark = errand.read(standby_mark(), None).await?;
    process.clients.sessions().end_stale(mark.is_some());
    *process.is_closed.lock() = mark == Some(closed_mark());
    Ok(())
}

/// Idle sessions outlive their node's eviction, and no one tells a node that is no member.
pub(super) async fn review_at_each_join(process: Arc<Process>, engine: Rc<dyn Engine>) {
    let mut incarnations = process.watched.subscribe();
    let review = async || end_stale_sessions(&process, Errand::begin(&engine)?).await;
    while incarnations.changed().await.is_ok() {
        let matters = || process.clients.sessions().count() > 0 || *process.is_closed.lock();
        while matters() && review().await.is_err() {
            sleep(RETRY).await;
        }
    }
}

/// The stores have it only in memory, and may miss what a command tells them.
pub(super) async fn keep_reporting(process: Arc<Process>, engine: Rc<dyn Engine>) {
    let mut incarnations = process.watched.subscribe();
    let is_coordinator =
        || process.ask_each(|it| it.status(tidepool_net::now()).is_coordinator).contains(&true);
    loop {
        let has_joined = timeout(REPORT_INTERVAL, incarnations.changed()).await.is_ok();
        while (has_joined || is_coordinator()) && report(&process, &engine).await.is_err() {
            sleep(RETRY).await;
        }
    }
}

async fn report(process: &Process, engine: &Rc<dyn Engine>) -> Outcome<()> {
    let read = async |row| Errand::begin(engine)?.read(row, None).await;
    let time = read(standby_time()).await?;
    let Some(Field::Integer(time)) = time.as_ref().and_then(|it| it.fields().next()) else {
        return Ok(());
    };
    let time = UNIX_EPOCH + Duration::from_micros(time as u64);
    let operator = Operator::with_secret(process.options.cluster.clone(), process.secret.clone());
    match read(standby_mark()).await? {
        Some(_) => operator.note(Milestone::Standby, time).await,
        None => operator.forget(Milestone::Standby).await,
    }
    Ok(())
}
