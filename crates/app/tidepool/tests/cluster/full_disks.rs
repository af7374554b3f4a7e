//! While the stores' disks are full, all that is no write to a client goes on.

use std::fs::File;
use std::path::PathBuf;
use std::process::{Child, Stdio};
use std::time::Duration;

use tidepool_testbed::postgres::{Client, Error};
use tidepool_testbed::{Background, Cluster, RawClient, eventually, rows, sqlstate, succeed};

use crate::archives::followed;
use crate::backups::wait_for_the_archive;
use crate::greedy_clients::raw;
use crate::healing::status;
use crate::stores::another_store;
use crate::{Load, TIDEPOOL, start};

/// A cluster whose stores each run on a small tmpfs, in a mount namespace of their own.
struct SmallDisks {
    cluster: Cluster,
    stores: Vec<Child>,
    ballasts: Vec<PathBuf>,
}

impl SmallDisks {
    fn start(arguments: &str) -> SmallDisks {
        SmallDisks::of_size(arguments, 64)
    }

    fn of_size(arguments: &str, mib: u32) -> SmallDisks {
        let (cluster, mut stores, mut ballasts) = (start(arguments), Vec::new(), Vec::new());
        cluster.down();
        // The shell's own directory stays the one beneath the mount.
        let script = &format!(
            r#"cd "$0" && mount -t tmpfs -o size={mib}m tmpfs "$0" && cp -a . "$0" && exec "$@""#
        );
        for name in ["store0", "store1", "store2"] {
            let process = cluster.process(name);
            let dir = process.dir.as_ref().unwrap();
            let mut store = cluster.command("unshare");
            store.args(["-rm", "sh", "-c", script]).arg(dir).args(&process.argv);
            let store = store.stderr(Stdio::null()).spawn().unwrap();
            ballasts.push(format!("/proc/{}/root{}/ballast", store.id(), dir.display()).into());
            stores.push(store);
            eventually("it runs", || process.find().is_some());
        }
        cluster.up();
        SmallDisks { cluster, stores, ballasts }
    }

    /// Takes whatever space is left, or has come free.
    fn take_space(&self) {
        (0..self.ballasts.len()).for_each(|store| self.take_space_of(store));
    }

    fn take_space_of(&self, store: usize) {
        let mut ballast =
            File::options().append(true).create(true).open(&self.ballasts[store]).unwrap();
        std::io::copy(&mut std::io::repeat(0), &mut ballast).unwrap_err();
    }

    fn leave_free(&self, bytes: u64) {
        self.take_space();
        for path in &self.ballasts {
            let ballast = File::options().write(true).open(path).unwrap();
            ballast.set_len(ballast.metadata().unwrap().len() - bytes).unwrap();
        }
    }

    /// Returns once the client's commits are refused.
    fn fill(&self, client: &mut Client) {
        _ = client.batch_execute("CREATE TABLE IF NOT EXISTS filler (text text)");
        let insert = "INSERT INTO filler SELECT md5(random()::text) FROM generate_series(1, 1000)";
        let refusal = (0..10_000).find_map(|_| {
            self.take_space();
            client.batch_execute(insert).err()
        });
        assert_eq!(refusal.unwrap().code().unwrap().code(), "53100");
    }

    fn free(&self) {
        self.ballasts.iter().for_each(|path| std::fs::remove_file(path).unwrap());
    }
}

impl Drop for SmallDisks {
    fn drop(&mut self) {
        self.stores.iter_mut().for_each(|store| _ = store.kill().and_then(|()| store.wait()));
    }
}

fn hears(listener: &mut RawClient, notification: &str) -> bool {
    listener.query("").lines().contains(&format!("notification {notification}"))
}

