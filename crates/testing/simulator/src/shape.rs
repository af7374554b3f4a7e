//! What a seed draws: the cluster, its tunables, the faults and the workload.

use std::time::Duration;

use tidepool_base::shortcuts::ShortcutError;
use tidepool_base::{Shortcut, Shortcuts};
use tidepool_node::{CacheConfig, Config, Placement};
use tidepool_txn::Pushdown;

use crate::client::schema::KeyFilter;
use crate::client::{Ambush, Job};
use crate::faults::Fault;
use crate::full::{StoreFault, Trial};
use crate::network::Latency;
use crate::random::{Mix, Random};
use crate::sql;
use crate::time::{millis, seconds};

pub const MOST_NODES: usize = 24;
pub const MOST_STORES: usize = 9;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Stack {
    /// The shipped node, on models of the stores and the control plane.
    Ideal,
    /// The shipped node, quorum client, lease client, stores and lease keepers.
    Full,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Weather {
    Calm,
    /// Only faults that clients must not notice.
    Gentle,
    Stormy,
}

#[derive(Clone, Debug)]
pub struct Shape {
    /// Decides the course of the run.
    pub seed: u64,
    /// The seed that all the rest came from, which is usually the same.
    pub(crate) drawn_from: u64,
    pub stack: Stack,
    /// The name of a bug that is switched on.
    pub planted: Option<&'static str>,
    pub(crate) shortcuts: Shortcuts,
    /// Whether those that are `Live` are drawn anew now and then.
    pub(crate) turns_shortcuts: bool,
    pub(crate) weather: Weather,
    /// At the start. Up to two more may join.
    pub(crate) nodes: usize,
    pub(crate) stores: usize,
    /// The others are added while the run goes on.
    pub(crate) founding_stores: usize,
    pub(crate) has_zones: bool,
    /// How often stores compare themselves. If seldom, their differences have time to matter.
    pub(crate) comparison_interval: Duration,
    pub(crate) node: Config,
    pub(crate) quorum: tidepool_store_client::Config,
    /// Machines may be frozen with their clocks. An engine's replies may then be stale, but no answer to a SQL client is.
    pub(crate) broken_clocks: bool,
    nodes_per_machine: usize,
    pub(crate) network: Latency,
    /// Whether nodes of the full stack send frames by way of a relay.
    pub(crate) relays: bool,
    /// Whether a node's watcher outlives its crash, which a lost machine's does not.
    pub(crate) has_watchers: bool,
    /// A node of the full stack has from one to this many, drawn at each boot.
    pub(crate) most_threads: usize,
    pub(crate) disk: Latency,
    /// The longest that a node gathers input before it flushes.
    pub(crate) batching: Duration,
    pub(crate) prompt_view_percent: u32,
    /// Each round is a rush of work with a fault in it.
    pub(crate) rounds: usize,
    pub(crate) faults: Mix<Fault>,
    /// What follows the last round.
    pub(crate) ambushes: Vec<Ambush>,
    pub(crate) trials: Vec<Trial>,
    pub(crate) workload: Workload,
    /// If there is one, the clients do this, and `workload` only sets their pace.
    pub(crate) sql: Option<sql::Workload>,
    pub(crate) load: Load,
    /// How long a healed cluster may take over each demand. This catches hangs, not slowness.
    pub patience: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Load {
    Rushes,
    /// The same, but little of it, between trials of the stores.
    Outages,
    /// The faults strike a steady load, whose rate must come back.
    Steady,
    /// There are no faults, and the rate must last.
    Payday,
}

#[derive(Clone, Debug)]
pub struct Workload {
    pub jobs: Mix<Job>,
    /// Locks are taken in one order, so there are no deadlocks.
    pub orderly: bool,
    pub clients_per_node: usize,
    pub transactions_per_rush: usize,
    pub think_time: Duration,
    pub accounts: usize,
    pub items: usize,
    pub opening_balance: i64,
    pub most_transferred: usize,
    /// Of balances, which are integers if it is zero.
    pub scale: u8,
    pub most_rows_written: usize,
    pub key_filler: usize,
    pub row_filler: usize,
    pub hot_percent: u32,
    pub local_percent: u32,
    pub table_lock_percent: u32,
    pub impatient_percent: u32,
    pub unusual_guard_percent: u32,
    pub long_pause_per_mille: u32,
    /// Jobs that give way to one that empties pages.
    pub clearing_percent: u32,
    /// Most jobs give way to transfers that follow each other on hot rows.
    pub has_chains: bool,
}

impl Shape {
    pub(crate) fn machine_of(&self, process: usize) -> usize {
        process / self.nodes_per_machine
    }

    /// Naming a stack changes nothing else that the seed draws, except for the faults of stores.
    pub fn draw(seed: u64, stack: Option<Stack>) -> Shape {
        let random = &mut Random::new(seed);
        let drawn = random.pick(&[Stack::Ideal, Stack::Full]);
        let stack = stack.unwrap_or(drawn);
        let weather = match random.below(20) {
            0 => Weather::Calm,
            1..=5 => Weather::Gentle,
            _ => Weather::Stormy,
        };
        let nodes = match random.below(40) {
            0 => MOST_NODES,
            1..=2 => random.between(7..=MOST_NODES),
            3..=4 => 1,
            _ => random.between(2..=6),
        };
        let broken_clocks = weather == Weather::Stormy && random.percent(10);
        let mut latency = |usual, worst| Latency {
            usual: random.micros(usual),
            worst: random.millis(worst),
            slow_per_mille: random.pick(&[0, 2, 10, 50]),
        };
        let (network, disk) = (latency(30..=1000, 1..=20), latency(100..=4000, 5..=50));
        let founding_stores = if random.percent(10) { 6 } else { 3 };
        let of_stores = &mut Random::new(seed.rotate_left(32) ^ 1);
        let stores =
            founding_stores + if of_stores.percent(20) { 1 + seed as usize % 3 } else { 0 };
        let replays_lazily = Random::new(seed.rotate_left(16) ^ 12).percent(50);
        let trials = match (stack, weather) {
            (Stack::Full, Weather::Stormy) => {
                Trial::draw(&mut Random::new(seed.rotate_left(32) ^ 4))
            }
            _ => Vec::new(),
        };
        let mut node = node_config(random, seed);
        // That trial times the drain.
        if !trials.contains(&Trial::EvictionsInARow) {
            let delays = [0, 0, 400, 1200].map(millis);
            node.cache.drain_delay = Random::new(seed.rotate_left(16) ^ 13).pick(&delays);
        }
        Shape {
            seed,
            drawn_from: seed,
            planted: None,
            shortcuts: Shortcuts::DEFAULT.with(Shortcut::LazyReplay, replays_lazily),
            turns_shortcuts: false,
            stack,
            weather,
            nodes,
            stores,
            founding_stores,
            has_zones: seed.is_multiple_of(2),
            comparison_interval: of_stores.pick(&[millis(300), seconds(8)]),
            node,
            quorum: tidepool_store_client::Config {
                window_bytes: random.pick(&[8 << 10, 2 << 20]),
                backlog_bytes: random.pick(&[16 << 10, 4 << 20]),
            },
            broken_clocks,
            nodes_per_machine: Random::new(seed.rotate_left(16) ^ 9).pick(&[1, 1, 1, 2, 2, 100]),
            network,
            has_watchers: seed % 13 >= 10,
            relays: Random::new(seed.rotate_left(16) ^ 2).percent(50),
            most_threads: Random::new(seed.rotate_left(16) ^ 3).pick(&[1, 2, 3]),
            disk,
            batching: random.micros(0..=500),
            prompt_view_percent: random.pick(&[30, 90, 100]),
            rounds: random.between(2..=8),
            faults: faults(&mut random.fork(), stack, weather, broken_clocks),
            ambushes: ambushes(&mut Random::new(seed.rotate_left(32) ^ 2), weather),
            trials,
            workload: Workload::draw(random, seed, nodes),
            sql: None,
            load: Load::Rushes,
            patience: seconds(40),
        }
    }

    /// The same cluster and faults, under clients that speak SQL. Each of their jobs costs many of
    /// the others', so there are fewer, on fewer nodes.
    pub fn with_sql(mut self) -> Shape {
        self.sql = Some(sql::Workload::draw(&mut Random::new(self.seed.rotate_left(40) ^ 5)));
        self.nodes = self.nodes.min(8);
        self.workload.transactions_per_rush /= 2;
        let random = &mut Random::new(self.seed.rotate_left(40) ^ 6);
        let odds =
            [(Ambush::StrandChain, 40), (Ambush::OutstayInSql, 20), (Ambush::LosePageInSql, 15)]
                .into_iter();
        let laid = odds.filter(|it| self.weather == Weather::Stormy && random.percent(it.1));
        let frozen = self.broken_clocks.then_some(Ambush::WakeFrozen);
        self.ambushes = laid.map(|it| it.0).chain(frozen).collect();
        self
    }

    /// Like [`Self::with_sql`], under transactions that spill.
    pub fn with_spills(self) -> Shape {
        let mut shape = self.with_sql();
        let random = &mut Random::new(shape.seed.rotate_left(40) ^ 7);
        shape.sql = shape.sql.map(|workload| workload.with_batches(random));
        shape
    }

    /// Like [`Self::with_sql`], under blind transfers with ordered ids. In two seeds of three they rank whatever has come of that before.
    pub fn with_ranks(self) -> Shape {
        let mut shape = self.with_sql();
        let random = &mut Random::new(shape.seed.rotate_left(40) ^ 10);
        shape.sql = shape.sql.map(|workload| workload.with_ranks(random));
        shape.workload.clients_per_node = shape.workload.clients_per_node.max(3);
        let load = random.pick(&[Some(Shortcut::SeemBusy), Some(Shortcut::SeemCrowded), None]);
        shape.shortcuts = load.map_or(shape.shortcuts, |load| shape.shortcuts.with(load, true));
        shape
    }

    /// Like [`Self::with_sql`], where increments are lazy.
    pub fn with_turns(self) -> Shape {
        let mut shape = self.with_sql();
        let random = &mut Random::new(shape.seed.rotate_left(40) ^ 11);
        shape.sql = shape.sql.map(|workload| workload.with_turns(random));
        shape.workload.clients_per_node = shape.workload.clients_per_node.max(3);
        shape
    }

    /// Like [`Self::with_sql`], under the load of `sql/steady.rs`.
    pub fn with_steady_load(self) -> Shape {
        let mut shape = self.with_sql();
        let random = &mut Random::new(shape.seed.rotate_left(40) ^ 8);
        shape.sql = shape.sql.map(|workload| workload.with_only_pings(random));
        (shape.load, shape.rounds) = (Load::Steady, shape.rounds.min(2));
        (shape.ambushes, shape.trials) = Default::default();
        // Its tables and the catalog's journal grow, which must not slow it by itself.
        (shape.node.cache.cache_bytes, shape.node.cache.page_bytes) = (1 << 30, 8192);
        shape.node.cache.drain_delay = Duration::ZERO;
        // Only a slow sync lets a queue outlast its cause.
        shape.disk.usual = millis(4);
        shape
    }

    /// Nodes as they are shipped, under the load of `sql/payday.rs`.
    pub fn with_payday(self) -> Shape {
        Shape {
            load: Load::Payday,
            stack: Stack::Ideal,
            weather: Weather::Calm,
            nodes: 4,
            broken_clocks: false,
            node: Config::default(),
            ..self.with_steady_load()
        }
    }

    /// Three to nine stores under a light load, and one trial after another in which some of them are away.
    pub fn with_outages(mut self) -> Shape {
        let random = &mut Random::new(self.drawn_from.rotate_left(40) ^ 11);
        self.founding_stores = random.pick(&[3, 3, 6]);
        self.stores = self.founding_stores + random.below(4);
        (self.stack, self.weather, self.broken_clocks) = (Stack::Full, Weather::Stormy, false);
        self.faults = faults(&mut random.fork(), self.stack, self.weather, self.broken_clocks);
        (self.nodes, self.rounds, self.ambushes) = (self.nodes.min(3), 2, Vec::new());
        self.workload.transactions_per_rush = self.workload.transactions_per_rush.min(20);
        let trials =
            [Trial::CutBetweenZones, Trial::ReturnBesideAMissingStore, Trial::TwoDeadStores];
        self.trials = (0..6).map(|_| random.pick(&trials)).collect();
        self.load = Load::Outages;
        self
    }

    /// Takes a list like `TIDEPOOL_SHORTCUTS`, or `random`: a subset that the seed draws, and in half the seeds draws again and again.
    pub fn with_shortcuts(mut self, changes: &str) -> Result<Shape, ShortcutError> {
        if changes == "random" {
            self.shortcuts = Shortcuts::drawn(self.drawn_from);
            self.turns_shortcuts = Random::new(self.drawn_from.rotate_left(24) ^ 9).percent(50);
        } else {
            self.shortcuts = self.shortcuts.changed(changes)?;
        }
        Ok(self)
    }

    pub fn with_times_the_clients(mut self, factor: usize) -> Shape {
        self.workload.clients_per_node *= factor;
        self
    }

    pub fn with_chains(mut self) -> Shape {
        self.workload.has_chains = true;
        self.workload.hot_percent = self.workload.hot_percent.max(50);
        self.workload.clients_per_node = self.workload.clients_per_node.max(3);
        self
    }

    /// What makes the nodes' [`Pushdown`], which must understand the clients' programs.
    pub(crate) fn pushdown(&self) -> fn() -> Box<dyn Pushdown> {
        if self.sql.is_some() { sql::pushdown } else { || Box::new(KeyFilter) }
    }

    /// The arguments that replay it.
    pub fn name(&self) -> String {
        let stack = format!("{:?}", self.stack).to_lowercase();
        let sql = match &self.sql {
            None if self.load == Load::Outages => " --outages",
            None => "",
            Some(_) if self.load == Load::Steady => " --steady",
            Some(_) if self.load == Load::Payday => " --payday",
            Some(workload) if workload.has_batches => " --spills",
            Some(workload) if workload.has_ranks => " --ranks",
            Some(workload) if workload.increments == "lazy" => " --turns",
            Some(_) => " --sql",
        };
        let chains = if self.workload.has_chains { " --chains" } else { "" };
        let like = (self.drawn_from != self.seed).then(|| format!(" --like {}", self.drawn_from));
        let plant = self.planted.map(|name| format!(" --plant {name}")).unwrap_or_default();
        let shortcuts = match self.shortcuts {
            _ if self.turns_shortcuts => " --shortcuts random".to_owned(),
            Shortcuts::DEFAULT => " --shortcuts all=default".to_owned(),
            others => format!(" --shortcuts all=default,{others}"),
        };
        format!(
            "--seed {} --stack {stack}{sql}{chains}{shortcuts}{plant}{}",
            self.seed,
            like.unwrap_or_default()
        )
    }
}

fn node_config(random: &mut Random, seed: u64) -> Config {
    Config {
        serves_feed: seed % 11 == 6,
        cache: CacheConfig {
            placement: random.pick(&[Placement::Pages, Placement::Operations, Placement::Adaptive]),
            cache_bytes: random.pick(&[4 << 10, 16 << 10, 64 << 10, 1 << 30]),
            page_bytes: random.pick(&[128, 256, 512, 2048, 8192]),
            checkpoint_lag: random.millis(2..=2000),
            most_punctual_pages: if seed.is_multiple_of(8) {
                2
            } else {
                CacheConfig::default().most_punctual_pages
            },
            most_writes_after_replay: if seed % 5 == 2 {
                64
            } else {
                CacheConfig::default().most_writes_after_replay
            },
            deltas_per_image: random.scaled(1..=48) as u32,
            rounds_before_waiver: if seed % 4 == 3 {
                CacheConfig::default().rounds_before_waiver
            } else {
                2
            },
            busy_tail_writes: if seed.is_multiple_of(3) {
                1
            } else {
                CacheConfig::default().busy_tail_writes
            },
            pages_per_sweep: [1, 3, 1, 16, CacheConfig::default().pages_per_sweep]
                [seed as usize % 5],
            max_pending_bytes: if seed % 7 == 5 {
                1 << (8 + seed / 7 % 8)
            } else {
                CacheConfig::default().max_pending_bytes
            },
            ..CacheConfig::default()
        },
        // Small commits use gaps too, except in a fifth of the seeds, which run as shipped.
        least_rows_per_gap: if seed % 5 == 4 { Config::default().least_rows_per_gap } else { 2 },
        max_log_bytes: random.pick(&[16 << 10, 256 << 10, 64 << 20]),
        round_interval: random.pick(&[millis(10), millis(50), millis(50)]),
        max_snapshot_age: random.pick(&[millis(500), seconds(3600), seconds(3600)]),
        patience: random.pick(&[seconds(3), seconds(10)]),
        timestamps_per_epoch: if seed % 23 == 22 {
            500
        } else {
            Config::default().timestamps_per_epoch
        },
    }
}

fn faults(random: &mut Random, stack: Stack, weather: Weather, broken_clocks: bool) -> Mix<Fault> {
    let mut faults = Fault::GENTLE.to_vec();
    if weather == Weather::Stormy {
        faults.extend(Fault::HARSH);
    }
    if broken_clocks {
        faults.extend([Fault::FreezeClock; 12]);
    }
    if stack == Stack::Full {
        faults.extend(StoreFault::ONE_AT_A_TIME.map(Fault::Store));
    }
    if stack == Stack::Full && weather == Weather::Stormy {
        faults.extend([Fault::Store(StoreFault::TakeTurns); 5]);
    }
    Mix::draw(random, &faults)
}

fn ambushes(random: &mut Random, weather: Weather) -> Vec<Ambush> {
    let is_harsh = weather == Weather::Stormy && random.percent(60);
    let harsh = is_harsh.then(|| random.pick(&Ambush::HARSH));
    let gentle = (weather != Weather::Calm && random.percent(30)).then_some(Ambush::Undercut);
    let last = [Ambush::OrphanLog, Ambush::Surrender].into_iter();
    let last = last.filter(|_| weather == Weather::Stormy && random.percent(15));
    let mut all: Vec<_> = harsh.into_iter().chain(gentle).chain(last).collect();
    all.extend((weather != Weather::Calm && random.percent(30)).then_some(Ambush::Overtake));
    let odds = [(Ambush::EndInRelock, 4), (Ambush::AskTheDead, 15)].into_iter();
    all.extend(odds.filter(|it| weather == Weather::Stormy && random.percent(it.1)).map(|it| it.0));
    all.extend((weather != Weather::Calm && random.percent(20)).then_some(Ambush::SlowHandover));
    let is_laid = weather == Weather::Stormy && random.percent(25);
    all.extend(is_laid.then_some(Ambush::HandoverToTheDead));
    all.extend((weather != Weather::Calm && random.percent(15)).then_some(Ambush::Recall));
    let odds = [(Ambush::RefillEmptiedRange, 25), (Ambush::LosePage, 15)].into_iter();
    all.extend(odds.filter(|it| weather == Weather::Stormy && random.percent(it.1)).map(|it| it.0));
    all
}

impl Workload {
    fn draw(random: &mut Random, seed: u64, nodes: usize) -> Workload {
        Workload {
            jobs: Mix::draw(random, &Job::ALL),
            orderly: random.percent(40),
            clients_per_node: random.between(1..=(40 / nodes).clamp(2, 8)),
            transactions_per_rush: random.scaled(60..=500),
            think_time: random.micros(0..=5000),
            accounts: random.scaled(2..=300),
            items: random.scaled(4..=400),
            opening_balance: random.pick(&[3, 10, 30, 1000]),
            most_transferred: random.scaled(1..=12),
            scale: random.pick(&[0, 2]),
            most_rows_written: random.scaled(4..=200),
            key_filler: random.pick(&[0, 0, 9, 40]),
            row_filler: random.pick(&[0, 10, 60, 600]),
            hot_percent: random.pick(&[0, 10, 50, 90]),
            local_percent: random.pick(&[0, 0, 80, 100]),
            table_lock_percent: random.pick(&[0, 30, 100]),
            impatient_percent: random.pick(&[0, 1, 5, 20]),
            unusual_guard_percent: random.pick(&[0, 10, 40]),
            long_pause_per_mille: random.pick(&[0, 0, 2, 10]),
            has_chains: false,
            clearing_percent: Random::new(seed.rotate_left(48) ^ 3).pick(&[0, 0, 0, 3, 10, 25]),
        }
    }
}
