//! Planning a statement again, once the sizes of its tables are known.
//!
//! Binding can't wait for other nodes, so a statement is first planned by guesses. If it only looks
//! rows up by their keys, that plan is final. Otherwise each run asks for its tables' statistics,
//! which are nearly always at hand, and takes a plan that was made from those for values like its own
//! (`assumptions.rs`).

use std::sync::Arc;

use parking_lot::Mutex;
use tidepool_catalog::{ObjectId, Statistics, Table};
use tidepool_types::{Result, Value};

use super::Evidence;
use super::assumptions::{Assumptions, Values};
use crate::expr::Expr;
use crate::node::{Kind, Program};
use crate::{Host, Plan};

/// A join that costs this much takes far longer to run than to plan, so it is planned for the very
/// values of its parameters.
const TAILORED_FROM_COST: f64 = 100_000.0;
const MAX_SAMPLED_TABLES: usize = 32;
/// Of each partitioned table.
const MAX_SAMPLED_PARTITIONS: usize = 32;
/// A table that only this transaction has written counts as the first of these that it fits in.
const STAGED_SIZES: [usize; 3] = [64, 1024, 16_384];
/// How many plans a statement keeps, and how large the older ones may be in all.
const MAX_PLANS: usize = 16;
const MAX_OLDER_BYTES: usize = 256 << 10;

#[derive(Debug)]
pub struct Refinement {
    /// As the binder left it.
    bound: Program,
    /// The tables and the partitions that are sampled.
    tables: Vec<Arc<Table>>,
    /// The partitioned tables, each with those of its partitions.
    families: Vec<(ObjectId, Vec<ObjectId>)>,
    is_join: bool,
    latest: Mutex<Plans>,
}

/// Those that were made from the same statistics, the oldest first.
#[derive(Debug, Default)]
struct Plans {
    known: Vec<(ObjectId, Arc<Statistics>)>,
    parallelism: crate::workers::Parallelism,
    plans: Vec<(Arc<Plan>, Assumptions, Circumstances)>,
}

/// See [`Evidence::staged`].
type Staged = Vec<(ObjectId, usize)>;

/// What else a plan was made for.
#[derive(Clone, Debug, PartialEq)]
struct Circumstances {
    staged: Staged,
    preferences: super::Preferences,
    is_for_cursor: bool,
}

impl Refinement {
    /// `None` if statistics could not improve on `planned`.
    pub fn of(bound: Program, planned: &Program) -> Option<Refinement> {
        let (mut tables, mut is_by_keys) = (Vec::<Arc<Table>>::new(), true);
        bound.for_each(&mut |node| {
            if let Kind::Scan(scan) = &node.kind
                && scan.of.table.partitioning.is_none()
                && !tables.iter().any(|table| table.id == scan.of.table.id)
            {
                tables.push(scan.of.table.clone());
            }
        });
        tables.truncate(MAX_SAMPLED_TABLES);
        let (mut sources, mut families) = (tables.len(), Vec::<(ObjectId, Vec<ObjectId>)>::new());
        planned.for_each(&mut |node| match &node.kind {
            Kind::Scan(scan) => is_by_keys &= scan.only_entry().is_some(),
            Kind::Partitions(scan) if tables.len() < 2 * MAX_SAMPLED_TABLES => {
                let Some(partitions) = &scan.of.partitions else { return };
                // From the last back, since the newest partitions are read the most.
                let step = scan.leaves.len().div_ceil(MAX_SAMPLED_PARTITIONS).max(1);
                let chosen = Vec::from_iter(scan.leaves.iter().rev().step_by(step).copied());
                let new = Vec::from_iter(
                    chosen.iter().filter(|id| tables.iter().all(|it| it.id != **id)),
                );
                tables.extend(new.into_iter().map(|id| partitions.leaves[id].table.clone()));
                match families.iter_mut().find(|it| it.0 == scan.of.table.id) {
                    Some(known) => known.1.extend(Vec::from_iter(
                        chosen.into_iter().filter(|id| !known.1.contains(id)),
                    )),
                    None => families.push((scan.of.table.id, chosen)),
                }
                sources += 1;
            }
            _ => {}
        });
        (!is_by_keys && !tables.is_empty()).then(|| Refinement {
            bound,
            tables,
            families,
            is_join: sources > 1,
            latest: Mutex::default(),
        })
    }

