//! Which keys of one tree some conditions allow, and in which order they come.

use tidepool_types::{Comparison, KeyOrder, Type, Value};

use super::assumptions::{Oracle, Question, greatest_alike};
use super::estimate::Estimator;
use crate::expr::{Expr, Operation};
use crate::node::{Access, Bound, KeyTerm, Scan, SortKey, Subquery};

/// A guess at the length of a list that is not known yet.
pub const LIST_LENGTH: f64 = 10.0;
/// Lists for several parts give a key for each combination. So many are worth it whatever the table holds.
const FEW_COMBINATIONS: f64 = 1024.0;
/// More must each spare the reading of so many rows.
const ROWS_PER_COMBINATION: f64 = 8.0;
/// They are all in memory. This holds for the longest lists that the plan may be used for.
const MAX_COMBINATIONS: f64 = 262_144.0;

/// What a tree's keys are sorted by.
pub type Parts = [(Expr, KeyOrder)];

/// The keys that some of the conditions allow.
#[derive(Default)]
pub struct Match<'a> {
    pub access: Access,
    /// The conditions behind `access.equal`, then those behind its bounds.
    pub used: Vec<&'a Expr>,
    /// How many keys or ranges that makes.
    pub ranges: f64,
}

pub struct Matcher<'a, 'e> {
    pub scan: &'a Scan,
    /// Of two that would serve, the first is used.
    pub conditions: Vec<&'a Expr>,
    pub subqueries: &'a [Subquery],
    pub estimator: &'a Estimator<'e>,
}

impl<'a> Matcher<'a, '_> {
    pub fn keys(&self, parts: &Parts) -> Match<'a> {
        let mut found = Match { ranges: 1.0, ..Match::default() };
        let (mut lists, mut most_ranges) = (Vec::<&Expr>::new(), 1.0);
        for (part, _) in parts {
            let list = || {
                let (term, condition) = self.list_for(part)?;
                if lists.contains(&condition) {
                    return Some((term, condition));
                }
                let length = match &term {
                    KeyTerm::AnyOf(list) => list_length(list, &self.estimator.oracle),
                    _ => (condition.subquery().and_then(|id| self.estimator.listed(id)))
                        .map_or(LIST_LENGTH, |it| it.rows),
                };
                most_ranges *= match &term {
                    KeyTerm::AnyOf(list) => greatest_length(list, &self.estimator.oracle),
                    _ => f64::INFINITY,
                };
                lists.push(condition);
                let rows_left = || {
                    self.estimator.rows_of(&self.scan.of)
                        * self.estimator.selectivity(found.used.iter().copied())
                };
                let ranges = found.ranges * length;
                let is_few = lists.len() > 1
                    && most_ranges <= MAX_COMBINATIONS
                    && (ranges <= FEW_COMBINATIONS || ranges * ROWS_PER_COMBINATION <= rows_left());
                (lists.len() == 1 || is_few).then(|| {
                    found.ranges *= length;
                    (term, condition)
                })
            };
            let Some((term, condition)) = self.value_for(part).or_else(list) else { break };
            found.access.equal.push(term);
            found.used.push(condition);
        }
        let Some((part, _)) = parts.get(found.access.equal.len()) else { return found };
        let (lower, upper) = (
            [Comparison::Greater, Comparison::GreaterOrEqual],
            [Comparison::Less, Comparison::LessOrEqual],
        );
        found.access.lower = self.bound(part, lower, Operation::Greatest, &mut found.used);
        found.access.upper = self.bound(part, upper, Operation::Least, &mut found.used);
        if let Some((pattern, condition)) =
            self.pattern_for(part).filter(|_| !found.access.is_bounded())
        {
            found.access.like = Some(pattern.clone());
            found.used.push(condition);
        }
        found.access.not_null = self.excludes_null(part);
        found
    }

    /// The keys of each way in which `either` can be true, if each way narrows them. That covers a
    /// list of rows, `(a, b) IN (...)`, and the comparison of rows, `(a, b) > (x, y)`, which are ORs.
    /// Also says whether those keys are exactly the ones for which it is true.
    pub fn choices(&self, either: &'a Expr, parts: &Parts) -> Option<(Vec<Match<'a>>, bool)> {
        let others = self.conditions.iter().copied().filter(|it| !std::ptr::eq(*it, either));
        let (mut choices, mut is_exact) = (Vec::new(), true);
        for case in cases(either, either.size())? {
            let conditions = case.iter().copied().chain(others.clone()).collect();
            let found = Matcher { conditions, ..*self }.keys(parts);
            let is_among =
                |used: &[&Expr], own: &Expr| used.iter().any(|it| std::ptr::eq(*it, own));
            if !case.iter().any(|own| is_among(&found.used, own)) {
                return None;
            }
            is_exact &=
                case.iter().all(|own| is_among(&found.used[..found.access.equal.len()], own));
            choices.push(found);
        }
        (!choices.is_empty()).then_some((choices, is_exact))
    }

    /// Whether it has one value for the whole scan.
    fn is_fixed(&self, expr: &Expr) -> bool {
        !expr.reads(|slot| self.scan.of.contains(slot)) && !expr.is_volatile()
    }

    /// The first condition of which `read` makes something.
    fn find<T>(&self, read: impl Fn(&'a Expr) -> Option<T>) -> Option<(T, &'a Expr)> {
        self.conditions.iter().find_map(|&condition| Some((read(condition)?, condition)))
    }

    /// How a condition compares `part` with a fixed value.
    fn compared(&self, condition: &'a Expr, part: &Expr) -> Option<(Comparison, &'a Expr)> {
        let found = condition.comparisons().find(|it| it.0 == part && self.is_fixed(it.2));
        found.map(|it| (it.1, it.2))
    }

    fn value_for(&self, part: &Expr) -> Option<(KeyTerm, &'a Expr)> {
        self.find(|condition| match (condition, self.compared(condition, part)) {
            (_, Some((Comparison::Equal, value))) => Some(KeyTerm::Value(value.clone())),
            _ if condition == part => Some(KeyTerm::Value(Expr::TRUE)),
            (Expr::Apply(Operation::Not, inner), _) if inner[0] == *part => {
                Some(KeyTerm::Value(Expr::Constant(Value::Bool(false))))
            }
            (Expr::Apply(Operation::Is(truth), inner), _) if inner[0] == *part => {
                Some(KeyTerm::Value(Expr::Constant(Value::Bool(*truth))))
            }
            (Expr::Apply(Operation::IsNull, inner), _) if inner[0] == *part => Some(KeyTerm::Null),
            _ => None,
        })
    }

    fn list_for(&self, part: &Expr) -> Option<(KeyTerm, &'a Expr)> {
        self.find(|condition| {
            if let Some(list) = listed_values(condition, part) {
                return self.is_fixed(list).then(|| KeyTerm::AnyOf(list.clone()));
            }
            let id = condition.subquery()?;
            let subquery =
                Some(&self.subqueries[id]).filter(|it| it.is_membership() && !it.correlated)?;
            let column = condition
                .arguments()
                .iter()
                .take(subquery.outputs.len())
                .position(|it| it == part)?;
            Some(KeyTerm::AnyOfSubquery { id, column })
        })
    }

    /// Of several bounds on one side, each run takes the `tightest`.
    fn bound(
        &self,
        part: &Expr,
        tests @ [_, inclusive]: [Comparison; 2],
        tightest: Operation,
        used: &mut Vec<&'a Expr>,
    ) -> Option<Bound> {
        // Any more only filter the rows. Each is compared with all those before it.
        const MOST_BOUNDS: usize = 16;
        let (mut values, mut is_included) = (Vec::<Expr>::new(), false);
        for &condition in &self.conditions {
            if values.len() == MOST_BOUNDS {
                break;
            }
            if let Some((test, value)) = self.compared(condition, part)
                && tests.contains(&test)
                && !values.contains(value)
                && (values.is_empty() || value.is_plain() || value.subquery().is_some())
            {
                is_included |= test == inclusive;
                values.push(value.clone());
                used.push(condition);
            }
        }
        Some((if values.len() > 1 { tightest.of(values) } else { values.pop()? }, is_included))
    }

    /// A LIKE pattern that may fix the first letters of `part`.
    fn pattern_for(&self, part: &Expr) -> Option<(&'a Expr, &'a Expr)> {
        self.find(|condition| match (condition, condition.arguments()) {
            (_, [_, Expr::Constant(Value::Text(pattern))]) if pattern.starts_with(['%', '_']) => {
                None
            }
            (Expr::Apply(Operation::Function(like), _), [value, pattern])
                if like.name == "~~" && like.arguments[0] == Type::Text && value == part =>
            {
                self.is_fixed(pattern).then_some(pattern)
            }
            _ => None,
        })
    }

    fn excludes_null(&self, part: &Expr) -> bool {
        let is_not_null = part.clone().null_test().negated();
        self.conditions
            .iter()
            .any(|it| **it == is_not_null || it.comparisons().any(|it| it.0 == part))
    }

    fn is_never_null(&self, part: &Expr) -> bool {
        let of = &self.scan.of;
        let column =
            part.as_slot().and_then(|slot| of.table.columns.get(slot.0.checked_sub(of.first.0)?));
        column.is_some_and(|column| column.not_null) || self.excludes_null(part)
    }

    /// Whether reading keys in reverse, or else forward, gives the wanted order, if either does.
    pub fn direction<'p>(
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
pub fn listed_values<'e>(condition: &'e Expr, part: &Expr) -> Option<&'e Expr> {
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

