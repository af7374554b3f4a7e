//! The scripts in `tests/scenarios`. All but those in `unlike` hold PostgreSQL's answers.
//! Those in `queueing` need increments to wait for each other, which deferred ones don't.
//! Those in `undisturbed` play by themselves, since others' DDL makes PostgreSQL drop its plans, and a waiter here run again.
//! Those in `since-18` hold the answers of PostgreSQL 18, where earlier versions differ.

use tidepool_testbed::{Postgres, play, play_all, repository};

use crate::server::{PASSWORD, TestServer, on_both};

#[test]
fn tidepool_plays_them() {
    let server = TestServer::start();
    play_all(
        &["alone", "together", "queueing", "two-phase", "unlike"],
        &[("user", "tidepool")],
        PASSWORD,
        |_| server.port,
    );
}

#[test]
fn postgres_plays_them() {
    let postgres = Postgres::start();
    play_all(
        &["alone", "together", "queueing", "racing", "two-phase"],
        &[("user", "postgres")],
        "",
        |_| postgres.port(),
    );
    let alone = ["undisturbed/premises-after-waits.txt"];
    play_all(&alone, &[("user", "postgres")], "", |_| postgres.port());
}

#[test]
fn postgres_plays_them_since_18() {
    let Some(postgres) = Postgres::start_18() else { return };
    play_all(&["since-18"], &[("user", "postgres")], "", |_| postgres.port());
}

#[test]
fn tidepool_plays_them_since_18() {
    let server = TestServer::start();
    play_all(&["since-18"], &[("user", "tidepool")], PASSWORD, |_| server.port);
}

#[test]
fn literals_keep_their_first_reading() {
    let script = repository("crates/sql/pgwire/tests/scenarios/undisturbed/time-literals.txt");
    on_both(|connect| {
        play(&script, |_| connect());
        let mut client = connect();
        client.query("SET datestyle = 'ISO, MDY'").lines();
        client.parse("day", "SELECT '01/02/2020'::date").sync().lines();
        client.query("SET datestyle = 'ISO, DMY'").lines();
        let answer = client.bind("", "day", &[]).execute("", 0).sync().lines();
        assert_eq!(answer, ["(2020-01-02)", "SELECT 1"]);
    });
}

#[test]
fn fields_keep_their_first_types() {
    let script = repository("crates/sql/pgwire/tests/scenarios/undisturbed/types-of-fields.txt");
    on_both(|connect| play(&script, |_| connect()));
}
