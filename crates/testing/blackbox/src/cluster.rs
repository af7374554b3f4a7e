//! Real nodes and stores on this machine, started by their documented command lines.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use jiff::Timestamp;
use rustix::process::{Pid, Signal, kill_process};

use crate::network::Network;

pub const PASSWORD: &str = "the auditor's password";
pub const STORES: usize = 3;
/// They show whether a run reached the mechanisms that it is meant to try.
const COUNTERS: [&str; 15] = [
    "glimpses",
    "retaken_locks",
    "early_draws",
    "followed_rows",
    "forwarded_commits",
    "early_commits",
    "relayed_frames",
    "page_retirements",
    "page_detours",
    "page_transfers",
    "page_evictions",
    "remote_operations",
    "replayed_writes",
    "store_inventory_bytes",
    "store_cleaned_bytes",
];

#[derive(Clone, Debug, clap::Args)]
pub struct Shape {
    /// The tidepool binary
    #[arg(long)]
    pub program: PathBuf,
    /// A new directory for the stores, the logs and the history
    #[arg(long)]
    pub dir: PathBuf,
    /// The first of the 500 ports that may be used
    #[arg(long, default_value_t = 7000)]
    pub port: u16,
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u16).range(3..=30))]
    pub nodes: u16,
    #[arg(long, default_value = "adaptive")]
    pub placement: String,
    #[arg(long, default_value_t = 64)]
    pub cache_mib: u32,
    #[arg(long, default_value_t = 1)]
    pub threads: u32,
    /// When nodes send by way of the oldest one: auto, always or never
    #[arg(long, default_value = "auto")]
    pub relay: String,
    /// Each store's memory for its index
    #[arg(long, default_value_t = 2048)]
    pub index_mib: u32,
    /// Give each store a tmpfs of this size, which faults can fill. Run under `unshare -rm`
    #[arg(long)]
    pub disk_mib: Option<u32>,
    /// Use no relays. That gives truer waits, but the faults that need them are left out
    #[arg(long)]
    pub direct: bool,
    /// Keep a backup throughout. At the end, restore it into a new cluster and check those books too
    #[arg(long)]
    pub backup: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Member {
    Node(usize),
    Store(usize),
    /// `tidepool init`.
    Operator,
    Backup,
    Restore,
    /// `tidepool add-stores`.
    Mover,
}

impl Member {
    fn name(self) -> String {
        match self {
            Member::Node(number) => format!("node{number}"),
            Member::Store(number) => format!("store{number}"),
            Member::Operator => "init".to_owned(),
            Member::Backup => "backup".to_owned(),
            Member::Restore => "restore".to_owned(),
            Member::Mover => "add-stores".to_owned(),
        }
    }
}

struct Ports {
    listen: u16,
    http: u16,
    relay: u16,
}

pub struct Cluster {
    shape: Shape,
    store_count: usize,
    archive: PathBuf,
    pub network: Arc<Network>,
    running: BTreeMap<Member, Child>,
    /// The highest reading of each counter, by process.
    readings: BTreeMap<(&'static str, u32), u64>,
}

impl Cluster {
    pub fn create(shape: &Shape) -> Result<Cluster> {
        fs::create_dir(&shape.dir).context(shape.dir.display().to_string())?;
        let mut secret = File::options();
        let mut secret =
            secret.create_new(true).write(true).mode(0o600).open(shape.dir.join("secret"))?;
        write!(secret, "{:032x}", fastrand::u128(..))?;
        let mut cluster = Cluster {
            shape: shape.clone(),
            store_count: STORES,
            archive: shape.dir.join("archive"),
            network: Network::start(),
            running: BTreeMap::new(),
            readings: BTreeMap::new(),
        };
        cluster.members().into_iter().try_for_each(|member| cluster.equip(member))?;
        cluster.start(Member::Operator)?;
        cluster.start_missing()?;
        Ok(cluster)
    }

    /// Gives a member its relay, and a store its disk.
    fn equip(&self, member: Member) -> Result<()> {
        if let Member::Store(_) = member {
            let volume = self.volume(member);
            fs::create_dir(&volume)?;
            if let Some(size) = self.shape.disk_mib {
                let mut mount = Command::new("mount");
                mount.args(["-t", "tmpfs", "-o", &format!("size={size}m"), "tmpfs"]).arg(volume);
                ensure!(mount.status()?.success(), "could not mount a disk");
            }
        }
        let ports = self.ports(member);
        if self.shape.direct {
            Ok(())
        } else {
            self.network.relay(ports.relay, member, ports.listen)
        }
    }

    /// Starts another group of stores. Other processes hear of it when they next start.
    pub fn add_group(&mut self) -> Result<()> {
        self.store_count += STORES;
        let added = self.stores().split_off(self.store_count - STORES);
        added.into_iter().try_for_each(|store| self.equip(store))?;
        self.start_missing()
    }

