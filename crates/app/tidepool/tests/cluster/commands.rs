//! The operator's commands, and what they make of bad input: a clear error, and no harm done.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use serde_json::Value;
use tidepool_testbed::postgres::NoTls;
use tidepool_testbed::{Background, Cluster, Ports, fail, repository, rows, sqlstate, succeed};

use crate::{TIDEPOOL, start, words};

fn tidepool(arguments: &str) -> Command {
    let mut command = Command::new(TIDEPOOL);
    command.args(words(arguments));
    command
}

#[track_caller]
fn fails_with(command: &mut Command, expected: &str) {
    let errors = fail(command);
    assert!(errors.contains(expected), "{command:?} did not say '{expected}':\n{errors}");
}

fn start_with_a_note(arguments: &str) -> Cluster {
    let cluster = start(arguments);
    let sql = "CREATE TABLE notes (id integer PRIMARY KEY, note text NOT NULL CHECK (note <> ''));
               INSERT INTO notes VALUES (1, 'kept')";
    cluster.connect(0).batch_execute(sql).unwrap();
    cluster
}

#[track_caller]
fn assert_note_is_kept(cluster: &Cluster, node: u16) {
    assert_eq!(rows(&mut cluster.connect(node), "SELECT * FROM notes"), ["1|kept"]);
}

fn pids(cluster: &Cluster) -> Vec<u32> {
    cluster.manifest().processes.iter().map(|process| process.pid).collect()
}

#[test]
fn the_demo_runs_with_a_generated_password() {
    let cluster = start("--nodes 1");
    cluster.down();
    std::fs::remove_dir_all(cluster.dir()).unwrap();
    let mut demo = Command::new(repository("scripts/demo"));
    demo.env("TIDEPOOL", TIDEPOOL)
        .env_remove("TIDEPOOL_PASSWORD")
        .env("DIR", cluster.dir())
        .env("PORT", cluster.port(0).to_string());
    let output =
        succeed(demo.env("ACCOUNTS", "1000").env("RUN_SECONDS", "1").env("TIDEPOOL_THREADS", "1"));
    let password = std::fs::read_to_string(cluster.dir().join("password")).unwrap();
    assert!(output.contains(password.trim()) && output.contains("psql -h"), "{output}");
    for process in cluster.manifest().processes {
        assert!(!process.log_tail(usize::MAX).contains(password.trim()));
    }
}

#[test]
fn cluster_json_describes_every_process() {
    let cluster = start("--nodes 2");
    let text = std::fs::read(cluster.dir().join("cluster.json")).unwrap();
    let manifest: Value = serde_json::from_slice(&text).unwrap();
    let processes = manifest["processes"].as_array().unwrap();
    assert_eq!(processes.len(), 5);
    for process in processes {
        let own = if process["role"] == "node" { "sql" } else { "dir" };
        assert!(
            ["name", "http", "log", own].iter().all(|key| process[key].is_string()),
            "{process}"
        );
        assert!(process["argv"].is_array());
        assert!(std::fs::exists(format!("/proc/{}", process["pid"])).unwrap());
    }
}

#[test]
fn up_restarts_only_what_is_dead() {
    let cluster = start_with_a_note("--nodes 2");
    let before = pids(&cluster);
    cluster.kill("node1");
    cluster.kill("store2");
    assert!(succeed(&mut cluster.tidepool(&["up"])).contains("(started node1, store2)"));
    let kept: Vec<_> = before.iter().zip(pids(&cluster)).map(|(old, new)| *old == new).collect();
    assert_eq!(kept, [true, false, true, true, false]);
    assert_note_is_kept(&cluster, 1);

    fails_with(&mut cluster.tidepool(&["up", "--cache-mib", "99"]), "running with other settings");
    assert!(succeed(&mut cluster.tidepool(&["up", "--stores", "4"])).contains("(started store3)"));
    fails_with(&mut cluster.tidepool(&["up", "--stores", "3"]), "--stores 4, and that cannot");
}

#[test]
fn down_stops_paused_and_restarted_processes_and_no_stranger() {
    let cluster = start_with_a_note("--nodes 2");
    cluster.pause("node0");
    cluster.kill("store1");
    cluster.restart("store1");

    // As if the system had given the dead store's pid to someone else.
    let mut stranger = Background::start(Command::new("sh").args(["-c", "echo $$; read line"]));
    let path = cluster.dir().join("cluster.json");
    let mut manifest = cluster.manifest();
    manifest.processes[3].pid = stranger.output_line().parse().unwrap();
    std::fs::write(path, serde_json::to_vec(&manifest).unwrap()).unwrap();

    assert!(succeed(&mut cluster.tidepool(&["down"])).contains("Stopped 5 processes"));
    assert!(cluster.manifest().processes.iter().all(|process| process.find().is_none()));
    stranger.send("still here\n");
    stranger.finish();
    cluster.up();
    assert_note_is_kept(&cluster, 0);
}

