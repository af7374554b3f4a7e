//! What a statement writes to: a table, or a view that merely shows part of one.

use pg_query::NodeEnum;
use pg_query::protobuf as ast;
use tidepool_catalog::Catalog;
use tidepool_catalog::{ColumnDefault, ObjectId, Privileges, Relation, Table, View};
use tidepool_types::{Result, SqlError, Text, Type, bail, sql_error};

use super::meaning::{ItemKind, Referent};
use super::row_type;
use super::scope::Item;
use super::scope::{Clause, Column};
use super::{Binder, Query, syntax};
use crate::expr::{Expr, Operation};
use crate::node::{Node, TableSlots};
use crate::parse::parse;

/// A view through which a statement writes.
pub struct TargetView {
    pub id: ObjectId,
    name: Text,
    /// Each with its position in the table, unless it is computed.
    columns: Vec<(Text, Option<u16>)>,
    /// The positions in the table of the columns that the lowest view shows.
    exposed: Vec<u16>,
    /// WITH CHECK OPTION, of it and of the views below it. Each is true, or fails.
    pub checks: Vec<Expr>,
    /// It and each view below it, with the role whose privileges on that view count.
    levels: Vec<(ObjectId, ObjectId)>,
    /// Whose privileges on the table count.
    pub table_role: ObjectId,
    of: TableSlots,
    /// Whether the statement itself reads any of its columns.
    pub is_read: bool,
}

