//! A real PostgreSQL, to compare with and to move data from and to.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::Command;

use postgres::{Client, NoTls};

use crate::background::Cleanup;
use crate::{Ports, repository, succeed};

const SCRIPT: &str = "benchmarks/payday/postgres";

pub struct Postgres {
    _cleanup: Cleanup,
    ports: Ports,
    dir: PathBuf,
    /// The folder of its programs, unless they are the system's.
    programs: Option<PathBuf>,
}

impl Postgres {
    pub fn start() -> Postgres {
        Postgres::start_from(None)
    }

    /// PostgreSQL 18 or later. Where there is none, this says that the test did not run.
    pub fn start_18() -> Option<Postgres> {
        let found = Command::new(repository("scripts/find-postgresql")).arg("18").output().unwrap();
        if !found.status.success() {
            let test = std::thread::current().name().unwrap_or("a test").to_owned();
            // What `eprintln!` prints is shown only if the test fails.
            let notice = format!("{test} DID NOT RUN: it needs PostgreSQL 18\n");
            std::io::stderr().write_all(notice.as_bytes()).unwrap();
            return None;
        }
        Some(Postgres::start_from(Some(String::from_utf8(found.stdout).unwrap().trim_end().into())))
    }

    fn start_from(programs: Option<PathBuf>) -> Postgres {
        let (script, ports) = (repository(SCRIPT), Ports::reserve());
        let dir = std::env::temp_dir().join(format!("tidepool-test-{:x}", rand::random::<u64>()));
        let cleanup = Cleanup::new(r#""$0" stop "$1""#, &script, &dir);
        let postgres = Postgres { _cleanup: cleanup, ports, dir, programs };
        succeed(postgres.script("start").arg(postgres.port().to_string()));
        postgres
    }

    fn script(&self, action: &str) -> Command {
        let mut script = Command::new(repository(SCRIPT));
        script.arg(action).arg(&self.dir).envs(self.programs().map(|it| ("PG_BIN", it)));
        // It becomes the server's locale, which an import minds.
        script.env("LC_ALL", "C.UTF-8");
        script
    }

    /// The folder with its `pg_dump`, unless that is the system's.
    pub fn programs(&self) -> Option<&Path> {
        self.programs.as_deref()
    }

    /// As after a crash.
    pub fn restart(&self) {
        succeed(&mut self.script("restart"));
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
