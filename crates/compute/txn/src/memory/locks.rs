//! Row locks, reservations and table locks.

use super::{Database, Hold, Open, Stop, blocked_by};
use crate::intent::{Covered, Intent};
use crate::{
    KeyLock, LockMode, LockedRow, Premise, Reply, Request, RowKey, TableLock, TableLockMode,
};
use tidepool_base::{Edit, Increment, Timestamp, TransactionId};

impl Database {
    pub(super) fn holders(&self, row: &RowKey) -> impl Iterator<Item = &(TransactionId, Hold)> {
        self.locks.get(row).into_iter().flatten()
    }

    fn wait_for(
        &self,
        id: TransactionId,
        row: &RowKey,
        conflicts: impl Fn(&Hold) -> bool,
    ) -> Result<(), Stop> {
        let works_for = |errand, main| {
            self.transactions.get(&errand).is_some_and(|it| it.principal == Some(main))
        };
        let is_own = |holder| holder == id || works_for(id, holder) || works_for(holder, id);
        let blockers = self.holders(row).filter(|(by, hold)| !is_own(*by) && conflicts(hold));
        blocked_by(blockers.map(|(holder, _)| *holder).collect())
    }

    fn wait_to_lock(&self, id: TransactionId, row: &RowKey, mode: LockMode) -> Result<(), Stop> {
        self.wait_for(id, row, |hold| match hold {
            Hold::Lock(held) | Hold::Intent(held) => held.conflicts_with(mode),
            Hold::Reservation(_) => LockMode::NoKeyUpdate.conflicts_with(mode),
        })
    }

    pub(super) fn peek(
        &self,
        id: TransactionId,
        row: &RowKey,
        mode: LockMode,
    ) -> Option<LockedRow> {
        self.wait_to_lock(id, row, mode).and_then(|()| self.read_locked(id, row)).ok()
    }

    pub(super) fn lock(
        &mut self,
        id: TransactionId,
        row: &RowKey,
        mode: LockMode,
    ) -> Result<LockedRow, Stop> {
        self.wait_to_lock(id, row, mode)?;
        if !self
            .holders(row)
            .any(|held| matches!(*held, (by, Hold::Lock(m)) if by == id && m >= mode))
        {
            self.hold(id, row, Hold::Lock(mode));
            if mode == LockMode::Delete {
                self.wake_all(id);
            }
        }
        self.read_locked(id, row)
    }

    fn read_locked(&self, id: TransactionId, row: &RowKey) -> Result<LockedRow, Stop> {
        let found = self.read(row, Timestamp::MAX)?;
        let own = self.intents.get(&(id, row.clone())).and_then(|it| Intent::decode(it));
        let covered =
            own.map(|own| Covered { row: found.row.as_deref(), intents: [own].into() }.encode());
        Ok(LockedRow { row: covered.or(found.row), ..found })
    }

    /// As in a cluster, a claim that asks nothing of its row passes intents.
    pub(super) fn claim_blindly(
        &mut self,
        id: TransactionId,
        row: &RowKey,
        mode: LockMode,
    ) -> Result<(), Stop> {
        self.wait_for(id, row, |hold| match hold {
            Hold::Lock(held) => held.conflicts_with(mode),
            Hold::Reservation(_) => true,
            Hold::Intent(_) => false,
        })?;
        self.hold(id, row, Hold::Lock(mode));
        Ok(())
    }

    pub(super) fn reserve(
        &mut self,
        id: TransactionId,
        row: &RowKey,
        increment: &Increment,
        is_exclusive: bool,
    ) -> Result<(), Stop> {
        self.check_committed(row, increment)?;
        if is_exclusive {
            self.lock(id, row, LockMode::NoKeyUpdate)?;
        }
        self.admit(id, row, increment)?;
        self.hold(id, row, Hold::Reservation(increment.clone()));
        Ok(())
    }

