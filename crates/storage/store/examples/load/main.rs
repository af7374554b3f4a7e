//! Offers real store processes the traffic of a cluster at its peak, and prints a line a second.
//!
//! ```text
//! cargo run --release -p tidepool-store --example load -- --dir /tmp/stores [--wipe-at 5]
//! ```

mod node;

use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::Parser;
use parking_lot::Mutex;
use tidepool_base::{ClusterId, StoreId};
use tidepool_net::{Addresses, Listener, Secret};
use tidepool_store::{Config, DataDirectory, DataPath, Status, planner};
use tokio::io::AsyncReadExt;

use self::node::{Measures, Phase};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Clone, Parser)]
struct Options {
    /// A new directory, which is removed afterwards.
    #[arg(long)]
    dir: PathBuf,
    #[arg(long, default_value_t = 3)]
    stores: usize,
    #[arg(long, default_value_t = 24)]
    nodes: u32,
    #[arg(long, default_value_t = 50_000)]
    pages: u64,
    #[arg(long, default_value_t = 15)]
    seconds: u64,
    /// Log entries a second, of 1 KiB.
    #[arg(long, default_value_t = 30_000)]
    entries: u64,
    /// Page writes a second: deltas of 40 to 300 bytes, and one image of 4 to 8 KiB in 21.
    #[arg(long, default_value_t = 210_000)]
    writes: u64,
    /// The least size of an image. Smaller ones let a small disk hold many pages.
    #[arg(long, default_value_t = 4096)]
    image_bytes: usize,
    /// The second at which store 0 is killed. Two seconds later it returns with its disk.
    #[arg(long)]
    kill_at: Option<u64>,
    /// The same, but it returns empty.
    #[arg(long, conflicts_with = "kill_at")]
    wipe_at: Option<u64>,
    /// Be this one of the stores at `addresses`.
    #[arg(long, hide = true)]
    serve: Option<u16>,
    #[arg(long, hide = true, value_delimiter = ',')]
    addresses: Vec<String>,
}

fn secret() -> Secret {
    Secret::new(b"no secret: these stores hold noise").expect("it is long enough")
}

fn main() -> Result<()> {
    let mut options = Options::parse();
    if let Some(me) = options.serve {
        return serve(StoreId(me), &options);
    }
    std::fs::create_dir(&options.dir).context("could not create --dir")?;
    let listeners = (0..options.stores).map(|_| TcpListener::bind("127.0.0.1:0"));
    for listener in listeners.collect::<Result<Vec<_>, _>>()? {
        options.addresses.push(listener.local_addr()?.to_string());
    }
    let result = measure(&options);
    std::fs::remove_dir_all(&options.dir)?;
    result
}

/// Leaves its status in a file, and ends with its parent.
#[tokio::main(flavor = "current_thread")]
async fn serve(me: StoreId, options: &Options) -> Result<()> {
    let directory = options.dir.join(me.to_string());
    let config = Config::new(me, rand::random());
    let data = DataPath::start(
        DataDirectory::open(&directory)?,
        config,
        &Addresses::in_order(&options.addresses),
        &secret(),
    )?;
    let mut listener = Listener::bind(&options.addresses[usize::from(me.0)], secret()).await?;
    let stores = vec![Default::default(); options.addresses.len()];
    data.found(&planner::first_map(ClusterId(1), stores, config.section_mask).into()).await?;
    let (mut reports, mut parent) =
        (tokio::time::interval(Duration::from_millis(100)), tokio::io::stdin());
    let report = std::fs::File::create(directory.with_extension("status"))?;
    loop {
        tokio::select! {
            link = listener.accept() => data.accept(link),
            _ = reports.tick() => {
                std::os::unix::fs::FileExt::write_all_at(&report, &postcard::to_stdvec(&data.status())?, 0)?;
            }
            error = data.failure() => return Err(error.into()),
            _ = parent.read_u8() => return Ok(()),
        }
    }
}

struct StoreProcess {
    child: Child,
    directory: PathBuf,
}

impl StoreProcess {
    fn start(me: usize, options: &Options) -> Result<StoreProcess> {
        let mut command = Command::new(std::env::current_exe()?);
        command.arg("--dir").arg(&options.dir).stdin(Stdio::piped());
        command.args(["--serve", &me.to_string(), "--addresses", &options.addresses.join(",")]);
        Ok(StoreProcess { child: command.spawn()?, directory: options.dir.join(me.to_string()) })
    }

    fn status(&self) -> Status {
        let report = std::fs::read(self.directory.with_extension("status")).unwrap_or_default();
        postcard::from_bytes(&report).unwrap_or_default()
    }

    fn kill(&mut self) {
        let _ = self.child.kill().and_then(|()| self.child.wait());
    }

