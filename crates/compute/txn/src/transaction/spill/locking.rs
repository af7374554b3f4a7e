//! Locking a row that has an intent, and the locks of a transaction that spills.

use std::rc::Rc;

use tidepool_base::{Timestamp, TreeId, is_intent};

use super::sweep::{one_commit_of, sweep_rows};
use crate::intent::{Intent, Undone, WriterId};
use crate::transaction::draws::{ends_streak, may_end_streak};
use crate::transaction::{Result, Transaction};
use crate::{
    EngineError, LockMode, LockedRow, Reply, Request, RowKey, TableLock, TableLockMode, WaitPolicy,
};

/// The space of the table locks that deleters enter, one for each tree.
const DELETIONS: u8 = 0;
/// What foreign keys' locks may add to the memory of a transaction that spills.
const SHARED_LOCK_BYTES: usize = 32 << 20;
const MAX_OUTCOMES_KEPT: usize = 16;

type Answers = Vec<Option<LockedRow>>;

/// How a big transaction has ended.
#[derive(Clone)]
pub enum Ending {
    Committed(Timestamp, Rc<Undone>),
    RolledBack,
}

/// What a lock would find in an intent's place. `ending` is `None` while its writer is at work.
pub(super) fn into_locked(mut intent: Intent, ending: Option<&Ending>) -> LockedRow {
    let Some(&Ending::Committed(changed, ref undone)) = ending else { return intent.base };
    intent.forget(undone);
    intent.versions.pop().map_or(intent.base, |(_, row)| LockedRow { row, changed })
}

/// What a transaction has learnt of the writers whose intents it has met.
#[derive(Default)]
pub struct Outcomes {
    ended: Vec<(WriterId, Ending)>,
    seen: Vec<(WriterId, Option<Timestamp>, Option<Rc<Undone>>)>,
}

impl Outcomes {
    pub(super) fn seen_at(
        &self,
        writer: WriterId,
        at: Option<Timestamp>,
    ) -> Option<Option<Rc<Undone>>> {
        self.seen.iter().find(|it| (it.0, it.1) == (writer, at)).map(|it| it.2.clone())
    }

    pub(super) fn note_seen(
        &mut self,
        writer: WriterId,
        at: Option<Timestamp>,
        outcome: Option<Rc<Undone>>,
    ) {
        // That it has not committed *yet* is of no use later.
        if at.is_some() || outcome.is_some() {
            self.seen.truncate(MAX_OUTCOMES_KEPT);
            self.seen.insert(0, (writer, at, outcome));
        }
    }

    fn ending_of(&self, writer: WriterId) -> Option<Ending> {
        self.ended.iter().find(|it| it.0 == writer).map(|it| it.1.clone())
    }
}

/// Why a lock that was granted must be given back.
enum Obstacle {
    /// The request ended at an earlier intent, or its answer may be out of date.
    Unanswered,
    /// The row's intent stands for a lock of this writer.
    Pending(WriterId),
    /// Its commit took a row from the key, and the marks that say so are still to be written.
    Unmarked(WriterId, Ending),
}

impl Transaction {
    /// Asks for the locks of some slots. `None` if that is refused.
    pub(in crate::transaction) async fn ask_for_locks(
        &self,
        positions: &[usize],
        rows: Vec<RowKey>,
        mode: LockMode,
        wait: WaitPolicy,
    ) -> Result<Option<Answers>> {
        if self.state().spill.is_some() {
            return Box::pin(self.lock_while_spilling(positions, rows, mode, wait)).await;
        }
        let Some(answers) = answers_in(self.request(Request::Lock { rows, mode, wait }).await?)
        else {
            return Ok(None);
        };
        match has_intents(&answers) {
            true => Box::pin(self.get_past_intents(self, positions, answers, mode, wait)).await,
            false => Ok(Some(answers)),
        }
    }

