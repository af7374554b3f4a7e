//! Transaction ids, and snapshots of which of them have ended.
//!
//! An outbox reads `WHERE id < pg_snapshot_xmin(pg_current_snapshot())`, and trusts that no row with
//! a lower id can appear later. The engine orders commits by timestamps and has no list of running
//! transactions. So those that ask for an id, and only those, keep one in a tree:
//!
//! - An id comes from an ordered sequence. Its transaction locks the id's *mark*, and writes the
//!   mark in its own commit. So a statement sees the mark exactly if it sees the transaction's rows.
//! - An id with no mark and no lock belongs to a transaction that has rolled back, or that is about
//!   to take the lock. A *sweep* writes its mark, and the latter then finds that and draws another.
//! - The *floor* is the id below which all have ended. A sweep raises it and deletes their marks.
//! - A restored or promoted cluster *skips* all the ids that its source may have given since. They count as rolled back.

use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use tidepool_base::{Change, Field, Key, KeyRange, Row, Timestamp};
use tidepool_txn::{
    Engine, EngineError, LockMode, Premise, RowKey, Source, Transaction, View, WaitPolicy, Write,
};
use tidepool_types::{Result, Snapshot};

use crate::outcomes::{forget_old, runs_of};
use crate::sequence::{self, Counter};
use crate::stored::TRANSACTION_NUMBERS;
use crate::{CatalogSession, Errand, Sequence, SequencePosition};

/// The sequence's own keys come before these.
const FLOOR: u8 = 8;
const MARKS: u8 = 9;
/// Whoever draws a multiple of this sweeps, so that marks don't pile up if no one takes snapshots.
const IDS_PER_SWEEP: u64 = 256;
const MOST_SWEPT: usize = 4096;
/// More than any cluster gives. So a skip that goes by the clock also passes the ids of other copies of the same source.
const IDS_PER_SECOND: u64 = 1 << 20;
/// For a clock that is behind.
const LEAST_SKIP: u64 = 1 << 36;
/// So that a stray file in a repository can't use the ids up.
const MOST_TAKEOVERS: u64 = 1 << 16;

pub(crate) struct Floor {
    pub id: u64,
    /// The first id whose outcome is known (`outcomes.rs`). A floor that an earlier release stored has none.
    pub known_from: Option<u64>,
    /// In order. They have neither marks nor runs.
    pub skips: Vec<Range<u64>>,
}

impl Floor {
    pub fn at(id: u64) -> Floor {
        Floor { id, known_from: None, skips: Vec::new() }
    }

    pub fn of(row: &Row) -> Option<Floor> {
        let mut ids = row.fields().filter_map(as_id);
        let (id, known_from) = (ids.next()?, ids.next());
        let skips = std::iter::from_fn(|| Some(ids.next()?..ids.next()?)).collect();
        Some(Floor { id, known_from, skips })
    }

    fn write(self) -> Write {
        let skips = self.skips.into_iter().flat_map(|skip| [skip.start, skip.end]);
        let ids = [self.id].into_iter().chain(self.known_from).chain(skips);
        held(floor_key(), Change::Put(ids.map(|id| Field::Integer(id as i64)).collect()))
    }

    /// All from the floor on that were not skipped.
    fn upward(&self) -> impl Iterator<Item = u64> {
        let pass = |id, skip: &Range<u64>| if skip.contains(&id) { skip.end } else { id };
        let from = move |id| self.skips.iter().fold(id, pass);
        std::iter::successors(Some(from(self.id)), move |id| Some(from(id + 1)))
    }

    /// The id that lies so far below the floor, if skipped ones don't count.
    pub fn below(&self, count: u64) -> u64 {
        let passed = self.skips.iter().rev().filter(|skip| skip.end <= self.id);
        passed.fold(self.id.saturating_sub(count), |id, skip| match id < skip.end {
            true => id.saturating_sub(skip.end - skip.start),
            false => id,
        })
    }
}

/// The rows that [`skip_transaction_ids`] needs.
pub fn keys_of_transaction_ids() -> [RowKey; 2] {
    [sequence::row_key(&ids()), floor_key()]
}

