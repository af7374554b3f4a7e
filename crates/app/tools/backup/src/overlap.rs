//! Which of a turn's keys may be locked ahead, while the turns before it are under way.
//!
//! **Invariant:** no lock that is taken ahead is in the way of an unfinished earlier turn. So none waits for a later one.
//! Only the pace depends on this: turns commit in order whatever they have locked.

use std::collections::{BTreeMap, VecDeque};
use std::hash::{BuildHasher, Hasher};
use std::ops::RangeInclusive;

use rustc_hash::{FxBuildHasher, FxHashMap, FxHasher};
use tidepool_base::{Change, Key, TreeId};
use tidepool_txn::RowKey;

/// Locking takes up to three times as long as committing. With more at once, only more keys would be late.
pub(crate) const TURNS_AT_ONCE: usize = 5;
/// Fewer are locked sooner one by one, ahead.
const LEAST_APPENDED_ROWS: usize = 256;

type Write = (RowKey, Change);

#[derive(Clone, Default)]
pub(crate) struct Overlaps {
    /// By a key's hash.
    last_writes: FxHashMap<u64, LastWrite>,
    /// The highest key of each tree in the last turn that wrote any.
    tails: BTreeMap<TreeId, Key>,
    /// Each with the turn that claims it.
    gaps: VecDeque<(u64, RangeInclusive<RowKey>)>,
}

#[derive(Clone, Copy)]
struct LastWrite {
    turn: u64,
    /// If it was reserved ahead: see [`shape_of`].
    shape: Option<u32>,
}

#[derive(Clone, Copy)]
enum Locking {
    Ahead,
    /// By the commit, as one gap. Locks on each of these rows would all lie on the tree's last leaf.
    Appended,
    Late,
}

impl Overlaps {
    /// For when all turns so far have ended.
    pub fn forget_locks(&mut self) {
        *self = Overlaps { tails: std::mem::take(&mut self.tails), ..Overlaps::default() };
    }

    /// Takes a turn's changes by tree and key. Puts those first that may be locked ahead, and says how many they are.
    pub fn arrange(
        &mut self,
        turn: u64,
        changes: Vec<Write>,
        is_named: impl Fn(TreeId) -> bool,
    ) -> (Vec<Write>, usize) {
        let is_unfinished = |earlier: u64| turn - earlier < TURNS_AT_ONCE as u64;
        self.gaps.retain(|gap| is_unfinished(gap.0));
        if turn.is_multiple_of(TURNS_AT_ONCE as u64) {
            self.last_writes.retain(|_, last| is_unfinished(last.turn));
        }
        let (mut lockings, mut tails) = (Vec::with_capacity(changes.len()), BTreeMap::new());
        for of_tree in changes.chunk_by(|one, next| one.0.tree == next.0.tree) {
            let highest = &of_tree[of_tree.len() - 1].0;
            tails.insert(highest.tree, highest.key.clone());
            // A load fills a tree that has no name yet.
            let (others, appended) = match is_named(highest.tree) {
                true => self.split_off_appended(of_tree),
                false => of_tree.split_at(0),
            };
            let gaps = self.gaps.iter().map(|gap| &gap.1);
            let gaps = Vec::from_iter(gaps.filter(|gap| gap.start().tree == highest.tree));
            for (row, change) in others {
                let (hash, shape) = (FxBuildHasher.hash_one(row), shape_of(change));
                let admits = |last: &LastWrite| {
                    !is_unfinished(last.turn) || shape.is_some() && last.shape == shape
                };
                let needs_row = shape.is_none() && matches!(change, Change::Edit(_));
                let is_ahead = !needs_row
                    && self.last_writes.get(&hash).is_none_or(admits)
                    && !gaps.iter().any(|gap| gap.contains(row));
                self.last_writes
                    .insert(hash, LastWrite { turn, shape: shape.filter(|_| is_ahead) });
                lockings.push(if is_ahead { Locking::Ahead } else { Locking::Late });
            }
            lockings.extend(appended.iter().map(|_| Locking::Appended));
            self.gaps.extend(appended.first().map(|it| (turn, it.0.clone()..=highest.clone())));
        }
        if !tails.is_empty() {
            self.tails = tails;
        }

        let mut parts = [Vec::with_capacity(changes.len()), Vec::new(), Vec::new()];
        for (change, locking) in changes.into_iter().zip(lockings) {
            parts[locking as usize].push(change);
        }
        let [mut all, mut appended, late] = parts;
        let ahead = all.len();
        all.append(&mut appended);
        // A commit would first try to claim keys that ascend as a gap, in vain.
        all.extend(late.into_iter().rev());
        (all, ahead)
    }

