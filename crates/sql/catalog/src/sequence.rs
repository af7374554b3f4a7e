//! Hands out the values of sequences from blocks that a node's connections share.
//!
//! A sequence's counter is one row. A node draws a block by advancing it in an [`Errand`], so the
//! block is durable before any of it is used, and no value is handed out twice. While demand is
//! low a block is one value, and a client sees 1, 2, 3 whichever nodes it talks to. Under load,
//! blocks grow until each node fills leaves of its own, and the next one is drawn ahead.
//!
//! `setval` counts a *reset* in the row and raises the schema version. A node that sees a new
//! version reads the row again before it trusts its blocks.

use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;
use tidepool_base::{Change, Field, Key, Row, TreeId};
use tidepool_txn::{
    Claim, Engine, LockMode, RowKey, SchemaVersion, Transaction, WaitPolicy, Write,
};
use tidepool_types::{Result, SqlError, SqlState};

use crate::{Errand, Sequence, SequencePosition, table_locks};

/// While fewer values than this are drawn within [`DEMAND_WINDOW`], a node draws them one at a
/// time.
const QUIET_DEMAND: u64 = 64;
const DEMAND_WINDOW: Duration = Duration::from_secs(1);
/// A block holds this many times what the window has asked for so far.
const BLOCK_GROWTH: u64 = 8;
/// A node that had to queue while others drew this many values leaves with a block of at least
/// [`BLOCK_AFTER_QUEUE`], however quiet it is. So no queue for the counter can last.
const QUEUE_VALUES: u64 = 2;
const BLOCK_AFTER_QUEUE: u64 = 256;
/// And with this many for each connection that queued with it, to last until all have had a turn.
const VALUES_PER_WAITER: u64 = 64;
const MAX_BLOCK_VALUES: u64 = 1 << 17;

/// The blocks of one node, by the tree of their sequence.
#[derive(Default)]
pub(crate) struct Supplies(Mutex<FxHashMap<TreeId, Supply>>);

#[derive(Default)]
struct Supply {
    blocks: VecDeque<Block>,
    /// The counter's resets when the blocks were drawn, and the schema version at which that was
    /// last known to be current.
    resets: i64,
    verified_at: SchemaVersion,
    /// Set when a block arrives, and cleared when the one after it has been asked for.
    draw_ahead_at: Option<u64>,
    window_start: Option<Instant>,
    demand: u64,
    /// The value after the last block that this node drew.
    drawn_until: Option<i64>,
    /// Held while drawing, so that one errand serves all who wait.
    drawing: Arc<tokio::sync::Mutex<()>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Block {
    next: i64,
    remaining: u64,
}

pub(crate) struct Taken {
    pub value: i64,
    /// The caller should see to it that [`Supplies::draw_ahead`] runs.
    pub running_low: bool,
}

impl Supplies {
    fn lock(&self) -> MutexGuard<'_, FxHashMap<TreeId, Supply>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn with<T>(&self, sequence: &Sequence, use_it: impl FnOnce(&mut Supply) -> T) -> T {
        use_it(self.lock().entry(sequence.tree).or_default())
    }

    pub fn forget(&self, tree: TreeId) {
        self.lock().remove(&tree);
    }

    /// A value from a block in hand, if no reset can have come before schema version `version`.
    pub fn try_take(&self, sequence: &Sequence, version: SchemaVersion) -> Option<Taken> {
        self.lock().get_mut(&sequence.tree)?.take(sequence.increment, version)
    }

    /// The caller must hold the sequence's table lock.
    pub async fn take(
        &self,
        engine: &Rc<dyn Engine>,
        sequence: &Sequence,
        version: SchemaVersion,
    ) -> Result<Taken> {
        if sequence.ordered {
            let errand = Errand::begin(engine)?;
            let block = Counter::lock(&errand, sequence).await?.draw(errand, sequence, 1).await?;
            return Ok(Taken { value: block.next, running_low: false });
        }
        let drawing = self.with(sequence, |supply| supply.drawing.clone());
        let _turn = drawing.lock().await;
        loop {
            if let Some(taken) = self.try_take(sequence, version) {
                return Ok(taken);
            }
            let version = engine.schema_version();
            let errand = Errand::begin(engine)?;
            if self.with(sequence, |supply| supply.blocks.is_empty()) {
                // Each connection that waits for a turn holds a reference.
                let waiting = || Arc::strong_count(&drawing) as u64 - 1;
                self.restock(errand, sequence, version, waiting).await?;
            } else {
                let counter = Counter::lock(&errand, sequence).await?;
                self.with(sequence, |supply| supply.verify(counter.resets, version));
            }
        }
    }

