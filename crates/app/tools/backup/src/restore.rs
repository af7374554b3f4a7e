//! Restoring a backup into a new cluster: the rows as pages, then the log, and last the catalog.

use std::num::NonZeroUsize;

use futures_util::{StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use tidepool_base::{Change, KeyRange, Row, TreeId};
use tidepool_catalog::{OBJECTS, curtain, standby_mark};
use tidepool_server::ClusterOptions;
use tidepool_txn::RowKey;
use tidepool_txn::prepared::Heading;

use crate::archive::{Archive, KeyOptions};
use crate::changes::{Changes, parts};
use crate::pairing::Claim;
use crate::patience::Patience;
use crate::plan::{Consent, Goal, Plan, Wish};
use crate::selection::Selection;
use crate::target::{Lane, Stage, State, Target, stored_as};
use crate::{Error, cores, jobs_for, pages};

/// A run that goes on from another must cut the log as that one did, so these are part of the format.
const BYTES_PER_PART: usize = 512 << 10;
const BYTES_PER_ROUND: usize = 32 << 20;
const BYTES_OF_DEFINITIONS: usize = 64 << 20;
/// Has the [`Selection`], beside the goal.
const TABLES_KEY: &[u8] = b"tables";

#[derive(Clone, clap::Args)]
pub struct RestoreOptions {
    /// What `tidepool backup` was given as --to
    #[arg(long, value_name = "REPOSITORY", env = "TIDEPOOL_RESTORE_FROM")]
    from: String,
    #[command(flatten)]
    key: KeyOptions,
    /// Restore the state just before this moment, such as 2027-01-31T09:30:00Z [default: the
    /// latest]
    #[arg(long, env = "TIDEPOOL_RESTORE_AT")]
    at: Option<jiff::Timestamp>,
    /// Restore the rows of this table only, and leave the others empty. Can be repeated
    #[arg(
        long = "table",
        value_name = "[[DATABASE.]SCHEMA.]TABLE",
        env = "TIDEPOOL_RESTORE_TABLE"
    )]
    tables: Vec<String>,
    /// Restore the latest state that can be had, even if the archive shows that the cluster went on after it
    #[arg(long, env = "TIDEPOOL_RESTORE_ACCEPT_LOSS")]
    accept_loss: bool,
    /// Restore the series in this subdirectory of the repository, as when two clusters claim that
    #[arg(long, value_name = "NAME", env = "TIDEPOOL_RESTORE_FOLDER")]
    folder: Option<String>,
    /// Only read the backup and check it; no cluster is needed
    #[arg(long, env = "TIDEPOOL_DRY_RUN")]
    pub dry_run: bool,
    /// How many files to write at once [default: two for each core here, up to 48]
    #[arg(long, value_name = "N", env = "TIDEPOOL_JOBS")]
    jobs: Option<NonZeroUsize>,
}

/// Calls `on_restored` with the name of the series, and a time before which it has every acknowledged
/// commit. Without a cluster, it only checks the backup.
pub async fn restore(
    cluster: Option<ClusterOptions>,
    options: &RestoreOptions,
    on_restored: impl FnOnce(&str, jiff::Timestamp),
) -> Result<(), Error> {
    let wish = options.at.map_or(Wish::Latest, Wish::At);
    let tables = &Selection::of(&options.tables)?;
    let archive = Archive::open(&options.from, &options.key, false)?;
    let consent = Consent { accepts_loss: options.accept_loss, folder: options.folder.clone() };
    let Some(cluster) = cluster else {
        let Plan { goal, .. } = Plan::choose(&archive, wish, tables, &consent).await?;
        on_restored(&goal.series, goal.time);
        return Ok(());
    };
    let target = Target::open(cluster, Patience::default()).await?;
    match fill(&target, &archive, wish, tables, &consent, options.jobs).await? {
        Stage::Restored { goal, is_reported: false }
            if goal.wish() == wish && consent.allows(&goal.series) =>
        {
            on_restored(&goal.series, goal.time);
            let stage = Stage::Restored { goal, is_reported: true };
            target.advance(&State { turn: 3, stage }, Vec::new()).await.map(drop)
        }
        Stage::Restored { goal: Goal { series, time, .. }, .. } => {
            Err(Error::Restored { series, time })
        }
        _ => Err(Error::NotEmpty),
    }
}

