//! How definitions are stored: one row for each object, in a reserved tree.
//!
//! ```text
//! key = the database's id, or 0 for a shared object, and the object's: 4 bytes each, big-endian
//! row = format: integer, definition: bytes (postcard), and perhaps an annex and the triggers' authors: bytes (postcard)
//! ```
//!
//! A table may also have *notes*, whose keys have one byte more, and whose rows have no definition but an annex.
//! They hold what changes or is read apart from the definition: the count of attachments, and what ANALYZE found.
//!
//! A new database has no rows. Its first schemas, role and databases are built in, and a stored
//! row, which may say "dropped", overrides them. So no one has to initialise the catalog.

use std::collections::{BTreeMap, BTreeSet};

use tidepool_base::{Change, Field, Fields, Key, KeyRange, Row, Timestamp, TreeId, planted};
use tidepool_txn::RowKey;
use tidepool_types::stored_form::Stored;
use tidepool_types::{Result, SqlError, SqlState};

use crate::definitions::Changes;
use crate::{
    Database, Errand, Grantable, Object, ObjectId, OldCalls, Privileges, Role, Schema, Table,
    TableAnnotations,
};

pub const OBJECTS: TreeId = TreeId(1);
/// The counter of the sequence that numbers objects.
pub(crate) const OBJECT_IDS: TreeId = TreeId(2);
/// See [`crate::garbage`].
pub const GARBAGE: TreeId = TreeId::GARBAGE;
/// See [`crate::transaction_ids`].
pub const TRANSACTION_NUMBERS: TreeId = TreeId(4);
/// See [`crate::temporary::register`].
pub(crate) const TEMPORARY_OBJECTS: TreeId = TreeId(5);
/// See [`crate::news`].
pub(crate) const NEWS: TreeId = TreeId(6);

const FORMAT: i64 = 3;
/// A field that is added at the very end of a kind of object needs no new format, if a zero byte
/// stands for its default. Rows from before it are read with so many zeros after them.
const LATER_FIELDS: usize = 16;
/// What follows a table, when it is all empty.
const NO_PARTS_OF_A_TABLE: [u8; 3] = [0; 3];

/// In place of a database, for roles and for the databases themselves.
pub(crate) const SHARED: ObjectId = ObjectId(0);

pub(crate) fn row_key(database: ObjectId, id: ObjectId) -> RowKey {
    RowKey {
        tree: OBJECTS,
        key: Key::from([database, id].map(|it| it.0.to_be_bytes()).as_flattened()),
    }
}

/// The database and the object that a row, or a note, is about.
pub(crate) fn subject_of(key: &[u8]) -> Option<(ObjectId, ObjectId)> {
    let ([database, id], _) = key.as_chunks() else { return None };
    Some([database, id].map(|it| ObjectId(u32::from_be_bytes(*it))).into())
}

/// No object has this id.
pub(crate) const CURTAIN: ObjectId = ObjectId(2);

/// A row, and the write that makes it. While it is there, a restore has written only some of the
/// definitions, and sessions see none.
pub fn curtain() -> (RowKey, Change) {
    (row_key(SHARED, CURTAIN), change(CURTAIN, None))
}

/// The write that stores an object, or drops it.
pub(crate) fn change(id: ObjectId, object: Option<&Object>) -> Change {
    if object.is_none() && id >= ObjectId::FIRST_UNRESERVED {
        return Change::Delete;
    }
    let object = if planted!(composite_types_copy_their_fields) {
        object.cloned()
    } else {
        object.map(crate::type_links::unlinked)
    };
    let definition = match &object {
        Some(Object::Table(table)) => {
            let columns =
                Vec::from_iter(table.columns.iter().map(|it| (it.is_virtual, it.numbering)));
            let old_calls = &table.old_calls;
            encode(&(Stored(&object), Some(Stored(old_calls)), columns, &old_calls.untried))
        }
        Some(Object::Function(it)) => {
            encode(&(Stored(&object), NO_PARTS_OF_A_TABLE, it.is_original))
        }
        Some(Object::Sequence(it)) => encode(&(Stored(&object), NO_PARTS_OF_A_TABLE, it.unlogged)),
        _ => encode(&Stored(&object)),
    };
    // A view, an index or a trigger is a part of another definition, so nothing can be added at its end.
    let triggers = match &object {
        Some(Object::Table(table)) => &table.triggers[..],
        Some(Object::View(view)) => &view.triggers,
        _ => &[],
    };
    let authors = Vec::from_iter(triggers.iter().map(|it| it.author));
    let conditions = Vec::from_iter(triggers.iter().map(|it| it.is_owners_condition));
    let authors = match conditions.contains(&true) {
        true => Some(encode(&(authors, conditions))),
        false => authors.iter().any(Option::is_some).then(|| encode(&authors)),
    };
    let annex = match &object {
        Some(Object::Table(table)) => {
            let all = Vec::from_iter(table.indexes.iter().map(|it| (it.reverse_tree, it.upkeep)));
            (authors.is_some() || all.iter().any(|it| *it != Default::default()))
                .then(|| encode(&all))
        }
        Some(Object::View(view))
            if !view.triggers.is_empty() || !view.listed_options().is_empty() =>
        {
            Some(encode(&Stored((
                &view.triggers,
                view.options.security_barrier,
                &view.written_options,
            ))))
        }
        Some(Object::Role(role)) if !role.heirlooms.is_empty() => Some(encode(&role.heirlooms)),
        _ => None,
    };
    let fields = [Field::Integer(FORMAT), Field::Bytes(&definition)];
    let annexes = annex.iter().chain(&authors).map(|it| Field::Bytes(it));
    Change::Put(Row::from_iter(fields.into_iter().chain(annexes)))
}

