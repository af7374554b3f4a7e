//! Calls on the coordinator's [`Dispenser`](tidepool_txn::Dispenser).
//!
//! It lasts for one epoch, like the counter of timestamps and by the same argument: a node calls
//! the new coordinator only once every member has stopped listening to the old one.

use serde::{Deserialize, Serialize};
use tidepool_base::{Incarnation, TreeId};
use tidepool_cache::Ticket;
use tidepool_txn::{Dispensed, Reply, Request, SequenceCall};

use crate::Node;
use crate::coordinator::sequencer::Item;
use crate::transactions::{Transaction, Work};
use crate::transport::message::Message;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Call {
    transaction: u64,
    pub ticket: Ticket,
    sequence: TreeId,
    call: SequenceCall,
}

impl Call {
    pub fn into_request(self) -> Request {
        Request::Sequence(self.sequence, self.call)
    }
}

impl Node {
    pub(crate) fn call_dispenser(
        &mut self,
        transaction: &mut Transaction,
        sequence: TreeId,
        call: SequenceCall,
    ) {
        let call = match call {
            // With no one likely to follow, the promise would be all risk.
            SequenceCall::DrawLast(most) if !transaction.chains.is_in_demand() => {
                SequenceCall::Draw(most)
            }
            other => other,
        };
        let is_sequenced =
            transaction.chains.is_following() || matches!(call, SequenceCall::DrawLast(_));
        let ticket = transaction.take_tickets(1);
        let call = Call { transaction: transaction.id.number, ticket, sequence, call };
        transaction.work = Work::Drawing(call.clone());
        let coordinator = self.coordinator_of_view().expect("an open node has one");
        let message = match is_sequenced {
            true => Message::Submission(transaction.submission(Item::Draw(call))),
            false => Message::Sequence(call),
        };
        self.send(coordinator, message);
    }

    /// Returns whether that was the transaction's last draw.
    pub(crate) fn serve_sequence(&mut self, to: Incarnation, call: Call) -> bool {
        let Call { transaction, ticket, sequence, call } = call;
        let coordinator = self.coordinator.as_mut().expect("all members agree on the coordinator");
        let dispensed = coordinator.dispenser.serve(sequence, call, self.now);
        if !matches!(call, SequenceCall::GiveBack(..)) {
            self.send(to, Message::Dispensed { transaction, ticket, dispensed });
        }
        matches!(call, SequenceCall::DrawLast(_)) && dispensed.values.count > 0
    }

    pub(crate) fn handle_dispensed(&mut self, number: u64, ticket: Ticket, dispensed: Dispensed) {
        self.with(number, |node, transaction| {
            if let Work::Drawing(call) = &transaction.work
                && call.ticket == ticket
            {
                transaction.chains.has_promised |=
                    matches!(call.call, SequenceCall::DrawLast(_)) && dispensed.values.count > 0;
                transaction.work = Work::Idle;
                node.reply(transaction, Ok(Reply::Dispensed(dispensed)));
            }
        });
    }

    /// For a new epoch, in which the old coordinator's answers no longer count.
    pub(crate) fn call_dispenser_again(&mut self) {
        for number in self.numbers_where(|it| matches!(it.work, Work::Drawing(_))) {
            self.with(number, |node, transaction| {
                let Work::Drawing(call) = std::mem::take(&mut transaction.work) else {
                    unreachable!()
                };
                transaction.work = Work::Parked(call.into_request());
                node.parked.push_back(number);
            });
        }
    }
}
