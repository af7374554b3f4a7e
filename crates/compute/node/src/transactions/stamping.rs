//! A commit's wait for its timestamp.
//!
//! A commit asks *early*, beside its claims, which saves it a round trip. It keeps that timestamp
//! if it lies above the floor of every grant (`compute/cache/src/floor.rs`), and otherwise asks again.

use tidepool_base::{Epoch, Shortcut, Timestamp, planted};
use tidepool_cache::Ticket;

use crate::services::Services;
use crate::transactions::{Transaction, Work};

/// A commit's early timestamp, for as long as it may still be used.
#[derive(Clone, Copy)]
pub struct Early {
    /// Which of its transaction's commits asked for it.
    ticket: Ticket,
    /// No answer comes in a later one.
    era: Epoch,
    timestamp: Option<Timestamp>,
    /// The highest of the answers' floors so far.
    floor: Timestamp,
}

impl Transaction {
    pub fn want_early(&mut self, shard: &mut Services) {
        if !Shortcut::EarlyTimestamps.is_on() || !shard.stamps.early_luck.is_worth_asking() {
            return;
        }
        let ticket = self.take_tickets(1);
        let era = shard.standing.view.era;
        self.early = Some(Early { ticket, era, timestamp: None, floor: Timestamp::ZERO });
        shard.stamps.want_commit(self.id.number, ticket);
    }

    /// Takes in the floor of an answer. With none, no early timestamp will do.
    pub fn raise_floor(&mut self, floor: Option<Timestamp>) {
        let raise =
            |(early, floor): (Early, Timestamp)| Early { floor: early.floor.max(floor), ..early };
        let floor = if planted!(early_ignores_floor) { Some(Timestamp::ZERO) } else { floor };
        self.early = self.early.zip(floor).map(raise);
    }

    /// An early timestamp holds the watermark back like any other. So it is given up if it is at or
    /// below `stale`, since its commit may be waiting for a lock.
    pub fn review_early_timestamp(&mut self, stale: Timestamp) -> Option<Timestamp> {
        self.early.take_if(|early| early.timestamp.is_some_and(|it| it <= stale));
        self.early?.timestamp
    }

    /// For a commit that holds all its locks.
    pub fn stamp(&mut self, shard: &mut Services) {
        let era = shard.standing.view.era;
        assert!(self.early.is_none_or(|it| it.era == era), "an early timestamp outlived its era");
        match self.early {
            Some(Early { timestamp: None, .. }) => {}
            Some(Early { timestamp: Some(timestamp), floor, .. }) if timestamp > floor => {
                self.early = None;
                shard.metrics.early_commits += 1;
                shard.stamps.early_luck.note_kept();
                self.handle_commit_stamp(shard, timestamp);
            }
            _ => {
                self.early = None;
                shard.stamps.want_commit(self.id.number, Ticket::NONE);
            }
        }
    }

    pub fn handle_stamp(&mut self, shard: &mut Services, ticket: Ticket, stamp: Timestamp) {
        if ticket == Ticket::NONE {
            return self.handle_commit_stamp(shard, stamp);
        }
        if let Some(early) = self.early.as_mut().filter(|early| early.ticket == ticket) {
            early.timestamp = Some(stamp);
            if matches!(self.work, Work::Committing(_)) {
                self.stamp(shard);
            }
        }
    }
}
