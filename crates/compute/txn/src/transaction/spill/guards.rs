//! Up to format 11, a large transaction closed whole trees to deleters, in place of its foreign keys' locks.
//! One that was prepared then may still hold those table locks.

use tidepool_base::TreeId;

use super::super::{Result, Transaction};
use crate::{LockMode, Request, TableLock};

/// The space of the table locks that deleters enter, one for each tree.
const DELETIONS: u8 = 0;

impl Transaction {
    /// Comes before any request. Returns a table lock that must be waited for, if such a transaction has closed it.
    pub(in crate::transaction) fn closed_to_deletion(
        &self,
        request: &Request,
    ) -> Result<Option<TableLock>> {
        let closed = |tree, mode| {
            if mode < LockMode::Update || tree < TreeId::FIRST_UNRESERVED {
                return None;
            }
            let lock = deletions_in(tree);
            self.try_enter(lock).map(|entered| entered.is_none().then_some(lock)).transpose()
        };
        let first = match request {
            Request::Lock { rows, mode, .. } => rows.iter().find_map(|row| closed(row.tree, *mode)),
            Request::LockFirst { tree, mode, .. } => closed(*tree, *mode),
            Request::Acquire(locks) | Request::TryAcquire(locks) => {
                locks.iter().find_map(|(row, mode, _)| closed(row.tree, *mode))
            }
            _ => None,
        };
        first.transpose()
    }
}

fn deletions_in(tree: TreeId) -> TableLock {
    TableLock { space: DELETIONS, id: tree.0 }
}
