//! What a request does after the draw that is to rank it, and how that is known in time.
//!
//! A later sharer may draw at once, so a ranked transaction makes all its draws in one instant, and has reserved all the rows that
//! come before any of them (`ranking.rs`). Those are its *course*. A request that was sent whole can tell its own: it goes on as a
//! *dry run*, with made-up values and no requests, and then runs again. That costs no round trip and no value.
//!
//! A habit only spares that step, where the last few transactions have all had one course. A wrong guess turns into a dry run where
//! it goes wrong. So it costs its own transaction a run, and the next few a dry run, and all of them still share their rows.
//!
//! **Invariant.** A dry run is unverified, and nothing can verify it. So is a run that has made a step ahead of its statement, until
//! it has a rank. It commits only if its statements have come to each of those increments.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use smallvec::{SmallVec, smallvec};
use tidepool_base::{Change, Edits, Increment, Shortcut, TreeId, mark};
use tokio::time::Instant;

use super::buffer::Slot;
use super::draws::DrawingHabit;
use super::ranking::Ranking;
use super::{Result, State, Transaction};
use crate::{Draw, EngineError, RowKey};

/// So many transactions in a row must have had a course before it is guessed.
const USUAL_AFTER: u8 = 3;
/// Then a crowded row makes it worth a dry run to see whether they still make their detour.
const LIFE_OF_DETOUR: Duration = Duration::from_millis(500);
/// Made-up values can lead a run astray, and each end of a sequence's stock costs one or two.
const MOST_DRY_RUNS: u8 = 8;
/// A longer course is a batch's, which is in no hurry.
const MOST_DRAWS: u64 = 256;
const MOST_STEPS: usize = 256;

/// How many values of each sequence, in the order of their first draws.
type Totals = SmallVec<[Draw; 2]>;

#[derive(Clone, Default)]
pub(super) struct Course {
    pub draws: Totals,
    /// All that comes between those draws, if any of it can't wait for the commit.
    pub steps: Vec<Step>,
    /// Its first draw comes before any increment.
    starts_early: bool,
}

#[derive(Clone, PartialEq, Eq)]
pub(super) enum Step {
    Increment {
        row: RowKey,
        increment: Increment,
        is_declared: bool,
    },
    /// A foreign key's parent.
    Require(RowKey),
}

/// What the last transactions that began with one statement have done.
#[derive(Debug, Default)]
pub(super) struct CourseHabit {
    last: RefCell<Kind>,
    streak: Cell<u8>,
    /// They draw before their increments too. A dry run that began only after that would waste those values.
    starts_early: Cell<bool>,
}

#[derive(Debug, Default)]
enum Kind {
    /// Also one with steps, whose rows are never the last one's.
    #[default]
    Unknown,
    Draws(Totals),
    /// It went on to read, to lock, to take the time or to answer.
    Detour(Instant),
}

impl CourseHabit {
    fn note(&self, course: Option<&Course>) {
        let last = &mut *self.last.borrow_mut();
        let is_same = match (&*last, course) {
            (Kind::Draws(draws), Some(course)) => *draws == course.draws,
            (last, course) => matches!(last, Kind::Detour(_)) && course.is_none(),
        };
        self.streak.update(|streak| if is_same { streak.saturating_add(1) } else { 1 });
        *last = match course {
            None => Kind::Detour(Instant::now()),
            Some(course) if course.steps.is_empty() => Kind::Draws(course.draws.clone()),
            Some(_) => Kind::Unknown,
        };
    }

    pub fn has_lately_ranked(&self) -> bool {
        self.streak.get() > 0 && !matches!(*self.last.borrow(), Kind::Detour(_)) || always_guesses()
    }
}

/// So that tests meet wrong guesses.
fn always_guesses() -> bool {
    Shortcut::SeemBusy.is_on() || Shortcut::SeemCrowded.is_on()
}

/// What a connection's earlier runs have found, until its request has been answered.
#[derive(Default)]
pub(super) struct Lesson {
    /// With none after a run, it can't rank.
    course: Option<Course>,
    is_detour: bool,
    runs: u8,
    is_new: bool,
    counted_writes: u64,
}

