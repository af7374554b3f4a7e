//! What goes wrong. Each fault is a task that does its harm and, in time, undoes it.

use std::time::Duration;

use tidepool_base::storage::{PageWrite, StorageCommand};
use tidepool_btree::Page;

use crate::full::StoreFault;
use crate::network::{Place, Route};
use crate::nodes::Fuse;
use crate::random::Random;
use crate::shape::Stack;
use crate::tasks::{Handle, TaskId};
use crate::time::{Clock, millis, seconds};
use crate::world::{World, note};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    Join,
    Leave,
    BreakConnections,
    SlowLinks,
    /// For long enough to be demoted.
    SlowNode,
    /// Too short to cost the lease.
    Hiccup,
    Drift,
    Crash(Victims),
    /// Strikes again within moments of the eviction, so in the middle of the recovery.
    CrashTwice,
    /// At the instant at which a node sends something to the stores.
    CrashAtStorageCommand,
    /// Era after era, all nodes die with page writes in flight.
    CrashCascade,
    CrashWhileLeaving,
    Pause,
    Cut(Reach),
    StallStorage,
    PowerLoss,
    ClockJump,
    /// Stops the clocks of a machine's nodes, which leases assume can't happen. See `broken_clocks`.
    FreezeClock,
    /// Only on the full stack.
    Store(StoreFault),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Victims {
    One,
    TimestampServer,
    Several,
    All,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reach {
    Everyone,
    Peers,
    OnePeer,
    Stores,
    SomeStores,
    /// The nodes fall into two groups, both of which reach the stores.
    Halves,
}

impl Fault {
    /// These may cost time, but no client of a node that stays may see an error.
    pub const GENTLE: [Fault; 10] = [
        Fault::Join,
        Fault::Join,
        Fault::Leave,
        Fault::Leave,
        Fault::BreakConnections,
        Fault::SlowLinks,
        Fault::SlowNode,
        Fault::SlowNode,
        Fault::Hiccup,
        Fault::Drift,
    ];

    pub const HARSH: [Fault; 22] = [
        Fault::Crash(Victims::One),
        Fault::Crash(Victims::One),
        Fault::Crash(Victims::TimestampServer),
        Fault::Crash(Victims::Several),
        Fault::Crash(Victims::All),
        Fault::CrashTwice,
        Fault::CrashTwice,
        Fault::CrashAtStorageCommand,
        Fault::CrashCascade,
        Fault::CrashCascade,
        Fault::CrashWhileLeaving,
        Fault::Pause,
        Fault::Pause,
        Fault::Cut(Reach::Everyone),
        Fault::Cut(Reach::Peers),
        Fault::Cut(Reach::OnePeer),
        Fault::Cut(Reach::Stores),
        Fault::Cut(Reach::SomeStores),
        Fault::Cut(Reach::Halves),
        Fault::StallStorage,
        Fault::PowerLoss,
        Fault::ClockJump,
    ];
}

/// How far clocks may run from true, in thousandths.
pub const MOST_DRIFT: u64 = 30;

pub struct Saboteur {
    pub world: Handle,
    pub random: Random,
}

impl World {
    /// The processes on the machine of this one.
    pub fn machine_with(&self, process: usize) -> Vec<usize> {
        let machine = self.shape.machine_of(process);
        (0..self.nodes.len()).filter(|&it| self.shape.machine_of(it) == machine).collect()
    }

    pub fn set_rates(&mut self, machine: &[usize], rate: u64) {
        machine.iter().for_each(|&it| self.nodes[it].clock.set_rate(self.timeline.now(), rate));
    }

    /// Its processes still reach each other.
    pub fn cut_machine(&mut self, machine: &[usize]) -> Vec<Route> {
        let is_inside = |place: &Place| matches!(place, Place::Node(it) if machine.contains(it));
        let (inside, outside): (Vec<_>, Vec<_>) = self.places().into_iter().partition(is_inside);
        let outward =
            inside.iter().flat_map(|&from| outside.iter().map(move |&to| Route { from, to }));
        let routes = Vec::from_iter(outward.flat_map(|route| [route, route.reversed()]));
        routes.iter().for_each(|&route| self.network.cut(route));
        routes
    }
}

impl Saboteur {
    pub async fn commit(mut self, fault: Fault) {
        let running = self.world.with(|world| world.running_nodes());
        let Some(victim) = self.random.pick_any(&running) else { return };
        self.world.with(|world| note!(world, "FAULT {fault:?}, aimed at node{victim}"));
        match fault {
            Fault::Join => self.join(),
            Fault::Leave => self.leave(victim).await,
            Fault::BreakConnections => self.break_connections(victim).await,
            Fault::SlowLinks => self.slow_links(victim).await,
            Fault::SlowNode => self.slow_node(victim).await,
            Fault::Hiccup => self.pause(victim, millis(100)).await,
            Fault::Drift => {
                let rate =
                    Clock::EXACT - MOST_DRIFT + self.random.pick(&[0, MOST_DRIFT, 2 * MOST_DRIFT]);
                self.world
                    .with(|world| world.nodes[victim].clock.set_rate(world.timeline.now(), rate));
            }
            Fault::Crash(victims) => {
                let victims = self.choose(victims, victim, running);
                self.crash(&victims).await;
            }
            Fault::CrashTwice => self.crash_twice(victim).await,
            Fault::CrashAtStorageCommand => self.crash_at_storage_command(victim).await,
            Fault::CrashCascade => self.crash_cascade().await,
            Fault::CrashWhileLeaving => {
                self.world.with(|world| world.start_leaving(victim));
                self.world.sleep(self.random.micros(50..=100_000)).await;
                let second =
                    if self.random.percent(50) { victim } else { self.random.pick(&running) };
                self.crash(&[second]).await;
            }
            Fault::Pause | Fault::Cut(Reach::Everyone)
                if self.world.with(|it| it.shape.stack) == Stack::Full
                    && self.random.percent(50) =>
            {
                self.make_zombies().await
            }
            Fault::Pause => self.pause(victim, seconds(10)).await,
            Fault::Cut(reach) => self.cut(victim, reach).await,
            Fault::StallStorage => self.stall_storage().await,
            Fault::PowerLoss => self.power_loss().await,
            Fault::ClockJump => {
                let ahead = self.random.millis(10..=5000);
                self.world.with(|world| world.nodes[victim].clock.jump(ahead));
            }
            Fault::FreezeClock => self.freeze_clock(victim).await,
            Fault::Store(fault) => self.harm_store(fault).await,
        }
    }

    pub fn start_another(&mut self, fault: Fault) -> TaskId {
        let accomplice = Saboteur { world: self.world.clone(), random: self.random.fork() };
        self.world.spawn(None, accomplice.commit(fault))
    }

    fn choose(&mut self, victims: Victims, any: usize, mut running: Vec<usize>) -> Vec<usize> {
        match victims {
            Victims::One => vec![any],
            Victims::TimestampServer => {
                vec![self.world.with(|world| world.oldest_node()).unwrap_or(any)]
            }
            Victims::Several => {
                self.random.shuffle(&mut running);
                running.truncate(self.random.between(1..=running.len()));
                running
            }
            Victims::All => running,
        }
    }

    /// Often just around the length of a lease or of a complaint, where the races are.
    pub fn duration(&mut self, most: Duration) -> Duration {
        let duration = match self.random.below(10) {
            0..=1 => self.random.millis(1..=900),
            2..=3 => millis(200) + self.random.up_to(millis(200)),
            4..=6 => millis(700) + self.random.up_to(millis(1000)),
            7..=8 => self.random.up_to(seconds(3)),
            _ => self.random.up_to(most),
        };
        if duration > most { self.random.up_to(most) } else { duration }
    }

    pub async fn last(&mut self, most: Duration) {
        if most > seconds(2) && self.is_stormy() && self.random.percent(35) {
            self.await_next_recovery(seconds(2)).await;
        } else {
            let duration = self.duration(most);
            self.world.sleep(duration).await;
        }
        self.world.with(|world| world.start_rush());
    }

    fn join(&mut self) {
        let down = self.world.with(|world| world.down_nodes());
        if let Some(process) = self.random.pick_any(&down) {
            self.world.boot_node(process);
        }
    }

    async fn leave(&mut self, victim: usize) {
        // A cluster with no node left that stays has nowhere to hand its pages, and waits for one.
        if self.world.with(|world| world.serving_nodes().iter().all(|&node| node == victim))
            && !self.is_stormy()
        {
            return self.join();
        }
        self.world.with(|world| world.start_leaving(victim));
        if self.random.percent(50) {
            self.last(seconds(2)).await;
            self.world.boot_node(victim);
        }
    }

    async fn crash(&mut self, victims: &[usize]) {
        for &victim in victims {
            self.world.with(|world| world.crash_node(victim));
            if self.random.percent(30) {
                self.world.sleep(self.random.micros(10..=200_000)).await;
            }
        }
        self.last(seconds(3)).await;
        for &victim in victims {
            if self.random.percent(85) {
                self.world.boot_node(victim);
            }
        }
    }

    async fn crash_twice(&mut self, first: usize) {
        let mut victims = vec![first];
        self.world.with(|world| world.crash_node(first));
        for _ in 0..self.random.pick(&[1, 1, 1, 2]) {
            self.await_next_recovery(seconds(4)).await;
            let running = self.world.with(|world| world.running_nodes());
            victims.extend(self.random.pick_any(&running));
            self.world.with(|world| world.crash_node(victims[victims.len() - 1]));
        }
        self.last(seconds(2)).await;
        victims.into_iter().for_each(|victim| self.world.boot_node(victim));
    }

    /// Returns a few messages and syncs after the next eviction.
    async fn await_next_recovery(&mut self, most: Duration) {
        let era = |world: &mut World| world.membership.view.era;
        let (first, patience) = (self.world.with(era), self.world.now() + most);
        while self.world.with(era) == first && self.world.now() < patience {
            self.world.with(|world| world.membership.watchers.push(world.tasks.current));
            self.world.wait(patience).await;
        }
        let step = self.world.with(|world| world.shape.network.usual + world.shape.disk.usual);
        let steps = self.random.pick(&[4, 10, 30, 200]);
        self.world.sleep(self.random.up_to(step * steps)).await;
    }

    async fn crash_cascade(&mut self) {
        let victims = self.world.with(|world| world.running_nodes());
        let counts = self.random.pick::<fn(&StorageCommand) -> bool>(&[
            |command| matches!(command, StorageCommand::WritePage { .. }),
            |command| match command {
                StorageCommand::WritePage { write: PageWrite::Image(bytes), .. } => {
                    Page::is_cut_image(bytes)
                }
                _ => false,
            },
        ]);
        for _ in 0..self.random.between(2..=3) {
            for &victim in &victims {
                let fuse = Fuse { commands: self.random.scaled(1..=3), counts };
                self.world.with(|world| world.nodes[victim].fuse = Some(fuse));
            }
            let patience = self.world.now() + seconds(3);
            let all_run =
                |world: &mut World| victims.iter().all(|&it| world.nodes[it].program.is_some());
            while self.world.with(all_run) && self.world.now() < patience {
                self.world.sleep(millis(2)).await;
            }
            victims.iter().for_each(|&victim| self.world.with(|world| world.crash_node(victim)));
            victims.iter().for_each(|&victim| self.world.boot_node(victim));
        }
        self.world.with(|world| world.nodes.iter_mut().for_each(|node| node.fuse = None));
        victims.iter().for_each(|&victim| self.world.boot_node(victim));
    }

    async fn crash_at_storage_command(&mut self, victim: usize) {
        let fuse = Fuse { commands: self.random.scaled(1..=20), counts: |_| true };
        self.world.with(|world| world.nodes[victim].fuse = Some(fuse));
        self.last(seconds(3)).await;
        self.world.with(|world| world.nodes[victim].fuse = None);
        self.world.boot_node(victim);
    }

    async fn pause(&mut self, victim: usize, most: Duration) {
        self.world.with(|world| world.pause(Place::Node(victim)));
        self.last(most).await;
        self.world.with(|world| world.resume(Place::Node(victim)));
    }

    async fn freeze_clock(&mut self, victim: usize) {
        let mut machine = self.world.with(|world| world.machine_with(victim));
        // A host may pause several machines.
        if self.random.percent(40) {
            let running = self.world.with(|world| world.running_nodes());
            machine.extend(self.choose(Victims::Several, victim, running));
            machine.sort_unstable();
            machine.dedup();
        }
        self.world.with(|world| world.set_rates(&machine, 0));
        if self.random.percent(50) {
            self.world.with(|world| machine.iter().for_each(|&it| world.pause(Place::Node(it))));
            self.last(seconds(4)).await;
            self.wake_unawares(&machine).await;
        } else {
            self.cut(victim, Reach::Everyone).await;
            self.world.with(|world| world.set_rates(&machine, Clock::EXACT));
        }
    }

    /// Its nodes hear their clients and each other before the news of their eviction.
    async fn wake_unawares(&mut self, machine: &[usize]) {
        let routes = self.world.with(|world| {
            world.set_rates(machine, Clock::EXACT);
            machine.iter().for_each(|&it| world.resume(Place::Node(it)));
            world.start_rush();
            world.cut_machine(machine)
        });
        let time = self.random.millis(0..=200);
        self.world.sleep(time).await;
        self.world.with(|world| routes.iter().for_each(|&route| world.mend(route, false)));
    }

    fn routes_from(&self, victim: usize, keep: impl Fn(Place) -> bool) -> Vec<Route> {
        let from = Place::Node(victim);
        let places = self.world.with(|world| world.places());
        places
            .into_iter()
            .filter(|&to| to != from && keep(to))
            .map(|to| Route { from, to })
            .collect()
    }

    async fn break_connections(&mut self, victim: usize) {
        let routes =
            self.routes_from(victim, |to| matches!(to, Place::Node(_)) || self.is_stormy());
        for _ in 0..self.random.scaled(1..=3) {
            for &route in &routes {
                if self.random.percent(60) {
                    self.world.with(|world| {
                        world.network.break_connections(route);
                        world.network.break_connections(route.reversed());
                    });
                }
            }
            self.world.sleep(self.random.micros(100..=20_000)).await;
        }
    }

    async fn slow_links(&mut self, victim: usize) {
        let mut routes = self.routes_from(victim, |_| true);
        routes.extend(routes.clone().into_iter().map(Route::reversed));
        routes.retain(|_| self.random.percent(30));
        let most = if self.is_stormy() { 400 } else { 30 };
        for &route in &routes {
            let delay = self.random.millis(1..=most);
            self.world.with(|world| world.network.set_extra_delay(route, delay));
        }
        self.last(seconds(2)).await;
        for route in routes {
            self.world.with(|world| world.network.set_extra_delay(route, Duration::ZERO));
        }
    }

    async fn cut(&mut self, victim: usize, reach: Reach) {
        let is_node = |place| matches!(place, Place::Node(_));
        let running = self.world.with(|world| world.running_nodes());
        let outward = match reach {
            Reach::Everyone => self.routes_from(victim, |_| true),
            Reach::Peers => self.routes_from(victim, is_node),
            Reach::Stores => self.routes_from(victim, |to| !is_node(to)),
            Reach::SomeStores => {
                let spared = Place::Store(self.random.below(3));
                self.routes_from(victim, |to| !is_node(to) && to != spared)
            }
            Reach::OnePeer => {
                let peer = Place::Node(self.random.pick(&running));
                self.routes_from(victim, |to| to == peer)
            }
            Reach::Halves => {
                let side = self.choose(Victims::Several, victim, running);
                let across = |to| matches!(to, Place::Node(other) if !side.contains(&other));
                side.iter().flat_map(|&node| self.routes_from(node, across)).collect()
            }
        };
        self.sever(outward, seconds(6)).await;
    }

    /// Cuts the routes, their reverses, or both.
    pub async fn sever(&mut self, outward: Vec<Route>, most: Duration) {
        let inward = outward.iter().map(|route| route.reversed());
        let routes: Vec<Route> = match self.random.below(4) {
            0 => inward.collect(),
            1 => outward,
            _ => inward.chain(outward.iter().copied()).collect(),
        };
        self.world.with(|world| routes.iter().for_each(|&route| world.network.cut(route)));
        self.last(most).await;
        let breaks = self.random.percent(50);
        self.world.with(|world| {
            note!(world, "a cut of {} routes is mended", routes.len());
            routes.iter().for_each(|&route| world.mend(route, breaks));
        });
    }

    async fn stall_storage(&mut self) {
        if self.world.with(|world| world.shape.stack) == Stack::Ideal {
            self.world.with(|world| world.ideal_storage.stalled = true);
            self.last(seconds(6)).await;
            self.world.with(|world| world.ideal_storage.stalled = false);
        } else {
            self.harm_store(StoreFault::CrashTwo).await;
        }
    }

    pub async fn power_loss(&mut self) {
        let running = self.world.with(|world| world.running_nodes());
        self.world.with(|world| world.cut_power());
        self.last(seconds(2)).await;
        self.world.with(|world| world.boot_stores());
        for process in running {
            self.world.boot_node(process);
            self.world.sleep(self.random.micros(0..=50_000)).await;
        }
    }

    pub fn is_stormy(&self) -> bool {
        self.world.with(|world| world.shape.weather == crate::shape::Weather::Stormy)
    }
}
