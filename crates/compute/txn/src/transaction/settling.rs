//! Making a premise about a row, and turning those premises into locks, with one request for all.

use std::sync::Arc;

use smallvec::SmallVec;
use tidepool_base::{Increment, Timestamp};

use super::{Result, State, Transaction};
use crate::{EngineError, KeyLock, LockMode, LockedRow, Premise, Reply, Request, RowKey};

/// The rows may be wide.
const MOST_GLIMPSES: usize = 16;

/// What comes after the assumptions are settled.
#[derive(PartialEq, Eq)]
pub(super) enum Sequel {
    Unknown,
    /// A read, which may well be of a row that was incremented.
    Read,
    /// A draw, and then only the commit: see `ranking.rs`.
    RankedDraw,
    /// Nothing: see `second_guess.rs`.
    Rollback,
    /// A [`Premise::Incumbent`] on each of these, which can share the request.
    Lock(SmallVec<[Wanted; 1]>),
}

#[derive(PartialEq, Eq)]
pub(super) struct Wanted {
    pub position: usize,
    pub mode: LockMode,
    pub forecast: Option<Arc<Increment>>,
}

impl Transaction {
    /// Comes before one of a crowd waits for a table, after which a premise that is false by now might hold.
    pub(super) async fn glimpse_premises(&self) -> Result<()> {
        let (rows, premises): (Vec<_>, Vec<_>) = {
            let State { attempt, buffer, .. } = &*self.state();
            let slots = attempt.premises.rows().iter().map(|&position| &buffer.slots()[position]);
            slots.take(MOST_GLIMPSES).map(|it| (it.row.clone(), it.premise.clone())).unzip()
        };
        let Reply::Rows(rows) = self.request(Request::Glimpse(rows)).await? else {
            unreachable!("a read brings rows")
        };
        let all_hold = premises.iter().zip(rows).all(|(premise, row)| match premise {
            Some(Premise::Absent | Premise::Late) => row.is_none(),
            Some(Premise::Present) => row.is_some(),
            Some(Premise::Allows { increment, .. }) => {
                row.is_some_and(|row| increment.apply(&row).is_some())
            }
            _ => true,
        });
        if all_hold { Ok(()) } else { Err(self.fail(EngineError::Rerun)) }
    }

    /// For [`Reply::RefusedInPlace`].
    pub(super) fn rerun_in_place(&self) -> EngineError {
        let keeps_locks = self.state().attempt.may_keep_locks();
        self.state().attempt.premises.set_keeps_locks(keeps_locks);
        self.fail(EngineError::Rerun)
    }

