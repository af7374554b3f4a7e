//! Committing and rolling back.

use std::future::poll_fn;

use tidepool_base::{Change, planted};

use super::buffer::Slot;
use super::rehearsal::Staging;
use super::{Result, Shared, State, Transaction};
use crate::{Commit, EngineError, LockMode, ReadSet, Redefinition, Reply, Request, RowKey, Write};

impl Transaction {
    /// Says what its commit does to the definitions. Without this, one that has closed a table lock may have changed any.
    pub fn declare(&self, redefinition: Redefinition) {
        self.state().redefinition = redefinition;
    }

    /// Commits, and ends the transaction whatever the outcome, unless it fails and
    /// [`Self::may_resume`]. After an error, [`Self::is_unverified`] still tells whether there
    /// were premises.
    pub async fn commit(&self) -> Result<()> {
        if self.has_spilled()
            && let Err(error) = Box::pin(self.finish_spilling()).await
        {
            Box::pin(self.let_go()).await;
            return Err(error);
        }
        if self.needs_checks_confirmed()
            && let Err(error) = Box::pin(self.confirm_checks()).await
        {
            Box::pin(self.let_go()).await;
            return Err(error);
        }
        // A commit that fails with its predecessor ends the transaction, rerun point and all.
        if self.state().attempt.midway.is_some()
            && self.state().attempt.premises.chain.is_following()
        {
            self.leave_chains().await?;
        }
        if self.state().attempt.premises.findings.has_unfit() {
            self.fail(EngineError::Rerun);
        }
        if self.state().has_taken {
            Box::pin(self.own_up_to_taken_rows()).await;
        }
        let waiting = async {
            self.drop_outdated_followers().await?;
            self.have_turns_to_commit().await
        };
        if let Err(error) = waiting.await {
            return Box::pin(self.conclude(Err(error), true)).await;
        }
        let leaves_locks = self.state().leaves_locks();
        self.send_commit(self.take_commit(), leaves_locks).await
    }

    /// Like [`Self::commit`], for a load that has made its own writes and claims, which spares
    /// them the buffer. The transaction must have written nothing else.
    ///
    /// Says whether the claims held. If not, it is still open, and has its table locks.
    pub async fn commit_load(&self, writes: Vec<Write>, required: Vec<RowKey>) -> Result<bool> {
        assert_eq!(self.written_bytes(), 0);
        let leaves_locks = !required.is_empty() || self.state().leaves_locks();
        let commit = Commit { writes, required, is_tentative: true, ..Commit::default() };
        match self.explain_refusal(self.request(Request::Commit(commit)).await) {
            Err(EngineError::Rerun) if self.failure().is_none() => Ok(false),
            outcome => self.conclude(outcome, leaves_locks).await.map(|()| true),
        }
    }

    async fn send_commit(&self, commit: Result<Option<Commit>>, leaves_locks: bool) -> Result<()> {
        let outcome = match commit {
            Ok(Some(commit)) => {
                let outcome = self.request(Request::Commit(commit)).await;
                if outcome == Ok(Reply::Refused) {
                    let refused = self.0.engine.refused_rows(self.0.id);
                    self.state().suspect(refused);
                }
                self.explain_refusal(outcome)
            }
            Ok(None) => Ok(Reply::Committed),
            Err(error) => Err(error),
        };
        self.conclude(outcome, leaves_locks).await
    }

    async fn conclude(&self, outcome: Result<Reply>, leaves_locks: bool) -> Result<()> {
        if outcome == Ok(Reply::Committed) {
            self.state().attempt.staging = Staging::None;
        }
        if outcome == Ok(Reply::Committed) || !self.may_resume() {
            if leaves_locks || outcome != Ok(Reply::Committed) {
                Box::pin(self.await_releases()).await;
            }
            self.rollback();
        }
        match outcome? {
            Reply::Committed => Ok(()),
            reply => unreachable!("{reply:?} to a commit"),
        }
    }

    /// Call this after its last statement. If it has only read, it is serializable at its snapshot, whatever notes
    /// its commit then stores, such as its id or a notification.
    pub fn end_as_reader_unless_written(&self) {
        if self.written_bytes() == 0 && !self.has_spilled() {
            self.state().reads = Default::default();
        }
    }

