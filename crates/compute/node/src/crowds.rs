//! The rows for which this shard's transactions have lately stood in line with others.

use tidepool_txn::RowKey;

/// With fewer other writers, a row passes on quickly enough without forecasts.
const CROWD: u16 = 3;
const MAX_ROWS: usize = 32;

/// The oldest is first.
#[derive(Default)]
pub struct Crowds(Vec<RowKey>);

impl Crowds {
    pub fn has(&self, row: &RowKey) -> bool {
        self.0.contains(row)
    }

    /// For each lock that has fetched its row, with how many other writers there were.
    pub fn note(&mut self, row: &RowKey, others: u16) {
        if others == 0 {
            self.0.retain(|crowded| crowded != row);
        } else if others >= CROWD && !self.has(row) {
            if self.0.len() == MAX_ROWS {
                self.0.remove(0);
            }
            self.0.push(row.clone());
        }
    }
}
