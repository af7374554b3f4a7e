//! Snapshots, point reads and scans, on the side of the transaction.

use std::collections::BTreeMap;

use tidepool_base::{KeyRange, Moment, Row, RowBatch, Timestamp, TransactionId};
use tidepool_cache::{Action, Outcome, Ticket};
use tidepool_protocol::{EngineError, Reply, Request, RowKey, Scan};

use crate::services::Services;
use crate::transactions::snapshots::Snapshots;
use crate::transactions::tickets::Tickets;
use crate::transactions::{Ending, Transaction, Work, index_of, ticket_at};

const TYPICAL_ROWS_PER_PAGE: usize = 64;
const MAX_PAGES_PER_SCAN: usize = 64;
/// With a program, little of each page comes back.
const MAX_PAGES_PER_PROGRAM: usize = 1024;
/// A part that stale routes took for one leaf is walked a page at a time. Asking again is quicker.
const MAX_PAGES_PER_PART: usize = 16;
const MAX_SCAN_REPLY_BYTES: usize = 2 << 20;
/// How much is asked for at once of rows that their owners have held back as large.
const LARGE_ROWS_BYTES: usize = 4 << 20;
/// What a page with nothing to show counts for, so that a run of them ends a request too.
const EMPTY_PAGE_BYTES: usize = 1024;
/// One scan that stale routes have sent to too few leaves is common at a tail. So many in a row are not.
const SHORT_SCANS_TO_DOUBT: u8 = 3;
/// A scan of more pages at once is a report, and is not to drag them around.
const MAX_PAGES_PER_LOOKUP: usize = 4;

pub struct Reading {
    first: Ticket,
    rows: Vec<Option<Row>>,
    outstanding: usize,
    is_bulk: bool,
    /// The sizes of the rows that were held back and have not been asked for again, by index.
    large: BTreeMap<usize, usize>,
    has_large_rows: bool,
    /// A `Read` or its like, or a `ReadLatest`, which may turn out to need a snapshot.
    request: Request,
    /// A snapshot that was taken for this request alone.
    own_snapshot: Option<Timestamp>,
}

fn keys_of(request: &Request) -> &[RowKey] {
    match request {
        Request::Read { rows, .. }
        | Request::ReadSome { rows, .. }
        | Request::ReadOwn { rows, .. }
        | Request::Glimpse(rows) => rows,
        Request::ReadLatest(row) => std::slice::from_ref(row),
        other => unreachable!("{other:?} reads no rows"),
    }
}

impl Reading {
    fn find_fresh(&self, shard: &mut Services, index: usize) -> Option<Row> {
        let snapshot = match self.request {
            Request::Read { snapshot, .. } | Request::ReadSome { snapshot, .. } => snapshot,
            Request::ReadLatest(_) | Request::Glimpse(_) => Timestamp::MAX,
            _ => return None,
        };
        shard.fresh_rows.read(&keys_of(&self.request)[index], snapshot, shard.now)
    }

    fn ask(&self, shard: &mut Services, id: TransactionId, index: usize, is_batched: bool) {
        let RowKey { tree, key } = keys_of(&self.request)[index].clone();
        let action = match self.request {
            Request::Read { snapshot, is_guess, .. }
            | Request::ReadSome { snapshot, is_guess, .. } => Action::Read {
                key,
                snapshot,
                is_guess,
                is_bulk: self.is_bulk,
                is_batched,
                uncommitted: None,
            },
            Request::ReadOwn { snapshot, ref own, .. } => {
                let uncommitted = Some(own.clone());
                Action::Read {
                    key,
                    snapshot,
                    is_guess: false,
                    is_bulk: self.is_bulk,
                    is_batched,
                    uncommitted,
                }
            }
            Request::Glimpse(_) => Action::Glimpse { key, is_batched },
            _ => Action::ReadNewest { key },
        };
        shard.cache.submit(id, ticket_at(self.first, index), tree, None, action);
    }

