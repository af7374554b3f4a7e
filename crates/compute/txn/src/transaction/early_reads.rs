//! Reading other rows without first locking a crowded row that the transaction has added to.
//!
//! A program may use that row as a mutex, so a later read must see all that its earlier holders wrote. To lock it for that would stop
//! its sharers for several round trips. So the statement reads *early*, at a guess (`guess.rs`), and the commit validates what it has
//! read, as it does for SERIALIZABLE. All of it then holds from the guess to the commit, and so also when the row was the transaction's.
//!
//! **Invariant.** An early read is a finding (`second_guess.rs`): only the commit or the rollback can verify it. A view that
//! reads early notes each range, and shows no one its timestamp as a snapshot.
//!
//! A request that can't go on like that runs again, and reads *in place*, under its locks. So do those like it for a moment.

use std::time::Duration;

use tidepool_base::{KeyRange, Row, Timestamp, TreeId, mark};
use tokio::time::Instant;

use super::buffer::Slot;
use super::view::Reads;
use super::{Result, State, Transaction, View};
use crate::{EngineError, ReadSet, Reply, Request, RowKey};

const LIFE_OF_DOUBT: Duration = Duration::from_millis(500);

/// One change of a tariff spoils all the reads that are under way, and says nothing of the next.
const MOST_STALE_RUNS: u8 = 2;

pub(super) struct EarlyReads {
    at: Timestamp,
    ranges: Reads,
    /// It would have shared its rows, but one of them has sent it to its chain.
    pub was_unranked: bool,
}

/// A connection's, until its request has been answered.
#[derive(Default)]
pub(super) struct StaleRuns(u8);

impl EarlyReads {
    pub fn to_read_set(&self) -> ReadSet {
        ReadSet { snapshot: self.at, ranges: self.ranges.clone().into_ranges() }
    }
}

impl State {
    pub(super) fn has_read_early(&self) -> bool {
        self.attempt.premises.findings.reads.is_some()
    }

    /// Whether it is one that an early read makes.
    #[inline]
    pub(super) fn is_early_read(&self, request: &Request) -> bool {
        let Some(reads) = &self.attempt.premises.findings.reads else { return false };
        match request {
            Request::Guess => reads.at == Timestamp::ZERO,
            Request::Read { snapshot, is_guess, .. }
            | Request::ReadSome { snapshot, is_guess, .. } => *is_guess && *snapshot == reads.at,
            Request::Scan(scan) => scan.is_guess && scan.snapshot == reads.at,
            _ => false,
        }
    }

    pub(super) fn note_early_read(&mut self, tree: TreeId, range: KeyRange) {
        let reads = self.attempt.premises.findings.reads.as_mut();
        reads.expect("its view reads early").ranges.add(tree, range);
    }

    /// For one whose early reads have spared it no lock.
    pub(super) fn doubt_early_reads(&self) {
        let habit = &self.attempt.rank_notes.habit;
        habit
            .iter()
            .for_each(|it| it.reads_in_place_until.set(Some(Instant::now() + LIFE_OF_DOUBT)));
    }

    /// For a run that is unverified, and would have to be verified now.
    pub(super) fn give_up_run(&mut self) -> EngineError {
        if let Some(gate) = self.attempt.gate.as_ref().filter(|_| self.has_read_early()) {
            mark!(early_reader_runs_again_in_place);
            self.doubt_early_reads();
            gate.suspects.borrow_mut().forbid_early_reads(StaleRuns(MOST_STALE_RUNS));
        }
        *self.failure.get_or_insert(EngineError::Rerun)
    }

    /// Its other guesses were not at fault.
    pub(super) fn fail_for_stale_read(&mut self) -> EngineError {
        mark!(early_read_is_stale);
        let gate = self.attempt.gate.as_ref().expect("it can run again");
        let StaleRuns(runs) = &mut gate.suspects.borrow_mut().stale_runs;
        *runs += 1;
        if *runs >= MOST_STALE_RUNS {
            self.doubt_early_reads();
        }
        *self.failure.get_or_insert(EngineError::Cascade)
    }
}

