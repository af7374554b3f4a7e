//! The sequencer: one log for all commits that are in chains.
//!
//! A follower must be stamped after its predecessor, and be durable only if that is. With a log each,
//! every writer of a hot row would wait for the sync of the one before. One log gives both for nothing.
//! So these commits are *forwarded* to the coordinator, which stamps and appends each as soon as its
//! predecessors are in its log, or are known to be durable elsewhere. All chains share it, so a
//! transaction may be in any number.
//!
//! A follower's draws from ordered sequences are held here in the same way, until its predecessors
//! have made their last.

use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tidepool_base::{Incarnation, Moment, TransactionId};
use tidepool_cache::{OfferId, Probe, Ticket, Verdict};

use crate::Node;
use crate::coordinator::sequences::Call;
use crate::transport::message::Message;
use crate::wal::EncodedWrites;

/// A follower that comes later than this after its predecessor has the owner's verdict instead.
const MEMORY: Duration = Duration::from_millis(250);
/// A held record keeps the watermark back. Predecessors give up far sooner.
const MAX_HOLD: Duration = Duration::from_secs(1);

pub type Predecessors = SmallVec<[OfferId; 2]>;

#[derive(Debug, Serialize, Deserialize)]
pub struct Submission {
    pub transaction: u64,
    pub predecessors: Predecessors,
    pub item: Item,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Item {
    Record {
        writes: EncodedWrites,
        /// The versions of its offers that these writes make good.
        offers: SmallVec<[Ticket; 2]>,
    },
    Draw(Call),
    /// Tell me when they are durable.
    Watch,
}

struct Held {
    awaited: Predecessors,
    item: Item,
    since: Moment,
}

#[derive(Default)]
pub struct Sequencer {
    held: FxHashMap<TransactionId, Held>,
    followers: FxHashMap<TransactionId, SmallVec<[TransactionId; 1]>>,
    /// The transactions that will draw no more, with the offers that are in the log. Newest first.
    passed: [FxHashMap<TransactionId, SmallVec<[Ticket; 2]>>; 2],
    /// The followers that wait to hear of offers which are not in the log yet. Newest first.
    watches: [FxHashMap<OfferId, TransactionId>; 2],
    next_forgetting: Moment,
}

impl Sequencer {
    fn has_passed(&self, offer: &OfferId, item: &Item) -> bool {
        let passed = self.passed.iter().find_map(|passed| passed.get(&offer.transaction));
        passed
            .is_some_and(|offers| matches!(item, Item::Draw(_)) || offers.contains(&offer.version))
    }

    /// Takes out what `transaction` has submitted, if that need wait no longer.
    fn take_if_ready(&mut self, transaction: TransactionId) -> Option<Item> {
        let mut held = self.held.remove(&transaction)?;
        held.awaited.retain(|offer| !self.has_passed(offer, &held.item));
        if held.awaited.is_empty() {
            return Some(held.item);
        }
        self.held.insert(transaction, held);
        None
    }

    /// Two transactions can meet on two rows in opposite orders. Neither can then be first.
    fn follows_itself(&self, transaction: TransactionId) -> bool {
        if !self.followers.contains_key(&transaction) {
            return false;
        }
        let (mut unvisited, mut seen) = (vec![transaction], FxHashSet::default());
        while let Some(next) = unvisited.pop() {
            let awaited = self.held.get(&next).into_iter().flat_map(|held| &held.awaited);
            unvisited.extend(awaited.map(|it| it.transaction).filter(|&it| seen.insert(it)));
        }
        seen.contains(&transaction)
    }

    fn held_where(&self, test: impl Fn(&Held) -> bool) -> Vec<TransactionId> {
        let mut found: Vec<_> = self.held.iter().filter(|it| test(it.1)).map(|it| *it.0).collect();
        found.sort_unstable();
        found
    }
}

impl Node {
    fn sequencer(&mut self) -> &mut Sequencer {
        &mut self.coordinator.as_mut().expect("all members agree on the coordinator").sequencer
    }

    pub(crate) fn handle_submission(
        &mut self,
        from: Incarnation,
        submission: Submission,
        is_current: bool,
    ) {
        let Submission { transaction: number, predecessors: awaited, item } = submission;
        let (transaction, since) = (TransactionId { node: from, number }, self.now);
        if !is_current {
            return self.decline(transaction, &item, false);
        } else if matches!(item, Item::Watch) {
            return awaited.into_iter().for_each(|offer| self.watch(transaction, offer));
        }
        self.sequencer().held.insert(transaction, Held { awaited, item, since });
        self.release_in_order(transaction);
        let sequencer = self.sequencer();
        let Some(held) = sequencer.held.get(&transaction) else { return };
        for offer in &held.awaited {
            sequencer.followers.entry(offer.transaction).or_default().push(transaction);
        }
        if sequencer.follows_itself(transaction) {
            self.decline_held(transaction, true);
        }
    }

