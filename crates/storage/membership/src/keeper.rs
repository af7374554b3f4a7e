//! The control plane's part in one store: it tells nodes the state and grants its part of their leases.
//! While its store leads, it also proposes changes of membership.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidepool_base::control::Member;
use tidepool_base::storage::Reach;
use tidepool_base::{Build, Epoch, Incarnation, Moment, StoreId, planted};

use crate::accusations::Accusations;
use crate::appeals::Appeals;
use crate::demotion::Demotions;
use crate::grants::Grantor;
use crate::message::{Charge, Consultation, Departure, Grant, Renewal, Request, Response, encode};
use crate::probation::{Probation, ProbationReport};
use crate::ration::JoinRation;
use crate::reports::Reports;
use crate::silence::Silences;
use crate::succession::Succession;
use crate::suspicion::Suspicions;
use crate::timing::{
    APPEAL_STANDING, LOSS_STANDING, LOSS_STANDING_AFTER_OUTAGE, OUTAGE_GRACE, RENEWAL_LIFE,
    REQUEST_LIFE,
};
use crate::{Changes, Command, Electorate, Proposal, State, Term};

/// Nodes that are killed together are heard of one by one. All but the first then share an epoch.
const EVICTION_INTERVAL: Duration = Duration::from_millis(15);
/// Wishes that arrive within this long share one epoch.
const PROPOSAL_INTERVAL: Duration = Duration::from_millis(50);

/// Where a request came from, and so where its answers go. The driver numbers them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Caller(pub u64);

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum KeeperOutput {
    Send(Caller, Bytes),
    /// Try to commit this. It may be dropped: the keeper proposes again what is still needed.
    Propose(Proposal),
    /// For [`Keeper::handle_consultation`] at another store. It may be dropped.
    Consult(StoreId, Bytes),
}

/// A member's lease, as the leader sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaseReport {
    pub incarnation: Incarnation,
    pub since_renewal: Duration,
    pub condemned: bool,
}

pub struct Keeper {
    state: State,
    grantor: Grantor,
    silences: Silences,
    /// Until when no one is evicted for silence.
    spared_until: Moment,
    /// The term of the leader that this store follows, or is.
    term: Option<Term>,
    /// Who hears of a new state at once, and when each last called.
    audience: BTreeMap<Caller, Moment>,
    reign: Option<Reign>,
    /// A leap that must be committed before anything else is done.
    leap: Option<u64>,
    ration: JoinRation,
    probation: Probation,
    outputs: VecDeque<KeeperOutput>,
}

/// What a keeper knows only while it leads, and forgets when the term ends.
#[derive(Default)]
struct Reign {
    term: Term,
    leases: BTreeMap<Incarnation, Lease>,
    accusations: Accusations,
    wishes: Changes,
    /// Of the applicants among those.
    applying_build: Build,
    succession: Succession,
    spent: Option<Epoch>,
    next_proposal_at: Moment,
    suspicions: Suspicions,
    appeals: Appeals,
    reports: Reports,
    demotions: Demotions,
}

struct Lease {
    renewed: Moment,
    /// Where its last renewal came from.
    caller: Option<Caller>,
    standing: Standing,
    /// As of its last renewal.
    reach: Reach,
    /// When it last said that it had not lost the stores.
    reached: Moment,
    /// If it has lost the stores, by when it must have found them.
    lost_until: Option<Moment>,
}

