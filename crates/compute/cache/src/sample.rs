//! Sampling a tree's leaves, for the planner's statistics.
//!
//! An operation walks down from the root, to the child that lies a given fraction of the way through
//! each page. If the pages on its way have 100 and 200 links, its leaf stands for 20,000 leaves
//! (Knuth, 1975). It takes no snapshot and waits for no lock, since an estimate needs neither.

use tidepool_base::{KeyRange, RowBatch, Timestamp};
use tidepool_btree::{Leaf, Page};
use tidepool_protocol::SampledLeaf;

use crate::message::{Action, Operation, Outcome};
use crate::outbox::Outbox;

const MAX_BYTES_PER_LEAF: usize = 8 << 10;
const MAX_ROWS_PER_LEAF: usize = 64;

/// One step of the walk. Returns the operation if it is to go further down.
pub fn continue_sample(
    outbox: &mut Outbox,
    page: &Page,
    mut operation: Operation,
) -> Option<Operation> {
    let Action::Sample { fraction, leaves } = &mut operation.action else { unreachable!() };
    if let Some(inner) = page.inner() {
        let place = *fraction * inner.link_count() as f64;
        (*fraction, *leaves) = (place.fract(), *leaves * inner.link_count() as f64);
        operation.page.number = inner.link((place as usize).min(inner.link_count() - 1)).1;
        return Some(operation);
    }
    let (rows, row_count) = page.leaf().map(first_rows).unwrap_or_default();
    let leaf = SampledLeaf { page: operation.page.number, leaves: *leaves, row_count, rows };
    outbox.answer(operation.caller(), Outcome::Sampled(Box::new(leaf)));
    None
}

/// And how many there are in all.
fn first_rows(leaf: &Leaf) -> (RowBatch, u32) {
    let (mut rows, mut count) = (RowBatch::default(), 0);
    for (key, row) in leaf.scan(&KeyRange::default(), Timestamp::MAX, false).flatten() {
        count += 1;
        if rows.len() < MAX_ROWS_PER_LEAF && rows.size_bytes() + row.len() <= MAX_BYTES_PER_LEAF {
            rows.push(key, &row);
        }
    }
    (rows, count)
}
