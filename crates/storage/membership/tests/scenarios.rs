//! Nodes and keepers on a pretended clock and network, under a consensus that the test controls.
//! Every step checks that no evicted incarnation holds a lease.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use tidepool_base::control::{ControlCommand, ControlEvent, Duty, Slowness};
use tidepool_base::storage::Reach;
use tidepool_base::{Build, ClusterId, Epoch, Incarnation, Moment, StoreId};
use tidepool_membership::timing::TOLERATED_SILENCE;
use tidepool_membership::{
    Caller, Changes, Command, Electorate, Identity, Keeper, KeeperOutput, LeaseClient, LeaseEvent,
    ProcessId, Proposal, State, wants_relay,
};

const STEP_MILLIS: u64 = 5;

struct Node {
    name: String,
    client: LeaseClient,
    incarnation: Option<Incarnation>,
    lease_until: Moment,
    retired: Vec<Incarnation>,
    running: bool,
    /// Its clock's speed, in percent.
    speed: u64,
    deaf: bool,
    /// It reaches the first so many stores.
    stores: u16,
    /// Store 1 passes on to store 0 what the node asks it to, and the answers.
    is_cut_from_leader: bool,
    /// How long answers take to reach it.
    delay_millis: u64,
    /// With when each was sent.
    inbox: Vec<(u64, StoreId, Bytes)>,
}

struct Cluster {
    millis: u64,
    state: State,
    term: u64,
    /// The one that a quorum follows. Earlier ones may still believe that they lead.
    leader: Option<usize>,
    keepers: Vec<Keeper>,
    /// What each keeper's log makes of the state, and whom it takes for the voters.
    logs: Vec<(State, Electorate)>,
    /// Keepers that reach no other.
    isolated: BTreeSet<usize>,
    keepers_running: bool,
    /// Otherwise proposals linger in `uncommitted`.
    commits: bool,
    nodes: Vec<Node>,
    /// Pairs of nodes of which the first doesn't hear the second, and since when.
    cuts: BTreeMap<(usize, usize), u64>,
    eras: BTreeSet<Epoch>,
    uncommitted: Vec<Proposal>,
}

fn at(millis: u64) -> Moment {
    Moment::ZERO + Duration::from_millis(millis)
}

impl Cluster {
    fn of(nodes: usize) -> Cluster {
        let mut cluster = Cluster {
            millis: 0,
            state: State::opened(ClusterId(1), String::new()),
            term: 0,
            leader: None,
            keepers: Vec::new(),
            logs: Vec::new(),
            isolated: BTreeSet::new(),
            keepers_running: true,
            commits: true,
            nodes: Vec::new(),
            cuts: BTreeMap::new(),
            eras: BTreeSet::new(),
            uncommitted: Vec::new(),
        };
        cluster.boot_keepers();
        cluster.elect(0);
        (0..nodes).for_each(|node| cluster.start(&format!("node{node}")));
        cluster.run_until(500, |cluster| cluster.serving() == nodes);
        cluster.run(500);
        cluster
    }

    fn start(&mut self, name: &str) {
        self.start_build(name, Build::default());
    }

    fn start_build(&mut self, name: &str, build: Build) {
        let identity = Identity { name: name.to_owned(), ..Identity::default() };
        self.nodes.push(Node {
            name: name.to_owned(),
            client: LeaseClient::new(identity, 3, self.nodes.len() as u64).of_build(build),
            incarnation: None,
            lease_until: Moment::ZERO,
            retired: Vec::new(),
            running: true,
            speed: 100,
            deaf: false,
            stores: 3,
            is_cut_from_leader: false,
            delay_millis: 0,
            inbox: Vec::new(),
        });
    }

    fn elect(&mut self, store: usize) {
        self.term += 1;
        self.leader = Some(store);
    }

    fn boot_keepers(&mut self) {
        let electorate =
            Electorate::of((0..3).map(|it| (StoreId(it), ProcessId(self.millis))).collect());
        self.keepers = (0..3).map(|it| Keeper::new(StoreId(it), TOLERATED_SILENCE)).collect();
        self.logs = vec![(self.state.clone(), electorate); 3];
        (0..3).for_each(|store| self.tell_log(store));
    }

    fn tell_log(&mut self, store: usize) {
        let (logged, electorate) = &self.logs[store];
        self.keepers[store].handle_log(at(self.millis), logged, electorate.clone());
    }

    fn append(&mut self, store: usize, proposal: &Proposal) {
        self.logs[store].0.apply(self.term, proposal);
        self.tell_log(store);
    }

    /// Whatever the keepers think of it.
    fn evict(&mut self, node: usize) {
        let evict = self.nodes[node].incarnation.into_iter().collect();
        let command = Command::Change(Changes { evict, ..Changes::default() });
        self.append(self.leader.unwrap(), &Proposal { term: self.term, command });
    }

