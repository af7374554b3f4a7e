//! Calls on the coordinator's [`Dispenser`](tidepool_txn::Dispenser).
//!
//! It lasts for one epoch, like the counter of timestamps and by the same argument: a node calls
//! the new coordinator only once every member has stopped listening to the old one.

use tidepool_base::TreeId;
use tidepool_cache::Ticket;
use tidepool_txn::{Dispensed, Reply, SequenceCall};

use crate::services::Services;
use crate::transactions::{Transaction, Work};
use crate::transport::message::{Call, Item, Message};

impl Transaction {
    pub fn call_dispenser(&mut self, shard: &mut Services, sequence: TreeId, call: SequenceCall) {
        let call = match call {
            // With no one likely to follow, the promise would be all risk.
            SequenceCall::DrawLast(most) if !self.chains.is_in_demand() => SequenceCall::Draw(most),
            other => other,
        };
        let is_sequenced = self.chains.is_following() || matches!(call, SequenceCall::DrawLast(_));
        let ticket = self.take_tickets(1);
        let call = Call { transaction: self.id.number, ticket, sequence, call };
        self.work = Work::Drawing(call.clone());
        let coordinator = shard.standing.coordinator().expect("an open node has one");
        let message = match is_sequenced {
            true => Message::Submission(self.submission(Item::Draw(call))),
            false => Message::Sequence(call),
        };
        shard.send(coordinator, message);
    }

    pub fn handle_dispensed(&mut self, shard: &mut Services, ticket: Ticket, dispensed: Dispensed) {
        if let Work::Drawing(call) = &self.work
            && call.ticket == ticket
        {
            self.chains.has_promised |=
                matches!(call.call, SequenceCall::DrawLast(_)) && dispensed.values.count > 0;
            self.work = Work::Idle;
            self.reply(shard, Ok(Reply::Dispensed(dispensed)));
        }
    }
}
