//! What the status and the commands say and do while some store is missing.

use tidepool_testbed::{Background, Cluster, eventually, rows, succeed};

use crate::control::behind_relays;
use crate::healing::status;
use crate::stores::{another_store, set_flag};
use crate::{TIDEPOOL, start};

#[test]
fn a_store_that_no_node_reaches_is_not_counted() {
    let cluster = start("--nodes 1 --threads 1");
    let (relays, _running) = behind_relays(&cluster, "node0");
    relays[2].cut_pages();
    eventually("the status names the cut", || {
        let status = status(&cluster);
        status["spare_stores"] == 0 && status.to_string().contains("node0 can't reach store 2")
    });
    relays[2].heal();
    eventually("a store can be lost again", || status(&cluster)["spare_stores"] == 1);
}

#[test]
fn the_status_names_the_step_for_two_missing_stores_and_its_risk() {
    let cluster = start("--stores 6 --nodes 1 --threads 1");
    rows(&mut cluster.connect(0), "CREATE TABLE t AS SELECT 1 AS n");
    (0..6).for_each(|number| cluster.pause(&format!("store{number}")));
    cluster.kill_all();
    let await_advice = |without: &str, risk: &str| {
        let text = format!("--without {without} --commits-may-be-lost`: {risk}");
        eventually(&text, || status(&cluster).to_string().contains(&text));
    };
    ["store1", "store2", "store5"].into_iter().for_each(|store| cluster.restart(store));
    await_advice("0,3,4", "some of them share a slice");
    assert_eq!(status(&cluster)["ready_to_upgrade"].to_string(), "[]");
    cluster.restart("store4");
    await_advice("0,3", "that loses nothing");
    succeed(&mut cluster.tidepool(&["accept-loss", "--commits-may-be-lost", "--without", "0,3"]));
    cluster.restart("node0");
    cluster.wait_until_ready("node0");
    assert_eq!(rows(&mut cluster.connect(0), "SELECT n FROM t"), ["1"]);
}

#[test]
fn a_new_store_on_a_wildcard_joins_beside_a_dead_one_and_has_pages_when_that_is_said() {
    let cluster = start("--nodes 1 --threads 1");
    let first = cluster.process("store0");
    let mut store = another_store(&first, 3, &cluster.manifest().shape.store_addresses());
    let wildcard = store.listen.replace("127.0.0.1", "0.0.0.0");
    set_flag(&mut store, "--listen", &wildcard);
    cluster.kill("store2");
    let _running = Background::start(cluster.command(TIDEPOOL).args(&store.argv[1..]));
    eventually("it has joined", || store.is_ready());
    let mut adding = cluster.tidepool(&["add-stores", "--stores", &store.listen, "--secret-file"]);
    let said = succeed(adding.arg(cluster.dir().join("secret")));
    assert!(said.contains("3 of the 4 stores"), "{said}");
    assert!(status(&cluster)["stores"][3]["page_slices"].as_u64() > Some(0));
}

#[test]
fn the_consoles_link_names_a_process_that_answers() {
    let cluster = start("--nodes 1 --threads 1");
    ["node0", "store0", "store1"].into_iter().for_each(|name| cluster.kill(name));
    let link = succeed(&mut cluster.tidepool(&["console"]));
    assert!(link.starts_with(&format!("http://{}/", cluster.process("store2").http)), "{link}");
}

fn await_text(cluster: &Cluster, text: &str) {
    eventually(text, || status(cluster).to_string().contains(text));
}

/// The power fails, and the first of the `living` stores loses its disk.
fn start_cold_with_a_lost_disk(cluster: &Cluster, living: &[&str]) {
    living.iter().for_each(|store| cluster.pause(store));
    cluster.kill_all();
    cluster.wipe(living[0]);
    living.iter().chain(&["node0"]).for_each(|name| cluster.restart(name));
}

#[test]
fn a_cold_start_beside_a_lost_disk_elects_no_one_until_a_dead_store_is_given_up() {
    let cluster = start("--stores 4 --nodes 1 --threads 1");
    let give_up = |dead: &str| {
        await_text(&cluster, &format!("accept-loss --without {dead} "));
        std::thread::sleep(std::time::Duration::from_secs(2));
        let status = status(&cluster);
        assert!(
            status["stores"].as_array().unwrap().iter().all(|it| it["leads"] == false),
            "{status}"
        );
        succeed(&mut cluster.tidepool(&[
            "accept-loss",
            "--commits-may-be-lost",
            "--without",
            dead,
        ]));
        cluster.wait_until_ready("node0");
        assert_eq!(rows(&mut cluster.connect(0), "SELECT n FROM t"), ["1"]);
    };
    let await_margin = || {
        eventually("a store can be lost again", || {
            let status = status(&cluster);
            status["spare_stores"] == 1 && status["healing"].is_null()
        });
    };
    cluster.kill("store3");
    rows(&mut cluster.connect(0), "CREATE TABLE t AS SELECT 1 AS n");
    await_text(&cluster, "hold all that store 3 acknowledged");
    // Before its share is rebuilt, and after.
    for _ in 0..2 {
        start_cold_with_a_lost_disk(&cluster, &["store2", "store0", "store1"]);
        give_up("3");
        await_margin();
    }

    cluster.kill("store0");
    await_text(&cluster, "hold all that store 0 acknowledged");
    start_cold_with_a_lost_disk(&cluster, &["store2", "store1"]);
    give_up("0,3");
}
