//! A transaction as SQL uses it: an [`Engine`] transaction plus its private writes.
//!
//! A [`Transaction`] locks, writes and commits. A [`View`] reads, as one statement sees things.
//! Both are cheap handles to shared state, for use by one task: one call at a time, and every
//! future runs to its end unless the whole transaction is dropped. See `README.md` here.

mod buffer;
mod draws;
mod following;
mod guess;
mod habit;
mod identity;
mod interrupt;
mod locks;
mod queue;
mod rehearsal;
mod rerun;
mod scanner;
mod spill;
mod unverified;
mod view;

use std::cell::{RefCell, RefMut};
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::rc::Rc;
use std::sync::Arc;
use std::task::Poll;

use buffer::{Buffer, Step};
pub use draws::DrawingHabit;
use draws::Draws;
pub use habit::IncrementHabit;
pub use interrupt::Interrupt;
use interrupt::TimeSlice;
pub use locks::Locked;
use rehearsal::Staging;
pub use rehearsal::{RehearsalHabit, Script};
use rerun::RerunPoint;
pub use scanner::Scanner;
use smallvec::SmallVec;
use spill::{Allowance, Outcomes, Reading, Spill};
pub use spill::{sweep, unswept_tree};
use tidepool_base::{Change, Row, Timestamp, TransactionId, TreeId, is_intent, planted};
pub use unverified::ClockGuard;
pub use view::{Loan, View, ViewAge};
use view::{Reads, ViewState};

use crate::{
    Commit, Cost, Engine, EngineError, LockMode, ReadSet, Reply, Request, RowKey, SchemaVersion,
    TableLock, TableLockMode, Write,
};

type Result<T> = std::result::Result<T, EngineError>;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Isolation {
    #[default]
    ReadCommitted,
    RepeatableRead,
    Serializable,
}

/// The setting `tidepool.increments`: which increments of one row may overlap.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Increments {
    /// None.
    Locked,
    /// Those of transactions whose commit is in hand.
    #[default]
    Committing,
    /// Also those of open transactions.
    Deferred,
}

/// A point to roll back to. Savepoints nest: releasing or rolling back to one ends all later ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Savepoint {
    depth: usize,
}

/// Ends, rolling back, at [`Self::rollback`] or when its last handle or view is dropped.
#[derive(Clone)]
pub struct Transaction(Rc<Shared>);

struct Shared {
    engine: Rc<dyn Engine>,
    id: TransactionId,
    interrupt: Arc<Interrupt>,
    slice: TimeSlice,
    state: RefCell<State>,
}

#[derive(Default)]
struct State {
    isolation: Isolation,
    increments: Increments,
    speculating: bool,
    /// It has a row that is provisional, for all it knows.
    is_following: bool,
    has_forecast: bool,
    /// It has told its followers that it will draw no more before its commit.
    has_promised: bool,
    /// Whether there is an increment among the assumptions, if there are any.
    has_assumed_increment: bool,
    unverified: unverified::Watch,
    staging: Staging,
    rerun_point: Option<RerunPoint>,
    buffer: Buffer,
    /// Slots with an assumption, in the order of statements.
    assumed: SmallVec<[usize; 8]>,
    /// Whether any slot may hold a reservation.
    has_reserved: bool,
    /// Whether it has taken rows from the head of a queue.
    has_taken: bool,
    /// Of the requests that other transactions have carried for it.
    carried_cost: Cost,
    increment_habits: habit::IncrementHabits,
    views: SmallVec<[ViewState; 2]>,
    offered: view::Offered,
    /// Of the whole transaction, above READ COMMITTED.
    snapshot: Option<Timestamp>,
    /// See [`View::memo`].
    memo: Option<Rc<dyn std::any::Any>>,
    reads: Reads,
    draws: Draws,
    /// The step of each savepoint, and how long `touched` was then.
    savepoints: Vec<(Step, usize)>,
    /// The slots written or locked since the first savepoint.
    touched: Vec<usize>,
    /// When more was asked for on a locked slot, and what its lock was before. Since the first savepoint
    /// or the rerun point.
    upgrades: Vec<(Step, usize, LockMode)>,
    /// See [`State::locking_pace`].
    locking_paces: BTreeMap<TreeId, usize>,
    table_locks: SmallVec<[(TableLock, TableLockMode); 4]>,
    allowance: Allowance,
    spill: Option<Box<Spill>>,
    has_spilled: bool,
    outcomes: Outcomes,
    /// See `identity.rs`.
    awaited: Vec<crate::Awaited>,
    /// What every call fails with from now on.
    failure: Option<EngineError>,
    ended: bool,
}

