//! The partitions that PostgreSQL keeps for some conditions, going by their bounds.

use std::cell::OnceCell;

use tidepool_catalog::{IndexPart, IndexSource, ObjectId, RegionSet, Regions, Strategy};
use tidepool_types::{Cast, CastContext, Comparison, Context, SqlError, Type, Value, Volatility};

use super::disguise;
use super::restrictions::list_in;
use crate::expr::{Expr, Operation};
use crate::node::TableSlots;
use crate::parse::with_room;
use crate::partitions::Router;
use crate::plan::listed_values;

#[derive(Clone, Copy)]
pub(super) struct Pruning<'p> {
    pub of: &'p TableSlots,
    pub context: &'p Context,
    /// Set once it has been stopped. Its answers mean nothing then.
    pub interruption: &'p OnceCell<SqlError>,
}

/// The same among one table's own partitions.
struct Level<'p> {
    pruning: Pruning<'p>,
    has_started: bool,
    strategy: Strategy,
    regions: Regions<'p>,
    /// `None` for a part that the usual operators don't compare as the bounds do.
    key: Vec<Option<Expr>>,
}

impl<'p> Pruning<'p> {
    /// In the order of their bounds. Stable operators count only once the statement `has_started`.
    pub fn leaves(self, conditions: &[Expr], has_started: bool) -> Vec<ObjectId> {
        let (mut pending, mut leaves) = (vec![self.of.table.id], Vec::new());
        while let Some(id) = pending.pop() {
            let router = self.of.partitions.as_ref().and_then(|it| it.routers.get(&id));
            match router.and_then(|it| self.level(it, has_started)) {
                Some(level) => {
                    let kept = level.regions.partitions_in(&level.meeting_all(conditions));
                    pending.extend(kept.into_iter().rev());
                }
                None => leaves.push(id),
            }
        }
        leaves
    }

    fn level(self, router: &'p Router, has_started: bool) -> Option<Level<'p>> {
        let partitioning = router.table.partitioning.as_ref()?;
        let in_statement = |(part, compiled): (&IndexPart, &Expr)| {
            let is_bare_cast =
                matches!(part.source, IndexSource::Expression(_)) && compiled.as_slot().is_some();
            let mut own = compiled.clone();
            own.replace(&mut |it| it.as_slot().map(|slot| Expr::Slot(self.of.column(slot.0))));
            disguise(&mut own, &[], &mut 0);
            (part.collation.is_none() && part.operator_class.is_none() && !is_bare_cast)
                .then_some(own)
        };
        let key = partitioning.key.iter().zip(&router.key).map(in_statement).collect();
        let (strategy, regions) = (partitioning.strategy, Regions::of(&router.map));
        Some(Level { pruning: self, has_started, strategy, regions, key })
    }
}

impl Level<'_> {
    fn meeting_all(&self, conditions: &[Expr]) -> RegionSet {
        let interruption = self.pruning.interruption;
        if interruption.get().is_some() {
            return RegionSet::new();
        } else if let Err(error) = tidepool_types::check_interrupt() {
            interruption.get_or_init(|| error);
        }
        let mut limits =
            Vec::from_iter(conditions.iter().filter_map(|it| self.meeting_compound(it)));
        // The values of the first parts, as far as each has just one.
        let (mut prefix, mut is_whole) = (Vec::new(), true);
        for part in &self.key {
            let is_tested = |test: Expr| conditions.contains(&test);
            let is_null = part.clone().is_some_and(|it| is_tested(it.null_test()));
            let tests = Vec::from_iter(
                part.iter()
                    .flat_map(|part| conditions.iter().flat_map(|it| self.tests_in(it, part))),
            );
            // Only a stable value can still be NULL.
            if tests.iter().any(|it| it.1.is_null()) {
                return RegionSet::new();
            }
            if is_null && self.strategy != Strategy::Hash {
                limits.push(self.regions.holding(&[Value::Null]));
                is_whole = false;
            }
            if self.strategy == Strategy::List
                && part.iter().any(|it| self.is_never_null(it, conditions))
            {
                limits.push(self.regions.without_null());
            }
            for (test, value) in tests.iter().filter(|_| is_whole) {
                let parts = [&prefix[..], std::slice::from_ref(value)].concat();
                limits.push(self.regions.compared(*test, &parts));
            }
            let is_strict =
                |it: &(Comparison, Value)| matches!(it.0, Comparison::Less | Comparison::Greater);
            match tests.iter().find(|it| it.0 == Comparison::Equal) {
                Some(equal) if !tests.iter().any(is_strict) => prefix.push(equal.1.clone()),
                None if is_null => prefix.push(Value::Null),
                _ => is_whole = false,
            }
        }
        if is_whole {
            limits.push(self.regions.holding(&prefix));
        }
        self.within_all(limits)
    }

