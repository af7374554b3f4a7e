//! The loop of `backup --follow` and `standby`. At a paired site, either ships or applies, by the cluster's role.

use std::cell::Cell;
use std::time::Duration;

use tidepool_base::{Change, Incarnation};
use tidepool_catalog::standby_mark;
use tidepool_server::Milestone;
use tidepool_txn::closed_mark;
use tokio::time::{Instant, sleep};

use crate::archive::{Archive, RETRY_PAUSE};
use crate::pairing::{Claim, Pairing, Report};
use crate::shipping::{BEAT_INTERVAL, SILENCE};
use crate::target::{Position, Stage, State, Target};
use crate::{BackupOptions, Error, StandbyOptions, standby, stepping_down, successor, take};

pub(crate) const POLL: Duration = Duration::from_millis(50);
/// How far a paired standby numbers its shards ahead, so that its nodes need not join again when it is promoted.
const INCARNATION_MARGIN: u32 = 256;
/// Lets `step-down` see its outcome before the nodes join again.
const PAUSE_AFTER_HANDOVER: Duration = Duration::from_millis(500);

/// Has the [`Beat`] of the process that applies.
pub(crate) const APPLIER_KEY: &[u8] = b"applier";

/// A process's random name, and a count of its signs of life.
type Beat = (u64, u64);

pub enum News<'a> {
    /// A base is complete.
    Restorable { series: &'a str, time: jiff::Timestamp },
    /// The cluster is a standby, and serves reads as of then.
    Serving(jiff::Timestamp),
}

pub(crate) struct Site<'a> {
    pub target: &'a Target,
    pub archive: &'a Archive,
    pub stop: &'a Cell<bool>,
    pub announce: &'a dyn Fn(News),
}

