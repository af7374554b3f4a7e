//! A first site's half of a switchover. The command only closes the site. Its running backup does the rest, or the next one that starts.
//!
//! 1. The command asks the backup whether the standby is current, and commits [`Stage::Closing`]. New sessions only read.
//! 2. The backup ends the older sessions, and then ships one more segment.
//! 3. It makes the cluster a standby at the end of that.
//! 4. It stores the slots, and adds an [`Event::Handover`] to the series.
//!
//! **Invariant:** a handover is written only by a standby that has nothing beyond it.

use std::time::Duration;

use tidepool_base::{Change, KeyRange, Row, Timestamp};
use tidepool_catalog::{LiveTrees, standby_mark};
use tidepool_server::{Amendment, ClusterOptions, Milestone};
use tidepool_txn::closed_mark;
use tokio::time::{Instant, sleep, timeout};

use crate::archive::{Archive, RETRY_PAUSE};
use crate::pairing::{Event, Pairing, Report};
use crate::patience::{Patience, USUAL_PATIENCE};
use crate::roles::{APPLIER_KEY, POLL};
use crate::take::Run;
use crate::target::{Position, Stage, State, Target, stored_as};
use crate::{Error, slots};

/// A snapshot that the standby is to have.
const QUESTION_KEY: &[u8] = b"step-down question";
/// That snapshot, and why it does not.
const ANSWER_KEY: &[u8] = b"step-down answer";
/// At a site that has stepped down: whether the place has its handover.
pub(crate) const HANDOVER_KEY: &[u8] = b"step-down handover";
/// A standby that takes longer to get a commit is not current.
const MOST_LAG: Duration = Duration::from_secs(5);
/// Enough for a spare to take over, too.
const ANSWER_PATIENCE: Duration = Duration::from_secs(15);
/// After that, all nodes join again, which ends any transaction.
const WRITERS_PATIENCE: Duration = Duration::from_secs(2);

type Answer = (Timestamp, Option<String>);

/// Returns once the place has every commit. Can be run again if it is interrupted. Says whether this run has seen the site close.
pub async fn step_down(cluster: ClusterOptions) -> Result<bool, Error> {
    let target = &Target::open(cluster, Patience::default()).await?;
    Pairing::of(target).await?.ok_or(Error::NotPaired)?;
    let mut closed: Option<Instant> = None;
    loop {
        let state = target.state().await?;
        let turn = state.as_ref().map_or(0, |it| it.turn) + 1;
        match state.map(|it| it.stage) {
            Some(Stage::Following(position)) => match target.load(HANDOVER_KEY).await? {
                Some(true) if closed.is_some() => return Ok(true),
                Some(true) if slots::last_moved(target).await? >= Some(position.through) => {
                    return Ok(false);
                }
                Some(false) => {}
                _ => return Err(Error::CannotStepDown("it is the standby".into())),
            },
            Some(Stage::Closing) => {}
            Some(Stage::Deposed { .. }) => return Err(Error::Deposed),
            Some(Stage::Promoting(_)) => {
                return Err(Error::CannotStepDown("it is being promoted".into()));
            }
            _ if closed.is_some() => {
                return Err(Error::CannotStepDown(
                    "it has been opened again, by `promote` or, as its log says, by its backup"
                        .into(),
                ));
            }
            _ => {
                expect_readiness(target).await?;
                let mark = vec![(standby_mark(), Change::Put(closed_mark()))];
                target.advance(&State { turn, stage: Stage::Closing }, mark).await?;
            }
        }
        if closed.get_or_insert_with(Instant::now).elapsed() > USUAL_PATIENCE {
            return Err(Error::HandoverHeldUp);
        }
        sleep(POLL).await;
    }
}

