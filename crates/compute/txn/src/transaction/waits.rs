//! What a wait for a row means for an attempt.
//!
//! A second run would go to the back of the row's queue, and take a snapshot from after the wait. Clients can tell both.
//!
//! **Invariant.** An attempt that has queued for a row adds a premise only if a second run would repeat all before it:
//! everything that it has learnt is in rows that it still holds, and that run inherits those locks (`inheritance.rs`).
//! Nor does a statement that has a snapshot put off the wait for a row: DDL or an eviction during that wait would make it run again.
//!
//! Say that a transfer waits for its payer, and then assumes that its fee fits. If not, it runs again with the payer still locked,
//! and finds that row as it did. One that has read another row, or has given back a lock, might find something else. It assumes
//! nothing more. So it is if the definitions have changed during the wait. And such premises are only tried: if the fee's row is busy,
//! the transfer runs again at once, and waits there at its statement.
//!
//! Nor does an attempt wait long with premises that it made before. It is *sent back* (`compute/cache/src/stalls.rs`), and its second run
//! assumes nothing until it has queued. So that one waits at its statement, and holds all that came before.
//!
//! A place in a chain is exempt, as in `wary.rs`: its holder runs as if it had arrived when its turn came.

use std::time::Duration;

use tidepool_base::{Shortcut, mark, planted};
use tidepool_protocol::Proviso;

use super::attempt::Attempt;
use super::buffer::Step;
use super::ranking::Ranking;
use super::{Isolation, Locked, Result, Source, State, Transaction, View};
use crate::{
    Cost, EngineError, KeyLock, LONG_WAIT, LockMode, LockedRow, Premise, Reply, Request, RowKey,
    SchemaVersion, WaitPolicy,
};

const WAITS_PER_TIMEOUT: u32 = 8;

#[derive(Default)]
pub(super) struct Waits {
    /// Since the rerun point.
    has_waited: bool,
    has_asked: bool,
    /// The last run was sent back from one of its first so many keys, and this one has yet to queue.
    expects_wait_within: Option<usize>,
    /// A second run might not learn all that this one has, even under the same locks.
    is_unrepeatable: bool,
    /// It has taken the time, or drawn a value. A second run would do that only after any later wait.
    is_dated: bool,
    /// A statement of its client that has ended has learnt such a thing.
    has_unrepeatable_answer: bool,
    /// It has waited for a lock after that, for long enough to be seen.
    is_past_an_answer: bool,
    /// [`crate::Cost::waited`] before the request that is under way, if that is for a table lock.
    waited_before_table: Option<Duration>,
    /// Where its premises after a wait begin. A second run inherits the locks from before.
    premises_from: Option<Step>,
    /// [`crate::Cost::queued_locks`] after the last request for locks.
    queued_locks: u64,
    /// That of its statements, and whether a premise has outlasted the one that made it.
    timeout: Option<Duration>,
    outlasts_timeout: bool,
    /// Of the request that is under way.
    joins_crowd: bool,
    is_conditional: bool,
    /// Its last request was for increments, so an earlier holder of their rows may have yet to commit.
    may_have_predecessor: bool,
    schema_version: SchemaVersion,
}

impl Waits {
    pub fn start_afresh(&mut self) {
        let Waits { queued_locks, may_have_predecessor, .. } = *self;
        *self = Waits { queued_locks, may_have_predecessor, ..Waits::default() };
    }

    pub fn may_have_predecessor(&self) -> bool {
        self.may_have_predecessor
    }

    /// A request that is not listed here may tell it something that no lock of its own keeps true.
    #[inline]
    pub fn note_request(&mut self, request: &Request) {
        let adds = |it: &KeyLock| matches!(it.2, Premise::Allows { .. } | Premise::Lazy { .. });
        self.may_have_predecessor = match request {
            Request::Acquire(locks) | Request::TryAcquire(locks) => locks.iter().any(adds),
            other => matches!(other, Request::Reserve { .. } | Request::TakeTurns { .. }),
        };
        self.has_asked |= !matches!(
            request,
            Request::TableLock { .. } | Request::DrawEarly(_) | Request::Rank { .. }
        );
        self.is_unrepeatable |= match request {
            Request::Sequence(..) => {
                self.is_dated = true;
                false
            }
            Request::Lock { mode: LockMode::KeyShare, .. } => true,
            Request::Lock { wait: WaitPolicy::Peek | WaitPolicy::Probe, .. } => true,
            // The keys of values that it has drawn would stay locked, though a second run draws anew.
            Request::Lock { .. }
            | Request::Acquire(_)
            | Request::TryAcquire(_)
            | Request::Reserve { .. } => self.is_dated,
            // A glance only finds the row that is locked next.
            Request::Glance(_)
            | Request::DrawEarly(_)
            | Request::DiscardDraw
            | Request::Rank { .. }
            | Request::LeaveChains
            | Request::TakeTurns { .. }
            | Request::TableLock { .. }
            | Request::Commit(_) => false,
            _ => true,
        };
    }

