//! What witnesses, and the word of the nodes, can say of a store's disk that may be old.
//!
//! This is a design, which the code does not follow yet: see `journal/healing-stores.md`.
//!
//! Two nodes write one entry each. At some moment stores A and B both stop, and A returns with any earlier disk.
//! B returns intact, or empty, or stays away without having been written off. C runs on, and may lack both entries.
//! A counts its synced batches. Each acknowledgment carries that count, and now and then a witness is told it.

use stateright::{Model, Property};

const NODES: usize = 2;
const QUORUM: u32 = 2;
const A: usize = 0;
const B: usize = 1;
const C: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Safeguard {
    /// A asks the witness, and then does not copy from an empty peer if its own disk is old.
    AskTheWitness,
    /// The witness's count lags, so it never lets A boot without B.
    WitnessOnlyRefuses,
    /// To boot without B takes the word of all nodes, and not of one.
    EveryNode,
    /// A dead node's word is still needed, until C has copied from both peers since its death.
    DeadNodesToo,
    /// A node that has given its word counts no acknowledgment of A's earlier boot.
    WordVoidsAcknowledgments,
}

pub struct Witnesses {
    pub without: Option<Safeguard>,
}

type Count = u8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Peer {
    Intact,
    Empty,
    Away,
}

/// With its one entry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    holders: [bool; 3],
    /// Which batch of A's has the entry, even after A has forgotten it.
    batch: Option<Count>,
    /// A bit for each store whose acknowledgment has been sent, and for each that was heard.
    sent: u8,
    heard: u8,
    is_acknowledged: bool,
    is_dead: bool,
    is_released: bool,
    has_vouched: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    nodes: [Node; NODES],
    count: Count,
    witnessed: Count,
    /// What has become of B, once both have stopped.
    peer: Option<Peer>,
    has_booted: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Write {
        node: usize,
        store: usize,
    },
    Hear {
        node: usize,
        store: usize,
    },
    Report,
    /// C copies from both of its peers.
    Sweep,
    Die {
        node: usize,
    },
    Stop {
        count: Count,
        peer: Peer,
    },
    Ask {
        node: usize,
    },
    Boot,
}

impl Node {
    fn is_lost(&self, state: &State) -> bool {
        state.has_booted && self.is_acknowledged && !self.holders[A] && !self.holders[C]
    }
}

impl Witnesses {
    fn has(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }

    fn may_boot(&self, state: &State, peer: Peer) -> bool {
        let is_known_old = state.witnessed > state.count && self.has(Safeguard::AskTheWitness);
        let is_excused =
            |node: &Node| node.is_released || (node.is_dead && !self.has(Safeguard::DeadNodesToo));
        let mut nodes = state.nodes.iter();
        match (peer, self.without) {
            (Peer::Intact, _) => true,
            _ if is_known_old => false,
            (Peer::Empty, _) | (Peer::Away, Some(Safeguard::WitnessOnlyRefuses)) => true,
            (Peer::Away, Some(Safeguard::EveryNode)) => nodes.any(|node| node.has_vouched),
            (Peer::Away, _) => nodes.all(|node| node.has_vouched || is_excused(node)),
        }
    }

    fn ask(&self, node: &mut Node, count: Count) {
        let knows_more = node.heard & 1 << A != 0 && node.batch > Some(count);
        node.has_vouched = !knows_more;
        if node.has_vouched && self.has(Safeguard::WordVoidsAcknowledgments) {
            node.sent &= !(1 << A);
        }
    }
}

impl Model for Witnesses {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for node in (0..NODES).filter(|&node| !state.nodes[node].is_dead) {
            actions.push(Action::Die { node });
            actions.extend([A, B, C].map(|store| Action::Hear { node, store }));
            match state.peer {
                None => actions.extend([A, B, C].map(|store| Action::Write { node, store })),
                // It may only be cut off from the other stores.
                Some(Peer::Away) => {
                    actions.extend([Action::Write { node, store: B }, Action::Ask { node }]);
                }
                Some(_) => {}
            }
        }
        match state.peer {
            None => {
                actions.extend([Action::Report, Action::Sweep]);
                for peer in [Peer::Intact, Peer::Empty, Peer::Away] {
                    actions.extend((0..=state.count).map(|count| Action::Stop { count, peer }));
                }
            }
            Some(peer) if self.may_boot(state, peer) => actions.push(Action::Boot),
            Some(_) => {}
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        match action {
            Action::Write { node, store } => {
                let node = &mut state.nodes[node];
                if store == A && node.batch.is_none() {
                    state.count += 1;
                    node.batch = Some(state.count);
                }
                node.holders[store] = true;
                node.sent |= 1 << store;
            }
            Action::Hear { node, store } => {
                let node = &mut state.nodes[node];
                node.heard |= node.sent & 1 << store;
                node.is_acknowledged = node.heard.count_ones() >= QUORUM;
            }
            Action::Report => state.witnessed = state.count,
            Action::Sweep => {
                for node in &mut state.nodes {
                    node.holders[C] |= node.holders[A] || node.holders[B];
                    node.is_released = node.is_dead;
                }
            }
            Action::Die { node } => state.nodes[node].is_dead = true,
            Action::Stop { count, peer } => {
                (state.count, state.peer) = (count, Some(peer));
                for node in &mut state.nodes {
                    node.holders[A] &= node.batch <= Some(count);
                    node.holders[B] &= peer != Peer::Empty;
                }
            }
            Action::Ask { node } => self.ask(&mut state.nodes[node], before.count),
            Action::Boot => {
                state.has_booted = true;
                for node in &mut state.nodes {
                    let is_on_peer = node.holders[B] && before.peer == Some(Peer::Intact);
                    node.holders[A] |= node.holders[C] || is_on_peer;
                }
            }
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("one bad disk loses nothing", |_, state: &State| {
                state.peer == Some(Peer::Empty) || !state.nodes.iter().any(|it| it.is_lost(state))
            }),
            Property::always("two lose nothing that was witnessed", |_, state: &State| {
                let mut lost = state.nodes.iter().filter(|node| node.is_lost(state));
                lost.all(|node| node.batch > Some(state.witnessed))
            }),
            Property::sometimes("two lose what was not witnessed yet", |_, state: &State| {
                state.nodes.iter().any(|node| node.is_lost(state))
            }),
            Property::sometimes("it boots alone after a node has died", |_, state: &State| {
                let [dead, living] = state.nodes;
                let only_it_has = living.is_acknowledged && !living.holders[C];
                state.has_booted
                    && state.peer == Some(Peer::Away)
                    && (dead.is_released && dead.is_acknowledged && only_it_has)
            }),
        ]
    }
}
