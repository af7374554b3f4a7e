//! Reading the stream for one consumer. The session's thread only fetches chunks, and another decodes them.

use std::rc::Rc;

use tidepool_base::{KeyRange, Row, TreeId};
use tidepool_catalog::{Errand, FeedKey, FeedRow, FeedState};
use tidepool_txn::panics::contain;
use tidepool_txn::{EngineError, RowKey};
use tidepool_types::{Result, SqlError, bail};

use crate::decode::{Decoder, Need, with_room_for_filters};
use crate::record::{Chunk, damaged};
use crate::segments::{Segment, read_all};
use crate::{HeldSlot, Lsn, Messages, ON_DECODING_THREAD, Options, Presentation, Slot};

/// Or fewer, if they are large.
const CHUNKS_AT_ONCE: u32 = 64;
const BLOCKS_AT_ONCE: usize = 32;

/// A place among the chunks.
pub(crate) struct Chunks {
    /// The start of a segment, which may be yet to come.
    segment: Lsn,
    next: u32,
}

impl Chunks {
    /// At or before the beginning of every transaction that commits at `position` or later.
    pub async fn seek(slot: &HeldSlot, position: Lsn) -> Result<Chunks> {
        let errand = Errand::begin(&slot.engine)?;
        let snapshot = errand.snapshot().await?;
        let end = Lsn::at(
            FeedState::decode(errand.read(FeedState::key(), Some(snapshot)).await?)?.length,
        );
        if position > end {
            bail!(
                INVALID_PARAMETER_VALUE,
                "requested starting point {position} is ahead of the WAL flush position of this server {end}"
            );
        }
        let segments: Vec<Segment> = read_all(&errand, FeedKey::Segment, snapshot).await?;
        let Some(segment) = segments.iter().rfind(|it| (it.start..=it.end).contains(&position))
        else {
            slot.read().await?;
            return (position == end)
                .then_some(Chunks { segment: end, next: 0 })
                .ok_or_else(damaged);
        };
        if position == segment.end {
            return Ok(Chunks { segment: segment.start, next: segment.chunks });
        }
        let (_, restart) = last_chunk_through(slot, segment, position).await?;
        Ok(Chunks {
            segment: segment.start,
            next: last_chunk_through(slot, segment, restart).await?.0,
        })
    }

    /// The next few, or none at the end of the stream.
    pub async fn fetch(&mut self, slot: &HeldSlot) -> Result<Vec<Row>> {
        loop {
            let errand = Errand::begin(&slot.engine)?;
            let keys = vec![FeedState::key(), Slot::key(slot.name()), Segment::key(self.segment)];
            let snapshot = errand.snapshot().await?;
            let rows = errand.read_all(keys, snapshot).await?;
            let Ok([state, Some(own), segment]) = <[_; 3]>::try_from(rows) else {
                return slot.read().await.and(Err(damaged()));
            };
            let state = FeedState::decode(state)?;
            let own = Slot::from_row(&own)?;
            own.check_whole(&state)?;
            let end = Lsn::at(state.length);
            let segment = match segment {
                Some(row) => Segment::from_row(&row)?,
                None if self.segment == end => return Ok(Vec::new()),
                None => {
                    self.pass_freed_segment(own.confirmed)?;
                    continue;
                }
            };
            if self.next < segment.chunks || segment.end == end {
                let numbers = self.next..segment.chunks.min(self.next + CHUNKS_AT_ONCE);
                if numbers.is_empty() {
                    return Ok(Vec::new());
                }
                let keys = numbers.map(|it| segment.chunk_key(it)).collect();
                let rows = all_found(slot, errand.read_some(keys, snapshot).await).await?;
                self.next += rows.len() as u32;
                return Ok(rows);
            }
            *self = Chunks { segment: segment.end, next: 0 };
        }
    }

    /// A segment is freed once its end is confirmed, and a reader that is still in it has sent nothing beyond that.
    fn pass_freed_segment(&mut self, confirmed: Lsn) -> Result<()> {
        if confirmed <= self.segment {
            return Err(damaged());
        }
        *self = Chunks { segment: confirmed, next: 0 };
        Ok(())
    }
}

/// The last chunk that starts at or before `position`, and its [`Chunk::restart`].
async fn last_chunk_through(
    slot: &HeldSlot,
    segment: &Segment,
    position: Lsn,
) -> Result<(u32, Lsn)> {
    let (mut found, mut beyond) = ((0, segment.start), segment.chunks);
    while beyond - found.0 > 1 {
        let middle = found.0.midpoint(beyond);
        let rows = read_rows(slot, vec![segment.chunk_key(middle)]).await?;
        match Chunk::from_row(&rows[0])? {
            chunk if chunk.start <= position => found = (middle, chunk.restart),
            _ => beyond = middle,
        }
    }
    Ok(found)
}

async fn read_rows(slot: &HeldSlot, keys: Vec<RowKey>) -> Result<Vec<Row>> {
    if keys.is_empty() {
        return Ok(Vec::new());
    }
    let errand = Errand::begin(&slot.engine)?;
    all_found(slot, errand.read_all(keys, errand.snapshot().await?).await).await
}

