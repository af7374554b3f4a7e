//! Bringing a local cluster up and down. Both may be interrupted at any point and run again.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use crate::manifest::replace_file;
use crate::{Error, Manifest, Process, Role, Shape, Signal, Wishes, programs};

/// How `tidepool init` exits when the stores already hold a cluster.
pub const EXIT_ALREADY_INITIALIZED: u8 = 3;

/// What a store says that will never be ready again, and is not needed.
const REMOVED: &str = "has been removed";
const POLL: Duration = Duration::from_millis(20);
const REMINDER: Duration = Duration::from_secs(5);
/// Long enough to replay the logs of a busy cluster on a slow machine.
const START_LIMIT: Duration = Duration::from_secs(300);
/// A process that is killed after this loses nothing. The next start only takes longer.
const STOP_GRACE: Duration = Duration::from_secs(5);
/// A node that leaves others behind first serves on for its clients' pools.
const LEAVING_GRACE: Duration = Duration::from_secs(15);
/// A node that is told again to stop waits only for a running backup, and for less than this.
const BACKUP_GRACE: Duration = Duration::from_secs(35);
const KILL_LIMIT: Duration = Duration::from_secs(60);

/// A cluster's directory, locked against other `up`s and `down`s.
pub struct Cluster {
    dir: PathBuf,
    manifest: Manifest,
    /// The processes that this `up` started, by their index in the manifest.
    children: BTreeMap<usize, Child>,
    _lock: File,
}

pub struct Started {
    pub manifest: Manifest,
    /// The names of the processes that were not already running.
    pub started: Vec<String>,
    /// The password, if the cluster was just created and none was given.
    pub generated_password: Option<String>,
}

pub struct Stopped {
    pub processes: usize,
    pub shortfall: Option<Shortfall>,
}

/// Why a backup that was following the cluster may lack its last commits, as the nodes have logged it.
pub enum Shortfall {
    Late,
    NotRunning,
}

impl Cluster {
    pub fn open(dir: &Path) -> Result<Cluster, Error> {
        Manifest::read(dir)?;
        Cluster::open_or_create(dir)
    }

    pub fn open_or_create(dir: &Path) -> Result<Cluster, Error> {
        let lock_directory = || {
            std::fs::create_dir_all(dir)?;
            let dir = dir.canonicalize()?;
            dir.to_str().ok_or(io::Error::new(ErrorKind::InvalidInput, "the path is not UTF-8"))?;
            let lock = File::open(&dir)?;
            lock.lock()?;
            Ok((dir, lock))
        };
        let (dir, lock) = lock_directory().map_err(Error::at(dir))?;
        let manifest = match Manifest::read(&dir) {
            Err(Error::NoCluster(_)) if is_unused(&dir)? => Manifest::default(),
            Err(Error::NoCluster(_)) => return Err(Error::ForeignDirectory(dir)),
            other => other?,
        };
        Ok(Cluster { dir, manifest, children: BTreeMap::new(), _lock: lock })
    }

    /// Starts whatever is not running, with `program`, and waits until all is ready. If that
    /// takes long, `on_waiting` hears now and then which process is late, and why.
    /// `identify` gives the id of the cluster at some stores, given its secret's file, if they tell it yet.
    pub fn up(
        mut self,
        program: &Path,
        build: &str,
        wishes: Wishes,
        password: Option<String>,
        identify: impl Fn(&str, &Path) -> Option<String>,
        on_waiting: impl Fn(&str, &str),
    ) -> Result<Started, Error> {
        self.plan(program, wishes)?;
        self.offer(program, build)?;
        let generated_password = match self.start(program, password, identify, on_waiting) {
            Ok(generated_password) => generated_password,
            // What is slow is left to finish. What is broken leaves nothing half started.
            Err(error @ Error::NotReady { .. }) => return Err(error),
            Err(error) => {
                for child in self.children.values_mut() {
                    child.kill().and_then(|()| child.wait()).ok();
                }
                return Err(error);
            }
        };
        let name = |&index: &usize| self.manifest.processes[index].name.clone();
        let started = self.children.keys().map(name).collect();
        Ok(Started { manifest: self.manifest, started, generated_password })
    }

    /// Lets every process find `program` when the cluster asks for its `build`.
    pub fn offer(&self, program: &Path, build: &str) -> Result<(), Error> {
        let directory = self.dir.join(programs::DIRECTORY);
        let pids = self.manifest.processes.iter().filter_map(Process::find);
        programs::rescue(&directory, pids).map_err(Error::at(&directory))?;
        programs::keep(&directory, program, build).map_err(Error::at(&directory))
    }

