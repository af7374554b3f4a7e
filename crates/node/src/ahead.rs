//! Claims that are made ahead of the commit, by a transaction that others queue behind.
//!
//! An index entry needs no lock until the commit, since the lock of its row protects it. But a round
//! trip at the commit is spent holding the hot row, and one that is made while the client sends its
//! COMMIT is free. These claims never wait and no one relies on them: the commit asks for whatever
//! it finds missing.

use tidepool_engine::{LockMode, Request, RowKey};
use tidepool_fusion::{Action, Condition, Location, Locks, Outcome, Ticket, Want};

use crate::Node;
use crate::acquire::Item;
use crate::transaction::{Transaction, Work};

pub struct Ahead {
    row: RowKey,
    ticket: Ticket,
    state: State,
}

enum State {
    Asked,
    /// It is to be released once it has been answered. A release must not overtake it.
    Unwanted,
    Granted(Location),
}

impl Transaction {
    /// A commit waits for these answers, which are nearer than those to new claims would be.
    pub fn awaits_claims(&self) -> bool {
        self.ahead.iter().any(|ahead| matches!(ahead.state, State::Asked))
    }

    /// Hands the granted claims over to the commit that needs them.
    pub fn use_claims_ahead(&mut self, items: &mut [Item]) {
        self.ahead.retain(|ahead| {
            let State::Granted(location) = ahead.state else { return true };
            !items
                .iter_mut()
                .any(|item| item.row == ahead.row && item.adopt(ahead.ticket, location))
        });
    }
}

impl Node {
    pub(crate) fn claim_ahead(&mut self, transaction: &mut Transaction, rows: Vec<RowKey>) {
        for row in rows {
            if transaction.ahead.iter().any(|ahead| ahead.row == row) {
                continue;
            }
            let ticket = transaction.take_tickets(1);
            let want =
                Want { mode: LockMode::NoKeyUpdate, condition: Condition::Any, is_brief: false };
            let lock = Action::Lock { key: row.key.clone(), want, wait: false };
            self.fusion.submit(transaction.id, ticket, row.tree, None, lock);
            transaction.ahead.push(Ahead { row, ticket, state: State::Asked });
        }
    }

    /// Returns false if the ticket is not that of such a claim.
    pub(crate) fn handle_claim_ahead(
        &mut self,
        transaction: &mut Transaction,
        ticket: Ticket,
        location: Location,
        outcome: &Outcome,
    ) -> bool {
        let Some(index) = transaction.ahead.iter().position(|ahead| ahead.ticket == ticket) else {
            return false;
        };
        let ahead = transaction.ahead.swap_remove(index);
        match (outcome, &ahead.state) {
            (Outcome::Granted(_), State::Asked) => {
                transaction.ahead.push(Ahead { state: State::Granted(location), ..ahead });
            }
            (Outcome::Granted(_), _) => self.release_claim(transaction, ahead, location),
            _ => {}
        }
        match std::mem::take(&mut transaction.work) {
            Work::Parked(commit @ Request::Commit(_)) => self.start(transaction, commit),
            other => transaction.work = other,
        }
        true
    }

    pub(crate) fn drop_claims_ahead(&mut self, transaction: &mut Transaction) {
        for ahead in std::mem::take(&mut transaction.ahead) {
            match ahead.state {
                State::Granted(location) => self.release_claim(transaction, ahead, location),
                _ => transaction.ahead.push(Ahead { state: State::Unwanted, ..ahead }),
            }
        }
    }

    fn release_claim(&mut self, transaction: &Transaction, ahead: Ahead, location: Location) {
        let release = Action::Release { key: ahead.row.key, locks: Locks::One(ahead.ticket) };
        self.fusion.submit(transaction.id, Ticket::NONE, ahead.row.tree, Some(location), release);
    }
}
