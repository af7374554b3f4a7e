//! Writing the stream.
//!
//! A step's chunks may take several commits. Only the last lists them, and moves the feed's state on, so a reader sees all of
//! a step or none. The first lists any new tree as empty, so that a failure leaks none.

use std::collections::BTreeMap;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use tidepool_base::{Change, Field, Row, Timestamp, TreeId};
use tidepool_catalog::{FeedRow, FeedState};
use tidepool_txn::intent::{Intent, WriterId};
use tidepool_txn::{EngineError, RowKey};
use tidepool_types::Result;

use super::tables::Followed;
use super::{Cluster, Parcel};
use crate::Lsn;
use crate::record::{Begin, Bytes, Chunk, Entry, LEAST_WIDTH, Record, append, compress};
use crate::segments::{Segment, Spill};

const CHUNK_BYTES: usize = 256 << 10;
/// A reader has a chunk of every run in memory.
const SPILLED_CHUNK_BYTES: usize = 64 << 10;
/// Of positions. The stores remember every tree that was dropped, so segments are not to be small.
const SEGMENT_WIDTH: u64 = 256 << 20;
const PARCEL_BYTES: usize = 1 << 20;

pub(super) struct Output {
    pub state: FeedState,
    position: Lsn,
    /// The last, as it is stored.
    segment: Option<Segment>,
    spills: BTreeMap<WriterId, Spill>,
    chunk: OpenChunk,
    /// These four are not stored yet.
    chunks: Vec<Row>,
    announcements: Vec<(RowKey, Change)>,
    spilled_chunks: Vec<(RowKey, Change)>,
    conclusions: BTreeMap<RowKey, Change>,
}

#[derive(Default)]
struct OpenChunk {
    start: Lsn,
    restart: Lsn,
    tables: Vec<Arc<Followed>>,
    /// By the address of one of `tables`.
    numbers: FxHashMap<usize, u32>,
    records: Vec<u8>,
}

fn size_bytes(change: &Change) -> usize {
    if let Change::Put(row) = change { row.len() } else { 0 }
}

impl Output {
    pub fn new(state: FeedState, mut segments: Vec<Segment>, spills: Vec<Spill>) -> Output {
        let is_current = |position: Lsn| position.length() >= state.start;
        let open = spills.into_iter().filter(|it| is_current(it.since) && it.until.is_none());
        Output {
            position: Lsn::at(state.length),
            segment: segments.pop().filter(|last| is_current(last.start)),
            spills: open.map(|it| (it.writer, it)).collect(),
            state,
            chunk: OpenChunk::default(),
            chunks: Vec::new(),
            announcements: Vec::new(),
            spilled_chunks: Vec::new(),
            conclusions: BTreeMap::new(),
        }
    }

    pub fn unstored_bytes(&self) -> usize {
        let spilled = self.spilled_chunks.iter().map(|it| size_bytes(&it.1));
        self.chunks.iter().map(|row| row.len()).chain(spilled).sum()
    }

    pub fn add_transaction(
        &mut self,
        timestamp: Timestamp,
        time: i64,
        records: Vec<Record<'_, &Arc<Followed>>>,
    ) {
        if records.is_empty() {
            return;
        }
        let (began, width) =
            (self.position, LEAST_WIDTH + records.iter().map(Record::width).sum::<u64>());
        let begin = Record::Begin(Begin { timestamp, time, width });
        for record in [begin].into_iter().chain(records).chain([Record::Commit]) {
            let OpenChunk { start, restart, tables, numbers, records } = &mut self.chunk;
            if records.is_empty() {
                (*start, *restart) = (self.position, began);
            }
            self.position.0 += record.width();
            let number = |table: &Arc<Followed>| {
                *numbers.entry(Arc::as_ptr(table).addr()).or_insert_with(|| {
                    tables.push(table.clone());
                    tables.len() as u32 - 1
                })
            };
            append(&record.map_tables(number), records);
            if records.len() >= CHUNK_BYTES {
                self.close_chunk();
            }
        }
    }

    fn close_chunk(&mut self) {
        let OpenChunk { start, restart, ref mut tables, ref mut numbers, ref mut records } =
            self.chunk;
        if !records.is_empty() {
            let mut contents = Vec::with_capacity(records.len() + 1024);
            append(&Vec::from_iter(tables.iter().map(|it| Bytes(it.description()))), &mut contents);
            contents.append(records);
            self.chunks.push(Chunk { start, restart, compressed: &compress(&contents) }.to_row());
            tables.clear();
            numbers.clear();
        }
    }

