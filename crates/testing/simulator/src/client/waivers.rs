//! An ambush for claims that are waived. A tree is written until its claims are, and is then read while an install is slow.

use std::time::Duration;

use tidepool_base::{Change, KeyRange, TreeId};
use tidepool_txn::{Commit, LockMode, Premise, Request, RowKey, Scan, Write};

use super::Client;
use super::ambush::until;
use super::transaction::{Stop, Transaction};
use crate::network::{Place, Route};
use crate::tasks::TaskId;
use crate::time::millis;
use crate::world::World;

const MOST_ROUNDS_TO_WAIVE: usize = 40;
const KEYS: usize = 3;
/// More than the claims of any commit that waives some.
const BATCH_ROWS: usize = 140;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Recall {
    AfterCommit,
    /// The commit waits for a row that the reader holds.
    AmidClaims,
    /// The commit has a run of inserts that meets an older row, and so becomes a claim for each.
    AmidBatch,
    /// The commit waits for the log, and a node begins to leave.
    ByEpoch,
}

impl Client {
    pub(super) async fn recall_in_every_way(&mut self) -> Result<(), Stop> {
        for recall in [Recall::AfterCommit, Recall::AmidClaims, Recall::AmidBatch, Recall::ByEpoch]
        {
            self.transact(async |transaction| transaction.recall_waiver(recall).await).await;
        }
        Ok(())
    }

    fn write_blindly(&mut self, process: usize, rows: impl IntoIterator<Item = RowKey>) -> TaskId {
        let write = |row| {
            let change = Change::Put(self.workload.row(&mut self.random, &[]));
            Write { row, change, claim: Premise::Any }
        };
        let writes = rows.into_iter().map(write).collect();
        self.accomplice_asks(process, Request::Commit(Commit { writes, ..Commit::default() }))
    }
}

impl Transaction<'_> {
    async fn recall_waiver(&mut self, recall: Recall) -> Result<(), Stop> {
        self.patient = true;
        let (world, writer) = (self.client.world.clone(), self.client.any_other_node()?);
        let (tree, me) = (self.waive_claims_in_new_tree(writer).await?, self.client.process);
        let entry = self.client.workload.key(tree, &[KEYS]);
        let round = world.with(|world| world.shape.node.round_interval);
        let set_delay = |delay| {
            let from = Place::Node(writer);
            for to in world
                .with(|world| world.staying_nodes())
                .into_iter()
                .map(Place::Node)
                .filter(|&to| to != from)
            {
                world.with(|world| world.network.set_extra_delay(Route { from, to }, delay));
            }
        };
        let commit = match recall {
            Recall::AfterCommit => self.client.write_blindly(writer, [entry]),
            Recall::AmidClaims => {
                let other_tree = self.new_tree()?;
                let row = self.client.workload.key(other_tree, &[0]);
                self.lock(std::slice::from_ref(&row), LockMode::Update).await?;
                let commit = self.client.write_blindly(writer, [row.clone(), entry]);
                world.sleep(round).await;
                self.read_all(tree).await?;
                self.ask(Request::Unlock(vec![row])).await?;
                commit
            }
            Recall::AmidBatch => {
                let other_tree = self.new_tree()?;
                let rows = (0..BATCH_ROWS).map(|it| self.client.workload.key(other_tree, &[it]));
                let mut rows = Vec::from_iter(rows.chain([entry]));
                world.join(&[self.client.write_blindly(me, [rows.remove(1)])]).await;
                set_delay(millis(30));
                let commit = self.client.write_blindly(writer, rows);
                // Each wave of its claims takes one delay, and the recall may fall into any.
                world.sleep(self.client.random.millis(20..=100)).await;
                self.read_all(tree).await.inspect_err(|_| set_delay(Duration::ZERO))?;
                commit
            }
            Recall::ByEpoch => {
                let mut others = world.with(|world| world.staying_nodes());
                others.retain(|it| {
                    ![me, writer].contains(it)
                        && world.with(|it| it.shape.weather == crate::shape::Weather::Stormy)
                });
                let leaver = self.client.random.pick_any(&others).ok_or(Stop::GaveUp)?;
                world.with(|world| world.stall_syncs(true));
                let commit = self.client.write_blindly(writer, [entry]);
                let healer = world.clone();
                world.spawn(None, async move {
                    healer.sleep(millis(400)).await;
                    healer.with(|world| world.stall_syncs(false));
                });
                world.sleep(round).await;
                let epoch = world.with(|world| world.membership.view.epoch);
                world.with(|world| world.start_leaving(leaver));
                until(&world, |world| world.membership.view.epoch > epoch).await;
                self.read_all(tree).await?;
                commit
            }
        };
        set_delay(millis(30));
        world.join(&[commit]).await;
        set_delay(Duration::ZERO);
        self.read_all(tree).await
    }

    async fn waive_claims_in_new_tree(&mut self, writer: usize) -> Result<TreeId, Stop> {
        let (world, tree, me) = (self.client.world.clone(), self.new_tree()?, self.client.process);
        let waived = |world: &mut World| -> u64 {
            world.nodes[writer].shards().iter().map(|it| it.metrics().waived_claims).sum()
        };
        let before = world.with(waived);
        for number in 0..MOST_ROUNDS_TO_WAIVE {
            let entry = self.client.workload.key(tree, &[number % KEYS]);
            world.join(&[self.client.write_blindly([me, writer][number % 2], [entry])]).await;
            world.sleep(world.with(|world| world.shape.node.round_interval)).await;
            if world.with(waived) > before {
                return Ok(tree);
            }
        }
        Err(Stop::GaveUp)
    }

    async fn read_all(&mut self, tree: TreeId) -> Result<(), Stop> {
        let snapshot = self.snapshot().await?;
        self.scan(Scan::plain(tree, KeyRange::default(), snapshot, 100), usize::MAX).await.map(drop)
    }
}
