//! Lazy increments, which have a place in their row's line and take their turn later.
//!
//! A *booking* is no lock. Before its transaction relies on the row or commits, it *takes its turn*: it asks for an ordinary
//! reservation or lock, which is judged afresh. So nothing that a page holds or a read sees depends on bookings.
//!
//! | Who comes | Waits for |
//! |---|---|
//! | A lazy increment | no booking, if all fit together |
//! | One that takes its turn, or a commit that only adds | the earlier bookings that are *open*: their transactions wait for no lock, and have yet to come for their turns |
//! | One that has had its turn, or shares the row in order to draw | no booking |
//! | One that may be in the way of a booking's turn on another row | the open bookings |
//! | Any other lock | all bookings, as it would for their locks |
//!
//! **Invariant.** No one commits a write of the row past an earlier booking that is open. In a deadlock, a booking loses its place and no one fails.
//!
//! So only the holder of a turn, here or on another row, can break a booking: by deleting the row, overwriting it or taking from it. That booking's turn is then refused.

use serde::{Deserialize, Serialize};
use tidepool_base::{Key, TransactionId, mark, planted};
use tidepool_btree::Leaf;
use tidepool_protocol::{LockMode, Premise};

use crate::escrow::Terms;
use crate::message::{Locks, Outcome, Ticket, Want};
use crate::nomination::Grant;
use crate::outbox::Caller;
use crate::roster::{Member, Rank, Roster};
use crate::row_locks::RowLocks;

/// A waiter tells the search for deadlocks of only the first few bookings in its way.
const MOST_REPORTED: usize = 16;

/// A booking's place in its row's line. It wraps around, and its bytes fit into the padding of a [`Want`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place([u8; 4]);

impl Place {
    fn next(self) -> Place {
        Place(u32::from_le_bytes(self.0).wrapping_add(1).to_le_bytes())
    }

    fn after(self, other: Place) -> i32 {
        i32::from_le_bytes(self.0).wrapping_sub(i32::from_le_bytes(other.0))
    }

    fn is_before(self, other: Place) -> bool {
        self.after(other) < 0
    }
}

/// How a lock stands to its row's bookings.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Turn {
    Ordinary,
    /// Its transaction has added to another row. Whoever has closed a booking here may be waiting for that one.
    Holding,
    /// See [`Premise::Lazy`].
    Lazy {
        may_have_turn: bool,
        /// As for `Holding`. It then fits beside the open bookings, and may break the others.
        is_holding: bool,
    },
    /// After an eviction: the booking that had this place.
    Restore(Place),
    Take,
    Pass,
    /// What the owner makes of `Take`. It waits for the open bookings before its own.
    Booked(Place),
    /// The same, of an increment that shares the row and has no booking. Any other lock gets this from [`RowLocks::reorder`].
    Unbooked(Place),
}

#[derive(Debug, Serialize, Deserialize)]
struct Booking {
    transaction: TransactionId,
    grant: Ticket,
    place: Place,
    is_open: bool,
    /// None once it has a reservation that counts instead.
    terms: Option<Terms>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct BookingKind {
    is_open: bool,
    has_terms: bool,
}

impl Member for Booking {
    type Kind = BookingKind;

    fn kind(&self) -> BookingKind {
        BookingKind { is_open: self.is_open, has_terms: self.terms.is_some() }
    }

    fn transaction(&self) -> TransactionId {
        self.transaction
    }

