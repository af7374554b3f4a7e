//! Rewrites a kept text for a catalog in which things have other names, or more columns.
//!
//! Nothing here has to be right for every text. It makes proposals, from the lightest edit to the
//! heaviest, and `follow.rs` takes one only if it binds to what the old text did.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use tidepool_base::Row;
use tidepool_catalog::{Catalog, Object, ObjectId, Place, SearchPath, Viewer};
use tidepool_query::ast::Token;
use tidepool_query::meaning::{FromItem, ItemKind, Meaning, Origin, Reference, Referent, Shown};
use tidepool_types::{Context, Result, Type, Value, quote_identifier, quote_literal};

use crate::context::compose_name;
use crate::text::{self, Edit, Kind, Mention, dotted};
use crate::tokens::Tokens;

#[derive(Clone, Copy)]
pub struct Style {
    /// Every column gets the name of its table, and every parameter its number.
    qualifies: bool,
    /// Aliases give each item of FROM its old look, and hide its new columns under other names.
    aliases: bool,
    /// A whole row is written `item.*`, which no column can be taken for.
    stars: bool,
}

impl Style {
    pub const EACH: [Style; 5] = [
        Style { qualifies: false, aliases: false, stars: false },
        Style { qualifies: true, aliases: false, stars: false },
        Style { qualifies: false, aliases: true, stars: false },
        Style { qualifies: true, aliases: true, stars: false },
        Style { qualifies: true, aliases: false, stars: true },
    ];
}

/// A text, what it meant in one catalog, and the catalog in which it shall mean that.
pub struct Respelling<'a> {
    pub text: &'a str,
    pub holder: ObjectId,
    pub place: Place,
    pub meaning: &'a Meaning,
    pub before: &'a Catalog,
    pub after: &'a Viewer,
}

/// One proposal in the making.
struct Draft<'a> {
    of: &'a Respelling<'a>,
    tokens: Tokens<'a>,
    style: Style,
    edits: Vec<Edit>,
    /// The names that have been changed somewhere, and that an output may have taken its own from.
    changed: BTreeSet<String>,
    /// The names that a new column must not be seen by.
    taken: BTreeSet<String>,
    /// For each item, what its new columns are called.
    added: BTreeMap<usize, Vec<String>>,
}

impl Respelling<'_> {
    /// `literals` are the edits of [`Self::literal_edits`], which are the same in every style.
    pub fn propose(&self, style: Style, literals: &[Edit]) -> Result<String> {
        let tokens = Tokens::of(self.text)?;
        let shown = self.meaning.items.iter().flat_map(|item| &item.columns);
        let taken =
            tokens.indexes().map(|at| tokens.word(at)).chain(shown.map(|it| it.name.to_string()));
        let (taken, edits, (changed, added)) =
            (taken.collect(), literals.to_vec(), Default::default());
        let mut draft = Draft { of: self, tokens, style, edits, changed, taken, added };
        let mentions = match self.place {
            Place::Query | Place::Body => text::mentions(self.text)?,
            _ => text::expression_mentions(self.text)?,
        };
        for mention in &mentions {
            draft.rename_object(mention);
        }
        for (number, item) in self.meaning.items.iter().enumerate() {
            draft.alias_item(number, item);
        }
        for reference in &self.meaning.references {
            if let Some(first) = draft.tokens.at(reference.location) {
                draft.respell_reference(first, &reference.referent);
            }
        }
        draft.rename_fields(&mentions);
        draft.keep_output_names();
        draft.edits.sort_by_key(|(span, _)| (span.start, span.end));
        draft.edits.dedup();
        Ok(text::apply(self.text, draft.edits))
    }

    /// Rewrites the strings that spell a label or an object whose name has changed. The same letters
    /// may be a label in one place and mere text in another, so `bind` is asked about each.
    pub fn literal_edits(
        &self,
        bind: impl Fn(&str) -> Result<Option<Meaning>>,
    ) -> Result<Vec<Edit>> {
        let (tokens, mut edits) = (Tokens::of(self.text)?, Vec::new());
        for at in tokens.indexes().filter(|&at| tokens.is(at, Token::Sconst)) {
            let is_written = |it: &&(_, Type, Value)| {
                let (text, ..): &(tidepool_types::Text, _, _) = it;
                quote_literal(text) == tokens.text(at, at)
            };
            let mut uses: Vec<_> = self.meaning.literals.iter().filter(is_written).collect();
            if uses.iter().all(|it| self.spelled(&it.1, &it.2).is_none_or(|new| new == *it.0)) {
                continue;
            }
            let without = text::apply(self.text, vec![(tokens.span(at, at), "NULL".to_owned())]);
            for other in bind(&without)?.iter().flat_map(|it| &it.literals) {
                uses.iter().position(|it| *it == other).map(|same| uses.remove(same));
            }
            let new = uses.first().and_then(|it| self.spelled(&it.1, &it.2));
            edits.extend(new.map(|new| (tokens.span(at, at), quote_literal(&new))));
        }
        Ok(edits)
    }

    /// A value's stored form has no label in it, and an object's name is looked up when it is shown.
    fn spelled(&self, of: &Type, value: &Value) -> Option<String> {
        let (catalog, mut stored) = (&self.after.catalog, Row::new());
        let of = catalog.enums().fold(of.clone(), |of, new| of.with_definition(&new.data_type()));
        value.write_field(&mut stored);
        let context = Context { names: Some(Rc::new(self.after.clone())), ..Context::default() };
        Some(Value::from_field(stored.fields().next()?, &of).ok()?.to_text(&context))
    }
}

