//! How a paired first site finds that another has taken over.
//!
//! **Invariant:** whichever process sees any sign of a later term has the nodes *withhold* writes, which needs no key and no room, and can
//! be undone. Only a claim that it has read deposes the site, which is final. A place that refuses or is silent shows nothing.

use std::convert::Infallible;

use tokio::time::sleep;

use crate::Error;
use crate::archive::{Archive, RETRY_PAUSE};
use crate::pairing::{Claim, Pairing};
use crate::survey::Survey;
use crate::target::{Stage, Target};

impl Pairing {
    /// The first later claim that has led to a takeover, or else the first. Fails if there are some, and none can be read.
    pub async fn successor(&self, archive: &Archive) -> Result<Option<Claim>, Error> {
        let listed = Claim::terms(archive).await;
        let (mut found, mut flaw) = (None::<Claim>, None);
        for &term in listed.as_deref().unwrap_or(&[self.term + 1]) {
            if term <= self.term {
                continue;
            }
            match Claim::of(archive, term).await {
                Ok(Some(claim)) if claim.through.is_some() => return Ok(Some(claim)),
                Ok(claim) => found = found.or(claim),
                // A place may refuse a file that it does not have.
                Err(Error::Storage(_) | Error::Unreadable { .. }) if listed.is_err() => {}
                Err(error) => flaw = flaw.or(Some(error)),
            }
        }
        match (found, flaw) {
            (Some(claim), _) => Ok(Some(claim)),
            (None, Some(flaw)) => Err(Error::UnreadClaim(Box::new(flaw))),
            (None, None) => listed.map(|_| None),
        }
    }

    pub async fn expect_no_successor(&self, archive: &Archive) -> Result<(), Error> {
        self.successor(archive).await?.map_or(Ok(()), |_| Err(Error::Deposed))
    }

    /// The same, and withholds the site's writes if it has one.
    pub async fn look_out(&self, target: &Target, archive: &Archive) -> Result<(), Error> {
        self.heed(target, self.expect_no_successor(archive).await).await
    }

    /// [`Self::look_out`] for a successor whose claim is lost.
    pub async fn look_into(
        &self,
        target: &Target,
        surveys: impl Iterator<Item = &Survey>,
    ) -> Result<(), Error> {
        let latest = surveys.filter(|it| it.is_followed()).max_by_key(|it| it.reach());
        match latest.filter(|it| it.reign().is_some_and(|it| it.term > self.term)) {
            Some(later) => {
                self.heed(target, Err(Error::LostClaim(later.series.name.clone()))).await
            }
            None => Ok(()),
        }
    }

    async fn heed(&self, target: &Target, verdict: Result<(), Error>) -> Result<(), Error> {
        if verdict.as_ref().is_err_and(Error::is_of_successor) {
            // The site may have stepped down since, and the later term be its own.
            let stage = target.state().await?.map(|it| it.stage);
            if matches!(stage, Some(Stage::Following(_) | Stage::Promoting(_)))
                || Pairing::of(target).await?.is_none_or(|it| it.term != self.term)
            {
                return Err(Error::IsCopying);
            }
            target.patience.persist(async || Ok(target.operator.withhold().await?)).await?;
        }
        verdict
    }
}

/// Runs beside all else that a backup does or waits for, until the site is no longer the first.
pub(crate) async fn keep_looking_out(
    target: &Target,
    archive: &Archive,
) -> Result<Infallible, Error> {
    let look = async || {
        let pairing = match archive.anchor.get() {
            Some(_) => Pairing::of(target).await?,
            None => Pairing::through(target, archive).await?,
        };
        let Some(pairing) = pairing else { return Ok(()) };
        pairing.look_out(target, archive).await
    };
    loop {
        sleep(RETRY_PAUSE).await;
        match look().await {
            Err(error) if error.is_of_successor() || matches!(error, Error::IsCopying) => {
                return Err(error);
            }
            Err(error) => tracing::warn!(%error, "cannot tell whether another site has taken over"),
            Ok(()) => {}
        }
    }
}
