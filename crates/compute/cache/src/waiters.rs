//! A row's queue: where a newcomer stands in it, and whose turn is next.
//!
//! From the front: those that hold the row already, those that come for a booking's turn in the order of their bookings,
//! the drawers in the order of their ranks, and all others.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tidepool_base::{Edit, Incarnation, Key, Shortcut, Timestamp, TransactionId, mark};
use tidepool_btree::Leaf;
use tidepool_protocol::{LockMode, Premise};

use crate::bookings::Turn;
use crate::line::{Awaits, State};
use crate::message::{Action, Interest, Operation, Outcome, Want};
use crate::nomination::Grant;
use crate::outbox::Outbox;
use crate::roster::{Member, Rank, ranks_where};
use crate::row_locks::{RowLocks, refusal_of};
use crate::starvation::waits_for_checks;

/// A shorter queue keeps the order of arrival.
const LEAST_WAITERS_FOR_COHORTS: usize = 12;
/// With fewer, each has the row in turn, and keeps it though it no longer matches, as in PostgreSQL.
const LEAST_WAITERS_TO_RECHECK: usize = 4;
/// A cohort that has grown to this at the front of the queue makes room for others.
const LONGEST_FIRST_COHORT: usize = 64;
/// Those that may pass the first waiter are tried in turn. Once so many of one kind have had to stay, the rest of them are
/// left for the next report, which tries all.
const MOST_TRIES_OF_A_KIND: usize = 8;

/// Where each part of the queue starts.
const UPGRADES: Rank = 1 << 120;
const TURNS: Rank = 2 << 120;
const DRAWERS: Rank = 3 << 120;
const OTHERS: Rank = 4 << 120;
/// Between the last two waiters, and between one and the next that has joined it.
const ROOM: Rank = 1 << 64;
const ROOM_IN_A_RUN: Rank = 1 << 32;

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

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct WaiterKind {
    pub mode: LockMode,
    is_upgrade: bool,
    /// If it is an increment: whether it wants the row to itself.
    is_exclusive: Option<bool>,
    is_ranked: bool,
    follows: bool,
    /// It can enter behind an entry that is in hand.
    is_early: bool,
    pub lacks_snapshot: bool,
    interest: Interest,
    is_lazy: bool,
    /// Those of a kind that have places among the bookings stand in the order of those.
    is_booked: bool,
    is_unbooked: bool,
}

impl WaiterKind {
    fn reserves(self, exclusively: bool) -> bool {
        self.is_exclusive == Some(exclusively) && !self.is_upgrade
    }
}

impl Member for Waiter {
    type Kind = WaiterKind;

    #[inline]
    fn kind(&self) -> WaiterKind {
        let want = self.want();
        WaiterKind {
            mode: want.mode,
            is_upgrade: self.is_upgrade,
            is_exclusive: match want.premise {
                Premise::Allows { is_exclusive, .. } => Some(is_exclusive),
                _ => None,
            },
            is_ranked: want.is_ranked,
            follows: matches!(want.premise, Premise::Successor { .. }),
            is_early: want.awaits == Awaits::All(State::InHand) && !self.is_upgrade,
            lacks_snapshot: want.lacks_snapshot(),
            interest: want.interest,
            is_lazy: want.is_lazy(),
            is_booked: want.takes_turn(),
            is_unbooked: matches!(want.turn, Turn::Unbooked(_)),
        }
    }

    fn transaction(&self) -> TransactionId {
        self.operation.transaction
    }

    fn cohort(&self) -> Option<Incarnation> {
        self.kind().reserves(true).then_some(self.operation.transaction.node)
    }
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
}

impl RowLocks {
    pub fn rank_of_waiter(&self, (transaction, ticket): Grant) -> Option<Rank> {
        Some(self.waiters.entries_of(transaction).find(|(_, it)| it.operation.ticket == ticket)?.0)
    }

    /// With the nominee. The change must leave each of the same kind.
    pub fn for_each_waiter(&mut self, mut change: impl FnMut(&mut Waiter)) {
        self.nominee.iter_mut().for_each(|nominee| change(&mut nominee.waiter));
        self.waiters.for_each_mut(change);
    }

