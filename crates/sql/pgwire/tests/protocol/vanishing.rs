//! Clients whose machines vanish, and those that are merely slow.

use std::time::{Duration, Instant};

use socket2::{SockFilter, SockRef};
use tidepool_testbed::{RawClient, eventually};

use crate::server::{PASSWORD, TestServer};

/// Far more than sockets buffer.
const MANY_ROWS: &str = "SELECT repeat('x', 10000) FROM generate_series(1, 5000)";
/// The clients ask for three seconds. Linux by itself takes a quarter of an hour, and the defaults a minute.
const PATIENCE: Duration = Duration::from_secs(45);

fn with_accounts() -> (TestServer, RawClient) {
    let server = TestServer::start();
    let mut watcher = server.connect();
    watcher
        .query("CREATE TABLE accounts (id int PRIMARY KEY); CREATE TABLE notes (note text)")
        .lines();
    watcher.query("INSERT INTO accounts SELECT generate_series(0, 9)").lines();
    (server, watcher)
}

fn holder_of(row: usize, server: &TestServer) -> RawClient {
    let options = "--tcp_keepalives_idle=1 --tcp_keepalives_interval=1 --tcp_keepalives_count=2";
    let parameters = [("user", "tidepool"), ("options", options)];
    let mut client = RawClient::log_in_with(server.port, PASSWORD, &parameters).unwrap();
    client.query(&format!("BEGIN; SELECT FROM accounts WHERE id = {row} FOR UPDATE")).lines();
    client
}

fn is_locked(row: usize, watcher: &mut RawClient) -> bool {
    let query = format!("SELECT FROM accounts WHERE id = {row} FOR UPDATE NOWAIT");
    watcher.query(&query).lines() == ["ERROR 55P03"]
}

/// Its kernel drops every packet from now on.
fn vanish(client: &RawClient) {
    const RETURN: u16 = 6;
    SockRef::from(&client.stream).attach_filter(&[SockFilter::new(RETURN, 0, 0, 0)]).unwrap();
}

#[test]
fn a_vanished_client_loses_its_locks_whatever_it_was_doing() {
    let (server, mut watcher) = with_accounts();
    let _blocker = holder_of(9, &server);
    let waits = "SELECT FROM accounts WHERE id = 9 FOR UPDATE";
    let deeds = [
        "",
        "SELECT pg_sleep(1.5)",
        "SELECT pg_sleep(1000)",
        waits,
        "COPY notes FROM STDIN",
        MANY_ROWS,
        "DO $$ BEGIN LOOP END LOOP; END $$",
    ];
    let mut clients: Vec<_> = (0..deeds.len()).map(|row| holder_of(row, &server)).collect();
    for (client, deed) in clients.iter_mut().zip(deeds) {
        client.query(deed).send();
    }
    std::thread::sleep(Duration::from_millis(700));
    assert!((0..deeds.len()).all(|row| is_locked(row, &mut watcher)));
    clients.iter().for_each(vanish);

    let start = Instant::now();
    for (row, deed) in deeds.into_iter().enumerate() {
        while is_locked(row, &mut watcher) {
            assert!(start.elapsed() < PATIENCE, "the row is still locked: {deed:?}");
            std::thread::sleep(Duration::from_millis(100));
        }
    }
    assert!(is_locked(9, &mut watcher));
}

#[test]
fn a_live_client_may_read_nothing_for_long() {
    let (server, mut watcher) = with_accounts();
    let (mut slow, mut half_closed) = (holder_of(0, &server), holder_of(1, &server));
    slow.query(MANY_ROWS).send();
    half_closed.query("SELECT pg_sleep(8); COMMIT").send();
    half_closed.stream.shutdown(std::net::Shutdown::Write).unwrap();
    // Longer than Linux would go on probing a window that answered nothing.
    std::thread::sleep(Duration::from_secs(20));
    assert!(is_locked(0, &mut watcher));
    assert_eq!(slow.lines().pop().unwrap(), "SELECT 5000");
    assert_eq!(half_closed.lines().pop().unwrap(), "COMMIT");
}

/// A program that exits with unread input resets its connection. Any other does so at a later probe.
#[test]
fn what_a_client_has_asked_for_before_it_exits_runs_to_its_end() {
    let (server, mut watcher) = with_accounts();
    let mut blocker = holder_of(9, &server);
    let note = "INSERT INTO notes SELECT 'paid' FROM accounts WHERE id = 9 FOR UPDATE";
    let deeds = [format!("{note}; COMMIT"), format!("COMMIT; {note}"), note.to_owned()];
    for (row, deed) in deeds.iter().enumerate() {
        let mut client = holder_of(row, &server);
        client.query(deed).send();
        std::thread::sleep(Duration::from_millis(300));
        SockRef::from(&client.stream).set_linger(Some(Duration::ZERO)).unwrap();
    }
    // Long enough to be taken for vanished, and to be looked at after that.
    std::thread::sleep(Duration::from_secs(12));
    blocker.query("COMMIT").lines();
    // The last has not committed, and loses its locks once its statement is over.
    eventually("their sessions end", || [0, 2, 9].iter().all(|&row| !is_locked(row, &mut watcher)));
    let mut count = || watcher.query("SELECT count(*) FROM notes").lines().remove(0);
    eventually("two have committed", || count() == "(2)");
}

#[test]
fn a_client_that_answers_a_probe_with_a_reset_loses_its_locks() {
    let (server, mut watcher) = with_accounts();
    let mut client = holder_of(0, &server);
    client.query("SET tcp_keepalives_count = 100").lines();
    client.query("SELECT pg_sleep(1000)").send();
    std::thread::sleep(Duration::from_millis(300));
    vanish(&client);
    // Long enough for a probe.
    std::thread::sleep(Duration::from_secs(3));
    assert!(is_locked(0, &mut watcher));
    SockRef::from(&client.stream).set_linger(Some(Duration::ZERO)).unwrap();
    drop(client);
    eventually("its session ends", || !is_locked(0, &mut watcher));
}
