//! RETURNING, with its `old` and `new` rows and `merge_action()`.

use pg_query::protobuf::{self as ast, ReturningOptionKind};
use tidepool_types::{Result, SqlError, Type, bail};

use super::meaning::ItemKind;
use super::scope::{Column, Item};
use super::syntax::each;
use super::{Binder, Clause, Typed};
use crate::expr::{Expr, Operation, Slot, Slots};
use crate::node::{Aftermath, TableSlots};

#[derive(Default)]
pub(super) struct Returning {
    pub columns: Vec<Column>,
    /// If they read any of it.
    pub aftermath: Option<Aftermath>,
}

impl Binder<'_> {
    pub(super) fn returning(
        &mut self,
        clause: Option<&ast::ReturningClause>,
        of: &TableSlots,
        is_merge: bool,
    ) -> Result<Returning> {
        let Some(clause) = clause else { return Ok(Returning::default()) };
        let [old, is_kept, action, old_partition] =
            ["old", "new", "merge_action()", "old.tableoid"].map(|it| self.new_slot(it));
        let own_items = self.level().items.len();
        self.add_old_and_new(clause, of, old, is_kept)?;
        for item in &mut self.level().items[own_items..] {
            let is_old = item.presence == Some(old);
            item.partition = of.partition().map(|new| if is_old { old_partition } else { new });
        }
        if is_merge {
            // `*` gives the source's columns first.
            self.level().items[..own_items].rotate_left(1);
            self.level().merge_action = Some(action);
        }
        let place = Clause::Plain("RETURNING");
        let mut columns = self.in_clause(place, |binder| binder.target_list(&clause.exprs))?;
        for column in &mut columns {
            column.value = self.settle_type(column.value.clone())?;
        }
        self.level().items.truncate(own_items);
        let is_read = [old, is_kept, action].iter().any(|slot| self.named.contains(slot));
        let shape = || super::row_type(of.table.id, &of.table.name, &of.table.columns);
        let aftermath =
            is_read.then(|| Aftermath { old, old_partition, is_kept, action, shape: shape() });
        Ok(Returning { columns, aftermath })
    }

    /// `old` has the whole row, and `is_kept` is NULL if there is no new one.
    pub(super) fn add_old_and_new(
        &mut self,
        clause: &ast::ReturningClause,
        of: &TableSlots,
        old: Slot,
        is_kept: Slot,
    ) -> Result<()> {
        for (name, is_old) in self.row_names(clause)? {
            let target = &self.level().items[0];
            let presence = if is_old { old } else { is_kept };
            let mut item = Item::new(name, target.columns.clone());
            (item.row_type, item.presence) = (target.row_type.clone(), Some(presence));
            for Column { value: Typed { expr, .. }, .. } in &mut item.columns {
                if is_old {
                    read_from_record(expr, of, old);
                }
                let value = std::mem::replace(expr, Expr::NULL);
                *expr = Operation::Case.of([Expr::Slot(presence).null_test(), Expr::NULL, value]);
            }
            self.level().items.push(Item { only_qualified: true, ..item });
            self.note_item(ItemKind::Target, -1);
        }
        Ok(())
    }

    /// Each with whether it is the old row's. A table or a variable keeps a usual name for itself.
    fn row_names<'n>(&self, clause: &'n ast::ReturningClause) -> Result<Vec<(&'n str, bool)>> {
        let mut names = Vec::<(&str, bool)>::new();
        for option in each!(clause.options, ReturningOption) {
            let name = option.value.as_str();
            let is_old = option.option() == ReturningOptionKind::ReturningOptionOld;
            if names.iter().any(|it| it.1 == is_old) {
                let row = if is_old { "OLD" } else { "NEW" };
                bail!(SYNTAX_ERROR, "{row} cannot be specified multiple times");
            } else if names.iter().any(|it| it.0 == name) || self.find_item(&[name])?.is_some() {
                bail!(DUPLICATE_ALIAS, "table name \"{name}\" specified more than once");
            }
            names.push((name, is_old));
        }
        for (name, is_old) in [("old", true), ("new", false)] {
            let is_taken = names.iter().any(|it| it.0 == name || it.1 == is_old)
                || self.find_item(&[name])?.is_some()
                || self.variables.is_some_and(|it| it.resolve(&[name]).is_some());
            names.extend((!is_taken).then_some((name, is_old)));
        }
        Ok(names)
    }

    pub(super) fn merge_action(&mut self) -> Result<Typed> {
        let Some(slot) = self.visible_levels().find_map(|level| level.merge_action) else {
            bail!(
                SYNTAX_ERROR,
                "MERGE_ACTION() can only be used in the RETURNING list of a MERGE command"
            );
        };
        self.named.insert(slot);
        Ok(Expr::Slot(slot).typed(Type::Text))
    }

    /// To read a column of the old row takes the same privilege as to read the new one's.
    pub(super) fn add_old_columns(
        &self,
        returned: &[(Slot, Expr)],
        old: Slot,
        of: &TableSlots,
        read: &mut Slots,
    ) {
        let mut add = |expr: &Expr| add_fields(expr, old, of, read);
        returned.iter().for_each(|(_, expr)| add(expr));
        let subqueries = self.subqueries.iter().map(|it| &it.node);
        for query in subqueries.chain(self.ctes.iter().map(|it| &it.node)) {
            query.for_each(&mut |node| node.kind.each_expr(&mut add));
        }
    }
}

fn add_fields(expr: &Expr, record: Slot, of: &TableSlots, read: &mut Slots) {
    match expr {
        Expr::Apply(Operation::Field(field), row) if row[0].as_slot() == Some(record) => {
            read.extend(of.table.live_columns().nth(*field).map(|it| of.column(it.0)));
        }
        Expr::Apply(_, parts) => {
            crate::parse::with_room(|| parts.iter().for_each(|it| add_fields(it, record, of, read)))
        }
        _ => {}
    }
}

/// A view's column may be any expression over the table's.
pub(super) fn read_from_record(expr: &mut Expr, of: &TableSlots, record: Slot) {
    match expr {
        _ if expr.has_subquery() => {
            *expr =
                Operation::Fail(SqlError::unsupported("the old value of a view's subquery")).of([]);
        }
        Expr::Slot(slot) => {
            if let Some(field) = of.table.live_columns().position(|it| of.column(it.0) == *slot) {
                *expr = Operation::Field(field).of([Expr::Slot(record)]);
            }
        }
        Expr::Apply(_, parts) => crate::parse::with_room(|| {
            parts.iter_mut().for_each(|part| read_from_record(part, of, record))
        }),
        _ => {}
    }
}
