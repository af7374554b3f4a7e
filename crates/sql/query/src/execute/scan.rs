//! Reading a table: by keys, by ranges of keys, or through an index.

use std::collections::VecDeque;
use std::rc::Rc;

use smallvec::SmallVec;
use tidepool_base::{Fields, Key, KeyRange, Row, RowBatch, Shortcut, TreeId};
use tidepool_catalog::{Column, Index, Table};
use tidepool_txn::{RowKey, Scanner};
use tidepool_types::{KeyOrder, Result, Type, Value};

use super::keys::{LongList, order_of, ranges, ranges_after, whole_keys};
use super::operator::Operator;
use super::rows::recycle;
use super::run::Run;
use super::wait::{Errand, Halt, Step};
use crate::Host;
use crate::bloom::BloomFilter;
use crate::expr::{Expr, Slot};
use crate::node::{Access, Aggregate, KeyTerm, Kind, Node, Scan};
use crate::pushdown::{self, SIFTED_KEY, Summary, Wishes};

/// Batches start small under a LIMIT, and grow for the sake of long scans.
const FIRST_BATCH_ROWS: usize = 32;
/// Without one, a range of a few leaves is read in one round trip.
const FIRST_KEYED_ROWS: usize = 512;
/// For each of many ranges. It reaches a second leaf, since a short range often lies across two.
const FIRST_RANGE_ROWS: usize = 128;
/// Owners that summarize usually answer with a few bytes a page.
const FIRST_SUMMARIZED_ROWS: usize = 2048;
const SHORT_SCAN_COST: f64 = 400.0;
const MAX_SCANNED_ROWS: usize = 8192;
/// While the owners drop most rows and so the batches are small, more are asked for.
const MAX_SIFTED_ROWS: usize = 65_536;
const SMALL_BATCH_BYTES: usize = 256 << 10;
const LARGE_ROW_BYTES: usize = 256;
const MAX_FETCHED_ROWS: usize = 512;
const MAX_BATCH_BYTES: usize = 1 << 20;
/// How many ranges of keys are started in one round trip.
pub const MAX_RANGES_AT_ONCE: usize = 64;
/// Enough for a whole run of leaves that was dealt to a worker, and how many it starts at once.
const DEALT_RANGE_ROWS: usize = 2048;
const DEALT_RANGES_AT_ONCE: usize = 16;

pub struct TableScan<'p> {
    node: &'p Node,
    scan: &'p Scan,
    contents: Contents,
    source: Option<Source>,
    /// If so, `source` has only a part of the keys.
    list: Option<LongList>,
    /// The same, for a worker that may yet be dealt more.
    awaits_deal: bool,
    /// What a range has given, or an index. It is read from `offset` on.
    batch: RowBatch,
    offset: usize,
    /// The table's rows that were read by their keys, from `position` on.
    fetched: Fetched,
    position: usize,
    wanted_rows: usize,
    /// Under a LIMIT, an index's page may give far more entries than need their rows fetched.
    is_limited: bool,
    /// So many more rows are only counted, and their entries stand for them.
    unseen_rows: usize,
    /// If it was started ahead of its time: the outer values that chose its keys.
    aim: SmallVec<[(Slot, Value); 1]>,
    /// See `join_filters.rs`.
    filters: Vec<(Slot, Rc<BloomFilter>)>,
    bound: Option<Rc<Expr>>,
    aggregate: Option<&'p Aggregate>,
    /// What it has made of those for the pages' owners, once it has.
    program: Option<Option<pushdown::Encoded>>,
}

/// What the scanned tree has.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Contents {
    Rows,
    /// Entries with all the columns that the scan reads.
    Columns,
    /// Entries whose rows must be fetched.
    Pointers,
}

/// What is left to read of the table's tree, or of the index's. The vectors are in reverse.
enum Source {
    Keys(SmallVec<[Key; 1]>),
    Ranges { started: VecDeque<Scanner>, rest: Vec<KeyRange>, batches: usize },
}

impl<'p> TableScan<'p> {
    pub fn new(node: &'p Node) -> Self {
        let Kind::Scan(scan) = &node.kind else { unreachable!("it is a scan") };
        TableScan {
            node,
            scan,
            contents: match scan.access.index {
                None => Contents::Rows,
                Some(index) if scan.is_covered_by(index) => Contents::Columns,
                Some(_) => Contents::Pointers,
            },
            source: None,
            list: None,
            awaits_deal: scan.share.is_some(),
            batch: RowBatch::default(),
            offset: 0,
            fetched: Fetched::default(),
            position: 0,
            wanted_rows: first_rows(scan),
            is_limited: false,
            unseen_rows: 0,
            aim: SmallVec::new(),
            filters: Vec::new(),
            bound: None,
            aggregate: None,
            program: None,
        }
    }