async fn expect_readiness(target: &Target) -> Result<(), Error> {
    let refuse = |why: &str| Err(Error::CannotStepDown(why.into()));
    // More may be committed before the site closes.
    if let Some(why) = slots::obstacle(target, slots::MOST_BYTES / 2).await? {
        return refuse(&why);
    }
    let (asked, began) = (target.snapshot().await?, Instant::now());
    target.store(QUESTION_KEY, Some(&asked)).await?;
    while began.elapsed() < ANSWER_PATIENCE {
        match target.load::<Answer>(ANSWER_KEY).await? {
            Some((answered, obstacle)) if answered >= asked => {
                return obstacle.map_or(Ok(()), |why| refuse(&why));
            }
            _ => sleep(POLL).await,
        }
    }
    refuse("its `backup --follow --paired` does not answer")
}

/// For a cluster that has been closed. Returns once no client can commit anything more.
pub(crate) async fn end_writers(target: &Target) -> Result<(), Error> {
    let operator = &target.operator;
    let ending = async || Ok(operator.end_writers().await?);
    if let Ok(outcome) = timeout(WRITERS_PATIENCE, target.patience.persist(ending)).await {
        return outcome;
    }
    let restarting =
        async || Ok(operator.skip_incarnations(operator.mark().await?.newest_incarnation).await?);
    target.patience.persist(restarting).await
}

/// Finishes the last step at a standby, and says whether that was still to do.
pub(crate) async fn hand_over(target: &Target, archive: &Archive) -> Result<bool, Error> {
    // In this order, since a promotion makes a cursor anew.
    let spool = target.patience.persist(async || Ok(target.operator.spool().await?)).await?;
    let Some(State { stage: Stage::Following(position), .. }) = target.state().await? else {
        return Ok(false);
    };
    let series = archive.series(position.series);
    if let Some(tag) = series.origin().and_then(|it| it.tag)
        && let Some(cursor) = spool.cursors.get(&tag.0)
    {
        let end = Amendment::End { tag: tag.0, beats: Some(cursor.beats) };
        let ending = async || Ok(target.operator.amend_spool(end.clone()).await?.0);
        if !target.patience.persist(ending).await? {
            return Box::pin(hand_over(target, archive)).await;
        }
    }
    if target.load(HANDOVER_KEY).await? != Some(false) {
        return Ok(false);
    }
    let term = Pairing::of(target).await?.ok_or(Error::NotPaired)?.term;
    // With a wrong key, no one could read what it writes.
    series.segment_without_writes(position.next_segment - 1).await?;
    slots::send(target, archive, term, position.through).await?;
    for number in position.next_segment.. {
        let last = series.segment_without_writes(number - 1).await?;
        if last.reign.is_some_and(|it| {
            it.event.is_some() && (it.term, it.event) != (term, Some(Event::Takeover))
        }) {
            break;
        }
        match series
            .write(&series.seal_segment(number, last.followed_by(Event::Handover, term)).await)
            .await
        {
            Ok(()) => break,
            Err(Error::Rival(_)) => {}
            Err(error) => return Err(error),
        }
    }
    target.store(HANDOVER_KEY, Some(&true)).await?;
    target.operator.forget(Milestone::Restorable).await;
    Ok(true)
}