    /// While it waits it keeps the earlier locks, and goes on from there.
    pub(super) fn acquire(
        &mut self,
        id: TransactionId,
        needs: &[KeyLock],
        waits: bool,
    ) -> Result<Reply, Stop> {
        while let Some((row, mode, premise)) = needs.get(self.open(id).acquired.len()) {
            let before = self.holders(row).count();
            match self.satisfy(id, row, *mode, premise) {
                Ok(answer) => {
                    let added = self.holders(row).count() - before;
                    self.open(id).acquired.push((answer, added));
                }
                Err(stop) if !waits || matches!(stop, Stop::Refused) => {
                    self.drop_last_holds(id, row, self.holders(row).count() - before);
                    let acquired = std::mem::take(&mut self.open(id).acquired);
                    for ((row, ..), (_, added)) in needs.iter().zip(acquired) {
                        self.drop_last_holds(id, row, added);
                    }
                    return Err(stop);
                }
                Err(stop) => return Err(stop),
            }
        }
        Ok(Reply::Locked(self.open(id).acquired.drain(..).map(|(answer, _)| answer).collect()))
    }

    fn drop_last_holds(&mut self, id: TransactionId, row: &RowKey, count: usize) {
        let holders = self.locks.entry(row.clone()).or_default();
        for _ in 0..count {
            holders.remove(holders.iter().rposition(|it| it.0 == id).expect("it was taken"));
        }
        self.wake_all(id);
    }

    fn satisfy(
        &mut self,
        id: TransactionId,
        row: &RowKey,
        mode: LockMode,
        premise: &Premise,
    ) -> Result<Option<LockedRow>, Stop> {
        match *premise {
            Premise::Fetch => self.lock(id, row, mode).map(Some),
            Premise::Any => self.claim_blindly(id, row, mode).map(|()| None),
            Premise::Peek => {
                self.wait_to_lock(id, row, mode)?;
                self.read(row, Timestamp::MAX).map(Some)
            }
            Premise::FetchUnlessTaken if self.is_taken(row) => Err(Stop::Refused),
            Premise::FetchUnlessTaken => self.lock(id, row, mode).map(Some),
            Premise::Late => match self.lock(id, row, mode) {
                Ok(LockedRow { row: None, .. }) => Ok(None),
                _ => Err(Stop::Refused),
            },
            Premise::Present if self.is_awaiting_deleter(id, row) => Err(Stop::Refused),
            Premise::Present => match self.lock(id, row, LockMode::KeyShare)?.row {
                Some(_) => Ok(None),
                _ => Err(Stop::Refused),
            },
            Premise::Successor { forecast: Some(ref forecast), .. }
                if self.wait_to_lock(id, row, mode).is_err()
                    && self.check_committed(row, forecast).is_err() =>
            {
                Err(Stop::Refused)
            }
            Premise::Successor { .. } if self.has_lost_sequencer || self.fails_next_predecessor => {
                self.open(id).follows_in_vain = std::mem::take(&mut self.fails_next_predecessor);
                Ok(Some(LockedRow { changed: Timestamp::MAX, ..self.lock(id, row, mode)? }))
            }
            Premise::Incumbent | Premise::Successor { .. } => match self.lock(id, row, mode) {
                Err(Stop::Blocked(_))
                    if self.has_deleter(row) || self.read(row, Timestamp::MAX)?.row.is_none() =>
                {
                    Err(Stop::Refused)
                }
                answer => answer.map(Some),
            },
            Premise::Allows { ref increment, is_exclusive } => {
                self.reserve(id, row, increment, is_exclusive).map(|()| None)
            }
            // Every increment has its turn at once here.
            Premise::Lazy { ref increment, .. } => {
                self.reserve(id, row, increment, true).map(|()| None)
            }
            _ => unreachable!("only a commit claims {premise:?}"),
        }
    }

    fn has_deleter(&self, row: &RowKey) -> bool {
        self.holders(row).any(|(_, hold)| {
            matches!(hold, Hold::Lock(LockMode::Delete) | Hold::Intent(LockMode::Delete))
        })
    }

    pub(super) fn is_awaiting_deleter(&self, id: TransactionId, row: &RowKey) -> bool {
        self.has_deleter(row) && self.wait_to_lock(id, row, LockMode::KeyShare).is_err()
    }

