//! What each name in a definition's text resolves to. DDL compares that before and after it has
//! changed something, and respells the text until the two agree.

use std::rc::Rc;

use pg_query::NodeEnum;
use pg_query::protobuf as ast;
use tidepool_catalog::{Function, IndexPart, Object, ObjectId, Place, Table};
use tidepool_types::{Cast, CastContext, Context, Result, Text, Type, Value};

use super::scope::{Clause, Column};
use super::{Binder, Resolution, syntax};
use crate::expr::{Expr, Operation};
use crate::{Environment, Precedence, Purpose, Variables, parse, parse_expression};

/// A table or view, and the position of a column in it.
pub type Origin = (ObjectId, u16);

/// Each list is in the order of binding. A location is where in the text something starts, or -1
/// if it is only implied.
#[derive(Clone, Debug, Default)]
pub struct Meaning {
    pub items: Vec<FromItem>,
    pub references: Vec<Reference>,
    pub outputs: Vec<Output>,
    /// The names of the columns that the text as a whole gives.
    pub columns: Vec<Text>,
    pub stars: Vec<Star>,
    /// The literals that name labels or objects: as written, their types and their values.
    pub literals: Vec<(Text, Type, Value)>,
    /// Where an extension's operator is used, or its overload of a built-in, and which extension's.
    pub of_extensions: Vec<(i32, &'static str)>,
    /// The extensions whose `=` a USING or a NATURAL JOIN stands for.
    pub joined_by: Vec<&'static str>,
    /// Where a bare `tableoid` stands that only an earlier release would take, and the name of the item that it means.
    pub old_table_oids: Vec<(i32, Text)>,
    /// For each statement of the text.
    pub resolutions: Vec<Resolution>,
}

/// Whatever shows columns to a query.
#[derive(Clone, Debug)]
pub struct FromItem {
    pub kind: ItemKind,
    pub location: i32,
    pub name: Text,
    /// The relation whose own name it goes by, if it has no alias.
    pub named_after: Option<ObjectId>,
    pub columns: Vec<Rc<Shown>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ItemKind {
    /// A table or view in FROM.
    Relation,
    Function,
    /// What a statement writes to. It may have an alias, but its columns may not.
    Target,
    /// The table of a check, a policy or the like, which the text itself does not bring in.
    Own,
    /// Of the items from this one up to itself.
    Join(usize),
    /// A subquery, whose own text gives its columns their names.
    Query,
}

/// A column as a query sees it.
#[derive(Clone, Debug)]
pub struct Shown {
    /// The item that it comes from, and what it is there: a stored column, or the nth other.
    pub source: (usize, std::result::Result<Origin, usize>),
    pub name: Text,
    /// The item whose name may stand before it.
    pub via: Option<usize>,
}

#[derive(Clone, Debug)]
pub struct Reference {
    pub location: i32,
    pub referent: Referent,
}

#[derive(Clone, Debug)]
pub enum Referent {
    Column(Rc<Shown>),
    /// The whole row of an item or one of its system columns, and how many parts of the name say
    /// which item.
    Row(Option<usize>, usize),
    /// How many fields the row of a join has. It has no type of its own that could grow with them.
    Width(usize),
    /// The same for a function's input, after which may come fields.
    Parameter(usize, usize),
    /// A column that is assigned to, or taken from a row.
    Field(Origin),
    /// The output column, from 0, that ORDER BY or the like names.
    Output(usize),
}

/// A column of a select list or of RETURNING.
#[derive(Clone, Debug)]
pub struct Output {
    pub location: i32,
    pub name: Text,
    pub has_alias: bool,
}

#[derive(Clone, Debug)]
pub enum Star {
    /// `*` or `item.*`.
    Columns(i32, Vec<Rc<Shown>>),
    /// `(row).*`, as all of an entry in a select list.
    Fields(i32, Vec<Text>),
}

impl Shown {
    pub fn origin(&self) -> Option<Origin> {
        self.source.1.ok()
    }
}

impl PartialEq for Referent {
    fn eq(&self, other: &Referent) -> bool {
        match (self, other) {
            (Referent::Column(own), Referent::Column(other)) => own.source == other.source,
            (Referent::Row(own, _), Referent::Row(other, _)) => own == other,
            (Referent::Parameter(own, _), Referent::Parameter(other, _))
            | (Referent::Output(own), Referent::Output(other))
            | (Referent::Width(own), Referent::Width(other)) => own == other,
            (Referent::Field(own), Referent::Field(other)) => own == other,
            _ => false,
        }
    }
}

impl Meaning {
    /// Of `text`, if it stood in this place of `holder`. No privilege is checked.
    pub fn of(
        text: &str,
        holder: &Object,
        place: Place,
        environment: &Environment,
    ) -> Result<Meaning> {
        let texts = holder.texts();
        let uses = texts.iter().find(|it| it.0 == place).ok_or_else(syntax::malformed)?.2;
        Meaning::among(text, uses, holder, place, environment)
    }

