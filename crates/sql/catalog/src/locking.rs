//! The locks that DDL takes, and those that a statement takes on the partitions that it reaches.
//!
//! An object has three table locks. Its users enter the first, its writers the second too, and whoever
//! changes its definition closes the third. A statement enters those of the table that it names as it
//! starts, and those of a partition before it first reads or writes there.
//!
//! **Invariant:** a transaction reads a tree only from inside its table's first lock, and writes to it
//! only from inside the second too, by a definition that it has looked at after entering. So once
//! DDL has closed one of those, or has committed and then [outwaited](CatalogSession::outwait) it, no
//! such user is left with an older definition.

use std::sync::Arc;
use std::time::Duration;

use tidepool_txn::{EngineError, Instant, TableLock, TableLockMode, Transaction};
use tidepool_types::{Result, bail};

use crate::{Catalog, CatalogSession, ObjectId};

/// If a table's users have all left within this time, closing it will hardly hold anyone up.
const QUIET: Duration = Duration::from_millis(100);
const MOST_ROUNDS_OF_OUTWAITING: usize = 8;

/// Whom DDL keeps out until its transaction ends. Each includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Excluded {
    /// PostgreSQL's SHARE UPDATE EXCLUSIVE.
    OtherDdl,
    /// SHARE ROW EXCLUSIVE.
    Writers,
    /// EXCLUSIVE.
    RowLockers,
    /// ACCESS EXCLUSIVE.
    Everyone,
}

impl CatalogSession {
    /// Locks an object, and also its partitions if it keeps their users out. While this waits, those may change.
    pub async fn lock(
        &self,
        transaction: &Transaction,
        object: ObjectId,
        excluded: Excluded,
    ) -> Result<Arc<Catalog>> {
        let (mut family, mut next) = (vec![object], 0);
        loop {
            if excluded > Excluded::OtherDdl {
                self.refuse_if_in_use(family[next])?;
            }
            let catalog = self.lock_alone(transaction, family[next], excluded, true).await?;
            if excluded > Excluded::OtherDdl {
                family.extend(catalog.partitions_of(family[next]).map(|table| table.id));
            }
            next += 1;
            if next == family.len() {
                return Ok(catalog);
            }
        }
    }

    pub async fn close(&self, transaction: &Transaction, object: ObjectId) -> Result<Arc<Catalog>> {
        self.lock(transaction, object, Excluded::Everyone).await
    }

    /// Without its partitions.
    pub async fn lock_alone(
        &self,
        transaction: &Transaction,
        object: ObjectId,
        excluded: Excluded,
        waits: bool,
    ) -> Result<Arc<Catalog>> {
        // A loop over a long list of objects comes by here, and may never wait.
        tidepool_types::check_interrupt()?;
        if self.has_to_itself(transaction, object) {
            // By this PREPARE TRANSACTION knows that it was used.
            if self.temporary.borrow().objects.contains_key(&object) {
                transaction.enter(object.table_lock()).await?;
            }
            return self.close_definition(transaction, object).await;
        }
        let is_everyone = match excluded {
            Excluded::OtherDdl => false,
            Excluded::Writers | Excluded::RowLockers => self.last_seen().table(object).is_none(),
            Excluded::Everyone => true,
        };
        let for_users = if is_everyone { TableLockMode::Exclusive } else { TableLockMode::Shared };
        let mut all = vec![(object.table_lock(), for_users)];
        // A row locker that it waits for may go on to write, and a writer needs no second lock to lock rows.
        if excluded >= Excluded::RowLockers && !is_everyone {
            all.push((object.row_lockers_lock(), TableLockMode::Exclusive));
        }
        if excluded >= Excluded::Writers && !is_everyone {
            all.push((object.writers_lock(), TableLockMode::Exclusive));
        }
        all.push((object.definition_lock(), TableLockMode::Exclusive));
        Box::pin(transaction.hold_table_locks(&all, waits)).await?;
        self.current().await
    }

    /// Enough for a change that the object's present users may go on without, and that waits for none of them.
    pub async fn close_definition(
        &self,
        transaction: &Transaction,
        object: ObjectId,
    ) -> Result<Arc<Catalog>> {
        tidepool_types::check_interrupt()?;
        if !self.is_own(object) {
            let lock = object.definition_lock();
            transaction.hold_table_lock(lock, TableLockMode::Exclusive, true).await?;
        }
        self.current().await
    }

    /// Keeps others from writing to a table that it has entered, if that needs no wait. Says whether.
    pub async fn try_close_to_writers(
        &self,
        transaction: &Transaction,
        table: &crate::Table,
    ) -> Result<bool> {
        if self.has_to_itself(transaction, table.id) {
            return Ok(true);
        } else if table.partitioning.is_some() {
            return Ok(false);
        }
        let lock = table.id.writers_lock();
        match transaction.hold_table_lock(lock, TableLockMode::Exclusive, false).await {
            Err(EngineError::WouldWait) => Ok(false),
            closed => Ok(closed.map(|_| true)?),
        }
    }

    /// Waits until the others who are inside a table lock now have ended, and keeps no one out.
    pub async fn outwait(&self, transaction: &Transaction, lock: TableLock) -> Result<()> {
        Ok(transaction.hold_table_lock(lock, TableLockMode::Outwait, true).await.map(drop)?)
    }

    /// Comes before closing a table that PostgreSQL would leave open. Newcomers wait for as long as the closing
    /// does, so it lets the long transactions end first.
    pub async fn outwait_long_users(
        &self,
        transaction: &Transaction,
        table: ObjectId,
    ) -> Result<()> {
        for _ in
            0..if self.has_to_itself(transaction, table) { 0 } else { MOST_ROUNDS_OF_OUTWAITING }
        {
            let began = Instant::now();
            self.outwait(transaction, table.table_lock()).await?;
            if began.elapsed() < QUIET {
                break;
            }
        }
        Ok(())
    }

    /// Whether the transaction has closed any table of a partition's family, as the others see that.
    pub fn has_closed_relative(&self, transaction: &Transaction, partition: ObjectId) -> bool {
        let committed = self.cache.last_seen();
        committed.ancestors_of(partition).last().is_some_and(|root| {
            let mut family = committed.descendants_of(root.id).into_iter().chain([root]);
            family.any(|it| transaction.has_closed(it.id.table_lock()))
        })
    }

    /// Whether no other transaction can be using the object.
    pub fn has_to_itself(&self, transaction: &Transaction, object: ObjectId) -> bool {
        self.is_own(object) || transaction.has_closed(object.table_lock())
    }

    /// Fails if a statement or cursor of this connection is under way on a table, or on one that it lies in.
    pub fn refuse_if_in_use(&self, object: ObjectId) -> Result<()> {
        let (in_use, catalog) = (self.in_use.borrow(), self.last_seen());
        let mut line = catalog.table(object).into_iter().chain(catalog.ancestors_of(object));
        if line.any(|it| in_use.iter().any(|locks| locks.contains(&it.id.table_lock()))) {
            let name = catalog.name_of(object);
            bail!(
                OBJECT_IN_USE,
                "cannot alter \"{name}\" because it is being used by active queries in this session"
            );
        }
        Ok(())
    }
}
