//! [`Permutation`]: the order of some rows in memory, found in steps short enough to share the thread.
//!
//! What is sorted is the start of each row's key, in the bytes that an index would give it. So most
//! comparisons are of two numbers, and touch no row.

use std::cmp::Ordering;

use smallvec::SmallVec;
use tidepool_base::Key;
use tidepool_types::{KeyOrder, Value};

use super::rows::{Rows, recycle};

const PREFIX_BYTES: usize = 27;
/// So many rows are sorted or merged in one step, and far fewer if their values must be compared.
const STEP_ROWS: usize = 1024;
const SLOW_STEP_ROWS: usize = 32;

/// How rows are compared: by their first values, each in its own way.
#[derive(Clone)]
pub struct Order(pub SmallVec<[KeyOrder; 8]>);

impl Order {
    /// Ties are broken by the whole rows, so that equal rows come together.
    pub fn total(mut self, width: usize) -> Order {
        self.0.resize(width, KeyOrder::ASCENDING);
        self
    }

    #[inline]
    pub fn compare(&self, left: &[Value], right: &[Value]) -> Ordering {
        let mut orderings =
            self.0.iter().zip(left).zip(right).map(|((order, a), b)| order.compare(a, b));
        orderings.find(|ordering| ordering.is_ne()).unwrap_or(Ordering::Equal)
    }
}

impl FromIterator<KeyOrder> for Order {
    fn from_iter<I: IntoIterator<Item = KeyOrder>>(orders: I) -> Order {
        Order(orders.into_iter().collect())
    }
}

/// From its top: the prefix, a byte that says whether the key goes on, and the row's number. That makes the sort stable.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Entry(u128, u128);

impl Entry {
    fn number(self) -> usize {
        self.1 as u32 as usize
    }

    /// Whether only their rows can tell which comes first.
    #[inline]
    fn is_tied_with(self, other: Entry) -> bool {
        self.0 == other.0 && self.1 >> 32 == other.1 >> 32 && self.1 >> 32 & 1 == 1
    }
}

#[derive(Default)]
pub struct Permutation {
    entries: Vec<Entry>,
    has_long_keys: bool,
    /// `entries` is made of sorted runs of this length, once the first `done` are. Zero before that.
    run_length: usize,
    done: usize,
    /// While runs are merged in pairs: the result, and how much of the present pair's first is in it.
    merged: Vec<Entry>,
    taken_left: usize,
    key: Key,
}

impl Permutation {
    /// What it takes for each row.
    pub const ROW_BYTES: usize = 2 * size_of::<Entry>();

    /// For the row after the last.
    pub fn push(&mut self, order: &Order, row: &[Value]) {
        self.key.clear();
        let mut goes_on = false;
        for (order, value) in order.0.iter().zip(row) {
            goes_on = self.key.len() >= PREFIX_BYTES;
            if let Value::Array(_) | Value::Record(_) | Value::Jsonb(_) = value {
                // Their keys take long to make. This lies between the two places of NULL.
                self.key.push(0x80);
                goes_on = true;
            }
            if goes_on {
                break;
            }
            value.write_key(*order, &mut self.key);
        }
        goes_on |= self.key.len() > PREFIX_BYTES;
        let (mut bytes, length) = ([0; 32], self.key.len().min(PREFIX_BYTES));
        bytes[..length].copy_from_slice(&self.key[..length]);
        bytes[PREFIX_BYTES] = goes_on.into();
        let number = u32::try_from(self.entries.len()).expect("a node's memory holds fewer rows");
        let [high, low] = [0, 1].map(|half| u128::from_be_bytes(bytes.as_chunks().0[half]));
        self.entries.push(Entry(high, low | u128::from(number)));
        self.has_long_keys |= goes_on;
    }

    /// The number of the row in this place, once they are sorted.
    #[inline]
    pub fn get(&self, place: usize) -> Option<usize> {
        self.entries.get(place).map(|entry| entry.number())
    }

    pub fn clear(&mut self) {
        self.entries.clear();
        (self.has_long_keys, self.run_length, self.done) = (false, 0, 0);
    }

    pub fn recycle(&mut self) {
        self.clear();
        recycle(&mut self.entries);
        (self.merged, self.taken_left, self.key) = Default::default();
    }

    /// Sorts a little further: a merge sort, bottom up. Returns whether all is in order.
    pub fn sort_some(&mut self, order: &Order, rows: &Rows) -> bool {
        if !self.has_long_keys {
            return self.sort_some_by(STEP_ROWS, Entry::cmp);
        }
        self.sort_some_by(SLOW_STEP_ROWS, |left, right| match left.is_tied_with(*right) {
            true => {
                let [one, other] = [left, right].map(|entry| rows.row(entry.number()));
                order.compare(one, other).then(left.cmp(right))
            }
            false => left.cmp(right),
        })
    }

    fn sort_some_by(&mut self, step: usize, compare: impl Fn(&Entry, &Entry) -> Ordering) -> bool {
        let Permutation { entries, run_length, done, merged, taken_left, .. } = self;
        let count = entries.len();
        if *run_length == 0 {
            let end = count.min(*done + step);
            entries[*done..end].sort_unstable_by(compare);
            (*run_length, *done) = if end == count { (step, 0) } else { (0, end) };
        } else if *run_length < count {
            let pair = &entries[*done..count.min(*done + 2 * *run_length)];
            let (first, second) = pair.split_at(pair.len().min(*run_length));
            let (mut left, mut right) = (*taken_left, merged.len() - *done - *taken_left);
            // Input often comes in order.
            let overlap =
                second.first().is_some_and(|it| compare(&first[first.len() - 1], it).is_gt());
            let goal = merged.len() + 4 * step;
            while overlap && left < first.len() && right < second.len() {
                if merged.len() == goal {
                    *taken_left = left;
                    return false;
                }
                let is_left = compare(&first[left], &second[right]).is_le();
                merged.push(*if is_left { &first[left] } else { &second[right] });
                (left, right) = (left + usize::from(is_left), right + usize::from(!is_left));
            }
            merged.extend_from_slice(&first[left..]);
            merged.extend_from_slice(&second[right..]);
            (*done, *taken_left) = (merged.len(), 0);
            if *done == count {
                std::mem::swap(entries, merged);
                merged.clear();
                (*run_length, *done) = (2 * *run_length, 0);
            }
        }
        *run_length >= count
    }
}
