//! A node that is frozen with all its clocks, as a hypervisor may do, wakes with some of its lease left.
//!
//! `lost_time.c` takes the time from its clocks. Relays keep the news of its eviction from it, so that nothing races.
#![cfg(target_arch = "x86_64")]

use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::process::Command;
use std::time::{Duration, Instant};

use tidepool_testbed::{
    Background, Cluster, RawClient, Relay, describe, eventually, postgres, rows, succeed,
};

use crate::control::behind_relays_with;
use crate::greedy_clients::raw;
use crate::start;

const SCHEMA: &str = "
    CREATE TABLE account (id int PRIMARY KEY, balance int); INSERT INTO account VALUES (1, 0), (2, 0), (3, 0);
    CREATE TABLE rates AS SELECT 1 AS rate; CREATE TABLE held (id int PRIMARY KEY, n int); INSERT INTO held VALUES (1, 0), (2, 0);
    CREATE USER app PASSWORD 'old'; GRANT SELECT ON rates TO app";

/// It makes every answer below wrong.
const CHANGE: &str = "
    UPDATE account SET balance = 1 WHERE id = 1; DELETE FROM account WHERE id = 2; INSERT INTO account VALUES (4, 0);
    UPDATE held SET n = 1; CREATE TABLE later (); REVOKE SELECT ON rates FROM app; ALTER USER app PASSWORD 'new'";

/// What each client does beforehand, and what it asks of the node that has woken.
const QUESTIONS: [(&str, &str); 10] = [
    (
        "BEGIN; SELECT FROM held WHERE id = 2 FOR UPDATE",
        "UPDATE held SET n = n WHERE id = 2 AND n = 0",
    ),
    ("", "SELECT balance FROM account WHERE id = 1"),
    ("", "SELECT balance FROM account WHERE id = 4"),
    ("", "SELECT sum(balance) FROM account"),
    ("", "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT balance FROM account WHERE id = 1; COMMIT"),
    ("", "INSERT INTO account VALUES (2, 0)"),
    ("", "SELECT FROM later"),
    ("SET ROLE app", "SELECT rate FROM rates"),
    ("BEGIN; SELECT FROM held WHERE id = 1 FOR UPDATE", "SELECT n FROM held WHERE id = 1"),
    ("SELECT pg_advisory_lock(1)", ""),
];

/// The first thing that the client is told, but for a BEGIN.
fn first_answer(client: &mut RawClient) -> String {
    loop {
        match client.receive() {
            None => return "hung up".to_owned(),
            Some((b'Z', _)) => return "ready".to_owned(),
            Some(message) if let Some(line) = describe(&message).filter(|it| it != "BEGIN") => {
                return line;
            }
            Some(_) => {}
        }
    }
}

/// A node whose clocks can be stopped. It never hears from the stores again after that.
struct Machine {
    relays: [Relay; 3],
    node: Background,
    lost_time: PathBuf,
}

impl Machine {
    fn new(cluster: &Cluster, name: &str) -> Machine {
        let [library, lost_time] =
            ["so", "lost"].map(|it| cluster.scratch().join(format!("{name}.{it}")));
        let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/lost_time.c");
        succeed(Command::new("cc").args(["-shared", "-fPIC", source, "-o"]).arg(&library));
        std::fs::write(&lost_time, [0; 16]).unwrap();
        let (relays, node) = behind_relays_with(cluster, name, |command| {
            command.env("LD_PRELOAD", &library).env("LOST_TIME", &lost_time);
        });
        Machine { relays, node, lost_time }
    }

    fn freeze(&self) -> Instant {
        self.node.pause();
        self.node.wait_until_paused();
        let frozen = Instant::now();
        self.relays.iter().for_each(|relay| relay.set_delay(Duration::from_secs(600)));
        frozen
    }

    fn thaw(&self, frozen: Instant) {
        let lost = (frozen.elapsed().as_nanos() as i64).to_ne_bytes();
        let file = std::fs::File::options().write(true).open(&self.lost_time).unwrap();
        file.write_all_at([lost; 2].as_flattened(), 0).unwrap();
        self.node.resume();
    }
}