impl Transaction {
    /// Whether a statement that began to read now would do so early.
    #[inline]
    pub fn would_read_early(&self) -> bool {
        let state = self.state();
        let is_crowded = |slot: &Slot| slot.is_increment() && self.is_crowded(&slot.row);
        state.attempt.premises.is_ahead_of_locks()
            && (state.has_read_early() || state.buffer.slots().iter().any(is_crowded))
            && state.may_read_early()
    }

    /// For an increment's subquery, which would otherwise make it a lock at a snapshot. `None` if it can't read this one early.
    pub async fn read_early(&self, row: &RowKey) -> Result<Option<Option<Row>>> {
        let view = self.view();
        let may = view.is_sole_handle() && self.state().may_read_early();
        match may && view.read_early(std::slice::from_ref(row), false).await? {
            true => view.get(row).await.map(Some),
            false => Ok(None),
        }
    }
}

impl State {
    fn may_read_early(&self) -> bool {
        let attempt = &self.attempt;
        let (Some(gate), Some(habit)) = (&attempt.gate, &attempt.rank_notes.habit) else {
            return false;
        };
        self.may_lock_out_of_order()
            && gate.suspects.borrow().stale_runs.0 < MOST_STALE_RUNS
            && habit.reads_in_place_until.get().is_none_or(|it| it <= Instant::now())
            && attempt.may_assume()
            && attempt.waits.may_be_repeated()
            && attempt.midway.is_none()
            && attempt.guess.is_none()
            && !attempt.staging.is_staged()
            && !attempt.premises.chain.is_involved()
            && !self.shares_rows()
            && !self.has_snapshot_to_lend()
    }
}

impl View {
    /// Whether the commit will validate all that it reads.
    pub fn is_early(&self) -> bool {
        self.own_state().is_early
    }

    /// Comes before it reads these rows, or chooses its moment. Says whether it reads early.
    #[inline]
    pub(super) async fn reads_early(&self, rows: &[RowKey]) -> Result<bool> {
        let is_early = self.own_state().is_early;
        match is_early || self.transaction().would_read_early() {
            true => Box::pin(self.read_early(rows, is_early)).await,
            false => Ok(false),
        }
    }

    async fn read_early(&self, rows: &[RowKey], is_early: bool) -> Result<bool> {
        let transaction = self.transaction();
        let is_added_to =
            |row| transaction.state().buffer.find(row).is_some_and(Slot::is_increment);
        let needs_lock = rows.iter().any(is_added_to);
        if is_early {
            let state = &mut *transaction.usable_state()?;
            return if needs_lock { Err(state.give_up_run()) } else { Ok(true) };
        }
        if needs_lock
            || !self.is_timeless()
            || !self.own_state().may_read_early()
            || rows.iter().any(|row| row.tree < TreeId::FIRST_UNRESERVED)
        {
            return Ok(false);
        }
        mark!(statement_reads_early);
        let new = || {
            Box::new(EarlyReads {
                at: Timestamp::ZERO,
                ranges: Reads::default(),
                was_unranked: false,
            })
        };
        let mut at = transaction.state().attempt.premises.findings.reads.get_or_insert_with(new).at;
        if at == Timestamp::ZERO {
            let Reply::Guess(guess) = transaction.request(Request::Guess).await? else {
                unreachable!("a guess brings a timestamp")
            };
            at = guess;
            transaction
                .state()
                .attempt
                .premises
                .findings
                .reads
                .iter_mut()
                .for_each(|it| it.at = at);
        }
        let mut view = self.own_state();
        view.settle_at(at);
        view.is_early = true;
        Ok(true)
    }

    /// For a range that it has scanned. A row that it has added to has no value without its lock.
    pub(super) fn keep_clear_of_increments(&self, tree: TreeId, range: &KeyRange) -> Result<()> {
        if !self.own_state().is_early {
            return Ok(());
        }
        let state = &mut *self.transaction().state();
        let needs_lock = state.buffer.range(tree, range).any(|(_, slot)| slot.is_increment());
        if needs_lock { Err(state.give_up_run()) } else { Ok(()) }
    }
}
