//! A real PostgreSQL, to compare with and to move data from and to.

use std::process::Command;

use postgres::{Client, NoTls};

use crate::background::Cleanup;
use crate::{Ports, repository, succeed};

pub struct Postgres {
    _cleanup: Cleanup,
    ports: Ports,
    dir: std::path::PathBuf,
}

impl Postgres {
    pub fn start() -> Postgres {
        let (script, ports) = (repository("benchmarks/payday/postgres"), Ports::reserve());
        let dir = std::env::temp_dir().join(format!("tidepool-test-{:x}", rand::random::<u64>()));
        let cleanup = Cleanup::new(r#""$0" stop "$1""#, &script, &dir);
        succeed(Command::new(script).arg("start").arg(&dir).arg(ports.first.to_string()));
        Postgres { _cleanup: cleanup, ports, dir }
    }

    /// As after a crash.
    pub fn restart(&self) {
        succeed(
            Command::new(repository("benchmarks/payday/postgres")).arg("restart").arg(&self.dir),
        );
    }

    pub fn port(&self) -> u16 {
        self.ports.first
    }

    pub fn url(&self, database: &str) -> String {
        format!("postgres://postgres@127.0.0.1:{}/{database}", self.ports.first)
    }

    /// The database `postgres` exists from the start.
    pub fn connect(&self, database: &str) -> Client {
        Client::connect(&self.url(database), NoTls).expect("a connection to PostgreSQL")
    }
}
