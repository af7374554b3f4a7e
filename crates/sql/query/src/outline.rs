//! [`TriggerOutline`]: what a trigger's function does, as far as that can be told without a row.
//!
//! The host has the language, and lists the steps. `plan/row_triggers.rs` follows them for a statement that does not read its row.

use std::sync::Arc;

use tidepool_catalog::{Function, Table, Trigger};
use tidepool_types::Value;

use crate::expr::{Expr, Operation, Slot};
use crate::{Environment, Expression, TableLayout};

/// For an UPDATE. `None` if nothing can be told.
pub type Outliner = fn(&Environment, &Table, &Trigger) -> Option<TriggerOutline>;

pub struct TriggerOutline {
    pub function: Arc<Function>,
    /// Their expressions read NEW, OLD and then the `constants` as their parameters.
    pub steps: Vec<TriggerStep<Expression>>,
    pub constants: Vec<Value>,
    /// The only columns of NEW and OLD that it can see, and that its caller need give. `None` if it must have the whole rows.
    pub columns: Option<Vec<u16>>,
}

#[derive(Debug)]
pub enum TriggerStep<E> {
    /// To a column of NEW.
    Assign(u16, E),
    Jump(usize),
    JumpUnless(E, usize),
    Return(E),
    /// Only running it tells what it does.
    Other,
}

/// The same, with expressions over the slots that a trigger's WHEN has: the old row, and then the new.
#[derive(Debug)]
pub(crate) struct Outline {
    pub function: Arc<Function>,
    pub steps: Vec<TriggerStep<Expr>>,
    pub columns: Option<Vec<u16>>,
}

impl TableLayout {
    /// For the layout of an UPDATE, and those of its partitions.
    pub(crate) fn outline_triggers(&mut self, environment: &Environment) {
        let Some(outliner) = environment.outliner else { return };
        let outline = |trigger: &Trigger| {
            let is_wanted = trigger.on_update && trigger.may_fire();
            Some(self.over_slots(is_wanted.then(|| outliner(environment, &self.table, trigger))??))
        };
        self.outlines = self.table.triggers.iter().map(outline).collect();
        let leaves = self.leaves.values_mut().filter_map(Arc::get_mut);
        leaves.for_each(|leaf| leaf.outline_triggers(environment));
    }

    /// The row that a trigger knows as NEW, or else as OLD.
    pub(crate) fn trigger_row(&self, is_new: bool) -> Expr {
        let first = if is_new { self.table.columns.len() } else { 0 };
        let slots = self.table.live_columns().map(|it| Expr::Slot(Slot(first + usize::from(it.0))));
        Operation::Row(self.row_type.clone()).of(Vec::from_iter(slots))
    }

    fn over_slots(&self, outline: TriggerOutline) -> Outline {
        let TriggerOutline { function, steps, constants, columns } = outline;
        let rows = [true, false].map(|is_new| self.trigger_row(is_new));
        let convert = |expression: Expression| {
            let mut expr = expression.into_expr();
            (expr.parameters_used() <= rows.len() + constants.len()).then_some(())?;
            expr.replace(&mut |part| match (part, part.arguments()) {
                (Expr::Apply(Operation::Field(at), _), [Expr::Parameter(row @ (0 | 1))]) => {
                    rows[*row].arguments().get(*at).cloned()
                }
                (Expr::Parameter(row @ (0 | 1)), _) => Some(rows[*row].clone()),
                (Expr::Parameter(at), _) => {
                    Some(Expr::Constant(constants[at - rows.len()].clone()))
                }
                _ => None,
            });
            Some(expr)
        };
        let step = |step| match step {
            TriggerStep::Assign(column, value) => {
                Some(TriggerStep::Assign(column, convert(value)?))
            }
            TriggerStep::Jump(to) => Some(TriggerStep::Jump(to)),
            TriggerStep::JumpUnless(test, to) => Some(TriggerStep::JumpUnless(convert(test)?, to)),
            TriggerStep::Return(value) => convert(value).map(TriggerStep::Return),
            TriggerStep::Other => None,
        };
        let steps = steps.into_iter().map(|it| step(it).unwrap_or(TriggerStep::Other)).collect();
        Outline { function, steps, columns }
    }
}
