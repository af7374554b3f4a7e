//! Two clusters that claim one place.
//!
//! No one can tell a block copy of a cluster's disks from a move, so a clone may get the place, and the original be refused.
//! **Invariant:** a cluster that is refused, and is not proved to be the copy, leaves a *claim* there. No state that it
//! lacks is then restored or promoted, unless the operator names that state's series.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidepool_base::Timestamp;

use crate::Error;
use crate::archive::{Archive, Series};
use crate::history::{History, LastNote, Note};
use crate::survey::Survey;
use crate::target::{Position, Target};

const PREFIX: &str = "disputed-";
/// At a standby: the file of a claim against the state that it has.
const STANDBY_KEY: &[u8] = b"disputed";

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Claim {
    /// How far the refused cluster has each series' commits.
    shared: BTreeMap<String, Timestamp>,
    /// The last notes that it lacks.
    lacked: BTreeMap<String, Note>,
}

impl Claim {
    pub fn of(own: &History, recent: &[(Survey, Option<LastNote>)]) -> Claim {
        let mut claim = Claim { shared: own.reaches().collect(), lacked: BTreeMap::new() };
        for (survey, last) in recent {
            match last {
                Some(last) if own.has(last) => {
                    claim.shared.insert(last.series.clone(), survey.reach().1);
                }
                Some(LastNote { series, note }) => _ = claim.lacked.insert(series.clone(), *note),
                None => {}
            }
        }
        claim
    }

    /// A backup that is refused every second leaves one file.
    pub async fn leave_in(&self, archive: &Archive) {
        let rivals = String::from_iter(self.lacked.keys().map(String::as_str));
        let name = format!("{PREFIX}{:08x}", crc32c::crc32c(rivals.as_bytes()));
        match archive.put_notice(&name, self).await {
            Ok(()) => {
                tracing::warn!("left {name} in the repository, so restores from it need a choice")
            }
            Err(error) => tracing::error!(%error, "cannot mark the repository as disputed"),
        }
    }

    fn covers(&self, series: &Series, through: Timestamp) -> bool {
        self.shared.get(&series.name).is_some_and(|&shared| through <= shared)
    }
}

/// For a cluster that has been let in. It deletes the claims that are not against itself, whose rivals' folders must be gone.
pub(crate) async fn settle(archive: &Archive, own: &History) -> Result<(), Error> {
    for (name, claim) in archive.notices::<Claim>(PREFIX).await? {
        let lacked = claim.into_iter().flat_map(|it| it.lacked);
        let lacked = Vec::from_iter(lacked.map(|(series, note)| LastNote { series, note }));
        if !lacked.is_empty() && !lacked.iter().any(|it| own.has(it)) {
            archive.delete_notice(&name).await?;
        }
    }
    Ok(())
}

/// A claim that can't be read disputes everything.
pub(crate) async fn expect_none(
    archive: &Archive,
    series: &Series,
    through: Timestamp,
) -> Result<(), Error> {
    if archive.chosen.as_ref().is_some_and(|it| it.trim_end_matches('/') == series.name) {
        return Ok(());
    }
    for (file, claim) in archive.notices::<Claim>(PREFIX).await? {
        let claim = claim.unwrap_or_default();
        if !claim.covers(series, through) {
            let shared = claim.shared.into_iter().filter(|it| !claim.lacked.contains_key(&it.0));
            let common = shared.max_by_key(|it| it.1).map(|it| it.0);
            return Err(Error::Disputed { series: series.name.clone(), file, common });
        }
    }
    Ok(())
}

/// Has a standby's cluster know whether its state is disputed, since a promotion may not see the place.
pub(crate) async fn tell_standby(
    target: &Target,
    archive: &Archive,
    position: &Position,
) -> Result<(), Error> {
    let file = match expect_none(
        archive,
        &archive.series(position.series.clone()),
        position.through,
    )
    .await
    {
        Err(Error::Disputed { file, .. }) => Some(file),
        outcome => outcome.map(|()| None)?,
    };
    if target.load(STANDBY_KEY).await? != file {
        target.store(STANDBY_KEY, file.as_ref()).await?;
    }
    file.map_or(Ok(()), |file| Err(Error::DisputedStandby(file)))
}

pub(crate) async fn expect_none_known(target: &Target) -> Result<(), Error> {
    target.load(STANDBY_KEY).await?.map_or(Ok(()), |file| Err(Error::DisputedStandby(file)))
}
