//! The calls that releases before format 12 answered otherwise. See `query/src/bind/doubtful.rs`.
//!
//! Those ignored the domains of arguments, rounded the default of a polymorphic parameter, and in PL/pgSQL took
//! `name.field` for a variable of the block `name` even if a record had that name. This is told from the catalog alone,
//! so that the upgrade locks no other table: a prepared transaction may hold it.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{
    Answers, Catalog, ColumnDefault, Function, Index, IndexSource, Language, Object, ObjectId,
    StoredSql, Table,
};

/// The parts of a table that such a release has computed.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct OldCalls {
    pub indexes: Vec<ObjectId>,
    columns: Vec<u16>,
    /// Its other expressions have today's answers.
    is_rest_current: bool,
}

impl Table {
    /// For a definition that such a release has stored.
    pub(crate) fn note_old_calls(&mut self) {
        let generated = self
            .live_columns()
            .filter(|(_, column)| matches!(column.default, Some(ColumnDefault::Generated(_))));
        let is_rest_current = self.answers == Answers::Current;
        self.old_calls = Some(OldCalls {
            indexes: self.indexes.iter().map(|it| it.id).collect(),
            columns: generated.map(|it| it.0).collect(),
            is_rest_current,
        });
        if is_rest_current && self.has_answers() {
            self.answers = Answers::Old;
        }
    }

    /// Given that its answers were old: whether those of built-in functions were too.
    pub fn had_old_built_ins(&self) -> bool {
        !self.old_calls.iter().any(|it| it.is_rest_current)
    }
}

impl Catalog {
    pub fn table_has_old_calls(&self, table: &Table) -> bool {
        self.key_has_old_calls(table)
            || table.live_columns().any(|(at, _)| self.column_has_old_calls(table, at))
            || table.indexes.iter().any(|index| self.index_has_old_calls(table, index))
    }

    pub fn index_has_old_calls(&self, table: &Table, index: &Index) -> bool {
        table.old_calls.iter().any(|it| it.indexes.contains(&index.id))
            && index.texts().any(|text| self.reaches_changed_function(text))
    }

    pub fn column_has_old_calls(&self, table: &Table, position: u16) -> bool {
        table.old_calls.iter().any(|it| it.columns.contains(&position))
            && matches!(&table.column(position).default,
                Some(ColumnDefault::Generated(text)) if self.reaches_changed_function(text))
    }

    /// Of its partition key.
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
    let bare =
        |text: &str| text.to_lowercase().replace(|it: char| it.is_whitespace() || it == '"', "");
    let (name, body) = (bare(&function.name), bare(&function.body));
    let labels = body.split("<<").skip(1).filter_map(|rest| Some(rest.split_once(">>")?.0));
    function.inputs().any(|it| it.default.is_some() && it.data_type.is_polymorphic())
        || function.language == Language::PlPgSql
            && labels.chain([name.as_str()]).any(|label| body.contains(&format!("{label}.")))
}
