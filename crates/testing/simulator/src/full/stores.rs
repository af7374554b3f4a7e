//! The processes of the stores. Each lane of each syncs in its own time.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use tidepool_base::{ClusterId, Moment, StoreId};
use tidepool_membership::Keeper;
use tidepool_membership::timing::TOLERATED_SILENCE;
use tidepool_store::{Condition, Config, Job, Lane, LaneStatus, Party, Replica};

use super::consensus::{FIRST_VOTERS, caller};
use super::disk::SimulatedDisk;
use crate::network::{Packet, Place};
use crate::random::Random;
use crate::time::{Clock, NEVER, Time, millis};
use crate::world::{Event, World, note};

pub const CLUSTER: ClusterId = ClusterId(7);

pub struct StoreProcess {
    pub(super) running: Option<Running>,
    /// By lane.
    pub(super) disks: [SimulatedDisk; 2],
    pub extra_sync_time: Duration,
    pub(super) boot: u32,
    /// The last boot that has recovered, and that the other voters therefore know.
    pub(super) voting_boot: u32,
    /// As the leader, it will soon ask for acknowledgments again.
    pub(super) is_replicating: bool,
    /// A fault is at work on it, or it has yet to recover from one.
    pub(super) is_harmed: bool,
    /// It may have damage that it has not found yet.
    pub(super) has_flipped_bits: bool,
    pub pauses: u32,
    pub held: Vec<Event>,
}

pub(super) struct Running {
    pub replicas: [Replica; 2],
    /// What the disks are working on, by number.
    jobs: BTreeMap<u64, (Lane, Job)>,
    last_job: u64,
    pub keeper: Keeper,
    pub clock: Clock,
    /// It has been ready since it booted, so it may vote.
    pub has_caught_up: bool,
}

pub enum StoreEvent {
    /// For one boot of one store.
    Timer { store: usize, boot: u32, timer: Timer },
    /// Consensus looks at who leads.
    Heartbeat,
}

pub enum Timer {
    Tick,
    Job(u64),
    Replication,
}

fn is_serving(lane: &LaneStatus) -> bool {
    matches!(lane.condition, Condition::Serving | Condition::ShortOfSpace)
}

impl StoreProcess {
    pub fn new(random: &mut Random) -> StoreProcess {
        StoreProcess {
            running: None,
            disks: Lane::ALL.map(|_| SimulatedDisk::new(random.fork())),
            extra_sync_time: Duration::ZERO,
            boot: 0,
            voting_boot: 0,
            is_replicating: false,
            is_harmed: false,
            has_flipped_bits: false,
            pauses: 0,
            held: Vec::new(),
        }
    }

    pub(super) fn statuses(&self) -> Option<[LaneStatus; 2]> {
        Some(self.running.as_ref()?.replicas.each_ref().map(Replica::status))
    }

    pub(super) fn has_caught_up(&self) -> bool {
        self.running.as_ref().is_some_and(|it| it.has_caught_up)
    }

    pub(super) fn is_sound(&self) -> bool {
        let is_sound = |lane: &LaneStatus| {
            matches!(lane.condition, Condition::Serving | Condition::Removed)
                && lane.lost_items == 0
        };
        self.statuses().is_some_and(|lanes| lanes.iter().all(is_sound))
    }
}

impl World {
    pub fn boot_stores(&mut self) {
        (0..self.stores.len()).for_each(|store| self.boot_store(store));
    }

    pub(super) fn boot_store(&mut self, store: usize) {
        if self.stores[store].running.is_some() {
            return;
        }
        note!(self, "store{store} boots");
        let config = Config {
            comparison_interval: self.shape.comparison_interval,
            ..Config::small(StoreId(store as u16), self.random.bits())
        };
        let first_map = self.first_map();
        let clock = self.any_clock();
        let (now, process) = (clock.read(self.now()), &mut self.stores[store]);
        let replicas = Lane::ALL.map(|lane| {
            let disk = process.disks[lane as usize].clone();
            disk.state().fuse = None;
            let mut replica =
                Replica::open(config, lane, Box::new(disk), now).expect("a store can boot");
            if process.boot == 0 && store < first_map.stores.len() {
                replica.found(now, &first_map).expect("an empty store can be founded");
                replica.flush(now).expect("a new disk works");
            }
            replica
        });
        let keeper = Keeper::new(config.me, TOLERATED_SILENCE);
        process.is_replicating = false;
        process.running = Some(Running {
            replicas,
            jobs: BTreeMap::new(),
            last_job: 0,
            keeper,
            clock,
            has_caught_up: false,
        });
        process.boot += 1;
        self.set_timer(store, Duration::ZERO, Timer::Tick);
        self.refuse_calls(store, false);
    }