/// From a dry or ranked draw until the commit.
pub(super) struct Watch {
    habit: Rc<DrawingHabit>,
    is_first_run: bool,
    /// So far.
    course: Course,
    needs_steps: bool,
    /// It has assumed rows that no statement has named yet.
    pub has_steps_to_reserve: bool,
    has_drawn_before: bool,
    /// The increments that it has made ahead of their statements, the next one last. Each has what was added to its row before.
    ahead: Vec<(Step, Edits)>,
}

pub(super) enum Way {
    Lock,
    DryRun,
    Rank(Course),
}

impl Watch {
    pub fn is_ahead(&self) -> bool {
        !self.ahead.is_empty()
    }

    /// For each value that SQL gets.
    pub fn note_value(&mut self, sequence: TreeId) {
        self.needs_steps |= !self.course.steps.is_empty();
        match self.course.draws.iter_mut().find(|it| it.sequence == sequence) {
            Some(draw) => draw.most += 1,
            None => self.course.draws.push(Draw { sequence, most: 1 }),
        }
    }

    pub fn is_too_long(&self) -> bool {
        self.course.steps.len() > MOST_STEPS
            || self.course.draws.iter().map(|it| it.most).sum::<u64>() >= MOST_DRAWS
    }

    fn into_course(mut self) -> Option<Course> {
        if !self.needs_steps {
            self.course.steps.clear();
        }
        let adds = |it: &Step| matches!(it, Step::Increment { .. });
        let shares_rows = !self.course.starts_early || self.course.steps.iter().any(adds);
        (shares_rows && !self.is_too_long()).then_some(self.course)
    }
}

impl State {
    pub(super) fn watch(&mut self) -> Option<&mut Watch> {
        self.attempt.rank_notes.watch.as_deref_mut()
    }

    /// Tells the habit what this run has come to, and returns that.
    fn end_watch(&mut self, is_detour: bool) -> Option<Option<Course>> {
        let watch = self.attempt.rank_notes.watch.take()?;
        let Watch { is_first_run, has_drawn_before, .. } = *watch;
        let (habit, is_dry) = (watch.habit.clone(), self.attempt.premises.ranking == Ranking::Dry);
        let course = watch.into_course().filter(|_| !is_detour);
        // A step may depend on a made-up value, so only a run that has ranked shows that it can be taken ahead.
        if course.as_ref().is_none_or(|it| if it.steps.is_empty() { is_first_run } else { !is_dry })
        {
            habit.courses.note(course.as_ref());
        }
        if is_first_run {
            let starts_early = |it: &Course| it.starts_early || has_drawn_before && is_dry;
            habit.courses.starts_early.set(course.as_ref().is_some_and(starts_early));
        }
        Some(course)
    }

    /// For a run that is to be repeated.
    fn teach_next_run(&mut self, is_detour: bool) {
        let Some(course) = self.end_watch(is_detour) else { return };
        let lesson = &mut *self.attempt.gate.as_ref().expect("it can rerun").lesson.borrow_mut();
        (lesson.runs, lesson.is_new) = (lesson.runs + 1, true);
        lesson.is_detour = course.is_none();
        lesson.course = course.filter(|_| lesson.runs <= MOST_DRY_RUNS);
    }

    /// Comes before the commit or the rollback, and fails if this run can't have that.
    pub(super) fn end_course(&mut self, commits: bool) -> Result<()> {
        if self.attempt.premises.ranking == Ranking::Dry {
            self.teach_next_run(false);
        } else if !commits {
            // It says nothing of those that commit.
            self.attempt.rank_notes.watch = None;
            return Ok(());
        } else if self.watch().is_none_or(|it| !it.is_ahead()) {
            self.end_watch(false);
            return Ok(());
        }
        Err(*self.failure.get_or_insert(EngineError::Rerun))
    }