fn assert_it_wakes_to_answer_nothing(cluster: &Cluster, start_another: impl FnOnce()) {
    let machine = Machine::new(cluster, "node0");
    rows(&mut cluster.connect(0), SCHEMA);
    let mut clients = QUESTIONS.map(|(preparation, question)| {
        let mut client = raw(cluster, 0);
        client.query(preparation).lines();
        // It then has the pages, or copies of them.
        (0..50).for_each(|_| drop(client.query(question).lines()));
        client
    });

    let frozen = machine.freeze();
    start_another();
    let change = || cluster.config(1).connect(postgres::NoTls)?.batch_execute(CHANGE);
    eventually("the others go on", || change().is_ok());
    for (client, (_, question)) in clients.iter_mut().zip(QUESTIONS) {
        client.query(question).send();
    }
    let port = cluster.port(0);
    let login = std::thread::spawn(move || {
        RawClient::log_in_with(port, "old", &[("user", "app"), ("database", "tidepool")]).err()
    });
    machine.thaw(frozen);

    let answers =
        QUESTIONS.iter().zip(&mut clients).map(|(it, client)| (it.1, first_answer(client)));
    let answers = answers.chain([("a login", login.join().unwrap().unwrap_or_default())]);
    // The holder of an advisory lock, whose question is empty, must not be told merely to retry.
    let is_refusal = |(question, answer): &(&str, String)| {
        let state = if question.is_empty() { "FATAL 57P01" } else { " 57P03" };
        answer.ends_with(state) || answer == "hung up"
    };
    assert_eq!(Vec::from_iter(answers.filter(|it| !is_refusal(it))), []);
}

#[test]
fn one_of_two_nodes_answers_nothing_from_its_old_cache() {
    assert_it_wakes_to_answer_nothing(&start("--nodes 2 --threads 2"), || ());
}

#[test]
fn nor_does_the_only_node_once_another_has_taken_its_place() {
    let cluster = start("--nodes 2 --threads 2");
    cluster.terminate("node1");
    assert_it_wakes_to_answer_nothing(&cluster, || cluster.restart("node1"));
}

#[test]
fn it_grants_no_lock_to_a_request_that_has_waited_since_before() {
    const ROW: &str = "BEGIN; SELECT balance FROM account WHERE id = 1 FOR UPDATE";
    // A routine can quote a row in an error of any state.
    const RAISING: &str = "DO $$ BEGIN PERFORM FROM held WHERE id = 1 FOR UPDATE;
        RAISE serialization_failure; END $$";
    let cluster = start("--nodes 2 --threads 1");
    cluster.terminate("node1");
    let machine = Machine::new(&cluster, "node0");
    let mut watcher = cluster.connect(0);
    rows(&mut watcher, SCHEMA);
    let (advisory, held) = ("SELECT pg_advisory_lock(1)", "BEGIN; SELECT FROM held FOR UPDATE");
    let pairs = [(ROW, ROW), (advisory, advisory), (held, RAISING)].map(|(lock, request)| {
        let [mut holder, mut waiter] = [(); 2].map(|()| raw(&cluster, 0));
        holder.query(lock).lines();
        waiter.query(request).send();
        (holder, waiter)
    });
    // Its own answer is confirmed after their requests came.
    let waiting = "SELECT FROM pg_stat_activity WHERE wait_event_type = 'Lock'";
    eventually("all wait", || watcher.query(waiting, &[]).unwrap().len() == 3);

    let frozen = machine.freeze();
    cluster.restart("node1");
    let change = || cluster.config(1).connect(postgres::NoTls)?.batch_execute(CHANGE);
    eventually("the other goes on", || change().is_ok());
    let waiters = pairs.map(|(_holder, waiter)| waiter);
    machine.thaw(frozen);
    for answer in waiters.map(|mut waiter| first_answer(&mut waiter)) {
        assert!(answer.contains(" 57P0") || answer == "hung up", "{answer}");
    }
}

#[test]
fn two_that_were_frozen_together_do_not_confirm_each_other() {
    let cluster = start("--nodes 3 --threads 1");
    cluster.terminate("node2");
    let machines = ["node0", "node1"].map(|name| Machine::new(&cluster, name));
    // Each then has some of the pages.
    let mut readers = Vec::from_iter((0..8).map(|table| {
        let mut reader = raw(&cluster, table % 2);
        let create = format!("CREATE TABLE t{table} (id int PRIMARY KEY, n int)");
        reader.query(&format!("{create}; INSERT INTO t{table} VALUES (1, 0)")).lines();
        let read = format!("SELECT n FROM t{table} WHERE id = 1");
        (0..50).for_each(|_| drop(reader.query(&read).lines()));
        (reader, read)
    }));

    let frozen = machines.each_ref().map(Machine::freeze);
    cluster.restart("node2");
    let updates = String::from_iter((0..8).map(|table| format!("UPDATE t{table} SET n = 1;")));
    let change = || cluster.config(2).connect(postgres::NoTls)?.batch_execute(&updates);
    eventually("the third goes on", || change().is_ok());
    for (reader, read) in &mut readers {
        reader.query(read).send();
    }
    machines.iter().zip(frozen).for_each(|(machine, frozen)| machine.thaw(frozen));
    for answer in readers.iter_mut().map(|(reader, _)| first_answer(reader)) {
        assert!(answer.ends_with(" 57P03") || answer == "hung up", "{answer}");
    }
}
