//! [`DistinctRows`]: a set of rows that can outgrow memory.
//!
//! They are kept in a hash table. Whenever that is full, it is sorted onto a [`Shelf`], where finding a
//! row takes the read of a block. Shelves of like sizes are merged, so that there are only a few.

use tidepool_types::{Result, Value};

use super::budget::Reservation;
use super::permutation::Order;
use super::rows::{KeyTable, Rows, weigh};
use super::run::Run;
use super::shelf::{Shelf, ShelfRow, partition_point};
use super::sorter::Sorter;
use super::wait::Step;

/// A shelf's signposts take at most about this part of the statement's memory each time that the shelf triples.
const SIGNPOSTS_DIVISOR: usize = 128;

pub struct DistinctRows {
    table: KeyTable,
    memory: Reservation,
    /// The largest first.
    shelves: Vec<SortedRows>,
    work: Option<Box<Work>>,
    /// So many shelves are known not to have the row that [`Self::has`] is looking for.
    searched: std::cell::Cell<usize>,
}

/// The making of one more shelf.
struct Work {
    source: Source,
    made: SortedRows,
}

enum Source {
    /// With how many of the table's rows the sorter has.
    Table(KeyTable, usize, Box<Sorter>),
    /// Each with its next row.
    Shelves(Box<[(SortedRows, usize); 2]>),
}

struct SortedRows {
    rows: Shelf,
    /// The first rows of as many blocks as it can afford to keep in memory, and their numbers.
    signposts: Rows,
    starts: Vec<usize>,
    bytes: usize,
    bytes_since_signpost: usize,
}

impl DistinctRows {
    pub fn new(width: usize, memory: Reservation) -> DistinctRows {
        let (shelves, work, searched) = Default::default();
        DistinctRows { table: KeyTable::new(width), memory, shelves, work, searched }
    }

    /// [`Self::make_room`] must follow.
    pub fn insert(&mut self, row: &[Value]) -> Result<()> {
        if self.table.intern_within(row, &mut self.memory)?.1 && self.memory.is_crowded() {
            self.begin_sorting();
        }
        Ok(())
    }

    fn begin_sorting(&mut self) {
        let width = self.table.width();
        let sorter = Sorter::new(Order::from_iter([]).total(width), width, self.memory.another());
        let table = std::mem::replace(&mut self.table, KeyTable::new(width));
        self.memory.release();
        self.begin(Source::Table(table, 0, Box::new(sorter)));
    }

    fn begin_merging(&mut self) {
        let pair = [(); 2].map(|()| (self.shelves.pop().expect("there are two"), 0));
        self.begin(Source::Shelves(Box::new(pair)));
    }

    fn begin(&mut self, source: Source) {
        let width = self.table.width();
        let mut rows = Shelf::new(width, self.memory.another());
        rows.overflow();
        let (signposts, starts) = (Rows::new(width, self.memory.another()), Vec::new());
        let made = SortedRows { rows, signposts, starts, bytes: 0, bytes_since_signpost: 0 };
        self.work = Some(Box::new(Work { source, made }));
    }

    /// Does what the last insert has called for, if anything.
    pub fn make_room(&mut self, run: &Run<'_>) -> Step<()> {
        while let Some(work) = &mut self.work {
            work.go_on(run)?;
            self.shelves.extend(self.work.take().map(|work| work.made));
            if matches!(&self.shelves[..], [.., one, last] if one.rows.len() < 2 * last.rows.len())
            {
                self.begin_merging();
            }
        }
        Ok(())
    }

    /// After the last insert, so that the rows can be counted and read by their numbers.
    pub fn finish(&mut self, run: &Run<'_>) -> Step<()> {
        loop {
            self.make_room(run)?;
            match self.shelves.len() {
                1.. if self.table.len() > 0 => self.begin_sorting(),
                2.. => self.begin_merging(),
                _ => return Ok(()),
            }
        }
    }

    pub fn len(&self) -> usize {
        self.shelves.first().map_or(self.table.len(), |shelf| shelf.rows.len())
    }

    /// Whether the rows are numbered in the order of their values.
    pub fn is_sorted(&self) -> bool {
        !self.shelves.is_empty()
    }

    pub fn row(&self, number: usize) -> Step<ShelfRow<'_>> {
        match self.shelves.first() {
            Some(shelf) => shelf.rows.row(number),
            None => Ok(ShelfRow::InMemory(self.table.key(number))),
        }
    }

    #[inline]
    pub fn has(&self, row: &[Value]) -> Step {
        let mut is_found = self.table.find(row).is_some();
        while !is_found && let Some(shelf) = self.shelves.get(self.searched.get()) {
            is_found = shelf.has(row)?;
            self.searched.update(|searched| searched + 1);
        }
        self.searched.set(0);
        Ok(is_found)
    }
}

impl Work {
    fn go_on(&mut self, run: &Run<'_>) -> Step<()> {
        loop {
            match &mut self.source {
                Source::Table(table, moved, sorter) if *moved < table.len() => {
                    sorter.make_room(run)?;
                    sorter.push(table.key(*moved).iter().cloned())?;
                    *moved += 1;
                }
                Source::Table(.., sorter) => match sorter.next(run)? {
                    true => self.made.push(sorter.current())?,
                    false => return Ok(()),
                },
                Source::Shelves(pair) => {
                    let [(one, left), (other, right)] = &mut **pair;
                    let heads = [one.get(*left)?, other.get(*right)?];
                    let Some(least) = heads.iter().flatten().map(|row| &**row).min() else {
                        return Ok(());
                    };
                    self.made.push(least)?;
                    for (head, next) in heads.iter().zip([left, right]) {
                        *next += usize::from(head.as_deref() == Some(least));
                    }
                }
            }
            run.breathe()?;
        }
    }
}

impl SortedRows {
    fn push(&mut self, row: &[Value]) -> Result<()> {
        let row_bytes = weigh(row);
        let share_bytes = self.signposts.memory.budget().limit_bytes().div_ceil(SIGNPOSTS_DIVISOR);
        let spacing = 1 + self.bytes / share_bytes.max(1);
        if self.rows.is_at_new_block() && self.bytes_since_signpost / spacing >= row_bytes {
            self.starts.push(self.rows.len());
            self.signposts.push(row.iter().cloned())?;
            self.bytes_since_signpost = 0;
        }
        self.bytes += row_bytes;
        self.bytes_since_signpost += row_bytes;
        self.rows.push(row.iter().cloned())
    }

    fn get(&self, number: usize) -> Step<Option<ShelfRow<'_>>> {
        (number < self.rows.len()).then(|| self.rows.row(number)).transpose()
    }

    fn has(&self, row: &[Value]) -> Step {
        let SortedRows { rows, signposts, starts, .. } = self;
        let next = partition_point(0..starts.len(), |number| Ok(signposts.row(number) <= row))?;
        let start = next.checked_sub(1).map_or(0, |last| starts[last]);
        let stretch = start..starts.get(next).copied().unwrap_or(rows.len());
        rows.pinned(|| {
            let after = partition_point(stretch, |number| Ok(*rows.row(number)? <= *row))?;
            Ok(after > 0 && *rows.row(after - 1)? == *row)
        })
    }
}
