//! What the planner knows of a table's rows: a small sample of its leaves.
//!
//! Nothing is stored. A thread takes a sample when a plan first needs one, which costs one request,
//! and again when that has grown old. So a table that was just loaded needs no ANALYZE.

use std::cell::RefCell;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tidepool_base::{Fields, Key, TreeId};

use tidepool_txn::{Instant, SampledLeaf};
use tidepool_types::{KeyOrder, Value};

use crate::distribution::{Distribution, Observation};
use crate::{CatalogCache, Errand, ObjectId, Table};

const SAMPLED_LEAVES: u32 = 32;
/// A sample is kept twice as long each time that its table's size is found to be about the same.
const MIN_LIFETIME: Duration = Duration::from_secs(1);
const MAX_LIFETIME: Duration = Duration::from_secs(300);
/// A sample takes at most 256 KiB.
const MAX_TABLES: usize = 256;
const MAX_FAMILIES: usize = 8;

#[derive(Debug)]
pub struct Statistics {
    pub rows: f64,
    /// Each with the number of the table's rows that one of its rows stands for.
    leaves: Vec<(Arc<SampledLeaf>, f64)>,
    distributions: Mutex<FxHashMap<Vec<u16>, Arc<Distribution>>>,
}

impl Statistics {
    pub fn new(mut leaves: Vec<SampledLeaf>) -> Statistics {
        // In a small tree several walks end at each leaf, which then stands only for itself.
        let walks = leaves.len() as f64;
        leaves.sort_by_key(|leaf| leaf.page);
        leaves.dedup_by_key(|leaf| leaf.page);
        let stands_for =
            |leaf: &SampledLeaf| (leaf.leaves / walks).max(1.0) * f64::from(leaf.row_count);
        let rows: f64 = leaves.iter().map(stands_for).sum();

        leaves.retain(|leaf| !leaf.rows.is_empty());
        // Leaves that show no row are taken to be like the others.
        let scale = rows / leaves.iter().map(stands_for).sum::<f64>();
        let weighed = |leaf: SampledLeaf| {
            let weight = scale * stands_for(&leaf) / leaf.rows.len() as f64;
            (Arc::new(leaf), weight)
        };
        Statistics {
            rows,
            leaves: leaves.into_iter().map(weighed).collect(),
            distributions: Mutex::default(),
        }
    }

    /// Of all the partitions together, from a few leaves of each.
    fn of_partitions(partitions: &[Arc<Statistics>]) -> Statistics {
        let count: usize = partitions.iter().map(|it| it.leaves.len()).sum();
        let (step, mut leaves) = (count.div_ceil(2 * SAMPLED_LEAVES as usize).max(1), Vec::new());
        for partition in partitions {
            let kept = || partition.leaves.iter().step_by(step);
            let rows: f64 = kept().map(|(leaf, weight)| leaf.rows.len() as f64 * weight).sum();
            leaves.extend(
                kept().map(|(leaf, weight)| (leaf.clone(), weight * partition.rows / rows)),
            );
        }
        Statistics {
            rows: partitions.iter().map(|it| it.rows).sum(),
            leaves,
            distributions: Mutex::default(),
        }
    }

    pub fn has_rows(&self) -> bool {
        !self.leaves.is_empty()
    }

    /// The likeliest share of what no sampled row has.
    pub fn resolution(&self) -> f64 {
        0.5 / self.seen_rows().max(1) as f64
    }

    fn seen_rows(&self) -> usize {
        self.leaves.iter().map(|it| it.0.rows.len()).sum()
    }

    /// Whether the table has about the same size, and no more of it shows.
    fn is_like(&self, newer: &Statistics) -> bool {
        (newer.rows - self.rows).abs() <= self.rows / 4.0
            && newer.seen_rows() <= self.seen_rows() * 5 / 4
    }

    /// The share of rows whose values of `columns` pass a test.
    pub fn share_where(
        &self,
        table: &Table,
        columns: &[u16],
        mut test: impl FnMut(&[Value]) -> bool,
    ) -> f64 {
        let mut passed = 0.0;
        self.for_each(table, columns, |_, weight, values| {
            passed += if test(values) { weight } else { 0.0 }
        });
        passed / self.rows
    }

    /// That of several columns has one value for each row, which is NULL if any of theirs is.
    pub fn distribution(&self, table: &Table, columns: &[u16]) -> Arc<Distribution> {
        if let Some(known) = self.distributions.lock().get(columns) {
            return known.clone();
        }
        let mut sample = Vec::new();
        self.for_each(table, columns, |leaf, weight, values| {
            let value = match values {
                [only] => only.clone(),
                _ if values.iter().any(Value::is_null) => Value::Null,
                _ => {
                    let mut key = Key::new();
                    values.iter().for_each(|value| value.write_key(KeyOrder::ASCENDING, &mut key));
                    Value::Bytea(key[..].into())
                }
            };
            sample.push(Observation { leaf, weight, value });
        });
        let distribution = Arc::new(Distribution::of(&sample));
        self.distributions.lock().insert(columns.to_vec(), distribution.clone());
        distribution
    }