#[test]
fn a_port_in_use_is_named_and_nothing_is_started() {
    let (dir, ports) = (tempfile::tempdir().unwrap(), Ports::reserve());
    let _squatter = TcpListener::bind(("127.0.0.1", ports.first + 1)).unwrap();
    let up = format!("up --dir {} --port {}", dir.path().display(), ports.first);
    let expected = format!("node1 cannot listen on 127.0.0.1:{}", ports.first + 1);
    fails_with(&mut tidepool(&up), &expected);
    assert_eq!(std::fs::read_dir(&dir).unwrap().count(), 0);
}

#[test]
fn a_foreign_directory_is_left_alone() {
    let (dir, ports) = (tempfile::tempdir().unwrap(), Ports::reserve());
    let (path, port) = (dir.path().display(), ports.first);
    let secret = dir.path().join("secret");
    std::fs::write(&secret, "s".repeat(32)).unwrap();
    std::fs::set_permissions(&secret, PermissionsExt::from_mode(0o600)).unwrap();

    fails_with(&mut tidepool(&format!("up --dir {path}")), "holds no tidepool cluster");
    fails_with(&mut tidepool(&format!("down --dir {path}")), "there is no cluster");
    let address = |offset| format!("127.0.0.1:{}", port + offset);
    let store = format!(
        "store --dir {path} --listen {0} --stores {0},{1},{2} --http {3} --secret-file {path}/secret",
        address(0),
        address(1),
        address(2),
        address(3)
    );
    fails_with(&mut tidepool(&store), &path.to_string());
    assert_eq!(std::fs::read_dir(&dir).unwrap().count(), 1);
}

#[test]
fn wrong_secrets_passwords_and_sql_do_no_harm() {
    let cluster = start_with_a_note("--nodes 1");
    let stores = cluster.manifest().shape.store_addresses();
    let init = |secret: &std::path::Path| {
        tidepool(&format!("init --stores {stores} --secret-file {}", secret.display()))
    };
    let secret = cluster.scratch().join("wrong-secret");
    for (text, mode, expected) in [
        ("short", 0o600, "32"),
        (&*"s".repeat(32), 0o644, "600"),
        (&*"s".repeat(32), 0o600, "secret"),
    ] {
        std::fs::write(&secret, text).unwrap();
        std::fs::set_permissions(&secret, PermissionsExt::from_mode(mode)).unwrap();
        fails_with(&mut init(&secret), expected);
    }
    fails_with(&mut init(&cluster.dir().join("secret")), "already");

    let refusal = cluster.config(0).password("a guess").connect(NoTls).err().unwrap();
    assert_eq!(refusal.code().unwrap().code(), "28P01");
    let client = &mut cluster.connect(0);
    for (sql, expected) in [
        ("SELEKT", "42601"),
        ("SELECT * FROM nothing", "42P01"),
        ("INSERT INTO notes VALUES (2, 'a'), (1, 'b')", "23505"),
        ("INSERT INTO notes VALUES (2, NULL)", "23502"),
        ("UPDATE notes SET note = ''", "23514"),
        ("DELETE FROM notes WHERE 1 / (id - 1) = 0", "22012"),
    ] {
        assert_eq!(sqlstate(client, sql), expected, "{sql}");
    }
    assert_note_is_kept(&cluster, 0);
}

#[test]
fn garbage_on_any_port_does_no_harm() {
    let cluster = start_with_a_note("--nodes 1");
    let before = pids(&cluster);
    let noise: Vec<u8> =
        (0..70_000u32).map(|n| (n.wrapping_mul(2_654_435_761) >> 13) as u8).collect();
    let garbage: [&[u8]; 6] = [
        b"",
        b"\0\0\0\0",
        b"\xff\xff\xff\xff\xff\xff\xff\xff",
        b"\0\0\0\x09\0\x03\0\0x",
        b"GET /\xff HTTP/9\r\n\r\n",
        &noise,
    ];
    for address in cluster.manifest().shape.addresses() {
        for bytes in garbage {
            // The other side may hang up at any point.
            let mut socket = TcpStream::connect(&address).unwrap();
            socket.write_all(bytes).and_then(|()| socket.shutdown(Shutdown::Write)).ok();
            socket.read_to_end(&mut Vec::new()).ok();
        }
    }
    cluster.up();
    assert_eq!(pids(&cluster), before);
    assert_note_is_kept(&cluster, 0);
}
