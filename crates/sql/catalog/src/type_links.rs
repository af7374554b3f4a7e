//! Enums and composite types are stored once, in their own rows of the catalog.
//!
//! In memory a column, field or parameter holds its type's whole definition, shared by an `Arc`.
//! Stored that way, `CREATE TYPE t2 AS (a t1, b t1)` would be twice the size of `t1`, and twenty
//! such statements would cost every node gigabytes. So a stored definition holds only a stub with
//! the type's oid, and loading links each stub to the one shared definition. The row type of a
//! table, which a function may take, is linked to the table as it is now in the same way.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidepool_types::{Array, EnumType, RecordType, Type, Value};

use crate::definitions::{Changes, Definitions, Kind, Topic};
use crate::{Catalog, Column, Object, ObjectId};

/// The type of the rows of a table or view: a record of its live columns.
pub fn row_type(relation: ObjectId, name: &str, columns: &[Column]) -> Arc<RecordType> {
    let live = || (0..).zip(columns).filter(|(_, column)| !column.dropped);
    let fields = live().map(|(_, it)| (it.name.as_str().into(), it.data_type.clone())).collect();
    Arc::new(RecordType {
        origins: live().map(|(position, _)| Some((relation.0, position))).collect(),
        numbering: crate::numbering_of(columns),
        domains: live().map(|(_, column)| column.domain.map(|id| id.0)).collect(),
        ..RecordType::named(relation.0, Type::RECORD.array_oid(), name, fields)
    })
}

impl Catalog {
    /// The type as it is now. An enum holds its labels and a row type its fields, which DDL can change.
    pub fn renewed(&self, old: &Type) -> Type {
        let defined = || self.object(ObjectId(old.oid())).and_then(Object::data_type);
        let new = match old {
            Type::Array(element) => Some(self.renewed(element).array()),
            Type::Record(Some(row)) if row.is_anonymous() => {
                let fields = row.fields.iter().map(|(name, of)| (name.clone(), self.renewed(of)));
                let row = RecordType { fields: fields.collect(), ..RecordType::clone(row) };
                Some(Type::Record(Some(Arc::new(row))))
            }
            Type::Record(Some(row)) => defined().or_else(|| self.row_type_of(ObjectId(row.oid))),
            Type::Enum(_) => defined(),
            _ => None,
        };
        new.unwrap_or_else(|| old.clone())
    }

    /// The value with the present names of the labels in it, if one has been renamed since it was read.
    pub fn relabelled(&self, value: &Value, of: &Type) -> Option<Value> {
        match (value, of) {
            (Value::Enum(old), Type::Enum(_)) => {
                let Type::Enum(present) = self.renewed(of) else { return None };
                let label = present.labels.iter().find(|it| it.order == old.order)?;
                (label.name != old.name).then(|| Value::Enum(label.clone()))
            }
            (Value::Array(array), Type::Array(element))
                if matches!(**element, Type::Enum(_) | Type::Record(_)) =>
            {
                let elements = self.all_relabelled(&array.elements, |_| element)?;
                Some(Array { elements, ..Array::clone(array) }.into())
            }
            (Value::Record(row), _) => {
                let values = self.all_relabelled(&row.values, |at| {
                    row.of.fields.get(at).map_or(&Type::Unknown, |it| &it.1)
                })?;
                Some(Value::record(row.of.clone(), values))
            }
            _ => None,
        }
    }

    fn all_relabelled<'t>(
        &self,
        values: &[Value],
        type_at: impl Fn(usize) -> &'t Type,
    ) -> Option<Vec<Value>> {
        let mut all = None;
        for (at, value) in values.iter().enumerate() {
            if let Some(new) = self.relabelled(value, type_at(at)) {
                all.get_or_insert_with(|| values.to_vec())[at] = new;
            }
        }
        all
    }

    pub fn row_type_of(&self, relation: ObjectId) -> Option<Type> {
        let relation = self.relation(relation)?;
        Some(Type::Record(Some(row_type(relation.id(), relation.name(), relation.columns()?))))
    }
}

