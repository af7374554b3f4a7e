//! The one stream of commits that backups, standbys and the change feed all rest on: every log, merged in commit order.

use std::time::Duration;

use bytes::Bytes;
use futures_util::future::try_join_all;
use tidepool_base::control::View;
use tidepool_base::storage::{StorageCommand, StorageEvent};
use tidepool_base::{Incarnation, Timestamp};
use tidepool_catalog::FeedKey;
use tidepool_feed::LoggedChange;
use tidepool_node::{LoggedWrite, LoggedWrites};

use crate::{Operator, ServerError, StoreLinks};

const PATIENCE: Duration = Duration::from_secs(10);
/// A smaller entry is not worth decoding twice.
const LEAST_THINNED_BYTES: usize = 128 << 10;

/// Entries of all logs, in no order.
pub struct Logs {
    after: Timestamp,
    entries: Vec<Bytes>,
}

impl Logs {
    /// They have every commit above `after`, up to any watermark that was known when `view` was current, unless it
    /// has been trimmed. The caller must see to that.
    pub async fn read(
        operator: &Operator,
        view: &View,
        after: Timestamp,
    ) -> Result<Logs, ServerError> {
        let own = view.members.iter().map(|member| operator.logged_after(member, after));
        // Former members committed only in earlier epochs.
        let former = view.former.iter().filter(|_| after.epoch() < view.epoch);
        let former = former.map(|&log| read_former(operator, log));
        let (own, former) = tokio::try_join!(try_join_all(own), try_join_all(former))?;
        Ok(Logs { after, entries: own.into_iter().chain(former).flatten().collect() })
    }

    pub fn size_bytes(&self) -> usize {
        self.entries.iter().map(Bytes::len).sum()
    }

    /// All writes through such a watermark, in order, but for those in which the change feed stores this very stream.
    pub fn merge(self, through: Timestamp) -> Result<Vec<LoggedChange>, ServerError> {
        let mut commits: Vec<(Timestamp, std::ops::Range<usize>)> = Vec::new();
        let mut writes = Vec::with_capacity(self.size_bytes() / 48);
        for write in self.entries.into_iter().flat_map(LoggedWrites::of) {
            let LoggedWrite { timestamp, row, change, .. } =
                write.map_err(|_| ServerError::Refused("a log is from another release".into()))?;
            if self.after < timestamp && timestamp <= through {
                match commits.last_mut() {
                    Some((last, own)) if *last == timestamp => own.end += 1,
                    _ => commits.push((timestamp, writes.len()..writes.len() + 1)),
                }
                writes.push(Some((timestamp, row, change)));
            }
        }
        commits.retain(|(_, own)| {
            !writes[own.start].as_ref().is_some_and(|first| FeedKey::State.has(&first.1))
        });
        commits.sort_by_key(|commit| commit.0);
        let mut merged = Vec::with_capacity(writes.len());
        merged.extend(
            commits.into_iter().flat_map(|commit| commit.1).filter_map(|at| writes[at].take()),
        );
        Ok(merged)
    }
}

/// Drops the feed's own commits as they arrive, since they may be a hundred times as large as the increments that they stand for.
pub(crate) fn thinned(entry: Bytes) -> Bytes {
    match entry.len() < LEAST_THINNED_BYTES {
        true => entry,
        false => LoggedWrites::leave_out(entry, |row| FeedKey::State.has(row)),
    }
}

/// All untrimmed entries of a node that is no longer a member, read as in a recovery. A log that has been retired has none.
async fn read_former(operator: &Operator, log: Incarnation) -> Result<Vec<Bytes>, ServerError> {
    let mut stores = StoreLinks::connect(operator);
    let mut all_entries = Vec::new();
    stores.command(StorageCommand::Seal { log });
    loop {
        let next = match stores.next_event(PATIENCE).await? {
            StorageEvent::Sealed { .. } => Some(0),
            StorageEvent::LogRead { entries, next, .. } => {
                all_entries.extend(entries.into_iter().map(thinned));
                next
            }
            other => unreachable!("a reader of logs was told {other:?}"),
        };
        let Some(from) = next else { return Ok(all_entries) };
        stores.command(StorageCommand::ReadLog { log, from });
    }
}
