//! The triggers of an UPDATE that does not read its row.
//!
//! | A trigger that | Becomes |
//! |---|---|
//! | is for other columns, or whose WHEN can't be true | nothing |
//! | only sets columns of NEW | more assignments |
//! | acts only if some condition holds, such as an overdraft | a test that it does not. If it does, the row is locked. |
//! | fires afterwards, and names no column that is added to | a call with just the columns that it names |
//!
//! A BEFORE trigger is never called. It would run ahead of the row's lock, and again if the increment were refused.
//! An AFTER trigger is safe, since whatever it reads first turns the increment into a lock.

use std::sync::Arc;

use tidepool_catalog::Function;
use tidepool_txn::EngineError;
use tidepool_types::{Comparison, Result, Value};

use super::negation::having;
use super::rewrite::is_harmless;
use super::row_update::RowUpdate;
use super::simplify::simplify;
use crate::evaluate::Inputs;
use crate::expr::{Expr, Operation};
use crate::outline::{Outline, TriggerStep};
use crate::{Event, Host, TableLayout, TriggerCall};

#[derive(Clone, Debug)]
pub struct AfterTrigger {
    position: usize,
    /// As it was when the columns were chosen.
    function: Arc<Function>,
    condition: Expr,
    /// With their old and new values.
    columns: Vec<(u16, [Expr; 2])>,
}

/// The positions of those that an UPDATE of these columns fires, unless its session is a replica's.
fn firing(layout: &TableLayout, named: &[u16]) -> Vec<usize> {
    let triggers = layout.table.triggers.iter().enumerate();
    let fires = |it| layout.is_event_of(it, Event::Update, named);
    triggers.filter(|(_, it)| it.fires(false) && fires(it)).map(|it| it.0).collect()
}

/// Of an operation by itself, apart from its operands.
fn may_fail(part: &Expr) -> bool {
    match part {
        Expr::Apply(Operation::Row(of), _) => !of.fields.iter().all(|it| it.1.is_comparable()),
        Expr::Apply(Operation::Same(test), _) => !is_harmless(test),
        Expr::Apply(operation, _) if !is_harmless(operation) => {
            let mut folded = part.clone();
            simplify(&mut folded).is_err() || folded.as_constant().is_none()
        }
        _ => false,
    }
}

impl RowUpdate {
    /// `named` are the columns that the statement itself sets.
    pub(super) fn follow_before_triggers(
        &mut self,
        layout: &TableLayout,
        named: &[u16],
    ) -> Option<()> {
        for position in firing(layout, named) {
            let trigger = &layout.table.triggers[position];
            if trigger.before {
                trigger.for_each_row.then_some(())?;
                self.follow(layout, position)?;
            }
        }
        Some(())
    }

    pub(super) fn follow_after_triggers(
        &mut self,
        layout: &TableLayout,
        named: &[u16],
    ) -> Option<()> {
        let triggers = &layout.table.triggers;
        let mut positions = firing(layout, named);
        positions.retain(|&it| !triggers[it].before);
        positions.sort_by_key(|&it| !triggers[it].for_each_row);
        for position in positions {
            let mut followed = self.clone();
            let is_followed = followed.follow(layout, position).is_some();
            // A call is right for any row, where a test may keep failing.
            let needs_call = !is_followed || followed.tests.len() > self.tests.len();
            if !needs_call || self.add_call(layout, position).is_none() {
                *self = is_followed.then_some(followed)?;
            }
        }
        Some(())
    }

    /// Stands in for a trigger, by the path through it on which it does nothing but assign.
    fn follow(&mut self, layout: &TableLayout, position: usize) -> Option<()> {
        let trigger = &layout.table.triggers[position];
        let is_before = trigger.before;
        if !self.takes_branch(layout, &layout.trigger_conditions[position], is_before)? {
            return Some(());
        }
        // One that is deferred, or runs after another, goes by the function and the settings of a later time.
        // One for the statement has no row.
        if trigger.deferrable.is_some() || !self.after_triggers.is_empty() || !trigger.for_each_row
        {
            return None;
        }
        let (steps, mut next) = (&layout.outlines.get(position)?.as_ref()?.steps, 0);
        loop {
            let to = match steps.get(next)? {
                TriggerStep::Assign(column, value) if is_before => {
                    let value = self.over_row(layout, value, true)?;
                    self.assign(layout, *column, value).map(|()| next + 1)?
                }
                TriggerStep::Jump(to) => *to,
                TriggerStep::JumpUnless(test, to) => {
                    match self.takes_branch(layout, test, is_before)? {
                        true => next + 1,
                        false => *to,
                    }
                }
                TriggerStep::Return(value) => {
                    let is_ignored =
                        !is_before && (*value == Expr::NULL || *value == layout.trigger_row(false));
                    return (is_ignored || *value == layout.trigger_row(true)).then_some(());
                }
                TriggerStep::Assign(..) | TriggerStep::Other => return None,
            };
            next = Some(to).filter(|&to| to > next)?;
        }
    }

