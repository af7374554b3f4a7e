//! What can be done to a cluster with neither its secret nor a password, and by a greedy role.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream, UdpSocket};

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tidepool_testbed::{Background, fail, rows, sqlstate, succeed};

use crate::operating::status_of_get;
use crate::start;

const OPENINGS: [&[u8]; 5] = [
    b"GET /login?token=1799999999-00ff HTTP/1.1\r\nCookie: a=b; tidepool=1-%ff\r\n\r\n",
    b"POST /login HTTP/1.1\r\nContent-Length: 26\r\n\r\nuser=%ff%00&password=a+%zz",
    b"GET /overview HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n1\r\na\r\n0\r\n\r\n",
    b"\x16\x03\x01\x00\x2a\x01\x00\x00\x26\x03\x03 the start of a client's hello in TLS",
    b"tidepool\x00\xff\x00a nonce of thirty-two bytes, this\x04\x05\x02\x02\x00and a proof that is of no use at all",
];

#[test]
fn noise_and_silence_on_every_port_harm_nothing() {
    let cluster = start("--nodes 1");
    let processes = ["node0", "store0", "store1"].map(|name| cluster.process(name));
    let addresses =
        processes.iter().flat_map(|it| [&it.listen, &it.http].into_iter().chain(&it.sql));
    let (mut random, mut silent) = (SmallRng::seed_from_u64(0), Vec::new());
    for address in addresses {
        for opening in OPENINGS.repeat(30) {
            let mut noise = opening.to_vec();
            for _ in 0..random.random_range(0..4) {
                noise[random.random_range(0..opening.len())] = random.random();
            }
            let mut socket = TcpStream::connect(address).unwrap();
            socket.write_all(&noise).and_then(|()| socket.shutdown(Shutdown::Write)).ok();
            let mut answer = Vec::new();
            socket.read_to_end(&mut answer).ok();
            assert!(!answer.starts_with(b"HTTP/1.1 200"), "{}", noise.escape_ascii());
        }
        silent.extend((0..700).map(|_| TcpStream::connect(address).unwrap()));
    }
    assert!(succeed(&mut cluster.tidepool(&["status"])).contains("Can still lose 1 store"));
    assert!(processes.iter().all(|process| process.is_ready()));
    assert_eq!(rows(&mut cluster.connect(0), "SELECT 1"), ["1"]);
}

#[test]
fn a_statement_that_would_take_all_memory_fails_alone() {
    let cluster = start("--nodes 1");
    cluster.terminate("node0");
    succeed(cluster.tidepool(&["up"]).env("TIDEPOOL_MEMORY_MIB", "400"));
    let (greedy, modest) = (&mut cluster.connect(0), &mut cluster.connect(0));
    modest
        .batch_execute("CREATE TABLE notes (id integer); BEGIN; INSERT INTO notes VALUES (1)")
        .unwrap();
    let columns = vec!["repeat('x', 20000000)"; 200].join(", ");
    assert_eq!(sqlstate(greedy, &format!("SELECT {columns}")), "53200");
    modest.batch_execute("COMMIT").unwrap();
    assert_eq!(rows(greedy, "SELECT * FROM notes"), ["1"]);
}

