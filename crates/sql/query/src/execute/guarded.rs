//! The reads of an INSERT that looks for its own keys first. `txn/src/transaction/guarded.rs` says why it may skip them.

use std::cell::RefCell;

use tidepool_base::Row;
use tidepool_txn::RowKey;
use tidepool_types::Result;

use super::modify::DOUBT_AFTER_CONFLICT;
use super::run::Run;
use crate::plan::Guarded;

#[derive(Default)]
pub struct Guard {
    /// Whether the last runs have found nothing.
    expects_no_row: bool,
    assumed: RefCell<Vec<RowKey>>,
}

impl Run<'_> {
    pub(super) fn begin_guard(&mut self) {
        if let Some(guarded) = &self.program.guarded {
            self.guard.expects_no_row = guarded.doubt.fade() == 0;
            self.guard.assumed.get_mut().clear();
        }
    }

    /// Whether all its reads are behind it, and none has needed a snapshot.
    pub(super) fn has_only_assumed(&self) -> bool {
        !self.guard.assumed.borrow().is_empty() && !self.view().has_snapshot()
    }

    /// [`tidepool_txn::View::get_some`], for the keys of a scan or a join.
    #[inline]
    pub(super) async fn get_some(&self, keys: &[RowKey]) -> Result<Vec<Option<Row>>> {
        match &self.program.guarded {
            Some(guarded) => Box::pin(self.get_guarding(guarded, keys)).await,
            None => Ok(self.view().get_some(keys).await?),
        }
    }

    async fn get_guarding(&self, guarded: &Guarded, keys: &[RowKey]) -> Result<Vec<Option<Row>>> {
        if let [key] = keys
            && self.guard.expects_no_row
            && self.view().assume_free(key)?
        {
            self.guard.assumed.borrow_mut().push(key.clone());
            return Ok(vec![None]);
        }
        if guarded.takes_snapshot_to_read {
            self.view().snapshot().await?;
        }
        let rows = self.view().get_some(keys).await?;
        if rows.iter().any(Option::is_some) {
            guarded.doubt.set(DOUBT_AFTER_CONFLICT);
        }
        Ok(rows)
    }

    pub(super) async fn end_guard(&mut self) -> Result<()> {
        let assumed = std::mem::take(self.guard.assumed.get_mut());
        if self.view().transaction().settle_unwritten(assumed).await? {
            self.program.guarded.iter().for_each(|it| it.doubt.set(u8::MAX));
        }
        Ok(())
    }
}
