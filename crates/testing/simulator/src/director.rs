//! The course of a run: faults under load, then healing, and what is demanded afterwards.

use std::time::Duration;

use crate::check::{Verdict, require};
use crate::client::{Ambush, Client, Job, audit};
use crate::faults::Saboteur;
use crate::full::{Trial, change_stores};
use crate::random::Random;
use crate::shape::{Load, Shape, Stack, Weather};
use crate::sql;
use crate::tasks::Handle;
use crate::time::{NEVER, millis, seconds};
use crate::world::{World, note};

/// So long after the last fault, a steady load must be back at so much of its rate, and no payment may wait so long.
const RECOVERY: Duration = seconds(3);
const RECOVERED_PERCENT: u64 = 80;
const LONGEST_PAYMENT: Duration = seconds(2);

pub struct Director {
    pub world: Handle,
    shape: Shape,
    pub random: Random,
}

impl Director {
    pub fn new(world: Handle) -> Director {
        let (shape, random) = world.with(|world| (world.shape.clone(), world.random.fork()));
        Director { world, shape, random }
    }

    pub async fn run(mut self) -> Verdict {
        self.start().await?;
        let grows =
            self.shape.stack == Stack::Full && self.shape.stores > tidepool_store_client::COPIES;
        let growth = grows
            .then(|| self.world.spawn(None, change_stores(self.world.clone(), self.random.fork())));
        match self.shape.load {
            Load::Rushes | Load::Outages => self.make_trouble().await,
            Load::Steady => self.demand_the_same_rate_after_trouble().await?,
            Load::Payday => sql::demand_a_lasting_rate(&self.world, &mut self.random).await?,
        }
        for ambush in self.shape.ambushes.clone() {
            self.boot_nodes().await;
            self.demand_progress().await?;
            self.lay(ambush).await?;
        }

        self.announce("healed");
        self.boot_nodes().await;
        self.demand_progress().await?;
        if let Some(task) = growth {
            let obstacle =
                |world: &mut World| (!world.tasks.has_ended(task)).then(|| "not done".to_owned());
            self.demand("adding and removing stores", obstacle).await?;
        }
        for trial in self.shape.trials.clone() {
            self.hold(trial).await?;
            self.boot_nodes().await;
            self.demand_progress().await?;
        }
        self.world.with(|world| {
            world.clients.stopping = true;
            world.start_rush();
        });
        self.demand("no request hangs", World::why_clients_remain).await?;

        // Half of the time the power goes while pages are dirty, so that the logs are needed.
        if self.random.percent(50) {
            // The request of a client that has hung up at once may still wait for admission, and then commit.
            let obstacle = |world: &mut World| world.sql.why_sessions_remain();
            self.demand("sessions end with their clients", obstacle).await?;
            self.audit().await?;
            self.demand("nothing is left behind", World::why_not_at_rest).await?;
        }
        self.announce("the last power cut");
        if self.shape.trials.contains(&Trial::FullDisks) {
            self.world.with(World::fill_disks);
        }
        self.saboteur().power_loss().await;
        self.boot_nodes().await;
        self.audit().await?;
        self.world.with(World::add_space);
        self.demand("nothing is left behind", World::why_not_at_rest).await
    }

    async fn start(&mut self) -> Verdict {
        if self.shape.weather != Weather::Stormy {
            self.world.with(|world| world.history.fair_until = NEVER);
        }
        self.world.with(World::boot_stores);
        self.boot_nodes().await;
        if self.shape.weather != Weather::Stormy || self.random.percent(90) {
            self.demand_progress().await?;
        }
        Ok(())
    }

    async fn make_trouble(&mut self) {
        let mut saboteurs = Vec::new();
        for _ in 0..self.shape.rounds {
            self.world.with(World::start_rush);
            if self.shape.weather == Weather::Stormy && self.random.below(200) == 0 {
                self.world.with(|world| world.clients.ordered_job = Some(Job::Flood));
            }
            self.world.sleep(self.random.millis(2..=60)).await;
            if self.shape.weather != Weather::Calm {
                let fault = self.shape.faults.pick(&mut self.random);
                saboteurs.push(self.saboteur().start_another(fault));
            }
            // Gentle faults stay gentle only if they don't pile up.
            let gap = match self.shape.weather {
                Weather::Stormy if self.random.percent(40) => self.random.millis(1..=1500),
                Weather::Stormy => self.random.millis(1200..=3000),
                Weather::Calm | Weather::Gentle => self.random.millis(150..=1500),
            };
            self.world.sleep(gap).await;
        }
        self.world.join(&saboteurs).await;
    }

