//! Running a transaction twice, so that it can join the chain of a hot row however it is written.
//!
//! A chain is quick only if each writer says, with its lock, what it will make of the row. SQL can tell
//! that of `SET balance = balance + $1`. It can't of a function that locks the row, computes, and writes
//! it back in a later statement. And a statement that reads the row before it locks it, as a join does,
//! waits for the whole chain.
//!
//! So a transaction that comes to a crowded row without a forecast goes on as a *rehearsal*. It takes no
//! more locks, and gets *glimpses* of the rows instead. It draws no values, and never commits. What it would
//! have locked and written becomes a [`Script`]. It then runs again as a *performance*, which locks each row
//! of the script just before it first needs it, with the rehearsed change as its forecast. The idea is
//! Calvin's reconnaissance (Thomson and others, 2012).
//!
//! Nothing need be right in a rehearsal, since no one sees it. Nor in a script: a forecast is checked like any
//! other, and a performance differs from an ordinary run only in holding some locks sooner, or in vain. It
//! either commits, or runs again without speculation. So no one can see it keep those.
//!
//! Nor may those make a deadlock. The script's order is one that the program could have kept to, but a key may come
//! of `random()`, say. So a performance that wants a row which the rehearsal did not must hold none ahead of its
//! need, or it starts again without the script. From then on it takes no cue before it needs it.

mod script;

use std::rc::Rc;

use script::{Cue, Notes};
pub use script::{RehearsalHabit, Script};
use tidepool_base::{Row, Shortcut, Timestamp, TreeId, is_intent};

use super::attempt::Attempt;
use super::buffer::Slot;
use super::settling::{Sequel, Wanted};
use super::{Result, State, Transaction};
use crate::{
    EngineError, KeyLock, LockMode, LockedRow, Premise, Reply, Request, RowKey, WaitPolicy,
};

#[derive(Default)]
pub(super) enum Staging {
    /// It runs once, as it is.
    #[default]
    None,
    /// It becomes a rehearsal if it comes to a crowded row.
    Possible(Rc<RehearsalHabit>),
    Rehearsal(Rc<RehearsalHabit>, Box<Notes>),
    /// A rehearsal that has reached its commit.
    Rehearsed(Script),
    Performance(Rc<RehearsalHabit>, Box<Script>),
}

impl Staging {
    /// Whether the transaction must not be left open, nor its errors shown.
    pub fn is_staged(&self) -> bool {
        !matches!(self, Staging::None | Staging::Possible(_))
    }

    pub fn is_rehearsal(&self) -> bool {
        matches!(self, Staging::Rehearsal(..))
    }
}

impl Transaction {
    /// For a transaction that has just begun to speculate. `script` is that of an earlier run.
    pub fn stage(&self, habit: &Rc<RehearsalHabit>, script: Option<Script>) {
        let state = &mut *self.state();
        state.attempt.staging = match script {
            _ if !state.may_forecast() => Staging::None,
            Some(script) if script.is_empty() => Staging::None,
            Some(script) => Staging::Performance(habit.clone(), Box::new(script)),
            None if !Shortcut::Rehearsals.is_on() || !habit.may_rehearse() => Staging::None,
            None if habit.is_usual() => Staging::Rehearsal(habit.clone(), Box::default()),
            None => Staging::Possible(habit.clone()),
        };
    }

    /// If this was a rehearsal, however it ended: the script for the next run.
    pub fn take_script(&self) -> Option<Script> {
        match &mut self.state().attempt.staging {
            Staging::Rehearsal(habit, _) => {
                habit.note_failure();
                Some(Script::default())
            }
            Staging::Rehearsed(script) => Some(std::mem::take(script)),
            _ => None,
        }
    }

    /// For a statement with NOWAIT or SKIP LOCKED, whose rows a script must not wait for.
    pub fn refuse_to_wait(&self) -> Result<()> {
        let state = &mut *self.state();
        match state.attempt.staging {
            Staging::Possible(_) => state.attempt.staging = Staging::None,
            Staging::None => {}
            _ => return Err(*state.failure.get_or_insert(EngineError::Rerun)),
        }
        Ok(())
    }

    pub(super) fn is_rehearsing(&self) -> bool {
        self.state().attempt.staging.is_rehearsal()
    }

