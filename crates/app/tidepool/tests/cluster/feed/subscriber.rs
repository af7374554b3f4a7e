//! A real PostgreSQL subscribes, while clients do all that makes a transaction's changes hard to put in order.

use std::io::Write;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};

use rand::prelude::*;
use tidepool_testbed::postgres::Client;
use tidepool_testbed::{Cluster, PASSWORD, Postgres, eventually, rows};

use crate::start;

const SCHEMA: &str = "
    CREATE TABLE seats (id int PRIMARY KEY, place int UNIQUE, name text, is_captain bool NOT NULL DEFAULT false, turns int DEFAULT 0);
    CREATE UNIQUE INDEX ON seats (lower(name));
    CREATE UNIQUE INDEX ON seats ((id % 3)) WHERE is_captain;
    CREATE TABLE ledger (id int, month int, amount numeric, PRIMARY KEY (id, month)) PARTITION BY HASH (month);
    CREATE TABLE ledger_0 PARTITION OF ledger FOR VALUES WITH (MODULUS 2, REMAINDER 0);
    CREATE TABLE ledger_1 PARTITION OF ledger FOR VALUES WITH (MODULUS 2, REMAINDER 1);
    CREATE TABLE tallies (n int, filler text); ALTER TABLE tallies REPLICA IDENTITY FULL;
    CREATE TABLE staff (id int PRIMARY KEY, boss int REFERENCES staff, badge int UNIQUE, filler text);";
const TABLES: [&str; 4] = ["seats", "ledger", "tallies", "staff"];

fn subscribe(cluster: &Cluster, postgres: &Postgres) -> Client {
    let mut subscriber = postgres.connect("postgres");
    rows(&mut subscriber, "ALTER SYSTEM SET wal_retrieve_retry_interval = '100ms'");
    rows(&mut subscriber, &format!("SELECT pg_reload_conf(); {SCHEMA}"));
    let url = format!("{}?user=tidepool&password={}", cluster.url(), PASSWORD.replace(' ', "%20"));
    rows(
        &mut subscriber,
        &format!("CREATE SUBSCRIPTION warehouse CONNECTION '{url}' PUBLICATION everything"),
    );
    subscriber
}

fn await_equality(cluster: &Cluster, subscriber: &mut Client) {
    for table in TABLES {
        let sql = format!(
            "SELECT count(*), md5(string_agg(it::text, '' ORDER BY it::text COLLATE \"C\")) FROM {table} it"
        );
        let expected = rows(&mut cluster.connect(0), &sql);
        eventually(&format!("the subscriber has {table}"), || rows(subscriber, &sql) == expected);
    }
}

fn statement(random: &mut StdRng) -> String {
    let [a, b, big] = [200, 200, 1_000_000].map(|limit| random.random_range(0..limit));
    match random.random_range(0..13) {
        0 => format!(
            "DO $$ DECLARE x int := (SELECT place FROM seats WHERE id = {a} FOR UPDATE); y int := (SELECT place FROM seats WHERE id = {b} FOR UPDATE);
             BEGIN UPDATE seats SET place = NULL WHERE id = {a}; UPDATE seats SET place = x WHERE id = {b}; UPDATE seats SET place = y WHERE id = {a}; END $$"
        ),
        1 => format!("UPDATE seats SET place = -place - 1 WHERE place >= {a}; UPDATE seats SET place = -place WHERE place < 0"),
        2 => format!(
            "SELECT FROM seats WHERE id = {a} FOR UPDATE; UPDATE seats SET is_captain = false WHERE is_captain AND id % 3 = {a} % 3;
             UPDATE seats SET is_captain = true WHERE id = {a}"
        ),
        3 => format!(
            "UPDATE seats SET turns = 0 WHERE id = {b}; DELETE FROM seats WHERE lower(name) = 'n{a}'; UPDATE seats SET name = 'N{a}' WHERE id = {b}"
        ),
        4 => format!("INSERT INTO seats SELECT n, NULL, 'n' || n FROM generate_series({a}, {a} + 9) n ON CONFLICT DO NOTHING"),
        5 => format!("DELETE FROM seats WHERE id = {b}; UPDATE seats SET id = {b}, is_captain = false WHERE id = {a}"),
        6 => format!("UPDATE seats SET turns = turns + 1 WHERE id = {}", a % 4),
        7 => format!("INSERT INTO ledger SELECT {big} + n, n % 5, n / 4.0 FROM generate_series(0, {a}) n ON CONFLICT DO NOTHING"),
        8 => format!("UPDATE ledger SET month = month + 5, amount = amount + 1 WHERE id % 200 = {a}"),
        9 => format!("DELETE FROM ledger WHERE id % 10 = {a} % 10"),
        10 => format!("INSERT INTO tallies VALUES ({a} % 9), ({a} % 9); UPDATE tallies SET n = n + 1 WHERE n = {b} % 9; DELETE FROM tallies WHERE n > 8"),
        11 if a < 20 => "TRUNCATE tallies".to_owned(),
        _ => format!("SAVEPOINT s; {}; ROLLBACK TO s", statement(random)),
    }
}

