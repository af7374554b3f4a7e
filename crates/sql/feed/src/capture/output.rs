//! Writing the stream.
//!
//! A step's chunks may take several commits. Only the last lists them, and moves the feed's state on, so a reader sees all of
//! a step or none. The first lists any new tree as empty, so that a failure leaks none.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry::Vacant;
use std::ops::Range;

use rustc_hash::FxHashMap;
use tidepool_base::{Change, Field, Row, Timestamp, TreeId};
use tidepool_catalog::{FeedRow, FeedState};
use tidepool_txn::intent::{Intent, Step, Undone, WriterId};
use tidepool_txn::{EventBlock, RowKey};
use tidepool_types::Result;

use super::{Cluster, LoggedChange, MOST_UNSTORED_BYTES, Parcel};
use crate::Lsn;
use crate::record::{Begin, Bytes, Chunk, Entry, LEAST_WIDTH, Record, append, compress, damaged};
use crate::segments::{Segment, Spill};

const CHUNK_BYTES: usize = 256 << 10;
/// A reader has a chunk of every run in memory.
const SPILLED_CHUNK_BYTES: usize = 64 << 10;
/// Of positions. The stores remember every tree that was dropped, so segments are not to be small.
const SEGMENT_WIDTH: u64 = 256 << 20;
/// Parcels go one by one, and each takes four round trips.
const PARCEL_BYTES: usize = 4 << 20;

