//! Rollouts, and nodes of two builds. `scripts/try-upgrade` does the same with two real ones.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use tidepool_base::Format;
use tidepool_testbed::{Background, Cluster, eventually, fail, rows, succeed};

use crate::{Load, TIDEPOOL, words};

const OTHER: &str = "0123456789abcdef";
const NODES: [&str; 3] = ["node0", "node1", "node2"];

/// A copy of the program that has another digest of its source.
pub fn other_build(directory: &Path) -> PathBuf {
    let (path, own) = (directory.join("other"), tidepool_server::this_build().to_string());
    std::fs::copy(TIDEPOOL, &path).unwrap();
    let change = format!("s/{own}/{OTHER}/g");
    succeed(Command::new("sed").env("LC_ALL", "C").args(["-i", &change]).arg(&path));
    path
}

pub fn rollout_by(program: impl AsRef<Path>, cluster: &Cluster) -> Command {
    let mut command = cluster.command(program.as_ref());
    command.args(["rollout", "--dir"]).arg(cluster.dir());
    command
}

fn runs(cluster: &Cluster, name: &str, program: impl AsRef<Path>) -> bool {
    let pid = cluster.process(name).find();
    // `up` keeps a link or a copy of each program under another name.
    let version = |file: &Path| file.metadata().ok().map(|it| (it.len(), it.modified().unwrap()));
    let file = pid.and_then(|pid| version(format!("/proc/{pid}/exe").as_ref()));
    file == Some(version(program.as_ref()).unwrap())
}

fn start_load(cluster: &Cluster, seconds: u32) -> Load {
    succeed(&mut cluster.tidepool(&words("workload load --accounts 1000")));
    let mut load = Load::start(cluster, &format!("--clients 6 --seconds {seconds}"));
    load.wait_for_progress();
    load
}

#[test]
fn a_rollout_and_its_way_back_leave_no_commit_in_doubt() {
    let cluster = Cluster::start_in(&[("TIDEPOOL_TOLERATED_SILENCE_MS", "1500")], TIDEPOOL, &[]);
    let (other, load) = (other_build(cluster.scratch()), start_load(&cluster, 20));
    let pids = || Vec::from_iter(cluster.manifest().processes.iter().map(|it| it.find()));
    let (pids_before, mut idle, mut open) = (pids(), cluster.connect(0), cluster.connect(1));
    idle.batch_execute("CREATE TABLE t (id int)").unwrap();
    idle.batch_execute("BEGIN; INSERT INTO t VALUES (1); PREPARE TRANSACTION 'kept'").unwrap();
    open.batch_execute("BEGIN; INSERT INTO t VALUES (2)").unwrap();

    for program in [other.as_path(), Path::new(TIDEPOOL)] {
        assert!(succeed(&mut rollout_by(program, &cluster)).contains("serves."));
        for process in cluster.manifest().processes {
            assert!(runs(&cluster, &process.name, program) && process.is_ready(), "{process:?}");
            assert_eq!(Path::new(&process.argv[0]), program.canonicalize().unwrap());
        }
    }
    assert!(succeed(&mut rollout_by(TIDEPOOL, &cluster)).contains("already"));
    assert_eq!(pids(), pids_before);
    assert!(open.batch_execute("COMMIT").is_err());
    let mut client = cluster.connect(2);
    client.batch_execute("COMMIT PREPARED 'kept'").unwrap();
    assert_eq!(rows(&mut client, "SELECT id FROM t"), ["1"]);
    assert_eq!(load.finish()["unknown"], 0);
}

#[test]
fn a_store_that_was_silent_when_a_rollout_began_is_not_passed_over() {
    let cluster = Cluster::start(TIDEPOOL, &[]);
    let other = other_build(cluster.scratch());
    cluster.pause("store2");
    let mut rollout = Background::start(&mut rollout_by(&other, &cluster));
    while !rollout.error_line().contains("to be able to spare store 0") {}
    cluster.resume("store2");
    while !rollout.error_line().contains("replacing all nodes") {}
    assert!(runs(&cluster, "store2", &other));
}

#[test]
fn a_node_that_starts_as_another_build_becomes_the_members() {
    let cluster = Cluster::start(TIDEPOOL, &[]);
    let other = other_build(cluster.scratch());
    cluster.kill("node0");
    let _node =
        Background::start(cluster.command(&other).args(&cluster.process("node0").argv[1..]));
    cluster.wait_until_ready("node0");
    assert!(runs(&cluster, "node0", TIDEPOOL));
}

#[test]
fn up_rescues_the_members_program_if_the_last_release_left_only_a_link_to_it() {
    let directory = tempfile::tempdir().unwrap();
    let installed = other_build(directory.path());
    let cluster = Cluster::start(&installed, &["--nodes", "2"]);
    let kept = cluster.dir().join("programs").join(OTHER);
    std::fs::remove_file(&kept).unwrap();
    std::os::unix::fs::symlink(&installed, &kept).unwrap();
    std::fs::remove_file(&installed).unwrap();
    succeed(Command::new("cp").arg(TIDEPOOL).arg(&installed));
    cluster.kill("node1");
    cluster.up();
    assert!(runs(&cluster, "node1", kept));
}

#[test]
fn up_keeps_the_members_program_when_another_is_installed_in_its_place() {
    let directory = tempfile::tempdir().unwrap();
    let installed = other_build(directory.path());
    let cluster = Cluster::start(&installed, &["--nodes", "2"]);
    std::fs::remove_file(&installed).unwrap();
    succeed(Command::new("cp").arg(TIDEPOOL).arg(&installed));
    cluster.kill("node1");
    cluster.restart("node1");
    cluster.wait_until_ready("node1");
    assert!(runs(&cluster, "node1", cluster.dir().join("programs").join(OTHER)));
}

