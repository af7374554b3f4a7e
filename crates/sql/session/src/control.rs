//! Transaction blocks and savepoints, with PostgreSQL's states, warnings and errors.

use std::pin::pin;
use std::rc::Rc;

use tidepool_base::planted;
use tidepool_query::Host;
use tidepool_query::ast::{self, TransactionStmtKind as Kind};
use tidepool_txn::{EngineError, Isolation, Transaction};
use tidepool_types::{Result, SqlError, bail, sql_error};

use crate::attempt::is_fatal;
use crate::block::{Block, Modes, Phase, outside_block};
use crate::statement::Parsed;
use crate::subtransaction::Subtransaction;
use crate::{Outcome, Session, Severity};

impl Session {
    /// Commits the implicit transaction, if there is one: at Sync, or the end of a simple query.
    pub async fn sync(&mut self) -> Result<()> {
        if !self.awaits_sync() {
            return Ok(());
        }
        let began = crate::clock::now();
        let outcome = self.alarm.clone().watch(pin!(self.commit())).await;
        self.samples.extend(began, 0);
        outcome
    }

    /// Whether [`Self::sync`] would commit.
    pub fn awaits_sync(&self) -> bool {
        self.block.phase == Phase::Implicit
    }

    pub(crate) fn open_block(&mut self) {
        if self.block.phase == Phase::Idle {
            let modes = self.settings.default_modes;
            self.block = Block { phase: Phase::Implicit, modes, ..Block::default() };
            self.context.transaction_time = self.context.statement_time;
            self.alarm.time_transaction(self.settings.transaction_timeout);
        }
    }

    /// Begins the engine's transaction unless it has begun. `first` may make it speculate.
    pub(crate) async fn begin(&mut self, first: Option<&Rc<Parsed>>) -> Result<()> {
        if self.transaction.is_none() {
            let transaction = self.new_transaction(self.block.modes.isolation).await?;
            self.gate.admit(&transaction);
            transaction.set_memory(self.settings.transaction_memory_bytes);
            transaction.set_increments(self.settings.increments);
            match first {
                Some(first) => self.begin_with(&transaction, first),
                None => self.attempt.awaits_first_query = true,
            }
            self.activity.lock().transaction = Some(transaction.id());
            self.transaction = Some(transaction);
            let awaited = std::mem::take(&mut self.attempt.awaited);
            self.transaction().set_awaited(awaited).await?;
            if self.advisory.holds_any() {
                Box::pin(self.advisory.accompany(self.transaction())).await?;
            }
        }
        Ok(())
    }

    /// Decides by the transaction's first query whether it speculates.
    fn begin_with(&mut self, transaction: &Transaction, first: &Rc<Parsed>) {
        if self.can_rerun() && self.attempt.should_start(first) {
            transaction.speculate();
            transaction.share_habit(&first.drawing_habit);
            transaction.stage(&first.rehearsal_habit, self.attempt.script());
        }
    }

    /// Readies the transaction for a statement that reads or writes.
    pub(crate) async fn begin_query(&mut self, statement: &Rc<Parsed>) -> Result<()> {
        if self.transaction.is_some() {
            self.check_role().await?;
        }
        if !self.block.has_queried {
            if std::mem::take(&mut self.attempt.awaits_first_query)
                && let Some(transaction) = self.transaction.clone()
            {
                self.begin_with(&transaction, statement);
            }
            self.begin(Some(statement)).await?;
            self.block.has_queried = true;
            self.transaction().fix_snapshot().await?;
        }
        if self.can_rerun() && self.attempt.should_resume(statement) {
            self.transaction().speculate();
        }
        self.settings
            .statement_timeout
            .into_iter()
            .for_each(|it| self.transaction().heed_timeout(it));
        self.pass_on_lookahead(statement);
        Ok(self.transaction().breathe().await?)
    }

    /// SET TRANSACTION SNAPSHOT.
    pub(crate) async fn import_snapshot(&mut self, name: &str) -> Result<()> {
        if self.block.has_queried || !self.subtransactions.is_empty() {
            bail!(
                ACTIVE_SQL_TRANSACTION,
                "SET TRANSACTION SNAPSHOT must be called before any query"
            );
        }
        if self.block.modes.isolation == tidepool_txn::Isolation::ReadCommitted {
            bail!(
                FEATURE_NOT_SUPPORTED,
                "a snapshot-importing transaction must have isolation level SERIALIZABLE or REPEATABLE READ"
            );
        }
        self.begin(None).await?;
        let given = u64::from_str_radix(name, 16).ok().filter(|_| name.len() == 16);
        match given.map(tidepool_base::Timestamp) {
            Some(snapshot)
                if self.catalog.import_snapshot(self.transaction(), snapshot).await? =>
            {
                self.block.has_queried = true;
                // It does not hold the snapshot, and so could not tell what others have written since.
                self.block.modes.read_only = true;
                Ok(())
            }
            _ => bail!(INVALID_PARAMETER_VALUE, "invalid snapshot identifier: \"{name}\""),
        }
    }