    /// For one that it has assumed.
    pub(super) fn note_increment(
        &mut self,
        row: &RowKey,
        increment: &Increment,
        is_declared: bool,
    ) {
        if let Some(watch) = self.watch() {
            let (row, increment) = (row.clone(), increment.clone());
            watch.course.steps.push(Step::Increment { row, increment, is_declared });
        }
    }

    /// For one that it has assumed.
    pub(super) fn note_requirement(&mut self, row: &RowKey) {
        if let Some(watch) = self.watch() {
            watch.course.steps.push(Step::Require(row.clone()));
        }
    }

    /// What its statements so far have added to a row that the next is about to.
    pub(super) fn added_by_statements(&self, row: &RowKey) -> Edits {
        let next_ahead = self.attempt.rank_notes.watch.as_ref().and_then(|it| it.ahead.last());
        match (next_ahead, self.buffer.find(row).and_then(Slot::newest)) {
            (Some((_, edits)), _) | (None, Some((_, Change::Edit(edits)))) => edits.clone(),
            _ => Edits::new(),
        }
    }

    /// Comes first in an increment, and says whether that is all there is to it.
    pub(super) fn follow_course(
        &mut self,
        row: &RowKey,
        increment: &Increment,
        is_declared: bool,
    ) -> Result<bool> {
        let Some(watch) = self.attempt.rank_notes.watch.as_deref_mut() else { return Ok(false) };
        let is_ahead = watch.is_ahead();
        if !is_ahead && !self.buffer.find(row).is_some_and(Slot::is_increment) {
            return Ok(false);
        }
        let step = Step::Increment { row: row.clone(), increment: increment.clone(), is_declared };
        if is_ahead && watch.ahead.pop_if(|it| it.0 == step).is_none() {
            mark!(run_leaves_its_course);
            return Err(*self.failure.get_or_insert(EngineError::Rerun));
        }
        watch.course.steps.push(step);
        watch.needs_steps = true;
        // A row is reserved once, for all that is added to it.
        if !is_ahead {
            self.attempt.premises.ranking = Ranking::Dry;
        }
        Ok(true)
    }
}

impl Transaction {
    /// For a draw that is not in hand. With a dry run or a rank, it is watched from here on.
    pub(super) fn choose_way(&self, sequence: TreeId) -> Way {
        let state = &mut *self.state();
        let (Some(habit), Some(gate)) = (&state.attempt.rank_notes.habit, &state.attempt.gate)
        else {
            return Way::Lock;
        };
        let (lesson, courses) = (gate.lesson.borrow(), &habit.courses);
        let (is_early, is_first_run) = (!state.attempt.premises.has_increments(), lesson.runs == 0);
        let has_drawn_before = state.attempt.draws.has_drawn();
        let may_be_early = match &lesson.course {
            Some(course) => course.starts_early,
            None => courses.starts_early.get(),
        };
        if is_early && (!may_be_early || has_drawn_before) || !state.is_fit_to_rank(&*self.0.engine)
        {
            return Way::Lock;
        }
        let guess = |draws| Way::Rank(Course { draws, ..Course::default() });
        let is_usual = courses.streak.get() >= USUAL_AFTER;
        let is_crowded = || state.added_rows().any(|row| self.0.engine.is_crowded(row));
        let way = match (&lesson.course, &*courses.last.borrow()) {
            (Some(course), _) if course.draws[0].sequence == sequence => Way::Rank(course.clone()),
            (Some(_), _) => Way::DryRun,
            (None, _) if !is_first_run => Way::Lock,
            (None, Kind::Draws(draws))
                if (is_usual || always_guesses()) && !is_early && draws[0].sequence == sequence =>
            {
                guess(draws.clone())
            }
            _ if always_guesses() && !is_early => guess(smallvec![Draw { sequence, most: 1 }]),
            _ if !state.attempt.waits.may_be_repeated() => Way::Lock,
            (None, Kind::Detour(at)) if is_usual => {
                let may_be_over = is_crowded() && at.elapsed() > LIFE_OF_DETOUR;
                if may_be_over { Way::DryRun } else { Way::Lock }
            }
            _ if state.attempt.has_done_little() || is_crowded() => Way::DryRun,
            _ => Way::Lock,
        };
        let is_usual_detour = is_usual && matches!(*courses.last.borrow(), Kind::Detour(_));
        state.attempt.rank_notes.could_rank =
            !if is_first_run { is_usual_detour } else { lesson.is_detour };
        drop(lesson);
        if !matches!(way, Way::Lock) {
            state.attempt.rank_notes.watch = Some(Box::new(Watch {
                habit: habit.clone(),
                is_first_run,
                course: Course { starts_early: is_early, ..Course::default() },
                needs_steps: false,
                has_steps_to_reserve: false,
                has_drawn_before,
                ahead: Vec::new(),
            }));
        }
        way
    }

