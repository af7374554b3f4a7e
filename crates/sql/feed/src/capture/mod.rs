//! The capture: from the cluster's commits to the stream. One node runs it, for all slots.

mod output;
mod unrecorded;
mod window;

use serde::{Deserialize, Serialize};
use std::rc::Rc;

use tidepool_base::{Change, Row, Timestamp, TreeId};
use tidepool_catalog::{Errand, FeedKey, FeedState, ReplayedCatalogs, begin_recording};
use tidepool_txn::{Engine, Premise, RowKey, Write};
use tidepool_types::Result;

use self::output::Output;
use self::unrecorded::Tables;
use crate::fork::note_leap;
use crate::segments::{put, read_all};

/// A step that has this much to store does so before it goes on.
const MOST_UNSTORED_BYTES: usize = 8 << 20;

pub type LoggedChange = (Timestamp, RowKey, Change);

/// What the capture asks of the nodes. An error that carries an [`tidepool_txn::EngineError`] keeps its meaning.
pub trait Cluster {
    /// The rows at the first of these keys: at least one, and as many as are not too large. It asks at once, not when it is awaited.
    fn read(
        &self,
        keys: &[&RowKey],
        snapshot: Timestamp,
    ) -> impl Future<Output = Result<Vec<Option<Row>>>> + use<Self>;

    /// Has some node call [`Parcel::commit`], once all earlier parcels have been committed. It need not wait for that.
    fn commit(&self, parcel: Parcel) -> impl Future<Output = Result<()>>;

    fn new_tree(&self) -> Result<TreeId>;

    /// As a `timestamptz`.
    fn now(&self) -> i64;
}

/// One commit of the capture's.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Parcel {
    state: FeedState,
    changes: Vec<(RowKey, Change)>,
}

impl Parcel {
    /// What it leaves.
    pub fn state(&self) -> &FeedState {
        &self.state
    }

    /// Returns false, and does nothing, unless it directly follows the stored state.
    pub async fn commit(self, engine: &Rc<dyn Engine>) -> Result<bool> {
        let errand = Errand::begin(engine)?;
        if FeedState::decode(errand.lock(FeedState::key()).await?)?.revision + 1
            != self.state.revision
        {
            return Ok(false);
        }
        let writes = self.changes.into_iter().map(|(row, change)| Write {
            row,
            change,
            claim: Premise::Any,
        });
        let state = put(FeedState::key(), &self.state);
        Ok(errand.commit_history([state].into_iter().chain(writes).collect()).await?)
    }
}

/// After any error it must be loaded again.
pub struct Capture {
    /// Whether it has passed the mark of [`begin_recording`].
    has_recording_begun: bool,
    tables: Tables,
    output: Output,
}

impl Capture {
    /// `None` if there is no feed, or it has only now been started.
    pub async fn load(engine: &Rc<dyn Engine>) -> Result<Option<Capture>> {
        let errand = Errand::begin(engine)?;
        let snapshot = errand.snapshot().await?;
        let state = FeedState::decode(errand.read(FeedState::key(), Some(snapshot)).await?)?;
        if state.scopes.is_empty() {
            return Ok(None);
        }
        begin_recording(Errand::begin(engine)?).await?;
        let Some(through) = state.through else {
            // The logs were held before the state could be read, so nothing above a new snapshot has gone.
            let (through, revision) = (Some(errand.snapshot().await?), state.revision + 1);
            let first =
                Parcel { state: FeedState { through, revision, ..state }, changes: Vec::new() };
            return first.commit(engine).await.map(|_| None);
        };
        note_leap(engine).await?;
        let tables =
            Tables::new(ReplayedCatalogs::load(&errand, through).await?, state.scopes.clone());
        let segments = read_all(&errand, FeedKey::Segment, snapshot).await?;
        let spills = read_all(&errand, FeedKey::Spill, snapshot).await?;
        let mark = errand.read(FeedKey::Recording.of(&[]), Some(through)).await?;
        Ok(Some(Capture {
            has_recording_begun: mark.is_some(),
            tables,
            output: Output::new(state, segments, spills),
        }))
    }

    /// That of its last parcel.
    pub fn state(&self) -> &FeedState {
        &self.output.state
    }

    /// Whether a commit has the events of all that it owes the feed. One from before format 12 has none, and may have been
    /// prepared then and finished now.
    fn is_recorded(&self, commit: &[LoggedChange]) -> bool {
        let ((_, first, change), (_, last, _)) = (&commit[0], &commit[commit.len() - 1]);
        let was_prepared = first.tree == TreeId::PREPARED && *change == Change::Delete;
        self.has_recording_begun && (!was_prepared || last.tree == TreeId::EVENTS)
    }

    /// Adds to the stream all committed writes from its last step up to `through`. They are in order.
    pub async fn step(
        &mut self,
        cluster: &impl Cluster,
        through: Timestamp,
        writes: &[LoggedChange],
    ) -> Result<()> {
        let mut rest = writes;
        while let Some(first) = commits_in(rest).next() {
            let is_mark = |write: &LoggedChange| FeedKey::Recording.has(&write.1);
            self.has_recording_begun |= is_mark(&first[0]);
            let taken = if self.is_recorded(first) {
                self.take_recorded(cluster, rest).await?
            } else if self.has_recording_begun {
                self.take_unrecorded(cluster, first).await?
            } else {
                let mark = rest.iter().position(is_mark).unwrap_or(rest.len());
                self.take_unrecorded(cluster, &rest[..mark]).await?
            };
            let (last, ..) = rest[taken - 1];
            rest = &rest[taken..];
            if !rest.is_empty() && self.output.unstored_bytes() > MOST_UNSTORED_BYTES {
                self.output.store(cluster, last).await?;
            }
        }
        self.output.store(cluster, through).await
    }
}

fn commits_in(writes: &[LoggedChange]) -> impl Iterator<Item = &[LoggedChange]> {
    writes.chunk_by(|one, next| one.0 == next.0)
}
