//! The control plane's part in a node. It outlives the node's incarnations: when one ends, it
//! applies for the next.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use tidepool_base::control::{ControlCommand, ControlEvent, Member};
use tidepool_base::storage::Reach;
use tidepool_base::{Build, Epoch, Incarnation, Moment, StoreId, planted};
use tidepool_store_client::StoreMap;
use tidepool_store_client::map::Version;

use crate::lease::{Lease, is_timely};
use crate::message::{Appeal, Departure, Grant, Renewal, Request, Response, encode};
use crate::probes::{Probe, Probes};
use crate::timing::{
    LONGEST_LAPSE, LONGEST_PROBATION, LONGEST_ROUND_TRIP, RENEWAL_INTERVAL, REQUEST_LIFE,
};
use crate::{Application, Identity, Observations, State, voters};

/// With no answer to an application for this long, followers are asked to relay.
const RELAY_AFTER: Duration = Duration::from_millis(300);
/// A member asks them while some keeper has missed this many requests. That may be the leader, which
/// must hear its wishes and complaints.
const RELAY_AFTER_UNANSWERED: u32 = 3;
const MAX_UNANSWERED: u32 = 12;
/// Every eviction costs the others a recovery. A node whose incarnations keep ending this young
/// waits longer and longer before the next.
const SHORT_LIFE: Duration = Duration::from_secs(10);
const MIN_BACKOFF: Duration = Duration::from_millis(500);
const MAX_BACKOFF: Duration = Duration::from_secs(4);

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LeaseEvent {
    /// A new incarnation begins. Its first view follows at once.
    Joined(Incarnation),
    /// For the incarnation that last joined. `Removed` is its last event.
    Control(ControlEvent),
}

pub struct LeaseClient {
    identity: Identity,
    build: Build,
    /// For each voter, how many of our regular requests in a row it has not answered.
    unanswered: BTreeMap<StoreId, u32>,
    /// When each last answered soon enough for a lease.
    timely_answers: BTreeMap<StoreId, Moment>,
    /// Of the map that names those voters.
    map_version: Version,
    /// The newest that any keeper has sent. It is empty until most voters have sent one.
    state: State,
    /// What each has sent until then.
    first_states: BTreeMap<StoreId, State>,
    phase: Phase,
    token: u64,
    surrendered: Option<Incarnation>,
    lacked_space: bool,
    backoff: Duration,
    may_join: bool,
    reach: Reach,
    observations: Observations,
    next_request: Moment,
    heard_another_cluster: bool,
    events: VecDeque<LeaseEvent>,
    frames: VecDeque<(StoreId, Bytes)>,
}

enum Phase {
    Outside(Outside),
    Member(Membership),
}

#[derive(Default)]
struct Outside {
    not_before: Moment,
    probes: Probes,
    /// The others that are kept out, as the leader last told.
    appellants: Vec<Identity>,
    kept_out_since: Option<Moment>,
    first_applied: Option<Moment>,
    /// Of the last application, while that may yet be granted.
    pending_since: Option<Moment>,
    /// As the leader last told.
    on_probation_until: Moment,
}

impl Outside {
    fn unreached<'a>(&self, now: Moment, state: &'a State) -> impl Iterator<Item = &'a Member> {
        let members = state.view.members.iter();
        members.filter(move |it| !self.probes.has_reached_member(now, it))
    }
}

struct Membership {
    incarnation: Incarnation,
    joined: Moment,
    lease: Lease,
    departure: Departure,
    retire: BTreeSet<Incarnation>,
    suspects: BTreeSet<Incarnation>,
    spent: Option<Epoch>,
    is_quiet: bool,
}

impl LeaseClient {
    /// No two processes may have the same `seed`, so draw it at random.
    pub fn new(identity: Identity, stores: usize, seed: u64) -> LeaseClient {
        LeaseClient {
            identity,
            build: Build::default(),
            unanswered: voters(stores).map(|store| (store, MAX_UNANSWERED + 1)).collect(),
            timely_answers: BTreeMap::new(),
            map_version: 0,
            state: State::default(),
            first_states: BTreeMap::new(),
            phase: Phase::Outside(Outside::default()),
            token: seed.wrapping_mul(0x9e37_79b9_7f4a_7c15),
            surrendered: None,
            lacked_space: false,
            backoff: Duration::ZERO,
            may_join: true,
            reach: Reach::Prompt,
            observations: Observations::default(),
            next_request: Moment::ZERO,
            heard_another_cluster: false,
            events: VecDeque::new(),
            frames: VecDeque::new(),
        }
    }

