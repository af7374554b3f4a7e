//! How many rows meet some conditions: from a table's sample where there is one, or else a guess.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::sync::Arc;

use tidepool_catalog::{Distribution, ObjectId, Statistics};
use tidepool_types::{Comparison, Context, Text, Value};

use super::assumptions::{Oracle, Question, Selection, Values};
use super::keys::{list_length, listed_values};
use crate::evaluate::Inputs;
use crate::expr::{Expr, Operation, Slot};
use crate::node::{Bound, Kind, Node, Program, TableSlots};

/// A table with no sample, or with no rows yet, is taken to be large, unless it is [staged](Evidence::staged).
const UNKNOWN_TABLE_ROWS: f64 = 1_000_000.0;
const EQUAL_SHARE: f64 = 0.005;
/// Columns of one table tend to go together, so another equality says less than the first.
const FURTHER_EQUAL_SHARE: f64 = 0.1;
const BOUND_SHARE: f64 = 0.2;
/// Any further ones on a column are guessed at.
const MAX_BOUNDS: usize = 8;
const OTHER_SHARE: f64 = 0.3;
/// A condition that this many rows meet shows well in the sample, and so does how it goes with others.
const COMMON_SHARE: f64 = 0.05;

/// What the planner may go by, beside the statement itself.
#[derive(Clone, Copy, Default)]
pub struct Evidence<'a> {
    pub statistics: &'a [(ObjectId, Arc<Statistics>)],
    /// About how many rows some tables have whose samples show none.
    pub staged: &'a [(ObjectId, usize)],
    /// Those of one run. See `assumptions.rs`.
    pub values: Option<Values<'a>>,
    /// The plan is for this run alone, and worth trying any condition on the samples.
    pub is_tailored: bool,
    pub parallelism: crate::workers::Parallelism,
    pub preferences: super::Preferences,
    pub is_for_cursor: bool,
}

pub struct Estimator<'a> {
    pub oracle: Oracle<'a>,
    evidence: Evidence<'a>,
    tables: Vec<(TableSlots, Cell<Knowledge<'a>>)>,
    /// The slots that are plain copies of others.
    sources: BTreeMap<Slot, Slot>,
    /// The places among the tables of those that policies guard.
    guarded: Vec<usize>,
    slot_count: usize,
    /// What each slot after those holds.
    new_slots: RefCell<Vec<Expr>>,
    listed: RefCell<BTreeMap<usize, Listed>>,
    measured: RefCell<Vec<(&'a Statistics, Vec<Expr>, f64)>>,
}

/// Of the uncorrelated subquery of an IN.
#[derive(Clone, Copy)]
pub struct Listed {
    pub rows: f64,
    /// Whether to look one value up in it is far cheaper than to make all its rows.
    pub is_better_searched: bool,
}

/// Of a table, or of the one partition of it that is being planned.
#[derive(Clone, Copy)]
struct Knowledge<'a> {
    /// It has rows.
    sample: Option<&'a Statistics>,
    rows: f64,
}

/// A column of one of [`Estimator::tables`].
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Origin {
    table: usize,
    column: u16,
}

/// The conditions that bound one column.
#[derive(Default)]
struct Range<'e> {
    lower: Option<Bound>,
    upper: Option<Bound>,
    conditions: Vec<&'e Expr>,
}

impl<'a> Evidence<'a> {
    fn of(&self, table: ObjectId) -> Option<&'a Statistics> {
        self.statistics.iter().find(|it| it.0 == table).map(|it| &*it.1)
    }
}

