//! What a transaction knows of each key that it has touched: its writes, locks and assumptions.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Bound;

use smallvec::SmallVec;
use tidepool_base::{Change, Edit, Edits, Key, KeyRange, Row, Timestamp, TransactionId, TreeId};

use super::events::Events;
use super::forwarding::{forward_bytes, forward_key};
use super::increments::Additions;
use super::uses::Uses;
pub(super) use crate::intent::Step;
use crate::intent::{Intent, Undone, WriterId};
use crate::{EngineError, LockMode, LockedRow, MAX_TRANSACTION_BYTES, Premise, RowKey, Write};

/// Up to this many slots are searched one by one, so that a short transaction builds no index.
const UNINDEXED_SLOTS: usize = 12;

/// Any more increments are logged as the rows that they came to.
const MOST_RESOLVED: usize = 32;

/// A row of this size has a leaf more or less to itself.
const WIDE_ROW_BYTES: usize = 8 << 10;

/// Bounds memory also for a transaction that locks many rows and writes none.
const MAX_FOOTPRINT_BYTES: usize = 6 * MAX_TRANSACTION_BYTES;

#[derive(Clone, Default)]
pub(super) struct Buffer {
    /// In the order first touched, which is the order of statements.
    slots: Vec<Slot>,
    index: BTreeMap<RowKey, usize>,
    /// The slot last found in the index. A statement comes back to its row, and then to the next.
    last_found: Cell<usize>,
    /// When each mark of each slot was first made. They need no slots, since nothing reads them.
    marks: BTreeMap<(usize, u8), Step>,
    /// Where rows have gone from each slot: see `forwarding.rs`.
    forwards: BTreeMap<(usize, Step), Key>,
    /// The edits of versions that were increments and are now whole rows, by their steps.
    resolved: Vec<(Step, Edits)>,
    pub events: Events,
    next_step: Step,
    /// Of keys and rows in all kept versions.
    written_bytes: usize,
    /// Of rows remembered with their locks.
    remembered_bytes: usize,
    /// Of the wide rows that it has locked and then forgotten, since the last spill.
    pinned_bytes: usize,
}

/// A slot that is to be spilled, with its marks.
pub(super) type Evicted = (Slot, SmallVec<[(Step, u8); 1]>);

#[derive(Clone)]
pub(super) struct Slot {
    pub row: RowKey,
    /// Oldest first: the newest, and those that a view or a savepoint still needs.
    versions: SmallVec<[(Step, Change); 1]>,
    /// When a lock or reservation was first asked for. It may be held even if the request failed.
    pub requested_at: Option<Step>,
    pub mode: Option<LockMode>,
    /// What the lock returned. Forgotten once a write hides it for good.
    committed: Option<LockedRow>,
    /// When that was written.
    pub found_at: Timestamp,
    /// It was locked without being fetched, on the condition that there is a row.
    pub is_known_present: bool,
    /// Its lock has been counted as a read of a SERIALIZABLE transaction.
    pub is_read: bool,
    /// It was locked at the head of a queue, where other takers pass it without asking.
    pub is_taken: bool,
    pub additions: Additions,
    pub uses: Uses,
    /// What a speculating transaction has taken for granted about the key.
    pub premise: Option<Premise>,
    /// If that is [`Premise::Present`]: since when.
    pub required_at: Step,
    /// If its reservation has become a lock: when the row that it was added to was written.
    pub rebased_at: Timestamp,

    /// If it has all that was spilled of the key: that intent's mode.
    spilled_mode: Option<LockMode>,
}

impl Slot {
    pub fn newest(&self) -> Option<&(Step, Change)> {
        self.versions.last()
    }

    pub fn visible_at(&self, step: Step) -> Option<&Change> {
        self.versions.iter().rev().find(|(written, _)| *written < step).map(|(_, change)| change)
    }

    /// Whether the row's value is known only as additions to whatever is there.
    pub fn is_increment(&self) -> bool {
        matches!(self.versions.first(), Some((_, Change::Edit(_))))
    }

