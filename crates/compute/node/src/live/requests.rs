//! What SQL asks of a live shard. [`tidepool_protocol::Engine`] says what each call means.

use std::time::Duration;

use tidepool_base::storage::StorageCommand;
use tidepool_base::{Moment, Timestamp, TransactionId, TreeId};
use tidepool_protocol::{
    Cost, EngineError, Reply, Request, SchemaPremise, SchemaVersion, TableLock,
};

use super::LiveShard;

impl LiveShard {
    pub fn begin(&mut self, now: Moment) -> Result<TransactionId, EngineError> {
        self.services.advance(now);
        self.services.last_needed = now;
        self.transactions.begin(&self.services)
    }

    pub fn submit(&mut self, now: Moment, id: TransactionId, request: Request) {
        self.services.advance(now);
        self.transactions.submit(&mut self.services, now, id.number, request);
        self.settle();
    }

    pub fn take_reply(
        &mut self,
        now: Moment,
        id: TransactionId,
    ) -> Option<Result<Reply, EngineError>> {
        let reply = self.transactions.take_reply(&mut self.services, now, id.number)?;
        // It may have failed only now, for want of a lease.
        if reply.is_err() {
            self.settle();
        }
        Some(reply)
    }

    /// The transactions that have submitted a request and not taken its reply, in order.
    pub(crate) fn asking(&self) -> Vec<TransactionId> {
        let numbers = self.transactions.asking().into_iter();
        numbers.map(|number| TransactionId { node: self.services.me, number }).collect()
    }

    pub fn vouch(&self, now: Moment, id: Option<TransactionId>) -> Result<(), EngineError> {
        self.transactions.vouch(&self.services, now, id.map(|id| id.number))
    }

    pub fn cancel(&mut self, now: Moment, id: TransactionId) {
        let shard = &mut self.services;
        shard.advance(now);
        self.transactions.with(id.number, |it| it.interrupt(shard, EngineError::Cancelled));
        self.settle();
    }

    pub fn end(&mut self, now: Moment, id: TransactionId) {
        self.services.advance(now);
        self.transactions.end(&mut self.services, id.number);
        self.settle();
    }

    pub fn try_enter(&mut self, id: TransactionId, table_lock: TableLock) -> Option<SchemaVersion> {
        self.transactions.try_enter(&self.services, id.number, table_lock)
    }

    pub fn release_snapshot(&mut self, id: TransactionId, snapshot: Timestamp) {
        if let Some(transaction) = self.transactions.get_mut(id.number) {
            transaction.snapshots.release(snapshot);
        }
    }

    pub fn is_crowded(&self, row: &tidepool_protocol::RowKey) -> bool {
        self.services.crowds.has(row)
    }

    pub fn lock_wait(&self, id: TransactionId) -> Option<Duration> {
        Some(self.services.now - self.transactions.get(id.number)?.waiting_since()?)
    }

    pub fn may_be_sent_back(&self, id: TransactionId) -> bool {
        self.transactions.get(id.number).is_some_and(|it| it.may_be_sent_back(&self.services))
    }

    pub fn is_past_locks(&self, id: TransactionId) -> bool {
        self.transactions.get(id.number).is_some_and(|it| it.is_past_locks())
    }

    pub fn awaited_row(&self, id: TransactionId) -> Option<&tidepool_protocol::RowKey> {
        self.transactions.get(id.number)?.awaited_row()
    }

    pub fn cost(&self, id: TransactionId) -> Cost {
        self.transactions.get(id.number).map_or(Cost::default(), |transaction| transaction.cost)
    }

    pub fn refused_rows(&self, id: TransactionId) -> Vec<tidepool_protocol::RowKey> {
        self.transactions.get(id.number).map_or(Vec::new(), |it| it.refused_rows.to_vec())
    }

    pub fn schema_holds(&self, premise: &SchemaPremise) -> bool {
        self.services.table_locks.schema_holds(premise)
    }

    pub fn schema_version(&self) -> SchemaVersion {
        self.services.table_locks.schema_version
    }

    pub fn send_parcel(&mut self, to: tidepool_base::Incarnation, parcel: Vec<u8>) {
        if self.services.standing.view.member_with(to).is_some() {
            self.services.send(to, crate::transport::message::Message::Parcel(parcel.into()));
            self.settle();
        }
    }

    pub fn parcels(&mut self) -> &mut std::collections::VecDeque<Vec<u8>> {
        &mut self.services.outbox.parcels
    }

    pub fn short_operations(&self) -> u64 {
        self.services.cache.short_operations()
    }

    pub fn since_eviction(&self) -> Duration {
        self.services.standing.since_eviction
    }

    pub fn new_tree(&mut self) -> Result<TreeId, EngineError> {
        self.trees_made += 1;
        Ok(TreeId(self.services.me.unique_number(self.trees_made)))
    }

    pub fn drop_tree(&mut self, tree: TreeId) {
        self.services.outbox.storage.push_back(StorageCommand::DropTree { tree });
    }
}
