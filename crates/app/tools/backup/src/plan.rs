//! Choosing what to restore, and reading all of it once to see that it is whole.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use serde::{Deserialize, Serialize};
use tidepool_base::{Change, Incarnation, Timestamp, TreeId};
use tidepool_btree::{Blueprint, Outline};
use tidepool_catalog::{CATALOG_TREES, GARBAGE};
use tidepool_server::{Piece, progress_bar};
use tidepool_txn::RowKey;

use crate::archive::{Archive, File, Manifest, Segment, Series};
use crate::changes::Changes;
use crate::pages::Blueprints;
use crate::trees::Trees;
use crate::{Error, cores, jobs_for};

const SEGMENTS_READ_AHEAD: usize = 4;

/// A base, and where to stop in its log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Goal {
    pub series: String,
    pub manifest: Manifest,
    pub last_segment: u64,
    /// Later commits of the last segment are left out.
    pub through: Timestamp,
    pub time: jiff::Timestamp,
    /// What was asked for.
    pub at: Option<jiff::Timestamp>,
    pub is_for_standby: bool,
}

/// The latest moment, or the last before `at`, by way of the newest base that leads there. `place` is
/// for errors.
pub(crate) async fn choose(
    archive: &Archive,
    place: &str,
    at: Option<jiff::Timestamp>,
) -> Result<Goal, Error> {
    let (mut goals, mut covered, mut unreadable) = (Vec::new(), Vec::new(), None);
    for series in archive.all_series().await? {
        let mut manifests = match series.manifests().await {
            // A place may hold series with several keys, or from several releases.
            Err(error @ (Error::Key { .. } | Error::Format { .. })) => {
                unreadable = Some((series.name, error));
                continue;
            }
            manifests => manifests?,
        };
        let Some(newest) = manifests.last().map(|manifest| manifest.first_restorable) else {
            tracing::warn!("passing over {}, which was never completed", series.name);
            continue;
        };
        let last = series.last_segment(newest).await?.unwrap_or(newest);
        let (latest, mut earliest) = (series.segment(last).await?.time, None);
        while let Some(manifest) = manifests.pop() {
            let first = *earliest.insert(series.segment(manifest.first_restorable).await?.time);
            if at.is_none_or(|wanted| (first..=latest).contains(&wanted)) {
                goals.push(aim(&series, manifest, last, at).await?);
                break;
            }
        }
        covered.extend(earliest.map(|earliest| format!("{earliest:.3} to {latest:.3}")));
    }
    match (goals.into_iter().max_by_key(|goal| goal.time), unreadable, at) {
        // An older backup must not pass for the latest.
        (Some(goal), Some((name, error)), None) if name > goal.series => Err(error),
        (Some(goal), ..) => Ok(goal),
        (None, Some((_, error)), _) => Err(error),
        (None, _, Some(wanted)) if !covered.is_empty() => {
            Err(Error::NotCovered { wanted, covered: covered.join(", ") })
        }
        _ => Err(Error::NoBackup(place.to_owned())),
    }
}

async fn aim(
    series: &Series,
    manifest: Manifest,
    end: u64,
    at: Option<jiff::Timestamp>,
) -> Result<Goal, Error> {
    let (mut first, mut last) = (manifest.first_restorable, end);
    while let Some(wanted) = at.filter(|_| first < last) {
        match (first + last).div_ceil(2) {
            middle if series.segment(middle).await?.time <= wanted => first = middle,
            middle => last = middle - 1,
        }
    }
    let Segment { mut time, mut through, .. } = series.segment(last).await?;
    if let Some(wanted) = at.filter(|_| last < end) {
        let next = series.segment(last + 1).await?;
        if let Some(moment) = next.moments.iter().rfind(|moment| moment.answered <= wanted) {
            (last, time, through) = (last + 1, time.max(moment.asked), moment.snapshot);
        }
    }
    let series = series.name.clone();
    Ok(Goal { series, manifest, last_segment: last, through, time, at, is_for_standby: false })
}

/// A goal whose files have all been read, and what that taught.
pub(crate) struct Plan {
    pub series: Series,
    pub goal: Goal,
    pub newest_incarnation: Incarnation,
    /// As they are at the goal.
    pub catalog: Changes,
    pub trees: Trees,
    /// Of the trees that are written early, and that have rows in the base.
    pub blueprints: Arc<Blueprints>,
    /// The snapshot of each piece, by its first key.
    snapshots: BTreeMap<RowKey, Timestamp>,
}

