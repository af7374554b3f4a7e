//! Collecting the cluster's commits behind a cursor that the cluster stores: from its spool, or else from its logs.
//!
//! The process keeps nothing that another could not find again. `server/src/spool/mod.rs` has the invariant.

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use tidepool_base::{Change, Epoch, Timestamp, TreeId};
use tidepool_catalog::RESTORE_STATE;
use tidepool_server::{
    Amendment, Cursor, Fingerprint, Logs, Mark, Operator, Spool, Terms, side_by_side,
    take_sightings,
};
use tidepool_txn::RowKey;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::archive::{Segment, aside};
use crate::census::{Census, Pledge, SeriesTag};
use crate::history::{self, Notes};
use crate::patience::Patience;
use crate::target::{Target, is_of_copying};
use crate::{Error, leaps, moments};

pub(crate) const BEAT_INTERVAL: Duration = Duration::from_secs(1);
pub(crate) const POLL: Duration = Duration::from_millis(200);
/// A process that has given no sign of life for this long is replaced. That is safe even if it is only slow.
pub(crate) const SILENCE: Duration = Duration::from_secs(3);
const SILENCE_OF_THE_LIVING: Duration = Duration::from_secs(6);
/// So is one that stores nothing, since another may have a better way to the place.
const STANDSTILL: Duration = Duration::from_secs(120);
/// A sign of life is a commit, which may take as long as so many looks at it.
const ANSWERS_PER_BEAT: u32 = 4;

/// A process's right to move a cursor.
#[derive(Clone, Copy)]
pub(crate) struct Seat<'a> {
    operator: &'a Operator,
    tag: u32,
    runner: u64,
}

impl Seat<'_> {
    async fn amend(&self, amendment: Amendment) -> Result<Spool, Error> {
        let (is_accepted, spool) = self.operator.amend_spool(amendment).await?;
        match spool.cursors.get(&self.tag) {
            _ if is_accepted => Ok(spool),
            Some(Cursor { gap: Some(why), .. }) => {
                tracing::error!(
                    "the cluster has given up commits that the repository lacks, because {why}"
                );
                Err(Error::Gap)
            }
            Some(cursor) if cursor.runner != Some(self.runner) => Err(Error::Replaced),
            _ => Err(Error::Gap),
        }
    }

    async fn advance(&self, stored: Timestamp) -> Result<Spool, Error> {
        self.amend(Amendment::Advance { tag: self.tag, runner: self.runner, stored }).await
    }

    /// Runs for ever, also while the place or a large segment holds the process up.
    pub async fn keep_beating(&self, stored: impl Fn() -> Timestamp) {
        loop {
            sleep(BEAT_INTERVAL).await;
            self.advance(stored()).await.ok();
        }
    }

    /// Spares the next process the wait.
    pub async fn leave(&self, stored: Timestamp) {
        if self.advance(stored).await.is_ok() {
            self.amend(Amendment::Leave { tag: self.tag, runner: self.runner }).await.ok();
        }
    }

    pub async fn end(&self) {
        self.amend(Amendment::End { tag: self.tag, beats: None }).await.ok();
    }

    async fn give_up(&self, why: &str) -> Error {
        tracing::error!("the series can't go on, because {why}");
        let amendment = Amendment::Break { tag: self.tag, why: why.into() };
        self.operator.amend_spool(amendment).await.map_or_else(Error::Cluster, |_| Error::Gap)
    }
}

/// Returns once no other process seems to ship for those cursors. Says whether it has seen one at work.
pub(crate) async fn await_turn(
    source: &Target,
    rivals_in: impl AsyncFn(&Spool) -> Result<Vec<u32>, Error>,
    stop: &Cell<bool>,
) -> Result<bool, Error> {
    let (mut last, mut is_spare) = (None::<(u64, Option<Timestamp>)>, false);
    let (mut beaten, mut moved) = (Instant::now(), Instant::now());
    let mut quickest = Duration::MAX;
    loop {
        let began = Instant::now();
        let spool = source.patience.persist(async || Ok(source.operator.spool().await?)).await?;
        // While the cluster does not answer, no one can give a sign of life.
        let took = began.elapsed();
        quickest = quickest.min(took);
        beaten += took - quickest;
        let tags = rivals_in(&spool).await?;
        let rivals = spool.unbroken().filter(|(tag, it)| it.runner.is_some() && tags.contains(tag));
        let rivals = Vec::from_iter(rivals.map(|it| it.1));
        let now = (rivals.iter().map(|it| it.beats).sum(), rivals.iter().map(|it| it.stored).max());
        if let Some((beats, stored)) = last.replace(now).filter(|it| *it != now) {
            if beats != now.0 && !std::mem::replace(&mut is_spare, true) {
                tracing::info!(
                    "another backup is writing to this repository, so this one waits as a spare"
                );
            }
            beaten = Instant::now();
            moved = if stored == now.1 { moved } else { beaten };
        }
        let silence = if is_spare { SILENCE_OF_THE_LIVING } else { SILENCE };
        let silence = silence + quickest * ANSWERS_PER_BEAT;
        if rivals.is_empty()
            || beaten.elapsed() > silence
            || moved.elapsed() > STANDSTILL
            || is_spare && stop.get()
        {
            return Ok(is_spare);
        }
        sleep(POLL).await;
    }
}

