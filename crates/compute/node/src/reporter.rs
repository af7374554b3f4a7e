//! Every shard's side of the rounds that the coordinator leads (`coordinator/rounds.rs`).

use tidepool_base::{Incarnation, Timestamp, planted};
use tidepool_cache::Wait;

use crate::recovery::starts::ReplayStarts;
use crate::services::Services;
use crate::transactions::open::Transactions;
use crate::transport::merge::Part;
use crate::transport::message::{Report, Round};
use crate::wal::TrimMarks;
use crate::wal::retention::{Pressure, Retention, scribe};

#[derive(Default)]
pub struct Reporter {
    pub retention: Retention,
    pub spooling: Retention,
    pub pressure: Pressure,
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
        let saved_through = shard.progress.saved_through.max(round.marks.saved_through);
        shard.progress.watermark = shard.progress.watermark.max(round.watermark);
        shard.progress.saved_through = saved_through;
        shard.progress.replay_starts.merge(&round.replay_starts);
        shard.progress.replay_starts.keep_up(&shard.standing, saved_through, shard.now);
        let sizes = |shard: &Services| (shard.log.size_bytes(), shard.log.memory_bytes());
        let sizes_before = sizes(shard);
        let marks = TrimMarks { saved_through, ..round.marks };
        let time = &shard.outbox.messages.switch.time_of_day;
        if let Some(trim) = shard.log.trim(shard.now, marks, shard.config.max_log_bytes, time) {
            shard.outbox.storage.push_back(trim);
        }
        if sizes(shard) != sizes_before {
            transactions.unpark(shard);
        }

        shard.cache.begin_round(round.issued, saved_through);
        let stale = std::mem::replace(&mut shard.stamps.last_issued, round.issued);
        let installed_through = transactions.installed_through(round.issued, stale);
        let peers = shard.outbox.messages.switch.peer_reports();
        shard.patience.note_network(peers.iter().filter_map(|it| it.round_trip).min());
        self.waits =
            shard.cache.report_waits(shard.patience.for_stall(shard.config.round_interval));
        shard.table_locks.report_waits(shard.me, transactions.entering(), &mut self.waits);
        self.waits.append(&mut shard.held_draws);
        let is_scribe = shard.config.serves_feed && scribe(&shard.standing.view) == Some(shard.me);
        let [needed_after, spooled_through] = [&mut self.retention, &mut self.spooling].map(|it| {
            if is_scribe {
                it.limit(shard.table_locks.schema_version, round)
            } else {
                Timestamp::MAX
            }
        });
        self.pressure = Pressure::of(spooled_through, saved_through, round);
        let held_after = match self.pressure {
            Pressure::None | Pressure::Rising => spooled_through,
            Pressure::Shelving | Pressure::Overflowing => Timestamp::MAX,
        };
        let stored_after = match planted!(spool_lets_shelved_entries_go) {
            true => Timestamp::MAX,
            false => spooled_through,
        };
        let prunable = installed_through.min(if planted!(feed_holds_no_versions) {
            Timestamp::MAX
        } else {
            needed_after
        });
        let horizon = transactions.report_horizon(shard, prunable);
        let in_pages_through = shard.cache.report_saved();
        let saved_through = in_pages_through.min(held_after).min(needed_after);
        let archived_through = saved_through.min(stored_after);
        let report = Report {
            installed_through,
            horizon,
            marks: TrimMarks { in_pages_through, saved_through, archived_through },
            replay_starts: ReplayStarts::only(shard.me, shard.log.replay_start()),
            has_long_log: shard.log.size_bytes() > shard.config.max_log_bytes / 3,
            has_full_log: shard.log.ordinary_bytes() > shard.config.max_log_bytes / 8 * 7,
            has_full_shelf: shard.log.is_shelf_full(shard.config.max_log_bytes),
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
