//! Which build this program is, and how a process becomes the program of another.
//!
//! **Invariant: no message names a file.** A process runs only what is installed on its own machine, where its own
//! command line says. So the cluster's secret does not let anyone choose the code.

use std::ffi::CString;
use std::net::TcpListener;
use std::os::fd::{AsFd, AsRawFd, FromRawFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;
use std::{env, io};

use parking_lot::Mutex;
use rustix::io::{FdFlags, fcntl_setfd};
use serde::{Deserialize, Deserializer, Serialize};
use tidepool_base::{Build, Format};
use tokio::process::Command;
use tokio::time::timeout;

const CLEARED_VARIABLE: &str = "TIDEPOOL_PREDECESSOR_WAS_CLEARED";
const HTTP_VARIABLE: &str = "TIDEPOOL_PREDECESSOR_HTTP_SOCKET";
const VERSION_PATIENCE: Duration = Duration::from_millis(1500);
pub(crate) const REHEARSAL_PATIENCE: Duration = Duration::from_secs(20);
pub(crate) const NO_PROGRAM: &str = "does not have its program";
const FORMAT_OF_0_6: Format = Format(16);
const CHECK_FILES: &str = "--check-files";

/// The crate's build script works it out.
pub fn this_build() -> Build {
    // As text that is read when it runs, so that `strings` finds it in a program that does not start.
    let digits = std::hint::black_box(env!("TIDEPOOL_BUILD"));
    Build(u64::from_str_radix(digits, 16).expect("the build script gives 16 hexadecimal digits"))
}

/// What a process that has ended its work is to run next.
pub struct Successor {
    program: PathBuf,
    /// The newest that it knows.
    format: Format,
    /// A node's socket for SQL. Clients that come meanwhile wait in its queue.
    listener: Option<OwnedFd>,
    /// Its socket for HTTP. A balancer whose check is refused would hang up on those clients.
    http: Option<OwnedFd>,
    /// Whether a node may take writes. A rollout is no full stop.
    is_cleared: bool,
}

/// Where a node or a store looks for another build.
#[derive(clap::Args, Clone, Debug)]
pub struct Programs {
    /// A directory with the programs of other builds, each named by its build, for a rollout and its way back
    #[arg(
        long,
        env = "TIDEPOOL_PROGRAMS",
        value_name = "DIR",
        default_value = "/usr/lib/tidepool"
    )]
    programs: PathBuf,
    /// Only read the flags and the files that a start needs, and exit; a rollout does this first
    #[arg(long, env = "TIDEPOOL_CHECK_FILES")]
    pub(crate) check_files: bool,
    /// A rollout looks before it begins, and again while clients wait.
    #[arg(skip)]
    last_found: Arc<Mutex<Option<(Build, FileVersion, Format)>>>,
}

/// A file's device, its inode, and when it was last changed.
type FileVersion = (u64, u64, i64, i64);

impl Programs {
    /// Also looks at the file that the process was started by, which may have been replaced.
    pub(crate) async fn find(&self, build: Build) -> Option<Successor> {
        let started_by = env::args_os().next().map(PathBuf::from);
        for program in [self.programs.join(build.to_string())].into_iter().chain(started_by) {
            let file = program.metadata().ok();
            let file = file.map(|it| (it.dev(), it.ino(), it.ctime(), it.ctime_nsec()));
            let known = self.last_found.lock().filter(|it| (it.0, Some(it.1)) == (build, file));
            let format = match known {
                Some((.., format)) => Some(format),
                None => format_if_of_build(&program, build).await,
            };
            if let Some(format) = format {
                *self.last_found.lock() = file.map(|file| (build, file, format));
                return Some(Successor::of(program, format));
            }
        }
        None
    }

    /// The same, if it would start here now. Or else what to say after the process's name.
    pub(crate) async fn find_and_rehearse(&self, build: Build) -> Result<Successor, String> {
        let successor = self.find(build).await.ok_or(NO_PROGRAM)?;
        let rehearsal = async {
            if !successor.is_release_0_6() {
                return run_with(&successor.program, CHECK_FILES).await;
            }
            // It can still judge the flags, and this program then looks at the files.
            run_with(&successor.program, "--help").await?;
            run_with(&Successor::this_program().program, CHECK_FILES).await
        };
        match timeout(REHEARSAL_PATIENCE, rehearsal).await.unwrap_or(Err("it hangs".into())) {
            Ok(()) => Ok(successor),
            Err(cause) => {
                tracing::error!(%build, cause, "that build could not start here");
                Err(format!("could not start again ({cause})"))
            }
        }
    }
}

/// What a process answers when a rollout asks for a program.
#[derive(Serialize, Deserialize)]
pub(crate) struct Readiness {
    is_ready: bool,
    /// Release 0.6 ends its answer before this.
    #[serde(deserialize_with = "if_present")]
    obstacle: Option<String>,
}

