//! Whether a cluster may back up to a place.

use tidepool_base::{ClusterId, Timestamp};
use tidepool_catalog::RESTORE_STATE;
use tidepool_server::{Fingerprint, Operator};

use crate::Error;
use crate::archive::{Archive, Series};
use crate::dispute::{self, Claim};
use crate::history::{self, History, LastNote};
use crate::pairing::Pairing;
use crate::survey::Survey;
use crate::target::{Stage, Target};

/// Fails unless the cluster's logs have all that is written to it, and the place is its own. Returns the id that it goes by there.
pub(crate) async fn check_source(source: &Target, archive: &Archive) -> Result<ClusterId, Error> {
    let copied = match source.state().await?.map(|state| state.stage) {
        None
        | Some(Stage::EarlierRestored | Stage::Closing | Stage::Open | Stage::Deposed { .. }) => {
            None
        }
        Some(Stage::Restored { goal, .. }) => Some(goal.series),
        Some(Stage::Promoted(position)) => Some(position.series),
        Some(_) => return Err(Error::IsCopying),
    };
    let cluster = match Pairing::through(source, archive).await? {
        Some(pairing) => pairing.look_out(source, archive).await.map(|()| pairing.identity)?,
        None => source.cluster().await?,
    };
    // A series of the last release does not say whose it is, but none is of its own copy.
    let is_foreign = |series: &Series| match series.origin() {
        Some(origin) => origin.cluster != cluster,
        None => copied.as_ref() == Some(&series.name),
    };
    match archive.all_series().await?.into_iter().find(is_foreign) {
        Some(Series { name, .. }) => {
            Err(Error::ForeignPlace { place: archive.place.to_string(), series: name })
        }
        None => Ok(cluster),
    }
}

/// Fails if the place has commits that the cluster lacks, since a new series would hide them.
pub(crate) async fn check_history(
    source: &Target,
    archive: &Archive,
    fingerprints: &[Fingerprint],
    parting: Option<(&Series, Timestamp)>,
) -> Result<(), Error> {
    // In this order, because another backup may be adding to the place.
    let mut recent = history::recent(archive).await?;
    if let Some(pairing) = Pairing::through(source, archive).await? {
        pairing.look_out(source, archive).await?;
        pairing.look_into(source, recent.iter().map(|it| &it.0)).await?;
    }
    let (rows, mut own) = (source.read(RESTORE_STATE, history::range()).await?, History::default());
    rows.iter().for_each(|(key, row)| own.add(key, row));
    recent.retain(|(survey, _)| survey.is_complete());
    if let Some((series, through)) = parting {
        let last = recent.iter().filter_map(|it| it.1.as_ref()).find(|it| it.series == series.name);
        last.into_iter().for_each(|last| own.part_from(last, through));
    }
    let verdict = judge(source, archive, fingerprints, &own, &recent).await;
    match verdict {
        Ok(()) => {
            if let Err(error) = dispute::settle(archive, &own).await {
                tracing::warn!(%error, "cannot delete the marks of old disputes");
            }
        }
        Err(Error::ForkedPlace { .. } | Error::OriginalsPlace { .. })
            if !is_surely_the_copy(&source.operator, fingerprints, &own, &recent).await =>
        {
            // Another site may just have taken over.
            check_source(source, archive).await?;
            Claim::of(&own, &recent).leave_in(archive).await;
        }
        Err(_) => {}
    }
    verdict
}

/// Whether the cluster runs on copies of the stores of the last series that it has a part of, and the place's holder does not.
async fn is_surely_the_copy(
    operator: &Operator,
    fingerprints: &[Fingerprint],
    own: &History,
    recent: &[(Survey, Option<LastNote>)],
) -> bool {
    let surveys = || recent.iter().map(|(survey, _)| survey);
    let common = surveys().filter(|it| own.has_part_of(&it.series)).max_by_key(|it| it.reach());
    let Some(latest) = surveys().max_by_key(|it| it.reach()) else { return false };
    let Some(common) = common else {
        // It parted before the place's first backup. Its stores may still say that they came from the holder's.
        let came_from_there = |own: &Fingerprint| {
            let former = own.former_address.as_ref().filter(|it| **it != own.address);
            latest.fingerprints().iter().any(|it| Some(&it.address) == former)
        };
        return Fingerprint::are_copies(fingerprints, latest.fingerprints())
            && fingerprints.iter().all(came_from_there);
    };
    !Fingerprint::are_copies(latest.fingerprints(), common.fingerprints())
        && is_copy(operator, fingerprints, common).await
}

async fn judge(
    source: &Target,
    archive: &Archive,
    fingerprints: &[Fingerprint],
    own: &History,
    recent: &[(Survey, Option<LastNote>)],
) -> Result<(), Error> {
    let present = source.snapshot().await?;
    let place = archive.place.to_string();
    // A series that names this cluster was let in after the same look at the nameless ones.
    let is_claimed = recent.iter().any(|(survey, _)| survey.series.origin().is_some());
    let furthest = recent.iter().map(|(survey, _)| survey.reach()).max();
    for (survey, last) in recent {
        let has_parted = match last {
            Some(last) => {
                !own.has(last) || own.misses_unnoted_rows(source, survey, last.note).await?
            }
            None if is_claimed || Some(survey.reach()) != furthest => false,
            None => history::misses_all_rows(source, survey).await?,
        };
        // A series of an earlier release has no notes, but may well end in this cluster's future.
        if has_parted || survey.reach().1 > present {
            return Err(Error::ForkedPlace { place, series: survey.series.name.clone() });
        }
    }
    // A copy that lacks nothing so far would still hide all that the original commits from now on.
    let latest = recent.iter().map(|(survey, _)| survey).max_by_key(|it| it.reach());
    match latest {
        Some(latest) if is_copy(&source.operator, fingerprints, latest).await => {
            Err(Error::OriginalsPlace { place, series: latest.series.name.clone() })
        }
        _ => Ok(()),
    }
}

/// Whether the cluster's `own` stores are copies of those that a series was taken from.
async fn is_copy(operator: &Operator, own: &[Fingerprint], series: &Survey) -> bool {
    let earlier = series.fingerprints();
    let addresses = match &series.end {
        // Earlier releases name no stores. Those that have come since must be able to say from where.
        Some((_, end)) if earlier.is_empty() => {
            let is_newer = |it: &&Fingerprint| it.arrived > Some(crate::system_time(end.time));
            if !own.is_empty() && own.iter().all(|it| is_newer(&it) && it.former_address.is_none())
            {
                return true;
            }
            own.iter().filter(is_newer).filter_map(|it| it.former_address.clone()).collect()
        }
        _ => former_addresses(own, earlier),
    };
    Fingerprint::are_copies(own, earlier) || has_twins(operator, own, addresses).await
}

/// Where the cluster's `own` stores were. The machine of one that has been removed may serve anyone.
pub(crate) fn former_addresses(own: &[Fingerprint], earlier: &[Fingerprint]) -> Vec<String> {
    let kept = earlier.iter().filter(|it| own.iter().any(|own| own.store == it.store));
    kept.map(|it| it.address.clone()).collect()
}

/// Whether other processes answer for most of the cluster's `own` stores. A few may have been left running when stores were moved.
pub(crate) async fn has_twins(
    operator: &Operator,
    own: &[Fingerprint],
    addresses: Vec<String>,
) -> bool {
    2 * operator.count_twins(addresses, own).await > own.len()
}