    /// The slots that stay in memory are locked by this transaction, and the others by its locker.
    async fn lock_while_spilling(
        &self,
        positions: &[usize],
        rows: Vec<RowKey>,
        mode: LockMode,
        wait: WaitPolicy,
    ) -> Result<Option<Answers>> {
        let is_in_flight = self
            .state()
            .spill
            .iter()
            .flat_map(|it| &it.in_flight)
            .any(|batch| rows.iter().any(|row| batch.may_have(row)));
        if is_in_flight {
            self.wait_for_batches(0).await?;
        }
        if mode == LockMode::KeyShare {
            self.prepare_to_share_keys(positions).await?;
        } else if mode == LockMode::Share {
            // See `sharing.rs`.
            for &position in positions {
                let buffer = &mut self.state().buffer;
                let slot = buffer.slot(position);
                slot.is_spillable = slot.is_locked_for_spilling();
            }
        }
        let is_spillable = |position: &usize| self.state().buffer.slots()[*position].is_spillable;
        let (mut rows, mut all) = (rows.into_iter(), Vec::with_capacity(positions.len()));
        for run in positions.chunk_by(|left, right| is_spillable(left) == is_spillable(right)) {
            let holder = if is_spillable(&run[0]) { self.locker().await? } else { self.clone() };
            let lock = Request::Lock { rows: rows.by_ref().take(run.len()).collect(), mode, wait };
            self.enter_to_delete(&lock).await?;
            if may_end_streak(&lock) {
                self.give_back_spare_values();
            }
            let reply = self.adopt(holder.request_raw(lock).await)?;
            if ends_streak(&reply) {
                self.give_back_spare_values();
            }
            let Some(answers) = answers_in(reply) else {
                return Ok(None);
            };
            match self.get_past_intents(&holder, run, answers, mode, wait).await? {
                Some(answers) => all.extend(answers),
                None => return Ok(None),
            }
        }
        Ok(Some(all))
    }

    /// A foreign key's lock can't become an intent, which would hold up the row's updates. So those
    /// stay in memory while there is room. After that, the whole tree is closed to deleters instead.
    async fn prepare_to_share_keys(&self, positions: &[usize]) -> Result<()> {
        for &position in positions {
            let tree = {
                let state = &mut *self.state();
                let has_room =
                    state.buffer.footprint() < state.allowance.memory_bytes + SHARED_LOCK_BYTES;
                let (slot, spill) = (state.buffer.slot(position), state.spill.as_ref());
                if !slot.is_spillable || spill.is_some_and(|it| it.guarded.contains(&slot.row.tree))
                {
                    continue;
                } else if has_room && slot.mode.is_none() {
                    slot.is_spillable = false;
                    continue;
                }
                slot.row.tree
            };
            self.hold_table_lock(deletions_in(tree), TableLockMode::Exclusive, true).await?;
            self.state().spill.as_mut().expect("it is spilling").guarded.insert(tree);
        }
        Ok(())
    }

    /// Comes before any request. It costs no message, unless a big transaction has closed the tree.
    pub(in crate::transaction) async fn enter_to_delete(&self, request: &Request) -> Result<()> {
        let mut trees = smallvec::SmallVec::<[TreeId; 2]>::new();
        let mut note = |tree, mode| {
            if mode >= LockMode::Update
                && tree >= TreeId::FIRST_UNRESERVED
                && !trees.contains(&tree)
            {
                trees.push(tree);
            }
        };
        match request {
            Request::Lock { rows, mode, .. } => rows.iter().for_each(|row| note(row.tree, *mode)),
            Request::LockFirst { tree, mode, .. } => note(*tree, *mode),
            Request::Acquire(locks) => {
                locks.iter().for_each(|(row, mode, _)| note(row.tree, *mode))
            }
            _ => {}
        }
        for tree in trees {
            if self.try_enter(deletions_in(tree))?.is_none() {
                Box::pin(self.enter(deletions_in(tree))).await?;
            }
        }
        Ok(())
    }

    async fn locker(&self) -> Result<Transaction> {
        if let Some(locker) = self.state().spill.as_ref().and_then(|spill| spill.locker.clone()) {
            return Ok(locker);
        }
        let locker = self.begin_helper()?;
        self.adopt(locker.request_raw(Request::LockFor(self.id())).await)?;
        self.state().spill.as_mut().expect("it is spilling").locker = Some(locker.clone());
        Ok(locker)
    }

    /// What ends a transaction that works for this one ends this one too.
    pub(super) fn adopt<T>(&self, outcome: Result<T>) -> Result<T> {
        outcome.map_err(|error| match error {
            EngineError::Recovery | EngineError::NotServing(_) => self.fail(error),
            _ => error,
        })
    }

    /// Has the locker give up its share of the keys, and returns the rest of the request. Its locks
    /// are not weakened, since each must be strong enough to write an intent.
    pub(in crate::transaction) async fn share_release(
        &self,
        mut request: Request,
    ) -> Result<Request> {
        let is_spillable =
            |row: &RowKey| self.state().buffer.find(row).is_some_and(|it| it.is_spillable);
        match &mut request {
            Request::Weaken(rows) => rows.retain(|(row, _)| !is_spillable(row)),
            Request::Unlock(rows) => {
                let rows: Vec<_> = rows.extract_if(.., |row| is_spillable(row)).collect();
                let locker = self.state().spill.as_ref().and_then(|spill| spill.locker.clone());
                if let Some(locker) = locker.filter(|_| !rows.is_empty()) {
                    self.adopt(locker.request_raw(Request::Unlock(rows)).await)?;
                }
            }
            _ => {}
        }
        Ok(request)
    }

