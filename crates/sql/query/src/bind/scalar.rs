//! Expressions, other than operators, calls and subqueries.

use pg_query::NodeEnum;
use pg_query::protobuf::{self as ast, a_const::Val};
use tidepool_types::{CastContext, Context, Result, SqlError, Type, Value, bail, sql_error};

use super::coerce::require_comparable;
use super::scope::{self, Column};
use super::syntax::{self, each, inner, optional, required};
use super::{Binder, Clause, Typed};
use crate::expr::{Expr, Operation};

/// The protocol counts parameters in 16 bits.
const MAX_PARAMETERS: usize = 65_535;
/// Of rows within rows. Each of a chain of CTEs can double their fields.
const MAX_ROW_NESTING: usize = 200;
const MAX_NESTED_FIELDS: usize = 100_000;
/// Some constructs copy their operands, so that nesting them would double an expression's size at each level. It may
/// be larger than its text accounts for by only this much.
const MAX_COPIED_SIZE: usize = 200_000;
const MAX_SIZE_PER_PART: usize = 16;

pub(super) fn require_small(of: &Type) -> Result<()> {
    if of.fits(MAX_ROW_NESTING, MAX_NESTED_FIELDS) { Ok(()) } else { Err(crate::parse::too_deep()) }
}

/// PostgreSQL puts such a cast beneath the COLLATE, which so overrides a domain's.
fn is_of_collate(mut cast: &ast::TypeCast) -> bool {
    while let Some(NodeEnum::TypeCast(inner)) = optional(&cast.arg) {
        cast = inner;
    }
    matches!(optional(&cast.arg), Some(NodeEnum::CollateClause(_)))
}

