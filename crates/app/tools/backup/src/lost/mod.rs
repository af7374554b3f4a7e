//! Listing the commits that only a deposed site has. Its spool has kept their writes, and the repository has what came before.
//!
//! **Invariant:** each difference that a lost commit has made to a table has a line, or a line with `missing` stands for it.

mod images;
mod lines;
mod listing;
mod past;
mod spills;

use std::collections::{BTreeMap, BTreeSet};

use serde_json::{Value as Json, json};
use tidepool_base::{Change, KeyRange, Timestamp, TreeId};
use tidepool_catalog::{OBJECTS, ReplayedCatalogs};
use tidepool_server::{ClusterOptions, Sighting, take_sightings};
use tidepool_txn::RowKey;

use self::images::Images;
use self::lines::Tables;
use self::listing::Listing;
use self::past::Past;
pub(crate) use self::past::note_of_place;
use self::spills::Spills;
use crate::Error;
use crate::archive::{KeyOptions, Origin};
use crate::changes::Changes;
use crate::large::{Outcomes, intent_of};
use crate::patience::Patience;
use crate::shipping::{merge, read_commits};
use crate::target::{Stage, State, Target};

/// Of rows, and again of large transactions.
const MOST_HELD_BYTES: usize = 2 << 30;

type Write = (Timestamp, RowKey, Change);

#[derive(clap::Args)]
pub struct LostOptions {
    /// The repository, if it is not where this site's backup last found it
    #[arg(long, value_name = "REPOSITORY", env = "TIDEPOOL_RESTORE_FROM")]
    from: Option<String>,
    #[command(flatten)]
    key: KeyOptions,
}

/// The lost part of the site's log.
struct Stretch<'a> {
    target: &'a Target,
    tag: u32,
    after: Timestamp,
    end: Timestamp,
}

/// What a first reading of the [`Stretch`] tells.
#[derive(Default)]
struct Outline {
    sightings: Vec<Sighting>,
    outcomes: Outcomes,
    definitions: Vec<Write>,
    trees: BTreeSet<TreeId>,
}

/// Calls `print` with each change, commit by commit. Fails at the end if any is missing.
pub async fn lost_commits(
    cluster: ClusterOptions,
    options: &LostOptions,
    mut print: impl FnMut(Json) -> std::io::Result<()>,
) -> Result<(), Error> {
    let target = &Target::open(cluster, Patience::default()).await?;
    let Some(State { stage: Stage::Deposed { series, through: Some(through) }, .. }) =
        target.state().await?
    else {
        return Err(Error::NotDeposed);
    };
    let tag = Origin::of(&series).and_then(|it| it.tag).ok_or(Error::NotKept)?.0;
    // If it stored no segment after its own takeover, its cursor starts later than the series ends.
    let spool = target.patience.persist(async || Ok(target.operator.spool().await?)).await?;
    let after = through.max(spool.cursors.get(&tag).ok_or(Error::NotKept)?.stored);
    let stretch = Stretch { target, tag, after, end: target.snapshot().await? };
    let outline = stretch.outline().await?;

    let mut past = Past::find(target, options, series, through).await;
    let mut listing = prepare(&stretch, &outline, &mut past).await?;
    let mut missing = 0;
    let list = |writes: Vec<Write>| {
        for writes in writes.chunk_by(|one, next| one.0 == next.0) {
            let (commit, sightings) = (writes[0].0, &outline.sightings);
            let next = sightings.get(sightings.partition_point(|it| it.snapshot < commit));
            let before = next.and_then(|it| jiff::Timestamp::from_microsecond(it.answered).ok());
            listing.take_commit(writes, &mut |mut line| {
                missing += usize::from(line.get("missing").is_some());
                (line["commit"], line["before"]) = (commit.0.to_string().into(), json!(before));
                print(line).map_err(Error::Output)
            })?;
        }
        Ok(())
    };
    stretch.for_each_batch(list).await?;
    match past {
        Ok(_) if missing > 0 => Err(Error::Incomplete(missing)),
        Err(cause) if missing > 0 => Err(Error::IncompleteWithoutPast(missing, Box::new(cause))),
        Err(error) => {
            tracing::warn!(%error, "cannot read the repository, so no line says what its row was before");
            Ok(())
        }
        Ok(_) => Ok(()),
    }
}

