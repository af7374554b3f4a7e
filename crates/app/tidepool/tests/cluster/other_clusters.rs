//! Tools and nodes stay with their cluster, among others that have its secret, its addresses or copies of its disks.

use std::net::TcpStream;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use tidepool_testbed::postgres::NoTls;
use tidepool_testbed::{Background, Cluster, Relay, eventually, fail, rows, succeed};

use crate::archives::{followed, stop};
use crate::backups::{files, restore};
use crate::standby::{Bucket, eventually_has};
use crate::takeovers::standing_by;
use crate::{TIDEPOOL, start, words};

const STORES: [&str; 3] = ["store0", "store1", "store2"];

fn with_secret_of(other: &Cluster, cluster: Cluster) -> Cluster {
    cluster.down();
    std::fs::copy(other.dir().join("secret"), cluster.dir().join("secret")).unwrap();
    cluster.up();
    cluster
}

fn listing(stores: &[(&Cluster, usize)], arguments: &str) -> Command {
    let list = Vec::from_iter(stores.iter().map(|(of, store)| of.process(STORES[*store]).listen));
    let mut command = Command::new(TIDEPOOL);
    command.args(words(arguments)).env("TIDEPOOL_STORES", list.join(","));
    command.env("TIDEPOOL_SECRET_FILE", stores[0].0.dir().join("secret"));
    command
}

fn copy_disks(from: &Path, to: &Path) {
    for store in STORES {
        std::fs::remove_dir_all(to.join(store)).ok();
        succeed(Command::new("cp").arg("-a").arg(from.join(store)).arg(to));
    }
}

#[test]
fn one_foreign_store_in_the_list_leads_no_tool_to_its_cluster() {
    let bank = start("--nodes 1");
    let other = with_secret_of(&bank, start("--nodes 2"));
    rows(&mut bank.connect(0), "CREATE TABLE whose AS SELECT 'bank'");
    let list = [(&bank, 0), (&bank, 1), (&other, 2)];
    let archive = bank.scratch().join("archive");
    succeed(listing(&list, "backup --to").arg(&archive));
    assert_eq!(rows(&mut restore(&archive, &[]).connect(0), "TABLE whose"), ["bank"]);
    for list in [&list[..], &list[1..]] {
        fail(&mut listing(list, "drain node1"));
        let status = String::from_utf8(listing(list, "status").output().unwrap().stdout).unwrap();
        assert!(status.contains("belongs to another cluster"), "{status}");
    }
}

fn id_of(cluster: &Cluster) -> String {
    crate::healing::status(cluster)["cluster"].to_string().replace('"', "")
}

/// On the ports of `beside`, from `offset`.
fn stray_node(beside: &Cluster, offset: u16) -> String {
    let [sql, listen, http] = [0, 1, 2].map(|it| format!("127.0.0.1:{}", beside.port(offset + it)));
    format!("node --name stray --threads 1 --sql {sql} --listen {listen} --http {http}")
}

#[test]
fn a_foreign_store_that_answers_alone_is_not_taken_for_the_cluster() {
    let bank = start("--nodes 1");
    let other = with_secret_of(&bank, start("--nodes 2"));
    rows(&mut bank.connect(0), "CREATE TABLE whose AS SELECT 'bank'");
    bank.down();
    let list = [(&bank, 0), (&bank, 1), (&other, 2)];
    let backup = format!("backup --to {}/archive", bank.scratch().display());
    for arguments in ["status", "drain node1", "check", &backup] {
        let refusal = fail(&mut listing(&list, arguments));
        assert!(refusal.contains(&format!("say --cluster {}", id_of(&other))), "{refusal}");
    }
    let [listen, http] = [30, 31].map(|it| format!("127.0.0.1:{}", bank.port(it)));
    let store =
        format!("store --listen {listen} --http {http} --dir {}/new", bank.scratch().display());
    let mut processes =
        [stray_node(&bank, 20), store].map(|it| Background::start(&mut listing(&list, &it)));
    for process in &mut processes {
        while !process.error_line().contains("waiting for its cluster") {}
    }
    bank.up();
    eventually("the node serves", || bank.config(20).connect(NoTls).is_ok());
    assert_eq!(rows(&mut bank.connect(20), "TABLE whose"), ["bank"]);
    let has_new_store = |it: &Cluster| succeed(&mut it.tidepool(&["status"])).contains(&listen);
    assert!(!has_new_store(&other));
}

