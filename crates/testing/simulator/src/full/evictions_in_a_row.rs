//! One node after another dies, each soon after the last recovery. The logs must go on being trimmed all the while.

use tidepool_base::Timestamp;

use crate::check::{Verdict, require};
use crate::director::Director;
use crate::time::{millis, seconds};
use crate::world::World;

impl World {
    /// No recovery replays a commit from before this.
    fn saved_through(&self) -> Timestamp {
        let shards = self.nodes.iter().flat_map(|node| node.shards());
        shards.map(|shard| shard.saved_through()).max().unwrap_or_default()
    }
}

impl Director {
    pub async fn evict_in_a_row(&mut self) -> Verdict {
        let (nodes, config) = self.world.with(|it| (it.staying_nodes(), it.shape.node.clone()));
        // The feed keeps logs for reasons of its own.
        if !(3..=8).contains(&nodes.len()) || config.serves_feed {
            return Ok(());
        }
        // No page waits for more than three lags.
        let end = self.world.now() + 3 * config.cache.checkpoint_lag + seconds(2);
        let mut first_era = None;
        for &victim in nodes.iter().cycle() {
            self.world.with(World::start_rush);
            self.world.sleep(self.random.millis(2..=60)).await;
            let era = self.world.with(|world| world.membership.view.era);
            self.world.with(|world| world.crash_node(victim));
            let is_member = |world: &mut World| {
                (world.membership.view.era == era).then(|| format!("node{victim} is not evicted"))
            };
            self.demand("an eviction", is_member).await?;
            let first_era = *first_era.get_or_insert(self.world.with(|it| it.membership.view.era));
            self.world.boot_node(victim);
            self.demand_progress().await?;
            self.world.sleep(millis(600)).await;
            if self.world.now() > end {
                let saved_through = self.world.with(|world| world.saved_through());
                require!(
                    saved_through >= Timestamp::start_of(first_era),
                    "replay",
                    self.world.now(),
                    "the next recovery would still replay from {saved_through:?}, before era {first_era}"
                );
                break;
            }
        }
        Ok(())
    }
}
