//! The control plane and the processes' lives, under load.

use std::collections::BTreeSet;
use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};
use std::{fs, thread};

use tidepool_testbed::postgres::NoTls;
use tidepool_testbed::{Background, Cluster, Relay, eventually, fail, rows, succeed};

use crate::{TIDEPOOL, start};

const STORES: [&str; 3] = ["store0", "store1", "store2"];

/// A client for each node, which inserts one new row after another and reconnects as needed.
#[derive(Default)]
struct Load {
    stop: AtomicBool,
    commits: [AtomicU64; 3],
    errors: [AtomicU64; 3],
}

impl Load {
    /// Runs `faults` under load, and then checks that every acknowledged row is there.
    fn during(cluster: &Cluster, faults: impl FnOnce(&Load)) {
        cluster.connect(0).batch_execute("CREATE TABLE receipts (id bigint PRIMARY KEY)").unwrap();
        let load = &Load::default();
        let acknowledged: Vec<u64> = thread::scope(|scope| {
            let clients = [0, 1, 2].map(|node| scope.spawn(move || load.insert(cluster, node)));
            let stop = StopOnDrop(&load.stop);
            load.goes_on(&[0, 1, 2]);
            faults(load);
            load.goes_on(&[0, 1, 2]);
            drop(stop);
            clients.into_iter().flat_map(|client| client.join().unwrap()).collect()
        });
        let stored = BTreeSet::from_iter(rows(&mut cluster.connect(1), "SELECT id FROM receipts"));
        let lost = acknowledged.iter().filter(|id| !stored.contains(&id.to_string()));
        assert_eq!(lost.collect::<Vec<_>>(), [&0; 0]);
    }

    fn insert(&self, cluster: &Cluster, node: usize) -> Vec<u64> {
        let (mut acknowledged, mut ids) = (Vec::new(), (node as u64..).step_by(3));
        while !self.stop.load(Relaxed) {
            thread::sleep(Duration::from_millis(20));
            let Ok(mut client) = cluster.config(node as u16).connect(NoTls) else { continue };
            for id in ids.by_ref().take_while(|_| !self.stop.load(Relaxed)) {
                if client.batch_execute(&format!("INSERT INTO receipts VALUES ({id})")).is_err() {
                    self.errors[node].fetch_add(1, Relaxed);
                    break;
                }
                acknowledged.push(id);
                self.commits[node].fetch_add(1, Relaxed);
                thread::sleep(Duration::from_millis(1));
            }
        }
        acknowledged
    }

    #[track_caller]
    fn goes_on(&self, nodes: &[usize]) {
        for &node in nodes {
            let goal = self.commits[node].load(Relaxed) + 50;
            eventually("commits go on", || self.commits[node].load(Relaxed) >= goal);
        }
    }

    fn errors(&self) -> [u64; 3] {
        self.errors.each_ref().map(|errors| errors.load(Relaxed))
    }
}

struct StopOnDrop<'a>(&'a AtomicBool);

impl Drop for StopOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

fn leader(cluster: &Cluster) -> &'static str {
    let leads = |name: &&str| {
        let metrics = cluster.process(name).get("/metrics").unwrap_or_default();
        metrics.contains("tidepool_control_leader 1")
    };
    let mut leader = None;
    eventually("a store leads", || {
        leader = STORES.into_iter().find(leads);
        leader.is_some()
    });
    leader.unwrap()
}

/// It is 1 until a node has been evicted.
fn era(cluster: &Cluster) -> f64 {
    cluster.metric("tidepool_era") / 3.0
}

/// A command for the cluster's stores, as on a machine that has only their addresses.
fn remote(cluster: &Cluster, arguments: &[&str]) -> Command {
    let stores = STORES.map(|store| cluster.process(store).listen).join(",");
    let mut command = cluster.command(TIDEPOOL);
    command.args(arguments).env("TIDEPOOL_STORES", stores);
    command.env("TIDEPOOL_SECRET_FILE", cluster.dir().join("secret"));
    command
}

fn bring_back(cluster: &Cluster, name: &str) {
    cluster.restart(name);
    cluster.wait_until_ready(name);
}

