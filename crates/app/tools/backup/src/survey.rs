//! What a place holds, and which of its series is the latest.
//!
//! A place belongs to one cluster, whose timestamps put its series in order. No clock has a say.

use tidepool_base::Timestamp;

use crate::Error;
use crate::archive::{Archive, Manifest, Segment, Series, Summary};

/// How many of a series' last segments are tried, to find one that can be read.
const TAIL_SEGMENTS: usize = 64;

/// A series from outside. The damage of one does not stand in the way of the others.
pub(crate) struct Survey {
    pub series: Series,
    /// Those that can be read, oldest first.
    pub manifests: Vec<Manifest>,
    /// The last segment that can be read, without its writes.
    pub end: Option<(u64, Segment)>,
    /// Of its very last segment. Without that, it is not known how far the series goes.
    pub summary: Option<Summary>,
    /// Why it can't be restored to its end, though it was completed.
    pub flaw: Option<Error>,
    /// When its very last segment was stored, if that is of an earlier release and can't be read.
    ended: Option<jiff::Timestamp>,
    /// [`Series::time_covered`] of `end`, if that has no census.
    covered: Option<jiff::Timestamp>,
}

/// How far a series is known to go. Those of the last release come before all that name their cluster.
pub(crate) fn reach(series: &Series, through: Timestamp) -> (bool, Timestamp) {
    let origin = series.origin();
    (origin.is_some(), origin.map_or(through, |origin| origin.start.max(through)))
}

impl Survey {
    pub async fn of(series: Series) -> Result<Survey, Error> {
        let (manifests, flaw) = series.manifests().await?;
        let mut flaw = flaw.filter(|_| manifests.is_empty());
        let needed = manifests.last().map(|manifest| manifest.first_restorable);
        let (last, mut end) = (series.last_segment(needed.unwrap_or(0)).await?.or(needed), None);
        let mut summary = None;
        for number in last.into_iter().flat_map(|last| (0..=last).rev()).take(TAIL_SEGMENTS) {
            match series.segment_without_writes(number).await {
                Err(error) if error.is_of_one_file() => {
                    if matches!(error, Error::Key { .. }) && Some(number) == last {
                        summary = series.summary(number).await?;
                    }
                    let is_locked = matches!(error, Error::Key { .. } | Error::Format { .. })
                        || matches!(error, Error::Unreadable { .. }) && manifests.is_empty();
                    flaw = flaw.or(needed.and(Some(error)));
                    if is_locked {
                        break;
                    }
                }
                segment => {
                    let (_, segment) = end.insert((number, segment?));
                    summary = (Some(number) == last).then(|| segment.summary());
                    break;
                }
            }
        }
        let is_untagged = series.origin().is_some_and(|it| it.tag.is_none());
        let ended = match last {
            Some(last) if is_untagged && summary.is_none() => series.time_stored(last).await,
            _ => None,
        };
        let covered = match &end {
            Some((number, end)) if end.census.is_none() => series.time_covered(*number, end).await,
            _ => None,
        };
        Ok(Survey { series, manifests, end, summary, flaw, ended, covered })
    }

    pub fn is_complete(&self) -> bool {
        !self.manifests.is_empty() || self.flaw.is_some()
    }

    /// As of its end.
    pub fn fingerprints(&self) -> &[tidepool_server::Fingerprint] {
        self.summary.as_ref().map_or(&[], |end| &end.fingerprints)
    }

    /// As of its end, if that can be read and its site was paired.
    pub fn reign(&self) -> Option<crate::pairing::Reign> {
        self.end.as_ref()?.1.reign
    }

    pub fn is_followed(&self) -> bool {
        self.end.as_ref().is_some_and(|(_, end)| end.pledge.is_some())
            || self.summary.as_ref().is_some_and(|it| it.is_followed)
    }

    /// Whether a standby of the other series could go on in this one.
    pub fn may_continue(&self, other: &Series) -> bool {
        let cluster = other.origin().map(|it| it.cluster);
        self.is_followed()
            && self
                .series
                .origin()
                .is_some_and(|it| it.tag.is_some() && Some(it.cluster) == cluster)
    }

