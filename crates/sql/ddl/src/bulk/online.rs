//! Builds, rebuilds or drops an index while every node goes on using the table. See README.md.
//!
//! The client's own transaction holds only the table's builders' lock, so no step can wait for it.

use std::rc::Rc;

use tidepool_base::{Key, TreeId, planted};
use tidepool_catalog::{CatalogSession, Excluded, Index, ObjectId, Table, Upkeep};
use tidepool_query::{Acting, IndexProgress, ast};
use tidepool_txn::{TableLock, TableLockMode};
use tidepool_types::{Result, SqlState, bail};

use crate::context::{Ddl, Found};
use crate::drop::Part;
use crate::syntax::refuse;

const MOST_ATTEMPTS: u32 = 20;

impl Ddl<'_> {
    /// A failure leaves an invalid index, as in PostgreSQL.
    pub async fn create_index_online(
        &mut self,
        id: ObjectId,
        statement: &ast::IndexStmt,
    ) -> Result<()> {
        self.become_builder(id).await?;
        // So that a timeout behind a long transaction leaves nothing behind.
        self.outwait(id.writers_lock()).await?;
        let announcing = async |ddl: &mut Ddl<'_>| {
            let Some((found, index)) = ddl.describe_index(statement).await? else {
                return Ok(None);
            };
            refuse(found != id, "CONCURRENTLY on a table whose name passes to another meanwhile")?;
            ddl.announce_index(id, index).await.map(Some)
        };
        let Some(index) = self.step(announcing).await? else { return Ok(()) };
        self.fill_beside_writers(id, index).await?;
        self.change_index(id, index, |table, at| {
            (table.indexes[at].ready, table.rebuilds) = (true, table.rebuilds + 1);
            Ok(())
        })
        .await
    }

    /// REINDEX CONCURRENTLY. Each index gets a twin, takes that one's trees, and has it dropped with its own.
    pub async fn reindex_online(&mut self, found: Found) -> Result<()> {
        self.become_builder(found.holder).await?;
        let catalog = self.session.current().await?;
        let (table, is_whole) = (self.table(found.holder)?, found.id == found.holder);
        for partition in catalog.partitions_of(table.id) {
            if let Some(id) =
                if is_whole { Some(partition.id) } else { partition.heir_of(found.id) }
            {
                Box::pin(self.reindex_online(Found { id, holder: partition.id })).await?;
            }
        }
        // As in PostgreSQL, an invalid index is rebuilt only by name.
        let is_wanted = |index: &&Index| index.id == found.id || is_whole && index.ready;
        for index in table.indexes.iter().filter(is_wanted).filter(|_| table.partitioning.is_none())
        {
            // Their writers lock keys in the index's own tree, which must be the same for all.
            let has_shared_locks =
                table.exclusion(index.id).is_some() || index.deferrable.is_some();
            if has_shared_locks || index.ignores_a_class() {
                self.session.outwait_long_users(&self.transaction, table.id).await?;
                let found = Found { id: index.id, holder: table.id };
                self.step(async |ddl| {
                    ddl.close(table.id).await?;
                    ddl.rebuild_indexes(found).await
                })
                .await?;
            } else {
                self.replace_by_twin(table.id, index.id).await?;
            }
        }
        Ok(())
    }

    async fn replace_by_twin(&mut self, id: ObjectId, original: ObjectId) -> Result<()> {
        let announcing = async |ddl: &mut Ddl<'_>| {
            ddl.lock_table(id, Excluded::OtherDdl).await?;
            let trim = |it: &mut Table| {
                (it.checks, it.triggers) = Default::default();
                it.indexes.retain(|index| index.id == original);
                it.columns.iter_mut().for_each(|column| column.default = None);
            };
            let table = ddl.model(id, trim).await?;
            let model = table.indexes[position_in(&table, original)?].clone();
            ddl.is_rearranging = true;
            let named = Table { name: model.name.clone(), ..Table::clone(&table) };
            let name = ddl.invent_name(&named, "", "ccnew").await?;
            ddl.announce_index(id, Index { name, is_constraint: false, comment: None, ..model })
                .await
        };
        let twin = self.step(announcing).await?;
        self.fill_beside_writers(id, twin).await?;
        self.change_index(id, twin, |table, at| {
            let original_at = position_in(table, original)?;
            let [new, old] =
                table.indexes.get_disjoint_mut([at, original_at]).expect("they differ");
            std::mem::swap(&mut new.tree, &mut old.tree);
            std::mem::swap(&mut new.reverse_tree, &mut old.reverse_tree);
            std::mem::swap(&mut new.upkeep, &mut old.upkeep);
            (old.ready, table.rebuilds) = (true, table.rebuilds + 1);
            table.trust_index(original);
            Ok(())
        })
        .await?;
        self.retire_index(id, twin).await
    }

    /// DROP INDEX CONCURRENTLY.
    pub async fn drop_index_online(&mut self, statement: &ast::DropStmt) -> Result<()> {
        let is_plain =
            statement.objects.len() == 1 && !crate::syntax::cascades(statement.behavior());
        let name =
            statement.objects.first().and_then(|name| name.node.as_ref()).filter(|_| is_plain);
        let found = name.and_then(|name| self.find(statement.remove_type(), name).ok());
        // No one else uses a temporary table, and a step of its own would not see it.
        let is_shared =
            |found: &Found| self.object(found.holder).is_ok_and(|it| !it.is_temporary());
        let Some(Found { id: index, holder }) =
            found.filter(is_shared).filter(|&found| self.require_dropper(found).is_ok())
        else {
            return self.drop_objects(statement).await;
        };
        refuse(self.table(holder)?.partitioning.is_some(), "CONCURRENTLY on a partitioned table")?;
        self.become_builder(holder).await?;
        self.outwait(holder.table_lock()).await?;
        let hiding = async |ddl: &mut Ddl<'_>| {
            let mut table = Table::clone(&*ddl.lock_table(holder, Excluded::OtherDdl).await?);
            let is_free = table.index(index).is_some_and(|it| !it.is_constraint)
                && table.origin_of(index).is_none()
                && ddl.dependencies().dependents(Part::Member(holder, index))?.is_empty()
                && ddl.needs_of_others(&[Part::Member(holder, index)]).await?.is_empty();
            if !is_free {
                // That says why not.
                ddl.excluded = Excluded::OtherDdl;
                return ddl.drop_objects(statement).await.map(|()| false);
            }
            let at = position_in(&table, index)?;
            table.indexes[at].ready = false;
            ddl.session.put(table);
            Ok(true)
        };
        if self.step(hiding).await? { self.retire_index(holder, index).await } else { Ok(()) }
    }

    async fn become_builder(&mut self, table: ObjectId) -> Result<()> {
        self.host.show_progress(IndexProgress::start(table, ObjectId::default(), true).waiting());
        self.transaction
            .hold_table_lock(table.builders_lock(), TableLockMode::Exclusive, true)
            .await?;
        Ok(())
    }

    async fn announce_index(&mut self, id: ObjectId, mut index: Index) -> Result<ObjectId> {
        let mut table = Table::clone(&*self.table(id)?);
        self.christen_index(&table, &mut index).await?;
        let announced = index.id;
        table.indexes.push(Index { ready: false, upkeep: Upkeep::DeleteOnly, ..index });
        self.session.put(table);
        Ok(announced)
    }

    /// For an index that has just been announced.
    async fn fill_beside_writers(&mut self, table: ObjectId, index: ObjectId) -> Result<()> {
        self.outwait(table.writers_lock()).await?;
        self.change_index(table, index, |table, at| {
            table.indexes[at].upkeep = Upkeep::Full;
            Ok(())
        })
        .await?;
        self.outwait(table.writers_lock()).await?;
        let found = self.session.cache().current().await?.table(table).cloned();
        if let Some(found) = &found {
            self.audit_indexes(found, &[index]).await?;
        }
        let owner = found.map(|it| it.access.owner);
        let filling = async |ddl: &mut Self| {
            let shown = IndexProgress::start(table, index, true);
            let mut progress =
                Progress { trees: Default::default(), next: Some(Key::new()), shown };
            while progress.next.is_some() {
                progress = ddl
                    .step(async |ddl| ddl.index_some_rows(table, index, &progress).await)
                    .await?;
            }
            ddl.host.show_progress(progress.shown.waiting());
            Ok(())
        };
        self.acting_as(owner.unwrap_or(self.role), Acting::Restricted, filling).await
    }

    /// Drops an index that is no longer ready.
    async fn retire_index(&mut self, id: ObjectId, index: ObjectId) -> Result<()> {
        // A query through a parent may have planned for it, and have yet to enter the partition.
        for parent in self.session.current().await?.ancestors_of(id) {
            self.outwait(parent.id.table_lock()).await?;
        }
        let (users, writers) = (id.table_lock(), id.writers_lock());
        for (lock, upkeep) in
            [(users, Some(Upkeep::DeleteOnly)), (writers, Some(Upkeep::Nothing)), (writers, None)]
        {
            self.outwait(lock).await?;
            self.change_index(id, index, |table, at| {
                if table.indexes[at].ready {
                    bail!(
                        OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "the index was rebuilt while it was being dropped"
                    );
                }
                match upkeep {
                    Some(upkeep) => table.indexes[at].upkeep = upkeep,
                    None => _ = table.indexes.remove(at),
                }
                Ok(())
            })
            .await?;
        }
        Ok(())
    }

    /// Afterwards no one inside the lock has a definition from before the last step.
    async fn outwait(&self, lock: TableLock) -> Result<()> {
        if planted!(sql_index_build_outwaits_no_one) {
            return Ok(());
        }
        self.session.outwait(&self.transaction, lock).await
    }

    /// A step that changes a table's definition, given the position of an index, while others use it.
    async fn change_index(
        &mut self,
        id: ObjectId,
        index: ObjectId,
        change: impl Fn(&mut Table, usize) -> Result<()>,
    ) -> Result<()> {
        self.step(async |ddl| {
            let mut table = Table::clone(&*ddl.lock_table(id, Excluded::OtherDdl).await?);
            let position = position_in(&table, index)?;
            change(&mut table, position)?;
            ddl.session.put(table);
            Ok(())
        })
        .await
    }

    /// Runs `work` in a transaction of its own, again if that was lost to a deadlock or recovery. The
    /// client's session may hold advisory locks, so the step accompanies its transaction.
    pub async fn step<T>(&mut self, work: impl AsyncFn(&mut Ddl<'_>) -> Result<T>) -> Result<T> {
        let mut attempts = 0;
        loop {
            let transaction = self.transaction.begin_separate()?;
            transaction.accompany(&self.transaction).await?;
            let session = CatalogSession::new(Rc::clone(self.session.cache()));
            session.current().await?;
            let mut step =
                Ddl { transaction, session, excluded: self.excluded, ..Ddl::new(self.host) };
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
        self.transaction.vouch_despite_lapse().await?;
        Ok(Progress { trees, next, shown })
    }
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
