//! Prints definitions for a search path that lacks an extension's schema, as a dump's does.
//!
//! Here an operator is found by the types of its operands. PostgreSQL looks for it on the path, and
//! would take `=` on `citext` for that of `text`. So each use is written `OPERATOR(schema.=)`, in
//! brackets, since that binds otherwise. Syntax that has no place for a schema, such as IN, is first
//! written out as the operators that it stands for.

use std::ops::Range;

use serde_json::Value as Json;
use tidepool_catalog::{Catalog, Object, ObjectId, Place, Relation, Viewer};
use tidepool_query::ast::{AExprKind, SubLinkType, Token};
use tidepool_types::{Context, Result, SqlError, Value, quote_identifier};

use crate::context::Ddl;
use crate::follow::Setting;
use crate::text::{self, Edit, items};
use crate::tokens::Tokens;

/// The functions that print the SQL which some object keeps, given its id or that of a part of it.
pub const PRINTERS: [&str; 8] = [
    "pg_get_expr",
    "pg_get_functiondef",
    "pg_get_constraintdef",
    "pg_get_indexdef",
    "pg_get_triggerdef",
    "pg_get_partkeydef",
    "pg_get_function_sqlbody",
    "pg_get_function_arguments",
];

impl Ddl<'_> {
    /// The viewer and the first argument for one of the [`PRINTERS`], with which it prints rightly.
    pub fn prepare_printing(
        &self,
        name: &str,
        arguments: &[Value],
    ) -> Result<(Viewer, Option<Value>)> {
        let mut viewer = self.environment().viewer;
        let is_expression = name == "pg_get_expr";
        let catalog = self.catalog();
        let id = arguments[usize::from(is_expression)].as_int().map_or(0, |id| id as u32);
        let written = if is_expression { arguments[0].as_str()? } else { "" };
        if let Some(bound) = self.local_bound(ObjectId(id), written) {
            return Ok((viewer, Some(bound.into())));
        }
        let Some(holder) = holder_of(&catalog, ObjectId(id), written) else {
            return Ok((viewer, None));
        };
        let mut spelled = self.as_printed(holder)?;
        if spelled == *holder {
            return Ok((viewer, None));
        }
        if is_expression {
            let short = |text: &str| viewer.shortened(text);
            let (written, old, new) = (short(written), holder.texts(), spelled.texts());
            let pairs = old.iter().zip(&new).map(|(old, new)| (short(old.1), new.1));
            let within = Vec::from_iter(pairs.filter(|it| written.contains(&it.0)));
            let Some((old, new)) = within.iter().max_by_key(|it| it.0.len()) else {
                return Ok((viewer, None));
            };
            // The text is all that tells which of them is meant.
            if within.iter().any(|other| other.0 == *old && other.1 != *new) {
                let name = holder.name();
                let what = format_args!(
                    "printing {old}, which calls different overloads in two parts of {name},"
                );
                return Err(
                    SqlError::unsupported(what).with_hint("Define one of them anew, with casts.")
                );
            }
            let text = written.replacen(old, new, 1);
            return Ok((viewer, Some(text.into())));
        }
        if let Object::Function(function) = &mut spelled {
            std::sync::Arc::make_mut(function).definition = catalog.function_definition(function);
        }
        viewer.catalog = catalog.with([(spelled.id(), Some(spelled))]);
        Ok((viewer, None))
    }

    /// A partition's bound in the session's time zone, if that is what is `written`.
    fn local_bound(&self, id: ObjectId, written: &str) -> Option<String> {
        let catalog = self.catalog();
        let bound = &catalog.table(id)?.partition.as_ref()?.bound;
        let key = catalog.ancestors_of(id).next()?.partitioning.as_ref()?;
        let local =
            Context { time_zone: self.host.context().time_zone.clone(), ..Context::default() };
        (bound.definition(key, &Context::default()) == written)
            .then(|| bound.definition(key, &local))
    }

    /// With texts that mean the same to whoever reads them anew under this session's path.
    pub fn as_printed(&self, holder: &Object) -> Result<Object> {
        self.with_extension_names(&self.with_exact_names(holder)?)
    }

    /// Each by its name, with its schema's.
    fn hidden_extensions(&self) -> Vec<(String, String)> {
        let catalog = self.catalog();
        let searched = catalog.schemas_to_search(&self.path, None);
        let hidden = catalog.extensions().filter(|it| !searched.contains(&it.schema));
        hidden
            .map(|it| (it.name.clone(), quote_identifier(catalog.name_of(it.schema)).into()))
            .collect()
    }

    fn with_extension_names(&self, holder: &Object) -> Result<Object> {
        let (hidden, mut spelled) = (self.hidden_extensions(), holder.clone());
        if hidden.is_empty() {
            return Ok(spelled);
        }
        let schema_of = |name: &str| hidden.iter().find(|it| it.0 == name).map(|it| it.1.as_str());
        let environment = &self.trusted_environment();
        for (place, text, _) in spelled.texts_mut() {
            // Each round takes the outermost uses, and the next finds those inside.
            while let Some(meaning) = (Setting { holder, place, environment }).meaning_of(text)? {
                // Another extension's `=` has no stand-in, so PostgreSQL refuses that by itself.
                if meaning.joined_by.contains(&"citext") && schema_of("citext").is_some() {
                    let what =
                        format_args!("dumping a USING or NATURAL JOIN of citext, as in {text},");
                    return Err(SqlError::unsupported(what).with_hint(
                        "It would be restored to compare text. Write the join with ON.",
                    ));
                }
                let uses = meaning.of_extensions.iter();
                let uses =
                    Vec::from_iter(uses.filter_map(|&(at, name)| Some((at, schema_of(name)?))));
                match Round::edits(text, matches!(place, Place::Query | Place::Body), &uses)? {
                    edits if edits.is_empty() => break,
                    edits => *text = text::apply(text, edits),
                }
            }
        }
        if let Object::Table(table) = &mut spelled {
            let table = std::sync::Arc::make_mut(table);
            for exclusion in &mut table.exclusions {
                let index = table.indexes.iter().filter(|index| index.id == exclusion.index);
                for (operator, part) in
                    exclusion.operators.iter_mut().zip(index.flat_map(|it| &it.parts))
                {
                    let own =
                        part.data_type.extension().filter(|_| part.data_type.element().is_none());
                    if let Some(schema) = own.and_then(schema_of) {
                        *operator = format!("OPERATOR({schema}.{operator})");
                    }
                }
            }
        }
        Ok(spelled)
    }
}

