//! What the logs must show of large transactions. Owners, restores and standbys all rely on it.

use std::collections::BTreeMap;

use tidepool_base::{Change, Timestamp};
use tidepool_txn::RowKey;
use tidepool_txn::intent::{Intent, STEPS_PER_PIECE, Step, Undone, WriterId};

use crate::check::{Verdict, require};
use crate::history::Record;
use crate::world::World;

#[derive(Default)]
pub struct Outcomes {
    by_writer: BTreeMap<WriterId, (Timestamp, Undone)>,
    /// Intents that were in neither a log nor a page before their writer had ended.
    withdrawn: Vec<(RowKey, Change)>,
}

pub(super) fn intent_of(change: &Change) -> Option<Intent<'_>> {
    if let Change::Put(row) = change { Intent::decode(row) } else { None }
}

impl Outcomes {
    /// Returns false if the record has a writer's second outcome.
    pub(super) fn follow(&mut self, record: &Record) -> bool {
        record.writes.iter().all(|(row, change)| match (WriterId::of_outcome_key(row), change) {
            (Some(writer), Change::Put(undone)) => {
                self.by_writer.insert(writer, (record.timestamp, Undone::decode(undone))).is_none()
            }
            _ => true,
        })
    }

    /// Whether a delegate may have withdrawn this intent. If so, it must never come to count.
    pub(super) fn take_for_withdrawn(&mut self, row: &RowKey, change: &Change) -> bool {
        let is_of_open_piece = |it: Intent<'_>| {
            let has_piece = it.versions.first().is_some_and(|(step, _)| *step >= STEPS_PER_PIECE);
            has_piece && !it.is_whole && self.of(&it).is_none()
        };
        let may_be = intent_of(change).is_some_and(is_of_open_piece);
        self.withdrawn.extend(may_be.then(|| (row.clone(), change.clone())));
        may_be
    }

    /// `None` while its writer has no outcome. Then the commit's timestamp, if any of its writes counts.
    pub(super) fn of(&self, intent: &Intent<'_>) -> Option<Option<Timestamp>> {
        self.by_writer.get(&intent.writer)?;
        Some(self.write_of(intent).map(|(committed, _)| committed))
    }

    /// What the intent comes to, and when.
    pub(super) fn write_of(&self, intent: &Intent<'_>) -> Option<(Timestamp, Change)> {
        let (committed, undone) = self.by_writer.get(&intent.writer)?;
        Some((*committed, intent.last_write(Step::MAX, undone)?.into()))
    }
}

impl World {
    /// In order.
    pub(super) fn durable_records(&self) -> Vec<&Record> {
        let entries =
            self.history.logs.values().flat_map(|log| &log.entries[..log.durable_end as usize]);
        let mut records = Vec::from_iter(entries.flat_map(|entry| &entry.records));
        records.sort_unstable_by_key(|record| record.timestamp);
        records
    }

    /// A writer has one outcome, and nothing else is committed at a key between an intent that counts and its commit.
    pub(crate) fn check_intents(&self) -> Verdict {
        let (now, records, mut outcomes) =
            (self.now(), self.durable_records(), Outcomes::default());
        for record in &records {
            require!(
                outcomes.follow(record),
                "intent",
                now,
                "{} wrote a second outcome",
                record.transaction
            );
        }
        for (row, change) in &self.stored_pages.outcomes.withdrawn {
            let counts = intent_of(change).and_then(|it| outcomes.of(&it)).flatten();
            require!(
                counts.is_none(),
                "horizon",
                now,
                "a lost intent on {row:?} counts at {counts:?}"
            );
        }
        let mut held_until = BTreeMap::<&RowKey, (WriterId, Timestamp)>::new();
        for Record { transaction, timestamp, writes } in records {
            for (row, change) in writes {
                let holder = match intent_of(change) {
                    Some(intent) => match outcomes.of(&intent).flatten() {
                        Some(committed) => Some((intent.writer, committed)),
                        None => continue,
                    },
                    None => None,
                };
                let earlier = held_until.get(row).copied().filter(|it| it.1 >= *timestamp);
                require!(
                    (earlier.is_none() || earlier == holder)
                        && holder.is_none_or(|it| it.1 > *timestamp),
                    "intent",
                    now,
                    "{transaction} wrote {row:?} at {timestamp} for {holder:?}, while it was held by {earlier:?}"
                );
                held_until.extend(holder.map(|holder| (row, holder)));
            }
        }
        Ok(())
    }
}