impl Binder<'_> {
    pub(super) fn target_table(
        &mut self,
        name: Option<&ast::RangeVar>,
        privilege: Privileges,
    ) -> Result<TableSlots> {
        let name = name.ok_or_else(syntax::malformed)?;
        let table = match self.find_relation(name)? {
            Relation::Table(table) if table.materialized.is_some() => {
                bail!(WRONG_OBJECT_TYPE, "cannot change materialized view \"{}\"", table.name)
            }
            Relation::Table(table) => table,
            Relation::View(_) => return Err(SqlError::unsupported("MERGE into a view")),
            Relation::Virtual(_) => {
                return Err(SqlError::unsupported("writing to a system catalog"));
            }
            other => bail!(WRONG_OBJECT_TYPE, "cannot change relation \"{}\"", other.name()),
        };
        self.require_on_any_column(table.id, privilege)?;
        self.note_use(table.id, privilege, None);
        if name.inh && privilege != Privileges::INSERT {
            self.refuse_with_children(table, "changing rows of")?;
        }
        let of = self.add_table(table, name.alias.as_ref(), name.inh)?;
        self.note_item(ItemKind::Target, name.location);
        Ok(of)
    }

    /// The table, and those of its rows that the statement can see.
    pub(super) fn target(
        &mut self,
        name: Option<&ast::RangeVar>,
        privilege: Privileges,
    ) -> Result<(TableSlots, Node)> {
        let alias = name.and_then(|name| name.alias.as_ref());
        if let Relation::View(view) = self.find_relation(name.ok_or_else(syntax::malformed)?)? {
            if !self.is_shallow() {
                return self.target_view(view, alias, privilege, false);
            }
            let of = self.add_table(&std::sync::Arc::new(view.as_table()), alias, false)?;
            self.note_item(ItemKind::Target, name.map_or(-1, |name| name.location));
            return Ok((of.clone(), self.scan(of)?));
        }
        let of = self.target_table(name, privilege)?;
        Ok((of.clone(), self.scan_of_target(of)?))
    }

    /// Whether each column of a view can be written without a trigger. Empty if the view can't be.
    pub(crate) fn writable_columns(&mut self, view: &View) -> Vec<bool> {
        let bound = self.in_level(|binder| {
            binder.target_view(view, None, Privileges::INSERT, false)?;
            Ok(binder.level().target_view.take())
        });
        bound.into_iter().flatten().flat_map(|it| it.columns).map(|it| it.1.is_some()).collect()
    }

    /// `is_checked` says that a view above this one has a CHECK OPTION that cascades.
    fn target_view(
        &mut self,
        view: &View,
        alias: Option<&ast::Alias>,
        privilege: Privileges,
        is_checked: bool,
    ) -> Result<(TableSlots, Node)> {
        let Some(NodeEnum::SelectStmt(select)) = parse(&view.query)?.pop().map(|it| it.node) else {
            return Err(syntax::malformed());
        };
        let widths = std::mem::replace(&mut self.widths, view.widths.clone());
        let shown = self.within_view(view, |binder| {
            binder.in_level(|binder| binder.shown_rows(view, &select, privilege, is_checked))
        });
        self.widths = widths;
        let (mut target, Query { node, mut columns }) = shown?;
        self.require(view.id, privilege)?;
        self.note_use(view.id, privilege, None);
        let (of, name) = (target.of.clone(), view.name.as_str());
        columns.truncate(view.columns.len());
        for ((position, column), own) in (0..).zip(&mut columns).zip(&view.columns) {
            (column.name, column.origin) = (own.name.as_str().into(), Some((view.id, position)));
        }
        let position = |expr: &Expr| {
            let slot = expr.as_slot().filter(|slot| of.columns().contains(&slot.0))?;
            Some((slot.0 - of.first.0) as u16)
        };
        target.columns =
            columns.iter().map(|it| (it.name.clone(), position(&it.value.expr))).collect();
        if target.levels.is_empty() {
            target.exposed = target.columns.iter().filter_map(|it| it.1).collect();
        }
        target.levels.push((view.id, self.role));
        (target.id, target.name, target.is_read) = (view.id, name.into(), false);
        self.level().target_view = Some(target);
        let row_type = Some(Type::Record(Some(row_type(view.id, name, &view.columns))));
        let item = Item { schema: Some(view.schema), row_type, ..Item::new(name, columns) };
        self.add_item(item.aliased(alias)?)?;
        let level = self.levels.len() - 1;
        of.all().for_each(|slot| self.slot_levels[slot.0] = level);
        Ok((of, node))
    }

    /// What a view shows of the table or view below it. Its columns stay expressions over the
    /// table's row, since they must be computed again from the row that is locked, or written.
    fn shown_rows(
        &mut self,
        view: &View,
        select: &ast::SelectStmt,
        privilege: Privileges,
        is_checked: bool,
    ) -> Result<(TargetView, Query)> {
        let not_updatable = || {
            sql_error!(OBJECT_NOT_IN_PREREQUISITE_STATE, "cannot change view \"{}\"", view.name)
                .with_detail(
                    "Only a view that shows some rows and columns of one table is updatable.",
                )
        };
        let name = only_source(select).ok_or_else(not_updatable)?;
        let (of, rows) = match self.find_relation(name)? {
            Relation::View(inner) if !inner.triggers.is_empty() => {
                return Err(SqlError::unsupported("writing through a view to one with triggers"));
            }
            Relation::View(inner) => {
                let cascades = is_checked || view.options.check == Some(true);
                self.target_view(inner, name.alias.as_ref(), privilege, cascades)?
            }
            Relation::Table(table) if table.materialized.is_none() => {
                let of = self.target_table(Some(name), privilege)?;
                if self.is_guarded(table)? || !select.locking_clause.is_empty() {
                    return Err(SqlError::unsupported("writing to this view"));
                }
                (of.clone(), self.scan_of_target(of)?)
            }
            _ => return Err(not_updatable()),
        };
        let mut columns = self.target_list(&select.target_list)?;
        for column in &mut columns {
            column.value = self.settle_type(column.value.clone())?;
        }
        let conditions = self.conditions(&select.where_clause, Clause::Plain("WHERE"))?;
        let (table_role, level) = (self.role, self.level());
        if !(level.aggregates.is_empty() && level.windows.is_empty() && level.set_calls.is_empty())
        {
            return Err(not_updatable());
        }
        let (id, name, shown, exposed, checks, levels, is_read) = Default::default();
        let lowest = TargetView {
            id,
            name,
            columns: shown,
            exposed,
            checks,
            levels,
            table_role,
            of,
            is_read,
        };
        let mut target = level.target_view.take().unwrap_or(lowest);
        if !conditions.is_empty() && (is_checked || view.options.check.is_some()) {
            let name = &view.name;
            let error = sql_error!(
                WITH_CHECK_OPTION_VIOLATION,
                "new row violates check option for view \"{name}\""
            );
            let (holds, fails) =
                (Operation::And.of(conditions.clone()), Operation::Fail(error).of([]));
            target.checks.push(Operation::Case.of([holds, Expr::TRUE, fails]));
        }
        let node = match view.options.security_barrier {
            true => super::security::guarded(rows, conditions),
            false => rows.filtered(conditions),
        };
        Ok((target, Query { node, columns }))
    }

    /// What DEFAULT stands for in the target's column. A view's column has no default but its
    /// domain's. If it has none, an INSERT goes on to the table's, and an UPDATE stores NULL.
    /// What the view has filled in reaches the table as a value like any other.
    pub(super) fn target_default(
        &mut self,
        table: &Table,
        position: u16,
        is_update: bool,
    ) -> Result<Expr> {
        let mut column = table.column(position).clone();
        let domain = column.domain.and_then(|id| self.catalog.domain(id));
        let is_settled = is_update || domain.is_some_and(|it| it.default.is_some());
        let view = self.level().target_view.as_ref();
        if is_settled && view.is_some_and(|it| it.exposed.contains(&position)) {
            refuse_if_generated(&column, is_update)?;
            column.default = None;
        }
        self.default_of(table, &column)
    }

    /// The position in the table of a column that the statement names.
    pub(super) fn target_column(&mut self, table: &Table, target: &ast::ResTarget) -> Result<u16> {
        let name = &target.name;
        if let Some((position, _)) = self.meaning.as_ref().and_then(|_| table.column_named(name)) {
            self.note(target.location, Referent::Field((table.id, position)));
        }
        let (relation, found) = match &self.level().target_view {
            Some(view) => {
                let found = view.columns.iter().find(|column| column.0 == name);
                (view.name.as_str(), found.map(|column| view.writable(column)))
            }
            None => {
                (table.name.as_str(), table.column_named(name).map(|(position, _)| Ok(position)))
            }
        };
        found.unwrap_or_else(|| {
            let error = sql_error!(
                UNDEFINED_COLUMN,
                "column \"{name}\" of relation \"{relation}\" does not exist"
            );
            Err(error.at(target.location))
        })
    }

    /// The columns of an INSERT that lists none. Of a view's, those before any that is computed.
    pub(super) fn all_target_columns(&mut self, table: &Table) -> Vec<u16> {
        match &self.level().target_view {
            Some(view) => view.columns.iter().map_while(|column| column.1).collect(),
            None => table.live_columns().map(|(position, _)| position).collect(),
        }
    }
}

