//! Prepared transactions: through failures, in copies of the cluster, and under a transaction manager.

use tidepool_testbed::postgres::NoTls;
use tidepool_testbed::{
    Background, Cluster, PASSWORD, eventually, fail, play_all, repository, rows, sqlstate, succeed,
};

use crate::backups::{follow, restore, wait_for_the_archive};
use crate::clients::client;
use crate::standby::eventually_has;
use crate::start;

const SCHEMA: &str = "
    CREATE TABLE accounts (id int PRIMARY KEY, name text UNIQUE, balance int CHECK (balance >= 0));
    CREATE TABLE cards (account int REFERENCES accounts);
    CREATE TABLE lines (id int PRIMARY KEY, n int);
    CREATE INDEX ON lines (n);
    CREATE TABLE rates (rate int);
    SET LOCAL tidepool.transaction_memory = '64kB'; -- so a recovery finds these rows as intents
    INSERT INTO accounts SELECT id, id, 100 FROM generate_series(1, 5) id;
    INSERT INTO lines SELECT generate_series(1, 5000), 0";

/// Each one's name and work, and statements that must wait for it.
const PREPARED: [(&str, &str, &[&str]); 4] = [
    (
        "small",
        "DELETE FROM accounts WHERE id = 2; INSERT INTO accounts VALUES (6, 'six', 1);
         INSERT INTO cards VALUES (3); SELECT pg_advisory_xact_lock(1)",
        &[
            "UPDATE accounts SET balance = 0 WHERE id = 2",
            "INSERT INTO accounts VALUES (7, 'six', 0)",
            "DELETE FROM accounts WHERE id = 3",
            "SELECT pg_advisory_xact_lock(1)",
            "DROP TABLE cards",
        ],
    ),
    (
        "reserving",
        "SET LOCAL tidepool.increments = deferred; UPDATE accounts SET balance = balance - 70 WHERE id = 1",
        &[
            "SET LOCAL tidepool.increments = deferred; UPDATE accounts SET balance = balance - 40 WHERE id = 1",
        ],
    ),
    (
        "large",
        "SET LOCAL tidepool.transaction_memory = '64kB'; UPDATE lines SET n = 1;
         SAVEPOINT s; DELETE FROM lines WHERE id > 100; ROLLBACK TO s",
        &["DELETE FROM lines WHERE id = 2500"],
    ),
    (
        "migration",
        "LOCK rates; CREATE TABLE loaded AS SELECT generate_series(1, 20000) id; CREATE INDEX ON loaded (id)",
        &["SELECT FROM rates", "CREATE TABLE loaded ()"],
    ),
];

fn prepare_all(cluster: &Cluster) {
    let mut client = cluster.connect(0);
    for (name, work, _) in PREPARED {
        client.batch_execute(&format!("BEGIN; {work}; PREPARE TRANSACTION '{name}'")).unwrap();
    }
}

fn start_with_prepared(arguments: &str) -> Cluster {
    let cluster = start(arguments);
    cluster.connect(0).batch_execute(SCHEMA).unwrap();
    prepare_all(&cluster);
    cluster
}

fn assert_locks_stand(cluster: &Cluster, node: u16) {
    let client = &mut cluster.connect(node);
    let untouched = "SELECT sum(balance) + (SELECT sum(n) FROM lines) FROM accounts";
    assert_eq!(rows(client, untouched), ["500"]);
    client.batch_execute("SET lock_timeout = 20").unwrap();
    for statement in PREPARED.iter().flat_map(|it| it.2) {
        assert_eq!(sqlstate(client, statement), "55P03", "{statement}");
    }
}