    /// The next few, unless the request can do without them.
    fn ask_for_large_rows(&mut self, shard: &mut Services, id: TransactionId) {
        let Some((&first, _)) = self.large.first_key_value() else { return };
        if self.has_large_rows
            && matches!(self.request, Request::ReadSome { .. } | Request::ReadOwn { .. })
        {
            return self.rows.truncate(first);
        }
        let mut bytes = 0;
        while bytes < LARGE_ROWS_BYTES
            && let Some((index, size)) = self.large.pop_first()
        {
            self.ask(shard, id, index, false);
            (bytes, self.outstanding) = (bytes + size, self.outstanding + 1);
        }
        self.has_large_rows = true;
    }

    pub fn into_request(self, snapshots: &mut Snapshots) -> Request {
        match (self.request, self.own_snapshot) {
            (Request::Read { mut rows, .. }, Some(snapshot)) => {
                snapshots.release(snapshot);
                Request::ReadLatest(rows.remove(0))
            }
            (request, _) => request,
        }
    }

    pub fn give_up(self, snapshots: &mut Snapshots) {
        self.own_snapshot.into_iter().for_each(|snapshot| snapshots.release(snapshot));
    }
}

/// What a transaction's last scans have shown of how far its node's routes can be trusted.
pub struct ScanPace {
    /// The most leaves to ask for at once.
    width: usize,
    short_in_a_row: u8,
}

impl Default for ScanPace {
    fn default() -> ScanPace {
        ScanPace { width: usize::MAX, short_in_a_row: 0 }
    }
}

pub struct Scanning {
    pub scan: Scan,
    is_bulk: bool,
    first: Ticket,
    /// Adjacent ranges, in the scan's order.
    parts: Vec<Part>,
    outstanding: usize,
    bytes: usize,
}

struct Part {
    range: KeyRange,
    rows: RowBatch,
    rest: Option<KeyRange>,
    pages: usize,
}

impl Transaction {
    pub fn start_snapshot(&mut self, shard: &mut Services, then_read: Option<RowKey>) {
        let ticket = self.tickets.take(1);
        shard.stamps.want_snapshot(self.id.number, ticket);
        self.work = Work::Stamping { ticket, then_read };
    }

    pub fn handle_snapshot(
        &mut self,
        shard: &mut Services,
        asked: Ticket,
        snapshot: Timestamp,
        taken: Moment,
    ) {
        match std::mem::take(&mut self.work) {
            Work::Stamping { ticket, then_read } if ticket == asked => {
                self.snapshots.add(snapshot, taken);
                match then_read {
                    Some(row) => {
                        let rows = vec![row];
                        self.read(
                            shard,
                            Request::Read { rows, snapshot, is_guess: false },
                            Some(snapshot),
                        );
                    }
                    None => self.reply(shard, Ok(Reply::Snapshot(snapshot))),
                }
            }
            other => self.work = other,
        }
    }

    /// It lies at or above every horizon that this shard has reported, so no later version has been pruned.
    pub fn start_guess(&mut self, shard: &mut Services) {
        // It must not see a commit that drew after the values which it has in hand.
        let guess = match self.has_unheard_rank() {
            true => self.began,
            false => shard.stamps.guess().max(shard.known_issued()),
        };
        self.snapshots.set_guess(guess);
        self.reply(shard, Ok(Reply::Guess(guess)));
    }

    pub fn start_glimpse(&mut self, shard: &mut Services, rows: Vec<RowKey>) {
        shard.metrics.glimpses += rows.len() as u64;
        self.read(shard, Request::Glimpse(rows), None);
    }

