//! What one statement sees: a snapshot, and the transaction's writes from before it began.

use std::any::Any;
use std::cell::RefMut;
use std::ops::{Index, IndexMut};
use std::rc::Rc;
use std::sync::Arc;

use smallvec::SmallVec;
use tidepool_base::{KeyRange, Row, Timestamp, TreeId};

use super::buffer::Step;
use super::guess::GuessHabit;
use super::{Isolation, Locked, Result, Scanner, Source, Transaction};
use crate::{EngineError, LockMode, Reply, Request, RowKey, WaitPolicy};

/// Its snapshot is taken at the first read that needs one. Clones share it.
pub struct View {
    transaction: Transaction,
    position: usize,
    /// Whether this handle is another's than its statement's, such as a function's.
    pub(super) is_borrowed: bool,
}

#[derive(Default)]
pub(super) struct ViewState {
    /// Zero if the entry is free.
    handles: u32,
    step: Step,
    /// Whether it reads at the snapshot of the whole transaction, instead of one of its own.
    is_repeatable: bool,
    /// Whether it must see the newest rows, and so takes no snapshot that is lent: see `foresight.rs`.
    is_latest: bool,
    /// Whether its one user decides what counts as read: see `checks.rs`.
    pub is_unnoted: bool,
    /// Whether it has been lent, so that no statement knows all that is read through it.
    pub was_lent: bool,
    /// See [`View::set_wait_policies`].
    pub wait_policies: Vec<(TreeId, WaitPolicy)>,
    snapshot: Option<Timestamp>,
    /// Whether that is only the guess of `early_reads.rs`.
    pub is_early: bool,
    /// Whether it needs its snapshot before the next wait: see `wary.rs`.
    pub is_wary: bool,
    /// The same, but for the wait for its premises: see `parts.rs`.
    pub is_wary_of_locks: bool,
    /// That of its statement, for as long as it reads at a guess or is going to.
    pub guess_habit: Option<Arc<GuessHabit>>,
    /// The first parent that it may have waited for. It has come to any other only after its snapshot.
    pub first_awaited: Option<Box<RowKey>>,
    memo: Option<Rc<dyn Any>>,
}

/// The positions of the views that others than their own statements may use just now.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Offered {
    /// See [`View::make_current`].
    current: Option<usize>,
    /// See [`View::lend`].
    lent: Option<usize>,
}

/// While this lives, it decides which view is current or lent. Loans end in reverse order.
pub struct Loan {
    transaction: Transaction,
    _view: Option<View>,
    previous: Offered,
}

/// Orders a transaction's views, and events between them, by when they began.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct ViewAge(Step);

impl ViewState {
    pub fn settle_at(&mut self, snapshot: Timestamp) -> Option<Arc<GuessHabit>> {
        (self.snapshot, self.is_wary, self.is_wary_of_locks) = (Some(snapshot), false, false);
        self.guess_habit.take()
    }

    pub fn move_to(&mut self, step: Step, snapshot: Option<Timestamp>) {
        (self.step, self.snapshot, self.is_early) = (step, snapshot, false);
    }

    pub fn may_read_early(&self) -> bool {
        !self.is_latest && !self.is_wary && !self.is_wary_of_locks
    }
}

/// Those of one transaction, by their positions.
#[derive(Default)]
pub(super) struct Views {
    all: SmallVec<[ViewState; 2]>,
    offered: Offered,
}

impl Views {
    fn open(&mut self, step: Step, is_repeatable: bool) -> usize {
        let view = ViewState { handles: 1, step, is_repeatable, ..ViewState::default() };
        let free = self.all.iter().position(|view| view.handles == 0);
        match free {
            Some(position) => self.all[position] = view,
            None => self.all.push(view),
        }
        free.unwrap_or(self.all.len() - 1)
    }

    pub fn has_own_snapshot(&self) -> bool {
        self.all.iter().any(|view| view.snapshot.is_some() && !view.is_early)
    }

    pub fn any_within(&self, above: Step, through: Step) -> bool {
        self.all.iter().any(|view| view.handles > 0 && above < view.step && view.step <= through)
    }

    pub fn is_any_wary(&self) -> bool {
        self.all.iter().any(|view| view.is_wary)
    }

    pub fn is_any_wary_of_locks(&self) -> bool {
        self.all.iter().any(|view| view.is_wary_of_locks)
    }