    /// Takes all that was assumed in one request. Returns false if that was refused.
    pub(super) async fn lock_assumed(&self, sequel: Sequel) -> Result<bool> {
        if sequel != Sequel::Rollback && self.state().attempt.premises.findings.has_unfit() {
            return Err(self.fail(EngineError::Rerun));
        }
        if !matches!(sequel, Sequel::RankedDraw | Sequel::Rollback) {
            let state = self.state();
            if state.attempt.premises.findings.reads.as_ref().is_some_and(|it| !it.was_unranked) {
                state.doubt_early_reads();
            }
        }
        // A second run that is to answer an open transaction could verify no finding.
        let names_suspects = sequel != Sequel::Unknown;
        let is_plain =
            matches!(sequel, Sequel::Lock(_)) && !self.state().attempt.staging.is_staged();
        let expected =
            if is_plain { self.state().attempt.draws.expect_after_locks() } else { None };
        if let Some(sequence) = expected {
            Box::pin(self.request_raw(Request::DrawEarly(sequence))).await?;
        }
        let rest = match sequel {
            Sequel::Lock(_) | Sequel::RankedDraw | Sequel::Rollback => None,
            Sequel::Read => Some(Sequel::Read),
            Sequel::Unknown => Some(Sequel::Unknown),
        };
        let only_tries =
            sequel == Sequel::RankedDraw && !self.state().attempt.waits.could_outlast_wait();
        let (positions, mut needs) = self.state().needs(sequel);
        let peeks = self.state().put_off_parents(&mut needs);
        // A reservation has no mode.
        let mode_of = |(_, mode, premise): &KeyLock| {
            (!matches!(premise, Premise::Allows { .. } | Premise::Lazy { .. })).then_some(*mode)
        };
        let modes: SmallVec<[_; 8]> = needs.iter().map(mode_of).collect();

        let is_wary = self.state().is_wary() || self.state().attempt.must_only_try_premises();
        let schema_version = self.0.engine.schema_version();
        let guarded = self.state().first_guard_judged_late(&positions, &needs);
        let reply = match guarded {
            _ if only_tries && !self.joins_crowd(&needs) => {
                match self.request(Request::TryAcquire(needs)).await {
                    Err(EngineError::WouldWait) => return Err(EngineError::WouldWait),
                    reply => reply,
                }
            }
            None if !is_wary => self.request(Request::Acquire(needs)).await,
            Some(last) if !is_wary && rest.is_some() => {
                Box::pin(self.acquire_through(needs, last)).await
            }
            _ => Box::pin(self.acquire_warily(needs)).await,
        };
        let mut answers = match reply {
            Ok(Reply::Locked(answers)) => answers,
            Ok(Reply::Refused) => {
                let (refused, state) = (self.0.engine.refused_rows(self.0.id), self.state());
                let is_assumed = |row: &RowKey| {
                    names_suspects && state.buffer.find(row).is_some_and(|it| it.premise.is_some())
                };
                state.suspect(refused.into_iter().filter(is_assumed));
                return Ok(false);
            }
            Ok(Reply::RefusedInPlace) => return Err(self.rerun_in_place()),
            Ok(Reply::Unranked) => {
                let findings = &mut self.state().attempt.premises.findings;
                findings.reads.iter_mut().for_each(|it| it.was_unranked = true);
                return Err(EngineError::WouldWait);
            }
            Ok(reply) => unreachable!("{reply:?} to locks"),
            Err(EngineError::WouldWait) if self.state().attempt.has_stepped_ahead() => {
                return Err(EngineError::WouldWait);
            }
            Err(EngineError::WouldWait) => {
                let keys = self.state().buffer.slots().len();
                return Err(self.send_back(keys));
            }
            Err(error) if !self.state().attempt.premises.has_rows() => return Err(error),
            // Even a deadlock or a timeout belongs to the statement that should have taken the
            // lock.
            Err(_) => return Err(self.fail(EngineError::Rerun)),
        };
        let rest = rest.filter(|_| answers.len() < positions.len());
        assert!(rest.is_some() || answers.len() == positions.len());

        let (mut all_hold, mut parents) = (true, Vec::new());
        for (index, answer) in peeks.into_iter().filter_map(|it| Some((it, answers.get(it)?))) {
            let row = self.state().buffer.slots()[positions[index]].row.clone();
            all_hold &= answer.as_ref().is_some_and(|it| it.row.is_some());
            parents.push((index, row));
        }
        parents.iter().for_each(|(index, _)| answers[*index] = None);
        for ((position, mode), answer) in positions.into_iter().zip(modes).zip(answers) {
            let mut state = self.state();
            match (mode, answer) {
                (Some(mode), Some(locked)) => {
                    let holds = state.record_lock(position, mode, locked);
                    if !holds && names_suspects {
                        state.suspect([state.buffer.slots()[position].row.clone()]);
                    }
                    all_hold &= holds;
                }
                (Some(mode @ LockMode::NoKeyUpdate), None) => {
                    let absent = LockedRow { row: None, changed: Timestamp::ZERO };
                    all_hold &= state.record_lock(position, mode, absent);
                }
                (Some(mode), None) => {
                    let slot = state.buffer.slot(position);
                    (slot.mode, slot.premise, slot.is_known_present) = (Some(mode), None, true);
                    slot.uses.add(mode);
                }
                (None, _) => {
                    state.buffer.slot(position).premise = None;
                    state.escrow.note_reserved();
                }
            }
        }
        if all_hold && !parents.is_empty() {
            let rows = parents.into_iter().map(|(_, row)| row).collect();
            all_hold = Box::pin(self.note_parents(rows)).await.unwrap_or(false);
        }
        if !all_hold {
            return Err(self.fail(EngineError::Rerun));
        }
        {
            let State { attempt, buffer, .. } = &mut *self.state();
            attempt.premises.forget_settled(buffer);
        }
        self.drop_outdated_followers().await?;
        let had_premise = self.state().attempt.premises.schema().is_some();
        self.check_schema()?;
        // Others may have taken its forecast before it heard of the grant, and gone on with older definitions than it will.
        let has_forecast = self.state().attempt.premises.chain.has_forecast();
        if has_forecast && !had_premise && self.0.engine.schema_version() != schema_version {
            self.leave_chains().await?;
        }
        match rest {
            Some(sequel) => Box::pin(self.lock_assumed(sequel)).await,
            None => Ok(true),
        }
    }
}

impl State {
    pub(super) fn assume(&mut self, position: usize, premise: Premise) {
        if !self.attempt.premises.has_rows() {
            self.attempt.waits.note_first_premise(match premise {
                Premise::Present => self.buffer.slots()[position].required_at,
                _ => self.buffer.now(),
            });
        }
        self.end_foresight();
        self.savepoints.note_touched(position);
        self.attempt.premises.add(&mut self.buffer, position, premise);
    }

