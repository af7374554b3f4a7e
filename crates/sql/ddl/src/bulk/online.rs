//! Builds an index while every node goes on using the table. See README.md.

use std::rc::Rc;
use std::time::Duration;

use tidepool_base::{Key, KeyRange, TreeId, planted};
use tidepool_catalog::{CatalogSession, Errand, Index, ObjectId, Table};
use tidepool_query::{IndexProgress, ast};
use tidepool_txn::{EngineError, TableLockMode, Transaction};
use tidepool_types::{Result, SqlState, bail};
use tokio::time::{sleep, timeout};

use crate::context::{Ddl, Found};

/// Up to this many rows, a build behind a closed table lock is over in a few milliseconds.
const LARGE_ROWS: usize = 10_000;
const MOST_ATTEMPTS: u32 = 20;
/// How long a step first waits for the table's users, and how long it leaves them be after that.
const LEAST_PATIENCE: Duration = Duration::from_millis(25);
const PAUSE: Duration = Duration::from_millis(200);

impl Ddl<'_> {
    /// Looks without entering the table lock: the answer only chooses a method.
    pub async fn is_large(&self, id: ObjectId) -> Result<bool> {
        let Some(tree) = self.catalog().table(id).map(|table| table.tree) else { return Ok(false) };
        let errand = Errand::begin(self.transaction.engine())?;
        let (snapshot, mut rest, mut count) =
            (errand.snapshot().await?, Some(KeyRange::default()), 0);
        while count <= LARGE_ROWS
            && let Ok(Some(rows)) = errand.scan(tree, &mut rest, snapshot, LARGE_ROWS).await
        {
            count += rows.len();
        }
        Ok(count > LARGE_ROWS)
    }

    /// Waits until all who are using the table now have ended, and keeps no one out for long.
    pub async fn outwait_users(&mut self, id: ObjectId) -> Result<()> {
        self.host.show_progress(IndexProgress::start(id, ObjectId::default(), false).waiting());
        self.transaction.wait_for(self.close_gently(id)).await?.map(drop)
    }

    /// The client's own transaction holds nothing meanwhile, so no step can wait for it. Its session
    /// may hold advisory locks, though, so each step accompanies it.
    pub async fn create_index_online(
        &mut self,
        id: ObjectId,
        statement: &ast::IndexStmt,
    ) -> Result<()> {
        self.host.show_progress(IndexProgress::start(id, ObjectId::default(), true).waiting());
        let announced =
            self.step(Some(id), async |ddl| ddl.announce_index(statement).await).await?;
        let Some((table, index)) = announced else { return Ok(()) };
        let owner = self.session.cache().current().await?.table(table).map(|it| it.access.owner);
        let completing = async |ddl: &mut Self| ddl.complete_index(table, index).await;
        // A failure leaves an invalid index, as in PostgreSQL.
        self.acting_as(owner.unwrap_or(self.role), tidepool_query::Acting::Restricted, completing)
            .await
    }

    async fn complete_index(&mut self, table: ObjectId, index: ObjectId) -> Result<()> {
        let shown = IndexProgress::start(table, index, true);
        let mut progress = Progress { trees: Default::default(), next: Some(Key::new()), shown };
        while progress.next.is_some() {
            progress = self
                .step(None, async |ddl| ddl.index_some_rows(table, index, &progress).await)
                .await?;
        }
        self.host.show_progress(progress.shown.waiting());
        self.step(Some(table), async |ddl| ddl.make_index_ready(table, index).await).await
    }

    /// Runs `work` in a transaction of its own, again if that was lost to a deadlock or recovery.
    /// The table lock of the table `closed` is closed for it first.
    async fn step<T>(
        &mut self,
        closed: Option<ObjectId>,
        work: impl AsyncFn(&mut Ddl<'_>) -> Result<T>,
    ) -> Result<T> {
        let mut attempts = 0;
        loop {
            let transaction = match closed {
                Some(table) => self.transaction.wait_for(self.close_gently(table)).await??,
                None => self.transaction.begin_separate()?,
            };
            transaction.accompany(&self.transaction).await?;
            let session = CatalogSession::new(Rc::clone(self.session.cache()));
            session.current().await?;
            let mut step = Ddl { transaction, session, ..Ddl::new(self.host) };
            let outcome = match work(&mut step).await {
                Ok(result) => step.session.commit(&step.transaction).await.map(|()| result),
                Err(error) => Err(error),
            };
            step.transaction.rollback();
            self.notices.append(&mut step.notices);
            attempts += 1;
            let is_transient = |state| {
                [SqlState::SERIALIZATION_FAILURE, SqlState::DEADLOCK_DETECTED].contains(&state)
            };
            match outcome {
                Err(error) if is_transient(error.state) && attempts < MOST_ATTEMPTS => {}
                outcome => return outcome,
            }
        }
    }

    /// A new transaction that has closed the table's table lock. No one can enter while it waits for
    /// those inside, so it keeps giving up rather than stop the table for the sake of one long
    /// transaction. Its patience goes 1, 2, 1, 4, 1, 2, 1, 8 and so on, which outlasts any in the
    /// end.
    async fn close_gently(&self, table: ObjectId) -> Result<Transaction> {
        for attempt in 1_u32.. {
            let patience = LEAST_PATIENCE * (1 << attempt.trailing_zeros());
            // Giving up ends a deadlock through those whom the closing keeps out. It does not end
            // one through the session's advisory locks. Only that comes and goes with the company.
            let mut is_lasting_deadlock = true;
            for is_accompanied in [true, false, true] {
                let is_deadlock = match self.try_closing(table, patience, is_accompanied).await? {
                    Closing::Done(transaction) => return Ok(transaction),
                    Closing::Deadlocked => true,
                    Closing::GivenUp => false,
                };
                sleep(PAUSE).await;
                if is_deadlock != is_accompanied {
                    is_lasting_deadlock = false;
                    break;
                }
            }
            if is_lasting_deadlock {
                return Err(EngineError::Deadlock.into());
            }
        }
        unreachable!("that takes decades")
    }

    async fn try_closing(
        &self,
        table: ObjectId,
        patience: Duration,
        is_accompanied: bool,
    ) -> Result<Closing> {
        let transaction =
            Transaction::begin(self.transaction.engine().clone(), Default::default())?;
        let closing = async {
            if is_accompanied && !planted!(sql_index_build_hides_deadlock) {
                transaction.accompany(&self.transaction).await?;
            }
            transaction.hold_table_lock(table.table_lock(), TableLockMode::Exclusive, true).await
        };
        let outcome = timeout(patience, closing).await;
        match outcome {
            Ok(Ok(_)) => Ok(Closing::Done(transaction)),
            Ok(Err(EngineError::Deadlock)) => Ok(Closing::Deadlocked),
            Ok(Err(EngineError::Recovery)) | Err(_) => Ok(Closing::GivenUp),
            Ok(Err(error)) => Err(error.into()),
        }
    }

    /// DROP INDEX CONCURRENTLY.
    pub async fn drop_index_online(&mut self, statement: &ast::DropStmt) -> Result<()> {
        let name = statement.objects.first().and_then(|name| name.node.as_ref());
        let found = name.and_then(|name| self.find(statement.remove_type(), name).ok());
        // No one else uses a temporary table, and a step of its own would not see it.
        let is_shared =
            |found: &Found| self.object(found.holder).is_ok_and(|it| !it.is_temporary());
        match found.filter(is_shared).filter(|&found| self.require_owner(found).is_ok()) {
            Some(found) => {
                let is_partitioned =
                    self.catalog().table(found.holder).is_some_and(|it| it.partitioning.is_some());
                crate::syntax::refuse(is_partitioned, "CONCURRENTLY on a partitioned table")?;
                self.step(Some(found.holder), async |ddl| ddl.drop_objects(statement).await).await
            }
            None => self.drop_objects(statement).await,
        }
    }

    /// Once this has committed, every writer maintains the index.
    async fn announce_index(
        &mut self,
        statement: &ast::IndexStmt,
    ) -> Result<Option<(ObjectId, ObjectId)>> {
        let Some((id, mut index)) = self.describe_index(statement, false).await? else {
            return Ok(None);
        };
        let mut table = Table::clone(&*self.table(id)?);
        // The name may have come to mean another table while it waited.
        crate::syntax::refuse(table.partitioning.is_some(), "CONCURRENTLY on a partitioned table")?;
        self.christen_index(&table, &mut index).await?;
        let announced = (id, index.id);
        table.indexes.push(index);
        self.session.put(table);
        Ok(Some(announced))
    }

    async fn make_index_ready(&mut self, id: ObjectId, index: ObjectId) -> Result<()> {
        let mut table = Table::clone(&*self.close_table(id).await?);
        let position = position_in(&table, index)?;
        table.indexes[position].ready = true;
        table.rebuilds += 1;
        self.session.put(table);
        Ok(())
    }

    /// Writes the entries of the next stretch of rows.
    async fn index_some_rows(
        &mut self,
        id: ObjectId,
        index: ObjectId,
        progress: &Progress,
    ) -> Result<Progress> {
        self.rely_on(&[id]).await?;
        let mut table = Table::clone(&*self.table(id)?);
        let index: Index = table.indexes.swap_remove(position_in(&table, index)?);
        let trees = (table.tree, index.tree);
        table.indexes = vec![index];
        // A TRUNCATE, load or rewrite has come in between, so the position means nothing.
        let start = progress.next.clone().filter(|_| progress.trees == trees);
        let (layout, mut shown) = (self.layout_of(&table)?, progress.shown);
        let start = start.unwrap_or_default();
        let next = match table.indexes[0].reverse_tree {
            Some(_) => self.list_stretch(&layout, start, &mut shown).await?,
            None => self.index_stretch(&layout, start, &mut shown).await?,
        };
        // Errands have done the writing, so no commit will notice if the table lock is gone.
        self.transaction.vouch()?;
        Ok(Progress { trees, next, shown })
    }
}

enum Closing {
    Done(Transaction),
    Deadlocked,
    GivenUp,
}

struct Progress {
    /// Of the table and the index.
    trees: (TreeId, TreeId),
    /// The first key that is still to be read, if any is.
    next: Option<Key>,
    shown: IndexProgress,
}

fn position_in(table: &Table, index: ObjectId) -> Result<usize> {
    match table.indexes.iter().position(|each| each.id == index) {
        Some(position) => Ok(position),
        None => bail!(UNDEFINED_OBJECT, "the index was dropped while it was being built"),
    }
}
