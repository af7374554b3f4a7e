//! Whether a write reaches a partition that refuses it, such as a published one with no replica identity.
//!
//! PostgreSQL asks each partition that its planner has not ruled out, even if no row there matches. So this follows that
//! planner, and not logic: **it may rule out less, but never more**. That depends on the parameters, so each run decides anew.

mod conditions;
mod pruning;
mod restrictions;

use tidepool_catalog::ObjectId;
use tidepool_types::{Comparison, Context, Result, SqlError, Value, Volatility};

use self::conditions::Conditions;
pub use self::conditions::disguise;
use self::pruning::Pruning;
use self::restrictions::{canonical, list_in, restrictions};
use super::{Preferences, implies};
use crate::evaluate::Inputs;
use crate::expr::{Expr, Operation};
use crate::node::{Kind, Program, TableSlots};

/// PostgreSQL proves nothing by the values of a longer list.
const MAX_LISTED: usize = 100;
/// Conditions of this size in all are not searched for contradictions, which takes its square.
const MAX_SIZE: usize = 2000;

#[derive(Clone, Debug)]
pub struct UnfitPartitions {
    of: TableSlots,
    unfit: Vec<Unfit>,
    conditions: Conditions,
}

#[derive(Clone, Debug)]
pub struct Unfit {
    pub id: ObjectId,
    pub refusal: SqlError,
    /// What no row of it makes false, over the statement's slots.
    pub constraints: Vec<Expr>,
}

impl UnfitPartitions {
    pub fn new(of: TableSlots, unfit: Vec<Unfit>) -> UnfitPartitions {
        UnfitPartitions { of, unfit, conditions: Conditions::default() }
    }

    /// Finds the write's conditions, once the whole statement is bound. See [`disguise`] for `disguised`.
    pub fn complete(&mut self, program: &Program, disguised: &[Expr]) {
        program.for_each(&mut |node| match &node.kind {
            Kind::Modify(it) if it.of.first == self.of.first => {
                self.conditions = Conditions::of(it, &node.inputs[0], program, disguised)
            }
            _ => {}
        });
    }

    pub fn check(
        &self,
        parameters: &[Value],
        context: &Context,
        preferences: Preferences,
    ) -> Result<()> {
        let Some(mut own) = restrictions(&self.conditions, &self.of, parameters, context) else {
            return Ok(());
        };
        let facts = Vec::from_iter(own.iter().filter(|it| is_immutable(it)).map(provable));
        let facts =
            if facts.iter().map(Expr::size).sum::<usize>() > MAX_SIZE { &[] } else { &facts[..] };
        let is_refuted = |it: &Expr| implies(facts, &[it.clone().negated()]);
        let is_contradictory = facts.iter().any(is_refuted);
        let is_excluded = |it: &Unfit| {
            let mut constraints = it.constraints.iter().filter(|it| is_immutable(it));
            is_contradictory
                || constraints.any(|it| is_refuted(&provable(&canonical(it.clone(), true))))
        };
        let interruption = std::cell::OnceCell::new();
        let pruning = Pruning { of: &self.of, context, interruption: &interruption };
        if preferences.avoids_pruning {
            own.clear();
        }
        let mut left = pruning.leaves(&own, false);
        // Having excluded a table in between, PostgreSQL never comes to those below, and so keeps them.
        if !preferences.avoids_exclusion {
            left.retain(|&id| !(self.is_at_top(id) && self.find(id).is_some_and(is_excluded)));
        }
        // As it starts, PostgreSQL prunes again by stable values, but keeps the first partition if none is left.
        if left.len() > 1 && !is_contradictory && self.is_pruned_exactly(&own) {
            own.iter_mut().for_each(|it| evaluate_stable(it, context));
            let (first, at_start) = (left[0], pruning.leaves(&own, true));
            left.retain(|&id| at_start.contains(&id));
            if left.is_empty() {
                left.push(first);
            }
        }
        let refusal = || left.iter().find_map(|&id| self.find(id)).map(|it| it.refusal.clone());
        interruption.into_inner().or_else(refusal).map_or(Ok(()), Err)
    }

    /// Whether PostgreSQL surely rules out no more than we do, so that we know when it has none left, and which is its first.
    fn is_pruned_exactly(&self, conditions: &[Expr]) -> bool {
        let Some(partitions) = &self.of.partitions else { return false };
        let is_column = |it: &Expr| match it {
            Expr::Apply(Operation::Cast(_), inner) => inner[0].as_slot().is_some(),
            other => other.as_slot().is_some(),
        };
        let is_simple = |it: &Expr| {
            it.is_plain()
                && it.comparisons().any(|it| {
                    is_column(it.0) && it.1 != Comparison::NotEqual && !it.2.reads(|_| true)
                })
        };
        let is_tested =
            |&at: &u16| conditions.iter().any(|it| it.reads(|slot| slot == self.of.column(at)));
        let mut checks = partitions.leaves.values().flat_map(|it| &it.table.checks);
        !self.conditions.is_joined
            && conditions.iter().all(is_simple)
            && partitions
                .routers
                .values()
                .all(|it| it.key.len() == 1 && it.table.id == self.of.table.id)
            && !checks.any(|it| it.reads.iter().any(is_tested))
    }

    fn is_at_top(&self, id: ObjectId) -> bool {
        let leaf = self.of.partitions.as_ref().and_then(|it| it.leaves.get(&id));
        leaf.and_then(|it| it.table.partition.as_ref())
            .is_some_and(|it| it.parent == self.of.table.id)
    }

    fn find(&self, id: ObjectId) -> Option<&Unfit> {
        self.unfit.iter().find(|it| it.id == id)
    }
}

fn is_immutable(expr: &Expr) -> bool {
    expr.volatility() == Volatility::Immutable
}

/// With what only our own proofs would look into made opaque.
fn provable(condition: &Expr) -> Expr {
    let mut condition = condition.clone();
    condition.replace(&mut |it| {
        let is_beyond = match list_in(it) {
            Some(list) => list.items.len() > MAX_LISTED || list.items.iter().any(Value::is_null),
            None => matches!(
                it,
                Expr::Apply(
                    Operation::Is(_) | Operation::Quantified { .. } | Operation::InSorted,
                    _
                )
            ),
        };
        let is_beyond = is_beyond
            || matches!(it, Expr::Apply(Operation::IsNull, of) if of[0].as_slot().is_none())
            || it.comparisons().any(|it| it.0 == it.2);
        is_beyond.then(|| conditions::opaque(it.clone()))
    });
    condition
}

fn evaluate_stable(condition: &mut Expr, context: &Context) {
    let inputs = Inputs::new(&[], &[], context);
    condition.replace(&mut |it| {
        let is_fixed =
            it.is_plain() && !it.any(&mut |it| matches!(it, Expr::Slot(_) | Expr::Operand));
        is_fixed.then(|| inputs.value(it).ok())?.map(Expr::Constant)
    });
}