#[test]
fn a_listener_that_came_while_the_disks_were_full_misses_nothing() {
    let disks = SmallDisks::start("--nodes 3 --threads 1");
    let (sender, listener) = (&mut disks.cluster.connect(0), &mut raw(&disks.cluster, 1));
    // The sender now remembers that no one listens.
    sender.batch_execute("NOTIFY bell0").unwrap();
    disks.fill(sender);
    for number in 0..300 {
        disks.take_space();
        assert_eq!(listener.query(&format!("LISTEN bell{number}")).lines(), ["LISTEN"]);
    }
    disks.cluster.kill("node2");
    eventually("the others have recovered", || {
        rows(sender, "SELECT count(*) FROM tidepool_members") == ["2"]
    });
    disks.fill(sender);
    assert_eq!(sqlstate(sender, "NOTIFY bell299, 'too soon'"), "53100");

    disks.free();
    eventually("there is room", || sender.batch_execute("NOTIFY bell299, 'first'").is_ok());
    eventually("it is heard", || hears(listener, "bell299: first"));
    sender.batch_execute("NOTIFY bell0, 'second'").unwrap();
    eventually("it is heard", || hears(listener, "bell0: second"));
}

#[test]
fn one_full_disk_beside_a_dead_store_refuses_commits_and_keeps_its_reserve_for_a_drop() {
    let mut disks = SmallDisks::start("--nodes 1 --threads 1");
    let client = &mut disks.cluster.connect(0);
    disks.cluster.kill("store2");
    disks.ballasts.truncate(1);
    eventually("it is written off", || {
        succeed(&mut disks.cluster.tidepool(&["status"])).contains("either can restart")
    });
    disks.fill(client);
    client.batch_execute("DROP TABLE filler").unwrap();
}

#[test]
fn a_prepared_transaction_with_a_large_record_can_be_rolled_back() {
    let disks = SmallDisks::of_size("--nodes 1 --threads 1", 160);
    let client = &mut disks.cluster.connect(0);
    rows(client, "CREATE TABLE documents (id int PRIMARY KEY, body text)");
    rows(client, "BEGIN; SET LOCAL tidepool.transaction_memory = '60MB'");
    for id in 0..200 {
        rows(client, &format!("INSERT INTO documents VALUES ({id}, repeat('x', 100000))"));
    }
    rows(client, "PREPARE TRANSACTION 'upload'");
    disks.fill(client);
    rows(client, "ROLLBACK PREPARED 'upload'");
    rows(client, "TRUNCATE documents");
}

#[test]
fn a_temporary_table_can_be_dropped() {
    let disks = SmallDisks::start("--nodes 1 --threads 1");
    let client = &mut disks.cluster.connect(0);
    client
        .batch_execute("CREATE TEMP TABLE a AS SELECT 1; CREATE TEMP TABLE b AS SELECT 1")
        .unwrap();
    for statement in ["DROP TABLE a", "DISCARD ALL"] {
        disks.fill(client);
        client.batch_execute(statement).unwrap();
    }
}

#[test]
fn a_cluster_is_not_taken_for_a_clone_because_its_disks_were_full() {
    let (disks, archive) = (SmallDisks::start("--nodes 1"), tempfile::tempdir().unwrap());
    let (cluster, client) = (&disks.cluster, &mut disks.cluster.connect(0));
    let backup = followed(cluster, archive.path());
    backup.pause();
    disks.fill(client);
    backup.resume();
    wait_for_the_archive(archive.path());
    drop(backup);
    succeed(cluster.tidepool(&["backup", "--to"]).arg(archive.path()));
}

#[test]
fn one_full_disk_beside_a_silent_store_refuses_commits() {
    let mut disks = SmallDisks::start("--nodes 1 --threads 1");
    let client = &mut disks.cluster.connect(0);
    client.batch_execute("CREATE TABLE kept AS SELECT generate_series(1, 1000) n").unwrap();
    disks.cluster.pause("store2");
    disks.ballasts.truncate(1);
    // Too short for its peers to write it off.
    std::thread::sleep(Duration::from_millis(1600));
    disks.fill(client);
    client.batch_execute("DROP TABLE filler").unwrap();
    assert_eq!(rows(client, "SELECT sum(n) FROM kept"), ["500500"]);
}

