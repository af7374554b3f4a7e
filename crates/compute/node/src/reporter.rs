//! Every shard's side of the rounds that the coordinator leads (`coordinator/rounds.rs`).

use tidepool_base::{Incarnation, Timestamp, planted};
use tidepool_cache::Wait;

use crate::services::Services;
use crate::transactions::open::Transactions;
use crate::transport::merge::Part;
use crate::transport::message::{Report, Round};
use crate::wal::archive::Holds;
use crate::wal::retention::{Retention, scribe};

#[derive(Default)]
pub struct Reporter {
    pub holds: Holds,
    pub retention: Retention,
    /// The lock waits that it reported last.
    waits: Vec<Wait>,
}

impl Reporter {
    pub fn waits(&self) -> &[Wait] {
        &self.waits
    }

    /// Acts on what the last round found, and reports for this one.
    pub fn handle_round(
        &mut self,
        shard: &mut Services,
        transactions: &mut Transactions,
        coordinator: Incarnation,
        round: &Round,
    ) {
        shard.cache.set_horizon(round.watermark, round.horizon.clone(), round.is_hurried);
        shard.traffic.some_log_is_long = round.is_hurried;
        let saved_through = shard.progress.saved_through.max(round.saved_through);
        shard.progress.watermark = shard.progress.watermark.max(round.watermark);
        shard.progress.saved_through = saved_through;
        if let Some(trim) = shard.log.trim(shard.now, saved_through) {
            shard.outbox.storage.push_back(trim);
            transactions.unpark(shard);
        }

        shard.cache.begin_round(round.issued, saved_through);
        let stale = std::mem::replace(&mut shard.stamps.last_issued, round.issued);
        let installed_through = transactions.installed_through(round.issued, stale);
        self.waits = shard.cache.report_waits();
        shard.table_locks.report_waits(shard.me, transactions.entering(), &mut self.waits);
        let held_after = self.holds.limit(shard.now, round.some_log_is_full);
        let needed_after =
            match shard.config.serves_feed && scribe(&shard.standing.view) == Some(shard.me) {
                true => self.retention.limit(shard.table_locks.schema_version, round),
                false => Timestamp::MAX,
            };
        let prunable = installed_through.min(if planted!(feed_holds_no_versions) {
            Timestamp::MAX
        } else {
            needed_after
        });
        let report = Report {
            installed_through,
            horizon: transactions.report_horizon(shard, prunable),
            saved_through: shard.cache.report_saved().min(held_after).min(needed_after),
            has_long_log: shard.log.size_bytes() > shard.config.max_log_bytes / 3,
            has_full_log: shard.log.ordinary_bytes() > shard.config.max_log_bytes / 8 * 7,
            has_pages: shard.cache.has_pages(),
            waits: self.waits.iter().copied().chain(transactions.successions()).collect(),
            giving_back: transactions.giving_back(),
            intentions: transactions
                .iter()
                .filter_map(|it| Some((it.id, it.present_intention()?)))
                .collect(),
            companions: transactions.companions(),
            waivers: shard.cache.vote_on_waivers(&round.waivers, || {
                transactions.iter().map(|it| it.id.number).min()
            }),
        };
        shard.contribute(Part::Report { coordinator, report: Box::new(report) });
    }
}
