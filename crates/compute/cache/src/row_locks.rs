//! One row's holders and waiters: who may have it now, and whose turn is next.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tidepool_base::{Edit, Key, Row, Shortcut, Timestamp, TransactionId, planted};
use tidepool_btree::Leaf;
use tidepool_protocol::intent::WriterId;
use tidepool_protocol::{LockMode, LockedRow, Premise};

use crate::bookings::{Bookings, Turn};
use crate::chain::{Chain, Tail};
use crate::escrow::Terms;
use crate::followers::NeedForChain;
use crate::line::State;
use crate::message::{Action, Interest, OfferId, Operation, Outcome, Ticket, Want};
use crate::nomination::Nominee;
use crate::outbox::{Caller, Outbox};
use crate::report::Obstacle;

/// A shorter queue keeps the order of arrival.
const LEAST_WAITERS_FOR_COHORTS: usize = 12;
/// With fewer, each has the row in turn, and keeps it though it no longer matches, as in PostgreSQL.
const LEAST_WAITERS_TO_RECHECK: usize = 4;
/// Each takes a round trip at least, and a holder that waits for no one begins its commit in two.
const REPORTS_UNTIL_STUCK: u32 = 3;

/// One grant. A transaction may have several on a key, and can give up each alone.
#[derive(Debug, Serialize, Deserialize)]
pub struct Holder {
    pub transaction: TransactionId,
    pub grant: Ticket,
    pub mode: LockMode,
    pub is_brief: bool,
    /// See [`Want::is_ranked`].
    pub is_ranked: bool,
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

#[derive(Debug, Serialize, Deserialize)]
pub struct Waiter {
    pub operation: Operation,
    /// It holds the key already, so it goes before the queue, which may be waiting for it.
    pub is_upgrade: bool,
    /// How many reports have found it here.
    pub age: u32,
    /// For a holder that now deletes the row: how many waiters it has turned away that have yet to
    /// come back. One whose snapshot is not older than its commit may fail with 40001.
    pub absentees: usize,
}

impl Waiter {
    pub fn want(&self) -> &Want {
        let Action::Lock { want, .. } = &self.operation.action else { unreachable!() };
        want
    }

    pub fn want_mut(&mut self) -> &mut Want {
        let Action::Lock { want, .. } = &mut self.operation.action else { unreachable!() };
        want
    }

    /// Whether the search for deadlocks and the views are to hear of it.
    pub fn is_reported(&self) -> bool {
        self.age > 1 && !self.want().is_ahead
    }

    fn sets_columns(&self) -> bool {
        let Premise::Allows { increment, .. } = &self.want().premise else { return false };
        increment.edits.iter().any(|edit| matches!(edit, Edit::Set { .. }))
    }

