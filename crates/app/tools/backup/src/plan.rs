//! Choosing what to restore, and reading all of it once to see that it is whole.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use serde::{Deserialize, Serialize};
use tidepool_base::{Change, Incarnation, KeyRange, Timestamp, TreeId};
use tidepool_btree::{Blueprint, Outline};
use tidepool_catalog::{CATALOG_TREES, GARBAGE, LiveTrees, RESTORE_STATE, trees_named_by};
use tidepool_server::{Piece, progress_bar};
use tidepool_txn::RowKey;

use crate::archive::{Archive, File, Manifest, Moment, Segment, Series};
use crate::changes::Changes;
use crate::coverage::Coverage;
use crate::history::{self, History};
use crate::large::Outcomes;
use crate::pages::Blueprints;
use crate::selection::{Contents, Selection};
use crate::survey::Survey;
use crate::target::Position;
use crate::{Error, cores, dispute, jobs_for, moments, survey};

const SEGMENTS_READ_AHEAD: usize = 4;

type Outlines = BTreeMap<TreeId, Vec<Outline>>;

/// A base, and where to stop in its log. Runs with the same goal take the same turns.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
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

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Wish {
    Latest,
    At(jiff::Timestamp),
    /// The latest of a series that is followed.
    Standby,
}

/// What the operator has allowed beyond the plain wish.
#[derive(Default)]
pub(crate) struct Consent {
    pub accepts_loss: bool,
    /// Only this series is looked at.
    pub folder: Option<String>,
}

impl Consent {
    pub fn allows(&self, series: &str) -> bool {
        self.folder.as_ref().is_none_or(|it| it.trim_end_matches('/') == series)
    }
}

impl Goal {
    pub fn new(series: &Series, manifest: Manifest, last_segment: u64, end: Moment) -> Goal {
        let (series, through, time) = (series.name.clone(), end.snapshot, end.asked);
        Goal { series, manifest, last_segment, through, time, at: None, is_for_standby: false }
    }

    pub async fn choose(
        archive: &Archive,
        mut surveys: Vec<Survey>,
        wish: Wish,
    ) -> Result<Goal, Error> {
        match wish {
            Wish::At(wanted) => return moments::aim(surveys, wanted).await,
            Wish::Standby => surveys.retain(|it| it.is_followed() || it.end.is_none()),
            Wish::Latest => {}
        }
        let Some(Survey { series, manifests, end: Some((last, end)), .. }) =
            survey::latest(surveys)?
        else {
            return Err(Error::NotFollowed(archive.place.to_string()));
        };
        let newest = *manifests.last().expect("it is complete, and has no flaw");
        let is_for_standby = wish == Wish::Standby;
        Ok(Goal { is_for_standby, ..Goal::new(&series, newest, last, end.end()) })
    }

    /// Whoever has an archive expects the present. A single backup that was given up promises nothing.
    async fn expect_nothing_later(&self, archive: &Archive) -> Result<(), Error> {
        let series = archive.series(self.series.clone());
        let end = series.segment_without_writes(self.last_segment).await?;
        if end.is_behind && end.pledge.is_some() {
            return Err(Error::Behind(self.time));
        }
        let reach = survey::reach(&series, self.through);
        let is_later = |it: &Survey| !it.is_complete() && it.is_followed() && it.reach() > reach;
        match survey::all(archive).await?.into_iter().find(is_later) {
            Some(later) => Err(Error::LaterCommits { series: later.series.name, time: self.time }),
            None => Ok(()),
        }
    }

    pub fn wish(&self) -> Wish {
        if self.is_for_standby { Wish::Standby } else { self.at.map_or(Wish::Latest, Wish::At) }
    }
}

