//! The row locks of one page, and the reads that wait for them. All of it is volatile: it moves
//! with the page, and an eviction from the cluster wipes it everywhere.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use either::Either::{Left, Right};
use serde::{Deserialize, Serialize};
use tidepool_base::{
    Change, Edit, Key, KeyMap, KeyRange, PageId, RowBatch, Timestamp, TransactionId, planted,
};
use tidepool_btree::{Leaf, Page};
use tidepool_protocol::intent::WriterId;
use tidepool_protocol::{LockMode, Pick, Premise, RowKey};

use crate::bookings::Turn;
use crate::escrow::Terms;
use crate::floor::Round;
use crate::hoards::Hoards;
use crate::line::{Awaits, State};
use crate::local_locks::SharedLock;
use crate::message::{Action, Draft, Locks, OfferId, Operation, Outcome, Sight, Ticket, Want};
use crate::nomination::Grant;
use crate::outbox::{Caller, Outbox};
use crate::overtaking::{Overtakers, predecessors};
use crate::readers::{Reader, Readers, Watch, probe, takes_round};
use crate::report::{QueuedRow, Wait};
use crate::roster::Member;
use crate::row_locks::{Holder, RowLocks, refusal_of};
use crate::site::Site;
use crate::starvation::waits_for_checks;
use crate::waiters::Waiter;

