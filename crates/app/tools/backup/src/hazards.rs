//! Which of its keys a standby's turn may lock *ahead*, while earlier turns are under way. The others are *late*: its commit claims them.
//!
//! **Invariant:** no lock that is taken ahead is in the way of an unfinished earlier turn. So none waits for a later one, and each
//! increment is reserved on a row of the form that it will be added to.

use std::collections::{BTreeMap, VecDeque};
use std::hash::{BuildHasher, Hash, Hasher};

use rustc_hash::{FxBuildHasher, FxHashMap, FxHasher};
use tidepool_base::{Amount, Change, Edit, Key, TreeId};
use tidepool_catalog::LiveTrees;
use tidepool_txn::RowKey;

use crate::turns::TURNS_AT_ONCE;

const WINDOW: u64 = TURNS_AT_ONCE as u64;
/// Fewer new rows are not worth a gap.
const LEAST_APPENDED_ROWS: usize = 256;
/// Escrow keeps increments apart that could overflow together. Smaller ones do so only on a number that is at the very end of its
/// range, and the later turn then gives way when its patience ends.
const MOST_SHARED_AMOUNT: i64 = 1 << 50;

/// What a change has to do with those of other turns.
#[derive(Clone, Copy)]
pub(crate) struct Trace {
    /// A hash. Two keys that share it are only late more often.
    key: u64,
    /// Edits of one shape share their row, as increments do on any cluster: the columns that they add to, and those that they set.
    shape: Option<u64>,
}

impl Trace {
    pub fn of((row, change): &(RowKey, Change)) -> Trace {
        let shape = if let Change::Edit(edits) = change { shape_of(edits) } else { None };
        Trace { key: FxBuildHasher.hash_one(row), shape }
    }
}

fn shape_of(edits: &[Edit]) -> Option<u64> {
    let mut hasher = FxHasher::default();
    for (index, edit) in edits.iter().enumerate() {
        let is_huge = edit
            .amount()
            .is_some_and(|it| it.units().abs() > Amount::from(MOST_SHARED_AMOUNT).units());
        if is_huge || edits[..index].iter().any(|it| it.column() == edit.column()) {
            return None;
        }
        (edit.column(), edit.amount().is_some()).hash(&mut hasher);
    }
    Some(hasher.finish())
}

#[derive(Clone, Copy)]
enum Lock {
    Ahead,
    /// Late, and claimed as one with its neighbours.
    InGap,
    Late,
}

struct Use {
    shape: Option<u64>,
    last_turn: u64,
    /// The first turn that may lock it ahead in that shape.
    free_from: u64,
}

#[derive(Default)]
struct Tail {
    /// The greatest that any turn has written.
    last_key: Key,
    /// The turns that claim a gap, each with its first key.
    gaps: VecDeque<(u64, Key)>,
}

#[derive(Default)]
pub(crate) struct Hazards {
    uses: FxHashMap<u64, Use>,
    tails: BTreeMap<TreeId, Tail>,
}

impl Hazards {
    /// For each turn in order. Returns how many may be locked ahead.
    pub fn put_late_ones_last(
        &mut self,
        turn: u64,
        changes: &mut Vec<(RowKey, Change)>,
        traces: &[Trace],
        trees: &LiveTrees,
    ) -> usize {
        if turn.is_multiple_of(WINDOW) {
            self.uses.retain(|_, it| it.last_turn + WINDOW > turn);
            self.tails.retain(|&tree, _| trees.is_named(tree));
        }
        let mut locks = Vec::from_iter(traces.iter().map(|it| self.note_use(turn, *it)));
        let mut rest = &mut locks[..];
        for of_tree in changes.chunk_by(|one, next| one.0.tree == next.0.tree) {
            let own = rest.split_off_mut(..of_tree.len()).expect("each change has a trace");
            match of_tree[0].0.tree {
                tree if trees.is_named(tree) => {
                    self.tails.entry(tree).or_default().append(turn, of_tree, own)
                }
                // A load's rows are left to the commit, which claims whole gaps for them.
                _ => own.fill(Lock::Late),
            }
        }
        // A gap goes before the late rows below it, or they would be taken for a part of it.
        let (mut ahead, mut in_gaps, mut late) =
            (Vec::with_capacity(changes.len() + 3), Vec::new(), Vec::new());
        for (change, lock) in changes.drain(..).zip(locks) {
            match lock {
                Lock::Ahead => ahead.push(change),
                Lock::InGap => in_gaps.push(change),
                Lock::Late => late.push(change),
            }
        }
        let count = ahead.len();
        ahead.extend(in_gaps.into_iter().chain(late));
        *changes = ahead;
        count
    }

