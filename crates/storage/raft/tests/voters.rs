//! Three voters on real sockets and disks, each on a thread that can be stopped or held up.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::path::PathBuf;
use std::pin::pin;
use std::sync::{Arc, Mutex, mpsc};
use std::time::{Duration, Instant};
use std::{fs, thread};

use tidepool_base::{ClusterId, StoreId};
use tidepool_membership::timing::TOLERATED_SILENCE;
use tidepool_membership::{Changes, Command, State};
use tidepool_net::{Addresses, Listener, Secret};
use tidepool_raft::{Config, ControlPlane, ControlStatus};
use tidepool_store_client::StoreMap;
use tidepool_testbed::{Ports, Relay};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::watch;

struct Voters {
    directory: tempfile::TempDir,
    addresses: Vec<String>,
    running: Vec<Option<(Runtime, ControlPlane)>>,
    maps: watch::Sender<Arc<StoreMap>>,
    leaps: u64,
    when_first_ready: Arc<Mutex<BTreeMap<usize, ControlStatus>>>,
    _ports: Ports,
}

impl Voters {
    fn unstarted() -> Voters {
        let ports = Ports::reserve();
        let addresses = (ports.first..).take(3).map(|port| format!("127.0.0.1:{port}")).collect();
        let (directory, running) = (tempfile::tempdir().unwrap(), vec![None, None, None]);
        Voters {
            directory,
            addresses,
            running,
            maps: watch::Sender::default(),
            leaps: 0,
            when_first_ready: Arc::default(),
            _ports: ports,
        }
    }

    fn created() -> Voters {
        let mut voters = Voters::unstarted();
        (0..3).for_each(|store| voters.start(store));
        eventually(|| (0..3).all(|store| voters.votes(store)));
        let (runtime, plane) = voters.running[0].as_ref().unwrap();
        runtime.block_on(plane.bootstrap());
        voters.commit(Command::Create { cluster: ClusterId(5) });
        voters.commit(Command::Open { verifier: "verifier".to_owned() });
        voters
    }

    fn path(&self, store: usize) -> PathBuf {
        self.directory.path().join(store.to_string())
    }

    fn start(&mut self, store: usize) {
        self.start_with(store, self.addresses.clone());
    }

    fn start_with(&mut self, store: usize, stores: Vec<String>) {
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let secret = Secret::new(&[b's'; 32]).unwrap();
        let listener = Listener::bind(&self.addresses[store], secret.clone());
        let mut listener = runtime.block_on(listener).unwrap();
        let me = StoreId(store as u16);
        let plane = ControlPlane::open(Config {
            me,
            addresses: Addresses::in_order(&stores),
            maps: self.maps.subscribe(),
            secret,
            directory: self.path(store),
            tolerated_silence: TOLERATED_SILENCE,
        })
        .unwrap();
        let (running, accepting) = (plane.clone(), plane.clone());
        let when_first_ready = self.when_first_ready.clone();
        runtime.spawn(async move {
            let mut run = pin!(running.run());
            let watched = poll_fn(|context| {
                let (progress, status) = (run.as_mut().poll(context), running.status());
                if status.waiting_for.is_none() {
                    when_first_ready.lock().unwrap().entry(store).or_insert(status);
                }
                progress
            });
            panic!("{}", watched.await)
        });
        runtime.spawn(async move {
            loop {
                accepting.accept(listener.accept().await);
            }
        });
        self.running[store] = Some((runtime, plane));
    }

    fn stop(&mut self, store: usize) {
        self.running[store] = None;
    }

    fn status(&self, store: usize) -> Option<ControlStatus> {
        self.running[store].as_ref().map(|(_, plane)| plane.status())
    }

    fn votes(&self, store: usize) -> bool {
        self.status(store).is_some_and(|status| status.waiting_for.is_none())
    }

    fn leader(&self) -> usize {
        let leads = |store: &usize| self.status(*store).is_some_and(|s| s.leases.is_some());
        eventually(|| (0..3).filter(leads).count() == 1);
        (0..3).find(leads).unwrap()
    }

    fn try_commit(&self, command: Option<Command>) -> Option<State> {
        let mut running = self.running.iter().flatten();
        running.find_map(|(runtime, plane)| runtime.block_on(plane.commit(command.clone())))
    }

    fn commit(&self, command: Command) -> State {
        let mut state = None;
        eventually(|| {
            state = self.try_commit(Some(command.clone()));
            state.is_some()
        });
        state.unwrap()
    }

    /// Commits a command that leaves a trace in the state.
    fn advance(&mut self) -> State {
        self.leaps += 1;
        self.commit(Command::Leap { id: self.leaps })
    }

    fn files(&self, store: usize) -> Vec<(PathBuf, Vec<u8>)> {
        let paths = fs::read_dir(self.path(store)).unwrap().map(|entry| entry.unwrap().path());
        paths.map(|path| (path.clone(), fs::read(path).unwrap())).collect()
    }