    pub fn settle_wary(&mut self, snapshot: Timestamp) {
        self.all
            .iter_mut()
            .filter(|it| it.is_wary || it.is_wary_of_locks)
            .for_each(|it| drop(it.settle_at(snapshot)));
    }

    pub fn allow_waits(&mut self) {
        self.all.iter_mut().for_each(|view| view.is_wary = false);
    }
}

impl Index<usize> for Views {
    type Output = ViewState;

    fn index(&self, position: usize) -> &ViewState {
        &self.all[position]
    }
}

impl IndexMut<usize> for Views {
    fn index_mut(&mut self, position: usize) -> &mut ViewState {
        &mut self.all[position]
    }
}

impl Transaction {
    /// Begins a statement. It will not see writes that are made from now on.
    pub fn view(&self) -> View {
        let lent = self.state().views.offered.lent;
        match lent {
            Some(position) => self.view_at(position),
            None => self.new_view(self.isolation() != Isolation::ReadCommitted),
        }
    }

    /// The view of the statement whose expressions are being evaluated, or else [`Self::view`].
    pub fn current_view(&self) -> View {
        let current = self.state().views.offered.current;
        current.map_or_else(|| self.view(), |position| self.view_at(position))
    }

    fn view_at(&self, position: usize) -> View {
        self.state().views[position].handles += 1;
        View { transaction: self.clone(), position, is_borrowed: true }
    }

    /// Comes before anything that may wait, or read at a snapshot of its own. A STABLE function may
    /// not have read anything yet, and what it reads later must be from before that.
    pub async fn fix_lent_snapshot(&self) -> Result<()> {
        let lent = self.state().views.offered.lent;
        if let Some(view) = lent.map(|position| self.view_at(position)) {
            Box::pin(view.snapshot()).await?;
        }
        Ok(())
    }

    /// Lets statements have views of their own again, as those of a VOLATILE function do.
    pub fn suspend_loan(&self) -> Option<Loan> {
        let previous = std::mem::take(&mut self.state().views.offered);
        (previous != Offered::default()).then(|| Loan {
            transaction: self.clone(),
            _view: None,
            previous,
        })
    }

    /// A view as under READ COMMITTED, whatever the isolation level: for the catalog, and for
    /// constraints that must hold of the newest rows.
    pub fn latest_view(&self) -> View {
        let view = self.new_view(false);
        view.own_state().is_latest = true;
        view
    }

    /// A view of the transaction's own snapshot, whichever view has been lent.
    pub(super) fn repeatable_view(&self) -> View {
        self.new_view(true)
    }

    fn new_view(&self, is_repeatable: bool) -> View {
        let mut state = self.state();
        // The statement is more than an increment.
        state.attempt.is_commit_next = false;
        let step = state.buffer.now();
        let position = state.views.open(step, is_repeatable);
        View { transaction: self.clone(), position, is_borrowed: false }
    }

    /// Above READ COMMITTED, takes the transaction's snapshot if it has none yet. Call it as each
    /// statement begins, since the first one fixes the snapshot even if it reads nothing.
    pub async fn fix_snapshot(&self) -> Result<()> {
        if self.isolation() != Isolation::ReadCommitted && self.state().snapshot.is_none() {
            let snapshot = Box::pin(self.take_snapshot()).await?;
            self.state().snapshot = Some(snapshot);
        }
        Ok(())
    }

    /// A snapshot that is held until the transaction ends.
    pub async fn export_snapshot(&self) -> Result<Timestamp> {
        match self.fixed_snapshot() {
            Some(snapshot) => Ok(snapshot),
            None => self.take_snapshot().await,
        }
    }

    /// For a transaction that only reads. Once the exporter has ended, a read may find the snapshot
    /// too old. Returns false for a time that has not come yet.
    pub async fn import_snapshot(&self, snapshot: Timestamp) -> Result<bool> {
        let is_past = snapshot <= self.take_snapshot().await?;
        self.state().snapshot = is_past.then_some(snapshot);
        Ok(is_past)
    }

    /// The snapshot of the whole transaction, once it has one.
    pub fn fixed_snapshot(&self) -> Option<Timestamp> {
        self.state().snapshot
    }

