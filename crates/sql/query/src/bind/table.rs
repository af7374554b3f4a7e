//! The expressions in a table's definition: defaults, checks, indexes and triggers' conditions.
//!
//! Each is bound with the table's columns as the first slots, so that it can be evaluated
//! directly on a row.

use std::sync::Arc;

use pg_query::NodeEnum;
use tidepool_catalog::{Column, ColumnDefault, IndexSource, ObjectId, StoredSql, Table};
use tidepool_types::{Result, SqlState, Type, Volatility, bail, sql_error};

use super::{Binder, Clause, Confinement, Typed};
use super::{doubtful, row_type};
use crate::expr::{Expr, Operation, Slot};
use crate::plan::simplify;
use crate::write::{DomainCheck, IndexShape, TableLayout};
use crate::{Purpose, parse_expression};

impl Binder<'_> {
    /// For a binder that has made no slot yet.
    pub fn table_expression(
        &mut self,
        node: &NodeEnum,
        table: &Table,
        purpose: Purpose,
        target: Option<&Type>,
    ) -> Result<Typed> {
        let value = self.table_operand(node, table, purpose)?;
        // PostgreSQL looks before the cast to the column's type.
        let may_be_dumped = !self.has_folded_call && !value.expr.any(&mut is_stable_in_postgresql);
        let value = match target {
            Some(Type::Bool) | None if purpose == Purpose::Check => {
                self.expect(value, &Type::Bool, "CHECK")?.typed(Type::Bool)
            }
            _ if purpose == Purpose::Policy => {
                self.expect(value, &Type::Bool, "POLICY")?.typed(Type::Bool)
            }
            _ if purpose == Purpose::Trigger => {
                self.expect(value, &Type::Bool, "WHEN")?.typed(Type::Bool)
            }
            Some(target) => self.assign_late(value, target)?.typed(target.clone()),
            None => self.settle_type(value)?,
        };
        let is_row = &mut |part: &Expr| matches!(part, Expr::Apply(Operation::Row(of), _) if of.oid == table.id.0);
        match purpose {
            Purpose::Generated if value.expr.any(is_row) => {
                bail!(
                    INVALID_OBJECT_DEFINITION,
                    "cannot use whole-row variable in column generation expression"
                )
            }
            _ if may_be_dumped && value.expr.volatility() == Volatility::Immutable => Ok(value),
            Purpose::Index => {
                bail!(
                    INVALID_OBJECT_DEFINITION,
                    "functions in index expression must be marked IMMUTABLE"
                )
            }
            Purpose::Generated => {
                bail!(INVALID_OBJECT_DEFINITION, "generation expression is not immutable")
            }
            _ => Ok(value),
        }
    }

    /// Any part of such an expression, of whatever type it has by itself.
    pub fn table_operand(
        &mut self,
        node: &NodeEnum,
        table: &Table,
        purpose: Purpose,
    ) -> Result<Typed> {
        let place = match purpose {
            Purpose::Policy => "policy expressions",
            Purpose::Check => "check constraints",
            Purpose::Default => "DEFAULT expressions",
            Purpose::Index => "index expressions",
            Purpose::Generated => "column generation expressions",
            Purpose::Transform => "transform expressions",
            Purpose::Trigger => "trigger WHEN conditions",
        };
        let clause = if purpose == Purpose::Policy {
            Clause::Plain(place)
        } else {
            Clause::Definition(place)
        };
        let names: &[&str] = match purpose {
            Purpose::Default => &[],
            Purpose::Trigger => &["old", "new"],
            _ => &[&table.name],
        };
        self.over_rows(node, table, names, clause).map_err(|error| match error.state {
            SqlState::UNDEFINED_COLUMN | SqlState::UNDEFINED_TABLE
                if purpose == Purpose::Default && !error.message.starts_with("relation") =>
            {
                sql_error!(
                    FEATURE_NOT_SUPPORTED,
                    "cannot use column reference in DEFAULT expression"
                )
            }
            _ => error,
        })
    }

    /// A literal that is too long for its column fails the row that takes it, not the definition.
    fn assign_late(&mut self, mut value: Typed, to: &Type) -> Result<Expr> {
        if value.data_type == Type::Unknown && !matches!(to, Type::Interval(_)) {
            value =
                self.cast(value, &to.without_typmod(), tidepool_types::CastContext::Assignment)?;
        }
        self.assign(value, "?column?", to)
    }

    /// Binds an expression over one row of the table under each of `names`, one after another.
    fn over_rows(
        &mut self,
        node: &NodeEnum,
        table: &Table,
        names: &[&str],
        clause: Clause,
    ) -> Result<Typed> {
        self.in_level(|binder| {
            for name in names {
                let mut item = binder.stored_item(table.id, &table.name, &table.columns);
                item.schema.take_if(|_| *name != table.name);
                item.name = (*name).into();
                binder.add_item(item)?;
                binder.note_item(super::meaning::ItemKind::Own, -1);
            }
            binder.in_clause(clause, |binder| binder.expression(node))
        })
    }

    /// Binds text from the catalog with a binder of its own, whose slots start at zero.
    fn stored_expression(
        &self,
        text: &StoredSql,
        table: &Table,
        names: &[&str],
        to: &Type,
        owner: Option<ObjectId>,
    ) -> Result<Expr> {
        if self.is_shallow() {
            return Ok(Expr::NULL);
        }
        let mut expr = self.inner().stored(text, table, names, to, owner)?;
        // An error belongs to the row for which it is evaluated.
        _ = simplify(&mut expr);
        Ok(expr)
    }

    /// What that binder does.
    pub(super) fn stored(
        &mut self,
        text: &StoredSql,
        table: &Table,
        names: &[&str],
        to: &Type,
        owner: Option<ObjectId>,
    ) -> Result<Expr> {
        let node = parse_expression(text)?;
        self.is_stored = true;
        self.behind_barrier(self.role, owner, &text.uses, |binder| {
            let value = binder.over_rows(&node, table, names, Clause::Definition("definitions"))?;
            binder.assign_late(value, to)
        })
    }

    /// For what is bound with every use of a table, though only some statements run it. As in
    /// PostgreSQL, a role that may not call its functions is denied only then.
    pub(super) fn standing_expression(
        &self,
        text: &StoredSql,
        table: &Table,
        names: &[&str],
        to: &Type,
        owner: Option<ObjectId>,
    ) -> Result<Expr> {
        let denial = match self.stored_expression(text, table, names, to, owner) {
            Err(error) if error.state == SqlState::INSUFFICIENT_PRIVILEGE => error,
            bound => return bound,
        };
        let mut trusted = self.environment.clone();
        (trusted.viewer.role, trusted.confinement) = (ObjectId::FIRST_ROLE, Confinement::Off);
        // It is never reached, but still says which columns are read.
        let expr =
            Binder::new(&trusted, &[], None).stored_expression(text, table, names, to, None)?;
        Ok(Operation::Case.of([Operation::Fail(denial).of([]), Expr::NULL, expr]))
    }

    /// It must be run by [`crate::write::evaluate_for`].
    pub(super) fn row_expression(
        &self,
        text: &StoredSql,
        table: &Table,
        to: &Type,
    ) -> Result<Expr> {
        self.standing_expression(text, table, &[&table.name], to, None)
    }

    /// NULL for a generated column, which the writer computes.
    pub fn default_of(&mut self, table: &Table, column: &Column) -> Result<Expr> {
        let owner = Some(table.access.owner);
        let (sequence, is_checked) = match &column.default {
            _ if column.dropped => return Ok(Expr::NULL),
            None if let Some(domain) = column.domain.and_then(|id| self.catalog.domain(id))
                && let Some(text) = &domain.default =>
            {
                let owner = Some(domain.access.owner);
                return self.stored_expression(text, table, &[], &column.data_type, owner);
            }
            None | Some(ColumnDefault::Generated(_)) => return Ok(Expr::NULL),
            Some(ColumnDefault::Expression(text)) => {
                return self.stored_expression(text, table, &[], &column.data_type, owner);
            }
            Some(ColumnDefault::Sequence(sequence)) => (sequence, true),
            Some(ColumnDefault::Identity { sequence, .. }) => (sequence, false),
        };
        let Some(sequence) = self.catalog.sequence(*sequence) else {
            bail!(UNDEFINED_TABLE, "the sequence of column \"{}\" does not exist", column.name);
        };
        let next =
            self.behind_barrier(self.role, owner, &[], |it| it.next_value(sequence, is_checked))?;
        self.assign(next.typed(Type::Int8), &column.name, &column.data_type)
    }

    pub(super) fn index_shapes(&self, table: &Table) -> Result<Vec<IndexShape>> {
        let mut shapes = Vec::with_capacity(table.indexes.len());
        for index in &table.indexes {
            let parts = index.parts.iter().map(|part| match &part.source {
                IndexSource::Column(position) => Ok(Expr::Slot(Slot((*position).into()))),
                IndexSource::Expression(text) => self.row_expression(text, table, &part.data_type),
            });
            let predicate = match &index.predicate {
                Some(text) => self.row_expression(text, table, &Type::Bool)?.into_conjuncts(),
                None => Vec::new(),
            };
            let parts: Vec<_> = parts.collect::<Result<_>>()?;
            let doubt = self.catalog.doubt_about(table, index);
            let exprs = || parts.iter().chain(&predicate);
            let follows_styles = exprs().any(Expr::follows_styles);
            let is_doubtful = doubt.is_some()
                || follows_styles
                || table.is_old_index(index.id)
                    && exprs().any(|it| doubtful::has_changed(self.catalog, it));
            shapes.push(IndexShape {
                parts,
                predicate,
                is_inverted: index.is_inverted(),
                is_doubtful,
                is_unreadable: doubt.is_some()
                    || follows_styles
                    || self.catalog.is_too_new(index.id)
                    || index.reverse_tree.is_none()
                        && index
                            .texts()
                            .flat_map(|it| &it.uses)
                            .any(|&id| self.catalog.function(id).is_some()),
            });
        }
        Ok(shapes)
    }

    /// [`Self::layout`], but for what partitioning adds.
    pub(super) fn own_layout(&mut self, table: &Arc<Table>) -> Result<TableLayout> {
        let checks =
            table.checks.iter().map(|it| self.row_expression(&it.expression, table, &Type::Bool));
        let (mut generated, mut domain_checks) = (Vec::new(), Vec::new());
        for (position, column) in table.live_columns() {
            if let Some(domain) = column.domain {
                let checks =
                    self.domain_checks(domain, &Expr::Slot(Slot(position.into())))?.into_iter();
                let owner =
                    self.catalog.domain(domain).map_or(&table.access, |it| &it.access).owner;
                domain_checks.extend(checks.map(|(test, error)| DomainCheck {
                    column: position,
                    owner,
                    test,
                    error,
                }));
            }
            if let Some(ColumnDefault::Generated(text)) = &column.default {
                generated.push((position, self.row_expression(text, table, &column.data_type)?));
            }
        }
        let conditions = table.triggers.iter().map(|trigger| match &trigger.condition {
            Some(text) => self.standing_expression(text, table, &["old", "new"], &Type::Bool, None),
            None => Ok(Expr::TRUE),
        });
        let mut references: Vec<_> = self.catalog.references_into(table.id).collect();
        references.sort_by_key(|(child, key)| self.catalog.declaration_of(child, key.id).1);
        let refusal = |event| self.catalog.check_replica_identity(table, event).err();
        Ok(TableLayout {
            table: table.clone(),
            published: self
                .catalog
                .routes_of(table)
                .next()
                .map(|_| [crate::Event::Update, crate::Event::Delete].map(refusal)),
            schema: self.catalog.name_of(table.schema).into(),
            row_type: row_type(table.id, &table.name, &table.columns),
            referenced_by: references.iter().map(|&(child, key)| (child.id, key.clone())).collect(),
            stamp: self.catalog.stamp(),
            defaults: Vec::new(),
            partitions: None,
            leaves: Default::default(),
            generated,
            domain_checks,
            checks: checks.collect::<Result<_>>()?,
            proven_checks: (table.checks.iter())
                .map(|it| it.validated && self.catalog.has_always_run_alike(&it.expression.uses))
                .collect(),
            indexes: self.index_shapes(table)?,
            trigger_conditions: conditions.collect::<Result<_>>()?,
            outlines: Vec::new(),
            has_stable_trigger: table.triggers.iter().any(|trigger| {
                let function = self.catalog.function(trigger.function);
                function.is_some_and(|it| it.volatility != Volatility::Volatile)
            }),
        })
    }
}

fn is_stable_in_postgresql(part: &Expr) -> bool {
    match part {
        Expr::Apply(Operation::Cast(cast), _) => cast.is_stable_in_postgresql(),
        Expr::Apply(Operation::Function(function), _) => function.is_stable_in_postgresql(),
        _ => false,
    }
}
