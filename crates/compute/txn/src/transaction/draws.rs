//! Drawing from ordered sequences.
//!
//! A draw is a read: a transaction that gets a row after another must also get later values. So it
//! comes after all the locks of earlier statements, assumed ones too.
//!
//! A round trip for each row would make a big INSERT crawl. So a statement that draws again and
//! again, and learns nothing of other transactions in between, asks for several values at once. It
//! is as if it had made those draws in one instant. What it has left over it gives back. A transaction
//! that always draws a few in a row, as for the legs of a transfer, asks for all of them at the first.
//!
//! A value may also be drawn early, beside the locks that it follows. Either kind is good only while the
//! transaction stays cut off: once it has heard from its client, told it anything, or learned anything by
//! another way than its own requests, someone may know of a later value.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use smallvec::SmallVec;
use tidepool_base::{Shortcut, Timestamp, TreeId, mark};

use super::attempt::Attempt;
use super::course::{CourseHabit, Way};
use super::ranking::Ranking;
use super::settling::Sequel;
use super::{Result, Source, State, Transaction};
use crate::{Dispensed, Draw, EngineError, Generation, Reply, Request, SequenceCall, Values};

/// A statement asks for as many values as it has drawn in a row, once those are this many.
const LEAST_STREAK: u64 = 4;
const MOST_VALUES_PER_DRAW: u64 = 8192;
const LONGEST_EXPECTED_STREAK: u64 = 16;
const STREAKS_PER_PERIOD: u8 = 100;
pub(super) const MOST_SEQUENCES_KNOWN: usize = 16;
/// Any more only leave a gap if the transaction runs again.
const MOST_RUNS_KEPT: usize = 16;

#[derive(Clone, Copy)]
struct Run {
    sequence: TreeId,
    generation: Generation,
    values: Values,
}

/// What the transactions that begin with one statement have done lately, by which to tell a
/// transaction's last draw ([`SequenceCall::DrawLast`]).
#[derive(Debug, Default)]
pub struct DrawingHabit {
    most_draws: Cell<u32>,
    /// How many have run since one made that many.
    runs_since_most: Cell<u8>,
    /// How many more must run before that draw is taken for the last, since one went on after it.
    doubt: Cell<u8>,
    /// A sequence that they draw from straight after so many requests for locks. The value can be
    /// asked for beside the last of those ([`Request::DrawEarly`]).
    after_locks: Cell<Option<(u32, TreeId)>>,
    streaks: RefCell<SmallVec<[Streaks; 2]>>,
    pub(super) courses: CourseHabit,
    /// See `early_reads.rs`.
    pub(super) reads_in_place_until: Cell<Option<tokio::time::Instant>>,
}

/// How many values of one sequence have lately been drawn in a row.
#[derive(Debug)]
struct Streaks {
    sequence: TreeId,
    /// The shortest of the last period, or 1 after a shorter one. So values are left over once in a period at most.
    shortest: u64,
    shortest_in_period: u64,
    left_in_period: u8,
}

impl DrawingHabit {
    fn shortest_streak(&self, sequence: TreeId) -> u64 {
        self.streaks.borrow().iter().find(|it| it.sequence == sequence).map_or(1, |it| it.shortest)
    }

    fn note_streak(&self, sequence: TreeId, length: u64) {
        let (all, length) = (&mut *self.streaks.borrow_mut(), length.min(LONGEST_EXPECTED_STREAK));
        let Some(streaks) = all.iter_mut().find(|it| it.sequence == sequence) else {
            if length > 1 && all.len() < MOST_SEQUENCES_KNOWN {
                let left_in_period = STREAKS_PER_PERIOD;
                all.push(Streaks {
                    sequence,
                    shortest: 1,
                    shortest_in_period: length,
                    left_in_period,
                });
            }
            return;
        };
        streaks.shortest = if length < streaks.shortest { 1 } else { streaks.shortest };
        streaks.shortest_in_period = streaks.shortest_in_period.min(length);
        streaks.left_in_period -= 1;
        if streaks.left_in_period == 0 {
            streaks.shortest = std::mem::replace(&mut streaks.shortest_in_period, length);
            streaks.left_in_period = STREAKS_PER_PERIOD;
        }
    }
}

