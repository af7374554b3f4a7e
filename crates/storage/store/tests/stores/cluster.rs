//! Stores and quorum clients in memory, on a clock that moves a millisecond a step.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tidepool_base::storage::{
    LogIndex, PageVersion, PageWrite, StorageCommand, StorageEvent, StoredPage,
};
use tidepool_base::{ClusterId, Epoch, Incarnation, Moment, PageId, StoreId, TreeId};
use tidepool_store::{Condition, Config, Job, Party, Status, Store, planner};
use tidepool_store_client::map::StoreEntry;
use tidepool_store_client::{Heard, Lane, QuorumClient, StoreMap};

use crate::memory_disk::{MemoryDisk, Platter};

const TICK_STEPS: u64 = 5;

pub const A: Party = Party::Store(StoreId(0));
pub const B: Party = Party::Store(StoreId(1));
pub const C: Party = Party::Store(StoreId(2));

pub fn node(number: u32) -> Party {
    Party::Node(Incarnation(number))
}

pub fn page(number: u64) -> PageId {
    PageId { tree: TreeId(7), number }
}

pub fn version(counter: u64) -> PageVersion {
    PageVersion { epoch: Epoch(1), counter }
}

pub fn image(number: u64, counter: u64, text: &str) -> StorageCommand {
    let write = PageWrite::Image(Bytes::copy_from_slice(text.as_bytes()));
    StorageCommand::WritePage { page: page(number), version: version(counter), write }
}

/// Extends the version before `counter`.
pub fn delta(number: u64, counter: u64, text: &str) -> StorageCommand {
    let bytes = Bytes::copy_from_slice(text.as_bytes());
    let write = PageWrite::Delta { base: version(counter - 1), bytes };
    StorageCommand::WritePage { page: page(number), version: version(counter), write }
}

pub fn append(index: LogIndex, text: &str) -> StorageCommand {
    StorageCommand::Append { index, entry: Bytes::copy_from_slice(text.as_bytes()) }
}

/// What becomes of the frames from one party to another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Weather {
    #[default]
    Clear,
    /// They wait, in order, until it clears.
    Held,
    Cut,
    /// Each step delivers with this chance in a hundred, and a few are lost or repeated.
    Rough(u32),
    /// Each lane carries this many bytes in a step.
    Slow(usize),
    /// Now and then one is changed, which real links never allow.
    Garbled,
}

#[derive(Default)]
struct Wire {
    weather: Weather,
    frames: [VecDeque<Bytes>; 2],
    /// How much of each lane's first frame a slow wire has carried.
    carried: [usize; 2],
}

#[derive(Default)]
pub struct Machine {
    pub store: Option<Store>,
    pub disks: [MemoryDisk; 2],
    pub tied_to: Option<tidepool_base::ClusterId>,
    /// What a slow disk has yet to do.
    jobs: Vec<(Lane, Job)>,
}

impl Machine {
    fn work_slowly(&mut self, now: Moment, percent: u32, random: &mut StdRng) {
        let Some(store) = &mut self.store else { return };
        for (lane, job) in self.jobs.extract_if(.., |_| random.random_ratio(percent, 100)) {
            let _ = store.replica(lane).handle_done(now, job.run());
        }
        for lane in Lane::ALL {
            let replica = store.replica(lane);
            if replica.wants_flush() {
                let _ = replica.start_flush(now);
            }
            self.jobs.extend(std::iter::from_fn(|| replica.poll_job()).map(|job| (lane, job)));
        }
    }
}

pub struct Node {
    pub client: QuorumClient,
    pub events: VecDeque<StorageEvent>,
}

pub struct Cluster {
    pub now: Moment,
    pub random: StdRng,
    pub machines: Vec<Machine>,
    pub nodes: BTreeMap<Incarnation, Node>,
    wires: BTreeMap<(Party, Party), Wire>,
    steps: u64,
    /// The chance in a hundred that a disk's job is done in a step. With none, all are at once.
    pub disk_speed: Option<u32>,
    /// Whether stores that boot from now on compare with their peers in the background.
    compares: bool,
    /// For the same stores, in place of next to none.
    pub index_bytes: Option<usize>,
    /// What the control plane has committed.
    pub map: Arc<StoreMap>,
    /// The store that plans, if any does.
    pub leader: Option<Party>,
    pub planner: planner::Planner,
}