    /// If the offer's record is not in the log yet, the watch waits for it. If it never comes, or has
    /// been forgotten, the owner's verdict does as well.
    fn watch(&mut self, follower: TransactionId, offer: OfferId) {
        if !self.sequencer().has_passed(&offer, &Item::Watch) {
            let watches = &mut self.sequencer().watches[0];
            watches.insert(offer, follower);
            return;
        }
        let verdict = Verdict { follower: follower.number, offer, is_durable: true };
        if !self.log.await_all(follower.node, verdict) {
            self.send(follower.node, Message::Durable(verdict));
        }
    }

    /// A follower's node passes on what the row's owner has told it.
    pub(crate) fn handle_passed_verdict(&mut self, from: Incarnation, verdict: Verdict) {
        let transaction = TransactionId { node: from, number: verdict.follower };
        let Some(held) =
            self.coordinator.as_mut().and_then(|it| it.sequencer.held.get_mut(&transaction))
        else {
            return;
        };
        if verdict.is_durable {
            held.awaited.retain(|offer| *offer != verdict.offer);
            self.release_in_order(transaction);
        } else {
            self.decline_held(transaction, true);
        }
    }

    /// A record that is held will get a timestamp above any snapshot that there is now.
    pub(crate) fn handle_passed_probe(&mut self, probe: Probe) {
        if self
            .coordinator
            .as_ref()
            .is_some_and(|it| it.sequencer.held.contains_key(&probe.transaction))
        {
            self.cache.clear(probe);
        }
    }

    /// Lets a transaction go on if it may, and then all that were waiting only for it.
    fn release_in_order(&mut self, first: TransactionId) {
        let mut candidates = SmallVec::<[_; 4]>::from_elem(first, 1);
        while let Some(transaction) = candidates.pop() {
            let offers = match self.sequencer().take_if_ready(transaction) {
                None | Some(Item::Watch) => continue,
                Some(Item::Draw(call)) => match self.serve_sequence(transaction.node, call) {
                    true => SmallVec::new(),
                    false => continue,
                },
                Some(item @ Item::Record { .. })
                    if self.log.size_bytes() > self.config.max_log_bytes =>
                {
                    self.decline(transaction, &item, false);
                    continue;
                }
                Some(Item::Record { writes, offers }) => {
                    let timestamp = self.issue(1);
                    self.log.add_forwarded(timestamp, transaction, &writes);
                    self.append_if_full();
                    offers
                }
            };
            let sequencer = self.sequencer();
            sequencer.passed[0].insert(transaction, offers.clone());
            candidates.extend(sequencer.followers.get(&transaction).into_iter().flatten().copied());
            for offer in offers.into_iter().map(|version| OfferId { transaction, version }) {
                let watcher = self.sequencer().watches.iter_mut().find_map(|it| it.remove(&offer));
                watcher.into_iter().for_each(|follower| self.watch(follower, offer));
            }
        }
    }

    fn decline_held(&mut self, transaction: TransactionId, is_doomed: bool) {
        let held = self.sequencer().held.remove(&transaction).expect("it was just seen");
        self.decline(transaction, &held.item, is_doomed);
    }

    fn decline(&mut self, transaction: TransactionId, item: &Item, is_doomed: bool) {
        let draw = match item {
            Item::Record { .. } => None,
            Item::Draw(call) => Some(call.ticket),
            Item::Watch => return,
        };
        self.send(
            transaction.node,
            Message::Declined { transaction: transaction.number, draw, is_doomed },
        );
    }

    pub(crate) fn review_sequencer(&mut self) {
        let now = self.now;
        let Some(sequencer) = self.coordinator.as_mut().map(|it| &mut it.sequencer) else { return };
        if now < sequencer.next_forgetting {
            return;
        }
        sequencer.next_forgetting = now + MEMORY;
        sequencer.passed.swap(0, 1);
        sequencer.passed[0].clear();
        sequencer.watches.swap(0, 1);
        sequencer.watches[0].clear();
        let held = &sequencer.held;
        sequencer.followers.retain(|_, followers| followers.iter().any(|it| held.contains_key(it)));
        for transaction in sequencer.held_where(|held| now - held.since > MAX_HOLD) {
            self.decline_held(transaction, false);
        }
    }

    /// For the end of an epoch. Each goes on at its own node, once its predecessors are durable.
    pub(crate) fn decline_all_held(&mut self) {
        let held = self.coordinator.as_ref().map(|it| it.sequencer.held_where(|_| true));
        held.into_iter().flatten().for_each(|transaction| self.decline_held(transaction, false));
    }
}
