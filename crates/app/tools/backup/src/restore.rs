//! Restoring a backup into a new cluster: the rows as pages, then the log, and last the catalog.

use std::num::NonZeroUsize;

use futures_util::{StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use tidepool_base::{Change, Row};
use tidepool_catalog::standby_mark;
use tidepool_server::ClusterOptions;

use crate::archive::{Archive, KeyOptions};
use crate::changes::{Changes, size_bytes};
use crate::plan::{Goal, Plan, choose};
use crate::target::{Lane, Position, Stage, State, Target};
use crate::{Error, cores, jobs_for, pages};

/// A run that goes on from another must cut the log as that one did, so these are part of the format.
const BYTES_PER_PART: usize = 512 << 10;
const BYTES_PER_ROUND: usize = 32 << 20;

#[derive(Clone, clap::Args)]
pub struct RestoreOptions {
    /// What `tidepool backup` was given as --to
    #[arg(long, env = "TIDEPOOL_RESTORE_FROM")]
    from: String,
    #[command(flatten)]
    key: KeyOptions,
    /// Restore the state just before this moment, such as 2027-01-31T09:30:00Z [default: the
    /// latest]
    #[arg(long, env = "TIDEPOOL_RESTORE_AT")]
    at: Option<jiff::Timestamp>,
    /// Only read the backup and check it; no cluster is needed
    #[arg(long, env = "TIDEPOOL_DRY_RUN")]
    pub dry_run: bool,
    /// How many files to write at once [default: two for each core here, up to 48]
    #[arg(long, value_name = "N", env = "TIDEPOOL_JOBS")]
    jobs: Option<NonZeroUsize>,
}

pub struct Restored {
    pub series: String,
    /// It has every commit that was acknowledged before this.
    pub time: jiff::Timestamp,
}

/// Without a cluster, it only checks the backup.
pub async fn restore(
    cluster: Option<ClusterOptions>,
    options: &RestoreOptions,
) -> Result<Restored, Error> {
    let (target, state) = match cluster {
        Some(cluster) => {
            let target = Target::open(cluster).await?;
            let state = target.state().await?;
            (Some(target), state)
        }
        None => (None, None),
    };
    let archive = Archive::open(&options.from, &options.key, false)?;
    let goal = match state.map(|state| state.stage) {
        None => choose(&archive, &options.from, options.at).await?,
        Some(Stage::Restoring(goal)) if goal.at == options.at && !goal.is_for_standby => goal,
        Some(_) => return Err(Error::NotEmpty),
    };
    let restored = Restored { series: goal.series.clone(), time: goal.time };
    let plan = Plan::check(&archive, goal).await?;
    if let Some(target) = &target {
        write(target, plan, options.jobs).await?;
    }
    Ok(restored)
}

/// Whatever an earlier run with the same goal has written is passed over.
pub(crate) async fn write(
    target: &Target,
    mut plan: Plan,
    jobs: Option<NonZeroUsize>,
) -> Result<(), Error> {
    target.operator.skip_incarnations(plan.newest_incarnation).await?;
    let read_only = plan.goal.is_for_standby.then(|| (standby_mark(), Change::Put(Row::new())));
    let begun = State { turn: 1, stage: Stage::Restoring(plan.goal.clone()) };
    if !target.advance(&begun, read_only.into_iter().collect()).await? {
        let Some(Stage::Restoring(stored)) = target.state().await?.map(|state| state.stage) else {
            return Err(Error::NotEmpty);
        };
        // Another run began at the same time.
        if (&stored.series, stored.through) != (&plan.goal.series, plan.goal.through) {
            return Err(Error::NotEmpty);
        }
    }
    let writing = async {
        if plan.goal.is_for_standby {
            target.end_all_sessions().await?;
        }
        let progress = plan.progress("Restoring");
        pages::write(target, &plan, jobs_for(cores(), jobs), &progress).await?;
        write_log(target, &plan, jobs_for(target.shards().await?, jobs), &progress).await?;
        progress.abandon();
        let catalog = std::mem::take(&mut plan.catalog.by_key).into_iter().collect();
        target.advance(&State { turn: 2, stage: last_stage(plan).await? }, catalog).await
    };
    writing.await.map(drop).map_err(|error| match error {
        Error::NotEmpty => error,
        _ => Error::Interrupted(Box::new(error)),
    })
}

/// In rounds, each of which changes a key at most once, so that its parts can go in any order.
async fn write_log(
    target: &Target,
    plan: &Plan,
    jobs: usize,
    progress: &ProgressBar,
) -> Result<(), Error> {
    let (mut segments, mut round) = (Box::pin(plan.segments()), Changes::default());
    while let Some((number, segment)) = segments.try_next().await? {
        plan.fold(&mut round, number, segment, |tree| plan.is_written_early(tree))?;
        if round.added_bytes >= BYTES_PER_ROUND || number == plan.goal.last_segment {
            let mut changes = std::mem::take(&mut round).by_key.into_iter();
            let parts = std::iter::from_fn(|| {
                let (mut part, mut bytes) = (Vec::new(), 0);
                while bytes < BYTES_PER_PART
                    && let Some((row, change)) = changes.next()
                {
                    bytes += size_bytes(&row, &change);
                    part.push((row, change));
                }
                (!part.is_empty()).then_some(part)
            });
            let apply = |(lane, part)| target.apply(Lane::Log(lane), number + 1, part);
            let turns = stream::iter((0..).zip(parts)).map(apply).buffer_unordered(jobs);
            turns.try_for_each(async |_| Ok(())).await?;
        }
        progress.inc(1);
    }
    Ok(())
}

async fn last_stage(plan: Plan) -> Result<Stage, Error> {
    let Goal { series, last_segment, through, time, is_for_standby: true, .. } = plan.goal else {
        return Ok(Stage::Restored);
    };
    Ok(Stage::Following(Position {
        series,
        next_segment: last_segment + 1,
        through,
        time,
        until: plan.series.segment(last_segment).await?.until,
        newest_incarnation: plan.newest_incarnation,
        filling: plan.trees.filling,
    }))
}
