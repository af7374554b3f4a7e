//! A node's membership of the cluster: one entry, one lease, and one fate for all its shards.
//!
//! A node runs a [`Shard`](crate::Shard) on each of its threads. The [`Supervisor`] talks to the
//! control plane for all of them. It gives them [`Notice`]s, and they give it [`Report`]s. Both may
//! be late by any amount, but are never lost and stay in order. A late notice is no different from a
//! slow answer of the control plane, since a lease is a moment on the clock that all threads share.
//!
//! Two things that a node says bind all its shards, and so wait for the last of them:
//!
//! - *I have finished leaving.* Each shard must have handed its pages over.
//! - *I have given this incarnation up*, which lets the others go on without waiting out its lease.
//!   Each shard must have stopped answering. For example, the stores fence shard 0, while shard 1
//!   is in a long step and still holds a lease. If the supervisor surrendered at once, another node
//!   could take a row that shard 1 then reads from its cache.

use std::collections::{BTreeSet, VecDeque};

use bytes::Bytes;
use tidepool_base::control::{ControlCommand, ControlEvent, Duty, Member, View};
use tidepool_base::storage::Reach;
use tidepool_base::{Incarnation, Moment, StoreId, planted};
use tidepool_membership::{Death, LeaseClient, LeaseEvent, State};
pub use tidepool_membership::{Identity, Observations, Probe, Strain};

/// From the supervisor to every shard.
#[derive(Clone, Debug)]
pub enum Notice {
    /// The node is a member under this number. Its first view follows at once.
    Joined(Incarnation),
    Control(ControlEvent),
    /// The logs that the control plane has not retired. It follows `Joined`, and each change.
    LogsInUse(BTreeSet<Incarnation>),
    StartLeaving,
}

/// From a shard to the supervisor.
#[derive(Clone, Debug)]
pub enum Report {
    Command(ControlCommand),
    Reach(Reach),
    /// The stores refuse the shard, so the whole incarnation must end.
    Fenced,
    /// The same, because they have no space for an entry of its log.
    OutOfSpace,
    /// The same, because only a recovery ends a quarantine.
    PageIsBack,
    /// Answers [`ControlEvent::Removed`]: the shard says nothing more as that incarnation.
    Ended,
}

pub struct Supervisor {
    lease: LeaseClient,
    incarnation: Option<Incarnation>,
    shards: Vec<Standing>,
    is_leaving: bool,
    logs: BTreeSet<Incarnation>,
    notices: VecDeque<Notice>,
}

/// What a shard has reported.
#[derive(Clone, Default)]
struct Standing {
    reach: Reach,
    has_handed_over: bool,
    /// It has been told that the node was removed, and has not answered.
    is_ending: bool,
}

impl Supervisor {
    /// No two nodes may have the same `seed`.
    pub fn new(identity: Identity, stores: usize, seed: u64) -> Supervisor {
        Supervisor {
            shards: vec![Standing::default(); identity.shards.into()],
            lease: LeaseClient::new(identity, stores, seed),
            incarnation: None,
            is_leaving: false,
            logs: BTreeSet::new(),
            notices: VecDeque::new(),
        }
    }

    /// See [`LeaseClient::of_build`].
    pub fn of_build(self, build: tidepool_base::Build) -> Supervisor {
        Supervisor { lease: self.lease.of_build(build), ..self }
    }

    /// See [`LeaseClient::handle_map`].
    pub fn handle_map(&mut self, map: &tidepool_store_client::StoreMap) {
        self.lease.handle_map(map);
    }

    pub fn incarnation(&self) -> Option<Incarnation> {
        self.incarnation
    }

    /// What is to be announced if the process ends now.
    pub fn death(&self) -> Option<Death> {
        Some(Death { cluster: self.cluster().cluster?, incarnation: self.incarnation? })
    }

    /// The control plane's state, as last heard.
    pub fn cluster(&self) -> &State {
        self.lease.state()
    }

    pub fn lease_until(&self) -> Moment {
        self.lease.lease_until()
    }

    /// For operators: why the node holds no lease, if it doesn't.
    pub fn obstacle(&self, now: Moment) -> Option<String> {
        self.lease.waiting_for(now).map(|what| format!("it is waiting for {what}"))
    }

    pub fn handle_frame(&mut self, now: Moment, from: StoreId, frame: &[u8]) {
        self.lease.handle_frame(now, from, frame);
        self.pass_lease_events();
    }

    /// The answer to [`Supervisor::poll_probe`].
    pub fn handle_reached(&mut self, now: Moment, probe: Probe) {
        self.lease.handle_reached(now, probe);
    }

    pub fn handle_report(&mut self, now: Moment, shard: usize, report: Report) {
        match report {
            Report::Command(ControlCommand::FinishLeaving) => {
                self.shards[shard].has_handed_over = self.incarnation.is_some();
                if self.shards.iter().all(|shard| shard.has_handed_over)
                    || planted!(leave_with_the_first_shard) && self.incarnation.is_some()
                {
                    self.lease.handle_command(now, ControlCommand::FinishLeaving);
                }
            }
            Report::Command(ControlCommand::Suspect { peer }) => {
                let node = self.cluster().view.member_with(peer).map(|member| member.incarnation);
                if let Some(peer) = node {
                    self.lease.handle_command(now, ControlCommand::Suspect { peer });
                }
            }
            Report::Command(command) => self.lease.handle_command(now, command),
            Report::Reach(reach) => {
                self.shards[shard].reach = reach;
                let worst = self.shards.iter().map(|shard| shard.reach).max();
                self.lease.handle_reach(worst.unwrap_or_default());
            }
            Report::Fenced => self.lease.surrender(now),
            Report::OutOfSpace => self.lease.surrender_for_space(now),
            Report::PageIsBack => self.lease.start_over(now),
            Report::Ended => {
                self.shards[shard].is_ending = false;
                if !self.is_ending() {
                    self.lease.repeat_request(now);
                }
            }
        }
        self.pass_lease_events();
    }