#[test]
fn a_named_cluster_is_the_only_one_that_is_taken() {
    let bank = start("--nodes 1");
    let other = with_secret_of(&bank, start("--nodes 2"));
    rows(&mut bank.connect(0), "CREATE TABLE whose AS SELECT 'bank'");
    let id = id_of(&bank);
    let named = |list: &[(&Cluster, usize)], arguments: &str| {
        listing(list, &format!("{arguments} --cluster {id}"))
    };
    for arguments in ["status", "drain node1", "check"] {
        let refusal = fail(&mut named(&[(&other, 0), (&other, 1), (&other, 2)], arguments));
        assert!(refusal.contains("belongs to another cluster"), "{refusal}");
    }
    // Its other stores have moved away, and another cluster's have moved in.
    let list = [(&other, 0), (&other, 1), (&bank, 2)];
    let _node = Background::start(&mut named(&list, &stray_node(&bank, 20)));
    eventually("the node serves", || bank.config(20).connect(NoTls).is_ok());
    assert_eq!(rows(&mut bank.connect(20), "TABLE whose"), ["bank"]);
    other.down();
    assert!(fail(&mut listing(&list, "check")).contains(&format!("say --cluster {id}")));
    succeed(&mut named(&list, "check"));

    let store = other.process("store0");
    let refusal = fail(other.command(TIDEPOOL).args(&store.argv[1..]).env("TIDEPOOL_CLUSTER", &id));
    assert!(refusal.contains(&format!("but --cluster names {id}")), "{refusal}");
}

#[test]
fn a_new_store_refuses_the_cluster_that_still_calls_its_address() {
    let bank = start("--nodes 1");
    let other = with_secret_of(&bank, start("--nodes 1 --stores 4"));
    let machine = other.process("store3");
    other.kill("store3");
    let store = format!(
        "store --cluster {} --listen {} --http {} --dir",
        id_of(&bank),
        machine.listen,
        machine.http
    );
    let disk = bank.scratch().join("disk");
    let run =
        || Background::start(listing(&[(&bank, 0), (&bank, 1), (&bank, 2)], &store).arg(&disk));
    let serves = || {
        let stores = &crate::healing::status(&bank)["stores"];
        machine.is_ready() && stores[3]["state"] == "serving"
    };
    let first = run();
    eventually("it has joined its own cluster", serves);
    drop(first);

    // This time the other cluster is sure to reach the empty lanes first.
    STORES.iter().for_each(|store| bank.pause(store));
    ["logs", "pages"].iter().for_each(|lane| std::fs::remove_dir_all(disk.join(lane)).unwrap());
    let mut second = run();
    while !second.error_line().contains("the store has started") {}
    std::thread::sleep(Duration::from_secs(1));
    STORES.iter().for_each(|store| bank.resume(store));
    eventually("it serves its own cluster again", serves);
}

/// What systemd would run, but on the ports of `beside`, from 20.
fn command_of_unit(unit: &str, cluster: &str, beside: &Cluster) -> Command {
    let path = format!("{}/../../../deploy/tidepool-{unit}.service", env!("CARGO_MANIFEST_DIR"));
    let text = std::fs::read_to_string(path).unwrap();
    let line = text.lines().find_map(|it| it.strip_prefix("ExecStart=")).unwrap();
    let mut line = line.replace("%H", "127.0.0.1").replace("0.0.0.0", "127.0.0.1");
    for (offset, port) in (20..).zip([":5432", ":7300", ":7380"]) {
        line = line.replace(port, &format!(":{}", beside.port(offset)));
    }
    let mut command = listing(&[(beside, 0), (beside, 1), (beside, 2)], "");
    command.args(line.split(' ').skip(1).map(|it| it.replace("${TIDEPOOL_CLUSTER}", cluster)));
    command.envs([("TIDEPOOL_THREADS", "1"), ("TIDEPOOL_CACHE_MIB", "64")]);
    command
}

