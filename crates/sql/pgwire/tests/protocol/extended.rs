//! Statements, portals, pipelines, COPY and cancelling, message by message.

use std::time::Duration;

use tidepool_testbed::{RawClient, describe, eventually};
use tidepool_txn::MemoryEngine;

use crate::server::{TestServer, on_both};

/// The type bytes of the answer.
fn kinds(client: &mut RawClient) -> String {
    client.exchange().iter().map(|message| char::from(message.0)).collect()
}

fn bank() -> (TestServer, RawClient) {
    let server = TestServer::start();
    let mut client = server.connect();
    client.query("CREATE TABLE t (id int PRIMARY KEY, n int CHECK (n >= 0))").lines();
    client.query("INSERT INTO t SELECT generate_series(1, 3), 10").lines();
    (server, client)
}

#[test]
fn statements_and_portals_are_described_and_closed() {
    let (_server, mut client) = bank();
    client.parse("find", "SELECT n FROM t WHERE id = $1").message(b'D', b"Sfind\0").sync();
    let answer = client.exchange();
    assert_eq!(answer[1], (b't', vec![0, 1, 0, 0, 0, 23]));
    assert!(answer[2].1.starts_with(b"\0\x01n\0"));
    client.bind("p", "find", &["1"]).message(b'D', b"Pp\0").execute("p", 0).execute("p", 0);
    assert_eq!(kinds(client.message(b'C', b"Sfind\0").sync()), "2TDCC3Z");
    assert_eq!(
        kinds(client.parse("", "").bind("", "", &[]).message(b'D', b"P\0").execute("", 0).sync()),
        "12nIZ"
    );
    assert_eq!(client.bind("", "find", &["1"]).execute("", 0).sync().lines(), ["ERROR 26000"]);
    assert_eq!(client.execute("p", 0).sync().lines(), ["ERROR 34000"]);
    assert_eq!(client.parse("", "SELECT 1; SELECT 2").sync().lines(), ["ERROR 42601"]);
    assert_eq!(
        client.parse("x", "SELECT 1").parse("x", "SELECT 1").sync().lines(),
        ["ERROR 42P05"]
    );
    assert_eq!(client.bind("", "x", &["1"]).sync().lines(), ["ERROR 08P01"]);
    assert_eq!(
        client.parse("", "SELECT $1::int").bind("", "", &["x"]).sync().lines(),
        ["ERROR 22P02"]
    );
}

#[test]
fn a_portal_keeps_its_name_until_its_failed_transaction_ends() {
    let (_server, mut client) = bank();
    client.extended("BEGIN").parse("", "SELECT id FROM t").bind("p", "", &[]);
    assert_eq!(client.extended("SELECT 1 / 0").sync().lines(), ["BEGIN", "ERROR 22012"]);
    assert_eq!(client.execute("p", 0).sync().lines(), ["ERROR 25P02"]);
    assert_eq!(client.parse("", "ROLLBACK").bind("p", "", &[]).sync().lines(), ["ERROR 42P03"]);
    assert_eq!(client.extended("ROLLBACK").sync().lines(), ["ROLLBACK"]);
    assert_eq!(client.execute("p", 0).sync().lines(), ["ERROR 34000"]);
}

#[test]
fn a_portal_is_read_in_parts() {
    let (_server, mut client) = bank();
    client.extended("BEGIN").parse("", "SELECT id FROM t ORDER BY id").bind("p", "", &[]);
    assert_eq!(client.execute("p", 2).sync().lines(), ["BEGIN", "(1)", "(2)", "(suspended)"]);
    client.parse("", "DELETE FROM t RETURNING n").bind("", "", &[]).execute("", 1);
    assert_eq!(client.execute("p", 2).sync().lines(), ["(10)", "(suspended)", "(3)", "SELECT 1"]);
    assert_eq!(
        client.query("COMMIT; SELECT count(*) FROM t").lines(),
        ["COMMIT", "(0)", "SELECT 1"]
    );
}

#[test]
fn a_driver_exchanges_binary_values() {
    let (server, _) = bank();
    let url = format!(
        "host=127.0.0.1 port={} user=tidepool password='{}'",
        server.port,
        crate::server::PASSWORD
    );
    let mut client =
        tidepool_testbed::Client::connect(&url, tidepool_testbed::postgres::NoTls).unwrap();
    let row = client
        .query_one("SELECT n + $1, $2::text, NULL::int8 FROM t WHERE id = $3", &[&5, &"é", &2])
        .unwrap();
    assert_eq!((row.get(0), row.get(1), row.get(2)), (15, "é", None::<i64>));
    let error = client.batch_execute("SELECT 'é'; SELECT nothing").unwrap_err();
    let position = error.as_db_error().unwrap().position();
    assert_eq!(position, Some(&tidepool_testbed::postgres::error::ErrorPosition::Original(20)));
}

