//! Collecting the cluster's commit records, segment after segment, with none missed.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::future::{join_all, try_join_all};
use serde::{Deserialize, Serialize};
use tidepool_base::control::Member;
use tidepool_base::{Change, Timestamp, TreeId};
use tidepool_catalog::RESTORE_STATE;
use tidepool_server::{Bookmarks, Logs, Mark, Operator, ServerError, Witness};
use tidepool_txn::RowKey;
use tokio::time::{Instant, sleep};

use crate::archive::{Origin, Segment, aside};
use crate::history::Notes;
use crate::patience::Patience;
use crate::{Error, history};

const CENSUS_INTERVAL: Duration = Duration::from_secs(5);
const RENEWAL_INTERVAL: Duration = Duration::from_secs(5);
/// How long after another evicted holder a witness may join again.
const REJOIN_PATIENCE: Duration = Duration::from_secs(20);

/// The part of a holder's number that stays the same throughout its series.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct SeriesTag(pub u32);

impl SeriesTag {
    pub fn of(holder: u64) -> SeriesTag {
        SeriesTag((holder >> u32::BITS) as u32)
    }
}

/// The series that held the logs at some time after a snapshot. One that has lost its holds gets no later commit.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Census {
    pub after: Timestamp,
    pub holding: BTreeSet<SeriesTag>,
}

impl Census {
    /// The last, unless it is old.
    pub async fn refresh(
        last: &mut Option<(Instant, Census)>,
        operator: &Operator,
    ) -> Result<Census, ServerError> {
        match last {
            Some((taken, census)) if taken.elapsed() < CENSUS_INTERVAL => Ok(census.clone()),
            _ => Ok(last.insert((Instant::now(), Census::take(operator).await?)).1.clone()),
        }
    }

    async fn take(operator: &Operator) -> Result<Census, ServerError> {
        let Mark { through, view, .. } = operator.mark().await?;
        let holders = try_join_all(view.members.iter().map(|it| operator.log_holders(it))).await?;
        let mut holding = BTreeSet::from_iter(holders.into_iter().flatten().map(SeriesTag::of));
        holding.extend(operator.spool().await?.unbroken().map(|it| SeriesTag(it.0)));
        Ok(Census { after: through, holding })
    }

    pub fn is_after_the_end_of(&self, series: Origin) -> bool {
        series.start <= self.after && series.tag.is_none_or(|tag| !self.holding.contains(&tag))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Holds {
    holder: u64,
    witnesses: BTreeSet<Witness>,
}

impl Holds {
    /// A segment that was read behind a cursor has a token in the holder's place, and no witnesses.
    pub fn pledged(token: u64) -> Holds {
        Holds { holder: token, witnesses: BTreeSet::new() }
    }

    pub fn token(&self) -> u64 {
        self.holder
    }

    pub fn new_token(SeriesTag(tag): SeriesTag) -> u64 {
        u64::from(tag) << u32::BITS | u64::from(rand::random::<u32>())
    }
}

pub(crate) struct Commits<'a> {
    operator: &'a Operator,
    /// Names this backup's holds.
    holder: u64,
    /// While one of these lasts, no commit above `archived` has left the logs.
    witnesses: BTreeSet<Witness>,
    pub archived: Timestamp,
    /// Where the holds stand: at `archived`, or at the start of the last segment.
    held_after: Timestamp,
    /// Whatever was acknowledged before this is at or below `archived`.
    time: jiff::Timestamp,
    census: Option<(Instant, Census)>,
    /// Of the last segment, if this run has read it.
    bookmarks: Option<Bookmarks>,
    /// All witnesses have been evicted since then, so only the bookmarks can tell that nothing is missed.
    was_interrupted: bool,
    awaits_witness_since: Option<Instant>,
}

/// How a segment was read.
pub(crate) struct Reading {
    pub log_bytes: usize,
    /// If not, it ends before the present, since the logs had too much for one.
    pub has_caught_up: bool,
}

impl<'a> Commits<'a> {
    /// Holds the logs. The caller then sets `archived` to a snapshot that it takes afterwards.
    pub async fn hold(operator: &'a Operator) -> Result<Commits<'a>, ServerError> {
        let holder = u64::from(rand::random::<u32>()) << u32::BITS;
        let holds = Holds { holder, witnesses: BTreeSet::new() };
        let mut commits = Commits::resume(operator, holds, Timestamp::ZERO, jiff::Timestamp::now());
        commits.witnesses = commits.renew(&operator.view().await?.members).await?;
        Ok(commits)
    }

    /// Takes over from a run that has stored the log up to `archived`. The next segment will tell
    /// whether its holds have lasted, and have not moved past that.
    pub fn resume(
        operator: &'a Operator,
        holds: Holds,
        archived: Timestamp,
        time: jiff::Timestamp,
    ) -> Commits<'a> {
        let Holds { holder, witnesses } = holds;
        Commits {
            operator,
            holder,
            witnesses,
            archived,
            held_after: archived,
            time,
            census: None,
            bookmarks: None,
            was_interrupted: false,
            awaits_witness_since: None,
        }
    }

