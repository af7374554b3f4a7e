//! The calls that releases before format 12 answered otherwise. See `query/src/bind/doubtful.rs`.
//!
//! Those ignored the domains of arguments, rounded the default of a polymorphic parameter, let a built-in of PostgreSQL 16
//! or later hide a user's function, and in PL/pgSQL took
//! `name.field` for a variable of the block `name` even if a record had that name. This is told from the catalog alone,
//! so that the upgrade locks no other table: a prepared transaction may hold it.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tidepool_types::{Type, stored_form};

use crate::{
    Catalog, Column, Function, Index, IndexSource, Language, Object, ObjectId, StoredSql, Table,
};

/// The indexes of a table that such a release has filled.
///
/// Whether an index has such a call is a guess, so all that follows from it is a rebuild. Generated columns and
/// partitions stay as they were written, as they do when a function is replaced.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct OldCalls {
    /// Until [`Catalog::decide_doubts`], these are judged by the present functions.
    undecided: Vec<ObjectId>,
    unverified: Vec<ObjectId>,
    /// An earlier release listed some of the unverified ones here.
    colliding: Vec<ObjectId>,
    /// Stored at the end of the definition.
    #[serde(with = "stored_form::omitted")]
    pub(crate) untried: Vec<ObjectId>,
}

/// What the upgrade has made of an index that may have such a call. Until it is rebuilt, no query reads it, and if it
/// is a constraint it takes no new keys.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Doubt {
    Untried,
    /// Its expressions failed, or may need a client's settings, or today's answers break its constraint.
    Unverified,
}

impl OldCalls {
    /// For a definition that such a release has stored.
    pub(crate) fn all_of(table: &Table) -> OldCalls {
        OldCalls {
            undecided: table.indexes.iter().map(|it| it.id).collect(),
            ..OldCalls::default()
        }
    }

    pub fn set(&mut self, index: ObjectId, doubt: Option<Doubt>) {
        for list in
            [&mut self.undecided, &mut self.untried, &mut self.unverified, &mut self.colliding]
        {
            list.retain(|&it| it != index);
        }
        match doubt {
            Some(Doubt::Untried) => self.untried.push(index),
            Some(Doubt::Unverified) => self.unverified.push(index),
            None => {}
        }
    }
}

impl Catalog {
    pub fn doubt_about(&self, table: &Table, index: &Index) -> Option<Doubt> {
        let OldCalls { undecided, untried, unverified, colliding } = &table.old_calls;
        let lists = [
            (untried, Doubt::Untried),
            (unverified, Doubt::Unverified),
            (colliding, Doubt::Unverified),
        ];
        let recorded = lists.into_iter().find(|it| it.0.contains(&index.id));
        recorded.map(|it| it.1).or_else(|| {
            let has_old_calls = |text| self.has_old_calls(table, text);
            (index.ignores_a_class()
                || undecided.contains(&index.id) && index.texts().any(has_old_calls))
            .then_some(Doubt::Untried)
        })
    }

    fn has_old_calls(&self, table: &Table, text: &StoredSql) -> bool {
        self.may_answer_otherwise(table, text) || self.reaches_mended_sql(text)
    }

    /// Whether its parts may get other types when it is rebuilt.
    pub fn may_have_old_types(&self, index: &Index) -> bool {
        index.ignores_a_class() || index.texts().any(|it| self.may_have_widened(&it.uses))
    }

