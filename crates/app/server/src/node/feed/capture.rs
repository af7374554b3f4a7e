//! The capture's threads. They deal its reads and commits out to all shards, so that none is slower than the others for it.
//!
//! A busy shard takes many milliseconds to answer. So the next logs are read and merged, and the last parcels are committed,
//! while the capture's own thread only computes.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::ops::RangeInclusive;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, SystemTime};

use futures_util::future::try_join_all;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tidepool_base::control::View;
use tidepool_base::{Row, Timestamp, TreeId};
use tidepool_catalog::{Errand, FeedState, garbage_entry};
use tidepool_feed::{Capture, Cluster, LoggedChange, Parcel};
use tidepool_txn::panics::contain;
use tidepool_txn::{Engine, EngineError, RowKey};
use tidepool_types::{Result, SqlError, sql_error, timestamp_from_unix_micros};
use tokio::sync::{mpsc, oneshot};
use tokio::task::spawn_blocking;
use tokio::time::{MissedTickBehavior, interval, sleep};

use crate::node::state::Process;
use crate::task::Task;
use crate::{Logs, Operator};

const STEP_INTERVAL: Duration = Duration::from_millis(100);
const PATIENCE: Duration = Duration::from_secs(5);
/// The fewer, the more shards work side by side.
const KEYS_PER_TASK: RangeInclusive<usize> = 1024..=4096;
/// A shard does nothing else while it sends so many off.
const KEYS_PER_REQUEST: usize = 512;
const BYTES_PER_TASK: usize = 2 << 20;
const WAITING_PARCELS: usize = 2;
/// For talking to the shards.
const LINK_THREADS: usize = 2;
const PASSING: EngineError = EngineError::NO_ANSWER;

/// Those of a task's errors that the capture must tell from a node's being away.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(in crate::node) enum Refusal {
    SnapshotTooOld,
    TreeDropped,
    /// See [`has_lost_for_good`].
    RowsLost,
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
            Refusal::RowsLost => {
                return sql_error!(
                    DATA_CORRUPTED,
                    "a table with a lost page was dropped or emptied before its changes were read"
                );
            }
            Refusal::DiskFull => EngineError::DiskFull,
            Refusal::Passing => PASSING,
        })
    }
}

/// A shard's side of [`Cluster::read`].
pub(in crate::node) async fn read_rows(
    engine: &Rc<dyn Engine>,
    keys: &[RowKey],
    snapshot: Timestamp,
) -> Result<Vec<Option<Row>>, Refusal> {
    let errand = Errand::begin(engine).map_err(Refusal::of)?;
    let (mut rows, mut bytes) = (Vec::with_capacity(keys.len()), 0);
    while rows.len() < keys.len() && bytes < BYTES_PER_TASK {
        let next = keys[rows.len()..].iter().take(KEYS_PER_REQUEST).cloned().collect();
        let more = match errand.read_some(next, snapshot).await {
            Err(EngineError::PageLost)
                if has_lost_for_good(engine, keys, snapshot).await == Ok(true) =>
            {
                return Err(Refusal::RowsLost);
            }
            more => more.map_err(Refusal::of)?,
        };
        bytes += more.iter().flatten().map(|row| row.len()).sum::<usize>();
        rows.extend(more);
    }
    Ok(rows)
}

