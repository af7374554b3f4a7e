//! An owner's part in large transactions: it finds out how their intents stand before anything relies on the rows
//! beneath. `README.md` here has the argument.
//!
//! **Invariant.** When an operation runs, every intent that bears on it is its own, or its writer has been found not to
//! commit within its sight, by an inquiry that began after the operation did. Intents of any other writer are resolved first.

mod concern;
mod writers;

use concern::{sight_of, writers_in_the_way};
use tidepool_base::{Key, PageId, Row, Timestamp, TransactionId, mark, planted};
use tidepool_btree::{Leaf, ROOT};
use tidepool_protocol::intent::WriterId;
use tidepool_protocol::{LockMode, Premise, RowKey};
use writers::Writer;
pub use writers::{WriterState, Writers};

use crate::contents::Contents;
use crate::locks::LockTable;
use crate::message::{Action, Answer, Locks, Operation, Outcome, Ticket, Want};
use crate::outbox::{Caller, Outbox};
use crate::page_cache::PageCache;

impl PageCache {
    /// For an operation on a leaf with intents. Gives it back if it may run, and otherwise keeps it until it may.
    #[cold]
    pub(crate) fn admit_past_intents(
        &mut self,
        index: usize,
        operation: Operation,
    ) -> Option<Operation> {
        let leaf = self.pool.owned[index].contents.page.leaf().expect("intents are on leaves");
        let sight = sight_of(&operation);
        for writer in writers_in_the_way(leaf.intents(), &operation.action) {
            match self.writers.state_for(writer, sight) {
                None => {
                    self.pool.owned[index].note_use();
                    self.writers.entry(writer).waiting.push(operation);
                    self.inquire(writer);
                    return None;
                }
                Some(WriterState::Ended(..)) => self.end_intents(index, writer),
                Some(WriterState::Absent)
                    if matches!(operation.action, Action::LockFirst { .. }) =>
                {
                    self.end_intents(index, writer)
                }
                Some(_) => {}
            }
        }
        Some(operation)
    }

    /// For a writer that is no longer at work. Resolves its intents on a page if it has an outcome, and frees their keys.
    fn end_intents(&mut self, index: usize, writer: WriterId) {
        let Contents { page, locks, traces, .. } = &mut self.pool.owned[index].contents;
        let Some(leaf) = page.leaf_mut() else { return };
        let has_intents = leaf.intents().all().iter().any(|it| it.writer == writer);
        let is_resolved = match self.writers.get(writer).map(|it| &it.state) {
            Some(WriterState::Ended(committed, undone)) if has_intents => {
                leaf.resolve(writer, *committed, undone);
                traces.written_at = traces.written_at.max(*committed);
                true
            }
            _ => {
                leaf.release_intents(writer);
                false
            }
        };
        if has_intents {
            self.site.floors.note_release(traces);
        }
        locks.release_stand_ins(writer, leaf, &mut self.site.outbox);
        if is_resolved {
            self.pool.note_change(&self.site, index, None);
        }
    }

    /// Starts an inquiry for those that wait, unless one is under way.
    fn inquire(&mut self, writer: WriterId) {
        let known = self.writers.entry(writer);
        if known.inquiring.is_none() {
            known.asked_above = self.pool.checkpoints.watermark;
            known.inquiring = Some(std::mem::take(&mut known.waiting));
            let ticket = self.writers.new_question(writer, self.site.now);
            self.ask_outcome_key(writer, ticket, |key| Action::Inquire { key });
        }
    }

    /// Sees to it that this shard hears of the end of each writer that someone on the page waits for.
    pub(crate) fn watch_writers(&mut self, page: PageId) {
        let Some(owned) = self.pool.owned.get(&page) else { return };
        for writer in owned.contents.locks.awaited_writers() {
            if self.writers.entry(writer).watch.is_none() {
                let ticket = self.writers.new_question(writer, self.site.now);
                self.writers.entry(writer).watch = Some(ticket);
                let want = Want { is_bulk: true, ..Want::new(LockMode::KeyShare, Premise::Peek) };
                self.ask_outcome_key(writer, ticket, |key| Action::Lock { key, want, wait: true });
            }
        }
    }

    /// It starts at the end of the batch, so that it moves no page under the caller.
    fn ask_outcome_key(
        &mut self,
        writer: WriterId,
        ticket: Ticket,
        action: impl FnOnce(Key) -> Action,
    ) {
        let RowKey { tree, key } = writer.outcome_key();
        let errand = self.site.errand(PageId { tree, number: ROOT }, action(key));
        self.intake.claims.push_back(Operation { ticket, ..errand });
    }

    /// Takes in the answer to an inquiry or a watch.
    pub(crate) fn handle_writer_state(&mut self, Answer { ticket, outcome, .. }: Answer) {
        let Some(writer) = self.writers.take_question(ticket) else { return };
        let known = self.writers.entry(writer);
        if !known.has_ended() {
            known.state = match outcome {
                Outcome::Writer(state) => state,
                Outcome::Granted(Some(outcome)) => WriterState::of(outcome, None),
                other => unreachable!("{other:?} from an outcome key"),
            };
        }
        if known.watch.take_if(|watch| *watch == ticket).is_some() {
            mark!(intent_keeps_a_locker_waiting);
            for index in self.contended_with_intents() {
                self.end_intents(index, writer);
            }
            return;
        }
        let mut answered = known.inquiring.take().expect("it has asked");
        if known.has_ended() || planted!(intent_inquiry_is_joined) {
            answered.append(&mut known.waiting);
        }
        known.commits_above = known.asked_above;
        known.clear(answered.iter().map(sight_of));
        if !known.waiting.is_empty() {
            self.inquire(writer);
        }
        self.dispatch_all(answered);
    }