    /// The snapshot that a new statement would read at, if it won't take one of its own: the whole
    /// transaction's, or that of a view which is lent.
    pub fn inherited_snapshot(&self) -> Option<(Timestamp, ViewAge)> {
        let state = self.state();
        match state.views.offered.lent.map(|position| &state.views[position]) {
            Some(view) if !view.is_repeatable => Some((view.snapshot?, ViewAge(view.step))),
            _ => Some((state.snapshot?, ViewAge::default())),
        }
    }

    /// An age that is at or above that of every view so far, and below that of every later one.
    pub fn divide_views(&self) -> ViewAge {
        ViewAge(self.state().buffer.take_step())
    }

    pub(super) async fn take_snapshot(&self) -> Result<Timestamp> {
        match self.request(Request::Snapshot).await? {
            Reply::Snapshot(snapshot) => Ok(snapshot),
            reply => unreachable!("{reply:?} to a snapshot"),
        }
    }

    /// When each of these marks was last written. If one is being written, it locks them for a moment.
    pub(super) async fn last_written(&self, rows: Vec<RowKey>) -> Result<Vec<Timestamp>> {
        let ask = async |wait| {
            let lock = Request::Lock { rows: rows.clone(), mode: LockMode::KeyShare, wait };
            self.request(lock).await.map(|reply| match reply {
                Reply::Locked(answers) => answers,
                reply => unreachable!("{reply:?} to a lock"),
            })
        };
        let mut answers = ask(WaitPolicy::Peek).await?;
        if answers.contains(&None) {
            answers = ask(WaitPolicy::Wait).await?;
            self.request(Request::Unlock(rows)).await?;
        }
        Ok(answers.into_iter().map(|it| it.expect("a wait skips nothing").changed).collect())
    }

    async fn read_rows(&self, request: Request) -> Result<Vec<Option<Row>>> {
        match self.request(request).await? {
            Reply::Rows(rows) => Ok(rows),
            reply => unreachable!("{reply:?} to a read"),
        }
    }
}

impl View {
    pub fn age(&self) -> ViewAge {
        ViewAge(self.transaction.state().views[self.position].step)
    }

    pub fn transaction(&self) -> &Transaction {
        &self.transaction
    }

    /// Makes this the view that [`Transaction::current_view`] gives. A statement does so whenever it
    /// runs, so that whatever it calls can find its view, wherever the call stands.
    pub fn make_current(&self) -> Loan {
        let lent = self.transaction.state().views.offered.lent;
        self.offer(Offered { current: Some(self.position), lent })
    }

    /// Makes this the view of every new statement, as a STABLE function sees its caller's.
    pub fn lend(&self) -> Loan {
        self.own_state().was_lent = true;
        self.offer(Offered { current: Some(self.position), lent: Some(self.position) })
    }

    fn offer(&self, offered: Offered) -> Loan {
        let previous = std::mem::replace(&mut self.transaction.state().views.offered, offered);
        Loan { transaction: self.transaction.clone(), _view: Some(self.clone()), previous }
    }

    /// A view of the same snapshot, that also sees what the transaction has written since this one began.
    pub fn with_later_writes(&self) -> View {
        let (view, snapshot) =
            (self.transaction.new_view(self.is_repeatable()), self.own_state().snapshot);
        let is_early = self.own_state().is_early;
        view.own_state().snapshot = snapshot;
        view.own_state().is_early = is_early;
        view
    }

