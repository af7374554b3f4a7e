//! Checks a foreign key for many rows at once.

use std::collections::BTreeSet;
use std::sync::Arc;

use tidepool_base::TreeId;
use tidepool_catalog::{ForeignKey, Privileges, Table};
use tidepool_query::{Execution, Plan, Spool};
use tidepool_txn::{RowKey, View};
use tidepool_types::{Result, SqlError, Value, quote_identifier};

use super::TableRows;
use crate::context::Ddl;

const BATCH_KEYS: usize = 4096;

/// The parent rows that some child rows need.
pub struct Parents {
    child: Table,
    key: ForeignKey,
    parent: Arc<Table>,
    /// The references that have been noted. Which rows they need may depend on the catalog.
    noted: BTreeSet<Vec<Value>>,
}

impl Parents {
    pub fn new(child: &Table, key: &ForeignKey, parent: Arc<Table>) -> Parents {
        Parents { child: child.clone(), key: key.clone(), parent, noted: BTreeSet::new() }
    }

    pub fn note(&mut self, row: &[Value]) -> Result<()> {
        self.noted.extend(self.key.reference_in(&self.child, row)?);
        Ok(())
    }

    pub fn is_full(&self) -> bool {
        self.noted.len() >= BATCH_KEYS
    }

    /// Checks the parents of all `rows`: as `view` sees them, or else behind their closed table lock.
    pub async fn read_all(
        mut self,
        ddl: &Ddl<'_>,
        mut rows: TableRows,
        view: Option<&View>,
    ) -> Result<()> {
        while let Some(values) = rows.next_combination(&self.key.columns).await? {
            self.note(values)?;
            if self.is_full() {
                self.read(ddl, view).await?;
            }
        }
        self.read(ddl, view).await
    }

    /// [`Self::lock`] for the parents of all `rows`.
    pub async fn lock_all(mut self, ddl: &Ddl<'_>, mut rows: TableRows) -> Result<()> {
        while let Some((_, values)) = rows.next().await? {
            self.note(values)?;
            if self.is_full() {
                self.lock(ddl).await?;
            }
        }
        self.lock(ddl).await
    }

    /// Checks the parents of all `rows`, and locks them unless their table `is_closed` to writers.
    pub async fn check_spooled(
        mut self,
        ddl: &Ddl<'_>,
        rows: &mut Spool,
        is_closed: bool,
    ) -> Result<()> {
        for number in 0..rows.count() {
            ddl.transaction.breathe().await?;
            self.note(rows.row(number).await?.expect("it was counted"))?;
            if self.is_full() || number + 1 == rows.count() {
                if is_closed { self.read(ddl, None).await? } else { self.lock(ddl).await? }
            }
        }
        Ok(())
    }

    /// Fails if any of `rows` has its parent in one of `trees`, which are about to leave the table. A
    /// key that is NOT VALID may have had orphans all along, and those don't count.
    pub async fn refuse_any_in(
        mut self,
        ddl: &Ddl<'_>,
        mut rows: TableRows,
        trees: &[TreeId],
    ) -> Result<()> {
        let mut has_more = true;
        while has_more {
            has_more =
                rows.next().await?.map(|(_, values)| self.note(values)).transpose()?.is_some();
            if has_more && !self.is_full() {
                continue;
            }
            let (keys, values) = self.take_needed(ddl);
            let (keys, values): (Vec<_>, Vec<_>) =
                keys.into_iter().zip(values).filter(|it| trees.contains(&it.0.tree)).unzip();
            let found = ddl.transaction.latest_view().get_all(&keys).await?;
            if let Some(needed) = found.iter().position(Option::is_some) {
                return Err(self.violation(ddl, &values[needed]));
            }
        }
        Ok(())
    }

    /// The rows, with the values that ask for each.
    fn take_needed(&mut self, ddl: &Ddl<'_>) -> (Vec<RowKey>, Vec<Vec<Value>>) {
        let (catalog, noted) = (ddl.catalog(), std::mem::take(&mut self.noted));
        noted
            .into_iter()
            .map(|values| (self.key.parent_row(&catalog, &self.parent, &values), values))
            .unzip()
    }

