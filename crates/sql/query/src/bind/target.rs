//! What a statement writes to: a table, or a view that merely shows part of one.

use pg_query::NodeEnum;
use pg_query::protobuf as ast;
use tidepool_catalog::{ObjectId, Privileges, Relation, Table, View};
use tidepool_types::{Result, SqlError, Text, Type, bail, sql_error};

use super::coerce::row_type;
use super::scope::Item;
use super::{Binder, Query, syntax};
use crate::expr::{Expr, Operation};
use crate::node::{Kind, Node, TableSlots};
use crate::parse::parse;

/// A view through which a statement writes.
pub struct TargetView {
    pub id: ObjectId,
    name: Text,
    /// Each with its position in the table, unless it is computed.
    columns: Vec<(Text, Option<u16>)>,
    /// WITH CHECK OPTION: true of a row that the view shows, and an error for any other.
    pub check: Option<Expr>,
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
        if name.inh && privilege != Privileges::INSERT {
            self.refuse_with_children(table, "changing rows of")?;
        }
        self.add_table(table, name.alias.as_ref(), name.inh)
    }

    /// The table, and those of its rows that the statement can see.
    pub(super) fn target(
        &mut self,
        name: Option<&ast::RangeVar>,
        privilege: Privileges,
    ) -> Result<(TableSlots, Node)> {
        let alias = name.and_then(|name| name.alias.as_ref());
        if let Relation::View(view) = self.find_relation(name.ok_or_else(syntax::malformed)?)? {
            return self.target_view(view, alias, privilege);
        }
        let of = self.target_table(name, privilege)?;
        Ok((of.clone(), self.scan(of)?))
    }

    /// Whether a view names one table, or one such view, with no subquery or WITH in between.
    fn reads_directly(&mut self, view: &View) -> Result<bool> {
        let Some(NodeEnum::SelectStmt(select)) = parse(&view.query)?.pop().map(|it| it.node) else {
            return Err(syntax::malformed());
        };
        let ([ast::Node { node: Some(NodeEnum::RangeVar(name)) }], None) =
            (&select.from_clause[..], &select.with_clause)
        else {
            return Ok(false);
        };
        match self.find_relation(name)? {
            Relation::View(inner) if !inner.triggers.is_empty() => {
                Err(SqlError::unsupported("writing through a view to one with triggers"))
            }
            Relation::View(inner) => self.reads_directly(inner),
            _ => Ok(true),
        }
    }

    fn target_view(
        &mut self,
        view: &View,
        alias: Option<&ast::Alias>,
        privilege: Privileges,
    ) -> Result<(TableSlots, Node)> {
        let Query { mut node, mut columns } =
            self.behind_barrier(self.role_in(view), &view.depends_on, |it| it.view(view, None))?;
        // Computed columns must be computed again from the row that is locked, or written.
        if let Kind::Project(computed) = &node.kind {
            for column in &mut columns {
                let source =
                    computed.iter().find(|(slot, _)| column.value.expr == Expr::Slot(*slot));
                source.into_iter().for_each(|(_, expr)| column.value.expr = expr.clone());
            }
            node = node.inputs.remove(0);
        }
        if let Kind::Sort { .. } = node.kind {
            node = node.inputs.remove(0);
        }
        let source = if let Kind::Filter(_) = node.kind { &node.inputs[0] } else { &node };
        let name = view.name.as_str();
        let is_direct = self
            .behind_barrier(self.role_in(view), &view.depends_on, |it| it.reads_directly(view))?;
        let of = match &source.kind {
            Kind::Scan(scan) if is_direct && scan.of.table.materialized.is_none() => {
                scan.of.clone()
            }
            Kind::Project(_) | Kind::Barrier | Kind::Append if is_direct => {
                return Err(SqlError::unsupported("writing to this view"));
            }
            _ => {
                return Err(sql_error!(
                    OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "cannot change view \"{name}\""
                )
                .with_detail(
                    "Only a view that shows some rows and columns of one table is updatable.",
                ));
            }
        };
        self.require(view.id, privilege)?;
        self.catalog.require(self.role_in(view), of.table.id, privilege)?;

        let check = match &node.kind {
            Kind::Filter(conditions) if view.options.check.is_some() => {
                let error = sql_error!(
                    WITH_CHECK_OPTION_VIOLATION,
                    "new row violates check option for view \"{name}\""
                );
                Some(Operation::Case.of([
                    Operation::And.of(conditions.clone()),
                    Expr::TRUE,
                    Operation::Fail(error).of([]),
                ]))
            }
            _ => None,
        };
        let position = |expr: &Expr| Some((expr.as_slot()?.0 - of.first.0) as u16);
        let positions =
            columns.iter().map(|it| (it.name.clone(), position(&it.value.expr))).collect();
        self.level().target_view =
            Some(TargetView { id: view.id, name: name.into(), columns: positions, check });
        let row_type = Some(Type::Record(Some(row_type(view.id, name, &view.columns))));
        self.add_item(Item { row_type, ..Item::new(name, columns) }.aliased(alias)?)?;
        let level = self.levels.len() - 1;
        of.all().for_each(|slot| self.slot_levels[slot.0] = level);
        Ok((of, node))
    }

    /// The position in the table of a column that the statement names.
    pub(super) fn target_column(&mut self, table: &Table, target: &ast::ResTarget) -> Result<u16> {
        let name = &target.name;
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

impl TargetView {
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