impl Transaction {
    /// A transaction that nothing interrupts.
    pub fn begin(engine: Rc<dyn Engine>, isolation: Isolation) -> Result<Transaction> {
        Transaction::begin_with(engine, isolation, Arc::default())
    }

    pub fn begin_with(
        engine: Rc<dyn Engine>,
        isolation: Isolation,
        interrupt: Arc<Interrupt>,
    ) -> Result<Transaction> {
        let id = engine.begin()?;
        let state = RefCell::new(State { isolation, ..State::default() });
        let slice = TimeSlice::default();
        Ok(Transaction(Rc::new(Shared { engine, id, interrupt, slice, state })))
    }

    /// A separate READ COMMITTED transaction that is interrupted along with this one: for work
    /// that commits on its own. The engine cannot see that this one waits for it, so it must
    /// never need a lock or a table lock that this one holds.
    pub fn begin_separate(&self) -> Result<Transaction> {
        let Shared { engine, interrupt, .. } = &*self.0;
        Transaction::begin_with(engine.clone(), Isolation::ReadCommitted, interrupt.clone())
    }

    pub fn id(&self) -> TransactionId {
        self.0.id
    }

    pub fn engine(&self) -> &Rc<dyn Engine> {
        &self.0.engine
    }

    pub fn interrupt(&self) -> &Arc<Interrupt> {
        &self.0.interrupt
    }

    pub fn cost(&self) -> Cost {
        self.0.engine.cost(self.0.id).then(self.state().carried_cost)
    }

    pub fn isolation(&self) -> Isolation {
        self.state().isolation
    }

    /// Only before the first statement.
    pub fn set_isolation(&self, isolation: Isolation) {
        let mut state = self.state();
        assert!(state.snapshot.is_none() || state.isolation == isolation);
        state.isolation = isolation;
    }

    pub fn set_increments(&self, increments: Increments) {
        self.state().increments = increments;
    }

    /// Lets inserts, increments and foreign keys assume success until the commit. Only for a
    /// caller that shows no one any result before then, and can start over.
    pub fn speculate(&self) {
        let state = &mut *self.state();
        state.speculating = state.spill.is_none();
    }

    pub fn is_speculating(&self) -> bool {
        self.state().speculating
    }

    /// Whether a result or an error that arose so far may rest on a wrong assumption.
    pub fn is_unverified(&self) -> bool {
        let state = self.state();
        !state.assumed.is_empty()
            || state.is_following
            || state.staging.is_staged()
            || matches!(state.failure, Some(EngineError::Rerun | EngineError::Cascade))
    }

    /// Verifies all assumptions and makes no more. Call it before any effect that a second run
    /// must not repeat.
    pub async fn stop_speculating(&self) -> Result<()> {
        if !(planted!(sql_rehearsal_answers) && self.is_rehearsing()) {
            self.verify().await?;
        }
        self.state().speculating = false;
        Ok(())
    }

    /// The error that ended the transaction's use for good, if one has.
    pub fn failure(&self) -> Option<EngineError> {
        self.state().failure
    }

    /// Lets deadlocks be found that pass through both transactions, of which only one runs at a
    /// time. Fails if this one has lost its locks. Costs no message.
    pub async fn accompany(&self, other: &Transaction) -> Result<()> {
        self.request(Request::Accompany(other.id())).await.map(drop)
    }

