//! Moving the logs above the floor into a reel, on a thread of its own.

use std::sync::Arc;

use tidepool_base::{Change, TreeId};
use tidepool_txn::RowKey;
use tokio::sync::oneshot;

use crate::node::state::Process;
use crate::spool::Packed;
use crate::{Amendment, Logs, Mark, ServerError};

const COMMIT_BYTES: usize = 1 << 20;

pub(super) enum Failure {
    DiskFull,
    Passing(String),
}

impl From<ServerError> for Failure {
    fn from(error: ServerError) -> Failure {
        match error {
            ServerError::NoRoom => Failure::DiskFull,
            other => Failure::Passing(other.to_string()),
        }
    }
}

pub(super) async fn add_batch_aside(process: Arc<Process>) -> Result<(), Failure> {
    let (report, outcome) = oneshot::channel();
    let work = move || {
        crate::cores::leave_share();
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().ok()?;
        report.send(runtime.block_on(add_batch(&process))).ok()
    };
    _ = std::thread::Builder::new().name("spool".into()).spawn(work);
    outcome.await.unwrap_or(Err(Failure::Passing("it has no thread".into())))
}

async fn add_batch(process: &Process) -> Result<(), Failure> {
    let operator = process.operator();
    let amend = async |amendment, changes| match operator.fill_spool(amendment, changes).await? {
        (true, _) => Ok(()),
        (false, _) => Err(Failure::Passing("a backup or another scribe has moved on".into())),
    };
    let spool = operator.spool().await?;
    let Some(after) = spool.floor().filter(|_| !spool.has_new_cursor()) else { return Ok(()) };
    let Mark { through, view, .. } = operator.mark().await?;
    // A backup that keeps up goes on reading the logs, so a batch ends where that stands.
    let ahead = spool.unbroken().map(|it| it.1.stored).filter(|&stored| stored > after);
    let logs = Logs::read(&operator, &view, after, ahead.fold(through, Ord::min)).await?;
    let (through, previous) = (logs.through(), spool.last_batch());
    let (records, has_only_ticks) = logs.into_records();
    // Of an idle time only the first and the last ticks matter. The last so far is left in the logs.
    let was_idle = std::mem::replace(&mut *process.was_spool_idle.lock(), has_only_ticks);
    if records.is_empty() || has_only_ticks && was_idle {
        let ticks = Logs::of(records.into(), after, through).merge()?;
        let through = ticks.last().map_or(through, |it| it.0.previous());
        return amend(Amendment::Publish { after, through, previous: None }, Vec::new()).await;
    }

    let (tree, mut is_new) = match spool.reel_with_room() {
        Some(tree) => (tree, false),
        None => (new_tree(process)?, true),
    };
    let Packed { header, pieces } = Packed::of(&records, after, through, previous);
    let mut pieces = pieces.into_iter().peekable();
    while pieces.peek().is_some() {
        let (mut changes, mut bytes) = (Vec::new(), 0);
        while let Some((key, row)) = pieces.next_if(|_| bytes < COMMIT_BYTES) {
            bytes += row.len();
            changes.push((RowKey { tree, key }, Change::Put(row)));
        }
        let (is_new, bytes) = (std::mem::take(&mut is_new), bytes as u64);
        amend(Amendment::Fill { tree, is_new, through, bytes }, changes).await?;
    }
    let previous = Some((tree, previous));
    amend(Amendment::Publish { after, through, previous }, vec![header.write_in(tree)]).await
}

fn new_tree(process: &Process) -> Result<TreeId, Failure> {
    process.hubs[0].core.lock().shard.new_tree().map_err(|it| Failure::Passing(it.to_string()))
}
