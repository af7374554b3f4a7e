//! Gives an earlier release's rows this release's generated values and partitions. See `bind/doubtful.rs`.

use std::sync::Arc;

use tidepool_catalog::{ReferentialAction, Table};
use tidepool_txn::{LockMode, RowKey};
use tidepool_types::{Result, Value};

use super::{TableLayout, TableWriter, evaluate_for};
use crate::bind::Binder;
use crate::expr::Expr;
use crate::{Environment, Host};

/// Updates rows as a statement would, but that no trigger fires, and nothing else about them changes.
pub struct Recomputer(TableWriter);

impl Recomputer {
    pub fn is_needed(environment: &Environment, table: &Table) -> Result<bool> {
        Binder::new(environment, &[], None).has_doubtful_rows(table)
    }

    /// For a table that is no partition.
    pub fn new(environment: &Environment, table: &Arc<Table>) -> Result<Recomputer> {
        let mut binder = Binder::new(environment, &[], None);
        let layout = binder.layout(table)?;
        let writer = TableWriter::new(Arc::new(reduced(&binder, layout)?));
        Ok(Recomputer(writer.setting(table.live_columns().map(|it| it.0))))
    }

    /// For a row of the table, or of its partition `holder`.
    pub async fn mend(
        &mut self,
        host: &mut dyn Host,
        holder: &Table,
        key: &[u8],
        old: &[Value],
    ) -> Result<()> {
        self.0.aim_at(host, holder.id).await?;
        let layout = self.0.layout.clone();
        let mut is_right = layout.admits(host, old).await?;
        for (position, expr) in &layout.generated {
            is_right &=
                evaluate_for(layout.owner(), expr, old, host).await? == old[usize::from(*position)];
        }
        if !is_right {
            let at = RowKey { tree: holder.tree, key: key.into() };
            let mut newest = Vec::new();
            // A key that refers to its own table may have changed it since it was read.
            if let Some(row) = host.transaction().lock_newest(&at, LockMode::NoKeyUpdate).await?.row
            {
                holder.decode_row(&row, &mut newest)?;
                self.0.update(host, key, &newest, &mut newest.clone()).await?;
            }
        }
        Ok(())
    }

    /// Enforces the foreign keys.
    pub async fn finish(mut self, host: &mut dyn Host) -> Result<()> {
        self.0.finish(host).await
    }
}

fn reduced(binder: &Binder, mut layout: TableLayout) -> Result<TableLayout> {
    let changed = binder.changed_columns(&layout.table)?;
    layout.generated.retain(|(column, _)| changed.contains(column));
    layout.domain_checks.retain(|check| changed.contains(&check.column));
    // What a row breaks already must not stand in its way.
    for (check, expr) in layout.table.checks.iter().zip(&mut layout.checks) {
        if !check.validated || !check.reads.iter().any(|column| changed.contains(column)) {
            *expr = Expr::TRUE;
        }
    }
    // A child may follow its parent, but must lose neither that nor its own row.
    for (_, key) in &mut layout.referenced_by {
        key.on_delete = ReferentialAction::NoAction;
        if key.on_update != ReferentialAction::Cascade {
            key.on_update = ReferentialAction::NoAction;
        }
    }
    let table = Arc::make_mut(&mut layout.table);
    table.triggers.clear();
    table.transitions.clear();
    layout.trigger_conditions.clear();
    for (id, leaf) in std::mem::take(&mut layout.leaves) {
        let leaf = Arc::into_inner(leaf).expect("it has just been bound");
        layout.leaves.insert(id, Arc::new(reduced(binder, leaf)?));
    }
    Ok(layout)
}