    /// The second part is the rows beyond the last turn's, if those are most.
    fn split_off_appended<'a>(&self, of_tree: &'a [Write]) -> (&'a [Write], &'a [Write]) {
        let tail = self.tails.get(&of_tree[0].0.tree);
        let (below, beyond) = of_tree
            .split_at(of_tree.partition_point(|(row, _)| tail.is_none_or(|it| row.key <= *it)));
        let is_appended = beyond.len() >= LEAST_APPENDED_ROWS.max(below.len())
            && beyond.iter().all(|(_, change)| matches!(change, Change::Put(_)));
        if is_appended { (below, beyond) } else { (of_tree, &[]) }
    }
}

/// A hash of the columns that an increment adds to, and of those that it sets. Escrow admits alike ones side by side.
fn shape_of(change: &Change) -> Option<u32> {
    let Change::Edit(edits) = change else { return None };
    let mut hasher = FxHasher::default();
    for (index, edit) in edits.iter().enumerate() {
        if edits[..index].iter().any(|earlier| earlier.column() == edit.column()) {
            return None;
        }
        hasher.write_u32(u32::from(edit.column()) << 2 | 2 | u32::from(edit.amount().is_some()));
    }
    Some(hasher.finish() as u32)
}

#[cfg(test)]
mod tests {
    use tidepool_base::{Edit, Row};

    use super::*;

    /// The keys that are locked ahead, and the others.
    fn arrange(overlaps: &mut Overlaps, turn: u64, writes: &[(u32, Change)]) -> [Vec<u32>; 2] {
        let row = |key: u32| RowKey { tree: TreeId(2000), key: key.to_be_bytes()[..].into() };
        let changes = writes.iter().map(|(key, change)| (row(*key), change.clone())).collect();
        let (all, ahead) = overlaps.arrange(turn, changes, |_| true);
        let key = |(row, _): &Write| u32::from_be_bytes(row.key[..].try_into().unwrap());
        [&all[..ahead], &all[ahead..]].map(|part| part.iter().map(key).collect())
    }

    #[test]
    fn only_alike_increments_share_a_row_with_an_unfinished_turn() {
        let add = Edit::Add { column: 1, amount: 5.into() };
        let twice = Change::Edit([add.clone(), add.clone()].into_iter().collect());
        let set = Change::Edit([Edit::Set { column: 1, value: Row::new() }].into());
        let (add, overlaps) = (Change::Edit([add].into()), &mut Overlaps::default());
        let mut turn = |number, changes: [&Change; 4]| {
            arrange(overlaps, number, &Vec::from_iter((1..).zip(changes.map(Change::clone))))
        };
        assert_eq!(turn(1, [&add, &add, &Change::Delete, &twice]), [vec![1, 2, 3], vec![4]]);
        assert_eq!(turn(2, [&add, &set, &add, &twice]), [vec![1], vec![4, 3, 2]]);
        // A claim that has to wait may become an exclusive lock.
        assert_eq!(turn(3, [&add, &set, &add, &add]), [vec![1], vec![4, 3, 2]]);
        assert_eq!(turn(3 + TURNS_AT_ONCE as u64, [&set; 4]), [vec![1, 2, 3, 4], vec![]]);
    }

    #[test]
    fn no_straggler_is_locked_ahead_in_the_gap_of_an_unfinished_turn() {
        let overlaps = &mut Overlaps::default();
        let mut turn = |number, keys: &[u32]| {
            let puts = keys.iter().map(|&key| (key, Change::Put(Row::new())));
            arrange(overlaps, number, &Vec::from_iter(puts))
        };
        let appended = Vec::from_iter((100..2000).step_by(2));
        turn(1, &[10, 50]);
        let [ahead, others] = turn(2, &[&[10, 20], &appended[..]].concat());
        assert_eq!((ahead, others), (vec![20], [&appended[..], &[10]].concat()));
        assert_eq!(turn(3, &[30, 1001, 2001]), [vec![30, 2001], vec![1001]]);
    }
}
