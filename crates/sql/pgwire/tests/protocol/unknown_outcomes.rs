//! A session that can't know whether its own state has changed must end.

use tidepool_txn::MemoryEngine;

use crate::server::TestServer;

#[test]
fn an_unknown_outcome_ends_only_a_session_whose_state_depends_on_it() {
    let staged = "CREATE TEMP TABLE staged (id int)";
    let emptied = "CREATE TEMP TABLE staged (id int) ON COMMIT DELETE ROWS";
    let mut wrong = Vec::new();
    for (before, change, ending, severity) in [
        (staged, "TRUNCATE staged", "COMMIT", "FATAL"),
        (staged, "DROP TABLE staged", "COMMIT", "FATAL"),
        (emptied, "INSERT INTO staged VALUES (1)", "COMMIT", "FATAL"),
        ("", staged, "COMMIT", "FATAL"),
        ("", "SET search_path = other", "COMMIT", "FATAL"),
        ("", "SET search_path = other", "PREPARE TRANSACTION 'one'", "FATAL"),
        ("", "LISTEN news", "COMMIT", "FATAL"),
        ("LISTEN news", "UNLISTEN news", "COMMIT", "FATAL"),
        ("", "DECLARE kept CURSOR WITH HOLD FOR SELECT 1", "COMMIT", "FATAL"),
        (staged, "INSERT INTO staged VALUES (1)", "COMMIT", "ERROR"),
        ("", "SET LOCAL search_path = other", "COMMIT", "ERROR"),
        ("LISTEN news", "NOTIFY news", "COMMIT", "ERROR"),
    ] {
        let server = TestServer::start();
        let (mut client, mut listener) = (server.connect(), server.connect());
        // A channel's first LISTEN on a node needs a commit of its own, which would fail first.
        listener.query("LISTEN news").lines();
        client.query(&format!("CREATE TABLE ledger (id int); {before}")).lines();
        client.query(&format!("BEGIN; INSERT INTO ledger VALUES (1); {change}")).lines();
        server.ask(MemoryEngine::lose_sequencer);
        let answer = client.query(ending).lines();
        if answer != [format!("{severity} 08007")] {
            wrong.push((change, ending, answer));
        }
    }
    assert!(wrong.is_empty(), "{wrong:#?}");
}