    pub fn is_deferred(&self) -> bool {
        self.additions.are_deferred
    }

    /// Whether its row's owner has admitted an increment of it, or booked one. The undoing of a further one may have left no write.
    pub fn is_reserved(&self) -> bool {
        self.is_increment() && self.premise.is_none() || self.additions.follow_reservation
    }

    pub fn was_rebased_after(&self, moment: Option<Timestamp>) -> bool {
        moment.is_some_and(|moment| self.rebased_at > moment)
    }

    pub fn may_be_held(&self) -> bool {
        self.mode.is_some() || self.requested_at.is_some()
    }

    pub fn keeps_key_shares_out(&self) -> bool {
        self.mode.max(self.spilled_mode).is_some_and(|it| it.conflicts_with(LockMode::KeyShare))
    }

    pub fn committed(&self) -> Option<&LockedRow> {
        self.committed.as_ref()
    }

    /// The committed row, if the lock keeps everyone else from changing it.
    pub fn stable(&self) -> Option<&LockedRow> {
        self.committed.as_ref().filter(|_| self.mode >= Some(LockMode::Share))
    }

    /// The step of the statement that first wrote or required the row.
    pub fn first_step(&self) -> Option<Step> {
        match self.premise {
            Some(Premise::Present) => Some(self.required_at),
            _ => self.versions.first().map(|(step, _)| *step),
        }
    }

    /// Whether it is a table's, and stands for nothing but a foreign key's lock.
    pub fn only_shares_key(&self) -> bool {
        self.row.tree >= TreeId::FIRST_UNRESERVED
            && self.mode == Some(LockMode::KeyShare)
            && self.newest().is_none()
    }

    fn stays_in_memory(&self, kept: KeptLocks) -> bool {
        let is_kept = match kept {
            KeptLocks::None => false,
            KeptLocks::AndWrites => true,
            KeptLocks::KeyShares => self.only_shares_key(),
            KeptLocks::All => self.mode.is_some() && self.newest().is_none(),
        };
        self.row.tree < TreeId::FIRST_UNRESERVED || self.is_increment() || is_kept
    }

    /// The lock that its writes need, whichever of them comes to count.
    pub fn mode_to_write(&self) -> Option<LockMode> {
        let mode = |(_, change): &(Step, Change)| {
            if *change == Change::Delete { LockMode::Update } else { LockMode::NoKeyUpdate }
        };
        self.versions.iter().map(mode).max()
    }

    /// How much of a lock its writes keep, if it has that much.
    pub fn mode_kept_for_writes(&self) -> Option<LockMode> {
        self.mode_to_write().map(|it| if it == LockMode::Update { LockMode::Delete } else { it })
    }

    /// Without its marks.
    pub fn intent(&self, writer: WriterId) -> Intent<'_> {
        let mode = self
            .mode
            .max(self.spilled_mode)
            .max(self.mode_to_write())
            .expect("it is locked or written");
        let versions = self
            .versions
            .iter()
            .map(|(step, change)| (*step, super::locks::own_row(change).map(|row| &row[..])));
        Intent {
            writer,
            mode,
            is_whole: self.spilled_mode.is_some(),
            versions: versions.collect(),
            marks: SmallVec::new(),
        }
    }

    /// For a delegate, whose intent must add to those on the key. It may land after its successor's.
    pub fn keep_only_from(&mut self, first: Step) {
        if !tidepool_base::planted!(delegate_writes_whole_intents) {
            self.versions.retain(|(step, _)| *step >= first);
            self.spilled_mode = None;
        }
    }

    /// Of its versions and its committed row.
    pub fn held_bytes(&self) -> usize {
        self.written_bytes() + self.remembered_bytes()
    }

    fn written_bytes(&self) -> usize {
        let row_bytes = |change: &Change| match change {
            Change::Put(row) => row.len(),
            Change::Edit(edits) => edits.iter().map(Edit::heap_bytes).sum(),
            Change::Delete => 0,
        };
        self.versions.iter().map(|(_, change)| self.row.key.len() + row_bytes(change)).sum()
    }

    fn remembered_bytes(&self) -> usize {
        self.committed.as_ref().and_then(|locked| locked.row.as_ref()).map_or(0, |row| row.len())
    }
}