pub fn first_map(cluster: u64, zones: &[Option<&str>]) -> Arc<StoreMap> {
    let entry =
        |zone: &Option<&str>| StoreEntry { zone: zone.map(str::to_owned), ..StoreEntry::default() };
    let section_mask = Config::small(StoreId(0), 0).section_mask;
    Arc::new(planner::first_map(
        ClusterId(cluster),
        zones.iter().map(entry).collect(),
        section_mask,
    ))
}

pub fn store_id(party: Party) -> StoreId {
    let Party::Store(id) = party else { panic!("{party:?} is not a store") };
    id
}

impl Cluster {
    pub fn new() -> Cluster {
        Cluster::with(3, 0)
    }

    /// Founded, and with every store ready.
    pub fn with(stores: usize, seed: u64) -> Cluster {
        Cluster::in_zones(&vec![None; stores], seed)
    }

    pub fn in_zones(zones: &[Option<&str>], seed: u64) -> Cluster {
        Cluster::founded_with(first_map(seed, zones), seed)
    }

    pub fn founded_with(map: Arc<StoreMap>, seed: u64) -> Cluster {
        let mut cluster = Cluster::unfounded(map.stores.len(), seed);
        for machine in &mut cluster.machines {
            machine.store.as_mut().unwrap().found(cluster.now, &map).unwrap();
        }
        cluster.map = map;
        cluster.await_ready();
        cluster
    }

    pub fn without_comparisons(seed: u64) -> Cluster {
        let mut cluster = Cluster { compares: false, ..Cluster::with(3, seed) };
        cluster.stores().into_iter().for_each(|store| cluster.boot(store));
        cluster.await_ready();
        cluster
    }

    pub fn unfounded(stores: usize, seed: u64) -> Cluster {
        let mut cluster = Cluster {
            now: Moment::ZERO,
            random: StdRng::seed_from_u64(seed),
            machines: (0..stores).map(|_| Machine::default()).collect(),
            nodes: BTreeMap::new(),
            wires: BTreeMap::new(),
            steps: 0,
            disk_speed: None,
            compares: true,
            index_bytes: None,
            map: Arc::default(),
            leader: None,
            planner: Default::default(),
        };
        cluster.stores().into_iter().for_each(|store| cluster.boot(store));
        cluster
    }

    pub fn stores(&self) -> Vec<Party> {
        (0..self.machines.len() as u16).map(|id| Party::Store(StoreId(id))).collect()
    }

    pub fn machine(&mut self, store: Party) -> &mut Machine {
        &mut self.machines[usize::from(store_id(store).0)]
    }

    pub fn disk(&mut self, store: Party, lane: Lane) -> MemoryDisk {
        self.machine(store).disks[lane as usize].clone()
    }

    pub fn status(&mut self, store: Party) -> Status {
        self.machine(store).store.as_ref().map(Store::status).unwrap_or_default()
    }

    /// The power fails, in the middle of a sync if there is anything to write.
    pub fn crash(&mut self, store: Party) {
        let disks = self.machine(store).disks.clone();
        disks.iter().for_each(|disk| disk.platter().fails_sync = true);
        self.machine(store).jobs.drain(..).for_each(|(_, job)| drop(job.run()));
        if let Some(mut running) = self.machine(store).store.take() {
            let _ = running.flush(self.now);
        }
        for disk in disks {
            disk.platter().fails_sync = false;
            disk.platter().lose_power(&mut self.random);
        }
    }

    /// Tells the other stores whether their calls to `store` are refused. It need not be true.
    pub fn refuse_calls(&mut self, store: Party, is_refused: bool) {
        for other in self.machines.iter_mut().filter_map(|machine| machine.store.as_mut()) {
            other.handle_call_outcome(store_id(store), is_refused);
        }
    }

    pub fn boot(&mut self, store: Party) {
        self.crash(store);
        let mut config = Config::small(store_id(store), self.random.random());
        config.cluster = self.machine(store).tied_to;
        config.index_bytes = self.index_bytes.unwrap_or(config.index_bytes);
        if !self.compares {
            config.comparison_interval = Duration::from_secs(3600);
        }
        let [logs, pages] = self.machine(store).disks.clone();
        self.machine(store).store = Some(Store::open(config, logs, pages, self.now).unwrap());
    }

    pub fn snapshot(&mut self, store: Party) -> [Platter; 2] {
        self.machine(store).disks.each_ref().map(|disk| disk.platter().clone())
    }

    pub fn boot_from(&mut self, store: Party, snapshot: [Platter; 2]) {
        self.crash(store);
        for (disk, platter) in self.machine(store).disks.iter().zip(snapshot) {
            *disk.platter() = platter;
        }
        self.boot(store);
    }