    /// Draws the next block, unless the sequence may have been altered since schema version
    /// `version`. If this fails, whoever finds the blocks empty will hear why.
    pub async fn draw_ahead(
        &self,
        engine: &Rc<dyn Engine>,
        sequence: &Sequence,
        version: SchemaVersion,
    ) {
        let drawing = self.with(sequence, |supply| supply.drawing.clone());
        let (Ok(_turn), Ok(errand)) = (drawing.try_lock(), Errand::begin(engine)) else { return };
        if errand.try_enter(sequence.id.table_lock()) == Some(version) {
            _ = self.restock(errand, sequence, version, || 1).await;
        }
    }

    async fn restock(
        &self,
        errand: Errand,
        sequence: &Sequence,
        version: SchemaVersion,
        count_waiting: impl Fn() -> u64,
    ) -> Result<()> {
        let (counter, has_queued) = Counter::lock_noting_queue(&errand, sequence).await?;
        let waiting = count_waiting();
        let wanted = self.with(sequence, |supply| supply.block_size(Instant::now(), waiting));
        let after_queue = (waiting * VALUES_PER_WAITER).clamp(BLOCK_AFTER_QUEUE, MAX_BLOCK_VALUES);
        let wanted = if has_queued { wanted.max(after_queue) } else { wanted };
        let wanted = wanted.min(largest_block(sequence)).max(sequence.cache as u64);
        let (resets, block) = (counter.resets, counter.draw(errand, sequence, wanted).await?);
        self.with(sequence, |supply| {
            supply.verify(resets, version);
            supply.count_other_nodes(block, sequence.increment);
            supply.blocks.push_back(block);
            let is_busy = block.remaining > QUIET_DEMAND.max(sequence.cache as u64);
            supply.draw_ahead_at = is_busy.then_some(block.remaining / 4);
        });
        Ok(())
    }
}

impl Supply {
    fn take(&mut self, increment: i64, version: SchemaVersion) -> Option<Taken> {
        let is_last_block = self.blocks.len() == 1;
        let block = self.blocks.front_mut().filter(|_| self.verified_at >= version)?;
        let value = block.next;
        block.next = value.wrapping_add(increment);
        block.remaining -= 1;
        let running_low =
            self.draw_ahead_at.take_if(|low| is_last_block && block.remaining <= *low).is_some();
        if block.remaining == 0 {
            self.blocks.pop_front();
        }
        self.demand += 1;
        Some(Taken { value, running_low })
    }

    fn verify(&mut self, resets: i64, version: SchemaVersion) {
        if self.resets != resets {
            self.blocks.clear();
            self.drawn_until = None;
        }
        (self.resets, self.verified_at) = (resets, version);
    }

    /// Many nodes that are each quiet still keep the one counter busy.
    /// So what the others have drawn in between counts as demand too, up to a point.
    fn count_other_nodes(&mut self, block: Block, increment: i64) {
        let end = block.next.wrapping_add(increment.wrapping_mul(block.remaining as i64));
        if let Some(last_end) = self.drawn_until.replace(end) {
            let between = block.next.abs_diff(last_end) / increment.unsigned_abs();
            self.demand += between.min(QUIET_DEMAND);
        }
    }

    fn block_size(&mut self, now: Instant, waiting: u64) -> u64 {
        let elapsed = now - *self.window_start.get_or_insert(now);
        let mut demand = self.demand;
        if elapsed > DEMAND_WINDOW {
            demand = (demand as f64 * DEMAND_WINDOW.div_duration_f64(elapsed)) as u64;
            (self.window_start, self.demand) = (Some(now), 0);
        }
        if demand < QUIET_DEMAND {
            // All who wait are served at once, and nothing is left over to make a gap.
            return waiting;
        }
        (demand * BLOCK_GROWTH).min(MAX_BLOCK_VALUES)
    }
}

/// Keeps the blocks of all nodes together to a small part of a narrow sequence's range.
fn largest_block(sequence: &Sequence) -> u64 {
    (sequence.maximum.abs_diff(sequence.minimum) / sequence.increment.unsigned_abs()) >> 16
}

struct Counter {
    position: SequencePosition,
    resets: i64,
}

fn row_key(sequence: &Sequence) -> RowKey {
    RowKey { tree: sequence.tree, key: Key::from(&[0][..]) }
}

impl Counter {
    fn decode(sequence: &Sequence, row: Option<Row>) -> Result<Counter> {
        let Some(row) = row else { return Ok(Counter { position: sequence.origin, resets: 0 }) };
        match row.fields().collect::<Vec<_>>()[..] {
            [Field::Integer(last_value), Field::Integer(called), Field::Integer(resets)] => {
                Ok(Counter {
                    position: SequencePosition { last_value, is_called: called != 0 },
                    resets,
                })
            }
            _ => Err(SqlError::new(
                SqlState::DATA_CORRUPTED,
                format!("the counter of sequence \"{}\" is unreadable", sequence.name),
            )),
        }
    }