fn known_length(list: &Expr) -> Option<usize> {
    match list {
        Expr::Constant(Value::Array(array)) => Some(array.elements.len()),
        Expr::Apply(Operation::Array, elements) => Some(elements.len()),
        _ => None,
    }
}

pub fn list_length(list: &Expr, oracle: &Oracle<'_>) -> f64 {
    let length = known_length(list).map(|it| it as f64);
    length.or_else(|| oracle.size(Question::Count(list.clone()))).unwrap_or(LIST_LENGTH).max(1.0)
}

/// In any run of the plan.
fn greatest_length(list: &Expr, oracle: &Oracle<'_>) -> f64 {
    let assumed = || oracle.size(Question::Count(list.clone())).map(greatest_alike);
    known_length(list).map(|it| it as f64).or_else(assumed).unwrap_or(f64::INFINITY).max(1.0)
}

/// The ways in which a condition can be true, each as the conditions that then hold. `None` if there
/// are more than `most`.
fn cases(condition: &Expr, most: usize) -> Option<Vec<Vec<&Expr>>> {
    let mut all = Vec::new();
    match condition {
        Expr::Apply(Operation::Or, choices) => {
            for choice in choices {
                all.extend(cases(choice, most.checked_sub(all.len())?)?);
            }
        }
        Expr::Apply(Operation::And, parts) => {
            all.push(Vec::new());
            for part in parts {
                let ways = cases(part, most / all.len().max(1))?;
                let longer = |case: &Vec<_>| {
                    Vec::from_iter(ways.iter().map(|way| [&case[..], way].concat()))
                };
                all = all.iter().flat_map(longer).collect();
            }
        }
        Expr::Constant(value) if !value.is_true() => {}
        other => all.push(vec![other]),
    }
    (all.len() <= most).then_some(all)
}