#[test]
fn whatever_befalls_the_leader_no_node_is_evicted() {
    let cluster = start("");
    let outlast_a_lease = || thread::sleep(Duration::from_secs(2));
    Load::during(&cluster, |load| {
        let paused = leader(&cluster);
        cluster.pause(paused);
        outlast_a_lease();
        load.goes_on(&[0, 1, 2]);
        cluster.resume(paused);
        outlast_a_lease();

        let wiped = leader(&cluster);
        cluster.kill(wiped);
        outlast_a_lease();
        load.goes_on(&[0, 1, 2]);
        cluster.wipe(wiped);
        bring_back(&cluster, wiped);

        let rolled_back = leader(&cluster);
        let (disk, copy) =
            (cluster.process(rolled_back).dir.unwrap(), cluster.scratch().join("old"));
        cluster.kill(rolled_back);
        succeed(Command::new("cp").arg("-a").args([&disk, &copy]));
        bring_back(&cluster, rolled_back);
        cluster.terminate("node2");
        bring_back(&cluster, "node2");
        cluster.kill(rolled_back);
        fs::remove_dir_all(&disk).and_then(|()| fs::rename(&copy, &disk)).unwrap();
        bring_back(&cluster, rolled_back);

        // The two that came back must now be a quorum by themselves.
        cluster.kill(STORES.into_iter().find(|it| ![wiped, rolled_back].contains(it)).unwrap());
        outlast_a_lease();
    });
    assert_eq!(era(&cluster), 1.0);
}

#[test]
fn a_rolling_restart_costs_no_recovery_and_no_error_on_another_node() {
    let cluster = start("");
    Load::during(&cluster, |load| {
        for store in STORES {
            cluster.terminate(store);
            bring_back(&cluster, store);
        }
        assert_eq!(load.errors(), [0; 3]);
        for node in 0..3 {
            let (name, mut expected) = (format!("node{node}"), load.errors());
            match node {
                0 => drop(succeed(&mut remote(&cluster, &["drain", &name]))),
                _ => cluster.terminate(&name),
            }
            eventually("it has exited", || cluster.process(&name).find().is_none());
            bring_back(&cluster, &name);
            load.goes_on(&[0, 1, 2]);
            expected[node] = load.errors()[node];
            assert_eq!(load.errors(), expected);
        }
    });
    assert_eq!(era(&cluster), 1.0);
}

#[test]
fn a_paused_node_is_evicted_and_rejoins_with_its_connections() {
    let cluster = start("");
    Load::during(&cluster, |load| {
        let mut client = cluster.connect(0);
        client.batch_execute("BEGIN; INSERT INTO receipts VALUES (-1)").unwrap();
        cluster.pause("node0");
        let members = || rows(&mut cluster.connect(1), "SELECT name FROM tidepool_members").len();
        eventually("it is evicted", || members() == 2);
        load.goes_on(&[1, 2]);
        cluster.connect(1).batch_execute("CREATE TABLE news (id integer)").unwrap();
        cluster.resume("node0");
        load.goes_on(&[0]);

        let refusal = client.batch_execute("COMMIT").unwrap_err();
        assert_eq!(refusal.code().unwrap().code(), "57P03");
        assert_eq!(rows(&mut client, "SELECT count(*) FROM receipts WHERE id < 0"), ["0"]);
        assert_eq!(rows(&mut client, "SELECT count(*) FROM news"), ["0"]);
    });
}

#[test]
fn without_two_stores_nodes_refuse_work_and_then_resume() {
    let cluster = start("");
    Load::during(&cluster, |_| {
        let mut client = cluster.connect(0);
        // They go down together, with no time for one to write off the other.
        cluster.pause("store1");
        cluster.kill("store0");
        cluster.kill("store1");
        eventually("the lease runs out", || !cluster.process("node0").is_ready());
        let refusal = client.batch_execute("SELECT count(*) FROM receipts").unwrap_err();
        assert_eq!(refusal.code().unwrap().code(), "57P03");

        // It can't know that its disk is not an old one, and that the other holds nothing newer.
        cluster.restart("store1");
        thread::sleep(Duration::from_secs(2));
        assert!(!cluster.process("store1").is_ready() && !cluster.process("node0").is_ready());
        bring_back(&cluster, "store0");
    });
}

#[test]
fn an_operator_can_give_up_a_store_that_a_cold_start_waits_for() {
    let cluster = start("");
    Load::during(&cluster, |load| {
        // Paused, so that the others don't yet take it for dead.
        cluster.pause("store2");
        load.goes_on(&[0, 1, 2]);
        STORES.into_iter().for_each(|store| cluster.kill(store));
        ["store0", "store1"].into_iter().for_each(|store| cluster.restart(store));
        eventually("the status says what to do", || {
            status(&cluster).contains("`tidepool accept-loss --without 2")
        });
        let mut accept_loss =
            remote(&cluster, &["accept-loss", "--without", "2", "--commits-may-be-lost"]);
        eventually("both answer", || accept_loss.output().unwrap().status.success());
        eventually("numbers have leapt", || era(&cluster) > 4000.0);
    });
}

