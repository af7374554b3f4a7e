//! The one stream of commits that backups, standbys and the change feed all rest on: every log, merged in commit order.

mod former;
mod harvest;

use std::cell::Cell;
use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use tidepool_base::Timestamp;
use tidepool_base::control::{Member, View};
use tidepool_catalog::FeedKey;
use tidepool_feed::LoggedChange;
use tidepool_node::{LoggedWrite, LoggedWrites};

pub(crate) use self::former::FormerLogs;
use self::harvest::Harvest;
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

impl Logs {
    /// They have every commit above `after` and up to [`Self::through`], unless it has been trimmed. The caller must see
    /// to that. `watermark` must have been known when `view` was current.
    pub async fn read(
        operator: &Operator,
        view: &View,
        after: Timestamp,
        watermark: Timestamp,
    ) -> Result<Logs, ServerError> {
        let harvest = Harvest::of(after, watermark);
        let own = view.members.iter().map(|member| read_member(operator, member, &harvest));
        let own = all_of(own.collect());
        let former = async {
            // Former members committed only in earlier epochs.
            let logs = if after.epoch() < view.epoch { &view.former[..] } else { &[] };
            operator.former_logs.seal(operator, logs).await?;
            let reads = logs.iter().map(|&log| operator.former_logs.read(operator, log, &harvest));
            all_of(reads.collect()).await
        };
        tokio::try_join!(own, former)?;
        Ok(Logs { after, through: harvest.through(), entries: harvest.into_entries() })
    }

    /// From what [`Self::into_records`] gave.
    pub(crate) fn of(records: Bytes, after: Timestamp, through: Timestamp) -> Logs {
        Logs { after, through, entries: LoggedWrites::cut(records, BYTES_PER_SHARE) }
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

async fn all_of(
    reads: Vec<impl Future<Output = Result<(), ServerError>>>,
) -> Result<(), ServerError> {
    stream::iter(reads).buffer_unordered(LOGS_AT_ONCE).try_collect().await
}

async fn read_member(
    operator: &Operator,
    member: &Member,
    harvest: &Harvest,
) -> Result<(), ServerError> {
    let (log, mut next, mut stores) = (member.incarnation, Some(0), None);
    let ask = async |from| {
        let excerpt = operator.log_excerpt(member, harvest.after, harvest.through(), from).await?;
        harvest.limit(excerpt.through);
        Ok::<_, ServerError>(excerpt)
    };
    while let Some(from) = next {
        let excerpt = ask(from).await?;
        excerpt.entries.into_iter().for_each(|entry| harvest.add(thinned(entry)));
        let (mut unread, mut through) = (Vec::from([excerpt.shelved]), excerpt.through);
        while unread.iter().any(|it| !it.is_empty()) {
            // Other logs have filled the harvest, so less of this shelf is wanted.
            if harvest.through() < through {
                let shorter = ask(from).await?;
                unread.iter_mut().for_each(|it| it.end = it.end.min(shorter.shelved.end));
                through = shorter.through;
            }
            let stores = stores.get_or_insert_with(|| StoreLinks::to_log(operator, log));
            let (read, entries) = stores.read_log(log, &mut unread, PATIENCE).await?;
            if read.iter().map(|it| it.end - it.start).sum::<u64>() != entries.len() as u64 {
                return Err(ServerError::Refused("a log was trimmed as it was read".into()));
            }
            entries.into_iter().for_each(|entry| harvest.add(thinned(entry)));
        }
        next = excerpt.next;
    }
    Ok(())
}
