//! Faults, one after another, on a cluster under load.

use std::thread::{self, JoinHandle, sleep};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use rustix::process::Signal;

use crate::cluster::{Cluster, Member, PASSWORD, STORES, Shape};
use crate::connection::{Connection, PATIENCE};
use crate::history::{Episode, History, now};
use crate::network::Service;
use crate::recorder::{Load, Recorder};

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Fault {
    /// Nothing, for comparison
    Calm,
    /// SIGTERM, and then a join
    LeaveNode,
    LeaveOldest,
    LeaveHalf,
    LeaveAllNodes,
    /// One node dies while another hands its pages over
    KillDuringLeave,
    /// A node dies while it hands its pages over
    KillLeaver,
    KillNode,
    /// The oldest node serves timestamps
    KillOldest,
    KillHalf,
    KillAllNodes,
    /// A second kill as soon as the first eviction is seen
    KillInRecovery,
    /// For ten seconds, as all pauses of nodes
    PauseNode,
    PauseOldest,
    PauseHalf,
    PauseAllNodes,
    /// Pauses that end just about when the lease does
    Stutter,
    /// Every connection between processes breaks, over and over
    ResetLinks,
    CutFromAll,
    CutOldestFromAll,
    CutFromPeers,
    CutFromStores,
    /// No one hears the node
    CutOutgoing,
    /// The node hears no one, so the stores take appends that it never learns of
    CutIncoming,
    /// One node does not hear one other
    CutOnePair,
    /// A node and a store on one side, and the rest on the other
    CutMinority,
    KillStore,
    PauseStore,
    /// Many short pauses
    SlowStore,
    CutStore,
    WipeStore,
    /// A wiped store is killed again while it catches up, and so is a peer
    KillInCatchUp,
    /// A store comes back with an older copy of its disk
    RollBackStore,
    /// Under a running store, which then restarts
    FlipBits,
    KillTwoStores,
    PauseTwoStores,
    /// One store lags, and then a second loses its disk as all nodes die
    LagThenWipe,
    /// The same, with an older copy of the disk
    LagThenRollBack,
    KillEverything,
    /// Kills, pauses and cuts that overlap at random
    Storm,
    /// The oldest node also relays small frames for the others
    CutOldestFromPeers,
    StutterOldest,
    /// Only the links to that relay
    CutRelay,
    /// A node keeps its links to the control plane, and loses those to the logs
    CutFromLogs,
    CutFromPages,
    /// A statement keeps an event loop busy for longer than a lease
    HoldUpNode,
    /// The same, and meanwhile the node is cut off
    HoldUpAndCut,
    /// A disk has no space left, and then its store restarts
    FillStore,
    FillTwoStores,
    /// Every disk has no space left, and then everything is killed
    FillAllThenKill,
    /// A second kill after one to four seconds, while the first recovery's pages are still unsaved
    KillInTurn,
    /// The same, but the first node leaves on SIGTERM
    KillAfterLeave,
    /// One store dies. While it is being written off, or soon after, a second returns empty
    WriteOffThenWipe,
    /// The same, with an older copy of the disk
    WriteOffThenRollBack,
    /// Three more stores take their share of the pages, while a store, a node and the command die.
    /// It is only done if it is named, and is not for use with faults of two stores
    AddStores,
    /// The backup is killed and started again. It needs `--backup`
    KillBackup,
}

impl Fault {
    pub fn needs_relays(self) -> bool {
        use Fault::*;
        matches!(
            self,
            ResetLinks
                | CutFromAll
                | CutOldestFromAll
                | CutFromPeers
                | CutFromStores
                | CutOutgoing
                | CutIncoming
                | CutOnePair
                | CutMinority
                | CutStore
                | LagThenWipe
                | LagThenRollBack
                | Storm
                | CutOldestFromPeers
                | CutRelay
                | CutFromLogs
                | CutFromPages
                | HoldUpAndCut
        )
    }

