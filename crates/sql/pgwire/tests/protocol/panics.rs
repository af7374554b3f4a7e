//! A bug in SQL ends the session that met it, and nothing else.

use tidepool_catalog::{Column, ObjectId, VirtualTable};
use tidepool_pgwire::ClientOptions;
use tidepool_testbed::{RawClient, describe};
use tidepool_types::Type;

use crate::server::TestServer;

/// A server on which reading the view `bug` panics.
fn buggy_server() -> TestServer {
    let mut server = TestServer::with_views(ClientOptions::default(), || {
        vec![
            VirtualTable {
                id: ObjectId(15999),
                schema: ObjectId::SYSTEM_SCHEMA,
                name: "bug".to_owned(),
                columns: vec![Column::new("n".to_owned(), Type::Int4)],
                shows_catalog: false,
            }
            .with_rows(|_| Box::pin(async { panic!("a planted bug") })),
        ]
    });
    server.expected_panics = 1;
    let mut client = server.connect();
    client.query("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)").lines();
    server
}

fn last_words(client: &mut RawClient) -> Vec<String> {
    client.send();
    std::iter::from_fn(|| client.receive()).filter_map(|message| describe(&message)).collect()
}

#[test]
fn a_panic_rolls_back_and_frees_the_locks() {
    let server = buggy_server();
    let (mut victim, mut other) = (server.connect(), server.connect());
    victim.query("BEGIN; UPDATE t SET n = 1; SELECT pg_advisory_lock(1)").lines();
    assert_eq!(last_words(victim.query("SELECT * FROM bug")), ["FATAL XX000"]);

    let after = "SELECT n, pg_try_advisory_lock(1) FROM t FOR UPDATE NOWAIT";
    assert_eq!(other.query(after).lines(), ["(0, t)", "SELECT 1"]);
}

#[test]
fn a_panic_keeps_the_answers_that_are_true_and_no_guesses() {
    let server = buggy_server();
    let mut client = server.connect();
    client.query("INSERT INTO t VALUES (2, 0)");
    // This insert only assumes that its key is free.
    client.query("INSERT INTO t VALUES (1, 0); SELECT * FROM bug");
    assert_eq!(last_words(&mut client), ["INSERT 0 1", "FATAL XX000"]);
    assert_eq!(server.connect().query("SELECT count(*) FROM t").lines(), ["(2)", "SELECT 1"]);
}
