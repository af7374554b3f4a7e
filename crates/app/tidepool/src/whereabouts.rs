//! Which cluster a command acts on: one that `up` made, or any other by its stores. A flag beats a variable.

use std::path::{Path, PathBuf};

use anyhow::bail;
use clap::parser::ValueSource;
use clap::{ArgMatches, Args, Command, FromArgMatches};
use tidepool_local::Manifest;
use tidepool_server::{ClusterId, ClusterOptions};

pub struct Whereabouts(Flags);

#[derive(Args)]
#[command(next_help_heading = "Which cluster")]
struct Flags {
    /// The directory of a cluster on this machine
    #[arg(long, env = "TIDEPOOL_DIR")]
    dir: Option<PathBuf>,
    /// Or else the addresses of some of its stores
    #[arg(long, env = "TIDEPOOL_STORES", value_name = "HOST:PORT,...", value_delimiter = ',')]
    #[arg(value_parser = tidepool_server::address)]
    stores: Vec<String>,
    /// With --stores, the file that holds the cluster's secret
    #[arg(long, env = "TIDEPOOL_SECRET_FILE", value_name = "FILE")]
    #[arg(default_value = "/etc/tidepool/secret")]
    secret_file: PathBuf,
    /// The cluster's id; no other cluster is then taken for it, whoever answers
    #[arg(long, env = "TIDEPOOL_CLUSTER", value_name = "ID", value_parser = tidepool_server::cluster_id)]
    cluster: Option<ClusterId>,
}

impl Whereabouts {
    /// If it is a cluster that `up` made.
    pub fn local_dir(&self) -> Option<&Path> {
        self.0.dir.as_deref().filter(|_| self.0.stores.is_empty())
    }

    pub fn find(self) -> anyhow::Result<ClusterOptions> {
        let id = self.0.cluster;
        let (stores, secret_file) = match self.0 {
            // On a store's machine, TIDEPOOL_DIR is the store's own directory.
            Flags { stores, secret_file: file, .. } if !stores.is_empty() => (stores, file),
            Flags { dir: Some(dir), .. } => {
                let manifest = Manifest::read(&dir)?;
                manifest.expect_no_twin(&dir)?;
                let stores = manifest.shape.store_addresses();
                (stores.split(',').map(String::from).collect(), dir.join("secret"))
            }
            _ => bail!("say which cluster, with --dir or with --stores and --secret-file"),
        };
        Ok(ClusterOptions::new(stores, secret_file).tied_to(id))
    }
}

impl FromArgMatches for Whereabouts {
    fn from_arg_matches(matches: &ArgMatches) -> Result<Self, clap::Error> {
        let is_flag = |name| matches.value_source(name) == Some(ValueSource::CommandLine);
        let mut flags = Flags::from_arg_matches(matches)?;
        if is_flag("dir") && !is_flag("stores") {
            flags.stores.clear();
            flags.cluster.take_if(|_| !is_flag("cluster"));
        }
        Ok(Whereabouts(flags))
    }

    fn update_from_arg_matches(&mut self, matches: &ArgMatches) -> Result<(), clap::Error> {
        Self::from_arg_matches(matches).map(|new| *self = new)
    }
}

impl Args for Whereabouts {
    fn augment_args(command: Command) -> Command {
        Flags::augment_args(command)
    }

    fn augment_args_for_update(command: Command) -> Command {
        Flags::augment_args_for_update(command)
    }
}