    /// A scan whose keys are those of the slots as they are now. Any error in computing them comes
    /// again if the scan is really run.
    pub async fn aimed(node: &'p Node, run: &mut Run<'p>, host: &mut dyn Host) -> Self {
        let mut aimed = TableScan::new(node);
        let scan = aimed.scan;
        scan.access.each_expr(&mut |expr| {
            expr.for_each(&mut |part| {
                aimed.aim.extend(part.as_slot().map(|slot| (slot, run.slots[slot.0].copied())));
            });
        });
        aimed.source = Source::of(scan, run, host).await.ok();
        scan.path().count(1, 0);
        if let Some(Source::Ranges { started, rest, .. }) = &mut aimed.source {
            let scanner = |range| run.view().scan(tree_of(scan), range, scan.access.reverse);
            *started = Vec::from_iter(rest.pop().map(scanner)).into();
        }
        aimed
    }

    pub fn is_of(&self, node: &Node) -> bool {
        std::ptr::eq(self.node, node)
    }

    pub fn is_aimed_at(&self, slots: &[Value]) -> bool {
        self.aim.iter().all(|(slot, value)| slots[slot.0] == *value)
    }

    /// Whether it has all of its rows at hand.
    pub fn is_all_read(&self) -> bool {
        !self.awaits_deal
            && self.is_source_read()
            && self.list.as_ref().is_none_or(LongList::is_read)
    }

    fn has_unfetched(&self) -> bool {
        self.contents == Contents::Pointers && self.offset < self.batch.size_bytes()
    }

    fn is_source_read(&self) -> bool {
        !self.has_unfetched()
            && match &self.source {
                Some(Source::Keys(keys)) => keys.is_empty(),
                Some(Source::Ranges { started, rest, .. }) => {
                    rest.is_empty() && started.iter().all(Scanner::is_finished)
                }
                None => false,
            }
    }

    /// Gives each of some [aimed](Self::aimed) scans its first rows, in one round
    /// trip, or in two through an index.
    pub async fn start_all(scans: &mut [Self], wanted: usize, run: &Run<'p>) -> Result<()> {
        let scanned = if wanted < FIRST_BATCH_ROWS { wanted } else { FIRST_RANGE_ROWS };
        let scanners = scans.iter_mut().filter_map(Self::scanner);
        Scanner::read_ahead(&mut Vec::from_iter(scanners), scanned).await?;
        for each in scans.iter_mut() {
            if let Some(scanner) = each.scanner().filter(|it| !it.is_held_back()) {
                each.batch = scanner.next_batch(scanned).await?.unwrap_or_default();
            }
            each.aim_at_keys(wanted);
        }
        Fetched::read_together(scans.iter_mut().map(|each| &mut each.fetched).collect(), run)
            .await?;
        scans.iter_mut().for_each(Self::note_keys_read);
        scans.iter().for_each(|each| each.scan.path().count(0, each.count_in_hand()));
        let mut pointing = Vec::from_iter(scans.iter_mut().filter(|each| each.has_unfetched()));
        pointing.iter_mut().try_for_each(|each| each.aim_at_rows(wanted))?;
        Fetched::read_together(pointing.iter_mut().map(|each| &mut each.fetched).collect(), run)
            .await?;
        pointing.into_iter().for_each(Self::note_rows_read);
        Ok(())
    }

    /// At so many of the source's next keys, if it has any.
    fn aim_at_keys(&mut self, count: usize) {
        if let Some(Source::Keys(keys)) = &self.source {
            let tree = tree_of(self.scan);
            self.fetched
                .aim(keys.iter().rev().take(count).map(|key| RowKey { tree, key: key.clone() }));
            self.position = 0;
        }
    }

    fn note_keys_read(&mut self) {
        let Some(Source::Keys(keys)) = &mut self.source else { return };
        keys.truncate(keys.len() - self.fetched.rows.len());
        if self.contents != Contents::Rows {
            self.batch.clear();
            self.fetched.found().for_each(|(key, entry)| self.batch.push(key, entry));
            self.fetched.aim([]);
            self.offset = 0;
        }
    }

