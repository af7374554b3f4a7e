//! What a table's valid CHECK and NOT NULL constraints prove of its rows, so that DDL need not read them.
//!
//! The constraints are turned into *cases*, one of which each row falls under. A case says what is known
//! of some expressions over the row. What is not understood is left out, which only proves less.

use tidepool_catalog::{ObjectId, PartitionBound, PartitionMap, Restriction, Table};
use tidepool_types::{Comparison, Value};

use super::TableLayout;
use crate::expr::{Expr, Operation, Slot};
use crate::partitions::Router;
use crate::plan::listed_values;

const MAX_CASES: usize = 4096;

/// For each of the expressions.
type Case = Vec<Restriction>;

impl TableLayout {
    pub fn proves_not_null(&self, column: u16) -> bool {
        let cases = self.cases(&[Expr::Slot(Slot(column.into()))]);
        cases.iter().all(|case| !may_be(&case[0], &Value::Null))
    }

    /// Whether every row lies within the bounds of the table and of all its ancestors.
    pub fn proves_bounds(&self) -> bool {
        let routers = self.partitions.iter().flat_map(|all| all.routers.values());
        routers.into_iter().all(|router| {
            let Some(own) = self.ancestor_below(router) else { return true };
            match (&own.partition.as_ref().expect("it is below").bound, &router.table.partitioning)
            {
                (PartitionBound::Default, _) => {
                    rule_out(&self.cases(&router.key), router, |it| it != own.id)
                }
                (_, None) => false,
                (bound, Some(partitioning)) => {
                    let (mut map, elsewhere) =
                        (PartitionMap::new(partitioning, [].iter()), router.table.id);
                    map.add(own.id, bound);
                    map.add(elsewhere, &PartitionBound::Default);
                    !matches!(bound, PartitionBound::Hash { .. })
                        && self
                            .cases(&router.key)
                            .iter()
                            .all(|it| !map.candidates(it).contains(&elsewhere))
                }
            }
        })
    }

    /// Whether no row of this table, which is or lies in a default partition, belongs in a new sibling of that.
    pub fn proves_outside(&self, sibling: &Table) -> bool {
        let parent = sibling.partition.as_ref().map(|it| it.parent);
        let router =
            self.partitions.as_ref().zip(parent).and_then(|(all, id)| all.routers.get(&id));
        router
            .is_some_and(|router| rule_out(&self.cases(&router.key), router, |it| it == sibling.id))
    }

    /// The router's own partition that this table is, or lies in.
    fn ancestor_below(&self, router: &Router) -> Option<&Table> {
        let (mut table, routers) = (&*self.table, &self.partitions.as_ref()?.routers);
        while table.partition.as_ref()?.parent != router.table.id {
            table = &routers.get(&table.partition.as_ref()?.parent)?.table;
        }
        Some(table)
    }

    fn cases(&self, parts: &[Expr]) -> Vec<Case> {
        let is_not_null =
            |part: &Expr| part.as_slot().is_some_and(|it| self.table.columns[it.0].not_null);
        let declared =
            |part| Restriction { is_not_null: is_not_null(part), ..Restriction::default() };
        let valid = self.table.checks.iter().zip(&self.checks).filter(|it| it.0.validated);
        valid.fold(vec![parts.iter().map(declared).collect()], |known, (_, check)| {
            let mut check = check.clone();
            _ = crate::plan::simplify(&mut check);
            narrow(known, &check, false, parts)
        })
    }
}

/// Whether none of the cases has a key that belongs in one of a router's partitions.
fn rule_out(cases: &[Case], router: &Router, is_wanted: impl Fn(ObjectId) -> bool) -> bool {
    let listed = Vec::from_iter(router.map.listed_values().filter(|it| is_wanted(it.1)));
    cases.iter().all(|case| match listed.is_empty() {
        true => !router.map.candidates(case).into_iter().any(&is_wanted),
        false => !listed.iter().any(|(value, _)| may_be(&case[0], value)),
    })
}

