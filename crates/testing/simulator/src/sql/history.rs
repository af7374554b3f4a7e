//! What SQL clients did and were told, in the terms of their applications.

use std::collections::BTreeMap;

use rustc_hash::FxHasher;

use super::connection::Rows;
use crate::time::Time;

#[derive(Default)]
pub struct History {
    /// By their numbers, which their rows carry.
    pub writes: BTreeMap<i64, Write>,
    /// For each account, the transfers that were open with its lock, and when they were told so.
    pub holds: BTreeMap<i64, Vec<(i64, Time)>>,
    /// The transfers that draw their id after they have updated so many of their accounts.
    pub late_draws: BTreeMap<i64, usize>,
    /// What transfers have read after they had updated their first account.
    pub observations: BTreeMap<i64, Observation>,
    pub pauses: Vec<Pause>,
    /// By advisory lock.
    pub leaders: BTreeMap<i64, Leader>,
    pub sightings: Vec<Sighting>,
    /// The newest table of `jobs/migrations.rs` whose creation was acknowledged.
    pub newest_table: Option<i64>,
    /// Every row of each table, as each audit found them.
    pub audits: Vec<BTreeMap<&'static str, Rows>>,
    /// Of when each answer came, for showing that a seed replays.
    pub fingerprint: FxHasher,
}

/// Of one account, without the transfer's own change.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Observation {
    Points(i64),
    /// How many have it as their first.
    Transfers(i64),
}

/// A transfer has heard that it has updated an account, and sends nothing for a while.
#[derive(Debug)]
pub struct Pause {
    pub request: i64,
    pub account: i64,
    pub from: Time,
    pub until: Time,
}

/// A client that was told that its session has an advisory lock, and has heard nothing since.
#[derive(Clone, Copy)]
pub struct Leader {
    pub client: u64,
    pub process: usize,
    pub boot: u32,
    pub asked: Time,
}

/// A transaction that would leave a trace if it committed.
#[derive(Debug)]
pub struct Write {
    pub deed: Deed,
    pub began: Time,
    /// When its client heard how it ended, or `NEVER`.
    pub ended: Time,
    pub outcome: Outcome,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Committed,
    /// It can never commit: the client was told so, or never asked.
    Failed,
    /// The same, because an account would have gone below zero.
    Overdrawn,
    Unknown,
}

#[derive(Clone, Debug)]
pub enum Deed {
    /// Of money, with an entry for each leg; or else of points, by blind increments.
    Transfer { legs: Vec<Leg>, has_entries: bool, leaves_message: bool },
    /// Moves the oldest free message of the outbox, if it finds one, to `sent`.
    Deliver { message: Option<i64> },
    /// Adds a row to `turns`, under an advisory lock.
    Turn,
    /// Adds so many rows to `parcels`.
    Load { rows: usize },
}

#[derive(Clone, Copy, Debug)]
pub struct Leg {
    pub account: i64,
    pub amount: i64,
    /// The account's version after it, if the client was told.
    pub version: Option<i64>,
}

/// Accounts as one statement showed them, apart from its own transaction's changes.
#[derive(Debug)]
pub struct Sighting {
    /// Whatever had been acknowledged by then must show.
    pub asked: Time,
    pub answered: Time,
    pub accounts: Vec<Account>,
    /// Whether all were read at one snapshot.
    pub is_consistent: bool,
    pub by: String,
}

#[derive(Clone, Copy, Debug)]
pub struct Account {
    pub id: i64,
    pub version: i64,
    pub balance: Option<i64>,
}

impl Account {
    /// From a row that starts with the id, the version and the balance.
    pub fn of(row: &[i64]) -> Account {
        Account { id: row[0], version: row[1], balance: Some(row[2]) }
    }
}
