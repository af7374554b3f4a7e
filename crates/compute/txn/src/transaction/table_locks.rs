//! The table locks that a transaction holds. No rollback gives one back, which only makes others wait longer.

use std::time::Duration;

use smallvec::SmallVec;

use super::settling::Sequel;
use super::{Result, Source, State, Transaction};
use crate::{EngineError, Reply, Request, SchemaVersion, TableLock, TableLockMode};

/// After so many, a cycle of waits costs someone its transaction after all.
const MOST_TURNS_GIVEN: usize = 16;

/// Between looks at a closed table. Together they are as long as a request waits for a row before it is sent back.
const PAUSES_MS: [u64; 10] = [1, 2, 4, 8, 10, 15, 15, 15, 15, 15];

#[derive(Default)]
pub(super) struct TableLocks(SmallVec<[(TableLock, TableLockMode); 4]>);

impl TableLocks {
    /// In the order in which it took them.
    pub fn held(&self) -> impl Iterator<Item = TableLock> {
        self.0.iter().map(|(lock, _)| *lock)
    }

    /// For a delegate, whose leader holds these.
    pub fn borrow(&mut self, locks: Vec<TableLock>) {
        self.0.extend(locks.into_iter().map(|lock| (lock, TableLockMode::Shared)));
    }

    fn include(&self, table_lock: TableLock, mode: TableLockMode) -> bool {
        [mode, TableLockMode::Exclusive].iter().any(|&it| self.0.contains(&(table_lock, it)))
    }

    pub fn has_closed(&self) -> bool {
        self.0.iter().any(|(_, mode)| *mode == TableLockMode::Exclusive)
    }
}

impl Transaction {
    /// Holds a table lock in shared mode until the transaction ends. Costs no message unless the table lock
    /// is closed.
    pub async fn enter(&self, table_lock: TableLock) -> Result<SchemaVersion> {
        match self.try_enter(table_lock)? {
            Some(version) => Ok(version),
            None => Box::pin(self.hold_table_lock(table_lock, TableLockMode::Shared, true)).await,
        }
    }

    /// [`Self::enter`], if that needs no request.
    pub fn try_enter(&self, table_lock: TableLock) -> Result<Option<SchemaVersion>> {
        let mut state = self.usable_state()?;
        if state.table_locks.0.iter().any(|(held, _)| *held == table_lock) {
            return Ok(Some(self.0.engine.schema_version()));
        }
        let version = self.0.engine.try_enter(self.0.id, table_lock);
        if version.is_some() {
            state.table_locks.0.push((table_lock, TableLockMode::Shared));
        }
        Ok(version)
    }

    /// Holds a table lock until the transaction ends, also past a rollback to a savepoint.
    pub async fn hold_table_lock(
        &self,
        table_lock: TableLock,
        mode: TableLockMode,
        wait: bool,
    ) -> Result<SchemaVersion> {
        if mode != TableLockMode::Shared {
            self.observe(Source::Anything).await?;
        }
        if self.usable_state()?.table_locks.include(table_lock, mode) {
            return Ok(self.0.engine.schema_version());
        }
        // A made-up value may have led it there.
        if self.is_dry() {
            return Err(self.fail(EngineError::Rerun));
        }
        // Its holder may draw later values.
        self.discard_draws();
        if wait && let Some(version) = Box::pin(self.prepare_to_wait_for(table_lock)).await? {
            return Ok(version);
        }
        match self.request(Request::TableLock { table_lock, mode, wait }).await? {
            Reply::Entered(version) => {
                if mode != TableLockMode::Shared
                    && let Err(error) = Box::pin(self.outwait_prepared(table_lock, wait)).await
                {
                    if mode == TableLockMode::Exclusive {
                        self.request(Request::Reopen(table_lock)).await?;
                    }
                    return Err(error);
                }
                if mode != TableLockMode::Outwait {
                    self.state().table_locks.0.push((table_lock, mode));
                }
                Ok(version)
            }
            reply => unreachable!("{reply:?} to a table_lock"),
        }
    }

