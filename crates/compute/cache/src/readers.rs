//! The reads that wait at one page for its writers.
//!
//! A read waits for the holders that it has met, since they may commit within its sight. A lock granted after it arrived doesn't
//! matter: its holder's timestamp is yet to be taken, and so is higher.
//!
//! If thousands of reads each listed and asked thousands of writers, the owner would do nothing else. So at a *crowded* row they
//! wait for a *round*, which does that once for all of them. One round at a time runs for each row and sort of sight.
//!
//! **Invariant.** A round begins after all its reads have arrived, and its sight includes each of theirs.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::discriminant;

use serde::{Deserialize, Serialize};
use tidepool_base::{Key, KeyRange, PageId, Timestamp, TransactionId};

use crate::message::{Action, Message, Operation, Probe, Sight};
use crate::outbox::Outbox;
use crate::roster::seen;
use crate::row_locks::{Holder, RowLocks};

/// A read waits for fewer writers by itself, which spares it the rest of a round that has begun.
const LEAST_CROWD: usize = 64;

type WatchId = u64;

/// One read, or one round.
#[derive(Debug, Serialize, Deserialize)]
pub struct Watch {
    pub range: KeyRange,
    pub sight: Sight,
    /// How many writers and rounds it still waits for.
    outstanding: usize,
    /// None for a round.
    read: Option<Operation>,
}

#[derive(Debug, Serialize, Deserialize)]
struct Round {
    watch: WatchId,
    key: Key,
    page: PageId,
    reads: Vec<WatchId>,
    /// Those that came after it began.
    next: Vec<WatchId>,
}

/// A read that is taken out for a split, with the writers that it still waits for, in order.
pub struct Reader {
    pub operation: Operation,
    pub writers: Vec<TransactionId>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Readers {
    watches: BTreeMap<WatchId, Box<Watch>>,
    awaited: BTreeSet<(TransactionId, Sight, WatchId)>,
    rounds: Vec<Round>,
}

/// Whether a read is to wait for a round at this row. In a round it waits for its own locks too, and for whatever the other
/// reads must see. So it must not be part of a commit that those could be waiting for.
pub fn takes_round(operation: &Operation, sight: Sight, row: &RowLocks) -> bool {
    row.holders.len() >= LEAST_CROWD
        && row.holders.count(|it| it.is_writer()) >= LEAST_CROWD
        && !matches!(operation.action, Action::Validate { .. } | Action::Inquire { .. })
        && !matches!(sight, Sight::EndedBefore(..))
}

impl Readers {
    pub fn is_empty(&self) -> bool {
        self.watches.is_empty()
    }

    pub fn wait_for(&self, writer: TransactionId) -> bool {
        self.entries_of(writer, Sight::Through(Timestamp::ZERO)).next().is_some()
    }

    fn entries_of(
        &self,
        writer: TransactionId,
        from: Sight,
    ) -> impl Iterator<Item = (Sight, WatchId)> {
        let entries = self.awaited.range((writer, from, 0)..);
        entries.take_while(move |it| it.0 == writer).map(|&(_, sight, watch)| seen((sight, watch)))
    }

    /// Keeps a read until it has heard of these writers, and of those of the crowded rows.
    pub fn add(
        &mut self,
        operation: Operation,
        (range, sight): (KeyRange, Sight),
        writers: Vec<TransactionId>,
        crowded: &[(&Key, &RowLocks)],
        outbox: &mut Outbox,
    ) -> Option<Operation> {
        let page = operation.page;
        let id = self.watch(Watch { range, sight, outstanding: 0, read: Some(operation) }, writers);
        for &(key, row) in crowded {
            let is_alike = |it: &&mut Round| {
                it.key == *key
                    && discriminant(&self.watches[&it.watch].sight) == discriminant(&sight)
            };
            let waits = match self.rounds.iter_mut().find(is_alike) {
                Some(round) => {
                    round.next.push(id);
                    true
                }
                None => self.begin_round(key, page, Some(row), vec![id], outbox).is_empty(),
            };
            self.watches.get_mut(&id).expect("it was just made").outstanding += usize::from(waits);
        }
        self.take_if_done(id)?.read
    }

    fn watch(&mut self, watch: Watch, writers: Vec<TransactionId>) -> WatchId {
        let id = self.watches.last_key_value().map_or(0, |(last, _)| last + 1);
        self.awaited.extend(writers.iter().map(|&writer| (writer, watch.sight, id)));
        self.watches.insert(id, Box::new(Watch { outstanding: writers.len(), ..watch }));
        id
    }

    fn take_if_done(&mut self, id: WatchId) -> Option<Box<Watch>> {
        (self.watches[&id].outstanding == 0).then(|| self.watches.remove(&id))?
    }

