//! Moving the slots to another site in a switchover, with all of the stream that they have not confirmed.
//!
//! Positions stay as they are. Trees don't, since a site can never again use one that it has dropped.

use std::collections::BTreeMap;
use std::rc::Rc;

use serde::{Deserialize, Serialize};
use tidepool_base::{Change, Key, Row, Timestamp, TreeId};
use tidepool_catalog::{Errand, FEED_ANNOUNCEMENT, FeedKey, FeedRow, FeedState};
use tidepool_txn::{Engine, Premise, RowKey, Write};
use tidepool_types::Result;

use crate::reader::Chunks;
use crate::record::{Bytes, Chunk, Record, Unpacked, append, compress};
use crate::segments::{Segment, Spill, pause, put, read_all, scan};
use crate::{HeldSlot, Lsn, Slot, current_position};

/// The default has no slots.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Luggage {
    state: FeedState,
    slots: Vec<Slot>,
    /// Up to the end of the stream.
    chunks: Vec<Row>,
    spills: Vec<(Spill, Vec<(Key, Row)>)>,
    /// Rows of the feed's tree that need no change.
    others: Vec<(Key, Row)>,
}

/// Puts the unpackings at one site in order, so that a repeated or late one does nothing.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd, Serialize, Deserialize)]
pub struct Arrival {
    /// How far the site has the commits of both.
    pub through: Timestamp,
    pub step: u8,
}

impl FeedRow for Arrival {}

/// What is to be packed, as of one snapshot.
struct Contents {
    errand: Errand,
    snapshot: Timestamp,
    state: FeedState,
    slots: Vec<Slot>,
    spills: Vec<Spill>,
}

impl Contents {
    /// With every commit that has been acknowledged.
    async fn list(engine: &Rc<dyn Engine>) -> Result<Contents> {
        current_position(engine).await?;
        let errand = Errand::begin(engine)?;
        let snapshot = errand.snapshot().await?;
        let state = FeedState::decode(errand.read(FeedState::key(), Some(snapshot)).await?)?;
        let mut slots: Vec<Slot> = read_all(&errand, FeedKey::Slot, snapshot).await?;
        slots.retain(|slot| !slot.ends_with_user());
        let mut spills: Vec<Spill> = read_all(&errand, FeedKey::Spill, snapshot).await?;
        let confirmed = hindmost(&slots, &state).map(|slot| slot.confirmed);
        spills.retain(|it| {
            it.since.length() >= state.start
                && confirmed.is_some_and(|confirmed| it.until.is_none_or(|until| until > confirmed))
        });
        Ok(Contents { errand, snapshot, state, slots, spills })
    }
}

fn hindmost<'a>(slots: &'a [Slot], state: &FeedState) -> Option<&'a Slot> {
    slots.iter().filter(|slot| slot.loss(state).is_none()).min_by_key(|slot| slot.confirmed)
}

async fn rows_under(
    errand: &Errand,
    prefix: RowKey,
    snapshot: Timestamp,
) -> Result<Vec<(Key, Row)>> {
    scan(errand, prefix, snapshot, |key, row| Ok((key.into(), row.into()))).await
}

impl Luggage {
    /// About the most bytes that it would take, and the slot that is furthest behind.
    pub async fn weigh(engine: &Rc<dyn Engine>) -> Result<Option<(u64, String)>> {
        let Contents { state, slots, spills, .. } = Contents::list(engine).await?;
        let spilled: u64 =
            spills.iter().filter(|it| it.until.is_none()).map(|it| it.stored_bytes).sum();
        let weight = |slot: &Slot| {
            (state.length - slot.confirmed.length() + spilled, slot.definition.name.clone())
        };
        Ok(hindmost(&slots, &state).map(weight))
    }

    /// For a site that takes no more writes, and whose slots no one can use.
    pub async fn pack(engine: &Rc<dyn Engine>) -> Result<Luggage> {
        let Contents { errand, snapshot, state, slots, spills } = Contents::list(engine).await?;
        let mut luggage = Luggage::default();
        if let Some(slot) = hindmost(&slots, &state) {
            let held = HeldSlot::unlocked(engine, &slot.definition.name)?;
            let mut chunks = Chunks::seek(&held, slot.confirmed).await?;
            while let rows = chunks.fetch(&held).await?
                && !rows.is_empty()
            {
                luggage.chunks.extend(rows);
            }
        }
        for spill in spills {
            let rows =
                rows_under(&errand, RowKey { tree: spill.tree, key: Key::new() }, snapshot).await?;
            luggage.spills.push((spill, rows));
        }
        for kind in [FeedKey::Note, FeedKey::Forks] {
            luggage.others.extend(rows_under(&errand, kind.of(&[]), snapshot).await?);
        }
        Ok(Luggage { state, slots, ..luggage })
    }

