//! A control plane that never fails, though it may be slow or out of reach.

use std::collections::BTreeMap;
use std::time::Duration;

use tidepool_base::control::{ControlCommand, ControlEvent, Duty, Member, View};
use tidepool_base::{Epoch, Incarnation, Moment};

use super::{Answer, Caller, IdealEvent, route_from};
use crate::time::{Time, millis};
use crate::world::{Event, World};

pub(super) const LEASE: Duration = millis(1000);
/// The lease, and slack for clocks that drift.
const SILENCE_BEFORE_EVICTION: Duration = millis(1150);
const COMPLAINTS_ARE_HEARD_FOR: Duration = millis(400);

#[derive(Default)]
pub struct Control {
    view: View,
    leases: BTreeMap<Incarnation, Lease>,
    joined: BTreeMap<u64, Incarnation>,
    complaints: Vec<(Time, [Incarnation; 2])>,
}

struct Lease {
    process: usize,
    renewed: Time,
    /// It is refused renewals, so that it can be evicted.
    condemned: bool,
}

/// Joins, the first time, and renews from then on.
#[derive(Debug)]
pub struct Renewal {
    pub process: usize,
    /// Names the node's attempt to join.
    pub attempt: u64,
    pub sent: Moment,
    pub commands: Vec<ControlCommand>,
}

impl World {
    pub fn send_renewal(&mut self, renewal: Renewal) {
        let delay = self.network.delay(route_from(renewal.process));
        self.timeline.after(delay, Event::Ideal(IdealEvent::Renewal(renewal)));
    }

    pub(super) fn handle_renewal(&mut self, renewal: Renewal) {
        let Renewal { process, attempt, sent, commands } = renewal;
        if self.network.is_cut(route_from(process)) {
            return;
        }
        let known = self.ideal_control.joined.get(&attempt).copied();
        let incarnation = known.unwrap_or_else(|| self.admit(process, attempt));
        let caller = Caller { process, incarnation };
        commands.into_iter().for_each(|command| self.obey(caller, command));
        self.answer(caller, Answer::Joined { attempt });

        let now = self.now();
        let Some(lease) = self.ideal_control.leases.get_mut(&incarnation) else {
            return self.answer(caller, Answer::Control(ControlEvent::Removed));
        };
        if !lease.condemned {
            lease.renewed = now;
            self.answer(caller, Answer::Control(ControlEvent::Lease { until: sent + LEASE }));
        }
        self.answer(caller, Answer::Control(ControlEvent::View(self.ideal_control.view.clone())));
    }

    fn admit(&mut self, process: usize, attempt: u64) -> Incarnation {
        let (renewed, control) = (self.now(), &mut self.ideal_control);
        let incarnation = Incarnation(control.joined.len() as u32 + 1);
        control.joined.insert(attempt, incarnation);
        control.leases.insert(incarnation, Lease { process, renewed, condemned: false });
        control.view.members.push(Member {
            shards: 1,
            incarnation,
            name: format!("node{process}"),
            peer_address: String::new(),
            sql_address: String::new(),
            http_address: String::new(),
            duty: Duty::Full,
        });
        self.start_epoch(false);
        incarnation
    }

    fn obey(&mut self, caller: Caller, command: ControlCommand) {
        let (now, control) = (self.now(), &mut self.ideal_control);
        let mut members = control.view.members.iter_mut();
        let Some(member) = members.find(|member| member.incarnation == caller.incarnation) else {
            return;
        };
        match command {
            ControlCommand::Suspect { peer } => {
                control.complaints.push((now, [caller.incarnation, peer]))
            }
            ControlCommand::StartLeaving => {
                if std::mem::replace(&mut member.duty, Duty::Leaving) != Duty::Leaving {
                    self.start_epoch(false);
                }
            }
            ControlCommand::NextEpoch { spent } if spent == control.view.epoch => {
                self.start_epoch(false)
            }
            ControlCommand::NextEpoch { .. } => {}
            ControlCommand::FinishLeaving => self.remove_members(&[caller.incarnation], false),
            ControlCommand::RetireLogs { logs } => {
                control.view.former.retain(|log| !logs.contains(log));
                let view = control.view.clone();
                self.observe_view(&view);
                logs.iter().for_each(|&log| self.delete_ideal_log(log));
                self.answer(caller, Answer::Control(ControlEvent::LogsRetired { logs }));
            }
        }
    }

