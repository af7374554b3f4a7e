//! The main job, at a small scale, driven by pgbench and by our own generator. Audits must pass.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;

use tidepool_testbed::{Background, Cluster, Ports, fail, repository, rows, succeed};

use crate::{Load, TIDEPOOL, start, start_with_bank, words};

/// By count, so that a busy machine does the same work. The runner fails if a client or an audit does.
fn payday_in_every_style(cluster: &Cluster, bank: &str) {
    let mut runner = cluster.command(repository("benchmarks/run"));
    runner.args(["payday-interactive", "payday", "payday-function"]);
    runner.args(["payday-interactive protocol=simple", "--reuse", "--generator", TIDEPOOL]);
    runner.args(["--with", &format!("clients=16 transactions=100 {bank}")]);
    succeed(runner.args(["--on", &cluster.endpoints()]).env("TIDEPOOL_JOBS", "4"));
}

#[test]
fn one_node() {
    payday_in_every_style(&start("--nodes 1"), "accounts=20000");
}

#[test]
fn four_nodes() {
    payday_in_every_style(&start("--nodes 4"), "accounts=20000");
}

#[test]
fn caches_a_tenth_the_size_of_the_data() {
    let cluster = start("--nodes 4 --cache-mib 1");
    payday_in_every_style(&cluster, "accounts=80000 holder_bytes=500");
}

fn every_scenario(placement: &str) -> Cluster {
    let cluster = start_with_bank(&format!("--nodes 3 --placement {placement}"), 5000);
    for case in [
        "--hot 100 --style function",
        "--hot 100 --style interactive --set tidepool.increments=deferred",
        "--hot 100 --protocol simple --set tidepool.increments=locked",
        "--scenario ranges --protocol extended",
        "--scenario shifting --skew 50",
        "--scenario read-mostly --skew 90",
        "--scenario day",
        "--hot 50 --skew 50 --mishaps 30",
    ] {
        Load::start(&cluster, &format!("--clients 12 --seconds 1 {case}")).finish();
    }
    let running_out = "--clients 12 --seconds 2 --scenario employer --employer-funds 50000";
    assert_ne!(Load::start(&cluster, running_out).finish()["refused"], 0);
    cluster
}

#[test]
fn every_scenario_when_pages_travel() {
    assert!(every_scenario("pages").metric("tidepool_page_transfers_total") > 0.0);
}

#[test]
fn every_scenario_when_operations_travel() {
    assert!(every_scenario("operations").metric("tidepool_peer_sent_bytes_total") > 0.0);
}

#[test]
fn every_scenario_with_adaptive_placement() {
    assert!(every_scenario("adaptive").metric("tidepool_commits_total") > 0.0);
}

/// Passes connections on, and breaks the first whose COPY has committed, in place of the answer.
fn lose_one_answer(server: String) -> String {
    static IS_LOST: AtomicBool = AtomicBool::new(false);
    let door = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = door.local_addr().unwrap().to_string();
    thread::spawn(move || {
        for mut client in door.incoming().flatten() {
            let mut server = TcpStream::connect(&server).unwrap();
            let (mut from, mut to) = (client.try_clone().unwrap(), server.try_clone().unwrap());
            thread::spawn(move || std::io::copy(&mut from, &mut to));
            thread::spawn(move || {
                let mut buffer = [0; 4096];
                while let Ok(count @ 1..) = server.read(&mut buffer) {
                    let is_done = buffer[..count].windows(5).any(|it| it == b"COPY ");
                    if is_done && !IS_LOST.swap(true, Relaxed) {
                        break;
                    }
                    _ = client.write_all(&buffer[..count]);
                }
                _ = client.shutdown(Shutdown::Both);
            });
        }
    });
    address
}

#[test]
fn a_load_outlives_an_unknown_outcome_but_not_accounts_that_were_there() {
    let cluster = start_with_bank("--nodes 1", 1000);
    let load = |flags: String| {
        let mut command = cluster.command(TIDEPOOL);
        command.args(words(&format!("workload load {flags}")));
        command
    };
    let proxy = lose_one_answer(format!("127.0.0.1:{}", cluster.port(0)));
    succeed(&mut load(format!("--above 1000 --accounts 2000 --endpoints {proxy}")));
    assert_eq!(rows(&mut cluster.connect(0), "SELECT count(*) FROM accounts"), ["2000"]);
    let again = format!("--above 1000 --accounts 2000 --endpoints {}", cluster.endpoints());
    assert!(fail(&mut load(again)).contains("23505"));
}

#[test]
fn several_machines_share_one_run_and_one_audit() {
    let (cluster, ports) = (start_with_bank("--nodes 2", 1000), Ports::reserve());
    let run =
        format!("--clients 7 --seconds 1 --machines 3 --first-machine 127.0.0.1:{}", ports.first);
    let [first, others @ ..] =
        [0, 1, 2].map(|machine| Load::start(&cluster, &format!("{run} --machine {machine}")));
    assert_ne!(first.finish()["tps"], 0);
    assert_eq!(others.map(|other| other.0.finish()), ["", ""]);
}

#[test]
fn the_audit_notices_money_in_the_wrong_account() {
    let cluster = start_with_bank("--nodes 1", 10);
    let sleight = "UPDATE accounts SET balance = balance + (2 * id - 3) WHERE id IN (1, 2)";
    cluster.connect(0).batch_execute(sleight).unwrap();
    let report = fail(&mut cluster.tidepool(&["workload", "audit"]));
    assert!(report.contains("ok    money is conserved"), "{report}");
    assert!(report.contains("WRONG balances follow from transfers"), "{report}");
}

#[test]
fn stock_pgbench_on_several_nodes_at_once() {
    let cluster = start("--nodes 3");
    succeed(cluster.command("pgbench").args(["--initialize", "--quiet"]));
    let runs = [(0, "simple"), (1, "extended"), (2, "prepared")].map(|(node, protocol)| {
        let arguments = format!("-n -c 4 -t 50 -M {protocol} -p {}", cluster.port(node));
        Background::start(cluster.command("pgbench").args(words(&arguments)))
    });
    for run in runs {
        assert!(run.finish().contains("actually processed: 200/200"));
    }
    let client = &mut cluster.connect(1);
    assert_eq!(rows(client, "SELECT count(*) FROM pgbench_history"), ["600"]);
    let moved = rows(client, "SELECT sum(delta) FROM pgbench_history");
    assert_eq!(rows(client, "SELECT sum(abalance) FROM pgbench_accounts"), moved);
    assert_eq!(rows(client, "SELECT sum(tbalance) FROM pgbench_tellers"), moved);
    assert_eq!(rows(client, "SELECT sum(bbalance) FROM pgbench_branches"), moved);
    // Without -n it first vacuums, and truncates the history.
    succeed(cluster.command("pgbench").args(["-t", "5"]));
    assert_eq!(rows(client, "SELECT count(*) FROM pgbench_history"), ["5"]);
}
