//! Sorts many entries without ever computing for long.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;

use tidepool_base::RowBatch;

/// Sorting this many takes well under the half millisecond for which SQL may keep its thread.
const CHUNK_ENTRIES: usize = 1024;

/// Keys with their rows, packed tightly, as small sorted chunks that are merged when read.
#[derive(Default)]
pub struct Run {
    chunks: Vec<RowBatch>,
    chunk_bytes: usize,
    open: RowBatch,
    last_key: Vec<u8>,
    has_disorder: bool,
}

impl Run {
    pub fn push(&mut self, key: &[u8], row: &[u8]) {
        if !self.has_disorder {
            self.has_disorder = *key < *self.last_key;
            self.last_key.clear();
            self.last_key.extend_from_slice(key);
        }
        self.open.push(key, row);
        if self.open.len() == CHUNK_ENTRIES {
            self.seal();
        }
    }

    fn seal(&mut self) {
        let mut chunk = std::mem::take(&mut self.open);
        if self.has_disorder {
            let mut entries: Vec<_> = chunk.iter().collect();
            entries.sort_unstable_by_key(|entry| entry.0);
            let mut sorted = RowBatch::default();
            entries.into_iter().for_each(|(key, row)| sorted.push(key, row));
            chunk = sorted;
        }
        self.chunk_bytes += chunk.size_bytes();
        self.chunks.push(chunk);
    }

    pub fn size_bytes(&self) -> usize {
        self.chunk_bytes + self.open.size_bytes()
    }

    /// Whether the keys came in order, so that collecting more would gain nothing.
    pub fn is_in_order(&self) -> bool {
        !self.has_disorder
    }

    /// Ends the adding of entries.
    pub fn close(&mut self) {
        if !self.open.is_empty() {
            self.seal();
        }
    }

    /// The entries of a closed run, in order of key.
    pub fn sorted(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        assert!(self.open.is_empty());
        let (ordered, unordered) =
            self.chunks.split_at(if self.has_disorder { 0 } else { self.chunks.len() });
        let mut rests: Vec<_> = unordered.iter().map(RowBatch::iter).collect();
        let head = |(chunk, rest): (usize, &mut _)| Some(Reverse((Iterator::next(rest)?, chunk)));
        let mut heads: BinaryHeap<_> = rests.iter_mut().enumerate().filter_map(head).collect();
        let merged = std::iter::from_fn(move || {
            let mut least = heads.peek_mut()?;
            let Reverse((entry, chunk)) = *least;
            match rests[chunk].next() {
                Some(next) => *least = Reverse((next, chunk)),
                None => _ = PeekMut::pop(least),
            }
            Some(entry)
        });
        ordered.iter().flat_map(RowBatch::iter).chain(merged)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn entries_come_back_in_order_with_their_rows() {
        let mut run = Run::default();
        for number in (0..5003_u32).map(|step| step * 1777 % 5003) {
            run.push(&number.to_be_bytes(), &number.to_le_bytes());
        }
        run.close();
        let mut sorted = run.sorted();
        for number in 0..5003_u32 {
            assert_eq!(sorted.next(), Some((&number.to_be_bytes()[..], &number.to_le_bytes()[..])));
        }
        assert_eq!(sorted.next(), None);
    }
}
