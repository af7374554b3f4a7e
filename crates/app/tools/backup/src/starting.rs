//! Where a run of the backup begins: at the end of the place's last series if the cluster has kept all since, or else with a new one.

use std::cell::Cell;

use tidepool_base::Timestamp;
use tidepool_server::{Cursor, Fingerprint, Terms};

use crate::Error;
use crate::admission::{check_history, check_source};
use crate::archive::{Archive, Manifest, Origin, Segment, Series};
use crate::commits::{Commits, Holds, Reading, SeriesTag};
use crate::history::{Note, Notes};
use crate::moments::Clock;
use crate::patience::Patience;
use crate::shipping::{Seat, Shipper, await_turn};
use crate::survey::{self, Survey};
use crate::target::Target;

/// How the logs are kept for a run.
pub(crate) enum Source<'a> {
    Held(Commits<'a>),
    Spooled(Shipper<'a>),
}

impl<'a> Source<'a> {
    pub fn archived(&self) -> Timestamp {
        match self {
            Source::Held(held) => held.archived,
            Source::Spooled(shipper) => shipper.archived,
        }
    }

    pub fn seat(&self) -> Option<Seat<'a>> {
        if let Source::Spooled(shipper) = self { Some(shipper.seat) } else { None }
    }

    pub async fn next_segment(
        &mut self,
        notes: &Notes<'_>,
        patience: &Patience,
    ) -> Result<(Segment, Reading), Error> {
        match self {
            Source::Held(held) => held.next_segment(notes, patience).await,
            Source::Spooled(shipper) => shipper.next_segment(notes, patience).await,
        }
    }
}

pub(crate) struct Start<'a> {
    pub series: Series,
    pub manifests: Vec<Manifest>,
    pub segments: u64,
    pub commits: Source<'a>,
    pub note: Option<Note>,
    pub fingerprints: Vec<Fingerprint>,
    pub clock: Option<Clock>,
}

/// The end of the latest series that was followed.
struct Earlier {
    series: Series,
    manifests: Vec<Manifest>,
    last: u64,
    end: Segment,
    holds: Holds,
}

impl Earlier {
    async fn find(archive: &Archive) -> Result<Option<Earlier>, Error> {
        let followed = survey::all(archive)
            .await?
            .into_iter()
            .filter(|it| it.is_followed() && it.end.is_some());
        let Some(Survey { series, manifests, end: Some((last, mut end)), .. }) =
            followed.max_by_key(Survey::reach)
        else {
            return Ok(None);
        };
        let holds = end.holds.take().filter(|_| series.origin().is_some());
        Ok(holds.map(|holds| Earlier { series, manifests, last, end, holds }))
    }

    /// After a damaged segment, nothing more of the series could be restored. And the earlier run may still be writing.
    async fn may_grow(&self) -> Result<bool, Error> {
        let is_damaged = |error| matches!(error, Error::Damaged { .. } | Error::Unreadable { .. });
        Ok(!self.series.segment(self.last + 1).await.is_err_and(is_damaged)
            && self.series.is_kept_from_rivals(self.last).await?)
    }

    fn go_on(self, commits: Source<'_>) -> Start<'_> {
        let Earlier {
            series, manifests, last, end: Segment { note, fingerprints, clock, .. }, ..
        } = self;
        Start { series, manifests, segments: last + 1, commits, note, fingerprints, clock }
    }
}

/// `terms` are for the spool. `None` if it was stopped while it waited as a spare.
pub(crate) async fn first<'a>(
    source: &'a Target,
    archive: &Archive,
    is_followed: bool,
    terms: Option<&Terms>,
    stop: &Cell<bool>,
) -> Result<Option<Start<'a>>, Error> {
    if is_followed
        && terms.is_none()
        && let Some(earlier) = Earlier::find(archive).await?
    {
        let Earlier { holds, end, .. } = &earlier;
        let held = Commits::resume(&source.operator, holds.clone(), end.through, end.time);
        if earlier.may_grow().await? {
            return Ok(Some(earlier.go_on(Source::Held(held))));
        }
        held.release().await;
    }
    next(source, archive, terms, stop).await
}

/// For when a run has lost its series, or its turn.
pub(crate) async fn next<'a>(
    source: &'a Target,
    archive: &Archive,
    terms: Option<&Terms>,
    stop: &Cell<bool>,
) -> Result<Option<Start<'a>>, Error> {
    let Some(terms) = terms.filter(|it| it.is_followed) else {
        return begin(source, archive, terms, Vec::new(), None).await.map(Some);
    };
    loop {
        let spool = source.patience.persist(async || Ok(source.operator.spool().await?)).await?;
        // A copy of a place names the same cursor, but soon lacks what that has stored.
        let own = Earlier::find(archive).await?.and_then(|it| {
            let SeriesTag(tag) = SeriesTag::of(it.holds.token());
            spool
                .cursors
                .get(&tag)
                .is_some_and(|cursor| cursor.stored <= it.end.through)
                .then_some(tag)
        });
        let is_rival = |tag, it: &Cursor| {
            it.terms.is_followed && (it.terms.place == terms.place || own == Some(tag))
        };
        if await_turn(source, is_rival, stop).await? && stop.get() {
            return Ok(None);
        }
        // One that has begun since then is a rival, and not a leftover.
        let mut replaced = cursors_of(source, Some(archive), terms).await?;
        replaced.retain(|tag| spool.cursors.contains_key(tag));
        match resume_or_begin(source, archive, terms, replaced).await {
            Err(Error::Replaced) => {}
            start => return start.map(Some),
        }
    }
}