    /// The same, once it has entered the partitions that hold them.
    pub async fn enter_needed(&mut self, ddl: &Ddl<'_>) -> Result<(Vec<RowKey>, Vec<Vec<Value>>)> {
        let most_holders = if self.parent.partitioning.is_some() { usize::MAX } else { 1 };
        for reference in self.noted.iter().take(most_holders) {
            self.key.enter_holder(&ddl.session, &ddl.transaction, &self.parent, reference).await?;
        }
        Ok(self.take_needed(ddl))
    }

    async fn read(&mut self, ddl: &Ddl<'_>, view: Option<&View>) -> Result<()> {
        let view = view.cloned().unwrap_or_else(|| ddl.transaction.latest_view());
        let (rows, values) = self.take_needed(ddl);
        match view.get_all(&rows).await?.iter().position(Option::is_none) {
            Some(missing) => Err(self.violation(ddl, &values[missing])),
            None => Ok(()),
        }
    }

    /// Checks that they exist, and keeps them from being deleted.
    pub async fn lock(&mut self, ddl: &Ddl<'_>) -> Result<()> {
        let (rows, values) = self.enter_needed(ddl).await?;
        let catalog = ddl.catalog();
        let holders = values.iter().map(|values| self.key.holder(&catalog, &self.parent, values).0);
        let entries = rows.iter().zip(holders).filter(|(entry, table)| entry.tree != table.tree);
        let lost =
            tidepool_catalog::lock_parent_rows(&ddl.transaction, &Vec::from_iter(entries)).await?;
        let view = ddl.transaction.view();
        view.require_ahead(&rows).await?;
        for (row, values) in rows.iter().zip(&values) {
            let is_there = view.require(row).await?
                || self
                    .key
                    .require_past_new_index(&ddl.transaction, &catalog, &self.parent, values)
                    .await?;
            if lost.contains(row) || !is_there {
                return Err(self.violation(ddl, values));
            }
        }
        Ok(())
    }

    fn violation(&self, ddl: &Ddl<'_>, values: &[Value]) -> SqlError {
        let error =
            self.key.missing_parent(&ddl.catalog(), &self.child, values, ddl.host.context());
        ddl.session.discreetly(self.child.id, error)
    }
}

impl Ddl<'_> {
    /// As in PostgreSQL, a key that an owner validates finds no parent that FORCE ROW LEVEL SECURITY hides from it.
    pub async fn require_visible_parents(&mut self, child: &Table, key: &ForeignKey) -> Result<()> {
        let (catalog, parent) = (self.catalog(), self.table(key.parent)?);
        let may_read = |id| catalog.require(self.role, id, Privileges::SELECT).is_ok();
        if !(catalog.applies_policies(self.role, &parent)
            && catalog.acts_as(self.role, parent.access.owner)
            && may_read(parent.id)
            && may_read(child.id))
            || self.rows_of(child).next().await?.is_none()
        {
            return Ok(());
        }
        let [children, parents] = [child, &parent].map(|table| {
            let name = [catalog.name_of(table.schema), &table.name].map(quote_identifier).join(".");
            if table.partitioning.is_some() { name } else { format!("ONLY {name}") }
        });
        let [reference, referenced] =
            [("c", child, &key.columns), ("p", &parent, &key.parent_columns)].map(
                |(alias, table, columns)| {
                    let name =
                        |&at: &u16| format!("{alias}.{}", quote_identifier(&table.column(at).name));
                    Vec::from_iter(columns.iter().map(name)).join(", ")
                },
            );
        let orphans = tidepool_query::parse(&format!(
            "SELECT {reference} FROM {children} c WHERE ({reference}) IS NOT NULL
             AND NOT EXISTS (SELECT FROM {parents} p WHERE ({referenced}) = ({reference}))"
        ))?;
        let plan = self.enter_plan(|it| Plan::new(&orphans[0].node, it, &[], None)).await?;
        let mut orphans = Execution::new(plan, []).with_view(self.transaction.latest_view());
        match orphans.next(self.host).await? {
            Some(values) => Err(Parents::new(child, key, parent).violation(self, values)),
            None => Ok(()),
        }
    }
}
