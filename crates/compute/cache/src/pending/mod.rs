//! Opening before the logs are replayed: a leaf takes its lost writes when it is next loaded.
//!
//! A recovery installs only the writes above the watermark, since a cached page has all others. The rest are *pending*.
//! Each tree has a few *keepers*, which hold them in the order of their keys. `README.md` here has the argument.
//!
//! **Invariant.** Keys enter a cached leaf only with their pending writes: when the leaf is loaded, and when it absorbs a
//! retired page. So no cached leaf lacks any, and neither does an outline, a copy, or a piece of a split.
//!
//! **Invariant.** While a tree has pending writes, none of its leaves forgets a deletion. So none takes one for a repeat.

mod keeper;
mod kept;
mod writes;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use keeper::Keeper;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tidepool_base::{
    Change, Incarnation, Key, KeyRange, Moment, PageId, Timestamp, TreeId, mark, planted,
};
use tidepool_btree::ROOT;
pub use writes::{PendingWrite, PendingWrites};

use crate::loads::Loaded;
use crate::message::{Action, Message, Operation};
use crate::outbox::Outbox;
use crate::page_cache::PageCache;
use crate::pool::Pool;
use crate::site::Site;

/// They share the sorting, and a load asks them all.
const KEEPERS_PER_TREE: usize = 4;
const PARCEL_BYTES: usize = 32 << 10;

/// Each counts for its whole era.
#[derive(Debug, Serialize, Deserialize)]
pub enum PendingMessage {
    /// From whoever has read them in a log.
    Keep(TreeId, PendingWrites),
    /// From a keeper to all: its writes lie in these ranges.
    Spans(Vec<(TreeId, KeyRange)>),
    /// From a keeper to all: it has no more of this tree, and need not answer for it.
    Drained(TreeId),
    Ask {
        number: u64,
        tree: TreeId,
        range: KeyRange,
    },
    Answer {
        number: u64,
        writes: PendingWrites,
        is_last: bool,
    },
    /// The leaf with these fences has the writes, and holds their marks. It may answer a walk.
    Taken {
        tree: TreeId,
        range: KeyRange,
        walk: Option<usize>,
    },
    /// Nothing is left pending in this recovery. Each shard passes this on before it loads a page without asking.
    Eager,
}

/// Who waits for the pending writes of some keys.
pub enum Asker {
    Load(Box<Loaded>),
    /// A detour, at the leaf that is to absorb its retired page.
    Heir(Box<Operation>),
}

struct Question {
    asker: Asker,
    tree: TreeId,
    range: KeyRange,
    /// Empty until it has been asked.
    owing: Vec<Incarnation>,
    found: Vec<(Incarnation, PendingWrites)>,
}

#[derive(Default)]
pub struct Pending {
    /// Whether `spans` is complete for this era.
    knows_keepers: bool,
    spans: FxHashMap<TreeId, Vec<(Incarnation, KeyRange)>>,
    /// Its pages may lack any write, until a replay of all has ended. This outlasts an era.
    is_eager: bool,
    questions: BTreeMap<u64, Question>,
    questions_so_far: u64,
    /// What it has read in the logs, and has yet to send to a keeper.
    parcels: FxHashMap<TreeId, Vec<u8>>,
    parcels_so_far: usize,
    /// What was pending when the recovery turned eager.
    due: VecDeque<(TreeId, PendingWrites)>,
    pub keeper: Keeper,
    since: Option<Moment>,
}

impl Pending {
    #[inline]
    pub fn may_have(&self, tree: TreeId) -> bool {
        !self.is_eager && (!self.knows_keepers || self.spans.contains_key(&tree))
    }

    /// For each round: for how long writes have been pending, through any number of eras.
    pub fn note_round(&mut self, now: Moment) -> Option<Duration> {
        self.since =
            (!self.spans.is_empty() || !self.knows_keepers).then(|| self.since.unwrap_or(now));
        self.since.map(|since| now - since)
    }

