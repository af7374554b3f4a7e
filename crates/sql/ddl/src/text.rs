//! Editing the SQL text that the catalog keeps.
//!
//! A kept query or expression names each object with its schema, so that it means the same under
//! any search path. Renaming an object or a column edits the texts that name it.

use std::ops::Range;

use serde_json::Value as Json;
use tidepool_catalog::{Catalog, Relation, SearchPath};
use tidepool_query::{NodeEnum, ast};
use tidepool_types::{Result, SqlError, quote_identifier, quote_literal};

/// What turns an expression into a statement.
const SELECT: &str = "SELECT ";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Relation,
    Function,
    Type,
    Column,
    Collation,
    /// A relation's name inside a string, as in `nextval('ids')` or `'accounts'::regclass`.
    QuotedRelation,
}

/// A dotted name in a text.
#[derive(Debug)]
pub struct Mention {
    pub kind: Kind,
    pub parts: Vec<String>,
    pub span: Range<usize>,
    /// For a relation with an alias: how many of its columns that renames, and where it ends.
    pub alias: Option<(usize, usize)>,
}

impl Mention {
    pub fn is(&self, schema: &str, name: &str) -> bool {
        self.parts == [schema, name]
    }

    /// This mention, made to name `parts` instead.
    pub fn spell(&self, parts: &[&str]) -> String {
        let dotted = parts.iter().map(|part| quote_identifier(part)).collect::<Vec<_>>().join(".");
        if self.kind == Kind::QuotedRelation { quote_literal(&dotted) } else { dotted }
    }
}

/// Replaces each name in a query for which `edit` gives a replacement. `edit` may widen its span.
pub fn edit_query(
    query: &str,
    mut edit: impl FnMut(&mut Mention) -> Option<String>,
) -> Result<String> {
    let mut mentions = mentions(query)?;
    mentions.sort_by_key(|mention| std::cmp::Reverse(mention.span.start));
    mentions.dedup_by_key(|mention| mention.span.start);
    let mut edited = query.to_owned();
    for mut mention in mentions {
        tidepool_types::check_interrupt()?;
        if let Some(replacement) = edit(&mut mention) {
            edited.replace_range(mention.span, &replacement);
        }
    }
    Ok(edited)
}

pub fn edit_expression(
    expression: &str,
    edit: impl FnMut(&mut Mention) -> Option<String>,
) -> Result<String> {
    Ok(edit_query(&format!("{SELECT}{expression}"), edit)?.split_off(SELECT.len()))
}

/// An edit that adds the schema to each name of a relation or a user's type.
pub fn qualifier(
    catalog: &Catalog,
    path: &SearchPath,
) -> impl FnMut(&mut Mention) -> Option<String> {
    move |mention| {
        let [name] = &mention.parts[..] else { return None };
        let schema = match mention.kind {
            Kind::Relation | Kind::QuotedRelation => {
                catalog.find_relation(path, None, name).map(Relation::schema)
            }
            Kind::Type => {
                let found = catalog.find_type(path, None, name).ok()??;
                found.object.or(catalog.definition_of(&found.data_type)).map(|_| found.schema)
            }
            Kind::Collation => {
                Some(catalog.collation(catalog.find_collation(path, None, name)?.id())?.schema)
            }
            Kind::Function | Kind::Column => None,
        }?;
        Some(mention.spell(&[catalog.name_of(schema), name]))
    }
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
                "FuncCall" => self.note_call(field),
                "CollateClause" => self.note(Kind::Collation, words(&field["collname"]), field),
                "TypeCast" => self.note_cast(field),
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

    fn note_call(&mut self, call: &Json) {
        let name = words(&call["funcname"]);
        if name.last().is_some_and(|name| ["nextval", "currval", "setval"].contains(&name.as_str()))
        {
            self.note_quoted(&call["args"][0]);
        }
        self.note(Kind::Function, name, call);
    }

    fn note_cast(&mut self, cast: &Json) {
        let name = words(&cast["type_name"]["names"]);
        if name.last().is_some_and(|name| name == "regclass") {
            self.note_quoted(&cast["arg"]);
        }
    }

    fn note_quoted(&mut self, argument: &Json) {
        let constant = &argument["node"]["AConst"];
        let name = constant["val"]["Sval"]["sval"].as_str();
        if let Some(parts) = name.and_then(|name| tidepool_catalog::split_identifiers(name, '.')) {
            self.note(Kind::QuotedRelation, parts, constant);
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
        let dots = if kind == Kind::QuotedRelation { 0 } else { parts.len().saturating_sub(1) };
        let last = first + 2 * dots;
        let end_of = |token: usize| self.tokens.get(token).map(|token| token.end as usize);
        let Some(end) = end_of(last) else { return };
        let alias = node["alias"].as_object().and_then(|alias| {
            let has_as = self.tokens.get(last + 1)?.token() == ast::Token::As;
            Some((items(&alias["colnames"]).len(), end_of(last + 1 + usize::from(has_as))?))
        });
        self.found.push(Mention {
            kind,
            parts,
            span: self.tokens[first].start as usize..end,
            alias,
        });
    }
}

fn items(list: &Json) -> &[Json] {
    list.as_array().map_or(&[], Vec::as_slice)
}

fn text(string: &Json) -> String {
    string.as_str().unwrap_or_default().to_owned()
}

/// The parts of a dotted name. A star is an empty part.
fn words(list: &Json) -> Vec<String> {
    items(list).iter().map(|item| text(&item["node"]["String"]["sval"])).collect()
}
