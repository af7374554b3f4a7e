//! What a session did earlier does not come back: a `setval` in a second run, a notification after a new LISTEN.

use tidepool_testbed::eventually;

use crate::snapshots::{clients, run, value};
use crate::start;

#[test]
fn setval_is_not_repeated_unseen() {
    let cluster = start("--nodes 3");
    let [mut client, mut holder, _] = clients(&cluster);
    run(
        &mut client,
        "CREATE SEQUENCE ids; CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 1)",
    );
    // A row that gets another key is one reason to run a transaction again.
    run(&mut holder, "BEGIN; UPDATE t SET id = 2");
    client.query("SELECT setval('ids', 100); UPDATE t SET n = n * 2").send();
    let waiting = "SELECT count(*) FROM pg_locks WHERE NOT granted";
    eventually("it waits for the row", || value(&mut holder, waiting) == "1");
    assert_eq!(value(&mut holder, "SELECT nextval('ids'); COMMIT"), "101");
    let lines = client.lines();
    assert_eq!(value(&mut holder, "SELECT nextval('ids')"), "102", "after {lines:?}");
}

#[test]
fn a_new_listen_hears_nothing_from_before_an_unlisten() {
    let cluster = start("--nodes 3");
    let [mut listener, mut sender, _] = clients(&cluster);
    run(&mut listener, "LISTEN jobs");
    run(&mut listener, "BEGIN");
    run(&mut sender, "NOTIFY jobs, 'old'");
    // Another listener of its node makes that read its inbox.
    let [mut neighbour, ..] = clients(&cluster);
    run(&mut neighbour, "LISTEN jobs");
    assert_eq!(run(&mut listener, "UNLISTEN jobs; COMMIT"), ["UNLISTEN", "COMMIT"]);
    assert_eq!(run(&mut listener, "LISTEN jobs"), ["LISTEN"]);

    // What waits for a channel that it has kept stays.
    run(&mut listener, "BEGIN");
    run(&mut sender, "NOTIFY jobs, 'new'");
    let heard = run(&mut listener, "LISTEN others; COMMIT");
    assert_eq!(heard, ["LISTEN", "COMMIT", "notification jobs: new"]);
}