    /// It then joins only members of that build, or a cluster that has none.
    pub fn of_build(self, build: Build) -> LeaseClient {
        LeaseClient { build, ..self }
    }

    pub fn state(&self) -> &State {
        &self.state
    }

    /// Turns to the voters that the map names, if it is newer. The state has a map too, but only a voter can tell it.
    pub fn handle_map(&mut self, map: &StoreMap) {
        if map.version > self.map_version {
            let at_first = if self.is_cut_off() { MAX_UNANSWERED + 1 } else { 0 };
            let count_of =
                |voter| (voter, self.unanswered.get(&voter).copied().unwrap_or(at_first));
            (self.unanswered, self.map_version) =
                (map.voters().map(count_of).collect(), map.version);
        }
    }

    pub fn has_output(&self) -> bool {
        !self.frames.is_empty() || matches!(&self.phase, Phase::Outside(it) if it.probes.has_due())
    }

    pub fn poll_event(&mut self) -> Option<LeaseEvent> {
        self.events.pop_front()
    }

    pub fn poll_frame(&mut self) -> Option<(StoreId, Bytes)> {
        self.frames.pop_front()
    }

    /// If it is answered, say so with [`LeaseClient::handle_reached`]. A node applies only while it
    /// reaches every member.
    pub fn poll_probe(&mut self) -> Option<Probe> {
        let Phase::Outside(outside) = &mut self.phase else { return None };
        outside.probes.poll()
    }

    pub fn handle_reached(&mut self, now: Moment, probe: Probe) {
        if let Phase::Outside(outside) = &mut self.phase {
            outside.probes.handle_answer(now, probe);
            if outside.first_applied.is_none() && self.obstacle(now).is_none() {
                self.request(now);
            }
        }
    }

    /// A member reports this with its renewals. A node outside doesn't apply while it is lost.
    pub fn handle_reach(&mut self, reach: Reach) {
        self.reach = reach;
    }

    /// A member reports these with its renewals.
    pub fn handle_observations(&mut self, observations: Observations) {
        self.observations = observations;
    }

    pub fn handle_tick(&mut self, now: Moment) {
        if let Phase::Outside(outside) = &mut self.phase {
            outside.pending_since.take_if(|since| now - *since > REQUEST_LIFE);
        }
        if now >= self.next_request {
            self.unanswered.values_mut().for_each(|count| *count = count.saturating_add(1));
            self.request(now);
        }
    }

    pub fn handle_frame(&mut self, now: Moment, from: StoreId, frame: &[u8]) {
        let was_cut_off = self.is_cut_off();
        self.unanswered.entry(from).and_modify(|count| *count = 0);
        let ours = self.state.cluster;
        let response = postcard::from_bytes(frame);
        if let Ok(Response::Heard { sent_nanos } | Response::Grant(Grant { sent_nanos, .. })) =
            response
            && is_timely(now, sent_nanos)
        {
            self.timely_answers.insert(from, now);
        }
        match (response, &mut self.phase) {
            (Ok(Response::State(state)), _) if ours.is_none() => {
                self.handle_first_state(now, from, state)
            }
            (Ok(Response::State(state)), _) => self.handle_state(now, state),
            (Ok(Response::Grant(grant)), Phase::Member(me))
                if (Some(grant.cluster), grant.incarnation) == (ours, me.incarnation) =>
            {
                if grant.revision <= self.state.revision && me.lease.add(now, grant) {
                    let until = me.lease.until;
                    self.events.push_back(LeaseEvent::Control(ControlEvent::Lease { until }));
                }
            }
            (Ok(Response::Condemned { cluster, incarnation }), Phase::Member(me))
                if (Some(cluster), incarnation) == (ours, me.incarnation) =>
            {
                self.surrender(now)
            }
            (Ok(Response::Appellants(all)), Phase::Outside(outside)) => outside.appellants = all,
            (Ok(Response::Probation { time_left }), Phase::Outside(outside)) => {
                outside.on_probation_until = now + time_left.min(LONGEST_PROBATION);
                outside.probes.is_strict = true;
            }
            (Ok(_), _) => {}
            (Err(_), _) => tracing::warn!("ignored a malformed answer from the control plane"),
        }
        if was_cut_off && !self.is_cut_off() {
            self.request(now);
        }
    }

