//! Those who have lost the race for a row hear of that at once, and not each in its turn.

use tidepool_testbed::{Cluster, RawClient};

use crate::ddl_beside_queues::{connect, queue};
use crate::snapshots::{run, value};

fn start() -> (Cluster, [RawClient; 2]) {
    let cluster = crate::start("--nodes 2");
    let [mut holder, watcher] = [0, 1].map(|node| connect(&cluster, node));
    run(
        &mut holder,
        "CREATE TABLE t (id int PRIMARY KEY, version int); INSERT INTO t VALUES (1, 0)",
    );
    (cluster, [holder, watcher])
}

#[test]
fn repeatable_read_fails_as_soon_as_the_row_has_changed_whoever_has_it() {
    let (cluster, [mut holder, mut watcher]) = start();
    let [mut next, mut early, mut late] = [0, 1, 1].map(|node| connect(&cluster, node));
    let (begin, update) =
        ("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE t", "UPDATE t SET version = 9 WHERE id = 1");
    run(&mut early, begin);
    run(&mut late, begin);
    run(&mut holder, "BEGIN; UPDATE t SET version = 1; INSERT INTO t VALUES (2, 0)");
    queue(&mut next, "BEGIN; SELECT FROM t WHERE id = 1 FOR UPDATE", &mut watcher);
    queue(&mut early, update, &mut watcher);
    run(&mut holder, "COMMIT");
    next.lines();
    assert_eq!(early.lines(), ["ERROR 40001"]);
    // A row that its snapshot lacks is not there.
    assert_eq!(late.query("UPDATE t SET version = 9 WHERE id = 2").lines(), ["UPDATE 0"]);
    assert_eq!(late.query(update).lines(), ["ERROR 40001"]);
}

#[test]
fn repeatable_read_outwaits_a_holder_that_writes_nothing() {
    let (cluster, [mut holder, mut watcher]) = start();
    let mut waiter = connect(&cluster, 1);
    for (hold, end) in [("SELECT FROM t FOR UPDATE", "COMMIT"), ("DELETE FROM t", "ROLLBACK")] {
        run(&mut holder, &format!("BEGIN; {hold}"));
        run(&mut waiter, "BEGIN ISOLATION LEVEL REPEATABLE READ");
        queue(&mut waiter, "UPDATE t SET version = 9 WHERE id = 1", &mut watcher);
        run(&mut holder, end);
        assert_eq!(waiter.lines(), ["UPDATE 1"]);
        run(&mut waiter, "COMMIT");
    }
}

#[test]
fn a_crowd_with_an_old_version_leaves_together_and_those_that_still_match_go_on() {
    let (cluster, [mut holder, mut watcher]) = start();
    run(&mut holder, "BEGIN; UPDATE t SET version = 1 WHERE id = 1 AND version = 0");
    let mut queue_with = |condition| {
        let mut client = connect(&cluster, 1);
        run(&mut client, "BEGIN");
        let update = format!("UPDATE t SET version = 2 * version + 5 WHERE id = 1 AND {condition}");
        queue(&mut client, &update, &mut watcher);
        client
    };
    let mut losers = [(); 4].map(|()| queue_with("version = 0"));
    let mut winner = queue_with("version < 2");
    run(&mut holder, "COMMIT");
    losers.iter_mut().for_each(|loser| assert_eq!(loser.lines(), ["UPDATE 0"]));
    assert_eq!(winner.lines(), ["UPDATE 1"]);
    run(&mut winner, "COMMIT");
    assert_eq!(value(&mut holder, "SELECT version FROM t"), "7");
}

#[test]
fn one_that_has_left_with_the_crowd_is_not_judged_by_that_wait_later() {
    const CLAIM: &str = "UPDATE t SET version = 1 WHERE id = 1 AND version = 0";
    let (cluster, [mut holder, mut watcher]) = start();
    run(&mut holder, "ALTER TABLE t ADD reference text UNIQUE");
    run(&mut holder, &format!("BEGIN; {CLAIM}"));
    let mut losers = [(); 5].map(|()| connect(&cluster, 1));
    for loser in &mut losers {
        run(loser, "BEGIN");
        queue(loser, CLAIM, &mut watcher);
    }
    run(&mut holder, "COMMIT");
    for (loser, id) in losers.iter_mut().zip(2..) {
        assert_eq!(loser.lines(), ["UPDATE 0"]);
        run(&mut holder, &format!("INSERT INTO t VALUES ({id}, 0, '{id}')"));
        let update = format!("UPDATE t SET version = 1 WHERE reference = '{id}'");
        assert_eq!(loser.query(&update).lines(), ["UPDATE 1"]);
        run(loser, "COMMIT");
    }
}
