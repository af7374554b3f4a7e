//! From what a writer has recorded to a record of the stream.

use std::sync::Arc;

use rustc_hash::FxHashSet;
use tidepool_base::{Edit, Row};
use tidepool_catalog::FeedEvent;
use tidepool_txn::intent::Step;
use tidepool_txn::{EventBlock, RecordedEvent, RowKey};
use tidepool_types::{Result, sql_error};

use crate::record::{Bytes, Record, damaged};

pub(crate) struct Event {
    pub step: Step,
    table: Option<Arc<[u8]>>,
    body: FeedEvent,
}

/// The descriptions of tables, which nearly every block repeats.
#[derive(Default)]
pub(crate) struct Descriptions(FxHashSet<Arc<[u8]>>);

impl Descriptions {
    fn keep(&mut self, description: &[u8]) -> Arc<[u8]> {
        self.0.get(description).cloned().unwrap_or_else(|| {
            let new = Arc::<[u8]>::from(description);
            self.0.insert(new.clone());
            new
        })
    }
}

impl Event {
    /// Adds those of a block, in order.
    pub fn decode(block: &[u8], tables: &mut Descriptions, events: &mut Vec<Event>) -> Result<()> {
        let decode =
            |RecordedEvent { step, subject, body, incremented }: RecordedEvent<&[u8], &[u8]>| {
                let body = postcard::from_bytes(body).map_err(|_| damaged())?;
                let event = Event { step, table: subject, body };
                if incremented.is_some() { event.resolved(incremented) } else { Ok(event) }
            };
        let (block, mut outcome) = (EventBlock::from_row(block).ok_or_else(damaged)?, Ok(()));
        let visited = block.visit(
            |table| tables.keep(table),
            |recorded| match decode(recorded) {
                Ok(event) => events.push(event),
                Err(error) => outcome = Err(error),
            },
        );
        visited.ok_or_else(damaged).and(outcome)
    }

    /// For an increment: the row that it must be told, as that was just before its commit.
    pub fn awaited_row(&self) -> Option<&RowKey> {
        if let FeedEvent::Increment { at, .. } = &self.body { Some(at) } else { None }
    }

    /// Makes an update of an increment.
    pub fn resolved(&self, found: Option<&[u8]>) -> Result<Event> {
        let FeedEvent::Increment { old, new, .. } = &self.body else { return Err(damaged()) };
        let old = old.as_ref().map(|old| edited(found, old)).transpose()?;
        let body = FeedEvent::Update { old, new: edited(found, new)? };
        Ok(Event { step: self.step, table: self.table.clone(), body })
    }

    /// Its tables are given by their descriptions.
    pub fn to_record(&self) -> Result<Record<'_, &[u8]>> {
        let (is_update, old, new) = match self.body {
            FeedEvent::Insert(ref new) => (false, None, Some(new)),
            FeedEvent::Update { ref old, ref new } => (true, old.as_ref(), Some(new)),
            FeedEvent::Delete(ref old) => (false, Some(old), None),
            FeedEvent::Increment { .. } => return Err(damaged()),
            FeedEvent::Truncate(ref tables, how) => {
                return Ok(Record::Truncate(tables.iter().map(|it| &**it).collect(), how));
            }
            FeedEvent::Message { database, is_transactional, ref prefix, ref content } => {
                let content = Bytes(content);
                return Ok(Record::Message { database, is_transactional, prefix, content });
            }
        };
        let [old, new] = [old, new].map(|row| row.map(|row| Bytes(row)));
        Ok(Record::Change {
            table: self.table.as_deref().ok_or_else(damaged)?,
            is_update,
            old,
            new,
        })
    }
}

pub(crate) fn edited(old: Option<&[u8]>, edits: &[Edit]) -> Result<Row> {
    old.and_then(|old| Edit::apply_all(edits, old))
        .ok_or_else(|| sql_error!(DATA_CORRUPTED, "a log adds to what is no number"))
}
