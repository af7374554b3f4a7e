//! Replaying the logs after an eviction.
//!
//! Each member replays its own log from memory. It reads its share of the former members' logs from
//! the stores, and deals their entries out to all. **No one has finished until all have dealt.** A replayed write is an ordinary install, routed by its key. Installs may be
//! repeated and reordered, so no one needs to know which pages were lost, and the logs need no
//! merging: each page puts what it gets in order.
//!
//! A *lazy* replay installs only the newest writes, which a cached page may lack. It leaves the others pending, for their
//! pages to take when they are next loaded (`cache/src/pending/`). That costs so little that no entries are dealt out.
//!
//! Most of a survivor's own writes are skipped all the same. It remembers where each was installed,
//! and if that node is still a member, it vouches for the write or says that its page has left.
//! That word holds for the writes of earlier eras too, so evictions in a row don't add up. It goes for the records that it forwarded too, so it replays those from copies of its own.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use tidepool_base::storage::{LogIndex, StorageCommand};
use tidepool_base::{Change, Incarnation, Key, Timestamp, TransactionId, TreeId, mark, planted};
use tidepool_cache::{Action, Custody, PendingWrite, REPLAY_NUMBER, Ticket};

use crate::services::Services;
use crate::transport::message::{Barrier, Message};
use crate::wal::{Entry, LoggedWrites, time_of_day_in};

const MAX_INSTALLS_IN_FLIGHT: usize = 65_536;
/// No leaf is loaded until a lazy replay has been through all logs. So rather than wait for its installs, it turns eager.
const MAX_LAZY_INSTALLS_IN_FLIGHT: usize = 4 * MAX_INSTALLS_IN_FLIGHT;
/// Bounds the pause that one step can cause, so that the lease is renewed on time.
const MAX_WRITES_PER_STEP: usize = 32_768;
/// An install counts for so many writes that are passed over or left pending.
const WRITES_PER_INSTALL: usize = 8;
const READ_AHEAD_ENTRIES: usize = 4096;
/// About as much of a log as is dealt to one shard at a time: a millisecond's work.
const HAND_BYTES: usize = 32 << 10;
/// A larger entry would hold up its link for longer than it takes to replay.
const MOST_DEALT_ENTRY_BYTES: usize = 2 << 20;

#[derive(Default)]
pub struct Replay {
    sealing: BTreeSet<Incarnation>,
    sealed: BTreeSet<Incarnation>,
    /// The stores' logs that are still to be read, each from where.
    unread: VecDeque<(Incarnation, LogIndex)>,
    /// While a read is in flight: whether it is for this era.
    reading: Option<bool>,
    /// The logs that this era's replay has taken on, this node's own among them.
    begun: BTreeSet<Incarnation>,
    entries: VecDeque<Entry>,
    entry: LoggedWrites,
    owners: std::vec::IntoIter<Incarnation>,
    /// Each is as good for the commits of earlier eras, since its departures outlast those.
    custodies: BTreeMap<Incarnation, Custody>,
    installs_in_flight: usize,
    is_running: bool,
    /// Every cached page has the commits through here.
    cached_through: Timestamp,
    /// In this epoch: whether this shard has said that it deals no more, what it keeps, and whether all have said both.
    has_dealt: bool,
    has_announced: bool,
    have_all_dealt: bool,
    hands_dealt: usize,
    /// The commits that it has come across whose nodes may not know that they are durable.
    found: Vec<(TransactionId, Timestamp)>,
}

impl Replay {
    /// Pauses until the new epoch gets as far. What has been installed stays so, unless this is a
    /// new era: a node that rejoins in the middle of a recovery must not set it back.
    pub fn stop(&mut self, is_new_era: bool) {
        (self.is_running, self.has_dealt, self.has_announced, self.have_all_dealt) =
            Default::default();
        if is_new_era {
            *self = Replay {
                sealing: std::mem::take(&mut self.sealing),
                sealed: std::mem::take(&mut self.sealed),
                reading: self.reading.map(|_| false),
                ..Replay::default()
            };
        }
    }

    pub fn note_custody(&mut self, member: Incarnation, custody: Custody) {
        self.custodies.insert(member, custody);
    }

    fn is_in_custody(&self, tree: TreeId, write: PendingWrite<'_>, owner: Incarnation) -> bool {
        self.custodies.get(&owner).is_some_and(|it| it.covers(write.timestamp, tree, write.key))
    }

    pub fn is_running(&self) -> bool {
        self.is_running
    }

    /// Whether a step would get further without waiting for anything.
    pub fn can_continue(&self, shard: &Services) -> bool {
        self.is_running && self.has_writes(shard) && !self.awaits_installs(shard)
    }

    fn has_writes(&self, shard: &Services) -> bool {
        !self.entry.is_empty() || !self.entries.is_empty() || shard.cache.has_due_writes()
    }

    fn awaits_installs(&self, shard: &Services) -> bool {
        self.installs_in_flight >= MAX_INSTALLS_IN_FLIGHT && shard.cache.is_replay_eager()
    }