/// The cases among `known` in which a condition, or its negation, is true or NULL. A CHECK lets both pass.
fn narrow(known: Vec<Case>, condition: &Expr, is_negated: bool, parts: &[Expr]) -> Vec<Case> {
    let narrowed: Vec<Case> = match (condition, condition.arguments()) {
        (Expr::Apply(Operation::Not, _), [inner]) => {
            return narrow(known, inner, !is_negated, parts);
        }
        (Expr::Apply(join @ (Operation::And | Operation::Or), _), all) => {
            if (*join == Operation::And) != is_negated {
                return all.iter().fold(known, |known, it| narrow(known, it, is_negated, parts));
            }
            let mut cases = Vec::new();
            for choice in all {
                let some = narrow(known.clone(), choice, is_negated, parts);
                if some == known || cases.len() > MAX_CASES {
                    return known;
                }
                cases.extend(some);
            }
            cases
        }
        _ => {
            let mut told = parts
                .iter()
                .enumerate()
                .filter_map(|(at, part)| Some((at, choices(condition, is_negated, part)?)));
            let Some((at, choices)) = told.next() else { return known };
            let pairs = known.iter().flat_map(|case| choices.iter().map(move |it| (case, it)));
            let meet = |(case, choice): (&Case, _)| {
                let mut case = case.clone();
                case[at] = both(&case[at], choice)?;
                Some(case)
            };
            pairs.filter_map(meet).collect()
        }
    };
    if narrowed.len() > MAX_CASES { known } else { narrowed }
}

/// The ways in which `part` can make a plain condition, or its negation, true or NULL.
fn choices(condition: &Expr, is_negated: bool, part: &Expr) -> Option<Vec<Restriction>> {
    let among = |values| Restriction { among: Some(values), ..Restriction::default() };
    let within = |bounds| Restriction { bounds, is_not_null: true, among: None };
    let (tests, is_any) = match (condition, condition.arguments()) {
        (Expr::Apply(Operation::IsNull, _), [value]) if value == part => {
            return Some(vec![if is_negated {
                within(Vec::new())
            } else {
                among(vec![Value::Null])
            }]);
        }
        _ if condition == part => (vec![(Comparison::Equal, Value::Bool(true))], true),
        (Expr::Apply(Operation::Quantified { test, all: true }, _), [value, list])
            if value == part && **test == Operation::Compare(Comparison::NotEqual) =>
        {
            (elements(list)?.map(|it| (Comparison::NotEqual, it)).collect(), false)
        }
        _ if let Some(list) = listed_values(condition, part) => {
            (elements(list)?.map(|it| (Comparison::Equal, it)).collect(), true)
        }
        _ => {
            let (_, test, other) = condition.comparisons().find(|it| it.0 == part)?;
            (vec![(test, other.as_constant()?.clone())], true)
        }
    };
    if tests.iter().any(|it| it.1.is_null()) {
        return None;
    }
    let tests =
        tests.into_iter().map(|(test, it)| (if is_negated { test.negated() } else { test }, it));
    let tests = Vec::from_iter(tests);
    let passing = match (is_any != is_negated || tests.len() == 1)
        && tests.iter().all(|it| it.0 == Comparison::Equal)
    {
        true => among(tests.into_iter().map(|it| it.1).collect()),
        false => within(tests),
    };
    Some(vec![passing, among(vec![Value::Null])])
}

fn elements(list: &Expr) -> Option<impl Iterator<Item = Value>> {
    match list.as_constant()? {
        Value::Array(array) if !array.elements.is_empty() => Some(array.elements.iter().cloned()),
        _ => None,
    }
}

/// `None` if no value is left.
fn both(one: &Restriction, other: &Restriction) -> Option<Restriction> {
    let Some(values) = one.among.as_ref().or(other.among.as_ref()) else {
        let bounds = [&one.bounds[..], &other.bounds].concat();
        return Some(Restriction {
            bounds,
            is_not_null: one.is_not_null || other.is_not_null,
            among: None,
        });
    };
    let left =
        Vec::from_iter(values.iter().filter(|it| may_be(one, it) && may_be(other, it)).cloned());
    let is_not_null = !left.iter().any(Value::is_null);
    (!left.is_empty()).then(|| Restriction { among: Some(left), is_not_null, bounds: Vec::new() })
}

fn may_be(known: &Restriction, value: &Value) -> bool {
    known.among.as_ref().is_none_or(|all| all.contains(value))
        && match value {
            Value::Null => !known.is_not_null,
            _ => known.bounds.iter().all(|(test, limit)| test.holds(value.cmp(limit))),
        }
}