    fn replicate(&mut self) {
        let Some(leader) = self.leader.filter(|it| !self.isolated.contains(it)) else { return };
        let (now, logged) = (at(self.millis), self.logs[leader].0.clone());
        let reached = Vec::from_iter((0..3).filter(|it| !self.isolated.contains(it)));
        for &store in &reached {
            if self.logs[store].0.revision != logged.revision {
                self.logs[store].0 = logged.clone();
                self.tell_log(store);
            }
        }
        let acknowledges = |store: &&usize| self.keepers[**store].may_acknowledge(now);
        if acknowledges(&&leader) && reached.iter().filter(acknowledges).count() >= 2 {
            self.state = logged;
        }
        for store in reached {
            self.keepers[store].handle_state(now, &self.state);
            self.keepers[store].handle_leadership(now, Some((StoreId(leader as u16), self.term)));
        }
    }

    fn pause(&mut self, nodes: &[usize], millis: u64) {
        nodes.iter().for_each(|&node| self.nodes[node].running = false);
        self.run(millis);
        nodes.iter().for_each(|&node| self.nodes[node].running = true);
    }

    fn clock(&self, node: usize) -> Moment {
        at(self.millis * self.nodes[node].speed / 100)
    }

    fn serves(&self, node: usize) -> bool {
        self.clock(node) < self.nodes[node].lease_until
    }

    fn serving(&self) -> usize {
        (0..self.nodes.len()).filter(|&node| self.nodes[node].running && self.serves(node)).count()
    }

    fn names(&self) -> String {
        let names: BTreeSet<_> = self.state.view.members.iter().map(|m| m.name.as_str()).collect();
        names.into_iter().collect::<Vec<_>>().join(" ")
    }

    fn evictions(&self) -> usize {
        self.eras.range(Epoch(2)..).count()
    }

    fn command(&mut self, node: usize, command: ControlCommand) {
        let now = self.clock(node);
        self.nodes[node].client.handle_command(now, command);
    }

    fn cut(&mut self, listener: usize, speaker: usize) {
        self.cuts.insert((listener, speaker), self.millis);
    }

    /// Between each of one group and each of the other, both ways.
    fn part(&mut self, one: &[usize], other: &[usize]) {
        for (&a, &b) in one.iter().flat_map(|a| other.iter().map(move |b| (a, b))) {
            self.cut(a, b);
            self.cut(b, a);
        }
    }

    fn run(&mut self, millis: u64) {
        (0..millis / STEP_MILLIS).for_each(|_| self.step());
    }

    #[track_caller]
    fn run_until(&mut self, within_millis: u64, done: impl Fn(&Cluster) -> bool) {
        let deadline = self.millis + within_millis;
        while !done(self) {
            assert!(self.millis < deadline, "not in time; the members are {}", self.names());
            self.step();
        }
    }

    fn step(&mut self) {
        self.millis += STEP_MILLIS;
        for ((listener, speaker), since) in self.cuts.clone() {
            let is_due = self.millis >= since + 1000 && self.millis.is_multiple_of(250);
            if let Some(peer) = self.nodes[speaker].incarnation.filter(|_| is_due) {
                self.command(listener, ControlCommand::Suspect { peer });
            }
        }
        (0..self.nodes.len()).for_each(|node| self.step_node(node));
        if self.keepers_running {
            self.replicate();
            (0..self.keepers.len()).for_each(|store| self.step_keeper(store));
        }
        self.eras.insert(self.state.view.era);
        for (number, node) in self.nodes.iter().enumerate() {
            let is_member = node.incarnation.and_then(|me| self.state.member(me)).is_some();
            assert!(is_member || !self.serves(number), "node {number} serves after its eviction");
        }
    }

    fn step_node(&mut self, number: usize) {
        let now = self.clock(number);
        if !self.nodes[number].running {
            return;
        }
        while let Some(probe) = self.nodes[number].client.poll_probe() {
            let is_callee =
                |node: &Node| probe.member.is_none_or(|it| node.incarnation == Some(it));
            let is_it = |node: &Node| node.running && node.name == probe.name && is_callee(node);
            let is_cut =
                |other| [(number, other), (other, number)].map(|p| self.cuts.contains_key(&p));
            if self.nodes.iter().position(is_it).is_some_and(|other| is_cut(other) == [false; 2]) {
                self.nodes[number].client.handle_reached(now, probe);
            }
        }
        let node = &mut self.nodes[number];
        for (_, store, frame) in
            node.inbox.extract_if(.., |it| it.0 + node.delay_millis <= self.millis)
        {
            if !node.deaf && store.0 < node.stores {
                let is_relayed = node.is_cut_from_leader && store.0 == 0;
                node.client.handle_frame(now, if is_relayed { StoreId(1) } else { store }, &frame);
            }
        }
        node.client.handle_tick(now);
        while let Some(event) = node.client.poll_event() {
            match event {
                LeaseEvent::Joined(incarnation) => node.incarnation = Some(incarnation),
                LeaseEvent::Control(ControlEvent::Lease { until }) => node.lease_until = until,
                LeaseEvent::Control(ControlEvent::LogsRetired { logs }) => {
                    node.retired.extend(logs)
                }
                LeaseEvent::Control(ControlEvent::View(_)) => {}
                LeaseEvent::Control(ControlEvent::Removed) => {
                    (node.incarnation, node.lease_until) = (None, Moment::ZERO);
                }
            }
        }
        while let Some((store, frame)) = node.client.poll_frame() {
            let is_lost = node.is_cut_from_leader && store.0 == 0 && !wants_relay(&frame);
            if self.keepers_running && store.0 < node.stores && !is_lost {
                let keeper = &mut self.keepers[usize::from(store.0)];
                keeper.handle_frame(at(self.millis), Caller(number as u64), &frame);
            }
        }
    }