fn if_present<'de, D: Deserializer<'de>>(input: D) -> Result<Option<String>, D::Error> {
    Ok(Option::deserialize(input).unwrap_or_default())
}

impl Readiness {
    pub fn of(found: &Result<Successor, String>) -> Readiness {
        Readiness { is_ready: found.is_ok(), obstacle: found.as_ref().err().cloned() }
    }

    pub fn obstacle(self) -> Option<String> {
        (!self.is_ready).then(|| self.obstacle.unwrap_or(NO_PROGRAM.into()))
    }
}

/// With this process's command line and one more flag. Returns its error, if it fails.
async fn run_with(program: &Path, flag: &str) -> Result<(), String> {
    let mut command = Command::new(program);
    command.args(env::args_os().skip(1)).arg(flag).stdin(Stdio::null()).kill_on_drop(true);
    let output = command.output().await.map_err(|error| error.to_string())?;
    if output.status.success() {
        return Ok(());
    }
    let said = String::from_utf8_lossy(&output.stderr);
    let error = said.lines().rev().find_map(|it| it.strip_prefix("error: "));
    Err(error.map_or_else(|| output.status.to_string(), str::to_owned))
}

/// The newest format that the program says it knows, if it is of that build. Release 0.6 names none.
async fn format_if_of_build(program: &Path, build: Build) -> Option<Format> {
    let mut command = Command::new(program);
    command.arg("--version").stdin(Stdio::null()).kill_on_drop(true);
    let output = timeout(VERSION_PATIENCE, command.output()).await.ok()?.ok()?;
    let version = String::from_utf8_lossy(&output.stdout);
    let named = version.split_once("format ").and_then(|it| it.1.split(',').next()?.parse().ok());
    version.contains(&build.to_string()).then(|| named.map_or(FORMAT_OF_0_6, Format))
}

impl Successor {
    /// Also if its file has been replaced.
    pub(crate) fn this_program() -> Successor {
        Successor::of("/proc/self/exe".into(), Format::NEWEST)
    }

    fn of(program: PathBuf, format: Format) -> Successor {
        Successor { program, format, listener: None, http: None, is_cleared: false }
    }

    /// That release can't check its files, and binds its port for HTTP itself.
    fn is_release_0_6(&self) -> bool {
        self.format == FORMAT_OF_0_6
    }

    pub(crate) fn with(self, listener: OwnedFd, http: OwnedFd, is_cleared: bool) -> Successor {
        let http = (!self.is_release_0_6()).then_some(http);
        Successor { listener: Some(listener), http, is_cleared, ..self }
    }

    pub fn program(&self) -> &Path {
        &self.program
    }

    /// Keeps the process's id, command line and variables. Returns only if that fails.
    pub fn run(self) -> io::Error {
        let (mut command, mut arguments) =
            (std::process::Command::new(self.program), env::args_os());
        command.arg0(arguments.next().unwrap_or_default()).args(arguments);
        if let Some(listener) = self.listener {
            command.stdin(listener).env(CLEARED_VARIABLE, self.is_cleared.to_string());
        }
        match self.http.as_ref().filter(|it| fcntl_setfd(it, FdFlags::empty()).is_ok()) {
            Some(socket) => command.env(HTTP_VARIABLE, socket.as_raw_fd().to_string()),
            None => command.env_remove(HTTP_VARIABLE),
        };
        crate::hangups::ignore();
        command.exec()
    }
}

/// The kernel names a process after its file, which for a successor may be a build's digest. `pgrep` goes by that name.
pub(crate) fn keep_name() {
    let started_by = PathBuf::from(env::args_os().next().unwrap_or_default());
    let name = started_by.file_name().and_then(|it| CString::new(it.as_encoded_bytes()).ok());
    name.iter().for_each(|name| _ = rustix::thread::set_name(name));
}

/// The socket that a predecessor has passed on, as standard input.
pub(crate) fn inherited_listener() -> io::Result<Option<TcpListener>> {
    let input = io::stdin();
    match rustix::net::sockopt::socket_acceptconn(&input) {
        Ok(true) => Ok(Some(input.as_fd().try_clone_to_owned()?.into())),
        Ok(false) | Err(_) => Ok(None),
    }
}

/// Call it once, and only if there is an [`inherited_listener`].
#[allow(unsafe_code, reason = "a descriptor can be inherited only by its number")]
pub(crate) fn inherited_http() -> io::Result<Option<TcpListener>> {
    let Some(number) = env::var(HTTP_VARIABLE).ok().and_then(|it| it.parse().ok()) else {
        return Ok(None);
    };
    // SAFETY: the predecessor has left it open for this call, so nothing else here owns it.
    let socket = unsafe { OwnedFd::from_raw_fd(number) };
    fcntl_setfd(&socket, FdFlags::CLOEXEC)?;
    Ok(Some(socket.into()))
}

pub(crate) fn was_predecessor_cleared() -> bool {
    env::var_os(CLEARED_VARIABLE).is_some_and(|it| it == "true")
}
