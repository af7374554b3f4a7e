//! Drawing an ordered value without locking the rows that the transaction has added to.
//!
//! It shares those rows in escrow instead, and the engine commits their sharers in the order of their draws ([`Request::Rank`]).
//! That is all that the locks were for, as long as it learns nothing more.
//!
//! **Invariant.** From its reservations on, the attempt is unverified, and only its commit can verify it. If it first wants to read, lock,
//! take the time or answer its client, it runs again without a rank. `course.rs` tells beforehand whether it will, and what it will draw.

use std::rc::Rc;

use tidepool_base::{Shortcut, mark, planted};

use super::buffer::Slot;
use super::course::{Course, Watch};
use super::draws::DrawingHabit;
use super::settling::Sequel;
use super::{Result, State, Transaction};
use crate::{
    Dispensed, Draw, Engine, EngineError, LockMode, Premise, Reply, Request, RowKey, SequenceCall,
    WaitPolicy,
};

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Ranking {
    #[default]
    None,
    /// It only finds out its course, and will run again.
    Dry,
    /// It is about to make this draw.
    Sharing(Draw),
    Drawn,
}

/// What an attempt knows of ranks even after it has dropped its premises.
#[derive(Default)]
pub(super) struct RankNotes {
    /// A wait does not take it away, as it does that of its draws.
    pub habit: Option<Rc<DrawingHabit>>,
    pub watch: Option<Box<Watch>>,
    /// See [`tidepool_protocol::Proviso::could_rank`].
    pub could_rank: bool,
    /// See [`Transaction::counts_write`].
    pub writes: u64,
    pub has_shared: bool,
    /// It has locks of which no slot knows (`second_guess.rs`), so no second run may inherit any.
    pub has_locked_findings: bool,
}

impl State {
    /// The rows that it has assumed to admit its increments.
    pub(super) fn added_rows(&self) -> impl Iterator<Item = &RowKey> {
        let assumed = self.attempt.premises.rows().iter().map(|&it| &self.buffer.slots()[it]);
        assumed.filter(|it| matches!(it.premise, Some(Premise::Allows { .. }))).map(|it| &it.row)
    }

    /// Whether a draw that came now could be ranked, on those rows.
    pub(super) fn is_fit_to_rank(&self, engine: &dyn Engine) -> bool {
        let attempt = &self.attempt;
        // Only a chain passes such a row on.
        let holds_hot_row = |slot: &Slot| {
            slot.mode > Some(LockMode::KeyShare)
                && slot.committed().is_none_or(|it| it.row.is_some())
                && engine.is_crowded(&slot.row)
        };
        Shortcut::RankedDraws.is_on()
            && self.may_lock_out_of_order()
            && attempt.midway.is_none()
            && !attempt.staging.is_staged()
            && !attempt.premises.chain.has_promised()
            && attempt.premises.ranking == Ranking::None
            && !self.escrow.has_reserved()
            && !self.escrow.has_deferred()
            && !self.is_wary()
            && !self.buffer.slots().iter().any(holds_hot_row)
    }

    /// Whether any request but a draw or the commit would now be a detour.
    pub(super) fn is_past_rankable_draw(&self) -> bool {
        self.attempt.premises.ranking != Ranking::None
    }

    /// The rows that a second run would have to share, if it kept this one's locks.
    pub(super) fn shared_rows(&self) -> Option<Vec<RowKey>> {
        let reserved = self.buffer.slots().iter().filter(|slot| slot.is_reserved());
        self.attempt.rank_notes.has_shared.then(|| reserved.map(|it| it.row.clone()).collect())
    }
}

impl Transaction {
    /// Whether any values that it is yet to be given are in hand, or made up. No wait can then come before them.
    pub fn has_made_all_draws(&self) -> bool {
        matches!(self.state().attempt.premises.ranking, Ranking::Dry | Ranking::Drawn)
    }