#[test]
fn a_node_of_up_or_of_the_units_refuses_a_cluster_that_has_taken_its_addresses() {
    let (bank, rehearsal) = (start("--nodes 1"), start("--nodes 1"));
    rows(&mut bank.connect(0), "CREATE TABLE whose AS SELECT 'bank'");
    let (id, node) = (id_of(&bank), bank.process("node0"));
    [&bank, &rehearsal].into_iter().for_each(Cluster::down);
    copy_disks(bank.dir(), bank.scratch());
    copy_disks(rehearsal.dir(), bank.dir());
    STORES.iter().for_each(|store| bank.restart(store));
    STORES.iter().for_each(|store| bank.wait_until_ready(store));

    bank.restart("node0");
    let is_refusal = |log: &str| log.contains("belongs to another cluster");
    eventually("it has chosen", || node.is_ready() || is_refusal(&node.log_tail(20)));
    assert!(!node.is_ready());
    let mut of_unit = Background::start(&mut command_of_unit("node", &id, &bank));
    while !is_refusal(&of_unit.error_line()) {}
    for unit in ["node", "backup", "standby"] {
        let refusal = fail(&mut command_of_unit(unit, "", &bank));
        assert!(refusal.contains("TIDEPOOL_CLUSTER"), "{refusal}");
    }

    STORES.iter().for_each(|store| bank.kill(store));
    copy_disks(bank.scratch(), bank.dir());
    bank.up();
    eventually("the unit's node serves", || bank.config(20).connect(NoTls).is_ok());
    for node in [0, 20] {
        assert_eq!(rows(&mut bank.connect(node), "TABLE whose"), ["bank"]);
    }
}

#[test]
fn one_store_of_a_copy_does_not_lead_to_the_original() {
    let bank = start("--nodes 2");
    rows(&mut bank.connect(0), "CREATE TABLE accounts AS SELECT 1");
    let copy = with_secret_of(&bank, start("--nodes 1"));
    [&bank, &copy].into_iter().for_each(Cluster::down);
    copy_disks(bank.dir(), copy.dir());
    [&bank, &copy].into_iter().for_each(Cluster::up);
    let [sql, listen, http] = [20, 21, 22].map(|it| format!("127.0.0.1:{}", copy.port(it)));
    let node = format!("node --name stray --threads 1 --sql {sql} --listen {listen} --http {http}");
    let node = Background::start(&mut listing(&[(&copy, 0)], &node));
    eventually("the node serves", || copy.config(20).connect(NoTls).is_ok());
    rows(&mut copy.connect(20), "DELETE FROM accounts");
    assert_eq!(rows(&mut bank.connect(0), "TABLE accounts"), ["1"]);
    assert!(rows(&mut copy.connect(0), "TABLE accounts").is_empty());
    // The copy may remember a dead node of that name, which it then gives up.
    listing(&[(&copy, 1)], "drain node1").output().unwrap();
    bank.wait_until_ready("node1");

    drop(node);
    copy.down();
    let store = format!("store --listen {} --http {http} --dir", copy.process("store0").listen);
    let refusal = fail(listing(&[(&copy, 0)], &store).arg(copy.dir().join("store0")));
    assert!(refusal.contains("which is running at"), "{refusal}");
}

#[test]
fn a_copy_of_a_running_cluster_does_not_lead_to_its_nodes() {
    let bank = start("--nodes 2");
    let copy = with_secret_of(&bank, start("--nodes 1"));
    copy.down();
    STORES.iter().for_each(|store| bank.pause(store));
    copy_disks(bank.dir(), copy.dir());
    STORES.iter().for_each(|store| bank.resume(store));
    // They take their time to evict the nodes in their view.
    let _stores = stores_of(&copy, &[(&copy, 0), (&copy, 1), (&copy, 2)]);
    eventually("the copy gives the node up", || {
        copy.tidepool(&["drain", "node1"]).output().unwrap().status.success()
    });
    bank.wait_until_ready("node1");
}

fn stores_of(copy: &Cluster, list: &[(&Cluster, usize)]) -> [Background; 3] {
    STORES.map(|name| {
        let store = format!(
            "store --tolerated-silence-ms 1500 --listen {} --http 127.0.0.1:0 --dir",
            copy.process(name).listen
        );
        Background::start(listing(list, &store).arg(copy.dir().join(name)))
    })
}

