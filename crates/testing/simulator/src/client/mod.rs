//! Clients: tasks that live in a node's process, as SQL connections do, and speak the engine's
//! requests. They judge nothing. They only leave a history for the checkers.

mod ambush;
mod audit;
mod chains;
mod handover;
mod jobs;
mod overtake;
mod replays;
pub mod schema;
mod transaction;
mod undercut;
mod waivers;

use std::time::Duration;

pub use ambush::{Ambush, await_eviction, until};
pub use audit::audit;
pub use jobs::Job;
use tidepool_base::Change;
use tidepool_txn::{Premise, RowKey};
use transaction::{Stop, Transaction};

use crate::random::Random;
use crate::shape::Workload;
use crate::tasks::Handle;
use crate::time::millis;

pub struct Client {
    world: Handle,
    process: usize,
    random: Random,
    workload: Workload,
}

impl Client {
    pub fn new(world: Handle, process: usize) -> Client {
        let (random, workload) =
            world.with(|world| (world.random.fork(), world.shape.workload.clone()));
        Client { world, process, random, workload }
    }

    pub async fn run(mut self) {
        while !self.world.with(|world| world.clients.stopping) {
            if self.world.with(|world| world.clients.bank_is_open) {
                let job = self.next_job();
                self.transact(async |transaction| transaction.run(job).await).await;
                self.world.think(&mut self.random).await;
            } else {
                self.open_bank().await;
            }
        }
    }

    fn next_job(&mut self) -> Job {
        let clearing = self.workload.clearing_percent;
        self.world.with(|world| match world.clients.ordered_job.take() {
            Some(job) => job,
            None if world.clients.must_commit && self.random.percent(50) => Job::Append,
            None if clearing > 0 && self.random.percent(clearing) => Job::Clear,
            None if self.workload.has_chains && self.random.percent(70) => {
                Job::Transfer(jobs::Method::Follow)
            }
            None => self.workload.jobs.pick(&mut self.random),
        })
    }

    /// Returns whether `body` ran to its end.
    async fn transact(
        &mut self,
        body: impl AsyncFnOnce(&mut Transaction) -> Result<(), Stop>,
    ) -> bool {
        let Some(mut transaction) = Transaction::begin(self) else {
            self.world.sleep(self.random.millis(1..=50)).await;
            return false;
        };
        let finished = body(&mut transaction).await.is_ok();
        transaction.end();
        finished
    }

    /// One commit creates all accounts. Whoever comes second is refused.
    async fn open_bank(&mut self) {
        if !self.world.with(|world| world.take_opening_turn()) {
            return self.world.sleep(millis(20)).await;
        }
        let opened = self.transact(async |transaction| {
            let Client { workload, random, .. } = &mut *transaction.client;
            let accounts: Vec<(RowKey, Change)> = (0..workload.accounts)
                .map(|number| {
                    let row = workload.account(random, workload.opening_balance, schema::KINDS[0]);
                    (workload.key(schema::ACCOUNTS, &[number]), Change::Put(row))
                })
                .collect();
            let charter =
                (workload.key(schema::CHARTER, &[0]), Change::Put(workload.row(random, &[])));
            for (row, change) in [charter].into_iter().chain(accounts) {
                transaction.write(row, change, Premise::Absent);
            }
            transaction.commit().await
        });
        if opened.await {
            self.world.with(|world| world.clients.bank_is_open = true);
        }
    }

    /// A pause inside a transaction: usually none or short, and now and then as long as a fault.
    fn hesitation(&mut self) -> Duration {
        match self.random.below(1000) as u32 {
            draw if draw < self.workload.long_pause_per_mille => self.random.millis(20..=1500),
            draw if draw < 300 => self.random.micros(1..=3000),
            _ => Duration::ZERO,
        }
    }
}