    /// Lets a lock or a draw go ahead of the assumptions, if there are some and all are of inserts.
    /// Then they cost no request of their own, and the commit can keep an early timestamp.
    pub(super) fn leave_inserts_behind(&mut self) -> bool {
        let is_insert = |&position: &usize| {
            matches!(self.buffer.slots()[position].premise, Some(Premise::Absent | Premise::Late))
        };
        let assumed = self.attempt.premises.rows();
        let may =
            self.may_lock_out_of_order() && !assumed.is_empty() && assumed.iter().all(is_insert);
        for &position in assumed.iter().filter(|_| may) {
            self.buffer.slot(position).premise = Some(Premise::Late);
        }
        may
    }

    /// What settles each assumption, and then what the sequel needs. With their slots.
    fn needs(&mut self, sequel: Sequel) -> (SmallVec<[usize; 8]>, Vec<KeyLock>) {
        // A reservation is passed on sooner than a lock, but must become one before it is read. A
        // place in a chain is passed on sooner still.
        let shares = matches!(sequel, Sequel::RankedDraw | Sequel::Rollback);
        let follows = self.may_follow() && sequel != Sequel::Unknown && !shares;
        let reserves = sequel != Sequel::Read && !follows;
        let may_book = sequel == Sequel::Unknown
            && self.attempt.premises.has_increments()
            && (self.attempt.premises.rows().len() == 1 || self.keeps_locks_until_turns())
            && self.may_book();
        let mut is_first = true;
        let wanted = if let Sequel::Lock(wanted) = sequel { wanted } else { SmallVec::new() };
        let is_successor = follows
            && !wanted.is_empty()
            && wanted.iter().all(|it| self.may_follow_on(it.position, it.mode));
        // The first inserts are settled all the same: that is where a repeated request is turned
        // away, which should not be after it has joined a chain.
        let has_locks = self.buffer.slots().iter().any(|slot| slot.mode.is_some());
        let is_ahead = is_successor
            && has_locks
            && !self.attempt.waits.has_assumed()
            && self.leave_inserts_behind();
        let need_of = |&position: &usize| {
            let slot = &self.buffer.slots()[position];
            let is_exclusive = !slot.is_deferred() && !shares;
            let premise = match &slot.premise {
                Some(Premise::Present) => {
                    return (slot.row.clone(), LockMode::KeyShare, Premise::Present);
                }
                Some(Premise::Allows { increment, .. }) if slot.is_reserved() => {
                    self.further_need(&slot.row, increment, may_book)
                }
                Some(Premise::Allows { increment, .. }) if may_book && is_exclusive => {
                    self.turns.premise(increment.clone(), std::mem::take(&mut is_first))
                }
                Some(Premise::Allows { increment, .. }) if reserves || !is_exclusive => {
                    match is_exclusive && self.attempt.increment_habits.expects_read(slot.row.tree)
                    {
                        true if self.may_follow()
                            && !shares
                            && self.may_follow_on(position, LockMode::NoKeyUpdate) =>
                        {
                            Premise::successor(None, false)
                        }
                        true => Premise::Incumbent,
                        false => Premise::Allows { increment: increment.clone(), is_exclusive },
                    }
                }
                Some(Premise::Allows { increment, .. })
                    if follows && self.may_follow_on(position, LockMode::NoKeyUpdate) =>
                {
                    Premise::successor(self.may_forecast().then(|| increment.clone()), false)
                }
                Some(Premise::Absent) => Premise::FetchUnlessTaken,
                Some(Premise::Late) => Premise::Late,
                _ => Premise::Incumbent,
            };
            (slot.row.clone(), LockMode::NoKeyUpdate, premise)
        };
        let mut positions = if is_ahead {
            SmallVec::new()
        } else {
            SmallVec::from_slice(self.attempt.premises.rows())
        };
        // The lock settles a foreign key's check of the same row.
        positions.retain(|assumed| wanted.iter().all(|it| it.position != *assumed));
        let mut needs: Vec<_> = positions.iter().map(need_of).collect();
        for Wanted { position, mode, forecast } in wanted {
            let premise = match is_successor {
                true => Premise::successor(forecast, is_ahead),
                false => Premise::Incumbent,
            };
            needs.push((self.buffer.slot(position).row.clone(), mode, premise));
            positions.push(position);
        }
        self.attempt.premises.chain.note_locks(&needs);
        positions.iter().for_each(|&position| self.note_requested(position));
        (positions, needs)
    }
}
