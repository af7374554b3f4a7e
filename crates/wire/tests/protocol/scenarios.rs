//! The scripts in `tests/scenarios`. Those in `alone` and `together` hold PostgreSQL's answers.

use tidepool_testbed::{Postgres, play_all};

use crate::server::{PASSWORD, TestServer};

#[test]
fn tidepool_plays_them() {
    let server = TestServer::start();
    play_all(&["alone", "together", "unlike"], &[("user", "tidepool")], PASSWORD, |_| server.port);
}

#[test]
fn postgres_plays_them() {
    let postgres = Postgres::start();
    play_all(&["alone", "together"], &[("user", "postgres")], "", |_| postgres.port());
}
