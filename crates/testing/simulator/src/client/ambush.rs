//! Faults that strike at one point of one transaction, which faults at random seldom hit. The
//! client itself springs them. They come last in a run, so that what goes before stays as it was.

use std::time::Duration;

use tidepool_base::{Change, Field, Incarnation, PageId};
use tidepool_btree::FIRST_LEAF;
use tidepool_txn::{
    Commit, LockMode, Premise, Request, TableLock, TableLockMode, WaitPolicy, Write,
};

use super::Client;
use super::schema::ACCOUNTS;
use super::transaction::{Stop, Transaction};
use crate::network::{Place, Route};
use crate::tasks::{Handle, TaskId};
use crate::time::{millis, seconds};
use crate::world::{Input, World};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ambush {
    /// Its node is cut off with pages to write, and it goes on as soon as that has been evicted.
    Outstay,
    /// Its commit closed a table lock, and waits for the log through an eviction and a join.
    TableLockAcrossEras,
    /// Its node leaves just as it lets go of a row whose page has split many times.
    LeaveBehindSplits,
    /// It waits for a row that another, which waits for it, is giving back over a slow link.
    SlowRelease,
    /// All nodes die at the instant when a dead node's log is retired, before any can delete it.
    OrphanLog,
    /// A node that has its lease gives its incarnation up, while its threads are slow to hear of it.
    Surrender,
    /// See `undercut.rs`. It is gentle, and drawn apart from the others.
    Undercut,
    /// See `overtake.rs`. It is gentle too.
    Overtake,
    /// It ends while its locks are being taken again, of which it has more than one batch starts.
    EndInRelock,
    /// It asks a coordinator that has just died for an early timestamp, to write on a quiet page.
    AskTheDead,
    /// See `handover.rs`. The first is gentle.
    SlowHandover,
    HandoverToTheDead,
    /// See `waivers.rs`. It is gentle, but for a storm.
    Recall,
    /// See `replays.rs`.
    RefillEmptiedRange,
    LosePage,
    LosePageInSql,
    /// These two are for clients that speak SQL. See `sql/ambush.rs`.
    StrandChain,
    OutstayInSql,
    WakeFrozen,
}

impl Ambush {
    pub const HARSH: [Ambush; 4] = [
        Ambush::Outstay,
        Ambush::TableLockAcrossEras,
        Ambush::LeaveBehindSplits,
        Ambush::SlowRelease,
    ];
}

const MANY_LOCKS: usize = 10_000;
const POLL: Duration = millis(1);
const PATIENCE: Duration = seconds(4);

impl Client {
    pub async fn lay(mut self, ambush: Ambush) {
        self.world.with(World::start_rush);
        self.transact(async |transaction| {
            transaction.patient = true;
            match ambush {
                Ambush::Outstay => transaction.outstay().await,
                Ambush::TableLockAcrossEras => transaction.hold_table_lock_across_eras().await,
                Ambush::LeaveBehindSplits => transaction.leave_behind_splits().await,
                Ambush::SlowRelease => transaction.meet_slow_release().await,
                Ambush::OrphanLog => transaction.client.orphan_log().await,
                Ambush::Surrender => transaction.client.surrender().await,
                Ambush::Undercut => transaction.client.undercut_in_every_way().await,
                Ambush::Overtake => transaction.client.overtake_in_every_way().await,
                Ambush::EndInRelock => transaction.end_in_relock().await,
                Ambush::AskTheDead => transaction.ask_the_dead().await,
                Ambush::SlowHandover => transaction.hand_over_slowly(false).await,
                Ambush::HandoverToTheDead => transaction.hand_over_slowly(true).await,
                Ambush::Recall => transaction.client.recall_in_every_way().await,
                Ambush::RefillEmptiedRange | Ambush::LosePage | Ambush::LosePageInSql => {
                    unreachable!("it outlives its node")
                }
                Ambush::StrandChain | Ambush::OutstayInSql | Ambush::WakeFrozen => {
                    unreachable!("it takes SQL")
                }
            }
        })
        .await;
    }

    async fn surrender(&mut self) -> Result<(), Stop> {
        self.world.with(|world| world.deliver(self.process, Input::Surrender));
        self.world.sleep(millis(200)).await;
        Ok(())
    }

    async fn orphan_log(&mut self) -> Result<(), Stop> {
        let (world, other) = (self.world.clone(), self.any_other_node()?);
        let victim = world.with(|world| world.incarnation_in(other)).ok_or(Stop::GaveUp)?;
        until(&world, |world| {
            let log = world.history.log(victim);
            log.trimmed_before < log.durable_end
        })
        .await;
        world.with(|world| world.crash_node(other));
        await_eviction(&world, victim).await;
        let deadline = world.now() + PATIENCE;
        while world.with(|it| it.membership.view.former.contains(&victim)) && world.now() < deadline
        {
            world.with(|world| world.membership.watchers.push(world.tasks.current));
            world.wait(deadline).await;
        }
        world.with(|world| world.running_nodes().into_iter().for_each(|it| world.crash_node(it)));
        Ok(())
    }

