//! Changing epochs. Every member goes through the same steps, and a newer view starts them again.
//!
//! | Step | Waits for | So that |
//! |---|---|---|
//! | `Entering` | `Entered` from all | no page is in transit, no old timestamp or read right is live |
//! | `Sealing` | its share of the former members' logs | they are fenced before any page is read |
//! | `Listing` | `Listed` from all | each home knows of its pages, or whom to ask |
//! | `Replaying` | `Dealt`, `Announced` and `Replayed` from all | every logged commit is installed or pending |
//! | `Relocking` | `Relocked` from all | open and prepared transactions hold their locks again |
//!
//! A node reaches each of those barriers with the last of its shards (`transport/merge.rs`).
//!
//! If some member has already opened in this era, nothing has been lost since, and sealing,
//! replaying and relocking are skipped. That is all the difference between a node joining and a node dying.
//!
//! If some member has begun to relock, only sealing and replaying are skipped. Its locks may still be on their way,
//! and a second replay that turned eager would show them leaves without their pending writes.

use tidepool_base::control::View;
use tidepool_base::{Epoch, Incarnation, PageId, Shortcut, mark, planted};
use tidepool_protocol::Legacy;

use crate::recovery::prepared::prefetch_records;
use crate::recovery::relock::Relock;
use crate::recovery::replay::{Replay, fence_former_members};
use crate::services::Services;
use crate::standing::Step;
use crate::transactions::open::Transactions;
use crate::transactions::ranking::Turnover;
use crate::transport::merge::Part;
use crate::transport::message::{Barrier, Headway, Message, TableLockMessage};

/// How far the members have got in this epoch.
#[derive(Default)]
struct Progress {
    /// The furthest that any member has said it had got before.
    headway: Headway,
    /// How many nodes have reached each barrier.
    reached: [usize; Barrier::COUNT],
}

#[derive(Default)]
pub struct Recovery {
    progress: Progress,
    headway: Headway,
    pub replay: Replay,
    pub relock: Relock,
}

impl Recovery {
    /// Closes the shard, and starts the steps for a newer view. Only the last coordinator has `legacies`.
    pub fn enter(
        &mut self,
        shard: &mut Services,
        transactions: &mut Transactions,
        view: View,
        legacies: Vec<Legacy>,
    ) {
        let old = &shard.standing.view;
        // A site that takes over has had its sequences' rows replaced.
        let is_takeover = view.epoch.0 - old.epoch.0 >= Epoch::TAKEOVER_MARGIN;
        let turnover = Turnover::between(old, &view);
        let is_new_era = turnover == Turnover::Era;
        let joined: Vec<_> =
            view.shards().filter(|&it| it != shard.me && old.member_with(it).is_none()).collect();
        shard.outbox.messages.enter(&view, shard.now);
        shard.cache.enter(&view, is_new_era);
        if !is_new_era {
            shard.cache.declare_unclaimed_writes(&transactions.trees_with_unclaimed_writes());
        }
        if shard.speaks_for_node() {
            let members = view.members.len();
            tracing::info!(epoch = view.epoch.0, era = view.era.0, members, "entering an epoch");
        }

        shard.standing.enter(shard.me, view, shard.now);
        if is_new_era {
            self.headway = Headway::None;
        }
        self.progress = Progress::default();
        self.replay.stop(is_new_era);
        if shard.speaks_for_node() && !shard.progress.replay_starts.is_empty() {
            for &newcomer in &joined {
                shard.send(newcomer, Message::ReplayStarts(shard.progress.replay_starts.clone()));
            }
        }
        if let Some(heir) = shard.standing.coordinator()
            && !legacies.is_empty()
            && !is_takeover
        {
            mark!(stock_outlives_epoch);
            shard.send(heir, Message::Legacies(legacies));
        }
        shard.contribute(Part::Reached { barrier: Barrier::Entered, headway: self.headway });

        if is_new_era {
            if !planted!(only_the_sealer_fences) {
                fence_former_members(shard);
            }
            if planted!(custody_covers_replayed_writes) {
                shard.log.strays.clear();
            }
            self.relock = Relock::default();
            transactions.enter_era(shard);
        } else {
            self.relock.enter_epoch();
            transactions.enter_epoch(shard, turnover, &joined);
        }
    }