    pub fn reserves(&self, exclusively: bool) -> bool {
        let Premise::Allows { is_exclusive, .. } = self.want().premise else { return false };
        is_exclusive == exclusively && !self.is_upgrade
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct RowLocks {
    pub holders: SmallVec<[Holder; 1]>,
    /// The sum of the holders' reservations.
    pub reserved: Terms,
    pub waiters: VecDeque<Waiter>,
    pub bookings: Bookings,
    pub nominee: Option<Box<Nominee>>,
    pub chain: Chain,
    pub need_for_chain: NeedForChain,
    /// Whether anyone has waited for the row, or followed on it, since it was last free.
    pub has_had_queue: bool,
    pub has_had_deleter: bool,
    pub has_stand_ins: bool,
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
        let is_blocked = self.bookings.block(want)
            || self.holders.iter().any(|holder| holder.blocks(transaction, want));
        match want.turn {
            Turn::Lazy { may_have_turn: true, .. } if !is_blocked && self.bookings.is_empty() => {}
            Turn::Lazy { .. } | Turn::Restore(_) => return self.book(caller, key, want, leaf),
            _ if is_blocked => return None,
            _ => {}
        }
        let mut outcome = Outcome::Granted(None);
        let Want { mode, is_brief, is_ranked, principal, .. } = *want;
        let mut holder = Holder { is_brief, is_ranked, principal, ..Holder::new(caller, mode) };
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
                let has_taken = |it: &Holder| it.only_takes && it.transaction == transaction;
                holder.only_takes = want.may_take_row() && self.holders.iter().any(has_taken);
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
                if !self.admits(&terms, &row) {
                    // A wait in vain would hold up all who come after it.
                    let depends = self.writers().any(|holder| holder.transaction != transaction)
                        && !self.reserved.rule_out(&terms, &row);
                    return (!depends || planted!(refuse_without_waiting))
                        .then_some(Outcome::Refused);
                }
                if matches!(want.turn, Turn::Unbooked(_))
                    && !self.admits_beside_bookings(want, &terms, &row)
                {
                    return None;
                }
                self.bookings.note_reserved(transaction);
                self.reserved.add(&terms);
                holder.reservation = Some(terms);
                (holder.is_shared, holder.state) = (!is_exclusive, want.state);
                let unstamped = self.unstamped_before(transaction, holder.is_shared);
                // A reader must not have to wait for its predecessor too.
                holder.is_brief &= unstamped.predecessor.is_none();
                outcome = unstamped.into_outcome(
                    self.has_had_queue && !is_ranked
                        || *is_exclusive && self.writers().next().is_some(),
                );
            }
        }
        holder.is_hastened = !want.is_claim && !matches!(outcome, Outcome::Granted(_));
        self.holders.push(holder);
        Some(outcome)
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
        let is_own = |by| by == transaction || Some(by) == want.principal;
        let mut held = self.holders.iter().filter(|holder| is_own(holder.transaction));
        self.bookings.has(transaction)
            || held.any(|holder| {
                holder.mode > LockMode::KeyShare
                    || self
                        .waiters
                        .iter()
                        .any(|waiter| waiter.want().mode.conflicts_with(holder.mode))
            })
    }

    pub fn drop_followers(&mut self, followers: Vec<TransactionId>) {
        if !followers.is_empty() {
            self.remove_holders(|holder| {
                holder.is_chained && followers.contains(&holder.transaction)
            });
        }
    }

    /// Whether this is an insert of a key whose row its holders have only locked.
    pub fn is_taken(&self, key: &Key, want: &Want, leaf: &Leaf) -> bool {
        matches!(
            want.premise,
            Premise::Absent | Premise::AbsentSince(_) | Premise::FetchUnlessTaken
        ) && self.holders.iter().all(|holder| holder.mode.only_locks())
            && self.bookings.is_empty()
            && leaf.newest(key).0.is_some()
    }

    pub fn admits(&mut self, terms: &Terms, row: &[u8]) -> bool {
        self.reserved.admits(terms, row) || {
            self.reserved = Terms::default();
            for reservation in self.holders.iter().filter_map(|holder| holder.reservation.as_ref())
            {
                self.reserved.add(reservation);
            }
            self.reserved.admits(terms, row)
        }
    }

    /// Without stand-ins and the nominee, which may go with no release.
    pub fn granted(&self) -> impl Iterator<Item = &Holder> {
        let nominee = self.nominee.as_ref().map(|it| it.waiter.operation.transaction);
        self.holders
            .iter()
            .filter(move |it| it.intent_of.is_none() && Some(it.transaction) != nominee)
    }

    /// Those whose installs will come.
    pub fn writers(&self) -> impl Iterator<Item = &Holder> {
        self.holders.iter().filter(|holder| holder.mode.writes() && holder.intent_of.is_none())
    }

    /// Gives a transaction that holds a stronger lock this one too, unless it has it.
    pub fn grant_beneath(&mut self, transaction: TransactionId, mode: LockMode) {
        let own = || {
            self.holders.iter().filter(|it| it.transaction == transaction && it.intent_of.is_none())
        };
        if !own().any(|it| it.mode == mode && it.reservation.is_none())
            && let Some(&Holder { grant, principal, .. }) = own().find(|it| it.mode > mode)
        {
            self.holders.push(Holder { principal, ..Holder::of(transaction, grant, mode) });
        }
    }