    /// Settles the premises for the course's draws by sharing the rows. If it can't, it has taken nothing.
    pub(super) async fn share_for_draws(&self, Course { draws, steps, .. }: Course) -> Result<()> {
        self.leave_chains().await?;
        let is_ahead = !steps.is_empty();
        let is_fit = !is_ahead || Box::pin(self.step_ahead(steps)).await;
        if is_fit && self.try_to_share(draws[0], draws[1..].to_vec()).await? {
            return Ok(());
        } else if is_ahead {
            return Err(self.give_up_course());
        }
        self.state().attempt.rank_notes.watch = None;
        Ok(())
    }

    async fn try_to_share(&self, first: Draw, later: Vec<Draw>) -> Result<bool> {
        if self.request_raw(Request::Rank { early: Some(first), later }).await? != Reply::Noted {
            return Ok(false);
        }
        let mark_sharing = |is_sharing| {
            let attempt = &mut self.state().attempt;
            attempt.premises.ranking =
                if is_sharing { Ranking::Sharing(first) } else { Ranking::None };
            attempt.rank_notes.has_shared = is_sharing;
        };
        mark_sharing(true);
        match self.lock_assumed(Sequel::RankedDraw).await {
            Ok(true) => {}
            Ok(false) => return Err(self.fail(EngineError::Rerun)),
            Err(EngineError::WouldWait) => {
                mark!(busy_row_is_locked_for_a_draw);
                mark_sharing(false);
                return Ok(false);
            }
            Err(error) => return Err(error),
        }
        // If it has waited, a second run must go on from there.
        let State { attempt, buffer, .. } = &mut *self.state();
        attempt.waits.note_first_premise(buffer.now());
        Ok(true)
    }

    /// Makes all the draws of its course, unless the first finds no stock. It returns that one's answer then.
    pub(super) async fn draw_in_rank(&self, first: Draw) -> Result<Option<Dispensed>> {
        let call = Request::Sequence(first.sequence, SequenceCall::Draw(first.most));
        let (dispensed, mut all) = match self.request(call).await? {
            Reply::Dispensed(dispensed) => (dispensed, Vec::new()),
            Reply::DispensedAhead(dispensed, later) => (dispensed, later),
            reply => unreachable!("{reply:?} to a draw"),
        };
        if dispensed.values.count == 0 {
            return Ok(Some(dispensed));
        }
        mark!(draw_is_ranked);
        mark!(later_draw_was_made_ahead, !all.is_empty());
        all.push((first.sequence, dispensed));
        let attempt = &mut self.state().attempt;
        attempt.premises.ranking = Ranking::Drawn;
        attempt.rank_notes.watch.iter_mut().for_each(|it| it.has_steps_to_reserve = false);
        attempt.draws.keep_ahead(all);
        Ok(None)
    }

    /// Comes before each request.
    #[inline]
    pub(super) fn keep_to_rank(&self, request: &Request) -> Result<()> {
        let state = &mut *self.state();
        match (state.attempt.premises.ranking, request) {
            (Ranking::None | Ranking::Sharing(_), _) => Ok(()),
            (Ranking::Drawn, Request::Commit(commit)) if commit.two_phase.is_none() => Ok(()),
            _ => {
                mark!(ranked_attempt_goes_on);
                Err(*state.failure.get_or_insert(EngineError::Rerun))
            }
        }
    }

    /// For a second run that is to keep the locks of the first. Two that each waited for the other's share would be a deadlock
    /// that the program has not made, so it keeps them only if it can have the rows to itself at once.
    pub(super) async fn take_shared_rows(&self, rows: Vec<RowKey>) -> bool {
        let wait =
            if planted!(sql_heir_waits_for_sharers) { WaitPolicy::Wait } else { WaitPolicy::Skip };
        let lock = Request::Lock { rows, mode: LockMode::NoKeyUpdate, wait };
        mark!(second_run_takes_shared_rows);
        matches!(self.request(lock).await, Ok(Reply::Locked(rows)) if rows.iter().all(Option::is_some))
    }
}
