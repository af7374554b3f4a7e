//! The calls that releases before format 12 answered otherwise. See `query/src/bind/doubtful.rs`.
//!
//! Those ignored the domains of arguments, rounded the default of a polymorphic parameter, and in PL/pgSQL took
//! `name.field` for a variable of the block `name` even if a record had that name. This is told from the catalog alone,
//! so that the upgrade locks no other table: a prepared transaction may hold it.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{Catalog, Function, Index, IndexSource, Language, Object, ObjectId, StoredSql, Table};

/// The indexes of a table that such a release has filled.
///
/// Whether an index has such a call is a guess, so all that follows from it is a rebuild. Generated columns and
/// partitions stay as they were written, as they do when a function is replaced.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct OldCalls {
    untried: Vec<ObjectId>,
    unverified: Vec<ObjectId>,
    colliding: Vec<ObjectId>,
}

/// What the upgrade has made of an index that may have such a call. No query reads it until it is rebuilt.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Doubt {
    Untried,
    /// Its expressions failed, perhaps for want of a client's settings. That says nothing against it, so it still checks writes.
    Unverified,
    /// Today's answers break its constraint.
    Colliding,
}

impl OldCalls {
    /// For a definition that such a release has stored.
    pub(crate) fn all_of(table: &Table) -> OldCalls {
        OldCalls { untried: table.indexes.iter().map(|it| it.id).collect(), ..OldCalls::default() }
    }

    pub fn set(&mut self, index: ObjectId, doubt: Option<Doubt>) {
        for list in [&mut self.untried, &mut self.unverified, &mut self.colliding] {
            list.retain(|&it| it != index);
        }
        match doubt {
            Some(Doubt::Untried) => self.untried.push(index),
            Some(Doubt::Unverified) => self.unverified.push(index),
            Some(Doubt::Colliding) => self.colliding.push(index),
            None => {}
        }
    }
}

impl Catalog {
    pub fn doubt_about(&self, table: &Table, index: &Index) -> Option<Doubt> {
        let OldCalls { untried, unverified, colliding } = &table.old_calls;
        let lists = [
            (untried, Doubt::Untried),
            (unverified, Doubt::Unverified),
            (colliding, Doubt::Colliding),
        ];
        let (_, doubt) = lists.into_iter().find(|it| it.0.contains(&index.id))?;
        index.texts().any(|text| self.reaches_changed_function(text)).then_some(doubt)
    }

    /// Whether such a release may have put its rows in other partitions than this one would.
    pub fn key_has_old_calls(&self, table: &Table) -> bool {
        table.partitioning.iter().flat_map(|it| &it.key).any(|part| {
            matches!(&part.source, IndexSource::Expression(text) if self.reaches_changed_function(text))
        })
    }

    /// A body is bound only when it runs, so it is taken to call every function that it mentions.
    fn reaches_changed_function(&self, text: &StoredSql) -> bool {
        let mut seen = BTreeSet::from_iter(text.uses.iter().copied());
        let mut waiting = Vec::from_iter(seen.iter().filter_map(|&id| self.function(id)));
        while let Some(function) = waiting.pop() {
            if function.has_only_new_calls {
                continue;
            }
            if may_have_changed(function) || self.may_go_by_domains(function) {
                return true;
            }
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
        false
    }

    /// Whether an argument's domain could decide its types, or which function of its name is called.
    fn may_go_by_domains(&self, function: &Function) -> bool {
        let is_rival = |other: &Object| matches!(other, Object::Function(it) if it.name == function.name && it.id != function.id);
        function.is_polymorphic() && self.domains().next().is_some()
            || function.inputs().any(|it| it.domain.is_some())
                && (tidepool_types::Function::exists(&function.name)
                    || self.objects().any(is_rival))
    }
}

fn may_have_changed(function: &Function) -> bool {
    function.inputs().any(|it| it.default.is_some() && it.data_type.is_polymorphic())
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