    pub fn read(
        &mut self,
        shard: &mut Services,
        request: Request,
        own_snapshot: Option<Timestamp>,
    ) {
        let count = keys_of(&request).len();
        if count == 0 {
            return self.reply(shard, Ok(Reply::Rows(Vec::new())));
        }
        let mut reading = Reading {
            is_bulk: self.is_bulk(),
            first: self.tickets.take(count),
            rows: vec![None; count],
            outstanding: count,
            large: BTreeMap::new(),
            has_large_rows: false,
            request,
            own_snapshot,
        };
        for index in 0..count {
            reading.rows[index] = reading.find_fresh(shard, index);
            match reading.rows[index] {
                Some(_) => reading.outstanding -= 1,
                None => reading.ask(shard, self.id, index, count > 1),
            }
        }
        let found = (count - reading.outstanding) as u64;
        self.cost.local_hits += found;
        shard.metrics.fresh_reads += found;
        match reading.outstanding {
            0 => self.finish_reading(shard, reading),
            _ => self.work = Work::Reading(reading),
        }
    }

    pub fn handle_read(&mut self, shard: &mut Services, ticket: Ticket, outcome: Outcome) {
        let Work::Reading(reading) = &mut self.work else { unreachable!() };
        let Some(index) = index_of(reading.first, ticket) else { return };
        match outcome {
            Outcome::Row(row) => reading.rows[index] = row,
            Outcome::Large(bytes) => _ = reading.large.insert(index, bytes),
            Outcome::NeedsSnapshot => {
                let Request::ReadLatest(row) = &reading.request else { unreachable!() };
                let row = row.clone();
                return self.start_snapshot(shard, Some(row));
            }
            other => return self.interrupt(shard, error_of(&other)),
        }
        reading.outstanding -= 1;
        if reading.outstanding == 0 {
            reading.ask_for_large_rows(shard, self.id);
        }
        if reading.outstanding == 0 {
            let Work::Reading(reading) = std::mem::take(&mut self.work) else { unreachable!() };
            self.finish_reading(shard, reading);
        }
    }

    fn finish_reading(&mut self, shard: &mut Services, mut reading: Reading) {
        self.reply(shard, Ok(Reply::Rows(std::mem::take(&mut reading.rows))));
        reading.give_up(&mut self.snapshots);
    }
}

impl ScanPace {
    /// All that was read beyond an unfinished part is wasted. So the routes that misled the scan are
    /// dropped, and it goes on no wider than twice what was of use.
    ///
    /// If only the last part is unfinished, nothing is wasted. But where routes take a thousand new
    /// leaves for one, every request would end so, after a single leaf.
    fn adjust(&mut self, shard: &mut Services, scanning: &Scanning) {
        let Scanning { scan, parts, .. } = scanning;
        match parts.iter().position(|part| part.rest.is_some()) {
            Some(index) if index + 1 < parts.len() => {
                shard.cache.doubt_routes(scan.tree, &parts[index].range.start);
                *self = ScanPace { width: 2 * (index + 1), short_in_a_row: 0 };
                return;
            }
            Some(last) if scan.wanted_rows >= 2 * TYPICAL_ROWS_PER_PAGE => {
                self.short_in_a_row = (self.short_in_a_row + 1) % SHORT_SCANS_TO_DOUBT;
                if self.short_in_a_row == 0 {
                    shard.cache.doubt_routes(scan.tree, &parts[last].range.start);
                }
            }
            _ => self.short_in_a_row = 0,
        }
        self.width = self.width.saturating_mul(2);
    }
}

impl Scanning {
    /// For a range that is not empty.
    pub fn start(
        shard: &mut Services,
        tickets: &mut Tickets,
        pace: &ScanPace,
        scan: Scan,
        is_bulk: bool,
    ) -> Scanning {
        shard.fresh_rows.send_if(&mut shard.cache, |it| {
            it.key.tree == scan.tree && scan.range.contains(&it.key.key)
        });
        let most = if scan.program.is_some() { MAX_PAGES_PER_PROGRAM } else { MAX_PAGES_PER_SCAN };
        let mut ranges = match most.min(pace.width).min(scan.wanted_rows / TYPICAL_ROWS_PER_PAGE) {
            ..=1 => Vec::new(),
            pages => shard.cache.leaves(scan.tree, &scan.range, scan.reverse, pages),
        };
        if ranges.is_empty() {
            ranges.push(scan.range.clone());
        }
        let part = |range| Part { range, rows: RowBatch::default(), rest: None, pages: 0 };
        let scanning = Scanning {
            scan,
            is_bulk: ranges.len() > MAX_PAGES_PER_LOOKUP || is_bulk,
            first: tickets.take(ranges.len()),
            outstanding: ranges.len(),
            parts: ranges.into_iter().map(part).collect(),
            bytes: 0,
        };
        for (index, part) in scanning.parts.iter().enumerate() {
            scanning.scan_part(shard, tickets.owner, index, part.range.clone());
        }
        scanning
    }

