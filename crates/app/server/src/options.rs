//! The flags of `tidepool store`, `init` and `node`.

use std::net::SocketAddr;
use std::num::{NonZeroU16, NonZeroUsize};
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};

use clap::{Args, ValueEnum};
use tidepool_base::ClusterId;
use tidepool_membership::timing::TOLERATED_SILENCE;
use tidepool_net::Secret;
use tidepool_node::Placement;

use crate::program::Programs;
use crate::{ServerError, StoreBook};

const MAX_DEFAULT_THREADS: usize = 32;
/// What a thread's share of the cache must come to, unless `--threads` is given. It is more on
/// loopback, where many nodes may each take all of the machine's cores to be theirs.
const LEAST_SHARD_MIB: usize = 128;
const LEAST_SHARD_MIB_ON_LOOPBACK: usize = 256;

/// How any process or tool finds a cluster and is admitted to it.
#[derive(Args, Clone, Debug)]
pub struct ClusterOptions {
    /// Addresses of the cluster's stores, from which it learns the rest; for a new cluster all of them, in the
    /// same order everywhere
    #[arg(long, env = "TIDEPOOL_STORES", value_name = "HOST:PORT,...")]
    #[arg(required = true, value_delimiter = ',', value_parser = address)]
    pub stores: Vec<String>,
    /// The cluster's id, as `tidepool status` shows it; no other cluster is then taken for it, whoever answers
    #[arg(long = "cluster", env = "TIDEPOOL_CLUSTER", value_name = "ID", value_parser = cluster_id)]
    pub id: Option<ClusterId>,
    /// A file of at least 32 characters, with mode 0600 or 0640, that admits a process to the cluster. During a
    /// rotation FILE.new does too. SIGHUP has both read again
    #[arg(long, env = "TIDEPOOL_SECRET_FILE", value_name = "FILE")]
    #[arg(default_value = "/etc/tidepool/secret")]
    pub secret_file: PathBuf,
    /// Encrypt links on loopback too; all others always are
    #[arg(long, env = "TIDEPOOL_ENCRYPT_LOOPBACK")]
    pub encrypt_loopback: bool,
    /// Clones share it, so that all parts of a process know what one has learned.
    #[arg(skip)]
    book: Arc<OnceLock<StoreBook>>,
}

#[derive(Args, Clone, Debug)]
pub struct StoreOptions {
    /// Where the data lives; it is created if missing
    #[arg(long, env = "TIDEPOOL_DIR")]
    pub dir: PathBuf,
    /// Where to listen for nodes and other stores
    #[arg(long, env = "TIDEPOOL_LISTEN", value_name = "HOST:PORT", value_parser = address)]
    #[arg(default_value = "0.0.0.0:7400")]
    pub listen: String,
    /// Where others reach this store [default: the address in --stores that leads here, or else its own]
    #[arg(long, env = "TIDEPOOL_STORE_ADVERTISE", value_name = "HOST:PORT", value_parser = address)]
    pub advertise: Option<String>,
    /// What this store may fail together with, such as a rack or a site; copies are kept in different ones
    #[arg(long, env = "TIDEPOOL_ZONE", value_name = "NAME", value_parser = zone)]
    pub zone: Option<String>,
    /// Where to serve /ready, /metrics and the console
    #[arg(long, env = "TIDEPOOL_HTTP", value_name = "HOST:PORT", value_parser = address)]
    #[arg(default_value = "127.0.0.1:7480")]
    pub http: String,
    #[command(flatten)]
    pub cluster: ClusterOptions,
    #[command(flatten)]
    pub programs: Programs,
    /// Encrypt the data with the key in this file, of at least 32 characters and with mode 0600
    #[arg(long, env = "TIDEPOOL_STORE_KEY_FILE", value_name = "FILE")]
    pub key_file: Option<PathBuf>,
    /// Memory for the index of pages; the rest of it is read from disk when it is needed
    #[arg(long, env = "TIDEPOOL_INDEX_MIB", default_value = "2048")]
    pub index_mib: NonZeroUsize,
    /// How much a second to copy from other stores while the cluster is at work, to catch up, heal or
    /// rebalance; lower it if commits feel it
    #[arg(long, env = "TIDEPOOL_CATCH_UP_MIB", default_value = "256")]
    pub catch_up_mib: std::num::NonZeroU32,
    /// Open files of format 3 even where their last records could be a value that a hostile client
    /// stored. It is needed at most once, and the store says when
    #[arg(long, env = "TIDEPOOL_TRUST_OLD_FILES")]
    pub trust_old_files: bool,
    /// Never evict a node that is silent for less than this. All wait about as long when a machine
    /// dies. On a busy host it grows by itself, up to 1500
    #[arg(long, env = "TIDEPOOL_TOLERATED_SILENCE_MS", default_value_t = TOLERATED_SILENCE.as_millis() as u64)]
    #[arg(value_parser = clap::value_parser!(u64).range(250..=1500))]
    pub tolerated_silence_ms: u64,
}