/// Whether one of the keys is in a quarantined tree that has lost its name. Until then the page is worth waiting for.
/// But now the quarantine, and so the logs, wait for the tree to be freed, and that waits for the feed.
async fn has_lost_for_good(
    engine: &Rc<dyn Engine>,
    keys: &[RowKey],
    snapshot: Timestamp,
) -> Result<bool, EngineError> {
    for (tree, key) in BTreeMap::from_iter(keys.iter().map(|key| (key.tree, key))) {
        let errand = Errand::begin(engine)?;
        if errand.read(garbage_entry(tree), None).await?.is_some()
            && errand.read(key.clone(), Some(snapshot)).await == Err(EngineError::PageLost)
        {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Runs the capture until it fails, or this future is dropped. Returns the last state that it knows to be stored.
pub(super) async fn run_aside(process: Arc<Process>, capture: Capture) -> (FeedState, SqlError) {
    let ((mut report, failure), first) = (oneshot::channel(), capture.state().clone());
    let work = move || {
        crate::cores::leave_share();
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        builder.worker_threads(LINK_THREADS).thread_name("capture-links").enable_all();
        let runtime = builder.build().ok()?;
        let nodes = Arc::new(Nodes {
            operator: Operator::with_secret(
                process.options.cluster.clone(),
                process.secret.clone(),
            ),
            process,
            view: Mutex::default(),
            turn: AtomicUsize::new(0),
            stored: Mutex::new(capture.state().clone()),
        });
        let running = async {
            tokio::select! {
                error = keep_stepping(&nodes, capture) => error,
                () = report.closed() => PASSING.into(),
            }
        };
        // A commit that makes it panic would otherwise end every node in turn.
        let error = contain(|| runtime.block_on(running)).unwrap_or_else(panicked);
        report.send((nodes.stored.lock().clone(), error)).ok()
    };
    _ = std::thread::Builder::new().name("capture".into()).spawn(work);
    failure.await.unwrap_or_else(|_| (first, PASSING.into()))
}

/// All committed writes from the last step up to a timestamp.
type Step = (Timestamp, Vec<LoggedChange>);

async fn keep_stepping(nodes: &Arc<Nodes>, mut capture: Capture) -> SqlError {
    let after = capture.state().through.expect("it has been started");
    let ((read, mut steps), (parcels, to_store)) =
        (mpsc::channel(1), mpsc::channel(WAITING_PARCELS));
    tokio::spawn(nodes.clone().keep_reading(after, read));
    let storing = tokio::spawn(nodes.clone().keep_storing(to_store));
    let outlet = Outlet { nodes: nodes.clone(), parcels };
    let stepping = async {
        loop {
            let (through, writes) = steps.recv().await.ok_or(PASSING)??;
            capture.step(&outlet, through, &writes).await?;
            spawn_blocking(|| drop(writes));
        }
    };
    let Err::<Infallible, SqlError>(error) = tokio::select! {
        outcome = stepping => outcome,
        () = outlet.parcels.closed() => Err(PASSING.into()),
    };
    // All that came before is stored, so that an error which lasts comes at the same place again.
    drop(outlet);
    storing.await.map_or_else(panicked, |stored| stored.err().unwrap_or(error))
}

struct Nodes {
    process: Arc<Process>,
    operator: Operator,
    /// By shard, as of the last reading of the logs.
    view: Mutex<View>,
    turn: AtomicUsize,
    stored: Mutex<FeedState>,
}

fn passing(error: crate::ServerError) -> SqlError {
    SqlError::from(PASSING).with_detail(error.to_string())
}

fn panicked<T>(_: T) -> SqlError {
    SqlError::internal("a panic")
}

impl Nodes {
    /// It reads only once there is room, so steps grow if the capture is slow.
    async fn keep_reading(
        self: Arc<Self>,
        mut after: Timestamp,
        steps: mpsc::Sender<Result<Step>>,
    ) {
        let mut ticks = interval(STEP_INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        while let Ok(room) = steps.reserve().await {
            ticks.tick().await;
            match self.commits_after(after).await {
                Ok((through, _)) if through <= after => {}
                Ok(step) => {
                    after = step.0;
                    room.send(Ok(step));
                }
                Err(error) => return room.send(Err(error)),
            }
        }
    }

    async fn commits_after(&self, after: Timestamp) -> Result<Step> {
        let (through, view) = self
            .process
            .with_first_shard(|shard| (shard.watermark(), shard.view().by_shard()))
            .ok_or(PASSING)?;
        *self.view.lock() = view.clone();
        if through <= after {
            return Ok((after, Vec::new()));
        }
        let logs = self.in_this_era(Logs::read(&self.operator, &view, after, through)).await?;
        let through = logs.through();
        let merging = spawn_blocking(|| contain(|| logs.merge()).map_err(panicked));
        Ok((through, merging.await.map_err(panicked)??.map_err(SqlError::internal)?))
    }

    async fn keep_storing(self: Arc<Self>, mut parcels: mpsc::Receiver<Parcel>) -> Result<()> {
        while let Some(parcel) = parcels.recv().await {
            let state = parcel.state().clone();
            if !self.ask_next::<bool>(Task::StoreFeed(parcel)).await? {
                return Err(EngineError::ConcurrentUpdate.into());
            }
            *self.stored.lock() = state;
        }
        Ok(())
    }

    async fn read(self: Arc<Self>, keys: Vec<RowKey>, at: Timestamp) -> Result<Vec<Option<Row>>> {
        let shards = self.view.lock().members.len().max(1);
        let share = keys.len().div_ceil(shards).clamp(*KEYS_PER_TASK.start(), *KEYS_PER_TASK.end());
        let tasks = Vec::from_iter(
            keys.chunks(share).take(shards).map(|it| Task::ReadRows(it.to_vec(), at)),
        );
        let answers: Vec<Vec<Option<Row>>> =
            try_join_all(tasks.into_iter().map(|task| self.ask_next(task))).await?;
        let whole = answers.iter().take_while(|rows| rows.len() == share).count();
        Ok(answers.into_iter().take(whole + 1).flatten().collect())
    }

    /// A silent node is evicted long before a question to it would be given up.
    async fn in_this_era<T>(
        &self,
        work: impl Future<Output = Result<T, crate::ServerError>>,
    ) -> Result<T> {
        let era = self.view.lock().era;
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
            let (view, turn) = (self.view.lock(), self.turn.fetch_add(1, Ordering::Relaxed));
            let staying = view.members.iter().filter(|member| member.is_staying());
            staying.clone().nth(turn % staying.count().max(1)).cloned().ok_or(PASSING)?
        };
        let answer: Result<Answer, Refusal> =
            self.in_this_era(self.operator.ask(&member, task, PATIENCE)).await?;
        answer.map_err(Refusal::into_error)
    }
}

struct Outlet {
    nodes: Arc<Nodes>,
    parcels: mpsc::Sender<Parcel>,
}

impl Cluster for Outlet {
    fn read(
        &self,
        keys: &[&RowKey],
        snapshot: Timestamp,
    ) -> impl Future<Output = Result<Vec<Option<Row>>>> + use<> {
        let keys = Vec::from_iter(keys.iter().copied().cloned());
        let reading =
            (!keys.is_empty()).then(|| tokio::spawn(self.nodes.clone().read(keys, snapshot)));
        async {
            let Some(reading) = reading else { return Ok(Vec::new()) };
            reading.await.map_err(panicked)?
        }
    }

    async fn commit(&self, parcel: Parcel) -> Result<()> {
        Ok(self.parcels.send(parcel).await.map_err(|_| PASSING)?)
    }

    fn new_tree(&self) -> Result<TreeId> {
        Ok(self.nodes.process.hubs[0].core.lock().shard.new_tree()?)
    }

    fn now(&self) -> i64 {
        timestamp_from_unix_micros(
            SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as i64
        )
    }
}