pub(crate) fn encode(value: &impl serde::Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("definitions are plain data")
}

const ATTACHMENTS: u8 = 1;
const ANALYSIS: u8 = 2;

fn note_key(database: ObjectId, table: ObjectId, kind: u8) -> RowKey {
    let mut row = row_key(database, table);
    row.key.push(kind);
    row
}

pub(crate) fn attachments_key(database: ObjectId, table: ObjectId) -> RowKey {
    note_key(database, table, ATTACHMENTS)
}

fn note(content: &impl serde::Serialize) -> Change {
    let [nothing, annex] = [encode(&None::<Object>), encode(content)];
    Change::Put(Row::from_iter([
        Field::Integer(FORMAT),
        Field::Bytes(&nothing),
        Field::Bytes(&annex),
    ]))
}

pub(crate) fn decode_note<T: serde::de::DeserializeOwned>(row: &[u8]) -> Result<T> {
    let Some(Field::Bytes(annex)) = Fields::of(row).nth(2) else { return Err(unreadable()) };
    postcard::from_bytes(annex).map_err(|_| unreadable())
}

/// The writes that make `new` of `old`.
pub(crate) fn changes(
    database: ObjectId,
    id: ObjectId,
    old: Option<&Object>,
    new: Option<&Object>,
) -> Vec<(RowKey, Change)> {
    let (mut writes, key) = (Vec::new(), |kind| note_key(database, id, kind));
    match (old, new) {
        (Some(Object::Table(old)), None) => {
            writes.extend((old.attachments > 0).then(|| (key(ATTACHMENTS), Change::Delete)));
            writes.extend((old.annotations.analyses > 0).then(|| (key(ANALYSIS), Change::Delete)));
        }
        (Some(Object::Table(old)), Some(Object::Table(new))) => {
            if new.attachments != old.attachments {
                writes.push((key(ATTACHMENTS), note(&new.attachments)));
            }
            let TableAnnotations { analyses, rows, .. } = new.annotations;
            if analyses != old.annotations.analyses {
                writes.push((key(ANALYSIS), note(&(analyses, rows))));
                let annotations = TableAnnotations { analyses, rows, ..old.annotations.clone() };
                if **new == (Table { annotations, ..Table::clone(old) }) {
                    return writes;
                }
            }
        }
        _ => {}
    }
    writes.push((row_key(database, id), change(id, new)));
    writes
}

