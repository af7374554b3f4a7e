//! SQL that a definition keeps, such as a CHECK's condition.

use std::fmt;
use std::ops::Deref;

use serde::{Deserialize, Serialize};

use crate::client_settings::mentions;
use crate::{Catalog, ColumnDefault, Function, IndexSource, Object, ObjectId, Relation, Returns};
use std::collections::BTreeSet;
use std::sync::Arc;

/// Text that must mean tomorrow, to any role, what it meant to the one who wrote it.
///
/// So it names every object with its schema, and its literals need no setting to be read. A name
/// alone does not settle a call, because `bank.norm(email)` may gain an overload that fits better.
/// So a call is resolved only among `uses`, and one that has no schema is of a built-in.
/// DDL that would change what a name in it means respells it: see `ddl/src/follow.rs`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredSql {
    pub text: String,
    /// The functions, types and relations that it names, and the keys that its grouping or ON CONFLICT needs.
    pub uses: Vec<ObjectId>,
}

impl StoredSql {
    /// Text that names only columns and built-ins.
    pub fn plain(text: impl Into<String>) -> StoredSql {
        StoredSql { text: text.into(), uses: Vec::new() }
    }
}

impl Deref for StoredSql {
    type Target = str;

    fn deref(&self) -> &str {
        &self.text
    }
}

impl fmt::Display for StoredSql {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.text.fmt(formatter)
    }
}

/// Where in an object a text is kept. Members of a table go by their ids, and columns by position.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Place {
    /// Of a view, materialized or not.
    Query,
    /// Of a function that was written with RETURN or BEGIN ATOMIC.
    Body,
    ParameterDefault(usize),
    Default(u16),
    Generated(u16),
    PartitionKey(usize),
    IndexPart(ObjectId, usize),
    IndexPredicate(ObjectId),
    Check(ObjectId),
    TriggerCondition(ObjectId),
    PolicyUsing(ObjectId),
    PolicyCheck(ObjectId),
    RowFilter(ObjectId),
}

/// Defines a list of all the SQL that an object keeps, by shared or by mutable reference.
macro_rules! list_texts {
    ($name:ident, $open:path, $iter:ident $(, $mutable:tt)?) => {
        /// Each text, with its place and what it names.
        pub fn $name(&$($mutable)? self) -> Vec<(Place, &$($mutable)? String, &[ObjectId])> {
            let (mut all, mut expressions) = (Vec::new(), Vec::new());
            match self {
                Object::View(view) => {
                    let view = $open(view);
                    all.push((Place::Query, &$($mutable)? view.query, &view.depends_on[..]));
                }
                Object::Function(function) => {
                    let function = $open(function);
                    if let Some(uses) = &function.body_uses {
                        all.push((Place::Body, &$($mutable)? function.body, &uses[..]));
                    }
                    for (at, parameter) in function.parameters.$iter().enumerate() {
                        let default = parameter.default.$iter();
                        expressions.extend(default.map(|it| (Place::ParameterDefault(at), it)));
                    }
                }
                Object::Domain(domain) => {
                    let domain = $open(domain);
                    expressions.extend(domain.default.$iter().map(|it| (Place::Default(0), it)));
                    for check in domain.checks.$iter() {
                        expressions.push((Place::Check(check.id), &$($mutable)? check.expression));
                    }
                }
                Object::Table(table) => {
                    let table = $open(table);
                    for view in table.materialized.$iter().map(|it| &$($mutable)? it.view) {
                        all.push((Place::Query, &$($mutable)? view.query, &view.depends_on[..]));
                    }
                    for (at, column) in (0..).zip(table.columns.$iter()) {
                        expressions.extend(match &$($mutable)? column.default {
                            Some(ColumnDefault::Expression(it)) => Some((Place::Default(at), it)),
                            Some(ColumnDefault::Generated(it)) => Some((Place::Generated(at), it)),
                            _ => None,
                        });
                    }
                    let key = table.partitioning.$iter().flat_map(|it| it.key.$iter().enumerate());
                    let mut parts = Vec::from_iter(key.map(|it| (Place::PartitionKey(it.0), it.1)));
                    for index in table.indexes.$iter() {
                        let (id, own) = (index.id, index.parts.$iter().enumerate());
                        parts.extend(own.map(|(at, part)| (Place::IndexPart(id, at), part)));
                        let predicate = index.predicate.$iter();
                        expressions.extend(predicate.map(|it| (Place::IndexPredicate(id), it)));
                    }
                    for (place, part) in parts {
                        if let IndexSource::Expression(text) = &$($mutable)? part.source {
                            expressions.push((place, text));
                        }
                    }
                    for check in table.checks.$iter() {
                        expressions.push((Place::Check(check.id), &$($mutable)? check.expression));
                    }
                    for listing in table.listings.$iter() {
                        let place = Place::RowFilter(listing.id);
                        expressions.extend(listing.filter.$iter().map(|it| (place, it)));
                    }
                    for trigger in table.triggers.$iter() {
                        let place = Place::TriggerCondition(trigger.id);
                        expressions.extend(trigger.condition.$iter().map(|it| (place, it)));
                    }
                    for policy in table.policies.$iter() {
                        let (id, using, check) = (policy.id, policy.using.$iter(), policy.check.$iter());
                        expressions.extend(using.map(|it| (Place::PolicyUsing(id), it)));
                        expressions.extend(check.map(|it| (Place::PolicyCheck(id), it)));
                    }
                }
                _ => {}
            }
            for (place, StoredSql { text, uses }) in expressions {
                all.push((place, text, &uses[..]));
            }
            all
        }
    };
}