    /// Records that a process which is started again from its command line is to run `program`.
    pub fn restart_with(&mut self, program: &Path) -> Result<(), Error> {
        for first in self.manifest.processes.iter_mut().filter_map(|it| it.argv.first_mut()) {
            *first = program.display().to_string();
        }
        self.manifest.write(&self.dir)
    }

    /// Stops every process and says how many there were. The data stays.
    pub fn down(self) -> Result<Stopped, Error> {
        let nodes = || self.manifest.with_role(Role::Node);
        let ends = Vec::from_iter(nodes().map(Process::log_length));
        // Nodes go first, because they need the stores to stop in good order.
        let processes =
            stop(nodes(), STOP_GRACE)? + stop(self.manifest.with_role(Role::Store), STOP_GRACE)?;
        let words = String::from_iter(nodes().zip(ends).map(|(node, end)| node.log_from(end)));
        let shortfall = match words.contains("the archive may lack the last commits") {
            true if words.contains("the running backup did not store") => Some(Shortfall::Late),
            true => Some(Shortfall::NotRunning),
            false => None,
        };
        Ok(Stopped { processes, shortfall })
    }

    /// Decides on every process's command line, and records it before anything is started.
    fn plan(&mut self, program: &Path, wishes: Wishes) -> Result<(), Error> {
        let before = &self.manifest.shape;
        let shape = before.clone().amended(wishes)?;
        let may_change = before.stores > 1 && shape.stores > before.stores;
        if self.manifest.initialized && shape.stores != before.stores && !may_change {
            return Err(Error::Unchangeable { flag: "stores", value: before.stores });
        }
        if self.manifest.initialized && shape.port != before.port {
            return Err(Error::Unchangeable { flag: "port", value: before.port });
        }

        let mut processes = shape.processes(program, &self.dir);
        let mut surplus = Vec::new();
        for old in &self.manifest.processes {
            let mut new = processes.iter_mut().find(|new| new.name == old.name);
            if let Some((new, cluster)) = new.as_mut().zip(old.cluster()) {
                new.tie_to(cluster);
            }
            let Some(pid) = old.find() else { continue };
            match new {
                None => surplus.push(old),
                // When only the count of processes changes, running ones keep their share of the
                // machine.
                Some(new)
                    if (Shape { nodes: before.nodes, stores: before.stores, ..shape.clone() })
                        == *before =>
                {
                    *new = Process { pid, ..old.clone() }
                }
                Some(new) if new.arguments() == old.arguments() => new.pid = pid,
                Some(_) => return Err(Error::RunningDifferently(old.name.clone())),
            }
        }
        for process in processes.iter().filter(|process| process.pid == 0) {
            process.wait_for_ports()?;
        }
        stop(surplus.into_iter(), LEAVING_GRACE)?;
        self.manifest = Manifest { shape, processes, initialized: self.manifest.initialized };
        self.manifest.write(&self.dir)
    }

    fn start(
        &mut self,
        program: &Path,
        password: Option<String>,
        identify: impl Fn(&str, &Path) -> Option<String>,
        on_waiting: impl Fn(&str, &str),
    ) -> Result<Option<String>, Error> {
        let logs = self.dir.join("logs");
        std::fs::create_dir_all(&logs).map_err(Error::at(&logs))?;
        self.read_or_generate("secret", 32)?;
        let deadline = Instant::now() + START_LIMIT;

        let mut generated_password = None;
        if !self.manifest.initialized {
            let password = match password {
                Some(password) => password,
                None => generated_password.insert(self.read_or_generate("password", 12)?).clone(),
            };
            self.initialize(program, &password, deadline)?;
        }
        let mut next_reminder = Instant::now() + REMINDER;
        let (stores, mut cluster) = (self.manifest.shape.store_addresses(), None);
        loop {
            self.supervise(cluster.as_deref())?;
            // The ports are now held by this directory's stores, so their cluster is the one that is meant.
            if cluster.is_none() {
                cluster = identify(&stores, &self.dir.join("secret"));
                self.supervise(cluster.as_deref())?;
            }
            // A store that is not ready is the likelier cause.
            let mut processes = self.manifest.processes.iter().rev();
            let obstacle = |it: &Process| it.obstacle().filter(|why| !why.contains(REMOVED));
            let Some((late, obstacle)) = processes.find_map(|it| Some((it, obstacle(it)?))) else {
                return Ok(generated_password);
            };
            if Instant::now() > next_reminder {
                on_waiting(&late.name, &obstacle);
                next_reminder = Instant::now() + REMINDER;
            }
            if Instant::now() > deadline {
                let (name, log) = (late.name.clone(), late.log.clone());
                return Err(Error::NotReady { name, log, tail: late.log_tail(10) });
            }
            std::thread::sleep(POLL);
        }
    }

