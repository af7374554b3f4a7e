//! The simulator's command line.

use std::process::ExitCode;
use std::time::Instant;

use clap::Parser;
use clap::builder::ArgPredicate;
use tidepool_base::shortcuts::ShortcutError;
use tidepool_simulator::planted::{Bug, LIST_PATH, hunt};
use tidepool_simulator::{Shape, Stack, run, sweep};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SEEDS_PER_REPORT: u64 = 5000;

/// Runs simulated tidepool clusters under faults, and checks the promises.
#[derive(Parser)]
struct Arguments {
    /// Run this one seed, and describe it
    #[arg(long, conflicts_with_all = ["seeds", "first"])]
    seed: Option<u64>,
    /// Print every request, message and fault of the seed
    #[arg(long, requires = "seed")]
    trace: bool,
    /// How many seeds to run
    #[arg(long, default_value_t = 100, default_value_if("hunt", ArgPredicate::IsPresent, "5000"))]
    seeds: u64,
    /// The first of them
    #[arg(long, default_value_t = 0)]
    first: u64,
    /// Run every seed on this stack, and not on the one that it draws
    #[arg(long)]
    stack: Option<Stack>,
    /// Let the clients be applications that speak SQL, in place of the engine's requests
    #[arg(long)]
    sql: bool,
    /// Let most transfers take hot rows from each other before they commit
    #[arg(long, conflicts_with = "sql")]
    chains: bool,
    /// Let the clients speak SQL, and run transactions that spill
    #[arg(long, conflicts_with_all = ["sql", "chains"])]
    spills: bool,
    /// Let the faults strike a steady load of SQL, and demand that its rate comes back
    #[arg(long, conflicts_with_all = ["sql", "chains", "spills"])]
    steady: bool,
    /// Let a crowd of transfers meet on a slow network, and demand that their rate lasts
    #[arg(long, conflicts_with_all = ["sql", "chains", "spills", "steady"])]
    payday: bool,
    /// Let the clients speak SQL, and mostly draw ids under rows that they share
    #[arg(long, conflicts_with_all = ["sql", "chains", "spills", "steady", "payday"])]
    ranks: bool,
    /// Let stores and the links between zones fail in one trial after another
    #[arg(long, conflicts_with_all = ["sql", "chains", "spills", "steady", "payday", "ranks"])]
    outages: bool,
    /// Let the clients speak SQL, with lazy increments
    #[arg(long, conflicts_with_all = ["sql", "chains", "spills", "steady", "payday", "ranks", "outages"])]
    turns: bool,
    /// Turn shortcuts, as in "all=off,escrow=on", or let each seed draw its own with "random"
    #[arg(long, value_name = "CHANGES", value_parser = shortcuts, conflicts_with = "hunt")]
    shortcuts: Option<String>,
    /// Switch on this bug of planted-bugs.txt, with the clients that its line names
    #[arg(long, value_name = "BUG", value_parser = Bug::named)]
    plant: Option<Bug>,
    /// Find a seed that catches each of these planted bugs, or of all: a remembered one, or else one of 5000
    #[arg(long, value_name = "BUG", value_parser = Bug::named, num_args = 0..)]
    #[arg(conflicts_with_all = ["seed", "plant", "stack", "sql", "chains", "spills", "steady", "payday", "ranks", "outages", "turns", "like"])]
    hunt: Option<Vec<Bug>>,
    /// Write the seeds that the hunt finds into planted-bugs.txt
    #[arg(long, requires = "hunt")]
    remember: bool,
    /// Give every seed this one's shape, so that only the course of the run differs
    #[arg(long)]
    like: Option<u64>,
    /// Stop after this many seeds have failed
    #[arg(long, default_value_t = 10)]
    most_failures: usize,
    #[arg(long, default_value_t = 8)]
    threads: usize,
}