pub(crate) fn decode(row: &[u8]) -> Result<Option<Object>> {
    let mut fields = Fields::of(row);
    match (fields.next(), fields.next()) {
        (Some(Field::Integer(FORMAT)), Some(Field::Bytes(definition))) => {
            let (Stored(mut object), old_calls, columns, untried, flag): (
                _,
                Option<Stored<OldCalls>>,
                Vec<_>,
                _,
                bool,
            ) = postcard::from_bytes(&[definition, &[0; LATER_FIELDS]].concat())
                .map_err(|_| unreadable())?;
            match (&mut object, fields.next()) {
                (Some(Object::Function(it)), _) => std::sync::Arc::make_mut(it).is_original = flag,
                (Some(Object::Sequence(it)), _) => std::sync::Arc::make_mut(it).unlogged = flag,
                (Some(Object::Role(role)), Some(Field::Bytes(annex))) => {
                    std::sync::Arc::make_mut(role).heirlooms =
                        postcard::from_bytes(annex).map_err(|_| unreadable())?
                }
                (Some(Object::View(view)), Some(Field::Bytes(annex))) => {
                    let view = std::sync::Arc::make_mut(view);
                    Stored((view.triggers, view.options.security_barrier, view.written_options)) =
                        postcard::from_bytes(&[annex, &[0; LATER_FIELDS]].concat())
                            .map_err(|_| unreadable())?;
                }
                (Some(Object::Table(table)), Some(Field::Bytes(annex))) => {
                    let all: Vec<_> = postcard::from_bytes(annex).map_err(|_| unreadable())?;
                    let indexes = std::sync::Arc::make_mut(table).indexes.iter_mut();
                    indexes.zip(all).for_each(|(it, annex)| (it.reverse_tree, it.upkeep) = annex);
                }
                _ => {}
            }
            if let Some(Field::Bytes(authors)) = fields.next() {
                let triggers = match &mut object {
                    Some(Object::Table(table)) => &mut std::sync::Arc::make_mut(table).triggers,
                    Some(Object::View(view)) => &mut std::sync::Arc::make_mut(view).triggers,
                    _ => return Err(unreadable()),
                };
                let (authors, conditions): (Vec<_>, Vec<_>) =
                    postcard::from_bytes(&[authors, &[0]].concat()).map_err(|_| unreadable())?;
                triggers.iter_mut().zip(authors).for_each(|(it, author)| it.author = author);
                triggers
                    .iter_mut()
                    .zip(conditions)
                    .for_each(|(it, is)| it.is_owners_condition = is);
            }
            if let Some(Object::Table(table)) = &mut object
                && table.answers == crate::Answers::Old
            {
                let table = std::sync::Arc::make_mut(table);
                table
                    .old_indexes
                    .get_or_insert_with(|| table.indexes.iter().map(|it| it.id).collect());
                if !table.has_answers() {
                    table.answers = crate::Answers::Current;
                }
            }
            if let Some(Object::Table(table)) = &mut object {
                let table = std::sync::Arc::make_mut(table);
                table.old_calls = old_calls.map_or_else(|| OldCalls::all_of(table), |it| it.0);
                table.old_calls.untried = untried;
                for (column, annex) in table.columns.iter_mut().zip(columns) {
                    (column.is_virtual, column.numbering) = annex;
                }
            }
            Ok(object)
        }
        (Some(Field::Integer(format)), Some(_)) => Err(SqlError::new(
            SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE,
            format!("the catalog has format {format}, but this release reads format {FORMAT}"),
        )),
        _ => Err(unreadable()),
    }
}

pub(crate) fn unreadable() -> SqlError {
    SqlError::new(SqlState::DATA_CORRUPTED, "a row of the catalog is unreadable")
}

/// The objects of a database, or the [`SHARED`] ones, at `snapshot`. They have stubs for the types
/// that they use: see [`crate::type_links`].
pub(crate) async fn load(
    errand: &Errand,
    snapshot: Timestamp,
    database: ObjectId,
) -> Result<BTreeMap<ObjectId, Object>> {
    Ok(load_unless_hidden(errand, snapshot, database).await?.unwrap_or_default())
}

/// What a session in `database` sees at `snapshot`. `None` if it meets the [`curtain`].
pub(crate) async fn load_visible(
    errand: &Errand,
    snapshot: Timestamp,
    database: ObjectId,
) -> Result<Option<BTreeMap<ObjectId, Object>>> {
    let Some(mut objects) = load_unless_hidden(errand, snapshot, SHARED).await? else {
        return Ok(None);
    };
    objects.extend(load(errand, snapshot, database).await?);
    Ok(Some(objects))
}

/// Some objects, given with their databases, as [`load`] would find them.
pub(crate) async fn load_each(
    errand: &Errand,
    snapshot: Timestamp,
    named: &BTreeSet<(ObjectId, ObjectId)>,
) -> Result<Changes> {
    let mut changes = Changes::new();
    if named.is_empty() {
        return Ok(changes);
    }
    let keys =
        named.iter().flat_map(|&(home, id)| [row_key(home, id), note_key(home, id, ANALYSIS)]);
    let rows = errand.read_all(keys.collect(), snapshot).await?;
    for (&(_, id), [row, analysis]) in named.iter().zip(rows.as_chunks().0) {
        let mut object = match row {
            Some(row) => decode(row)?,
            None => built_in().find(|it| it.id() == id),
        };
        analysis.iter().try_for_each(|note| add_analysis(object.as_mut(), note))?;
        changes.insert(id, object);
    }
    Ok(changes)
}

