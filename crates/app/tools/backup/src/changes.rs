//! The net effect of many commits: one change for each key.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use tidepool_base::{Change, Edit, Edits};
use tidepool_txn::RowKey;

use crate::Error;
use crate::archive::{File, Series};

#[derive(Default)]
pub(crate) struct Changes {
    pub by_key: BTreeMap<RowKey, Change>,
    /// Of all that was added, though it may have been merged since.
    pub added_bytes: usize,
    has_intents: bool,
}

/// A log adds to a row that is gone, or to a field that is no number.
pub(crate) struct Senseless;

impl Senseless {
    pub fn in_segment(self, series: &Series, number: u64) -> Error {
        series.damaged(File::Log(number), "adds to what is no number")
    }
}

impl Changes {
    /// Whether it may be added. An intent and another change of its key must be written one after the other.
    pub fn has_room_for(&self, row: &RowKey, change: &Change) -> bool {
        let is_intent = |change| crate::large::intent_of(change).is_some();
        !self.has_intents && !is_intent(change)
            || self.by_key.get(row).is_none_or(|earlier| !is_intent(earlier) && !is_intent(change))
    }

    /// In place of any earlier change of its key.
    pub fn set(&mut self, row: RowKey, change: Change) {
        self.added_bytes += size_bytes(&row, &change);
        self.by_key.insert(row, change);
    }

    pub fn add(&mut self, row: RowKey, change: Change) -> Result<(), Senseless> {
        self.added_bytes += size_bytes(&row, &change);
        self.has_intents |= crate::large::intent_of(&change).is_some();
        match self.by_key.entry(row) {
            Entry::Vacant(entry) => _ = entry.insert(change),
            Entry::Occupied(mut entry) => {
                *entry.get_mut() = combine(entry.get(), change).ok_or(Senseless)?
            }
        }
        Ok(())
    }
}

/// At least what it takes in a commit.
pub(crate) fn size_bytes(row: &RowKey, change: &Change) -> usize {
    let contents = match change {
        Change::Put(row) => row.len(),
        Change::Delete => 0,
        Change::Edit(edits) => edits.iter().map(|edit| 32 + edit.heap_bytes()).sum(),
    };
    64 + row.key.len() + contents
}

/// Cuts changes, in their order, into parts of at most `bytes`, or of one change.
pub(crate) fn parts(
    changes: impl IntoIterator<Item = (RowKey, Change)>,
    bytes: usize,
) -> impl Iterator<Item = Vec<(RowKey, Change)>> {
    let mut changes = changes.into_iter().peekable();
    std::iter::from_fn(move || {
        let mut part = vec![changes.next()?];
        let mut size = size_bytes(&part[0].0, &part[0].1);
        let mut fits = |(row, change): &(RowKey, Change)| {
            size += size_bytes(row, change);
            size <= bytes
        };
        part.extend(std::iter::from_fn(|| changes.next_if(&mut fits)));
        Some(part)
    })
}

/// The one change that does what these two do in turn.
fn combine(earlier: &Change, later: Change) -> Option<Change> {
    let Change::Edit(edits) = later else { return Some(later) };
    match earlier {
        Change::Put(row) => Edit::apply_all(&edits, row).map(Change::Put),
        Change::Delete => None,
        Change::Edit(earlier) => {
            let mut net = earlier.clone();
            edits.into_iter().try_for_each(|edit| merge(&mut net, edit))?;
            Some(Change::Edit(net))
        }
    }
}

/// Leaves each column with one edit, unless its additions are too large to be summed.
fn merge(net: &mut Edits, edit: Edit) -> Option<()> {
    let column = edit.column();
    match (net.iter_mut().rfind(|last| last.column() == column), edit) {
        (Some(Edit::Set { value, .. }), Edit::Add { amount, .. }) => {
            *value = Edit::apply_all(&[Edit::Add { column: 0, amount }], value)?;
        }
        (_, set @ Edit::Set { .. }) => {
            net.retain(|earlier| earlier.column() != column);
            net.push(set);
        }
        (_, add) => add.append_to(net),
    }
    Some(())
}

#[cfg(test)]
mod tests {
    use tidepool_base::{Field, Row, TreeId};

    use super::*;

    fn row(number: u8) -> RowKey {
        RowKey { tree: TreeId(2000), key: [number][..].into() }
    }

    #[test]
    fn a_column_that_is_set_and_added_to_in_turn_has_one_edit() {
        let set = |to| Edit::Set { column: 3, value: Row::from_iter([Field::Integer(to)]) };
        let add = Edit::Add { column: 3, amount: 25.into() };
        let mut changes = Changes::default();
        for edit in [add.clone(), set(7), add.clone(), set(0), add.clone(), add] {
            assert!(changes.add(row(1), Change::Edit([edit].into())).is_ok());
        }
        assert_eq!(changes.by_key[&row(1)], Change::Edit([set(50)].into()));
    }

    #[test]
    fn a_part_is_within_its_size_or_has_one_change() {
        let value = |bytes| Row::from_iter([Field::Bytes(&vec![0; bytes])]);
        let set = |bytes| Change::Edit([Edit::Set { column: 0, value: value(bytes) }].into());
        let changes = (0..).map(row).zip([300, 300, 300, 5000, 1].map(set));
        assert_eq!(Vec::from_iter(parts(changes, 1000).map(|part| part.len())), [2, 1, 1, 1]);
    }
}
