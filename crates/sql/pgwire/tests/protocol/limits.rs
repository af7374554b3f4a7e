//! No statement recurses without end, builds a value of any size, or outlasts its timeout.

use std::time::{Duration, Instant};

use crate::server::TestServer;

/// Each case is a script, whose last statement must fail with `state`.
fn assert_all_fail(state: &str, settings: &str, cases: &[&str]) {
    let server = TestServer::start();
    let mut client = server.connect();
    for script in cases {
        client.query(&format!("BEGIN; {settings}")).lines();
        let answers = client.query(script).lines();
        assert_eq!(answers.last(), Some(&format!("ERROR {state}")), "{script}: {answers:?}");
        client.query("ROLLBACK").lines();
    }
}

#[test]
fn endless_recursion_is_an_error() {
    let deep_call = format!(
        "CREATE FUNCTION f(n int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN {}f(n){}; END $$;
         SELECT f(1)",
        "(SELECT ".repeat(200),
        ")".repeat(200)
    );
    assert_all_fail(
        "54001",
        "",
        &[
            "CREATE DOMAIN d AS int; ALTER DOMAIN d ADD CHECK (value::d > 0); SELECT 1::d",
            "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0);
         CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql
             AS $$ BEGIN UPDATE t SET n = n + 1 WHERE id = new.id; RETURN NULL; END $$;
         CREATE TRIGGER touch AFTER UPDATE ON t FOR EACH ROW EXECUTE FUNCTION touch();
         UPDATE t SET n = 1",
            &deep_call,
            "DO $$ DECLARE r record; BEGIN
             SELECT 1 AS a INTO r;
             LOOP SELECT CASE WHEN false THEN r END AS a INTO r; END LOOP;
         END $$",
        ],
    );
}

fn nested(shape: &str, innermost: &str, depth: usize) -> String {
    (0..depth).fold(innermost.to_owned(), |inner, _| shape.replace('?', &inner))
}

#[test]
fn an_expression_that_doubles_at_each_level_is_too_complex() {
    let cases = [
        nested("((true, v) <= (?, v))", "v > 1", 11),
        nested("coalesce(row((?).*)::pair)", "row(v, v)::pair", 17),
    ];
    let cases = cases.map(|it| {
        format!("CREATE TYPE pair AS (a int, b int); SELECT {it} FROM (VALUES (1)) t (v)")
    });
    assert_all_fail("54001", "", &cases.each_ref().map(String::as_str));
    let rows = nested("(SELECT q AS a, q AS b FROM ? q)", "pg_class", 14);
    assert_all_fail("54001", "", &[&format!("SELECT FROM {rows} q WHERE false")]);
}

#[test]
fn the_fields_of_a_wide_row_do_not_each_copy_it() {
    let server = TestServer::start();
    let columns = String::from_iter((0..500).map(|at| format!(", c{at} text")));
    let script = format!(
        r#"CREATE TABLE t (id int{columns}); INSERT INTO t VALUES (1, 'a');
        INSERT INTO t SELECT (jsonb_populate_record(t, '{{"id": 2}}')).* FROM t RETURNING id, c0"#
    );
    assert_eq!(server.connect().query(&script).lines()[2..], ["(2, a)", "INSERT 0 1"]);
}

