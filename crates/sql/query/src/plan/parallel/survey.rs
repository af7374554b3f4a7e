//! Whether workers can run a subtree, and how much work it is.

use std::collections::BTreeMap;

use tidepool_types::Volatility;

use crate::expr::{Deferred, Expr, Operation, Slots};
use crate::node::{JoinMethod, Kind, Node, Program, Subquery, SubqueryForm, WindowFunction};
use crate::parse::with_room;

/// Work is in the units of [`crate::node::Estimate::cost`], in which it takes one to scan a row.
const BUILT_IN_WORK: f64 = 0.5;
const FUNCTION_WORK: f64 = 20.0;
const SORT_WORK: f64 = 3.0;

pub struct Survey<'a> {
    pub program: &'a Program,
    /// The first slot of each table whose rows are locked.
    locked: Slots,
    cte_readers: BTreeMap<usize, usize>,
    /// Whether nothing that the statement runs can change a setting or the role.
    is_steady: bool,
    keeps_functions: bool,
}

/// Of a subtree, with all the subqueries and CTEs that it reaches.
#[derive(Default)]
pub struct Findings {
    pub work: f64,
    pub calls_functions: bool,
    pub reads_catalog: bool,
    /// How many nodes run each.
    pub subquery_users: BTreeMap<usize, usize>,
    cte_readers: BTreeMap<usize, usize>,
}

