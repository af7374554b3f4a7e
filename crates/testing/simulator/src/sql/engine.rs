//! The [`Engine`] of one thread of a simulated process.

use std::task::{Context, Poll};
use std::time::Duration;

use tidepool_base::{Incarnation, Moment, RowBatch, Timestamp, TransactionId, TreeId};
use tidepool_txn::{
    Arrivals, Cost, Engine, EngineError, Pushdown, Reply, Request, SchemaVersion, TableLock,
};

use crate::history::Brief;
use crate::program::Program;
use crate::tasks::Handle;
use crate::world::note;

const DEAD: EngineError = EngineError::NotServing("its process has died");

pub struct SimulatedEngine {
    pub world: Handle,
    pub process: usize,
    pub boot: u32,
    pub thread: usize,
}

impl SimulatedEngine {
    /// A process can die in the middle of a session's step. The rest of that step does nothing.
    fn call<T>(&self, call: impl FnOnce(&mut dyn Program, Moment) -> T) -> Option<T> {
        self.world.with(|world| {
            let is_alive = world.nodes[self.process].boot == self.boot;
            is_alive.then(|| world.engine(self.process, call)).flatten()
        })
    }
}

impl Engine for SimulatedEngine {
    fn begin(&self) -> Result<TransactionId, EngineError> {
        self.call(|node, now| node.begin(self.thread, now)).unwrap_or(Err(DEAD))
    }

    fn vouch(&self, id: Option<TransactionId>) -> Result<(), EngineError> {
        self.call(|node, now| node.vouch(self.thread, now, id)).unwrap_or(Err(DEAD))
    }

    fn now(&self) -> Moment {
        self.world.with(|world| world.nodes[self.process].clock.read(world.timeline.now()))
    }

    fn poll_confirmation(
        &self,
        arrivals: Arrivals,
        context: &mut Context<'_>,
    ) -> Poll<Result<(), EngineError>> {
        let waker = context.waker();
        let progress =
            self.call(|node, now| node.poll_confirmation(self.thread, now, arrivals, waker));
        progress.unwrap_or(Poll::Pending)
    }

    fn submit(&self, id: TransactionId, request: Request) {
        self.world.with(|world| note!(world, " session {id} asks {}", Brief(&request)));
        self.call(|node, now| node.submit(now, id, request));
    }

    fn poll_reply(
        &self,
        id: TransactionId,
        context: &mut Context<'_>,
    ) -> Poll<Result<Reply, EngineError>> {
        let reply = self.call(|node, now| node.take_reply(now, id)).flatten();
        self.world.with(|world| {
            let Some(reply) = reply else {
                world.sql.wakers.insert(id, context.waker().clone());
                return Poll::Pending;
            };
            note!(world, " session {id} hears {}", Brief(&reply));
            if let Ok(reply) = &reply {
                world.judge(world.check_reply(id, reply));
            }
            Poll::Ready(reply)
        })
    }

    fn cancel(&self, id: TransactionId) {
        self.call(|node, now| node.cancel(now, id));
    }

    fn end(&self, id: TransactionId) {
        self.world.with(|world| world.sql.wakers.remove(&id));
        self.call(|node, now| node.end(now, id));
    }

    fn try_enter(&self, id: TransactionId, table_lock: TableLock) -> Option<SchemaVersion> {
        self.call(|node, _| node.try_enter(id, table_lock)).flatten()
    }

    fn release_snapshot(&self, id: TransactionId, snapshot: Timestamp) {
        self.call(|node, _| node.release_snapshot(id, snapshot));
    }

    fn is_crowded(&self, row: &tidepool_txn::RowKey) -> bool {
        self.call(|node, _| node.is_crowded(self.thread, row)).unwrap_or_default()
    }

    fn cost(&self, id: TransactionId) -> Cost {
        self.call(|node, _| node.cost(self.thread, id)).unwrap_or_default()
    }

    fn refused_rows(&self, id: TransactionId) -> Vec<tidepool_txn::RowKey> {
        self.call(|node, _| node.refused_rows(self.thread, id)).unwrap_or_default()
    }

    fn schema_holds(&self, premise: &tidepool_txn::SchemaPremise) -> bool {
        self.call(|node, _| node.schema_holds(self.thread, premise)).unwrap_or_default()
    }

    fn schema_version(&self) -> SchemaVersion {
        self.call(|node, _| node.schema_version(self.thread)).unwrap_or_default()
    }

    fn has_left(&self, other: Incarnation) -> bool {
        self.call(|node, _| node.has_lost(self.thread, other)).unwrap_or_default()
    }

    fn since_eviction(&self) -> std::time::Duration {
        let least = self.call(|node, _| node.shards().iter().map(|it| it.since_eviction()).min());
        least.flatten().unwrap_or_default()
    }

    fn new_tree(&self) -> Result<TreeId, EngineError> {
        self.call(|node, _| node.new_tree(self.thread)).unwrap_or(Err(DEAD))
    }

    fn drop_tree(&self, tree: TreeId) {
        self.world.with(|world| world.history.dropped_trees.insert(tree, world.now()));
        self.call(|node, _| node.drop_tree(self.thread, tree));
    }

    fn send_parcel(&self, to: Incarnation, parcel: Vec<u8>) {
        self.call(|node, _| node.whole_shard(self.thread).map(|it| it.send_parcel(to, parcel)));
    }

    fn poll_post(&self, context: &mut Context<'_>) -> Poll<tidepool_txn::Post> {
        if let Some(post) =
            self.call(|node, _| node.whole_shard(self.thread)?.take_post()).flatten()
        {
            return Poll::Ready(post);
        }
        let (place, waker) = ((self.process, self.thread), context.waker().clone());
        self.world.with(|world| world.sql.post_wakers.insert(place, waker));
        Poll::Pending
    }
}

pub fn pushdown() -> Box<dyn Pushdown> {
    Box::new(SlowPushdown(tidepool_pgwire::pushdown()))
}

/// Computing takes no simulated time, yet long scans are to be spread over several batches.
struct SlowPushdown(Box<dyn Pushdown>);

impl Pushdown for SlowPushdown {
    fn run(&mut self, program: &[u8], rows: &[(&[u8], &[u8])], output: &mut RowBatch) -> Duration {
        self.0.run(program, rows, output);
        Duration::from_micros(200)
    }

    fn attach(&mut self, attachment: &[u8]) {
        self.0.attach(attachment);
    }
}
