//! Random statements by key, sent as drivers send them, with flat programs and without. Every answer must be PostgreSQL's.

use std::cell::RefCell;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tidepool_base::switches::Marks;
use tidepool_base::{Shortcut, Shortcuts};
use tidepool_testbed::{Postgres, RawClient};

use crate::fuzz::seeds;
use crate::server::TestServer;

const SETUP: &str = "
    CREATE TABLE a (id int PRIMARY KEY, sum numeric(4, 1) NOT NULL CHECK (sum >= 0), version int, code int UNIQUE,
        twice numeric GENERATED ALWAYS AS (sum * 2) STORED);
    CREATE TABLE b (a int REFERENCES a ON DELETE CASCADE, line int, note text DEFAULT 'none', PRIMARY KEY (a, line));
    CREATE INDEX ON b (note);
    CREATE TABLE c (id int PRIMARY KEY, n int8 NOT NULL DEFAULT 0, a int REFERENCES a, sum numeric(3, 1) CHECK (sum < n));
    CREATE TABLE d (id int PRIMARY KEY, n int, seen int8);
    CREATE FUNCTION watch() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        RAISE NOTICE '% % % %', TG_WHEN, OLD, NEW, (SELECT sum(n) FROM d);
        IF TG_OP = 'DELETE' THEN RETURN CASE WHEN OLD.n <> 1 THEN OLD END; END IF;
        IF NEW.n = 4 AND TG_WHEN = 'BEFORE' THEN UPDATE d SET n = 3 WHERE id = 2; END IF;
        NEW.seen = (SELECT count(*) FROM d);
        RETURN CASE WHEN NEW.n <> 0 THEN NEW END;
    END $$;
    CREATE TRIGGER early BEFORE INSERT OR UPDATE OR DELETE ON d FOR EACH ROW EXECUTE FUNCTION watch();
    CREATE TRIGGER late AFTER INSERT OR UPDATE OR DELETE ON d FOR EACH ROW EXECUTE FUNCTION watch();
    CREATE FUNCTION pay(k int, amount int) RETURNS text LANGUAGE plpgsql AS $$ DECLARE after a; BEGIN
        UPDATE a SET sum = sum * amount, version = version + 1 WHERE id = k RETURNING * INTO STRICT after;
        INSERT INTO b VALUES (k, after.version % 5) ON CONFLICT DO NOTHING;
        RETURN after || ' ' || FOUND;
    EXCEPTION WHEN no_data_found THEN
        INSERT INTO a VALUES (k, amount, 0);
        SELECT * INTO after FROM a WHERE id = k;
        RETURN after;
    END $$";

