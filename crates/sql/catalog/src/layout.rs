//! How a table's rows and index entries become keys and rows of trees.
//!
//! ```text
//! table   key = the primary key's values, or a hidden row id
//!         row = one field for each column, in order
//! index   key = the parts' values, then the table key unless the parts tell the row apart
//!         row = integer n: the table key is the last n bytes of the key
//!             | bytes: the table key
//! GIN     key = a term, then the table key; the row is as above
//! reverse key = the table key
//!         row = bytes or null: an exclusion constraint's lock, then bytes: the key of each entry
//! ```
//!
//! The parts tell a row apart if the index is unique and none is null, or if they end with the
//! primary key. So an entry of an index on `(src, id)` holds `id` once.

use tidepool_base::{Field, Fields, Key, Row};
use tidepool_types::{KeyOrder, Result, Value, bail, sql_error};

use crate::{Column, Index, IndexPart, Table};

impl Column {
    /// Decodes this column's field, which is `None` in a row stored before the column was added.
    #[inline]
    pub fn decode(&self, field: Option<Field<'_>>) -> Result<Value> {
        match field.or_else(|| self.missing.fields().next()) {
            Some(field) if !self.dropped => Value::from_field(field, &self.data_type),
            _ => Ok(Value::Null),
        }
    }

    /// The same, in place of an older value.
    #[inline(always)]
    pub fn decode_into(&self, field: Option<Field<'_>>, place: &mut Value) -> Result<()> {
        match field {
            Some(field) if !self.dropped => place.set_from_field(field, &self.data_type),
            _ => self.decode(None).map(|value| *place = value),
        }
    }
}

impl Table {
    /// Whether open transactions may add to one of its rows without waiting for each other.
    pub fn defers_increments(&self) -> bool {
        self.options.iter().any(|option| option == "increments=deferred")
    }

    /// `values` has one for every column, null for those that were dropped.
    pub fn encode_row(&self, values: &[Value]) -> Result<Row> {
        debug_assert_eq!(values.len(), self.columns.len());
        let mut row = Row::with_capacity(values.iter().map(Value::field_bytes).sum());
        values.iter().for_each(|value| value.write_field(&mut row));
        if row.len() > Row::MAX_BYTES {
            let (size, limit) = (row.len(), Row::MAX_BYTES);
            bail!(PROGRAM_LIMIT_EXCEEDED, "row is too big: size {size}, maximum size {limit}");
        }
        if values.iter().any(Value::may_be_parsed) {
            for ((value, field), column) in values.iter().zip(Fields::of(&row)).zip(&self.columns) {
                value.check_readable(field, &column.data_type)?;
            }
        }
        Ok(row)
    }

    /// Appends a value for every column, null for those that were dropped.
    pub fn decode_row(&self, row: &[u8], values: &mut Vec<Value>) -> Result<()> {
        let mut fields = Fields::of(row);
        for column in &self.columns {
            values.push(column.decode(fields.next())?);
        }
        Ok(())
    }

    /// The key of a whole row. `None` if the table has hidden row ids.
    pub fn key_of(&self, values: &[Value]) -> Result<Option<Key>> {
        let Some(primary_key) = &self.primary_key else { return Ok(None) };
        let key = Table::key_from(primary_key.columns.iter().map(|&at| &values[usize::from(at)]));
        checked(key, &primary_key.name).map(Some)
    }

    /// A key, or a prefix of keys, from the values of the primary key's first columns.
    pub fn key_from<'value>(values: impl IntoIterator<Item = &'value Value>) -> Key {
        let mut key = Key::new();
        values.into_iter().for_each(|value| value.write_key(KeyOrder::ASCENDING, &mut key));
        key
    }
}

/// One row's entry in a secondary index.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct IndexEntry {
    pub key: Key,
    pub row: Row,
    /// Whether another row could have the same key, which would be a unique violation.
    pub may_collide: bool,
}

/// What an index holds for one row, as its [`Index::reverse_tree`] remembers it.
///
/// **Invariant:** the index has an entry for a row if and only if the row's list names it. Both are
/// written by one commit. A row that has no entries has no list.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct EntryList {
    /// In order.
    pub keys: Vec<Key>,
    /// What the rows that could clash with this one under an exclusion constraint lock.
    pub exclusion_lock: Option<Key>,
}