    fn step_keeper(&mut self, store: usize) {
        let (now, leads) = (at(self.millis), self.leader == Some(store));
        self.keepers[store].handle_tick(now);
        while let Some(output) = self.keepers[store].poll_output() {
            match output {
                KeeperOutput::Send(node, frame) => self.nodes[node.0 as usize].inbox.push((
                    self.millis,
                    StoreId(store as u16),
                    frame,
                )),
                KeeperOutput::Consult(StoreId(other), frame) => {
                    if !self.isolated.contains(&store) && !self.isolated.contains(&other.into()) {
                        let keeper = &mut self.keepers[usize::from(other)];
                        keeper.handle_consultation(now, StoreId(store as u16), &frame);
                    }
                }
                KeeperOutput::Propose(proposal) if leads && self.commits => {
                    self.append(store, &proposal)
                }
                KeeperOutput::Propose(proposal) => self.uncommitted.push(proposal),
            }
        }
    }
}

#[test]
fn nodes_that_start_together_share_few_epochs() {
    let cluster = Cluster::of(24);
    assert!(cluster.state.view.epoch <= Epoch(3));
    assert_eq!(cluster.evictions(), 0);
}

#[test]
fn nodes_that_die_together_are_evicted_together_and_soon() {
    let mut cluster = Cluster::of(4);
    cluster.nodes[1].running = false;
    cluster.run(95);
    cluster.nodes[2].running = false;
    cluster.run_until(350, |cluster| cluster.names() == "node0 node3");
    assert_eq!((cluster.evictions(), cluster.serving()), (1, 2));
}

#[test]
fn a_node_that_is_never_silent_for_a_quarter_of_a_second_is_never_evicted() {
    let mut cluster = Cluster::of(3);
    for phase in 1..20 {
        cluster.pause(&[1], 250);
        cluster.run(phase * STEP_MILLIS);
    }
    assert_eq!(cluster.evictions(), 0);
    cluster.nodes[2].running = false;
    cluster.run_until(350, |cluster| cluster.names() == "node0 node1");
}

#[test]
fn the_patience_grows_while_all_nodes_stall_and_shrinks_when_they_cease_to() {
    let mut cluster = Cluster::of(3);
    for stall in [60, 100, 150, 200, 400, 900] {
        for node in 0..3 {
            cluster.pause(&[node], stall);
            cluster.run(200);
        }
    }
    cluster.run(120_000);
    assert_eq!(cluster.evictions(), 0);
    cluster.nodes[2].running = false;
    cluster.run_until(350, |cluster| cluster.names() == "node0 node1");
}

#[test]
fn the_patience_grows_for_one_node_while_it_is_often_late() {
    let mut cluster = Cluster::of(3);
    for stall in [80; 10].into_iter().chain([700]) {
        cluster.pause(&[1], stall);
        cluster.run(50);
    }
    cluster.run(6000);
    assert_eq!(cluster.evictions(), 0);
    cluster.nodes[1].running = false;
    cluster.run_until(350, |cluster| cluster.names() == "node0 node2");
}

#[test]
fn a_demoted_node_has_the_longest_patience() {
    let mut cluster = Cluster::of(3);
    let (member, epoch) = (cluster.nodes[1].incarnation.unwrap(), cluster.state.view.epoch);
    let command =
        Command::Assign { member, duty: Duty::Demoted(Slowness::Delay { millis: 50 }), epoch };
    cluster.append(0, &Proposal { term: cluster.term, command });
    cluster.run(100);
    cluster.pause(&[1], 1400);
    cluster.run(100);
    assert_eq!(cluster.evictions(), 0);
    cluster.nodes[1].running = false;
    cluster.run_until(1600, |cluster| cluster.names() == "node0 node2");
}

#[test]
fn a_stall_of_the_stores_is_not_added_to_a_nodes() {
    let mut cluster = Cluster::of(3);
    cluster.pause(&[1], 200);
    cluster.keepers_running = false;
    cluster.pause(&[1], 2000);
    cluster.keepers_running = true;
    [0, 2].into_iter().for_each(|it| cluster.nodes[it].client.repeat_request(at(cluster.millis)));
    cluster.pause(&[1], 20);
    cluster.run(2000);
    assert_eq!(cluster.evictions(), 0);
}