    pub(super) fn any_other_node(&mut self) -> Result<usize, Stop> {
        let mut others = self.world.with(|world| world.staying_nodes());
        others.retain(|&other| other != self.process);
        self.random.pick_any(&others).ok_or(Stop::GaveUp)
    }

    /// Has a client of another process make one request, as a transaction of its own.
    pub(super) fn accomplice_asks(&self, process: usize, request: Request) -> TaskId {
        self.accomplice(process, async move |client| {
            let ask = async |transaction: &mut Transaction| {
                transaction.patient = true;
                transaction.ask(request).await.map(drop)
            };
            client.transact(ask).await;
        })
    }

    /// Runs `body` in a client of another process.
    pub(super) fn accomplice(
        &self,
        process: usize,
        body: impl AsyncFnOnce(&mut Client) + 'static,
    ) -> TaskId {
        let mut client = Client::new(self.world.clone(), process);
        self.world.spawn(Some(process), async move { body(&mut client).await })
    }
}

impl Transaction<'_> {
    async fn outstay(&mut self) -> Result<(), Stop> {
        let (world, process) = (self.client.world.clone(), self.client.process);
        let me = world.with(|world| world.incarnation_in(process)).ok_or(Stop::GaveUp)?;
        let row = self.client.workload.key(ACCOUNTS, &[0]);
        self.lock(std::slice::from_ref(&row), LockMode::KeyShare).await?;
        let commits = self.client.random.percent(66);
        if commits && self.client.random.percent(50) {
            self.write_a_new_tree().await?;
        }

        until(&world, |world| world.stored_pages.is_writing(me)).await;
        world.sleep(self.client.random.up_to(world.with(|it| 2 * it.shape.network.usual))).await;
        let routes = world.with(|world| world.cut_off(process));

        await_eviction(&world, me).await;
        let outcome = match commits {
            true => self.commit().await,
            false => self.ask(Request::ReadLatest(row)).await.map(drop),
        };
        world.sleep(self.client.random.up_to(millis(300))).await;
        world.with(|world| routes.iter().for_each(|&route| world.mend(route, false)));
        outcome
    }

    /// The row is locked at once, so the commit will need no one but the coordinator.
    async fn write_a_new_tree(&mut self) -> Result<(), Stop> {
        let tree = self.new_tree()?;
        let row = self.client.workload.key(tree, &[0]);
        self.lock(std::slice::from_ref(&row), LockMode::Update).await?;
        let change = Change::Put(self.client.workload.row(&mut self.client.random, &[]));
        self.write(row, change, Premise::Held);
        Ok(())
    }

    async fn hold_table_lock_across_eras(&mut self) -> Result<(), Stop> {
        let (world, other) = (self.client.world.clone(), self.client.any_other_node()?);
        let victim = world.with(|world| world.incarnation_in(other)).ok_or(Stop::GaveUp)?;
        let table_lock = TableLock { space: 0, id: 0 };
        self.ask(Request::TableLock { table_lock, mode: TableLockMode::Exclusive, wait: true })
            .await?;
        self.write_a_new_tree().await?;

        let saboteur = world.clone();
        world.with(|world| world.stall_syncs(true));
        world.spawn(None, async move {
            saboteur.sleep(millis(50)).await;
            saboteur.with(|world| world.crash_node(other));
            await_eviction(&saboteur, victim).await;
            let epoch = saboteur.with(|world| world.membership.view.epoch);
            saboteur.sleep(millis(150)).await;
            saboteur.boot_node(other);
            until(&saboteur, |world| world.membership.view.epoch > epoch).await;
            saboteur.sleep(millis(150)).await;
            saboteur.with(|world| world.stall_syncs(false));
        });
        self.commit().await
    }

    async fn leave_behind_splits(&mut self) -> Result<(), Stop> {
        let (world, other) = (self.client.world.clone(), self.client.any_other_node()?);
        let tree = self.new_tree()?;
        let last = self.client.workload.key(tree, &[usize::MAX >> 40]);
        let (mode, wait) = (LockMode::Update, WaitPolicy::Wait);
        self.ask(Request::Lock { rows: vec![last], mode, wait }).await?;

        let filler = vec![b'#'; world.with(|world| world.shape.node.cache.page_bytes) / 2];
        let fill = async move |client: &mut Client| {
            for number in 0..80 {
                let insert = async |transaction: &mut Transaction| {
                    let Client { workload, random, .. } = &mut *transaction.client;
                    let row = workload.row(random, &[Field::Bytes(&filler)]);
                    let key = workload.key(tree, &[number]);
                    transaction.patient = true;
                    transaction.write(key, Change::Put(row), Premise::Absent);
                    transaction.commit().await
                };
                client.transact(insert).await;
            }
        };
        world.join(&[self.client.accomplice(other, fill)]).await;

        // The transaction ends when this returns, as all do whose node is drained.
        world.with(|world| world.start_leaving(self.client.process));
        world.sleep(self.client.random.millis(100..=1500)).await;
        Ok(())
    }

    async fn end_in_relock(&mut self) -> Result<(), Stop> {
        let (world, other) = (self.client.world.clone(), self.client.any_other_node()?);
        let victim = world.with(|world| world.incarnation_in(other)).ok_or(Stop::GaveUp)?;
        let (tree, process) = (self.new_tree()?, self.client.process);
        let rows = Vec::from_iter((0..MANY_LOCKS).map(|it| self.client.workload.key(tree, &[it])));
        self.ask(Request::Lock { rows, mode: LockMode::Share, wait: WaitPolicy::Wait }).await?;

        let retaken = |world: &mut World| -> u64 {
            world.nodes[process].shards().iter().map(|it| it.metrics().retaken_locks).sum()
        };
        let all = world.with(retaken) + MANY_LOCKS as u64;
        world.with(|world| world.crash_node(other));
        await_eviction(&world, victim).await;
        let deadline = world.now() + millis(500);
        while world.with(retaken) < all && world.now() < deadline {
            world.sleep(Duration::from_micros(20)).await;
        }
        Ok(())
    }

    async fn ask_the_dead(&mut self) -> Result<(), Stop> {
        let (world, tree) = (self.client.world.clone(), self.new_tree()?);
        let row = self.client.workload.key(tree, &[0]);
        self.ask(Request::ReadLatest(row.clone())).await?;
        let coordinator = world.with(|world| world.oldest_node());
        let coordinator =
            coordinator.filter(|&it| it != self.client.process).ok_or(Stop::GaveUp)?;
        world.with(|world| world.crash_node(coordinator));
        let change = Change::Put(self.client.workload.row(&mut self.client.random, &[]));
        let writes = vec![Write { row, change, claim: Premise::Any }];
        self.ask(Request::Commit(Commit { writes, ..Commit::default() })).await.map(drop)
    }

    async fn meet_slow_release(&mut self) -> Result<(), Stop> {
        let (world, other) = (self.client.world.clone(), self.client.any_other_node()?);
        let trees = [self.new_tree()?, self.new_tree()?];
        let rows = trees.map(|tree| self.client.workload.key(tree, &[0]));
        let lock = |rows: &[_]| Request::Lock {
            rows: rows.to_vec(),
            mode: LockMode::Update,
            wait: WaitPolicy::Wait,
        };
        self.ask(lock(&rows[..1])).await?;
        self.ask(Request::ReadLatest(rows[1].clone())).await?;
        let page = PageId { tree: trees[1], number: FIRST_LEAF };
        let (owner, _) = world.with(|world| world.owner_of(page)).ok_or(Stop::GaveUp)?;

        let route = Route { from: Place::Node(other), to: Place::Node(owner) };
        let delay = world.with(|world| 8 * world.shape.node.round_interval);
        world.with(|world| world.network.set_extra_delay(route, delay));
        self.client.accomplice_asks(other, lock(&rows));
        until(&world, |world| world.owner_of(page).is_some_and(|(_, is_locked)| is_locked)).await;
        let outcome = self.ask(lock(&rows[1..])).await;
        world.with(|world| world.network.set_extra_delay(route, Duration::ZERO));
        outcome.map(drop)
    }
}