    /// The same, if it were kept with these [`tidepool_catalog::StoredSql::uses`].
    pub fn among(
        text: &str,
        uses: &[ObjectId],
        holder: &Object,
        place: Place,
        environment: &Environment,
    ) -> Result<Meaning> {
        let function =
            if let Object::Function(function) = holder { Some(&**function) } else { None };
        let inputs = function.filter(|_| place == Place::Body).map(Inputs);
        let types = Vec::from_iter(inputs.iter().flat_map(Inputs::types));
        let nodes = match place {
            Place::Query | Place::Body => parse(text)?.into_iter().map(|it| it.node).collect(),
            _ => vec![parse_expression(text)?],
        };
        let mut meaning = Meaning::default();
        for node in &nodes {
            let mut binder = Binder::new(environment, &types, inputs.as_ref().map(|it| it as _));
            binder.bind_as_stored(uses);
            binder.meaning = Some(Box::new(meaning));
            binder.bind_in_place(node, holder, place)?;
            meaning = *binder.meaning.expect("it was just given");
            meaning.resolutions.push(binder.needs.resolution);
        }
        // The SELECT around what follows RETURN is not printed, and can have no alias.
        if place == Place::Body && function.is_some_and(|it| it.body_is_return) {
            meaning.outputs.pop();
        }
        Ok(meaning)
    }

    /// Whether every name stands for the same, and every output has the same name.
    pub fn agrees_with(&self, other: &Meaning) -> bool {
        self.refers_like(other) && self.output_names().eq(other.output_names())
    }

    /// The same, whatever the outputs are called.
    pub fn refers_like(&self, other: &Meaning) -> bool {
        self.referents().eq(other.referents())
            && self.objects().eq(other.objects())
            && self.literals.iter().map(|it| &it.2).eq(other.literals.iter().map(|it| &it.2))
    }

    pub fn output_names(&self) -> impl Iterator<Item = &Text> {
        self.outputs.iter().map(|output| &output.name)
    }

    fn referents(&self) -> impl Iterator<Item = &Referent> {
        self.references.iter().map(|reference| &reference.referent)
    }

    fn objects(&self) -> impl Iterator<Item = ObjectId> {
        self.resolutions.iter().flat_map(|it| &it.dependencies).copied().chain(self.calls())
    }

    pub fn calls(&self) -> impl Iterator<Item = ObjectId> {
        self.resolutions.iter().flat_map(|it| &it.calls).map(|call| call.object)
    }

    /// As in PostgreSQL, a whole row does not count as each of its columns.
    pub fn names_column(&self, origin: Origin) -> bool {
        self.referents().any(|referent| match referent {
            Referent::Column(shown) => shown.origin() == Some(origin),
            Referent::Field(own) => *own == origin,
            _ => false,
        })
    }
}

/// A function's inputs, as a body that is written with RETURN or BEGIN ATOMIC names them.
pub struct Inputs<'a>(pub &'a Function);

impl Inputs<'_> {
    pub fn types(&self) -> Vec<Type> {
        self.0.inputs().map(|input| input.data_type.clone()).collect()
    }
}