    /// If that depends on the row or the parameters, it is tested that the condition is false.
    fn takes_branch(
        &mut self,
        layout: &TableLayout,
        condition: &Expr,
        is_before: bool,
    ) -> Option<bool> {
        match self.decided(layout, condition, is_before)? {
            Expr::Constant(value) => Some(value.is_true()),
            open => {
                self.tests.extend(having(open, false).into_conjuncts());
                Some(false)
            }
        }
    }

    fn assign(&mut self, layout: &TableLayout, column: u16, value: Expr) -> Option<()> {
        let has_domain = layout.domain_checks.iter().any(|it| it.column == column);
        if has_domain || self.changing.contains(&column) {
            return None;
        }
        // The value that it replaces may have failed.
        for (_, replaced) in self.assignments.extract_if(.., |it| it.0 == column) {
            let is_null = replaced.null_test();
            self.tests.push(Operation::Case.of([is_null, Expr::TRUE, Expr::TRUE]));
        }
        self.assignments.push((column, value));
        Some(())
    }

    fn add_call(&mut self, layout: &TableLayout, position: usize) -> Option<()> {
        let (table, trigger) = (&layout.table, &layout.table.triggers[position]);
        let Outline { function, columns, .. } = layout.outlines.get(position)?.as_ref()?;
        let columns = if trigger.for_each_row { &columns.as_ref()?[..] } else { &[] };
        if trigger.deferrable.is_some()
            || table.transition(trigger.id).is_some()
            || function.volatility != tidepool_types::Volatility::Volatile
        {
            return None;
        }
        let mut with_call = self.clone();
        let condition = with_call.decided(layout, &layout.trigger_conditions[position], false)?;
        let values =
            |&column: &u16| (column, [Expr::Slot(self.of.column(column)), self.new_value(column)]);
        let columns = columns.iter().map(values).collect();
        let mut call = AfterTrigger { position, function: function.clone(), condition, columns };
        // What the statement overwrites or adds to, others change too.
        let is_assigned =
            |slot| self.column_at(slot).is_none_or(|it| self.assigned_to(it).is_some());
        if call.each_expr_mut().any(|it| it.reads(is_assigned)) {
            return None;
        }
        with_call.after_triggers.push(call);
        *self = with_call;
        Some(())
    }

    /// A trigger's expression, over the row as it was.
    fn over_row(&self, layout: &TableLayout, expr: &Expr, is_before: bool) -> Option<Expr> {
        let width = layout.table.columns.len();
        // A BEFORE trigger finds those null.
        let is_hidden = |at| layout.generated.iter().any(|it| width + usize::from(it.0) == at);
        if expr.reads(|slot| slot.0 >= 2 * width || is_before && is_hidden(slot.0))
            || expr.reads_statement_time()
        {
            return None;
        }
        let mut expr = expr.clone();
        expr.replace(&mut |part| match part.as_slot()?.0.checked_sub(width) {
            Some(column) => Some(self.new_value(column as u16)),
            None => Some(Expr::Slot(self.of.column(part.as_slot()?.0))),
        });
        Some(expr)
    }

    /// A condition that is true just if the trigger's is, without the parts that compare old and new values.
    fn decided(&mut self, layout: &TableLayout, condition: &Expr, is_before: bool) -> Option<Expr> {
        let is_fallible = condition.any(&mut may_fail);
        let mut condition = having(self.over_row(layout, condition, is_before)?, true);
        if is_fallible {
            // No part of it may be passed over, as one side of an AND or an OR could be.
            let mut is_joint =
                |it: &Expr| matches!(it, Expr::Apply(Operation::And | Operation::Or, _));
            return (!condition.any(&mut is_joint)).then_some(condition);
        }
        self.decide(&mut condition);
        simplify(&mut condition).ok().map(|()| condition)
    }

