//! Filling new trees from a table's rows, on every shard at once.
//!
//! The leader samples the table, and divides each new tree into one range of keys for each worker. A worker reads the rows
//! that are dealt to it, and sends each entry to the worker of its range. Each then sorts what it has got, and writes that in
//! order, so that every commit fills whole leaves. The trees are private, so a team that fails just leaves them for others.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidepool_base::{Key, RowBatch, TreeId, planted};
use tidepool_catalog::{Errand, Table};
use tidepool_query::workers::{
    Job, Packet, Team, decode, decode_brief, encode, is_loss, is_overdue,
};
use tidepool_query::{Host, IndexProgress, TableLayout};
use tidepool_types::{Result, SqlError};

use super::filler::{Commits, GENTLE_COMMIT_BYTES, duplicate, is_enough};
use super::rebuild::Recipe;
use super::rows::DealtRows;
use super::sorter::Sorter;
use crate::context::Ddl;

/// A worker is worth having for so many of the table's leaves.
const LEAVES_PER_WORKER: f64 = 24.0;
const SAMPLED_LEAVES_PER_WORKER: u32 = 24;
const SAMPLED_ROWS_PER_LEAF: usize = 12;
const PACKET_BYTES: usize = 32 << 10;
const MOST_TEAMS: usize = 3;
/// A worker's entries for a tree go on the stream with that tree's position.
const NO_MORE_ENTRIES: u32 = u32::MAX;

#[derive(Serialize, Deserialize)]
struct Brief {
    old: Table,
    layout: Arc<TableLayout>,
    recipe: Arc<Recipe>,
    /// Each tree of the new definition, with the first key of each worker but the first.
    trees: Vec<(TreeId, Vec<Key>)>,
}

#[derive(Serialize, Deserialize)]
enum Report {
    Read { rows: u64, bytes: u64 },
    Duplicate { tree: TreeId, key: Key, row: Vec<u8> },
}

