//! WHERE CURRENT OF: the row that a cursor stands on.
//!
//! It is found by its primary key. That is right only while no row has left the key since the
//! cursor began, which the marks of [`Departure`] tell.

use tidepool_catalog::{Departure, ObjectId};
use tidepool_txn::{EngineError, Locked, WaitPolicy};
use tidepool_types::{Result, SqlError, Value, bail};

use super::lock::current_key;
use super::{Execution, Stage};
use crate::node::Kind;

impl Execution {
    /// A column of the row of `table` that it has locked last, or NULL if that row has been
    /// deleted. Fails unless it stands on such a row.
    pub async fn locked_value(&self, table: ObjectId, position: u16) -> Result<Value> {
        let run = match &self.stage {
            Stage::Running { instance, given: 0, .. } if !instance.run().has_ended() => {
                instance.run()
            }
            _ => bail!(INVALID_CURSOR_STATE, "the cursor is not positioned on a row"),
        };
        let mut node = &run.program.root;
        while let Kind::Project(_) | Kind::Limit { .. } = node.kind {
            node = &node.inputs[0];
        }
        let Kind::Lock(lock) = &node.kind else {
            return Err(SqlError::unsupported("WHERE CURRENT OF a cursor without FOR UPDATE"));
        };
        let mut targets = lock.targets.iter().filter(|target| target.of.table.id == table);
        let (Some(target), None) = (targets.next(), targets.next()) else {
            bail!(
                INVALID_CURSOR_STATE,
                "the cursor does not have one FOR UPDATE reference to the table"
            )
        };
        let (view, of) = (run.view(), &target.of);
        let (at, holder) = (current_key(of, run)?, run.holder(of));
        let value = run.slots[of.column(position).0].clone();
        // ROLLBACK TO may have given up the lock, and let others at the row.
        let locked = view.lock(&at, target.mode, WaitPolicy::Wait).await?;
        let Some(Locked { row, changed, rewritten, .. }) = locked else { return Ok(Value::Null) };
        let departure = match run.followed.iter().find(|it| it.0 == of.key()) {
            _ if !changed || !view.has_snapshot() => None,
            // The snapshot has another row at this key, or none.
            Some((_, written)) => (view.newer_version(&at).map(|it| it.changed) != *written)
                .then_some(Departure::Moved),
            None => Departure::check(view, holder, &at).await?,
        };
        match departure {
            Some(Departure::Deleted) => return Ok(Value::Null),
            Some(Departure::Moved) => return Err(EngineError::RowMoved.into()),
            None => {}
        }
        let has_left = |way: Departure| rewritten && way.is_own(view.transaction(), &at);
        if has_left(Departure::Moved) || row.is_some() && has_left(Departure::Deleted) {
            return Err(SqlError::unsupported(
                "WHERE CURRENT OF a row whose primary key the transaction has changed or used again",
            ));
        }
        Ok(value)
    }
}
