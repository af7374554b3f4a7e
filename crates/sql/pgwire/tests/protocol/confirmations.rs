//! No answer leaves until the node has proof that it was a member after all that the answer rests on.

use std::time::Duration;

use tidepool_testbed::{RawClient, describe, eventually};
use tidepool_txn::MemoryEngine;

use crate::server::TestServer;

fn unconfirmed(preparation: &str) -> (TestServer, RawClient) {
    let server = TestServer::start();
    let mut client = server.connect();
    client.query(&format!("CREATE TABLE t (id int PRIMARY KEY); {preparation}")).lines();
    server.ask(MemoryEngine::hold_confirmations);
    (server, client)
}

fn await_answer(server: &TestServer) {
    eventually("an answer waits", || server.ask(MemoryEngine::is_confirmation_awaited));
}

#[test]
fn what_cannot_be_confirmed_is_replaced_by_a_refusal_that_is_true() {
    for (preparation, request, told) in [
        ("SELECT pg_advisory_lock(1)", "INSERT INTO t VALUES (1)", "FATAL 08007"),
        ("", "SELECT FROM t", "FATAL 57P03"),
        ("", "SELECT FROM missing", "FATAL 57P03"),
        ("", "COPY t FROM STDIN", "FATAL 57P03"),
        ("", "SELECT repeat('x', 1000) FROM generate_series(1, 1000)", "FATAL 57P03"),
        (
            "",
            "DO $$ BEGIN RAISE NOTICE 'x'; PERFORM pg_sleep(0.01); EXCEPTION WHEN OTHERS THEN END $$",
            "FATAL 57P03",
        ),
        ("SELECT pg_advisory_lock(1)", "BEGIN", "FATAL 57P01"),
        ("", "BEGIN; INSERT INTO t VALUES (1); COMMIT; SELECT FROM t", "FATAL 08007"),
    ] {
        let (server, mut client) = unconfirmed(preparation);
        client.query(request).send();
        await_answer(&server);
        server.ask(|it| it.release_confirmations(true));
        assert_eq!(client.lines(), [told], "{request}");
    }
}

#[test]
fn a_begin_and_a_rollback_need_no_confirmation() {
    let (_server, mut client) = unconfirmed("");
    assert_eq!(client.query("BEGIN").lines(), ["BEGIN"]);
    assert_eq!(client.extended("ROLLBACK").sync().lines(), ["ROLLBACK"]);
}

const HOLDING: &str = "ALTER TABLE t ADD n int; INSERT INTO t VALUES (1, 0), (2, 0); COMMIT;
    BEGIN; SELECT FROM t WHERE id = 1 FOR UPDATE; UPDATE t SET n = 1 WHERE id = 1";

/// Its client may act on the count outside the database, as the holder of a mutex does.
#[test]
fn any_outcome_of_a_write_to_a_held_row_needs_one() {
    for (request, told) in [
        ("UPDATE t SET n = 2 WHERE id = 1", "FATAL 57P03"),
        ("UPDATE t SET n = 2 WHERE id = 2 AND n::text = '0'", "FATAL 57P03"),
        ("UPDATE t SET n = 2 WHERE id = 1 AND n = 7", "FATAL 57P03"),
        ("UPDATE t SET n = 2 WHERE id = 1 RETURNING n", "FATAL 57P03"),
        ("UPDATE t SET n = 1 / (n - 1) WHERE id = 1", "FATAL 57P03"),
        ("UPDATE t SET n = 2 WHERE id = 1; COMMIT; BEGIN", "FATAL 08007"),
    ] {
        let (server, mut client) = unconfirmed(HOLDING);
        client.query(request).send();
        await_answer(&server);
        server.ask(|it| it.release_confirmations(true));
        assert_eq!(client.lines(), [told], "{request}");
    }
}

#[test]
fn the_wait_does_not_count_as_the_clients_idleness() {
    let (server, mut client) = unconfirmed("BEGIN");
    client.query("SET idle_in_transaction_session_timeout = 10; SELECT 1").send();
    await_answer(&server);
    assert!(client.is_silent_for(Duration::from_millis(100)));
    server.ask(|it| it.release_confirmations(false));
    assert_eq!(client.lines(), ["SET", "(1)", "SELECT 1"]);
}

/// The rows were read before the eviction, and the Sync that asks for them comes after the node has joined again.
#[test]
fn later_input_does_not_vouch_for_what_was_made_of_earlier() {
    let (server, mut client) = unconfirmed("");
    let before = server.ask(MemoryEngine::requests);
    client.extended("BEGIN").sync().extended("SELECT count(*) FROM t");
    assert_eq!(client.lines(), ["BEGIN"]);
    eventually("it has read", || server.ask(MemoryEngine::requests) > before);
    server.ask(|it| it.release_confirmations(true));
    let answers = client.sync().exchange();
    assert_eq!(Vec::from_iter(answers.iter().filter_map(describe)), ["FATAL 57P03"]);
}

