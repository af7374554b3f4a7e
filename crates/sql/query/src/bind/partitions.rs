//! Compiling the keys of partitioned tables, and the layouts of their partitions.

use std::sync::Arc;

use tidepool_catalog::{IndexPart, IndexSource, PartitionMap, Table};
use tidepool_types::Result;

use super::Binder;
use crate::TableLayout;
use crate::expr::{Expr, Slot};
use crate::node::{Kind, Node, TableSlots};
use crate::partitions::{Leaf, Partitions, Router};

impl Binder<'_> {
    /// `None` for a table that neither is a partition nor has any.
    pub(super) fn partitions(&self, table: &Arc<Table>) -> Result<Option<Arc<Partitions>>> {
        if table.partitioning.is_none() && table.partition.is_none() {
            return Ok(None);
        }
        let mut partitions = Partitions::default();
        let above = self.catalog.ancestors_of(table.id).chain([table]);
        for each in above.chain(self.catalog.descendants_of(table.id)) {
            let Some(partitioning) = &each.partitioning else {
                let leaf = Leaf { table: each.clone(), indexes: self.index_shapes(each)? };
                partitions.leaves.insert(each.id, leaf);
                continue;
            };
            let compile = |part: &IndexPart| match &part.source {
                IndexSource::Column(position) => Ok(Expr::Slot(Slot((*position).into()))),
                IndexSource::Expression(text) => self.row_expression(text, each, &part.data_type),
            };
            let key = partitioning.key.iter().map(compile).collect::<Result<_>>()?;
            let map = PartitionMap::new(partitioning, self.catalog.partitions_of(each.id));
            partitions.routers.insert(each.id, Router { table: each.clone(), key, map });
        }
        Ok(Some(Arc::new(partitions)))
    }

    /// Adds to a table's `rows` those of the tables that inherit from it, in the same slots.
    pub(super) fn with_children(&mut self, of: &TableSlots, rows: Node) -> Result<Node> {
        let catalog = self.catalog;
        let mut arms = vec![rows];
        let mut waiting = std::collections::VecDeque::from_iter(catalog.children_of(&of.table));
        while let Some(child) = waiting.pop_front() {
            waiting.extend(catalog.children_of(child));
            self.enter(child.id.table_lock());
            let (own, scan) = self.in_level(|binder| {
                let own = binder.add_table(child, None, false)?;
                Ok((own.clone(), binder.scan(own)?))
            })?;
            let shared = of.table.live_columns().filter_map(|(position, column)| {
                Some((
                    of.column(position),
                    Expr::Slot(own.column(child.column_named(&column.name)?.0)),
                ))
            });
            arms.push(scan.projected(shared.chain([(of.key(), Expr::TRUE)]).collect()));
        }
        Ok(if arms.len() == 1 { arms.remove(0) } else { Kind::Append.over(arms) })
    }

    pub(super) fn refuse_with_children(&self, table: &Table, deed: &str) -> Result<()> {
        match self.catalog.children_of(table).next() {
            Some(_) => Err(tidepool_types::SqlError::unsupported(format_args!(
                "without ONLY, {deed} a table that others inherit from"
            ))),
            None => Ok(()),
        }
    }

    /// With no defaults, since a statement has those among its values.
    pub fn layout(&mut self, table: &Arc<Table>) -> Result<TableLayout> {
        self.catalog.require_fresh(table.id)?;
        self.enter_first(table.id, table.id.writers_lock());
        let partitions = self.partitions(table)?;
        let mut layout = TableLayout { partitions: partitions.clone(), ..self.own_layout(table)? };
        let leaves = partitions.iter().flat_map(|partitions| partitions.leaves.values());
        for leaf in leaves.filter(|leaf| leaf.table.id != table.id) {
            let own = self.own_layout(&leaf.table)?;
            let own = TableLayout { partitions: partitions.clone(), ..own };
            layout.leaves.insert(leaf.table.id, Arc::new(own));
        }
        Ok(layout)
    }
}
