//! A log keeps what was reported durable, has one end once it is sealed, and is trimmed only where
//! the stored pages have taken over.

use bytes::Bytes;
use tidepool_base::Incarnation;
use tidepool_base::storage::LogIndex;
use tidepool_node::{LoggedWrite, LoggedWrites};

use crate::check::{Verdict, require};
use crate::history::Record;
use crate::world::World;

/// Each costs a walk down a stored tree.
const WRITES_SAMPLED_PER_TRIM: usize = 3;

fn records(entry: &Bytes) -> Vec<Record> {
    let mut records: Vec<Record> = Vec::new();
    let is_event = |write: &LoggedWrite| write.row.tree == tidepool_base::TreeId::EVENTS;
    // Events are meant for no page.
    for write in LoggedWrites::of(entry.clone()).filter(|it| !it.as_ref().is_ok_and(is_event)) {
        let write = write.expect("a log entry is well formed");
        let transaction = write.transaction;
        if records.last().is_none_or(|last| last.transaction != transaction) {
            records.push(Record { transaction, timestamp: write.timestamp, writes: Vec::new() });
        }
        records.last_mut().expect("there is one").writes.push((write.row, write.change));
    }
    records
}

impl World {
    pub(super) fn observe_append(
        &mut self,
        node: Incarnation,
        index: LogIndex,
        entry: &Bytes,
    ) -> Verdict {
        let (now, log) = (self.timeline.stamp(), self.history.log(node));
        require!(
            index == log.end(),
            "log",
            now,
            "node {node} appended {index} after {}",
            log.end()
        );
        let records = records(entry);
        records.iter().for_each(|record| _ = self.stored_pages.outcomes.follow(record));
        log.append(now, entry.clone(), records);
        Ok(())
    }

    pub(super) fn observe_durable(&mut self, node: Incarnation, end: LogIndex) -> Verdict {
        let (now, log) = (self.timeline.stamp(), self.history.log(node));
        let sealed = log.sealed_end;
        require!(
            sealed.is_none_or(|sealed| end <= sealed),
            "fence",
            now,
            "log {node} grew to {end}, past its seal at {sealed:?}"
        );
        log.mark_durable(now, end);
        let sent = log.entries[end as usize - 1].appended;
        self.membership.check_acknowledgment(now, node, sent)
    }

    pub(super) fn observe_log_read(
        &mut self,
        name: Incarnation,
        entries: &[Bytes],
        next: Option<LogIndex>,
    ) -> Verdict {
        let (now, log) = (self.timeline.stamp(), self.history.log(name));
        let end = match entries.last() {
            Some(last) => {
                let end = log
                    .entries
                    .iter()
                    .rposition(|entry| entry.bytes == last)
                    .map_or(0, |index| index + 1);
                let written = log.entries[end.saturating_sub(entries.len())..end].iter();
                require!(
                    written.map(|entry| &entry.bytes).eq(entries),
                    "log",
                    now,
                    "log {name} was read back changed"
                );
                end as LogIndex
            }
            None if log.trimmed_before >= log.durable_end => return Ok(()),
            None => 0,
        };
        if next.is_none() {
            let (durable, sealed) = (log.durable_end, *log.sealed_end.get_or_insert(end));
            require!(
                end >= durable,
                "durable",
                now,
                "log {name} was durable to {durable}, and ends at {end}"
            );
            require!(end == sealed, "fence", now, "log {name} ended at {sealed}, and now at {end}");
        }
        log.mark_durable(now, end);
        Ok(())
    }

    pub(super) fn check_retirement(&mut self, log: Incarnation) -> Verdict {
        let end = self.history.log(log).durable_end;
        self.check_trim(log, end)
    }

    pub(super) fn check_trim(&mut self, name: Incarnation, before: LogIndex) -> Verdict {
        let (now, log) = (self.now(), self.history.logs.entry(name).or_default());
        require!(
            before <= log.durable_end,
            "horizon",
            now,
            "log {name} was trimmed past its durable end"
        );
        let from = log.trimmed_before.min(before);
        log.trimmed_before = log.trimmed_before.max(before);
        let records =
            log.entries[from as usize..before as usize].iter().flat_map(|entry| &entry.records);
        let writes: Vec<_> = records
            .flat_map(|record| record.writes.iter().map(move |write| (record, write)))
            .collect();
        let newest = writes.iter().map(|(record, _)| record.timestamp).max();
        for _ in 0..WRITES_SAMPLED_PER_TRIM.min(writes.len()) {
            let (record, (row, change)) = self.random.pick(&writes);
            require!(
                self.history.dropped_trees.contains_key(&row.tree)
                    || self.stored_pages.have(row, record.timestamp, change)
                    || self.stored_pages.outcomes.take_for_withdrawn(row, change),
                "horizon",
                now,
                "log {name} was trimmed, but no stored page has what {} wrote to {row:?} at {}",
                record.transaction,
                record.timestamp
            );
        }
        self.check_feed_has(newest.unwrap_or_default())?;
        self.check_spool_has(newest.unwrap_or_default())
    }
}
