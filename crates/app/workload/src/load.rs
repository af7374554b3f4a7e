//! Creating the bank.

use std::io::Write;
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use clap::value_parser;
use indicatif::{ProgressBar, ProgressStyle};
use rand::RngExt;
use rand::rngs::SmallRng;

use crate::connection::Connection;
use crate::error::Meaning;
use crate::{BRANCHES, Error, FEE_ACCOUNTS, OPENING_BALANCE, Target, block_on, cores, pieces};

const SCHEMA: &str = include_str!("../../../../benchmarks/payday/schema.sql");
const ROWS_PER_COPY: i64 = 50_000;
const BYTES_PER_COPY: i64 = 4 << 20;

#[derive(Clone, clap::Args)]
pub struct LoadOptions {
    #[command(flatten)]
    target: Target,
    /// How many accounts to open
    #[arg(long, env = "TIDEPOOL_ACCOUNTS", default_value_t = 1_000_000)]
    #[arg(value_parser = value_parser!(i64).range(2..=10_000_000_000))]
    pub accounts: i64,
    /// Keep the tables, and open only the accounts above this; so several machines can share a load
    #[arg(long, env = "TIDEPOOL_ABOVE", value_parser = value_parser!(i64).range(0..))]
    above: Option<i64>,
    /// The width of each account's holder; widen it to outgrow the caches
    #[arg(long, env = "TIDEPOOL_HOLDER_BYTES", default_value_t = 64)]
    holder_bytes: u16,
    /// How many old transfers to add, in pairs that cancel out
    #[arg(long, env = "TIDEPOOL_HISTORY", default_value_t = 0)]
    history: u32,
    /// How many COPYs to run at once [default: half the cores]
    #[arg(long, env = "TIDEPOOL_JOBS", value_parser = value_parser!(u16).range(1..))]
    jobs: Option<u16>,
}

enum Batch {
    Accounts(Range<i64>),
    History { pairs: i64 },
}

/// Replaces the bank's tables with new ones, or adds to them, and says how long that took.
pub fn load(options: &LoadOptions) -> Result<Duration, Error> {
    let first = options.above.unwrap_or(0).min(options.accounts);
    let accounts_per_copy =
        ROWS_PER_COPY.min(BYTES_PER_COPY / i64::from(options.holder_bytes.max(1)));
    let pairs = i64::from(options.history / 2);
    let accounts = pieces(first..options.accounts, accounts_per_copy).map(Batch::Accounts);
    let history = pieces(0..pairs, ROWS_PER_COPY / 2)
        .map(|piece| Batch::History { pairs: piece.end - piece.start });
    let batches: Vec<_> = accounts.chain(history).collect();

    let template = "{wide_bar} {human_pos}/{human_len} rows, {eta} left";
    let progress = ProgressBar::new((options.accounts - first + 2 * pairs) as u64)
        .with_style(ProgressStyle::with_template(template).expect("a valid template"));
    block_on(async {
        options.target.probe().await?;
        match options.above {
            None => options.target.persist(0, create_tables).await,
            Some(_) => Ok(()),
        }
    })?;

    let next = AtomicUsize::new(0);
    let job = async |endpoint: usize| {
        let mut random = rand::make_rng();
        while let Some(batch) = batches.get(next.fetch_add(1, Relaxed)) {
            let (table, count, rows) = batch.rows(options, &mut random);
            // Repeating a COPY of unknown outcome is harmless: accounts collide, history cancels
            // out.
            let mut may_have_committed = false;
            let copy = async |connection: &mut Connection| {
                let Err(error) = connection.copy(table, &rows).await else { return Ok(()) };
                may_have_committed |= error.meaning() == Meaning::Lost;
                match batch {
                    Batch::Accounts(range)
                        if may_have_committed
                            && error.meaning() == Meaning::Duplicate
                            && has_all(connection, range).await? =>
                    {
                        Ok(())
                    }
                    _ => Err(error),
                }
            };
            let outcome = options.target.persist(endpoint, copy).await;
            outcome.inspect_err(|_| next.store(batches.len(), Relaxed))?;
            progress.inc(count as u64);
        }
        Ok::<(), Error>(())
    };
    let jobs = options.jobs.map_or(cores().div_ceil(2), usize::from).min(batches.len());
    let outcome = std::thread::scope(|scope| {
        let job = &job;
        let threads: Vec<_> = (0..jobs).map(|i| scope.spawn(move || block_on(job(i)))).collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("a job panicked"))
    });
    progress.abandon();
    outcome.map(|()| progress.elapsed())
}

async fn has_all(connection: &mut Connection, range: &Range<i64>) -> Result<bool, Error> {
    let Range { start, end } = range;
    let count = format!("SELECT count(*) FROM accounts WHERE id > {start} AND id <= {end}");
    Ok(connection.query_one(&count).await? == [i128::from(end - start)])
}

async fn create_tables(connection: &mut Connection) -> Result<(), Error> {
    connection
        .execute(
            "DROP TABLE IF EXISTS accounts, branches, fee_accounts, transfers, transfer_requests, \
             branch_notes, history_plan, history_parts",
        )
        .await?;
    for statement in SCHEMA.split_inclusive(";\n") {
        connection.execute(statement).await?;
    }
    for (table, count) in [("branches", BRANCHES), ("fee_accounts", FEE_ACCOUNTS)] {
        let rows: String = (1..=count).map(|id| format!("{id}\t0\n")).collect();
        connection.copy(table, rows.as_bytes()).await?;
    }
    Ok(())
}

impl Batch {
    /// The table, the number of rows, and the rows in COPY's text format.
    fn rows(&self, options: &LoadOptions, random: &mut SmallRng) -> (&'static str, i64, Vec<u8>) {
        let mut text = Vec::new();
        let grows = "a vector grows";
        match *self {
            Batch::Accounts(ref range) => {
                let mut holder = vec![0u8; options.holder_bytes.into()];
                for id in range.start + 1..=range.end {
                    random.fill(&mut holder[..]);
                    write!(text, "{id}\t{}\t", 1 + id % BRANCHES).expect(grows);
                    text.extend(
                        holder.iter().map(|byte| b"0123456789abcdef"[usize::from(byte & 15)]),
                    );
                    writeln!(text, "\t{OPENING_BALANCE}").expect(grows);
                }
                ("accounts", range.end - range.start, text)
            }
            Batch::History { pairs } => {
                for _ in 0..pairs {
                    let one = random.random_range(1..=options.accounts);
                    let other = random.random_range(1..=options.accounts);
                    let amount = random.random_range(1..=5000);
                    writeln!(
                        text,
                        "{one}\t{other}\t{amount}\t0\t0\n{other}\t{one}\t{amount}\t0\t0"
                    )
                    .expect(grows);
                }
                ("transfers (src, dst, amount, fee, branch)", 2 * pairs, text)
            }
        }
    }
}