impl Lease {
    fn is_renewing(&self, now: Moment) -> bool {
        self.standing == Standing::Good && now - self.renewed < RENEWAL_LIFE
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Standing {
    Good,
    /// It is to be evicted as soon as the other voters agree, whether or not it renews.
    Condemned,
    /// They have agreed, or it has surrendered. This voter grants it no more.
    Ended,
}

impl Keeper {
    /// A node that is silent for less than `tolerated_silence` is not evicted.
    pub fn new(me: StoreId, tolerated_silence: Duration) -> Keeper {
        Keeper {
            state: State::default(),
            grantor: Grantor::new(me),
            silences: Silences::new(tolerated_silence),
            spared_until: Moment::ZERO,
            term: None,
            audience: BTreeMap::new(),
            reign: None,
            leap: None,
            ration: JoinRation::default(),
            probation: Probation::default(),
            outputs: VecDeque::new(),
        }
    }

    /// The state if all of this store's log were committed, and who would then vote. Call it after any
    /// change to those, and before [`Self::may_acknowledge`]. The first call must wait until the log has been
    /// recovered, and the other voters know of this process.
    pub fn handle_log(&mut self, now: Moment, logged: &State, electorate: Electorate) {
        self.grantor.handle_log(now, logged, electorate);
    }

    /// While this is false, consensus must not count this store as having its log: a follower must hold its
    /// answers back, and a leader those that it gets. That lasts no longer than a lease.
    pub fn may_acknowledge(&self, now: Moment) -> bool {
        self.grantor.may_acknowledge(now)
    }

    /// How long after its last renewal a member is evicted, as things stand.
    pub fn patience(&self) -> Duration {
        self.silences.patience()
    }

    pub fn state(&self) -> &State {
        &self.state
    }

    /// `None` unless this keeper leads.
    pub fn leases(&self, now: Moment) -> Option<Vec<LeaseReport>> {
        let leases = self.reign.as_ref()?.leases.iter();
        let report = |(&incarnation, lease): (&Incarnation, &Lease)| LeaseReport {
            incarnation,
            since_renewal: now - lease.renewed,
            condemned: lease.standing != Standing::Good,
        };
        Some(leases.map(report).collect())
    }

    /// Empty unless this keeper leads.
    pub fn on_probation(&self, now: Moment) -> Vec<ProbationReport> {
        self.probation.reports(now).collect()
    }

    pub fn poll_output(&mut self) -> Option<KeeperOutput> {
        self.outputs.pop_front()
    }

    /// Who leads and in which term, as far as this store knows.
    pub fn handle_leadership(&mut self, now: Moment, leadership: Option<(StoreId, Term)>) {
        self.term = leadership.map(|(_, term)| term);
        let term =
            leadership.filter(|(leader, _)| *leader == self.grantor.me).map(|(_, term)| term);
        if term != self.reign.as_ref().map(|reign| reign.term) {
            self.reign = term.map(|term| Reign { term, ..Reign::default() });
            self.track_members(now);
        }
    }

    /// A committed state. One that is no newer than the last is ignored.
    pub fn handle_state(&mut self, now: Moment, state: &State) {
        if state.revision <= self.state.revision {
            return;
        }
        let is_new = |member: &&Member| member.incarnation > self.state.last_incarnation;
        for member in state.view.members.iter().filter(is_new) {
            self.ration.charge(now, &member.name);
        }
        self.probation.follow(now, &self.state, state);
        self.state = state.clone();
        self.leap.take_if(|id| *id == state.last_leap);
        self.track_members(now);
        let frame = encode(&Response::State(state.clone()));
        let sends = self.audience.keys().map(|&caller| KeeperOutput::Send(caller, frame.clone()));
        self.outputs.extend(sends);
    }

    /// An operator has given up a store, so the state may be older than what nodes have seen.
    pub fn handle_accepted_loss(&mut self, id: u64) {
        self.leap = (id != self.state.last_leap).then_some(id);
    }

    pub fn handle_frame(&mut self, now: Moment, caller: Caller, frame: &[u8]) {
        let Ok(request) = postcard::from_bytes::<Request>(frame) else {
            return tracing::warn!("ignored a malformed lease request");
        };
        let is_ours = request.cluster == self.state.cluster;
        self.audience.insert(caller, now);
        let is_heeded = is_ours && self.leap.is_none();
        let is_behind = request.revision < self.state.revision || !is_ours;
        let news = is_behind.then(|| Response::State(self.state.clone()));
        let grant = self.answer_for_lease(now, &request).map(Response::Grant);
        let heard = grant.is_none().then_some(Response::Heard { sent_nanos: request.sent_nanos });
        let responses = [heard, news, grant].into_iter().flatten();
        self.outputs.extend(responses.map(|it| KeeperOutput::Send(caller, encode(&it))));
        let Some(reign) = self.reign.as_mut().filter(|_| is_heeded) else { return };
        request.surrendered.into_iter().for_each(|member| reign.end(now, member));
        let (build, is_applying) = (request.build, request.application.is_some());
        let is_welcome = reign.succession.hear(now, &self.state, build, is_applying)
            && (reign.wishes.join.is_empty() || reign.applying_build == build);
        if let Some(application) = request.application
            && is_welcome
            && self.state.admits(&application)
            && self.ration.allows(now, &application.identity.name)
            && reign.appeals.allows(&application.identity.name)
        {
            if request.lacked_space {
                self.probation.pardon(&application.identity.name);
            }
            match self.probation.hear(now, &self.state, &application) {
                Some(time_left) => {
                    let wait = encode(&Response::Probation { time_left });
                    self.outputs.push_back(KeeperOutput::Send(caller, wait));
                }
                None => {
                    reign.applying_build = build;
                    reign.wishes.join.insert(application.identity.name.clone(), application);
                }
            }
        }
        if let Some(appeal) = request.appeal
            && is_welcome
            && !appeal.unreached.is_empty()
            && self.state.has_room_for(&appeal.identity)
            && self.ration.allows(now, &appeal.identity.name)
        {
            let others = Response::Appellants(reign.appeals.record(now, appeal));
            self.outputs.push_back(KeeperOutput::Send(caller, encode(&others)));
        }
        if let Some(renewal) = request.renewal {
            self.handle_renewal(now, caller, renewal);
        }
        self.advance(now);
    }

    /// What every keeper does with a request, whether or not it leads.
    fn answer_for_lease(&mut self, now: Moment, request: &Request) -> Option<Grant> {
        if request.cluster != self.grantor.cluster() || self.leap.is_some() {
            return None;
        }
        request.surrendered.into_iter().for_each(|it| self.grantor.handle_surrender(it));
        let &Renewal { incarnation, departure, ref observations, .. } = request.renewal.as_ref()?;
        self.silences.handle_renewal(now, incarnation, observations.strain);
        if departure == Departure::Finished {
            self.grantor.handle_surrender(incarnation);
        }
        let lease = self.reign.as_ref().and_then(|reign| reign.leases.get(&incarnation));
        match lease.is_some_and(|lease| lease.standing == Standing::Ended) {
            true => None,
            false => self.grantor.grant(now, incarnation, request.sent_nanos, self.state.revision),
        }
    }

    pub fn handle_consultation(&mut self, now: Moment, from: StoreId, frame: &[u8]) {
        match (postcard::from_bytes(frame), &mut self.reign) {
            (Ok(Consultation::Question { term, asked_nanos, mut charges }), _)
                if Some(term) == self.term =>
            {
                charges.retain(|&it, charge| {
                    *charge != Charge::Silence || self.silences.is_missing(it)
                });
                let answer = Consultation::Answer {
                    term,
                    asked_nanos,
                    agreed: charges.into_keys().collect(),
                };
                self.outputs.push_back(KeeperOutput::Consult(from, encode(&answer)));
            }
            (Ok(Consultation::Answer { term, asked_nanos, agreed }), Some(reign))
                if term == reign.term =>
            {
                let asked = Moment::from_nanos(asked_nanos);
                agreed.into_iter().for_each(|member| reign.accusations.record(from, asked, member));
                self.pass_judgment(now);
                self.advance(now);
            }
            (Ok(_), _) => {}
            (Err(_), _) => tracing::warn!("ignored a malformed message from another keeper"),
        }
    }

    /// Call this every 10 ms or so.
    pub fn handle_tick(&mut self, now: Moment) {
        let stall = self.silences.handle_tick(now);
        self.audience.retain(|_, called| now - *called < REQUEST_LIFE);
        if let Some(reign) = &mut self.reign {
            self.probation.forgive(now, stall);
            reign.reports.forget_old(now);
            reign.condemn_culprits(now);
            reign.condemn_the_lost(now);
            reign.hear_appeals(now, &self.state);
            reign.accuse(now, &self.silences);
        }
        let [agreed, open] = self.accusations();
        // The grace runs from when the voters are in touch again, since the nodes may have been cut off as long.
        if self.silences.are_most_missing() && agreed.is_empty() {
            self.spared_until = now + OUTAGE_GRACE;
        }
        self.consult(now, open);
        self.pass_judgment(now);
        self.advance(now);
    }

    fn accusations(&self) -> [BTreeMap<Incarnation, Charge>; 2] {
        let Grantor { me, electorate, .. } = &self.grantor;
        self.reign
            .as_ref()
            .map(|reign| reign.accusations.sorted(*me, electorate))
            .unwrap_or_default()
    }

    fn consult(&mut self, now: Moment, charges: BTreeMap<Incarnation, Charge>) {
        let Some(term) = self.term.filter(|_| !charges.is_empty()) else { return };
        let question =
            encode(&Consultation::Question { term, asked_nanos: now.as_nanos(), charges });
        let voters =
            self.grantor.electorate.voters().into_iter().filter(|it| *it != self.grantor.me);
        self.outputs.extend(voters.map(|voter| KeeperOutput::Consult(voter, question.clone())));
    }

    fn pass_judgment(&mut self, now: Moment) {
        let [mut agreed, _] = self.accusations();
        let (Some(reign), Some(cluster)) = (&mut self.reign, self.state.cluster) else { return };
        if now < self.spared_until
            || self.silences.is_another_nearly_due(|it| agreed.contains_key(&it))
        {
            agreed.retain(|_, charge| *charge != Charge::Silence);
        }
        for (incarnation, charge) in agreed {
            if charge == Charge::Silence && !planted!(deposed_leader_condemns) {
                let silent_for = self.silences.of(incarnation);
                tracing::warn!(%incarnation, ?silent_for, "evicting a node whose lease ran out");
                reign.suspicions.forget(incarnation);
            } else if let Some(caller) = reign.leases[&incarnation].caller {
                // If it hears this it surrenders, and no one has to wait out its lease.
                let condemned = encode(&Response::Condemned { cluster, incarnation });
                self.outputs.push_back(KeeperOutput::Send(caller, condemned));
            }
            reign.end(now, incarnation);
        }
    }

    fn track_members(&mut self, now: Moment) {
        self.silences.follow(&self.state.view);
        let Some(reign) = &mut self.reign else { return };
        reign.succession.follow(now, &self.state);
        reign.accusations.retain(|incarnation| self.state.member(incarnation).is_some());
        reign.leases.retain(|&incarnation, _| self.state.member(incarnation).is_some());
        for member in &self.state.view.members {
            let presumed = Lease {
                renewed: now,
                caller: None,
                standing: Standing::Good,
                reach: Reach::Slow,
                reached: now,
                lost_until: None,
            };
            reign.leases.entry(member.incarnation).or_insert(presumed);
        }
    }

    fn handle_renewal(&mut self, now: Moment, caller: Caller, renewal: Renewal) {
        let Renewal {
            incarnation,
            departure,
            retire,
            suspects,
            reach,
            spent,
            observations,
            is_quiet,
        } = renewal;
        let (Some(reign), Some(member)) = (&mut self.reign, self.state.member(incarnation)) else {
            return;
        };
        let lease = reign.leases.get_mut(&incarnation).expect("every member has a lease");
        lease.caller = Some(caller);
        if lease.standing != Standing::Good {
            return;
        }
        reign.accusations.withdraw(incarnation);
        if !lease.is_renewing(now) || reach != Reach::Prompt {
            reign.suspicions.note_faltering(now, incarnation);
        }
        (lease.renewed, lease.reach) = (now, reach);
        if reach != Reach::Lost {
            lease.reached = now;
        }
        if is_quiet {
            reign.succession.note_quiet(incarnation);
        }
        reign.reports.record(now, incarnation, observations);
        reign.spent = reign.spent.max(spent);
        match departure {
            Departure::Leaving if !member.is_leaving() => {
                reign.wishes.start_leaving.insert(incarnation)
            }
            Departure::Finished => reign.wishes.finish_leaving.insert(incarnation),
            Departure::Staying | Departure::Leaving => false,
        };
        reign
            .wishes
            .retire
            .extend(retire.iter().filter(|log| self.state.view.former.contains(log)));
        for peer in suspects {
            if reign.leases.get(&peer).is_some_and(|lease| lease.standing == Standing::Good) {
                reign.suspicions.record(now, incarnation, peer);
            }
        }
    }

    fn dismiss_for_a_successor(&mut self, now: Moment) {
        let (Some(reign), Some(cluster)) = (&mut self.reign, self.state.cluster) else { return };
        let serving = || reign.leases.iter().filter(|(_, lease)| lease.standing == Standing::Good);
        if self.leap.is_none()
            && reign.succession.is_time_to_dismiss(now, serving().map(|it| *it.0))
        {
            for (incarnation, caller) in
                Vec::from_iter(serving().map(|(&it, lease)| (it, lease.caller)))
            {
                let condemned = encode(&Response::Condemned { cluster, incarnation });
                self.outputs.extend(caller.map(|caller| KeeperOutput::Send(caller, condemned)));
                reign.end(now, incarnation);
            }
        }
    }

    /// Makes a proposal, if there is need and it is time.
    fn advance(&mut self, now: Moment) {
        self.dismiss_for_a_successor(now);
        let Some(reign) = self.reign.as_mut().filter(|it| now >= it.next_proposal_at) else {
            return;
        };
        // A lone voter has no acknowledgments to hold back, so it must not propose too soon.
        let is_over = |member| self.grantor.is_over(now, member);
        let command = match self.leap {
            Some(id) => self.grantor.are_all_over(now).then_some(Command::Leap { id }),
            None => reign.next_command(now, &self.state, is_over),
        };
        if let Some(command) = command {
            self.outputs.push_back(KeeperOutput::Propose(Proposal { term: reign.term, command }));
            reign.next_proposal_at = now + PROPOSAL_INTERVAL;
        }
    }
}

impl Reign {
    fn end(&mut self, now: Moment, member: Incarnation) {
        if let Some(lease) =
            self.leases.get_mut(&member).filter(|it| it.standing != Standing::Ended)
        {
            lease.standing = Standing::Ended;
            self.accusations.withdraw(member);
            self.next_proposal_at = self.next_proposal_at.min(now + EVICTION_INTERVAL);
        }
    }

    fn condemn_culprits(&mut self, now: Moment) {
        let is_renewing = |lease: &Lease| lease.is_renewing(now);
        while let Some(culprit) =
            self.suspicions.culprit(now, |member| self.leases.get(&member).is_some_and(is_renewing))
        {
            tracing::warn!(incarnation = %culprit, "evicting a node that is cut off from its peers");
            self.leases.get_mut(&culprit).expect("it was renewing").standing = Standing::Condemned;
        }
    }

    fn hear_appeals(&mut self, now: Moment, state: &State) {
        let is_renewing = |member| self.leases.get(&member).is_some_and(|it| it.is_renewing(now));
        let is_useful = |member| {
            self.leases.get(&member).is_some_and(|it| it.renewed - it.reached < APPEAL_STANDING)
        };
        for incarnation in self.appeals.hear(now, is_renewing, is_useful) {
            tracing::warn!(%incarnation, "evicting a node that keeps more or fitter nodes out");
            self.leases.get_mut(&incarnation).expect("it renews").standing = Standing::Condemned;
            self.appeals.note_ousted(now, &state.member(incarnation).expect("it renews").name);
        }
    }

    /// A node that has lost the stores is at fault only if some other has not. If all have, a
    /// recovery would wait for the same stores, and would only add to the harm.
    fn condemn_the_lost(&mut self, now: Moment) {
        let is_witness = |lease: &Lease| lease.is_renewing(now) && lease.reach == Reach::Prompt;
        let stores_work = self.leases.values().any(is_witness);
        for (incarnation, lease) in &mut self.leases {
            if lease.reach != Reach::Lost || !lease.is_renewing(now) {
                lease.lost_until = None;
            } else if !stores_work {
                lease.lost_until = Some(now + LOSS_STANDING_AFTER_OUTAGE);
            } else if now >= *lease.lost_until.get_or_insert(now + LOSS_STANDING) {
                tracing::warn!(%incarnation, "evicting a node that is cut off from logs, pages or leases");
                lease.standing = Standing::Condemned;
            }
        }
    }

    fn accuse(&mut self, now: Moment, silences: &Silences) {
        for (&member, lease) in &self.leases {
            match lease.standing {
                Standing::Condemned => self.accusations.accuse(now, member, Charge::CutOff),
                Standing::Good if silences.of(member) >= silences.patience_with(member) => {
                    self.accusations.accuse(now, member, Charge::Silence)
                }
                Standing::Good | Standing::Ended => {}
            }
        }
    }

    fn next_command(
        &mut self,
        now: Moment,
        state: &State,
        is_over: impl Fn(Incarnation) -> bool,
    ) -> Option<Command> {
        if state.view.members.is_empty()
            && self.succession.is_gathering(now, self.wishes.join.len())
        {
            return None;
        }
        let spent = self.spent.filter(|spent| *spent == state.view.epoch);
        (self.take_changes(is_over))
            .or(spent.map(|spent| Command::NextEpoch { spent }))
            .or_else(|| self.demotions.review(now, state, &self.reports))
    }

    fn take_changes(&mut self, is_over: impl Fn(Incarnation) -> bool) -> Option<Command> {
        let ended = self.leases.iter().filter(|(_, lease)| lease.standing == Standing::Ended);
        let evict = ended.map(|(&incarnation, _)| incarnation).filter(|it| is_over(*it)).collect();
        let changes = Changes { evict, ..std::mem::take(&mut self.wishes) };
        match changes.join.is_empty() {
            true => (changes != Changes::default()).then_some(Command::Change(changes)),
            false => Some(Command::Admit(self.applying_build, changes)),
        }
    }
}
