//! [`Batch`]: the rows of one page, read a column at a time where they lie.
//!
//! A field is found by passing over those before it. Done for one column of all rows together, that takes
//! branches which are easy to predict, and no step waits for the last.

use tidepool_base::{Field, Fields};

pub type Rows<'page> = [(&'page [u8], &'page [u8])];

/// What one batch leaves for the next.
#[derive(Default)]
pub struct Buffers {
    selected: Vec<u32>,
    starts: Vec<u32>,
    spare: Vec<Vec<i64>>,
}

pub struct Batch<'a> {
    rows: &'a Rows<'a>,
    /// The numbers of the rows that have passed every test so far.
    selected: &'a mut Vec<u32>,
    /// For each column that has been located, and one more: where it starts in each selected row.
    starts: &'a mut Vec<u32>,
    /// These are still in the processor's cache, which the allocator's memory is not.
    spare: &'a mut Vec<Vec<i64>>,
}

impl<'a> Batch<'a> {
    pub fn new(
        rows: &'a Rows<'a>,
        Buffers { selected, starts, spare }: &'a mut Buffers,
    ) -> Batch<'a> {
        selected.clear();
        selected.extend(0..rows.len() as u32);
        starts.clear();
        starts.resize(rows.len(), 0);
        Batch { rows, selected, starts, spare }
    }

    /// This number for each selected row.
    pub fn column_of(&mut self, number: i64) -> Vec<i64> {
        let mut column = self.spare.pop().unwrap_or_default();
        column.resize(self.len(), number);
        column
    }

    pub fn recycle(&mut self, mut column: Vec<i64>) {
        column.clear();
        self.spare.push(column);
    }

    pub fn len(&self) -> usize {
        self.selected.len()
    }

    #[inline]
    pub fn selected(&self) -> impl ExactSizeIterator<Item = usize> {
        self.selected.iter().map(|&row| row as usize)
    }

    /// Keeps the rows for which `verdicts`, which has one for each selected row, is true.
    #[inline]
    pub fn narrow(&mut self, verdicts: impl Iterator<Item = bool>) {
        let mut kept = 0;
        for (place, verdict) in verdicts.enumerate() {
            self.selected[kept] = self.selected[place];
            kept += usize::from(verdict);
        }
        self.selected.truncate(kept);
    }

    /// Comes before this column, or any earlier one, is read.
    pub fn locate(&mut self, column: usize) {
        let (count, located) = (self.rows.len(), self.starts.len());
        self.starts.resize(located.max((column + 2) * count), 0);
        for next in (located..self.starts.len()).step_by(count.max(1)) {
            let (starts, ends) = self.starts[next - count..][..2 * count].split_at_mut(count);
            for &row in &*self.selected {
                let (row, start) = (row as usize, starts[row as usize]);
                ends[row] =
                    start + Fields::of(&self.rows[row].1[start as usize..]).first_bytes() as u32;
            }
        }
    }

    pub fn key(&self, row: usize) -> &'a [u8] {
        self.rows[row].0
    }

    pub fn size_bytes(&self, row: usize) -> usize {
        self.rows[row].1.len()
    }

    /// `None` in a row that was stored before the column was added.
    #[inline(always)]
    pub fn field(&self, row: usize, column: usize) -> Option<Field<'a>> {
        Fields::of(&self.rows[row].1[self.start(row, column)..]).next()
    }

    /// The same field as it is stored, or nothing.
    #[inline]
    pub fn encoded(&self, row: usize, column: usize) -> &'a [u8] {
        &self.rows[row].1[self.start(row, column)..self.start(row, column + 1)]
    }

    #[inline(always)]
    fn start(&self, row: usize, column: usize) -> usize {
        self.starts[column * self.rows.len() + row] as usize
    }
}