    pub fn needs_small_disks(self) -> bool {
        matches!(self, Fault::FillStore | Fault::FillTwoStores | Fault::FillAllThenKill)
    }
}

pub struct Campaign {
    cluster: Cluster,
    recorder: Recorder,
    rng: Rng,
    changes_schema: bool,
    has_backup: bool,
    episode: Episode,
}

impl Campaign {
    /// Creates a cluster, and runs the faults until they are done or it fails to recover from one.
    /// The books are read and the pages checked at the end, and again after everything is killed.
    pub fn run(shape: &Shape, load: &Load, faults: &[Fault]) -> Result<History> {
        let mut cluster = Cluster::create(shape)?;
        wait_until("the cluster is created", || cluster.has_stopped(Member::Operator))?;
        wait_until_ready(&mut cluster)?;
        let recorder = Recorder::start(cluster.endpoints(), PASSWORD, load)?;
        if shape.backup {
            cluster.start(Member::Backup)?;
        }
        let rng = Rng::with_seed(!load.seed);
        let mut campaign = Campaign {
            cluster,
            recorder,
            rng,
            changes_schema: load.schema_changes,
            has_backup: shape.backup,
            episode: Episode::default(),
        };
        let mut history = History::default();
        let outcome = campaign.wait_for_commits(&[]).and_then(|()| {
            faults.iter().try_for_each(|&fault| {
                let outcome = campaign.suffer(fault).context(format!("{fault:?}"));
                history.episodes.push(Episode { end: now(), ..campaign.episode.clone() });
                history.counters = campaign.cluster.read_counters();
                outcome
            })
        });
        history.operations = campaign.recorder.stop();
        if let Err(error) = outcome.and_then(|()| campaign.close_books(&mut history)) {
            history.breakdowns.push(format!("{error:#}"));
        }
        history.breakdowns.extend(campaign.cluster.panics());
        Ok(history)
    }

    fn close_books(&mut self, history: &mut History) -> Result<()> {
        history.books.push(self.recorder.read_books(0)?);
        history.damage.extend(self.cluster.damage()?);
        if self.has_backup {
            let end = jiff::Timestamp::now();
            wait_until("the last commit is archived", || self.cluster.has_archived(end))?;
            self.cluster.kill(&[Member::Backup]);
        }
        self.cluster.kill(&self.cluster.members());
        self.cluster.start_missing()?;
        history.books.push(self.recorder.read_books(1)?);
        wait_until_ready(&mut self.cluster)?;
        history.damage.extend(self.cluster.damage()?);
        if self.has_backup { self.restore(history) } else { Ok(()) }
    }

    /// A node and a store die during the restore, and then the command itself.
    fn restore(&mut self, history: &mut History) -> Result<()> {
        let mut cluster = self.cluster.successor()?;
        wait_until("the new cluster is created", || cluster.has_stopped(Member::Operator))?;
        wait_until_ready(&mut cluster)?;
        cluster.start(Member::Restore)?;
        for victim in [Member::Node(0), Member::Store(1)] {
            self.linger(500..2500);
            cluster.kill(&[victim]);
            cluster.start_missing()?;
        }
        self.linger(0..2000);
        if !cluster.has_stopped(Member::Restore)? {
            cluster.kill(&[Member::Restore]);
            cluster.start(Member::Restore)?;
        }
        wait_until("the restore is done", || cluster.has_stopped(Member::Restore))?;
        wait_until_ready(&mut cluster)?;
        history.books.push(self.recorder.read_books(0)?);
        history.damage.extend(cluster.damage()?);
        history.breakdowns.extend(cluster.panics());
        Ok(())
    }