    pub fn tag(&self) -> SeriesTag {
        SeriesTag::of(self.holder)
    }

    async fn renew(&self, members: &[Member]) -> Result<BTreeSet<Witness>, ServerError> {
        self.renew_as(self.holder, self.archived, members).await
    }

    async fn renew_as(
        &self,
        holder: u64,
        after: Timestamp,
        members: &[Member],
    ) -> Result<BTreeSet<Witness>, ServerError> {
        let renew = |member| self.operator.hold_logs(member, holder, after);
        let answers = join_all(members.iter().map(renew)).await;
        let witnesses: BTreeSet<_> = answers.into_iter().flatten().flatten().collect();
        match witnesses.is_empty() {
            true => Err(ServerError::Refused("no node is serving".into())),
            false => Ok(witnesses),
        }
    }

    /// Fails unless one of the holds that `still` names has had no break since the last segment, or none but an eviction.
    fn check_witnesses(
        &mut self,
        still: &BTreeSet<Witness>,
        members: &[Member],
    ) -> Result<(), Error> {
        // One that is only slow to answer, or short of a lease, may yet vouch for us.
        let may_vouch = |witness: &Witness| {
            members.iter().any(|member| member.incarnation == witness.node && !member.is_leaving())
                && still.iter().all(|other| other.node != witness.node)
        };
        match still.is_disjoint(&self.witnesses) {
            false => Ok(()),
            true if self.witnesses.iter().any(may_vouch) => Err(no_witness_answers()),
            true if self.witnesses.iter().any(|it| still.contains(&it.until_eviction())) => {
                self.was_interrupted = true;
                Ok(())
            }
            // The first to join again may not have been a witness. It keeps the logs meanwhile.
            true if self.bookmarks.is_some()
                && still.iter().any(|it| *it == it.until_eviction())
                && self.awaits_witness_since.get_or_insert_with(Instant::now).elapsed()
                    < REJOIN_PATIENCE =>
            {
                Err(no_witness_answers())
            }
            true => Err(Error::Gap),
        }
    }

    /// Goes on under new holds, and ends the old ones where they stand. The stored segments name the
    /// old ones, so a later run can't take those for proof that it lacks nothing.
    pub async fn change_holder(&mut self) -> Result<(), Error> {
        let (members, next) = (self.operator.view().await?.members, self.holder.wrapping_add(1));
        let witnesses = self.renew_as(next, self.archived, &members).await?;
        let still = self.renew_as(self.holder, self.held_after, &members).await?;
        self.check_witnesses(&still, &members)?;
        self.release().await;
        (self.holder, self.witnesses, self.held_after) = (next, witnesses, self.archived);
        Ok(())
    }

