//! Seeded runs of writers, zombies and sealers over stores that fail in every way they may.
//!
//! Each *slot* is a set of pages with one writer at a time. An eviction leaves the old writer
//! running as a zombie; its successor and one other node seal its log and read it.
//! `STORE_SEEDS=first..last` runs other seeds than the usual ones.

use std::collections::{BTreeMap, BTreeSet};
use std::panic::{RefUnwindSafe, catch_unwind};

use bytes::Bytes;
use rand::RngExt;
use rand::seq::IndexedRandom;
use tidepool_base::storage::{
    LogIndex, PageVersion, PageWrite, StorageCommand, StorageEvent, StoredPage,
};
use tidepool_base::{Epoch, Incarnation, PageId};
use tidepool_store::Party;
use tidepool_store_client::Lane;

use crate::cluster::{Cluster, Weather, node, page};
use crate::memory_disk::Platter;

const SLOTS: u64 = 3;
const PAGES_PER_SLOT: u64 = 12;
const STORMY_STEPS: u64 = 12_000;

#[derive(Default)]
struct Writer {
    slot: u64,
    /// The writers of its slot before it, which it must seal before it touches a page.
    unsealed: BTreeSet<Incarnation>,
    /// For each log that it reads, the index after the last entry so far.
    reading: BTreeMap<Incarnation, Option<LogIndex>>,
    busy: BTreeMap<PageId, Option<PageVersion>>,
    /// What it may extend. `None` calls for an image; a page that is not here, for a read.
    known: BTreeMap<PageId, Option<PageVersion>>,
    counter: u64,
}

#[derive(Default)]
struct LogHistory {
    appended: LogIndex,
    durable: LogIndex,
    trimmed: LogIndex,
    sealed_end: Option<LogIndex>,
}

#[derive(Default)]
struct PageHistory {
    contents: BTreeMap<PageVersion, (Vec<u8>, u32)>,
    /// The newest version that anyone was told of.
    floor: Option<PageVersion>,
    /// What each writer found when it took the page over.
    found: BTreeMap<Incarnation, Option<PageVersion>>,
    /// Stores count those only roughly.
    has_empty_deltas: bool,
}

pub struct Run {
    pub cluster: Cluster,
    /// How far apart the numbers of its pages are.
    stride: u64,
    writers: BTreeMap<Incarnation, Writer>,
    /// By slot, oldest first.
    lineages: Vec<Vec<Incarnation>>,
    logs: BTreeMap<Incarnation, LogHistory>,
    pages: BTreeMap<PageId, PageHistory>,
    /// The one store whose disk may be bad. The blame moves only once it has caught up, and
    /// never after a flipped bit, which can lie unnoticed.
    scapegoat: Party,
    has_flipped: bool,
    /// A store that is left down for long enough to be replaced.
    absentee: Option<Party>,
    snapshots: BTreeMap<Party, [Platter; 2]>,
    /// A few pages take hundreds of deltas, and are seldom read or written whole.
    has_long_chains: bool,
}

fn entry(log: Incarnation, index: LogIndex) -> Bytes {
    format!("{index} of {log} {}", "e".repeat(index as usize * 37 % 400)).into()
}

impl Run {
    fn new(seed: u64) -> Run {
        let cluster = match seed % 8 {
            4 => Cluster::with(4, seed),
            6 => Cluster::in_zones(&["a", "b", "c", "a", "b"].map(Some), seed),
            7 => Cluster::with(6, seed),
            _ => Cluster::with(3, seed),
        };
        Run::on(cluster, 1)
    }

    pub fn on(cluster: Cluster, stride: u64) -> Run {
        let mut run = Run {
            stride,
            scapegoat: cluster.stores()[0],
            cluster,
            writers: BTreeMap::new(),
            lineages: vec![Vec::new(); SLOTS as usize],
            logs: BTreeMap::new(),
            pages: BTreeMap::new(),
            has_flipped: false,
            absentee: None,
            snapshots: BTreeMap::new(),
            has_long_chains: false,
        };
        (0..SLOTS).for_each(|slot| run.replace_writer(slot));
        run
    }