/// The cursors that a new series has seen before it begins.
#[derive(Default)]
pub(crate) struct Predecessors {
    pub known: Vec<u32>,
    /// Those whose place it takes.
    pub replaced: Vec<u32>,
}

pub(crate) struct Shipper<'a> {
    source: &'a Target,
    pub seat: Seat<'a>,
    /// Of the last segment.
    token: Option<u64>,
    pub archived: Timestamp,
    /// In which the last segment was read.
    pub epoch: Option<Epoch>,
    /// Whatever was acknowledged before this is at or below `archived`.
    time: jiff::Timestamp,
    census: Option<(Instant, Census)>,
    /// Of the cluster's stores, as of some epoch.
    stores: (Epoch, Vec<Fingerprint>),
    ahead: ReadAhead,
}

/// Merged commits.
struct Stretch {
    writes: Vec<(Timestamp, RowKey, Change)>,
    through: Timestamp,
    log_bytes: usize,
}

/// Reads the spool's next batches while a segment is pledged and stored. What the spool has published never changes.
struct ReadAhead {
    operator: Arc<Operator>,
    /// Gives the stretch above that timestamp.
    reading: Option<(Timestamp, JoinSet<Option<Stretch>>)>,
}

impl ReadAhead {
    fn of(source: &Target) -> ReadAhead {
        ReadAhead { operator: source.operator.clone(), reading: None }
    }

    fn start(&mut self, spool: Spool, after: Timestamp) {
        let (operator, mut task) = (self.operator.clone(), JoinSet::new());
        task.spawn(async move {
            let (logs, through) = spool.read(&operator, after).await.ok()??;
            Stretch::of(logs, through).await.ok()
        });
        self.reading = Some((after, task));
    }

    /// After a failure the caller reads for itself, and meets the cause.
    async fn take(&mut self, after: Timestamp) -> Option<Stretch> {
        let (_, mut task) = self.reading.take().filter(|it| it.0 == after)?;
        task.join_next().await?.expect("it does not panic")
    }
}

impl Stretch {
    async fn of(logs: Vec<Logs>, through: Timestamp) -> Result<Stretch, Error> {
        let log_bytes = logs.iter().map(Logs::size_bytes).sum();
        Ok(Stretch { writes: merge(logs).await?, through, log_bytes })
    }
}