/// Which locks of keys that are not written stay in memory through a spill.
#[derive(Clone, Copy)]
pub(super) enum KeptLocks {
    None,
    KeyShares,
    All,
    /// Every slot stays.
    AndWrites,
}

impl Buffer {
    /// The step that the next write or lock will get.
    pub fn now(&self) -> Step {
        self.next_step
    }

    pub fn skip_to(&mut self, step: Step) {
        self.next_step = self.next_step.max(step);
    }

    pub fn take_step(&mut self) -> Step {
        self.next_step += 1;
        self.next_step - 1
    }

    pub fn written_bytes(&self) -> usize {
        self.written_bytes + self.events.size_bytes()
    }

    pub fn slots(&self) -> &[Slot] {
        &self.slots
    }

    pub fn slot(&mut self, position: usize) -> &mut Slot {
        &mut self.slots[position]
    }

    pub fn position(&self, row: &RowKey) -> Option<usize> {
        if self.index.is_empty() {
            return self.slots.iter().position(|slot| slot.row == *row);
        }
        let last = self.last_found.get();
        let is_at = |at: &usize| self.slots.get(*at).is_some_and(|slot| slot.row == *row);
        let position = (last..last + 2).find(is_at).or_else(|| self.index.get(row).copied())?;
        self.last_found.set(position);
        Some(position)
    }

    pub fn find(&self, row: &RowKey) -> Option<&Slot> {
        self.position(row).map(|position| &self.slots[position])
    }

    /// The position of the key's slot, which is made if need be. It stays until slots are evicted
    /// or removed.
    pub fn touch(&mut self, row: &RowKey) -> Result<usize, EngineError> {
        if let Some(position) = self.position(row) {
            return Ok(position);
        }
        self.check_size()?;
        if self.slots.is_empty() {
            self.slots.reserve_exact(6);
        }
        self.slots.push(Slot {
            row: row.clone(),
            versions: SmallVec::new(),
            requested_at: None,
            mode: None,
            committed: None,
            found_at: Timestamp::ZERO,
            is_known_present: false,
            is_read: false,
            is_taken: false,
            additions: Additions::default(),
            uses: Uses::default(),
            premise: None,
            required_at: 0,
            rebased_at: Timestamp::ZERO,

            spilled_mode: None,
        });
        if !self.index.is_empty() || self.slots.len() > UNINDEXED_SLOTS {
            self.complete_index();
        }
        Ok(self.slots.len() - 1)
    }

    fn complete_index(&mut self) {
        for (position, slot) in self.slots.iter().enumerate().skip(self.index.len()) {
            self.index.insert(slot.row.clone(), position);
        }
    }

    /// The slots in a range, in key order, with their positions.
    pub fn range(
        &mut self,
        tree: TreeId,
        range: &KeyRange,
    ) -> impl DoubleEndedIterator<Item = (usize, &Slot)> {
        self.complete_index();
        let start = RowKey { tree, key: range.start.clone() };
        let end = match (&range.end, tree.0.checked_add(1)) {
            (Some(end), _) => Bound::Excluded(RowKey { tree, key: end.max(&range.start).clone() }),
            (None, Some(next)) => {
                Bound::Excluded(RowKey { tree: TreeId(next), key: [][..].into() })
            }
            (None, None) => Bound::Unbounded,
        };
        let positions = self.index.range((Bound::Included(start), end));
        positions.map(|(_, &position)| (position, &self.slots[position]))
    }

