//! Writing the entries of an index that no one reads, without claiming them.
//!
//! A commit's claim on an index entry costs a round trip, and only makes readers wait for the install: writers are kept
//! apart by the row's lock. Many indexes are read only by a report now and then. So a shard that has not used such a tree for a while
//! *abstains*: it promises to ask all shards before it does. Once a round finds that all abstain, their commits *waive* those claims.
//!
//! ```text
//! in use -> abstaining -> waiving -> settling -> in use
//! ```
//!
//! The first operation on the tree *recalls* the waiver, and waits. Each shard stops waiving, and answers when all that it
//! has written unclaimed is installed. An epoch ends all waivers too, and there are none while a member is leaving or demoted.
//!
//! A claim also shows that its leaf can be had. A logged write to a leaf that the stores have lost could never be installed, and would
//! hold up every log and every recovery. So a shard waives claims only on leaves that have lately granted it one.
//!
//! **Invariant.** While an unclaimed write may be on its way to a tree, no shard has that tree in use. So nothing reads or
//! locks its keys, and its pages are pruned as if every key had a writer.

use std::collections::BTreeMap;

use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};
use tidepool_base::{Incarnation, PageId, Shortcut, TransactionId, TreeId, mark, planted};
use tidepool_btree::{Horizon, Page};

use crate::message::{Action, Location, Message, Operation};
use crate::page_cache::PageCache;

/// Bounds a report, and what an epoch has to settle.
const MOST_TREES: usize = 256;
const ROUNDS_PER_SWEEP: u64 = 1024;
/// A grant vouches for its leaf during the rest of its generation, and the next.
const ROUNDS_PER_GENERATION: u64 = 256;
const MOST_LEAVES_PER_GENERATION: usize = 1 << 15;

/// One shard's part of a report, or what a round has found. Both lists are in order.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct WaiverVotes {
    /// The trees in which some shard has made many blind claims, and done nothing else.
    proposed: Vec<TreeId>,
    /// Those from which all abstain.
    agreed: Vec<TreeId>,
}

impl WaiverVotes {
    pub fn merge(&mut self, other: WaiverVotes) {
        self.agreed.retain(|tree| other.agreed.binary_search(tree).is_ok());
        self.proposed.extend(other.proposed);
        self.tidy();
    }

    fn tidy(&mut self) {
        self.proposed.sort_unstable();
        self.proposed.dedup();
        self.proposed.truncate(MOST_TREES);
    }
}

/// Each counts only in its own epoch.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum WaiverMessage {
    Recall,
    /// From a shard that enters an epoch with unclaimed writes. `Settled` will follow.
    Owing,
    /// All of the sender's unclaimed writes to the tree are installed.
    Settled,
}

#[derive(Default)]
pub struct Waivers {
    rounds: u64,
    records: FxHashMap<TreeId, Record>,
    /// A tree that is not here is in use.
    stages: BTreeMap<TreeId, Stage>,
    /// Who waits for this shard's `Settled`.
    debts: Vec<(TreeId, Incarnation)>,
    /// The leaves that have granted it a blind claim, in this generation and in the last.
    seen_leaves: [FxHashSet<PageId>; 2],
}

/// When this shard last used a tree, and what it has claimed there since.
#[derive(Clone, Copy, Default)]
struct Record {
    round: u64,
    newest_user: u64,
    blind_claims: u64,
}

enum Stage {
    Abstaining,
    Waiving,
    Settling { owing: Vec<Incarnation>, waiting: Vec<(Operation, Option<Location>)> },
}

impl Stage {
    fn settling(owing: &[Incarnation]) -> Stage {
        Stage::Settling { owing: owing.to_vec(), waiting: Vec::new() }
    }
}

impl Waivers {
    /// Whether a write may come to the tree with no lock before it.
    #[inline]
    pub fn covers(&self, tree: TreeId) -> bool {
        self.stages.contains_key(&tree)
    }

    /// Whether it is likely to be such a write.
    #[inline]
    pub fn covers_install(&self, operation: &Operation) -> bool {
        matches!(operation.action, Action::Install { .. }) && self.covers(operation.page.tree)
    }

    /// [`Page::load`], which would take each new key's insert for its first write.
    pub fn load(
        &self,
        tree: TreeId,
        stored: &[u8],
        horizon: Option<&Horizon>,
    ) -> Result<Page, impl std::fmt::Display + use<>> {
        let is_covered = self.covers(tree);
        Page::load(stored, horizon.filter(|_| !is_covered)).map(|mut page| {
            if let Some((leaf, horizon)) = page.leaf_mut().zip(horizon).filter(|_| is_covered) {
                leaf.prune_beside_writers(horizon, true, |_| true);
            }
            page
        })
    }

