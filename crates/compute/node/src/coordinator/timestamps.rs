//! Timestamps: a counter in the memory of the epoch's coordinator, asked once for each batch.
//!
//! It needs no disk, since each epoch's timestamps lie above all earlier ones. And an epoch's
//! first is asked for only after every member has entered it, so by then the last coordinator has
//! stopped, or has been evicted and has no client with a lease.
//!
//! A commit asks *early*, beside its claims, which saves it a round trip. It keeps that timestamp
//! if it lies above the floor of every grant (`compute/cache/src/floor.rs`), and otherwise asks again.

use std::collections::VecDeque;

use tidepool_base::{Incarnation, Timestamp};
use tidepool_cache::Ticket;

use crate::Node;
use crate::transactions::{Transaction, Work};
use crate::transport::message::Message;

/// A commit's early timestamp, for as long as it may still be used.
#[derive(Clone, Copy)]
pub struct Early {
    /// Which of its transaction's commits asked for it.
    ticket: Ticket,
    timestamp: Option<Timestamp>,
    /// The highest of the answers' floors so far.
    floor: Timestamp,
}

impl Transaction {
    /// Takes in the floor of an answer. With none, no early timestamp will do.
    pub fn raise_floor(&mut self, floor: Option<Timestamp>) {
        let raise =
            |(early, floor): (Early, Timestamp)| Early { floor: early.floor.max(floor), ..early };
        self.early = self.early.zip(floor).map(raise);
    }

    /// An early timestamp holds the watermark back like any other. So it is given up if it is at or
    /// below `stale`, since its commit may be waiting for a lock.
    pub fn review_early_timestamp(&mut self, stale: Timestamp) -> Option<Timestamp> {
        self.early.take_if(|early| early.timestamp.is_some_and(|it| it <= stale));
        self.early?.timestamp
    }
}

#[derive(Default)]
struct Batch {
    /// Each with the ticket of its [`Early`], or none.
    commits: Vec<(u64, Ticket)>,
    snapshots: Vec<(u64, Ticket)>,
}

/// The transactions that wait for timestamps, by number.
#[derive(Default)]
pub struct Stamps {
    /// The last that the coordinator has sent.
    pub newest: Timestamp,
    unsent: Batch,
    in_flight: VecDeque<Batch>,
}

impl Stamps {
    pub fn want_early(&mut self, transaction: &mut Transaction) {
        let ticket = transaction.take_tickets(1);
        transaction.early = Some(Early { ticket, timestamp: None, floor: Timestamp::ZERO });
        self.unsent.commits.push((transaction.id.number, ticket));
    }

    pub fn want_snapshot(&mut self, transaction: u64, ticket: Ticket) {
        self.unsent.snapshots.push((transaction, ticket));
    }

    pub fn has_unsent(&self) -> bool {
        !self.unsent.commits.is_empty() || !self.unsent.snapshots.is_empty()
    }

    /// For a new epoch, in which the old coordinator's answers no longer count.
    pub fn ask_again(&mut self) {
        for batch in self.in_flight.drain(..) {
            self.unsent.commits.extend(batch.commits);
            self.unsent.snapshots.extend(batch.snapshots);
        }
    }
}

impl Node {
    /// For a commit that holds all its locks.
    pub(crate) fn stamp(&mut self, transaction: &mut Transaction) {
        match transaction.early {
            Some(Early { timestamp: None, .. }) => {}
            Some(Early { timestamp: Some(timestamp), floor, .. }) if timestamp > floor => {
                transaction.early = None;
                self.metrics.early_commits += 1;
                self.handle_commit_stamp(transaction, timestamp);
            }
            _ => {
                transaction.early = None;
                self.stamps.unsent.commits.push((transaction.id.number, Ticket::NONE));
            }
        }
    }

    fn handle_stamp(&mut self, transaction: &mut Transaction, ticket: Ticket, stamp: Timestamp) {
        if ticket == Ticket::NONE {
            return self.handle_commit_stamp(transaction, stamp);
        }
        if let Some(early) = transaction.early.as_mut().filter(|early| early.ticket == ticket) {
            early.timestamp = Some(stamp);
            if matches!(transaction.work, Work::Committing(_)) {
                self.stamp(transaction);
            }
        }
    }

    pub(crate) fn request_stamps(&mut self) {
        if self.stamps.has_unsent()
            && self.barrier.is_open()
            && let Some(coordinator) = self.coordinator_of_view()
        {
            let batch = std::mem::take(&mut self.stamps.unsent);
            self.send(coordinator, Message::WantStamps { commits: batch.commits.len() as u32 });
            self.stamps.in_flight.push_back(batch);
        }
    }

    pub(crate) fn serve_stamps(&mut self, to: Incarnation, commits: u32) {
        let last = self.issue(commits);
        self.send(to, Message::Stamps { last });
    }

    /// A recent timestamp that is known to have been issued.
    pub(crate) fn known_issued(&self) -> Timestamp {
        self.last_issued.max(Timestamp::start_of(self.view.epoch))
    }

    /// The last of this many new timestamps.
    pub(crate) fn issue(&mut self, count: u32) -> Timestamp {
        let coordinator = self.coordinator.as_mut().expect("all members agree on the coordinator");
        coordinator.issued.0 += u64::from(count);
        assert_eq!(
            coordinator.issued.epoch(),
            self.view.epoch,
            "the epoch has run out of timestamps"
        );
        coordinator.issued
    }

    pub(crate) fn handle_stamps(&mut self, last: Timestamp) {
        let batch = self.stamps.in_flight.pop_front().expect("they were asked for");
        self.stamps.newest = self.stamps.newest.max(last);
        let first = last.0 + 1 - batch.commits.len() as u64;
        for ((number, ticket), stamp) in batch.commits.into_iter().zip(first..) {
            self.with(number, |node, it| node.handle_stamp(it, ticket, Timestamp(stamp)));
        }
        for (number, ticket) in batch.snapshots {
            self.with(number, |node, it| node.handle_snapshot(it, ticket, last));
        }
    }
}
