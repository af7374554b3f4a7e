//! The nodes that read a table, and which of its keys.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidepool_catalog::usage::Path;
use tidepool_catalog::{Index, ObjectId, RowUse, Table};
use tidepool_txn::LockMode;
use tidepool_types::Text;

use super::SortKey;
use crate::expr::{Expr, Slot};
use crate::partitions::{KeyTest, Partitions};
use crate::write::IndexShape;

/// A table in a statement: a slot for each column, in order, then one for the row's key.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TableSlots {
    pub table: Arc<Table>,
    pub first: Slot,
    /// If it has these, one more slot says which of them the row is in.
    pub partitions: Option<Arc<Partitions>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PartitionScan {
    pub of: TableSlots,
    /// The partition that each input reads, in ascending order.
    pub leaves: Vec<ObjectId>,
    pub row_use: RowUse,
    pub tests: Vec<KeyTest>,
    /// What every input is sorted by, if they are to be merged.
    pub order: Vec<SortKey>,
    /// The place of each partition whose rows all come, in that order, after those of lower places.
    pub places: std::collections::BTreeMap<ObjectId, usize>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Scan {
    pub of: TableSlots,
    /// Policies hide some of its rows, which the planner must then not look at either.
    pub is_guarded: bool,
    pub row_use: RowUse,
    pub alias: Text,
    /// One for each of the table's indexes.
    pub indexes: Arc<[IndexShape]>,
    pub access: Access,
    /// The conditions, even most of those that `access` has used.
    pub filter: Vec<Expr>,
    /// The columns to decode, in order.
    pub columns: Vec<usize>,
    /// The statement reads one key and nothing else, so it needs no snapshot.
    pub alone: bool,
    /// The rows are the head of a queue: it locks them like this as it goes, and skips locked ones.
    pub takes: Option<LockMode>,
    /// If so, the conditions that a key of its ranges may fail. It takes only rows that have met them.
    #[serde(skip)]
    pub sieve: Vec<Expr>,
    /// Its rows will be locked without waiting. Reading each first waits for a writer that has been
    /// acknowledged, so an index's entry won't do.
    pub must_read_rows: bool,
    /// Its order stands in for a sort.
    pub keeps_order: bool,
    /// Each worker reads only the keys that it is dealt under this number.
    pub share: Option<u32>,
    /// By [`super::KeyFilter::stream`].
    pub key_filters: Vec<u32>,
}

/// The conditions of a scan that depend on the outer row.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Repeated {
    /// Equalities, as the table's side and the outer row's.
    pub keys: Vec<(Expr, Expr)>,
    pub conditions: Vec<Expr>,
}

/// Which keys to visit. The default is the whole table.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Access {
    /// `None` for the table's own tree.
    pub index: Option<usize>,
    /// For the first parts of the key.
    pub equal: Vec<KeyTerm>,
    /// For the next part.
    pub lower: Option<Bound>,
    pub upper: Option<Bound>,
    /// In place of bounds: a LIKE pattern, whose first letters the next part starts with.
    pub like: Option<Expr>,
    /// The next part is not NULL, as any bound implies too.
    pub not_null: bool,
    /// In place of all those: the keys of any of these, which have no index or direction of their own.
    pub choices: Vec<Access>,
    /// The choices have values from a sample of the rows, which the role may have no right to see.
    pub skips: bool,
    pub reverse: bool,
    /// For a scan of the whole table: what an inverted index or a list of `ctid`s may narrow it down to. A worker does without.
    #[serde(skip)]
    pub searches: Vec<TermSearch>,
}

/// The condition `part operator value`, over a part of an inverted index.
#[derive(Clone, Debug)]
pub struct TermSearch {
    /// `None` for a list of `ctid`s. The value is then an array, or the whole of an `IN (SELECT ...)`.
    pub index: Option<usize>,
    pub part: usize,
    pub operator: &'static str,
    pub value: Expr,
}

/// A value, and whether the range includes it.
pub type Bound = (Expr, bool);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum KeyTerm {
    Value(Expr),
    Null,
    /// Each element of an array.
    AnyOf(Expr),
    /// A column of each row of an uncorrelated subquery that [is a set](Subquery::is_membership).
    AnyOfSubquery {
        id: usize,
        column: usize,
    },
}

impl TableSlots {
    /// Whether a primary key tells all its rows apart. One that was added to ONLY a partitioned table does not yet.
    pub fn has_valid_key(&self) -> bool {
        let mut leaves = self.partitions.iter().flat_map(|all| all.leaves.values());
        self.table.primary_key.is_some()
            && leaves.all(|leaf| leaf.table.key_columns() == self.table.key_columns())
    }

    pub fn column(&self, position: impl Into<usize>) -> Slot {
        Slot(self.first.0 + position.into())
    }

    pub fn key(&self) -> Slot {
        self.column(self.table.columns.len())
    }

