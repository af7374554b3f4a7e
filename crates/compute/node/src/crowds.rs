//! The rows for which this shard's transactions have lately stood in line with others.

use tidepool_protocol::RowKey;

/// With fewer other writers, a row passes on quickly enough without forecasts.
const CROWD: u16 = 2;
/// A row stops counting as crowded when so many locks in a row have found it free.
const CALM_LOCKS: u8 = 3;
const MAX_ROWS: usize = 32;

/// Each with how many locks have found it free since. The oldest is first.
#[derive(Default)]
pub struct Crowds(Vec<(RowKey, u8)>);

impl Crowds {
    pub fn has(&self, row: &RowKey) -> bool {
        self.0.iter().any(|(crowded, _)| crowded == row)
    }

    /// For each lock that has fetched its row or shares it with many, with how many other writers there were.
    pub fn note(&mut self, row: &RowKey, others: u16) {
        match self.0.iter().position(|(crowded, _)| crowded == row) {
            Some(place) if others > 0 => self.0[place].1 = 0,
            Some(place) if self.0[place].1 + 1 < CALM_LOCKS => self.0[place].1 += 1,
            Some(place) => _ = self.0.remove(place),
            None if others >= CROWD => {
                if self.0.len() == MAX_ROWS {
                    self.0.remove(0);
                }
                self.0.push((row.clone(), 0));
            }
            None => {}
        }
    }
}
