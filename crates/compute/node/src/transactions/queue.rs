//! [`Request::LockFirst`](tidepool_txn::Request::LockFirst): one operation, which finds its own way
//! to the head of the queue (`compute/cache/src/queue.rs`).

use tidepool_base::{KeyRange, TreeId};
use tidepool_cache::{Action, Location, Outcome, Ticket};
use tidepool_txn::{LockMode, Reply, RowKey};

use crate::services::Services;
use crate::transactions::read::error_of;
use crate::transactions::{Transaction, Work};

pub struct Taking {
    ticket: Ticket,
    tree: TreeId,
}

impl Transaction {
    pub fn start_lock_first(
        &mut self,
        shard: &mut Services,
        tree: TreeId,
        range: KeyRange,
        mode: LockMode,
        count: u32,
    ) {
        let ticket = self.take_tickets(1);
        self.work = Work::Taking(Taking { ticket, tree });
        let action = Action::LockFirst { range, mode, count };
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
        let Work::Taking(Taking { ticket: asked, tree }) = self.work else { unreachable!() };
        if ticket != asked {
            return;
        }
        self.work = Work::Idle;
        let Outcome::Rows { rows, rest } = outcome else {
            return self.reply(shard, Err(error_of(&outcome)));
        };
        let taken = rows.iter().map(|(key, _)| (RowKey { tree, key: key.into() }, location));
        self.held.extend(taken);
        match self.failure {
            Some(_) => self.release_rows(shard),
            None => self.reply(shard, Ok(Reply::Scanned { rows, rest })),
        }
    }
}
