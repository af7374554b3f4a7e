//! Whether a write reaches a partition that refuses it, such as a published one with no replica identity.
//!
//! PostgreSQL asks each partition that it has not ruled out while planning, even if no row there matches. That depends on
//! the parameters, so each run decides anew. One that it may have ruled out is asked here only once a row of it is written.

use tidepool_catalog::{Language, ObjectId, Strategy};
use tidepool_types::{Comparison, Context, Result, SqlError, Type, Value, Volatility};

use super::negation::having;
use super::partitions::test_in;
use super::{implies, listed_values, simplify};
use crate::evaluate::Inputs;
use crate::expr::{Deferred, Expr, Operation, Slot, Slots};
use crate::node::{Cte, Kind, Node, Subquery, SubqueryForm, TableSlots};
use crate::parse::with_room;
use crate::partitions::{KeyTest, Relation, Router};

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
    /// The other partitioned tables that it joins. If PostgreSQL rules out all of one, it asks no partition.
    joined: Vec<TableSlots>,
}

impl UnfitPartitions {
    pub fn new<'n>(
        of: &TableSlots,
        refusals: Vec<(ObjectId, SqlError)>,
        (subqueries, ctes): (&'n [Subquery], &'n [Cte]),
        write: &'n Node,
        casts: &[(Expr, bool)],
    ) -> UnfitPartitions {
        let (mut conditions, mut computed) = (Vec::new(), Vec::new());
        let mut free = Slots::from_iter(of.all());
        let (mut required, mut joined) = (Slots::new(), Vec::new());
        let mut trees =
            Vec::from_iter(ctes.iter().map(|it| &it.node).chain([write]).map(|it| (it, true)));
        while let Some((tree, joins_values)) = trees.pop()
            && is_small(&conditions)
        {
            let known = conditions.len();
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
                    let keys = aggregate.keys.iter().filter(|it| it.1.as_slot() != Some(it.0));
                    computed.extend(keys.cloned());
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
                    // PostgreSQL may turn `IN (VALUES ...)` into a list, by which it prunes.
                    _ if let [output] = outputs[..] => {
                        computed.extend(rows.iter().map(|row| (output, row[0].clone())))
                    }
                    _ => {}
                },
                Kind::Scan(scan) if scan.of.first != of.first => {
                    joined.extend(scan.of.table.partitioning.is_some().then(|| scan.of.clone()));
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
            if is_small(&conditions) {
                for condition in
                    conditions.split_off(known).into_iter().flat_map(Expr::into_conjuncts)
                {
                    let join = as_join(&condition, subqueries);
                    trees.extend(join.as_ref().map(|it| (it.0, false)));
                    conditions.push(join.map_or(condition, |it| it.1));
                }
            }
        }
        if is_small(&conditions) {
            hide_written_casts(&mut conditions, casts);
        }
        let mut has_union = false;
        // A view gives the table's columns new slots.
        computed.retain(|it| it.1.size() <= MAX_SIZE);
        while is_small(&conditions)
            && let read = Slots::from_iter(conditions.iter().flat_map(Expr::slots))
            && let Some(at) = computed.iter().position(|it| read.contains(&it.0))
        {
            let (slot, value) = computed.remove(at);
            if computed.iter().all(|it| it.0 != slot) {
                replace_in(&mut conditions, |it| {
                    (it.as_slot() == Some(slot)).then(|| value.clone())
                });
                continue;
            }
            // Each arm of a UNION fills it in its own way. With a second column, two arms' values would get mixed.
            let values = computed.extract_if(.., |it| it.0 == slot).map(|it| it.1).chain([value]);
            let equals = |it| Operation::Compare(Comparison::Equal).of([Expr::Slot(slot), it]);
            conditions.push(Operation::Or.of(Vec::from_iter(values.map(equals))));
            conditions.push(Expr::Constant((!std::mem::replace(&mut has_union, true)).into()));
            free.insert(slot);
        }
        // PostgreSQL knows the answer to such a test.
        let is_tested = |slot: Slot| {
            let test = Expr::Slot(slot).null_test();
            conditions.iter().any(|it| it.any(&mut |part| *part == test))
        };
        free.retain(|&slot| !(required.contains(&slot) && is_tested(slot)));
        UnfitPartitions { of: of.clone(), refusals, conditions, free, joined }
    }

    pub fn check(&self, parameters: &[Value], context: &Context) -> Result<()> {
        if !is_small(&self.conditions) {
            return Ok(());
        }
        let mut cases = vec![self.conditions.clone()];
        replace_in(&mut cases[0], |it| match it {
            Expr::Parameter(at) => parameters.get(*at).cloned().map(Expr::Constant),
            _ => None,
        });
        cases[0].iter_mut().for_each(|it| as_at_start(it, context));
        let stated = cases[0].clone();
        for _ in 0..MAX_CASES {
            let Some(case) = cases.pop() else { break };
            let Some(case) = with_room(|| settled(case)) else { continue };
            if let Some((at, choices)) =
                (0..case.len()).find_map(|at| Some((at, choices_in(&case[at])?)))
            {
                cases.extend(
                    choices.into_iter().map(|it| [&case[..at], &[it], &case[at + 1..]].concat()),
                );
            } else if let Some(refusal) = self.refusal_under(&case, &stated) {
                return Err(refusal.clone());
            }
        }
        Ok(())
    }

    /// That of a partition which this case of the `stated` conditions surely leaves in.
    fn refusal_under(&self, case: &[Expr], stated: &[Expr]) -> Option<&SqlError> {
        let is_unknown = |it: &Expr| {
            let may_be_folded = !it.has_subquery() && !it.reads(|_| true) && !it.is_volatile();
            may_be_folded || may_unfold(it) || it.reads(|slot| !self.free.contains(&slot))
        };
        let is_any_left = |of| surely_left(of, case, stated).is_some_and(|it| !it.is_empty());
        if case.iter().any(is_unknown) || !self.joined.iter().all(is_any_left) {
            return None;
        }
        let left = surely_left(&self.of, case, stated)?;
        self.refusals.iter().find(|it| left.contains(&it.0)).map(|it| &it.1)
    }
}

