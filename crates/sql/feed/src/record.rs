//! The stored form of the stream.
//!
//! ```text
//! chunk         = start, restart, zstd(relations, record*)
//! spilled chunk = is it its run's last, zstd(entry*)
//! ```
//!
//! A chunk describes the tables of its records as they were, so reading it needs no catalog.

use serde::{Deserialize, Serialize, Serializer};
use tidepool_base::{Field, Fields, Row, Timestamp, TreeId};
use tidepool_catalog::{ObjectId, Truncation};
use tidepool_txn::intent::{Step, Undone};
use tidepool_types::{Result, SqlError, sql_error};

use crate::Lsn;

/// Each record takes up so many positions besides its rows'.
pub(crate) const LEAST_WIDTH: u64 = 8;
/// The fastest, since one thread compresses all.
const COMPRESSION_LEVEL: i32 = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub(crate) struct Bytes<'a>(pub &'a [u8]);

impl Serialize for Bytes<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> std::result::Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.0)
    }
}

/// A table is given as a `Table`, which in a chunk is its place in the chunk's list.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Record<'a, Table = u32> {
    Begin(Begin),
    /// An update has its old row only if a subscriber needs that to find it.
    Change {
        table: Table,
        is_update: bool,
        #[serde(borrow)]
        old: Option<Bytes<'a>>,
        new: Option<Bytes<'a>>,
    },
    Truncate(Vec<Table>, Truncation),
    Message {
        database: ObjectId,
        is_transactional: bool,
        prefix: &'a str,
        content: Bytes<'a>,
    },
    Spilled(Table, Box<Spilled>),
    /// The table got rows that no log shows.
    Gap(Table),
    Commit,
    /// The transaction has spilled events, which are in this [`crate::segments::Spill`]'s tree.
    Recording {
        tree: TreeId,
        undone: Undone,
    },
    /// Stands for the next of those, up to a step.
    Play {
        below: Step,
        width: u64,
    },
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Begin {
    pub timestamp: Timestamp,
    /// When it was captured, as a `timestamptz`.
    pub time: i64,
    /// From this record to the commit's.
    pub width: u64,
}

/// Stands for some of the net changes that a large transaction from before format 12 has made to one table.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Spilled {
    /// The [`crate::segments::Spill`]'s, and the table's.
    pub tree: TreeId,
    pub source: TreeId,
    pub runs: u32,
    pub undone: Undone,
    /// Whether it is for the rows that go, which come first, or for all others.
    pub is_for_removals: bool,
    /// An update of any of these columns is sent as a deletion and an insert.
    pub guarded: Vec<u16>,
    pub width: u64,
}

impl<'a, Table> Record<'a, Table> {
    pub fn width(&self) -> u64 {
        let length = |row: &Option<Bytes<'_>>| row.map_or(0, |it| it.0.len() as u64);
        LEAST_WIDTH
            + match self {
                Record::Change { old, new, .. } => length(old) + length(new),
                Record::Message { content, .. } => content.0.len() as u64,
                Record::Spilled(_, spilled) => spilled.width,
                Record::Play { width, .. } => *width,
                Record::Recording { .. }
                | Record::Begin(_)
                | Record::Truncate(..)
                | Record::Gap(_)
                | Record::Commit => 0,
            }
    }

    pub fn map_tables<Other>(self, mut map: impl FnMut(Table) -> Other) -> Record<'a, Other> {
        match self {
            Record::Begin(begin) => Record::Begin(begin),
            Record::Change { table, is_update, old, new } => {
                Record::Change { table: map(table), is_update, old, new }
            }
            Record::Truncate(tables, how) => {
                Record::Truncate(tables.into_iter().map(map).collect(), how)
            }
            Record::Message { database, is_transactional, prefix, content } => {
                Record::Message { database, is_transactional, prefix, content }
            }
            Record::Spilled(table, spilled) => Record::Spilled(map(table), spilled),
            Record::Gap(table) => Record::Gap(map(table)),
            Record::Commit => Record::Commit,
            Record::Recording { tree, undone } => Record::Recording { tree, undone },
            Record::Play { below, width } => Record::Play { below, width },
        }
    }
}

/// What a large transaction has done to a key, in one batch.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Entry<'a> {
    #[serde(borrow)]
    pub key: Bytes<'a>,
    pub old: Option<Bytes<'a>>,
    /// `None` says that another row takes over one of this row's unique values.
    pub intent: Option<Bytes<'a>>,
}

pub(crate) struct Chunk<'a> {
    pub start: Lsn,
    /// Where the transaction that it starts in began.
    pub restart: Lsn,
    pub compressed: &'a [u8],
}

impl<'a> Chunk<'a> {
    pub fn to_row(&self) -> Row {
        let [start, restart] = [self.start, self.restart].map(|it| Field::Integer(it.0 as i64));
        Row::from_iter([start, restart, Field::Bytes(self.compressed)])
    }

    pub fn from_row(row: &'a [u8]) -> Result<Chunk<'a>> {
        match Vec::from_iter(Fields::of(row))[..] {
            [Field::Integer(start), Field::Integer(restart), Field::Bytes(compressed)] => {
                Ok(Chunk { start: Lsn(start as u64), restart: Lsn(restart as u64), compressed })
            }
            _ => Err(damaged()),
        }
    }
}

/// The contents of a chunk, as they are read.
#[derive(Default)]
pub(crate) struct Unpacked {
    bytes: Vec<u8>,
    offset: usize,
}

impl Unpacked {
    pub fn new(compressed: &[u8]) -> Result<Unpacked> {
        Ok(Unpacked { bytes: zstd::decode_all(compressed).map_err(|_| damaged())?, offset: 0 })
    }

    pub fn is_used_up(&self) -> bool {
        self.offset == self.bytes.len()
    }

    pub fn peek<'a, T: Deserialize<'a>>(&'a self) -> Result<T> {
        postcard::from_bytes(&self.bytes[self.offset..]).map_err(|_| damaged())
    }

    pub fn take<'a, T: Deserialize<'a>>(&'a mut self) -> Result<T> {
        let (value, rest) =
            postcard::take_from_bytes(&self.bytes[self.offset..]).map_err(|_| damaged())?;
        self.offset = self.bytes.len() - rest.len();
        Ok(value)
    }
}

pub(crate) fn append(value: &impl Serialize, bytes: &mut Vec<u8>) {
    postcard::to_io(value, bytes).expect("it is plain data");
}

pub(crate) fn compress(bytes: &[u8]) -> Vec<u8> {
    zstd::bulk::compress(bytes, COMPRESSION_LEVEL).expect("any bytes can be compressed")
}

pub(crate) fn damaged() -> SqlError {
    sql_error!(DATA_CORRUPTED, "a part of the change feed is missing or unreadable")
}
