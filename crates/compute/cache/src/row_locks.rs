//! One row's holders, and who may have it now.

use serde::{Deserialize, Serialize};
use tidepool_base::{Key, Row, Shortcut, Timestamp, TransactionId, planted};
use tidepool_btree::Leaf;
use tidepool_protocol::intent::WriterId;
use tidepool_protocol::{LockMode, LockedRow, Premise};

use crate::bookings::{Bookings, Turn};
use crate::chain::{Chain, Tail};
use crate::escrow::Terms;
use crate::followers::NeedForChain;
use crate::line::State;
use crate::message::{OfferId, Outcome, Ticket, Want};
use crate::nomination::Nominee;
use crate::outbox::Caller;
use crate::report::Obstacle;
use crate::roster::{Member, Roster, ranks_where};
use crate::starvation::Starvation;
use crate::waiters::Waiter;

/// Each takes a round trip at least, and a holder that waits for no one begins its commit in two.
const REPORTS_UNTIL_STUCK: u32 = 3;
/// If so many had to take the row one by one, they would make a queue that lasts.
const MANY_SHARERS: u16 = 8;

/// One grant. A transaction may have several on a key, and can give up each alone.
#[derive(Debug, Serialize, Deserialize)]
pub struct Holder {
    pub transaction: TransactionId,
    pub grant: Ticket,
    pub mode: LockMode,
    pub is_brief: bool,
    /// See [`Want::is_ranked`].
    pub is_ranked: bool,
    pub may_mix: bool,
    /// It took the row from the head of a queue, or then deletes it, or claims the key in order to delete it.
    pub only_takes: bool,
    /// It is in the row's chain, or was until a later writer's install.
    pub is_chained: bool,
    /// See [`Premise::Entry`].
    pub is_entry: bool,
    /// See [`Want::principal`].
    pub principal: Option<TransactionId>,
    /// It stands in for an intent of this writer, for as long as anyone waits for the row.
    pub intent_of: Option<WriterId>,
    pub reservation: Option<Terms>,
    /// Its reservation overlaps with others that are shared.
    pub is_shared: bool,
    pub state: State,
    /// Whether it has been told that the row is in demand, and so will install it at once.
    #[serde(skip)]
    pub is_hastened: bool,
}

impl Holder {
    pub fn new(caller: Caller, mode: LockMode) -> Holder {
        Holder::of(caller.transaction, caller.ticket, mode)
    }

    pub fn of(transaction: TransactionId, grant: Ticket, mode: LockMode) -> Holder {
        Holder {
            transaction,
            grant,
            mode,
            is_brief: false,
            is_ranked: false,
            may_mix: false,
            only_takes: false,
            is_chained: false,
            is_entry: false,
            principal: None,
            intent_of: None,
            reservation: None,
            is_shared: false,
            state: State::Open,
            is_hastened: false,
        }
    }
}

/// All that decides whom a [`Holder`] is in the way of, except for its name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct HolderKind {
    pub mode: LockMode,
    pub state: State,
    pub is_ranked: bool,
    pub may_mix: bool,
    pub is_chained: bool,
    pub is_entry: bool,
    pub is_stand_in: bool,
    pub has_reservation: bool,
    pub is_shared: bool,
    pub is_hastened: bool,
}

impl HolderKind {
    /// Whether its install will come.
    pub fn is_writer(self) -> bool {
        self.mode.writes() && !self.is_stand_in
    }
}

impl Member for Holder {
    type Kind = HolderKind;

    #[inline]
    fn kind(&self) -> HolderKind {
        HolderKind {
            mode: self.mode,
            state: self.state,
            is_ranked: self.is_ranked,
            may_mix: self.may_mix,
            is_chained: self.is_chained,
            is_entry: self.is_entry,
            is_stand_in: self.intent_of.is_some(),
            has_reservation: self.reservation.is_some(),
            is_shared: self.is_shared,
            is_hastened: self.is_hastened,
        }
    }

    fn transaction(&self) -> TransactionId {
        self.transaction
    }