    /// At the rows behind so many of the index's next entries.
    fn aim_at_rows(&mut self, count: usize) -> Result<()> {
        let mut offset = self.offset;
        self.fetched.aim([]);
        self.position = 0;
        for (key, entry) in std::iter::from_fn(|| self.batch.next_from(&mut offset)).take(count) {
            self.fetched.keys.push(row_behind(self.scan, key, entry)?);
        }
        Ok(())
    }

    /// The rows or entries that the last read of the scanned tree has brought.
    fn count_in_hand(&self) -> usize {
        match self.source {
            Some(Source::Keys(_)) if self.contents == Contents::Rows => {
                self.fetched.found().count()
            }
            _ => self.batch.len(),
        }
    }

    fn note_rows_read(&mut self) {
        self.fetched.rows.iter().for_each(|_| _ = self.batch.next_from(&mut self.offset));
    }

    fn scanner(&mut self) -> Option<&mut Scanner> {
        match &mut self.source {
            Some(Source::Ranges { started, .. }) => started.front_mut(),
            _ => None,
        }
    }

    /// Reads more of the table's rows, perhaps none.
    pub async fn fetch(&mut self, run: &mut Run<'p>, host: &mut dyn Host) -> Result<()> {
        let scan = self.scan;
        let wanted = self.wanted_rows.max(self.unseen_rows.clamp(1, MAX_SCANNED_ROWS));
        let is_first = self.source.is_none();
        if is_first {
            if scan.access.has_subquery() {
                self.list = Box::pin(LongList::of(scan, run, host)).await?;
            }
            self.filters = run.filters_of(self.node);
        }
        if let Some(share) = scan.share
            && (self.source.is_none() || self.is_source_read())
        {
            if self.source.is_none() {
                run.station_mut().begin_once(share)?;
                Box::pin(ask_for_share(self.node, run, host)).await?;
            }
            let deal = Box::pin(run.station_mut().next_deal(share)).await?;
            self.awaits_deal = deal.is_some();
            self.source = Some(Source::of_ranges(scan, deal.unwrap_or_default()));
        } else if (self.source.is_none() || self.is_source_read())
            && let Some(list) = &mut self.list
        {
            self.source = Some(Box::pin(Source::next_of(list, scan, run, host)).await?);
        } else if self.source.is_none() {
            self.source = Some(Source::of(scan, run, host).await?);
        }
        let is_by_keys = matches!(self.source, Some(Source::Keys(_)));
        let most = match self.contents == Contents::Rows && !is_by_keys {
            true if self.batch.size_bytes() < SMALL_BATCH_BYTES => {
                wanted.max(MAX_SCANNED_ROWS / 2) * if self.aggregate.is_some() { 4 } else { 2 }
            }
            true if self.batch.size_bytes() < MAX_BATCH_BYTES => wanted.max(MAX_SCANNED_ROWS),
            true => MAX_SCANNED_ROWS,
            false => MAX_FETCHED_ROWS,
        };
        self.wanted_rows = (wanted * 4).clamp(FIRST_BATCH_ROWS, most.min(MAX_SIFTED_ROWS));
        let had_unfetched = self.has_unfetched();
        if !had_unfetched && is_by_keys {
            self.aim_at_keys(wanted);
            match &self.fetched.keys[..] {
                [only] if scan.alone && !run.shares_view && Shortcut::LoneReads.is_on() => {
                    self.fetched.rows.push(run.view().get_alone(only).await?);
                }
                _ => self.fetched.read(run).await?,
            }
            self.note_keys_read();
        } else if !had_unfetched {
            (self.batch, self.offset) = (self.read_ranges(wanted, run, host).await?, 0);
        }
        scan.path().count(is_first.into(), if had_unfetched { 0 } else { self.count_in_hand() });
        if self.has_unfetched() && self.unseen_rows == 0 {
            self.aim_at_rows(if self.is_limited || had_unfetched { wanted } else { usize::MAX })?;
            self.fetched.read(run).await?;
            self.note_rows_read();
        }
        let (bytes, count) = match self.fetched.rows.len() {
            0 => (self.batch.size_bytes(), self.batch.len()),
            _ => (self.fetched.size_bytes(), self.fetched.found().count()),
        };
        let row_bytes = bytes / count.max(1);
        if bytes >= SMALL_BATCH_BYTES || row_bytes > LARGE_ROW_BYTES {
            self.wanted_rows = self.wanted_rows.min(1 + MAX_BATCH_BYTES / row_bytes.max(1));
        }
        Ok(())
    }