/// Restores a new cluster, or goes on with a restore that had the same wish. Returns the stage that
/// the cluster has then, which may be of any other work.
pub(crate) async fn fill(
    target: &Target,
    archive: &Archive,
    wish: Wish,
    tables: &Selection,
    consent: &Consent,
    jobs: Option<NonZeroUsize>,
) -> Result<Stage, Error> {
    loop {
        let plan = match target.stage().await? {
            Some(Stage::Restoring(_) | Stage::Restored { is_reported: false, .. })
                if stored_selection(target).await? != *tables =>
            {
                return Err(Error::OtherTables);
            }
            None => Plan::choose(archive, wish, tables, consent).await?,
            Some(Stage::Restoring(goal)) if goal.wish() == wish && consent.allows(&goal.series) => {
                Plan::check(archive, goal, tables).await.map_err(|error| match error {
                    Error::Missing(file) => {
                        Error::Vanished { place: archive.place.to_string(), file }
                    }
                    _ => error,
                })?
            }
            Some(
                Stage::EarlierRestoringRows(_)
                | Stage::EarlierRestoringPages(_)
                | Stage::EarlierRestoring(_),
            ) => {
                return Err(Error::BegunEarlier);
            }
            Some(stage) => return Ok(stage),
        };
        if begin(target, &plan, tables).await? {
            return write(target, plan, jobs).await.map_err(|error| match error {
                Error::NotEmpty => error,
                Error::Missing(file) => Error::Vanished { place: archive.place.to_string(), file },
                _ => Error::Interrupted(Box::new(error)),
            });
        }
    }
}

async fn stored_selection(target: &Target) -> Result<Selection, Error> {
    Ok(target.load(TABLES_KEY).await?.unwrap_or_default())
}

/// Says whether the plan's goal is now the cluster's. Another run may have stored its own first.
async fn begin(target: &Target, plan: &Plan, tables: &Selection) -> Result<bool, Error> {
    // The cluster has taken writes for as long as the backup was being checked.
    if target.stage().await?.is_none() {
        target.operator.skip_incarnations(plan.newest_incarnation).await?;
        let mark = plan.goal.is_for_standby.then(|| (standby_mark(), Change::Put(Row::new())));
        let begun = State { turn: 1, stage: Stage::Restoring(plan.goal.clone()) };
        let selection = (!tables.is_all()).then(|| stored_as(TABLES_KEY, Some(tables)));
        target.advance(&begun, mark.into_iter().chain(selection).collect()).await?;
    }
    let stage = target.state().await?.map(|state| state.stage);
    Ok(matches!(stage, Some(Stage::Restoring(stored)) if stored == plan.goal)
        && stored_selection(target).await? == *tables)
}

/// Whatever another run has written is passed over.
async fn write(
    target: &Target,
    mut plan: Plan,
    jobs: Option<NonZeroUsize>,
) -> Result<Stage, Error> {
    if plan.goal.is_for_standby {
        target.end_stale_sessions().await?;
    }
    let progress = plan.progress("Restoring");
    pages::write(target, &plan, jobs_for(cores(), jobs), &progress).await?;
    write_log(target, &plan, jobs_for(target.shards().await?, jobs), &progress).await?;
    progress.abandon();
    let catalog = std::mem::take(&mut plan.catalog);
    expect_no_other_definitions(target, &catalog).await?;
    let takeovers = Claim::last_term(plan.series.archive()).await?;
    let (stage, note) = last_stage(plan).await?;
    let last = State { turn: 2, stage };
    write_catalog(target, catalog, &last, note, takeovers).await?;
    Ok(last.stage)
}