fn commit_all(cluster: &Cluster, node: u16) {
    assert_locks_stand(cluster, node);
    let client = &mut cluster.connect(node);
    for (name, ..) in PREPARED {
        client.batch_execute(&format!("COMMIT PREPARED '{name}'")).unwrap();
        assert_eq!(sqlstate(client, &format!("COMMIT PREPARED '{name}'")), "42704");
    }
    let results = "SELECT sum(balance) FROM accounts; SELECT count(*) FROM lines WHERE n = 1;
        SELECT count(*) FROM loaded; SELECT id FROM loaded WHERE id = 777; SELECT count(*) FROM rates";
    assert_eq!(rows(client, results), ["331", "5000", "20000", "777", "0"]);
    succeed(&mut cluster.tidepool(&["check"]));
}

#[test]
fn clients_on_different_nodes_get_the_answers_of_postgres() {
    let cluster = start("--nodes 3");
    for memory in ["16MB", "0"] {
        let parameters = [("user", "tidepool"), ("tidepool.transaction_memory", memory)];
        play_all(&["two-phase"], &parameters, PASSWORD, |client| cluster.port(client % 3));
    }
}

#[test]
fn prepared_ddl_holds_up_no_ddl_of_other_tables() {
    let cluster = start("--nodes 2");
    rows(&mut cluster.connect(0), "BEGIN; CREATE TABLE first (); PREPARE TRANSACTION 'first'");
    let client = &mut cluster.connect(1);
    rows(client, "SET lock_timeout = '30s'; CREATE TABLE second ()");
    rows(client, "COMMIT PREPARED 'first'");
    assert_eq!(rows(client, "SELECT count(*) FROM first, second"), ["0"]);
}

#[test]
fn locks_outlive_a_crash_a_drain_and_a_cold_start() {
    let cluster = start_with_prepared("--nodes 2");
    cluster.kill("node0");
    assert_locks_stand(&cluster, 1);
    cluster.restart("node0");
    cluster.wait_until_ready("node0");
    succeed(&mut cluster.tidepool(&["drain", "node1"]));
    assert_locks_stand(&cluster, 0);
    cluster.kill_all();
    cluster.up();
    eventually("they are counted", || cluster.metric("tidepool_prepared_transactions") == 4.0);
    assert!(cluster.metric("tidepool_oldest_prepared_transaction_seconds") > 0.0);
    commit_all(&cluster, 1);
}

#[test]
fn a_restored_cluster_and_a_promoted_standby_have_the_locks() {
    let (first, second) = (start_with_prepared("--nodes 1"), start("--nodes 2"));
    let archive = first.scratch().join("archive");
    let mut backup = follow(&first, &archive);
    backup.output_line();
    let mut standby = Background::start(second.tidepool(&["standby", "--from"]).arg(&archive));
    standby.output_line();
    wait_for_the_archive(&archive);
    commit_all(&restore(&archive, &[]), 1);

    // If its recovery took the locks, the standby could apply nothing more.
    second.kill("node1");
    for (name, ..) in PREPARED {
        first.connect(0).batch_execute(&format!("ROLLBACK PREPARED '{name}'")).unwrap();
    }
    first.connect(0).batch_execute("UPDATE accounts SET balance = 100").unwrap();
    prepare_all(&first);
    let listing = "SELECT gid, prepared FROM pg_prepared_xacts";
    eventually_has(&mut second.connect(0), listing, &rows(&mut first.connect(0), listing));
    commit_all(&restore(&archive, &[]), 0);
    succeed(&mut second.tidepool(&["promote"]));
    commit_all(&second, 0);
}

#[test]
fn the_change_feed_has_one_when_it_commits() {
    let cluster = start("--nodes 2");
    let client = &mut cluster.connect(1);
    client.batch_execute(SCHEMA).unwrap();
    rows(client, "SELECT pg_create_logical_replication_slot('books', 'test_decoding')");
    prepare_all(&cluster);
    let changes = "SELECT split_part(data, ':', 1) || ' ' || count(*) FROM pg_logical_slot_get_changes('books', NULL, NULL)
        WHERE data LIKE 'table%' GROUP BY split_part(data, ':', 1) ORDER BY 1";
    assert_eq!(rows(client, changes), [""; 0]);
    cluster.kill("node0");
    commit_all(&cluster, 1);
    let counts = ["accounts 3", "cards 1", "lines 5000", "loaded 20000"];
    assert_eq!(rows(client, changes), counts.map(|it| format!("table public.{it}")));
}

