//! Copies a template's rows. Its objects have new ids in the copy, so values of `regclass` and its
//! kin are given those.

use std::sync::Arc;

use tidepool_base::{Change, Key, Row, TreeId};
use tidepool_catalog::{Errand, Index, IndexMethod, NewIds, ObjectId, Table};
use tidepool_txn::{Premise, RowKey, Write};
use tidepool_types::{Result, Type, Value};

use crate::bulk::TreeRows;
use crate::context::Ddl;
use crate::syntax::refuse;

const BATCH_BYTES: usize = 512 << 10;

impl Ddl<'_> {
    /// Gives `copy` trees of its own, with the rows of `original`.
    pub async fn copy_rows(&self, original: &Table, copy: &mut Table, ids: &NewIds) -> Result<()> {
        let changes = |at: &u16| names_objects(&original.columns[usize::from(*at)].data_type);
        refuse(
            original.partitioning.iter().flat_map(|it| &it.reads).any(changes),
            "copying a table that is partitioned by object identifiers",
        )?;
        let renumbered = |key: &[u8], row: &[u8]| -> Result<(Key, Vec<Value>)> {
            let mut values = Vec::new();
            original.decode_row(row, &mut values)?;
            values.iter_mut().for_each(|value| renumber(value, ids));
            Ok((original.key_of(&values)?.unwrap_or_else(|| Key::from(key)), values))
        };
        let has_names = original.columns.iter().any(|it| names_objects(&it.data_type));
        let row = |key: &[u8], row: &[u8]| {
            if !has_names {
                return unchanged(key, row);
            }
            let (key, values) = renumbered(key, row)?;
            Ok((key, original.encode_row(&values)?))
        };
        (copy.tree, copy.rebuilds) = (self.copy_of_tree(original.tree, row).await?, 0);

        let keys_change = original.primary_key.iter().flat_map(|it| &it.columns).any(changes);
        for (index, copy) in original.indexes.iter().zip(&mut copy.indexes) {
            if !keys_change && !index.reads.iter().any(changes) {
                copy.tree = self.copy_of_tree(index.tree, unchanged).await?;
                if let Some(tree) = index.reverse_tree {
                    copy.reverse_tree = Some(self.copy_of_tree(tree, unchanged).await?);
                }
                continue;
            }
            refuse(
                !is_plain(index),
                format_args!("copying index \"{}\", which holds object identifiers", index.name),
            )?;
            let entry = |key: &[u8], row: &[u8]| {
                let (key, values) = renumbered(key, row)?;
                let columns = index.parts.iter().filter_map(|part| part.column());
                let parts = columns.map(|at| &values[usize::from(at)]);
                index.entry(original, parts, &key).map(|entry| (entry.key, entry.row))
            };
            copy.tree = self.copy_of_tree(original.tree, entry).await?;
        }
        Ok(())
    }

    async fn copy_of_tree(
        &self,
        from: TreeId,
        convert: impl Fn(&[u8], &[u8]) -> Result<(Key, Row)>,
    ) -> Result<TreeId> {
        let (tree, mut rows) = (self.session.new_tree()?, TreeRows::new(self, from));
        loop {
            let (mut writes, mut bytes) = (Vec::new(), 0);
            while bytes < BATCH_BYTES
                && let Some((key, row)) = rows.next().await?
            {
                let (key, row) = convert(key, row)?;
                bytes += key.len() + row.len();
                let (change, row) = (Change::Put(row), RowKey { tree, key });
                writes.push(Write { row, change, claim: Premise::Any });
            }
            if writes.is_empty() {
                return Ok(tree);
            }
            if !self.session.is_open_tree(tree) {
                self.session.open_tree(&self.transaction, tree).await?;
            }
            self.transaction
                .wait_for(Errand::begin(self.transaction.engine())?.commit(writes))
                .await??;
            if bytes < BATCH_BYTES {
                return Ok(tree);
            }
        }
    }
}

fn unchanged(key: &[u8], row: &[u8]) -> Result<(Key, Row)> {
    Ok((Key::from(key), Row::from(row)))
}

/// Whether each row has one entry, which is made of its values as they are.
fn is_plain(index: &Index) -> bool {
    index.method == IndexMethod::Btree
        && index.predicate.is_none()
        && index.reverse_tree.is_none()
        && index.parts.iter().all(|part| part.column().is_some() && part.collation.is_none())
}

fn names_objects(data_type: &Type) -> bool {
    use Type::*;
    matches!(data_type, RegClass | RegType | RegProc | RegProcedure | RegNamespace)
        || data_type.element().is_some_and(names_objects)
        || data_type.fields().is_some_and(|all| all.iter().any(|(_, of)| names_objects(of)))
}

fn renumber(value: &mut Value, ids: &NewIds) {
    let parts = match value {
        Value::Array(array) => &mut Arc::make_mut(array).elements,
        Value::Record(record) => &mut Arc::make_mut(record).values,
        Value::Object(object) => {
            if let Some(new) = ids.get(&ObjectId(object.oid)) {
                Arc::make_mut(object).oid = new.0;
            }
            return;
        }
        _ => return,
    };
    parts.iter_mut().for_each(|part| renumber(part, ids));
}