#[test]
fn a_transfer_whose_commit_is_in_hand_is_one_request() {
    let (server, mut client) = bank();
    let statements = [
        "BEGIN",
        "UPDATE t SET n = n - 1 WHERE id = 1",
        "UPDATE t SET n = n + 1 WHERE id = 2",
        "INSERT INTO t VALUES ((random() * 1e9)::int, 0)",
        "COMMIT",
    ];
    let body = statements[1..4].join(";");
    client
        .query(&format!(
            "CREATE FUNCTION transfer() RETURNS void LANGUAGE plpgsql AS 'BEGIN {body}; END'"
        ))
        .lines();
    let styles: [&dyn Fn(&mut RawClient); 3] = [
        &|client| _ = client.query(&statements.join(";")),
        &|client| _ = statements.into_iter().fold(client, RawClient::extended).sync(),
        &|client| _ = client.query("SELECT transfer()"),
    ];
    client.query("SELECT 1").lines();
    for style in styles {
        let before = server.ask(MemoryEngine::requests);
        style(&mut client);
        assert!(client.lines().iter().all(|line| !line.starts_with("ERROR")));
        assert_eq!(server.ask(MemoryEngine::requests) - before, 1);
    }
}

#[test]
fn the_rest_of_an_open_transaction_is_one_request_if_its_commit_is_in_hand() {
    let (server, mut client) = bank();
    let statements = [
        "UPDATE t SET n = 5 WHERE id = 1",
        "UPDATE t SET n = n + 1 WHERE id = 2",
        "INSERT INTO t VALUES ((random() * 1e9)::int, 0)",
        "COMMIT",
    ];
    let styles: [&dyn Fn(&mut RawClient); 2] =
        [&|client| _ = client.query(&statements.join(";")), &|client| {
            _ = statements.into_iter().fold(client, RawClient::extended).sync()
        }];
    for style in styles {
        client.query("BEGIN; SELECT n FROM t WHERE id = 1 FOR UPDATE").lines();
        let before = server.ask(MemoryEngine::requests);
        style(&mut client);
        assert_eq!(client.lines(), ["UPDATE 1", "UPDATE 1", "INSERT 0 1", "COMMIT"]);
        assert_eq!(server.ask(MemoryEngine::requests) - before, 1);
    }
}

#[test]
fn assumptions_are_settled_in_one_request_along_with_the_next_lock() {
    let (server, mut client) = bank();
    for statements in [
        "UPDATE t SET n = n + 1 WHERE id = 1; INSERT INTO t VALUES (7, 0); UPDATE t SET n = n + 1 WHERE id = 2",
        "INSERT INTO t VALUES (7, 0); SELECT n FROM t WHERE id = 1 FOR UPDATE",
    ] {
        client.query("BEGIN").lines();
        let before = server.ask(MemoryEngine::requests);
        assert!(client.query(statements).lines().iter().all(|line| !line.starts_with("ERROR")));
        assert_eq!(server.ask(MemoryEngine::requests) - before, 1);
        client.query("ROLLBACK").lines();
    }
}

#[test]
fn a_conflict_clause_costs_no_request_while_conflicts_are_rare() {
    let (server, mut client) = bank();
    let mut insert = |id: i32| {
        let before = server.ask(MemoryEngine::requests);
        let sql = format!("INSERT INTO t VALUES ({id}, 0) ON CONFLICT DO NOTHING");
        let answer = client.query(&sql).lines().remove(0);
        (answer == "INSERT 0 1", server.ask(MemoryEngine::requests) - before)
    };
    assert_eq!(insert(10), (true, 1));
    // A refused commit and its letting go, and then a lock and an unlock. The next time it doesn't guess.
    assert_eq!([insert(10), insert(10)], [(false, 4), (false, 2)]);
    assert!((100..132).all(|id| insert(id) == (true, 2)));
    assert_eq!(insert(11), (true, 1));
}

#[test]
fn a_statement_that_keeps_guessing_wrong_stops_guessing() {
    let (server, mut client) = bank();
    let mut requests_for = |id: i32| {
        let before = server.ask(MemoryEngine::requests);
        (0..100).for_each(|_| {
            _ = client.query(&format!("UPDATE t SET n = n + 1 WHERE id = {id}")).lines()
        });
        server.ask(MemoryEngine::requests) - before
    };
    requests_for(1);
    // A miss is a reservation, a lock and an unlock, and a wrong guess adds a commit and its letting go.
    let misses = requests_for(404);
    assert!((0..15).any(|wrong_guesses| misses == 300 + 2 * wrong_guesses), "{misses}");
    requests_for(1);
    assert_eq!(requests_for(1), 100);
}

