//! The switches of the shortcuts, which are for benchmarks and tests.

use std::env::{self, VarError};
use std::process::ExitCode;

use anyhow::anyhow;
use clap::Args;
use tidepool_base::{Shortcut, Shortcuts};

use crate::operate::block_on;
use crate::whereabouts::Whereabouts;

const VARIABLE: &str = "TIDEPOOL_SHORTCUTS";

/// For every subcommand, so that one which starts others refuses a wrong name before they do.
pub fn set() -> anyhow::Result<()> {
    let changes = match env::var(VARIABLE) {
        Err(VarError::NotPresent) => return Ok(()),
        other => other.map_err(|error| anyhow!("{VARIABLE}: {error}"))?,
    };
    let shortcuts = Shortcuts::DEFAULT.changed(&changes);
    shortcuts.map(Shortcuts::set_for_process).map_err(|error| anyhow!("{VARIABLE}: {error}"))
}

#[derive(Args)]
pub struct Turn {
    /// Such as "escrow=off,chains=default" or "all=default". With none, it shows how each node stands
    #[arg(env = "TIDEPOOL_TURN_SHORTCUTS", default_value = "", hide_default_value = true)]
    changes: String,
    /// Print each shortcut's name, default, when it may turn, and what it is; this needs no cluster
    #[arg(long, env = "TIDEPOOL_LIST_SHORTCUTS", conflicts_with = "changes")]
    list: bool,
    #[command(flatten)]
    cluster: Whereabouts,
}

impl Turn {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        if self.list {
            for it in Shortcut::all() {
                let default = if Shortcuts::DEFAULT.has(it) { "on" } else { "off" };
                println!("{}\t{default}\t{:?}\t{}", it.name(), it.turning(), it.description());
            }
            return Ok(ExitCode::SUCCESS);
        }
        let cluster = self.cluster.find()?;
        for (node, shortcuts) in block_on(tidepool_server::turn_shortcuts(&cluster, &self.changes))?
        {
            println!("{node}\t{shortcuts}");
        }
        Ok(ExitCode::SUCCESS)
    }
}
