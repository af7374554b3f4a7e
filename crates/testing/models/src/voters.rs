//! A voter among five that has forgotten its vote, and recovers while one of the others is away.
//!
//! The code hears all the others: see `journal/healing-stores.md`.
//!
//! Voters 1 and 2 stand in the same term of Raft. Voter 0 may lose its disk at any moment, and then takes
//! on the vote of any peer that it asks. An entry's acknowledgment is counted as a vote is, and has the same trap.

use stateright::{Model, Property};

const VOTERS: usize = 5;
const QUORUM: u32 = 3;
const FORGETFUL: usize = 0;
const CANDIDATES: [usize; 2] = [1, 2];

/// What a voter does before it takes part again.
pub struct Voters {
    /// How many of the other four it hears.
    pub hears: u32,
    /// Whether they tell of its boot in their replies, so that a candidate drops its earlier vote.
    pub has_boot_numbers: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Voter {
    has_voted: bool,
    knows_boot: bool,
    /// A bit for each voter whose vote it counts, once it stands.
    votes: u8,
    has_won: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    voters: [Voter; VOTERS],
    /// A bit for each peer that the forgetful voter has heard since it forgot.
    heard: Option<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Vote { voter: usize, candidate: usize },
    Forget,
    Ask { peer: usize },
}

impl Voters {
    fn tell_of_boot(&self, voter: &mut Voter) {
        if self.has_boot_numbers && !voter.knows_boot {
            voter.knows_boot = true;
            voter.votes &= !(1 << FORGETFUL);
        }
    }
}

impl Model for Voters {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let is_recovering = state.heard.is_some_and(|heard| heard.count_ones() < self.hears);
        for voter in (0..VOTERS).filter(|&voter| !state.voters[voter].has_voted) {
            let may_ask =
                |&candidate: &usize| candidate == voter || state.voters[candidate].votes != 0;
            if voter != FORGETFUL || !is_recovering {
                let candidates = CANDIDATES.into_iter().filter(may_ask);
                actions.extend(candidates.map(|candidate| Action::Vote { voter, candidate }));
            }
        }
        if is_recovering {
            actions.extend((1..VOTERS).map(|peer| Action::Ask { peer }));
        } else if state.heard.is_none() {
            actions.push(Action::Forget);
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        match action {
            Action::Vote { voter, candidate } => {
                state.voters[voter].has_voted = true;
                let candidate = &mut state.voters[candidate];
                if before.voters[voter].knows_boot {
                    self.tell_of_boot(candidate);
                }
                candidate.votes |= 1 << voter;
                candidate.has_won |= candidate.votes.count_ones() >= QUORUM;
            }
            Action::Forget => {
                (state.voters[FORGETFUL], state.heard) = (Voter::default(), Some(0));
                self.tell_of_boot(&mut state.voters[FORGETFUL]);
            }
            Action::Ask { peer } => {
                state.heard = before.heard.map(|heard| heard | 1 << peer);
                state.voters[FORGETFUL].has_voted |= before.voters[peer].has_voted;
                self.tell_of_boot(&mut state.voters[peer]);
            }
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("a term has one leader", |_, state: &State| {
                state.voters.iter().filter(|voter| voter.has_won).count() <= 1
            }),
            Property::sometimes("a recovered voter elects one", |_, state: &State| {
                let mut winners = state.voters.iter().filter(|voter| voter.has_won);
                state.heard.is_some() && winners.any(|winner| winner.votes & 1 << FORGETFUL != 0)
            }),
        ]
    }
}