    /// Comes before rows are read or locked, by a statement that has no snapshot yet.
    #[inline]
    pub(super) async fn approach(&self, rows: &[RowKey], has_forecast: bool) -> Result<()> {
        let is_performing = {
            let state = &mut *self.state();
            if let Staging::Possible(habit) = &state.attempt.staging
                && !has_forecast
                && state.may_forecast()
                && rows.iter().any(|row| {
                    row.tree >= TreeId::FIRST_UNRESERVED
                        && state.is_untouched(row)
                        && self.0.engine.is_crowded(row)
                })
            {
                state.attempt.staging = Staging::Rehearsal(habit.clone(), Box::default());
            }
            matches!(state.attempt.staging, Staging::Performance(..))
        };
        if is_performing {
            Box::pin(self.take_cues(rows)).await?;
        }
        Ok(())
    }

    /// Locks the script's rows, in its order, until it has those of `rows`.
    async fn take_cues(&self, rows: &[RowKey]) -> Result<()> {
        loop {
            let wanted = {
                let State { attempt: Attempt { staging, .. }, buffer, .. } =
                    &mut *self.usable_state()?;
                let Staging::Performance(_, script) = staging else { unreachable!() };
                let Some(cues) = script.next_cues(rows) else { return Ok(()) };
                let mut wanted = smallvec::SmallVec::new();
                for Cue { row, mode, forecast, .. } in cues {
                    if buffer.find(row).is_none_or(Slot::is_at_most_required) {
                        let (position, forecast) = (buffer.touch(row)?, forecast.clone());
                        wanted.push(Wanted { position, mode: *mode, forecast });
                    }
                }
                wanted
            };
            if wanted.is_empty() {
                continue;
            }
            // A row that has gone, or a deadlock, is for an ordinary run to deal with.
            if self.lock_assumed(Sequel::Lock(wanted)).await != Ok(true) {
                return Err(self.fail(EngineError::Rerun));
            }
            let State { attempt: Attempt { staging, .. }, buffer, .. } = &mut *self.state();
            let Staging::Performance(_, script) = staging else { unreachable!() };
            script.note_found(|row| buffer.find(row)?.committed()?.row.clone());
        }
    }

    /// Comes before each request of a performance.
    pub(super) fn keep_to_script(&self, request: &Request) -> Result<()> {
        let state = &mut *self.state();
        let Staging::Performance(habit, script) = &mut state.attempt.staging else { return Ok(()) };
        let is_new = |row: &RowKey| !script.expects(row);
        let strays = match request {
            Request::Lock { rows, mode, wait } => {
                *mode > LockMode::KeyShare && *wait != WaitPolicy::Skip && rows.iter().any(is_new)
            }
            Request::Acquire(locks) => locks.iter().any(|(row, _, premise)| {
                !matches!(premise, Premise::Present | Premise::FetchUnlessTaken | Premise::Late)
                    && is_new(row)
            }),
            Request::Commit(commit) => (commit.writes.iter())
                .any(|write| matches!(write.claim, Premise::Allows { .. }) && is_new(&write.row)),
            _ => false,
        };
        if strays && !script.may_stray() {
            habit.note_failure();
            state.attempt.staging = Staging::Rehearsed(Script::default());
            return Err(*state.failure.get_or_insert(EngineError::Rerun));
        }
        Ok(())
    }

    /// For each time slice that it has used up. With made-up values, a loop might never end.
    pub(super) fn limit_rehearsal(&self) -> Result<()> {
        match self.is_rehearsing() && !self.with_notes(Notes::note_slice) {
            true => Err(self.fail(EngineError::Rerun)),
            false => Ok(()),
        }
    }

    /// Comes before the commit, and fails if this is a rehearsal.
    pub(super) fn end_staging(&self, state: &mut State) -> Result<()> {
        let State { attempt: Attempt { staging, .. }, buffer, .. } = state;
        let written = |row: &RowKey| Some(&buffer.find(row)?.newest()?.1);
        match staging {
            Staging::Possible(habit) => habit.note_needless(),
            Staging::Performance(habit, script) => script.teach(habit, written),
            Staging::Rehearsal(habit, notes) => {
                let script = notes.to_script(habit, written, |row| self.0.engine.is_crowded(row));
                let is_locked = |slot: &&Slot| slot.mode.is_some() || slot.is_increment();
                let locked = buffer.slots().iter().filter(is_locked).map(|slot| slot.row.clone());
                let script = script.expecting(locked);
                *staging = Staging::Rehearsed(script);
                return Err(*state.failure.get_or_insert(EngineError::Rerun));
            }
            Staging::None | Staging::Rehearsed(_) => {}
        }
        Ok(())
    }

