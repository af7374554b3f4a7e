//! [`Request::LockFirst`]: one operation, which finds its own way
//! to the head of the queue (`compute/cache/src/queue.rs`).

use tidepool_base::{KeyRange, Timestamp, TreeId};
use tidepool_cache::{Action, Location, Outcome, Ticket};
use tidepool_protocol::{LockMode, Pick, Premise, Reply, Request, RowKey};

use crate::services::Services;
use crate::transactions::read::error_of;
use crate::transactions::{Transaction, Work};

/// Among many hot rows, some would have a new holder after every round.
const MOST_ROUNDS: u8 = 32;

#[derive(Clone, Copy)]
pub struct Queue {
    tree: TreeId,
    /// Whether the transaction had read or locked anything before, and so may have learnt that another has ended.
    has_learnt: bool,
}

pub struct Taking {
    ticket: Ticket,
    tree: TreeId,
    range: KeyRange,
    mode: LockMode,
    count: u32,
    pick: Pick,
    snapshot: Timestamp,
}

impl Taking {
    pub fn into_request(self) -> Request {
        let Taking { tree, range, mode, count, pick, snapshot, .. } = self;
        Request::LockFirst { tree, range, mode, count, pick, snapshot }
    }
}

impl Transaction {
    pub fn start_lock_first(
        &mut self,
        shard: &mut Services,
        tree: TreeId,
        range: KeyRange,
        mode: LockMode,
        (count, pick, snapshot): (u32, Pick, Timestamp),
    ) {
        let ticket = self.tickets.take(1);
        let has_learnt = match self.queue {
            Some(queue) if queue.tree == tree => queue.has_learnt,
            _ => self.extent() > 0 || !self.held.is_empty(),
        };
        self.queue = Some(Queue { tree, has_learnt });
        let taking = Taking {
            ticket,
            tree,
            range: range.clone(),
            mode,
            count,
            pick: pick.clone(),
            snapshot,
        };
        self.work = Work::Taking(taking);
        let action = Action::LockFirst {
            range,
            mode,
            count,
            pick,
            snapshot,
            outwaits_ended: has_learnt,
            rounds_left: MOST_ROUNDS,
        };
        shard.cache.submit(self.id, ticket, tree, None, action);
    }

    /// It is never given up, since only its answer tells which locks there are to release.
    pub fn handle_taken(
        &mut self,
        shard: &mut Services,
        ticket: Ticket,
        location: Location,
        outcome: Outcome,
    ) {
        let Work::Taking(Taking { ticket: asked, tree, mode, ref pick, .. }) = self.work else {
            unreachable!()
        };
        if ticket != asked {
            return;
        }
        let has_locked = *pick != Pick::Look;
        self.work = Work::Idle;
        let Outcome::Taken(taken) = outcome else {
            return self.reply(shard, Err(error_of(&outcome)));
        };
        for (key, _) in taken.rows.iter().filter(|_| has_locked) {
            let row = RowKey { tree, key: key.into() };
            self.held.add(row, mode, Premise::Any, location).is_taken = true;
        }
        match self.failure {
            Some(_) => self.conclude(shard),
            None => self.reply(shard, Ok(Reply::Taken(*taken))),
        }
    }
}
