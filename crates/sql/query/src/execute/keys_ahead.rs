//! Batching a correlated subquery that has no key to go by, in a table too large to keep in memory.
//!
//! `quantity < (SELECT avg(quantity) FROM lineitem WHERE part = p.id)` would scan the table for each outer
//! row. This operator sits below whatever runs the subquery. It takes many rows from its input, and has
//! the matches of all of them collected in one scan (`repeated.rs`).

use tidepool_types::Result;

use super::operator::{Cursor, Operator};
use super::repeated::{collect_matches, is_at_hand, patience};
use super::rows::{KeyTable, Rows};
use super::run::Run;
use super::wait::{Errand, Halt, Step};
use crate::Host;
use crate::node::{Kind, Node};

const MAX_BATCH_ROWS: usize = 1 << 16;
/// For fewer outer rows, a scan for each is no worse.
const LEAST_BATCH_ROWS: usize = 3;

pub struct KeysAhead<'p> {
    node: &'p Node,
    input: Cursor<'p>,
    saved: Rows,
    is_gathering: bool,
    position: usize,
    /// The matches of the saved rows before this one have been collected.
    collected: usize,
    batch_rows: usize,
    /// It shrinks when so many rows' matches don't fit.
    rows_per_scan: usize,
}

impl<'p> KeysAhead<'p> {
    /// The first input of `node`.
    pub fn below(node: &'p Node) -> Cursor<'p> {
        if node.keys_ahead.is_empty() {
            return Cursor::below(node);
        }
        Cursor::hidden(node, |node, run| {
            Box::new(KeysAhead {
                node,
                input: Cursor::below(node),
                saved: Rows::new(node.inputs[0].carried.len(), run.reservation()),
                is_gathering: false,
                position: 0,
                collected: 0,
                batch_rows: MAX_BATCH_ROWS,
                rows_per_scan: MAX_BATCH_ROWS,
            })
        })
    }

    fn gather(&mut self, run: &mut Run<'p>, host: &dyn Host) -> Step<()> {
        while self.input.next(run, host)? {
            self.saved.push(run.read(&self.node.inputs[0].carried))?;
            if self.saved.len() >= self.batch_rows || self.saved.is_crowded() {
                break;
            }
        }
        (self.is_gathering, self.position, self.collected) = (false, 0, 0);
        self.batch_rows = (self.batch_rows * 16).min(MAX_BATCH_ROWS);
        Ok(())
    }

    /// For the next of the saved rows. If their matches don't fit, the next try is for fewer.
    pub async fn collect(&mut self, run: &mut Run<'p>, host: &mut dyn Host) -> Result<()> {
        let rows = self.position..self.saved.len().min(self.position + self.rows_per_scan);
        for &id in &self.node.keys_ahead {
            let scan = run.program.subqueries[id].node.first_source();
            let Kind::Repeated(repeated) = &scan.kind else { unreachable!("the planner saw one") };
            if patience(scan, run).is_none()
                || rows.len() < LEAST_BATCH_ROWS
                    && !(is_at_hand(scan) && self.rows_per_scan >= LEAST_BATCH_ROWS)
            {
                continue;
            }
            let mut wanted = KeyTable::new(repeated.keys.len());
            for row in rows.clone() {
                run.rest().await?;
                run.write(&self.node.inputs[0].carried, self.saved.row(row));
                // An error comes again if the subquery is really run for this row.
                let key = repeated.keys.iter().map(|pair| run.inputs(host).value(&pair.1));
                if let Ok(key) = key.collect::<Result<Vec<_>>>() {
                    wanted.intern(&key);
                }
            }
            if !collect_matches(scan, repeated, wanted, run, host).await {
                self.rows_per_scan = rows.len().div_ceil(4);
                return Ok(());
            }
        }
        self.collected = rows.end;
        Ok(())
    }
}

impl<'p> Operator<'p> for KeysAhead<'p> {
    fn held_bytes(&self) -> usize {
        self.input.held_bytes()
    }

    fn open(&mut self, run: &mut Run<'p>) {
        self.input.open(run);
    }

    fn errand(&mut self) -> Errand<'_, 'p> {
        Errand::KeysAhead(self)
    }

    fn next(&mut self, run: &mut Run<'p>, host: &dyn Host) -> Step {
        if !self.is_gathering && self.position == self.saved.len() {
            self.saved.clear();
            self.is_gathering = true;
        }
        if self.is_gathering {
            self.gather(run, host)?;
        }
        if self.position == self.saved.len() {
            return Ok(false);
        } else if self.position == self.collected {
            return Err(Halt::Errand);
        }
        run.write(&self.node.inputs[0].carried, self.saved.row(self.position));
        self.position += 1;
        Ok(true)
    }

    fn expect_rows(&mut self, count: usize) {
        self.batch_rows = count.clamp(1, MAX_BATCH_ROWS);
        self.input.expect_rows(count);
    }
}
