//! Which of a cluster's cursors are kept for a place.
//!
//! **Invariant:** no backup gives up a cursor for lack of its series, unless the place is proved to be that cursor's. A path proves
//! nothing: it may lead to a bare mount point, or to another machine's directory. Nor does a series' folder, which may be an old copy.

use std::cell::Cell;
use std::time::Duration;

use tidepool_base::Timestamp;
use tidepool_server::{Spool, Terms};
use tokio::time::{Instant, sleep};

use crate::Error;
use crate::archive::{Archive, Series};
use crate::shipping::{POLL, SILENCE};
use crate::survey;
use crate::target::Target;

/// How long a backup waits for a volume before it complains, and a single one gives up.
pub(crate) const MOUNT_PATIENCE: Duration = Duration::from_secs(10);

/// By their tags. Only followed ones count.
#[derive(Default)]
pub(crate) struct Cursors {
    /// Their series are here, as far as they have been stored.
    whole: Vec<u32>,
    /// They have this place's name, and their series are here but end too soon.
    shortened: Vec<u32>,
    /// They have this place's name, but their series are not here.
    absent: Vec<u32>,
    /// Those of `absent` and `shortened` whose last segment this directory is not known to have held.
    unmounted: Vec<u32>,
    /// Those of `absent` whose last segment it has held. Their files were deleted, or moved to a volume that has never been mounted.
    /// So a new series begins, and they are kept beside it.
    emptied: Vec<u32>,
    /// Those of `whole` that have another name: another spelling of this place's, or that of a copy which is just taking over.
    renamed: Vec<u32>,
    /// Whether the cluster's commits go on only under other names.
    pub is_old_copy: bool,
    has_series: bool,
}

impl Cursors {
    /// `archive` is `None` for a directory that does not exist.
    pub async fn of(
        source: &Target,
        archive: Option<&Archive>,
        terms: &Terms,
    ) -> Result<Cursors, Error> {
        // In this order, since a running backup moves its cursor after it has stored a segment.
        let spool = spool_of(source).await?;
        let here = if let Some(archive) = archive { archive.homed_series().await? } else { vec![] };
        let is_directory = archive.is_none_or(Archive::is_directory);
        let mut cursors = Cursors { has_series: !here.is_empty(), ..Cursors::default() };
        let mut goes_on_elsewhere = false;
        for (&tag, cursor) in spool.cursors.iter().filter(|it| it.1.terms.is_followed) {
            let is_namesake = cursor.shares_name_with(terms);
            let has_held = async || match archive {
                Some(archive) => archive.has_held(tag, cursor.stored).await,
                None => false,
            };
            match here.iter().find(|it| it.tag() == Some(tag)) {
                Some(series)
                    if reaches(series, |token| cursor.has_pledged(token), cursor.stored)
                        .await? =>
                {
                    cursors.whole.push(tag);
                    cursors.renamed.extend((!is_namesake).then_some(tag));
                }
                Some(_) if is_namesake => {
                    cursors.shortened.push(tag);
                    cursors.unmounted.extend((!has_held().await).then_some(tag));
                }
                Some(_) => cursors.is_old_copy = true,
                None if is_namesake => {
                    cursors.absent.push(tag);
                    match is_directory && !cursor.is_in_doubt {
                        true if terms.is_followed && has_held().await => cursors.emptied.push(tag),
                        true => cursors.unmounted.push(tag),
                        false => {}
                    }
                }
                None => goes_on_elsewhere = true,
            }
        }
        cursors.is_old_copy |= goes_on_elsewhere && cursors.absent.is_empty();
        if cursors.has_own() {
            cursors.shortened.retain(|tag| !cursors.unmounted.contains(tag));
            (cursors.absent, cursors.unmounted, cursors.is_old_copy) = Default::default();
        }
        Ok(cursors)
    }

    /// The same, once a backup that runs under another name has shown where it stores.
    pub async fn settled(
        source: &Target,
        archive: Option<&Archive>,
        terms: &Terms,
    ) -> Result<Cursors, Error> {
        let first = Cursors::of(source, archive, terms).await?;
        match advances(source, &first.renamed).await? {
            true => Cursors::of(source, archive, terms).await,
            false => Ok(first),
        }
    }