    pub fn enqueue(&mut self, waiter: Waiter) {
        let front = self.waiters.entries().next().map(|(rank, _)| rank);
        if let (Premise::Fetch, Some(front)) = (&waiter.want().premise, front) {
            self.waiters.change(front, |it| it.absentees = it.absentees.saturating_sub(1));
        }
        let rank = match (waiter.is_upgrade, waiter.want().turn) {
            _ if waiter.absentees > 0 => front.map_or(UPGRADES, |it| it.min(UPGRADES)) - 1,
            (true, Turn::Booked(place)) => TURNS + self.bookings.rank_of(place),
            (true, turn) if let Some(rank) = turn.rank() => DRAWERS + Rank::from(rank),
            (true, _) => {
                let last = self.waiters.entries_through(TURNS - 1).next_back();
                last.map_or(UPGRADES, |(rank, _)| rank + 1)
            }
            (false, _) => {
                self.fellow_of(&waiter).and_then(|it| self.rank_after(it)).unwrap_or_else(|| {
                    self.waiters.last_rank().map_or(OTHERS, |last| last.max(OTHERS)) + ROOM
                })
            }
        };
        self.waiters.insert(rank, waiter);
        self.has_had_queue = true;
    }

    /// For a transaction that has become a holder while it waits, as by its delegate's intent. Those before it now wait for it.
    pub fn promote_waiter(&mut self, transaction: TransactionId) {
        let own = self.waiters.entries_of(transaction).find(|(_, it)| !it.is_upgrade);
        if let Some(rank) = own.map(|(rank, _)| rank) {
            mark!(waiter_becomes_a_holder);
            let waiter = self.waiters.remove(rank);
            self.enqueue(Waiter { is_upgrade: true, ..waiter });
        }
    }

    /// Puts back one that had come to the front.
    pub fn enqueue_first(&mut self, waiter: Waiter) {
        let first = self.waiters.first(0, |it| !it.is_upgrade);
        self.waiters.insert(first.map_or(OTHERS + ROOM, |(rank, _)| rank - 1), waiter);
    }

    /// None if that is the end of the queue, or there is no room.
    fn rank_after(&self, rank: Rank) -> Option<Rank> {
        let rank = rank.max(OTHERS);
        let room = self.waiters.first(rank + 1, |_| true)?.0 - rank;
        (room > 1).then(|| rank + ROOM_IN_A_RUN.min(room / 2))
    }

    /// Behind whom a newcomer stands, if not at the end. A reservation joins the last *run* of its own kind, past one of the
    /// other kind: each change of kind costs the row some round trips. The first run takes no one in, so all get their turn.
    fn fellow_of(&self, newcomer: &Waiter) -> Option<Rank> {
        let kind = newcomer.kind();
        let is_exclusive = kind.is_exclusive?;
        if kind.is_ranked
            && let Some(fellow) = self.fellow_among_ranked()
        {
            return Some(fellow);
        } else if is_exclusive
            && Shortcut::Cohorts.is_on()
            && let Some(fellow) = self.fellow_in_cohort(newcomer.operation.transaction.node)
        {
            return Some(fellow);
        }
        let (rank, last) = self.waiters.last(|it| !it.reserves(!is_exclusive))?;
        let (first_unlike, _) = self.waiters.first(0, |it| !it.reserves(is_exclusive))?;
        (last.kind().reserves(is_exclusive) && first_unlike < rank).then_some(rank)
    }

    /// Ranked waiters are granted the row together, and so are those of a chain. If the two alternated, each would have it alone.
    /// So they stand together, past a chain's, and in a long queue past anyone. Once they have the row, the next queue behind those.
    fn fellow_among_ranked(&self) -> Option<Rank> {
        let (rank, _) = self.waiters.last(|it| it.is_ranked)?;
        let passes_only_chain = || self.waiters.first(rank + 1, |it| !it.follows).is_none();
        (self.has_long_queue() || passes_only_chain()).then_some(rank)
    }