    /// Of the threads with this name.
    fn cpu_seconds(&self, thread: &str) -> f64 {
        let read = |task: &Path, file| std::fs::read_to_string(task.join(file)).unwrap_or_default();
        let tasks =
            std::fs::read_dir(format!("/proc/{}/task", self.child.id())).into_iter().flatten();
        let tasks = tasks
            .flatten()
            .map(|task| task.path())
            .filter(|task| read(task, "comm").trim() == thread);
        let nanos = tasks
            .filter_map(|task| read(&task, "schedstat").split(' ').next()?.parse::<f64>().ok());
        nanos.sum::<f64>() / 1e9
    }

    /// The whole process's seconds of CPU and megabytes sent to the disk, as the kernel counts.
    fn usage(&self) -> [f64; 2] {
        let read = |file| std::fs::read_to_string(format!("/proc/{}/{file}", self.child.id()));
        let (stat, io) = (read("stat").unwrap_or_default(), read("io").unwrap_or_default());
        let ticks = stat.split(' ').skip(13).take(2).filter_map(|ticks| ticks.parse::<f64>().ok());
        let written = io.lines().find_map(|line| line.strip_prefix("write_bytes: ")?.parse().ok());
        [ticks.sum::<f64>() / 100.0, written.unwrap_or(0.0) / 1e6]
    }

    fn totals(&self) -> [f64; 7] {
        let Status { logs, pages } = self.status();
        [
            self.cpu_seconds("logs"),
            self.cpu_seconds("pages"),
            logs.counters.syncs as f64,
            pages.counters.syncs as f64,
            logs.counters.written_bytes as f64 / 1e6,
            pages.counters.written_bytes as f64 / 1e6,
            pages.counters.cleaned_bytes as f64 / 1e6,
        ]
    }
}

impl Drop for StoreProcess {
    fn drop(&mut self) {
        self.kill();
    }
}

fn measure(options: &Options) -> Result<()> {
    let stores = (0..options.stores).map(|me| StoreProcess::start(me, options));
    let mut stores = stores.collect::<Result<Vec<_>>>()?;
    let measures = Arc::new(Mutex::new(Measures::default()));
    node::start_all(options, &measures);
    println!(
        "loaded {} pages in {:.2?}",
        options.pages,
        run_phase(Phase::Loading, options, &measures)
    );

    println!(
        "  s  entries  p50 ms  p99 ms  max ms | writes  p99 ms  refused | the last store: cores \
         (logs, pages), syncs, MB written, cleaned, on disk | store 0"
    );
    measures.lock().enter(Phase::Steady);
    let last = options.stores - 1;
    let (mut before, started) = (stores[last].totals(), Instant::now());
    let usage_before = stores[last].usage();
    for second in 1..=options.seconds {
        std::thread::sleep(Duration::from_secs(second).saturating_sub(started.elapsed()));
        let (after, line) = (stores[last].totals(), measures.lock().take_line());
        let [log_cpu, page_cpu, log_syncs, page_syncs, log_megabytes, page_megabytes, cleaned] =
            std::array::from_fn(|column| after[column] - before[column]);
        before = after;
        println!(
            "{second:3} {line} | {log_cpu:.2} {page_cpu:.2}  {log_syncs:5} {page_syncs:4}  \
             {log_megabytes:3.0} {page_megabytes:3.0}  {cleaned:3.0}  {:5} | {}",
            stores[last].status().pages.file_bytes / 1_000_000,
            stores[0].status(),
        );
        match options.kill_at.or(options.wipe_at).and_then(|at| second.checked_sub(at)) {
            Some(0) => {
                stores[0].kill();
                std::fs::remove_file(stores[0].directory.with_extension("status"))?;
                if options.wipe_at.is_some() {
                    std::fs::remove_dir_all(&stores[0].directory)?;
                }
            }
            Some(2) => stores[0] = StoreProcess::start(0, options)?,
            _ => {}
        }
    }
    let usage = stores[last].usage();
    let [cores, megabytes] =
        [0, 1].map(|at| (usage[at] - usage_before[at]) / options.seconds as f64);
    println!("all {} | {cores:.2} cores, {megabytes:.0} MB/s", measures.lock().overall());
    println!(
        "read {} pages in {:.2?}",
        options.pages,
        run_phase(Phase::Reading, options, &measures)
    );

    stores[last].kill();
    std::fs::remove_file(stores[last].directory.with_extension("status"))?;
    let started = Instant::now();
    stores[last] = StoreProcess::start(last, options)?;
    while !stores[last].status().is_ready() {
        std::thread::sleep(Duration::from_millis(10));
    }
    let status = std::fs::read_to_string(format!("/proc/{}/status", stores[last].child.id()))?;
    let memory = status.lines().find_map(|line| line.strip_prefix("VmRSS:")).unwrap_or_default();
    println!("restarted the last store in {:.2?}; it takes {}", started.elapsed(), memory.trim());
    Ok(())
}

fn run_phase(phase: Phase, options: &Options, measures: &Mutex<Measures>) -> Duration {
    let started = Instant::now();
    measures.lock().enter(phase);
    while measures.lock().finished_nodes < options.nodes {
        std::thread::sleep(Duration::from_millis(2));
    }
    started.elapsed()
}
