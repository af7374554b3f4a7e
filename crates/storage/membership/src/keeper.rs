//! The control plane's part in one store: it tells nodes the state and, while its store leads,
//! grants leases and proposes changes of membership.
//!
//! Leases are never written down. A keeper that starts to lead assumes that its predecessor
//! granted one to every member at the last moment.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidepool_base::control::Member;
use tidepool_base::storage::Reach;
use tidepool_base::{Epoch, Incarnation, Moment, planted};

use crate::appeals::Appeals;
use crate::demotion::Demotions;
use crate::message::{Appeal, Departure, Renewal, Request, Response, encode};
use crate::probation::{Probation, ProbationReport};
use crate::ration::JoinRation;
use crate::reports::Reports;
use crate::suspicion::Suspicions;
use crate::timing::{
    APPEAL_STANDING, EXPIRY_SPREAD, LEASE, LOSS_STANDING, LOSS_STANDING_AFTER_OUTAGE,
    RENEWAL_INTERVAL, lease_wait,
};
use crate::{Changes, Command, Proposal, State, Term};

/// Renewals that arrive within this long share one confirmation.
const ROUND_INTERVAL: Duration = Duration::from_millis(20);
/// Wishes that arrive within this long share one epoch.
const PROPOSAL_INTERVAL: Duration = Duration::from_millis(50);
/// A longer gap between ticks means that this process was not listening.
const STALL: Duration = Duration::from_millis(150);
/// With no round confirmed for this long, the quorum is away.
const UNCONFIRMED: Duration = Duration::from_millis(300);
const MAX_UNCONFIRMED: usize = 1 << 16;

/// Where a request came from, and so where its answers go. The driver numbers them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Caller(pub u64);

/// One question to consensus: does this store still lead?
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Round {
    pub term: Term,
    number: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum KeeperOutput {
    Send(Caller, Bytes),
    /// Try to commit this. It may be dropped: the keeper proposes again what is still needed.
    Propose(Proposal),
    /// Call [`Keeper::handle_confirmed`] if, *after* this, a quorum acknowledges this store as the
    /// leader of the round's term. Before that call, hand in a state with all that was committed.
    Confirm(Round),
}

/// A member's lease, as the leader sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaseReport {
    pub incarnation: Incarnation,
    pub since_renewal: Duration,
    pub condemned: bool,
}

#[derive(Default)]
pub struct Keeper {
    state: State,
    /// Who hears of a new state at once, and when each last called.
    audience: BTreeMap<Caller, Moment>,
    reign: Option<Reign>,
    /// A leap that must be committed before anything else is done.
    leap: Option<u64>,
    ration: JoinRation,
    probation: Probation,
    last_tick: Moment,
    outputs: VecDeque<KeeperOutput>,
}

/// What a keeper knows only while it leads, and forgets when the term ends.
#[derive(Default)]
struct Reign {
    term: Term,
    began: Moment,
    leases: BTreeMap<Incarnation, Lease>,
    /// In order of arrival.
    unconfirmed: VecDeque<Unconfirmed>,
    next_round: u64,
    last_round_at: Moment,
    confirmed_at: Moment,
    wishes: Changes,
    spent: Option<Epoch>,
    next_proposal_at: Moment,
    suspicions: Suspicions,
    appeals: Appeals,
    reports: Reports,
    demotions: Demotions,
}