    fn note_use(&mut self, turn: u64, Trace { key, shape }: Trace) -> Lock {
        let Some(earlier) = self.uses.get_mut(&key) else {
            self.uses.insert(key, Use { shape, last_turn: turn, free_from: 0 });
            return Lock::Ahead;
        };
        if shape.is_none() || shape != earlier.shape {
            earlier.free_from = earlier.last_turn + WINDOW;
        }
        (earlier.shape, earlier.last_turn) = (shape, turn);
        if turn < earlier.free_from { Lock::Late } else { Lock::Ahead }
    }
}

impl Tail {
    /// Rows with rising ids would all be locked on one leaf, one by one. So the commit claims them as one gap, and later turns keep out of that.
    fn append(&mut self, turn: u64, changes: &[(RowKey, Change)], locks: &mut [Lock]) {
        while self.gaps.pop_front_if(|gap| gap.0 + WINDOW <= turn).is_some() {}
        let below = |key: &Key| changes.partition_point(|it| it.0.key < *key);
        let above = below(&self.last_key.successor());
        let is_gap = !self.last_key.is_empty()
            && changes.len() - above >= LEAST_APPENDED_ROWS
            && changes[above..].iter().all(|it| matches!(it.1, Change::Put(_)));
        if let Some((last, _)) = changes[above..].last() {
            self.last_key.clone_from(&last.key);
        }
        if let Some((_, start)) = self.gaps.front() {
            locks[below(start)..].fill(Lock::Late);
        }
        if is_gap {
            self.gaps.push_back((turn, changes[above].0.key.clone()));
            locks[above..].fill(Lock::InGap);
        }
    }
}

#[cfg(test)]
mod tests {
    use tidepool_base::Row;

    use super::*;

    const TREE: TreeId = tidepool_catalog::TRANSACTION_NUMBERS;

    /// For each turn, the keys that it leaves to its commit, in the order in which that has them.
    fn late_keys(turns: impl IntoIterator<Item = Vec<(u16, Change)>>) -> Vec<Vec<u16>> {
        let mut hazards = Hazards::default();
        let keyed = |(key, change): (u16, _)| {
            (RowKey { tree: TREE, key: key.to_be_bytes()[..].into() }, change)
        };
        let late = |(turn, changes): (u64, Vec<_>)| {
            let mut changes = Vec::from_iter(changes.into_iter().map(keyed));
            let traces = Vec::from_iter(changes.iter().map(Trace::of));
            let ahead =
                hazards.put_late_ones_last(turn, &mut changes, &traces, &LiveTrees::default());
            assert_eq!(changes.len(), traces.len());
            changes[ahead..]
                .iter()
                .map(|it| u16::from_be_bytes([it.0.key[0], it.0.key[1]]))
                .collect()
        };
        (1..).zip(turns).map(late).collect()
    }

    fn add(amount: i64) -> Change {
        Change::Edit([Edit::Add { column: 1, amount: amount.into() }].into())
    }

    fn late_turns(changes: impl IntoIterator<Item = Change>) -> usize {
        late_keys(changes.into_iter().map(|it| vec![(7, it)])).concat().len()
    }

    #[test]
    fn only_edits_of_one_shape_share_a_row() {
        let set = Change::Edit([Edit::Set { column: 1, value: Row::new() }].into());
        let adds = || vec![add(5); 3 * TURNS_AT_ONCE];
        assert_eq!(late_turns(adds()), 0);
        assert_eq!(late_turns(vec![Change::Put(Row::new()); 3]), 2);
        for other in [Change::Put(Row::new()), set, add(i64::MAX)] {
            assert_eq!(late_turns([vec![other.clone()], adds()].concat()), TURNS_AT_ONCE - 1);
            assert_eq!(late_turns([adds(), vec![other]].concat()), 1);
        }
    }

    #[test]
    fn rising_keys_are_a_gap_in_which_no_later_turn_locks_ahead() {
        let puts =
            |keys: &[u16]| Vec::from_iter(keys.iter().map(|&key| (key, Change::Put(Row::new()))));
        let even = |from: u16| Vec::from_iter((from..from + 600).step_by(2));
        let turns =
            [even(1000), even(2000), [vec![1001, 2001], even(3000)].concat(), vec![1003, 2003]];
        let expected = [vec![], even(2000), [even(3000), vec![2001]].concat(), vec![2003]];
        assert_eq!(late_keys(turns.map(|it| puts(&it))), expected);
    }
}
