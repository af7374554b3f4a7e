//! A consumer of the change feed. It builds every table anew from the changes, which must end as the tables do.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle, sleep};
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};

use crate::cluster::{Cluster, PASSWORD};
use crate::connection::Connection;
use crate::history::Answer;

const PEEK: &str = "select lsn - '0/0', data from pg_logical_slot_peek_changes('audit', null, 20000, 'include-xids', '0')";
const KEYS: &str = "select indrelid::regclass, attname from pg_index join pg_attribute on attrelid = indrelid and attnum = any (indkey) where indisprimary";

/// Each column's name, with its value as the plugin writes it.
type Row = BTreeMap<String, String>;

pub struct Consumer {
    is_over: Arc<AtomicBool>,
    thread: JoinHandle<Result<Option<Mirror>>>,
}

#[derive(Default)]
struct Mirror {
    /// The end of the last transaction that it has.
    position: u64,
    keys: HashMap<String, Vec<String>>,
    /// Only those that have a primary key.
    tables: HashMap<String, HashMap<Vec<String>, Row>>,
}

impl Consumer {
    /// Comes before any table is made.
    pub fn start(cluster: &Cluster) -> Result<Consumer> {
        cluster
            .connect(0)?
            .query("select pg_create_logical_replication_slot('audit', 'test_decoding')")?;
        let (endpoints, is_over) = (cluster.endpoints(), Arc::new(AtomicBool::new(false)));
        let same = is_over.clone();
        Ok(Consumer { is_over, thread: thread::spawn(move || consume(&endpoints, &same)) })
    }

    /// Comes when all clients have stopped.
    pub fn check(self, cluster: &Cluster, may_be_lost: bool) -> Result<()> {
        let connection = &mut cluster.connect(0)?;
        self.is_over.store(true, Ordering::Relaxed);
        let Some(mirror) =
            self.thread.join().map_err(|_| anyhow!("the consumer has panicked"))??
        else {
            ensure!(may_be_lost, "the slot was invalidated, though no disk was full");
            return Ok(());
        };
        ensure!(!mirror.tables.is_empty(), "the feed had no changes");
        keys_of(connection)?.keys().try_for_each(|table| mirror.compare(connection, table))
    }
}

/// It reads at each node in turn. `None` if the slot has been invalidated.
fn consume(endpoints: &[String], is_over: &AtomicBool) -> Result<Option<Mirror>> {
    let mut mirror = Mirror::default();
    for endpoint in endpoints.iter().cycle() {
        let is_last = is_over.load(Ordering::Relaxed);
        let read = |mut connection: Connection| {
            if mirror.position > 0 {
                let position = mirror.position;
                connection.query(&format!(
                    "select pg_replication_slot_advance('audit', '0/0'::pg_lsn + {position})"
                ))?;
            }
            Ok::<_, Answer>((connection.texts(PEEK)?, keys_of(&mut connection)?))
        };
        match Connection::open(endpoint, PASSWORD).map(read) {
            Some(Ok((lines, _))) if lines.is_empty() && is_last => break,
            Some(Ok((lines, keys))) => {
                mirror.keys.extend(keys);
                lines.iter().try_for_each(|line| mirror.apply(line[0].parse()?, &line[1]))?;
            }
            Some(Err(answer)) if answer.code() == "55000" => return Ok(None),
            Some(Err(answer))
                if answer.code().starts_with("XX") || is_last && answer.code() != "55006" =>
            {
                return Err(answer.into());
            }
            _ => sleep(Duration::from_millis(100)),
        }
    }
    Ok(Some(mirror))
}

fn keys_of(connection: &mut Connection) -> Result<HashMap<String, Vec<String>>, Answer> {
    let mut keys = HashMap::<_, Vec<_>>::new();
    for row in connection.texts(&format!("{KEYS} order by attnum"))? {
        keys.entry(row[0].clone()).or_default().push(row[1].clone());
    }
    Ok(keys)
}

/// From ` name[type]:value name[type]:'value'`.
fn parse_row(mut text: &str) -> Row {
    let mut row = Row::new();
    while let Some((head, rest)) = text.split_once("]:") {
        let mut is_quoted = false;
        let is_end = |it: char| {
            is_quoted ^= it == '\'';
            it == ' ' && !is_quoted
        };
        let value;
        (value, text) = rest.split_at(rest.find(is_end).unwrap_or(rest.len()));
        row.extend(
            head.trim().split_once('[').map(|(name, _)| (name.to_owned(), value.to_owned())),
        );
    }
    row
}

impl Mirror {
    fn apply(&mut self, position: u64, line: &str) -> Result<()> {
        ensure!(position > self.position, "{line:.200} at {position} came after {}", self.position);
        if line == "COMMIT" {
            self.position = position;
        }
        let Some((table, change)) =
            line.strip_prefix("table public.").and_then(|it| it.split_once(": "))
        else {
            return Ok(());
        };
        let (Some(columns), Some((kind, rows))) = (self.keys.get(table), change.split_once(':'))
        else {
            return Ok(());
        };
        let (old, new) = rows
            .strip_prefix(" old-key:")
            .and_then(|it| it.split_once(" new-tuple:"))
            .unwrap_or((rows, rows));
        let key_of = |row: &Row| {
            Vec::from_iter(columns.iter().filter_map(|column| row.get(column).cloned()))
        };
        let (stored, mut new) = (self.tables.entry(table.to_owned()).or_default(), parse_row(new));
        ensure!(
            kind == "INSERT" || stored.remove(&key_of(&parse_row(old))).is_some(),
            "there is no row for {line:.200}"
        );
        let key = key_of(&new);
        new.retain(|_, value| value.parse::<i64>().is_ok());
        ensure!(
            kind == "DELETE" || stored.insert(key, new).is_none(),
            "the key is taken for {line:.200}"
        );
        Ok(())
    }

    /// By the columns that have an integer in every row.
    fn compare(&self, connection: &mut Connection, table: &str) -> Result<()> {
        let rows = Vec::from_iter(self.tables.get(table).into_iter().flat_map(HashMap::values));
        let mut columns =
            Vec::from_iter(rows.first().into_iter().flat_map(|row| row.keys().cloned()));
        columns.retain(|column| rows.iter().all(|row| row.contains_key(column)));
        let mut built = Vec::from_iter(
            rows.iter().map(|row| Vec::from_iter(columns.iter().map(|it| row[it].clone()))),
        );
        let mut stored =
            connection.texts(&format!("select {} from only {table}", columns.join(", ")))?;
        built.sort_unstable();
        stored.sort_unstable();
        let first = built.iter().zip(&stored).find(|(built, stored)| built != stored);
        ensure!(
            built == stored,
            "the feed gives {table} {} rows, and it has {}; first {columns:?} {first:?}",
            built.len(),
            stored.len()
        );
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_change_that_is_lost_doubled_or_late_is_noticed() {
        let (insert, update) = (
            "table public.t: INSERT: note[text]:'a [b]: c' id[integer]:1",
            "table public.t: UPDATE: id[integer]:1",
        );
        let replay = |lines: &[(u64, &str)]| {
            let mut mirror = Mirror {
                keys: [("t".to_owned(), vec!["id".to_owned()])].into(),
                ..Mirror::default()
            };
            lines.iter().try_for_each(|(position, line)| mirror.apply(*position, line)).is_ok()
        };
        assert!(replay(&[(1, insert), (2, "COMMIT"), (3, update)]));
        assert!(
            !replay(&[(3, update)])
                && !replay(&[(1, insert), (3, insert)])
                && !replay(&[(2, "COMMIT"), (1, insert)])
        );
    }
}
