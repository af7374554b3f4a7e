//! How many requests some common spellings take. `tests/scenarios` compares what they do with PostgreSQL.

use tidepool_txn::MemoryEngine;

use crate::server::TestServer;

const SCHEMA: &str = "
    CREATE TABLE t (id int PRIMARY KEY, k int UNIQUE, n int, at timestamptz);
    CREATE TABLE log (id int PRIMARY KEY, a int UNIQUE, b int UNIQUE, at timestamptz);
    INSERT INTO t VALUES (1, 1, 0);
    CREATE FUNCTION fee(n int) RETURNS int LANGUAGE sql AS 'SELECT n / 100';
    CREATE FUNCTION is_code(text) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN length($1) = 3; END';
    CREATE TABLE coded (id int PRIMARY KEY, code text CHECK (is_code(code)), n int);
    INSERT INTO coded VALUES (1, 'EUR', 0);
    CREATE FUNCTION stamped(entry int) RETURNS void LANGUAGE plpgsql AS 'DECLARE at timestamptz; BEGIN
      UPDATE t SET n = n + 1 WHERE id = 1; at := clock_timestamp(); INSERT INTO log VALUES (entry, entry, entry, at);
    END'";

/// The most that a run takes once it has formed its habits. `#` stands for the run's number.
fn requests(queries: &[&str]) -> u64 {
    requests_beside("", queries)
}

fn requests_beside(definitions: &str, queries: &[&str]) -> u64 {
    let server = TestServer::start();
    let mut client = server.connect();
    let mut send = |sql: &str| {
        let lines = client.query(sql).lines();
        assert!(lines.iter().all(|line| !line.starts_with("ERROR")), "{sql}: {lines:?}");
    };
    send(SCHEMA);
    send(definitions);
    let counts = Vec::from_iter((100..140).map(|number| {
        let before = server.ask(MemoryEngine::requests);
        queries.iter().for_each(|sql| send(&sql.replace('#', &number.to_string())));
        server.ask(MemoryEngine::requests) - before
    }));
    counts.into_iter().skip(2).max().unwrap()
}

#[test]
fn taking_the_time_costs_a_lock_and_no_second_run() {
    let pipeline =
        "UPDATE t SET n = n + 1 WHERE id = 1; INSERT INTO log VALUES (#, #, #, clock_timestamp())";
    assert_eq!([requests(&[pipeline]), requests(&["SELECT stamped(#)"])], [2, 2]);
}

#[test]
fn a_new_row_locks_its_keys_together() {
    let begin = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1";
    let inserting = |values| requests(&[begin, &format!("INSERT INTO log VALUES {values}"), "END"]);
    assert_eq!(inserting("(#, #, #)"), inserting("(#)"));
}

#[test]
fn an_upsert_by_a_unique_index_only_adds_a_look_at_it() {
    let upsert_by = |key| {
        requests(&[&format!("INSERT INTO t VALUES (1, 1) ON CONFLICT ({key}) DO UPDATE SET n = #")])
    };
    assert_eq!(upsert_by("k"), upsert_by("id") + 1);
}

#[test]
fn an_increment_may_call_a_simple_function() {
    assert_eq!(requests(&["UPDATE t SET n = n + fee(#) WHERE id = 1"]), 1);
}

#[test]
fn an_increment_need_not_run_a_checks_function_that_has_never_changed() {
    assert_eq!(requests(&["UPDATE coded SET n = n + # WHERE id = 1"]), 1);
}

#[test]
fn reading_a_new_row_back_costs_nothing() {
    assert_eq!(requests(&["INSERT INTO log VALUES (#); SELECT * FROM log WHERE id = #"]), 1);
}

#[test]
fn a_load_that_drops_its_own_duplicates_takes_its_keys_in_batches() {
    let load = "INSERT INTO t SELECT # * 1000 + g, # * 1000 + g / 2 FROM generate_series(0, 399) g
        ON CONFLICT (k) DO NOTHING";
    let requests = requests(&[load]);
    assert!(requests < 40, "{requests}");
}

#[test]
fn what_a_second_run_takes_back_costs_no_request() {
    const ADD: &str = "UPDATE t SET n = n + 1 WHERE id = 1";
    const RECORD: &str = "INSERT INTO log VALUES (#)";
    for other in [
        "SELECT set_config('app.teller', '#', true)",
        "SELECT set_config('search_path', 'public', true), set_config('role', 'tidepool', true)",
        "SELECT current_setting('timezone'), gen_random_uuid(), 1",
        "SET LOCAL app.teller = #",
        "SET application_name = 'teller'",
        "SET TRANSACTION ISOLATION LEVEL READ COMMITTED",
        "SAVEPOINT s",
        "SAVEPOINT s; RELEASE s",
        "NOTIFY news",
        "SELECT pg_notify('news', '#')",
        ADD,
    ] {
        let pipeline = format!("BEGIN; {other}; {ADD}; {other}; {RECORD}; {other}; COMMIT");
        assert_eq!(requests(&[&pipeline]), 1, "{other}");
    }
    let limit = "SELECT set_config('lock_timeout', '1min', true)";
    assert_eq!(requests(&[&format!("{limit}; {ADD}; {RECORD}")]), 1);
    assert_eq!(requests(&[&format!("BEGIN; {ADD}; {RECORD}; COMMIT AND CHAIN; COMMIT")]), 1);
}

#[test]
fn a_table_may_have_whatever_does_not_read_the_sum() {
    let trigger = |timing: &str, rest: &str, body: &str| {
        format!(
            "CREATE TABLE notes (id int);
            CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN {body}; RETURN NEW; END$$;
            CREATE TRIGGER f {timing} ON t {rest} EXECUTE FUNCTION f()"
        )
    };
    const ROW: &str = "FOR EACH ROW";
    const READ: &str = "RAISE NOTICE '%', NEW";
    for definition in [
        "ALTER TABLE t ADD branch int GENERATED ALWAYS AS (id / 100) STORED".to_owned(),
        "CREATE ROLE teller; GRANT ALL ON t TO teller; ALTER TABLE t ENABLE ROW LEVEL SECURITY;
        CREATE POLICY own ON t USING (k = current_setting('app.k')::int) WITH CHECK (n < 1000);
        SET app.k = 1; SET ROLE teller"
            .to_owned(),
        trigger("AFTER UPDATE OF at", ROW, READ),
        trigger("BEFORE TRUNCATE", "", READ),
        trigger("AFTER UPDATE", "FOR EACH ROW WHEN (OLD.k IS DISTINCT FROM NEW.k)", READ),
        trigger("AFTER UPDATE", "FOR EACH ROW WHEN (NEW.n < 0)", READ),
        trigger("BEFORE UPDATE", ROW, "IF NEW.n < 0 THEN RAISE 'overdrawn'; END IF"),
        trigger(
            "BEFORE UPDATE",
            "FOR EACH ROW WHEN (OLD.* IS DISTINCT FROM NEW.*)",
            "NEW.at := now()",
        ),
        trigger("AFTER UPDATE", ROW, "INSERT INTO notes VALUES (NEW.id)"),
        trigger("AFTER UPDATE", "", "INSERT INTO notes VALUES (0)"),
    ] {
        let add = "UPDATE t SET n = n + 1 WHERE id = 1 AND n + # >= 0";
        assert_eq!(requests_beside(&definition, &[add]), 1, "{definition}");
    }
}