    /// The next rows or entries. There are none only at the end.
    async fn read_ranges(
        &mut self,
        wanted: usize,
        run: &mut Run<'p>,
        host: &dyn Host,
    ) -> Result<RowBatch> {
        let (scan, is_table) = (self.scan, self.contents == Contents::Rows);
        loop {
            // A program costs more than it saves, unless it summarizes many rows or a range turns out to be long.
            let is_long = matches!(&self.source, Some(Source::Ranges { started, batches: 1.., .. })
                if started.front().is_some_and(|it| !it.is_finished()));
            let seems_short = scan.access.is_keyed() && self.node.estimate.cost < SHORT_SCAN_COST;
            let is_dealt = scan.share.is_some();
            let is_pushed =
                is_table && (is_long || is_dealt || self.aggregate.is_some() && !seems_short);
            if is_pushed {
                self.make_program(run, host);
            }
            let program = self.program.iter().flatten().find(|_| is_pushed);
            let push_down = |scanner: &mut Scanner| {
                program.is_some_and(|it| scanner.push_down(it.program.clone()) && it.summarizes)
            };
            let Some(Source::Ranges { started, rest, batches }) = &mut self.source else {
                unreachable!("it reads ranges")
            };
            let Some(scanner) = started.front_mut() else {
                if rest.is_empty() {
                    return Ok(RowBatch::default());
                }
                let (count, rows) = match is_dealt {
                    true => (DEALT_RANGES_AT_ONCE, DEALT_RANGE_ROWS),
                    false => {
                        ((wanted / 8).clamp(1, MAX_RANGES_AT_ONCE), wanted.min(FIRST_RANGE_ROWS))
                    }
                };
                let next = rest.drain(rest.len().saturating_sub(count)..).rev();
                started.extend(
                    next.map(|range| run.view().scan(tree_of(scan), range, scan.access.reverse)),
                );
                if started.len() > 1 {
                    started.iter_mut().for_each(|scanner| _ = push_down(scanner));
                    let scanners = &mut Vec::from_iter(started.iter_mut());
                    Box::pin(Scanner::read_ahead(scanners, rows)).await?;
                }
                continue;
            };
            if push_down(scanner)
                && *batches == 0
                && let Some(profile) = &mut run.profile
            {
                profile.of(self.node).pushed_down = true;
            }
            *batches += 1;
            let Some(mut batch) = scanner.next_batch(wanted).await? else {
                started.pop_front();
                *batches = 0;
                continue;
            };
            // The rows of many short ranges are fetched together.
            while !is_table
                && batch.len() < wanted
                && started.pop_front_if(|it| it.is_finished()).is_some()
                && let Some(next) = started.front_mut()
                && let Some(more) = next.next_batch(FIRST_BATCH_ROWS).await?
            {
                batch.append(more);
            }
            return Ok(batch);
        }
    }

    fn make_program(&mut self, run: &Run<'p>, host: &dyn Host) {
        let bound = run.bound_of(self.node);
        if self.program.is_none() || bound.map(Rc::as_ptr) != self.bound.as_ref().map(Rc::as_ptr) {
            self.bound = bound.cloned();
            let wishes = Wishes {
                carried: &self.node.carried,
                join_filters: &self.filters,
                bound: self.bound.as_deref(),
                aggregate: self.aggregate,
            };
            self.program =
                Some(pushdown::encode(self.scan, &wishes, &run.inputs(host), host.context()));
        }
    }

    #[inline]
    fn load_sifted(&self, entry: &[u8], run: &mut Run<'p>) -> Result<()> {
        if let Some(summary) = Summary::decode(entry) {
            let rows = run.summary.insert(summary?).rows;
            if let Some(profile) = &mut run.profile {
                // The cursor counts it as one.
                profile.of(self.node).rows += rows.saturating_sub(1) as u64;
            }
            return Ok(());
        }
        let (stored, first) = (&self.scan.of.table.columns, self.scan.of.first.0);
        let columns = self.node.carried.iter().map(|slot| slot.0 - first);
        decode(columns.map_while(|at| Some((at, stored.get(at)?))), entry, &mut run.slots[first..])
    }