    /// Everything from the end of the last segment until now. The logs are no longer held for the
    /// last one, so the caller must have stored it, or else changed the holder.
    pub async fn next_segment(
        &mut self,
        notes: &Notes<'_>,
        patience: &Patience,
    ) -> Result<(Segment, Reading), Error> {
        self.held_after = self.archived;
        let keeping = keep_holds(self.operator, self.holder, self.held_after);
        tokio::select! {
            outcome = patience.persist(async || self.read_segment(notes).await) => outcome,
            () = keeping => unreachable!(),
        }
    }

    /// After [`Error::Cluster`] it may be tried again.
    async fn read_segment(&mut self, notes: &Notes<'_>) -> Result<(Segment, Reading), Error> {
        let (operator, after) = (self.operator, self.archived);
        let census = Census::refresh(&mut self.census, operator).await?;
        let asked = jiff::Timestamp::now();
        let Mark { through: present, view, newest_incarnation } = operator.mark().await?;
        let until = jiff::Timestamp::now();
        let before = self.renew(&view.members).await?;

        let mut logs = Logs::read(operator, &view, after, present).await?;
        let still = self.renew(&view.members).await?;
        self.check_witnesses(&still, &view.members)?;

        if self.was_interrupted {
            let view = operator.view().await?;
            if !self.bookmarks.as_ref().is_some_and(|it| logs.continue_from(it, &view)) {
                return Err(Error::Gap);
            }
        }

        let (through, bookmarks) = (logs.through(), logs.bookmarks.take());
        let reading = Reading { log_bytes: logs.size_bytes(), has_caught_up: through == present };
        let mut writes = aside(move || logs.merge()).await?;
        tidepool_server::take_sightings(&mut writes);
        keep_only_commits(&mut writes)?;

        // The witnesses have shown that the series is this cluster's. If that has died just now, the
        // segment is as good as unread, and must not stand in the way of its next series.
        if !notes.cover(&writes).await {
            let members = operator.mark().await?.view.members;
            if self.renew(&members).await?.is_disjoint(&still) {
                return Err(no_witness_answers());
            }
            notes.owe(&writes);
        }

        (self.witnesses, self.archived) = (&before & &still, through);
        self.witnesses.retain(|it| view.members.iter().any(|member| member.incarnation == it.node));
        (self.bookmarks, self.was_interrupted) = (bookmarks, false);
        self.awaits_witness_since = None;
        if reading.has_caught_up {
            self.time = asked;
        }
        let holds = Some(Holds { holder: self.holder, witnesses: self.witnesses.clone() });
        let (moments, note) = (Vec::new(), notes.last());
        let segment = Segment {
            after,
            through,
            time: self.time,
            until,
            holds,
            newest_incarnation,
            moments,
            writes,
            note,
            census: Some(census).filter(|it| it.after <= through),
            fingerprints: Vec::new(),
            clock: None,
            is_behind: !reading.has_caught_up,
        };
        Ok((segment, reading))
    }

    /// Saves the cluster from waiting for the holds to lapse.
    pub async fn release(&self) {
        let members = self.operator.view().await.unwrap_or_default().members;
        let release = |member| self.operator.release_logs(member, self.holder, self.held_after);
        join_all(members.iter().map(release)).await;
    }
}

/// Takes out the feed's events. Fails at a turn of a restore, which writes its pages past the logs.
pub(crate) fn keep_only_commits(
    writes: &mut Vec<(Timestamp, RowKey, Change)>,
) -> Result<(), Error> {
    writes.retain(|(_, row, _)| row.tree != TreeId::EVENTS);
    match writes.iter().any(|(_, row, _)| row.tree == RESTORE_STATE && !history::is_note(row)) {
        true => Err(Error::Gap),
        false => Ok(()),
    }
}

/// Runs for ever. A cluster that can't commit gives no segment, and the holds must not lapse while one is awaited.
async fn keep_holds(operator: &Operator, holder: u64, after: Timestamp) {
    loop {
        sleep(RENEWAL_INTERVAL).await;
        let members = operator.view().await.unwrap_or_default().members;
        join_all(members.iter().map(|member| operator.hold_logs(member, holder, after))).await;
    }
}

fn no_witness_answers() -> Error {
    ServerError::Refused("no node that holds the logs answers".into()).into()
}
