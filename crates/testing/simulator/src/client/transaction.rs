//! One transaction's requests, each recorded, and each liable to be cancelled or walked out on.

use std::mem;

use tidepool_base::{Change, KeyRange, Row, Timestamp, TransactionId, TreeId};
use tidepool_txn::{
    Commit, EngineError, KeyLock, LockMode, Premise, Reply, Request, RowKey, Scan, TableLock,
    TableLockMode, WaitPolicy, Write,
};

use super::Client;
use crate::history::{Attempt, Brief, Call};
use crate::program::ANY_THREAD;
use crate::time::NEVER;
use crate::world::{World, note};

/// Why a job did not run to its end.
#[derive(Debug, PartialEq)]
pub enum Stop {
    Failed(EngineError),
    /// The client lost patience, or the job cannot go on with the rows that it found.
    GaveUp,
}

pub struct Transaction<'client> {
    pub client: &'client mut Client,
    /// What will be sent at the end.
    pub pending: Commit,
    /// Never cancels or walks out.
    pub patient: bool,
    id: TransactionId,
    /// The position of its [`Attempt`] in the history.
    attempt: usize,
}

impl<'client> Transaction<'client> {
    pub fn begin(client: &'client mut Client) -> Option<Self> {
        let (id, attempt) = client.world.with(|world| {
            let id = world.own_engine(|engine, now| engine.begin(ANY_THREAD, now))?.ok()?;
            let attempts = &mut world.history.transactions;
            attempts.push(Attempt { id, calls: Vec::new(), released_snapshots: Vec::new() });
            Some((id, attempts.len() - 1))
        })?;
        Some(Transaction { client, pending: Commit::default(), patient: false, id, attempt })
    }

    pub fn end(self) {
        self.client.world.with(|world| {
            note!(world, "client {} ends", self.id);
            world.clients.waiting.remove(&self.id);
            world.own_engine(|engine, now| engine.end(now, self.id));
        });
    }

    pub async fn ask(&mut self, request: Request) -> Result<Reply, Stop> {
        let (world, id) = (self.client.world.clone(), self.id);
        if !self.patient {
            world.sleep(self.client.hesitation()).await;
        }
        let random = &mut self.client.random;
        let impatient = !self.patient && random.percent(self.client.workload.impatient_percent);
        let mut deadline = if impatient { world.now() + random.micros(0..=20_000) } else { NEVER };
        let walks_out = random.percent(50);

        world.with(|world| {
            self.record_call(world, request.clone());
            world.submit(id, request);
        });
        loop {
            if let Some(result) = world.with(|world| world.take_reply(id)) {
                world.with(|world| self.record_result(world, result.clone()));
                return result.map_err(Stop::Failed);
            }
            if world.now() >= deadline {
                if walks_out {
                    return Err(Stop::GaveUp);
                }
                deadline = NEVER;
                world.with(|world| {
                    note!(world, "client {id} cancels");
                    self.last_call(world).cancelled = Some(world.now());
                    world.own_engine(|engine, now| engine.cancel(now, id));
                });
            }
            world.wait(deadline).await;
        }
    }

    fn record_call(&self, world: &mut World, request: Request) {
        note!(world, "client {} asks {}", self.id, Brief(&request));
        let asked = world.timeline.stamp();
        let call = Call { request, asked, cancelled: None, answered: NEVER, result: None };
        world.history.transactions[self.attempt].calls.push(call);
    }

    fn record_result(&self, world: &mut World, result: Result<Reply, EngineError>) {
        note!(world, "client {} hears {}", self.id, Brief(&result));
        let answered = world.timeline.stamp();
        if result == Ok(Reply::Committed) {
            world.clients.last_commit.insert(self.client.process, answered);
        }
        let call = self.last_call(world);
        (call.answered, call.result) = (answered, Some(result));
    }

