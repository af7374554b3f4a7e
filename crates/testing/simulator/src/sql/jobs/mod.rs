//! What the applications do. `schema.sql` has their tables.

mod batches;
mod cards;
mod hatches;
mod lazy;
mod locks;
mod migrations;
mod read_back;
mod reports;
mod rules;
mod transfers;
mod two_phase;

use self::reports::Report;
pub use self::transfers::Style;
use super::client::{Client, Result};
use crate::random::{Mix, Random};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Job {
    Ping,
    Transfer(Style),
    LazyTransfer,
    Deliver,
    Report(Report),
    HoldRow,
    TakeTurn,
    GoOffCall,
    ChangeCards,
    CheckCards,
    Book,
    Offend,
    Load,
    Seal,
    Earmark,
    PassHatch,

    Reindex,
    Alter,
    Tighten,
    CreateTable,
    Overload,

    Batch,
    CheckShelves,
    WatchGauge,
    TouchStock,
    Reload,
}

impl Job {
    const LEDGER: [Job; 17] = [
        Job::Transfer(Style::Function),
        Job::Transfer(Style::Function),
        Job::Transfer(Style::Pipeline),
        Job::Transfer(Style::Pipeline),
        Job::Transfer(Style::Interactive),
        Job::Transfer(Style::ReadThenWrite),
        Job::Transfer(Style::BlindFunction),
        Job::Transfer(Style::BlindPipeline),
        Job::Transfer(Style::BlindInteractive),
        Job::Deliver,
        Job::Report(Report::OneAccount),
        Job::Report(Report::LastEntry),
        Job::Report(Report::Statement),
        Job::Report(Report::Function),
        Job::Report(Report::Cursor),
        Job::Report(Report::Transaction),
        Job::HoldRow,
    ];
    const OTHERS: [Job; 8] = [
        Job::TakeTurn,
        Job::GoOffCall,
        Job::ChangeCards,
        Job::ChangeCards,
        Job::CheckCards,
        Job::Book,
        Job::Offend,
        Job::Load,
    ];
    const MIGRATIONS: [Job; 6] =
        [Job::Reindex, Job::Reindex, Job::Overload, Job::Alter, Job::Tighten, Job::CreateTable];
    /// Jobs that get in each other's way. In a wide mix they would seldom meet.
    const THEMES: [&[Job]; 9] = [
        &[Job::TakeTurn],
        &[Job::TakeTurn, Job::Reindex],
        &[Job::HoldRow, Job::Transfer(Style::Function)],
        &[Job::Deliver, Job::Transfer(Style::BlindFunction)],
        &[Job::ChangeCards, Job::CheckCards],
        &[Job::ChangeCards, Job::Reindex, Job::Alter],
        &[Job::Load, Job::Tighten],
        &[Job::Offend, Job::Overload, Job::Book, Job::CreateTable],
        &[Job::Report(Report::Cursor), Job::Transfer(Style::Function), Job::Reindex, Job::Alter],
    ];

    /// For the summary, which counts those that ran to their end.
    pub fn name(self) -> &'static str {
        match self {
            Job::Ping => "jobs: pings",
            Job::Transfer(_) | Job::LazyTransfer => "jobs: transfers",
            Job::Deliver => "jobs: deliveries",
            Job::Report(_) | Job::CheckCards => "jobs: reports",
            Job::HoldRow
            | Job::TakeTurn
            | Job::GoOffCall
            | Job::Seal
            | Job::Earmark
            | Job::PassHatch => "jobs: with locks",
            Job::ChangeCards | Job::Book | Job::Offend => "jobs: with triggers",
            Job::Load | Job::Reload => "jobs: loads",
            Job::Batch => "jobs: batches",
            Job::CheckShelves | Job::WatchGauge | Job::TouchStock => "jobs: beside batches",
            Job::Reindex | Job::Alter | Job::Tighten | Job::CreateTable | Job::Overload => {
                "jobs: migrations"
            }
        }
    }
}

