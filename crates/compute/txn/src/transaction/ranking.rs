//! Drawing an ordered value without locking the rows that the transaction has added to.
//!
//! It shares those rows in escrow instead, and the engine commits their sharers in the order of their draws ([`Request::Rank`]).
//! That is all that the locks were for, as long as it learns nothing more.
//!
//! **Invariant.** From its reservations on, the attempt is unverified, and only its commit can verify it. If it first wants to read, lock,
//! take the time or answer its client, it runs again with ordinary locks. So it ranks only where others like it have lately gone
//! straight from their draws to their commit.
//!
//! A later sharer may draw at once, so all its draws must be made in one instant. It makes those that the others went on to make *ahead*,
//! with the first. They are good for as long as spare values are (`draws.rs`), but also in later statements.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use tidepool_base::{Shortcut, TreeId, mark, planted};

use super::buffer::Slot;
use super::draws::{DrawingHabit, MOST_SEQUENCES_KNOWN};
use super::settling::Sequel;
use super::{Result, Source, State, Transaction};
use crate::{
    Draw, EngineError, LockMode, Premise, Reply, Request, RowKey, SequenceCall, WaitPolicy,
};

const TRUST_NEEDED: i16 = 4;
const TRUST_LIMIT: i16 = 512;
/// For a transaction that has locked its rows, and then gone on to something else.
const COST_OF_DETOUR: i16 = 32;
/// For one that has had to run again.
const COST_OF_RERUN: i16 = 128;
const MOST_LATER_DRAWS: usize = 16;

/// What the transactions that begin with one statement have lately done after a draw that could be ranked.
#[derive(Debug, Default)]
pub(super) struct RankingHabit {
    /// Goes up by one for each that has made just the expected draws, and then its commit.
    trust: Cell<i16>,
    /// By the sequence of that draw.
    later_draws: RefCell<BTreeMap<TreeId, Vec<Draw>>>,
}

impl RankingHabit {
    fn add_trust(&self, more: i16) {
        self.trust.update(|trust| (trust + more).clamp(-TRUST_LIMIT, TRUST_LIMIT));
    }

    pub fn is_trusted(&self) -> bool {
        self.trust.get() >= TRUST_NEEDED
            || Shortcut::SeemBusy.is_on()
            || Shortcut::SeemCrowded.is_on()
    }

    fn later_draws(&self, first: TreeId) -> Vec<Draw> {
        self.later_draws.borrow().get(&first).cloned().unwrap_or_default()
    }

    fn note_commit(&self, first: TreeId, later: Vec<Draw>) {
        let known = self.later_draws.borrow().get(&first).map(|it| *it == later);
        if known.unwrap_or(later.is_empty()) {
            return self.add_trust(1);
        }
        self.add_trust(if known.is_none() { -1 } else { -COST_OF_DETOUR });
        self.expect(first, later);
    }

    fn expect(&self, first: TreeId, later: Vec<Draw>) {
        let known = &mut *self.later_draws.borrow_mut();
        // Those of dropped sequences go some day.
        if known.len() >= MOST_SEQUENCES_KNOWN {
            known.pop_first();
        }
        known.insert(first, later);
    }
}

/// From a draw that is ranked, or could have been, until the transaction does anything but draw.
struct Watch {
    habit: Rc<DrawingHabit>,
    first: TreeId,
    later: Vec<Draw>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Ranking {
    #[default]
    None,
    Sharing,
    Drawn,
}

/// What an attempt knows of ranks even after it has dropped its premises.
#[derive(Default)]
pub(super) struct RankNotes {
    watch: Option<Watch>,
    pub has_shared: bool,
    /// It has locks of which no slot knows (`second_guess.rs`), so no second run may inherit any.
    pub has_locked_findings: bool,
}

impl State {
    /// Whether a draw that came now could be ranked.
    pub(super) fn is_fit_to_rank(&self) -> bool {
        let (attempt, slots) = (&self.attempt, self.buffer.slots());
        let adds = |&it: &usize| matches!(slots[it].premise, Some(Premise::Allows { .. }));
        // A row that it holds may be hot, and only a chain passes such a row on.
        let holds_row = |slot: &Slot| {
            slot.mode > Some(LockMode::KeyShare)
                && slot.committed().is_none_or(|it| it.row.is_some())
        };
        attempt.premises.rows().iter().any(adds)
            && Shortcut::RankedDraws.is_on()
            && self.may_lock_out_of_order()
            && attempt.midway.is_none()
            && !attempt.staging.is_staged()
            && !attempt.premises.chain.is_involved()
            && attempt.premises.ranking == Ranking::None
            && !attempt.waits.has_assumed()
            && !self.escrow.has_reserved()
            && !self.escrow.has_deferred()
            && !self.is_wary()
            && !slots.iter().any(holds_row)
    }

