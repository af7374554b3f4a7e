//! `pg_stats`: what the planner's samples show.

use std::sync::Arc;

use tidepool_catalog::{Privileges, Statistics, Table};
use tidepool_types::{Result, Value};

use crate::{Host, Reach, RelationUse};

/// As in PostgreSQL, a role sees only the columns that it may read, of tables whose policies hide nothing from it.
pub async fn rows(host: &mut dyn Host) -> Result<Vec<Vec<Value>>> {
    let (viewer, mut rows, mut uses) = (host.environment().viewer, Vec::new(), Vec::new());
    let (catalog, cache) = (&viewer.catalog, host.catalog_session().cache());
    for table in catalog.tables().filter(|it| !catalog.applies_policies(viewer.role, it)) {
        tidepool_types::check_interrupt()?;
        let may_read_all = catalog.require(viewer.role, table.id, Privileges::SELECT).is_ok();
        let may_read =
            |at| may_read_all || catalog.may_use_column(viewer.role, table, at, Privileges::SELECT);
        let columns = Vec::from_iter(table.live_columns().filter(|it| may_read(it.0)));
        if columns.is_empty() {
            continue;
        }
        let mut samples = Vec::<Arc<Statistics>>::new();
        for each in catalog.descendants_of(table.id).into_iter().chain([table]) {
            if each.partitioning.is_none() {
                match cache.required_statistics(each).await {
                    Err(error) if error.engine == Some(tidepool_txn::EngineError::TreeDropped) => {}
                    sample => samples.push(sample?),
                }
            }
        }
        let is_parent = table.partitioning.is_some();
        let sample =
            if is_parent { Some(cache.combined_statistics(samples)) } else { samples.pop() };
        let Some(sample) = sample.filter(|it| it.has_rows()) else { continue };
        let shown = Some(columns.iter().map(|it| it.0).collect());
        uses.push(RelationUse {
            relation: table.id,
            privilege: Privileges::SELECT,
            columns: shown,
        });
        for (position, column) in columns {
            let names = [catalog.name_of(table.schema), &table.name, &column.name].map(Value::from);
            rows.push(
                names
                    .into_iter()
                    .chain([is_parent.into()])
                    .chain(figures(&sample, table, position, host))
                    .collect(),
            );
        }
    }
    host.audit(Reach::Statistics, &uses).await?;
    Ok(rows)
}

/// The columns from `null_frac` on.
fn figures(sample: &Statistics, table: &Table, position: u16, host: &dyn Host) -> [Value; 10] {
    let spread = sample.distribution(table, &[position]);
    // An array of arrays can't be written.
    let is_listable = table.column(position).data_type.element().is_none();
    let listed =
        |values: Vec<Value>| (is_listable && !values.is_empty()).then(|| Value::array(values));
    let shown = |values| listed(values).map(|it| it.to_text(host.context()));
    // A negative number is a share of the rows, for a count that will grow with the table.
    let share = spread.distinct / sample.rows;
    let distinct = if share > 0.1 { -share.min(1.0) } else { spread.distinct.round() };
    let mut figures: [Value; 10] = Default::default();
    figures[0] = (spread.null_share as f32).into();
    figures[2] = (distinct as f32).into();
    figures[3] = shown(spread.common.iter().map(|it| it.0.clone()).collect()).into();
    figures[4] = listed(spread.common.iter().map(|it| (it.1 as f32).into()).collect()).into();
    figures[5] = shown(spread.bounds.clone()).into();
    figures
}