#[derive(Clone, Debug)]
pub struct Workload {
    pub jobs: Mix<Job>,
    /// DDL may cost anyone a deadlock or a retry.
    pub has_migrations: bool,
    /// Its jobs are those of `batches.rs`, which have tables of their own.
    pub has_batches: bool,
    /// Most of its jobs are blind transfers with ordered ids.
    pub has_ranks: bool,
    /// The last one collects the fees.
    pub accounts: usize,
    pub customers: usize,
    pub opening_balance: i64,
    pub most_transferred: usize,
    pub amount_type: &'static str,
    /// Of the sequences. With 1 their values are in order.
    pub cache: usize,
    pub increments: &'static str,
    /// Of the lazy transfers, how many read.
    pub looking_percent: u32,
    pub fee_percent: u32,
    pub message_percent: u32,
    pub impatient_percent: u32,
    pub long_pause_per_mille: u32,
    /// Of the commits, how many take two phases.
    pub prepared_percent: u32,
}

impl Workload {
    pub fn draw(random: &mut Random) -> Workload {
        let (jobs, is_themed) = match random.below(10) {
            0..=2 => (Job::LEDGER.to_vec(), false),
            3 => ([&Job::LEDGER[..], &Job::OTHERS].concat(), false),
            4..=5 => ([&Job::LEDGER[..], &Job::OTHERS, &Job::MIGRATIONS].concat(), false),
            _ => (random.pick(&Job::THEMES).to_vec(), true),
        };
        Workload {
            jobs: if is_themed { Mix::of_all(random, &jobs) } else { Mix::draw(random, &jobs) },
            has_migrations: jobs.iter().any(|job| Job::MIGRATIONS.contains(job)),
            has_batches: false,
            has_ranks: false,
            accounts: random.scaled(3..=40),
            customers: random.scaled(1..=8),
            opening_balance: random.pick(&[5, 30, 1000, 1000]),
            most_transferred: random.scaled(1..=12),
            amount_type: random.pick(&["bigint", "numeric(19, 2)"]),
            cache: random.pick(&[1, 1, 1, 20]),
            increments: random.pick(&[
                "committing",
                "committing",
                "committing",
                "locked",
                "deferred",
            ]),
            looking_percent: 0,
            fee_percent: random.pick(&[0, 30, 100]),
            message_percent: random.pick(&[0, 30, 100]),
            impatient_percent: random.pick(&[0, 0, 5, 20]),
            long_pause_per_mille: random.pick(&[0, 0, 2, 10]),
            prepared_percent: random.pick(&[0, 0, 0, 0, 10, 60]),
        }
    }

    /// Whether it is the tables that defer increments, and not the sessions.
    pub fn declares_increments(&self) -> bool {
        self.increments == "deferred" && self.accounts.is_multiple_of(2)
    }

    /// In the others, indexes go unread for long, and so their claims are waived.
    pub fn reads_back(&self) -> bool {
        self.accounts.is_multiple_of(3)
    }

    fn has_hatches(&self) -> bool {
        self.customers.is_multiple_of(2)
    }

    /// Leaves the cluster to `steady.rs`.
    pub fn with_only_pings(self, random: &mut Random) -> Workload {
        Workload {
            jobs: Mix::of_all(random, &[Job::Ping]),
            has_migrations: false,
            increments: "committing",
            prepared_percent: 0,
            ..self
        }
    }

    pub fn with_ranks(self, random: &mut Random) -> Workload {
        let mut jobs = [Style::BlindFunction, Style::BlindPipeline].map(Job::Transfer).repeat(4);
        jobs.extend((0..random.below(4)).map(|_| random.pick(&Job::LEDGER)));
        jobs.extend([Job::PassHatch; 4].into_iter().filter(|_| self.has_hatches()));
        jobs.extend(self.has_migrations.then(|| random.pick(&Job::MIGRATIONS)));
        Workload {
            jobs: Mix::of_all(random, &jobs),
            has_ranks: true,
            cache: 1,
            increments: "committing",
            message_percent: random.pick(&[0, 0, 10, 100]),
            prepared_percent: self.prepared_percent.min(10),
            ..self
        }
    }

