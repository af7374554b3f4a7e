//! Rounds: twenty times a second the coordinator asks every shard how far it has got, and tells
//! them what followed from the last answers. A node's shards answer with one report.
//!
//! - The **watermark** lies below every commit that is not installed everywhere.
//! - Pages may **prune** through the watermark or the oldest young snapshot, keeping what the few
//!   older snapshots see (`transactions/horizon.rs`).
//! - Logs may be trimmed through the point where every commit is **saved** in a stored page.
//!
//! A round starts only when all reports of the last are in. That is what lets a dirty page change
//! hands without slipping between the reports of its two owners.

use tidepool_base::control::ControlCommand;
use tidepool_base::{Moment, Timestamp};
use tidepool_cache::Wait;

use crate::coordinator::deadlock;
use crate::services::Services;
use crate::transport::message::{Message, Report, Round, TableLockMessage};

#[derive(Default)]
pub struct Rounds {
    findings: Round,
    reports_awaited: usize,
    reports: Option<Report>,
    next_round: Moment,
    previous_waits: Vec<Wait>,
    has_retired_logs: bool,
}

impl Rounds {
    /// `issued` is the newest timestamp.
    pub fn start_if_due(&mut self, shard: &mut Services, issued: Timestamp) {
        if shard.standing.is_open() && self.reports_awaited == 0 && shard.now >= self.next_round {
            self.next_round = shard.now + shard.config.round_interval;
            self.reports_awaited = shard.standing.view.members.len();
            self.findings.issued = issued;
            shard.broadcast(Message::Round(Box::new(self.findings.clone())));
        }
    }

    pub fn handle_report(&mut self, shard: &mut Services, report: Report) {
        let mut all = self.reports.take().into_iter().fold(report, Report::merge);
        self.reports_awaited -= 1;
        if self.reports_awaited > 0 {
            self.reports = Some(all);
            return;
        }
        all.horizon.pinned.sort_unstable();
        all.horizon.pinned.dedup();
        self.findings = Round {
            issued: self.findings.issued,
            watermark: all.installed_through,
            horizon: all.horizon,
            saved_through: all.saved_through,
            is_hurried: all.has_long_log,
            some_log_is_full: all.has_full_log,
        };

        // Former members committed only in earlier epochs.
        if all.saved_through >= Timestamp::start_of(shard.standing.view.epoch)
            && !shard.standing.view.former.is_empty()
            && !std::mem::replace(&mut self.has_retired_logs, true)
        {
            shard
                .outbox
                .control
                .push_back(ControlCommand::RetireLogs { logs: shard.standing.view.former.clone() });
        }

        all.giving_back.sort_unstable();
        all.waits.retain(|wait| all.giving_back.binary_search(&wait.waiter).is_err());
        deadlock::extend_to_companions(&mut all.waits, &all.companions);
        let victims = deadlock::victims(&self.previous_waits, &all.waits);
        self.previous_waits = all.waits;
        for Wait { waiter, ticket, blocker, behind, .. } in victims {
            let Some(ticket) = behind else {
                shard.send(waiter.node, Message::Victim { transaction: waiter.number, ticket });
                continue;
            };
            let admit = TableLockMessage::Admit { closer: blocker.number, ticket, waiter };
            shard.send(blocker.node, Message::TableLock(admit));
        }
    }
}