#[test]
fn only_its_role_or_a_superuser_finishes_one_and_only_in_its_database() {
    let cluster = start("--nodes 1");
    let (admin, mut config) = (&mut cluster.connect(0), cluster.config(0));
    admin.batch_execute("CREATE ROLE teller; CREATE ROLE deputy IN ROLE teller").unwrap();
    admin.batch_execute("CREATE DATABASE branch").unwrap();
    let mut branch = config.dbname("branch").connect(NoTls).unwrap();
    let two = "SET ROLE teller; BEGIN; PREPARE TRANSACTION 'a'; BEGIN; PREPARE TRANSACTION 'b'; SET ROLE deputy";
    branch.batch_execute(two).unwrap();
    assert_eq!(sqlstate(&mut branch, "COMMIT PREPARED 'a'"), "42501");
    assert_eq!(sqlstate(admin, "COMMIT PREPARED 'a'"), "0A000");
    branch.batch_execute("SET ROLE teller").unwrap();
    branch.batch_execute("COMMIT PREPARED 'a'").unwrap();
    drop(branch);
    assert_eq!(sqlstate(admin, "DROP DATABASE branch (FORCE)"), "55006");
    config.connect(NoTls).unwrap().batch_execute("ROLLBACK PREPARED 'b'").unwrap();
    admin.batch_execute("DROP DATABASE branch (FORCE)").unwrap();
}

#[test]
fn the_manual_is_right() {
    let cluster = start("--nodes 2");
    cluster.connect(0).batch_execute(SCHEMA).unwrap();
    let manual = include_str!("../../../../../docs/two-phase-commit.md");
    for (node, block) in (0..).zip(manual.split("```").filter_map(|it| it.strip_prefix("sql\n"))) {
        let mut client = cluster.connect(node);
        block.lines().for_each(|statement| client.batch_execute(statement).unwrap());
    }
    assert_eq!(rows(&mut cluster.connect(0), "SELECT balance FROM accounts WHERE id = 1"), ["75"]);
}

#[test]
fn narayana_commits_across_two_databases_and_recovers_from_its_own_crash() {
    let cluster = start("--nodes 2");
    cluster.connect(0).batch_execute("CREATE DATABASE other").unwrap();
    let mut ledgers =
        ["tidepool", "other"].map(|name| cluster.config(1).dbname(name).connect(NoTls).unwrap());
    ledgers.iter_mut().for_each(|ledger| ledger.batch_execute(SCHEMA).unwrap());
    let transfer = |arguments: &str| {
        let mut java = client(&cluster, "java -cp");
        java.args(["target/clients/jars/xa/*", "examples/xa/Transfer.java"].map(repository));
        java.env("OTHER_DATABASE_URL", cluster.url().replace("/tidepool", "/other"));
        java.args(arguments.split(' ')).current_dir(cluster.scratch());
        java
    };
    let state = "SELECT sum(balance) || ', ' || (SELECT count(*) FROM pg_prepared_xacts
        WHERE database = current_database()) || ' prepared' FROM accounts";
    let mut states = || ledgers.each_mut().map(|ledger| rows(ledger, state).remove(0));

    succeed(&mut transfer("1 2 10"));
    assert_eq!(states(), ["490, 0 prepared", "510, 0 prepared"]);
    fail(&mut transfer("1 2 20 commit"));
    fail(&mut transfer("3 4 40 prepare"));
    assert_eq!(states(), ["470, 1 prepared", "510, 1 prepared"]);
    cluster.kill("node0");
    succeed(&mut transfer("recover"));
    assert_eq!(states(), ["470, 0 prepared", "530, 0 prepared"]);
}

