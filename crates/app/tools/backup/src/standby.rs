//! A second cluster that follows an archive, and its promotion.
//!
//! It applies the first site's commits in the order of their timestamps, many in one transaction but
//! never part of one. So whatever a reader sees there is a snapshot of the first site.

use std::cell::Cell;
use std::num::NonZeroUsize;
use std::time::Duration;

use tidepool_base::{Change, KeyRange, Row, TreeId};
use tidepool_catalog::{OBJECTS, garbage_entry, standby_mark};
use tidepool_server::{ClusterOptions, Milestone};
use tidepool_txn::RowKey;
use tokio::time::{Instant, sleep};

use crate::archive::{Archive, File, KeyOptions, Segment, Series};
use crate::changes::{Changes, size_bytes};
use crate::plan::Wish;
use crate::survey::Survey;
use crate::target::{Position, Stage, State, Target};
use crate::trees::Trees;
use crate::{Error, restore, survey};

const POLL: Duration = Duration::from_millis(100);
/// After this long without a segment, it looks for a series that has taken the place of its own.
const SILENCE: Duration = Duration::from_secs(10);
const BYTES_PER_TURN: usize = 4 << 20;

#[derive(Clone, clap::Args)]
pub struct StandbyOptions {
    /// Where `tidepool backup --follow` writes
    #[arg(long, env = "TIDEPOOL_RESTORE_FROM")]
    from: String,
    #[command(flatten)]
    key: KeyOptions,
    /// How many files of the first copy to write at once [default: as for a restore]
    #[arg(long, value_name = "N", env = "TIDEPOOL_JOBS")]
    jobs: Option<NonZeroUsize>,
    /// How long readers may hold up the first site's DDL, and all that follows it, before they are ended
    #[arg(long, value_name = "TIME", env = "TIDEPOOL_STANDBY_MAX_DELAY", default_value = "30s")]
    max_delay: jiff::SignedDuration,
}

#[derive(Clone, clap::Args)]
pub struct PromoteOptions {
    /// The archive, if it can be reached. What the standby lacks of it is applied first
    #[arg(long, env = "TIDEPOOL_RESTORE_FROM")]
    from: Option<String>,
    #[command(flatten)]
    key: KeyOptions,
}

/// By the clock of the machine that ran the backup.
pub struct Promoted {
    /// It has every commit that was acknowledged before this.
    pub time: jiff::Timestamp,
    /// It has none that began after this.
    pub until: jiff::Timestamp,
}

/// Fills a new cluster, calls `on_serving`, and follows until `stop` is set or it is promoted.
pub async fn standby(
    cluster: ClusterOptions,
    options: &StandbyOptions,
    stop: &Cell<bool>,
    on_serving: impl FnOnce(jiff::Timestamp),
) -> Result<(), Error> {
    let (target, archive) =
        (Target::open(cluster).await?, Archive::open(&options.from, &options.key, false)?);
    restore::fill(&target, &archive, Wish::Standby, options.jobs).await?;
    let mut follower = match Follower::load(&target, &archive).await {
        Err(Error::NoStandby) => return Err(Error::NotEmpty),
        follower => follower?,
    };
    match follower.last_segment().await {
        Err(error) if !error.may_pass() => return Err(error),
        _ => {}
    }
    on_serving(follower.position.time);
    let mut heard = Instant::now();
    while !stop.get() {
        match target.overriding_readers(options.max_delay.unsigned_abs(), follower.step()).await {
            Ok(true) => heard = Instant::now(),
            Ok(false) if heard.elapsed() < SILENCE => sleep(POLL).await,
            Ok(false) => {
                follower = Follower::load(&target, &archive).await?;
                follower.check_series().await?;
                heard = Instant::now();
            }
            Err(error) if error.may_pass() => {
                tracing::warn!(%error, "cannot read the archive");
                sleep(10 * POLL).await;
            }
            Err(error) => return Err(error),
        }
    }
    Ok(())
}

/// Can be run again if it is interrupted, and then says the same.
pub async fn promote(cluster: ClusterOptions, options: &PromoteOptions) -> Result<Promoted, Error> {
    let target = Target::open(cluster).await?;
    let archive =
        options.from.as_ref().map(|from| Archive::open(from, &options.key, false)).transpose()?;
    target.overriding_readers(POLL, take_over(&target, archive.as_ref())).await
}

