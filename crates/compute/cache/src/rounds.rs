//! What the rounds of reports tell the cache, and ask of it.

use tidepool_base::{Timestamp, planted};
use tidepool_btree::Horizon;

use crate::message::Action;
use crate::page_cache::PageCache;
use crate::report::Wait;

impl PageCache {
    /// Takes in what the last round of reports found. If `is_hurried`, some log is getting long.
    pub fn set_horizon(&mut self, watermark: Timestamp, horizon: Horizon, is_hurried: bool) {
        self.pool.checkpoints.set_horizon(watermark, horizon, is_hurried);
        let pending_for = self.site.pending.note_round(self.site.now).unwrap_or_default();
        let lags = pending_for.div_duration_f64(self.site.config.checkpoint_lag);
        // A keeper that is leaving waits for the drain, and one that is demoted holds up every load.
        let all_stay = self.site.homes.everyone().len() == self.site.homes.shard_count();
        self.loads
            .pace_drain(&mut self.site, if is_hurried || !all_stay { f64::MAX } else { lags });
    }

    /// Writes changed pages as soon as it does while some log is long.
    pub fn hurry_checkpoints(&mut self, until: tidepool_base::Moment) {
        self.pool.checkpoints.hurried_until = until;
    }

    pub fn prunes_through(&self) -> Option<Timestamp> {
        self.pool.checkpoints.horizon.as_ref().map(|horizon| horizon.through)
    }

    /// To be called for each round of the epoch, before this shard reports, with the newest timestamp
    /// and how far logs may be trimmed.
    pub fn begin_round(&mut self, issued: Timestamp, saved_through: Timestamp) {
        self.site.floors.begin_round(issued);
        self.moves.departures.forget_through(saved_through);
        self.retire_deserted_leaves(saved_through);
    }

    fn retire_deserted_leaves(&mut self, saved_through: Timestamp) {
        let Some(limit) = self.pool.begin_retiring(saved_through) else { return };
        let room = self.pool.chores.room_to_retire(self.site.now);
        for (since, id) in self.pool.chores.due_deserted(limit, room) {
            let visit = self.pool.visit_deserted(&self.site, since, id, limit);
            self.dispatch_all(visit);
        }
        for _ in 0..self.pool.chores.room_to_retire(self.site.now) {
            let Some((id, start)) = self.pool.chores.take_shrunk(limit) else { break };
            if self.site.homes.is_staying(self.site.me) {
                self.dispatch(self.site.errand(id, Action::Retire { start }));
            }
        }
        self.deliver_own_messages();
    }

    /// As far as this shard's pages go, every commit through this one is stored.
    pub fn report_saved(&mut self) -> Timestamp {
        let saved_through = self.pool.checkpoints.report_saved();
        let keeps_logs =
            self.site.quarantines.lack_writes() && !planted!(log_trimmed_past_quarantine);
        if keeps_logs { Timestamp::ZERO } else { saved_through }
    }

    /// The lock waits on its pages that have lasted since the last report. `patience` is for `stalls.rs`.
    pub fn report_waits(&mut self, patience: u32) -> Vec<Wait> {
        let waits = self.pool.report_waits(&mut self.site, patience);
        self.watch_all_writers();
        self.deliver_own_messages();
        waits
    }
}
