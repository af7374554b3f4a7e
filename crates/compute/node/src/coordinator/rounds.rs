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
//!
//! The exception is a *bystander*: a demoted node that has no pages left, and so gets none in this epoch. Its last
//! report stands until its next, which only holds the three marks back. Nor does a floor rest on its count of
//! rounds (`cache/src/floor.rs`). It is waited for only while it may be part of a deadlock.

use std::collections::{BTreeMap, BTreeSet};

use tidepool_base::control::ControlCommand;
use tidepool_base::{Epoch, Incarnation, Moment, Timestamp, mark, planted};
use tidepool_cache::Wait;

use crate::coordinator::deadlock;
use crate::coordinator::deadlock::Remedy;
use crate::services::Services;
use crate::transport::message::{Message, Report, Round, TableLockMessage};
use crate::transport::time_of_day::MAX_LEAD;

#[derive(Default)]
pub struct Rounds {
    findings: Round,
    is_running: bool,
    /// The nodes that have yet to answer the last round that they were sent.
    owing: Vec<Incarnation>,
    /// Each with its last report.
    bystanders: BTreeMap<Incarnation, Report>,
    reports: Option<Report>,
    next_round: Moment,
    previous_waits: Vec<Wait>,
    retired_logs: BTreeSet<Incarnation>,
}

impl Rounds {
    /// `issued` is the newest timestamp. Says whether it has.
    pub fn start_if_due(&mut self, shard: &mut Services, issued: Timestamp) -> bool {
        let is_due = shard.standing.is_open() && !self.is_running && shard.now >= self.next_round;
        if is_due {
            self.next_round = shard.now + shard.config.round_interval;
            (self.is_running, self.findings.issued) = (true, issued);
            shard.broadcast_except(Message::Round(Box::new(self.findings.clone())), &self.owing);
            self.owing = shard.standing.view.members.iter().map(|it| it.incarnation).collect();
        }
        is_due
    }

    pub fn handle_report(&mut self, shard: &mut Services, from: Incarnation, report: Report) {
        let view = &shard.standing.view;
        self.owing.retain(|&node| node != from);
        if !report.has_pages && view.member_with(from).is_some_and(|it| it.is_demoted()) {
            self.bystanders.insert(from, report.clone());
        }
        if !self.is_running {
            return;
        }
        let all = self.reports.take().into_iter().fold(report, Report::merge);
        let stand_in = |node: &Incarnation| {
            let last = self.bystanders.get(node).filter(|it| it.waits.is_empty())?;
            let mut parties = all.waits.iter().flat_map(|it| [it.waiter.node, it.blocker.node]);
            let is_its = |shard| view.member_with(shard).is_some_and(|it| it.incarnation == *node);
            (!parties.any(is_its)).then(|| last.clone())
        };
        match self.owing.iter().map(stand_in).collect::<Option<Vec<_>>>() {
            Some(_) if planted!(round_forgets_bystander) => self.finish(shard, all),
            Some(earlier) => {
                mark!(round_passes_bystander, !earlier.is_empty());
                self.finish(shard, earlier.into_iter().fold(all, Report::merge));
            }
            None => self.reports = Some(all),
        }
    }

    /// Each by itself, or epochs that follow each other closely would keep them all.
    fn retire_logs(&mut self, shard: &mut Services, archived_through: Timestamp) {
        let time = &shard.outbox.messages.switch.time_of_day;
        // A former member committed only in earlier epochs. Its log may be the only one with its last time of day.
        let is_spent = |&(epoch, since): &(Epoch, Moment)| {
            archived_through >= Timestamp::start_of(epoch)
                && (shard.now - since > MAX_LEAD || time.recent().is_none())
        };
        let spent = shard.standing.former_since.iter().filter(|(_, since)| is_spent(since));
        let logs =
            Vec::from_iter(spent.map(|(&log, _)| log).filter(|&it| self.retired_logs.insert(it)));
        if !logs.is_empty() {
            shard.outbox.control.push_back(ControlCommand::RetireLogs { logs });
        }
    }

    fn finish(&mut self, shard: &mut Services, mut all: Report) {
        self.is_running = false;
        all.horizon.pinned.sort_unstable();
        all.horizon.pinned.dedup();
        self.findings = Round {
            issued: self.findings.issued,
            watermark: all.installed_through,
            horizon: all.horizon,
            marks: all.marks,
            replay_starts: all.replay_starts,
            is_hurried: all.has_long_log,
            some_log_is_full: all.has_full_log,
            some_shelf_is_full: all.has_full_shelf,
            waivers: all.waivers,
        };

        self.retire_logs(shard, all.marks.archived_through);

        all.giving_back.sort_unstable();
        all.waits.retain(|wait| all.giving_back.binary_search(&wait.waiter).is_err());
        deadlock::extend_to_companions(&mut all.waits, &all.companions);
        let intentions = all.intentions.into_iter().collect();
        let victims = deadlock::victims(&self.previous_waits, &all.waits, &intentions);
        self.previous_waits = all.waits;
        for (Wait { waiter, ticket, blocker, .. }, remedy) in victims {
            match remedy {
                Remedy::GoAhead(ticket) => {
                    let admit = TableLockMessage::Admit { closer: blocker.number, ticket, waiter };
                    shard.send(blocker.node, Message::TableLock(admit));
                }
                Remedy::PassBooking => shard.send(
                    waiter.node,
                    Message::PassBooking { transaction: waiter.number, ticket, blocker },
                ),
                Remedy::GiveWay | Remedy::Fail => {
                    let (transaction, gives_way) = (waiter.number, remedy == Remedy::GiveWay);
                    shard.send(waiter.node, Message::Victim { transaction, ticket, gives_way });
                }
            }
        }
    }
}
