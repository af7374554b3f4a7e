//! Programs that run beside a test, and never outlive it.

use std::io::{BufRead, BufReader, Read, Write};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, ChildStderr, ChildStdout, Command, Stdio};
use std::sync::LazyLock;

/// Starts a program that a test may pause. It ends with the test's process at the latest.
///
/// When the shell that launched the tests exits, their process group is orphaned, and its stopped
/// members get SIGHUP and SIGCONT. So these programs have another group, whose parent is the test.
pub fn spawn_pausable(command: &mut Command) -> std::io::Result<Child> {
    static LEADER: LazyLock<Cleanup> =
        LazyLock::new(|| Cleanup::new("kill -KILL 0", Path::new("sh"), Path::new("")));
    command.process_group(LEADER.0.id().cast_signed()).spawn()
}

/// A program that the test talks to while it runs. It is killed when dropped.
pub struct Background {
    child: Child,
    output: BufReader<ChildStdout>,
    errors: BufReader<ChildStderr>,
}

/// A paused process's threads go on until the one that got the signal has had a core.
pub(crate) fn wait_until_paused(pid: impl std::fmt::Display) {
    let is_running = |thread: std::fs::DirEntry| {
        let status = std::fs::read_to_string(thread.path().join("stat")).unwrap_or_default();
        status.rsplit_once(") ").is_some_and(|(_, state)| !state.starts_with('T'))
    };
    crate::eventually(&format!("process {pid} stands still"), || {
        !std::fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten().any(is_running)
    });
}

impl Background {
    #[track_caller]
    pub fn start(command: &mut Command) -> Background {
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut child =
            spawn_pausable(command).unwrap_or_else(|error| panic!("{command:?}: {error}"));
        let output = BufReader::new(child.stdout.take().expect("a pipe"));
        let errors = BufReader::new(child.stderr.take().expect("a pipe"));
        Background { child, output, errors }
    }

    pub fn send(&mut self, text: &str) {
        self.child.stdin.as_mut().expect("a pipe").write_all(text.as_bytes()).expect("it listens");
    }

    pub fn pause(&self) {
        self.signal("-STOP");
    }

    pub fn wait_until_paused(&self) {
        wait_until_paused(self.child.id());
    }

    pub fn resume(&self) {
        self.signal("-CONT");
    }

    pub fn hang_up(&self) {
        self.signal("-HUP");
    }

    /// Asks it to stop in good order.
    pub fn terminate(&self) {
        self.signal("-TERM");
    }

    fn signal(&self, signal: &str) {
        crate::succeed(Command::new("kill").arg(signal).arg(self.child.id().to_string()));
    }

    pub fn has_ended(&mut self) -> bool {
        !matches!(self.child.try_wait(), Ok(None))
    }

    /// Its next line on standard output.
    #[track_caller]
    pub fn output_line(&mut self) -> String {
        match (&mut self.output).lines().next() {
            Some(Ok(line)) => line,
            _ => panic!("the program ended early:\n{}", rest(&mut self.errors)),
        }
    }

    /// Whether it prints one more line on standard output before it ends.
    pub fn has_output_line(&mut self) -> bool {
        (&mut self.output).lines().next().is_some()
    }

    /// Its next line on standard error.
    #[track_caller]
    pub fn error_line(&mut self) -> String {
        (&mut self.errors).lines().next().and_then(Result::ok).expect("the program ended early")
    }

    /// Closes its input, waits for it to succeed, and returns the rest of its standard output.
    #[track_caller]
    pub fn finish(mut self) -> String {
        drop(self.child.stdin.take());
        let (output, errors) = std::thread::scope(|scope| {
            let errors = scope.spawn(|| rest(&mut self.errors));
            (rest(&mut self.output), errors.join().expect("reading does not panic"))
        });
        assert!(self.child.wait().is_ok_and(|status| status.success()), "{output}\n{errors}");
        output
    }
}

fn rest(pipe: &mut impl Read) -> String {
    std::io::read_to_string(pipe).unwrap_or_default()
}

impl Drop for Background {
    fn drop(&mut self) {
        self.child.kill().and_then(|()| self.child.wait()).ok();
    }
}

/// Runs a shell command when it is dropped, or when the test's process is killed.
pub(crate) struct Cleanup(Child);

impl Cleanup {
    /// The script finds `program` as `$0` and `dir` as `$1`.
    pub fn new(script: &str, program: &Path, dir: &Path) -> Cleanup {
        let mut shell = Command::new("sh");
        // `cat` ends when our end of its input closes, for whatever reason.
        shell
            .args(["-c", &format!("trap '' HUP; cat; {script}")])
            .args([program, dir])
            .process_group(0);
        shell.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
        Cleanup(shell.spawn().expect("a shell"))
    }
}

impl Drop for Cleanup {
    fn drop(&mut self) {
        self.0.wait().ok();
    }
}
