//! What each fault does to processes, links and disks.

use std::thread::{self, JoinHandle, sleep};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;

use super::{Campaign, Fault};
use crate::cluster::{Member, PASSWORD, STORES, wait_until};
use crate::connection::{Connection, PATIENCE};
use crate::history::now;
use crate::network::Service;

/// In milliseconds. A silent node's lease ends after 250, and it is evicted after about 300.
const ZOMBIES_PAUSE: std::ops::Range<u64> = 250..600;

impl Campaign {
    pub(super) fn inject(&mut self, fault: Fault) -> Result<()> {
        use Fault::*;
        let everyone = self.cluster.members();
        let (mut nodes, mut stores) = (self.cluster.nodes(), self.cluster.stores());
        self.rng.shuffle(&mut nodes);
        self.rng.shuffle(&mut stores);
        self.episode.ends_leases = fault.ends_leases();
        self.episode.fills_disks = matches!(
            fault,
            FillTwoStores | FillAllThenKill | FillAllDisks | FillAllDisksAndKillNode
        );
        if fault.strikes_several() {
            return self
                .strike_several(fault, &nodes, &stores)
                .map(|victims| self.note_victims(&victims));
        }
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
            | FillAllThenKill | WriteOffThenWipe | WriteOffThenRollBack | AddStores
            | AddAndRemoveStore | HealThenKill | HealInTurn | Zombies => nodes.clone(),
            _ => nodes[..1].to_vec(),
        };
        self.note_victims(&victims);
        // A schema change may deadlock with others, or spoil their snapshots, at any time.
        self.episode.is_graceful =
            matches!(fault, Calm | LeaveNode | LeaveOldest | LeaveHalf | HoldUpNode)
                && !self.load.schema_changes;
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
            Stutter | StutterOldest => (0..6).for_each(|turn| {
                self.cluster.signal(&victims, Signal::STOP);
                self.linger(if turn < 2 { 230..400 } else { 1000..1600 });
                self.cluster.signal(&victims, Signal::CONT);
                self.linger(50..500);
            }),
            CutFromAll | CutOldestFromAll => self.cluster.cut_both_ways(&victims, &everyone)?,
            ResetLinks => (0..8).for_each(|_| {
                network.reset();
                self.linger(20..600);
            }),
            CutFromPeers | CutOldestFromPeers => self.cluster.cut_both_ways(&victims, &nodes)?,
            CutFromStores => self.cluster.cut_both_ways(&victims, &stores)?,
            CutOutgoing => self.cluster.cut(&victims, &everyone)?,
            CutIncoming => self.cluster.cut(&everyone, &victims)?,
            CutOnePair => self.cluster.cut(&victims[..1], &victims[1..])?,
            CutMinority => self
                .cluster
                .cut_both_ways(&[nodes[0], store], &[&nodes[1..], &stores[1..]].concat())?,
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
            CutStore => self.cluster.cut_both_ways(&[store], &everyone)?,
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
            AddAndRemoveStore => {
                self.cluster.add_stores(1)?;
                self.linger(2000..2400);
                self.kill_in_handovers()?;
                self.cluster.tool(&["add-stores"])?;
                self.remove_last_store()?;
            }
            HealThenKill => self.heal_then_kill(stores[0], stores[1])?,
            HealInTurn => self.heal_in_turn(&nodes)?,
            Zombies => self.make_zombies(&nodes),
            KillBackup => self.restart_backup()?,
            CutRelay => {
                network.confine_cuts_to(Service::Relay);
                self.cluster.cut(&nodes, &nodes)?;
            }
            CutFromLogs | CutFromPages => {
                network.confine_cuts_to(if fault == CutFromLogs {
                    Service::Log
                } else {
                    Service::Page
                });
                self.cluster.cut_both_ways(&victims, &stores)?;
            }
            HoldUpNode => _ = self.hold_up(nodes[0])?.join(),
            HoldUpAndCut => {
                self.hold_up(nodes[0])?;
                self.linger(300..900);
                self.cluster.cut_both_ways(&victims, &everyone)?;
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
            _ => unreachable!("{fault:?} strikes several"),
        }
        if fault.ends_leases() {
            // The lease counts from here, since a cut takes a moment to make.
            self.episode.start = now();
        }
        Ok(())
    }

    fn note_victims(&mut self, victims: &[Member]) {
        let numbers = self.cluster.nodes().into_iter().enumerate();
        self.episode.victims =
            numbers.filter(|it| victims.contains(&it.1)).map(|it| it.0).collect();
    }

    /// By the steps of `docs/operations.md`.
    fn add_stores(&mut self) -> Result<()> {
        self.cluster.add_stores(STORES)?;
        self.linger(1500..2000);
        self.cluster.start(Member::Mover)?;
        for members in [self.cluster.stores(), self.cluster.nodes()] {
            self.linger(0..1000);
            self.cluster.kill(&[members[self.rng.usize(..members.len())]]);
            self.cluster.start_missing()?;
        }
        self.cluster.kill(&[Member::Mover]);
        self.cluster.wait_until_ready()?;
        self.cluster.start(Member::Mover)?;
        wait_until("the stores are added", || self.cluster.has_stopped(Member::Mover))
    }

    fn heal_then_kill(&mut self, first: Member, second: Member) -> Result<()> {
        self.cluster.add_stores(1)?;
        self.cluster.tool(&["add-stores"])?;
        self.lose_disk(first, false, None)?;
        wait_until("the others have rebuilt its share", || Ok(self.cluster.can_lose_a_store()))?;
        self.cluster.kill(&[second]);
        self.wait_for_commits(&[])?;
        self.cluster.start_missing()?;
        self.cluster.wait_until_ready()?;
        self.remove_last_store()
    }

    fn heal_in_turn(&mut self, nodes: &[Member]) -> Result<()> {
        self.cluster.add_stores((2 * STORES).saturating_sub(self.cluster.stores().len()))?;
        self.cluster.tool(&["add-stores"])?;
        let mut stores = self.cluster.stores();
        let leader = Member::Store(self.cluster.leading_zone());
        self.rng.shuffle(&mut stores);
        stores.sort_by_key(|&store| store != leader);
        let paused = self.rng.usize(..STORES);
        for (turn, &store) in stores[..STORES].iter().enumerate() {
            match turn == paused {
                true => self.cluster.signal(&[store], Signal::STOP),
                false => self.cluster.kill(&[store]),
            }
            wait_until("the store is missed", || Ok(!self.cluster.can_lose_a_store()))?;
            self.linger(0..4000);
            self.pause_for(&[nodes[turn % nodes.len()]], ZOMBIES_PAUSE);
            wait_until("its share is rebuilt", || Ok(self.cluster.can_lose_a_store()))?;
            self.wait_for_commits(&[])?;
        }
        // With no cache left, the three that remain must have everything.
        self.cluster.kill(nodes);
        nodes.iter().try_for_each(|&node| self.cluster.start(node))?;
        self.wait_for_commits(&[])
    }

    fn make_zombies(&mut self, nodes: &[Member]) {
        for (turn, &node) in nodes.iter().enumerate().take(4) {
            let leader = (turn % 2 == 1).then(|| Member::Store(self.cluster.leading_zone()));
            self.pause_for(&Vec::from_iter(leader.into_iter().chain([node])), ZOMBIES_PAUSE);
            self.linger(300..1000);
        }
    }

    fn remove_last_store(&mut self) -> Result<()> {
        self.cluster.start(Member::Remover)?;
        wait_until("the removal has begun", || Ok(self.cluster.is_removing_a_store()))?;
        self.linger(0..300);
        self.kill_in_handovers()?;
        wait_until("the store is removed", || self.cluster.has_stopped(Member::Remover))?;
        self.cluster.scrap_last_store()
    }

    fn kill_in_handovers(&mut self) -> Result<()> {
        let mut stores = self.cluster.stores();
        self.rng.shuffle(&mut stores);
        self.cluster.kill(&match self.rng.u8(..3) {
            0 => vec![stores[0], Member::Node(0)],
            1 => stores[..2].to_vec(),
            _ => self.cluster.members(),
        });
        self.cluster.start_missing()
    }

    fn restart_backup(&mut self) -> Result<()> {
        self.cluster.kill(&[Member::Backup]);
        self.cluster.start_missing()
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
            self.cluster.cut_both_ways(&[laggard], &self.cluster.members())?;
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
                3 => self.cluster.cut(&any, &everyone)?,
                4 => self.cluster.cut(&node, &any)?,
                5 => self.cluster.cut_both_ways(&node, &store)?,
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
}