#[test]
fn an_inlined_call_before_between_opens_an_index() {
    let server = TestServer::start();
    let script = "CREATE TABLE t (n int); CREATE INDEX by_size ON t (abs(n));
        CREATE FUNCTION size(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT abs($1)';
        EXPLAIN SELECT * FROM t WHERE size(n) BETWEEN 1 AND 1 OR size(n) IN (5, 7)";
    let answers = server.connect().query(script).lines().concat();
    assert!(answers.contains("by_size"), "{answers}");
}

#[test]
fn planning_does_not_multiply_its_choices() {
    let server = TestServer::start();
    let mut client = server.connect();
    client.query("CREATE TABLE t (id int PRIMARY KEY, v int, w int); CREATE INDEX ON t (v); CREATE INDEX ON t (w);
        INSERT INTO t VALUES (0, 0, 0)").lines();
    let ors = Vec::from_iter((1..1000).map(|it| format!("(v < {it} OR w > {it})"))).join(" AND ");
    let exists =
        |query| nested(&format!("EXISTS (SELECT FROM ({query}) b WHERE b.v = a.id)"), "true", 24);
    for condition in [
        ors,
        exists("SELECT * FROM t a WHERE ? ORDER BY w, v, -id LIMIT 5"),
        exists("SELECT min(id) + max(id) AS v FROM t a WHERE ?"),
    ] {
        let answers = client.query(&format!("EXPLAIN SELECT FROM t a WHERE {condition}")).lines();
        assert_eq!(answers.last().unwrap(), "EXPLAIN");
    }
}

#[test]
fn an_or_of_two_long_ands_is_planned() {
    let server = TestServer::start();
    let mut client = server.connect();
    client.query("CREATE TABLE t (v int)").lines();
    let [first, second] = [0, 30_000].map(|from| {
        Vec::from_iter((from..from + 30_000).map(|it| format!("v <> {it}"))).join(" AND ")
    });
    let answers = client.query(&format!("SELECT FROM t WHERE {first} OR {second}")).lines();
    assert_eq!(answers, ["SELECT 0"]);
}

#[test]
fn a_huge_value_is_an_error() {
    assert_all_fail(
        "54000",
        "",
        &[
            "DO $$ DECLARE a text[]; s text = repeat('x', 1000000);
         BEGIN FOR i IN 1..100000 LOOP a[i] := s; END LOOP; END $$",
            "DO $$ DECLARE r record; BEGIN
             SELECT 1 AS a INTO r;
             LOOP SELECT r AS a, r AS b INTO r; END LOOP;
         END $$",
            "SELECT cardinality(('{' || repeat('1e-16383,', 1000000) || '1}')::numeric[])",
            "SELECT length(quote_literal(repeat('''', 40000000)))",
        ],
    );
}

/// Without its timeout each would run for minutes or for ever, and none of them waits or yields.
#[test]
fn a_timeout_ends_a_long_computation() {
    assert_all_fail(
        "57014",
        "SET LOCAL statement_timeout = 50",
        &[
            "SELECT log(1 + 1e-16000, 7.5)",
            "SELECT regexp_count(repeat('a', 10000000), 'a.*b|a')",
            "SELECT repeat('x', 30000000) LIKE ANY (array_fill('%y'::text, ARRAY[1000000]))",
            "CREATE FUNCTION f(n int) RETURNS int LANGUAGE plpgsql
             AS $$ BEGIN RETURN CASE n WHEN 0 THEN 0 ELSE f(n - 1) + f(n - 1) END; END $$;
         SELECT f(60)",
        ],
    );
}

#[test]
fn thousands_of_groups_cost_nothing_unless_they_are_asked_for() {
    let arguments = "repeat('a', 1500), repeat('(a?)', 1500)";
    assert_all_fail("0A000", "", &[&format!("SELECT regexp_match({arguments})")]);
    assert_all_fail("22012", "", &[&format!("SELECT 1 / length(regexp_replace({arguments}, ''))")]);
}

#[test]
fn a_long_line_is_split_into_groups_and_no_group_is_forgotten() {
    let server = TestServer::start();
    let mut client = server.connect();
    let fields =
        "regexp_match(repeat(repeat('x', 1666) || ',', 60), '^' || repeat('([^,]*),', 60))";
    assert_eq!(client.query(&format!("SELECT cardinality({fields})")).lines()[0], "(60)");
    assert_eq!(client.query("SELECT substring('ab' FROM '(x){0}ab')").lines(), ["ERROR 0A000"]);
}

#[test]
fn a_timeout_ends_the_check_of_xml() {
    let server = TestServer::start();
    let mut client = server.connect();
    let attributes = String::from_iter((100..1000).map(|number| format!(" a{number}=\"\"")));
    let text = format!("repeat('<a{attributes}/>', 8000)");
    client.query("SET statement_timeout = 200").lines();
    for check in [format!("{text}::xml IS NULL"), format!("xml_is_well_formed({text})")] {
        let began = std::time::Instant::now();
        let answers = client.query(&format!("SELECT {check}")).lines();
        assert_eq!(answers.last().map(String::as_str), Some("ERROR 57014"));
        assert!(began.elapsed().as_secs() < 4, "it took {:?}", began.elapsed());
    }
}

#[test]
fn a_search_that_could_not_be_stopped_is_refused() {
    assert_all_fail("0A000", "", &["SELECT repeat('ab', 1000000) ~ '[ab]*a([ab]{255}){20}c'"]);
}

#[test]
fn a_shortage_does_not_make_each_statement_weigh_every_savepoint() {
    let server = TestServer::start();
    server.run_short_of_memory(128 << 20);
    let (mut client, thousand) = (server.connect(), "SAVEPOINT s;".repeat(1000));
    client.query("BEGIN").lines();
    // It takes about a second. The square of their number would take many minutes.
    let deadline = Instant::now() + Duration::from_secs(40);
    for round in 0..200 {
        assert_eq!(client.query(&thousand).lines().last().unwrap(), "SAVEPOINT");
        assert!(Instant::now() < deadline, "only {round} thousand savepoints were made in time");
    }
}

#[test]
fn settings_that_only_savepoints_keep_count_in_a_shortage() {
    let server = TestServer::start();
    server.run_short_of_memory(8 << 20);
    let mut client = server.connect();
    client.query("BEGIN").lines();
    let step =
        "SELECT FROM set_config('my.note', repeat('x', 1000000), true); SAVEPOINT a; SAVEPOINT b";
    let is_refused = |_: &u32| client.query(step).lines().last().unwrap() == "ERROR 53200";
    assert_eq!((1..20).find(is_refused), Some(9));
}

#[test]
fn a_cancel_ends_a_query_string_of_savepoints() {
    let server = TestServer::start();
    // With settings of its own each savepoint is weighed apart, so the string runs for long.
    server.run_short_of_memory(128 << 20);
    let mut client = server.connect();
    client.query("BEGIN").lines();
    client.query(&"SET LOCAL my.note = 'x'; SAVEPOINT s;".repeat(12_000)).send();
    std::thread::sleep(Duration::from_secs(2));
    client.cancel();
    assert_eq!(client.lines().last().unwrap(), "ERROR 57014");
}

#[test]
fn a_cancel_ends_a_query_string_of_settings() {
    let server = TestServer::start();
    let (mut client, mut watcher) = (server.connect(), server.connect());
    // In a shortage each statement weighs all of these, so the string runs for long.
    for thousand in 0..20 {
        let prepare = |number| format!("PREPARE p{thousand}_{number} AS SELECT;");
        client.query(&String::from_iter((0..1000).map(prepare))).lines();
    }
    server.run_short_of_memory(1 << 30);
    let settings = "SET my.note = 'x';".repeat(12_000);
    client.query(&format!("SELECT pg_advisory_lock_shared(1); {settings}")).send();
    // It has been parsed, which a cancel would end too.
    while watcher.query("SELECT pg_try_advisory_xact_lock(1)").lines()[0] == "(t)" {}
    client.cancel();
    assert_eq!(client.lines().last().unwrap(), "ERROR 57014");
}

#[test]
fn analyzing_a_database_does_not_deadlock_with_a_migration() {
    let server = TestServer::start();
    let (mut migration, mut analysis) = (server.connect(), server.connect());
    migration.query("CREATE TABLE first (n int); CREATE TABLE second (n int)").lines();
    migration.query("BEGIN; ALTER TABLE second ADD note text").lines();
    analysis.query("ANALYZE").send();
    std::thread::sleep(Duration::from_millis(300));
    let answers = migration.query("ALTER TABLE first ADD note text; COMMIT").lines();
    assert_eq!(answers, ["ALTER TABLE", "COMMIT"]);
    assert_eq!(analysis.lines(), ["ANALYZE"]);
}

#[test]
fn half_a_request_does_not_stop_the_idle_timeouts() {
    let server = TestServer::start();
    for (script, farewell) in [
        ("BEGIN; SET idle_in_transaction_session_timeout = 100", "FATAL 25P03"),
        ("SET idle_session_timeout = 100", "FATAL 57P05"),
    ] {
        let mut client = server.connect();
        client.query(script).bytes(b"Q\0\0\0\x20SEL").lines();
        assert!(!client.is_silent_for(Duration::from_secs(30)), "{script}");
        assert_eq!(tidepool_testbed::describe(&client.receive().unwrap()).unwrap(), farewell);
    }
}

#[test]
fn the_search_for_partitions_without_an_identity_heeds_a_timeout() {
    let partition = |it| format!("CREATE TABLE t{it} PARTITION OF t FOR VALUES IN ({it});");
    let tables = format!(
        "CREATE TABLE t (id int) PARTITION BY LIST (id); {} CREATE PUBLICATION p FOR TABLE t;
         PREPARE change (int[]) AS UPDATE t SET id = 0 WHERE id <> ALL ($1) AND id = 1;
         SET LOCAL statement_timeout = 200",
        String::from_iter((0..800).map(partition))
    );
    let list = Vec::from_iter((1000..300_000).map(|it| it.to_string())).join(",");
    // Had the search ended, it would have refused the statement.
    assert_all_fail("57014", &tables, &[&format!("EXECUTE change ('{{{list}}}')")]);
}