impl Ddl<'_> {
    /// How many workers should read a tree. They would not see the transaction's own writes.
    pub(crate) async fn workers_to_read(&self, table: &Table) -> Result<usize> {
        let allowed = self.host.parallelism();
        if allowed.maintenance_workers < 2
            || table.is_temporary()
            || self.session.is_blank_tree(&self.transaction, table.tree)
            || table.trees().any(|it| self.transaction.has_touched(it))
        {
            return Ok(0);
        } else if allowed.is_forced {
            return Ok(allowed.maintenance_workers);
        }
        let sample = Errand::begin(self.transaction.engine())?.sample(table.tree, 4).await?;
        let leaves = sample.iter().map(|it| it.leaves).sum::<f64>() / sample.len() as f64;
        Ok(allowed.maintenance_workers.min((leaves / LEAVES_PER_WORKER) as usize))
    }

    /// Fills the trees of `table` that the recipe makes. If it returns false they are empty, and perhaps others than before.
    pub(super) async fn build_with_workers(
        &mut self,
        (old, table): (&Table, &mut Table),
        (layout, recipe): (&Arc<TableLayout>, &Arc<Recipe>),
        progress: Option<IndexProgress>,
    ) -> Result<bool> {
        let count =
            if recipe.suits_workers(old, layout) { self.workers_to_read(old).await? } else { 0 };
        if count < 2 {
            return Ok(false);
        }
        let mut brief = Brief {
            old: old.clone(),
            layout: layout.clone(),
            recipe: recipe.clone(),
            trees: Vec::new(),
        };
        let dividers = self.choose_dividers(&brief, count).await?;
        for _ in 0..MOST_TEAMS {
            brief.trees = table.trees().zip(dividers.clone()).collect();
            for (_, tree) in table.trees().enumerate().filter(|it| recipe.fills(it.0)) {
                self.session.open_tree(&self.transaction, tree).await?;
            }
            let view = self.transaction.latest_view();
            let outcome = match Team::hire(self.host, &view, Job::Build, &brief, count).await? {
                Some(team) => self.lead_build(&team, progress).await,
                None => Err(SqlError::internal("there are no workers")),
            };
            let error = match outcome {
                Ok(Some(Report::Duplicate { tree, key, row })) => {
                    return Err(duplicate(self, table, recipe.activity(), tree, &key, &row));
                }
                Ok(_) => return Ok(true),
                Err(error) if is_overdue(&error) => return Err(error),
                Err(error) => error,
            };
            self.transaction.catch_breath().await?;
            for (_, tree) in table.trees_mut().enumerate().filter(|it| recipe.fills(it.0)) {
                *tree = self.session.new_tree()?;
            }
            // Only the leader can tell which row's error comes first, and what its client may learn of that.
            if !is_loss(&error) {
                break;
            }
        }
        Ok(false)
    }

    async fn choose_dividers(&mut self, brief: &Brief, workers: usize) -> Result<Vec<Vec<Key>>> {
        let leaves = SAMPLED_LEAVES_PER_WORKER * workers as u32;
        let sample =
            Errand::begin(self.transaction.engine())?.sample(brief.old.tree, leaves).await?;
        let (mut keys, mut values) =
            (vec![Vec::new(); brief.layout.table().trees().count()], Vec::new());
        for leaf in &sample {
            for row in
                leaf.rows.iter().step_by(leaf.rows.len().div_ceil(SAMPLED_ROWS_PER_LEAF).max(1))
            {
                self.transaction.breathe().await?;
                let note = |tree: usize, key: &[u8], _: &[u8]| keys[tree].push(Key::from(key));
                // A worker will meet the same error.
                _ = brief
                    .recipe
                    .follow(self, (&brief.old, &brief.layout), row, &mut values, note)
                    .await;
            }
        }
        let dividers = |mut keys: Vec<Key>| {
            keys.sort_unstable();
            (1..workers)
                .filter_map(|worker| keys.get(worker * keys.len() / workers).cloned())
                .collect()
        };
        Ok(keys.into_iter().map(dividers).collect())
    }

    async fn lead_build(
        &self,
        team: &Team,
        mut progress: Option<IndexProgress>,
    ) -> Result<Option<Report>> {
        while !team.is_finished() {
            match (team.wait().await?.map(|it| decode(&it.bytes)).transpose()?, &mut progress) {
                (found @ Some(Report::Duplicate { .. }), _) => return Ok(found),
                (Some(Report::Read { rows, bytes }), Some(progress)) => {
                    (progress.rows, progress.bytes) =
                        (progress.rows + rows, progress.bytes + bytes);
                    self.host.show_progress(*progress);
                }
                _ => {}
            }
        }
        Ok(None)
    }
}

/// What a worker has been sent.
struct Share {
    sorters: Vec<Sorter>,
    finished_senders: usize,
}

impl Share {
    async fn take_in(&mut self, ddl: &Ddl<'_>, Packet { stream, bytes, .. }: Packet) -> Result<()> {
        if stream == NO_MORE_ENTRIES {
            self.finished_senders += 1;
            return Ok(());
        }
        for (key, row) in decode::<RowBatch>(&bytes)?.iter() {
            ddl.transaction.breathe().await?;
            self.sorters[stream as usize].push(key, row).await?;
        }
        Ok(())
    }

    /// Takes in all that has come, and waits for more while it must.
    async fn receive(
        &mut self,
        ddl: &Ddl<'_>,
        team: &Team,
        must_wait: impl Fn(&Share) -> bool,
    ) -> Result<()> {
        loop {
            let packet = match team.receive() {
                None if must_wait(self) => team.wait().await?,
                None => return Ok(()),
                packet => packet,
            };
            if let Some(packet) = packet {
                self.take_in(ddl, packet).await?;
            }
        }
    }
}

