//! Compares a running tidepool with a running PostgreSQL, for longer runs and other seeds than
//! the tests use.

use std::path::PathBuf;
use std::process::ExitCode;

use clap::Parser;
use postgres::Config;
use tidepool_differential::{Pair, Subject, replay_regression};

#[derive(Parser)]
struct Arguments {
    /// A URL or connection string. The database must be in UTF8, with the locale C.UTF-8.
    #[arg(long)]
    postgres: Config,
    #[arg(long)]
    tidepool: Config,
    /// Run this script instead of generating statements.
    #[arg(long)]
    script: Option<PathBuf>,
    /// Replay the regression tests in this checkout of PostgreSQL, on two empty databases.
    #[arg(long)]
    regression: Option<PathBuf>,
    #[arg(long, value_enum, default_value = "queries")]
    subject: Subject,
    #[arg(long, default_value_t = 10_000)]
    statements: usize,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// How many differences and kinds of refusal to print.
    #[arg(long, default_value_t = 20)]
    show: usize,
}

fn main() -> std::io::Result<ExitCode> {
    let arguments = Arguments::parse();
    if let Some(checkout) = &arguments.regression {
        let findings = replay_regression(checkout, &arguments.postgres, &arguments.tidepool)?;
        println!("{findings:.*}", arguments.show);
        return Ok(ExitCode::from(u8::from(findings.has_wrong_answers())));
    }
    let mut pair = Pair::connect(&arguments.postgres, &arguments.tidepool)?;
    let outcome = match arguments.script {
        Some(path) => pair.run_script(&std::fs::read_to_string(path)?),
        None => pair.run_generated(arguments.subject, arguments.statements, arguments.seed),
    };
    println!("{:.*}", arguments.show, pair.report);
    outcome?;
    Ok(if pair.report.differences.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