    /// Where a caller keeps what it has worked out from the snapshot, and must not work out twice.
    pub fn memo(&self) -> RefMut<'_, Option<Rc<dyn Any>>> {
        RefMut::map(self.transaction.state(), |state| match &mut state.views[self.position] {
            ViewState { is_repeatable: true, .. } => &mut state.memo,
            view => &mut view.memo,
        })
    }

    /// Takes the snapshot now if there is none yet, as a cursor must when it opens.
    pub async fn snapshot(&self) -> Result<Timestamp> {
        if self.own_state().is_early {
            return Err(self.transaction.state().give_up_run());
        }
        self.transaction.settle_guess().await?;
        self.transaction.observe(Source::Rows).await?;
        if let Some(snapshot) = self.known_snapshot() {
            return Ok(snapshot);
        }
        let may_borrow =
            self.transaction.state().has_snapshot_to_lend() && !self.own_state().is_latest;
        let snapshot = match may_borrow.then(|| self.transaction.lend_snapshot()).flatten() {
            Some(lent) => lent,
            None => self.transaction.take_snapshot().await?,
        };
        let mut state = self.transaction.state();
        match &mut state.views[self.position] {
            ViewState { is_repeatable: true, .. } => state.snapshot = Some(snapshot),
            view => drop(view.settle_at(snapshot)),
        }
        Ok(snapshot)
    }

    pub(super) fn known_snapshot(&self) -> Option<Timestamp> {
        let state = self.transaction.state();
        let view = &state.views[self.position];
        if view.is_repeatable { state.snapshot } else { view.snapshot }
    }

    pub(super) fn is_sole_handle(&self) -> bool {
        self.own_state().handles == 1
    }

    pub(super) fn position(&self) -> usize {
        self.position
    }

    pub(super) fn own_state(&self) -> RefMut<'_, ViewState> {
        RefMut::map(self.transaction.state(), |state| &mut state.views[self.position])
    }

    /// Whether it may do without a snapshot: it is one READ COMMITTED statement's alone, has none yet,
    /// and need not look for writes that its transaction has spilled.
    pub fn is_private(&self) -> bool {
        !self.transaction.has_spilled()
            && self.is_timeless()
            && !self.own_state().was_lent
            && !self.transaction.state().has_snapshot_to_lend()
    }

    pub fn has_snapshot(&self) -> bool {
        self.known_snapshot().is_some()
    }

    pub(super) fn is_repeatable(&self) -> bool {
        self.transaction.state().views[self.position].is_repeatable
    }

    pub fn step(&self) -> Step {
        self.transaction.state().views[self.position].step
    }

    pub async fn get(&self, row: &RowKey) -> Result<Option<Row>> {
        Ok(self.get_all(std::slice::from_ref(row)).await?.pop().flatten())
    }

    /// Like [`Self::get`], for a statement that reads nothing else, before or after. Under READ
    /// COMMITTED that saves the snapshot's round trip.
    pub async fn get_alone(&self, row: &RowKey) -> Result<Option<Row>> {
        if !self.is_private()
            || self.transaction.would_read_early()
                && self.at_hand(row).is_none()
                && self.reads_early(std::slice::from_ref(row)).await?
        {
            return Box::pin(self.get(row)).await;
        }
        self.approach(std::slice::from_ref(row)).await?;
        if let Some(own) = self.at_hand(row) {
            return self.transaction.usable_state().map(|_| own);
        }
        self.transaction.observe(Source::Rows).await?;
        if self.transaction.state().escrow.has_reserved() {
            Box::pin(self.lock_reserved(row.tree, &KeyRange::only(row.key.clone()))).await?;
        }
        match self.known(row) {
            Some(known) => Ok(known),
            None => {
                let request = Request::ReadLatest(row.clone());
                Ok(self.transaction.read_rows(request).await?.pop().flatten())
            }
        }
    }

    /// Reads rows in one round trip, and returns them in the order asked.
    pub async fn get_all(&self, rows: &[RowKey]) -> Result<Vec<Option<Row>>> {
        self.read(rows, false).await
    }

    /// The same, but if the rows are large it returns only the first few, and at least one.
    pub async fn get_some(&self, rows: &[RowKey]) -> Result<Vec<Option<Row>>> {
        self.read(rows, true).await
    }

    async fn read(&self, rows: &[RowKey], may_stop: bool) -> Result<Vec<Option<Row>>> {
        self.approach(rows).await?;
        if let Some(own) = rows.iter().map(|row| self.at_hand(row)).collect() {
            return self.transaction.usable_state().map(|_| own);
        }
        if !self.reads_early(rows).await? {
            self.transaction.observe(Source::Rows).await?;
        }
        if self.is_repeatable() {
            self.transaction.fix_snapshot().await?;
        }
        let (mut found, mut missing) = (Vec::with_capacity(rows.len()), Vec::new());
        for row in rows {
            if self.transaction.state().escrow.has_reserved() {
                Box::pin(self.lock_reserved(row.tree, &KeyRange::only(row.key.clone()))).await?;
            }
            self.note_read(row.tree, || KeyRange::only(row.key.clone()));
            let known = self.known(row);
            if known.is_none() {
                missing.push(row.clone());
            }
            found.push(known);
        }
        let mut fetched = Vec::new().into_iter();
        let are_own = missing.iter().any(|row| row.tree < TreeId::FIRST_UNRESERVED);
        if self.transaction.is_rehearsing() && self.is_timeless() && !are_own {
            fetched = Box::pin(self.transaction.glimpse(&missing)).await?.into_iter();
        } else if self.transaction.has_spilled()
            && let Some(rows) = Box::pin(self.read_spilled(&missing, may_stop)).await?
        {
            fetched = rows.into_iter();
        } else if !missing.is_empty() {
            let request = |snapshot, is_guess| match may_stop {
                true => Request::ReadSome { rows: missing.clone(), snapshot, is_guess },
                false => Request::Read { rows: missing.clone(), snapshot, is_guess },
            };
            let rows = match self.ask(request).await? {
                Reply::Rows(rows) => rows,
                reply => unreachable!("{reply:?} to a read"),
            };
            missing.truncate(rows.len());
            missing
                .into_iter()
                .for_each(|at| self.note_guessed(at.tree, || KeyRange::only(at.key)));
            fetched = rows.into_iter();
        }
        let or_fetched = |known: Option<_>| known.or_else(|| fetched.next());
        let found: Vec<_> = found.into_iter().map_while(or_fetched).collect();
        assert!(may_stop || found.len() == rows.len(), "a row a key");
        Ok(found)
    }

    /// Whether it has yet to choose the moment that it reads at.
    pub fn is_timeless(&self) -> bool {
        !self.is_repeatable() && self.moment().is_none()
    }

    /// Comes before rows are read or locked. It may lock them: see `rehearsal/mod.rs`.
    #[inline]
    pub async fn approach(&self, rows: &[RowKey]) -> Result<()> {
        match self.is_timeless() {
            true => self.transaction.approach(rows, false).await,
            false => Ok(()),
        }
    }

    /// A row that the transaction has written whole, or holds a lock on. To read that tells it nothing
    /// of others, so its assumptions need not be settled first.
    fn at_hand(&self, row: &RowKey) -> Option<Option<Row>> {
        let moment = self.moment();
        let is_whole = (self.transaction.state().buffer.find(row))
            .is_some_and(|slot| !slot.is_increment() && !slot.was_rebased_after(moment));
        if is_whole && !self.is_repeatable() { self.known(row) } else { None }
    }

    /// Its snapshot or its guess, if it has either yet.
    pub(super) fn moment(&self) -> Option<Timestamp> {
        self.known_snapshot().or_else(|| {
            let state = self.transaction.state();
            state.attempt.guess.as_ref().filter(|it| it.view == self.position).map(|it| it.at)
        })
    }

    /// The row as this view sees it, if a write or a lock tells.
    fn known(&self, row: &RowKey) -> Option<Option<Row>> {
        let (step, snapshot, own_row) = (self.step(), self.moment(), self.own_rows_in(row.tree));
        let state = self.transaction.state();
        let slot = state.buffer.find(row)?;
        if let Some(change) = slot.visible_at(step) {
            return Some(own_row(change).cloned());
        }
        let locked = slot.stable()?;
        snapshot.is_none_or(|snapshot| locked.changed <= snapshot).then(|| locked.row.clone())
    }

    /// The rows of a range, in key order or in reverse. Costs nothing until the first is read.
    pub fn scan(&self, tree: TreeId, range: KeyRange, reverse: bool) -> Scanner {
        Scanner::new(self.clone(), tree, range, reverse)
    }

    /// Locks a key for a statement, present or absent. `None` if [`WaitPolicy::Skip`] skipped it.
    ///
    /// READ COMMITTED takes no snapshot for this, and gets the newest row. The stricter levels
    /// get the row of their snapshot, or [`EngineError::ConcurrentUpdate`] if it has changed.
    pub async fn lock(
        &self,
        row: &RowKey,
        mode: LockMode,
        wait: WaitPolicy,
    ) -> Result<Option<Locked>> {
        let is_repeatable = self.is_repeatable();
        if is_repeatable {
            self.transaction.fix_snapshot().await?;
        }
        // A statement passes over a row that has been written since it began, and so leaves its lock be.
        if let Some(rewritten) = self.rewritten(row) {
            return self.transaction.usable_state().map(|_| Some(rewritten));
        }
        let mode = if self.has_added_since(row) { mode.min(LockMode::NoKeyUpdate) } else { mode };
        if mode.writes() {
            self.approach(std::slice::from_ref(row)).await?;
        }
        let has_awaited = self.transaction.has_awaited_in(row.tree);
        let doubt = if has_awaited { Box::pin(self.take_doubt_of(row)).await? } else { None };
        let Some(position) = self.acquire_unless_outdated(row, mode, wait).await? else {
            self.transaction.state().awaited.add(doubt);
            return Ok(None);
        };
        if let Some(awaited) = doubt {
            Box::pin(self.expect_same_row(awaited)).await?;
        }
        self.note_read(row.tree, || KeyRange::only(row.key.clone()));
        self.transaction.state().buffer.slot(position).is_read |= is_repeatable;
        let (snapshot, step) = (self.known_snapshot(), self.step());
        let locked = self.transaction.state().buffer.slot(position).use_lock(mode, snapshot, step);
        if let (
            true,
            LockMode::KeyShare,
            Locked { row: None, changed: false, rewritten: false, .. },
        ) = (is_repeatable, mode, &locked)
        {
            // It may have passed an inserter whose commit is in the snapshot. Only a read waits for that.
            return Ok(Some(Locked { row: Box::pin(self.get(row)).await?, ..locked }));
        } else if !(is_repeatable && locked.changed) {
            return Ok(Some(locked));
        }
        // A row that the snapshot lacks is simply not there, and KeyShare does not mind a plain update.
        let seen = Box::pin(self.get(row)).await?;
        let may_be_same = mode == LockMode::KeyShare && locked.row.is_some();
        let marks = || [RowKey::MOVED, RowKey::DELETED, RowKey::SEIZED].map(|it| row.marked(it));
        if seen.is_none()
            || may_be_same && Box::pin(self.were_written(marks())).await? == [false; 3]
        {
            return Ok(Some(Locked { row: seen, changed: false, ..locked }));
        }
        Err(EngineError::ConcurrentUpdate)
    }

    fn has_added_since(&self, row: &RowKey) -> bool {
        let (step, state) = (self.step(), self.transaction.state());
        let slot = state.escrow.has_reserved().then(|| state.buffer.find(row)).flatten();
        slot.is_some_and(|it| it.is_increment() && it.newest().is_some_and(|it| it.0 >= step))
    }

    fn rewritten(&self, row: &RowKey) -> Option<Locked> {
        let step = self.step();
        let buffer = &mut self.transaction.state().buffer;
        let slot = buffer.slot(buffer.position(row)?);
        let is_rewritten = slot.mode >= Some(LockMode::NoKeyUpdate)
            && !slot.is_increment()
            && slot.newest()?.0 >= step;
        is_rewritten.then(|| slot.use_lock(LockMode::NoKeyUpdate, None, step))
    }

    /// Locks a key for a READ COMMITTED statement that has no snapshot, waiting for the row that
    /// is there. `None` if only a snapshot can tell whether to wait, or for which row.
    pub async fn lock_incumbent(
        &self,
        row: &RowKey,
        mode: LockMode,
        forecast: Option<tidepool_base::Increment>,
    ) -> Result<Option<Locked>> {
        assert!(!self.is_repeatable());
        self.transaction.approach(std::slice::from_ref(row), forecast.is_some()).await?;
        let position = self.transaction.acquire_incumbent(row, mode, forecast).await?;
        let step = self.step();
        Ok(position.map(|at| self.transaction.state().buffer.slot(at).use_lock(mode, None, step)))
    }

    /// Whether others have written each of one row's marks since the snapshot.
    pub async fn were_written<const N: usize>(&self, rows: [RowKey; N]) -> Result<[bool; N]> {
        let snapshot = self.snapshot().await?;
        let written = self.transaction.last_written(rows.to_vec()).await?;
        if written.iter().all(|at| *at <= snapshot) {
            return Ok([false; N]);
        }

        // A leaf that has forgotten deletions dates every absent key by the last of them. If that is
        // after the snapshot, the marks say nothing, and this fails: the snapshot is too old.
        let read = Request::Read { rows: rows.into(), snapshot, is_guess: false };
        Box::pin(self.transaction.request_raw(read)).await?;
        Ok(std::array::from_fn(|at| written[at] > snapshot))
    }

    /// Like [`Self::were_written`] for many locked rows at once, but it may say yes in error. `None`
    /// for a row that has not changed since the snapshot.
    pub async fn may_be_marked<const N: usize>(
        &self,
        rows: &[RowKey],
        marks: [u8; N],
    ) -> Result<Vec<Option<[bool; N]>>> {
        let mut answers = vec![None; rows.len()];
        let Some(snapshot) = self.known_snapshot() else { return Ok(answers) };
        let is_changed = |&at: &usize| {
            let state = self.transaction.state();
            let locked = state.buffer.find(&rows[at]).and_then(|slot| slot.stable());
            locked.is_some_and(|locked| locked.changed > snapshot)
        };
        let changed: Vec<usize> = (0..rows.len()).filter(is_changed).collect();
        if !changed.is_empty() {
            let keys = changed.iter().flat_map(|&at| marks.map(|mark| rows[at].marked(mark)));
            let written = self.transaction.last_written(keys.collect()).await?;
            for (at, written) in changed.into_iter().zip(written.as_chunks::<N>().0) {
                answers[at] = Some(written.map(|at| at > snapshot));
            }
        }
        Ok(answers)
    }

    pub(super) fn note_read(&self, tree: TreeId, range: impl FnOnce() -> KeyRange) {
        let mut state = self.transaction.state();
        let ViewState { is_repeatable, is_unnoted, is_early, .. } = state.views[self.position];
        if is_early {
            state.note_early_read(tree, range());
        } else if state.isolation != Isolation::Serializable || !is_repeatable {
            state.note_check(tree, range);
        } else if !is_unnoted {
            state.reads.add(tree, range());
        }
    }
}