    /// In order, so that a simulation repeats exactly.
    fn contended_with_intents(&self) -> Vec<usize> {
        let pages = self.pool.contended.iter().filter_map(|id| self.pool.owned.get_full(id));
        let pages =
            pages.filter(|(.., owned)| owned.contents.page.has_intents() && owned.hollow.is_none());
        let mut indexes = Vec::from_iter(pages.map(|(index, ..)| index));
        indexes.sort_unstable();
        indexes
    }

    /// For each round. A page may have come here with its waiters.
    pub(crate) fn watch_all_writers(&mut self) {
        for index in self.contended_with_intents() {
            self.watch_writers(self.pool.id(index));
            // A writer that is prepared goes on under another name, of which no watch hears.
            for writer in self.pool.owned[index].contents.locks.awaited_writers() {
                match self.writers.entry(writer).state {
                    WriterState::AtWork(holder) if holder.is_prepared() => {
                        self.pool.owned[index].contents.locks.rename_stand_ins(writer, holder)
                    }
                    WriterState::Ended(..) => {}
                    _ => self.inquire(writer),
                }
            }
        }
    }

    /// Upkeep, for the intents that no operation comes to.
    pub(crate) fn tidy_intents(&mut self) {
        self.writers.forget_idle(self.site.now);
        for id in std::mem::take(&mut self.pool.chores.with_intents) {
            let Some((index, _, owned)) = self.pool.owned.get_full(&id) else { continue };
            let is_replaying = self.pool.checkpoints.horizon_of(&self.site, id.tree).is_none();
            let first = owned.contents.page.leaf().and_then(|leaf| leaf.intents().all().first());
            let may_tidy =
                !is_replaying && owned.hollow.is_none() && self.site.homes.is_staying(self.site.me);
            if let Some(writer) = first.map(|it| it.writer).filter(|_| may_tidy) {
                match self.writers.get(writer) {
                    Some(known) if known.has_ended() => self.end_intents(index, writer),
                    Some(&Writer { state: WriterState::Absent, commits_above, .. }) => {
                        let leaf = self.pool.owned[index].contents.page.leaf_mut();
                        if leaf
                            .is_some_and(|leaf| leaf.drop_replaced_intents(writer, commits_above))
                        {
                            self.pool.note_change(&self.site, index, None);
                        }
                    }
                    Some(_) => {}
                    None => self.inquire(writer),
                }
            }
        }
    }
}

impl Writers {
    /// For a lock that has waited on its page since it was admitted. More intents may have come.
    pub(crate) fn still_admit(&self, leaf: &Leaf, operation: &Operation) -> bool {
        let is_cleared = |writer| {
            let state = self.state_for(writer, sight_of(operation));
            state.is_some_and(|state| !matches!(state, WriterState::Ended(..)))
        };
        writers_in_the_way(leaf.intents(), &operation.action).into_iter().all(is_cleared)
    }

    /// [`LockTable::lock`], for a leaf that may have intents. Those of writers at work hold the key meanwhile.
    #[inline]
    pub(crate) fn lock(
        &self,
        locks: &mut LockTable,
        operation: Operation,
        caller: Caller,
        leaf: &Leaf,
        outbox: &mut Outbox,
    ) -> bool {
        let Action::Lock { key, want, .. } = &operation.action else { unreachable!() };
        if leaf.intents().is_empty() || want.is_blind() || planted!(intent_is_no_lock) {
            return locks.lock(operation, caller, leaf, outbox);
        }
        let met = leaf.intents().at(key);
        if want.is_claim && want.finds_own_intent(key, leaf) {
            outbox.answer(caller, Outcome::Refused);
            return false;
        }
        for intent in met {
            match self.state_for(intent.writer, sight_of(&operation)) {
                _ if want.writer == Some(intent.writer) => {
                    locks.stand_in(intent, want.principal.unwrap_or(operation.transaction))
                }
                Some(&WriterState::AtWork(holder)) => locks.stand_in(intent, holder),
                _ => {}
            }
        }
        let is_queued = locks.lock(operation, caller, leaf, outbox);
        met.first().into_iter().for_each(|it| locks.drop_idle_stand_ins(&it.key));
        is_queued
    }
}

/// Runs an [`Action::Intend`] for the keys of one leaf. Returns the operations that can now go ahead.
pub(crate) fn intend(
    intents: Vec<(Key, Row)>,
    timestamp: Timestamp,
    (batch, principal, leader): (TransactionId, Option<TransactionId>, Option<TransactionId>),
    leaf: &mut Leaf,
    locks: &mut LockTable,
    outbox: &mut Outbox,
) -> Vec<Operation> {
    // One lock may be on a gap that holds many of them.
    let install = |(key, intent)| {
        leaf.install(&key, timestamp, tidepool_base::Change::Put(intent));
        key
    };
    let (keys, mut unblocked) = (Vec::from_iter(intents.into_iter().map(install)), Vec::new());
    for key in keys {
        if locks.release_if_alone(&key, |holder| holder == batch || Some(holder) == principal) {
            continue;
        }
        if let Some(principal) = leader.or(principal).filter(|_| !planted!(intent_lets_waiters_in))
        {
            let new = leaf.intents().at(&key).iter().filter(|it| it.timestamp == timestamp);
            new.for_each(|intent| locks.stand_in(intent, principal));
        }
        for holder in principal.into_iter().chain([batch]) {
            unblocked.extend(locks.release(key.clone(), (holder, Locks::All), leaf, outbox));
        }
    }
    unblocked
}