/// A goal whose files have all been read, and what that taught.
pub(crate) struct Plan {
    pub series: Series,
    pub goal: Goal,
    pub newest_incarnation: Incarnation,
    /// As they are at the goal.
    pub catalog: Changes,
    pub trees: LiveTrees,
    /// Of the trees that are written early, and that have rows in the base.
    pub blueprints: Arc<Blueprints>,
    /// Of the large transactions that have ended by the goal.
    pub outcomes: Arc<Outcomes>,
    /// The number of each piece's file, by its first key.
    pub pieces: BTreeMap<RowKey, u64>,
    /// The numbers of the base's files that are needed.
    pub row_files: BTreeSet<u64>,
    /// The trees whose rows are restored, unless all are.
    selected: Option<BTreeSet<TreeId>>,
    coverage: Coverage,
    pub history: History,
}

impl Plan {
    /// Fails if another series has commits from before the goal that the goal lacks.
    pub async fn choose(
        archive: &Archive,
        wish: Wish,
        tables: &Selection,
        consent: &Consent,
    ) -> Result<Plan, Error> {
        if let Some(folder) = &consent.folder {
            let mut surveys = survey::all(archive).await?;
            surveys.retain(|it| it.is_complete() && consent.allows(&it.series.name));
            if surveys.is_empty() {
                return Err(Error::NoBackup(format!("{}/{folder}", archive.place)));
            }
            return Plan::check(archive, Goal::choose(archive, surveys, wish).await?, tables).await;
        }
        let choose = async |surveys| {
            let goal = Goal::choose(archive, surveys, wish).await?;
            if wish == Wish::Latest && !consent.accepts_loss {
                goal.expect_nothing_later(archive).await?;
            }
            Ok(goal)
        };
        Plan::choose_by(archive, tables, choose).await
    }

    pub async fn choose_by(
        archive: &Archive,
        tables: &Selection,
        choose: impl AsyncFnOnce(Vec<Survey>) -> Result<Goal, Error>,
    ) -> Result<Plan, Error> {
        let surveys = survey::complete(archive).await?;
        let notes = history::last_notes(&surveys).await?;
        let goal = choose(surveys).await?;
        dispute::expect_none(archive, &archive.series(goal.series.clone()), goal.through).await?;
        let plan = Plan::check(archive, goal, tables).await?;
        let (Goal { series, through, .. }, history) = (&plan.goal, &plan.history);
        // A base that an earlier release took has no notes to go by.
        let has_notes = plan.coverage.has_piece_of(RESTORE_STATE);
        let mut earlier = notes.into_iter().filter(|it| it.note.committed <= *through && has_notes);
        match earlier.find(|note| !history.has(note)) {
            Some(note) => Err(Error::Forked(note.series, series.clone())),
            None => Ok(plan),
        }
    }

    pub async fn check(archive: &Archive, goal: Goal, tables: &Selection) -> Result<Plan, Error> {
        let choose = |catalog: &Changes| tables.trees_in(catalog);
        Plan::check_trees(archive, goal, (!tables.is_all()).then_some(choose)).await
    }

