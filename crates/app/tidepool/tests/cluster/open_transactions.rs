//! What an open transaction answers after things have changed under it.

use std::io::Write;

use tidepool_testbed::{Client, Cluster, eventually, rows, sqlstate};

use crate::start;

const BOOKS: &str = "CREATE TABLE accounts (id int PRIMARY KEY, balance int);
    CREATE TABLE payouts (job int); INSERT INTO accounts VALUES (1, 100)";

/// Pauses a node until the others have recovered without it and `meanwhile` has run.
fn evict(cluster: &Cluster, node: &str, survivor: &mut Client, meanwhile: &str) {
    let before = rows(survivor, "SELECT count(*) FROM tidepool_members WHERE state = 'serving'");
    assert_eq!(before, ["3"]);
    cluster.pause(node);
    eventually("it is evicted", || survivor.batch_execute(meanwhile).is_ok());
    cluster.resume(node);
}

#[test]
fn a_transaction_that_lost_its_locks_answers_nothing_from_memory() {
    let cluster = start("");
    let mut other = cluster.connect(1);
    other
        .batch_execute(
            "CREATE TABLE accounts (id int PRIMARY KEY, balance int); CREATE TABLE old ();
             INSERT INTO accounts SELECT id, 100 FROM generate_series(0, 4) id",
        )
        .unwrap();
    let questions = [
        "SELECT balance FROM accounts WHERE id = 0",
        "SELECT balance FROM accounts WHERE id = 1 FOR UPDATE",
        "SELECT 'old'::regclass",
        "SELECT * FROM new",
        "INSERT INTO accounts VALUES (4, 0)",
    ];
    let mut evicted = [0, 1, 2, 3, 4].map(|id| {
        let mut client = cluster.connect(0);
        rows(&mut client, &format!("BEGIN; SELECT FROM accounts WHERE id = {id} FOR UPDATE"));
        client
    });
    let changes = "UPDATE accounts SET balance = 0; DROP TABLE old; CREATE TABLE new ()";
    evict(&cluster, "node0", &mut other, changes);
    for (client, question) in evicted.iter_mut().zip(questions) {
        assert_eq!(sqlstate(client, question), "57P03", "{question}");
    }
}

#[test]
fn no_one_works_on_under_a_lock_that_a_recovery_gave_to_another() {
    let cluster = start("");
    let [mut locker, mut payer, mut loader] = [(); 3].map(|()| cluster.connect(0));
    let mut other = cluster.connect(1);
    other.batch_execute(BOOKS).unwrap();
    rows(&mut locker, "BEGIN; SELECT FROM accounts WHERE id = 1 FOR UPDATE");
    rows(&mut payer, "BEGIN; SELECT pg_advisory_lock(1)");
    rows(&mut loader, "SELECT pg_advisory_lock(2)");
    let mut copy = loader.copy_in("COPY payouts FROM STDIN").unwrap();
    copy.write_all(b"2\n").and_then(|()| copy.flush()).unwrap();

    let changes =
        "UPDATE accounts SET balance = 0; SELECT pg_advisory_lock(1), pg_advisory_lock(2)";
    evict(&cluster, "node0", &mut other, changes);
    assert_eq!(sqlstate(&mut locker, "SELECT balance FROM accounts WHERE id = 1"), "57P03");
    // The session is told why it ends, but the driver may notice the hang-up first.
    for error in [
        payer.batch_execute("INSERT INTO payouts VALUES (1); COMMIT").unwrap_err(),
        copy.finish().unwrap_err(),
    ] {
        assert!(error.code().is_none_or(|code| code.code() == "57P01"), "{error:?}");
    }
    payer.batch_execute("ROLLBACK").expect_err("its session has ended");
    loader.batch_execute("ROLLBACK").expect_err("its session has ended");
    assert_eq!(rows(&mut other, "SELECT count(*) FROM payouts"), ["0"]);
}

