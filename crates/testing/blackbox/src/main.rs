//! The audit's command line. It exits with 1 if a promise was broken.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use clap::{Parser, ValueEnum};
use tidepool_blackbox::{Campaign, Fault, History, Load, Recorder, Shape, check, figures};

/// Checks tidepool's promises against what its clients see
#[derive(Parser)]
enum Command {
    /// Create a cluster on this machine, record it through a series of faults, and check the record
    Run {
        #[command(flatten)]
        shape: Shape,
        #[command(flatten)]
        load: Load,
        /// [default: each one once]
        #[arg(long, value_delimiter = ',')]
        faults: Vec<Fault>,
        /// Shuffle the faults, and repeat them until there are this many
        #[arg(long)]
        count: Option<usize>,
    },
    /// Record a running cluster, whose faults come from elsewhere, and check the record
    ///
    /// It replaces the tables named audit_*. Some node must serve within 90 seconds of the end.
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
    /// Check a saved history
    Check { history: PathBuf },
}

fn main() -> Result<ExitCode> {
    let history = match Command::parse() {
        Command::Run { shape, load, mut faults, count } => {
            if faults.is_empty() {
                faults = Fault::value_variants().to_vec();
                faults.retain(|&fault| fault != Fault::AddStores);
            }
            faults.retain(|fault| !(shape.direct && fault.needs_relays()));
            faults.retain(|fault| shape.disk_mib.is_some() || !fault.needs_small_disks());
            faults.retain(|&fault| shape.backup || fault != Fault::KillBackup);
            anyhow::ensure!(!faults.is_empty(), "these faults need relays or small disks");
            if let Some(count) = count {
                faults = faults.repeat(count.div_ceil(faults.len()));
                fastrand::Rng::with_seed(load.seed).shuffle(&mut faults);
                faults.truncate(count);
            }
            let history = Campaign::run(&shape, &load, &faults)?;
            history.save(&shape.dir.join("history.jsonl"))?;
            history
        }
        Command::Record { endpoints, password, load, seconds, out } => {
            let mut recorder = Recorder::start(endpoints, &password, &load)?;
            eprintln!("recording for {seconds} seconds");
            std::thread::sleep(Duration::from_secs(seconds));
            let mut history = History { operations: recorder.stop(), ..History::default() };
            match recorder.read_books(0) {
                Ok(books) => history.books.push(books),
                Err(error) => history.breakdowns.push(error.to_string()),
            }
            history.save(&out)?;
            history
        }
        Command::Check { history } => History::load(&history)?,
    };
    println!("{}", figures(&history));
    let mut broken = BTreeMap::<_, Vec<_>>::new();
    for violation in check(&history) {
        broken.entry(violation.promise).or_default().push(violation.evidence);
    }
    for (promise, evidence) in &broken {
        println!("BROKEN: {promise:?}, {} times", evidence.len());
        evidence.iter().take(5).for_each(|evidence| println!("    {evidence:.600}"));
    }
    if !broken.is_empty() {
        return Ok(ExitCode::FAILURE);
    }
    println!("every promise was kept");
    Ok(ExitCode::SUCCESS)
}