fn status(cluster: &Cluster) -> String {
    String::from_utf8(cluster.tidepool(&["status"]).output().unwrap().stdout).unwrap()
}

#[test]
fn with_one_store_dead_the_others_restart_with_their_disks_or_without() {
    let cluster = start("");
    Load::during(&cluster, |load| {
        cluster.kill("store2");
        for (store, is_wiped) in [("store0", false), ("store1", true)] {
            eventually("the others have written it off", || {
                status(&cluster).contains("either can restart without it")
            });
            cluster.kill(store);
            if is_wiped {
                cluster.wipe(store);
            }
            bring_back(&cluster, store);
            load.goes_on(&[0, 1, 2]);
        }
        bring_back(&cluster, "store2");
        cluster.kill("store0");
    });
}

#[test]
fn two_stores_that_started_without_their_volumes_need_only_those_back() {
    let cluster = start("");
    Load::during(&cluster, |_| {
        let stores = ["store0", "store1"];
        let places = |store| (cluster.process(store).dir.unwrap(), cluster.scratch().join(store));
        let kill_both = || {
            stores.into_iter().for_each(|store| cluster.pause(store));
            stores.into_iter().for_each(|store| cluster.kill(store));
        };
        kill_both();
        for store in stores {
            fs::rename(places(store).0, places(store).1).unwrap();
            cluster.restart(store);
        }
        eventually("they wait", || status(&cluster).contains("is a volume not mounted?"));
        kill_both();
        for store in stores {
            let (directory, volume) = places(store);
            fs::remove_dir_all(&directory).and_then(|()| fs::rename(volume, directory)).unwrap();
            cluster.restart(store);
        }
    });
}

#[test]
fn a_restored_directory_and_an_empty_one_keep_the_cluster_down() {
    let cluster = start("--nodes 1");
    let (disk, copy) = (cluster.process("store0").dir.unwrap(), cluster.scratch().join("copy"));
    cluster.kill("store1");
    cluster.pause("store0");
    succeed(Command::new("cp").arg("-a").args([&disk, &copy]));
    cluster.resume("store0");
    eventually("a commit is on stores 0 and 2 only", || {
        let client = cluster.config(0).connect(NoTls);
        client.and_then(|mut it| it.batch_execute("CREATE TABLE IF NOT EXISTS late ()")).is_ok()
    });
    cluster.kill_all();
    fs::remove_dir_all(&disk).and_then(|()| fs::rename(&copy, &disk)).unwrap();
    cluster.wipe("store2");
    STORES.into_iter().for_each(|store| cluster.restart(store));
    eventually("they wait", || status(&cluster).contains("commits may be missing"));
    assert!(!cluster.process("store0").is_ready() && !cluster.process("store2").is_ready());
}

#[test]
fn a_node_is_evicted_only_by_cuts_that_keep_it_from_working() {
    let cluster = start("");
    let mut node = cluster.process("node0");
    let to_stores = STORES.map(|store| Relay::to(&cluster.process(store).listen));
    let from_peers = Relay::to(&node.listen);
    let stores = node.argv.iter().position(|argument| argument == "--stores").unwrap() + 1;
    node.argv[stores] = to_stores.each_ref().map(Relay::address).join(",");
    cluster.terminate("node0");
    let mut command = Command::new(TIDEPOOL);
    command.args(&node.argv[1..]).args(["--advertise", &from_peers.address(), "--log", "error"]);
    let _running = Background::start(&mut command);
    eventually("it is ready", || node.is_ready());
    // The younger of two nodes makes their link, so now all of its links go through the relay.
    for other in ["node1", "node2"] {
        cluster.terminate(other);
        bring_back(&cluster, other);
    }
    let removals = || cluster.metric("tidepool_removals_total");

    Load::during(&cluster, |load| {
        let leader = STORES.iter().position(|&store| store == leader(&cluster)).unwrap();
        to_stores[leader].cut();
        thread::sleep(Duration::from_secs(3));
        load.goes_on(&[0, 1, 2]);
        to_stores[leader].heal();
        thread::sleep(Duration::from_secs(2));
        assert_eq!(removals(), 0.0);

        from_peers.cut();
        eventually("it is evicted", || removals() == 1.0);
        load.goes_on(&[0, 1, 2]);
        from_peers.heal();

        let followers = [1, 2].map(|step| &to_stores[(leader + step) % 3]);
        followers.iter().for_each(|relay| relay.cut());
        eventually("it is evicted", || removals() == 2.0);
        load.goes_on(&[1, 2]);
        thread::sleep(Duration::from_secs(2));
        assert!(!node.is_ready() && removals() == 2.0);
        followers.iter().for_each(|relay| relay.heal());
    });
}