fn column_name(catalog: &Catalog, (relation, position): Origin) -> Option<&str> {
    let column = catalog.relation(relation)?.columns()?.get(usize::from(position))?;
    (!column.dropped).then_some(&column.name)
}

impl<'a> Draft<'a> {
    fn after(&self) -> &'a Catalog {
        &self.of.after.catalog
    }

    /// Puts a dotted name in place of the tokens from `first` to `last`, unless they say it already.
    fn rename(&mut self, first: usize, last: usize, new: &[&str]) {
        let old = Vec::from_iter((first..=last).step_by(2).map(|at| self.tokens.word(at)));
        if old != new {
            self.changed.extend(old.last().filter(|&old| Some(&&**old) != new.last()).cloned());
            self.edits.push((self.tokens.span(first, last), dotted(new.iter().copied())));
        }
    }

    fn rename_object(&mut self, mention: &Mention) -> Option<()> {
        let (before, after, [.., schema, name]) =
            (self.of.before, self.after(), &mention.parts[..])
        else {
            return None;
        };
        let (home, start) = (before.schema_named(schema)?.id, mention.span.start as i32);
        let named = match mention.kind {
            Kind::Relation => before.relation_in(home, name).map(|it| it.id()),
            Kind::Type => before.type_named_in(home, name).ok()??.object,
            Kind::Collation => {
                before.find_collation(&SearchPath::stored(), Some(schema), name).map(Into::into)
            }
            Kind::Function => {
                let mut calls = self.of.meaning.resolutions.iter().flat_map(|it| &it.calls);
                calls.find(|call| call.location == start).map(|call| call.object)
            }
            Kind::Column => return None,
        };
        // The functions of an extension, and a multirange, move only with their schema.
        let object = named.filter(|&id| before.name_of(id) == name).and_then(|id| after.object(id));
        let home = object.and_then(Object::schema).unwrap_or(home);
        let new = [after.name_of(home), object.map_or(name, Object::name)];
        if new != [schema, name] {
            let first = self.tokens.at(start)?;
            self.rename(first, first + 2 * (mention.parts.len() - 1), &new);
        }
        Some(())
    }

    /// What an item is called from now on.
    fn name_of(&self, item: &'a FromItem) -> &'a str {
        let is_kept = self.style.aliases && item.kind != ItemKind::Own;
        let relation = item.named_after.filter(|_| !is_kept).and_then(|id| self.after().object(id));
        relation.map_or(&item.name, Object::name)
    }

    /// What stands before its columns. That has a schema if it had one, or if it needs one.
    fn qualifier(&self, number: usize, had_schema: bool) -> Vec<&'a str> {
        let (items, name) = (&self.of.meaning.items, self.name_of(&self.of.meaning.items[number]));
        let has_namesake = || {
            items
                .iter()
                .any(|it| it.named_after != items[number].named_after && self.name_of(it) == name)
        };
        let relation = items[number].named_after.and_then(|id| self.after().object(id));
        let is_bare = |it: &&Object| it.name() == name && !self.has_new_alias(number);
        let schema = relation
            .filter(is_bare)
            .filter(|_| had_schema || self.style.qualifies && has_namesake());
        schema
            .and_then(Object::schema)
            .map(|id| self.after().name_of(id))
            .into_iter()
            .chain([name])
            .collect()
    }

    fn has_new_alias(&self, number: usize) -> bool {
        let item = &self.of.meaning.items[number];
        let end = self
            .tokens
            .at(item.location)
            .map(|first| self.tokens.after(self.tokens.end_of_name(first)));
        self.edits.iter().any(|edit| Some(&edit.0) == end.as_ref())
    }

    /// What a column is called from now on. `None` if it has been dropped.
    fn shown_as(&self, column: &'a Shown) -> Option<&'a str> {
        let Some((origin, old)) =
            column.origin().and_then(|it| Some((it, column_name(self.of.before, it)?)))
        else {
            return Some(&column.name);
        };
        let (new, kind) =
            (column_name(self.after(), origin)?, self.of.meaning.items[column.source.0].kind);
        let is_kept = self.style.aliases && matches!(kind, ItemKind::Relation | ItemKind::Function);
        Some(if is_kept || column.name != old { &column.name } else { new })
    }

    fn name_for_new_column(&mut self, own: &str) -> String {
        let others = (1..).map(|number| compose_name(own, "", "", number));
        let mut names = std::iter::once(own.to_owned()).chain(others);
        let name =
            names.find(|it| !self.style.aliases || !self.taken.contains(it)).unwrap_or_default();
        self.taken.insert(name.clone());
        name
    }

    /// Writes the item's alias and its list of columns anew, if it has or needs them.
    fn alias_item(&mut self, number: usize, item: &'a FromItem) -> Option<()> {
        if let ItemKind::Join(first) = item.kind {
            return self.alias_join(first, item);
        }
        let list = self.column_list(number, item);
        let mut end = self.tokens.end_of_name(self.tokens.at(item.location)?);
        let mut has_alias = item.named_after.is_none();
        if item.kind == ItemKind::Function {
            end = self.tokens.closing(end + 1)?;
            end += if self.tokens.word(end + 2) == "ordinality" { 2 } else { 0 };
            has_alias =
                self.tokens.is(end + 1, Token::As) || self.tokens.word(end + 1) == *item.name;
        }
        if has_alias {
            let alias = end + 1 + usize::from(self.tokens.is(end + 1, Token::As));
            let may_list = item.kind != ItemKind::Target
                && item.columns.iter().any(|it| it.origin().is_some());
            return may_list.then(|| self.replace_list(alias, &list))?;
        }
        // A function in FROM gives its name to the item, and perhaps to its column.
        let is_renamed = match item.named_after {
            Some(id) => {
                self.after().name_of(id) != self.name_of(item) && self.after().object(id).is_some()
            }
            None => self.changed.contains(&*item.name),
        };
        if is_renamed || !list.is_empty() {
            let alias = format!(" AS {}{}", quote_identifier(self.name_of(item)), bracketed(&list));
            self.edits.push((self.tokens.after(end), alias));
        }
        Some(())
    }

    /// The aliases that the columns of a stored relation need, up to the last that needs one.
    fn column_list(&mut self, number: usize, item: &'a FromItem) -> Vec<String> {
        let relation = item
            .columns
            .first()
            .and_then(|it| it.origin())
            .map(|origin| origin.0)
            .or(item.named_after);
        let relation =
            relation.filter(|_| matches!(item.kind, ItemKind::Relation | ItemKind::Function));
        let Some(relation) = relation.and_then(|id| self.after().object(id)) else {
            return Vec::new();
        };
        let (mut list, mut needed) = (Vec::new(), 0);
        for (position, column) in (0..).zip(relation.columns()).filter(|it| !it.1.dropped) {
            let old = item.columns.iter().find(|it| it.origin() == Some((relation.id(), position)));
            let name =
                old.and_then(|old| self.shown_as(old)).map(str::to_owned).unwrap_or_else(|| {
                    let name = self.name_for_new_column(&column.name);
                    self.added.entry(number).or_default().push(name.clone());
                    name
                });
            needed = if name == column.name { needed } else { list.len() + 1 };
            list.push(name);
        }
        // The count of WITH ORDINALITY comes after them all.
        match item.columns.last().filter(|it| it.origin().is_none() && it.name != "ordinality") {
            Some(count) => list.push(count.name.to_string()),
            None => list.truncate(needed),
        }
        list
    }

    /// A join's aliases go by position, so a table's new columns must get theirs in between.
    fn alias_join(&mut self, first: usize, item: &'a FromItem) -> Option<()> {
        let (tokens, items) = (&self.tokens, &self.of.meaning.items);
        let is_list_of_it = |&at: &usize| {
            let is_edited = |edit: &Edit| edit.0.start == tokens.after(at).start;
            tokens.follows(at - usize::from(tokens.follows(at, Token::As)), Token::Ascii41)
                && tokens.word(at) == *item.name
                && tokens.is(at + 1, Token::Ascii40)
                && !self.edits.iter().any(is_edited)
        };
        let alias = tokens.indexes().find(is_list_of_it).filter(|_| !item.name.is_empty())?;
        let mut added = self.added.range(first..).peekable();
        let mut list = Vec::new();
        for column in item.columns.iter().take((tokens.closing(alias + 1)? - alias) / 2) {
            let source = column.source.0;
            let start = if let ItemKind::Join(first) = items[source].kind { first } else { source };
            while let Some((_, names)) = added.next_if(|it| *it.0 < start) {
                list.extend(names.iter().cloned());
            }
            list.extend(self.shown_as(column).map(str::to_owned));
        }
        self.replace_list(alias, &list)
    }

    fn replace_list(&mut self, alias: usize, list: &[String]) -> Option<()> {
        let last = match self.tokens.is(alias + 1, Token::Ascii40) {
            true => self.tokens.closing(alias + 1)?,
            false => alias,
        };
        self.tokens.indexes().contains(&last).then(|| {
            self.edits.push((
                self.tokens.after(alias).start..self.tokens.after(last).end,
                bracketed(list),
            ))
        })
    }

    fn respell_reference(&mut self, first: usize, referent: &'a Referent) -> Option<()> {
        let last = self.tokens.end_of_name(first);
        match referent {
            Referent::Column(column) => {
                let via = column.via.filter(|_| last > first || self.style.qualifies);
                let mut name =
                    via.map(|via| self.qualifier(via, last > first + 2)).unwrap_or_default();
                name.push(self.shown_as(column)?);
                self.rename(first, last, &name);
            }
            Referent::Row(item, parts) => {
                let mut name = self.qualifier((*item)?, *parts > 1);
                name.drain(..usize::from(first == last && name.len() > 1));
                self.rename(first, first + 2 * (parts - 1), &name);
                if self.style.stars && first == last {
                    self.edits.push((self.tokens.after(last), ".*".to_owned()));
                }
            }
            Referent::Parameter(index, parts) => {
                let [old, new] =
                    [self.of.before, self.after()].map(|it| it.name_of(self.of.holder));
                if self.style.qualifies || *parts > 1 && old != new {
                    let last = first + 2 * (parts - 1);
                    self.changed.insert(self.tokens.word(last));
                    self.edits.push((self.tokens.span(first, last), format!("${}", index + 1)));
                }
            }
            Referent::Field(origin) => {
                self.rename(first, first, &[column_name(self.after(), *origin)?])
            }
            Referent::Output(_) | Referent::Width(_) => {}
        }
        Some(())
    }

    /// The parser gives no place for the name in `(row).field` or in `ON CONFLICT (column)`.
    fn rename_fields(&mut self, mentions: &[Mention]) {
        let references = self.of.meaning.references.iter();
        let parameters: Vec<_> = (references.clone())
            .filter(|it| matches!(it.referent, Referent::Parameter(..)))
            .map(|it| it.location as usize)
            .collect();
        let names = |reference: &'a Reference| match &reference.referent {
            Referent::Field(it) => {
                column_name(self.of.before, *it).zip(column_name(self.after(), *it))
            }
            Referent::Column(column) => Some((&*column.name, self.shown_as(column)?)),
            _ => None,
        };
        let unplaced = references.filter(|it| it.location < 0).filter_map(names);
        let renamed: BTreeMap<_, _> = unplaced.filter(|(old, new)| old != new).collect();
        let mut end_of_conflict = 0;
        for at in self.tokens.indexes() {
            if self.tokens.follows(at, Token::Conflict) {
                end_of_conflict = self.tokens.closing(at).unwrap_or(at);
            }
            let start = self.tokens.span(at, at).start;
            let is_in =
                |it: &Mention| it.span.contains(&start) && !parameters.contains(&it.span.start);
            let is_field = at < end_of_conflict || self.tokens.follows(at, Token::Ascii46);
            if let Some(new) = renamed
                .get(&*self.tokens.word(at))
                .filter(|_| is_field && !mentions.iter().any(is_in))
            {
                self.rename(at, at, &[new]);
            }
        }
    }

    fn keep_output_names(&mut self) {
        for output in self.of.meaning.outputs.iter().filter(|it| !it.has_alias) {
            let Some(first) = self.tokens.at(output.location) else { continue };
            let last = self.tokens.end_of_entry(first);
            let is_edited = |edit: &Edit| self.tokens.span(first, last).contains(&edit.0.start);
            if self.changed.contains(&*output.name) && self.edits.iter().any(is_edited) {
                self.edits.push((
                    self.tokens.after(last),
                    format!(" AS {}", quote_identifier(&output.name)),
                ));
            }
        }
    }
}

fn bracketed(names: &[String]) -> String {
    let names = Vec::from_iter(names.iter().map(|name| quote_identifier(name)));
    if names.is_empty() { String::new() } else { format!("({})", names.join(", ")) }
}