    #[inline]
    fn passes(&self, run: &mut Run<'p>, host: &dyn Host) -> Step {
        Ok(self.may_match(run) && run.all_hold(host, &self.scan.filter)?)
    }

    /// Goes past entries until none is left in hand, or one stands for a row.
    fn next_unseen(&mut self, run: &mut Run<'p>, host: &dyn Host) -> Step {
        let mut offset = self.offset;
        while let Some((key, entry)) = self.batch.next_from(&mut offset) {
            if !self.scan.filter.is_empty() {
                load_entry(self.node, self.scan, key, entry, run)?;
            }
            let passes = run.all_hold(host, &self.scan.filter)?;
            self.offset = offset;
            if passes {
                self.unseen_rows -= 1;
                (self.wanted_rows, self.is_limited) = (FIRST_BATCH_ROWS, true);
                return Ok(true);
            }
            run.breathe()?;
        }
        Ok(false)
    }

    /// An owner may not have had the join filters.
    #[inline]
    fn may_match(&self, run: &Run<'p>) -> bool {
        self.filters.iter().all(|(slot, filter)| filter.may_have(&run.slots[slot.0]))
    }
}

impl<'p> Operator<'p> for TableScan<'p> {
    fn open(&mut self, run: &mut Run<'p>) {
        if let Some(started) = run.take_started_scan(self.node) {
            *self = started;
        }
    }

    fn next(&mut self, run: &mut Run<'p>, host: &dyn Host) -> Step {
        if self.unseen_rows > 0 && self.next_unseen(run, host)? {
            return Ok(true);
        }
        loop {
            let mut offset = self.offset;
            let passes = if let Some(row) = self.fetched.rows.get(self.position) {
                if let Some(row) = row {
                    load(self.node, self.scan, &self.fetched.keys[self.position].key, row, run)?;
                }
                let passes = row.is_some() && self.passes(run, host)?;
                self.position += 1;
                passes
            } else if self.contents != Contents::Pointers
                && let Some((key, row)) = self.batch.next_from(&mut offset)
            {
                let is_sifted = key.len() == SIFTED_KEY.len();
                match self.contents {
                    _ if is_sifted => self.load_sifted(row, run)?,
                    Contents::Rows => load(self.node, self.scan, key, row, run)?,
                    _ => load_entry(self.node, self.scan, key, row, run)?,
                }
                match is_sifted {
                    true => run.summary.is_some() || self.may_match(run),
                    false => self.passes(run, host)?,
                }
            } else {
                let is_over = self.is_all_read() || run.cuts_off(self.scan, 0);
                return if is_over { Ok(false) } else { Err(Halt::Errand) };
            };
            self.offset = offset;
            if passes {
                return Ok(true);
            }
            run.breathe()?;
        }
    }

    fn errand(&mut self) -> Errand<'_, 'p> {
        Errand::Scan(self)
    }

    fn close(&mut self) -> bool {
        const MAX_KEPT_BATCH_BYTES: usize = 256;
        match matches!(self.source, Some(Source::Keys(_)))
            && self.batch.capacity_bytes() <= MAX_KEPT_BATCH_BYTES
        {
            true => self.batch.clear(),
            false => self.batch = RowBatch::default(),
        }
        (self.source, self.list, self.offset, self.position) = (None, None, 0, 0);
        (self.wanted_rows, self.is_limited, self.unseen_rows) = (first_rows(self.scan), false, 0);
        self.fetched.recycle();
        self.aim.clear();
        self.filters.clear();
        (self.bound, self.aggregate, self.program) = (None, None, None);
        true
    }

    fn held_bytes(&self) -> usize {
        let source: usize = match &self.source {
            Some(Source::Keys(keys)) => keys.iter().map(|key| size_of::<Key>() + key.len()).sum(),
            Some(Source::Ranges { started, rest, .. }) => {
                started.iter().map(Scanner::held_bytes).sum::<usize>() + size_of_val(&rest[..])
            }
            None => 0,
        };
        let aim = self.aim.iter().map(|(_, value)| value.size_bytes());
        let fetched = self.fetched.size_bytes() + size_of_val(&self.fetched.keys[..]);
        source + self.batch.size_bytes() + fetched + aim.sum::<usize>()
    }

    fn allow_summaries(&mut self, aggregate: &'p Aggregate) {
        if self.contents == Contents::Rows
            && !self.scan.is_by_key()
            && self.scan.access.searches.is_empty()
        {
            (self.aggregate, self.wanted_rows) = (Some(aggregate), FIRST_SUMMARIZED_ROWS);
        }
    }

    fn overlook_rows(&mut self, count: usize) {
        if count > FIRST_RANGE_ROWS
            && self.contents == Contents::Pointers
            && self.source.is_none()
            && self.scan.access.index.is_some_and(|index| self.scan.is_decided_by(index))
        {
            self.unseen_rows = count;
        }
    }

    fn expect_rows(&mut self, count: usize) {
        if count <= MAX_FETCHED_ROWS {
            (self.wanted_rows, self.is_limited) = (count, true);
        }
    }
}

