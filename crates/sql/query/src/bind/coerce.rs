//! Type names, and the casts that the binder inserts.

use std::rc::Rc;

use pg_query::protobuf as ast;
use tidepool_catalog::{Catalog, ObjectId};
use tidepool_catalog::{FoundType, Object, SearchPath, Viewer};
use tidepool_types::{
    Cast, CastContext, Context, Result, SqlError, Type, Value, bail, common_type, sql_error,
};

use super::{Binder, Typed, syntax};
use crate::Environment;
use crate::expr::{Expr, Operation};

pub fn row_type_of(catalog: &Catalog, relation: ObjectId) -> Option<Type> {
    catalog.row_type_of(relation)
}

/// A type, and the domain if its name is a domain's.
pub type Declared = (Type, Option<ObjectId>);

/// For a place that has no way to check a domain's values.
pub fn resolve_type(environment: &Environment, name: &ast::TypeName) -> Result<Type> {
    resolve_declared_type(environment, name).and_then(without_domain)
}

pub fn without_domain((of, domain): Declared) -> Result<Type> {
    domain.map_or(Ok(of), |_| Err(SqlError::unsupported("a domain in this place")))
}

pub fn resolve_declared_type(environment: &Environment, name: &ast::TypeName) -> Result<Declared> {
    declared_type(&environment.viewer.catalog, &environment.viewer.path, name)
}

fn declared_type(catalog: &Catalog, path: &SearchPath, name: &ast::TypeName) -> Result<Declared> {
    tidepool_types::check_interrupt()?;
    let resolved = if name.pct_type {
        type_of_column(catalog, path, &syntax::strings(&name.names))
    } else {
        named_type(catalog, path, name)
    };
    match resolved.map_err(|error| error.at(name.location))? {
        declared if name.array_bounds.is_empty() => Ok(declared),
        (element, None) => Ok((element.array(), None)),
        _ => Err(SqlError::unsupported("an array of a domain")),
    }
}

fn named_type(catalog: &Catalog, path: &SearchPath, name: &ast::TypeName) -> Result<Declared> {
    let (schema, base) = catalog.split_name(&syntax::strings(&name.names))?;
    let Some(FoundType { data_type: found, domain, .. }) = catalog.find_type(path, schema, base)?
    else {
        if let Some(schema) = schema.filter(|it| catalog.schema_named(it).is_none()) {
            bail!(INVALID_SCHEMA_NAME, "schema \"{schema}\" does not exist");
        }
        // Stored definitions keep track of a type by its own name.
        if let Some(array) = catalog.find_array_type(path, schema, base) {
            let error = SqlError::unsupported(format_args!("the name \"{base}\" for a type"));
            return Err(error.with_hint(format!("Write {array}.")));
        }
        if base == "any" || schema == Some("information_schema") {
            return Err(SqlError::unsupported(format_args!("type {base}")));
        }
        let name = syntax::strings(&name.names).join(".");
        bail!(UNDEFINED_OBJECT, "type \"{name}\" does not exist");
    };
    let modifier = |node: &ast::Node| {
        syntax::integer_of(syntax::inner(node)?).ok_or_else(|| {
            sql_error!(SYNTAX_ERROR, "type modifiers must be simple constants or identifiers")
        })
    };
    if domain.is_some() && !name.typmods.is_empty() {
        bail!(SYNTAX_ERROR, "type modifier is not allowed for type \"{base}\"");
    }
    Ok((
        found.with_modifiers(&name.typmods.iter().map(modifier).collect::<Result<Vec<_>>>()?)?,
        domain,
    ))
}

/// `table.column%TYPE`.
fn type_of_column(catalog: &Catalog, path: &SearchPath, names: &[&str]) -> Result<Declared> {
    let [schema @ .., table, column] = names else {
        bail!(SYNTAX_ERROR, "improper %TYPE reference (too few dotted names)");
    };
    let relation = catalog.resolve_relation(path, schema.last().copied(), table)?;
    let row = row_type_of(catalog, relation.id()).unwrap_or(Type::RECORD);
    match row.fields().unwrap_or_default().iter().find(|field| field.0 == *column) {
        Some(field) => {
            let mut columns = catalog.columns_of_row(relation.id()).iter();
            let declared = columns.find(|it| !it.dropped && it.name == *column);
            Ok((field.1.clone(), declared.and_then(|it| it.domain)))
        }
        None => {
            bail!(UNDEFINED_COLUMN, "column \"{column}\" of relation \"{table}\" does not exist")
        }
    }
}