    pub fn seal_share(&mut self, shard: &mut Services) {
        self.sealed.retain(|log| shard.standing.view.former.contains(log));
        for log in share_of_logs(shard) {
            if !self.sealed.contains(&log) && self.sealing.insert(log) {
                shard.outbox.storage.push_back(StorageCommand::Seal { log });
            }
        }
    }

    pub fn has_sealed_share(&self, shard: &Services) -> bool {
        share_of_logs(shard).iter().all(|log| self.sealed.contains(log))
    }

    pub fn handle_sealed(&mut self, log: Incarnation) {
        self.sealing.remove(&log);
        self.sealed.insert(log);
    }

    pub fn start(&mut self, shard: &mut Services) {
        for log in share_of_logs(shard).into_iter().skip(planted!(skip_one_log).into()) {
            if self.begun.insert(log) {
                self.unread.extend(shard.progress.replay_starts.of(log).map(|start| (log, start)));
            }
        }
        (self.is_running, self.cached_through) = (true, self.find_cached_through());
        self.proceed(shard);
    }

    /// The latest watermark of all members, so that a replay which starts again finds no later one. The pages that the
    /// first has loaded may lack any write that it was to install.
    fn find_cached_through(&self) -> Timestamp {
        let has_pages = self.custodies.values().any(|it| it.has_pages);
        let watermarks = self.custodies.values().map(|it| it.watermark);
        let latest =
            watermarks.max().filter(|_| has_pages && !planted!(newest_writes_left_pending));
        latest.unwrap_or(Timestamp::MAX)
    }

    pub fn handle_log_read(
        &mut self,
        shard: &mut Services,
        log: Incarnation,
        entries: Vec<Bytes>,
        next: Option<LogIndex>,
    ) {
        if self.reading.take().expect("the log was being read") {
            let time = entries.iter().filter_map(|entry| time_of_day_in(entry));
            time.for_each(|it| shard.outbox.messages.switch.time_of_day.hear(it));
            self.deal(shard, entries);
            self.unread.extend(next.map(|next| (log, next)));
        }
        self.proceed(shard);
    }

    /// A shard that is staying can go only with the era, and then the replay starts again.
    fn deal(&mut self, shard: &mut Services, entries: Vec<Bytes>) {
        let view = &shard.standing.view;
        let players = Vec::from_iter(view.staying_shards());
        // With as many logs as shards, all have their hands full.
        let is_worthwhile =
            self.is_running && view.former.len() < players.len() && shard.cache.is_replay_eager();
        let (dealt, kept): (Vec<_>, _) =
            entries.into_iter().partition(|it| is_worthwhile && it.len() <= MOST_DEALT_ENTRY_BYTES);
        self.take_on(kept);
        let hands = dealt.iter().map(Bytes::len).sum::<usize>().div_ceil(HAND_BYTES).max(1);
        for hand in dealt.chunks(dealt.len().div_ceil(hands).max(1)) {
            self.hands_dealt += 1;
            let player = players[(shard.me.0 as usize + self.hands_dealt) % players.len()];
            mark!(replay_is_dealt_out, player != shard.me);
            match player == shard.me {
                true => self.take_on(hand.to_vec()),
                false => shard.send(player, Message::Replay(hand.to_vec())),
            }
        }
    }

    /// Before the node's own, since these lead to most of the pages that must be loaded.
    pub fn take_on(&mut self, entries: Vec<Bytes>) {
        entries.into_iter().rev().for_each(|entry| self.entries.push_front(entry.into()));
    }

    /// Once all have dealt.
    pub fn announce(&mut self, shard: &mut Services) {
        if !std::mem::replace(&mut self.has_announced, true) {
            shard.cache.announce_pending_writes();
            shard.reach(Barrier::Announced);
            if planted!(load_passes_unannounced_writes) {
                shard.cache.begin_asking_keepers();
            }
        }
        if shard.cache.is_replay_eager() {
            self.expect_no_more(shard);
        }
    }

    /// Once all have announced. An eager replay need not hear that.
    pub fn expect_no_more(&mut self, shard: &mut Services) {
        if !std::mem::replace(&mut self.have_all_dealt, true) {
            shard.cache.begin_asking_keepers();
            self.proceed(shard);
        }
    }

    pub fn handle_answer(&mut self, shard: &mut Services) {
        self.installs_in_flight -= 1;
        if self.installs_in_flight == 0 {
            self.proceed(shard);
        }
    }

