//! A commit's wait for its timestamp.
//!
//! A commit asks *early*, beside its claims, which saves it a round trip. It keeps that timestamp
//! if it lies above the floor of every grant (`compute/cache/src/floor.rs`), and otherwise asks again.

use tidepool_base::{Epoch, Shortcut, Timestamp, planted};
use tidepool_cache::Ticket;

use crate::services::Services;
use crate::transactions::ranking::Ranking;
use crate::transactions::tickets::Tickets;
use crate::transactions::{Transaction, Work};

/// A commit's early timestamp, for as long as it may still be used.
#[derive(Default)]
pub struct EarlyStamp(Option<Early>);

#[derive(Clone, Copy)]
struct Early {
    /// Which of its transaction's commits asked for it.
    ticket: Ticket,
    /// No answer comes in a later one.
    era: Epoch,
    timestamp: Option<Timestamp>,
    /// The highest of the answers' floors so far.
    floor: Timestamp,
}

impl EarlyStamp {
    pub fn ask(&mut self, shard: &mut Services, tickets: &mut Tickets, ranking: &mut Ranking) {
        // Its successors go at its first timestamp. If it then needs another, it may have to run again.
        // This comes first, since every commit must earn credit, or a debt would outlast its cause by far.
        if ranking.is_active() && !shard.stamps.ranked_credit.allows_another() {
            return;
        }
        if !Shortcut::EarlyTimestamps.is_on() || !shard.stamps.early_luck.is_worth_asking() {
            return;
        }
        let ticket = tickets.take(1);
        let era = shard.standing.view.era;
        self.0 = Some(Early { ticket, era, timestamp: None, floor: Timestamp::ZERO });
        ranking.want_stamp(shard, tickets.owner.number, ticket);
    }

    /// Takes in the floor of an answer. With none, no early timestamp will do.
    pub fn raise_floor(&mut self, floor: Option<Timestamp>) {
        let raise =
            |(early, floor): (Early, Timestamp)| Early { floor: early.floor.max(floor), ..early };
        let floor = if planted!(early_ignores_floor) { Some(Timestamp::ZERO) } else { floor };
        self.0 = self.0.zip(floor).map(raise);
    }

    /// An early timestamp holds the watermark back like any other. So it is given up if it is at or
    /// below `stale`, since its commit may be waiting for a lock.
    pub fn review(&mut self, stale: Timestamp) -> Option<Timestamp> {
        self.0.take_if(|early| early.timestamp.is_some_and(|it| it <= stale));
        self.0?.timestamp
    }

    pub fn is_asked_for(&self) -> bool {
        self.0.is_some()
    }

    pub fn give_up(&mut self) {
        self.0 = None;
    }

    /// Says whether it was waiting for this one.
    fn note_answer(&mut self, ticket: Ticket, stamp: Timestamp) -> bool {
        let early = self.0.as_mut().filter(|early| early.ticket == ticket);
        early.map(|early| early.timestamp = Some(stamp)).is_some()
    }

    /// For a commit that holds all its locks. With `None`, a timestamp is on its way.
    fn use_or_replace(
        &mut self,
        shard: &mut Services,
        number: u64,
        ranking: &mut Ranking,
    ) -> Option<Timestamp> {
        let era = shard.standing.view.era;
        assert!(self.0.is_none_or(|it| it.era == era), "an early timestamp outlived its era");
        match self.0 {
            Some(Early { timestamp: None, .. }) => None,
            Some(Early { timestamp: Some(timestamp), floor, .. }) if timestamp > floor => {
                self.give_up();
                shard.metrics.early_commits += 1;
                shard.stamps.early_luck.note_kept();
                Some(timestamp)
            }
            _ => {
                self.give_up();
                ranking.want_stamp(shard, number, Ticket::NONE);
                None
            }
        }
    }
}

impl Transaction {
    /// For a commit that holds all its locks.
    pub fn stamp(&mut self, shard: &mut Services) {
        if self.ranking.is_lost() {
            return self.lose_rank(shard);
        }
        let number = self.id.number;
        if let Some(timestamp) = self.early_stamp.use_or_replace(shard, number, &mut self.ranking) {
            self.handle_commit_stamp(shard, timestamp);
        }
    }

    pub fn handle_stamp(&mut self, shard: &mut Services, ticket: Ticket, stamp: Timestamp) {
        if ticket == Ticket::NONE {
            self.handle_commit_stamp(shard, stamp);
        } else if self.early_stamp.note_answer(ticket, stamp)
            && matches!(self.work, Work::Committing(_))
        {
            self.stamp(shard);
        }
    }
}
