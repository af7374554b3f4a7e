//! A row's *line*: those who have entered it, and whom a newcomer must wait for.
//!
//! Each entry has an [`Effect`] and a [`State`]. A newcomer waits for just the state that its next step needs of each:
//!
//! | The newcomer | An increment before it must be | A row's image must be | Anything else |
//! |---|---|---|---|
//! | reads the row | installed | installed | gone |
//! | reads it, and shows no one anything until it commits | installed | offered (`chain.rs`) | gone |
//! | adds to it, and may then do anything | stamped | installed | gone |
//! | adds to it, and asks before it does more | in hand | installed | gone |
//!
//! Two increments that both share the row need nothing of each other, and all must fit together (`escrow.rs`).
//!
//! **Invariant.** Whoever has entered behind an entry that is only in hand learns nothing until that is stamped or gone, and
//! takes no timestamp before it. `compute/node/src/transactions/handover.rs` keeps that side.

use serde::{Deserialize, Serialize};
use tidepool_base::{TransactionId, planted};
use tidepool_protocol::Premise;

use crate::message::{Outcome, Want};
use crate::row_locks::{Holder, RowLocks, Waiter};

/// What the owner knows of an entry's write.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Effect {
    Increment,
    /// It offers the whole row, or will.
    Image,
    Unknown,
}

/// An entry ends when it is installed or released.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum State {
    /// Its transaction may yet do anything, or wait for anyone.
    Open,
    /// Its commit has begun, and waits for no client.
    InHand,
    /// Whoever enters now commits later, and sees this commit in any snapshot.
    Stamped,
}

/// What a request waits for, of the increments before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Awaits {
    All(State),
    /// Only the timestamps of those that share the row. Its transaction has entered already, and takes nothing.
    Sharers,
}

/// Those before an entry that have no timestamp yet.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Unstamped {
    /// The one that has had the row to itself.
    pub predecessor: Option<TransactionId>,
    pub has_sharers: bool,
}

impl Holder {
    fn effect(&self) -> Effect {
        match self {
            Holder { is_chained: true, .. } => Effect::Image,
            Holder { reservation: Some(_), .. } => Effect::Increment,
            _ => Effect::Unknown,
        }
    }

    /// An increment that has the row to itself.
    pub fn is_sole_increment(&self, state: State) -> bool {
        self.effect() == Effect::Increment && !self.is_shared && self.state == state
    }

    fn is_unstamped_sharer(&self) -> bool {
        self.is_shared && self.state < State::Stamped
    }

    pub fn blocks(&self, transaction: TransactionId, want: &Want) -> bool {
        let overlaps = match (&want.premise, self.effect(), want.awaits) {
            (_, _, Awaits::Sharers) => !self.is_unstamped_sharer(),
            _ if self.is_ranked != want.is_ranked && !planted!(sql_rank_shares_with_all) => false,
            (Premise::Allows { is_exclusive, .. }, Effect::Increment, Awaits::All(needed)) => {
                self.state >= needed || self.is_shared && !is_exclusive
            }
            (Premise::Successor { may_follow, .. }, Effect::Image, _) => *may_follow,
            (Premise::Any | Premise::Entry, ..) if self.intent_of.is_some() => true,
            (Premise::Entry, ..) => self.is_entry,
            _ => false,
        };
        let is_own = self.transaction == transaction
            || want.principal == Some(self.transaction)
            || self.principal == Some(transaction);
        !is_own && self.mode.conflicts_with(want.mode) && !overlaps
    }
}

impl RowLocks {
    /// For an increment that enters now.
    pub fn unstamped_before(&self, transaction: TransactionId, is_shared: bool) -> Unstamped {
        let others = || self.holders.iter().filter(|it| it.transaction != transaction);
        let predecessor = others().find(|it| it.is_sole_increment(State::InHand));
        Unstamped {
            predecessor: predecessor.map(|it| it.transaction),
            has_sharers: !is_shared
                && others().any(Holder::is_unstamped_sharer)
                && !planted!(holder_reads_beside_sharers),
        }
    }

    /// The first waiters, for as long as each can enter behind an entry that is in hand.
    pub fn early_waiters(&self) -> impl Iterator<Item = &Waiter> {
        let is_early =
            |it: &&Waiter| it.want().awaits == Awaits::All(State::InHand) && !it.is_upgrade;
        self.waiters.iter().take_while(is_early)
    }

    /// For a long queue. Between one holder and the next, all who share the row go in: that keeps the next from nothing but a read.
    pub fn let_sharers_go_first(&mut self) {
        let is_between = self.holders.iter().any(|it| it.is_sole_increment(State::InHand))
            && self.writers().all(|it| it.state > State::Open);
        if is_between {
            let count = self.early_waiters().count();
            self.waiters.make_contiguous()[..count].sort_by_key(|it| it.reserves(true));
        }
    }

    /// Takes in word that a transaction's increments have reached a state.
    pub fn advance(&mut self, transaction: TransactionId, state: State) {
        self.catch_up_with(transaction);
        // A commit begins only once its predecessor is stamped, though word of that may still be on its way.
        let is_own = |it: &Holder| it.transaction == transaction;
        let succeeds = state == State::InHand
            && self.holders.iter().any(|it| is_own(it) && it.is_sole_increment(State::Open));
        for holder in self.holders.iter_mut().filter(|it| it.effect() == Effect::Increment) {
            if is_own(holder) && (state == State::Stamped || !holder.is_shared) {
                holder.state = holder.state.max(state);
            } else if succeeds && holder.is_sole_increment(State::InHand) {
                holder.state = State::Stamped;
            }
        }
    }
}

impl Unstamped {
    pub fn into_outcome(self, is_in_demand: bool) -> Outcome {
        match is_in_demand || self.predecessor.is_some() || self.has_sharers {
            true => Outcome::Entered(self),
            false => Outcome::Granted(None),
        }
    }
}
