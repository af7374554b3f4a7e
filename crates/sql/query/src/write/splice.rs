//! Updating a row by copying the bytes of the columns that stay.
//!
//! **Invariant.** It stores the values that a [`super::TableWriter`] would, or else does nothing. So every error is that one's.

use tidepool_base::{Field, Fields, Row, mark};
use tidepool_catalog::Event;
use tidepool_txn::RowKey;
use tidepool_types::{Result, Value};

use super::foreign_keys::may_be_orphan;
use super::{Duty, TableLayout};
use crate::Host;
use crate::evaluate::Inputs;

impl TableLayout {
    /// For an UPDATE that names these columns.
    pub(crate) fn may_splice(&self, assigned: &[u16]) -> bool {
        let does = |duty| {
            matches!(
                duty,
                Duty::Checks
                    | Duty::FeedEvents
                    | Duty::Key { changes: false }
                    | Duty::Parents { changes: false, is_plain: true }
                    | Duty::Children { changes: false }
            )
        };
        self.domain_checks.is_empty() && self.is_served_by(&[Event::Update], assigned, does)
    }

    /// Replaces `stored`, the locked row at `at`, and says whether it has. `new` need have only the columns that
    /// are assigned or that a check reads.
    pub(crate) async fn splice(
        &self,
        host: &dyn Host,
        at: &RowKey,
        stored: &Row,
        new: &[Value],
        is_assigned: impl Fn(usize) -> bool,
    ) -> Result<bool> {
        let (transaction, inputs) = (host.transaction(), Inputs::new(new, &[], host.context()));
        let passes = |check| matches!(inputs.truth(check), Ok(None | Some(true)));
        if self.checks.iter().all(passes)
            && !may_be_orphan(host, &self.table, at)
            && host.catalog_session().followed(transaction, &self.table).await?.is_none()
            && let Some(row) = self.spliced(stored, new, is_assigned)
        {
            mark!(update_is_spliced);
            transaction.put(at, row)?;
            transaction.note_update(at);
            tidepool_catalog::usage::count_write(transaction, &self.table, crate::Event::Update);
            return Ok(true);
        }
        Ok(false)
    }

    fn spliced(
        &self,
        stored: &Row,
        new: &[Value],
        is_assigned: impl Fn(usize) -> bool,
    ) -> Option<Row> {
        const GROWTH_BYTES: usize = 16;
        let (mut row, mut fields) =
            (Row::with_capacity(stored.len() + GROWTH_BYTES), stored.fields());
        for (position, (column, value)) in self.table.columns.iter().zip(new).enumerate() {
            // A row from before a column was added lacks its field.
            let (old, start) = (fields.next_encoded()?, row.len());
            match is_assigned(position) {
                true if value.may_be_parsed() => return None,
                true => value.write_field(&mut row),
                false if column.dropped => row.push(Field::Null),
                false => row.push_encoded(old),
            }
            if column.not_null && !column.dropped && Fields::of(&row[start..]).is_at_null() {
                return None;
            }
        }
        (row.len() <= Row::MAX_BYTES).then_some(row)
    }
}