#[test]
fn a_copy_that_starts_before_its_original_leads_neither_to_its_stores_nor_to_its_nodes() {
    let bank = start("--nodes 2");
    let copy = with_secret_of(&bank, start("--nodes 1"));
    copy.down();
    let all = [(&copy, 0), (&copy, 1), (&copy, 2)];
    bank.kill_all();
    copy_disks(bank.dir(), copy.dir());
    let stores = stores_of(&copy, &all[..1]);
    eventually("it answers", || TcpStream::connect(copy.process("store0").listen).is_ok());
    // It looks for its twin meanwhile.
    std::thread::sleep(Duration::from_secs(1));
    bank.up();
    fail(&mut listing(&all[..1], "status"));
    drop(stores);

    let _stores = stores_of(&copy, &all);
    eventually("the copy gives the node up", || {
        copy.tidepool(&["drain", "node1"]).output().unwrap().status.success()
    });
    bank.wait_until_ready("node1");
}

/// `save` leaves disks in the second site's scratch directory, which later take the place of its own.
fn replace_a_standbys_disks(save: impl Fn(&Cluster), complaint: &str) {
    let (first, second) = (start("--nodes 1"), start("--nodes 1"));
    let (archive, client) = (first.scratch().join("archive"), &mut first.connect(0));
    rows(client, "CREATE TABLE payments AS SELECT 1 AS amount");
    let (_backup, mut standby) = (followed(&first, &archive), standing_by(&second, &archive));
    save(&second);
    let total = "SELECT sum(amount) FROM payments";
    rows(client, "INSERT INTO payments VALUES (10)");
    eventually_has(&mut second.connect(0), total, &["11".into()]);
    second.down();
    copy_disks(second.scratch(), second.dir());
    second.up();
    rows(client, "INSERT INTO payments VALUES (100)");
    eventually("the command gives up", || standby.has_ended());
    while !standby.error_line().contains(complaint) {}
    let _standby = standing_by(&second, &archive);
    eventually_has(&mut second.connect(0), total, &["111".into()]);
}

#[test]
fn a_standby_does_not_go_on_in_a_cluster_that_was_put_back() {
    let save = |second: &Cluster| {
        second.down();
        copy_disks(second.dir(), second.scratch());
        second.up();
    };
    replace_a_standbys_disks(save, "has lost writes");
}

#[test]
fn a_standby_does_not_go_on_in_a_new_cluster() {
    let save = |second: &Cluster| {
        let new = start("--nodes 1");
        new.down();
        copy_disks(new.dir(), second.scratch());
    };
    replace_a_standbys_disks(save, "now hold another cluster");
}

#[test]
fn a_restore_does_not_go_on_in_a_cluster_that_was_put_back() {
    let (first, heir) = (start("--nodes 1"), start("--nodes 1"));
    heir.down();
    copy_disks(heir.dir(), heir.scratch());
    heir.up();
    let bucket = Bucket::start(&first);
    rows(&mut first.connect(0), "CREATE TABLE accounts AS SELECT 1");
    succeed(&mut bucket.by(&bucket.address, first.tidepool(&["backup", "--to"])));
    let link = Relay::slow(&bucket.address, Duration::from_millis(150));
    let restore = |address: &str| bucket.by(address, heir.tidepool(&["restore", "--from"]));
    let mut interrupted = Background::start(&mut restore(&link.address()));
    eventually("the restore has begun", || {
        let mut backup = bucket.by(&bucket.address, heir.tidepool(&["backup", "--to"]));
        fail(&mut backup).contains("is being restored") || interrupted.has_ended()
    });
    let is_running = !interrupted.has_ended();
    is_running.then(|| interrupted.pause());
    let had_finished = heir.connect(0).batch_execute("TABLE accounts").is_ok();
    heir.down();
    copy_disks(heir.scratch(), heir.dir());
    heir.up();
    is_running.then(|| interrupted.resume());
    assert!(!interrupted.has_output_line() || had_finished, "it went on");
    succeed(&mut restore(&bucket.address));
    assert_eq!(rows(&mut heir.connect(0), "TABLE accounts"), ["1"]);
}

