//! Transactions of any size: those that outgrow their memory *spill* their locks and writes to the
//! rows' own pages, as intents. `README.md` here has the design and the argument.

mod batch;
mod locking;
mod notes;
mod reading;
mod sharing;
mod signatures;
mod sweep;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::future::poll_fn;
use std::task::{Context, Poll, Waker};

use batch::{Batch, Outgoing};
pub(super) use locking::{Outcomes, has_intents};
use notes::{Lane, Notes};
pub(super) use reading::Reading;
pub use sweep::{sweep, unswept_tree};
use tidepool_base::{Change, KeyRange, Timestamp, TreeId};

use super::{Isolation, Result, Source, State, Transaction};
use crate::intent::{Step, Undone, WriterId};
use crate::{EngineError, LockMode, Premise, Request, RowKey, Write};

/// What a transaction keeps in memory before it spills, unless it is told otherwise.
const DEFAULT_MEMORY_BYTES: usize = 16 << 20;
/// A node handles a commit in one piece, so this bounds the pauses that others see.
const BATCH_BYTES: usize = 1 << 20;
/// Between two runs of locks is the best time to spill. Elsewhere it waits for this many batches.
const BATCHES_UNTIL_URGENT: usize = 8;
const BATCHES_IN_FLIGHT: usize = 4;
/// Blind writes land one batch after another. Rather than wait its turn, a batch may grow by this much.
const SLACK_BYTES: usize = 16 << 10;
/// So much may always stay in memory. Handing a lock over makes its waiters start their waits again.
const LEAST_RESIDENT_BYTES: usize = 1 << 10;

/// When a transaction next spills.
pub(super) struct Allowance {
    memory_bytes: usize,
    /// The buffer's footprint at which a spill is due, and at which it can't be put off.
    due_at: usize,
    urgent_at: usize,
    /// The footprint of the slots that stay in memory, at which their `Share` locks are spilled.
    shares_due_at: usize,
}

impl Default for Allowance {
    fn default() -> Allowance {
        Allowance::of(DEFAULT_MEMORY_BYTES)
    }
}

impl Allowance {
    fn of(memory_bytes: usize) -> Allowance {
        let (due_at, urgent_at, shares_due_at) = (memory_bytes, memory_bytes, memory_bytes);
        Allowance { memory_bytes, due_at, urgent_at, shares_due_at }
    }
}

/// The state of a transaction that has begun to spill.
pub(super) struct Spill {
    writer: WriterId,
    /// Takes the locks of the slots that will be spilled next. Its commit turns them into intents.
    locker: Option<Transaction>,
    /// Oldest first.
    in_flight: VecDeque<Batch>,
    notes: Notes,
    trees: BTreeMap<TreeId, Extent>,
    /// Every spilled write is below this step.
    through: Step,
    undone: Undone,
    written_bytes: usize,
    /// A snapshot that sees all intents so far, and the transaction that holds it.
    reader: Option<(Transaction, Timestamp)>,
    /// The first of the transaction's own snapshots that sees them all too.
    landed_by: Option<Timestamp>,
    /// The trees in which no one else can delete a row.
    guarded: BTreeSet<TreeId>,
}

/// What has been spilled to one tree.
struct Extent {
    keys: KeyRange,
    first_write: Step,
}

impl Transaction {
    /// How much it may keep in memory before it spills.
    pub fn set_memory(&self, bytes: usize) {
        let mut state = self.state();
        if state.spill.is_none() {
            state.allowance = Allowance::of(bytes);
        }
    }

    /// If so, [`sweep`] has work to do once it has ended.
    pub fn has_spilled(&self) -> bool {
        self.state().has_spilled
    }

    #[inline]
    pub(super) fn is_spill_due(&self) -> bool {
        let state = self.state();
        state.buffer.footprint() >= state.allowance.due_at
    }

    #[inline]
    pub(super) fn is_spill_urgent(&self) -> bool {
        let state = self.state();
        state.buffer.footprint() >= state.allowance.urgent_at
    }

    /// Makes room. This moves slots, so no caller may be holding a position.
    pub(super) async fn relieve(&self) -> Result<()> {
        // Its own intents would fail the validation of its reads.
        if self.isolation() == Isolation::Serializable {
            self.state().allowance = Allowance::of(usize::MAX);
            return Ok(());
        } else if self.state().spill.is_none() {
            self.begin_spilling().await?;
        } else if self.may_put_batch_off()? {
            return Ok(());
        } else {
            self.wait_for_batches(BATCHES_IN_FLIGHT - 1).await?;
            self.send_batch(true)?;
            self.limit_residents().await?;
            self.limit_shared_locks().await?;
        }
        let state = &mut *self.state();
        let (kept, batch) =
            (state.buffer.footprint(), BATCH_BYTES.min(state.allowance.memory_bytes));
        state.allowance.due_at = kept + batch;
        state.allowance.urgent_at = kept + BATCHES_UNTIL_URGENT * batch;
        Ok(())
    }

