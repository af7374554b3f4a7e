//! Materialized views: tables that remember a query, and that only REFRESH writes to.

use tidepool_catalog::{Excluded, Materialized, ObjectId, Table};
use tidepool_query::{NodeEnum, Plan, ast};
use tidepool_txn::TableLockMode;
use tidepool_types::{Result, bail, sql_error};

use crate::context::{ANY_RELATION, Ddl, Found};
use crate::syntax::{Name, refuse, required};

impl Ddl<'_> {
    /// Returns how many rows it stored, unless it did not run the query.
    pub async fn create_materialized(
        &mut self,
        statement: &ast::CreateTableAsStmt,
    ) -> Result<Option<u64>> {
        let into = required(&statement.into)?;
        refuse(required(&into.rel)?.relpersistence != "p", "an unlogged materialized view")?;
        let too_many = "too many column names were specified";
        let (view, _) = self.describe_view(&statement.query, &into.col_names, too_many).await?;
        refuse(Name::of(&into.rel)?.schema == Some("pg_temp"), "a temporary materialized view")?;
        let Some(id) = self.new_table_into(into, statement.if_not_exists).await? else {
            return Ok(None);
        };
        let mut table = Table::clone(&*self.table(id)?);
        table.columns = view.columns.clone();
        let view = tidepool_catalog::View { id, ..view };
        table.materialized = Some(Materialized { view, is_populated: !into.skip_data });
        self.session.put(table);
        if into.skip_data { Ok(None) } else { self.populate(id).await.map(Some) }
    }

    /// The rows go to new trees, behind the closed table lock. With CONCURRENTLY they are ordinary writes.
    pub async fn refresh(&mut self, statement: &ast::RefreshMatViewStmt) -> Result<()> {
        if statement.concurrent {
            // A build needs the locks that come next, so this waits for it first.
            let name = NodeEnum::RangeVar(required(&statement.relation)?.clone());
            self.keep_builders_out(self.find(ANY_RELATION, &name)?).await?;
        }
        let found = self.close_relation(&statement.relation).await?;
        if statement.concurrent {
            self.keep_builders_out(found).await?;
        }
        let name = &required(&statement.relation)?.relname;
        let mut table = self.catalog().table(found.id).map(|table| Table::clone(table));
        let Some((table, was_populated)) = table.as_mut().and_then(|table| {
            let is_populated = &mut table.materialized.as_mut()?.is_populated;
            let was_populated = std::mem::replace(is_populated, !statement.skip_data);
            Some((table, was_populated))
        }) else {
            bail!(FEATURE_NOT_SUPPORTED, "\"{name}\" is not a materialized view");
        };
        if statement.concurrent {
            check_concurrent(table, was_populated, statement.skip_data)?;
        }
        let view = &required(&table.materialized)?.view;
        let has_widened =
            crate::upgrade::widen(&self.trusted_environment(), view, &mut table.columns);
        if has_widened {
            self.lock_table(found.id, Excluded::Everyone).await?;
            self.retype_indexes(table, |_| true)?;
        }
        if statement.concurrent && !has_widened {
            for tree in table.trees() {
                let mut rows = crate::bulk::TreeRows::new(self, tree);
                while let Some((key, _)) = rows.next().await? {
                    self.transaction.delete(&tidepool_txn::RowKey { tree, key: key.into() })?;
                }
            }
            let _refreshing = self.session.start_refreshing(found.id);
            return self.populate(found.id).await.map(drop);
        }
        self.renew_trees(table)?;
        // An older snapshot would find the new trees empty.
        table.rebuilds += 1;
        self.session.put(table.clone());
        if !statement.skip_data {
            let _refreshing = self.session.start_refreshing(found.id);
            self.populate(found.id).await?;
        }
        Ok(())
    }

    /// A refresh deletes only the entries that it finds, and an online build would then write the old rows' others.
    async fn keep_builders_out(&self, found: Found) -> Result<()> {
        self.require_owner(found)?;
        let lock = found.holder.builders_lock();
        self.transaction.hold_table_lock(lock, TableLockMode::Shared, true).await?;
        self.session.current().await.map(drop)
    }

    async fn populate(&mut self, id: ObjectId) -> Result<u64> {
        let table = self.table(id)?;
        let view = &required(&table.materialized)?.view;
        let filling = async |ddl: &mut Self| {
            let plan = ddl.enter_plan(|it| Plan::of_view(view, table.access.owner, it)).await?;
            // An older release let some queries grow with their tables, and rows are stored by position.
            let mut columns = plan.columns().unwrap_or_default().iter().zip(&table.columns);
            let has_shifted = columns.any(|(given, own)| !given.data_type.same_as(&own.data_type));
            refuse(has_shifted, "refreshing a view whose query now gives other columns")?;
            ddl.store_rows(id, plan, &[]).await
        };
        self.as_owner(&table, filling).await
    }
}

fn check_concurrent(table: &Table, is_populated: bool, skips_data: bool) -> Result<()> {
    if !is_populated {
        bail!(
            FEATURE_NOT_SUPPORTED,
            "CONCURRENTLY cannot be used when the materialized view is not populated"
        );
    } else if skips_data {
        bail!(SYNTAX_ERROR, "CONCURRENTLY and WITH NO DATA options cannot be used together");
    } else if !table
        .indexes
        .iter()
        .any(|it| it.unique && it.predicate.is_none() && it.written_columns(table).is_some())
    {
        let error = sql_error!(
            OBJECT_NOT_IN_PREREQUISITE_STATE,
            "cannot refresh materialized view \"{}\" concurrently",
            table.name
        );
        return Err(error.with_hint("Create a unique index with no WHERE clause on one or more columns of the materialized view."));
    }
    Ok(())
}
