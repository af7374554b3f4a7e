//! What the cache has to say, waiting to be collected.

use std::collections::VecDeque;

use tidepool_base::storage::StorageCommand;
use tidepool_base::{Incarnation, PageId, Timestamp, TransactionId};

use crate::message::{Answer, Message, Operation, Outcome, Probe, Ticket, Verdict};

/// Something for this node's transactions.
#[derive(Debug)]
pub enum Event {
    Answer { from: Incarnation, answer: Answer },
    Probe(Probe),
    Verdict(Verdict),
    Awaited { owner: Incarnation, transaction: u64 },
    Nomination { owner: Incarnation, nomination: Box<crate::Nomination> },
}

pub struct Outbox {
    me: Incarnation,
    questions: u64,
    pub(crate) own: VecDeque<Message>,
    pub messages: Vec<(Incarnation, Message)>,
    pub storage: VecDeque<StorageCommand>,
    pub events: VecDeque<Event>,
}

/// What it takes to answer an operation, once its action has been consumed.
#[derive(Clone, Copy)]
pub(crate) struct Caller {
    pub transaction: TransactionId,
    pub ticket: Ticket,
    pub page: PageId,
    pub waited_for_store: bool,
    pub has_queued: bool,
    pub moves_page: bool,
    pub floor: Timestamp,
}

impl Operation {
    pub(crate) fn caller(&self) -> Caller {
        let Operation { transaction, ticket, page, waited_for_store, has_queued, .. } = *self;
        Caller {
            transaction,
            ticket,
            page,
            waited_for_store,
            has_queued,
            moves_page: false,
            floor: Timestamp::MAX,
        }
    }
}

impl Outbox {
    pub(crate) fn new(me: Incarnation) -> Outbox {
        Outbox {
            me,
            questions: 0,
            own: VecDeque::new(),
            messages: Vec::new(),
            storage: VecDeque::new(),
            events: VecDeque::new(),
        }
    }

    #[inline]
    pub(crate) fn send(&mut self, to: Incarnation, message: Message) {
        if to == self.me {
            self.own.push_back(message);
        } else {
            self.messages.push((to, message));
        }
    }

    /// A name that no operation has, and no earlier question. The cache's errands count their tickets from the other end.
    pub(crate) fn name_a_question(&mut self) -> (TransactionId, Ticket) {
        self.questions += 1;
        (TransactionId { node: self.me, number: 0 }, Ticket(u64::MAX - self.questions))
    }

    /// For the holder of a lock that someone has begun to wait for.
    pub(crate) fn hasten(&mut self, holder: TransactionId) {
        if holder.node != self.me && !holder.is_prepared() {
            self.send(holder.node, Message::Awaited { transaction: holder.number });
        }
    }

    /// Dispatches an operation again once the present one is done, so that a long walk needs no stack.
    pub(crate) fn requeue(&mut self, operation: Operation) {
        self.own.push_back(Message::Operation(operation));
    }

    #[inline]
    pub(crate) fn answer(&mut self, caller: Caller, outcome: Outcome) {
        let Caller { transaction, ticket, page, waited_for_store, has_queued, moves_page, floor } =
            caller;
        if ticket != Ticket::NONE {
            let number = transaction.number;
            let floor = Some(floor).filter(|&floor| floor < Timestamp::MAX);
            let answer = Answer {
                transaction: number,
                ticket,
                page,
                waited_for_store,
                has_queued,
                moves_page,
                floor,
                outcome,
            };
            self.send(transaction.node, Message::Answer(answer));
        }
    }
}
