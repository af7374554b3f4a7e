//! Notes of where writers have spilled to, and the cleaning up after those that have ended. No answer depends on it.
//!
//! ```text
//! key = writer, tree, number (8 bytes each)      row = first key, key after the last
//! ```
//!
//! A tree's first note is logged with its first intents, so backups know of the tree, and a writer that dies is found.
//! Later notes are hints.

use std::collections::BTreeMap;
use std::rc::Rc;

use tidepool_base::{Change, Field, Fields, Key, KeyRange, RowBatch, TreeId};

use super::super::{Isolation, Result, Transaction};
use super::widen;
use crate::intent::{Undone, WriterId};
use crate::{
    Commit, Engine, EngineError, LockMode, Premise, Reply, Request, RowKey, Scan, WaitPolicy, Write,
};

/// The last rows are left without a note. Their pages are likely to be cached, and their owners get to them anyway.
const ROWS_PER_NOTE: usize = 4096;
const ROWS_PER_SCAN: usize = 2048;

#[derive(Default)]
pub struct Notes {
    count: u64,
    /// For each tree that has a note, the keys that have been spilled since.
    unnoted: BTreeMap<TreeId, Option<KeyRange>>,
    unnoted_rows: usize,
    is_introduced: bool,
}

impl Notes {
    /// Keeps a delegate's notes apart from those of all others.
    pub fn skip_to(&mut self, number: u64) {
        self.count = number;
    }

    /// A note about no tree, if the writer has no other. One that has spilled only events needs an outcome too.
    pub fn introduce(&mut self, writer: WriterId) -> Option<Write> {
        (self.unnoted.is_empty() && !std::mem::replace(&mut self.is_introduced, true)).then(|| {
            let row = RowKey { tree: TreeId::SPILLS, key: writer.outcome_key().key.successor() };
            Write { row, change: Change::Put(Default::default()), claim: Premise::Any }
        })
    }

    /// Adds the notes that are due to a batch. Returns whether one is its tree's first.
    pub fn append_to(&mut self, writer: WriterId, batch: &mut Vec<Write>) -> bool {
        let known = self.unnoted.len();
        for run in batch.chunk_by(|one, next| one.row.tree == next.row.tree) {
            let keys = self.unnoted.entry(run[0].row.tree).or_default();
            let keys = keys.get_or_insert_with(|| KeyRange::only(run[0].row.key.clone()));
            [0, run.len() - 1].into_iter().for_each(|edge| widen(keys, &run[edge].row.key));
        }
        let opens_tree = self.unnoted.len() > known;
        self.unnoted_rows += batch.len();
        if opens_tree || self.unnoted_rows >= ROWS_PER_NOTE {
            (self.count, self.unnoted_rows) = (self.count + 1, 0);
            batch.extend(self.unnoted.iter_mut().filter_map(|(tree, keys)| {
                let KeyRange { start, end } = keys.take()?;
                let change = Change::Put(
                    std::iter::once(&start).chain(&end).map(|key| Field::Bytes(key)).collect(),
                );
                Some(Write {
                    row: note_key(writer, *tree, self.count),
                    change,
                    claim: Premise::Any,
                })
            }));
        }
        opens_tree
    }
}

pub fn note_key(writer: WriterId, tree: TreeId, number: u64) -> RowKey {
    let key = Key::from([writer.0, tree.0, number].map(u64::to_be_bytes).as_flattened());
    RowKey { tree: TreeId::SPILLS, key }
}

pub fn noted_writer(key: &[u8]) -> Option<WriterId> {
    key.first_chunk().map(|it| WriterId(u64::from_be_bytes(*it)))
}

/// The tree that a key of [`TreeId::SPILLS`] is about.
pub fn noted_tree(key: &[u8]) -> Option<TreeId> {
    Some(TreeId(u64::from_be_bytes(key.get(8..16)?.try_into().ok()?)))
}

/// Gives every large transaction that has failed its outcome, and reads the pages of all that have ended, so that their
/// owners resolve them and the stores get their space back. Says how many it has found.
///
/// Any node may call this at any time, unless it is a standby's. It costs one small read when there is nothing to do.
pub async fn clean_up_after_writers(engine: &Rc<dyn Engine>) -> Result<usize> {
    let (mut rest, mut ended) = (Some(KeyRange::default()), Vec::new());
    while let Some(range) = rest {
        let notes;
        (notes, rest) = scan(engine, TreeId::SPILLS, range).await?;
        let mut writers = Vec::from_iter(notes.iter().filter_map(|(key, _)| noted_writer(key)));
        writers.dedup();
        for writer in writers {
            if ended.last() != Some(&writer) && conclude(engine, writer).await? {
                ended.push(writer);
            }
        }
    }
    for &writer in &ended {
        visit_pages(engine, writer).await?;
    }
    Ok(ended.len())
}

