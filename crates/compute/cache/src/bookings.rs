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
use crate::row_locks::{RowLocks, Waiter};

/// A waiter tells the search for deadlocks of only the first few bookings in its way.
const MOST_REPORTED: usize = 16;

/// A booking's place in its row's line. It wraps around, and its bytes fit into the padding of a [`Want`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place([u8; 4]);

impl Place {
    fn next(self) -> Place {
        Place(u32::from_le_bytes(self.0).wrapping_add(1).to_le_bytes())
    }

    fn is_before(self, other: Place) -> bool {
        i32::from_le_bytes(self.0).wrapping_sub(i32::from_le_bytes(other.0)) < 0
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

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Bookings {
    /// By their places.
    all: Vec<Booking>,
    last: Place,
    /// How many come before the first that is open.
    closed: u32,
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

    pub(crate) fn is_booked_before(&self, other: &Want) -> bool {
        matches!((self.turn, other.turn), (Turn::Booked(own), Turn::Booked(other)) if own.is_before(other))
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
        self.all.iter().any(|it| it.transaction == transaction)
    }

    pub fn first_open(&self) -> Option<Place> {
        self.all.get(self.closed as usize).map(|it| it.place)
    }

    fn count_closed(&mut self) {
        self.closed = self.all.iter().take_while(|it| !it.is_open).count() as u32;
    }

    /// Those beside which an increment must fit.
    fn counted_by(&self, want: &Want) -> impl Iterator<Item = (TransactionId, &Terms)> {
        let counts_closed = !matches!(want.turn, Turn::Lazy { is_holding: true, .. });
        let counted = self.all.iter().filter(move |it| it.is_open || counts_closed);
        counted.filter_map(|it| Some((it.transaction, it.terms.as_ref()?)))
    }

    /// The first few whose ends may let an increment fit.
    pub fn rivals(
        &self,
        transaction: TransactionId,
        want: &Want,
    ) -> impl Iterator<Item = TransactionId> {
        let all = self.counted_by(want).map(|(rival, _)| rival);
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
        let candidates = &self.all[if only_open { self.closed as usize } else { 0 }..];
        let earlier = candidates
            .iter()
            .take_while(move |it| before.is_some_and(|own| it.place.is_before(own)));
        earlier
            .filter(move |it| it.is_open || !only_open)
            .map(|it| it.transaction)
            .take(MOST_REPORTED)
    }

    #[inline]
    pub fn block(&self, want: &Want) -> bool {
        !self.is_empty() && self.blockers(want).next().is_some()
    }

    /// Says whether that changes anything.
    pub fn set_open(&mut self, transaction: TransactionId, is_open: bool) -> bool {
        let own = self.all.iter_mut().filter(|it| it.transaction == transaction);
        let changes = own
            .map(|it| std::mem::replace(&mut it.is_open, is_open))
            .filter(|was| *was != is_open)
            .count();
        self.count_closed();
        changes > 0
    }

    /// For a transaction that has been granted a reservation.
    pub fn note_reserved(&mut self, transaction: TransactionId) {
        self.all
            .iter_mut()
            .filter(|it| it.transaction == transaction)
            .for_each(|it| it.terms = None);
    }

    pub fn release(&mut self, transaction: TransactionId, released: Locks) {
        self.all.retain(|it| {
            it.transaction != transaction || !released.include(it.grant, LockMode::NoKeyUpdate)
        });
        self.count_closed();
    }
}

impl RowLocks {
    /// For a lock that arrives at a row with bookings. Says whether others may have been waiting for that.
    pub fn line_up(&mut self, transaction: TransactionId, want: &mut Want) -> bool {
        let is_own = |other| other == transaction || Some(other) == want.principal;
        let place = self.bookings.all.iter().find(|it| is_own(it.transaction)).map(|it| it.place);
        let was_open = want.turn == Turn::Take && self.bookings.set_open(transaction, false);
        let own = || self.writers().filter(|it| is_own(it.transaction));
        want.is_ranked |= want.shares_row() && own().any(|it| it.is_ranked);
        want.turn = match (want.turn, place) {
            (Turn::Take, Some(place)) => Turn::Booked(place),
            (Turn::Take, None) | (Turn::Ordinary | Turn::Holding, Some(_)) => Turn::Pass,
            (Turn::Ordinary | Turn::Holding, None) if own().next().is_some() => Turn::Pass,
            (Turn::Ordinary, None) if want.shares_row() => {
                Turn::Unbooked(self.bookings.last.next())
            }
            (other, _) => other,
        };
        was_open
    }

    /// Ends a deadlock in which `waiting` waits for a booking, if it still does. That booking goes to the end of the line.
    pub fn reorder(&mut self, waiting: Grant, blocker: TransactionId) -> Option<()> {
        let is_meant =
            |it: &&mut Waiter| (it.operation.transaction, it.operation.ticket) == waiting;
        let want = self.waiters.iter_mut().find(is_meant)?.want_mut();
        let index = self.bookings.all.iter().position(|it| it.transaction == blocker)?;
        mark!(waiter_passes_booking);
        if !self.bookings.block(want) {
            // It waits to see whether its amount fits.
            self.bookings.all[index].terms = None;
            return Some(());
        }
        let Bookings { all, last, .. } = &mut self.bookings;
        *last = last.next();
        if matches!(want.turn, Turn::Ordinary | Turn::Holding) {
            want.turn = Turn::Unbooked(*last);
        }
        let booking = Booking { place: *last, ..all.remove(index) };
        all.push(booking);
        self.bookings.count_closed();
        Some(())
    }

    /// Whether an increment that has no booking may go past all the waiters.
    pub fn has_only_passable_waiters(&self) -> bool {
        let first_open = self.bookings.first_open();
        self.waiters.iter().all(|it| it.want().is_passable(first_open))
    }

    /// Whether the row can bear an increment beside its reservations and all its bookings.
    pub fn admits_beside_bookings(&self, want: &Want, terms: &Terms, row: &[u8]) -> bool {
        let mut all = Terms::default();
        let reserved = self.holders.iter().filter_map(|it| it.reservation.as_ref());
        let booked = self.bookings.counted_by(want).map(|(_, terms)| terms);
        reserved.chain(booked).for_each(|it| all.add(it));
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
            _ if self
                .holders
                .iter()
                .any(|it| it.reservation.is_none() && it.blocks(transaction, want)) =>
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
        let Bookings { all, last, .. } = &mut self.bookings;
        if all.is_empty() || last.is_before(place) {
            *last = place;
        }
        let index = all.partition_point(|it| it.place.is_before(place));
        all.insert(index, Booking { transaction, grant, place, is_open: true, terms });
        self.bookings.count_closed();
        Some(Outcome::Booked(place, leaf.newest(key).1))
    }
}
