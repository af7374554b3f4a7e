//! What a transaction's node knows of each lock that it holds: enough to take it again.

use std::sync::Arc;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use tidepool_base::{Incarnation, Increment, planted};
use tidepool_cache::{Location, Locks, Place};
use tidepool_protocol::{LockMode, Premise, RowKey};

#[derive(Default)]
pub struct HeldRows {
    rows: FxHashMap<RowKey, Held>,
    /// The owners at which someone has waited for one of them.
    awaited_at: SmallVec<[Incarnation; 2]>,
    has_booked: bool,
}

impl HeldRows {
    /// None, in the memory of these.
    pub fn recycle(mut self) -> HeldRows {
        self.clear();
        HeldRows { rows: self.rows, ..HeldRows::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.rows.is_empty()
    }

    pub fn len(&self) -> usize {
        self.rows.len()
    }

    pub fn has(&self, row: &RowKey) -> bool {
        self.rows.contains_key(row)
    }

    pub fn location_of(&self, row: &RowKey) -> Option<Location> {
        Some(self.rows.get(row)?.location)
    }

    pub fn get_mut(&mut self, row: &RowKey) -> Option<&mut Held> {
        self.rows.get_mut(row)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&RowKey, &Held)> {
        self.rows.iter()
    }

    pub fn reserve(&mut self, count: usize) {
        self.rows.reserve(count);
    }

    pub fn add(
        &mut self,
        row: RowKey,
        mode: LockMode,
        premise: Premise,
        location: Location,
    ) -> &mut Held {
        let held = self.rows.entry(row).or_insert(Held::at(location));
        held.add(mode, premise, location);
        held
    }

    pub fn book(
        &mut self,
        row: RowKey,
        increment: Arc<Increment>,
        (place, is_among_drawers): (Place, bool),
        location: Location,
    ) {
        self.has_booked = true;
        let held = self.rows.entry(row).or_insert(Held::at(location));
        held.location = location;
        // After an eviction, others need only fit beside the first of a row.
        held.booking.get_or_insert_with(|| Box::new((increment, place)));
        held.is_among_drawers = is_among_drawers;
    }

    /// Whether it has ever done that.
    pub fn has_booked(&self) -> bool {
        self.has_booked
    }

    /// The rows on which it has yet to take its turn.
    pub fn bookings(&self) -> impl Iterator<Item = (&RowKey, Location)> {
        let rows = self.has_booked.then(|| self.rows.iter()).into_iter().flatten();
        rows.filter(|(_, held)| held.booking.is_some()).map(|(row, held)| (row, held.location))
    }

    pub fn note_drawing(&mut self, row: &RowKey) {
        self.rows.get_mut(row).into_iter().for_each(|held| held.is_drawn_under = true);
    }

    /// See [`tidepool_protocol::Booking::is_among_drawers`].
    pub fn is_among_drawers(&self, row: &RowKey) -> bool {
        self.rows.get(row).is_some_and(|held| held.is_among_drawers && held.booking.is_some())
    }

    pub fn note_among_drawers(&mut self, row: &RowKey) {
        self.rows.get_mut(row).into_iter().for_each(|held| held.is_among_drawers = true);
    }

    /// Whether its rank, if it has one, names the row.
    pub fn is_drawn_under(&self, row: &RowKey) -> bool {
        self.rows.get(row).is_some_and(|held| held.is_drawn_under)
    }

    pub fn forget_booking(&mut self, row: &RowKey) {
        self.rows.get_mut(row).into_iter().for_each(|held| held.booking = None);
    }

    pub fn lacks_turn(&self, row: &RowKey) -> bool {
        self.has_booked && self.rows.get(row).is_some_and(|it| it.open_booking().is_some())
    }

    /// For a key that must be released at the end, and is never taken again.
    pub fn add_claim(&mut self, row: RowKey, location: Location) {
        let held = self.rows.entry(row).or_insert(Held::at(location));
        *held = Held { is_taken: held.is_taken, ..Held::at(location) };
    }

    pub fn remove(&mut self, row: &RowKey) -> Option<Held> {
        self.rows.remove(row)
    }

    /// Forgets the `locks` that are about to be released, and says where they are.
    pub fn give_up(&mut self, row: &RowKey, locks: Locks) -> Option<Location> {
        let Locks::Above(kept) = locks else { return Some(self.remove(row)?.location) };
        let held = self.rows.get_mut(row)?;
        held.weaken(kept);
        Some(held.location)
    }

    pub fn move_to(&mut self, other: &mut HeldRows, row: &RowKey) -> Option<Location> {
        let (row, held) = self.rows.remove_entry(row)?;
        let location = held.location;
        other.rows.insert(row, held);
        Some(location)
    }

    pub fn take_back(&mut self, other: HeldRows) {
        self.rows.extend(other.rows);
    }

    pub fn drain(&mut self) -> impl Iterator<Item = (RowKey, Location)> {
        self.rows.drain().map(|(row, held)| (row, held.location))
    }

    /// For locks that no owner has any more.
    pub fn clear(&mut self) {
        self.rows.clear();
    }

    pub fn has_deferred(&self) -> bool {
        self.rows.values().any(Held::is_deferred)
    }

    pub fn is_awaited_at(&self, owner: Incarnation) -> bool {
        self.awaited_at.contains(&owner)
    }

    /// Says whether that is news.
    pub fn note_awaited_at(&mut self, owner: Incarnation) -> bool {
        let is_news = !self.is_awaited_at(owner);
        self.awaited_at.extend(is_news.then_some(owner));
        is_news
    }
}

/// All of one transaction's grants on one key.
pub struct Held {
    pub location: Location,
    /// It was locked at the head of a queue, where other takers pass it without asking.
    pub is_taken: bool,
    is_drawn_under: bool,
    is_among_drawers: bool,
    /// One bit for each mode.
    modes: u8,

