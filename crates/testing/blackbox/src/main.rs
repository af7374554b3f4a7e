//! The audit's command line. It exits with 1 if a promise was broken.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Result;
use clap::{Parser, ValueEnum};
use tidepool_blackbox::{
    Campaign, Drills, Fault, History, Load, Plan, Promise, Shape, check, enter_namespaces, figures,
    record,
};

/// Checks tidepool's promises against what its clients see
#[derive(Parser)]
#[command(args_override_self = true)]
enum Command {
    /// Create a cluster on this machine, record it through a series of faults, and check the record
    Run {
        #[command(flatten)]
        shape: Shape,
        #[command(flatten)]
        load: Load,
        #[command(flatten)]
        plan: Plan,
        /// [default: each one that suits the clients, once]
        #[arg(long, value_delimiter = ',', action = clap::ArgAction::Set, help_heading = "Faults")]
        faults: Vec<Fault>,
        /// Shuffle the faults, and repeat them until there are this many
        #[arg(long, help_heading = "Faults")]
        count: Option<usize>,
    },
    /// Record a running cluster, whose faults come from elsewhere, and check the record
    ///
    /// It replaces the tables named audit_*, and the bank's workloads need an empty database.
    /// Some node must serve within 90 seconds of the end.
    Record {
        /// Every node's SQL address
        #[arg(long, required = true, value_delimiter = ',', value_name = "HOST:PORT,...")]
        endpoints: Vec<String>,
        #[arg(long, env = "TIDEPOOL_PASSWORD", hide_env_values = true)]
        password: String,
        #[command(flatten)]
        load: Load,
        #[arg(long)]
        seconds: u64,
        /// Where to save the history
        #[arg(long)]
        out: PathBuf,
    },
    /// Try what the documents tell an operator. It needs root
    Drill(Drills),
    /// Check a saved history
    Check { history: PathBuf },
}

fn main() -> Result<ExitCode> {
    let is_kept = match Command::parse() {
        Command::Run { shape, load, plan, mut faults, mut count } => {
            if shape.hosts.is_some() {
                enter_namespaces()?;
            }
            let is_default = faults.is_empty();
            if is_default {
                faults = Fault::all_for(&load);
            } else if let Some(fault) = faults.iter().find(|it| !it.is_possible(&shape)) {
                println!(
                    "{fault:?} is left out, like any fault that needs relays, hosts, small disks or a backup"
                );
            }
            faults.retain(|fault| fault.is_possible(&shape));
            anyhow::ensure!(!faults.is_empty(), "none of these faults can be made");
            if is_default && load.bank.is_on() {
                count.get_or_insert(faults.len());
            }
            if let Some(count) = count {
                faults = faults.repeat(count.div_ceil(faults.len()));
                fastrand::Rng::with_seed(load.seed).shuffle(&mut faults);
                faults.truncate(count);
            }
            let (history, path) =
                (Campaign::run(&shape, &load, &plan, &faults)?, shape.dir.join("history.jsonl"));
            history.save(&path)?;
            judge(&history, &path)?
        }
        Command::Record { endpoints, password, load, seconds, out } => {
            eprintln!("recording for {seconds} seconds");
            let history = record(endpoints, &password, &load, seconds)?;
            history.save(&out)?;
            judge(&history, &out)?
        }
        Command::Drill(drills) => enter_namespaces().and_then(|()| drills.run())?,
        Command::Check { history } => judge(&History::load(&history)?, &history)?,
    };
    Ok(if is_kept { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Prints the verdict, and leaves all the evidence beside the history.
fn judge(history: &History, path: &Path) -> Result<bool> {
    println!("{}", figures(history));
    let violations = check(history);
    for promise in Promise::value_variants() {
        // Evidence that differs only in its numbers is shown once, so that a common bug hides no rare one.
        let mut alike = BTreeMap::<String, Vec<_>>::new();
        for violation in violations.iter().filter(|it| it.promise == *promise) {
            let words = violation.evidence.chars().filter(|it| it.is_alphabetic()).collect();
            alike.entry(words).or_default().push(&violation.evidence);
        }
        if !alike.is_empty() {
            println!("BROKEN: {promise:?}, {} times", alike.values().map(Vec::len).sum::<usize>());
        }
        alike
            .values()
            .take(12)
            .for_each(|group| println!("    {:5} x {:.600}", group.len(), group[0]));
    }
    if violations.is_empty() {
        println!("every promise was kept");
    } else {
        let lines = violations.iter().map(|it| format!("{:?} {}\n", it.promise, it.evidence));
        std::fs::write(path.with_extension("broken"), String::from_iter(lines))?;
    }
    Ok(violations.is_empty())
}