    pub fn handle_command(&mut self, now: Moment, command: ControlCommand) {
        let Phase::Member(me) = &mut self.phase else { return };
        match command {
            ControlCommand::Suspect { peer } => {
                me.suspects.insert(peer);
                return;
            }
            ControlCommand::StartLeaving => me.departure = me.departure.max(Departure::Leaving),
            ControlCommand::FinishLeaving => me.departure = Departure::Finished,
            ControlCommand::RetireLogs { logs } => me.retire.extend(logs),
            ControlCommand::NextEpoch { spent } => me.spent = Some(spent),
        }
        self.report_retired_logs();
        self.request(now);
    }

    /// Ends the incarnation now, and lets the control plane evict it without waiting out its
    /// lease. The caller must act on the `Removed` event before it sends any more frames.
    pub fn surrender(&mut self, now: Moment) {
        if let Phase::Member(me) = &self.phase {
            self.surrendered = Some(me.incarnation);
            self.end_membership(now);
        }
    }

    /// [`Self::surrender`], because the stores are full. No probation follows.
    pub fn surrender_for_space(&mut self, now: Moment) {
        self.lacked_space |= matches!(self.phase, Phase::Member(_));
        self.surrender(now);
    }

    /// [`Self::surrender`], because a tool needs a higher number. That is no fault either, so the node applies again at once.
    pub fn start_over(&mut self, now: Moment) {
        self.backoff = Duration::ZERO;
        self.surrender_for_space(now);
    }

    /// In a rollout: the node has no transactions left, so the leader need not wait for it.
    pub fn fall_quiet(&mut self, now: Moment) {
        if let Phase::Member(me) = &mut self.phase {
            me.is_quiet = true;
            self.request(now);
        }
    }

    /// For a caller that has been dropping the frames.
    pub fn repeat_request(&mut self, now: Moment) {
        self.request(now);
    }

    /// There will be no further incarnation.
    pub fn stop_joining(&mut self) {
        self.may_join = false;
    }

    /// Whether the control plane, as far as we know, lists no incarnation of this process.
    pub fn is_gone(&self) -> bool {
        matches!(self.phase, Phase::Outside(_)) && self.surrendered.is_none() && !self.is_joining()
    }

    /// If the process ended now, it might be admitted dead, and hold everyone up until its eviction.
    pub fn is_joining(&self) -> bool {
        matches!(&self.phase, Phase::Outside(outside) if outside.pending_since.is_some())
    }

    pub fn is_on_probation(&self, now: Moment) -> bool {
        matches!(&self.phase, Phase::Outside(outside) if now < outside.on_probation_until)
    }

    pub fn lease_until(&self) -> Moment {
        match &self.phase {
            Phase::Member(me) => me.lease.until,
            Phase::Outside(_) => Moment::ZERO,
        }
    }

    /// For operators: why the node holds no lease, if it doesn't.
    pub fn waiting_for(&self, now: Moment) -> Option<String> {
        let leader = || "a lease, which takes a majority of the stores".to_owned();
        match &self.phase {
            _ if now < self.lease_until() => None,
            _ if self.heard_another_cluster => {
                Some("a restart, because the stores now hold a different cluster".to_owned())
            }
            Phase::Member(_) => Some(leader()),
            _ if self.is_on_probation(now) => {
                Some("its share, since it was demoted for failing again and again".to_owned())
            }
            Phase::Outside(_) => Some(self.obstacle(now).unwrap_or_else(leader)),
        }
    }

    /// One store may well get a lease for a node that reaches no other. But that node can't commit,
    /// and would sit on its locks and pages for as long as it stayed a member. So it doesn't ask.
    fn is_cut_off(&self) -> bool {
        let answering = self.unanswered.values().filter(|&&count| count <= MAX_UNANSWERED);
        answering.count() <= self.unanswered.len() / 2
    }

