//! What paired sites keep in their clusters and in their place.
//!
//! The time from one takeover to the next is a *term*. **Invariant:** a standby opens for a term only once it has created that term's
//! [`Claim`], and has applied the series up to a [`Event::Takeover`] of its own. Neither file can be created twice.

use serde::{Deserialize, Serialize};
use tidepool_base::{ClusterId, Incarnation, Shortcut, Timestamp};
use tidepool_catalog::pairing_row;

use crate::Error;
use crate::archive::{Archive, Segment, Series};
use crate::census::{Pledge, SeriesTag};
use crate::target::Target;

const CLAIM_PREFIX: &str = "takeover-";
const REPORT_PREFIX: &str = "site-";

/// In the cluster of each paired site.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Pairing {
    /// All sites name their series after the cluster that had the place first.
    pub identity: ClusterId,
    /// The last in which this site took writes.
    pub term: u64,
}

/// In each segment of a paired site.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Reign {
    pub term: u64,
    pub event: Option<Event>,
}

/// A segment that has no commits.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Event {
    /// The site is closed, and has no later commits.
    Handover,
    Takeover,
}

/// A site's right to a term. The site of the term before closes when it sees this.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Claim {
    pub site: ClusterId,
    pub series: String,
    /// Whether no handover came before it.
    pub is_forced: bool,
    /// The site has the commits up to this, and no later ones. It is added before the site opens.
    pub through: Option<Timestamp>,
}

/// A site's own file in the place. A standby keeps saying there how far it has come.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Report {
    pub series: String,
    pub through: Timestamp,
    /// Of its own shards.
    pub newest_incarnation: Incarnation,
}

pub(crate) fn expect_switch() -> Result<(), Error> {
    Shortcut::Switchover.is_on().then_some(()).ok_or(Error::SwitchedOff)
}

impl Pairing {
    pub async fn of(target: &Target) -> Result<Option<Pairing>, Error> {
        target.load(&pairing_row().key).await
    }

    /// `None` too if the cluster is paired through another place.
    pub async fn through(target: &Target, archive: &Archive) -> Result<Option<Pairing>, Error> {
        let Some(pairing) = Pairing::of(target).await? else { return Ok(None) };
        match archive.get_sealed::<Report>(&Report::name(target).await?).await {
            Ok(None) => Ok(None),
            Err(error) if !error.is_of_one_file() => Err(error),
            _ => Ok(Some(pairing)),
        }
    }

    /// Fails if the cluster is paired through another place. An empty directory might be one whose volume is away.
    pub async fn expect_no_other(target: &Target, archive: &Archive) -> Result<(), Error> {
        match Pairing::of(target).await?.is_some()
            && Pairing::through(target, archive).await?.is_none()
        {
            true => Err(Error::PairedElsewhere(archive.place.to_string())),
            false => Ok(()),
        }
    }

    /// For a cluster that writes or follows that series.
    pub async fn make(target: &Target, archive: &Archive, series: &Series) -> Result<(), Error> {
        let (name, report) = (Report::name(target).await?, Report::default());
        archive.replace_sealed(&name, &report).await?;
        if archive.create_sealed(&name, &report).await? {
            archive.delete_notice(&name).await?;
            return Err(Error::CarelessPlace(archive.place.to_string()));
        }
        let identity = series.origin().ok_or(Error::NotPaired)?.cluster;
        let term = Claim::last_term(archive).await?;
        target.store(&pairing_row().key, Some(&Pairing { identity, term })).await
    }

    pub async fn end(target: &Target, archive: Option<&Archive>) -> Result<(), Error> {
        if let Some(archive) = archive
            && Pairing::through(target, archive).await?.is_some()
        {
            archive.delete_notice(&Report::name(target).await?).await?;
        }
        target.store::<Pairing>(&pairing_row().key, None).await
    }

    pub async fn expect_no_successor(&self, archive: &Archive) -> Result<(), Error> {
        Claim::of(archive, self.term + 1).await?.map_or(Ok(()), |_| Err(Error::Deposed))
    }
}

impl Claim {
    pub fn name(term: u64) -> String {
        format!("{CLAIM_PREFIX}{term:010}")
    }

    pub async fn of(archive: &Archive, term: u64) -> Result<Option<Claim>, Error> {
        archive.get_sealed(&Claim::name(term)).await
    }

    /// Zero before the first takeover.
    pub async fn last_term(archive: &Archive) -> Result<u64, Error> {
        let names = archive.notice_names(CLAIM_PREFIX).await?;
        Ok(names.iter().filter_map(|it| it[CLAIM_PREFIX.len()..].parse().ok()).max().unwrap_or(0))
    }
}

impl Report {
    pub async fn name(target: &Target) -> Result<String, Error> {
        Ok(format!("{REPORT_PREFIX}{}", target.cluster().await?))
    }

    /// The names of all but this site's.
    pub async fn of_others(target: &Target, archive: &Archive) -> Result<Vec<String>, Error> {
        let (mut names, own) =
            (archive.notice_names(REPORT_PREFIX).await?, Report::name(target).await?);
        names.retain(|it| *it != own);
        Ok(names)
    }
}

impl Segment {
    /// The segment that follows this one with only an event.
    pub fn followed_by(self, event: Event, term: u64) -> Segment {
        Segment {
            after: self.through,
            pledge: self.pledge.map(|it| Pledge::new(SeriesTag(it.tag()))),
            moments: Vec::new(),
            writes: Vec::new(),
            census: None,
            is_behind: false,
            reign: Some(Reign { term, event: Some(event) }),
            ..self
        }
    }
}
