//! What a hot row's increments add up to, so that no read and no install walks them all.
//!
//! All of it follows from the row's versions, and is made when it is first needed. So it does not matter how those came here:
//! by installs, with a page that moved, from the stores or as a copy.

use std::fmt;
use std::sync::{Mutex, OnceLock};

use tidepool_base::{Change, Edit, Edits, Row, Timestamp};

use crate::history::{Version, row_after};

/// A read at a snapshot adds up no more increments than lie between two subtotals.
const LEAST_VERSIONS_PER_SUBTOTAL: usize = 64;
/// Those of a wide row lie further apart.
const MOST_BYTES_PER_VERSION: usize = 16;

#[derive(Default)]
pub struct Sums(OnceLock<Box<Known>>);

struct Known {
    newest: Option<Row>,
    /// The last version that is no increment.
    last_whole: Timestamp,
    /// A bit for each column that an increment has set. Columns that share one only make for a walk.
    set_columns: u64,
    /// The row as of some of its versions, in order.
    subtotals: Mutex<Vec<(Timestamp, Row)>>,
}

impl Clone for Sums {
    fn clone(&self) -> Sums {
        Sums::default()
    }
}

impl fmt::Debug for Sums {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Sums")
    }
}

impl Sums {
    fn known(&self, base: Option<&[u8]>, versions: &[Version]) -> &Known {
        self.0.get_or_init(|| {
            let mut known = Box::new(Known {
                newest: owned_row_after(base, versions),
                last_whole: Timestamp::ZERO,
                set_columns: 0,
                subtotals: Mutex::default(),
            });
            versions.iter().for_each(|version| known.note(version));
            known
        })
    }

    pub fn newest(&self, base: Option<&[u8]>, versions: &[Version]) -> Option<&[u8]> {
        self.known(base, versions).newest.as_deref()
    }

    /// The row after the first `count` versions.
    pub fn earlier(&self, base: Option<&[u8]>, versions: &[Version], count: usize) -> Option<Row> {
        let wanted = &versions[..count];
        if count <= LEAST_VERSIONS_PER_SUBTOTAL {
            return owned_row_after(base, wanted);
        }
        let mut subtotals = self.known(base, versions).subtotals.lock().expect("no sum panics");
        loop {
            let usable = subtotals.partition_point(|(at, _)| *at <= wanted[count - 1].timestamp);
            let (start, rest) = match subtotals[..usable].last() {
                Some((at, row)) => {
                    (Some(&row[..]), &wanted[wanted.partition_point(|it| it.timestamp <= *at)..])
                }
                None => (base, wanted),
            };
            let step = LEAST_VERSIONS_PER_SUBTOTAL
                .max(start.map_or(0, <[u8]>::len) / MOST_BYTES_PER_VERSION);
            let subtotal = rest
                .get(..step)
                .and_then(|next| Some((next[step - 1].timestamp, owned_row_after(start, next)?)));
            match subtotal {
                Some(subtotal) => subtotals.insert(usable, subtotal),
                None => return owned_row_after(start, rest),
            }
        }
    }

    /// For a version that is about to go in before the `later` ones.
    pub fn add(&mut self, version: &Version, later: &[Version]) {
        let Some(known) = self.0.get_mut() else { return };
        let subtotals = known.subtotals();
        subtotals.truncate(subtotals.partition_point(|(at, _)| *at < version.timestamp));
        let newest = match &version.change {
            _ if version.timestamp < known.last_whole => return,
            Change::Edit(edits) => (known.lasting_edits(edits, later).zip(known.newest.as_ref()))
                .and_then(|(edits, row)| Edit::apply_all(&edits, row)),
            _ => None,
        };
        known.note(version);
        known.newest = newest;
        if known.newest.is_none() {
            *self = Sums::default();
        }
    }

    /// For versions that have become part of the base.
    pub fn forget_through(&mut self, timestamp: Timestamp) {
        if let Some(known) = self.0.get_mut() {
            known.subtotals().retain(|(at, _)| *at > timestamp);
        }
    }
}

impl Known {
    fn subtotals(&mut self) -> &mut Vec<(Timestamp, Row)> {
        self.subtotals.get_mut().expect("no sum panics")
    }

    fn note(&mut self, version: &Version) {
        match &version.change {
            Change::Edit(edits) => {
                let set = edits.iter().filter(|edit| edit.amount().is_none());
                set.for_each(|edit| self.set_columns |= bit(edit));
            }
            _ => self.last_whole = self.last_whole.max(version.timestamp),
        }
    }