    fn record(&mut self, tree: TreeId) -> &mut Record {
        self.records.entry(tree).or_insert(Record { round: self.rounds, ..Record::default() })
    }

    fn note_use(&mut self, tree: TreeId, user: u64) {
        let (round, record) = (self.rounds, self.record(tree));
        *record = Record { round, newest_user: record.newest_user.max(user), blind_claims: 0 };
    }

    /// In a new era the replay installs all that was logged, and any other commit makes its claims again.
    pub fn enter_epoch(&mut self, is_new_era: bool) {
        self.debts.clear();
        if is_new_era {
            self.stages.clear();
            self.seen_leaves = Default::default();
        }
        for stage in self.stages.values_mut() {
            match stage {
                Stage::Settling { owing, .. } => owing.clear(),
                _ => *stage = Stage::settling(&[]),
            }
        }
    }
}

impl PageCache {
    /// Whether a commit that has all its other locks may now go without its blind claims in the tree.
    #[inline]
    pub fn may_waive(&self, tree: TreeId) -> bool {
        matches!(self.site.waivers.stages.get(&tree), Some(Stage::Waiving))
    }

    pub fn note_blind_grant(&mut self, leaf: PageId) {
        let [newest, _] = &mut self.site.waivers.seen_leaves;
        if newest.len() < MOST_LEAVES_PER_GENERATION {
            newest.insert(leaf);
        }
    }

    pub fn has_lately_granted(&self, leaf: PageId) -> bool {
        self.site.waivers.seen_leaves.iter().any(|leaves| leaves.contains(&leaf))
    }

    /// For a transaction that reads or locks a key of the tree without [`Self::submit`].
    #[inline]
    pub fn note_use(&mut self, transaction: TransactionId, tree: TreeId) {
        let is_own = transaction.node == self.site.me;
        self.site.waivers.note_use(tree, if is_own { transaction.number } else { 0 });
    }

    /// Notes an operation that is being submitted, and says whether it is for [`Self::await_settlement`].
    #[inline]
    pub(crate) fn meets_waiver(&mut self, operation: &Operation) -> bool {
        let tree = operation.page.tree;
        match &operation.action {
            Action::Lock { want, .. } if want.is_claim && want.is_blind() => {
                self.site.waivers.record(tree).blind_claims += 1;
                false
            }
            Action::Release { .. } | Action::Cancel { .. } => false,
            action if action.installs() => false,
            _ => {
                self.note_use(operation.transaction, tree);
                self.site.waivers.covers(tree) && !planted!(reader_ignores_waiver)
            }
        }
    }

    #[cold]
    pub(crate) fn await_settlement(&mut self, operation: Operation, location: Option<Location>) {
        mark!(operation_recalls_waiver);
        self.recall(operation.page.tree);
        match self.site.waivers.stages.get_mut(&operation.page.tree) {
            Some(Stage::Settling { waiting, .. }) => waiting.push((operation, location)),
            _ => unreachable!("it has been recalled"),
        }
    }

    fn recall(&mut self, tree: TreeId) {
        if let Some(stage @ (Stage::Abstaining | Stage::Waiving)) =
            self.site.waivers.stages.get_mut(&tree)
        {
            *stage = Stage::settling(self.site.homes.everyone());
            self.tell_everyone(tree, WaiverMessage::Recall);
        }
    }

    fn tell_everyone(&mut self, tree: TreeId, message: WaiverMessage) {
        for &shard in self.site.homes.everyone() {
            self.site.outbox.send(shard, Message::Waiver(tree, message));
        }
    }

    pub(crate) fn handle_waiver(
        &mut self,
        from: Incarnation,
        tree: TreeId,
        message: WaiverMessage,
    ) {
        let waivers = &mut self.site.waivers;
        match message {
            // The sender's last report may still count as abstaining, so this shard's next ones must not.
            WaiverMessage::Recall => {
                waivers.note_use(tree, 0);
                waivers.debts.push((tree, from));
                self.recall(tree);
            }
            WaiverMessage::Owing => {
                match waivers.stages.entry(tree).or_insert(Stage::settling(&[])) {
                    Stage::Settling { owing, .. } => owing.push(from),
                    _ => unreachable!("it comes before the epoch's first round"),
                }
            }
            WaiverMessage::Settled => {
                if let Some(Stage::Settling { owing, .. }) = waivers.stages.get_mut(&tree) {
                    owing.retain(|&shard| shard != from);
                }
                self.resume_settled_trees();
            }
        }
    }

