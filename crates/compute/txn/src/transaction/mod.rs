//! A transaction as SQL uses it: an [`Engine`] transaction plus its private writes.
//!
//! A [`Transaction`] locks, writes and commits. A [`View`] reads, as one statement sees things.
//! Both are cheap handles to shared state, for use by one task: one call at a time, and every
//! future runs to its end unless the whole transaction is dropped. See `README.md` here.

mod ahead;
mod assisting;
mod attempt;
mod buffer;
mod checks;
mod course;
mod doubt;
mod draws;
mod early_reads;
mod emigration;
mod ending;
mod events;
mod following;
mod foresight;
mod forwarding;
mod gate;
mod grounds;
mod guarded;
mod guess;
mod habit;
mod identity;
mod increments;
mod inheritance;
mod interrupt;
mod locks;
mod parts;
mod premises;
mod queue;
mod ranking;
mod rehearsal;
mod requests;
mod reserved;
mod savepoints;
mod scanner;
mod second_guess;
mod settling;
mod spill;
mod table_locks;
mod turns;
mod two_phase;
mod uses;
mod view;
mod waits;
mod wary;

use std::cell::{RefCell, RefMut};
use std::future::poll_fn;
use std::rc::Rc;
use std::sync::Arc;
use std::task::Poll;

pub use ahead::WriteMark;
pub use assisting::Courtesy;
use attempt::Attempt;
use buffer::Buffer;
pub use doubt::Doubt;
pub use draws::DrawingHabit;
pub use events::{EventBlock, RecordedEvent};
pub use foresight::{Foresight, Reading, Turn};
pub use gate::{Definitions, DefinitionsMark, Gate, Source, Verified};
pub use grounds::Grounds;
pub use guess::GuessHabit;
pub use habit::IncrementHabit;
pub use identity::EarlierWaits;
use increments::Escrow;
pub use increments::Increments;
pub use interrupt::Interrupt;
use interrupt::TimeSlice;
pub use locks::Locked;
pub use queue::lock_at_any_width;
pub use rehearsal::{RehearsalHabit, Script};
pub use savepoints::Savepoint;
use savepoints::Savepoints;
pub use scanner::Scanner;
use spill::{Allowance, Spill};
pub use spill::{
    Assignment, Delegation, Landing, Mandate, PieceId, Receipt, TreeUse, clean_up_after_writers,
    note_key, noted_tree, noted_writer,
};
use table_locks::TableLocks;
use tidepool_base::{Change, Row, Timestamp, TransactionId, TreeId};
pub use two_phase::{Decision, Prepared, list_prepared};
pub use uses::LockUse;
pub use view::{Loan, View, ViewAge};
use view::{Reads, Views};

use crate::{Cost, Engine, EngineError, Request, RowKey};

type Result<T> = std::result::Result<T, EngineError>;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum Isolation {
    #[default]
    ReadCommitted,
    RepeatableRead,
    Serializable,
}

/// Ends, rolling back, at [`Self::rollback`] or when its last handle or view is dropped.
#[derive(Clone)]
pub struct Transaction(Rc<Shared>);

struct Shared {
    engine: Rc<dyn Engine>,
    id: TransactionId,
    interrupt: Arc<Interrupt>,
    slice: TimeSlice,
    courtesy: Courtesy,
    state: RefCell<State>,
}

