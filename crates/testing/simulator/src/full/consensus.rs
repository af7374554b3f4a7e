//! A stand-in for Raft, which needs an async runtime and so can't run here. It gives the keepers only what Raft
//! would: an entry reaches the logs one by one, a leader needs a quorum's acknowledgments to commit it, elections take
//! time, and a deposed leader may not know it. The voters follow the stores' map by way of joint quorums, and lose the dead.

use std::collections::BTreeSet;

use bytes::Bytes;
use tidepool_base::StoreId;
use tidepool_membership::{
    Caller, Command, Electorate, KeeperOutput, ProcessId, Proposal, State, Term, is_condemnation,
    wants_relay,
};

use super::stores::{CLUSTER, StoreEvent, Timer};
use crate::check::{Verdict, require};
use crate::network::{Packet, Place, Route};
use crate::shape::MOST_STORES;
use crate::time::{Time, millis};
use crate::world::{Event, World, note};

/// Until there is a map.
pub const FIRST_VOTERS: usize = 3;

pub struct Consensus {
    committed: State,
    /// They outlast any damage to a disk, since a voter recovers its log from the others.
    logs: [Log; MOST_STORES],
    committed_end: (Term, u64),
    term: Term,
    /// A store and its boot.
    leader: Option<(usize, u32)>,
    next_election: Time,
    /// For a trial that healing would cut short.
    pub(super) is_planner_idle: bool,
    /// When each store last heard another keeper, which may be after it has ceased to lead.
    consulted_at: [Option<Time>; MOST_STORES],
}

#[derive(Clone)]
struct Log {
    /// The term and the index of its last entry.
    end: (Term, u64),
    state: State,
    /// There are two sets while they change.
    voters: Vec<BTreeSet<usize>>,
    /// Those that its last change has left out. As in openraft they may lead until that is committed, since the
    /// others may need their votes, and have shorter logs.
    outgoing: BTreeSet<usize>,
}

impl Log {
    fn is_quorum(&self, is_present: impl Fn(usize) -> bool) -> bool {
        let present = |set: &BTreeSet<usize>| set.iter().filter(|it| is_present(**it)).count();
        self.voters.iter().all(|set| present(set) > set.len() / 2)
    }

    fn has_voter(&self, store: usize) -> bool {
        self.voters.iter().any(|set| set.contains(&store))
    }

    fn may_lead(&self, store: usize) -> bool {
        self.has_voter(store) || self.outgoing.contains(&store)
    }

    fn named_voters(&self) -> BTreeSet<usize> {
        match self.state.map() {
            map if map.cluster.is_some() => map.voters().map(|it| it.0.into()).collect(),
            _ => (0..FIRST_VOTERS).collect(),
        }
    }
}

/// A node's process, and the follower by way of which it has called.
pub fn caller(process: usize, follower: Option<usize>) -> Caller {
    Caller((follower.map_or(0, |it| it + 1) << 32 | process) as u64)
}

impl Consensus {
    pub fn new() -> Consensus {
        let state = State::opened(CLUSTER, String::new());
        let log = Log {
            end: (0, 0),
            state: state.clone(),
            voters: vec![(0..FIRST_VOTERS).collect()],
            outgoing: BTreeSet::new(),
        };
        Consensus {
            logs: std::array::from_fn(|_| log.clone()),
            committed_end: log.end,
            committed: state,
            term: 0,
            leader: None,
            next_election: Time::ZERO,
            is_planner_idle: false,
            consulted_at: [None; MOST_STORES],
        }
    }
}

impl World {
    fn can_vote(&self, store: usize) -> bool {
        let process = &self.stores[store];
        process.pauses == 0 && process.running.as_ref().is_some_and(|running| running.has_caught_up)
    }

    fn are_in_touch(&self, first: usize, second: usize) -> bool {
        let route = Route { from: Place::Store(first), to: Place::Store(second) };
        let is_cut = self.network.is_cut(route) || self.network.is_cut(route.reversed());
        self.can_vote(first) && self.can_vote(second) && (first == second || !is_cut)
    }

    fn has_quorum(&self, store: usize) -> bool {
        let log = &self.consensus.logs[store];
        log.may_lead(store) && log.is_quorum(|other| self.are_in_touch(store, other))
    }

    fn can_win(&self, store: usize) -> bool {
        let (logs, own) = (&self.consensus.logs, &self.consensus.logs[store]);
        own.may_lead(store)
            && own.is_quorum(|it| self.are_in_touch(store, it) && logs[it].end <= own.end)
    }

    /// In the eyes of this store.
    pub(super) fn voters_of(&self, store: usize) -> Vec<usize> {
        (0..self.stores.len()).filter(|&it| self.consensus.logs[store].has_voter(it)).collect()
    }