    pub fn chance(&mut self, one_in: u32) -> bool {
        self.cluster.random.random_ratio(1, one_in)
    }

    pub fn pick<T: Copy>(&mut self, among: &[T]) -> T {
        *among.choose(&mut self.cluster.random).unwrap()
    }

    fn replace_writer(&mut self, slot: u64) {
        let me = Incarnation(self.logs.len() as u32 + 1);
        let former = self.lineages[slot as usize].clone();
        self.lineages[slot as usize].push(me);
        self.logs.insert(me, LogHistory::default());
        let unsealed = former.iter().copied().collect();
        self.writers.insert(me, Writer { slot, unsealed, ..Writer::default() });
        for &log in &former {
            self.cluster.start(me.0, StorageCommand::Seal { log });
        }
        if let Some(&log) = former.last() {
            let rival = *self.lineages[((slot + 1) % SLOTS) as usize].last().unwrap();
            self.cluster.start(rival.0, StorageCommand::Seal { log });
        }
        // Only the latest zombie lives on.
        for dead in former.iter().rev().skip(1) {
            self.writers.remove(dead);
            self.cluster.nodes.remove(dead);
        }
    }

    fn work(&mut self, me: Incarnation) {
        let (random, log) = (&mut self.cluster.random, self.logs.get_mut(&me).unwrap());
        let writer = self.writers.get_mut(&me).unwrap();
        let pages = if self.has_long_chains { 3 } else { PAGES_PER_SLOT };
        let id = page((writer.slot * PAGES_PER_SLOT + random.random_range(0..pages)) * self.stride);
        let choice = match random.random_range(0..40) {
            10.. if self.has_long_chains && !random.random_ratio(1, 20) => 19,
            choice => choice,
        };
        let command = match choice {
            0..8 if log.appended < log.durable + 8 => {
                log.appended += 1;
                StorageCommand::Append {
                    index: log.appended - 1,
                    entry: entry(me, log.appended - 1),
                }
            }
            // The last entry is kept, so that a reader can tell where the log ends.
            8 if log.durable > log.trimmed + 30 => {
                log.trimmed = random.random_range(log.trimmed..log.durable);
                StorageCommand::Trim { before: log.trimmed }
            }
            choice @ 10..20 if writer.unsealed.is_empty() && !writer.busy.contains_key(&id) => {
                match writer.known.get(&id).filter(|_| choice > 11) {
                    None => {
                        writer.busy.insert(id, self.pages.entry(id).or_default().floor);
                        StorageCommand::ReadPage { page: id }
                    }
                    Some(base) => {
                        writer.counter += 1;
                        let version = PageVersion { epoch: Epoch(me.0), counter: writer.counter };
                        writer.busy.insert(id, Some(version));
                        let history = self.pages.get_mut(&id).unwrap();
                        history.has_empty_deltas = self.has_long_chains;
                        let write = history.invent(base.filter(|_| choice > 13), version);
                        StorageCommand::WritePage { page: id, version, write }
                    }
                }
            }
            _ => return,
        };
        self.cluster.start(me.0, command);
    }