    /// Whether there is a row that no one has done more than lock.
    pub(super) fn is_taken(&self, row: &RowKey) -> bool {
        self.read(row, Timestamp::MAX).is_ok_and(|found| found.row.is_some())
            && self.holders(row).all(
                |(_, hold)| matches!(hold, Hold::Lock(it) | Hold::Intent(it) if it.only_locks()),
            )
    }

    /// An increment doesn't wait for a writer to make its row fit, or to take it away.
    pub(super) fn check_committed(&self, row: &RowKey, increment: &Increment) -> Result<(), Stop> {
        if self.has_deleter(row) {
            return Err(Stop::Refused);
        }
        let committed = self.read(row, Timestamp::MAX)?.row.ok_or(Stop::Refused)?;
        let sum = Edit::apply_all(&increment.edits, &committed).ok_or(Stop::Refused)?;
        increment.guards.iter().all(|guard| guard.holds(&sum)).then_some(()).ok_or(Stop::Refused)
    }

    /// Passes if every increment on the row, this one too, is sound however the others end.
    pub(super) fn admit(
        &self,
        id: TransactionId,
        row: &RowKey,
        increment: &Increment,
    ) -> Result<(), Stop> {
        self.wait_for(
            id,
            row,
            |hold| matches!(hold, Hold::Lock(mode) | Hold::Intent(mode) if *mode > LockMode::KeyShare),
        )?;
        let committed = self.read(row, Timestamp::MAX)?.row.ok_or(Stop::Refused)?;
        let mut all = vec![increment];
        all.extend(self.holders(row).filter_map(|(_, hold)| match hold {
            Hold::Reservation(reserved) => Some(reserved),
            Hold::Lock(_) | Hold::Intent(_) => None,
        }));
        let is_sound = |own: usize, sign: i128| {
            let edits = all.iter().enumerate().flat_map(|(position, each)| {
                let counts = move |a: &&Edit| {
                    position == own || a.amount().is_none_or(|it| it.units().signum() == sign)
                };
                each.edits.iter().filter(counts).cloned()
            });
            let extreme = Edit::apply_all(&edits.collect::<Vec<_>>(), &committed);
            extreme.is_some_and(|row| all[own].guards.iter().all(|guard| guard.holds(&row)))
        };
        if (0..all.len()).all(|own| is_sound(own, -1) && is_sound(own, 1)) {
            return Ok(());
        }
        self.wait_for(id, row, |hold| matches!(hold, Hold::Reservation(_)))?;
        Err(Stop::Refused)
    }

    pub(super) fn hold(&mut self, id: TransactionId, row: &RowKey, hold: Hold) {
        self.locks.entry(row.clone()).or_default().push((id, hold));
        self.open(id).locked.insert(row.clone());
    }

    pub(super) fn unlock(&mut self, id: TransactionId, row: &RowKey) {
        if let Some(holders) = self.locks.get_mut(row) {
            holders.retain(|(holder, hold)| *holder != id || matches!(hold, Hold::Intent(_)));
            if holders.is_empty() {
                self.locks.remove(row);
            }
        }
    }

    pub(super) fn enter(
        &mut self,
        id: TransactionId,
        table_lock: TableLock,
        mode: TableLockMode,
    ) -> Result<(), Stop> {
        let is_inside = self.open(id).table_locks.iter().any(|(held, _)| *held == table_lock);
        let blocks = |open: &Open| {
            let is_closing = match open.request {
                Some(Request::TableLock {
                    table_lock: wanted,
                    mode: TableLockMode::Exclusive,
                    ..
                }) => wanted == table_lock,
                _ => false,
            };
            match mode {
                TableLockMode::Exclusive | TableLockMode::Outwait => {
                    open.table_locks.iter().any(|(held, _)| *held == table_lock)
                }
                TableLockMode::Shared => {
                    open.table_locks.contains(&(table_lock, TableLockMode::Exclusive))
                        || (is_closing && !is_inside)
                }
            }
        };
        let others = self.transactions.iter().filter(|(other, open)| **other != id && blocks(open));
        blocked_by(others.map(|(other, _)| *other).collect())?;
        if mode != TableLockMode::Outwait {
            self.open(id).table_locks.push((table_lock, mode));
        }
        Ok(())
    }
}