#[derive(Default)]
struct State {
    isolation: Isolation,
    escrow: Escrow,
    turns: turns::Turns,
    attempt: Attempt,
    buffer: Buffer,
    savepoints: Savepoints,
    redefinition: crate::Redefinition,
    /// Whether it has taken rows from the head of a queue.
    has_taken: bool,
    /// Whether its last request was a commit with something to log, and has not failed.
    has_asked_to_log: bool,
    /// Of the requests that other transactions have carried for it.
    carried_cost: Cost,
    views: Views,
    /// Of the whole transaction, above READ COMMITTED.
    snapshot: Option<Timestamp>,
    /// See [`View::memo`].
    memo: Option<Rc<dyn std::any::Any>>,
    reads: Reads,
    checks: checks::Checks,
    foreseeing: Option<Box<foresight::Foreseeing>>,
    locking_paces: ahead::LockingPaces,
    table_locks: TableLocks,
    allowance: Allowance,
    spill: Option<Box<Spill>>,
    has_spilled: bool,
    awaited: identity::AwaitedRows,
    origins: emigration::Origins,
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
        interrupt.grounds.add();
        let state = RefCell::new(State { isolation, ..State::default() });
        let (slice, courtesy) = Default::default();
        Ok(Transaction(Rc::new(Shared { engine, id, interrupt, slice, courtesy, state })))
    }

    /// A separate READ COMMITTED transaction that is interrupted along with this one: for work
    /// that commits on its own. The engine cannot see that this one waits for it, so it must
    /// never need a lock or a table lock that this one holds. No rollback undoes its work, so this one is made final.
    pub fn begin_separate(&self) -> Result<Transaction> {
        self.make_final_now()?;
        self.begin_helper()
    }

    /// The same, for work that shares this one's fate.
    fn begin_helper(&self) -> Result<Transaction> {
        let Shared { engine, interrupt, .. } = &*self.0;
        Transaction::begin_with(engine.clone(), Isolation::ReadCommitted, interrupt.clone())
    }

    pub fn id(&self) -> TransactionId {
        self.0.id
    }

    /// For work beside the transaction, and so a way to [`Source::Outside`].
    pub fn engine(&self) -> &Rc<dyn Engine> {
        self.observe_now(Source::Outside);
        &self.0.engine
    }

    /// See [`Engine::new_tree`].
    pub fn new_tree(&self) -> Result<TreeId> {
        self.0.engine.new_tree()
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

    /// Of keys, rows and events, spilled or not.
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
        if self.is_out_of_breath() { Box::pin(self.catch_breath()).await } else { Ok(()) }
    }

    /// The first half of [`Self::breathe`], for a caller that can't wait: it counts one step of work.
    #[inline]
    pub fn is_out_of_breath(&self) -> bool {
        let is_overdue = |attempt: &mut attempt::Attempt| {
            attempt.is_overdue(false)
                || attempt.guess.as_mut().is_some_and(guess::Guess::is_overdue)
        };
        self.0.slice.step()
            || is_overdue(&mut self.state().attempt)
            || self.is_spill_urgent()
            || self.0.interrupt.check().is_err()
    }

    /// The second half, if the first has returned true.
    pub async fn catch_breath(&self) -> Result<()> {
        let is_slice_over = self.0.slice.is_over();
        if is_slice_over {
            self.yield_thread().await;
            self.nudge_batches()?;
            self.limit_rehearsal()?;
        }
        if self.state().attempt.is_overdue(true) {
            Box::pin(self.verify()).await?;
        }
        if self.state().attempt.guess.as_mut().is_some_and(guess::Guess::is_overdue) {
            self.settle_guess().await?;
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
        self.0.courtesy.give_way().await;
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
    pub fn delete_and_mark(&self, row: &RowKey, mark: u8) -> Result<()> {
        self.delete(row)?;
        let buffer = &mut self.state().buffer;
        let position = buffer.position(row).expect("it was just written");
        buffer.mark(position, mark);
        if mark == RowKey::DELETED && buffer.marked_at(position, RowKey::ARRIVED).is_some() {
            buffer.forward(position, buffer.now() - 1, Default::default());
        }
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
        if state.has_only_seen(position) {
            return Err(*state.failure.get_or_insert(EngineError::Rerun));
        }
        state.write(position, change)
    }

    /// Whether any key of the tree was ever written or locked.
    pub fn has_touched(&self, tree: TreeId) -> bool {
        let state = &mut *self.state();
        state.spill.as_ref().is_some_and(|spill| spill.has_touched(tree))
            || state.buffer.range(tree, &Default::default()).next().is_some()
    }

    /// The first few of the rows that it has put into a tree. It costs no request, and so waits for no premise.
    pub fn some_own_rows(&self, tree: TreeId) -> Vec<Row> {
        const MOST_KEYS: usize = 64;
        let put = |slot: &buffer::Slot| match slot.newest()? {
            (_, Change::Put(row)) => Some(row.clone()),
            _ => None,
        };
        let (state, all) = (&mut *self.state(), Default::default());
        state.buffer.range(tree, &all).take(MOST_KEYS).filter_map(|(_, slot)| put(slot)).collect()
    }

    /// Forgets the writes to a tree that this transaction drops. No savepoint brings them back,
    /// so call it just before the commit.
    pub fn discard_tree(&self, tree: TreeId) {
        let mut state = self.state();
        assert!(!state.attempt.premises.has_rows());
        state.buffer.discard_tree(tree);
    }

    /// Fails unless all that the transaction has answered so far was current: see
    /// [`Engine::vouch`]. A row under a lock, for one, is read with no request that could fail.
    pub fn vouch(&self) -> Result<()> {
        if self.state().ended {
            return Ok(());
        }
        match self.0.engine.vouch(Some(self.0.id)) {
            Err(error) if error != EngineError::LEASE_LAPSED => Err(self.fail(error)),
            outcome => outcome,
        }
    }

    pub async fn vouch_despite_lapse(&self) -> Result<()> {
        crate::despite_lapse(&**self.engine(), || self.vouch()).await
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
        self.savepoints.note_touched(position);
        // A lock that outlives a rollback of this write needs its row again.
        let rerun_point = self.attempt.midway.map(|rerun_point| rerun_point.step);
        let is_older =
            |step| self.buffer.slots()[position].requested_at.is_some_and(|it| it < step);
        if self.savepoints.is_empty() && !rerun_point.is_some_and(is_older) {
            self.buffer.remember(position, None);
        }
        let (views, savepoints) = (&self.views, &self.savepoints);
        self.buffer.write(position, change, |above, through| {
            savepoints.any_within(above, through)
                || rerun_point.is_some_and(|step| above < step && step <= through)
                || views.any_within(above, through)
        })
    }
}

impl Drop for Shared {
    fn drop(&mut self) {
        if !self.state.borrow().ended {
            self.end(&self.state.borrow());
        }
    }
}

impl Shared {
    fn end(&self, state: &State) {
        // The commit of another, which it has outlived, proves nothing of its last steps.
        if !state.has_asked_to_log {
            self.interrupt.grounds.add();
        }
        self.engine.end(self.id);
    }
}