impl Clone for View {
    fn clone(&self) -> View {
        let mut clone = self.transaction.view_at(self.position);
        clone.is_borrowed = self.is_borrowed;
        clone
    }
}

impl Drop for View {
    fn drop(&mut self) {
        let state = &mut *self.transaction.state();
        let view = &mut state.views[self.position];
        view.handles -= 1;
        if view.handles > 0 {
            return;
        }
        (view.is_wary, view.is_wary_of_locks) = (false, false);
        let guess =
            state.attempt.guess.take_if(|guess| guess.view == self.position).map(|it| it.at);
        // Two snapshots may be one timestamp, which the engine would let go of for both.
        let is_early = std::mem::take(&mut view.is_early);
        let snapshot = view.snapshot.take().filter(|_| !is_early).filter(|&own| {
            let others = [state.snapshot, state.attempt.guess.as_ref().map(|it| it.at)];
            !state
                .views
                .all
                .iter()
                .map(|view| view.snapshot)
                .chain(others)
                .any(|it| it == Some(own))
        });
        if let Some(moment) = guess.or(snapshot).filter(|_| !state.ended) {
            self.transaction.0.engine.release_snapshot(self.transaction.id(), moment);
        }
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        self.transaction.state().views.offered = self.previous;
    }
}

/// The ranges that a SERIALIZABLE transaction has read, or a view at a guess.
#[derive(Clone, Default)]
pub(super) struct Reads(Vec<(TreeId, KeyRange)>);