    /// Gives the reads back if there is no one to wait for.
    fn begin_round(
        &mut self,
        key: &Key,
        page: PageId,
        row: Option<&RowLocks>,
        reads: Vec<WatchId>,
        outbox: &mut Outbox,
    ) -> Vec<WatchId> {
        let Some(widest) = reads.iter().map(|id| self.watches[id].sight).max() else {
            return reads;
        };
        // No answer that is on its way already may be taken for one to this round.
        let (asker, ticket) = outbox.name_a_question();
        let sight = match widest {
            Sight::Through(_) => widest,
            Sight::KnownBefore(..) => Sight::KnownBefore(asker, ticket),
            Sight::StampedBefore(..) => Sight::StampedBefore(asker, ticket),
            Sight::EndedBefore(..) => unreachable!("it takes no round"),
        };
        let writers = probe(row.into_iter().flat_map(RowLocks::writers), page, sight, outbox);
        if writers.is_empty() {
            return reads;
        }
        let range = KeyRange::only(key.clone());
        let watch = self.watch(Watch { range, sight, outstanding: 0, read: None }, writers);
        self.rounds.push(Round { watch, key: key.clone(), page, reads, next: Vec::new() });
        Vec::new()
    }

    /// The watches that need no longer wait for a writer that won't commit within `sight`.
    pub fn cleared_by(&self, writer: TransactionId, sight: Sight) -> Vec<WatchId> {
        let from = match sight {
            Sight::Through(_) => Sight::Through(Timestamp::ZERO),
            _ => sight,
        };
        let entries = self.entries_of(writer, from).take_while(|&(other, _)| sight.includes(other));
        entries.map(|(_, watch)| watch).collect()
    }

    /// Those that wait for a writer, and pass a test.
    pub fn waiting_for(
        &self,
        writer: TransactionId,
        test: impl Fn(&Watch) -> bool,
    ) -> Vec<WatchId> {
        let all = self.entries_of(writer, Sight::Through(Timestamp::ZERO)).map(|(_, watch)| watch);
        all.filter(|watch| test(&self.watches[watch])).collect()
    }

    /// Strikes a writer off these watches. Returns the reads that can now go ahead, in the order of their arrival.
    pub fn strike<'a>(
        &mut self,
        writer: TransactionId,
        mut due: Vec<WatchId>,
        row_of: impl Fn(&Key) -> Option<&'a RowLocks>,
        outbox: &mut Outbox,
    ) -> Vec<Operation> {
        due.iter().for_each(|&id| _ = self.awaited.remove(&(writer, self.watches[&id].sight, id)));
        let mut free = Vec::new();
        while let Some(id) = due.pop() {
            self.watches.get_mut(&id).expect("it still waits").outstanding -= 1;
            let Some(watch) = self.take_if_done(id) else { continue };
            if let Some(read) = watch.read {
                free.push((id, read));
                continue;
            }
            let index = self.rounds.iter().position(|round| round.watch == id);
            let Round { key, page, reads, next, .. } =
                self.rounds.swap_remove(index.expect("it is a round"));
            due.extend(reads);
            due.extend(self.begin_round(&key, page, row_of(&key), next, outbox));
        }
        free.sort_unstable_by_key(|(id, _)| *id);
        free.into_iter().map(|(_, read)| read).collect()
    }

    /// Before a split: the plain reads that can go on waiting for the same writers, and the operations that must start again.
    pub fn take_all(&mut self) -> (Vec<Reader>, Vec<Operation>) {
        let Readers { watches, awaited, rounds } = std::mem::take(self);
        let mut writers = BTreeMap::<WatchId, Vec<TransactionId>>::new();
        awaited.into_iter().for_each(|(writer, _, id)| writers.entry(id).or_default().push(writer));
        for id in rounds.iter().flat_map(|round| round.reads.iter().chain(&round.next)) {
            writers.remove(id);
        }
        let (mut resumed, mut again) = (Vec::new(), Vec::new());
        for (id, operation) in watches.into_iter().filter_map(|(id, it)| Some((id, it.read?))) {
            match writers.remove(&id).filter(|_| operation.action.only_reads()) {
                Some(writers) => resumed.push(Reader { operation, writers }),
                None => again.push(operation),
            }
        }
        (resumed, again)
    }
}

/// The writers that a read must wait for, in order. Those that may take long are asked.
pub fn probe<'a>(
    writers: impl Iterator<Item = &'a Holder>,
    page: PageId,
    sight: Sight,
    outbox: &mut Outbox,
) -> Vec<TransactionId> {
    let writers = writers.filter(|it| !it.transaction.is_prepared());
    let mut writers = Vec::from_iter(writers.map(|it| (it.transaction, it.is_brief)));
    writers.sort_unstable();
    writers.dedup_by_key(|&mut (transaction, _)| transaction);
    // A lock may belong to a brief writer itself, and two of those must not wait for each
    // other.
    let asks_all = matches!(sight, Sight::KnownBefore(..) | Sight::EndedBefore(..));
    for &(transaction, _) in writers.iter().filter(|(_, is_brief)| asks_all || !is_brief) {
        outbox.send(transaction.node, Message::Probe(Probe { transaction, page, sight }));
    }
    writers.iter().for_each(|&(transaction, _)| outbox.hasten(transaction));
    writers.into_iter().map(|(transaction, _)| transaction).collect()
}