impl<'a> Shipper<'a> {
    /// A new series.
    pub async fn begin(
        source: &'a Target,
        terms: Terms,
        Predecessors { known, replaced }: Predecessors,
    ) -> Result<Shipper<'a>, Error> {
        let (operator, tag, runner) = (&*source.operator, rand::random(), rand::random());
        let (seat, begin) = (
            Seat { operator, tag, runner },
            Amendment::Begin { tag, runner, terms, known, replaced },
        );
        let time = jiff::Timestamp::now();
        if !source
            .patience
            .persist(async || Ok(operator.amend_spool(begin.clone()).await?.0))
            .await?
        {
            return Err(Error::Replaced);
        }
        let spool = source.patience.persist(async || seat.advance(Timestamp::ZERO).await).await?;
        let archived = spool.cursors[&tag].stored;
        Ok(Shipper {
            source,
            seat,
            token: None,
            epoch: None,
            archived,
            time,
            census: None,
            stores: Default::default(),
            ahead: ReadAhead::of(source),
        })
    }

    /// `None` unless this cluster has made the series' last segment, and kept all commits since.
    pub async fn resume(
        source: &'a Target,
        terms: Terms,
        pledge: &Pledge,
        end: &Segment,
    ) -> Result<Option<Shipper<'a>>, Error> {
        let (operator, runner, token) = (&*source.operator, rand::random(), pledge.token);
        let tag = pledge.tag();
        let take = Amendment::Take { tag, runner, terms, token, stored: end.through };
        let taking = async || Ok(operator.amend_spool(take.clone()).await?.0);
        Ok(source.patience.persist(taking).await?.then(|| Shipper {
            source,
            seat: Seat { operator, tag, runner },
            token: Some(token),
            epoch: None,
            archived: end.through,
            time: end.time,
            census: None,
            stores: (end.through.epoch(), end.fingerprints.clone()),
            ahead: ReadAhead::of(source),
        }))
    }

    pub fn tag(&self) -> SeriesTag {
        SeriesTag(self.seat.tag)
    }

    /// With the bytes of log that it was made of. The caller must have stored the last.
    pub async fn next_segment(
        &mut self,
        notes: &Notes<'_>,
        patience: &Patience,
    ) -> Result<(Segment, usize), Error> {
        loop {
            if let Some(read) = patience.persist(async || self.read_segment(notes).await).await? {
                return Ok(read);
            }
        }
    }

    /// `None` if the logs went into the spool as they were read.
    async fn read_segment(&mut self, notes: &Notes<'_>) -> Result<Option<(Segment, usize)>, Error> {
        let (seat @ Seat { operator, tag, runner }, after) = (self.seat, self.archived);
        let (spool, census) =
            tokio::join!(seat.advance(after), Census::refresh(&mut self.census, operator));
        let (spool, census) = (spool?, census?);
        let asked = jiff::Timestamp::now();
        let mark @ Mark { through: present, newest_incarnation, .. } = operator.mark().await?;
        let until = jiff::Timestamp::now();
        // A site that has taken the series over has nothing for it from before its cursor.
        let start = after.max(spool.cursors[&tag].stored);
        self.check_past(start, present.epoch()).await?;

        let is_spooled = start < spool.through;
        let pledge @ Pledge { token, .. } = Pledge::new(self.tag());
        let previous = self.token;
        let pledging =
            |through| seat.amend(Amendment::Pledge { tag, runner, previous, token, through });
        let (spool, stretch) = match self.ahead.take(start).await {
            Some(stretch) => (pledging(stretch.through).await?, stretch),
            None => {
                let Some((logs, through)) = read_commits(operator, &spool, start, &mark).await?
                else {
                    // Its reels may have been dropped for another process, or at the budget.
                    seat.advance(after).await?;
                    return Err(seat.give_up("the spool is damaged").await);
                };
                tokio::try_join!(pledging(through), Stretch::of(logs, through))?
            }
        };
        let Stretch { mut writes, through, log_bytes } = stretch;
        if !is_spooled && spool.through > start {
            return Ok(None);
        } else if through < spool.through {
            self.ahead.start(spool, through);
        }

        let moments = Vec::from_iter(
            take_sightings(&mut writes).into_iter().filter_map(moments::of_sighting),
        );
        if writes.iter().any(|(_, row, change)| is_of_copying(row, change)) {
            return Err(seat
                .give_up("the cluster is being restored, or has become a standby")
                .await);
        }
        let is_local = |row: &RowKey| row.tree == RESTORE_STATE && !history::is_note(row);
        writes.retain(|(_, row, _)| row.tree != TreeId::EVENTS && !is_local(row));
        // If the cluster has died just now, the segment is as good as unread, and must not stand in the way of its next series.
        if !notes.cover(&writes).await {
            seat.advance(after).await?;
            notes.owe(&writes);
        }

        let has_caught_up = !is_spooled && through == present;
        self.time = match has_caught_up {
            true => asked,
            false => moments.iter().map(|it| it.asked.min(asked)).fold(self.time, Ord::max),
        };
        (self.token, self.archived, self.epoch) = (Some(token), through, Some(present.epoch()));
        let segment = Segment {
            after,
            through,
            time: self.time,
            until,
            pledge: Some(pledge),
            newest_incarnation,
            moments,
            writes,
            note: notes.last(),
            census: Some(census).filter(|it| it.after <= through),
            is_behind: !has_caught_up,
            ..Segment::default()
        };
        Ok(Some((segment, log_bytes)))
    }

    /// A cursor outlasts a full stop, in which the cluster may have lost commits, or been replaced by a copy.
    async fn check_past(&mut self, start: Timestamp, epoch: Epoch) -> Result<(), Error> {
        if self.epoch != Some(epoch)
            && leaps::is_any_between(self.source, start.epoch(), epoch).await?
        {
            return Err(self.seat.give_up("the cluster has accepted a loss").await);
        } else if epoch != self.stores.0 {
            let present = self.seat.operator.fingerprints().await;
            if Fingerprint::are_copies(&present, &self.stores.1) {
                return Err(Error::Gap);
            } else if !present.is_empty() {
                self.stores = (epoch, present);
            }
        }
        Ok(())
    }
}

/// The next commits above `after`, and how far they go. `None` if the spool lacks some. Those from the logs are
/// complete only if the spool has not passed `after` by the end.
pub(crate) async fn read_commits(
    operator: &Operator,
    spool: &Spool,
    after: Timestamp,
    mark: &Mark,
) -> Result<Option<(Vec<Logs>, Timestamp)>, Error> {
    if after < spool.through {
        return Ok(spool.read(operator, after).await?);
    }
    let logs = Logs::read(operator, &mark.view, after, mark.through).await?;
    let through = logs.through();
    Ok(Some((vec![logs], through)))
}

pub(crate) async fn merge(logs: Vec<Logs>) -> Result<Vec<(Timestamp, RowKey, Change)>, Error> {
    let merging = move || {
        let mut parts = side_by_side(logs, Logs::merge).into_iter();
        let first = parts.next().unwrap_or(Ok(Vec::new()))?;
        parts.try_fold(first, |mut all, part| part.map(|it| all.extend(it)).map(|()| all))
    };
    Ok(aside(merging).await?)
}