    fn terms(&self) -> Option<&Terms> {
        self.reservation.as_ref()
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct RowLocks {
    pub holders: Roster<Holder, 1>,
    pub waiters: Roster<Waiter, 0>,
    pub bookings: Bookings,
    pub nominee: Option<Box<Nominee>>,
    pub starvation: Option<Box<Starvation>>,
    pub chain: Chain,
    pub need_for_chain: NeedForChain,
    /// Whether anyone has waited for the row, or followed on it, since it was last free.
    pub has_had_queue: bool,
    pub has_had_deleter: bool,
    /// Some that might go have been left for the next report (`waiters.rs`).
    pub has_untried_waiters: bool,
    /// From when a follower has waited long, until no one waits: see [`Self::seems_stuck`].
    #[serde(skip)]
    pub is_stuck: bool,
    /// How many reports have come since a waiter last had its turn.
    pub still_reports: u32,
}

impl RowLocks {
    /// Grants or refuses a lock, or returns `None` if that depends on how a holder ends.
    pub fn decide(
        &mut self,
        caller: Caller,
        key: &Key,
        want: &Want,
        leaf: &Leaf,
    ) -> Option<Outcome> {
        let transaction = caller.transaction;
        let is_blocked = self.blocks(transaction, want);
        match want.turn {
            Turn::Lazy { may_have_turn: true, .. } if !is_blocked && self.bookings.is_empty() => {}
            Turn::Lazy { .. } | Turn::Restore(_) => return self.book(caller, key, want, leaf),
            _ if self.bookings.send_for_rank(want) => return Some(Outcome::AmongDrawers),
            _ if is_blocked => return None,
            Turn::Draw { is_empty } => return Some(self.bookings.add_drawer(caller, is_empty)),
            _ => {}
        }
        let mut outcome = Outcome::Granted(None);
        let Want { mode, is_brief, is_ranked, may_mix, principal, .. } = *want;
        let mut holder =
            Holder { is_brief, is_ranked, may_mix, principal, ..Holder::new(caller, mode) };
        match &want.premise {
            // The asker's node has put these in other terms.
            Premise::Late | Premise::Mark | Premise::Held | Premise::Lazy { .. } => {
                return Some(Outcome::Refused);
            }
            Premise::Any | Premise::Entry => {
                holder.only_takes = want.is_claim && want.mode == LockMode::Update;
                holder.is_entry = matches!(want.premise, Premise::Entry);
            }
            Premise::Vacant { .. } => unreachable!("a gap is not a row"),
            Premise::Fetch | Premise::Incumbent | Premise::FetchUnlessTaken | Premise::Peek => {
                let mut row = committed(key, leaf);
                if let Some(writer) = want.writer {
                    row.row = leaf.cover_with_own(key, row.row.as_deref(), writer).or(row.row);
                }
                if matches!(want.premise, Premise::Peek) {
                    return Some(Outcome::Granted(Some(row)));
                }
                holder.only_takes =
                    want.may_take_row() && self.holders.of(transaction).any(|it| it.only_takes);
                outcome = self.grant_with(row, want);
            }
            Premise::Successor { forecast, may_follow, .. } => {
                let is_forecast = self.chain.ends_in_forecast();
                let (row, predecessor) = match self.chain.tail(self.waiters.len(), self.is_stuck) {
                    Tail::Committed => (committed(key, leaf), None),
                    Tail::Offered(offer, row) if *may_follow && !self.chain.has(transaction) => {
                        (LockedRow { row: Some(row.clone()), changed: Timestamp::MAX }, Some(offer))
                    }
                    _ if self.writers().all(|it| it.transaction == transaction) => {
                        (committed(key, leaf), None)
                    }
                    _ => return None,
                };
                if let Some(row) = &row.row
                    && !self.chain.has(transaction)
                {
                    let forecast = forecast.as_ref().and_then(|forecast| forecast.apply(row));
                    self.chain.join(OfferId { transaction, version: caller.ticket }, forecast);
                    holder.is_chained = true;
                }
                self.has_had_queue |= predecessor.is_some();
                outcome = match predecessor {
                    Some(_) => {
                        Outcome::Chained { row, predecessor, is_forecast, crowd: self.crowd() }
                    }
                    None => self.grant_with(row, want),
                };
            }
            Premise::AbsentSince(since) => {
                if !matches!(leaf.newest(key), (None, changed) if changed <= *since)
                    || want.finds_own_intent(key, leaf)
                {
                    return Some(Outcome::Refused);
                }
            }
            Premise::Absent | Premise::Present => {
                if leaf.newest(key).0.is_some() != matches!(want.premise, Premise::Present) {
                    return Some(Outcome::Refused);
                }
            }
            Premise::Allows { increment, is_exclusive } => {
                let Some(row) = leaf.newest(key).0 else { return Some(Outcome::Refused) };
                let Some(terms) = Terms::of(increment, &row) else { return Some(Outcome::Refused) };
                let reserved = self.reserved();
                if !reserved.admits(&terms, &row) {
                    // A wait in vain would hold up all who come after it.
                    let depends = self.writers().any(|holder| holder.transaction != transaction)
                        && !reserved.rule_out(&terms, &row)
                        // The others may be held for its rank.
                        && !(is_ranked && self.holders.of(transaction).any(|it| it.is_ranked));
                    return (!depends || planted!(refuse_without_waiting))
                        .then_some(Outcome::Refused);
                }
                if matches!(want.turn, Turn::Unbooked(_))
                    && !self.admits_beside_bookings(want, &terms, &row)
                {
                    return None;
                }
                self.bookings.note_reserved(transaction, want);
                holder.reservation = Some(terms);
                (holder.is_shared, holder.state) = (!is_exclusive, want.state);
                let unstamped = self.unstamped_before(transaction, holder.is_shared);
                // A reader must not have to wait for its predecessor too.
                holder.is_brief &= unstamped.predecessor.is_none();
                outcome = unstamped.into_outcome(
                    self.has_had_queue && !is_ranked
                        || *is_exclusive && self.writers().next().is_some(),
                );
                let is_mixed =
                    may_mix && self.holders.any(|it| it.may_mix && it.is_ranked != is_ranked);
                let crowd = self.holders.count(|it| it.is_shared).try_into().unwrap_or(u16::MAX);
                if is_mixed || crowd >= MANY_SHARERS && matches!(outcome, Outcome::Granted(_)) {
                    outcome = Outcome::Shared { crowd, is_mixed };
                }
            }
        }
        holder.is_hastened =
            !want.is_claim && !matches!(outcome, Outcome::Granted(_) | Outcome::Shared { .. });
        self.holders.push(holder);
        Some(outcome)
    }

    /// Whether a booking or a holder is in the way.
    pub fn blocks(&self, transaction: TransactionId, want: &Want) -> bool {
        self.bookings.block(want) || self.blockers(transaction, want).next().is_some()
    }

    /// A quiet row trusts no forecast, so a follower waits there until the holder commits. But by way of other rows the holder
    /// may be following it. No one sees that cycle, and every chain that it touches stands still until someone's patience ends.
    /// So the row comes to trust forecasts. A cycle is then one of followers alone, which the sequencer breaks at once.
    pub fn seems_stuck(&self) -> bool {
        let has_waited_long = |waiter: &Waiter| {
            waiter.age >= REPORTS_UNTIL_STUCK
                && matches!(waiter.want().premise, Premise::Successor { .. })
        };
        !self.is_stuck
            && self.waiters.front().is_some_and(has_waited_long)
            && Shortcut::LateTrust.is_on()
    }

    /// Besides a writer that is about to be granted the row.
    fn crowd(&self) -> u16 {
        (self.chain.len().saturating_sub(1) + self.waiters.len()).try_into().unwrap_or(u16::MAX)
    }

    pub fn grant_with(&self, row: LockedRow, want: &Want) -> Outcome {
        match self.has_had_queue && want.mode.writes() {
            true => {
                Outcome::Chained { row, predecessor: None, is_forecast: false, crowd: self.crowd() }
            }
            false => Outcome::Granted(Some(row)),
        }
    }

    /// Whether a transaction that asks for more goes before the queue, which may be waiting for it.
    /// A foreign key's check is in the way of few, and must not let a whole chain past the others.
    pub fn is_upgrade(&self, transaction: TransactionId, want: &Want) -> bool {
        let mut held = want.names(transaction).flat_map(|name| self.holders.of(name));
        self.bookings.has(transaction)
            || held.any(|holder| {
                holder.mode > LockMode::KeyShare
                    || self.waiters.any(|it| it.mode.conflicts_with(holder.mode))
            })
    }

    pub fn drop_followers(&mut self, followers: Vec<TransactionId>) {
        followers
            .into_iter()
            .for_each(|it| self.holders.remove_own(it, |holder| holder.is_chained));
    }

    /// Whether this is an insert of a key whose row its holders have only locked.
    pub fn is_taken(&self, key: &Key, want: &Want, leaf: &Leaf) -> bool {
        matches!(
            want.premise,
            Premise::Absent | Premise::AbsentSince(_) | Premise::FetchUnlessTaken
        ) && !self.holders.any(|it| !it.mode.only_locks())
            && self.bookings.is_empty()
            && leaf.newest(key).0.is_some()
    }

    /// The sum of the holders' reservations.
    pub fn reserved(&self) -> Terms {
        self.holders.sum(|it| it.has_reservation)
    }

    /// Without stand-ins and the nominee, which may go with no release.
    pub fn granted(&self) -> impl Iterator<Item = &Holder> {
        self.holders.iter().filter(|holder| self.is_granted(holder))
    }

    pub fn is_granted(&self, holder: &Holder) -> bool {
        let nominee = self.nominee.as_ref().map(|it| it.waiter.operation.transaction);
        holder.intent_of.is_none() && Some(holder.transaction) != nominee
    }

    /// Those whose installs will come.
    pub fn writers(&self) -> impl Iterator<Item = &Holder> {
        self.holders.alike(HolderKind::is_writer)
    }

    /// Gives a transaction that holds a stronger lock this one too, unless it has it.
    pub fn grant_beneath(&mut self, transaction: TransactionId, mode: LockMode) {
        let own = || self.holders.of(transaction).filter(|it| it.intent_of.is_none());
        let stronger = own().find(|it| it.mode > mode).map(|it| (it.grant, it.principal));
        if !own().any(|it| it.mode == mode && it.reservation.is_none())
            && let Some((grant, principal)) = stronger
        {
            self.holders.push(Holder { principal, ..Holder::of(transaction, grant, mode) });
        }
    }

    pub fn stand_ins(&self) -> impl Iterator<Item = &Holder> {
        self.holders.alike(|it| it.is_stand_in)
    }

    /// Says whether there were any.
    pub fn remove_stand_ins(&mut self, test: impl Fn(&Holder) -> bool) -> bool {
        let ranks = ranks_where(self.holders.entries_alike(0, |it| it.is_stand_in), test);
        let has_any = !ranks.is_empty();
        self.holders.remove_all(ranks);
        has_any
    }

    #[inline]
    pub fn drop_idle_stand_ins(&mut self) {
        if self.waiters.is_empty() && self.stand_ins().next().is_some() {
            self.remove_stand_ins(|_| true);
        }
    }

    pub fn is_held_by_deleter(&self) -> bool {
        self.holders.any(|it| it.mode == LockMode::Delete)
    }

    /// Why the first waiter can't overlap with the holders.
    pub fn obstacle(&self) -> Option<Obstacle> {
        let waiter = self.nominee.as_ref().map(|it| &it.waiter).or(self.waiters.front())?;
        let (transaction, want) = (waiter.operation.transaction, waiter.want());
        let blocker = self.blockers(transaction, want).next();
        Some(match (&want.premise, blocker) {
            _ if want.takes_turn() || self.bookings.block(want) => Obstacle::LazyTurn,
            (_, Some(holder)) if !holder.mode.writes() => Obstacle::SharedLock,
            (Premise::Allows { .. }, None) => Obstacle::BoundInDoubt,
            (Premise::Allows { .. }, Some(holder)) if holder.reservation.is_some() => {
                match want.turn {
                    Turn::Ordinary | Turn::Holding => Obstacle::OpenIncrement,
                    _ => Obstacle::LazyTurn,
                }
            }
            (Premise::Allows { .. }, Some(_)) => Obstacle::HolderReads,
            (Premise::Successor { .. }, Some(holder)) if holder.reservation.is_some() => {
                Obstacle::WaiterReads
            }
            (Premise::Successor { .. }, _) if self.chain.has_failed() => Obstacle::ForecastsFail,
            (Premise::Successor { .. }, _) => Obstacle::NoOffer,
            _ => Obstacle::CannotFollow,
        })
    }

    pub fn is_empty(&self) -> bool {
        self.holders.is_empty() && self.waiters.is_empty() && self.bookings.is_empty()
    }
}

/// For a request that finds a deleter in its way as it arrives.
pub fn refusal_of(want: &Want) -> Outcome {
    want.incumbent_at.map_or(Outcome::Refused, Outcome::TooLate)
}

pub fn committed(key: &Key, leaf: &Leaf) -> LockedRow {
    let (row, changed) = leaf.newest(key);
    LockedRow { row: row.map(|row| Row::from(row.into_owned())), changed }
}
