//! Ambushes for a replay. Each brings a tree into a rare state, and kills nodes that have its pages.
//!
//! Their client belongs to no process, and has accomplices make its requests.

use std::ops::Range;
use std::time::Duration;

use tidepool_base::{Change, Field, PageId, TreeId};
use tidepool_txn::{Commit, Premise, Request, Write};

use super::Client;
use super::ambush::until;
use super::transaction::Stop;
use crate::program::ANY_THREAD;
use crate::time::millis;
use crate::world::{Input, World};

/// About three fit on a leaf.
const ROWS: usize = 30;
/// For the recovery that follows a lost page's return, and for a client that pauses before it hears of the loss.
const RETURN: Duration = Duration::from_secs(5);

impl Client {
    /// A row goes into the range of retired leaves, and later their heir deletes one of its own. The heir is stored with
    /// neither, and after the death it is read well before that range is.
    pub async fn refill_emptied_range(mut self) -> Result<(), Stop> {
        let (world, tree) = (self.world.clone(), self.fill_new_tree().await?);
        let pages = world.with(|world| world.pages_of(|it| it == tree));
        self.write_rows(tree, 6..ROWS - 6, false).await;
        until(&world, |world| pages.iter().any(|it| world.stored_pages.is_retired(it.1))).await;
        self.write_rows(tree, ROWS / 2..ROWS / 2 + 1, true).await;
        self.write_rows(tree, 5..6, false).await;
        let running = world.with(|world| world.running_nodes());
        running.iter().for_each(|&process| world.with(|world| world.crash_node(process)));
        running.iter().for_each(|&process| world.boot_node(process));
        self.await_service().await;
        self.read_row(tree, 5).await;
        world.sleep(self.random.millis(300..=800)).await;
        self.read_row(tree, ROWS / 2).await;
        Ok(())
    }

    /// The stores say that a page with a logged write is lost, and later have it after all.
    pub async fn lose_page(mut self) -> Result<(), Stop> {
        let (world, tree) = (self.world.clone(), self.fill_new_tree().await?);
        world.sleep(self.random.millis(0..=2500)).await;
        for _ in 0..8 {
            let number = self.random.below(ROWS + 5);
            let is_put = self.random.percent(50);
            self.write_rows(tree, number..number + 1, is_put).await;
        }
        let pages = world.with(|world| world.pages_of(|it| it == tree));
        let (_, page) = self.random.pick_any(&pages).ok_or(Stop::GaveUp)?;
        let (victim, _) = self.random.pick(&pages);
        let time = self.hide_page(page);
        world.with(|world| world.crash_node(victim));
        world.sleep(self.random.up_to(millis(800))).await;
        world.boot_node(victim);
        for _ in 0..8 {
            world.sleep(self.random.up_to(time / 4)).await;
            let number = self.random.below(ROWS + 5);
            match self.random.percent(50) {
                true => self.read_row(tree, number).await,
                false => self.write_rows(tree, number..number + 1, true).await,
            }
        }
        world.sleep(time).await;
        Ok(())
    }

    /// The same, for a page of whichever table or index the clients of SQL are using.
    pub async fn lose_page_in_sql(mut self) -> Result<(), Stop> {
        let world = self.world.clone();
        world.with(World::start_rush);
        world.sleep(self.random.millis(5..=100)).await;
        let pages = world.with(|world| world.pages_of(|tree| tree >= TreeId::FIRST_UNRESERVED));
        let (owner, page) = self.random.pick_any(&pages).ok_or(Stop::GaveUp)?;
        let time = self.hide_page(page);
        world.with(|world| world.crash_node(owner));
        // The last two see the recovery that follows the page's return.
        for _ in 0..6 {
            world.sleep(time / 4).await;
            world.with(World::start_rush);
        }
        Ok(())
    }

    /// Returns for how long.
    fn hide_page(&mut self, page: PageId) -> Duration {
        let (world, time) = (self.world.clone(), self.random.millis(1500..=3500));
        self.world.spawn(None, async move {
            let end = world.now() + time;
            world.with(|world| {
                world.history.lost_page = Some((page.tree, world.now()..end + RETURN));
                world.ideal_storage.lost = Some(page);
            });
            while world.now() < end {
                world.with(|world| world.tell_of_lost_page(page));
                world.sleep(Duration::from_micros(500)).await;
            }
            world.with(|world| world.ideal_storage.lost = None);
        });
        time
    }

    async fn fill_new_tree(&mut self) -> Result<TreeId, Stop> {
        let tree =
            self.world.with(|world| world.engine(self.process, |it, _| it.new_tree(ANY_THREAD)));
        let tree = tree.ok_or(Stop::GaveUp)?.map_err(Stop::Failed)?;
        self.write_rows(tree, 0..ROWS, true).await;
        self.world.sleep(millis(100)).await;
        Ok(tree)
    }

    async fn write_rows(&mut self, tree: TreeId, numbers: Range<usize>, is_put: bool) {
        let filler = vec![b'#'; self.world.with(|world| world.shape.node.cache.page_bytes) / 4];
        let write = |number| {
            let change = match is_put {
                true => Change::Put(self.workload.row(&mut self.random, &[Field::Bytes(&filler)])),
                false => Change::Delete,
            };
            Write { row: self.workload.key(tree, &[number]), change, claim: Premise::Any }
        };
        let writes = numbers.map(write).collect();
        self.have_asked(Request::Commit(Commit { writes, ..Commit::default() })).await;
    }

    async fn read_row(&mut self, tree: TreeId, number: usize) {
        self.have_asked(Request::ReadLatest(self.workload.key(tree, &[number]))).await;
    }

    async fn have_asked(&mut self, request: Request) {
        let nodes = self.world.with(|world| world.staying_nodes());
        if let Some(process) = self.random.pick_any(&nodes) {
            self.world.join(&[self.accomplice_asks(process, request)]).await;
        }
    }

    async fn await_service(&self) {
        let serves = |world: &mut World, process| {
            world.engine(process, |it, now| it.waiting_for(now)) == Some(None)
        };
        until(&self.world, |world| world.staying_nodes().into_iter().all(|it| serves(world, it)))
            .await;
    }
}

impl World {
    /// Each with the process of its owner.
    fn pages_of(&self, is_meant: impl Fn(TreeId) -> bool) -> Vec<(usize, PageId)> {
        let mut pages = Vec::new();
        for (process, node) in self.nodes.iter().enumerate() {
            let held = node.shards().into_iter().flat_map(|shard| shard.held_pages());
            let owned = held.filter(|it| is_meant(it.page.tree) && !it.is_copy);
            pages.extend(owned.map(|it| (process, it.page)));
        }
        pages
    }

    /// Real stores answer the read all the same, so there the page is back at once.
    fn tell_of_lost_page(&mut self, page: PageId) {
        for process in self.running_nodes() {
            self.deliver(process, Input::PageLost(page));
        }
    }
}
