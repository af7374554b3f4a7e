//! What a client is told when its transaction has taken a row that was not yet committed.

use tidepool_testbed::describe;
use tidepool_txn::MemoryEngine;

use crate::server::TestServer;

#[test]
fn a_follower_whose_outcome_is_unknown_shows_no_balance() {
    let server = TestServer::start();
    let mut client = server.connect();
    client.query("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)").lines();
    server.ask(MemoryEngine::lose_sequencer);
    client.query("BEGIN; UPDATE t SET n = n + 1 WHERE id = 1 RETURNING n; COMMIT").send();
    let mut told = std::iter::from_fn(|| client.receive()).filter_map(|it| describe(&it));
    assert_eq!(told.find(|line| line != "BEGIN").unwrap(), "FATAL 08007");
    assert_eq!(told.next(), None);
}
