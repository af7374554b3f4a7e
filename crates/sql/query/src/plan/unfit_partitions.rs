//! Whether a write reaches a partition that refuses it, such as a published one with no replica identity.
//!
//! PostgreSQL asks each partition that it has not ruled out while planning, even if no row there matches. That depends on
//! the parameters, so each run decides anew. One that it may have ruled out is asked here only once a row of it is written.

use tidepool_catalog::{Language, ObjectId, Strategy};
use tidepool_types::{Comparison, Result, SqlError, Type, Value, Volatility};

use super::negation::having;
use super::partitions::test_in;
use super::{implies, listed_values, simplify};
use crate::expr::{Deferred, Expr, Operation, Slot, Slots};
use crate::node::{Cte, Kind, Node, Subquery, SubqueryForm, TableSlots};
use crate::parse::with_room;
use crate::partitions::{Partitions, Relation};

/// Of the ways in which the ORs can be true.
const MAX_CASES: usize = 64;
const MAX_SIZE: usize = 300;

#[derive(Clone, Debug)]
pub struct UnfitPartitions {
    of: TableSlots,
    refusals: Vec<(ObjectId, SqlError)>,
    /// Those of the whole statement, as if all had to hold at once.
    conditions: Vec<Expr>,
    /// Columns of which a planner knows nothing but what the conditions say.
    free: Slots,
}

