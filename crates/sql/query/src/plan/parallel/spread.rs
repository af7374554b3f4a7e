//! [`Spreader`]: rewrites a subtree so that all workers can run it together.
//!
//! It goes from the scans up. Each result is a [`Part`], which says where its rows are. An operator that needs them
//! elsewhere gets an exchange below it.

use std::collections::BTreeMap;

use super::survey::{Findings, own_work};
use super::{Appetite, appetite_for};
use crate::expr::{Expr, Slot};
use crate::node::{Exchange, Kind, Node, Program, Route, SortKey};
use crate::parse::{with_deep_stack, with_room};
use crate::plan::estimate::Estimator;
use crate::plan::prune::prune;
use crate::plan::rewrite::passing;

/// One worker does less than this alone, or each does it for itself.
pub(super) const SMALL_WORK: f64 = 2000.0;
/// So few rows lie on too few leaves to be shared evenly.
const FEW_ROWS_PER_WORKER: f64 = 1000.0;
/// A row that takes this much is worth sending to another worker.
const HEAVY_ROW_WORK: f64 = 8.0;

pub struct Spreader<'a, 'e> {
    pub(super) serial: &'a Program,
    pub(super) estimator: &'a Estimator<'e>,
    pub(super) findings: Findings,
    pub(super) workers: f64,
    /// It has only the subqueries and CTEs that have been met.
    pub(super) fragment: Program,
    pub(super) met_subqueries: Vec<usize>,
    /// Where the rows of each are, and whether their order counts.
    pub(super) met_ctes: BTreeMap<usize, (Place, bool)>,
    last_number: u32,
    shared_work: f64,
    /// The costs of the shared scans whose tables have a sample, and of those whose sizes are only guessed.
    scanned: [f64; 2],
}

pub(super) struct Part {
    pub node: Node,
    pub place: Place,
    /// Of each worker's rows, if they are spread.
    pub order: Vec<SortKey>,
    /// Whether the serial plan's rows have an order that must be kept.
    pub is_ordered: bool,
}

#[derive(Clone, PartialEq)]
pub(super) enum Place {
    /// Any worker that runs it gets all the rows, and the same ones.
    Anywhere,
    /// Only the first worker may run it.
    First,
    /// Each worker has some. If they were dealt by hash: for each of the keys, the expressions that equal it.
    Spread(Vec<Vec<Expr>>),
}

impl Part {
    pub fn unordered(node: Node, place: Place) -> Part {
        Part { node, place, order: Vec::new(), is_ordered: false }
    }

    pub fn in_any_order(self) -> Part {
        Part::unordered(self.node, self.place)
    }

    pub fn is_spread(&self) -> bool {
        matches!(self.place, Place::Spread(_))
    }

    /// One worker's order can't be restored once its rows are spread.
    pub fn may_move(&self) -> bool {
        self.is_spread() || !self.is_ordered
    }

    /// If rows that agree in these keys are at one worker: the positions of those that they were dealt by.
    pub fn dealt_by(&self, keys: &[Expr]) -> Option<Vec<usize>> {
        let Place::Spread(dealt) = &self.place else { return None };
        let positions = dealt.iter().map(|equal| keys.iter().position(|key| equal.contains(key)));
        positions.collect::<Option<_>>().filter(|_| !dealt.is_empty())
    }

    /// As the first input of `parent`, which keeps its rows where they are and in their order.
    pub fn below(self, mut parent: Node) -> Part {
        parent.inputs.insert(0, self.node);
        Part { node: parent, ..self }
    }
}

impl<'a, 'e> Spreader<'a, 'e> {
    pub fn new(
        serial: &'a Program,
        estimator: &'a Estimator<'e>,
        findings: Findings,
        workers: usize,
    ) -> Self {
        let fragment = Program {
            subqueries: vec![Default::default(); serial.subqueries.len()],
            ctes: vec![Default::default(); serial.ctes.len()],
            calls_functions: findings.calls_functions,
            labels: serial.labels.clone(),
            ..Program::default()
        };
        let (met_subqueries, met_ctes, last_number, shared_work, scanned) = Default::default();
        let workers = workers as f64;
        Spreader {
            serial,
            estimator,
            findings,
            workers,
            fragment,
            met_subqueries,
            met_ctes,
            last_number,
            shared_work,
            scanned,
        }
    }