    /// Turns the answers that are intents into rows, waiting for their writers where it must.
    async fn get_past_intents(
        &self,
        holder: &Transaction,
        positions: &[usize],
        mut answers: Answers,
        mode: LockMode,
        wait: WaitPolicy,
    ) -> Result<Option<Answers>> {
        let (mut next, mut at_work, mut skipped) = (0, Vec::new(), Vec::new());
        let is_skipping = matches!(wait, WaitPolicy::Skip | WaitPolicy::Peek);
        while let Some(answer) = answers.get_mut(next) {
            let intent = answer.as_ref().and_then(Intent::of_locked);
            let is_taken = wait == WaitPolicy::UnlessTaken
                && intent.as_ref().is_some_and(|it| it.mode.only_locks() && it.base.row.is_some());
            let obstacle = match intent {
                None if answer.is_none() && !is_skipping => Some(Obstacle::Unanswered),
                Some(intent) => self
                    .interpret(intent, positions[next], mode, &mut at_work)
                    .await?
                    .map(|it| *answer = Some(it))
                    .err(),
                None => None,
            };
            let Some(obstacle) = obstacle else {
                next += 1;
                continue;
            };
            if matches!((&obstacle, wait), (Obstacle::Pending(_), WaitPolicy::Skip)) {
                skipped.push(positions[next]);
                *answer = None;
                continue;
            }
            // It must not hold a later lock while it waits for an earlier one.
            let rows = self.give_back_locks(holder, &positions[next..]).await?;
            match obstacle {
                Obstacle::Unanswered => {}
                Obstacle::Pending(_) if is_taken => {
                    answers[next..].fill(None);
                    break;
                }
                Obstacle::Pending(writer) => {
                    let wait = if wait == WaitPolicy::Fail { wait } else { WaitPolicy::Wait };
                    self.ending_of(writer, wait).await?;
                }
                Obstacle::Unmarked(writer, ending) => {
                    let stored = answers[next..].iter().map(|it| it.as_ref()?.row.as_deref());
                    let found =
                        rows.iter().zip(stored).filter_map(|(at, row)| Some((at.clone(), row?)));
                    let may_wait = matches!(wait, WaitPolicy::Wait | WaitPolicy::UnlessTaken);
                    self.write_marks(writer, &ending, found, may_wait).await?;
                }
            }
            let reply = self.adopt(holder.request_raw(Request::Lock { rows, mode, wait }).await)?;
            let Some(again) = answers_in(reply) else { return Ok(None) };
            answers.splice(next.., again);
            at_work.clear();
        }
        if !skipped.is_empty() {
            self.give_back_locks(holder, &skipped).await?;
        }
        Ok(Some(answers))
    }

    /// Sweeps those of the rows that have marks, of which the first is one. It holds no other while
    /// it waits for that, since no one can see who waits for a sweep.
    async fn write_marks<'a>(
        &self,
        writer: WriterId,
        ending: &Ending,
        found: impl Iterator<Item = (RowKey, &'a [u8])>,
        may_wait: bool,
    ) -> Result<()> {
        let has_marks = |stored| Intent::decode(stored).is_some_and(|it| !it.marks.is_empty());
        let marked = one_commit_of(found.filter(|(_, stored)| has_marks(stored)));
        for (rows, wait) in [(&marked[..], WaitPolicy::Sweep), (&marked[..1], WaitPolicy::Wait)] {
            let errand = self.begin_helper()?;
            errand.accompany(self).await?;
            let swept = sweep_rows(&errand, writer, ending, rows, wait).await;
            if self.adopt(swept)? || !may_wait {
                break;
            }
        }
        Ok(())
    }

    /// The committed row behind an intent whose key has just been locked.
    async fn interpret(
        &self,
        mut intent: Intent,
        position: usize,
        mode: LockMode,
        at_work: &mut Vec<WriterId>,
    ) -> Result<std::result::Result<LockedRow, Obstacle>> {
        let was_known = {
            let state = &mut *self.state();
            if let Some(spill) = state.spill.as_ref().filter(|spill| spill.writer == intent.writer)
            {
                intent.forget(&spill.undone);
                return Ok(Ok(state.buffer.restore(position, intent)));
            }
            state.buffer.slot(position).met_intent = Some((intent.writer, intent.base.changed));
            state.outcomes.ending_of(intent.writer).is_some()
        };
        let ending = self.ending_unless_known(intent.writer, at_work).await?;
        match &ending {
            None if intent.mode.conflicts_with(mode) => {
                return Ok(Err(Obstacle::Pending(intent.writer)));
            }
            None => self.note_uncommitted(intent.writer),
            Some(Ending::RolledBack) => {}
            // Only this lock lets the writer replace the intent, between the answer and its commit.
            Some(_) if mode == LockMode::KeyShare && !was_known => {
                return Ok(Err(Obstacle::Unanswered));
            }
            Some(committed @ Ending::Committed(_, undone)) => {
                if intent.marks.iter().any(|(step, _)| !undone.contains(*step)) {
                    return Ok(Err(Obstacle::Unmarked(intent.writer, committed.clone())));
                }
            }
        }
        Ok(Ok(into_locked(intent, ending.as_ref())))
    }