    /// See [`Request::Attach`].
    pub async fn attach(&self, attachment: Vec<u8>) -> Result<()> {
        self.request(Request::Attach(attachment.into())).await.map(drop)
    }

    /// Of keys and rows, spilled or not.
    pub fn written_bytes(&self) -> usize {
        let state = self.state();
        state.buffer.written_bytes() + state.spill.as_ref().map_or(0, |it| it.written_bytes())
    }

    /// About how much memory its writes and locks take.
    pub fn memory_bytes(&self) -> usize {
        self.state().buffer.footprint()
    }

    /// Call this for each row or loop iteration. It fails if the statement was interrupted, and
    /// now and then lets the rest of the node use the thread.
    #[inline]
    pub async fn breathe(&self) -> Result<()> {
        let is_slice_over = self.0.slice.step();
        if is_slice_over {
            self.yield_thread().await;
            self.nudge_batches()?;
            self.limit_rehearsal()?;
        }
        if self.is_verification_due(is_slice_over) {
            Box::pin(self.verify()).await?;
        }
        if self.is_spill_urgent() {
            Box::pin(self.relieve()).await?;
        }
        self.0.interrupt.check()
    }

    /// Waits for other transactions that work for this one, as for a lock. An interrupt drops them.
    pub async fn wait_for<T>(&self, work: impl Future<Output = T>) -> Result<T> {
        let (interrupt, mut work) = (&self.0.interrupt, std::pin::pin!(work));
        interrupt.toggle_lock_wait();
        let outcome = poll_fn(|context| match work.as_mut().poll(context) {
            Poll::Pending => interrupt
                .watch(context.waker())
                .map_or_else(|reason| Poll::Ready(Err(reason)), |()| Poll::Pending),
            done => done.map(Ok),
        })
        .await;
        interrupt.toggle_lock_wait();
        if outcome.is_ok() {
            interrupt.withdraw(EngineError::LockTimeout);
        }
        outcome
    }

    async fn yield_thread(&self) {
        tokio::task::yield_now().await;
        self.0.slice.start_next();
    }

    /// Writes a row, with no request. The caller has locked the key, or knows that no other
    /// transaction can write it, as with an index entry of a row that it has locked.
    pub fn put(&self, row: &RowKey, value: Row) -> Result<()> {
        self.write(row, Change::Put(value))
    }

    /// Deletes a row, on the same terms as [`Self::put`].
    pub fn delete(&self, row: &RowKey) -> Result<()> {
        self.write(row, Change::Delete)
    }

    /// Deletes a row, and at the commit also [`RowKey::marked`], a key that must never have a row.
    /// [`View::were_written`] then tells others of the deletion, whatever has taken the row's key.
    /// Mark 255 is taken.
    pub fn delete_and_mark(&self, row: &RowKey, mark: u8) -> Result<()> {
        self.delete(row)?;
        let buffer = &mut self.state().buffer;
        buffer.mark(buffer.position(row).expect("it was just written"), mark);
        Ok(())
    }

    /// Whether it has given the row this mark. Lock the row first: that brings back spilled marks.
    pub fn has_marked(&self, row: &RowKey, mark: u8) -> bool {
        self.state().buffer.is_marked(row, mark)
    }

    fn write(&self, row: &RowKey, change: Change) -> Result<()> {
        let mut state = self.usable_state()?;
        let position = state.buffer.touch(row)?;
        assert!(!state.buffer.slot(position).is_increment(), "an incremented row needs a lock");
        state.write(position, change)
    }

    /// Whether any key of the tree was ever written or locked.
    pub fn has_touched(&self, tree: TreeId) -> bool {
        let state = &mut *self.state();
        state.spill.as_ref().is_some_and(|spill| spill.has_touched(tree))
            || state.buffer.range(tree, &Default::default()).next().is_some()
    }

