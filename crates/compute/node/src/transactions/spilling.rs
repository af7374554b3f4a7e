//! Logging a batch of intents, and seeing them into their pages.
//!
//! A batch is an ordinary commit, by a transaction of its own that has taken over the writer's locks on its keys.
//!
//! **Invariant.** A commit's intents are all in their pages before it is answered, and before its other writes are
//! installed. So no outcome that follows it can be learnt by an owner that still lacks one.

use std::ops::Range;

use tidepool_base::{Change, TransactionId, is_intent, planted};
use tidepool_cache::{Action, Location, Locks, Ticket};
use tidepool_protocol::intent::Step;
use tidepool_protocol::{Commit, EngineError, Premise, Reply, Request, RowKey, Write};

use super::commit::{Place, Stage};
use super::held::HeldRows;
use super::open::Transactions;
use super::{Transaction, Work, ticket_at};
use crate::services::Services;

pub fn writes_intent(write: &Write) -> bool {
    matches!(&write.change, Change::Put(row) if is_intent(row))
}

impl Transactions {
    /// Turns a [`Request::Spill`] of the transaction `batch` into its commit.
    pub(super) fn prepare_batch(
        &mut self,
        batch: u64,
        spiller: TransactionId,
        mut writes: Vec<Write>,
    ) -> Request {
        let mut held = HeldRows::default();
        let principal =
            self.get_mut(spiller.number).filter(|it| it.id == spiller && it.failure.is_none());
        let failure = principal.is_none().then_some(EngineError::Recovery);
        let delegation = principal.as_ref().and_then(|it| it.role.leader().zip(it.role.writer()));
        if let Some(principal) = principal {
            held.reserve(writes.len().min(2 * principal.held.len()));
            let mut last = None;
            for write in &mut writes {
                if let Premise::Mark = write.claim {
                    // No one looks at it without its row's lock, so it just goes along with the row.
                    if let Some(location) = last {
                        write.claim = Premise::Held;
                        held.add_claim(write.row.clone(), location);
                    }
                    continue;
                }
                principal.chains.leave(&write.row);
                last = principal.held.move_to(&mut held, &write.row);
            }
        }
        if let Some(batch) = self.get_mut(batch).filter(|it| it.failure.is_none()) {
            (batch.held, batch.failure) = (held, failure);
            batch.role.become_batch(spiller, delegation);
        } else if let Some(principal) = self.get_mut(spiller.number) {
            principal.held.take_back(held);
        }
        Request::Commit(Commit { writes, ..Commit::default() })
    }
}

impl Transaction {
    pub(super) fn start_withdrawal(
        &mut self,
        shard: &mut Services,
        rows: Vec<RowKey>,
        steps: Range<Step>,
    ) {
        let Some(writer) = self.role.writer().filter(|_| !rows.is_empty()) else {
            return self.reply(shard, Ok(Reply::Unlocked));
        };
        let first = self.tickets.take(rows.len());
        self.work = Work::Unlocking { first, outstanding: rows.len() };
        for (index, RowKey { tree, key }) in rows.into_iter().enumerate() {
            let withdraw = Action::Withdraw { key, writer, steps: steps.clone() };
            shard.cache.submit(self.id, ticket_at(first, index), tree, None, withdraw);
        }
    }

    /// For a batch that has failed. The locks that it has taken over are still in its writer's name.
    pub(super) fn release_for_principal(&self, shard: &mut Services) {
        let Some(principal) = self
            .role
            .principal()
            .filter(|_| self.role.is_batch() && !planted!(intent_failed_batch_keeps_locks))
        else {
            return;
        };
        for (row, held) in self.held.iter() {
            let release = Action::Release { key: row.key.clone(), locks: Locks::All };
            shard.cache.submit(principal, Ticket::NONE, row.tree, Some(held.location), release);
        }
    }

    /// For a commit that is durable. Sends its intents off, with one operation for each leaf, and keeps its other writes.
    pub(super) fn install_intents(&mut self, shard: &mut Services) {
        let (id, principal, count) =
            (self.id, self.role.principal(), self.committing().writes.len());
        let first = self.tickets.take(count);
        let Work::Committing(committing) = &mut self.work else { unreachable!() };
        let mut writes = std::mem::take(&mut committing.writes).into_iter();
        let mut leaves = Vec::<(_, Location, Vec<_>)>::new();
        for place @ Place { location, rows } in std::mem::take(&mut committing.places) {
            // A standby may fill one gap with both rows and intents.
            if !writes.as_slice()[..rows].iter().any(writes_intent) {
                committing.writes.extend(writes.by_ref().take(rows));
                committing.places.push(place);
                continue;
            }
            for Write { row, change, .. } in writes.by_ref().take(rows) {
                let Change::Put(intent) = change else { unreachable!("a gap takes only inserts") };
                self.held.remove(&row);
                match leaves.last_mut() {
                    Some((tree, at, intents))
                        if *tree == row.tree
                            && at.page == location.page
                            && at.node == location.node =>
                    {
                        intents.push((row.key, intent))
                    }
                    _ => leaves.push((row.tree, location, vec![(row.key, intent)])),
                }
            }
        }
        committing.landing = leaves.iter().map(|(_, location, _)| location.node).collect();
        (committing.stage, committing.first, committing.outstanding) =
            (Stage::Installing, first, leaves.len());
        for (index, (tree, location, mut intents)) in leaves.into_iter().enumerate() {
            intents.sort_by(|one, other| one.0.cmp(&other.0));
            let intend = Action::Intend {
                intents,
                timestamp: committing.timestamp,
                principal,
                leader: self.role.leader(),
                has_strayed: false,
            };
            shard.cache.submit(id, ticket_at(first, index), tree, Some(location), intend);
        }
        if planted!(intent_batch_answered_early) {
            self.reply(shard, Ok(Reply::Committed));
        }
    }
}