impl<'a> Estimator<'a> {
    pub fn new(program: &Program, evidence: Evidence<'a>) -> Estimator<'a> {
        let (mut tables, mut sources, mut guarded) = (Vec::new(), BTreeMap::new(), Vec::new());
        program.for_each(&mut |node: &Node| {
            let columns = match &node.kind {
                Kind::Scan(scan) => {
                    let sample = evidence.of(scan.of.table.id).filter(|it| it.has_rows());
                    let staged = evidence.staged.iter().find(|it| it.0 == scan.of.table.id);
                    let unsampled = staged.map_or(UNKNOWN_TABLE_ROWS, |it| it.1 as f64);
                    let rows = sample.map_or(unsampled, |it| it.rows);
                    guarded.extend(scan.is_guarded.then_some(tables.len()));
                    return tables.push((scan.of.clone(), Cell::new(Knowledge { sample, rows })));
                }
                Kind::Project(columns) => columns,
                Kind::Aggregate(aggregate) => &aggregate.keys,
                _ => return,
            };
            sources.extend(columns.iter().filter_map(|(to, from)| Some((*to, from.as_slot()?))));
        });
        let (oracle, slot_count) = (Oracle::new(evidence.values), program.labels.len());
        Estimator {
            oracle,
            evidence,
            tables,
            sources,
            guarded,
            slot_count,
            new_slots: RefCell::default(),
            listed: RefCell::default(),
            measured: RefCell::default(),
        }
    }

    pub fn parallelism(&self) -> crate::workers::Parallelism {
        self.evidence.parallelism
    }

    pub fn preferences(&self) -> &super::Preferences {
        &self.evidence.preferences
    }

    pub fn has_sample(&self, of: &TableSlots) -> bool {
        self.knowledge_of(of).is_some_and(|it| it.get().sample.is_some())
    }

    pub fn has_statistics(&self) -> bool {
        !self.evidence.statistics.is_empty()
    }

    pub fn listed(&self, subquery: usize) -> Option<Listed> {
        self.listed.borrow().get(&subquery).copied()
    }

    pub fn note_listed(&self, subquery: usize, listed: Listed) {
        self.listed.borrow_mut().insert(subquery, listed);
    }

    /// A slot that the binder has not used, for a copy of this value.
    pub fn slot_for(&self, value: &Expr) -> Slot {
        let new_slots = &mut *self.new_slots.borrow_mut();
        let position = new_slots.iter().position(|it| it == value).unwrap_or_else(|| {
            new_slots.push(value.clone());
            new_slots.len() - 1
        });
        Slot(self.slot_count + position)
    }

    pub fn label_new_slots(&self, labels: &mut Vec<Text>) {
        for value in self.new_slots.take() {
            labels.push(value.as_slot().map_or("key".into(), |slot| labels[slot.0].clone()));
        }
    }

    /// The common values of a column in order, and the share of rows that have another.
    pub fn common_values(&self, column: &Expr) -> Option<(Vec<Value>, f64)> {
        let at = self.origin(column).filter(|at| !self.guarded.contains(&at.table))?;
        let spread = self.distribution(at.table, vec![at.column])?;
        let mut values = Vec::from_iter(spread.common.iter().map(|it| it.0.clone()));
        values.sort();
        let common: f64 = spread.common.iter().map(|it| it.1).sum();
        Some((values, (1.0 - spread.null_share - common).max(0.0)))
    }

    fn knowledge_of(&self, of: &TableSlots) -> Option<&Cell<Knowledge<'a>>> {
        self.tables.iter().find(|it| it.0.first == of.first).map(|it| &it.1)
    }

