//! Timestamps: a counter in the memory of the epoch's coordinator, asked once for each batch.
//!
//! It needs no disk, since each epoch's timestamps lie above all earlier ones. And an epoch's
//! first is asked for only after every member has entered it, so by then the last coordinator has
//! stopped, or has been evicted and has no client with a lease.

use std::collections::VecDeque;

use tidepool_base::{Incarnation, Timestamp};
use tidepool_fusion::Ticket;

use crate::Node;
use crate::message::Message;

#[derive(Default)]
struct Batch {
    commits: Vec<u64>,
    snapshots: Vec<(u64, Ticket)>,
}

/// The transactions that wait for timestamps, by number.
#[derive(Default)]
pub struct Stamps {
    unsent: Batch,
    in_flight: VecDeque<Batch>,
}

impl Stamps {
    pub fn want_commit(&mut self, transaction: u64) {
        self.unsent.commits.push(transaction);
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
        let coordinator = self.coordinator.as_mut().expect("all members agree on the coordinator");
        coordinator.issued.0 += u64::from(commits);
        let last = coordinator.issued;
        assert_eq!(last.epoch(), self.view.epoch, "the epoch has run out of timestamps");
        self.send(to, Message::Stamps { last });
    }

    pub(crate) fn handle_stamps(&mut self, last: Timestamp) {
        let batch = self.stamps.in_flight.pop_front().expect("they were asked for");
        let first = last.0 + 1 - batch.commits.len() as u64;
        for (number, stamp) in batch.commits.into_iter().zip(first..) {
            self.with(number, |node, it| node.handle_commit_stamp(it, Timestamp(stamp)));
        }
        for (number, ticket) in batch.snapshots {
            self.with(number, |node, it| node.handle_snapshot(it, ticket, last));
        }
    }
}
