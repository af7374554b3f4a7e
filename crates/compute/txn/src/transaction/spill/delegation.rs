//! Writing through *delegates*: transactions on other shards, whose intents count if this one, their *leader*, commits.
//!
//! The leader cuts a statement's work into *pieces*, and gives each a range of steps, in order.
//!
//! **Invariants.** A piece counts only once the leader has accepted it, which it does in order, and only after all its
//! intents have landed. The leader itself writes nothing while a piece is open. A delegate fails if it meets the write of
//! another's open piece, so what counts is what one writer would have made of the pieces in turn.

use std::cell::Cell;
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidepool_base::{Timestamp, TransactionId, TreeId, mark, planted};

use super::super::buffer::Slot;
use super::super::{Isolation, Result, Source, State, Transaction, View};
use super::{Allowance, BATCH_BYTES, Extent, Spill};
use crate::intent::{Intent, STEPS_PER_PIECE, Step, Undone, WriterId};
use crate::{EngineError, Reply, Request, RowKey, SchemaVersion, TableLock};

/// What a delegate needs to stand in for its leader, in one statement.
#[derive(Clone, Serialize, Deserialize)]
pub struct Mandate {
    writer: WriterId,
    leader: TransactionId,
    snapshot: Timestamp,
    is_repeatable: bool,
    /// Of the statement's view.
    step: Step,
    undone: Undone,
    trees: BTreeMap<TreeId, Extent>,
    table_locks: Vec<TableLock>,
    memory_bytes: usize,
}

/// Names a piece by its first step.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PieceId(Step);

/// A delegate's word that all of a piece's intents are durable and in their pages.
#[derive(Serialize, Deserialize)]
pub struct Receipt {
    piece: PieceId,
    trees: BTreeMap<TreeId, Extent>,
    written_bytes: usize,
    table_locks: Vec<TableLock>,
}

/// A piece whose intents are on their way.
pub struct Landing {
    receipt: Receipt,
    /// How many its delegate had made by its end.
    batches: usize,
}

/// The leader's side. Dropping it undoes the pieces that it has not accepted.
pub struct Delegation {
    transaction: Transaction,
    schema: SchemaVersion,
    /// The steps of the pieces that are open.
    open: Range<Step>,
}

/// The delegate's side.
pub struct Assignment {
    transaction: Transaction,
    leader: TransactionId,
    snapshot: Timestamp,
    /// How many of its table locks its leader knows of.
    told_table_locks: Cell<usize>,
}

/// What a delegate's spills must heed.
pub(super) struct Delegate {
    steps: Range<Step>,
    /// The pieces before this one have been accepted, and so have landed in full.
    first_open: PieceId,
    /// The keys that it has locked for each of its pieces from that one on.
    locked: VecDeque<(PieceId, Vec<RowKey>)>,
    has_met_open_piece: bool,
    /// If it takes the keys that it inserts for free: since when no one may have written them.
    pub assumes_free_since: Option<Timestamp>,
}

/// What delegates may do to a tree that they read or write.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum TreeUse {
    KeepsRows,
    /// They may delete rows, or take them from their keys.
    TakesRows,
}

impl View {
    /// Spills all that the transaction has, so that delegates can see it. `None` if it can't have any.
    pub async fn delegate(
        &self,
        uses: &[(TreeId, TreeUse)],
    ) -> Result<Option<(Delegation, Mandate)>> {
        let transaction = self.transaction();
        let snapshot = self.snapshot().await?;
        transaction.observe(Source::Anything).await?;
        if !transaction.may_delegate(uses) {
            return Ok(None);
        }
        if transaction.state().spill.is_none() {
            transaction.relieve().await?;
        }
        transaction.finish_spilling().await?;
        transaction.state().buffer.forget_what_was_spilled();
        let (step, state) = (self.step(), transaction.state());
        let spill = state.spill.as_ref().expect("it is spilling");
        let mandate = Mandate {
            writer: spill.writer,
            leader: transaction.id(),
            snapshot,
            is_repeatable: state.isolation != Isolation::ReadCommitted,
            step,
            undone: spill.undone.clone(),
            trees: spill.trees.clone(),
            table_locks: state.table_locks.held().collect(),
            memory_bytes: state.allowance.memory_bytes.min(BATCH_BYTES / 4),
        };
        let (schema, now) = (transaction.0.engine.schema_version(), state.buffer.now());
        Ok(Some((Delegation { transaction: transaction.clone(), schema, open: now..now }, mandate)))
    }
}

