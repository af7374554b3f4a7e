//! An ambush for a hot row that is handed over. Its holder is slow to get a timestamp, since the coordinator
//! is far away or has just died, and the successor must not get in front.

use std::time::Duration;

use tidepool_base::Change;
use tidepool_txn::{LockMode, Premise, Reply, Request, WaitPolicy};

use super::Client;
use super::schema::ACCOUNTS;
use super::transaction::{Stop, Transaction};
use crate::network::{Place, Route};
use crate::tasks::TaskId;
use crate::time::millis;

/// Long enough for another's request to get to the row.
const HOLD: Duration = millis(60);
const DELAY: Duration = millis(30);

impl Client {
    fn add_elsewhere(&self, process: usize, hold: Duration) -> TaskId {
        let add = async move |transaction: &mut Transaction| {
            transaction.add_nothing().await?;
            transaction.snapshot().await?;
            transaction.client.world.sleep(hold).await;
            transaction.commit().await
        };
        self.accomplice(process, async move |client| _ = client.transact(add).await)
    }

    /// A commit that shares the row, and so is handed it too.
    fn share_elsewhere(&self, process: usize) -> TaskId {
        let share = async move |transaction: &mut Transaction| {
            transaction.patient = true;
            let row = transaction.client.workload.key(ACCOUNTS, &[0]);
            let increment = transaction.increment(0);
            transaction.write(
                row,
                Change::Edit(increment.edits.clone()),
                Premise::escrow(increment),
            );
            transaction.commit().await
        };
        self.accomplice(process, async move |client| _ = client.transact(share).await)
    }
}

impl Transaction<'_> {
    pub(super) async fn hand_over_slowly(&mut self, kills_coordinator: bool) -> Result<(), Stop> {
        let (world, other) = (self.client.world.clone(), self.client.any_other_node()?);
        let coordinator = world.with(|world| world.oldest_node());
        let coordinator =
            coordinator.filter(|&it| it != self.client.process).ok_or(Stop::GaveUp)?;
        // Only a holder that has had to wait knows that its row is in demand.
        self.client.add_elsewhere(other, HOLD);
        world.sleep(HOLD / 2).await;
        self.add_nothing().await?;
        let has_sharer = !kills_coordinator && self.client.random.percent(50);
        if has_sharer {
            // On the holder's node it is as slow as the holder, and the successor must not get in front of it either.
            let process = if self.client.random.percent(50) { self.client.process } else { other };
            self.client.share_elsewhere(process);
            world.sleep(DELAY).await;
        }
        let successor =
            self.client.add_elsewhere(other, if has_sharer { HOLD } else { Duration::ZERO });
        world.sleep(HOLD).await;

        if !kills_coordinator && self.client.random.percent(25) {
            // That sends its nominee back to the queue.
            let rows = vec![self.client.workload.key(ACCOUNTS, &[0])];
            self.ask(Request::Lock { rows, mode: LockMode::Update, wait: WaitPolicy::Wait })
                .await?;
        }
        let far = match kills_coordinator {
            true => world.with(|world| world.staying_nodes()),
            false => vec![coordinator],
        };
        let from = Place::Node(self.client.process);
        let set_delay = |delay| {
            for to in far.iter().copied().map(Place::Node).filter(|&to| to != from) {
                world.with(|world| world.network.set_extra_delay(Route { from, to }, delay));
            }
        };
        set_delay(DELAY);
        if kills_coordinator {
            world.with(|world| world.crash_node(coordinator));
        }
        let outcome = self.commit().await;
        set_delay(Duration::ZERO);
        if outcome.is_ok() {
            world.join(&[successor]).await;
        }
        outcome
    }

    async fn add_nothing(&mut self) -> Result<(), Stop> {
        self.patient = true;
        let (row, increment) = (self.client.workload.key(ACCOUNTS, &[0]), self.increment(0));
        let change = Change::Edit(increment.edits.clone());
        let reserve = Request::Reserve { row: row.clone(), increment, is_exclusive: true };
        if self.ask(reserve).await? != Reply::Reserved {
            return Err(Stop::GaveUp);
        }
        self.write(row, change, Premise::Held);
        Ok(())
    }
}
