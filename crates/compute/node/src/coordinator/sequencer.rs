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

use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;
use tidepool_base::{Incarnation, Moment, TransactionId, planted};
use tidepool_cache::{OfferId, Probe, Verdict};

use crate::coordinator::numbers::{Numbers, has_log_room};
use crate::coordinator::passed::Passed;
use crate::services::Services;
use crate::transport::message::{Item, Message, Predecessors, Submission};

/// A follower that comes later than this after its predecessor has the owner's verdict instead.
const TRIPS_TO_REMEMBER: u32 = 32;
/// A held record keeps the watermark back. Predecessors give up far sooner.
const MOST_TRIPS_TO_HOLD: u32 = 125;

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
    passed: [Passed; 2],
    /// The followers that wait to hear of offers which are not in the log yet. Newest first.
    watches: [FxHashMap<OfferId, TransactionId>; 2],
    next_forgetting: Moment,
}

impl Sequencer {
    fn has_passed(&self, offer: &OfferId, item: &Item) -> bool {
        let passed = self.passed.iter().find_map(|passed| passed.get(offer.transaction));
        passed.is_some_and(|offers| {
            matches!(item, Item::Draw(_))
                || offers.contains(&offer.version)
                || planted!(chain_any_offer_will_do)
        })
    }

    /// Takes out what `transaction` has submitted, if that need wait no longer.
    fn take_if_ready(&mut self, transaction: TransactionId) -> Option<Item> {
        let mut held = self.held.remove(&transaction)?;
        held.awaited.retain(|offer| !self.has_passed(offer, &held.item));
        if held.awaited.is_empty() || planted!(chain_logged_out_of_order) {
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

    pub fn handle_submission(
        &mut self,
        shard: &mut Services,
        numbers: &mut Numbers,
        from: Incarnation,
        submission: Submission,
    ) {
        let Submission { transaction: number, predecessors: awaited, item } = submission;
        let (transaction, since) = (TransactionId { node: from, number }, shard.now);
        if matches!(item, Item::Watch) {
            return awaited.into_iter().for_each(|offer| self.watch(shard, transaction, offer));
        }
        self.held.insert(transaction, Held { awaited, item, since });
        self.release_in_order(shard, numbers, transaction);
        let Some(held) = self.held.get(&transaction) else { return };
        for offer in &held.awaited {
            self.followers.entry(offer.transaction).or_default().push(transaction);
        }
        if self.follows_itself(transaction) {
            self.decline_held(shard, transaction, true);
        }
    }

    /// If the offer's record is not in the log yet, the watch waits for it. If it never comes, or has
    /// been forgotten, the owner's verdict does as well.
    fn watch(&mut self, shard: &mut Services, follower: TransactionId, offer: OfferId) {
        if !self.has_passed(&offer, &Item::Watch) {
            let watches = &mut self.watches[0];
            watches.insert(offer, follower);
            return;
        }
        let verdict = Verdict { follower: follower.number, offer, is_durable: true };
        if planted!(chain_told_before_sync) || !shard.log.await_all(follower.node, verdict) {
            shard.send(follower.node, Message::Durable(verdict));
        }
    }

    /// A follower's node passes on what the row's owner has told it.
    pub fn handle_passed_verdict(
        &mut self,
        shard: &mut Services,
        numbers: &mut Numbers,
        from: Incarnation,
        verdict: Verdict,
    ) {
        let transaction = TransactionId { node: from, number: verdict.follower };
        let Some(held) = self.held.get_mut(&transaction) else {
            return;
        };
        if verdict.is_durable {
            held.awaited.retain(|offer| *offer != verdict.offer);
            self.release_in_order(shard, numbers, transaction);
        } else {
            self.decline_held(shard, transaction, true);
        }
    }

    /// A record that is held will get a timestamp above any snapshot that there is now.
    pub fn handle_passed_probe(&self, shard: &mut Services, probe: Probe) {
        if self.held.contains_key(&probe.transaction) {
            shard.cache.clear(probe);
        }
    }

    /// Lets a transaction go on if it may, and then all that were waiting only for it.
    fn release_in_order(
        &mut self,
        shard: &mut Services,
        numbers: &mut Numbers,
        first: TransactionId,
    ) {
        let mut candidates = SmallVec::<[_; 4]>::from_elem(first, 1);
        while let Some(transaction) = candidates.pop() {
            let offers = match self.take_if_ready(transaction) {
                None | Some(Item::Watch) => continue,
                Some(Item::Draw(call)) => {
                    match numbers.serve_sequence(shard, transaction.node, call) {
                        true => SmallVec::new(),
                        false => continue,
                    }
                }
                Some(item @ Item::Record { .. }) if !has_log_room(shard) => {
                    decline(shard, transaction, &item, false);
                    continue;
                }
                Some(Item::Record { writes, offers }) => {
                    numbers.append(shard, transaction, &writes);
                    offers
                }
            };
            self.passed[0].insert(transaction, offers.clone());
            candidates.extend(self.followers.get(&transaction).into_iter().flatten().copied());
            for offer in offers.into_iter().map(|version| OfferId { transaction, version }) {
                let watcher = self.watches.iter_mut().find_map(|it| it.remove(&offer));
                watcher.into_iter().for_each(|follower| self.watch(shard, follower, offer));
            }
        }
    }

    fn decline_held(&mut self, shard: &mut Services, transaction: TransactionId, is_doomed: bool) {
        let held = self.held.remove(&transaction).expect("it was just seen");
        decline(shard, transaction, &held.item, is_doomed);
    }

    pub fn review(&mut self, shard: &mut Services) {
        let now = shard.now;
        if now < self.next_forgetting {
            return;
        }
        // A record's own shard waits for no longer than its patience, and must have heard by then.
        let limit = |trips| shard.patience.trips(trips).min(shard.config.patience / 4);
        let longest_hold = limit(MOST_TRIPS_TO_HOLD);
        self.next_forgetting = now + limit(TRIPS_TO_REMEMBER);
        self.passed.swap(0, 1);
        self.passed[0].clear();
        self.watches.swap(0, 1);
        self.watches[0].clear();
        let held = &self.held;
        self.followers.retain(|_, followers| followers.iter().any(|it| held.contains_key(it)));
        for transaction in self.held_where(|held| now - held.since > longest_hold) {
            self.decline_held(shard, transaction, false);
        }
    }

    /// For the end of an epoch. Each goes on at its own node, once its predecessors are durable.
    pub fn decline_all_held(&mut self, shard: &mut Services) {
        for transaction in self.held_where(|_| true) {
            self.decline_held(shard, transaction, false);
        }
    }
}

pub fn decline(shard: &mut Services, transaction: TransactionId, item: &Item, is_doomed: bool) {
    let draw = match item {
        Item::Record { .. } => None,
        Item::Draw(call) => Some(call.ticket),
        Item::Watch => return,
    };
    shard.send(
        transaction.node,
        Message::Declined { transaction: transaction.number, draw, is_doomed },
    );
}
