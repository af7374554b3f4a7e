//! Moving a snapshot back to where what was read at a guess still holds: see [`Request::Rewind`].

use tidepool_base::{KeyRange, Timestamp, TransactionId, TreeId, planted};
use tidepool_cache::{Action, Outcome, Ticket};
use tidepool_protocol::{ReadSet, Reply, Request};

use crate::services::Services;
use crate::transactions::read::error_of;
use crate::transactions::snapshots::Snapshots;
use crate::transactions::tickets::Tickets;
use crate::transactions::{Ending, index_of, ticket_at};

const MAX_PAGES_AT_ONCE: usize = 64;

pub struct Rewinding {
    snapshot: Timestamp,
    reads: ReadSet,
    /// That of the first range. All parts of a range have its ticket.
    first: Ticket,
    outstanding: usize,
    rewound: Timestamp,
}

/// Asks the owners what has changed in a range above `after` and at or below `through`. Returns how many will answer.
pub fn validate(
    shard: &mut Services,
    (id, ticket): (TransactionId, Ticket),
    (tree, range): (TreeId, KeyRange),
    (after, through): (Timestamp, Timestamp),
) -> usize {
    let mut parts = shard.cache.leaves(tree, &range, false, MAX_PAGES_AT_ONCE);
    match parts.last_mut() {
        Some(last) => last.end = range.end,
        None => parts.push(range),
    }
    let count = parts.len();
    for range in parts {
        shard.cache.submit(id, ticket, tree, None, Action::Validate { range, after, through });
    }
    count
}

impl Rewinding {
    /// For one range or more.
    pub fn start(
        shard: &mut Services,
        tickets: &mut Tickets,
        snapshot: Timestamp,
        reads: ReadSet,
    ) -> Rewinding {
        let first = tickets.take(reads.ranges.len());
        let mut rewinding = Rewinding { snapshot, reads, first, outstanding: 0, rewound: snapshot };
        for index in 0..rewinding.reads.ranges.len() {
            rewinding.ask(shard, tickets.owner, index, rewinding.reads.ranges[index].1.clone());
        }
        rewinding
    }

    pub fn handle(
        &mut self,
        shard: &mut Services,
        id: TransactionId,
        snapshots: &mut Snapshots,
        ticket: Ticket,
        outcome: Outcome,
    ) -> Ending {
        let index = index_of(self.first, ticket)?;
        // No deletion that came after the read is forgotten while the guess is held.
        let (change, rest) = match outcome {
            Outcome::Unchanged { rest } => (None, rest),
            Outcome::Changed { first, rest } => (first, rest),
            other => return Some(Err(error_of(&other))),
        };
        let is_heeded = self.rewound == self.snapshot || !planted!(rewind_stops_at_any_change);
        if let Some(change) = change.filter(|_| is_heeded) {
            self.rewound = self.rewound.min(change.previous());
        }
        self.outstanding -= 1;
        rest.into_iter().for_each(|rest| self.ask(shard, id, index, rest));
        (self.outstanding == 0).then(|| {
            snapshots.rewind(self.snapshot, self.rewound);
            Ok(Reply::Snapshot(self.rewound))
        })
    }

    pub fn into_request(self) -> Request {
        Request::Rewind { snapshot: self.snapshot, reads: self.reads }
    }

    fn ask(&mut self, shard: &mut Services, id: TransactionId, index: usize, range: KeyRange) {
        let (ticket, tree) = (ticket_at(self.first, index), self.reads.ranges[index].0);
        self.outstanding +=
            validate(shard, (id, ticket), (tree, range), (self.reads.snapshot, self.snapshot));
    }
}
