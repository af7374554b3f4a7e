//! Small transactions that commit on their own, beside the client's.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;
use std::task::Poll;
use std::time::Duration;

use tidepool_base::{Change, Key, KeyRange, Row, RowBatch, Timestamp, TransactionId, TreeId};
use tidepool_txn::prepared::{Pledge, TwoPhase};
use tidepool_txn::{
    Commit, Dispensed, Engine, EngineError, Interrupt, LockMode, Reply, Request, RowKey, Scan,
    SchemaVersion, SequenceCall, TableLock, TableLockMode, WaitPolicy, Write, closed_mark,
    standby_mark,
};

type Result<T> = std::result::Result<T, EngineError>;

/// What a statement reads in an errand often serves others too, such as the catalog. If a short timeout
/// stopped that each time, it might never be read. So only a wait that goes on for this long is stopped.
const GRACE: Duration = Duration::from_millis(500);

/// Waits for `work`, but drops it soon after the running statement, if there is one, is interrupted.
pub async fn unless_interrupted<T>(work: impl Future<Output = T>) -> Result<T> {
    let mut work = pin!(work);
    let watched = poll_fn(|context| match work.as_mut().poll(context) {
        Poll::Ready(done) => Poll::Ready(Ok(done)),
        Poll::Pending => Interrupt::watch_current(context.waker())
            .map_or_else(|reason| Poll::Ready(Err(reason)), |()| Poll::Pending),
    });
    match watched.await {
        Err(reason) => Box::pin(tokio::time::timeout(GRACE, work)).await.map_err(|_| reason),
        done => done,
    }
}

/// A bare transaction of the engine, rolled back if it is dropped.
///
/// The deadlock detector doesn't know that a client's transaction is waiting for its errand. So an
/// errand must never wait for anything that a client's open transaction can hold.
pub struct Errand {
    engine: Rc<dyn Engine>,
    id: TransactionId,
}

impl Errand {
    pub fn begin(engine: &Rc<dyn Engine>) -> Result<Errand> {
        Ok(Errand { id: engine.begin()?, engine: engine.clone() })
    }

    pub fn id(&self) -> TransactionId {
        self.id
    }

    /// See [`Engine::vouch`].
    pub async fn vouch(&self) -> Result<()> {
        tidepool_txn::despite_lapse(&*self.engine, || self.engine.vouch(Some(self.id))).await
    }

    async fn request(&self, request: Request) -> Result<Reply> {
        self.engine.submit(self.id, request);
        self.outcome().await
    }

    /// If the running statement is cancelled, the engine stops the request, and says what has become of it.
    async fn outcome(&self) -> Result<Reply> {
        match unless_interrupted(self.reply()).await {
            Ok(reply) => reply,
            Err(reason) if reason.is_cancellation() => {
                self.engine.cancel(self.id);
                self.reply().await.map_err(|it| if it.is_cancellation() { reason } else { it })
            }
            Err(_) => self.reply().await,
        }
    }

    /// For a request that only reads. After an error the errand must be dropped.
    async fn inquire(&self, request: Request) -> Result<Reply> {
        self.engine.submit(self.id, request);
        unless_interrupted(self.reply()).await?
    }

    async fn reply(&self) -> Result<Reply> {
        poll_fn(|context| self.engine.poll_reply(self.id, context)).await
    }

    pub async fn snapshot(&self) -> Result<Timestamp> {
        match self.inquire(Request::Snapshot).await? {
            Reply::Snapshot(snapshot) => Ok(snapshot),
            other => unreachable!("a snapshot was answered with {other:?}"),
        }
    }

    /// Reads a row at a snapshot that this or another open transaction holds, or else the newest.
    pub async fn read(&self, row: RowKey, snapshot: Option<Timestamp>) -> Result<Option<Row>> {
        let request = match snapshot {
            Some(snapshot) => Request::Read { rows: vec![row], snapshot, is_guess: false },
            None => Request::ReadLatest(row),
        };
        Ok(self.rows(request).await?.pop().flatten())
    }

    pub async fn read_all(
        &self,
        rows: Vec<RowKey>,
        snapshot: Timestamp,
    ) -> Result<Vec<Option<Row>>> {
        self.rows(Request::Read { rows, snapshot, is_guess: false }).await
    }

    /// The first few, if the rows are large.
    pub async fn read_some(
        &self,
        rows: Vec<RowKey>,
        snapshot: Timestamp,
    ) -> Result<Vec<Option<Row>>> {
        self.rows(Request::ReadSome { rows, snapshot, is_guess: false }).await
    }

    async fn rows(&self, request: Request) -> Result<Vec<Option<Row>>> {
        match self.inquire(request).await? {
            Reply::Rows(rows) => Ok(rows),
            other => unreachable!("a read was answered with {other:?}"),
        }
    }

    /// Reads the next rows of `rest` and shrinks it. `None` once there is nothing left.
    pub async fn scan(
        &self,
        tree: TreeId,
        rest: &mut Option<KeyRange>,
        snapshot: Timestamp,
        wanted_rows: usize,
    ) -> Result<Option<RowBatch>> {
        let Some(range) = rest.take() else { return Ok(None) };
        self.scan_on(Scan::plain(tree, range, snapshot, wanted_rows), rest).await
    }

    /// [`Self::scan`], for any kind.
    pub async fn scan_on(
        &self,
        scan: Scan,
        rest: &mut Option<KeyRange>,
    ) -> Result<Option<RowBatch>> {
        match self.inquire(Request::Scan(scan)).await? {
            Reply::Scanned { rows, rest: unread } => {
                *rest = unread;
                Ok(Some(rows))
            }
            other => unreachable!("a scan was answered with {other:?}"),
        }
    }

