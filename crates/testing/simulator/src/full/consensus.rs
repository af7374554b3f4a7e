//! A watchdog for Raft, which needs an async runtime and so can't run here. It keeps one committed
//! state, and gives the keepers only what Raft would: a leader needs a quorum to commit or to be
//! confirmed, elections take time, and a deposed leader may not know it.

use bytes::Bytes;
use tidepool_membership::{
    Caller, KeeperOutput, Proposal, Round, State, Term, is_condemnation, wants_relay,
};

use super::stores::{CLUSTER, StoreEvent, Timer};
use crate::check::{Verdict, require};
use crate::network::{Packet, Place, Route};
use crate::time::{Time, millis};
use crate::world::{Event, World, note};

pub const VOTERS: usize = 3;

pub struct Consensus {
    state: State,
    term: Term,
    /// A store and its boot.
    leader: Option<(usize, u32)>,
    next_election: Time,
    /// When each store was last told that it had led, which may be after it has ceased to.
    confirmed_at: [Option<Time>; VOTERS],
}

pub enum ConsensusEvent {
    /// The leader's question reaches a follower.
    Propose(Proposal),
    Confirm(Round),
    /// A follower's answer reaches the leader.
    Confirmed(Round, Box<State>),
}

/// A node's process, and the follower by way of which it has called.
pub fn caller(process: usize, follower: Option<usize>) -> Caller {
    Caller((follower.map_or(0, |it| it + 1) << 32 | process) as u64)
}

impl Consensus {
    pub fn new() -> Consensus {
        Consensus {
            state: State::opened(CLUSTER, String::new()),
            term: 0,
            leader: None,
            next_election: Time::ZERO,
            confirmed_at: [None; VOTERS],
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
        self.can_vote(first) && self.can_vote(second) && !is_cut
    }

    fn has_quorum(&self, store: usize) -> bool {
        (0..VOTERS).any(|other| other != store && self.are_in_touch(store, other))
    }

    fn working_leader(&self) -> Option<usize> {
        let (store, boot) = self.consensus.leader?;
        (self.stores[store].boot == boot && self.has_quorum(store)).then_some(store)
    }

    pub(super) fn heartbeat(&mut self) {
        self.timeline.after(millis(20), Event::Store(StoreEvent::Heartbeat));
        if self.working_leader().is_none() && self.now() >= self.consensus.next_election {
            let candidates: Vec<usize> =
                (0..VOTERS).filter(|&store| self.has_quorum(store)).collect();
            if let Some(store) = self.random.pick_any(&candidates) {
                note!(self, "store{store} is elected");
                self.count("elections", 1);
                self.consensus.term += 1;
                self.consensus.leader = Some((store, self.stores[store].boot));
            }
        }
        self.replicate();
    }

    /// Tells the keepers that the leader can reach what is committed, and who leads.
    fn replicate(&mut self) {
        let Some(leader) = self.working_leader() else { return };
        self.consensus.next_election = self.now() + millis(150) + self.random.up_to(millis(200));
        for store in 0..VOTERS {
            if self.are_in_touch(leader, store) {
                let running = self.stores[store].running.as_mut().expect("it can vote");
                let now = running.clock.read(self.timeline.now());
                running.keeper.handle_state(now, &self.consensus.state);
                running
                    .keeper
                    .handle_leadership(now, (store == leader).then_some(self.consensus.term));
                self.carry_out_for_keeper(store);
            }
        }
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
                KeeperOutput::Propose(proposal) => {
                    self.after_a_hop(store, ConsensusEvent::Propose(proposal))
                }
                KeeperOutput::Confirm(round) => {
                    self.after_a_hop(store, ConsensusEvent::Confirm(round))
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
            self.working_leader() == Some(store) || self.consensus.confirmed_at[store] == Some(now),
            "eviction",
            now,
            "store{store} condemned a node, and does not lead"
        );
        Ok(())
    }

    fn after_a_hop(&mut self, store: usize, event: ConsensusEvent) {
        let mut delay = self.shape.network.draw(&mut self.random);
        if matches!(event, ConsensusEvent::Propose(_)) {
            delay += self.shape.disk.draw(&mut self.random);
        }
        self.set_timer(store, delay, Timer::Consensus(event));
    }

    pub(super) fn handle_consensus_event(&mut self, store: usize, event: ConsensusEvent) {
        let leads = self.working_leader() == Some(store);
        match event {
            ConsensusEvent::Propose(proposal) if leads => {
                self.consensus.state.apply(self.consensus.term, &proposal);
                self.observe_view(&self.consensus.state.view.clone());
                if self.random.percent(80) {
                    self.replicate();
                }
            }
            ConsensusEvent::Confirm(round) if leads && round.term == self.consensus.term => {
                let state = Box::new(self.consensus.state.clone());
                self.after_a_hop(store, ConsensusEvent::Confirmed(round, state));
            }
            ConsensusEvent::Confirmed(round, state) => {
                self.consensus.confirmed_at[store] = Some(self.now());
                let (running, now) = self.running(store).expect("timers end with their boot");
                running.keeper.handle_state(now, &state);
                running.keeper.handle_confirmed(round);
            }
            ConsensusEvent::Propose(_) | ConsensusEvent::Confirm(_) => {}
        }
    }
}
