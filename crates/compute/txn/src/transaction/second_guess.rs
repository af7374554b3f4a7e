//! A second run that goes on assuming, and knows which premise was wrong.
//!
//! One that assumed nothing would have each of its rows to itself, from its statement to its end. A few of those stop a
//! busy row. So the rows whose premises were refused become *suspects*, and the second run assumes the opposite of them:
//!
//! | It had assumed | It now assumes | That is checked by |
//! |---|---|---|
//! | A row exists | It has been missing since the transaction began | the commit, or [`Transaction::verify_for_rollback`] |
//! | A key is free | It has a row | the latter, or the commit if that is no error or a handler catches it |
//! | A row admits an increment | The same guards fail as on the version that it has glanced at | the latter |
//! | A row's CHECK admits it | The same, however the row's writers end | the latter, which waits for any who could mend that |
//!
//! A first run that glances at an index and finds no entry assumes likewise that it has been missing.
//!
//! Nor does an attempt that is about to roll back need its rows to itself. It verifies its premises as a commit would, by sharing them.
//!
//! **Invariant.** An attempt that has a *finding* is unverified, and only those two can verify it. A row that it has glanced
//! at is not written without a lock or a premise. All else ends in a run without premises.
//!
//! **Invariant.** No one is told that a run waits which may yet be repeated for a finding. So one that has a finding asks for no
//! lock from which it can't be sent back, and one with suspects that is sent back guesses no more.

use std::rc::Rc;

use tidepool_base::{Edit, Guard, Increment, Row, Shortcut, mark, planted};

use super::draws::DrawingHabit;
use super::early_reads::{EarlyReads, StaleRuns};
use super::ranking::Ranking;
use super::settling::Sequel;
use super::{Result, Source, State, Transaction};
use crate::{EngineError, LockMode, Premise, Reply, Request, RowKey, WaitPolicy};

/// Each may cost a run.
const MOST_SUSPECTS: usize = 4;

/// A connection's, until its request has been answered.
#[derive(Default)]
pub(super) struct Suspects {
    /// With whether it has since been seen to be as was first assumed.
    rows: Vec<(RowKey, bool)>,
    /// What it saw of them before it drew, after which it must not look.
    glances: Vec<(RowKey, Option<Row>)>,
    has_new: bool,
    pub stale_runs: StaleRuns,
}

impl Suspects {
    /// The next run knows that much more, and so may assume too.
    pub fn forbid_early_reads(&mut self, stale_runs: StaleRuns) {
        (self.stale_runs, self.has_new) = (stale_runs, true);
    }
}

/// The premises that stand for no lock.
#[derive(Default)]
pub(super) struct Findings {
    pub missing: Vec<RowKey>,
    /// Only one: no lock keeps it true, so two might never have been true together.
    unfit: Option<Box<Unfit>>,
    pub reads: Option<Box<EarlyReads>>,
    /// It has a premise whose lock an open transaction must not keep, since PostgreSQL's would have none.
    has_needless_lock: bool,
}

/// A row that did not admit an increment.
#[derive(Clone)]
struct Unfit {
    row: RowKey,
    increment: Increment,
    guards: Option<Vec<bool>>,
}

/// The rows that a statement is given without a lock.
#[derive(Default)]
pub(super) struct Sightings {
    /// Good until the next request.
    pub latest: Option<Box<(RowKey, Option<Row>, Increment)>>,
    all: Vec<RowKey>,
}

impl Findings {
    pub fn is_empty(&self) -> bool {
        self.missing.is_empty()
            && self.unfit.is_none()
            && self.reads.is_none()
            && !self.has_needless_lock
    }

    pub fn has_unfit(&self) -> bool {
        self.unfit.is_some()
    }
}

/// Which of them hold, if the edits can be made at all.
fn guards_on(row: &[u8], increment: &Increment) -> Option<Vec<bool>> {
    let edited = Edit::apply_all(&increment.edits, row)?;
    Some(increment.guards.iter().map(|guard| guard.holds(&edited)).collect())
}

/// One that adds nothing, and that only those rows admit which fail a bound of `increment`, as `row` does.
fn opposite_of(increment: &Increment, row: &[u8]) -> Option<Increment> {
    let edited = Edit::apply_all(&increment.edits, row)?;
    let failed = increment.guards.iter().find(|guard| !guard.holds(&edited))?;
    let edits = increment.edits.iter().filter(|edit| Some(edit.column()) == failed.column());
    let added = edits.map(|edit| Some(edit.amount()?.units())).sum::<Option<i128>>()?;
    let opposite = match *failed {
        Guard::AtLeast { column, units } => {
            Guard::AtMost { column, units: units.checked_sub(added)?.checked_sub(1)? }
        }
        Guard::AtMost { column, units } => {
            Guard::AtLeast { column, units: units.checked_sub(added)?.checked_add(1)? }
        }
        Guard::Equals { .. } | Guard::NoWiderThan { .. } => return None,
    };
    opposite.holds(row).then(|| Increment { guards: vec![opposite], ..Increment::default() })
}