    /// For all trees, or for those that are chosen by the catalog at the goal.
    pub async fn check_trees(
        archive: &Archive,
        goal: Goal,
        choose: Option<impl FnOnce(&Changes) -> Result<BTreeSet<TreeId>, Error>>,
    ) -> Result<Plan, Error> {
        let (series, (newest_incarnation, catalog, trees, blueprints, coverage, history)) =
            (archive.series(goal.series.clone()), Default::default());
        let mut plan = Plan {
            series,
            goal,
            newest_incarnation,
            catalog,
            trees,
            blueprints,
            coverage,
            history,
            outcomes: Arc::default(),
            pieces: BTreeMap::new(),
            row_files: BTreeSet::new(),
            selected: None,
        };
        let Manifest { base, row_files, .. } = plan.goal.manifest;
        let contents = match choose.is_none() {
            true => Contents::default(),
            false => plan.series.read::<(Manifest, Contents)>(File::Manifest { base }).await?.1,
        };
        // Only the catalog at the goal tells which other files are needed.
        plan.row_files = contents.files_of(row_files, is_catalog);
        let (progress, mut catalog) = (plan.progress("Checking"), Changes::default());
        let mut outlines = Outlines::new();
        plan.read_rows(plan.row_files.clone(), &mut catalog, &mut outlines, &progress).await?;
        if plan.series.origin().is_none_or(|it| it.tag.is_none()) {
            plan.coverage.excuse_empty_trees(&catalog.by_key);
        }
        let mut outcomes = Outcomes::default();
        // Any that is not older than all pieces is in the log too.
        catalog
            .by_key
            .iter()
            .for_each(|(row, change)| outcomes.follow(Timestamp::ZERO, row, change));

        let (mut reached, mut newest) = (plan.goal.manifest.start, Incarnation(0));
        let mut segments = Box::pin(plan.segments());
        while let Some((number, segment)) = segments.try_next().await? {
            if segment.after != std::mem::replace(&mut reached, segment.through) {
                return Err(plan
                    .series
                    .damaged(File::Log(number), "does not follow the one before"));
            }
            newest = newest.max(segment.newest_incarnation);
            for (timestamp, row, change) in
                segment.writes.iter().filter(|it| it.0 <= plan.goal.through)
            {
                outcomes.follow(*timestamp, row, change);
                plan.coverage.follow(*timestamp, row);
            }
            for (row, change) in plan.writes(number, segment).filter(|it| is_catalog(it.0.tree)) {
                match change {
                    // The new cluster has no such row.
                    Change::Delete => _ = catalog.by_key.remove(&row),
                    _ => catalog
                        .add(row, change)
                        .map_err(|it| it.in_segment(&plan.series, number))?,
                }
            }
            progress.inc(1);
        }
        drop(segments);
        if let Some(choose) = choose {
            let trees = choose(&catalog)?;
            let rest =
                &contents.files_of(row_files, |tree| trees.contains(&tree)) - &plan.row_files;
            progress.inc_length(rest.len() as u64);
            plan.row_files.extend(&rest);
            plan.read_rows(rest, &mut catalog, &mut outlines, &progress).await?;
            plan.selected = Some(trees);
            // They could not be committed without the other tables' rows.
            catalog.by_key.retain(|row, _| row.tree != TreeId::PREPARED);
        }
        progress.abandon();

        plan.trees.follow(catalog.by_key.iter()).map_err(Error::of_catalog)?;
        let is_needed = |&tree: &TreeId| plan.trees.is_named(tree) && plan.is_selected(tree);
        if let Some(tree) = plan.coverage.unfinished().find(is_needed) {
            let name = name_in(&catalog, tree).unwrap_or("the catalog".into());
            return Err(Error::LacksTree { series: plan.series.name, name });
        }
        for (row, change) in catalog.by_key.iter().filter(|it| history::is_note(it.0)) {
            if let Change::Put(note) = change {
                plan.history.add(&row.key, note);
            }
        }
        catalog.by_key.retain(|row, _| CATALOG_TREES.contains(&row.tree));
        outlines.retain(|&tree, outlines| plan.is_written_early(tree) && !outlines.is_empty());
        let blueprints = outlines.into_iter().map(|(tree, it)| (tree, Blueprint::new(it)));
        let blueprints = Arc::new(blueprints.collect());
        Ok(Plan {
            newest_incarnation: newest,
            catalog,
            blueprints,
            outcomes: Arc::new(outcomes),
            ..plan
        })
    }

    async fn read_rows(
        &mut self,
        numbers: BTreeSet<u64>,
        catalog: &mut Changes,
        outlines: &mut Outlines,
        progress: &ProgressBar,
    ) -> Result<(), Error> {
        let (series, base) = (&self.series, self.goal.manifest.base);
        let read =
            |number| series.read_with(File::Rows { base, number }, move |it| (number, outline(it)));
        let mut files = stream::iter(numbers).map(read).buffer_unordered(jobs_for(cores(), None));
        while let Some((number, pieces)) = files.try_next().await? {
            for (piece, outline) in pieces {
                self.coverage.add(&piece)?;
                let Piece { tree, rows, start, next, .. } = piece;
                if next.as_ref() != Some(&start) {
                    self.pieces.insert(RowKey { tree, key: start }, number);
                }
                outlines.entry(tree).or_default().extend(outline);
                let put = |(key, row): (&[u8], &[u8])| {
                    (RowKey { tree, key: key.into() }, Change::Put(row.into()))
                };
                catalog.by_key.extend(rows.iter().map(put));
            }
            progress.inc(1);
        }
        Ok(())
    }