    /// The tables that had no committed row, and that are temporary or that the transaction is filling. Like sizes come out the same.
    fn staged(&self, known: &[(ObjectId, Arc<Statistics>)], host: &dyn Host) -> Staged {
        let is_empty = |id| known.iter().any(|it| it.0 == id && it.1.rows == 0.0);
        let empty = self.tables.iter().filter(|it| is_empty(it.id) && it.partition.is_none());
        let size_of = |table: &Arc<Table>| {
            let own = host.transaction().count_touched(table.tree, STAGED_SIZES[2])?;
            let size = STAGED_SIZES.into_iter().find(|&size| own <= size)?;
            (own > 0 || table.is_temporary()).then_some((table.id, size))
        };
        empty.filter_map(size_of).collect()
    }

    /// The best plan for one run of `first`.
    pub async fn plan(
        &self,
        first: &Plan,
        parameters: &[Value],
        is_for_cursor: bool,
        host: &dyn Host,
    ) -> Result<Arc<Plan>> {
        let cache = host.catalog_session().cache();
        let mut known = cache.statistics_of_all(&self.tables).await;
        let staged = if self.is_join { self.staged(&known, host) } else { Vec::new() };
        let now = Circumstances { staged, preferences: host.preferences(), is_for_cursor };
        let latest = &mut *self.latest.lock();
        let parallelism = host.parallelism();
        let is_same = latest.parallelism == parallelism
            && latest.known.len() == known.len() + self.families.len()
            && latest.known.iter().zip(&known).all(|(old, new)| Arc::ptr_eq(&old.1, &new.1));
        if !is_same {
            for (parent, partitions) in &self.families {
                let samples =
                    known.iter().filter(|it| partitions.contains(&it.0)).map(|it| it.1.clone());
                known.push((*parent, cache.combined_statistics(samples.collect())));
            }
            *latest = Plans { known, parallelism, plans: Vec::new() };
        }
        let (Plans { known, plans, .. }, values) =
            (latest, Values { parameters, context: host.context() });
        let replan = |is_tailored| {
            first.replanned(
                &self.bound,
                Evidence {
                    statistics: known,
                    staged: &now.staged,
                    preferences: now.preferences,
                    is_for_cursor,
                    values: Some(values),
                    is_tailored,
                    parallelism,
                },
            )
        };
        let plan = match plans.iter().find(|it| it.2 == now && it.1.hold_for(values)) {
            Some(kept) => kept.0.clone(),
            None => {
                let (plan, assumptions) = replan(false)?;
                while plans.len() >= MAX_PLANS
                    || plans.iter().map(|it| it.0.size_bytes()).sum::<usize>() > MAX_OLDER_BYTES
                {
                    plans.remove(0);
                }
                plans.push((plan.clone(), assumptions, now.clone()));
                plan
            }
        };
        let is_costly = self.is_join && plan.program.cost() >= TAILORED_FROM_COST;
        let plan = if is_costly && !parameters.is_empty() { replan(true)?.0 } else { plan };
        host.note_plan(&plan);
        Ok(plan)
    }
}

/// Whether a scan has passed over an index that only a constant could have matched, and that might name its one row or
/// be its queue. Any other index is left to a later plan, which knows the values.
pub fn needs_constants(planned: &Program) -> bool {
    let has_constant = |expr: &Expr| expr.any(&mut |part| part.as_constant().is_some());
    let mut found = false;
    planned.for_each(&mut |node| {
        if let Kind::Scan(scan) = &node.kind
            && scan.only_entry().is_none()
        {
            found |= scan.of.table.indexes.iter().zip(scan.indexes.iter()).any(|(index, shape)| {
                (index.unique || scan.must_read_rows)
                    && shape.parts.iter().chain(&shape.predicate).any(has_constant)
            });
        }
    });
    found
}