struct Lease {
    /// Every renewal that was or will be granted was sent before this.
    renewed: Moment,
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
        self.standing == Standing::Good && now - self.renewed < RENEWAL_INTERVAL * 5 / 2
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Standing {
    Good,
    /// No more renewals are granted. The last lease may still be running.
    Condemned,
    /// No lease is running and none will be granted, so the member can be evicted.
    Ended,
}

struct Unconfirmed {
    /// The first round that started after it arrived.
    round: u64,
    arrived: Moment,
    caller: Caller,
    incarnation: Incarnation,
    sent_nanos: u64,
}

impl Keeper {
    pub fn new() -> Keeper {
        Keeper::default()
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

    /// The term in which this store was elected, or `None` if it doesn't lead.
    pub fn handle_leadership(&mut self, now: Moment, term: Option<Term>) {
        if term != self.reign.as_ref().map(|reign| reign.term) {
            self.reign =
                term.map(|term| Reign { term, began: now, confirmed_at: now, ..Reign::default() });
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
        let Ok((request, rest)) = postcard::take_from_bytes::<Request>(frame) else {
            return tracing::warn!("ignored a malformed lease request");
        };
        let is_ours = request.cluster == self.state.cluster;
        self.audience.insert(caller, now);
        let response = match request.revision < self.state.revision || !is_ours {
            true => Response::State(self.state.clone()),
            false => Response::Heard,
        };
        self.outputs.push_back(KeeperOutput::Send(caller, encode(&response)));
        let Some(reign) = self.reign.as_mut().filter(|_| is_ours && self.leap.is_none()) else {
            return;
        };
        if let Some(lease) = request.surrendered.and_then(|member| reign.leases.get_mut(&member)) {
            lease.standing = Standing::Ended;
        }
        if let Some(application) = request.application
            && self.state.admits(&application)
            && self.ration.allows(now, &application.identity.name)
            && reign.appeals.allows(&application.identity.name)
        {
            match self.probation.hear(now, &self.state, &application) {
                Some(time_left) => {
                    let wait = encode(&Response::Probation { time_left });
                    self.outputs.push_back(KeeperOutput::Send(caller, wait));
                }
                None => {
                    _ = reign.wishes.join.insert(application.identity.name.clone(), application)
                }
            }
        }
        if let Ok(appeal) = postcard::from_bytes::<Appeal>(rest)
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

    pub fn handle_confirmed(&mut self, round: Round) {
        let Some(reign) = self.reign.as_mut().filter(|reign| reign.term == round.term) else {
            return;
        };
        reign.confirmed_at = reign.confirmed_at.max(self.last_tick);
        while let Some(renewal) = reign.unconfirmed.pop_front_if(|each| each.round <= round.number)
        {
            let Unconfirmed { arrived, caller, incarnation, sent_nanos, .. } = renewal;
            let (Some(lease), Some(cluster)) = (reign.leases.get(&incarnation), self.state.cluster)
            else {
                continue;
            };
            // A refusal waits for the round too. A deposed leader that was cut off takes every
            // lease to be over, and would have the whole cluster surrender.
            let response = if lease.standing == Standing::Good {
                assert!(lease.renewed >= arrived);
                Response::Lease { cluster, incarnation, sent_nanos, revision: self.state.revision }
            } else {
                Response::Condemned { cluster, incarnation }
            };
            self.outputs.push_back(KeeperOutput::Send(caller, encode(&response)));
        }
    }

    /// Call this every 10 ms or so.
    pub fn handle_tick(&mut self, now: Moment) {
        let gap = now - std::mem::replace(&mut self.last_tick, now);
        self.audience.retain(|_, called| now - *called < LEASE);
        if let Some(reign) = &mut self.reign {
            if gap > STALL
                || now - reign.confirmed_at > UNCONFIRMED && !planted!(deposed_leader_condemns)
            {
                reign.forgive(now, gap);
                self.probation.forgive(now, gap);
            }
            reign.reports.forget_old(now);
            reign.condemn_culprits(now);
            reign.condemn_the_lost(now);
            reign.hear_appeals(now, &self.state);
            reign.end_expired_leases(now);
        }
        self.advance(now);
    }

    fn track_members(&mut self, now: Moment) {
        let Some(reign) = &mut self.reign else { return };
        reign.leases.retain(|&incarnation, _| self.state.member(incarnation).is_some());
        for member in &self.state.view.members {
            let presumed = Lease {
                renewed: now,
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
            sent_nanos,
            departure,
            retire,
            suspects,
            reach,
            spent,
            observations,
        } = renewal;
        let (Some(reign), Some(member)) = (&mut self.reign, self.state.member(incarnation)) else {
            return;
        };
        let lease = reign.leases.get_mut(&incarnation).expect("every member has a lease");
        if reign.unconfirmed.len() < MAX_UNCONFIRMED {
            let (round, arrived) = (reign.next_round, now);
            let renewal = Unconfirmed { round, arrived, caller, incarnation, sent_nanos };
            reign.unconfirmed.push_back(renewal);
        }
        if lease.standing != Standing::Good {
            if planted!(deposed_leader_condemns)
                && let Some(cluster) = self.state.cluster
            {
                let condemned = encode(&Response::Condemned { cluster, incarnation });
                self.outputs.push_back(KeeperOutput::Send(caller, condemned));
            }
            return;
        }
        if !lease.is_renewing(now) || reach != Reach::Prompt {
            reign.suspicions.note_faltering(now, incarnation);
        }
        (lease.renewed, lease.reach) = (now, reach);
        if reach != Reach::Lost {
            lease.reached = now;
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

    /// Starts a round and makes a proposal, if there is need and it is time.
    fn advance(&mut self, now: Moment) {
        let Some(reign) = &mut self.reign else { return };
        let term = reign.term;

        while reign.unconfirmed.pop_front_if(|each| now - each.arrived > LEASE).is_some() {}
        let is_awaited =
            reign.unconfirmed.back().is_some_and(|last| last.round == reign.next_round);
        let interval = if is_awaited { ROUND_INTERVAL } else { RENEWAL_INTERVAL };
        if now >= reign.last_round_at + interval {
            self.outputs.push_back(KeeperOutput::Confirm(Round { term, number: reign.next_round }));
            reign.next_round += 1;
            reign.last_round_at = now;
        }

        if now >= reign.next_proposal_at {
            let command = match self.leap {
                Some(id) => reign.all_leases_are_over(now).then_some(Command::Leap { id }),
                None => reign.next_command(now, &self.state),
            };
            if let Some(command) = command {
                self.outputs.push_back(KeeperOutput::Propose(Proposal { term, command }));
                reign.next_proposal_at = now + PROPOSAL_INTERVAL;
            }
        }
    }
}

impl Reign {
    /// Time in which we could not have granted a lease doesn't count against the members.
    fn forgive(&mut self, now: Moment, stall: Duration) {
        for lease in self.leases.values_mut() {
            lease.renewed = now.min(lease.renewed + stall);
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
                tracing::warn!(%incarnation, "evicting a node that is cut off from logs or pages");
                lease.standing = Standing::Condemned;
            }
        }
    }

    fn end_expired_leases(&mut self, now: Moment) {
        let running = self.leases.values().filter(|lease| lease.standing != Standing::Ended);
        let expiries = running.map(|lease| lease.renewed + lease_wait());
        let Some(first) = expiries.clone().min() else { return };
        if expiries.filter(|&expiry| expiry <= first + EXPIRY_SPREAD).any(|expiry| now < expiry) {
            return;
        }
        for (incarnation, lease) in &mut self.leases {
            if lease.standing != Standing::Ended && now >= lease.renewed + lease_wait() {
                tracing::warn!(%incarnation, "evicting a node whose lease ran out");
                if lease.standing == Standing::Good {
                    self.suspicions.forget(*incarnation);
                }
                lease.standing = Standing::Ended;
            }
        }
    }

    /// Also those of members that the state has forgotten, which earlier leaders granted.
    fn all_leases_are_over(&self, now: Moment) -> bool {
        now >= self.began + lease_wait()
            && self.leases.values().all(|lease| lease.standing == Standing::Ended)
    }

    fn next_command(&mut self, now: Moment, state: &State) -> Option<Command> {
        let spent = self.spent.filter(|spent| *spent == state.view.epoch);
        (self.take_changes().map(Command::Change))
            .or(spent.map(|spent| Command::NextEpoch { spent }))
            .or_else(|| self.demotions.review(now, state, &self.reports))
    }

    fn take_changes(&mut self) -> Option<Changes> {
        let ended = self.leases.iter().filter(|(_, lease)| lease.standing == Standing::Ended);
        let evict = ended.map(|(&incarnation, _)| incarnation).collect();
        let changes = Changes { evict, ..std::mem::take(&mut self.wishes) };
        (changes != Changes::default()).then_some(changes)
    }
}
