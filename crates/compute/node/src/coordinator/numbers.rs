//! Timestamps and the values of ordered sequences: counters in the memory of the epoch's coordinator.
//!
//! Timestamps need no disk, since each epoch's lie above all earlier ones. And an epoch's
//! first is asked for only after every member has entered it, so by then the last coordinator has
//! stopped, or has been evicted and has no client with a lease.

use tidepool_base::control::ControlCommand;
use tidepool_base::{Epoch, Incarnation, Timestamp, mark};
use tidepool_protocol::{Dispenser, SequenceCall};

use crate::services::Services;
use crate::transactions::drawn_keys::KeyCall;
use crate::transport::message::{Call, Drawn, Message};

pub struct Numbers {
    epoch: Epoch,
    issued: Timestamp,
    dispenser: Dispenser,
    has_asked_for_next: bool,
}

impl Numbers {
    pub fn new(epoch: Epoch) -> Numbers {
        Numbers {
            epoch,
            issued: Timestamp::start_of(epoch),
            dispenser: Dispenser::new(epoch),
            has_asked_for_next: false,
        }
    }

    /// The newest timestamp.
    pub fn issued(&self) -> Timestamp {
        self.issued
    }

    /// The last of this many new timestamps.
    pub fn issue(&mut self, count: u32) -> Timestamp {
        self.issued.0 += u64::from(count);
        assert_eq!(self.issued.epoch(), self.epoch, "the epoch has run out of timestamps");
        self.issued
    }

    /// At a million commits a second, an epoch's timestamps would last only some months.
    pub fn ask_for_next_epoch_in_time(&mut self, shard: &mut Services) {
        let count = self.issued.0 - Timestamp::start_of(self.epoch).0;
        if count >= shard.config.timestamps_per_epoch && !self.has_asked_for_next {
            mark!(epoch_is_spent);
            self.has_asked_for_next = true;
            shard.outbox.control.push_back(ControlCommand::NextEpoch { spent: self.epoch });
        }
    }

    pub fn serve_key(&mut self, shard: &mut Services, call: KeyCall) {
        call.pass_on(shard, self.dispenser.serve(call.sequence, SequenceCall::Draw(1), shard.now));
    }

    /// Returns whether that was the transaction's last draw.
    pub fn serve_sequence(&mut self, shard: &mut Services, to: Incarnation, call: Call) -> bool {
        let Call { transaction, ticket, sequence, call } = call;
        let dispensed = self.dispenser.serve(sequence, call, shard.now);
        if !matches!(call, SequenceCall::GiveBack(..)) {
            let is_draw = matches!(call, SequenceCall::Draw(_) | SequenceCall::DrawLast(_));
            let drawn = is_draw.then(|| Drawn { sequence, at: self.issue(1) });
            shard.send(to, Message::Dispensed { transaction, ticket, dispensed, drawn });
        }
        matches!(call, SequenceCall::DrawLast(_)) && dispensed.values.count > 0
    }
}
