//! Lazy increments: when a transaction takes its turn on the rows that it has only booked.
//!
//! A booking is a premise that the client has heard of. If it holds when the turn is taken, the transaction is as one that ran
//! the increment at that moment. If not, it fails with [`EngineError::LostTurn`].
//!
//! **Invariant.** A transaction that lacks a turn has learnt nothing since that increment, except what its own locks keep true until
//! then: that a key is free, or a parent there. It has also used definitions, so those must be the same at its turn, as its rows must be.
//! It takes all its turns together, in the order of their statements.
//!
//! | Before it | It needs each row |
//! |---|---|
//! | commits | shared with other commits |
//! | draws its one ordered value | shared with other drawers, who commit in the order of their draws (`ranking.rs`) |
//! | does anything else | to itself |
//!
//! As at the gate, the last is the default, and [`may_go_without_turns`] lists the exceptions.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use tidepool_base::{Edit, Increment, Timestamp, TreeId, mark, planted};

use super::buffer::{Buffer, Step};
use super::draws::{DrawingHabit, MOST_SEQUENCES_KNOWN};
use super::gate::DefinitionsMark;
use super::{Result, State, Transaction};
use crate::{
    Booking, Draw, EngineError, KeyLock, LockMode, LockedRow, Premise, Reply, Request, RowKey,
    TableLockMode, WaitPolicy,
};

const TRUST_NEEDED: i16 = 2;
const TRUST_LIMIT: i16 = 256;
const COST_OF_DETOUR: i16 = 64;
/// For how many increments a connection stays away from bookings, after one has come too late for its turns.
const INCREMENTS_AFTER_MISS: u8 = 32;
/// One in 256 transactions may have one. A kind that has more takes its turns at once, for 2,000 runs or so.
const COST_OF_DEADLOCK: i16 = 2048;
const CREDIT_LIMIT: i16 = 3 * COST_OF_DEADLOCK;
const CREDIT_FOR_BOOKING: i16 = 8;

/// What has lately become of the transactions that begin with one statement.
#[derive(Debug, Default)]
pub(super) struct TurnHabit {
    /// By sequence: how many have needed no more than their commit after a draw. One that wants a shared row
    /// to itself after all must let later drawers go first, and then fails.
    sharing: Scores,
    /// By the tree of the first increment. Those whose later locks keep meeting need that row as a mutex from the start, and so don't book.
    deadlocks: Scores,
}

#[derive(Debug, Default)]
struct Scores(RefCell<BTreeMap<TreeId, i16>>);

impl Scores {
    /// Returns the new score.
    fn add(&self, tree: TreeId, more: i16, (least, most): (i16, i16)) -> i16 {
        let all = &mut *self.0.borrow_mut();
        // Those of dropped trees go some day.
        if all.len() >= MOST_SEQUENCES_KNOWN && !all.contains_key(&tree) {
            all.pop_first();
        }
        let score = all.entry(tree).or_default();
        *score = (*score + more).clamp(least, most);
        *score
    }
}

impl TurnHabit {
    /// Says whether its draws may share rows.
    fn add_trust(&self, sequence: TreeId, more: i16) -> bool {
        self.sharing.add(sequence, more, (-TRUST_LIMIT, TRUST_LIMIT)) >= TRUST_NEEDED
    }

    /// Says whether its increments may be booked. One deadlock does not stop that.
    fn add_debt(&self, tree: TreeId, more: i16) -> bool {
        self.deadlocks.add(tree, more, (0, CREDIT_LIMIT)) <= COST_OF_DEADLOCK
    }