async fn resume_or_begin<'a>(
    source: &'a Target,
    archive: &Archive,
    terms: &Terms,
    replaced: Vec<u32>,
) -> Result<Start<'a>, Error> {
    let Some(earlier) = Earlier::find(archive).await? else {
        return begin(source, archive, Some(terms), replaced, None).await;
    };
    let (Earlier { series, end, holds, .. }, operator) = (&earlier, &source.operator);
    let spool = source.patience.persist(async || Ok(operator.spool().await?)).await?;
    let cursor = spool.cursors.get(&SeriesTag::of(holds.token()).0);
    let mut parting = None;
    match cursor {
        Some(cursor) if cursor.has_pledged(holds.token()) => {
            let (stores, present) = (
                operator.fingerprints().await,
                source.patience.persist(async || Ok(operator.snapshot().await?)).await?,
            );
            if present.epoch() != end.through.epoch() {
                check_history(source, archive, &stores, None).await?;
            }
            // Stores that have all moved may be a block copy. With a series of its own, the original can tell that it is not.
            let has_stayed =
                |own: &Fingerprint| end.fingerprints.iter().any(|it| it.address == own.address);
            if (end.fingerprints.is_empty() || stores.is_empty() || stores.iter().any(has_stayed))
                && !Fingerprint::are_copies(&stores, &end.fingerprints)
                && earlier.may_grow().await?
            {
                match Shipper::resume(source, terms.clone(), holds, end).await? {
                    Some(shipper) => return Ok(earlier.go_on(Source::Spooled(shipper))),
                    None if cursor.gap.is_none() => return Err(Error::Replaced),
                    None => {}
                }
            }
        }
        // Another cluster has added to the series.
        Some(cursor) if cursor.stored <= end.through => parting = Some((series, cursor.stored)),
        // Another process has, just now.
        Some(_) if series.segment_without_writes(earlier.last + 1).await.is_ok() => {
            return Err(Error::Replaced);
        }
        _ => {}
    }
    if let Some(why) = cursor.and_then(|it| it.gap.as_ref()) {
        tracing::error!(
            "the archive has a gap after {}, because {why}; reading all rows again",
            end.time
        );
    }
    begin(source, archive, Some(terms), replaced, parting).await
}

/// The tags of the followed cursors that are kept for a place.
pub(crate) async fn cursors_of(
    source: &Target,
    archive: Option<&Archive>,
    terms: &Terms,
) -> Result<Vec<u32>, Error> {
    let spool = source.patience.persist(async || Ok(source.operator.spool().await?)).await?;
    let all = if let Some(archive) = archive { archive.all_series().await? } else { Vec::new() };
    let is_there =
        |tag| all.iter().any(|it| it.origin().and_then(|it| it.tag) == Some(SeriesTag(tag)));
    let own = spool.cursors.into_iter().filter(|(tag, it)| {
        it.terms.is_followed && (it.terms.place == terms.place || is_there(*tag))
    });
    Ok(own.map(|it| it.0).collect())
}

/// `parting` says that the cluster is known to have a series only so far.
async fn begin<'a>(
    source: &'a Target,
    archive: &Archive,
    terms: Option<&Terms>,
    replaced: Vec<u32>,
    parting: Option<(&Series, Timestamp)>,
) -> Result<Start<'a>, Error> {
    let Target { operator, patience, .. } = source;
    let fingerprints = operator.fingerprints().await;
    check_history(source, archive, &fingerprints, parting).await?;
    let (tag, commits) = match terms {
        Some(terms) => {
            let shipper = Shipper::begin(source, terms.clone(), replaced).await?;
            (shipper.tag(), Source::Spooled(shipper))
        }
        None => {
            let mut held = patience.persist(async || Ok(Commits::hold(operator).await?)).await?;
            held.archived = patience.persist(async || Ok(operator.snapshot().await?)).await?;
            (held.tag(), Source::Held(held))
        }
    };
    // A restore that begins after this shows in the log.
    let cluster = check_source(source, archive).await;
    match (&cluster, &commits) {
        (Ok(_), _) => {}
        (Err(_), Source::Held(held)) => held.release().await,
        (Err(_), Source::Spooled(shipper)) => shipper.seat.end().await,
    }
    let series =
        archive.new_series(Origin { cluster: cluster?, start: commits.archived(), tag: Some(tag) });
    Ok(Start {
        series,
        manifests: Vec::new(),
        segments: 0,
        commits,
        note: None,
        fingerprints,
        clock: Some(Clock::NEW),
    })
}
