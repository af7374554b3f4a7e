//! Restoring a backup into a new cluster: one pass to check it, and one to write it.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use futures_util::{StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use tidepool_base::{Addition, Change, Incarnation, Key, Row, Timestamp, TreeId};
use tidepool_catalog::{CATALOG_TREES, trees_named_by};
use tidepool_server::{ClusterOptions, Operator, Piece, progress_bar};
use tidepool_txn::RowKey;

use crate::Error;
use crate::archive::{Archive, File, Manifest, Segment, Series};
use crate::take::persist;

/// Has a row from the start of a restore to its end, so that no second one starts on the remains.
const UNFINISHED: TreeId = TreeId(TreeId::FIRST_UNRESERVED.0 - 1);
const WRITES_PER_COMMIT: usize = 2048;
const BYTES_PER_COMMIT: usize = 1 << 20;
const COMMITS_AT_ONCE: usize = 8;

type Changes = BTreeMap<RowKey, Change>;

#[derive(Clone, clap::Args)]
pub struct RestoreOptions {
    /// What `tidepool backup` was given as --to
    #[arg(long, env = "TIDEPOOL_RESTORE_FROM")]
    from: String,
    /// Restore the state just before this moment, such as 2027-01-31T09:30:00Z [default: the
    /// latest]
    #[arg(long, env = "TIDEPOOL_RESTORE_AT")]
    at: Option<jiff::Timestamp>,
    /// Only read the backup and check it; no cluster is needed
    #[arg(long, env = "TIDEPOOL_DRY_RUN")]
    pub dry_run: bool,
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
    let operator = cluster.map(Operator::new).transpose()?;
    if let Some(operator) = &operator {
        require_unused(operator).await?;
    }
    let mut plan = choose(&Archive::open(&options.from, false)?, options).await?;
    let catalog = plan.check().await?;
    if let Some(operator) = &operator {
        operator.skip_incarnations(plan.newest_incarnation).await?;
        let written = plan.write(operator, catalog).await;
        written.map_err(|error| Error::Interrupted(Box::new(error)))?;
    }
    Ok(Restored { series: plan.series.name, time: plan.time })
}

async fn require_unused(operator: &Operator) -> Result<(), Error> {
    operator.view().await?;
    for tree in CATALOG_TREES.into_iter().chain([UNFINISHED]) {
        let piece = persist(async || Ok(operator.scan(tree, Key::new()).await?)).await?;
        if piece.is_none_or(|piece| !piece.rows.is_empty()) {
            return Err(Error::NotEmpty);
        }
    }
    Ok(())
}

struct Plan {
    series: Series,
    manifest: Manifest,
    last_segment: u64,
    /// Later commits of the last segment are left out.
    through: Timestamp,
    time: jiff::Timestamp,
    /// These three are learned by `check`.
    newest_incarnation: Incarnation,
    /// The snapshot of each piece, by its first key.
    snapshots: BTreeMap<RowKey, Timestamp>,
    live_trees: BTreeSet<TreeId>,
}

/// The series that reaches furthest, or the newest that covers `--at`.
async fn choose(archive: &Archive, options: &RestoreOptions) -> Result<Plan, Error> {
    let (mut plans, mut covered) = (Vec::new(), Vec::new());
    for series in archive.all_series().await? {
        let manifest: Manifest = match series.read(File::Manifest).await {
            Err(Error::Missing(_)) => {
                tracing::warn!("passing over {}, which was never completed", series.name);
                continue;
            }
            manifest => manifest?,
        };
        let time_of =
            async |number| Ok::<_, Error>(series.read::<Segment>(File::Log(number)).await?.time);
        let mut first = manifest.first_restorable;
        let mut last = series.last_segment().await?.unwrap_or(first).max(first);
        let (earliest, latest) = (time_of(first).await?, time_of(last).await?);
        covered.push(format!("{earliest:.3} to {latest:.3}"));
        if let Some(wanted) = options.at {
            if !(earliest..=latest).contains(&wanted) {
                continue;
            }
            while first < last {
                match (first + last).div_ceil(2) {
                    middle if time_of(middle).await? <= wanted => first = middle,
                    middle => last = middle - 1,
                }
            }
        }
        let segment: Segment = series.read(File::Log(last)).await?;
        let (mut time, mut through) = (segment.time, segment.through);
        if let Some(wanted) = options.at.filter(|&wanted| wanted < latest) {
            let next: Segment = series.read(File::Log(last + 1)).await?;
            if let Some(moment) = next.moments.iter().rfind(|moment| moment.answered <= wanted) {
                (last, time, through) = (last + 1, time.max(moment.asked), moment.snapshot);
            }
        }
        let (newest_incarnation, snapshots, live_trees) = Default::default();
        plans.push(Plan {
            series,
            manifest,
            last_segment: last,
            through,
            time,
            newest_incarnation,
            snapshots,
            live_trees,
        });
    }
    plans.into_iter().max_by_key(|plan| plan.time).ok_or_else(|| match options.at {
        Some(wanted) if !covered.is_empty() => {
            Error::NotCovered { wanted, covered: covered.join(", ") }
        }
        _ => Error::NoBackup(options.from.clone()),
    })
}

impl Plan {
    fn progress(&self, doing: &'static str) -> ProgressBar {
        let progress = progress_bar("{msg:9} {wide_bar} {pos}/{len} files, {eta} left", "files")
            .with_message(doing);
        progress.set_length(self.manifest.row_files + self.last_segment + 1);
        progress
    }