    /// Like a machine that has lost power, it neither answers nor refuses, until this is dropped.
    fn silence(&mut self, store: usize) -> std::net::TcpListener {
        let mut listener = None;
        let others: Vec<_> = (0..3).filter(|other| *other != store).collect();
        // The others are held up meanwhile, or they might find the port closed.
        let (resumes, held): (Vec<_>, Vec<_>) =
            others.iter().map(|other| self.hold_up(*other)).unzip();
        held.iter().for_each(|held| held.recv().unwrap());
        self.stop(store);
        eventually(|| {
            listener = std::net::TcpListener::bind(&self.addresses[store]).ok();
            listener.is_some()
        });
        drop(resumes);
        listener.unwrap()
    }

    /// Until the sender is dropped. The receiver hears when it has begun.
    fn hold_up(&self, store: usize) -> (mpsc::Sender<()>, mpsc::Receiver<()>) {
        let ((resume, resumed), (begun, held)) = (mpsc::channel(), mpsc::channel());
        let runtime = &self.running[store].as_ref().unwrap().0;
        runtime.spawn(async move { begun.send(()).ok().and_then(|()| resumed.recv().ok()) });
        (resume, held)
    }

    fn write_off(&mut self, store: usize) {
        self.stop(store);
        let is_out = |status: ControlStatus| {
            status.voters.is_some_and(|it| !it.contains(&StoreId(store as u16)))
        };
        eventually(|| (0..3).filter_map(|other| self.status(other)).all(is_out));
    }

    fn all_reach(&self, state: &State) {
        eventually(|| (0..3).filter_map(|store| self.status(store)).all(|s| s.state == *state));
    }
}

#[track_caller]
fn eventually(mut condition: impl FnMut() -> bool) {
    let start = Instant::now();
    while !condition() {
        assert!(start.elapsed() < Duration::from_secs(20), "it never happened");
        thread::sleep(Duration::from_millis(5));
    }
}

#[test]
fn the_state_survives_the_leader_and_a_cold_start() {
    let mut voters = Voters::created();
    let leader = voters.leader();
    voters.stop(leader);
    let state = voters.advance();
    (0..3).for_each(|store| voters.stop(store));
    (0..3).for_each(|store| voters.start(store));
    voters.all_reach(&state);
    assert_eq!(voters.commit(Command::Create { cluster: ClusterId(6) }), state);
}

#[test]
fn a_voter_that_missed_much_catches_up_by_snapshot() {
    let mut voters = Voters::created();
    let follower = (voters.leader() + 1) % 3;
    let (resume, resumed) = std::sync::mpsc::channel::<()>();
    voters.running[follower].as_ref().unwrap().0.spawn(async move { resumed.recv() });
    let (runtime, plane) = voters.running[voters.leader()].as_ref().unwrap();
    for _ in 0..100 {
        runtime.block_on(plane.commit(Some(Command::Change(Changes::default())))).unwrap();
    }
    // Long enough for the link to close, so that what it holds is lost.
    thread::sleep(Duration::from_secs(4));
    drop(resume);
    let state = voters.advance();
    voters.all_reach(&state);
}

/// Plain Raft would let the two that don't have the entry elect a leader, and lose it.
#[test]
fn a_wiped_or_rolled_back_voter_cannot_help_to_lose_a_commit() {
    for wipe in [true, false] {
        let mut voters = Voters::created();
        voters.all_reach(&voters.try_commit(None).unwrap());
        let old_disk = voters.files(1);
        let silence = voters.silence(2);
        let state = voters.advance();

        (0..2).for_each(|store| voters.stop(store));
        drop(silence);
        for (path, bytes) in old_disk {
            fs::write(path, if wipe { Vec::new() } else { bytes }).unwrap();
        }
        (1..3).for_each(|store| voters.start(store));
        thread::sleep(Duration::from_millis(1500));
        assert_eq!(voters.status(1).unwrap().waiting_for.unwrap(), "store 0 to answer");
        assert_eq!(voters.try_commit(None), None);

        // Once they have heard the third, the two can go on without it.
        voters.start(0);
        eventually(|| voters.votes(1) && voters.votes(2));
        voters.stop(0);
        voters.all_reach(&state);
    }
}

#[test]
fn an_operator_can_go_on_without_a_store_and_numbers_then_leap() {
    let mut voters = Voters::created();
    let before = voters.advance();
    let _silence = voters.silence(2);
    (0..2).for_each(|store| voters.stop(store));
    for store in 0..2 {
        voters.start(store);
        voters.running[store].as_ref().unwrap().1.accept_loss(&[StoreId(2)], Some(99));
    }
    eventually(|| voters.status(0).unwrap().state.view.era > before.view.epoch);
}