/// Gathers what the lost commits have started from. An error of the repository takes the place of `past`.
async fn prepare(
    stretch: &Stretch<'_>,
    outline: &Outline,
    past: &mut Result<Past, Error>,
) -> Result<Listing, Error> {
    let has_large = outline.trees.contains(&TreeId::OUTCOMES);
    let catalog = match has_large || !outline.definitions.is_empty() {
        true => consult(past, async |past| past.catalog().await).await,
        false => None,
    };
    let (tables, unsure_until) = match &catalog {
        Some(catalog) => (tables_in(catalog)?, BTreeMap::new()),
        None => {
            let mut present = Changes::default();
            for (key, row) in stretch.target.read(OBJECTS, KeyRange::default()).await?.iter() {
                present.set(RowKey { tree: OBJECTS, key: key.into() }, Change::Put(row.into()));
            }
            let defined = outline.definitions.iter().map(|it| (it.1.key.clone(), it.0));
            (tables_in(&present)?, defined.collect())
        }
    };

    let (mut images, mut spills) = (Images::default(), Spills::default());
    let whole = match catalog {
        Some(_) => tables.trees_of_rebuilds(&outline.definitions)?,
        None => BTreeSet::new(),
    };
    whole.iter().for_each(|&tree| images.want_tree(tree));
    let has_rows = |tree| whole.contains(&tree) || tables.of(tree).is_some();
    let notes = catalog.iter().flat_map(|it| it.by_key.keys()).filter(|_| has_large);
    let spilled = notes.filter(|at| at.tree == TreeId::SPILLS);
    let spilled = spilled.filter_map(|at| tidepool_txn::noted_tree(&at.key));
    let trees = spilled.chain(outline.trees.iter().chain(&whole).copied());
    let trees = BTreeSet::from_iter(trees.filter(|&tree| has_rows(tree)));

    let mut rows = match trees.is_empty() {
        true => None,
        false => consult(past, async |past| past.rows_of(trees).await).await,
    };
    let mut want = |row: RowKey, change: Change| {
        images.want_row(&row);
        if intent_of(&change).is_some() {
            spills.add(&outline.outcomes, row, change);
        }
    };
    if let Some(earlier) = rows.as_ref().filter(|_| has_large) {
        let is_lost = |it: &Change| intent_of(it).is_some_and(|it| outline.outcomes.has(it.writer));
        let visit = |row, change| {
            if is_lost(&change) {
                want(row, change)
            }
        };
        if consult(past, async |_| earlier.replay(visit).await).await.is_none() {
            rows = None;
        }
    }
    let want_all = |writes: Vec<Write>| {
        writes.into_iter().filter(|it| has_rows(it.1.tree)).for_each(|it| want(it.1, it.2));
        Ok(())
    };
    stretch.for_each_batch(want_all).await?;
    if let Some(rows) = rows {
        let visit = |row, change| images.apply(&row, &change);
        consult(past, async |_| rows.replay(visit).await).await;
    }
    if past.is_err() {
        images = Images::default();
    }
    Ok(Listing { tables, unsure_until, images, spills, has_past: past.is_ok() })
}

async fn consult<T>(
    past: &mut Result<Past, Error>,
    reading: impl AsyncFnOnce(&Past) -> Result<T, Error>,
) -> Option<T> {
    reading(past.as_ref().ok()?).await.map_err(|error| *past = Err(error)).ok()
}

fn tables_in(catalog: &Changes) -> Result<Tables, Error> {
    Tables::new(ReplayedCatalogs::default()).after(catalog.by_key.iter())
}

/// Not a table's note, such as what ANALYZE has found.
fn is_definition(row: &RowKey) -> bool {
    ReplayedCatalogs::defined_by(row).is_some()
}

impl Stretch<'_> {
    async fn outline(&self) -> Result<Outline, Error> {
        let mut outline = Outline::default();
        self.for_each_batch(|mut writes| {
            outline.sightings.append(&mut take_sightings(&mut writes));
            for (timestamp, row, change) in writes {
                outline.outcomes.follow(timestamp, &row, &change);
                outline.trees.insert(row.tree);
                if is_definition(&row) {
                    outline.definitions.push((timestamp, row, change));
                }
            }
            Ok(())
        })
        .await?;
        outline.sightings.sort_by_key(|it| (it.snapshot, it.asked));
        Ok(outline)
    }

    async fn for_each_batch(
        &self,
        mut visit: impl FnMut(Vec<Write>) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let Stretch { target, tag, mut after, end } = *self;
        let operator = &*target.operator;
        while after < end {
            let reading = async || {
                let before = operator.spool().await?;
                let read = read_commits(operator, &before, after, &operator.mark().await?).await?;
                let spool = operator.spool().await?;
                let is_kept = spool.unbroken().any(|it| it.0 == tag && it.1.stored <= after);
                let read = read.filter(|_| is_kept).ok_or(Error::NotKept)?;
                // The logs may have gone into the spool as they were read.
                Ok((after < before.through || spool.through <= after).then_some(read))
            };
            if let Some((logs, through)) = target.patience.persist(reading).await? {
                // Every reading must find the same.
                visit(merge(logs).await?.into_iter().filter(|it| it.0 <= end).collect())?;
                after = through;
            }
        }
        Ok(())
    }
}