/// Returns whether the writer has an outcome now.
async fn conclude(engine: &Rc<dyn Engine>, writer: WriterId) -> Result<bool> {
    let (errand, row) = (begin(engine)?, writer.outcome_key());
    let Some(found) = errand.view().lock(&row, LockMode::NoKeyUpdate, WaitPolicy::Skip).await?
    else {
        return Ok(false);
    };
    if found.row.is_none() {
        let change = Change::Put(Undone::everything().encode());
        commit(&errand, vec![Write { row, change, claim: Premise::Held }]).await?;
    }
    Ok(true)
}

async fn visit_pages(engine: &Rc<dyn Engine>, writer: WriterId) -> Result<()> {
    let (keeper, prefix) =
        (begin(engine)?, RowKey { tree: TreeId::SPILLS, ..writer.outcome_key() });
    // This lock keeps other visitors away.
    if keeper.view().lock(&prefix, LockMode::NoKeyUpdate, WaitPolicy::Skip).await?.is_none() {
        return Ok(());
    }
    let (mut rest, mut ranges, mut deletions) =
        (Some(KeyRange::with_prefix(prefix.key)), Vec::new(), Vec::new());
    while let Some(range) = rest {
        let notes;
        (notes, rest) = scan(engine, TreeId::SPILLS, range).await?;
        for (key, note) in notes.iter() {
            let mut edges = Fields::of(note).filter_map(|it| {
                if let Field::Bytes(key) = it { Some(Key::from(key)) } else { None }
            });
            let range = KeyRange { start: edges.next().unwrap_or_default(), end: edges.next() };
            ranges.extend(noted_tree(key).zip(Some(range)));
            let row = RowKey { tree: TreeId::SPILLS, key: key.into() };
            deletions.push(Write { row, change: Change::Delete, claim: Premise::Any });
        }
    }
    for (tree, range) in merged(ranges) {
        let mut rest = Some(range);
        while let Some(range) = rest {
            rest = match scan(engine, tree, range).await {
                Err(EngineError::TreeDropped) => None,
                scanned => scanned?.1,
            };
        }
    }
    commit(&keeper, deletions).await
}

fn merged(mut ranges: Vec<(TreeId, KeyRange)>) -> Vec<(TreeId, KeyRange)> {
    ranges.sort_unstable_by(|one, other| (one.0, &one.1.start).cmp(&(other.0, &other.1.start)));
    ranges.dedup_by(|(tree, next), (kept_tree, kept)| {
        let overlaps = tree == kept_tree && kept.ends_after(&next.start);
        if overlaps {
            kept.end = kept.end.take().max(next.end.take());
        }
        overlaps
    });
    ranges
}

fn begin(engine: &Rc<dyn Engine>) -> Result<Transaction> {
    Transaction::begin(engine.clone(), Isolation::ReadCommitted)
}

/// These writes change no row's meaning, so no client is left in doubt by them.
async fn commit(errand: &Transaction, writes: Vec<Write>) -> Result<()> {
    match errand.request_raw(Request::Commit(Commit { writes, ..Commit::default() })).await {
        Ok(Reply::Committed) => Ok(()),
        Ok(_) | Err(EngineError::OutcomeUnknown(_)) => Err(EngineError::Recovery),
        Err(error) => Err(error),
    }
}

/// The first rows of a range as they are now, and the rest of it. No snapshot is held for longer.
pub(in crate::transaction) async fn scan(
    engine: &Rc<dyn Engine>,
    tree: TreeId,
    range: KeyRange,
) -> Result<(RowBatch, Option<KeyRange>)> {
    let errand = begin(engine)?;
    let scan = Scan::plain(tree, range, errand.take_snapshot().await?, ROWS_PER_SCAN);
    match errand.request_raw(Request::Scan(scan)).await? {
        Reply::Scanned { rows, rest } => Ok((rows, rest.filter(|rest| !rest.is_empty()))),
        reply => unreachable!("{reply:?} to a scan"),
    }
}
