//! The features that a bank uses together. Each workload has a schema, the roles of its clients, the
//! queries that read its books, and two checks: of each copy of the books, and of what clients saw.

mod client;
mod counters;
mod feeds;
mod judge;
mod large;
mod ledger;
mod migrations;
mod partitions;
pub mod payday;
mod procedures;
mod standby;
mod surge;
mod two_phase;

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

pub(crate) use client::Clients;
use client::Role;
use judge::Judge;
pub(crate) use judge::check;
pub use large::Batch;
pub use ledger::{Style, Transfer};
pub(crate) use standby::ROLES as STANDBY_ROLES;
pub(crate) use surge::Surge;
pub use surge::SurgeRun;

use crate::Promise;
use crate::connection::{Connection, Rows};
use crate::history::Time;

#[derive(Clone, Debug, Default, clap::Args)]
#[command(next_help_heading = "The bank's workloads")]
#[group(id = "bank")]
pub struct Load {
    /// Clients that transfer, in the whole cluster. Unless it is 0, all the bank's workloads run
    #[arg(long, default_value_t = 0)]
    pub bank_clients: usize,
    #[arg(long, default_value_t = 2000, value_parser = clap::value_parser!(i64).range(60..))]
    pub accounts: i64,
    /// The rows that a large transaction writes
    #[arg(long, default_value_t = 1500, value_parser = clap::value_parser!(i64).range(1..))]
    pub rows: i64,
    /// Each connection takes one of these settings, or none
    #[arg(long, value_delimiter = ',', value_name = "NAME=VALUE,...")]
    pub settings: Vec<String>,
    /// Roles to leave out, whose known bug hides others
    #[arg(long, value_delimiter = ',', value_name = "ROLE,...")]
    pub without: Vec<String>,
    /// Each client stops after this many operations
    #[arg(long)]
    pub turns: Option<usize>,
}

impl Load {
    pub fn is_on(&self) -> bool {
        self.bank_clients > 0
    }
}

/// Each says what a success is answered with. Numbers of variants index the workload's lists of SQL.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Request {
    /// The transfer's id, if the style is told it.
    Transfer(Transfer),
    Send,
    /// The version, the balance, and the version of the statement's last line.
    Balance {
        account: i64,
        is_by_number: bool,
        variant: usize,
    },
    /// All the money.
    Total {
        variant: usize,
    },
    /// The lane's lowest value, highest value and count, as the transaction saw them.
    Batch(Batch),
    /// The same, and how many batches the lane has had.
    Lane {
        lane: i64,
        rows: i64,
        key: Option<i64>,
        variant: usize,
    },
    Call,
    AddShelf,
    DropShelf,
    /// The coins that moved.
    Move {
        coin: i64,
    },
    /// How many coins, how many distinct ones, and their moves less those on record.
    Coins,
    Import {
        table: usize,
    },
    /// How many files, and how many lines.
    Imported {
        table: usize,
    },
    Migrate {
        table: usize,
        variant: usize,
    },
    Enqueue,
    /// Each job's place and id.
    Work,
    Publish,
    Retract,
    /// The snapshot's xmin, and the events from `low` up to it.
    Consume {
        low: i64,
    },
    Notify,
    /// How often the bell had rung at first and at last, and the rings that were heard.
    Listen,
    Raise {
        variant: usize,
    },
    /// Its value.
    Counter,
    Spend {
        table: usize,
        is_new_day: bool,
    },
    /// How many were on duty.
    Guard,
    /// The value.
    Draw,
    /// All the money.
    PaydayTotal,
    /// The fees so far.
    PaydayFees,
    /// DDL on a table that payday doesn't use.
    PaydayDdl,
    Prepare,
    /// The id of the `Prepare` that it has finished, if any.
    Finish,
}

impl Request {
    /// The variant's name.
    pub fn kind(self) -> String {
        format!("{self:?}").chars().take_while(char::is_ascii_alphabetic).collect()
    }

