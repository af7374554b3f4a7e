//! The bookings of a row whose transactions have drawn an id under it.
//!
//! Each has a *rank* from the coordinator, which is the order of their ids. They take their turns in that order, so one that turns out
//! to need the row to itself has only earlier ones to wait for. Until its turn, a drawer holds nothing that those could need.
//!
//! | Who comes | Waits for |
//! |---|---|
//! | A drawer that only commits | each earlier one, until that shares the row too |
//! | A drawer that wants the row to itself | each earlier one, until it ends |
//! | Any writer that has no rank | all of them |
//!
//! **Invariant.** No writer without a rank is granted the row while it has a drawer.
//!
//! Only that is needed for the order of ids, since the coordinator refuses a rank that has been overtaken. The rest keeps it from having to.

use serde::{Deserialize, Serialize};
use tidepool_base::TransactionId;
use tidepool_protocol::LockMode;

use crate::bookings::Place;
use crate::message::{Locks, Ticket};
use crate::roster::{Member, Rank, Roster};

/// Those that have yet to tell their ranks stand from here on, in the order of their coming.
const UNTOLD: Rank = 1 << 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Stage {
    /// It may have a rank already.
    Drawing,
    /// It waits for another row, and will draw after that.
    Waiting,
    Ranked,
    Sharing,
}

#[derive(Debug, Serialize, Deserialize)]
struct Drawer {
    transaction: TransactionId,
    grant: Ticket,
    /// Of its booking.
    place: Place,
    stage: Stage,
    /// How many had come when it told its rank. The rest have later ones.
    preceded_by: u64,
}

impl Member for Drawer {
    type Kind = Stage;

    fn kind(&self) -> Stage {
        self.stage
    }

    fn transaction(&self) -> TransactionId {
        self.transaction
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Drawers {
    all: Roster<Drawer, 0>,
    comers: u64,
}

impl Drawers {
    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub fn has(&self, transaction: TransactionId) -> bool {
        self.all.of(transaction).next().is_some()
    }

    pub fn has_rank_of(&self, transaction: TransactionId) -> bool {
        self.all.of(transaction).any(|it| it.stage >= Stage::Ranked)
    }

    /// It has given up any rank that it had.
    pub fn add(&mut self, transaction: TransactionId, grant: Ticket, place: Place) {
        self.release(transaction, Locks::All);
        let drawer = Drawer { transaction, grant, place, stage: Stage::Drawing, preceded_by: 0 };
        self.all.insert(UNTOLD + Rank::from(self.comers), drawer);
        self.comers += 1;
    }

    /// Word of it may come twice, after the drawer has left, or for a rank that it has given up.
    pub fn note_rank(&mut self, transaction: TransactionId, rank: u64) {
        let known = self.all.entries_of(transaction).next().map(|it| it.0);
        if let Some(known) = known.filter(|&it| it >= UNTOLD || it < rank.into()) {
            let (stage, preceded_by) = (Stage::Ranked, self.comers);
            let drawer = Drawer { stage, preceded_by, ..self.all.remove(known) };
            self.all.insert(rank.into(), drawer);
        }
    }

    pub fn set_waiting(&mut self, transaction: TransactionId, is_waiting: bool) {
        let stage = if is_waiting { Stage::Waiting } else { Stage::Drawing };
        self.all.change_own(transaction, |it| it.stage < Stage::Ranked, |it| it.stage = stage);
    }

    pub fn note_sharing(&mut self, transaction: TransactionId) {
        let is_ranked = |it: &Drawer| it.stage == Stage::Ranked;
        self.all.change_own(transaction, is_ranked, |it| it.stage = Stage::Sharing);
    }

    pub fn release(&mut self, transaction: TransactionId, released: Locks) {
        self.all.remove_own(transaction, |it| released.include(it.grant, LockMode::NoKeyUpdate));
    }

    fn ranked(&self, rank: u64) -> Option<&Drawer> {
        let (found, drawer) = self.all.entries_through(rank.into()).next_back()?;
        (found == rank.into()).then_some(drawer)
    }

    pub fn place_of(&self, rank: u64) -> Option<Place> {
        Some(self.ranked(rank)?.place)
    }

    pub fn all(&self) -> impl Iterator<Item = TransactionId> {
        self.all.iter().map(|it| it.transaction)
    }

    /// Those that the turn of this rank must wait for.
    pub fn before(&self, rank: u64, only_shares: bool) -> impl Iterator<Item = TransactionId> {
        let is_earlier = move |it| it == Stage::Ranked || it == Stage::Sharing && !only_shares;
        let preceded_by = self.ranked(rank).map_or(0, |it| it.preceded_by);
        let may_be_earlier = |it| it == Stage::Drawing;
        self.below(rank.into(), is_earlier)
            .chain(self.below(UNTOLD + Rank::from(preceded_by), may_be_earlier))
    }

    fn below(
        &self,
        end: Rank,
        test: impl Fn(Stage) -> bool,
    ) -> impl Iterator<Item = TransactionId> {
        let mut from = 0;
        std::iter::from_fn(move || {
            let (rank, drawer) = self.all.first(from, &test).filter(|it| it.0 < end)?;
            from = rank + 1;
            Some(drawer.transaction)
        })
    }
}