/// A worker's part in [`Job::Build`].
pub async fn build_share(host: &mut dyn Host, team: &Team, brief: &[u8]) -> Result<()> {
    let (Brief { old, layout, recipe, trees }, ddl) = (decode_brief(brief)?, &mut Ddl::new(host));
    let filled = (0..trees.len()).filter(|&it| recipe.fills(it)).count();
    let sorter = |_| Sorter::new(&ddl.transaction, ddl.host).among(filled);
    let mut share = Share { sorters: trees.iter().map(sorter).collect(), finished_senders: 0 };
    let mut outgoing = vec![vec![RowBatch::default(); team.size()]; trees.len()];
    let send = |tree: usize, worker, entries: &mut RowBatch| {
        team.send(worker, tree as u32, encode(&std::mem::take(entries)).expect("it is plain data"));
    };
    let (mut dealt, mut values) = (DealtRows::new(ddl, team, 0, old.tree), Vec::new());
    while let Some(rows) = dealt.next(async |packet| share.take_in(ddl, packet).await).await? {
        for row in rows.iter() {
            let mut has_sent = false;
            let route = |tree: usize, key: &[u8], row: &[u8]| {
                let worker = trees[tree].1.partition_point(|first| **first <= *key);
                let entries = &mut outgoing[tree][worker];
                entries.push(key, row);
                if entries.size_bytes() >= PACKET_BYTES {
                    send(tree, worker, entries);
                    has_sent = true;
                }
            };
            recipe.follow(ddl, (&old, &layout), row, &mut values, route).await?;
            ddl.transaction.breathe().await?;
            if has_sent {
                Box::pin(share.receive(ddl, team, |_| team.is_congested())).await?;
            }
        }
        let read = Report::Read { rows: rows.len() as u64, bytes: rows.size_bytes() as u64 };
        team.send(team.leader(), 0, encode(&read)?);
    }
    for (tree, all) in outgoing.iter_mut().enumerate() {
        all.iter_mut()
            .enumerate()
            .filter(|it| !it.1.is_empty() && (it.0 > 0 || !planted!(builder_keeps_last_entries)))
            .for_each(|(worker, entries)| send(tree, worker, entries));
    }
    (0..team.size()).for_each(|worker| team.send(worker, NO_MORE_ENTRIES, Vec::new()));
    share.receive(ddl, team, |it| it.finished_senders < team.size()).await?;
    for (sorter, (tree, _)) in share.sorters.into_iter().zip(trees) {
        if let Some(duplicate) = write_in_order(ddl, tree, sorter).await? {
            team.send(team.leader(), 0, encode(&duplicate)?);
            break;
        }
    }
    Ok(())
}

/// Equal keys come to one worker, and so are neighbours here.
async fn write_in_order(ddl: &Ddl<'_>, tree: TreeId, sorter: Sorter) -> Result<Option<Report>> {
    let (mut sorted, mut commits) = (sorter.finish().await?, Commits::default());
    let (mut batch, mut last_key) = (RowBatch::default(), None::<Key>);
    let refused = || SqlError::internal("a key of a new tree was taken");
    let mut is_gentle = ddl.transaction.courtesy().is_among_short_transactions();
    while let Some((key, row)) = sorted.first() {
        if last_key.replace(key.into()).is_some_and(|last| *last == *key) {
            return Ok(Some(Report::Duplicate { tree, key: key.into(), row: row.to_vec() }));
        }
        batch.push(key, row);
        sorted.advance().await?;
        ddl.transaction.breathe().await?;
        let bytes = batch.size_bytes();
        if is_enough(&batch)
            || is_gentle && bytes >= GENTLE_COMMIT_BYTES
            || sorted.first().is_none()
        {
            commits.start(ddl, tree, std::mem::take(&mut batch))?;
            let most =
                if sorted.first().is_some() && !is_gentle { Commits::FOR_A_WORKER } else { 0 };
            commits.wait_until_at_most(most).await?.map_or(Ok(()), |_| Err(refused()))?;
            ddl.transaction.courtesy().rest_after_loading(bytes).await;
            is_gentle = ddl.transaction.courtesy().is_among_short_transactions();
        }
    }
    Ok(None)
}
