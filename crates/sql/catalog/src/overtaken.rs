//! DDL that has come between a statement's plan, or its snapshot, and its reading.

use tidepool_base::Timestamp;
use tidepool_txn::{EngineError, Isolation, TableLock, Transaction, View, ViewAge};
use tidepool_types::{Result, SqlError};

use crate::session::Step;
use crate::{CatalogSession, Index, ObjectId, RowUse, Table, Upkeep, stored, table_locks};

/// The statement runs again if its client has had no answer.
pub fn overtaken(table: &Table, deed: &str) -> SqlError {
    let mut error = SqlError::from(EngineError::TreeDropped);
    error.message =
        format!("could not serialize access because table \"{}\" {deed} concurrently", table.name);
    error
}

/// Whether `table` can be read through an index, which may be of another of its definitions.
fn has_filled(table: &Table, index: &Index) -> bool {
    table.index(index.id).is_some_and(|own| own.ready && own.tree == index.tree)
}

impl CatalogSession {
    /// Fails if a snapshot that is older than the entry can't read the tables' present rows. If it only can't
    /// read an index, the transaction does without that, and this returns true.
    pub(crate) async fn check_snapshot(
        &self,
        transaction: &Transaction,
        (snapshot, age): (Timestamp, ViewAge),
        table_locks: &[TableLock],
    ) -> Result<bool> {
        let (committed, mut has_news) = (self.cache.last_seen(), false);
        for table_lock in table_locks.iter().filter(|it| it.space == table_locks::OBJECTS) {
            let id = ObjectId(table_lock.id as u32);
            let is_outrun = |step: &Step| matches!(*step, Step::Outrun(table, last) if table == id && age <= last);
            if self.draft.borrow().steps.iter().any(is_outrun) {
                return Err(match transaction.isolation() {
                    Isolation::ReadCommitted => SqlError::unsupported(
                        "using a table in a query that began before its transaction rebuilt it",
                    ),
                    _ => SqlError::unsupported(
                        "using a table after rebuilding it in a transaction above READ COMMITTED",
                    )
                    .with_hint("Commit first, or use READ COMMITTED."),
                });
            }
            if self.draft.borrow().relies_on_shown
                && let Some(table) = committed.table(id)
            {
                self.check_names_shown(snapshot, table)?;
            }
            // A partition's rows count only once it is entered, but its indexes are chosen now.
            for table in committed.table(id).into_iter().chain(committed.descendants_of(id)) {
                match self.cache.rebuilt_since(table, snapshot).await? {
                    None => {}
                    Some(Some(then)) if then.tree == table.tree => {
                        let draft = &mut *self.draft.borrow_mut();
                        for index in table.indexes.iter().filter(|it| !has_filled(&then, it)) {
                            if draft.too_new.insert(index.id) {
                                (draft.overlaid, has_news) = (None, true);
                            }
                        }
                    }
                    Some(_) if table.id == id => return Err(overtaken(table, "was rebuilt")),
                    Some(_) => {}
                }
            }
        }
        Ok(has_news)
    }

    /// Enters a partition that a plan is about to read, and fails unless the plan still fits it.
    pub async fn enter_partition(
        &self,
        transaction: &Transaction,
        planned: &Table,
        row_use: RowUse,
    ) -> Result<()> {
        let catalog = self.enter(transaction, &row_use.table_locks(planned.id)).await?;
        let fits = |now: &Table| {
            // One that is going beside its users stays whole until all who may have planned for it have left.
            let is_kept = |it: &Index| {
                !it.ready
                    || now
                        .indexes
                        .iter()
                        .any(|own| (own.tree, own.upkeep) == (it.tree, Upkeep::Full))
            };
            let place = |it: &Table| it.partition.as_ref().map(|it| (it.parent, it.bound.clone()));
            now.tree == planned.tree
                && place(now) == place(planned)
                && planned.indexes.iter().all(is_kept)
        };
        match catalog.table(planned.id) {
            Some(now) if std::ptr::eq(&**now, planned) || fits(now) => Ok(()),
            _ => Err(overtaken(planned, "was altered")),
        }
    }

    /// Fails unless a plan that has this definition of a table knows all the partitions that `view`
    /// sees. A partition may be added while its parent is in use, and rows moved into it.
    ///
    /// Since it reads their count through the view, a SERIALIZABLE commit checks that again.
    pub async fn check_partitions(&self, view: &View, table: &Table) -> Result<()> {
        let row = view.get(&stored::attachments_key(self.cache.database, table.id)).await?;
        if row.map(|row| stored::decode_note::<u32>(&row)).transpose()? > Some(table.attachments) {
            // The schema version may not have risen yet.
            self.cache.expire();
            return Err(overtaken(table, "got a partition"));
        }
        Ok(())
    }
}