    /// As a member it would get no lease, and hold everyone up until its eviction.
    fn is_too_far(&self, now: Moment) -> bool {
        let answers = self.unanswered.keys().filter_map(|voter| self.timely_answers.get(voter));
        answers.filter(|came| now - **came < LONGEST_LAPSE).count() <= self.unanswered.len() / 2
    }

    /// What keeps a node outside from applying.
    fn obstacle(&self, now: Moment) -> Option<String> {
        let Phase::Outside(outside) = &self.phase else { return None };
        self.obstacle_besides_members(now, outside).or_else(|| {
            let member = outside.unreached(now, &self.state).next()?;
            Some(format!("node {} to answer at {}", member.name, member.peer_address))
        })
    }

    /// For a node that only some members keep out.
    fn appeal(&self, now: Moment) -> Option<Appeal> {
        let Phase::Outside(outside) = &self.phase else { return None };
        let unreached = outside.unreached(now, &self.state).map(|member| member.incarnation);
        let names = outside.appellants.iter().map(|it| it.name.clone());
        let appeal = Appeal {
            identity: self.identity.clone(),
            unreached: unreached.collect(),
            reached: names.filter(|name| outside.probes.has_reached_outsider(now, name)).collect(),
        };
        let is_kept_out = !appeal.unreached.is_empty();
        (is_kept_out && self.obstacle_besides_members(now, outside).is_none()).then_some(appeal)
    }

    fn obstacle_besides_members(&self, now: Moment, outside: &Outside) -> Option<String> {
        Some(if !self.may_join {
            "the process to end".to_owned()
        } else if self.is_cut_off() {
            "a majority of the stores to answer".to_owned()
        } else if self.is_too_far(now) {
            format!(
                "a majority of the stores to answer within {} ms",
                LONGEST_ROUND_TRIP.as_millis()
            )
        } else if self.reach == Reach::Lost {
            "the stores' logs and pages to answer".to_owned()
        } else if self.state.verifier.is_none() {
            "the stores to start, or for `tidepool init` to create the cluster".to_owned()
        } else if self.state.is_making_way() {
            "the nodes of the last build to make way".to_owned()
        } else if !self.state.is_open_to(self.build) {
            let theirs = self
                .state
                .build()
                .map_or("an earlier release".to_owned(), |it| format!("build {it}"));
            format!("all nodes of {theirs} to stop, since this is build {}", self.build)
        } else if let Some(Member { name, peer_address, .. }) =
            self.state.member_named(&self.identity.name)
        {
            format!("the eviction of the member that is already named {name}, at {peer_address}")
        } else if now < outside.not_before {
            "a pause to end, after being evicted repeatedly".to_owned()
        } else {
            return None;
        })
    }

    /// A voter that is cut off may be far behind, and a new process has nothing to tell that by.
    fn handle_first_state(&mut self, now: Moment, from: StoreId, state: State) {
        let cluster = state.cluster;
        self.handle_map(&state.map());
        self.first_states.insert(from, state);
        let told = self.unanswered.keys().filter_map(|voter| self.first_states.get(voter));
        let told = Vec::from_iter(told.filter(|it| cluster.is_some() && it.cluster == cluster));
        if told.len() > self.unanswered.len() / 2
            && let Some(newest) = told.into_iter().max_by_key(|it| it.revision).cloned()
        {
            self.first_states.clear();
            self.handle_state(now, newest);
        }
    }

    fn handle_state(&mut self, now: Moment, state: State) {
        if state.cluster.is_some() && self.state.cluster.is_some() {
            self.heard_another_cluster = state.cluster != self.state.cluster;
        }
        if self.heard_another_cluster || state.revision <= self.state.revision {
            return;
        }
        let is_new_epoch = state.view.epoch > self.state.view.epoch;
        self.handle_map(&state.map());
        self.state = state;
        self.surrendered.take_if(|incarnation| self.state.member(*incarnation).is_none());
        let view = LeaseEvent::Control(ControlEvent::View(self.state.view.clone()));

        match (&self.phase, self.state.admitted(self.token)) {
            (Phase::Member(me), admitted) if admitted != Some(me.incarnation) => {
                self.end_membership(now);
            }
            (Phase::Member(_), _) => {
                self.events.extend(is_new_epoch.then_some(view));
                self.report_retired_logs();
            }
            (Phase::Outside(_), Some(incarnation)) => {
                self.lacked_space = false;
                self.phase = Phase::Member(Membership {
                    incarnation,
                    joined: now,
                    lease: Lease::new(now),
                    departure: Departure::Staying,
                    retire: BTreeSet::new(),
                    suspects: BTreeSet::new(),
                    spent: None,
                    is_quiet: false,
                });
                self.events.extend([LeaseEvent::Joined(incarnation), view]);
                self.request(now);
            }
            (Phase::Outside(_), None) => self.request(now),
        }
    }

