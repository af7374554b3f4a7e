//! FROM: tables, views, subqueries, functions and joins.

use std::sync::Arc;

use pg_query::NodeEnum;
use pg_query::protobuf::{self as ast, JoinType};
use tidepool_catalog::{self as catalog, ObjectId, Privileges, Relation, RowUse, Table, View};
use tidepool_types::{Result, SqlError, Text, Type, bail, common_type, sql_error};

use super::call::Call;
use super::meaning::ItemKind;
use super::row_type;
use super::scope::{Column, Item};
use super::sets::slots_of;
use super::syntax::{self, each, inner, required};
use super::{Binder, Clause, Query};
use crate::expr::{Deferred, Expr, Operation};
use crate::node::{Access, Computed, JoinKind, Kind, LockTarget, Node, Scan, SetCall, TableSlots};
use crate::parse;
use crate::parse::too_deep;

/// Join orders are searched in cubic time.
const MAX_ITEMS: usize = 128;

impl<'a> Binder<'a> {
    /// Joins the items of a FROM list, after `first` if there is one.
    pub(super) fn from(&mut self, items: &[ast::Node], first: Option<Node>) -> Result<Node> {
        let mut joined = first;
        for item in items {
            let node = self.table_item(inner(item)?)?;
            joined = Some(match joined {
                Some(left) => left.joined(JoinKind::Inner, node, Vec::new()),
                None => node,
            });
        }
        Ok(joined.unwrap_or_default())
    }

    /// Afterwards the level's last item shows the columns.
    fn table_item(&mut self, node: &NodeEnum) -> Result<Node> {
        if self.level().items.len() > MAX_ITEMS {
            return Err(too_deep());
        }
        self.nested(|binder| match node {
            NodeEnum::RangeVar(name) => {
                binder.relation(name).map_err(|error| error.at(name.location))
            }
            NodeEnum::RangeSubselect(subquery) => binder.derived_table(subquery),
            NodeEnum::RangeFunction(functions) => binder.function_item(functions),
            NodeEnum::RangeTableSample(sample) => binder.sample(sample),
            NodeEnum::JoinExpr(join) => binder.join(join),
            other => Err(syntax::unsupported(other)),
        })
    }

    pub(super) fn find_relation(&mut self, name: &ast::RangeVar) -> Result<Relation<'a>> {
        let schema = Some(name.schemaname.as_str()).filter(|schema| !schema.is_empty());

        if !["", self.catalog.database_name()].contains(&name.catalogname.as_str()) {
            return Err(SqlError::unsupported("a reference to another database"));
        }

