//! Real nodes and stores on this machine, started by their documented command lines.

mod harm;
mod operating;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};

pub use operating::{moments, wait_for, wait_until};

use crate::connection::PATIENCE;
use crate::machines::{Disk, Hosts, Wiring, run};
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
    /// How long a leaving node serves on. With 0, a fault that follows a SIGTERM falls within the handover
    #[arg(long, env = "TIDEPOOL_RETIRE_SECONDS", default_value_t = 0)]
    pub retire_seconds: u16,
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
    /// Give each process a host and each store an ext4 in memory, in place of relays. It needs root
    #[arg(long, conflicts_with_all = ["direct", "disk_mib"])]
    pub hosts: Option<Wiring>,
    /// Whether each node keeps to its share of the cores.
    #[arg(skip)]
    pub shares_cores: bool,
}

impl Shape {
    /// Three small nodes.
    pub fn new(program: &Path, dir: &Path) -> Shape {
        Shape {
            program: program.into(),
            dir: dir.into(),
            port: 7000,
            nodes: 3,
            placement: "adaptive".into(),
            cache_mib: 64,
            threads: 1,
            relay: "auto".into(),
            retire_seconds: 0,
            index_mib: 2048,
            disk_mib: None,
            direct: false,
            backup: false,
            hosts: None,
            shares_cores: false,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Member {
    Node(usize),
    Store(usize),
    /// `tidepool init`.
    Operator,
    Backup,
    /// `tidepool standby`.
    Follower,
    Restore,
    /// `tidepool add-stores`.
    Mover,
    /// `tidepool remove-store`, for the last one.
    Remover,
}

impl Member {
    fn name(self) -> String {
        match self {
            Member::Node(number) => format!("node{number}"),
            Member::Store(number) => format!("store{number}"),
            Member::Operator => "init".to_owned(),
            Member::Backup => "backup".to_owned(),
            Member::Follower => "follower".to_owned(),
            Member::Restore => "restore".to_owned(),
            Member::Mover => "add-stores".to_owned(),
            Member::Remover => "remove-store".to_owned(),
        }
    }
}

struct Ports {
    listen: u16,
    http: u16,
    relay: u16,
}

pub struct Cluster {
    pub shape: Shape,
    store_count: usize,
    /// Where the stores and the archive are.
    pub data: PathBuf,
    pub archive: PathBuf,
    pub hosts: Option<Arc<Hosts>>,
    /// What its hosts' names start with.
    site: String,
    has_ext4: bool,
    pub disks: BTreeMap<Member, Disk>,
    /// A node's further flags, or the whole command of a service.
    pub arguments: BTreeMap<Member, Vec<String>>,
    pub tool_patience: Duration,
    pub network: Arc<Network>,
    running: BTreeMap<Member, Child>,
    /// The highest reading of each counter, by process.
    readings: BTreeMap<(&'static str, u32), u64>,
}

impl Cluster {
    /// Returns when it is ready. With `hosts` its data is in memory, and `has_ext4` gives its stores real disks there.
    pub fn create(shape: &Shape, hosts: Option<Arc<Hosts>>, has_ext4: bool) -> Result<Cluster> {
        Cluster::create_at(shape.dir.display().to_string(), shape, hosts, has_ext4)
    }

    fn create_at(
        site: String,
        shape: &Shape,
        hosts: Option<Arc<Hosts>>,
        has_ext4: bool,
    ) -> Result<Cluster> {
        fs::create_dir(&shape.dir).context(shape.dir.display().to_string())?;
        write_secret(&shape.dir.join("secret"))?;
        let mut data = std::path::absolute(&shape.dir)?;
        if hosts.is_some() {
            data.push("memory");
            fs::create_dir(&data)?;
            run("mount -t tmpfs tmpfs", &[&data], "")?;
        }
        let mut cluster = Cluster {
            shape: Shape { direct: shape.direct || hosts.is_some(), ..shape.clone() },
            store_count: STORES,
            archive: data.join("archive"),
            data,
            has_ext4: has_ext4 && hosts.is_some(),
            hosts,
            site,
            disks: BTreeMap::new(),
            arguments: BTreeMap::new(),
            tool_patience: 2 * PATIENCE,
            network: Network::start(),
            running: BTreeMap::new(),
            readings: BTreeMap::new(),
        };
        cluster.members().into_iter().try_for_each(|member| cluster.equip(member))?;
        cluster.start(Member::Operator)?;
        cluster.start_missing()?;
        wait_until("the cluster is created", || cluster.has_stopped(Member::Operator))?;
        cluster.wait_until_ready().map(|()| cluster)
    }

    /// Gives a member its host or its relay, and a store its disk.
    fn equip(&mut self, member: Member) -> Result<()> {
        self.hosts.iter().try_for_each(|hosts| hosts.add(&self.host(member)))?;
        if matches!(member, Member::Store(_)) && self.has_ext4 {
            self.disks.insert(member, Disk::create(self.volume(member))?);
        } else if let Member::Store(_) = member {
            let volume = self.volume(member);
            fs::create_dir(&volume)?;
            if let Some(size) = self.shape.disk_mib {
                run(&format!("mount -t tmpfs -o size={size}m tmpfs"), &[&volume], "")?;
            }
        }
        let ports = self.ports(member);
        if self.shape.direct {
            Ok(())
        } else {
            self.network.relay(ports.relay, member, ports.listen)
        }
    }

    pub fn add_stores(&mut self, count: usize) -> Result<()> {
        self.store_count += count;
        for store in self.stores() {
            if !self.volume(store).exists() {
                self.equip(store)?;
            }
        }
        self.start_missing()
    }

    /// One that has been removed. The next that is added gets its address.
    pub fn scrap_last_store(&mut self) -> Result<()> {
        self.store_count -= 1;
        self.kill(&[Member::Store(self.store_count)]);
        self.wipe(Member::Store(self.store_count))
    }

    /// Kills this cluster, and creates an empty one that has its SQL addresses and its archive.
    pub fn successor(&mut self) -> Result<Cluster> {
        self.kill(&self.running.keys().copied().collect::<Vec<_>>());
        let dir = self.shape.dir.join("restored");
        let shape =
            Shape { dir, direct: true, backup: false, disk_mib: None, ..self.shape.clone() };
        let mut successor =
            Cluster::create_at(self.site.clone(), &shape, self.hosts.clone(), false)?;
        successor.tool_patience = self.tool_patience;
        successor.archive.clone_from(&self.archive);
        Ok(successor)
    }

    /// A backup or a standby's follower, which is restarted like a member.
    pub fn add_service(&mut self, service: Member, command: &[&str]) -> Result<()> {
        self.hosts.iter().try_for_each(|hosts| hosts.add(&self.host(service)))?;
        self.arguments.insert(service, command.iter().map(|&word| word.into()).collect());
        self.start(service)
    }

    pub fn remove_service(&mut self, service: Member) {
        self.kill(&[service]);
        self.arguments.remove(&service);
    }

    /// A store, and then every third node.
    pub fn zone(&self, number: usize) -> Vec<Member> {
        [Member::Store(number)]
            .into_iter()
            .chain(self.nodes().into_iter().skip(number).step_by(3))
            .collect()
    }

    fn host(&self, member: Member) -> String {
        format!("{}/{}", self.site, member.name())
    }

    fn address(&self, member: Member, port: u16) -> String {
        let host = self.hosts.as_ref().map(|hosts| hosts.address(&self.host(member)));
        format!("{}:{port}", host.as_deref().unwrap_or("127.0.0.1"))
    }

    pub fn process_id(&self, member: Member) -> Option<u32> {
        self.running.get(&member).map(Child::id)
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
        (0..self.shape.nodes)
            .map(|node| self.address(Member::Node(node.into()), self.shape.port + node))
            .collect()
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
        for member in [self.members(), self.arguments.keys().copied().collect()].concat() {
            if !self.running.contains_key(&member) {
                self.start(member)?;
            }
        }
        Ok(())
    }

    pub fn start(&mut self, member: Member) -> Result<()> {
        let (shape, name) = (&self.shape, member.name());
        let address = |port: u16| self.address(member, port);
        let is_tool =
            matches!(member, Member::Operator | Member::Restore | Member::Mover | Member::Remover);
        let mut command = match &self.hosts {
            Some(hosts) if !is_tool => hosts.command(&self.host(member), &shape.program),
            _ => Command::new(&shape.program),
        };
        match member {
            Member::Operator => command.arg("init"),
            Member::Backup | Member::Follower => &mut command,
            Member::Restore => command.args(["restore", "--from"]).arg(&self.archive),
            Member::Mover => command.arg("add-stores"),
            Member::Remover => command.arg("remove-store").args(self.store_addresses().pop()),
            Member::Store(_) => command
                .args(["store", "--index-mib", &shape.index_mib.to_string(), "--dir"])
                .arg(self.disk(member)),
            Member::Node(number) => command
                .args(["node", "--name", &name, "--sql", &self.endpoints()[number]])
                .args(["--advertise", &address(self.ports(member).relay)])
                .args(["--placement", &shape.placement, "--threads", &shape.threads.to_string()])
                .args(["--relay", &shape.relay])
                .env("TIDEPOOL_RETIRE_SECONDS", shape.retire_seconds.to_string())
                .args(["--cache-mib", &shape.cache_mib.to_string()]),
        };
        if matches!(member, Member::Node(_) | Member::Store(_)) {
            let ports = self.ports(member);
            command.args(["--listen", &address(ports.listen), "--http", &address(ports.http)]);
        }
        if let (Member::Node(number), true) = (member, shape.shares_cores) {
            command.args(["--core-share", &format!("{}/{}", number + 1, shape.nodes)]);
        }
        self.point_at_stores(command.args(self.arguments.get(&member).into_iter().flatten()));
        let log = File::options().create(true).append(true).open(self.log(member))?;
        let child = tidepool_testbed::spawn_pausable(command.stdout(log.try_clone()?).stderr(log))?;
        self.network.register(member, child.id());
        self.running.insert(member, child);
        Ok(())
    }

    fn store_addresses(&self) -> Vec<String> {
        self.stores().into_iter().map(|it| self.address(it, self.ports(it).relay)).collect()
    }

    fn point_at_stores(&self, command: &mut Command) {
        command
            .env("TIDEPOOL_STORES", self.store_addresses().join(","))
            .env("TIDEPOOL_SECRET_FILE", self.shape.dir.join("secret"));
        // The auditor's own client speaks no TLS.
        command.env("TIDEPOOL_REQUIRE_TLS", "never");
        command.env("TIDEPOOL_PASSWORD", PASSWORD).env("PGPASSWORD", PASSWORD);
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
        Ok(self.says_ready(member))
    }

    pub fn says_ready(&self, member: Member) -> bool {
        self.get(member, "/ready").is_ok_and(|answer| answer.get(9..12) == Some("200"))
    }

    fn get(&self, member: Member, path: &str) -> std::io::Result<String> {
        let mut stream = TcpStream::connect(self.address(member, self.ports(member).http))?;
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

    /// The first in each log, also of the sites beside this one.
    pub fn panics(&self) -> Vec<String> {
        let entries = |dir: &Path| {
            Vec::from_iter(fs::read_dir(dir).into_iter().flatten().flatten().map(|it| it.path()))
        };
        let panic = |path: PathBuf| {
            let log = String::from_utf8_lossy(&fs::read(&path).ok()?).into_owned();
            let lines: Vec<_> = log[log.find("panicked at")?..].lines().take(2).collect();
            Some(format!("{}: {}", path.display(), lines.join(" ")))
        };
        let files = entries(&self.shape.dir)
            .into_iter()
            .flat_map(|path| [entries(&path), vec![path]].concat());
        files
            .filter(|path| path.extension().is_some_and(|it| it == "log"))
            .filter_map(panic)
            .collect()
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
}

pub fn write_secret(path: &Path) -> Result<()> {
    let mut file = File::options().create_new(true).write(true).mode(0o600).open(path)?;
    Ok(write!(file, "{:032x}{:032x}", fastrand::u128(..), fastrand::u128(..))?)
}

impl Drop for Cluster {
    fn drop(&mut self) {
        // A process that waits for a frozen disk can't die.
        self.disks.values().for_each(|disk| _ = disk.freeze(false));
        self.kill(&self.running.keys().copied().collect::<Vec<_>>());
        self.network.heal();
        if self.hosts.is_some() {
            self.free_disks();
            run("umount --recursive --lazy", &[&self.data], "").ok();
        }
    }
}
