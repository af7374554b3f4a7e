//! A definition that is sent to workers, or copied from a template, has also what its stored form keeps apart or lacks.

use std::io::Write;
use std::thread;

use tidepool_testbed::{PASSWORD, RawClient, eventually, rows, sqlstate};

use crate::start;

const WAITING: &str = "SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock'";

#[test]
fn workers_know_the_types_and_collations_of_a_call() {
    let cluster = start("--nodes 2 --threads 1");
    let client = &mut cluster.connect(0);
    let safe = "LANGUAGE plpgsql IMMUTABLE PARALLEL SAFE";
    rows(
        client,
        &format!(
            r#"CREATE TABLE payments AS SELECT 100 AS amount, 1 AS fee FROM generate_series(1, 10);
               CREATE TABLE refunds AS SELECT 1 AS fee, 100 AS amount FROM generate_series(1, 10);
               CREATE TABLE customers (name text COLLATE "und-x-icu");
               INSERT INTO customers VALUES ('adams'), ('Zeller');
               CREATE FUNCTION amount_of(entry anyelement) RETURNS int {safe} AS 'BEGIN RETURN entry.amount; END';
               CREATE FUNCTION is_early(name text) RETURNS bool {safe} AS $$ BEGIN RETURN name < 'n'; END $$;
               SET debug_parallel_query = on"#
        ),
    );
    assert_eq!(rows(client, "SELECT name FROM customers WHERE is_early(name)"), ["adams"]);
    let sums = "SELECT sum(amount_of(p)), sum(amount_of(r)) FROM payments p, refunds r";
    assert_eq!(rows(client, sums), ["10000|10000"]);
}

#[test]
fn workers_refuse_a_label_that_is_not_committed() {
    let cluster = start("--nodes 2 --threads 1");
    let client = &mut cluster.connect(0);
    rows(
        client,
        "CREATE TYPE state AS ENUM ('open');
         CREATE TABLE accounts AS SELECT 'frozen' AS wanted, 'open'::state",
    );
    rows(client, "SET debug_parallel_query = on; BEGIN; ALTER TYPE state ADD VALUE 'frozen'");
    assert_eq!(sqlstate(client, "UPDATE accounts SET state = wanted::state"), "55P04");
}

/// An entry that came too early would be left behind by a writer that does not know the index yet.
#[test]
fn workers_add_nothing_to_an_index_that_takes_only_deletions() {
    let cluster = start("--nodes 2 --threads 1");
    let [mut first, mut second, mut older, mut builder, mut batch] =
        [0, 1, 0, 1, 0].map(|node| cluster.connect(node));
    rows(
        &mut batch,
        "CREATE TABLE accounts (id int PRIMARY KEY, tier int);
         INSERT INTO accounts SELECT id, 1 FROM generate_series(1, 200) id; SET debug_parallel_query = on",
    );
    rows(&mut first, "BEGIN; UPDATE accounts SET tier = 0 WHERE id = 1");
    let phase = "SELECT phase FROM pg_stat_progress_create_index";
    thread::scope(|scope| {
        scope.spawn(|| rows(&mut builder, "CREATE INDEX CONCURRENTLY ON accounts (tier)"));
        eventually("the build waits", || rows(&mut batch, WAITING) == ["1"]);
        rows(&mut second, "BEGIN; UPDATE accounts SET tier = 0 WHERE id = 2");
        scope.spawn(|| rows(&mut older, "UPDATE accounts SET tier = 3 WHERE id + 0 >= 2"));
        eventually("the older statement waits", || rows(&mut batch, WAITING) == ["2"]);
        rows(&mut first, "COMMIT");
        // Nothing shows when the build has taken its next step, so this goes on for a while.
        for tier in 10..40 {
            rows(&mut batch, &format!("UPDATE accounts SET tier = {tier} WHERE id > 100"));
        }
        assert_eq!(rows(&mut batch, phase).len(), 1, "the build is still under way");
        rows(&mut second, "COMMIT");
    });
    assert_eq!(
        rows(&mut batch, "SELECT coalesce(tidepool_check_table('accounts'), 'sound')"),
        ["sound"]
    );
}

#[test]
fn a_copy_of_a_template_keeps_what_is_stored_beside_its_definitions() {
    let cluster = start("--nodes 1 --threads 1");
    let ask = |database, sql: &str| {
        let parameters = [("user", "tidepool"), ("database", database)];
        RawClient::log_in_with(cluster.port(0), PASSWORD, &parameters).unwrap().query(sql).lines()
    };
    ask("tidepool", "CREATE DATABASE original");
    let made = ask(
        "original",
        "CREATE TABLE cards (holder text, pin text); INSERT INTO cards VALUES ('me', '1'), ('other', 'secret');
         CREATE FUNCTION is_mine(text) RETURNS bool LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN RETURN $1 = 'me'; END $$;
         CREATE INDEX ON cards (is_mine(pin));
         CREATE VIEW own WITH (security_barrier) AS SELECT * FROM cards WHERE is_mine(holder);
         CREATE FUNCTION ignore() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
         CREATE TRIGGER ignore INSTEAD OF INSERT ON own FOR EACH ROW EXECUTE FUNCTION ignore()",
    );
    assert_eq!(made.last().unwrap(), "CREATE TRIGGER");
    assert_eq!(ask("tidepool", "CREATE DATABASE copy TEMPLATE original"), ["CREATE DATABASE"]);
    let uses = "SELECT holder FROM own WHERE pin::int > 0; SELECT reloptions FROM pg_class WHERE relname = 'own';
                INSERT INTO own VALUES ('me'); DELETE FROM cards; SELECT WHERE tidepool_check_table('cards') IS NULL";
    let answers = [
        "(me)",
        "SELECT 1",
        "({security_barrier=true})",
        "SELECT 1",
        "INSERT 0 0",
        "DELETE 2",
        "()",
        "SELECT 1",
    ];
    assert_eq!([ask("copy", uses), ask("original", uses)], [answers; 2]);
}

#[test]
fn what_cannot_be_sent_is_done_without_workers() {
    let cluster = start("--nodes 2 --threads 1");
    let client = &mut cluster.connect(0);
    rows(
        client,
        "SET debug_parallel_query = on; BEGIN;
         CREATE TABLE outbox (id int PRIMARY KEY, written_by xid8 DEFAULT pg_current_xact_id())",
    );
    let mut writer = client.copy_in("COPY outbox (id) FROM STDIN").unwrap();
    (0..100).for_each(|id| writeln!(writer, "{id}").unwrap());
    assert_eq!(writer.finish().unwrap(), 100);
    rows(
        client,
        "COMMIT; CREATE INDEX ON outbox (written_by); ALTER TABLE outbox ALTER id TYPE text",
    );
    let found = rows(client, "SELECT count(*), tidepool_check_table('outbox') IS NULL FROM outbox");
    assert_eq!(found, ["100|t"]);
}
