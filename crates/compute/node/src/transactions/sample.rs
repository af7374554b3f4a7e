//! Gathering the leaves of a [`Request::Sample`].

use tidepool_base::TreeId;
use tidepool_cache::{Outcome, Ticket};
use tidepool_protocol::{Reply, Request, SampledLeaf};

use crate::services::Services;
use crate::transactions::read::error_of;
use crate::transactions::tickets::Tickets;
use crate::transactions::{Ending, index_of, ticket_at};

pub struct Sampling {
    first: Ticket,
    count: usize,
    tree: TreeId,
    leaves: Vec<SampledLeaf>,
}

impl Sampling {
    pub fn start(
        shard: &mut Services,
        tickets: &mut Tickets,
        tree: TreeId,
        count: usize,
    ) -> Sampling {
        let first = tickets.take(count);
        for index in 0..count {
            let fraction = (index as f64 + 0.5) / count as f64;
            shard.cache.sample(tickets.owner, ticket_at(first, index), tree, fraction);
        }
        Sampling { first, count, tree, leaves: Vec::new() }
    }

    pub fn handle(&mut self, ticket: Ticket, outcome: Outcome) -> Ending {
        index_of(self.first, ticket)?;
        let Outcome::Sampled(leaf) = outcome else { return Some(Err(error_of(&outcome))) };
        self.leaves.push(*leaf);
        (self.leaves.len() == self.count)
            .then(|| Ok(Reply::Sampled(std::mem::take(&mut self.leaves))))
    }

    pub fn into_request(self) -> Request {
        Request::Sample { tree: self.tree, leaves: self.count as u32 }
    }
}