    fn terms(&self) -> Option<&Terms> {
        self.terms.as_ref()
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Bookings {
    /// By their places.
    all: Roster<Booking, 0>,
    last: Place,
    /// How far `last` has moved in all, which does not wrap around.
    distance: i64,
}

impl Want {
    fn shares_row(&self) -> bool {
        matches!(self.premise, Premise::Allows { is_exclusive: false, .. })
    }

    pub(crate) fn is_lazy(&self) -> bool {
        matches!(self.turn, Turn::Lazy { .. })
    }

    /// Whether it may go past waiters that [`Self::is_passable`].
    pub(crate) fn overlaps_with_sharers(&self) -> bool {
        self.is_lazy() || self.shares_row()
    }

    /// Whether it only adds to the row, and waits for the booking at this place. Later increments need not wait behind it.
    pub(crate) fn is_passable(&self, first_open: Option<Place>) -> bool {
        matches!((self.turn, first_open), (Turn::Booked(own) | Turn::Unbooked(own), Some(open)) if open.is_before(own))
            && self.shares_row()
    }

    pub(crate) fn takes_turn(&self) -> bool {
        matches!(self.turn, Turn::Booked(_))
    }
}

impl Bookings {
    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub fn len(&self) -> usize {
        self.all.len()
    }

    pub fn has(&self, transaction: TransactionId) -> bool {
        self.all.of(transaction).next().is_some()
    }

    pub fn first_open(&self) -> Option<Place> {
        self.all.first(0, |it| it.is_open).map(|(_, it)| it.place)
    }

    /// Ranks are in the order of places, and leave room for those that share one.
    pub fn rank_of(&self, place: Place) -> Rank {
        let distance = self.distance + i64::from(place.after(self.last));
        Rank::from(distance.abs_diff(i64::MIN)) << 32
    }

    fn insert(&mut self, booking: Booking) {
        if self.is_empty() || self.last.is_before(booking.place) {
            self.distance += i64::from(booking.place.after(self.last));
            self.last = booking.place;
        }
        self.all.insert(self.rank_of(booking.place), booking);
    }

    /// A further booking becomes part of its transaction's first. Returns the place.
    fn join(&mut self, booking: Booking) -> Place {
        let first = self.all.entries_of(booking.transaction).next();
        let Some((rank, place)) = first.map(|(rank, it)| (rank, it.place)) else {
            let place = booking.place;
            self.insert(booking);
            return place;
        };
        self.all.change(rank, |first| {
            first
                .terms
                .as_mut()
                .zip(booking.terms.as_ref())
                .into_iter()
                .for_each(|(all, more)| all.add(more))
        });
        place
    }

    /// Those beside which an increment must fit.
    fn counted_by(want: &Want) -> impl Fn(BookingKind) -> bool + use<> {
        let counts_closed = !matches!(want.turn, Turn::Lazy { is_holding: true, .. });
        move |it| it.has_terms && (it.is_open || counts_closed)
    }

    /// The first few whose ends may let an increment fit.
    pub fn rivals(
        &self,
        transaction: TransactionId,
        want: &Want,
    ) -> impl Iterator<Item = TransactionId> {
        let all = self.all.in_order(Bookings::counted_by(want)).map(|it| it.transaction);
        all.filter(move |it| *it != transaction).take(MOST_REPORTED)
    }

    /// The first few that a lock must wait for.
    pub fn blockers(&self, want: &Want) -> impl Iterator<Item = TransactionId> {
        let (before, only_open) = match want.turn {
            _ if planted!(sql_commit_passes_open_booking) => (None, false),
            Turn::Booked(own) | Turn::Unbooked(own) => (Some(own), true),
            // One that shares the row has come before there were any.
            Turn::Ordinary if want.shares_row() => (None, false),
            Turn::Ordinary | Turn::Holding if want.mode.conflicts_with(LockMode::NoKeyUpdate) => {
                (Some(self.last.next()), want.turn == Turn::Holding)
            }
            _ => (None, false),
        };
        (self.all.in_order(move |it| it.is_open || !only_open))
            .take_while(move |it| before.is_some_and(|own| it.place.is_before(own)))
            .map(|it| it.transaction)
            .take(MOST_REPORTED)
    }

    #[inline]
    pub fn block(&self, want: &Want) -> bool {
        !self.is_empty() && self.blockers(want).next().is_some()
    }

    /// Says whether that changes anything.
    pub fn set_open(&mut self, transaction: TransactionId, is_open: bool) -> bool {
        self.all.change_own(transaction, |it| it.is_open != is_open, |it| it.is_open = is_open) > 0
    }

    /// For a transaction that has been granted a reservation.
    pub fn note_reserved(&mut self, transaction: TransactionId) {
        self.all.change_own(transaction, |it| it.terms.is_some(), |it| it.terms = None);
    }

    pub fn release(&mut self, transaction: TransactionId, released: Locks) {
        self.all.remove_own(transaction, |it| released.include(it.grant, LockMode::NoKeyUpdate));
    }
}

impl RowLocks {
    /// For a lock that arrives at a row with bookings. Says whether others may have been waiting for that.
    pub fn line_up(&mut self, transaction: TransactionId, want: &mut Want) -> bool {
        let booked = want.names(transaction).flat_map(|name| self.bookings.all.entries_of(name));
        let place = booked.min_by_key(|(rank, _)| *rank).map(|(_, it)| it.place);
        let was_open = want.turn == Turn::Take && self.bookings.set_open(transaction, false);
        let held = want.names(transaction).flat_map(|name| self.holders.of(name));
        let is_ranked = held.filter(|it| it.kind().is_writer()).map(|it| it.is_ranked).max();
        want.is_ranked |= want.shares_row() && is_ranked == Some(true);
        want.turn = match (want.turn, place) {
            (Turn::Take, Some(place)) => Turn::Booked(place),
            (Turn::Take, None) | (Turn::Ordinary | Turn::Holding, Some(_)) => Turn::Pass,
            (Turn::Ordinary | Turn::Holding, None) if is_ranked.is_some() => Turn::Pass,
            (Turn::Ordinary, None) if want.shares_row() => {
                Turn::Unbooked(self.bookings.last.next())
            }
            (other, _) => other,
        };
        was_open
    }

    /// Ends a deadlock in which `waiting` waits for a booking, if it still does. That booking goes to the end of the line.
    pub fn reorder(&mut self, waiting: Grant, blocker: TransactionId) -> Option<()> {
        let rank = self.rank_of_waiter(waiting)?;
        let (booked, _) = self.bookings.all.entries_of(blocker).next()?;
        mark!(waiter_passes_booking);
        let bookings = &mut self.bookings;
        self.waiters.change(rank, |waiter| {
            let want = waiter.want_mut();
            if !bookings.block(want) {
                // It waits to see whether its amount fits.
                return bookings.all.change(booked, |it| it.terms = None);
            }
            let place = bookings.last.next();
            if matches!(want.turn, Turn::Ordinary | Turn::Holding) {
                want.turn = Turn::Unbooked(place);
            }
            let booking = Booking { place, ..bookings.all.remove(booked) };
            bookings.insert(booking);
        });
        Some(())
    }

    /// Whether an increment that has no booking may go past all the waiters.
    pub fn has_only_passable_waiters(&self) -> bool {
        let first_open = self.bookings.first_open();
        self.waiters.leaders().all(|it| it.want().is_passable(first_open))
    }

    /// Whether the row can bear an increment beside its reservations and all its bookings.
    pub fn admits_beside_bookings(&self, want: &Want, terms: &Terms, row: &[u8]) -> bool {
        let mut all = self.reserved();
        all.add(&self.bookings.all.sum(Bookings::counted_by(want)));
        all.admits(terms, row)
    }

    /// Like [`Self::decide`], for a lazy increment that is not to have its turn yet.
    pub fn book(&mut self, caller: Caller, key: &Key, want: &Want, leaf: &Leaf) -> Option<Outcome> {
        let Premise::Allows { increment, .. } = &want.premise else { unreachable!() };
        let Caller { transaction, ticket: grant, .. } = caller;
        let row = leaf.newest(key).0;
        let terms = row.as_ref().and_then(|row| Terms::of(increment, row));
        let may_yet_fit = self.bookings.rivals(transaction, want).next().is_some()
            || self.writers().any(|it| it.transaction != transaction);
        let place = match want.turn {
            // A holder may have broken it. Its turn will tell.
            Turn::Restore(place) if !planted!(booking_loses_its_place) => place,
            Turn::Restore(_) => self.bookings.last.next(),
            _ if (self.holders.alike(|it| !it.has_reservation && it.is_in_the_way(want)))
                .any(|it| !it.is_own_to(transaction, want)) =>
            {
                return None;
            }
            _ => match row.zip(terms.as_ref()) {
                Some((row, terms)) if self.admits_beside_bookings(want, terms, &row) => {
                    self.bookings.last.next()
                }
                Some(_) if may_yet_fit => return None,
                _ => return Some(Outcome::Refused),
            },
        };
        let place = self.bookings.join(Booking { transaction, grant, place, is_open: true, terms });
        Some(Outcome::Booked(place, leaf.newest(key).1))
    }
}
