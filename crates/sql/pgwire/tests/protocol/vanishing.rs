//! Clients whose machines vanish, and those that are merely slow.

use std::time::{Duration, Instant};

use socket2::{SockFilter, SockRef};
use tidepool_testbed::RawClient;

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
    // One whose program is killed resets its connection.
    let mut killed = holder_of(deeds.len(), &server);
    killed.query(waits).send();
    std::thread::sleep(Duration::from_millis(200));
    SockRef::from(&killed.stream).set_linger(Some(Duration::ZERO)).unwrap();
    drop(killed);

    let start = Instant::now();
    for (row, deed) in deeds.into_iter().chain(["killed"]).enumerate() {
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