    /// `None` if the transaction only read. That is serializable at its snapshot, since every
    /// writer is serializable at its commit.
    fn take_commit(&self) -> Result<Option<Commit>> {
        let mut state = self.usable_state()?;
        self.end_staging(&mut state)?;
        state.end_course(true)?;
        let mut missing = state.attempt.premises.findings.missing.clone();
        missing.retain(|_| !planted!(sql_findings_not_checked));
        let early_reads = state.attempt.premises.findings.reads.as_ref().map(|it| it.to_read_set());
        let early_reads = early_reads.filter(|it| !it.ranges.is_empty());
        // Only a commit that writes has a timestamp at which to validate them.
        if early_reads.is_some() && state.buffer.slots().iter().all(|it| it.newest().is_none()) {
            return Err(state.give_up_run());
        }
        let is_untouched = state.buffer.slots().is_empty()
            && state.buffer.written_bytes() == 0
            && missing.is_empty();
        if is_untouched && state.spill.is_none() && !state.table_locks.has_closed() {
            return Ok(None);
        }
        state.buffer.check_size()?;
        let (is_ahead, longest_wait) = (state.attempt.is_far_ahead(), state.attempt.longest_wait());
        // Only the engine can tell whether locks have lasted through to the end.
        let holds_locks = state.buffer.slots().iter().any(|slot| slot.mode.is_some());
        let may_stay = state.attempt.midway.is_some() || state.attempt.waits.has_assumed();
        let relies_on_definitions =
            state.shares_rows() && state.attempt.premises.schema().is_some();
        let is_tentative = may_stay
            && (state.attempt.premises.has_rows() || !missing.is_empty() || relies_on_definitions);
        if state.escrow.has_reserved() && state.attempt.premises.schema().is_some() {
            let State { attempt, buffer, .. } = &mut *state;
            attempt.inheritance.note_reservations(buffer.slots());
        }
        // A lock of one that has spilled may have returned a row of its own.
        let edits = if state.has_spilled { Vec::new() } else { state.buffer.take_edits() };
        let events = state.buffer.events.to_blocks();
        let (mut writes, required) = match is_tentative {
            true => state.buffer.clone().into_commit(self.0.id),
            false => std::mem::take(&mut state.buffer).into_commit(self.0.id),
        };
        writes.extend(state.spill.as_ref().map(|spill| spill.outcome()));
        writes.extend(events);
        if writes.is_empty()
            && required.is_empty()
            && missing.is_empty()
            && !holds_locks
            && !state.table_locks.has_closed()
        {
            return Ok(None);
        }
        let ranges = std::mem::take(&mut state.reads).into_ranges();
        let snapshot = state.snapshot.filter(|_| !ranges.is_empty() && !writes.is_empty());
        let reads = snapshot.map(|snapshot| ReadSet { snapshot, ranges }).or(early_reads);
        let schema = state.attempt.premises.schema().map(|(premise, _)| premise.clone());
        let schema = schema.filter(|_| !planted!(sql_definitions_not_checked));
        let may_pass_on = state.escrow.may_pass_on() && !state.has_spilled;
        Ok(Some(Commit {
            writes,
            edits,
            required,
            missing,
            reads,
            is_tentative,
            never_waits: is_tentative && state.attempt.waits.has_assumed(),
            is_ahead,
            longest_wait,
            may_pass_on,
            schema,
            redefinition: std::mem::take(&mut state.redefinition),
            is_history: false,
            two_phase: None,
        }))
    }

    /// [`Self::rollback`], for a client that will be told. When this returns, no one finds any of the
    /// transaction's locks taken.
    pub async fn let_go(&self) {
        if self.has_spilled() {
            _ = Box::pin(self.land_batches()).await;
        }
        let may_hold_locks = self.has_closed_table_lock()
            || self.has_spilled()
            || self.state().attempt.inheritance.is_heir()
            || self.state().buffer.slots().iter().any(|slot| slot.may_be_held());
        if may_hold_locks && !self.is_rehearsing() {
            Box::pin(self.await_releases()).await;
        }
        self.rollback();
    }

    /// Nothing can go wrong any more, and no interrupt stops this.
    pub(super) async fn await_releases(&self) {
        if !self.state().ended {
            self.ask_regardless(Request::LetGo).await;
        }
    }

    /// For a request that waits for no lock. It is made though the transaction has failed or is interrupted.
    pub(super) async fn ask_regardless(&self, request: Request) {
        let Shared { engine, id, .. } = &*self.0;
        engine.submit(*id, request);
        _ = poll_fn(|context| engine.poll_reply(*id, context)).await;
    }

    /// For a step of the commit that has failed, and ends the transaction as [`Self::commit`] would.
    pub fn rollback_unless_resumed(&self) {
        if !self.may_resume() {
            self.rollback();
        }
    }

    /// Ends the transaction now, whatever handles are left. Their calls fail from here on.
    pub fn rollback(&self) {
        self.give_back_spare_values();
        let mut state = self.state();
        if !std::mem::replace(&mut state.ended, true) {
            state.failure.get_or_insert(EngineError::Cancelled);
            (state.buffer, state.attempt.midway, state.spill) = Default::default();
            self.0.end(&state);
        }
    }
}

impl State {
    /// Whether its commit frees a key that another would not first read, and so wait for its install.
    fn leaves_locks(&self) -> bool {
        let is_only_locked = |slot: &Slot| {
            slot.newest().is_none() && (slot.mode.is_some() || slot.premise.is_some())
        };
        // The head of a queue takes such a row for one that is going.
        let is_put_back = |slot: &Slot| {
            slot.mode == Some(LockMode::Delete)
                && matches!(slot.newest(), Some((_, Change::Put(_))))
        };
        self.has_taken
            || self.attempt.inheritance.is_heir()
            || self.buffer.slots().iter().any(|it| is_only_locked(it) || is_put_back(it))
    }
}