    /// For a condition with no NOT above it, where NULL is as good as false.
    fn decide(&mut self, condition: &mut Expr) {
        let is_same = |it: &Operation| matches!(it, Operation::Same(test) if **test == Operation::Compare(Comparison::Equal));
        let truth = match condition {
            Expr::Apply(Operation::And | Operation::Or, parts) => {
                return parts.iter_mut().for_each(|part| self.decide(part));
            }
            Expr::Apply(Operation::Compare(Comparison::NotEqual), sides) => self.differ(sides),
            Expr::Apply(Operation::Compare(Comparison::Equal), sides) => {
                self.differ(sides).filter(|&differ| differ).map(|_| false)
            }
            Expr::Apply(test, sides) if is_same(test) => self.differ(sides).map(|differ| !differ),
            Expr::Apply(Operation::Not, inner) => match &inner[0] {
                Expr::Apply(test, sides) if is_same(test) => self.differ(sides),
                _ => None,
            },
            _ => None,
        };
        if let Some(truth) = truth {
            *condition = Expr::Constant(Value::Bool(truth));
        }
    }

    /// Of two values or rows, if that is known. A sum differs from its column, provided that it adds anything.
    fn differ(&mut self, sides: &[Expr]) -> Option<bool> {
        let fields = |side: &'_ Expr| match side {
            Expr::Apply(Operation::Row(of), fields) => {
                of.fields.iter().all(|it| it.1.is_comparable()).then(|| fields.clone())
            }
            value => Some(vec![value.clone()]),
        };
        let (left, right) = (fields(&sides[0])?, fields(&sides[1])?);
        if left == right {
            return left.iter().all(|it| it.as_slot().is_some()).then_some(false);
        }
        let summed = |(old, new): (&Expr, &Expr)| {
            let column = self.column_at(old.as_slot()?)?;
            (self.adds_to(column) && *new == self.new_value(column)).then_some(column)
        };
        let column = left.iter().zip(&right).chain(right.iter().zip(&left)).find_map(summed)?;
        self.changing.push(column);
        Some(true)
    }
}

/// A call that is due once the increment has been made.
pub struct DueCall<'a>(&'a AfterTrigger, [Value; 2]);

impl AfterTrigger {
    pub fn each_expr_mut(&mut self) -> impl Iterator<Item = &mut Expr> {
        self.columns.iter_mut().flat_map(|it| &mut it.1).chain([&mut self.condition])
    }

    /// Adds its call to `due`, unless its WHEN says otherwise. `None` for an error, which the operators raise in its turn.
    pub fn prepare<'a>(
        &'a self,
        layout: &TableLayout,
        inputs: &Inputs<'_>,
        due: &mut Vec<DueCall<'a>>,
    ) -> Option<()> {
        if !inputs.value(&self.condition).ok()?.is_true() {
            return Some(());
        }
        let row = |side: usize| {
            let mut row = vec![Value::Null; layout.table.columns.len()];
            for (column, values) in &self.columns {
                row[usize::from(*column)] = inputs.value(&values[side]).ok()?;
            }
            Some(layout.record(layout.table.triggers[self.position].for_each_row.then_some(&row)))
        };
        due.push(DueCall(self, [row(0)?, row(1)?]));
        Some(())
    }
}

impl DueCall<'_> {
    pub async fn make(self, layout: &TableLayout, host: &mut dyn Host) -> Result<()> {
        let DueCall(AfterTrigger { position, function, .. }, [old, new]) = self;
        let (table, catalog) = (&layout.table, host.catalog_session().last_seen());
        // Another body might read the columns that it is not given.
        if catalog.function(function.id).is_none_or(|it| it.definition != function.definition) {
            return Err(EngineError::DefinitionsChanged.into());
        }
        let (trigger, event) = (&table.triggers[*position], Event::Update);
        host.fire_trigger(TriggerCall { table, trigger, event, old, new }).await.map(drop)
    }
}
