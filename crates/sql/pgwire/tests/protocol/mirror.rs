//! Sends the same random batches of messages to tidepool and to PostgreSQL, and compares every
//! message that comes back. Most batches speculate, and many guess wrong.
//!
//! `TIDEPOOL_FUZZ_SEEDS=1000..100000` runs other seeds.

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tidepool_testbed::{Postgres, RawClient, describe};

use crate::fuzz::seeds;
use crate::server::TestServer;

const SETUP: &str = "
    CREATE TABLE t (id int PRIMARY KEY, n int NOT NULL CHECK (n >= 0));
    CREATE TABLE child (id int PRIMARY KEY, parent int REFERENCES t, code int UNIQUE);
    CREATE FUNCTION add(k int, amount int) RETURNS text LANGUAGE plpgsql AS $$ BEGIN
        UPDATE t SET n = n + amount WHERE id = k;
        IF FOUND THEN RETURN 'updated'; END IF;
        RAISE NOTICE 'no row %', k;
        INSERT INTO t VALUES (k, amount);
        RETURN 'inserted';
    END $$;
    CREATE FUNCTION adopt(k int, p int) RETURNS text LANGUAGE plpgsql AS $$ BEGIN
        INSERT INTO child VALUES (k, p, p);
        UPDATE t SET n = n - 5 WHERE id = p;
        RETURN 'adopted';
    EXCEPTION WHEN unique_violation OR check_violation THEN RETURN SQLSTATE;
    END $$";

/// Each `?` becomes a key, and each `#` an amount.
const WRITES: &[&str] = &[
    "UPDATE t SET n = n + # WHERE id = ?",
    "UPDATE t SET n = n - # WHERE id = ?",
    "UPDATE t SET n = n - 4 WHERE id = ? AND n >= #",
    "UPDATE t SET n = # WHERE id = ? RETURNING n",
    "INSERT INTO t VALUES (?, #)",
    "INSERT INTO t VALUES (?, #), (?, #) ON CONFLICT DO NOTHING",
    "INSERT INTO child VALUES (?, ?, ?)",
    "DELETE FROM t WHERE id = ?",
    "DELETE FROM child WHERE code = ?",
    "SELECT add(?, # - 3)",
    "SELECT adopt(?, ?)",
];
const OTHERS: &[&str] = &[
    "BEGIN",
    "BEGIN",
    "BEGIN ISOLATION LEVEL REPEATABLE READ",
    "COMMIT",
    "COMMIT",
    "COMMIT",
    "ROLLBACK",
    "SAVEPOINT s",
    "RELEASE s",
    "ROLLBACK TO s",
    "SELECT n FROM t WHERE id = ?",
    "SELECT * FROM t ORDER BY id",
    "SET application_name = 'n#'",
    "SELECT set_config('application_name', 'm#', true)",
    "SHOW application_name",
    "DECLARE c CURSOR WITH HOLD FOR SELECT id FROM t ORDER BY id",
    "FETCH c",
    "CLOSE c",
    "",
];

fn statement(random: &mut SmallRng) -> String {
    let template = if random.random_ratio(3, 5) { WRITES } else { OTHERS }.choose(random).unwrap();
    let fill = |letter| match letter {
        '?' => char::from(random.random_range(b'1'..=b'5')),
        '#' => char::from(random.random_range(b'0'..=b'9')),
        other => other,
    };
    template.chars().map(fill).collect()
}

/// Queues messages, and returns how many ReadyForQuery they lead to, and what they were.
fn queue_batch(client: &mut RawClient, random: &mut SmallRng) -> (usize, String) {
    let (count, mut story) = (random.random_range(1..=3), String::new());
    for _ in 0..count {
        let statements: Vec<_> =
            (0..random.random_range(1..=4)).map(|_| statement(random)).collect();
        if random.random() {
            story += &format!("query {statements:?}\n");
            client.query(&statements.join("; "));
            continue;
        }
        for sql in statements {
            let (form, name) =
                (random.random_range(0..12), *["", "", "", "p"].choose(random).unwrap());
            story += &format!("form {form} {name:?} {sql}\n");
            match form {
                0 => client.parse(name, &sql).bind("", name, &[]).execute("", 0),
                1 => client.parse("", &sql).bind(name, "", &[]).execute(name, 2),
                2 => client.bind("", name, &[]).message(b'D', b"P\0").execute("", 0),
                3 => client.message(b'C', b"Sp\0").extended(&sql).message(b'H', &[]),
                4 => client.execute("p", 1),
                5 => client.message(b'D', b"Pp\0"),
                _ => client.extended(&sql),
            };
        }
        story += "sync\n";
        client.sync();
    }
    (count, story)
}

pub fn answers(client: &mut RawClient, count: usize) -> Vec<String> {
    let show = |message: (u8, Vec<u8>)| match message.0 {
        b'Z' | b'S' => String::from_utf8_lossy(&message.1).into_owned(),
        kind => describe(&message).unwrap_or(char::from(kind).to_string()),
    };
    (0..count).flat_map(|_| client.exchange()).map(show).collect()
}

#[test]
fn random_batches_get_the_answers_of_postgres() {
    let (server, postgres) = (TestServer::start(), Postgres::start());
    let mut ours = server.connect();
    let mut theirs = RawClient::log_in(postgres.port(), "postgres", "").unwrap();
    assert_eq!(ours.query(SETUP).lines(), theirs.query(SETUP).lines());
    theirs.query("SET synchronous_commit = off").lines();
    for seed in seeds(3000) {
        let (count, story) = queue_batch(&mut ours, &mut SmallRng::seed_from_u64(seed));
        let bytes = ours.take_unsent();
        let expected = answers(theirs.bytes(&bytes), count);
        assert_eq!(answers(ours.bytes(&bytes), count), expected, "seed {seed}:\n{story}");
    }
}
