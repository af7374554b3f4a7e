//! A private load whose records are parsed, checked and written by workers, a *chunk* at a time.
//!
//! **Invariant.** A chunk is stored once. Its worker commits it whole, together with a key of its own in a tree of
//! *receipts*, on the claim that this key is absent. A leader that has given up on its workers tries to write that key itself.
//! If it can, the chunk never will be stored, and is the leader's to do, with any error that it holds.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidepool_base::{Field, Fields, Row, RowBatch, TreeId, mark, planted};
use tidepool_catalog::{Errand, RowKeys};
use tidepool_query::workers::{Job, Team, decode, decode_brief, encode};
use tidepool_query::{CopyProgress, Host, TableLayout};
use tidepool_txn::Write;
use tidepool_types::{Result, SqlError, Value};

use super::records::Parser;
use crate::bulk::{GENTLE_COMMIT_BYTES, Runs, insertion, whole_row};
use crate::context::Ddl;

const CHUNK_RECORDS: usize = 2048;
const FIRST_CHUNK_RECORDS: usize = 512;
const CHUNK_BYTES: usize = 256 << 10;
const FORCED_CHUNK_RECORDS: usize = 3;
/// A longer record is not worth sending, and might not fit into a packet.
pub const LONGEST_RECORD_BYTES: usize = 1 << 20;
const CHUNKS_PER_WORKER: usize = 3;
/// One thread finds the ends of all lines, and could not keep more busy.
const MOST_WORKERS: usize = 48;

#[derive(Serialize, Deserialize)]
pub struct Brief {
    pub parser: Parser,
    pub layout: Arc<TableLayout>,
    /// The table's, or only the first if its indexes are built afterwards.
    pub trees: Vec<TreeId>,
}

/// A worker's report.
#[derive(Serialize, Deserialize)]
struct Stored {
    first_line: u64,
    rows: u64,
    /// How long a chunk should be, if the worker has short transactions beside it.
    gentle_records: Option<usize>,
}

#[derive(Default)]
pub struct Chunk {
    pub first_line: u64,
    /// Each with its row of defaults, if only the leader can compute those.
    pub records: RowBatch,
}

impl Chunk {
    fn count(&self, stored_rows: u64, progress: &mut CopyProgress) {
        progress.rows += stored_rows;
        progress.excluded_rows += self.records.len() as u64 - stored_rows;
    }
}

/// The leader's side.
pub struct Chunks {
    team: Rc<Team>,
    receipts: TreeId,
    most_records: usize,
    /// As the last worker to report has said.
    gentle_records: Option<usize>,
    filling: Chunk,
    /// Those that are not known to be stored, by their first line.
    sent: BTreeMap<u64, Chunk>,
    /// How many of those each worker has.
    loads: Vec<usize>,
    /// Of the chunks that workers have stored.
    pub done: CopyProgress,
}

impl Chunks {
    pub async fn start(ddl: &Ddl<'_>, brief: &Brief) -> Result<Option<Chunks>> {
        let (allowed, receipts) = (ddl.host.parallelism(), ddl.session.new_tree()?);
        for &tree in
            brief.trees.iter().chain([&receipts]).filter(|&&it| !ddl.session.is_open_tree(it))
        {
            ddl.session.open_tree(&ddl.transaction, tree).await?;
        }
        let (view, count) =
            (ddl.transaction.latest_view(), allowed.maintenance_workers.min(MOST_WORKERS));
        let team = Team::hire(ddl.host, &view, Job::Copy, &(brief, receipts), count).await?;
        let most_records = if allowed.is_forced { FORCED_CHUNK_RECORDS } else { CHUNK_RECORDS };
        let (filling, sent, done) = Default::default();
        Ok(team.map(|team| Chunks {
            team,
            receipts,
            most_records,
            gentle_records: Some(FIRST_CHUNK_RECORDS),
            filling,
            sent,
            loads: vec![0; count],
            done,
        }))
    }

    /// Returns whether it is time to [`Self::send`].
    pub fn push(&mut self, line: u64, defaults: &[u8], record: &[u8]) -> bool {
        let Chunk { first_line, records } = &mut self.filling;
        if records.is_empty() {
            *first_line = line;
        }
        records.push(defaults, record);
        records.len() >= self.most_records
            || records.size_bytes() >= CHUNK_BYTES
            || self.gentle_records.is_some_and(|most| records.len() >= most)
    }

    /// After an error, [`Self::take_back`] must follow.
    pub async fn send(&mut self, ddl: &Ddl<'_>) -> Result<()> {
        self.wait_until_at_most(CHUNKS_PER_WORKER * self.loads.len() - 1).await?;
        let keys = ddl.session.new_row_keys(self.filling.records.len())?;
        // The first shares the leader's thread.
        let worker =
            (0..self.loads.len()).rev().min_by_key(|&it| self.loads[it]).expect("it has workers");
        self.team.send(worker, 0, encode(&(self.filling.first_line, &self.filling.records, keys))?);
        self.loads[worker] += 1;
        self.sent.insert(self.filling.first_line, std::mem::take(&mut self.filling));
        Ok(())
    }

