//! Telling a scan which values of a column are of any use to an operator above it.
//!
//! `lineitem JOIN part` for a few parts would bring six million rows to one node, which drops nearly all.
//! Given a [`BloomFilter`] of those parts, the pages' owners drop them instead. And since a join that
//! filters reads its right side first, a filter can thin out the right side of a join below, and so that
//! join's own filter: regions narrow down nations, those customers, and those orders.

use std::rc::Rc;

use tidepool_types::{Result, SqlError};

use super::rows::KeyTable;
use super::run::Run;
use crate::bloom::BloomFilter;
use crate::expr::{Expr, Slot};
use crate::node::{Kind, Node};

/// A scan that costs less will be over before a filter has reached the owners.
const LEAST_COST_TO_SEND: f64 = 5000.0;

pub struct JoinFilter {
    /// The operator that has made it. Nothing else runs the scan.
    maker: *const Node,
    scan: *const Node,
    slot: Slot,
    filter: Rc<BloomFilter>,
}

/// A condition that a row must meet to be among the first few of a sort, given those that it has so far.
pub struct Bound {
    maker: *const Node,
    scan: *const Node,
    condition: Rc<Expr>,
}

/// The scans of a table, or of its partitions.
fn scans_of(node: &Node) -> impl Iterator<Item = *const Node> {
    let scans =
        if let Kind::Partitions(_) = node.kind { &node.inputs } else { std::slice::from_ref(node) };
    scans.iter().map(std::ptr::from_ref)
}

impl JoinFilter {
    pub fn size_bytes(&self) -> usize {
        self.filter.size_bytes()
    }
}

impl Run<'_> {
    /// Has the scans under `input` drop the rows for which a part of `key` is not among `wanted`'s.
    pub async fn add_filters(
        &mut self,
        maker: &Node,
        input: &Node,
        key: impl Iterator<Item = &Expr>,
        wanted: &KeyTable,
    ) -> Result<()> {
        for (part, expr) in key.enumerate() {
            let Some((scan, slot)) = expr.as_slot().and_then(|slot| input.scan_behind(slot)) else {
                continue;
            };
            let transaction = self.view().transaction();
            let values = (0..wanted.len()).map(|number| &wanted.key(number)[part]);
            let Some(filter) = BloomFilter::of(transaction.new_tree()?.0, values) else {
                continue;
            };
            if scan.estimate.cost >= LEAST_COST_TO_SEND {
                let bytes = postcard::to_stdvec(&filter).map_err(SqlError::internal)?;
                transaction.attach(bytes).await?;
            }
            let filter = Rc::new(filter);
            self.join_filters.extend(scans_of(scan).map(|scan| JoinFilter {
                maker,
                scan,
                slot,
                filter: filter.clone(),
            }));
        }
        Ok(())
    }

    /// For the rest of the run.
    pub fn keep_filter(&mut self, scan: &Node, slot: Slot, filter: Rc<BloomFilter>) {
        self.join_filters.push(JoinFilter { maker: std::ptr::null(), scan, slot, filter });
    }

    /// To be called before `maker` runs its input again.
    pub fn drop_filters(&mut self, maker: &Node) {
        self.join_filters.retain(|it| !std::ptr::eq(it.maker, maker));
        self.bounds.retain(|it| !std::ptr::eq(it.maker, maker));
    }

    pub fn set_bound(&mut self, maker: &Node, scan: &Node, condition: Expr) {
        self.drop_filters(maker);
        let condition = Rc::new(condition);
        self.bounds.extend(scans_of(scan).map(|scan| Bound {
            maker,
            scan,
            condition: condition.clone(),
        }));
    }

    pub fn bound_of(&self, scan: &Node) -> Option<&Rc<Expr>> {
        self.bounds.iter().find(|it| std::ptr::eq(it.scan, scan)).map(|it| &it.condition)
    }

    pub fn filters_of(&self, scan: &Node) -> Vec<(Slot, Rc<BloomFilter>)> {
        let own = self.join_filters.iter().filter(|it| std::ptr::eq(it.scan, scan));
        own.map(|it| (it.slot, it.filter.clone())).collect()
    }
}