async fn take_over(target: &Target, archive: Option<&Archive>) -> Result<Promoted, Error> {
    loop {
        let State { turn, stage } = target.state().await?.ok_or(Error::NoStandby)?;
        let (turn, stage, changes) = match stage {
            Stage::Following(position) => match archive {
                Some(archive) => {
                    let mut follower = Follower::load(target, archive).await?;
                    follower.catch_up().await?;
                    (follower.turn, Stage::Promoting(follower.position), Vec::new())
                }
                None => (turn, Stage::Promoting(position), Vec::new()),
            },
            Stage::Promoting(position) => {
                target.operator.skip_incarnations(position.newest_incarnation).await?;
                // No one will finish what the first site was loading.
                let unfinished =
                    trees_at(target, &position).await?.unnamed().into_iter().map(garbage);
                let changes = unfinished.chain([(standby_mark(), Change::Delete)]).collect();
                (turn, Stage::Promoted(position), changes)
            }
            Stage::Promoted(Position { time, until, .. }) => {
                target.end_all_sessions().await?;
                target.operator.forget(Milestone::Standby).await;
                return Ok(Promoted { time, until });
            }
            _ => return Err(Error::NoStandby),
        };
        // The follower may have taken this turn. The next reading tells.
        target.advance(&State { turn: turn + 1, stage }, changes).await?;
    }
}

/// Leaves a tree to the cluster's own garbage collector.
fn garbage(tree: TreeId) -> (RowKey, Change) {
    (garbage_entry(tree), Change::Put(Row::new()))
}

async fn trees_at(target: &Target, position: &Position) -> Result<Trees, Error> {
    let (mut rows, mut trees) = (Vec::new(), Trees::default());
    for tree in [OBJECTS, TreeId::SPILLS] {
        let put = |(key, row): (&[u8], &[u8])| {
            (RowKey { tree, key: key.into() }, Change::Put(row.into()))
        };
        rows.extend(target.read(tree, KeyRange::default()).await?.iter().map(put));
    }
    trees.follow(rows.iter().map(|(row, change)| (row, change)))?;
    trees.listed.clone_from(&position.listed);
    Ok(trees)
}

struct Follower<'a> {
    target: &'a Target,
    archive: &'a Archive,
    series: Series,
    /// These three are as of the last turn that the cluster is known to have taken.
    turn: u64,
    position: Position,
    trees: Trees,
}

