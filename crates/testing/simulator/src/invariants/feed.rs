//! Nothing that the change feed still needs is trimmed or pruned.
//!
//! The capture itself is not simulated. In its place a position, which no failure sets back, follows the scribe's watermark in fits and starts.
//! The spool of backups, which needs only the logs, follows that position at a distance.

use tidepool_base::{Timestamp, mark};

use crate::check::{Verdict, require};
use crate::world::World;

impl World {
    /// What a node's driver does for the feed, if it is the scribe. It can read the feed's state only while it serves.
    pub fn keep_feed(&mut self, process: usize) {
        if !self.shape.node.serves_feed
            || !self.random.percent(20)
            || self.waiting_for(process).is_some()
        {
            return;
        }
        let shard = self.nodes[process].program.as_mut().and_then(|program| program.first_shard());
        if let Some(shard) = shard.filter(|shard| shard.is_feed_scribe())
            && let Some(inquiry) = shard.feed_inquiry()
        {
            mark!(feed_floor_rises, shard.watermark() > self.feed_through);
            shard.learn_of_feed(inquiry, Some(self.feed_through));
            if let Some((inquiry, _)) = shard.spool_inquiry() {
                shard.learn_of_spool(inquiry, Some(self.spool_through));
            }
            if self.feed_through.0.is_multiple_of(3) || self.feed_through >= shard.watermark() {
                self.spool_through = self.feed_through;
            }
            self.feed_through = self.feed_through.max(shard.watermark());
        }
    }

    /// For what has been trimmed.
    pub(super) fn check_spool_has(&self, timestamp: Timestamp) -> Verdict {
        let through = self.spool_through;
        require!(
            !self.shape.node.serves_feed || timestamp <= through,
            "feed",
            self.now(),
            "the logs have lost {timestamp}, but the spool has only come to {through}"
        );
        Ok(())
    }

    /// For what has been trimmed, or may be pruned.
    pub(super) fn check_feed_has(&self, timestamp: Timestamp) -> Verdict {
        let through = self.feed_through;
        require!(
            !self.shape.node.serves_feed || timestamp <= through,
            "feed",
            self.now(),
            "what was before {timestamp} has been given up, but the feed has only come to {through}"
        );
        Ok(())
    }
}