impl UnfitPartitions {
    pub fn new<'n>(
        of: &TableSlots,
        refusals: Vec<(ObjectId, SqlError)>,
        (subqueries, ctes): (&'n [Subquery], &'n [Cte]),
        write: &'n Node,
    ) -> UnfitPartitions {
        let (mut conditions, mut computed) = (Vec::new(), Vec::new());
        let mut free = Slots::from_iter(of.all());
        let mut required = Slots::new();
        // PostgreSQL may turn `IN (VALUES ...)` into a list, by which it prunes.
        let trees = ctes.iter().map(|it| &it.node).chain([write]);
        let all = subqueries.iter().map(|it| (&it.node, false)).chain(trees.map(|it| (it, true)));
        for (tree, joins_values) in all {
            tree.for_each(&mut |node| match &node.kind {
                Kind::Filter(own) => conditions.extend_from_slice(own),
                Kind::Join(join) => conditions.extend_from_slice(&join.conditions),
                Kind::Project(columns) => computed.extend(columns.iter().rev().cloned()),
                // PostgreSQL may have put the query in its reader's place.
                Kind::ReadCte { id, outputs, .. } => {
                    let sources = ctes[*id].outputs.iter().copied().map(Expr::Slot);
                    computed.extend(outputs.iter().copied().zip(sources))
                }
                Kind::Aggregate(aggregate) if !aggregate.shares_input_slots => {
                    // A condition on a key may be moved below.
                    computed.extend(aggregate.keys.iter().cloned());
                    free.extend(aggregate.calls.iter().map(|it| it.output));
                }
                Kind::Window(window) => free.extend(window.calls.iter().map(|it| it.output)),
                Kind::Functions { calls, ordinality } => {
                    let sets = calls.iter().filter(|it| it.returns_set && !may_unfold(&it.call));
                    free.extend(sets.flat_map(|it| &it.outputs).chain(ordinality));
                }
                Kind::Values { rows, outputs } => match &rows[..] {
                    [only] => computed.extend(outputs.iter().copied().zip(only.iter().cloned())),
                    _ if joins_values => free.extend(outputs),
                    _ => {}
                },
                Kind::Scan(scan) if scan.of.table.partitioning.is_none() => {
                    free.extend(scan.of.all());
                    let columns = scan.of.table.live_columns().filter(|it| it.1.not_null);
                    required.extend(columns.map(|it| scan.of.column(it.0)));
                }
                Kind::Scan(scan)
                    if scan.of.partitions.as_ref().is_none_or(|it| it.leaves.is_empty()) =>
                {
                    conditions.push(Expr::Constant(false.into()))
                }
                _ => {}
            });
        }
        if is_small(&conditions) {
            conditions = conditions.into_iter().map(|it| as_joined(it, subqueries)).collect();
        }
        // A view gives the table's columns new slots.
        computed.retain(|it| it.1.size() <= MAX_SIZE);
        while is_small(&conditions)
            && let read = Slots::from_iter(conditions.iter().flat_map(Expr::slots))
            && let Some(at) = computed.iter().position(|it| read.contains(&it.0))
        {
            let (slot, value) = computed.remove(at);
            replace_in(&mut conditions, |it| (it.as_slot() == Some(slot)).then(|| value.clone()));
            // Each arm of a UNION fills it in its own way.
            if computed.iter().any(|it| it.0 == slot) {
                conditions.push(Expr::Constant(false.into()));
            }
        }
        // PostgreSQL knows the answer to such a test.
        let is_tested = |slot: Slot| {
            let test = Expr::Slot(slot).null_test();
            conditions.iter().any(|it| it.any(&mut |part| *part == test))
        };
        free.retain(|&slot| !(required.contains(&slot) && is_tested(slot)));
        UnfitPartitions { of: of.clone(), refusals, conditions, free }
    }

    pub fn check(&self, parameters: &[Value]) -> Result<()> {
        let Some(partitions) = self.of.partitions.as_ref().filter(|_| is_small(&self.conditions))
        else {
            return Ok(());
        };
        let mut cases = vec![self.conditions.clone()];
        replace_in(&mut cases[0], |it| match it {
            Expr::Parameter(at) => parameters.get(*at).cloned().map(Expr::Constant),
            _ => None,
        });
        for _ in 0..MAX_CASES {
            let Some(case) = cases.pop() else { break };
            let Some(case) = with_room(|| settled(case)) else { continue };
            if let Some((at, choices)) =
                (0..case.len()).find_map(|at| Some((at, choices_in(&case[at])?)))
            {
                cases.extend(
                    choices.into_iter().map(|it| [&case[..at], &[it], &case[at + 1..]].concat()),
                );
            } else if let Some(refusal) = self.refusal_under(&case, partitions) {
                return Err(refusal.clone());
            }
        }
        Ok(())
    }

    /// That of a partition which these conditions surely leave in.
    fn refusal_under(&self, conditions: &[Expr], partitions: &Partitions) -> Option<&SqlError> {
        let of = &self.of;
        let reads = |it: &Expr, columns: &[u16]| {
            it.reads(|slot| columns.iter().any(|&at| of.column(at) == slot))
        };
        // Constants may pass through what PostgreSQL can turn into a join.
        if conditions
            .iter()
            .any(|it| it.reads(|slot| it.subquery().is_some() || !self.free.contains(&slot)))
        {
            return None;
        }
        let own = || {
            conditions
                .iter()
                .filter(|it| !it.has_subquery() && !it.reads(|slot| !of.contains(slot)))
        };
        let may_be_folded = |it: &Expr| !it.reads(|_| true) && !it.is_volatile();
        if conditions.iter().any(may_unfold) || own().any(may_be_folded) {
            return None;
        }
        let (mut tests, mut unsure) = (Vec::new(), Vec::new());
        for router in partitions.routers.values() {
            let partitioning = router.table.partitioning.as_ref()?;
            let key = &partitioning.reads;
            let (mut is_pinned, mut may_exclude_null) = (false, false);
            for condition in own().filter(|it| reads(it, key)) {
                // PostgreSQL reads `k = k` as IS NOT NULL.
                may_exclude_null |= condition.any(&mut |it| {
                    matches!(it, Expr::Apply(Operation::IsNull, _))
                        || it.comparisons().any(|it| it.0 == it.2)
                });
                if router
                    .key
                    .iter()
                    .all(|part| is_opaque(condition, part, of, partitioning.strategy))
                {
                    continue;
                }
                // Our pruning is as sharp as PostgreSQL's only in the simple cases.
                let [part] = &router.key[..] else { return None };
                let test = test_in(condition, part, of)?;
                may_exclude_null = true;
                is_pinned |=
                    !matches!(test.relation, Relation::Compares(it) if it != Comparison::Equal);
                tests.push((test.value.as_constant()?.clone(), test));
            }
            // Our pruning takes a listed NULL to lie above all values. PostgreSQL's knows that it passes no comparison.
            if !is_pinned
                && may_exclude_null
                && let Some(id) = router.map.listing_null()
            {
                unsure.extend(partitions.prune(id, &[]));
            }
        }
        let left = partitions
            .prune(of.table.id, &Vec::from_iter(tests.iter().map(|it| (&it.1, it.0.clone()))));
        let is_reached = |id: &ObjectId| {
            let table = &partitions.leaves[id].table;
            let mut required = table.live_columns().filter(|it| it.1.not_null);
            !unsure.contains(id)
                && !table.checks.iter().any(|check| own().any(|it| reads(it, &check.reads)))
                && !required
                    .any(|(at, _)| implies(conditions, &[Expr::Slot(of.column(at)).null_test()]))
        };
        self.refusals.iter().find(|it| left.contains(&it.0) && is_reached(&it.0)).map(|it| &it.1)
    }
}

