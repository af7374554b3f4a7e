//! Timestamps and the values of ordered sequences: counters in the memory of the epoch's coordinator.
//!
//! Timestamps need no disk, since each epoch's lie above all earlier ones. And an epoch's
//! first is asked for only after every member has entered it, so by then the last coordinator has
//! stopped, or has been evicted and has no client with a lease.

use tidepool_base::control::ControlCommand;
use tidepool_base::{Epoch, Incarnation, Timestamp, TransactionId, mark};
use tidepool_protocol::{Dispenser, Draw, SequenceCall};

use crate::coordinator::ranks::Ranks;
use crate::services::Services;
use crate::transactions::ranking::{Errand, RankedCommit};
use crate::transport::message::{Call, Drawn, Message};
use crate::wal::EncodedWrites;

/// From its draw, a transaction needs two to come for its timestamp.
const MOST_TRIPS_TO_AWAIT_RANK: u32 = 25;

pub struct Numbers {
    epoch: Epoch,
    issued: Timestamp,
    dispenser: Dispenser,
    ranks: Ranks<(Incarnation, RankedCommit)>,
    has_asked_for_next: bool,
}

impl Numbers {
    pub fn new(epoch: Epoch, last: Option<Numbers>) -> Numbers {
        // Each rank takes a timestamp, so no earlier one has such a number.
        let first_rank = Timestamp::start_of(epoch).0 + 1;
        Numbers {
            epoch,
            issued: Timestamp::start_of(epoch),
            dispenser: Dispenser::new(epoch),
            ranks: last.map_or_else(|| Ranks::numbered_from(first_rank), |it| it.ranks),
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

    /// Returns whether that was the transaction's last draw.
    pub fn serve_sequence(&mut self, shard: &mut Services, to: Incarnation, call: Call) -> bool {
        let Call { transaction, ticket, sequence, call, ranked } = call;
        let dispensed = self.dispenser.serve(sequence, call, shard.now);
        if !matches!(call, SequenceCall::GiveBack(..)) {
            let is_draw = matches!(call, SequenceCall::Draw(_) | SequenceCall::DrawLast(_));
            let is_ranked = !ranked.rows.is_empty() && dispensed.values.count > 0;
            let rank = is_ranked.then(|| self.ranks.draw(&ranked.rows, ranked.is_heard, shard.now));
            let draw = |Draw { sequence, most }| {
                (sequence, self.dispenser.serve(sequence, SequenceCall::Draw(most), shard.now))
            };
            let later = ranked.later.into_iter().filter(|_| is_ranked).map(draw).collect();
            let drawn = is_draw.then(|| Drawn { sequence, at: self.issue(1), rank, later });
            shard.send(to, Message::Dispensed { transaction, ticket, dispensed, drawn });
        }
        matches!(call, SequenceCall::DrawLast(_)) && dispensed.values.count > 0
    }

    pub fn serve_commit(
        &mut self,
        shard: &mut Services,
        from: Incarnation,
        mut commit: RankedCommit,
    ) {
        self.ranks.follow_on_claims(&mut commit.rank, shard.now);
        self.ranks.arrive(commit.rank.number, Some((from, commit)), shard.now);
        self.stamp_due_ranks(shard);
    }

    pub fn step_aside(&mut self, shard: &mut Services, rank: u64) {
        self.ranks.arrive(rank, None, shard.now);
        self.stamp_due_ranks(shard);
    }

    pub fn review_ranks(&mut self, shard: &mut Services) {
        if !shard.standing.is_open() {
            return self.ranks.restart_clocks(shard.now);
        }
        // A held commit's own shard waits for no longer than its patience.
        let limit = shard.patience.trips(MOST_TRIPS_TO_AWAIT_RANK).min(shard.config.patience / 4);
        self.ranks.give_up_after(limit, shard.now);
        self.stamp_due_ranks(shard);
    }

    fn stamp_due_ranks(&mut self, shard: &mut Services) {
        while let Some((node, commit)) = self.ranks.take_due() {
            let RankedCommit { transaction, ref rank, ref errand } = commit;
            match *errand {
                Errand::Stamp(ticket) => {
                    let stamp = self.ranks.stamp(rank).then(|| self.issue(1));
                    shard.send(node, Message::RankedStamp { transaction, ticket, stamp });
                }
                Errand::Record(ref writes) if has_log_room(shard) && self.ranks.stamp(rank) => {
                    self.append(shard, TransactionId { node, number: transaction }, writes)
                }
                Errand::Record(_) => decline_ranked(shard, node, &commit),
            }
        }
    }

    /// Stamps a forwarded record, and logs it.
    pub fn append(&mut self, shard: &mut Services, of: TransactionId, writes: &EncodedWrites) {
        shard.log.add_forwarded(self.issue(1), of, writes);
        shard.append_if_full();
    }

    /// For the end of the epoch.
    pub fn decline_all_held(&mut self, shard: &mut Services) {
        self.ranks.take_held().for_each(|(node, commit)| decline_ranked(shard, node, &commit));
    }
}

pub fn has_log_room(shard: &Services) -> bool {
    shard.log.size_bytes() <= shard.config.max_log_bytes
}

/// A commit that has forwarded its record goes on at its own shard, and finds out there whether it still has its rank.
pub fn decline_ranked(shard: &mut Services, node: Incarnation, commit: &RankedCommit) {
    if let RankedCommit { transaction, errand: Errand::Record(_), .. } = *commit {
        shard.send(node, Message::Declined { transaction, draw: None, is_doomed: false });
    }
}