#[derive(Default)]
pub(super) struct Draws {
    habit: Option<Rc<DrawingHabit>>,
    count: u32,
    /// See [`Transaction::expect_rows`].
    pub expected_rows: u64,
    /// How many requests for locks it has made, and whether one was its last request.
    lock_requests: u32,
    has_just_locked: bool,
    /// It has asked early by habit, and has yet to come to that draw.
    is_ahead: bool,
    /// The engine may have a value that was drawn early.
    has_asked_early: bool,
    /// If it has, it must not hand that out.
    is_early_value_stale: bool,
    /// For each sequence, what is left of the last draw, and how many were drawn in a row.
    spare: SmallVec<[(Run, u64); 1]>,
    /// What is left of a ranked transaction's draws (`ranking.rs`). It is good in later statements too.
    ahead: Vec<(TreeId, Dispensed)>,
    /// Those that have been handed to SQL since the rerun point, oldest first.
    used: SmallVec<[Run; 1]>,
}

impl Draws {
    pub fn forget_used(&mut self) {
        self.used.clear();
    }

    /// Hands them out again, for as long as values that were drawn ahead are good.
    pub fn repeat_used(&mut self) {
        self.ahead.extend(self.used.drain(..).map(|Run { sequence, generation, values }| {
            (sequence, Dispensed { generation, values, ..Dispensed::NOTHING })
        }));
    }

    /// For one that assumes nothing more, and so makes requests that the others don't. If those taught the habit
    /// that no draw is the last, the next transactions would hold up their rows' chains, and more would wait.
    pub fn leave_habit(&mut self) {
        self.habit = None;
    }

    pub fn has_spare_values(&self) -> bool {
        !self.ahead.is_empty() || self.spare.iter().any(|(run, _)| run.values.count > 0)
    }

    pub fn has_drawn(&self) -> bool {
        self.count > 0
    }

    pub fn keep_ahead(&mut self, all: Vec<(TreeId, Dispensed)>) {
        self.ahead = all;
    }

    /// One value of those, or none if its sequence had no stock.
    fn take_ahead(&mut self, sequence: TreeId) -> Option<Dispensed> {
        let index = self.ahead.iter().position(|it| it.0 == sequence)?;
        let rest = &mut self.ahead[index].1;
        let (values, wanted) = (rest.values.take(1), std::mem::take(&mut rest.wanted));
        let taken = Dispensed { values, wanted, ..*rest };
        if rest.values.count == 0 {
            self.ahead.remove(index);
        }
        Some(taken)
    }

    /// For a dry run. It follows the last real value, if there is one, so that a partition takes it.
    fn make_up(&self, sequence: TreeId) -> Dispensed {
        let last = self.used.iter().rfind(|it| it.sequence == sequence).map(|it| it.values);
        let (next, step) = last.map_or((1, 1), |it| (it.end(), it.step));
        made_up(Values { next, step, count: 1 })
    }

    /// For a request for locks that is about to be made: the draw that is likely to follow it.
    pub fn expect_after_locks(&mut self) -> Option<TreeId> {
        let (requests, sequence) = self.habit.as_ref()?.after_locks.get()?;
        let is_due = requests == self.lock_requests + 1 && self.expected_streak(sequence) == 1;
        self.is_ahead |= is_due;
        is_due.then_some(sequence)
    }

    fn expected_streak(&self, sequence: TreeId) -> u64 {
        self.habit.as_ref().map_or(1, |habit| habit.shortest_streak(sequence))
    }

