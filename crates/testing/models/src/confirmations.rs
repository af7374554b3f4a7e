//! A node whose clock has stopped answers one request, while the cluster evicts it and commits.
//!
//! Follows `compute/node/src/confirmation`. The node always believes in its lease. It may ask a peer or the stores, any
//! number of times, and messages are late by any amount. The peer may be evicted too. `leases` covers the voters.

use stateright::{Model, Property};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Safeguard {
    /// Only a question that was sent after the request came counts.
    LaterQuestion,
    /// The peer answers only while it has a lease,
    PeersLease,
    /// and only while it counts the node a member.
    PeersView,
    /// The peer's clock runs. Without this, the model shows what two frozen machines can do.
    AnotherMachine,
    /// An era opens only once the evicted node's log is sealed.
    Seal,
    /// The incarnation that has read is the one that is confirmed.
    SameLife,
}

pub struct Confirmations {
    pub without: Option<Safeguard>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Question {
    is_later: bool,
    is_of_next_life: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    is_evicted: bool,
    has_rejoined: bool,
    is_sealed: bool,
    peer_has_entered: bool,
    peers_lease_is_over: bool,
    is_peer_evicted: bool,
    has_committed: bool,
    /// Whether it came after the commit.
    request: Option<bool>,
    /// Whether the next life did it, which knows of the commit.
    reading: Option<bool>,
    question: Option<Question>,
    echo: Option<Question>,
    has_answered: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Evict,
    Seal,
    PeerEnters,
    PeersLeaseEnds,
    EvictPeer,
    Commit,
    Rejoin,
    Request,
    Read,
    Ask,
    PeerEchoes,
    StoresEcho,
    Answer,
}

impl Confirmations {
    fn lacks(&self, safeguard: Safeguard) -> bool {
        self.without == Some(safeguard)
    }

    fn allows(&self, state: &State, action: Action) -> bool {
        let is_of_next_life = state.question.is_some_and(|it| it.is_of_next_life);
        match action {
            Action::Evict | Action::PeersLeaseEnds | Action::Ask => true,
            Action::Seal | Action::PeerEnters => state.is_evicted,
            Action::EvictPeer => state.peers_lease_is_over || self.lacks(Safeguard::AnotherMachine),
            Action::Commit => {
                state.is_evicted
                    && (state.is_sealed || self.lacks(Safeguard::Seal))
                    && (state.peer_has_entered || state.is_peer_evicted)
            }
            Action::Rejoin => state.has_committed,
            Action::Request => state.request.is_none(),
            Action::Read => state.request.is_some() && state.reading.is_none(),
            Action::PeerEchoes => {
                (!state.peers_lease_is_over || self.lacks(Safeguard::PeersLease))
                    && (!state.peer_has_entered
                        || is_of_next_life
                        || self.lacks(Safeguard::PeersView))
            }
            Action::StoresEcho => !state.is_sealed || is_of_next_life,
            Action::Answer => state.reading.zip(state.echo).is_some_and(|(is_next_life, echo)| {
                (echo.is_later || self.lacks(Safeguard::LaterQuestion))
                    && (is_next_life || !echo.is_of_next_life || self.lacks(Safeguard::SameLife))
            }),
        }
    }
}

impl Model for Confirmations {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        let of_the_cluster = [Evict, Seal, PeerEnters, PeersLeaseEnds, EvictPeer, Commit, Rejoin];
        let all =
            of_the_cluster.into_iter().chain([Request, Read, Ask, PeerEchoes, StoresEcho, Answer]);
        actions.extend(all.filter(|&action| self.allows(state, action)));
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        match action {
            Action::Evict => state.is_evicted = true,
            Action::Seal => state.is_sealed = true,
            Action::PeerEnters => state.peer_has_entered = true,
            Action::PeersLeaseEnds => state.peers_lease_is_over = true,
            Action::EvictPeer => state.is_peer_evicted = true,
            Action::Commit => state.has_committed = true,
            Action::Rejoin => state.has_rejoined = true,
            Action::Request => state.request = Some(state.has_committed),
            Action::Read => state.reading = Some(state.has_rejoined),
            Action::Ask => {
                let (is_later, is_of_next_life) = (state.request.is_some(), state.has_rejoined);
                state.question = Some(Question { is_later, is_of_next_life });
            }
            Action::PeerEchoes | Action::StoresEcho => state.echo = state.question,
            Action::Answer => state.has_answered = true,
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(
                "an answer has each commit from before its request",
                |_, it: &State| {
                    !(it.has_answered && it.request == Some(true) && it.reading == Some(false))
                },
            ),
            Property::sometimes("an evicted node answers an earlier request", |_, it: &State| {
                it.has_answered && it.has_committed && it.reading == Some(false)
            }),
        ]
    }
}