    /// Some operation of this recovery waits at `reader` for a page that the stores have lost. Only a shard that has yet to
    /// reach its barrier acts on that, since then no one has opened.
    pub fn handle_lost_page(&self, shard: &mut Services, page: PageId, reader: Incarnation) {
        let is_replaying = self.replay.is_running();
        let is_relocking = shard.standing.step == Step::Relocking && !self.relock.is_done();
        if (is_replaying || is_relocking) && !shard.cache.is_quarantined(page.tree) {
            tracing::error!(%page, "the stores have lost a page; opening without its table or index");
            shard.cache.quarantine(page, reader, is_replaying);
        }
    }

    pub fn note_reached(&mut self, barrier: Barrier, headway: Headway) {
        self.progress.reached[barrier as usize] += 1;
        self.progress.headway = self.progress.headway.max(headway);
    }

    /// To be called after anything that a step may be waiting for.
    pub fn take_next_steps(&mut self, shard: &mut Services, transactions: &mut Transactions) {
        let all = shard.standing.view.members.len();
        loop {
            let progress = &self.progress;
            let is_passed = |barrier: Barrier| progress.reached[barrier as usize] == all;
            // With every member leaving, pages have no homes. The logs keep until a node joins.
            let has_homes = shard.standing.coordinator().is_some();
            let next = match shard.standing.step {
                Step::Entering if is_passed(Barrier::Entered) && has_homes => {
                    if progress.headway == Headway::None { Step::Sealing } else { Step::Listing }
                }
                Step::Sealing if self.replay.has_sealed_share(shard) => Step::Listing,
                Step::Listing if is_passed(Barrier::Listed) => {
                    shard.cache.open();
                    match progress.headway {
                        Headway::None => Step::Replaying,
                        Headway::Replayed => {
                            shard.cache.end_replay();
                            Step::Relocking
                        }
                        Headway::Opened => Step::Open,
                    }
                }
                Step::Replaying if is_passed(Barrier::Replayed) => Step::Relocking,
                Step::Replaying if is_passed(Barrier::Announced) => {
                    return self.replay.expect_no_more(shard);
                }
                Step::Replaying if is_passed(Barrier::Dealt) => return self.replay.announce(shard),
                Step::Relocking if is_passed(Barrier::Relocked) => Step::Open,
                Step::Relocking if planted!(open_before_relocking) && self.relock.is_done() => {
                    Step::Open
                }
                _ => return,
            };
            if shard.speaks_for_node() {
                let (epoch, closed_for) =
                    (shard.standing.view.epoch.0, shard.now - shard.standing.closed_at);
                tracing::info!(epoch, step = ?next, ?closed_for, "changing epochs");
            }
            shard.standing.step = next;
            match next {
                Step::Entering => unreachable!(),
                Step::Sealing => self.replay.seal_share(shard),
                Step::Listing => self.send_holdings(shard),
                Step::Replaying => {
                    if shard.standing.coordinator() == Some(shard.me) {
                        prefetch_records(shard);
                    }
                    self.replay.start(shard)
                }
                Step::Relocking => {
                    if !planted!(join_replays_beside_relocks) {
                        self.headway = Headway::Replayed;
                    }
                    self.relock.start(shard, transactions)
                }
                Step::Open => self.open(shard, transactions),
            }
        }
    }

    fn send_holdings(&self, shard: &mut Services) {
        if self.progress.headway > Headway::None {
            if !planted!(newcomer_misses_pending_writes) {
                shard.cache.announce_pending_writes();
            }
        } else {
            if shard.cache.is_replay_eager() || !Shortcut::LazyReplay.is_on() {
                shard.cache.make_replay_eager();
            }
            let custody = Box::new(shard.cache.custody());
            shard.broadcast(Message::Custody(custody));
        }
        shard.cache.list_pages();
        let pledged = shard.table_locks.pledged();
        if !pledged.is_empty() && !planted!(newcomer_misses_pledged_table) {
            shard.broadcast(Message::TableLock(TableLockMessage::Pledged(pledged)));
        }
        shard.reach(Barrier::Listed);
    }

    fn open(&mut self, shard: &mut Services, transactions: &mut Transactions) {
        if std::mem::replace(&mut self.headway, Headway::Opened) < Headway::Opened {
            shard.cache.end_replay();
            shard.metrics.recoveries += u64::from(self.progress.headway < Headway::Opened);
            shard.table_locks.redefine(tidepool_protocol::Redefinition::Anything);
            shard.table_locks.note_caught_up();
            transactions.finish_recovery(shard);
        }
        transactions.ask_for_ranked_stamps(shard);
        transactions.unpark(shard);
    }
}