    /// Reads every file that the restore needs, and returns the catalog as it is at the end.
    async fn check(&mut self) -> Result<Changes, Error> {
        let (progress, mut catalog) = (self.progress("Checking"), Changes::new());
        let is_catalog = |tree| CATALOG_TREES.contains(&tree);
        for number in 0..self.manifest.row_files {
            for piece in self.series.read::<Vec<Piece>>(File::Rows(number)).await? {
                self.snapshots
                    .insert(RowKey { tree: piece.tree, key: piece.start.clone() }, piece.snapshot);
                if is_catalog(piece.tree) {
                    catalog.extend(puts(&piece));
                }
            }
            progress.inc(1);
        }
        let mut reached = self.manifest.start;
        for number in 0..=self.last_segment {
            let segment: Segment = self.series.read(File::Log(number)).await?;
            if segment.after != std::mem::replace(&mut reached, segment.through) {
                return Err(self
                    .series
                    .damaged(File::Log(number), "does not follow the one before"));
            }
            self.newest_incarnation = self.newest_incarnation.max(segment.newest_incarnation);
            self.fold(&mut catalog, number, segment, is_catalog)?;
            progress.inc(1);
        }
        progress.abandon();
        for (RowKey { tree, .. }, change) in &catalog {
            if let Change::Put(row) = change {
                let named = trees_named_by(*tree, row);
                self.live_trees.extend(named.map_err(|error| Error::Catalog(error.to_string()))?);
            }
        }
        Ok(catalog)
    }

    /// Adds a segment's writes to `changes`, except those that their pieces have already seen.
    fn fold(
        &self,
        changes: &mut Changes,
        number: u64,
        segment: Segment,
        is_wanted: impl Fn(TreeId) -> bool,
    ) -> Result<(), Error> {
        for (timestamp, row, change) in segment.writes {
            let piece = self.snapshots.range(..=&row).next_back();
            let is_seen =
                piece.is_some_and(|(start, &at)| start.tree == row.tree && timestamp <= at);
            if is_seen || timestamp > self.through || !is_wanted(row.tree) {
                continue;
            }
            match changes.entry(row) {
                Entry::Vacant(entry) => _ = entry.insert(change),
                Entry::Occupied(mut entry) => {
                    let wrong =
                        || self.series.damaged(File::Log(number), "adds to what is no number");
                    *entry.get_mut() = combine(entry.get(), change).ok_or_else(wrong)?;
                }
            }
        }
        Ok(())
    }

    async fn write(&self, operator: &Operator, catalog: Changes) -> Result<(), Error> {
        let marker = RowKey { tree: UNFINISHED, key: Key::new() };
        commit(operator, [(marker.clone(), Change::Put(Row::new()))]).await?;
        let (progress, is_live) =
            (self.progress("Restoring"), |tree| self.live_trees.contains(&tree));
        for number in 0..self.manifest.row_files {
            let pieces: Vec<Piece> = self.series.read(File::Rows(number)).await?;
            commit(operator, pieces.iter().filter(|piece| is_live(piece.tree)).flat_map(puts))
                .await?;
            progress.inc(1);
        }
        for number in 0..=self.last_segment {
            let mut changes = Changes::new();
            self.fold(&mut changes, number, self.series.read(File::Log(number)).await?, is_live)?;
            commit(operator, changes).await?;
            progress.inc(1);
        }
        progress.abandon();
        let last_changes = catalog.into_iter().chain([(marker, Change::Delete)]);
        Ok(operator.commit(last_changes.collect()).await?)
    }
}

fn puts(piece: &Piece) -> impl Iterator<Item = (RowKey, Change)> {
    let put = |(key, row): (&[u8], &[u8])| {
        (RowKey { tree: piece.tree, key: key.into() }, Change::Put(row.into()))
    };
    piece.rows.iter().map(put)
}

/// The one change that does what these two do in turn.
fn combine(earlier: &Change, later: Change) -> Option<Change> {
    let Change::Add(additions) = later else { return Some(later) };
    match earlier {
        Change::Put(row) => Addition::apply_all(&additions, row).map(Change::Put),
        Change::Delete => None,
        Change::Add(sums) => {
            let mut sums = sums.clone();
            for addition in additions {
                match sums.iter_mut().find(|sum| sum.column == addition.column) {
                    Some(sum) => sum.amount = sum.amount.checked_add(addition.amount)?,
                    None => sums.push(addition),
                }
            }
            Some(Change::Add(sums))
        }
    }
}

/// Commits changes to distinct keys, in several transactions at once.
async fn commit(
    operator: &Operator,
    changes: impl IntoIterator<Item = (RowKey, Change)>,
) -> Result<(), Error> {
    let mut changes = changes.into_iter();
    let batches = std::iter::from_fn(|| {
        let (mut batch, mut bytes) = (Vec::new(), 0);
        while batch.len() < WRITES_PER_COMMIT && bytes < BYTES_PER_COMMIT {
            let Some((row, change)) = changes.next() else { break };
            bytes += row.key.len() + if let Change::Put(row) = &change { row.len() } else { 0 };
            batch.push((row, change));
        }
        (!batch.is_empty()).then_some(batch)
    });
    let commits = stream::iter(batches).map(|batch| operator.commit(batch));
    Ok(commits.buffer_unordered(COMMITS_AT_ONCE).try_collect().await?)
}
