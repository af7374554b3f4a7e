//! Partitioned tables: what the catalog keeps of them.
//!
//! A partition is an ordinary table with trees of its own. Its parent has no rows. Two rules keep
//! the rest simple:
//!
//! 1. A partition has its parent's columns at the same positions, dropped ones included. So a row
//!    of one is a row of the other, and an expression over one can be evaluated on the other.
//! 2. The parent's table lock stands for those of all its partitions. A statement enters only the
//!    table that it names, and whoever closes a partition closes its ancestors too.

mod map;
mod regions;

use std::sync::Arc;

pub use map::{PartitionMap, Restriction};
pub use regions::{RegionSet, Regions};
use serde::{Deserialize, Serialize};
use tidepool_base::Row;
use tidepool_types::{Context, Type, Value, quote_identifier, quote_literal};

use crate::{Catalog, ForeignKey, IndexPart, IndexSource, ObjectId, Table};

/// PARTITION BY.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Partitioning {
    pub strategy: Strategy,
    pub key: Vec<IndexPart>,
    /// Every column that the key reads.
    pub reads: Vec<u16>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Strategy {
    Range,
    List,
    Hash,
}

/// PARTITION OF.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Partition {
    pub parent: ObjectId,
    pub bound: PartitionBound,
    /// The indexes, constraints and triggers that it has because its parent does.
    pub inherited: Vec<Inherited>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inherited {
    pub own: ObjectId,
    pub from: ObjectId,
}

/// FOR VALUES. Each value is kept as a row of one field.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum PartitionBound {
    /// Whatever no sibling takes.
    Default,
    List(Vec<Row>),
    /// With `from`, and without `to`.
    Range {
        from: Vec<RangeEdge>,
        to: Vec<RangeEdge>,
    },
    Hash {
        modulus: u32,
        remainder: u32,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum RangeEdge {
    Min,
    Value(Row),
    Max,
}

impl Strategy {
    pub fn name(self) -> &'static str {
        match self {
            Strategy::Range => "range",
            Strategy::List => "list",
            Strategy::Hash => "hash",
        }
    }
}

impl Partitioning {
    /// As `pg_get_partkeydef` gives it.
    pub fn definition(&self, table: &Table) -> String {
        let strategy = self.strategy.name().to_uppercase();
        format!("{strategy} ({})", self.key_text(table))
    }

    pub fn key_text(&self, table: &Table) -> String {
        let parts = self.key.iter().map(|part| match &part.source {
            IndexSource::Column(at) => quote_identifier(&table.column(*at).name).into_owned(),
            IndexSource::Expression(text) => format!("({text})"),
        });
        parts.collect::<Vec<_>>().join(", ")
    }
}

impl PartitionBound {
    /// As `pg_get_expr` gives it.
    pub fn definition(&self, of: &Partitioning, context: &Context) -> String {
        let edges = |edges: &[RangeEdge]| {
            let texts = edges.iter().zip(&of.key).map(|(edge, part)| match edge {
                RangeEdge::Min => "MINVALUE".to_owned(),
                RangeEdge::Value(value) => literal(value, &part.data_type, context),
                RangeEdge::Max => "MAXVALUE".to_owned(),
            });
            texts.collect::<Vec<_>>().join(", ")
        };
        match self {
            PartitionBound::Default => "DEFAULT".to_owned(),
            PartitionBound::List(values) => {
                let texts =
                    values.iter().map(|value| literal(value, &of.key[0].data_type, context));
                format!("FOR VALUES IN ({})", texts.collect::<Vec<_>>().join(", "))
            }
            PartitionBound::Range { from, to } => {
                format!("FOR VALUES FROM ({}) TO ({})", edges(from), edges(to))
            }
            PartitionBound::Hash { modulus, remainder } => {
                format!("FOR VALUES WITH (modulus {modulus}, remainder {remainder})")
            }
        }
    }
}

