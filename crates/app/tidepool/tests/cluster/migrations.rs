//! Statements and dumps that wait behind a migration on another node.

use std::process::Stdio;

use tidepool_testbed::{Cluster, PASSWORD, RawClient, eventually, rows};

use crate::start;

fn await_waiter(cluster: &Cluster) {
    let mut watcher = cluster.connect(0);
    let waiters = "SELECT count(*) FROM pg_stat_activity WHERE pg_blocking_pids(pid) <> '{}'";
    eventually("it waits for the migration", || rows(&mut watcher, waiters) != ["0"]);
}

#[test]
fn parameters_and_results_get_the_types_from_after_the_wait() {
    let cluster = start("--nodes 2");
    let mut migrator = cluster.connect(0);
    let mut client = RawClient::log_in(cluster.port(1), "tidepool", PASSWORD).unwrap();
    const AMOUNT: &[&str] = &["1234567.89"];
    const INSERT: &str = "INSERT INTO payments VALUES ($1) RETURNING *";
    const SUM: &str = "SELECT amount + $1 FROM payments";
    let styles: [fn(&mut RawClient) -> &mut RawClient; 5] = [
        |client| client.parse("", INSERT).bind("", "", AMOUNT).execute("", 0).sync(),
        |client| client.parse("pay", INSERT).bind("", "pay", AMOUNT).execute("", 0).sync(),
        |client| client.query(&format!("PREPARE book AS {INSERT}; EXECUTE book(1234567.89)")),
        |client| {
            client.parse("", &format!("DECLARE sums CURSOR WITH HOLD FOR {SUM}"));
            client.bind("", "", AMOUNT).execute("", 0).extended("FETCH sums").sync()
        },
        |client| {
            client.parse("", &format!("CREATE TABLE sums AS {SUM}"));
            client.bind("", "", AMOUNT).execute("", 0).extended("TABLE sums").sync()
        },
    ];
    for (number, style) in styles.into_iter().enumerate() {
        let table = "CREATE TABLE payments (amount real); INSERT INTO payments VALUES (0)";
        migrator.batch_execute(table).unwrap();
        migrator.batch_execute("BEGIN; ALTER TABLE payments ALTER amount TYPE numeric").unwrap();
        style(&mut client).send();
        await_waiter(&cluster);
        migrator.batch_execute("COMMIT").unwrap();
        let answer = client.lines();
        assert!(answer.iter().any(|it| it == "(1234567.89)"), "style {number}: {answer:?}");
        migrator.batch_execute("DROP TABLE payments").unwrap();
    }
}

#[test]
fn a_set_of_rows_has_the_columns_that_its_caller_was_planned_for() {
    let cluster = start("--nodes 2");
    let mut migrator = cluster.connect(0);
    let mut client = RawClient::log_in(cluster.port(1), "tidepool", PASSWORD).unwrap();
    for body in [
        "sql AS 'UPDATE accounts SET overdraft = 300 RETURNING *'",
        "sql AS 'SELECT * FROM accounts WHERE nextval(''calls'') > 0'",
        "plpgsql AS 'BEGIN RETURN QUERY SELECT * FROM accounts; END'",
    ] {
        for call in ["SELECT balance FROM all_accounts()", "SELECT (all_accounts()).balance"] {
            let schema = format!(
                "CREATE TABLE accounts (fee int, balance int, overdraft int); INSERT INTO accounts VALUES (5, 1000, 200);
                 CREATE SEQUENCE calls OWNED BY accounts.balance; CREATE FUNCTION all_accounts() RETURNS SETOF accounts LANGUAGE {body}"
            );
            migrator.batch_execute(&schema).unwrap();
            migrator.batch_execute("BEGIN; ALTER TABLE accounts DROP fee").unwrap();
            client.query(call).send();
            await_waiter(&cluster);
            migrator.batch_execute("COMMIT").unwrap();
            assert_eq!(client.lines(), ["(1000)", "SELECT 1"], "{call}, in {body}");
            migrator.batch_execute("DROP TABLE accounts CASCADE").unwrap();
        }
    }
}

#[test]
fn a_dump_shows_the_moment_before_the_migration_or_fails() {
    const SCHEMA: &str = "DROP SCHEMA public CASCADE; CREATE SCHEMA public; CREATE TYPE state AS ENUM ('open');
        CREATE TABLE payments (id int PRIMARY KEY, reference text, amount numeric, state state DEFAULT 'open');
        INSERT INTO payments VALUES (1, 'a', 1.50), (2, 'a', 2.25); CREATE VIEW total AS SELECT sum(id) FROM payments";
    const TO_CENTS: &str =
        "ALTER TABLE payments ADD cents numeric; UPDATE payments SET cents = amount * 100;
        ALTER TABLE payments DROP amount";
    let cluster = start("--nodes 2");
    let mut migrator = cluster.connect(1);
    let start_dump = || {
        let mut dump = cluster.command("pg_dump");
        dump.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
    };
    // A dump's `\restrict` lines have a random key.
    let lines = |dump: Vec<u8>| {
        let text = String::from_utf8(dump).unwrap();
        Vec::from_iter(text.lines().filter(|it| !it.contains("restrict ")).map(str::to_owned))
    };
    for (migration, must_succeed) in [
        ("DELETE FROM payments WHERE id = 2; CREATE UNIQUE INDEX ON payments (reference)", true),
        (
            "ALTER TABLE payments ADD fee int; UPDATE payments SET fee = 1; ALTER TABLE payments ALTER fee SET NOT NULL;
             CREATE OR REPLACE VIEW total AS SELECT sum(fee) FROM payments",
            true,
        ),
        (TO_CENTS, false),
        (&format!("{TO_CENTS}; ALTER TABLE payments RENAME cents TO amount"), false),
        ("ALTER TYPE state RENAME VALUE 'open' TO 'pending'", false),
        (
            "ALTER TABLE payments RENAME TO old; CREATE TABLE payments (LIKE old); INSERT INTO payments TABLE old",
            false,
        ),
    ] {
        migrator.batch_execute(SCHEMA).unwrap();
        let before = lines(start_dump().wait_with_output().unwrap().stdout);
        migrator.batch_execute(&format!("BEGIN; LOCK TABLE payments; {migration}")).unwrap();
        let dump = start_dump();
        await_waiter(&cluster);
        migrator.batch_execute("COMMIT").unwrap();
        let dump = dump.wait_with_output().unwrap();
        match dump.status.success() {
            true => assert_eq!(lines(dump.stdout), before, "{migration}"),
            false => assert!(!must_succeed, "{}", String::from_utf8_lossy(&dump.stderr)),
        }
    }
}
