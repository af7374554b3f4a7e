//! `pg_catalog` and `information_schema`: tables and functions computed from a [`Catalog`].
//!
//! `columns.txt` declares every table. One with no maker of rows, and no query in `views.sql`,
//! is empty, because it lists
//! things that can't exist here, such as foreign tables; tools still join with it.

mod built_ins;
mod functions;
mod information;
mod names;
mod objects;
mod partitions;
mod policies;
mod publications;
mod relations;

use std::cell::RefCell;
use std::future::ready;
use std::rc::Rc;

pub use functions::{CatalogFunction, FUNCTIONS, UNKNOWN_TYPE};
use tidepool_txn::Engine;
use tidepool_types::{Type, Typmod, Value, quote_identifier};

use crate::{
    Access, Catalog, Column, Grantable, Object, ObjectId, PendingRows, Privileges, Viewer,
    VirtualSource, VirtualTable,
};

const VARCHAR_3: Typmod = Typmod(7);

// The ids of the system tables that others refer to.
const PG_TYPE: u32 = 1247;
const PG_PROC: u32 = 1255;
const PG_CLASS: u32 = 1259;
const PG_AUTHID: u32 = 1260;
const PG_DATABASE: u32 = 1262;
const PG_ATTRDEF: u32 = 2604;
const PG_CONSTRAINT: u32 = 2606;
const PG_NAMESPACE: u32 = 2615;
const PG_REWRITE: u32 = 2618;
const PG_TRIGGER: u32 = 2620;
const PG_POLICY: u32 = 3256;
const PG_COLLATION: u32 = 3456;
const PG_EXTENSION: u32 = 3079;
const PG_PUBLICATION: u32 = 6104;
const PG_PUBLICATION_REL: u32 = 6106;
const PG_PUBLICATION_NAMESPACE: u32 = 6237;

type Maker = fn(&Viewer, &mut Rows);

/// The rows of one system table, as they are made.
struct Rows {
    columns: Rc<[Column]>,
    blank: Vec<Value>,
    made: Vec<Vec<Value>>,
}

impl Rows {
    fn add(&mut self) {
        self.made.push(self.blank.clone());
    }

    fn set(&mut self, column: &str, value: impl Into<Value>) {
        let position = self.columns.iter().position(|each| each.name == column);
        let row = self.made.last_mut().expect("a row was added");
        row[position.unwrap_or_else(|| panic!("columns.txt lacks {column}"))] = value.into();
    }
}

/// Adds a row with these columns filled.
macro_rules! row {
    ($rows:expr, $($fields:tt)*) => {{
        $rows.add();
        $crate::system::fill!($rows, $($fields)*);
    }};
}

/// Fills more columns of the last row.
macro_rules! fill {
    ($rows:expr, $($column:ident: $value:expr),* $(,)?) => {{
        $($rows.set(stringify!($column), $value);)*
    }};
}
use {fill, row};

impl From<ObjectId> for Value {
    fn from(id: ObjectId) -> Value {
        id.0.into()
    }
}

fn array<T: Into<Value>>(elements: impl IntoIterator<Item = T>) -> Value {
    Value::array(elements.into_iter().map(Into::into).collect())
}

fn vector<T: Into<Value>>(elements: impl IntoIterator<Item = T>) -> Value {
    Value::vector(elements.into_iter().map(Into::into).collect())
}

/// A column's `attnum`.
fn number(position: u16) -> i32 {
    i32::from(position) + 1
}

/// An object's `aclitem[]`, which is null until its privileges are changed.
fn access_list(catalog: &Catalog, id: ObjectId) -> Value {
    let found = catalog.object(id).and_then(|object| object.access().zip(object.grantable()));
    let changed = found.filter(|(access, kind)| **access != kind.first_access(access.owner));
    changed.map(|(access, _)| access_items(catalog, access)).into()
}

fn access_items(catalog: &Catalog, access: &Access) -> Value {
    let name = |role| {
        if role == ObjectId::EVERYONE { "".into() } else { quote_identifier(catalog.name_of(role)) }
    };
    array(access.grants.iter().map(|&(grantee, privileges)| {
        let granted = Privileges::EACH.iter().filter(|it| privileges.contains(it.0));
        format!(
            "{}={}/{}",
            name(grantee),
            granted.map(|it| it.2).collect::<String>(),
            name(access.owner)
        )
    }))
}

