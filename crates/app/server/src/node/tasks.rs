//! The node's side of an [`crate::Operator`]'s tasks.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use serde::Serialize;
use tidepool_base::{Incarnation, Key, KeyRange, Moment, RowBatch, TreeId};
use tidepool_catalog::{Errand, Inventory};
use tidepool_feed::Luggage;
use tidepool_net::Link;
use tidepool_node::LiveShard;
use tidepool_pgwire::Worker;
use tidepool_txn::intent::Uncommitted;
use tidepool_txn::{Engine, EngineError, Scan};
use tokio::time::sleep;

use super::engine::LocalEngine;
use super::feed::{Refusal, read_rows};
use super::state::Process;
use crate::admin::{Question, answer};
use crate::error::Outcome;
use crate::task::Task;
use crate::{Mark, Operator, Piece};

/// Sending a piece takes the node's thread for well under a millisecond.
const PIECE_BYTES: usize = 1 << 20;
/// Enough for most of a piece to come in one round trip.
const ROWS_PER_SCAN: usize = 8192;
/// The larger the rows are beyond this, the fewer are asked for at once.
const LARGE_ROW_BYTES: usize = 8 << 10;
/// Well within a frame. So is a single row that is larger.
const MOST_PIECE_BYTES: usize = 16 << 20;
/// Ends a piece among leaves that show nothing, so that a failure does not undo much work.
const MOST_SCANS_PER_PIECE: usize = 32;
const SIGN_OF_LIFE: Duration = Duration::from_secs(1);
const WRITERS_POLL: Duration = Duration::from_millis(5);
const WATERMARK_POLLS: usize = 400;

/// Does the task on a link that was meant for the incarnation `me`.
pub(super) async fn perform(
    process: Arc<Process>,
    engine: Rc<LocalEngine>,
    worker: Rc<Worker>,
    me: Incarnation,
    mut link: Link,
) {
    let Ok(Question::Member(task)) = link.receiver.message().await else { return };
    let tasks = Tasks { process, engine, me };
    match task {
        Task::Inventory => {
            reply_in_time(link, async { Ok(Inventory::take(&tasks.begin()?).await?) }).await
        }
        Task::Scan(tree, range) => reply_in_time(link, tasks.scan(tree, range)).await,
        Task::LastKey(tree, range) => reply(link, tasks.last_key(tree, range).await).await,
        Task::Snapshot => reply(link, async { Ok(tasks.begin()?.snapshot().await?) }.await).await,
        Task::Verifier(user, address, is_encrypted) => {
            reply(link, worker.verifier_of(&user, address, is_encrypted).await.map_err(Into::into))
                .await
        }
        Task::Mark => reply(link, tasks.mark().await).await,
        Task::Shipped(shipped) => {
            let is_waiting = tasks.process.followers.lock().hear(shipped);
            reply(link, Ok(is_waiting)).await
        }
        Task::Tick => {
            reply(link, async { super::spool::tick_now(tasks.begin()?).await }.await).await
        }
        Task::Spool => reply(link, async { super::spool::read(tasks.begin()?).await }.await).await,
        Task::AmendSpool(amendment, changes) => {
            reply_in_time(link, async {
                match super::spool::amend(tasks.begin()?, vec![amendment], changes).await {
                    Err(error) if matches!(error.downcast_ref(), Some(EngineError::DiskFull)) => {
                        Ok(None)
                    }
                    outcome => outcome.map(Some),
                }
            })
            .await
        }
        Task::LogExcerpt { after, through, from } => {
            reply(link, tasks.with_live(|node, _| node.log_excerpt(after, through, from))).await;
        }
        Task::ReadRows(keys, snapshot) => {
            reply_in_time(link, async { Ok(read_rows(&tasks.engine()?, &keys, snapshot).await) })
                .await
        }
        Task::StoreFeed(parcel) => {
            let engine: Rc<dyn Engine> = tasks.engine.clone();
            reply_in_time(link, async { Ok(parcel.commit(&engine).await.map_err(Refusal::of)) })
                .await
        }
        Task::Turn(turn, basis) => {
            let engine: Rc<dyn Engine> = tasks.engine.clone();
            reply_in_time(link, async {
                let errand = tasks.begin()?;
                if !super::turns::has_taken(&errand, basis).await? {
                    return Ok(None);
                }
                super::turns::take(&engine, errand, Arc::unwrap_or_clone(turn)).await.map(Some)
            })
            .await
        }
        Task::Query(database, sql) => {
            reply(link, worker.query(database, &sql).await.map_err(Into::into)).await
        }
        Task::CheckTable { database, table } => {
            reply(link, worker.check_table(database, table).await.map_err(Into::into)).await
        }
        Task::EndStaleSessions => {
            let ending =
                async { super::standby::end_stale_sessions(&tasks.process, tasks.begin()?).await };
            reply(link, ending.await).await
        }
        Task::EndWriters => reply_in_time(link, tasks.end_writers()).await,
        Task::Clear(epoch) => {
            tasks.process.standing.lock().clear(epoch);
            reply(link, Ok(())).await
        }
        Task::Withhold => {
            tasks.process.hear_of_claim();
            reply(link, Ok(())).await
        }
        Task::ShareTime(time) => reply(link, Ok(tasks.engine.order_time(time))).await,
        Task::WeighSlots => {
            reply_in_time(link, async { Ok(Luggage::weigh(&tasks.engine()?).await?) }).await
        }
        Task::PackSlots => {
            reply_in_time(link, async { Ok(Luggage::pack(&tasks.engine()?).await?) }).await
        }
        Task::UnpackSlots(luggage, arrival) => {
            let luggage = Arc::unwrap_or_clone(luggage);
            reply_in_time(link, async { Ok(luggage.unpack(&tasks.engine()?, arrival).await?) })
                .await
        }
        Task::IsCleared => reply(link, Ok(tasks.process.is_cleared())).await,
        Task::PassOn(member, order) => {
            let Process { options, secret, .. } = &*tasks.process;
            let operator = Operator::with_secret(options.cluster.clone(), secret.clone());
            reply_in_time(link, async { Ok(operator.order_directly(&member, order).await?) }).await
        }
        Task::StartOver => {
            let outcome = tasks.with_live(|_, _| ());
            if outcome.is_ok() {
                tracing::warn!("joining again under a new number, for a restore or a standby");
                tasks.process.supervisor.lock().start_over(tidepool_net::now());
            }
            reply(link, outcome).await;
        }
    }
}

