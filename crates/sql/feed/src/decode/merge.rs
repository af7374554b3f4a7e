//! The net changes of a large transaction to one table, from its runs of intents.
//!
//! It is made twice. The first time it sends the deletions, and the second all else. A row that has given a unique value to another
//! is deleted the first time and inserted the second, so no order among the keys is needed.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::Arc;

use tidepool_base::{Field, Fields, Key, Row};
use tidepool_catalog::ReplicaIdentity;
use tidepool_txn::RowKey;
use tidepool_txn::intent::{Intent, Step};
use tidepool_types::{Context, Result};

use super::shown::Shown;
use super::{Emitter, RowChange};
use crate::Lsn;
use crate::record::{Entry, Spilled, Unpacked, damaged};
use crate::segments::Spill;

const CHUNKS_AT_ONCE: usize = 64;

pub(super) struct Merge {
    table: Arc<Shown>,
    spilled: Spilled,
    /// Each key takes one, whatever the consumer sees of it.
    position: Lsn,
    runs: Vec<Run>,
    /// The runs whose next chunk is needed before anything else can be done.
    starved: Vec<usize>,
    /// The next key of every other run. Of equal keys the oldest comes first.
    heads: BinaryHeap<Reverse<(Key, usize)>>,
    net: Option<Net>,
}

#[derive(Default)]
struct Run {
    entries: Unpacked,
    next_chunk: u32,
    has_last_chunk: bool,
}

/// What the entries of one key have come to so far.
#[derive(Default)]
struct Net {
    key: Key,
    old: Option<Vec<u8>>,
    new: Option<Vec<u8>>,
    is_displaced: bool,
}

impl Merge {
    pub fn new(table: Arc<Shown>, spilled: Spilled, position: Lsn) -> Merge {
        let starved = Vec::from_iter(0..spilled.runs as usize);
        let runs = starved.iter().map(|_| Run::default()).collect();
        Merge { table, spilled, position, runs, starved, heads: BinaryHeap::new(), net: None }
    }

    pub fn wanted(&self) -> Option<Vec<RowKey>> {
        let Spilled { tree, source, .. } = self.spilled;
        let key =
            |&run: &usize| Spill::chunk_key(tree, source, run as u32, self.runs[run].next_chunk);
        (!self.starved.is_empty())
            .then(|| self.starved.iter().rev().take(CHUNKS_AT_ONCE).map(key).collect())
    }

    pub fn supply(&mut self, chunks: Vec<Row>) -> Result<()> {
        for chunk in chunks {
            let [Field::Integer(is_last), Field::Bytes(compressed)] =
                Vec::from_iter(chunk.fields())[..]
            else {
                return Err(damaged());
            };
            let number = self.starved.pop().expect("it was asked for");
            let next_chunk = self.runs[number].next_chunk + 1;
            self.runs[number] = Run {
                entries: Unpacked::new(compressed)?,
                next_chunk,
                has_last_chunk: is_last != 0,
            };
            self.enlist(number)?;
        }
        Ok(())
    }

    fn enlist(&mut self, number: usize) -> Result<()> {
        let run = &mut self.runs[number];
        if !run.entries.is_used_up() {
            self.heads.push(Reverse((run.entries.peek::<Entry<'_>>()?.key.0.into(), number)));
        } else if run.has_last_chunk {
            run.entries = Unpacked::default();
        } else {
            self.starved.push(number);
        }
        Ok(())
    }

    /// Takes one entry, when no chunk is [wanted](Self::wanted). Returns false at the end.
    pub fn advance(&mut self, emitter: &mut Emitter, context: &Context) -> Result<bool> {
        let head = self.heads.pop();
        if let Some(net) =
            self.net.take_if(|net| head.as_ref().is_none_or(|Reverse(head)| head.0 != net.key))
        {
            if let Some(change) = self.change_of(&net) {
                emitter.change(self.position, &self.table, change, context)?;
            }
            self.position.0 += 1;
        }
        let Some(Reverse((key, number))) = head else { return Ok(false) };
        let net = self.net.get_or_insert_with(|| Net { key, ..Net::default() });
        let Entry { old, intent, .. } = self.runs[number].entries.take()?;
        match intent {
            None => net.is_displaced = true,
            Some(intent) => {
                if let Some(new) = Intent::decode(intent.0)
                    .ok_or_else(damaged)?
                    .last_write(Step::MAX, &self.spilled.undone)
                {
                    (net.old, net.new) = (old.map(|it| it.0.to_vec()), new.map(<[u8]>::to_vec));
                }
            }
        }
        self.enlist(number).map(|()| true)
    }

    fn change_of<'a>(&self, net: &'a Net) -> Option<RowChange<'a>> {
        let (old, new, name) = (net.old.as_deref(), net.new.as_deref(), self.table.own_name());
        if let Some((old, new)) = old.zip(new) {
            let differs =
                |&at: &u16| Fields::of(old).nth(at.into()) != Fields::of(new).nth(at.into());
            if !net.is_displaced && !self.spilled.guarded.iter().any(differs) {
                let needs_old = name.identity == ReplicaIdentity::Full
                    || name.identity_columns.iter().any(differs);
                return (!self.spilled.is_for_removals)
                    .then_some(RowChange::Update { old: needs_old.then_some(old), new });
            }
        }
        if self.spilled.is_for_removals {
            old.map(RowChange::Delete)
        } else {
            new.map(RowChange::Insert)
        }
    }
}