impl<'a> Follower<'a> {
    async fn load(target: &'a Target, archive: &'a Archive) -> Result<Follower<'a>, Error> {
        let (turn, position) = match target.state().await? {
            Some(State { turn, stage: Stage::Following(position) }) => (turn, position),
            Some(State { stage: Stage::Promoting(_) | Stage::Promoted(_), .. }) => {
                return Err(Error::Promoted);
            }
            _ => return Err(Error::NoStandby),
        };
        // If another run changes the catalog meanwhile, it takes the next turn too, and ours fails.
        let trees = trees_at(target, &position).await?;
        target.operator.note(Milestone::Standby, crate::system_time(position.time)).await;
        Ok(Follower {
            target,
            archive,
            series: archive.series(position.series.clone()),
            turn,
            position,
            trees,
        })
    }

    /// Applies the next segment, and says whether there was one.
    async fn step(&mut self) -> Result<bool, Error> {
        let segment = match self.series.segment(self.position.next_segment).await {
            Err(Error::Missing(_)) => return Ok(false),
            segment => segment?,
        };
        match self.apply(segment).await? {
            true => {
                self.target
                    .operator
                    .note(Milestone::Standby, crate::system_time(self.position.time))
                    .await
            }
            false => *self = Follower::load(self.target, self.archive).await?,
        }
        Ok(true)
    }

    /// Returns false if some turn was not ours, or may not have been.
    async fn apply(&mut self, segment: Segment) -> Result<bool, Error> {
        let (number, applied) = (self.position.next_segment, self.position.through);
        if !(segment.after..=segment.through).contains(&applied) {
            return Err(self.series.damaged(File::Log(number), "does not follow the one before"));
        }
        self.position.until = segment.until;
        self.position.newest_incarnation =
            self.position.newest_incarnation.max(segment.newest_incarnation);
        let mut writes = segment.writes.into_iter().filter(|write| write.0 > applied).peekable();
        let (mut changes, mut dead, mut commit) = (Changes::default(), Vec::new(), Vec::new());
        let mut follows_outcome = false;
        while let Some(&(timestamp, ..)) = writes.peek() {
            let of_commit = std::iter::from_fn(|| writes.next_if(|write| write.0 == timestamp));
            commit.extend(of_commit.map(|(_, row, change)| (row, change)));
            // A large commit goes alone: beside others it might not fit into a record.
            let bytes: usize = commit.iter().map(|(row, change)| size_bytes(row, change)).sum();
            // So does an outcome: its intents must be in their pages before, and their rows must be older than the next.
            let is_outcome = commit.iter().any(|(row, _)| row.tree == TreeId::OUTCOMES);
            let must_wait = std::mem::replace(&mut follows_outcome, is_outcome)
                || is_outcome
                || changes.added_bytes + bytes > BYTES_PER_TURN
                || !commit.iter().all(|(row, change)| changes.has_room_for(row, change));
            if changes.added_bytes > 0
                && must_wait
                && !self.take_turn(std::mem::take(&mut changes), std::mem::take(&mut dead)).await?
            {
                return Ok(false);
            }
            dead.extend(self.trees.follow(commit.iter().map(|(row, change)| (row, change)))?);
            for (row, change) in commit.drain(..).filter(|it| self.trees.keeps(&it.0, &it.1)) {
                changes.add(row, change).map_err(|it| it.in_segment(&self.series, number))?;
            }
            self.position.through = timestamp;
        }
        (self.position.through, self.position.time) = (segment.through, segment.time);
        self.position.next_segment += 1;
        self.take_turn(changes, dead).await
    }

    async fn take_turn(&mut self, changes: Changes, dead: Vec<TreeId>) -> Result<bool, Error> {
        self.position.listed.clone_from(&self.trees.listed);
        self.turn += 1;
        let state = State { turn: self.turn, stage: Stage::Following(self.position.clone()) };
        let kept = changes.by_key.into_iter().filter(|(row, _)| self.trees.is_kept(row.tree));
        let dead = std::collections::BTreeSet::from_iter(dead);
        self.target.advance(&state, kept.chain(dead.into_iter().map(garbage)).collect()).await
    }

    /// Of its series. A place that lacks what the standby has can't tell what else there is.
    async fn last_segment(&self) -> Result<u64, Error> {
        let last = self.series.last_segment(self.position.next_segment - 1).await?;
        last.ok_or_else(|| Error::WrongPlace {
            place: self.archive.place.to_string(),
            series: self.series.name.clone(),
        })
    }

    /// The other series that go further than the standby has come.
    async fn later_series(&self) -> Result<Vec<Survey>, Error> {
        let (mut all, reach) =
            (survey::all(self.archive).await?, survey::reach(&self.series, self.position.through));
        all.retain(|other| other.series.name != self.series.name && other.reach() > reach);
        Ok(all)
    }

    /// Returns once the standby has every commit that the archive could restore.
    async fn catch_up(&mut self) -> Result<(), Error> {
        let last = self.last_segment().await?;
        while self.position.next_segment <= last {
            if !self.step().await? {
                return Err(self
                    .series
                    .damaged(File::Log(self.position.next_segment), "is missing"));
            }
        }
        match self.later_series().await?.into_iter().find(Survey::is_complete) {
            Some(later) => Err(Error::Overtaken(later.series.name)),
            None => Ok(()),
        }
    }

    /// Fails if the next segment will never come.
    async fn check_series(&self) -> Result<(), Error> {
        let next = self.position.next_segment;
        let looking = async {
            if self.last_segment().await? >= next {
                return self.series.segment(next).await.map(drop);
            }
            match self.later_series().await?.iter().any(Survey::is_followed) {
                true => Err(Error::Abandoned(self.position.time)),
                false => Ok(()),
            }
        };
        match looking.await {
            Err(error) if error.may_pass() || matches!(error, Error::WrongPlace { .. }) => {
                tracing::warn!(%error, "cannot read the archive");
                Ok(())
            }
            outcome => outcome,
        }
    }
}
