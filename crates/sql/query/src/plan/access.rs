//! Choosing how to read one table.

use tidepool_types::{Comparison, KeyOrder, Type, Value};

use super::Demand;
use crate::expr::{Expr, Operation};
use crate::node::{
    Access, Bound, Estimate, KeyTerm, Kind, Node, Scan, SortKey, Subquery, SubqueryForm,
};

const TABLE_ROWS: f64 = 100_000.0;
/// Costs are in rows read by a scan.
pub const REQUEST_COST: f64 = 20.0;
const FETCH_COST: f64 = 4.0;
/// A guess at the length of an array that is not known yet.
const LIST_LENGTH: f64 = 10.0;
/// Each choice of an OR that is scanned by itself must test all the earlier ones.
const MAX_CHOICES: usize = 16;

/// A guess at the share of rows that meet all of the conditions.
pub fn selectivity(conditions: &[Expr]) -> f64 {
    let one = |condition: &Expr| match condition {
        Expr::Apply(Operation::Compare(Comparison::Equal), _) => 0.02,
        Expr::Apply(Operation::Not | Operation::Compare(Comparison::NotEqual), _) => 0.9,
        _ => 0.3,
    };
    conditions.iter().map(one).product()
}

/// The table's own tree or an index, as a list of what its keys are sorted by.
struct Path {
    index: Option<usize>,
    parts: Vec<(Expr, KeyOrder)>,
    is_unique: bool,
}

struct Matcher<'a> {
    scan: &'a Scan,
    conditions: &'a [Expr],
    subqueries: &'a [Subquery],
}

pub(super) fn plan_scan(
    scan: Scan,
    conditions: Vec<Expr>,
    demand: &Demand,
    subqueries: &[Subquery],
) -> Node {
    let is_choice = |it: &Expr| matches!(it, Expr::Apply(Operation::Or, choices) if choices.len() <= MAX_CHOICES && it.is_plain());
    if !conditions.iter().any(is_choice) {
        return plan_path(scan, conditions, demand, subqueries);
    }
    let whole = plan_path(scan.clone(), conditions.clone(), demand, subqueries);
    let mut candidates =
        (0..conditions.len()).filter(|&at| !is_narrow(&whole) && is_choice(&conditions[at]));
    candidates.find_map(|at| plan_choices(&scan, &conditions, at, subqueries)).unwrap_or(whole)
}

fn is_narrow(node: &Node) -> bool {
    matches!(&node.kind, Kind::Scan(scan) if !scan.access.equal.is_empty())
}

/// `source = 7 OR target = 7` as one scan for each choice, if each has a key to go by. A row comes
/// from the first choice that it meets.
fn plan_choices(
    scan: &Scan,
    conditions: &[Expr],
    at: usize,
    subqueries: &[Subquery],
) -> Option<Node> {
    let mut shared = conditions.to_vec();
    let (either, mut arms, mut estimate) = (shared.remove(at), Vec::new(), Estimate::default());
    for choice in either.arguments() {
        let own = choice.clone().into_conjuncts().into_iter().chain(shared.clone());
        let arm = plan_path(scan.clone(), own.collect(), &Demand::default(), subqueries);
        estimate.rows += arm.estimate.rows;
        estimate.cost += arm.estimate.cost;
        arms.push(Some(arm).filter(is_narrow)?);
        shared.push(Operation::Is(true).of([choice.clone()]).negated());
    }
    Some(Node { estimate, ..Kind::Append.over(arms) })
}

fn plan_path(
    mut scan: Scan,
    mut conditions: Vec<Expr>,
    demand: &Demand,
    subqueries: &[Subquery],
) -> Node {
    conditions.sort_by_key(Expr::may_wait);
    let matcher = Matcher { scan: &scan, conditions: &conditions, subqueries };
    let table = &scan.of.table;
    let key =
        table.key_columns().iter().map(|&at| (Expr::Slot(scan.of.column(at)), KeyOrder::ASCENDING));
    let primary =
        Path { index: None, parts: key.collect(), is_unique: table.primary_key.is_some() };

    let mut choices = vec![matcher.consider(&primary, &[], demand)];
    for (position, (index, shape)) in table.indexes.iter().zip(&*scan.indexes).enumerate() {
        if index.ready && shape.covers(&conditions) {
            let parts =
                shape.parts.iter().cloned().zip(index.parts.iter().map(|part| part.order()));
            let path =
                Path { index: Some(position), parts: parts.collect(), is_unique: index.unique };
            choices.push(matcher.consider(&path, &primary.parts, demand));
        }
    }
    let searches = super::inverted::searches(&scan, &conditions);
    if !searches.is_empty() {
        let rows = TABLE_ROWS * 0.001;
        let estimate =
            Estimate { rows, cost: 3.0 * REQUEST_COST + rows * FETCH_COST, ordered: false };
        choices.push((Access { searches, ..Access::default() }, estimate));
    }
    // The best guess at the rows holds whichever way they are read.
    let rows = choices.iter().map(|choice| choice.1.rows).fold(f64::MAX, f64::min);
    choices.iter_mut().for_each(|choice| choice.1.rows = rows);
    let cost = |choice: &(Access, Estimate)| demand.cost_of(choice.1);
    let best = choices.into_iter().min_by(|left, right| cost(left).total_cmp(&cost(right)));
    let (access, estimate) = best.unwrap_or_default();
    // Searching a list again for each row that it has found would take quadratic time.
    for (part, term) in access.equal.iter().enumerate() {
        if let KeyTerm::AnyOf(list) = term {
            let part = access
                .index
                .map_or_else(|| &primary.parts[part].0, |index| &scan.indexes[index].parts[part]);
            conditions.retain(|condition| listed_values(condition, part) != Some(list));
        }
    }
    (scan.access, scan.filter) = (access, conditions);
    Node { estimate, ..Kind::Scan(Box::new(scan)).over([]) }
}