    fn is_selected(&self, tree: TreeId) -> bool {
        is_catalog(tree) || self.selected.as_ref().is_none_or(|trees| trees.contains(&tree))
    }

    /// A piece ends where the next begins.
    pub fn piece_from(&self, start: &RowKey) -> KeyRange {
        let next = self.pieces.range(start..).nth(1).filter(|(next, _)| next.tree == start.tree);
        KeyRange { start: start.key.clone(), end: next.map(|(next, _)| next.key.clone()) }
    }

    /// Of a standby that has come to the goal, with the write that keeps the goal's note there.
    pub async fn position(&self) -> Result<(Position, Option<(RowKey, Change)>), Error> {
        let Goal { series, last_segment, through, time, .. } = self.goal.clone();
        let Segment { until, note, .. } = self.series.segment_without_writes(last_segment).await?;
        let position = Position {
            series,
            next_segment: last_segment + 1,
            through,
            time,
            until,
            newest_incarnation: self.newest_incarnation,
            listed: self.trees.listed.clone(),
        };
        let kept = note.map(|note| note.kept_at(&position));
        Ok((position, kept))
    }

    /// The catalog's trees are written last.
    pub fn is_written_early(&self, tree: TreeId) -> bool {
        let is_needed = match self.goal.is_for_standby {
            true => self.trees.is_kept(tree),
            false => self.trees.is_named(tree),
        };
        is_needed && self.is_selected(tree) && !CATALOG_TREES.contains(&tree)
    }

    pub fn progress(&self, doing: &'static str) -> ProgressBar {
        let Goal { manifest, last_segment, .. } = &self.goal;
        let progress = progress_bar("{msg:9} {wide_bar} {pos}/{len} files, {eta} left", "files");
        progress.set_length(self.row_files.len() as u64 + last_segment + 1 - manifest.base);
        progress.with_message(doing)
    }

    /// In order, with their numbers.
    pub fn segments(&self) -> impl Stream<Item = Result<(u64, Segment), Error>> + use<> {
        let series = self.series.clone();
        let read = move |number| {
            let series = series.clone();
            async move { Ok((number, series.segment(number).await?)) }
        };
        stream::iter(self.goal.manifest.base..=self.goal.last_segment)
            .map(read)
            .buffered(SEGMENTS_READ_AHEAD)
    }

    /// A segment's writes up to the goal, except those that their pieces have already seen.
    pub fn writes(&self, number: u64, segment: Segment) -> impl Iterator<Item = (RowKey, Change)> {
        let may_be_seen = number <= self.goal.manifest.first_restorable;
        segment.writes.into_iter().filter(|it| it.0 <= self.goal.through).filter_map(
            move |(logged, row, change)| {
                let (timestamp, change) = self.outcomes.decode(logged, change)?;
                let is_seen = may_be_seen && self.coverage.has_seen(timestamp, &row);
                (!is_seen).then_some((row, change))
            },
        )
    }
}

fn name_in(catalog: &Changes, tree: TreeId) -> Option<String> {
    let named = catalog.by_key.iter().filter_map(|(at, change)| match change {
        Change::Put(row) => trees_named_by(at.tree, &at.key, row).ok(),
        Change::Delete | Change::Edit(_) => None,
    });
    named.flatten().find(|it| it.0 == tree).map(|(_, name)| name)
}

fn is_catalog(tree: TreeId) -> bool {
    CATALOG_TREES.contains(&tree) || [GARBAGE, RESTORE_STATE].contains(&tree)
}

/// Only the catalog's pieces keep their rows.
fn outline(pieces: Vec<Piece>) -> Vec<(Piece, Option<Outline>)> {
    let outline = |mut piece: Piece| {
        let rows = (!is_catalog(piece.tree)).then(|| std::mem::take(&mut piece.rows));
        (piece, rows.as_ref().and_then(Outline::of))
    };
    pieces.into_iter().map(outline).collect()
}