/// The password is not among them, because command lines are public: it is `TIDEPOOL_PASSWORD`.
#[derive(Args, Clone, Debug)]
pub struct InitOptions {
    #[command(flatten)]
    pub cluster: ClusterOptions,
}

#[derive(Args, Clone, Debug)]
pub struct NodeOptions {
    /// This node's name, which no other running node may have
    #[arg(long, env = "TIDEPOOL_NAME", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    #[arg(default_value_t = machine_name())]
    pub name: String,
    /// Where to listen for other nodes
    #[arg(long, env = "TIDEPOOL_LISTEN", value_name = "HOST:PORT", value_parser = address)]
    #[arg(default_value = "127.0.0.1:7300")]
    pub listen: String,
    /// Where other nodes reach this one [default: --listen]
    #[arg(long, env = "TIDEPOOL_ADVERTISE", value_name = "HOST:PORT", value_parser = address)]
    pub advertise: Option<String>,
    /// What this node may fail together with, so that `tidepool status` can tell which zones may be lost
    #[arg(long, env = "TIDEPOOL_ZONE", value_name = "NAME", value_parser = zone)]
    pub zone: Option<String>,
    /// Where to listen for SQL clients
    #[arg(long, env = "TIDEPOOL_SQL", value_name = "HOST:PORT", value_parser = address)]
    #[arg(default_value = "127.0.0.1:5433")]
    pub sql: String,
    /// Where to serve /ready, /metrics and the console
    #[arg(long, env = "TIDEPOOL_HTTP", value_name = "HOST:PORT", value_parser = address)]
    #[arg(default_value = "127.0.0.1:7380")]
    pub http: String,
    #[command(flatten)]
    pub cluster: ClusterOptions,
    #[command(flatten)]
    pub programs: Programs,
    /// Memory for cached pages
    #[arg(long, env = "TIDEPOOL_CACHE_MIB", default_value = "1024")]
    pub cache_mib: NonZeroUsize,
    /// Beyond this much memory, long transactions fail [default: one and a half times the cache and
    /// 4 GiB, or 80% of the machine's or the control group's if that is less]
    #[arg(long, env = "TIDEPOOL_MEMORY_MIB")]
    pub memory_mib: Option<NonZeroUsize>,
    /// A directory on a disk, to which large statements spill rows [default: TMPDIR, or else /var/tmp]
    #[arg(long, env = "TIDEPOOL_TEMP_DIR", value_name = "DIR")]
    pub temp_dir: Option<PathBuf>,
    /// Threads, each with a share of the clients and of the cache [default: one for each core, up to
    /// 32, as long as each has 128 MiB of cache, or 256 on loopback]
    #[arg(long, env = "TIDEPOOL_THREADS")]
    pub threads: Option<NonZeroU16>,
    /// Keep the threads to one of so many equal parts of the machine's cores, such as 2/24
    #[arg(long, env = "TIDEPOOL_CORE_SHARE", value_name = "N/PARTS")]
    pub core_share: Option<crate::cores::CoreShare>,
    /// What travels between nodes: pages, operations, or adaptive to choose for each page
    #[arg(long, env = "TIDEPOOL_PLACEMENT", value_name = "MODE", default_value = "adaptive")]
    pub placement: Placement,
    /// When to send small messages by way of one node, which saves system calls and costs a hop
    #[arg(long, env = "TIDEPOOL_RELAY", value_name = "WHEN", default_value = "auto")]
    pub relay: Relaying,
    /// About how many deltas a stored page collects between images; 0 writes whole images only
    #[arg(long, env = "TIDEPOOL_DELTAS_PER_IMAGE", default_value = "48")]
    pub deltas_per_image: u16,
    /// How long a change may wait to be written to its page; recovery replays that much of the logs
    #[arg(long, env = "TIDEPOOL_CHECKPOINT_SECONDS", default_value = "4")]
    pub checkpoint_seconds: u16,
    /// How long a node serves on after SIGTERM, while pools give up their connections
    #[arg(long, env = "TIDEPOOL_RETIRE_SECONDS", default_value = "5")]
    pub retire_seconds: u16,
    /// How long open transactions may go on after that
    #[arg(long, env = "TIDEPOOL_DRAIN_SECONDS", default_value = "3")]
    pub drain_seconds: u16,
    #[command(flatten)]
    pub clients: tidepool_pgwire::ClientOptions,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Relaying {
    /// On loopback, while a thread is busy with many clients and writes to many peers at once
    Auto,
    Always,
    Never,
}

impl NodeOptions {
    pub(crate) fn thread_count(&self) -> std::io::Result<u16> {
        if let Some(threads) = self.threads {
            return Ok(threads.get());
        }
        let least_mib =
            if self.is_on_one_machine() { LEAST_SHARD_MIB_ON_LOOPBACK } else { LEAST_SHARD_MIB };
        let cores = std::thread::available_parallelism()?.get();
        Ok(cores.min(self.cache_mib.get() / least_mib).clamp(1, MAX_DEFAULT_THREADS) as u16)
    }

