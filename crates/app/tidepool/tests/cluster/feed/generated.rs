//! Generated transactions on PostgreSQL and on tidepool, whose slots must have the same events in the same order.
//!
//! Only a statement's own rows may come in any order, so one that has many is put between two messages.
//! `TIDEPOOL_FEED_SEED` chooses other transactions.

use std::io::Write;

use rand::prelude::*;
use tidepool_testbed::postgres::{Client, Error};
use tidepool_testbed::{Postgres, rows};

use super::messages::{assert_same, pgoutput};
use crate::start;

const TRANSACTIONS: usize = 250;
const SCHEMA: &str = "
    CREATE TABLE accounts (id int PRIMARY KEY, code int NOT NULL UNIQUE, balance bigint NOT NULL DEFAULT 0, note text);
    CREATE TABLE ledger (id int, month int, amount int, PRIMARY KEY (id, month)) PARTITION BY LIST (month);
    CREATE TABLE ledger_0 PARTITION OF ledger FOR VALUES IN (0); CREATE TABLE ledger_1 PARTITION OF ledger FOR VALUES IN (1);
    CREATE TABLE cards (id int PRIMARY KEY, holder int); CREATE TABLE tallies (n int, note text);
    ALTER TABLE tallies REPLICA IDENTITY FULL;
    CREATE TABLE outbox (id int PRIMARY KEY, reference int UNIQUE, during int4range, EXCLUDE USING gist (during WITH &&));
    INSERT INTO accounts SELECT n, n FROM generate_series(0, 99) n;
    CREATE PUBLICATION whole FOR ALL TABLES;
    CREATE PUBLICATION archive FOR TABLE accounts, outbox, tallies WITH (publish = 'insert, update');
    CREATE PUBLICATION chosen FOR TABLE ledger (id, month) WHERE (id % 3 > 0), cards WHERE (id < 50) WITH (publish_via_partition_root)";

fn unordered(statement: &str) -> String {
    let mark = |word| format!("SELECT pg_logical_emit_message(true, 'unordered', '{word}')");
    format!("{}; {statement}; {}", mark("opening"), mark("closing"))
}

fn definition(random: &mut StdRng) -> &'static str {
    let all = [
        "ALTER TABLE accounts REPLICA IDENTITY FULL",
        "ALTER TABLE accounts REPLICA IDENTITY DEFAULT",
        "ALTER TABLE accounts REPLICA IDENTITY USING INDEX accounts_code_key",
        "ALTER TABLE accounts ADD IF NOT EXISTS branch int DEFAULT 7",
        "ALTER TABLE accounts DROP IF EXISTS branch",
        "ALTER TABLE accounts ALTER balance TYPE bigint USING balance + 1",
        "ALTER TABLE ledger ALTER amount TYPE bigint USING amount + 1",
        "ALTER TABLE cards RENAME TO old_cards; DELETE FROM old_cards WHERE id = 1; INSERT INTO old_cards VALUES (1);
         ALTER TABLE old_cards RENAME TO cards",
        "ALTER PUBLICATION archive SET TABLE accounts, outbox, tallies",
        "ALTER PUBLICATION archive SET TABLE outbox, cards",
        "ALTER PUBLICATION archive SET (publish = 'insert, truncate')",
        "ALTER PUBLICATION archive SET (publish = 'update, delete')",
        "CREATE TABLE draft AS SELECT 1 AS n; INSERT INTO draft VALUES (2); DROP TABLE draft",
        "CREATE UNLOGGED TABLE draft AS SELECT 1 AS n; ALTER TABLE draft ADD PRIMARY KEY (n), SET LOGGED;
         UPDATE draft SET n = 2; DROP TABLE draft",
        "TRUNCATE tallies, cards",
        "TRUNCATE ledger",
        "REINDEX TABLE accounts",
    ];
    all.choose(random).unwrap()
}