/// The changes by which a copy gives no id that its source gave after it was made. `clock` counts from 1970.
/// The source may have made a skip of its own in each of its `takeovers`.
pub fn skip_transaction_ids(
    [counter, floor]: [Option<Row>; 2],
    clock: Duration,
    takeovers: u64,
) -> Result<[(RowKey, Change); 2]> {
    let mut counter = Counter::decode(&ids(), counter)?;
    let start = counter.position.last_value as u64 + u64::from(counter.position.is_called);
    // The low half of an id is an `xid`, of which the first three are special.
    let least = (start + LEAST_SKIP).max(clock.as_secs() * IDS_PER_SECOND);
    let end = (least + takeovers.min(MOST_TAKEOVERS) * LEAST_SKIP) | 3;
    counter.position = SequencePosition { last_value: end as i64, is_called: false };
    let mut floor = floor.as_ref().and_then(Floor::of).unwrap_or(Floor::at(start));
    floor.known_from.get_or_insert(start);
    floor.skips.push(start..end);
    let [counter_key, floor_key] = keys_of_transaction_ids();
    Ok([(counter_key, counter.change()), (floor_key, floor.write().change)])
}

pub(crate) fn ids() -> Sequence {
    Sequence::counter(TRANSACTION_NUMBERS, i64::MAX)
}

pub(crate) fn floor_key() -> RowKey {
    RowKey { tree: TRANSACTION_NUMBERS, key: Key::from(&[FLOOR][..]) }
}

pub(crate) fn mark_key(id: u64) -> RowKey {
    key_of(MARKS, id)
}

pub(crate) fn key_of(kind: u8, id: u64) -> RowKey {
    RowKey {
        tree: TRANSACTION_NUMBERS,
        key: Key::from(&[&[kind][..], &id.to_be_bytes()].concat()[..]),
    }
}

pub(crate) fn row_of(id: u64) -> Row {
    Row::from_iter([Field::Integer(id as i64)])
}

pub(crate) fn id_in(row: &Row) -> Option<u64> {
    as_id(row.fields().next()?)
}

fn as_id(field: Field) -> Option<u64> {
    if let Field::Integer(id) = field { Some(id as u64) } else { None }
}

impl CatalogSession {
    /// `pg_current_xact_id()`. A transaction that asks later gets a higher id, on whichever node.
    pub async fn transaction_id(&self, transaction: &Transaction) -> Result<u64> {
        if let Some(id) = self.id.get() {
            return Ok(id);
        }
        transaction.observe(Source::Anything).await?;
        let (ids, engine) = (ids(), &self.cache.engine);
        loop {
            let id = self.draw_unremembered(transaction, &ids).await? as u64;
            if claim(transaction, id).await? {
                transaction.keep_lock(&mark_key(id));
                self.id.set(Some(id));
                if id.is_multiple_of(IDS_PER_SWEEP) {
                    transaction.wait_for(sweep(engine)).await??;
                }
                return Ok(id);
            }
            // A sweep must be able to delete the mark.
            transaction.unlock(&mark_key(id)).await?;
        }
    }

    /// As in PostgreSQL, a transaction that has written has an id.
    pub async fn assigned_transaction_id(&self, transaction: &Transaction) -> Result<Option<u64>> {
        match self.id.get().is_some() || transaction.written_bytes() > 0 {
            true => self.transaction_id(transaction).await.map(Some),
            false => Ok(None),
        }
    }

    /// Adds the mark to the commit.
    pub(crate) fn mark_ended(&self, transaction: &Transaction) -> Result<()> {
        let Some(id) = self.id.take() else { return Ok(()) };
        Ok(transaction.put(&mark_key(id), row_of(id))?)
    }

    /// `pg_current_snapshot()`, for the current statement. What a sweep finds depends on when it
    /// looks, so this is worked out only once for each snapshot.
    pub async fn current_snapshot(&self, transaction: &Transaction) -> Result<Snapshot> {
        let view = transaction.current_view();
        let known = view.memo().as_ref().and_then(|it| it.downcast_ref::<Snapshot>()).cloned();
        let mut snapshot = match known {
            Some(known) => known,
            None => {
                let found = ended_at(&view).await?;
                *view.memo() = Some(Rc::new(found.clone()));
                found
            }
        };
        snapshot.running.retain(|id| Some(*id) != self.id.get());
        Ok(snapshot)
    }
}

async fn ended_at(view: &View) -> Result<Snapshot> {
    view.transaction().observe(Source::Outside).await?;
    let (transaction, engine) = (view.transaction(), view.transaction().engine());
    let (floor, ended) = read_marks(&Errand::begin(engine)?, view.snapshot().await?).await?;
    let next = ended.last().map_or(floor.id, |last| last + 1);
    let mut running = gaps(&floor, &ended);
    if !running.is_empty() {
        // Those that rolled back wrote nothing, so they have ended for any snapshot.
        let failed = transaction.wait_for(sweep(engine)).await??;
        running.retain(|id| failed.binary_search(id).is_err());
    }
    Ok(Snapshot { oldest: running.first().copied().unwrap_or(next), next, running })
}