    /// These go on when the disks are full.
    pub(crate) fn only_reads(self) -> bool {
        use Request::*;
        matches!(
            self,
            Balance { .. }
                | Total { .. }
                | Lane { .. }
                | Coins
                | Imported { .. }
                | Consume { .. }
                | Listen
                | Counter
                | PaydayTotal
                | PaydayFees
        )
    }

    /// A limit may be reached, and a shelf may have been dropped.
    pub(crate) fn may_violate_a_check(self) -> bool {
        matches!(self, Request::Spend { .. } | Request::Move { .. })
    }
}

/// The sorted rows of each query of the books.
pub type Tables = BTreeMap<String, Rows>;

/// The first site's books at the end, or a copy of them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Books {
    pub name: String,
    /// What a mistake in a copy breaks. The first site's final books have none.
    pub promise: Option<Promise>,
    /// It must equal the final books.
    pub lacks_nothing: bool,
    /// It has all that was acknowledged before this.
    pub whole_until: Option<Time>,
    /// It has nothing that began after this.
    pub nothing_after: Option<Time>,
    /// Left out if it lacks nothing and does equal the final books.
    pub tables: Option<Tables>,
}

impl Books {
    pub fn is_final(&self) -> bool {
        self.promise.is_none()
    }

    fn must_have(&self, acknowledged: Time) -> bool {
        self.whole_until.is_none_or(|until| acknowledged < until)
    }
}

struct Workload {
    /// Each must succeed at least once.
    kinds: &'static [&'static str],
    schema: fn(&Load) -> String,
    roles: fn(&Load) -> Vec<Role>,
    books: &'static [(&'static str, &'static str)],
    check_books: fn(&mut Judge),
    check_reads: fn(&mut Judge),
}

const WORKLOADS: [Workload; 8] = [
    ledger::WORKLOAD,
    large::WORKLOAD,
    procedures::WORKLOAD,
    partitions::WORKLOAD,
    migrations::WORKLOAD,
    feeds::WORKLOAD,
    counters::WORKLOAD,
    two_phase::WORKLOAD,
];

/// The database must be empty.
pub(crate) fn create(connection: &mut Connection, load: &Load) -> Result<()> {
    connection.query("create table probes (id int primary key, n bigint); insert into probes select g, 0 from generate_series(0, 99) g")?;
    for workload in &WORKLOADS {
        connection.query(&(workload.schema)(load))?;
    }
    Ok(())
}

pub(crate) fn roles(load: &Load) -> Result<Vec<Role>> {
    let mut roles: Vec<_> = WORKLOADS.iter().flat_map(|it| (it.roles)(load)).collect();
    for name in &load.without {
        let names = Vec::from_iter(roles.iter().map(|role| role.name));
        let position = names.iter().position(|it| it == name);
        roles.remove(position.with_context(|| format!("{name} is not one of {names:?}"))?);
    }
    Ok(roles)
}

/// Every table, while nothing writes.
pub(crate) fn read_books(connection: &mut Connection) -> Result<Tables> {
    read_tables(connection, WORKLOADS.iter().flat_map(|workload| workload.books))
}

fn read_tables<'a>(
    connection: &mut Connection,
    queries: impl IntoIterator<Item = &'a (&'a str, &'a str)>,
) -> Result<Tables> {
    let read = |&(name, sql): &(&str, &str)| {
        let mut rows = connection.query(sql).with_context(|| sql.to_owned())?;
        rows.sort_unstable();
        Ok((name.to_owned(), rows))
    };
    queries.into_iter().map(read).collect()
}

/// Whether a node reads every account and, if asked, commits.
pub(crate) fn serves(endpoint: &str, password: &str, node: usize, writes: bool) -> bool {
    let login =
        Connection::log_in(endpoint, "tidepool", password, "tidepool", Duration::from_secs(5));
    login.is_ok_and(|mut it| {
        it.query("select sum(balance) from accounts").is_ok()
            && (!writes
                || it.query(&format!("update probes set n = n + 1 where id = {node}")).is_ok())
    })
}
