//! How a stretch of the logs is stored in a reel, and read back.
//!
//! ```text
//! 0 through:u64                    its header, which is written last
//! 1 through:u64 id:u64 number:u32  a piece: zstd of up to 256 KiB of log records, which are in no order
//! ```

use futures_util::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tidepool_base::{Change, Field, Fields, Key, KeyRange, Row, RowBatch, Timestamp, TreeId};
use tidepool_catalog::{FeedKey, FeedRow};
use tidepool_feed::LoggedChange;
use tidepool_txn::RowKey;

use super::cursors::Spool;
use crate::{Logs, Operator, Piece, ServerError, side_by_side};

const PIECE_BYTES: usize = 256 << 10;
const COMPRESSION_LEVEL: i32 = 1;
/// About the most that is read back at a time, before compression.
const BYTES_AT_ONCE: u64 = 32 << 20;
/// A node scans a leaf at a time, and a full piece has one to itself.
const BYTES_PER_SCAN: u64 = 4 * PIECE_BYTES as u64;
const SCANS_AT_ONCE: usize = 32;

/// A snapshot, and when it was taken by the scribe's clock, in microseconds since 1970.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Sighting {
    pub asked: i64,
    pub answered: i64,
    pub snapshot: Timestamp,
}

/// Commits carry no time of day, so the scribe keeps committing these. They travel with the logs, whether or not a backup runs.
#[derive(Debug, Serialize, Deserialize)]
pub struct Tick(pub Vec<Sighting>);

impl FeedRow for Tick {}

