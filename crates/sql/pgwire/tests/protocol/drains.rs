//! What a drain tells a client, which may take it for the answer to something else.

use std::time::Duration;

use tidepool_testbed::RawClient;

use crate::server::TestServer;

const GRACE: Duration = Duration::from_secs(600);

fn bank() -> (TestServer, RawClient) {
    let server = TestServer::start();
    let mut client = server.connect();
    client.query("CREATE TABLE payments (id int PRIMARY KEY)").lines();
    (server, client)
}

#[test]
fn whoever_may_finish_a_prepared_transaction_is_told_to_try_again() {
    let (server, mut manager) = bank();
    let mut recoverer = server.connect();
    let prepare = "BEGIN; INSERT INTO payments VALUES (1); PREPARE TRANSACTION 'one'";
    assert_eq!(manager.query(prepare).lines()[2], "PREPARE TRANSACTION");
    server.start_draining(GRACE);
    assert_eq!(manager.lines(), ["FATAL 08007"]);
    assert_eq!(recoverer.lines(), ["FATAL 08007"]);
}

#[test]
fn a_manager_that_is_ended_between_the_phases_is_told_to_try_again() {
    let (server, mut manager) = bank();
    manager.query("BEGIN; INSERT INTO payments VALUES (1); PREPARE TRANSACTION 'one'").lines();
    let terminate = format!("SELECT pg_terminate_backend({})", manager.process_id());
    server.connect().query(&terminate).lines();
    assert_eq!(manager.lines(), ["FATAL 08007"]);
}

#[test]
fn tidying_up_after_a_commit_is_not_told_that_nothing_committed() {
    for is_slow in [false, true] {
        let (server, mut payer) = bank();
        payer.query("PREPARE oldest AS SELECT 1; BEGIN; INSERT INTO payments VALUES (1)").lines();
        let mut witness = server.connect();
        server.start_draining(GRACE);
        assert_eq!(witness.lines(), ["FATAL 57P03"]);
        if is_slow {
            assert_eq!(payer.query("COMMIT").lines(), ["COMMIT"]);
            assert_eq!(payer.lines(), ["FATAL 08007"]);
        } else {
            payer
                .query("COMMIT")
                .query("DEALLOCATE oldest")
                .query("INSERT INTO payments VALUES (2)");
            let answers = [(); 3].map(|()| payer.lines().concat());
            assert_eq!(answers, ["COMMIT", "DEALLOCATE", "FATAL 57P03"]);
        }
    }
}

#[test]
fn a_message_that_begins_no_request_leaves_a_connection_idle() {
    let (server, mut sender) = bank();
    let mut listeners = [(); 2].map(|()| server.connect());
    listeners.iter_mut().for_each(|it| _ = it.query("LISTEN jobs").lines());
    listeners[0].query("COPY payments FROM STDIN").message(b'd', b"one\n").message(b'c', &[]);
    assert_eq!(listeners[0].lines(), ["ERROR 22P02"]);
    listeners[1].extended("SELECT 1").sync().message(b'H', &[]).lines();
    sender.query("NOTIFY jobs").lines();
    for listener in &mut listeners {
        assert_eq!(listener.receive().unwrap().0, b'A');
    }
    server.start_draining(GRACE);
    for listener in &mut listeners {
        assert_eq!(listener.lines(), ["FATAL 57P03"]);
    }
}

#[test]
fn a_manager_is_told_why_it_is_ended_unless_it_may_send_a_decision_next() {
    let (server, mut other) = bank();
    other.query("BEGIN; PREPARE TRANSACTION 'other'").lines();
    for (prepared, finished, last_word) in [
        (&["own"][..], "own", "FATAL 57P01"),
        (&["first", "second"], "second", "FATAL 08007"),
        (&[], "other", "FATAL 08007"),
    ] {
        let mut manager = server.connect();
        for name in prepared {
            manager.query(&format!("BEGIN; PREPARE TRANSACTION '{name}'")).lines();
        }
        let decision = format!("COMMIT PREPARED '{finished}'");
        assert_eq!(manager.query(&decision).lines(), ["COMMIT PREPARED"]);
        other.query(&format!("SELECT pg_terminate_backend({})", manager.process_id())).lines();
        assert_eq!(manager.lines(), [last_word], "{decision}");
    }
}