#[test]
fn a_pipeline_that_arrives_in_pieces_gets_true_answers() {
    let (_server, mut client) = bank();
    let statements = [
        "BEGIN",
        "UPDATE t SET n = n + 1 WHERE id = 9",
        "UPDATE t SET n = n + 1 WHERE id = 1",
        "COMMIT",
    ];
    let bytes = statements.into_iter().fold(&mut client, RawClient::extended).sync().take_unsent();
    for cut in (1..bytes.len()).step_by(7) {
        assert!(client.bytes(&bytes[..cut]).send().is_silent_for(Duration::from_millis(1)));
        assert_eq!(
            client.bytes(&bytes[cut..]).lines(),
            ["BEGIN", "UPDATE 0", "UPDATE 1", "COMMIT"]
        );
    }
    client.extended(statements[1]).message(b'H', &[]).send();
    let flushed: Vec<_> = (0..3).filter_map(|_| describe(&client.receive().unwrap())).collect();
    assert_eq!(flushed, ["UPDATE 0"]);
}

#[test]
fn a_recovery_is_hidden_only_from_a_client_that_has_heard_nothing() {
    let (server, mut client) = bank();
    let (mut holder, mut locker) = (server.connect(), server.connect());
    locker.query("SELECT pg_advisory_lock(1)").lines();
    holder.query("BEGIN; UPDATE t SET n = 0 WHERE id = 1").lines();
    client.query("UPDATE t SET n = n + 5 WHERE id = 1").send();
    eventually("it waits", || server.ask(MemoryEngine::waiting) == 1);
    server.ask(MemoryEngine::recover);
    assert_eq!(client.lines(), ["UPDATE 1"]);
    assert_eq!(holder.query("COMMIT").lines(), ["ERROR 40001"]);
    assert_eq!(
        holder.query("SELECT n, pg_try_advisory_lock(1) FROM t WHERE id = 1").lines(),
        ["(15, t)", "SELECT 1"]
    );
    assert_eq!(locker.query("SELECT 1").lines(), ["FATAL 57P01"]);
}

#[test]
fn a_commit_is_acknowledged_before_the_loss_of_advisory_locks_is_told() {
    let (server, _) = bank();
    for flushes in [false, true] {
        let mut locker = server.connect();
        locker.query("SELECT pg_advisory_lock(1)").lines();
        locker.query("BEGIN; UPDATE t SET n = n + 1 WHERE id = 1").lines();
        server.ask(MemoryEngine::recover_after_next_commit);
        locker.extended("COMMIT");
        if flushes {
            locker.message(b'H', &[]);
        }
        assert_eq!(locker.message(b'S', &[]).lines(), ["COMMIT"]);
        assert_eq!(locker.message(b'S', &[]).lines(), ["FATAL 57P01"]);
    }
}

#[test]
fn a_cancel_does_not_hide_the_loss_of_advisory_locks() {
    let (server, mut watcher) = bank();
    let mut locker = server.connect();
    locker.query("SELECT pg_advisory_lock(1)").lines();
    locker.query("SELECT pg_advisory_lock(2), pg_sleep(100)").send();
    eventually("it sleeps", || {
        watcher.query("SELECT pg_try_advisory_xact_lock(2)").lines()[0] == "(f)"
    });
    server.ask(MemoryEngine::recover);
    locker.cancel();
    assert_eq!(locker.lines(), ["FATAL 57P01"]);
}

#[test]
fn one_of_two_deadlocked_transactions_fails() {
    let (server, mut first) = bank();
    let mut second = server.connect();
    first.query("BEGIN; UPDATE t SET n = 1 WHERE id = 1").lines();
    second.query("BEGIN; UPDATE t SET n = 2 WHERE id = 2").lines();
    first.query("UPDATE t SET n = 1 WHERE id = 2").send();
    eventually("it waits", || server.ask(MemoryEngine::waiting) == 1);
    assert_eq!(second.query("UPDATE t SET n = 2 WHERE id = 1").lines(), ["ERROR 40P01"]);
    assert_eq!(first.lines(), ["UPDATE 1"]);
}