/// Whether PostgreSQL's planner may put a value or a body in the place of a call in it.
fn may_unfold(expr: &Expr) -> bool {
    expr.any(&mut |part| {
        matches!(part, Expr::Apply(Operation::Deferred(Deferred::Function(it)), _)
            if it.volatility == Volatility::Immutable || it.language == Language::Sql)
    })
}

/// With each IN and EXISTS that must hold as the conditions of its join. The subquery's own are gathered apart.
fn as_joined(condition: Expr, subqueries: &[Subquery]) -> Expr {
    match (condition.subquery().map(|id| &subqueries[id]), condition) {
        (_, Expr::Apply(joint @ (Operation::And | Operation::Or), parts)) => {
            joint.of(Vec::from_iter(parts.into_iter().map(|it| as_joined(it, subqueries))))
        }
        (Some(Subquery { form: SubqueryForm::Exists, .. }), _) => Expr::TRUE,
        (Some(subquery), test) if subquery.is_membership() => {
            let pairs = test.arguments().iter().zip(&subquery.outputs);
            Operation::And.of(Vec::from_iter(pairs.map(|(operand, &output)| {
                Operation::Compare(Comparison::Equal).of([operand.clone(), Expr::Slot(output)])
            })))
        }
        (_, other) => other,
    }
}

fn is_small(conditions: &[Expr]) -> bool {
    conditions.len() <= MAX_SIZE && conditions.iter().map(Expr::size).sum::<usize>() <= MAX_SIZE
}

fn replace_in(conditions: &mut [Expr], mut replacement: impl FnMut(&Expr) -> Option<Expr>) {
    conditions.iter_mut().for_each(|it| it.replace(&mut replacement));
}

/// With each `column = constant` applied to the other conditions. `None` if they can't all hold.
fn settled(mut open: Vec<Expr>) -> Option<Vec<Expr>> {
    let mut all = Vec::new();
    loop {
        open.iter_mut().try_for_each(simplify).ok()?;
        open = open.into_iter().map(without_not).flat_map(Expr::into_conjuncts).collect();
        let fixed = |it: &Expr| {
            let (side, _, value) = it
                .comparisons()
                .find(|it| it.1 == Comparison::Equal && it.2.as_constant().is_some())?;
            Some((side.clone(), value.clone()))
        };
        let Some((at, (side, value))) =
            (0..open.len()).find_map(|at| Some((at, fixed(&open[at])?)))
        else {
            break;
        };
        all.push(open.remove(at));
        replace_in(&mut open, |it| (*it == side).then(|| value.clone()));
    }
    all.extend(open);
    let is_refuted = |it: &Expr| implies(&all, &[it.clone().negated()]);
    (!all.iter().any(is_refuted)).then_some(all)
}

/// With its NOTs moved inward, as far as they go, and its short lists as ORs and ANDs.
fn without_not(mut condition: Expr) -> Expr {
    condition.replace(&mut spelled_out);
    having(condition, true)
}