    /// The logs are read again. A page that has come from the stores asks anew.
    /// If a cached page `may_lack_writes` below the watermark, the replay is eager.
    pub fn enter_era(&mut self, may_lack_writes: bool) {
        let mut questions = std::mem::take(&mut self.questions);
        questions.retain(|_, it| matches!(it.asker, Asker::Load(_)));
        mark!(pending_write_meets_eviction, !self.keeper.is_empty());
        for question in questions.values_mut() {
            question.owing.clear();
            question.found.clear();
        }
        let Pending { is_eager, questions_so_far, since, .. } = *self;
        let is_eager = may_lack_writes || is_eager && !planted!(eager_replay_ends_with_its_era);
        *self = Pending { is_eager, questions, questions_so_far, since, ..Pending::default() };
    }

    fn send_questions(&mut self, me: Incarnation, outbox: &mut Outbox, from: u64) {
        for (&number, question) in self.questions.range_mut(from..) {
            let Question { tree, range, owing, .. } = question;
            if !owing.is_empty() {
                continue;
            }
            let spans = self.spans.get(tree).into_iter().flatten();
            owing.extend(spans.filter(|it| !it.1.intersection(range).is_empty()).map(|it| it.0));
            if owing.is_empty() {
                // It answers itself, so that the asker goes on in the same way.
                owing.push(me);
            }
            for &keeper in owing.iter() {
                let ask = PendingMessage::Ask { number, tree: *tree, range: range.clone() };
                outbox.send(keeper, Message::Pending(ask));
            }
        }
    }
}

impl Site {
    pub fn ask_for_pending_writes(&mut self, tree: TreeId, range: KeyRange, asker: Asker) {
        let pending = &mut self.pending;
        pending.questions_so_far += 1;
        let question = Question { asker, tree, range, owing: Vec::new(), found: Vec::new() };
        pending.questions.insert(pending.questions_so_far, question);
        if pending.knows_keepers {
            pending.send_questions(self.me, &mut self.outbox, pending.questions_so_far);
        }
    }

    /// Answers an [`Action::Drain`], for the leaf with these fences.
    pub fn answer_walk(&mut self, operation: &Operation, range: KeyRange) {
        let Action::Drain { walk, .. } = operation.action else { unreachable!() };
        let taken = PendingMessage::Taken { tree: operation.page.tree, range, walk: Some(walk) };
        self.outbox.send(operation.transaction.node, Message::Pending(taken));
    }

    fn tell_everyone(&mut self, message: impl Fn() -> PendingMessage) {
        for &shard in self.homes.everyone() {
            self.outbox.send(shard, Message::Pending(message()));
        }
    }

    fn send_parcel(&mut self, tree: TreeId, parcel: Vec<u8>) {
        let shards = self.homes.with_homes();
        let count = KEEPERS_PER_TREE.min(shards.len());
        self.pending.parcels_so_far += 1;
        let turn = (self.me.0 as usize + self.pending.parcels_so_far) % count;
        let first = PageId { tree, number: ROOT }.stable_hash() as usize % shards.len();
        let keeper = shards[(first + turn * (shards.len() / count)) % shards.len()];
        let keep = PendingMessage::Keep(tree, PendingWrites(parcel.into()));
        self.outbox.send(keeper, Message::Pending(keep));
    }
}

impl Pool {
    /// Installs pending writes in the leaf at `index`. Returns whether there were any.
    pub fn take_pending(&mut self, site: &mut Site, index: usize, parts: &[PendingWrites]) -> bool {
        let mut writes = Vec::from_iter(parts.iter().flat_map(PendingWrites::iter));
        // A hot row's history then only grows at its end.
        writes.sort_unstable();
        let timestamps = || writes.iter().map(|write| write.timestamp);
        let Some((oldest, newest)) = timestamps().min().zip(timestamps().max()) else {
            return false;
        };
        let (tree, contents) = (self.id(index).tree, &mut self.owned[index].contents);
        contents.traces.written_at = contents.traces.written_at.max(newest);
        let (leaf, mut has_new) = (contents.page.leaf_mut().expect("only leaves ask"), false);
        for (key, timestamp, change) in writes.into_iter().map(PendingWrite::decode) {
            crate::repeats::note_install(tree, leaf, &key, timestamp);
            has_new |= leaf.install(&key, timestamp, change);
        }
        // Even if it had them all, as for any replayed install.
        if (has_new || !planted!(replay_leaves_page_clean)) && !planted!(taker_stays_clean) {
            self.note_change(site, index, Some(oldest));
        }
        true
    }
}