pub(super) struct Output {
    pub state: FeedState,
    position: Lsn,
    /// From the last transaction's beginning to its commit.
    transaction: Range<Lsn>,
    /// The last, with the chunks that are stored. Its end is where the stored state has it.
    segment: Option<Segment>,
    spills: BTreeMap<WriterId, Spill>,
    chunk: OpenChunk,
    unstored_bytes: usize,
    bytes_sent_ahead: usize,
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
    /// The descriptions of its tables, and the number of each.
    tables: Vec<u8>,
    numbers: FxHashMap<Vec<u8>, u32>,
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
            transaction: Range::default(),
            segment: segments.pop().filter(|last| is_current(last.start)),
            spills: open.map(|it| (it.writer, it)).collect(),
            state,
            chunk: OpenChunk::default(),
            unstored_bytes: 0,
            bytes_sent_ahead: 0,
            chunks: Vec::new(),
            announcements: Vec::new(),
            spilled_chunks: Vec::new(),
            conclusions: BTreeMap::new(),
        }
    }

    pub fn unstored_bytes(&self) -> usize {
        self.unstored_bytes
    }

    pub fn add_transaction(
        &mut self,
        timestamp: Timestamp,
        time: i64,
        records: Vec<Record<'_, &[u8]>>,
    ) {
        if records.is_empty() {
            return;
        }
        self.begin(timestamp, time, records.iter().map(Record::width).sum());
        records.into_iter().chain([Record::Commit]).for_each(|record| self.add(record));
    }

    /// Records of just this width must follow, and then [`Record::Commit`].
    pub fn begin(&mut self, timestamp: Timestamp, time: i64, width: u64) {
        let width = LEAST_WIDTH + width;
        self.transaction = self.position..Lsn(self.position.0 + width);
        self.add(Record::Begin(Begin { timestamp, time, width }));
    }

    pub fn add(&mut self, record: Record<'_, &[u8]>) {
        assert_eq!(matches!(record, Record::Commit), self.position == self.transaction.end);
        let OpenChunk { start, restart, tables, numbers, records } = &mut self.chunk;
        if records.is_empty() {
            (*start, *restart) = (self.position, self.transaction.start);
        }
        self.position.0 += record.width();
        let number = |table: &[u8]| {
            numbers.get(table).copied().unwrap_or_else(|| {
                append(&Bytes(table), tables);
                numbers.insert(table.to_vec(), numbers.len() as u32);
                numbers.len() as u32 - 1
            })
        };
        append(&record.map_tables(number), records);
        if records.len() + tables.len() >= CHUNK_BYTES {
            self.close_chunk();
        }
    }

    fn close_chunk(&mut self) {
        let OpenChunk { start, restart, ref mut tables, ref mut numbers, ref mut records } =
            self.chunk;
        if !records.is_empty() {
            let mut contents = Vec::with_capacity(records.len() + 1024);
            append(&numbers.len(), &mut contents);
            contents.append(tables);
            contents.append(records);
            let row = Chunk { start, restart, compressed: &compress(&contents) }.to_row();
            self.unstored_bytes += row.len();
            self.chunks.push(row);
            numbers.clear();
        }
    }

    fn open_spill(&mut self, cluster: &impl Cluster, writer: WriterId) -> Result<()> {
        if let Vacant(place) = self.spills.entry(writer) {
            let (tree, since) = (cluster.new_tree()?, self.position);
            let blank =
                Spill { tree, writer, since, until: None, parts: BTreeMap::new(), stored_bytes: 0 };
            self.announcements.push((blank.key(), Change::Put(blank.to_row())));
            place.insert(blank);
        }
        Ok(())
    }

    /// Keeps a block of spilled events, as it was logged.
    pub fn add_block(
        &mut self,
        cluster: &impl Cluster,
        writer: WriterId,
        first: Step,
        block: &Row,
    ) -> Result<()> {
        self.open_spill(cluster, writer)?;
        let spill = self.spills.get_mut(&writer).expect("it was just made");
        let length = EventBlock::from_row(block).ok_or_else(damaged)?.event_bytes;
        spill.parts.entry(TreeId::EVENTS).or_default().bytes += length as u64;
        spill.stored_bytes += block.len() as u64;
        self.unstored_bytes += block.len();
        let key = RowKey { tree: spill.tree, key: Spill::block_key(first) };
        self.spilled_chunks.push((key, Change::Put(block.clone())));
        self.conclusions.insert(spill.key(), Change::Put(spill.to_row()));
        Ok(())
    }

    /// Keeps intents of a transaction that has recorded no events.
    pub fn add_run(
        &mut self,
        cluster: &impl Cluster,
        writer: WriterId,
        source: TreeId,
        is_unnamed: bool,
        entries: &[Entry<'_>],
    ) -> Result<()> {
        self.open_spill(cluster, writer)?;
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
                self.unstored_bytes += row.len();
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

    /// That of the writer whose outcome this commit has, if any.
    pub fn take_ended_spill(&mut self, commit: &[LoggedChange]) -> Option<(Spill, Undone)> {
        commit.iter().find_map(|(_, row, change)| {
            let (writer, Change::Put(undone)) = (WriterId::of_outcome_key(row)?, change) else {
                return None;
            };
            Some((self.spills.remove(&writer)?, Undone::decode(undone)))
        })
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
        (self.unstored_bytes, self.bytes_sent_ahead) = (0, 0);
        let mut changes = self.store_all_but_last_parcel(cluster).await?;
        if self.position.length() > self.state.length {
            let segment = self.segment.as_mut().expect("it has the new chunks");
            segment.end = self.position;
            changes.insert(Segment::key(segment.start), Change::Put(segment.to_row()));
        }
        changes.append(&mut self.conclusions);
        let state = FeedState {
            through: Some(through),
            length: self.position.length(),
            ..self.state.clone()
        };
        self.commit(cluster, state, changes).await
    }

    /// Sends chunks ahead, if there are many. They count as unstored, since no reader sees them before [`Self::store`].
    pub async fn make_room(&mut self, cluster: &impl Cluster) -> Result<()> {
        if self.unstored_bytes - self.bytes_sent_ahead <= MOST_UNSTORED_BYTES {
            return Ok(());
        }
        self.bytes_sent_ahead = self.unstored_bytes;
        let changes = self.store_all_but_last_parcel(cluster).await?;
        self.commit(cluster, self.state.clone(), changes).await
    }

    async fn store_all_but_last_parcel(
        &mut self,
        cluster: &impl Cluster,
    ) -> Result<BTreeMap<RowKey, Change>> {
        let mut chunks = std::mem::take(&mut self.spilled_chunks);
        if !self.chunks.is_empty() {
            let mut segment = self.growing_segment(cluster)?;
            for row in self.chunks.drain(..) {
                segment.stored_bytes += row.len() as u64;
                chunks.push((segment.chunk_key(segment.chunks), Change::Put(row)));
                segment.chunks += 1;
            }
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
        Ok(changes)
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
        let changes = changes.into_iter().collect();
        cluster.commit(Parcel { state: state.clone(), changes }).await?;
        self.state = state;
        Ok(())
    }
}
