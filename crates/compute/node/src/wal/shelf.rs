//! The first entries of a log, once they have left memory while a backup or the feed has yet to read them.
//!
//! Their commits are in the stored pages, so no replay needs them. The stores keep them, and readers fetch them from there.

use std::collections::VecDeque;

use tidepool_base::Timestamp;

/// What is remembered of an entry.
#[derive(Clone, Copy, Default)]
pub struct Outline {
    pub oldest: Timestamp,
    /// Of it and all earlier entries.
    pub newest: Timestamp,
    pub size: Size,
}

#[derive(Clone, Copy, Default)]
pub struct Size {
    pub ordinary_bytes: usize,
    pub bulk_bytes: usize,
}

impl Size {
    pub fn bytes(self) -> usize {
        self.ordinary_bytes + self.bulk_bytes
    }

    pub fn add(&mut self, other: Size) {
        self.ordinary_bytes += other.ordinary_bytes;
        self.bulk_bytes += other.bulk_bytes;
    }

    pub fn subtract(&mut self, other: Size) {
        self.ordinary_bytes -= other.ordinary_bytes;
        self.bulk_bytes -= other.bulk_bytes;
    }
}

#[derive(Default)]
pub struct Shelf {
    entries: VecDeque<Outline>,
    size: Size,
    /// So many at the front are only for a backup that has fallen behind. Their ordinary records hold up no commit.
    excused: usize,
    excused_bytes: usize,
}

impl Shelf {
    pub fn push(&mut self, entry: Outline) {
        self.size.add(entry.size);
        self.entries.push_back(entry);
    }

    /// Says whether there were any.
    pub fn excuse_through(&mut self, through: Timestamp) -> bool {
        let before = self.excused;
        for entry in self.entries.range(before..).take_while(|it| it.newest <= through) {
            self.excused += 1;
            self.excused_bytes += entry.size.ordinary_bytes;
        }
        self.excused > before
    }

    pub fn drop_through(&mut self, through: Timestamp) {
        let count = self.entries.partition_point(|it| it.newest <= through).min(self.excused);
        for entry in self.entries.drain(..count) {
            self.size.subtract(entry.size);
            self.excused_bytes -= entry.size.ordinary_bytes;
        }
        self.excused -= count;
    }

    pub fn entries(&self) -> &VecDeque<Outline> {
        &self.entries
    }

    /// What counts towards the log's limits.
    pub fn counted(&self) -> Size {
        Size { ordinary_bytes: self.size.ordinary_bytes - self.excused_bytes, ..self.size }
    }

    pub fn excused(&self) -> usize {
        self.excused
    }

    pub fn excused_bytes(&self) -> usize {
        self.excused_bytes
    }
}