    /// Each is a [`Premise::Allows`].
    reservations: Vec<Premise>,
    booking: Option<Box<(Arc<Increment>, Place)>>,
}

impl Held {
    fn at(location: Location) -> Held {
        Held {
            location,
            is_taken: false,
            is_drawn_under: false,
            is_among_drawers: false,
            modes: 0,
            reservations: Vec::new(),
            booking: None,
        }
    }

    fn add(&mut self, mode: LockMode, premise: Premise, location: Location) {
        self.location = location;
        // That is how a commit owns up to it.
        self.is_taken &= !matches!(premise, Premise::Any);
        match premise {
            reservation @ Premise::Allows { .. } => self.reservations.push(reservation),
            _ => self.modes |= 1 << mode as u8,
        }
    }

    fn is_deferred(&self) -> bool {
        self.reservations.iter().any(|it| matches!(it, Premise::Allows { is_exclusive: false, .. }))
    }

    pub fn is_for_deleting(&self) -> bool {
        self.modes & 1 << LockMode::Delete as u8 != 0
    }

    /// Puts `kept` in the place of the grants that are stronger.
    fn weaken(&mut self, kept: LockMode) {
        if self.grants().any(|(mode, _)| mode > kept) {
            self.modes |= 1 << kept as u8;
        }
        self.modes &= (2 << kept as u8) - 1;
        if !kept.writes() {
            self.reservations.clear();
            self.booking = None;
        }
    }

    /// Unless it has had its turn.
    pub fn open_booking(&self) -> Option<&(Arc<Increment>, Place)> {
        self.booking.as_deref().filter(|_| !self.grants().any(|(mode, _)| mode.writes()))
    }

    pub fn grants(&self) -> impl Iterator<Item = (LockMode, Premise)> {
        let locks = LockMode::ALL.into_iter().filter(|&mode| self.modes & 1 << mode as u8 != 0);
        let reservations = self.reservations.iter().map(|it| (LockMode::NoKeyUpdate, it.clone()));

        let reservations = reservations.filter(|_| !planted!(survivor_forgets_reservations));
        locks.map(|mode| (mode, Premise::Any)).chain(reservations)
    }
}
