//! Sends well-formed messages in senseless orders, and damaged ones. No connection may panic or
//! hang, and no money may be made or lost.
//!
//! `TIDEPOOL_FUZZ_SEEDS=1000..100000` runs other seeds.

use std::io::Write;
use std::net::Shutdown;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tidepool_testbed::RawClient;

use crate::server::{PASSWORD, TestServer};

const SETUP: &str = "
    CREATE TABLE t (id int PRIMARY KEY, n int CHECK (n >= 0));
    CREATE TABLE scratch (id int PRIMARY KEY, note text);
    INSERT INTO t SELECT generate_series(1, 4), 100;
    CREATE USER fuzzer PASSWORD 'a password for tests';
    GRANT SELECT ON t TO fuzzer;
    GRANT ALL ON scratch TO fuzzer;
    CREATE FUNCTION move(a int, b int, amount int) RETURNS int LANGUAGE plpgsql SECURITY DEFINER AS $$ BEGIN
        UPDATE t SET n = n - amount WHERE id = a;
        IF NOT FOUND THEN RETURN 0; END IF;
        UPDATE t SET n = n + amount WHERE id = b;
        IF NOT FOUND THEN RAISE no_data_found; END IF;
        RETURN 1;
    EXCEPTION WHEN no_data_found THEN RETURN 0;
    END $$";

const STATEMENTS: &[&str] = &[
    "",
    "BEGIN",
    "BEGIN ISOLATION LEVEL SERIALIZABLE",
    "COMMIT",
    "COMMIT AND CHAIN",
    "ROLLBACK",
    "SAVEPOINT s",
    "RELEASE s",
    "ROLLBACK TO s",
    "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ",
    "SELECT * FROM t",
    "SELECT n FROM t WHERE id = $1",
    "SELECT $1::numeric[], $2::interval",
    "SELECT 1 / 0",
    "SELECT move(1, 2, 30)",
    "SELECT move(2, 1, 70)",
    "SELECT move(3, 9, 1)",
    "SELECT move($1, $2, 5)",
    "SELECT move(id, 1, 1) FROM t",
    "INSERT INTO scratch VALUES (1, 'a')",
    "INSERT INTO scratch VALUES ($1, $2) RETURNING *",
    "DELETE FROM scratch RETURNING id",
    "TRUNCATE scratch",
    "COPY scratch FROM STDIN",
    "COPY scratch FROM STDIN (FORMAT binary)",
    "COPY t TO STDOUT",
    "DECLARE p CURSOR FOR SELECT * FROM t",
    "DECLARE q SCROLL CURSOR WITH HOLD FOR SELECT move(1, 2, 1) FROM t",
    "FETCH 2 p",
    "FETCH LAST q",
    "MOVE BACKWARD ALL q",
    "CLOSE p",
    "CLOSE ALL",
    "PREPARE p AS SELECT 1",
    "EXECUTE p",
    "EXECUTE q (1)",
    "DEALLOCATE ALL",
    "DISCARD ALL",
    "SET application_name = 'x'",
    "SHOW ALL",
    "SET tidepool.increments = deferred",
    "SELECT set_config('a.b', 'c', true)",
    "SELECT pg_advisory_lock(1)",
    "SELECT pg_advisory_xact_lock(1)",
    "SELECT pg_advisory_unlock(1)",
    "DO 'BEGIN PERFORM move(4, 1, 1); COMMIT; INSERT INTO scratch VALUES (1); END'",
    "DO 'DECLARE r record; BEGIN FOR r IN SELECT * FROM t LOOP EXECUTE ''CLOSE ALL''; ROLLBACK; END LOOP; END'",
    "DO 'DECLARE c CURSOR FOR SELECT 1; n int[]; BEGIN OPEN c; FETCH c INTO n[1]; RAISE NOTICE ''%'', n; END'",
];

