//! The tables as both sites had them at the failover, from the repository. The deposed site has written over that.

use std::collections::BTreeSet;

use futures_util::TryStreamExt;
use tidepool_base::{Change, Timestamp, TreeId};
use tidepool_server::Piece;
use tidepool_txn::RowKey;

use super::LostOptions;
use crate::Error;
use crate::archive::{Archive, File};
use crate::changes::Changes;
use crate::plan::{Goal, Plan};
use crate::target::{Target, stored_as};

const PLACE_KEY: &[u8] = b"successor's place";

/// The write that notes where a site has read of its successor.
pub(crate) fn note_of_place(archive: &Archive) -> (RowKey, Change) {
    let path = archive.place.strip_prefix("file://").unwrap_or(&archive.place);
    let absolute = std::path::absolute(path).ok().filter(|_| archive.is_directory());
    let place = absolute.as_ref().and_then(|it| it.to_str()).unwrap_or(&archive.place);
    stored_as(PLACE_KEY, Some(&place))
}

pub(super) struct Past {
    archive: Archive,
    goal: Goal,
}

/// Those of some trees.
pub(super) struct PastRows {
    plan: Plan,
    trees: BTreeSet<TreeId>,
}

impl Past {
    pub async fn find(
        target: &Target,
        options: &LostOptions,
        series: String,
        through: Timestamp,
    ) -> Result<Past, Error> {
        let place = match &options.from {
            Some(place) => place.clone(),
            None => target.load::<String>(PLACE_KEY).await?.ok_or(Error::PlaceUnknown)?,
        };
        let archive = Archive::open(&place, &options.key, false)?;
        let series = archive.series(series);
        // The successor's segments may have another key.
        let end_of =
            async |number| Ok::<_, Error>(series.summary(number).await?.map(|it| it.through));
        let (manifests, flaw) = series.manifests().await?;
        for manifest in manifests.into_iter().rev().filter(|it| it.start <= through) {
            let mut first = manifest.first_restorable;
            if end_of(first).await? > Some(through) {
                continue;
            }
            let mut last = series.last_segment(first).await?.unwrap_or(first);
            while first < last {
                let middle = first.midpoint(last);
                match end_of(middle).await? < Some(through) {
                    true => first = middle + 1,
                    false => last = middle,
                }
            }
            let end = series.segment_without_writes(last).await?.end();
            if end.snapshot >= through {
                let goal = Goal { through, ..Goal::new(&series, manifest, last, end) };
                return Ok(Past { archive, goal });
            }
        }
        Err(flaw.unwrap_or(Error::NoPast(place)))
    }

    pub async fn catalog(&self) -> Result<Changes, Error> {
        Ok(self.rows_of(BTreeSet::new()).await?.plan.catalog)
    }

    pub async fn rows_of(&self, trees: BTreeSet<TreeId>) -> Result<PastRows, Error> {
        let choose = |_: &Changes| Ok(trees.clone());
        let plan = Plan::check_trees(&self.archive, self.goal.clone(), Some(choose)).await?;
        Ok(PastRows { plan, trees })
    }
}

impl PastRows {
    /// Visits writes that make them from nothing. Among those are the intents of transactions that had not ended.
    pub async fn replay(&self, mut visit: impl FnMut(RowKey, Change)) -> Result<(), Error> {
        let PastRows { plan, trees } = self;
        for &number in &plan.row_files {
            let file = File::Rows { base: plan.goal.manifest.base, number };
            let pieces: Vec<Piece> = plan.series.read(file).await?;
            for Piece { tree, rows, .. } in pieces.iter().filter(|it| trees.contains(&it.tree)) {
                for (key, row) in rows.iter() {
                    let covered = plan.outcomes.settle(Some(row));
                    let intents = covered.intents.iter().map(|it| it.encode());
                    for row in covered.row.map(Into::into).into_iter().chain(intents) {
                        visit(RowKey { tree: *tree, key: key.into() }, Change::Put(row));
                    }
                }
            }
        }
        let mut segments = Box::pin(plan.segments());
        while let Some((number, segment)) = segments.try_next().await? {
            let writes = plan.writes(number, segment).filter(|it| trees.contains(&it.0.tree));
            writes.for_each(|(row, change)| visit(row, change));
        }
        Ok(())
    }
}
