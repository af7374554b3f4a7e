//! Handing the large parts of a finished plan to workers.
//!
//! From the root down, the first subtree that workers can run, and that gains by it, gets a [`Gather`]. The subtree stays
//! below that as it is, for when there are no workers after all.
//!
//! | File | Subject |
//! |---|---|
//! | `survey.rs` | what can run in a worker, and how much work it is |
//! | `spread.rs` | a copy of the subtree for workers, with the exchanges that it needs |
//! | `joins.rs`, `grouping.rs`, `nested.rs` | the same for joins; for aggregates, sorts and windows; for subqueries and CTEs |

mod grouping;
mod joins;
mod nested;
mod spread;
mod survey;

use std::sync::Arc;

use self::spread::Spreader;
use self::survey::Survey;
use super::Demand;
use super::estimate::Estimator;
use super::rewrite::{Planner, passing};
use crate::execute::come_together;
use crate::node::{Gather, JoinMethod, Kind, Node, Program, Subquery, SubqueryForm};
use crate::parse::with_room;
use crate::workers::Parallelism;

/// About 10 ms of one thread. Less is not worth starting workers for.
const LEAST_WORK: f64 = 100_000.0;
const WORK_PER_WORKER: f64 = 15_000.0;
/// What it costs the leader to take in a row.
const GATHERED_ROW_WORK: f64 = 4.0;

/// How many of a node's rows will be read.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Appetite {
    All,
    /// All, unless the client is a cursor or its like.
    Clients,
    First,
}

impl Parallelism {
    fn is_worth(&self, work: f64) -> bool {
        self.workers > 1 && (self.is_forced || work >= LEAST_WORK * self.reluctance)
    }
}

pub(super) fn add_gathers(program: &mut Program, estimator: &Estimator<'_>) {
    let (mut work, mut has_marks, mut has_effects) = (0.0, false, false);
    if estimator.parallelism().workers < 2 {
        return;
    }
    program.for_each(&mut |node| {
        work += survey::own_work(node, &program.subqueries);
        has_marks |= matches!(node.kind, Kind::Presorted(_));
        node.kind.each_expr(&mut |expr| has_effects |= expr.calls_volatile());
    });
    if !has_marks && !estimator.parallelism().is_worth(work) {
        return;
    }
    let serial = crate::statement::copy_of(program);
    let survey = Survey::of(&serial, estimator.parallelism().keeps_functions);
    let mut placer = Placer { survey, estimator, pending: Vec::new() };
    // What runs between two rows may change a setting that the next one depends on.
    placer.place(&mut program.root, if has_effects { Appetite::First } else { Appetite::Clients });
    let mut done = Vec::new();
    while let Some(tree) = placer.pending.pop() {
        match tree {
            _ if done.contains(&tree) => continue,
            super::Tree::Subquery(id) => {
                placer.place(&mut program.subqueries[id].node, appetite_of(&serial.subqueries[id]));
            }
            super::Tree::Cte(id) => placer.place(&mut program.ctes[id].node, Appetite::First),
        }
        done.push(tree);
    }
    program.for_each_mut(&mut |node| {
        if let Kind::Presorted(_) = node.kind {
            *node = node.inputs.remove(0);
        }
    });
}

struct Placer<'a, 'e> {
    survey: Survey<'a>,
    estimator: &'a Estimator<'e>,
    /// Those that the leader runs, at most once.
    pending: Vec<super::Tree>,
}

impl Placer<'_, '_> {
    /// For a node that is run at most once.
    fn place(&mut self, node: &mut Node, appetite: Appetite) {
        if let Some(gather) = self.gather_for(node, appetite) {
            let (estimate, carried) = (node.estimate, node.carried.clone());
            *node = Node {
                estimate,
                carried,
                ..Kind::Gather(Arc::new(gather)).over([std::mem::take(node)])
            };
            return;
        }
        let subqueries = &self.survey.program.subqueries;
        let once = node.kind.subqueries().into_iter().filter(|id| !subqueries[*id].correlated);
        self.pending.extend(once.map(super::Tree::Subquery));
        if let Kind::ReadCte { id, outer, .. } = &node.kind {
            self.pending.extend(outer.is_empty().then_some(super::Tree::Cte(*id)));
        }
        for input in 0..node.inputs.len() {
            if let Some(appetite) = appetite_for(node, input, appetite) {
                with_room(|| self.place(&mut node.inputs[input], appetite));
            }
        }
    }