    /// Ends the block whatever the outcome, unless the transaction is to run again.
    pub(crate) async fn commit(&mut self) -> Result<()> {
        if let Err(error) = self.commit_work().await {
            let error = self.end_if_in_doubt(error);
            if !self.wants_rerun(&error) && !is_fatal(self.transaction.as_ref(), &error) {
                self.roll_back().await;
            }
            return Err(error);
        }
        if let Some(transaction) = self.transaction.take() {
            self.catalog.clean_up_after(&transaction);
        }
        self.leave_block().await;
        Ok(())
    }

    /// Makes an unknown outcome fatal if the session's own state depends on it. The SQLSTATE stays.
    pub(crate) fn end_if_in_doubt(&self, mut error: SqlError) -> SqlError {
        if matches!(error.engine, Some(EngineError::OutcomeUnknown(_)))
            && (self.settings.has_lasting_changes()
                || self.notifications.changes_channels()
                || self.portals.has_new_held())
        {
            error.engine = Some(EngineError::Terminated);
        }
        error
    }

    /// For a transaction that has been committed or prepared.
    #[inline]
    pub(crate) async fn leave_block(&mut self) {
        self.subtransactions.clear();
        self.end_settings(true);
        self.advisory.end_transaction().await;
        self.close_block();
        self.block.has_committed_part = false;
        self.request.has_committed |= self.block.has_writer;
    }

    async fn commit_work(&mut self) -> Result<()> {
        self.portals.unnamed = None;
        // A trigger may open a cursor WITH HOLD, and a held cursor's query may queue a trigger.
        loop {
            if self.catalog.has_firings() {
                Box::pin(tidepool_query::work_off_deferred(self, true)).await?;
            }
            if self.portals.named().is_empty()
                || !Box::pin(self.hold_cursors()).await?
                || planted!(sql_held_cursor_skips_trigger)
            {
                break;
            }
        }
        // Whichever way a write got in, it would part a standby from its first site for good.
        if self.settings.is_standby
            && (self.catalog.has_changes()
                || self.transaction.as_ref().is_some_and(|it| it.written_bytes() > 0))
        {
            bail!(READ_ONLY_SQL_TRANSACTION, "cannot commit writes during recovery");
        }
        if let Some(transaction) =
            self.transaction.as_ref().filter(|_| self.catalog.step_count() == 0)
        {
            transaction.end_as_reader_unless_written();
        }
        let joining = match self.notifications.mark() {
            0 => None,
            _ => {
                self.begin(None).await?;
                // Those may wait for others, whose notifications must come first.
                self.catalog.make_deferred_checks(self.transaction()).await?;
                let Session { notifications, transaction, thread, login, alarm, .. } = self;
                let transaction = transaction.as_ref().expect("it has just begun");
                Some(
                    Box::pin(notifications.post(transaction, thread, login, &alarm.interrupt))
                        .await?,
                )
            }
        };
        if let Some(transaction) = &self.transaction {
            let has_work = self.has_work_to_commit();
            if has_work {
                self.check_role().await?;
            }
            self.patiently(Session::vouch_for_locks).await?;
            self.catalog.commit(transaction).await?;
            if has_work {
                self.client.note_commit();
            }
        }
        joining.into_iter().for_each(|joining| self.notifications.apply(joining));
        self.portals.outlive_transaction();
        Ok(())
    }

    /// Undoes all that the block has done, and leaves it open.
    pub(crate) fn abort(&mut self) {
        self.copy_in = None;
        self.portals.close_after(0);
        self.notifications.roll_back_to(0);
        if let Some(transaction) = self.transaction.take() {
            transaction.rollback();
            self.catalog.clean_up_after(&transaction);
        }
        self.catalog.rollback();
        self.subtransactions.clear();
        self.end_settings(false);
    }

    pub(crate) fn close_block(&mut self) {
        self.block.phase = Phase::Idle;
        self.alarm.end_transaction();
        self.end_attempt();
    }

