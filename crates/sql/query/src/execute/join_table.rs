//! [`JoinTable`]: rows by their keys, each key's in the order in which they came.

use tidepool_types::{Result, Value};

use super::budget::Reservation;
use super::rows::{KeyTable, Rows, recycle};

const END: u32 = u32::MAX;

pub struct JoinTable {
    pub rows: Rows,
    pub keys: KeyTable,
    /// The first and last row of each key.
    ends: Vec<(u32, u32)>,
    /// For each row, the next with its key.
    links: Vec<u32>,
}

impl JoinTable {
    /// It may have keys from the start, which have no rows yet.
    pub fn new(keys: KeyTable, width: usize, memory: Reservation) -> JoinTable {
        let ends = vec![(END, END); keys.len()];
        JoinTable { rows: Rows::new(width, memory), keys, ends, links: Vec::new() }
    }

    /// The key's number, and whether it is new.
    #[inline]
    pub fn intern(&mut self, key: &[Value]) -> Result<(usize, bool)> {
        let (number, is_new) = self.keys.intern_within(key, &mut self.rows.memory)?;
        if is_new {
            self.ends.push((END, END));
        }
        Ok((number, is_new))
    }

    #[inline]
    pub fn push(&mut self, key: usize, row: impl Iterator<Item = Value>) -> Result<()> {
        let number = u32::try_from(self.links.len()).expect("a node's memory holds fewer rows");
        match std::mem::replace(&mut self.ends[key].1, number) {
            END => self.ends[key].0 = number,
            last => self.links[last as usize] = number,
        }
        self.links.push(END);
        self.rows.push(row)
    }

    #[inline]
    pub fn first_of(&self, key: usize) -> Option<usize> {
        row_of(self.ends[key].0)
    }

    /// The next row with the same key.
    #[inline]
    pub fn after(&self, row: usize) -> Option<usize> {
        row_of(self.links[row])
    }

    pub fn recycle(&mut self) {
        self.rows.recycle();
        self.keys.recycle();
        recycle(&mut self.ends);
        recycle(&mut self.links);
    }
}

#[inline]
fn row_of(link: u32) -> Option<usize> {
    (link != END).then_some(link as usize)
}
