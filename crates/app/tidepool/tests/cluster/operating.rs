//! Seeing what a cluster does, and the files in `deploy/`.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::FileExt;
use std::process::Command;

use serde_json::Value;
use socket2::{SockFilter, SockRef};
use tidepool_testbed::{
    Background, Cluster, PASSWORD, Ports, RawClient, eventually, repository, succeed,
};

use crate::clients::{client, install_clients};
use crate::{Load, TIDEPOOL, start, start_with_bank};

/// Whether it succeeded, and what it printed.
fn output(command: &mut Command) -> (bool, String) {
    let output = command.output().unwrap();
    (output.status.success(), String::from_utf8(output.stdout).unwrap())
}

#[test]
fn status_says_how_much_more_can_fail() {
    let cluster = start_with_bank("--nodes 3", 1000);
    let mut load = Load::start(&cluster, "--clients 6 --seconds 3 --rate 300");
    load.wait_for_progress();
    let status: Value =
        serde_json::from_str(&succeed(&mut cluster.tidepool(&["status", "--json"]))).unwrap();
    assert_eq!((&status["spare_stores"], &status["spare_nodes"]), (&1.into(), &2.into()));
    assert!(status["commits"].as_f64() > Some(0.0), "{status}");
    load.finish();

    cluster.kill("store1");
    let mut remote = Command::new(TIDEPOOL);
    remote.args(["status", "--stores", &cluster.manifest().shape.store_addresses()]);
    remote.arg("--secret-file").arg(cluster.dir().join("secret"));
    eventually("status shows one store gone", || {
        let (is_up, screen) = output(&mut remote);
        is_up
            && screen.contains("Can still lose no store and 2 nodes")
            && screen.contains("! store 1")
    });
    cluster.kill("store2");
    let (is_up, screen) = output(&mut remote);
    assert!(!is_up && screen.starts_with("DOWN"), "{screen}");
}

#[test]
fn check_passes_under_load_and_finds_a_damaged_copy() {
    let cluster = start_with_bank("--nodes 2", 20_000);
    let mut load = Load::start(&cluster, "--clients 8 --seconds 3");
    for _ in 0..2 {
        load.wait_for_progress();
        let report = succeed(&mut cluster.tidepool(&["check"]));
        assert!(report.contains("Compared 4 tables") && report.contains("No problems"), "{report}");
    }
    load.finish();

    let pages = cluster.process("store1").dir.unwrap().join("pages");
    for file in std::fs::read_dir(pages).unwrap() {
        let file = std::fs::File::options().write(true).open(file.unwrap().path()).unwrap();
        for offset in (4096..file.metadata().unwrap().len()).step_by(100_000) {
            file.write_all_at(b"rot", offset).unwrap();
        }
    }
    let (passed, report) = output(&mut cluster.tidepool(&["check"]));
    assert!(!passed && report.contains("is damaged on store 1"), "{report}");
    eventually("the store has repaired itself", || output(&mut cluster.tidepool(&["check"])).0);
}

pub fn status_of_get(address: &str, path: &str, cookie: &str) -> String {
    let mut socket = TcpStream::connect(address).unwrap();
    write!(socket, "GET {path} HTTP/1.0\r\nCookie: {cookie}\r\n\r\n").unwrap();
    let mut status = [0; 12];
    socket.read_exact(&mut status).unwrap();
    String::from_utf8_lossy(&status[9..]).into()
}

#[test]
fn only_ready_and_metrics_are_open() {
    let cluster = start("--nodes 1");
    let link = succeed(&mut cluster.tidepool(&["console"]));
    let token = link.trim().split_once("token=").unwrap().1;
    let forged = format!("{}-{}", token.split_once('-').unwrap().0, "0".repeat(32));
    for address in ["node0", "store2"].map(|name| cluster.process(name).http) {
        for path in ["/ready", "/metrics"] {
            assert_eq!(status_of_get(&address, path, ""), "200");
        }
        for path in ["/", "/overview", "/history", "/sessions", "/console.js"] {
            assert_eq!(status_of_get(&address, path, ""), "401");
            assert_eq!(status_of_get(&address, path, &format!("tidepool={forged}")), "401");
            assert_eq!(status_of_get(&address, path, &format!("a=b; tidepool={token}")), "200");
        }
        assert_eq!(status_of_get(&address, &format!("/login?token={forged}"), ""), "401");
    }
}

#[test]
fn the_console_shows_load_and_a_recovery_in_a_browser() {
    let cluster = start_with_bank("--nodes 3", 1000);
    let _load = Load::start(&cluster, "--clients 6 --seconds 300 --rate 500 --hot 100");
    let mut script = client(&cluster, "node ../crates/app/tidepool/tests/cluster/console.js");
    let mut holder = cluster.connect(0);
    holder.batch_execute("SELECT pg_advisory_lock(1)").unwrap();
    let _waiter =
        Background::start(cluster.command("psql").args(["-c", "SELECT pg_advisory_lock(1)"]));
    script.args(["store0", "node2"].map(|name| cluster.process(name).http)).arg(PASSWORD);
    let mut browser = Background::start(script.args(std::env::var_os("SCREENSHOT")));
    assert_eq!(browser.output_line(), "it shows the load");
    cluster.kill("node1");
    assert_eq!(browser.finish(), "it shows the recovery\nit remembers\n");
}