    fn may_put_batch_off(&self) -> Result<bool> {
        self.nudge_batches()?;
        let State { spill, buffer, allowance, .. } = &*self.state();
        Ok(spill.as_ref().is_some_and(|spill| spill.in_flight.len() >= BATCHES_IN_FLIGHT)
            && buffer.footprint() < allowance.due_at + SLACK_BYTES)
    }

    /// The slots that stay in memory can be written again, and so grow without bound. Their writes are then
    /// spilled under this transaction's own locks, which it gives up once the intents stand for them.
    async fn limit_residents(&self) -> Result<()> {
        let held = {
            let State { buffer, allowance: Allowance { memory_bytes, .. }, .. } =
                &mut *self.state();
            if buffer.written_bytes()
                <= *memory_bytes + (*memory_bytes).clamp(LEAST_RESIDENT_BYTES, BATCH_BYTES)
            {
                return Ok(());
            }
            buffer.dislodge_residents()
        };
        self.send_batch(true)?;
        self.wait_for_batches(0).await?;
        self.request_raw(Request::Unlock(held)).await.map(drop)
    }

    /// The slots so far stay in memory, since this transaction holds their locks itself.
    async fn begin_spilling(&self) -> Result<()> {
        self.observe(Source::Anything).await?;
        self.disinherit().await?;
        let writer = WriterId(self.0.engine.new_tree()?.0);
        let (rows, wait) = (vec![writer.outcome_key()], crate::WaitPolicy::Wait);
        self.request_raw(Request::Lock { rows, mode: LockMode::Update, wait }).await?;
        let state = &mut *self.state();
        state.buffer.make_blank_slots_spillable();
        state.allow_more_shares();
        state.has_spilled = true;
        state.spill = Some(Box::new(Spill {
            writer,
            locker: None,
            in_flight: VecDeque::new(),
            notes: Notes::default(),
            trees: BTreeMap::new(),
            through: 0,
            undone: Undone::default(),
            written_bytes: 0,
            reader: None,
            landed_by: None,
            guarded: BTreeSet::new(),
        }));
        Ok(())
    }

    /// Turns the spillable slots into intents, in the background. Writes that took no lock can stay.
    fn send_batch(&self, with_blind_writes: bool) -> Result<()> {
        // The batch's own requests will wait for the lease.
        self.vouch()
            .or_else(|error| (error == EngineError::LEASE_LAPSED).then_some(()).ok_or(error))?;
        let state = &mut *self.usable_state()?;
        let (before, now) = (state.buffer.written_bytes(), state.buffer.now());
        let slots = state.evict(with_blind_writes);
        let cuts = state.steps_in_use();
        let spill = state.spill.as_mut().expect("it is spilling");
        spill.written_bytes += before - state.buffer.written_bytes();
        spill.through = now;
        if !slots.is_empty() {
            (spill.reader, spill.landed_by) = (None, None);
        }
        slots.iter().for_each(|(slot, _)| spill.extend_to(&slot.row, slot.first_step()));
        let ranges = batch::ranges_of(slots.iter().map(|(slot, _)| &slot.row));
        let lane = spill.free_lane();
        let notes = spill.notes.for_batch(spill.writer, lane, slots.len(), &ranges);
        let outgoing = Outgoing {
            lane,
            writer: spill.writer,
            main: self.id(),
            engine: self.0.engine.clone(),
            locker: spill.locker.take(),
            undone: spill.undone.clone(),
            cuts,
        };
        let progress = outgoing.start(slots, ranges, notes).and_then(|batch| {
            spill.in_flight.push_back(batch);
            spill.poll_batches(&mut Context::from_waker(Waker::noop()))
        });
        progress.map_err(|error| *state.failure.get_or_insert(error))
    }

    /// Lets the batches take their next steps.
    pub(super) fn nudge_batches(&self) -> Result<()> {
        let context = &mut Context::from_waker(Waker::noop());
        let progress = self.state().spill.as_mut().map(|spill| spill.poll_batches(context));
        progress.unwrap_or(Ok(())).map_err(|error| self.fail(error))
    }

    /// Waits until no more than `most` are in flight. An interrupt leaves them so.
    pub(super) async fn wait_for_batches(&self, most: usize) -> Result<()> {
        self.wait_for_batches_unless(most, |_| true).await
    }