    /// Adds a version, and drops those that no one can see: `is_marked(a, b)` says whether a view
    /// or a savepoint lies above step `a` and at or below `b`.
    pub fn write(
        &mut self,
        position: usize,
        change: Change,
        is_marked: impl Fn(Step, Step) -> bool,
    ) -> Result<(), EngineError> {
        let step = self.take_step();
        self.edit(position, |slot| {
            slot.versions.push((step, change));
            for older in (0..slot.versions.len() - 1).rev() {
                if !is_marked(slot.versions[older].0, slot.versions[older + 1].0) {
                    slot.versions.remove(older);
                }
            }
        });
        self.check_size()
    }

    /// Has the commit delete the slot's key with one more byte. The slot has just been written.
    pub fn mark(&mut self, position: usize, mark: u8) {
        self.mark_from(position, mark, self.next_step - 1);
    }

    fn mark_from(&mut self, position: usize, mark: u8, step: Step) {
        if let Entry::Vacant(entry) = self.marks.entry((position, mark)) {
            entry.insert(step);
            self.written_bytes += self.slots[position].row.key.len() + 1;
        }
    }

    pub fn marked_at(&self, position: usize, mark: u8) -> Option<Step> {
        self.marks.get(&(position, mark)).copied()
    }

    /// Has the commit tell where a row has gone from the slot, if both keys fit into one.
    pub fn forward(&mut self, position: usize, step: Step, to: Key) {
        let bytes = forward_bytes(&self.slots[position].row.key, &to);
        if bytes > Key::MAX_BYTES {
            self.mark(position, RowKey::UNTRACED);
        } else if self.forwards.insert((position, step), to).is_none() {
            self.written_bytes += bytes;
        }
    }

    pub fn is_marked(&self, row: &RowKey, mark: u8) -> bool {
        self.position(row).is_some_and(|position| self.marks.contains_key(&(position, mark)))
    }

    pub fn remember(&mut self, position: usize, committed: Option<LockedRow>) {
        if let Some(locked) = &committed {
            self.slots[position].found_at = locked.changed;
        } else if let bytes @ WIDE_ROW_BYTES.. = self.slots[position].remembered_bytes() {
            self.pinned_bytes += bytes;
        }
        self.edit(position, |slot| slot.committed = committed);
    }

    /// Replaces the slot's additions with what they make of the row that was `found`. For the newest that is `sum`.
    pub fn resolve_increment(&mut self, position: usize, found: &Row, sum: Row) {
        self.events.resolve(&self.slots[position].row, found);
        let (mut step, mut change) = (0, Change::Put(sum));
        self.edit(position, |slot| {
            let (newest, older) = slot.versions.split_last_mut().expect("it was an increment");
            step = newest.0;
            std::mem::swap(&mut newest.1, &mut change);
            for (_, version) in older {
                let Change::Edit(edits) = version else { unreachable!("it was an increment") };
                *version = Change::Put(Edit::apply_all(edits, found).expect("they were reserved"));
            }
        });
        let Change::Edit(edits) = change else { unreachable!("it was an increment") };
        if self.resolved.len() < MOST_RESOLVED {
            self.resolved.push((step, edits));
        }
    }

    /// [`crate::Commit::edits`], for the writes of [`Self::into_commit`].
    pub fn take_edits(&mut self) -> Vec<(usize, Edits)> {
        // Marks are writes too, which have no slots.
        if !self.marks.is_empty() {
            return Vec::new();
        }
        let written = || self.slots.iter().filter_map(Slot::newest);
        let of_write = |(step, edits)| Some((written().position(|it| it.0 == step)?, edits));
        std::mem::take(&mut self.resolved).into_iter().filter_map(of_write).collect()
    }

    pub fn forget_lock(&mut self, position: usize) {
        self.edit(position, |slot| {
            (slot.requested_at, slot.mode, slot.committed) = (None, None, None);
            slot.additions = Additions::default();
            (slot.is_known_present, slot.is_read, slot.is_taken, slot.uses) = Default::default();
        });
    }