    /// By the steps of `docs/operations.md`.
    fn add_stores(&mut self) -> Result<()> {
        self.cluster.add_group()?;
        for node in self.cluster.nodes() {
            self.cluster.signal(&[node], Signal::TERM);
            self.wait_until_gone(&[node])?;
            self.cluster.start(node)?;
            wait_until("the node is back", || self.cluster.is_ready(node))?;
        }
        self.restart_backup()?;
        self.cluster.start(Member::Mover)?;
        for members in [self.cluster.stores(), self.cluster.nodes()] {
            self.linger(0..1000);
            self.cluster.kill(&[members[self.rng.usize(..members.len())]]);
            self.cluster.start_missing()?;
        }
        self.cluster.kill(&[Member::Mover]);
        wait_until_ready(&mut self.cluster)?;
        self.cluster.start(Member::Mover)?;
        wait_until("the stores are added", || self.cluster.has_stopped(Member::Mover))
    }

    fn restart_backup(&mut self) -> Result<()> {
        self.cluster.kill(&[Member::Backup]);
        if self.has_backup { self.cluster.start(Member::Backup) } else { Ok(()) }
    }

    fn suffer(&mut self, fault: Fault) -> Result<()> {
        if fault.needs_relays() {
            wait_until("all callers are known", || Ok(self.cluster.network.knows_its_callers()))?;
        }
        self.episode = Episode { name: format!("{fault:?}"), start: now(), ..Episode::default() };
        self.inject(fault)?;
        self.episode.healed = now();
        self.repair()?;
        wait_until_ready(&mut self.cluster)?;
        self.wait_for_commits(&[])?;
        // Let the nodes that came back gather dirty pages and copies.
        self.linger(500..1500);
        Ok(())
    }

    fn repair(&mut self) -> Result<()> {
        self.cluster.network.heal();
        self.cluster.free_disks();
        self.cluster.signal(&self.cluster.members(), Signal::CONT);
        self.cluster.start_missing()
    }