impl Arguments {
    fn shape_of(&self, seed: u64) -> Shape {
        let shape = Shape::draw(self.like.unwrap_or(seed), self.stack);
        let mut shape = match &self.plant {
            _ if self.chains => shape.with_chains(),
            _ if self.spills => shape.with_spills(),
            _ if self.steady => shape.with_steady_load(),
            _ if self.payday => shape.with_payday(),
            _ if self.turns => shape.with_turns(),
            _ if self.ranks => shape.with_ranks(),
            _ if self.outages => shape.with_outages(),
            _ if self.sql => shape.with_sql(),
            Some(bug) => bug.plant(shape),
            None => shape,
        };
        shape.planted = self.plant.as_ref().map(|bug| bug.name);
        shape.seed = seed;
        shape.with_shortcuts(self.shortcuts.as_deref().unwrap_or("")).expect("it was tried")
    }
}

fn shortcuts(changes: &str) -> Result<String, ShortcutError> {
    Shape::draw(0, None).with_shortcuts(changes).map(|_| changes.to_owned())
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    if !cfg!(debug_assertions) && (arguments.plant.is_some() || arguments.hunt.is_some()) {
        eprintln!("a release build has no planted bugs: build with --profile simulation");
        return ExitCode::FAILURE;
    }
    let passed = match (arguments.seed, &arguments.hunt) {
        (Some(seed), _) => run_one(&arguments.shape_of(seed), arguments.trace),
        (None, Some(bugs)) => run_hunt(&arguments, bugs),
        (None, None) => run_many(&arguments),
    };
    if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn run_one(shape: &Shape, trace: bool) -> bool {
    if trace {
        let events = tracing_subscriber::fmt().without_time().with_ansi(false);
        events.with_max_level(tracing::Level::TRACE).init();
    }
    println!("{shape:?}");
    let result = run(shape, trace);
    match &result {
        Ok(summary) => println!("{summary}seed {} passed", shape.seed),
        Err(violation) => println!("seed {} failed {violation}", shape.seed),
    }
    result.is_ok()
}

fn run_many(arguments: &Arguments) -> bool {
    let (started, mut failures) = (Instant::now(), 0);
    let seeds = arguments.first..arguments.first + arguments.seeds;
    let shape_of = |seed: u64| {
        if seed > arguments.first && seed.is_multiple_of(SEEDS_PER_REPORT) {
            eprintln!("at seed {seed} after {:.0?}", started.elapsed());
        }
        arguments.shape_of(seed)
    };
    let summary = sweep(seeds, arguments.threads, shape_of, |shape, violation| {
        let report = violation.to_string();
        println!("{} failed {}", shape.name(), report.lines().next().unwrap_or_default());
        failures += 1;
        failures < arguments.most_failures
    });
    let passed = summary.counts.get("runs").unwrap_or(&0);
    println!("{summary}{passed} seeds passed and {failures} failed in {:.1?}", started.elapsed());
    failures == 0
}

fn run_hunt(arguments: &Arguments, named: &[Bug]) -> bool {
    let all = Vec::from_iter(Bug::all().filter(Bug::is_for_simulator));
    let bugs = if named.is_empty() { &all } else { named };
    // Many bugs are caught by an assertion, whose text is in the violation.
    std::panic::set_hook(Box::new(|_| {}));
    let (started, mut missed) = (Instant::now(), 0);
    let seeds = arguments.first..arguments.first + arguments.seeds;
    hunt(bugs, seeds, arguments.threads, |bug, catch| {
        let Some(catch) = catch else {
            missed += 1;
            return println!("{}: MISSED", bug.name);
        };
        println!("{}: seed {} [{}]", bug.name, catch.seed, catch.violation.rule);
        if arguments.remember {
            let list = std::fs::read_to_string(LIST_PATH);
            let written =
                list.and_then(|it| std::fs::write(LIST_PATH, bug.remember(catch.seed, &it)));
            written.unwrap_or_else(|error| eprintln!("could not update {LIST_PATH}: {error}"));
        }
    });
    println!("{} caught and {missed} missed in {:.1?}", bugs.len() - missed, started.elapsed());
    missed == 0
}
