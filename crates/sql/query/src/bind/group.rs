//! Aggregates, GROUP BY, and the rule that ungrouped columns may not be used above them.

use pg_query::NodeEnum;
use pg_query::protobuf::{self as ast, GroupingSetKind};
use tidepool_types::{Function, KeyOrder, Result, SqlError, Type, bail};

use super::coerce::require_comparable;
use super::scope::Column;
use super::spelling::remove_marks;
use super::syntax::{self, each, inner, optional};
use super::{Binder, Clause, Typed};
use crate::expr::{Expr, Slot, Slots};
use crate::node::{Aggregate, AggregateCall, SortKey};

const MAX_GROUPING_SETS: usize = 4096;

type Sets = Vec<Vec<usize>>;

/// How many window and set-returning calls a level has gathered.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Gathered {
    pub windows: usize,
    pub sets: usize,
}

impl Binder<'_> {
    pub(super) fn gathered(&mut self) -> Gathered {
        let level = self.level();
        let windows = level.windows.iter().map(|window| window.calls.len()).sum();
        Gathered { windows, sets: level.set_calls.len() }
    }

    pub(super) fn aggregate(
        &mut self,
        call: &ast::FuncCall,
        function: Function,
        arguments: Vec<Expr>,
        before: Gathered,
    ) -> Result<Typed> {
        let name = function.name;
        if arguments.is_empty() && !call.agg_star {
            bail!(
                WRONG_OBJECT_TYPE,
                "{name}(*) must be used to call a parameterless aggregate function"
            );
        }
        let is_defined =
            name == "array_agg" && super::syntax::strings(&call.funcname).last() != Some(&name);
        let mut order = Vec::new();
        for item in each!(call.agg_order, SortBy) {
            order.push(self.plain_sort_key(item, Self::expression)?.0);
        }
        if call.agg_within_group && arguments[0].is_volatile() {
            // They are one expression, but a subquery that is bound twice does not look it.
            super::once::sorted_value(&mut order[0].expr).clone_from(&arguments[0]);
        }
        if call.agg_distinct {
            function.arguments.iter().try_for_each(|of| require_comparable(of, false))?;
            let is_argument = |key: &SortKey| {
                let is_cast = |it: &Expr| matches!(it, Expr::Apply(crate::expr::Operation::Cast(_), inner) if inner[0] == key.expr);
                let mut sorted = key.expr.clone();
                let sorted = super::once::sorted_value(&mut sorted);
                // An aggregate of the catalog gathers a row of its arguments.
                let own = if is_defined { arguments[0].arguments() } else { &arguments[..] };
                own.iter().any(|argument| {
                    *argument == key.expr || is_cast(argument) || argument == sorted
                })
            };
            let collated = self.distinct_keys.last().filter(|it| it.0 == call.location);
            let is_collated = |key: &SortKey| collated.is_some_and(|it| it.1.contains(&key.expr));
            if !order.iter().all(|key| is_argument(key) || is_collated(key)) {
                bail!(
                    INVALID_COLUMN_REFERENCE,
                    "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list"
                );
            }
        }
        if let Some((_, keys)) = self.distinct_keys.pop_if(|it| it.0 == call.location) {
            order.extend(keys.into_iter().map(|expr| SortKey { expr, order: KeyOrder::ASCENDING }));
        }
        let filter = self.aggregate_filter(call)?;
        let after = self.gathered();
        if after.windows > before.windows {
            bail!(GROUPING_ERROR, "aggregate function calls cannot contain window function calls");
        }
        if after.sets > before.sets {
            let inner = "set-returning function calls";
            bail!(FEATURE_NOT_SUPPORTED, "aggregate function calls cannot contain {inner}");
        }

        // It belongs to the innermost query whose columns it reads.
        let mut read = Slots::new();
        let parts = arguments.iter().chain(&filter).chain(order.iter().map(|key| &key.expr));
        let is_volatile = parts.clone().any(Expr::is_volatile);
        parts.for_each(|part| part.add_slots_to(&mut read));
        let innermost = read.iter().map(|slot| self.slot_levels[slot.0]).max();
        let innermost = innermost.filter(|level| *level >= self.outermost_level());
        let owner = innermost.unwrap_or(usize::MAX).min(self.levels.len() - 1);
        let level = &self.levels[owner];
        if level.aggregates.iter().any(|other| read.contains(&other.output)) {
            bail!(GROUPING_ERROR, "aggregate function calls cannot be nested");
        }
        if !matches!(level.clause, Clause::Select | Clause::Having | Clause::WindowDefinition) {
            bail!(GROUPING_ERROR, "aggregate functions are not allowed in {}", level.clause.name());
        }
        self.needs.has_volatile_key |= is_volatile && level.clause == Clause::WindowDefinition
            || order.iter().any(|key| key.expr.is_volatile());

        let (output, result) = (self.new_slot(name), function.result.clone());
        self.slot_levels[output.0] = owner;
        let distinct = call.agg_distinct;
        let call = AggregateCall { output, function, arguments, filter, distinct, order };
        let known = &mut self.levels[owner].aggregates;
        let is_same = |other: &&AggregateCall| {
            **other == AggregateCall { output: other.output, ..call.clone() } && !is_volatile
        };
        let output = known.iter().find(is_same).map(|same| same.output).unwrap_or_else(|| {
            known.push(call);
            output
        });
        Ok(Expr::Slot(output).typed(result))
    }

    pub(super) fn aggregate_filter(&mut self, call: &ast::FuncCall) -> Result<Option<Expr>> {
        let filter = optional(&call.agg_filter).map(|filter| self.condition(filter, "FILTER"));
        filter.transpose()
    }

    pub(super) fn grouping(&mut self, grouping: &ast::GroupingFunc) -> Result<Typed> {
        let clause = self.level().clause;
        if !matches!(clause, Clause::Select | Clause::Having | Clause::WindowDefinition) {
            bail!(GROUPING_ERROR, "grouping operations are not allowed in {}", clause.name());
        }
        if grouping.args.len() > 31 {
            bail!(TOO_MANY_ARGUMENTS, "GROUPING must have fewer than 32 arguments");
        }
        let arguments = self.expressions(&grouping.args)?.into_iter().map(|value| value.expr);
        let (arguments, output): (Vec<_>, _) = (arguments.collect(), self.new_slot("grouping"));
        if arguments.iter().any(|argument| argument.reads(|slot| !self.is_local(slot))) {
            return Err(SqlError::unsupported("GROUPING of an outer query's columns"));
        }
        self.level().groupings.push((output, arguments));
        Ok(Expr::Slot(output).typed(Type::Int4))
    }

    /// The keys and sets of a GROUP BY, which may be empty.
    pub(super) fn group_by(
        &mut self,
        select: &ast::SelectStmt,
        targets: &mut [Column],
    ) -> Result<Aggregate> {
        let mut grouping = Aggregate { sets: vec![Vec::new()], ..Aggregate::default() };
        for item in &select.group_clause {
            let factor = self.grouping_sets(inner(item)?, targets, &mut grouping)?;
            grouping.sets = product(&grouping.sets, &factor)?;
        }
        let repeats = |(index, target): (usize, &Column)| {
            let is_key = grouping.keys.iter().any(|key| key.1 == target.value.expr);
            is_key && targets[..index].iter().any(|earlier| earlier.value.expr == target.value.expr)
        };
        if grouping.sets.len() > 1 && targets.iter().enumerate().any(repeats) {
            return Err(SqlError::unsupported("selecting a key of grouping sets twice"));
        }
        if select.group_distinct {
            grouping.sets.sort();
            grouping.sets.dedup();
        }
        Ok(grouping)
    }

    fn grouping_sets(
        &mut self,
        item: &NodeEnum,
        targets: &mut [Column],
        grouping: &mut Aggregate,
    ) -> Result<Sets> {
        let (parts, kind) = match item {
            NodeEnum::GroupingSet(set) => (&set.content, set.kind()),
            NodeEnum::RowExpr(row) if row.row_format() == ast::CoercionForm::CoerceImplicitCast => {
                (&row.args, GroupingSetKind::GroupingSetSimple)
            }
            key => return Ok(vec![vec![self.group_key(key, targets, grouping)?]]),
        };
        let mut factors = Vec::new();
        for part in parts {
            factors.push(self.nested(|it| it.grouping_sets(inner(part)?, targets, grouping))?);
        }
        let whole = |factors: &[Sets]| {
            factors.iter().try_fold(vec![Vec::new()], |sets, factor| product(&sets, factor))
        };
        match kind {
            GroupingSetKind::GroupingSetSets => Ok(factors.concat()),
            GroupingSetKind::GroupingSetRollup => {
                let prefixes = (0..=factors.len()).rev().map(|length| whole(&factors[..length]));
                Ok(prefixes.collect::<Result<Vec<_>>>()?.concat())
            }
            GroupingSetKind::GroupingSetCube => {
                factors.iter_mut().for_each(|factor| factor.push(Vec::new()));
                whole(&factors)
            }
            _ => whole(&factors),
        }
    }

    /// The key's position in `grouping.keys`.
    fn group_key(
        &mut self,
        node: &NodeEnum,
        targets: &mut [Column],
        grouping: &mut Aggregate,
    ) -> Result<usize> {
        let is_input = match syntax::bare_name(node) {
            Some(name) => self
                .find_unqualified(name)?
                .is_some_and(|column| column.value.expr.reads(|slot| self.is_local(slot))),
            None => false,
        };
        let target = if is_input { None } else { self.find_target(node, targets, "GROUP BY")? };
        let key = match target {
            Some(index) => {
                targets[index].value = self.comparable(targets[index].value.clone(), false)?;
                targets[index].value.expr.clone()
            }
            None => {
                let key = self.in_clause(Clause::Plain("GROUP BY"), |it| it.expression(node))?;
                let same = self.column_with_same_subqueries(&key, targets);
                self.comparable(same.map_or(key, |at| targets[at].value.clone()), false)?.expr
            }
        };
        let (level, read) = (self.level(), key.slots());
        if level.aggregates.iter().any(|call| read.contains(&call.output))
            || level.groupings.iter().any(|call| read.contains(&call.0))
        {
            bail!(GROUPING_ERROR, "aggregate functions are not allowed in GROUP BY");
        }
        if level.windows.iter().flat_map(|it| &it.calls).any(|call| read.contains(&call.output)) {
            bail!(WINDOWING_ERROR, "window functions are not allowed in GROUP BY");
        }
        if level.set_calls.iter().any(|call| read.contains(&call.outputs[0])) {
            return Err(SqlError::unsupported("a set-returning function in GROUP BY"));
        }
        if let Some(position) = grouping.keys.iter().position(|known| known.1 == key) {
            return Ok(position);
        }
        // A column keeps its slot, so subqueries above the grouping need no rewriting.
        let own = key.as_slot().filter(|slot| self.is_local(*slot));
        grouping.keys.push((own.unwrap_or_else(|| self.new_slot("key")), key));
        Ok(grouping.keys.len() - 1)
    }

    /// Takes over the aggregates that the level has gathered.
    pub(super) fn close_grouping(&mut self, grouping: &mut Aggregate) -> Result<()> {
        grouping.calls = std::mem::take(&mut self.level().aggregates);
        for (output, arguments) in std::mem::take(&mut self.level().groupings) {
            let position = |argument| grouping.keys.iter().position(|key| key.1 == argument);
            let Some(positions) = arguments.into_iter().map(position).collect() else {
                bail!(
                    GROUPING_ERROR,
                    "arguments to GROUPING must be grouping expressions of the associated query level"
                );
            };
            grouping.groupings.push((output, positions));
        }
        Ok(())
    }

    /// A table's primary key determines its other columns.
    fn key_that_determines(
        &self,
        slot: Slot,
        grouping: &Aggregate,
    ) -> Option<tidepool_catalog::ObjectId> {
        let is_always_key = |column| {
            let position = grouping.keys.iter().position(|key| key.0 == column);
            position.is_some_and(|at| grouping.sets.iter().all(|set| set.contains(&at)))
        };
        self.levels.last()?.tables.iter().filter(|of| of.contains(slot)).find_map(|of| {
            let key = of.table.primary_key.as_ref()?;
            key.columns.iter().all(|&at| is_always_key(of.column(at))).then_some(key.id)
        })
    }

    /// Rewrites an expression above the grouping to read its keys. `input` is what lies below.
    pub(super) fn regroup(
        &mut self,
        expr: &mut Expr,
        grouping: &mut Aggregate,
        input: &Slots,
    ) -> Result<()> {
        let mut is_whole = true;
        expr.replace(&mut |part| {
            let may_match = std::mem::take(&mut is_whole) || part.as_constant().is_none();
            let key = grouping.keys.iter().find(|key| may_match && key.1 == *part);
            key.map(|key| Expr::Slot(key.0))
        });
        if self.level().has_grouping_sets {
            remove_marks(expr);
            let mut ungrouped = &expr.slots() & input;
            ungrouped.retain(|&slot| {
                grouping.keys.iter().all(|key| key.0 != slot)
                    && self.key_that_determines(slot, grouping).is_none()
            });
            read_keys_however_written(expr, grouping, &ungrouped);
        }
        for &slot in expr.slots().intersection(input) {
            if grouping.keys.iter().any(|key| key.0 == slot) {
                continue;
            }
            let Some(key) = self.key_that_determines(slot, grouping) else {
                let name = &self.labels[slot.0];
                bail!(
                    GROUPING_ERROR,
                    "column \"{name}\" must appear in the GROUP BY clause or be used in an aggregate function"
                );
            };
            self.needs.resolution.keys.extend(Some(key).filter(|_| self.barrier.is_none()));
            grouping.sets.iter_mut().for_each(|set| set.push(grouping.keys.len()));
            grouping.keys.push((slot, Expr::Slot(slot)));
        }
        Ok(())
    }
}

