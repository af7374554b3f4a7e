//! An ambush for early timestamps. A commit on a quiet page gets its timestamp at once, but its
//! claim travels slowly. Meanwhile another client uses the row, and the commit must not slip in
//! below that.

use std::time::Duration;

use tidepool_base::{Change, PageId};
use tidepool_btree::FIRST_LEAF;
use tidepool_txn::{Commit, LockMode, Premise, Request, RowKey, Write};

use super::Client;
use super::transaction::{Stop, Transaction};
use crate::network::{Place, Route};

/// Enough for a page's owner to hand out a copy.
const READS_FOR_A_COPY: usize = 40;

/// What the other client does in the meantime.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Meanwhile {
    Reads,
    /// The commit inserts the row.
    Deletes,
    /// The commit deletes the row.
    Requires,
    /// It has held the row's lock since long before.
    Commits,
    /// It is the answer that is slow, and the watermark moves on.
    Nothing,
}

impl Client {
    pub(super) async fn undercut_in_every_way(&mut self) -> Result<(), Stop> {
        use Meanwhile::*;
        for meanwhile in [Reads, Deletes, Requires, Commits, Nothing] {
            self.transact(async |transaction| transaction.be_undercut(meanwhile).await).await;
        }
        Ok(())
    }
}

impl Transaction<'_> {
    async fn be_undercut(&mut self, meanwhile: Meanwhile) -> Result<(), Stop> {
        self.patient = true;
        let (world, other) = (self.client.world.clone(), self.client.any_other_node()?);
        let trees = [self.new_tree()?, self.new_tree()?];
        let [row, elsewhere] = trees.map(|tree| self.client.workload.key(tree, &[0]));
        let [first, second] =
            [(); 2].map(|()| Change::Put(self.client.workload.row(&mut self.client.random, &[])));

        // Both nodes learn their routes, and then the page rests until it is quiet.
        self.ask(Request::ReadLatest(elsewhere.clone())).await?;
        let peek = Request::ReadLatest(row.clone());
        self.ask_apart(other, peek.clone()).await;
        if meanwhile == Meanwhile::Reads {
            for _ in 0..READS_FOR_A_COPY {
                self.ask(peek.clone()).await?;
            }
        } else {
            let insert = commit_of(&row, first.clone(), Premise::Any);
            self.ask_apart(self.client.process, insert).await;
        }
        if meanwhile == Meanwhile::Commits {
            self.lock(std::slice::from_ref(&row), LockMode::Share).await?;
        }
        let round = world.with(|world| world.shape.node.round_interval);
        world.sleep(6 * round).await;

        let page = PageId { tree: row.tree, number: FIRST_LEAF };
        let (owner, _) = world.with(|world| world.owner_of(page)).ok_or(Stop::GaveUp)?;
        let outward = Route { from: Place::Node(other), to: Place::Node(owner) };
        let (route, delay) = match meanwhile {
            Meanwhile::Nothing => (outward.reversed(), 6 * round),
            _ => (outward, round / 2 + self.client.random.up_to(round)),
        };
        world.with(|world| world.network.set_extra_delay(route, delay));
        let commit = match meanwhile {
            Meanwhile::Deletes => commit_of(&row, second, Premise::Absent),
            Meanwhile::Requires => commit_of(&row, Change::Delete, Premise::Any),
            _ => commit_of(&row, second, Premise::Any),
        };
        let slow = self.client.accomplice_asks(other, commit);
        world.sleep(world.with(|world| 2 * world.shape.network.usual + world.shape.batching)).await;

        let outcome = self.use_row(meanwhile, row, elsewhere, first).await;
        world.sleep(round).await;
        world.with(|world| world.network.set_extra_delay(route, Duration::ZERO));
        if outcome.is_ok() {
            world.join(&[slow]).await;
        }
        outcome
    }

    async fn use_row(
        &mut self,
        meanwhile: Meanwhile,
        row: RowKey,
        elsewhere: RowKey,
        change: Change,
    ) -> Result<(), Stop> {
        match meanwhile {
            Meanwhile::Reads => {
                let snapshot = self.snapshot().await?;
                self.ask(Request::Read { rows: vec![row], snapshot, is_guess: false }).await?;
            }
            Meanwhile::Deletes => self.write(row, Change::Delete, Premise::Any),
            Meanwhile::Requires => {
                self.pending.required = vec![row];
                self.write(elsewhere, change, Premise::Any);
            }
            Meanwhile::Commits => self.write(elsewhere, change, Premise::Any),
            Meanwhile::Nothing => {}
        }
        self.commit().await
    }

    async fn ask_apart(&mut self, process: usize, request: Request) {
        self.client.world.join(&[self.client.accomplice_asks(process, request)]).await;
    }
}

fn commit_of(row: &RowKey, change: Change, claim: Premise) -> Request {
    let write = Write { row: row.clone(), change, claim };
    Request::Commit(Commit { writes: vec![write], ..Commit::default() })
}
