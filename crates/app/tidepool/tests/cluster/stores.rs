//! Stores are replaced, damaged and added under load.

use std::path::Path;

use tidepool_local::{Manifest, Process, Role};
use tidepool_testbed::{Cluster, eventually, rows, succeed};

use crate::{Load, start_with_bank};

pub fn edit_manifest(cluster: &Cluster, edit: impl FnOnce(&mut Manifest)) {
    let mut manifest = cluster.manifest();
    edit(&mut manifest);
    let text = serde_json::to_string(&manifest).unwrap();
    std::fs::write(cluster.dir().join("cluster.json"), text).unwrap();
}

pub fn set_flag(process: &mut Process, flag: &str, value: &str) {
    let position = process.argv.iter().position(|word| word == flag).unwrap();
    process.argv[position + 1] = value.to_owned();
}

/// Like `first`, but `offset` further on in the list of `stores`.
pub fn another_store(first: &Process, offset: u16, stores: &str) -> Process {
    let shifted = |address: &str| {
        let (host, port) = address.rsplit_once(':').unwrap();
        format!("{host}:{}", port.parse::<u16>().unwrap() + offset)
    };
    let (name, listen, http) =
        (format!("store{offset}"), shifted(&first.listen), shifted(&first.http));
    let dir = first.dir.as_ref().unwrap().with_file_name(&name);
    let mut store = first.clone();
    set_flag(&mut store, "--listen", &listen);
    set_flag(&mut store, "--http", &http);
    set_flag(&mut store, "--dir", dir.to_str().unwrap());
    set_flag(&mut store, "--stores", stores);
    let log = first.log.with_file_name(format!("{name}.log"));
    Process { name, listen, http, log, dir: Some(dir), pid: 0, ..store }
}

fn pages_on(cluster: &Cluster, store: &str) -> u64 {
    pages_metric(cluster, store, "items")
}

fn pages_metric(cluster: &Cluster, store: &str, name: &str) -> u64 {
    let prefix = format!("tidepool_store_{name}{{lane=\"pages\"}} ");
    let metrics = cluster.process(store).get("/metrics").unwrap();
    let count = metrics.lines().find_map(|line| line.strip_prefix(&prefix));
    count.unwrap().parse().unwrap()
}

fn flip_bits(directory: &Path) {
    for entry in std::fs::read_dir(directory).unwrap() {
        let path = entry.unwrap().path();
        let mut bytes = std::fs::read(&path).unwrap();
        bytes.iter_mut().step_by(9973).for_each(|byte| *byte ^= 4);
        std::fs::write(path, bytes).unwrap();
    }
}

#[test]
fn every_disk_is_lost_in_turn_and_no_transfer_is() {
    let cluster = start_with_bank("--nodes 2 --cache-mib 1", 30_000);
    let mut load = Load::start(&cluster, "--clients 8 --seconds 8 --rate 1000");
    for name in ["store0", "store1", "store2"] {
        load.wait_for_progress();
        cluster.kill(name);
        match cluster.process(name).dir.filter(|_| name == "store1") {
            Some(dir) => ["logs", "pages"].into_iter().for_each(|lane| flip_bits(&dir.join(lane))),
            None => cluster.wipe(name),
        }
        cluster.restart(name);
        cluster.wait_until_ready(name);
    }
    cluster.kill_all();
    cluster.up();
    load.finish();
}

#[test]
fn three_stores_are_added() {
    let cluster = start_with_bank("--nodes 2 --cache-mib 1", 30_000);
    let mut load = Load::start(&cluster, "--clients 8 --seconds 8 --rate 1000");
    let (short_list, long_list) = {
        let mut shape = cluster.manifest().shape;
        let short_list = shape.store_addresses();
        shape.stores = 6;
        (short_list, shape.store_addresses())
    };
    let restart_with = |node: &str, list: &str| {
        cluster.terminate(node);
        edit_manifest(&cluster, |manifest| {
            let process = manifest.processes.iter_mut().find(|process| process.name == node);
            set_flag(process.unwrap(), "--stores", list);
        });
        cluster.restart(node);
    };

    edit_manifest(&cluster, |manifest| {
        let first = manifest.with_role(Role::Store).next().unwrap().clone();
        manifest.processes.extend((3..6).map(|offset| another_store(&first, offset, &long_list)));
        manifest.shape.stores = 6;
    });
    ["store3", "store4", "store5"].into_iter().for_each(|name| cluster.restart(name));
    for node in ["node0", "node1"] {
        restart_with(node, &long_list);
        cluster.wait_until_ready(node);
    }
    load.wait_for_progress();
    succeed(&mut cluster.tidepool(&["add-stores"]));
    load.finish();

    eventually("each store has half of the slices", || {
        let slices = |store| pages_metric(&cluster, &format!("store{store}"), "slices");
        let (old, new) = (pages_on(&cluster, "store0"), pages_on(&cluster, "store3"));
        (0..6).all(|store| slices(store) == 16) && old > 0 && new > 0
    });
    succeed(&mut cluster.tidepool(&["check"]));
    restart_with("node1", &short_list);
    cluster.wait_until_ready("node1");
    cluster.kill_all();
    cluster.up();
    Load::start(&cluster, "--clients 4 --seconds 1").finish();
}