    fn inject(&mut self, fault: Fault) -> Result<()> {
        use Fault::*;
        let everyone = self.cluster.members();
        let (mut nodes, mut stores) = (self.cluster.nodes(), self.cluster.stores());
        self.rng.shuffle(&mut nodes);
        self.rng.shuffle(&mut stores);
        let victims = match fault {
            Calm | ResetLinks | SlowStore | KillInCatchUp | KillStore | PauseStore | CutStore
            | WipeStore | RollBackStore | FlipBits | CutRelay | HoldUpNode | FillStore
            | KillBackup => {
                vec![]
            }
            LeaveOldest | KillOldest | PauseOldest | CutOldestFromAll | CutOldestFromPeers
            | StutterOldest => vec![self.oldest_node()?],
            LeaveHalf | KillHalf | PauseHalf => nodes[..nodes.len().div_ceil(2)].to_vec(),
            KillInRecovery | KillDuringLeave | CutOnePair | KillInTurn | KillAfterLeave => {
                nodes[..2].to_vec()
            }
            LeaveAllNodes | KillAllNodes | PauseAllNodes | KillTwoStores | PauseTwoStores
            | LagThenWipe | LagThenRollBack | KillEverything | Storm | FillTwoStores
            | FillAllThenKill | WriteOffThenWipe | WriteOffThenRollBack | AddStores => {
                nodes.clone()
            }
            _ => nodes[..1].to_vec(),
        };
        let numbers = self.cluster.nodes().into_iter().enumerate();
        self.episode.victims =
            numbers.filter(|it| victims.contains(&it.1)).map(|it| it.0).collect();
        // A schema change may deadlock with others, or spoil their snapshots, at any time.
        self.episode.is_graceful =
            matches!(fault, Calm | LeaveNode | LeaveOldest | LeaveHalf | HoldUpNode)
                && !self.changes_schema;
        self.episode.ends_leases = matches!(
            fault,
            CutFromAll
                | CutOldestFromAll
                | CutFromStores
                | CutOutgoing
                | CutIncoming
                | CutMinority
                | KillTwoStores
                | PauseTwoStores
                | HoldUpAndCut
        );
        self.episode.fills_disks = matches!(fault, FillTwoStores | FillAllThenKill);
        let (network, store) = (self.cluster.network.clone(), stores[0]);
        match fault {
            Calm => {}
            LeaveNode | LeaveOldest | LeaveHalf | LeaveAllNodes => {
                self.cluster.signal(&victims, Signal::TERM);
                self.wait_until_gone(&victims)?;
            }
            KillDuringLeave | KillLeaver => {
                self.cluster.signal(&victims[..1], Signal::TERM);
                self.linger(0..150);
                self.cluster.kill(&victims[victims.len() - 1..]);
                self.wait_until_gone(&victims)?;
            }
            KillNode | KillOldest | KillHalf | KillAllNodes => self.cluster.kill(&victims),
            KillInTurn | KillAfterLeave => {
                match fault {
                    KillInTurn => self.cluster.kill(&victims[..1]),
                    _ => self.cluster.signal(&victims[..1], Signal::TERM),
                }
                self.linger(1000..4000);
                self.cluster.kill(&victims[1..]);
                self.wait_until_gone(&victims)?;
            }
            KillInRecovery => self.kill_in_recovery(victims[0], victims[1])?,
            PauseNode | PauseOldest | PauseHalf | PauseAllNodes => {
                self.cluster.signal(&victims, Signal::STOP)
            }
            Stutter | StutterOldest => (0..4).for_each(|_| {
                self.cluster.signal(&victims, Signal::STOP);
                self.linger(1000..1600);
                self.cluster.signal(&victims, Signal::CONT);
                self.linger(50..500);
            }),
            CutFromAll | CutOldestFromAll => network.cut_both_ways(&victims, &everyone),
            ResetLinks => (0..8).for_each(|_| {
                network.reset();
                self.linger(20..600);
            }),
            CutFromPeers | CutOldestFromPeers => network.cut_both_ways(&victims, &nodes),
            CutFromStores => network.cut_both_ways(&victims, &stores),
            CutOutgoing => network.cut(&victims, &everyone),
            CutIncoming => network.cut(&everyone, &victims),
            CutOnePair => network.cut(&victims[..1], &victims[1..]),
            CutMinority => {
                network.cut_both_ways(&[nodes[0], store], &[&nodes[1..], &stores[1..]].concat())
            }
            KillStore => self.cluster.kill(&[store]),
            PauseStore => self.cluster.signal(&[store], Signal::STOP),
            SlowStore => (0..10).for_each(|_| {
                self.cluster.signal(&[store], Signal::STOP);
                self.linger(50..700);
                self.cluster.signal(&[store], Signal::CONT);
                self.linger(5..50);
            }),
            KillInCatchUp => {
                self.lose_disk(store, false, None)?;
                self.cluster.start_missing()?;
                self.linger(20..300);
                self.cluster.kill(&stores[..2]);
                self.cluster.start_missing()?;
            }
            CutStore => network.cut_both_ways(&[store], &everyone),
            WipeStore | RollBackStore => self.lose_disk(store, fault == RollBackStore, None)?,
            LagThenWipe | LagThenRollBack => {
                self.lose_disk(store, fault == LagThenRollBack, Some(stores[1]))?
            }
            WriteOffThenWipe | WriteOffThenRollBack => {
                self.write_off_then_lose_disk(&stores, fault == WriteOffThenRollBack)?
            }
            FlipBits => {
                self.cluster.flip_bits(store, &mut self.rng)?;
                self.linger(1000..2000);
                self.cluster.is_ready(store)?;
                self.cluster.kill(&[store]);
            }
            KillTwoStores => self.cluster.kill(&stores[..2]),
            PauseTwoStores => self.cluster.signal(&stores[..2], Signal::STOP),
            KillEverything => self.cluster.kill(&everyone),
            Storm => self.storm()?,
            AddStores => self.add_stores()?,
            KillBackup => self.restart_backup()?,
            CutRelay => {
                network.confine_cuts_to(Service::Relay);
                network.cut(&nodes, &nodes);
            }
            CutFromLogs | CutFromPages => {
                network.confine_cuts_to(if fault == CutFromLogs {
                    Service::Log
                } else {
                    Service::Page
                });
                network.cut_both_ways(&victims, &stores);
            }
            HoldUpNode => _ = self.hold_up(nodes[0])?.join(),
            HoldUpAndCut => {
                self.hold_up(nodes[0])?;
                self.linger(300..900);
                // The lease counts from here.
                self.episode.start = now();
                network.cut_both_ways(&victims, &everyone);
            }
            FillStore => {
                self.fill_disks(&[store])?;
                self.cluster.kill(&[store]);
                self.cluster.start_missing()?;
            }
            FillTwoStores => self.fill_disks(&stores[..2])?,
            FillAllThenKill => {
                self.fill_disks(&stores)?;
                self.cluster.kill(&everyone);
                self.cluster.start_missing()?;
            }
        }
        let least = match fault {
            PauseNode | PauseOldest | PauseHalf | PauseAllNodes => 10,
            _ if self.episode.ends_leases => 4,
            Calm | CutFromPeers | CutOnePair | PauseStore | CutStore => 3,
            CutOldestFromPeers | CutRelay | FillStore | FillAllThenKill => 3,
            CutFromLogs | CutFromPages => 5,
            _ => 0,
        };
        let repair_at = Instant::now() + Duration::from_secs(least);
        // The others must go on while the fault lasts.
        self.wait_for_commits(&self.episode.victims)?;
        sleep(repair_at.saturating_duration_since(Instant::now()));
        Ok(())
    }