    /// Those of an increment's edits that still show after the `later` increments, if they can be made after those just as well.
    fn lasting_edits(&self, edits: &Edits, later: &[Version]) -> Option<Edits> {
        let mut lasting = edits.clone();
        let commutes = |edit: &Edit| edit.amount().is_some() && self.set_columns & bit(edit) == 0;
        for version in later {
            if lasting.iter().all(commutes) {
                break;
            }
            count_work(1);
            let Change::Edit(later) = &version.change else { return None };
            for edit in later {
                let is_set = |own: &Edit| own.column() == edit.column() && own.amount().is_none();
                match edit {
                    Edit::Set { column, .. } => lasting.retain(|own| own.column() != *column),
                    Edit::Add { .. } if lasting.iter().any(is_set) => return None,
                    Edit::Add { .. } => {}
                }
            }
        }
        Some(lasting)
    }
}

fn owned_row_after(base: Option<&[u8]>, versions: &[Version]) -> Option<Row> {
    row_after(base, versions).map(|row| Row::from(row.into_owned()))
}

fn bit(edit: &Edit) -> u64 {
    1 << (edit.column() % 64)
}

#[cfg(not(test))]
pub fn count_work(_versions: usize) {}

#[cfg(test)]
pub use tests::count_work;

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use tidepool_base::Field;

    use super::*;
    use crate::history::History;

    thread_local!(static WORK: Cell<usize> = const { Cell::new(0) });

    pub fn count_work(versions: usize) {
        WORK.set(WORK.get() + versions);
    }

    fn row(sum: i64, stamp: i64) -> Row {
        Row::from_iter([Field::Integer(sum), Field::Integer(stamp)])
    }

    /// Adds one to the first column, and sets the second to its timestamp.
    fn increment(at: u64) -> Version {
        let value = Row::from_iter([Field::Integer(at as i64)]);
        let edits = [Edit::Add { column: 0, amount: 1.into() }, Edit::Set { column: 1, value }];
        let change = Change::Edit(edits.into_iter().collect());
        Version { timestamp: Timestamp(at), change, saved: false }
    }

    #[test]
    fn a_row_that_has_moved_is_not_added_up_for_each_read_or_install() {
        let (base, mut history) = (row(0, 0), History::default());
        (1..=20_000).for_each(|it| _ = history.insert(increment(2 * it)));
        let bytes = postcard::to_stdvec(&history).unwrap();
        let mut history: History = postcard::from_bytes(&bytes).unwrap();
        WORK.set(0);
        for it in 1..=1000 {
            assert_eq!(*history.row_after(Some(&base), 20_000).unwrap(), *row(20_000, 40_000));
            let count = 20 * it - 7;
            let found = history.row_after(Some(&base), count as usize).unwrap();
            assert_eq!(*found, *row(count, 2 * count));
        }
        for it in 1..=1000 {
            history.insert(increment(2 * it + 1));
            let found = history.row_after(Some(&base), history.versions().len()).unwrap();
            assert_eq!(*found, *row(20_000 + it as i64, 40_000));
        }
        assert!(WORK.get() < 150_000, "{} versions were looked at", WORK.get());
    }

    #[test]
    fn sums_are_those_of_the_versions_whatever_comes_and_goes() {
        let (mut base, mut history, mut pruned) = (Some(row(0, 0)), History::default(), 0);
        let mut state = 1u64;
        let mut below = |limit: u64| {
            state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            (state >> 33) % limit
        };
        for step in 0..20_000 {
            let at = (pruned + 1).max((step + 400) - below(400));
            let change = match below(1500) {
                0 => Change::Delete,
                1..=3 => Change::Put(row(7, 7)),
                4..=9 => Change::Edit([Edit::Add { column: 1, amount: 1.into() }].into()),
                _ => increment(at).change,
            };
            history.insert(Version { change, ..increment(at) });
            let length = history.versions().len();
            for count in [length, below(length as u64 + 1) as usize] {
                let expected = row_after(base.as_deref(), &history.versions()[..count]);
                assert_eq!(history.row_after(base.as_deref(), count), expected);
            }
            if below(500) == 0 {
                let count = 1 + below(length as u64) as usize;
                pruned = history.versions()[count - 1].timestamp.0;
                base = history.row_after(base.as_deref(), count).map(|row| Row::from(&*row));
                history.forget_first(count);
            }
        }
    }
}
