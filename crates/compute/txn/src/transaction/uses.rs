//! Who needs a key's lock, and how strong it must be for them.
//!
//! **Invariant.** A lock is given up or made weaker only as far as its remaining uses and the key's writes allow.
//! One that was taken ahead has no use until a statement comes to its row.

use super::buffer::Slot;
use super::{Result, Transaction};
use crate::{LockMode, RowKey};

/// One caller's need of a lock, which only [`Transaction::end_use`] ends. If it is dropped, the lock stays.
#[derive(Debug, PartialEq, Eq)]
pub struct LockUse(LockMode);

/// How many there are in each mode. A count that has reached the limit stays there.
#[derive(Clone, Copy, Default)]
pub(super) struct Uses([u8; LockMode::ALL.len()]);

impl Uses {
    pub fn add(&mut self, mode: LockMode) -> LockUse {
        self.0[mode as usize] = self.0[mode as usize].saturating_add(1);
        LockUse(mode)
    }

    fn end(&mut self, LockUse(mode): LockUse) {
        let count = &mut self.0[mode as usize];
        if (1..u8::MAX).contains(count) {
            *count -= 1;
        }
    }

    /// For a rollback, which has undone the statements that had them.
    pub fn end_above(&mut self, kept: LockMode) {
        self.0[kept as usize + 1..].fill(0);
    }

    fn strongest(&self) -> Option<LockMode> {
        LockMode::ALL.into_iter().rfind(|&mode| self.0[mode as usize] > 0)
    }
}

impl Slot {
    fn needed_mode(&self) -> Option<LockMode> {
        self.uses.strongest().max(self.mode_kept_for_writes())
    }
}

impl Transaction {
    /// Counts a use of locks that were taken ahead, so that no later statement gives them back.
    pub fn rely_on_locks(&self, rows: &[RowKey], mode: LockMode) {
        let buffer = &mut self.state().buffer;
        for row in rows {
            if let Some(slot) = buffer.position(row).map(|position| buffer.slot(position))
                && slot.mode >= Some(mode)
            {
                slot.uses.add(mode);
            }
        }
    }

    /// For a lock on this key that turned out not to be needed, because the row is absent or does not match.
    pub async fn end_use(&self, row: &RowKey, lock: LockUse) -> Result<()> {
        {
            let buffer = &mut self.usable_state()?.buffer;
            // A spill may have made an intent of it, which stays.
            let Some(position) = buffer.position(row) else { return Ok(()) };
            buffer.slot(position).uses.end(lock);
        }
        self.unlock_all_unused(std::slice::from_ref(row)).await
    }

    /// Leaves each key with no more of a lock than is needed. It ends no one's use.
    pub async fn unlock_all_unused(&self, rows: &[RowKey]) -> Result<()> {
        self.unlock_down_to(rows.iter().map(|row| (row, None))).await
    }

    /// The same, for keys that may each have a mode to keep in any case.
    pub(super) async fn unlock_down_to(
        &self,
        rows: impl Iterator<Item = (&RowKey, Option<LockMode>)>,
    ) -> Result<()> {
        let (mut unused, mut weakened) = (Vec::new(), Vec::new());
        for (row, least) in rows {
            let buffer = &mut self.usable_state()?.buffer;
            let Some(position) = buffer.position(row) else { continue };
            let slot = buffer.slot(position);
            match slot.needed_mode().max(least) {
                needed if needed >= slot.mode => {}
                Some(mode) => {
                    slot.mode = Some(mode);
                    weakened.push((row.clone(), mode));
                }
                None => {
                    buffer.forget_lock(position);
                    unused.push(row.clone());
                }
            }
        }
        self.give_up(weakened, unused).await
    }
}
