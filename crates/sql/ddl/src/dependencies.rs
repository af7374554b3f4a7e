//! What depends on what, in one catalog.

use std::sync::Arc;

use tidepool_catalog::{
    Catalog, ColumnDefault, IndexSource, Object, ObjectId, Place, Returns, Table,
};
use tidepool_query::meaning::Origin;
use tidepool_query::{Environment, Expression, Purpose};
use tidepool_types::Result;

use crate::context::Ddl;
use crate::drop::Part;
use crate::follow::{Setting, resting_on};

/// How a part depends on another.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Bond {
    /// It goes along without a word, as an index does with its column.
    Owned,
    /// It goes only with CASCADE.
    Needs,
}

#[derive(Clone)]
pub struct Dependencies {
    /// It may look into everything.
    pub environment: Environment,
}

impl Ddl<'_> {
    pub fn dependencies(&self) -> Dependencies {
        Dependencies { environment: self.trusted_environment() }
    }
}

impl Dependencies {
    pub fn within(&self, catalog: Arc<Catalog>) -> Dependencies {
        let mut other = self.clone();
        other.environment.viewer.catalog = catalog;
        other
    }

    pub fn catalog(&self) -> Arc<Catalog> {
        self.environment.viewer.catalog.clone()
    }

    fn table(&self, id: ObjectId) -> Arc<Table> {
        self.catalog().table(id).expect("the caller has looked").clone()
    }

    pub fn dependents(&self, part: Part) -> Result<Vec<(Part, Bond)>> {
        let catalog = self.catalog();
        let mut found = Vec::new();
        let references = catalog.references_to(part.holder()).filter(|(_, key)| match part {
            Part::Object(_) => true,
            Part::Member(_, index) => key.parent_index == index,
            Part::Column(_, position) => key.parent_columns.contains(&position),
            Part::Default(..) => false,
        });
        found.extend(references.map(|(child, key)| (Part::Member(child.id, key.id), Bond::Needs)));
        // Rows that a key to an ancestor relies on would go with a partition.
        if let Part::Object(id) = part {
            let above = catalog.ancestors_of(id).flat_map(|it| catalog.references_to(it.id));
            found.extend(above.map(|(child, key)| (Part::Member(child.id, key.id), Bond::Needs)));
        }
        for partition in catalog.partitions_of(part.holder()) {
            let copy = match part {
                Part::Object(_) => Some(Part::Object(partition.id)),
                Part::Member(_, id) => {
                    partition.heir_of(id).map(|it| Part::Member(partition.id, it))
                }
                Part::Column(_, position) => Some(Part::Column(partition.id, position)),
                Part::Default(..) => None,
            };
            found.extend(copy.map(|copy| (copy, Bond::Owned)));
        }
        for sequence in catalog.sequences_owned_by(part.holder()) {
            if sequence.owned_by.is_some_and(|(table, at)| Part::Column(table, at).lies_in(part)) {
                found.push((Part::Object(sequence.id), Bond::Owned));
            }
        }
        found.extend(self.entries_of_publications(part).into_iter().map(|it| (it, Bond::Owned)));
        // A definition may name an index as a `regclass`.
        let indexes = catalog.table(part.holder()).into_iter().flat_map(|it| it.index_names());
        for (index, _) in indexes.filter(|it| Part::Member(part.holder(), it.0).lies_in(part)) {
            found.extend(self.users_of(index)?.into_iter().map(|user| (user, Bond::Needs)));
        }
        match part {
            Part::Object(id) => {
                found.extend(self.users_of(id)?.into_iter().map(|user| (user, Bond::Needs)))
            }
            _ if catalog.table(part.holder()).is_none() => {}
            Part::Column(id, position) => {
                self.users_of_column(&self.table(id), position, &mut found)?
            }
            Part::Member(id, member) => {
                // A view that groups by the primary key may read the other columns.
                let mut table = Table::clone(&*self.table(id));
                if table.primary_key.take_if(|key| key.id == member).is_some() {
                    found
                        .extend(self.broken_by(table)?.into_iter().map(|part| (part, Bond::Needs)));
                }
            }
            Part::Default(..) => {}
        }
        Ok(found)
    }

    /// Those that go with a publication or a schema.
    fn entries_of_publications(&self, part: Part) -> Vec<Part> {
        let (catalog, Part::Object(id)) = (self.catalog(), part) else { return Vec::new() };
        if catalog.publication(id).is_some() {
            let listing =
                |table: &Arc<Table>| Some(Part::Member(table.id, table.listing_in(id)?.id));
            return catalog.tables().filter_map(listing).collect();
        }
        let entries =
            catalog.publications().flat_map(|it| it.schemas.iter().map(|entry| (it.id, entry)));
        entries
            .filter(|(_, entry)| entry.1 == id)
            .map(|(holder, entry)| Part::Member(holder, entry.0))
            .collect()
    }

