//! Operators, and the syntax that stands for several of them: IN, BETWEEN, row comparisons.

use pg_query::NodeEnum;
use pg_query::protobuf::{self as ast, AExprKind};
use tidepool_types::{
    Cast, CastContext, Category, Comparison, Function, Result, Type, bail, common_type,
};

use super::collation::is_ordering;
use super::syntax::{self, inner, optional, required};
use super::{Binder, Typed};
use crate::expr::{Arithmetic, Expr, Operation};

#[derive(Clone, Copy)]
pub(super) struct Written {
    pub location: i32,
    pub has_schema: bool,
}

impl Binder<'_> {
    pub(super) fn note_operator(&mut self, extension: impl FnOnce() -> Option<&'static str>) {
        self.note_extension(self.written.map_or(-1, |it| it.location), extension);
    }

    pub(super) fn operator_expression(&mut self, node: &ast::AExpr) -> Result<Typed> {
        let symbol = syntax::qualified_name(&node.name)?.1;
        let right = required(&node.rexpr)?;
        self.written = Some(Written { location: node.location, has_schema: node.name.len() > 1 });
        let Some(left) = optional(&node.lexpr) else {
            let right = self.expression(right)?;
            return self.operator(symbol, None, right);
        };
        match node.kind() {
            AExprKind::AexprOpAny => self.quantified(symbol, left, right, false),
            AExprKind::AexprOpAll => self.quantified(symbol, left, right, true),
            AExprKind::AexprDistinct => Ok(self.same(left, right)?.negated().typed(Type::Bool)),
            AExprKind::AexprNotDistinct => Ok(self.same(left, right)?.typed(Type::Bool)),
            AExprKind::AexprNullif => self.null_if(left, right),
            AExprKind::AexprIn => self.in_list(symbol, left, syntax::list_items(right)?),
            AExprKind::AexprBetween => self.between(left, right, false, false),
            AExprKind::AexprNotBetween => self.between(left, right, true, false),
            AExprKind::AexprBetweenSym => self.between(left, right, false, true),
            AExprKind::AexprNotBetweenSym => self.between(left, right, true, true),
            _ => self.binary(symbol, left, right),
        }
    }

    fn binary(&mut self, symbol: &str, left: &NodeEnum, right: &NodeEnum) -> Result<Typed> {
        match (left, right) {
            (NodeEnum::RowExpr(left), NodeEnum::RowExpr(right)) => {
                let (left, right) = (self.row_items(&left.args)?, self.row_items(&right.args)?);
                Ok(self.compare_rows(symbol, left, right)?.typed(Type::Bool))
            }
            (NodeEnum::RowExpr(left), NodeEnum::SubLink(link))
                if link.sub_link_type() == ast::SubLinkType::ExprSublink =>
            {
                self.compare_with_subquery(symbol, left, link)
            }
            _ => {
                let (left, right) = (self.expression(left)?, self.expression(right)?);
                self.operator(symbol, Some(left), right)
            }
        }
    }

    pub(super) fn operator(
        &mut self,
        symbol: &str,
        left: Option<Typed>,
        right: Typed,
    ) -> Result<Typed> {
        let function =
            Function::operator(symbol, left.as_ref().map(|it| &it.data_type), &right.data_type);
        let mut operands: Vec<_> = left.into_iter().chain([right]).collect();
        let function = match function {
            Ok(function) => function,
            Err(error) => return self.trigram_operator(symbol, &operands)?.ok_or(error),
        };
        self.note_operator(|| function.extension());
        if function.comparison.is_some()
            && is_ordering(symbol)
            && self.use_sort_keys(&mut operands)?
        {
            // Keys are compared by their bytes.
            operands[0].collation = super::Derivation::Explicit(tidepool_catalog::Collation::C);
            let right = operands.remove(1);
            return self.operator(symbol, operands.pop(), right);
        }
        match function.comparison.is_some() && operands.iter().all(|it| it.data_type.is_string()) {
            true => self.require_collation(&function, &operands)?,
            false => self.check_collation(&function, &operands)?,
        }
        if let Some(test) = self.cased(symbol, &operands)? {
            return Ok(test);
        }
        if function.result.is_string() {
            operands.iter().try_for_each(|it| it.data_type.refuse_tid())?;
        }
        if function.arguments.last() == Some(&Type::Text) {
            self.mark_pattern(symbol, &mut operands)?;
        }
        let date = operands.iter().position(|operand| operand.data_type == Type::Date);
        let date = date
            .filter(|&at| function.comparison.is_some() && function.arguments[at] != Type::Date);
        let mut operands = self.coerce_all(operands, &function.arguments)?;
        if let Some(Expr::Apply(Operation::Cast(cast), _)) = date.map(|at| &mut operands[at]) {
            cast.is_compared = true;
        }
        let result = function.result.clone();
        Ok(operation_of(function).of(operands).typed(result))
    }

    pub(super) fn test(&mut self, symbol: &str, left: Typed, right: Typed) -> Result<Expr> {
        let test = self.operator(symbol, Some(left), right)?;
        if test.data_type != Type::Bool {
            let found = test.data_type;
            bail!(DATATYPE_MISMATCH, "operator {symbol} must yield type boolean, not type {found}");
        }
        Ok(test.expr)
    }

    /// `(a, b) < (x, y)` becomes `a <= x AND (a < x OR b < y)`, whose first part an index can use.
    pub(super) fn compare_rows(
        &mut self,
        symbol: &str,
        left: Vec<Typed>,
        right: Vec<Typed>,
    ) -> Result<Expr> {
        if left.len() != right.len() {
            bail!(SYNTAX_ERROR, "unequal number of entries in row expressions");
        }
        // A list of rows copies the left one for each.
        tidepool_types::check_interrupt()?;
        let mut pairs: Vec<_> = left.into_iter().zip(right).collect();
        let Some((left, right)) = pairs.pop() else {
            bail!(FEATURE_NOT_SUPPORTED, "cannot compare rows of zero length");
        };
        let mut rest = self.test(symbol, left, right)?;
        let is_row = !pairs.is_empty();
        if pairs.len() > 100 {
            bail!(FEATURE_NOT_SUPPORTED, "comparing rows of over 100 columns is not supported");
        }
        for (position, (left, right)) in pairs.into_iter().enumerate().rev() {
            rest = match symbol {
                "=" => Operation::And.of([self.test(symbol, left, right)?, rest]),
                "<>" => Operation::Or.of([self.test(symbol, left, right)?, rest]),
                "<" | "<=" | ">" | ">=" if left.expr.is_volatile() || right.expr.is_volatile() => {
                    self.compare_once(&symbol[..1], [left, right], rest)?
                }
                "<" | "<=" | ">" | ">=" => {
                    let strict = &symbol[..1];
                    let tied =
                        Operation::And.of([self.test("=", left.clone(), right.clone())?, rest]);
                    let decided =
                        Operation::Or.of([self.test(strict, left.clone(), right.clone())?, tied]);
                    // This says nothing more, but says it as a plain bound on the first column.
                    match position {
                        0 => Operation::And
                            .of([self.test(&format!("{strict}="), left, right)?, decided]),
                        _ => decided,
                    }
                }
                _ => bail!(
                    FEATURE_NOT_SUPPORTED,
                    "could not determine interpretation of row comparison operator {symbol}"
                ),
            };
        }
        if is_row && is_ordering(symbol) {
            rest.clone().into_conjuncts().iter().for_each(|it| self.note_disguised(it));
        }
        Ok(rest)
    }

    fn same(&mut self, left: &NodeEnum, right: &NodeEnum) -> Result<Expr> {
        let is_null = |node: &NodeEnum| matches!(node, NodeEnum::AConst(it) if it.val.is_none());
        let (left, right) = match (left, right) {
            (value, null) | (null, value) if is_null(null) => {
                return Ok(self.expression(value)?.expr.null_test());
            }
            (NodeEnum::RowExpr(left), NodeEnum::RowExpr(right)) => {
                (self.row_items(&left.args)?, self.row_items(&right.args)?)
            }
            _ => (vec![self.expression(left)?], vec![self.expression(right)?]),
        };
        if left.len() != right.len() {
            bail!(SYNTAX_ERROR, "unequal number of entries in row expressions");
        }
        let mut tests = Vec::new();
        for (left, right) in left.into_iter().zip(right) {
            let equals = Function::operator("=", Some(&left.data_type), &right.data_type)?;
            self.note_operator(|| equals.extension());
            let operands = vec![left, right];
            self.check_collation(&equals, &operands)?;
            let operands = self.coerce_all(operands, &equals.arguments)?;
            tests.push(Operation::Same(Box::new(operation_of(equals))).of(operands));
        }
        Ok(Operation::And.of(tests))
    }

    fn null_if(&mut self, left: &NodeEnum, right: &NodeEnum) -> Result<Typed> {
        let (left, right) = (self.expression(left)?, self.expression(right)?);
        let equals = Function::operator("=", Some(&left.data_type), &right.data_type)?;
        // PostgreSQL compares integers, floats and dates of two kinds without casting either.
        let is_float = |of: &Type| matches!(of, Type::Float4 | Type::Float8);
        let (own, chosen) = (&left.data_type, &equals.arguments[0]);
        let is_kept = own.same_as(chosen)
            || (own.is_integer() && chosen.is_integer())
            || (is_float(own) && is_float(chosen))
            || (own.category() == Category::DateTime && chosen.category() == Category::DateTime);
        let left = if is_kept { left } else { self.cast(left, chosen, CastContext::Implicit)? };
        self.sharing(left, |binder, left| {
            let test = binder.test("=", left.clone(), right)?;
            Ok(Operation::Case.of([test, Expr::NULL, left.expr]).typed(left.data_type))
        })
    }

    fn between(
        &mut self,
        value: &NodeEnum,
        bounds: &NodeEnum,
        negated: bool,
        symmetric: bool,
    ) -> Result<Typed> {
        let [low, high] = syntax::list_items(bounds)? else { return Err(syntax::malformed()) };
        let (low, high) = (inner(low)?, inner(high)?);
        let within = |binder: &mut Self, value: &NodeEnum, low, high| -> Result<Expr> {
            let above = binder.binary(">=", value, low)?.expr;
            Ok(Operation::And.of([above, binder.binary("<=", value, high)?.expr]))
        };
        let test = if let (NodeEnum::RowExpr(_), false) = (value, symmetric) {
            within(self, value, low, high)?
        } else {
            let bound = self.expression(value)?;
            self.repeating(value, bound, |binder, value| {
                let (left, first) = (value.next(binder)?, binder.expression(low)?);
                let above = binder.test(">=", left, first.clone())?;
                let (left, last) = (value.next(binder)?, binder.expression(high)?);
                let mut test = Operation::And.of([above, binder.test("<=", left, last.clone())?]);
                if symmetric {
                    let (left, last) = (value.next(binder)?, binder.again(high, last)?);
                    let above = binder.test(">=", left, last)?;
                    let (left, first) = (value.next(binder)?, binder.again(low, first)?);
                    let reversed = Operation::And.of([above, binder.test("<=", left, first)?]);
                    test = Operation::Or.of([test, reversed]);
                }
                Ok(test.typed(Type::Bool))
            })?
            .expr
        };
        Ok(if negated { test.negated() } else { test }.typed(Type::Bool))
    }

    /// For an operand that PostgreSQL copies into several tests. Only a volatile one is evaluated for each.
    fn repeating(
        &mut self,
        written: &NodeEnum,
        bound: Typed,
        body: impl FnOnce(&mut Self, &mut Repeated<'_>) -> Result<Typed>,
    ) -> Result<Typed> {
        let is_volatile = bound.expr.must_run();
        let body = |binder: &mut Self, bound| {
            body(binder, &mut Repeated { written, bound, is_used: false })
        };
        if is_volatile { body(self, bound) } else { self.sharing(bound, body) }
    }

    /// Another use of what `written` was bound to.
    fn again(&mut self, written: &NodeEnum, bound: Typed) -> Result<Typed> {
        if !bound.expr.must_run() {
            return Ok(bound);
        }
        tidepool_types::check_interrupt()?;
        self.expression(written)
    }

    /// A parameter may have been given a type since it was bound.
    fn refreshed(&mut self, value: Typed) -> Typed {
        match (&value.expr, &value.data_type) {
            (Expr::Parameter(index), Type::Unknown) if *index < self.parameters.len() => {
                self.needs.reuses_inferred_type |= self.inferred.contains(index);
                Expr::Parameter(*index).typed(self.parameters[*index].clone())
            }
            _ => value,
        }
    }

    fn quantified(
        &mut self,
        symbol: &str,
        left: &NodeEnum,
        array: &NodeEnum,
        all: bool,
    ) -> Result<Typed> {
        let (left, array) = (self.expression(left)?, self.expression(array)?);
        Ok(self.test_elements(symbol, left, array, all)?.typed(Type::Bool))
    }

    fn test_elements(
        &mut self,
        symbol: &str,
        left: Typed,
        array: Typed,
        all: bool,
    ) -> Result<Expr> {
        if is_ordering(symbol) {
            // This refuses the array, if it would need keys.
            self.use_sort_keys(&mut [left.clone(), array.clone()])?;
        }
        if symbol.ends_with("~~*")
            && let Some(collation) =
                super::Derivation::common(&[left.clone(), array.clone()])?.collation()
        {
            let name = self.catalog.collation_name(collation);
            bail!(FEATURE_NOT_SUPPORTED, "ILIKE ANY with collation \"{name}\" is not supported");
        }
        let array = self.mark_patterns(symbol, &left, array)?;
        let element = match array.data_type.element() {
            Some(element) => element,
            None if array.data_type == Type::Unknown => &Type::Unknown,
            None => bail!(WRONG_OBJECT_TYPE, "op ANY/ALL (array) requires array on right side"),
        };
        let function = Function::operator(symbol, Some(&left.data_type), element)?;
        self.note_operator(|| function.extension());
        if function.result != Type::Bool {
            bail!(WRONG_OBJECT_TYPE, "op ANY/ALL (array) requires operator to yield boolean");
        }
        self.check_collation(&function, &[left.clone(), array.clone()])?;
        let wanted = &function.arguments[1];
        if let Type::Array(_) = wanted {
            bail!(UNDEFINED_OBJECT, "could not find array type for data type {wanted}");
        }
        let as_it_is = Cast::find(element, wanted, CastContext::Implicit)
            .is_some_and(|cast| *element != Type::Unknown && cast.is_identity());
        let array =
            if as_it_is { array.expr } else { self.coerce(array, &wanted.clone().array())? };
        let left = self.coerce(left, &function.arguments[0])?;
        Ok(Operation::Quantified { test: Box::new(operation_of(function)), all }.of([left, array]))
    }

    /// As in PostgreSQL, the items that read no column become an array of their common type.
    fn in_list(&mut self, symbol: &str, left: &NodeEnum, items: &[ast::Node]) -> Result<Typed> {
        let all = symbol == "<>";
        let combine = |mut tests: Vec<Expr>| match tests.len() {
            1 => tests.remove(0).typed(Type::Bool),
            _ => if all { Operation::And } else { Operation::Or }.of(tests).typed(Type::Bool),
        };
        if let NodeEnum::RowExpr(_) = left {
            let tests = items.iter().map(|item| Ok(self.binary(symbol, left, inner(item)?)?.expr));
            return Ok(combine(tests.collect::<Result<_>>()?));
        }
        let (written, left, items) = (left, self.expression(left)?, self.expressions(items)?);
        let is_fixed = |item: &Typed| !item.expr.reads(|slot| self.is_local(slot));
        let (fixed, mut others): (Vec<_>, Vec<_>) = items.into_iter().partition(is_fixed);
        let types = || [&left].into_iter().chain(&fixed).map(|item| &item.data_type);
        let common = common_type("IN", types()).ok().filter(|common| {
            fixed.len() > 1
                && !matches!(common, Type::Array(_) | Type::Record(_))
                && types().all(|from| Cast::find(from, common, CastContext::Implicit).is_some())
        });
        let mut array = None;
        match common.map(|common| common.without_typmod()) {
            Some(common) => {
                let collation = super::Derivation::common(&fixed)?;
                if fixed.iter().any(|it| it.data_type == Type::Name) {
                    self.note_disguised(&left.expr);
                }
                let elements = fixed.into_iter().map(|item| self.coerce(item, &common));
                let elements = elements.collect::<Result<Vec<_>>>()?;
                array = Some(Typed {
                    collation,
                    ..Operation::Array.of(elements).typed(common.array())
                });
            }
            None => others = fixed.into_iter().chain(others).collect(),
        }
        self.repeating(written, left, |binder, left| {
            let mut tests = Vec::new();
            if let Some(array) = array {
                let left = left.next(binder)?;
                tests.push(binder.test_elements(symbol, left, array, all)?);
            }
            let has_array = !tests.is_empty();
            for item in others {
                // A parameter that still has no type must get the same one from each of the rest.
                let is_open = !has_array && left.bound.data_type == Type::Unknown;
                let left = if is_open { left.bound.clone() } else { left.next(binder)? };
                tests.push(binder.test(symbol, left, item)?);
            }
            Ok(combine(tests))
        })
    }
}