/// Locks an id's mark. Returns false if a sweep has taken the id for one that had ended.
async fn claim(transaction: &Transaction, id: u64) -> Result<bool> {
    if transaction.lock_newest(&mark_key(id), LockMode::Update).await?.row.is_some() {
        return Ok(false);
    }
    let errand = Errand::begin(transaction.engine())?;
    let mut floor = errand.read(floor_key(), None).await?.as_ref().and_then(Floor::of);
    if floor.as_ref().is_none_or(|floor| floor.known_from.is_none()) {
        floor = errand.lock(floor_key()).await?.as_ref().and_then(Floor::of);
    }
    match floor.unwrap_or(Floor::at(id)) {
        Floor { id: floor, known_from: Some(first), .. } => Ok(floor.max(first) <= id),
        // This is the first id, or one of the first few.
        floor => Ok(floor.id <= id
            && errand.commit(vec![Floor { known_from: Some(id), ..floor }.write()]).await?),
    }
}

pub(crate) fn held(row: RowKey, change: Change) -> Write {
    Write { row, change, claim: Premise::Held }
}

/// The floor, and the ids above it that have marks, in order.
async fn read_marks(errand: &Errand, snapshot: Timestamp) -> Result<(Floor, Vec<u64>)> {
    let floor = errand.read(floor_key(), Some(snapshot)).await?.as_ref().and_then(Floor::of);
    let (mut rest, mut ended) = (Some(KeyRange::with_prefix(Key::from(&[MARKS][..]))), Vec::new());
    while let Some(rows) = errand.scan(TRANSACTION_NUMBERS, &mut rest, snapshot, MOST_SWEPT).await?
    {
        ended.extend(
            rows.iter().filter_map(|(key, _)| key.last_chunk().copied().map(u64::from_be_bytes)),
        );
    }
    Ok((floor.unwrap_or(Floor::at(ids().start as u64)), ended))
}

/// The ids from the floor to the last mark that have none.
fn gaps(floor: &Floor, ended: &[u64]) -> Vec<u64> {
    let last = ended.last().copied().unwrap_or(0);
    floor
        .upward()
        .take_while(|id| *id < last)
        .filter(|id| ended.binary_search(id).is_err())
        .collect()
}

/// Returns the ids that it has found to have rolled back. Does nothing while another sweeps.
async fn sweep(engine: &Rc<dyn Engine>) -> Result<Vec<u64>> {
    let errand = Errand::begin(engine)?;
    let try_lock = async |rows| errand.lock_all(rows, LockMode::Update, WaitPolicy::Skip).await;
    if try_lock(vec![floor_key()]).await?[0].is_none() {
        return Ok(Vec::new());
    }
    let snapshot = errand.snapshot().await?;
    let (floor, ended) = read_marks(&errand, snapshot).await?;
    let mut doubtful = gaps(&floor, &ended);
    doubtful.truncate(MOST_SWEPT);
    let mut failed = Vec::new();
    if !doubtful.is_empty() {
        let locked = try_lock(doubtful.iter().copied().map(mark_key).collect()).await?;
        let is_failed = locked.into_iter().map(|it| it.is_some_and(|it| it.row.is_none()));
        failed.extend(doubtful.into_iter().zip(is_failed).filter(|it| it.1).map(|it| it.0));
    }
    let has_ended = |id: &u64| ended.binary_search(id).is_ok() || failed.binary_search(id).is_ok();
    let mut above = floor.upward().enumerate();
    let (swept, raised) =
        above.find(|(swept, id)| *swept == MOST_SWEPT || !has_ended(id)).expect("ids don't end");
    drop(above);
    let passed = ended.iter().take_while(|id| **id < raised);
    let mut new_floor = Floor { id: raised, ..floor };
    let mut writes = forget_old(&errand, &mut new_floor, snapshot).await?;
    writes.extend([new_floor.write()].into_iter().chain(runs_of(&failed)));
    writes.extend(passed.map(|id| Write {
        row: mark_key(*id),
        change: Change::Delete,
        claim: Premise::Any,
    }));
    writes.extend(
        failed
            .iter()
            .filter(|id| **id >= raised)
            .map(|id| held(mark_key(*id), Change::Put(row_of(*id)))),
    );
    let is_worthwhile = swept > 0 || !failed.is_empty();
    if !is_worthwhile {
        return Ok(Vec::new());
    }
    match errand.commit(writes).await {
        Ok(true) => Ok(failed),
        // Reads go on while the disks are full. The ids count as running until there is room.
        Ok(false) | Err(EngineError::DiskFull) => Ok(Vec::new()),
        Err(error) => Err(error.into()),
    }
}