    /// Forgets the writes to a tree that this transaction drops. No savepoint brings them back,
    /// so call it just before the commit.
    pub fn discard_tree(&self, tree: TreeId) {
        let mut state = self.state();
        assert!(state.assumed.is_empty());
        state.buffer.discard_tree(tree);
    }

    /// Holds a table lock in shared mode until the transaction ends. Costs no message unless the table lock
    /// is closed.
    pub async fn enter(&self, table_lock: TableLock) -> Result<SchemaVersion> {
        match self.try_enter(table_lock)? {
            Some(version) => Ok(version),
            None => Box::pin(self.hold_table_lock(table_lock, TableLockMode::Shared, true)).await,
        }
    }

    /// [`Self::enter`], if that needs no request.
    pub fn try_enter(&self, table_lock: TableLock) -> Result<Option<SchemaVersion>> {
        let mut state = self.usable_state()?;
        if state.table_locks.iter().any(|(held, _)| *held == table_lock) {
            return Ok(Some(self.0.engine.schema_version()));
        }
        let version = self.0.engine.try_enter(self.0.id, table_lock);
        if version.is_some() {
            state.table_locks.push((table_lock, TableLockMode::Shared));
        }
        Ok(version)
    }

    /// Holds a table lock until the transaction ends, also past a rollback to a savepoint.
    pub async fn hold_table_lock(
        &self,
        table_lock: TableLock,
        mode: TableLockMode,
        wait: bool,
    ) -> Result<SchemaVersion> {
        if mode == TableLockMode::Exclusive {
            self.stop_speculating().await?;
        }
        let suffices = |held: &(TableLock, TableLockMode)| {
            held.0 == table_lock && (held.1 == mode || held.1 == TableLockMode::Exclusive)
        };
        if self.usable_state()?.table_locks.iter().any(suffices) {
            return Ok(self.0.engine.schema_version());
        }
        match self.request(Request::TableLock { table_lock, mode, wait }).await? {
            Reply::Entered(version) => {
                self.state().table_locks.push((table_lock, mode));
                Ok(version)
            }
            reply => unreachable!("{reply:?} to a table_lock"),
        }
    }

    /// Whether this transaction has closed any table lock, and so may have changed the schema.
    pub fn has_closed_table_lock(&self) -> bool {
        self.state().table_locks.iter().any(|(_, mode)| *mode == TableLockMode::Exclusive)
    }

    /// Fails unless all that the transaction has answered so far was current: see
    /// [`Engine::vouch`]. A row under a lock, for one, is read with no request that could fail.
    pub fn vouch(&self) -> Result<()> {
        if self.state().ended {
            return Ok(());
        }
        self.0.engine.vouch(Some(self.0.id)).map_err(|error| self.fail(error))
    }

    pub fn savepoint(&self) -> Savepoint {
        let state = &mut *self.state();
        state.savepoints.push((state.buffer.now(), state.touched.len()));
        Savepoint { depth: state.savepoints.len() - 1 }
    }

    /// Ends the savepoint and keeps what was done since.
    pub fn release(&self, savepoint: Savepoint) {
        let mut state = self.state();
        state.savepoints.truncate(savepoint.depth);
        if state.savepoints.is_empty() {
            state.touched.clear();
        }
        state.forget_needless_upgrades();
    }

    /// Undoes later writes, and gives up later locks. The savepoint stays. No interrupt stops this.
    pub async fn rollback_to(&self, savepoint: Savepoint) -> Result<()> {
        // Whatever led here may itself be the result of a wrong assumption.
        self.settle().await?;
        let (step, _) = self.usable_state()?.savepoints[savepoint.depth];
        self.undo(step, |state| {
            state.savepoints.truncate(savepoint.depth + 1);
            state.touched.split_off(state.savepoints[savepoint.depth].1)
        })
        .await
    }

