//! Timestamps and the values of ordered sequences: counters in the memory of the epoch's coordinator.
//!
//! Timestamps need no disk, since each epoch's lie above all earlier ones. And an epoch's
//! first is asked for only after every member has entered it, so by then the last coordinator has
//! stopped, or has been evicted and has no client with a lease.

use tidepool_base::control::ControlCommand;
use tidepool_base::{Epoch, Incarnation, Moment, Timestamp, TransactionId, TreeId, mark};
use tidepool_protocol::{Dispensed, Dispenser, Draw, Legacy, SequenceCall};

use crate::coordinator::draws_in_rank::{DrawsInRank, Turn};
use crate::coordinator::ranks::Ranks;
use crate::services::Services;
use crate::transactions::ranking::{Errand, RankedCommit};
use crate::transport::message::{Call, Drawn, Fate, Message};
use crate::wal::EncodedWrites;

/// From its draw, a transaction needs two to come for its timestamp.
const MOST_TRIPS_TO_AWAIT_RANK: u32 = 25;

pub struct Numbers {
    epoch: Epoch,
    issued: Timestamp,
    dispenser: Dispenser,
    ranks: Ranks<(Incarnation, RankedCommit)>,
    draws_in_rank: DrawsInRank,
    has_asked_for_next: bool,
}

impl Numbers {
    pub fn new(epoch: Epoch, last: Option<Numbers>) -> Numbers {
        // Each rank takes a timestamp, so no earlier one has such a number.
        let first_rank = Timestamp::start_of(epoch).0 + 1;
        let (ranks, draws_in_rank) = last.map(|it| (it.ranks, it.draws_in_rank)).unzip();
        Numbers {
            epoch,
            issued: Timestamp::start_of(epoch),
            dispenser: Dispenser::new(epoch),
            ranks: ranks.unwrap_or_else(|| Ranks::numbered_from(first_rank)),
            draws_in_rank: draws_in_rank.unwrap_or_default(),
            has_asked_for_next: false,
        }
    }

    pub fn take_legacies(&mut self, now: Moment) -> Vec<Legacy> {
        std::mem::replace(&mut self.dispenser, Dispenser::new(self.epoch)).bequeath(now)
    }

    pub fn inherit(&mut self, legacies: Vec<Legacy>, now: Moment) {
        self.dispenser.inherit(legacies, now);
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
        if let (true, SequenceCall::Draw(most)) = (call.ranked.is_heard, call.call) {
            self.serve_heard_draw(shard, to, call, most);
            return false;
        }
        let Call { transaction, ticket, sequence, call, ranked } = call;
        let dispensed = self.dispenser.serve(sequence, call, shard.now);
        if !matches!(call, SequenceCall::GiveBack(..)) {
            let is_draw = matches!(call, SequenceCall::Draw(_) | SequenceCall::DrawLast(_));
            let is_ranked = !ranked.rows.is_empty() && dispensed.values.count > 0;
            let rank = is_ranked.then(|| self.ranks.draw(&ranked.rows, ranked.is_heard, shard.now));
            if let Some(rank) = rank {
                for sequence in ranked.later.iter().map(|it| it.sequence).chain([sequence]) {
                    self.draws_in_rank.note_unheard(rank, &ranked.rows, sequence);
                }
            }
            let draw = |Draw { sequence, most }| {
                (sequence, self.dispenser.serve(sequence, SequenceCall::Draw(most), shard.now))
            };
            let later = ranked.later.into_iter().filter(|_| is_ranked).map(draw).collect();
            let drawn = is_draw.then(|| Drawn {
                sequence,
                at: self.issue(1),
                rank,
                later,
                fate: Fate::Served,
            });
            shard.send(to, Message::Dispensed { transaction, ticket, dispensed, drawn });
        }
        matches!(call, SequenceCall::DrawLast(_)) && dispensed.values.count > 0
    }

    /// A first draw is answered at once, with its rank, so that its rows' owners can hear of that.
    fn serve_heard_draw(&mut self, shard: &mut Services, node: Incarnation, call: Call, most: u64) {
        let Call { transaction, ticket, sequence, ranked, .. } = call;
        let asker = TransactionId { node, number: transaction };
        let first = ranked.rank.is_none().then(|| {
            let rank = self.ranks.draw(&ranked.rows, true, shard.now);
            if most > 0 {
                self.draws_in_rank.join(rank, asker, ranked.rows);
            }
            rank
        });
        let rank = first.or(ranked.rank).expect("it has one by now");
        let draws = &mut self.draws_in_rank;
        let answer = if most == 0 {
            Some((Dispensed::NOTHING, Fate::Served))
        } else if let Some(dispensed) = draws.take_ready(rank, sequence) {
            Some((dispensed, Fate::Served))
        } else if !draws.ask(rank, Draw { sequence, most }, ticket, shard.now) {
            Some((Dispensed::NOTHING, Fate::Overtaken))
        } else {
            self.serve_due_draws(shard, first);
            let is_held = first.and_then(|it| self.draws_in_rank.take_ticket(it)).is_some();
            is_held.then_some((Dispensed::NOTHING, Fate::Held))
        };
        if let Some((dispensed, fate)) = answer {
            let drawn = Some(self.date(sequence, first, fate));
            shard.send(node, Message::Dispensed { transaction, ticket, dispensed, drawn });
        }
    }

    fn date(&mut self, sequence: TreeId, rank: Option<u64>, fate: Fate) -> Drawn {
        Drawn { sequence, at: self.issue(1), rank, later: Vec::new(), fate }
    }

    /// `first` is a rank that has just been given.
    fn serve_due_draws(&mut self, shard: &mut Services, first: Option<u64>) {
        while let Some(turn) = self.draws_in_rank.next_turn(shard.now) {
            let Turn { rank, transaction: asker, draw: Draw { sequence, most }, .. } = turn;
            let (dispensed, fate) = if turn.is_overtaken {
                mark!(draw_is_overtaken);
                (Dispensed::NOTHING, Fate::Overtaken)
            } else {
                let dispensed = self.dispenser.serve(sequence, SequenceCall::Draw(most), shard.now);
                self.draws_in_rank.settle(&turn, dispensed);
                (dispensed, Fate::Served)
            };
            if let Some(ticket) = turn.ticket {
                let drawn = Some(self.date(sequence, first.filter(|&it| it == rank), fate));
                let transaction = asker.number;
                shard
                    .send(asker.node, Message::Dispensed { transaction, ticket, dispensed, drawn });
            }
        }
    }

    pub fn end_draws(&mut self, shard: &mut Services, rank: u64, commits: bool) {
        self.draws_in_rank.leave(rank, commits);
        self.serve_due_draws(shard, None);
    }

    /// For each round, as it begins.
    pub fn review_draws(&mut self, shard: &mut Services) {
        shard.held_draws = self.draws_in_rank.waits(shard.now);
        self.serve_due_draws(shard, None);
    }

    pub fn serve_commit(
        &mut self,
        shard: &mut Services,
        from: Incarnation,
        mut commit: RankedCommit,
    ) {
        self.end_draws(shard, commit.rank.number, true);
        self.ranks.follow_on_claims(&mut commit.rank, shard.now);
        self.ranks.arrive(commit.rank.number, Some((from, commit)), shard.now);
        self.stamp_due_ranks(shard);
    }

    pub fn step_aside(&mut self, shard: &mut Services, rank: u64) {
        self.end_draws(shard, rank, false);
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
        self.draws_in_rank.forget_wishes();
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