    /// What an error does: it undoes the work since the last savepoint at once, so that no one
    /// waits for the locks of a transaction whose client has yet to say ROLLBACK.
    pub(crate) async fn enter_failure(&mut self) {
        self.copy_in = None;
        let last_savepoint = self.subtransactions.iter().rposition(|it| it.name.is_some());
        match (self.block.phase, last_savepoint) {
            (Phase::Failed, _) => {}
            (Phase::Explicit, Some(last)) => {
                let portals = self
                    .portals
                    .failed_after(&self.statements, self.subtransactions[last].portal_count);
                // If this fails the transaction is lost, as a later ROLLBACK TO will find.
                _ = self.roll_back_to(last).await;
                portals.into_iter().for_each(|(name, portal)| self.portals.put(&name, portal));
                self.block.phase = Phase::Failed;
            }
            (Phase::Explicit, None) => {
                let portals = self.portals.failed_after(&self.statements, 0);
                self.let_go().await;
                self.abort();
                self.alarm.time_transaction(None);
                portals.into_iter().for_each(|(name, portal)| self.portals.put(&name, portal));
                self.advisory.end_transaction().await;
                self.block.phase = Phase::Failed;
            }
            (Phase::Idle | Phase::Implicit, _) => self.roll_back().await,
        }
    }

    /// Comes before the transaction's work is discarded, if anyone will hear of that.
    pub(crate) async fn let_go(&self) {
        if let Some(transaction) = &self.transaction {
            transaction.let_go().await;
        }
    }

    pub(crate) async fn roll_back(&mut self) {
        self.let_go().await;
        self.abort();
        self.advisory.end_transaction().await;
        self.close_block();
    }

    /// Returns its depth.
    pub(crate) fn begin_subtransaction(&mut self, name: Option<String>) -> usize {
        let same_settings_from = match self.subtransactions.last() {
            Some(last) if last.settings.is_copy_of(&self.settings.layers) => {
                last.same_settings_from
            }
            _ => self.subtransactions.len(),
        };
        self.subtransactions.push(Subtransaction {
            name,
            writes: self.transaction().savepoint(),
            definitions: self.catalog.mark(),
            notifications: self.notifications.mark(),
            advisory_locks: self.advisory.mark(),
            settings: self.settings.layers.clone(),
            same_settings_from,
            read_only: self.block.modes.read_only,
            portal_count: self.portals.count,
        });
        self.subtransactions.len() - 1
    }

    pub(crate) fn release_subtransaction(&mut self, depth: usize) {
        self.transaction().release(self.subtransactions[depth].writes);
        self.block.modes.read_only = self.subtransactions[depth].read_only;
        self.subtransactions.truncate(depth);
    }

    /// The subtransaction stays open.
    pub(crate) async fn roll_back_to(&mut self, depth: usize) -> Result<()> {
        self.subtransactions.truncate(depth + 1);
        self.notifications.roll_back_to(self.subtransactions[depth].notifications);
        let Subtransaction { writes, definitions, read_only, portal_count, ref settings, .. } =
            self.subtransactions[depth];
        self.restore_settings(settings.clone());
        self.block.modes.read_only = read_only;
        self.portals.close_after(portal_count);
        self.catalog.rollback_to(definitions);
        self.transaction().rollback_to(writes).await?;
        self.advisory.roll_back_to(self.subtransactions[depth].advisory_locks).await;
        Ok(())
    }

    pub(crate) async fn control(&mut self, statement: &ast::TransactionStmt) -> Result<Outcome> {
        match (statement.kind(), self.block.phase) {
            (kind @ (Kind::TransStmtBegin | Kind::TransStmtStart), phase) => {
                if phase == Phase::Explicit {
                    let message = "there is already a transaction in progress";
                    self.notice(
                        Severity::Warning,
                        &sql_error!(ACTIVE_SQL_TRANSACTION, "{message}"),
                    );
                }
                self.set_modes(&statement.options)?;
                self.block.phase = Phase::Explicit;
                let is_begin = kind == Kind::TransStmtBegin;
                Ok(Outcome::done(if is_begin { "BEGIN" } else { "START TRANSACTION" }))
            }
            (Kind::TransStmtCommit, Phase::Explicit) if !statement.chain => {
                tidepool_base::await_apart!(self.commit()).map(|()| Outcome::done("COMMIT"))
            }
            _ => Box::pin(self.control_rarely(statement)).await,
        }
    }

