//! How many rows meet some conditions: from a table's sample where there is one, or else a guess.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use tidepool_catalog::{ObjectId, Statistics};
use tidepool_types::{Comparison, Context, Value};

use super::keys::list_length;
use crate::evaluate::Inputs;
use crate::expr::{Expr, Operation, Slot};
use crate::node::{Kind, Node, Program, TableSlots};

/// A table with no sample, or with no rows yet, is taken to be large.
const UNKNOWN_TABLE_ROWS: f64 = 1_000_000.0;
const EQUAL_SHARE: f64 = 0.005;
/// Columns of one table tend to go together, so another equality says less than the first.
const FURTHER_EQUAL_SHARE: f64 = 0.1;
const BOUND_SHARE: f64 = 0.2;
const OTHER_SHARE: f64 = 0.3;
/// A column whose values are each this common has so few that the sample shows the share of each.
const COMMON_SHARE: f64 = 0.05;

/// What the planner may go by, beside the statement itself.
#[derive(Clone, Copy, Default)]
pub struct Evidence<'a> {
    pub statistics: &'a [(ObjectId, Rc<Statistics>)],
    /// Only for estimates. The plan is right for any values.
    pub parameters: Option<&'a [Value]>,
}

pub struct Estimator<'a> {
    tables: Vec<(TableSlots, Option<&'a Statistics>)>,
    /// The slots that are plain copies of others.
    sources: BTreeMap<Slot, Slot>,
    /// The places among the tables of those that policies guard.
    guarded: Vec<usize>,
    parameters: Option<&'a [Value]>,
    slot_count: usize,
    measured: RefCell<Vec<(Vec<Expr>, f64)>>,
}

/// A column of one of [`Estimator::tables`].
#[derive(Clone, Copy)]
struct Origin {
    table: usize,
    column: u16,
}

impl<'a> Estimator<'a> {
    pub fn new(program: &Program, evidence: Evidence<'a>) -> Estimator<'a> {
        let (mut tables, mut sources, mut guarded) = (Vec::new(), BTreeMap::new(), Vec::new());
        program.for_each(&mut |node: &Node| {
            let columns = match &node.kind {
                Kind::Scan(scan) => {
                    let known = evidence.statistics.iter().find(|it| it.0 == scan.of.table.id);
                    let known = known.map(|it| &*it.1).filter(|it| it.has_rows());
                    guarded.extend(scan.is_guarded.then_some(tables.len()));
                    return tables.push((scan.of.clone(), known));
                }
                Kind::Project(columns) => columns,
                Kind::Aggregate(aggregate) => &aggregate.keys,
                _ => return,
            };
            sources.extend(columns.iter().filter_map(|(to, from)| Some((*to, from.as_slot()?))));
        });
        let (parameters, slot_count) = (evidence.parameters, program.labels.len());
        Estimator { tables, sources, guarded, parameters, slot_count, measured: RefCell::default() }
    }

    pub fn has_parameters(&self) -> bool {
        self.parameters.is_some()
    }

    pub fn rows_of(&self, of: &TableSlots) -> f64 {
        let known = self.tables.iter().find(|it| it.0.first == of.first).and_then(|it| it.1);
        known.map_or(UNKNOWN_TABLE_ROWS, |it| it.rows)
    }

    /// Whether it is a column of a table that has a sample.
    pub fn knows(&self, expr: &Expr) -> bool {
        self.origin(expr).is_some_and(|it| self.tables[it.table].1.is_some())
    }

    /// How many different values these have together, if all are columns that it knows.
    pub fn distinct<'e>(&self, exprs: impl IntoIterator<Item = &'e Expr>) -> Option<f64> {
        let mut columns = BTreeMap::<usize, Vec<u16>>::new();
        for expr in exprs {
            let origin = self.origin(expr)?;
            columns.entry(origin.table).or_default().push(origin.column);
        }
        columns.into_iter().map(|(table, at)| Some(1.0 / self.share_equal(table, at)?)).product()
    }