struct Repeated<'a> {
    written: &'a NodeEnum,
    bound: Typed,
    is_used: bool,
}

impl Repeated<'_> {
    fn next(&mut self, binder: &mut Binder<'_>) -> Result<Typed> {
        if !std::mem::replace(&mut self.is_used, true) {
            return Ok(self.bound.clone());
        }
        let bound = binder.refreshed(self.bound.clone());
        binder.again(self.written, bound)
    }
}

fn operation_of(function: Function) -> Operation {
    if let Some(comparison) = function.comparison {
        return Operation::Compare(comparison);
    }
    let on_integers = matches!(&function.arguments[..], [left, right]
        if left.is_integer() && right.is_integer() && function.result.is_integer());
    let arithmetic = match function.name {
        "+" => Some(Arithmetic::Add),
        "-" => Some(Arithmetic::Subtract),
        "*" => Some(Arithmetic::Multiply),
        "/" => Some(Arithmetic::Divide),
        "%" => Some(Arithmetic::Remainder),
        _ => None,
    };
    match arithmetic.filter(|_| on_integers) {
        Some(arithmetic) => Operation::Integer(arithmetic, Box::new(function)),
        None => Operation::Function(Box::new(function)),
    }
}

/// Whether it is `=` as [`tidepool_types::Value`] defines it.
pub fn is_equality(operation: &Operation) -> bool {
    *operation == Operation::Compare(Comparison::Equal)
}