/// If the node is a scan that workers share, has the leader start to deal it out.
pub async fn ask_for_share<'p>(
    node: &'p Node,
    run: &mut Run<'p>,
    host: &mut dyn Host,
) -> Result<()> {
    if let Kind::Scan(scan) = &node.kind
        && let Some(share) = scan.share.filter(|it| !run.station().team.has_wanted(*it))
    {
        let all = ranges(scan, run, host).await?;
        run.station().team.want(share, tree_of(scan), all);
    }
    Ok(())
}

fn first_rows(scan: &Scan) -> usize {
    if scan.access.is_keyed() { FIRST_KEYED_ROWS } else { FIRST_BATCH_ROWS }
}

/// Turns what is in key order so that the scan can take it from the end.
fn last_first<T>(scan: &Scan, mut all: Vec<T>) -> Vec<T> {
    if !scan.access.reverse {
        all.reverse();
    }
    all
}

/// Puts what the statement needs of a stored row in the scan's slots.
#[inline]
pub fn load(node: &Node, scan: &Scan, key: &[u8], row: &[u8], run: &mut Run<'_>) -> Result<()> {
    let columns = scan.columns.iter().map(|&at| (at, &scan.of.table.columns[at]));
    decode(columns, row, &mut run.slots[scan.of.first.0..])?;
    load_key(node, scan, key, run);
    Ok(())
}

/// Decodes these columns of a row, which are in order, each into the slot of its position.
#[inline]
pub fn decode<'c>(
    columns: impl Iterator<Item = (usize, &'c Column)>,
    row: &[u8],
    slots: &mut [Value],
) -> Result<()> {
    let (mut fields, mut next) = (Fields::of(row), 0);
    for (position, column) in columns {
        column.decode_into(fields.nth(position - next), &mut slots[position])?;
        next = position + 1;
    }
    Ok(())
}

#[inline]
fn load_key(node: &Node, scan: &Scan, key: &[u8], run: &mut Run<'_>) {
    if node.carried.last() == Some(&scan.of.key()) {
        run.note_key(&scan.of, key);
    }
}

/// [`load`], from an entry of an index that has all the columns that the scan reads.
pub fn load_entry(
    node: &Node,
    scan: &Scan,
    key: &[u8],
    entry: &[u8],
    run: &mut Run<'_>,
) -> Result<()> {
    let (table, position) = (&scan.of.table, scan.access.index.expect("it reads an index"));
    let (table_key, slots) = (Index::table_key_of(key, entry)?, &mut run.slots[scan.of.first.0..]);
    let parts = scan.indexes[position].parts.iter();
    let columns = parts.map(|it| it.as_slot()?.0.checked_sub(scan.of.first.0));
    let orders = table.indexes[position].parts.iter().map(|part| part.order());
    read_key(scan, key, columns.zip(orders), slots)?;
    let columns = table.key_columns().iter().map(|&at| (Some(at.into()), KeyOrder::ASCENDING));
    read_key(scan, table_key, columns, slots)?;
    load_key(node, scan, table_key, run);
    Ok(())
}

/// Takes the scan's columns from those parts of a key that are columns.
fn read_key(
    scan: &Scan,
    mut key: &[u8],
    parts: impl Iterator<Item = (Option<usize>, KeyOrder)>,
    values: &mut [Value],
) -> Result<()> {
    for (column, order) in parts {
        match column.filter(|at| scan.columns.contains(at)) {
            Some(at) => values[at].set(Value::read_key(
                &mut key,
                &scan.of.table.columns[at].data_type,
                order,
            )?),
            None => Value::skip_key(&mut key, &Type::Unknown, order)?,
        }
    }
    Ok(())
}

