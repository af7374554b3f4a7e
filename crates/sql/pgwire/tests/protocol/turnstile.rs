//! What gets past admission control while it lets no one in.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::task::{Context, Poll};

use tidepool_pgwire::Turnstile;
use tidepool_testbed::eventually;

use crate::server::TestServer;

#[derive(Default)]
pub struct Barrier {
    is_shut: AtomicBool,
    refusals: AtomicUsize,
}

impl Turnstile for Barrier {
    fn try_enter(&self) -> bool {
        let is_shut = self.is_shut.load(SeqCst);
        self.refusals.fetch_add(is_shut.into(), SeqCst);
        !is_shut
    }

    fn poll_turn(&self, _: &mut Context<'_>) -> Poll<()> {
        Poll::Pending
    }

    fn leave(&self) {}
}

#[test]
fn a_session_that_holds_a_lock_never_queues() {
    let server = TestServer::start();
    let (mut open, mut advisory) = (server.connect(), server.connect());
    open.query("BEGIN").lines();
    advisory.query("SELECT pg_advisory_lock(1)").lines();
    server.barrier.is_shut.store(true, SeqCst);
    assert_eq!(open.query("COMMIT").lines(), ["COMMIT"]);
    assert_eq!(advisory.query("SELECT pg_advisory_unlock(1)").lines().pop().unwrap(), "SELECT 1");
    open.query("BEGIN").send();
    advisory.query("BEGIN").send();
    eventually("both queue", || server.barrier.refusals.load(SeqCst) == 2);
}

/// pgbench, for one, stops all the clients of a thread while one prepares, and they may hold locks.
#[test]
fn preparing_a_statement_does_not_queue() {
    let server = TestServer::start();
    let mut client = server.connect();
    server.barrier.is_shut.store(true, SeqCst);
    assert_eq!(client.parse("one", "SELECT 1").sync().exchange()[0].0, b'1');
    client.extended("SELECT 2").sync().send();
    eventually("it queues", || server.barrier.refusals.load(SeqCst) == 1);
}

#[test]
fn a_cancel_request_or_a_timeout_ends_the_wait() {
    let server = TestServer::start();
    let mut client = server.connect();
    client.query("CREATE TABLE t (id int PRIMARY KEY)").lines();
    let mut impatient = server.connect();
    impatient.query("SET statement_timeout = '1s'").lines();
    server.barrier.is_shut.store(true, SeqCst);

    client.query("INSERT INTO t VALUES (1)").send();
    eventually("it queues", || server.barrier.refusals.load(SeqCst) == 1);
    client.cancel();
    assert_eq!(client.lines(), ["ERROR 57014"]);
    assert_eq!(impatient.query("TABLE t").lines(), ["ERROR 57014"]);
    assert_eq!(server.barrier.refusals.load(SeqCst), 2);
}

#[test]
fn a_timeout_in_the_queue_spares_a_begin_and_fails_what_was_sent_with_it() {
    let server = TestServer::start();
    let mut client = server.connect();
    client.query("CREATE TABLE t (id int PRIMARY KEY)").lines();
    client.query("SET statement_timeout = '1s'").lines();
    server.barrier.is_shut.store(true, SeqCst);

    assert_eq!(client.query("BEGIN").lines(), ["BEGIN"]);
    assert_eq!(client.query("INSERT INTO t VALUES (1); COMMIT").lines(), ["INSERT 0 1", "COMMIT"]);
    assert_eq!(client.query("BEGIN; INSERT INTO t VALUES (2)").lines(), ["BEGIN", "ERROR 57014"]);
    assert_eq!(client.query("COMMIT").lines(), ["ROLLBACK"]);
    client.extended("BEGIN").extended("INSERT INTO t VALUES (3)").extended("COMMIT").sync();
    assert_eq!(client.lines(), ["BEGIN", "ERROR 57014"]);
}