    /// No one may be told that it waits for a table while it only assumes earlier rows. So it takes those first, unless the table
    /// opens soon: most DDL is brief, and must not make a queue at every busy row. Returns the version if it has entered.
    async fn prepare_to_wait_for(&self, table_lock: TableLock) -> Result<Option<SchemaVersion>> {
        let is_in_crowd = {
            let State { attempt, buffer, .. } = &*self.state();
            if !attempt.premises.has_rows() || attempt.is_in_chain() {
                return Ok(None);
            }
            let is_crowded = |&at: &usize| self.0.engine.is_crowded(&buffer.slots()[at].row);
            attempt.premises.rows().iter().any(is_crowded)
        };
        if is_in_crowd {
            return self.glimpse_premises().await.map(|()| None);
        }
        for pause in PAUSES_MS {
            tokio::time::sleep(Duration::from_millis(pause)).await;
            self.0.interrupt.check()?;
            if let Some(version) = self.try_enter(table_lock)? {
                return Ok(Some(version));
            }
        }
        self.lock_premises(Sequel::Unknown).await.map(|()| None)
    }

    /// Takes table locks that together make one of PostgreSQL's. Until it has them all, one whom it waits for may go first.
    pub async fn hold_table_locks(
        &self,
        all: &[(TableLock, TableLockMode)],
        wait: bool,
    ) -> Result<()> {
        self.observe(Source::Anything).await?;
        let is_held = |&(lock, mode): &_| self.state().table_locks.include(lock, mode);
        let wanted = Vec::from_iter(all.iter().copied().filter(|it| !is_held(it)));
        let take_all = async || {
            for &(table_lock, mode) in &wanted {
                self.hold_table_lock(table_lock, mode, wait).await?;
            }
            Ok(())
        };
        for _ in 0..if wait && !wanted.is_empty() { MOST_TURNS_GIVEN } else { 0 } {
            self.request(Request::Intend(wanted.clone())).await?;
            let outcome = take_all().await;
            let withdrawn = self.request(Request::Intend(Vec::new())).await;
            if outcome != Err(EngineError::WouldWait) {
                return outcome.and(withdrawn.map(drop));
            }
            for &(table_lock, mode) in wanted.iter().rev().filter(|it| is_held(it)) {
                self.give_back_table_lock(table_lock, mode).await?;
            }
        }
        take_all().await
    }

    /// Gives back a table lock that it has closed, and under which it has changed nothing.
    pub async fn reopen(&self, table_lock: TableLock) -> Result<()> {
        self.give_back_table_lock(table_lock, TableLockMode::Exclusive).await
    }

    async fn give_back_table_lock(&self, table_lock: TableLock, mode: TableLockMode) -> Result<()> {
        let request = if mode == TableLockMode::Shared { Request::Leave } else { Request::Reopen };
        self.request(request(table_lock)).await?;
        self.state().table_locks.0.retain(|held| *held != (table_lock, mode));
        Ok(())
    }

    pub fn held_table_locks(&self) -> Vec<TableLock> {
        self.state().table_locks.held().collect()
    }

    /// For a worker, whose leader holds these.
    pub fn borrow_table_locks(&self, locks: Vec<TableLock>) {
        self.state().table_locks.borrow(locks);
    }

    pub fn has_entered(&self, table_lock: TableLock) -> bool {
        self.state().table_locks.0.iter().any(|(held, _)| *held == table_lock)
    }

    pub fn has_closed(&self, table_lock: TableLock) -> bool {
        self.state().table_locks.0.contains(&(table_lock, TableLockMode::Exclusive))
    }

    /// Whether this transaction has closed any table lock, and so may have changed the schema.
    pub fn has_closed_table_lock(&self) -> bool {
        self.state().table_locks.has_closed()
    }
}
