//! What every part of the cache works with: where this shard stands among the others, and its outbox.

use rustc_hash::FxHashSet;
use tidepool_base::{Epoch, Incarnation, KeyRange, Moment, PageId, TransactionId, TreeId, planted};

use crate::config::Config;
use crate::directory::{Directory, Homes, OwnerHints};
use crate::floor::Floors;
use crate::listing::Listing;
use crate::message::{Action, Message, Operation, Outcome, REPLAY_NUMBER, Ticket};
use crate::outbox::Outbox;
use crate::pending::Pending;
use crate::quarantine::Quarantines;
use crate::report::Counters;
use crate::waivers::Waivers;

pub struct Site {
    pub config: Config,
    pub me: Incarnation,
    pub epoch: Epoch,
    pub era: Epoch,
    pub now: Moment,
    pub homes: Homes,
    pub directory: Directory,
    pub listing: Listing,
    /// Whether every owner has listed its pages for this epoch, or said what it owes. Until then, no operation runs.
    pub is_open: bool,
    /// Whether it is neither leaving nor demoted.
    pub is_staying: bool,
    pub stores_are_full: bool,
    pub owner_hints: OwnerHints,
    pub floors: Floors,
    pub waivers: Waivers,
    pub pending: Pending,
    pub dropped: DroppedTrees,
    pub quarantines: Quarantines,
    pub counters: Counters,
    pub outbox: Outbox,
}

/// The trees whose pages have been given up. It takes a race to get here, so they are few.
#[derive(Default)]
pub struct DroppedTrees(pub FxHashSet<TreeId>);

impl DroppedTrees {
    #[inline]
    pub fn has(&self, tree: TreeId) -> bool {
        !self.0.is_empty() && self.0.contains(&tree)
    }
}

impl Site {
    pub fn new(config: Config, me: Incarnation, now: Moment) -> Site {
        Site {
            config,
            me,
            epoch: Epoch::default(),
            era: Epoch::default(),
            now,
            homes: Homes::default(),
            directory: Directory::default(),
            listing: Listing::default(),
            is_open: false,
            is_staying: false,
            stores_are_full: false,
            owner_hints: OwnerHints::default(),
            floors: Floors::default(),
            waivers: Waivers::default(),
            pending: Pending::default(),
            dropped: DroppedTrees::default(),
            quarantines: Quarantines::default(),
            counters: Counters::default(),
            outbox: Outbox::new(me),
        }
    }

    /// An operation of the cache's own, on behalf of no transaction.
    pub fn errand(&self, page: PageId, action: Action) -> Operation {
        Operation::new(TransactionId { node: self.me, number: 0 }, Ticket::NONE, page, action)
    }

    #[inline]
    pub fn is_home_of(&self, page: PageId) -> bool {
        self.is_staying && self.homes.of(page) == self.me
    }

    /// For a page that its owner gave up in an earlier epoch. An entry at a former home means nothing.
    pub fn forget_late(&mut self, page: PageId, owner: Incarnation) {
        if self.is_home_of(page) {
            self.directory.forget(page, owner);
        }
    }

    pub fn tell_home_of_eviction(&mut self, page: PageId) {
        let home = self.homes.of(page);
        if home != self.me {
            self.outbox.send(home, Message::Evicted { page });
        }
    }

    /// Whether no operation may run on the tree.
    #[inline]
    pub fn refuses(&self, tree: TreeId) -> bool {
        self.dropped.has(tree) || self.quarantines.has(tree)
    }

    /// Answers an operation on a tree that is quarantined, or else no longer exists.
    pub fn refuse(&mut self, operation: Operation) {
        let tree = operation.page.tree;
        let is_quarantined = self.quarantines.has(tree);
        let refusal = || if is_quarantined { Outcome::PageLost } else { Outcome::TreeDropped };
        let outcome = match operation.action {
            Action::FetchRoute => {
                let route = Message::Route { page: operation.page, copy: None };
                return self.outbox.send(operation.transaction.node, route);
            }
            Action::Survey { links, .. } => {
                let surveyed = Message::Surveyed { tree, links, next: None };
                return self.outbox.send(operation.transaction.node, surveyed);
            }
            Action::Drain { .. } => return self.answer_walk(&operation, KeyRange::default()),
            Action::Detour(detour) => return self.refuse(detour.operation),
            Action::LockMany { ref keys, .. } => {
                for ticket in (operation.ticket.0..).take(keys.len()).map(Ticket) {
                    self.outbox
                        .answer(crate::outbox::Caller { ticket, ..operation.caller() }, refusal());
                }
                return;
            }
            Action::Install { .. }
            | Action::InstallMany { .. }
            | Action::Fill { .. }
            | Action::Intend { .. } => Outcome::Installed,
            Action::Release { .. } => Outcome::Released,
            _ => refusal(),
        };
        if is_quarantined {
            let is_new_write = matches!(outcome, Outcome::Installed)
                && operation.transaction.number != REPLAY_NUMBER;
            assert!(!is_new_write, "a commit has written to the quarantined tree {}", tree.0);
            return self.outbox.answer(operation.caller(), outcome);
        }
        let ends_a_lock = matches!(outcome, Outcome::Installed | Outcome::Released)
            || matches!(operation.action, Action::Cancel { .. });
        // A replay may come to thousands of dropped trees, and has no locks.
        if ends_a_lock
            && operation.transaction.number != REPLAY_NUMBER
            && !planted!(dropped_tree_keeps_locks)
        {
            self.outbox.send(self.me, Message::TreeDropped { tree });
        }
        self.outbox.answer(operation.caller(), outcome);
    }
}