    pub fn proceed(&mut self, shard: &mut Services) {
        if !self.is_running {
            return;
        }
        // Nothing may be installed before it is durable.
        if shard.log.is_drained()
            && self.begun.insert(shard.me)
            && !planted!(survivors_do_not_replay)
        {
            self.entries.extend(shard.log.entries().chain(shard.log.forwarded()).cloned());
        }
        let own_entries = shard.log.entries().len() + shard.log.forwarded().len();
        if self.reading.is_none()
            && self.entries.len() < own_entries + READ_AHEAD_ENTRIES
            && let Some((log, from)) = self.unread.pop_front()
        {
            self.reading = Some(true);
            shard.outbox.storage.push_back(StorageCommand::ReadLog { log, from });
        }
        let mut work = 0;
        while work < MAX_WRITES_PER_STEP && !self.awaits_installs(shard) {
            if let Some((tree, write)) = shard.cache.take_due_write() {
                work += self.install(shard, tree, write);
            } else if !self.entry.is_empty() {
                let mut entry = std::mem::take(&mut self.entry);
                // The stores have checked the bytes, so this is a bug or a newer release's log.
                work += entry
                    .skim(|transaction, tree, write| self.replay(shard, transaction, tree, write))
                    .unwrap_or_else(|why| panic!("a log record is malformed: {why}"));
                self.entry = entry;
            } else if let Some(entry) = self.entries.pop_front() {
                (self.entry, self.owners) =
                    (LoggedWrites::of(entry.bytes), entry.owners.into_iter());
            } else {
                break;
            }
        }

        let is_through = self.begun.contains(&shard.me) && !self.has_writes(shard);
        if self.unread.is_empty()
            && self.reading != Some(true)
            && (is_through || shard.cache.is_replay_eager())
            && !std::mem::replace(&mut self.has_dealt, true)
        {
            shard.cache.send_pending_writes();
            shard.reach(Barrier::Dealt);
        }
        if is_through {
            self.finish(shard);
        }
    }

    /// Returns how much work it was.
    #[inline]
    fn replay(
        &mut self,
        shard: &mut Services,
        transaction: TransactionId,
        tree: TreeId,
        write: PendingWrite<'_>,
    ) -> usize {
        let timestamp = write.timestamp;
        if timestamp > shard.progress.watermark
            && self.found.last() != Some(&(transaction, timestamp))
            && !planted!(chain_outcome_not_told)
        {
            self.found.push((transaction, timestamp));
        }
        let owner = self.owners.next().filter(|&owner| owner != Incarnation::default());
        if owner.is_none() && is_left_to_its_node(shard, transaction, timestamp) {
            mark!(replay_leaves_record_to_its_node);
            return 1;
        }
        let owner = owner.filter(|_| !shard.log.strays.contains(&timestamp));
        if timestamp <= shard.progress.saved_through
            || tree == TreeId::EVENTS
            || owner.is_some_and(|owner| self.is_in_custody(tree, write, owner))
        {
            return 1;
        }
        shard.metrics.replayed_writes += 1;
        if timestamp <= self.cached_through && !shard.cache.is_replay_eager() {
            shard.cache.leave_pending(tree, write);
            return 1;
        }
        self.install(shard, tree, write.decode())
    }

    fn install(
        &mut self,
        shard: &mut Services,
        tree: TreeId,
        (key, timestamp, change): (Key, Timestamp, Change),
    ) -> usize {
        let id = TransactionId { node: shard.me, number: REPLAY_NUMBER };
        let install = Action::Install { key, timestamp, change, may_linger: false };
        shard.cache.submit(id, Ticket(1), tree, None, install);
        self.installs_in_flight += 1;
        if self.installs_in_flight >= MAX_LAZY_INSTALLS_IN_FLIGHT && !shard.cache.is_replay_eager()
        {
            shard.cache.make_replay_eager();
        }
        WRITES_PER_INSTALL
    }

    fn finish(&mut self, shard: &mut Services) {
        let has_all =
            self.have_all_dealt || self.has_dealt && planted!(replay_ends_before_the_deal);
        if has_all && (self.installs_in_flight == 0 || planted!(replay_ends_before_its_installs)) {
            self.is_running = false;
            for (TransactionId { node, number }, timestamp) in std::mem::take(&mut self.found) {
                shard.send(node, Message::Logged { transaction: number, timestamp });
            }
            shard.reach(Barrier::Replayed);
        }
    }
}

/// For a write that may have been forwarded. Its node has had a copy since before the watermark passed it.
/// One that is leaving may be gone before it has replayed anything, but any other goes only with the era.
fn is_left_to_its_node(shard: &Services, transaction: TransactionId, timestamp: Timestamp) -> bool {
    let member = shard.standing.view.member_with(transaction.node);
    (timestamp <= shard.progress.watermark || planted!(unheard_record_left_to_its_node))
        && member.is_some_and(|member| !member.is_leaving())
}

/// A log's reader depends only on its own name. Members may differ on which logs are retired.
fn share_of_logs(shard: &Services) -> Vec<Incarnation> {
    let staying: Vec<_> = shard.standing.view.staying_shards().collect();
    let is_mine = |log: &Incarnation| staying[log.0 as usize % staying.len()] == shard.me;
    shard.standing.view.former.iter().copied().filter(is_mine).collect()
}

/// One member seals each, but any may load its pages. A former member that was told of a write
/// which such a load had missed could trim its log before that is replayed.
pub fn fence_former_members(shard: &mut Services) {
    let fence = |&writer: &Incarnation| StorageCommand::Fence { writer };
    shard.outbox.storage.extend(shard.standing.view.former.iter().map(fence));
}
