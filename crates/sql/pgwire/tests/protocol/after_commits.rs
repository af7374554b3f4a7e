//! No error that says to retry ends a request that has committed, since most drivers report only a request's last error.

use tidepool_testbed::RawClient;

use crate::server::TestServer;

const SAYS_UNDONE: [&str; 5] = ["40001", "40P01", "53100", "57014", "57P03"];
const PAYMENT: [&str; 3] = ["BEGIN", "INSERT INTO payments VALUES (nextval('ids'))", "COMMIT"];

fn bank() -> (TestServer, RawClient) {
    let server = TestServer::start();
    let mut client = server.connect();
    let schema = "CREATE TABLE payments (id int PRIMARY KEY); CREATE SEQUENCE ids;
        CREATE FUNCTION fail(state text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN RAISE USING errcode = state; END $$;
        CREATE PROCEDURE pay() LANGUAGE plpgsql AS $$ BEGIN INSERT INTO payments VALUES (nextval('ids')); COMMIT; END $$";
    client.query(schema).lines();
    (server, client)
}

fn as_string(client: &mut RawClient, statements: &[&str]) -> String {
    client.query(&statements.join("; ")).lines().pop().unwrap()
}

fn as_pipeline(client: &mut RawClient, statements: &[&str]) -> String {
    statements.iter().for_each(|it| _ = client.extended(it));
    client.sync().lines().pop().unwrap()
}

#[test]
fn a_request_that_has_committed_is_not_told_to_retry() {
    let (_server, mut client) = bank();
    for send in [as_string, as_pipeline] {
        for state in SAYS_UNDONE {
            let failure = &format!("SELECT fail('{state}')");
            for (work, tidying) in [
                (&PAYMENT[..], "ROLLBACK"),
                (&[PAYMENT[1], "COMMIT"], "ROLLBACK"),
                (&[PAYMENT[0], PAYMENT[1], "COMMIT AND CHAIN"], "ROLLBACK"),
                (&[PAYMENT[0], PAYMENT[1], "COMMIT", "BEGIN", "ROLLBACK"], "ROLLBACK"),
                (&["BEGIN", "NOTIFY jobs", "COMMIT"], "ROLLBACK"),
                (&["BEGIN", "CREATE TABLE made ()", "COMMIT"], "DROP TABLE made"),
                (&[PAYMENT[0], PAYMENT[1], "PREPARE TRANSACTION 'one'"], "COMMIT PREPARED 'one'"),
            ] {
                assert_eq!(
                    send(&mut client, &[work, &[failure]].concat()),
                    "ERROR 08007",
                    "{work:?}"
                );
                client.query(tidying).lines();
                assert_eq!(send(&mut client, &[failure]), format!("ERROR {state}"), "{work:?}");
            }
        }
    }
}

#[test]
fn nor_is_a_pipeline_whose_statement_commits_by_itself() {
    let (_server, mut client) = bank();
    client.query("BEGIN; INSERT INTO payments VALUES (0); PREPARE TRANSACTION 'one'").lines();
    for work in [
        "COMMIT PREPARED 'one'",
        "CALL pay()",
        "DO $$ BEGIN INSERT INTO payments VALUES (-1); COMMIT; END $$",
        "CREATE INDEX CONCURRENTLY ON payments (id)",
        "CREATE DATABASE other",
    ] {
        assert_eq!(
            as_pipeline(&mut client, &[work, "SELECT fail('40001')"]),
            "ERROR 08007",
            "{work}"
        );
    }
}

#[test]
fn nor_is_one_that_has_built_an_index_beside_a_temporary_table() {
    let (_server, mut client) = bank();
    client.query("CREATE TEMP TABLE progress ()").lines();
    for work in ["CREATE INDEX CONCURRENTLY new ON payments (id)", "DROP INDEX CONCURRENTLY new"] {
        assert_eq!(as_pipeline(&mut client, &[work, "SELECT fail('40001')"]), "ERROR 08007");
    }
}

#[test]
fn a_request_that_has_committed_no_change_is_still_told_to_retry() {
    let (_server, mut client) = bank();
    client.query("CREATE TEMP TABLE own (); INSERT INTO payments VALUES (0)").lines();
    for send in [as_string, as_pipeline] {
        for work in [
            &["BEGIN", "SELECT * FROM payments FOR UPDATE", "COMMIT"][..],
            &["SET application_name = 'teller'", "COMMIT"],
            &["LISTEN jobs", "COMMIT"],
            &["BEGIN", "UPDATE payments SET id = 1 WHERE id = -1", "COMMIT"],
            &[PAYMENT[0], PAYMENT[1], "ROLLBACK"],
            &[PAYMENT[1]],
        ] {
            let request = [work, &["SELECT fail('40001')"]].concat();
            assert_eq!(send(&mut client, &request), "ERROR 40001", "{work:?}");
        }
    }
    assert_eq!(as_pipeline(&mut client, &["DISCARD ALL", "SELECT fail('40001')"]), "ERROR 40001");
}

#[test]
fn other_errors_and_later_requests_are_told_as_they_are() {
    let (_server, mut client) = bank();
    assert_eq!(as_string(&mut client, &[&PAYMENT[..], &["SELECT 1 / 0"]].concat()), "ERROR 22012");
    client.extended(PAYMENT[1]).sync().extended("SELECT fail('40001')").sync();
    assert_eq!([(); 2].map(|()| client.lines().concat()), ["INSERT 0 1", "ERROR 40001"]);
}

/// The second transaction's wrong premise is found when the ReadyForQuery is already in the output.
#[test]
fn a_request_that_runs_again_remembers_its_commit() {
    let (_server, mut client) = bank();
    let guess = "CREATE FUNCTION count_or_fail() RETURNS void LANGUAGE plpgsql AS $$ BEGIN
        UPDATE counters SET count = count + 1 WHERE id = 1;
        IF NOT found THEN RAISE USING errcode = '40001'; END IF; END $$";
    client
        .query(&format!("CREATE TABLE counters (id int PRIMARY KEY, count int); {guess}"))
        .lines();
    for send in [as_string, as_pipeline] {
        let request = [&PAYMENT[..], &["BEGIN", "SELECT count_or_fail()"]].concat();
        assert_eq!(send(&mut client, &request), "ERROR 08007");
        client.query("ROLLBACK").lines();
    }
}