    /// Undoes all that was done from `step` on, spilled or not. `touched` lists the slots that may
    /// have changed since, and is asked once slots have stopped moving.
    async fn undo(&self, step: Step, touched: impl FnOnce(&mut State) -> Vec<usize>) -> Result<()> {
        if self.has_spilled() {
            Box::pin(self.land_batches()).await?;
        }
        let (mut unlocked, mut weakened) = (Vec::new(), BTreeMap::new());
        {
            let state = &mut *self.usable_state()?;
            let mut positions = touched(state);
            // A spilled write may have come back into any slot: see `spill/README.md`.
            if state.spill.as_mut().is_some_and(|spill| spill.undo(step))
                && !planted!(spill_rollback_misses_restored_write)
            {
                positions = (0..state.buffer.slots().len()).collect();
            }
            unlocked.extend(positions.into_iter().filter_map(|it| state.buffer.undo(it, step)));
            while let Some((_, position, mode)) = state.upgrades.pop_if(|it| it.0 >= step) {
                let slot = state.buffer.slot(position);
                // A write from before the savepoint may have had its lock only after it.
                if slot.mode >= Some(mode) && (mode.writes() || slot.newest().is_none()) {
                    slot.mode = Some(mode);
                    weakened.insert(slot.row.clone(), mode);
                }
            }
        }
        if !weakened.is_empty() {
            self.request(Request::Weaken(weakened.into_iter().collect())).await?;
        }
        if !unlocked.is_empty() {
            self.request(Request::Unlock(unlocked)).await?;
        }
        Ok(())
    }

    /// Commits, and ends the transaction whatever the outcome, unless it fails and
    /// [`Self::may_resume`]. After an error, [`Self::is_unverified`] still tells whether there
    /// were assumptions.
    pub async fn commit(&self) -> Result<()> {
        if self.has_spilled()
            && let Err(error) = Box::pin(self.finish_spilling()).await
        {
            Box::pin(self.let_go()).await;
            return Err(error);
        }
        // A commit that fails with its predecessor ends the transaction, rerun point and all.
        if self.state().rerun_point.is_some() && self.state().is_following {
            self.leave_chains().await?;
        }
        let leaves_locks = self.state().leaves_locks();
        self.send_commit(self.take_commit(), leaves_locks).await
    }

    /// Like [`Self::commit`], for a load that has made its own writes and claims, which spares
    /// them the buffer. The transaction must have written nothing else.
    pub async fn commit_load(&self, writes: Vec<Write>, required: Vec<RowKey>) -> Result<()> {
        assert_eq!(self.written_bytes(), 0);
        let leaves_locks = !required.is_empty() || self.state().leaves_locks();
        let commit = Commit { writes, required, ..Commit::default() };
        self.send_commit(Ok(Some(commit)), leaves_locks).await
    }

    async fn send_commit(&self, commit: Result<Option<Commit>>, leaves_locks: bool) -> Result<()> {
        let outcome = match commit {
            Ok(Some(commit)) => self.request(Request::Commit(commit)).await,
            Ok(None) => Ok(Reply::Committed),
            Err(error) => Err(error),
        };
        if outcome == Ok(Reply::Committed) {
            self.state().staging = Staging::None;
        }
        if outcome == Ok(Reply::Committed) || !self.may_resume() {
            if leaves_locks || outcome != Ok(Reply::Committed) {
                Box::pin(self.await_releases()).await;
            }
            self.rollback();
        }
        match outcome? {
            Reply::Committed => Ok(()),
            Reply::Refused => Err(EngineError::Rerun),
            reply => unreachable!("{reply:?} to a commit"),
        }
    }