    /// The other stores find the port of a dead process closed.
    fn refuse_calls(&mut self, store: usize, is_refused: bool) {
        let running = self.stores.iter_mut().filter_map(|process| process.running.as_mut());
        for replica in running.flat_map(|running| &mut running.replicas) {
            replica.handle_call_outcome(StoreId(store as u16), is_refused);
        }
    }

    /// With `loses_power`, some are in the middle of a write.
    pub fn crash_store(&mut self, store: usize, loses_power: bool) {
        let process = &mut self.stores[store];
        if let Some(running) = process.running.take() {
            for disk in &process.disks {
                disk.state().fuse = Some(self.random.between(1..=3));
            }
            for (_, job) in running.jobs.into_values().filter(|_| self.random.percent(60)) {
                // It dies whether or not this gets as far as the sync.
                drop(job.run());
            }
            process.boot += 1;
            note!(self, "store{store} crashes");
            self.count("store crashes", 1);
            self.history.dead_stores.push((store, self.now()..NEVER));
            self.disconnect(Place::Store(store));
            self.refuse_calls(store, true);
        }
        if loses_power {
            self.stores[store].disks.iter().for_each(|disk| disk.state().lose_power());
        }
    }

    /// What `accept-loss` tells the replicas. The control plane has forgotten nothing, so no numbers leap.
    pub(super) fn accept_bad_disks(&mut self) {
        note!(self, "an operator accepts the bad disks");
        for store in 0..self.stores.len() {
            if let Some((running, now)) = self.running(store) {
                running.replicas.iter_mut().for_each(|replica| replica.accept_loss(now, &[]));
                self.carry_out_for_store(store);
            }
        }
    }

    pub(super) fn set_timer(&mut self, store: usize, delay: Duration, timer: Timer) {
        let event = StoreEvent::Timer { store, boot: self.stores[store].boot, timer };
        self.timeline.after(delay, Event::Store(event));
    }

    pub(super) fn running(&mut self, store: usize) -> Option<(&mut Running, Moment)> {
        let running = self.stores[store].running.as_mut()?;
        let now = running.clock.read(self.timeline.now());
        Some((running, now))
    }

    pub fn handle_store_event(&mut self, event: StoreEvent) {
        match event {
            StoreEvent::Heartbeat => {
                self.heartbeat();
                let may_plan = self.stores.len() > FIRST_VOTERS && !self.consensus.is_planner_idle;
                if may_plan && self.random.percent(30) {
                    self.plan();
                }
            }
            StoreEvent::Timer { store, boot, .. } if self.stores[store].boot != boot => {}
            StoreEvent::Timer { store, .. } if self.stores[store].pauses > 0 => {
                self.stores[store].held.push(Event::Store(event));
            }
            StoreEvent::Timer { store, timer, .. } => self.handle_timer(store, timer),
        }
    }

    fn handle_timer(&mut self, store: usize, timer: Timer) {
        let (running, now) = self.running(store).expect("timers end with their boot");
        match timer {
            Timer::Tick => {
                for replica in &mut running.replicas {
                    replica.handle_map(now, &running.keeper.state().map());
                    replica.handle_tick(now);
                }
                running.keeper.handle_tick(now);
                let had_caught_up = running.has_caught_up;
                running.has_caught_up = had_caught_up
                    || running.replicas.iter().all(|replica| is_serving(&replica.status()));
                if running.has_caught_up && !had_caught_up {
                    self.stores[store].voting_boot = self.stores[store].boot;
                    (0..self.stores.len()).for_each(|voter| self.tell_log(voter));
                }
                let interval = millis(6) + self.random.up_to(millis(6));
                self.set_timer(store, interval, Timer::Tick);
            }
            Timer::Job(number) => {
                let (lane, job) = running.jobs.remove(&number).expect("a job has one timer");
                let done = running.replicas[lane as usize].handle_done(now, job.run());
                done.expect("only a crash makes a disk fail");
            }
            Timer::Replication => {
                self.stores[store].is_replicating = false;
                self.replicate();
            }
        }
        self.carry_out_for_store(store);
    }

