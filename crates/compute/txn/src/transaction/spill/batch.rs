//! Slots on their way to becoming intents.
//!
//! **Invariant.** Two batches with a key in common land in the order in which they were made.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::rc::Rc;
use std::task::{Context, Poll};

use rustc_hash::{FxBuildHasher, FxHashSet};
use tidepool_base::{Change, TransactionId};

use super::super::Result;
use super::super::buffer::Evicted;
use super::notes::Notes;
use super::{BATCH_BYTES, BYTES_IN_FLIGHT};
use crate::intent::{Intent, WriterId};
use crate::{Engine, EngineError, LockMode, Premise, Reply, Request, RowKey, Write};

pub struct Batches {
    engine: Rc<dyn Engine>,
    writer: TransactionId,
    /// Oldest first.
    in_flight: VecDeque<Batch>,
    /// Also those that have landed.
    pub made: usize,
}

struct Batch {
    /// Hashes of its keys.
    keys: FxHashSet<u64>,
    /// With the rows that it only locks, whose pages must be written again.
    bytes: usize,
    /// It is sent only when all earlier ones have landed.
    waits: bool,
    /// It has a tree's first note, which no other intent in that tree may precede.
    opens_tree: bool,
    /// Until it is sent, by a transaction of its own.
    writes: Vec<Write>,
    carrier: Option<TransactionId>,
}

impl Batches {
    pub fn new(engine: Rc<dyn Engine>, writer: TransactionId) -> Batches {
        Batches { engine, writer, in_flight: VecDeque::new(), made: 0 }
    }

    pub fn len(&self) -> usize {
        self.in_flight.len()
    }

    /// How many of the newest fit into [`BYTES_IN_FLIGHT`].
    pub fn count_that_fit(&self) -> usize {
        let mut bytes = 0;
        let fits = |batch: &&Batch| {
            bytes += batch.bytes;
            bytes <= BYTES_IN_FLIGHT
        };
        self.in_flight.iter().rev().take_while(fits).count()
    }

    /// How many follow the last one that may have any of these keys, if one may.
    pub fn after_last_with<'a>(&self, rows: impl Iterator<Item = &'a RowKey>) -> Option<usize> {
        let last_with = |hash| self.in_flight.iter().rev().position(|it| it.keys.contains(&hash));
        rows.map(|row| FxBuildHasher.hash_one(row)).filter_map(last_with).min()
    }

    /// `slots` are in key order.
    pub fn add(&mut self, writer: WriterId, slots: Vec<Evicted>, notes: &mut Notes) {
        let (mut slots, mut writes, mut bytes) = (slots.into_iter(), Vec::new(), 0);
        while let Some(evicted) = slots.next() {
            bytes += size_of::<Write>() + evicted.0.held_bytes();
            push_intents(writer, evicted, &mut writes);
            if bytes >= BATCH_BYTES || slots.len() == 0 {
                let rows = || writes.iter().map(|write| &write.row);
                let keys = rows().map(|row| FxBuildHasher.hash_one(row)).collect();
                let waits = self.in_flight.back().is_some_and(|last| last.opens_tree)
                    || self.after_last_with(rows()).is_some();
                let opens_tree = notes.append_to(writer, &mut writes);
                let writes = std::mem::take(&mut writes);
                self.in_flight.push_back(Batch {
                    keys,
                    bytes,
                    waits,
                    opens_tree,
                    writes,
                    carrier: None,
                });
                (bytes, self.made) = (0, self.made + 1);
            }
        }
    }

    pub fn add_events(&mut self, writer: WriterId, blocks: Vec<Write>, notes: &mut Notes) {
        let mut blocks = blocks.into_iter().peekable();
        while blocks.peek().is_some() {
            let (mut writes, mut bytes) = (Vec::from_iter(notes.introduce(writer)), 0);
            let (keys, opens_tree) = (FxHashSet::default(), !writes.is_empty());
            while let Some(block) = blocks.next_if(|_| bytes < BATCH_BYTES) {
                bytes += if let Change::Put(row) = &block.change { row.len() } else { 0 };
                writes.push(block);
            }
            let waits = self.in_flight.back().is_some_and(|last| last.opens_tree);
            self.in_flight.push_back(Batch {
                keys,
                bytes,
                waits,
                opens_tree,
                writes,
                carrier: None,
            });
            self.made += 1;
        }
    }

    /// Drops those that have landed, and sends those that may go. One that fails has lost locks, and so the writer has.
    pub fn poll(&mut self, context: &mut Context<'_>) -> Result<()> {
        loop {
            let mut bytes = 0;
            for (place, batch) in self.in_flight.iter_mut().enumerate() {
                bytes += batch.bytes;
                if (batch.waits || bytes > BYTES_IN_FLIGHT) && place > 0 {
                    break;
                } else if batch.carrier.is_none() {
                    let (carrier, writes) =
                        (self.engine.begin()?, std::mem::take(&mut batch.writes));
                    batch.carrier = Some(carrier);
                    self.engine.submit(carrier, Request::Spill { writer: self.writer, writes });
                }
            }
            let Some(carrier) = self.in_flight.front().and_then(|it| it.carrier) else {
                return Ok(());
            };
            match self.engine.poll_reply(carrier, context) {
                Poll::Pending => return Ok(()),
                Poll::Ready(Ok(Reply::Committed)) => {
                    self.in_flight.pop_front();
                    self.engine.end(carrier);
                }
                Poll::Ready(failure) => {
                    self.abandon();
                    // Whatever became of the batch, the transaction itself has not committed.
                    let error =
                        failure.err().filter(|it| !matches!(it, EngineError::OutcomeUnknown(_)));
                    return Err(error.unwrap_or(EngineError::Recovery));
                }
            }
        }
    }

    fn abandon(&mut self) {
        self.in_flight.drain(..).filter_map(|it| it.carrier).for_each(|it| self.engine.end(it));
    }
}

impl Drop for Batches {
    fn drop(&mut self) {
        self.abandon();
    }
}

/// A slot's intent, and one for each of its marks. Those are in no one's way, since their row is locked.
fn push_intents(writer: WriterId, (slot, marks): Evicted, writes: &mut Vec<Write>) {
    let intent = Intent { marks: marks.clone(), ..slot.intent(writer) };
    let claim = if slot.mode >= slot.mode_to_write().or(Some(LockMode::KeyShare)) {
        Premise::Held
    } else {
        slot.premise.clone().unwrap_or(Premise::Any)
    };
    let (change, is_whole, at) = (Change::Put(intent.encode()), intent.is_whole, writes.len());
    drop(intent);
    writes.push(Write { row: slot.row, change, claim });
    for (step, mark) in marks {
        let (mode, versions, marks) =
            (LockMode::KeyShare, [(step, None)].into(), Default::default());
        let change = Change::Put(Intent { writer, mode, is_whole, versions, marks }.encode());
        writes.push(Write { row: writes[at].row.marked(mark), change, claim: Premise::Mark });
    }
}