/// Each takes two integers.
const STATEMENTS: &[&str] = &[
    "SELECT $1::int / $2::int",
    "SELECT * FROM a WHERE id = $1 AND version <> $2",
    "SELECT sum::int, 6 / version FROM a WHERE id = $1 LIMIT $2::int - 1",
    "SELECT FROM b WHERE a = $1 AND line = $2",
    "SELECT note FROM b WHERE line = $2 AND a = $1 LIMIT 1 FOR UPDATE",
    "SELECT id FROM a WHERE code = $1 AND sum > $2::int FOR SHARE",
    "SELECT * FROM c WHERE id = $1 + $2::int FOR KEY SHARE",
    "INSERT INTO a VALUES ($1, $2::int * 7.77, 0, $2)",
    "INSERT INTO a VALUES ($1, 1, 0, $2) ON CONFLICT (code) DO NOTHING RETURNING *",
    "INSERT INTO b VALUES ($1, $2) RETURNING note, 1 / line",
    "INSERT INTO b VALUES ($1, 1, 'x'), ($2, (6 + 0 * random())::int / $2::int, DEFAULT)",
    "INSERT INTO c VALUES ($1, 9, $2, 1.25), ($1 + 3, 5, NULL, NULL)",
    "UPDATE a SET sum = sum * 9 - $2::int WHERE id = $1 RETURNING twice",
    "UPDATE a SET sum = 3, version = version + 1 WHERE id = $1 AND version % 3 = $2",
    "UPDATE a SET code = nullif($2, 0), version = code WHERE id = $1",
    "UPDATE a SET id = $2 WHERE code = $1 RETURNING id",
    "UPDATE b SET note = left(note || line, 3), line = line WHERE a = $1 AND line = $2 RETURNING *",
    "UPDATE c SET n = nullif($2::int, 0) * 2 WHERE id = $1 RETURNING *",
    "UPDATE c SET sum = sum * $2::int WHERE id = $1",
    "UPDATE c SET a = $2 WHERE id = $1",
    "DELETE FROM a WHERE id = $1 AND sum >= $2::int RETURNING sum",
    "DELETE FROM c WHERE id = $1 + $2::int",
    "SELECT * FROM a WHERE code = $1 AND id <> $2 LIMIT 1",
    "INSERT INTO d VALUES ($1, $2) ON CONFLICT DO NOTHING RETURNING *",
    "INSERT INTO d VALUES ($1 + 1, $2), ($1, 2)",
    "UPDATE d SET n = $2 WHERE id = $1 RETURNING *",
    "DELETE FROM d WHERE id = $1 + $2::int / 2 RETURNING *",
    "SELECT pay($1, $2)",
];
const CONTROL: &[&str] = &[
    "BEGIN",
    "BEGIN ISOLATION LEVEL SERIALIZABLE",
    "BEGIN READ ONLY",
    "COMMIT",
    "COMMIT",
    "COMMIT",
    "COMMIT",
    "SAVEPOINT s",
    "ROLLBACK TO s",
];

thread_local!(static MARKS: RefCell<Option<Marks>> = const { RefCell::new(None) });

fn bind_in_binary(client: &mut RawClient, statement: &str, arguments: [i32; 2]) {
    let mut body = [b"\0", statement.as_bytes(), b"\0\0\x02\0\x01\0\x01\0\x02"].concat();
    body.extend(arguments.iter().flat_map(|it| [4, *it]).flat_map(i32::to_be_bytes));
    client.message(b'B', &[&body[..], b"\0\0"].concat());
}

/// Queues one request, and says what it was.
fn queue_request(client: &mut RawClient, random: &mut SmallRng) -> String {
    if random.random_ratio(1, 4) {
        let sql = CONTROL.choose(random).unwrap();
        client.query(sql);
        return sql.to_string();
    }
    let (is_simple, mut story) = (random.random_ratio(1, 5), String::new());
    for later in (0..random.random_range(1..=3)).rev() {
        let (number, form) = (random.random_range(0..STATEMENTS.len()), random.random_range(0..4));
        let (sql, name) = (STATEMENTS[number], &format!("s{number}"));
        let arguments = [random.random_range(1..=4), random.random_range(0..=4)];
        let [first, second] = &arguments.map(|it: i32| it.to_string());
        story += &format!("{};\n", sql.replace("$1", first).replace("$2", second));
        if is_simple {
            continue;
        }
        // In PostgreSQL, the rest of a request does not see what a suspended portal has written.
        let max_rows = *[0, 0, if later == 0 { 1 } else { 3 }, 2].choose(random).unwrap();
        story += &format!("-- form {form}, {max_rows} rows\n");
        match form {
            0 => _ = client.parse("", sql).bind("", "", &[first, second]),
            1 => bind_in_binary(client, name, arguments),
            _ => _ = client.bind("", name, &[first, second]),
        }
        if random.random() {
            client.message(b'D', b"P\0");
        }
        for _ in 0..if random.random_ratio(1, 8) { 2 } else { 1 } {
            client.execute("", max_rows);
        }
    }
    if is_simple {
        client.query(&story)
    } else {
        client.sync()
    };
    story
}