    /// `None` if the transaction only read. That is serializable at its snapshot, since every
    /// writer is serializable at its commit.
    fn take_commit(&self) -> Result<Option<Commit>> {
        let mut state = self.usable_state()?;
        self.end_staging(&mut state)?;
        state.buffer.check_size()?;
        // Only the engine can tell whether locks have lasted through to the end.
        let holds_locks = state.buffer.slots().iter().any(|slot| slot.mode.is_some());
        let is_tentative = state.rerun_point.is_some() && !state.assumed.is_empty();
        let (mut writes, required) = match is_tentative {
            true => state.buffer.clone().into_commit(),
            false => std::mem::take(&mut state.buffer).into_commit(),
        };
        writes.extend(state.spill.as_ref().map(|spill| spill.outcome()));
        let closed_table_lock =
            state.table_locks.iter().any(|(_, mode)| *mode == TableLockMode::Exclusive);
        if writes.is_empty() && required.is_empty() && !holds_locks && !closed_table_lock {
            return Ok(None);
        }
        let ranges = std::mem::take(&mut state.reads).into_ranges();
        let snapshot = state.snapshot.filter(|_| !ranges.is_empty() && !writes.is_empty());
        let reads = snapshot.map(|snapshot| ReadSet { snapshot, ranges });
        let may_pass_on = state.increments != Increments::Locked;
        Ok(Some(Commit { writes, required, reads, is_tentative, may_pass_on, is_history: false }))
    }

    /// [`Self::rollback`], for a client that will be told. When this returns, no one finds any of the
    /// transaction's locks taken.
    pub async fn let_go(&self) {
        if self.has_spilled() {
            Box::pin(self.dismiss_locker()).await;
        }
        let may_hold_locks = self.has_closed_table_lock()
            || self.has_spilled()
            || self.state().buffer.slots().iter().any(|slot| slot.may_be_held());
        if may_hold_locks && !self.is_rehearsing() {
            Box::pin(self.await_releases()).await;
        }
        self.rollback();
    }

    /// Nothing can go wrong any more, and no interrupt stops this.
    async fn await_releases(&self) {
        if !self.state().ended {
            let Shared { engine, id, .. } = &*self.0;
            engine.submit(*id, Request::LetGo);
            _ = poll_fn(|context| engine.poll_reply(*id, context)).await;
        }
    }

    /// Ends the transaction now, whatever handles are left. Their calls fail from here on.
    pub fn rollback(&self) {
        self.give_back_spare_values();
        let mut state = self.state();
        if !std::mem::replace(&mut state.ended, true) {
            state.failure.get_or_insert(EngineError::Cancelled);
            (state.buffer, state.rerun_point, state.spill) = Default::default();
            self.0.engine.end(self.0.id);
        }
    }

    /// Rows that are read come back as they are committed. Intents among locked or scanned rows are
    /// left to the caller.
    async fn request(&self, mut request: Request) -> Result<Reply> {
        self.enter_to_delete(&request).await?;
        if self.has_spilled() {
            request = Box::pin(self.share_release(request)).await?;
        }
        let asked = Reading::of(&request);
        let mut reply = self.request_raw(request).await?;
        if let (Reply::Rows(rows), Some(asked)) = (&mut reply, asked)
            && rows.iter().flatten().any(|row| is_intent(row))
        {
            Box::pin(self.resolve_rows(rows, asked)).await?;
        }
        Ok(reply)
    }