impl State {
    /// Whether this request could be seen to wait, while a finding may yet turn out to be false.
    #[inline]
    pub(super) fn would_outwait_findings(&self, request: &Request) -> bool {
        !self.attempt.premises.findings.is_empty()
            && match request {
                Request::Lock { wait, .. } => {
                    matches!(wait, WaitPolicy::Wait | WaitPolicy::UnlessTaken)
                }
                Request::TableLock { wait, .. } => *wait,
                request => matches!(request, Request::Reserve { .. } | Request::LockFirst { .. }),
            }
    }

    pub(super) fn has_suspects(&self) -> bool {
        self.attempt.gate.as_ref().is_some_and(|gate| !gate.suspects.borrow().rows.is_empty())
    }

    #[inline]
    pub(super) fn is_suspect(&self, row: &RowKey) -> bool {
        self.attempt.gate.as_ref().is_some_and(|gate| {
            gate.suspects.borrow().rows.iter().any(|(it, is_cleared)| it == row && !is_cleared)
        })
    }

    /// For a suspect.
    pub(super) fn may_assume_opposite(&self, row: &RowKey) -> bool {
        self.may_assume_rows()
            && self.may_lock_out_of_order()
            && self.attempt.midway.is_none()
            && !self.attempt.staging.is_staged()
            && !self.turns.are_lacking()
            && !self.awaited.has_any_in(row.tree)
            && self.buffer.find(row).is_none_or(|slot| slot.is_blank())
    }

    /// Whether a request made now would cost it a shared row or its rank, or others theirs.
    pub(super) fn must_not_ask(&self) -> bool {
        self.attempt.is_ahead_of_locks() || self.is_past_rankable_draw()
    }

    pub(super) fn assume_taken(&mut self, position: usize) {
        mark!(second_run_assumes_a_duplicate);
        self.buffer.slot(position).required_at = self.buffer.take_step();
        self.assume(position, Premise::Present);
        self.attempt.premises.findings.has_needless_lock = true;
    }

    pub(super) fn assume_missing(&mut self, row: &RowKey) {
        mark!(second_run_assumes_a_missing_row);
        self.end_foresight();
        if !self.attempt.waits.has_assumed() {
            self.attempt.waits.note_first_premise(self.buffer.now());
        }
        let missing = &mut self.attempt.premises.findings.missing;
        if !missing.contains(row) {
            missing.push(row.clone());
        }
    }

    /// Whether a write of this slot may rest on a mere glance.
    #[inline]
    pub(super) fn has_only_seen(&self, position: usize) -> bool {
        let slot = &self.buffer.slots()[position];
        self.attempt.sightings.all.contains(&slot.row)
            && slot.newest().is_none()
            && !slot.mode.is_some_and(LockMode::writes)
            && !planted!(sql_sighting_is_written)
    }

    pub(super) fn suspect(&self, rows: impl IntoIterator<Item = RowKey>) {
        let Some(gate) = self.attempt.gate.as_ref().filter(|_| self.attempt.midway.is_none())
        else {
            return;
        };
        let suspects = &mut *gate.suspects.borrow_mut();
        for row in rows.into_iter().filter(|_| Shortcut::SecondGuesses.is_on()) {
            if suspects.rows.len() == MOST_SUSPECTS {
                return suspects.has_new = false;
            } else if suspects.rows.iter().all(|(known, _)| *known != row) {
                suspects.rows.push((row, false));
                suspects.has_new = true;
            }
        }
    }
}

impl Transaction {
    /// For a run that has failed: whether the next knows more than it did, and so may assume too.
    pub fn take_news_of_suspects(&self) -> bool {
        let gate = &self.state().attempt.gate;
        gate.as_ref().is_some_and(|it| std::mem::take(&mut it.suspects.borrow_mut().has_new))
    }

    /// Comes before [`Self::increment`], for a statement that changes nothing but this row. If it returns true, the increment
    /// would be refused, and [`Self::take_sighting`] has the row by which the statement is to fail or find nothing.
    #[inline]
    pub async fn foresee_refusal(&self, row: &RowKey, increment: &Increment) -> Result<bool> {
        if !self.state().has_suspects() {
            return Ok(false);
        }
        Box::pin(self.look_at_suspect(row, increment)).await
    }

