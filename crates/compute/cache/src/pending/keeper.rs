//! A keeper's side: it holds pending writes, and the logs, until pages are known to have them.
//!
//! Once the cluster is open it *drains* them. A *walk* goes through a stretch of its keys, and sends an
//! [`Action::Drain`] to the leaf of each that is left. Whichever leaf runs that has had its writes, and says so.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use tidepool_base::{KeyRange, Timestamp, TreeId, planted};

use super::kept::Kept;
use super::writes::PendingWrites;
use crate::marks::Checkpoints;
use crate::message::Action;

/// Each has one page loaded at a time, at the pace of that page's home.
const MOST_WALKS_IN_FLIGHT: usize = 128;

#[derive(Default)]
pub struct Keeper {
    trees: BTreeMap<TreeId, Kept>,
    memory_bytes: usize,
    /// Each with the places that it has yet to pass. There are none until the drain begins.
    walks: Vec<(TreeId, Range<usize>)>,
    resting: VecDeque<usize>,
    in_flight: usize,
}

impl Keeper {
    pub fn is_empty(&self) -> bool {
        self.trees.is_empty()
    }

    /// A walk that is still on its way will want an answer to be handled.
    pub fn is_idle(&self) -> bool {
        self.is_empty() && self.in_flight == 0
    }

    pub fn memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    pub fn writes_left(&self) -> usize {
        self.trees.values().map(Kept::left).sum()
    }

    pub fn keep(&mut self, checkpoints: &mut Checkpoints, tree: TreeId, writes: &PendingWrites) {
        assert!(self.walks.is_empty(), "a write is pending after its recovery");
        if self.is_empty() && !planted!(log_trimmed_past_pending_write) {
            checkpoints.hold(Timestamp::ZERO);
        }
        let kept = self.trees.entry(tree).or_default();
        self.memory_bytes -= kept.memory_bytes();
        kept.add(writes);
        self.memory_bytes += kept.memory_bytes();
    }

    pub fn spans(&mut self) -> Vec<(TreeId, KeyRange)> {
        self.trees.iter_mut().map(|(&tree, kept)| (tree, kept.span())).collect()
    }

    pub fn within(&mut self, tree: TreeId, range: &KeyRange) -> Vec<PendingWrites> {
        self.trees.get_mut(&tree).map(|kept| kept.within(range)).unwrap_or_default()
    }

    /// Returns whether those were its last of the tree.
    pub fn note_taken(
        &mut self,
        checkpoints: &mut Checkpoints,
        tree: TreeId,
        range: &KeyRange,
    ) -> bool {
        let Some(kept) = self.trees.get_mut(&tree) else { return false };
        kept.note_taken(range);
        let is_drained = kept.left() == 0;
        if is_drained {
            self.remove(checkpoints, tree);
        }
        is_drained
    }

    fn remove(&mut self, checkpoints: &mut Checkpoints, tree: TreeId) -> Kept {
        let kept = self.trees.remove(&tree).expect("it keeps writes of the tree");
        self.memory_bytes -= kept.memory_bytes();
        if self.is_empty() && !planted!(log_trimmed_past_pending_write) {
            // The last page to take some may have reported already, as when a dirty page changes hands.
            checkpoints.handed_over.push(Timestamp::ZERO);
        }
        kept
    }

    pub fn give_up(&mut self, checkpoints: &mut Checkpoints) -> Vec<(TreeId, PendingWrites)> {
        let trees = Vec::from_iter(self.trees.keys().copied());
        trees.into_iter().map(|it| (it, self.remove(checkpoints, it).into_writes())).collect()
    }

    pub fn can_walk(&self) -> bool {
        let has_turn = !self.resting.is_empty() && self.in_flight < MOST_WALKS_IN_FLIGHT;
        !self.is_empty() && (self.walks.is_empty() || has_turn)
    }

    /// The next step of some walk.
    pub fn walk(&mut self) -> Option<(TreeId, Action)> {
        if self.walks.is_empty() {
            for (&tree, kept) in &mut self.trees {
                let end = kept.places(&KeyRange::default()).end;
                let length = end.div_ceil(MOST_WALKS_IN_FLIGHT);
                let stretch = |start| (tree, start..end.min(start + length));
                self.walks.extend((0..end).step_by(length).map(stretch));
            }
            self.resting.extend(0..self.walks.len());
        }
        while self.in_flight < MOST_WALKS_IN_FLIGHT {
            let walk = self.resting.pop_front()?;
            let (tree, places) = &mut self.walks[walk];
            if let Some(key) = self.trees.get(tree).and_then(|kept| kept.next_key(places)) {
                self.in_flight += 1;
                return Some((*tree, Action::Drain { key, walk }));
            }
        }
        None
    }

    pub fn end_step(&mut self, walk: usize) {
        self.in_flight -= 1;
        self.resting.push_back(walk);
    }
}