    /// What each worker runs, and how much of the work they share. `None` if they would share none.
    pub fn fragment(mut self, node: &Node, appetite: Appetite) -> Option<(Program, f64)> {
        let part = self.spread(with_deep_stack(|| node.clone()), appetite);
        let mut root = self.exchange(part, Route::Leader).node;
        prune(&mut root, &node.carried.iter().copied().collect());
        let Program { subqueries, ctes, .. } = &mut self.fragment;
        let subqueries = subqueries.iter_mut().map(|it| (&mut it.node, &it.outputs));
        for (tree, outputs) in
            subqueries.chain(ctes.iter_mut().map(|it| (&mut it.node, &it.outputs)))
        {
            prune(tree, &outputs.iter().copied().collect());
        }
        // A table that has no sample is taken to be large, but is most often new and empty.
        let [known, guessed] = self.scanned;
        let work = if guessed > 0.0 { known } else { self.shared_work };
        (self.shared_work > 0.0).then_some((Program { root, ..self.fragment }, work))
    }

    pub(super) fn is_small(&self, work: f64) -> bool {
        work < SMALL_WORK && !self.estimator.parallelism().is_forced
    }

    /// For streams and scans.
    pub(super) fn new_number(&mut self) -> u32 {
        self.last_number += 1;
        self.last_number
    }

    /// For a node that is run once.
    pub(super) fn spread(&mut self, node: Node, appetite: Appetite) -> Part {
        let work = own_work(&node, &self.serial.subqueries);
        let part = with_room(|| self.spread_node(node, appetite, work));
        let is_final = |node: &Node| matches!(&node.kind, Kind::Aggregate(it) if it.phase != Default::default());
        if part.is_spread() || is_final(&part.node) {
            self.shared_work += work;
        }
        // Those that have not had a better place by now.
        self.serve_subqueries(&part.node.kind, None);
        part
    }

    /// Takes the first input out of `node`.
    pub(super) fn spread_input(&mut self, node: &mut Node, appetite: Appetite) -> Part {
        let appetite = appetite_for(node, 0, appetite).expect("it is run once");
        self.spread(node.inputs.remove(0), appetite)
    }

    fn spread_node(&mut self, mut node: Node, appetite: Appetite, work: f64) -> Part {
        match &node.kind {
            Kind::Scan(_) | Kind::Partitions(_) => self.spread_scan(node, appetite),
            Kind::Unit | Kind::Values { .. } | Kind::Functions { .. } | Kind::Repeated(_) => {
                // The rows of a list or a function come in an order that programs rely on.
                Part { is_ordered: true, ..Part::unordered(node, Place::Anywhere) }
            }
            Kind::ReadCte { .. } => self.spread_cte_reader(node, appetite),
            // It would start the CTEs afresh, after earlier stages have read them.
            Kind::With { .. } => self.spread_input(&mut node, appetite),
            Kind::Filter(_) | Kind::Project(_) => {
                let input = self.spread_input(&mut node, appetite);
                let mut input = self.ready_for_each_row(input, &mut node, appetite, work);
                if let (Kind::Project(columns), Place::Spread(dealt)) =
                    (&node.kind, &mut input.place)
                {
                    for equal in dealt {
                        let copies = columns.iter().filter(|it| equal.contains(&it.1));
                        equal.extend(Vec::from_iter(copies.map(|it| Expr::Slot(it.0))));
                    }
                }
                input.below(node)
            }
            Kind::Join(_) => self.spread_join(node, appetite, work),
            Kind::Aggregate(_) => self.spread_aggregate(node, appetite),
            Kind::Sort { .. } | Kind::Presorted(_) => self.spread_sort(node, appetite, &[]),
            Kind::Window(_) | Kind::Distinct(_) => self.spread_by_groups(node, appetite),
            Kind::Append | Kind::SetOperation { .. } => self.spread_arms(node, appetite),
            _ => {
                let input = self.spread_input(&mut node, appetite);
                self.at_first(input).below(node)
            }
        }
    }

    pub(super) fn spread_scan(&mut self, mut node: Node, appetite: Appetite) -> Part {
        let (mut is_ordered, mut is_by_ranges) = (false, true);
        node.for_each(&mut |node| match &node.kind {
            Kind::Scan(scan) => {
                is_ordered |= scan.keeps_order;
                is_by_ranges &= !scan.reads_whole_keys() && !scan.access.has_subquery();
            }
            kind => {
                is_by_ranges &= matches!(kind, Kind::Partitions(_) | Kind::Filter(_) | Kind::Append)
            }
        });
        node.for_each(&mut |arm| self.serve_subqueries(&arm.kind, None));
        if appetite == Appetite::First
            || is_ordered
            || !is_by_ranges
            || self.is_small(node.estimate.cost)
        {
            is_ordered |= appetite == Appetite::First;
            return Part { is_ordered, ..Part::unordered(node, Place::Anywhere) };
        }
        let arms = node
            .inputs
            .iter()
            .flat_map(|arm| std::iter::successors(Some(arm), |it| it.inputs.first()));
        self.shared_work += arms.map(|it| own_work(it, &self.serial.subqueries)).sum::<f64>();
        node.for_each_mut(&mut |node| match &mut node.kind {
            Kind::Scan(scan) => {
                scan.share = Some(self.new_number());
                self.scanned[usize::from(!self.estimator.has_sample(&scan.of))] +=
                    node.estimate.cost;
            }
            Kind::Partitions(scan) => scan.order.clear(),
            _ => {}
        });
        Part::unordered(node, Place::Spread(Vec::new()))
    }