    /// What lies in a schema, or names an object in its types, text or triggers.
    pub fn users_of(&self, id: ObjectId) -> Result<Vec<Part>> {
        let catalog = self.catalog();
        let is_type = |data_type: &tidepool_types::Type| catalog.source_of(data_type) == Some(id);
        let mut users = Vec::new();
        for object in catalog.objects() {
            let uses_it = match object {
                _ if object.schema() == Some(id) => {
                    !matches!(object, Object::Sequence(it) if it.owned_by.is_some())
                }
                _ if let Some(view) = object.query() => {
                    if let Object::Table(materialized) = object {
                        let mut parts = Vec::new();
                        self.users_in_table(materialized, id, &mut parts);
                        // Its indexes. A column goes only with the whole.
                        users.extend(parts.into_iter().filter(|it| matches!(it, Part::Member(..))));
                    }
                    view.depends_on.contains(&id)
                        || view.columns.iter().any(|it| {
                            is_type(&it.data_type)
                                || it.domain == Some(id)
                                || it.collation == Some(id.into())
                        })
                }
                Object::Composite(composite) => {
                    let has_field =
                        composite.definition.fields.iter().any(|field| is_type(&field.1));
                    users.extend(has_field.then_some(Part::Column(composite.id, 0)));
                    false
                }
                Object::Domain(domain) => {
                    let mut table = domain.as_table();
                    table.columns[0].collation = domain.collation;
                    table.columns[0].default =
                        domain.default.clone().map(ColumnDefault::Expression);
                    self.users_in_table(&table, id, &mut users);
                    // What a table would lose as a column or as its default, a domain is.
                    let whole = [Part::Column(domain.id, 0), Part::Default(domain.id, 0)];
                    users.extract_if(.., |part| whole.contains(part)).count() > 0
                }
                Object::Function(function) => {
                    function.parameters.iter().any(|parameter| {
                        is_type(&parameter.data_type) || parameter.domain == Some(id)
                    }) || function.result_domain == Some(id)
                        || matches!(&function.returns, Returns::Value(result) if is_type(result))
                        || function.returns == Returns::RowOf(id)
                        || (function.id != id && function.uses().any(|used| used == id))
                }
                Object::Table(table) if table.id != id => {
                    self.users_in_table(table, id, &mut users);
                    table.inherits == Some(id)
                }
                _ => false,
            };
            if let Object::View(view) = object {
                let triggers = view.triggers.iter().filter(|trigger| trigger.function == id);
                users.extend(triggers.map(|trigger| Part::Member(view.id, trigger.id)));
            }
            users.extend(uses_it.then_some(Part::Object(object.id())));
        }
        Ok(users)
    }

    fn users_in_table(&self, table: &Table, id: ObjectId, users: &mut Vec<Part>) {
        let uses = |text: &tidepool_catalog::StoredSql| text.uses.contains(&id);
        for (position, column) in table.live_columns() {
            users.extend(match &column.default {
                _ if self.catalog().definition_of(&column.data_type) == Some(id)
                    || column.domain == Some(id)
                    || column.collation == Some(id.into()) =>
                {
                    Some(Part::Column(table.id, position))
                }
                Some(ColumnDefault::Generated(text)) if uses(text) => {
                    Some(Part::Column(table.id, position))
                }
                Some(default) if default.uses().contains(&id) => {
                    Some(Part::Default(table.id, position))
                }
                _ => None,
            });
        }
        let mut key = table.partitioning.iter().flat_map(|partitioning| &partitioning.key);
        if key.any(|part| {
            part.collation == Some(id.into())
                || matches!(&part.source, IndexSource::Expression(text) if uses(text))
        }) {
            users.push(Part::Object(table.id));
        }
        let checks =
            table.checks.iter().filter(|check| uses(&check.expression)).map(|check| check.id);
        let indexes = table.indexes.iter().filter(|index| {
            let is_user = |part: &tidepool_catalog::IndexPart| matches!(&part.source, IndexSource::Expression(text) if uses(text));
            let is_trigrams = self.catalog().extension_named("pg_trgm").is_some_and(|it| it.id == id);
            let names_it = |part: &tidepool_catalog::IndexPart| {
                part.collation == Some(id.into())
                    || (is_trigrams && part.operator_class.as_ref().is_some_and(|it| it.ends_with("_trgm_ops")))
            };
            index.parts.iter().any(|part| is_user(part) || names_it(part)) || index.predicate.as_ref().is_some_and(uses)
        });
        let triggers = table
            .triggers
            .iter()
            .filter(|trigger| {
                trigger.function == id || trigger.condition.as_ref().is_some_and(uses)
            })
            .map(|trigger| trigger.id);
        let policies = table.policies.iter().filter(|it| it.texts().any(uses)).map(|it| it.id);
        let members = checks.chain(indexes.map(|index| index.id)).chain(triggers).chain(policies);
        users.extend(members.map(|member| Part::Member(table.id, member)));
    }

