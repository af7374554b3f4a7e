//! Gathering the spans of a [`Request::Cut`].

use tidepool_cache::{Outcome, Ticket};
use tidepool_protocol::{Reply, Request, Span};

use crate::services::Services;
use crate::transactions::read::error_of;
use crate::transactions::{Transaction, Work, index_of, ticket_at};

pub struct Cutting {
    first: Ticket,
    spans: Vec<Span>,
    pieces: Vec<Vec<Span>>,
    outstanding: usize,
}

impl Cutting {
    pub fn into_request(self) -> Request {
        Request::Cut(self.spans)
    }
}

impl Transaction {
    pub fn start_cut(&mut self, shard: &mut Services, spans: Vec<Span>) {
        let (outstanding, first) = (spans.len(), self.take_tickets(spans.len()));
        if outstanding == 0 {
            return self.reply(shard, Ok(Reply::Cut(Vec::new())));
        }
        for (index, span) in spans.iter().enumerate() {
            shard.cache.cut(self.id, ticket_at(first, index), span);
        }
        let pieces = vec![Vec::new(); outstanding];
        self.work = Work::Cutting(Cutting { first, spans, pieces, outstanding });
    }

    pub fn handle_cut(&mut self, shard: &mut Services, ticket: Ticket, outcome: Outcome) {
        let Work::Cutting(cutting) = &mut self.work else { unreachable!() };
        match (index_of(cutting.first, ticket), outcome) {
            (None, _) => return,
            (Some(index), Outcome::Cut(pieces)) => cutting.pieces[index] = pieces,
            (_, other) => return self.interrupt(shard, error_of(&other)),
        }
        cutting.outstanding -= 1;
        if cutting.outstanding == 0 {
            let pieces = std::mem::take(&mut cutting.pieces);
            self.work = Work::Idle;
            self.reply(shard, Ok(Reply::Cut(pieces)));
        }
    }
}
