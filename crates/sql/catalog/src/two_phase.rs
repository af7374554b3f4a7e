//! The catalog's part in preparing a transaction, and in finishing one.
//!
//! DDL is staged as for a commit, so the new definitions are among the prepared writes. The table locks that it has
//! closed stay so, and open with the commit of those writes, which thus raises every node's schema version.

use tidepool_base::{Change, Row};
use tidepool_txn::prepared::Label;
use tidepool_txn::{Decision, EngineError, Isolation, Prepared, Transaction};
use tidepool_types::{Result, SqlError, bail};

use crate::{CatalogSession, Object, ObjectId, garbage, table_locks};

impl CatalogSession {
    /// After an error, the caller rolls back.
    pub async fn prepare(
        &self,
        transaction: &Transaction,
        name: &str,
        owner: ObjectId,
        prepared_at: i64,
    ) -> Result<()> {
        self.refuse_what_cannot_be_prepared(transaction)?;
        // It could not be finished without its database.
        transaction.enter(self.cache.database.writers_lock()).await?;
        if self.current().await?.database(self.cache.database).is_none() {
            bail!(INVALID_CATALOG_NAME, "the current database has been dropped");
        }
        let transaction_number = self.id.get();
        self.finish_statements(transaction).await?;
        let (seen, draft) = (self.last_seen(), self.draft.take());
        let label = Label {
            transaction_number,
            prepared_at,
            owner: owner.0,
            database: self.cache.database.0,
            new_trees: draft.new_trees.clone(),
        };
        let preparing = async {
            if !draft.is_empty() {
                self.stage(transaction, &draft, &seen).await?;
            }
            if !transaction.prepare(name, label, table_locks::FOR_WEIGHING).await? {
                bail!(DUPLICATE_OBJECT, "transaction identifier \"{name}\" is already in use");
            }
            Ok(())
        };
        let outcome: Result<()> = preparing.await;
        if outcome
            .as_ref()
            .is_err_and(|it| !matches!(it.engine, Some(EngineError::OutcomeUnknown(_))))
        {
            transaction.rollback();
            self.abandon(draft);
        }
        outcome
    }

    fn refuse_what_cannot_be_prepared(&self, transaction: &Transaction) -> Result<()> {
        let is_used = |object: &Object| {
            transaction.has_entered(object.id().table_lock())
                || object.trees().into_iter().any(|tree| transaction.has_touched(tree))
        };
        let (seen, before) = (self.last_seen(), self.cache.last_seen());
        let before = self.temporary.borrow_mut().lay_over(before, false);
        let draft = self.draft.borrow();
        let changes = draft.net_changes();
        let mut temporary = seen.temporary_objects().chain(before.temporary_objects());
        if temporary.any(|object| is_used(object) || changes.contains_key(&object.id())) {
            bail!(
                FEATURE_NOT_SUPPORTED,
                "cannot PREPARE a transaction that has operated on temporary objects"
            );
        }
        if draft.has_exported_snapshot {
            bail!(
                FEATURE_NOT_SUPPORTED,
                "cannot PREPARE a transaction that has exported snapshots"
            );
        }
        // Its reads are validated at its commit's timestamp, and by then it may no longer fail.
        if transaction.isolation() == Isolation::Serializable
            && (transaction.written_bytes() > 0 || !draft.is_empty())
        {
            return Err(SqlError::unsupported(
                "preparing a SERIALIZABLE transaction that has written",
            ));
        }
        Ok(())
    }

    /// See [`Transaction::finish_prepared`]. The trees that this leaves unnamed go to the garbage collector.
    pub async fn finish_prepared(
        &self,
        transaction: &Transaction,
        mut prepared: Prepared,
        commits: bool,
    ) -> Result<()> {
        let listing = |&tree| (garbage::entry(tree), Change::Put(Row::new()));
        let decision = match commits {
            true => Decision::Commit(self.restate_shared_increments(&mut prepared).await?),
            false => Decision::Rollback(prepared.label().new_trees.iter().map(listing).collect()),
        };
        transaction.finish_prepared(prepared, decision).await?;
        self.clean_up_after(transaction);
        Ok(())
    }
}