    fn within_all(&self, limits: impl IntoIterator<Item = RegionSet>) -> RegionSet {
        limits.into_iter().reduce(|all, it| &all & &it).unwrap_or_else(|| self.regions.all())
    }

    /// Each arm of an OR, and each item of a list, is taken without the conditions beside it.
    fn meeting_compound(&self, condition: &Expr) -> Option<RegionSet> {
        let meeting = |it: Expr| with_room(|| self.meeting_all(&it.into_conjuncts()));
        if let Expr::Apply(Operation::Or, arms) = condition {
            return Some(arms.iter().cloned().flat_map(meeting).collect());
        }
        let is_key = |side: &Expr| self.key.iter().flatten().any(|it| it == side);
        if let [side, Expr::Constant(Value::Null)] = condition.arguments()
            && listed_values(condition, side).is_some()
        {
            return is_key(side).then(RegionSet::new);
        }
        let list = list_in(condition)?;
        // PostgreSQL leaves the NULLs out, and an empty list rules nothing out.
        let mut values = list.items.iter().filter(|it| !it.is_null()).peekable();
        values.peek()?;
        let tests = values.map(|it| {
            Operation::Compare(list.test).of([list.side.clone(), Expr::Constant(it.clone())])
        });
        Some(if list.all {
            self.within_all(tests.map(meeting))
        } else {
            tests.flat_map(meeting).collect()
        })
    }

    /// PostgreSQL drops such a test of a NOT NULL column before it prunes.
    fn is_never_null(&self, part: &Expr, conditions: &[Expr]) -> bool {
        let of = self.pruning.of;
        let mut required = of.table.live_columns().filter(|it| it.1.not_null);
        conditions.contains(&part.clone().null_test().negated())
            && !required.any(|it| part.as_slot() == Some(of.column(it.0)))
    }

    fn tests_in(&self, condition: &Expr, part: &Expr) -> Vec<(Comparison, Value)> {
        let truth = match condition {
            Expr::Apply(Operation::Not, inner) if inner[0] == *part => Some(false),
            Expr::Apply(Operation::Is(truth), inner) if inner[0] == *part => Some(*truth),
            _ => (condition == part).then_some(true),
        };
        let mut tests = Vec::from_iter(truth.map(|it| (Comparison::Equal, it.into())));
        for (side, test, value) in condition.comparisons() {
            let Some(value) = value.as_constant() else { continue };
            match side {
                _ if side == part => tests.push((test, value.clone())),
                Expr::Apply(Operation::Cast(cast), inner) if inner[0] == *part => {
                    tests.extend(self.in_own_type(cast, test, value).into_iter().flatten())
                }
                _ => {}
            }
        }
        tests
    }

    /// PostgreSQL has operators between the types of dates, where the binder has cast the key.
    fn in_own_type(
        &self,
        cast: &Cast,
        test: Comparison,
        value: &Value,
    ) -> Option<Vec<(Comparison, Value)>> {
        use Comparison::*;
        let is_widened = matches!(
            (&cast.from, &cast.to),
            (Type::Date, Type::Timestamp(_))
                | (Type::Date | Type::Timestamp(_), Type::TimestampTz(_))
        );
        if !is_widened || cast.volatility() != Volatility::Immutable && !self.has_started {
            return None;
        }
        let context = self.pruning.context;
        let back = Cast::find(&cast.to, &cast.from, CastContext::Explicit)?;
        let floor = back.apply(value.clone(), context).ok()?;
        let is_exact = cast.apply(floor.clone(), context).ok()? == *value;
        Some(match test {
            Less if is_exact => vec![(Less, floor)],
            Less | LessOrEqual => vec![(LessOrEqual, floor)],
            Greater | GreaterOrEqual => vec![(GreaterOrEqual, floor)],
            Equal => vec![(GreaterOrEqual, floor.clone()), (LessOrEqual, floor)],
            NotEqual => Vec::new(),
        })
    }
}
