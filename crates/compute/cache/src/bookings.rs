//! Lazy increments, which have a place in their row's line and take their turn later.
//!
//! A *booking* is no lock. Before its transaction relies on the row or commits, it *takes its turn*: it asks for an ordinary
//! reservation or lock, which is judged afresh. So nothing that a page holds or a read sees depends on bookings.
//!
//! | Who comes | Waits for |
//! |---|---|
//! | A lazy increment | no booking, if all fit together |
//! | One that takes its turn, or a commit that only adds | the earlier bookings that are *open*: their transactions wait for no lock, and have yet to come for their turns |
//! | The same, if it has drawn an id under the row | those of them that have not, and the earlier ranks (`drawers.rs`) |
//! | One that has had its turn, or is about to draw | no booking |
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

use crate::drawers::Drawers;
use crate::escrow::Terms;
use crate::message::{Locks, Outcome, Ticket, Want};
use crate::nomination::Grant;
use crate::outbox::Caller;
use crate::roster::{Member, Rank, Roster};
use crate::row_locks::RowLocks;

/// A waiter tells the search for deadlocks of only the first few bookings in its way.
const MOST_REPORTED: usize = 16;
/// A row counts as one under which ids are drawn until its line has been renewed this often without a draw.
const LINES_AFTER_DRAW: i64 = 4;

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
    /// It makes its booking that of a drawer, and is granted nothing. An empty draw is only for the rank.
    Draw {
        is_empty: bool,
    },
    /// `Take`, for a drawer: see [`Turn::in_rank`]. With [`Want::is_ranked`] it has drawn before it came to this row, and joins the drawers now.
    Ranked([u8; 8]),
    Pass,
    /// What the owner makes of a lock whose transaction holds the row already, and not as a rank. Any drawers wait for that one.
    Again,
    /// What the owner makes of `Take`. It waits for the open bookings before its own.
    Booked(Place),
    /// The same, of an increment that shares the row and has no booking. Any other lock gets this from [`RowLocks::reorder`].
    Unbooked(Place),
}

impl Turn {
    pub fn in_rank(rank: u64) -> Turn {
        Turn::Ranked(rank.to_le_bytes())
    }

    pub(crate) fn rank(self) -> Option<u64> {
        if let Turn::Ranked(bytes) = self { Some(u64::from_le_bytes(bytes)) } else { None }
    }

    /// As its asker puts it.
    pub fn is_taken(self) -> bool {
        matches!(self, Turn::Take | Turn::Ranked(_))
    }
}

#[derive(Debug, Serialize, Deserialize)]
struct Booking {
    transaction: TransactionId,
    grant: Ticket,
    place: Place,
    is_open: bool,
    is_of_drawer: bool,
    /// None once it has a reservation that counts instead.
    terms: Option<Terms>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct BookingKind {
    is_open: bool,
    is_of_drawer: bool,
    has_terms: bool,
}

impl Member for Booking {
    type Kind = BookingKind;