/// Until its tables appear, the cluster looks new, and a client may have set up its own. Those have the
/// same object ids as the backup's, and would be overwritten, or mixed with them.
async fn expect_no_other_definitions(target: &Target, catalog: &Changes) -> Result<(), Error> {
    let is_own = |(key, row): (&[u8], &[u8])| {
        let at = RowKey { tree: OBJECTS, key: key.into() };
        at == curtain().0
            || matches!(catalog.by_key.get(&at), Some(Change::Put(own)) if own[..] == *row)
    };
    let stored = target.read(OBJECTS, KeyRange::default()).await?;
    // Another run may have finished, and definitions may then change.
    match target.state().await?.map(|state| state.stage) {
        Some(Stage::Restoring(_)) if !stored.iter().all(is_own) => Err(Error::NotEmpty),
        _ => Ok(()),
    }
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
        let mut lanes = 0..;
        let mut write = async |round: Changes| {
            let apply = |(part, lane)| target.apply(Lane::Log(lane), number + 1, part);
            let parts = parts(round.by_key, BYTES_PER_PART).zip(&mut lanes);
            stream::iter(parts)
                .map(apply)
                .buffer_unordered(jobs)
                .try_for_each(async |_| Ok(()))
                .await
        };
        for (row, change) in plan.writes(number, segment) {
            if plan.is_written_early(row.tree) && plan.trees.keeps(&row, &change) {
                if !round.has_room_for(&row, &change) {
                    write(std::mem::take(&mut round)).await?;
                }
                round.add(row, change).map_err(|it| it.in_segment(&plan.series, number))?;
            }
        }
        if round.added_bytes >= BYTES_PER_ROUND || number == plan.goal.last_segment {
            write(std::mem::take(&mut round)).await?;
        }
        progress.inc(1);
    }
    Ok(())
}

/// The definitions come last. If they take several commits, a curtain hides them until the final one.
///
/// Behind them, and behind the same curtain, come the prepared transactions, whose table locks would keep them out. Each
/// heading follows its pieces. The notes of intents follow those and the outcomes, or their writers could be taken for failed.
async fn write_catalog(
    target: &Target,
    catalog: Changes,
    last: &State,
    note: Option<(RowKey, Change)>,
    takeovers: u64,
) -> Result<(), Error> {
    let place = |row: &RowKey| match row.tree {
        OBJECTS => Some(0),
        TreeId::PREPARED => Some(1 + u8::from(Heading::name_in(&row.key).is_some())),
        TreeId::SPILLS => Some(3),
        _ => None,
    };
    let (mut definitions, others): (Vec<_>, Vec<_>) =
        catalog.by_key.into_iter().partition(|(row, _)| place(row).is_some());
    definitions.sort_by_key(|(row, _)| place(row));
    let mut definitions: Vec<_> = parts(definitions, BYTES_OF_DEFINITIONS).collect();
    let mut last_part = definitions.pop().unwrap_or_default();
    if !definitions.is_empty() {
        let (row, drawn) = curtain();
        definitions.iter_mut().for_each(|part| part.push((row.clone(), drawn.clone())));
        last_part.push((row, Change::Delete));
    }
    for (number, part) in (1..).zip(parts(others, BYTES_PER_PART).chain(definitions)) {
        target.apply(Lane::Catalog, number, part).await?;
    }
    if matches!(last.stage, Stage::Restored { .. }) {
        last_part.extend(target.skip_of_transaction_ids(takeovers).await?);
    }
    last_part.extend(note);
    target.advance(last, last_part).await.map(drop)
}

async fn last_stage(plan: Plan) -> Result<(Stage, Option<(RowKey, Change)>), Error> {
    if !plan.goal.is_for_standby {
        return Ok((Stage::Restored { goal: plan.goal, is_reported: false }, None));
    }
    let (position, note) = plan.position().await?;
    Ok((Stage::Following(position), note))
}
