//! A cluster that is started with `tidepool up` and belongs to one test.

use std::path::{Path, PathBuf};
use std::process::Command;

use postgres::{Client, NoTls};
use tempfile::TempDir;
use tidepool_local::{Manifest, Process, Role, Signal};

use crate::background::Cleanup;
use crate::{Ports, eventually, succeed};

pub const PASSWORD: &str = "a password for tests";

/// Its processes are named `node0`, `node1` ... and `store0`, `store1` ...
pub struct Cluster {
    _cleanup: Cleanup,
    program: PathBuf,
    dir: PathBuf,
    scratch: TempDir,
    ports: Ports,
}

impl Cluster {
    /// Creates a cluster with `tidepool up` and `arguments`. Unless they say otherwise, it has
    /// three nodes, each with two threads and 64 MiB of cache.
    pub fn start(program: impl Into<PathBuf>, arguments: &[&str]) -> Cluster {
        Cluster::start_in(&[], program, arguments)
    }

    /// The same, with more variables for the processes, which they lose when they restart.
    pub fn start_in(
        environment: &[(&str, &str)],
        program: impl Into<PathBuf>,
        arguments: &[&str],
    ) -> Cluster {
        let program = program.into();
        let scratch = TempDir::with_prefix("tidepool-test-").expect("a temporary directory");
        let dir = scratch.path().join("cluster");
        let script = r#""$0" down --dir "$1/cluster"; rm -rf "$1""#;
        let _cleanup = Cleanup::new(script, &program, scratch.path());
        let cluster = Cluster { _cleanup, program, dir, scratch, ports: Ports::reserve() };
        let mut up = cluster.tidepool(&["up"]);
        up.args(["--port", &cluster.port(0).to_string()])
            .args(arguments)
            .envs(environment.iter().copied());
        succeed(up.env("TIDEPOOL_THREADS", "2").env("TIDEPOOL_CACHE_MIB", "64"));
        cluster
    }

    /// Starts every process that is not running, and waits until all are ready.
    pub fn up(&self) {
        succeed(&mut self.tidepool(&["up"]));
    }

    pub fn down(&self) {
        succeed(&mut self.tidepool(&["down"]));
    }

    pub fn dir(&self) -> &Path {
        &self.dir
    }

    /// A directory for the test's own files, which goes with the cluster.
    pub fn scratch(&self) -> &Path {
        self.scratch.path()
    }

    pub fn manifest(&self) -> Manifest {
        Manifest::read(&self.dir).expect("cluster.json")
    }

    pub fn process(&self, name: &str) -> Process {
        let process = self.manifest().processes.into_iter().find(|process| process.name == name);
        process.unwrap_or_else(|| panic!("there is no process named {name}"))
    }

    /// The SQL port of a node.
    pub fn port(&self, node: u16) -> u16 {
        self.ports.first + node
    }

    /// All nodes' SQL addresses, as `--endpoints` takes them.
    pub fn endpoints(&self) -> String {
        format!("127.0.0.1:{}-{}", self.port(0), self.port(self.manifest().shape.nodes - 1))
    }

    /// For libpq and its like, with every node in order. The user and password are not in it.
    pub fn url(&self) -> String {
        let nodes = 0..self.manifest().shape.nodes;
        let hosts: Vec<_> = nodes.map(|node| format!("127.0.0.1:{}", self.port(node))).collect();
        format!("postgresql://{}/tidepool", hosts.join(","))
    }

    pub fn config(&self, node: u16) -> postgres::Config {
        let mut config = postgres::Config::new();
        config.host("127.0.0.1").port(self.port(node));
        config.user("tidepool").dbname("tidepool").password(PASSWORD);
        config
    }

    #[track_caller]
    pub fn connect(&self, node: u16) -> Client {
        self.config(node).connect(NoTls).expect("a connection")
    }

    /// Any program, with libpq's environment variables leading to node 0.
    pub fn command(&self, program: impl AsRef<std::ffi::OsStr>) -> Command {
        let mut command = Command::new(program);
        command.env("PGHOST", "127.0.0.1").env("PGPORT", self.port(0).to_string());
        command.env("PGUSER", "tidepool").env("PGDATABASE", "tidepool").env("PGPASSWORD", PASSWORD);
        command
    }