fn statement(random: &mut StdRng) -> String {
    let [a, b] = [100, 100].map(|limit| random.random_range(0..limit));
    let add = |id| format!("UPDATE accounts SET balance = balance + 5 WHERE id = {id}");
    match random.random_range(0..24) {
        0..3 => add(a % 10),
        3 => [add(a % 3), add(b % 3), add(a % 3)].join("; "),
        4 => format!("{}; SELECT balance FROM accounts WHERE id = {}", add(a), b % 10),
        5 => format!("UPDATE ledger SET amount = amount + 1 WHERE id = {a} AND month = {a} % 2"),
        6 => format!("DELETE FROM accounts WHERE id = {b}; UPDATE accounts SET id = {b} WHERE id = {a}"),
        7 => format!("INSERT INTO accounts VALUES ({a} % 10, {a} * 100 + {b}) ON CONFLICT (id) DO UPDATE SET note = 'again'"),
        8 => format!(
            "SELECT FROM accounts WHERE code = {b} FOR UPDATE; UPDATE accounts SET code = -1 WHERE code = {a};
             UPDATE accounts SET code = {a} WHERE code = {b}; UPDATE accounts SET code = {b} WHERE code = -1"
        ),
        9 => unordered(&format!("UPDATE accounts SET note = 'paid {b}' WHERE id > {a}")),
        10 => unordered(&format!(
            "INSERT INTO ledger SELECT n, n % 2, n FROM generate_series({a}, {a} + {b}) n ON CONFLICT DO NOTHING"
        )),
        11 => unordered(&format!("UPDATE ledger SET month = 1 - month, id = id + 1000 WHERE id BETWEEN {a} AND {a} + 9")),
        12 => unordered(&format!("DELETE FROM ledger WHERE id % 10 = {a} % 10 OR id >= 1000")),
        13 => unordered(&format!(
            "MERGE INTO cards USING generate_series({a}, {a} + 30) n ON id = n WHEN MATCHED AND holder > 50 THEN DELETE
             WHEN MATCHED THEN UPDATE SET holder = {b} WHEN NOT MATCHED THEN INSERT VALUES (n, {b})"
        )),
        14 => format!("DELETE FROM cards WHERE id = {b}; UPDATE cards SET id = {b} WHERE id = {a}"),
        15 => format!("INSERT INTO tallies SELECT n % 9 FROM generate_series(1, {a}) n"),
        16 => unordered(&format!("UPDATE tallies SET n = n + 1 WHERE n = {a} % 9")),
        17 => format!(
            "INSERT INTO outbox SELECT n * 37 % 101, n, int4range(n, n + 1) FROM generate_series(1, {a} % 20) n; {}",
            unordered("DELETE FROM outbox WHERE id > 0")
        ),
        18 => format!("DELETE FROM outbox WHERE id = 0; INSERT INTO outbox VALUES (0, -{a})"),
        19 | 20 => definition(random).to_owned(),
        21 => format!(
            "DO $$ BEGIN FOR n IN {a}..{a} + 20 LOOP BEGIN
             UPDATE accounts SET balance = balance + 1 WHERE id = n; INSERT INTO tallies VALUES (6 / (n % 4));
             EXCEPTION WHEN division_by_zero THEN END; END LOOP; END $$"
        ),
        _ => format!("SAVEPOINT s; {}; {}; ROLLBACK TO s; RELEASE s", statement(random), statement(random)),
    }
}

struct Transaction {
    /// For tidepool alone.
    settings: String,
    requests: Vec<String>,
}

