//! Gathering the leaves of a [`Request::Sample`](tidepool_txn::Request::Sample).

use tidepool_base::TreeId;
use tidepool_cache::{Outcome, Ticket};
use tidepool_txn::{Reply, SampledLeaf};

use crate::Node;
use crate::transactions::read::error_of;
use crate::transactions::{Transaction, Work, index_of, ticket_at};

pub struct Sampling {
    first: Ticket,
    count: usize,
    leaves: Vec<SampledLeaf>,
}

impl Node {
    pub(crate) fn start_sample(
        &mut self,
        transaction: &mut Transaction,
        tree: TreeId,
        count: usize,
    ) {
        let first = transaction.take_tickets(count);
        transaction.work = Work::Sampling(Sampling { first, count, leaves: Vec::new() });
        for index in 0..count {
            let fraction = (index as f64 + 0.5) / count as f64;
            self.cache.sample(transaction.id, ticket_at(first, index), tree, fraction);
        }
    }

    pub(crate) fn handle_sampled(
        &mut self,
        transaction: &mut Transaction,
        ticket: Ticket,
        outcome: Outcome,
    ) {
        let Work::Sampling(sampling) = &mut transaction.work else { unreachable!() };
        match outcome {
            _ if index_of(sampling.first, ticket).is_none() => return,
            Outcome::Sampled(leaf) => sampling.leaves.push(*leaf),
            other => return self.interrupt(transaction, error_of(&other)),
        }
        if sampling.leaves.len() == sampling.count {
            let leaves = std::mem::take(&mut sampling.leaves);
            transaction.work = Work::Idle;
            self.reply(transaction, Ok(Reply::Sampled(leaves)));
        }
    }
}