impl Site<'_> {
    /// For a site that is paired through this place.
    pub async fn serve(
        &self,
        backup: &BackupOptions,
        standby: &StandbyOptions,
    ) -> Result<(), Error> {
        Pairing::expect_original(self.target).await?;
        tokio::select! {
            outcome = self.take_roles(backup, standby) => outcome,
            never = Pairing::keep_stores(self.target) => match never {},
        }
    }

    /// For a first site, which may be paired or become so.
    pub async fn ship(&self, options: &BackupOptions) -> Result<(), Error> {
        tokio::select! {
                   outcome = take::ship(self, options) => outcome,
                   Err(error) = successor::keep_looking_out(self.target, self.archive) => {
        self.archive.unsettle();
        Err(error)
        }
               }
    }

    async fn take_roles(
        &self,
        backup: &BackupOptions,
        standby: &StandbyOptions,
    ) -> Result<(), Error> {
        while !self.stop.get() {
            let outcome = match self.target.state().await?.map(|it| it.stage) {
                Some(Stage::Following(_)) => self.stand_by(standby).await,
                Some(Stage::Promoting(_)) => Err(Error::Promoted),
                _ => match self.ship(backup).await {
                    Err(Error::Deposed) => self.yield_to_successor().await,
                    outcome => outcome,
                },
            };
            match outcome {
                Err(Error::Promoted | Error::IsCopying | Error::Replaced) => sleep(POLL).await,
                Err(error) if error.may_pass() || matches!(error, Error::Missing(_)) => {
                    tracing::error!(%error, "cannot go on with the archive; trying again");
                    sleep(RETRY_PAUSE).await;
                }
                outcome => return outcome,
            }
            Pairing::of(self.target).await?.ok_or(Error::NotPaired)?;
        }
        Ok(())
    }

    async fn stand_by(&self, options: &StandbyOptions) -> Result<(), Error> {
        Pairing::expect_no_other(self.target, self.archive).await?;
        if stepping_down::hand_over(self.target, self.archive).await? {
            sleep(PAUSE_AFTER_HANDOVER).await;
        }
        let runner = rand::random();
        if !self.become_applier(runner).await? {
            return Ok(());
        }
        tokio::select! {
            outcome = self.stay_applier(runner) => outcome,
            outcome = standby::follow(self, options) => outcome,
            outcome = self.keep_reporting() => outcome,
        }
    }

    /// Two processes could apply at once, but would hold each other up for seconds. Returns false if it is stopped first.
    async fn become_applier(&self, runner: u64) -> Result<bool, Error> {
        let (mut last, mut changed) = (None, Instant::now());
        while !self.stop.get() {
            keep_ahead(self.target).await?;
            match self.target.load::<Beat>(APPLIER_KEY).await? {
                Some(beat) if last.replace(beat) != Some(beat) => changed = Instant::now(),
                Some(_) if changed.elapsed() < SILENCE => {}
                _ => {
                    return self
                        .target
                        .store::<Beat>(APPLIER_KEY, Some(&(runner, 0)))
                        .await
                        .map(|()| true);
                }
            }
            sleep(2 * POLL).await;
        }
        Ok(false)
    }

    async fn stay_applier(&self, runner: u64) -> Result<(), Error> {
        loop {
            sleep(BEAT_INTERVAL).await;
            let own = self.target.load::<Beat>(APPLIER_KEY).await?.filter(|it| it.0 == runner);
            let (_, count) = own.ok_or(Error::Replaced)?;
            self.target.store::<Beat>(APPLIER_KEY, Some(&(runner, count + 1))).await?;
        }
    }

    /// Runs until the cluster is no longer a standby.
    async fn keep_reporting(&self) -> Result<(), Error> {
        let (name, mut last) = (Report::name(self.target).await?, Report::default());
        loop {
            let Position { series, through, .. } = keep_ahead(self.target).await?;
            if (&series, through) != (&last.series, last.through) {
                let shards = self
                    .target
                    .patience
                    .persist(async || Ok(self.target.operator.view().await?))
                    .await?;
                let newest_incarnation =
                    shards.members.iter().map(|it| it.incarnation).max().unwrap_or_default();
                let report = Report { series, through, newest_incarnation };
                if let Err(error) = self.archive.replace_sealed(&name, &report).await {
                    Pairing::of(self.target).await?.ok_or(Error::NotPaired)?;
                    tracing::warn!(%error, "cannot tell the first site how far this one has come");
                }
                last = report;
            }
            sleep(POLL).await;
        }
    }

    /// Closes a first site whose term another has ended, and notes from where its commits are its own.
    async fn yield_to_successor(&self) -> Result<(), Error> {
        let Site { target, archive, .. } = *self;
        while !self.stop.get() {
            let state = target.state().await?;
            let pairing = Pairing::of(target).await?.ok_or(Error::NotPaired)?;
            let Some(Claim { series, through, .. }) = pairing.successor(archive).await? else {
                return Err(Error::Promoted);
            };
            // The claim of a still later term says nothing of this site's commits.
            let present = target.snapshot().await?;
            let through = through.filter(|&it| it <= present);
            let turn = state.as_ref().map_or(0, |it| it.turn) + 1;
            match state.map(|it| it.stage) {
                Some(Stage::Following(_) | Stage::Promoting(_)) => return Err(Error::IsCopying),
                Some(Stage::Deposed { through: known, .. }) if known == through => {
                    stepping_down::end_writers(target).await?;
                    target.operator.forget(Milestone::Restorable).await;
                    if known.is_some() {
                        break;
                    }
                    sleep(RETRY_PAUSE).await;
                }
                _ => {
                    tracing::error!("another has taken over; closing this site for good");
                    let closed = vec![
                        (standby_mark(), Change::Put(closed_mark())),
                        crate::lost::note_of_place(archive),
                    ];
                    target
                        .advance(&State { turn, stage: Stage::Deposed { series, through } }, closed)
                        .await?;
                }
            }
        }
        Err(Error::Deposed)
    }
}

/// Returns a standby's position, once its shards are numbered above all of the first site's. At a site that
/// has stepped down, that also ends the locks of prepared transactions, and what was drawn from sequences.
pub(crate) async fn keep_ahead(target: &Target) -> Result<Position, Error> {
    let Some(State { stage: Stage::Following(position), .. }) = target.state().await? else {
        return Err(Error::Promoted);
    };
    pass_incarnations(target, position.newest_incarnation).await?;
    Ok(position)
}

pub(crate) async fn pass_incarnations(target: &Target, newest: Incarnation) -> Result<(), Error> {
    let passing = async || {
        let members = target.operator.view().await?.members;
        if members.iter().map(|it| it.incarnation).min() <= Some(newest) {
            target.operator.skip_incarnations(Incarnation(newest.0 + INCARNATION_MARGIN)).await?;
        }
        Ok(())
    };
    target.patience.persist(passing).await
}