/// Takes the ticks out of merged logs.
pub fn take_sightings(writes: &mut Vec<LoggedChange>) -> Vec<Sighting> {
    let ticks = writes.extract_if(.., |it| FeedKey::Tick.has(&it.1)).filter_map(|it| match it.2 {
        Change::Put(row) => Tick::from_row(&row).ok(),
        Change::Delete | Change::Edit(_) => None,
    });
    ticks.flat_map(|tick| tick.0).collect()
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Header {
    pub after: Timestamp,
    pub through: Timestamp,
    /// Where the batch before it ends, so that a lost one is not taken for a quiet time.
    pub previous: Timestamp,
    /// Tells its pieces from those of an attempt that failed.
    id: u64,
    bytes: u64,
}

impl FeedRow for Header {}

impl Header {
    fn key(through: Timestamp) -> Key {
        [&[0], &through.0.to_be_bytes()[..]].concat()[..].into()
    }

    /// Their keys, each with its size before compression.
    fn pieces(self) -> impl Iterator<Item = (Key, u64)> {
        (0..self.bytes).step_by(PIECE_BYTES).zip(0u32..).map(move |(start, number)| {
            let (through, id) = (self.through.0.to_be_bytes(), self.id.to_be_bytes());
            let key = [&[1], &through[..], &id, &number.to_be_bytes()].concat();
            (key[..].into(), (self.bytes - start).min(PIECE_BYTES as u64))
        })
    }

    pub fn write_in(self, tree: TreeId, previous: Timestamp) -> (RowKey, Change) {
        let row = Header { previous, ..self }.to_row();
        (RowKey { tree, key: Header::key(self.through) }, Change::Put(row))
    }

    /// `pieces` are in order, and may include others.
    fn unpack(self, pieces: &[(Key, Row)]) -> Option<Vec<u8>> {
        let mut records = Vec::new();
        for (key, _) in self.pieces() {
            let row = &pieces[pieces.binary_search_by(|it| it.0.cmp(&key)).ok()?].1;
            let Field::Bytes(packed) = Fields::of(row).next()? else { return None };
            records.extend(zstd::bulk::decompress(packed, PIECE_BYTES).ok()?);
        }
        Some(records).filter(|it| it.len() as u64 == self.bytes)
    }
}

pub(crate) struct Packed {
    pub header: Header,
    pub pieces: Vec<(Key, Row)>,
}

impl Packed {
    pub fn of(records: &[u8], after: Timestamp, through: Timestamp) -> Packed {
        let (id, bytes) = (rand::random(), records.len() as u64);
        let header = Header { after, through, previous: Timestamp::ZERO, id, bytes };
        let piece = |((key, _), bytes)| {
            let packed = zstd::bulk::compress(bytes, COMPRESSION_LEVEL).expect("it has the memory");
            (key, Row::from_iter([Field::Bytes(&packed)]))
        };
        Packed {
            header,
            pieces: header.pieces().zip(records.chunks(PIECE_BYTES)).map(piece).collect(),
        }
    }
}

/// A header, its reel, and from where its commits are wanted.
type Chosen = (Header, TreeId, Timestamp);

impl Spool {
    /// The first batches above `after`, and how far they go. `None` if any of that is not there, or damaged.
    pub async fn read(
        &self,
        operator: &Operator,
        after: Timestamp,
    ) -> Result<Option<(Vec<Logs>, Timestamp)>, ServerError> {
        let Some((batches, through)) = self.choose(operator, after).await? else { return Ok(None) };
        let scans =
            scans_for(&batches).into_iter().map(|(tree, range)| rows_in(operator, tree, range));
        let mut pieces: Vec<_> =
            stream::iter(Vec::from_iter(scans)).buffered(SCANS_AT_ONCE).try_concat().await?;
        let unpacking = move || {
            pieces.sort_by(|one, other| one.0.cmp(&other.0));
            let unpack = |(header, _, after): Chosen| {
                Some(Logs::of(header.unpack(&pieces)?.into(), after, header.through))
            };
            Option::<Vec<_>>::from_iter(side_by_side(batches, unpack))
        };
        let logs = tokio::task::spawn_blocking(unpacking).await.expect("it does not panic");
        Ok(logs.map(|logs| (logs, through)))
    }

    async fn choose(
        &self,
        operator: &Operator,
        after: Timestamp,
    ) -> Result<Option<(Vec<Chosen>, Timestamp)>, ServerError> {
        let (mut all, mut reached, mut bytes) = (Vec::new(), after, 0);
        for reel in self.reels.iter().filter(|it| it.through > after) {
            let [start, end] = [after, self.through].map(|it| Header::key(Timestamp(it.0 + 1)));
            let mut rest = Some(KeyRange { start, end: Some(end) });
            while let Some(rows) = next_rows(operator, reel.tree, &mut rest).await? {
                for (_, row) in rows.iter() {
                    let header = Header::from_row(row).ok().filter(|it| it.previous <= reached);
                    let Some(header) = header else { return Ok(None) };
                    bytes += header.bytes;
                    if bytes > BYTES_AT_ONCE && !all.is_empty() {
                        return Ok(Some((all, reached)));
                    }
                    all.push((header, reel.tree, header.after.max(reached)));
                    reached = header.through;
                }
            }
        }
        Ok((self.last_batch <= reached).then_some((all, self.through)))
    }
}

/// Ranges that have all pieces. Small batches share one.
fn scans_for(batches: &[Chosen]) -> Vec<(TreeId, KeyRange)> {
    let (mut scans, mut bytes) = (Vec::<(TreeId, KeyRange)>::new(), 0);
    for &(header, tree, _) in batches {
        for (key, size) in header.pieces() {
            let range = KeyRange::only(key);
            match scans.last_mut().filter(|it| it.0 == tree && bytes < BYTES_PER_SCAN) {
                Some((_, last)) => (last.end, bytes) = (range.end, bytes + size),
                None => {
                    scans.push((tree, range));
                    bytes = size;
                }
            }
        }
    }
    scans
}

async fn rows_in(
    operator: &Operator,
    tree: TreeId,
    range: KeyRange,
) -> Result<Vec<(Key, Row)>, ServerError> {
    let (mut rest, mut all) = (Some(range), Vec::new());
    while let Some(rows) = next_rows(operator, tree, &mut rest).await? {
        all.extend(rows.iter().map(|(key, row)| (key.into(), row.into())));
    }
    Ok(all)
}

async fn next_rows(
    operator: &Operator,
    tree: TreeId,
    rest: &mut Option<KeyRange>,
) -> Result<Option<RowBatch>, ServerError> {
    let Some(range) = rest.take() else { return Ok(None) };
    let Some(Piece { rows, next, .. }) = operator.scan(tree, range.clone()).await? else {
        return Ok(None);
    };
    *rest = next.map(|start| KeyRange { start, end: range.end });
    Ok(Some(rows))
}