    pub fn handle(
        &mut self,
        shard: &mut Services,
        id: TransactionId,
        pace: &mut ScanPace,
        ticket: Ticket,
        outcome: Outcome,
    ) -> Ending {
        let index = index_of(self.first, ticket)?;
        let Outcome::Rows { rows, rest } = outcome else {
            return Some(Err(error_of(&outcome)));
        };
        self.bytes += rows.size_bytes().max(EMPTY_PAGE_BYTES);
        self.parts[index].rows.append(rows);
        self.parts[index].pages += 1;
        let has_room =
            self.bytes < MAX_SCAN_REPLY_BYTES && self.parts[index].pages < MAX_PAGES_PER_PART;
        // A part that spans more than one leaf is finished now, or the parts after it are wasted.
        let is_followed = index + 1 < self.parts.len();
        match rest {
            Some(rest) if is_followed && has_room && rest != self.parts[index].range => {
                self.scan_part(shard, id, index, rest);
                return None;
            }
            rest => self.parts[index].rest = rest,
        }
        self.outstanding -= 1;
        (self.outstanding == 0).then(|| {
            pace.adjust(shard, self);
            Ok(self.take_reply())
        })
    }

    fn scan_part(&self, shard: &mut Services, id: TransactionId, index: usize, range: KeyRange) {
        let Scan { tree, snapshot, is_guess, reverse, ref program, .. } = self.scan;
        let is_bulk = self.is_bulk;
        // A scan that borrows its snapshot is itself one of many.
        let (is_batched, program) = (index > 0 || self.scan.lender.is_some(), program.clone());
        let action = Action::Scan {
            range,
            snapshot,
            is_guess,
            reverse,
            is_bulk,
            is_batched,
            program,
            uncommitted: self.scan.uncommitted.clone(),
        };
        shard.cache.submit(id, ticket_at(self.first, index), tree, None, action);
    }

    fn take_reply(&mut self) -> Reply {
        let (range, reverse) = (std::mem::take(&mut self.scan.range), self.scan.reverse);
        let mut rows = RowBatch::with_capacity(if self.parts.len() > 1 { self.bytes } else { 0 });
        let mut reached = None;
        for part in std::mem::take(&mut self.parts) {
            rows.append(part.rows);
            reached = match (part.rest.as_ref(), reverse) {
                (Some(rest), false) => Some(rest.start.clone()),
                (Some(rest), true) => rest.end.clone(),
                (None, false) => part.range.end,
                (None, true) => Some(part.range.start),
            };
            if part.rest.is_some() {
                break;
            }
        }
        let rest = reached.map(|reached| match reverse {
            false => KeyRange { start: reached, end: range.end },
            true => KeyRange { start: range.start, end: Some(reached) },
        });
        Reply::Scanned { rows, rest: rest.filter(|rest| !rest.is_empty()) }
    }
}

/// The error for an outcome that any operation may have.
pub fn error_of(outcome: &Outcome) -> EngineError {
    match outcome {
        Outcome::SnapshotTooOld => EngineError::SnapshotTooOld,
        Outcome::WrongGuess => EngineError::WrongGuess,
        Outcome::TreeDropped => EngineError::TreeDropped,
        Outcome::PageLost => EngineError::PageLost,
        Outcome::Changed { .. } => EngineError::ReadsChanged,
        Outcome::Cancelled => EngineError::Cancelled,
        other => unreachable!("{other:?} answers another kind of operation"),
    }
}