    pub(crate) fn relaying(&self) -> Relaying {
        match self.relay {
            Relaying::Auto if !self.is_on_one_machine() => Relaying::Never,
            relaying => relaying,
        }
    }

    /// Whether other nodes reach this one on loopback, so that all must share its machine.
    fn is_on_one_machine(&self) -> bool {
        let address = self.advertise.as_ref().unwrap_or(&self.listen);
        address.starts_with("localhost:")
            || address.parse::<SocketAddr>().is_ok_and(|address| address.ip().is_loopback())
    }
}

impl StoreOptions {
    pub(crate) fn copy_bytes_per_second(&self) -> u64 {
        u64::from(self.catch_up_mib.get()) << 20
    }
}

impl ClusterOptions {
    pub fn new(stores: Vec<String>, secret_file: PathBuf) -> ClusterOptions {
        let (id, encrypt_loopback, book) = Default::default();
        ClusterOptions { stores, id, secret_file, encrypt_loopback, book }
    }

    /// For that cluster alone, or for the one that the stores turn out to have.
    pub fn tied_to(self, id: Option<ClusterId>) -> ClusterOptions {
        ClusterOptions { id, book: Arc::default(), ..self }
    }

    pub fn book(&self) -> &StoreBook {
        self.book.get_or_init(|| StoreBook::new(&self.stores, self.id))
    }

    /// The cluster that the stores have, if they tell it now.
    pub async fn identify(&self) -> Option<ClusterId> {
        let book = self.book();
        book.ask_around(&self.admission().ok()?, |_| book.map().cluster.is_some()).await;
        book.map().cluster
    }

    /// Checks the list of stores, and reads the secret.
    pub fn admission(&self) -> Result<Secret, ServerError> {
        for (position, store) in self.stores.iter().enumerate() {
            if self.stores[..position].contains(store) {
                return Err(ServerError::DuplicateStore(store.clone()));
            }
        }
        let secret =
            Secret::from_file(&self.secret_file)?.encrypting_loopback(self.encrypt_loopback);
        Ok(secret.for_cluster(self.book().cluster()))
    }
}

pub fn cluster_id(text: &str) -> Result<ClusterId, &'static str> {
    if text.is_empty() {
        return Err("set TIDEPOOL_CLUSTER to the id that `tidepool init` or `status` shows");
    }
    text.trim()
        .parse()
        .map(ClusterId)
        .map_err(|_| "expected the number that `tidepool status` shows")
}

fn zone(text: &str) -> Result<String, &'static str> {
    let is_plain = |it: char| it.is_alphanumeric() || ".-_:/".contains(it);
    match text.trim() {
        name if (1..=63).contains(&name.len()) && name.chars().all(is_plain) => Ok(name.into()),
        _ => Err("expected up to 63 letters, digits and . - _ : /"),
    }
}

pub(crate) fn machine_name() -> String {
    rustix::system::uname().nodename().to_string_lossy().into_owned()
}

/// Parses `HOST:PORT`, alone or as an entry of a list. Space around it does not count.
pub fn address(text: &str) -> Result<String, &'static str> {
    let text = text.trim();
    let is_in_host = |it: char| it.is_alphanumeric() || ".-_:[]%".contains(it);
    match text.rsplit_once(':') {
        _ if text.is_empty() => {
            Err("expected HOST:PORT, but found nothing; is there a comma too many?")
        }
        _ if text.contains([' ', '\t', '\n', ';']) => {
            Err("expected one HOST:PORT; a list is separated by commas")
        }
        Some((host, port))
            if !host.is_empty() && host.chars().all(is_in_host) && port.parse::<u16>().is_ok() =>
        {
            Ok(text.into())
        }
        _ => Err("expected HOST:PORT, with no quotes, scheme or path"),
    }
}