    /// A recovery fails nothing that a survivor's client could watch, so the second victim's log
    /// tells when it has heard of the eviction.
    fn kill_in_recovery(&mut self, first: Member, second: Member) -> Result<()> {
        let before = self.cluster.recoveries_begun(second)?;
        self.cluster.kill(&[first]);
        let start = Instant::now();
        while self.cluster.recoveries_begun(second)? == before {
            ensure!(start.elapsed() < PATIENCE, "no recovery began");
            sleep(Duration::from_millis(1));
        }
        self.linger(0..10);
        self.cluster.kill(&[second]);
        Ok(())
    }

    /// With a `laggard`, the last commits are on `store` and on just one other, and in no cache.
    fn lose_disk(&mut self, store: Member, has_copy: bool, laggard: Option<Member>) -> Result<()> {
        if has_copy {
            self.cluster.signal(&[store], Signal::STOP);
            self.cluster.copy_disk(store)?;
            self.cluster.signal(&[store], Signal::CONT);
            self.linger(1000..2000);
        }
        if let Some(laggard) = laggard {
            self.cluster.network.cut_both_ways(&[laggard], &self.cluster.members());
            self.wait_for_commits(&[])?;
            self.linger(1000..3000);
            self.cluster.kill(&[self.cluster.nodes(), vec![store, laggard]].concat());
        }
        self.cluster.kill(&[store]);
        if has_copy { self.cluster.restore_disk(store) } else { self.cluster.wipe(store) }
    }

    /// The third store lags at first, so it must copy from the second to stand in for the first.
    fn write_off_then_lose_disk(&mut self, stores: &[Member], has_copy: bool) -> Result<()> {
        if has_copy {
            self.cluster.signal(&stores[1..2], Signal::STOP);
            self.cluster.copy_disk(stores[1])?;
            self.cluster.signal(&stores[1..2], Signal::CONT);
        }
        self.cluster.signal(&stores[2..], Signal::STOP);
        self.linger(500..1500);
        self.cluster.kill(&stores[..1]);
        self.cluster.signal(&stores[2..], Signal::CONT);
        self.linger(0..2500);
        self.cluster.kill(&[&self.cluster.nodes(), &stores[1..2]].concat());
        match has_copy {
            true => self.cluster.restore_disk(stores[1])?,
            false => self.cluster.wipe(stores[1])?,
        }
        for member in [&stores[1..2], &self.cluster.nodes()].concat() {
            self.cluster.start(member)?;
        }
        self.linger(1000..4000);
        Ok(())
    }

