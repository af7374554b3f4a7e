//! One node after another dies. No recovery may put off the saving of older commits, or the next would replay them again.

use tidepool_base::Timestamp;
use tidepool_node::{CacheConfig, LiveShard};

use crate::check::{Verdict, require};
use crate::director::Director;
use crate::time::{Time, millis};
use crate::world::World;

const EVICTIONS: usize = 3;
/// For a replayed page's turn, its write, and the rounds that tell of it.
const SLACK: Time = millis(900);

impl World {
    fn marks(&self, mark: fn(&LiveShard) -> Timestamp) -> impl Iterator<Item = Timestamp> {
        self.nodes.iter().flat_map(|node| node.shards()).map(mark)
    }
}

impl Director {
    pub async fn evict_in_a_row(&mut self) -> Verdict {
        let (nodes, config) = self.world.with(|it| (it.staying_nodes(), it.shape.node.clone()));
        // The feed keeps logs for reasons of its own.
        if !(3..=8).contains(&nodes.len()) || config.serves_feed {
            return Ok(());
        }
        let lag = config.cache.checkpoint_lag;
        let is_rationed =
            config.cache.most_punctual_pages < CacheConfig::default().most_punctual_pages;
        for &victim in &nodes[..EVICTIONS] {
            self.world.with(World::start_rush);
            self.world.sleep(millis(300)).await;
            let installed = self.world.with(|it| it.marks(LiveShard::watermark).min());
            let due = self.world.now() + if is_rationed { 3 * lag } else { lag };
            self.world.sleep(lag / 2).await;
            self.evict_and_replace(victim).await?;
            self.world.sleep(due.saturating_sub(self.world.now()) + SLACK).await;
            let saved = self.world.with(|it| it.marks(LiveShard::saved_through).max());
            require!(
                saved >= installed,
                "replay",
                self.world.now(),
                "commits through {installed:?} are overdue, and a recovery would replay from {saved:?}"
            );
        }
        Ok(())
    }

    async fn evict_and_replace(&mut self, victim: usize) -> Verdict {
        self.world.with(World::start_rush);
        self.world.sleep(self.random.millis(2..=30)).await;
        let era = self.world.with(|world| world.membership.view.era);
        self.world.with(|world| world.crash_node(victim));
        let is_member = |world: &mut World| {
            (world.membership.view.era == era).then(|| format!("node{victim} is not evicted"))
        };
        self.demand("an eviction", is_member).await?;
        self.world.boot_node(victim);
        self.demand_progress().await
    }
}