    fn sample(&self, table: usize) -> Option<&'a Statistics> {
        self.tables[table].1.get().sample
    }

    pub fn rows_of(&self, of: &TableSlots) -> f64 {
        self.knowledge_of(of).map_or(UNKNOWN_TABLE_ROWS, |it| it.get().rows)
    }

    /// While `plan` runs, the table's columns are those of one partition. One that has no sample is taken to
    /// be like the others, and an empty one to be empty, unless all are.
    pub fn within<T>(&self, of: &TableSlots, partition: ObjectId, plan: impl FnOnce() -> T) -> T {
        let Some(cell) = self.knowledge_of(of).filter(|it| it.get().sample.is_some()) else {
            return plan();
        };
        let whole = cell.get();
        cell.set(match self.evidence.of(partition) {
            Some(own) if own.has_rows() => Knowledge { sample: Some(own), rows: own.rows },
            Some(own) => Knowledge { rows: own.rows.max(1.0), ..whole },
            None => {
                let leaves = of.partitions.iter().flat_map(|it| it.leaves.keys());
                let sampled = leaves.filter(|id| self.evidence.of(**id).is_some()).count();
                Knowledge { rows: (whole.rows / sampled.max(1) as f64).max(1.0), ..whole }
            }
        });
        let planned = plan();
        cell.set(whole);
        planned
    }

    /// Whether it is a column of a table that has a sample.
    pub fn knows(&self, expr: &Expr) -> bool {
        self.origin(expr).is_some_and(|it| self.sample(it.table).is_some())
    }

    /// Whether it can tell where a value lies among a column's.
    pub fn can_place(&self, column: &Expr, value: &Expr) -> bool {
        value.as_constant().is_some()
            || self.origin(column).is_some_and(|it| self.may_look_up(it, value))
    }

    fn may_look_up(&self, at: Origin, value: &Expr) -> bool {
        // A value of the partition key lies differently in each partition, and would ask for as many plans.
        let is_key =
            self.tables[at.table].0.partitions.as_ref().is_some_and(|it| it.depend_on(at.column));
        // An estimate would tell whether hidden rows have the value.
        !self.guarded.contains(&at.table)
            && self.sample(at.table).is_some()
            && (!is_key || self.evidence.is_tailored || value.as_constant().is_some())
            && self.oracle.can_compute(value)
    }

    fn share_selected(&self, at: Origin, selection: Selection) -> Option<f64> {
        let (spread, rows) =
            (self.distribution(at.table, vec![at.column])?, self.tables[at.table].1.get().rows);
        Some(self.oracle.size(Question::Rows(spread, rows, selection))? / rows)
    }

    /// The share of rows for which `column = value` or `column = ANY (list)`, if the values are known.
    fn share_of_values(&self, condition: &Expr) -> Option<f64> {
        let listed = condition
            .arguments()
            .first()
            .and_then(|it| Some((it, listed_values(condition, it)?, true)));
        let equal = condition
            .comparisons()
            .filter(|it| it.1 == Comparison::Equal)
            .map(|it| (it.0, it.2, false));
        listed.into_iter().chain(equal).find_map(|(column, value, is_list)| {
            let at = self.origin(column).filter(|at| self.may_look_up(*at, value))?;
            self.share_selected(
                at,
                if is_list { Selection::Among } else { Selection::Equal }(value.clone()),
            )
        })
    }

    /// Adds a condition to the range of its column, if it is a bound that is known and that the range lacks.
    fn add_bound<'e>(
        &self,
        condition: &'e Expr,
        ranges: &mut BTreeMap<Origin, Range<'e>>,
    ) -> Option<()> {
        use Comparison::*;
        let mut sides = condition.comparisons().filter(|it| !matches!(it.1, Equal | NotEqual));
        let (at, test, value) = sides.find_map(|(column, test, value)| {
            Some((self.origin(column).filter(|at| self.may_look_up(*at, value))?, test, value))
        })?;
        let range =
            Some(ranges.entry(at).or_default()).filter(|it| it.conditions.len() < MAX_BOUNDS)?;
        let (side, tightest) = match test {
            Less | LessOrEqual => (&mut range.upper, Operation::Least),
            _ => (&mut range.lower, Operation::Greatest),
        };
        *side = Some(match side.take() {
            Some((other, is_included)) => (tightest.of([other, value.clone()]), is_included),
            None => (value.clone(), matches!(test, LessOrEqual | GreaterOrEqual)),
        });
        range.conditions.push(condition);
        Some(())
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
        // The columns, how many times as common as typical ones their values are, and the least share of any.
        let mut fixed = BTreeMap::<usize, (Vec<u16>, f64, f64)>::new();
        let mut joined = BTreeMap::<(usize, usize), (Vec<u16>, Vec<u16>)>::new();
        let mut ranges = BTreeMap::new();
        for condition in conditions {
            if self.add_bound(condition, &mut ranges).is_some() {
                continue;
            }
            let (equality, known) = (self.equality(condition), self.share_of_values(condition));
            match (self.only_table(condition), equality) {
                (Some(table), _) if known.is_none_or(|it| it >= COMMON_SHARE) => {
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
                    let (columns, skew, least) =
                        fixed.entry(own.table).or_insert((Vec::new(), 1.0, 1.0));
                    if !columns.contains(&own.column) {
                        let typical = self.share_equal(own.table, vec![own.column]);
                        *skew *=
                            known.zip(typical).map_or(choices, |(known, typical)| known / typical);
                        columns.push(own.column);
                    }
                    *least = least.min(known.unwrap_or(1.0));
                }
                _ => share *= self.guess(condition),
            }
        }
        for (at, Range { lower, upper, conditions }) in ranges {
            match self.share_selected(at, Selection::Between(lower, upper)) {
                Some(COMMON_SHARE..)
                    if conditions.iter().all(|it| self.only_table(it) == Some(at.table)) =>
                {
                    measurable.entry(at.table).or_default().extend(conditions.into_iter().cloned());
                }
                known => share *= known.unwrap_or(BOUND_SHARE.powi(conditions.len() as i32)),
            }
        }
        let guess = |count: usize| EQUAL_SHARE * FURTHER_EQUAL_SHARE.powi(count as i32 - 1);
        for (table, (columns, skew, least)) in fixed {
            let count = columns.len();
            share *= (self.share_equal(table, columns).unwrap_or(guess(count)) * skew).min(least);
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
        let chain = std::iter::successors(expr.as_slot(), |slot| {
            match slot.0.checked_sub(self.slot_count) {
                Some(position) => self.new_slots.borrow().get(position)?.as_slot(),
                None => self.sources.get(slot).copied(),
            }
        });
        chain.take(16).find_map(|slot| {
            let table = self.tables.iter().position(|it| it.0.columns().contains(&slot.0))?;
            Some(Origin { table, column: (slot.0 - self.tables[table].0.first.0) as u16 })
        })
    }

    /// A column, any other that it equals, and else how many values it may have.
    fn equality(&self, condition: &Expr) -> Option<(Origin, Option<Origin>, f64)> {
        if let Some(value) = condition.arguments().first()
            && let Some(list) = listed_values(condition, value)
        {
            return Some((self.origin(value)?, None, list_length(list, &self.oracle)));
        }
        if let Some(listed) = condition.subquery().and_then(|id| self.listed(id)) {
            return Some((self.origin(condition.arguments().first()?)?, None, listed.rows));
        }
        let mut sides = condition.comparisons().filter(|it| it.1 == Comparison::Equal);
        sides.find_map(|(own, _, other)| Some((self.origin(own)?, self.origin(other), 1.0)))
    }

    fn distribution(&self, table: usize, mut columns: Vec<u16>) -> Option<Arc<Distribution>> {
        columns.sort_unstable();
        columns.dedup();
        Some(self.sample(table)?.distribution(&self.tables[table].0.table, &columns))
    }

    fn share_equal(&self, table: usize, columns: Vec<u16>) -> Option<f64> {
        Some(self.distribution(table, columns)?.typical_share())
    }

    /// The table on whose sample the condition can be tried. Planning can't be interrupted, so that
    /// is only for operations that cost next to nothing.
    fn only_table(&self, condition: &Expr) -> Option<usize> {
        use Operation::*;
        let first = condition.slots().pop_first()?;
        let table = self
            .tables
            .iter()
            .position(|it| it.0.contains(first) && it.1.get().sample.is_some())?;
        let is_beyond = &mut |part: &Expr| match part {
            Expr::Slot(slot) => !self.tables[table].0.columns().contains(&slot.0),
            Expr::Parameter(_) => !self.evidence.is_tailored,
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
        let (of, Some(statistics)) = (&self.tables[table].0, self.sample(table)) else {
            return 1.0;
        };
        if let Some(known) = self
            .measured
            .borrow()
            .iter()
            .find(|it| std::ptr::eq(it.0, statistics) && it.1 == conditions)
        {
            return known.2;
        }
        let read: crate::expr::Slots = conditions.iter().flat_map(Expr::slots).collect();
        let columns: Vec<_> = read.iter().map(|slot| (slot.0 - of.first.0) as u16).collect();
        let (mut slots, context) = (vec![Value::Null; self.slot_count], Context::default());
        let lists = RefCell::default();
        let share = statistics.share_where(&of.table, &columns, |values| {
            read.iter().zip(values).for_each(|(slot, value)| slots[slot.0] = value.clone());
            let inputs =
                Inputs::new(&slots, self.evidence.values.map_or(&[], |it| it.parameters), &context)
                    .with_lists(&lists);
            conditions.iter().all(|it| inputs.value(it).is_ok_and(|it| it.is_true()))
        });
        let guess = || conditions.iter().map(|it| self.guess(it)).product::<f64>();
        let share = if share > 0.0 { share } else { statistics.resolution().min(guess()) };
        self.measured.borrow_mut().push((statistics, conditions, share));
        share
    }
}
