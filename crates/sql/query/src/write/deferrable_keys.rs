//! What a write means for UNIQUE constraints that are deferrable.
//!
//! **Invariant.** If several rows have one key, the last to take it has a check to come.

use tidepool_catalog::{Cause, Obligation};
use tidepool_types::{Result, Value};

use super::TableWriter;
use super::foreign_keys::{is_same, pick};
use super::writer::Version;
use crate::Host;

impl TableWriter {
    pub(super) async fn note_deferrable_keys(
        &self,
        host: &dyn Host,
        old: Option<Version<'_>>,
        new: Option<Version<'_>>,
    ) -> Result<()> {
        let (table, session) = (&self.layout.table, host.catalog_session());
        let is_kept = |columns: &[u16]| {
            old.is_some_and(|old| is_same(old.values, new.map(|it| it.values), columns))
        };
        // PostgreSQL then makes no new entries, and leaves the row's check where it is.
        let keeps_all_keys =
            is_kept(table.key_columns()) && table.indexes.iter().all(|it| is_kept(&it.reads));
        if keeps_all_keys || table.ignores_foreign_keys || host.is_replica() {
            return Ok(());
        }
        for index in table.indexes.iter().filter(|it| it.deferrable.is_some()) {
            let was_unchecked = old.is_some_and(|old| session.withdraw_check(index.id, old.at));
            if !was_unchecked && is_kept(&index.reads) && is_kept(table.key_columns()) {
                continue;
            }
            let columns = index.plain_columns().unwrap_or_default();
            let obligation = |row: Option<Version>, cause| {
                let reference = pick(row?.values, &columns);
                let may_collide = !(index.nulls_distinct && reference.iter().any(Value::is_null));
                may_collide.then_some(Obligation {
                    child: table.id,
                    key: index.id,
                    reference,
                    cause,
                })
            };
            // No one else knows of a key that was never checked.
            if let Some(given_up) = obligation(old, Cause::KeyGivenUp).filter(|_| !was_unchecked) {
                self.agenda.add_check(given_up);
            }
            if let Some(taken) = obligation(new, Cause::KeyTaken)
                && !index.lock_if_free(host.transaction(), &taken.reference).await?
            {
                match session.defers(index.id, index.deferrable) {
                    true => self.agenda.defer(host, taken, new.map(|it| it.at)),
                    false => self.agenda.add_check(taken),
                }
            }
        }
        Ok(())
    }
}
