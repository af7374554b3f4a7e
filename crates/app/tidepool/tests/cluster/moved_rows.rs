//! Whoever has waited for a row gets 40001 if that goes to another partition, and only then. The answers are PostgreSQL's.

use tidepool_testbed::{Cluster, eventually};

use crate::snapshots::{clients, run, value};
use crate::start;

const TABLES: &str = "DROP TABLE IF EXISTS child, t;
    CREATE TABLE t (id int, day int, name text, n int, PRIMARY KEY (id, day), UNIQUE (name, day)) PARTITION BY LIST (day);
    CREATE TABLE t1 PARTITION OF t FOR VALUES IN (1); CREATE TABLE t2 PARTITION OF t FOR VALUES IN (2);
    CREATE TABLE child (id int, day int, FOREIGN KEY (id, day) REFERENCES t);
    INSERT INTO t VALUES (1, 2, 'one', 0), (5, 2, 'five', 0)";
const HOLD: &str = "SELECT FROM t WHERE id = 1 FOR UPDATE";
const MOVE: &str = "UPDATE t SET day = 1 WHERE name = 'one'";
const WAITERS: [&str; 15] = [
    "SELECT FROM t WHERE id = 1 AND day = 2 FOR UPDATE",
    "SELECT FROM t2 WHERE id = 1 AND day = 2 FOR NO KEY UPDATE",
    "SELECT FROM t2 WHERE id = 1 AND day = 2 AND n = 0 FOR SHARE",
    "SELECT FROM t2 WHERE id = 1 AND day = 2 FOR KEY SHARE",
    "SELECT FROM t2 WHERE id IN (1, 5) AND day = 2 FOR UPDATE",
    "UPDATE t SET n = n + 1 WHERE id = 1 AND day = 2",
    "UPDATE t2 SET n = n + 1 WHERE id = 1 AND day = 2",
    "UPDATE t2 SET n = 7 WHERE id = 1 AND day = 2",
    "UPDATE t2 SET n = 7 WHERE name = 'one' AND day = 2",
    "UPDATE t SET n = 7",
    "DELETE FROM t WHERE id = 1",
    "DELETE FROM t2 WHERE id = 1 AND day = 2",
    "INSERT INTO t VALUES (9, 1); DELETE FROM t WHERE id = 1",
    "MERGE INTO t USING (VALUES (1)) v (id) ON t.id = v.id WHEN MATCHED THEN DELETE",
    "INSERT INTO child VALUES (1, 2)",
];

/// The last line of the waiter's answer.
fn outcome(cluster: &Cluster, [before, meanwhile]: [&str; 2], opening: &str, sql: &str) -> String {
    let [mut holder, mut waiter, mut watcher] = clients(cluster);
    run(&mut holder, TABLES);
    run(&mut holder, &format!("BEGIN; {before}"));
    run(&mut waiter, opening);
    waiter.query(sql).send();
    let waiting = "SELECT count(*) FROM pg_stat_activity WHERE pg_blocking_pids(pid) <> '{}'";
    eventually("it waits", || value(&mut watcher, waiting) == "1");
    run(&mut holder, &format!("{meanwhile}; COMMIT"));
    waiter.lines().pop().unwrap()
}

fn all_fail(holder: [&str; 2]) {
    let cluster = start("--nodes 3");
    let mut wrong = Vec::new();
    for opening in ["SELECT", "BEGIN; SELECT count(*) FROM t"] {
        for sql in WAITERS {
            let answer = outcome(&cluster, holder, opening, sql);
            wrong.extend((answer != "ERROR 40001").then_some((opening, sql, answer)));
        }
    }
    assert_eq!(wrong, []);
}

#[test]
fn a_waiter_fails_if_the_row_had_left_its_partition() {
    all_fail([MOVE, "SELECT"]);
}

#[test]
fn a_waiter_fails_if_the_row_leaves_its_partition_just_before_the_commit() {
    all_fail([HOLD, MOVE]);
}