impl Binder<'_> {
    pub(super) fn expression(&mut self, node: &NodeEnum) -> Result<Typed> {
        let (outer, earlier_parts) = (self.written.take(), self.parts.get());
        let bound =
            self.nested(|binder| binder.deriving_collation(node, |binder| binder.dispatch(node)))?;
        self.written = outer;
        self.note_domain(node, &bound.data_type);
        let most_size = MAX_COPIED_SIZE + MAX_SIZE_PER_PART * (self.parts.get() - earlier_parts);
        require_small(&bound.data_type)?;
        if bound.expr.size() > most_size {
            return Err(crate::parse::too_deep());
        }
        Ok(match node {
            NodeEnum::ColumnRef(_) | NodeEnum::TypeCast(_) => bound,
            _ => self.marked_as_written(bound),
        })
    }

    pub(super) fn expressions(&mut self, nodes: &[ast::Node]) -> Result<Vec<Typed>> {
        nodes.iter().map(|node| self.expression(inner(node)?)).collect()
    }

    pub(super) fn condition(&mut self, node: &NodeEnum, construct: &str) -> Result<Expr> {
        let value = self.expression(node)?;
        self.expect(value, &Type::Bool, construct).map_err(|it| it.at(syntax::location(node)))
    }

    /// The conjuncts of a WHERE or the like.
    pub(super) fn conditions(
        &mut self,
        node: &Option<Box<ast::Node>>,
        clause: Clause,
    ) -> Result<Vec<Expr>> {
        let Some(node) = optional(node) else { return Ok(Vec::new()) };
        Ok(self.in_clause(clause, |binder| binder.condition(node, clause.name()))?.into_conjuncts())
    }

    fn dispatch(&mut self, node: &NodeEnum) -> Result<Typed> {
        match node {
            NodeEnum::AConst(constant) => literal(constant),
            NodeEnum::ColumnRef(reference) => {
                let column = self.column(reference)?;
                self.last_domain = self.domain_of_column(&column);
                Ok(column.value)
            }
            NodeEnum::ParamRef(parameter) => self.parameter(parameter),
            NodeEnum::AExpr(test) if let Some(was_inserted) = self.insertion_test(test) => {
                Ok(was_inserted)
            }
            NodeEnum::AExpr(operator) => {
                self.operator_expression(operator).map_err(|error| error.at(operator.location))
            }
            NodeEnum::FuncCall(call) => {
                let result = self.call(call).map_err(|error| error.at(call.location))?;
                self.finish_extreme(call, result)
            }
            NodeEnum::SubLink(link) => self.sublink(link).map_err(|error| error.at(link.location)),
            NodeEnum::TypeCast(cast) => self.type_cast(cast),
            NodeEnum::BoolExpr(logic) => self.logic(logic),
            NodeEnum::NullTest(test) => self.null_test(test),
            NodeEnum::BooleanTest(test) => self.boolean_test(test),
            NodeEnum::JsonIsPredicate(test) => self.json_test(test),
            NodeEnum::MergeSupportFunc(_) => self.merge_action(),
            NodeEnum::CaseExpr(case) => self.case(case),
            NodeEnum::CoalesceExpr(coalesce) => self.without_sets("COALESCE", |binder| {
                let values = binder.expressions(&coalesce.args)?;
                let (values, common) = binder.unify("COALESCE", values)?;
                Ok(Operation::Coalesce.of(values).typed(common))
            }),
            NodeEnum::MinMaxExpr(extreme) => self.extreme(extreme),
            NodeEnum::AArrayExpr(array) => self.array(array, None),
            NodeEnum::RowExpr(row) => self.row(row),
            NodeEnum::AIndirection(path) => self.indirection(path, &path.indirection),
            NodeEnum::SqlvalueFunction(function) => self.keyword_function(function),
            NodeEnum::GroupingFunc(grouping) => self.grouping(grouping),
            NodeEnum::CollateClause(collate) => self.collate(collate),
            NodeEnum::SetToDefault(default) => {
                let error = sql_error!(SYNTAX_ERROR, "DEFAULT is not allowed in this context");
                Err(error.at(default.location))
            }
            other => Err(syntax::unsupported(other)),
        }
    }

    fn parameter(&mut self, parameter: &ast::ParamRef) -> Result<Typed> {
        let number = parameter.number;
        if let Some((argument, domain)) = self.inlined().and_then(|it| it.numbered(number)) {
            self.last_domain = domain;
            return Ok(argument);
        }
        let named = self.variables.and_then(|known| known.resolve(&[&format!("${number}")]));
        if let Some((index, data_type)) = named {
            self.last_domain = self.variables.and_then(|known| known.domain(index));
            return Ok(self.with_present_columns(self.variable(index, data_type)));
        }
        let is_fixed = self.variables.is_some() || self.has_fixed_parameters;
        let limit = if is_fixed { self.parameters.len() } else { MAX_PARAMETERS };
        let in_definition = self.levels.iter().any(|it| matches!(it.clause, Clause::Definition(_)));
        let index = (number as usize).wrapping_sub(1);
        if index >= limit || in_definition || self.barrier.is_some() {
            let error = sql_error!(UNDEFINED_PARAMETER, "there is no parameter ${number}");
            return Err(error.at(parameter.location));
        }
        if index >= self.parameters.len() {
            self.parameters.resize(index + 1, Type::Unknown);
        }
        self.needs.reuses_inferred_type |= self.inferred.contains(&index);
        // With the modifier in its type, it is rounded as it is read, once for all its uses.
        if let Some(base) = self.inferred_bases.remove(&index) {
            self.parameters[index] = base;
        }
        self.note(-1, super::meaning::Referent::Parameter(index, 1));
        self.last_domain = self.variables.and_then(|known| known.domain(index));
        Ok(self.with_present_columns(self.variable(index, self.parameters[index].clone())))
    }

    fn type_cast(&mut self, cast: &ast::TypeCast) -> Result<Typed> {
        let (to, domain) =
            self.type_named(cast.type_name.as_ref().ok_or_else(syntax::malformed)?)?;
        let (value, location) = match (required(&cast.arg)?, &to) {
            // Rails looks a function up in `pg_proc` like this.
            (NodeEnum::AArrayExpr(array), Type::OidVector) => {
                if array.elements.is_empty() {
                    bail!(DATATYPE_MISMATCH, "array is not a valid oidvector");
                }
                let Typed { expr, data_type: from, .. } = self.array(array, Some(&Type::Oid))?;
                let cast = tidepool_types::Cast {
                    from,
                    to: Type::OidVector,
                    context: CastContext::Explicit,
                    is_compared: false,
                };
                return Ok(Operation::Cast(Box::new(cast)).of([expr]).typed(to));
            }
            (NodeEnum::AArrayExpr(array), Type::Array(element)) => {
                (self.array(array, Some(element))?, cast.location)
            }
            (NodeEnum::AConst(constant), _) => (literal(constant)?, constant.location),
            (other, _) => (self.expression(other)?, cast.location),
        };
        if to.stands_for(&value.data_type) {
            return Ok(value);
        }
        if to.is_polymorphic() && value.data_type == Type::Unknown {
            return Err(SqlError::unsupported(format_args!("a cast of a literal to {to}")));
        }
        self.infer_domain(&value.expr, domain);
        let (changes_type, collation) = (value.data_type != to, value.collation);
        let value =
            self.cast(value, &to, CastContext::Explicit).map_err(|error| error.at(location))?;
        let value = self
            .admitted(if changes_type { self.marked_as_written(value) } else { value }, domain)?;
        let keeps_collation =
            is_of_collate(cast) && matches!(collation, super::Derivation::Explicit(_));
        Ok(if keeps_collation { Typed { collation, ..value } } else { value })
    }

    fn logic(&mut self, logic: &ast::BoolExpr) -> Result<Typed> {
        let (operation, name) = match logic.boolop() {
            ast::BoolExprType::AndExpr => (Operation::And, "AND"),
            ast::BoolExprType::OrExpr => (Operation::Or, "OR"),
            _ => (Operation::Not, "NOT"),
        };
        let parts = logic.args.iter().map(|part| self.condition(inner(part)?, name));
        Ok(Expr::Apply(operation, parts.collect::<Result<_>>()?).typed(Type::Bool))
    }

    fn null_test(&mut self, test: &ast::NullTest) -> Result<Typed> {
        let value = self.expression(required(&test.arg)?)?;
        let wanted = test.nulltesttype() == ast::NullTestType::IsNull;
        let test = match value.data_type {
            Type::Record(_) => Operation::FieldsAreNull(wanted).of([value.expr]),
            _ if wanted => value.expr.null_test(),
            _ => value.expr.null_test().negated(),
        };
        Ok(test.typed(Type::Bool))
    }

    fn json_test(&mut self, test: &ast::JsonIsPredicate) -> Result<Typed> {
        let value = self.expression(syntax::required(&test.expr)?)?;
        let text = match &value.data_type {
            Type::Bytea => {
                let encoding = Expr::Constant("UTF8".into()).typed(Type::Name);
                self.call_named("convert_from", vec![value, encoding])?
            }
            of if of.is_string() || matches!(of, Type::Unknown | Type::Json | Type::Jsonb) => {
                self.cast(value, &Type::Text, CastContext::Explicit)?
            }
            other => bail!(DATATYPE_MISMATCH, "cannot use type {other} in IS JSON predicate"),
        };
        let kind = match test.item_type() {
            ast::JsonValueType::JsTypeObject => "object",
            ast::JsonValueType::JsTypeArray => "array",
            ast::JsonValueType::JsTypeScalar => "scalar",
            _ => "value",
        };
        let kind = Expr::Constant(kind.into()).typed(Type::Text);
        let is_unique = Expr::Constant(test.unique_keys.into()).typed(Type::Bool);
        self.call_named("is-json", vec![text, kind, is_unique])
    }

    fn boolean_test(&mut self, test: &ast::BooleanTest) -> Result<Typed> {
        use ast::BoolTestType::*;
        let (operation, negated, name) = match test.booltesttype() {
            IsTrue => (Operation::Is(true), false, "IS TRUE"),
            IsNotTrue => (Operation::Is(true), true, "IS NOT TRUE"),
            IsFalse => (Operation::Is(false), false, "IS FALSE"),
            IsNotFalse => (Operation::Is(false), true, "IS NOT FALSE"),
            IsUnknown => (Operation::IsNull, false, "IS UNKNOWN"),
            IsNotUnknown | Undefined => (Operation::IsNull, true, "IS NOT UNKNOWN"),
        };
        let test = operation.of([self.condition(required(&test.arg)?, name)?]);
        if let Expr::Apply(Operation::IsNull, _) = test {
            self.note_disguised(&test);
        }
        Ok(if negated { test.negated() } else { test }.typed(Type::Bool))
    }

    fn case(&mut self, case: &ast::CaseExpr) -> Result<Typed> {
        self.without_sets("CASE", |binder| match optional(&case.arg) {
            None => binder.case_arms(case, None),
            Some(operand) => {
                let operand = binder.expression(operand)?;
                let operand = binder.settle_type(operand)?;
                binder.sharing(operand, |binder, operand| binder.case_arms(case, Some(operand)))
            }
        })
    }

    fn case_arms(&mut self, case: &ast::CaseExpr, operand: Option<Typed>) -> Result<Typed> {
        let (mut conditions, mut results) = (Vec::new(), Vec::new());
        for arm in each!(case.args, CaseWhen) {
            let mut test = self.expression(required(&arm.expr)?)?;
            if let Some(operand) = &operand {
                self.written =
                    Some(super::operator::Written { location: case.location, has_schema: false });
                test = self.operator("=", Some(operand.clone()), test)?;
            }
            conditions.push(self.expect(test, &Type::Bool, "CASE/WHEN")?);
            results.push(self.expression(required(&arm.result)?)?);
        }
        // The ELSE has the first say in the common type.
        let otherwise = match optional(&case.defresult) {
            Some(otherwise) => self.expression(otherwise)?,
            None => Expr::NULL.typed(Type::Unknown),
        };
        results.insert(0, otherwise);
        let (mut results, common) = self.unify("CASE", results)?;
        let otherwise = results.remove(0);
        let arms = conditions.into_iter().zip(results).flat_map(<[Expr; 2]>::from);
        Ok(Expr::Apply(Operation::Case, arms.chain([otherwise]).collect()).typed(common))
    }

    /// Lets `body` use a value several times, although it is computed once. Small ones are just
    /// repeated, so that the planner still sees the column in `column BETWEEN a AND b`.
    pub(super) fn sharing(
        &mut self,
        value: Typed,
        body: impl FnOnce(&mut Self, Typed) -> Result<Typed>,
    ) -> Result<Typed> {
        if value.expr.is_cheap_to_repeat() {
            return body(self, value);
        }
        let body = body(
            self,
            Typed { expr: Expr::Operand, data_type: value.data_type, collation: value.collation },
        )?;
        Ok(Operation::Let.of([value.expr, body.expr]).typed(body.data_type))
    }

    fn without_sets(
        &mut self,
        construct: &str,
        bind: impl FnOnce(&mut Self) -> Result<Typed>,
    ) -> Result<Typed> {
        let before = self.level().set_calls.len();
        let bound = bind(self)?;
        if self.level().set_calls.len() > before {
            bail!(FEATURE_NOT_SUPPORTED, "set-returning functions are not allowed in {construct}");
        }
        Ok(bound)
    }

    fn extreme(&mut self, extreme: &ast::MinMaxExpr) -> Result<Typed> {
        let (operation, name) = match extreme.op() {
            ast::MinMaxOp::IsLeast => (Operation::Least, "LEAST"),
            _ => (Operation::Greatest, "GREATEST"),
        };
        let mut values = self.expressions(&extreme.args)?;
        let of = tidepool_types::common_type(name, values.iter().map(|value| &value.data_type))?;
        let are_keys = self.use_reversible_keys(&mut values)?;
        let (values, common) = self.unify(name, values)?;
        require_comparable(&common, true)?;
        let result = operation.of(values).typed(common);
        if !are_keys {
            return Ok(result);
        }
        let text = self.text_of_key(result)?;
        self.cast(text, &of, CastContext::Explicit)
    }

    /// With a cast around it, the elements are cast one by one.
    fn array(&mut self, array: &ast::AArrayExpr, element: Option<&Type>) -> Result<Typed> {
        let item = |node| match inner(node)? {
            NodeEnum::AArrayExpr(row) if element.is_some() => {
                self.nested(|it| it.array(row, element))
            }
            other => self.expression(other),
        };
        let values = array.elements.iter().map(item).collect::<Result<Vec<_>>>()?;
        let has_rows = values.iter().any(|value| matches!(value.data_type, Type::Array(_)));
        let row = element.filter(|_| has_rows).map(|element| element.clone().array());
        let element = row.as_ref().or(element);
        let (values, element) = match element {
            Some(element) => {
                let cast = |value| Ok(self.cast(value, element, CastContext::Explicit)?.expr);
                (values.into_iter().map(cast).collect::<Result<_>>()?, element.clone())
            }
            None if values.is_empty() => {
                return Err(sql_error!(
                    INDETERMINATE_DATATYPE,
                    "cannot determine type of empty array"
                )
                .with_hint("Explicitly cast to the desired type, for example ARRAY[]::integer[].")
                .at(array.location));
            }
            None => self.unify("ARRAY", values)?,
        };
        if let Type::Array(_) = element {
            let rows = values.into_iter().map(|row| row.typed(element.clone())).collect();
            return Ok(self.call_named("array.stack", rows)?.expr.typed(element));
        }
        Ok(Operation::Array.of(values).typed(element.array()))
    }

    fn row(&mut self, row: &ast::RowExpr) -> Result<Typed> {
        let mut fields = self.row_columns(&row.args)?;
        for (field, number) in fields.iter_mut().zip(1..) {
            field.name = format!("f{number}").into();
        }
        let of = scope::record_of(self.catalog, &fields);
        let values = fields.into_iter().map(|field| field.value.expr).collect();
        Ok(Expr::Apply(Operation::Row(of.clone()), values).typed(Type::Record(Some(of))))
    }

    pub(super) fn row_items(&mut self, items: &[ast::Node]) -> Result<Vec<Typed>> {
        Ok(self.row_columns(items)?.into_iter().map(|column| column.value).collect())
    }

    fn row_columns(&mut self, items: &[ast::Node]) -> Result<Vec<Column>> {
        let mut columns = Vec::new();
        for item in items {
            columns.extend(self.expand(inner(item)?)?);
        }
        Ok(columns)
    }

    /// An item of a list in which `*`, `name.*` and `(row).*` stand for several.
    pub(super) fn expand(&mut self, node: &NodeEnum) -> Result<Vec<Column>> {
        match node {
            NodeEnum::ColumnRef(reference) if syntax::ends_with_star(&reference.fields) => {
                self.star(reference).map_err(|error| error.at(reference.location))
            }
            NodeEnum::ColumnRef(reference) => Ok(vec![self.column(reference)?]),
            NodeEnum::AIndirection(path) if syntax::ends_with_star(&path.indirection) => {
                let steps = &path.indirection[..path.indirection.len() - 1];
                let row = self.indirection(path, steps)?;
                self.note_fields(&row.data_type);
                scope::fields(self.catalog, row)
            }
            other => {
                let column = Column::new(syntax::column_name(other), self.expression(other)?);
                Ok(vec![Column { domain: self.domain_of_node(other), ..column }])
            }
        }
    }

    fn indirection(&mut self, path: &ast::AIndirection, steps: &[ast::Node]) -> Result<Typed> {
        let written = required(&path.arg)?;
        let value = self.expression(written)?;
        if matches!(written, NodeEnum::ColumnRef(_)) {
            self.note_part_of_row(path.indirection.first().and_then(|step| step.node.as_ref()));
        }
        if let [first, rest @ ..] = steps
            && let Some(NodeEnum::String(name)) = &first.node
            && let Some(column) = self.column_of_row(written, &value, &name.sval)
        {
            self.last_domain = self.domain_of_column(&column);
            return self.part_of(column.value, rest);
        }
        self.part_of(self.with_aliases(written, value), steps)
    }

    /// CURRENT_DATE, CURRENT_USER and the like.
    fn keyword_function(&mut self, function: &ast::SqlValueFunction) -> Result<Typed> {
        let keyword = syntax::keyword_of(function.op());
        let of = match keyword {
            "current_date" => Type::Date,
            "current_timestamp" => Type::TIMESTAMPTZ,
            "localtime" => Type::TIME,
            "localtimestamp" => Type::TIMESTAMP,
            "current_time" => Type::TIMETZ,
            "current_role" | "user" => return self.call_named("current_user", Vec::new()),
            "current_catalog" => return self.call_named("current_database", Vec::new()),
            _ => return self.call_named(keyword, Vec::new()),
        };
        let has_precision = function.typmod >= 0 && of != Type::Date;
        let of = if has_precision { of.with_modifiers(&[function.typmod])? } else { of };
        let now = self.call_named("now", Vec::new())?;
        self.cast(now, &of, CastContext::Explicit)
    }
}

fn literal(constant: &ast::AConst) -> Result<Typed> {
    let (value, data_type) = match &constant.val {
        None => (Value::Null, Type::Unknown),
        Some(Val::Ival(number)) => (number.ival.into(), Type::Int4),
        Some(Val::Boolval(truth)) => (truth.boolval.into(), Type::Bool),
        Some(Val::Sval(text)) => (Value::text(&text.sval), Type::Unknown),
        Some(Val::Fval(number)) => match number.fval.parse::<i64>() {
            Ok(whole) if i32::try_from(whole).is_ok() => (whole.into(), Type::Int4),
            Ok(whole) => (whole.into(), Type::Int8),
            Err(_) => {
                (Value::parse(&number.fval, &Type::NUMERIC, &Context::default())?, Type::NUMERIC)
            }
        },
        Some(Val::Bsval(bits)) => {
            let bits = Value::parse(&bits.bsval, &Type::BIT, &Context::default());
            (bits.map_err(|error| error.at(constant.location))?, Type::BIT)
        }
    };
    Ok(Expr::Constant(value).typed(data_type))
}
