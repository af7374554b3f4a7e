//! Few commits end unknown, and a client can learn on any node what became of those that do.

use std::thread::sleep;
use std::time::Duration;

use tidepool_testbed::postgres::Client;
use tidepool_testbed::{Background, Relay, eventually, rows, sqlstate, succeed};

use crate::backups::follow;
use crate::control::behind_relays;
use crate::greedy_clients::raw;
use crate::start;

fn begin(client: &mut Client) -> u64 {
    rows(client, "BEGIN; SELECT pg_current_xact_id()")[0].parse().unwrap()
}

pub fn status(client: &mut Client, id: u64) -> String {
    rows(client, &format!("SELECT coalesce(pg_xact_status('{id}'), 'forgotten')")).remove(0)
}

#[test]
fn any_node_tells_each_outcome_also_after_sweeps_and_a_restart() {
    let cluster = start("--nodes 2");
    let (mut writer, mut asker) = (cluster.connect(0), cluster.connect(1));
    assert_eq!(sqlstate(&mut asker, "SELECT pg_xact_status('20000')"), "22023");
    rows(&mut asker, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT 1");
    let mut outcomes = Vec::new();
    for round in 0..600 {
        let id = begin(&mut writer);
        let is_watched = round % 23 == 0;
        if is_watched {
            assert_eq!([status(&mut writer, id), status(&mut asker, id)], ["in progress"; 2]);
        }
        let (end, outcome) =
            if round % 7 < 3 { ("ROLLBACK", "aborted") } else { ("COMMIT", "committed") };
        rows(&mut writer, end);
        assert!(!is_watched || status(&mut asker, id) == outcome, "{id} is not {outcome}");
        outcomes.push((id, outcome));
    }
    assert_eq!(
        sqlstate(&mut writer, &format!("SELECT txid_status({})", outcomes[599].0 + 1)),
        "22023"
    );
    assert_eq!(
        [0, 1, 3].map(|id| status(&mut writer, id)),
        ["forgotten", "committed", "forgotten"]
    );

    outcomes.push((begin(&mut writer), "aborted"));
    cluster.kill_all();
    cluster.up();
    let mut asker = cluster.connect(1);
    for (id, outcome) in outcomes {
        assert_eq!(rows(&mut asker, &format!("SELECT txid_status({id})")), [outcome], "{id}");
    }
}

#[test]
fn a_standby_tells_the_outcomes_that_have_reached_it_and_the_rest_once_it_is_promoted() {
    let (first, second) = (start("--nodes 1"), start("--nodes 1"));
    let archive = tempfile::tempdir().unwrap();
    let mut backup = follow(&first, archive.path());
    backup.output_line();
    let mut standby =
        Background::start(second.tidepool(&["standby", "--from"]).arg(archive.path()));
    standby.output_line();
    let (mut writer, mut asker) = (first.connect(0), second.connect(0));

    backup.pause();
    let [committed, rolled_back, open] = ["COMMIT", "ROLLBACK", ""].map(|end| {
        let id = begin(&mut writer);
        rows(&mut writer, end);
        id
    });
    assert_eq!([committed, rolled_back].map(|id| status(&mut asker, id)), ["in progress"; 2]);
    assert_eq!(status(&mut first.connect(0), rolled_back), "aborted");
    backup.resume();
    for (id, outcome) in [(committed, "committed"), (rolled_back, "aborted")] {
        eventually("it has arrived", || status(&mut asker, id) != "in progress");
        assert_eq!(status(&mut asker, id), outcome);
    }
    assert_eq!(status(&mut asker, open), "in progress");

    first.kill_all();
    succeed(&mut second.tidepool(&["promote"]));
    let asker = &mut second.connect(0);
    let outcomes = [committed, rolled_back, open].map(|id| status(asker, id));
    assert_eq!(outcomes, ["committed", "aborted", "aborted"]);
    assert!(assert_new_outcomes_are_told(asker) > open);
}

/// Returns the first new id.
pub fn assert_new_outcomes_are_told(client: &mut Client) -> u64 {
    let ids = ["ROLLBACK", "COMMIT"].map(|end| {
        let id = begin(client);
        rows(client, end);
        id
    });
    assert_eq!(ids.map(|id| status(client, id)), ["aborted", "committed"]);
    rows(client, "SELECT pg_current_snapshot()");
    assert_eq!(ids.map(|id| status(client, id)), ["aborted", "committed"]);
    ids[0]
}

#[test]
fn the_outcome_of_a_commit_whose_node_died_agrees_with_its_rows() {
    let cluster = start("--nodes 2");
    let mut asker = cluster.connect(1);
    rows(&mut asker, "CREATE TABLE paid (id bigint PRIMARY KEY)");
    let mut clients = [0; 40].map(|node| raw(&cluster, node));
    let ids = clients.each_mut().map(|client| {
        let lines =
            client.query("BEGIN; INSERT INTO paid VALUES (txid_current()) RETURNING id").lines();
        lines.iter().find_map(|line| line.trim_matches(['(', ')']).parse::<u64>().ok()).unwrap()
    });
    assert_eq!(clients[0].query("COMMIT").lines(), ["COMMIT"]);
    clients[2..].iter_mut().for_each(|client| _ = client.query("COMMIT").send());
    cluster.kill("node0");
    let statuses = ids.map(|id| status(&mut asker, id));
    assert_eq!(statuses[0], "committed");
    for (id, first) in ids.into_iter().zip(statuses) {
        eventually("it has ended", || status(&mut asker, id) != "in progress");
        let is_paid = !rows(&mut asker, &format!("SELECT id FROM paid WHERE id = {id}")).is_empty();
        let outcome = if is_paid { "committed" } else { "aborted" };
        assert_eq!(status(&mut asker, id), outcome);
        assert!(first == outcome || first == "in progress", "{id} was {first}, and is {outcome}");
    }
    assert_eq!(status(&mut asker, ids[1]), "aborted");
}

#[test]
fn a_node_whose_log_is_stuck_leaves_only_the_commits_in_it_unknown() {
    let cluster = start("--nodes 1 --threads 1");
    let (relays, _running) = behind_relays(&cluster, "node0");
    let mut clients = [0; 8].map(|node| raw(&cluster, node));
    clients[0]
        .query("CREATE TABLE paid (id int PRIMARY KEY); INSERT INTO paid VALUES (-1)")
        .lines();
    let mut newcomer = raw(&cluster, 0);
    relays.iter().for_each(Relay::cut_logs);
    for (id, client) in clients.iter_mut().enumerate() {
        let appends = cluster.metric("tidepool_log_appends_total");
        client.query(&format!("INSERT INTO paid VALUES ({id})")).send();
        if id == 0 {
            eventually("it is appended", || cluster.metric("tidepool_log_appends_total") > appends);
            sleep(Duration::from_millis(200));
        }
    }
    let is_refused =
        || newcomer.query("SELECT id FROM paid WHERE id = -1").lines() == ["ERROR 57P03"];
    eventually("new work is refused", is_refused);
    assert!(
        clients[0].is_silent_for(Duration::from_millis(1)),
        "only once the commits were given up"
    );
    let answers = clients.each_mut().map(|client| client.lines().concat());
    assert_eq!(answers[0], "ERROR 08007");
    assert_eq!(answers[1..], ["ERROR 57P03"; 7]);

    relays.iter().for_each(Relay::heal);
    cluster.wait_until_ready("node0");
    assert_eq!(rows(&mut cluster.connect(0), "SELECT id FROM paid WHERE id > 0"), [""; 0]);
}

#[test]
fn a_lapse_of_the_lease_delays_answers_and_fails_none() {
    let cluster = start("--nodes 1 --threads 1");
    let mut clients = [0; 4].map(|node| raw(&cluster, node));
    clients[0]
        .query("CREATE TABLE paid (id int PRIMARY KEY); INSERT INTO paid VALUES (1), (2)")
        .lines();
    clients[1].query("BEGIN; SELECT id FROM paid WHERE id = 1 FOR UPDATE").lines();
    clients[2].query("BEGIN; SELECT id FROM paid WHERE id = 2 FOR UPDATE").lines();
    let stores = ["store0", "store1"];
    stores.iter().for_each(|store| cluster.pause(store));
    sleep(Duration::from_millis(300));
    let read = "SELECT id FROM paid WHERE id = 1";
    for (client, sql) in clients.iter_mut().zip([read, read, "COMMIT", "TABLE missing"]) {
        assert!(client.query(sql).send().is_silent_for(Duration::from_millis(20)), "{sql}");
    }
    stores.iter().for_each(|store| cluster.resume(store));
    let answers = clients.each_mut().map(|client| client.lines().pop().unwrap());
    assert_eq!(answers, ["SELECT 1", "SELECT 1", "COMMIT", "ERROR 42P01"]);
}