    pub fn remove_holders(&mut self, is_removed: impl Fn(&Holder) -> bool) {
        let mut index = 0;
        while let Some(offset) = self.holders[index..].iter().position(&is_removed) {
            index += offset;
            if let Some(reservation) = self.holders.swap_remove(index).reservation {
                self.reserved.subtract(&reservation);
            }
        }
    }

    /// At the end, except that a reservation joins the last *run* of its own kind, past one of the
    /// other kind: each change of kind costs the row some round trips. The first run takes no one
    /// in, so all get their turn.
    pub fn place_in_queue(&self, transaction: TransactionId, want: &Want) -> usize {
        let end = self.waiters.len();
        let Premise::Allows { is_exclusive: kind, .. } = want.premise else { return end };
        if want.is_ranked
            && let Some(place) = self.place_among_ranked()
        {
            return place;
        } else if kind
            && Shortcut::Cohorts.is_on()
            && let Some(place) = self.place_in_cohort(transaction)
        {
            return place;
        }
        let place = end - self.waiters.iter().rev().take_while(|it| it.reserves(!kind)).count();
        let mut before = self.waiters.range(..place).rev();
        let joins = place < end
            && before.next().is_some_and(|it| it.reserves(kind))
            && before.any(|it| !it.reserves(kind));
        if joins { place } else { end }
    }

    /// Ranked waiters are granted the row together, and so are those of a chain. If the two alternated, each would have it alone.
    /// So they stand together, past a chain's, and in a long queue past anyone. Once they have the row, the next queue behind those.
    fn place_among_ranked(&self) -> Option<usize> {
        let place = 1 + self.waiters.iter().rposition(|it| it.want().is_ranked)?;
        let follows = |it: &Waiter| matches!(it.want().premise, Premise::Successor { .. });
        let is_long = self.waiters.len() >= LEAST_WAITERS_FOR_COHORTS;
        (is_long || self.waiters.range(place..).all(follows)).then_some(place)
    }

    /// In a long queue of open transactions' increments, those of one shard stand together, as in a cohort lock (Dice and
    /// others, 2012): they hand the row on without a hop. The first cohort takes no one in, so all get their turn.
    fn place_in_cohort(&self, transaction: TransactionId) -> Option<usize> {
        let is_fellow = |it: &Waiter| it.operation.transaction.node == transaction.node;
        let mut increments = self.waiters.iter().rev().take_while(|it| it.reserves(true));
        let place = self.waiters.len() - increments.position(is_fellow)?;
        (self.waiters.len() >= LEAST_WAITERS_FOR_COHORTS && !increments.all(is_fellow))
            .then_some(place)
    }

    fn keeps_waiting(&self, waiter: &Waiter) -> bool {
        let Operation { transaction, action: Action::Lock { want, wait: true, .. }, .. } =
            &waiter.operation
        else {
            return false;
        };
        self.bookings.block(want) || self.holders.iter().any(|it| it.blocks(*transaction, want))
    }