#[test]
fn a_waiter_fails_if_the_row_leaves_its_partition_under_a_new_key() {
    all_fail([
        HOLD,
        &format!("UPDATE t SET id = 2 WHERE id = 1; UPDATE t SET id = 3 WHERE id = 2; {MOVE}"),
    ]);
}

#[test]
fn a_row_that_stays_in_its_partition_fails_no_waiter() {
    let cluster = start("--nodes 3");
    let rekey = "UPDATE t SET id = 2 WHERE id = 1";
    for change in [
        rekey,
        "DELETE FROM t WHERE id = 1",
        &format!("{rekey}; SAVEPOINT s; {MOVE}; ROLLBACK TO s"),
        &format!("{rekey}; UPDATE t SET day = 1 WHERE id = 5"),
    ] {
        for (sql, answer) in [
            ("UPDATE t SET n = n + 1 WHERE id = 1 AND day = 2", "UPDATE 0"),
            ("DELETE FROM t2 WHERE id = 1 AND day = 2", "DELETE 0"),
            ("DELETE FROM t WHERE id = 1", "DELETE 0"),
        ] {
            assert_eq!(outcome(&cluster, [HOLD, change], "SELECT", sql), answer, "{change}; {sql}");
        }
    }
}

#[test]
fn a_new_key_does_not_hide_that_another_row_has_left_its_partition() {
    let cluster = start("--nodes 3");
    let changes = "UPDATE t SET id = 11 WHERE id = 1; UPDATE t SET day = 1 WHERE id = 5";
    for sql in [
        "UPDATE t SET n = n + 100",
        "DELETE FROM t",
        "SELECT FROM t ORDER BY id FOR UPDATE",
        "MERGE INTO t USING (VALUES (0)) v (n) ON t.n = v.n WHEN MATCHED THEN DELETE",
        "DO $$ BEGIN UPDATE t SET n = 7; END $$",
    ] {
        assert_eq!(outcome(&cluster, [changes, "SELECT"], "SELECT", sql), "ERROR 40001", "{sql}");
    }
}

#[test]
fn a_move_that_has_spilled_fails_its_waiter() {
    let cluster = start("--nodes 3");
    let rekey = "SET LOCAL tidepool.transaction_memory = '64kB'; UPDATE t SET id = 2 WHERE id = 1";
    let fill = "INSERT INTO t SELECT g, 1, g, 0 FROM generate_series(100, 5000) g";
    assert_eq!(outcome(&cluster, [rekey, "SELECT"], "SELECT", "UPDATE t SET n = 7"), "UPDATE 2");
    assert_eq!(outcome(&cluster, [rekey, fill], "SELECT", "UPDATE t SET n = 7"), "ERROR 40001");
}

#[test]
fn no_other_row_passes_for_one_whose_move_has_spilled() {
    let cluster = start("--nodes 3");
    let rekey =
        "SET LOCAL tidepool.transaction_memory = 0; UPDATE t SET id = 2, name = 'two' WHERE id = 1";
    for takeover in
        ["INSERT INTO t VALUES (1, 2, 'one', 0)", "UPDATE t SET id = 1, name = 'one' WHERE id = 5"]
    {
        for sql in WAITERS {
            let answer = outcome(&cluster, [rekey, takeover], "SELECT", sql);
            assert_eq!(answer, "ERROR 40001", "{takeover}; {sql}");
        }
    }
}

#[test]
fn an_upsert_and_a_handler_go_on_after_the_move() {
    let cluster = start("--nodes 3");
    let upsert =
        "INSERT INTO t VALUES (1, 2, 'new', 0) ON CONFLICT (id, day) DO UPDATE SET n = t.n + 1";
    assert_eq!(outcome(&cluster, [HOLD, MOVE], "SELECT", upsert), "INSERT 0 1");
    let handler = "DO $$ BEGIN UPDATE t2 SET n = 7 WHERE id = 1 AND day = 2; RAISE 'no error';
        EXCEPTION WHEN serialization_failure THEN UPDATE t SET n = 7 WHERE id = 1; END $$";
    assert_eq!(outcome(&cluster, [HOLD, MOVE], "SELECT", handler), "DO");
}