    /// Visits each sampled row with the number of its leaf, its weight, and its values of `columns`.
    fn for_each(
        &self,
        table: &Table,
        columns: &[u16],
        mut visit: impl FnMut(usize, f64, &[Value]),
    ) {
        let mut values = Vec::with_capacity(columns.len());
        for (number, (leaf, weight)) in self.leaves.iter().enumerate() {
            for (_, row) in leaf.rows.iter() {
                let value = |&at: &u16| table.column(at).decode(Fields::of(row).nth(at.into()));
                values.clear();
                values.extend(columns.iter().map(|at| value(at).unwrap_or_default()));
                visit(number, *weight, &values);
            }
        }
    }
}

const PLAN_PATIENCE: Duration = Duration::from_secs(5);

/// A thread's samples.
#[derive(Default)]
pub(crate) struct Samples {
    of_tables: RefCell<FxHashMap<TreeId, Kept>>,
    /// The oldest first.
    of_families: RefCell<Vec<Family>>,
}

/// The samples of some partitions, and what they come to together.
type Family = (Vec<Arc<Statistics>>, Arc<Statistics>);

struct Kept {
    statistics: Arc<Statistics>,
    analyses: u32,
    taken_at: Instant,
    lifetime: Duration,
}

impl CatalogCache {
    /// For a plan, which can do without them. Its statement may need none of the pages that the sample waits for.
    pub async fn statistics(&self, table: &Table) -> Option<Arc<Statistics>> {
        let mut sampling = std::pin::pin!(self.required_statistics(table));
        match futures_util::FutureExt::now_or_never(sampling.as_mut()) {
            Some(at_hand) => at_hand.ok(),
            None => tokio::time::timeout(PLAN_PATIENCE, sampling).await.ok()?.ok(),
        }
    }

    /// A table's statistics. They stay the same `Arc` while the
    /// table stays about the same size and is not analyzed, so that plans can be kept as long.
    pub async fn required_statistics(
        &self,
        table: &Table,
    ) -> tidepool_types::Result<Arc<Statistics>> {
        let (analyses, now) = (table.annotations.analyses, Instant::now());
        let old = match self.samples.of_tables.borrow_mut().get_mut(&table.tree) {
            Some(kept) if kept.analyses != analyses => None,
            Some(kept) if now - kept.taken_at < kept.lifetime => {
                return Ok(kept.statistics.clone());
            }
            // Other sessions go on with the old sample meanwhile.
            Some(kept) => {
                kept.taken_at = now;
                Some((kept.statistics.clone(), kept.lifetime))
            }
            None => None,
        };
        let new = Arc::new(Box::pin(self.sample(table)).await?);
        let (statistics, lifetime) = match old {
            Some((old, lifetime)) if old.is_like(&new) => {
                // The values may have changed although their number has not.
                let is_ancient = lifetime == MAX_LIFETIME;
                (if is_ancient { new } else { old }, 2 * lifetime)
            }
            old => (new, old.map_or(MIN_LIFETIME, |old| old.1 / 2)),
        };
        // An empty table is the likeliest to be filled.
        let longest = if statistics.has_rows() { MAX_LIFETIME } else { MIN_LIFETIME };
        let lifetime = lifetime.clamp(MIN_LIFETIME, longest);
        let mut samples = self.samples.of_tables.borrow_mut();
        if samples.len() >= MAX_TABLES {
            let oldest = samples.iter().min_by_key(|it| it.1.taken_at).map(|it| *it.0);
            samples.retain(|tree, _| Some(*tree) != oldest);
        }
        samples.insert(
            table.tree,
            Kept { statistics: statistics.clone(), analyses, taken_at: now, lifetime },
        );
        Ok(statistics)
    }

    /// [`Self::statistics`] for each. The samples that are due are taken side by side.
    pub async fn statistics_of_all(
        &self,
        tables: &[Arc<Table>],
    ) -> Vec<(ObjectId, Arc<Statistics>)> {
        let now = Instant::now();
        let at_hand = Vec::from_iter(tables.iter().map_while(|table| {
            let samples = self.samples.of_tables.borrow();
            let kept =
                samples.get(&table.tree).filter(|it| it.analyses == table.annotations.analyses)?;
            (now - kept.taken_at < kept.lifetime).then(|| (table.id, kept.statistics.clone()))
        }));
        if at_hand.len() == tables.len() {
            return at_hand;
        }
        let all = futures_util::future::join_all(tables.iter().map(|it| self.statistics(it))).await;
        tables.iter().zip(all).filter_map(|(table, found)| Some((table.id, found?))).collect()
    }

    /// The statistics of a partitioned table, given those of its partitions.
    pub fn combined_statistics(&self, partitions: Vec<Arc<Statistics>>) -> Arc<Statistics> {
        let mut families = self.samples.of_families.borrow_mut();
        let is_same =
            |it: &&Family| it.0.iter().map(Arc::as_ptr).eq(partitions.iter().map(Arc::as_ptr));
        if let Some(known) = families.iter().find(is_same) {
            return known.1.clone();
        }
        if families.len() == MAX_FAMILIES {
            families.remove(0);
        }
        let combined = Arc::new(Statistics::of_partitions(&partitions));
        families.push((partitions, combined.clone()));
        combined
    }

    pub async fn sample(&self, table: &Table) -> tidepool_types::Result<Statistics> {
        Ok(Statistics::new(Errand::begin(&self.engine)?.sample(table.tree, SAMPLED_LEAVES).await?))
    }
}