    fn gather_for(&self, node: &Node, appetite: Appetite) -> Option<Gather> {
        let parallelism = self.estimator.parallelism();
        let findings = self.survey.examine(node).filter(|it| parallelism.is_worth(it.work))?;
        if !node.outer_slots().is_empty() {
            return None;
        }
        let (reads_catalog, rows) = (findings.reads_catalog, node.estimate.rows);
        let workers = match parallelism.is_forced {
            true => parallelism.workers,
            false => ((findings.work / WORK_PER_WORKER) as usize).clamp(2, parallelism.workers),
        };
        let spreader = Spreader::new(self.survey.program, self.estimator, findings, workers);
        let (fragment, shared_work) = spreader.fragment(node, appetite)?;
        let would_stream = appetite == Appetite::Clients && streams(node);
        (parallelism.is_worth(shared_work - rows * GATHERED_ROW_WORK)).then_some(Gather {
            fragment,
            workers,
            would_stream,
            reads_catalog,
        })
    }
}

/// For one input of a node. `None` if that is not simply run once.
fn appetite_for(node: &Node, input: usize, own: Appetite) -> Option<Appetite> {
    Some(match &node.kind {
        Kind::Join(join) if input == 1 => {
            return matches!(join.method, JoinMethod::Hash { .. }).then_some(Appetite::All);
        }
        Kind::Recursive { .. } if input == 1 => return None,
        Kind::Partitions(_) | Kind::Repeated(_) => return None,
        Kind::Fallback { allowances, .. } if input < allowances.len() => return None,
        Kind::Aggregate(aggregate) => {
            let keys = Vec::from_iter(aggregate.keys.iter().map(|key| &key.1));
            let is_plain = !keys.is_empty() && aggregate.sets.len() == 1;
            if is_plain && come_together(&keys, &node.inputs[0]) { own } else { Appetite::All }
        }
        Kind::Sort { .. } | Kind::SetOperation { .. } => Appetite::All,
        Kind::Modify(modify) if modify.may_read_ahead => Appetite::All,
        Kind::Limit { count, .. } if *count == crate::expr::Expr::NULL => own,
        Kind::Limit { .. } | Kind::FirstGroups { .. } | Kind::Modify(_) => Appetite::First,
        _ => own,
    })
}

fn appetite_of(subquery: &Subquery) -> Appetite {
    match subquery.form {
        SubqueryForm::Exists => Appetite::First,
        _ => Appetite::All,
    }
}

/// Whether its first rows may come long before a scan has ended.
fn streams(node: &Node) -> bool {
    let passes =
        |input: &usize| appetite_for(node, *input, Appetite::Clients) == Some(Appetite::Clients);
    matches!(node.kind, Kind::Scan(_) | Kind::Partitions(_) | Kind::ReadCte { .. })
        || (0..node.inputs.len())
            .filter(passes)
            .any(|input| with_room(|| streams(&node.inputs[input])))
}

impl Planner<'_> {
    /// For a plan that meets a demand for order with no sort.
    pub(super) fn rely_on_order(&self, mut node: Node, demand: Demand) -> Node {
        fn mark(node: &mut Node) {
            match &mut node.kind {
                Kind::Scan(scan) => scan.keeps_order = true,
                Kind::Partitions(_) | Kind::Append => node.inputs.iter_mut().for_each(mark),
                Kind::Sort { .. } => {}
                _ => node.inputs.iter_mut().take(1).for_each(|first| with_room(|| mark(first))),
            }
        }
        mark(&mut node);
        let may_sort = demand.rows.is_none() && !self.locks_rows;
        match may_sort
            && self.estimator.parallelism().is_worth(node.estimate.cost)
            && node.outer_slots().is_empty()
        {
            true => passing(Kind::Presorted(demand.order), node),
            false => node,
        }
    }
}