    /// The newest go with the next renewal.
    pub fn handle_observations(&mut self, observations: Observations) {
        self.lease.handle_observations(observations);
    }

    /// For operators: why a node with a lease takes no new clients, if it doesn't.
    pub fn demotion(&self) -> Option<String> {
        let Duty::Demoted(slowness) = self.cluster().member(self.incarnation?)?.duty else {
            return None;
        };
        Some(format!("it was demoted, because {slowness}"))
    }

    /// Whether it has been denied its share, for being slow or for flapping.
    pub fn is_demoted(&self, now: Moment) -> bool {
        let me = self.incarnation.and_then(|me| self.cluster().member(me));
        me.is_some_and(Member::is_demoted) || self.lease.is_on_probation(now)
    }

    /// To be called every 20 ms or so.
    pub fn handle_tick(&mut self, now: Moment) {
        self.lease.handle_tick(now);
        self.pass_lease_events();
    }

    pub fn poll_notice(&mut self) -> Option<Notice> {
        self.notices.pop_front()
    }

    /// A frame for the control plane. It may be dropped.
    pub fn poll_frame(&mut self) -> Option<(StoreId, Bytes)> {
        self.discard_frames_while_ending();
        self.lease.poll_frame()
    }

    /// A node that this one, while it is no member, wants to know that it can exchange frames
    /// with. If it can, call [`Supervisor::handle_reached`].
    pub fn poll_probe(&mut self) -> Option<Probe> {
        self.lease.poll_probe()
    }

    /// Refuses new transactions and hands everything over to the other nodes.
    pub fn start_leaving(&mut self) {
        self.lease.stop_joining();
        if !std::mem::replace(&mut self.is_leaving, true) {
            self.notices.push_back(Notice::StartLeaving);
        }
    }

    /// Ends this incarnation as a crash would, only that the others need not wait out its lease.
    /// The node then joins again, unless it is leaving.
    pub fn surrender(&mut self, now: Moment) {
        self.lease.surrender(now);
        self.pass_lease_events();
    }

    /// [`Self::surrender`] at a tool's request, which no pause follows.
    pub fn start_over(&mut self, now: Moment) {
        self.lease.start_over(now);
        self.pass_lease_events();
    }

    /// In a rollout. It keeps its pages for the other members' last transactions, until all are evicted together.
    pub fn fall_quiet(&mut self, now: Moment) {
        self.lease.fall_quiet(now);
    }

    /// There will be no further incarnation.
    pub fn stop_joining(&mut self) {
        self.lease.stop_joining();
    }

    /// Whether it has applied, and has not heard yet.
    pub fn is_joining(&self) -> bool {
        self.lease.is_joining()
    }

    /// Whether the node is leaving and the control plane has let it go.
    pub fn has_left(&self) -> bool {
        self.is_leaving && self.lease.is_gone() && !self.is_ending()
    }

    fn is_ending(&self) -> bool {
        self.shards.iter().any(|shard| shard.is_ending)
    }

    /// They would surrender the old incarnation, or apply for the next.
    fn discard_frames_while_ending(&mut self) {
        while self.is_ending()
            && !planted!(surrender_before_all_shards_stop)
            && self.lease.poll_frame().is_some()
        {}
    }

    fn pass_lease_events(&mut self) {
        while let Some(event) = self.lease.poll_event() {
            match event {
                LeaseEvent::Joined(incarnation) => {
                    assert!(!self.is_ending(), "no application was sent");
                    tracing::info!(%incarnation, "joined the cluster");
                    self.incarnation = Some(incarnation);
                    self.notices.push_back(Notice::Joined(incarnation));
                }
                LeaseEvent::Control(ControlEvent::Removed) => self.end_membership(),
                LeaseEvent::Control(event) => self.notices.push_back(Notice::Control(event)),
            }
        }
        let view = &self.lease.state().view;
        let is_changed = || {
            !logs_in_use(view).all(|log| self.logs.contains(&log))
                || logs_in_use(view).count() != self.logs.len()
        };
        if self.incarnation.is_some() && is_changed() {
            self.logs = logs_in_use(view).collect();
            self.notices.push_back(Notice::LogsInUse(self.logs.clone()));
        }
        self.discard_frames_while_ending();
    }

    fn end_membership(&mut self) {
        let incarnation = self.incarnation.take().expect("only a member is removed");
        tracing::info!(%incarnation, "no longer a member of the cluster");
        for shard in &mut self.shards {
            (shard.is_ending, shard.has_handed_over) = (true, false);
        }
        self.logs.clear();
        self.notices.push_back(Notice::Control(ControlEvent::Removed));
    }
}

fn logs_in_use(view: &View) -> impl Iterator<Item = Incarnation> {
    view.shards().chain(view.former.iter().copied())
}
