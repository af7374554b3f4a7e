//! Transactions of any size: those that outgrow their memory *spill* their locks and writes to the
//! rows' own pages, as intents. `README.md` here has the writer's side of that.

mod batch;
mod delegation;
mod guards;
mod notes;

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use batch::Batches;
use delegation::Delegate;
pub use delegation::{Assignment, Delegation, Landing, Mandate, PieceId, Receipt, TreeUse};
use notes::Notes;
pub(super) use notes::scan;
pub use notes::{clean_up_after_writers, note_key, noted_tree, noted_writer};
use tidepool_base::{Change, Key, KeyRange, Row, Timestamp, TreeId};

use super::buffer::KeptLocks;
use super::{Isolation, Result, Source, State, Transaction, View};
use crate::intent::{Intent, Step, Uncommitted, Undone, WriterId};
use crate::{EngineError, Premise, Reply, Request, RowKey, WaitPolicy, Write};

/// What a transaction keeps in memory before it spills, unless it is told otherwise.
const DEFAULT_MEMORY_BYTES: usize = 16 << 20;
/// A node handles a commit in one piece, so this bounds the pauses that others see.
const BATCH_BYTES: usize = 1 << 20;
/// Between two runs of locks is the best time to spill. Elsewhere it waits for this many batches.
const BATCHES_UNTIL_URGENT: usize = 8;
const BATCHES_IN_FLIGHT: usize = 4;
/// One wide row makes a batch far larger than it should be.
const BYTES_IN_FLIGHT: usize = 8 << 20;
/// Rather than wait its turn, a small batch may grow by this much.
const SLACK_BYTES: usize = 16 << 10;
/// About what the write of a narrow row takes, with its unique keys.
const BYTES_PER_WRITE: usize = 2 << 10;
/// What foreign keys' locks may add to a transaction's memory. As intents they have each parent's page written, and keep it from being copied.
const KEY_SHARE_BYTES: usize = 32 << 20;

/// When a transaction next spills.
pub(super) struct Allowance {
    memory_bytes: usize,
    /// The buffer's footprint at which a spill is due, and at which it can't be put off.
    due_at: usize,
    urgent_at: usize,
}

impl Default for Allowance {
    fn default() -> Allowance {
        Allowance::of(DEFAULT_MEMORY_BYTES)
    }
}

impl Allowance {
    fn of(memory_bytes: usize) -> Allowance {
        Allowance { memory_bytes, due_at: memory_bytes, urgent_at: memory_bytes }
    }
}

/// The state of a transaction that has begun to spill.
pub(super) struct Spill {
    writer: WriterId,
    batches: Batches,
    notes: Notes,
    trees: BTreeMap<TreeId, Extent>,
    /// Every spilled write is below this step.
    through: Step,
    pub undone: Undone,
    written_bytes: usize,
    delegate: Option<Delegate>,
}

/// What has been spilled to one tree.
#[derive(Clone, serde::Serialize, serde::Deserialize)]
struct Extent {
    keys: KeyRange,
    first_write: Step,
}

impl Extent {
    fn include(&mut self, other: &Extent) {
        self.keys.start = (&self.keys.start).min(&other.keys.start).clone();
        self.keys.end = (&self.keys.end).max(&other.keys.end).clone();
        self.first_write = self.first_write.min(other.first_write);
    }
}

impl Transaction {
    /// How much it may keep in memory before it spills.
    pub fn set_memory(&self, bytes: usize) {
        let mut state = self.state();
        if state.spill.is_none() {
            state.allowance = Allowance::of(bytes);
        }
    }

    /// How many rows it can lock ahead and then write, before a spill would take the later ones' locks out of its memory.
    pub fn rows_between_spills(&self) -> usize {
        BATCHES_UNTIL_URGENT * BATCH_BYTES.min(self.state().allowance.memory_bytes)
            / BYTES_PER_WRITE
    }

    /// If so, [`clean_up_after_writers`] has work to do once it has ended.
    pub fn has_spilled(&self) -> bool {
        self.state().has_spilled
    }

    #[inline]
    pub(super) fn is_spill_due(&self) -> bool {
        let state = self.state();
        state.buffer.burden() >= state.allowance.due_at
    }

    #[inline]
    pub(super) fn is_spill_urgent(&self) -> bool {
        let state = self.state();
        state.buffer.burden() >= state.allowance.urgent_at
    }

    /// Makes room. This moves slots, so no caller may be holding a position.
    pub(super) async fn relieve(&self) -> Result<()> {
        if self.state().has_nothing_to_spill() {
            let State { buffer, allowance, .. } = &mut *self.state();
            allowance.due_at = buffer.burden() + BATCH_BYTES.min(allowance.memory_bytes);
            allowance.urgent_at = allowance.due_at;
            return Ok(());
        } else if self.state().spill.is_none() {
            self.begin_spilling().await?;
        } else if self.may_put_batch_off()? {
            return Ok(());
        } else {
            self.wait_for_batches(BATCHES_IN_FLIGHT - 1).await?;
            self.send_batches()?;
            let fitting = self.state().spill.as_ref().map_or(0, |it| it.batches.count_that_fit());
            self.wait_for_batches(fitting).await?;
        }
        let state = &mut *self.state();
        let (kept, batch) = (state.buffer.burden(), BATCH_BYTES.min(state.allowance.memory_bytes));
        state.allowance.due_at = kept + batch;
        state.allowance.urgent_at = kept + BATCHES_UNTIL_URGENT * batch;
        Ok(())
    }