#[test]
fn a_leader_that_alone_misses_a_node_does_not_evict_it() {
    let mut cluster = Cluster::of(3);
    cluster.elect(2);
    cluster.nodes[0].stores = 2;
    cluster.run(5000);
    assert_eq!((cluster.evictions(), cluster.serving()), (0, 3));
}

#[test]
fn a_node_that_dies_with_the_leader_is_evicted_right_after_the_election() {
    let mut cluster = Cluster::of(3);
    (cluster.leader, cluster.isolated, cluster.nodes[0].running) = (None, [0].into(), false);
    cluster.run(450);
    cluster.elect(1);
    cluster.run_until(50, |cluster| cluster.names() == "node1 node2");
}

#[test]
fn a_healthy_node_has_no_lease_by_the_time_that_its_eviction_is_committed() {
    for (isolated, restarts) in [(None, false), (Some(2), false), (None, true)] {
        let mut cluster = Cluster::of(0);
        cluster.start("slow");
        cluster.nodes[0].speed = 92;
        cluster.run(1000);
        cluster.isolated.extend(isolated);
        restarts.then(|| cluster.boot_keepers());
        cluster.evict(0);
        cluster.run_until(300, |cluster| cluster.evictions() == 1);
    }
}

#[test]
fn a_voter_that_has_been_replaced_grants_in_vain() {
    let another_process: fn(&mut Electorate) =
        |it| _ = it.processes.insert(StoreId(0), ProcessId(9));
    let another_store: fn(&mut Electorate) = |it| it.sets.push([1, 2, 3].map(StoreId).into());
    for replace in [another_process, another_store] {
        let mut cluster = Cluster::of(1);
        cluster.nodes[0].stores = 2;
        replace(&mut cluster.logs[1].1);
        cluster.tell_log(1);
        cluster.run_until(260, |cluster| !cluster.serves(0));
    }
}

#[test]
fn a_voter_waits_out_its_grants_only_for_new_voters_who_could_do_without_all_that_granted() {
    for (voters, waits) in [(&[1, 2, 3][..], true), (&[0, 1], false), (&[0, 1, 2, 3], false)] {
        let mut cluster = Cluster::of(1);
        cluster.logs[1].1.sets.push(voters.iter().copied().map(StoreId).collect());
        cluster.tell_log(1);
        let acknowledges = |it: &Cluster| it.keepers[1].may_acknowledge(at(it.millis));
        assert_eq!(acknowledges(&cluster), !waits);
        cluster.run_until(280, acknowledges);
    }
}

#[test]
fn an_entry_that_is_slow_to_commit_ends_only_the_lease_that_it_is_about() {
    let mut cluster = Cluster::of(2);
    cluster.evict(1);
    cluster.step();
    cluster.leader = None;
    for _ in 0..3000 / STEP_MILLIS {
        cluster.step();
        assert!(cluster.serves(0));
    }
    assert!(!cluster.serves(1) && cluster.evictions() == 0);
    cluster.elect(1);
    cluster.run_until(100, |it| it.evictions() == 1 && *it.nodes[0].client.state() == it.state);
}

#[test]
fn a_slow_clock_within_the_margin_does_not_outlive_its_eviction() {
    let mut cluster = Cluster::of(0);
    cluster.start("slow");
    cluster.nodes[0].speed = 92;
    cluster.run(1000);
    cluster.nodes[0].running = false;
    cluster.run_until(1500, |cluster| cluster.names().is_empty());
}

#[test]
fn a_paused_node_gains_nothing_from_grants_that_waited_for_it() {
    let mut cluster = Cluster::of(2);
    let first = cluster.nodes[1].incarnation;
    cluster.run_until(200, |cluster| !cluster.nodes[1].inbox.is_empty());
    cluster.nodes[1].running = false;
    cluster.run(10_000);
    cluster.nodes[1].running = true;
    cluster.run_until(500, |cluster| cluster.serving() == 2);
    assert!(cluster.nodes[1].incarnation > first);
}

#[test]
fn an_election_costs_no_lease() {
    let mut cluster = Cluster::of(3);
    for (store, phase) in [(1, 0), (2, 35), (0, 60), (1, 95)] {
        cluster.run(500 + phase);
        cluster.leader = None;
        for step in 0..400 {
            if step == 850 / STEP_MILLIS {
                cluster.elect(store);
            }
            cluster.step();
            assert_eq!(cluster.serving(), 3);
        }
    }
}

#[test]
fn a_new_leader_waits_out_the_leases_of_the_old() {
    let mut cluster = Cluster::of(2);
    cluster.nodes[0].running = false;
    cluster.elect(1);
    cluster.run_until(1500, |cluster| cluster.names() == "node1");
}