    fn last_call<'world>(&self, world: &'world mut World) -> &'world mut Call {
        world.history.transactions[self.attempt].calls.last_mut().expect("a call was recorded")
    }

    pub async fn snapshot(&mut self) -> Result<Timestamp, Stop> {
        match self.ask(Request::Snapshot).await? {
            Reply::Snapshot(snapshot) => Ok(snapshot),
            _ => Err(Stop::GaveUp),
        }
    }

    pub fn release(&mut self, snapshot: Timestamp) {
        self.client.world.with(|world| {
            world.history.transactions[self.attempt].released_snapshots.push(snapshot);
            world.own_engine(|engine, _| engine.release_snapshot(self.id, snapshot));
        });
    }

    /// Scans until the range ends or `most_rows` have come. Returns the keys and rows.
    pub async fn scan(
        &mut self,
        mut scan: Scan,
        most_rows: usize,
    ) -> Result<Vec<(RowKey, Row)>, Stop> {
        let mut found = Vec::new();
        while let Reply::Scanned { rows, rest } = self.ask(Request::Scan(scan.clone())).await? {
            let row_key = |key: &[u8]| RowKey { tree: scan.tree, key: key.into() };
            found.extend(rows.iter().map(|(key, row)| (row_key(key), Row::from(row))));
            match rest {
                Some(rest) if found.len() < most_rows => scan.range = rest,
                _ => break,
            }
        }
        Ok(found)
    }

    pub fn any_scan(&mut self, tree: TreeId, range: KeyRange, snapshot: Timestamp) -> Scan {
        let random = &mut self.client.random;
        let (reverse, wanted_rows) = (random.percent(40), random.scaled(4..=100_000) - 3);
        Scan { reverse, ..Scan::plain(tree, range, snapshot, wanted_rows) }
    }

    /// Locks all of the rows or stops, and returns them.
    pub async fn lock(
        &mut self,
        rows: &[RowKey],
        mode: LockMode,
    ) -> Result<Vec<Option<Row>>, Stop> {
        let wait = match self.client.random.below(20) {
            0 => WaitPolicy::Fail,
            1 => WaitPolicy::Skip,
            _ => WaitPolicy::Wait,
        };
        match self.ask(Request::Lock { rows: rows.to_vec(), mode, wait }).await? {
            Reply::Locked(found) => {
                found.into_iter().map(|locked| Ok(locked.ok_or(Stop::GaveUp)?.row)).collect()
            }
            _ => Err(Stop::GaveUp),
        }
    }

    /// Takes all that is needed or stops, and returns the rows that were locked.
    pub async fn acquire(&mut self, needs: Vec<KeyLock>) -> Result<Vec<Option<Row>>, Stop> {
        let Reply::Locked(found) = self.ask(Request::Acquire(needs)).await? else {
            return Err(Stop::GaveUp);
        };
        self.client.world.with(|world| world.history.transactions[self.attempt].split_last_call());
        Ok(found.into_iter().map(|locked| locked?.row).collect())
    }

    /// As SQL does before it uses a table: without a message if it can.
    pub async fn enter(&mut self, table_lock: TableLock) -> Result<(), Stop> {
        let wait = self.client.random.percent(90);
        let request = Request::TableLock { table_lock, mode: TableLockMode::Shared, wait };
        let entered = self.client.world.with(|world| {
            let version = world.own_engine(|engine, _| engine.try_enter(self.id, table_lock))??;
            self.record_call(world, request.clone());
            self.record_result(world, Ok(Reply::Entered(version)));
            Some(())
        });
        match entered {
            Some(()) => Ok(()),
            None => self.ask(request).await.map(drop),
        }
    }

    pub fn new_tree(&mut self) -> Result<TreeId, Stop> {
        let tree = self
            .client
            .world
            .with(|world| world.own_engine(|engine, _| engine.new_tree(ANY_THREAD)));
        tree.ok_or(Stop::GaveUp)?.map_err(Stop::Failed)
    }

    /// A second write to a key is left out, since a commit has at most one.
    pub fn write(&mut self, row: RowKey, change: Change, claim: Premise) {
        if self.pending.writes.iter().all(|write| write.row != row) {
            self.pending.writes.push(Write { row, change, claim });
        }
    }

    /// Succeeds also if the commit is refused.
    pub async fn commit(&mut self) -> Result<(), Stop> {
        let mut commit = mem::take(&mut self.pending);
        if self.client.workload.orderly {
            commit.writes.sort_by(|first, second| first.row.cmp(&second.row));
        }
        commit.may_pass_on = self.client.workload.has_chains && self.client.random.percent(90);
        if commit.reads.is_none() && self.client.random.percent(30) {
            // Turned down, it must still hold its earlier locks, and so may simply try again.
            match self.ask(Request::Commit(Commit { is_tentative: true, ..commit.clone() })).await {
                Ok(Reply::Refused | Reply::RefusedInPlace | Reply::TurnedAway(_))
                | Err(Stop::Failed(EngineError::Deadlock | EngineError::Cancelled)) => {}
                outcome => return outcome.map(drop),
            }
        }
        self.ask(Request::Commit(commit)).await.map(drop)
    }
}
