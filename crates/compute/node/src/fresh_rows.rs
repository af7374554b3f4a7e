//! Reading a row that this shard has just committed, without asking its owner.
//!
//! Many applications read back what they have written, right after COMMIT. Until a row's install is sent, its writer's
//! lock stands, so no one else can have changed it. A busy shard that sees a tree's rows read back therefore keeps
//! their installs for a few milliseconds, and answers those reads itself.
//!
//! **Invariant.** A row is here only while its commit is durable, and holds a lock on it that no other writer can share
//! or follow. Whoever comes to wait for that lock has the install sent at once.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::time::Duration;

use rustc_hash::FxBuildHasher;
use tidepool_base::{Change, Moment, Row, Timestamp, TransactionId, TreeId, mark, planted};
use tidepool_cache::{Action, Location, PageCache, Ticket};
use tidepool_protocol::RowKey;

/// Time for a few of a client's round trips.
const LIFETIME: Duration = Duration::from_millis(4);
const SLOTS_FOR_TRACES: usize = 128;
/// A tree's installs are kept for as long as one in this many is read.
const CREDIT_FOR_A_READ: u8 = 3;
const MOST_CREDIT: u8 = 32;
const MOST_TREES: usize = 16;
const MOST_ROWS: usize = 32;

/// An install that has not been sent.
pub struct FreshRow {
    pub writer: TransactionId,
    pub ticket: Ticket,
    pub location: Location,
    pub key: RowKey,
    pub timestamp: Timestamp,
    pub row: Row,
    pub since: Moment,
}

pub struct FreshRows {
    /// Oldest first.
    rows: VecDeque<FreshRow>,
    /// The hashes of keys that were lately written, and when.
    traces: Box<[(u64, Moment); SLOTS_FOR_TRACES]>,
    credits: Vec<(TreeId, u8)>,
}

impl Default for FreshRows {
    fn default() -> FreshRows {
        FreshRows {
            rows: VecDeque::new(),
            traces: Box::new([(0, Moment::ZERO); _]),
            credits: Vec::new(),
        }
    }
}

impl FreshRows {
    /// Notes a write, and says whether its install is worth keeping.
    pub fn note_write(&mut self, key: &RowKey, now: Moment) -> bool {
        let hash = FxBuildHasher.hash_one(key);
        self.traces[hash as usize % SLOTS_FOR_TRACES] = (hash, now);
        let Some(place) = self.credits.iter().position(|it| it.0 == key.tree) else { return false };
        self.credits[place].1 -= 1;
        if self.credits[place].1 == 0 {
            self.credits.swap_remove(place);
        }
        self.rows.len() < MOST_ROWS
    }

    pub fn keep(&mut self, row: FreshRow) {
        self.rows.push_back(row);
    }

    /// The row, if it is here and `snapshot` sees it. It is then the newest too.
    pub fn read(&mut self, key: &RowKey, snapshot: Timestamp, now: Moment) -> Option<Row> {
        let hash = FxBuildHasher.hash_one(key);
        let (traced, written) = self.traces[hash as usize % SLOTS_FOR_TRACES];
        if traced == hash && now - written < LIFETIME {
            match self.credits.iter().position(|it| it.0 == key.tree) {
                Some(place) => {
                    self.credits[place].1 =
                        MOST_CREDIT.min(self.credits[place].1 + CREDIT_FOR_A_READ)
                }
                None => {
                    self.credits.truncate(MOST_TREES - 1);
                    self.credits.insert(0, (key.tree, CREDIT_FOR_A_READ));
                }
            }
        }
        let fresh = self.rows.iter().find(|it| it.key == *key)?;
        let is_seen = fresh.timestamp <= snapshot || planted!(fresh_row_ignores_snapshot);
        mark!(fresh_row_is_read, is_seen);
        is_seen.then(|| fresh.row.clone())
    }

    #[inline]
    pub fn send_if(&mut self, cache: &mut PageCache, is_due: impl Fn(&FreshRow) -> bool) {
        while let Some(place) = self.rows.iter().position(&is_due) {
            let FreshRow {
                writer,
                ticket,
                location,
                key: RowKey { tree, key },
                timestamp,
                row,
                ..
            } = self.rows.remove(place).expect("it was just seen");
            let install =
                Action::Install { key, timestamp, change: Change::Put(row), may_linger: true };
            cache.submit(writer, ticket, tree, Some(location), install);
        }
    }

    pub fn send_old(&mut self, cache: &mut PageCache, now: Moment) {
        self.send_if(cache, |it| now - it.since >= LIFETIME);
    }

    /// For a new era. The locks are gone, and the replay installs the rows.
    pub fn clear(&mut self) {
        mark!(fresh_row_meets_eviction, !self.rows.is_empty());
        self.rows.clear();
    }
}