#[test]
fn a_last_member_that_no_one_reaches_gives_way_to_two_nodes() {
    let cluster = start("");
    let (node, others) = (cluster.process("node0"), ["node1", "node2"]);
    let from_peers = Relay::to(&node.listen);
    cluster.terminate("node0");
    let mut command = Command::new(TIDEPOOL);
    command.args(&node.argv[1..]).args(["--advertise", &from_peers.address(), "--log", "error"]);
    let _running = Background::start(&mut command);
    eventually("it is ready", || node.is_ready());

    Load::during(&cluster, |load| {
        others.into_iter().for_each(|name| cluster.terminate(name));
        from_peers.cut();
        load.goes_on(&[0]);
        others.into_iter().for_each(|name| cluster.restart(name));
        load.goes_on(&[1, 2]);
        from_peers.heal();
    });
}

/// Restarts a node with a relay on its way to each store.
pub fn behind_relays(cluster: &Cluster, name: &str) -> ([Relay; 3], Background) {
    behind_relays_with(cluster, name, |_| {})
}

pub fn behind_relays_with(
    cluster: &Cluster,
    name: &str,
    prepare: impl FnOnce(&mut Command),
) -> ([Relay; 3], Background) {
    let mut node = cluster.process(name);
    let relays = STORES.map(|store| Relay::to(&cluster.process(store).listen));
    let stores = node.argv.iter().position(|argument| argument == "--stores").unwrap() + 1;
    node.argv[stores] = relays.each_ref().map(Relay::address).join(",");
    cluster.terminate(name);
    let mut command = Command::new(TIDEPOOL);
    prepare(&mut command);
    let running = Background::start(command.args(&node.argv[1..]).args(["--log", "error"]));
    eventually("it is ready", || node.is_ready());
    (relays, running)
}

#[test]
fn a_node_that_has_a_lease_but_no_logs_or_pages_gives_way_unless_all_are_without() {
    let cluster = start("");
    let nodes = ["node0", "node1", "node2"].map(|name| behind_relays(&cluster, name));
    let all_relays = || nodes.iter().flat_map(|(relays, _)| relays);
    let removals = || cluster.metric("tidepool_removals_total");

    Load::during(&cluster, |load| {
        all_relays().for_each(Relay::cut_logs);
        thread::sleep(Duration::from_secs(4));
        all_relays().for_each(Relay::heal);
        load.goes_on(&[0, 1, 2]);
        assert_eq!(removals(), 0.0);

        for (round, cut) in [(1, Relay::cut_logs as fn(&Relay)), (2, Relay::cut_pages)] {
            let insert = format!("INSERT INTO receipts VALUES (-{round})");
            let mut holder = cluster.connect(0);
            holder.batch_execute(&format!("BEGIN; {insert}")).unwrap();
            nodes[0].0[1..].iter().for_each(cut);
            cluster.connect(1).batch_execute(&insert).unwrap();
            load.goes_on(&[1, 2]);
            thread::sleep(Duration::from_secs(3));
            assert_eq!(removals(), f64::from(round), "it came back while it was cut off");
            all_relays().for_each(Relay::heal);
            load.goes_on(&[0, 1, 2]);
        }
    });
}

#[test]
fn neither_a_long_computation_nor_a_huge_commit_costs_a_node_its_place() {
    let cluster = start("--threads 1");
    Load::during(&cluster, |load| {
        let mut client = cluster.connect(0);
        // One row is computed without a pause. It gets wider until that outlasts two leases.
        for columns in (0..10).map(|power| 1 << power) {
            let digests = vec!["md5(repeat('x', 20000000))"; columns].join(", ");
            let began = Instant::now();
            client.batch_execute(&format!("SELECT {digests}")).unwrap();
            if began.elapsed() > Duration::from_millis(2500) {
                break;
            }
        }
        // A filter runs in the host of the page's owner, as the steps of a commit do.
        client.batch_execute("CREATE TABLE long AS SELECT repeat('é', 4000000) AS words").unwrap();
        for depth in [1, 2, 3, 4, 6, 9, 13, 20, 30, 45, 70, 100] {
            let words = format!("{}words{}", "upper(lower(".repeat(depth), "))".repeat(depth));
            let began = Instant::now();
            assert_eq!(rows(&mut client, &format!("SELECT count({words}) FROM long")), ["1"]);
            if began.elapsed() > Duration::from_secs(2) {
                break;
            }
        }
        let huge = "CREATE TABLE huge (id integer PRIMARY KEY, note text);
            INSERT INTO huge SELECT n, repeat('x', 100) FROM generate_series(1, 400000) n";
        client.batch_execute(huge).unwrap();
        client.batch_execute("UPDATE huge SET note = repeat('y', 120)").unwrap();
        assert_eq!(load.errors(), [0; 3]);
    });
    assert_eq!(era(&cluster), 1.0);
}

