//! Which names are in sight, and what they stand for.

use std::sync::Arc;

use pg_query::NodeEnum;
use pg_query::protobuf as ast;
use tidepool_catalog::{Catalog, ObjectId, Relation};
use tidepool_types::{RecordType, Result, SqlError, Text, Type, bail, sql_error};

use super::select::Locking;
use super::sets::NamedCte;
use super::target::TargetView;
use super::{Binder, Derivation, Typed, syntax};
use crate::OutputColumn;
use crate::expr::{Expr, Operation, Slot};
use crate::host::{Precedence, Variables};
use crate::node::{AggregateCall, LockTarget, SetCall, TableSlots, Window};

/// One query, and what has been gathered from its expressions so far.
#[derive(Default)]
pub struct Level {
    pub items: Vec<Item>,
    /// The items before this one are out of sight, as they are for a subquery without LATERAL.
    pub visible_from: usize,
    /// The items from this one on must have different names.
    pub unique_from: usize,
    /// In a join's condition: the positions of its two sides.
    pub sides: Option<[usize; 2]>,
    pub clause: Clause,
    /// How deep the binder was when the query began.
    pub depth: usize,
    pub ctes: Vec<NamedCte>,
    /// If it is a query's: the CTEs that stand for functions in its subqueries, and start afresh when it does.
    pub kept_calls: Option<Vec<usize>>,
    /// The ids and texts of its subqueries that are volatile, or run a volatile part once.
    pub volatile_subqueries: Vec<(usize, String)>,
    pub tables: Vec<TableSlots>,
    pub target_view: Option<TargetView>,
    /// In the RETURNING of an INSERT: whether ON CONFLICT has updated a row in its place.
    pub was_updated: Option<Expr>,
    /// In the RETURNING of a MERGE.
    pub merge_action: Option<Slot>,
    pub locking: Vec<Locking>,
    pub locked: Vec<LockTarget>,
    /// The names in FOR UPDATE OF that have turned out to be tables, views or subqueries.
    pub lockable: Vec<Text>,
    pub aggregates: Vec<AggregateCall>,
    pub groupings: Vec<(Slot, Vec<Expr>)>,
    /// See `spelling.rs`.
    pub has_grouping_sets: bool,
    pub named_windows: Vec<ast::WindowDef>,
    /// The keys of windows that might differ if they were bound again.
    pub window_keys: Vec<(NodeEnum, Typed)>,
    pub windows: Vec<Window>,
    pub set_calls: Vec<SetCall>,
    /// In a key of ORDER BY or DISTINCT ON, where even a volatile set means the select list's, if that has it.
    pub repeats_sets: bool,
}

/// A table, subquery, function or join in FROM.
pub struct Item {
    /// Empty for a join that has no alias.
    pub name: Text,
    /// Of a relation that has no alias, which a column may also name with its schema.
    pub schema: Option<ObjectId>,
    pub columns: Vec<Column>,
    /// It is part of a join, which shows its columns in its place.
    pub only_qualified: bool,
    pub row_type: Option<Type>,
    /// NULL exactly when an outer join has found no row of it.
    pub presence: Option<Slot>,
    /// Of `old` and `new` in RETURNING, if the table has partitions.
    pub partition: Option<Slot>,
    /// It is a function of one column, which its name stands for too.
    pub is_scalar: bool,
    /// It is the row that ON CONFLICT has kept out, which is in no table.
    pub is_excluded: bool,
    /// If it is a function that returns a named type of rows.
    pub result_row: Option<Arc<RecordType>>,
    /// Those that the relation has gained since the view around it was made. Only its whole row has them.
    pub added_columns: Vec<Column>,
    /// Its place among the items of a [`super::meaning::Meaning`].
    pub number: Option<usize>,
}

#[derive(Clone, Debug)]
pub struct Column {
    pub name: Text,
    pub value: Typed,
    pub origin: Option<(ObjectId, u16)>,
    /// If it is computed, and yet is of a domain.
    pub domain: Option<ObjectId>,
    /// Only while a [`super::meaning::Meaning`] is wanted.
    pub shown: Option<std::rc::Rc<super::meaning::Shown>>,
}

