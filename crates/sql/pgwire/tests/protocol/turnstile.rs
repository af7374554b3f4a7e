//! What gets past admission control while it lets no one in.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::task::{Context, Poll};
use std::time::Duration;

use tidepool_pgwire::{ClientOptions, Server, Turnstile};
use tidepool_testbed::{RawClient, eventually};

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

    fn poll_turn(&self, context: &mut Context<'_>) -> Poll<()> {
        let waker = context.waker().clone();
        tokio::spawn(async move {
            tokio::time::sleep(Duration::from_millis(5)).await;
            waker.wake()
        });
        if self.is_shut.load(SeqCst) { Poll::Pending } else { Poll::Ready(()) }
    }

    fn leave(&self) {}
}

#[test]
fn a_session_that_holds_a_lock_never_queues() {
    let server = TestServer::start();
    let (mut open, mut advisory) = (server.connect(), server.connect());
    open.query("BEGIN; SELECT").lines();
    advisory.query("SELECT pg_advisory_lock(1)").lines();
    server.barrier.is_shut.store(true, SeqCst);
    assert_eq!(open.query("SELECT 1").lines().pop().unwrap(), "SELECT 1");
    assert_eq!(open.query("COMMIT").lines(), ["COMMIT"]);
    assert_eq!(advisory.query("SELECT pg_advisory_unlock(1)").lines().pop().unwrap(), "SELECT 1");
    open.query("BEGIN; SELECT").send();
    advisory.query("BEGIN; SELECT").send();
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

    assert_eq!(client.query("/* it waits */ BEGIN").lines(), ["BEGIN"]);
    assert_eq!(client.query("INSERT INTO t VALUES (4); COMMIT").lines(), ["ERROR 57014"]);
    assert_eq!(client.query("ROLLBACK").lines(), ["ROLLBACK"]);
    assert_eq!(client.query("BEGIN; INSERT INTO t VALUES (2)").lines(), ["BEGIN", "ERROR 57014"]);
    assert_eq!(client.query("COMMIT").lines(), ["ROLLBACK"]);
    client.extended("BEGIN").extended("INSERT INTO t VALUES (3)").extended("COMMIT").sync();
    assert_eq!(client.lines(), ["BEGIN", "ERROR 57014"]);
}

#[test]
fn after_a_lone_begin_the_first_statement_queues_and_can_be_cancelled() {
    let server = TestServer::start();
    let mut client = server.connect();
    client.parse("begin", "BEGIN").parse("rollback", "ROLLBACK").sync().exchange();
    server.barrier.is_shut.store(true, SeqCst);
    let spellings: [fn(&mut RawClient, &str); 3] = [
        |client, word| _ = client.query(word),
        |client, word| _ = client.extended(word).sync(),
        |client, word| _ = client.bind("", word, &[]).execute("", 0).sync(),
    ];
    for (earlier, add) in spellings.into_iter().enumerate() {
        for word in ["begin", "rollback", "begin"] {
            add(&mut client, word);
            assert_eq!(client.lines(), [word.to_uppercase()]);
        }
        client.query("SELECT 1").send();
        eventually("it queues", || server.barrier.refusals.load(SeqCst) == earlier + 1);
        client.cancel();
        assert_eq!(client.lines(), ["ERROR 57014"]);
        client.query("ROLLBACK").lines();
    }
}

#[test]
fn a_pools_empty_query_does_not_queue() {
    let server = TestServer::start();
    let mut client = server.connect();
    server.barrier.is_shut.store(true, SeqCst);
    client.query("").exchange();
    client.query("-- ping").exchange();
    client.extended("").sync().exchange();
    client.extended("").extended("SELECT 1").sync().send();
    eventually("only that queues", || server.barrier.refusals.load(SeqCst) == 1);
}

#[test]
fn a_request_never_begins_once_its_client_has_waited_and_hung_up() {
    let server = TestServer::start();
    let mut observer = server.connect();
    observer.query("CREATE TABLE t (id int PRIMARY KEY)").lines();
    let [mut silent, mut polite, mut hasty] = [(); 3].map(|()| server.connect());
    let wait_for_sessions = |count| eventually("they have gone", || server.connections() == count);
    server.barrier.is_shut.store(true, SeqCst);
    // It never meant to wait for the answer.
    hasty.query("INSERT INTO t VALUES (1)").message(b'X', &[]).send();
    drop(hasty);
    silent.query("INSERT INTO t VALUES (2)").send();
    polite.query("INSERT INTO t VALUES (3)").send();
    eventually("all queue", || server.barrier.refusals.load(SeqCst) == 3);
    assert!(silent.is_silent_for(Duration::from_millis(200)));
    polite.message(b'X', &[]).send();
    drop((silent, polite));
    wait_for_sessions(2);
    server.barrier.is_shut.store(false, SeqCst);
    wait_for_sessions(1);
    assert_eq!(observer.query("TABLE t").lines(), ["(1)", "SELECT 1"]);
}

#[test]
fn a_long_pipeline_is_given_up_like_a_short_one() {
    let server = TestServer::start();
    let mut observer = server.connect();
    observer.query("CREATE TABLE t (id int)").lines();
    let [mut cancelling, mut leaving] = [(); 2].map(|()| server.connect());
    server.barrier.is_shut.store(true, SeqCst);
    let insert = format!("INSERT INTO t VALUES (1) /* {} */", "x".repeat(3000));
    cancelling.extended("BEGIN").send();
    (0..100).for_each(|_| _ = leaving.extended(&insert));
    leaving.sync().send();
    eventually("both queue", || server.barrier.refusals.load(SeqCst) == 2);
    cancelling.cancel();
    assert!(leaving.is_silent_for(Duration::from_millis(200)));
    drop(leaving);
    cancelling.extended(&insert).extended("COMMIT").sync();
    assert_eq!(cancelling.lines(), ["BEGIN", "ERROR 57014"]);
    eventually("the other has gone", || server.connections() == 2);
    server.barrier.is_shut.store(false, SeqCst);
    assert_eq!(observer.query("TABLE t").lines(), ["SELECT 0"]);
}

#[tokio::test]
async fn a_login_stops_waiting_for_its_turn_when_its_client_hangs_up() {
    let server = Server::new(&ClientOptions::default()).unwrap();
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut client = RawClient::open(listener.local_addr().unwrap().port());
    client.packet(b"\0\x03\0\0user\0anyone\0\0").send();
    let arrival = server.greet(listener.accept().await.unwrap().0, None).await.unwrap();
    let wait = |millis| arrival.wait_for(tokio::time::sleep(Duration::from_millis(millis)));
    client.bytes(b"early").send();
    assert!(wait(50).await.is_some());
    drop(client);
    assert!(wait(30_000).await.is_none());
}