    /// Takes the place of all the cluster's slots, unless a later arrival has. Returns once the capture runs.
    pub async fn unpack(self, engine: &Rc<dyn Engine>, arrival: Arrival) -> Result<()> {
        let (errand, key) = (Errand::begin(engine)?, FeedKey::Arrival.of(&[]));
        let old = FeedState::decode(errand.lock(FeedState::key()).await?)?;
        let last =
            errand.lock(key.clone()).await?.map(|row| Arrival::from_row(&row)).transpose()?;
        if last < Some(arrival) {
            let mut changes = discard_all(engine, &errand).await?;
            let state = FeedState {
                revision: old.revision + 1,
                through: None,
                ..self.add_rows(engine, &mut changes, &old)?
            };
            let others =
                changes.into_iter().map(|(row, change)| Write { row, change, claim: Premise::Any });
            let writes =
                [put(FeedState::key(), &state), put(key, &arrival)].into_iter().chain(others);
            errand.close(FEED_ANNOUNCEMENT, true).await?;
            errand.commit_history(writes.collect()).await?;
        } else {
            drop(errand);
        }
        while FeedState::read(&Errand::begin(engine)?).await?.needs_after() == Some(Timestamp::ZERO)
        {
            pause().await?;
        }
        Ok(())
    }

    /// Returns the state that goes with them.
    fn add_rows(
        self,
        engine: &Rc<dyn Engine>,
        changes: &mut BTreeMap<RowKey, Change>,
        old: &FeedState,
    ) -> Result<FeedState> {
        let Luggage { mut state, slots, chunks, spills, others } = self;
        let mut put = |at, row| _ = changes.insert(at, Change::Put(row));
        let mut trees = BTreeMap::new();
        for (spill, rows) in spills {
            let tree = engine.new_tree()?;
            trees.insert(spill.tree, tree);
            let moved = Spill { tree, ..spill };
            put(moved.key(), moved.to_row());
            rows.into_iter().for_each(|(key, row)| put(RowKey { tree, key }, row));
        }
        if let (Some(first), Some(slot)) = (chunks.first(), hindmost(&slots, &state)) {
            let (start, end) =
                (Chunk::from_row(first)?.start.min(slot.confirmed), Lsn::at(state.length));
            let mut segment =
                Segment { tree: engine.new_tree()?, start, end, chunks: 0, stored_bytes: 0 };
            for chunk in chunks {
                let chunk = if trees.is_empty() { chunk } else { with_trees(&chunk, &trees)? };
                segment.stored_bytes += chunk.len() as u64;
                put(segment.chunk_key(segment.chunks), chunk);
                segment.chunks += 1;
            }
            put(Segment::key(start), segment.to_row());
        }
        others.into_iter().for_each(|(key, row)| put(RowKey { tree: TreeId::FEED, key }, row));
        if slots.is_empty() {
            state = old.clone();
        }
        state.scopes = Slot::scopes(&slots, &state);
        for slot in slots {
            put(
                Slot::key(&slot.definition.name),
                Slot { process_id: None, sender: None, ..slot }.to_row(),
            );
        }
        Ok(state)
    }
}

/// Drops the stream's trees, and returns the deletions of all rows that luggage can have.
async fn discard_all(engine: &Rc<dyn Engine>, errand: &Errand) -> Result<BTreeMap<RowKey, Change>> {
    let (snapshot, mut changes) = (errand.snapshot().await?, BTreeMap::new());
    let segments: Vec<Segment> = read_all(errand, FeedKey::Segment, snapshot).await?;
    let spills: Vec<Spill> = read_all(errand, FeedKey::Spill, snapshot).await?;
    segments
        .iter()
        .map(|it| it.tree)
        .chain(spills.iter().map(|it| it.tree))
        .for_each(|tree| engine.drop_tree(tree));
    for kind in [FeedKey::Slot, FeedKey::Segment, FeedKey::Spill, FeedKey::Note, FeedKey::Forks] {
        let rows = rows_under(errand, kind.of(&[]), snapshot).await?.into_iter();
        changes.extend(rows.map(|(key, _)| (RowKey { tree: TreeId::FEED, key }, Change::Delete)));
    }
    Ok(changes)
}

/// A chunk whose records name the spills' new trees.
fn with_trees(row: &Row, trees: &BTreeMap<TreeId, TreeId>) -> Result<Row> {
    let chunk = Chunk::from_row(row)?;
    let (mut old, mut new) = (Unpacked::new(chunk.compressed)?, Vec::new());
    let tables: usize = old.take()?;
    append(&tables, &mut new);
    for _ in 0..tables {
        append(&old.take::<Bytes<'_>>()?, &mut new);
    }
    while !old.is_used_up() {
        let mut record: Record<'_> = old.take()?;
        let tree = match &mut record {
            Record::Recording { tree, .. } => Some(tree),
            Record::Spilled(_, spilled) => Some(&mut spilled.tree),
            _ => None,
        };
        tree.into_iter().for_each(|tree| *tree = *trees.get(tree).unwrap_or(tree));
        append(&record, &mut new);
    }
    Ok(Chunk { compressed: &compress(&new), ..chunk }.to_row())
}