    async fn request_raw(&self, request: Request) -> Result<Reply> {
        let Shared { engine, id, interrupt, slice, .. } = &*self.0;
        drop(self.usable_state()?);
        if self.is_rehearsing()
            && let Some(reply) = Box::pin(self.rehearse(&request)).await?
        {
            return Ok(reply);
        }
        self.keep_to_script(&request)?;
        let mut interruptible = !matches!(
            request,
            Request::Unlock(_)
                | Request::Weaken(_)
                | Request::Unfollow
                | Request::Accompany(_)
                | Request::LockFor(_)
        );
        if interruptible {
            interrupt.check()?;
        }
        self.state().draws.note_request(&request);
        if draws::may_end_streak(&request) {
            self.give_back_spare_values();
        }
        let may_wait = matches!(
            request,
            Request::Lock { .. }
                | Request::Reserve { .. }
                | Request::Acquire(_)
                | Request::LeaveChains
                | Request::TableLock { .. }
                | Request::Commit(_)
        );
        if may_wait {
            interrupt.toggle_lock_wait();
        }
        engine.submit(*id, request);
        let mut has_slept = false;
        let reply = poll_fn(|context| {
            let mut reply = engine.poll_reply(*id, context);
            if reply.is_pending() {
                slice.restart();
                // What woke it may be the timer of a lock timeout.
                if std::mem::replace(&mut has_slept, true) && may_wait {
                    engine.lock_wait(*id).into_iter().for_each(|it| interrupt.note_row_wait(it));
                }
                if interruptible && interrupt.watch(context.waker()).is_err() {
                    interruptible = false;
                    engine.cancel(*id);
                    reply = engine.poll_reply(*id, context);
                }
            }
            reply
        })
        .await;
        if may_wait {
            interrupt.toggle_lock_wait();
            if !matches!(reply, Err(EngineError::Cancelled)) {
                interrupt.withdraw(EngineError::LockTimeout);
            }
        }
        let reply = reply.map(|reply| self.note_turned_away(reply));
        if reply.as_ref().is_ok_and(draws::ends_streak) {
            self.give_back_spare_values();
        }
        reply.map_err(|error| match error {
            EngineError::Cancelled => interrupt.check().err().unwrap_or(error),
            EngineError::Recovery | EngineError::NotServing(_) | EngineError::Cascade => {
                self.fail(error)
            }
            _ => error,
        })
    }

    fn fail(&self, error: EngineError) -> EngineError {
        *self.state().failure.get_or_insert(error)
    }

    fn state(&self) -> RefMut<'_, State> {
        self.0.state.borrow_mut()
    }

    fn usable_state(&self) -> Result<RefMut<'_, State>> {
        let state = self.state();
        state.failure.map_or(Ok(state), Err)
    }
}

impl State {
    fn write(&mut self, position: usize, change: Change) -> Result<()> {
        self.note_touched(position);
        // A lock that outlives a rollback of this write needs its row again.
        let rerun_point = self.rerun_point.map(|rerun_point| rerun_point.step);
        let is_older =
            |step| self.buffer.slots()[position].requested_at.is_some_and(|it| it < step);
        let is_needed = self.buffer.slots()[position].is_spillable || !self.savepoints.is_empty();
        if !is_needed && !rerun_point.is_some_and(is_older) {
            self.buffer.remember(position, None);
        }
        let (views, savepoints) = (&self.views, &self.savepoints);
        self.buffer.write(position, change, |above, through| {
            let next_savepoint = savepoints.partition_point(|(step, _)| *step <= above);
            savepoints.get(next_savepoint).is_some_and(|(step, _)| *step <= through)
                || rerun_point.is_some_and(|step| above < step && step <= through)
                || views.iter().any(|view| view.lies_within(above, through))
        })
    }

    /// Whether its commit frees a key that another would not first read, and so wait for its install.
    fn leaves_locks(&self) -> bool {
        let is_only_locked = |slot: &buffer::Slot| {
            slot.newest().is_none() && (slot.mode.is_some() || slot.premise.is_some())
        };
        // The head of a queue takes such a row for one that is going.
        let is_put_back = |slot: &buffer::Slot| {
            slot.mode == Some(LockMode::Delete)
                && matches!(slot.newest(), Some((_, Change::Put(_))))
        };
        self.has_taken || self.buffer.slots().iter().any(|it| is_only_locked(it) || is_put_back(it))
    }

    fn may_go_back(&self) -> bool {
        !self.savepoints.is_empty() || self.rerun_point.is_some()
    }

    fn forget_needless_upgrades(&mut self) {
        if !self.may_go_back() {
            self.upgrades.clear();
        }
    }

    fn note_touched(&mut self, position: usize) {
        if let Some(&(_, start)) = self.savepoints.last()
            && self.touched[start..].last() != Some(&position)
        {
            self.touched.push(position);
        }
    }
}

impl Drop for Shared {
    fn drop(&mut self) {
        if !self.state.get_mut().ended {
            self.engine.end(self.id);
        }
    }
}