#[test]
fn none_is_left_in_a_database_that_is_dropped_meanwhile() {
    let cluster = start("--nodes 2");
    let (admin, blocker) = (&mut cluster.connect(0), &mut cluster.connect(0));
    rows(admin, "CREATE DATABASE branch");
    let branch =
        || cluster.config(1).dbname("branch").connect(tidepool_testbed::postgres::NoTls).unwrap();
    let grant = "CREATE ROLE clerk; ALTER DEFAULT PRIVILEGES FOR ROLE clerk GRANT SELECT ON TABLES TO PUBLIC";
    rows(&mut branch(), grant);
    // The drop needs that role at its very end.
    rows(blocker, "BEGIN; ALTER ROLE clerk SET work_mem = '1MB'");
    std::thread::scope(|scope| {
        let dropping = scope.spawn(|| sqlstate(admin, "DROP DATABASE branch WITH (FORCE)"));
        eventually("it waits", || !rows(blocker, "TABLE tidepool_lock_waits").is_empty());
        rows(&mut branch(), "BEGIN; SELECT pg_current_xact_id(); PREPARE TRANSACTION 'late'");
        rows(blocker, "ROLLBACK");
        assert_eq!(dropping.join().unwrap(), "55006");
    });
    rows(&mut branch(), "COMMIT PREPARED 'late'");
    rows(admin, "DROP DATABASE branch WITH (FORCE)");
}

#[test]
fn forgotten_ones_do_not_take_a_node_ever_further_past_its_memory() {
    let shape = crate::words("--nodes 1 --threads 1 --cache-mib 32");
    let cluster = Cluster::start_in(&[("TIDEPOOL_MEMORY_MIB", "200")], crate::TIDEPOOL, &shape);
    let client = &mut cluster.connect(0);
    rows(client, "CREATE TABLE documents (id int PRIMARY KEY, body text)");
    let refusal = (0..12_000).step_by(50).find_map(|first| {
        // The first lingers, however fast the others come.
        std::thread::sleep(std::time::Duration::from_secs((first == 50).into()));
        let ids = format!("generate_series({first}, {first} + 49)");
        _ = client
            .batch_execute(&format!("INSERT INTO documents SELECT {ids}, repeat('x', 30000)"));
        let lock = format!("SELECT FROM documents WHERE id >= {first} FOR UPDATE");
        let outcome =
            client.batch_execute(&format!("BEGIN; {lock}; PREPARE TRANSACTION '{first}'"));
        _ = client.batch_execute("ROLLBACK");
        outcome.err()?.as_db_error().filter(|it| it.message().contains("prepared")).cloned()
    });
    assert_eq!(refusal.expect("all were taken").code().code(), "53200");
    rows(client, "ROLLBACK PREPARED '0'");
}

#[test]
fn a_large_one_is_the_blocker_of_those_who_waited_before_it_was_prepared() {
    let cluster = start("--nodes 2");
    let [mut holder, mut waiter, mut operator] = [0, 1, 1].map(|node| cluster.connect(node));
    rows(&mut holder, "CREATE TABLE accounts (id int PRIMARY KEY, balance int)");
    rows(&mut holder, "INSERT INTO accounts SELECT generate_series(1, 5000), 100");
    rows(&mut holder, "SET tidepool.transaction_memory = '64kB'");
    rows(&mut holder, "BEGIN; UPDATE accounts SET balance = balance * 2");
    let pid = rows(&mut waiter, "SELECT pg_backend_pid()").remove(0);
    let waiting =
        std::thread::spawn(move || rows(&mut waiter, "DELETE FROM accounts WHERE id = 7"));
    let mut blockers = || rows(&mut operator, &format!("SELECT pg_blocking_pids({pid})"));
    eventually("it waits", || blockers() != ["{}"]);
    rows(&mut holder, "PREPARE TRANSACTION 'interest'");
    eventually("it has a blocker", || blockers() == ["{0}"]);
    rows(&mut holder, "COMMIT PREPARED 'interest'");
    waiting.join().unwrap();
}