    /// The binary, with this cluster's directory and password in its environment.
    pub fn tidepool(&self, arguments: &[&str]) -> Command {
        let mut command = self.command(&self.program);
        command.args(arguments).env("TIDEPOOL_DIR", &self.dir).env("TIDEPOOL_PASSWORD", PASSWORD);
        if arguments.first() == Some(&"workload") {
            command.env("TIDEPOOL_ENDPOINTS", self.endpoints()).env("TIDEPOOL_JOBS", "2");
        }
        command
    }

    /// `kill -9`. Returns once the process is gone.
    pub fn kill(&self, name: &str) {
        self.end(name, Signal::KILL);
    }

    /// Asks a process to stop in good order. Returns once it is gone.
    pub fn terminate(&self, name: &str) {
        self.end(name, Signal::TERM);
    }

    /// `kill -9` of every process at once.
    pub fn kill_all(&self) {
        let processes = self.manifest().processes;
        for process in &processes {
            process.signal(Signal::KILL);
        }
        eventually("all are gone", || processes.iter().all(|process| process.find().is_none()));
    }

    /// Has a process read its secret and certificates again. Does not wait for that.
    pub fn hang_up(&self, name: &str) {
        self.signal(name, Signal::HUP);
    }

    pub fn pause(&self, name: &str) {
        self.signal(name, Signal::STOP);
    }

    pub fn wait_until_paused(&self, name: &str) {
        crate::background::wait_until_paused(self.process(name).find().expect("it runs"));
    }

    pub fn resume(&self, name: &str) {
        self.signal(name, Signal::CONT);
    }

    /// Starts a dead process from its command line. Does not wait until it is ready.
    pub fn restart(&self, name: &str) {
        let process = self.process(name);
        let mut child = process.spawn().expect("a restart");
        eventually("it runs", || process.find().is_some() || !matches!(child.try_wait(), Ok(None)));
        std::thread::spawn(move || child.wait());
    }

    /// Empties a dead store's directory, as if its disk had been replaced.
    pub fn wipe(&self, name: &str) {
        let store = self.process(name);
        assert!(store.find().is_none(), "{name} is running");
        let dir = store.dir.expect("a store");
        std::fs::remove_dir_all(&dir).and_then(|()| std::fs::create_dir(&dir)).expect("a wipe");
    }

    #[track_caller]
    pub fn wait_until_ready(&self, name: &str) {
        let process = self.process(name);
        eventually(&format!("{name} is ready"), || process.is_ready());
    }

    /// A metric, summed over its labels and over all nodes that answer.
    pub fn metric(&self, name: &str) -> f64 {
        let manifest = self.manifest();
        let text: String =
            manifest.with_role(Role::Node).filter_map(|node| node.get("/metrics").ok()).collect();
        let samples = text.lines().filter(|line| line.split(['{', ' ']).next() == Some(name));
        samples.filter_map(|line| line.rsplit(' ').next()?.parse::<f64>().ok()).sum()
    }

    #[track_caller]
    fn signal(&self, name: &str, signal: Signal) {
        assert!(self.process(name).signal(signal), "{name} is not running");
    }

    fn end(&self, name: &str, signal: Signal) {
        self.signal(name, signal);
        let process = self.process(name);
        eventually(&format!("{name} is gone"), || process.find().is_none());
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        let processes = Manifest::read(&self.dir).unwrap_or_default().processes;
        let crashed = processes.iter().any(|process| {
            std::fs::read_to_string(&process.log).is_ok_and(|log| log.contains("panicked at"))
        });
        for process in &processes {
            process.signal(Signal::KILL);
            if crashed || std::thread::panicking() {
                eprintln!("--- the end of {}'s log\n{}", process.name, process.log_tail(30));
            }
        }
        assert!(!crashed || std::thread::panicking(), "a process of the cluster panicked");
    }
}
