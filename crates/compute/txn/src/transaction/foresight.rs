//! Reading ahead for many small statements, such as those of a trigger that checks each row of a batch.
//!
//! Under READ COMMITTED each would take a snapshot of its own. But if all that they do is read, no one can tell them from
//! statements that ran in no time. So they may share one snapshot, and what was read at it for all of them together.
//!
//! **Invariant.** The snapshot is lent only while the transaction has done nothing since but read at older or equal
//! snapshots, and write to its own memory. Any other request, any premise, the clock, the way out of `gate.rs` and new
//! definitions all end that. So does a short time, or a loop that waits for another's commit would never see it.

use std::collections::BTreeMap;
use std::time::Duration;

use tidepool_base::{Key, KeyRange, Row, Shortcut, Timestamp, TreeId, mark};
use tokio::time::Instant;

use super::{Isolation, Result, Scanner, State, Transaction, View};
use crate::{Reply, Request, RowKey, SchemaVersion};

const LIFETIME: Duration = Duration::from_millis(500);
/// The simulator's clock stands still while a statement computes.
const MAX_LOANS: u32 = 4096;
const MAX_BYTES: usize = 4 << 20;
const ROWS_PER_RANGE: usize = 64;
/// Of one caller's turn. More are no small statements.
const MAX_MISSES: usize = 8;

/// What one request has read, or is expected to.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Reading {
    Row(RowKey),
    Range { tree: TreeId, range: KeyRange, reverse: bool },
}

/// What the transaction has done since it was last asked.
#[derive(Default)]
pub struct Turn {
    /// The first reads that took a request.
    pub misses: Vec<Reading>,
    pub hits: usize,
    /// Whether it has done anything that ends a shared snapshot, and is apt to do so again.
    pub has_acted: bool,
}

/// While this lives, the transaction's reads are noted, and can be made ahead.
pub struct Foresight {
    transaction: Transaction,
    /// It keeps the shared snapshot.
    view: Option<View>,
}

#[derive(Default)]
pub(super) struct Foreseeing {
    turn: Turn,
    known: Option<Known>,
}

struct Known {
    snapshot: Timestamp,
    schema: SchemaVersion,
    since: Instant,
    loans: u32,
    bytes: usize,
    rows: BTreeMap<RowKey, Option<Row>>,
    /// The first reply to each scan.
    ranges: BTreeMap<(TreeId, Key, Option<Key>, bool), Reply>,
}

impl Foresight {
    /// `None` if another is at work, or the transaction's reads are not plain ones.
    pub fn begin(transaction: &Transaction) -> Option<Foresight> {
        let is_fit = Shortcut::Foresight.is_on()
            && !transaction.has_spilled()
            && !transaction.is_rehearsing()
            && transaction.state().foreseeing.is_none();
        is_fit.then(|| {
            transaction.state().foreseeing = Some(Box::default());
            Foresight { transaction: transaction.clone(), view: None }
        })
    }

    pub fn end_turn(&mut self) -> Turn {
        let turn = self.with(|it| std::mem::take(&mut it.turn));
        if self.with(|it| it.known.is_none()) {
            self.view = None;
        }
        turn
    }

    fn with<T>(&self, change: impl FnOnce(&mut Foreseeing) -> T) -> T {
        change(self.transaction.state().foreseeing.as_mut().expect("it has begun"))
    }

    /// Makes those that it has not made yet, in a round trip for the rows and one for the ranges. Returns how many.
    pub async fn read(&mut self, readings: Vec<Reading>) -> Result<usize> {
        let transaction = self.transaction.clone();
        if transaction.state().escrow.has_reserved() || transaction.is_unverified() {
            return Ok(0);
        }
        transaction.end_foresight_if_stale();
        if self.with(|it| it.known.is_none()) {
            let schema = transaction.0.engine.schema_version();
            let view = self.view.insert(match transaction.isolation() {
                Isolation::ReadCommitted => transaction.latest_view(),
                _ => transaction.repeatable_view(),
            });
            let (snapshot, (loans, bytes, rows, ranges)) = (view.snapshot().await?, <_>::default());
            let known =
                Known { snapshot, schema, since: Instant::now(), loans, bytes, rows, ranges };
            self.with(|it| it.known = Some(known));
        }
        let view = self.view.as_ref().expect("it keeps the snapshot");
        let (mut rows, mut ranges) = (Vec::new(), Vec::new());
        self.with(|it| {
            let known = it.known.as_ref().expect("it was just made");
            for reading in readings {
                match reading {
                    Reading::Row(row) if !known.rows.contains_key(&row) => rows.push(row),
                    Reading::Range { tree, range: KeyRange { start, end }, reverse } => ranges
                        .extend(
                            Some((tree, start, end, reverse))
                                .filter(|it| !known.ranges.contains_key(it)),
                        ),
                    Reading::Row(_) => {}
                }
            }
        });
        rows.sort_unstable();
        rows.dedup();
        ranges.sort_unstable();
        ranges.dedup();
        let count = rows.len() + ranges.len();

        // Its statements will meet any error in their turn.
        let mut found = Vec::new();
        if !rows.is_empty() {
            let snapshot = view.snapshot().await?;
            let request = Request::ReadSome { rows: rows.clone(), snapshot, is_guess: false };
            if let Ok(Reply::Rows(some)) = transaction.request(request).await {
                found = some;
            }
        }
        let mut scanners =
            Vec::from_iter(ranges.iter().cloned().map(|(tree, start, end, reverse)| {
                view.scan(tree, KeyRange { start, end }, reverse)
            }));
        Scanner::read_ahead(&mut Vec::from_iter(&mut scanners), ROWS_PER_RANGE).await?;
        let replies =
            Vec::from_iter(scanners.into_iter().map(|it| (it.held_bytes(), it.into_ahead())));
        self.with(|it| {
            it.turn = Turn::default();
            let Some(known) = &mut it.known else { return };
            known.bytes += found.iter().flatten().map(|row| row.len()).sum::<usize>();
            known.rows.extend(rows.into_iter().zip(found));
            for (range, (bytes, reply)) in ranges.into_iter().zip(replies) {
                known.bytes += bytes;
                known.ranges.extend(reply.map(|reply| (range, reply)));
            }
        });
        Ok(count)
    }
}