    fn check(&mut self, me: Incarnation, event: StorageEvent) {
        let writer = self.writers.get_mut(&me).unwrap();
        match event {
            StorageEvent::Durable { end } => {
                let log = self.logs.get_mut(&me).unwrap();
                assert!(log.durable < end && end <= log.sealed_end.unwrap_or(log.appended));
                log.durable = end;
            }
            StorageEvent::Sealed { log } => {
                writer.unsealed.remove(&log);
                writer.reading.insert(log, None);
                self.cluster.start(me.0, StorageCommand::ReadLog { log, from: 0 });
            }
            StorageEvent::LogRead { log, entries, next } => {
                let history = self.logs.get_mut(&log).unwrap();
                let reached = writer.reading.get_mut(&log).unwrap();
                for bytes in entries {
                    let index =
                        str::from_utf8(&bytes).unwrap().split(' ').next().unwrap().parse().unwrap();
                    assert_eq!(bytes, entry(log, index));
                    let expected = reached.unwrap_or(0);
                    assert!((expected..=expected.max(history.trimmed)).contains(&index), "a gap");
                    *reached = Some(index + 1);
                }
                if let Some(from) = next {
                    return self.cluster.start(me.0, StorageCommand::ReadLog { log, from });
                }
                let end = writer.reading.remove(&log).unwrap().unwrap_or(0);
                assert!(end >= history.durable, "log {log} lost an acknowledged entry");
                assert_eq!(*history.sealed_end.get_or_insert(end), end, "log {log} has two ends");
            }
            StorageEvent::PageRead { page, stored } => {
                let history = self.pages.get_mut(&page).unwrap();
                let version = history.verify(stored);
                assert!(version >= writer.busy.remove(&page).unwrap(), "page {page} is stale");
                history.floor = history.floor.max(version);
                history.found.entry(me).or_insert(version);
                writer.known.insert(page, version);
            }
            StorageEvent::PageWritten { page } => {
                let (history, version) =
                    (self.pages.get_mut(&page).unwrap(), writer.busy.remove(&page).unwrap());
                let mut successors = history.found.range(Incarnation(me.0 + 1)..);
                assert!(
                    successors.all(|(_, found)| *found >= version),
                    "a zombie wrote page {page}"
                );
                history.floor = history.floor.max(version);
                writer.known.insert(page, version);
            }
            StorageEvent::PageNeedsImage { page } => {
                writer.busy.remove(&page).unwrap();
                writer.known.insert(page, None);
            }
            StorageEvent::SetAside { .. } | StorageEvent::Confirmed => {
                unreachable!("no writer asks for that")
            }
            StorageEvent::Fenced => {
                assert_ne!(self.lineages[writer.slot as usize].last(), Some(&me));
                self.writers.remove(&me);
                self.cluster.nodes.remove(&me);
            }
        }
    }

    pub fn step(&mut self, works: bool) {
        self.cluster.step();
        for me in self.writers.keys().copied().collect::<Vec<_>>() {
            if works {
                self.work(me);
            }
            for event in std::mem::take(&mut self.cluster.node(me.0).events) {
                self.check(me, event);
            }
        }
    }

    fn disturb_network(&mut self) {
        let stores = self.cluster.stores();
        let parties = [self.nodes(), stores.clone()].concat();
        let (store, other) = (self.pick(&stores), self.pick(&parties));
        let (from, to) = self.pick(&[(store, other), (other, store)]);
        let weather = self.pick(&[
            Weather::Held,
            Weather::Held,
            Weather::Cut,
            Weather::Rough(5),
            Weather::Rough(50),
        ]);
        self.cluster.set(from, to, weather);
    }

    fn disturb_store(&mut self, seed: u64) {
        let (store, lane) = (self.pick(&self.cluster.stores()), self.pick(&Lane::ALL));
        let has_recovered = self.cluster.status(self.scapegoat).is_ready()
            || !self.cluster.members().contains(&self.scapegoat);
        if !self.has_flipped && has_recovered {
            self.scapegoat = store;
        }
        let scapegoat = self.scapegoat;
        match self.cluster.random.random_range(0..12) {
            0 => self.cluster.crash(store),
            1 | 2 => self.cluster.boot(store),
            3 => self.cluster.stores().into_iter().for_each(|each| self.cluster.boot(each)),
            4 => self.cluster.disk(store, lane).platter().is_full = true,
            5 => drop(self.snapshots.insert(store, self.cluster.snapshot(store))),
            6 | 7 => self.cluster.boot_empty(scapegoat),
            8 | 9 => self
                .cluster
                .boot_from(scapegoat, self.snapshots.get(&scapegoat).cloned().unwrap_or_default()),
            _ if seed.is_multiple_of(3) => {
                self.has_flipped = true;
                let disk = self.cluster.disk(scapegoat, lane);
                (0..20).for_each(|_| disk.platter().flip_any_bit(&mut self.cluster.random));
            }
            _ => {}
        }
    }