    pub fn reach(&self) -> (bool, Timestamp) {
        let read = self.end.as_ref().map_or(Timestamp::ZERO, |(_, end)| end.through);
        reach(&self.series, self.summary.as_ref().map_or(read, |it| it.through))
    }

    /// Whether its end is unknown, and may lie beyond those of all these segments. Earlier releases took no census,
    /// so for their series the time that is `covered` counts too.
    pub fn may_outlast<'a>(
        &self,
        segments: impl IntoIterator<Item = &'a Summary>,
        covered: Option<jiff::Timestamp>,
    ) -> bool {
        let mut censuses = segments.into_iter().filter_map(|it| it.census.as_ref());
        self.summary.is_none()
            && self.flaw.is_some()
            && self.ended.zip(covered).is_none_or(|(ended, covered)| ended >= covered)
            && self
                .series
                .origin()
                .is_some_and(|own| !censuses.any(|it| it.is_after_the_end_of(own)))
    }

    /// For one of which [`Self::may_outlast`] holds.
    pub fn into_doubt(self) -> Error {
        let cause = Box::new(self.flaw.expect("something hides its end"));
        Error::MayGoFurther { series: self.series.name, cause }
    }

    fn is_later_by_the_clock(&self, other: &Survey) -> bool {
        match (&self.end, &other.end) {
            (Some((_, own)), Some((_, others))) => own.time > others.time,
            _ => self.series.name > other.series.name,
        }
    }
}

pub(crate) async fn all(archive: &Archive) -> Result<Vec<Survey>, Error> {
    let mut surveys = Vec::new();
    for series in archive.all_series().await? {
        match Survey::of(series.clone()).await {
            // Such as the lost+found of a volume. A series' name starts with a year.
            Err(Error::Unreadable { .. }) if !series.name.starts_with(char::is_numeric) => {}
            Err(flaw @ Error::Unreadable { .. }) => {
                surveys.push(Survey {
                    series,
                    manifests: Vec::new(),
                    end: None,
                    summary: None,
                    flaw: Some(flaw),
                    ended: None,
                    covered: None,
                });
            }
            survey => surveys.push(survey?),
        }
    }
    Ok(surveys)
}

/// Those that were completed: at least one, and all of one cluster.
pub(crate) async fn complete(archive: &Archive) -> Result<Vec<Survey>, Error> {
    let (surveys, others): (Vec<_>, _) =
        all(archive).await?.into_iter().partition(Survey::is_complete);
    for Survey { series, .. } in others {
        tracing::warn!("passing over {}, which was never completed", series.name);
    }
    let mut owned = surveys.iter().filter_map(|it| Some((it.series.origin()?.cluster, &it.series)));
    if let Some((cluster, one)) = owned.next()
        && let Some((_, other)) = owned.find(|(other, _)| *other != cluster)
    {
        return Err(Error::Mixed(one.name.clone(), other.name.clone()));
    }
    if surveys.is_empty() { Err(Error::NoBackup(archive.place.to_string())) } else { Ok(surveys) }
}

/// The one that goes furthest. If that has a flaw, or is in doubt, an older one must not pass for the latest.
pub(crate) fn latest(mut surveys: Vec<Survey>) -> Result<Option<Survey>, Error> {
    surveys.sort_by_key(Survey::reach);
    let Some(mut latest) = surveys.pop() else { return Ok(None) };
    if let Some(flaw) = latest.flaw.take() {
        return Err(flaw);
    }
    let known = || surveys.iter().chain([&latest]).filter_map(|it| it.summary.as_ref());
    if let Some(position) = surveys.iter().position(|it| it.may_outlast(known(), latest.covered)) {
        return Err(surveys.swap_remove(position).into_doubt());
    }
    for other in surveys {
        // The last release let clusters share a place, and their timestamps can't be compared.
        if other.series.origin().is_none() && other.is_later_by_the_clock(&latest) {
            return Err(other.flaw.unwrap_or(Error::Mixed(other.series.name, latest.series.name)));
        } else if let Some(error) = other.flaw {
            tracing::warn!(%error, "passing over {}, which is older", other.series.name);
        }
    }
    Ok(Some(latest))
}