/// For a column that a statement gives a value.
pub(super) fn refuse_if_generated(
    column: &tidepool_catalog::Column,
    is_update: bool,
) -> Result<()> {
    use ColumnDefault::{Generated, Identity};
    let name = &column.name;
    match column.default {
        Some(Identity { always: true, .. } | Generated(_)) if is_update => {
            bail!(GENERATED_ALWAYS, "column \"{name}\" can only be updated to DEFAULT")
        }
        Some(Identity { always: true, .. } | Generated(_)) => {
            bail!(GENERATED_ALWAYS, "cannot insert a non-DEFAULT value into column \"{name}\"")
        }
        _ => Ok(()),
    }
}

/// The one relation that a query names in FROM, if it neither groups nor limits its rows.
fn only_source(select: &ast::SelectStmt) -> Option<&ast::RangeVar> {
    let is_plain = select.with_clause.is_none()
        && select.distinct_clause.is_empty()
        && select.group_clause.is_empty()
        && [&select.having_clause, &select.limit_count, &select.limit_offset]
            .iter()
            .all(|it| it.is_none());
    match &select.from_clause[..] {
        [ast::Node { node: Some(NodeEnum::RangeVar(name)) }] if is_plain => Some(name),
        _ => None,
    }
}

impl TargetView {
    pub fn note_read(&mut self, column: &Column) {
        self.is_read |= column.origin.is_some_and(|origin| origin.0 == self.id)
            || column.value.data_type.oid() == self.id.0
            || column.value.expr.reads(|slot| self.of.contains(slot));
    }

    /// For a statement that reads what it writes.
    pub fn require_select(&self, catalog: &Catalog) -> Result<()> {
        self.levels
            .iter()
            .rev()
            .try_for_each(|&(view, role)| catalog.require(role, view, Privileges::SELECT))
    }

    fn writable(&self, (name, position): &(Text, Option<u16>)) -> Result<u16> {
        position.ok_or_else(|| {
            sql_error!(
                FEATURE_NOT_SUPPORTED,
                "cannot write to column \"{name}\" of view \"{}\"",
                self.name
            )
        })
    }

    /// Fails if an INSERT of so many values would reach a computed column.
    pub fn check_width(&self, width: usize) -> Result<()> {
        self.columns.iter().take(width).try_for_each(|column| self.writable(column).map(drop))
    }
}