    fn end_membership(&mut self, now: Moment) {
        let Phase::Member(me) = &self.phase else { return };
        if now - me.joined >= SHORT_LIFE {
            self.backoff = Duration::ZERO;
        }
        self.phase =
            Phase::Outside(Outside { not_before: now + self.backoff, ..Outside::default() });
        self.backoff = (2 * self.backoff).clamp(MIN_BACKOFF, MAX_BACKOFF);
        self.token = self.token.wrapping_add(1);
        self.events.push_back(LeaseEvent::Control(ControlEvent::Removed));
        self.request(now);
    }

    fn report_retired_logs(&mut self) {
        let Phase::Member(me) = &mut self.phase else { return };
        // The node may have its view from a peer, and so know of a departure before we do.
        let State { view, last_incarnation, .. } = &self.state;
        let is_retired = |log: &Incarnation| {
            log <= last_incarnation
                && !view.former.contains(log)
                && view.shards().all(|shard| shard != *log)
        };
        let logs: Vec<_> = me.retire.extract_if(.., is_retired).collect();
        if !logs.is_empty() {
            self.events.push_back(LeaseEvent::Control(ControlEvent::LogsRetired { logs }));
        }
    }

    fn request(&mut self, now: Moment) {
        let (may_apply, is_cut_off) = (self.obstacle(now).is_none(), self.is_cut_off());
        let mut appeal = self.appeal(now);
        let State { cluster, revision, ref view, .. } = self.state;
        let (sent_nanos, surrendered, build) = (now.as_nanos(), self.surrendered, self.build);
        let mut request =
            Request { sent_nanos, cluster, revision, surrendered, build, ..Request::default() };
        match &mut self.phase {
            Phase::Member(_) if is_cut_off => {}
            Phase::Member(me) => {
                request.relay = self.unanswered.values().any(|it| *it > RELAY_AFTER_UNANSWERED)
                    && !planted!(renewals_relayed_seldom);
                request.renewal = Some(Renewal {
                    incarnation: me.incarnation,
                    departure: me.departure,
                    retire: me.retire.clone(),
                    suspects: std::mem::take(&mut me.suspects),
                    reach: self.reach.max(me.lease.reach(now)),
                    spent: me.spent,
                    is_quiet: me.is_quiet,
                    observations: self.observations.clone(),
                });
            }
            Phase::Outside(outside) => {
                let others = view.members.iter().filter(|each| each.name != self.identity.name);
                for member in others.filter(|_| self.may_join && now >= outside.not_before) {
                    let Member { name, peer_address, incarnation, .. } = member;
                    outside.probes.keep_calling(now, name, peer_address, Some(*incarnation));
                }
                // Members nearly always answer at once.
                outside.kept_out_since = appeal.as_ref().and(outside.kept_out_since.or(Some(now)));
                appeal.take_if(|_| outside.kept_out_since.is_some_and(|at| now - at < RELAY_AFTER));
                for other in outside.appellants.iter().filter(|_| appeal.is_some()) {
                    outside.probes.keep_calling(now, &other.name, &other.peer_address, None);
                }
                (request.relay, request.appeal) = (appeal.is_some(), appeal);
                if may_apply {
                    outside.pending_since = Some(now);
                    request.lacked_space = self.lacked_space;
                    let (identity, token) = (self.identity.clone(), self.token);
                    request.application = Some(Application { identity, token, epoch: view.epoch });
                    request.relay = now - *outside.first_applied.get_or_insert(now) > RELAY_AFTER;
                }
            }
        }
        let frame = encode(&request);
        self.frames.extend(self.unanswered.keys().map(|&store| (store, frame.clone())));
        self.next_request = now + RENEWAL_INTERVAL;
    }
}
