//! The capture's thread. It deals its reads and commits out to all shards, so that none is slower than the others for it.

use std::cell::{Cell, RefCell};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures_util::future::try_join_all;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tidepool_base::control::View;
use tidepool_base::{Row, Timestamp, TreeId};
use tidepool_catalog::{Errand, FeedState};
use tidepool_feed::{Capture, Cluster, LoggedChange, Parcel};
use tidepool_txn::panics::contain;
use tidepool_txn::{EngineError, RowKey};
use tidepool_types::{Result, SqlError, timestamp_from_unix_micros};
use tokio::sync::oneshot;
use tokio::time::{MissedTickBehavior, interval, sleep};

use crate::node::Process;
use crate::operator::Task;
use crate::{Logs, Operator};

const STEP_INTERVAL: Duration = Duration::from_millis(100);
const PATIENCE: Duration = Duration::from_secs(5);
const KEYS_PER_TASK: usize = 4096;
/// A shard does nothing else while it sends so many off.
const KEYS_PER_REQUEST: usize = 512;
const BYTES_PER_TASK: usize = 4 << 20;
const PASSING: EngineError = EngineError::NO_ANSWER;

/// Those of a task's errors that the capture must tell from a node's being away.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(in crate::node) enum Refusal {
    SnapshotTooOld,
    TreeDropped,
    DiskFull,
    Passing,
}

impl Refusal {
    pub fn of(error: impl Into<SqlError>) -> Refusal {
        match error.into().engine {
            Some(EngineError::SnapshotTooOld) => Refusal::SnapshotTooOld,
            Some(EngineError::TreeDropped) => Refusal::TreeDropped,
            Some(EngineError::DiskFull) => Refusal::DiskFull,
            _ => Refusal::Passing,
        }
    }

    fn into_error(self) -> SqlError {
        SqlError::from(match self {
            Refusal::SnapshotTooOld => EngineError::SnapshotTooOld,
            Refusal::TreeDropped => EngineError::TreeDropped,
            Refusal::DiskFull => EngineError::DiskFull,
            Refusal::Passing => PASSING,
        })
    }
}

/// A shard's side of [`Cluster::read`].
pub(in crate::node) async fn read_rows(
    errand: Errand,
    keys: &[RowKey],
    snapshot: Timestamp,
) -> Result<Vec<Option<Row>>, Refusal> {
    let (mut rows, mut bytes) = (Vec::with_capacity(keys.len()), 0);
    while rows.len() < keys.len() && bytes < BYTES_PER_TASK {
        let next = keys[rows.len()..].iter().take(KEYS_PER_REQUEST).cloned().collect();
        let more = errand.read_some(next, snapshot).await.map_err(Refusal::of)?;
        bytes += more.iter().flatten().map(|row| row.len()).sum::<usize>();
        rows.extend(more);
    }
    Ok(rows)
}

/// Runs the capture until it fails, or this future is dropped.
pub(super) async fn run_aside(
    process: Arc<Process>,
    mut capture: Capture,
) -> (FeedState, SqlError) {
    let ((mut report, failure), first) = (oneshot::channel(), capture.state().clone());
    let work = move || {
        crate::node::cores::leave_share();
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().ok()?;
        let operator =
            Operator::with_secret(process.options.cluster.clone(), process.secret.clone());
        let nodes = Nodes { process, operator, view: RefCell::default(), turn: Cell::new(0) };
        let running = async {
            tokio::select! {
                error = nodes.keep_stepping(&mut capture) => error,
                () = report.closed() => PASSING.into(),
            }
        };
        // A commit that makes it panic would otherwise end every node in turn.
        let error =
            contain(|| runtime.block_on(running)).unwrap_or_else(|_| SqlError::internal("a panic"));
        report.send((capture.state().clone(), error)).ok()
    };
    _ = std::thread::Builder::new().name("capture".into()).spawn(work);
    failure.await.unwrap_or_else(|_| (first, PASSING.into()))
}

struct Nodes {
    process: Arc<Process>,
    operator: Operator,
    /// By shard, as of the present step.
    view: RefCell<View>,
    turn: Cell<usize>,
}

fn passing(error: crate::ServerError) -> SqlError {
    SqlError::from(PASSING).with_detail(error.to_string())
}

impl Nodes {
    async fn keep_stepping(&self, capture: &mut Capture) -> SqlError {
        let mut steps = interval(STEP_INTERVAL);
        steps.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            steps.tick().await;
            if let Err(error) = capture.step(self).await {
                return error;
            }
        }
    }

    /// A silent node is evicted long before a question to it would be given up.
    async fn in_this_era<T>(
        &self,
        work: impl Future<Output = Result<T, crate::ServerError>>,
    ) -> Result<T> {
        let era = self.view.borrow().era;
        let eviction = async {
            loop {
                sleep(STEP_INTERVAL).await;
                if self.process.with_first_shard(|shard| shard.view().era) != Some(era) {
                    return;
                }
            }
        };
        tokio::select! {
            outcome = work => outcome.map_err(passing),
            () = eviction => Err(PASSING.into()),
        }
    }

    async fn ask_next<Answer: DeserializeOwned>(&self, task: Task) -> Result<Answer> {
        let member = {
            let (view, turn) = (self.view.borrow(), self.turn.replace(self.turn.get() + 1));
            let staying = view.members.iter().filter(|member| member.is_staying());
            staying.clone().nth(turn % staying.count().max(1)).cloned().ok_or(PASSING)?
        };
        let answer: Result<Answer, Refusal> =
            self.in_this_era(self.operator.ask(&member, task, PATIENCE)).await?;
        answer.map_err(Refusal::into_error)
    }
}

impl Cluster for Nodes {
    async fn commits_after(&self, after: Timestamp) -> Result<(Timestamp, Vec<LoggedChange>)> {
        let (through, view) = self
            .process
            .with_first_shard(|shard| (shard.watermark(), shard.view().by_shard()))
            .ok_or(PASSING)?;
        self.view.replace(view.clone());
        if through <= after {
            return Ok((after, Vec::new()));
        }
        let logs = self.in_this_era(Logs::read(&self.operator, &view, after, through)).await?;
        Ok((logs.through(), logs.merge().map_err(SqlError::internal)?))
    }

    async fn read(&self, keys: &[&RowKey], snapshot: Timestamp) -> Result<Vec<Option<Row>>> {
        let shares = keys.chunks(KEYS_PER_TASK).take(self.view.borrow().members.len());
        let task =
            |share: &[&RowKey]| Task::ReadRows(share.iter().copied().cloned().collect(), snapshot);
        let answers: Vec<Vec<Option<Row>>> =
            try_join_all(shares.map(|share| self.ask_next(task(share)))).await?;
        let whole = answers.iter().take_while(|rows| rows.len() == KEYS_PER_TASK).count();
        Ok(answers.into_iter().take(whole + 1).flatten().collect())
    }

    async fn commit(&self, parcel: Parcel) -> Result<bool> {
        self.ask_next(Task::StoreFeed(parcel)).await
    }

    fn new_tree(&self) -> Result<TreeId> {
        Ok(self.process.hubs[0].core.lock().shard.new_tree()?)
    }

    fn now(&self) -> i64 {
        timestamp_from_unix_micros(
            SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as i64
        )
    }
}
