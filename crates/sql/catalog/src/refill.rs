//! Giving a table trees that a tool has filled by itself.

use std::sync::Arc;

use tidepool_base::{Change, Row, TreeId};
use tidepool_txn::RowKey;

use crate::{Object, ObjectId, Table, garbage, stored};

/// A table's definition as the tool found it.
pub struct Refill {
    at: RowKey,
    pub table: Table,
}

impl Refill {
    /// Where the definition is.
    pub fn place(database: ObjectId, table: ObjectId) -> RowKey {
        stored::row_key(database, table)
    }

    /// `None` unless `row` defines a table.
    pub fn of(at: RowKey, row: &[u8]) -> Option<Refill> {
        let Object::Table(table) = stored::decode(row).ok()?? else { return None };
        Some(Refill { at, table: Arc::unwrap_or_clone(table) })
    }

    /// The commit that drops the trees of the table and of its indexes, in that order, for these.
    pub fn changes(self, trees: &[TreeId]) -> Vec<(RowKey, Change)> {
        let Refill { at, mut table } = self;
        assert_eq!(trees.len(), 1 + table.indexes.len());
        let indexes = table.indexes.iter_mut().map(|index| &mut index.tree);
        let replace = |(tree, new): (&mut TreeId, &TreeId)| {
            (garbage::entry(std::mem::replace(tree, *new)), Change::Put(Row::new()))
        };
        let mut changes =
            Vec::from_iter([&mut table.tree].into_iter().chain(indexes).zip(trees).map(replace));
        table.rebuilds += 1;
        changes.push((at, stored::change(table.id, Some(&Object::Table(Arc::new(table))))));
        changes
    }
}