    /// Comes before a rollback gives up locks. A blind write relies on its row's lock until it has landed.
    pub(super) async fn land_batches(&self) -> Result<()> {
        let landed = self.wait_for_batches_unless(0, |reason| reason == EngineError::Terminated);
        landed.await.map_err(|error| self.fail(error))
    }

    /// For a transaction that is about to end, and must then hold no row by way of others.
    pub(super) async fn dismiss_locker(&self) {
        _ = self.land_batches().await;
        let locker = self.state().spill.as_mut().and_then(|spill| spill.locker.take());
        if let Some(locker) = locker {
            locker.await_releases().await;
        }
    }

    async fn wait_for_batches_unless(
        &self,
        most: usize,
        stops_for: impl Fn(EngineError) -> bool,
    ) -> Result<()> {
        poll_fn(|context| {
            let state = &mut *self.usable_state()?;
            let Some(spill) = state.spill.as_mut() else { return Poll::Ready(Ok(())) };
            spill.poll_batches(context).map_err(|error| *state.failure.get_or_insert(error))?;
            if spill.in_flight.len() <= most {
                return Poll::Ready(Ok(()));
            }
            match self.interrupt().watch(context.waker()) {
                Err(reason) if stops_for(reason) => Poll::Ready(Err(reason)),
                _ => Poll::Pending,
            }
        })
        .await
    }

    /// From here on all writes stay in memory, and are plain rows once committed. It is for those
    /// that come just before the commit, and whose readers know nothing of intents.
    pub async fn finish_spilling(&self) -> Result<()> {
        self.observe(Source::Rows).await?;
        if self.state().spill.is_none() {
            self.state().allowance = Allowance::of(usize::MAX);
            return Ok(());
        }
        self.send_batch(false)?;
        {
            let state = &mut *self.state();
            state.buffer.finish_spilling();
            state.allowance = Allowance::of(usize::MAX);
        }
        self.wait_for_batches(0).await
    }
}

impl Spill {
    /// A batch that fails has lost locks, and so the whole transaction has.
    fn poll_batches(&mut self, context: &mut Context<'_>) -> Result<()> {
        let outcome = batch::advance(&mut self.in_flight, context);
        if outcome.is_err() {
            self.in_flight.clear();
        }
        outcome.map_err(|error| match error {
            // Whatever became of the batch, the transaction itself has not committed.
            EngineError::OutcomeUnknown(_) => EngineError::Recovery,
            other => other,
        })
    }

    /// Notes a key that is being spilled.
    fn extend_to(&mut self, row: &RowKey, first_write: Option<Step>) {
        let only = || Extent { keys: KeyRange::only(row.key.clone()), first_write: Step::MAX };
        let extent = self.trees.entry(row.tree).or_insert_with(only);
        batch::widen(&mut extent.keys, &row.key);
        extent.first_write = extent.first_write.min(first_write.unwrap_or(Step::MAX));
    }

    /// The first that no batch in flight has.
    fn free_lane(&self) -> Lane {
        let is_free = |lane: &Lane| self.in_flight.iter().all(|batch| batch.lane != *lane);
        (0..Lane::MAX).find(is_free).expect("few are in flight")
    }

    pub fn has_touched(&self, tree: TreeId) -> bool {
        self.trees.contains_key(&tree)
    }

    pub fn written_bytes(&self) -> usize {
        self.written_bytes
    }

    /// Takes back the spilled writes from a step on. Returns whether that may be any more than before.
    pub fn undo(&mut self, from: Step) -> bool {
        from < self.through && self.undone.add(from..self.through)
    }

    /// The write that makes all the intents count.
    pub fn outcome(&self) -> Write {
        assert!(self.in_flight.is_empty() && self.locker.is_none());
        let change = Change::Put(self.undone.encode());
        Write { row: self.writer.outcome_key(), change, claim: Premise::Held }
    }
}

impl State {
    /// Takes the spillable slots out of the buffer, and mends the lists that name positions.
    fn evict(&mut self, with_blind_writes: bool) -> Vec<super::buffer::Evicted> {
        let (slots, moved) = self.buffer.evict(with_blind_writes);
        self.savepoints.follow_slots(moved);
        slots
    }

    /// The steps of all views and savepoints, in order.
    fn steps_in_use(&self) -> Vec<Step> {
        let mut steps: Vec<Step> = self.views.iter().filter_map(|view| view.live_step()).collect();
        steps.extend(self.savepoints.steps());
        steps.extend(self.attempt.midway.map(|point| point.step));
        steps.sort_unstable();
        steps
    }
}
