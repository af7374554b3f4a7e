//! Lazy increments: when a transaction takes its turn on the rows that it has only booked.
//!
//! A booking is a premise that the client has heard of. If it holds when the turn is taken, the transaction is as one that ran
//! the increment at that moment. If not, it fails with [`EngineError::LostTurn`].
//!
//! **Invariant.** A transaction that lacks a turn has learnt nothing since that increment, except what its own locks keep true until
//! then: that a key is free. It has also used definitions and found parents, so those must be the same at its turn, as its rows must be.
//! It takes all its turns together, in the order of their statements.
//!
//! | Before it | It needs each row |
//! |---|---|
//! | commits | shared with other commits |
//! | draws an ordered value | kept from all but other drawers, who take their turns in the order of their first draws |
//! | does anything else | to itself |
//!
//! As at the gate, the last is the default, and [`may_go_without_turns`] lists the exceptions.

use std::sync::Arc;

use tidepool_base::{Edit, Increment, Timestamp, TreeId, mark, planted};

use super::buffer::{Buffer, Step};
use super::gate::DefinitionsMark;
use super::{Result, State, Transaction};
use crate::{
    Booking, Draw, EngineError, KeyLock, LockMode, LockedRow, Premise, Reply, Request, RowKey,
    SequenceCall, TableLockMode, WaitPolicy,
};

/// For how many increments a connection stays away from bookings, after one has come too late for its turns.
const INCREMENTS_AFTER_MISS: u8 = 32;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Share {
    None,
    /// It reserves nothing, and an earlier drawer may yet have the row to itself.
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
    /// The rows that its rank names, once its engine has said [`Reply::DispensedInTurn`].
    ranked_on: Vec<RowKey>,
    /// It got that rank after the rerun point.
    is_rank_new: bool,
    /// Its commit has just been answered with [`Reply::Unranked`].
    is_sent_for_rank: bool,
    /// The rows that it has found for foreign keys meanwhile. To lock them would be in the way of whoever has the turn.
    parents: Vec<RowKey>,
    /// As they were at the first of those bookings.
    definitions: Option<DefinitionsMark>,
    /// Whether it has gone by any since.
    has_used_definitions: bool,
    /// It is giving up locks whose answers it has not relied on.
    is_retracting: bool,
    /// It has needed them where it could not wait, so its second run takes them first.
    are_overdue: bool,
}

impl Turns {
    pub fn are_lacking(&self) -> bool {
        !self.booked.is_empty()
    }

    pub fn has_rank(&self) -> bool {
        !self.ranked_on.is_empty()
    }

    /// Whether its draws may have to wait for others'.
    pub fn is_in_line(&self) -> bool {
        self.are_lacking() || self.has_rank()
    }

    pub fn note_rerun_point(&mut self) {
        self.is_rank_new = false;
    }

    pub fn has_ever_booked(&self) -> bool {
        self.has_ever_booked
    }

    pub fn note_use_of_definitions(&mut self) {
        self.has_used_definitions = true;
    }

    /// The premise of a lazy increment. To have its turn at once, it must not be ahead of an earlier one.
    pub fn premise(&self, increment: Arc<Increment>, is_first: bool) -> Premise {
        let may_have_turn = is_first && self.booked.iter().all(|it| it.1 == Share::ForCommit);
        Premise::Lazy { increment, may_have_turn }
    }

    /// Comes after a rollback to a savepoint.
    pub fn forget_undone(&mut self, buffer: &Buffer, from: Step) {
        while let Some((_, row, before)) = self.further.pop_if(|it| it.0 >= from) {
            self.mere_booking(&row).into_iter().for_each(|it| it.increment = before.clone());
        }
        self.booked.retain(|(it, _)| buffer.find(&it.row).is_some_and(|it| it.newest().is_some()));
    }

    /// All that it has added to a row on which it has no reservation yet.
    pub fn booking_of(&self, row: &RowKey) -> Option<&Increment> {
        let booked = self.booked.iter().find(|it| it.1 != Share::ForCommit && it.0.row == *row);
        booked.map(|it| &*it.0.increment)
    }

    fn mere_booking(&mut self, row: &RowKey) -> Option<&mut Booking> {
        let booked = self.booked.iter_mut().find(|it| it.1 != Share::ForCommit && it.0.row == *row);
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

    /// The earliest [`Booking::since`] of the rows that it has no reservation on.
    fn since(&self) -> Option<Timestamp> {
        self.booked.iter().filter(|it| it.1 != Share::ForCommit).map(|it| it.0.since).min()
    }

    fn reservations(&self, is_exclusive: bool) -> Vec<KeyLock> {
        let reservation = |(booking, share): &(Booking, Share)| {
            // A share has reserved the amount already.
            let increment =
                if *share != Share::ForCommit { booking.increment.clone() } else { Arc::default() };
            let premise = Premise::Allows { increment, is_exclusive };
            (booking.row.clone(), LockMode::NoKeyUpdate, premise)
        };
        self.booked.iter().map(reservation).collect()
    }
}

impl State {
    #[inline]
    pub(super) fn needs_turns_for(&self, request: &Request) -> bool {
        self.turns.are_lacking() && !self.may_go_without_turns(request)
    }