    async fn demand_the_same_rate_after_trouble(&mut self) -> Verdict {
        self.demand_progress().await?;
        let load = sql::SteadyLoad::start(self.world.clone(), &mut self.random).await;
        self.world.sleep(millis(500)).await;
        let before = load.measure().await;
        self.make_trouble().await;
        self.boot_nodes().await;
        self.demand_progress().await?;
        // Few faults leave a queue behind by themselves.
        if self.random.percent(50) {
            load.hold_the_row(&mut self.random).await;
        }
        self.announce("recovery of the rate");
        self.world.sleep(RECOVERY).await;
        let after = load.measure().await;
        load.stop();
        require!(
            before.commits > 0
                && 100 * after.commits >= RECOVERED_PERCENT * before.commits
                && after.longest_wait < LONGEST_PAYMENT,
            "rate",
            self.world.now(),
            "{before:?} before the faults, and {after:?} from {RECOVERY:?} after them"
        );
        Ok(())
    }

    async fn lay(&mut self, ambush: Ambush) -> Verdict {
        let process = self.random.pick(&self.world.with(|world| world.staying_nodes()));
        self.world
            .with(|world| note!(world, "FAULT {ambush:?}, laid by a client of node{process}"));
        let world = self.world.clone();
        let task = match ambush {
            Ambush::StrandChain => {
                self.world.spawn(None, sql::strand_a_chain(world, self.random.fork()))
            }
            Ambush::WakeFrozen => self.world.spawn(None, sql::wake_frozen(world, process)),
            Ambush::OutstayInSql => self.world.spawn(None, sql::outstay(world, process)),
            Ambush::RefillEmptiedRange => self.world.spawn(None, async move {
                _ = Client::new(world, process).refill_emptied_range().await
            }),
            Ambush::LosePage => self
                .world
                .spawn(None, async move { _ = Client::new(world, process).lose_page().await }),
            Ambush::LosePageInSql => self.world.spawn(None, async move {
                _ = Client::new(world, process).lose_page_in_sql().await
            }),
            _ => self.world.spawn(Some(process), Client::new(world, process).lay(ambush)),
        };
        let obstacle =
            |world: &mut World| (!world.tasks.has_ended(task)).then(|| format!("{ambush:?} hangs"));
        self.demand("ambush", obstacle).await
    }

    fn saboteur(&mut self) -> Saboteur {
        Saboteur { world: self.world.clone(), random: self.random.fork() }
    }

    async fn boot_nodes(&mut self) {
        while self.world.with(|world| world.staying_nodes().len()) < self.shape.nodes {
            let down = self.world.with(|world| world.down_nodes());
            let Some(&process) = down.first() else { return };
            self.world.boot_node(process);
            self.world.sleep(self.random.micros(0..=20_000)).await;
        }
    }

    async fn audit(&mut self) -> Verdict {
        self.announce("audit");
        let process = self.random.pick(&self.world.with(|world| world.staying_nodes()));
        let world = self.world.clone();
        match self.shape.sql {
            Some(_) => self.world.spawn(None, sql::audit(sql::Client::new(world, process))),
            None => self.world.spawn(Some(process), audit(Client::new(world, process))),
        };
        self.demand("audit", World::why_clients_remain).await
    }

    pub async fn demand_progress(&mut self) -> Verdict {
        let since = self.world.now();
        self.world.with(|world| world.clients.must_commit = true);
        self.demand("progress", |world| world.why_no_progress(since)).await?;
        self.world.with(|world| world.clients.must_commit = false);
        Ok(())
    }

    /// Waits until `obstacle` finds none.
    pub async fn demand(
        &self,
        what: &str,
        obstacle: impl Fn(&mut World) -> Option<String>,
    ) -> Verdict {
        let deadline = self.world.now() + self.shape.patience;
        while let Some(obstacle) = self.world.with(&obstacle) {
            require!(
                self.world.now() < deadline,
                "liveness",
                self.world.now(),
                "{what}: {obstacle}{}",
                self.world.with(|world| world.describe_nodes())
            );
            self.world.sleep(millis(50)).await;
        }
        Ok(())
    }

    fn announce(&self, phase: &str) {
        self.world.with(|world| note!(world, "PHASE {phase}"));
    }
}
