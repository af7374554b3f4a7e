//! Which locks a commit has yet to take.

use tidepool_base::{Change, RowBatch, Timestamp, is_intent};
use tidepool_protocol::intent::Intent;
use tidepool_protocol::{Commit, LockMode, Premise, Write};

use crate::transactions::acquire::Item;

/// A gap is filled in one step, and the page split in another. This keeps each to milliseconds.
const MAX_GAP_BYTES: usize = 512 << 10;
const MAX_GAP_ROWS: usize = 8192;

/// What all of a commit's claims have in common.
#[derive(Clone, Copy)]
pub struct Terms {
    /// See [`tidepool_cache::Want::is_brief`].
    pub is_brief: bool,
    /// Whether the commit passes on rows in a chain.
    pub is_chained: bool,
    /// A timestamp that was issued before the transaction began.
    pub began: Timestamp,
}

/// In the order of the writes, and then the rows that are required or missing.
pub fn claims(commit: &mut Commit, terms: Terms, least_rows_per_gap: usize) -> Vec<Item> {
    let is_brief = terms.is_brief;
    let may_have_gaps = is_brief && commit.writes.len() >= least_rows_per_gap;
    let mut items = Vec::with_capacity(commit.writes.len().min(least_rows_per_gap));
    let mut next = 0;
    while next < commit.writes.len() {
        let count = if may_have_gaps { run_length(&commit.writes[next..]).max(1) } else { 1 };
        let run = &commit.writes[next..next + count];
        if count >= least_rows_per_gap.max(2) {
            let since = |write: &Write| match write.claim {
                Premise::AbsentSince(snapshot) => snapshot,
                Premise::Late => terms.began,
                _ => Timestamp::MAX,
            };
            let since = run.iter().map(since).fold(Timestamp::MAX, Ord::min);
            let vacant = Premise::Vacant { last: run[count - 1].row.key.clone(), since };
            let mut item = Item::new(run[0].row.clone(), LockMode::Update, vacant, is_brief);
            item.gap = Some(next..next + count);
            items.push(item);
        } else {
            items.extend(run.iter().filter_map(|write| claim(write, terms)));
        }
        next += count;
    }
    let required = commit.required.drain(..);
    items
        .extend(required.map(|row| Item::new(row, LockMode::KeyShare, Premise::Present, is_brief)));
    let free = |row| Item::new(row, LockMode::Share, Premise::AbsentSince(terms.began), is_brief);
    items.extend(commit.missing.drain(..).map(free));
    items
}

pub fn claim(Write { row, change, claim }: &Write, terms: Terms) -> Option<Item> {
    let premise = match claim {
        Premise::Held => return None,
        Premise::Any | Premise::Mark if terms.is_chained => Premise::Entry,
        Premise::Mark => Premise::Any,
        Premise::Late => Premise::AbsentSince(terms.began),
        other => other.clone(),
    };
    let mode = match change {
        Change::Delete => LockMode::Update,
        Change::Put(row)
            if is_intent(row)
                && let Some(intent) = Intent::decode(row) =>
        {
            intent.mode.clamp(LockMode::NoKeyUpdate, LockMode::Update)
        }
        _ => LockMode::NoKeyUpdate,
    };
    let mut item = Item::new(row.clone(), mode, premise, terms.is_brief);
    item.is_mark = matches!(claim, Premise::Mark);
    Some(item)
}

/// How many of the first writes are inserts into one tree, in key order.
fn run_length(writes: &[Write]) -> usize {
    let mut bytes = 0;
    let continues = |&(index, write): &(usize, &Write)| {
        let (
            Change::Put(row),
            Premise::Any | Premise::Absent | Premise::Late | Premise::AbsentSince(_),
        ) = (&write.change, &write.claim)
        else {
            return false;
        };
        bytes += write.row.key.len() + row.len();
        let follows =
            |before: &Write| before.row.tree == write.row.tree && before.row.key < write.row.key;
        bytes <= MAX_GAP_BYTES && writes[..index].last().is_none_or(follows)
    };
    writes.iter().enumerate().take(MAX_GAP_ROWS).take_while(continues).count()
}

/// The rows of a gap.
pub fn filling(writes: &[Write]) -> RowBatch {
    let mut rows = RowBatch::default();
    for write in writes {
        let Change::Put(row) = &write.change else { unreachable!("a gap takes only inserts") };
        rows.push(&write.row.key, row);
    }
    rows
}