    pub(super) fn patrol(&mut self) {
        let delay = millis(5) + self.random.up_to(millis(60));
        self.timeline.after(delay, Event::Ideal(IdealEvent::Patrol));
        self.judge_complaints();

        let now = self.now();
        let leases = self.ideal_control.leases.iter();
        let silent = leases.filter(|(_, lease)| now - lease.renewed > SILENCE_BEFORE_EVICTION);
        let mut evicted: Vec<Incarnation> = silent.map(|(&incarnation, _)| incarnation).collect();
        if self.random.percent(30) {
            evicted.truncate(1);
        }
        if !evicted.is_empty() {
            self.remove_members(&evicted, true);
        }
    }

    /// Condemns the node that most complaints involve, unless one is on its way out already.
    fn judge_complaints(&mut self) {
        let (now, control) = (self.now(), &mut self.ideal_control);
        let healthy = |node: &Incarnation| {
            control
                .leases
                .get(node)
                .is_some_and(|lease| !lease.condemned && now - lease.renewed < LEASE / 2)
        };
        control.complaints.retain(|(_, pair)| pair.iter().all(healthy));
        if control.complaints.first().is_none_or(|first| now - first.0 < COMPLAINTS_ARE_HEARD_FOR) {
            return;
        }
        let complaints = std::mem::take(&mut control.complaints);
        let involved =
            |node: &Incarnation| complaints.iter().filter(|each| each.1.contains(node)).count();
        if let Some((_, lease)) = control.leases.iter_mut().max_by_key(|(node, _)| involved(node)) {
            lease.condemned = true;
        }
    }

    fn remove_members(&mut self, removed: &[Incarnation], evicts: bool) {
        let control = &mut self.ideal_control;
        control.leases.retain(|incarnation, _| !removed.contains(incarnation));
        control.view.members.retain(|member| !removed.contains(&member.incarnation));
        control.view.former.extend(removed);
        control.view.former.sort();
        self.start_epoch(evicts);
    }

    /// It may demote anyone at any time, so long as someone stays.
    pub fn assign_ideal_duties(&mut self, duties: &[(usize, Duty)]) {
        let Control { view, leases, .. } = &mut self.ideal_control;
        let before = view.members.clone();
        for &(process, duty) in duties {
            let is_it =
                |it: &&mut Member| leases[&it.incarnation].process == process && !it.is_leaving();
            view.members.iter_mut().rfind(is_it).into_iter().for_each(|it| it.duty = duty);
        }
        if view.members != before {
            self.start_epoch(false);
        }
    }

    /// Most members are told at once. The rest find out when they renew, and may skip the view.
    fn start_epoch(&mut self, evicts: bool) {
        let view = &mut self.ideal_control.view;
        view.epoch = Epoch(view.epoch.0 + 1);
        if view.staying_shards().next().is_none() {
            view.members
                .iter_mut()
                .filter(|it| it.is_demoted())
                .for_each(|it| it.duty = Duty::Full);
        }
        if evicts || view.era == Epoch(0) {
            view.era = view.epoch;
        }
        let view = view.clone();
        self.observe_view(&view);
        for incarnation in view.members.iter().map(|member| member.incarnation) {
            let process = self.ideal_control.leases[&incarnation].process;
            if self.random.percent(self.shape.prompt_view_percent) {
                let event = ControlEvent::View(view.clone());
                self.answer(Caller { process, incarnation }, Answer::Control(event));
            }
        }
    }
}
