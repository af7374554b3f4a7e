//! Hosts with addresses of their own, and disks made of loop devices. Both need root, and end with
//! the audit's own namespaces.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use rustix::fs::{FallocateFlags, fallocate};

const FIRST_USER: usize = 47000;

/// Runs a command, whose words are followed by `paths`, with `input`.
pub fn run(words: &str, paths: &[&Path], input: &str) -> Result<()> {
    let mut rest = words.split(' ');
    let mut command = Command::new(rest.next().unwrap_or_default());
    command
        .args(rest)
        .args(paths)
        .stdin(Stdio::piped())
        .stdout(Stdio::null())
        .stderr(Stdio::piped());
    let mut child = command.spawn().with_context(|| format!("could not run `{words}`"))?;
    child.stdin.take().context("no pipe")?.write_all(input.as_bytes())?;
    let output = child.wait_with_output()?;
    ensure!(output.status.success(), "`{words}`: {}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}

/// Starts this program again in new namespaces, unless it is there already. So whatever ends the
/// audit also ends its processes, hosts and mounts.
pub fn enter_namespaces() -> Result<()> {
    if std::process::id() == 1 {
        return Ok(());
    }
    let mut command = Command::new("unshare");
    command.args(["--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]);
    Err(command.arg(std::env::current_exe()?).args(std::env::args_os().skip(1)).exec().into())
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Wiring {
    /// Each host is a network namespace, with one link to a router. Clients sit on the router
    Router,
    /// Each host is a user, whose connections get an address on loopback. A packet costs far less
    Loopback,
}

/// A network that can drop what any host sends to any other.
pub struct Hosts {
    wiring: Wiring,
    numbers: Mutex<BTreeMap<String, usize>>,
}

impl Hosts {
    /// Call it after [`enter_namespaces`].
    pub fn create(wiring: Wiring) -> Result<Arc<Hosts>> {
        ensure!(std::process::id() == 1, "hosts are only made in the audit's own namespaces");
        run("ip link set lo up", &[], "")?;
        let hook = if wiring == Wiring::Router {
            fs::create_dir_all("/run/netns")?;
            run("mount -t tmpfs tmpfs /run/netns", &[], "")?;
            run("sysctl -w net.ipv4.ip_forward=1", &[], "")?;
            "forward"
        } else {
            run("ip -batch -", &[], "rule add pref 2 table local\nrule del pref 0\n")?;
            "input"
        };
        let rules = format!(
            "table audit {{
                set cuts {{ type ipv4_addr . ipv4_addr; }}
                chain hosts {{ type filter hook {hook} priority 0; ip saddr . ip daddr @cuts drop; }}
            }}"
        );
        run("nft -f -", &[], &rules)?;
        Ok(Arc::new(Hosts { wiring, numbers: Mutex::default() }))
    }

    pub fn add(&self, name: &str) -> Result<()> {
        let number = {
            let mut numbers = self.numbers.lock();
            let number = numbers.len() + 1;
            if numbers.contains_key(name) {
                return Ok(());
            }
            *numbers.entry(name.to_owned()).or_insert(number)
        };
        let (address, user) = (self.address(name), FIRST_USER + number);
        if self.wiring == Wiring::Loopback {
            let script = format!(
                "rule add pref 1 uidrange {user}-{user} table {user}
                route add local 127.77.0.0/16 dev lo src {address} table {user}\n"
            );
            return run("ip -batch -", &[], &script);
        }
        let outside = format!(
            "netns add host{number}
            link add host{number} type veth peer name uplink netns host{number}
            address add 10.77.{number}.1/24 dev host{number}
            link set host{number} up\n"
        );
        run("ip -batch -", &[], &outside)?;
        let inside = format!(
            "link set lo up
            address add {address}/24 dev uplink
            link set uplink up
            route add 10.77.0.0/16 via 10.77.{number}.1\n"
        );
        run(&format!("ip -netns host{number} -batch -"), &[], &inside)
    }

    pub fn address(&self, name: &str) -> String {
        let network = if self.wiring == Wiring::Router { 10 } else { 127 };
        format!("{network}.77.{}.2", self.numbers.lock()[name])
    }

    /// Runs `program` on a host. The users on loopback share the audit's files, which are root's.
    pub fn command(&self, name: &str, program: &Path) -> Command {
        let number = self.numbers.lock()[name];
        let mut command =
            Command::new(if self.wiring == Wiring::Router { "nsenter" } else { "setpriv" });
        match self.wiring {
            Wiring::Router => command.arg(format!("--net=/run/netns/host{number}")),
            Wiring::Loopback => command
                .arg(format!("--reuid={}", FIRST_USER + number))
                .args(["--inh-caps=+dac_override", "--ambient-caps=+dac_override"]),
        };
        command.arg(program);
        command
    }

    /// Drops what the first of each pair sends to the second.
    pub fn cut(&self, pairs: impl Iterator<Item = (String, String)>) -> Result<()> {
        let pairs =
            pairs.map(|(from, to)| format!("{} . {}", self.address(&from), self.address(&to)));
        let pairs = Vec::from_iter(pairs).join(", ");
        if pairs.is_empty() {
            Ok(())
        } else {
            run("nft -f -", &[], &format!("add element audit cuts {{ {pairs} }}"))
        }
    }

    pub fn heal(&self) -> Result<()> {
        run("nft flush set audit cuts", &[], "")
    }
}

/// An ext4 file system, whose image is a sparse file beside it.
pub struct Disk {
    pub path: PathBuf,
    /// The thread that keeps it full, until the sender is dropped.
    filler: Option<(Sender<()>, JoinHandle<()>)>,
}

impl Disk {
    pub fn create(path: PathBuf) -> Result<Disk> {
        fs::create_dir(&path)?;
        let disk = Disk { path, filler: None };
        disk.format().map(|()| disk)
    }

    fn image(&self) -> PathBuf {
        self.path.with_extension("image")
    }

    fn format(&self) -> Result<()> {
        fs::remove_file(self.image()).ok();
        File::create(self.image())?.set_len(6 << 30)?;
        run("mkfs.ext4 -q -m 0 -E lazy_itable_init=1,lazy_journal_init=1", &[&self.image()], "")?;
        self.mount()
    }

    fn mount(&self) -> Result<()> {
        run("mount -o loop,noinit_itable,discard", &[&self.image(), &self.path], "")
    }

    pub fn remount(&self) -> Result<()> {
        run("umount", &[&self.path], "").and_then(|()| self.mount())
    }

    pub fn replace(&self) -> Result<()> {
        run("umount", &[&self.path], "").and_then(|()| self.format())
    }

    /// Nothing that was not synced reaches the image, neither data nor the file system's journal.
    pub fn lose_power(&self) -> Result<()> {
        run("xfs_io -x -c shutdown", &[&self.path], "")
    }

    /// While it is frozen, every write hangs.
    pub fn freeze(&self, is_frozen: bool) -> Result<()> {
        run(if is_frozen { "fsfreeze -f" } else { "fsfreeze -u" }, &[&self.path], "")
    }

    /// Takes all the space that is left, and whatever comes free, until [`Self::free`].
    pub fn fill(&mut self) -> Result<()> {
        let (ballast, (filling, freed)) = (File::create(self.path.join("ballast"))?, channel());
        let thread = thread::spawn(move || {
            while freed.recv_timeout(Duration::from_millis(50)) == Err(RecvTimeoutError::Timeout) {
                let mut step = 1 << 30;
                while step >= 4096
                    && let Ok(metadata) = ballast.metadata()
                {
                    if fallocate(&ballast, FallocateFlags::empty(), metadata.len(), step).is_err() {
                        step /= 4;
                    }
                }
            }
        });
        self.filler = Some((filling, thread));
        Ok(())
    }

    pub fn free(&mut self) {
        if let Some((filling, thread)) = self.filler.take() {
            drop(filling);
            thread.join().ok();
            fs::remove_file(self.path.join("ballast")).ok();
        }
    }
}