/// With the shipped configuration, as `edit` leaves it.
pub fn start_haproxy(
    cluster: &Cluster,
    front: &Ports,
    edit: impl FnOnce(String) -> String,
) -> Background {
    let address = format!("127.0.0.1:{}", front.first);
    let mut config = std::fs::read_to_string(repository("deploy/haproxy.cfg")).unwrap();
    config = config.replace("0.0.0.0:5432", &address).replace("maxconn 9000", "maxconn 100");
    for (letter, node) in ["a", "b", "c"].iter().zip(cluster.manifest().processes) {
        let local = format!("{} port {}", node.sql.unwrap(), node.http.rsplit_once(':').unwrap().1);
        config = config.replace(&format!("node-{letter}.example.com:5432 port 7380"), &local);
    }
    let path = cluster.scratch().join("haproxy.cfg");
    std::fs::write(&path, edit(config)).unwrap();
    let haproxy = Background::start(client(cluster, "haproxy -db -f").arg(path));
    eventually("HAProxy listens", || TcpStream::connect(&address).is_ok());
    haproxy
}

#[test]
fn haproxy_sends_clients_past_a_dead_node_and_a_paused_one() {
    let (cluster, front) = (start_with_bank("--nodes 3", 1000), Ports::reserve());
    let address = format!("127.0.0.1:{}", front.first);
    let _haproxy = start_haproxy(&cluster, &front, |config| config);

    // Without HAProxy's help, the paused node's clients would wait for longer than any test.
    let arguments =
        format!("--endpoints {address} --clients 9 --seconds 4 --timeout-seconds 100000");
    let mut load = Load::start(&cluster, &arguments);
    load.wait_for_progress();
    cluster.kill("node0");
    cluster.pause("node1");
    load.finish();
}

/// After a reload, the old process keeps its connections but makes no checks.
#[test]
fn haproxy_finds_a_vanished_node_without_its_checks() {
    let (cluster, front) = (start("--nodes 3 --threads 1"), Ports::reserve());
    let node = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let _haproxy = start_haproxy(&cluster, &front, |it| {
        let head =
            it.split_once("default-server").unwrap().0.replace("30s", "1s").replace("10s", "1s");
        format!("{head}server node {}\n", node.local_addr().unwrap())
    });
    let _probe = node.accept().unwrap();
    let client = RawClient::open(front.first);
    let (connection, _) = node.accept().unwrap();
    drop_all_packets(&connection);
    assert!(!client.is_silent_for(std::time::Duration::from_secs(30)));
}

fn drop_all_packets(stream: &TcpStream) {
    const RETURN: u16 = 6;
    SockRef::from(stream).attach_filter(&[SockFilter::new(RETURN, 0, 0, 0)]).unwrap();
}

#[test]
fn a_client_that_vanishes_behind_haproxy_loses_its_locks() {
    let (cluster, front) = (start("--nodes 3 --threads 1"), Ports::reserve());
    let _haproxy =
        start_haproxy(&cluster, &front, |it| it.replace("30s", "1s").replace("10s", "1s"));
    let mut holder = RawClient::log_in(front.first, "tidepool", PASSWORD).unwrap();
    holder.query("SELECT pg_advisory_lock(1)").lines();
    // By then its kernel has acknowledged the answer.
    assert!(holder.is_silent_for(std::time::Duration::from_millis(500)));
    drop_all_packets(&holder.stream);
    let mut next = crate::greedy_clients::raw(&cluster, 0);
    eventually("the lock is free", || {
        next.query("SELECT pg_try_advisory_lock(1)").lines()[0] == "(t)"
    });
}

#[test]
fn the_units_work_under_systemd_as_far_as_this_machine_allows() {
    install_clients();
    eprint!("{}", succeed(Command::new(repository("scripts/try-units")).arg(TIDEPOOL)));
}

#[test]
fn alerts_use_metrics_that_exist() {
    let cluster = start("--nodes 1");
    let exported =
        ["node0", "store0"].map(|name| cluster.process(name).get("/metrics").unwrap()).concat();
    let rules = std::fs::read_to_string(repository("deploy/alerts.yml")).unwrap();
    let runbook = std::fs::read_to_string(repository("docs/operations.md")).unwrap();
    for word in rules.split(|letter: char| !letter.is_alphanumeric() && letter != '_') {
        assert!(!word.starts_with("tidepool_") || exported.contains(word), "no metric {word}");
        assert!(!word.starts_with("Tidepool") || runbook.contains(word), "no advice on {word}");
    }
}