    /// A shipped store is not ready until it is a voter again, since the two that are left need each other.
    pub(super) fn why_voters_change(&mut self) -> Option<String> {
        let is_settled = |log: &Log| {
            log.end == self.consensus.committed_end && log.voters == [log.named_voters()]
        };
        let leaders_log = self.working_leader().map(|it| &self.consensus.logs[it]);
        (!leaders_log.is_some_and(is_settled)).then(|| "the voters are changing".to_owned())
    }

    pub(super) fn working_leader(&self) -> Option<usize> {
        let (store, boot) = self.consensus.leader?;
        (self.stores[store].boot == boot && self.has_quorum(store)).then_some(store)
    }

    pub(super) fn heartbeat(&mut self) {
        self.timeline.after(millis(20), Event::Store(StoreEvent::Heartbeat));
        if self.working_leader().is_none() && self.now() >= self.consensus.next_election {
            let candidates: Vec<usize> =
                (0..self.stores.len()).filter(|&store| self.can_win(store)).collect();
            if let Some(store) = self.random.pick_any(&candidates) {
                self.elect(store);
            }
        }
        self.replicate();
        if let Some(leader) = self.working_leader() {
            self.change_voters(leader);
        }
    }

    fn elect(&mut self, store: usize) {
        note!(self, "store{store} is elected");
        self.count("elections", 1);
        self.consensus.term += 1;
        self.consensus.leader = Some((store, self.stores[store].boot));
        self.consensus.logs[store].end = (self.consensus.term, 0);
    }

    /// As `raft/src/voters.rs` does, one committed step at a time.
    fn change_voters(&mut self, leader: usize) {
        let log = &self.consensus.logs[leader];
        let (named, present) = (log.named_voters(), log.voters.last().expect("there is a set"));
        let is_there = |store: &usize| self.are_in_touch(leader, *store);
        let is_alive = |store: &usize| self.stores[*store].running.is_some();
        let may_vote = |store: &usize| present.contains(store) || is_there(store);
        let are_all_in = named.iter().copied().filter(is_alive).all(|it| may_vote(&it));
        let spare = present.iter().filter(|_| !are_all_in);
        let wanted = named.iter().chain(spare).copied().filter(is_alive).filter(may_vote);
        let mut wanted: BTreeSet<_> = wanted.chain([leader]).collect();
        let members = Vec::from_iter(log.state.map().members().map(|it| usize::from(it.0.0)));
        let voting = present.iter().copied().filter(is_alive);
        for substitute in voting.chain(members.into_iter().filter(is_there)) {
            wanted.extend((wanted.len() < FIRST_VOTERS).then_some(substitute));
        }
        let there = wanted.iter().copied().filter(is_there).count();
        let voters = if log.end != self.consensus.committed_end {
            return;
        } else if log.voters.len() > 1 {
            vec![present.clone()]
        } else if wanted != *present && there >= 2 && 2 * there > wanted.len() {
            vec![present.clone(), wanted]
        } else {
            let successor = named.iter().find(|it| is_there(it) && self.can_win(**it));
            if let Some(&successor) = successor.filter(|_| !named.contains(&leader)) {
                self.elect(successor);
            }
            return;
        };
        note!(self, "VOTERS {voters:?}");
        self.count("changes of voters", 1);
        let log = &mut self.consensus.logs[leader];
        log.outgoing = &log.voters[0] - &voters[0];
        (log.voters, log.end.1) = (voters, log.end.1 + 1);
        self.note_append(leader);
    }

    /// Gives the voters that the leader can reach its log, commits that if they let it, and tells them so.
    pub(super) fn replicate(&mut self) {
        let Some(leader) = self.working_leader() else { return };
        self.consensus.next_election = self.now() + millis(150) + self.random.up_to(millis(200));
        let reached: Vec<usize> =
            (0..self.stores.len()).filter(|&it| self.are_in_touch(leader, it)).collect();
        let mut acknowledging = Vec::new();
        for &store in &reached {
            let logs = &mut self.consensus.logs;
            if logs[store].end != logs[leader].end && self.random.percent(80) {
                logs[store] = logs[leader].clone();
                self.tell_log(store);
            }
            let has_log = self.consensus.logs[store].end == self.consensus.logs[leader].end;
            let (running, now) = self.running(store).expect("it can vote");
            acknowledging.extend((has_log && running.keeper.may_acknowledge(now)).then_some(store));
        }
        let log = &self.consensus.logs[leader];
        if log.end != self.consensus.committed_end {
            if log.is_quorum(|it| acknowledging.contains(&it)) && acknowledging.contains(&leader) {
                (self.consensus.committed, self.consensus.committed_end) =
                    (log.state.clone(), log.end);
                self.observe_view(&self.consensus.committed.view.clone());
                if self.random.percent(20) {
                    return;
                }
            } else if !std::mem::replace(&mut self.stores[leader].is_replicating, true) {
                self.set_timer(leader, millis(2), Timer::Replication);
            }
        }
        for store in reached {
            if self.consensus.logs[store].end == self.consensus.committed_end {
                self.consensus.logs[store].outgoing.clear();
            }
            let running = self.stores[store].running.as_mut().expect("it can vote");
            let now = running.clock.read(self.timeline.now());
            running.keeper.handle_state(now, &self.consensus.committed);
            running
                .keeper
                .handle_leadership(now, Some((StoreId(leader as u16), self.consensus.term)));
            self.carry_out_for_keeper(store);
        }
    }

