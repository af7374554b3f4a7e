//! A partitioned table's tree of partitions, with its keys compiled: for routing and for pruning.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tidepool_catalog::{Catalog, ObjectId, PartitionBound, PartitionMap, Restriction, Table};
use tidepool_types::{Comparison, Result, Value};

use crate::Host;
use crate::expr::Expr;
use crate::write::{IndexShape, evaluate_for};

/// All that lies above and below one table. Expressions here read a row from the first slots.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Partitions {
    /// The table, its ancestors and its descendants, as far as they are partitioned.
    pub routers: BTreeMap<ObjectId, Router>,
    /// The descendants that hold rows.
    pub leaves: BTreeMap<ObjectId, Leaf>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Router {
    pub table: Arc<Table>,
    pub key: Vec<Expr>,
    pub map: PartitionMap,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Leaf {
    pub table: Arc<Table>,
    pub indexes: Vec<IndexShape>,
}

/// A condition on one part of a partition key. Its `value` is fixed for the whole scan.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeyTest {
    pub part: Expr,
    pub relation: Relation,
    pub value: Expr,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Relation {
    Compares(Comparison),
    /// The value is an array.
    IsAmong,
    IsNull,
}

pub type PartitionKey = SmallVec<[Value; 2]>;

impl Router {
    pub async fn key_of(&self, host: &mut dyn Host, row: &[Value]) -> Result<PartitionKey> {
        let mut key = PartitionKey::new();
        for part in &self.key {
            key.push(match part.as_slot() {
                Some(slot) => row[slot.0].clone(),
                None => Box::pin(evaluate_for(self.table.access.owner, part, row, host)).await?,
            });
        }
        Ok(key)
    }
}

impl Partitions {
    /// The leaf below `top` that a row belongs in, or else the router that has no place for it.
    pub async fn route(
        &self,
        host: &mut dyn Host,
        top: ObjectId,
        row: &[Value],
    ) -> Result<std::result::Result<ObjectId, &Router>> {
        let mut id = top;
        while let Some(router) = self.routers.get(&id) {
            match router.map.find(&router.key_of(host, row).await?) {
                Some(partition) => id = partition,
                None => return Ok(Err(router)),
            }
        }
        Ok(Ok(id))
    }

    /// Whether a row lies within the bounds of `table` and of all its ancestors.
    pub async fn admits(&self, host: &mut dyn Host, table: &Table, row: &[Value]) -> Result<bool> {
        let mut table = table;
        while let Some(router) =
            table.partition.as_ref().and_then(|it| self.routers.get(&it.parent))
        {
            if router.map.find(&router.key_of(host, row).await?) != Some(table.id) {
                return Ok(false);
            }
            table = &router.table;
        }
        Ok(true)
    }

    /// Whether any key reads the column.
    pub fn depend_on(&self, column: u16) -> bool {
        let mut keys = self.routers.values().flat_map(|router| &router.table.partitioning);
        keys.any(|key| key.reads.contains(&column))
    }

    /// The leaves below `top` that may have rows which pass the tests, each given with its value.
    pub fn prune(&self, top: ObjectId, tests: &[(&KeyTest, Value)]) -> Vec<ObjectId> {
        let (mut pending, mut seen, mut leaves) = (vec![top], BTreeSet::new(), Vec::new());
        while let Some(id) = pending.pop() {
            match self.routers.get(&id) {
                _ if !seen.insert(id) => {}
                Some(router) => {
                    let known: Vec<_> = router.key.iter().map(|it| restrict(it, tests)).collect();
                    pending.extend(router.map.candidates(&known).into_iter().rev());
                }
                None => leaves.push(id),
            }
        }
        leaves
    }

    /// Whether a leaf is still defined as it is here, and still takes the same rows.
    pub fn is_current(&self, leaf: ObjectId, catalog: &Catalog) -> bool {
        let is_unchanged = |table: &Arc<Table>| {
            let router = || self.routers.get(&table.id).map(|it| &it.table);
            self.leaves.get(&table.id).map(|it| &it.table).or_else(router) == Some(table)
        };
        let has_same_rows = |table: &Arc<Table>| match &table.partition {
            Some(it) if it.bound == PartitionBound::Default => {
                catalog.partitions_of(it.parent).all(is_unchanged)
            }
            _ => true,
        };
        catalog.table(leaf).is_some_and(|table| {
            let mut line = std::iter::once(table).chain(catalog.ancestors_of(leaf));
            line.all(|it| is_unchanged(it) && has_same_rows(it))
        })
    }
}

fn restrict(part: &Expr, tests: &[(&KeyTest, Value)]) -> Restriction {
    let mut restriction = Restriction::default();
    for (test, value) in tests.iter().filter(|(test, _)| test.part == *part) {
        let among = match (test.relation, value) {
            (Relation::IsNull, _) => vec![Value::Null],
            (_, Value::Null) => Vec::new(),
            (Relation::Compares(Comparison::Equal), _) => vec![value.clone()],
            (Relation::Compares(test), _) => {
                restriction.bounds.push((test, value.clone()));
                continue;
            }
            (Relation::IsAmong, Value::Array(array)) => {
                array.elements.iter().filter(|element| !element.is_null()).cloned().collect()
            }
            (Relation::IsAmong, _) => continue,
        };
        if restriction.among.as_ref().is_none_or(|known| among.len() < known.len()) {
            restriction.among = Some(among);
        }
    }
    restriction
}