#[test]
fn a_commit_that_is_larger_than_what_is_left_is_refused_at_once() {
    let disks = SmallDisks::start("--nodes 1 --threads 1");
    let client = &mut disks.cluster.connect(0);
    client.batch_execute("CREATE TABLE notes (note text)").unwrap();
    disks.leave_free(3 << 20);
    // An idle node hears from the stores twice a second.
    std::thread::sleep(Duration::from_secs(2));
    let large =
        "INSERT INTO notes SELECT repeat(md5(n::text), 12) FROM generate_series(1, 20000) n";
    for _ in 0..3 {
        assert_eq!(sqlstate(client, large), "53100");
        client.batch_execute("INSERT INTO notes VALUES ('small')").unwrap();
    }
    disks.free();
    eventually("there is room", || client.batch_execute(large).is_ok());
    assert_eq!(rows(client, "SELECT count(*) FROM notes"), ["20003"]);
}

#[test]
fn a_store_that_starts_on_a_full_disk_makes_its_witness_files() {
    let cluster = start("--nodes 1 --threads 1");
    cluster.down();
    let process = cluster.process("store0");
    let dir = process.dir.as_ref().unwrap();
    let script = r#"cd "$0" && rm */witness && mount -t tmpfs -o size=64m tmpfs "$0" && cp -a . "$0" &&
        ! cat /dev/zero > "$0/ballast" && exec "$@""#;
    let mut store = cluster.command("unshare");
    store.args(["-rm", "sh", "-c", script]).arg(dir).args(&process.argv);
    let store = store.stderr(Stdio::null()).spawn().unwrap();
    let root = PathBuf::from(format!("/proc/{}/root{}", store.id(), dir.display()));
    let _disks = SmallDisks { cluster, stores: vec![store], ballasts: Vec::new() };
    eventually("it has both", || {
        let has = |lane| root.join(lane).join("witness").metadata().is_ok_and(|it| it.len() > 0);
        root.join("ballast").exists() && has("logs") && has("pages")
    });
}

/// `commit` returns the errors of its clients' commits, each of which would fit alone.
fn commit_more_than_fits(commit: fn(Vec<Client>) -> Vec<Error>) {
    let disks = SmallDisks::start("--nodes 4 --threads 1");
    let mut clients = Vec::from_iter((0..4).map(|node| disks.cluster.connect(node)));
    clients[0].batch_execute("CREATE TABLE notes (note text)").unwrap();
    let large = "INSERT INTO notes SELECT string_agg(md5(n::text), '') \
                 FROM generate_series(1, 180000) n GROUP BY n % 12";
    clients.iter_mut().for_each(|it| it.batch_execute(&format!("BEGIN; {large}")).unwrap());
    disks.leave_free(10 << 20);
    let probe = &mut disks.cluster.connect(0);
    eventually("there is room", || probe.batch_execute("CREATE TABLE probe ()").is_ok());
    // An idle node hears from the stores twice a second.
    std::thread::sleep(Duration::from_secs(1));
    let errors = commit(clients);
    assert!(errors.iter().all(|it| it.code().is_some_and(|it| it.code() == "53100")), "{errors:?}");
    assert!(errors.len() < 4);
    disks.free();
    assert_eq!(rows(probe, "SELECT count(*) FROM notes"), [(12 * (4 - errors.len())).to_string()]);
}

#[test]
fn commits_that_fit_only_one_by_one_succeed_or_are_refused() {
    commit_more_than_fits(|clients| {
        let commit = |mut it: Client| std::thread::spawn(move || it.batch_execute("COMMIT"));
        let commits = Vec::from_iter(clients.into_iter().map(commit));
        commits.into_iter().filter_map(|it| it.join().unwrap().err()).collect()
    });
}

#[test]
fn a_commit_just_after_another_node_has_taken_the_room_succeeds_or_is_refused() {
    commit_more_than_fits(|clients| {
        clients.into_iter().filter_map(|mut it| it.batch_execute("COMMIT").err()).collect()
    });
}