impl Variables for Inputs<'_> {
    fn resolve(&self, name: &[&str]) -> Option<(usize, Type)> {
        let name = match *name {
            [name] => name,
            [function, name] if function == self.0.name => name,
            _ => return None,
        };
        let found = self.0.inputs().enumerate().find(|(_, input)| input.name == name);
        found.map(|(position, input)| (position, input.data_type.clone()))
    }

    fn precedence(&self) -> Precedence {
        Precedence::Column
    }

    fn domain(&self, parameter: usize) -> Option<ObjectId> {
        self.0.inputs().nth(parameter)?.domain
    }

    fn will_run(&self) -> bool {
        false
    }
}

/// The rest of the binder tells these of what it finds. They do nothing unless a [`Meaning`] is
/// wanted, and nothing for the queries of the system's views.
impl Binder<'_> {
    fn bind_in_place(&mut self, node: &NodeEnum, holder: &Object, place: Place) -> Result<()> {
        let table: &Table = match (holder, place) {
            (_, Place::Query | Place::Body) => {
                self.widths = holder.query().map(|view| view.widths.clone()).unwrap_or_default();
                let columns = self.statement(node)?.1.columns.into_iter().map(|it| it.name);
                if let Some(meaning) = self.own_meaning() {
                    meaning.columns = columns.collect();
                }
                return Ok(());
            }
            (Object::Function(function), Place::ParameterDefault(at)) => {
                let value = self.standalone(node, Clause::Standalone)?;
                let to = &function.parameters[at].data_type;
                return self.try_cast(value, to, CastContext::Assignment).map(drop);
            }
            (Object::Domain(domain), _) => &domain.as_table(),
            (Object::Table(table), _) => table,
            _ => return Err(syntax::malformed()),
        };
        let of_part = |parts: &[IndexPart], at: usize| parts.get(at).map(|it| it.data_type.clone());
        let (purpose, wanted) = match place {
            Place::Default(at) => (Purpose::Default, Some(table.column(at).data_type.clone())),
            Place::Generated(at) => (Purpose::Transform, Some(table.column(at).data_type.clone())),
            Place::PartitionKey(at) => (
                Purpose::Transform,
                table.partitioning.as_ref().and_then(|it| of_part(&it.key, at)),
            ),
            Place::IndexPart(id, at) => {
                (Purpose::Transform, table.index(id).and_then(|it| of_part(&it.parts, at)))
            }
            Place::TriggerCondition(_) => (Purpose::Trigger, None),
            Place::PolicyUsing(_) | Place::PolicyCheck(_) => (Purpose::Policy, None),
            _ => (Purpose::Check, None),
        };
        self.table_expression(node, table, purpose, wanted.as_ref()).map(drop)
    }

    /// While DDL is being followed, other definitions' texts may not have been respelled yet. So
    /// none is bound: a view is only its columns, and a default or an index's expression is NULL.
    pub(super) fn is_shallow(&self) -> bool {
        self.meaning.is_some()
    }

    fn own_meaning(&mut self) -> Option<&mut Meaning> {
        self.meaning.as_deref_mut().filter(|_| self.barrier.is_none())
    }

    /// The number that the next item will get.
    pub(super) fn item_count(&self) -> usize {
        self.meaning.as_ref().map_or(0, |meaning| meaning.items.len())
    }

    /// Numbers the item that was added last, and marks its columns as coming from it.
    pub(super) fn note_item(&mut self, kind: ItemKind, location: i32) {
        self.note_item_of(kind, location, &[]);
    }

    /// `origins` are those of the first columns, if the item is a function.
    pub(super) fn note_item_of(
        &mut self,
        kind: ItemKind,
        location: i32,
        origins: &[Option<Origin>],
    ) {
        let Some(meaning) = self.meaning.as_deref_mut().filter(|_| self.barrier.is_none()) else {
            return;
        };
        let Some(item) = self.levels.last_mut().and_then(|it| it.items.last_mut()) else { return };
        let (number, mut others) = (meaning.items.len(), 0..);
        item.number = Some(number);
        for (at, column) in item.columns.iter_mut().enumerate() {
            let (inner, origin) = match kind {
                ItemKind::Join(_) => (column.shown.take(), None),
                ItemKind::Function | ItemKind::Query => (None, origins.get(at).copied().flatten()),
                _ => (None, column.origin),
            };
            let own = || (number, origin.ok_or_else(|| others.next().unwrap_or_default()));
            column.shown = Some(Rc::new(Shown {
                source: inner.as_ref().map(|it| it.source).unwrap_or_else(own),
                name: column.name.clone(),
                via: if item.name.is_empty() { inner.and_then(|it| it.via) } else { Some(number) },
            }));
        }
        let named_after = item.schema.and(item.row_type.as_ref()).map(|of| ObjectId(of.oid()));
        let columns = item.columns.iter().filter_map(|column| column.shown.clone()).collect();
        meaning.items.push(FromItem {
            kind,
            location,
            name: item.name.clone(),
            named_after,
            columns,
        });
    }

    pub(super) fn note(&mut self, location: i32, referent: Referent) {
        self.own_meaning()
            .into_iter()
            .for_each(|it| it.references.push(Reference { location, referent: referent.clone() }));
    }

    pub(super) fn note_extension(
        &mut self,
        location: i32,
        name: impl FnOnce() -> Option<&'static str>,
    ) {
        if let Some(meaning) = self.own_meaning().filter(|_| location >= 0) {
            meaning.of_extensions.extend(name().map(|name| (location, name)));
        }
    }

    pub(super) fn note_using(&mut self, left: &Type, right: &Type) {
        if let Some(meaning) = self.own_meaning() {
            let equals = tidepool_types::Function::operator("=", Some(left), right);
            meaning.joined_by.extend(equals.ok().and_then(|it| it.extension()));
        }
    }

    /// One that a star or USING stands for.
    pub(super) fn note_implied(&mut self, column: &Column) {
        column.shown.iter().for_each(|it| self.note(-1, Referent::Column(it.clone())));
    }

    pub(super) fn note_reference(&mut self, reference: &ast::ColumnRef, found: &Column) {
        if self.own_meaning().is_none() {
            return;
        }
        let (names, location) = (syntax::strings(&reference.fields), reference.location);
        if let Some(shown) = &found.shown {
            return self.note(location, Referent::Column(shown.clone()));
        }
        if names == ["tableoid"]
            && !matches!(self.item_of_bare_table_oid(), Ok(Some(_)))
            && let Ok(Some(item)) = self.item_of_table_oid(&names)
        {
            let old = (location, item.name.clone());
            self.own_meaning().into_iter().for_each(|it| it.old_table_oids.push(old.clone()));
        }
        let mut root = &found.value.expr;
        while let Expr::Apply(Operation::Field(_), row) = root {
            root = &row[0];
        }
        let variable = (1..=names.len())
            .rev()
            .find_map(|length| Some((self.variables?.resolve(&names[..length])?, length)));
        if let (Expr::Parameter(_), Some(((index, of), length))) = (root, variable) {
            self.note(location, Referent::Parameter(index, length));
            return names.get(length).into_iter().for_each(|field| self.note_field(&of, field));
        }
        let is_whole = names.len() == 1 || syntax::ends_with_star(&reference.fields);
        let length = names.len() - usize::from(!is_whole);
        let number = self.find_item(&names[..length]).ok().flatten().and_then(|item| item.number);
        let item = number.zip(self.meaning.as_ref()).map(|(number, it)| &it.items[number]);
        if let Some(join) = item.filter(|it| matches!(it.kind, ItemKind::Join(_))) {
            self.note(-1, Referent::Width(join.columns.len()));
        }
        self.note(location, Referent::Row(number, length));
    }

    /// `(item).name` and `(item).*` mean columns of the item, whose row has just been noted.
    pub(super) fn note_part_of_row(&mut self, step: Option<&NodeEnum>) {
        let Some(Meaning { references, items, .. }) = self.own_meaning() else { return };
        let Some(row) = references.pop_if(|it| matches!(it.referent, Referent::Row(Some(_), _)))
        else {
            return;
        };
        let Referent::Row(Some(number), _) = row.referent else { return };
        references.pop_if(|it| matches!(it.referent, Referent::Width(_)));
        references.push(row);
        let is_meant = |column: &&Rc<Shown>| match step {
            Some(NodeEnum::String(name)) => column.name == name.sval,
            step => matches!(step, Some(NodeEnum::AStar(_))),
        };
        for column in items[number].columns.iter().filter(is_meant) {
            references.push(Reference { location: -1, referent: Referent::Column(column.clone()) });
        }
    }

    /// The stored column that a field is, if the row is one of a table or view.
    pub(super) fn origin_of_field(&self, of: &Type, name: &str) -> Option<Origin> {
        let relation = self.catalog.relation(ObjectId(of.fields().and(Some(of.oid()))?))?;
        let position = relation.columns()?.iter().position(|it| !it.dropped && it.name == name)?;
        Some((relation.id(), position as u16))
    }

    pub(super) fn note_field(&mut self, of: &Type, name: &str) {
        if let Some(origin) = self.meaning.as_ref().and_then(|_| self.origin_of_field(of, name)) {
            self.note(-1, Referent::Field(origin));
        }
    }

    /// Another kind of row is made one of a table or view by position, which a change of columns upsets.
    pub(super) fn note_positions(&mut self, of: &Type) {
        let relation = self.meaning.as_ref().and(self.catalog.object(ObjectId(of.oid())));
        if let Some(columns) = relation.map(Object::columns).filter(|all| !all.is_empty()) {
            self.note(-1, Referent::Width(columns.len()));
            self.note(-1, Referent::Width(columns.iter().filter(|it| !it.dropped).count()));
        }
    }

    pub(super) fn note_fields(&mut self, of: &Type) {
        of.fields().unwrap_or_default().iter().for_each(|field| self.note_field(of, &field.0));
    }

    pub(super) fn note_star(&mut self, location: i32, columns: &[Column]) {
        columns.iter().for_each(|column| self.note_implied(column));
        if let Some(meaning) = self.own_meaning() {
            let shown = columns.iter().map(|column| column.shown.clone()).collect::<Option<_>>();
            meaning.stars.extend(shown.map(|shown| Star::Columns(location, shown)));
        }
    }

    /// An entry of a select list, and the columns that it came to.
    pub(super) fn note_outputs(&mut self, target: &ast::ResTarget, columns: &[Column]) {
        let Some(meaning) = self.own_meaning() else { return };
        let is_star = match syntax::optional(&target.val) {
            Some(NodeEnum::ColumnRef(it)) => syntax::ends_with_star(&it.fields),
            Some(NodeEnum::AIndirection(it)) => syntax::ends_with_star(&it.indirection),
            _ => false,
        };
        let names = columns.iter().map(|column| column.name.clone());
        if is_star && columns.iter().all(|column| column.shown.is_none()) {
            meaning.stars.push(Star::Fields(target.location, names.clone().collect()));
        }
        let (location, has_alias) =
            (if is_star { -1 } else { target.location }, !target.name.is_empty());
        meaning.outputs.extend(names.map(|name| Output { location, name, has_alias }));
    }

    pub(super) fn note_literal(&mut self, literal: &Value, cast: &Cast) {
        fn holds_names(of: &Type) -> bool {
            let of = of.element().unwrap_or(of);
            matches!(of, Type::Enum(_))
                || of.is_object_name()
                || of.fields().unwrap_or_default().iter().any(|field| holds_names(&field.1))
        }
        if self.own_meaning().is_none() || !holds_names(&cast.to) {
            return;
        }
        let context = Context { names: Some(self.object_names()), ..Context::default() };
        if let (Ok(text), Ok(value)) = (literal.as_str(), cast.apply(literal.clone(), &context)) {
            let literal = (text.into(), cast.to.clone(), value);
            self.own_meaning().into_iter().for_each(|it| it.literals.push(literal.clone()));
        }
    }
}