    /// Answers a rehearsal's request, unless it is one that may be made for real.
    pub(super) async fn rehearse(&self, request: &Request) -> Result<Option<Reply>> {
        let is_own = |row: &RowKey| row.tree < TreeId::FIRST_UNRESERVED;
        let locks: Vec<_> = match request {
            Request::Glance(_) | Request::Glimpse(_) | Request::Accompany(_) => return Ok(None),
            Request::TableLock { .. } | Request::KeepMarks(_) => return Ok(None),
            Request::ReadLatest(row) if !is_own(row) => {
                return Ok(Some(Reply::Rows(self.glimpse(std::slice::from_ref(row)).await?)));
            }
            Request::Unlock(rows) if !rows.iter().any(is_own) => {
                self.with_notes(|notes| rows.iter().for_each(|row| notes.note_unlock(row)));
                return Ok(Some(Reply::Unlocked));
            }
            Request::Lock { rows, mode, .. } if !rows.iter().any(is_own) => {
                rows.iter().map(|row| Some((row.clone(), *mode))).collect()
            }
            Request::Acquire(needs) => needs.iter().map(fetching_lock).collect(),
            Request::Snapshot
            | Request::Guess
            | Request::Rewind { .. }
            | Request::Read { .. }
            | Request::ReadSome { .. }
            | Request::ReadLatest(_)
            | Request::Scan(_)
            | Request::Lock { .. }
            | Request::Unlock(_) => {
                self.with_notes(Notes::note_interruption);
                return Ok(None);
            }
            _ => return Err(self.fail(EngineError::Rerun)),
        };
        if matches!(request, Request::Lock { .. }) {
            self.with_notes(Notes::note_plain_lock);
        }
        let keys: Vec<_> = locks.iter().flatten().map(|(row, _)| row.clone()).collect();
        let mut rows = self.glimpse(&keys).await?.into_iter();
        let mut grant = |(row, mode): (RowKey, LockMode)| {
            self.with_notes(|notes| notes.note_lock(&row, mode));
            LockedRow { row: rows.next().expect("a row a key"), changed: Timestamp::ZERO }
        };
        Ok(Some(Reply::Locked(locks.into_iter().map(|lock| lock.map(&mut grant)).collect())))
    }

    /// The rows as they were when the rehearsal first asked for them.
    pub(super) async fn glimpse(&self, rows: &[RowKey]) -> Result<Vec<Option<Row>>> {
        let unseen = self.with_notes(|notes| notes.unseen(rows));
        let Some(unseen) = unseen else { return Err(self.fail(EngineError::Rerun)) };
        if !unseen.is_empty() {
            let reply = Box::pin(self.request_raw(Request::Glimpse(unseen.clone()))).await?;
            let Reply::Rows(found) = reply else { unreachable!("{reply:?} to a glimpse") };
            if found.iter().flatten().any(|row| is_intent(row)) {
                return Err(self.fail(EngineError::Rerun));
            }
            self.with_notes(|notes| notes.note_seen(unseen, found));
        }
        Ok(self.with_notes(|notes| rows.iter().map(|row| notes.seen(row)).collect()))
    }

    /// What a rehearsal gets in place of a value from an ordered sequence.
    pub(super) fn pretend_to_draw(&self) -> i64 {
        self.with_notes(Notes::note_draw)
    }

    fn with_notes<T>(&self, action: impl FnOnce(&mut Notes) -> T) -> T {
        let Staging::Rehearsal(_, notes) = &mut self.state().attempt.staging else {
            unreachable!("it is rehearsing")
        };
        action(notes)
    }
}

/// The lock, if its answer carries the row. Whatever else was assumed, a rehearsal goes on assuming.
fn fetching_lock((row, mode, premise): &KeyLock) -> Option<(RowKey, LockMode)> {
    premise.is_for_reading().then(|| (row.clone(), *mode))
}
