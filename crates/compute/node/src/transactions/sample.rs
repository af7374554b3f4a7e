//! Gathering the leaves of a [`Request::Sample`].

use tidepool_base::TreeId;
use tidepool_cache::{Outcome, Ticket};
use tidepool_protocol::{Reply, Request, SampledLeaf};

use crate::services::Services;
use crate::transactions::read::error_of;
use crate::transactions::{Transaction, Work, index_of, ticket_at};

pub struct Sampling {
    first: Ticket,
    count: usize,
    tree: TreeId,
    leaves: Vec<SampledLeaf>,
}

impl Sampling {
    pub fn into_request(self) -> Request {
        Request::Sample { tree: self.tree, leaves: self.count as u32 }
    }
}

impl Transaction {
    pub fn start_sample(&mut self, shard: &mut Services, tree: TreeId, count: usize) {
        let first = self.take_tickets(count);
        self.work = Work::Sampling(Sampling { first, count, tree, leaves: Vec::new() });
        for index in 0..count {
            let fraction = (index as f64 + 0.5) / count as f64;
            shard.cache.sample(self.id, ticket_at(first, index), tree, fraction);
        }
    }

    pub fn handle_sampled(&mut self, shard: &mut Services, ticket: Ticket, outcome: Outcome) {
        let Work::Sampling(sampling) = &mut self.work else { unreachable!() };
        match outcome {
            _ if index_of(sampling.first, ticket).is_none() => return,
            Outcome::Sampled(leaf) => sampling.leaves.push(*leaf),
            other => return self.interrupt(shard, error_of(&other)),
        }
        if sampling.leaves.len() == sampling.count {
            let leaves = std::mem::take(&mut sampling.leaves);
            self.work = Work::Idle;
            self.reply(shard, Ok(Reply::Sampled(leaves)));
        }
    }
}
