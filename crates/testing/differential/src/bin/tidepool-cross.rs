//! Plays the whole cross of large statements, or some of it. See `cross/README.md`.

use std::path::PathBuf;
use std::process::ExitCode;

use clap::Parser;
use regex_automata::meta::Regex;
use tidepool_differential::{Cell, run_cross};

#[derive(Parser)]
struct Arguments {
    /// The program `tidepool`, of any release.
    program: PathBuf,
    /// Play only the cells whose names match this regular expression.
    #[arg(long, default_value = "")]
    only: String,
    /// Play only a part, as the tests do.
    #[arg(long)]
    part: bool,
    /// Print the cells' names, and play none.
    #[arg(long)]
    list: bool,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// How many clusters run at a time.
    #[arg(long, default_value_t = 4)]
    jobs: usize,
}

fn main() -> std::io::Result<ExitCode> {
    let Arguments { program, only, part, list, seed, jobs } = Arguments::parse();
    let only = Regex::new(&only).map_err(std::io::Error::other)?;
    let mut cells = if part { Cell::part(seed) } else { Cell::whole(seed) };
    cells.retain(|cell| only.is_match(&cell.to_string()));
    if list {
        cells.iter().for_each(|cell| println!("{cell}"));
        return Ok(ExitCode::SUCCESS);
    }
    let report = run_cross(&program.canonicalize()?, &cells, jobs, |it| println!("{it:.100}"))?;
    println!("Of {} cells in all, {report:.0}", cells.len());
    Ok(ExitCode::from(u8::from(!report.differences.is_empty())))
}