/// Where the row of an entry of the scan's index is.
pub fn row_behind(scan: &Scan, key: &[u8], entry: &[u8]) -> Result<RowKey> {
    Ok(RowKey { tree: scan.of.table.tree, key: Index::table_key_of(key, entry)?.into() })
}

/// Some keys, and the rows of all of them, or of the first few if they are large.
#[derive(Default)]
pub struct Fetched {
    pub keys: Vec<RowKey>,
    pub rows: Vec<Option<Row>>,
}

impl Fetched {
    pub fn aim(&mut self, keys: impl IntoIterator<Item = RowKey>) {
        self.rows.clear();
        self.keys.clear();
        self.keys.extend(keys);
    }

    pub async fn read(&mut self, run: &Run<'_>) -> Result<()> {
        if !self.keys.is_empty() {
            self.rows = run.get_some(&self.keys).await?;
        }
        Ok(())
    }

    /// In one round trip. If the rows are large, the later ones get none.
    async fn read_together(all: Vec<&mut Fetched>, run: &Run<'_>) -> Result<()> {
        let mut together = Fetched::default();
        together.aim(all.iter().flat_map(|each| &each.keys).cloned());
        together.read(run).await?;
        let mut rows = together.rows.into_iter();
        for each in all {
            each.rows.extend(rows.by_ref().take(each.keys.len()));
        }
        Ok(())
    }

    pub fn recycle(&mut self) {
        recycle(&mut self.keys);
        recycle(&mut self.rows);
    }

    pub fn size_bytes(&self) -> usize {
        self.found().map(|(key, row)| key.len() + row.len()).sum()
    }

    pub fn found(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        self.keys
            .iter()
            .zip(&self.rows)
            .filter_map(|(at, row)| Some((&at.key[..], row.as_deref()?)))
    }
}

pub fn tree_of(scan: &Scan) -> TreeId {
    scan.index().map_or(scan.of.table.tree, |index| index.tree)
}

/// Where these values of [`Scan::only_entry`], none of them NULL, lie in the table or the index.
pub fn entry_at(scan: &Scan, values: &[Value]) -> RowKey {
    match scan.index() {
        Some(index) => RowKey { tree: index.tree, key: index.key_from(values) },
        None => RowKey { tree: scan.of.table.tree, key: Table::key_from(values) },
    }
}

impl Source {
    async fn of<'p>(scan: &'p Scan, run: &mut Run<'p>, host: &mut dyn Host) -> Result<Source> {
        let Access { equal, choices, searches, .. } = &scan.access;
        let is_one_key = equal.iter().all(|term| matches!(term, KeyTerm::Value(_)))
            && choices.is_empty()
            && searches.is_empty()
            && scan.reads_whole_keys();
        if !is_one_key {
            return Source::of_many(scan, run, host).await;
        }
        let mut key = Key::new();
        for (part, term) in equal.iter().enumerate() {
            let KeyTerm::Value(expr) = term else { unreachable!("all are values") };
            match run.evaluate(host, expr).await? {
                Value::Null => return Ok(Source::Keys(SmallVec::new())),
                value => value.write_key(order_of(scan, part), &mut key),
            }
        }
        Ok(Source::Keys([key].into()))
    }

    async fn of_many<'p>(scan: &'p Scan, run: &mut Run<'p>, host: &mut dyn Host) -> Result<Source> {
        if !scan.access.searches.is_empty()
            && let Some(keys) = Box::pin(super::inverted::narrow(scan, run, host)).await?
        {
            return Ok(Source::Keys(last_first(scan, keys).into()));
        }
        Ok(match scan.reads_whole_keys() {
            true => Source::Keys(last_first(scan, whole_keys(scan, run, host).await?).into()),
            false => Source::of_ranges(scan, ranges(scan, run, host).await?),
        })
    }

    async fn next_of<'p>(
        list: &mut LongList,
        scan: &'p Scan,
        run: &mut Run<'p>,
        host: &mut dyn Host,
    ) -> Result<Source> {
        let keys = list.next_part(scan, run).await?;
        Ok(match scan.reads_whole_keys() {
            true => Source::Keys(last_first(scan, keys).into()),
            false => {
                Source::of_ranges(scan, ranges_after(keys, scan, &scan.access, run, host).await?)
            }
        })
    }

    fn of_ranges(scan: &Scan, ranges: Vec<KeyRange>) -> Source {
        Source::Ranges { started: VecDeque::new(), rest: last_first(scan, ranges), batches: 0 }
    }
}
