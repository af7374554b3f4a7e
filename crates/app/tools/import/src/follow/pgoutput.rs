//! The messages of PostgreSQL's logical replication, version 1, with values as text.

use bytes::{Buf, Bytes};

use super::walsender::Lsn;

/// The source's oid of a table.
pub(super) type Relation = u32;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) enum Field {
    Null,
    /// A long value that an update left alone, and that the log therefore lacks.
    Unchanged,
    Text(String),
}

/// A field for each column that is published.
pub(super) type Tuple = Vec<Field>;

#[derive(Debug)]
pub(super) enum Message {
    Begin {
        commit: Lsn,
    },
    /// `time` is by the source's clock, in microseconds.
    Commit {
        end: Lsn,
        time: i64,
    },
    Relation {
        relation: Relation,
        /// Each one's name, and whether it is a part of the replica identity.
        columns: Vec<(String, bool)>,
    },
    /// An insert has only `new`, and a delete only `old`. An update has `old` if the key changed or
    /// the table has none. The fields of `old` outside the key may be null.
    Change {
        relation: Relation,
        old: Option<Tuple>,
        new: Option<Tuple>,
        is_insert: bool,
    },
    Truncate(Vec<Relation>),
    Other,
}

pub(super) fn decode(mut data: Bytes) -> Option<Message> {
    let data = &mut data;
    Some(match data.try_get_u8().ok()? {
        b'B' => Message::Begin { commit: data.try_get_u64().ok()? },
        b'C' => {
            take(data, 1 + 8)?;
            Message::Commit { end: data.try_get_u64().ok()?, time: data.try_get_i64().ok()? }
        }
        b'R' => {
            let relation = data.try_get_u32().ok()?;
            let (_schema, _name, _identity) = (string(data)?, string(data)?, take(data, 1)?);
            let columns = (0..data.try_get_u16().ok()?).map(|_| {
                let (flags, name, _type) = (take(data, 1)?, string(data)?, take(data, 8)?);
                Some((name, flags[0] & 1 == 1))
            });
            Message::Relation { relation, columns: columns.collect::<Option<_>>()? }
        }
        change @ (b'I' | b'U' | b'D') => {
            let (relation, mut old, mut new) = (data.try_get_u32().ok()?, None, None);
            while let Ok(kind) = data.try_get_u8() {
                *if kind == b'N' { &mut new } else { &mut old } = Some(tuple(data)?);
            }
            Message::Change { relation, old, new, is_insert: change == b'I' }
        }
        b'T' => {
            let (count, _options) = (data.try_get_u32().ok()?, take(data, 1)?);
            Message::Truncate((0..count).map(|_| data.try_get_u32().ok()).collect::<Option<_>>()?)
        }
        _ => Message::Other,
    })
}

fn tuple(data: &mut Bytes) -> Option<Tuple> {
    let fields = (0..data.try_get_u16().ok()?).map(|_| match data.try_get_u8().ok()? {
        b'n' => Some(Field::Null),
        b'u' => Some(Field::Unchanged),
        b't' => {
            let length = data.try_get_u32().ok()? as usize;
            String::from_utf8(take(data, length)?.to_vec()).ok().map(Field::Text)
        }
        _ => None,
    });
    fields.collect()
}

fn string(data: &mut Bytes) -> Option<String> {
    let length = data.iter().position(|&byte| byte == 0)?;
    String::from_utf8(take(data, length + 1)?[..length].to_vec()).ok()
}

fn take(data: &mut Bytes, length: usize) -> Option<Bytes> {
    (length <= data.len()).then(|| data.split_to(length))
}
