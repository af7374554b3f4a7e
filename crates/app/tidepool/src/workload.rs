//! `tidepool workload`. What is for people goes to standard error, and the summary to standard
//! output.

use std::process::ExitCode;

use clap::Subcommand;
use tidepool_workload::{
    AuditOptions, Check, FollowOptions, HistoryOptions, LoadOptions, RunOptions, Second,
};

use crate::whereabouts::Whereabouts;

#[derive(Subcommand)]
pub enum Workload {
    /// Create the bank's tables, replacing any earlier ones, and open its accounts
    Load(LoadOptions),
    /// Give a newly loaded bank old transfers, written straight to tidepool's stores as pages
    ///
    /// Any number of machines may run the same command, and share the work. If all are interrupted, it goes on
    /// where they were when it is run again.
    History {
        #[command(flatten)]
        options: HistoryOptions,
        #[command(flatten)]
        cluster: Whereabouts,
    },
    /// Post transfers, print a line a second, audit the books, and print a summary as JSON
    Run(RunOptions),
    /// Check that the bank's tables agree with each other
    Audit(AuditOptions),
    /// Read the bank's change feed until the input ends, check it, and print its lag as JSON
    Follow(FollowOptions),
}

impl Workload {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let passed = match self {
            Workload::Load(options) => {
                let seconds = tidepool_workload::load(&options)?.as_secs_f64();
                eprintln!("Opened {} accounts in {seconds:.1} s.", options.accounts);
                true
            }
            Workload::History { options, cluster } => {
                let show = |done, parts| eprintln!("{done} of {parts} parts are written.");
                let transfers = tidepool_workload::write_history(&options, cluster.find()?, show)?;
                eprintln!("The bank has {transfers} old transfers.");
                true
            }
            Workload::Run(options) => run(&options)?,
            Workload::Follow(options) => {
                let end_of_input = || drop(std::io::read_to_string(std::io::stdin()));
                let followed = tidepool_workload::follow(&options, end_of_input)?;
                println!("{}", serde_json::to_string(&followed)?);
                followed.is_complete
            }
            Workload::Audit(options) => show_audit(&tidepool_workload::audit(&options)?),
        };
        Ok(crate::exit_code(passed))
    }
}

fn run(options: &RunOptions) -> anyhow::Result<bool> {
    let mut heading = Some(Second::HEADING);
    let summary = tidepool_workload::run(options, |second| {
        if let Some(heading) = heading.take() {
            eprintln!("{heading}");
        }
        eprintln!("{second}");
    })?;
    let Some(summary) = summary else { return Ok(true) };
    let waits = &summary.transfers;
    eprintln!(
        "\n{} transfers a second. Half waited at most {} ms, 99% at most {} ms, 99.9% at most {} ms.",
        summary.tps, waits.p50_ms, waits.p99_ms, waits.p999_ms
    );
    for (message, count) in &summary.errors {
        eprintln!("  failed {count} times: {message}");
    }
    show_audit(&summary.audit);
    println!("{}", serde_json::to_string(&summary)?);
    Ok(summary.passed())
}

fn show_audit(checks: &[Check]) -> bool {
    eprintln!("Audit:");
    for Check { name, holds } in checks {
        eprintln!("  {:6}{name}", if *holds { "ok" } else { "WRONG" });
    }
    checks.iter().all(|check| check.holds)
}