    /// Kills this cluster, and creates an empty one that has its SQL addresses and its archive.
    pub fn successor(&mut self) -> Result<Cluster> {
        self.kill(&self.running.keys().copied().collect::<Vec<_>>());
        let dir = self.shape.dir.join("restored");
        let shape =
            Shape { dir, direct: true, backup: false, disk_mib: None, ..self.shape.clone() };
        let mut successor = Cluster::create(&shape)?;
        successor.archive.clone_from(&self.archive);
        Ok(successor)
    }

    /// Whether a restore could reach that moment.
    pub fn has_archived(&self, moment: Timestamp) -> Result<bool> {
        let mut command = Command::new(&self.shape.program);
        command.args(["restore", "--dry-run", "--at", &moment.to_string(), "--from"]);
        Ok(command.arg(&self.archive).output()?.status.success())
    }

    pub fn nodes(&self) -> Vec<Member> {
        (0..self.shape.nodes.into()).map(Member::Node).collect()
    }

    pub fn stores(&self) -> Vec<Member> {
        (0..self.store_count).map(Member::Store).collect()
    }

    pub fn members(&self) -> Vec<Member> {
        [self.stores(), self.nodes()].concat()
    }

    pub fn endpoints(&self) -> Vec<String> {
        (0..self.shape.nodes).map(|node| format!("127.0.0.1:{}", self.shape.port + node)).collect()
    }

    /// The same bands of a hundred as `tidepool up` uses, with the relays after the stores.
    fn ports(&self, member: Member) -> Ports {
        let (number, offsets) = match member {
            Member::Node(number) => (number, [100, 200, 300 + STORES]),
            Member::Store(number @ ..STORES) => (number, [300, 400, 400 + STORES]),
            Member::Store(number) => (number, [150, 250, 450]),
            _ => unreachable!("tools do not listen"),
        };
        let [listen, http, relay] =
            offsets.map(|offset| self.shape.port + (offset + number) as u16);
        Ports { listen, http, relay: if self.shape.direct { listen } else { relay } }
    }

    pub fn start_missing(&mut self) -> Result<()> {
        for member in self.members() {
            if !self.running.contains_key(&member) {
                self.start(member)?;
            }
        }
        Ok(())
    }

    pub fn start(&mut self, member: Member) -> Result<()> {
        let (shape, name) = (&self.shape, member.name());
        let address = |port: u16| format!("127.0.0.1:{port}");
        let mut command = Command::new(&shape.program);
        match member {
            Member::Operator => command.arg("init").env("TIDEPOOL_PASSWORD", PASSWORD),
            Member::Backup => command.args(["backup", "--follow", "--to"]).arg(&self.archive),
            Member::Restore => command.args(["restore", "--from"]).arg(&self.archive),
            Member::Mover => command.arg("add-stores"),
            Member::Store(_) => command
                .args(["store", "--index-mib", &shape.index_mib.to_string(), "--dir"])
                .arg(self.disk(member)),
            Member::Node(number) => command
                .args(["node", "--name", &name, "--sql", &self.endpoints()[number]])
                .args(["--advertise", &address(self.ports(member).relay)])
                .args(["--placement", &shape.placement, "--threads", &shape.threads.to_string()])
                .args(["--relay", &shape.relay])
                .args(["--cache-mib", &shape.cache_mib.to_string()]),
        };
        if matches!(member, Member::Node(_) | Member::Store(_)) {
            let ports = self.ports(member);
            command.args(["--listen", &address(ports.listen), "--http", &address(ports.http)]);
        }
        self.point_at_stores(&mut command);
        let log = File::options().create(true).append(true).open(self.log(member))?;
        let child = command.stdout(log.try_clone()?).stderr(log).spawn()?;
        self.network.register(member, child.id());
        self.running.insert(member, child);
        Ok(())
    }

    fn point_at_stores(&self, command: &mut Command) {
        let address = |store| format!("127.0.0.1:{}", self.ports(store).relay);
        let stores: Vec<_> = self.stores().into_iter().map(address).collect();
        command.args(["--stores", &stores.join(","), "--secret-file"]);
        command.arg(self.shape.dir.join("secret"));
    }

    /// What `tidepool check` says, unless it finds no problem.
    pub fn damage(&self) -> Result<Option<String>> {
        let mut command = Command::new(&self.shape.program);
        self.point_at_stores(command.arg("check"));
        let output = command.output()?;
        let said = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
        Ok((!output.status.success()).then_some(said))
    }

    pub fn signal(&self, members: &[Member], signal: Signal) {
        for child in members.iter().filter_map(|member| self.running.get(member)) {
            kill_process(Pid::from_child(child), signal).ok();
        }
    }

    pub fn kill(&mut self, members: &[Member]) {
        self.signal(members, Signal::KILL);
        for mut child in members.iter().filter_map(|member| self.running.remove(member)) {
            child.wait().ok();
        }
    }

    /// For a process that has been asked to stop.
    pub fn has_stopped(&mut self, member: Member) -> Result<bool> {
        let Some(child) = self.running.get_mut(&member) else { return Ok(true) };
        let Some(status) = child.try_wait()? else { return Ok(false) };
        self.running.remove(&member);
        ensure!(status.success(), "{} ended with {status}", member.name());
        Ok(true)
    }