/// Partitions that PostgreSQL does not rule out.
fn surely_left(of: &TableSlots, case: &[Expr], stated: &[Expr]) -> Option<Vec<ObjectId>> {
    let partitions = of.partitions.as_ref()?;
    let reads = |it: &Expr, columns: &[u16]| {
        it.reads(|slot| columns.iter().any(|&at| of.column(at) == slot))
    };
    let own =
        || case.iter().filter(|it| !it.has_subquery() && !it.reads(|slot| !of.contains(slot)));
    // PostgreSQL finds contradictions across types, and between a call and a NULL argument.
    let is_contested = |it: &Expr| {
        let mut is_widened = |it: &Expr| {
            it.comparisons().any(
                |it| matches!(it.0, Expr::Apply(Operation::Cast(cast), _) if is_date(&cast.from)),
            )
        };
        (matches!(it, Expr::Apply(Operation::IsNull, _)) || it.any(&mut is_widened))
            && own().any(|other| other != it && other.reads_any(&it.slots()))
    };
    if own().any(is_contested) {
        return None;
    }
    let (mut tests, mut unsure) = (Vec::new(), Vec::new());
    for router in partitions.routers.values() {
        let partitioning = router.table.partitioning.as_ref()?;
        let (known, mut may_exclude_null) = (tests.len(), false);
        for condition in own().filter(|it| reads(it, &partitioning.reads)) {
            // PostgreSQL reads `k = k` as IS NOT NULL.
            may_exclude_null |= condition.any(&mut |it| {
                matches!(it, Expr::Apply(Operation::IsNull, _))
                    || it.comparisons().any(|it| it.0 == it.2)
            });
            for part in &router.key {
                let is_opaque = match part.as_slot() {
                    Some(slot) => is_opaque(condition, slot.0 as u16, of, partitioning.strategy),
                    None => {
                        let mut part = part.clone();
                        part.replace(&mut |it| it.as_slot().map(|it| Expr::Slot(of.column(it.0))));
                        !stated.iter().any(|it| it.any(&mut |it| is_like(it, &part)))
                    }
                };
                if !is_opaque {
                    let test = test_in(condition, part, of)?;
                    tests.push((test.value.as_constant()?.clone(), test));
                }
            }
        }
        let tests = Vec::from_iter(tests[known..].iter().map(|it| &it.1));
        if !is_pruned_alike(router, &tests) {
            return None;
        }
        // Our pruning takes a listed NULL to lie above all values. PostgreSQL's knows that it passes no comparison.
        if tests.iter().all(|it| is_bound(it))
            && (may_exclude_null || !tests.is_empty())
            && let Some(id) = router.map.listing_null()
        {
            unsure.extend(partitions.prune(id, &[]));
        }
    }
    let is_reached = |id: &ObjectId| {
        let table = &partitions.leaves[id].table;
        let mut required = table.live_columns().filter(|it| it.1.not_null);
        !unsure.contains(id)
            && !table.checks.iter().any(|check| own().any(|it| reads(it, &check.reads)))
            && !required.any(|(at, _)| implies(case, &[Expr::Slot(of.column(at)).null_test()]))
    };
    let tests = Vec::from_iter(tests.iter().map(|it| (&it.1, it.0.clone())));
    Some(partitions.prune(of.table.id, &tests).into_iter().filter(is_reached).collect())
}

fn is_date(of: &Type) -> bool {
    matches!(of, Type::Date | Type::Timestamp(_) | Type::TimestampTz(_))
}

fn is_bound(test: &KeyTest) -> bool {
    matches!(test.relation, Relation::Compares(it) if it != Comparison::Equal)
}

/// Whether our pruning by these tests is as sharp as PostgreSQL's, which also uses the part after one with a bound.
fn is_pruned_alike(router: &Router, tests: &[&KeyTest]) -> bool {
    let has = |part: &Expr, is_such: fn(&KeyTest) -> bool| {
        tests.iter().any(|it| it.part == *part && is_such(it))
    };
    router.key.len() == 1
        || tests.iter().all(|it| it.relation != Relation::IsNull)
            && router.key.windows(2).all(|it| !(has(&it[0], is_bound) && has(&it[1], |_| true)))
}

