//! Naming a hot row's next holder in advance, so that the present one can hand it over in one hop.
//!
//! While an open transaction, the *patron*, has a reservation on a row, the first increment that waits for it is
//! *nominated*: its reservation is made, but its answer is held back. The patron is told, and gives that answer itself
//! when its commit begins (`compute/node/src/transactions/handover.rs`). If it ends in any other way, the owner does.
//!
//! **Invariant.** A nominee whose patron may answer it is a holder of the row. So no one gets in between, and whatever
//! the nominee sends may overtake the patron's word. Only two things take its reservation away. One is its own
//! cancellation, after which it takes no grant. The other is a further lock of the patron's on the row, after which that
//! answers no earlier nominee. To monitoring and to the search for deadlocks, a nominee is still a waiter.

use serde::{Deserialize, Serialize};
use tidepool_base::{Key, PageId, Shortcut, TransactionId, mark, planted};
use tidepool_btree::Leaf;
use tidepool_protocol::Premise;

use crate::escrow::Terms;
use crate::line::{Awaits, State};
use crate::message::{Message, Outcome, Ticket};
use crate::outbox::Outbox;
use crate::report::Wait;
use crate::roster::Member;
use crate::row_locks::{Holder, RowLocks};
use crate::waiters::Waiter;

/// A transaction, and the ticket of its lock.
pub type Grant = (TransactionId, Ticket);

/// What a patron is told.
#[derive(Debug, Serialize, Deserialize)]
pub struct Nomination {
    /// With its latest lock on the row.
    pub patron: Grant,
    pub nominee: Grant,
    pub page: PageId,
    pub key: Key,
    /// See [`crate::Unstamped`].
    pub has_sharers: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Nominee {
    pub waiter: Waiter,
    patron: TransactionId,
}

impl Nominee {
    fn grant(&self) -> Grant {
        (self.waiter.operation.transaction, self.waiter.operation.ticket)
    }

    /// For each report. The first has no wait to tell of.
    pub fn report_wait(&mut self) -> Option<Wait> {
        self.waiter.age += 1;
        let ((waiter, ticket), age) = (self.grant(), self.waiter.age);
        let wait =
            Wait { waiter, ticket, blocker: self.patron, age, behind: None, is_for_booking: false };
        self.waiter.is_reported().then_some(wait)
    }
}

impl RowLocks {
    /// Nominates the first waiter, if nothing but one open transaction's reservations is in its way.
    pub fn nominate(&mut self, key: &Key, leaf: &Leaf, outbox: &mut Outbox) -> Option<()> {
        let (rank, first) = self.waiters.entries().next().filter(|(_, it)| {
            self.nominee.is_none()
                && !it.is_upgrade
                && !it.want().is_lazy()
                && self.bookings.is_empty()
                && Shortcut::Nomination.is_on()
        })?;
        let (caller, want) = (first.operation.caller(), first.want());
        let (Premise::Allows { increment, is_exclusive: true }, Awaits::All(State::InHand)) =
            (&want.premise, want.awaits)
        else {
            return None;
        };
        let blockers = || self.blockers(caller.transaction, want);
        let patron = blockers().next().map(|it| it.transaction).filter(|it| !it.is_prepared())?;
        let is_open_increment =
            |it: &Holder| it.transaction == patron && it.kind().is_sole_increment(State::Open);
        let row = leaf.newest(key).0.filter(|_| blockers().all(is_open_increment))?;
        let patron = (patron, blockers().map(|it| it.grant).max()?);
        let holder = Holder { is_hastened: true, ..Holder::new(caller, want.mode) };
        let terms = Terms::of(increment, &row)?;
        if !self.reserved().admits(&terms, &row) && !planted!(nominee_skips_escrow) {
            return None;
        }
        self.holders.push(Holder { reservation: Some(terms), ..holder });
        let nominee = Nominee { waiter: self.waiters.remove(rank), patron: patron.0 };
        let has_sharers = self.unstamped_before(caller.transaction, false).has_sharers;
        let (page, key) = (caller.page, key.clone());
        let nomination = Nomination { patron, nominee: nominee.grant(), page, key, has_sharers };
        outbox.send(patron.0.node, Message::Nomination(Box::new(nomination)));
        (self.nominee, self.still_reports) = (Some(Box::new(nominee)), 0);
        Some(())
    }

    /// Answers a nominee whose patron is out of its way and has not.
    pub fn answer_nominee(&mut self, outbox: &mut Outbox) {
        let Some(nominee) = &self.nominee else { return };
        let (caller, want) = (nominee.waiter.operation.caller(), nominee.waiter.want());
        // If it holds nothing, it has had the row already, and has let go.
        if self.holders.of(caller.transaction).any(|it| it.grant == caller.ticket) {
            if self.blockers(caller.transaction, want).next().is_some() {
                return;
            }
            outbox
                .answer(caller, Outcome::Entered(self.unstamped_before(caller.transaction, false)));
        }
        self.nominee = None;
    }

    /// Its patron has answered this one.
    pub fn note_answered(&mut self, grant: Grant) {
        self.nominee.take_if(|nominee| nominee.grant() == grant);
    }

    /// For a transaction that is committing. If it is the nominee, its patron is stamped, though word of that has yet to come.
    pub fn catch_up_with(&mut self, transaction: TransactionId) {
        let Some(nominee) = self.nominee.take_if(|it| it.grant().0 == transaction) else { return };
        mark!(nominee_overtakes_patron);
        let reserves = |it: &Holder| it.reservation.is_some();
        self.holders.change_own(nominee.patron, reserves, |it| it.state = State::Stamped);
    }

    /// For a transaction that asks for a lock. A patron must not wait for its own nominee.
    #[inline]
    pub fn make_way_for(&mut self, transaction: TransactionId) {
        if let Some(waiter) = self.take_nominee_if(|nominee| nominee.patron == transaction) {
            mark!(patron_locks_again);
            self.enqueue_first(waiter);
        }
    }

    pub fn cancel_nominee(&mut self, grant: Grant) -> Option<Waiter> {
        self.take_nominee_if(|nominee| nominee.grant() == grant)
    }

    fn take_nominee_if(&mut self, test: impl FnOnce(&Nominee) -> bool) -> Option<Waiter> {
        let nominee = self.nominee.take_if(|nominee| test(nominee))?;
        let (transaction, grant) = nominee.grant();
        self.holders.remove_own(transaction, |it| it.grant == grant);
        Some(nominee.waiter)
    }
}