    #[inline]
    pub fn note_source(&mut self, source: Source) {
        self.is_dated |= source == Source::Clock;
        self.is_unrepeatable |= matches!(source, Source::StatementTime | Source::Outside);
    }

    pub fn note_unrepeatable(&mut self) {
        self.is_unrepeatable = true;
    }

    /// Whether it could go on assuming after a wait for a lock that it asked for now.
    pub fn could_outlast_wait(&self) -> bool {
        !self.is_unrepeatable && !self.is_dated && Shortcut::PremisesAfterWaits.is_on()
    }

    /// Whether it could be dropped and run again at once, and no one could tell.
    pub fn may_be_repeated(&self) -> bool {
        !self.has_waited && !self.is_past_an_answer
    }

    /// Whether a premise may join those about rows that it has, if it `has_rows`.
    pub fn allow_premise(&self, has_rows: bool) -> bool {
        // An insert that it has left behind was assumed before the wait.
        let is_settled = !has_rows || self.has_assumed();
        self.expects_wait_within.is_none()
            && (!self.has_waited || is_settled && !self.is_unrepeatable)
    }

    pub fn expect_wait_within(&mut self, keys: usize) {
        self.expects_wait_within = Some(keys);
    }

    pub fn note_first_premise(&mut self, step: Step) {
        if self.has_waited {
            self.premises_from = Some(step);
        }
    }

    /// Whether it has made a premise after a wait.
    pub fn has_assumed(&self) -> bool {
        self.premises_from.is_some()
    }

    pub fn end_attempt(&mut self) {
        self.premises_from = None;
    }

    /// Says whether the request has waited, other than in a chain. `queued` is [`crate::Cost::queued_locks`].
    fn note_reply(&mut self, reply: Option<&Reply>, queued: u64, is_in_chain: bool) -> bool {
        self.is_unrepeatable |= matches!(reply, Some(Reply::Refused | Reply::TurnedAway(_)));
        let follows = || matches!(reply, Some(Reply::Locked(rows)) if rows.iter().flatten().any(LockedRow::is_provisional));
        let has_queued = std::mem::replace(&mut self.queued_locks, queued) < queued;
        self.expects_wait_within.take_if(|_| has_queued || follows());
        if !has_queued || is_in_chain || self.joins_crowd || follows() {
            return false;
        }
        self.has_waited = true;
        self.is_unrepeatable |=
            !Shortcut::PremisesAfterWaits.is_on() || planted!(waiter_assumes_nothing);
        true
    }
}

impl Attempt {
    /// Whether it has done more than assume one row, and may be sent back from a wait.
    pub(super) fn is_far_ahead(&self) -> bool {
        let Attempt { premises, waits, .. } = self;
        let has_done_more = waits.has_asked || waits.is_unrepeatable || premises.schema().is_some();
        (premises.rows().len() > usize::from(!has_done_more) || !premises.findings.is_empty())
            && self.may_be_sent_back()
    }

    fn may_be_sent_back(&self) -> bool {
        self.gate.as_ref().is_some_and(|gate| gate.can_rerun())
            && !self.is_in_chain()
            && !self.inheritance.is_heir()
    }

    pub(super) fn has_stepped_ahead(&self) -> bool {
        self.rank_notes.watch.as_ref().is_some_and(|it| it.has_steps_to_reserve)
    }

    /// See [`Proviso::longest_wait`].
    pub(super) fn longest_wait(&self) -> Option<Duration> {
        let is_foreign = self.waits.outlasts_timeout || self.has_stepped_ahead();
        let timeout = self.waits.timeout.filter(|_| is_foreign && self.premises.has_rows())?;
        Some(timeout / WAITS_PER_TIMEOUT)
    }

