//! Reading the parser's trees, in which everything is optional.

use pg_query::NodeEnum;
use pg_query::protobuf::{self as ast, a_const::Val};
use tidepool_types::{Result, SqlError, Text, bail};

pub fn inner(node: &ast::Node) -> Result<&NodeEnum> {
    node.node.as_ref().ok_or_else(malformed)
}

pub fn optional(node: &Option<Box<ast::Node>>) -> Option<&NodeEnum> {
    node.as_ref()?.node.as_ref()
}

pub fn required(node: &Option<Box<ast::Node>>) -> Result<&NodeEnum> {
    optional(node).ok_or_else(malformed)
}

pub fn malformed() -> SqlError {
    SqlError::internal("the syntax tree is malformed")
}

/// The items of a list that the grammar fills with one kind of node.
macro_rules! each {
    ($list:expr, $kind:ident) => {
        $list.iter().filter_map(|item| match &item.node {
            Some(pg_query::NodeEnum::$kind(inner)) => Some(inner),
            _ => None,
        })
    };
}
pub(crate) use each;

pub fn strings(list: &[ast::Node]) -> Vec<&str> {
    each!(list, String).map(|string| string.sval.as_str()).collect()
}

/// The schema, if any, and the name.
pub fn qualified_name(list: &[ast::Node]) -> Result<(Option<&str>, &str)> {
    match strings(list)[..] {
        [name] => Ok((None, name)),
        [schema, name] | [_, schema, name] => Ok((Some(schema), name)),
        ref all => {
            let name = all.join(".");
            bail!(SYNTAX_ERROR, "improper qualified name (too many dotted names): {name}")
        }
    }
}

/// The function's name, unless the call gives it a schema other than `pg_catalog`.
pub fn built_in_name(call: &ast::FuncCall) -> Option<&str> {
    match strings(&call.funcname)[..] {
        [name] | [.., "pg_catalog", name] => Some(name),
        _ => None,
    }
}

pub fn list_items(node: &NodeEnum) -> Result<&[ast::Node]> {
    if let NodeEnum::List(list) = node { Ok(&list.items) } else { Err(malformed()) }
}

pub fn select_of(node: &Option<Box<ast::Node>>) -> Result<&ast::SelectStmt> {
    if let NodeEnum::SelectStmt(select) = required(node)? { Ok(select) } else { Err(malformed()) }
}

pub fn integer_of(node: &NodeEnum) -> Option<i32> {
    match node {
        NodeEnum::AConst(ast::AConst { val: Some(Val::Ival(number)), .. }) => Some(number.ival),
        _ => None,
    }
}

/// The name, if the node is a name with no qualifier.
pub fn bare_name(node: &NodeEnum) -> Option<&str> {
    match node {
        NodeEnum::ColumnRef(column) if column.fields.len() == 1 => strings(&column.fields).pop(),
        _ => None,
    }
}

pub fn ends_with_star(list: &[ast::Node]) -> bool {
    list.last().is_some_and(|last| matches!(last.node, Some(NodeEnum::AStar(_))))
}

/// Where in the text an expression starts, as far as errors need it.
pub fn location(node: &NodeEnum) -> i32 {
    let leftmost = |first: &Option<Box<ast::Node>>, own: i32| optional(first).map_or(own, location);
    match node {
        NodeEnum::AConst(node) => node.location,
        NodeEnum::ColumnRef(node) => node.location,
        NodeEnum::ParamRef(node) => node.location,
        NodeEnum::FuncCall(node) => node.location,
        NodeEnum::SubLink(node) => node.location,
        NodeEnum::CaseExpr(node) => node.location,
        NodeEnum::AExpr(node) => leftmost(&node.lexpr, node.location),
        NodeEnum::TypeCast(node) => leftmost(&node.arg, node.location),
        _ => -1,
    }
}

