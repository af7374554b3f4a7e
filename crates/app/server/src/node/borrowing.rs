//! Doing a sibling's part of a request on the thread that asks.
//!
//! A shard's lock is free while its thread sleeps or runs SQL. So a thread that has an operation for a sibling *borrows* that
//! shard, runs the operation, and takes the answer in, all before its statement would have been suspended. That takes a few
//! microseconds, where a message would take a round of each thread, and often a wake-up.
//!
//! The messages and their order are the same either way. A thread with many requests in flight does better to gather them.

use std::sync::Arc;

use parking_lot::MutexGuard;
use tidepool_base::{Moment, TransactionId};
use tidepool_node::{Kind, Posted};
use tidepool_txn::Request;

use super::hub::{Core, Hub};

const MOST_REQUESTS_IN_FLIGHT: usize = 12;
/// Enough for a commit's claims and its timestamp. The rest is left to the shards' own threads.
const MOST_VISITS: usize = 24;
/// About as long as another borrower takes.
const SPINS: usize = 128;

impl Hub {
    /// `hubs` are all those of the node.
    pub fn submit(&self, transaction: TransactionId, request: Request, hubs: &[Arc<Hub>]) {
        let mut posted = self.input(|core, now| {
            core.submit(now, transaction, request);
            let is_worth_it = hubs.len() > 1
                && core.requests() <= MOST_REQUESTS_IN_FLIGHT
                && core.shard.wants_flush();
            if is_worth_it { self.pass_on(core, now) } else { Posted::default() }
        });
        for visit in 0.. {
            // Its own shard comes last, and so takes in all the answers at once.
            let sibling = posted.0.iter().position(|&(index, _)| index != self.index);
            let Some(next) = sibling.or(posted.0.len().checked_sub(1)) else { break };
            let (index, kind) = posted.0.remove(next);
            let (hub, is_brief) = (&hubs[index], kind <= Kind::Brief || index == self.index);
            match (is_brief && visit < MOST_VISITS).then(|| hub.lock_soon()).flatten() {
                Some(core) => {
                    let more = hub.input_to(core, |core, now| {
                        core.borrowed_rounds += u64::from(index != self.index);
                        hub.pass_on(core, now)
                    });
                    more.0.into_iter().for_each(|(index, kind)| posted.note(index, kind));
                }
                None => hub.bell().request_round(),
            }
        }
        // What is for other nodes, or for a log, is written at the end of this thread's round.
        if hubs.len() > 1 && self.shared.outbox.has_output() {
            self.bell().request_round();
        }
    }

    /// Returns the siblings that now have mail.
    fn pass_on(&self, core: &mut Core, now: Moment) -> Posted {
        core.shard.flush(now);
        self.send_own_output(core);
        core.shard.take_posted()
    }

    fn lock_soon(&self) -> Option<MutexGuard<'_, Core>> {
        (0..SPINS).find_map(|_| {
            let core = self.core.try_lock();
            if core.is_none() {
                std::hint::spin_loop();
            }
            core
        })
    }
}
