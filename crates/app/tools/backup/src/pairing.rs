//! What paired sites keep in their clusters and in their place.
//!
//! The time from one takeover to the next is a *term*. **Invariant:** a standby opens for a term only once it has created that term's
//! [`Claim`], and has applied the series up to a [`Event::Takeover`] of its own. Neither file can be created twice.

use std::convert::Infallible;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidepool_base::{ClusterId, Incarnation, Timestamp};
use tidepool_catalog::pairing_row;
use tidepool_server::Fingerprint;
use tokio::time::sleep;

use crate::admission::{former_addresses, has_twins};
use crate::archive::{Archive, Segment, Series};
use crate::census::{Pledge, SeriesTag};
use crate::survey::Survey;
use crate::target::{Stage, Target};
use crate::{Error, slots, survey};

const CLAIM_PREFIX: &str = "takeover-";
pub(crate) const REPORT_PREFIX: &str = "site-";
const STORES_INTERVAL: Duration = Duration::from_secs(2);
/// The fingerprints of the site's stores.
const STORES_KEY: &[u8] = b"pairing stores";
/// The last term that the site has tried to claim, and its [`Claim::token`].
const TOKEN_KEY: &[u8] = b"pairing token";

/// In the cluster of each paired site.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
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
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Claim {
    /// Random, and committed before the claim is made. A copy of the site's disks has its id, but not this.
    pub token: u64,
    pub series: String,
    /// Whether no handover came before it.
    pub is_forced: bool,
    /// The site has the commits up to this, and no later ones. It is added before the site opens.
    pub through: Option<Timestamp>,
}

/// A site's own file in the place. A standby keeps saying there how far it has come.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Report {
    pub series: String,
    pub through: Timestamp,
    /// Of its own shards.
    pub newest_incarnation: Incarnation,
}

impl Pairing {
    pub async fn of(target: &Target) -> Result<Option<Pairing>, Error> {
        target.load(&pairing_row().key).await
    }

    /// `None` too if the cluster is paired through another place.
    pub async fn through(target: &Target, archive: &Archive) -> Result<Option<Pairing>, Error> {
        let Some(pairing) = Pairing::of(target).await? else {
            // The pairing may have been ended while this process ran.
            return archive.anchor.get().map_or(Ok(None), |_| Err(Error::NotPaired));
        };
        let name = Report::name(target).await?;
        match archive.get_sealed::<Report>(&name).await {
            Ok(None) if archive.anchor.get().is_some() => {
                Err(Error::Unmounted(archive.place.to_string()))
            }
            Ok(None) => Ok(None),
            Err(error) if !error.is_of_one_file() => Err(error),
            _ => {
                archive.anchor.get_or_init(|| name);
                Ok(Some(pairing))
            }
        }
    }

    /// Fails if the cluster is paired through another place. An empty directory might be one whose volume is away.
    pub async fn expect_no_other(target: &Target, archive: &Archive) -> Result<(), Error> {
        let Some(pairing) = Pairing::of(target).await? else { return Ok(()) };
        if Pairing::through(target, archive).await?.is_some() {
            return Ok(());
        }
        // A place that has the series which the cluster keeps commits for may only have lost the site's file.
        let spool = target.patience.persist(async || Ok(target.operator.spool().await?)).await?;
        let is_kept = |it: &Series| it.tag().is_some_and(|tag| spool.cursors.contains_key(&tag));
        if archive.all_series().await?.iter().any(is_kept) {
            pairing.look_out(target, archive).await?;
        }
        Err(Error::PairedElsewhere(archive.place.to_string()))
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
        let surveys = survey::all(archive).await?;
        let paired = surveys.iter().filter(|it| it.reign().is_some());
        let last = paired.max_by_key(|it| it.reach()).and_then(Survey::reign);
        let (claimed, reigned) = (Claim::last_term(archive).await?, last.map_or(0, |it| it.term));
        let mut term = claimed.max(reigned);
        // It was opened behind the place's back, after a step-down or a claim that led to no takeover. Those must not count any more.
        if (claimed > reigned || last.is_some_and(|it| it.event == Some(Event::Handover)))
            && !matches!(target.state().await?.map(|it| it.stage), Some(Stage::Following(_)))
        {
            term += 1;
            let (token, series) = (Claim::token_for(target, term).await?, series.name.clone());
            Claim { token, series, is_forced: false, through: None }.make(archive, term).await?;
            slots::forget(archive, term).await;
        }
        target.store(STORES_KEY, Some(&target.operator.fingerprints().await)).await?;
        target.store(&pairing_row().key, Some(&Pairing { identity, term })).await?;
        target.store::<()>(TOKEN_KEY, None).await
    }