/// Whether PostgreSQL has a table or view of this name.
pub(crate) fn is_missing(schema: Option<&str>, name: &str) -> bool {
    let mut current = "";
    include_str!("missing.txt").split_whitespace().any(|word| {
        current = word.strip_suffix(':').unwrap_or(current);
        word == name && current == schema.unwrap_or("pg_catalog")
    })
}

/// The query of a system view that is one.
pub fn view_query(table: &VirtualTable) -> Option<&'static str> {
    let prefix =
        if table.schema == ObjectId::INFORMATION_SCHEMA { "information_schema." } else { "" };
    include_str!("views.sql").split("\n\n-- ").skip(1).find_map(|entry| {
        let (names, query) = entry.split_once('\n')?;
        names.split(' ').any(|name| name.strip_prefix(prefix) == Some(&table.name)).then_some(query)
    })
}

pub(crate) fn tables(engine: Rc<dyn Engine>) -> impl Iterator<Item = VirtualSource> {
    include_str!("columns.txt").split("\n\n").skip(1).map(move |entry| {
        let mut words = entry.split_whitespace();
        let id = words
            .next()
            .and_then(|id| id.parse().ok())
            .map(ObjectId)
            .expect("an entry starts with an oid");
        let name = words.next().expect("a name follows the oid");
        let (columns, blank): (Vec<_>, Vec<_>) = words.map(declare).unzip();
        let (schema, name, maker) = match name.strip_prefix("information_schema.") {
            Some(name) => (ObjectId::INFORMATION_SCHEMA, name, information::maker(name)),
            None => (
                ObjectId::SYSTEM_SCHEMA,
                name,
                relations::maker(name).or_else(|| objects::maker(name)),
            ),
        };
        let make = remembering(maker, columns.iter().cloned().collect(), blank);
        let rows: Box<dyn Fn(Viewer) -> PendingRows> = match name {
            "pg_sequences" => {
                let engine = engine.clone();
                Box::new(move |viewer| {
                    Box::pin(objects::add_last_values(make(&viewer), viewer, engine.clone()))
                })
            }
            "pg_timezone_names" => {
                Box::new(|_| Box::pin(ready(Ok(tidepool_types::time_zones_now()))))
            }
            "pg_authid" => Box::new(move |viewer| {
                let may_see = viewer.catalog.present().is_superuser(viewer.role);
                let rows = may_see.then(|| make(&viewer));
                Box::pin(ready(rows.ok_or_else(|| viewer.catalog.permission_denied(id))))
            }),
            _ => Box::new(move |viewer| Box::pin(ready(Ok(make(&viewer))))),
        };
        VirtualTable { id, schema, name: name.to_owned(), columns, shows_catalog: true }
            .with_rows(rows)
    })
}

/// Tools read the same table again and again in subqueries, so the last rows are kept.
fn remembering(
    maker: Option<Maker>,
    columns: Rc<[Column]>,
    blank: Vec<Value>,
) -> impl Fn(&Viewer) -> Vec<Vec<Value>> {
    let last = RefCell::new((None, Vec::new()));
    move |viewer| {
        let (made_for, made) = &mut *last.borrow_mut();
        let wanted = Some((viewer.catalog.stamp(), viewer.role, viewer.path.clone()));
        if let Some(maker) = maker.filter(|_| *made_for != wanted) {
            let mut rows =
                Rows { columns: columns.clone(), blank: blank.clone(), made: Vec::new() };
            maker(viewer, &mut rows);
            (*made_for, *made) = (wanted, rows.made);
        }
        made.clone()
    }
}

/// A column of `columns.txt`, and its value when it is not filled.
fn declare(word: &str) -> (Column, Value) {
    let (name, of) = word.trim_end_matches('?').split_once(':').expect("a column has a type");
    let data_type = match of {
        "yes_no" => Type::Varchar(VARCHAR_3),
        _ => Type::from_name(of).ok().flatten().expect("system columns have built-in types"),
    };
    let not_null = !word.ends_with('?');
    let blank = match &data_type {
        _ if !not_null => Value::Null,
        Type::Bool => false.into(),
        Type::Float4 => 0_f32.into(),
        Type::RegProc => Value::object(0, "-"),
        Type::Int2Vector | Type::OidVector => Value::vector(Vec::new()),
        Type::Bytea => Vec::new().into(),
        Type::Int2 | Type::Int4 | Type::Int8 | Type::Oid | Type::Xid => 0.into(),
        _ => "".into(),
    };
    (Column { not_null, ..Column::new(name.to_owned(), data_type) }, blank)
}

/// The system table, oid and column number of its subject, and its text.
pub(crate) type Comment = (u32, ObjectId, i32, String);
