//! The intents that pages, logs and archives of formats 4 to 9 hold. Only this file knows their form.
//!
//! ```text
//! intent  = 0xff writer mode changed (null | row) count version* (step mark)*
//! version = step (null | shared-prefix shared-suffix bytes)
//! ```
//!
//! Such an intent took the place of its row, and carried it along. So it says what a [`Covered`] row says. Any later
//! write to the key replaced it, which is also how a leaf treats one that is overwritten before its commit.
//! Outcome rows are as they were.

use tidepool_base::{Field, Row};

use super::{Covered, Intent, WriterId, fields_of, take, take_version};
use crate::LockMode;

/// The [`Covered`] row that such an intent stands for. `None` for anything else.
pub fn upgrade(stored: &[u8]) -> Option<Row> {
    let fields = &mut fields_of(stored)?;
    let writer = WriterId(take(fields)?);
    let mode = *LockMode::ALL[LockMode::Share as usize..].get(take(fields)? as usize)?;
    let (_changed, row) = (take(fields)?, take_version(fields)?);
    let (base, mut versions) = (row.unwrap_or_default(), Vec::new());
    for _ in 0..take(fields)? {
        let step = take(fields)?;
        let Field::Integer(prefix) = fields.next()? else {
            versions.push((step, None));
            continue;
        };
        let tail = base.len().checked_sub(take(fields)? as usize)?;
        let parts = [base.get(..prefix as usize)?, take_version(fields)??, &base[tail..]];
        versions.push((step, Some(parts.concat())));
    }
    let marks = std::iter::from_fn(|| Some((take(fields)?, take(fields)? as u8))).collect();
    let versions = versions.iter().map(|(step, row)| (*step, row.as_deref())).collect();
    let intent = Intent { writer, mode, is_whole: true, versions, marks };
    Some(Covered { row, intents: [intent].into() }.encode())
}
