//! Restoring a base: its rows are made into pages here, and written straight to the stores.
//!
//! No node takes part, and nothing is logged. README.md says why that is safe.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures_util::{StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use tidepool_base::storage::{StorageCommand, StorageEvent, StoredPage};
use tidepool_base::{KeyRange, PageId, TreeId};
use tidepool_btree::{Blueprint, FIRST_LEAF, Page, ROOT};
use tidepool_catalog::{GARBAGE, listed_tree};
use tidepool_server::{Piece, StoreLinks};

use crate::Error;
use crate::archive::{File, aside};
use crate::large::Outcomes;
use crate::patience::USUAL_PATIENCE;
use crate::plan::Plan;
use crate::target::{Lane, Target};

pub(crate) type Blueprints = BTreeMap<TreeId, Blueprint>;
type Images = Vec<(PageId, bytes::Bytes)>;

/// Files that an earlier run has finished are passed over.
pub(crate) async fn write(
    target: &Target,
    plan: &Plan,
    jobs: usize,
    progress: &ProgressBar,
) -> Result<(), Error> {
    let (files, taken) = (plan.row_files.iter().copied(), target.taken_lanes().await?);
    if taken.contains(&Lane::Trees.key()) {
        progress.inc(files.len() as u64);
        return Ok(());
    }
    expect_no_other_writer(target, &plan.blueprints, false).await?;

    let idle = RefCell::new(Vec::new());
    let write_file = async |number| {
        if !taken.contains(&Lane::Rows(number).key()) {
            let writer = idle.borrow_mut().pop().unwrap_or_else(|| Writer::new(target));
            let (series, blueprints) = (plan.series.clone(), Arc::clone(&plan.blueprints));
            let outcomes = Arc::clone(&plan.outcomes);
            let file = File::Rows { base: plan.goal.manifest.base, number };
            let reading = tokio::spawn(async move {
                let images =
                    series.read_with(file, move |it| images_of(&blueprints, &outcomes, it)).await?;
                images.ok_or_else(|| series.damaged(file, "has rows out of order"))
            });
            let writer = writer.write(target, reading.await.expect("it does not panic")?).await?;
            idle.borrow_mut().push(writer);
            target.apply(Lane::Rows(number), 1, Vec::new()).await?;
        }
        progress.inc(1);
        Ok::<(), Error>(())
    };
    stream::iter(files).map(write_file).buffer_unordered(jobs).try_collect::<()>().await?;

    let blueprints = Arc::clone(&plan.blueprints);
    let upper = aside(move || {
        blueprints.iter().flat_map(|(&tree, it)| encode(tree, it.upper_pages())).collect()
    });
    Writer::new(target).write(target, upper.await).await?;
    expect_no_other_writer(target, &plan.blueprints, true).await?;
    target.apply(Lane::Trees, 1, Vec::new()).await.map(drop)
}

struct Writer {
    stores: StoreLinks,
    lane: Lane,
    turns: u64,
}

impl Writer {
    fn new(target: &Target) -> Writer {
        Writer { stores: target.connect_to_stores(), lane: Lane::Writer(rand::random()), turns: 0 }
    }

    /// After this, a cluster that lacks the pages takes no turn of this run. If its disks are put back before the
    /// writer's own turn, the stores have restarted, and if afterwards, that turn is missing from the basis.
    async fn write(mut self, target: &Target, images: Images) -> Result<Writer, Error> {
        let Some(&(last, _)) = images.last() else { return Ok(self) };
        loop {
            let images = images.clone();
            let writing =
                tokio::spawn(async move { self.stores.write_pages(images).await.map(|()| self) });
            self = writing.await.expect("it does not panic")?;
            self.turns += 1;
            target.apply(self.lane, self.turns, Vec::new()).await?;
            if !self.stores.may_have_restarted(last).await? {
                return Ok(self);
            }
        }
    }
}

fn images_of(blueprints: &Blueprints, outcomes: &Outcomes, pieces: Vec<Piece>) -> Option<Images> {
    let mut images = Images::new();
    for Piece { tree, rows, .. } in pieces {
        if let Some(blueprint) = blueprints.get(&tree).filter(|_| !rows.is_empty()) {
            let mut pages = blueprint.pages_of(&rows)?;
            pages.iter_mut().for_each(|(_, page)| outcomes.resolve(page));
            images.extend(encode(tree, pages));
        }
    }
    Some(images)
}

fn encode(tree: TreeId, pages: Vec<(u64, Page)>) -> impl Iterator<Item = (PageId, bytes::Bytes)> {
    pages.into_iter().map(move |(number, mut it)| (PageId { tree, number }, it.take_image().into()))
}

/// A cluster with an empty catalog may still have had a tree, whose id may be one of the backup's. The
/// stores would then pass over our pages, and acknowledge them all the same.
async fn expect_no_other_writer(
    target: &Target,
    blueprints: &Blueprints,
    is_written: bool,
) -> Result<(), Error> {
    let listed = target.read(GARBAGE, KeyRange::default()).await?;
    let listed: BTreeSet<_> = listed.iter().filter_map(|(key, _)| listed_tree(key)).collect();
    let mut stores = target.connect_to_stores();
    for &tree in blueprints.keys() {
        for number in [ROOT, FIRST_LEAF] {
            stores.command(StorageCommand::ReadPage { page: PageId { tree, number } });
        }
    }
    for _ in 0..2 * blueprints.len() {
        let StorageEvent::PageRead { page, stored } = stores.next_event(USUAL_PATIENCE).await?
        else {
            unreachable!("only reads were asked for")
        };
        let is_ours = match stored {
            StoredPage::Present { version, .. } => version.epoch == StoreLinks::EPOCH,
            StoredPage::Absent => !is_written,
            StoredPage::Dropped => false,
        };
        if !is_ours || listed.contains(&page.tree) {
            // Another run may have got as far as the log, which nodes write to these pages.
            let is_overtaken = target.taken_lanes().await?.contains(&Lane::Trees.key());
            return if is_overtaken { Ok(()) } else { Err(Error::NotEmpty) };
        }
    }
    Ok(())
}
