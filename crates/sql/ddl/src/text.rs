//! Editing the SQL text that the catalog keeps.
//!
//! A kept query or expression names each object with its schema, so that it means the same under
//! any search path. This finds the names in such a text. `respell.rs` changes them.

use std::ops::Range;

use serde_json::Value as Json;
use tidepool_catalog::{Catalog, Relation, SearchPath};
use tidepool_query::{NodeEnum, ast};
use tidepool_types::{Result, SqlError, quote_identifier};

/// What turns an expression into a statement.
const SELECT: &str = "SELECT ";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Relation,
    Function,
    Type,
    Column,
    Collation,
}

/// A dotted name in a text.
#[derive(Debug)]
pub struct Mention {
    pub kind: Kind,
    pub parts: Vec<String>,
    pub span: Range<usize>,
}

/// Something to put in place of a part of a text.
pub type Edit = (Range<usize>, String);

/// Of edits that overlap, only the first is made.
pub fn apply(text: &str, mut edits: Vec<Edit>) -> String {
    edits.sort_by_key(|(span, _)| (span.start, span.end));
    let (mut edited, mut done) = (String::new(), 0);
    for (span, new) in edits {
        if span.start >= done {
            edited.extend([&text[done..span.start], &new]);
            done = span.end;
        }
    }
    edited + &text[done..]
}

pub fn dotted<'a>(parts: impl IntoIterator<Item = &'a str>) -> String {
    parts.into_iter().map(quote_identifier).collect::<Vec<_>>().join(".")
}

/// Replaces each name in a query for which `edit` gives a replacement.
pub fn edit_query(query: &str, edit: impl Fn(&Mention) -> Option<String>) -> Result<String> {
    let edits = mentions(query)?.into_iter().filter_map(|it| Some((it.span.clone(), edit(&it)?)));
    Ok(apply(query, edits.collect()))
}

pub fn edit_expression(
    expression: &str,
    edit: impl Fn(&Mention) -> Option<String>,
) -> Result<String> {
    Ok(edit_query(&format!("{SELECT}{expression}"), edit)?.split_off(SELECT.len()))
}

/// An edit that gives each name of a relation or a user's type its schema, and no database.
pub fn qualifier(catalog: &Catalog, path: &SearchPath) -> impl Fn(&Mention) -> Option<String> {
    move |mention| {
        let name = match &mention.parts[..] {
            [name] => name,
            [_, rest @ ..] if rest.len() == 2 + usize::from(mention.kind == Kind::Column) => {
                let (names, star) =
                    if rest[rest.len() - 1].is_empty() { (&rest[..2], ".*") } else { (rest, "") };
                return Some(dotted(names.iter().map(String::as_str)) + star);
            }
            _ => return None,
        };
        let schema = match mention.kind {
            Kind::Relation => catalog.find_relation(path, None, name).map(Relation::schema),
            Kind::Type => {
                let found = catalog.find_type(path, None, name).ok()??;
                found.object.or(catalog.definition_of(&found.data_type)).map(|_| found.schema)
            }
            Kind::Collation => {
                Some(catalog.collation(catalog.find_collation(path, None, name)?.id())?.schema)
            }
            Kind::Function | Kind::Column => None,
        }?;
        Some(dotted([catalog.name_of(schema), name]))
    }
}

/// [`mentions`] in an expression.
pub fn expression_mentions(expression: &str) -> Result<Vec<Mention>> {
    let mut all = mentions(&format!("{SELECT}{expression}"))?;
    all.iter_mut()
        .for_each(|it| it.span = it.span.start - SELECT.len()..it.span.end - SELECT.len());
    Ok(all)
}

/// The names in a query, but for references to its own common table expressions.
pub fn mentions(query: &str) -> Result<Vec<Mention>> {
    let statements = tidepool_query::parse(query)?;
    let nodes: Vec<&NodeEnum> = statements.iter().map(|statement| &statement.node).collect();
    let tokens = tidepool_query::scan_tokens(query).map_err(SqlError::internal)?;
    let mut walk = Walk { tokens: &tokens, common_tables: Vec::new(), found: Vec::new() };
    // The generic form of the tree reaches every kind of node, now and in later grammars.
    tidepool_query::with_deep_stack(|| serde_json::to_value(nodes).map(|tree| walk.visit(&tree)))
        .map_err(SqlError::internal)?;
    Ok(walk.found)
}

struct Walk<'a> {
    tokens: &'a [ast::ScanToken],
    common_tables: Vec<String>,
    found: Vec<Mention>,
}

impl Walk<'_> {
    fn visit(&mut self, node: &Json) {
        let Json::Object(fields) = node else {
            return items(node).iter().for_each(|item| self.visit(item));
        };
        let outer_tables = self.common_tables.len();
        let with = &node["with_clause"];
        let tables = items(&with["ctes"]).iter().map(|table| &table["node"]["CommonTableExpr"]);
        if with["recursive"] == true {
            self.common_tables.extend(tables.clone().map(|table| text(&table["ctename"])));
        }
        for table in tables {
            self.visit(table);
            self.common_tables.push(text(&table["ctename"]));
        }
        for (name, field) in fields {
            match name.as_str() {
                // FOR UPDATE OF names entries of the FROM list, and not relations.
                "with_clause" | "locked_rels" => continue,
                "RangeVar" | "relation" if field.is_object() => self.note_relation(field),
                "type_name" if field.is_object() => {
                    self.note(Kind::Type, words(&field["names"]), field)
                }
                "FuncCall" => self.note(Kind::Function, words(&field["funcname"]), field),
                "CollateClause" => self.note(Kind::Collation, words(&field["collname"]), field),

                "ColumnRef" => self.note(Kind::Column, words(&field["fields"]), field),
                _ => {}
            }
            self.visit(field);
        }
        self.common_tables.truncate(outer_tables);
    }

    fn note_relation(&mut self, relation: &Json) {
        let parts = ["catalogname", "schemaname", "relname"].map(|part| text(&relation[part]));
        let parts: Vec<_> = parts.into_iter().filter(|part| !part.is_empty()).collect();
        if !matches!(&parts[..], [name] if self.common_tables.contains(name)) {
            self.note(Kind::Relation, parts, relation);
        }
    }

    fn note(&mut self, kind: Kind, parts: Vec<String>, node: &Json) {
        let location = node["location"].as_i64().unwrap_or(-1);
        let Ok(first) = self.tokens.binary_search_by_key(&location, |token| token.start.into())
        else {
            return;
        };
        // The place of a COLLATE clause is that of its keyword.
        let first = first + usize::from(kind == Kind::Collation);
        let Some(last) = self.tokens.get(first + 2 * parts.len().saturating_sub(1)) else { return };
        let span = self.tokens[first].start as usize..last.end as usize;
        self.found.push(Mention { kind, parts, span });
    }
}

pub fn items(list: &Json) -> &[Json] {
    list.as_array().map_or(&[], Vec::as_slice)
}

fn text(string: &Json) -> String {
    string.as_str().unwrap_or_default().to_owned()
}

/// The parts of a dotted name. A star is an empty part.
fn words(list: &Json) -> Vec<String> {
    items(list).iter().map(|item| text(&item["node"]["String"]["sval"])).collect()
}