    /// The old indexes whose doubt a change of functions or domains could still raise or lift.
    pub fn undecided_indexes<'a>(&self, table: &'a Table) -> impl Iterator<Item = &'a Index> {
        table.indexes.iter().filter(|index| {
            table.old_calls.undecided.contains(&index.id)
                && index.texts().flat_map(|it| &it.uses).any(|&id| self.function(id).is_some())
        })
    }

    /// The table with its doubts recorded. From then on nothing raises one, and only a rebuild lifts one.
    pub fn decide_doubts(&self, table: &Table) -> Table {
        let mut decided = table.clone();
        for index in self.undecided_indexes(table) {
            decided.old_calls.set(index.id, self.doubt_about(table, index));
        }
        decided
    }

    /// Whether such a release may have put its rows in other partitions than this one would.
    pub fn key_has_old_calls(&self, table: &Table) -> bool {
        table.partitioning.iter().flat_map(|it| &it.key).any(|part| {
            matches!(&part.source, IndexSource::Expression(text) if self.has_old_calls(table, text))
        })
    }

    pub fn has_old_polymorphic_defaults(&self) -> bool {
        self.functions().any(|it| !it.has_only_new_calls && has_polymorphic_default(it))
    }

    /// Whether such a release may have given a narrower type to a query or an expression that uses these.
    pub fn may_have_widened(&self, uses: &[ObjectId]) -> bool {
        let (mut waiting, mut seen) = (uses.to_vec(), BTreeSet::new());
        while let Some(id) = waiting.pop() {
            match self.object(id).filter(|_| seen.insert(id)) {
                Some(Object::Function(it)) if has_polymorphic_default(it) => return true,
                Some(Object::View(view)) => waiting.extend(&view.depends_on),
                Some(Object::Table(table)) => {
                    waiting.extend(table.materialized.iter().flat_map(|it| &it.view.depends_on))
                }
                _ => {}
            }
        }
        false
    }

    fn may_answer_otherwise(&self, table: &Table, text: &StoredSql) -> bool {
        self.reaches_changed_function(table, text) || self.may_cast_over_collate(text)
    }

    /// Such a release gave `(s COLLATE x)::d` the domain's collation.
    fn may_cast_over_collate(&self, text: &StoredSql) -> bool {
        let collates = |text: &str| words_of(&text.to_lowercase()).contains(&"collate");
        let is_collated = |&id: &ObjectId| self.domain(id).is_some_and(|it| it.collation.is_some());
        text.uses.iter().any(is_collated) && collates(text)
            || self.old_functions_reached(text).iter().any(|function| {
                let definition = function.definition.to_lowercase();
                collates(&definition)
                    && self.domains().any(|it| {
                        it.collation.is_some() && definition.contains(&it.name.to_lowercase())
                    })
            })
    }

    fn reaches_changed_function(&self, table: &Table, text: &StoredSql) -> bool {
        let functions = self.old_functions_reached(text);
        functions.iter().any(|it| may_have_changed(it) || self.may_be_chosen_by_a_domain(it))
            || functions.iter().any(|it| it.is_polymorphic())
                && self.reaches_domain(table, text, &functions)
    }

    fn reaches_mended_sql(&self, text: &StoredSql) -> bool {
        self.old_functions_reached(text).iter().any(|it| self.may_use_mended_sql(it))
    }

    /// A body is bound only when it runs, so it is taken to call every function that it mentions.
    fn old_functions_reached(&self, text: &StoredSql) -> Vec<&Function> {
        let mut reached = Vec::<&Function>::new();
        let mut seen = BTreeSet::from_iter(text.uses.iter().copied());
        let mut waiting = Vec::from_iter(seen.iter().filter_map(|&id| self.function(id)));
        while let Some(function) = waiting.pop() {
            if function.has_only_new_calls {
                continue;
            }
            reached.push(function);
            let definition = function.definition.to_lowercase();
            for object in self.objects() {
                if let Object::Function(callee) = object
                    && definition.contains(&callee.name.to_lowercase())
                    && seen.insert(callee.id)
                {
                    waiting.push(callee);
                }
            }
        }
        reached
    }

    /// Whether a value of a domain may occur in the text, or in the functions that it reaches.
    fn reaches_domain(&self, table: &Table, text: &StoredSql, functions: &[&Function]) -> bool {
        if self.domains().next().is_none() {
            return false;
        }
        let plain = |text: &str| text.to_lowercase().replace('"', "");
        let has_domain = |it: &Column| it.domain.is_some() || has_fields(&it.data_type);
        let own = plain(&text.text);
        let takes_whole_row = own.contains(".*") || own.contains(&plain(&table.name));
        let definitions = Vec::from_iter(functions.iter().map(|it| plain(&it.definition)));
        let mut parameters = functions.iter().flat_map(|it| &it.parameters);
        let mut sources = self.objects().filter(|it| {
            matches!(it, Object::Domain(_) | Object::Composite(_))
                || self.columns_of_row(it.id()).iter().any(has_domain)
        });
        (table.columns.iter())
            .any(|it| has_domain(it) && (takes_whole_row || own.contains(&plain(&it.name))))
            || parameters.any(|it| it.domain.is_some() || has_fields(&it.data_type))
            || functions.iter().any(|it| it.result_domain.is_some())
            || sources.any(|source| {
                let name = plain(source.name());
                source.id() != table.id && text.uses.contains(&source.id())
                    || definitions.iter().any(|it| it.contains(&name))
            })
    }

    /// Too many answers of queries were mended to tell them apart, so any subquery, view or aggregate counts.
    fn may_use_mended_sql(&self, function: &Function) -> bool {
        const MENDED: [&str; 8] = [
            "pg_typeof",
            "diagnostics",
            "quote_literal",
            "quote_nullable",
            "over",
            "rollup",
            "cube",
            "grouping",
        ];
        let body = function.body.to_lowercase();
        let words = words_of(&body);
        let selects = |words: &[&str]| words.iter().filter(|it| **it == "select").count();
        let has_subquery = match function.language {
            Language::Sql => selects(&words) > 1,
            _ => body
                .split(';')
                .map(words_of)
                .any(|it| selects(&it) > usize::from(it.contains(&"into"))),
        };
        function.aggregation.is_some()
            || words.iter().any(|it| MENDED.contains(it))
            || has_subquery
            || words.contains(&"from")
                && self.views().any(|it| body.contains(&it.name.to_lowercase()))
    }

    /// Whether an argument's domain could decide which function of its name is called.
    fn may_be_chosen_by_a_domain(&self, function: &Function) -> bool {
        let is_rival = |other: &Object| matches!(other, Object::Function(it) if it.name == function.name && it.id != function.id);
        function.inputs().any(|it| it.domain.is_some())
            && (tidepool_types::Function::exists(&function.name) || self.objects().any(is_rival))
    }
}

