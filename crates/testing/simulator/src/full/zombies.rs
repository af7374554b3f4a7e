//! Evicts a node that is in good health, and that is not told.
//!
//! When to evict is a matter of policy, which waits for longer than a lease. Safety must not rest on that. So here
//! the eviction is put straight into the leader's log, and only the voters' rules keep it from being committed too soon.

use std::time::Duration;

use tidepool_membership::{Changes, Command};

use crate::faults::{MOST_DRIFT, Saboteur};
use crate::network::{Place, Route};
use crate::program::process_of;
use crate::time::{Clock, millis};

impl Saboteur {
    pub async fn make_zombies(&mut self) {
        for _ in 0..self.random.between(1..=6) {
            let serving = self.world.with(|world| world.serving_nodes());
            match self.random.pick_any(&serving) {
                Some(victim) => self.make_zombie(victim).await,
                None => self.world.sleep(millis(500)).await,
            }
        }
    }

    async fn make_zombie(&mut self, victim: usize) {
        let Some(leader) = self.world.with(|world| world.working_leader()) else { return };
        let voters = self.world.with(|world| world.voters_of(leader));
        let followers = Vec::from_iter(voters.iter().copied().filter(|it| *it != leader));
        let laggard = Place::Store(self.random.pick(&followers));
        let apart = Route { from: Place::Store(leader), to: laggard };
        let cuts = if self.random.percent(40) { vec![apart, apart.reversed()] } else { vec![] };
        let grants =
            voters.iter().map(|&it| Route { from: Place::Store(it), to: Place::Node(victim) });
        let delay =
            if self.random.percent(30) { self.random.millis(30..=200) } else { Duration::ZERO };
        self.world.with(|world| {
            world.nodes[victim].clock.set_rate(world.timeline.now(), Clock::EXACT - MOST_DRIFT);
            for store in world.stores.iter_mut().filter_map(|it| it.running.as_mut()) {
                store.clock.set_rate(world.timeline.now(), Clock::EXACT + MOST_DRIFT);
            }
            cuts.iter().for_each(|&route| world.network.cut(route));
            grants.clone().for_each(|route| world.network.set_extra_delay(route, delay));
        });
        self.world.sleep(delay + self.random.up_to(millis(100))).await;

        let restarts_voters = self.random.percent(25);
        self.world.with(|world| {
            let members = world.membership.view.members.iter();
            let evict = members.filter(|it| process_of(it) == victim).map(|it| it.incarnation);
            world.impose(Command::Change(Changes { evict: evict.collect(), ..Changes::default() }));
            world.count("zombies", 1);
            world.start_rush();
            for &store in &voters {
                let process = &world.stores[store];
                if restarts_voters && process.running.is_some() && process.pauses == 0 {
                    world.crash_store(store, false);
                    world.boot_store(store);
                }
            }
        });
        self.world.sleep(self.random.millis(100..=900)).await;
        self.world.with(|world| {
            cuts.iter().for_each(|&route| world.mend(route, false));
            grants.for_each(|route| world.network.set_extra_delay(route, Duration::ZERO));
        });
    }
}
