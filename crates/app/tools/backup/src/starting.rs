//! Where a run of the backup begins: at the end of the place's last series if the cluster has kept all since, or else with a new one.

use std::cell::Cell;

use tidepool_base::Timestamp;
use tidepool_server::{Fingerprint, Spool, Terms};

use crate::Error;
use crate::admission::{check_history, check_source};
use crate::archive::{Archive, Manifest, Origin, Segment, Series};
use crate::belonging::{Cursors, await_volume};
use crate::census::Pledge;
use crate::history::Note;
use crate::moments::Clock;
use crate::shipping::{Predecessors, Shipper, await_turn};
use crate::survey::{self, Survey};
use crate::target::Target;

pub(crate) struct Start<'a> {
    pub series: Series,
    pub manifests: Vec<Manifest>,
    pub segments: u64,
    pub shipper: Shipper<'a>,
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
    pledge: Pledge,
}

impl Earlier {
    async fn find(archive: &Archive) -> Result<Option<Earlier>, Error> {
        let homed = archive.homed_series().await?;
        let is_stray =
            |it: &Series| it.origin().is_some() && homed.iter().all(|own| own.name != it.name);
        let followed = survey::all(archive)
            .await?
            .into_iter()
            .filter(|it| it.is_followed() && it.end.is_some() && !is_stray(&it.series));
        let Some(Survey { series, manifests, end: Some((last, mut end)), .. }) =
            followed.max_by_key(Survey::reach)
        else {
            return Ok(None);
        };
        let pledge = end.pledge.take().filter(|_| series.origin().is_some());
        Ok(pledge.map(|pledge| Earlier { series, manifests, last, end, pledge }))
    }

    /// After a damaged segment, nothing more of the series could be restored. And the earlier run may still be writing.
    async fn may_grow(&self) -> Result<bool, Error> {
        let is_damaged = |error| matches!(error, Error::Damaged { .. } | Error::Unreadable { .. });
        Ok(!self.series.segment(self.last + 1).await.is_err_and(is_damaged)
            && self.series.is_kept_from_rivals(self.last).await?)
    }

    fn go_on(self, shipper: Shipper<'_>) -> Start<'_> {
        let Earlier {
            series, manifests, last, end: Segment { note, fingerprints, clock, .. }, ..
        } = self;
        Start { series, manifests, segments: last + 1, shipper, note, fingerprints, clock }
    }
}

/// `None` if it was stopped while it waited as a spare.
pub(crate) async fn next<'a>(
    source: &'a Target,
    archive: &Archive,
    terms: &Terms,
    stop: &Cell<bool>,
) -> Result<Option<Start<'a>>, Error> {
    if !terms.is_followed {
        await_volume(source, archive, terms, stop).await?;
        return begin(source, archive, terms, Predecessors::default(), None).await.map(Some);
    }
    loop {
        let spool = source.patience.persist(async || Ok(source.operator.spool().await?)).await?;
        // A copy of a place names the same cursor, but soon lacks what that has stored.
        let own = Earlier::find(archive).await?.and_then(|it| {
            let tag = it.pledge.tag();
            spool
                .cursors
                .get(&tag)
                .is_some_and(|cursor| cursor.stored <= it.end.through)
                .then_some(tag)
        });
        // One that has stored a segment which is not here writes to another machine's directory.
        let rivals_in = async |spool: &Spool| {
            let namesakes = spool.unbroken().filter(|it| it.1.shares_name_with(terms));
            let (mut rivals, others): (Vec<_>, Vec<_>) =
                namesakes.partition(|(tag, it)| it.is_in_doubt || own == Some(*tag));
            if !others.is_empty() {
                let here = archive.homed_series().await?;
                let is_here = |tag| here.iter().any(|series| series.tag() == Some(tag));
                rivals.extend(others.into_iter().filter(|it| is_here(it.0)));
            }
            Ok(rivals.into_iter().map(|it| it.0).chain(own).collect())
        };
        if await_turn(source, rivals_in, stop).await? && stop.get() {
            return Ok(None);
        }
        if await_volume(source, archive, terms, stop).await? {
            continue;
        }
        check_source(source, archive).await?;
        // One that has begun since then is a rival, and not a leftover.
        let known = Vec::from_iter(spool.cursors.into_keys());
        let mut replaced = Cursors::of(source, Some(archive), terms).await?.replaceable();
        replaced.retain(|tag| known.contains(tag));
        match resume_or_begin(source, archive, terms, Predecessors { known, replaced }).await {
            Err(Error::Replaced) => {}
            start => return start.map(Some),
        }
    }
}

async fn resume_or_begin<'a>(
    source: &'a Target,
    archive: &Archive,
    terms: &Terms,
    predecessors: Predecessors,
) -> Result<Start<'a>, Error> {
    let Some(earlier) = Earlier::find(archive).await? else {
        return begin(source, archive, terms, predecessors, None).await;
    };
    let (Earlier { series, end, pledge, .. }, operator) = (&earlier, &source.operator);
    let spool = source.patience.persist(async || Ok(operator.spool().await?)).await?;
    let cursor = spool.cursors.get(&pledge.tag());
    let mut parting = None;
    match cursor {
        Some(cursor) if cursor.has_pledged(pledge.token) => {
            let (stores, present) = (operator.fingerprints().await, source.snapshot().await?);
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
                match Shipper::resume(source, terms.clone(), pledge, end).await? {
                    Some(shipper) => return Ok(earlier.go_on(shipper)),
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
    begin(source, archive, terms, predecessors, parting).await
}

/// `parting` says that the cluster is known to have a series only so far.
async fn begin<'a>(
    source: &'a Target,
    archive: &Archive,
    terms: &Terms,
    predecessors: Predecessors,
    parting: Option<(&Series, Timestamp)>,
) -> Result<Start<'a>, Error> {
    let fingerprints = source.operator.fingerprints().await;
    check_history(source, archive, &fingerprints, parting).await?;
    let shipper = Shipper::begin(source, terms.clone(), predecessors).await?;
    // A restore that begins after this shows in the log.
    let cluster = check_source(source, archive).await;
    if cluster.is_err() {
        shipper.seat.end().await;
    }
    let (start, tag) = (shipper.archived, Some(shipper.tag()));
    let series = archive.new_series(Origin { cluster: cluster?, start, tag });
    Ok(Start {
        series,
        manifests: Vec::new(),
        segments: 0,
        shipper,
        note: None,
        fingerprints,
        clock: Some(Clock::NEW),
    })
}
