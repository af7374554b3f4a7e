//! The one stream of commits that backups, standbys and the change feed all rest on: every log, merged in commit order.

use std::cell::Cell;
use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use tidepool_base::control::{Member, View};
use tidepool_base::storage::{StorageCommand, StorageEvent};
use tidepool_base::{Incarnation, Timestamp};
use tidepool_catalog::FeedKey;
use tidepool_feed::LoggedChange;
use tidepool_node::{LoggedWrite, LoggedWrites};

use crate::{Operator, ServerError, StoreLinks, side_by_side};

const PATIENCE: Duration = Duration::from_secs(10);
/// They share the reader's link, and one excerpt that is late undoes the reading of all.
const LOGS_AT_ONCE: usize = 24;
/// A smaller entry is not worth decoding twice.
const LEAST_THINNED_BYTES: usize = 128 << 10;
/// Less is not worth a thread.
const BYTES_PER_SHARE: usize = 4 << 20;

/// Entries of all logs, in no order.
pub struct Logs {
    after: Timestamp,
    through: Timestamp,
    entries: Vec<Bytes>,
}

struct OneLog {
    through: Timestamp,
    entries: Vec<Bytes>,
}

impl Logs {
    /// They have every commit above `after` and up to [`Self::through`], unless it has been trimmed. The caller must see
    /// to that. `watermark` must have been known when `view` was current.
    pub async fn read(
        operator: &Operator,
        view: &View,
        after: Timestamp,
        watermark: Timestamp,
    ) -> Result<Logs, ServerError> {
        let own = view.members.iter().map(|member| read_member(operator, member, after, watermark));
        let own = stream::iter(Vec::from_iter(own)).buffer_unordered(LOGS_AT_ONCE).try_collect();
        // Former members committed only in earlier epochs.
        let former = view.former.iter().filter(|_| after.epoch() < view.epoch);
        let former = read_former(operator, former.copied().collect());
        let (own, former): (Vec<OneLog>, _) = tokio::try_join!(own, former)?;
        let through = own.iter().map(|it| it.through).fold(watermark, Timestamp::min);
        let entries = own.into_iter().flat_map(|it| it.entries).chain(former).collect();
        Ok(Logs { after, through, entries })
    }

    /// From what [`Self::into_records`] gave.
    pub(crate) fn of(records: Bytes, after: Timestamp, through: Timestamp) -> Logs {
        Logs { after, through, entries: vec![records] }
    }

    /// All as one entry, which may have some from outside its span, and whether they are only the spool's ticks.
    pub(crate) fn into_records(self) -> (Vec<u8>, bool) {
        let (mut records, has_only_ticks) = (Vec::new(), Cell::new(true));
        for entry in self.entries {
            records.extend_from_slice(&LoggedWrites::leave_out(entry, |row| {
                has_only_ticks.update(|it| it && (is_copy(row) || FeedKey::Tick.has(row)));
                is_copy(row)
            }));
        }
        (records, has_only_ticks.get())
    }

    /// The watermark, or less for a reader that is far behind.
    pub fn through(&self) -> Timestamp {
        self.through
    }

    pub fn size_bytes(&self) -> usize {
        self.entries.iter().map(Bytes::len).sum()
    }

    /// All writes in order, but for those in which the change feed and the spool store this very stream.
    pub fn merge(self) -> Result<Vec<LoggedChange>, ServerError> {
        let (mut shares, mut bytes) = (vec![Vec::new()], 0);
        for entry in self.entries {
            if bytes >= BYTES_PER_SHARE {
                shares.push(Vec::new());
                bytes = 0;
            }
            bytes += entry.len();
            shares.last_mut().expect("one has been begun").push(entry);
        }
        let decoded = side_by_side(shares, |share| Decoded::of(share, self.after, self.through));
        let mut decoded = decoded.into_iter().collect::<Result<Vec<_>, _>>()?;
        let mut commits = Vec::new();
        for (share, it) in decoded.iter_mut().enumerate() {
            commits.extend(it.commits.drain(..).map(|(timestamp, own)| (timestamp, share, own)));
        }
        commits.sort_by_key(|commit| commit.0);
        let mut merged = Vec::with_capacity(decoded.iter().map(|it| it.writes.len()).sum());
        for (_, share, own) in commits {
            merged.extend(decoded[share].writes[own].iter_mut().filter_map(Option::take));
        }
        Ok(merged)
    }
}