    /// Stores come, go and stay away, and the leader changes, so that seats are always changing hands.
    fn change_stores(&mut self) {
        let store = self.pick(&self.cluster.members());
        let is_running = self.cluster.machine(store).store.is_some();
        match self.cluster.random.random_range(0..6000) {
            0..30 => self.cluster.leader = Some(store),
            30..32 if self.cluster.members().len() < 7 => {
                let zone = self.pick(&["a", "b", "c"]);
                self.cluster.add_store(self.cluster.map.stores[0].zone.as_ref().and(Some(zone)));
            }
            32..35 if is_running => _ = self.cluster.remove_store(store),
            35 => {
                self.cluster.crash(store);
                self.absentee = Some(store);
            }
            36..40 => {
                let is_refused = self.chance(2);
                self.cluster.refuse_calls(store, is_refused);
            }
            _ => {}
        }
    }

    fn repair_stores(&mut self) {
        for store in self.cluster.stores() {
            Lane::ALL
                .into_iter()
                .for_each(|lane| self.cluster.disk(store, lane).platter().is_full = false);
            if self.cluster.machine(store).store.is_none() && self.absentee != Some(store) {
                self.cluster.boot(store);
            }
        }
    }

    pub fn nodes(&self) -> Vec<Party> {
        self.writers.keys().map(|me| node(me.0)).collect()
    }

    /// All nodes are gone, with what they knew. New ones seal their logs and read them.
    pub fn replace_all_writers(&mut self) {
        let dead = Vec::from_iter(self.writers.keys().copied());
        (0..SLOTS).for_each(|slot| self.replace_writer(slot));
        self.writers.retain(|me, _| !dead.contains(me));
        self.cluster.nodes.retain(|me, _| !dead.contains(me));
    }

    /// Compares every acknowledged write. Returns false if the stores don't answer.
    pub fn audit(&mut self) -> bool {
        self.replace_all_writers();
        if !self.settles() {
            return false;
        }
        for (&id, history) in &self.pages {
            let me =
                self.lineages[(id.number / self.stride / PAGES_PER_SLOT) as usize].last().unwrap();
            self.writers.get_mut(me).unwrap().busy.insert(id, history.floor);
            self.cluster.start(me.0, StorageCommand::ReadPage { page: id });
        }
        self.settles()
    }

    /// Demands an answer to every command of every writer that has not been evicted.
    fn settle(&mut self) {
        assert!(self.settles(), "commands stay unanswered: {}", self.cluster.describe());
    }

    fn settles(&mut self) -> bool {
        for _ in 0..10_000 {
            self.step(false);
            let is_idle = |me: &Incarnation| {
                let Writer { unsealed, reading, busy, .. } = &self.writers[me];
                let LogHistory { appended, durable, .. } = self.logs[me];
                unsealed.is_empty() && reading.is_empty() && busy.is_empty() && appended == durable
            };
            if self.lineages.iter().filter_map(|lineage| lineage.last()).all(is_idle) {
                return true;
            }
        }
        false
    }