    /// Until the shard opens, it may yet hear that another is [`WaiverMessage::Owing`].
    pub(crate) fn resume_settled_trees(&mut self) {
        let is_settled = |_: &TreeId, stage: &mut Stage| {
            self.site.is_open && matches!(stage, Stage::Settling { owing, .. } if owing.is_empty())
        };
        for (_, stage) in Vec::from_iter(self.site.waivers.stages.extract_if(.., is_settled)) {
            let Stage::Settling { waiting, .. } = stage else { continue };
            waiting.into_iter().for_each(|(operation, location)| self.start(operation, location));
        }
    }

    /// Comes right after [`Self::enter`], with the trees to which it has unclaimed writes.
    pub fn declare_unclaimed_writes(&mut self, trees: &[TreeId]) {
        mark!(waiver_meets_epoch, !trees.is_empty());
        for &tree in trees.iter().filter(|_| !planted!(epoch_forgets_unclaimed_writes)) {
            self.tell_everyone(tree, WaiverMessage::Owing);
            let everyone = self.site.homes.everyone().iter();
            self.site.waivers.debts.extend(everyone.map(|&shard| (tree, shard)));
        }
        self.deliver_own_messages();
    }

    /// Whether others wait for [`Self::settle_waivers`].
    #[inline]
    pub fn has_waivers_to_settle(&self) -> bool {
        !self.site.waivers.debts.is_empty()
    }

    /// `unsettled` are the trees to which this shard's commits still have unclaimed writes.
    pub fn settle_waivers(&mut self, unsettled: &[TreeId]) {
        for (tree, shard) in self.site.waivers.debts.extract_if(.., |it| !unsettled.contains(&it.0))
        {
            self.site.outbox.send(shard, Message::Waiver(tree, WaiverMessage::Settled));
        }
        self.deliver_own_messages();
    }

    /// Acts on what the last round `found`, and votes in this one. `oldest_open` finds the number of the oldest
    /// transaction that may still hold a lock.
    pub fn vote_on_waivers(
        &mut self,
        found: &WaiverVotes,
        oldest_open: impl Fn() -> Option<u64>,
    ) -> WaiverVotes {
        let (waivers, homes) = (&mut self.site.waivers, &self.site.homes);
        let quiet_rounds = self.site.config.rounds_before_waiver.max(2);
        waivers.rounds += 1;
        if waivers.rounds.is_multiple_of(ROUNDS_PER_GENERATION) {
            waivers.seen_leaves[1] = std::mem::take(&mut waivers.seen_leaves[0]);
        }
        if homes.everyone().len() != homes.shard_count() {
            return WaiverVotes::default();
        }
        let (rounds, oldest_open) = (waivers.rounds, std::cell::LazyCell::new(oldest_open));
        let is_unused = |record: &Record| {
            rounds - record.round > quiet_rounds
                && oldest_open.is_none_or(|oldest| oldest > record.newest_user)
        };
        for tree in &found.agreed {
            if let Some(stage @ Stage::Abstaining) = waivers.stages.get_mut(tree) {
                *stage = Stage::Waiving;
            }
        }
        for &tree in &found.proposed {
            if waivers.stages.len() < MOST_TREES && is_unused(waivers.record(tree)) {
                waivers.stages.entry(tree).or_insert(Stage::Abstaining);
            }
        }
        if rounds.is_multiple_of(ROUNDS_PER_SWEEP) {
            waivers.records.retain(|_, record| !is_unused(record));
        }

        // So many pay for the messages of a recall.
        let least_claims = quiet_rounds.saturating_mul(homes.shard_count() as u64) / 4;
        let is_worth_it = |(tree, record): &(&TreeId, &Record)| {
            record.blind_claims > least_claims
                && Shortcut::Waivers.is_on()
                && **tree >= TreeId::FIRST_UNRESERVED
                && !matches!(waivers.stages.get(tree), Some(Stage::Waiving))
                && is_unused(record)
        };
        let abstains = |(_, stage): &(&TreeId, &Stage)| !matches!(stage, Stage::Settling { .. });
        let mut votes = WaiverVotes {
            proposed: waivers.records.iter().filter(is_worth_it).map(|it| *it.0).collect(),
            agreed: waivers.stages.iter().filter(abstains).map(|it| *it.0).collect(),
        };
        votes.tidy();

        // Trees that were dropped, or are no longer written, must make room. The others come back.
        if waivers.stages.len() >= MOST_TREES
            && rounds.is_multiple_of(ROUNDS_PER_SWEEP / 8)
            && !votes.agreed.is_empty()
        {
            let place = (rounds / (ROUNDS_PER_SWEEP / 8)) as usize % votes.agreed.len();
            self.recall(votes.agreed.remove(place));
            self.deliver_own_messages();
        }
        votes
    }
}