/// One thread's share of the entries.
struct Decoded {
    writes: Vec<Option<LoggedChange>>,
    /// Each with the place of its writes.
    commits: Vec<(Timestamp, std::ops::Range<usize>)>,
}

impl Decoded {
    fn of(entries: Vec<Bytes>, after: Timestamp, through: Timestamp) -> Result<Self, ServerError> {
        let mut commits: Vec<(Timestamp, std::ops::Range<usize>)> = Vec::new();
        let mut writes = Vec::with_capacity(entries.iter().map(Bytes::len).sum::<usize>() / 48);
        for write in entries.into_iter().flat_map(LoggedWrites::of) {
            let LoggedWrite { timestamp, row, change, .. } =
                write.map_err(|_| ServerError::Refused("a log is from another release".into()))?;
            if after < timestamp && timestamp <= through {
                match commits.last_mut() {
                    Some((last, own)) if *last == timestamp => own.end += 1,
                    _ => commits.push((timestamp, writes.len()..writes.len() + 1)),
                }
                writes.push(Some((timestamp, row, change)));
            }
        }
        commits
            .retain(|(_, own)| !writes[own.start].as_ref().is_some_and(|first| is_copy(&first.1)));
        Ok(Decoded { writes, commits })
    }
}

/// Whether a commit that begins with this row only stores other commits.
fn is_copy(first: &tidepool_txn::RowKey) -> bool {
    FeedKey::State.has(first) || FeedKey::Spool.has(first)
}

/// Drops the feed's own commits as they arrive, since they may be a hundred times as large as the increments that they stand for.
fn thinned(entry: Bytes) -> Bytes {
    match entry.len() < LEAST_THINNED_BYTES {
        true => entry,
        false => LoggedWrites::leave_out(entry, is_copy),
    }
}

async fn read_member(
    operator: &Operator,
    member: &Member,
    after: Timestamp,
    through: Timestamp,
) -> Result<OneLog, ServerError> {
    let mut log = OneLog { through, entries: Vec::new() };
    let (mut next, mut stores) = (Some(0), None);
    while let Some(from) = next {
        let excerpt = operator.log_excerpt(member, after, log.through, from).await?;
        let mut shelved = excerpt.shelved;
        while !shelved.is_empty() {
            let stores =
                stores.get_or_insert_with(|| StoreLinks::to_log(operator, member.incarnation));
            let (entries, rest) =
                stores.read_log(member.incarnation, shelved.clone(), PATIENCE).await?;
            shelved.start += entries.len() as u64;
            if shelved.start != rest.unwrap_or(shelved.end) {
                return Err(ServerError::Refused("a log was trimmed as it was read".into()));
            }
            log.entries.extend(entries.into_iter().map(thinned));
        }
        log.entries.extend(excerpt.entries.into_iter().map(thinned));
        (log.through, next) = (excerpt.through, excerpt.next);
    }
    Ok(log)
}

/// All untrimmed entries of shards that are no longer members, read as in a recovery. A log that has been retired has none.
/// A seal needs links to all stores, so they share those.
async fn read_former(
    operator: &Operator,
    logs: Vec<Incarnation>,
) -> Result<Vec<Bytes>, ServerError> {
    let (mut all_entries, mut unread) = (Vec::new(), logs.len());
    if unread == 0 {
        return Ok(all_entries);
    }
    let mut stores = StoreLinks::connect(operator);
    logs.into_iter().for_each(|log| stores.command(StorageCommand::Seal { log }));
    while unread > 0 {
        let (log, next) = match stores.next_event(PATIENCE).await? {
            StorageEvent::Sealed { log } => (log, Some(0)),
            StorageEvent::LogRead { log, entries, next } => {
                all_entries.extend(entries.into_iter().map(thinned));
                (log, next)
            }
            other => unreachable!("a reader of logs was told {other:?}"),
        };
        match next {
            Some(from) => stores.command(StorageCommand::ReadLog { log, from }),
            None => unread -= 1,
        }
    }
    Ok(all_entries)
}