/// The table is larger than the caches, so its leaves are evicted while they still hold the rows.
#[test]
fn the_space_of_deleted_rows_comes_back() {
    let cluster = crate::start("--nodes 2 --cache-mib 1");
    let live_bytes = || pages_metric(&cluster, "store0", "live_bytes");
    let mut client = cluster.connect(0);
    client.batch_execute("CREATE TABLE notes (id int PRIMARY KEY, note text)").unwrap();
    for first in (0..400_000).step_by(10_000) {
        let rows = format!("generate_series({first}, {first} + 9999) n");
        let insert =
            format!("INSERT INTO notes SELECT n, md5(n::text) || md5('.' || n) FROM {rows}");
        client.batch_execute(&insert).unwrap();
    }
    eventually("the rows are stored", || live_bytes() > 12_000_000);

    let mut auditor = cluster.connect(1);
    auditor.batch_execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1 FROM notes").unwrap();
    client.batch_execute("DELETE FROM notes WHERE id % 20 > 0 OR id > 320000").unwrap();
    assert_eq!(rows(&mut auditor, "SELECT count(*) FROM notes"), ["400000"]);
    auditor.batch_execute("COMMIT").unwrap();
    eventually("most of the space is free", || live_bytes() < 2_800_000);
    // The rows that are left lay on about four thousand leaves. Some stay by lot, and with fewer rows that luck would decide.
    let scan = "SELECT count(*) FROM notes";
    eventually("the leaves are merged", || crate::queues::pages_visited(&mut client, scan) < 1000);
    assert_eq!(rows(&mut client, scan), ["16001"]);
}

#[test]
fn a_store_whose_disk_hangs_says_so() {
    let cluster = crate::start("--nodes 1");
    // Whoever opens a pipe for writing waits for a reader.
    let pages = cluster.process("store0").dir.unwrap().join("pages");
    succeed(cluster.command("mkfifo").arg(pages.join("0000000002.segment")));
    let mut client = cluster.connect(0);
    let noise = "(SELECT string_agg(md5(n || '.' || m), '') FROM generate_series(1, 40) m)";
    let fill = format!("CREATE TABLE notes AS SELECT n, {noise} FROM generate_series(1, 9000) n");
    client.batch_execute(&fill).unwrap();
    eventually("the status tells", || {
        let status = succeed(&mut cluster.tidepool(&["status"]));
        status.contains("waits for its disk") && status.contains("Can still lose no store")
    });
}

/// A paused process is like a lost machine: it says nothing, and its port is not closed.
#[test]
fn a_store_restarts_ten_seconds_after_the_machine_of_another_was_lost() {
    let cluster = start_with_bank("--nodes 2 --cache-mib 1", 30_000);
    let mut load = Load::start(&cluster, "--clients 8 --seconds 20 --rate 500");
    load.wait_for_progress();
    cluster.pause("store0");
    std::thread::sleep(std::time::Duration::from_secs(10));
    cluster.kill("store1");
    cluster.restart("store1");
    cluster.wait_until_ready("store1");
    load.wait_for_progress();
    load.finish();
    cluster.resume("store0");
    cluster.wait_until_ready("store0");
}

/// Replaces the files of a store's lanes and leaves the directories, as a volume's rollback does.
fn copy_lanes(from: &Path, to: &Path) {
    for lane in ["logs", "pages"] {
        let (from, to) = (from.join(lane), to.join(lane));
        std::fs::create_dir_all(&to).unwrap();
        let files = |dir: &Path| std::fs::read_dir(dir).unwrap().map(|it| it.unwrap().path());
        files(&to).for_each(|path| std::fs::remove_file(path).unwrap());
        for path in files(&from) {
            std::fs::copy(&path, to.join(path.file_name().unwrap())).unwrap();
        }
    }
}

#[test]
fn another_group_notices_a_rolled_back_disk_beside_a_lost_one() {
    let cluster = start_with_bank("--stores 6 --nodes 2 --cache-mib 1", 10_000);
    let mut load = Load::start(&cluster, "--clients 8 --seconds 10 --rate 500");
    let (dir, scratch) = (cluster.process("store1").dir.unwrap(), cluster.scratch());
    load.wait_for_progress();
    cluster.kill("store2");
    cluster.pause("store1");
    copy_lanes(&dir, &scratch.join("snapshot"));
    cluster.resume("store1");
    (0..3).for_each(|_| load.wait_for_progress());
    cluster.kill_all();

    copy_lanes(&dir, &scratch.join("real"));
    copy_lanes(&scratch.join("snapshot"), &dir);
    cluster.wipe("store0");
    (0..6).for_each(|number| cluster.restart(&format!("store{number}")));
    eventually("the stores wait", || {
        let status = cluster.tidepool(&["status"]).output().unwrap().stdout;
        String::from_utf8(status).unwrap().contains("accept-loss --commits-may-be-lost")
    });

    cluster.kill_all();
    copy_lanes(&scratch.join("real"), &dir);
    cluster.up();
    load.finish();
}
