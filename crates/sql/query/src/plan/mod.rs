//! The planner: rewrites the binder's tree into a cheaper one that gives the same rows.
//!
//! `access.rs` chooses how each table is read, and `join.rs` how they are joined, by the row counts of
//! `estimate.rs`. Where those are in doubt it prefers reading by key to reading everything: the first
//! is never much worse, and the second can be unboundedly so.

mod access;
mod advisory;
mod ahead;
mod assumptions;
mod branches;
mod draws;
mod early_checks;
mod effects;
mod effort;
mod equalities;
mod estimate;
mod fallback;
mod first_rows;
pub mod flat;
mod guarded;
mod guards;
mod implication;
mod increment;
mod inverted;
mod join;
mod join_filters;
mod join_graph;
mod keys;
mod listed;
mod lookups;
mod moment;
mod negation;
mod parallel;
mod partitions;
mod parts;
mod preferences;
mod prune;
mod queue;
mod refine;
mod repeated;
mod rewrite;
mod row_triggers;
mod row_update;
mod semi_joins;
mod shortcut;
mod simplify;
mod steady_columns;
mod unbinding;
mod unfit_partitions;
mod whole_groups;
mod widening;

pub(crate) use keys::listed_values;
pub(crate) use partitions::enter_partitions;
use std::collections::BTreeSet;

use tidepool_types::Result;

pub(crate) use self::advisory::advisory_lock_of;
pub use self::assumptions::Assumptions;
use self::estimate::Estimator;
pub use self::estimate::Evidence;
pub(crate) use self::fallback::MOST_FALLBACK_ROWS;
pub use self::guarded::Guarded;
pub use self::implication::{becomes_null, implies};
pub use self::increment::IncrementPlan;
pub use self::listed::ListedIncrements;
pub use self::negation::is_spelled_out;
pub use self::parts::IncrementPart;
pub use self::preferences::Preferences;
pub use self::refine::{Refinement, needs_constants};
use self::rewrite::Planner;
pub use self::row_update::RowUpdate;
pub use self::shortcut::Shortcut;
pub use self::simplify::{foldable_parts, simplify};
pub use self::unfit_partitions::{Unfit, UnfitPartitions, disguise};
pub use self::widening::narrowed;
use crate::expr::{Deferred, Expr, Operation, Slot};
use crate::node::{Cte, Estimate, Kind, Node, Program, SortKey, Subquery, SubqueryForm};
use crate::parse::with_room;

/// What the operator above would like of a node's rows.
#[derive(Clone, Default)]
struct Demand {
    order: Vec<SortKey>,
    /// About how many it will read, if not all.
    rows: Option<f64>,
    /// It will surely read no more than this: see `first_rows.rs`.
    most: Option<Expr>,
}

impl Demand {
    /// What it would cost to meet the demand with a plan, sorting its rows if need be.
    fn cost_of(&self, estimate: Estimate) -> f64 {
        const SORT_COST_PER_ROW: f64 = 5.0;
        if !self.order.is_empty() && !estimate.ordered {
            return estimate.cost + estimate.rows * SORT_COST_PER_ROW;
        }
        estimate.cost * self.rows.map_or(1.0, |rows| (rows / estimate.rows).min(1.0))
    }

    /// Whether a plan's first few rows will do.
    fn ends_early(&self, estimate: Estimate) -> bool {
        self.rows.is_some() && (self.order.is_empty() || estimate.ordered)
    }

    fn unordered(&self) -> Demand {
        Demand { order: Vec::new(), rows: self.rows.filter(|_| self.order.is_empty()), most: None }
    }

    /// For the input of an operator that may drop rows.
    fn open_ended(&self) -> Demand {
        Demand { most: None, ..self.clone() }
    }
}