    pub fn add_run(
        &mut self,
        cluster: &impl Cluster,
        writer: WriterId,
        source: TreeId,
        is_unnamed: bool,
        entries: &[Entry<'_>],
    ) -> Result<()> {
        if !self.spills.contains_key(&writer) {
            let (tree, since) = (cluster.new_tree()?, self.position);
            let blank =
                Spill { tree, writer, since, until: None, parts: BTreeMap::new(), stored_bytes: 0 };
            self.announcements.push((blank.key(), Change::Put(blank.to_row())));
            self.spills.insert(writer, blank);
        }
        let spill = self.spills.get_mut(&writer).expect("it was just made");
        let (part, mut contents, mut number) =
            (spill.parts.entry(source).or_default(), Vec::new(), 0);
        for (count, entry) in (1..).zip(entries) {
            append(entry, &mut contents);
            let deletes = |intent: Intent<'_>| {
                entry.old.is_some() && intent.versions.iter().any(|it| it.1.is_none())
            };
            part.has_removals = part.has_removals
                || entry.intent.and_then(|it| Intent::decode(it.0)).is_none_or(deletes);
            let is_last = count == entries.len();
            if is_last || contents.len() >= SPILLED_CHUNK_BYTES {
                let row = Row::from_iter([
                    Field::Integer(is_last.into()),
                    Field::Bytes(&compress(&contents)),
                ]);
                spill.stored_bytes += row.len() as u64;
                self.spilled_chunks.push((
                    Spill::chunk_key(spill.tree, source, part.runs, number),
                    Change::Put(row),
                ));
                (part.bytes, number) = (part.bytes + contents.len() as u64, number + 1);
                contents.clear();
            }
        }
        (part.runs, part.entries) = (part.runs + 1, part.entries + entries.len() as u64);
        part.was_unnamed |= is_unnamed;
        self.conclusions.insert(spill.key(), Change::Put(spill.to_row()));
        Ok(())
    }

    pub fn take_spill(&mut self, writer: WriterId) -> Option<Spill> {
        self.spills.remove(&writer)
    }

    /// It may go once every slot has come this far, or at once if no record refers to it.
    pub fn finish_spill(&mut self, spill: Spill, is_used: bool) {
        let until = if is_used { self.position } else { Lsn::default() };
        let finished = Spill { until: Some(until), ..spill };
        self.conclusions.insert(finished.key(), Change::Put(finished.to_row()));
    }

    pub fn delete(&mut self, row: RowKey) {
        self.conclusions.insert(row, Change::Delete);
    }

    /// Stores all that has been added, which is every commit through this one.
    pub async fn store(&mut self, cluster: &impl Cluster, through: Timestamp) -> Result<()> {
        self.close_chunk();
        let mut chunks = std::mem::take(&mut self.spilled_chunks);
        if !self.chunks.is_empty() {
            let mut segment = self.growing_segment(cluster)?;
            for row in self.chunks.drain(..) {
                segment.stored_bytes += row.len() as u64;
                chunks.push((segment.chunk_key(segment.chunks), Change::Put(row)));
                segment.chunks += 1;
            }
            segment.end = self.position;
            self.conclusions.insert(Segment::key(segment.start), Change::Put(segment.to_row()));
            self.segment = Some(segment);
        }
        let (mut changes, mut bytes) = (BTreeMap::from_iter(self.announcements.drain(..)), 0);
        for (row, chunk) in chunks {
            if bytes >= PARCEL_BYTES {
                self.commit(cluster, self.state.clone(), std::mem::take(&mut changes)).await?;
                bytes = 0;
            }
            bytes += size_bytes(&chunk);
            changes.insert(row, chunk);
        }
        changes.append(&mut self.conclusions);
        let state = FeedState {
            through: Some(through),
            length: self.position.length(),
            ..self.state.clone()
        };
        self.commit(cluster, state, changes).await
    }

    fn growing_segment(&mut self, cluster: &impl Cluster) -> Result<Segment> {
        if let Some(last) = self.segment.filter(|last| last.end.0 - last.start.0 < SEGMENT_WIDTH) {
            return Ok(last);
        }
        let start = Lsn::at(self.state.length);
        let blank =
            Segment { tree: cluster.new_tree()?, start, end: start, chunks: 0, stored_bytes: 0 };
        self.announcements.push((Segment::key(start), Change::Put(blank.to_row())));
        Ok(blank)
    }

    async fn commit(
        &mut self,
        cluster: &impl Cluster,
        mut state: FeedState,
        changes: BTreeMap<RowKey, Change>,
    ) -> Result<()> {
        state.revision += 1;
        if !cluster
            .commit(Parcel { state: state.clone(), changes: changes.into_iter().collect() })
            .await?
        {
            return Err(EngineError::ConcurrentUpdate.into());
        }
        self.state = state;
        Ok(())
    }
}