/// Where an expression stands, which decides what it may contain.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Clause {
    /// Also ORDER BY and DISTINCT ON.
    #[default]
    Select,
    Having,
    WindowDefinition,
    /// A place that allows no aggregates, by the name that errors give it.
    Plain(&'static str),
    /// The like, in a table's definition, which allows no subqueries either.
    Definition(&'static str),
    Standalone,
}

impl Clause {
    pub fn name(self) -> &'static str {
        match self {
            Clause::Select => "SELECT",
            Clause::Having => "HAVING",
            Clause::WindowDefinition => "window definitions",
            Clause::Plain(name) | Clause::Definition(name) => name,
            Clause::Standalone => "this expression",
        }
    }
}

impl Column {
    pub fn new(name: impl Into<Text>, value: Typed) -> Column {
        Column { name: name.into(), value, origin: None, domain: None, shown: None }
    }

    pub fn domain_in(&self, catalog: &Catalog) -> Option<ObjectId> {
        self.domain.or_else(|| catalog.domain_of_column(self.origin?))
    }

    pub fn describe(&self) -> OutputColumn {
        let data_type = self.value.data_type.clone();
        OutputColumn {
            name: self.name.clone(),
            data_type,
            origin: self.origin,
            domain: self.domain,
            collation: self.value.collation.collation(),
            has_two_collations: self.value.collation == Derivation::Indeterminate,
        }
    }
}

impl Item {
    pub fn new(name: impl Into<Text>, columns: Vec<Column>) -> Item {
        let name = name.into();
        Item {
            name,
            schema: None,
            columns,
            only_qualified: false,
            row_type: None,
            result_row: None,
            presence: None,
            partition: None,
            is_scalar: false,
            is_excluded: false,
            added_columns: Vec::new(),
            number: None,
        }
    }

    pub fn aliased(mut self, alias: Option<&ast::Alias>) -> Result<Item> {
        let Some(alias) = alias else { return Ok(self) };
        (self.name, self.schema) = (alias.aliasname.as_str().into(), None);
        let names = syntax::strings(&alias.colnames);
        if names.len() > self.columns.len() {
            let (name, available, given) = (&self.name, self.columns.len(), names.len());
            bail!(
                INVALID_COLUMN_REFERENCE,
                "table \"{name}\" has {available} columns available but {given} columns specified"
            );
        }
        for (column, name) in self.columns.iter_mut().zip(names) {
            column.name = name.into();
        }
        Ok(self)
    }

    fn has_column(&self, name: &str) -> bool {
        self.columns.iter().any(|it| it.name == name)
    }

    /// A view has none, or it would tell the partition of the row beneath it.
    fn has_table_oid(&self, catalog: &Catalog) -> bool {
        let is_table = |id| match catalog.relation(id) {
            Some(Relation::View(_)) => false,
            Some(Relation::Virtual(it)) => !it.is_view(),
            _ => true,
        };
        self.row_type.as_ref().is_some_and(|it| is_table(ObjectId(it.oid())))
            && !self.is_excluded
            && !self.has_column("tableoid")
    }

    fn whole_row(&self, catalog: &Catalog) -> Typed {
        if self.is_scalar {
            return self.columns[0].value.clone();
        }
        let of = match &self.row_type {
            Some(Type::Record(Some(of))) => of.clone(),
            _ => self.result_row.clone().unwrap_or_else(|| record_of(catalog, &self.columns)),
        };
        self.row_as(of)
    }

    fn row_as(&self, of: Arc<RecordType>) -> Typed {
        let columns = self.columns.iter().chain(&self.added_columns).take(of.fields.len());
        let row =
            Operation::Row(of.clone()).of(Vec::from_iter(columns.map(|it| it.value.expr.clone())));
        let row = match self.presence {
            Some(slot) => Operation::Case.of([Expr::Slot(slot).null_test(), Expr::NULL, row]),
            None => row,
        };
        row.typed(Type::Record(Some(of)))
    }
}

fn also_variable(name: &str) -> SqlError {
    sql_error!(AMBIGUOUS_COLUMN, "column reference \"{name}\" is ambiguous")
        .with_detail("It could refer to either a PL/pgSQL variable or a table column.")
}

pub fn record_of(catalog: &Catalog, columns: &[Column]) -> Arc<RecordType> {
    let field = |column: &Column| (column.name.clone(), column.value.data_type.clone());
    let collations = columns.iter().map(|it| it.value.collation.oid()).collect();
    let domains = columns.iter().map(|it| it.domain_in(catalog).map(|id| id.0)).collect();
    RecordType::collated(columns.iter().map(field).collect(), collations).with_domains(domains)
}