pub fn improve(program: &mut Program, evidence: Evidence<'_>) -> Result<Assumptions> {
    let estimator = &Estimator::new(program, evidence);
    let mut locks_rows = false;
    program
        .for_each(&mut |node| locks_rows |= matches!(node.kind, Kind::Lock(_) | Kind::Modify(_)));
    let Program { root, outputs, subqueries, ctes, calls_functions, .. } = program;
    for id in 0..ctes.len() {
        let mut node = std::mem::take(&mut ctes[id].node);
        inline_ctes(&mut node, ctes);
        node.check_depth()?;
        ctes[id].node = node;
    }
    for node in subqueries.iter_mut().map(|subquery| &mut subquery.node).chain([&mut *root]) {
        inline_ctes(node, ctes);
        node.check_depth()?;
    }

    // Only what is still reachable is planned, since folding constants can raise errors.
    let bound = subqueries.clone();
    let mut planner = Planner {
        subqueries: &bound,
        estimator,
        locks_rows,
        cte_rows: Vec::new(),
        effort: effort::Effort::default(),
        guarded_ctes: guards::guarded_ctes(ctes),
        passes_over_searches: Default::default(),
    };
    if !evidence.statistics.is_empty() {
        ctes.iter().for_each(|cte| planner.estimate_cte(cte));
    }
    let mut reached = Reached::default();
    let first_rows =
        evidence.is_for_cursor.then(|| planner.rows_for_cursor(root, outputs)).flatten();
    improve_tree(root, outputs, first_rows, &planner, &mut reached)?;
    while let Some(tree) = reached.waiting.pop() {
        let (node, outputs) = match tree {
            Tree::Subquery(id) => {
                let Subquery { node, outputs, .. } = &mut subqueries[id];
                (node, outputs)
            }
            Tree::Cte(id) => {
                let Cte { node, outputs, .. } = &mut ctes[id];
                (node, outputs)
            }
        };
        let is_exists =
            matches!(tree, Tree::Subquery(id) if matches!(bound[id].form, SubqueryForm::Exists));
        improve_tree(node, outputs, is_exists.then_some(1.0), &planner, &mut reached)?;
    }
    *calls_functions = reached.calls_functions;
    estimator.label_new_slots(&mut program.labels);
    effects::keep_order_of_effects(program);
    program.may_outdate_checks = early_checks::may_outdate_checks(program);
    let has_subqueries = reached.seen.iter().any(|tree| matches!(tree, Tree::Subquery(_)));
    let has_ctes = reached.seen.iter().any(|tree| matches!(tree, Tree::Cte(_)));
    moment::choose(program, has_subqueries, has_ctes);
    guarded::mark(program, |id| reached.seen.contains(&Tree::Subquery(id)));
    ahead::mark_read_ahead(program);
    advisory::mark_locks_ahead(program);
    parallel::add_gathers(program, estimator);
    unbinding::keep_small_tables(program, estimator);
    program.increment_parts = parts::find(program);
    Ok(estimator.oracle.assumptions())
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Tree {
    Subquery(usize),
    Cte(usize),
}

#[derive(Default)]
struct Reached {
    seen: BTreeSet<Tree>,
    waiting: Vec<Tree>,
    calls_functions: bool,
}

fn improve_tree(
    node: &mut Node,
    outputs: &[Slot],
    rows: Option<f64>,
    planner: &Planner<'_>,
    reached: &mut Reached,
) -> Result<()> {
    tidepool_types::check_interrupt()?;
    let needed = outputs.iter().copied().collect();
    prune::prune(node, &needed);
    simplify::simplify_tree(node)?;
    planner.estimator.oracle.decide_tree(node);
    guards::sink_below_lateral_calls(node);
    *node = planner.plan(std::mem::take(node), Vec::new(), &Demand { rows, ..Demand::default() });
    planner.effort.outcome()?;
    repeated::hash_repeated_scans(node);
    prune::prune(node, &needed);

    let mut found = Vec::new();
    node.for_each(&mut |node| {
        if let Kind::With { ids, .. } = &node.kind {
            found.extend(ids.iter().copied().map(Tree::Cte));
        }
        node.kind.each_expr(&mut |expr| {
            expr.for_each(&mut |part| {
                found.extend(part.subquery().map(Tree::Subquery));
                reached.calls_functions |= matches!(
                    part,
                    Expr::Apply(Operation::Deferred(Deferred::Function(_) | Deferred::Fold(_)), _)
                ) || matches!(part, Expr::Apply(Operation::Deferred(Deferred::Host(it)), _) if it.name == crate::INSTEAD_OF.name);
            });
        });
    });
    reached.waiting.extend(found.into_iter().filter(|tree| reached.seen.insert(*tree)));
    Ok(())
}

/// A CTE with one reader and no effects is put in that reader's place, where conditions can reach
/// it. One with no reader is dropped, unless it writes.
fn inline_ctes(node: &mut Node, ctes: &mut [Cte]) {
    let is_inlined = |cte: &Cte| cte.may_inline && cte.readers == 1;
    match &mut node.kind {
        Kind::ReadCte { id, outputs, .. } if is_inlined(&ctes[*id]) => {
            let cte = &mut ctes[*id];
            let copies =
                outputs.iter().zip(&cte.outputs).map(|(to, from)| (*to, Expr::Slot(*from)));
            *node = std::mem::take(&mut cte.node).projected(copies.collect());
        }
        Kind::With { ids, .. } => {
            ids.retain(|&id| ctes[id].writes || (ctes[id].readers > 0 && !is_inlined(&ctes[id])));
            let is_empty = ids.is_empty();
            with_room(|| inline_ctes(&mut node.inputs[0], ctes));
            if is_empty {
                *node = node.inputs.remove(0);
            }
        }
        _ => node.inputs.iter_mut().for_each(|input| with_room(|| inline_ctes(input, ctes))),
    }
}