/// A replay's calls, in their order.
impl PageCache {
    /// Leaves a write for its leaf to take. Every cached page must have it already.
    #[inline]
    pub fn leave_pending(&mut self, tree: TreeId, write: PendingWrite<'_>) {
        let parcel = self.site.pending.parcels.entry(tree).or_default();
        write.append_to(parcel);
        if parcel.len() >= PARCEL_BYTES {
            let parcel = std::mem::replace(parcel, Vec::with_capacity(PARCEL_BYTES / 8 * 9));
            self.site.send_parcel(tree, parcel);
            self.deliver_own_messages();
        }
    }

    /// Once it has been through all its logs.
    pub fn send_pending_writes(&mut self) {
        for (tree, parcel) in std::mem::take(&mut self.site.pending.parcels) {
            if !parcel.is_empty() {
                self.site.send_parcel(tree, parcel);
            }
        }
        self.deliver_own_messages();
    }

    /// Once all shards have sent theirs. It is done again in each later epoch, for the newcomers.
    pub fn announce_pending_writes(&mut self) {
        let spans = self.site.pending.keeper.spans();
        if !spans.is_empty() {
            self.site.tell_everyone(|| PendingMessage::Spans(spans.clone()));
            self.deliver_own_messages();
        }
    }

    /// Once all shards have announced theirs. Until then no leaf is loaded.
    pub fn begin_asking_keepers(&mut self) {
        let Site { pending, me, outbox, .. } = &mut self.site;
        pending.knows_keepers = true;
        pending.send_questions(*me, outbox, 0);
        self.deliver_own_messages();
    }

    /// When it first opens in an era. Its pages lack nothing now.
    pub fn end_replay(&mut self) {
        self.site.pending.is_eager = false;
        self.begin_asking_keepers();
    }

    pub fn is_replay_eager(&self) -> bool {
        self.site.pending.is_eager
    }

    /// Has every shard install all its writes before the cluster opens, those that are pending too.
    /// It must come before this shard's announcement, and again in each epoch until the replay has ended.
    pub fn make_replay_eager(&mut self) {
        self.site.pending.is_eager = true;
        self.site.tell_everyone(|| PendingMessage::Eager);
        let pending = &mut self.site.pending;
        pending.spans.clear();
        let parcels = pending.parcels.drain().map(|(tree, it)| (tree, PendingWrites(it.into())));
        pending.due.extend(parcels);
        mark!(pending_writes_fall_due, !pending.keeper.is_empty());
        let kept = pending.keeper.give_up(&mut self.pool.checkpoints);
        pending.due.extend(kept.into_iter().filter(|_| !planted!(eager_replay_forgets_pending)));
        self.begin_asking_keepers();
    }

    pub fn has_due_writes(&self) -> bool {
        !self.site.pending.due.is_empty()
    }

    /// The next of those that were pending when the replay turned eager.
    #[inline]
    pub fn take_due_write(&mut self) -> Option<(TreeId, (Key, Timestamp, Change))> {
        let due = &mut self.site.pending.due;
        loop {
            let (tree, writes) = due.front_mut()?;
            match writes.pop() {
                Some(write) => return Some((*tree, write)),
                None => due.pop_front(),
            };
        }
    }
}