/// Whether PostgreSQL might take it for this part of a key, whatever its constants and casts are.
fn is_like(expr: &Expr, part: &Expr) -> bool {
    let is_test = matches!(expr, Expr::Apply(Operation::Compare(_), _));
    expr == part || !is_test && expr.as_slot().is_none() && expr.slots() == part.slots()
}

/// Whether PostgreSQL's planner may put a value or a body in the place of a call in it.
fn may_unfold(expr: &Expr) -> bool {
    expr.any(&mut |part| {
        matches!(part, Expr::Apply(Operation::Deferred(Deferred::Function(it)), arguments)
            if it.language == Language::Sql
                || it.volatility == Volatility::Immutable && !part.reads(|_| true)
                || arguments.iter().any(|it| it.as_constant().is_some_and(Value::is_null)))
    })
}

/// The subquery of an ANY or EXISTS that must hold, and the condition by which PostgreSQL joins it. It looks into no other subquery.
fn as_join<'n>(condition: &Expr, subqueries: &'n [Subquery]) -> Option<(&'n Node, Expr)> {
    let (subquery, values) = (&subqueries[condition.subquery()?], condition.arguments());
    let test = match &subquery.form {
        SubqueryForm::Exists => Expr::TRUE,
        SubqueryForm::In => {
            let pairs = values.iter().zip(&subquery.outputs);
            Operation::And.of(Vec::from_iter(pairs.map(|(operand, &output)| {
                Operation::Compare(Comparison::Equal).of([operand.clone(), Expr::Slot(output)])
            })))
        }
        SubqueryForm::Quantified { operands, test, all: false } => {
            let place = |it: &Expr| operands.iter().position(|slot| it.as_slot() == Some(*slot));
            let mut test = test.clone();
            test.replace(&mut |it| Some(values[place(it)?].clone()));
            test
        }
        _ => return None,
    };
    Some((&subquery.node, test))
}

/// PostgreSQL compares integers of two sizes as they are, unless the cast was written. That it does not see through.
fn hide_written_casts(conditions: &mut [Expr], casts: &[(Expr, bool)]) {
    let mut read = Vec::new();
    conditions.iter().for_each(|it| it.for_each(&mut |part| read.extend(part.as_slot())));
    replace_in(conditions, |expr| {
        // A cast to a wider integer leaves no trace, so it is known only if the column was never read without one.
        if let Some(slot) = expr.as_slot() {
            let written = casts.iter().filter(|it| it.1 && it.0 == *expr).count();
            let is_always_cast = written == read.iter().filter(|it| **it == slot).count();
            return is_always_cast.then(|| Operation::Greatest.of([expr.clone()]));
        }
        let Expr::Apply(Operation::Cast(cast), column) = expr else { return None };
        let mut are_written = casts.iter().filter(|it| it.0 == *expr).map(|it| it.1).peekable();
        let are_integers = cast.from.is_integer() && cast.to.is_integer();
        are_written.peek()?;
        match are_written.all(|it| it) {
            true if are_integers || is_date(&cast.from) => {
                Some(Operation::Greatest.of([expr.clone()]))
            }
            false if are_integers => Some(column[0].clone()),
            _ => None,
        }
    });
}

/// With the values that PostgreSQL prunes by when a statement starts. A test of nothing but the clock rules nothing out.
fn as_at_start(condition: &mut Expr, context: &Context) {
    let is_fixed = |it: &Expr| {
        it.is_plain()
            && it.volatility() == Volatility::Stable
            && !it.any(&mut |it| matches!(it, Expr::Slot(_) | Expr::Operand))
    };
    let is_clock = |it: &Expr| it.arguments().is_empty() && is_fixed(it);
    let is_of_clock = is_fixed(condition) && condition.comparisons().any(|it| is_clock(it.0));
    let inputs = Inputs::new(&[], &[], context);
    condition.replace(&mut |it| is_fixed(it).then(|| inputs.value(it).ok())?.map(Expr::Constant));
    if is_of_clock && condition.as_constant().is_some_and(|it| !it.is_null()) {
        *condition = Expr::TRUE;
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
fn is_opaque(condition: &Expr, column: u16, of: &TableSlots, strategy: Strategy) -> bool {
    use Operation::*;
    let is_key = |side: &Expr| is_or_wraps(side, of.column(column));
    let are_opaque =
        |parts: &[Expr]| parts.iter().all(|it| !is_key(it) && is_opaque(it, column, of, strategy));
    let is_value = |it: &Expr| it.as_constant().is_some_and(|it| !it.is_null());
    of.table.column(column).data_type != Type::Bool
        && match condition {
            Expr::Apply(Compare(_), sides) if sides.iter().all(|it| it.reads(|_| true)) => true,
            Expr::Apply(Compare(_), _) if condition.is_volatile() => true,
            Expr::Apply(Deferred(self::Deferred::Function(_)), _) => true,
            _ if !condition.reads(|slot| slot == of.column(column)) => true,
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
