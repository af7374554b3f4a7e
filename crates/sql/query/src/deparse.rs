//! Syntax trees to text, which is how the catalog keeps definitions.
//!
//! The parser's library prints a few kinds of name without quotes. Such a text would mean something
//! else, or whatever the name's author likes, and a superuser runs it when a dump is restored. So those
//! names are quoted afterwards, and the result must parse to the same tree.

use std::collections::BTreeSet;
use std::io;

use pg_query::NodeEnum;
use pg_query::protobuf as ast;
use serde_json::Value as Json;
use tidepool_types::{Result, SqlError, SqlState, quote_identifier};

use crate::parse::{parse, syntax_error, with_deep_stack};

/// Of a tree as JSON. To search it takes ten times as much, and no definition may be this long.
const MAX_TREE_BYTES: usize = 32 << 20;

/// A name as the library prints it, with what comes before and after it.
type BareName = (&'static str, String, &'static str);

/// Text that parses to `statement` again.
pub fn deparse(statement: &NodeEnum) -> Result<String> {
    let text = with_deep_stack(|| statement.deparse(Default::default())).map_err(syntax_error)?;
    let shape = shape_of(statement)?;
    if parses_to(&text, &shape)? {
        return Ok(text);
    } else if shape.len() > MAX_TREE_BYTES {
        tidepool_types::bail!(PROGRAM_LIMIT_EXCEEDED, "the definition is too long");
    }
    let mut names = BTreeSet::new();
    with_deep_stack(|| serde_json::to_value(statement).map(|tree| find_bare(&tree, &mut names)))
        .map_err(SqlError::internal)?;
    // It has only chosen another spelling, such as `true` for `'t'::boolean`.
    if names.is_empty() {
        return match parse(&text) {
            Err(error) if error.state == SqlState::SYNTAX_ERROR => {
                Err(SqlError::unsupported("keeping a definition that is spelled like this"))
            }
            _ => Ok(text),
        };
    }
    let mut quoted = text;
    for (before, name, after) in &names {
        tidepool_types::check_interrupt()?;
        quoted = quote_all(&quoted, before, name, after);
    }
    match parses_to(&quoted, &shape)? {
        true => Ok(quoted),
        false => Err(SqlError::unsupported(
            "this use of a quoted name for a window, an argument or a join in a definition",
        )),
    }
}

pub fn deparse_expression(expression: &NodeEnum) -> Result<String> {
    let node = |inner| ast::Node { node: Some(inner) };
    let select = with_deep_stack(|| {
        let val = Some(Box::new(node(expression.clone())));
        ast::SelectStmt {
            target_list: vec![node(NodeEnum::ResTarget(Box::new(ast::ResTarget {
                val,
                ..Default::default()
            })))],
            op: ast::SetOperation::SetopNone.into(),
            limit_option: ast::LimitOption::Default.into(),
            ..Default::default()
        }
    });
    let text = deparse(&NodeEnum::SelectStmt(Box::new(select)))?;
    Ok(text.trim_start_matches("SELECT ").to_owned())
}

fn parses_to(text: &str, shape: &[u8]) -> Result<bool> {
    match parse(text).as_deref() {
        Ok([only]) => Ok(shape_of(&only.node)? == shape),
        _ => tidepool_types::check_interrupt().map(|()| false),
    }
}

/// All of a tree but the places of its parts in the text.
fn shape_of(tree: &NodeEnum) -> Result<Vec<u8>> {
    /// Whether the last string was the name of a field that holds a place.
    struct Placeless(bool);
    impl serde_json::ser::Formatter for Placeless {
        fn write_string_fragment<W: ?Sized + io::Write>(
            &mut self,
            writer: &mut W,
            text: &str,
        ) -> io::Result<()> {
            self.0 = ["location", "list_start", "list_end"].iter().any(|it| text.ends_with(it));
            writer.write_all(text.as_bytes())
        }

        fn write_i32<W: ?Sized + io::Write>(
            &mut self,
            writer: &mut W,
            number: i32,
        ) -> io::Result<()> {
            write!(writer, "{}", if self.0 { 0 } else { number })
        }
    }
    let mut shape = serde_json::Serializer::with_formatter(Vec::new(), Placeless(false));
    with_deep_stack(|| serde::Serialize::serialize(tree, &mut shape))
        .map_err(SqlError::internal)?;
    Ok(shape.into_inner())
}

/// Collects the names that need quotes and are printed without.
fn find_bare(node: &Json, found: &mut BTreeSet<BareName>) {
    let fields = match node {
        Json::Object(fields) => fields,
        Json::Array(items) => return items.iter().for_each(|item| find_bare(item, found)),
        _ => return,
    };
    for (key, field) in fields {
        let part = |at: usize| &field["names"][at]["node"]["String"]["sval"];
        let (before, name, after) = match key.as_str() {
            "NamedArgExpr" => ("", &field["name"], " := "),
            "WindowDef" => (" ", &field["name"], " AS ("),
            "over" => ("OVER ", &field["name"], ""),
            "join_using_alias" => (") AS ", &field["aliasname"], ""),
            "type_name" if part(0) == "pg_catalog" => ("pg_catalog.", part(1), ""),
            _ => ("", &Json::Null, ""),
        };
        let name = name.as_str().unwrap_or_default();
        // After a dot, a keyword needs no quotes.
        let is_keyword = before.ends_with('.') && name.bytes().all(|it| it.is_ascii_lowercase());
        if !name.is_empty() && !is_keyword && quote_identifier(name) != name {
            found.insert((before, name.to_owned(), after));
        }
        find_bare(field, found);
    }
}

/// Quotes `name` wherever it stands between these, and is not a part of a longer word.
fn quote_all(text: &str, before: &str, name: &str, after: &str) -> String {
    let is_letter = |it: char| it.is_alphanumeric() || "_$\"".contains(it);
    let (mut quoted, mut done) = (String::new(), 0);
    for (at, _) in text.match_indices(&[before, name, after].concat()) {
        let (start, end) = (at + before.len(), at + before.len() + name.len());
        if !text[..start].ends_with(is_letter) && !text[end..].starts_with(is_letter) {
            quoted.extend([&text[done..start], &quote_identifier(name)]);
            done = end;
        }
    }
    quoted + &text[done..]
}