    pub fn boot_empty(&mut self, store: Party) {
        self.boot_from(store, Default::default());
    }

    pub fn accept_loss(&mut self, store: Party, without: &[Party]) {
        let (now, without) = (self.now, Vec::from_iter(without.iter().copied().map(store_id)));
        self.machine(store).store.as_mut().unwrap().accept_loss(now, &without);
    }

    /// Leaves what `store` holds as the only copy, to show that it is complete.
    pub fn keep_only(&mut self, store: Party) {
        let map = self.map.clone();
        let placements = map.all_placements().map(|(.., placement)| placement);
        let is_always_beside = |other: &Party| {
            let mut held = placements.clone().filter(|it| it.seat_of(store_id(*other)).is_some());
            *other != store && held.all(|placement| placement.seat_of(store_id(store)).is_some())
        };
        for other in Vec::from_iter(self.members().into_iter().filter(is_always_beside)) {
            self.boot_empty(other);
            self.run_until(|cluster| {
                cluster.status(other).conditions().iter().all(|it| **it != Condition::Unfounded)
            });
            self.accept_loss(other, &[]);
        }
        self.await_ready();
    }

    /// To how many it sends frames in the next 20 s, which outlast the silences that stores wait out.
    pub fn addressees(&mut self, from: Party) -> usize {
        self.wires.clear();
        self.run(20_000);
        self.wires.keys().filter(|wire| wire.0 == from).count()
    }

    pub fn set(&mut self, from: Party, to: Party, weather: Weather) {
        self.wires.entry((from, to)).or_default().weather = weather;
    }

    /// Both ways, between `party` and each of `others`.
    pub fn cut(&mut self, party: Party, others: &[Party]) {
        for &other in others {
            self.set(party, other, Weather::Cut);
            self.set(other, party, Weather::Cut);
        }
    }

    /// So that nothing spreads among the stores in the background.
    pub fn part_stores(&mut self) {
        self.cut(A, &[B, C]);
        self.cut(B, &[C]);
    }

    pub fn heal(&mut self) {
        self.wires.values_mut().for_each(|wire| wire.weather = Weather::Clear);
    }

    pub fn node(&mut self, number: u32) -> &mut Node {
        let config =
            tidepool_store_client::Config { window_bytes: 4 << 10, backlog_bytes: 4 << 10 };
        self.nodes.entry(Incarnation(number)).or_insert_with(|| Node {
            client: QuorumClient::new(config, Incarnation(number), Heard::of(&self.map), self.now),
            events: VecDeque::new(),
        })
    }

    pub fn start(&mut self, number: u32, command: StorageCommand) {
        let now = self.now;
        self.node(number).client.handle_command(now, command);
    }

    /// The node's next event, if it comes within the given milliseconds.
    pub fn event_within(&mut self, number: u32, steps: u64) -> Option<StorageEvent> {
        (0..steps).find_map(|_| {
            self.step();
            self.node(number).events.pop_front()
        })
    }

    /// No answer may take half a second, as long as two stores are well.
    #[track_caller]
    pub fn event(&mut self, number: u32) -> StorageEvent {
        self.event_within(number, 500).expect("an answer")
    }

    #[track_caller]
    pub fn ask(&mut self, number: u32, command: StorageCommand) -> StorageEvent {
        self.start(number, command);
        self.event(number)
    }

    #[track_caller]
    pub fn save(&mut self, number: u32, command: StorageCommand) {
        let event = self.ask(number, command);
        let is_saved =
            matches!(event, StorageEvent::Durable { .. } | StorageEvent::PageWritten { .. });
        assert!(is_saved, "{event:?}");
    }

    #[track_caller]
    pub fn read(&mut self, number: u32, page_number: u64) -> String {
        self.start(number, StorageCommand::ReadPage { page: page(page_number) });
        self.page_read(number)
    }

    #[track_caller]
    pub fn page_read(&mut self, number: u32) -> String {
        match self.event(number) {
            StorageEvent::PageRead { stored: StoredPage::Present { bytes, .. }, .. } => {
                String::from_utf8(bytes.into()).unwrap()
            }
            StorageEvent::PageRead { stored, .. } => format!("{stored:?}"),
            event => panic!("{event:?}"),
        }
    }

