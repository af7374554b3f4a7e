//! Who pays whom: the random draws of each scenario.

use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::Duration;

use rand::RngExt;
use rand::rngs::SmallRng;
use rand_distr::Zipf;
use serde::Serialize;

use crate::mishap::Mishap;
use crate::session::IdempotencyKey;
use crate::work::{Transfer, Work};
use crate::{BRANCHES, FEE_ACCOUNTS, OPENING_BALANCE, RunOptions};

/// A payer of at most this rank on the Zipf curve makes a transfer count as hot.
const HOT_RANKS: i64 = 10;
const SHIFT_EVERY: Duration = Duration::from_secs(3);
const RECENT_PAYERS: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Scenario {
    /// Transfers between any two accounts
    Payday,
    /// Every transfer debits one account
    Employer,
    /// Each endpoint's clients keep to a range of accounts of their own
    Ranges,
    /// The busiest payers, fee accounts and branches change every three seconds
    Shifting,
    /// Nineteen reads of a balance for each transfer
    ReadMostly,
    /// For every ten transfers, a statement of some account: its last ten transfers
    Statements,
    /// Transfers with idempotency keys, a tenth with SELECT FOR UPDATE; three reads for each; a
    /// payroll batch every second; and a total of all money every five
    Day,
}

impl Scenario {
    pub(crate) fn reads_per_transfer(self) -> f64 {
        match self {
            Scenario::ReadMostly => 19.0,
            Scenario::Statements => 0.1,
            Scenario::Day => 3.0,
            _ => 0.0,
        }
    }
}

/// The bank as all clients of one run see it.
pub(crate) struct Bank {
    scenario: Scenario,
    pub accounts: i64,
    pub has_keys: bool,
    hot_percent: u32,
    skew_percent: u32,
    mishap_percent: u32,
    mishaps: Vec<Mishap>,
    /// The accounts are divided into this many ranges, and a transfer stays within one.
    ranges: i64,
    /// Makes the busy accounts different ones in each run.
    pub salt: u64,
    payers: Zipf<f64>,
    fee_accounts: Zipf<f64>,
    branches: Zipf<f64>,
    /// Written by every client, so that reads can ask for what another node has just written.
    recent_payers: Vec<AtomicI64>,
}

impl Bank {
    /// `None` if there are too few accounts for the scenario.
    pub fn new(options: &RunOptions, accounts: i64, salt: u64) -> Option<Bank> {
        let ranges = match options.scenario {
            Scenario::Ranges => options.target.endpoints().len() as i64,
            _ => 1,
        };
        let zipf = |count: i64| Zipf::new(count as f64, 1.001).ok().filter(|_| count >= 2);
        Some(Bank {
            scenario: options.scenario,
            accounts,
            has_keys: options.idempotency_keys || options.scenario == Scenario::Day,
            hot_percent: options.hot,
            skew_percent: options.skew,
            mishap_percent: options.mishaps,
            mishaps: options.mishap.clone(),
            ranges,
            salt,
            payers: zipf(accounts / ranges)?,
            fee_accounts: zipf(FEE_ACCOUNTS)?,
            branches: zipf(BRANCHES)?,
            recent_payers: (0..RECENT_PAYERS).map(|_| AtomicI64::new(1)).collect(),
        })
    }

    /// The account that pays in [`Scenario::Employer`], and another that can lend it money.
    pub fn employer_and_lender(&self) -> (i64, i64) {
        let employer = self.salt as i64 % self.accounts;
        (1 + employer, 1 + (employer + 1) % self.accounts)
    }

    /// The next request of a client whose own endpoint is number `home`.
    pub fn draw(&self, random: &mut SmallRng, home: usize, elapsed: Duration) -> Work {
        let shift = match self.scenario {
            Scenario::Shifting => (elapsed.as_millis() / SHIFT_EVERY.as_millis()) as i64,
            _ => 0,
        };
        let size = self.accounts / self.ranges;
        let first = 1 + home as i64 % self.ranges * size;
        let (payer, busy) = self.draw_payer(random, size, shift);
        let day = self.scenario == Scenario::Day;

        if !random.random_bool(1.0 / (1.0 + self.scenario.reads_per_transfer())) {
            if self.scenario == Scenario::Statements {
                return Work::RecentTransfers {
                    account: 1 + random.random_range(0..self.accounts),
                };
            }
            let account = match day && random.random() {
                true => self.recent_payers[random.random_range(0..RECENT_PAYERS)].load(Relaxed),
                false => first + payer,
            };
            return match day && random.random_ratio(1, 3) {
                true => Work::RecentTransfers { account },
                false => Work::Balance { account },
            };
        }

        let mut transfer = Transfer {
            source: first + payer,
            destination: first + (payer + random.random_range(1..size)) % size,
            amount: random.random_range(1..=5000),
            ..Transfer::default()
        };
        let kind = random.random_range(1..=100);
        if kind <= self.hot_percent {
            transfer.fee = random.random_range(1..=50);
            transfer.fee_account = 1 + (rank(random, self.fee_accounts) + shift * 3) % FEE_ACCOUNTS;
        } else if kind <= 2 * self.hot_percent {
            transfer.branch = 1 + (rank(random, self.branches) + shift * 127) % BRANCHES;
        }
        let mishap = (random.random_ratio(self.mishap_percent, 100))
            .then(|| Mishap::draw(&self.mishaps, random));
        if mishap == Some(Mishap::Overdraft) {
            transfer.amount += 1000 * OPENING_BALANCE;
        }
        if day {
            let slot = random.random_range(0..RECENT_PAYERS);
            self.recent_payers[slot].store(transfer.source, Relaxed);
        }
        Work::Transfer {
            transfer,
            key: self.has_keys.then(|| IdempotencyKey(random.random())),
            reads_first: day && random.random_ratio(1, 10),
            hot: busy || transfer.fee > 0 || transfer.branch > 0,
            mishap,
        }
    }

    /// An offset into a range of `size` accounts, and whether it is among the busiest.
    fn draw_payer(&self, random: &mut SmallRng, size: i64, shift: i64) -> (i64, bool) {
        if self.scenario == Scenario::Employer {
            return (self.employer_and_lender().0 - 1, true);
        }
        if !random.random_ratio(self.skew_percent, 100) {
            return (random.random_range(0..size), false);
        }
        // Multiplying by a prime permutes the range, so that busy accounts are not neighbours.
        let rank = rank(random, self.payers);
        let scattered = (rank + shift * 1_000_003) as u128 * 2_654_435_761 + u128::from(self.salt);
        ((scattered % size as u128) as i64, rank < HOT_RANKS)
    }

    pub fn draw_payroll(&self, random: &mut SmallRng) -> Work {
        let employer = random.random_range(0..self.accounts);
        let employees = random.random_range(200..=500);
        let salary = |_| Transfer {
            source: 1 + employer,
            destination: 1 + (employer + random.random_range(1..self.accounts)) % self.accounts,
            amount: random.random_range(1..=5000),
            ..Transfer::default()
        };
        Work::Payroll((0..employees).map(salary).collect())
    }

    pub fn total(&self) -> Work {
        Work::Total { expected: i128::from(self.accounts) * i128::from(OPENING_BALANCE) }
    }
}

/// From zero.
fn rank(random: &mut SmallRng, curve: Zipf<f64>) -> i64 {
    random.sample(curve) as i64 - 1
}