impl Run<'_> {
    /// Runs until it fails.
    pub(crate) async fn watch_sites(&self, pairing: Pairing) -> Error {
        let watching = async {
            tokio::try_join!(
                self.keep_clearing(pairing),
                self.keep_answering(),
                self.keep_fencing()
            )
        };
        watching.await.expect_err("none of them ends")
    }

    /// A segment of some epoch has been stored, and after that there is still no claim. So there was none when that began.
    async fn keep_clearing(&self, pairing: Pairing) -> Result<(), Error> {
        let (mut archived, mut cleared) = (self.archived.subscribe(), None);
        let operator = &self.source.operator;
        loop {
            let epoch = archived.borrow_and_update().epoch;
            // A claim that has had them withhold writes may be gone.
            if let Some(epoch) = epoch
                && (Some(epoch) > cleared || operator.is_cleared().await.is_ok_and(|it| !it))
                && pairing.expect_no_successor(self.site.archive).await.is_ok()
                && Pairing::expect_no_other(self.source, self.site.archive).await.is_ok()
                && operator.clear(epoch).await.is_ok()
            {
                cleared = Some(epoch);
            }
            timeout(RETRY_PAUSE, archived.changed()).await.ok();
        }
    }

    async fn keep_answering(&self) -> Result<(), Error> {
        let mut answered = self.source.load::<Answer>(ANSWER_KEY).await?.map(|it| it.0);
        loop {
            let question = self.source.load::<Timestamp>(QUESTION_KEY).await?;
            if let Some(asked) = question.filter(|_| question > answered) {
                self.await_segment(asked);
                let mut obstacle = "the repository does not answer".to_owned();
                let awaiting = async {
                    while let Some(why) =
                        self.obstacle(asked).await.unwrap_or_else(|it| Some(it.to_string()))
                    {
                        obstacle = why;
                        sleep(POLL).await;
                    }
                };
                let is_late = timeout(MOST_LAG, awaiting).await.is_err();
                self.source
                    .store::<Answer>(ANSWER_KEY, Some(&(asked, is_late.then_some(obstacle))))
                    .await?;
                answered = question;
            }
            sleep(2 * POLL).await;
        }
    }

    /// Why no standby is known to have that snapshot.
    async fn obstacle(&self, asked: Timestamp) -> Result<Option<String>, Error> {
        if self.archived.borrow().through < asked {
            return Ok(Some("its backup is behind, or can't write to the repository".into()));
        }
        let names = Report::of_others(self.source, self.site.archive).await?;
        for name in &names {
            let report = match self.site.archive.get_sealed::<Report>(name).await {
                Err(error) if error.is_of_one_file() => None,
                report => report?,
            };
            if let Some(report) =
                report.filter(|it| it.series == self.series.name && it.through >= asked)
            {
                self.heirs_newest.set(report.newest_incarnation);
                return Ok(None);
            }
        }
        Ok(Some(match names.is_empty() {
            true => "no standby has been started with --paired".into(),
            false => {
                "the standby is behind, is not running, or can't write to the repository".into()
            }
        }))
    }

    async fn keep_fencing(&self) -> Result<(), Error> {
        loop {
            if let Some(State { turn, stage: Stage::Closing }) = self.source.state().await?
                && self.fenced.get() != Some(turn)
            {
                end_writers(self.source).await?;
                if let Some(why) = slots::obstacle(self.source, slots::MOST_BYTES).await? {
                    tracing::error!("opening the site again, because {why}");
                    let open = State { turn: turn + 1, stage: Stage::Open };
                    self.source.advance(&open, vec![(standby_mark(), Change::Delete)]).await?;
                    self.source.end_stale_sessions().await?;
                    continue;
                }
                self.fenced.set(Some(turn));
                self.await_segment(self.source.snapshot().await?);
            }
            sleep(POLL).await;
        }
    }

    /// Makes the cluster a standby, unless it has been opened again since that turn closed it. Says whether it is one.
    pub(crate) async fn demote(
        &self,
        closing_turn: u64,
        mut position: Position,
    ) -> Result<bool, Error> {
        let mut trees = LiveTrees::default();
        let listed = self.source.read(tidepool_catalog::GARBAGE, KeyRange::default()).await?;
        trees.add(tidepool_catalog::GARBAGE, &listed).map_err(Error::of_catalog)?;
        position.listed = trees.listed;
        // Then the nodes join again once, and not a second time when the other site has taken over.
        position.newest_incarnation = position.newest_incarnation.max(self.heirs_newest.get());
        let changes = vec![
            (standby_mark(), Change::Put(Row::new())),
            stored_as(HANDOVER_KEY, Some(&false)),
            stored_as::<()>(APPLIER_KEY, None),
        ];
        let state = State { turn: closing_turn + 1, stage: Stage::Following(position) };
        self.source.advance(&state, changes).await?;
        self.fenced.set(None);
        Ok(matches!(
            self.source.state().await?.map(|it| it.stage),
            Some(Stage::Following(_) | Stage::Promoting(_))
        ))
    }
}