    /// The share of rows, or of pairs of rows, that meet all of the conditions.
    pub fn selectivity<'e>(&self, conditions: impl IntoIterator<Item = &'e Expr>) -> f64 {
        let mut share = 1.0;
        let mut measurable = BTreeMap::<usize, Vec<Expr>>::new();
        let mut fixed = BTreeMap::<usize, Vec<u16>>::new();
        let mut joined = BTreeMap::<(usize, usize), (Vec<u16>, Vec<u16>)>::new();
        for condition in conditions {
            let equality = self.equality(condition);
            let is_rare = |(it, ..): (Origin, _, _)| {
                self.share_equal(it.table, vec![it.column]).is_some_and(|it| it < COMMON_SHARE)
            };
            match (self.only_table(condition), equality) {
                (Some(table), _) if !equality.is_some_and(is_rare) => {
                    measurable.entry(table).or_default().push(condition.clone());
                }
                (_, Some((own, Some(other), _))) if own.table != other.table => {
                    let (low, high) =
                        if own.table < other.table { (own, other) } else { (other, own) };
                    let columns = joined.entry((low.table, high.table)).or_default();
                    columns.0.push(low.column);
                    columns.1.push(high.column);
                }
                (_, Some((own, None, choices))) => {
                    fixed.entry(own.table).or_default().push(own.column);
                    share *= choices;
                }
                _ => share *= self.guess(condition),
            }
        }
        let guess = |count: usize| EQUAL_SHARE * FURTHER_EQUAL_SHARE.powi(count as i32 - 1);
        for (table, columns) in fixed {
            let count = columns.len();
            share *= self.share_equal(table, columns).unwrap_or(guess(count));
        }
        // Each value of the side that has fewer is taken to be among the other's.
        for ((low, high), (left, right)) in joined {
            let count = left.len();
            let known =
                self.share_equal(low, left).into_iter().chain(self.share_equal(high, right));
            share *= known.reduce(f64::min).unwrap_or(guess(count));
        }
        let measured = measurable.into_iter().map(|(table, all)| self.measure(table, all));
        (share * measured.product::<f64>()).min(1.0)
    }

    fn guess(&self, condition: &Expr) -> f64 {
        let Expr::Apply(operation, arguments) = condition else { return OTHER_SHARE };
        match operation {
            Operation::Compare(Comparison::Equal) => EQUAL_SHARE,
            Operation::Not | Operation::Compare(Comparison::NotEqual) => 0.9,
            Operation::Compare(_) => BOUND_SHARE,
            Operation::And => self.selectivity(arguments),
            Operation::Or => {
                // Long lists are of like choices.
                let first = &arguments[..arguments.len().min(4)];
                let sum: f64 = first.iter().map(|choice| self.selectivity([choice])).sum();
                (sum * arguments.len() as f64 / first.len() as f64).min(1.0)
            }
            Operation::Function(function) if function.name == "~~" => 0.05,
            _ => OTHER_SHARE,
        }
    }

    fn origin(&self, expr: &Expr) -> Option<Origin> {
        // The arms of a recursion copy each other's slots, round and round.
        let chain = std::iter::successors(expr.as_slot(), |slot| self.sources.get(slot).copied());
        chain.take(16).find_map(|slot| {
            let table = self.tables.iter().position(|it| it.0.columns().contains(&slot.0))?;
            Some(Origin { table, column: (slot.0 - self.tables[table].0.first.0) as u16 })
        })
    }

    /// A column, any other that it equals, and else how many values it may have.
    fn equality(&self, condition: &Expr) -> Option<(Origin, Option<Origin>, f64)> {
        if let Some(value) = condition.arguments().first()
            && let Some(list) = super::keys::listed_values(condition, value)
        {
            return Some((self.origin(value)?, None, list_length(list)));
        }
        let mut sides = condition.comparisons().filter(|it| it.1 == Comparison::Equal);
        sides.find_map(|(own, _, other)| Some((self.origin(own)?, self.origin(other), 1.0)))
    }

    fn share_equal(&self, table: usize, mut columns: Vec<u16>) -> Option<f64> {
        let (of, statistics) = &self.tables[table];
        columns.sort_unstable();
        columns.dedup();
        Some((*statistics)?.share_equal(&of.table, &columns))
    }

    /// The table on whose sample the condition can be tried. Planning can't be interrupted, so that
    /// is only for operations that cost next to nothing.
    fn only_table(&self, condition: &Expr) -> Option<usize> {
        use Operation::*;
        let first = condition.slots().pop_first()?;
        let table = self.tables.iter().position(|it| it.0.contains(first) && it.1.is_some())?;
        let is_beyond = &mut |part: &Expr| match part {
            Expr::Slot(slot) => !self.tables[table].0.columns().contains(&slot.0),
            Expr::Parameter(_) => self.parameters.is_none(),
            Expr::Constant(value) => value.size_bytes() > 1024,
            Expr::Apply(Quantified { test, .. }, _) => !matches!(**test, Compare(_)),
            Expr::Apply(Function(function), _) => {
                !matches!(function.name, "~~" | "!~~" | "+" | "-" | "<" | "<=" | ">" | ">=")
            }
            Expr::Apply(operation, _) => !matches!(
                operation,
                Compare(_)
                    | Integer(..)
                    | Cast(_)
                    | And
                    | Or
                    | Not
                    | IsNull
                    | Is(_)
                    | InSorted
                    | Array
            ),
            Expr::Operand => true,
        };
        // An estimate would tell whether hidden rows meet the condition.
        let is_open = !self.guarded.contains(&table);
        (is_open && condition.size() <= 32 && !condition.any(is_beyond)).then_some(table)
    }

    fn measure(&self, table: usize, conditions: Vec<Expr>) -> f64 {
        if let Some(known) = self.measured.borrow().iter().find(|it| it.0 == conditions) {
            return known.1;
        }
        let (of, Some(statistics)) = &self.tables[table] else { return 1.0 };
        let read: crate::expr::Slots = conditions.iter().flat_map(Expr::slots).collect();
        let columns: Vec<_> = read.iter().map(|slot| (slot.0 - of.first.0) as u16).collect();
        let (mut slots, context) = (vec![Value::Null; self.slot_count], Context::default());
        let share = statistics.share_where(&of.table, &columns, |values| {
            read.iter().zip(values).for_each(|(slot, value)| slots[slot.0] = value.clone());
            let inputs = Inputs::new(&slots, self.parameters.unwrap_or_default(), &context);
            conditions.iter().all(|it| inputs.value(it).is_ok_and(|it| it.is_true()))
        });
        let guess = || conditions.iter().map(|it| self.guess(it)).product::<f64>();
        let share = if share > 0.0 { share } else { statistics.resolution().min(guess()) };
        self.measured.borrow_mut().push((conditions, share));
        share
    }
}
