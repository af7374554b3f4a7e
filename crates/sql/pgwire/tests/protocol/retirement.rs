//! Before a drain's deadline, a connection ends only when its pool will not notice.

use std::time::Duration;

use tidepool_testbed::RawClient;

use crate::server::TestServer;

const AGREE: &str = "SET tidepool.retire_after_commit = on";

fn pool<const SIZE: usize>(setup: &str) -> (TestServer, [RawClient; SIZE]) {
    let server = TestServer::start();
    server.connect().query("CREATE TABLE payments (id int PRIMARY KEY)").lines();
    let mut clients = [(); SIZE].map(|()| server.connect());
    clients.iter_mut().for_each(|it| _ = it.query(setup).lines());
    (server, clients)
}

/// The letter in its ReadyForQuery.
fn status_after(client: &mut RawClient, sql: &str) -> char {
    let (kind, body) = client.query(sql).exchange().pop().unwrap();
    assert_eq!(kind, b'Z', "{sql}");
    body[0].into()
}

#[test]
fn work_goes_on_until_the_deadline() {
    let (server, [mut busy, mut silent]) = pool("SELECT 1");
    server.start_retiring();
    for sql in ["BEGIN; INSERT INTO payments VALUES (1); COMMIT", "SELECT 1; SELECT 2", "SELECT 10"]
    {
        assert_eq!(status_after(&mut busy, sql), 'I');
    }
    assert_eq!(
        ["BEGIN", "SELECT 1", "COMMIT"].map(|it| status_after(&mut busy, it)),
        ['T', 'T', 'I']
    );
    let pipeline = busy.extended("INSERT INTO payments VALUES (2)").extended("SELECT 1").sync();
    assert_eq!(pipeline.lines(), ["INSERT 0 1", "(1)", "SELECT 1"]);
    assert!(silent.is_silent_for(Duration::from_millis(2500)));
    server.start_draining(Duration::from_secs(600));
    assert_eq!(silent.lines(), ["FATAL 57P03"]);
}

#[test]
fn a_pools_test_ends_the_connection() {
    for test in ["", ";", "-- ping", "/* ping */ select 1;", "SELECT 1"] {
        let (server, [mut simple, mut extended, mut prepared]) = pool("SELECT");
        prepared.parse("test", test).sync().lines();
        server.start_retiring();
        simple.query(test);
        extended.extended(test).sync();
        prepared.bind("", "test", &[]).execute("", 0).sync();
        for mut client in [simple, extended, prepared] {
            assert_eq!(client.lines(), ["FATAL 57P03"], "{test}");
        }
    }
}

#[test]
fn a_connection_that_no_other_could_replace_is_kept() {
    for holding in ["SELECT pg_advisory_lock(1)", "LISTEN jobs"] {
        let (server, [mut client]) = pool(&format!("{AGREE}; {holding}"));
        server.start_retiring();
        assert_eq!(
            ["SELECT 1", "BEGIN", "COMMIT"].map(|it| status_after(&mut client, it)),
            ['I', 'T', 'I']
        );
    }
}

#[test]
fn one_that_has_agreed_is_shown_a_transaction_in_which_nothing_runs() {
    for (next, answer) in [
        ("COMMIT", "FATAL 08007"),
        ("ROLLBACK", "FATAL 08007"),
        ("DISCARD ALL", "FATAL 08007"),
        ("COMMIT PREPARED 'one'", "FATAL 08007"),
        ("INSERT INTO payments VALUES (2)", "FATAL 57P03"),
    ] {
        let (server, [mut payer, mut witness]) = pool("BEGIN");
        assert_eq!(status_after(&mut payer, &format!("{AGREE}; COMMIT; BEGIN; COMMIT")), 'I');
        payer.query("BEGIN; INSERT INTO payments VALUES (1)").lines();
        server.start_retiring();
        assert_eq!(status_after(&mut payer, "COMMIT"), 'T');
        assert_eq!(payer.query(next).lines(), [answer], "{next}");
        assert_eq!(witness.query("TABLE payments").lines(), ["(1)", "SELECT 1"]);
    }
}

#[test]
fn only_the_successful_end_of_a_block_retires_it() {
    let (server, [mut client]) =
        pool(&format!("{AGREE}; CREATE TABLE keys (id int UNIQUE INITIALLY DEFERRED)"));
    client.query("BEGIN; INSERT INTO keys VALUES (1), (1)").lines();
    server.start_retiring();
    for sql in ["COMMIT", "INSERT INTO payments VALUES (1)", "BEGIN; COMMIT; SELECT 2"] {
        assert_eq!(status_after(&mut client, sql), 'I', "{sql}");
    }
}

#[test]
fn silence_ends_one_that_has_agreed_and_misleads_no_late_reset() {
    let (server, [mut rested, mut paused]) = pool(AGREE);
    paused.query("BEGIN; INSERT INTO payments VALUES (1)").lines();
    server.start_retiring();
    assert_eq!(status_after(&mut paused, "COMMIT"), 'T');
    assert_eq!([rested.lines(), paused.lines()], [["FATAL 57P03"], ["FATAL 08007"]]);
}