/// What the waiter is told, if the node is confirmed only up to some time in its wait.
fn told_after_a_wait(lock: &str, request: &str) -> Vec<String> {
    let server = TestServer::start();
    let (mut holder, mut waiter) = (server.connect(), server.connect());
    holder.query("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)").lines();
    holder.query(lock).lines();
    waiter.query(request).send();
    eventually("it waits", || server.ask(MemoryEngine::waiting) == 1);
    server.ask(MemoryEngine::confirm_nothing_later);
    drop(holder);
    waiter.lines()
}

#[test]
fn what_follows_a_wait_needs_a_proof_from_after_it() {
    const ADVISORY: &str = "SELECT pg_advisory_lock(1)";
    let in_block =
        "DO $$ BEGIN UPDATE t SET n = 1; COMMIT; PERFORM pg_advisory_xact_lock(1); END $$";
    let amid_rows = "SELECT repeat('x', 1000), CASE WHEN i = 500 THEN pg_advisory_xact_lock(1) END
        FROM generate_series(1, 1000) i";
    for (request, last) in [(ADVISORY, "FATAL 57P01"), (in_block, "FATAL 08007")] {
        assert_eq!(told_after_a_wait(ADVISORY, request), [last], "{request}");
    }
    let told = told_after_a_wait(ADVISORY, amid_rows);
    assert!(told.len() <= 500 && told.ends_with(&["FATAL 57P03".into()]), "{} lines", told.len());
}

/// The engine confirms its own commits, which this one leaves out.
#[test]
fn a_logged_commit_asks_for_no_later_proof() {
    let request = "SELECT FROM pg_advisory_xact_lock(1); UPDATE t SET n = 1";
    let told = told_after_a_wait("SELECT pg_advisory_lock(1)", request);
    assert_eq!(told.last().unwrap(), "UPDATE 1");
}

/// What is told last, if the node is confirmed only up to some time in the request's first wait for rows.
fn told_after_a_read(preparation: &str, request: &str) -> String {
    let server = TestServer::start();
    let mut client = server.connect();
    let schema = "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0), (2, 0)";
    for sql in [schema, preparation, request] {
        client.query(sql).lines();
    }
    server.ask(MemoryEngine::hold_reads);
    client.query(request).send();
    eventually(&format!("{request} reads"), || server.ask(MemoryEngine::is_read_held));
    server.ask(MemoryEngine::confirm_nothing_later);
    server.ask(MemoryEngine::release_reads);
    client.lines().pop().unwrap()
}

#[test]
fn a_proof_may_go_beside_the_reads_of_a_query() {
    for preparation in ["", "BEGIN", "BEGIN ISOLATION LEVEL REPEATABLE READ"] {
        for query in ["SELECT n FROM t WHERE id = 1", "SELECT sum(n) FROM t"] {
            assert_eq!(told_after_a_read(preparation, query), "SELECT 1", "{preparation}; {query}");
        }
    }
}

#[test]
fn but_it_covers_no_later_wait_or_lock() {
    for request in [
        "SELECT n, pg_sleep(0.01) FROM t WHERE id = 1",
        "SELECT pg_advisory_xact_lock(n) FROM t WHERE id = 1",
        "SELECT FROM t WHERE n = 0 FOR UPDATE",
        "SELECT n FROM t WHERE id = 1; SELECT pg_sleep(0.01)",
    ] {
        assert_eq!(told_after_a_read("", request), "FATAL 57P03", "{request}");
    }
}

#[test]
fn the_stores_are_asked_during_a_read_only_if_no_commit_will_do_so() {
    for (request, is_asked) in [
        ("SELECT n FROM t WHERE id = 1", true),
        ("UPDATE t SET n = 1 WHERE n = 0", false),
        ("SELECT n FROM t WHERE id = 1; UPDATE t SET n = 1 WHERE id = 2", false),
    ] {
        let (server, mut client) = unconfirmed("ALTER TABLE t ADD n int");
        server.ask(|it| it.release_confirmations(false));
        client.query(request).lines();
        server.ask(MemoryEngine::hold_confirmations);
        server.ask(MemoryEngine::hold_reads);
        client.query(request).send();
        eventually("it reads", || server.ask(MemoryEngine::is_read_held));
        assert_eq!(server.ask(MemoryEngine::is_confirmation_awaited), is_asked, "{request}");
    }
}