    pub fn columns(&self) -> std::ops::Range<usize> {
        self.first.0..self.key().0
    }

    pub fn partition(&self) -> Option<Slot> {
        self.partitions.as_ref().map(|_| Slot(self.key().0 + 1))
    }

    /// The slots that together tell where the row is stored.
    pub fn address(&self) -> impl Iterator<Item = Slot> + use<> {
        std::iter::once(self.key()).chain(self.partition())
    }

    /// The columns and the address.
    pub fn all(&self) -> impl Iterator<Item = Slot> + use<> {
        self.columns().map(Slot).chain(self.address())
    }

    pub fn contains(&self, slot: Slot) -> bool {
        (self.first..=self.partition().unwrap_or(self.key())).contains(&slot)
    }
}

impl Access {
    /// Whether it leaves out any keys but those of NULL.
    pub fn is_keyed(&self) -> bool {
        !self.equal.is_empty()
            || self.is_bounded()
            || !self.choices.is_empty()
            || !self.searches.is_empty()
    }

    /// Whether it gives a value that is not NULL for each of so many parts.
    pub fn names_whole_keys(&self, parts: usize) -> bool {
        match &self.choices[..] {
            [] => {
                parts > 0
                    && self.equal.len() == parts
                    && !self.equal.iter().any(|it| matches!(it, KeyTerm::Null))
            }
            choices => choices.iter().all(|choice| choice.names_whole_keys(parts)),
        }
    }

    pub fn has_subquery(&self) -> bool {
        self.equal.iter().any(|term| matches!(term, KeyTerm::AnyOfSubquery { .. }))
            || self.choices.iter().any(Access::has_subquery)
    }

    pub fn is_bounded(&self) -> bool {
        self.lower.is_some() || self.upper.is_some() || self.like.is_some()
    }
}

impl Scan {
    pub fn index(&self) -> Option<&Index> {
        self.access.index.map(|position| &self.of.table.indexes[position])
    }

    /// What its reads are counted for.
    pub fn path(&self) -> Path {
        let (table, access) = (&self.of.table, &self.access);
        match access.index.is_some() || access.is_keyed() || self.keeps_order {
            true => Path::by_key(
                table,
                access.index.or(access.searches.first().and_then(|it| it.index)),
            ),
            false => Path::whole(table),
        }
    }

    /// Whether an index has a part such as `(a > b)`, which only that spelling matches.
    pub fn has_condition_as_key(&self) -> bool {
        let mut parts = self.indexes.iter().flat_map(|shape| &shape.parts);
        parts.any(crate::plan::is_spelled_out)
    }

    /// Whether it reads whole primary keys, and so needs no range.
    pub fn is_by_key(&self) -> bool {
        self.access.index.is_none() && self.reads_whole_keys()
    }

    /// The same, or whole keys of a unique index.
    pub fn reads_whole_keys(&self) -> bool {
        match self.index() {
            Some(index) => index.unique && self.access.names_whole_keys(index.parts.len()),
            None => self.access.names_whole_keys(self.of.table.key_columns().len()),
        }
    }

    /// Whether all its columns can be had from the entries of an index, without the rows.
    pub fn is_covered_by(&self, index: usize) -> bool {
        !self.must_read_rows
            && self.columns.iter().all(|&at| self.is_in_entry(index, at) && self.survives_key(at))
    }

    /// Whether the entries of its index tell which rows pass the filter.
    pub fn is_decided_by(&self, index: usize) -> bool {
        let (known, unknown): (Vec<usize>, _) =
            self.columns.iter().partition(|&&at| self.is_in_entry(index, at));
        let is_unknown = |slot: Slot| {
            self.of.contains(slot)
                && (!self.of.columns().contains(&slot.0)
                    || unknown.contains(&(slot.0 - self.of.first.0)))
        };
        !self.must_read_rows
            && (self.filter.is_empty() || known.iter().all(|&at| self.survives_key(at)))
            && !self.filter.iter().any(|it| it.reads(is_unknown))
    }

    fn is_in_entry(&self, index: usize, column: usize) -> bool {
        self.indexes[index].parts.contains(&Expr::Slot(self.of.column(column)))
            || self.of.table.key_columns().contains(&(column as u16))
    }

    fn survives_key(&self, column: usize) -> bool {
        self.of.table.columns[column].data_type.survives_key()
    }

    /// The parts of the primary key, if it reads just one.
    pub fn only_key(&self) -> Option<Vec<&Expr>> {
        self.only_entry().filter(|_| self.is_by_key())
    }

    /// The parts of the primary key or of a unique index's key, if it reads just one.
    pub fn only_entry(&self) -> Option<Vec<&Expr>> {
        let parts = self.access.equal.iter().map(|term| match term {
            KeyTerm::Value(value) if value.is_plain() => Some(value),
            _ => None,
        });
        (self.reads_whole_keys() && self.access.choices.is_empty())
            .then(|| parts.collect())
            .flatten()
    }
}