    pub fn is_ready(&mut self, member: Member) -> Result<bool> {
        ensure!(!self.has_stopped(member)?, "{} ended by itself", member.name());
        Ok(self.get(member, "/ready").is_ok_and(|answer| answer.get(9..12) == Some("200")))
    }

    fn get(&self, member: Member, path: &str) -> std::io::Result<String> {
        let mut stream = TcpStream::connect(("127.0.0.1", self.ports(member).http))?;
        stream.set_read_timeout(Some(Duration::from_secs(2)))?;
        stream.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes())?;
        let mut answer = String::new();
        stream.read_to_string(&mut answer).map(|_| answer)
    }

    /// The sums over all processes so far, but for what each did between its last reading and its end.
    pub fn read_counters(&mut self) -> BTreeMap<&'static str, u64> {
        for member in self.members() {
            let Some(child) = self.running.get(&member) else { continue };
            let metrics = self.get(member, "/metrics").unwrap_or_default();
            for name in COUNTERS {
                let prefix = format!("tidepool_{name}_total");
                let lines = metrics.lines().filter(|line| line.starts_with(&prefix));
                let value: u64 =
                    lines.filter_map(|it| it.rsplit_once(' ')?.1.parse::<u64>().ok()).sum();
                let reading = self.readings.entry((name, child.id())).or_default();
                *reading = value.max(*reading);
            }
        }
        let mut sums = BTreeMap::new();
        for (&(name, _), reading) in &self.readings {
            *sums.entry(name).or_default() += reading;
        }
        sums
    }

    fn log(&self, member: Member) -> PathBuf {
        self.shape.dir.join(member.name() + ".log")
    }

    pub fn panics(&self) -> Vec<String> {
        let panic = |member: Member| {
            let log = fs::read_to_string(self.log(member)).ok()?;
            let lines: Vec<_> = log[log.find("panicked at")?..].lines().take(2).collect();
            Some(format!("{} {}", member.name(), lines.join(" ")))
        };
        let tools = [Member::Backup, Member::Restore, Member::Mover];
        self.members().into_iter().chain(tools).filter_map(panic).collect()
    }

    /// How often the node has entered an epoch that starts an era, which only an eviction does.
    pub fn recoveries_begun(&self, node: Member) -> Result<usize> {
        let log = fs::read_to_string(self.log(node))?;
        let entries = log.lines().filter_map(|line| {
            let (epoch, rest) =
                line.split_once("entering an epoch epoch=")?.1.split_once(" era=")?;
            Some((epoch, rest.split_once(' ')?.0))
        });
        Ok(entries.filter(|(epoch, era)| epoch == era).count())
    }

    fn volume(&self, store: Member) -> PathBuf {
        self.shape.dir.join(store.name())
    }

    fn disk(&self, store: Member) -> PathBuf {
        self.volume(store).join("data")
    }

    /// Takes all the space that is left on a store's tmpfs.
    pub fn fill_disk(&self, store: Member) -> Result<()> {
        ensure!(self.shape.disk_mib.is_some(), "only a tmpfs may be filled");
        let mut ballast = File::create(self.volume(store).join("ballast"))?;
        let error = std::io::copy(&mut std::io::repeat(0), &mut ballast).expect_err("no end");
        ensure!(error.kind() == ErrorKind::StorageFull, error);
        Ok(())
    }

    pub fn free_disks(&self) {
        for store in self.stores() {
            fs::remove_file(self.volume(store).join("ballast")).ok();
        }
    }

    pub fn wipe(&self, store: Member) -> Result<()> {
        Ok(fs::remove_dir_all(self.disk(store))?)
    }

    pub fn copy_disk(&self, store: Member) -> Result<()> {
        let (disk, copy) = (self.disk(store), self.disk(store).with_extension("old"));
        let status =
            Command::new("cp").args(["-a", "--sparse=always"]).args([disk, copy]).status()?;
        ensure!(status.success(), "could not copy a disk");
        Ok(())
    }

    pub fn restore_disk(&self, store: Member) -> Result<()> {
        self.wipe(store)?;
        Ok(fs::rename(self.disk(store).with_extension("old"), self.disk(store))?)
    }

    pub fn flip_bits(&self, store: Member, rng: &mut Rng) -> Result<()> {
        flip_bits_under(&self.disk(store), rng)
    }
}

/// Flips some bits in every file, short of the zeros at its end, which may be unused.
fn flip_bits_under(path: &Path, rng: &mut Rng) -> Result<()> {
    if path.is_dir() {
        return fs::read_dir(path)?.try_for_each(|entry| flip_bits_under(&entry?.path(), rng));
    }
    // A running store may remove a file at any time.
    let (Ok(bytes), Ok(file)) = (fs::read(path), File::options().write(true).open(path)) else {
        return Ok(());
    };
    let Some(last) = bytes.iter().rposition(|&byte| byte != 0) else { return Ok(()) };
    for _ in 0..20 {
        let place = rng.usize(..=last);
        file.write_all_at(&[bytes[place] ^ (1 << rng.u8(..8))], place as u64)?;
    }
    Ok(())
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.kill(&self.running.keys().copied().collect::<Vec<_>>());
        self.network.heal();
    }
}