impl Object {
    /// The types of its columns, fields, parameters and result.
    pub fn types_mut(&mut self) -> Vec<&mut Type> {
        match self {
            Object::Table(table) => {
                let table = Arc::make_mut(table);
                let key = table.partitioning.iter_mut().flat_map(|it| &mut it.key);
                let parts = table.indexes.iter_mut().flat_map(|index| &mut index.parts).chain(key);
                let shown = table.materialized.iter_mut().flat_map(|it| &mut it.view.columns);
                let columns = table.columns.iter_mut().chain(shown);
                let columns = columns.map(|column| &mut column.data_type);
                columns.chain(parts.map(|part| &mut part.data_type)).collect()
            }
            Object::View(view) => {
                Arc::make_mut(view).columns.iter_mut().map(|column| &mut column.data_type).collect()
            }
            Object::Function(function) => Arc::make_mut(function).types_mut().collect(),
            Object::Domain(domain) => vec![&mut Arc::make_mut(domain).base],
            Object::Composite(composite) => {
                let definition = Arc::make_mut(&mut Arc::make_mut(composite).definition);
                definition.fields.iter_mut().map(|field| &mut field.1).collect()
            }
            _ => Vec::new(),
        }
    }
}

/// The object as it is stored.
pub(crate) fn unlinked(object: &Object) -> Object {
    let mut object = object.clone();
    replace_defined(&mut object, &|defined| match defined {
        Type::Enum(it) => {
            Type::Enum(Arc::new(EnumType { labels: Vec::new(), name: it.name.clone(), ..**it }))
        }
        Type::Record(Some(it)) => Type::Record(Some(Arc::new(RecordType::named(
            it.oid,
            it.array_oid,
            &it.name,
            Vec::new(),
        )))),
        other => other.clone(),
    });
    object
}

/// Replaces the stubs of changes that were read from their rows, adds the objects that they leave with an old copy of a type, and
/// takes out what is as it was.
pub(crate) fn link_stored(base: &Definitions, changes: &mut Changes) {
    let is_type =
        |&id: &ObjectId| matches!(base.get(id), Some(Object::Enum(_) | Object::Composite(_)));
    match changes.keys().any(is_type) {
        true => include(changes, base.about(Topic::All)),
        false => include(changes, takers_of_rows(base)),
    }
    link_those(base, changes, |_| true);
    changes.retain(|&id, object| base.get(id) != object.as_ref());
}

/// The objects of another database, with whole types in place of the stubs that are stored.
pub fn linked(objects: &[Object]) -> BTreeMap<ObjectId, Object> {
    let mut objects = objects.iter().map(|it| (it.id(), Some(it.clone()))).collect();
    link_stored(&Definitions::default(), &mut objects);
    objects.into_iter().filter_map(|(id, object)| Some((id, object?))).collect()
}

/// Links what a connection's own DDL, or that of others under its temporary objects, may have left
/// with an old copy. ALTER TYPE itself brings the rest up to date.
pub(crate) fn link_own(base: &Definitions, changes: &mut Changes) {
    include(changes, base.about(Topic::Temporary).chain(takers_of_rows(base)));
    link_those(base, changes, |object| object.is_temporary() || takes_row(object));
}

fn include<'a>(changes: &mut Changes, objects: impl Iterator<Item = &'a Object>) {
    for object in objects {
        changes.entry(object.id()).or_insert_with(|| Some(object.clone()));
    }
}

fn takers_of_rows(base: &Definitions) -> impl Iterator<Item = &Object> {
    base.about(Topic::Kind(Kind::Function)).filter(|it| takes_row(it))
}

fn takes_row(object: &Object) -> bool {
    let Object::Function(function) = object else { return false };
    let result = if let crate::Returns::Value(of) = &function.returns { Some(of) } else { None };
    let state = function.aggregation.as_ref().map(|it| &it.state);
    let mut types = function.parameters.iter().map(|it| &it.data_type).chain(result).chain(state);
    types.any(|of| of.element().unwrap_or(of).fields().is_some())
}

fn find<'a>(base: &'a Definitions, changes: &'a Changes, id: ObjectId) -> Option<&'a Object> {
    changes.get(&id).map_or_else(|| base.get(id), Option::as_ref)
}

