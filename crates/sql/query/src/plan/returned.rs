//! What an increment returns, if RETURNING asks for no column that it adds to.

use std::collections::BTreeMap;

use tidepool_base::{Guard, Increment, Row};
use tidepool_catalog::Table;
use tidepool_types::{Comparison, Context, Type, Value};

use super::increment::{MAX_SET_BYTES, guard_equal, is_fixed};
use crate::evaluate::Inputs;
use crate::expr::{Expr, Slot, Slots};
use crate::node::{Kind, Lock, Modify, Node};

/// The node beneath a projection without effects, if there is one, and the outputs in terms of its slots.
pub fn unprojected<'n>(node: &'n Node, outputs: &[Slot]) -> Option<(Vec<Expr>, &'n Node)> {
    let (made, below) = match (&node.kind, &node.inputs[..]) {
        (Kind::Project(made), [input]) => (&made[..], input),
        _ => (&[][..], node),
    };
    let expr_of = |slot: &Slot| {
        made.iter().find(|it| it.0 == *slot).map_or(Expr::Slot(*slot), |it| it.1.clone())
    };
    made.iter().all(|it| it.1.is_plain()).then(|| (outputs.iter().map(expr_of).collect(), below))
}

#[derive(Debug, Default)]
pub struct Returned {
    /// Their slots are the table's columns.
    outputs: Vec<Expr>,
    /// The columns that stay as they are, and whose values the statement does not name.
    unknown: Vec<u16>,
}

impl Returned {
    pub fn find(outputs: &[Expr], modify: &Modify, lock: &Lock) -> Option<Returned> {
        let (of, assignments) = (&modify.of, modify.action.assignments());
        let (mut outputs, mut unknown, mut known) = (outputs.to_vec(), Vec::new(), BTreeMap::new());
        for slot in Slots::from_iter(outputs.iter().flat_map(Expr::slots)) {
            let column = of.columns().contains(&slot.0).then(|| (slot.0 - of.first.0) as u16)?;
            let data_type = &of.table.column(column).data_type;
            let named =
                lock.recheck.iter().flat_map(Expr::comparisons).find(|(left, test, value)| {
                    left.as_slot() == Some(slot) && *test == Comparison::Equal && is_fixed(value)
                });
            let value = match (assignments.iter().find(|it| it.0 == column), named) {
                (Some((_, value)), _) => is_fixed(value).then(|| value.clone())?,
                (None, Some((.., value))) if data_type.survives_key() => value.clone(),
                // A guard can't tell 1.0 from 1.00.
                _ if matches!(data_type, Type::Numeric(_)) => return None,
                _ => {
                    unknown.push(column);
                    Expr::Slot(Slot(column.into()))
                }
            };
            known.insert(slot, value);
        }
        for output in &mut outputs {
            output.replace(&mut |part| known.get(&part.as_slot()?).cloned());
        }
        outputs.iter().all(Expr::is_plain).then_some(Returned { outputs, unknown })
    }

    pub fn is_empty(&self) -> bool {
        self.outputs.is_empty()
    }

    /// If so, [`Self::values`] must be given the row.
    pub fn needs_row(&self) -> bool {
        !self.unknown.is_empty()
    }

    /// `seen` may be old, so the increment gets guards that what is taken from it still stands.
    pub fn values(
        &self,
        table: &Table,
        seen: Option<&Row>,
        increment: &mut Increment,
        parameters: &[Value],
        context: &Context,
    ) -> Option<Vec<Value>> {
        let mut columns = vec![Value::Null; if self.needs_row() { table.columns.len() } else { 0 }];
        for &column in &self.unknown {
            let value = table.column(column).decode(seen?.fields().nth(column.into())).ok()?;
            guard_equal(column, &value, &mut increment.guards);
            columns[usize::from(column)] = value;
        }
        let is_wide =
            |it: &Guard| matches!(it, Guard::Equals { value, .. } if value.len() > MAX_SET_BYTES);
        if self.needs_row() && increment.guards.iter().any(is_wide) {
            return None;
        }
        let inputs = Inputs::new(&columns, parameters, context);
        self.outputs.iter().map(|it| inputs.value(it).ok()).collect()
    }
}