/// Every third transaction spills at once. Those that collide are simply lost.
fn keep_writing(cluster: &Cluster, node: u16, commits: &AtomicU32, stop: &AtomicBool) {
    let (mut client, mut random) = (cluster.connect(node), StdRng::seed_from_u64(node.into()));
    while !stop.load(Relaxed) {
        let memory = if random.random_ratio(1, 3) { "1kB" } else { "16MB" };
        let body = Vec::from_iter((0..random.random_range(1..5)).map(|_| statement(&mut random)))
            .join(";");
        match client.batch_execute(&format!(
            "SET tidepool.transaction_memory = '{memory}'; BEGIN; {body}; COMMIT"
        )) {
            Ok(()) => _ = commits.fetch_add(1, Relaxed),
            Err(_) if client.batch_execute("ROLLBACK").is_ok() => {}
            Err(_) => return,
        }
    }
}

#[test]
fn a_subscriber_copies_and_then_follows_through_the_deaths_of_nodes() {
    let (cluster, postgres) =
        (start("--nodes 3"), Postgres::start_18().unwrap_or_else(Postgres::start));
    let seats = "INSERT INTO seats SELECT n, n, 'n' || n FROM generate_series(0, 199) n";
    rows(
        &mut cluster.connect(0),
        &format!("{SCHEMA} {seats}; CREATE PUBLICATION everything FOR ALL TABLES"),
    );
    let (commits, stop) = (AtomicU32::new(0), AtomicBool::new(false));
    let await_commits = || {
        let goal = commits.load(Relaxed) + 60;
        eventually("transactions commit", || commits.load(Relaxed) > goal);
    };
    let mut subscriber = std::thread::scope(|scope| {
        let (cluster, commits, stop) = (&cluster, &commits, &stop);
        (0..3)
            .for_each(|node| drop(scope.spawn(move || keep_writing(cluster, node, commits, stop))));
        let steps = scope.spawn(|| {
            await_commits();
            let mut subscriber = subscribe(cluster, &postgres);
            eventually("the tables are copied", || {
                rows(
                    &mut subscriber,
                    "SELECT count(*) FROM pg_subscription_rel WHERE srsubstate = 'r'",
                ) == ["5"]
            });
            for name in ["node0", "node1"] {
                await_commits();
                cluster.kill(name);
                cluster.up();
            }
            await_commits();
            subscriber
        });
        let outcome = steps.join();
        stop.store(true, Relaxed);
        outcome.unwrap()
    });
    await_equality(&cluster, &mut subscriber);

    let mut client = cluster.connect(0);
    let caught_up = "SELECT application_name, state, flush_lsn = pg_current_wal_lsn(), s.active, s.confirmed_flush_lsn = flush_lsn
                     FROM pg_stat_replication JOIN pg_replication_slots s ON active_pid = pid";
    eventually("the views show it", || {
        rows(&mut client, caught_up) == ["warehouse|streaming|t|t|t"]
    });
    rows(&mut subscriber, "DROP SUBSCRIPTION warehouse");
    assert_eq!(rows(&mut client, "SELECT count(*) FROM pg_replication_slots"), ["0"]);
}