impl Drop for Foresight {
    fn drop(&mut self) {
        self.transaction.state().foreseeing = None;
    }
}

impl Foreseeing {
    fn note_misses(&mut self, readings: impl Iterator<Item = Reading>) {
        let room = MAX_MISSES - self.turn.misses.len();
        self.turn.misses.extend(readings.take(room));
    }

    /// For each request that is really made.
    pub(super) fn note_request(&mut self, request: &Request) {
        match request {
            Request::Read { rows, .. } | Request::ReadSome { rows, .. } => {
                self.note_misses(rows.iter().cloned().map(Reading::Row))
            }
            Request::Scan(scan) => {
                let (tree, range, reverse) = (scan.tree, scan.range.clone(), scan.reverse);
                let reading = Reading::Range { tree, range, reverse };
                self.note_misses(scan.program.is_none().then_some(reading).into_iter())
            }
            Request::ReadLatest(row) => {
                self.note_misses([Reading::Row(row.clone())].into_iter());
                self.known = None;
            }
            Request::Snapshot | Request::Guess | Request::Rewind { .. } => self.known = None,
            Request::Attach(_) => {}
            _ => (self.known, self.turn.has_acted) = (None, true),
        }
    }

    /// The reply to a read, if it was made ahead.
    fn answer(&mut self, request: &Request) -> Option<Reply> {
        let known = self.known.as_ref()?;
        let reply = match request {
            Request::Read { rows, snapshot, is_guess: false }
            | Request::ReadSome { rows, snapshot, is_guess: false }
                if *snapshot == known.snapshot =>
            {
                let rows = rows.iter().map(|row| known.rows.get(row).cloned());
                Reply::Rows(rows.collect::<Option<_>>()?)
            }
            Request::Scan(scan)
                if scan.snapshot == known.snapshot
                    && !scan.is_guess
                    && scan.program.is_none()
                    && scan.uncommitted.is_none() =>
            {
                let KeyRange { start, end } = scan.range.clone();
                known.ranges.get(&(scan.tree, start, end, scan.reverse))?.clone()
            }
            _ => return None,
        };
        mark!(read_was_foreseen);
        self.turn.hits += 1;
        Some(reply)
    }
}

impl State {
    /// Comes before it learns anything but rows, or does what others can see.
    #[inline]
    pub(super) fn end_foresight(&mut self) {
        if let Some(foreseeing) = &mut self.foreseeing {
            (foreseeing.known, foreseeing.turn.has_acted) = (None, true);
        }
    }

    #[inline]
    pub(super) fn has_snapshot_to_lend(&self) -> bool {
        self.foreseeing.as_ref().is_some_and(|it| it.known.is_some())
    }
}

impl Transaction {
    fn end_foresight_if_stale(&self) {
        if let Some(foreseeing) = &mut self.state().foreseeing {
            foreseeing.known.take_if(|it| {
                it.loans >= MAX_LOANS
                    || it.bytes > MAX_BYTES
                    || it.since.elapsed() > LIFETIME
                    || it.schema != self.0.engine.schema_version()
            });
        }
    }

    /// For a statement that needs its snapshot now.
    pub(super) fn lend_snapshot(&self) -> Option<Timestamp> {
        self.end_foresight_if_stale();
        let mut state = self.usable_state().ok()?;
        let known = state.foreseeing.as_mut()?.known.as_mut()?;
        known.loans += 1;
        Some(known.snapshot)
    }

    #[inline]
    pub(super) fn foreseen(&self, request: &Request) -> Option<Reply> {
        self.usable_state().ok()?.foreseeing.as_mut()?.answer(request)
    }
}