    /// For a voter whose log has changed, or that has heard of a new process.
    pub(super) fn tell_log(&mut self, store: usize) {
        let id = |store: &usize| StoreId(*store as u16);
        let process = |it: usize| (id(&it), ProcessId(self.stores[it].voting_boot.into()));
        let sets = self.consensus.logs[store].voters.iter().map(|set| set.iter().map(id).collect());
        let processes = self.voters_of(store).into_iter().map(process).collect();
        let electorate = Electorate { sets: sets.collect(), processes };
        if let Some(running) = self.stores[store].running.as_mut().filter(|it| it.has_caught_up) {
            let now = running.clock.read(self.timeline.now());
            running.keeper.handle_log(now, &self.consensus.logs[store].state, electorate);
        }
    }

    /// Appends a command that no keeper has proposed.
    pub(super) fn impose(&mut self, command: Command) {
        if let Some(leader) = self.working_leader() {
            self.append(leader, &Proposal { term: self.consensus.term, command });
        }
    }

    /// A deposed leader appends too, until it hears of its successor.
    fn append(&mut self, store: usize, proposal: &Proposal) {
        let log = &mut self.consensus.logs[store];
        if log.end.0 == proposal.term {
            log.state.apply(proposal.term, proposal);
            log.end.1 += 1;
            self.note_append(store);
        }
    }

    fn note_append(&mut self, store: usize) {
        self.tell_log(store);
        let delay =
            self.shape.network.draw(&mut self.random) + self.shape.disk.draw(&mut self.random);
        self.set_timer(store, delay, Timer::Replication);
    }

    pub(super) fn consult(&mut self, store: usize, from: usize, frame: &[u8]) {
        self.consensus.consulted_at[store] = Some(self.now());
        let (running, now) = self.running(store).expect("it was sent a packet");
        running.keeper.handle_consultation(now, StoreId(from as u16), frame);
    }

    pub(super) fn carry_out_for_keeper(&mut self, store: usize) {
        while let Some(output) =
            self.running(store).and_then(|(running, _)| running.keeper.poll_output())
        {
            match output {
                KeeperOutput::Send(caller, frame) => {
                    if is_condemnation(&frame) {
                        self.judge(self.check_right_to_condemn(store));
                    }
                    let process = caller.0 as u32 as usize;
                    let (to, packet) = match (caller.0 as usize >> 32).checked_sub(1) {
                        Some(follower) => {
                            (Place::Store(follower), Packet::RelayedAnswer(process, frame))
                        }
                        None => (Place::Node(process), Packet::Lease(frame)),
                    };
                    self.send(Place::Store(store), to, packet);
                }
                KeeperOutput::Propose(proposal) => self.append(store, &proposal),
                KeeperOutput::Consult(voter, frame) => {
                    let to = Place::Store(voter.0.into());
                    self.send(Place::Store(store), to, Packet::Consultation(frame));
                }
            }
        }
    }

    /// A follower passes a node's request on to the leader, if the node asks for that.
    pub(super) fn relay(&mut self, store: usize, process: usize, frame: Bytes) {
        let leader =
            self.working_leader().filter(|&it| it != store && self.are_in_touch(it, store));
        if let Some(leader) = leader.filter(|_| wants_relay(&frame)) {
            let packet = Packet::RelayedRequest(process, frame);
            self.send(Place::Store(store), Place::Store(leader), packet);
        }
    }

    fn check_right_to_condemn(&self, store: usize) -> Verdict {
        let now = self.now();
        require!(
            self.working_leader() == Some(store) || self.consensus.consulted_at[store] == Some(now),
            "eviction",
            now,
            "store{store} condemned a node, and does not lead"
        );
        Ok(())
    }
}
