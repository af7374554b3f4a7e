//! Rounds: twenty times a second the coordinator asks every node how far it has got, and tells
//! them what followed from the last answers.
//!
//! - The **watermark** lies below every commit that is not installed everywhere.
//! - Pages may **prune** through the watermark or the oldest young snapshot, keeping what the few
//!   older snapshots see (`horizon.rs`).
//! - Logs may be trimmed through the point where every commit is **saved** in a stored page.
//!
//! A round starts only when all reports of the last are in. That is what lets a dirty page change
//! hands without slipping between the reports of its two owners.

use serde::{Deserialize, Serialize};
use tidepool_base::control::ControlCommand;
use tidepool_base::{Epoch, Incarnation, Moment, Timestamp, TransactionId};
use tidepool_btree::Horizon;
use tidepool_cache::Wait;
use tidepool_txn::Dispenser;

use crate::Node;
use crate::coordinator::deadlock;
use crate::transactions::{Transaction, Work};
use crate::transport::message::Message;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Round {
    /// The newest timestamp. The receiver has had all of its own up to here, by the same channel.
    issued: Timestamp,
    watermark: Timestamp,
    horizon: Horizon,
    saved_through: Timestamp,
    is_hurried: bool,
    some_log_is_full: bool,
}

/// One node's answer, or several merged.
#[derive(Debug, Serialize, Deserialize)]
pub struct Report {
    installed_through: Timestamp,
    horizon: Horizon,
    saved_through: Timestamp,
    has_long_log: bool,
    has_full_log: bool,
    waits: Vec<Wait>,
    /// Transactions that wait for one lock while others are still on their way back. A cycle
    /// through one of these may be about to open by itself.
    giving_back: Vec<TransactionId>,
    /// Pairs of transactions that have one client.
    companions: Vec<(TransactionId, TransactionId)>,
}

impl Report {
    fn merge(mut self, other: Report) -> Report {
        self.installed_through = self.installed_through.min(other.installed_through);
        self.horizon.through = self.horizon.through.min(other.horizon.through);
        self.horizon.pinned.extend(other.horizon.pinned);
        self.saved_through = self.saved_through.min(other.saved_through);
        self.has_long_log |= other.has_long_log;
        self.has_full_log |= other.has_full_log;
        self.waits.extend(other.waits);
        self.giving_back.extend(other.giving_back);
        self.companions.extend(other.companions);
        self
    }
}

/// The part of the oldest member that is not leaving, for one epoch.
pub struct Coordinator {
    pub issued: Timestamp,
    pub dispenser: Dispenser,
    pub sequencer: super::sequencer::Sequencer,
    findings: Round,
    reports_awaited: usize,
    reports: Option<Report>,
    next_round: Moment,
    previous_waits: Vec<Wait>,
    has_retired_logs: bool,
}

impl Coordinator {
    pub fn new(epoch: Epoch) -> Coordinator {
        Coordinator {
            issued: Timestamp::start_of(epoch),
            sequencer: Default::default(),
            dispenser: Dispenser::new(epoch),
            findings: Round::default(),
            reports_awaited: 0,
            reports: None,
            next_round: Moment::ZERO,
            previous_waits: Vec::new(),
            has_retired_logs: false,
        }
    }
}

impl Node {
    pub(crate) fn start_round(&mut self) {
        let Some(coordinator) = &mut self.coordinator else { return };
        if self.barrier.is_open()
            && coordinator.reports_awaited == 0
            && self.now >= coordinator.next_round
        {
            coordinator.next_round = self.now + self.config.round_interval;
            coordinator.reports_awaited = self.view.shard_count();
            let round = Round { issued: coordinator.issued, ..coordinator.findings.clone() };
            self.broadcast(|| Message::Round(Box::new(round.clone())));
        }
    }

    pub(crate) fn handle_round(&mut self, coordinator: Incarnation, round: &Round) {
        self.cache.set_horizon(round.watermark, round.horizon.clone(), round.is_hurried);
        self.watermark = self.watermark.max(round.watermark);
        self.saved_through = self.saved_through.max(round.saved_through);
        if let Some(trim) = self.log.trim(self.saved_through) {
            self.storage.push_back(trim);
            self.unpark();
        }

        self.cache.begin_round(round.issued);
        self.cache.forget_departures(self.saved_through);
        self.cache.retire_deserted_leaves(self.saved_through);
        let stale = std::mem::replace(&mut self.last_issued, round.issued);
        let unfinished = self.transactions.values_mut().filter_map(|it| match &it.work {
            Work::Committing(committing) => committing.unfinished_timestamp(),
            _ => it.review_early_timestamp(stale),
        });
        let installed_through = unfinished.map(Timestamp::previous).fold(round.issued, Ord::min);
        self.waits = self.cache.report_waits();
        self.report_table_lock_waits();
        let held_after = self.holds.limit(self.now, round.some_log_is_full);
        let is_giving_back = |transaction: &Transaction| matches!(&transaction.work, Work::Acquiring(it) if it.is_giving_back());
        self.snapshot_clock.count_round(self.now, &self.config);
        let snapshots = self.transactions.values().map(|it| &it.snapshots[..]);
        let report = Report {
            installed_through,
            horizon: self.snapshot_clock.horizon(&self.config, installed_through, snapshots),
            saved_through: self.cache.report_saved().min(held_after),
            has_long_log: self.log.size_bytes() > self.config.max_log_bytes / 3,
            has_full_log: self.log.ordinary_bytes() > self.config.max_log_bytes / 8 * 7,
            waits: self.waits.clone(),
            giving_back: self
                .transactions
                .values()
                .filter(|it| is_giving_back(it))
                .map(|it| it.id)
                .collect(),
            // One that is past its locks lets go of them whatever its client waits for.
            companions: (self.transactions.values())
                .filter(|it| !matches!(it.work, Work::Committing(_)))
                .filter_map(|it| Some((it.id, it.companion?)))
                .collect(),
        };
        self.send(coordinator, Message::Report(Box::new(report)));
    }

    pub(crate) fn handle_report(&mut self, report: Report) {
        let coordinator = self.coordinator.as_mut().expect("only a coordinator starts rounds");
        let mut all = coordinator.reports.take().into_iter().fold(report, Report::merge);
        coordinator.reports_awaited -= 1;
        if coordinator.reports_awaited > 0 {
            coordinator.reports = Some(all);
            return;
        }
        all.horizon.pinned.sort_unstable();
        all.horizon.pinned.dedup();
        coordinator.findings = Round {
            issued: coordinator.issued,
            watermark: all.installed_through,
            horizon: all.horizon,
            saved_through: all.saved_through,
            is_hurried: all.has_long_log,
            some_log_is_full: all.has_full_log,
        };

        // Former members committed only in earlier epochs.
        if all.saved_through >= Timestamp::start_of(self.view.epoch)
            && !self.view.former.is_empty()
            && !std::mem::replace(&mut coordinator.has_retired_logs, true)
        {
            self.control.push_back(ControlCommand::RetireLogs { logs: self.view.former.clone() });
        }

        all.giving_back.sort_unstable();
        all.waits.retain(|wait| all.giving_back.binary_search(&wait.waiter).is_err());
        deadlock::extend_to_companions(&mut all.waits, &all.companions);
        let victims = deadlock::victims(&coordinator.previous_waits, &all.waits);
        coordinator.previous_waits = all.waits;
        for Wait { waiter, ticket, .. } in victims {
            self.send(waiter.node, Message::Victim { transaction: waiter.number, ticket });
        }
    }
}