    /// One row is computed without a pause, for some seconds.
    fn hold_up(&self, node: Member) -> Result<JoinHandle<()>> {
        let Member::Node(number) = node else { unreachable!("victims are nodes") };
        let mut connection =
            Connection::open(&self.cluster.endpoints()[number], PASSWORD).context("no login")?;
        let sql = format!("SELECT {}", ["length(md5(repeat('x', 20000000)))"; 64].join(", "));
        Ok(thread::spawn(move || _ = connection.query(&sql)))
    }

    fn fill_disks(&mut self, stores: &[Member]) -> Result<()> {
        stores.iter().try_for_each(|&store| self.cluster.fill_disk(store))?;
        self.linger(8000..12000);
        Ok(())
    }

    fn storm(&mut self) -> Result<()> {
        let everyone = self.cluster.members();
        let nodes = self.cluster.nodes();
        for _ in 0..16 {
            let any = [everyone[self.rng.usize(..everyone.len())]];
            let node = [nodes[self.rng.usize(..nodes.len())]];
            let store = [Member::Store(self.rng.usize(..STORES))];
            match self.rng.u8(..11) {
                0 => self.cluster.kill(&any),
                1 => self.cluster.kill(&node),
                2 => self.cluster.signal(&any, Signal::STOP),
                3 => self.cluster.network.cut(&any, &everyone),
                4 => self.cluster.network.cut(&node, &any),
                5 => self.cluster.network.cut_both_ways(&node, &store),
                6 => self.cluster.network.reset(),
                _ => self.repair()?,
            }
            self.linger(0..1400);
        }
        Ok(())
    }

    fn oldest_node(&self) -> Result<Member> {
        let sql = "SELECT substr(name, 5) FROM tidepool_members WHERE serves_timestamps";
        let mut oldest = None;
        wait_until("the oldest node is known", || {
            let connection = Connection::open(&self.cluster.endpoints()[0], PASSWORD);
            oldest = connection.and_then(|mut it| it.query(sql).ok()?.concat().pop());
            Ok(oldest.is_some())
        })?;
        Ok(Member::Node(oldest.unwrap_or_default() as usize))
    }

    fn wait_until_gone(&mut self, nodes: &[Member]) -> Result<()> {
        let mut wait = |node| wait_until("a node has left", || self.cluster.has_stopped(node));
        nodes.iter().try_for_each(|&node| wait(node))
    }

    fn wait_for_commits(&self, except: &[usize]) -> Result<()> {
        let since = now();
        (0..self.cluster.nodes().len()).filter(|node| !except.contains(node)).try_for_each(|node| {
            let what = format!("node{node} commits");
            wait_until(&what, || Ok(self.recorder.has_committed_since(node, since)))
        })
    }

    fn linger(&mut self, milliseconds: std::ops::Range<u64>) {
        sleep(Duration::from_millis(self.rng.u64(milliseconds)));
    }
}

fn wait_until_ready(cluster: &mut Cluster) -> Result<()> {
    for member in cluster.members() {
        wait_until(&format!("{member:?} is ready"), || cluster.is_ready(member))?;
    }
    Ok(())
}

fn wait_until(what: &str, mut holds: impl FnMut() -> Result<bool>) -> Result<()> {
    let start = Instant::now();
    while !holds()? {
        ensure!(start.elapsed() < PATIENCE, "gave up waiting until {what}");
        sleep(Duration::from_millis(20));
    }
    Ok(())
}
