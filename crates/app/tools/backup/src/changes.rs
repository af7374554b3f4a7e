//! The net effect of many commits: one change for each key.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use rustc_hash::FxHashMap;
use tidepool_base::{Change, Edit, Edits, is_intent};
use tidepool_txn::RowKey;

use crate::Error;
use crate::archive::{File, Series};

/// For a few, which are looked at meanwhile.
#[derive(Default)]
pub(crate) struct Changes {
    pub by_key: BTreeMap<RowKey, Change>,
}

/// For many. Sorting them at the end takes a fraction of the time of keeping them in order.
#[derive(Default)]
pub(crate) struct Draft {
    writes: Vec<(RowKey, Change)>,
    pub bytes: usize,
    has_intents: bool,
    /// Whether each key of the first `indexed` writes has an intent. It is filled only once that matters.
    keys: FxHashMap<RowKey, bool>,
    indexed: usize,
}

/// A log adds to a row that is gone, or to a field that is no number.
pub(crate) struct Senseless;

impl Senseless {
    pub fn in_segment(self, series: &Series, number: u64) -> Error {
        series.damaged(File::Log(number), "adds to what is no number")
    }
}

impl Changes {
    pub fn add(&mut self, row: RowKey, change: Change) -> Result<(), Senseless> {
        match self.by_key.entry(row) {
            Entry::Vacant(entry) => _ = entry.insert(change),
            Entry::Occupied(mut entry) => {
                *entry.get_mut() = combine(entry.get(), change).ok_or(Senseless)?
            }
        }
        Ok(())
    }
}

pub(crate) fn writes_intent(change: &Change) -> bool {
    matches!(change, Change::Put(row) if is_intent(row))
}

impl Draft {
    /// An intent and another change of its key must be written one after the other.
    pub fn has_room_for(&mut self, row: &RowKey, change: &Change) -> bool {
        if !self.has_intents && !writes_intent(change) {
            return true;
        }
        let rest = &self.writes[std::mem::replace(&mut self.indexed, self.writes.len())..];
        self.keys.extend(rest.iter().map(|(row, change)| (row.clone(), writes_intent(change))));
        self.keys.get(row).is_none_or(|has_intent| !has_intent && !writes_intent(change))
    }

    pub fn add(&mut self, row: RowKey, change: Change) {
        self.bytes += size_bytes(&row, &change);
        self.has_intents |= writes_intent(&change);
        self.writes.push((row, change));
    }

    /// One change for each key, in their order. It is empty afterwards.
    pub fn take_net(&mut self) -> Result<Vec<(RowKey, Change)>, Senseless> {
        let mut writes = std::mem::take(self).writes;
        let prefix = |key: &[u8]| {
            let (mut bytes, length) = ([0; 16], key.len().min(16));
            bytes[..length].copy_from_slice(&key[..length]);
            u128::from_be_bytes(bytes)
        };
        let places =
            writes.iter().enumerate().map(|(at, (row, _))| (row.tree, prefix(&row.key), at));
        let mut order = Vec::from_iter(places);
        order.sort_unstable_by(|one, other| {
            let rest = |at: usize| (&writes[at].0.key, at);
            (one.0, one.1).cmp(&(other.0, other.1)).then_with(|| rest(one.2).cmp(&rest(other.2)))
        });
        let mut all = Vec::<(RowKey, Change)>::with_capacity(writes.len());
        for (tree, _, at) in order {
            let (row, change) = &mut writes[at];
            let change = std::mem::replace(change, Change::Delete);
            match all.last_mut().filter(|last| last.0 == *row) {
                Some((_, earlier)) => *earlier = combine(earlier, change).ok_or(Senseless)?,
                None => all.push((RowKey { tree, key: std::mem::take(&mut row.key) }, change)),
            }
        }
        writes.clear();
        self.writes = writes;
        Ok(all)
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
    fn sorting_at_the_end_comes_to_the_same_as_merging_one_by_one() {
        let write = |number: usize| {
            let mut key = vec![0; number % 5 * 8];
            key.extend(std::iter::repeat_n((number % 7) as u8, number % 3));
            let row = RowKey { tree: TreeId(2000 + number as u64 % 2), key: key[..].into() };
            match number < 210 || number.is_multiple_of(11) {
                true => (row, Change::Put(Row::from_iter([Field::Integer(number as i64)]))),
                false => (row, Change::Edit([Edit::Add { column: 0, amount: 1.into() }].into())),
            }
        };
        let (mut draft, mut changes) = (Draft::default(), Changes::default());
        for (row, change) in (0..2000).map(write) {
            draft.add(row.clone(), change.clone());
            assert!(changes.add(row, change).is_ok());
        }
        assert_eq!(draft.take_net().ok(), Some(Vec::from_iter(changes.by_key)));
    }

    #[test]
    fn a_part_is_within_its_size_or_has_one_change() {
        let value = |bytes| Row::from_iter([Field::Bytes(&vec![0; bytes])]);
        let set = |bytes| Change::Edit([Edit::Set { column: 0, value: value(bytes) }].into());
        let changes = (0..).map(row).zip([300, 300, 300, 5000, 1].map(set));
        assert_eq!(Vec::from_iter(parts(changes, 1000).map(|part| part.len())), [2, 1, 1, 1]);
    }
}
