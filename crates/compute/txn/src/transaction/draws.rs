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

use super::ranking::{Ranking, RankingHabit};
use super::settling::Sequel;
use super::turns::TurnHabit;
use super::{Result, Source, Transaction};
use crate::{Dispensed, Draw, Generation, Reply, Request, SequenceCall, Values};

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
    pub(super) ranking: RankingHabit,
    pub(super) turns: TurnHabit,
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
    /// The draws that were made with a ranked one (`ranking.rs`), the next one last.
    ahead: Vec<(TreeId, Dispensed)>,
    /// Those that have been handed to SQL since the rerun point, oldest first.
    used: SmallVec<[Run; 1]>,
}

impl Draws {
    pub fn forget_used(&mut self) {
        self.used.clear();
    }

    /// For one that assumes nothing more, and so makes requests that the others don't. If those taught the habit
    /// that no draw is the last, the next transactions would hold up their rows' chains, and more would wait.
    pub fn leave_habit(&mut self) {
        self.habit = None;
    }

    pub fn habit(&self) -> Option<Rc<DrawingHabit>> {
        self.habit.clone()
    }

    pub fn has_spare_values(&self) -> bool {
        self.spare.iter().any(|(run, _)| run.values.count > 0)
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
        self.state().attempt.draws.habit = Some(habit.clone());
    }

    /// The next value of an ordered sequence, if it is left over from the last draw.
    pub fn take_drawn(&self, sequence: TreeId) -> Option<i64> {
        self.state().attempt.draws.take(sequence)
    }

    /// Draws values for [`Self::take_drawn`]. There are none if the dispenser must be stocked first.
    pub async fn draw(&self, sequence: TreeId) -> Result<Dispensed> {
        if self.is_rehearsing() {
            let values = Values { next: self.pretend_to_draw(), step: 1, count: 1 };
            let (generation, spare) = (Generation::NONE, &mut self.state().attempt.draws.spare);
            spare.retain(|(run, _)| run.sequence != sequence);
            spare.push((Run { sequence, generation, values }, 0));
            return Ok(Dispensed { generation, values, wanted: 0, stocks: 0 });
        }
        if std::mem::take(&mut self.state().attempt.draws.is_early_value_stale) {
            self.request_raw(Request::DiscardDraw).await?;
        }
        let streak = {
            let spare = &mut self.state().attempt.draws.spare;
            let last = spare.iter().position(|(run, _)| run.sequence == sequence);
            last.map_or(0, |index| spare.swap_remove(index).1)
        };
        let expected = self.state().attempt.draws.expected_streak(sequence);
        let most = match streak {
            _ if !Shortcut::SpareDraws.is_on() => 1,
            _ if streak < expected => expected - streak,
            ..LEAST_STREAK => 1,
            _ => streak.min(MOST_VALUES_PER_DRAW),
        };
        let (draw, habit) = (Draw { sequence, most }, self.state().attempt.draws.habit());
        let habit = habit.filter(|_| self.state().is_fit_to_rank());
        if let Some(habit) = &habit
            && self.share_for_draw(&habit.ranking, draw).await?
        {
            // Its premises are settled.
        } else if self.state().draws_under_bookings() {
            Box::pin(self.lock_premises(Sequel::Unknown)).await?;
        } else if self.state().leave_inserts_behind() || !self.state().attempt.premises.has_rows() {
            self.state().attempt.draws.note_draw_after_locks(sequence);
        } else {
            if most == 1 {
                self.request_raw(Request::DrawEarly(sequence)).await?;
            }
            self.observe(Source::Rows).await?;
        }
        let is_ranked = self.have_turns_to_draw(draw).await?
            || self.state().attempt.premises.ranking != Ranking::None;
        let is_last = self.state().attempt.draws.begin_draw() && self.may_forecast() && !is_ranked;
        self.state().attempt.premises.chain.note_draw(is_last);
        let call = if is_last { SequenceCall::DrawLast(most) } else { SequenceCall::Draw(most) };
        let dispensed @ Dispensed { generation, values, .. } =
            self.dispense(sequence, call).await?;
        let state = &mut *self.state();
        match values.count {
            0 if is_ranked => state.stop_watching(),
            0 => {}
            _ => {
                state.note_drawn(draw, habit);
                let has_increments = state.escrow.is_lazy() && state.escrow.has_reserved();
                state.turns.note_drawn(sequence, has_increments);
            }
        }
        let draws = &mut state.attempt.draws;
        draws.count -= u32::from(values.count == 0);
        draws.spare.push((Run { sequence, generation, values }, streak));
        Ok(dispensed)
    }

    async fn dispense(&self, sequence: TreeId, call: SequenceCall) -> Result<Dispensed> {
        let ahead = self.usable_state()?.attempt.draws.ahead.pop_if(|it| it.0 == sequence);
        if let Some((_, dispensed)) = ahead {
            mark!(later_draw_was_made_ahead);
            return Ok(dispensed);
        }
        match self.request(Request::Sequence(sequence, call)).await? {
            Reply::Dispensed(dispensed) => Ok(dispensed),
            Reply::DispensedAhead(dispensed, mut ahead) => {
                ahead.reverse();
                self.state().attempt.draws.ahead = ahead;
                Ok(dispensed)
            }
            reply => unreachable!("{reply:?} to a draw"),
        }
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