impl Binder<'_> {
    pub(super) fn level(&mut self) -> &mut Level {
        self.levels.last_mut().expect("all binding happens in a level")
    }

    pub(super) fn in_level<T>(&mut self, bind: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        self.levels.push(Level { depth: self.depth, ..Level::default() });
        let bound = self.nested(bind);
        self.levels.pop();
        bound
    }

    pub(super) fn in_clause<T>(&mut self, clause: Clause, bind: impl FnOnce(&mut Self) -> T) -> T {
        let outer = std::mem::replace(&mut self.level().clause, clause);
        let bound = bind(self);
        self.level().clause = outer;
        bound
    }

    pub(super) fn seeing_from<T>(&mut self, first: usize, bind: impl FnOnce(&mut Self) -> T) -> T {
        let outer = std::mem::replace(&mut self.level().visible_from, first);
        let bound = bind(self);
        self.level().visible_from = outer;
        bound
    }

    /// Innermost first.
    pub(super) fn visible_levels(&self) -> impl Iterator<Item = &Level> {
        self.levels[self.barrier.unwrap_or(0)..].iter().rev()
    }

    pub(super) fn is_local(&self, slot: Slot) -> bool {
        self.slot_levels[slot.0] + 1 >= self.levels.len()
    }

    pub(super) fn add_item(&mut self, item: Item) -> Result<()> {
        let (name, level) = (&item.name, self.levels.len() - 1);
        let Level { items, unique_from, .. } = self.level();
        // Tables of one name in different schemas can be told apart by those.
        let clashes = |other: &Item| {
            other.name == *name
                && item.schema.zip(other.schema).is_none_or(|(own, other)| own == other)
        };
        if !name.is_empty() && items[*unique_from..].iter().any(clashes) {
            bail!(DUPLICATE_ALIAS, "table name \"{name}\" specified more than once");
        }
        for column in &item.columns {
            if let Some(slot) = column.value.expr.as_slot() {
                self.slot_levels[slot.0] = level;
                if !name.is_empty() {
                    self.labels[slot.0] = Text::from_iter([name, ".", &column.name]);
                }
            }
        }
        self.level().items.push(item);
        Ok(())
    }

    /// The item that `name` or `schema.name` means, in the innermost level that has one.
    pub(super) fn find_item(&self, qualifier: &[&str]) -> Result<Option<&Item>> {
        if qualifier.is_empty() {
            return Ok(None);
        }
        let (schema, name) = self.catalog.split_name(qualifier)?;
        let schema = schema.map(|name| self.catalog.schema_named(name).map(|it| it.id));
        let is_meant = |item: &&Item| {
            item.name == name && schema.is_none_or(|id| id.is_some() && item.schema == id)
        };
        for level in self.visible_levels() {
            let mut meant = level.items[level.visible_from..].iter().rev().filter(is_meant);
            match (meant.next(), meant.next()) {
                (Some(one), Some(other)) if one.schema.and(other.schema).is_some() => {
                    bail!(AMBIGUOUS_ALIAS, "table reference \"{name}\" is ambiguous")
                }
                (Some(item), _) => return Ok(Some(item)),
                (None, _) => {}
            }
        }
        Ok(None)
    }

    /// A whole row of `t AS x (a, b)` has the fields of `t`, except in `(x).a` and `(x).*`.
    pub(super) fn with_aliases(&self, written: &NodeEnum, value: Typed) -> Typed {
        let NodeEnum::ColumnRef(reference) = written else { return value };
        let item = self.find_item(&syntax::strings(&reference.fields)).ok().flatten();
        match item.filter(|item| {
            (item.row_type.is_some() || item.result_row.is_some())
                && item.whole_row(self.catalog).expr == value.expr
        }) {
            Some(item) => item.row_as(record_of(self.catalog, &item.columns)),
            None => value,
        }
    }

    /// `(t).c` is `t.c`, which GROUP BY may name by itself.
    pub(super) fn column_of_row(
        &self,
        written: &NodeEnum,
        row: &Typed,
        name: &str,
    ) -> Option<Column> {
        let NodeEnum::ColumnRef(reference) = written else { return None };
        let item = self.find_item(&syntax::strings(&reference.fields)).ok().flatten()?;
        let column = item.columns.iter().find(|it| it.name == name)?;
        (!item.is_scalar && item.whole_row(self.catalog).expr == row.expr).then(|| column.clone())
    }

    fn missing_item(&self, name: &str) -> SqlError {
        let hides = |item: &Item| {
            item.name == name || item.row_type.as_ref().is_some_and(|of| of.name() == name)
        };
        if self.visible_levels().flat_map(|level| &level.items).any(hides) {
            sql_error!(
                UNDEFINED_TABLE,
                "invalid reference to FROM-clause entry for table \"{name}\""
            )
        } else {
            sql_error!(UNDEFINED_TABLE, "missing FROM-clause entry for table \"{name}\"")
        }
    }

    /// A column of the innermost level that has one of this name.
    pub(super) fn find_unqualified(&self, name: &str) -> Result<Option<Column>> {
        for level in self.visible_levels() {
            let items = level.items[level.visible_from..].iter().filter(|it| !it.only_qualified);
            if let Some(column) = only_named(items.flat_map(|item| &item.columns), name)? {
                return Ok(Some(column));
            }
        }
        Ok(None)
    }

    fn find_column(&self, names: &[&str]) -> Result<Option<Column>> {
        if let Some(item) = self.item_of_table_oid(names)? {
            return self.require_table_oid(item).map(|()| Some(self.table_oid_of(item)));
        } else if let Some(column) = self.find_row_key(names) {
            return Ok(Some(column));
        }
        match *names {
            [name] => match self.find_unqualified(name)? {
                None => Ok(self
                    .find_item(names)?
                    .map(|item| Column::new(name, item.whole_row(self.catalog)))),
                found => Ok(found),
            },
            [ref qualifier @ .., name] => {
                self.find_item(qualifier)?.map_or(Ok(None), |item| only_named(&item.columns, name))
            }
            [] => Ok(None),
        }
    }

    /// `ctid` is the row's key. Unlike PostgreSQL's, it stays the same when the row is updated.
    fn find_row_key(&self, names: &[&str]) -> Option<Column> {
        let item = match *names {
            ["ctid"] => match &self.levels.last()?.items[..] {
                [only, rest @ ..] if rest.iter().all(|it| it.only_qualified) => only,
                _ => return None,
            },
            [ref qualifier @ .., "ctid"] => self.find_item(qualifier).ok()??,
            _ => return None,
        };
        let mut tables = self.levels.iter().flat_map(|level| &level.tables);
        let of = tables.find(|of| Some(of.key()) == item.presence)?;
        // A key is data, and may be shown only to whoever may read the table.
        let is_plain = self.catalog.children_of(&of.table).next().is_none()
            && self.require(of.table.id, tidepool_catalog::Privileges::SELECT).is_ok();
        is_plain.then(|| Column::new("ctid", Expr::Slot(of.key()).typed(Type::Tid)))
    }

    pub(super) fn item_of_table_oid(&self, names: &[&str]) -> Result<Option<&Item>> {
        match *names {
            ["tableoid"] => {
                // Earlier releases took the first table's, and the definitions that they have stored keep that meaning.
                let items =
                    self.levels.last().filter(|_| self.stored_uses.is_some()).map(|it| &it.items);
                let first =
                    items.and_then(|all| all.iter().find(|it| it.has_table_oid(self.catalog)));
                match (self.item_of_bare_table_oid(), first) {
                    (Ok(Some(item)), _) => {
                        Ok(Some(item).filter(|it| it.has_table_oid(self.catalog)))
                    }
                    (_, Some(first)) => Ok(Some(first)),
                    (other, None) => other,
                }
            }
            [ref qualifier @ .., "tableoid"] => {
                Ok(self.find_item(qualifier)?.filter(|it| it.has_table_oid(self.catalog)))
            }
            _ => Ok(None),
        }
    }

    /// It is looked for like any other column. A join shows its tables' only to its own condition.
    pub(super) fn item_of_bare_table_oid(&self) -> Result<Option<&Item>> {
        let has_one = |item: &&Item| item.has_table_oid(self.catalog);
        for level in self.visible_levels() {
            let items = level.items[level.visible_from..].iter().filter(|it| !it.only_qualified);
            let sides = level.sides.into_iter().flatten().map(|at| &level.items[at]);
            let shown = items.filter(|it| has_one(it) || it.has_column("tableoid"));
            let mut meant = shown.chain(sides.filter(has_one));
            match (meant.next(), meant.next()) {
                (None, _) => {}
                (only, None) => return Ok(only),
                _ => bail!(AMBIGUOUS_COLUMN, "column reference \"tableoid\" is ambiguous"),
            }
        }
        Ok(None)
    }

    /// It tells a row's partition, and so its key. Only a table's own expressions need no SELECT for it.
    fn require_table_oid(&self, item: &Item) -> Result<()> {
        if item.presence.is_none() {
            return Ok(());
        }
        let mut tables = self.levels.iter().flat_map(|level| &level.tables);
        let scanned = tables.find(|of| Some(of.key()) == item.presence).map(|of| &of.table);
        let named = || self.catalog.table(ObjectId(item.row_type.as_ref()?.oid()));
        let table = scanned.or_else(named);
        table.map_or(Ok(()), |it| self.require(it.id, tidepool_catalog::Privileges::SELECT))
    }

    fn table_oid_of(&self, item: &Item) -> Column {
        let oid = Expr::Constant(item.row_type.as_ref().map(Type::oid).into());
        let mut tables = self.levels.iter().flat_map(|level| &level.tables);
        let partition =
            tables.find(|of| Some(of.key()) == item.presence).and_then(|of| of.partition());
        let table = item.row_type.as_ref().and_then(|it| self.catalog.table(ObjectId(it.oid())));
        let oid = match item.presence {
            _ if table.is_some_and(|it| self.catalog.children_of(it).next().is_some()) => {
                Operation::Fail(SqlError::unsupported(
                    "tableoid of a table that others inherit from",
                ))
                .of([])
            }
            _ if let Some(slot) = partition => Expr::Slot(slot),
            Some(slot) => {
                let oid = item.partition.map_or(oid, Expr::Slot);
                Operation::Case.of([Expr::Slot(slot).null_test(), Expr::NULL, oid])
            }
            None => oid,
        };
        Column::new("tableoid", oid.typed(Type::Oid))
    }

    fn find_variable(&self, names: &[&str]) -> Result<Option<Column>> {
        let last = names.last().copied().unwrap_or_default();
        let part = |(value, domain), fields: &[&str]| {
            let whole = Column { domain, ..Column::new(last, value) };
            fields.iter().try_fold(whole, |row, name| field(self.catalog, row.value, name))
        };
        if let Some((argument, fields)) = self.inlined().and_then(|it| it.named(names)) {
            return part(argument, fields).map(Some);
        }
        let Some(variables) = self.variables.filter(|_| self.barrier.is_none()) else {
            return Ok(None);
        };
        for length in (1..=names.len()).rev() {
            let Some((index, data_type)) = variables.resolve(&names[..length]) else { continue };
            if length < names.len() && !matches!(data_type, Type::Record(_)) {
                continue;
            }
            let found =
                part((self.variable(index, data_type), variables.domain(index)), &names[length..])?;
            let present = &found.value.data_type;
            if let [name] = names[length..]
                && let Some(former) = variables.former_type(index, name, present)
            {
                let error = sql_error!(
                    DATATYPE_MISMATCH,
                    "type of field \"{name}\" ({present}) does not match that when preparing the plan ({former})"
                );
                return Ok(Some(Column::new(last, Operation::Fail(error).of([]).typed(former))));
            }
            return Ok(Some(Column { value: self.with_present_columns(found.value), ..found }));
        }
        Ok(None)
    }

    /// An input may hold rows from before their table was altered. As in PostgreSQL, only `variable.field` reads those as they were.
    pub(super) fn with_present_columns(&self, input: Typed) -> Typed {
        if !input.data_type.has_rows_of_relation() {
            return input;
        }
        match self.catalog.renewed(&input.data_type) {
            present if present == input.data_type => input,
            present => Operation::Reshape(present.clone().into()).of([input.expr]).typed(present),
        }
    }

    pub(super) fn column(&mut self, reference: &ast::ColumnRef) -> Result<Column> {
        let found = self.column_named(reference).map_err(|error| error.at(reference.location))?;
        super::scalar::require_small(&found.value.data_type)?;
        self.note_read(&found)?;
        self.note_reference(reference, &found);
        Ok(found)
    }

    fn column_named(&self, reference: &ast::ColumnRef) -> Result<Column> {
        let names = syntax::strings(&reference.fields);
        let last = names.last().copied().unwrap_or_default();
        if syntax::ends_with_star(&reference.fields) {
            let item = self.item_before_star(&names)?.map(|item| item.whole_row(self.catalog));
            let row = item
                .or(self.find_variable(&names)?.map(|it| it.value))
                .ok_or_else(|| self.missing_item(last))?;
            return Ok(Column::new(last, row));
        }
        if self.precedence() == Precedence::Variable
            && let Some(variable) = self.rival_variable(&names)?
        {
            return Ok(variable);
        }
        match self.find_column(&names)? {
            Some(column) => self.refuse_if_also_variable(&names).map(|()| column),
            None => match (self.find_variable(&names)?, &names[..]) {
                (Some(variable), _) => Ok(variable),
                (None, [.., item, _]) if self.find_item(&names[..names.len() - 1])?.is_none() => {
                    Err(self.missing_item(item))
                }
                (None, _) if is_system_column(last) && self.levels.iter().any(has_table) => {
                    Err(SqlError::unsupported(format_args!("the system column {last}")))
                }
                (None, [.., _, _]) if self.is_function_of_row(last) => {
                    Err(SqlError::unsupported(format_args!("calling {last} as a column")))
                }
                (None, [.., item, _]) => {
                    bail!(UNDEFINED_COLUMN, "column {item}.{last} does not exist")
                }
                (None, _) => bail!(UNDEFINED_COLUMN, "column \"{last}\" does not exist"),
            },
        }
    }

    fn precedence(&self) -> Precedence {
        let variables = self.variables.filter(|_| self.inlined().is_none());
        variables.map_or(Precedence::Column, Variables::precedence)
    }

    /// For the name of a column.
    pub(super) fn refuse_if_also_variable(&self, names: &[&str]) -> Result<()> {
        if self.precedence() == Precedence::Neither && self.rival_variable(names)?.is_some() {
            return Err(also_variable(&names.join(".")));
        }
        Ok(())
    }

    /// The variable that competes with a column for a name. A record hides a table of its own name, even if it lacks the field.
    fn rival_variable(&self, names: &[&str]) -> Result<Option<Column>> {
        match (self.find_variable(names), names) {
            (Err(error), [record @ .., _]) if self.is_record_variable(record) => Err(error),
            (found, _) => Ok(found.ok().flatten()),
        }
    }

    fn is_record_variable(&self, names: &[&str]) -> bool {
        let variables = self.variables.filter(|_| self.barrier.is_none());
        matches!(variables.and_then(|it| it.resolve(names)), Some((_, Type::Record(_))))
    }

    /// The item that `qualifier.*` means, unless it means a record variable.
    fn item_before_star(&self, qualifier: &[&str]) -> Result<Option<&Item>> {
        let Some(item) = self.find_item(qualifier)? else { return Ok(None) };
        match self.precedence() {
            Precedence::Variable if self.is_record_variable(qualifier) => Ok(None),
            Precedence::Neither if self.is_record_variable(qualifier) => {
                Err(also_variable(&format!("{}.*", qualifier.join("."))))
            }
            _ => Ok(Some(item)),
        }
    }

    /// PostgreSQL reads `item.name` as `name(item)` if there is no such column.
    fn is_function_of_row(&self, name: &str) -> bool {
        let takes_row =
            |input: &tidepool_catalog::Parameter| matches!(input.data_type, Type::Record(_));
        let defined = self.functions_named(None, name).unwrap_or_default();
        defined.iter().any(|function| function.inputs().next().is_some_and(takes_row))
            || tidepool_types::Function::resolve(name, &[Type::RECORD]).is_ok()
    }

    /// `*` or `name.*`.
    pub(super) fn star(&mut self, reference: &ast::ColumnRef) -> Result<Vec<Column>> {
        let qualifier = syntax::strings(&reference.fields);
        let columns: Vec<Column> = match qualifier.last() {
            Some(_) => match self.item_before_star(&qualifier)? {
                Some(item) => item.columns.clone(),
                None => {
                    let row = self.column(reference)?.value;
                    self.note_fields(&row.data_type);
                    return fields(self.catalog, row);
                }
            },
            None if self.level().items.is_empty() => {
                bail!(SYNTAX_ERROR, "SELECT * with no tables specified is not valid")
            }
            None => {
                let items = self.level().items.iter().filter(|item| !item.only_qualified);
                items.flat_map(|item| item.columns.clone()).collect()
            }
        };
        columns.iter().try_for_each(|column| self.note_read(column))?;
        self.note_star(reference.location, &columns);
        Ok(columns)
    }

    pub(super) fn note_read(&mut self, column: &Column) -> Result<()> {
        self.domain_uses += usize::from(self.domain_at(column.origin).is_some());
        if self.barrier.is_none() {
            self.needs.columns.extend(column.origin);
        }
        self.levels
            .iter_mut()
            .flat_map(|it| &mut it.target_view)
            .for_each(|it| it.note_read(column));
        column.value.expr.add_slots_to(&mut self.named);
        self.check_readable(&column.value.expr)
    }
}