    pub fn deliver_to_store(&mut self, store: usize, from: Place, packet: Packet) {
        let Some((running, now)) = self.running(store) else { return };
        match (from, packet) {
            (_, Packet::Storage { node, lane, frame }) => {
                running.replicas[lane as usize].handle_frame(now, Party::Node(node), &frame);
            }
            (Place::Store(peer), Packet::BetweenStores { lane, frame }) => {
                let peer = Party::Store(StoreId(peer as u16));
                running.replicas[lane as usize].handle_frame(now, peer, &frame);
            }
            (Place::Node(process), Packet::Lease(frame)) => {
                running.keeper.handle_frame(now, caller(process, None), &frame);
                self.relay(store, process, frame);
            }
            (Place::Store(follower), Packet::RelayedRequest(process, frame)) => {
                running.keeper.handle_frame(now, caller(process, Some(follower)), &frame);
            }
            (Place::Store(voter), Packet::Consultation(frame)) => {
                self.consult(store, voter, &frame)
            }
            (_, Packet::RelayedAnswer(process, frame)) => {
                self.send(Place::Store(store), Place::Node(process), Packet::Lease(frame));
            }
            (_, packet) => unreachable!("a store was sent {packet:?}"),
        }
        self.carry_out_for_store(store);
    }

    pub(super) fn carry_out_for_store(&mut self, store: usize) {
        let here = Place::Store(store);
        for lane in Lane::ALL {
            while let Some((to, frame)) = self
                .running(store)
                .and_then(|(running, _)| running.replicas[lane as usize].poll_frame())
            {
                match to {
                    Party::Node(node) => {
                        let to = Place::Node(self.membership.process_of(node));
                        self.send(here, to, Packet::Storage { node, lane, frame });
                    }
                    Party::Store(peer) if usize::from(peer.0) >= self.stores.len() => {}
                    Party::Store(peer) => {
                        self.send(
                            here,
                            Place::Store(peer.0.into()),
                            Packet::BetweenStores { lane, frame },
                        );
                    }
                }
            }
            self.start_jobs(store, lane);
        }
        self.carry_out_for_keeper(store);
        self.note_return(store);
        self.note_abstention(store);
    }

    /// A store that finds damage boots in place. That is looked for only beside a full disk, where it matters.
    fn note_abstention(&mut self, store: usize) {
        let is_booting = |it: &LaneStatus| !is_serving(it) && it.condition != Condition::Removed;
        let is_open = |(_, spell): &&(usize, Range<Time>)| spell.end == NEVER;
        if self.history.full_disks.iter().filter(is_open).any(|it| it.0 != store)
            && !self.history.dead_stores.iter().filter(is_open).any(|it| it.0 == store)
            && self.stores[store].statuses().is_some_and(|lanes| lanes.iter().any(is_booting))
        {
            self.history.dead_stores.push((store, self.now()..NEVER));
        }
    }

    fn note_return(&mut self, store: usize) {
        let now = self.now();
        let spells = self.history.dead_stores.iter_mut();
        for (_, spell) in spells.filter(|(dead, spell)| *dead == store && spell.end == NEVER) {
            if self.stores[store].statuses().is_some_and(|lanes| lanes.iter().all(is_serving)) {
                spell.end = now;
            }
        }
    }

    /// Each takes its own time, so reads finish in any order.
    fn start_jobs(&mut self, store: usize, lane: Lane) {
        let (running, now) = self.running(store).expect("it has just been called");
        let replica = &mut running.replicas[lane as usize];
        if replica.wants_flush() {
            replica.start_flush(now).expect("only a crash makes a disk fail");
        }
        let mut started = Vec::new();
        while let Some(job) = replica.poll_job() {
            running.last_job += 1;
            started.push((running.last_job, job.is_write()));
            running.jobs.insert(running.last_job, (lane, job));
        }
        for (number, is_write) in started {
            let extra = if is_write { self.stores[store].extra_sync_time } else { Duration::ZERO };
            let time = self.shape.disk.draw(&mut self.random) + extra;
            self.set_timer(store, time, Timer::Job(number));
        }
    }

    /// At rest, every store serves, has repaired its damage, and holds no log entry.
    pub fn why_stores_are_busy(&self) -> Option<String> {
        self.stores
            .iter()
            .enumerate()
            .find_map(|(number, store)| {
                let is_idle =
                    store.is_sound() && store.statuses().is_some_and(|[logs, _]| logs.items == 0);
                (!is_idle).then(|| format!("store{number} is unsound, or still keeps log entries"))
            })
            .or_else(|| self.why_slices_move())
    }

    pub fn describe_stores(&self) -> String {
        let describe = |lane: LaneStatus| {
            format!("{:?}, {} items, {} lost", lane.condition, lane.items, lane.lost_items)
        };
        let lanes =
            self.stores.iter().map(|store| store.statuses().map(|lanes| lanes.map(describe)));
        lanes.enumerate().map(|(store, lanes)| format!("\n    store{store} is {lanes:?}")).collect()
    }
}