#[test]
fn a_patient_balancer_hears_nothing_of_a_rollout() {
    let cluster = Cluster::start(TIDEPOOL, &["--nodes", "2"]);
    let (other, node) = (other_build(cluster.scratch()), cluster.process("node0"));
    let mut rollout = Background::start(&mut rollout_by(&other, &cluster));
    let mut last_served = Instant::now();
    while !rollout.has_ended() {
        let asked = Instant::now();
        match node.get("/ready?draining=404&patient") {
            Ok(answer) if answer == "ready\n" => last_served = asked,
            Ok(_) => {}
            // Patience may run out on a slow machine.
            Err(why) => assert!(last_served.elapsed() >= Duration::from_secs(2), "{why}"),
        }
    }
    assert!(runs(&cluster, "node0", &other));
}

#[test]
fn a_client_that_was_let_in_just_before_a_rollout_may_still_log_in() {
    let patient = [("TIDEPOOL_TOLERATED_SILENCE_MS", "1500")];
    let cluster = Cluster::start_in(&patient, TIDEPOOL, &["--nodes", "1"]);
    let (other, node) = (other_build(cluster.scratch()), cluster.process("node0"));
    let mut rollout = Background::start(&mut rollout_by(&other, &cluster));
    let mut last_open = Instant::now();
    while !rollout.error_line().contains("saving the") {}
    let mut client = TcpStream::connect(node.sql.as_ref().unwrap()).unwrap();
    eventually("the node makes way", || {
        let looked = Instant::now();
        let is_open = !node.log_tail(50).contains("making way");
        last_open = if is_open { looked } else { last_open };
        !is_open
    });
    client.write_all(b"\0\0\0\x17\0\x03\0\0user\0tidepool\0\0").unwrap();
    let mut kind = [0];
    let is_asked_for_a_password = client.read_exact(&mut kind).is_ok() && kind == *b"R";
    // The grace may run out on a slow machine.
    assert!(is_asked_for_a_password || last_open.elapsed() >= Duration::from_millis(250));
}

#[test]
fn a_rollout_touches_nothing_unless_every_process_has_the_program() {
    let cluster = Cluster::start(TIDEPOOL, &[]);
    let mut rollout = cluster.command(other_build(cluster.scratch()));
    rollout.args([
        "rollout",
        "--stores",
        &cluster.manifest().shape.store_addresses(),
        "--secret-file",
    ]);
    let refusal = fail(rollout.arg(cluster.dir().join("secret")));
    for name in ["store 2", "node0"] {
        assert!(refusal.contains(&format!("{name} does not have its program")), "{refusal}");
    }
    assert!(cluster.manifest().processes.iter().all(|it| runs(&cluster, &it.name, TIDEPOOL)));
}

#[test]
fn a_rollout_that_is_killed_at_any_step_leaves_one_build_serving() {
    let cluster = Cluster::start(TIDEPOOL, &[]);
    let (other, load) = (other_build(cluster.scratch()), start_load(&cluster, 20));
    for step in ["restarting store 0", "restarting store 2", "saving the", "replacing all nodes"] {
        let mut rollout = Background::start(&mut rollout_by(&other, &cluster));
        while !rollout.error_line().contains(step) {}
    }
    cluster.kill("node1");
    cluster.restart("node1");
    eventually("all nodes serve, as one build", || {
        let all_run = |program: &Path| NODES.iter().all(|name| runs(&cluster, name, program));
        (all_run(&other) || all_run(Path::new(TIDEPOOL)))
            && NODES.iter().all(|name| cluster.process(name).is_ready())
    });
    succeed(&mut rollout_by(&other, &cluster));
    assert!(cluster.manifest().processes.iter().all(|it| runs(&cluster, &it.name, &other)));
    load.finish();
}

#[test]
fn a_node_without_the_members_program_waits_until_the_last_has_stopped() {
    let cluster = Cluster::start(TIDEPOOL, &[]);
    let (other, load) = (other_build(cluster.scratch()), start_load(&cluster, 10));
    std::fs::remove_dir_all(cluster.dir().join("programs")).unwrap();
    let status = || cluster.tidepool(&["status"]).output().unwrap().stdout;
    let shows = |text: &str| String::from_utf8_lossy(&status()).contains(text);
    let start_other = |name: &str| {
        Background::start(cluster.command(&other).args(&cluster.process(name).argv[1..]))
    };
    let own = format!("build {}", tidepool_server::this_build());

    cluster.terminate("node0");
    let mut first = start_other("node0");
    while !first.error_line().contains(&format!("waiting for all nodes of {own} to stop")) {}
    assert!(shows(&own) && !cluster.process("node0").is_ready());

    cluster.kill("node1");
    cluster.kill("node2");
    let _others = [first, start_other("node1"), start_other("node2")];
    NODES.into_iter().for_each(|name| cluster.wait_until_ready(name));
    assert!(shows(&format!("build {OTHER}")));
    load.finish();
}

#[test]
fn a_store_turns_the_last_release_away_before_it_has_heard_of_its_peers() {
    let cluster = Cluster::start(TIDEPOOL, &["--nodes", "1"]);
    cluster.down();
    cluster.restart("store0");
    let store = cluster.process("store0");
    eventually("it says what it waits for", || {
        store.obstacle().is_some_and(|it| !it.contains("does not answer"))
    });
    let mut call = TcpStream::connect(&store.listen).unwrap();
    let formats = [Format::OLDEST.0; 2];
    call.write_all(&[&b"tidepool"[..], &formats, &[0; 34]].concat()).unwrap();
    let mut opening = [0; 9];
    call.read_exact(&mut opening).unwrap();
    assert_eq!(Format(opening[8]), Format::NEWEST);
}