    /// Passes the lock straight to the waiters whose turn it is.
    pub fn wake(&mut self, key: &Key, leaf: &Leaf, outbox: &mut Outbox) {
        self.answer_nominee(outbox);
        let is_long = self.waiters.len() >= LEAST_WAITERS_FOR_COHORTS;
        if is_long {
            self.let_sharers_go_first();
        }
        // The first `passable` of those before `index` only wait for an open booking.
        let (mut index, mut passable, first_open) = (0, 0, self.bookings.first_open());
        while let Some(next) = self.waiters.get(index) {
            let may_pass = index == passable && next.want().overlaps_with_sharers();
            if !(index == 0 || next.is_upgrade || may_pass) {
                break;
            } else if next.want().is_passable(first_open) {
                (passable, index) = (passable + usize::from(index == passable), index + 1);
                continue;
            } else if next.want().takes_turn() && self.keeps_waiting(next) {
                // There may be thousands, and to take one out and put it back moves the others.
                index += 1;
                continue;
            }
            let mut waiter = self.waiters.remove(index).expect("it was just seen");
            // Clients know that it came first, and could tell if a later one passed it.
            if !is_long && waiter.is_reported() && waiter.sets_columns() {
                waiter.want_mut().state = State::Open;
            }
            let caller = waiter.operation.caller();
            let is_ready = waiter.absentees == 0;
            match is_ready.then(|| self.decide(caller, key, waiter.want(), leaf)).flatten() {
                Some(outcome) => {
                    self.still_reports = 0;
                    outbox.answer(caller, outcome);
                }
                None if matches!(waiter.operation.action, Action::Lock { wait: false, .. }) => {
                    outbox.answer(caller, Outcome::Busy)
                }
                None => {
                    self.waiters.insert(index, waiter);
                    index += 1;
                }
            }
        }
        self.drop_idle_stand_ins();
        self.is_stuck &= !self.waiters.is_empty();
        if !self.waiters.is_empty() {
            for holder in self.holders.iter_mut().filter(|it| it.mode.writes() && !it.is_hastened) {
                holder.is_hastened = true;
                outbox.hasten(holder.transaction);
            }
            if !(is_long && self.early_waiters().any(|it| it.reserves(false))) {
                self.nominate(key, leaf, outbox);
            }
        }
    }

    #[inline]
    pub fn drop_idle_stand_ins(&mut self) {
        if self.has_stand_ins && self.waiters.is_empty() {
            self.has_stand_ins = false;
            self.remove_holders(|holder| holder.intent_of.is_some());
        }
    }

    pub fn is_held_by_deleter(&self) -> bool {
        self.holders.iter().any(|holder| holder.mode == LockMode::Delete)
    }

    /// For a request that has just been queued or granted. No one waits for a deleter, or behind one, without
    /// a snapshot. Those that were here before it hear which version of the row they were waiting for.
    pub fn turn_away_behind_deleter(
        &mut self,
        newcomer: TransactionId,
        changed: Timestamp,
        outbox: &mut Outbox,
    ) {
        let mut is_behind = self.is_held_by_deleter();
        self.waiters.retain(|waiter| {
            is_behind |= waiter.want().may_take_row();
            let is_refused = is_behind && waiter.want().lacks_snapshot();
            if is_refused {
                let outcome = match waiter.operation.transaction == newcomer {
                    true => refusal_of(waiter.want()),
                    false => Outcome::TurnedAway(changed),
                };
                outbox.answer(waiter.operation.caller(), outcome);
            }
            !is_refused
        });
    }

    /// For an install. Those who wanted the row as it was hear of it now, and not each in its turn.
    pub fn turn_away_outdated(&mut self, written: Timestamp, outbox: &mut Outbox) {
        let is_crowd = self.waiters.len() >= LEAST_WAITERS_TO_RECHECK;
        self.waiters.retain(|waiter| {
            let outcome = match waiter.want().interest {
                _ if waiter.want().is_outdated_by(written) => Outcome::Refused,
                Interest::Conditional if is_crowd => Outcome::TurnedAway(written),
                _ => return true,
            };
            outbox.answer(waiter.operation.caller(), outcome);
            false
        });
    }

    /// Why the first waiter can't overlap with the holders.
    pub fn obstacle(&self) -> Option<Obstacle> {
        let waiter = self.nominee.as_ref().map(|it| &it.waiter).or(self.waiters.front())?;
        let (transaction, want) = (waiter.operation.transaction, waiter.want());
        let mut others = self.holders.iter().filter(|holder| holder.transaction != transaction);
        let blocker = others.find(|holder| holder.blocks(transaction, want));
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