async fn all_found(
    slot: &HeldSlot,
    rows: std::result::Result<Vec<Option<Row>>, EngineError>,
) -> Result<Vec<Row>> {
    match rows {
        Ok(rows) => rows.into_iter().map(|row| row.ok_or_else(damaged)).collect(),
        // The tree goes when the slot is invalidated, which is the better thing to tell.
        Err(error) => slot.read().await.and(Err(error.into())),
    }
}

/// The first few in a range, or none if it is empty.
async fn read_blocks(slot: &HeldSlot, tree: TreeId, range: KeyRange) -> Result<Vec<Row>> {
    let (errand, mut rest) = (Errand::begin(&slot.engine)?, Some(range));
    let snapshot = errand.snapshot().await?;
    loop {
        match errand.scan(tree, &mut rest, snapshot, BLOCKS_AT_ONCE).await {
            Ok(Some(rows)) if rows.is_empty() => {}
            Ok(Some(rows)) => return Ok(rows.iter().map(|(_, row)| row.into()).collect()),
            // The tree goes when the slot is invalidated, and that must not pass for its end.
            ending => return slot.read().await.and(ending.map(|_| Vec::new()).map_err(Into::into)),
        }
    }
}

enum Work {
    Paused(Box<Decoder>, Need),
    Running(blocking::Task<Result<(Box<Decoder>, Messages, Need)>>),
}

pub struct Reader {
    slot: Rc<HeldSlot>,
    chunks: Chunks,
    /// `None` only within a call.
    work: Option<Work>,
    position: Lsn,
    last_commit_time: i64,
}

impl Reader {
    /// It begins with the first transaction that commits at `start` or later, and has not been confirmed.
    pub async fn open(
        slot: Rc<HeldSlot>,
        start: Lsn,
        options: Options,
        presentation: Presentation,
    ) -> Result<Reader> {
        let position = slot.read().await?.confirmed.max(start);
        let chunks = Chunks::seek(&slot, position).await?;
        let decoder = Box::new(Decoder::new(position, options, presentation));
        let work = Some(Work::Paused(decoder, Need::Chunks));
        Ok(Reader { slot, chunks, work, position, last_commit_time: 0 })
    }

    /// Every transaction that commits before this has been returned.
    pub fn position(&self) -> Lsn {
        self.position
    }

    /// That of the transaction before [`Self::position`], as a `timestamptz`.
    pub fn last_commit_time(&self) -> i64 {
        self.last_commit_time
    }

    /// `None` at the end of the stream, or at a limit of the options. Don't call it again after it was cut short.
    pub async fn next(&mut self) -> Result<Option<Messages>> {
        let decoding = match self.work.take().expect("the last call has finished") {
            Work::Running(decoding) => decoding,
            Work::Paused(decoder, need) => match self.fetch(&need).await? {
                Some(rows) => decode_aside(decoder, rows),
                None => {
                    self.work = Some(Work::Paused(decoder, need));
                    return Ok(None);
                }
            },
        };
        let (decoder, messages, need) = decoding.await?;
        (self.position, self.last_commit_time) = (decoder.finished(), decoder.last_commit_time);
        self.work = Some(match need {
            // The next are decoded while these are sent.
            Need::Room => Work::Running(decode_aside(decoder, Vec::new())),
            need => Work::Paused(decoder, need),
        });
        Ok(Some(messages))
    }

    /// `None` if there is nothing to decode.
    async fn fetch(&mut self, need: &Need) -> Result<Option<Vec<Row>>> {
        Ok(match need {
            Need::Chunks => Some(self.chunks.fetch(&self.slot).await?).filter(|it| !it.is_empty()),
            Need::Rows(keys) => Some(read_rows(&self.slot, keys.clone()).await?),
            Need::Blocks(tree, range) => Some(read_blocks(&self.slot, *tree, range.clone()).await?),
            Need::Room => Some(Vec::new()),
            Need::Nothing => None,
        })
    }
}

/// It begins at once.
fn decode_aside(
    mut decoder: Box<Decoder>,
    rows: Vec<Row>,
) -> blocking::Task<Result<(Box<Decoder>, Messages, Need)>> {
    blocking::unblock(move || {
        thread_local!(static PREPARED: () = ON_DECODING_THREAD.get().map_or((), |prepare| prepare()));
        let run = || with_room_for_filters(|| decoder.run(rows));
        let outcome = PREPARED.with(|()| contain(run));
        let (messages, need) =
            outcome.map_err(|_| SqlError::internal("decoding a change has failed"))??;
        Ok((decoder, messages, need))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reader_passes_a_freed_segment_only_if_it_has_confirmed_it() {
        let mut chunks = Chunks { segment: Lsn::at(0), next: 3 };
        chunks.pass_freed_segment(Lsn::at(100)).unwrap();
        assert_eq!((chunks.segment, chunks.next), (Lsn::at(100), 0));
        assert!(chunks.pass_freed_segment(Lsn::at(100)).is_err());
    }
}
