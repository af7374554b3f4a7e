//! Built-ins that the binder assembles from others, since they need more than types to resolve.

use pg_query::NodeEnum;
use pg_query::protobuf as ast;
use tidepool_types::{
    CastContext, Context, Function, Result, Signature, SqlError, Text, Type, Value, bail, choose,
    sql_error,
};

use super::scope::{self, Column};
use super::syntax::{self, each, inner};
use super::{Binder, Clause, Query, Typed};
use crate::expr::{Expr, Operation};
use crate::node::{Kind, SetCall};
use crate::statistic::Statistic;

impl Binder<'_> {
    /// `name(fraction) WITHIN GROUP (ORDER BY value)` is a function of the ordered `array_agg`.
    pub(super) fn ordered_set_aggregate(
        &mut self,
        name: &str,
        call: &ast::FuncCall,
    ) -> Result<Typed> {
        let unsupported =
            || SqlError::unsupported(format_args!("this ordered-set aggregate {name}"));
        let (statistic, direct) = match name {
            "mode" => (Statistic::Mode, 0),
            "percentile_disc" => (Statistic::DiscretePercentile, 1),
            "percentile_cont" => (Statistic::ContinuousPercentile, 1),
            _ => return Err(unsupported()),
        };
        let order: Vec<_> = each!(call.agg_order, SortBy).collect();
        let ([item], true, None) = (&order[..], call.args.len() == direct, &call.over) else {
            return Err(unsupported());
        };
        let fraction = self.expressions(&call.args)?.pop();
        let before = self.gathered();
        let value = self.expression(syntax::required(&item.node)?)?;
        let mut value = self.settle_type(value)?;
        if statistic == Statistic::ContinuousPercentile
            && !matches!(value.data_type, Type::Interval(_))
        {
            value = self
                .try_cast(value, &Type::Float8, CastContext::Implicit)?
                .ok_or_else(unsupported)?;
        }
        let element = value.data_type.without_typmod();
        if element.element().is_some() {
            return Err(unsupported());
        }
        let gather = Function::resolve("array_agg", std::slice::from_ref(&element))?;
        let sorted = self.aggregate(call, gather, vec![value.expr], before)?.expr;
        let Some(fraction) = fraction else {
            return Ok(Operation::Statistic(statistic).of([sorted]).typed(element));
        };
        let (wanted, result) = match fraction.data_type {
            Type::Array(_) => (Type::Float8.array(), element.array()),
            _ => (Type::Float8, element),
        };
        let fraction =
            self.try_cast(fraction, &wanted, CastContext::Implicit)?.ok_or_else(unsupported)?;
        Ok(Operation::Statistic(statistic).of([sorted, fraction.expr]).typed(result))
    }

    /// `json[b]_to_record[set]` and `json[b]_populate_record[set]`, alone in an item of FROM. Their
    /// columns come from the query.
    pub(super) fn records_from_json(
        &mut self,
        range: &ast::RangeFunction,
    ) -> Result<Option<(Text, Query)>> {
        let ([only], false) = (&range.functions[..], range.ordinality) else { return Ok(None) };
        let Some(NodeEnum::FuncCall(call)) = syntax::list_items(inner(only)?)?[0].node.as_ref()
        else {
            return Ok(None);
        };
        let Some(name) = syntax::built_in_name(call) else { return Ok(None) };
        let (kind, of, form) = match name.split_once('_') {
            Some(("json", form)) => ("json", Type::Json, form),
            Some(("jsonb", form)) => ("jsonb", Type::Jsonb, form),
            _ => return Ok(None),
        };
        let has_base = match (form.trim_end_matches("set"), call.args.len()) {
            ("to_record", 1) if !range.coldeflist.is_empty() => false,
            ("populate_record", 2) if range.coldeflist.is_empty() => true,
            _ => return Ok(None),
        };
        let clause = Clause::Plain("functions in FROM");
        let mut arguments = self.in_clause(clause, |binder| binder.expressions(&call.args))?;
        let document = arguments.pop().ok_or_else(syntax::malformed)?;
        let Some(document) = self.try_cast(document, &of, CastContext::Implicit)? else {
            return Ok(None);
        };
        let domains = arguments.last().map(|base| self.domains_of_row(&base.data_type));
        let mut domains = domains.into_iter().flatten();
        let defaults = match arguments.pop().filter(|_| has_base) {
            Some(base) if base.data_type.fields().is_none() || !base.expr.is_plain() => {
                return Ok(None);
            }
            Some(base) => {
                let (of, mut fields) = (base.data_type.clone(), scope::fields(self.catalog, base)?);
                if self.meaning.is_some() {
                    fields
                        .iter_mut()
                        .for_each(|it| it.origin = self.origin_of_field(&of, &it.name));
                }
                fields
            }
            None => (self.column_definitions(&range.coldeflist)?.into_iter())
                .map(|(name, of)| Column::new(name, Expr::NULL.typed(of)))
                .collect(),
        };

        let returns_set = form.ends_with("set");
        let objects = match returns_set {
            true => self.call_named(&format!("{kind}_array_elements"), vec![document])?,
            false => document,
        };
        let output = self.new_slot("object");
        let object = Expr::Slot(output).typed(of);
        let call = SetCall {
            call: objects.expr,
            returns_set,
            is_in_select_list: false,
            spreads: false,
            declared: None,
            outputs: vec![output],
        };
        let check = self.if_object(name, &object, Expr::TRUE)?;
        let node =
            Kind::Functions { calls: vec![call], ordinality: None }.over([]).filtered(vec![check]);
        let member = |default: Column| {
            let value = self.member(&object, &default)?;
            Ok(Column { value: self.admitted(value, domains.next().flatten())?, ..default })
        };
        Ok(Some((
            name.into(),
            Query { node, columns: defaults.into_iter().map(member).collect::<Result<_>>()? },
        )))
    }

    /// The constructors that each range and multirange type has, under its own name.
    pub(super) fn construct_range(&mut self, of: &Type, values: Vec<Typed>) -> Result<Typed> {
        let (name, range) = (of.name(), of.range_type().ok_or_else(syntax::malformed)?);
        let types: Vec<_> = values.iter().map(|it| it.data_type.clone()).collect();
        let signature = constructor_of(of, &types).ok_or_else(syntax::malformed)?;
        let wanted = choose(&name, [&signature], &types)?.arguments;
        let values = self.coerce_all(values, &wanted)?;
        let (function, empty) = match of {
            Type::Range(_) => ("range.new", "empty"),
            _ => ("multirange.new", "{}"),
        };
        let mut arguments =
            vec![Expr::Constant(Value::parse(empty, of, &Context::default())?).typed(of.clone())];
        // A lone NULL makes a null multirange.
        let absent = if let [only] = &values[..] { only.clone().null_test() } else { Expr::NULL };
        match signature.variadic {
            true => arguments
                .push(Operation::Array.of(values).typed(Type::Range(range.clone()).array())),
            false => {
                arguments.extend(values.into_iter().zip(wanted).map(|(value, of)| value.typed(of)))
            }
        }
        let made = self.call_named(function, arguments)?;
        Ok(if absent == Expr::NULL {
            made
        } else {
            Operation::Case.of([absent, Expr::NULL, made.expr]).typed(of.clone())
        })
    }

    /// The operators of `pg_trgm`, if it has been created and this is one.
    pub(super) fn trigram_operator(
        &mut self,
        symbol: &str,
        operands: &[Typed],
    ) -> Result<Option<Typed>> {
        let is_text = |it: &Typed| {
            it.data_type.is_string() || matches!(it.data_type, Type::Unknown | Type::Citext)
        };
        let is_own = ["%", "<->", "<%", "%>", "<<%", "%>>", "<<->", "<->>", "<<<->", "<->>>"]
            .contains(&symbol);
        // Stored SQL does not give an operator its schema.
        let extension = match &self.stored_uses {
            Some(uses) => {
                self.catalog.extension_named("pg_trgm").filter(|it| uses.contains(&it.id))
            }
            None if self.written.is_some_and(|it| it.has_schema) => {
                self.catalog.extension_named("pg_trgm")
            }
            None => self.catalog.find_extension(self.path(), None, "similarity"),
        };
        let Some(extension) = extension.filter(|_| is_own && operands.iter().all(is_text)) else {
            return Ok(None);
        };
        self.depend_on(extension.id);
        self.note_operator(|| Some("pg_trgm"));
        match symbol {
            "<->" => self.call_named("pg_trgm.similarity_dist", operands.to_vec()).map(Some),
            "%" => {
                let (name, yes) =
                    (text("pg_trgm.similarity_threshold"), Expr::TRUE.typed(Type::Bool));
                let setting = self.call_named("current_setting", vec![name, yes])?;
                let threshold = self.cast(setting, &Type::Float8, CastContext::Explicit)?;
                let similarity = self.call_named("pg_trgm.similarity", operands.to_vec())?;
                self.operator(">=", Some(similarity), threshold).map(Some)
            }
            _ => Err(SqlError::unsupported(format_args!("operator {symbol} of pg_trgm"))),
        }
    }

    /// A built-in whose last argument is written VARIADIC.
    pub(super) fn spread_call(&mut self, name: &str, mut values: Vec<Typed>) -> Result<Typed> {
        let rest = values.pop().ok_or_else(syntax::malformed)?;
        let mut types: Vec<_> = values.iter().map(|it| it.data_type.clone()).collect();
        let rest = match rest.data_type {
            Type::Unknown if name.contains("extract_path") => {
                self.cast(rest, &Type::Text.array(), CastContext::Implicit)?
            }
            Type::Array(_) => rest,
            _ => bail!(DATATYPE_MISMATCH, "VARIADIC argument must be an array"),
        };
        types.extend(rest.data_type.element().cloned());
        let function = Function::resolve(name, &types)?;
        if !function.is_variadic() {
            return Err(SqlError::unsupported(format_args!("a VARIADIC argument of {name}")));
        }
        let first =
            self.coerce_all(values, &function.arguments)?.into_iter().zip(function.arguments);
        let all =
            [text(name)].into_iter().chain(first.map(|(value, of)| value.typed(of))).chain([rest]);
        Ok(self.call_named("variadic.call", all.collect())?.expr.typed(function.result))
    }

    /// `json[b]_populate_record` in an expression. Each field reads both arguments again.
    pub(super) fn populated_record(
        &mut self,
        name: &str,
        base: Typed,
        document: Typed,
    ) -> Result<Typed> {
        let unsupported = || SqlError::unsupported(format_args!("this call of {name}"));
        let of = if name.starts_with("jsonb") { Type::Jsonb } else { Type::Json };
        let document =
            self.try_cast(document, &of, CastContext::Implicit)?.ok_or_else(unsupported)?;
        let Type::Record(Some(shape)) = base.data_type.clone() else { return Err(unsupported()) };
        if base.expr.is_volatile() || document.expr.is_volatile() {
            return Err(unsupported());
        }
        let members = scope::fields(self.catalog, base.clone())?
            .into_iter()
            .map(|it| Ok(self.member(&document, &it)?.expr));
        let row = Operation::Row(shape).of(members.collect::<Result<Vec<_>>>()?);
        let row = self.admitted_row(row.typed(base.data_type.clone()))?.expr;
        let row = self.if_object(name, &document, row)?;
        Ok(Operation::Case.of([document.expr.null_test(), base.expr, row]).typed(base.data_type))
    }

    /// `then`, or an error if the document is neither an object nor NULL.
    fn if_object(&mut self, function: &str, document: &Typed, then: Expr) -> Result<Expr> {
        let kind =
            self.call_named(&format!("{}_typeof", document.data_type), vec![document.clone()])?;
        let is_wrong = self.test("<>", kind, text("object"))?;
        let error =
            sql_error!(INVALID_PARAMETER_VALUE, "cannot call {function} on anything but objects");
        Ok(Operation::Case.of([is_wrong, Operation::Fail(error).of([]), then]))
    }

    /// The member of an object that is named like a column, or else the column's own value.
    fn member(&mut self, object: &Typed, default: &Column) -> Result<Typed> {
        let of = &default.value.data_type;
        let whole = self.operator("->", Some(object.clone()), text(&default.name))?;
        let as_text = self.operator("->>", Some(object.clone()), text(&default.name))?.expr;
        let value = match of {
            Type::Array(element)
                if object.data_type == Type::Jsonb
                    && !matches!(**element, Type::Json | Type::Jsonb | Type::Record(_)) =>
            {
                let literal = self.call_named("jsonb.array_literal", vec![whole.clone()])?.expr;
                self.cast(literal.typed(Type::Unknown), of, CastContext::Assignment)?
            }
            Type::Array(_) | Type::Record(_) => {
                let error =
                    SqlError::unsupported(format_args!("reading a JSON member as type {of}"));
                Operation::Fail(error).of([]).typed(of.clone())
            }
            Type::Json | Type::Jsonb => self.cast(whole.clone(), of, CastContext::Assignment)?,
            _ => self.cast(as_text.clone().typed(Type::Unknown), of, CastContext::Assignment)?,
        };
        let (absent, null) = (whole.expr.null_test(), as_text.null_test());
        let arms = [absent, default.value.expr.clone(), null, Expr::NULL, value.expr];
        Ok(Operation::Case.of(arms).typed(of.clone()))
    }
}

/// The constructor of a range or multirange type that a call with these arguments may mean.
pub(super) fn constructor_of(of: &Type, arguments: &[Type]) -> Option<Signature> {
    let (subtype, range) = (of.range_type()?.subtype(), Type::Range(of.range_type()?.clone()));
    Some(match of {
        Type::Range(_) => Signature {
            defaults: 1,
            ..Signature::new([subtype.clone(), subtype, Type::Text], range)
        },
        _ if arguments == [range.clone().array()] => Signature::new(arguments.to_vec(), of.clone()),
        _ => Signature { defaults: 1, variadic: true, ..Signature::new([range], of.clone()) },
    })
}

fn text(text: &str) -> Typed {
    Expr::Constant(text.into()).typed(Type::Text)
}