fn words_of(text: &str) -> Vec<&str> {
    text.split(|it: char| !it.is_alphanumeric() && it != '_').collect()
}

/// A field may be of a domain.
fn has_fields(data_type: &Type) -> bool {
    match data_type {
        Type::Array(element) => has_fields(element),
        other => matches!(other, Type::Record(_)),
    }
}

fn has_polymorphic_default(function: &Function) -> bool {
    function.inputs().any(|it| it.default.is_some() && it.data_type.is_polymorphic())
}

fn may_have_changed(function: &Function) -> bool {
    has_polymorphic_default(function)
        || tidepool_types::Function::exists(&function.name)
            && tidepool_types::Function::is_newer(&function.name)
        || function.language == Language::PlPgSql && may_name_a_record_like_a_block(function)
}

/// The name would stand before a field, and also where the record is declared.
fn may_name_a_record_like_a_block(function: &Function) -> bool {
    let bare =
        |text: &str| text.to_lowercase().replace(|it: char| it.is_whitespace() || it == '"', "");
    let (name, body) = (bare(&function.name), bare(&function.body));
    let labels = body.split("<<").skip(1).filter_map(|rest| Some(rest.split_once(">>")?.0));
    labels.chain([name.as_str()]).any(|label| {
        let sequels = || body.split(label).skip(1);
        sequels().any(|it| it.starts_with('.'))
            && (sequels().any(|it| !it.starts_with(['.', '>']))
                || function.parameters.iter().any(|it| bare(&it.name) == label))
    })
}
