//! One process of a local cluster: starting it, finding it again, and asking how it is.
//!
//! A process is recognised by its arguments, which name the cluster's directory, and never by its
//! recorded pid. So a pid that the system has given to someone else is never signalled, and a
//! process that an operator restarted by hand is still found.

use std::fmt;
use std::fs::File;
use std::io::{Read, Seek, SeekFrom};
use std::net::TcpListener;
use std::os::unix::fs::OpenOptionsExt;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use rustix::process::Pid;
pub use rustix::process::Signal;
use serde::{Deserialize, Serialize};

use crate::Error;

const CLUSTER: &str = "--cluster";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Node,
    Store,
}

impl fmt::Display for Role {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            Role::Node => "node",
            Role::Store => "store",
        })
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Process {
    pub name: String,
    pub role: Role,
    /// As of the last `up`.
    pub pid: u32,
    pub argv: Vec<String>,
    pub listen: String,
    pub http: String,
    pub log: PathBuf,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub sql: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub dir: Option<PathBuf>,
}

pub(crate) fn all_pids() -> impl Iterator<Item = u32> {
    let entries = std::fs::read_dir("/proc").into_iter().flatten().flatten();
    entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok())
}

/// Without the program. None if there is no such process.
pub(crate) fn arguments_of(pid: u32) -> Vec<String> {
    let line = std::fs::read_to_string(format!("/proc/{pid}/cmdline")).unwrap_or_default();
    line.split_terminator('\0').skip(1).map(String::from).collect()
}

pub(crate) fn value_of<'a>(flag: &str, arguments: &'a [String]) -> Option<&'a String> {
    arguments.iter().skip_while(|it| *it != flag).nth(1)
}

impl Process {
    pub(crate) fn add_flag(&mut self, flag: &str, value: impl fmt::Display) {
        self.argv.extend([format!("--{flag}"), value.to_string()]);
    }

    pub(crate) fn cluster(&self) -> Option<&String> {
        value_of(CLUSTER, &self.argv)
    }

    /// Has it refuse any cluster but that, from its next start.
    pub(crate) fn tie_to(&mut self, cluster: &str) {
        match self.argv.iter_mut().skip_while(|it| *it != CLUSTER).nth(1) {
            Some(value) => cluster.clone_into(value),
            None => self.argv.extend([CLUSTER, cluster].map(String::from)),
        }
    }

    /// The arguments without the program, which may have been rebuilt elsewhere.
    pub(crate) fn arguments(&self) -> &[String] {
        self.argv.get(1..).unwrap_or_default()
    }

    pub(crate) fn addresses(&self) -> impl Iterator<Item = &String> {
        [&self.listen, &self.http].into_iter().chain(&self.sql)
    }

    /// Starts it in a session of its own. That puts it out of reach of the terminal's signals. It
    /// also gives it a fair share of the processors, which Linux divides among sessions first.
    #[allow(unsafe_code, reason = "the standard library has no stable way to start a session")]
    pub fn spawn(&self) -> Result<Child, Error> {
        self.wait_for_ports()?;
        // The audit trail shows customers' data.
        let open_log = || File::options().create(true).append(true).mode(0o600).open(&self.log);
        let mut command = Command::new(&self.argv[0]);
        command
            .args(self.arguments())
            .env_remove("TIDEPOOL_PASSWORD")
            .env_remove("TIDEPOOL_CLUSTER")
            .stdin(Stdio::null())
            .stdout(open_log().map_err(Error::at(&self.log))?)
            .stderr(open_log().map_err(Error::at(&self.log))?);
        // SAFETY: between fork and exec this makes one system call, and allocates nothing.
        unsafe { command.pre_exec(|| Ok(rustix::process::setsid().map(drop)?)) };
        command.spawn().map_err(Error::at(&self.argv[0]))
    }

    /// A killed process gives up its ports a little after it has stopped looking alive.
    pub(crate) fn wait_for_ports(&self) -> Result<(), Error> {
        let deadline = Instant::now() + Duration::from_secs(3);
        for address in self.addresses() {
            while let Err(source) = TcpListener::bind(address) {
                if Instant::now() > deadline {
                    let (name, address) = (self.name.clone(), address.clone());
                    return Err(Error::PortUnavailable { name, address, source });
                }
                std::thread::sleep(Duration::from_millis(20));
            }
        }
        Ok(())
    }

    /// Its pid, if it is running or paused.
    pub fn find(&self) -> Option<u32> {
        if self.has_pid(self.pid) {
            return Some(self.pid);
        }
        all_pids().find(|&pid| self.has_pid(pid))
    }

    fn has_pid(&self, pid: u32) -> bool {
        !self.arguments().is_empty() && arguments_of(pid) == self.arguments()
    }

    /// Says whether there was a process to signal.
    pub fn signal(&self, signal: Signal) -> bool {
        let pid = self.find().and_then(|pid| Pid::from_raw(pid.try_into().ok()?));
        pid.is_some_and(|pid| rustix::process::kill_process(pid, signal).is_ok())
    }

    /// The body of a successful `GET` of `path`, or else what went wrong. Waits two seconds at
    /// most.
    pub fn get(&self, path: &str) -> Result<String, String> {
        let request = ureq::get(format!("http://{}{path}", self.http)).config().proxy(None);
        let request = request.http_status_as_error(false);
        let response = request.timeout_global(Some(Duration::from_secs(2))).build().call();
        let mut response = response.map_err(|_| "it does not answer")?;
        let body = response.body_mut().read_to_string().map_err(|error| error.to_string())?;
        if response.status().is_success() { Ok(body) } else { Err(body.trim().into()) }
    }

    /// Why it is not ready, if it is not.
    pub fn obstacle(&self) -> Option<String> {
        self.get("/ready").err()
    }

    pub fn is_ready(&self) -> bool {
        self.obstacle().is_none()
    }

    pub(crate) fn log_length(&self) -> u64 {
        self.log.metadata().map_or(0, |it| it.len())
    }

    pub(crate) fn log_from(&self, offset: u64) -> String {
        let mut bytes = Vec::new();
        if let Ok(mut file) = File::open(&self.log) {
            file.seek(SeekFrom::Start(offset)).and_then(|_| file.read_to_end(&mut bytes)).ok();
        }
        String::from_utf8_lossy(&bytes).into_owned()
    }

    /// The last `count` lines of its log.
    pub fn log_tail(&self, count: usize) -> String {
        let mut bytes = Vec::new();
        if let Ok(mut file) = File::open(&self.log) {
            // A log shorter than this is read from its start.
            file.seek(SeekFrom::End(-65536)).ok();
            file.read_to_end(&mut bytes).ok();
        }
        let text = String::from_utf8_lossy(&bytes);
        let lines: Vec<_> = text.lines().collect();
        lines[lines.len().saturating_sub(count)..].join("\n")
    }
}
