//! The proof that two databases have the same rows, and the account of which tables it covers.

use std::collections::BTreeMap;

use postgres::Client;

use crate::address::{Address, limit_lock_waits};
use crate::rows::{Checksum, Table, in_parallel};
use crate::{Error, progress};

/// The number of rows of each table that was found equal, by PostgreSQL's oid.
pub(crate) type EqualTables = BTreeMap<u32, u64>;

/// Every table is in exactly one of its lists.
pub struct Comparison {
    /// Those that were compared in full, with their numbers of rows.
    pub equal: Vec<(String, u64)>,
    pub not_compared: Vec<String>,
}

impl Comparison {
    pub(crate) fn of(all: Vec<Table>, equal: &EqualTables) -> Comparison {
        let mut comparison = Comparison { equal: Vec::new(), not_compared: Vec::new() };
        for table in all {
            match equal.get(&table.relation) {
                Some(&rows) if table.hides_generated => {
                    let name = format!("{} (but for its generated columns)", table.quoted_name);
                    comparison.equal.push((name, rows))
                }
                Some(&rows) => comparison.equal.push((table.quoted_name, rows)),
                None => comparison.not_compared.push(table.quoted_name),
            }
        }
        comparison
    }
}

#[derive(Clone, clap::Args)]
pub(crate) struct Exemptions {
    /// Switch over without the proof that these tables are equal on both sides: SCHEMA.TABLE,... or `all`
    #[arg(long, env = "TIDEPOOL_SKIP_COMPARISON", value_delimiter = ',', value_name = "TABLES")]
    skip_comparison: Vec<String>,
}

impl Exemptions {
    const ALL: &str = "all";

    fn names(&self) -> impl Iterator<Item = &str> {
        self.skip_comparison.iter().map(|name| name.trim())
    }

    pub fn has(&self, quoted_name: &str) -> bool {
        self.has_by_name(quoted_name) || self.has_by_name(Exemptions::ALL)
    }

    pub fn has_by_name(&self, quoted_name: &str) -> bool {
        self.names().any(|name| name == quoted_name)
    }

    /// A misspelled name would make the pause far longer than the operator expects.
    pub fn check(&self, is_table: impl Fn(&str) -> bool) -> Result<(), Error> {
        match self.names().find(|&name| name != Exemptions::ALL && !is_table(name)) {
            None => Ok(()),
            Some(name) => Err(Error::Unfit(format!(
                "--skip-comparison names {name}, which is no table; write it as SCHEMA.TABLE"
            ))),
        }
    }
}

/// Such as "3 tables (70 MiB)".
pub(crate) fn describe_size(tables: &[&Table]) -> String {
    const BLOCKS_PER_MIB: u64 = 128;
    let blocks: u64 = tables.iter().map(|table| table.blocks.unsigned_abs()).sum();
    format!("{} tables ({} MiB)", tables.len(), blocks.div_ceil(BLOCKS_PER_MIB))
}

/// Reads each table whole on both sides, which must stand still. PostgreSQL's checksum comes first.
pub(crate) fn checksums<'a>(
    tables: &[&'a Table],
    connect_to_postgres: impl Fn() -> Result<Client, Error> + Sync,
    tidepool: &Address,
    jobs: usize,
) -> Result<Vec<(&'a Table, [Checksum; 2])>, Error> {
    // A task without a piece reads all of tidepool's table. Those are the longest, so they go first.
    let mut tasks = Vec::from_iter((0..tables.len()).map(|index| (index, None)));
    for (index, table) in tables.iter().enumerate() {
        tasks.extend(table.pieces().map(|start| (index, Some(start))));
    }
    let connect = || {
        let mut sides = [connect_to_postgres()?, tidepool.connect()?];
        sides.iter_mut().try_for_each(limit_lock_waits).map(|()| sides)
    };
    let read = |sides: &mut [Client; 2], &(index, start): &(usize, Option<i64>)| {
        let side = usize::from(start.is_none());
        Ok((index, side, Checksum::read(&mut sides[side], tables[index], start)?))
    };
    let mut sums = Vec::from_iter(tables.iter().map(|&table| (table, [Checksum::default(); 2])));
    for (index, side, sum) in in_parallel(&tasks, jobs, &progress("Verifying"), connect, read)? {
        sums[index].1[side].add(sum);
    }
    Ok(sums)
}