    /// In a long queue of open transactions' increments, those of one shard stand together, as in a cohort lock (Dice and
    /// others, 2012): they hand the row on without a hop. The first cohort takes no one in, so all get their turn.
    fn fellow_in_cohort(&self, shard: Incarnation) -> Option<Rank> {
        let start = self.waiters.last(|it| !it.reserves(true)).map_or(0, |(rank, _)| rank + 1);
        let fellow = self
            .waiters
            .last_in_cohort(shard)
            .filter(|&it| it >= start && self.has_long_queue())?;
        let before = self.waiters.entries_through(fellow).rev().take_while(|(it, _)| *it >= start);
        let first = self.waiters.first(start, |_| true);
        let mut others = first.into_iter().chain(before.take(LONGEST_FIRST_COHORT));
        others.any(|(_, it)| it.cohort() != Some(shard)).then_some(fellow)
    }

    fn has_long_queue(&self) -> bool {
        self.waiters.len() >= LEAST_WAITERS_FOR_COHORTS
    }

    /// Passes the lock straight to the waiters whose turn it is.
    #[inline]
    pub fn wake(&mut self, key: &Key, leaf: &Leaf, outbox: &mut Outbox) {
        self.wake_trying(MOST_TRIES_OF_A_KIND, key, leaf, outbox);
    }

    pub fn wake_trying(&mut self, most_tries: usize, key: &Key, leaf: &Leaf, outbox: &mut Outbox) {
        self.answer_nominee(outbox);
        self.has_untried_waiters = false;
        let is_long = self.has_long_queue();
        if !self.waiters.is_empty() {
            self.serve_queue(most_tries, key, leaf, outbox);
        }
        self.drop_idle_stand_ins();
        self.is_stuck &= !self.waiters.is_empty();
        if !self.waiters.is_empty() {
            self.holders.change_alike(
                |it| it.mode.writes() && !it.is_hastened,
                |holder| {
                    holder.is_hastened = true;
                    outbox.hasten(holder.transaction);
                },
            );
            if !(is_long && self.first_early_sharer().is_some()) {
                self.nominate(key, leaf, outbox);
            }
        }
    }

    fn serve_queue(&mut self, most_tries: usize, key: &Key, leaf: &Leaf, outbox: &mut Outbox) {
        let is_long = self.has_long_queue();
        // Between one holder and the next, all who share the row go in: that keeps the next from nothing but a read.
        if is_long && self.is_between_holders() {
            while let Some((rank, sharer)) = self.first_early_sharer()
                && self.may_try(sharer)
                && self.serve(rank, is_long, key, leaf, outbox)
            {}
        }
        // Whether any have had to stay, and whether all of those only wait for an open booking.
        let (mut from, mut has_stayers, mut are_passable) = (0, false, true);
        let mut tries = SmallVec::<[(WaiterKind, usize); 4]>::new();
        while let Some((rank, next)) =
            self.waiters.first(from, |kind| !tries.contains(&(kind, most_tries)))
        {
            let may_pass = next.is_upgrade || are_passable && next.want().overlaps_with_sharers();
            if has_stayers && !may_pass {
                break;
            }
            let kind = next.kind();
            let is_passable = next.want().is_passable(self.bookings.first_open());
            from = rank + 1;
            if self.may_try(next) && self.serve(rank, is_long, key, leaf, outbox) {
                continue;
            }
            if !(waits_for_checks(kind.mode) && self.are_lockers_passed()) {
                (has_stayers, are_passable) = (true, are_passable && is_passable);
            }
            match tries.iter_mut().find(|(other, _)| *other == kind) {
                Some((_, count)) => *count += 1,
                None => tries.push((kind, 1)),
            }
        }
        self.has_untried_waiters = tries.iter().any(|&(_, count)| count == most_tries);
    }

    /// Wherever they stand.
    pub fn serve_checks(&mut self, key: &Key, leaf: &Leaf, outbox: &mut Outbox) {
        let checks = self.waiters.entries_alike(0, |it| it.mode == LockMode::KeyShare);
        for rank in ranks_where(checks, |_| true) {
            self.serve(rank, self.has_long_queue(), key, leaf, outbox);
        }
    }

    /// Among the first waiters, for as long as each can enter behind an entry that is in hand.
    fn first_early_sharer(&self) -> Option<(Rank, &Waiter)> {
        let (rank, sharer) = self.waiters.first(0, |it| it.is_early && it.reserves(false))?;
        let late = self.waiters.first(0, |it| !it.is_early);
        late.is_none_or(|(late, _)| rank < late).then_some((rank, sharer))
    }