    fn may_put_batch_off(&self) -> Result<bool> {
        self.nudge_batches()?;
        let State { spill, buffer, allowance, .. } = &*self.state();
        Ok(spill.as_ref().is_some_and(|spill| spill.batches.len() >= BATCHES_IN_FLIGHT)
            && buffer.burden() < allowance.due_at + SLACK_BYTES)
    }

    async fn begin_spilling(&self) -> Result<()> {
        self.observe(Source::Anything).await?;
        self.disinherit().await?;
        let writer = WriterId(self.0.engine.new_tree()?.0);
        let (rows, wait) = (vec![writer.outcome_key()], WaitPolicy::Wait);
        self.request_raw(Request::Lock { rows, mode: WriterId::AT_WORK, wait }).await?;
        let state = &mut *self.state();
        state.has_spilled = true;
        state.spill = Some(Box::new(Spill::new(writer, self)));
        Ok(())
    }

    /// Turns all slots that can be into intents, in the background.
    fn send_batches(&self) -> Result<()> {
        {
            let State { buffer, savepoints, spill, allowance, isolation, .. } =
                &mut *self.usable_state()?;
            let (spill, before) = (spill.as_mut().expect("it is spilling"), buffer.written_bytes());
            spill.delegate.as_ref().map_or(Ok(()), |it| it.check(buffer.now()))?;
            let is_crowded =
                buffer.footprint() >= allowance.memory_bytes.saturating_add(KEY_SHARE_BYTES);
            let kept = match spill.delegate {
                // An intent that writes nothing has no step, so it could not be withdrawn with its piece.
                Some(_) => KeptLocks::All,
                // An owner's inquiry waits for a writer that is committing, so that one must wait for no validation.
                None if *isolation == Isolation::Serializable => KeptLocks::AndWrites,
                None if is_crowded => KeptLocks::None,
                None => KeptLocks::KeyShares,
            };
            let (mut slots, moved) = buffer.evict(kept);
            if let Some(delegate) = &mut spill.delegate {
                for (slot, marks) in &mut slots {
                    slot.keep_only_from(delegate.first_step());
                    marks.retain(|(step, _)| *step >= delegate.first_step());
                    if slot.mode.is_some() || slot.premise.is_some() {
                        delegate.note_locked(&slot.row);
                    }
                }
            }
            savepoints.follow_slots(moved);
            let events = buffer.events.spill(spill.writer, spill.through);
            spill.written_bytes += before - buffer.written_bytes();
            spill.through = buffer.now();
            for (slot, _) in &slots {
                let only = || Extent {
                    keys: KeyRange::only(slot.row.key.clone()),
                    first_write: Step::MAX,
                };
                let extent = spill.trees.entry(slot.row.tree).or_insert_with(only);
                widen(&mut extent.keys, &slot.row.key);
                extent.first_write = extent.first_write.min(slot.first_step().unwrap_or(Step::MAX));
            }
            spill.batches.add(spill.writer, slots, &mut spill.notes);
            spill.batches.add_events(spill.writer, events, &mut spill.notes);
        }
        self.nudge_batches()
    }

    /// Lets the batches take their next steps.
    pub(super) fn nudge_batches(&self) -> Result<()> {
        let context = &mut Context::from_waker(Waker::noop());
        let progress = self.state().spill.as_mut().map(|spill| spill.batches.poll(context));
        progress.unwrap_or(Ok(())).map_err(|error| self.fail(error))
    }

    /// Waits until no more than `most` are in flight. An interrupt leaves them so.
    pub(super) async fn wait_for_batches(&self, most: usize) -> Result<()> {
        self.wait_for_batches_unless(most, |_| true).await
    }

    /// Comes before a lock. It must find the key's intent, and must not be released along with the batch's.
    pub(super) async fn wait_for_batches_with(&self, rows: &[RowKey]) -> Result<()> {
        let later =
            self.state().spill.as_ref().and_then(|it| it.batches.after_last_with(rows.iter()));
        match later {
            Some(later) if !tidepool_base::planted!(spill_lock_overtakes_batch) => {
                self.wait_for_batches(later).await
            }
            _ => Ok(()),
        }
    }

