//! The [`Engine`] of a thread's SQL, which calls that thread's shard directly.

use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Poll};

use tidepool_base::{Incarnation, Moment, Timestamp, TransactionId, TreeId};
use tidepool_txn::{Arrivals, Cost, Engine, EngineError, Request, SchemaVersion, TableLock};

use super::admission::Admission;
use super::hub::{Answer, Hub};

pub(super) struct LocalEngine {
    pub hub: Arc<Hub>,
    pub admission: Rc<Admission>,
}

impl Engine for LocalEngine {
    fn begin(&self) -> Result<TransactionId, EngineError> {
        self.hub.input(|core, now| core.shard.begin(now))
    }

    fn vouch(&self, transaction: Option<TransactionId>) -> Result<(), EngineError> {
        self.hub.look(|shard, now| shard.vouch(now, transaction))
    }

    fn now(&self) -> Moment {
        tidepool_net::now()
    }

    fn poll_confirmation(
        &self,
        arrivals: Arrivals,
        context: &mut Context<'_>,
    ) -> Poll<Result<(), EngineError>> {
        let core = self.hub.core.lock();
        if core.shard.is_confirmed(arrivals) {
            return Poll::Ready(Ok(()));
        }
        self.hub.input_to(core, |core, now| {
            core.shard.poll_confirmation(now, arrivals, context.waker())
        })
    }

    fn submit(&self, transaction: TransactionId, request: Request) {
        self.hub.input(|core, now| core.submit(now, transaction, request));
    }

    fn poll_reply(&self, transaction: TransactionId, context: &mut Context<'_>) -> Poll<Answer> {
        let mut core = self.hub.core.lock();
        if core.await_reply(transaction, context.waker()) {
            return Poll::Pending;
        }
        self.hub.input_to(core, |core, now| {
            // It may have to wait for the lease, and is then announced again.
            let Some(answer) = core.take_reply(now, transaction) else {
                core.await_reply(transaction, context.waker());
                return Poll::Pending;
            };
            self.admission.note_reply(transaction, answer.is_ok());
            Poll::Ready(answer)
        })
    }

    fn cancel(&self, transaction: TransactionId) {
        self.hub.input(|core, now| core.shard.cancel(now, transaction));
    }

    fn end(&self, transaction: TransactionId) {
        self.hub.input(|core, now| core.end(now, transaction));
    }

    fn try_enter(
        &self,
        transaction: TransactionId,
        table_lock: TableLock,
    ) -> Option<SchemaVersion> {
        self.hub.core.lock().shard.try_enter(transaction, table_lock)
    }

    fn release_snapshot(&self, transaction: TransactionId, snapshot: Timestamp) {
        self.hub.core.lock().shard.release_snapshot(transaction, snapshot);
    }

    fn is_crowded(&self, row: &tidepool_txn::RowKey) -> bool {
        self.hub.core.lock().shard.is_crowded(row)
    }

    fn lock_wait(&self, transaction: TransactionId) -> Option<std::time::Duration> {
        self.hub.core.lock().shard.lock_wait(transaction)
    }

    fn is_past_locks(&self, transaction: TransactionId) -> bool {
        self.hub.core.lock().shard.is_past_locks(transaction)
    }

    fn cost(&self, transaction: TransactionId) -> Cost {
        self.hub.core.lock().shard.cost(transaction)
    }

    fn refused_rows(&self, transaction: TransactionId) -> Vec<tidepool_txn::RowKey> {
        self.hub.core.lock().shard.refused_rows(transaction)
    }

    fn schema_holds(&self, premise: &tidepool_txn::SchemaPremise) -> bool {
        self.hub.core.lock().shard.schema_holds(premise)
    }

    fn schema_version(&self) -> SchemaVersion {
        self.hub.core.lock().shard.schema_version()
    }

    fn has_left(&self, node: Incarnation) -> bool {
        self.hub.core.lock().shard.view().has_left(node)
    }

    fn since_eviction(&self) -> std::time::Duration {
        let core = self.hub.core.lock();
        core.shard.live().map(|it| it.since_eviction()).unwrap_or_default()
    }

    fn follow_time(&self, reading: i64) -> i64 {
        self.hub.shared.switch.time_of_day.follow(reading)
    }

    fn order_time(&self, reading: i64) -> i64 {
        self.hub.shared.switch.time_of_day.order(reading)
    }

    fn new_tree(&self) -> Result<TreeId, EngineError> {
        self.hub.core.lock().shard.new_tree()
    }

    fn drop_tree(&self, tree: TreeId) {
        self.hub.input(|core, _| core.shard.drop_tree(tree));
    }

    fn send_parcel(&self, to: Incarnation, parcel: Vec<u8>) {
        self.hub.input(|core, _| core.shard.send_parcel(to, parcel));
    }

    fn poll_post(&self, context: &mut Context<'_>) -> Poll<tidepool_txn::Post> {
        let core = &mut *self.hub.core.lock();
        core.shard.take_post().map_or_else(
            || {
                core.post_waker = Some(context.waker().clone());
                Poll::Pending
            },
            Poll::Ready,
        )
    }

    fn short_operations(&self) -> u64 {
        self.hub.core.lock().shard.live().map_or(0, |live| live.short_operations())
    }
}
