//! Real clusters for tests: separate processes, real sockets and real disks.
//!
//! Tests that use this live in `crates/app/tidepool/tests/`, where Cargo builds the binary for them:
//!
//! ```text
//! let cluster = Cluster::start(env!("CARGO_BIN_EXE_tidepool"), &["--nodes", "2"]);
//! cluster.connect(0).batch_execute("CREATE TABLE notes (id integer PRIMARY KEY)").unwrap();
//! cluster.kill("node0");
//! assert_eq!(rows(&mut cluster.connect(1), "SELECT count(*) FROM notes"), ["0"]);
//! ```
//!
//! Everything here panics when it fails. A cluster stops when it is dropped, or when the test's
//! process dies, and shows the end of its logs if the test has failed.

mod authority;
mod background;
mod cluster;
mod peer;
mod ports;
mod raw;
mod relay;
mod scenario;

use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

pub use authority::Authority;
pub use background::{Background, spawn_pausable};
pub use cluster::{Cluster, PASSWORD};
pub use peer::Postgres;
pub use ports::Ports;
use postgres::SimpleQueryMessage;
pub use postgres::{self, Client};
pub use raw::{Message, RawClient, describe};
pub use relay::Relay;
pub use scenario::{play, play_all};

/// A file of the repository, by its path from the root.
pub fn repository(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../..").join(path)
}

/// The rows that `sql` returns, as `psql -At` prints them: columns joined by `|`, NULL as nothing.
#[track_caller]
pub fn rows(client: &mut Client, sql: &str) -> Vec<String> {
    let messages = match client.simple_query(sql) {
        Ok(messages) => messages,
        Err(error) => panic!("{sql}: {error:?}"),
    };
    let text = |message| match message {
        SimpleQueryMessage::Row(row) => {
            let fields: Vec<_> = (0..row.len()).map(|i| row.get(i).unwrap_or_default()).collect();
            Some(fields.join("|"))
        }
        _ => None,
    };
    messages.into_iter().filter_map(text).collect()
}

/// The SQLSTATE with which `sql` fails.
#[track_caller]
pub fn sqlstate(client: &mut Client, sql: &str) -> String {
    match client.batch_execute(sql).map_err(|error| error.code().cloned().ok_or(error)) {
        Err(Ok(code)) => code.code().to_owned(),
        other => panic!("{sql}: expected an SQL error, got {other:?}"),
    }
}

/// Runs a program that must succeed, and returns what it printed on standard output.
#[track_caller]
pub fn succeed(command: &mut Command) -> String {
    let (success, output, errors) = run(command);
    assert!(success, "{command:?} failed:\n{output}\n{errors}");
    output
}

/// Runs a program that must fail, and returns what it printed on standard error.
#[track_caller]
pub fn fail(command: &mut Command) -> String {
    let (success, output, errors) = run(command);
    assert!(!success, "{command:?} succeeded:\n{output}\n{errors}");
    assert!(!errors.contains("panicked"), "{command:?} crashed:\n{errors}");
    errors
}

fn run(command: &mut Command) -> (bool, String, String) {
    let output = command.output().unwrap_or_else(|error| panic!("{command:?}: {error}"));
    let text = |bytes| String::from_utf8_lossy(bytes).into_owned();
    (output.status.success(), text(&output.stdout), text(&output.stderr))
}

/// Waits for `holds`. The limit is there to end a hung test, not to measure speed.
#[track_caller]
pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(120);
    while !holds() {
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}