#[test]
fn links_can_be_encrypted_and_a_store_finds_itself_behind_a_wildcard() {
    let cluster = start("");
    Load::during(&cluster, |load| {
        let mut store = cluster.process("store1");
        cluster.terminate("store1");
        let listen = store.argv.iter().position(|argument| *argument == store.listen).unwrap();
        store.argv[listen] = store.listen.replace("127.0.0.1", "0.0.0.0");
        let mut command = Command::new(TIDEPOOL);
        command.args(&store.argv[1..]).args(["--encrypt-loopback", "--log", "error"]);
        let _running = Background::start(&mut command);
        eventually("it is ready", || store.is_ready());
        cluster.kill("store0");
        load.goes_on(&[0, 1, 2]);
        bring_back(&cluster, "store0");
    });
}

/// Most event loops enter table locks without asking the node, and say so later.
#[test]
fn no_event_loop_slips_into_a_table_that_is_locked() {
    let cluster = start("--nodes 2 --threads 4");
    let mut locker = cluster.connect(0);
    locker.batch_execute("CREATE TABLE notes (id bigserial PRIMARY KEY)").unwrap();
    let stop = AtomicBool::new(false);
    thread::scope(|scope| {
        let _stop = StopOnDrop(&stop);
        for node in [0, 1].repeat(6) {
            let (mut client, stop) = (cluster.connect(node), &stop);
            scope.spawn(move || {
                while !stop.load(Relaxed) {
                    client.batch_execute("INSERT INTO notes DEFAULT VALUES").unwrap();
                }
            });
        }
        for _ in 0..300 {
            locker.batch_execute("BEGIN; LOCK TABLE notes").unwrap();
            let before = rows(&mut locker, "SELECT count(*) FROM notes");
            thread::sleep(Duration::from_millis(2));
            assert_eq!(rows(&mut locker, "SELECT count(*) FROM notes"), before);
            locker.batch_execute("COMMIT").unwrap();
        }
    });
}

#[test]
fn mistakes_get_clear_errors() {
    let cluster = start("--nodes 1");
    let complains = |command: &mut Command, words: &str| {
        let error = fail(command);
        assert!(error.contains(words), "{error}");
    };
    let again = |name| {
        let mut command = Command::new(TIDEPOOL);
        command.args(&cluster.process(name).argv[1..]);
        command
    };
    complains(&mut again("node0"), "could not listen on 127.0.0.1");
    complains(&mut again("store0"), "could not listen on 127.0.0.1");
    complains(&mut remote(&cluster, &["init"]), "already hold cluster");
    complains(&mut remote(&cluster, &["init", "--stores", "a:1,b:1"]), "from three to 300");
    complains(&mut remote(&cluster, &["drain", "node0"]), "no one to hand over to");

    let secret = cluster.scratch().join("secret");
    let mut init = remote(&cluster, &["init"]);
    init.env("TIDEPOOL_SECRET_FILE", &secret);
    complains(&mut init, "could not read the secret file");
    for (text, mode, words) in [
        ("x".repeat(32), 0o644, "chmod 600"),
        ("x".repeat(31), 0o600, "at least 32 characters"),
        ("x".repeat(32), 0o600, "a different secret"),
    ] {
        fs::write(&secret, text).unwrap();
        fs::set_permissions(&secret, fs::Permissions::from_mode(mode)).unwrap();
        complains(&mut init, words);
    }

    let mut stranger = Command::new(TIDEPOOL);
    stranger.args(["node", "--name", "stranger", "--threads", "1", "--secret-file"]).arg(&secret);
    stranger.args(["--listen", "127.0.0.1:0", "--sql", "127.0.0.1:0", "--http", "127.0.0.1:0"]);
    stranger.args(["--stores", &STORES.map(|store| cluster.process(store).listen).join(",")]);
    complains(&mut stranger, "a different secret");

    let node = cluster.process("node0");
    let _silent_callers: Vec<_> = (0..300).map(|_| TcpStream::connect(&node.http)).collect();
    assert!(node.is_ready());

    // Stores that have data and have lost the control plane must not start counting from 1 again.
    cluster.kill_all();
    for store in STORES {
        fs::remove_dir_all(cluster.process(store).dir.unwrap().join("control")).unwrap();
        cluster.restart(store);
    }
    complains(&mut remote(&cluster, &["init"]), "already hold cluster");
}