#[test]
fn a_deposed_leaders_eviction_is_void_even_if_it_leads_again() {
    let mut cluster = Cluster::of(1);
    (cluster.commits, cluster.nodes[0].running) = (false, false);
    cluster.run_until(1500, |cluster| !cluster.uncommitted.is_empty());
    cluster.elect(1);
    cluster.nodes[0].running = true;
    cluster.run_until(200, |cluster| cluster.serves(0));
    cluster.elect(0);
    cluster.state.apply(cluster.term, &cluster.uncommitted[0]);
    assert_eq!(cluster.names(), "node0");
}

#[test]
fn an_outage_of_the_control_plane_evicts_no_one() {
    let mut cluster = Cluster::of(3);
    cluster.keepers_running = false;
    cluster.run(5000);
    assert_eq!(cluster.serving(), 0);
    cluster.keepers_running = true;
    cluster.run_until(200, |cluster| cluster.serving() == 3);
    assert_eq!(cluster.evictions(), 0);
}

#[test]
fn a_leader_without_its_quorum_holds_the_silence_against_no_one() {
    let mut cluster = Cluster::of(3);
    cluster.leader = None;
    cluster.nodes.iter_mut().for_each(|node| node.stores = 1);
    cluster.run(5000);
    cluster.leader = Some(0);
    cluster.nodes.iter_mut().for_each(|node| node.stores = 3);
    cluster.run_until(300, |cluster| cluster.serving() == 3);
    assert_eq!(cluster.evictions(), 0);
}

#[test]
fn a_node_that_reaches_only_the_leader_is_evicted_and_stays_out() {
    let mut cluster = Cluster::of(3);
    cluster.nodes[0].stores = 1;
    cluster.run_until(2000, |cluster| cluster.names() == "node1 node2");
    cluster.run(10_000);
    assert_eq!((cluster.evictions(), cluster.serving()), (1, 2));
    cluster.nodes[0].stores = 2;
    cluster.run_until(1000, |cluster| cluster.serving() == 3);
}

#[test]
fn a_node_that_alone_has_lost_the_logs_is_evicted_and_stays_out() {
    let mut cluster = Cluster::of(3);
    cluster.nodes[0].client.handle_reach(Reach::Lost);
    cluster.run_until(900, |cluster| cluster.names() == "node1 node2");
    cluster.run(10_000);
    assert_eq!((cluster.evictions(), cluster.serving()), (1, 2));
    cluster.nodes[0].client.handle_reach(Reach::Prompt);
    cluster.run_until(1000, |cluster| cluster.serving() == 3);
}

#[test]
fn a_node_whose_grants_come_too_late_is_evicted_and_stays_out() {
    for delay_millis in [240, 300, 2000] {
        let mut cluster = Cluster::of(3);
        cluster.nodes[0].delay_millis = delay_millis;
        cluster.run_until(2500, |cluster| cluster.names() == "node1 node2");
        cluster.start("far");
        cluster.nodes[3].delay_millis = delay_millis;
        cluster.run(30_000);
        assert_eq!((cluster.evictions(), cluster.serving()), (1, 2));
        let waiting = cluster.nodes[0].client.waiting_for(cluster.clock(0)).unwrap();
        assert!(waiting.contains("within 230 ms"), "{waiting}");
        cluster.nodes[0].delay_millis = 0;
        cluster.run_until(1000, |cluster| cluster.serving() == 3);
    }
}

#[test]
fn late_grants_evict_no_one_if_they_are_of_use_or_brief_or_late_for_all() {
    for (nodes, delay_millis, millis) in [(1, 215, 10_000), (1, 300, 1400), (3, 300, 10_000)] {
        let mut cluster = Cluster::of(3);
        cluster.nodes[..nodes].iter_mut().for_each(|node| node.delay_millis = delay_millis);
        cluster.run(millis);
        for node in 0..nodes {
            cluster.nodes[node].delay_millis = 0;
            cluster.run(800);
        }
        assert_eq!((cluster.evictions(), cluster.serving()), (0, 3));
    }
}

#[test]
fn an_outage_of_the_logs_for_all_evicts_no_one_though_it_is_not_noticed_by_all_at_once() {
    let mut cluster = Cluster::of(3);
    for (reach, delay) in [(Reach::Lost, 150), (Reach::Prompt, 800)] {
        for node in 0..3 {
            cluster.nodes[node].client.handle_reach(reach);
            cluster.run(delay);
        }
        cluster.run(10_000);
    }
    assert_eq!((cluster.evictions(), cluster.serving()), (0, 3));
}

#[test]
fn a_spent_epoch_is_followed_by_one_with_the_same_members() {
    let mut cluster = Cluster::of(2);
    let before = cluster.nodes[0].client.state().view.clone();
    cluster.command(0, ControlCommand::NextEpoch { spent: before.epoch });
    cluster.run(2000);
    let after = &cluster.nodes[1].client.state().view;
    assert_eq!(after.epoch.0, before.epoch.0 + 1);
    assert_eq!((after.era, &after.members), (before.era, &before.members));
}