impl Object {
    list_texts!(texts, Arc::as_ref, iter);
    list_texts!(texts_mut, Arc::make_mut, iter_mut, mut);

    /// Whether SQL that was written for `old` finds the same by the same names in this.
    pub fn is_spelled_like(&self, old: &Object) -> bool {
        self.has_names_of(old) && self.columns().len() == old.columns().len()
    }

    /// The same, but that it may have gained columns.
    pub(crate) fn has_names_of(&self, old: &Object) -> bool {
        let mut columns = self.columns().iter().zip(old.columns());
        let has_members = match (self, old) {
            (Object::Enum(new), Object::Enum(old)) => old.definition.labels.iter().all(|old| {
                new.definition
                    .labels
                    .iter()
                    .any(|it| (it.order, &it.name) == (old.order, &old.name))
            }),
            (Object::Table(new), Object::Table(old)) => old
                .index_names()
                .all(|old| new.index_names().all(|new| new.0 != old.0 || new == old)),
            _ => true,
        };
        (self.schema(), self.name()) == (old.schema(), old.name())
            && columns.all(|(new, old)| (&new.name, new.dropped) == (&old.name, old.dropped))
            && has_members
    }

    /// Of a table or view, with those that have been dropped.
    pub fn columns(&self) -> &[crate::Column] {
        match self {
            Object::Table(table) => &table.columns,
            Object::View(view) => &view.columns,
            _ => &[],
        }
    }
}

impl Catalog {
    /// Whether SQL that uses these can have called no other code than it calls now.
    pub fn has_always_run_alike(&self, uses: &[ObjectId]) -> bool {
        uses.iter().filter_map(|&id| self.function(id)).all(|function| {
            function.is_original
                && self.has_always_run_alike(&Vec::from_iter(function.uses()))
                && (function.body_uses.is_some() || {
                    // Any other body finds its callees by name, whenever it runs.
                    let body = function.body.to_lowercase();
                    let is_called = |it: &Arc<Function>| {
                        mentions(&body, &it.name).any(|_| it.id != function.id)
                    };
                    !self.functions().any(is_called)
                })
        })
    }

    /// All that decides what SQL means if it names these objects: they themselves, their schemas,
    /// and the types of their columns, parameters and results.
    pub fn grounds_of(&self, named: impl IntoIterator<Item = ObjectId>) -> BTreeSet<ObjectId> {
        let (mut grounds, mut waiting) = (BTreeSet::new(), Vec::from_iter(named));
        while let Some(id) = waiting.pop() {
            if let Some(Relation::Index(table, _)) = self.relation(id) {
                waiting.push(table.id);
            }
            let Some(object) = self.object(id).filter(|_| grounds.insert(id)) else { continue };
            let mut types = Vec::from_iter(object.columns().iter().map(|it| &it.data_type));
            waiting.extend(object.columns().iter().filter_map(|it| it.domain));
            match object {
                Object::Function(function) => {
                    types.extend(function.parameters.iter().map(|it| &it.data_type));
                    waiting.extend(function.parameters.iter().filter_map(|it| it.domain));
                    waiting.extend(function.result_domain);
                    match &function.returns {
                        Returns::Value(result) => types.push(result),
                        Returns::RowOf(relation) => waiting.push(*relation),
                        _ => {}
                    }
                }
                Object::Domain(domain) => types.push(&domain.base),
                Object::Composite(it) => types.extend(it.definition.fields.iter().map(|it| &it.1)),
                _ => {}
            }
            waiting.extend(types.into_iter().filter_map(|of| self.source_of(of)));
            waiting.extend(object.schema());
        }
        grounds
    }

    /// [`Self::grounds_of`] all that an object names in any way, and of the object itself.
    pub fn grounds_of_definition(&self, object: &Object) -> BTreeSet<ObjectId> {
        self.grounds_of(crate::temporary::named_by(self, object).chain([object.id()]))
    }

    /// [`Self::grounds_of`] all that an object keeps as text, and of the object itself.
    pub fn grounds_of_texts(&self, object: &Object) -> BTreeSet<ObjectId> {
        let texts = object.texts();
        self.grounds_of(texts.iter().flat_map(|text| text.2).copied().chain([object.id()]))
    }
}
