//! Rows as JSON, by the definitions of their moment, which are replayed as the change feed does.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde_json::{Map, Value as Json, json};
use tidepool_base::{Amount, Change, Edit, Field, Fields, TreeId};
use tidepool_catalog::{Catalog, Column, ReplayedCatalogs, Table, name_in_full};
use tidepool_txn::RowKey;
use tidepool_types::{Context, KeyOrder, Result, Type, Value};

use super::Write;
use crate::Error;

/// As of some commit.
#[derive(Clone)]
pub(super) struct Tables {
    pub catalogs: ReplayedCatalogs,
    by_tree: BTreeMap<TreeId, Described>,
}

#[derive(Clone)]
pub(super) struct Described {
    pub table: Arc<Table>,
    catalog: Arc<Catalog>,
    shared: Arc<Catalog>,
}

impl Tables {
    pub fn new(catalogs: ReplayedCatalogs) -> Tables {
        let mut by_tree = BTreeMap::new();
        for catalog in catalogs.all() {
            for table in catalog.tables() {
                let (catalog, shared) = (catalog.clone(), catalogs.shared().clone());
                by_tree.insert(table.tree, Described { table: table.clone(), catalog, shared });
            }
        }
        Tables { catalogs, by_tree }
    }

    pub fn after<'a>(
        &self,
        writes: impl Iterator<Item = (&'a RowKey, &'a Change)>,
    ) -> Result<Tables, Error> {
        let mut catalogs = self.catalogs.clone();
        catalogs.apply(writes).map_err(Error::of_catalog)?;
        Ok(Tables::new(catalogs))
    }

    pub fn of(&self, tree: TreeId) -> Option<&Described> {
        self.by_tree.get(&tree)
    }

    /// The table whose definition is stored there.
    pub fn defined_by(&self, row: &RowKey) -> Option<&Described> {
        let (database, id) = ReplayedCatalogs::defined_by(row)?;
        self.of(self.catalogs.of(database)?.table(id)?.tree)
    }

    /// The trees that these definitions give to tables, and those that they take the place of.
    pub fn trees_of_rebuilds(&self, definitions: &[Write]) -> Result<BTreeSet<TreeId>, Error> {
        let mut trees = BTreeSet::new();
        for (_, at, change) in definitions {
            if let Change::Put(row) = change
                && let Some(tidepool_catalog::Object::Table(table)) =
                    tidepool_catalog::object_in(row).map_err(Error::of_catalog)?
                && self.of(table.tree).is_none()
            {
                trees.insert(table.tree);
                trees.extend(self.defined_by(at).map(|old| old.table.tree));
            }
        }
        Ok(trees)
    }
}

impl Described {
    pub fn heading(&self) -> Json {
        json!({
            "database": self.shared.name_of(self.catalog.own_database()),
            "schema": self.catalog.name_of(self.table.schema),
            "table": self.table.name,
        })
    }

    pub fn definition(&self) -> RowKey {
        ReplayedCatalogs::row_of(self.catalog.own_database(), self.table.id)
    }

    pub fn has_columns_of(&self, other: &Described) -> bool {
        let [own, others] =
            [self, other].map(|it| it.table.live_columns().map(|(at, it)| (at, &it.data_type)));
        own.eq(others)
    }

    pub fn missing(&self, what: impl ToString) -> Json {
        let mut line = self.heading();
        line["missing"] = what.to_string().into();
        line
    }

    /// `old` is `None` if the earlier row is not known.
    pub fn line(&self, key: &[u8], old: Option<Option<&[u8]>>, change: &Change) -> Result<Json> {
        let mut line = self.heading();
        if let Some(old) = old {
            line["was"] = old.map(|old| self.row(old)).transpose()?.into();
        }
        match change {
            Change::Delete => line["delete"] = true.into(),
            Change::Put(row) => line["put"] = self.row(row)?,
            Change::Edit(edits) => {
                line["edit"] = edits.iter().map(|it| self.edit(it)).collect::<Result<_>>()?
            }
        }
        let row = if let Change::Put(row) = change { Some(&row[..]) } else { old.flatten() };
        let values = match row {
            Some(row) => self.key_in(row)?,
            None => self.read_key(key),
        };
        if values.is_none() && old.is_none() {
            line["missing"] = match change {
                Change::Put(_) => "which row this has replaced, if any",
                Change::Delete | Change::Edit(_) => "which row this is",
            }
            .into();
        }
        line["key"] = values.unwrap_or_else(|| hex(key).into());
        Ok(line)
    }

    pub fn row(&self, row: &[u8]) -> Result<Json> {
        let values = self.values(row)?;
        Ok(self
            .table
            .live_columns()
            .map(|(at, it)| (&*it.name, values[usize::from(at)].clone()))
            .collect())
    }

    /// For every column, also those that were dropped.
    pub fn values(&self, row: &[u8]) -> Result<Vec<Option<String>>> {
        let mut fields = Fields::of(row);
        self.table.columns.iter().map(|it| Ok(self.text(it, it.decode(fields.next())?))).collect()
    }

    /// `None` if the table has no primary key.
    pub fn key_in(&self, row: &[u8]) -> Result<Option<Json>> {
        let Some(key) = &self.table.primary_key else { return Ok(None) };
        let member = |&at: &u16| {
            let column = self.table.column(at);
            Ok((&*column.name, self.text(column, column.decode(Fields::of(row).nth(at.into()))?)))
        };
        key.columns.iter().map(member).collect::<Result<_>>().map(Some)
    }

    /// `None` for a hidden row id, and for a type that can't be read back from a key.
    fn read_key(&self, mut key: &[u8]) -> Option<Json> {
        let columns = self.table.primary_key.as_ref()?.columns.iter();
        let read = |column: &Column| {
            let value = Value::read_key(&mut key, &column.data_type, KeyOrder::ASCENDING).ok()?;
            Some((column.name.clone(), self.text(column, value).into()))
        };
        columns
            .map(|&at| self.table.column(at))
            .map(read)
            .collect::<Option<Map<_, _>>>()
            .map(Json::Object)
    }

    /// See [`RowKey::marked`]. A hidden row id has two values.
    pub fn is_mark(&self, mut key: &[u8]) -> bool {
        let values = self.table.primary_key.as_ref().map_or(2, |it| it.columns.len());
        (0..values).all(|_| Value::skip_key(&mut key, &Type::Int8, KeyOrder::ASCENDING).is_ok())
            && !key.is_empty()
    }

    fn edit(&self, edit: &Edit) -> Result<Json> {
        let column = self.table.column(edit.column());
        let (how, field) = match edit {
            Edit::Add { amount, .. } => ("add", Some(field_of(*amount))),
            Edit::Set { value, .. } => ("set", value.fields().next()),
        };
        Ok(json!({"column": column.name, how: self.text(column, column.decode(field)?)}))
    }

    fn text(&self, column: &Column, mut value: Value) -> Option<String> {
        name_in_full(&mut value, &column.data_type, &[&self.catalog, &self.shared]);
        (!value.is_null()).then(|| value.to_text(&Context::default()))
    }
}

fn field_of(amount: Amount) -> Field<'static> {
    let (scale, one) = (amount.scale(), 10_i128.pow((Amount::MAX_SCALE - amount.scale()).into()));
    let digits = amount.units() / one;
    i64::try_from(digits)
        .ok()
        .filter(|_| scale == 0)
        .map_or(Field::Decimal { digits, scale }, Field::Integer)
}

pub(super) fn hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}