#[test]
fn a_namesake_waits_for_the_members_eviction() {
    let mut cluster = Cluster::of(1);
    cluster.start("node0");
    cluster.run(3000);
    let waiting = cluster.nodes[1].client.waiting_for(cluster.clock(1)).unwrap();
    assert!(waiting.contains("already named node0"), "{waiting}");
    cluster.nodes[0].running = false;
    cluster.run_until(1600, |cluster| cluster.serves(1));
    assert_eq!(cluster.nodes[1].incarnation, Some(Incarnation(2)));
}

#[test]
fn leaving_starts_epochs_but_no_era_and_retiring_starts_neither() {
    let mut cluster = Cluster::of(2);
    let (before, leaver) = (cluster.state.view.clone(), cluster.nodes[1].incarnation.unwrap());
    cluster.nodes[1].client.stop_joining();
    cluster.command(1, ControlCommand::StartLeaving);
    cluster.run_until(100, |cluster| cluster.state.member(leaver).unwrap().is_leaving());
    cluster.command(1, ControlCommand::FinishLeaving);
    cluster.nodes[1].lease_until = Moment::ZERO;
    cluster.nodes[1].deaf = true;
    cluster.run_until(100, |cluster| cluster.state.view.former == [leaver]);
    cluster.nodes[1].deaf = false;
    cluster.run_until(200, |cluster| cluster.nodes[1].client.is_gone());

    cluster.command(0, ControlCommand::RetireLogs { logs: vec![leaver] });
    cluster.run_until(100, |cluster| cluster.nodes[0].retired == [leaver]);
    let view = &cluster.state.view;
    assert_eq!((view.epoch.0, view.era, view.former.len()), (before.epoch.0 + 2, before.era, 0));
}

#[test]
fn a_log_is_retired_for_a_node_that_heard_of_the_departure_from_a_peer() {
    let mut cluster = Cluster::of(2);
    let leaver = cluster.nodes[1].incarnation.unwrap();
    cluster.nodes[0].deaf = true;
    cluster.nodes[1].client.stop_joining();
    cluster.nodes[1].lease_until = Moment::ZERO;
    cluster.nodes[1].deaf = true;
    cluster.command(1, ControlCommand::FinishLeaving);
    cluster.run_until(100, |cluster| cluster.state.view.former == [leaver]);

    cluster.command(0, ControlCommand::RetireLogs { logs: vec![leaver] });
    cluster.nodes[0].deaf = false;
    cluster.run_until(500, |cluster| cluster.nodes[0].retired == [leaver]);
    assert_eq!(cluster.state.view.former, []);
}

#[test]
fn a_node_cut_off_from_its_peers_is_evicted_once_and_stays_out_until_the_cut_heals() {
    for (it_hears, it_is_heard) in [(false, false), (true, false), (false, true)] {
        let mut cluster = Cluster::of(4);
        for other in 1..4 {
            (!it_hears).then(|| cluster.cut(0, other));
            (!it_is_heard).then(|| cluster.cut(other, 0));
        }
        cluster.run_until(2000, |cluster| cluster.names() == "node1 node2 node3");
        cluster.run(20_000);
        assert_eq!((cluster.evictions(), cluster.serving()), (1, 3));
        cluster.cuts.clear();
        cluster.run_until(1000, |cluster| cluster.serving() == 4);
    }
}

#[test]
fn members_give_way_to_a_larger_number_of_nodes_that_they_keep_out() {
    for (few, many, expected) in
        [(&[0][..], &[1, 2][..], "node1 node2"), (&[0, 1], &[2, 3, 4], "node2 node3 node4")]
    {
        let mut cluster = Cluster::of(few.len() + many.len());
        // All but one of the many are away just as the cut begins, so the few seem to be in the right.
        cluster.part(few, many);
        many[1..].iter().for_each(|&node| cluster.nodes[node].running = false);
        cluster.run(3000);
        assert!(cluster.serves(0) && cluster.serving() == few.len());
        many.iter().for_each(|&node| cluster.nodes[node].running = true);
        cluster.run_until(5000, |cluster| cluster.names() == expected);

        let evictions = cluster.evictions();
        cluster.run(30_000);
        assert_eq!((cluster.evictions(), cluster.serving()), (evictions, many.len()));
        cluster.cuts.clear();
        cluster.run_until(1000, |cluster| cluster.serving() == few.len() + many.len());
    }
}

#[test]
fn a_member_stays_if_those_that_it_keeps_out_do_not_reach_each_other() {
    let mut cluster = Cluster::of(3);
    cluster.part(&[0], &[1, 2]);
    cluster.cut(1, 2);
    cluster.run(3000);
    let (names, evictions) = (cluster.names(), cluster.evictions());
    cluster.run(30_000);
    assert_eq!((cluster.names(), cluster.evictions(), cluster.serving()), (names, evictions, 1));
}

