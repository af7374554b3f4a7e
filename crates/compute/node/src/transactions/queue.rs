//! [`Request::LockFirst`](tidepool_txn::Request::LockFirst): one operation, which finds its own way
//! to the head of the queue (`compute/cache/src/queue.rs`).

use tidepool_base::{KeyRange, TreeId};
use tidepool_cache::{Action, Location, Outcome, Ticket};
use tidepool_txn::{LockMode, Reply, RowKey};

use crate::Node;
use crate::transactions::read::error_of;
use crate::transactions::{Transaction, Work};

pub struct Taking {
    ticket: Ticket,
    tree: TreeId,
}

impl Node {
    pub(crate) fn start_lock_first(
        &mut self,
        transaction: &mut Transaction,
        tree: TreeId,
        range: KeyRange,
        mode: LockMode,
        count: u32,
    ) {
        let ticket = transaction.take_tickets(1);
        transaction.work = Work::Taking(Taking { ticket, tree });
        let action = Action::LockFirst { range, mode, count };
        self.cache.submit(transaction.id, ticket, tree, None, action);
    }

    /// It is never given up, since only its answer tells which locks there are to release.
    pub(crate) fn handle_taken(
        &mut self,
        transaction: &mut Transaction,
        ticket: Ticket,
        location: Location,
        outcome: Outcome,
    ) {
        let Work::Taking(Taking { ticket: asked, tree }) = transaction.work else { unreachable!() };
        if ticket != asked {
            return;
        }
        transaction.work = Work::Idle;
        let Outcome::Rows { rows, rest } = outcome else {
            return self.reply(transaction, Err(error_of(&outcome)));
        };
        let taken = rows.iter().map(|(key, _)| (RowKey { tree, key: key.into() }, location));
        transaction.held.extend(taken);
        match transaction.failure {
            Some(_) => self.release_rows(transaction),
            None => self.reply(transaction, Ok(Reply::Scanned { rows, rest })),
        }
    }
}