fn decode(stored: &Row, of: &Type) -> Value {
    stored.fields().next().and_then(|field| Value::from_field(field, of).ok()).unwrap_or_default()
}

fn literal(stored: &Row, of: &Type, context: &Context) -> String {
    let value = decode(stored, of);
    let text = value.to_text(context);
    match (&value, of) {
        (Value::Null, _) => "NULL".to_owned(),
        (Value::Bool(truth), _) => truth.to_string(),
        (Value::Int(0..), Type::Int4) => text,
        (Value::Numeric(_), _) if text.contains('.') && !text.starts_with('-') => text,
        _ => quote_literal(&text),
    }
}

impl Table {
    /// The parent's index, constraint or trigger that this one stands for.
    pub fn origin_of(&self, member: ObjectId) -> Option<ObjectId> {
        let inherited = &self.partition.as_ref()?.inherited;
        inherited.iter().find(|link| link.own == member).map(|link| link.from)
    }

    /// The inverse of [`Self::origin_of`].
    pub fn heir_of(&self, member: ObjectId) -> Option<ObjectId> {
        let inherited = &self.partition.as_ref()?.inherited;
        inherited.iter().find(|link| link.from == member).map(|link| link.own)
    }
}

impl Catalog {
    /// The table that this one is a partition of, and so on upward.
    pub fn ancestors_of(&self, table: ObjectId) -> impl Iterator<Item = &Arc<Table>> {
        let parent_of = |id| self.table(self.table(id)?.partition.as_ref()?.parent);
        std::iter::successors(parent_of(table), move |table| parent_of(table.id))
    }

    /// The table that declares a constraint of which `table` may have only a copy, and its id there.
    pub fn declaration_of<'c>(
        &'c self,
        mut table: &'c Arc<Table>,
        mut member: ObjectId,
    ) -> (&'c Arc<Table>, ObjectId) {
        for parent in self.ancestors_of(table.id) {
            let Some(origin) = table.origin_of(member) else { break };
            (table, member) = (parent, origin);
        }
        (table, member)
    }

    /// The partitions at every level below a table, each before its own.
    pub fn descendants_of(&self, table: ObjectId) -> Vec<&Arc<Table>> {
        let (mut found, mut next) = (Vec::from_iter(self.partitions_of(table)), 0);
        while let Some(id) = found.get(next).map(|table| table.id) {
            found.extend(self.partitions_of(id));
            next += 1;
        }
        found
    }

    /// An object, after any tables that it is a partition of and before all that are partitions of it.
    pub fn lineage(&self, object: ObjectId) -> Vec<ObjectId> {
        let mut lineage: Vec<_> = self.ancestors_of(object).map(|table| table.id).collect();
        lineage.reverse();
        lineage.push(object);
        lineage.extend(self.descendants_of(object).iter().map(|table| table.id));
        lineage
    }

    pub(crate) fn partition_map(
        &self,
        table: ObjectId,
        partitioning: &Partitioning,
    ) -> Arc<PartitionMap> {
        let make = || Arc::new(PartitionMap::new(partitioning, self.partitions_of(table)));
        self.partition_maps.lock().entry(table).or_insert_with(make).clone()
    }

    /// The foreign keys that refer to a table's rows: its own, and those to its ancestors.
    pub fn references_into(
        &self,
        table: ObjectId,
    ) -> impl Iterator<Item = (&Arc<Table>, &ForeignKey)> {
        let family = [table].into_iter().chain(self.ancestors_of(table).map(|it| it.id));
        family.flat_map(|id| self.references_to(id))
    }

    /// Whether every partition has the index. One that was made ON ONLY starts without that.
    pub fn is_index_complete(&self, table: ObjectId, index: ObjectId) -> bool {
        self.partitions_of(table).all(|partition| {
            partition.heir_of(index).is_some_and(|own| self.is_index_complete(partition.id, own))
        })
    }
}