    fn spread_arms(&mut self, mut node: Node, appetite: Appetite) -> Part {
        let arms =
            Vec::from_iter((0..node.inputs.len()).map(|_| self.spread_input(&mut node, appetite)));
        let keys = match &node.kind {
            Kind::SetOperation { columns, .. } => {
                Some(Vec::from_iter(columns.iter().copied().map(Expr::Slot)))
            }
            _ => None,
        };
        let is_ordered = keys.is_none() && arms.iter().any(|arm| arm.is_ordered);
        if is_ordered || !arms.iter().any(Part::is_spread) {
            let is_anywhere = arms.iter().all(|arm| arm.place == Place::Anywhere);
            node.inputs = arms.into_iter().map(|arm| self.at_first(arm).node).collect();
            let place = if is_anywhere { Place::Anywhere } else { Place::First };
            return Part { is_ordered, ..Part::unordered(node, place) };
        }
        for arm in arms {
            node.inputs.push(match &keys {
                Some(keys) => self.exchange(arm.in_any_order(), Route::Hash(keys.clone())).node,
                None => once(arm),
            });
        }
        Part::unordered(node, Place::Spread(Vec::new()))
    }

    /// Few rows that each take much work are dealt out evenly.
    pub(super) fn evened_out(&mut self, input: Part, work: f64) -> Part {
        let rows = input.node.estimate.rows;
        let is_uneven = match &input.place {
            Place::Spread(dealt) => dealt.is_empty() && rows < FEW_ROWS_PER_WORKER * self.workers,
            _ => true,
        };
        let mut source = &input.node;
        while let (Kind::Filter(_) | Kind::Project(_) | Kind::Join(_), Some(first)) =
            (&source.kind, source.inputs.first())
        {
            source = first;
        }
        let is_dealt =
            matches!(&source.kind, Kind::Exchange(it) if matches!(it.route, Route::InTurn));
        let is_heavy = work
            >= HEAVY_ROW_WORK * rows * self.estimator.parallelism().reluctance.min(1.0)
            && !self.is_small(work / self.workers);
        match is_uneven && !is_dealt && is_heavy && !input.is_ordered {
            true => self.exchange(input, Route::InTurn),
            false => input,
        }
    }

    pub(super) fn exchange(&mut self, part: Part, route: Route) -> Part {
        let (order, is_ordered) = (part.order.clone(), part.is_ordered);
        let (place, kept) = match &route {
            Route::Hash(keys) => {
                (Place::Spread(keys.iter().map(|it| vec![it.clone()]).collect()), order.clone())
            }
            Route::InTurn => (Place::Spread(Vec::new()), order.clone()),
            Route::Everyone | Route::First | Route::Leader => (Place::First, Vec::new()),
        };
        let stream = self.new_number();
        let exchange = Exchange {
            stream,
            route,
            order,
            is_reread: false,
            filters: Vec::new(),
            tally: None,
            condition: None,
        };
        Part {
            node: passing(Kind::Exchange(Box::new(exchange)), once(part)),
            place,
            order: kept,
            is_ordered,
        }
    }

    pub(super) fn at_first(&mut self, part: Part) -> Part {
        match part.is_spread() {
            true => self.exchange(part, Route::First),
            false => Part { place: Place::First, ..part },
        }
    }

    /// A node that gives every worker all the rows.
    pub(super) fn everywhere(&mut self, part: Part) -> Node {
        match part.place == Place::Anywhere && part.node.estimate.cost < SMALL_WORK {
            true => part.node,
            false => self.exchange(part, Route::Everyone).node,
        }
    }

    pub(super) fn new_slot(&mut self, label: &str) -> Slot {
        self.fragment.labels.push(label.into());
        Slot(self.fragment.labels.len() - 1)
    }
}

/// A node that gives each row in just one worker.
fn once(part: Part) -> Node {
    if part.is_spread() { part.node } else { passing(Kind::Solo, part.node) }
}