    /// For a slot that was blank before its lock. All that has come back into it is still in its intent.
    pub fn forget_unused(&mut self, position: usize) {
        self.undo_writes(position, 0);
        self.forget_lock(position);
        self.slots[position].spilled_mode = None;
    }

    /// Delegates are about to add intents, of which the slots that stay in memory will know nothing.
    pub fn forget_what_was_spilled(&mut self) {
        self.slots.iter_mut().for_each(|slot| slot.spilled_mode = None);
    }

    /// Drops a slot that has no lock and no write. The last slot takes its position.
    pub fn remove(&mut self, position: usize) {
        assert!(self.marks.is_empty() && self.slots[position].newest().is_none());
        self.forget_lock(position);
        self.index.remove(&self.slots.swap_remove(position).row);
        if let Some(moved) = self.slots.get(position).and_then(|it| self.index.get_mut(&it.row)) {
            *moved = position;
        }
    }

    /// Undoes all that was done to a slot from a step on. Returns its key if that is to be
    /// unlocked.
    pub fn undo(&mut self, position: usize, from: Step) -> Option<RowKey> {
        self.undo_writes(position, from);
        (self.slots[position].requested_at >= Some(from)).then(|| {
            self.forget_lock(position);
            self.slots[position].row.clone()
        })
    }

    fn undo_writes(&mut self, position: usize, from: Step) {
        self.edit(position, |slot| slot.versions.retain(|(step, _)| *step < from));
        let marks = (position, 0)..=(position, u8::MAX);
        let undone = self.marks.extract_if(marks, |_, step| *step >= from).count();
        let key = &self.slots[position].row.key;
        self.written_bytes -= undone * (key.len() + 1);
        let forwards = (position, from)..=(position, Step::MAX);
        for (_, to) in self.forwards.extract_if(forwards, |_, _| true) {
            self.written_bytes -= forward_bytes(key, &to);
        }
    }

    /// Drops all writes to a tree. Only for a tree that the commit makes unreachable.
    pub fn discard_tree(&mut self, tree: TreeId) {
        for position in 0..self.slots.len() {
            if self.slots[position].row.tree == tree {
                self.undo_writes(position, 0);
            }
        }
    }

    fn edit(&mut self, position: usize, change: impl FnOnce(&mut Slot)) {
        let slot = &mut self.slots[position];
        self.written_bytes -= slot.written_bytes();
        self.remembered_bytes -= slot.remembered_bytes();
        change(slot);
        self.written_bytes += slot.written_bytes();
        self.remembered_bytes += slot.remembered_bytes();
    }

    #[inline]
    pub fn footprint(&self) -> usize {
        let overhead = self.slots.len() * (size_of::<Slot>() + size_of::<(RowKey, usize)>());
        overhead + self.written_bytes() + self.remembered_bytes
    }

    /// What makes a spill due. A lock keeps its leaf in the owner's cache, and an intent does not.
    #[inline]
    pub fn burden(&self) -> usize {
        self.footprint() + self.pinned_bytes
    }