    async fn wait_until_at_most(&mut self, most: usize) -> Result<()> {
        loop {
            let packet = match self.team.receive() {
                None if self.sent.len() > most => self.team.wait().await?,
                None => return Ok(()),
                packet => packet,
            };
            if let Some(packet) = packet {
                let Stored { first_line, rows, gentle_records } = decode(&packet.bytes)?;
                self.gentle_records = gentle_records;
                self.sent.remove(&first_line).expect("it was sent").count(rows, &mut self.done);
                self.loads[packet.from] -= 1;
            }
        }
    }

    /// Dismisses the workers, once they are done or have failed. Returns how many rows they have stored, and the other chunks.
    pub async fn take_back(mut self, ddl: &Ddl<'_>) -> Result<(CopyProgress, Vec<Chunk>)> {
        // A test leaves a few in doubt, as a death would.
        _ = self.wait_until_at_most(if ddl.host.parallelism().is_forced { 2 } else { 0 }).await;
        let Chunks { team, receipts, sent, filling, mut done, .. } = self;
        drop(team);
        let mut left = Vec::new();
        for (first_line, chunk) in sent {
            ddl.transaction.catch_breath().await?;
            let (errand, fence) =
                (Errand::begin(ddl.transaction.engine())?, receipt(receipts, first_line, 0));
            let found = errand.lock(fence.row.clone()).await?;
            mark!(chunk_was_stored_unreported, found.is_some());
            match found.filter(|_| !planted!(chunk_is_stored_twice)) {
                Some(receipt) => chunk.count(rows_in(&receipt), &mut done),
                None if errand.commit(vec![fence]).await? || planted!(chunk_is_stored_twice) => {
                    left.push(chunk)
                }
                None => return Err(SqlError::internal("a locked receipt was written by another")),
            }
        }
        left.push(filling);
        Ok((done, left))
    }
}

fn receipt(receipts: TreeId, first_line: u64, rows: u64) -> Write {
    let row = Row::from_iter([Field::Integer(rows as i64)]);
    insertion(receipts, &first_line.to_be_bytes(), &row)
}

fn rows_in(receipt: &[u8]) -> u64 {
    match Fields::of(receipt).next() {
        Some(Field::Integer(rows)) => rows as u64,
        other => unreachable!("a receipt holds {other:?}"),
    }
}

/// A worker's part in [`Job::Copy`]. It goes on until it is dismissed.
pub async fn store_chunks(host: &mut dyn Host, team: &Team, brief: &[u8]) -> Result<()> {
    let ((mut brief, receipts), ddl) =
        (decode_brief::<(Brief, TreeId)>(brief)?, &mut Ddl::new(host));
    let mut in_flight = None;
    loop {
        let packet = if in_flight.is_some() { team.receive() } else { team.wait().await? };
        let mut next = None;
        if let Some(packet) = packet {
            let (first_line, records, keys): (_, RowBatch, _) = decode(&packet.bytes)?;
            let (rows, bytes, mut writes) = writes_of(ddl, &mut brief, &records, keys).await?;
            ddl.transaction.interrupt().check()?;
            writes.push(receipt(receipts, first_line, rows));
            let gentle_records = (ddl.transaction.courtesy().is_among_short_transactions())
                .then(|| (GENTLE_COMMIT_BYTES * records.len()).div_ceil(bytes.max(1)));
            let stored = Stored { first_line, rows, gentle_records };
            next = Some((stored, Errand::begin(ddl.transaction.engine())?.commit(writes)));
            ddl.transaction.courtesy().rest_after_loading(bytes).await;
        }
        if let Some((stored, all_absent)) = std::mem::replace(&mut in_flight, next) {
            if !all_absent.await? {
                return Err(taken());
            }
            team.send(team.leader(), 0, encode(&stored)?);
        }
    }
}

/// With how many rows and bytes they are.
async fn writes_of(
    ddl: &mut Ddl<'_>,
    Brief { parser, layout, trees }: &mut Brief,
    records: &RowBatch,
    keys: RowKeys,
) -> Result<(u64, usize, Vec<Write>)> {
    let (table, mut values) = (layout.table(), Vec::<Value>::new());
    let (mut runs, mut rows) = (Runs::new(table), 0);
    for (index, (defaults, record)) in records.iter().enumerate() {
        ddl.transaction.breathe().await?;
        if !parser.make_row(ddl.host, layout, (defaults, record), &mut values).await? {
            continue;
        }
        layout.validate(ddl.host, &mut values).await?;
        let key = table.key_of(&values)?.unwrap_or_else(|| keys.nth(index));
        match trees.len() {
            1 => runs.0[0].push(&key, &table.encode_row(&values)?),
            _ => {
                whole_row(ddl, layout, &values, &key, |tree, key, row| runs.0[tree].push(key, row))
                    .await?
            }
        }
        rows += 1;
    }
    let mut writes = Vec::<Write>::with_capacity(records.len() * trees.len() + 1);
    for (&tree, run) in trees.iter().zip(&mut runs.0) {
        run.close();
        for (key, row) in run.sorted() {
            ddl.transaction.breathe().await?;
            if writes.last().is_some_and(|last| last.row.tree == tree && *last.row.key == *key) {
                return Err(taken());
            }
            writes.push(insertion(tree, key, row));
        }
    }
    Ok((rows, runs.size_bytes(), writes))
}

/// No client sees it.
fn taken() -> SqlError {
    SqlError::internal("a key of the chunk is taken")
}
