//! The node's side of an [`crate::Operator`]'s tasks.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use tidepool_base::{Change, Field, Incarnation, Key, KeyRange, Moment, Row, RowBatch, TreeId};
use tidepool_catalog::{Errand, RESTORE_STATE, inventory, table_lock_of_row};
use tidepool_net::Link;
use tidepool_node::LiveShard;
use tidepool_pgwire::Worker;
use tidepool_txn::{Claim, Engine, EngineError, RowKey, Write};
use tokio::time::sleep;

use super::Process;
use super::engine::LocalEngine;
use crate::admin::{Question, answer};
use crate::operator::Task;
use crate::{Mark, Piece, Turn, Witness};

/// Sending a piece takes the node's thread for well under a millisecond.
const PIECE_BYTES: usize = 1 << 20;
/// Enough for most of a piece to come in one round trip.
const ROWS_PER_SCAN: usize = 8192;
const WATERMARK_POLLS: usize = 400;

type Outcome<T> = Result<T, Box<dyn std::error::Error>>;

/// Does the task on a link that was meant for the incarnation `me`.
pub(super) async fn perform(
    process: Arc<Process>,
    engine: Rc<LocalEngine>,
    worker: Rc<Worker>,
    me: Incarnation,
    mut link: Link,
) {
    async fn reply(link: Link, outcome: Outcome<impl serde::Serialize>) {
        answer(link, &outcome.map_err(|error| error.to_string())).await;
    }
    let Ok(Question::Member(task)) = link.receiver.message().await else { return };
    let tasks = Tasks { process, engine, me };
    match task {
        Task::Inventory => {
            let listing = async {
                let errand = tasks.begin()?;
                let snapshot = errand.snapshot().await?;
                Ok((snapshot, inventory(&errand, snapshot).await?))
            };
            reply(link, listing.await).await;
        }
        Task::Scan(tree, range) => reply(link, tasks.scan(tree, range).await).await,
        Task::LastKey(tree, range) => reply(link, tasks.last_key(tree, range).await).await,
        Task::Snapshot => reply(link, async { Ok(tasks.begin()?.snapshot().await?) }.await).await,
        Task::Verifier(user) => {
            reply(link, worker.verifier_of(&user).await.map_err(Into::into)).await
        }
        Task::Mark => reply(link, tasks.mark().await).await,
        Task::HoldLogs { holder, after } => {
            let witness = |since: Moment| Witness { node: me, since_nanos: since.as_nanos() };
            reply(
                link,
                tasks.with_live(|node, now| node.hold_logs(now, holder, after).map(witness)),
            )
            .await;
        }
        Task::ReleaseLogs { holder } => {
            reply(link, tasks.with_live(|node, _| node.release_logs(holder))).await;
        }
        Task::LoggedAfter(after, from) => {
            reply(link, tasks.with_live(|node, _| node.logged_after(after, from))).await;
        }
        Task::Turn(turn) => reply(link, tasks.take_turn(&turn).await).await,
        Task::Query(sql) => reply(link, worker.query(&sql).await.map_err(Into::into)).await,
        Task::StartOver => {
            let outcome = tasks.with_live(|_, _| ());
            if outcome.is_ok() {
                tracing::warn!("joining again under a new number, for a restore");
                tasks.process.supervisor.lock().surrender(tidepool_net::now());
            }
            reply(link, outcome).await;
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

    fn begin(&self) -> Outcome<Errand> {
        self.with_live(|_, _| ())?;
        Ok(Errand::begin(&(self.engine.clone() as Rc<dyn Engine>))?)
    }

    async fn scan(&self, tree: TreeId, range: KeyRange) -> Outcome<Option<Piece>> {
        let errand = self.begin()?;
        let snapshot = errand.snapshot().await?;
        let (start, mut rest) = (range.start.clone(), Some(range));
        let mut rows = RowBatch::default();
        while rest.is_some() && rows.size_bytes() < PIECE_BYTES {
            match errand.scan(tree, &mut rest, snapshot, ROWS_PER_SCAN).await {
                Err(EngineError::TreeDropped) => return Ok(None),
                more => rows.append(more?.unwrap_or_default()),
            }
            tokio::task::yield_now().await;
        }
        Ok(Some(Piece { tree, start, next: rest.map(|rest| rest.start), snapshot, rows }))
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

    async fn take_turn(&self, turn: &Turn) -> Outcome<bool> {
        let (errand, lane) =
            (self.begin()?, RowKey { tree: RESTORE_STATE, key: turn.lane.clone() });
        let (last, number) = (errand.lock(lane.clone()).await?, turn.number as i64);
        if last.is_some_and(
            |row| matches!(row.fields().next(), Some(Field::Integer(last)) if last >= number),
        ) {
            return Ok(false);
        }
        // As DDL does, it waits for those who are using a definition that it changes.
        for table_lock in turn.changes.iter().filter_map(|(row, _)| table_lock_of_row(row)) {
            errand.close(table_lock, true).await?;
        }
        let change = Change::Put(Row::from_iter([Field::Integer(number)]));
        let mut writes = vec![Write { row: lane, change, claim: Claim::Held }];
        for &(tree, ref rows) in &turn.runs {
            writes.extend(rows.iter().map(|(key, row)| Write {
                row: RowKey { tree, key: key.into() },
                change: Change::Put(row.into()),
                claim: Claim::Any,
            }));
        }
        writes.extend(turn.changes.iter().cloned().map(|(row, change)| match change {
            Change::Edit(_) => Write { row, change, claim: Claim::Escrow(Vec::new()) },
            _ => Write { row, change, claim: Claim::Any },
        }));
        match errand.commit(writes).await? {
            true => Ok(true),
            false => Err("a row to add to is missing".into()),
        }
    }
}
