//! Noticing a consumer that has changes which the cluster has lost.
//!
//! After `accept-loss` the stream may have gone back, and new commits then take positions that a consumer has passed.
//! So where the stream ended is noted before it grows, for each slot, until that is next streamed from no later position.
//! A consumer that names no position may or may not have passed that, and is told so once.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use serde::{Deserialize, Serialize};
use tidepool_base::Epoch;
use tidepool_catalog::{Errand, FeedKey, FeedRow, FeedState};
use tidepool_txn::Engine;
use tidepool_types::{Result, sql_error};

use crate::segments::{put, read_all};
use crate::slots::of_bookkeeping;
use crate::{HeldSlot, Lsn, Slot};

/// Half of what `accept-loss` makes the epochs leap, since it may count from one that the feed has passed.
const LEAST_LEAP: u32 = 2048;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Forks {
    /// When the last leap was noted.
    noted: Epoch,
    /// By a slot's id.
    ends: BTreeMap<u64, End>,
}

impl FeedRow for Forks {}

/// The slots whose consumers, which named no position, have been told of the leap that was `noted` then.
#[derive(Default, Serialize, Deserialize)]
struct Told {
    noted: Epoch,
    slots: BTreeSet<u64>,
}

impl FeedRow for Told {}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct End {
    /// The furthest that the slot's consumer can have come, unless it has lost changes.
    position: Lsn,
    /// That, or as far as the slot has been advanced since, which shows nothing of what its consumer has.
    skipped_to: Lsn,
}

impl End {
    /// Not once the slot has given out changes from after it.
    fn binds(&self, slot: &Slot) -> bool {
        slot.confirmed <= self.skipped_to
    }
}

/// Notes a leap, if there has been one, before `change` sees the forks.
async fn amend(
    engine: &Rc<dyn Engine>,
    change: impl FnOnce(&mut Forks) -> Result<()>,
) -> Result<()> {
    let (errand, key) = (Errand::begin(engine)?, FeedKey::Forks.of(&[]));
    let row = errand.lock(key.clone()).await?;
    let old = row.map_or(Ok(Forks::default()), |row| Forks::from_row(&row))?;
    let (snapshot, mut forks) = (errand.snapshot().await?, old.clone());
    let state = FeedState::decode(errand.read(FeedState::key(), Some(snapshot)).await?)?;
    let known = state.through.map(|through| through.epoch().max(old.noted));
    if known.is_some_and(|known| snapshot.epoch().0 >= known.0 + LEAST_LEAP) {
        let slots: Vec<Slot> = read_all(&errand, FeedKey::Slot, snapshot).await?;
        let end_of = |slot: &Slot| {
            let earlier = old.ends.get(&slot.id).filter(|end| end.binds(slot));
            let position = Lsn::at(state.length);
            (slot.id, earlier.copied().unwrap_or(End { position, skipped_to: position }))
        };
        forks = Forks { noted: snapshot.epoch(), ends: slots.iter().map(end_of).collect() };
    }
    change(&mut forks)?;
    if forks != old {
        errand.commit_history(vec![put(key, &forks)]).await?;
    }
    Ok(())
}

/// The capture calls it before it adds to the stream.
pub(crate) async fn note_leap(engine: &Rc<dyn Engine>) -> Result<()> {
    amend(engine, |_| Ok(())).await
}

impl HeldSlot {
    /// Comes before the slot is advanced, since a consumer may do that to its own position before it streams.
    pub async fn note_skip(&self, target: Lsn) -> Result<()> {
        let slot = self.read().await?;
        let note = |forks: &mut Forks| {
            if let Some(end) = forks.ends.get_mut(&slot.id).filter(|end| end.binds(&slot)) {
                end.skipped_to = end.skipped_to.max(target);
            }
            Ok(())
        };
        amend(&self.engine, note).await.map_err(of_bookkeeping)
    }

    /// Fails if the position from which a consumer wants to stream is of a part of the stream that was lost.
    pub async fn check_start(&self, start: Lsn) -> Result<()> {
        let (slot, name) = (self.read().await?, self.name());
        if start == Lsn::default() {
            return self.tell_of_loss(&slot).await;
        }
        let check = |forks: &mut Forks| match forks.ends.remove(&slot.id) {
            Some(end) if end.binds(&slot) && end.position < start => Err(sql_error!(
                OBJECT_NOT_IN_PREREQUISITE_STATE,
                "the consumer of replication slot \"{name}\" has changes that the cluster has lost"
            )
            .with_detail(format!(
                "It asks to start at {start}, but the stream ended at {} when a loss was accepted.",
                end.position
            ))
            .with_hint("Drop the slot, and copy the tables again with a new one.")),
            _ => Ok(()),
        };
        amend(&self.engine, check).await.map_err(of_bookkeeping)
    }

    async fn tell_of_loss(&self, slot: &Slot) -> Result<()> {
        let mut untold = None;
        let look = |forks: &mut Forks| {
            untold = forks.ends.get(&slot.id).filter(|end| end.binds(slot)).map(|_| forks.noted);
            Ok(())
        };
        amend(&self.engine, look).await.map_err(of_bookkeeping)?;
        let Some(noted) = untold else { return Ok(()) };
        if !note_telling(&self.engine, slot, noted).await.map_err(of_bookkeeping)? {
            return Ok(());
        }
        Err(sql_error!(
            OBJECT_NOT_IN_PREREQUISITE_STATE,
            "the consumer of replication slot \"{}\" may have changes that the cluster has lost",
            self.name()
        )
        .with_detail("A loss was accepted, and the consumer does not say how far it had come.")
        .with_hint("Drop the slot, and copy the tables again with a new one. To go on all the same, ask again."))
    }
}

/// Says whether it is the first for that slot and leap.
async fn note_telling(engine: &Rc<dyn Engine>, slot: &Slot, noted: Epoch) -> Result<bool> {
    let (errand, key) = (Errand::begin(engine)?, FeedKey::Forks.of(b"told"));
    let stored = errand.lock(key.clone()).await?.map(|row| Told::from_row(&row)).transpose()?;
    let mut told =
        stored.filter(|it| it.noted == noted).unwrap_or(Told { noted, ..Told::default() });
    let is_first = told.slots.insert(slot.id);
    if is_first {
        errand.commit_history(vec![put(key, &told)]).await?;
    }
    Ok(is_first)
}
