//! INSERT, UPDATE and DELETE.

use std::sync::Arc;

use pg_query::NodeEnum;
use pg_query::protobuf::{self as ast, OnConflictAction, OverridingKind};
use tidepool_catalog::{ColumnDefault, IndexPart, IndexSource, Privileges, Table};
use tidepool_txn::{LockMode, WaitPolicy};
use tidepool_types::{Comparison, Result, SqlError, Type, bail};

use super::meaning::{ItemKind, Referent};
use super::returning::Returning;
use super::scope::{self, Column};
use super::select::lock_over;
use super::sets::is_bare;
use super::syntax::{self, each, inner, optional, required};
use super::target::refuse_if_generated;
use super::{Binder, Clause, Query, Typed};
use crate::expr::{Deferred, Expr, Operation, Slot, Slots};
use crate::node::{
    Action, Conflict, ConflictUpdate, Kind, Lock, LockTarget, Modify, Node, TableSlots,
};
use crate::plan::simplify;

const WHERE: Clause = Clause::Plain("WHERE");

impl Binder<'_> {
    pub(super) fn insert(&mut self, insert: &ast::InsertStmt) -> Result<Query> {
        self.with(insert.with_clause.as_ref(), |binder| {
            // It scans no partition, and finds a new one when a row is routed there.
            let scanned = binder.partitioned.len();
            let (of, _) = binder.target(insert.relation.as_ref(), Privileges::INSERT)?;
            binder.partitioned.truncate(scanned);
            let (source, values) = binder.seeing_from(1, |it| it.insert_values(insert, &of))?;
            let conflict =
                insert.on_conflict_clause.as_ref().map(|clause| binder.conflict(clause, &of));
            let conflict = conflict.transpose()?;
            binder.level().was_updated =
                Some(match conflict.as_ref().and_then(|it| it.update.as_ref()) {
                    Some(update) => Expr::Slot(update.excluded.key()).null_test().negated(),
                    None => Expr::Constant(false.into()),
                });
            let action = Action::Insert { values, conflict };
            let returning = binder.returning(insert.returning_clause.as_ref(), &of, false)?;
            binder.finish_write(of, action, source, returning)
        })
    }

    pub(super) fn update(&mut self, update: &ast::UpdateStmt) -> Result<Query> {
        self.with(update.with_clause.as_ref(), |binder| {
            let (of, rows) = binder.target(update.relation.as_ref(), Privileges::UPDATE)?;
            let mode = LockMode::NoKeyUpdate;
            let mut source = binder.rows_to_change(
                &of,
                rows,
                &update.from_clause,
                &update.where_clause,
                mode,
            )?;
            // PostgreSQL reads it before SET, which decides the type of a parameter in both.
            let returning = binder.returning(update.returning_clause.as_ref(), &of, false)?;
            let mut shared = Vec::new();
            let assignments = binder.assignments(&update.target_list, &of, &mut shared)?;
            source = source.projected(shared);
            binder.finish_write(of, Action::Update(assignments), source, returning)
        })
    }

    pub(super) fn delete(&mut self, delete: &ast::DeleteStmt) -> Result<Query> {
        self.with(delete.with_clause.as_ref(), |binder| {
            let (of, rows) = binder.target(delete.relation.as_ref(), Privileges::DELETE)?;
            let mode = LockMode::Delete;
            let source = binder.rows_to_change(
                &of,
                rows,
                &delete.using_clause,
                &delete.where_clause,
                mode,
            )?;
            let returning = binder.returning(delete.returning_clause.as_ref(), &of, false)?;
            binder.finish_write(of, Action::Delete, source, returning)
        })
    }

    /// `RETURNING xmax = 0`, by which applications tell an insert from ON CONFLICT's update.
    pub(super) fn insertion_test(&self, test: &ast::AExpr) -> Option<Typed> {
        let was_updated = self.levels.last()?.was_updated.clone()?;
        let (column, zero) = (optional(&test.lexpr)?, optional(&test.rexpr)?);
        let is_idiom = test.kind() == ast::AExprKind::AexprOp
            && syntax::bare_name(column) == Some("xmax")
            && syntax::integer_of(zero) == Some(0);
        match syntax::strings(&test.name)[..] {
            ["="] if is_idiom => Some(was_updated.negated().typed(Type::Bool)),
            ["<>"] if is_idiom => Some(was_updated.typed(Type::Bool)),
            _ => None,
        }
    }

    /// The target's rows that match, each locked and in its newest version.
    fn rows_to_change(
        &mut self,
        of: &TableSlots,
        rows: Node,
        others: &[ast::Node],
        condition: &Option<Box<ast::Node>>,
        mode: LockMode,
    ) -> Result<Node> {
        let joined = self.seeing_from(1, |binder| binder.from(others, Some(rows)))?;
        let matching = joined.filtered(match optional(condition) {
            Some(NodeEnum::CurrentOfExpr(current)) => self.current_of(&current.cursor_name, of)?,
            _ => self.conditions(condition, WHERE)?,
        });
        let target = LockTarget { of: of.clone(), mode, wait: WaitPolicy::Wait };
        let lock = Lock { is_for_writing: true, ..lock_over(&matching, vec![target], true)? };
        Ok(Kind::Lock(Box::new(lock)).over([matching]))
    }

    /// WHERE CURRENT OF: each part of the primary key equals that of the cursor's row.
    fn current_of(&mut self, cursor: &str, of: &TableSlots) -> Result<Vec<Expr>> {
        if !of.has_valid_key() || self.level().target_view.is_some() {
            return Err(SqlError::unsupported(
                "WHERE CURRENT OF on a view, or a table with no primary key",
            ));
        }
        let name = match self.variables.and_then(|variables| variables.resolve(&[cursor])) {
            Some((index, Type::RefCursor)) => Expr::Parameter(index),
            _ => Expr::Constant(cursor.into()),
        };
        let equals = |&position: &u16| {
            let arguments = [
                name.clone(),
                Expr::Constant(of.table.id.into()),
                Expr::Constant(i32::from(position).into()),
            ];
            let current =
                Operation::Deferred(Deferred::Host(Box::new(crate::CURRENT_OF))).of(arguments);
            Operation::Compare(Comparison::Equal).of([Expr::Slot(of.column(position)), current])
        };
        Ok(of.table.key_columns().iter().map(equals).collect())
    }

    pub(super) fn finish_write(
        &mut self,
        of: TableSlots,
        action: Action,
        source: Node,
        Returning { mut columns, aftermath }: Returning,
    ) -> Result<Query> {
        self.needs.writes = true;
        self.needs.writes_lasting |= !of.table.is_temporary();
        self.refuse_doubtful_rows(&of.table)?;
        let mut layout = self.layout(&of.table)?;
        if matches!(action, Action::Update(_)) {
            layout.outline_triggers(self.environment);
        }
        let layout = Arc::new(layout);
        let mut computed = Vec::new();
        for column in &mut columns {
            self.compute(column, &mut computed);
        }
        let checks =
            self.level().target_view.as_ref().filter(|_| !matches!(action, Action::Delete));
        let checks = checks.map(|view| view.checks.clone()).unwrap_or_default();
        let modify = Modify {
            of: of.clone(),
            layout,
            action,
            may_read_ahead: false,
            draws_in_turn: false,
            policies: Default::default(),
            aftermath: aftermath.clone(),
        };
        let mut node = Kind::Modify(Box::new(modify)).over([source]);

        let mut read = Slots::new();
        node.for_each(&mut |node| node.kind.each_expr(&mut |expr| expr.add_slots_to(&mut read)));
        computed.iter().for_each(|(_, expr)| expr.add_slots_to(&mut read));
        // As in PostgreSQL, to set an element or a field is not to read the others.
        read.retain(|slot| !self.partly_set.contains(slot) || self.named.contains(slot));
        aftermath.iter().for_each(|it| self.add_old_columns(&computed, it.old, &of, &mut read));
        let (catalog, view) = (self.catalog, self.level().target_view.as_ref());
        // `old.tableoid` reads no column, but only whether there is such a row.
        let is_of_target = |&slot: &Slot| {
            of.contains(slot) || aftermath.iter().any(|it| [it.old, it.is_kept].contains(&slot))
        };
        let reads = view.map_or(read.iter().any(is_of_target), |view| view.is_read);
        if reads {
            match view {
                Some(view) => view.require_select(catalog)?,
                None => self.require_on_any_column(of.table.id, Privileges::SELECT)?,
            }
            for (position, _) in
                of.table.live_columns().filter(|it| read.contains(&of.column(it.0)))
            {
                self.require_on_column(&of.table, position, Privileges::SELECT)?;
            }
        }
        self.guard_write(&mut node, reads)?;
        self.check_replica_identity(&node)?;
        Ok(Query { node: node.filtered(checks).projected(computed), columns })
    }

    /// Puts the values for `column[1], column[2]` together, leaving one value for each column.
    fn assemble_parts(
        &mut self,
        insert: &ast::InsertStmt,
        table: &Table,
        row: Vec<Option<Typed>>,
    ) -> Result<Vec<Option<Typed>>> {
        if each!(insert.cols, ResTarget).all(|it| it.indirection.is_empty()) {
            return Ok(row);
        }
        if row.len() != insert.cols.len() {
            bail!(SYNTAX_ERROR, "INSERT must have as many expressions as target columns");
        }
        let mut columns: Vec<(u16, Option<Typed>)> = Vec::new();
        for (target, value) in each!(insert.cols, ResTarget).zip(row) {
            let position = self.target_column(table, target)?;
            let at = columns.iter().position(|it| it.0 == position).unwrap_or(columns.len());
            columns.extend((at == columns.len()).then_some((position, None)));
            columns[at].1 = match (value, &target.indirection[..]) {
                (value, []) => value,
                (None, _) => return Err(part_set_to_default()),
                (Some(value), steps) => {
                    let old = columns[at]
                        .1
                        .take()
                        .unwrap_or(Expr::NULL.typed(table.column(position).data_type.clone()));
                    Some(self.with_part(old, &target.name, steps, value)?)
                }
            };
        }
        Ok(columns.into_iter().map(|it| it.1).collect())
    }

    /// The rows to insert, and the value in them of every column.
    pub(super) fn insert_values(
        &mut self,
        insert: &ast::InsertStmt,
        of: &TableSlots,
    ) -> Result<(Node, Vec<Expr>)> {
        let (source, given) = self.insert_source(insert, &of.table)?;
        let mut values = vec![None; of.table.columns.len()];
        for (position, value) in given {
            self.require_on_column(&of.table, position, Privileges::INSERT)?;
            if values[usize::from(position)].replace(value).is_some() {
                bail!(
                    SYNTAX_ERROR,
                    "multiple assignments to same column \"{}\"",
                    of.table.column(position).name
                );
            }
        }
        let or_default = |(value, position): (Option<_>, _)| {
            value.map_or_else(|| self.target_default(&of.table, position, false), Ok)
        };
        Ok((source, values.into_iter().zip(0..).map(or_default).collect::<Result<_>>()?))
    }

    /// The rows to insert, and the value in them of each column that is given.
    fn insert_source(
        &mut self,
        insert: &ast::InsertStmt,
        table: &Table,
    ) -> Result<(Node, Vec<(u16, Expr)>)> {
        let mut positions = Vec::new();
        let whole = each!(insert.cols, ResTarget).filter(|it| it.indirection.is_empty());
        let whole = std::collections::BTreeSet::from_iter(whole.map(|it| &it.name));
        for target in each!(insert.cols, ResTarget) {
            tidepool_types::check_interrupt()?;
            let position = self.target_column(table, target)?;
            if !positions.contains(&position) {
                positions.push(position);
            } else if whole.contains(&target.name) {
                bail!(DUPLICATE_COLUMN, "column \"{}\" specified more than once", target.name);
            }
        }
        if optional(&insert.select_stmt).is_none() {
            return Ok((Node::default(), Vec::new()));
        }
        if insert.cols.is_empty() {
            positions = self.all_target_columns(table);
        }
        let select = syntax::select_of(&insert.select_stmt)?;
        if select.values_lists.is_empty() || !is_bare(select) {
            let Query { node, columns } = self.query(select, None)?;
            let row = columns.into_iter().map(|column| Some(column.value)).collect();
            let row = self.assemble_parts(insert, table, row)?;
            let values = self.insert_row(insert, table, &positions, row)?;
            return Ok((node, positions.into_iter().zip(values).collect()));
        }
        let mut rows: Vec<Vec<Expr>> = Vec::with_capacity(select.values_lists.len());
        for items in &select.values_lists {
            let row = self.values_or_defaults(syntax::list_items(inner(items)?)?, "VALUES")?;
            let row = self.assemble_parts(insert, table, row)?;
            if rows.first().is_some_and(|first| first.len() != row.len()) {
                bail!(SYNTAX_ERROR, "VALUES lists must all be the same length");
            }
            rows.push(self.insert_row(insert, table, &positions, row)?);
        }
        if let [only] = &mut rows[..] {
            return Ok((
                Node::default(),
                positions.into_iter().zip(std::mem::take(only)).collect(),
            ));
        }
        let outputs: Vec<Slot> = rows[0].iter().map(|_| self.new_slot("value")).collect();
        let given = positions.into_iter().zip(outputs.iter().copied().map(Expr::Slot)).collect();
        Ok((Kind::Values { rows, outputs }.over([]), given))
    }

    /// `None` stands for DEFAULT.
    fn values_or_defaults(
        &mut self,
        items: &[ast::Node],
        clause: &'static str,
    ) -> Result<Vec<Option<Typed>>> {
        let mut values = Vec::with_capacity(items.len());
        for item in items {
            match inner(item)? {
                NodeEnum::SetToDefault(_) => values.push(None),
                item => {
                    let columns =
                        self.in_clause(Clause::Plain(clause), |binder| binder.expand(item))?;
                    values.extend(columns.into_iter().map(|column| Some(column.value)));
                }
            }
        }
        Ok(values)
    }

    fn insert_row(
        &mut self,
        insert: &ast::InsertStmt,
        table: &Table,
        positions: &[u16],
        row: Vec<Option<Typed>>,
    ) -> Result<Vec<Expr>> {
        if let Some(view) = self.level().target_view.as_ref().filter(|_| insert.cols.is_empty()) {
            view.check_width(row.len())?;
        }
        if row.len() > positions.len() {
            bail!(SYNTAX_ERROR, "INSERT has more expressions than target columns");
        }
        if row.len() < positions.len() && !insert.cols.is_empty() {
            bail!(SYNTAX_ERROR, "INSERT has more target columns than expressions");
        }
        let mut values = Vec::with_capacity(row.len());
        for (value, &position) in row.into_iter().zip(positions) {
            if insert.cols.is_empty() {
                self.note(-1, Referent::Field((table.id, position)));
            }
            let column = table.column(position);
            let Some(value) = value else {
                values.push(self.target_default(table, position, false)?);
                continue;
            };
            self.infer_domain(&value.expr, column.domain);
            let value = self.assign(value, &column.name, &column.data_type)?;
            values.push(match (&column.default, insert.r#override()) {
                (Some(ColumnDefault::Identity { .. }), OverridingKind::OverridingSystemValue) => {
                    value
                }
                (Some(ColumnDefault::Identity { .. }), OverridingKind::OverridingUserValue) => {
                    self.default_of(table, column)?
                }
                _ => refuse_if_generated(column, false).map(|()| value)?,
            });
        }
        Ok(values)
    }

    /// A subquery that sets several columns is computed once, in `shared`.
    pub(super) fn assignments(
        &mut self,
        targets: &[ast::Node],
        of: &TableSlots,
        shared: &mut Vec<(Slot, Expr)>,
    ) -> Result<Vec<(u16, Expr)>> {
        let table = &of.table;
        let mut assignments: Vec<(u16, Expr)> = Vec::new();
        // All are read before any is cast, so that a parameter can't take the first column's type
        // and pass that on to the next.
        let (mut values, mut tuple) = (Vec::new(), Vec::new().into_iter());
        for target in each!(targets, ResTarget) {
            values.push(match required(&target.val)? {
                NodeEnum::SetToDefault(_) => None,
                NodeEnum::MultiAssignRef(multiple) => {
                    if multiple.colno == 1 {
                        tuple = self.assigned_tuple(multiple, shared)?.into_iter();
                    }
                    tuple.next().flatten()
                }
                value => Some(self.in_clause(Clause::Plain("UPDATE"), |it| it.expression(value))?),
            });
        }
        for (target, value) in each!(targets, ResTarget).zip(values) {
            let position = self.target_column(table, target)?;
            self.require_on_column(table, position, Privileges::UPDATE)?;
            let (column, name) = (table.column(position), &target.name);
            let earlier = assignments.iter().position(|earlier| earlier.0 == position);
            if value.is_some() {
                refuse_if_generated(column, true)?;
            }
            let value = match (value, &target.indirection[..]) {
                (_, []) if earlier.is_some() => {
                    bail!(SYNTAX_ERROR, "multiple assignments to same column \"{name}\"")
                }
                (None, []) => self.target_default(table, position, true)?,
                (Some(value), []) => {
                    self.infer_domain(&value.expr, column.domain);
                    self.assign(value, name, &column.data_type)?
                }
                (Some(value), steps) => {
                    self.partly_set.push(of.column(position));
                    let old = Expr::Slot(of.column(position));
                    let old = earlier.map_or(old, |earlier| assignments.remove(earlier).1);
                    self.with_part(old.typed(column.data_type.clone()), name, steps, value)?.expr
                }
                (None, _) => return Err(part_set_to_default()),
            };
            assignments.push((position, value));
        }
        // PostgreSQL evaluates them in the order of the columns.
        assignments.sort_by_key(|assignment| assignment.0);
        Ok(assignments)
    }

    /// The right side of `SET (a, b) = ...`.
    fn assigned_tuple(
        &mut self,
        multiple: &ast::MultiAssignRef,
        shared: &mut Vec<(Slot, Expr)>,
    ) -> Result<Vec<Option<Typed>>> {
        let values = match required(&multiple.source)? {
            NodeEnum::RowExpr(row) => self.values_or_defaults(&row.args, "UPDATE")?,
            NodeEnum::SubLink(link) if link.sub_link_type() == ast::SubLinkType::ExprSublink => {
                let row =
                    self.in_clause(Clause::Plain("UPDATE"), |binder| binder.row_subquery(link))?;
                let mut row = Column::new("row", row);
                self.compute(&mut row, shared);
                scope::fields(self.catalog, row.value)?
                    .into_iter()
                    .map(|field| Some(field.value))
                    .collect()
            }
            _ => bail!(
                FEATURE_NOT_SUPPORTED,
                "source for a multiple-column UPDATE item must be a sub-SELECT or ROW() expression"
            ),
        };
        if values.len() != multiple.ncolumns as usize {
            bail!(SYNTAX_ERROR, "number of columns does not match number of values");
        }
        Ok(values)
    }

    fn conflict(&mut self, clause: &ast::OnConflictClause, of: &TableSlots) -> Result<Conflict> {
        let table = &of.table;
        if self.level().target_view.is_some() {
            return Err(SqlError::unsupported("ON CONFLICT on a view"));
        }
        let is_named = |index: &tidepool_catalog::Index| {
            clause.infer.as_ref().is_some_and(|infer| {
                let columns = || {
                    each!(infer.index_elems, IndexElem)
                        .map(|it| table.column_named(&it.name).map(|it| it.0))
                };
                infer.conname == index.name
                    || columns().count() == index.reads.len()
                        && columns().all(|it| it.is_some_and(|at| index.reads.contains(&at)))
            })
        };
        refuse_deferrable(table.indexes.iter().filter(|index| is_named(index)))?;
        let updates = clause.action() == OnConflictAction::OnconflictUpdate;
        let arbiters = match &clause.infer {
            Some(infer) => {
                self.require_on_any_column(table.id, Privileges::SELECT)?;
                let arbiters = self.arbiters(infer, of)?;
                for index in &arbiters {
                    for &position in
                        index.map_or(table.key_columns(), |at| &table.indexes[at].reads)
                    {
                        self.require_on_column(table, position, Privileges::SELECT)?;
                    }
                }
                arbiters
            }
            None if updates => bail!(
                SYNTAX_ERROR,
                "ON CONFLICT DO UPDATE requires inference specification or constraint name"
            ),
            None => all_arbiters(table)?,
        };
        let is_inferred = clause.infer.is_some();
        if !updates {
            return Ok(Conflict { arbiters, is_inferred, update: None, doubt: Default::default() });
        }
        self.require_on_any_column(table.id, Privileges::UPDATE)?;
        let alias = ast::Alias { aliasname: "excluded".into(), colnames: Vec::new() };
        let excluded = self.add_table(table, Some(&alias), false)?;
        self.level().items.last_mut().expect("it was just added").is_excluded = true;
        self.note_item(ItemKind::Target, -1);
        self.hide_unreadable(&excluded);
        let mut shared = Vec::new();
        let assignments = self.assignments(&clause.target_list, of, &mut shared)?;
        let condition = self.conditions(&clause.where_clause, WHERE)?;
        self.level().items.pop();
        let update = Some(ConflictUpdate { excluded, shared, assignments, condition });
        Ok(Conflict { arbiters, is_inferred, update, doubt: Default::default() })
    }

    fn arbiters(
        &mut self,
        infer: &ast::InferClause,
        of: &TableSlots,
    ) -> Result<Vec<Option<usize>>> {
        let table = &of.table;
        if !infer.conname.is_empty() {
            let is_named = |index: &Option<usize>| match index.map(|at| &table.indexes[at]) {
                Some(index) => index.is_constraint && index.name == infer.conname,
                None => table.primary_key.as_ref().is_some_and(|key| key.name == infer.conname),
            };
            let (constraint, name) = (&infer.conname, &table.name);
            let checks = table.checks.iter().map(|check| &check.name);
            let mut others = checks.chain(table.foreign_keys.iter().map(|key| &key.name));
            return match unique_indexes(table).find(is_named) {
                Some(found) => {
                    let key = found.map(|at| table.indexes[at].id);
                    let key = key.or(table.primary_key.as_ref().map(|it| it.id));
                    self.needs.resolution.keys.extend(key);
                    Ok(vec![found])
                }
                None if table
                    .exclusions
                    .iter()
                    .any(|it| table.index(it.index).is_some_and(|it| it.name == *constraint)) =>
                {
                    Err(SqlError::unsupported("ON CONFLICT with an exclusion constraint"))
                }
                None if others.any(|other| other == constraint) => {
                    bail!(
                        WRONG_OBJECT_TYPE,
                        "constraint in ON CONFLICT clause has no associated index"
                    )
                }
                None => bail!(
                    UNDEFINED_OBJECT,
                    "constraint \"{constraint}\" for table \"{name}\" does not exist"
                ),
            };
        }
        let mut wanted = Vec::new();
        for element in each!(infer.index_elems, IndexElem) {
            let mut part = match (optional(&element.expr), table.column_named(&element.name)) {
                (Some(expr), _) => {
                    self.in_clause(Clause::Definition("index expressions"), |it| {
                        it.expression(expr)
                    })?
                    .expr
                }
                (None, Some((position, _))) => {
                    self.refuse_if_also_variable(&[&element.name])?;
                    self.note(-1, Referent::Field((table.id, position)));
                    Expr::Slot(of.column(position))
                }
                (None, None) => {
                    bail!(UNDEFINED_COLUMN, "column \"{}\" does not exist", element.name)
                }
            };
            simplify(&mut part)?;
            wanted.push((part, super::syntax::strings(&element.opclass).pop()));
        }
        let mut known = self.conditions(&infer.where_clause, Clause::Plain("index predicates"))?;
        if known.iter().any(Expr::has_subquery) {
            bail!(FEATURE_NOT_SUPPORTED, "cannot use subquery in index predicate");
        }
        for (position, _) in table.live_columns() {
            if known.iter().any(|it| it.reads(|slot| slot == of.column(position))) {
                self.require_on_column(table, position, Privileges::SELECT)?;
            }
        }
        known.iter_mut().try_for_each(simplify)?;
        let mut shapes = self.index_shapes(table)?;
        shapes.iter_mut().for_each(|shape| shape.shift(of.first));
        let key: Vec<_> = table.key_columns().iter().map(|&at| Expr::Slot(of.column(at))).collect();
        let has_parts = |index: Option<usize>| {
            let exprs = index.map_or(&key, |at| &shapes[at].parts);
            let is_meant = |at: usize, (expr, class): &(Expr, Option<&str>)| {
                let part = match index {
                    Some(index) => table.indexes[index].parts[at].clone(),
                    None => {
                        let position = table.key_columns()[at];
                        let data_type = table.column(position).data_type.clone();
                        IndexPart::ascending(IndexSource::Column(position), data_type)
                    }
                };
                // The cast to the type of an operator class is not written.
                let is_cast = part.operator_class.is_some()
                    && matches!(&exprs[at], Expr::Apply(Operation::Cast(_), it) if it[0] == *expr);
                (exprs[at] == *expr || is_cast) && class.is_none_or(|it| part.has_class(it))
            };
            (0..exprs.len()).all(|at| wanted.iter().any(|it| is_meant(at, it)))
                && wanted.iter().all(|it| (0..exprs.len()).any(|at| is_meant(at, it)))
        };
        let fits = |index: &Option<usize>| {
            has_parts(*index) && index.is_none_or(|at| shapes[at].covers(&known))
        };
        let arbiters: Vec<_> = unique_indexes(table).filter(fits).collect();
        // PostgreSQL may plan with the parameter's value, and so find a partial index.
        let has_parameter =
            known.iter().any(|it| it.any(&mut |it| matches!(it, Expr::Parameter(_))));
        let is_in_doubt = |at: usize| !arbiters.contains(&Some(at)) && has_parts(Some(at));
        if has_parameter && unique_indexes(table).flatten().any(is_in_doubt) {
            return Err(SqlError::unsupported(
                "choosing ON CONFLICT's partial index by a parameter",
            ));
        }
        if arbiters.is_empty()
            && !self.is_shallow()
            && self.variables.is_none_or(|it| it.will_run())
        {
            bail!(
                INVALID_COLUMN_REFERENCE,
                "there is no unique or exclusion constraint matching the ON CONFLICT specification"
            );
        }
        Ok(arbiters)
    }
}