fn has_table(level: &Level) -> bool {
    level.items.iter().any(|item| item.row_type.is_some())
}

fn is_system_column(name: &str) -> bool {
    matches!(name, "ctid" | "xmin" | "xmax" | "cmin" | "cmax")
}

fn only_named<'c>(
    columns: impl IntoIterator<Item = &'c Column>,
    name: &str,
) -> Result<Option<Column>> {
    let mut named = columns.into_iter().filter(|column| column.name == name);
    match (named.next(), named.next()) {
        (Some(_), Some(_)) => bail!(AMBIGUOUS_COLUMN, "column reference \"{name}\" is ambiguous"),
        (only, _) => Ok(only.cloned()),
    }
}

/// `(row).name`.
pub fn field(catalog: &Catalog, row: Typed, name: &str) -> Result<Column> {
    let of = &row.data_type;
    if !matches!(of, Type::Record(_)) {
        if tidepool_types::Function::resolve(name, std::slice::from_ref(of)).is_ok() {
            return Err(SqlError::unsupported(format_args!("calling {name} as a field")));
        }
        bail!(
            WRONG_OBJECT_TYPE,
            "column notation .{name} applied to type {of}, which is not a composite type"
        );
    }
    let fields = of.fields().unwrap_or_default();
    match fields.iter().position(|field| field.0 == name) {
        Some(index) => Ok(field_at(catalog, of, index, Operation::Field(index).of([row.expr]))),
        None => bail!(UNDEFINED_COLUMN, "could not identify column \"{name}\" in {of} data type"),
    }
}