impl<'a> Survey<'a> {
    pub fn of(program: &'a Program, keeps_functions: bool) -> Survey<'a> {
        let mut survey = Survey {
            program,
            locked: Slots::new(),
            cte_readers: BTreeMap::new(),
            is_steady: true,
            keeps_functions,
        };
        let (mut waiting, mut seen) = (vec![&program.root], Vec::new());
        while let Some(tree) = waiting.pop() {
            if !seen.contains(&std::ptr::from_ref(tree)) {
                seen.push(tree);
                tree.for_each(&mut |node| survey.note(node, &mut waiting));
            }
        }
        survey
    }

    fn note(&mut self, node: &Node, trees: &mut Vec<&'a Node>) {
        trees
            .extend(node.kind.subqueries().into_iter().map(|id| &self.program.subqueries[id].node));
        node.kind.each_expr(&mut |expr| self.is_steady &= !expr.calls_volatile());
        match &node.kind {
            Kind::With { ids, .. } => {
                trees.extend(ids.iter().map(|id| &self.program.ctes[*id].node))
            }
            Kind::ReadCte { id, .. } => *self.cte_readers.entry(*id).or_default() += 1,
            Kind::Lock(lock) => self.locked.extend(lock.targets.iter().map(|it| it.of.first)),
            Kind::Modify(modify) => self.is_steady &= modify.may_read_ahead,
            _ => {}
        }
    }

    /// `None` if workers can't run it. A CTE is made only once, so they must have all of its readers or none.
    pub fn examine(&self, node: &Node) -> Option<Findings> {
        let mut findings = Findings::default();
        let is_portable = self.is_portable(node, &mut findings)
            && findings
                .cte_readers
                .iter()
                .all(|(id, count)| self.cte_readers.get(id) == Some(count));
        is_portable.then_some(findings)
    }

    fn is_portable(&self, node: &Node, findings: &mut Findings) -> bool {
        let is_first_use = |counts: &mut BTreeMap<usize, usize>, id| {
            *counts.entry(id).and_modify(|count| *count += 1).or_insert(1) == 1
        };
        let mut is_portable = match &node.kind {
            Kind::Computed { .. } | Kind::Lock(_) | Kind::Modify(_) | Kind::Recursive { .. } => {
                false
            }
            Kind::Fallback { .. } => false,
            Kind::Scan(scan) => {
                scan.row_use != tidepool_catalog::RowUse::Write
                    && !self.locked.contains(&scan.of.first)
                    && scan.access.searches.is_empty()
            }
            Kind::ReadCte { id, outer, .. } => {
                let cte = &self.program.ctes[*id];
                outer.is_empty()
                    && !cte.writes
                    && (!is_first_use(&mut findings.cte_readers, *id)
                        || with_room(|| self.is_portable(&cte.node, findings)))
            }
            Kind::Aggregate(aggregate) => aggregate.calls.iter().all(|it| it.function.can_travel()),
            Kind::Window(window) => window.calls.iter().all(|call| match &call.function {
                WindowFunction::Aggregate(function) => function.can_travel(),
                _ => true,
            }),
            kind => !kind.orders_groups(),
        };
        node.kind
            .each_expr(&mut |expr| is_portable = is_portable && self.can_travel(expr, findings));
        findings.work += own_work(node, &self.program.subqueries);
        is_portable
            && node.inputs.iter().all(|input| with_room(|| self.is_portable(input, findings)))
            && node.kind.subqueries().into_iter().all(|id| {
                let Subquery { node, form, .. } = &self.program.subqueries[id];
                let test = if let SubqueryForm::Quantified { test, .. } = form {
                    test
                } else {
                    &Expr::NULL
                };
                !is_first_use(&mut findings.subquery_users, id)
                    || self.can_travel(test, findings)
                        && with_room(|| self.is_portable(node, findings))
            })
    }

    fn can_travel(&self, expr: &Expr, findings: &mut Findings) -> bool {
        !expr.any(&mut |part| matches!(part, Expr::Apply(it, _) if !self.can_apply(it, findings)))
    }

    fn can_apply(&self, operation: &Operation, findings: &mut Findings) -> bool {
        match operation {
            _ if operation.volatility() == Volatility::Volatile => false,
            Operation::Function(function) | Operation::Integer(_, function) => {
                let mut types = function.arguments.iter().chain([&function.result]);
                findings.reads_catalog |= types.any(may_name_objects);
                function.can_travel()
            }
            Operation::Cast(cast) => {
                findings.reads_catalog |=
                    may_name_objects(&cast.from) || may_name_objects(&cast.to);
                true
            }
            Operation::Same(test) | Operation::Quantified { test, .. } => {
                self.can_apply(test, findings)
            }
            Operation::Deferred(Deferred::Subquery { .. }) => true,
            Operation::Deferred(Deferred::Host(function)) => {
                findings.reads_catalog = true;
                self.is_steady && function.can_travel()
            }
            Operation::Deferred(Deferred::Function(function)) => {
                (findings.calls_functions, findings.reads_catalog) = (true, true);
                self.is_steady
                    && !self.keeps_functions
                    && !function.is_sealed
                    && !function
                        .settings
                        .iter()
                        .any(|it| it.0.to_ascii_lowercase().starts_with("pgaudit."))
                    && function.annotations.parallel.as_deref() == Some("SAFE")
            }
            Operation::Deferred(_) => false,
            _ => true,
        }
    }
}

fn may_name_objects(of: &tidepool_types::Type) -> bool {
    let of = of.element().unwrap_or(of);
    match of.fields() {
        Some(fields) => fields.iter().any(|field| may_name_objects(&field.1)),
        None => of.is_object_name() || matches!(of, tidepool_types::Type::Record(_)),
    }
}

/// Without that of the inputs that are run once.
pub fn own_work(node: &Node, subqueries: &[Subquery]) -> f64 {
    let rows_of = |input: usize| node.inputs.get(input).unwrap_or(node).estimate.rows;
    let (mut fixed, mut for_each_row) = (0.0, 0.0);
    match &node.kind {
        Kind::Scan(_) => fixed = node.estimate.cost,
        Kind::Join(join) if matches!(join.method, JoinMethod::Hash { .. }) => {
            fixed = rows_of(0).max(node.estimate.rows) + rows_of(1);
            if matches!(&join.method, JoinMethod::Hash { keys, .. } if keys.is_empty()) {
                for_each_row = rows_of(1) / 2.0;
            }
        }
        Kind::Join(_) => for_each_row = work_of_a_pass(&node.inputs[1]),
        Kind::Aggregate(it) => {
            for_each_row = (it.sets.len() * (it.keys.len() + it.calls.len())) as f64 / 2.0
        }
        Kind::Sort { .. } | Kind::Window(_) | Kind::SetOperation { .. } => for_each_row = SORT_WORK,
        _ => {}
    }
    node.kind.each_expr(&mut |expr| {
        expr.for_each(&mut |part| {
            for_each_row += match part {
                Expr::Apply(Operation::Function(_) | Operation::Cast(_), _) => BUILT_IN_WORK,
                Expr::Apply(Operation::Deferred(Deferred::Function(_)), _) => FUNCTION_WORK,
                _ => {
                    let subquery = part.subquery().map(|id| &subqueries[id]);
                    subquery.filter(|it| it.correlated).map_or(0.0, |it| work_of_a_pass(&it.node))
                }
            }
        });
    });
    fixed + for_each_row * rows_of(0)
}

/// Of a tree that is run for each outer row. Its round trips are shared with other rows, and so are its whole scans.
fn work_of_a_pass(tree: &Node) -> f64 {
    const LEAST: f64 = 10.0;
    let mut cost = tree.estimate.cost;
    tree.for_each(&mut |node| {
        if let Kind::Repeated(_) = node.kind {
            cost -= node.estimate.cost;
        }
    });
    LEAST.max(cost / 2.0)
}
