//! The numbers by which a transaction knows the answers to its operations.

use tidepool_base::TransactionId;
use tidepool_cache::Ticket;

/// All that a part of a transaction needs in order to ask in its name.
pub struct Tickets {
    pub owner: TransactionId,
    last: Ticket,
}

impl Tickets {
    pub fn new(owner: TransactionId) -> Tickets {
        Tickets { owner, last: Ticket::NONE }
    }

    /// The first of `count` new tickets. Answers to an abandoned request then match no later one.
    pub fn take(&mut self, count: usize) -> Ticket {
        let first = ticket_at(self.last, 1);
        self.last = ticket_at(self.last, count);
        first
    }

    pub fn last(&self) -> Ticket {
        self.last
    }
}

/// The ticket `index` places after `first`.
pub fn ticket_at(first: Ticket, index: usize) -> Ticket {
    Ticket(first.0 + index as u64)
}

/// The inverse of [`ticket_at`]. A ticket from an earlier request has no index.
pub fn index_of(first: Ticket, ticket: Ticket) -> Option<usize> {
    ticket.0.checked_sub(first.0).map(|index| index as usize)
}
