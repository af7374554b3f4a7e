//! Which views `information_schema` calls updatable. The catalog makes the rest of those rows, but only the binder knows this.

use std::collections::BTreeMap;

use tidepool_catalog::{ObjectId, Relation, VirtualTable};
use tidepool_types::{Result, Value};

use crate::Host;
use crate::bind::Binder;

/// The catalog has said NO of every view.
pub async fn mark_views(
    table: &VirtualTable,
    rows: &mut [Vec<Value>],
    host: &dyn Host,
) -> Result<()> {
    let find = |name: &str| table.columns.iter().position(|column| column.name == name);
    let answers: Vec<_> =
        ["is_updatable", "is_insertable_into"].into_iter().filter_map(find).collect();
    let (ObjectId::INFORMATION_SCHEMA, Some(schema), Some(name), [_, ..]) =
        (table.schema, find("table_schema"), find("table_name"), &answers[..])
    else {
        return Ok(());
    };
    // The answer does not depend on the reader's privileges.
    let mut environment = host.environment();
    environment.viewer.role = ObjectId::FIRST_ROLE;
    let (catalog, ordinal) = (&environment.viewer.catalog, find("ordinal_position"));
    let mut known = BTreeMap::new();
    for row in rows {
        let Some(schema) = catalog.schema_named(row[schema].as_str()?) else { continue };
        let Some(Relation::View(view)) = catalog.relation_in(schema.id, row[name].as_str()?) else {
            continue;
        };
        host.transaction().breathe().await?;
        let writable = known
            .entry(view.id)
            .or_insert_with(|| Binder::new(&environment, &[], None).writable_columns(view));
        let is_writable = match ordinal {
            Some(at) => writable.get(row[at].as_int()? as usize - 1) == Some(&true),
            None => writable.contains(&true),
        };
        if is_writable {
            answers.iter().for_each(|&at| row[at] = "YES".into());
        }
    }
    Ok(())
}