    async fn lock(errand: &Errand, sequence: &Sequence) -> Result<Counter> {
        Counter::decode(sequence, errand.lock(row_key(sequence)).await?)
    }

    /// Also says whether it had to queue. A busy lock alone doesn't tell: it may be that of the
    /// client's last draw, on another node, which is acknowledged before it is installed.
    async fn lock_noting_queue(errand: &Errand, sequence: &Sequence) -> Result<(Counter, bool)> {
        let attempt = errand.lock_all(vec![row_key(sequence)], LockMode::Update, WaitPolicy::Skip);
        if let Some(locked) = attempt.await?.pop().flatten() {
            return Ok((Counter::decode(sequence, locked.row)?, false));
        }
        let before = Counter::decode(sequence, errand.read(row_key(sequence), None).await?)?;
        let counter = Counter::lock(errand, sequence).await?;
        let moved = counter.position.last_value.abs_diff(before.position.last_value);
        Ok((counter, moved / sequence.increment.unsigned_abs() >= QUEUE_VALUES))
    }

    /// Advances the locked counter past up to `wanted` values, and returns them.
    async fn draw(mut self, errand: Errand, sequence: &Sequence, wanted: u64) -> Result<Block> {
        let block = block_after(sequence, self.position, wanted)?;
        let span = i128::from(block.remaining - 1) * i128::from(sequence.increment);
        let last_value = (i128::from(block.next) + span) as i64;
        self.position = SequencePosition { last_value, is_called: true };
        self.store(errand, sequence).await.map(|()| block)
    }

    async fn store(&self, errand: Errand, sequence: &Sequence) -> Result<()> {
        let fields = [self.position.last_value, self.position.is_called.into(), self.resets];
        let change = Change::Put(fields.into_iter().map(Field::Integer).collect());
        errand.commit(vec![Write { row: row_key(sequence), change, claim: Claim::Held }]).await?;
        Ok(())
    }
}

fn block_after(sequence: &Sequence, position: SequencePosition, wanted: u64) -> Result<Block> {
    let (first, end, limit) = match sequence.increment > 0 {
        true => (sequence.minimum, sequence.maximum, "maximum"),
        false => (sequence.maximum, sequence.minimum, "minimum"),
    };
    let step = if position.is_called { sequence.increment } else { 0 };
    let range = sequence.minimum..=sequence.maximum;
    let next = match position.last_value.checked_add(step).filter(|next| range.contains(next)) {
        Some(next) => next,
        None if sequence.cycles => first,
        None => {
            let name = &sequence.name;
            let message = format!("nextval: reached {limit} value of sequence \"{name}\" ({end})");
            return Err(SqlError::new(SqlState::SEQUENCE_GENERATOR_LIMIT_EXCEEDED, message));
        }
    };
    let further = next.abs_diff(end) / sequence.increment.unsigned_abs();
    Ok(Block { next, remaining: wanted.min(further.saturating_add(1)) })
}

/// Where the counter stands: at the end of the last block that any node drew.
pub async fn sequence_position(
    engine: &Rc<dyn Engine>,
    sequence: &Sequence,
) -> Result<SequencePosition> {
    let row = Errand::begin(engine)?.read(row_key(sequence), None).await?;
    Ok(Counter::decode(sequence, row)?.position)
}

/// Makes a new sequence's counter part of the commit that publishes it. A backup that began after
/// the first values were drawn knew nothing of its tree, and finds the counter in the log instead.
pub(crate) async fn write_again(transaction: &Transaction, sequence: &Sequence) -> Result<()> {
    let key = row_key(sequence);
    match transaction.lock_newest(&key, LockMode::Update).await?.row {
        Some(counter) => Ok(transaction.put(&key, counter)?),
        None => Ok(()),
    }
}

/// Moves the counter, and voids the blocks of all nodes. The caller must hold the sequence's table lock.
pub(crate) async fn reset(
    engine: &Rc<dyn Engine>,
    sequence: &Sequence,
    position: SequencePosition,
) -> Result<()> {
    let Sequence { name, minimum, maximum, .. } = sequence;
    let value = position.last_value;
    if !(minimum..=maximum).contains(&&value) {
        let message = format!(
            "setval: value {value} is out of bounds for sequence \"{name}\" ({minimum}..{maximum})"
        );
        return Err(SqlError::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, message));
    }
    let errand = Errand::begin(engine)?;
    errand.close(table_locks::for_reset(sequence.id), true).await?;
    let resets = Counter::lock(&errand, sequence).await?.resets + 1;
    Counter { position, resets }.store(errand, sequence).await
}