impl Delegation {
    pub fn open_piece(&mut self) -> Result<PieceId> {
        let State { buffer, spill, .. } = &mut *self.transaction.usable_state()?;
        let first = buffer.now().max(1).next_multiple_of(STEPS_PER_PIECE);
        buffer.skip_to(first + STEPS_PER_PIECE);
        spill.as_mut().expect("it is spilling").through = buffer.now();
        self.open = if self.open.is_empty() { first } else { self.open.start }..buffer.now();
        Ok(PieceId(first))
    }

    /// Makes the oldest open piece count, unless DDL may have got between its delegate's table locks and the leader's.
    pub fn accept(&mut self, receipt: Receipt) -> Result<bool> {
        assert!(self.open.contains(&receipt.piece.0));
        for lock in receipt.table_locks {
            if self.transaction.try_enter(lock)? != Some(self.schema) {
                return Ok(false);
            }
        }
        let state = &mut *self.transaction.usable_state()?;
        let spill = state.spill.as_mut().expect("it is spilling");
        spill.written_bytes += receipt.written_bytes;
        for (tree, theirs) in receipt.trees {
            spill.trees.entry(tree).and_modify(|own| own.include(&theirs)).or_insert(theirs);
        }
        self.open.start = receipt.piece.0 + STEPS_PER_PIECE;
        Ok(true)
    }

    /// No piece before this one is open.
    pub fn first_open(&self) -> PieceId {
        PieceId(self.open.start)
    }
}

impl Drop for Delegation {
    fn drop(&mut self) {
        if let Some(spill) = self.transaction.state().spill.as_mut()
            && !self.open.is_empty()
            && !planted!(open_piece_counts)
        {
            mark!(open_pieces_are_undone);
            spill.undone.add(self.open.clone());
        }
    }
}

impl Transaction {
    /// Increments and foreign keys' locks stay in memory. No delegate would see the one, or tell the other that its row has gone.
    fn may_delegate(&self, uses: &[(TreeId, TreeUse)]) -> bool {
        let State { isolation, buffer, attempt, .. } = &*self.state();
        let is_in_the_way = |slot: &Slot| {
            let mut uses = uses.iter().filter(|(tree, _)| *tree == slot.row.tree);
            uses.any(|&(_, it)| {
                slot.is_increment() || it == TreeUse::TakesRows && slot.only_shares_key()
            })
        };
        *isolation != Isolation::Serializable
            && !attempt.staging.is_staged()
            && !buffer.slots().iter().any(is_in_the_way)
    }

    /// Makes a transaction that has locked and written nothing a delegate, and returns the view of its leader's statement.
    pub async fn take_mandate(&self, mandate: Mandate) -> Result<(Assignment, View)> {
        let Mandate { writer, leader, snapshot, is_repeatable, step, undone, trees, .. } = mandate;
        self.observe(Source::Anything).await?;
        if self.request_raw(Request::Represent { leader, writer }).await? == Reply::Refused {
            return Err(EngineError::Cancelled);
        }
        {
            let state = &mut *self.state();
            state.isolation =
                if is_repeatable { Isolation::RepeatableRead } else { Isolation::ReadCommitted };
            state.snapshot = is_repeatable.then_some(snapshot);
            state.allowance = Allowance::of(mandate.memory_bytes);
            state.table_locks.borrow(mandate.table_locks);
            state.buffer.skip_to(step);
            let delegate = Delegate {
                steps: step..step,
                first_open: PieceId(step),
                locked: VecDeque::new(),
                has_met_open_piece: false,
                assumes_free_since: None,
            };
            let spill =
                Spill { undone, trees, delegate: Some(delegate), ..Spill::new(writer, self) };
            (state.spill, state.has_spilled) = (Some(Box::new(spill)), true);
        }
        let view = self.view();
        view.own_state().move_to(step, Some(snapshot).filter(|_| !is_repeatable));
        let told_table_locks = Cell::new(self.state().table_locks.held().count());
        Ok((Assignment { transaction: self.clone(), leader, snapshot, told_table_locks }, view))
    }
}

impl Assignment {
    /// Interrupts the work if it waits this long for one row.
    pub async fn with_lock_patience<T>(
        &self,
        patience: Duration,
        work: impl Future<Output = T>,
    ) -> T {
        let mut work = std::pin::pin!(work);
        loop {
            if let Ok(done) = tokio::time::timeout(patience / 4, &mut work).await {
                self.transaction.interrupt().withdraw(EngineError::LockTimeout);
                return done;
            } else if self.transaction.0.engine.lock_wait(self.transaction.id()) >= Some(patience) {
                self.transaction.interrupt().raise(EngineError::LockTimeout);
            }
        }
    }