    /// Takes out the slots that can become intents, in key order, and drops those that stand for nothing. Also returns where
    /// each slot that stays has gone.
    pub fn evict(
        &mut self,
        kept: KeptLocks,
    ) -> (Vec<Evicted>, impl Fn(usize) -> Option<usize> + use<>) {
        self.pinned_bytes = 0;
        let first = self.slots.iter().take_while(|slot| slot.stays_in_memory(kept)).count();
        // It has the first so many slots, and is completed below.
        match 4 * first < self.slots.len() {
            true => self.index.clear(),
            false => self.slots[first..].iter().for_each(|slot| _ = self.index.remove(&slot.row)),
        }
        // An intent has no room for them.
        for ((position, step), to) in self.forwards.split_off(&(first, 0)) {
            self.written_bytes -= forward_bytes(&self.slots[position].row.key, &to);
            self.mark_from(position, RowKey::UNTRACED, step);
        }
        let mut marks = self.marks.split_off(&(first, 0)).into_iter().peekable();
        let (mut evicted, mut staying, mut places) =
            (Vec::with_capacity(self.slots.len() - first), Vec::new(), Vec::new());
        for (position, slot) in (first..).zip(self.slots.drain(first..)) {
            let own = std::iter::from_fn(|| marks.next_if(|((at, _), _)| *at == position));
            let own: SmallVec<_> = own.map(|((_, mark), step)| (step, mark)).collect();
            let place = slot.stays_in_memory(kept).then_some(first + staying.len());
            places.push(place);
            if let Some(place) = place {
                self.marks.extend(own.iter().map(|&(step, mark)| ((place, mark), step)));
                staying.push(slot);
                continue;
            }
            self.remembered_bytes -= slot.remembered_bytes();
            self.written_bytes -= slot.written_bytes() + own.len() * (slot.row.key.len() + 1);
            if slot.mode.is_some() || slot.newest().is_some() {
                evicted.push((slot, own));
            }
        }
        self.slots.append(&mut staying);
        self.complete_index();
        evicted.sort_by(|left: &Evicted, right| left.0.row.cmp(&right.0.row));
        (evicted, move |position: usize| {
            position.checked_sub(first).map_or(Some(position), |it| places[it])
        })
    }

    /// Takes back what a slot had when it was spilled, except what has been undone since.
    pub fn restore(&mut self, position: usize, intent: &Intent<'_>, undone: &Undone) {
        for &(step, mark) in intent.marks.iter().rev().filter(|(step, _)| !undone.contains(*step)) {
            if self.marks.insert((position, mark), step).is_none() {
                self.written_bytes += self.slots[position].row.key.len() + 1;
            }
        }
        self.edit(position, |slot| {
            for &(step, row) in
                intent.versions.iter().rev().filter(|(step, _)| !undone.contains(*step))
            {
                if slot.versions.first().is_none_or(|(first, _)| step < *first) {
                    slot.versions.insert(0, (step, row.into()));
                }
            }
            slot.spilled_mode = Some(intent.mode);
        });
    }

    pub fn check_size(&self) -> Result<(), EngineError> {
        if self.written_bytes > MAX_TRANSACTION_BYTES || self.footprint() > MAX_FOOTPRINT_BYTES {
            return Err(EngineError::TooLarge);
        }
        Ok(())
    }

    /// One net write for each written key, and the rows that were assumed present.
    pub fn into_commit(self, writer: TransactionId) -> (Vec<Write>, Vec<RowKey>) {
        let mut writes = Vec::with_capacity(self.slots.len() + self.marks.len());
        let (mut marks, mut required) = (self.marks.into_keys().peekable(), Vec::new());
        let mut forwards = self.forwards.into_iter().peekable();
        for (position, mut slot) in self.slots.into_iter().enumerate() {
            if let Some(Premise::Present) = slot.premise {
                required.push(slot.row.clone());
            }
            let Some((_, change)) = slot.versions.pop() else { continue };
            let claim = match (slot.premise, &change, slot.mode) {
                (Some(premise), ..) if !matches!(premise, Premise::Present) => premise,
                (_, Change::Edit(_), _)
                | (_, Change::Put(_), Some(LockMode::NoKeyUpdate | LockMode::ForUpdate))
                | (_, _, Some(LockMode::Update | LockMode::Delete)) => Premise::Held,
                _ => Premise::Any,
            };
            writes.push(Write { row: slot.row, change, claim });
            let written = writes.len() - 1;
            while let Some((_, mark)) = marks.next_if(|(marked, _)| *marked == position) {
                let row = writes[written].row.marked(mark);
                writes.push(Write { row, change: Change::Delete, claim: Premise::Mark });
            }
            while let Some(((_, step), to)) = forwards.next_if(|((from, _), _)| *from == position) {
                let row = forward_key(&writes[written].row, writer, step, &to);
                writes.push(Write { row, change: Change::Delete, claim: Premise::Mark });
            }
        }
        (writes, required)
    }
}