#[test]
fn locks_cursors_and_spilled_writes_outlive_each_of_the_other_nodes() {
    let cluster = start("");
    let [mut locker, mut reader, mut batch] = [(); 3].map(|()| cluster.connect(0));
    locker.batch_execute(BOOKS).unwrap();
    rows(&mut locker, "INSERT INTO accounts SELECT id, 100 FROM generate_series(2, 5000) id");
    rows(&mut reader, "BEGIN; DECLARE report CURSOR FOR SELECT sum(balance) FROM accounts");
    rows(&mut locker, "SELECT pg_advisory_lock(1)");
    rows(&mut locker, "BEGIN; LOCK payouts; SELECT FROM accounts WHERE id = 1 FOR UPDATE");
    rows(&mut batch, "SET tidepool.transaction_memory = '64kB'; BEGIN");

    for (dead, survivor) in [("node1", 2), ("node2", 1)] {
        let mut other = cluster.connect(survivor);
        rows(&mut batch, "UPDATE accounts SET balance = balance + 1 WHERE id > 2");
        let payment = "UPDATE accounts SET balance = balance + 10 WHERE id = 2";
        rows(&mut other, payment);
        cluster.kill(dead);
        let members = "SELECT count(*) FROM tidepool_members WHERE state = 'serving'";
        eventually("it is evicted", || rows(&mut other, members) == ["2"]);
        for id in [1, 3, 5000] {
            let lock = format!("SELECT FROM accounts WHERE id = {id} FOR UPDATE NOWAIT");
            assert_eq!(sqlstate(&mut other, &lock), "55P03");
        }
        assert_eq!(rows(&mut other, "SELECT pg_try_advisory_lock(1)"), ["f"]);
        assert_eq!(sqlstate(&mut other, "BEGIN; LOCK payouts NOWAIT"), "55P03");
        cluster.up();
    }

    rows(&mut batch, "COMMIT");
    rows(&mut locker, "UPDATE accounts SET balance = 0 WHERE id = 1; COMMIT");
    assert_eq!(rows(&mut reader, "FETCH report"), ["500000"]);
    assert_eq!(rows(&mut locker, "SELECT sum(balance) FROM accounts"), ["509916"]);
}

#[test]
fn a_stable_function_does_not_read_trees_that_are_newer_than_its_caller() {
    let cluster = start("--nodes 2");
    let [mut reader, mut migrator] = [0, 1].map(|node| cluster.connect(node));
    migrator
        .batch_execute(
            "CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts VALUES (1);
             CREATE TABLE entries (id int PRIMARY KEY, account int, memo text);
             INSERT INTO entries SELECT id, 1 FROM generate_series(1, 60000) id;
             CREATE FUNCTION entries_of(int) RETURNS bigint LANGUAGE sql STABLE
               AS 'SELECT count(*) FROM entries WHERE account = $1'",
        )
        .unwrap();
    let report = "SELECT entries_of(id) FROM accounts";
    let declare = format!("BEGIN; DECLARE report CURSOR FOR {report}");
    assert_eq!(rows(&mut reader, report), ["60000"]);

    reader.batch_execute(&declare).unwrap();
    migrator.batch_execute("BEGIN; CREATE INDEX by_account ON entries (account); COMMIT").unwrap();
    // The new index has no entries at the cursor's snapshot, so it is passed over.
    assert_eq!(rows(&mut reader, "FETCH report"), ["60000"]);

    reader.batch_execute(&format!("ROLLBACK; {declare}")).unwrap();
    migrator.batch_execute("ALTER TABLE entries ALTER memo TYPE int USING 0").unwrap();
    assert_eq!(sqlstate(&mut reader, "FETCH report"), "40001");

    reader.batch_execute(&format!("ROLLBACK; {declare}; REINDEX TABLE entries")).unwrap();
    assert_eq!(rows(&mut reader, report), ["60000"]);
    assert_eq!(sqlstate(&mut reader, "FETCH report"), "0A000");
    reader.batch_execute("ROLLBACK").unwrap();

    // A statement that has answered nothing yet runs again.
    migrator.batch_execute("BEGIN; LOCK entries").unwrap();
    std::thread::scope(|threads| {
        let waiter = threads.spawn(|| rows(&mut reader, report));
        let waiting = "SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock'";
        eventually("it waits", || rows(&mut migrator, waiting) == ["1"]);
        migrator.batch_execute("REINDEX TABLE entries; COMMIT").unwrap();
        assert_eq!(waiter.join().unwrap(), ["60000"]);
    });
}