    /// Whether the row is an intent that stands for another transaction's lock, in conflict with `mode`.
    pub(in crate::transaction) async fn is_held_by_intent(
        &self,
        stored: &[u8],
        mode: LockMode,
        at_work: &mut Vec<WriterId>,
    ) -> Result<bool> {
        let own = self.state().spill.as_ref().map(|spill| spill.writer);
        match Intent::decode(stored) {
            Some(intent) if Some(intent.writer) != own && intent.mode.conflicts_with(mode) => {
                Ok(self.ending_unless_known(intent.writer, at_work).await?.is_none())
            }
            _ => Ok(false),
        }
    }

    /// For the rows of one reply. `at_work` lists the writers that were at work after it came.
    pub(super) async fn ending_unless_known(
        &self,
        writer: WriterId,
        at_work: &mut Vec<WriterId>,
    ) -> Result<Option<Ending>> {
        if at_work.contains(&writer) {
            return Ok(None);
        }
        let ending = self.ending_of(writer, WaitPolicy::Skip).await?;
        at_work.extend(ending.is_none().then_some(writer));
        Ok(ending)
    }

    /// `None` if the writer is still at work. Waiting for it is waiting for an ordinary lock.
    pub(super) async fn ending_of(
        &self,
        writer: WriterId,
        wait: WaitPolicy,
    ) -> Result<Option<Ending>> {
        if let Some(known) = self.state().outcomes.ending_of(writer) {
            return Ok(Some(known));
        }
        let lock =
            Request::Lock { rows: vec![writer.outcome_key()], mode: LockMode::KeyShare, wait };
        let answer = answers_in(self.request_raw(lock).await?).and_then(|mut all| all.pop()?);
        let ending = answer.map(|LockedRow { row, changed }| match row {
            Some(row) => Ending::Committed(changed, Undone::decode(&row).into()),
            None => Ending::RolledBack,
        });
        let ended = &mut self.state().outcomes.ended;
        ended.truncate(MAX_OUTCOMES_KEPT);
        ended.splice(..0, ending.clone().map(|ending| (writer, ending)));
        Ok(ending)
    }

    /// For locks that were taken on some condition, which no owner can check of an intent.
    pub(in crate::transaction) async fn retreat_from_intents(
        &self,
        positions: &[usize],
    ) -> Result<()> {
        if self.is_speculating() || self.is_unverified() {
            return Err(self.fail(EngineError::Rerun));
        }
        self.give_back_locks(self, positions).await.map(drop)
    }

    /// Goes back to the locks that the slots had before the last request. Returns their keys.
    async fn give_back_locks(
        &self,
        holder: &Transaction,
        positions: &[usize],
    ) -> Result<Vec<RowKey>> {
        let (mut rows, mut unlocked, mut weakened) = (Vec::new(), Vec::new(), Vec::new());
        for &position in positions {
            let state = self.state();
            let slot = &state.buffer.slots()[position];
            match slot.mode {
                _ if slot.is_increment() || slot.is_locked_for_spilling() => {}
                Some(mode) => weakened.push((slot.row.clone(), mode)),
                None => unlocked.push(slot.row.clone()),
            }
            rows.push(slot.row.clone());
        }
        self.adopt(holder.request_raw(Request::Weaken(weakened)).await)?;
        self.adopt(holder.request_raw(Request::Unlock(unlocked)).await)?;
        Ok(rows)
    }
}

fn deletions_in(tree: TreeId) -> TableLock {
    TableLock { space: DELETIONS, id: tree.0 }
}

pub(super) fn answers_in(reply: Reply) -> Option<Answers> {
    match reply {
        Reply::Locked(answers) => Some(answers),
        Reply::Refused => None,
        reply => unreachable!("{reply:?} to a lock"),
    }
}

pub fn has_intents(answers: &[Option<LockedRow>]) -> bool {
    answers.iter().flatten().any(|locked| locked.row.as_deref().is_some_and(is_intent))
}