fn queue_message(client: &mut RawClient, random: &mut SmallRng) {
    let [first, second] = [(); 2].map(|()| *["", "", "p", "q"].choose(random).unwrap());
    let [sql, more] = [(); 2].map(|()| *STATEMENTS.choose(random).unwrap());
    let target = *["S", "P"].choose(random).unwrap();
    let arguments = &["1", "2", "x"][..random.random_range(0..=3)];
    match random.random_range(0..20) {
        0..=3 => client.query(sql),
        4 => client.query(&format!("{sql}; {more}")),
        5..=8 => client.extended(sql),
        9 => client.parse(first, sql).bind(second, first, arguments),
        10 => client.parse(first, sql).bind(second, first, &[]).execute(second, 1),
        11 => client.bind(first, second, arguments),
        12 => client.execute(first, random.random_range(0..3)),
        13 => {
            client.message(*b"DDC".choose(random).unwrap(), format!("{target}{first}\0").as_bytes())
        }
        14 => client.message(b'd', b"7\tseven\n").message(*b"cdH".choose(random).unwrap(), &[]),
        15 => {
            // One argument of random bytes in binary format, for any built-in type.
            let oid = random.random_range(16..1300_u32).to_be_bytes();
            let value: Vec<u8> = (0..random.random_range(0..24))
                .map(|_| *[0, 0, 1, 255, 23].choose(random).unwrap())
                .collect();
            let length = (value.len() as u32).to_be_bytes();
            client.message(b'P', &[b"\0SELECT $1\0\0\x01", &oid[..]].concat());
            client
                .message(
                    b'B',
                    &[b"\0\0\0\x01\0\x01\0\x01", &length[..], &value, b"\0\x01\0\x01"].concat(),
                )
                .execute("", 0)
        }
        16 => client.message(b'H', &[]),
        _ => client.sync(),
    };
}

fn damage(bytes: &mut Vec<u8>, random: &mut SmallRng) {
    let at = random.random_range(0..bytes.len());
    match random.random_range(0..4) {
        0 => bytes[at] = random.random(),
        1 => bytes[at] ^= 1 << random.random_range(0..8),
        2 => bytes[at] = *b"\0\xff;'$".choose(random).unwrap(),
        _ => bytes.insert(at, random.random()),
    }
}

/// Sends it all, ends the stream, and reads until the server hangs up.
fn finish(mut client: RawClient, bytes: Vec<u8>) {
    let mut writer = client.stream.try_clone().unwrap();
    std::thread::scope(|threads| {
        threads.spawn(move || {
            writer.write_all(&bytes).and_then(|()| writer.shutdown(Shutdown::Write))
        });
        while let Some((kind, body)) = client.receive() {
            let is_internal = kind == b'E' && body.windows(7).any(|field| field == b"CXX000\0");
            assert!(!is_internal, "{}", String::from_utf8_lossy(&body));
        }
    });
}

pub fn seeds(usual_count: u64) -> std::ops::Range<u64> {
    let Ok(seeds) = std::env::var("TIDEPOOL_FUZZ_SEEDS") else { return 0..usual_count };
    let (first, end) = seeds.split_once("..").unwrap();
    first.parse().unwrap()..end.parse().unwrap()
}

#[test]
fn no_input_does_harm() {
    let server = TestServer::start();
    let mut owner = server.connect();
    assert_eq!(owner.query(SETUP).lines().last().unwrap(), "CREATE FUNCTION");
    for seed in seeds(600) {
        let random = &mut SmallRng::seed_from_u64(seed);
        println!("seed {seed}");

        let mut stranger = RawClient::open(server.port);
        stranger.packet(b"\0\x03\0\0user\0fuzzer\0options\0-c a.b=c\0\0");
        stranger
            .message(b'p', b"SCRAM-SHA-256\0\0\0\0\x0an,,n=,r=ab")
            .message(b'p', b"c=biws,r=ab,p=AAAA");
        let mut bytes = stranger.take_unsent();
        damage(&mut bytes, random);
        finish(stranger, bytes);

        let parameters = [("user", "fuzzer"), ("database", "tidepool")];
        let mut client = RawClient::log_in_with(server.port, PASSWORD, &parameters).unwrap();
        // Damage can make an endless loop.
        client.query("SET statement_timeout = '2s'").lines();
        let mut bytes = Vec::new();
        for _ in 0..150 {
            queue_message(&mut client, random);
            let mut message = client.take_unsent();
            if seed % 2 == 1 && random.random_ratio(1, 6) {
                // Damage to a header ends the connection, so it is mostly the bodies' turn.
                let mut body =
                    message.split_off(if random.random_ratio(1, 20) || message.len() == 5 {
                        0
                    } else {
                        5
                    });
                let length = body.len();
                damage(&mut body, random);
                message.extend(&body[..length]);
            }
            bytes.extend(message);
        }
        finish(client, bytes);
        assert!(!server.has_panicked());
        assert_eq!(owner.query("SELECT sum(n) FROM t").lines(), ["(400)", "SELECT 1"]);
    }
}