#[test]
fn a_node_whose_links_fail_one_after_another_costs_only_the_first_peer_its_place() {
    let mut cluster = Cluster::of(6);
    for peer in 1..6 {
        cluster.part(&[0], &[peer]);
        cluster.run(700);
    }
    cluster.run_until(2000, |cluster| cluster.names() == "node1 node2 node3 node4 node5");
    assert_eq!(cluster.evictions(), 2);
}

#[test]
fn after_a_stall_the_machine_that_stalled_answers_for_a_link_that_stays_down() {
    for stall in (300..1100).step_by(50) {
        let mut cluster = Cluster::of(6);
        let healthy: Vec<_> = cluster.nodes[1..].iter().map(|node| node.incarnation).collect();
        cluster.part(&[0], &[1, 2, 3, 4, 5]);
        cluster.nodes[0].running = false;
        cluster.run(stall);
        cluster.nodes[0].running = true;
        // TCP tries again after 0.2, 0.6, 1.4 and 3 s, and one link misses its chance.
        cluster.run(if stall < 600 { 600 - stall } else { 1400 - stall });
        cluster.cuts.retain(|&(a, b), _| a == 5 || b == 5);
        cluster.run(2000);
        assert!(cluster.nodes[1..].iter().map(|node| node.incarnation).eq(healthy), "{stall} ms");
    }
}

#[test]
fn complaining_about_a_dead_node_or_only_once_harms_no_one() {
    let mut cluster = Cluster::of(3);
    let peer = cluster.nodes[1].incarnation.unwrap();
    cluster.command(2, ControlCommand::Suspect { peer });
    cluster.nodes[0].running = false;
    cluster.cut(2, 0);
    cluster.run(5000);
    assert_eq!((cluster.names().as_str(), cluster.evictions()), ("node1 node2", 1));
}

#[test]
fn a_node_that_is_evicted_again_and_again_backs_off() {
    let mut cluster = Cluster::of(2);
    for _ in 0..20_000 / STEP_MILLIS {
        let now = cluster.clock(1);
        cluster.nodes[1].client.surrender(now);
        cluster.step();
    }
    assert!(cluster.evictions() <= 9, "{} evictions", cluster.evictions());
}

#[test]
fn giving_up_for_full_stores_leads_to_no_probation() {
    for lacks_space in [false, true] {
        let mut cluster = Cluster::of(3);
        for _ in 0..2 {
            cluster.run_until(3000, |cluster| cluster.serving() == 3);
            let now = cluster.clock(1);
            match lacks_space {
                true => cluster.nodes[1].client.surrender_for_space(now),
                false => cluster.nodes[1].client.surrender(now),
            }
            cluster.run(3000);
        }
        assert_eq!(cluster.serves(1), lacks_space);
    }
}

#[test]
fn after_an_accepted_loss_no_number_repeats() {
    let mut cluster = Cluster::of(1);
    let older = cluster.state.clone();
    cluster.start("forgotten");
    cluster.run_until(500, |cluster| cluster.serving() == 2);
    let newest = cluster.state.view.clone();

    (cluster.keepers_running, cluster.leader) = (false, None);
    cluster.run(1300);
    (cluster.state, cluster.keepers_running) = (older, true);
    cluster.boot_keepers();
    cluster.keepers.iter_mut().for_each(|keeper| keeper.handle_accepted_loss(7));
    cluster.elect(2);
    cluster.run_until(2500, |cluster| cluster.serving() == 2);
    let view = cluster.state.view.clone();
    assert!(view.era > newest.epoch && view.members[0].incarnation > Incarnation(2));

    cluster.state.apply(1, &Proposal { term: 1, command: Command::Leap { id: 7 } });
    assert_eq!(cluster.state.view, view);
}

#[test]
fn a_node_in_a_crash_loop_cannot_use_up_the_epochs() {
    let mut cluster = Cluster::of(1);
    for life in 0..500 {
        cluster.nodes.truncate(1);
        cluster.start("looping");
        let identity = Identity { name: "looping".to_owned(), ..Identity::default() };
        cluster.nodes[1].client = LeaseClient::new(identity, 3, 100 + life);
        cluster.run(1800);
    }
    let epochs = cluster.state.view.epoch.0;
    assert!((400..540).contains(&epochs), "{epochs}");
    cluster.start("another");
    cluster.run_until(500, |cluster| cluster.state.member_named("another").is_some());
}

#[test]
fn the_last_epochs_admit_no_one_and_the_members_serve_on() {
    let mut cluster = Cluster::of(1);
    cluster.logs[0].0.view.epoch = Epoch((1 << Epoch::BITS) - 1000);
    cluster.logs[0].0.revision += 1;
    cluster.tell_log(0);
    cluster.run(100);
    cluster.start("late");
    cluster.run(2000);
    assert_eq!((cluster.names().as_str(), cluster.serving()), ("node0", 1));
}

#[test]
fn complaints_count_against_a_node_whose_renewals_are_relayed() {
    let mut cluster = Cluster::of(2);
    cluster.nodes[1].is_cut_from_leader = true;
    cluster.part(&[0], &[1]);
    cluster.run_until(3000, |cluster| cluster.state.view.members.len() == 1);
}

