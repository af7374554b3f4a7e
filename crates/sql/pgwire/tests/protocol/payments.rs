//! The statements beside a payment that once took a round trip for each row, or failed needlessly.

use tidepool_testbed::{Postgres, RawClient, play_all};
use tidepool_txn::MemoryEngine;

use crate::server::{PASSWORD, TestServer};

fn run(client: &mut RawClient, sql: &str) -> Vec<String> {
    let lines = client.query(sql).lines();
    assert!(lines.iter().all(|line| !line.starts_with("ERROR")), "{sql}: {lines:?}");
    lines
}

/// With those that other transactions carry for it.
fn requests(server: &TestServer, client: &mut RawClient, sql: &str) -> u64 {
    let before = server.ask(MemoryEngine::requests);
    run(client, sql);
    server.ask(MemoryEngine::requests) - before
}

#[test]
fn tidepool_plays_them() {
    let server = TestServer::start();
    play_all(&["payments"], &[("user", "tidepool")], PASSWORD, |_| server.port);
}

#[test]
fn postgres_plays_them() {
    let postgres = Postgres::start();
    play_all(&["payments"], &[("user", "postgres")], "", |_| postgres.port());
}

#[test]
fn undone_checks_still_count_as_reads() {
    let server = TestServer::start();
    play_all(&["unlike/undone-checks.txt"], &[("user", "tidepool")], PASSWORD, |_| server.port);
}

#[test]
fn a_batch_of_guarded_inserts_takes_one_request() {
    let server = TestServer::start();
    let client = &mut server.connect();
    run(client, "CREATE TABLE t (id int PRIMARY KEY, key varchar(9) UNIQUE)");
    let spellings = [
        "SELECT #, '#' WHERE NOT EXISTS (SELECT 1 FROM t WHERE key = '#')",
        "SELECT #, '#' WHERE (SELECT count(*) FROM t WHERE id = #) = 0 RETURNING id",
        "SELECT * FROM (VALUES (#, '#')) v (a, b) WHERE NOT EXISTS (SELECT FROM t WHERE key = b)",
        "SELECT v.* FROM (SELECT # AS a, '#') v LEFT JOIN t ON id = a WHERE id IS NULL",
        "SELECT #, '#' WHERE NOT EXISTS (SELECT FROM t WHERE key = '#' OR id = #)",
        "SELECT #, '#' WHERE # NOT IN (SELECT id FROM t WHERE id = #)",
    ];
    for (first, spelling) in (100..).step_by(100).zip(spellings) {
        let insert = |n: i32| format!("INSERT INTO t {};", spelling.replace('#', &n.to_string()));
        run(client, &insert(first));
        let batch = String::from_iter((first + 1..first + 30).map(insert));
        assert_eq!(requests(&server, client, &batch), 1, "{spelling}");
    }
    assert_eq!(run(client, "SELECT count(*) FROM t")[0], "(180)");
}

#[test]
fn the_checks_of_a_batch_read_together() {
    for (timing, check) in [
        ("INITIALLY DEFERRED", "(SELECT sum(amount) FROM lines WHERE entry = NEW.entry) <> 0"),
        ("", "(SELECT count(*) FROM lines WHERE entry = NEW.entry AND id > 0) > 3"),
        (
            "INITIALLY DEFERRED",
            "EXISTS (SELECT FROM closed WHERE book = 'main' AND entry = NEW.entry)",
        ),
    ] {
        let server = TestServer::start();
        let client = &mut server.connect();
        run(
            client,
            &format!(
                "CREATE TABLE lines (id int PRIMARY KEY, entry uuid, amount int); CREATE INDEX ON lines (entry);
                 CREATE TABLE closed (book text, entry uuid, PRIMARY KEY (book, entry));
                 CREATE FUNCTION checked() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN IF {check} THEN RAISE 'no'; END IF; RETURN NULL; END $$;
                 CREATE CONSTRAINT TRIGGER checked AFTER INSERT ON lines {timing} FOR EACH ROW EXECUTE FUNCTION checked()"
            ),
        );
        let transaction = "BEGIN; INSERT INTO lines SELECT n, md5((n % 100)::text)::uuid, 0 FROM generate_series(1, 300) n";
        let count = requests(&server, client, &format!("{transaction}; COMMIT"));
        // A range is still a request of its own, though many go at once.
        let most = if check.contains("closed") { 60 } else { 200 };
        assert!(count <= most, "{count} requests for {check}");
    }
}

#[test]
fn a_taker_with_conditions_asks_for_no_row_that_others_hold() {
    let server = TestServer::start();
    let [holder, taker] = &mut [(); 2].map(|()| server.connect());
    run(
        holder,
        "CREATE TABLE jobs (id int PRIMARY KEY, rank int, due timestamptz, tries int); CREATE INDEX ON jobs (rank, due);
         INSERT INTO jobs SELECT n, n, now(), 0 FROM generate_series(1, 3000) n",
    );
    for (condition, order) in [
        ("due <= now()", "rank, due"),
        ("tries < 5 AND due <= clock_timestamp()", "rank, due"),
        ("coalesce(tries, 0) IN (0, 1)", "id"),
    ] {
        let take = |count| {
            format!(
                "SELECT id FROM jobs WHERE {condition} ORDER BY {order} LIMIT {count} FOR UPDATE SKIP LOCKED"
            )
        };
        run(taker, &take(1));
        let alone = requests(&server, taker, &take(1));
        run(holder, &format!("BEGIN; {}", take(600)));
        assert_eq!(run(taker, &take(1))[0], "(601)");
        assert_eq!(requests(&server, taker, &take(1)), alone, "{condition}");
        run(holder, "COMMIT");
    }
}