    pub fn has_suspects(&self) -> bool {
        self.state().has_suspects()
    }

    /// For an insert that passes over a key which is taken. Says whether it has assumed that this one is.
    pub fn assume_taken(&self, row: &RowKey) -> Result<bool> {
        let state = &mut *self.usable_state()?;
        let may_assume = state.is_suspect(row) && state.may_assume_opposite(row);
        if may_assume {
            let position = state.buffer.touch(row)?;
            state.assume_taken(position);
        }
        Ok(may_assume)
    }

    /// Whether a wrong premise would leave the second run something to assume.
    pub fn may_guess_twice(&self) -> bool {
        let state = self.state();
        state.may_lock_out_of_order()
            && state.attempt.midway.is_none()
            && Shortcut::SecondGuesses.is_on()
    }

    /// For an index's entry that a glance has not found. To make sure of that it would have to lock the rows that it has added to.
    /// So it may assume it, and says whether it has.
    pub fn assume_no_entry(&self, entry: &RowKey) -> bool {
        let may_guess_twice = self.may_guess_twice();
        let state = &mut *self.state();
        let may_assume = may_guess_twice
            && state.attempt.premises.has_increments()
            && state.attempt.waits.may_be_repeated()
            && !state.is_suspect(entry)
            && state.may_assume_opposite(entry);
        if may_assume {
            state.assume_missing(entry);
        }
        may_assume
    }

    /// A suspect whose statement comes after a draw can't be looked at then, so it is looked at with an earlier increment.
    async fn glance_ahead(&self) -> Result<()> {
        let gate = self.state().attempt.gate.clone().expect("it has a suspect");
        let next = || {
            let (state, suspects) = (self.state(), gate.suspects.borrow());
            let is_due = |row: &&RowKey| {
                suspects.glances.iter().all(|it| it.0 != **row)
                    && state.is_suspect(row)
                    && state.may_assume_opposite(row)
                    && !state.is_past_rankable_draw()
            };
            suspects.rows.iter().map(|it| &it.0).find(is_due).cloned()
        };
        while let Some(row) = next() {
            let seen = self.glance(&row).await?;
            gate.suspects.borrow_mut().glances.push((row, seen));
        }
        Ok(())
    }

    async fn look_at_suspect(&self, row: &RowKey, increment: &Increment) -> Result<bool> {
        // A handler would have the finding verified.
        if !self.state().savepoints.is_empty() {
            return Ok(false);
        } else if !self.state().is_suspect(row) || !self.state().may_assume_opposite(row) {
            return self.glance_ahead().await.map(|()| false);
        }
        let is_ahead = self.state().must_not_ask();
        if !is_ahead {
            self.observe(Source::Rows).await?;
        }
        let has_drawn = self.state().is_past_rankable_draw();
        let earlier = self.state().attempt.gate.as_ref().and_then(|gate| {
            gate.suspects.borrow().glances.iter().find(|it| it.0 == *row).map(|it| it.1.clone())
        });
        let seen = match earlier {
            Some(seen) if is_ahead => seen,
            _ if has_drawn => None,
            _ => self.glance(row).await?,
        };
        let state = &mut *self.usable_state()?;
        match &seen {
            _ if !state.may_assume_opposite(row) => return Ok(false),
            None => state.assume_missing(row),
            Some(seen) if increment.apply(seen).is_some() => {
                let gate = state.attempt.gate.as_ref().expect("it has a suspect");
                let suspects = &mut gate.suspects.borrow_mut().rows;
                suspects.iter_mut().for_each(|(it, is_cleared)| *is_cleared |= it == row);
                return Ok(false);
            }
            Some(_)
                if state.attempt.premises.chain.is_involved()
                    || state.attempt.premises.findings.has_unfit() =>
            {
                return Ok(false);
            }
            Some(seen) => {
                mark!(second_run_sees_a_guard_fail);
                state.attempt.sightings.all.push(row.clone());
                state.attempt.waits.note_unrepeatable();
                // With nothing assumed before it, the glance was an ordinary read.
                if is_ahead {
                    let (guards, increment) = (guards_on(seen, increment), increment.clone());
                    let unfit = Unfit { row: row.clone(), increment, guards };
                    state.attempt.premises.findings.unfit = Some(Box::new(unfit));
                }
            }
        }
        state.attempt.sightings.latest = Some(Box::new((row.clone(), seen, increment.clone())));
        Ok(true)
    }