#[test]
fn a_statement_is_cancelled_whether_it_waits_or_computes() {
    let (server, mut client) = bank();
    let mut holder = server.connect();
    holder.query("BEGIN; UPDATE t SET n = 0 WHERE id = 1").lines();
    for sql in [
        "UPDATE t SET n = n + 1 WHERE id = 1",
        "DO 'BEGIN LOOP END LOOP; END'",
        "SELECT count(*) FROM generate_series(1, 1e15::int8)",
    ] {
        client.query(sql).send();
        // The thread serves others meanwhile.
        assert_eq!(holder.query("SELECT 1").lines(), ["(1)", "SELECT 1"]);
        eventually("it is cancelled", || {
            client.cancel();
            !client.is_silent_for(Duration::from_millis(200))
        });
        assert_eq!(client.lines(), ["ERROR 57014"]);
    }
    client.cancel();
    assert_eq!(client.query("SELECT count(*) FROM t").lines(), ["(3)", "SELECT 1"]);
}

#[test]
fn copy_goes_both_ways_and_can_fail() {
    let (_server, mut client) = bank();
    client.query("COPY t FROM STDIN; COPY (SELECT * FROM t WHERE id > 3) TO STDOUT");
    client.message(b'd', b"4\t4").message(b'd', b"0\n5\t50\n").message(b'c', &[]);
    assert_eq!(client.lines(), ["COPY 2", "4\t40", "5\t50", "COPY 2"]);
    client
        .extended("COPY t FROM STDIN")
        .sync()
        .message(b'd', b"6\t60\n")
        .message(b'f', b"no\0")
        .sync();
    assert_eq!(client.lines(), ["ERROR 57014"]);
    client
        .query("COPY t FROM STDIN")
        .message(b'd', b"7\tseven\n")
        .message(b'd', b"8\t80\n")
        .message(b'c', &[]);
    assert_eq!(client.lines(), ["ERROR 22P02"]);
    assert_eq!(client.query("SELECT count(*) FROM t").lines(), ["(5)", "SELECT 1"]);
}

#[test]
fn an_answer_is_sent_while_a_later_request_waits() {
    let (server, mut holder) = bank();
    holder.query("BEGIN; SELECT FROM t WHERE id = 2 FOR UPDATE").lines();
    let mut client = server.connect();
    client.extended("BEGIN").extended("UPDATE t SET n = n + 1 WHERE id = 1").sync();
    client.extended("SELECT FROM t WHERE id = 2 FOR UPDATE").sync();
    assert_eq!(client.lines(), ["BEGIN", "UPDATE 1"]);
    holder.query("COMMIT").lines();
    assert_eq!(client.lines(), ["()", "SELECT 1"]);
}

#[test]
fn an_endless_result_streams_and_waits_for_its_reader() {
    let (server, mut client) = bank();
    client.query("SELECT generate_series(1, 1e15::int8)").send();
    assert!((0..100_000).all(|_| client.receive().is_some()));
    assert_eq!(server.connect().query("SELECT 1").lines(), ["(1)", "SELECT 1"]);
}

#[test]
fn draining_lets_open_transactions_finish() {
    let (server, mut idle) = bank();
    let mut busy = server.connect();
    busy.query("BEGIN; DELETE FROM t").lines();
    server.start_draining(Duration::from_secs(600));
    assert_eq!(idle.lines(), ["FATAL 57P03"]);
    assert_eq!(RawClient::log_in(server.port, "tidepool", "any").err().unwrap(), "FATAL 57P03");
    assert_eq!(busy.query("COMMIT").lines(), ["COMMIT"]);
    assert_eq!(busy.lines(), ["FATAL 57P03"]);

    let (server, mut slow) = bank();
    slow.query("BEGIN").lines();
    server.start_draining(Duration::ZERO);
    assert_eq!(slow.query("SELECT pg_sleep(600)").lines(), ["FATAL 57P01"]);
}

/// JDBC gives that type to each parameter that is only registered for output.
#[test]
fn a_void_parameter_stands_for_a_procedures_output() {
    const VOID: u32 = 2278;
    on_both(|connect| {
        let mut client = connect();
        let schema = "CREATE PROCEDURE pay(amount numeric) LANGUAGE sql AS '';
            CREATE PROCEDURE pay(amount int, OUT receipt text) LANGUAGE sql AS 'SELECT $1::text';
            CREATE FUNCTION quote(amount int, OUT fee int) RETURN amount * 2";
        client.query(schema).lines();
        for (sql, wanted) in [
            ("CALL pay($1, $2)", "(5)"),
            ("CALL pay($1, receipt => $2)", "(5)"),
            ("SELECT * FROM quote($1, $2)", "(10)"),
        ] {
            let types = [[0, 2].as_slice(), &23_u32.to_be_bytes(), &VOID.to_be_bytes()].concat();
            client.message(b'P', &[b"\0", sql.as_bytes(), b"\0", &types].concat());
            let answer = client.bind("", "", &["5", ""]).execute("", 0).sync().lines();
            assert_eq!(answer[0], wanted, "{sql}");
        }
    });
}
