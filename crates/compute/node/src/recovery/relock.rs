//! Taking the locks of open transactions again, after the replay and before any request.
//!
//! They are ordinary locks that don't wait. All of them stood together when the era ended, and no
//! other has been granted since, so each is granted.

use std::collections::BTreeMap;

use tidepool_base::{Incarnation, TransactionId, mark, planted};
use tidepool_cache::{Action, Answer, Awaits, Location, Locks, Outcome, State, Ticket, Turn, Want};
use tidepool_protocol::{EngineError, LockMode, Premise, RowKey};

use crate::recovery::prepared::{PLEDGING_NUMBER, Pledging};
use crate::services::Services;
use crate::standing::Step;
use crate::transactions::Transaction;
use crate::transactions::open::Transactions;
use crate::transport::message::Barrier;

/// It lasts for an era, as operations in flight do.
#[derive(Default)]
pub struct Relock {
    has_begun: bool,
    unanswered: BTreeMap<(u64, Ticket), RowKey>,
    /// Those that no one waits for any more.
    given_up: BTreeMap<(u64, Ticket), RowKey>,
    pledging: Pledging,
}

impl Relock {
    /// To be called once all logs have been replayed, in each epoch that gets so far.
    pub fn start(&mut self, shard: &mut Services, transactions: &mut Transactions) {
        if !std::mem::replace(&mut self.has_begun, true) {
            transactions.with_each(Transaction::is_forwarded, |it| it.take_back_commit(shard));
            if !planted!(survivor_forgets_locks) {
                transactions.with_each(|it| !it.held.is_empty(), |it| self.ask(shard, it));
            }
        }
        if shard.standing.coordinator() == Some(shard.me) && !planted!(recovery_forgets_prepared) {
            self.pledging.start(shard);
        }
        self.finish(shard);
    }

    /// For a later epoch of the same era.
    pub fn enter_epoch(&mut self) {
        self.pledging.enter_epoch();
    }

    fn ask(&mut self, shard: &mut Services, transaction: &mut Transaction) {
        let mut grants = Vec::with_capacity(transaction.held.len());
        for (row, held) in transaction.held.iter() {
            grants
                .extend(held.grants().map(|grant| (row.clone(), held.location, grant, Turn::Pass)));
            if let Some((increment, place)) = held.open_booking().cloned() {
                mark!(booking_meets_eviction);
                let grant =
                    (LockMode::NoKeyUpdate, Premise::Allows { increment, is_exclusive: true });
                grants.push((row.clone(), held.location, grant, Turn::Restore(place)));
            }
        }
        // One page's locks then arrive together.
        grants.sort_by(|left, right| left.0.cmp(&right.0));
        shard.metrics.retaken_locks += grants.len() as u64;
        let gives = transaction.handover.is_under_way() && !planted!(predecessor_relocks_alone);
        // Its successor may have come back first.
        let (state, needed) =
            if gives { (State::InHand, State::Open) } else { (State::Open, State::InHand) };
        for (row, location, (mode, premise), turn) in grants {
            let is_sole = matches!(premise, Premise::Allows { is_exclusive: true, .. });
            let want = Want {
                is_bulk: true,
                principal: transaction.role.principal(),
                state: if is_sole { state } else { State::Open },
                awaits: Awaits::All(needed),
                turn,
                ..Want::new(mode, premise)
            };
            let lock = Action::Lock { key: row.key.clone(), want, wait: false };
            let (id, ticket) = (transaction.id, transaction.tickets.take(1));
            shard.cache.submit(id, ticket, row.tree, Some(location), lock);
            self.unanswered.insert((id.number, ticket), row);
        }
    }

    #[inline]
    pub fn awaits(&self, answer: &Answer) -> bool {
        answer.transaction == PLEDGING_NUMBER
            || self.unanswered.contains_key(&(answer.transaction, answer.ticket))
            || self.given_up.contains_key(&(answer.transaction, answer.ticket))
    }

    /// For each tick. A lock on a page that the stores have lost is never granted, and its transaction fails for that wait.
    pub fn give_up_on_the_ended(&mut self, shard: &mut Services, transactions: &Transactions) {
        if !self.unanswered.is_empty() && shard.stall().is_some() {
            let has_ended = |&(number, _): &(u64, Ticket), _: &mut RowKey| {
                transactions.get(number).is_none_or(|it| it.held.is_empty())
            };
            self.given_up.extend(self.unanswered.extract_if(.., has_ended));
            self.finish(shard);
        }
    }

    pub fn handle_answer(
        &mut self,
        shard: &mut Services,
        transactions: &mut Transactions,
        from: Incarnation,
        Answer { transaction: number, ticket, page, outcome, .. }: Answer,
    ) {
        if number == PLEDGING_NUMBER {
            self.pledging.handle_answer(shard, outcome);
            return self.finish(shard);
        }
        let awaited = self.unanswered.remove(&(number, ticket));
        let is_given_up = awaited.is_none();
        let row =
            awaited.or_else(|| self.given_up.remove(&(number, ticket))).expect("it was asked for");
        let location = Location { page: page.number, node: from };
        match (transactions.get_mut(number).and_then(|it| it.held.get_mut(&row)), outcome) {
            (_, Outcome::TreeDropped | Outcome::PageLost) => {}
            (None, _) if planted!(relock_outlives_transaction) => {}
            (
                Some(held),
                Outcome::Granted(_)
                | Outcome::Shared { .. }
                | Outcome::Entered(_)
                | Outcome::Booked { .. },
            ) => {
                held.location = location;
            }
            (Some(_), outcome) => {
                tracing::error!(tree = row.tree.0, ?outcome, "a lock could not be taken again");
                transactions.with(number, |it| it.fail(shard, EngineError::Recovery));
            }
            // The transaction has ended since, and its release may have overtaken this lock.
            (None, _) => {
                let release = Action::Release { key: row.key, locks: Locks::All };
                let id = TransactionId { node: shard.me, number };
                shard.cache.submit(id, Ticket::NONE, row.tree, Some(location), release);
            }
        }
        if !is_given_up {
            self.finish(shard);
        }
    }

    pub fn is_done(&self) -> bool {
        self.unanswered.is_empty() && self.pledging.is_done()
    }

    fn finish(&self, shard: &mut Services) {
        if shard.standing.step == Step::Relocking && self.is_done() {
            shard.reach(Barrier::Relocked);
        }
    }
}
