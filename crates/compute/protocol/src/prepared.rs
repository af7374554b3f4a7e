//! The record of a prepared transaction: rows of [`TreeId::PREPARED`].
//!
//! ```text
//! 0, name          its heading, which is small, so that all can be listed
//! 1, id, number    a piece of its body, which has its writes and locks
//! 2, id            never a row. It is one of those locks, for whoever waits for the transaction as a whole
//! ```
//!
//! `compute/node/README.md` argues why its locks last for exactly as long as these rows.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidepool_base::{Change, Field, Fields, Increment, Key, KeyRange, Row, TransactionId, TreeId};

use crate::{LockMode, RowKey, TableLock};

const HEADINGS: u8 = 0;
const PIECES: u8 = 1;
const PRESENCES: u8 = 2;
/// A page can be split only between rows.
const PIECE_BYTES: usize = 16 << 10;

/// What a commit does to the locks of prepared transactions, once it is durable.
#[derive(Debug)]
pub enum TwoPhase {
    /// It makes their records count, so their locks are granted in their own names.
    Pledge(Vec<Pledge>),
    /// It deletes the record. Its claims pass those locks, and it ends them as it ends its own.
    Redeem(Pledge),
}

/// The locks of one prepared transaction.
#[derive(Debug, Serialize, Deserialize)]
pub struct Pledge {
    pub prepared: TransactionId,
    pub holdings: Holdings,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Holdings {
    pub rows: Vec<(RowKey, Vec<Hold>)>,
    pub closed: Vec<TableLock>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Hold {
    Lock(LockMode),
    Reservation { increment: Increment, is_exclusive: bool },
}

impl Hold {
    pub fn mode(&self) -> LockMode {
        match self {
            Hold::Lock(mode) => *mode,
            Hold::Reservation { .. } => LockMode::NoKeyUpdate,
        }
    }
}

/// What SQL knows of a prepared transaction, besides its name.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Label {
    /// If it has asked `pg_current_xact_id` for one.
    pub transaction_number: Option<u64>,
    /// As a `timestamptz` holds it.
    pub prepared_at: i64,
    pub owner: u32,
    pub database: u32,
    /// The trees that its DDL has made. They may have rows, though no definition names them yet.
    pub new_trees: Vec<TreeId>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Heading {
    pub prepared: TransactionId,
    pub label: Label,
    /// The table locks that it is inside.
    pub entered: Vec<TableLock>,
    pieces: u32,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Body {
    pub pledge: Pledge,
    pub writes: Vec<(RowKey, Change)>,
}

impl Heading {
    pub fn key(name: &[u8]) -> RowKey {
        key_of(&[&[HEADINGS], name])
    }

    pub fn all_keys() -> KeyRange {
        KeyRange::with_prefix(Heading::key(&[]).key)
    }

    /// The inverse of [`Self::key`].
    pub fn name_in(key: &[u8]) -> Option<&[u8]> {
        key.strip_prefix(&[HEADINGS])
    }

    pub fn decode(row: &[u8]) -> Heading {
        decode(bytes_of(row))
    }

    pub fn piece_keys(&self) -> Vec<RowKey> {
        let id = self.prepared.number.to_be_bytes();
        (0..self.pieces).map(|number| key_of(&[&[PIECES], &id, &number.to_be_bytes()])).collect()
    }
}

impl Body {
    /// All rows of the record, with the heading first.
    pub fn record(&self, name: &[u8], label: Label, entered: Vec<TableLock>) -> Vec<(RowKey, Row)> {
        let encoded = encode(self);
        let (prepared, pieces) = (self.pledge.prepared, encoded.chunks(PIECE_BYTES));
        let heading = Heading { prepared, label, entered, pieces: pieces.len() as u32 };
        let pieces = heading.piece_keys().into_iter().zip(pieces.map(row_of));
        [(Heading::key(name), row_of(&encode(&heading)))].into_iter().chain(pieces).collect()
    }

    pub fn decode<'a>(pieces: impl Iterator<Item = &'a [u8]>) -> Body {
        decode(&Vec::from_iter(pieces.map(bytes_of)).concat())
    }
}

impl Pledge {
    /// One for each heading among some rows of the tree.
    pub fn all_in(rows: &BTreeMap<Key, Row>) -> Vec<Pledge> {
        let headings = rows.iter().filter(|(key, _)| Heading::name_in(key).is_some());
        let pieces = headings.map(|(_, row)| Heading::decode(row).piece_keys());
        pieces.map(|keys| Body::decode(keys.iter().map(|it| &rows[&it.key][..])).pledge).collect()
    }
}

/// The key that a prepared transaction holds for as long as it exists.
pub fn presence_key(prepared: TransactionId) -> RowKey {
    key_of(&[&[PRESENCES], &prepared.number.to_be_bytes()])
}

fn key_of(parts: &[&[u8]]) -> RowKey {
    RowKey { tree: TreeId::PREPARED, key: Key::from(&parts.concat()[..]) }
}

fn row_of(bytes: &[u8]) -> Row {
    Row::from_iter([Field::Bytes(bytes)])
}

fn bytes_of(row: &[u8]) -> &[u8] {
    match Fields::of(row).next() {
        Some(Field::Bytes(bytes)) => bytes,
        _ => &[],
    }
}

fn encode(part: &impl Serialize) -> Vec<u8> {
    postcard::to_allocvec(part).expect("writing to memory can't fail")
}

/// The stores have checked the bytes, so a failure is a bug or a newer release's record.
fn decode<'a, Part: Deserialize<'a>>(bytes: &'a [u8]) -> Part {
    postcard::from_bytes(bytes)
        .unwrap_or_else(|why| panic!("a prepared transaction's record is malformed: {why}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stored_records_are_understood() {
        tidepool_fuzz::recorded::<Heading>("prepared-heading");
        tidepool_fuzz::recorded::<Body>("prepared-body");
    }
}
