//! Telling the sweep where the intents are. Each batch notes that in a reserved tree:
//!
//! ```text
//! key = writer, tree, number (8 bytes each)      row = first key, key after the last
//! ```
//!
//! A note for each small batch would make that tree grow and empty faster than its leaves are retired.
//! So the batches of one *series* widen the same notes. Those that are in flight may commit in any order,
//! so each has a *lane* to itself, and a note is replaced only by a wider one that commits later.

use std::collections::BTreeMap;

use tidepool_base::{Change, Field, Key, KeyRange, TreeId};

use super::batch::widen;
use crate::intent::WriterId;
use crate::{Premise, RowKey, Write};

/// The sweep reads all that lies between a note's keys, so a series is no longer than a usual batch.
const ROWS_PER_SERIES: usize = 1024;

pub type Lane = u8;

#[derive(Default)]
pub struct Notes {
    series: u64,
    rows: usize,
    /// What the series has spanned in each tree.
    spans: BTreeMap<TreeId, KeyRange>,
}

impl Notes {
    /// The writes for a batch of so many rows in these ranges.
    pub fn for_batch(
        &mut self,
        writer: WriterId,
        lane: Lane,
        rows: usize,
        ranges: &BTreeMap<TreeId, KeyRange>,
    ) -> Vec<Write> {
        if self.rows + rows > ROWS_PER_SERIES {
            *self = Notes { series: self.series + 1, ..Notes::default() };
        }
        self.rows += rows;
        let number = self.series << Lane::BITS | u64::from(lane);
        let note = |(&tree, keys): (&TreeId, &KeyRange)| {
            let span = self.spans.entry(tree).or_insert_with(|| keys.clone());
            widen(span, &keys.start);
            span.end = span.end.take().max(keys.end.clone());
            let key = Key::from([writer.0, tree.0, number].map(u64::to_be_bytes).as_flattened());
            let edges = std::iter::once(&span.start).chain(&span.end).map(|key| Field::Bytes(key));
            let change = Change::Put(edges.collect());
            Write { row: RowKey { tree: TreeId::UNSWEPT, key }, change, claim: Premise::Any }
        };
        ranges.iter().map(note).collect()
    }
}