        let relation = self.catalog.resolve_relation(self.path(), schema, &name.relname);
        let relation = relation.map_err(|error| error.at(name.location))?;
        self.catalog.require_fresh(relation.id())?;
        self.depend_on(relation.id());
        if !matches!(relation, Relation::Virtual(_)) {
            self.enter(relation.id().table_lock());
        }
        Ok(relation)
    }

    pub(super) fn relation(&mut self, name: &ast::RangeVar) -> Result<Node> {
        let alias = name.alias.as_ref();
        if name.schemaname.is_empty()
            && let Some(query) = self.read_cte(&name.relname)?
        {
            let node = self.add_query(&name.relname, alias, query, None)?;
            self.note_item(ItemKind::Query, -1);
            return Ok(node);
        }
        if let Some(variables) =
            self.variables.filter(|_| self.barrier.is_none() && name.schemaname.is_empty())
            && let Some((index, of)) =
                variables.resolve(&[&crate::transition_variable(&name.relname)])
        {
            return self.transition_table(name, index, of);
        }
        let relation = self.find_relation(name)?;
        let (id, own_name) = (relation.id(), relation.name());
        if let Relation::Index(..) = relation {
            bail!(WRONG_OBJECT_TYPE, "cannot open relation \"{own_name}\"");
        }
        self.require_on_any_column(id, Privileges::SELECT)?;
        self.note_use(id, Privileges::SELECT, None);
        let locking = self.locking_for(alias.map_or(own_name, |alias| &alias.aliasname));
        if locking.is_some() {
            self.require_on_any_column(id, Privileges::UPDATE)?;
            self.enter_first(id, id.row_lockers_lock());
        }
        let (source, definitions) = match relation {
            Relation::Table(table) => {
                let of = self.add_table(table, alias, name.inh)?;
                self.note_item(ItemKind::Relation, name.location);
                match &table.materialized {
                    Some(_) if locking.is_some() => bail!(
                        WRONG_OBJECT_TYPE,
                        "cannot lock rows in materialized view \"{own_name}\""
                    ),
                    Some(materialized) if !materialized.is_populated => {
                        return Ok(unpopulated(&of));
                    }
                    _ => {}
                }
                let locks = locking.is_some();
                let target =
                    locking.map(|it| LockTarget { of: of.clone(), mode: it.mode, wait: it.wait });
                self.level().locked.extend(target);
                self.hide_unreadable(&of);
                self.tables_read.push(of.clone());
                let mut scan =
                    self.scan_for(of.clone(), if locks { RowUse::Lock } else { RowUse::Read })?;
                if name.inh {
                    if locks {
                        self.refuse_with_children(table, "locking rows of")?;
                    }
                    scan = self.with_children(&of, scan)?;
                }
                return self.guard_read(&of, scan, locks);
            }
            Relation::View(view) if self.is_shallow() => {
                let of = self.add_table(&Arc::new(view.as_table()), alias, false)?;
                self.note_item(ItemKind::Relation, name.location);
                return self.scan(of);
            }
            Relation::View(view) => {
                let mut query = self.within_view(view, |it| it.view(view, locking))?;
                let seen = self.columns_in_sight(id, &view.columns);
                let added = query.columns.split_off(seen.len().min(query.columns.len()));
                let of = row_type(id, own_name, &view.columns);
                let node = self.add_query(own_name, alias, query, Some(Type::Record(Some(of))))?;
                if let Some(item) = self.level().items.last_mut() {
                    item.added_columns = added;
                }
                return Ok(node);
            }
            Relation::Virtual(table) if let Some(text) = catalog::system::view_query(table) => {
                let query = self.behind_barrier(self.role, None, &[], |it| {
                    it.system_view(text, &table.columns)
                })?;
                let of = row_type(id, own_name, &table.columns);
                let node = self.add_query(own_name, alias, query, Some(Type::Record(Some(of))))?;
                self.note_item(ItemKind::Query, -1);
                return Ok(node);
            }
            Relation::Virtual(table) => {
                (Computed::Virtual(table.clone(), self.author_of_call()), table.columns.clone())
            }
            Relation::Sequence(sequence) => {
                let columns = [
                    ("last_value", Type::Int8),
                    ("log_cnt", Type::Int8),
                    ("is_called", Type::Bool),
                ];
                let columns = columns.map(|(name, of)| catalog::Column::new(name.into(), of));
                (Computed::Sequence(sequence.clone()), columns.into())
            }
            Relation::Index(..) => return Err(syntax::malformed()),
        };
        let item = self.stored_item(id, own_name, &definitions);
        let node = Kind::Computed { source, outputs: slots_of(&item.columns) }.over([]);
        let node =
            self.add_query(own_name, alias, Query { node, columns: item.columns }, item.row_type)?;
        self.note_item(ItemKind::Relation, name.location);
        Ok(node)
    }

    /// Reads the array of rows that is parameter `index`.
    fn transition_table(&mut self, name: &ast::RangeVar, index: usize, of: Type) -> Result<Node> {
        let rows = self.call_named("unnest", vec![Expr::Parameter(index).typed(of)])?;
        let mut columns = Vec::new();
        for (index, (name, of)) in rows.data_type.fields().unwrap_or_default().iter().enumerate() {
            let mut column = self.new_column(name, of.clone());
            column.value.collation =
                super::Derivation::of_field(self.catalog, &rows.data_type, index);
            columns.push(column);
        }
        let outputs = slots_of(&columns);
        let call = SetCall {
            call: rows.expr,
            returns_set: true,
            is_in_select_list: false,
            spreads: true,
            declared: None,
            outputs,
        };
        let node = Kind::Functions { calls: vec![call], ordinality: None }.over([]);
        self.add_query(&name.relname, name.alias.as_ref(), Query { node, columns }, None)
    }

    fn columns_in_sight<'c>(
        &self,
        id: ObjectId,
        all: &'c [catalog::Column],
    ) -> &'c [catalog::Column] {
        let width = self.widths.iter().find(|width| width.0 == id);
        width.and_then(|width| all.get(..width.1.into())).unwrap_or(all)
    }

    /// Makes a slot for each column, dropped or not, in order.
    pub(super) fn stored_item(
        &mut self,
        id: ObjectId,
        name: &str,
        definitions: &[catalog::Column],
    ) -> Item {
        let (mut columns, seen) =
            (Vec::with_capacity(definitions.len()), self.columns_in_sight(id, definitions));
        let mut added_columns = Vec::new();
        for (position, definition) in (0..).zip(definitions) {
            let mut column = self.new_column(&definition.name, definition.data_type.clone());
            column.value.collation = super::Derivation::of_column(definition.collation);
            if !definition.dropped {
                let list = if usize::from(position) < seen.len() {
                    &mut columns
                } else {
                    &mut added_columns
                };
                list.push(Column { origin: Some((id, position)), ..column });
            }
        }
        let row_type = Some(Type::Record(Some(row_type(id, name, definitions))));
        let schema = self.catalog.relation(id).map(Relation::schema);
        Item { schema, row_type, added_columns, ..Item::new(name, columns) }
    }

    /// `descends` is false for ONLY.
    pub(super) fn add_table(
        &mut self,
        table: &Arc<Table>,
        alias: Option<&ast::Alias>,
        descends: bool,
    ) -> Result<TableSlots> {
        let partitions = match descends && table.partitioning.is_some() {
            true => self.partitions(table)?,
            false => None,
        };
        let first = crate::expr::Slot(self.labels.len());
        let of = TableSlots { table: table.clone(), first, partitions };
        let mut item = self.stored_item(table.id, &table.name, &table.columns).aliased(alias)?;
        item.presence = Some(self.new_slot(&format!("{}.*", item.name)));
        if of.partitions.is_some() {
            self.new_slot("tableoid");
        }
        self.add_item(item)?;
        self.level().tables.push(of.clone());
        Ok(of)
    }

    /// Of the table that was added last.
    pub(super) fn scan(&mut self, of: TableSlots) -> Result<Node> {
        let alias = self.level().items.last().map(|item| item.name.clone()).unwrap_or_default();
        self.refuse_doubtful_rows(&of.table)?;
        let mut indexes = self.index_shapes(&of.table)?;
        indexes.iter_mut().for_each(|index| index.shift(of.first));
        let (access, filter, columns) = (Access::default(), Vec::new(), Vec::new());
        let scan = Scan {
            of,
            is_guarded: self.guards_scans,
            row_use: RowUse::Read,
            alias,
            indexes: indexes.into(),
            access,
            filter,
            columns,
            alone: false,
            takes: None,
            sieve: Vec::new(),
            must_read_rows: false,
            keeps_order: false,
            share: None,
            key_filters: Vec::new(),
        };
        let family =
            self.catalog.descendants_of(scan.of.table.id).into_iter().chain([&scan.of.table]);
        for table in family.filter(|it| it.partitioning.is_some() && !it.is_temporary()) {
            if self.partitioned.iter().all(|known| known.id != table.id) {
                self.partitioned.push(table.clone());
            }
        }
        Ok(Kind::Scan(Box::new(scan)).over([]))
    }

    pub(super) fn scan_of_target(&mut self, of: TableSlots) -> Result<Node> {
        self.scan_for(of, RowUse::Write)
    }

    fn scan_for(&mut self, of: TableSlots, row_use: RowUse) -> Result<Node> {
        let mut node = self.scan(of)?;
        if let Kind::Scan(scan) = &mut node.kind {
            scan.row_use = row_use;
        }
        Ok(node)
    }

    /// Binds with the privileges that a view's query has.
    pub(super) fn within_view<T>(
        &mut self,
        view: &View,
        bind: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let owner = view.access.owner;
        let role =
            if view.options.security_invoker { self.invoker_within(Some(owner)) } else { owner };
        let (outer, is_barrier) = (self.guards_scans, view.options.security_barrier);
        self.guards_scans |= is_barrier;
        self.needs.hides_rows |=
            is_barrier && !self.catalog.acts_as(self.environment.viewer.role, owner);
        let bound = self.behind_barrier(role, Some(owner), &view.depends_on, bind);
        self.guards_scans = outer;
        bound
    }

    pub fn view_as(&mut self, view: &View, owner: ObjectId) -> Result<Query> {
        self.is_filling = true;
        self.behind_barrier(owner, Some(owner), &view.depends_on, |binder| binder.view(view, None))
    }

    pub(super) fn view(
        &mut self,
        view: &View,
        locking: Option<super::select::Locking>,
    ) -> Result<Query> {
        let Some(NodeEnum::SelectStmt(select)) = parse(&view.query)?.pop().map(|it| it.node) else {
            return Err(syntax::malformed());
        };
        let outer = std::mem::replace(&mut self.widths, view.widths.clone());
        let query = self.query(&select, locking);
        self.widths = outer;
        let mut query = query?;
        if view.options.security_barrier {
            query.node = super::security::guarded(query.node, Vec::new());
        }
        query.columns.truncate(view.columns.len());
        for ((position, column), definition) in (0..).zip(&mut query.columns).zip(&view.columns) {
            (column.name, column.origin) =
                (definition.name.as_str().into(), Some((view.id, position)));
        }
        Ok(query)
    }

    /// Takes the declared columns from the query by name. Those that it lacks are null.
    fn system_view(&mut self, text: &str, declared: &[catalog::Column]) -> Result<Query> {
        let Some(NodeEnum::SelectStmt(select)) = parse(text)?.pop().map(|it| it.node) else {
            return Err(syntax::malformed());
        };
        let mut query = self.query(&select, None)?;
        self.finish_columns(&mut query)?;
        let (mut columns, mut values) = (Vec::new(), Vec::new());
        for wanted in declared {
            let column = self.new_column(&wanted.name, wanted.data_type.clone());
            let value = match query.columns.iter().find(|it| it.name == wanted.name) {
                Some(given) => {
                    self.cast(
                        given.value.clone(),
                        &wanted.data_type,
                        tidepool_types::CastContext::Explicit,
                    )?
                    .expr
                }
                None => Expr::NULL,
            };
            values.extend(column.value.expr.as_slot().zip(Some(value)));
            columns.push(column);
        }
        Ok(Query { node: query.node.projected(values), columns })
    }

    fn derived_table(&mut self, subquery: &ast::RangeSubselect) -> Result<Node> {
        let (select, alias) = (syntax::select_of(&subquery.subquery)?, subquery.alias.as_ref());
        let locking = self.locking_for(alias.map_or("", |alias| &alias.aliasname));
        let level = self.level();
        let first = if subquery.lateral { level.visible_from } else { level.items.len() };
        let clause = Clause::Plain("FROM clause of their own query level");
        let query =
            self.seeing_from(first, |it| it.in_clause(clause, |it| it.query(select, locking)))?;
        let node = self.add_query("", alias, query, None)?;
        self.note_item(ItemKind::Query, -1);
        Ok(node)
    }

    fn add_query(
        &mut self,
        name: &str,
        alias: Option<&ast::Alias>,
        mut query: Query,
        row_type: Option<Type>,
    ) -> Result<Node> {
        self.finish_columns(&mut query)?;
        query.columns.iter_mut().for_each(|it| it.value.collation = it.value.collation.weakened());
        let relation = row_type.as_ref().and_then(|of| self.catalog.relation(ObjectId(of.oid())));
        let schema = relation.map(Relation::schema);
        let mut item =
            Item { schema, row_type, ..Item::new(name, query.columns) }.aliased(alias)?;
        let presence = self.new_slot(&format!("{}.*", item.name));
        item.presence = Some(presence);
        self.add_item(item)?;
        Ok(query.node.projected(vec![(presence, Expr::TRUE)]))
    }

    fn function_item(&mut self, range: &ast::RangeFunction) -> Result<Node> {
        let first =
            range.functions.first().map(inner).transpose()?.map(syntax::list_items).transpose()?;
        let location = first.and_then(|it| it.first()?.node.as_ref()).map_or(-1, syntax::location);
        if let Some((name, query)) = self.records_from_json(range)? {
            let origins = Vec::from_iter(query.columns.iter().map(|column| column.origin));
            let node = self.add_query(&name, range.alias.as_ref(), query, None)?;
            self.note_item_of(ItemKind::Function, location, &origins);
            return Ok(node);
        }
        let mut resolved = Vec::new();
        for function in &range.functions {
            let [call, definitions] = syntax::list_items(inner(function)?)? else {
                return Err(syntax::malformed());
            };
            let definitions =
                definitions.node.as_ref().map_or(Ok(&range.coldeflist[..]), syntax::list_items)?;
            let (call, clause) = (inner(call)?, Clause::Plain("functions in FROM"));
            let calls = self.in_clause(clause, |binder| binder.table_functions(call))?;
            resolved
                .extend(calls.into_iter().map(|it| (syntax::column_name(call), it, definitions)));
        }
        let alias = range.alias.as_ref();
        let own_name = resolved.first().map(|first| first.0.clone()).unwrap_or_default();
        let lone_alias =
            alias.filter(|_| resolved.len() == 1).map(|alias| Text::new(&alias.aliasname));
        let result_row = match &resolved[..] {
            [(_, only, _)] if let Type::Record(Some(of)) = &only.value.data_type => {
                Some(of.clone()).filter(|of| !of.is_anonymous() && !range.ordinality)
            }
            _ => None,
        };
        let (mut calls, mut columns, mut origins) = (Vec::new(), Vec::new(), Vec::new());
        let is_lateral = resolved.iter().any(|it| it.1.value.expr.reads(|_| true));
        for (name, Call { value, returns_set }, definitions) in resolved {
            let value = self.settle_type(value)?;
            let spreads = matches!(value.data_type, Type::Record(_));
            let fields = match (&value.data_type, definitions.is_empty()) {
                (Type::Record(Some(of)), true) => of.fields.clone(),
                (Type::Record(None), false) => self.column_definitions(definitions)?,
                (Type::Record(None), true) => bail!(
                    SYNTAX_ERROR,
                    "a column definition list is required for functions returning \"record\""
                ),
                (Type::Record(_), false)
                    if !matches!(value.expr, Expr::Apply(Operation::Deferred(_), _))
                        && !name.contains("_each") =>
                {
                    return Err(SqlError::unsupported(
                        "a column definition list for this function",
                    ));
                }
                (_, false) => bail!(
                    SYNTAX_ERROR,
                    "a column definition list is only allowed for functions returning \"record\""
                ),
                (of, true) => {
                    let name = output_name(&value.expr).or(lone_alias.clone()).unwrap_or(name);
                    vec![(name, of.clone())]
                }
            };
            let declared =
                (!definitions.is_empty()).then(|| fields.iter().map(|it| it.1.clone()).collect());
            let mut own: Vec<_> =
                fields.into_iter().map(|(name, of)| self.new_column(&name, of)).collect();
            for (index, column) in own.iter_mut().enumerate() {
                let field = super::Derivation::of_field(self.catalog, &value.data_type, index);
                column.domain = match (&value.data_type, &value.expr) {
                    (Type::Record(Some(of)), _) => of.domain_of_field(index).map(catalog::ObjectId),
                    (_, Expr::Apply(Operation::Deferred(Deferred::Function(it)), _)) => {
                        it.result_domain
                    }
                    _ => None,
                };
                column.value.collation = if spreads { field } else { value.collation };
            }
            origins.extend(own.iter().map(|it| self.origin_of_field(&value.data_type, &it.name)));
            let runs_once = is_lateral
                && declared.is_none()
                && value.expr.is_volatile()
                && !value.expr.reads(|_| true);
            calls.push(SetCall {
                call: if runs_once { self.called_once(value, returns_set)? } else { value.expr },
                returns_set,
                is_in_select_list: false,
                spreads,
                declared,
                outputs: slots_of(&own),
            });
            columns.extend(own);
        }
        let is_scalar = matches!(&calls[..], [only] if !only.spreads) && !range.ordinality;
        let ordinality = range.ordinality.then(|| self.new_column("ordinality", Type::Int8));
        let slot = ordinality.as_ref().and_then(|column| column.value.expr.as_slot());
        columns.extend(ordinality);
        let inlined = match (&calls[..], slot) {
            ([only], None) => self.inline_rows(only, &columns)?,
            _ => None,
        };
        let node = inlined.unwrap_or_else(|| Kind::Functions { calls, ordinality: slot }.over([]));
        let query = self.kept_for_outer_rows(&own_name, Query { node, columns });
        let node = self.add_query(&own_name, alias, query, None)?;
        let item = self.level().items.last_mut().ok_or_else(syntax::malformed)?;
        (item.is_scalar, item.result_row) = (is_scalar, result_row);
        self.note_item_of(ItemKind::Function, location, &origins);
        Ok(node)
    }

    /// `unnest(a, b)` stands for two functions.
    fn table_functions(&mut self, node: &NodeEnum) -> Result<Vec<Call>> {
        let NodeEnum::FuncCall(call) = node else {
            return Ok(vec![Call { value: self.expression(node)?, returns_set: false }]);
        };
        let mut calls = Vec::new();
        if syntax::strings(&call.funcname) == ["unnest"] && call.args.len() > 1 {
            for array in self.expressions(&call.args)? {
                let collation = array.collation;
                let value = super::Typed { collation, ..self.call_named("unnest", vec![array])? };
                calls.push(Call { value, returns_set: true });
            }
            return Ok(calls);
        }
        let mut returns_set = false;
        let bind = |binder: &mut Self| {
            let resolved = binder.resolve_call(call).map_err(|error| error.at(call.location))?;
            let Err(resolved) = resolved.into_aggregate() else {
                bail!(GROUPING_ERROR, "aggregate functions are not allowed in functions in FROM")
            };
            returns_set = resolved.returns_set;
            Ok(resolved.value)
        };
        let value = self.nested(|binder| binder.deriving_collation(node, bind))?;
        Ok(vec![Call { value, returns_set }])
    }

    pub(super) fn column_definitions(
        &mut self,
        definitions: &[ast::Node],
    ) -> Result<Vec<(Text, Type)>> {
        let mut fields = Vec::new();
        for definition in each!(definitions, ColumnDef) {
            let of = self
                .type_named(definition.type_name.as_ref().ok_or_else(syntax::malformed)?)
                .and_then(super::coerce::without_domain)?;
            fields.push((definition.colname.as_str().into(), of));
        }
        Ok(fields)
    }

    fn join(&mut self, join: &ast::JoinExpr) -> Result<Node> {
        let item_kind = ItemKind::Join(self.item_count());
        let first = self.level().items.len();
        // An alias hides the names within, so they cannot clash with those before.
        let outer = self.level().unique_from;
        if join.alias.is_some() {
            self.level().unique_from = first;
        }
        let left = self.table_item(required(&join.larg)?)?;
        let left_item = self.level().items.len() - 1;
        let right = self.table_item(required(&join.rarg)?)?;
        // Only now, since a LATERAL right side sees the left side's columns.
        let left_columns = self.absorb_item(left_item);
        let right_item = self.level().items.len() - 1;
        let right_columns = self.absorb_item(right_item);
        let kind = join.jointype();
        if matches!(kind, JoinType::JoinRight | JoinType::JoinFull)
            && !right.outer_slots().is_disjoint(&left.filled())
        {
            return Err(sql_error!(
                INVALID_COLUMN_REFERENCE,
                "invalid reference to FROM-clause entry"
            )
            .with_detail(
                "The combining JOIN type must be INNER or LEFT for a LATERAL reference.",
            ));
        }

        let mut using: Vec<Text> =
            syntax::strings(&join.using_clause).into_iter().map(Text::new).collect();
        if join.is_natural {
            let names = left_columns.iter().map(|column| column.name.clone());
            using
                .extend(names.filter(|name| right_columns.iter().any(|other| other.name == *name)));
        }
        let (mut columns, mut conditions) = (Vec::<Column>::new(), Vec::new());
        for name in &using {
            if columns.iter().any(|earlier| earlier.name == *name) {
                bail!(
                    DUPLICATE_COLUMN,
                    "column name \"{name}\" appears more than once in USING clause"
                );
            }
            let left = using_column(&left_columns, name, "left")?;
            let right = using_column(&right_columns, name, "right")?;
            [&left, &right].into_iter().try_for_each(|column| self.note_read(column))?;
            [&left, &right].into_iter().for_each(|column| self.note_implied(column));
            columns.push(self.merged_column(kind, &left, &right)?);
            self.note_using(&left.value.data_type, &right.value.data_type);
            conditions.push(self.test("=", left.value, right.value)?);
        }
        if let Some(alias) = &join.join_using_alias {
            let merged = Item::new(alias.aliasname.as_str(), columns.clone());
            self.add_item(Item { only_qualified: true, ..merged })?;
            self.note_item(ItemKind::Query, -1);
        }
        let others = left_columns.into_iter().chain(right_columns);
        columns.extend(others.filter(|column| !using.contains(&column.name)));

        self.add_item(Item::new("", columns))?;
        self.note_item(item_kind, -1);
        let on = Clause::Plain("JOIN conditions");
        self.level().sides = Some([left_item, right_item]);
        let written = self.seeing_from(first, |binder| binder.conditions(&join.quals, on));
        self.level().sides = None;
        conditions.extend(written?);
        self.level().unique_from = outer;
        if let Some(alias) = &join.alias {
            let item =
                self.level().items.drain(first..).next_back().ok_or_else(syntax::malformed)?;
            self.add_item(item.aliased(Some(alias))?)?;
            self.note_item(item_kind, -1);
        }
        Ok(match kind {
            JoinType::JoinInner => left.joined(JoinKind::Inner, right, conditions),
            JoinType::JoinLeft => left.joined(JoinKind::Left, right, conditions),
            JoinType::JoinRight => right.joined(JoinKind::Left, left, conditions),
            JoinType::JoinFull => left.joined(JoinKind::Full, right, conditions),
            _ => return Err(SqlError::unsupported("this kind of join")),
        })
    }

    /// The columns of an item, which a join will show in its place.
    fn absorb_item(&mut self, position: usize) -> Vec<Column> {
        self.level().items.get_mut(position).map_or(Vec::new(), |item| {
            item.only_qualified = true;
            item.columns.clone()
        })
    }

    fn merged_column(&mut self, kind: JoinType, left: &Column, right: &Column) -> Result<Column> {
        let common = common_type("JOIN/USING", [&left.value.data_type, &right.value.data_type])?;
        let prefers_right = kind == JoinType::JoinRight
            || (kind == JoinType::JoinInner
                && left.value.data_type != common
                && right.value.data_type == common);
        let source = if prefers_right { right } else { left };
        let mut expr = self.coerce(source.value.clone(), &common)?;
        if kind == JoinType::JoinFull {
            expr = Operation::Coalesce.of([expr, self.coerce(right.value.clone(), &common)?]);
        }
        let domain = self.shared_domain(left, right);
        // An origin would lend its domain, which the other side's values need not pass.
        let is_unchanged = expr == source.value.expr && self.domain_of_column(source) == domain;
        let origin = source.origin.filter(|_| is_unchanged);
        let collation = left.value.collation.merged(right.value.collation)?;
        Ok(Column {
            name: left.name.clone(),
            value: super::Typed { expr, data_type: common, collation },
            origin,
            domain,
            shown: None,
        })
    }
}

