//! The committed views. An evicted node has stopped serving, and is fenced before anyone goes on.

use std::collections::BTreeMap;
use std::fmt;

use tidepool_base::control::View;
use tidepool_base::{Epoch, Incarnation, TransactionId};
use tidepool_txn::Reply;

use crate::check::{Verdict, require};
use crate::history::Brief;
use crate::program::process_of;
use crate::tasks::TaskId;
use crate::time::Time;
use crate::world::{Event, World, note};

#[derive(Default)]
pub struct Membership {
    pub view: View,
    /// Tasks to wake at the next view.
    pub watchers: Vec<TaskId>,
    processes: BTreeMap<Incarnation, usize>,
    /// Evicted nodes that no one has sealed yet, with the eras that their evictions began.
    unfenced: BTreeMap<Incarnation, Epoch>,
    /// When each seal was first reported.
    sealed: BTreeMap<Incarnation, Time>,
}

impl Membership {
    pub fn has(&self, node: Incarnation) -> bool {
        self.view.member_with(node).is_some()
    }

    pub fn process_of(&self, node: Incarnation) -> usize {
        self.processes[&node]
    }

    pub(super) fn observe_seal(&mut self, now: Time, log: Incarnation) {
        self.unfenced.remove(&log);
        self.sealed.entry(log).or_insert(now);
    }

    /// The stores acknowledge nothing that a node sends after it has been sealed.
    pub(super) fn check_acknowledgment(&self, now: Time, node: Incarnation, sent: Time) -> Verdict {
        let is_late = self.sealed.get(&node).is_some_and(|&sealed| sealed < sent);
        require!(
            !is_late,
            "fence",
            now,
            "node {node} was sealed, and then had a write acknowledged"
        );
        Ok(())
    }
}

impl fmt::Display for Membership {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let View { epoch, era, members, former } = &self.view;
        write!(formatter, "epoch {epoch} of era {era}:")?;
        for member in members {
            let duty =
                if member.is_staying() { String::new() } else { format!(" ({:?})", member.duty) };
            write!(formatter, " {}={}{duty}", member.incarnation, member.name)?;
        }
        write!(formatter, ", former {:?}", former.iter().map(|log| log.0).collect::<Vec<_>>())
    }
}

impl World {
    pub fn observe_view(&mut self, view: &View) {
        let before = std::mem::replace(&mut self.membership.view, view.clone());
        if before == *view {
            return;
        }
        note!(self, "VIEW {}", self.membership);
        for member in &view.members {
            self.membership.processes.extend(member.shards().map(|it| (it, process_of(member))));
        }
        for &log in before.former.iter().filter(|log| !view.former.contains(log)) {
            let verdict = self.check_retirement(log);
            self.judge(verdict);
        }
        if view.era > before.era {
            for evicted in before.shards() {
                if !self.membership.has(evicted) {
                    let verdict = self.observe_eviction(evicted);
                    self.judge(verdict);
                }
            }
        }
        if view.epoch > before.epoch {
            let verdict = self.check_demotions();
            self.judge(verdict);
            let has_demoted = view.members.iter().any(|it| it.is_demoted());
            self.count("epochs with a demoted node", has_demoted.into());
            self.count("epochs", 1);
            self.start_rush();
        }
        for task in std::mem::take(&mut self.membership.watchers) {
            self.timeline.at(Time::ZERO, Event::Wake(task));
        }
    }

    fn observe_eviction(&mut self, evicted: Incarnation) -> Verdict {
        let (now, process) = (self.now(), self.membership.process_of(evicted));
        self.count("evictions", 1);
        self.history.evicted.insert(evicted, now);
        require!(
            !self.membership.sealed.contains_key(&evicted),
            "fence",
            now,
            "member {evicted} was sealed"
        );
        self.membership.unfenced.insert(evicted, self.membership.view.era);
        require!(
            now > self.history.fair_until,
            "eviction",
            now,
            "node {evicted} was evicted in fair weather"
        );
        let runs = self.nodes[process].shards().iter().any(|it| it.incarnation() == evicted);
        let serves = runs && self.waiting_for(process).is_none();
        require!(
            !serves || self.shape.broken_clocks,
            "lease",
            now,
            "node {evicted} was evicted while it served"
        );
        Ok(())
    }

    /// An evicted node may still report that a commit is durable. It answers nothing else.
    pub fn check_reply(&self, id: TransactionId, reply: &Reply) -> Verdict {
        let may_answer =
            *reply == Reply::Committed || self.membership.has(id.node) || self.shape.broken_clocks;
        require!(
            may_answer,
            "lease",
            self.now(),
            "{id} heard {} from an evicted node",
            Brief(reply)
        );
        Ok(())
    }

    /// No page or lock of an evicted node is granted again before the fence is durable.
    pub(super) fn check_fences(&mut self) -> Verdict {
        let Some((&evicted, &era)) = self.membership.unfenced.first_key_value() else {
            return Ok(());
        };
        for process in self.running_nodes() {
            let is_in_era = self.nodes[process].shards().iter().any(|it| it.view().era >= era);
            require!(
                !is_in_era || self.waiting_for(process).is_some(),
                "fence",
                self.now(),
                "node{process} serves, and node {evicted} is not fenced"
            );
        }
        Ok(())
    }
}