impl Plan {
    pub async fn check(archive: &Archive, goal: Goal) -> Result<Plan, Error> {
        let (series, (newest_incarnation, catalog, trees, blueprints, snapshots)) =
            (archive.series(goal.series.clone()), Default::default());
        let mut plan =
            Plan { series, goal, newest_incarnation, catalog, trees, blueprints, snapshots };
        let (progress, mut catalog) = (plan.progress("Checking"), Changes::default());

        let (mut snapshots, mut outlines) = (BTreeMap::new(), BTreeMap::<_, Vec<_>>::new());
        let Manifest { base, row_files, .. } = plan.goal.manifest;
        let read = |number| plan.series.read_with(File::Rows { base, number }, outline);
        let files = stream::iter(0..row_files).map(read);
        let mut files = files.buffer_unordered(jobs_for(cores(), None));
        while let Some(pieces) = files.try_next().await? {
            for (Piece { tree, start, snapshot, rows, .. }, outline) in pieces {
                snapshots.insert(RowKey { tree, key: start }, snapshot);
                outlines.entry(tree).or_default().extend(outline);
                let put = |(key, row): (&[u8], &[u8])| {
                    (RowKey { tree, key: key.into() }, Change::Put(row.into()))
                };
                catalog.by_key.extend(rows.iter().map(put));
            }
            progress.inc(1);
        }
        drop(files);
        plan.snapshots = snapshots;

        let (mut reached, mut newest, mut added_to) =
            (plan.goal.manifest.start, Incarnation(0), BTreeSet::new());
        let mut segments = Box::pin(plan.segments());
        while let Some((number, segment)) = segments.try_next().await? {
            if segment.after != std::mem::replace(&mut reached, segment.through) {
                return Err(plan
                    .series
                    .damaged(File::Log(number), "does not follow the one before"));
            }
            newest = newest.max(segment.newest_incarnation);
            added_to.extend(
                segment
                    .writes
                    .iter()
                    .filter(|it| matches!(it.2, Change::Edit(_)))
                    .map(|it| it.1.tree),
            );
            plan.fold(&mut catalog, number, segment, is_catalog)?;
            progress.inc(1);
        }
        drop(segments);
        progress.abandon();

        plan.trees.follow(catalog.by_key.iter())?;
        // A dropped table's trees are listed like those that are being filled, and may be half read.
        // That matters only to increments, which no filling makes.
        plan.trees.filling.retain(|tree| plan.goal.is_for_standby && !added_to.contains(tree));
        catalog.by_key.retain(|row, _| row.tree != GARBAGE);
        outlines.retain(|&tree, outlines| plan.is_written_early(tree) && !outlines.is_empty());
        let blueprints = outlines.into_iter().map(|(tree, it)| (tree, Blueprint::new(it)));
        let blueprints = Arc::new(blueprints.collect());
        Ok(Plan { newest_incarnation: newest, catalog, blueprints, ..plan })
    }

    /// The catalog's trees are written last, in one commit.
    pub fn is_written_early(&self, tree: TreeId) -> bool {
        self.trees.is_kept(tree) && !CATALOG_TREES.contains(&tree)
    }

    pub fn progress(&self, doing: &'static str) -> ProgressBar {
        let Goal { manifest, last_segment, .. } = &self.goal;
        let progress = progress_bar("{msg:9} {wide_bar} {pos}/{len} files, {eta} left", "files");
        progress.set_length(manifest.row_files + last_segment + 1 - manifest.base);
        progress.with_message(doing)
    }

    /// In order, with their numbers.
    pub fn segments(&self) -> impl Stream<Item = Result<(u64, Segment), Error>> {
        let read = async |number| Ok((number, self.series.segment(number).await?));
        stream::iter(self.goal.manifest.base..=self.goal.last_segment)
            .map(read)
            .buffered(SEGMENTS_READ_AHEAD)
    }

    /// Adds a segment's writes to `changes`, except those that their pieces have already seen.
    pub fn fold(
        &self,
        changes: &mut Changes,
        number: u64,
        segment: Segment,
        is_wanted: impl Fn(TreeId) -> bool,
    ) -> Result<(), Error> {
        let may_be_seen = number <= self.goal.manifest.first_restorable;
        for (timestamp, row, change) in segment.writes {
            let is_seen = || {
                let piece = self.snapshots.range(..=&row).next_back();
                piece.is_some_and(|(start, &at)| start.tree == row.tree && timestamp <= at)
            };
            if timestamp <= self.goal.through && is_wanted(row.tree) && !(may_be_seen && is_seen())
            {
                let added = changes.add(row, change);
                added.map_err(|_| {
                    self.series.damaged(File::Log(number), "adds to what is no number")
                })?;
            }
        }
        Ok(())
    }
}

fn is_catalog(tree: TreeId) -> bool {
    CATALOG_TREES.contains(&tree) || tree == GARBAGE
}

/// Only the catalog's pieces keep their rows.
fn outline(pieces: Vec<Piece>) -> Vec<(Piece, Option<Outline>)> {
    let outline = |mut piece: Piece| {
        let rows = (!is_catalog(piece.tree)).then(|| std::mem::take(&mut piece.rows));
        (piece, rows.as_ref().and_then(Outline::of))
    };
    pieces.into_iter().map(outline).collect()
}