    /// Assumes them all, ahead of their statements. Says whether it can rank with them.
    pub(super) async fn step_ahead(&self, steps: Vec<Step>) -> bool {
        mark!(steps_are_taken_ahead);
        let watch = self.state().attempt.rank_notes.watch.take();
        // No request may be made for them, since it could wait out of the program's order.
        self.state().attempt.premises.ranking = Ranking::Dry;
        let (mut are_assumed, mut ahead) = (true, Vec::new());
        for step in &steps {
            are_assumed &= match step {
                Step::Increment { row, increment, is_declared } => {
                    ahead.push((step.clone(), self.state().added_by_statements(row)));
                    self.increment(row, increment.clone(), *is_declared).await == Ok(true)
                }
                Step::Require(row) => self.require_at_once(row, None) == Ok(Some(true)),
            };
        }
        ahead.reverse();
        let state = &mut *self.state();
        state.attempt.rank_notes.watch =
            watch.map(|it| Box::new(Watch { ahead, has_steps_to_reserve: true, ..*it }));
        state.attempt.premises.ranking = Ranking::None;
        are_assumed && state.is_fit_to_rank(&*self.0.engine)
    }

    /// For a run that has stepped ahead, and then can't rank. The next takes each row at its statement.
    pub(super) fn give_up_course(&self) -> EngineError {
        let state = &mut *self.state();
        (state.attempt.rank_notes.watch, state.attempt.premises.ranking) = (None, Ranking::Dry);
        let gate = state.attempt.gate.as_ref().expect("it can rerun");
        gate.lesson.replace_with(|it| Lesson {
            runs: 1,
            is_new: true,
            counted_writes: it.counted_writes,
            ..Lesson::default()
        });
        *state.failure.get_or_insert(EngineError::Rerun)
    }

    /// Whether it is a dry run by now. Nothing that it does from here on is to be recorded.
    #[inline]
    pub fn is_dry(&self) -> bool {
        self.state().attempt.premises.ranking == Ranking::Dry
    }

    /// For each row that it writes. Says whether statistics are to count it, which they have if it came before an earlier dry run.
    #[inline]
    pub fn counts_write(&self) -> bool {
        let attempt = &mut self.state().attempt;
        if attempt.premises.ranking == Ranking::Dry {
            return false;
        }
        attempt.rank_notes.writes += 1;
        attempt
            .gate
            .as_ref()
            .is_none_or(|it| it.lesson.borrow().counted_writes < attempt.rank_notes.writes)
    }

    /// For a run that has failed: whether the next knows more of its course, and so may assume too.
    pub fn take_news_of_course(&self) -> bool {
        let state = &mut *self.state();
        match (state.attempt.premises.ranking, state.failure) {
            (Ranking::Dry | Ranking::Drawn, Some(EngineError::Rerun)) => state.teach_next_run(true),
            (Ranking::Dry, _) => state.teach_next_run(false),
            _ => {}
        }
        let Some(gate) = &state.attempt.gate else { return false };
        let lesson = &mut *gate.lesson.borrow_mut();
        if lesson.is_new {
            lesson.counted_writes = lesson.counted_writes.max(state.attempt.rank_notes.writes);
        }
        std::mem::take(&mut lesson.is_new)
    }
}
