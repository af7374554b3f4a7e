//! An upsert whose DO UPDATE is an increment.
//!
//! It first tries to add to the row that has its key. If there is none, or a guard fails, nothing was done, and it goes
//! the ordinary way. By a unique index, guards see to it that the row still has the key.

use std::sync::Arc;

use tidepool_base::{Key, Shortcut};
use tidepool_catalog::Index;
use tidepool_txn::RowKey;
use tidepool_types::{Comparison, Result, Value};

use crate::expr::{Expr, Operation};
use crate::node::{Conflict, Kind, Node, TableSlots};
use crate::plan::{IncrementPlan, RowUpdate};
use crate::{Event, Host, TableLayout, TableWriter};

pub struct Counter {
    arbiter: Option<usize>,
    plan: IncrementPlan,
    /// The parameters from here on are the columns of `excluded`.
    first_parameter: usize,
    /// Whether the statement has only one row, which it then can't meet twice.
    is_alone: bool,
    /// As the table is declared that the statement names.
    is_deferred: bool,
}

/// The counter for the table or partition that was last written, if that has one.
#[derive(Default)]
pub struct Counters(Option<(Arc<TableLayout>, Option<Box<Counter>>)>);

impl Counters {
    pub fn get(
        &mut self,
        node: &Node,
        conflict: &Conflict,
        writer: &TableWriter,
    ) -> Option<&Counter> {
        self.0.take_if(|(layout, _)| !Arc::ptr_eq(layout, writer.layout()));
        let find =
            || Counter::find(node, conflict, writer.layout(), &writer.arbiters(conflict).ok()?);
        let (_, counter) =
            self.0.get_or_insert_with(|| (writer.layout().clone(), find().map(Box::new)));
        counter.as_deref()
    }
}

impl Counter {
    pub fn find(
        node: &Node,
        conflict: &Conflict,
        layout: &TableLayout,
        arbiters: &[Option<usize>],
    ) -> Option<Counter> {
        let (Kind::Modify(modify), Some(update), &[arbiter]) =
            (&node.kind, &conflict.update, arbiters)
        else {
            return None;
        };
        let (of, table) = (&modify.of, &layout.table);
        if modify.layout.may_fire_for(Event::Update, &modify.assigned())
            || !(modify.policies.is_empty() && update.shared.is_empty())
            || !layout.is_served_by(&[Event::Update], &modify.assigned(), IncrementPlan::does)
        {
            return None;
        }
        let (mut assignments, mut conditions) =
            (update.assignments.clone(), update.condition.clone());
        let key = match arbiter.map(|at| &layout.indexes[at]) {
            None => table.key_columns().to_vec(),
            Some(shape) => {
                conditions.extend(shape.predicate.iter().map(|it| in_slots_of(of, it)));
                shape.parts.iter().map(|it| Some(it.as_slot()?.0 as u16)).collect::<Option<_>>()?
            }
        };
        conditions.extend(key.iter().filter(|_| arbiter.is_some()).map(|&column| {
            let sides = [of.column(column), update.excluded.column(column)];
            Operation::Compare(Comparison::Equal).of(sides.map(Expr::Slot))
        }));
        // RETURNING gets the proposed row, which has the same key.
        let is_known = |slot| {
            key.iter().any(|&it| of.column(it) == slot && table.column(it).data_type.survives_key())
        };
        if !node.carried.iter().copied().all(is_known) {
            return None;
        }
        let mut exprs =
            Vec::from_iter(assignments.iter_mut().map(|it| &mut it.1).chain(&mut conditions));
        let first_parameter = exprs.iter().map(|it| it.parameters_used()).max()?;
        let excluded = update.excluded.columns();
        for expr in &mut exprs {
            expr.replace(&mut |part| {
                let slot = part.as_slot().filter(|slot| excluded.contains(&slot.0))?;
                Some(Expr::Parameter(first_parameter + slot.0 - excluded.start))
            });
        }
        if exprs.iter().any(|it| it.reads(|slot| !of.columns().contains(&slot.0))) {
            return None;
        }
        let mut whole = RowUpdate::new(of, assignments, conditions);
        whole.add_constraints(layout);
        let plan = IncrementPlan::new(&whole)?;
        let (is_alone, is_deferred) =
            (matches!(node.inputs[0].kind, Kind::Unit), of.table.defers_increments());
        plan.adds().then_some(Counter { arbiter, plan, first_parameter, is_alone, is_deferred })
    }

    /// The key of the row that it has added to.
    pub async fn add(
        &self,
        host: &mut dyn Host,
        writer: &TableWriter,
        parameters: &[Value],
        proposed: &[Value],
    ) -> Result<Option<Key>> {
        if !(host.transaction().may_escrow() && Shortcut::OtherIncrements.is_on()) {
            return Ok(None);
        }
        let parameters = [&parameters[..self.first_parameter], proposed].concat();
        let Some(increment) = self.plan.prepare(&parameters, host.context()) else {
            return Ok(None);
        };
        let Some(mut at) = writer.arbiter_key(host, self.arbiter, proposed).await? else {
            return Ok(None);
        };
        let (table, transaction) = (&writer.layout().table, host.transaction());
        if self.arbiter.is_some() {
            let Some(entry) = transaction.glance(&at).await? else { return Ok(None) };
            at = RowKey { tree: table.tree, key: Index::table_key_of(&at.key, &entry)?.into() };
        }
        if (self.is_alone || !transaction.has_touched_key(&at))
            && IncrementPlan::make(host, table, &at, increment, self.is_deferred).await?
        {
            return Ok(Some(at.key));
        }
        transaction.take_any_row_at(&at);
        Ok(None)
    }
}

/// An index's expression, whose slots are the table's columns.
fn in_slots_of(of: &TableSlots, expr: &Expr) -> Expr {
    let mut expr = expr.clone();
    expr.replace(&mut |part| Some(Expr::Slot(of.column(part.as_slot()?.0))));
    expr
}
