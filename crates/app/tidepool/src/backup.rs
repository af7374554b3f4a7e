//! `tidepool backup` and `tidepool restore`.

use std::cell::Cell;
use std::process::ExitCode;

use clap::Args;
use tidepool_backup::{BackupOptions, RestoreOptions, Restored};
use tidepool_server::StopSignals;

use crate::operate::{Whereabouts, block_on};

#[derive(Args)]
pub struct Backup {
    #[command(flatten)]
    options: BackupOptions,
    #[command(flatten)]
    cluster: Whereabouts,
}

impl Backup {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let (cluster, stop) = (self.cluster.find()?, Cell::new(false));
        let announce = |name: &str, time| println!("Backup {name} is complete, as of {time:.3}.");
        block_on(async {
            let mut signals = StopSignals::catch()?;
            let interrupted = async {
                signals.next().await;
                stop.set(true);
                signals.next().await;
            };
            tokio::select! {
                outcome = tidepool_backup::backup(cluster, &self.options, &stop, announce) => outcome?,
                () = interrupted => anyhow::bail!("stopped without archiving the last commits"),
            }
            Ok(ExitCode::SUCCESS)
        })
    }
}

#[derive(Args)]
pub struct Restore {
    #[command(flatten)]
    options: RestoreOptions,
    #[command(flatten)]
    cluster: Whereabouts,
}

impl Restore {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let Restore { options, cluster } = self;
        let cluster = (!options.dry_run).then(|| cluster.find()).transpose()?;
        let Restored { series, time } = block_on(tidepool_backup::restore(cluster, &options))?;
        match options.dry_run {
            true => println!("Backup {series} is intact, and can be restored as of {time:.3}."),
            false => println!("Restored backup {series} as of {time:.3}."),
        }
        Ok(ExitCode::SUCCESS)
    }
}
