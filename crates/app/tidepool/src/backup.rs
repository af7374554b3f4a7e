//! `tidepool backup`, `restore`, `standby`, `promote`, `step-down` and `lost-commits`.

use std::cell::Cell;
use std::io::{self, BufWriter, Write};
use std::process::ExitCode;
use std::rc::Rc;

use clap::Args;
use tidepool_backup::{
    BackupOptions, News, PromoteOptions, Promoted, RestoreOptions, StandbyOptions,
};
use tidepool_server::StopSignals;

use crate::whereabouts::Whereabouts;

/// These commands move all of a cluster's data, which takes more than one thread.
fn block_on<T>(future: impl Future<Output = T>) -> T {
    let runtime = tokio::runtime::Runtime::new().expect("an event loop");
    let outcome = runtime.block_on(future);
    runtime.shutdown_background();
    outcome
}

#[derive(Args)]
pub struct Backup {
    #[command(flatten)]
    options: BackupOptions,
    #[command(flatten)]
    cluster: Whereabouts,
}

impl Backup {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let (cluster, stop) = (self.cluster.find()?, Rc::new(Cell::new(false)));
        if self.options.retire {
            match block_on(tidepool_backup::retire(cluster, &self.options))? {
                true => println!("The cluster keeps nothing more for that repository."),
                false => println!("The cluster was keeping nothing for that repository."),
            }
            return Ok(ExitCode::SUCCESS);
        }
        // Each segment takes the memory that the last one has freed (journal/payday-tail.md).
        tidepool_server::keep_freed_memory_for(std::time::Duration::from_secs(60));
        tidepool_server::keep_freed_blocks_up_to(128 << 20);
        until_stopped(&stop, tidepool_backup::backup(cluster, &self.options, &stop, &announce))
    }
}

fn announce(news: News) {
    match news {
        News::Restorable { series, time } => {
            println!("Backup {series} is complete, as of {time:.3}.")
        }
        News::Serving(time) => println!("The standby serves reads, as of {time:.3}."),
    }
}

/// The first signal sets `stop`, and the second ends the work where it is.
fn until_stopped(
    stop: &Cell<bool>,
    work: impl Future<Output = Result<(), tidepool_backup::Error>>,
) -> anyhow::Result<ExitCode> {
    block_on(async {
        let mut signals = StopSignals::catch()?;
        let interrupted = async {
            signals.next().await;
            stop.set(true);
            signals.next().await;
        };
        tokio::select! {
            outcome = work => outcome?,
            () = interrupted => anyhow::bail!("stopped without finishing what was under way"),
        }
        Ok(ExitCode::SUCCESS)
    })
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
        let announce = |series: &str, time| match options.dry_run {
            true => println!("Backup {series} is intact, and can be restored as of {time:.3}."),
            false => println!("Restored backup {series} as of {time:.3}."),
        };
        block_on(tidepool_backup::restore(cluster, &options, announce))?;
        Ok(ExitCode::SUCCESS)
    }
}

#[derive(Args)]
pub struct Standby {
    #[command(flatten)]
    options: StandbyOptions,
    #[command(flatten)]
    cluster: Whereabouts,
}

impl Standby {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let (cluster, stop) = (self.cluster.find()?, Rc::new(Cell::new(false)));
        until_stopped(&stop, async {
            match tidepool_backup::standby(cluster, &self.options, &stop, &announce).await {
                Err(promoted @ tidepool_backup::Error::Promoted) => println!("Done: {promoted}."),
                outcome => outcome?,
            }
            Ok(())
        })
    }
}

#[derive(Args)]
pub struct Promote {
    #[command(flatten)]
    options: PromoteOptions,
    #[command(flatten)]
    cluster: Whereabouts,
}

impl Promote {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let promoting = tidepool_backup::promote(self.cluster.find()?, &self.options);
        let Promoted { time, until } = block_on(promoting)?;
        println!("Promoted. This cluster now takes writes.");
        println!("It has every commit that the first site acknowledged before {time:.6}");
        println!("It has none that began to commit there after {until:.6}");
        Ok(ExitCode::SUCCESS)
    }
}

#[derive(Args)]
pub struct StepDown {
    #[command(flatten)]
    cluster: Whereabouts,
}

impl StepDown {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        if !block_on(tidepool_backup::step_down(self.cluster.find()?))? {
            println!("Stepped down earlier. The repository has every commit of this site.");
            println!("The other site may have been promoted since.");
            return Ok(ExitCode::SUCCESS);
        }
        println!("Stepped down. The repository has every commit, and this site is a standby.");
        println!("No site takes writes until you run `tidepool promote --from REPOSITORY` at one.");
        Ok(ExitCode::SUCCESS)
    }
}

#[derive(Args)]
pub struct LostCommits {
    #[command(flatten)]
    options: tidepool_backup::LostOptions,
    #[command(flatten)]
    cluster: Whereabouts,
}

impl LostCommits {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let mut output = BufWriter::new(io::stdout().lock());
        let print = |line| writeln!(output, "{line}");
        let outcome =
            block_on(tidepool_backup::lost_commits(self.cluster.find()?, &self.options, print));
        output.flush()?;
        outcome?;
        Ok(ExitCode::SUCCESS)
    }
}