#[test]
fn a_member_that_has_lost_the_stores_gives_way_to_a_node_that_has_them() {
    let mut cluster = Cluster::of(2);
    cluster.part(&[0], &[1]);
    cluster.run(10_000);
    assert_eq!(cluster.names(), "node0");
    cluster.nodes[0].client.handle_reach(Reach::Lost);
    cluster.run_until(6000, |cluster| cluster.names() == "node1");
    cluster.run(20_000);
    assert_eq!(cluster.evictions(), 2);
}

#[test]
fn a_grant_counts_only_once_its_committed_state_has_arrived() {
    let mut cluster = Cluster::of(2);
    let lapses_without_states = |cluster: &mut Cluster| {
        (0..2000 / STEP_MILLIS).any(|_| {
            let is_state =
                |frame: &[u8]| matches!(postcard::from_bytes(frame), Ok((0_u8, State { .. })));
            cluster.nodes[0].inbox.retain(|(_, _, frame)| !is_state(frame));
            cluster.step();
            !cluster.serves(0)
        })
    };
    assert!(!lapses_without_states(&mut cluster), "grants suffice while nothing changes");
    cluster.start("node2");
    assert!(lapses_without_states(&mut cluster), "it serves in a view that is out of date");
    cluster.run_until(500, |cluster| cluster.serves(0));
    assert_eq!(cluster.evictions(), 0);
}

#[test]
fn a_node_of_another_build_joins_only_when_no_member_is_left() {
    let mut cluster = Cluster::of(2);
    cluster.start_build("new", Build(1));
    cluster.nodes[0].running = false;
    cluster.run(5000);
    assert_eq!(cluster.names(), "node1");
    cluster.nodes[1].running = false;
    cluster.run_until(5000, |cluster| cluster.names() == "new");
    cluster.nodes[0].running = true;
    cluster.run(5000);
    assert_eq!((cluster.names(), cluster.state.build()), ("new".into(), Some(Build(1))));
}

#[test]
fn nodes_that_were_all_evicted_return_before_a_node_of_another_build_takes_over() {
    let mut cluster = Cluster::of(2);
    cluster.start_build("new", Build(1));
    cluster.run(1000);
    // Their next incarnations must wait, since these have ended young.
    for round in 1..=3 {
        cluster.evict(0);
        cluster.evict(1);
        cluster.run_until(1000, |cluster| cluster.evictions() >= round);
        cluster.run_until(60_000, |cluster| cluster.serving() == 2);
        assert_eq!(cluster.names(), "node0 node1");
    }
}

impl Cluster {
    fn roll_out(&mut self, build: Build) {
        let proposal = Proposal { term: self.term, command: Command::Rollout(build) };
        self.append(self.leader.unwrap(), &proposal);
    }

    fn fall_quiet(&mut self, node: usize) {
        let now = self.clock(node);
        self.nodes[node].client.stop_joining();
        self.nodes[node].client.fall_quiet(now);
    }
}

#[test]
fn a_rollout_dismisses_all_when_the_last_is_quiet_and_admits_their_successors_together() {
    let mut cluster = Cluster::of(2);
    cluster.roll_out(Build(1));
    cluster.run(100);
    cluster.fall_quiet(0);
    cluster.start_build("a", Build(1));
    cluster.run(1000);
    assert_eq!(cluster.names(), "node0 node1");
    cluster.fall_quiet(1);
    cluster.run_until(100, |cluster| cluster.names().is_empty());
    cluster.run(100);
    assert_eq!(cluster.names(), "");
    cluster.start_build("b", Build(1));
    cluster.run_until(100, |cluster| !cluster.names().is_empty());
    assert_eq!((cluster.names(), cluster.state.successor()), ("a b".into(), None));
}

#[test]
fn the_last_build_returns_if_its_successor_never_comes() {
    let mut cluster = Cluster::of(2);
    cluster.roll_out(Build(1));
    cluster.run_until(4000, |cluster| cluster.names().is_empty());
    cluster.run_until(3000, |cluster| cluster.serving() == 2);
    assert_eq!((cluster.state.build(), cluster.state.successor()), (Some(Build::default()), None));
}

#[test]
fn a_new_node_does_not_go_by_a_voter_that_was_left_behind() {
    let mut cluster = Cluster::of(2);
    cluster.elect(1);
    cluster.isolated.insert(0);
    cluster.start("second to last");
    cluster.run_until(2000, |cluster| cluster.serving() == 3);
    let present = cluster.state.revision;
    cluster.start("last");
    cluster.nodes[3].stores = 1;
    cluster.run(500);
    assert_eq!(cluster.nodes[3].client.state(), &State::default());
    cluster.nodes[3].stores = 2;
    cluster.run_until(500, |cluster| cluster.nodes[3].client.state().revision >= present);
}