fn add_analysis(object: Option<&mut Object>, note: &[u8]) -> Result<()> {
    if let Some(Object::Table(table)) = object {
        let annotations = &mut std::sync::Arc::make_mut(table).annotations;
        (annotations.analyses, annotations.rows) = decode_note(note)?;
    }
    Ok(())
}

/// `None` if it meets the [`curtain`].
async fn load_unless_hidden(
    errand: &Errand,
    snapshot: Timestamp,
    database: ObjectId,
) -> Result<Option<BTreeMap<ObjectId, Object>>> {
    let built_in = built_in().filter(|object| object.is_shared() == (database == SHARED));
    let mut objects: BTreeMap<_, _> = built_in.map(|object| (object.id(), object)).collect();
    let mut rest = Some(KeyRange::with_prefix(Key::from(&database.0.to_be_bytes()[..])));
    while let Some(rows) = errand.scan(OBJECTS, &mut rest, snapshot, 256).await? {
        for (key, row) in rows.iter() {
            let ([_, id], kind) = key.as_chunks() else { return Err(unreadable()) };
            let id = ObjectId(u32::from_be_bytes(*id));
            if kind == [ANALYSIS] {
                add_analysis(objects.get_mut(&id), row)?;
            }
            if !kind.is_empty() {
                continue;
            }
            match decode(row)? {
                Some(object) => objects.insert(id, object),
                None if id == CURTAIN => return Ok(None),
                None => objects.remove(&id),
            };
        }
    }
    Ok(Some(objects))
}

/// The objects of every database, each with the database's id.
pub(crate) async fn load_all(
    errand: &Errand,
    snapshot: Timestamp,
) -> Result<Vec<(ObjectId, Object)>> {
    let mut all = Vec::new();
    for (id, shared) in load(errand, snapshot, SHARED).await? {
        if let Object::Database(_) = shared {
            all.extend(load(errand, snapshot, id).await?.into_values().map(|object| (id, object)));
        }
    }
    Ok(all)
}

pub(crate) fn built_in() -> impl Iterator<Item = Object> {
    let schema = |id, name: &str, comment: Option<&str>| {
        let mut access = Grantable::Schema.first_access(ObjectId::FIRST_ROLE);
        access.grant(ObjectId::EVERYONE, Privileges::USAGE);
        Schema { id, name: name.to_owned(), access, comment: comment.map(str::to_owned) }.into()
    };
    let first_role = Role {
        superuser: true,
        can_login: true,
        can_create_roles: true,
        can_create_databases: true,
        ..Role::new(ObjectId::FIRST_ROLE, "tidepool".to_owned())
    };
    let role = |id, name: &str| Role::new(id, name.to_owned());
    let member_of = vec![ObjectId::READ_ALL_STATISTICS];
    [
        first_role.into(),
        Role { member_of, ..role(ObjectId::MONITOR, "pg_monitor") }.into(),
        role(ObjectId::READ_ALL_STATISTICS, "pg_read_all_stats").into(),
        role(ObjectId::SIGNAL_BACKEND, "pg_signal_backend").into(),
        role(ObjectId::READ_ALL_DATA, "pg_read_all_data").into(),
        role(ObjectId::WRITE_ALL_DATA, "pg_write_all_data").into(),
        // No setting is hidden from anyone.
        role(ObjectId(3374), "pg_read_all_settings").into(),
        schema(ObjectId::SYSTEM_SCHEMA, "pg_catalog", Some("system catalog schema")),
        schema(ObjectId::PUBLIC_SCHEMA, "public", Some("standard public schema")),
        schema(ObjectId::INFORMATION_SCHEMA, "information_schema", None),
    ]
    .into_iter()
    .chain(Database::built_in().map(Object::from))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_definitions() {
        tidepool_fuzz::decoder(|Stored(object): Stored<Object>| {
            _ = (object.id(), object.name(), object.access())
        });
        tidepool_fuzz::decoder(|row: Row| drop(decode(&row)));
    }

    #[test]
    fn the_last_release_is_understood() {
        tidepool_fuzz::recorded_and_padded::<Stored<Object>>("catalog", &[0; LATER_FIELDS]);
    }

    /// The feed stores tables and their columns in the middle of its own forms, where no zeros follow them.
    #[test]
    fn the_last_release_is_understood_where_it_embedded_a_table() {
        tidepool_fuzz::recorded::<Stored<Table>>("embedded-tables");
    }
}