/// A comparison with ANY or ALL of a short list, as one for each value.
fn spelled_out(condition: &Expr) -> Option<Expr> {
    let (test, joint) = match condition {
        Expr::Apply(Operation::InSorted, _) => (Comparison::Equal, Operation::Or),
        Expr::Apply(Operation::Quantified { test, all }, _)
            if let Operation::Compare(test) = **test =>
        {
            (test, if *all { Operation::And } else { Operation::Or })
        }
        _ => return None,
    };
    let [side, Expr::Constant(Value::Array(list))] = condition.arguments() else { return None };
    let compared =
        |it: &Value| Operation::Compare(test).of([side.clone(), Expr::Constant(it.clone())]);
    (1..MAX_CASES)
        .contains(&list.elements.len())
        .then(|| joint.of(Vec::from_iter(list.elements.iter().map(compared))))
}

/// Whether PostgreSQL prunes nothing by it, since it does not compare this part of the key as it is with a value.
fn is_opaque(condition: &Expr, part: &Expr, of: &TableSlots, strategy: Strategy) -> bool {
    use Operation::*;
    let Some(column) = part.as_slot().map(|slot| slot.0 as u16) else { return false };
    let is_key = |side: &Expr| is_or_wraps(side, of.column(column));
    let are_opaque =
        |parts: &[Expr]| parts.iter().all(|it| !is_key(it) && is_opaque(it, part, of, strategy));
    let is_value = |it: &Expr| it.as_constant().is_some_and(|it| !it.is_null());
    of.table.column(column).data_type != Type::Bool
        && match condition {
            Expr::Apply(Compare(_), sides) if sides.iter().all(|it| it.reads(|_| true)) => true,
            Expr::Apply(Compare(_), _) if condition.is_volatile() => true,
            Expr::Apply(Deferred(self::Deferred::Function(_)), _) => true,
            Expr::Apply(Compare(test), sides)
                if strategy == Strategy::Hash && sides.iter().any(is_key) =>
            {
                *test != Comparison::Equal
            }
            // This rules out only a partition of nothing but NULL.
            Expr::Apply(Not, inner) if matches!(&inner[0], Expr::Apply(IsNull, it) if is_key(&it[0])) => {
                true
            }
            Expr::Apply(Same(_), sides) => sides.iter().any(is_value),
            Expr::Apply(Function(function), _)
                if !["=", "<>", "<", "<=", ">", ">="].contains(&function.name) =>
            {
                true
            }
            Expr::Apply(
                Integer(..) | Cast(_) | Coalesce | Greatest | Least | Array | Is(_) | Case,
                _,
            ) => true,
            other => are_opaque(other.arguments()),
        }
}

/// Also under what our binder may have put around a column that PostgreSQL compares as it is.
fn is_or_wraps(expr: &Expr, column: Slot) -> bool {
    let is_wrapper = match expr {
        // It has no operator between an integer and another kind of number.
        Expr::Apply(Operation::Cast(cast), _) => {
            cast.from.is_string() == cast.to.is_string()
                && cast.from.is_integer() == cast.to.is_integer()
        }
        Expr::Apply(Operation::Function(function), _) => function.name.starts_with("tidepool_"),
        other => matches!(other, Expr::Apply(Operation::Row(_), _)),
    };
    expr.as_slot() == Some(column)
        || is_wrapper && expr.arguments().iter().any(|it| is_or_wraps(it, column))
}

/// Of an OR, a `<>` or a list of values.
fn choices_in(condition: &Expr) -> Option<Vec<Expr>> {
    match condition {
        Expr::Apply(Operation::Or, choices) => return Some(choices.clone()),
        Expr::Apply(Operation::Compare(Comparison::NotEqual), sides) => {
            let tests = [Comparison::Less, Comparison::Greater];
            return Some(tests.map(|it| Operation::Compare(it).of(sides.clone())).into());
        }
        _ => {}
    }
    let side = condition.arguments().first()?;
    let Value::Array(list) = listed_values(condition, side)?.as_constant()? else { return None };
    let equals = |it: &Value| {
        Operation::Compare(Comparison::Equal).of([side.clone(), Expr::Constant(it.clone())])
    };
    Some(list.elements.iter().take(MAX_CASES).map(equals).collect())
}
