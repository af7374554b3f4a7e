//! Changing epochs. Every member goes through the same steps, and a newer view starts them again.
//!
//! | Step | Waits for | So that |
//! |---|---|---|
//! | `Entering` | `Enter` from all | no page is in transit, no old timestamp or read right is live |
//! | `Sealing` | its share of the former members' logs | they are fenced before any page is read |
//! | `Listing` | `Holdings` from all | the directory is complete |
//! | `Replaying` | `Replayed` from all | every logged commit is installed |
//!
//! If some member has already opened in this era, nothing has been lost since, and sealing and
//! replaying are skipped. That is all the difference between a node joining and a node dying.

use std::collections::BTreeSet;

use tidepool_base::control::{ControlCommand, View};
use tidepool_base::{Incarnation, Moment, PageId, Timestamp};

use crate::Node;
use crate::coordinator::rounds::Coordinator;
use crate::coordinator::timestamps::Stamps;
use crate::transport::message::Message;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Entering,
    Sealing,
    Listing,
    Replaying,
    Open,
}

pub struct Barrier {
    pub step: Step,
    /// When the node was last open.
    pub closed_at: Moment,
    /// Whether this node has been open in this era.
    has_recovered: bool,
    /// Whether any member has said so of itself.
    is_recovered: bool,
    entered: BTreeSet<Incarnation>,
    listed: BTreeSet<Incarnation>,
    replayed: BTreeSet<Incarnation>,
}

impl Barrier {
    pub fn new(closed_at: Moment) -> Barrier {
        Barrier {
            step: Step::Entering,
            closed_at,
            has_recovered: false,
            is_recovered: false,
            entered: BTreeSet::new(),
            listed: BTreeSet::new(),
            replayed: BTreeSet::new(),
        }
    }

    pub fn is_open(&self) -> bool {
        self.step == Step::Open
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Departure {
    Staying,
    HandingOver,
    Finished,
}

impl Node {
    pub(crate) fn coordinator_of_view(&self) -> Option<Incarnation> {
        self.view.staying_shards().next()
    }

    pub(crate) fn enter(&mut self, view: View) {
        let is_member = |view: &View, shard| view.member_with(shard).is_some();
        if view.epoch <= self.view.epoch || !is_member(&view, self.me) {
            return;
        }
        // All that was set off in the old epoch is handled, or sent, as part of it.
        self.settle();
        self.decline_all_held();
        self.settle();
        let is_new_era = view.era > self.view.era;
        let joined: Vec<_> =
            view.shards().filter(|&it| it != self.me && !is_member(&self.view, it)).collect();
        if view.members.iter().any(|member| member.incarnation == self.me) {
            let members = view.members.len();
            tracing::info!(epoch = view.epoch.0, era = view.era.0, members, "entering an epoch");
        }
        self.channels.enter(&view);
        self.cache.enter(&view, is_new_era);
        // A commit of an earlier era may have been installed by a replay, and so anywhere.
        let installed = Timestamp::start_of(self.view.era)..=self.watermark;
        self.view = view;

        let has_recovered = self.barrier.has_recovered && !is_new_era;
        let closed_at = if self.barrier.is_open() { self.now } else { self.barrier.closed_at };
        self.barrier = Barrier { has_recovered, ..Barrier::new(closed_at) };
        self.coordinator = (self.coordinator_of_view() == Some(self.me))
            .then(|| Coordinator::new(self.view.epoch));
        self.replay.stop(is_new_era.then_some(installed));
        let view = self.view.clone();
        self.broadcast(|| Message::Enter { view: Box::new(view.clone()), has_recovered });

        if is_new_era {
            self.fence_former_members();
            self.stamps = Stamps::default();
            self.closures.clear();
            self.schema_version += 1;
            self.void_transactions();
        } else {
            self.stamps.ask_again();
            self.call_dispenser_again();
            self.update_table_locks(&joined);
        }
    }

    pub(crate) fn handle_enter(&mut self, from: Incarnation, view: View, has_recovered: bool) {
        let epoch = view.epoch;
        self.enter(view);
        if epoch == self.view.epoch {
            self.barrier.entered.insert(from);
            self.barrier.is_recovered |= has_recovered;
            self.take_next_steps();
        }
    }

    pub(crate) fn handle_holdings(&mut self, from: Incarnation, pages: Vec<PageId>) {
        self.cache.add_holdings(from, pages);
        self.barrier.listed.insert(from);
        self.take_next_steps();
    }

    pub(crate) fn handle_replayed(&mut self, from: Incarnation) {
        self.barrier.replayed.insert(from);
        self.take_next_steps();
    }

    pub(crate) fn take_next_steps(&mut self) {
        let all = self.view.shard_count();
        loop {
            let barrier = &self.barrier;
            // With every member leaving, pages have no homes. The logs keep until a node joins.
            let has_homes = self.coordinator_of_view().is_some();
            let next = match barrier.step {
                Step::Entering if barrier.entered.len() == all && has_homes => {
                    if barrier.is_recovered { Step::Listing } else { Step::Sealing }
                }
                Step::Sealing if self.has_sealed_share() => Step::Listing,
                Step::Listing if barrier.listed.len() == all => {
                    self.cache.open();
                    if self.barrier.is_recovered { Step::Open } else { Step::Replaying }
                }
                Step::Replaying if barrier.replayed.len() == all => Step::Open,
                _ => return,
            };
            let closed_for = self.now - self.barrier.closed_at;
            // The first shard speaks for its node.
            if self.view.members.iter().any(|member| member.incarnation == self.me) {
                tracing::info!(epoch = self.view.epoch.0, step = ?next, ?closed_for, "changing epochs");
            }
            self.barrier.step = next;
            match next {
                Step::Entering => unreachable!(),
                Step::Sealing => self.seal_share(),
                Step::Listing => self.send_holdings(),
                Step::Replaying => self.start_replay(),
                Step::Open => self.open(),
            }
        }
    }

    fn send_holdings(&mut self) {
        if !self.barrier.is_recovered {
            let custody = Box::new(self.cache.custody());
            self.broadcast(|| Message::Custody(custody.clone()));
        }
        let mut holdings = self.cache.holdings();
        for home in Vec::from_iter(self.view.shards()) {
            self.send(home, Message::Holdings(holdings.remove(&home).unwrap_or_default()));
        }
    }

    fn open(&mut self) {
        if !std::mem::replace(&mut self.barrier.has_recovered, true) {
            self.metrics.recoveries += u64::from(!self.barrier.is_recovered);
            self.schema_version += 1;
            self.acknowledge_recovered_commits();
            self.fail_unlogged_commits();
        }
        self.unpark();
    }

    /// Refuses new transactions, and hands everything over. The control plane's `Removed` follows.
    pub fn start_leaving(&mut self, now: Moment) {
        self.advance(now);
        if self.departure == Departure::Staying {
            self.departure = Departure::HandingOver;
            self.control.push_back(ControlCommand::StartLeaving);
        }
    }

    /// Once the node is open in an epoch that shows it leaving, no peer sends it anything new.
    pub(crate) fn continue_leaving(&mut self) {
        let is_known = self.view.member_with(self.me).is_some_and(|it| it.leaving);
        if self.departure != Departure::HandingOver || !is_known || !self.barrier.is_open() {
            return;
        }
        let holds_no_page = self.cache.evacuate();
        self.settle();
        if holds_no_page
            && self.transactions.is_empty()
            && self.log.is_drained()
            && self.channels.are_settled()
        {
            self.departure = Departure::Finished;
            self.control.push_back(ControlCommand::FinishLeaving);
        }
    }
}
