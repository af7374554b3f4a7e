//! Whatever a connection keeps between its statements counts against its share in a shortage.

use tidepool_testbed::RawClient;

use crate::server::TestServer;

const SHARE_BYTES: usize = 4 << 20;
/// Each of these cursors keeps about a megabyte, while the row that it has given is small.
const GREEDY: &[&str] = &[
    "SELECT length(it) FROM unnest(ARRAY['a', large()]) it",
    "SELECT length(it) FROM string_to_table('a,' || large(), ',') it",
    "SELECT cardinality(it) FROM regexp_matches('a ' || left(large(), 100000), '((((((((((\\w+))))))))))', 'g') it",
    "SELECT length(it) FROM procedural() it",
    "SELECT length(suspended())",
    "SELECT length(note) FROM notes ORDER BY id",
    "SELECT n FROM generate_series(1, 2) n WHERE (SELECT large()) > n::text",
    "WITH w AS MATERIALIZED (SELECT length(it) FROM procedural() it) SELECT * FROM w",
    "SELECT n, length(it) FROM generate_series(1, 2) n, LATERAL procedural(n) it",
    "SELECT length(prosrc) FROM pg_proc",
];

fn greedy_client(server: &TestServer) -> RawClient {
    let mut client = server.connect();
    let setup = format!(
        "CREATE FUNCTION large() RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN repeat('x', 1000000); END $$;
         CREATE FUNCTION procedural(int = 0) RETURNS SETOF text LANGUAGE plpgsql AS $$
           BEGIN RETURN NEXT 'a'; RETURN NEXT large(); END $$;
         CREATE FUNCTION suspended() RETURNS SETOF text LANGUAGE sql AS $$ SELECT unnest(ARRAY['a', large()]) $$;
         CREATE FUNCTION wordy() RETURNS int LANGUAGE sql AS 'SELECT 1 {}';
         CREATE TABLE notes (id int PRIMARY KEY, note text);
         INSERT INTO notes SELECT n, left(large(), CASE n WHEN 1 THEN 1 ELSE 500000 END) FROM generate_series(1, 3) n",
        " ".repeat(1_000_000)
    );
    assert_eq!(client.query(&setup).lines().pop().unwrap(), "INSERT 0 3");
    client
}

/// Whether it was refused for memory. The transaction goes on.
fn is_refused(client: &mut RawClient, sql: &str) -> bool {
    let last = client.query(&format!("SAVEPOINT s; {sql}")).lines().pop().unwrap();
    if last.starts_with("ERROR") {
        assert_eq!(last, "ERROR 53200", "{sql}");
        assert_eq!(client.query("ROLLBACK TO s").lines(), ["ROLLBACK"]);
    }
    last.starts_with("ERROR")
}

#[test]
fn what_a_cursor_has_yet_to_give_counts() {
    let server = TestServer::start();
    let client = &mut greedy_client(&server);
    server.run_short_of_memory(SHARE_BYTES);
    let mut admitted = |query: &str| {
        client.query("ROLLBACK; BEGIN").lines();
        let open = |n| format!("DECLARE c{n} NO SCROLL CURSOR FOR {query}; MOVE 1 IN c{n}");
        (0..20).take_while(|&n| !is_refused(client, &open(n))).count()
    };
    let uncounted: Vec<_> = GREEDY.iter().filter(|it| !(1..10).contains(&admitted(it))).collect();
    assert!(uncounted.is_empty(), "{uncounted:#?}");
    assert_eq!(admitted("SELECT * FROM generate_series(1, 10000000)"), 20);
}

#[test]
fn a_rollback_does_not_leave_an_older_cursor_what_it_was_refused() {
    let server = TestServer::start();
    let client = &mut greedy_client(&server);
    client.query("BEGIN").lines();
    for n in 0..20 {
        client.query(&format!("DECLARE c{n} SCROLL CURSOR FOR SELECT large()")).lines();
    }
    server.run_short_of_memory(SHARE_BYTES);
    (0..20).for_each(|n| _ = is_refused(client, &format!("MOVE 1 IN c{n}")));
    let is_alive = |n: &u32| {
        let answer = client.query(&format!("SAVEPOINT s; MOVE 0 IN c{n}")).lines().pop().unwrap();
        client.query("ROLLBACK TO s; RELEASE s").lines();
        answer == "MOVE 1"
    };
    assert!((1..5).contains(&(0..20).filter(is_alive).count()));
}

#[test]
fn deferred_work_and_a_transaction_without_a_sync_count() {
    let server = TestServer::start();
    let client = &mut greedy_client(&server);
    client.query(
        "CREATE FUNCTION nothing() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
         CREATE CONSTRAINT TRIGGER later AFTER DELETE ON notes INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION nothing();
         CREATE TABLE drafts (note text)",
    ).lines();
    server.run_out_of_memory(SHARE_BYTES);
    client.query("BEGIN").lines();
    let churn = "RELEASE s; INSERT INTO notes VALUES (9, large()); DELETE FROM notes WHERE id = 9";
    let is_last = |_: &u32| {
        client.query(&format!("SAVEPOINT s; {churn}")).lines().pop().unwrap() == "ERROR 53200"
    };
    assert!((0..10).find(is_last).is_some_and(|round| round > 0));
    client.query("ROLLBACK").lines();

    let load = "INSERT INTO drafts SELECT large() FROM generate_series(1, 8)";
    assert_eq!(client.extended(load).sync().lines(), ["INSERT 0 8"]);
    assert_eq!(client.extended(load).message(b'H', &[]).sync().lines(), ["ERROR 53200"]);
}