/// It fails only when it is run, so that views can be defined over it.
fn unpopulated(of: &TableSlots) -> Node {
    let error = sql_error!(
        OBJECT_NOT_IN_PREREQUISITE_STATE,
        "materialized view \"{}\" has not been populated",
        of.table.name
    )
    .with_hint("Use the REFRESH MATERIALIZED VIEW command.");
    let row = of.all().map(|_| Operation::Fail(error.clone()).of([])).collect();
    Kind::Values { rows: vec![row], outputs: of.all().collect() }.over([])
}

fn using_column(columns: &[Column], name: &str, side: &str) -> Result<Column> {
    let mut named = columns.iter().filter(|column| column.name == name);
    match (named.next(), named.next()) {
        (Some(only), None) => Ok(only.clone()),
        (Some(_), Some(_)) => {
            bail!(
                AMBIGUOUS_COLUMN,
                "common column name \"{name}\" appears more than once in {side} table"
            )
        }
        (None, _) => bail!(
            UNDEFINED_COLUMN,
            "column \"{name}\" specified in USING clause does not exist in {side} table"
        ),
    }
}

/// The name of a function's only output parameter, which names its column before any alias does.
fn output_name(call: &Expr) -> Option<Text> {
    match call {
        Expr::Apply(Operation::Deferred(Deferred::Function(function)), _) => {
            function.outputs().next().map(|it| Text::new(&it.name)).filter(|name| !name.is_empty())
        }
        Expr::Apply(Operation::Function(function), _)
            if function.name == "pg_partition_ancestors" =>
        {
            Some("relid".into())
        }
        Expr::Apply(Operation::Function(function), _)
            if function.name.contains("_array_elements") =>
        {
            Some("value".into())
        }
        Expr::Apply(Operation::Function(it), _) if it.name == "pg_partition_ancestors" => {
            Some("relid".into())
        }
        _ => None,
    }
}