    /// Seals a log and reads all of it.
    #[track_caller]
    pub fn recover(&mut self, number: u32, log: u32) -> Vec<String> {
        let log = Incarnation(log);
        assert_eq!(self.ask(number, StorageCommand::Seal { log }), StorageEvent::Sealed { log });
        let (mut texts, mut from) = (Vec::new(), Some(0));
        while let Some(index) = from {
            let event = self.ask(number, StorageCommand::ReadLog { log, from: index });
            let StorageEvent::LogRead { entries, next, .. } = event else { panic!("{event:?}") };
            texts.extend(entries.into_iter().map(|entry| String::from_utf8(entry.into()).unwrap()));
            from = next;
        }
        texts
    }

    #[track_caller]
    pub fn await_ready(&mut self) {
        self.run_until(|it| it.members().into_iter().all(|store| it.status(store).is_ready()));
    }

    /// Gives it ten seconds.
    #[track_caller]
    pub fn run_until(&mut self, mut is_done: impl FnMut(&mut Cluster) -> bool) {
        for _ in 0..10_000 {
            self.step();
            if is_done(self) {
                return;
            }
        }
        panic!("it never happened: {}", self.describe());
    }

    pub fn run(&mut self, steps: u64) {
        (0..steps).for_each(|_| self.step());
    }

    /// Stores flush what came in the step before, so a crash between steps finds work unsynced.
    pub fn step(&mut self) {
        self.steps += 1;
        self.now += Duration::from_millis(1);
        let (now, is_tick) = (self.now, self.steps.is_multiple_of(TICK_STEPS));
        if self.steps.is_multiple_of(4 * TICK_STEPS) {
            self.plan();
        }
        let mut sent = Vec::new();
        for (me, machine) in self.stores().into_iter().zip(&mut self.machines) {
            if let Some(percent) = self.disk_speed {
                machine.work_slowly(now, percent, &mut self.random);
            }
            let Some(store) = &mut machine.store else { continue };
            if self.disk_speed.is_none() && store.run_jobs(now).is_ok() && store.wants_flush() {
                let _ = store.flush(now);
            }
            sent.extend(
                std::iter::from_fn(|| store.poll_frame())
                    .map(|(to, lane, frame)| (me, to, lane, frame)),
            );
            if is_tick {
                store.handle_tick(now);
            }
        }
        for (me, Node { client, .. }) in &mut self.nodes {
            if is_tick {
                client.handle_tick(now);
            }
            client.flush(now);
            while let Some((to, lane, frame)) = client.poll_frame() {
                sent.push((Party::Node(*me), Party::Store(to), lane, frame));
            }
        }
        for (from, to, lane, frame) in sent {
            self.wires.entry((from, to)).or_default().frames[lane as usize].push_back(frame);
        }
        self.deliver();
        for Node { client, events } in self.nodes.values_mut() {
            events.extend(std::iter::from_fn(|| client.poll_event()));
        }
    }

    fn deliver(&mut self) {
        for (&(from, to), Wire { weather, frames, carried }) in &mut self.wires {
            for (lane, frames) in Lane::ALL.into_iter().zip(frames) {
                let mut arriving = usize::MAX;
                match *weather {
                    _ if frames.is_empty() => continue,
                    Weather::Clear => {}
                    Weather::Garbled if !self.random.random_ratio(1, 4) => {}
                    Weather::Garbled => {
                        let mut bytes = frames[0].to_vec();
                        crate::fuzz::garble(&mut bytes, &mut self.random);
                        frames[0] = bytes.into();
                    }
                    Weather::Slow(bytes) => {
                        let carried = &mut carried[lane as usize];
                        *carried += bytes;
                        let Some(rest) = carried.checked_sub(frames[0].len()) else { continue };
                        (*carried, arriving) = (rest, 1);
                    }
                    Weather::Held => continue,
                    Weather::Cut => frames.clear(),
                    Weather::Rough(percent) if !self.random.random_ratio(percent, 100) => continue,
                    Weather::Rough(_) => match self.random.random_range(0..30) {
                        0 => frames.retain(|_| self.random.random()),
                        1 => frames.push_back(frames[0].clone()),
                        2 => frames.rotate_left(1),
                        _ => {}
                    },
                }
                for frame in frames.drain(..arriving.min(frames.len())) {
                    match to {
                        Party::Store(id) => (self.machines.get_mut(usize::from(id.0)).into_iter())
                            .flat_map(|machine| &mut machine.store)
                            .for_each(|store| store.handle_frame(self.now, from, lane, &frame)),
                        Party::Node(id) => (self.nodes.get_mut(&id).into_iter()).for_each(|node| {
                            node.client.handle_frame(self.now, store_id(from), lane, &frame);
                        }),
                    }
                }
            }
        }
    }
}
