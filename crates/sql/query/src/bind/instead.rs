//! Writing to a view that has INSTEAD OF triggers: a query that fires them for each row, and counts
//! the rows that they return.

use std::sync::Arc;

use pg_query::NodeEnum;
use pg_query::protobuf as ast;
use tidepool_catalog::{Event, Privileges, Relation, View};
use tidepool_types::{Result, SqlError};

use super::returning::read_from_record;
use super::row_type;
use super::{Binder, Clause, Query};
use crate::expr::{Deferred, Expr, Operation};
use crate::node::{Node, TableSlots};

impl Binder<'_> {
    /// `None` if the statement is not such a write.
    pub(super) fn write_by_triggers(&mut self, statement: &NodeEnum) -> Result<Option<Query>> {
        let (name, with, returning, event, privilege) = match statement {
            NodeEnum::InsertStmt(it) => (
                &it.relation,
                &it.with_clause,
                &it.returning_clause,
                Event::Insert,
                Privileges::INSERT,
            ),
            NodeEnum::UpdateStmt(it) => (
                &it.relation,
                &it.with_clause,
                &it.returning_clause,
                Event::Update,
                Privileges::UPDATE,
            ),
            NodeEnum::DeleteStmt(it) => (
                &it.relation,
                &it.with_clause,
                &it.returning_clause,
                Event::Delete,
                Privileges::DELETE,
            ),
            _ => return Ok(None),
        };
        let Some(name) = name.as_ref().filter(|_| !self.is_shallow()) else { return Ok(None) };
        let view = match self.find_relation(name) {
            Ok(Relation::View(view)) if view.triggers.iter().any(|it| it.is_for(event)) => view,
            _ => return Ok(None),
        };
        self.require(view.id, privilege)?;
        self.note_use(view.id, privilege, None);
        self.needs.writes = true;
        self.needs.writes_lasting |= view.schema != tidepool_catalog::ObjectId::TEMPORARY_SCHEMA;
        self.with(with.as_ref(), |binder| {
            let of = binder.add_table(&Arc::new(view.as_table()), name.alias.as_ref(), false)?;

            binder.hide_unreadable(&of);
            let shape = row_type(view.id, &view.name, &view.columns);
            let (rows, [old, new]) = binder.rows_and_values(statement, view, &of)?;
            let row = |values: Option<Vec<Expr>>| {
                values.map_or(Expr::NULL, |it| Operation::Row(shape.clone()).of(it))
            };
            let firing = Operation::Deferred(Deferred::Host(Box::new(crate::INSTEAD_OF)));
            let [before, returned, is_kept] =
                ["old", "returned", "new"].map(|it| binder.new_slot(it));
            let rows = rows
                .projected(vec![(before, row(old))])
                .projected(vec![(
                    returned,
                    firing.of([Expr::Constant(view.id.into()), Expr::Slot(before), row(new)]),
                )])
                .filtered(vec![Expr::Slot(returned).null_test().negated()]);
            let Some(returning) = returning else {
                return Ok(Query { node: rows, columns: Vec::new() });
            };
            if binder.require(view.id, Privileges::SELECT).is_err() {
                binder.unreadable.extend([before, returned].map(|it| (it, view.id)));
            }
            let kept = if event == Event::Delete { Expr::NULL } else { Expr::TRUE };
            let rows = rows.projected(vec![(is_kept, kept)]);
            let own_items = binder.level().items.len();
            binder.add_old_and_new(returning, &of, before, is_kept)?;
            // All but `old` show the row that the triggers have returned.
            let (own, added) = binder.level().items.split_at_mut(own_items);
            own[0].presence = None;
            for column in own[..1].iter_mut().chain(added).flat_map(|it| &mut it.columns) {
                read_from_record(&mut column.value.expr, &of, returned);
            }
            let columns = binder
                .in_clause(Clause::Plain("RETURNING"), |it| it.target_list(&returning.exprs))?;
            Ok(Query { node: rows, columns })
        })
        .map(Some)
    }

    /// The rows that the statement is for, and the old and new value of each column.
    fn rows_and_values(
        &mut self,
        statement: &NodeEnum,
        view: &View,
        of: &TableSlots,
    ) -> Result<(Node, [Option<Vec<Expr>>; 2])> {
        let (others, condition, assigned) = match statement {
            NodeEnum::InsertStmt(insert) if insert.on_conflict_clause.is_none() => {
                let (rows, values) = self.seeing_from(1, |it| it.insert_values(insert, of))?;
                let values = values.into_iter().zip(&view.columns);
                let values = values.map(|(value, column)| self.admitted_to(column, value));
                return Ok((rows, [None, Some(values.collect::<Result<_>>()?)]));
            }
            NodeEnum::UpdateStmt(it) => (&it.from_clause, &it.where_clause, Some(&it.target_list)),
            NodeEnum::DeleteStmt(it) => {
                (&it.using_clause, &it.where_clause, None::<&Vec<ast::Node>>)
            }
            _ => return Err(SqlError::unsupported("ON CONFLICT on a view")),
        };
        let mut shown = self.within_view(view, |it| it.view(view, None))?;
        let outputs =
            self.finish_columns(&mut shown)?.into_iter().map(Expr::Slot).chain([Expr::TRUE]);
        let shown = shown.node.projected(of.all().zip(outputs).collect());
        let joined = self.seeing_from(1, |binder| binder.from(others, Some(shown)))?;
        let mut rows = joined.filtered(self.conditions(condition, Clause::Plain("WHERE"))?);
        let old: Vec<_> = (0..view.columns.len()).map(|at| Expr::Slot(of.column(at))).collect();
        let Some(assigned) = assigned else { return Ok((rows, [Some(old), None])) };
        let (mut new, mut shared) = (old.clone(), Vec::new());
        for (position, value) in self.assignments(assigned, of, &mut shared)? {
            let position = usize::from(position);
            new[position] = self.admitted_to(&view.columns[position], value)?;
        }
        rows = rows.projected(shared);
        Ok((rows, [Some(old), Some(new)]))
    }
}