/// `(row).*`.
pub fn fields(catalog: &Catalog, row: Typed) -> Result<Vec<Column>> {
    let Some(fields) = row.data_type.fields() else {
        bail!(WRONG_OBJECT_TYPE, "type {} is not composite", row.data_type);
    };
    let (mut columns, mut size, is_volatile) = (Vec::new(), 0, row.expr.is_volatile());
    for index in 0..fields.len() {
        let own = if is_volatile { None } else { built_field(&row.expr, index) };
        let expr = own.unwrap_or_else(|| Operation::Field(index).of([row.expr.clone()]));
        size += expr.size();
        if size > super::MAX_PARTS {
            return Err(crate::parse::too_deep());
        }
        columns.push(field_at(catalog, &row.data_type, index, expr));
    }
    Ok(columns)
}

/// One field of a row that is built field by field, without a copy of all the others.
fn built_field(row: &Expr, index: usize) -> Option<Expr> {
    match row {
        Expr::Apply(Operation::Row(_), values) => values.get(index).cloned(),
        Expr::Apply(Operation::Case, parts) => {
            let is_condition = |at: usize| at.is_multiple_of(2) && at + 1 < parts.len();
            let part = |(at, it): (usize, &Expr)| match is_condition(at) {
                true => Some(it.clone()),
                false => crate::parse::with_room(|| built_field(it, index)),
            };
            Some(
                Operation::Case.of(parts
                    .iter()
                    .enumerate()
                    .map(part)
                    .collect::<Option<Vec<_>>>()?),
            )
        }
        Expr::Apply(Operation::Fail(_), _) => Some(row.clone()),
        _ => (*row == Expr::NULL).then_some(Expr::NULL),
    }
}

fn field_at(catalog: &Catalog, row: &Type, index: usize, expr: Expr) -> Column {
    let Type::Record(Some(shape)) = row else { unreachable!("it has a field") };
    let (name, of) = shape.fields[index].clone();
    let copied = || {
        let (table, at) = (*shape.origins.get(index)?)?;
        catalog.domain_of_column((ObjectId(table), at))
    };
    let domain = shape.domain_of_field(index).map(ObjectId).or_else(copied);
    let collation = Derivation::of_field(catalog, row, index);
    let value = Typed { collation, ..expr.typed(of) };
    Column { domain, ..Column::new(name, value) }
}
