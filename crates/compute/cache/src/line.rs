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

use crate::bookings::Turn;
use crate::message::{Outcome, Want};
use crate::roster::Member;
use crate::row_locks::{Holder, HolderKind, RowLocks};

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

impl HolderKind {
    fn effect(self) -> Effect {
        match self {
            HolderKind { is_chained: true, .. } => Effect::Image,
            HolderKind { has_reservation: true, .. } => Effect::Increment,
            _ => Effect::Unknown,
        }
    }

    /// An increment that has the row to itself.
    pub fn is_sole_increment(self, state: State) -> bool {
        self.effect() == Effect::Increment && !self.is_shared && self.state == state
    }

    fn is_unstamped_sharer(self) -> bool {
        self.is_shared && self.state < State::Stamped
    }

    /// Of any transaction but its own.
    pub fn is_in_the_way(self, want: &Want) -> bool {
        let overlaps = match (&want.premise, self.effect(), want.awaits) {
            (_, _, Awaits::Sharers) => !self.is_unstamped_sharer(),
            _ if self.is_ranked != want.is_ranked && !planted!(sql_rank_shares_with_all) => {
                self.may_mix && want.may_mix
            }
            _ if matches!(want.turn, Turn::Draw { .. }) => true,
            (Premise::Allows { is_exclusive, .. }, Effect::Increment, Awaits::All(needed)) => {
                self.state >= needed || self.is_shared && !is_exclusive
            }
            (Premise::Successor { may_follow, .. }, Effect::Image, _) => *may_follow,
            (Premise::Any | Premise::Entry, ..) if self.is_stand_in => true,
            (Premise::Entry, ..) => self.is_entry,
            _ => false,
        };
        self.mode.conflicts_with(want.mode) && !overlaps
    }
}

impl Holder {
    /// Whether it is a lock of the transaction that wants this, or of one that works with it.
    pub fn is_own_to(&self, transaction: TransactionId, want: &Want) -> bool {
        want.names(transaction).any(|name| name == self.transaction)
            || self.principal == Some(transaction)
    }
}

impl RowLocks {
    pub fn blockers(
        &self,
        transaction: TransactionId,
        want: &Want,
    ) -> impl Iterator<Item = &Holder> {
        let in_the_way = self.holders.alike(|it| it.is_in_the_way(want));
        in_the_way.filter(move |it| !it.is_own_to(transaction, want))
    }

    /// For an increment that enters now.
    pub fn unstamped_before(&self, transaction: TransactionId, is_shared: bool) -> Unstamped {
        let other = |test: fn(HolderKind) -> bool| {
            self.holders.alike(test).map(|it| it.transaction).find(|&it| it != transaction)
        };
        Unstamped {
            predecessor: other(|it| it.is_sole_increment(State::InHand)),
            has_sharers: !is_shared
                && other(HolderKind::is_unstamped_sharer).is_some()
                && !planted!(holder_reads_beside_sharers),
        }
    }

    /// Whether one that has had the row to itself has begun its commit, and the next has yet to enter.
    pub fn is_between_holders(&self) -> bool {
        self.holders.any(|it| it.is_sole_increment(State::InHand))
            && !self.holders.any(|it| it.is_writer() && it.state == State::Open)
    }

    /// Takes in word that a transaction's increments have reached a state.
    pub fn advance(&mut self, transaction: TransactionId, state: State) {
        self.catch_up_with(transaction);
        // A commit begins only once its predecessor is stamped, though word of that may still be on its way.
        if state == State::InHand
            && self.holders.of(transaction).any(|it| it.kind().is_sole_increment(State::Open))
        {
            self.holders.change_alike(
                |it| it.is_sole_increment(State::InHand),
                |it| {
                    it.state = if it.transaction == transaction { it.state } else { State::Stamped }
                },
            );
        }
        let advances = |it: &Holder| {
            it.kind().effect() == Effect::Increment
                && it.state < state
                && (state == State::Stamped || !it.is_shared)
        };
        self.holders.change_own(transaction, advances, |it| it.state = state);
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