/// For an ON CONFLICT that names none. PostgreSQL tries the keys from the oldest, and fails if it comes to a deferrable
/// one. So a row that collides in none of these must pass [`refuse_deferrable`].
pub fn all_arbiters(table: &Arc<Table>) -> Result<Vec<Option<usize>>> {
    if !table.exclusions.is_empty() {
        return Err(SqlError::unsupported("ON CONFLICT with an exclusion constraint"));
    }
    let deferrable = table.indexes.iter().filter(|it| it.deferrable.is_some());
    let end = deferrable.map(|index| index.id).min();
    let id_of = |arbiter: Option<usize>| {
        arbiter.map(|at| table.indexes[at].id).or(table.primary_key.as_ref().map(|it| it.id))
    };
    Ok(unique_indexes(table).filter(|&it| end.is_none() || id_of(it) < end).collect())
}

pub fn refuse_deferrable<'i>(
    arbiters: impl IntoIterator<Item = &'i tidepool_catalog::Index>,
) -> Result<()> {
    if arbiters.into_iter().any(|index| index.deferrable.is_some()) {
        bail!(
            OBJECT_NOT_IN_PREREQUISITE_STATE,
            "ON CONFLICT does not support deferrable unique constraints/exclusion constraints as arbiters"
        );
    }
    Ok(())
}

/// `None` is the primary key.
fn unique_indexes(table: &Arc<Table>) -> impl Iterator<Item = Option<usize>> {
    let others = table.indexes.iter().enumerate().filter(|(_, index)| index.unique && index.ready);
    table.primary_key.iter().map(|_| None).chain(others.map(|(position, _)| Some(position)))
}

fn part_set_to_default() -> SqlError {
    SqlError::unsupported("setting part of a column to DEFAULT")
}
