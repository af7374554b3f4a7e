//! Grouping. Groups come out in the order in which they first appeared, unless they have spilled.
//!
//! Groups by the first columns of a table's key come one after another, and are given as they end.

use std::collections::VecDeque;

use tidepool_base::RowBatch;
use tidepool_txn::Scanner;
use tidepool_types::Result;

use super::ahead::ReadAhead;
use super::groups::Groups;
use super::operator::{Cursor, Operator};
use super::run::Run;
use super::scan;
use super::tape::Tape;
use super::wait::{Errand, Halt, Step};
use crate::Host;
use crate::node::{Aggregate, Kind, Node, Scan};
use crate::pushdown::{self, SUMMARY_KEY, Summary};

/// Owners usually answer with a few bytes a page, so many pages can be asked for at once. But they
/// may send a page's rows, so a scan widens only while its answers are small.
const FIRST_SUMMARIZED_ROWS: usize = 2048;
const MAX_SUMMARIZED_ROWS: usize = 65_536;
const SMALL_ANSWER_BYTES: usize = 1 << 20;
/// So many groups that have ended are given before more are read.
const ENDED_GROUPS: usize = 1024;

pub struct Grouping<'p> {
    node: &'p Node,
    aggregate: &'p Aggregate,
    input: Cursor<'p>,
    groups: Groups<'p>,
    stage: Stage,
    /// The grouping sets that the last row has yet to be added to.
    sets: std::ops::Range<usize>,
    /// If there are any, the last group may go on in them.
    unread: Option<Box<Summaries>>,
}

enum Stage {
    Beginning,
    Reading,
    Regrouping(Box<Tape>),
    /// From this group on.
    Giving(usize),
}

/// Scans whose pages' owners do the aggregating.
struct Summaries {
    scanners: VecDeque<Scanner>,
    wanted_rows: usize,
    batch: RowBatch,
    offset: usize,
}

impl<'p> Grouping<'p> {
    pub fn new(node: &'p Node, aggregate: &'p Aggregate, run: &Run<'p>) -> Self {
        Grouping {
            node,
            aggregate,
            input: ReadAhead::below(node),
            groups: Groups::new(aggregate, run.reservation()),
            stage: Stage::Beginning,
            sets: 0..0,
            unread: None,
        }
    }

    fn read(&mut self, run: &mut Run<'p>, host: &dyn Host) -> Step<()> {
        let context = host.context();
        loop {
            self.groups.make_room(run)?;
            if let Some(set) = self.sets.next() {
                self.groups.add(set, context)?;
            } else if self.input.peek(run, host)? {
                self.groups.evaluate(run, host)?;
                self.input.consume();
                self.sets = 0..self.aggregate.sets.len();
            } else {
                return Ok(());
            }
        }
    }

    fn begin_reading(&mut self, run: &mut Run<'p>) {
        self.input.open(run);
        self.stage = Stage::Reading;
    }