    /// Comes before a rollback gives up locks. A blind write relies on its row's lock until it has landed.
    /// If a statement that was told to stop can't wait that out, it takes its transaction with it.
    pub(super) async fn land_batches(&self) -> Result<()> {
        let is_termination = |reason| reason == EngineError::Terminated;
        let stops_for = |reason: EngineError| reason.is_cancellation() || is_termination(reason);
        let mut landed = self.wait_for_batches_unless(0, stops_for).await;
        if landed.is_err_and(EngineError::is_cancellation) && self.failure().is_none() {
            let landing = self.wait_for_batches_unless(0, is_termination);
            let in_time = tokio::time::timeout(tidepool_protocol::STOP_PATIENCE, landing).await;
            landed = in_time.unwrap_or(Err(EngineError::NO_ANSWER));
        }
        landed.map_err(|error| self.fail(error))
    }

    async fn wait_for_batches_unless(
        &self,
        most: usize,
        stops_for: impl Fn(EngineError) -> bool,
    ) -> Result<()> {
        poll_fn(|context| {
            let state = &mut *self.usable_state()?;
            let Some(spill) = state.spill.as_mut() else { return Poll::Ready(Ok(())) };
            spill.batches.poll(context).map_err(|error| *state.failure.get_or_insert(error))?;
            if spill.batches.len() <= most {
                return Poll::Ready(Ok(()));
            }
            match self.interrupt().watch(context.waker()) {
                Err(reason) if stops_for(reason) => Poll::Ready(Err(reason)),
                _ => Poll::Pending,
            }
        })
        .await
    }

    /// Comes before the commit, which must write no key that has an intent: both would have one timestamp.
    pub(super) async fn finish_spilling(&self) -> Result<()> {
        self.send_batches()?;
        self.wait_for_batches(0).await
    }
}

impl State {
    /// A SERIALIZABLE transaction spills only events.
    fn has_nothing_to_spill(&self) -> bool {
        self.isolation == Isolation::Serializable
            && self.spill.is_none()
            && self.buffer.events.size_bytes() < self.allowance.memory_bytes
    }
}

impl View {
    /// Whether it may see spilled writes in a range.
    pub(super) fn may_see_spilled(&self, tree: TreeId, range: &KeyRange) -> bool {
        let (step, state) = (self.step(), self.transaction().state());
        let extent = state.spill.as_ref().and_then(|spill| spill.trees.get(&tree));
        extent.is_some_and(|it| it.first_write < step && !it.keys.intersection(range).is_empty())
    }

    /// What the owners need in order to show it those. It first lets them land.
    pub(super) async fn spilled_writes(&self) -> Result<Arc<Uncommitted>> {
        self.transaction().wait_for_batches(0).await?;
        let (below, state) = (self.step(), self.transaction().state());
        let spill = state.spill.as_ref().expect("it is spilling");
        Ok(Arc::new(Uncommitted::Own { writer: spill.writer, below, undone: spill.undone.clone() }))
    }

    /// Reads rows that have no slots, unless none of them can have been spilled.
    pub(super) async fn read_spilled(
        &self,
        rows: &[RowKey],
        may_stop: bool,
    ) -> Result<Option<Vec<Option<Row>>>> {
        if !rows.iter().any(|at| self.may_see_spilled(at.tree, &KeyRange::only(at.key.clone()))) {
            return Ok(None);
        }
        let (snapshot, own, mut found) =
            (self.snapshot().await?, self.spilled_writes().await?, Vec::new());
        while found.len() < if may_stop { 1 } else { rows.len() } {
            let read =
                Request::ReadOwn { rows: rows[found.len()..].to_vec(), snapshot, own: own.clone() };
            match self.transaction().request(read).await? {
                Reply::Rows(more) => found.extend(more),
                reply => unreachable!("{reply:?} to a read"),
            }
        }
        Ok(Some(found))
    }
}

impl Spill {
    pub fn count_batches(&self) -> usize {
        self.batches.made
    }

    pub fn is_delegate(&self) -> bool {
        self.delegate.is_some()
    }

    fn new(writer: WriterId, transaction: &Transaction) -> Spill {
        Spill {
            writer,
            batches: Batches::new(transaction.0.engine.clone(), transaction.id()),
            notes: Notes::default(),
            trees: BTreeMap::new(),
            through: 0,
            undone: Undone::default(),
            written_bytes: 0,
            delegate: None,
        }
    }

    /// For an intent of this writer that has come back with a lock.
    pub fn meet(&mut self, intent: &Intent<'_>) {
        self.delegate.iter_mut().for_each(|it| it.meet(intent, &self.undone));
    }

    pub fn assumes_free_since(&self) -> Option<Timestamp> {
        self.delegate.as_ref()?.assumes_free_since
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
        assert!(self.batches.len() == 0 && self.delegate.is_none());
        let change = Change::Put(self.undone.encode());
        Write { row: self.writer.outcome_key(), change, claim: Premise::Held }
    }
}

/// Makes a range, which has an end, include a key.
fn widen(range: &mut KeyRange, key: &Key) {
    if *key < range.start {
        range.start = key.clone();
    } else if !range.ends_after(key) {
        range.end = Some(key.successor());
    }
}