    /// Returns what is left of it.
    fn end_streak(&mut self) -> Option<Run> {
        let (run, length) = self.spare.pop()?;
        if run.generation != Generation::NONE && length > 0 {
            self.habit.iter().for_each(|habit| habit.note_streak(run.sequence, length));
        }
        Some(run)
    }

    pub fn note_request(&mut self, request: &Request) {
        if matches!(request, Request::DrawEarly(_)) {
            self.has_asked_early = true;
        }
        self.has_just_locked = matches!(request, Request::Acquire(_) | Request::TryAcquire(_));
        self.lock_requests += u32::from(self.has_just_locked);
        if self.is_ahead && !self.has_just_locked && !matches!(request, Request::DrawEarly(_)) {
            self.habit.iter().for_each(|habit| habit.after_locks.set(None));
        }
        if let Some(habit) = &self.habit
            && self.count > 0
            && self.count == habit.most_draws.get()
            && !matches!(request, Request::Commit(_) | Request::Sequence(..))
        {
            habit.doubt.set(u8::MAX);
        }
    }

    fn note_draw_after_locks(&mut self, sequence: TreeId) {
        // If it came later than expected, the early value has served all the same.
        if let Some(habit) = &self.habit
            && self.has_just_locked
            && !std::mem::take(&mut self.is_ahead)
        {
            habit.after_locks.set(Some((self.lock_requests, sequence)));
        }
    }

    /// Counts the draw that is about to be made, and says whether it is likely to be the last.
    fn begin_draw(&mut self) -> bool {
        self.count += 1;
        let Some(habit) = self.habit.as_ref().filter(|it| self.count >= it.most_draws.get()) else {
            return false;
        };
        habit.runs_since_most.set(0);
        habit.most_draws.replace(self.count) == self.count && habit.doubt.get() == 0
    }

    fn take(&mut self, sequence: TreeId) -> Option<i64> {
        let (run, streak) = self.spare.iter_mut().find(|(run, _)| run.sequence == sequence)?;
        let taken = Run { values: run.values.take(1), ..*run };
        if taken.values.count == 0 {
            return None;
        }
        *streak += 1;
        let is_full = self.used.len() == MOST_RUNS_KEPT;
        match self.used.iter_mut().rfind(|used| used.sequence == sequence) {
            Some(last)
                if last.generation == taken.generation
                    && last.values.end() == taken.values.next =>
            {
                last.values.count += 1;
            }
            _ if is_full => {}
            _ => self.used.push(taken),
        }
        Some(taken.values.next)
    }
}

impl Transaction {
    /// For a transaction that has yet to draw.
    pub fn share_habit(&self, habit: &Rc<DrawingHabit>) {
        habit.doubt.update(|doubt| doubt.saturating_sub(1));
        habit.runs_since_most.update(|runs| runs.wrapping_add(1));
        if habit.runs_since_most.get() == 0 {
            habit.most_draws.update(|most| most / 2);
        }
        let attempt = &mut self.state().attempt;
        (attempt.draws.habit, attempt.rank_notes.habit) =
            (Some(habit.clone()), Some(habit.clone()));
    }

    /// Says how many rows the statement is about to make, each of which may draw. It holds for the next draw.
    pub fn expect_rows(&self, count: usize) {
        self.state().attempt.draws.expected_rows = count as u64;
    }

    /// The next value of an ordered sequence, if it is left over from the last draw.
    pub fn take_drawn(&self, sequence: TreeId) -> Option<i64> {
        let state = &mut *self.state();
        let value = state.attempt.draws.take(sequence)?;
        state.watch().into_iter().for_each(|it| it.note_value(sequence));
        Some(value)
    }