    /// Whether the cluster has its pairing only from the disks that it was copied from.
    async fn is_copied(target: &Target) -> Result<bool, Error> {
        let paired: Vec<Fingerprint> = target.load(STORES_KEY).await?.unwrap_or_default();
        let own = target.operator.fingerprints().await;
        Ok(Fingerprint::are_copies(&own, &paired)
            || has_twins(&target.operator, &own, former_addresses(&own, &paired)).await)
    }

    /// Comes before a paired cluster acts on its place.
    pub async fn expect_original(target: &Target) -> Result<(), Error> {
        if Pairing::is_copied(target).await? { Err(Error::CopyOfPairedSite) } else { Ok(()) }
    }

    /// Runs for ever at a site that is the original, whose stores may move while it serves.
    pub async fn keep_stores(target: &Target) -> Infallible {
        let renew = async || {
            let paired: Vec<Fingerprint> = target.load(STORES_KEY).await?.unwrap_or_default();
            let own = target.operator.fingerprints().await;
            let is_known = |own: &Fingerprint| {
                paired.iter().any(|it| (it.store, &it.address) == (own.store, &own.address))
            };
            if !own.iter().all(is_known) && !Pairing::is_copied(target).await? {
                target.store(STORES_KEY, Some(&own)).await?;
            }
            Ok::<_, Error>(())
        };
        loop {
            if let Err(error) = renew().await {
                tracing::warn!(%error, "cannot note where the site's stores are");
            }
            sleep(STORES_INTERVAL).await;
        }
    }

    /// A copy leaves the original's file alone. A site that waits for its backup opens, unless another has taken over from it.
    pub async fn end(target: &Target, archive: Option<&Archive>) -> Result<(), Error> {
        let mut may_open = true;
        if let Some(archive) = archive
            && let Some(pairing) = Pairing::through(target, archive).await?
            && !Pairing::is_copied(target).await?
        {
            may_open = pairing.expect_no_successor(archive).await.is_ok();
            archive.delete_notice(&Report::name(target).await?).await?;
        }
        target.store::<Pairing>(&pairing_row().key, None).await?;
        if may_open {
            let epoch = target.snapshot().await?.epoch();
            target.patience.persist(async || Ok(target.operator.clear(epoch).await?)).await?;
        }
        Ok(())
    }
}

impl Claim {
    pub fn name(term: u64) -> String {
        format!("{CLAIM_PREFIX}{term:010}")
    }

    pub async fn of(archive: &Archive, term: u64) -> Result<Option<Claim>, Error> {
        archive.get_sealed(&Claim::name(term)).await
    }

    /// The same for all runs at one site.
    pub async fn token_for(target: &Target, term: u64) -> Result<u64, Error> {
        let choose = |last: Option<(u64, u64)>| {
            last.filter(|it| it.0 >= term).or(Some((term, rand::random())))
        };
        Ok(target.update(TOKEN_KEY, choose).await?.expect("one was chosen").1)
    }

    pub async fn is_own(&self, target: &Target) -> Result<bool, Error> {
        Ok(target.load::<(u64, u64)>(TOKEN_KEY).await?.is_some_and(|it| it.1 == self.token))
    }

    /// Says whether it was made now, and not by an earlier run. Fails if another site has made it.
    pub async fn make(&self, archive: &Archive, term: u64) -> Result<bool, Error> {
        if archive.create_sealed(&Claim::name(term), self).await? {
            return Ok(true);
        }
        match Claim::of(archive, term).await? {
            Some(other) if other.token != self.token => Err(Error::Outclaimed),
            _ => Ok(false),
        }
    }

    /// Of those that the place lists, in order.
    pub async fn terms(archive: &Archive) -> Result<Vec<u64>, Error> {
        let names = archive.notice_names(CLAIM_PREFIX).await?;
        let mut terms =
            Vec::from_iter(names.iter().filter_map(|it| it[CLAIM_PREFIX.len()..].parse().ok()));
        terms.sort();
        Ok(terms)
    }

    /// Zero before the first takeover. The place may have lost claims, so the series know better.
    pub async fn last_term(archive: &Archive) -> Result<u64, Error> {
        Ok(Claim::terms(archive).await?.pop().unwrap_or(0))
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