#[test]
fn a_clone_that_has_taken_the_place_is_restored_only_by_name() {
    let (bank, heir) = (start("--nodes 1"), start("--nodes 1"));
    let (archive, aside) = (bank.scratch().join("archive"), bank.scratch().join("original"));
    let back_up = || {
        let mut command = bank.tidepool(&["backup", "--to"]);
        command.arg(&archive);
        command
    };
    rows(&mut bank.connect(0), "CREATE TABLE payments AS SELECT 'common'");
    succeed(&mut back_up());
    bank.down();
    std::fs::rename(bank.dir(), &aside).unwrap();
    succeed(Command::new("cp").args(["-a", "--sparse=always"]).arg(&aside).arg(bank.dir()));
    bank.up();
    rows(&mut bank.connect(0), "INSERT INTO payments VALUES ('a test')");
    let backup = followed(&bank, &archive);
    drop(standing_by(&heir, &archive));
    stop(backup);
    bank.down();
    std::fs::remove_dir_all(bank.dir()).unwrap();
    std::fs::rename(&aside, bank.dir()).unwrap();
    bank.up();
    rows(&mut bank.connect(0), "INSERT INTO payments VALUES ('real money')");
    (0..2).for_each(|_| drop(fail(&mut back_up())));

    let names = files(&archive).into_iter().map(|it| it.file_name().unwrap().display().to_string());
    let [common, clones, _claim] = &Vec::from_iter(names)[..] else { panic!("other files") };
    for command in [&["restore", "--dry-run"][..], &["promote"], &["promote", "--accept-loss"]] {
        let refusal = fail(heir.tidepool(command).arg("--from").arg(&archive));
        assert!(refusal.contains("may be of a clone") && refusal.contains(common), "{refusal}");
    }
    let refusal = fail(start("--nodes 1").tidepool(&["standby", "--from"]).arg(&archive));
    assert!(refusal.contains("may be of a clone"), "{refusal}");
    let payments = |cluster: &Cluster| rows(&mut cluster.connect(0), "TABLE payments ORDER BY 1");
    assert_eq!(payments(&restore(&archive, &["--folder", common])), ["common"]);
    fail(heir.tidepool(&["promote", "--folder", common, "--from"]).arg(&archive));
    succeed(heir.tidepool(&["promote", "--folder", clones, "--from"]).arg(&archive));
    assert_eq!(payments(&heir), ["a test", "common"]);

    std::fs::remove_dir_all(archive.join(clones)).unwrap();
    succeed(&mut back_up());
    assert_eq!(payments(&restore(&archive, &[])), ["common", "real money"]);
}

#[test]
fn a_restore_does_not_succeed_on_older_disks_that_lack_its_pages() {
    let (first, heir) = (start("--nodes 1"), start("--nodes 1"));
    let bucket = Bucket::start(&first);
    let fill = "SELECT n, repeat(md5(n::text), 30) FROM generate_series(1, 12000) n";
    rows(&mut first.connect(0), &format!("CREATE TABLE accounts AS {fill}"));
    succeed(&mut bucket.by(&bucket.address, first.tidepool(&["backup", "--jobs", "1", "--to"])));
    let link = Relay::slow(&bucket.address, Duration::from_millis(400));
    let command = heir.tidepool(&["restore", "--jobs", "1", "--from"]);
    let mut restore = Background::start(&mut bucket.by(&link.address(), command));
    let logged = || heir.metric("tidepool_log_appended_bytes_total");
    eventually("it has begun", || logged() > 0.0);
    let at_first = logged();
    eventually("it has written a file", || logged() > at_first);
    // It is now waiting for the second and last. Its next turn will wait for the node.
    std::thread::sleep(Duration::from_millis(200));
    restore.pause();
    heir.kill("node0");
    STORES.iter().for_each(|store| heir.pause(store));
    copy_disks(heir.dir(), heir.scratch());
    STORES.iter().for_each(|store| heir.resume(store));
    restore.resume();
    std::thread::sleep(Duration::from_secs(4));
    restore.pause();
    heir.kill_all();
    copy_disks(heir.scratch(), heir.dir());
    heir.up();
    restore.resume();
    // The stores stop serving once a writer shows them what they have lost.
    let is_noticed = || heir.process("store0").log_tail(100).contains("bad disk");
    eventually("it ends, or is held up", || restore.has_ended() || is_noticed());
    if restore.has_ended() && restore.has_output_line() {
        assert_eq!(rows(&mut heir.connect(0), "SELECT count(*) FROM accounts"), ["12000"]);
    }
}