    /// Draws values for [`Self::take_drawn`]. There are none if the dispenser must be stocked first.
    pub async fn draw(&self, sequence: TreeId) -> Result<Dispensed> {
        let streak = {
            let spare = &mut self.state().attempt.draws.spare;
            let last = spare.iter().position(|(run, _)| run.sequence == sequence);
            last.map_or(0, |index| spare.swap_remove(index).1)
        };
        let dispensed @ Dispensed { generation, values, .. } = match self.is_rehearsing() {
            true => made_up(Values { next: self.pretend_to_draw(), step: 1, count: 1 }),
            false => self.fetch_values(sequence, streak).await?,
        };
        self.state().attempt.draws.spare.push((Run { sequence, generation, values }, streak));
        Ok(dispensed)
    }

    async fn fetch_values(&self, sequence: TreeId, streak: u64) -> Result<Dispensed> {
        if std::mem::take(&mut self.usable_state()?.attempt.draws.is_early_value_stale) {
            self.request_raw(Request::DiscardDraw).await?;
        }
        match self.choose_way(sequence) {
            Way::Lock => {}
            Way::DryRun => self.state().attempt.premises.ranking = Ranking::Dry,
            Way::Rank(course) => self.share_for_draws(course).await?,
        }
        let ranking = self.state().attempt.premises.ranking;
        match ranking {
            Ranking::None => return self.draw_after_locks(sequence, streak).await,
            Ranking::Sharing(first) => {
                if let Some(empty) = self.draw_in_rank(first).await? {
                    return Ok(empty);
                }
            }
            Ranking::Dry | Ranking::Drawn => {}
        }
        let state = &mut *self.state();
        if let Some(dispensed) = state.attempt.draws.take_ahead(sequence) {
            return Ok(dispensed);
        }
        mark!(draw_is_made_up);
        mark!(guessed_course_is_wrong, state.attempt.premises.ranking == Ranking::Drawn);
        state.attempt.premises.ranking = Ranking::Dry;
        match state.watch().is_some_and(|it| !it.is_too_long()) {
            true => Ok(state.attempt.draws.make_up(sequence)),
            false => Err(*state.failure.get_or_insert(EngineError::Rerun)),
        }
    }

    async fn draw_after_locks(&self, sequence: TreeId, streak: u64) -> Result<Dispensed> {
        let expected = {
            let State { attempt: Attempt { draws, .. }, turns, .. } = &*self.state();
            // Whoever shares its rows may draw between two of its draws.
            draws.expected_streak(sequence).max(if turns.is_in_line() {
                draws.expected_rows
            } else {
                0
            })
        };
        let most = match streak {
            _ if !Shortcut::SpareDraws.is_on() => 1,
            _ if streak < expected => expected - streak,
            ..LEAST_STREAK => 1,
            _ => streak.min(MOST_VALUES_PER_DRAW),
        };
        let draw = Draw { sequence, most };
        if self.state().draws_under_bookings() {
            Box::pin(self.lock_premises(Sequel::Unknown)).await?;
        } else if self.state().leave_inserts_behind() || !self.state().attempt.premises.has_rows() {
            self.state().attempt.draws.note_draw_after_locks(sequence);
        } else {
            if most == 1 {
                self.request_raw(Request::DrawEarly(sequence)).await?;
            }
            self.observe(Source::Rows).await?;
        }
        let is_ranked = self.have_turns_to_draw(draw).await?;
        if let Some(repeated) = self.state().attempt.draws.take_ahead(sequence) {
            mark!(second_run_repeats_a_draw);
            return Ok(repeated);
        }
        let is_last = self.state().attempt.draws.begin_draw() && self.may_forecast() && !is_ranked;
        self.state().attempt.premises.chain.note_draw(is_last);
        let call = if is_last { SequenceCall::DrawLast(most) } else { SequenceCall::Draw(most) };
        let dispensed = match self.request(Request::Sequence(sequence, call)).await? {
            Reply::Dispensed(dispensed) => dispensed,
            Reply::Refused => return Err(self.lose_draw()),
            reply => unreachable!("{reply:?} to a draw"),
        };
        let draws = &mut self.state().attempt.draws;
        match dispensed.values.count {
            0 => draws.count -= 1,
            _ => draws.expected_rows = 0,
        }
        Ok(dispensed)
    }