    fn run(mut self, seed: u64) {
        let (network_calm, store_calm) = (self.pick(&[10, 30, 100]), self.pick(&[60, 200, 600]));
        for _ in 0..STORMY_STEPS {
            self.step(true);
            if self.chance(network_calm) {
                self.disturb_network();
            }
            if self.chance(store_calm) {
                self.disturb_store(seed);
            }
            if self.chance(150) {
                self.cluster.heal();
            }
            if self.chance(100) {
                self.repair_stores();
            }
            if seed % 8 >= 4 {
                self.change_stores();
            }
            if self.chance(400) {
                let slot = self.cluster.random.random_range(0..SLOTS);
                self.replace_writer(slot);
            }
        }
        self.cluster.heal();
        self.absentee = None;
        self.repair_stores();
        self.settle();
        self.cluster.await_balance();

        // Left alone, every store gets a copy of everything: any one of them must do for the audit.
        (0..6000).for_each(|_| self.step(false));
        let survivor = self.pick(&self.cluster.stores());
        self.cluster.keep_only(survivor);
        (0..SLOTS).for_each(|slot| self.replace_writer(slot));
        self.settle();
        (0..600).for_each(|_| self.step(true));
        self.settle();
    }
}

impl PageHistory {
    fn invent(&mut self, base: Option<PageVersion>, version: PageVersion) -> PageWrite {
        let padding = "p".repeat(if base.is_some() { 20 } else { 700 });
        let bytes = Bytes::from(format!("[{}.{} {padding}]", version.epoch, version.counter));
        let is_empty = self.has_empty_deltas && base.is_some() && version.counter % 23 < 6;
        let bytes = if is_empty { Bytes::new() } else { bytes };
        let before = base.map(|base| &self.contents[&base]);
        let whole = before
            .map_or((bytes.to_vec(), 0), |(old, deltas)| ([old, &bytes[..]].concat(), deltas + 1));
        self.contents.insert(version, whole);
        match base {
            Some(base) => PageWrite::Delta { base, bytes },
            None => PageWrite::Image(bytes),
        }
    }

    fn verify(&self, stored: StoredPage) -> Option<PageVersion> {
        match stored {
            StoredPage::Present { version, bytes, deltas } => {
                let (expected, count) = &self.contents[&version];
                assert_eq!(expected[..], bytes);
                assert!(*count == deltas || self.has_empty_deltas, "{deltas} deltas, not {count}");
                Some(version)
            }
            StoredPage::Absent => None,
            StoredPage::Dropped => panic!("no tree was dropped"),
        }
    }
}

#[test]
fn nothing_acknowledged_is_lost_and_everything_is_answered() {
    storm(|_| None);
}

#[test]
fn nor_if_the_disks_take_their_time_and_finish_in_any_order() {
    storm(|seed| Some([15, 40, 70][seed as usize / 3 % 3]));
}

#[test]
fn nor_if_pages_have_long_chains_of_deltas() {
    let run = |seed: u64| {
        let mut run = Run { has_long_chains: true, ..Run::new(seed) };
        run.cluster.disk_speed = [None, Some(40)][seed as usize / 8 % 2];
        run.cluster.index_bytes = [None, Some(1 << 20)][seed as usize / 16 % 2];
        run.run(seed);
    };
    assert_eq!(Vec::from_iter(failing_seeds(run)), []);
}

/// A store's disk goes back to the state in which it once booted beside another's bad one.
#[test]
fn a_disk_that_is_put_back_later_is_not_held_against_an_earlier_trial() {
    let mut run = Run::new(244);
    run.cluster.disk_speed = Some(15);
    run.run(244);
}

fn storm(disk_speed: fn(u64) -> Option<u32>) {
    let run = |seed| {
        let mut run = Run::new(seed);
        run.cluster.disk_speed = disk_speed(seed);
        run.run(seed);
    };
    assert_eq!(Vec::from_iter(failing_seeds(run)), []);
}

pub fn failing_seeds(run: impl Fn(u64) + RefUnwindSafe) -> impl Iterator<Item = u64> {
    let seeds = std::env::var("STORE_SEEDS").unwrap_or_else(|_| "0..48".to_owned());
    let (first, last) = seeds.split_once("..").expect("STORE_SEEDS=first..last");
    let fails = move |&seed: &u64| {
        catch_unwind(|| run(seed)).inspect_err(|_| eprintln!("that was seed {seed}")).is_err()
    };
    (first.parse().unwrap()..last.parse().unwrap()).filter(fails)
}