    fn users_of_column(
        &self,
        table: &Table,
        position: u16,
        found: &mut Vec<(Part, Bond)>,
    ) -> Result<()> {
        let has = |columns: &[u16]| columns.contains(&position);
        if table.partitioning.as_ref().is_some_and(|key| has(&key.reads)) {
            found.push((Part::Object(table.id), Bond::Needs));
        }
        let owned = (table
            .primary_key
            .iter()
            .filter(|key| has(&key.columns) || has(&key.included))
            .map(|key| key.id))
        .chain(
            table
                .indexes
                .iter()
                .filter(|index| has(&index.reads) || has(&index.included))
                .map(|index| index.id),
        )
        .chain(table.checks.iter().filter(|check| has(&check.reads)).map(|check| check.id))
        .chain(table.foreign_keys.iter().filter(|key| has(&key.columns)).map(|key| key.id));
        found.extend(owned.map(|member| (Part::Member(table.id, member), Bond::Owned)));
        let triggers = table.triggers.iter().filter(|trigger| has(&trigger.update_columns));
        let listings = table.listings.iter().filter(|it| it.columns.as_deref().is_some_and(has));
        let generated = self.generated_columns(table)?.into_iter().filter(|(_, reads)| has(reads));
        let needing = (triggers.map(|trigger| Part::Member(table.id, trigger.id)))
            .chain(listings.map(|listing| Part::Member(table.id, listing.id)))
            .chain(generated.map(|(other, _)| Part::Column(table.id, other)))
            .chain(self.readers_of((table.id, position))?);
        found.extend(needing.map(|part| (part, Bond::Needs)));
        Ok(())
    }

    /// Each generated column, with the columns that it reads.
    pub fn generated_columns(&self, table: &Table) -> Result<Vec<(u16, Vec<u16>)>> {
        let mut generated = Vec::new();
        for (position, column) in table.live_columns() {
            if let Some(ColumnDefault::Generated(text)) = &column.default {
                let bound = Expression::for_stored(
                    text,
                    &self.environment,
                    table,
                    Purpose::Transform,
                    None,
                )?;
                generated.push((position, bound.reads()));
            }
        }
        Ok(generated)
    }

    /// What names a column. Its own table's checks, indexes and generated columns are left out.
    pub fn readers_of(&self, origin: Origin) -> Result<Vec<Part>> {
        self.parts_where(origin.0, |setting, text| {
            Ok(setting.meaning_of(text)?.is_some_and(|it| it.names_column(origin)))
        })
    }

    /// What could no longer be bound if a table were defined like this.
    pub fn broken_by(&self, table: Table) -> Result<Vec<Part>> {
        let (id, imagined) = (table.id, self.catalog().with([(table.id, Some(table.into()))]));
        let environment = &self.within(imagined).environment;
        self.parts_where(id, |setting, text| {
            let then = Setting { environment, ..*setting };
            Ok(then.meaning_of(text)?.is_none() && setting.meaning_of(text)?.is_some())
        })
    }

    fn parts_where(
        &self,
        table: ObjectId,
        holds: impl Fn(&Setting<'_>, &str) -> Result<bool>,
    ) -> Result<Vec<Part>> {
        let (catalog, environment, mut found) = (self.catalog(), &self.environment, Vec::new());
        for holder in
            resting_on(&catalog, &[table].into()).into_iter().filter_map(|id| catalog.object(id))
        {
            for (place, text, _) in holder.texts() {
                let (id, is_own) = (holder.id(), holder.id() == table);
                let part = match place {
                    Place::TriggerCondition(it)
                    | Place::PolicyUsing(it)
                    | Place::RowFilter(it)
                    | Place::PolicyCheck(it) => Part::Member(id, it),
                    _ if is_own => continue,
                    Place::Query
                    | Place::Body
                    | Place::ParameterDefault(_)
                    | Place::PartitionKey(_) => Part::Object(id),
                    Place::Default(position) => Part::Default(id, position),
                    Place::Generated(position) => Part::Column(id, position),
                    Place::IndexPart(it, _) | Place::IndexPredicate(it) | Place::Check(it) => {
                        Part::Member(id, it)
                    }
                };
                if !found.contains(&part) && holds(&Setting { holder, place, environment }, text)? {
                    found.push(part);
                }
            }
        }
        Ok(found)
    }
}