pub fn unsupported(node: &NodeEnum) -> SqlError {
    SqlError::unsupported(match node {
        NodeEnum::XmlExpr(_) | NodeEnum::XmlSerialize(_) | NodeEnum::RangeTableFunc(_) => "XML",
        NodeEnum::CurrentOfExpr(_) => "WHERE CURRENT OF",
        NodeEnum::MergeSupportFunc(_) => "merge_action()",
        NodeEnum::ExecuteStmt(_) => "EXECUTE in this place",
        NodeEnum::CreateTableAsStmt(_) => "CREATE TABLE AS in this place",
        NodeEnum::JsonTable(_) => "JSON_TABLE",
        NodeEnum::JsonFuncExpr(_)
        | NodeEnum::JsonObjectConstructor(_)
        | NodeEnum::JsonArrayConstructor(_)
        | NodeEnum::JsonArrayQueryConstructor(_)
        | NodeEnum::JsonObjectAgg(_)
        | NodeEnum::JsonArrayAgg(_)
        | NodeEnum::JsonParseExpr(_)
        | NodeEnum::JsonScalarExpr(_)
        | NodeEnum::JsonSerializeExpr(_) => "SQL/JSON syntax",
        _ => "this kind of statement or expression in this place",
    })
}

/// What PostgreSQL calls an output column that has no alias.
pub fn column_name(node: &NodeEnum) -> Text {
    suggested_name(node).map_or("?column?".into(), |(name, _)| name.into())
}

/// A name, and whether it is a good one, which a cast or a CASE around it does not replace.
fn suggested_name(node: &NodeEnum) -> Option<(&str, bool)> {
    fn good_name(node: &Option<Box<ast::Node>>) -> Option<(&str, bool)> {
        optional(node).and_then(suggested_name).filter(|name| name.1)
    }
    let name = match node {
        NodeEnum::ColumnRef(column) => strings(&column.fields).pop()?,
        NodeEnum::AIndirection(path) => match strings(&path.indirection).pop() {
            Some(field) => field,
            None => return suggested_name(optional(&path.arg)?),
        },
        NodeEnum::FuncCall(call) => strings(&call.funcname).pop()?,
        NodeEnum::AExpr(operator) if operator.kind() == ast::AExprKind::AexprNullif => "nullif",
        NodeEnum::TypeCast(cast) => {
            let type_name = strings(&cast.type_name.as_ref()?.names).pop()?;
            return good_name(&cast.arg).or(Some((type_name, false)));
        }
        NodeEnum::CollateClause(collate) => return suggested_name(optional(&collate.arg)?),
        NodeEnum::CaseExpr(case) => return good_name(&case.defresult).or(Some(("case", false))),
        NodeEnum::SubLink(link) => match link.sub_link_type() {
            ast::SubLinkType::ExistsSublink => "exists",
            ast::SubLinkType::ArraySublink => "array",
            ast::SubLinkType::ExprSublink => {
                let mut select = select_of(&link.subselect).ok()?;
                while let Some(left) = &select.larg {
                    select = left;
                }
                match each!(select.target_list, ResTarget).next() {
                    Some(target) if !target.name.is_empty() => &target.name,
                    Some(target) => {
                        suggested_name(optional(&target.val)?).map_or("?column?", |name| name.0)
                    }
                    None => "column1",
                }
            }
            _ => return None,
        },
        NodeEnum::GroupingFunc(_) => "grouping",
        NodeEnum::MergeSupportFunc(_) => "merge_action",
        NodeEnum::AArrayExpr(_) => "array",
        NodeEnum::RowExpr(_) => "row",
        NodeEnum::CoalesceExpr(_) => "coalesce",
        NodeEnum::MinMaxExpr(extreme) if extreme.op() == ast::MinMaxOp::IsLeast => "least",
        NodeEnum::MinMaxExpr(_) => "greatest",
        NodeEnum::SqlvalueFunction(function) => keyword_of(function.op()),
        _ => return None,
    };
    Some((name, true))
}

pub fn keyword_of(function: ast::SqlValueFunctionOp) -> &'static str {
    use ast::SqlValueFunctionOp::*;
    match function {
        SvfopCurrentDate => "current_date",
        SvfopCurrentTime | SvfopCurrentTimeN => "current_time",
        SvfopCurrentTimestamp | SvfopCurrentTimestampN => "current_timestamp",
        SvfopLocaltime | SvfopLocaltimeN => "localtime",
        SvfopLocaltimestamp | SvfopLocaltimestampN => "localtimestamp",
        SvfopCurrentRole => "current_role",
        SvfopCurrentUser => "current_user",
        SvfopUser | SqlvalueFunctionOpUndefined => "user",
        SvfopSessionUser => "session_user",
        SvfopCurrentCatalog => "current_catalog",
        SvfopCurrentSchema => "current_schema",
    }
}