    /// Starts each missing process, once. One that looked alive a moment ago may have been dying.
    /// A node has no disk to tell it its cluster, so it is started only once the id is known.
    fn supervise(&mut self, cluster: Option<&str>) -> Result<(), Error> {
        let started_before = self.children.len();
        for index in (0..self.manifest.processes.len()).rev() {
            let process = &mut self.manifest.processes[index];
            if let Some(child) = self.children.get_mut(&index) {
                if !matches!(child.try_wait(), Ok(None)) {
                    let (name, log) = (process.name.clone(), process.log.clone());
                    return Err(Error::Exited { name, log, tail: process.log_tail(10) });
                }
            } else if process.pid == 0 || process.find().is_none() {
                match (process.role, cluster) {
                    (Role::Node, None) => continue,
                    (Role::Node, Some(id)) if process.cluster().is_none_or(|its| its != id) => {
                        process.tie_to(id);
                        // It is found again by its arguments, also if this command is interrupted.
                        self.manifest.write(&self.dir)?;
                    }
                    _ => {}
                }
                let process = &mut self.manifest.processes[index];
                let child = process.spawn()?;
                process.pid = child.id();
                self.children.insert(index, child);
            }
        }
        if self.children.len() > started_before {
            self.manifest.write(&self.dir)?;
        }
        Ok(())
    }

    fn initialize(&mut self, program: &Path, password: &str, until: Instant) -> Result<(), Error> {
        self.supervise(None)?;
        let mut init = Command::new(program)
            .args(["init", "--stores", &self.manifest.shape.store_addresses(), "--secret-file"])
            .arg(self.dir.join("secret"))
            .env("TIDEPOOL_PASSWORD", password)
            .stdout(Stdio::null())
            .stderr(Stdio::piped())
            .spawn()
            .map_err(Error::at(program))?;
        while matches!(init.try_wait(), Ok(None)) {
            let supervised = self.supervise(None);
            if supervised.is_err() || Instant::now() > until {
                init.kill().ok();
                supervised?;
            }
            std::thread::sleep(POLL);
        }
        let output = init.wait_with_output().map_err(Error::at(program))?;
        // An earlier `up` may have been interrupted just after its `init`.
        if !output.status.success() && output.status.code() != Some(EXIT_ALREADY_INITIALIZED.into())
        {
            return Err(Error::Init(String::from_utf8_lossy(&output.stderr).trim().into()));
        }
        self.manifest.initialized = true;
        self.manifest.write(&self.dir)
    }

    /// The contents of a private file, which is first filled with `bytes` random bytes if missing.
    fn read_or_generate(&self, name: &str, bytes: usize) -> Result<String, Error> {
        let path = self.dir.join(name);
        if !path.exists() {
            let random: Vec<u8> = (0..bytes).map(|_| rand::random()).collect();
            replace_file(&self.dir, name, &hex::encode(random), 0o600)?;
        }
        Ok(std::fs::read_to_string(&path).map_err(Error::at(&path))?.trim().to_owned())
    }
}

/// Empty, but for what a new file system or an interrupted first `up` leaves behind.
fn is_unused(dir: &Path) -> Result<bool, Error> {
    let mut entries = std::fs::read_dir(dir).map_err(Error::at(dir))?.flatten();
    Ok(entries
        .all(|entry| ["lost+found", ".cluster.json.new"].iter().any(|&n| entry.file_name() == n)))
}

/// Asks the processes to stop, kills those that don't, and says how many were running.
fn stop<'a>(processes: impl Iterator<Item = &'a Process>, grace: Duration) -> Result<usize, Error> {
    let mut running: Vec<_> =
        processes.filter_map(|old| Some(Process { pid: old.find()?, ..old.clone() })).collect();
    let count = running.len();
    // A paused process has to be woken to see the request.
    let mut steps = vec![(&[Signal::TERM, Signal::CONT][..], grace)];
    if running.iter().any(|process| process.role == Role::Node) {
        steps.push((&[Signal::TERM], BACKUP_GRACE));
    }
    for (signals, patience) in steps.into_iter().chain([(&[Signal::KILL][..], KILL_LIMIT)]) {
        for process in &running {
            for &signal in signals {
                process.signal(signal);
            }
        }
        let deadline = Instant::now() + patience;
        while !running.is_empty() && Instant::now() < deadline {
            std::thread::sleep(POLL);
            running.retain(|process| process.find().is_some());
        }
    }
    match running.pop() {
        Some(survivor) => Err(Error::Unkillable(survivor.name)),
        None => Ok(count),
    }
}