impl Matcher<'_> {
    /// `suffix` is what orders the entries that are equal in all of the path's parts.
    fn consider(
        &self,
        path: &Path,
        suffix: &[(Expr, KeyOrder)],
        demand: &Demand,
    ) -> (Access, Estimate) {
        let mut access = Access { index: path.index, ..Access::default() };
        let (mut lookups, mut has_list) = (1.0, false);
        for (part, _) in &path.parts {
            let list = || self.list_for(part).filter(|_| !has_list);
            let Some(term) = self.value_for(part).or_else(list) else { break };
            if let KeyTerm::AnyOf(_) | KeyTerm::AnyOfSubquery(_) = &term {
                (lookups, has_list) = (length_of(&term), true);
            }
            access.equal.push(term);
        }
        let mut share = match access.equal.len() {
            0 => 1.0,
            parts => 0.001 * 0.1_f64.powi(parts as i32 - 1),
        };
        if let Some((part, _)) = path.parts.get(access.equal.len()) {
            (access.lower, access.upper) = self.bounds_for(part);
            access.not_null = self.excludes_null(part);
            if access.lower.is_none() && access.upper.is_none() {
                access.like = self.pattern_for(part);
                share *= if access.like.is_some() { 0.05 } else { 1.0 };
            }
            share *=
                [&access.lower, &access.upper].into_iter().flatten().map(|_| 0.1).product::<f64>();
        }
        let predicate = path.index.map_or(&[][..], |index| &self.scan.indexes[index].predicate);
        share *= if predicate.is_empty() { 1.0 } else { 0.05 };
        let has_null = access.equal.iter().any(|term| matches!(term, KeyTerm::Null));
        let is_point = path.is_unique && access.equal.len() == path.parts.len() && !has_null;
        let visited = if is_point { lookups } else { (TABLE_ROWS * share).max(2.0) * lookups };
        let requests = if is_point { 1.0 } else { lookups };
        let cost = match path.index {
            None => requests * REQUEST_COST + visited,
            Some(_) => 2.0 * requests * REQUEST_COST + visited * FETCH_COST,
        };

        let used = access.equal.len() + usize::from(access.is_bounded());
        let is_used = |condition: &&Expr| {
            predicate.contains(condition)
                || path.parts[..used].iter().any(|(part, _)| condition.arguments().contains(part))
        };
        let others: Vec<_> = self.conditions.iter().filter(|it| !is_used(it)).cloned().collect();
        let rows = (visited * selectivity(&others)).max(1.0);
        let direction = match is_point && !has_list {
            true => Some(false),
            false => self.direction(path.parts.iter().chain(suffix), &demand.order),
        };
        access.reverse = direction == Some(true);
        (access, Estimate { rows, cost, ordered: direction.is_some() })
    }

    /// Whether it has one value for the whole scan.
    fn is_fixed(&self, expr: &Expr) -> bool {
        !expr.reads(|slot| self.scan.of.contains(slot)) && !expr.is_volatile()
    }

    /// The fixed values that `part` is compared with.
    fn compared(&self, part: &Expr) -> impl Iterator<Item = (Comparison, &Expr)> {
        let comparisons = self.conditions.iter().flat_map(Expr::comparisons);
        comparisons.filter(move |it| it.0 == part && self.is_fixed(it.2)).map(|it| (it.1, it.2))
    }

    fn value_for(&self, part: &Expr) -> Option<KeyTerm> {
        if let Some((_, value)) = self.compared(part).find(|it| it.0 == Comparison::Equal) {
            return Some(KeyTerm::Value(value.clone()));
        }
        self.conditions.iter().find_map(|condition| match condition {
            _ if condition == part => Some(KeyTerm::Value(Expr::TRUE)),
            Expr::Apply(Operation::Not, inner) if inner[0] == *part => {
                Some(KeyTerm::Value(Expr::Constant(Value::Bool(false))))
            }
            Expr::Apply(Operation::IsNull, inner) if inner[0] == *part => Some(KeyTerm::Null),
            _ => None,
        })
    }

    fn list_for(&self, part: &Expr) -> Option<KeyTerm> {
        self.conditions.iter().find_map(|condition| match (condition, condition.arguments()) {
            _ if let Some(list) = listed_values(condition, part) => {
                self.is_fixed(list).then(|| KeyTerm::AnyOf(list.clone()))
            }
            (Expr::Apply(Operation::Or, _), choices) => {
                let values = choices.iter().map(|choice| {
                    // `(a, b) IN (...)` is an OR of ANDs, and stays as a filter.
                    let is_and = matches!(choice, Expr::Apply(Operation::And, _));
                    let tests =
                        if is_and { choice.arguments() } else { std::slice::from_ref(choice) };
                    let mut sides = tests.iter().flat_map(Expr::comparisons);
                    let found = sides.find(|it| {
                        it.0 == part && it.1 == Comparison::Equal && self.is_fixed(it.2)
                    });
                    found.map(|it| it.2.clone()).filter(Expr::is_plain)
                });
                Some(KeyTerm::AnyOf(Expr::Apply(Operation::Array, values.collect::<Option<_>>()?)))
            }
            (_, [value]) if value == part => {
                let id = condition.subquery()?;
                let Subquery { form, correlated, .. } = &self.subqueries[id];
                (matches!(form, SubqueryForm::In) && !correlated)
                    .then_some(KeyTerm::AnyOfSubquery(id))
            }
            _ => None,
        })
    }

    fn bounds_for(&self, part: &Expr) -> (Option<Bound>, Option<Bound>) {
        let bound = |strict, inclusive| {
            let found = self.compared(part).find(|it| it.0 == strict || it.0 == inclusive);
            found.map(|(test, value)| (value.clone(), test == inclusive))
        };
        let lower = bound(Comparison::Greater, Comparison::GreaterOrEqual);
        (lower, bound(Comparison::Less, Comparison::LessOrEqual))
    }

    /// A LIKE pattern that may fix the first letters of `part`.
    fn pattern_for(&self, part: &Expr) -> Option<Expr> {
        self.conditions.iter().find_map(|condition| match (condition, condition.arguments()) {
            (_, [_, Expr::Constant(Value::Text(pattern))]) if pattern.starts_with(['%', '_']) => {
                None
            }
            (Expr::Apply(Operation::Function(like), _), [value, pattern])
                if like.name == "~~" && like.arguments[0] == Type::Text && value == part =>
            {
                self.is_fixed(pattern).then(|| pattern.clone())
            }
            _ => None,
        })
    }

    fn excludes_null(&self, part: &Expr) -> bool {
        let is_not_null = part.clone().null_test().negated();
        self.conditions.contains(&is_not_null)
            || self.conditions.iter().flat_map(Expr::comparisons).any(|it| it.0 == part)
    }

    fn is_never_null(&self, part: &Expr) -> bool {
        let of = &self.scan.of;
        let column =
            part.as_slot().and_then(|slot| of.table.columns.get(slot.0.checked_sub(of.first.0)?));
        column.is_some_and(|column| column.not_null) || self.excludes_null(part)
    }

    /// Whether reading keys in reverse, or else forward, gives the wanted order, if either does.
    fn direction<'p>(
        &self,
        parts: impl Iterator<Item = &'p (Expr, KeyOrder)>,
        wanted: &[SortKey],
    ) -> Option<bool> {
        let varies = |expr: &Expr| !self.is_fixed(expr) && self.value_for(expr).is_none();
        let mut parts = parts.filter(|part| varies(&part.0));
        let (mut reverse, mut seen) = (None, Vec::new());
        for key in wanted.iter().filter(|key| varies(&key.expr)) {
            if seen.contains(&&key.expr) {
                continue;
            }
            let (part, order) =
                parts.find(|part| !seen.contains(&&part.0)).filter(|part| part.0 == key.expr)?;
            let is_reverse = *reverse.get_or_insert(order.descending != key.order.descending);
            let nulls_agree = is_reverse == (order.nulls_first != key.order.nulls_first)
                || self.is_never_null(part);
            if is_reverse != (order.descending != key.order.descending) || !nulls_agree {
                return None;
            }
            seen.push(&key.expr);
        }
        Some(reverse.unwrap_or(false))
    }
}

/// The array, if the condition is `part = ANY (array)`.
pub(super) fn listed_values<'e>(condition: &'e Expr, part: &Expr) -> Option<&'e Expr> {
    let is_in = match condition {
        Expr::Apply(Operation::Quantified { test, all: false }, _) => {
            **test == Operation::Compare(Comparison::Equal)
        }
        other => matches!(other, Expr::Apply(Operation::InSorted, _)),
    };
    match condition.arguments() {
        [value, array] if is_in && value == part => Some(array),
        _ => None,
    }
}

fn length_of(list: &KeyTerm) -> f64 {
    let known = match list {
        KeyTerm::AnyOf(Expr::Constant(Value::Array(array))) => array.elements.len(),
        KeyTerm::AnyOf(Expr::Apply(Operation::Array, elements)) => elements.len(),
        _ => return LIST_LENGTH,
    };
    // However long a list is, the table may be far longer than we have guessed.
    (known as f64).clamp(1.0, 100.0)
}
