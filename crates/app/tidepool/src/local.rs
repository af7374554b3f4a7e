//! `tidepool up` and `tidepool down`.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Context;
use clap::{Args, value_parser};
use tidepool_local::{Cluster, Shape, Shortfall, Started, Stopped, Wishes};
use tidepool_server::ClusterOptions;

use crate::operate::block_on;

const MOST: i64 = Shape::MAX_PROCESSES_OF_A_ROLE as i64;

#[derive(Args)]
#[command(
    after_help = "When a cluster is reopened, flags that are left out keep their last values."
)]
pub struct Up {
    /// The cluster's directory: new, empty, or from an earlier `up`
    #[arg(long, env = "TIDEPOOL_DIR")]
    dir: PathBuf,
    /// How many compute nodes to run [default: 3]
    #[arg(long, env = "TIDEPOOL_NODE_COUNT", value_parser = value_parser!(u16).range(1..=MOST))]
    nodes: Option<u16>,
    /// How many stores to run [default: 3]
    #[arg(long, env = "TIDEPOOL_STORE_COUNT", value_parser = value_parser!(u16).range(3..=MOST))]
    stores: Option<u16>,
    /// Node i takes SQL on this port + i; all other ports lie below this + 500 [default: 5433]
    #[arg(long, env = "TIDEPOOL_PORT", value_parser = value_parser!(u16).range(1..))]
    port: Option<u16>,
    /// Each node's page cache [default: the nodes share half of the memory]
    #[arg(long, env = "TIDEPOOL_CACHE_MIB", value_parser = value_parser!(u64).range(1..))]
    cache_mib: Option<u64>,
    /// Each node's event loops [default: the nodes share the cores, up to 8 each]
    #[arg(long, env = "TIDEPOOL_THREADS", value_parser = value_parser!(u16).range(1..))]
    threads: Option<u16>,
    /// What travels between nodes [default: adaptive]
    #[arg(long, env = "TIDEPOOL_PLACEMENT", value_parser = ["adaptive", "pages", "operations"])]
    placement: Option<String>,
}

pub fn this_program() -> anyhow::Result<PathBuf> {
    std::env::current_exe().context("cannot find this program's own file")
}

fn identify(stores: &str, secret_file: &Path) -> Option<String> {
    let stores = stores.split(',').map(String::from).collect();
    Some(block_on(ClusterOptions::new(stores, secret_file.into()).identify())?.to_string())
}

impl Up {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let Up { dir, nodes, stores, port, cache_mib, threads, placement } = self;
        let threads = threads.map(usize::from);
        let wishes = Wishes { nodes, stores, port, cache_mib, threads, placement };
        let (program, build) = (this_program()?, tidepool_server::this_build().to_string());
        let password = std::env::var("TIDEPOOL_PASSWORD").ok().filter(|given| !given.is_empty());
        let waiting = |name: &str, why: &str| eprintln!("Waiting for {name}: {why}");
        let Started { manifest, started, generated_password } = Cluster::open_or_create(&dir)?
            .up(&program, &build, wishes, password, identify, waiting)?;

        let Shape { nodes, stores, port, .. } = manifest.shape;
        let how = match started.len() {
            0 => " (all were already running)".to_owned(),
            count if count == manifest.processes.len() => String::new(),
            _ => format!(" (started {})", started.join(", ")),
        };
        let (plural, ports) = match nodes {
            1 => ("", port.to_string()),
            _ => ("s", format!("{port}-{}", port + nodes - 1)),
        };
        println!("{nodes} node{plural} and {stores} stores are ready{how}.");
        println!("  SQL       127.0.0.1:{ports}, user and database tidepool");
        let password_file = dir.join("password");
        match generated_password {
            Some(password) => println!("  Password  {password} (in {})", password_file.display()),
            None if password_file.exists() => {
                println!("  Password  in {}", password_file.display())
            }
            None => println!("  Password  as TIDEPOOL_PASSWORD was when the cluster was created"),
        }
        println!("  Connect   psql -h 127.0.0.1 -p {port} -U tidepool");
        println!(
            "  Watch     tidepool status --dir {0}, or tidepool console --dir {0}",
            dir.display()
        );
        Ok(ExitCode::SUCCESS)
    }
}

#[derive(Args)]
pub struct Down {
    /// The cluster's directory
    #[arg(long, env = "TIDEPOOL_DIR")]
    dir: PathBuf,
}

impl Down {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let Stopped { processes, shortfall } = Cluster::open(&self.dir)?.down()?;
        match processes {
            0 => println!("Nothing was running."),
            count => {
                println!("Stopped {count} processes. The data stays in {}.", self.dir.display())
            }
        }
        match shortfall {
            Some(Shortfall::Late) => anyhow::bail!(
                "the running backup did not store the last commits in time, so a restore or a \
                 promotion may lack them. Start the cluster again, and let the backup catch up"
            ),
            Some(Shortfall::NotRunning) => {
                eprintln!("The backup was not running, so its archive may lack the last commits.")
            }
            None => {}
        }
        Ok(ExitCode::SUCCESS)
    }
}