#[test]
fn loads_and_rewrites_reach_a_subscriber() {
    let (cluster, postgres) = (start("--nodes 2"), Postgres::start());
    let mut client = cluster.connect(1);
    rows(
        &mut client,
        &format!(
            "{SCHEMA} CREATE PUBLICATION everything FOR ALL TABLES WITH (publish_via_partition_root)"
        ),
    );
    let mut subscriber = subscribe(&cluster, &postgres);
    eventually("the tables are copied", || {
        rows(&mut subscriber, "SELECT count(*) FROM pg_subscription_rel WHERE srsubstate = 'r'")
            == ["4"]
    });
    // Without a slot, a load of this size into an emptied table would fill private trees.
    rows(&mut client, "INSERT INTO staff VALUES (0); BEGIN; TRUNCATE staff");
    let mut load = client.copy_in("COPY staff FROM STDIN").unwrap();
    (1..=30_000).for_each(|id| writeln!(load, "{id}\t30000\t{id}\t{id:0200}").unwrap());
    load.finish().unwrap();
    rows(
        &mut client,
        "COMMIT; INSERT INTO ledger SELECT n, n % 7, n FROM generate_series(1, 30000) n",
    );
    await_equality(&cluster, &mut subscriber);

    rows(
        &mut client,
        "SET tidepool.transaction_memory = '64kB'; BEGIN;
         UPDATE staff SET filler = 'short' WHERE id < 3000;
         ALTER TABLE staff ALTER badge TYPE bigint;
         UPDATE staff SET badge = -badge WHERE id BETWEEN 2000 AND 4000; UPDATE staff SET badge = 6000 + badge WHERE badge < 0;
         DELETE FROM staff WHERE id < 100; COMMIT;
         UPDATE ledger SET amount = amount * 1.01",
    );
    await_equality(&cluster, &mut subscriber);

    // The entries that would show who took whose value go with the index.
    rows(&mut client, "INSERT INTO seats SELECT n, n FROM generate_series(1, 300) n");
    for memory in ["16MB", "1kB"] {
        let shift = "UPDATE seats SET place = -place - 1; UPDATE seats SET place = -place";
        rows(
            &mut client,
            &format!("SET tidepool.transaction_memory = '{memory}'; {shift}; REINDEX TABLE seats"),
        );
        rows(&mut client, &format!("REINDEX TABLE seats; {shift}"));
    }
    await_equality(&cluster, &mut subscriber);
}

#[test]
fn prepared_transactions_and_parallel_statements_reach_a_subscriber() {
    let (cluster, postgres) = (start("--nodes 2"), Postgres::start());
    let fill = "INSERT INTO staff SELECT n, NULL, n FROM generate_series(1, 9000) n; INSERT INTO seats VALUES (1), (2); INSERT INTO tallies VALUES (1)";
    rows(
        &mut cluster.connect(0),
        &format!("{SCHEMA} {fill}; CREATE PUBLICATION everything FOR ALL TABLES"),
    );
    let mut subscriber = subscribe(&cluster, &postgres);
    await_equality(&cluster, &mut subscriber);

    let large = "SET debug_parallel_query = on; SET tidepool.transaction_memory = '64kB';
         UPDATE staff SET filler = 'first' WHERE id = 7; UPDATE staff SET filler = concat(filler, id);
         SAVEPOINT s; UPDATE staff SET filler = 'undone'; ROLLBACK TO s;
         UPDATE staff SET badge = -badge; UPDATE staff SET badge = 9001 + badge;
         DELETE FROM ledger; INSERT INTO ledger SELECT id, id % 5, badge FROM staff; DELETE FROM ledger WHERE id % 3 = 0";
    for (name, work) in [
        ("large", large),
        (
            "small",
            "UPDATE seats SET turns = turns + 1 WHERE id = 1; UPDATE seats SET id = 3 WHERE id = 2",
        ),
        (
            "emptying",
            "INSERT INTO tallies VALUES (2); TRUNCATE tallies; INSERT INTO tallies VALUES (3)",
        ),
        (
            "undone",
            "SET tidepool.transaction_memory = '1kB'; INSERT INTO seats SELECT generate_series(10, 999)",
        ),
    ] {
        rows(&mut cluster.connect(0), &format!("BEGIN; {work}; PREPARE TRANSACTION '{name}'"));
    }
    cluster.kill("node0");
    cluster.up();
    let mut client = cluster.connect(1);
    rows(&mut client, "ROLLBACK PREPARED 'undone'");
    for name in ["small", "emptying", "large"] {
        rows(&mut client, &format!("COMMIT PREPARED '{name}'"));
    }
    await_equality(&cluster, &mut subscriber);
    rows(&mut client, &format!("BEGIN; {large}; COMMIT"));
    await_equality(&cluster, &mut subscriber);
}