    /// For a draw that has brought values. `habit` is there if the attempt was fit to rank.
    pub(super) fn note_drawn(&mut self, draw: Draw, habit: Option<Rc<DrawingHabit>>) {
        if self.attempt.premises.ranking == Ranking::Sharing {
            mark!(draw_is_ranked);
            self.attempt.premises.ranking = Ranking::Drawn;
        }
        match (&mut self.attempt.rank_notes.watch, habit) {
            (watch, Some(habit)) => {
                *watch = Some(Watch { habit, first: draw.sequence, later: Vec::new() })
            }
            (Some(watch), None) if watch.later.len() < MOST_LATER_DRAWS => watch.later.push(draw),
            _ => self.note_detour(),
        }
    }

    /// Whether any request but a draw or the commit would now be a detour.
    pub(super) fn is_past_rankable_draw(&self) -> bool {
        self.attempt.rank_notes.watch.is_some() || self.attempt.premises.ranking != Ranking::None
    }

    /// Its second run, if a later draw has found no stock, says nothing about its habit.
    pub(super) fn stop_watching(&mut self) {
        self.attempt.rank_notes.watch = None;
    }

    #[inline]
    pub(super) fn note_source_after_draw(&mut self, source: Source) {
        if !matches!(source, Source::Client | Source::Definitions | Source::Rows) {
            self.note_detour();
        }
    }

    #[inline]
    pub(super) fn note_detour(&mut self) {
        if let Some(Watch { habit, .. }) = self.attempt.rank_notes.watch.take() {
            habit.ranking.add_trust(match self.attempt.premises.ranking {
                Ranking::None => -COST_OF_DETOUR,
                _ => -COST_OF_RERUN,
            });
        }
    }

    /// The rows that a second run would have to share, if it kept this one's locks.
    pub(super) fn shared_rows(&self) -> Option<Vec<RowKey>> {
        let is_reserved = |slot: &&Slot| slot.is_increment() && slot.premise.is_none();
        let reserved = self.buffer.slots().iter().filter(is_reserved);
        self.attempt.rank_notes.has_shared.then(|| reserved.map(|it| it.row.clone()).collect())
    }
}

impl Transaction {
    /// Settles the premises for a draw by sharing the rows. Says whether it has.
    pub(super) async fn share_for_draw(&self, habit: &RankingHabit, draw: Draw) -> Result<bool> {
        let rank = || Request::Rank { early: Some(draw), later: habit.later_draws(draw.sequence) };
        if !habit.is_trusted() || self.request_raw(rank()).await? != Reply::Noted {
            return Ok(false);
        }
        let mark_sharing = |is_sharing| {
            let attempt = &mut self.state().attempt;
            attempt.premises.ranking = if is_sharing { Ranking::Sharing } else { Ranking::None };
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

    /// Comes before each request.
    #[inline]
    pub(super) fn keep_to_rank(&self, request: &Request) -> Result<()> {
        let state = &mut *self.state();
        if matches!(request, Request::Commit(commit) if commit.two_phase.is_none()) {
            if let Some(Watch { habit, first, later }) = state.attempt.rank_notes.watch.take() {
                habit.ranking.note_commit(first, later);
            }
            return Ok(());
        }
        let is_ranked = state.attempt.premises.ranking == Ranking::Drawn;
        // Its second run assumes nothing, and so would not teach the next to make this draw ahead.
        if let (&Request::Sequence(sequence, SequenceCall::Draw(most)), Some(watch)) =
            (request, &state.attempt.rank_notes.watch)
            && is_ranked
            && watch.later.len() < MOST_LATER_DRAWS
        {
            let later = [&watch.later[..], &[Draw { sequence, most }]].concat();
            watch.habit.ranking.expect(watch.first, later);
        }
        if is_ranked || !matches!(request, Request::Sequence(..)) {
            state.note_detour();
        }
        if is_ranked {
            mark!(ranked_attempt_goes_on);
            return Err(*state.failure.get_or_insert(EngineError::Rerun));
        }
        Ok(())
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