    /// Whether a lock that it took now would last until its turns. A rollback to a savepoint can't wait for those, and its
    /// client would keep the answer.
    pub(super) fn keeps_locks_until_turns(&self) -> bool {
        self.savepoints.is_empty()
    }

    fn may_go_without_turns(&self, request: &Request) -> bool {
        match request {
            // The lock keeps each of these answers true, and a parent is checked again. If one is refused, its statement looks at the row, with its turns.
            Request::Acquire(needs) | Request::TryAcquire(needs) => {
                self.keeps_locks_until_turns()
                    && needs.iter().all(|(.., premise)| {
                        matches!(
                            premise,
                            Premise::Lazy { .. }
                                | Premise::Allows { is_exclusive: false, .. }
                                | Premise::FetchUnlessTaken
                                | Premise::Late
                                | Premise::Peek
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
            | Request::GiveUpRank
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
                if !turns.has_rank() {
                    turns.ranked_on = turns.booked.iter().map(|it| it.0.row.clone()).collect();
                    turns.is_rank_new = true;
                }
                Reply::Dispensed(dispensed)
            }
            other => other,
        }
    }

    /// Makes the checks of foreign keys that may come ahead of a turn only look. Returns their places.
    pub(super) fn put_off_parents(&self, needs: &mut [KeyLock]) -> Vec<usize> {
        let (mut is_ahead, mut places) = (self.turns.are_lacking(), Vec::new());
        for (place, (_, _, premise)) in needs.iter_mut().enumerate() {
            is_ahead |= matches!(premise, Premise::Lazy { .. });
            if is_ahead && matches!(premise, Premise::Present) {
                *premise = Premise::Peek;
                places.push(place);
            }
        }
        places
    }

    /// Whether an increment that the client is about to hear of may be only booked.
    pub(super) fn may_book(&self) -> bool {
        self.escrow.is_lazy()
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

    /// Not once it has had a turn in that rank, since later ranks count on its commit coming first.
    fn may_give_up_rank(&self) -> bool {
        let State { turns, buffer, .. } = self;
        let has_had_turn = |row: &RowKey| {
            buffer.find(row).is_some_and(|it| it.newest().is_some())
                && !turns.booked.iter().any(|it| it.0.row == *row && it.1 == Share::ForDraw)
        };
        turns.is_rank_new && !turns.ranked_on.iter().any(has_had_turn)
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
    /// Comes before anything that needs its rows to itself.
    #[inline]
    pub(super) async fn have_turns(&self) -> Result<()> {
        if self.state().turns.are_lacking() { Box::pin(self.take_turns(&[])).await } else { Ok(()) }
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
        if self.state().turns.are_lacking() {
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

    /// For a second run. Later ranks may have drawn since the first, so it needs a new rank, or else the same values.
    pub(super) async fn prepare_turns_for_rerun(&self) -> Result<()> {
        let has_rank = self.state().turns.has_rank();
        if has_rank && self.state().may_give_up_rank() {
            mark!(second_run_gives_up_its_rank);
            self.state().turns.ranked_on.clear();
            self.give_back_all_values();
            Box::pin(self.request_raw(Request::GiveUpRank)).await?;
        }
        if std::mem::take(&mut self.state().turns.are_overdue) {
            self.have_turns().await?;
        }
        self.state().attempt.draws.repeat_used();
        Ok(())
    }

    /// Says whether the draw is to be ranked.
    #[inline]
    pub(super) async fn have_turns_to_draw(&self, draw: Draw) -> Result<bool> {
        if self.state().turns.are_lacking() {
            Box::pin(self.take_turns_to_draw(draw)).await?;
        }
        Ok(self.state().turns.is_in_line())
    }

    async fn take_turns_to_draw(&self, draw: Draw) -> Result<()> {
        let (has_rank, may_share) = {
            let state = self.state();
            let (turns, gate) = (&state.turns, &state.attempt.gate);
            let may_share = state.keeps_locks_until_turns()
                && !turns.has(Share::ForCommit)
                && match turns.has_rank() {
                    true => !turns.has(Share::None),
                    false => gate.as_ref().is_none_or(|it| !it.has_lost_draw.take()),
                };
            (turns.has_rank(), may_share)
        };
        mark!(lazy_draw_is_ranked, may_share);
        match (may_share, has_rank) {
            (true, true) => Ok(()),
            (true, false) => self.share_turns(Share::ForDraw, Some(draw)).await,
            (false, _) => self.take_turns(&[]).await,
        }
    }

    /// For one that a later rank has drawn ahead of. It may be a batch, whose next run would fare no better under a rank.
    pub(super) fn lose_draw(&self) -> EngineError {
        let may_rerun = {
            let state = self.state();
            let gate = state.attempt.gate.as_ref().inspect(|it| it.has_lost_draw.set(true));
            gate.is_some_and(|it| it.can_rerun()) && state.may_give_up_rank()
        };
        self.fail(if may_rerun { EngineError::Rerun } else { EngineError::LostTurn })
    }

    /// [`Self::make_final`], before it moves a sequence. Later ranks may have drawn from that already.
    pub async fn make_final_without_rank(&self) -> Result<()> {
        if self.state().turns.has_rank() {
            return Err(self.lose_draw());
        }
        self.make_final().await.map(drop)
    }

    #[inline]
    pub(super) async fn have_turns_to_commit(&self) -> Result<()> {
        if !self.state().turns.are_lacking() {
            return Ok(());
        }
        Box::pin(self.take_turns_to_commit()).await
    }

    /// With no rank, it and the drawers of a row would have that by turns. Each row sends it back for one once at most.
    async fn take_turns_to_commit(&self) -> Result<()> {
        let mut is_among_drawers = self.state().turns.booked.iter().any(|it| it.0.is_among_drawers);
        loop {
            let may_rank = {
                let turns = &self.state().turns;
                !turns.has_rank() && !turns.has(Share::ForCommit)
            };
            if is_among_drawers && may_rank {
                mark!(commit_is_ranked_among_drawers);
                self.share_turns(Share::ForDraw, Some(Draw::NOTHING)).await?;
                if !self.state().turns.are_lacking() {
                    return Ok(());
                }
                let Draw { sequence, most } = Draw::NOTHING;
                self.request_raw(Request::Sequence(sequence, SequenceCall::Draw(most))).await?;
            } else if is_among_drawers && !self.state().turns.has_rank() {
                return self.take_turns(&[]).await;
            }
            self.share_turns(Share::ForCommit, None).await?;
            is_among_drawers = std::mem::take(&mut self.state().turns.is_sent_for_rank);
            if !is_among_drawers {
                return Ok(());
            }
        }
    }

    /// If that is refused, it takes them for itself.
    async fn share_turns(&self, share: Share, draw: Option<Draw>) -> Result<()> {
        let (locks, since) = {
            let turns = &self.state().turns;
            (turns.reservations(false), turns.since())
        };
        let holds_some = self.state().turns.has_rank() && locks.len() > 1;
        match self.ask_for_turns(locks, since, draw).await {
            Ok(Some(_)) => {}
            // A deadlock may have come of the rows that it held while it waited for an earlier rank on another.
            Err(EngineError::ConcurrentUpdate) if holds_some => return self.take_turns(&[]).await,
            Ok(None) if self.state().turns.is_sent_for_rank => return Ok(()),
            Ok(None) => return self.take_turns(&[]).await,
            Err(error) => return Err(error),
        }
        self.state().turns.booked.iter_mut().for_each(|it| it.1 = share);
        Ok(())
    }

    /// For a foreign key's check that has only looked. Says whether it holds.
    pub(super) async fn note_parents(&self, found: Vec<RowKey>) -> Result<bool> {
        self.state().turns.parents.extend(found);
        Ok(self.state().turns.are_lacking() || self.lock_parents().await?)
    }

    /// Says whether all are still there.
    async fn lock_parents(&self) -> Result<bool> {
        let locks = {
            let State { turns, buffer, .. } = &mut *self.state();
            let is_needed = |row: &RowKey| buffer.find(row).is_some_and(|it| it.mode.is_some());
            let parents = turns.parents.drain(..).filter(is_needed);
            Vec::from_iter(parents.map(|row| (row, LockMode::KeyShare, Premise::Present)))
        };
        mark!(parents_are_locked_in_turn, !locks.is_empty());
        Ok(locks.is_empty()
            || matches!(self.submit(Request::Acquire(locks))?.await?, Reply::Locked(_)))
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
            reply @ (Reply::Refused | Reply::Unranked) => {
                self.state().turns.is_sent_for_rank = reply == Reply::Unranked && draw.is_none();
                return Ok(None);
            }
            reply => unreachable!("{reply:?} to turns"),
        };
        if draw.is_none() && !self.lock_parents().await? {
            return Err(self.fail(EngineError::LostTurn));
        }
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
