//! Gathering the spans of a [`Request::Cut`].

use tidepool_cache::{Outcome, Ticket};
use tidepool_protocol::{Reply, Request, Span};

use crate::services::Services;
use crate::transactions::read::error_of;
use crate::transactions::tickets::Tickets;
use crate::transactions::{Ending, index_of, ticket_at};

pub struct Cutting {
    first: Ticket,
    spans: Vec<Span>,
    pieces: Vec<Vec<Span>>,
    outstanding: usize,
}

impl Cutting {
    /// For one span or more.
    pub fn start(shard: &mut Services, tickets: &mut Tickets, spans: Vec<Span>) -> Cutting {
        let (outstanding, first) = (spans.len(), tickets.take(spans.len()));
        for (index, span) in spans.iter().enumerate() {
            shard.cache.cut(tickets.owner, ticket_at(first, index), span);
        }
        Cutting { first, spans, pieces: vec![Vec::new(); outstanding], outstanding }
    }

    pub fn handle(&mut self, ticket: Ticket, outcome: Outcome) -> Ending {
        let index = index_of(self.first, ticket)?;
        let Outcome::Cut(pieces) = outcome else { return Some(Err(error_of(&outcome))) };
        self.pieces[index] = pieces;
        self.outstanding -= 1;
        (self.outstanding == 0).then(|| Ok(Reply::Cut(std::mem::take(&mut self.pieces))))
    }

    pub fn into_request(self) -> Request {
        Request::Cut(self.spans)
    }
}