#[test]
fn a_full_store_gives_its_share_to_those_with_room_and_takes_one_again() {
    let mut disks = SmallDisks::start("--stores 6 --nodes 2 --threads 1 --cache-mib 1");
    disks.ballasts.truncate(1);
    let cluster = &disks.cluster;
    succeed(&mut cluster.tidepool(&["workload", "load", "--accounts", "30000"]));
    let load = Load::start(cluster, "--clients 4 --seconds 12 --rate 300");
    let page_slices = || status(cluster)["stores"][0]["page_slices"].clone();
    eventually("it has no pages", || {
        disks.take_space();
        page_slices() == 0
    });
    disks.free();
    eventually("it has a share", || page_slices() != 0 && status(cluster)["healing"].is_null());
    load.finish();
    succeed(&mut cluster.tidepool(&["check"]));
}

#[test]
fn a_slot_can_be_dropped_and_one_that_stays_is_whole_or_says_that_it_is_lost() {
    let disks = SmallDisks::start("--nodes 1 --threads 1");
    let client = &mut disks.cluster.connect(0);
    rows(
        client,
        "SELECT pg_create_logical_replication_slot(name, 'test_decoding') FROM unnest('{one,two}'::text[]) name",
    );
    disks.fill(client);
    rows(client, "SELECT pg_drop_replication_slot('two')");
    disks.free();
    eventually("commits resume", || {
        client.batch_execute("INSERT INTO filler VALUES ('last')").is_ok()
    });
    let is_whole = "SELECT count(*) = (SELECT count(*) FROM filler) FROM pg_logical_slot_get_changes('one', NULL, NULL) WHERE data LIKE 'table%'";
    match client.query_one(is_whole, &[]) {
        Ok(row) => assert!(row.get::<_, bool>(0)),
        Err(error) => assert_eq!(error.code().unwrap().code(), "55000"),
    }
}

#[test]
fn a_leader_that_can_write_nothing_makes_way_so_that_a_new_store_gets_slices() {
    let disks = SmallDisks::start("--nodes 1 --threads 1");
    let cluster = &disks.cluster;
    let stores = || status(cluster)["stores"].as_array().unwrap().clone();
    let leader = stores().iter().position(|store| store["leads"] == true).unwrap();
    let (process, mut client) = (cluster.process(&format!("store{leader}")), cluster.connect(0));
    rows(&mut client, "CREATE TABLE filler (text text)");
    eventually("its reserve is used up", || {
        File::create(disks.ballasts[leader].with_file_name("logs/reserve")).unwrap();
        disks.take_space_of(leader);
        _ = client.batch_execute(
            "INSERT INTO filler SELECT md5(n::text) FROM generate_series(1, 2000) n",
        );
        process.obstacle().is_some_and(|why| why.contains("waits for space"))
    });
    let new =
        another_store(&cluster.process("store0"), 3, &cluster.manifest().shape.store_addresses());
    let _running = Background::start(cluster.command(TIDEPOOL).args(&new.argv[1..]));
    eventually("the new store has logs", || {
        disks.take_space_of(leader);
        stores().get(3).is_some_and(|store| store["log_slices"] != 0)
    });
}

#[test]
fn a_full_paired_site_steps_down_opens_again_and_is_closed_by_a_failover() {
    let (disks, second) = (SmallDisks::start("--nodes 1"), start("--nodes 1"));
    let (first, archive) = (&disks.cluster, second.scratch().join("archive"));
    let at = |site: &Cluster, line| {
        let mut command = site.tidepool(&crate::words(line));
        command.arg(&archive);
        command
    };
    let [mut backup, _standby] =
        [(first, "backup --follow --paired --to"), (&second, "standby --paired --from")].map(
            |(site, line)| {
                let mut tool = Background::start(&mut at(site, line));
                tool.output_line();
                tool
            },
        );
    disks.fill(&mut first.connect(0));
    eventually("it steps down", || {
        disks.take_space();
        first.tidepool(&["step-down"]).output().unwrap().status.success()
    });
    disks.take_space();
    succeed(&mut at(first, "promote --from"));
    assert_eq!(rows(&mut first.connect(0), "SELECT pg_is_in_recovery()"), ["f"]);
    disks.take_space();
    succeed(&mut at(&second, "promote --accept-loss --from"));
    eventually("the backup has closed the site", || backup.has_ended());
    assert_eq!(sqlstate(&mut first.connect(0), "DROP TABLE filler"), "25006");
}