/// A definition that comes out as it is in `base` shares its memory, which also makes the two quick to compare.
fn link_those(base: &Definitions, changes: &mut Changes, is_wanted: impl Fn(&Object) -> bool) {
    // Each comes after the types that it holds. Only functions take tables' rows.
    let mut depths = BTreeMap::new();
    let mut rank = |object: &Object| match object {
        Object::Enum(_) | Object::Composite(_) => depth_of(base, changes, object.id(), &mut depths),
        Object::Function(_) => u32::MAX,
        _ => u32::MAX - 1,
    };
    let wanted = changes.values().flatten().filter(|it| is_wanted(it));
    let mut order: Vec<_> = wanted.map(|it| (rank(it), it.id())).collect();
    order.sort_unstable();
    for (_, id) in order {
        let mut object = changes.insert(id, None).flatten().expect("it was listed");
        replace_defined(&mut object, &|stub| match find(base, changes, ObjectId(stub.oid())) {
            Some(it @ (Object::Table(_) | Object::View(_))) => {
                Type::Record(Some(row_type(it.id(), it.name(), it.columns())))
            }
            defined => defined.and_then(Object::data_type).unwrap_or_else(|| stub.clone()),
        });
        let unchanged = base.get(id).filter(|old| **old == object).cloned();
        changes.insert(id, unchanged.or(Some(object)));
    }
}

/// How many composite types are nested in one another, from this one down.
fn depth_of(
    base: &Definitions,
    changes: &Changes,
    id: ObjectId,
    known: &mut BTreeMap<ObjectId, u32>,
) -> u32 {
    let Some(Object::Composite(composite)) = find(base, changes, id) else { return 0 };
    if !known.contains_key(&id) {
        // Only a damaged catalog has a circle.
        known.insert(id, 0);
        let fields = composite.definition.fields.iter().map(|it| it.1.element().unwrap_or(&it.1));
        let deepest = fields.map(|of| depth_of(base, changes, ObjectId(of.oid()), known)).max();
        known.insert(id, 1 + deepest.unwrap_or(0));
    }
    known[&id]
}

fn replace_defined(object: &mut Object, replace: &impl Fn(&Type) -> Type) {
    // The rows of the system's tables never change. A key may be of its own table's rows.
    let follows_rows = matches!(object, Object::Function(_));
    let is_kept_whole = |row: &RecordType| {
        ObjectId(row.oid) < ObjectId::FIRST_UNRESERVED || !follows_rows && !row.is_composite()
    };
    object.types_mut().into_iter().for_each(|of| *of = replaced(of, &is_kept_whole, replace));
}

fn replaced(
    of: &Type,
    is_kept_whole: &impl Fn(&RecordType) -> bool,
    replace: &impl Fn(&Type) -> Type,
) -> Type {
    let part = |of| replaced(of, is_kept_whole, replace);
    match of {
        Type::Array(element) => part(element).array(),
        Type::Record(Some(row)) if is_kept_whole(row) => {
            let fields = row.fields.iter().map(|(name, of)| (name.clone(), part(of)));
            let row = RecordType::named(row.oid, row.array_oid, &row.name, fields.collect());
            Type::Record(Some(Arc::new(row)))
        }
        Type::Enum(_) | Type::Record(Some(_)) => replace(of),
        _ => of.clone(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Composite, Grantable};

    #[test]
    fn nested_types_are_stored_and_loaded_once() {
        let (mut objects, mut inner) = (BTreeMap::new(), Type::Int4);
        // Once the ids have gone round, a type may have a lower one than its fields.
        for oid in (20_006..20_012).chain(20_000..20_006) {
            let fields = vec![("a".into(), inner.clone()), ("b".into(), inner)];
            let composite = Composite {
                id: ObjectId(oid),
                schema: ObjectId::PUBLIC_SCHEMA,
                name: "t".to_owned(),
                definition: Arc::new(RecordType::named(oid, 1, "t", fields)),
                field_comments: Vec::new(),
                access: Grantable::Type.first_access(ObjectId::FIRST_ROLE),
                comment: None,
            };
            inner = composite.data_type();
            objects.insert(composite.id, Object::from(composite));
        }
        let loaded: Vec<_> = objects.values().map(unlinked).collect();
        assert!(loaded.iter().all(|it| postcard::to_stdvec(it).unwrap().len() < 100));
        assert!(linked(&loaded) == objects);
    }
}