fn transaction(random: &mut StdRng) -> Transaction {
    let mut choose = |all: &[&'static str]| *all.choose(random).unwrap();
    let settings = format!(
        "SET tidepool.transaction_memory = '{}'; SET debug_parallel_query = {}; SET tidepool.increments = {}",
        choose(&["1kB", "8kB", "16MB"]),
        choose(&["on", "off"]),
        choose(&["committing", "deferred"])
    );
    let isolation = choose(&["READ COMMITTED", "READ COMMITTED", "READ COMMITTED", "SERIALIZABLE"]);
    let mut requests = vec![format!("BEGIN ISOLATION LEVEL {isolation}")];
    requests.extend((0..random.random_range(1..8)).map(|_| statement(random)));
    // Above READ COMMITTED, tidepool refuses to use a table that the transaction has rebuilt.
    requests.retain(|it| {
        isolation != "SERIALIZABLE" || !it.contains("ALTER T") && !it.contains("REINDEX")
    });
    let is_prepared = isolation != "SERIALIZABLE" && random.random_ratio(1, 5);
    requests.push(if is_prepared { "PREPARE TRANSACTION 'p'" } else { "COMMIT" }.to_owned());
    match random.random_range(0..5) {
        0 => requests
            .insert(random.random_range(1..requests.len()), "COPY tallies FROM STDIN".to_owned()),
        1 => {}
        _ => requests = vec![requests.join("; ")],
    }
    requests.extend(is_prepared.then(|| "COMMIT PREPARED 'p'".to_owned()));
    Transaction { settings, requests }
}

fn send(client: &mut Client, request: &str) -> Result<(), Error> {
    if !request.starts_with("COPY") {
        return client.batch_execute(request);
    }
    let mut load = client.copy_in(request)?;
    (0..40).for_each(|n| writeln!(load, "{}\tloaded", n * 7 % 40).unwrap());
    load.finish().map(drop)
}

/// Returns its SQLSTATE if it fails.
fn run(client: &mut Client, requests: &[String]) -> Option<String> {
    let error = requests.iter().try_for_each(|request| send(client, request)).err()?;
    rows(client, "ROLLBACK");
    Some(error.code().expect("the server has answered").code().to_owned())
}

fn sort_within_statements(events: &mut [String]) {
    let mut first = 0;
    for at in 0..events.len() {
        if events[at].ends_with("opening") {
            first = at + 1;
        } else if events[at].ends_with("closing") {
            events[first..at].sort();
        }
    }
}

#[test]
fn generated_transactions_have_the_events_that_they_have_on_postgresql() {
    let (postgres, cluster) = (Postgres::start(), start("--nodes 2"));
    for setting in ["wal_level = logical", "max_prepared_transactions = 1"] {
        rows(&mut postgres.connect("postgres"), &format!("ALTER SYSTEM SET {setting}"));
    }
    postgres.restart();
    let mut clients = [postgres.connect("postgres"), cluster.connect(1)];
    for client in &mut clients {
        rows(client, SCHEMA);
        rows(client, "SELECT pg_create_logical_replication_slot('bytes', 'pgoutput')");
        rows(client, "SELECT pg_create_logical_replication_slot('text', 'test_decoding')");
    }
    let seed = std::env::var("TIDEPOOL_FEED_SEED").map_or(0, |it| it.parse().unwrap());
    let (mut random, [theirs, ours]) = (StdRng::seed_from_u64(seed), &mut clients);
    let mut commits = 0;
    for _ in 0..TRANSACTIONS {
        let Transaction { settings, requests } = transaction(&mut random);
        rows(ours, &settings);
        let failure = run(theirs, &requests);
        assert_eq!(run(ours, &requests), failure, "{settings}; {requests:?}");
        commits += usize::from(failure.is_none());
    }
    assert!(commits > TRANSACTIONS * 3 / 4, "only {commits} have committed");

    let [expected, found] = clients.map(|mut client| {
        let text = "SELECT data FROM pg_logical_slot_peek_changes('text', NULL, NULL, 'include-xids', '0', 'skip-empty-xacts', '0')";
        let mut all = vec![rows(&mut client, text)];
        // PostgreSQL has a transaction for each change of its catalog too.
        all[0].retain(|line| line != "BEGIN");
        all[0].insert(0, "COMMIT".to_owned());
        all[0].dedup_by(|line, last| line == "COMMIT" && last == "COMMIT");
        for names in ["whole", "archive", "chosen"] {
            all.push(pgoutput(&mut client, &format!("'messages', 'on', 'publication_names', '{names}'")));
        }
        all.iter_mut().for_each(|events| sort_within_statements(events));
        all
    });
    assert!(expected.iter().all(|events| events.len() > 1000));
    assert_same(&expected, &found);
}