    fn kind(&self) -> BookingKind {
        let Booking { is_open, is_of_drawer, .. } = *self;
        BookingKind { is_open, is_of_drawer, has_terms: self.terms.is_some() }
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
    drawers: Option<Box<Drawers>>,
    /// The `distance` up to which a booking is told that it is among drawers.
    drawn_until: i64,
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
    /// Nor need they behind a drawer, which none of them can pass.
    pub(crate) fn is_passable(&self, first_open: Option<Place>) -> bool {
        matches!((self.turn, first_open), (Turn::Booked(own) | Turn::Unbooked(own), Some(open)) if open.is_before(own))
            && self.shares_row()
            || self.turn.rank().is_some()
    }

    pub(crate) fn takes_turn(&self) -> bool {
        matches!(self.turn, Turn::Booked(_) | Turn::Ranked(_))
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
        let rank = want.turn.rank();
        let (before, only_open) = match want.turn {
            _ if planted!(sql_commit_passes_open_booking) => (None, false),
            Turn::Booked(own) | Turn::Unbooked(own) => (Some(own), true),
            Turn::Ranked(_) => (rank.and_then(|it| self.drawers.as_ref()?.place_of(it)), true),
            // One that shares the row has come before there were any.
            Turn::Ordinary if want.shares_row() => (None, false),
            Turn::Ordinary | Turn::Holding if want.mode.conflicts_with(LockMode::NoKeyUpdate) => {
                (Some(self.last.next()), want.turn == Turn::Holding)
            }
            _ => (None, false),
        };
        let counts = move |it: BookingKind| {
            (it.is_open || !only_open) && !(it.is_of_drawer && rank.is_some())
        };
        (self.all.in_order(counts))
            .take_while(move |it| before.is_some_and(|own| it.place.is_before(own)))
            .map(|it| it.transaction)
            .take(MOST_REPORTED)
    }

    /// The first few that a lock must wait for because they have drawn. It can't pass those to end a deadlock.
    pub fn drawers_before(&self, want: &Want) -> impl Iterator<Item = TransactionId> {
        let drawers = self.drawers.as_deref();
        let in_rank = drawers.zip(want.turn.rank());
        let is_outsider = !want.is_ranked
            && want.mode.conflicts_with(LockMode::NoKeyUpdate)
            && !matches!(want.turn, Turn::Lazy { .. } | Turn::Restore(_) | Turn::Again)
            && !planted!(sql_writer_passes_drawers);
        (in_rank.into_iter().flat_map(|(drawers, rank)| drawers.before(rank, want.shares_row())))
            .chain(drawers.filter(|_| is_outsider).into_iter().flat_map(Drawers::all))
            .take(MOST_REPORTED)
    }

    #[inline]
    pub fn block(&self, want: &Want) -> bool {
        !self.is_empty()
            && (self.blockers(want).next().is_some() || self.drawers_before(want).next().is_some())
    }

    /// Whether a commit's turn waits here for bookings, whoever holds the row.
    pub fn hold_up_commit(&self, want: &Want) -> bool {
        match want.turn {
            Turn::Ranked(_) => want.shares_row() && self.block(want),
            _ => want.is_passable(self.first_open()),
        }
    }

    fn are_drawn_under(&self) -> bool {
        self.distance <= self.drawn_until
    }

    /// See [`Outcome::AmongDrawers`].
    pub fn send_for_rank(&self, want: &Want) -> bool {
        matches!(want.turn, Turn::Booked(_))
            && want.shares_row()
            && self.drawers.is_some()
            && self.are_drawn_under()
    }

    fn is_drawer(&self, transaction: TransactionId) -> bool {
        self.drawers.as_ref().is_some_and(|it| it.has(transaction))
    }

    pub fn add_drawer(&mut self, caller: Caller, is_empty: bool) -> Outcome {
        let Caller { transaction, ticket, .. } = caller;
        let Some(&Booking { place, .. }) = self.all.of(transaction).next() else {
            return Outcome::Refused;
        };
        if !is_empty {
            self.drawn_until = self.distance + LINES_AFTER_DRAW * self.len() as i64;
        }
        self.drawers.get_or_insert_default().add(transaction, ticket, place);
        self.all.change_own(transaction, |it| !it.is_of_drawer, |it| it.is_of_drawer = true);
        Outcome::Granted(None)
    }

    fn release_drawer(&mut self, transaction: TransactionId, released: Locks) {
        let Some(drawers) = &mut self.drawers else { return };
        drawers.release(transaction, released);
        if !drawers.has(transaction) {
            self.all.change_own(transaction, |it| it.is_of_drawer, |it| it.is_of_drawer = false);
        }
        self.drawers.take_if(|it| it.is_empty());
    }

    pub fn note_rank(&mut self, transaction: TransactionId, rank: u64) {
        self.drawers.iter_mut().for_each(|it| it.note_rank(transaction, rank));
    }

    /// Says whether that changes anything.
    pub fn set_open(&mut self, transaction: TransactionId, is_open: bool) -> bool {
        if let Some(drawers) = &mut self.drawers {
            // Whoever passed it would take its rank away.
            if drawers.has_rank_of(transaction) {
                return false;
            }
            drawers.set_waiting(transaction, !is_open);
        }
        self.all.change_own(transaction, |it| it.is_open != is_open, |it| it.is_open = is_open) > 0
    }

    /// For a transaction that has been granted a reservation.
    pub fn note_reserved(&mut self, transaction: TransactionId, want: &Want) {
        if want.turn.rank().is_some() && want.shares_row() {
            self.drawers.iter_mut().for_each(|it| it.note_sharing(transaction));
            self.all.change_own(transaction, |it| it.is_open, |it| it.is_open = false);
        }
        self.all.change_own(transaction, |it| it.terms.is_some(), |it| it.terms = None);
    }

    pub fn release(&mut self, transaction: TransactionId, released: Locks) {
        self.release_drawer(transaction, released);
        self.all.remove_own(transaction, |it| released.include(it.grant, LockMode::NoKeyUpdate));
    }
}

impl RowLocks {
    /// For a lock that arrives at a row with bookings. Says whether others may have been waiting for that.
    pub fn line_up(&mut self, caller: Caller, want: &mut Want) -> bool {
        let transaction = caller.transaction;
        let booked = want.names(transaction).flat_map(|name| self.bookings.all.entries_of(name));
        let place = booked.min_by_key(|(rank, _)| *rank).map(|(_, it)| it.place);
        if want.is_ranked && want.turn.rank().is_some() && !self.bookings.is_drawer(transaction) {
            self.bookings.add_drawer(caller, true);
        }
        match want.turn.rank() {
            Some(rank) if self.bookings.is_drawer(transaction) => {
                self.bookings.note_rank(transaction, rank)
            }
            // Its draw has come to nothing, or an eviction has taken its rank.
            _ if want.turn.is_taken() => {
                self.bookings.release_drawer(transaction, Locks::All);
                want.turn = Turn::Take;
            }
            _ => {}
        }
        let was_open = want.turn == Turn::Take && self.bookings.set_open(transaction, false);
        want.is_ranked |= want.names(transaction).any(|it| self.bookings.is_drawer(it));
        let held = want.names(transaction).flat_map(|name| self.holders.of(name));
        let is_ranked = held.filter(|it| it.kind().is_writer()).map(|it| it.is_ranked).max();
        want.is_ranked |= want.shares_row() && is_ranked == Some(true);
        want.turn = match (want.turn, place) {
            (Turn::Ordinary | Turn::Holding, _) if is_ranked == Some(false) => Turn::Again,
            (Turn::Take, Some(place)) => Turn::Booked(place),
            (Turn::Take, None) | (Turn::Ordinary | Turn::Holding, Some(_)) => Turn::Pass,
            (Turn::Ordinary | Turn::Holding, None) if is_ranked.is_some() => Turn::Pass,
            (Turn::Ordinary, None) if want.shares_row() => {
                Turn::Unbooked(self.bookings.last.next())
            }
            (other, _) => other,
        };
        was_open || matches!(want.turn, Turn::Draw { .. } | Turn::Ranked(_))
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
        let is_of_drawer = self.bookings.is_drawer(transaction);
        let place = self.bookings.join(Booking {
            transaction,
            grant,
            place,
            is_open: true,
            is_of_drawer,
            terms,
        });
        let is_among_drawers = self.bookings.are_drawn_under();
        Some(Outcome::Booked { place, changed: leaf.newest(key).1, is_among_drawers })
    }
}
