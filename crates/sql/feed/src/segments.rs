//! Where the stream is kept: in trees that are dropped whole, each listed in the feed's own tree.

use std::collections::BTreeMap;
use std::fmt;
use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidepool_base::{Change, Key, KeyRange, Timestamp, TreeId};
use tidepool_catalog::{Errand, FeedKey, FeedRow, FeedState};
use tidepool_txn::intent::{Step, WriterId};
use tidepool_txn::{Engine, Interrupt, Premise, RowKey, Write};
use tidepool_types::{Boxed, Result, Value};

const POLL: Duration = Duration::from_millis(10);

/// A position in the stream. It counts about a byte for each byte of the changed rows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Lsn(pub u64);

impl Lsn {
    /// Clients take zero for no position at all.
    const FIRST: u64 = 1 << 24;

    pub(crate) fn at(length: u64) -> Lsn {
        Lsn(Lsn::FIRST + length)
    }

    pub(crate) fn length(self) -> u64 {
        self.0 - Lsn::FIRST
    }
}

impl fmt::Display for Lsn {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:X}/{:X}", self.0 >> 32, self.0 as u32)
    }
}

impl From<Lsn> for Value {
    fn from(position: Lsn) -> Value {
        Boxed::Lsn(position.0).into()
    }
}

/// A stretch of the stream, with whole transactions. The next starts where it ends.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Segment {
    pub tree: TreeId,
    pub start: Lsn,
    pub end: Lsn,
    /// The tree may have more, which a capture wrote just before it failed.
    pub chunks: u32,
    pub stored_bytes: u64,
}

impl FeedRow for Segment {}

impl Segment {
    pub fn key(start: Lsn) -> RowKey {
        FeedKey::Segment.of(&start.0.to_be_bytes())
    }

    pub fn chunk_key(&self, number: u32) -> RowKey {
        RowKey { tree: self.tree, key: Key::from(&number.to_be_bytes()[..]) }
    }
}

/// The events of a large transaction, which are logged long before it is known where in the stream they belong. Its tree has
/// their blocks, by first step. Of a transaction from before format 12 it has the intents instead.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Spill {
    pub tree: TreeId,
    pub writer: WriterId,
    pub since: Lsn,
    /// Where the stream stood when the transaction had ended.
    pub until: Option<Lsn>,
    /// By the tree that they were written to.
    pub parts: BTreeMap<TreeId, SpilledPart>,
    pub stored_bytes: u64,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct SpilledPart {
    /// Each is in order of key.
    pub runs: u32,
    pub entries: u64,
    pub bytes: u64,
    pub has_removals: bool,
    /// No committed table had the tree, so its unique indexes were not watched.
    pub was_unnamed: bool,
}

impl FeedRow for Spill {}

impl Spill {
    pub fn key(&self) -> RowKey {
        FeedKey::Spill.of(&self.tree.0.to_be_bytes())
    }

    pub fn block_key(first: Step) -> Key {
        Key::from(&first.to_be_bytes()[..])
    }

    pub fn chunk_key(tree: TreeId, source: TreeId, run: u32, number: u32) -> RowKey {
        let key = [&source.0.to_be_bytes()[..], &run.to_be_bytes(), &number.to_be_bytes()].concat();
        RowKey { tree, key: Key::from(&key[..]) }
    }
}

pub(crate) async fn scan<T>(
    errand: &Errand,
    prefix: RowKey,
    snapshot: Timestamp,
    decode: impl Fn(&[u8], &[u8]) -> Result<T>,
) -> Result<Vec<T>> {
    let (mut rest, mut all) = (Some(KeyRange::with_prefix(prefix.key)), Vec::new());
    while let Some(rows) = errand.scan(prefix.tree, &mut rest, snapshot, 256).await? {
        for (key, row) in rows.iter() {
            all.push(decode(key, row)?);
        }
    }
    Ok(all)
}

pub(crate) async fn read_all<T: FeedRow>(
    errand: &Errand,
    kind: FeedKey,
    snapshot: Timestamp,
) -> Result<Vec<T>> {
    scan(errand, kind.of(&[]), snapshot, |_, row| T::from_row(row)).await
}

/// For a key that the errand has locked.
pub(crate) fn put(row: RowKey, value: &impl FeedRow) -> Write {
    Write { row, change: Change::Put(value.to_row()), claim: Premise::Held }
}

/// Where the stream ends, though the newest commits may be missing from it.
pub async fn stored_position(engine: &Rc<dyn Engine>) -> Result<Lsn> {
    Ok(Lsn::at(FeedState::read(&Errand::begin(engine)?).await?.length))
}

/// A position beyond every commit that has been acknowledged. It waits for the capture.
pub async fn current_position(engine: &Rc<dyn Engine>) -> Result<Lsn> {
    let now = Errand::begin(engine)?.snapshot().await?;
    loop {
        let state = FeedState::read(&Errand::begin(engine)?).await?;
        if state.needs_after().is_none_or(|through| through >= now) {
            return Ok(Lsn::at(state.length));
        }
        pause().await?;
    }
}

/// Waits a moment, unless the running statement is interrupted.
pub(crate) async fn pause() -> Result<()> {
    let mut timer = pin!(tokio::time::sleep(POLL));
    poll_fn(|context| {
        Interrupt::watch_current(context.waker())?;
        timer.as_mut().poll(context).map(Ok)
    })
    .await
}