    /// If not, it stays as it is.
    fn may_try(&self, waiter: &Waiter) -> bool {
        let Action::Lock { want, wait, .. } = &waiter.operation.action else { unreachable!() };
        let only_books = matches!(want.turn, Turn::Lazy { .. } | Turn::Restore(_));
        self.bookings.send_for_rank(want)
            || !self.bookings.hold_up_commit(want)
                && (!wait || only_books || !self.blocks(waiter.operation.transaction, want))
    }

    /// Says whether the waiter has had its answer.
    fn serve(
        &mut self,
        rank: Rank,
        is_long: bool,
        key: &Key,
        leaf: &Leaf,
        outbox: &mut Outbox,
    ) -> bool {
        let mut waiter = self.waiters.remove(rank);
        // Clients know that it came first, and could tell if a later one passed it.
        if !is_long && waiter.is_reported() && waiter.sets_columns() {
            waiter.want_mut().state = State::Open;
        }
        let caller = waiter.operation.caller();
        let is_ready = waiter.absentees == 0;
        let mut outcome = is_ready.then(|| self.decide(caller, key, waiter.want(), leaf)).flatten();
        if matches!(outcome, Some(Outcome::Refused))
            && waiter.want().keeps_place
            && waiter.is_reported()
            && !is_long
        {
            let (want, lock) =
                (waiter.want_mut(), Want::new(LockMode::NoKeyUpdate, Premise::Present));
            *want = Want { keeps_place: true, incumbent_at: want.incumbent_at, ..lock };
            outcome = self.decide(caller, key, want, leaf);
        }
        match outcome {
            Some(Outcome::Granted(_))
                if matches!(
                    waiter.want(),
                    Want { keeps_place: true, premise: Premise::Present, .. }
                ) =>
            {
                mark!(refused_increment_keeps_its_place);
                self.still_reports = 0;
                outbox.answer(caller, Outcome::RefusedInPlace);
            }
            Some(outcome) => {
                self.still_reports = 0;
                outbox.answer(caller, outcome);
            }
            None if matches!(waiter.operation.action, Action::Lock { wait: false, .. }) => {
                outbox.answer(caller, Outcome::Busy)
            }
            None => {
                self.waiters.insert(rank, waiter);
                return false;
            }
        }
        true
    }

    /// For a request that has just been queued or granted. No one waits for a deleter, or behind one, without
    /// a snapshot. Those that were here before it hear which version of the row they were waiting for.
    pub fn turn_away_behind_deleter(
        &mut self,
        newcomer: TransactionId,
        changed: Timestamp,
        outbox: &mut Outbox,
    ) {
        let waiting = || Some(self.waiters.first(0, |it| it.mode == LockMode::Delete)?.0);
        let Some(from) = self.is_held_by_deleter().then_some(0).or_else(waiting) else { return };
        for rank in ranks_where(self.waiters.entries_alike(from, |it| it.lacks_snapshot), |_| true)
        {
            let waiter = self.waiters.remove(rank);
            let outcome = match waiter.operation.transaction == newcomer {
                true => refusal_of(waiter.want()),
                false => Outcome::TurnedAway(changed),
            };
            outbox.answer(waiter.operation.caller(), outcome);
        }
    }

    /// For an install. Those who wanted the row as it was hear of it now, and not each in its turn.
    pub fn turn_away_outdated(&mut self, written: Timestamp, outbox: &mut Outbox) {
        let is_crowd = self.waiters.len() >= LEAST_WAITERS_TO_RECHECK;
        let outcome = |waiter: &Waiter| match waiter.want().interest {
            _ if waiter.want().is_outdated_by(written) => Some(Outcome::Refused),
            Interest::Conditional if is_crowd => Some(Outcome::TurnedAway(written)),
            _ => None,
        };
        let concerned = self.waiters.entries_alike(0, |it| it.interest != Interest::Lasting);
        for rank in ranks_where(concerned, |waiter| outcome(waiter).is_some()) {
            let waiter = self.waiters.remove(rank);
            outbox.answer(waiter.operation.caller(), outcome(&waiter).expect("it is outdated"));
        }
    }
}