impl EntryList {
    pub fn encode(&self) -> Result<Row> {
        let lock = self.exclusion_lock.as_deref().map_or(Field::Null, Field::Bytes);
        let row =
            Row::from_iter([lock].into_iter().chain(self.keys.iter().map(|it| Field::Bytes(it))));
        if row.len() > Row::MAX_BYTES {
            bail!(PROGRAM_LIMIT_EXCEEDED, "a row has too many index entries: {}", self.keys.len());
        }
        Ok(row)
    }

    pub fn decode(row: Option<&Row>) -> EntryList {
        let mut keys = row.into_iter().flat_map(|row| row.fields()).map(|field| match field {
            Field::Bytes(key) => Some(Key::from(key)),
            _ => None,
        });
        EntryList { exclusion_lock: keys.next().flatten(), keys: keys.flatten().collect() }
    }
}

impl IndexPart {
    pub fn order(&self) -> KeyOrder {
        KeyOrder { descending: self.descending, nulls_first: self.nulls_first }
    }
}

impl Index {
    /// A prefix of keys, from the values of the first parts.
    pub fn key_from<'value>(&self, values: impl IntoIterator<Item = &'value Value>) -> Key {
        let mut key = Key::new();
        self.parts
            .iter()
            .zip(values)
            .for_each(|(part, value)| value.write_key(part.order(), &mut key));
        key
    }

    /// The entry for the row at `table_key`, given the value of each part.
    pub fn entry<'value>(
        &self,
        table: &Table,
        parts: impl IntoIterator<Item = &'value Value>,
        table_key: &[u8],
    ) -> Result<IndexEntry> {
        let mut has_null = false;
        let mut key = self.key_from(parts.into_iter().inspect(|value| has_null |= value.is_null()));
        let may_collide = self.unique && !(has_null && self.nulls_distinct);
        let ends_with_key = self.ends_with_primary_key(table);
        let pointer = if may_collide && !ends_with_key {
            Field::Bytes(table_key)
        } else {
            if !ends_with_key {
                key.extend_from_slice(table_key);
            }
            Field::Integer(table_key.len() as i64)
        };
        Ok(IndexEntry {
            key: checked(key, &self.name)?,
            row: Row::from_iter([pointer]),
            may_collide,
        })
    }

    /// An inverted index's entries for the row at `table_key`, in order.
    pub fn term_entries(&self, parts: &[Value], table_key: &[u8]) -> Result<Vec<IndexEntry>> {
        let mut terms = std::collections::BTreeSet::new();
        for (at, (part, value)) in self.parts.iter().zip(parts).enumerate() {
            terms.append(&mut tidepool_types::terms_of(value, at, part.operator_class.is_none()));
        }
        let row = Row::from_iter([Field::Integer(table_key.len() as i64)]);
        let entry = |term| {
            let mut key = Index::term_prefix(term);
            key.extend_from_slice(table_key);
            Ok(IndexEntry { key: checked(key, &self.name)?, row: row.clone(), may_collide: false })
        };
        terms.into_iter().map(entry).collect()
    }

    pub fn term_prefix(term: tidepool_types::Term) -> Key {
        Key::from(&term.0.to_be_bytes()[..])
    }

    fn ends_with_primary_key(&self, table: &Table) -> bool {
        let mut parts = self.parts.iter().rev();
        table.primary_key.is_some()
            && table.key_columns().iter().rev().all(|&column| {
                parts.next().is_some_and(|part| part.column() == Some(column) && !part.descending)
            })
    }

    /// The key of the row that an entry stands for.
    pub fn table_key_of<'entry>(key: &'entry [u8], row: &'entry [u8]) -> Result<&'entry [u8]> {
        let table_key = match Fields::of(row).next() {
            Some(Field::Bytes(table_key)) => Some(table_key),
            Some(Field::Integer(length)) => {
                key.len().checked_sub(length as usize).map(|at| &key[at..])
            }
            _ => None,
        };
        table_key.ok_or_else(|| sql_error!(DATA_CORRUPTED, "an index entry is unreadable"))
    }
}

fn checked(key: Key, index: &str) -> Result<Key> {
    if key.len() > Key::MAX_BYTES {
        let (size, limit) = (key.len(), Key::MAX_BYTES);
        bail!(
            PROGRAM_LIMIT_EXCEEDED,
            "index row size {size} exceeds maximum {limit} for index \"{index}\""
        );
    }
    Ok(key)
}
