//! Transfers that differ a little from the tuned one still share their hot row, and no client can tell that from a lock.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;

use tidepool_testbed::{Cluster, eventually, rows};

use crate::{TIDEPOOL, words};

const RANKED: &str = "tidepool_ranked_draws_total";
const BANK: &str = "
    CREATE TABLE fees (id int PRIMARY KEY, total int NOT NULL);
    CREATE TABLE accounts (id int PRIMARY KEY, number int UNIQUE, n int NOT NULL CHECK (n >= 0));
    CREATE TABLE tariffs (id int PRIMARY KEY, revision int NOT NULL);
    CREATE TABLE requests (key int PRIMARY KEY);
    CREATE TABLE entries (id bigserial PRIMARY KEY, is_revision bool DEFAULT false);
    CREATE TABLE sightings (entry bigint PRIMARY KEY, revision int NOT NULL);
    INSERT INTO fees VALUES (1, 0);
    INSERT INTO accounts VALUES (1, 1, 100), (2, 2, 100);
    INSERT INTO tariffs VALUES (1, 0);
    INSERT INTO requests VALUES (0);
    INSERT INTO entries DEFAULT VALUES;
    CREATE FUNCTION remember(key int) RETURNS bool LANGUAGE plpgsql AS $$ BEGIN
        INSERT INTO requests VALUES (key);
        RETURN true;
    EXCEPTION WHEN unique_violation THEN RETURN false;
    END $$";
const FEE: &str = "UPDATE fees SET total = total + 1 WHERE id = 1";
const ENTRY: &str = "INSERT INTO entries DEFAULT VALUES";

fn bank() -> Cluster {
    let cluster = Cluster::start(TIDEPOOL, &words("--nodes 3 --threads 1"));
    cluster.connect(0).batch_execute(BANK).unwrap();
    cluster
}

/// Ends the clients even if the test fails.
struct Stop<'a>(&'a AtomicBool);

impl Drop for Stop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

#[test]
fn a_read_after_the_fee_shares_its_row_and_sees_all_its_earlier_holders() {
    let cluster = bank();
    let look = |by: &str| {
        format!(
            "{FEE}; {ENTRY}; INSERT INTO sightings SELECT currval('entries_id_seq'), revision FROM tariffs WHERE {by}"
        )
    };
    let is_over = &AtomicBool::new(false);
    thread::scope(|threads| {
        let _stop = Stop(is_over);
        for number in 0..12_u16 {
            let (mut client, sql) = (
                cluster.connect(number % 3),
                look(["id = 1", "revision >= 0"][usize::from(number % 2)]),
            );
            threads.spawn(move || {
                while !is_over.load(Relaxed) {
                    client.batch_execute(&sql).unwrap()
                }
            });
        }
        let mut reviser = cluster.connect(1);
        for _ in 0..10 {
            let before = cluster.metric(RANKED);
            eventually("they share the row", || cluster.metric(RANKED) > before + 30.0);
            for sql in [
                "BEGIN; SELECT FROM fees WHERE id = 1 FOR UPDATE",
                "UPDATE tariffs SET revision = revision + 1; INSERT INTO entries (is_revision) VALUES (true); COMMIT",
            ] {
                reviser.batch_execute(sql).unwrap();
            }
        }
    });
    let wrong = "SELECT count(*) FILTER (WHERE revision <> revisions), count(*) - (SELECT total FROM fees)
        FROM (SELECT id, count(*) FILTER (WHERE is_revision) OVER (ORDER BY id) AS revisions FROM entries) e
        JOIN sightings ON entry = id";
    assert_eq!(rows(&mut cluster.connect(0), wrong), ["0|0"]);
}

#[test]
fn a_repeated_key_a_missing_number_or_a_caught_error_costs_no_one_a_rank() {
    let cluster = bank();
    let client = &mut cluster.connect(0);
    let mut key = 0;
    for statement in [
        "INSERT INTO requests VALUES (#) ON CONFLICT DO NOTHING",
        "SELECT remember(#)",
        "UPDATE accounts SET n = n + 1 WHERE number = least(#, 1)",
    ] {
        for is_odd in [false, true, false, false, false, false, true, false] {
            key += 1;
            let statement =
                statement.replace('#', if is_odd { "0".into() } else { key.to_string() }.as_str());
            let before = cluster.metric(RANKED);
            client.batch_execute(&format!("{FEE}; {statement}; {ENTRY}")).unwrap();
            assert!(cluster.metric(RANKED) > before, "{statement}");
        }
    }
    let books =
        "SELECT total, (SELECT count(*) FROM requests), (SELECT sum(n) FROM accounts) FROM fees";
    assert_eq!(rows(client, books), ["24|13|206"]);
}

#[test]
fn the_updates_of_a_with_share_their_rows() {
    let cluster = bank();
    let client = &mut cluster.connect(0);
    let transfer = "WITH debit AS (UPDATE accounts SET n = n - $1 WHERE id = 1 AND n >= $1 RETURNING id),
        credit AS (UPDATE accounts SET n = n + $1 WHERE id = 2 AND EXISTS (SELECT FROM debit)),
        fee AS (UPDATE fees SET total = total + 1 WHERE id = 1 AND EXISTS (SELECT FROM debit) RETURNING id)
        INSERT INTO entries (is_revision) SELECT false FROM fee";
    let transfer = client.prepare(transfer).unwrap();
    for amount in [10, 10, 500, 10, 10] {
        let (before, is_funded) = (cluster.metric(RANKED), amount == 10);
        assert_eq!(client.execute(&transfer, &[&amount]).unwrap(), u64::from(is_funded));
        assert_eq!(cluster.metric(RANKED) > before, is_funded);
    }
    let books =
        "SELECT total, (SELECT string_agg(n::text, ' ' ORDER BY id) FROM accounts) FROM fees";
    assert_eq!(rows(client, books), ["4|60 140"]);
}

#[test]
fn a_list_of_keys_and_an_amount_from_another_row_share_a_crowded_row() {
    for sql in [
        "UPDATE accounts SET n = n + CASE WHEN id = 1 THEN 1 ELSE 3 END WHERE id IN (2, 1, 2)",
        "UPDATE accounts SET n = n + 1 WHERE id = 1; UPDATE accounts SET n = n + (SELECT revision + 3 FROM tariffs WHERE id = 1) WHERE id = 2",
    ] {
        let (cluster, is_over) = (bank(), &AtomicBool::new(false));
        thread::scope(|threads| {
            let _stop = Stop(is_over);
            for number in 0..12_u16 {
                let (mut client, sql) = (cluster.connect(number % 3), format!("{sql}; {ENTRY}"));
                threads.spawn(move || {
                    while !is_over.load(Relaxed) {
                        client.batch_execute(&sql).unwrap()
                    }
                });
            }
            eventually("they share the row", || cluster.metric(RANKED) > 300.0);
        });
        let books =
            "SELECT n - 100 - (2 * id - 1) * (SELECT count(*) - 1 FROM entries) FROM accounts";
        assert_eq!(rows(&mut cluster.connect(0), books), ["0", "0"], "{sql}");
    }
}