/// What has no value of its own above the grouping may still be a key, such as one whose cast is implicit here.
fn read_keys_however_written(expr: &mut Expr, grouping: &Aggregate, ungrouped: &Slots) {
    if ungrouped.is_empty() {
        return;
    }
    let mut keys = grouping.keys.clone();
    keys.retain(|key| key.1.reads_any(ungrouped));
    keys.iter_mut().for_each(|key| remove_marks(&mut key.1));
    expr.replace(&mut |part| match part.subquery() {
        // It reads slots itself, not through its arguments.
        Some(_) => Some(part.clone()),
        None => keys.iter().find(|key| key.1 == *part).map(|key| Expr::Slot(key.0)),
    });
}

/// Each set on the left joined with each on the right.
fn product(left: &Sets, right: &Sets) -> Result<Sets> {
    tidepool_types::check_interrupt()?;
    if left.len() * right.len() > MAX_GROUPING_SETS {
        bail!(
            STATEMENT_TOO_COMPLEX,
            "too many grouping sets present (maximum {MAX_GROUPING_SETS})"
        );
    }
    let union = |left: &Vec<usize>, right: &Vec<usize>| {
        let mut set = [&left[..], right].concat();
        set.sort_unstable();
        set.dedup();
        set
    };
    Ok(left.iter().flat_map(|left| right.iter().map(move |right| union(left, right))).collect())
}