    /// Its input, if that reads ranges of a table's own tree.
    fn summarizable(&self, run: &Run<'p>) -> Option<&'p Scan> {
        let (input, Aggregate { keys, sets, .. }) = (&self.node.inputs[0], self.aggregate);
        let (Kind::Scan(scan), [only]) = (&input.kind, &sets[..]) else { return None };
        let is_possible = scan.access.index.is_none()
            && !scan.is_by_key()
            && scan.access.searches.is_empty()
            && (0..keys.len()).all(|key| only.contains(&key))
            && !run.started_scans.iter().any(|it| it.is_of(input) && it.is_all_read());
        is_possible.then_some(scan)
    }

    /// Gets the first or the next groups from the pages' owners, or else turns to its input.
    pub async fn summarize(&mut self, run: &mut Run<'p>, host: &mut dyn Host) -> Result<()> {
        let summaries = match self.unread.take() {
            Some(unread) => self.groups.keep_only_last().map(|()| Some(unread))?,
            None => self.summarizing_scanners(run, host).await?.map(|scanners| {
                let (scanners, wanted_rows) = (scanners.into(), FIRST_SUMMARIZED_ROWS);
                Box::new(Summaries { scanners, wanted_rows, batch: RowBatch::default(), offset: 0 })
            }),
        };
        if let Some(summaries) = summaries
            && self.merge_summaries(summaries, run, host).await?
        {
            self.stage = Stage::Giving(0);
            return self.groups.end_input();
        }
        self.groups.recycle();
        self.begin_reading(run);
        Ok(())
    }

    /// Scans whose pages' owners do the aggregating, if they can. They can't see the transaction's
    /// own writes, so a range that has any is read row by row like any other input.
    async fn summarizing_scanners(
        &self,
        run: &mut Run<'p>,
        host: &mut dyn Host,
    ) -> Result<Option<Vec<Scanner>>> {
        let Some(scan) = self.summarizable(run) else { return Ok(None) };
        if super::keys::LongList::of(scan, run, host).await?.is_some() {
            return Ok(None);
        }
        let Some(program) =
            pushdown::for_groups(scan, self.aggregate, &run.inputs(host), host.context())
        else {
            return Ok(None);
        };
        let ranges = super::keys::ranges(scan, run, host).await?;
        let mut scanners = Vec::with_capacity(ranges.len());
        for range in ranges {
            let mut scanner = run.view().scan(scan.of.table.tree, range, false);
            if !scanner.push_down(program.clone()) {
                return Ok(None);
            }
            scanners.push(scanner);
        }
        let first = scanners.iter_mut().take(scan::MAX_RANGES_AT_ONCE);
        Scanner::read_ahead(&mut Vec::from_iter(first), FIRST_SUMMARIZED_ROWS).await?;
        Ok(Some(scanners))
    }

    /// Whether the keys are the first columns of the scanned table's own key.
    fn is_in_key_order(&self) -> bool {
        let (keys, Kind::Scan(scan)) = (&self.aggregate.keys, &self.node.inputs[0].kind) else {
            return false;
        };
        let is_key = |at: &u16| keys.iter().any(|key| key.1.as_slot() == Some(scan.of.column(*at)));
        scan.of.table.key_columns().get(..keys.len()).is_some_and(|first| first.iter().all(is_key))
    }

    /// Gives up, and returns false, if there are too many groups. It may leave some [`Self::unread`].
    async fn merge_summaries(
        &mut self,
        mut all: Box<Summaries>,
        run: &mut Run<'p>,
        host: &mut dyn Host,
    ) -> Result<bool> {
        let is_in_order = !self.aggregate.keys.is_empty() && self.is_in_key_order();
        while let Some(scanner) = all.scanners.front_mut() {
            while let Some((key, bytes)) = all.batch.next_from(&mut all.offset) {
                run.rest().await?;
                if key == SUMMARY_KEY {
                    self.groups.combine(Summary::decode(bytes)?)?;
                } else {
                    run.complete(host, |run, host| self.add_declined_row(key, bytes, run, host))
                        .await?;
                }
                let is_crowded = self.groups.is_crowded();
                if is_in_order && self.groups.len() > if is_crowded { 1 } else { ENDED_GROUPS } {
                    self.unread = Some(all);
                    return Ok(true);
                } else if is_crowded && !is_in_order {
                    return Ok(false);
                }
            }
            let Some(batch) = scanner.next_batch(all.wanted_rows).await? else {
                all.scanners.pop_front();
                continue;
            };
            all.wanted_rows = match batch.size_bytes() <= SMALL_ANSWER_BYTES {
                true => MAX_SUMMARIZED_ROWS.min(8 * all.wanted_rows),
                false => (all.wanted_rows / 4).max(1),
            };
            (all.batch, all.offset) = (batch, 0);
        }
        if let Some(profile) = &mut run.profile {
            profile.of(&self.node.inputs[0]).pushed_down = true;
        }
        Ok(true)
    }

    /// Does what the row's owner would not.
    fn add_declined_row(
        &mut self,
        key: &[u8],
        row: &[u8],
        run: &mut Run<'p>,
        host: &dyn Host,
    ) -> Step<()> {
        let input = &self.node.inputs[0];
        let Kind::Scan(scan) = &input.kind else { unreachable!("only scans are summarized") };
        scan::load(input, scan, key, row, run)?;
        if run.all_hold(host, &scan.filter)? {
            self.groups.evaluate(run, host)?;
            self.groups.add(0, host.context())?;
            self.groups.keep_all();
        }
        Ok(())
    }
}

impl<'p> Operator<'p> for Grouping<'p> {
    fn open(&mut self, _: &mut Run<'p>) {}

    fn next(&mut self, run: &mut Run<'p>, host: &dyn Host) -> Step {
        loop {
            match &mut self.stage {
                Stage::Giving(group)
                    if self.unread.is_some() && *group + 1 == self.groups.len() =>
                {
                    return Err(Halt::Errand);
                }
                Stage::Giving(group) if *group < self.groups.len() => {
                    self.groups.give(*group, run, host.context())?;
                    *group += 1;
                    return Ok(true);
                }
                Stage::Giving(_) => {
                    let Some(tape) = self.groups.next_tape() else { return Ok(false) };
                    self.stage = Stage::Regrouping(Box::new(tape));
                    continue;
                }
                Stage::Beginning => {
                    if self.summarizable(run).is_some() {
                        return Err(Halt::Errand);
                    }
                    self.begin_reading(run);
                    continue;
                }
                Stage::Reading => self.read(run, host)?,
                Stage::Regrouping(tape) => self.groups.add_from(tape, run, host.context())?,
            }
            self.groups.end_input()?;
            self.stage = Stage::Giving(0);
        }
    }

    fn errand(&mut self) -> Errand<'_, 'p> {
        Errand::Summaries(self)
    }

    fn close(&mut self) -> bool {
        self.input.close();
        self.groups.recycle();
        (self.stage, self.unread) = (Stage::Beginning, None);
        true
    }

    fn held_bytes(&self) -> usize {
        let unread = |it: &Summaries| {
            it.batch.size_bytes() + it.scanners.iter().map(Scanner::held_bytes).sum::<usize>()
        };
        self.unread.as_deref().map_or(0, unread)
    }
}
