//! The columns that an increment leaves alone, but that its conditions, its triggers or its RETURNING read.
//!
//! If the statement does not name their values, it glances at the row. What it sees there is then as good as a parameter,
//! since guards see to it that those columns are still the same when the increment is made. No statement glances if rows are hidden from it.
//!
//! A glance at a hot row costs a round trip or more. So the last one stands in for the next, until an increment is refused for it.

use parking_lot::Mutex;
use tidepool_base::{Guard, Increment, Key, Row};
use tidepool_catalog::Table;
use tidepool_types::{Comparison, Type, Value};

use super::increment::{MAX_SET_BYTES, guard_equal, is_fixed, is_guard};
use super::row_update::RowUpdate;
use crate::expr::{Expr, Operation};
use crate::node::Lock;

const MOST_ROWS_REMEMBERED: usize = 32;

#[derive(Debug)]
pub struct SteadyColumns {
    columns: Vec<u16>,
    /// The parameter that stands for the first.
    first_parameter: usize,
    /// Their values in the rows that were last used, the latest last.
    remembered: Mutex<Vec<(Key, Vec<Value>)>>,
}

impl SteadyColumns {
    /// Puts values or parameters in their places, except in conditions that are guards as they stand. It fails unless `outputs`,
    /// which are over the new row, then read no column.
    pub fn take_out(
        update: &mut RowUpdate,
        lock: &Lock,
        outputs: &mut [Expr],
    ) -> Option<SteadyColumns> {
        let whole = update.clone();
        let all = update.each_expr_mut().map(|it| &*it).chain(&*outputs).chain(&lock.recheck);
        let first_parameter = all.map(Expr::parameters_used).max().unwrap_or(0);
        let mut steady =
            SteadyColumns { columns: Vec::new(), first_parameter, remembered: Mutex::default() };
        let new_value = |part: &Expr| Some(whole.new_value(whole.column_at(part.as_slot()?)?));
        outputs.iter_mut().for_each(|it| it.replace(&mut |part| new_value(part)));

        let RowUpdate { assignments, tests, checks, after_triggers, .. } = update;
        let conditions = tests.iter_mut().chain(checks).filter(|it| !is_guard(it, &whole.of));
        conditions.for_each(|it| steady.replace_in(it, &whole, lock, true));
        assignments.iter_mut().for_each(|it| steady.replace_in(&mut it.1, &whole, lock, false));
        let of_triggers = after_triggers.iter_mut().flat_map(|it| it.each_expr_mut());
        for expr in of_triggers.chain(outputs) {
            steady.replace_in(expr, &whole, lock, false);
            is_fixed(expr).then_some(())?;
        }
        Some(steady)
    }

    /// `is_only_compared` says that nothing above `expr` can tell 1.0 from 1.00, as a guard can't.
    fn replace_in(
        &mut self,
        expr: &mut Expr,
        update: &RowUpdate,
        lock: &Lock,
        is_only_compared: bool,
    ) {
        let slot = match expr {
            Expr::Slot(slot) => *slot,
            Expr::Apply(operation, arguments) => {
                let is_only_compared = is_only_compared && ignores_scale(operation);
                return arguments
                    .iter_mut()
                    .for_each(|it| self.replace_in(it, update, lock, is_only_compared));
            }
            _ => return,
        };
        let Some(column) = update.column_at(slot).filter(|&it| update.assigned_to(it).is_none())
        else {
            return;
        };
        let data_type = &update.of.table.column(column).data_type;
        let mut comparisons = lock.recheck.iter().flat_map(Expr::comparisons);
        let named = comparisons.find(|(left, test, value)| {
            left.as_slot() == Some(slot) && *test == Comparison::Equal && is_fixed(value)
        });
        *expr = match (named, data_type) {
            (Some((.., value)), _) if data_type.survives_key() => value.clone(),
            (_, Type::Numeric(typmod))
                if !is_only_compared && typmod.precision_and_scale().is_none() =>
            {
                return;
            }
            _ => {
                let known = self.columns.iter().position(|it| *it == column);
                self.columns.extend(known.is_none().then_some(column));
                Expr::Parameter(self.first_parameter + known.unwrap_or(self.columns.len() - 1))
            }
        };
    }

    /// If not, the statement must glance at its row.
    pub fn is_empty(&self) -> bool {
        self.columns.is_empty()
    }

    /// The statement's parameters, and then the values that the row was `seen` to have.
    pub fn parameters(&self, table: &Table, given: &[Value], seen: &Row) -> Option<Vec<Value>> {
        let value = |&at: &u16| table.column(at).decode(seen.fields().nth(at.into())).ok();
        let given = given[..self.first_parameter].iter().cloned().map(Some);
        given.chain(self.columns.iter().map(value)).collect()
    }

    /// The same, from an earlier glance.
    pub fn recall(&self, key: &Key, given: &[Value]) -> Option<Vec<Value>> {
        let remembered = self.remembered.lock();
        let (_, values) = remembered.iter().rfind(|it| it.0 == *key)?;
        Some([&given[..self.first_parameter], values].concat())
    }

    /// With the parameters that have made an increment, or none.
    pub fn remember(&self, key: &Key, parameters: Option<&[Value]>) {
        let remembered = &mut *self.remembered.lock();
        remembered.retain(|it| it.0 != *key);
        remembered.extend(parameters.map(|it| (key.clone(), it[self.first_parameter..].to_vec())));
        if remembered.len() > MOST_ROWS_REMEMBERED {
            remembered.remove(0);
        }
    }

    /// Adds the guards, unless a value is too wide for one.
    pub fn guard(&self, parameters: &[Value], increment: &mut Increment) -> Option<()> {
        for (&column, value) in self.columns.iter().zip(&parameters[self.first_parameter..]) {
            guard_equal(column, value, &mut increment.guards);
            if matches!(increment.guards.last(), Some(Guard::Equals { value, .. }) if value.len() > MAX_SET_BYTES)
            {
                return None;
            }
        }
        Some(())
    }
}

fn ignores_scale(operation: &Operation) -> bool {
    use Operation::{And, Coalesce, Compare, Function, IsNull, Not, Or};
    match operation {
        Function(function) => matches!(function.name, "+" | "-"),
        other => matches!(other, And | Or | Not | IsNull | Coalesce | Compare(_)),
    }
}
