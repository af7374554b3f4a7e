//! Moving the logs above the floor into a reel, on a thread of its own.
//!
//! While there is a backlog, each batch is read and packed as the one before is committed. So at most two are in memory.

use std::sync::Arc;

use futures_util::{StreamExt, TryStreamExt, stream};
use tidepool_base::{Change, Key, Row, Timestamp, TreeId};
use tidepool_txn::RowKey;
use tokio::sync::{mpsc, oneshot};
use tokio::task::spawn_blocking;

use crate::node::state::Process;
use crate::spool::Packed;
use crate::{Amendment, Logs, Mark, Operator, ServerError, Spool};

const COMMIT_BYTES: usize = 1 << 20;
const COMMITS_AT_ONCE: usize = 16;

pub(super) enum Failure {
    DiskFull,
    Passing(String),
}

impl Failure {
    pub fn overtaken() -> Failure {
        Failure::Passing("a backup or another scribe has moved on".into())
    }

    fn of(error: impl ToString) -> Failure {
        Failure::Passing(error.to_string())
    }
}

impl From<ServerError> for Failure {
    fn from(error: ServerError) -> Failure {
        match error {
            ServerError::NoRoom => Failure::DiskFull,
            other => Failure::of(other),
        }
    }
}

/// The commit that completes a batch, which the scribe makes itself.
pub(super) struct Completion {
    pub amendments: Vec<Amendment>,
    pub header: Option<(RowKey, Change)>,
    /// Gets the spool after that, if another batch may follow at once.
    pub go_on: oneshot::Sender<Spool>,
}

/// The channel closes when the thread is done.
pub(super) fn start(
    process: Arc<Process>,
    operator: Arc<Operator>,
) -> mpsc::Receiver<Result<Completion, Failure>> {
    let (scribe, completions) = mpsc::channel(1);
    let filler = Filler { process, operator, scribe };
    let work = move || {
        crate::cores::leave_share();
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().ok()?;
        let failure = runtime.block_on(filler.fill()).err()?;
        filler.scribe.blocking_send(Err(failure)).ok()
    };
    _ = std::thread::Builder::new().name("spool".into()).spawn(work);
    completions
}

struct Filler {
    process: Arc<Process>,
    operator: Arc<Operator>,
    scribe: mpsc::Sender<Result<Completion, Failure>>,
}

struct Batch {
    after: Timestamp,
    through: Timestamp,
    /// `None` if nothing in it is worth keeping.
    packed: Option<Packed>,
    /// Whether the logs had more than one batch takes.
    is_cut_short: bool,
}

impl Filler {
    async fn fill(&self) -> Result<(), Failure> {
        let mut spool = self.operator.spool().await?;
        let Some(floor) = spool.floor().filter(|_| !spool.has_new_cursor()) else { return Ok(()) };
        let mut batch = self.read(&spool, floor).await?;
        while batch.is_cut_short {
            let after = batch.through;
            let (stored, next) = tokio::join!(self.store(&spool, batch), self.read(&spool, after));
            let Some(present) = stored? else { return Ok(()) };
            (spool, batch) = (present, next?);
        }
        self.store(&spool, batch).await.map(drop)
    }

    async fn read(&self, spool: &Spool, after: Timestamp) -> Result<Batch, Failure> {
        let Mark { through, view, .. } = self.operator.mark().await?;
        // A backup that keeps up goes on reading the logs, so a batch ends where that stands.
        let ahead = spool.unbroken().map(|it| it.1.stored).filter(|&stored| stored > after);
        let end = ahead.fold(through, Ord::min);
        let logs = Logs::read(&self.operator, &view, after, end).await?;
        let (process, through) = (self.process.clone(), logs.through());
        let is_cut_short = through < end;
        let packing = move || {
            let (records, has_only_ticks) = logs.into_records();
            // Of an idle time only the first and the last ticks matter. The last so far is left in the logs.
            let was_idle = std::mem::replace(&mut *process.was_spool_idle.lock(), has_only_ticks);
            if records.is_empty() || has_only_ticks && was_idle && !is_cut_short {
                let ticks = Logs::of(records.into(), after, through).merge()?;
                let through = ticks.last().map_or(through, |it| it.0.previous());
                return Ok(Batch { after, through, packed: None, is_cut_short });
            }
            let packed = Some(Packed::of(&records, after, through));
            Ok(Batch { after, through, packed, is_cut_short })
        };
        spawn_blocking(packing).await.map_err(Failure::of)?
    }

    /// Returns the spool, if the scribe wants another.
    async fn store(&self, spool: &Spool, batch: Batch) -> Result<Option<Spool>, Failure> {
        let Batch { after, through, packed, .. } = batch;
        let (amendments, header) = match packed {
            None => (vec![Amendment::Publish { after, through, previous: None }], None),
            Some(Packed { header, pieces }) => {
                // They count only with the header, since a batch that fails is made again.
                let bytes = pieces.iter().map(|it| it.1.len() as u64).sum();
                let (tree, last) =
                    (self.store_pieces(spool, through, pieces).await?, spool.last_batch());
                let count = Amendment::Fill { tree, is_new: false, through, bytes };
                let publish = Amendment::Publish { after, through, previous: Some((tree, last)) };
                (vec![count, publish], Some(header.write_in(tree, last)))
            }
        };
        let (go_on, answer) = oneshot::channel();
        self.scribe
            .send(Ok(Completion { amendments, header, go_on }))
            .await
            .map_err(Failure::of)?;
        Ok(answer.await.ok())
    }

    /// Returns their reel.
    async fn store_pieces(
        &self,
        spool: &Spool,
        through: Timestamp,
        pieces: Vec<(Key, Row)>,
    ) -> Result<TreeId, Failure> {
        let open = spool.reel_with_room();
        let new_tree = || self.process.hubs[0].core.lock().shard.new_tree().map_err(Failure::of);
        let tree = open.map_or_else(new_tree, Ok)?;
        let mut pieces = pieces.into_iter().peekable();
        let mut commits = std::iter::from_fn(|| {
            let (mut changes, mut bytes) = (Vec::new(), 0);
            while let Some((key, row)) = pieces.next_if(|_| bytes < COMMIT_BYTES) {
                bytes += row.len();
                changes.push((RowKey { tree, key }, Change::Put(row)));
            }
            Some(changes).filter(|it| !it.is_empty())
        });
        let commit = async |is_new, changes| {
            let fill = Amendment::Fill { tree, is_new, through, bytes: 0 };
            let (is_accepted, _) = self.operator.fill_spool(fill, changes).await?;
            is_accepted.then_some(()).ok_or_else(Failure::overtaken)
        };
        // Only the first changes the spool's row, so the others share its lock.
        commit(open.is_none(), commits.next().unwrap_or_default()).await?;
        let committing = stream::iter(commits).map(|changes| commit(false, changes));
        committing.buffer_unordered(COMMITS_AT_ONCE).try_collect::<()>().await.map(|()| tree)
    }
}
