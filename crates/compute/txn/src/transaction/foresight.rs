//! *Foreseen* locks: those that a statement expects its next rows to need, and so takes in one round trip.
//!
//! **Invariant.** A transaction never waits for a foreseen lock, and neither waits nor spills while it holds one that it has
//! not needed yet. So they may be taken in any order, and a wrong guess costs only time.

use rustc_hash::FxHashMap;
use tidepool_base::Row;

use super::{Result, Source, Transaction};
use crate::{LockMode, Request, RowKey, WaitPolicy};

#[derive(Default)]
pub(super) struct Foresight {
    locks: FxHashMap<RowKey, Foreseen>,
    setbacks: u32,
}

struct Foreseen {
    /// The transaction had no lock on the key before.
    is_fresh: bool,
    /// The lock that it has made stronger, until that is needed.
    weaker: Option<LockMode>,
}

impl Foresight {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.locks.is_empty()
    }

    /// If so, it is given back with the others, and not by itself.
    #[inline]
    pub fn has_taken(&self, row: &RowKey) -> bool {
        !self.is_empty() && self.locks.get(row).is_some_and(|it| it.is_fresh)
    }

    /// For a caller that is counted among the slot's users.
    #[inline]
    pub fn note_use(&mut self, row: &RowKey, mode: LockMode) {
        if !self.is_empty()
            && let Some(lock) = self.locks.get_mut(row)
        {
            lock.weaker.take_if(|weaker| *weaker < mode);
        }
    }

    /// For one that is not.
    #[inline]
    pub fn keep(&mut self, rows: &[RowKey], mode: LockMode) {
        for row in if self.is_empty() { &[] } else { rows } {
            self.note_use(row, mode);
            self.locks.get_mut(row).into_iter().for_each(|it| it.is_fresh = false);
        }
    }

    /// For a rollback, which gives up the locks by itself.
    pub fn forget(&mut self) {
        self.locks.clear();
    }
}

impl Transaction {
    /// Locks those of the keys that are free, or fewer if their rows are wide. The statement still asks for each in its turn.
    pub async fn lock_foreseen(&self, rows: &[RowKey], mode: LockMode) -> Result<()> {
        if rows.is_empty() || self.state().attempt.staging.is_staged() {
            return Ok(());
        }
        self.observe(Source::Rows).await?;
        let mut wanted = Vec::with_capacity(rows.len());
        for row in rows.iter().filter(|row| !self.has_awaited_in(row.tree)) {
            match self.state().buffer.find(row).filter(|slot| !slot.is_blank()) {
                None => wanted.push((row, None)),
                Some(slot) if slot.mode.is_some_and(|held| held.writes() && held < mode) => {
                    wanted.push((row, slot.mode))
                }
                Some(_) => {}
            }
        }
        wanted.sort_unstable();
        wanted.dedup();
        for wanted in wanted.chunk_by(|one, next| one.0.tree == next.0.tree) {
            let first =
                Request::Lock { rows: vec![wanted[0].0.clone()], mode, wait: WaitPolicy::Skip };
            if self.closed_to_deletion(&first)?.is_some() {
                continue;
            }
            let rows = Vec::from_iter(wanted.iter().map(|it| it.0.clone()));
            self.lock_in_runs(&rows, mode, WaitPolicy::Skip).await?;
            for (row, &(_, weaker)) in rows.into_iter().zip(wanted) {
                if self.lock_held(&row) == Some(mode) {
                    let (locks, is_fresh) = (&mut self.state().foresight.locks, weaker.is_none());
                    let lock = locks.entry(row).or_insert(Foreseen { is_fresh, weaker });
                    lock.weaker = lock.weaker.or(weaker);
                }
            }
        }
        Ok(())
    }

    /// The newest row at a key that it has locked for writing. `None` if it has not.
    pub fn locked_row(&self, row: &RowKey) -> Option<Option<Row>> {
        let state = self.state();
        let slot = state.buffer.find(row).filter(|it| it.mode.is_some_and(LockMode::writes))?;
        let is_known = !slot.is_increment() && (slot.newest().is_some() || slot.stable().is_some());
        is_known.then(|| slot.describe(None, 0).row)
    }

    /// It rises whenever locks that were taken ahead are lost to a wait or a spill.
    pub fn foresight_setbacks(&self) -> u32 {
        self.state().foresight.setbacks
    }

    #[inline]
    pub fn has_foreseen_locks(&self) -> bool {
        !self.state().foresight.is_empty()
    }

    /// Those of the keys that were foreseen and have not been needed.
    pub async fn give_back_foreseen(&self, rows: &[RowKey]) -> Result<()> {
        let take = |row| self.state().foresight.locks.remove_entry(row);
        self.give_back_unneeded(rows.iter().filter_map(take).collect()).await
    }

    pub async fn give_back_all_foreseen(&self) -> Result<()> {
        let locks = {
            let foresight = &mut self.state().foresight;
            foresight.setbacks = foresight.setbacks.wrapping_add(1);
            foresight.locks.drain().collect()
        };
        self.give_back_unneeded(locks).await
    }

    async fn give_back_unneeded(&self, mut locks: Vec<(RowKey, Foreseen)>) -> Result<()> {
        locks.sort_unstable_by(|one, other| one.0.cmp(&other.0));
        let (mut weakened, mut unused) = (Vec::new(), Vec::new());
        for (row, Foreseen { is_fresh, weaker }) in locks {
            let buffer = &mut self.usable_state()?.buffer;
            let Some(position) = buffer.position(&row) else { continue };
            let slot = buffer.slot(position);
            let is_needed = slot.users > 0 || slot.newest().is_some();
            if is_fresh && !is_needed && slot.mode.is_some() {
                buffer.forget_lock(position);
                unused.push(row);
            } else if let Some(mode) = weaker.filter(|&it| Some(it) < slot.mode) {
                slot.mode = Some(mode);
                weakened.push((row, mode));
            }
        }
        self.give_up(weakened, unused).await
    }

    /// Comes before a request for locks that may wait. Returns whether it has got them without.
    pub(super) async fn lock_beside_foreseen(
        &self,
        positions: &[usize],
        mode: LockMode,
    ) -> Result<bool> {
        // Of several, it might get the later ones only, and would then wait out of order.
        if positions.len() == 1 && self.lock_slots(positions, mode, WaitPolicy::Skip).await? {
            return Ok(true);
        }
        self.give_back_all_foreseen().await.map(|()| false)
    }

    /// For the other requests that may wait.
    pub(super) fn outruns_foresight(&self, request: &Request) -> bool {
        matches!(request, Request::Acquire(_) | Request::Reserve { .. } | Request::TableLock { .. })
            && self.has_foreseen_locks()
    }
}