/// For how many reports a deleter waits for the statements that it has sent for a snapshot. That spares them a 40001.
const DELETER_PATIENCE: u32 = 4;
/// Up to here, every pair of a waiter and a holder is reported.
const MAX_WAITS_OF_A_ROW: usize = 1024;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct LockTable {
    locks: Held,
    readers: Readers,
    /// Locks that wait for a gap. Its holder waits for no one, so they are in no deadlock.
    held_back: Vec<Operation>,
    overtakers: Overtakers,
    /// Where the last taker found no free row. Without it, each would scan all that the others took.
    #[serde(skip)]
    taken: Option<Box<(KeyRange, LockMode)>>,
    #[serde(skip)]
    hoards: Hoards,
    /// The holders that have told a waiting lock or taker that they stay. Any other may only be guessing.
    #[serde(skip)]
    confirmed: BTreeSet<(Sight, TransactionId)>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
struct Held {
    rows: KeyMap<RowLocks>,
    /// A page is never cut inside one of these.
    gaps: Vec<(KeyRange, Holder)>,
}

impl Held {
    fn is_empty(&self) -> bool {
        self.rows.is_empty() && self.gaps.is_empty()
    }

    fn rows_in<'a>(&'a self, range: &'a KeyRange) -> impl Iterator<Item = &'a RowLocks> {
        self.rows.range(range).map(|(_, row)| row)
    }

    fn gaps_in<'a>(&'a self, range: &'a KeyRange) -> impl Iterator<Item = &'a Holder> {
        let overlaps =
            |gap: &KeyRange| gap.ends_after(&range.start) && range.ends_after(&gap.start);
        self.gaps.iter().filter(move |(gap, _)| overlaps(gap)).map(|(_, holder)| holder)
    }

    fn writers_in<'a>(&'a self, range: &'a KeyRange) -> impl Iterator<Item = &'a Holder> {
        self.rows_in(range).flat_map(RowLocks::writers).chain(self.gaps_in(range))
    }

    /// Those whose releases or installs will come.
    fn holders_in<'a>(&'a self, range: &'a KeyRange) -> impl Iterator<Item = &'a Holder> {
        self.rows_in(range).flat_map(RowLocks::granted).chain(self.gaps_in(range))
    }

    fn keeps_waiting(
        &self,
        Watch { range, sight, .. }: &Watch,
        transaction: TransactionId,
    ) -> bool {
        let matters = |row: &RowLocks, holder: &Holder| match sight {
            Sight::EndedBefore(..) => row.is_granted(holder),
            _ => holder.kind().is_writer(),
        };
        self.rows_in(range).any(|row| row.holders.of(transaction).any(|it| matters(row, it)))
            || self.gaps_in(range).any(|holder| holder.transaction == transaction)
    }

    fn gap_at(&self, key: &[u8]) -> Option<&Holder> {
        self.gaps.iter().find(|(gap, _)| gap.contains(key)).map(|(_, holder)| holder)
    }
}

impl LockTable {
    pub fn is_empty(&self) -> bool {
        self.locks.is_empty() && self.readers.is_empty() && self.overtakers.is_empty()
    }

    /// Whether no one holds a lock that writes, or could get one without passing [`crate::PageCache::execute`] again.
    pub fn has_only_shared(&self) -> bool {
        let is_shared = |row: &RowLocks| {
            row.waiters.is_empty()
                && row.bookings.is_empty()
                && !row.holders.any(|it| it.mode.writes())
        };
        self.readers.is_empty()
            && self.overtakers.is_empty()
            && self.locks.gaps.is_empty()
            && self.locks.rows.values().all(is_shared)
    }

    /// Takes in a lock that was granted under a copy.
    pub fn adopt(&mut self, SharedLock { transaction, grant, key, mode, .. }: SharedLock) {
        let row = self.locks.rows.get_or_insert_with(&key, RowLocks::default);
        row.holders.push(Holder::of(transaction, grant, mode));
    }

    pub fn prefetch(&self) {
        self.locks.rows.prefetch();
    }

    /// The step after [`Self::prefetch`].
    pub fn prefetch_holders(&self, key: &[u8]) {
        if let Some(row) = self.locks.rows.get(key) {
            row.holders.front().into_iter().for_each(tidepool_base::prefetch);
            row.chain.prefetch();
        }
    }

    /// In order.
    pub fn locked_keys(&self) -> impl Iterator<Item = &Key> {
        self.locks.rows.iter().map(|(key, _)| key)
    }

    pub fn has_had_taker(&self) -> bool {
        self.taken.is_some()
    }

    /// Whether no one holds the row or waits for it.
    pub fn is_free(&self, key: &[u8]) -> bool {
        self.locks.rows.get(key).is_none() && self.locks.gap_at(key).is_none()
    }

    /// Grants a lock if [`Self::is_free`], and says whether.
    pub fn take_if_free(&mut self, key: &Key, holder: Holder) -> bool {
        if self.locks.gap_at(key).is_some() {
            return false;
        }
        self.hoards.note_request(holder.transaction, key);
        let row = self.locks.rows.get_or_insert_with(key, RowLocks::default);
        let is_free = row.is_empty();
        if is_free {
            row.holders.push(holder);
        }
        is_free
    }

    pub fn has_writer(&self, key: &[u8]) -> bool {
        self.locks.rows.get(key).is_some_and(|row| row.writers().next().is_some())
            || self.locks.gap_at(key).is_some()
    }

    pub fn keeps_a_reader_waiting(&self, writer: TransactionId) -> bool {
        self.readers.wait_for(writer)
    }

    pub fn has_several_writers(&self, key: &[u8]) -> bool {
        self.locks.rows.get(key).is_some_and(|row| row.writers().nth(1).is_some())
    }

    /// Whether an increment that is not installed may have a lower timestamp than one that is. The
    /// newest row is then one that no snapshot sees.
    pub fn is_in_flux(&self, key: &[u8]) -> bool {
        let row = self.locks.rows.get(key);
        row.is_some_and(|row| {
            row.holders.any(|it| it.is_writer() && (it.is_shared || it.state > State::Open))
        })
    }

    pub fn has_writers(&self) -> bool {
        self.locks.rows.values().any(|row| row.writers().next().is_some())
    }

    pub fn gap_starts(&self) -> impl Iterator<Item = &Key> {
        self.locks.gaps.iter().map(|(gap, _)| &gap.start)
    }

    /// Answers a lock on a gap, which never waits.
    pub fn lock_gap(&mut self, caller: Caller, gap: KeyRange, page: &Page) -> Outcome {
        let is_free = page.range.intersection(&gap) == gap
            && page.leaf().is_some_and(|leaf| leaf.is_vacant(&gap))
            && self.locks.rows_in(&gap).next().is_none()
            && self.locks.gaps_in(&gap).next().is_none();
        if !is_free {
            return Outcome::Busy;
        }
        let holder = Holder { is_brief: true, ..Holder::new(caller, LockMode::Update) };
        self.locks.gaps.push((gap, holder));
        Outcome::Granted(None)
    }

    /// Whether the row that had the key at `since` may have left it, or another of its keys. Its marks tell, unless
    /// they are yet to be installed, or have been forgotten, or lie on the next page.
    pub fn may_have_left(&self, key: &Key, since: Timestamp, page: &Page) -> bool {
        let leaf = page.leaf().expect("rows are on leaves");
        let (row, changed) = leaf.newest(key);
        let is_marked = |mark| {
            let mut marked = key.clone();
            marked.push(mark);
            !page.range.contains(&marked)
                || leaf.newest(&marked).1 > since
                || self.has_writer(&marked)
        };
        changed > since
            && (row.is_none()
                || [RowKey::MOVED, RowKey::DELETED, RowKey::RENAMED].into_iter().any(is_marked))
    }

    /// Gives a lock request back, unless it has overtaken its transaction's predecessors.
    pub fn admit_follower(&mut self, operation: Operation) -> Option<Operation> {
        let key = operation.key().filter(|_| !predecessors(&operation).is_empty());
        match key.and_then(|key| self.locks.rows.get(key)) {
            Some(row) => self.overtakers.admit(operation, row),
            None => Some(operation),
        }
    }

    /// To be called after each operation.
    #[inline]
    pub fn resume_overtakers(&mut self, outbox: &mut Outbox) {
        if !self.overtakers.is_empty() {
            self.overtakers
                .take_due(&self.locks.rows)
                .into_iter()
                .for_each(|it| outbox.requeue(it));
        }
    }

    /// To be called for each report. Returns whether any are left.
    pub fn resume_overdue_overtakers(&mut self, outbox: &mut Outbox) -> bool {
        self.overtakers.take_overdue().into_iter().for_each(|it| outbox.requeue(it));
        !self.overtakers.is_empty()
    }

    /// Comes before [`Self::lock`]: see `followers.rs`.
    pub fn sends_to_chain(&mut self, key: &Key, want: &Want, now: Round) -> bool {
        (want.is_ranked || matches!(want.premise, Premise::Successor { .. }))
            // One that is open to its client can follow no one.
            && !matches!(want.turn, Turn::Draw { .. } | Turn::Ranked(_))
            && self
                .locks
                .rows
                .get_mut(key)
                .is_some_and(|it| it.need_for_chain.turns_away(want, now))
    }

    /// Answers an [`Action::Lock`], or queues it and returns true.
    pub fn lock(
        &mut self,
        mut operation: Operation,
        caller: Caller,
        leaf: &Leaf,
        outbox: &mut Outbox,
    ) -> bool {
        let Action::Lock { key, want, wait } = &mut operation.action else { unreachable!() };
        let transaction = operation.transaction;
        // Even its own: a row in a gap would let the page be cut there before the gap is filled.
        if self.locks.gap_at(key).is_some() {
            match wait {
                true => self.held_back.push(operation),
                false => outbox.answer(caller, Outcome::Busy),
            }
            return false;
        }
        let row = self.locks.rows.get_or_insert_with(key, RowLocks::default);
        self.hoards.note_request(transaction, key);
        let ends_waits = !row.bookings.is_empty() && row.line_up(caller, want);
        let (key, want) = (&*key, &*want);
        if want.awaits != Awaits::Sharers {
            row.make_way_for(transaction);
        }
        row.has_had_deleter |= want.may_take_row();
        let is_upgrade = || row.is_upgrade(transaction, want);

        // As in PostgreSQL, a foreign key's check doesn't queue behind updates.
        let has_turn = row.waiters.is_empty()
            || want.mode == LockMode::KeyShare && !row.delays_check(want)
            || !waits_for_checks(want.mode)
                && row.are_lockers_passed()
                && !row.waiters.any(|it| !waits_for_checks(it.mode))
            || is_upgrade()
            || want.overlaps_with_sharers() && row.has_only_passable_waiters();
        let absentees = match want.mode == LockMode::Delete && is_upgrade() {
            true => row.waiters.count(|it| it.lacks_snapshot),
            false => 0,
        };
        let has_turn = has_turn && absentees == 0;
        let outcome =
            (has_turn.then(|| row.decide(caller, key, want, leaf)).flatten()).or_else(|| {
                (misses_row(key, want, leaf) || row.is_taken(key, want, leaf))
                    .then_some(Outcome::Refused)
            });
        let busy = || match want.lacks_snapshot() {
            true if row.is_held_by_deleter() => refusal_of(want),
            true => Outcome::Occupied(leaf.newest(key).1),
            false => Outcome::Busy,
        };
        // A commit waits for the bookings of all its rows at once. It hears "busy" if a holder is in its way after that.
        let waits = *wait || want.takes_turn() && row.bookings.hold_up_commit(want);
        let Some(outcome) = outcome.or_else(|| (!waits).then(busy)) else {
            let key = key.clone();
            let is_upgrade = row.is_upgrade(transaction, want);
            let operation = Operation { has_queued: true, ..operation };
            row.enqueue(Waiter { operation, is_upgrade, age: 0, absentees });
            if row.has_had_deleter {
                row.turn_away_behind_deleter(transaction, leaf.newest(&key).1, outbox);
            }
            self.settle(&key, leaf, outbox);
            return true;
        };
        let is_granted = matches!(
            outcome,
            Outcome::Granted(_)
                | Outcome::Entered(_)
                | Outcome::Shared { .. }
                | Outcome::Chained { .. }
                | Outcome::Booked { .. }
        );
        outbox.answer(caller, outcome);
        if want.may_take_row() && !row.waiters.is_empty() {
            row.turn_away_behind_deleter(transaction, leaf.newest(key).1, outbox);
        }
        if !is_granted || ends_waits || want.may_take_row() || matches!(want.premise, Premise::Peek)
        {
            self.settle(key, leaf, outbox);
        }
        false
    }

    pub fn cancel(
        &mut self,
        key: &Key,
        (transaction, ticket): (TransactionId, Ticket),
        leaf: &Leaf,
        outbox: &mut Outbox,
    ) {
        let is_meant = |it: &Operation| it.transaction == transaction && it.ticket == ticket;
        if let Some(place) = self.held_back.iter().position(is_meant) {
            return outbox.answer(self.held_back.remove(place).caller(), Outcome::Cancelled);
        }
        let Some(row) = self.locks.rows.get_mut(key) else { return };
        let waiter = row.rank_of_waiter((transaction, ticket)).map(|rank| row.waiters.remove(rank));
        if let Some(waiter) = waiter.or_else(|| row.cancel_nominee((transaction, ticket))) {
            outbox.answer(waiter.operation.caller(), Outcome::Cancelled);
            self.settle(key, leaf, outbox);
        }
    }

    /// And then lets in whoever can go ahead.
    pub fn change_bookings(
        &mut self,
        key: &Key,
        leaf: &Leaf,
        outbox: &mut Outbox,
        change: impl FnOnce(&mut RowLocks),
    ) {
        if let Some(row) = self.locks.rows.get_mut(key) {
            change(row);
            self.settle(key, leaf, outbox);
        }
    }

    /// Takes in an [`Action::Advance`], and lets in those who need no more.
    pub fn advance(
        &mut self,
        key: &Key,
        (transaction, state): (TransactionId, State),
        answered: Option<Grant>,
        leaf: &Leaf,
        outbox: &mut Outbox,
    ) {
        let Some(row) = self.locks.rows.get_mut(key) else { return };
        answered.into_iter().for_each(|nominee| row.note_answered(nominee));
        row.advance(transaction, state);
        row.wake(key, leaf, outbox);
    }

    /// Takes in an [`Action::Offer`]. It may come late, when the lock is gone or has been taken again.
    pub fn offer(
        &mut self,
        key: &Key,
        offer: OfferId,
        draft: Draft,
        leaf: &Leaf,
        outbox: &mut Outbox,
    ) {
        let Some(row) = self.locks.rows.get_mut(key) else { return };
        let is_own =
            |holder: &Holder| holder.transaction == offer.transaction && holder.mode.writes();
        if row.writers().all(|it| is_own(it) && !it.is_chained && it.grant < offer.version)
            && row.writers().any(|it| it.reservation.is_none())
            && leaf.newest(key).0.is_some()
        {
            row.chain.join(OfferId { version: Ticket::NONE, ..offer }, None);
        }
        if row.chain.has(offer.transaction) {
            row.holders.change_own(offer.transaction, is_own, |it| it.is_chained = true);
            let dropped = row.chain.offer(offer, draft, outbox);
            row.drop_followers(dropped);
            row.wake(key, leaf, outbox);
        }
    }

    /// To be called for each install, before its locks are released.
    pub fn note_install(
        &mut self,
        key: &Key,
        (by, timestamp): (TransactionId, Timestamp),
        change: &Change,
        leaf: &Leaf,
        outbox: &mut Outbox,
    ) {
        let written = || match change {
            Change::Put(row) => Some(Cow::Borrowed(row)),
            Change::Delete => None,
            // Only the first of a chain writes edits, so the leaf has the row that it started from.
            Change::Edit(edits) => Edit::apply_all(edits, &leaf.newest(key).0?).map(Cow::Owned),
        };
        if let Some(row) = self.locks.rows.get_mut(key) {
            let dropped = row.chain.install(by, written, outbox);
            row.drop_followers(dropped);
            row.turn_away_outdated(timestamp, outbox);
        }
    }

    /// Gives up locks on a key, and returns the operations that can now go ahead.
    pub fn release(
        &mut self,
        key: Key,
        (transaction, released): (TransactionId, Locks),
        leaf: &Leaf,
        outbox: &mut Outbox,
    ) -> Vec<Operation> {
        let is_released = |holder: &Holder| {
            holder.transaction == transaction
                && released.include(holder.grant, holder.mode)
                && holder.intent_of.is_none()
        };
        let gap = self
            .locks
            .gaps
            .iter()
            .position(|(gap, holder)| gap.start == key && is_released(holder));
        let gap = gap.map(|index| self.locks.gaps.swap_remove(index));
        if !planted!(sql_taker_passes_freed_row) {
            self.reopen(&key, || gap.is_some() || leaf.newest(&key).0.is_some());
        }

        if let Some(row) = self.locks.rows.get_mut(&key) {
            if row.holders.of(transaction).any(|holder| holder.is_chained && is_released(holder)) {
                let dropped = row.chain.leave(transaction, outbox);
                row.drop_followers(dropped);
                // Any weaker lock that it keeps is an ordinary one again.
                row.holders.change_own(transaction, |it| it.is_chained, |it| it.is_chained = false);
            }
            match released {
                Locks::Above(kept) => row.grant_beneath(transaction, kept),
                Locks::TakersPrivilege => {
                    row.holders.change_own(
                        transaction,
                        |it| it.only_takes,
                        |it| it.only_takes = false,
                    );
                }
                Locks::All | Locks::One(_) | Locks::Unheard => {}
            }
            row.holders.remove_own(transaction, is_released);
            row.bookings.release(transaction, released);
            row.wake(&key, leaf, outbox);
            if row.is_empty() {
                self.locks.rows.remove(&key);
                self.hoards.note_free(&key, self.locks.rows.len());
            }
        }

        if self.readers.is_empty() && gap.is_none() {
            return Vec::new();
        }
        let locks = &self.locks;
        let due = self.readers.waiting_for(transaction, |watch| {
            (gap.is_some() || watch.range.contains(&key))
                && !locks.keeps_waiting(watch, transaction)
        });
        let mut unblocked =
            self.readers.strike(transaction, due, |key| locks.rows.get(key), outbox);
        if gap.is_some() {
            let is_lock = |it: &mut Operation| matches!(it.action, Action::Lock { .. });
            unblocked.extend(self.held_back.extract_if(.., is_lock));
        }
        unblocked
    }

    /// Gives an intent of a writer at work a place among its key's holders, where a waiter can find it.
    pub fn stand_in(&mut self, intent: &tidepool_btree::Pending, transaction: TransactionId) {
        let row = self.locks.rows.get_or_insert_with(&intent.key, RowLocks::default);
        let intent_of = Some(intent.writer);
        if !row.stand_ins().any(|it| it.intent_of == intent_of && it.mode >= intent.mode) {
            row.has_had_deleter |= intent.mode == LockMode::Delete;
            row.holders.push(Holder {
                intent_of,
                is_hastened: true,
                ..Holder::of(transaction, Ticket::NONE, intent.mode)
            });
            row.promote_waiter(transaction);
        }
    }

    pub fn rename_stand_ins(&mut self, writer: WriterId, transaction: TransactionId) {
        let rename = |it: &mut Holder| {
            if it.intent_of == Some(writer) {
                it.transaction = transaction;
            }
        };
        let rows = self.locks.rows.values_mut();
        rows.for_each(|row| row.holders.change_alike(|it| it.is_stand_in, rename));
    }

    pub fn drop_idle_stand_ins(&mut self, key: &Key) {
        let Some(row) = self.locks.rows.get_mut(key) else { return };
        row.drop_idle_stand_ins();
        if row.is_empty() {
            self.locks.rows.remove(key);
        }
    }

    /// Those whose intents someone waits for. One may come more than once.
    pub fn awaited_writers(&self) -> Vec<WriterId> {
        let stand_ins = self.locks.rows.values().flat_map(RowLocks::stand_ins);
        stand_ins.filter_map(|holder| holder.intent_of).collect()
    }

    /// For a writer that has ended.
    pub fn release_stand_ins(&mut self, writer: WriterId, leaf: &Leaf, outbox: &mut Outbox) {
        self.taken.iter_mut().for_each(|taken| taken.0.end = Some(taken.0.start.clone()));
        self.locks.rows.retain(|key, row| {
            if row.remove_stand_ins(|holder| holder.intent_of == Some(writer)) {
                row.wake(key, leaf, outbox);
            }
            !row.is_empty()
        });
    }

    /// For a key on which a writer has no intent left.
    pub fn release_stand_in(
        &mut self,
        key: &Key,
        writer: WriterId,
        leaf: &Leaf,
        outbox: &mut Outbox,
    ) {
        self.reopen(key, || true);
        if let Some(row) = self.locks.rows.get_mut(key) {
            row.remove_stand_ins(|holder| holder.intent_of == Some(writer));
            self.settle(key, leaf, outbox);
        }
    }

    /// [`Self::release`], if that would set nothing going and leave the key free. Returns whether it has.
    pub fn release_if_alone(
        &mut self,
        key: &Key,
        is_released: impl Fn(TransactionId) -> bool,
    ) -> bool {
        let is_alone = |row: &RowLocks| {
            row.waiters.is_empty()
                && row.bookings.is_empty()
                && row.holders.iter().all(|it| is_released(it.transaction) && !it.is_chained)
        };
        let may = self.readers.is_empty()
            && self.locks.gaps.iter().all(|(gap, _)| gap.start != *key)
            && self.locks.rows.get(key).is_none_or(is_alone);
        if may {
            self.locks.rows.remove(key);
        }
        may
    }

    /// Makes `holder` one of a key's holders outside its queue, and then lets in whoever can go ahead.
    pub fn change_holders(
        &mut self,
        holder: TransactionId,
        key: &Key,
        leaf: &Leaf,
        outbox: &mut Outbox,
        change: impl FnOnce(&mut RowLocks),
    ) {
        self.hoards.note_request(holder, key);
        change(self.locks.rows.get_or_insert_with(key, RowLocks::default));
        self.settle(key, leaf, outbox);
    }

    /// Who has the key in exactly this mode.
    pub fn holder_in(&self, key: &[u8], mode: LockMode) -> Option<TransactionId> {
        self.locks
            .rows
            .get(key)?
            .holders
            .alike(|it| it.mode == mode)
            .next()
            .map(|it| it.transaction)
    }

    fn settle(&mut self, key: &Key, leaf: &Leaf, outbox: &mut Outbox) {
        self.reopen(key, || leaf.newest(key).0.is_some());
        let row = self.locks.rows.get_mut(key).expect("it has just been changed");
        row.wake(key, leaf, outbox);
        if row.is_empty() {
            self.locks.rows.remove(key);
        }
    }

    /// Gives a read back if no lock is in its way. Otherwise keeps it until none is.
    pub fn admit_read(&mut self, operation: Operation, outbox: &mut Outbox) -> Option<Operation> {
        self.admit(operation, |_| true, outbox)
    }

    /// For a lock that [`Want::outwaits_ended`]. It waits for one holder in its way, who says that it stays, or else goes. The newest is
    /// the least likely to be committing.
    pub fn admit_probe(&mut self, operation: Operation, outbox: &mut Outbox) -> Option<Operation> {
        let blocker = self.blockers_of(&operation).last();
        self.admit(operation, |it| blocker.is_none_or(|one| one == it.transaction), outbox)
    }

    /// The holders in the way of a lock, whose releases or installs will come.
    fn blockers_of(&self, operation: &Operation) -> impl Iterator<Item = TransactionId> {
        let Operation { transaction, action: Action::Lock { key, want, .. }, .. } = operation
        else {
            unreachable!("it is a lock")
        };
        self.locks.rows.get(key).into_iter().flat_map(|row| {
            let granted = row.blockers(*transaction, want).filter(|it| row.is_granted(it));
            granted.map(|it| it.transaction)
        })
    }

    /// The same for an [`Action::LockFirst`], which must not pass over a row whose insert or update
    /// has been acknowledged, or whose holder has ended. But it waits for no one who only takes rows, or a busy queue
    /// would stand still. The exception is a taker that may have learnt of their ends within its own transaction.
    pub fn admit_taker(
        &mut self,
        operation: Operation,
        page: &Page,
        outbox: &mut Outbox,
    ) -> Option<Operation> {
        let passed = self.passed_by(&operation, page);
        let Action::LockFirst { mode, outwaits_ended, .. } = operation.action else {
            unreachable!()
        };
        let awaited = self.locks.holders_in(&passed).filter(|_| outwaits_ended);
        let awaited = BTreeSet::from_iter(awaited.map(|it| it.transaction));
        let matters = |holder: &Holder| {
            !holder.only_takes && (holder.mode.writes() || holder.mode.conflicts_with(mode))
                || awaited.contains(&holder.transaction)
        };
        if self.locks.holders_in(&passed).any(matters) {
            return self.admit(operation, matters, outbox);
        }
        Some(operation)
    }

    /// For an operation that has heard of all the holders that it met. Says whether it is about to call a row busy for one that has come
    /// since, and so must ask that one too.
    pub fn must_ask_again(&mut self, operation: &mut Operation, page: &Page) -> bool {
        let is_unasked = |confirmed: &BTreeSet<_>, sight, holder: TransactionId| {
            !holder.is_prepared() && !confirmed.contains(&(sight, holder))
        };
        let (sight, meets_newcomer) = match operation.action {
            Action::Lock { want: Want { outwaits_ended: true, .. }, .. } => {
                let sight = operation.read_set().1;
                let mut blockers = self.blockers_of(operation).peekable();
                let is_busy = blockers.peek().is_some();
                (sight, is_busy && blockers.all(|it| is_unasked(&self.confirmed, sight, it)))
            }
            Action::LockFirst { mode, rounds_left, .. } => {
                let (sight, leaf) = (operation.read_set().1, page.leaf().expect("it is on a leaf"));
                let passed = self.passed_by(operation, page);
                let is_doubtful = |(key, row): (&Key, &RowLocks)| {
                    let mut blockers =
                        row.granted().filter(|it| it.mode.conflicts_with(mode)).peekable();
                    let may_guess = |it: &Holder| {
                        !it.only_takes
                            && it.transaction != operation.transaction
                            && is_unasked(&self.confirmed, sight, it.transaction)
                    };
                    blockers.peek().is_some()
                        && blockers.all(may_guess)
                        && leaf.newest(key).0.is_some()
                };
                (sight, rounds_left > 0 && self.locks.rows.range(&passed).any(is_doubtful))
            }
            _ => return false,
        };
        if let Action::LockFirst { rounds_left, .. } = &mut operation.action {
            *rounds_left -= u8::from(meets_newcomer);
        }
        let from = (sight, TransactionId::default());
        self.confirmed.extract_if(from.., |it| it.0 == sight).for_each(drop);
        meets_newcomer
    }

    /// The keys that an [`Action::LockFirst`] would look at before the last row that it takes.
    fn passed_by(&mut self, operation: &Operation, page: &Page) -> KeyRange {
        let Action::LockFirst { range, mode, count, pick, snapshot, .. } = &operation.action else {
            unreachable!()
        };
        let free = self.free_rows(range, *mode, page);
        let last =
            free.filter_map(|it| as_picked(it, pick, *snapshot, page)).nth(*count as usize - 1);
        let end = last.map(|(key, ..)| Key::from(key)).or_else(|| range.end.clone());
        KeyRange { start: range.start.clone(), end }
    }

    /// The first row that an [`Action::LockFirst`] would take.
    pub fn first_free_row(&mut self, range: &KeyRange, mode: LockMode, page: &Page) -> Option<Key> {
        let mut passed = page.range.intersection(range);
        let mut rest = passed.clone();
        if let Some((taken, _)) = (self.taken.as_deref())
            .filter(|(taken, of)| *of == mode && taken.contains(&passed.start))
        {
            (passed.start, rest.start) = (taken.start.clone(), taken.end.clone()?);
        }
        if rest.is_empty() {
            return None;
        }
        let first = self.scan_free(&rest, mode, page).next().map(|(key, _)| Key::from(key));
        passed.end = first.clone().or(passed.end);
        **self.taken.get_or_insert_with(|| Box::new((KeyRange::default(), mode))) = (passed, mode);
        first
    }

    /// For a key whose row may have become free, or have just been inserted.
    fn reopen(&mut self, key: &Key, has_row: impl FnOnce() -> bool) {
        if let Some((taken, _)) = self.taken.as_deref_mut()
            && taken.ends_after(key)
            && has_row()
        {
            taken.end = Some(key.clone());
        }
    }

    fn free_rows<'a>(
        &'a mut self,
        range: &KeyRange,
        mode: LockMode,
        page: &'a Page,
    ) -> impl Iterator<Item = (&'a [u8], Cow<'a, [u8]>)> + use<'a> {
        let first = self.first_free_row(range, mode, page);
        let rest = first.map(|start| KeyRange { start, end: range.end.clone() });
        rest.map(|rest| self.scan_free(&rest, mode, page)).into_iter().flatten()
    }

    fn scan_free<'a>(
        &'a self,
        range: &KeyRange,
        mode: LockMode,
        page: &'a Page,
    ) -> impl Iterator<Item = (&'a [u8], Cow<'a, [u8]>)> + use<'a> {
        let is_free = move |row: &RowLocks| {
            row.waiters.is_empty()
                && !row.holders.any(|it| it.mode.conflicts_with(mode))
                && (row.bookings.is_empty() || !mode.conflicts_with(LockMode::NoKeyUpdate))
        };
        let leaf = page.leaf().expect("rows are on leaves");
        let rows = leaf.scan(range, Timestamp::MAX, false).flatten();
        rows.filter(move |(key, _)| {
            self.locks.rows.get(key).is_none_or(is_free)
                && self.locks.gap_at(key).is_none()
                && !leaf.intents().may_block(key, mode)
        })
    }

    /// Locks up to `count` of the first rows that no one is in the way of, and returns them with the times of their last changes.
    pub fn lock_first(
        &mut self,
        caller: Caller,
        range: &KeyRange,
        mode: LockMode,
        (count, pick, snapshot): (u32, &Pick, Timestamp),
        page: &Page,
    ) -> (RowBatch, Vec<Timestamp>) {
        let (mut rows, mut changes) = (RowBatch::default(), Vec::new());
        let free = self.free_rows(range, mode, page);
        let picked = free.filter_map(|it| as_picked(it, pick, snapshot, page));
        for (key, row, changed) in picked.take(count as usize) {
            rows.push(key, &row);
            changes.push(changed);
        }
        for (key, _) in rows.iter().filter(|_| *pick != Pick::Look) {
            let row = self.locks.rows.get_or_insert_with(&key.into(), RowLocks::default);
            self.hoards.note_request(caller.transaction, &key.into());
            row.has_had_deleter |= mode == LockMode::Delete;
            row.holders.push(Holder { only_takes: true, ..Holder::new(caller, mode) });
        }
        (rows, changes)
    }

    fn admit(
        &mut self,
        operation: Operation,
        matters: impl Fn(&Holder) -> bool,
        outbox: &mut Outbox,
    ) -> Option<Operation> {
        if self.locks.is_empty()
            || planted!(guess_passes_committer)
                && matches!(operation.action, Action::Scan { is_guess: true, .. })
        {
            return Some(operation);
        }
        if self.readers.is_empty() {
            // Those who had asked may have left in a split.
            self.confirmed.clear();
        }
        let (range, sight) = operation.read_set();
        let (reader, page, mut own_locks) = (operation.transaction, operation.page, 0);
        let matters = |it: &&Holder| {
            own_locks += usize::from(it.transaction == reader);
            it.transaction != reader && matters(it)
        };
        let mut crowded = Vec::new();
        let writers = if matches!(sight, Sight::EndedBefore(..)) {
            probe(self.locks.holders_in(&range).filter(matters), page, sight, outbox)
        } else {
            let rows = match self.hoards.keys_of_others(reader) {
                Some(keys) => Left(
                    keys.range(&range)
                        .filter_map(|(key, ())| Some((key, self.locks.rows.get(key)?))),
                ),
                None => Right(self.locks.rows.range(&range)),
            };
            let quiet = rows.filter(|&(key, row)| {
                let is_crowded = takes_round(&operation, sight, row);
                crowded.extend(is_crowded.then_some((key, row)));
                !is_crowded
            });
            let writers =
                quiet.flat_map(|(_, row)| row.writers()).chain(self.locks.gaps_in(&range));
            probe(writers.filter(matters), page, sight, outbox)
        };
        let admitted = match writers.is_empty() && crowded.is_empty() {
            true => Some(operation),
            false => self.readers.add(operation, (range, sight), writers, &crowded, outbox),
        };
        self.hoards.note_walk(reader, own_locks, &self.locks.rows);
        admitted
    }

    /// Notes that `transaction` won't commit within `sight`, and returns the reads that can
    /// now go ahead.
    pub fn clear(
        &mut self,
        transaction: TransactionId,
        sight: Sight,
        outbox: &mut Outbox,
    ) -> Vec<Operation> {
        let due = self.readers.cleared_by(transaction, sight);
        if matches!(sight, Sight::EndedBefore(..)) && !due.is_empty() {
            self.confirmed.insert((sight, transaction));
        }
        self.readers.strike(transaction, due, |key| self.locks.rows.get(key), outbox)
    }

    /// Lets a read go on waiting for those of its writers that are on this piece. If it started
    /// again it would wait for later ones too, and at a tail that keeps splitting, for ever.
    pub fn resume_read(&mut self, Reader { operation, writers }: Reader, site: &mut Site) {
        let (page, (range, sight)) = (operation.page, operation.read_set());
        let is_awaited = |holder: &&Holder| writers.binary_search(&holder.transaction).is_ok();
        // Their answers may be on the way to the old page, so they are asked again.
        let awaited = self.locks.writers_in(&range).filter(is_awaited);
        let mut writers = probe(awaited, page, sight, &mut site.outbox);
        if writers.is_empty() {
            // It takes an operation to wake a reader, so it waits for one that has no other effect.
            let wake = site.errand(page, Action::Clear { sight });
            writers.push(wake.transaction);
            site.outbox.requeue(wake);
        }
        self.readers.add(operation, (range, sight), writers, &[], &mut site.outbox);
    }

    /// Before a split: the plain reads that are to be given to [`Self::resume_read`] of their pieces. All else that is
    /// in no row's queue must start again, on whichever piece is its own.
    pub fn take_unqueued(&mut self) -> (Vec<Reader>, Vec<Operation>) {
        let (reads, mut again) = self.readers.take_all();
        again.extend(self.held_back.drain(..).chain(self.overtakers.take_all()));
        (reads, again)
    }

    /// All that waits here, for a lock or to read.
    pub fn into_waiting(mut self) -> impl Iterator<Item = Operation> {
        let (reads, mut waiting) = self.take_unqueued();
        let queued = self.locks.rows.values_mut().flat_map(|row| {
            row.nominee.take().map(|it| it.waiter).into_iter().chain(row.waiters.take_all())
        });
        waiting.extend(queued.map(|waiter| waiter.operation));
        reads.into_iter().map(|read| read.operation).chain(waiting)
    }

    /// The locks from `start` on, for the new page `number`.
    pub fn split_off(&mut self, start: &Key, number: u64) -> LockTable {
        self.taken = None;
        let mut rows = self.locks.rows.split_off(start);
        for row in rows.values_mut() {
            row.for_each_waiter(|waiter| waiter.operation.page.number = number);
        }
        let gaps = self.locks.gaps.extract_if(.., |(gap, _)| gap.start >= *start).collect();
        LockTable { locks: Held { rows, gaps }, ..LockTable::default() }
    }

    /// Lets the deleters go ahead that have waited long enough for their absentees, the followers on rows that seem stuck, and all who have not been tried.
    pub fn wake_overdue(&mut self, leaf: &Leaf, outbox: &mut Outbox) {
        let is_overdue = |waiter: &Waiter| waiter.absentees > 0 && waiter.age >= DELETER_PATIENCE;
        let everything = KeyRange::default();
        let rows = self.locks.rows.range(&everything);
        let overdue = rows.filter(|(_, row)| {
            row.has_untried_waiters
                || row.may_starve_locker()
                || row.waiters.iter().any(is_overdue)
                || row.seems_stuck()
        });
        for key in overdue.map(|(key, _)| Key::from(&key[..])).collect::<Vec<_>>() {
            let row = self.locks.rows.get_mut(&key).expect("it was just seen");
            row.is_stuck |= row.seems_stuck();
            if row.waiters.iter().any(is_overdue) {
                row.waiters.for_each_mut(|waiter| waiter.absentees = 0);
            }
            row.review_starvation(&key, leaf, outbox);
            row.wake_trying(usize::MAX, &key, leaf, outbox);
            self.settle(&key, leaf, outbox);
        }
    }

    pub fn queued_rows(&self, page: PageId) -> Vec<QueuedRow> {
        let everything = KeyRange::default();
        let describe = |(key, row): (&Key, &RowLocks)| {
            let nominees = u32::from(row.nominee.is_some());
            let (holders, waiters) = (
                row.holders.len().max(row.bookings.len()) as u32 - nominees,
                row.waiters.len() as u32 + nominees,
            );
            Some(QueuedRow {
                tree: page.tree,
                key: key.clone(),
                holders,
                waiters,
                obstacle: row.obstacle()?,
            })
        };
        self.locks.rows.range(&everything).filter_map(describe).collect()
    }

    /// Counts the waiters, and lists whom those wait for that were here at the last call too.
    pub fn report_waits(
        &mut self,
        waits: &mut Vec<Wait>,
        patience: u32,
        outbox: &mut Outbox,
    ) -> usize {
        let mut count = 0;
        self.locks.rows.values_mut().for_each(|row| row.send_back_stalled(patience, outbox));
        for nominee in self.locks.rows.values_mut().filter_map(|row| row.nominee.as_mut()) {
            count += 1;
            waits.extend(nominee.report_wait());
        }
        for row in self.locks.rows.values_mut().filter(|row| !row.waiters.is_empty()) {
            count += row.waiters.len();
            row.waiters.for_each_mut(|waiter| waiter.age += 1);
            // In a crowd, the first waiter names the holders, and later ones like it name that waiter.
            let is_crowd = row.waiters.len() * row.holders.len() > MAX_WAITS_OF_A_ROW;
            let (mut spokesmen, first_open) = (BTreeMap::new(), row.bookings.first_open());
            let are_lockers_passed = row.are_lockers_passed();
            let queue = || {
                let all = row.waiters.entries();
                all.filter(|(_, it)| !(are_lockers_passed && waits_for_checks(it.want().mode)))
            };
            let front = queue().next();
            let impassable = queue().find(|(_, it)| !it.want().is_passable(first_open));
            let mut doubter = None;
            for (rank, waiter) in row.waiters.entries().filter(|(_, it)| it.is_reported()) {
                let Operation { transaction, ticket, .. } = waiter.operation;
                // The youngest wait of a cycle is its victim.
                let is_ahead =
                    matches!(waiter.want().premise, Premise::Successor { is_ahead: true, .. });
                let is_out_of_order = is_ahead || waiter.want().takes_turn();
                let age =
                    if is_out_of_order || waiter.want().is_of_delegate() { 0 } else { waiter.age };
                let wait = |blocker| Wait {
                    waiter: transaction,
                    ticket,
                    blocker,
                    age,
                    behind: None,
                    is_for_booking: false,
                };
                let earlier = waits.len();
                let behind_booking = |blocker| Wait { is_for_booking: true, ..wait(blocker) };
                waits.extend(row.bookings.blockers(waiter.want()).map(behind_booking));
                waits.extend(row.bookings.drawers_before(waiter.want()).map(wait));
                let own = row.holders.of(transaction).take_while(|_| is_crowd && waiter.is_upgrade);
                let held = own.map(|it| it.mode).max();
                let modes = (held, waiter.want().mode);
                if let Some(&spokesman) = spokesmen.get(&modes) {
                    waits.push(wait(spokesman));
                    continue;
                }
                let before = waits.len();
                let blockers = row.blockers(transaction, waiter.want());
                waits.extend(blockers.map(|holder| wait(holder.transaction)));
                if waits.len() > before {
                    spokesmen.extend(is_crowd.then_some((modes, transaction)));
                    continue;
                } else if waits.len() > earlier || row.delays_check(waiter.want()) {
                    continue;
                }
                // No lock is in its way. So it waits for its turn, or for reservations to end.
                let ahead = if waiter.want().overlaps_with_sharers() { impassable } else { front };
                if let Some((_, ahead)) = ahead.filter(|&(it, _)| it < rank && !waiter.is_upgrade) {
                    waits.push(wait(ahead.operation.transaction));
                } else {
                    let booked = row.bookings.rivals(transaction, waiter.want());
                    let minds_all =
                        matches!(waiter.want().turn, Turn::Lazy { .. } | Turn::Unbooked(_));
                    waits.extend(booked.filter(|_| minds_all).map(behind_booking));
                    if let Some(doubter) = doubter {
                        waits.push(wait(doubter));
                        continue;
                    }
                    let others = row.writers().filter(|holder| holder.transaction != transaction);
                    waits.extend(others.map(|holder| wait(holder.transaction)));
                    let writes = row.holders.of(transaction).any(|it| it.kind().is_writer());
                    doubter = (is_crowd && writes).then_some(transaction);
                }
            }
        }
        count
    }
}

