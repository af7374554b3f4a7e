//! What the planner knows of a table's rows: a small sample of its leaves.
//!
//! Nothing is stored. A thread takes a sample when a plan first needs one, which costs one request,
//! and again when that has grown old. So a table that was just loaded needs no ANALYZE.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tidepool_base::{Fields, Key, TreeId};
use tidepool_txn::{Instant, SampledLeaf};
use tidepool_types::{KeyOrder, Value};

use crate::{CatalogCache, Errand, Table};

const SAMPLED_LEAVES: u32 = 32;
/// A sample is kept twice as long each time that its table's size is found to be about the same.
const MIN_LIFETIME: Duration = Duration::from_secs(1);
const MAX_LIFETIME: Duration = Duration::from_secs(300);
/// A sample takes at most 256 KiB.
const MAX_TABLES: usize = 256;

#[derive(Debug)]
pub struct Statistics {
    pub rows: f64,
    /// Each with the number of the table's rows that one of its rows stands for.
    leaves: Vec<(SampledLeaf, f64)>,
    equal_shares: RefCell<FxHashMap<Vec<u16>, f64>>,
}

impl Statistics {
    pub fn new(mut leaves: Vec<SampledLeaf>) -> Statistics {
        // In a small tree several walks end at each leaf, which then stands only for itself.
        let walks = leaves.len() as f64;
        leaves.sort_by_key(|leaf| leaf.page);
        leaves.dedup_by_key(|leaf| leaf.page);
        let stands_for =
            |leaf: &SampledLeaf| (leaf.leaves / walks).max(1.0) * f64::from(leaf.row_count);
        let rows = leaves.iter().map(stands_for).sum();
        leaves.retain(|leaf| !leaf.rows.is_empty());
        let weighed = |leaf: SampledLeaf| {
            let weight = stands_for(&leaf) / leaf.rows.len() as f64;
            (leaf, weight)
        };
        Statistics {
            rows,
            leaves: leaves.into_iter().map(weighed).collect(),
            equal_shares: RefCell::default(),
        }
    }

    pub fn has_rows(&self) -> bool {
        !self.leaves.is_empty()
    }

    /// A share below this may well show in no sampled row.
    pub fn resolution(&self) -> f64 {
        0.25 / f64::from(SAMPLED_LEAVES)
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

    /// The share of rows that equal some random row in all of `columns`.
    ///
    /// Values that are spread over the table show as equal rows in different leaves. Values that are
    /// stored together, as under a prefix of the key, show as runs within leaves: if one neighbour
    /// in 500 differs, a run has 500 rows. Each way can only miss matches, so the larger counts.
    pub fn share_equal(&self, table: &Table, columns: &[u16]) -> f64 {
        if let Some(known) = self.equal_shares.borrow().get(columns) {
            return *known;
        }
        #[derive(Default)]
        struct Seen {
            last_leaf: usize,
            in_last_leaf: f64,
            in_earlier_leaves: f64,
        }
        let (mut seen, mut previous) = (FxHashMap::<Key, Seen>::default(), None);
        let (mut pairs, mut neighbours, mut changes) = (0.0, 0.0, 0.0_f64);
        self.for_each(table, columns, |leaf, weight, values| {
            let mut key = Key::new();
            values.iter().for_each(|value| value.write_key(KeyOrder::ASCENDING, &mut key));
            let has_null = values.iter().any(Value::is_null);
            if let Some((_, last)) = previous.replace((leaf, key.clone())).filter(|it| it.0 == leaf)
            {
                neighbours += 1.0;
                changes += f64::from(u8::from(has_null || last != key));
            }
            if has_null {
                return;
            }
            let seen = seen.entry(key).or_default();
            if std::mem::replace(&mut seen.last_leaf, leaf) != leaf {
                seen.in_earlier_leaves += std::mem::take(&mut seen.in_last_leaf);
            }
            // A leaf that stands only for itself has no unseen like, so its own pairs count too.
            let partners =
                seen.in_earlier_leaves + if weight <= 1.0 { seen.in_last_leaf } else { 0.0 };
            pairs += 2.0 * weight * partners;
            seen.in_last_leaf += weight;
        });
        let matches = (1.0 + pairs / self.rows).max(neighbours / changes.max(0.5));
        let share = (matches / self.rows).min(1.0);
        self.equal_shares.borrow_mut().insert(columns.to_vec(), share);
        share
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

/// A thread's samples.
#[derive(Default)]
pub(crate) struct Samples(RefCell<FxHashMap<TreeId, Kept>>);

struct Kept {
    statistics: Rc<Statistics>,
    analyses: u32,
    taken_at: Instant,
    lifetime: Duration,
}

impl CatalogCache {
    /// A table's statistics. They stay the same `Rc` while the
    /// table stays about the same size and is not analyzed, so that plans can be kept as long.
    pub async fn statistics(&self, table: &Table) -> Option<Rc<Statistics>> {
        let (analyses, now) = (table.annotations.analyses, Instant::now());
        let old = match self.samples.0.borrow_mut().get_mut(&table.tree) {
            Some(kept) if kept.analyses != analyses => None,
            Some(kept) if now - kept.taken_at < kept.lifetime => {
                return Some(kept.statistics.clone());
            }
            // Other sessions go on with the old sample meanwhile.
            Some(kept) => {
                kept.taken_at = now;
                Some((kept.statistics.clone(), kept.lifetime))
            }
            None => None,
        };
        let new = Rc::new(Box::pin(self.sample(table)).await.ok()?);
        let (statistics, lifetime) = match old {
            Some((old, lifetime)) if (new.rows - old.rows).abs() <= old.rows / 4.0 => {
                // The values may have changed although their number has not.
                let is_ancient = lifetime == MAX_LIFETIME;
                (if is_ancient { new } else { old }, 2 * lifetime)
            }
            old => (new, old.map_or(MIN_LIFETIME, |old| old.1 / 2)),
        };
        // An empty table is the likeliest to be filled.
        let longest = if statistics.has_rows() { MAX_LIFETIME } else { MIN_LIFETIME };
        let lifetime = lifetime.clamp(MIN_LIFETIME, longest);
        let mut samples = self.samples.0.borrow_mut();
        if samples.len() >= MAX_TABLES {
            let oldest = samples.iter().min_by_key(|it| it.1.taken_at).map(|it| *it.0);
            samples.retain(|tree, _| Some(*tree) != oldest);
        }
        samples.insert(
            table.tree,
            Kept { statistics: statistics.clone(), analyses, taken_at: now, lifetime },
        );
        Some(statistics)
    }

    pub async fn sample(&self, table: &Table) -> tidepool_types::Result<Statistics> {
        Ok(Statistics::new(Errand::begin(&self.engine)?.sample(table.tree, SAMPLED_LEAVES).await?))
    }
}