async fn reply(link: Link, outcome: Outcome<impl Serialize>) {
    answer(link, &Some(outcome.map_err(|error| error.to_string()))).await;
}

/// For work that may rightly take long. It is given up if the asker hangs up.
async fn reply_in_time<T: Serialize>(mut link: Link, work: impl Future<Output = Outcome<T>>) {
    let mut work = std::pin::pin!(work);
    loop {
        tokio::select! {
            outcome = &mut work => return reply(link, outcome).await,
            _ = link.receiver.receive() => return,
            () = sleep(SIGN_OF_LIFE) => link.sender.send_message(&None::<()>),
        }
    }
}

struct Tasks {
    process: Arc<Process>,
    engine: Rc<LocalEngine>,
    me: Incarnation,
}

impl Tasks {
    fn with_live<T>(&self, work: impl FnOnce(&mut LiveShard, Moment) -> T) -> Outcome<T> {
        self.engine.hub.input(|core, now| match core.shard.live_mut() {
            Some(node) if node.incarnation() == self.me => Ok(work(node, now)),
            _ => Err("it is no longer that incarnation".into()),
        })
    }

    fn engine(&self) -> Outcome<Rc<dyn Engine>> {
        self.with_live(|_, _| self.engine.clone() as Rc<dyn Engine>)
    }

    fn begin(&self) -> Outcome<Errand> {
        Ok(Errand::begin(&self.engine()?)?)
    }

    /// For a site that has been closed.
    async fn end_writers(&self) -> Outcome<()> {
        super::standby::end_stale_sessions(&self.process, self.begin()?).await?;
        while self.process.clients.sessions().has_writers()
            || self.with_live(|shard, _| shard.has_orphaned_commits())?
        {
            sleep(WRITERS_POLL).await;
        }
        Ok(())
    }

    async fn scan(&self, tree: TreeId, range: KeyRange) -> Outcome<Option<Piece>> {
        let errand = self.begin()?;
        let snapshot = errand.snapshot().await?;
        let (start, mut rest) = (range.start.clone(), Some(range));
        // A request reads as many leaves as are usual for `wanted_rows`, however large they are.
        let (mut rows, mut wanted_rows) = (RowBatch::default(), 1);
        for _ in 0..MOST_SCANS_PER_PIECE {
            let scan = Scan::plain(
                tree,
                rest.clone().expect("it stops at the end"),
                snapshot,
                wanted_rows,
            );
            match errand
                .scan_on(Scan { uncommitted: Some(Arc::new(Uncommitted::All)), ..scan }, &mut rest)
                .await
            {
                // A large transaction has committed since. The next piece will have its rows.
                Err(EngineError::SnapshotTooOld) if !rows.is_empty() => break,
                Err(EngineError::TreeDropped) => return Ok(None),
                more => rows.append(more?.unwrap_or_default()),
            }
            if rest.is_none() || rows.size_bytes() >= PIECE_BYTES {
                break;
            }
            let row_bytes = rows.size_bytes() / rows.len().max(1);
            wanted_rows = ROWS_PER_SCAN / (1 + row_bytes / LARGE_ROW_BYTES);
            tokio::task::yield_now().await;
        }
        let next =
            cut_short(&mut rows).or(rest.filter(|rest| !rest.is_empty()).map(|rest| rest.start));
        Ok(Some(Piece { tree, start, next, snapshot, rows }))
    }

    async fn last_key(&self, tree: TreeId, range: KeyRange) -> Outcome<Option<Key>> {
        let errand = self.begin()?;
        match errand.last_key(tree, range, errand.snapshot().await?).await {
            Err(EngineError::TreeDropped) => Ok(None),
            key => Ok(key?),
        }
    }

    async fn mark(&self) -> Outcome<Mark> {
        let through = self.begin()?.snapshot().await?;
        for _ in 0..WATERMARK_POLLS {
            let passed = |node: &mut LiveShard, _| {
                (node.watermark() >= through).then(|| node.view().by_shard())
            };
            if let Some(view) = self.with_live(passed)? {
                let numbered = self.process.supervisor.lock().cluster().last_incarnation;
                let members = view.members.iter().map(|member| member.incarnation);
                let newest_incarnation =
                    members.chain(view.former.clone()).fold(numbered, Ord::max);
                return Ok(Mark { through, view, newest_incarnation });
            }
            sleep(Duration::from_millis(10)).await;
        }
        Err("some commit is not finishing".into())
    }
}

/// Keeps as many rows as fit into a piece, at least one, and returns the key of the next.
fn cut_short(rows: &mut RowBatch) -> Option<Key> {
    if rows.size_bytes() <= MOST_PIECE_BYTES {
        return None;
    }
    let all = std::mem::take(rows);
    for (key, row) in all.iter() {
        if !rows.is_empty() && rows.size_bytes() + row.len() > MOST_PIECE_BYTES {
            return Some(key.into());
        }
        rows.push(key, row);
    }
    None
}