/// What has the id, or a part with it. A domain's default comes with no id.
fn holder_of<'c>(catalog: &'c Catalog, id: ObjectId, default: &str) -> Option<&'c Object> {
    if let Some(Relation::Index(table, _)) = catalog.relation(id) {
        return catalog.object(table.id);
    }
    let has_it = |object: &&Object| match object {
        Object::Table(table) => {
            table.checks.iter().any(|it| it.id == id) || table.triggers.iter().any(|it| it.id == id)
        }
        Object::Domain(domain) => {
            domain.checks.iter().any(|it| it.id == id) || domain.default.as_deref() == Some(default)
        }
        _ => false,
    };
    catalog.object(id).or_else(|| catalog.objects().find(has_it))
}

struct Round<'a> {
    tokens: Tokens<'a>,
    /// Where an extension's operator or function is used, and the schema that it needs.
    uses: &'a [(i32, &'a str)],
    edits: Vec<Edit>,
}

impl Round<'_> {
    fn edits(text: &str, is_statement: bool, uses: &[(i32, &str)]) -> Result<Vec<Edit>> {
        if uses.is_empty() {
            return Ok(Vec::new());
        }
        let nodes = match is_statement {
            true => tidepool_query::parse(text)?.into_iter().map(|it| it.node).collect(),
            false => vec![tidepool_query::parse_expression(text)?],
        };
        let mut round = Round { tokens: Tokens::of(text)?, uses, edits: Vec::new() };
        let visit = || round.visit(&serde_json::to_value(&nodes).ok()?);
        // A dump that fails is better than one that means something else.
        tidepool_query::with_deep_stack(visit).ok_or_else(|| {
            SqlError::unsupported(format_args!("giving the operators their schemas in {text}"))
        })?;
        Ok(round.edits)
    }

    fn visit(&mut self, node: &Json) -> Option<()> {
        let Json::Object(fields) = node else {
            return items(node).iter().try_for_each(|it| self.visit(it));
        };
        for (kind, node) in fields {
            let used = self.uses.iter().find(|it| node["location"] == it.0);
            let (before, at) = (self.edits.len(), used.and_then(|it| self.tokens.at(it.0)));
            match (kind.as_str(), used.zip(at)) {
                ("AExpr", Some((&(_, schema), at))) => self.operation(node, at, schema)?,
                ("SubLink", Some((&(_, schema), at))) => self.sublink(node, at, schema)?,
                ("CaseExpr", Some(_)) => self.case(node)?,
                ("ResTarget", _) => self.keep_name(node)?,
                ("FuncCall", Some((&(_, schema), at))) if items(&node["funcname"]).len() == 1 => {
                    let start = self.tokens.span(at, at).start;
                    self.edits.push((start..start, format!("{schema}.")));
                }
                _ => {}
            }
            if self.edits.len() == before {
                self.visit(node)?;
            }
        }
        Some(())
    }

    fn operation(&mut self, node: &Json, at: usize, schema: &str) -> Option<()> {
        use AExprKind::*;
        let Some((symbol, operator)) = qualified(&node["name"], schema) else { return Some(()) };
        let kind = AExprKind::try_from(node["kind"].as_i64()? as i32).ok()?;
        let (left, right) = (&node["lexpr"], &node["rexpr"]);
        if kind == AexprNullif {
            let (own, other) = (self.operand(left)?, self.operand(right)?);
            let text = format!("CASE WHEN {own} = {other} THEN NULL ELSE {own} END");
            return self.replace(at..self.tokens.closing(at + 1)? + 1, &text);
        }
        // A list, and the call that ESCAPE or SIMILAR TO stands for, are not written as expressions.
        let implied =
            Some(&right["node"]["FuncCall"]).filter(|it| it["location"] == node["location"]);
        let parts = match (implied, &right["node"]["List"]["items"]) {
            (Some(call), _) => items(&call["args"]),
            (None, Json::Array(list)) => list,
            _ => std::slice::from_ref(right),
        };
        let first = if left.is_null() { at } else { self.extent(left)?.start };
        let whole = first..self.extent(parts.last()?)?.end;
        let (own, others) = (self.operand(left).unwrap_or_default(), self.operands(parts)?);
        let within = |low, high| format!("{own} >= {low} AND {own} <= {high}");
        let text = match (kind, &others[..]) {
            (AexprOp, _) if !fields_of(left).is_empty() && !fields_of(right).is_empty() => {
                compared_rows(
                    symbol,
                    &self.operands(fields_of(left))?,
                    &self.operands(fields_of(right))?,
                )
            }
            (AexprOp | AexprLike | AexprIlike | AexprSimilar, _) => match implied {
                Some(call) => {
                    let function = word(items(&call["funcname"]).last()?);
                    format!("{own} {operator} pg_catalog.{function}({})", others.join(", "))
                }
                None => format!("{own} {operator} {}", others.concat()).trim_start().to_owned(),
            },
            (AexprOpAny, [array]) => format!("{own} {operator} ANY ({array})"),
            (AexprOpAll, [array]) => format!("{own} {operator} ALL ({array})"),
            (AexprIn, _) => {
                let tests = Vec::from_iter(others.iter().map(|it| format!("{own} {symbol} {it}")));
                tests.join(if symbol == "=" { " OR " } else { " AND " })
            }
            (AexprBetween, [low, high]) => within(low, high),
            (AexprNotBetween, [low, high]) => format!("NOT ({})", within(low, high)),
            (AexprBetweenSym, [low, high]) => {
                format!("{} OR {}", within(low, high), within(high, low))
            }
            (AexprNotBetweenSym, [low, high]) => {
                format!("NOT ({} OR {})", within(low, high), within(high, low))
            }
            (AexprDistinct | AexprNotDistinct, [other]) => {
                let same = match (fields_of(left), fields_of(right)) {
                    ([], _) | (_, []) => {
                        format!("{own} = {other} OR {own} IS NULL AND {other} IS NULL")
                    }
                    (left, right) => {
                        let pairs = self.operands(left)?.into_iter().zip(self.operands(right)?);
                        let same = |(left, right)| format!("{left} IS NOT DISTINCT FROM {right}");
                        Vec::from_iter(pairs.map(same)).join(" AND ")
                    }
                };
                format!("({same}) IS {}TRUE", if kind == AexprDistinct { "NOT " } else { "" })
            }
            _ => return None,
        };
        self.replace(whole, &text)
    }

    /// Writes `CASE x WHEN y` as `CASE WHEN x = y`.
    fn case(&mut self, node: &Json) -> Option<()> {
        let (Range { start, end }, own) = (self.extent(&node["arg"])?, self.operand(&node["arg"])?);
        // With its brackets, it is all that lies between CASE and WHEN.
        let start = (0..start).rfind(|&it| self.tokens.is(it, Token::Case))? + 1;
        let end = (end..self.tokens.indexes().end).find(|&it| self.tokens.is(it, Token::When))?;
        self.edits.push((self.tokens.span(start, end - 1), String::new()));
        for value in items(&node["args"]).iter().map(|arm| &arm["node"]["CaseWhen"]["expr"]) {
            self.replace(self.extent(value)?, &format!("{own} = {}", self.operand(value)?))?;
        }
        Some(())
    }

    /// A column that is named after a NULLIF gets that name before the NULLIF is written out.
    fn keep_name(&mut self, target: &Json) -> Option<()> {
        let mut value = &target["val"]["node"];
        while let Some(around) = value.get("TypeCast").or(value.get("CollateClause")) {
            value = &around["arg"]["node"];
        }
        let call = &value["AExpr"];
        if target["name"] == ""
            && call["kind"] == AExprKind::AexprNullif as i32
            && self.uses.iter().any(|it| call["location"] == it.0)
        {
            let mut end = self.extent(&target["val"])?.end;
            // Those around all of it are no part of its extent.
            let start = self.tokens.at(target["location"].as_i64()? as i32)?;
            end = self.tokens.balanced(start..end)?.end;
            let place = self.tokens.span(end - 1, end - 1).end;
            self.edits.push((place..place, " AS \"nullif\"".to_owned()));
        }
        Some(())
    }

    fn sublink(&mut self, node: &Json, at: usize, schema: &str) -> Option<()> {
        let Some((_, operator)) = qualified(&node["oper_name"], schema) else { return Some(()) };
        let is_query = |&it: &usize| {
            self.tokens.is(it, Token::Ascii40) && !self.tokens.follows(it, Token::Operator)
        };
        let open = (at..self.tokens.indexes().end).find(is_query)?;
        let (close, left) = (self.tokens.closing(open)?, &node["testexpr"]);
        let word =
            if node["sub_link_type"] == SubLinkType::AllSublink as i32 { "ALL" } else { "ANY" };
        let test =
            format!("{} {operator} {word} {}", self.operand(left)?, self.tokens.text(open, close));
        let text = if self.tokens.is(at, Token::Not) { format!("NOT ({test})") } else { test };
        self.replace(self.extent(left)?.start..close + 1, &text)
    }

    fn replace(&mut self, tokens: Range<usize>, text: &str) -> Option<()> {
        let Range { start, end } = self.tokens.balanced(tokens)?;
        let is_bracketed =
            self.tokens.follows(start, Token::Ascii40) && self.tokens.is(end, Token::Ascii41);
        let text = if is_bracketed { text.to_owned() } else { format!("({text})") };
        self.edits.push((self.tokens.span(start, end - 1), text));
        Some(())
    }

    fn operands(&self, nodes: &[Json]) -> Option<Vec<String>> {
        nodes.iter().map(|node| self.operand(node)).collect()
    }

    fn operand(&self, node: &Json) -> Option<String> {
        let Range { start, end } = self.extent(node)?;
        let (text, kind) =
            (self.tokens.text(start, end - 1), node["node"].as_object()?.keys().next()?);
        let stands_alone =
            matches!(kind.as_str(), "ColumnRef" | "TypeCast" | "RowExpr" | "AArrayExpr")
                || end == start + 1;
        Some(if stands_alone { text.to_owned() } else { format!("({text})") })
    }

    /// The tokens of an expression. The parser tells only where its parts start, so this takes more and
    /// more of what follows until that reads as the same.
    fn extent(&self, node: &Json) -> Option<Range<usize>> {
        let (mut places, mut shape) = (Vec::new(), node["node"].clone());
        take_places(&mut shape, &mut places);
        let places = Vec::from_iter(places.into_iter().filter_map(|place| self.tokens.at(place)));
        let (first, last) = (*places.iter().min()?, *places.iter().max()?);
        let is_it = |tokens: &Range<usize>| {
            let found =
                tidepool_query::parse_expression(self.tokens.text(tokens.start, tokens.end - 1));
            found.ok().and_then(|it| serde_json::to_value(it).ok()).is_some_and(|mut found| {
                take_places(&mut found, &mut Vec::new());
                found == shape
            })
        };
        (last..self.tokens.indexes().end)
            .filter_map(|it| self.tokens.balanced(first..it + 1))
            .find(is_it)
    }
}

