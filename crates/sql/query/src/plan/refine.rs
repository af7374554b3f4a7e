//! Planning a statement again, once the sizes of its tables are known.
//!
//! Binding can't wait for other nodes, so a statement is first planned by guesses. If it only looks
//! rows up by their keys, that plan is final. Otherwise each run asks for its tables' statistics,
//! which are nearly always at hand, and the statement is planned again whenever they are new.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;

use tidepool_catalog::{ObjectId, Statistics, Table};
use tidepool_types::{Result, Value};

use super::Evidence;
use crate::node::{Kind, Program};
use crate::{Host, Plan};

/// A join that costs this much takes far longer to run than to plan, so it is planned for the very
/// values of its parameters.
const TAILORED_FROM_COST: f64 = 100_000.0;
const MAX_SAMPLED_TABLES: usize = 32;

#[derive(Debug)]
pub struct Refinement {
    /// As the binder left it.
    bound: Program,
    tables: Vec<Arc<Table>>,
    latest: RefCell<Option<(Known, Rc<Plan>)>>,
}

type Known = Vec<(ObjectId, Rc<Statistics>)>;

impl Refinement {
    /// `None` if statistics could not improve on `planned`.
    pub fn of(bound: Program, planned: &Program) -> Option<Refinement> {
        let mut tables = Vec::<Arc<Table>>::new();
        bound.for_each(&mut |node| {
            if let Kind::Scan(scan) = &node.kind
                && scan.of.partitions.is_none()
                && !tables.iter().any(|table| table.id == scan.of.table.id)
            {
                tables.push(scan.of.table.clone());
            }
        });
        tables.truncate(MAX_SAMPLED_TABLES);
        (!reads_only_by_keys(planned) && !tables.is_empty()).then(|| Refinement {
            bound,
            tables,
            latest: RefCell::default(),
        })
    }

    /// The best plan for one run of `first`.
    pub async fn plan(
        &self,
        first: &Plan,
        parameters: &[Value],
        host: &dyn Host,
    ) -> Result<Rc<Plan>> {
        let cache = host.catalog_session().cache();
        let mut known = Known::with_capacity(self.tables.len());
        for table in &self.tables {
            known.extend(cache.statistics(table).await.map(|it| (table.id, it)));
        }
        let is_same = |old: &Known| {
            old.len() == known.len()
                && old.iter().zip(&known).all(|(old, new)| Rc::ptr_eq(&old.1, &new.1))
        };
        let replan =
            |parameters| first.replanned(&self.bound, Evidence { statistics: &known, parameters });
        let kept = self.latest.borrow().as_ref().filter(|it| is_same(&it.0)).map(|it| it.1.clone());
        let plan = match kept {
            Some(plan) => plan,
            None => self.latest.borrow_mut().insert((known.clone(), replan(None)?)).1.clone(),
        };
        let is_costly = self.tables.len() > 1 && plan.program.cost() >= TAILORED_FROM_COST;
        if is_costly && !parameters.is_empty() { replan(Some(parameters)) } else { Ok(plan) }
    }
}

pub fn reads_only_by_keys(planned: &Program) -> bool {
    let mut is_by_keys = true;
    planned.for_each(&mut |node| match &node.kind {
        Kind::Scan(scan) => is_by_keys &= scan.only_entry().is_some(),
        Kind::Partitions(_) => is_by_keys = false,
        _ => {}
    });
    is_by_keys
}