    pub fn has_own(&self) -> bool {
        !self.whole.is_empty() || self.shortened.iter().any(|tag| !self.unmounted.contains(tag))
    }

    pub fn awaits_volume_of(&self, tag: u32) -> bool {
        self.unmounted.contains(&tag)
    }

    /// Those that a new series here takes the place of.
    pub fn replaceable(self) -> Vec<u32> {
        let all = self.absent.into_iter().chain(self.whole).chain(self.shortened);
        if !self.emptied.is_empty() {
            tracing::error!(
                "the repository has lost its series, so a new one begins. The cluster keeps the commits for the old one too, in case it \
                 is on a volume that is not mounted. If it was deleted, stop the backup, and repeat --retire until nothing is kept"
            );
        }
        all.filter(|tag| !self.unmounted.contains(tag) && !self.emptied.contains(tag)).collect()
    }

    /// The operator's word stands in for a proof, unless a backup is seen to store them somewhere else.
    pub async fn retirable(&mut self, source: &Target) -> Result<Vec<u32>, Error> {
        let mut tags = self.whole.clone();
        for &tag in self.shortened.iter().chain(&self.absent) {
            match self.has_series && advances(source, &[tag]).await? {
                true => self.is_old_copy |= self.shortened.contains(&tag),
                false => tags.push(tag),
            }
        }
        Ok(tags)
    }
}

/// Returns once the directory is not taken for the mount point of a place that the cluster keeps commits for.
/// Says whether it had to wait for that.
pub(crate) async fn await_volume(
    source: &Target,
    archive: &Archive,
    terms: &Terms,
    stop: &Cell<bool>,
) -> Result<bool, Error> {
    let (mut complained, mut has_waited) = (Instant::now(), false);
    loop {
        let unmounted = Cursors::of(source, Some(archive), terms).await?.unmounted;
        // One that is being stored belongs to another machine's directory.
        if unmounted.is_empty() || advances(source, &unmounted).await? {
            return Ok(has_waited && unmounted.is_empty());
        }
        let error = Error::VolumeAway(archive.place.to_string());
        if stop.get() || complained.elapsed() > MOUNT_PATIENCE && !terms.is_followed {
            return Err(error);
        } else if complained.elapsed() > MOUNT_PATIENCE || !has_waited {
            tracing::error!(%error, "waiting for it");
            complained = Instant::now();
        }
        has_waited = true;
        sleep(POLL).await;
    }
}

async fn spool_of(source: &Target) -> Result<Spool, Error> {
    source.patience.persist(async || Ok(source.operator.spool().await?)).await
}

/// A cursor that a promotion has inherited stands beyond its series' end, but has that segment's token.
async fn reaches(
    series: &Series,
    is_pledged: impl Fn(u64) -> bool,
    stored: Timestamp,
) -> Result<bool, Error> {
    match survey::Survey::of(series.clone()).await {
        Err(error) if error.is_of_one_file() => Ok(false),
        survey => {
            let survey = survey?;
            let pledge = survey.end.as_ref().and_then(|(_, end)| end.pledge.as_ref());
            Ok(survey.reach().1 >= stored || pledge.is_some_and(|it| is_pledged(it.token)))
        }
    }
}

/// Whether a backup is storing segments for one of those cursors.
async fn advances(source: &Target, tags: &[u32]) -> Result<bool, Error> {
    let positions = async || {
        let spool = spool_of(source).await?;
        let run = spool.unbroken().filter(|(tag, it)| tags.contains(tag) && it.runner.is_some());
        Ok::<_, Error>(run.map(|it| it.1.stored).max())
    };
    let (before, began) = (positions().await?, Instant::now());
    while before.is_some() && began.elapsed() < SILENCE {
        sleep(POLL).await;
        if positions().await? > before {
            return Ok(true);
        }
    }
    Ok(false)
}