/// An operator's symbol and its name with the schema, unless it is written so already.
fn qualified<'n>(name: &'n Json, schema: &str) -> Option<(&'n str, String)> {
    let symbol = items(name).last().map_or("=", word);
    let is_done = matches!(items(name), [written, _] if quote_identifier(word(written)) == schema);
    (!is_done).then(|| (symbol, format!("OPERATOR({schema}.{symbol})")))
}

fn compared_rows(symbol: &str, left: &[String], right: &[String]) -> String {
    let mut pairs = left.iter().zip(right).rev();
    let last = pairs.next().map(|(left, right)| format!("{left} {symbol} {right}"));
    pairs.fold(last.unwrap_or_default(), |rest, (left, right)| match symbol {
        "=" => format!("{left} = {right} AND {rest}"),
        "<>" => format!("{left} <> {right} OR {rest}"),
        _ => format!("{left} {} {right} OR {left} = {right} AND ({rest})", &symbol[..1]),
    })
}

/// Removes from a tree all that tells where its parts are in the text.
fn take_places(node: &mut Json, places: &mut Vec<i32>) {
    match node {
        Json::Object(fields) => {
            places.extend(fields.get("location").and_then(Json::as_i64).map(|it| it as i32));
            fields.retain(|name, _| {
                !["location", "list_start", "list_end"].iter().any(|it| name.ends_with(it))
            });
            fields.values_mut().for_each(|field| take_places(field, places));
        }
        Json::Array(items) => items.iter_mut().for_each(|item| take_places(item, places)),
        _ => {}
    }
}

fn fields_of(row: &Json) -> &[Json] {
    items(&row["node"]["RowExpr"]["args"])
}

fn word(name: &Json) -> &str {
    name["node"]["String"]["sval"].as_str().unwrap_or_default()
}