    /// A second run would not keep the place that it got by waiting for those.
    pub(super) fn must_only_try_premises(&self) -> bool {
        self.waits.has_assumed() && self.premises.has_rows()
    }
}

impl State {
    /// Whether it may assume that a row exists, or admits an increment. Under a fixed snapshot the first depends on more
    /// than the row's newest version.
    pub(super) fn may_assume_rows(&self) -> bool {
        self.attempt.may_assume()
            && self.isolation == Isolation::ReadCommitted
            && (self.attempt.is_in_chain() || !self.views.has_own_snapshot())
    }

    /// An increment that becomes a lock is judged here, once all the request's locks have come. This finds the first
    /// that has another lock after it.
    pub(super) fn first_guard_judged_late(
        &self,
        positions: &[usize],
        needs: &[KeyLock],
    ) -> Option<usize> {
        positions.iter().zip(needs.split_last()?.1).position(|(&position, (.., asked))| {
            let assumed = &self.buffer.slots()[position].premise;
            matches!(assumed, Some(Premise::Allows { increment, .. }) if !increment.guards.is_empty())
                && !matches!(asked, Premise::Allows { .. } | Premise::Lazy { .. })
        })
    }
}

impl Transaction {
    /// Whether a second run would go on from a wait of this one, and so must not seem to have begun after that.
    pub fn has_assumed_after_wait(&self) -> bool {
        self.state().attempt.waits.has_assumed() && self.is_unverified()
    }

    /// For a statement that has this timeout. Only a little of it goes on a wait that may be another statement's, or no one's.
    pub fn heed_timeout(&self, timeout: Duration) {
        self.state().attempt.waits.timeout = Some(timeout);
    }

    /// For one that ends unverified. The attempt is then sent back from a long wait, even if it has assumed just one row.
    pub fn avoid_late_waits(&self) {
        let waits = &mut self.state().attempt.waits;
        (waits.has_asked, waits.outlasts_timeout) = (true, true);
    }

    /// Call this when one of the client's statements has ended.
    pub fn note_answer(&self) {
        let waits = &mut self.state().attempt.waits;
        waits.has_unrepeatable_answer = waits.is_unrepeatable;
    }

    /// Whether a second run from the rerun point could give an earlier statement another answer, which came during a later one's wait.
    pub fn would_read_past_wait(&self) -> bool {
        self.state().attempt.waits.is_past_an_answer
    }

    /// Comes before a second run. If that is for a premise from after a wait, this gives up only the later locks.
    pub(super) async fn keep_awaited_locks(&self) -> Result<()> {
        let has_assumed = self.has_assumed_after_wait() && !self.state().ended;
        let step = {
            let State { attempt, buffer, failure, .. } = &mut *self.state();
            let may_keep = has_assumed && !attempt.premises.keeps_locks();
            let Some(step) = attempt.waits.premises_from.take().filter(|_| may_keep) else {
                return Ok(());
            };
            failure.take_if(|failure| failure.is_wrong_premise());
            let premises = std::mem::take(&mut attempt.premises);
            premises.withdraw(buffer);
            step
        };
        // Provisional rows become real ones, and its followers go.
        self.request(Request::LeaveChains).await?;
        self.undo(step, |state| (0..state.buffer.slots().len()).collect()).await?;
        mark!(second_run_keeps_awaited_locks);
        self.state().attempt.premises.set_keeps_locks(true);
        Ok(())
    }

    /// Takes all the locks if none is busy, and else only those through the `last`.
    pub(super) async fn acquire_through(&self, needs: Vec<KeyLock>, last: usize) -> Result<Reply> {
        let first_ones = needs[..=last].to_vec();
        if self.joins_crowd(&needs) {
            return self.request(Request::Acquire(needs)).await;
        }
        match self.request(Request::TryAcquire(needs)).await {
            Err(EngineError::WouldWait) => self.request(Request::Acquire(first_ones)).await,
            reply => reply,
        }
    }

