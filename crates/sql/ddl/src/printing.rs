//! Prints an expression as PostgreSQL prints its definitions.
//!
//! Schema tools compare that text with what they expect, and migrate if it differs. It has every
//! operator in brackets and every implicit cast written out: `state IN ('a', 'b')` comes back as
//! `(state = ANY (ARRAY['a'::text, 'b'::text]))`. What has no rule here, such as a subquery, is
//! printed by the parser's library.

use tidepool_query::ast::{AExprKind, a_const::Val};
use tidepool_query::{Environment, NodeEnum, ast, deparse_expression};
use tidepool_types::{
    Category, Context, Function, Result, Signature, Type, Value, choose, common_type,
    quote_identifier, quote_literal,
};

use crate::syntax::{each, inner, required, strings};

/// Each part is bound once for every level above it, which suits only a text of moderate length.
pub const MAX_PRINTED_BYTES: usize = 4096;

pub struct Printer<'a> {
    pub environment: &'a Environment,
    /// Binds a part of the expression by itself.
    pub bind: &'a dyn Fn(&NodeEnum) -> Result<Type>,
}

impl Printer<'_> {
    /// A cast of the whole to `wanted` shows only on a literal.
    pub fn whole(&self, node: &NodeEnum, wanted: Option<&Type>) -> Result<String> {
        match wanted {
            Some(to) if string_in(node).is_some() => self.cast(node, to),
            _ => self.print(node),
        }
    }

    fn type_of(&self, node: &NodeEnum) -> Result<Type> {
        if is_untyped(node) { Ok(Type::Unknown) } else { (self.bind)(node) }
    }

    fn print(&self, node: &NodeEnum) -> Result<String> {
        tidepool_query::check_stack_depth()?;
        Ok(match node {
            NodeEnum::AConst(constant) => match &constant.val {
                Some(Val::Ival(it)) => self.constant(&it.ival.to_string(), &Type::Int4),
                Some(Val::Fval(it)) => self.constant(&it.fval, &self.type_of(node)?),
                Some(Val::Bsval(it)) if let Some(bits) = it.bsval.strip_prefix('b') => {
                    format!("'{bits}'::\"bit\"")
                }
                _ => deparse_expression(node)?,
            },
            NodeEnum::AExpr(operation) => match self.operation(operation)? {
                Some(text) => text,
                None => format!("({})", deparse_expression(node)?),
            },
            NodeEnum::BoolExpr(logic) => {
                let parts = self.all_cast(&nodes(&logic.args), &Type::Bool)?;
                match logic.boolop() {
                    ast::BoolExprType::AndExpr => format!("({})", parts.join(" AND ")),
                    ast::BoolExprType::OrExpr => format!("({})", parts.join(" OR ")),
                    _ => format!("(NOT {})", parts.concat()),
                }
            }
            NodeEnum::NullTest(test) => {
                let not =
                    if test.nulltesttype() == ast::NullTestType::IsNull { "" } else { "NOT " };
                format!("({} IS {not}NULL)", self.print(child(&test.arg)?)?)
            }
            NodeEnum::BooleanTest(test) => {
                let words = test.booltesttype().as_str_name().replace('_', " ");
                format!("({} {words})", self.print(child(&test.arg)?)?)
            }
            NodeEnum::CollateClause(collate) => {
                let value = child(&collate.arg)?;
                let value = if is_untyped(value) {
                    self.cast(value, &Type::Text)
                } else {
                    self.print(value)
                };
                format!("({} COLLATE {})", value?, dotted(&collate.collname))
            }
            NodeEnum::TypeCast(cast) => self.written_cast(node, cast)?,
            NodeEnum::FuncCall(call) => match self.call(call)? {
                Some(text) => text,
                None => deparse_expression(node)?,
            },
            NodeEnum::CoalesceExpr(it) => self.alike("COALESCE", node, &it.args)?,
            NodeEnum::MinMaxExpr(it) => {
                self.alike(it.op().as_str_name().trim_start_matches("IS_"), node, &it.args)?
            }
            NodeEnum::AArrayExpr(array) => self.array(array, &self.type_of(node)?)?,
            NodeEnum::CaseExpr(case) if case.arg.is_none() => {
                let (of, mut text) = (self.type_of(node)?, "\nCASE".to_owned());
                for arm in each!(case.args, CaseWhen) {
                    let (test, result) = (child(&arm.expr)?, child(&arm.result)?);
                    let (test, result) = (self.cast(test, &Type::Bool)?, self.cast(result, &of)?);
                    text += &format!("\n    WHEN {test} THEN {result}");
                }
                let null = NodeEnum::AConst(ast::AConst::default());
                let otherwise = self.cast(inner(&case.defresult).unwrap_or(&null), &of)?;
                format!("{text}\n    ELSE {otherwise}\nEND")
            }
            NodeEnum::SqlvalueFunction(_) => deparse_expression(node)?.to_uppercase(),
            NodeEnum::ColumnRef(_) | NodeEnum::AIndirection(_) | NodeEnum::RowExpr(_) => {
                deparse_expression(node)?
            }
            NodeEnum::SubLink(link) if link.sub_link_type() == ast::SubLinkType::ExprSublink => {
                deparse_expression(node)?
            }
            _ => format!("({})", deparse_expression(node)?),
        })
    }

    fn name_of(&self, of: &Type) -> String {
        self.environment.viewer.catalog.full_type_name(of)
    }

    /// A literal in its type's own spelling. Only what reads back as that type goes without a cast.
    fn constant(&self, written: &str, of: &Type) -> String {
        let (context, bare) = (Context::default(), of.without_typmod());
        let is_kept =
            (of.element().unwrap_or(of).is_object_name() && *of != Type::RegConfig) || bare != *of;
        let value = Value::parse(written, &bare, &context).ok().filter(|_| !is_kept);
        let text = value.as_ref().map_or_else(|| written.to_owned(), |it| it.to_text(&context));
        match (value, of) {
            (Some(Value::Bool(truth)), _) => truth.to_string(),
            (Some(Value::Int(0..)), Type::Int4) => text,
            (Some(Value::Numeric(_)), _) if text.contains('.') && !text.starts_with('-') => text,
            _ => format!("{}::{}", quote_literal(&text), self.name_of(of)),
        }
    }

    /// The node, as an operand that is implicitly cast to `to`.
    fn cast(&self, node: &NodeEnum, to: &Type) -> Result<String> {
        let to = &to.without_typmod();
        Ok(match string_in(node) {
            _ if to.category() == Category::Pseudo => self.print(node)?,
            Some(written) => self.constant(written, to),
            None if is_untyped(node) => format!("NULL::{}", self.name_of(to)),
            None if self.type_of(node)?.same_as(to) => self.print(node)?,
            None => format!("({})::{}", self.print(node)?, self.name_of(to)),
        })
    }

    fn all_cast(&self, nodes: &[&NodeEnum], to: &Type) -> Result<Vec<String>> {
        nodes.iter().map(|node| self.cast(node, to)).collect()
    }

    fn written_cast(&self, node: &NodeEnum, cast: &ast::TypeCast) -> Result<String> {
        let name = required(&cast.type_name)?;
        let (to, domain) = tidepool_query::resolve_declared_type(self.environment, name)?;
        Ok(match child(&cast.arg)? {
            _ if domain.is_some() => deparse_expression(node)?,
            NodeEnum::AArrayExpr(array) if matches!(to, Type::Array(_)) => {
                self.array(array, &to)?
            }
            value if let Some(written) = string_in(value) => self.constant(written, &to),
            value if is_untyped(value) => format!("NULL::{}", self.name_of(&to)),
            value if self.type_of(value)? == to => self.print(value)?,
            value => format!("({})::{}", self.print(value)?, self.name_of(&to)),
        })
    }

    fn array(&self, array: &ast::AArrayExpr, of: &Type) -> Result<String> {
        if array.elements.is_empty() {
            return Ok(format!("ARRAY[]::{}", self.name_of(of)));
        }
        let elements = self.all_cast(&nodes(&array.elements), of.element().unwrap_or(of))?;
        Ok(format!("ARRAY[{}]", elements.join(", ")))
    }

    /// A construct whose arguments all take the type of its result.
    fn alike(&self, name: &str, node: &NodeEnum, arguments: &[ast::Node]) -> Result<String> {
        let arguments = self.all_cast(&nodes(arguments), &self.type_of(node)?)?;
        Ok(format!("{name}({})", arguments.join(", ")))
    }

    fn operands(&self, symbol: &str, left: &NodeEnum, right: &NodeEnum) -> Result<[String; 2]> {
        let types = [self.type_of(left)?, self.type_of(right)?];
        let operator = Function::operator(symbol, Some(&types[0]), &types[1])?;
        let side = |at: usize, node| {
            // PostgreSQL compares floats, and dates and times, of two kinds without a cast.
            let is_direct = operator.comparison.is_some()
                && (types[at] == Type::Float4 || types[at].category() == Category::DateTime);
            if is_direct { self.print(node) } else { self.cast(node, &operator.arguments[at]) }
        };
        Ok([side(0, left)?, side(1, right)?])
    }

    fn binary(&self, symbol: &str, left: &NodeEnum, right: &NodeEnum) -> Result<String> {
        let [left, right] = self.operands(symbol, left, right)?;
        Ok(format!("({left} {symbol} {right})"))
    }

    fn operation(&self, operation: &ast::AExpr) -> Result<Option<String>> {
        let symbol = strings(&operation.name).pop().unwrap_or_default();
        let right = child(&operation.rexpr)?;
        let Some(left) = inner(&operation.lexpr) else {
            let operator = Function::operator(symbol, None, &self.type_of(right)?)?;
            return Ok(Some(format!("({symbol} {})", self.cast(right, &operator.arguments[0])?)));
        };
        let items = if let NodeEnum::List(list) = right { nodes(&list.items) } else { Vec::new() };
        Ok(Some(match (operation.kind(), &items[..]) {
            _ if matches!(left, NodeEnum::RowExpr(_)) => return Ok(None),
            (
                AExprKind::AexprOp
                | AExprKind::AexprLike
                | AExprKind::AexprIlike
                | AExprKind::AexprSimilar,
                _,
            ) => self.binary(symbol, left, right)?,
            (kind @ (AExprKind::AexprDistinct | AExprKind::AexprNotDistinct), _) => {
                let test =
                    format!("({})", self.operands("=", left, right)?.join(" IS DISTINCT FROM "));
                if kind == AExprKind::AexprDistinct { test } else { format!("(NOT {test})") }
            }
            (AExprKind::AexprNullif, _) => {
                format!("NULLIF({})", self.operands("=", left, right)?.join(", "))
            }
            (AExprKind::AexprBetween, [low, high]) => {
                format!(
                    "({} AND {})",
                    self.binary(">=", left, low)?,
                    self.binary("<=", left, high)?
                )
            }
            (AExprKind::AexprIn, [only]) => self.binary(symbol, left, only)?,
            (AExprKind::AexprIn, _) => {
                let types = [left].into_iter().chain(items.iter().copied());
                let types = types.map(|it| self.type_of(it)).collect::<Result<Vec<_>>>()?;
                let element = common_type("IN", &types)?.without_typmod();
                let array = format!("ARRAY[{}]", self.all_cast(&items, &element)?.join(", "));
                let [own, wanted] = self.quantified_types(symbol, left, &element)?;
                let array = match wanted.same_as(&element) {
                    true => array,
                    false => format!("({array})::{}", self.name_of(&wanted.array())),
                };
                let word = if symbol == "=" { "ANY" } else { "ALL" };
                format!("({} {symbol} {word} ({array}))", self.cast(left, &own)?)
            }
            (kind @ (AExprKind::AexprOpAny | AExprKind::AexprOpAll), _) => {
                let array = self.type_of(right)?;
                let [own, wanted] =
                    self.quantified_types(symbol, left, array.element().unwrap_or(&array))?;
                let (left, right) = (self.cast(left, &own)?, self.cast(right, &wanted.array())?);
                let word = if kind == AExprKind::AexprOpAny { "ANY" } else { "ALL" };
                format!("({left} {symbol} {word} ({right}))")
            }
            _ => return Ok(None),
        }))
    }

    fn quantified_types(&self, symbol: &str, left: &NodeEnum, element: &Type) -> Result<[Type; 2]> {
        let operator = Function::operator(symbol, Some(&self.type_of(left)?), element)?;
        Ok([0, 1].map(|at| operator.arguments[at].clone()))
    }

    fn call(&self, call: &ast::FuncCall) -> Result<Option<String>> {
        let (names, arguments) = (strings(&call.funcname), nodes(&call.args));
        if call.func_variadic || arguments.iter().any(|it| matches!(it, NodeEnum::NamedArgExpr(_)))
        {
            return Ok(None);
        }
        let ([name] | ["pg_catalog", name]) = names[..] else {
            // The casts of its arguments were written out when the text was settled.
            let texts = arguments.iter().map(|it| self.print(it)).collect::<Result<Vec<_>>>()?;
            return Ok(Some(format!("{}({})", dotted(&call.funcname), texts.join(", "))));
        };
        let types = arguments.iter().map(|it| self.type_of(it)).collect::<Result<Vec<_>>>()?;
        let hosted = self.environment.host_functions.iter().filter(|it| it.name == name);
        let hosted: Vec<_> = hosted.map(|it| Signature::declare(it.signature)).collect();
        let wanted = (choose(name, &hosted, &types).map(|it| it.arguments))
            .or_else(|_| Function::resolve(name, &types).map(|it| it.arguments));
        let Ok(wanted) = wanted else { return Ok(None) };
        let texts = arguments.iter().zip(&wanted).map(|(node, to)| self.cast(node, to));
        let texts = texts.collect::<Result<Vec<_>>>()?;
        if call.funcformat() != ast::CoercionForm::CoerceSqlSyntax {
            return Ok(Some(format!("{}({})", quote_identifier(name), texts.join(", "))));
        }
        Ok(match (name, &texts[..]) {
            ("timezone", [zone, time]) => Some(format!("({time} AT TIME ZONE {zone})")),
            ("extract", [_, time]) => {
                // The field is any string that its author likes, and this one is not quoted.
                let is_word = |it: &&str| {
                    !it.is_empty() && it.bytes().all(|it| it.is_ascii_alphabetic() || it == b'_')
                };
                string_in(arguments[0])
                    .filter(is_word)
                    .map(|field| format!("EXTRACT({field} FROM {time})"))
            }
            ("btrim", [text]) => Some(format!("TRIM(BOTH FROM {text})")),
            ("position", [text, part]) => Some(format!("POSITION(({part}) IN ({text}))")),
            ("substring", [text, from]) => Some(format!("SUBSTRING({text} FROM {from})")),
            ("substring", [text, from, count]) => {
                Some(format!("SUBSTRING({text} FROM {from} FOR {count})"))
            }
            _ => None,
        })
    }
}

fn child(node: &Option<Box<ast::Node>>) -> Result<&NodeEnum> {
    required(&inner(node)).copied()
}

fn nodes(list: &[ast::Node]) -> Vec<&NodeEnum> {
    list.iter().filter_map(|it| it.node.as_ref()).collect()
}

fn dotted(name: &[ast::Node]) -> String {
    strings(name).into_iter().map(quote_identifier).collect::<Vec<_>>().join(".")
}

fn string_in(node: &NodeEnum) -> Option<&str> {
    match node {
        NodeEnum::AConst(ast::AConst { val: Some(Val::Sval(text)), .. }) => Some(&text.sval),
        _ => None,
    }
}

/// A string or NULL.
fn is_untyped(node: &NodeEnum) -> bool {
    matches!(node, NodeEnum::AConst(ast::AConst { val: None | Some(Val::Sval(_)), .. }))
}