    /// Call this when the transaction hears or is heard by any other way than its own requests.
    pub(super) fn discard_draws(&self) {
        self.give_back_spare_values();
        let draws = &mut self.state().attempt.draws;
        draws.is_early_value_stale |= std::mem::take(&mut draws.has_asked_early);
        draws.has_just_locked = false;
        if std::mem::take(&mut draws.is_ahead) {
            draws.habit.iter().for_each(|habit| habit.after_locks.set(None));
        }
    }

    #[inline]
    pub(super) fn give_back_spare_values(&self) {
        let ahead = std::mem::take(&mut self.state().attempt.draws.ahead);
        for (sequence, Dispensed { generation, values, .. }) in ahead {
            self.give_back(Run { sequence, generation, values });
        }
        self.end_streaks();
    }

    #[inline]
    pub(super) fn end_streaks(&self) {
        let next = || self.state().attempt.draws.end_streak();
        std::iter::from_fn(next).for_each(|run| self.give_back(run));
    }

    /// For a transaction that runs again. It draws afresh, but on a quiet cluster leaves no gap.
    pub fn give_back_all_values(&self) {
        self.give_back_spare_values();
        // It may need them again (`turns.rs`).
        if self.state().turns.has_rank() {
            return;
        }
        let used = std::mem::take(&mut self.state().attempt.draws.used);
        // Whoever drew one of them next would wait for its key, and may hold a row that the second run needs.
        if self.state().attempt.premises.keeps_locks() {
            return;
        }
        used.into_iter().rev().for_each(|run| self.give_back(run));
    }

    /// This transaction may be over by now, so another carries the call.
    fn give_back(&self, Run { sequence, generation, values }: Run) {
        let engine = &self.0.engine;
        if values.count > 0
            && generation != Generation::NONE
            && let Ok(carrier) = engine.begin()
        {
            let call = SequenceCall::GiveBack(generation, values);
            engine.submit(carrier, Request::Sequence(sequence, call));
            engine.end(carrier);
        }
    }
}

fn made_up(values: Values) -> Dispensed {
    Dispensed { generation: Generation::NONE, values, wanted: 0, stocks: 0 }
}

/// Whether its reply may show a commit that drew its values after this transaction's last draw.
/// A lock for an insert leaves that to its reply, or no INSERT could draw ahead.
pub(super) fn may_end_streak(request: &Request) -> bool {
    match request {
        Request::Sample { .. }
        | Request::Cut(_)
        | Request::Read { .. }
        | Request::ReadSome { .. }
        | Request::ReadOwn { .. }
        | Request::Scan(_)
        | Request::DrawEarly(_)
        | Request::Rank { .. }
        | Request::Sequence(..) => false,
        Request::Lock { wait, .. } => *wait != crate::WaitPolicy::UnlessTaken,
        _ => true,
    }
}

/// Whether it shows a row or a deletion, where [`may_end_streak`] hoped for a key that no one had had.
pub(super) fn ends_streak(reply: &Reply) -> bool {
    match reply {
        Reply::Locked(rows) => {
            rows.iter().flatten().any(|it| it.row.is_some() || it.changed != Timestamp::ZERO)
        }
        other => *other == Reply::Refused,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn values_are_drawn_ahead_only_while_every_transaction_uses_them() {
        let (habit, sequence) = (DrawingHabit::default(), TreeId(2000));
        let waste = |lengths: &[u64]| -> u64 {
            let run = |&length: &u64| {
                let asked = habit.shortest_streak(sequence);
                habit.note_streak(sequence, length);
                asked.saturating_sub(length)
            };
            lengths.iter().cycle().take(1000).map(run).sum()
        };
        assert_eq!((waste(&[2, 2, 3]), habit.shortest_streak(sequence)), (0, 2));
        assert_eq!((waste(&[2, 3, 1]), habit.shortest_streak(sequence)), (1, 1));
    }
}