    /// The row, which is not locked. A statement that it matches must call [`Self::assume_failure`].
    #[inline]
    pub fn take_sighting(&self, row: &RowKey) -> Option<(Option<Row>, Increment)> {
        let sighting = self.state().attempt.sightings.latest.take().filter(|it| it.0 == *row);
        sighting.map(|it| (it.1, it.2))
    }

    /// For a statement that is about to fail on a row that it has only seen. It must wait for a writer who could mend that,
    /// so it assumes that there is none, and says whether it could. If it writes the row after all, the transaction runs again.
    pub fn assume_failure(&self, row: &RowKey, seen: &Row, increment: Increment) -> Result<bool> {
        if planted!(sql_sighting_is_written) {
            return Ok(true);
        }
        let state = &mut *self.usable_state()?;
        let Some(opposite) =
            opposite_of(&increment, seen).filter(|_| state.may_assume_opposite(row))
        else {
            return Ok(false);
        };
        let position = state.buffer.touch(row)?;
        state.assume(position, Premise::escrow(opposite));
        let unfit = Unfit { row: row.clone(), guards: guards_on(seen, &increment), increment };
        state.attempt.premises.findings.unfit = Some(Box::new(unfit));
        Ok(true)
    }

    /// For a transaction that will be rolled back whole, and has yet to show its answers or its error. It verifies those if it can do that by
    /// sharing its rows. Otherwise it does nothing.
    pub async fn verify_for_rollback(&self) -> Result<()> {
        let habit = {
            let state = &mut *self.state();
            state.end_course(false)?;
            let premises = &state.attempt.premises;
            let may_share = Shortcut::SecondGuesses.is_on()
                && state.failure.is_none()
                && (premises.is_ahead_of_locks() || !premises.findings.is_empty())
                && !premises.chain.is_involved()
                // If a finding were false, the next run could not keep the place that this one has waited for.
                && (premises.findings.is_empty() || !state.attempt.waits.has_assumed())
                && state.may_lock_out_of_order()
                && state.attempt.midway.is_none()
                && !state.attempt.staging.is_staged();
            if !may_share {
                return Ok(());
            }
            // A second run that kept its reservations must first have those rows to itself.
            state.attempt.rank_notes.has_shared = true;
            state.attempt.rank_notes.has_locked_findings = !premises.findings.is_empty();
            let could_rank =
                state.attempt.premises.has_increments() && state.is_fit_to_rank(&*self.0.engine);
            state.attempt.rank_notes.habit.clone().filter(|_| could_rank)
        };
        mark!(rollback_shares_its_rows);
        match self.share_and_check(habit).await {
            Ok(true) => {
                self.state().attempt.premises.findings = Findings::default();
                self.check_schema()
            }
            Ok(false) | Err(_) => Err(self.fail(EngineError::Rerun)),
        }
    }

    async fn share_and_check(&self, habit: Option<Rc<DrawingHabit>>) -> Result<bool> {
        let ranking = std::mem::take(&mut self.state().attempt.premises.ranking);
        if ranking != Ranking::None {
            self.request(Request::ForgoRank).await?;
        }
        // A ranked reservation overlaps only with its like.
        let rank = Request::Rank { early: None, later: Vec::new() };
        let is_among_ranked = habit.is_some_and(|it| it.courses.has_lately_ranked())
            && self.request_raw(rank).await? == Reply::Noted;
        if self.state().attempt.premises.has_rows() && !self.lock_assumed(Sequel::Rollback).await? {
            return Ok(false);
        }
        if is_among_ranked {
            self.request(Request::ForgoRank).await?;
        }
        if planted!(sql_findings_not_checked) {
            return Ok(true);
        }
        let missing = |row: &RowKey| (row.clone(), LockMode::Share, Premise::Late);
        let missing =
            Vec::from_iter(self.state().attempt.premises.findings.missing.iter().map(missing));
        if !missing.is_empty()
            && self.request(Request::TryAcquire(missing)).await? == Reply::Refused
        {
            return Ok(false);
        }
        let reads =
            self.state().attempt.premises.findings.reads.as_ref().map(|it| it.to_read_set());
        if let Some(reads) = reads
            && !self.still_hold(reads).await?
        {
            return Ok(false);
        }
        let unfit = self.state().attempt.premises.findings.unfit.clone();
        if let Some(Unfit { row, increment, guards }) = unfit.map(|it| *it) {
            let Reply::Rows(mut rows) = self.request(Request::Glance(row)).await? else {
                unreachable!("a read brings rows")
            };
            if rows.pop().flatten().is_none_or(|row| guards_on(&row, &increment) != guards) {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