    /// The last key of a range. If the leaves at its end are empty, where the next one ends.
    pub async fn last_key(
        &self,
        tree: TreeId,
        range: KeyRange,
        snapshot: Timestamp,
    ) -> Result<Option<Key>> {
        let scan = Scan { reverse: true, ..Scan::plain(tree, range, snapshot, 1) };
        match self.inquire(Request::Scan(scan)).await? {
            Reply::Scanned { rows, rest } => {
                Ok(rows.iter().next().map(|(key, _)| key.into()).or(rest.and_then(|rest| rest.end)))
            }
            other => unreachable!("a scan was answered with {other:?}"),
        }
    }

    pub async fn sample(
        &self,
        tree: TreeId,
        leaves: u32,
    ) -> Result<Vec<tidepool_txn::SampledLeaf>> {
        match self.inquire(Request::Sample { tree, leaves }).await? {
            Reply::Sampled(leaves) => Ok(leaves),
            other => unreachable!("a sample was answered with {other:?}"),
        }
    }

    pub async fn lock(&self, row: RowKey) -> Result<Option<Row>> {
        let locked = self.lock_all(vec![row], LockMode::Update, WaitPolicy::Wait).await?;
        Ok(locked.into_iter().flatten().next().and_then(|locked| locked.row))
    }

    pub async fn lock_all(
        &self,
        rows: Vec<RowKey>,
        mode: LockMode,
        wait: WaitPolicy,
    ) -> Result<Vec<Option<tidepool_txn::LockedRow>>> {
        let ask = async |rows| self.request(Request::Lock { rows, mode, wait }).await;
        tidepool_txn::lock_at_any_width(rows, ask, |answer| answer).await
    }

    /// Says whether it has got all. If not, it has got none.
    pub async fn acquire(&self, locks: Vec<tidepool_txn::KeyLock>) -> Result<bool> {
        Ok(locks.is_empty()
            || matches!(self.request(Request::Acquire(locks)).await?, Reply::Locked(_)))
    }

    pub async fn call_dispenser(&self, sequence: TreeId, call: SequenceCall) -> Result<Dispensed> {
        match self.request(Request::Sequence(sequence, call)).await? {
            Reply::Dispensed(dispensed) => Ok(dispensed),
            other => unreachable!("the dispenser answered {other:?}"),
        }
    }

    pub fn try_enter(&self, table_lock: TableLock) -> Option<SchemaVersion> {
        self.engine.try_enter(self.id, table_lock)
    }

    /// Closes a table lock, and says whether it could.
    pub async fn close(&self, table_lock: TableLock, wait: bool) -> Result<bool> {
        match self
            .request(Request::TableLock { table_lock, mode: TableLockMode::Exclusive, wait })
            .await
        {
            Ok(_) => Ok(true),
            Err(EngineError::WouldWait) => Ok(false),
            Err(error) => Err(error),
        }
    }

    /// Starts the commit at once, so that the caller can work while it runs. The future says
    /// whether all claims held.
    ///
    /// It is only for work that a client may repeat whether or not it has committed: see [`EngineError::beside_client`].
    pub fn commit(self, writes: Vec<Write>) -> impl Future<Output = Result<bool>> + use<> {
        let outcome = self.submit(Commit { writes, ..Commit::default() });
        async move { outcome.await.map_err(EngineError::beside_client) }
    }

    /// For a restore, a standby or the feed: see [`Commit::is_history`]. An unknown outcome is reported as that.
    pub async fn commit_history(self, writes: Vec<Write>) -> Result<bool> {
        let two_phase = self.pledges_due_after(&writes).await?.map(Into::into);
        self.submit(Commit { writes, is_history: true, two_phase, ..Commit::default() }).await
    }

    /// Another cluster's prepared transactions get their locks here as they are restored, or as a standby is promoted.
    async fn pledges_due_after(&self, writes: &[Write]) -> Result<Option<TwoPhase>> {
        let mark = standby_mark();
        let promotes = writes.iter().any(|it| it.row == mark && it.change == Change::Delete);
        let mut records = BTreeMap::from_iter(writes.iter().filter_map(|it| match &it.change {
            Change::Put(row) if it.row.tree == TreeId::PREPARED => {
                Some((it.row.key.clone(), row.clone()))
            }
            _ => None,
        }));
        if !promotes && records.is_empty() {
            return Ok(None);
        } else if let Some(mark) = self.read(mark, None).await?
            && (!promotes || mark == closed_mark())
        {
            return Ok(None);
        }
        let (snapshot, mut rest) = (self.snapshot().await?, Some(KeyRange::default()));
        while let Some(rows) = self.scan(TreeId::PREPARED, &mut rest, snapshot, 256).await? {
            records.extend(rows.iter().map(|(key, row)| (key.into(), row.into())));
        }
        Ok(Some(Pledge::all_in(&records)).filter(|all| !all.is_empty()).map(TwoPhase::Pledge))
    }

    fn submit(self, commit: Commit) -> impl Future<Output = Result<bool>> + use<> {
        self.engine.submit(self.id, Request::Commit(commit));
        async move { Ok(self.outcome().await? == Reply::Committed) }
    }
}

impl Drop for Errand {
    fn drop(&mut self) {
        self.engine.end(self.id);
    }
}