impl Reads {
    const MAX_RANGES: usize = 4096;

    /// [`Self::add`], which never widens them.
    pub fn add_exactly(&mut self, tree: TreeId, range: KeyRange) {
        self.0.push((tree, range));
    }

    /// If there are too many, it also adds the gaps between them.
    pub fn add(&mut self, tree: TreeId, range: KeyRange) {
        self.add_exactly(tree, range);
        if self.0.len() >= 2 * Self::MAX_RANGES {
            self.merge(false);
            if self.0.len() > Self::MAX_RANGES {
                self.merge(true);
            }
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn include(&self, tree: TreeId) -> bool {
        self.0.iter().any(|(read, _)| *read == tree)
    }

    fn merge(&mut self, across_gaps: bool) {
        self.0.sort_unstable_by(|a, b| (a.0, &a.1.start).cmp(&(b.0, &b.1.start)));
        self.0.dedup_by(|(tree, next), (kept_tree, kept)| {
            let touches = kept.end.as_ref().is_none_or(|end| next.start <= *end);
            let joins = tree == kept_tree && (touches || across_gaps);
            if joins {
                kept.end = kept.end.take().zip(next.end.take()).map(|(a, b)| a.max(b));
            }
            joins
        });
    }

    pub fn into_ranges(mut self) -> Vec<(TreeId, KeyRange)> {
        self.merge(false);
        self.0
    }
}
