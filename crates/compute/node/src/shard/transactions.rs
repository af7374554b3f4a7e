//! The methods of [`tidepool_protocol::Engine`], across incarnations.
//!
//! SQL holds on to transactions whose incarnation has ended. Each gets the reply that its node
//! gave when it was abandoned, which alone knew whether a commit may have happened. All that it
//! asks after that is refused.

use std::task::{Poll, Waker};
use std::time::Duration;

use tidepool_base::{Moment, Timestamp, TransactionId, TreeId};
use tidepool_protocol::{
    Arrivals, Commit, Cost, EngineError, Reply, Request, SchemaPremise, SchemaVersion, TableLock,
};

use super::{Life, Shard};

const NOT_A_MEMBER: EngineError = EngineError::NotServing("it is not a member of the cluster");
const EVICTED: EngineError = EngineError::NotServing("it was evicted from the cluster");

impl Shard {
    pub fn begin(&mut self, now: Moment) -> Result<TransactionId, EngineError> {
        self.live_mut().ok_or(NOT_A_MEMBER)?.begin(now)
    }

    pub fn vouch(&self, now: Moment, id: Option<TransactionId>) -> Result<(), EngineError> {
        let live = self.live().ok_or(NOT_A_MEMBER)?;
        match id.is_none_or(|id| id.node == live.incarnation()) {
            true => live.vouch(now, id),
            false => Err(EVICTED),
        }
    }

    /// Whether [`Self::poll_confirmation`] would succeed at once. It needs no reading of the clock.
    pub fn is_confirmed(&self, arrivals: Arrivals) -> bool {
        self.unconfirmed.judge(self.live(), arrivals) == Some(Ok(()))
    }

    pub fn poll_confirmation(
        &mut self,
        now: Moment,
        arrivals: Arrivals,
        waker: &Waker,
    ) -> Poll<Result<(), EngineError>> {
        self.unconfirmed.poll(self.life.as_mut().map(|life| &mut life.live), now, arrivals, waker)
    }

    /// For an answer that need wait for its confirmation no longer. It may have news after any call.
    #[inline]
    pub fn poll_confirmed(&mut self) -> Option<Waker> {
        self.unconfirmed.poll_woken(self.life.as_ref().map(|life| &life.live))
    }

    pub fn submit(&mut self, now: Moment, transaction: TransactionId, mut request: Request) {
        if let Request::Commit(Commit { schema: Some(premise), .. }) = &mut request {
            premise.version = premise.version.wrapping_sub(self.earlier_schema_versions);
        }
        match self.life_of(transaction) {
            Some(life) => life.live.submit(now, transaction, request),
            None => self.give_last_reply(transaction, Err(EVICTED)),
        }
    }

    /// A transaction that has a reply to take.
    #[inline]
    pub fn poll_ready(&mut self) -> Option<TransactionId> {
        self.ready
            .pop_front()
            .or_else(|| self.live_mut()?.poll_ready())
            .or_else(|| self.ring_for_post())
    }

    pub fn take_reply(
        &mut self,
        now: Moment,
        transaction: TransactionId,
    ) -> Option<Result<Reply, EngineError>> {
        let earlier = self.earlier_schema_versions;
        let Some(life) = self.life_of(transaction) else {
            return self.last_replies.remove(&transaction);
        };
        let reply = life.live.take_reply(now, transaction)?;
        Some(match reply {
            Ok(Reply::Entered(version)) => Ok(Reply::Entered(earlier + version)),
            other => other,
        })
    }

    pub fn cancel(&mut self, now: Moment, transaction: TransactionId) {
        if let Some(life) = self.life_of(transaction) {
            life.live.cancel(now, transaction);
        }
    }

    pub fn end(&mut self, now: Moment, transaction: TransactionId) {
        match self.life_of(transaction) {
            Some(life) => life.live.end(now, transaction),
            None => drop(self.last_replies.remove(&transaction)),
        }
    }

    pub fn try_enter(
        &mut self,
        transaction: TransactionId,
        table_lock: TableLock,
    ) -> Option<SchemaVersion> {
        let version = self.life_of(transaction)?.live.try_enter(transaction, table_lock)?;
        Some(self.earlier_schema_versions + version)
    }

    pub fn release_snapshot(&mut self, transaction: TransactionId, snapshot: Timestamp) {
        if let Some(life) = self.life_of(transaction) {
            life.live.release_snapshot(transaction, snapshot);
        }
    }

    pub fn is_crowded(&self, row: &tidepool_protocol::RowKey) -> bool {
        self.live().is_some_and(|live| live.is_crowded(row))
    }

    pub fn lock_wait(&self, transaction: TransactionId) -> Option<Duration> {
        self.live().filter(|live| live.incarnation() == transaction.node)?.lock_wait(transaction)
    }

    /// Whether no one may be told yet that it waits: see `compute/cache/src/stalls.rs`.
    pub fn may_be_sent_back(&self, transaction: TransactionId) -> bool {
        let live = self.live().filter(|live| live.incarnation() == transaction.node);
        live.is_some_and(|live| live.may_be_sent_back(transaction))
    }

    pub fn is_past_locks(&self, transaction: TransactionId) -> bool {
        let live = self.live().filter(|live| live.incarnation() == transaction.node);
        live.is_some_and(|live| live.is_past_locks(transaction))
    }

    pub fn cost(&self, transaction: TransactionId) -> Cost {
        let live = self.live().filter(|live| live.incarnation() == transaction.node);
        live.map_or(Cost::default(), |live| live.cost(transaction))
    }

    pub fn refused_rows(&self, transaction: TransactionId) -> Vec<tidepool_protocol::RowKey> {
        let live = self.live().filter(|live| live.incarnation() == transaction.node);
        live.map_or(Vec::new(), |live| live.refused_rows(transaction))
    }

    pub fn schema_holds(&self, premise: &SchemaPremise) -> bool {
        let version = premise.version.wrapping_sub(self.earlier_schema_versions);
        let own = SchemaPremise { version, ..premise.clone() };
        self.live().is_some_and(|live| live.schema_holds(&own))
    }

    pub fn schema_version(&self) -> SchemaVersion {
        self.earlier_schema_versions + self.live().map_or(0, |live| live.schema_version())
    }

    pub fn new_tree(&mut self) -> Result<TreeId, EngineError> {
        self.live_mut().ok_or(NOT_A_MEMBER)?.new_tree()
    }

    pub fn drop_tree(&mut self, tree: TreeId) {
        if let Some(live) = self.live_mut() {
            live.drop_tree(tree);
        }
    }

    pub(crate) fn give_last_reply(
        &mut self,
        transaction: TransactionId,
        reply: Result<Reply, EngineError>,
    ) {
        self.last_replies.insert(transaction, reply);
        self.ready.push_back(transaction);
    }

    fn life_of(&mut self, transaction: TransactionId) -> Option<&mut Life> {
        self.life.as_mut().filter(|life| life.live.incarnation() == transaction.node)
    }
}
