//! The commands that look at a running cluster, or act on it, with the cluster's secret.

use std::io::Write;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, bail};
use clap::Args;
use tidepool_base::StoreId;
use tidepool_console::Overview;
use tidepool_server::Rolled;

use crate::whereabouts::Whereabouts;

pub fn block_on<T>(future: impl Future<Output = T>) -> T {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    runtime.expect("an event loop").block_on(future)
}

#[derive(Args)]
pub struct Status {
    /// Print it as JSON
    #[arg(long, env = "TIDEPOOL_JSON")]
    json: bool,
    #[command(flatten)]
    cluster: Whereabouts,
}

impl Status {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let overview = block_on(Overview::take(&self.cluster.find()?))?;
        let text = match self.json {
            true => serde_json::to_string_pretty(&overview)? + "\n",
            false => overview.to_string(),
        };
        // It is no error if `head` has seen enough.
        std::io::stdout().write_all(text.as_bytes()).ok();
        Ok(crate::exit_code(overview.health.is_up))
    }
}

#[derive(Args)]
pub struct Console {
    /// How long the link works
    #[arg(long, env = "TIDEPOOL_CONSOLE_HOURS", default_value_t = 12)]
    hours: u16,
    #[command(flatten)]
    cluster: Whereabouts,
}

impl Console {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let cluster = self.cluster.find()?;
        let token =
            tidepool_console::token(&cluster.admission()?, Duration::from_hours(self.hours.into()));
        let status = block_on(tidepool_server::cluster_status(&cluster))?;
        let nodes =
            status.view.members.iter().zip(&status.nodes).filter(|(_, it)| it.status.is_ok());
        let stores = status.stores.values().flat_map(|it| &it.status).map(|it| &it.http_address);
        let mut answering = nodes.map(|(member, _)| &member.http_address).chain(stores);
        let address = answering.next().context("no store answers")?;
        let is_local = address.parse().is_ok_and(|it: std::net::SocketAddr| it.ip().is_loopback());
        println!("{}://{address}/login?token={token}", if is_local { "http" } else { "https" });
        Ok(ExitCode::SUCCESS)
    }
}

#[derive(Args)]
pub struct Drain {
    /// The node to stop, or a dead one that is not expected back
    #[arg(env = "TIDEPOOL_NAME")]
    name: String,
    #[command(flatten)]
    cluster: Whereabouts,
}

impl Drain {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let Drain { name, cluster } = self;
        match block_on(tidepool_server::drain(&cluster.find()?, &name))? {
            true => println!("{name} has handed over its pages and left."),
            false => println!("{name} has left, but the others had to recover. No commit is lost."),
        }
        Ok(ExitCode::SUCCESS)
    }
}

#[derive(Args)]
pub struct Rollout {
    #[command(flatten)]
    cluster: Whereabouts,
}

impl Rollout {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let build = tidepool_server::this_build();
        // It stays locked against `up` and `down`.
        let mut local = self.cluster.local_dir().map(tidepool_local::Cluster::open).transpose()?;
        let cluster = self.cluster.find()?;
        let program = crate::local::this_program()?;
        local.iter().try_for_each(|local| local.offer(&program, &build.to_string()))?;
        let Rolled { stores, nodes, absent } = block_on(tidepool_server::rollout(&cluster))?;
        local.iter_mut().try_for_each(|local| local.restart_with(&program))?;
        match stores + nodes {
            0 => println!("Build {build} was already serving."),
            _ => println!(
                "Build {build} serves. Until `tidepool upgrade`, the earlier build's `rollout` goes back."
            ),
        }
        for store in absent {
            println!("Store {store} does not answer, and was left as it is.");
        }
        Ok(ExitCode::SUCCESS)
    }
}

#[derive(Args)]
pub struct Upgrade {
    #[command(flatten)]
    cluster: Whereabouts,
}

impl Upgrade {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let format = block_on(tidepool_server::upgrade(&self.cluster.find()?))?;
        println!("The cluster is in format {format}. Releases that don't know it are refused.");
        Ok(ExitCode::SUCCESS)
    }
}

#[derive(Args)]
pub struct AddStores {
    #[command(flatten)]
    cluster: Whereabouts,
}

impl AddStores {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let cluster = self.cluster.find()?;
        let holders = block_on(tidepool_server::add_stores(&cluster))?;
        match cluster.book().map().members().count() {
            all if all == holders => println!("The pages are spread over all {all} stores."),
            all => println!("The pages are spread over {holders} of the {all} stores."),
        }
        Ok(ExitCode::SUCCESS)
    }
}

#[derive(Args)]
pub struct RemoveStore {
    /// The store's address; it may be running or dead
    #[arg(env = "TIDEPOOL_REMOVE_STORE", value_name = "HOST:PORT", value_parser = tidepool_server::address)]
    address: String,
    #[command(flatten)]
    cluster: Whereabouts,
}

impl RemoveStore {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let RemoveStore { address, cluster } = self;
        let store = block_on(tidepool_server::remove_store(&cluster.find()?, &address))?;
        println!("Store {store} at {address} has been removed, and may be stopped.");
        Ok(ExitCode::SUCCESS)
    }
}

#[derive(Args)]
pub struct AcceptLoss {
    /// Stores that will never come back with their data, by their numbers in `tidepool status`.
    /// If none is named, it accepts the loss of what empty, old or damaged directories held
    #[arg(long, env = "TIDEPOOL_WITHOUT", value_name = "NUMBER,...", value_delimiter = ',')]
    #[arg(value_parser = |text: &str| text.trim().parse::<u16>())]
    without: Vec<u16>,
    /// Confirm that acknowledged commits may be lost
    #[arg(long, env = "TIDEPOOL_COMMITS_MAY_BE_LOST")]
    commits_may_be_lost: bool,
    #[command(flatten)]
    cluster: Whereabouts,
}

impl AcceptLoss {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        if !self.commits_may_be_lost {
            bail!(
                "this gives up whatever only the missing copies held, which may be acknowledged \
                 commits or parts of them. Bring the stores back if you can, or restore a backup. \
                 To go on anyway, add --commits-may-be-lost"
            );
        }
        let without: Vec<_> = self.without.into_iter().map(StoreId).collect();
        let released = block_on(tidepool_server::accept_loss(&self.cluster.find()?, &without))?;
        match released.len() {
            0 => println!("No store was waiting."),
            count => println!(
                "{count} stores go on with what they have. See that `tidepool status` names no further step, then \
                 run `tidepool check`, and audit your data."
            ),
        }
        Ok(ExitCode::SUCCESS)
    }
}

#[derive(Args)]
pub struct Check {
    #[command(flatten)]
    cluster: Whereabouts,
}

impl Check {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let findings =
            block_on(tidepool_check::check(self.cluster.find()?)).context("cannot check")?;
        let tidepool_check::Findings { tables, trees, pages, lagging_copies, problems, .. } =
            findings;
        println!(
            "Read every copy of {pages} pages in {trees} trees; {lagging_copies} copies were behind."
        );
        println!("Compared {tables} tables with their indexes.");
        for problem in &problems {
            println!("  ! {problem}");
        }
        match problems.len() {
            0 => println!("No problems."),
            count => println!("Problems: {count}."),
        }
        Ok(crate::exit_code(problems.is_empty()))
    }
}
