//! The installs of a replay, tree by tree. A cluster may open while some trees still lack theirs.
//!
//! A load leaves a million rows to install, and a page that the stores have lost can take none. Such writes are *late*. No lock
//! stands for them, just as for a waived claim, so their shard says that it owes them, and only their trees wait (`cache/src/waivers.rs`).
//!
//! **Invariant.** While a shard has a late write, no shard has its tree in use, and the watermark lies below it. So nothing
//! reads, locks or prunes past it, no log is trimmed past it, and a further recovery installs it again.

use std::collections::{BTreeMap, VecDeque};

use tidepool_base::{Change, Key, Shortcut, Timestamp, TransactionId, TreeId, mark, planted};
use tidepool_cache::{Action, REPLAY_NUMBER, Ticket};

use crate::services::Services;

/// More would only stand in the way of other trees' installs, and of the barriers.
const MAX_IN_FLIGHT_PER_TREE: usize = 8192;
const MAX_RESUMED_PER_STEP: usize = 4096;

type Write = (Key, Timestamp, Change);

#[derive(Default)]
pub struct Installs {
    /// Each has a write in flight or put off.
    trees: BTreeMap<TreeId, Unfinished>,
    in_flight: usize,
    put_off_bytes: usize,
}

struct Unfinished {
    oldest: Timestamp,
    in_flight: usize,
    put_off: VecDeque<Write>,
}

impl Unfinished {
    /// A hand at a time, since they are cheaper together.
    fn can_resume(&self) -> bool {
        !self.put_off.is_empty() && self.in_flight <= MAX_IN_FLIGHT_PER_TREE / 2
    }
}

fn memory_bytes((key, _, change): &Write) -> usize {
    size_of::<Write>() + key.len() + if let Change::Put(row) = change { row.len() } else { 0 }
}

fn submit(shard: &mut Services, tree: TreeId, (key, timestamp, change): Write) {
    let id = TransactionId { node: shard.me, number: REPLAY_NUMBER };
    let install = Action::Install { key, timestamp, change, may_linger: false };
    shard.cache.submit(id, Ticket(1), tree, None, install);
}

impl Installs {
    pub fn is_empty(&self) -> bool {
        self.trees.is_empty()
    }

    pub fn in_flight(&self) -> usize {
        self.in_flight
    }

    pub fn put_off_bytes(&self) -> usize {
        self.put_off_bytes
    }

    pub fn trees(&self) -> impl Iterator<Item = TreeId> {
        self.trees.keys().copied()
    }

    /// An owner asks for the outcomes of large transactions by itself, and so would not wait.
    pub fn may_be_late(&self) -> bool {
        !self.trees.contains_key(&TreeId::OUTCOMES)
    }

    /// For this shard's report.
    pub fn installed_through(&self) -> Timestamp {
        let late = self.trees.values().filter(|_| !planted!(watermark_passes_late_write));
        late.map(|it| it.oldest.previous()).min().unwrap_or(Timestamp::MAX)
    }

    pub fn add(&mut self, shard: &mut Services, tree: TreeId, write: Write) {
        let new = || Unfinished { oldest: write.1, in_flight: 0, put_off: VecDeque::new() };
        let unfinished = self.trees.entry(tree).or_insert_with(new);
        unfinished.oldest = unfinished.oldest.min(write.1);
        if unfinished.in_flight >= MAX_IN_FLIGHT_PER_TREE
            && !shard.cache.is_replay_eager()
            && Shortcut::LateInstalls.is_on()
        {
            mark!(replayed_write_is_put_off);
            self.put_off_bytes += memory_bytes(&write);
            unfinished.put_off.push_back(write);
        } else {
            unfinished.in_flight += 1;
            self.in_flight += 1;
            submit(shard, tree, write);
        }
    }

    pub fn can_resume(&self) -> bool {
        self.put_off_bytes > 0 && self.trees.values().any(Unfinished::can_resume)
    }

    pub fn resume(&mut self, shard: &mut Services) {
        if let Some((&tree, unfinished)) = self.trees.iter_mut().find(|it| it.1.can_resume()) {
            let count = unfinished.put_off.len().min(MAX_RESUMED_PER_STEP);
            unfinished.in_flight += count;
            self.in_flight += count;
            for write in unfinished.put_off.drain(..count) {
                self.put_off_bytes -= memory_bytes(&write);
                submit(shard, tree, write);
            }
        }
    }

    pub fn handle_answer(&mut self, tree: TreeId) {
        let unfinished = self.trees.get_mut(&tree).expect("an install is answered once");
        unfinished.in_flight -= 1;
        self.in_flight -= 1;
        if unfinished.in_flight == 0 && unfinished.put_off.is_empty() {
            self.trees.remove(&tree);
        }
    }
}
