//! The [`Engine`] of the SQL that shares the supervisor's own event loop.

use std::sync::Arc;
use std::task::{Context, Poll};

use tidepool_base::{Incarnation, Timestamp, TransactionId, TreeId};
use tidepool_net::now;
use tidepool_txn::{Cost, Engine, EngineError, Request, SchemaVersion, TableLock};

use super::hub::{Answer, Asker};
use super::member::LocalMember;

pub(super) struct LocalEngine {
    pub member: Arc<LocalMember>,
}

impl Engine for LocalEngine {
    fn begin(&self) -> Result<TransactionId, EngineError> {
        self.member.core.lock().supervisor.begin(now())
    }

    fn vouch(&self, transaction: Option<TransactionId>) -> Result<(), EngineError> {
        self.member.core.lock().supervisor.vouch(now(), transaction)
    }

    fn submit(&self, transaction: TransactionId, request: Request) {
        self.member.input(|core, now| core.submit(now, transaction, request, Asker::Task(None)));
    }

    fn poll_reply(&self, transaction: TransactionId, context: &mut Context<'_>) -> Poll<Answer> {
        self.member.input(|core, now| {
            core.take_reply(now, transaction).map(Poll::Ready).unwrap_or_else(|| {
                core.wake_on_reply(transaction, context.waker());
                Poll::Pending
            })
        })
    }

    fn cancel(&self, transaction: TransactionId) {
        self.member.input(|core, now| core.supervisor.cancel(now, transaction));
    }

    fn end(&self, transaction: TransactionId) {
        self.member.input(|core, now| core.end(now, transaction));
    }

    fn try_enter(
        &self,
        transaction: TransactionId,
        table_lock: TableLock,
    ) -> Option<SchemaVersion> {
        self.member.core.lock().supervisor.try_enter(transaction, table_lock)
    }

    fn release_snapshot(&self, transaction: TransactionId, snapshot: Timestamp) {
        self.member.core.lock().supervisor.release_snapshot(transaction, snapshot);
    }

    fn cost(&self, transaction: TransactionId) -> Cost {
        self.member.core.lock().supervisor.cost(transaction)
    }

    fn schema_version(&self) -> SchemaVersion {
        self.member.core.lock().supervisor.schema_version()
    }

    fn has_left(&self, node: Incarnation) -> bool {
        self.member.core.lock().supervisor.view().has_lost(node)
    }

    fn new_tree(&self) -> Result<TreeId, EngineError> {
        self.member.core.lock().supervisor.new_tree()
    }

    fn drop_tree(&self, tree: TreeId) {
        self.member.input(|core, _| core.supervisor.drop_tree(tree));
    }
}