#[test]
fn with_one_voter_dead_another_returns_with_any_disk() {
    let mut voters = Voters::created();
    let old_disks = [voters.files(0), voters.files(1)];
    voters.write_off(2);
    for (store, wipe) in [(0, false), (1, false), (0, true), (1, true)] {
        let state = voters.advance();
        voters.stop(store);
        for (path, bytes) in &old_disks[store] {
            fs::write(path, if wipe { &[][..] } else { bytes }).unwrap();
        }
        voters.start(store);
        eventually(|| voters.votes(store));
        voters.all_reach(&state);
    }
    voters.start(2);
    eventually(|| voters.votes(2));
    voters.stop(0);
    voters.advance();
}

#[test]
fn an_operator_can_give_up_one_of_only_two_voters() {
    let mut voters = Voters::created();
    voters.write_off(2);
    let before = voters.advance();
    voters.stop(1);
    voters.start(2);
    voters.running[2].as_ref().unwrap().1.accept_loss(&[StoreId(1)], None);
    assert!(voters.advance().view.epoch > before.view.epoch);
}

#[test]
fn a_leader_that_steps_down_has_a_successor() {
    let voters = Voters::created();
    let first = voters.leader();
    let (runtime, plane) = voters.running[first].as_ref().unwrap();
    runtime.block_on(plane.step_down());
    eventually(|| {
        voters.status(first).unwrap().leader.is_some_and(|id| usize::from(id.0) != first)
    });
}

#[test]
fn a_voter_that_only_the_leader_cannot_reach_keeps_its_vote() {
    let mut voters = Voters::created();
    // Each calls the next by way of a relay.
    let relays = [1, 2, 0].map(|next| Relay::to(&voters.addresses[next]));
    (0..3).for_each(|store| voters.stop(store));
    for (store, relay) in relays.iter().enumerate() {
        let mut list = voters.addresses.clone();
        list[(store + 1) % 3] = relay.address();
        voters.start_with(store, list);
    }
    voters.advance();
    eventually(|| (0..3).all(|store| voters.votes(store)));
    let leader = voters.leader();
    let third = (leader + 2) % 3;
    relays[leader].refuse();
    eventually(|| !voters.status(leader).unwrap().unreached.is_empty());
    thread::sleep(Duration::from_millis(500));
    assert_eq!(voters.status(third).unwrap().voters.unwrap().len(), 3);

    voters.stop(leader);
    voters.advance();
}

#[test]
fn a_second_process_that_takes_itself_for_a_voter_has_no_say() {
    let mut voters = Voters::created();
    let leader = voters.leader();
    let mut twin = Voters::unstarted();
    let mut list = voters.addresses.clone();
    list[leader] = twin.addresses[leader].clone();
    twin.start_with(leader, list);
    thread::sleep(Duration::from_secs(2));
    assert!(!twin.votes(leader));
    voters.advance();
}

/// A rolling restart goes on to the next store as soon as the last says that it is ready.
#[test]
fn a_voter_that_was_taken_out_is_at_no_moment_ready_before_it_is_back_in() {
    let mut voters = Voters::created();
    voters.write_off(1);
    voters.when_first_ready.lock().unwrap().clear();
    voters.start(1);
    eventually(|| voters.when_first_ready.lock().unwrap().contains_key(&1));
    let all = (0..3).map(StoreId).collect();
    assert_eq!(voters.when_first_ready.lock().unwrap()[&1].voters, Some(all));
    voters.stop(0);
    voters.advance();
}

#[test]
fn a_late_store_whose_log_has_outgrown_that_of_two_old_disks_takes_theirs() {
    let mut voters = Voters::created();
    voters.write_off(2);
    let old_disks = [voters.files(0), voters.files(1)].concat();
    voters.start(2);
    for _ in 0..6 {
        eventually(|| (0..3).all(|store| voters.votes(store)));
        (0..8).for_each(|_| _ = voters.advance());
        let (runtime, plane) = voters.running[voters.leader()].as_ref().unwrap();
        runtime.block_on(plane.step_down());
    }
    let forgotten = voters.advance();
    voters.all_reach(&forgotten);
    (0..3).for_each(|store| voters.stop(store));
    old_disks.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
    (0..2).for_each(|store| voters.start(store));
    voters.advance();

    voters.start(2);
    eventually(|| voters.votes(2));
    let state = voters.advance();
    voters.all_reach(&state);
}

#[test]
fn a_cold_start_shows_no_state_of_the_past() {
    let mut voters = Voters::created();
    // Enough for a snapshot, and some entries after it.
    (0..40).for_each(|_| _ = voters.advance());
    let last = voters.advance();
    voters.all_reach(&last);
    (0..3).for_each(|store| voters.stop(store));
    (0..3).for_each(|store| voters.start(store));
    eventually(|| {
        let revisions = [0, 1, 2].map(|store| voters.status(store).unwrap().state.revision);
        assert!(revisions.iter().all(|it| [0, last.revision].contains(it)), "{revisions:?}");
        !revisions.contains(&0)
    });
}