    pub fn with_turns(self, random: &mut Random) -> Workload {
        let mut jobs = vec![Job::LazyTransfer; 6];
        jobs.extend((0..random.below(4)).map(|_| random.pick(&Job::LEDGER)));
        jobs.extend(self.has_migrations.then(|| random.pick(&Job::MIGRATIONS)));
        Workload {
            jobs: Mix::of_all(random, &jobs),
            accounts: self.accounts.min(12),
            increments: "lazy",
            looking_percent: random.pick(&[0, 2, 30, 100]),
            message_percent: random.pick(&[0, 0, 0, 30]),
            prepared_percent: self.prepared_percent.min(10),
            ..self
        }
    }

    pub fn with_batches(self, random: &mut Random) -> Workload {
        let mut jobs =
            vec![Job::Batch, Job::Batch, Job::CheckShelves, Job::WatchGauge, Job::TouchStock];
        jobs.extend(random.percent(25).then_some(Job::Reload));
        Workload {
            jobs: Mix::of_all(random, &jobs),
            has_migrations: false,
            has_batches: true,
            ..self
        }
    }
}

/// The statements that make the tables, which blank lines keep apart.
pub fn schema(workload: &Workload) -> Vec<String> {
    let increments = if workload.declares_increments() { "deferred" } else { "committing" };
    let text = include_str!("schema.sql")
        .replace(":increments", increments)
        .replace(":amount", workload.amount_type)
        .replace(":opening", &workload.opening_balance.to_string())
        .replace(":accounts", &workload.accounts.to_string())
        .replace(":customers", &workload.customers.to_string())
        .replace(":cache", &workload.cache.to_string());
    let has_hatches = workload.has_ranks && workload.has_hatches();
    let more = workload.has_batches.then_some(batches::SCHEMA);
    let more = more.into_iter().chain(has_hatches.then_some(hatches::SCHEMA));
    [&*text].into_iter().chain(more).flat_map(|it| it.split("\n\n")).map(str::to_owned).collect()
}

impl Client {
    pub(super) async fn work(&mut self, job: Job) -> Result {
        self.must_survive = matches!(job, Job::Report(_) | Job::HoldRow | Job::TakeTurn);
        match job {
            Job::Ping => self.ping().await,
            Job::Transfer(style) => self.transfer(style).await,
            Job::LazyTransfer => self.transfer_lazily().await,
            Job::Deliver => self.deliver().await,
            Job::Report(report) => self.report(report).await,
            Job::HoldRow => self.hold_row().await,
            Job::TakeTurn => self.take_turn().await,
            Job::GoOffCall => self.go_off_call().await,
            Job::ChangeCards => self.change_cards().await,
            Job::CheckCards => self.check_cards().await,
            Job::Book => self.book().await,
            Job::Offend => self.offend().await,
            Job::Overload => self.overload().await,
            Job::Load => self.load().await,
            Job::Seal => self.seal().await,
            Job::Earmark => self.earmark().await,
            Job::PassHatch => self.pass_hatch().await,
            Job::Reindex => self.reindex().await,
            Job::Alter => self.alter().await,
            Job::Tighten => self.tighten().await,
            Job::CreateTable => self.create_table().await,
            Job::Batch => self.run_batch().await,
            Job::CheckShelves => self.check_shelves().await,
            Job::WatchGauge => self.watch_gauge().await,
            Job::Reload => self.reload().await,
            Job::TouchStock => self.touch_stock().await,
        }
    }

    fn up_to(&mut self, most: usize) -> i64 {
        self.random.between(1..=most) as i64
    }

    /// Half of the time the one that collects the fees.
    fn any_account(&mut self) -> i64 {
        let count = self.workload.accounts;
        if self.random.percent(50) { count as i64 } else { self.up_to(count) }
    }
}