#[test]
fn logins_and_grants_are_logged_and_no_secret_is() {
    let cluster = start("--nodes 1");
    let (admin, watcher) = (&mut cluster.connect(0), &mut cluster.connect(0));
    let padding = "/**/".repeat(1000);
    admin.batch_execute(&format!("{padding} CREATE ROLE tellers")).unwrap();
    admin.batch_execute("CREATE USER ann PASSWORD 'open sesame'").unwrap();
    let activity = rows(watcher, "SELECT query FROM tidepool_activity").concat();
    assert!(activity.contains("CREATE USER ann") && !activity.contains("sesame"), "{activity}");
    admin.batch_execute("GRANT tellers TO ann; ALTER ROLE ann SET lock_timeout = 1").unwrap();
    let mut wrong = cluster.config(0);
    assert!(
        wrong
            .user("ann")
            .password("open barley")
            .connect(tidepool_testbed::postgres::NoTls)
            .is_err()
    );

    let log = std::fs::read_to_string(cluster.process("node0").log).unwrap();
    for deed in
        ["CREATE ROLE tellers", "GRANT tellers TO ann", "ALTER ROLE ann SET", "login failed"]
    {
        assert!(log.contains(deed), "no {deed} in {log}");
    }
    let secret = std::fs::read_to_string(cluster.dir().join("secret")).unwrap();
    for process in cluster.manifest().processes {
        let read =
            |file| std::fs::read(format!("/proc/{}/{file}", process.find().unwrap())).unwrap();
        let shown =
            [std::fs::read(&process.log).unwrap(), read("cmdline"), read("environ")].concat();
        let shown = String::from_utf8_lossy(&shown).replace("PGPASSWORD=a password", "");
        for secret in [secret.trim(), tidepool_testbed::PASSWORD, "sesame", "barley"] {
            assert!(!shown.contains(secret), "{} shows {secret}", process.name);
        }
    }
}

#[test]
fn off_loopback_tls_is_required_or_its_lack_is_shown() {
    // Connecting sends nothing, but tells which of this machine's addresses would be used.
    let probe = UdpSocket::bind("0.0.0.0:0").unwrap();
    let Ok(own) = probe.connect("192.0.2.1:9").and_then(|()| probe.local_addr()) else {
        return eprintln!("this machine has only loopback");
    };
    let (cluster, own) = (start("--nodes 1"), own.ip());
    let open_node = |required: Option<&str>| {
        let argv = cluster.process("node0").argv;
        let mut node = cluster.command(&argv[0]);
        for pair in argv.windows(2) {
            let is_open = ["--sql", "--http"].contains(&&*pair[0]);
            node.arg(if is_open {
                pair[1].replace("127.0.0.1", "0.0.0.0")
            } else {
                pair[1].clone()
            });
        }
        let node = Background::start(node.envs(required.map(|it| ("TIDEPOOL_REQUIRE_TLS", it))));
        cluster.wait_until_ready("node0");
        node
    };
    let psql = |host: &dyn std::fmt::Display, mode: &str| {
        let mut psql = cluster.command("psql");
        psql.args(["-X", &format!("host={host} sslmode={mode}"), "-c", "SELECT"]);
        psql
    };
    let is_shown = || succeed(&mut cluster.tidepool(&["status"])).contains("without TLS to node0");
    assert!(!is_shown());

    cluster.terminate("node0");
    let node = open_node(Some("never"));
    succeed(&mut psql(&own, "disable"));
    assert!(is_shown());
    let link = succeed(&mut cluster.tidepool(&["console"]));
    let token = link.trim().split_once("token=").unwrap().1;
    let local = cluster.process("node0").http;
    let remote = local.replace("127.0.0.1", &own.to_string());
    for (address, login, page) in [(local, "303", "200"), (remote, "401", "401")] {
        assert_eq!(status_of_get(&address, &format!("/login?token={token}"), ""), login);
        assert_eq!(status_of_get(&address, "/", &format!("tidepool={token}")), page);
    }
    node.terminate();
    node.finish();

    let node = open_node(None);
    assert!(fail(&mut psql(&own, "disable")).contains("requires TLS"));
    succeed(&mut psql(&own, "require"));
    succeed(&mut psql(&"127.0.0.1", "disable"));
    assert!(!is_shown());
    let port = cluster.config(0).get_ports()[0];
    let workload = |action: &str, host: &dyn std::fmt::Display| {
        let command = format!("workload {action} --endpoints {host}:{port}");
        succeed(&mut cluster.tidepool(&crate::words(&command)))
    };
    workload("load --accounts 5000", &own);
    node.terminate();
    node.finish();

    let _node = open_node(Some("always"));
    workload("run --clients 2 --seconds 1", &"127.0.0.1");
}