    /// Those before `first_open` will not be withdrawn.
    ///
    /// A piece that `assumes_free_keys` locks none that it inserts. Its batches claim them, a gap at a time, and fail if one is taken.
    pub fn begin_piece(
        &self,
        piece: PieceId,
        first_open: PieceId,
        assumes_free_keys: bool,
    ) -> Result<()> {
        let State { buffer, spill, .. } = &mut *self.transaction.usable_state()?;
        let Spill { delegate, notes, .. } = &mut **spill.as_mut().expect("it is a delegate");
        let delegate = delegate.as_mut().expect("it is a delegate");
        buffer.skip_to(piece.0);
        notes.skip_to(piece.0);
        delegate.assumes_free_since = assumes_free_keys.then_some(self.snapshot);
        delegate.steps = piece.0..piece.0 + STEPS_PER_PIECE;
        delegate.first_open = first_open;
        delegate.locked.retain(|(earlier, _)| *earlier >= first_open);
        delegate.locked.push_back((piece, Vec::new()));
        Ok(())
    }

    /// Sends off the rest of the piece. The next may begin while that lands.
    pub fn end_piece(&self) -> Result<Landing> {
        self.transaction.send_batches()?;
        let State { buffer, spill, table_locks, .. } = &mut *self.transaction.usable_state()?;
        // What is no intent would end with the delegate, such as the lock of a row that it has passed over.
        if buffer.slots().iter().any(|slot| slot.mode.is_some() || slot.newest().is_some()) {
            return Err(EngineError::TooLarge);
        }
        let Spill { delegate, trees, written_bytes, batches, .. } =
            &mut **spill.as_mut().expect("it is a delegate");
        let delegate = delegate.as_mut().expect("it is a delegate");
        let table_locks = Vec::from_iter(table_locks.held().skip(self.told_table_locks.get()));
        self.told_table_locks.update(|told| told + table_locks.len());
        let (piece, written_bytes) = (PieceId(delegate.steps.start), std::mem::take(written_bytes));
        let receipt = Receipt { piece, trees: trees.clone(), written_bytes, table_locks };
        Ok(Landing { receipt, batches: batches.made })
    }

    pub async fn await_landing(&self, Landing { receipt, batches }: Landing) -> Result<Receipt> {
        let made =
            self.transaction.usable_state()?.spill.as_ref().expect("it is a delegate").batches.made;
        if !planted!(piece_is_reported_early) {
            self.transaction.wait_for_batches(made - batches).await?;
        }
        Ok(receipt)
    }

    /// For when its leader has undone all pieces from `first` on. Frees their rows, and ends.
    pub async fn withdraw_pieces(&self, first: PieceId) -> Result<()> {
        // A batch that has failed has ended this transaction, but not the intents of those before it.
        _ = self.transaction.land_batches().await;
        let (represent, withdraw) = {
            let state = &mut *self.transaction.state();
            let Spill { writer, delegate, .. } =
                &mut **state.spill.as_mut().expect("it is a delegate");
            let Delegate { locked, steps, .. } = delegate.as_mut().expect("it is a delegate");
            let rows =
                locked.drain(..).filter(|(piece, _)| *piece >= first).flat_map(|it| it.1).collect();
            (
                Request::Represent { leader: self.leader, writer: *writer },
                Request::Withdraw { rows, steps: first.0..steps.end },
            )
        };
        self.transaction.let_go().await;
        let helper = self.transaction.begin_helper()?;
        helper.request_raw(represent).await?;
        helper.request_raw(withdraw).await.map(drop)
    }
}

impl Delegate {
    /// Fails if what it has in memory must not become intents.
    pub fn check(&self, now: Step) -> Result<()> {
        match () {
            () if self.has_met_open_piece => Err(EngineError::ConcurrentUpdate),
            () if now > self.steps.end => Err(EngineError::TooLarge),
            () => Ok(()),
        }
    }

    /// For an intent of its writer that has come with a lock.
    ///
    /// A later piece has come too soon. An earlier one may still have blind writes on their way, which rely on this lock:
    /// a key's intents count in the order in which they land, and only a delegate's own batches keep to one.
    pub fn meet(&mut self, intent: &Intent<'_>, undone: &Undone) {
        let is_open_elsewhere = |&(step, _): &(Step, _)| {
            let piece = PieceId(step - step % STEPS_PER_PIECE);
            piece >= self.first_open
                && !undone.contains(step)
                && self.locked.iter().all(|(own, _)| *own != piece)
        };
        self.has_met_open_piece |=
            intent.versions.iter().any(is_open_elsewhere) && !planted!(piece_follows_later_one);
    }

    pub fn first_step(&self) -> Step {
        self.steps.start
    }

    pub fn note_locked(&mut self, row: &RowKey) {
        self.locked.back_mut().into_iter().for_each(|(_, rows)| rows.push(row.clone()));
    }
}