impl Binder<'_> {
    pub(super) fn type_named(&mut self, name: &ast::TypeName) -> Result<Declared> {
        let (found, domain) = declared_type(self.catalog, self.path(), name)?;
        let own = ObjectId(found.element().unwrap_or(&found).oid());
        let defined = self.catalog.definition_of(&found).unwrap_or(own);
        self.catalog.require_fresh(domain.unwrap_or(defined))?;
        if defined >= ObjectId::FIRST_UNRESERVED {
            self.depend_on(defined);
        }
        Ok((found, domain))
    }

    /// `None` if there is no such cast in this context.
    pub(super) fn try_cast(
        &mut self,
        value: Typed,
        to: &Type,
        context: CastContext,
    ) -> Result<Option<Typed>> {
        let Typed { mut expr, data_type: mut from, .. } = value;
        if from == *to || (*to == Type::RECORD && matches!(from, Type::Record(_))) {
            return Ok(Some(expr.typed(from)));
        }
        let was_such_a_row = from.same_as(to);
        if !was_such_a_row && matches!(from, Type::Record(_)) {
            self.note_positions(to);
        }
        if let (Type::Unknown, Expr::Parameter(index)) = (&from, &expr) {
            from = self.infer_parameter(*index, to)?;
        }
        if let (Expr::Apply(Operation::Row(_), values), Some(sources), Type::Record(Some(target))) =
            (&mut expr, from.fields(), to)
            && sources.len() == target.fields.len()
        {
            let (mut cast, mut domains) = (Vec::new(), self.domains_of_row(to).into_iter());
            for ((value, source), field) in values.drain(..).zip(sources).zip(&target.fields) {
                self.infer_domain(&value, domains.next().flatten());
                cast.push(self.cast(value.typed(source.1.clone()), &field.1, context)?.expr);
            }
            return self
                .admitted_row(Operation::Row(target.clone()).of(cast).typed(to.clone()))
                .map(Some);
        }
        let source = if self.is_row_of_partition(&from, to) { &Type::RECORD } else { &from };
        let Some(cast) = Cast::find(source, to, context) else {
            let parent = self.catalog.table(ObjectId(from.oid())).and_then(|it| it.inherits);
            return match parent == Some(ObjectId(to.oid())) {
                true => {
                    Err(SqlError::unsupported("a cast of a row to the table that it inherits from"))
                }
                false => Ok(None),
            };
        };
        if to.element().unwrap_or(to).is_string() {
            from.refuse_tid()?;
        }
        let expr = match expr {
            Expr::Constant(Value::Null) => expr,
            _ if cast.is_identity() => expr,
            Expr::Constant(literal) if from == Type::Unknown => self.read_literal(literal, cast)?,
            _ => Operation::Cast(Box::new(cast)).of([expr]),
        };
        if context == CastContext::Explicit {
            self.note_written_cast(&expr, &from, to);
        }
        match was_such_a_row {
            true => Ok(Some(expr.typed(to.clone()))),
            false => self.admitted_row(expr.typed(to.clone())).map(Some),
        }
    }

    pub(super) fn is_row_of_partition(&self, row: &Type, of_parent: &Type) -> bool {
        let (Type::Record(Some(row)), Type::Record(Some(parent))) = (row, of_parent) else {
            return false;
        };
        self.catalog.ancestors_of(ObjectId(row.oid)).any(|it| it.id.0 == parent.oid)
    }

    /// A malformed literal is an error even if no row ever reaches it. One whose meaning depends
    /// on the connection, as a timestamp's does on the time zone, is read by the environment's
    /// [`crate::Reading`], or else when it runs.
    fn read_literal(&mut self, literal: Value, cast: Cast) -> Result<Expr> {
        self.note_literal(&literal, &cast);
        let (mut known, element) = (None, cast.to.element().unwrap_or(&cast.to));
        if *element != Type::RegConfig && element.is_object_name() {
            // Tools name built-ins that we lack, in conditions that no row reaches.
            known = match self.objects_named(&literal, &cast) {
                Err(error) if *element == Type::RegClass => return Err(error),
                named => named.ok(),
            };
        } else {
            match cast.apply(literal.clone(), &Context::default()) {
                Ok(value) if cast.reads_alike_everywhere(&literal) => {
                    return Ok(Expr::Constant(value));
                }
                // Only one rare style reads an interval otherwise, and it has plans of its own.
                Ok(value @ Value::Interval(_))
                    if !self.environment.viewer.has_standard_intervals =>
                {
                    known = Some(value)
                }
                Err(error) if !cast.reads_somewhere(&literal) => return Err(error),
                _ if let Some(reading) = &self.environment.reading
                    && !cast.to.names_objects() =>
                {
                    known = reading.read(&literal, &cast)?
                }
                _ => {}
            }
        }
        if self.barrier.is_none() {
            self.needs.resolution.unsettled.push((literal.clone(), cast.to.clone()));
        }
        Ok(known.map_or_else(
            || Operation::Cast(Box::new(cast)).of([Expr::Constant(literal)]),
            Expr::Constant,
        ))
    }

    /// The names in a literal of `regclass` or its kin are resolved like the statement's own.
    fn objects_named(&mut self, literal: &Value, cast: &Cast) -> Result<Value> {
        let context = Context { names: Some(self.object_names()), ..Context::default() };
        let value = cast.apply(literal.clone(), &context)?;
        let objects = match &value {
            Value::Array(array) => &array.elements[..],
            only => std::slice::from_ref(only),
        };
        for oid in objects.iter().filter_map(|it| Some(it.as_int().ok()? as u32)) {
            let id = ObjectId(tidepool_types::RecordType::relation_of_array(oid).unwrap_or(oid));
            let is_it = |object: &&Object| {
                object.data_type().is_some_and(|of| of.array_oid() == id.0)
                    && id >= ObjectId::FIRST_UNRESERVED
            };
            match self.catalog.object(id) {
                _ if self.catalog.relation(id).is_some() => self.depend_on(id),
                Some(object) if object.is_shared() => {}
                found => found
                    .or_else(|| self.catalog.objects().find(is_it))
                    .into_iter()
                    .for_each(|it| self.depend_on(it.id())),
            }
        }
        Ok(value)
    }

    pub(super) fn object_names(&self) -> Rc<Viewer> {
        Rc::new(Viewer { path: self.path().clone(), ..self.environment.viewer.clone() })
    }

    fn infer_parameter(&mut self, index: usize, to: &Type) -> Result<Type> {
        let Some(known) = self.parameters.get_mut(index) else { return Ok(Type::Unknown) };
        if *known == Type::Unknown {
            // A domain's fields decide how an interval is read.
            *known = match self.inferred_bases.get(&index) {
                Some(base @ Type::Interval(_)) if base.same_as(to) => base.clone(),
                _ => to.without_typmod(),
            };
            self.inferred.push(index);
        } else if !known.same_as(to) {
            let number = index + 1;
            let error = sql_error!(
                AMBIGUOUS_PARAMETER,
                "inconsistent types deduced for parameter ${number}"
            );
            return Err(error.with_detail(format!("{known} versus {to}")));
        }
        Ok(known.clone())
    }

    pub fn cast(&mut self, value: Typed, to: &Type, context: CastContext) -> Result<Typed> {
        let from = value.data_type.clone();
        let cast = self.try_cast(value, to, context)?;
        cast.ok_or_else(|| sql_error!(CANNOT_COERCE, "cannot cast type {from} to {to}"))
    }

    /// To the type that overload resolution or [`common_type`] has chosen.
    pub(super) fn coerce(&mut self, value: Typed, to: &Type) -> Result<Expr> {
        Ok(self.cast(value, to, CastContext::Implicit)?.expr)
    }

    pub(super) fn coerce_all(&mut self, values: Vec<Typed>, to: &[Type]) -> Result<Vec<Expr>> {
        values.into_iter().zip(to).map(|(value, to)| self.coerce(value, to)).collect()
    }

    /// Makes text of what is still of unknown type.
    pub fn settle_type(&mut self, value: Typed) -> Result<Typed> {
        match (&value.data_type, &value.expr) {
            (Type::Unknown, _) => Ok(Typed {
                collation: value.collation,
                ..self.cast(value, &Type::Text, CastContext::Implicit)?
            }),
            _ => Ok(value),
        }
    }

    /// Casts all of `values` to their common type.
    pub(super) fn unify(
        &mut self,
        construct: &str,
        values: Vec<Typed>,
    ) -> Result<(Vec<Expr>, Type)> {
        let common = common_type(construct, values.iter().map(|value| &value.data_type))?;
        let cast = values.into_iter().map(|value| self.coerce(value, &common));
        Ok((cast.collect::<Result<_>>()?, common))
    }

    /// For the argument of a construct that takes just one type, such as WHERE or LIMIT.
    pub(super) fn expect(&mut self, value: Typed, to: &Type, construct: &str) -> Result<Expr> {
        let from = value.data_type.clone();
        match self.try_cast(value, to, CastContext::Assignment)? {
            Some(cast) => Ok(cast.expr),
            None => {
                bail!(
                    DATATYPE_MISMATCH,
                    "argument of {construct} must be type {to}, not type {from}"
                )
            }
        }
    }

    pub(super) fn assign(&mut self, value: Typed, column: &str, to: &Type) -> Result<Expr> {
        let from = value.data_type.clone();
        match self.try_cast(value, to, CastContext::Assignment)? {
            Some(cast) => Ok(cast.expr),
            None => Err(sql_error!(
                DATATYPE_MISMATCH,
                "column \"{column}\" is of type {to} but expression is of type {from}"
            )
            .with_hint("You will need to rewrite or cast the expression.")),
        }
    }

    /// For what is sorted, or else grouped.
    pub(super) fn comparable(&mut self, value: Typed, sorted: bool) -> Result<Typed> {
        let value = self.settle_type(value)?;
        require_comparable(&value.data_type, sorted)?;
        self.check_collation_of_key(&value)?;
        Ok(value)
    }
}

pub fn require_comparable(of: &Type, sorted: bool) -> Result<(), SqlError> {
    if !of.is_comparable() {
        let kind = if sorted { "ordering" } else { "equality" };
        bail!(UNDEFINED_FUNCTION, "could not identify an {kind} operator for type {of}");
    }
    Ok(())
}
