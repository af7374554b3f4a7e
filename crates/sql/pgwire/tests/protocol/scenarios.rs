//! The scripts in `tests/scenarios`. All but those in `unlike` hold PostgreSQL's answers.
//! Those in `queueing` need increments to wait for each other, which deferred ones don't.

use tidepool_testbed::{Postgres, play_all};

use crate::server::{PASSWORD, TestServer};

#[test]
fn tidepool_plays_them() {
    let server = TestServer::start();
    play_all(
        &["alone", "together", "queueing", "unlike"],
        &[("user", "tidepool")],
        PASSWORD,
        |_| server.port,
    );
}

#[test]
fn postgres_plays_them() {
    let postgres = Postgres::start();
    play_all(&["alone", "together", "queueing", "racing"], &[("user", "postgres")], "", |_| {
        postgres.port()
    });
}