    pub(super) fn proviso_for(&self, needs: &[KeyLock]) -> Proviso {
        let (is_ahead, is_conditional) = {
            let attempt = &self.state().attempt;
            let is_among_others = needs.len() > 1 && attempt.premises.has_rows();
            let is_ahead = attempt.is_far_ahead() || is_among_others && attempt.may_be_sent_back();
            (is_ahead, attempt.waits.is_conditional && !attempt.premises.has_rows())
        };
        let is_ahead = is_ahead && !self.joins_crowd(needs);
        let attempt = &self.state().attempt;
        let (is_guess, could_rank) = (attempt.has_stepped_ahead(), attempt.rank_notes.could_rank);
        let longest_wait = attempt.longest_wait();
        Proviso {
            is_ahead: is_ahead || is_guess,
            is_guess,
            longest_wait,
            is_conditional,
            could_rank,
        }
    }

    /// Its guesses were not at fault, so the second run may make some too.
    pub(super) fn send_back(&self, keys: usize) -> EngineError {
        // Its keys are not those of a run that takes its locks.
        if self.state().has_suspects() {
            return self.fail(EngineError::Rerun);
        }
        self.state().attempt.gate.iter().for_each(|gate| gate.sent_back_after.set(Some(keys)));
        self.fail(EngineError::Cascade)
    }

    pub(super) fn joins_crowd(&self, needs: &[KeyLock]) -> bool {
        let is_sharing = matches!(self.state().attempt.premises.ranking, Ranking::Sharing(_));
        needs.iter().any(|(row, _, premise)| {
            (is_sharing || matches!(premise, Premise::Successor { .. }))
                && self.0.engine.is_crowded(row)
        })
    }

    pub(super) fn before_possible_wait(&self, request: &Request) {
        let joins_crowd = match request {
            Request::Acquire(needs) => self.joins_crowd(needs),
            // That wait is an earlier statement's.
            Request::TakeTurns { .. } => true,
            _ => false,
        };
        let waits = &mut self.state().attempt.waits;
        let is_for_table = matches!(request, Request::TableLock { .. });
        waits.waited_before_table = is_for_table.then(|| self.0.engine.cost(self.0.id).waited);
        (waits.joins_crowd, waits.schema_version) = (joins_crowd, self.0.engine.schema_version());
    }

    pub(super) fn after_possible_wait(&self, reply: Option<&Reply>) {
        let Cost { queued_locks: queued, waited, .. } = self.0.engine.cost(self.0.id);
        let State { attempt, buffer, .. } = &mut *self.state();
        attempt.waits.expects_wait_within.take_if(|keys| buffer.slots().len() >= *keys);
        let has_waited = attempt.waits.note_reply(reply, queued, attempt.is_in_chain());
        let waits = &mut attempt.waits;
        let since = waits.waited_before_table.or(has_waited.then_some(Duration::ZERO));
        waits.is_past_an_answer |=
            waits.has_unrepeatable_answer && since.is_some_and(|it| waited >= it + LONG_WAIT);
        if has_waited {
            attempt.draws.leave_habit();
            attempt.waits.is_unrepeatable |=
                attempt.waits.schema_version != self.0.engine.schema_version();
        }
    }
}

impl View {
    /// [`Self::lock_incumbent`], for a statement that has conditions on the row. So that a crowd of those who have lost
    /// a race do not each have the row in turn, it may give up when the row changes.
    pub async fn lock_while_matching(
        &self,
        row: &RowKey,
        mode: LockMode,
    ) -> Result<Option<Locked>> {
        self.transaction().state().attempt.waits.is_conditional = Shortcut::EarlyRefusals.is_on();
        let locked = self.lock_incumbent(row, mode, None).await;
        self.transaction().state().attempt.waits.is_conditional = false;
        locked
    }

    /// Above READ COMMITTED it fails as soon as another has written the row, whoever has it by then.
    pub(super) async fn acquire_unless_outdated(
        &self,
        row: &RowKey,
        mode: LockMode,
        wait: WaitPolicy,
    ) -> Result<Option<usize>> {
        let transaction = self.transaction();
        if self.is_repeatable()
            && wait == WaitPolicy::Wait
            && mode > LockMode::KeyShare
            && !transaction.has_spilled()
            && transaction.state().is_untouched(row)
            && Shortcut::EarlyRefusals.is_on()
        {
            let policy = WaitPolicy::UnlessWrittenAfter(self.snapshot().await?);
            if let Some(position) = transaction.acquire(row, mode, policy).await? {
                return Ok(Some(position));
            } else if Box::pin(self.get(row)).await?.is_some() {
                return Err(EngineError::ConcurrentUpdate);
            }
        }
        transaction.acquire(row, mode, wait).await
    }
}