/// Whether this has no snapshot, and the committed row would turn it down. It must not wait for a
/// writer to mend that: its statement began too early to see the result.
pub fn misses_row(key: &[u8], want: &Want, leaf: &Leaf) -> bool {
    let increment = match &want.premise {
        Premise::Allows { increment, .. } => increment,
        Premise::Incumbent | Premise::Successor { forecast: None, .. } => {
            return leaf.newest(key).0.is_none();
        }
        Premise::Successor { forecast: Some(forecast), .. } => {
            return leaf.newest(key).0.is_none_or(|row| forecast.apply(&row).is_none());
        }
        _ => return false,
    };
    let Some(row) = leaf.newest(key).0 else { return true };
    Terms::of(increment, &row).is_none_or(|terms| !Terms::default().admits(&terms, &row))
}

type Picked<'a> = (&'a [u8], Cow<'a, [u8]>, Timestamp);

/// A free row as its taker gets it, with the time of its last change, unless it is not for that taker.
fn as_picked<'a>(
    (key, newest): (&'a [u8], Cow<'a, [u8]>),
    pick: &Pick,
    snapshot: Timestamp,
    page: &'a Page,
) -> Option<Picked<'a>> {
    let leaf = page.leaf().filter(|_| pick.admits(key))?;
    let changed = leaf.newest(key).1;
    if changed <= snapshot {
        return Some((key, newest, changed));
    }
    // Its writer has had it locked since the snapshot, so it may be passed if its old version is gone.
    let seen = leaf.read(key, snapshot).ok()??;
    Some((key, if *pick == Pick::Look { seen } else { newest }, changed))
}