    async fn control_rarely(&mut self, statement: &ast::TransactionStmt) -> Result<Outcome> {
        if statement.kind() == Kind::TransStmtRollback {
            self.verify_for_rollback().await?;
        }
        let name = &statement.savepoint_name;
        let is_undone_by_rerun = match statement.kind() {
            Kind::TransStmtSavepoint => true,
            // A second run can't bring back one that is older than its rerun point.
            Kind::TransStmtRelease => (self.attempt.rerun_point.as_ref()).is_some_and(|point| {
                self.savepoint_named(name).is_ok_and(|depth| depth >= point.subtransactions)
            }),
            Kind::TransStmtCommit => self.block.phase == Phase::Explicit,
            _ => false,
        };
        if !is_undone_by_rerun {
            self.make_final().await?;
        }
        match statement.kind() {
            Kind::TransStmtCommit => self.end_block("COMMIT", statement.chain).await,
            Kind::TransStmtRollback => self.end_block("ROLLBACK", statement.chain).await,
            Kind::TransStmtSavepoint => {
                self.block.require_explicit("SAVEPOINT")?;
                self.begin(None).await?;
                // A query string may have thousands, and nothing else that would heed a cancel.
                self.transaction().breathe().await?;
                self.begin_subtransaction(Some(name.clone()));
                Ok(Outcome::done("SAVEPOINT"))
            }
            Kind::TransStmtRelease => {
                self.block.require_explicit("RELEASE SAVEPOINT")?;
                self.release_subtransaction(self.savepoint_named(name)?);
                Ok(Outcome::done("RELEASE"))
            }
            Kind::TransStmtRollbackTo => {
                self.block.require_explicit("ROLLBACK TO SAVEPOINT")?;
                self.roll_back_to(self.savepoint_named(name)?).await?;
                self.block.phase = Phase::Explicit;
                Ok(Outcome::done("ROLLBACK"))
            }
            Kind::TransStmtPrepare if self.block.phase == Phase::Failed => {
                self.end_block("ROLLBACK", false).await
            }
            Kind::TransStmtPrepare => self.prepare_transaction(&statement.gid).await,
            Kind::TransStmtCommitPrepared => self.finish_prepared(&statement.gid, true).await,
            Kind::TransStmtRollbackPrepared => self.finish_prepared(&statement.gid, false).await,
            kind => unreachable!("{kind:?} is no rare statement"),
        }
    }

    async fn end_block(&mut self, command: &'static str, chains: bool) -> Result<Outcome> {
        let Block { phase, modes, .. } = self.block;
        if phase == Phase::Implicit {
            if chains {
                return Err(outside_block(&format!("{command} AND CHAIN")));
            }
            let warning =
                sql_error!(NO_ACTIVE_SQL_TRANSACTION, "there is no transaction in progress");
            self.notice(Severity::Warning, &warning);
        }
        let command = if phase == Phase::Failed { "ROLLBACK" } else { command };
        match command {
            "COMMIT" => tidepool_base::await_apart!(self.commit())?,
            _ => self.roll_back().await,
        }
        self.block.has_committed_part = false;
        if chains {
            self.open_block();
            (self.block.phase, self.block.modes) = (Phase::Explicit, modes);
        }
        Ok(Outcome::done(command))
    }

    fn savepoint_named(&self, name: &str) -> Result<usize> {
        let depth = self.subtransactions.iter().rposition(|it| it.name.as_deref() == Some(name));
        depth.ok_or_else(|| {
            sql_error!(INVALID_SAVEPOINT_SPECIFICATION, "savepoint \"{name}\" does not exist")
        })
    }

    /// Changes the block's modes, as far as that is still allowed.
    pub(crate) fn change_modes(&mut self, modes: Modes) -> Result<()> {
        if self.settings.is_standby && !modes.read_only {
            bail!(FEATURE_NOT_SUPPORTED, "cannot set transaction read-write mode during recovery");
        }
        let old = self.block.modes;
        let changed = if (modes.isolation, modes.is_uncommitted)
            != (old.isolation, old.is_uncommitted)
        {
            Some("SET TRANSACTION ISOLATION LEVEL must be called")
        } else if modes.deferrable != old.deferrable {
            Some("SET TRANSACTION [NOT] DEFERRABLE must be called")
        } else {
            (old.read_only && !modes.read_only).then_some("transaction read-write mode must be set")
        };
        match changed {
            Some(rule) if self.block.has_queried => {
                bail!(ACTIVE_SQL_TRANSACTION, "{rule} before any query")
            }
            Some(rule) if !self.subtransactions.is_empty() => {
                bail!(ACTIVE_SQL_TRANSACTION, "{rule} outside any subtransaction")
            }
            _ => self.block.modes = modes,
        }
        if let Some(transaction) = &self.transaction {
            transaction.set_isolation(modes.isolation);
        }
        Ok(())
    }

    /// Whether the transaction can go on once the failed subtransaction is rolled back, and the
    /// error is one that its client could have heard of.
    pub(crate) fn can_outlive(&self, error: &SqlError) -> bool {
        let transaction = self.transaction.as_ref();
        // Under READ COMMITTED, PostgreSQL would have followed the row.
        let is_conflict = error.engine == Some(EngineError::ConcurrentUpdate);
        let is_only_ours =
            |it: &Transaction| is_conflict && it.isolation() == Isolation::ReadCommitted;
        transaction.is_some_and(|it| it.failure().is_none() && !is_only_ours(it))
            && error.engine.is_none_or(EngineError::may_be_caught)
            && !self.leaves_to_leader(error)
            && self.check_time_left().is_ok()
            && !(self.can_rerun() && self.attempt.hides_abort(transaction, &self.block, error))
    }
}