    /// For a transaction's first increment.
    fn allows_booking(&self, tree: TreeId) -> bool {
        self.add_debt(tree, -1) && self.add_debt(tree, 1 - CREDIT_FOR_BOOKING)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Share {
    None,
    ForDraw,
    /// It outlives a commit that is turned down.
    ForCommit,
}

#[derive(Default)]
pub(super) struct Turns {
    /// The rows that it does not have to itself, in the order of their statements.
    booked: Vec<(Booking, Share)>,
    /// For each further booking of such a row: its step, and what was booked there before.
    further: Vec<(Step, RowKey, Arc<Increment>)>,
    has_ever_booked: bool,
    /// As its engine has said, with [`Reply::DispensedInTurn`].
    has_rank: bool,
    /// As they were at the first of those bookings.
    definitions: Option<DefinitionsMark>,
    /// Whether it has gone by any since.
    has_used_definitions: bool,
    /// It is giving up locks whose answers it has not relied on.
    is_retracting: bool,
    /// It has needed them where it could not wait, so its second run takes them first.
    are_overdue: bool,
    habit: Option<Rc<DrawingHabit>>,
    /// The sequence of its last draw, until it does anything that needs its rows to itself.
    watched: Option<TreeId>,
    /// The tree of its first increment, and whether its habit lets it book.
    first: Option<(TreeId, bool)>,
}

impl Turns {
    pub fn are_lacking(&self) -> bool {
        !self.booked.is_empty()
    }

    pub fn has_ever_booked(&self) -> bool {
        self.has_ever_booked
    }

    pub fn note_use_of_definitions(&mut self) {
        self.has_used_definitions = true;
    }

    /// The premise of a lazy increment. To have its turn at once, it must not be ahead of an earlier one.
    pub fn premise(&self, increment: Arc<Increment>, is_first: bool) -> Premise {
        let may_have_turn = is_first && self.booked.iter().all(|it| it.1 != Share::None);
        Premise::Lazy { increment, may_have_turn }
    }

    pub fn note_increment(&mut self, tree: TreeId) {
        let allows = || self.habit.as_ref().is_none_or(|it| it.turns.allows_booking(tree));
        self.first = self.first.or_else(|| Some((tree, allows())));
    }

    pub fn note_deadlock(&self) {
        if let (Some(habit), Some((tree, true))) = (&self.habit, self.first) {
            habit.turns.add_debt(tree, COST_OF_DEADLOCK);
        }
    }

    /// Comes after a rollback to a savepoint.
    pub fn forget_undone(&mut self, buffer: &Buffer, from: Step) {
        while let Some((_, row, before)) = self.further.pop_if(|it| it.0 >= from) {
            self.mere_booking(&row).into_iter().for_each(|it| it.increment = before.clone());
        }
        self.booked.retain(|(it, _)| buffer.find(&it.row).is_some_and(|it| it.newest().is_some()));
    }

    /// All that it has added to a row of which it has no share yet.
    pub fn booking_of(&self, row: &RowKey) -> Option<&Increment> {
        let booked = self.booked.iter().find(|it| it.1 == Share::None && it.0.row == *row);
        booked.map(|it| &*it.0.increment)
    }

    fn mere_booking(&mut self, row: &RowKey) -> Option<&mut Booking> {
        let booked = self.booked.iter_mut().find(|it| it.1 == Share::None && it.0.row == *row);
        booked.map(|it| &mut it.0)
    }

    /// A row has one turn, at the place of its first booking.
    fn add_booking(&mut self, booking: Booking, buffer: &mut Buffer) {
        let Some(first) = self.mere_booking(&booking.row) else {
            return self.booked.push((booking, Share::None));
        };
        let both = first.increment.then(&booking.increment).expect("that was tried before");
        let before = std::mem::replace(&mut first.increment, both.into());
        self.further.push((buffer.take_step(), booking.row, before));
    }

    fn has(&self, share: Share) -> bool {
        self.booked.iter().any(|it| it.1 == share)
    }

    #[inline]
    fn end_watch(&mut self, trust: i16) {
        if let Some(sequence) = self.watched.take() {
            self.habit.iter().for_each(|habit| _ = habit.turns.add_trust(sequence, trust));
        }
    }

    /// For a transaction that needs its rows to itself. Says whether any is lacking.
    #[inline]
    pub fn note_need(&mut self) -> bool {
        self.end_watch(-COST_OF_DETOUR);
        self.are_lacking()
    }

    /// For a draw that has brought values.
    pub fn note_drawn(&mut self, sequence: TreeId, has_increments: bool) {
        self.watched = has_increments.then_some(sequence);
    }

    /// The earliest [`Booking::since`] of the rows that it has no share of.
    fn since(&self) -> Option<Timestamp> {
        self.booked.iter().filter(|it| it.1 == Share::None).map(|it| it.0.since).min()
    }

    fn reservations(&self, is_exclusive: bool) -> Vec<KeyLock> {
        let reservation = |(booking, share): &(Booking, Share)| {
            // A share has reserved the amount already.
            let increment =
                if *share == Share::None { booking.increment.clone() } else { Arc::default() };
            let premise = Premise::Allows { increment, is_exclusive };
            (booking.row.clone(), LockMode::NoKeyUpdate, premise)
        };
        self.booked.iter().map(reservation).collect()
    }
}

impl State {
    #[inline]
    pub(super) fn needs_turns_for(&mut self, request: &Request) -> bool {
        (self.turns.are_lacking() || self.turns.watched.is_some())
            && !self.may_go_without_turns(request)
            && self.turns.note_need()
    }

    /// Whether a lock that it took now would last until its turns. A rollback to a savepoint can't wait for those, and its
    /// client would keep the answer.
    pub(super) fn keeps_locks_until_turns(&self) -> bool {
        self.savepoints.is_empty()
    }

    fn may_go_without_turns(&self, request: &Request) -> bool {
        match request {
            // The lock keeps each of these answers true. If one is refused, its statement looks at the row, with its turns.
            Request::Acquire(needs) | Request::TryAcquire(needs) => {
                self.keeps_locks_until_turns()
                    && needs.iter().all(|(.., premise)| {
                        matches!(
                            premise,
                            Premise::Lazy { .. }
                                | Premise::Allows { is_exclusive: false, .. }
                                | Premise::FetchUnlessTaken
                                | Premise::Late
                                | Premise::Present
                        )
                    })
            }
            Request::Reserve { is_exclusive: false, .. }
            | Request::Lock { wait: WaitPolicy::UnlessTaken, .. } => self.keeps_locks_until_turns(),
            // Any other lock that goes has told it something.
            Request::Unlock(_) | Request::Weaken(_) => self.turns.is_retracting,
            // Their callers have taken what they need.
            Request::TakeTurns { .. } | Request::Sequence(..) | Request::Commit(_) => true,
            // What it makes of these hints becomes a guard of an increment, which is judged at its turn.
            Request::Glance(_) | Request::Glimpse(_) => true,
            // The definitions are compared at its turn.
            Request::TableLock { mode: TableLockMode::Shared, .. } => true,
            // These have no answer.
            Request::Leave(_)
            | Request::KeepMarks(_)
            | Request::LeaveChains
            | Request::Unfollow
            | Request::Accompany(_)
            | Request::DrawEarly(_)
            | Request::DiscardDraw => true,
            _ => planted!(sql_read_takes_no_turn),
        }
    }

    /// Takes what concerns its turns out of a reply.
    #[inline]
    pub(super) fn note_turns_in(&mut self, reply: Reply) -> Reply {
        let State { turns, attempt, buffer, .. } = self;
        match reply {
            Reply::Booked(rows, bookings) => {
                mark!(increment_is_booked);
                if !turns.are_lacking() {
                    turns.definitions =
                        attempt.gate.as_ref().and_then(|it| Some(it.definitions()?.mark()));
                    turns.has_used_definitions = attempt.premises.schema().is_some();
                }
                turns.has_ever_booked = true;
                bookings.into_iter().for_each(|it| turns.add_booking(it, buffer));
                Reply::Locked(rows)
            }
            Reply::DispensedInTurn(dispensed) => {
                turns.has_rank = true;
                Reply::Dispensed(dispensed)
            }
            other => other,
        }
    }

    /// Whether an increment that the client is about to hear of may be only booked.
    pub(super) fn may_book(&self) -> bool {
        self.escrow.is_lazy()
            && self.turns.first.is_some_and(|(_, is_allowed)| is_allowed)
            && !self.attempt.staging.is_staged()
            && !self.attempt.inheritance.is_heir()
            && self.attempt.gate.as_ref().is_none_or(|gate| gate.booking_doubt.fade() == 0)
    }

    /// Whether its assumed increments had better be booked for a draw than locked. One that has answered its client can't rank otherwise.
    pub(super) fn draws_under_bookings(&self) -> bool {
        let attempt = &self.attempt;
        self.escrow.is_lazy() && attempt.midway.is_some() && attempt.premises.has_increments()
    }

    /// For an attempt that fails because it can't wait for its locks.
    pub(super) fn note_missed_turns(&mut self) {
        self.turns.are_overdue = true;
        self.attempt.gate.iter().for_each(|gate| gate.booking_doubt.set(INCREMENTS_AFTER_MISS));
    }

    /// Judges a booking by the row that its turn has brought.
    fn record_turn(&mut self, booking: &Booking, locked: LockedRow) -> bool {
        let Increment { edits, guards } = &*booking.increment;
        let sum = locked.row.as_ref().and_then(|row| Edit::apply_all(edits, row));
        let position = self.buffer.position(&booking.row).expect("it has been added to");
        sum.is_some_and(|sum| guards.iter().all(|it| it.holds(&sum)))
            && self.record_lock(position, LockMode::NoKeyUpdate, locked)
    }
}

impl Transaction {
    /// For a transaction that has yet to draw. All that begin with one statement share `habit`.
    pub fn share_turn_habit(&self, habit: &Rc<DrawingHabit>) {
        self.state().turns.habit = Some(habit.clone());
    }

    /// Comes before anything that needs its rows to itself.
    #[inline]
    pub(super) async fn have_turns(&self) -> Result<()> {
        if self.state().turns.note_need() { Box::pin(self.take_turns(&[])).await } else { Ok(()) }
    }

    /// For an error that its client is about to hear of. That may have come of definitions which a holder of its rows changes.
    pub async fn take_turns_for_error(&self) -> Result<()> {
        self.state().turns.note_use_of_definitions();
        self.have_turns().await
    }

    pub fn lacks_turns(&self) -> bool {
        self.failure().is_none() && self.state().turns.are_lacking()
    }

    /// Gets all its rows to itself. Those of them that are among `read` are locked and fetched.
    pub(super) async fn take_turns(&self, read: &[RowKey]) -> Result<()> {
        let mut locks = self.state().turns.reservations(true);
        locks.iter_mut().filter(|it| read.contains(&it.0)).for_each(|it| it.2 = Premise::Incumbent);
        let since = self.state().turns.since();
        // An owner also refuses if it can't tell that the row has stayed. The marks can, once the row is held.
        let (answers, are_in_doubt) = match self.ask_for_turns(locks.clone(), since, None).await? {
            Some(answers) => (answers, false),
            None => {
                mark!(booking_is_broken);
                let answers = self.ask_for_turns(locks, None, None).await?;
                (answers.ok_or_else(|| self.fail(EngineError::LostTurn))?, true)
            }
        };
        mark!(turns_are_taken);
        self.state().turns.further.clear();
        let booked = std::mem::take(&mut self.state().turns.booked);
        for ((booking, _), locked) in booked.iter().zip(answers) {
            let Booking { row, since, .. } = booking;
            self.state().awaited.forget(row);
            if locked.is_some_and(|locked| !self.state().record_turn(booking, locked))
                || are_in_doubt && Box::pin(self.is_marked_after(row, *since)).await != Ok(false)
            {
                return Err(self.fail(EngineError::LostTurn));
            }
        }
        Ok(())
    }

    /// [`Self::give_up`], for locks whose answers it has not relied on, or has had its turns for.
    pub(super) async fn retract(
        &self,
        weakened: Vec<(RowKey, LockMode)>,
        unlocked: Vec<RowKey>,
    ) -> Result<()> {
        self.state().turns.is_retracting = true;
        let outcome = self.give_up(weakened, unlocked).await;
        self.state().turns.is_retracting = false;
        outcome
    }

    /// [`Request::Lock`], for a transaction that lacks turns. There is no reply if those have brought all the rows.
    pub(super) async fn lock_without_turns(
        &self,
        rows: Vec<RowKey>,
        mode: LockMode,
        wait: WaitPolicy,
    ) -> Result<Option<Reply>> {
        let mode_of = |row: &RowKey| self.lock_held(row);
        if wait == WaitPolicy::UnlessTaken && !rows.iter().any(|it| self.has_touched_key(it)) {
            let reply = self.request(Request::Lock { rows: rows.clone(), mode, wait }).await?;
            let is_free = |it: &Option<LockedRow>| it.as_ref().is_some_and(|it| it.row.is_none());
            if matches!(&reply, Reply::Locked(found) if found.iter().all(is_free)) {
                return Ok(Some(reply));
            }
            // Whoever has the turn may be about to delete the duplicate.
            mark!(duplicate_takes_turns);
            self.retract(Vec::new(), rows.clone()).await?;
        }
        let is_booked = |row: &RowKey| self.state().turns.booked.iter().any(|it| it.0.row == *row);
        let are_all_booked = rows.iter().all(is_booked);
        if self.state().turns.note_need() {
            self.take_turns(if are_all_booked { &rows } else { &[] }).await?;
        }
        match are_all_booked && rows.iter().all(|row| mode_of(row) >= Some(mode)) {
            true => Ok(None),
            false => self.request(Request::Lock { rows, mode, wait }).await.map(Some),
        }
    }

    /// For the victim of a deadlock. An advisory lock is never taken ahead of a turn, so a cycle through one is the program's own.
    pub(super) fn may_be_in_lazy_cycle(&self) -> bool {
        let is_lazy = {
            let state = self.state();
            state.turns.has_ever_booked
                || state.escrow.is_lazy() && !state.buffer.slots().is_empty()
        };
        is_lazy && !self.has_touched(TreeId::ADVISORY_LOCKS)
    }

    /// For a second run.
    pub(super) async fn take_overdue_turns(&self) -> Result<()> {
        let are_overdue = std::mem::take(&mut self.state().turns.are_overdue);
        if are_overdue { self.have_turns().await } else { Ok(()) }
    }

    /// Says whether the draw is to be ranked.
    #[inline]
    pub(super) async fn have_turns_to_draw(&self, draw: Draw) -> Result<bool> {
        if !self.state().turns.note_need() {
            return Ok(false);
        }
        Box::pin(self.take_turns_to_draw(draw)).await
    }

    async fn take_turns_to_draw(&self, draw: Draw) -> Result<bool> {
        let may_share = {
            let state = self.state();
            let turns = &state.turns;
            turns.habit.as_ref().is_some_and(|it| it.turns.add_trust(draw.sequence, 0))
                && state.keeps_locks_until_turns()
                && !turns.has_rank
                && !turns.has(Share::ForCommit)
                // It has shares already if its last draw found the dispenser empty.
                && !(turns.has(Share::ForDraw) && turns.has(Share::None))
        };
        if !may_share {
            return self.take_turns(&[]).await.map(|()| false);
        }
        self.share_turns(Share::ForDraw, Some(draw)).await?;
        let is_ranked = self.state().turns.are_lacking();
        mark!(lazy_draw_is_ranked, is_ranked);
        Ok(is_ranked)
    }

    #[inline]
    pub(super) async fn have_turns_to_commit(&self) -> Result<()> {
        self.state().turns.end_watch(1);
        if !self.state().turns.are_lacking() {
            return Ok(());
        }
        // With no rank it could commit an earlier draw's value past those who share its rows.
        if self.state().turns.has(Share::ForDraw) && !self.state().turns.has_rank {
            return Box::pin(self.take_turns(&[])).await;
        }
        Box::pin(self.share_turns(Share::ForCommit, None)).await
    }

    /// If that is refused, it takes them for itself.
    async fn share_turns(&self, share: Share, draw: Option<Draw>) -> Result<()> {
        let (locks, since) = {
            let turns = &self.state().turns;
            (turns.reservations(false), turns.since())
        };
        if self.ask_for_turns(locks, since, draw).await?.is_none() {
            return self.take_turns(&[]).await;
        }
        let booked = &mut self.state().turns.booked;
        booked.iter_mut().filter(|it| it.1 == Share::None).for_each(|it| it.1 = share);
        Ok(())
    }

    /// `None` if they are refused.
    async fn ask_for_turns(
        &self,
        locks: Vec<KeyLock>,
        since: Option<Timestamp>,
        draw: Option<Draw>,
    ) -> Result<Option<Vec<Option<LockedRow>>>> {
        let answers = match self.request_raw(Request::TakeTurns { locks, since, draw }).await? {
            Reply::Locked(answers) => answers,
            Reply::Refused | Reply::Unranked => return Ok(None),
            reply => unreachable!("{reply:?} to turns"),
        };
        let comparison = {
            let State { turns, attempt, table_locks, .. } = &*self.state();
            let mark = turns.definitions.as_ref().filter(|_| turns.has_used_definitions);
            let definitions = attempt.gate.as_ref().and_then(|gate| gate.definitions());
            definitions
                .zip(mark)
                .map(|(it, mark)| it.still_hold(mark.clone(), table_locks.held().collect()))
        };
        if let Some(still_hold) = comparison
            && !still_hold.await
        {
            return Err(self.fail(EngineError::LostTurn));
        }
        Ok(Some(answers))
    }
}
