//! Hands out the values of sequences with a CACHE, from blocks that a node's connections share.
//!
//! While demand is low a block is as large as the CACHE. Under load, blocks
//! grow until each node fills leaves of its own, and the next one is drawn ahead.
//!
//! `setval` counts a *reset* in the row and raises the schema version. A node that sees a new
//! version reads the row again before it trusts its blocks.

use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use tidepool_txn::Instant;

use rustc_hash::FxHashMap;
use tidepool_base::TreeId;
use tidepool_txn::{Engine, SchemaVersion, Values};
use tidepool_types::Result;

use super::{Counter, largest_block};
use crate::{Errand, Sequence, Turns};

/// While fewer values than this are drawn within [`DEMAND_WINDOW`], a node draws them one at a
/// time.
const QUIET_DEMAND: u64 = 64;
const DEMAND_WINDOW: Duration = Duration::from_secs(1);
/// A block holds this many times what the window has asked for so far.
const BLOCK_GROWTH: u64 = 8;
/// A node that had to queue leaves with at least this many, however quiet it is. So no queue for
/// the counter can last.
const BLOCK_AFTER_QUEUE: u64 = 256;
/// And with this many for each connection that queued with it, to last until all have had a turn.
const VALUES_PER_WAITER: u64 = 64;
/// And with as many again for each such time in the queue. It has drawn nothing meanwhile, so its demand can't tell.
const QUEUE_STEP: Duration = Duration::from_millis(100);
const MAX_BLOCK_VALUES: u64 = 1 << 17;

fn block_after_queue(waiting: u64, queued_for: Duration) -> u64 {
    let steps = 1 + queued_for.div_duration_f64(QUEUE_STEP) as u64;
    (waiting * VALUES_PER_WAITER * steps).clamp(BLOCK_AFTER_QUEUE, MAX_BLOCK_VALUES)
}

/// The blocks of one node, by the tree of their sequence.
#[derive(Default)]
pub(crate) struct Supplies(Mutex<FxHashMap<TreeId, Supply>>);

#[derive(Default)]
struct Supply {
    blocks: VecDeque<Values>,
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
    drawing: Arc<Turns<()>>,
    /// How often [`Supplies::once_for_all`] has finished its work.
    rounds: u64,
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
        self.lock().get_mut(&sequence.tree)?.take(version)
    }

    /// The caller must hold the sequence's table lock.
    pub async fn take(
        &self,
        engine: &Rc<dyn Engine>,
        sequence: &Sequence,
        version: SchemaVersion,
    ) -> Result<Taken> {
        let drawing = self.with(sequence, |supply| supply.drawing.clone());
        let taking = drawing.take(async |()| {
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
        });
        taking.await
    }

    /// Does `work`, unless another of the node's connections finishes the same while this one waits for its turn.
    pub async fn once_for_all(
        &self,
        sequence: &Sequence,
        work: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let (drawing, seen) = self.with(sequence, |supply| (supply.drawing.clone(), supply.rounds));
        let working = drawing.take(async |()| {
            if self.with(sequence, |supply| supply.rounds) == seen {
                work.await?;
                self.with(sequence, |supply| supply.rounds += 1);
            }
            Ok(())
        });
        working.await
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
        let (Some(_turn), Ok(errand)) = (drawing.try_lock(), Errand::begin(engine)) else { return };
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
        let began = Instant::now();
        let (counter, has_queued) = Counter::lock_noting_queue(&errand, sequence).await?;
        let waiting = count_waiting();
        let wanted = self.with(sequence, |supply| supply.block_size(Instant::now(), waiting));
        let after_queue = block_after_queue(waiting, Instant::now() - began);
        let wanted = if has_queued { wanted.max(after_queue) } else { wanted };
        let wanted = wanted.min(largest_block(sequence)).max(sequence.cache as u64);
        let (resets, block) = (counter.resets, counter.draw(errand, sequence, wanted).await?);
        self.with(sequence, |supply| {
            supply.verify(resets, version);
            supply.count_other_nodes(block);
            supply.blocks.push_back(block);
            let is_busy = block.count > QUIET_DEMAND.max(sequence.cache as u64);
            supply.draw_ahead_at = is_busy.then_some(block.count / 4);
        });
        Ok(())
    }
}

impl Supply {
    fn take(&mut self, version: SchemaVersion) -> Option<Taken> {
        let is_last_block = self.blocks.len() == 1;
        let block = self.blocks.front_mut().filter(|_| self.verified_at >= version)?;
        let value = block.take(1).next;
        let running_low =
            self.draw_ahead_at.take_if(|low| is_last_block && block.count <= *low).is_some();
        if block.count == 0 {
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
    fn count_other_nodes(&mut self, block: Values) {
        if let Some(last_end) = self.drawn_until.replace(block.end()) {
            let between = block.next.abs_diff(last_end) / block.step.unsigned_abs();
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_queue_for_the_counter_hands_out_a_million_values_a_second() {
        let (shards, turn) = (100, Duration::from_millis(40));
        let per_turn = block_after_queue(100, turn * shards);
        assert!(per_turn as f64 / turn.as_secs_f64() > 1e6);
    }
}
