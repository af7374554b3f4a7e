//! A commit whose record goes into the sequencer's log (`coordinator/sequencer.rs`).
//!
//! ```text
//! claim the rows -> forward the record -> (stamp, append) -> acknowledge, and install
//! ```
//!
//! A commit in a chain must go that way. Any other small one does while its shard would make nearly an append
//! for each (`traffic.rs`): the frames that would fetch a timestamp then carry the record and its
//! acknowledgment, and the commits of all shards share their appends.
//!
//! Sending the record is the line after which it may commit. If the sequencer declines it, the commit
//! goes on in this node's own log. If an eviction comes first, the answer may be lost, but the record
//! is then in a sealed or drained log or in none. Whoever replays that log says so before anyone opens.
//! It can't have been trimmed, since a forwarded commit holds the watermark back until it has heard.

use tidepool_base::{Incarnation, Timestamp, planted};
use tidepool_cache::Ticket;
use tidepool_protocol::Write;

use crate::services::Services;
use crate::transactions::commit::Stage;
use crate::transactions::ranking::Errand;
use crate::transactions::{Transaction, Work};
use crate::transport::message::{Item, Message};
use crate::wal::{EncodedWrites, record_bytes};

/// A larger record is worth an append of its own.
const MOST_SHARED_RECORD_BYTES: usize = 4 << 10;

impl Transaction {
    /// For a commit in no chain. One that holds a row in demand needs its timestamp at once, to pass that on.
    pub fn may_share_log(&self, shard: &Services, writes: &[Write]) -> bool {
        shard.traffic.favours_sharing_a_log()
            && !shard.log.stores_are_full
            && !self.tables.has_closed_any()
            && !self.handover.is_in_demand()
            && !self.chains.is_involved()
            && (1..=MOST_SHARED_RECORD_BYTES).contains(&writes.iter().map(record_bytes).sum())
    }

    pub fn is_forwarded(&self) -> bool {
        matches!(&self.work, Work::Committing(it) if it.stage == Stage::Forwarded)
    }

    /// For a commit that holds all its locks.
    pub fn forward(&mut self, shard: &mut Services) {
        let sequencer = shard.standing.coordinator().expect("an open node has one");
        // Its timestamp will be no lower than this.
        let least = Timestamp(
            shard.known_issued().0 + if planted!(chain_holds_no_watermark) { 1 << 20 } else { 1 },
        );
        let (offers, committing) = (self.chains.kept_offers(), self.committing());
        (committing.stage, committing.timestamp) = (Stage::Forwarded, least);
        committing.sequencer = sequencer;
        let writes = EncodedWrites::of(&committing.writes);
        if self.ranking.is_active() {
            return self.ranking.send(shard, self.id.number, Errand::Record(writes));
        }
        shard.send(
            sequencer,
            Message::Submission(
                self.chains.submission(self.id.number, Item::Record { writes, offers }),
            ),
        );
    }

    /// The shard that may be holding what the transaction has submitted.
    pub fn sequencer(&self, shard: &Services) -> Option<Incarnation> {
        match &self.work {
            Work::Committing(it) if it.stage == Stage::Forwarded => Some(it.sequencer),
            Work::Drawing(_) => shard.standing.coordinator(),
            _ => None,
        }
    }

    pub fn handle_logged(&mut self, shard: &mut Services, timestamp: Timestamp) {
        if self.is_forwarded() {
            let is_replayed = timestamp.epoch() < shard.standing.view.era;
            let has_failed =
                self.chains.has_been_refuted() || !is_replayed && self.chains.is_doomed();
            assert!(!has_failed, "{} followed a failed offer", self.id);
            shard.metrics.forwarded_commits += 1;
            shard.stamps.note_issued(timestamp);
            shard.patience.note_commit(shard.now - self.committing().since);
            let (id, committing) = (self.id, self.committing());
            (committing.stage, committing.timestamp) = (Stage::Logging, timestamp);
            if !planted!(forwarder_keeps_no_copy) {
                shard.log.keep_forwarded(timestamp, id, &committing.writes, committing.owners());
            }
            self.finish_logging(shard);
        }
    }

    pub fn handle_declined(&mut self, shard: &mut Services, draw: Option<Ticket>, is_doomed: bool) {
        match &mut self.work {
            Work::Drawing(call) if Some(call.ticket) == draw => {
                self.work = Work::Following(call.clone().into_request());
                self.chains.set_promised(false);
            }
            Work::Committing(committing)
                if committing.stage == Stage::Forwarded && draw.is_none() =>
            {
                committing.stage = Stage::Following;
                committing.probes.drain(..).for_each(|probe| shard.cache.clear(probe));
            }
            _ => return,
        }
        if is_doomed {
            self.chains.give_up();
        }
        match self.failure {
            Some(failure) => self.fail(shard, failure),
            None => self.continue_following(shard),
        }
    }
}