/// PostgreSQL meets some errors as it binds. It describes the rows of a simple query's write only after its errors and notices.
fn answers(client: &mut RawClient) -> Vec<String> {
    let mut all = crate::mirror::answers(client, 1);
    all.retain(|it| it != "T");
    let is_prelude = |it: &[String]| matches!(&*it[0], "2" | "n") && it[1].starts_with("ERROR");
    while let Some(at) = all.windows(2).position(is_prelude) {
        all.remove(at);
    }
    all
}

/// Returns how many flat programs have updated a row.
fn compare_with_postgres(server: &TestServer) -> u64 {
    server.ask(|_| MARKS.set(Some(Marks::start())));
    let postgres = Postgres::start();
    let mut ours = server.connect();
    let mut theirs = RawClient::log_in(postgres.port(), "postgres", "").unwrap();
    theirs.query("SET synchronous_commit = off").lines();
    for client in [&mut ours, &mut theirs] {
        assert!(!client.query(SETUP).lines().concat().contains("ERROR"));
        for (number, sql) in STATEMENTS.iter().enumerate() {
            client.parse(&format!("s{number}"), sql);
        }
        assert_eq!(client.sync().lines(), [""; 0]);
    }
    for seed in seeds(6000) {
        let story = queue_request(&mut ours, &mut SmallRng::seed_from_u64(seed));
        let bytes = ours.take_unsent();
        let expected = answers(theirs.bytes(&bytes));
        assert_eq!(answers(ours.bytes(&bytes)), expected, "seed {seed}:\n{story}");
    }
    server.ask(|_| MARKS.take().unwrap().count("flat_program_updates"))
}

fn turn_flat_programs(is_on: bool) {
    std::mem::forget(Shortcuts::current().with(Shortcut::FlatPrograms, is_on).set_for_thread());
}

#[test]
fn flat_programs_give_the_answers_of_postgres() {
    let server = TestServer::start();
    server.ask(|_| turn_flat_programs(true));
    assert!(compare_with_postgres(&server) > 100 || !cfg!(debug_assertions));
}

#[test]
fn so_do_the_operators() {
    let server = TestServer::start();
    server.ask(|_| turn_flat_programs(false));
    assert_eq!(compare_with_postgres(&server), 0);
}

#[test]
fn a_trigger_finds_the_statement_still_running() {
    let test = |client: &mut RawClient| {
        let setup = "CREATE TABLE parent (id int PRIMARY KEY, n int);
            CREATE TABLE child (id int REFERENCES parent ON DELETE CASCADE);
            CREATE FUNCTION meddle() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN TRUNCATE parent CASCADE; RETURN OLD; END $$;
            CREATE FUNCTION look() RETURNS trigger STABLE LANGUAGE plpgsql AS $$ BEGIN
                RAISE NOTICE '% left', (SELECT count(*) FROM parent); RETURN OLD;
            END $$;
            INSERT INTO parent VALUES (1, 1); INSERT INTO child VALUES (1)";
        client.query(setup).lines();
        let cases = [
            ("AFTER DELETE ON child", "meddle", "DELETE FROM parent WHERE id = 1"),
            ("BEFORE UPDATE ON parent", "meddle", "UPDATE parent SET n = 2 WHERE id = 1"),
            ("AFTER INSERT ON parent", "meddle", "INSERT INTO parent VALUES (2, 2)"),
            ("AFTER DELETE ON child", "look", "DELETE FROM parent WHERE id = 1"),
        ];
        cases.map(|(when, function, write)| {
            let trigger =
                format!("CREATE TRIGGER it {when} FOR EACH ROW EXECUTE FUNCTION {function}()");
            client.query("BEGIN").lines();
            assert_eq!(client.query(&trigger).lines(), ["CREATE TRIGGER"]);
            let answer = client.query(write).lines();
            client.query("ROLLBACK").lines();
            answer
        })
    };
    let (server, postgres) = (TestServer::start(), Postgres::start());
    server.ask(|_| turn_flat_programs(true));
    let expected = test(&mut RawClient::log_in(postgres.port(), "postgres", "").unwrap());
    assert_eq!(expected[0], ["ERROR 55006"]);
    assert_eq!(test(&mut server.connect()), expected);
}