impl World {
    /// The process, and whether a row of the page is locked for writing.
    pub(super) fn owner_of(&self, page: PageId) -> Option<(usize, bool)> {
        self.nodes.iter().enumerate().find_map(|(process, it)| {
            let held = it.node()?.held_pages().find(|held| held.page == page && !held.is_copy)?;
            Some((process, held.has_writers))
        })
    }

    /// From all others, both ways. Returns the routes to mend.
    pub fn cut_off(&mut self, process: usize) -> Vec<Route> {
        let from = Place::Node(process);
        let outward =
            self.places().into_iter().filter(|&to| to != from).map(|to| Route { from, to });
        let routes: Vec<Route> = outward.flat_map(|route| [route, route.reversed()]).collect();
        routes.iter().for_each(|&route| self.network.cut(route));
        routes
    }

    /// Leases are renewed meanwhile, but no commit ends.
    pub(super) fn stall_syncs(&mut self, is_stalled: bool) {
        self.ideal_storage.stalled = is_stalled;
        let extra = if is_stalled { seconds(2) } else { Duration::ZERO };
        self.stores.iter_mut().for_each(|store| store.extra_sync_time = extra);
    }
}

pub async fn await_eviction(world: &Handle, node: Incarnation) {
    until(world, |world| !world.membership.has(node)).await;
}

/// Gives up in the end: an ambush that can't be sprung proves nothing, and harms nothing.
pub async fn until(world: &Handle, condition: impl Fn(&mut World) -> bool) {
    let deadline = world.now() + PATIENCE;
    while !world.with(&condition) && world.now() < deadline {
        world.sleep(POLL).await;
    }
}