impl PageCache {
    pub(crate) fn handle_pending(&mut self, from: Incarnation, message: PendingMessage) {
        let (pending, checkpoints) = (&mut self.site.pending, &mut self.pool.checkpoints);
        match message {
            PendingMessage::Keep(tree, writes) if pending.is_eager => {
                pending.due.push_back((tree, writes))
            }
            PendingMessage::Keep(tree, writes) => {
                pending.keeper.keep(checkpoints, tree, &writes);
                if pending.keeper.memory_bytes() > self.site.config.max_pending_bytes {
                    self.make_replay_eager();
                }
            }
            PendingMessage::Spans(_) | PendingMessage::Eager if pending.is_eager => {}
            PendingMessage::Eager => self.make_replay_eager(),
            PendingMessage::Spans(spans) => {
                for (tree, span) in spans {
                    let keepers = pending.spans.entry(tree).or_default();
                    keepers.retain(|it| it.0 != from);
                    keepers.push((from, span));
                }
            }
            PendingMessage::Drained(tree) => self.handle_drained(from, tree),
            PendingMessage::Ask { number, tree, range } => {
                let mut parts = pending.keeper.within(tree, &range);
                let last = (parts.pop().unwrap_or_default(), true);
                for (writes, is_last) in parts.into_iter().map(|it| (it, false)).chain([last]) {
                    let answer = PendingMessage::Answer { number, writes, is_last };
                    self.site.outbox.send(from, Message::Pending(answer));
                }
            }
            PendingMessage::Answer { number, writes, is_last } => {
                if let Some(question) = pending.questions.get_mut(&number) {
                    question.found.extend((!writes.0.is_empty()).then_some((from, writes)));
                }
                if is_last {
                    self.note_answered(number, from);
                }
            }
            PendingMessage::Taken { tree, range, walk } => {
                walk.into_iter().for_each(|walk| pending.keeper.end_step(walk));
                if pending.keeper.note_taken(checkpoints, tree, &range) {
                    self.site.tell_everyone(|| PendingMessage::Drained(tree));
                }
            }
        }
    }

    /// The keeper may leave now, before some question reaches it.
    fn handle_drained(&mut self, keeper: Incarnation, tree: TreeId) {
        let Pending { spans, questions, .. } = &mut self.site.pending;
        let Some(keepers) = spans.get_mut(&tree) else { return };
        keepers.retain(|it| it.0 != keeper);
        if keepers.is_empty() {
            spans.remove(&tree);
        }
        let asked = questions.iter().filter(|(_, it)| it.tree == tree).map(|(&number, _)| number);
        for number in Vec::from_iter(asked) {
            self.note_answered(number, keeper);
        }
    }

    fn note_answered(&mut self, number: u64, keeper: Incarnation) {
        let questions = &mut self.site.pending.questions;
        let Some(question) = questions.get_mut(&number).filter(|it| it.owing.contains(&keeper))
        else {
            return;
        };
        question.owing.retain(|&it| it != keeper);
        if !question.owing.is_empty() && !planted!(first_keeper_answers_for_all) {
            return;
        }
        let Question { asker, tree, range, found, .. } =
            questions.remove(&number).expect("it was just found");
        let (mut givers, writes): (Vec<_>, Vec<_>) = found.into_iter().unzip();
        match asker {
            Asker::Load(loaded) => {
                mark!(loaded_leaf_takes_pending_writes, !writes.is_empty());
                let waiting = self.pool.take_in(&mut self.site, *loaded, Some(&writes));
                givers.dedup();
                for keeper in givers {
                    let taken = PendingMessage::Taken { tree, range: range.clone(), walk: None };
                    self.site.outbox.send(keeper, Message::Pending(taken));
                }
                self.dispatch_all(waiting);
            }
            // Another detour may get there first, so the keepers go on keeping them.
            Asker::Heir(mut operation) => {
                let Action::Detour(detour) = &mut operation.action else { unreachable!() };
                detour.estate_mut().pending = Some(writes);
                self.dispatch(*operation);
            }
        }
    }

    /// The rounds begin when every shard has replayed.
    pub(crate) fn can_drain(&self) -> bool {
        let Site { pending, config, now, .. } = &self.site;
        pending.keeper.can_walk()
            && self.pool.checkpoints.horizon.is_some()
            && pending.since.is_some_and(|since| *now - since >= config.drain_delay)
    }

    pub(crate) fn drain_pending_writes(&mut self) {
        if self.can_drain() {
            for (tree, step) in
                Vec::from_iter(std::iter::from_fn(|| self.site.pending.keeper.walk()))
            {
                let errand = self.site.errand(PageId { tree, number: ROOT }, step);
                self.intake.claims.push_back(errand);
            }
        }
    }
}
