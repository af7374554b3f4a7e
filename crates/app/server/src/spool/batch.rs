//! How a stretch of the logs is stored in a reel, and read back.
//!
//! ```text
//! 0 through:u64                    its header, which is written last
//! 1 through:u64 id:u64 number:u32  a piece: zstd of up to 256 KiB of log records, which are in no order
//! ```

use serde::{Deserialize, Serialize};
use tidepool_base::{Change, Field, Fields, Key, KeyRange, Row, RowBatch, Timestamp, TreeId};
use tidepool_catalog::{FeedKey, FeedRow};
use tidepool_feed::LoggedChange;
use tidepool_txn::RowKey;

use super::cursors::Spool;
use crate::{Logs, Operator, Piece, ServerError};

const PIECE_BYTES: usize = 256 << 10;
const COMPRESSION_LEVEL: i32 = 1;
/// About the most that is read back at a time, before compression.
const BYTES_AT_ONCE: u64 = 32 << 20;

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

    fn prefix_of_pieces(&self) -> Vec<u8> {
        [&[1], &self.through.0.to_be_bytes()[..], &self.id.to_be_bytes()].concat()
    }

    pub fn write_in(&self, tree: TreeId) -> (RowKey, Change) {
        (RowKey { tree, key: Header::key(self.through) }, Change::Put(self.to_row()))
    }
}

pub(crate) struct Packed {
    pub header: Header,
    pub pieces: Vec<(Key, Row)>,
}

impl Packed {
    pub fn of(records: &[u8], after: Timestamp, through: Timestamp, previous: Timestamp) -> Packed {
        let id = rand::random();
        let header = Header { after, through, previous, id, bytes: records.len() as u64 };
        let piece = |(bytes, number): (&[u8], u32)| {
            let packed = zstd::bulk::compress(bytes, COMPRESSION_LEVEL).expect("it has the memory");
            let key = [&header.prefix_of_pieces()[..], &number.to_be_bytes()].concat();
            (key[..].into(), Row::from_iter([Field::Bytes(&packed)]))
        };
        Packed { header, pieces: records.chunks(PIECE_BYTES).zip(0..).map(piece).collect() }
    }
}

impl Spool {
    /// The first batches above `after`, and how far they go. `None` if any of that is not there, or damaged.
    pub async fn read(
        &self,
        operator: &Operator,
        after: Timestamp,
    ) -> Result<Option<(Vec<Logs>, Timestamp)>, ServerError> {
        let (mut all, mut reached, mut bytes) = (Vec::new(), after, 0);
        for reel in self.reels.iter().filter(|it| it.through > after) {
            let [start, end] = [after, self.through].map(|it| Header::key(Timestamp(it.0 + 1)));
            let mut rest = Some(KeyRange { start, end: Some(end) });
            while let Some(rows) = next_rows(operator, reel.tree, &mut rest).await? {
                for (_, row) in rows.iter() {
                    let header = Header::from_row(row).ok().filter(|it| it.previous <= reached);
                    let Some(header) = header else { return Ok(None) };
                    let Some(records) = unpack(operator, reel.tree, header).await? else {
                        return Ok(None);
                    };
                    all.push(Logs::of(records.into(), header.after.max(reached), header.through));
                    (reached, bytes) = (header.through, bytes + header.bytes);
                    if bytes >= BYTES_AT_ONCE {
                        return Ok(Some((all, reached)));
                    }
                }
            }
        }
        Ok((self.last_batch <= reached).then_some((all, self.through)))
    }
}

async fn unpack(
    operator: &Operator,
    tree: TreeId,
    header: Header,
) -> Result<Option<Vec<u8>>, ServerError> {
    let mut rest = Some(KeyRange::with_prefix(header.prefix_of_pieces()[..].into()));
    let mut records = Vec::new();
    while let Some(rows) = next_rows(operator, tree, &mut rest).await? {
        for (_, row) in rows.iter() {
            let Some(Field::Bytes(packed)) = Fields::of(row).next() else { return Ok(None) };
            let Ok(piece) = zstd::bulk::decompress(packed, PIECE_BYTES) else { return Ok(None) };
            records.extend(piece);
        }
    }
    Ok(Some(records).filter(|it| it.len() as u64 == header.bytes))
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
