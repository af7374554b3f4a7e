//! A node whose clock has stopped answers one request, while the cluster evicts it and commits.
//!
//! Follows `compute/node/src/confirmation`. The node always believes in its lease. It may ask the stores any number of
//! times, and messages are late by any amount. The request may wait for a lock or a timer before it reads. If it then asks for
//! committed rows, the question may go beside that. `leases` covers the voters.

use stateright::{Model, Property};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Safeguard {
    /// Only a question that was sent after the request came counts,
    AfterTheRequest,
    /// and after its wait was over.
    AfterTheWait,
    /// A question that goes beside the work counts only for a plain read. A lock may come of a release after the eviction.
    OnlyPlainReads,
    /// No peer is believed, since it may have been frozen and evicted too.
    OnlyStores,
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
    is_after_request: bool,
    is_after_wait: bool,
    is_after_reading: bool,
    is_of_next_life: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Operation {
    locks: bool,
    is_after_commit: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Reading {
    /// The next life knows of the commit.
    is_by_next_life: bool,
    is_after_commit: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    is_evicted: bool,
    has_rejoined: bool,
    is_sealed: bool,
    has_committed: bool,
    has_request: bool,
    /// What it sends to the row's owner, once any other wait is over.
    operation: Option<Operation>,
    reading: Option<Reading>,
    question: Option<Question>,
    echo: Option<Question>,
    has_answered: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Evict,
    Seal,
    Commit,
    Rejoin,
    Request,
    Send { locks: bool },
    Read,
    Ask,
    PeerEchoes,
    StoresEcho,
    Answer,
}

impl State {
    /// Whether it has answered without knowing of the commit.
    fn has_old_answer(&self) -> bool {
        self.has_answered && self.reading.is_some_and(|it| !it.is_by_next_life)
    }
}

impl Confirmations {
    fn lacks(&self, safeguard: Safeguard) -> bool {
        self.without == Some(safeguard)
    }

    fn allows(&self, state: &State, action: Action) -> bool {
        let is_of_next_life = state.question.is_some_and(|it| it.is_of_next_life);
        match action {
            Action::Evict | Action::Ask | Action::Request => true,
            Action::Seal => state.is_evicted,
            Action::Commit => state.is_evicted && (state.is_sealed || self.lacks(Safeguard::Seal)),
            Action::Rejoin => state.has_committed,
            Action::Send { .. } => state.has_request && state.operation.is_none(),
            Action::Read => state.operation.is_some() && state.reading.is_none(),
            Action::PeerEchoes => self.lacks(Safeguard::OnlyStores),
            Action::StoresEcho => !state.is_sealed || is_of_next_life,
            Action::Answer => state.reading.zip(state.echo).is_some_and(|(reading, echo)| {
                let is_plain = state.operation.is_some_and(|it| !it.locks);
                let is_late_enough = echo.is_after_reading
                    || echo.is_after_wait && (is_plain || self.lacks(Safeguard::OnlyPlainReads))
                    || echo.is_after_request && self.lacks(Safeguard::AfterTheWait)
                    || self.lacks(Safeguard::AfterTheRequest);
                let is_same_life = reading.is_by_next_life || !echo.is_of_next_life;
                is_late_enough && (is_same_life || self.lacks(Safeguard::SameLife))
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
        let all = [Evict, Seal, Commit, Rejoin, Request, Read, Ask, PeerEchoes, StoresEcho, Answer];
        let sends = [false, true].map(|locks| Send { locks });
        actions.extend(all.into_iter().chain(sends).filter(|&action| self.allows(state, action)));
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        match action {
            Action::Evict => state.is_evicted = true,
            Action::Seal => state.is_sealed = true,
            Action::Commit => state.has_committed = true,
            Action::Rejoin => state.has_rejoined = true,
            Action::Request => state.has_request = true,
            Action::Send { locks } => {
                state.operation = Some(Operation { locks, is_after_commit: state.has_committed })
            }
            Action::Read => {
                state.reading = Some(Reading {
                    is_by_next_life: state.has_rejoined,
                    is_after_commit: state.has_committed,
                })
            }
            Action::Ask => {
                state.question = Some(Question {
                    is_after_request: state.has_request,
                    is_after_wait: state.operation.is_some(),
                    is_after_reading: state.reading.is_some(),
                    is_of_next_life: state.has_rejoined,
                })
            }
            Action::PeerEchoes | Action::StoresEcho => state.echo = state.question,
            Action::Answer => state.has_answered = true,
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(
                "an answer has each commit from before it was sought",
                |_, it: &State| {
                    !(it.has_old_answer() && it.operation.is_some_and(|it| it.is_after_commit))
                },
            ),
            Property::always("a lock has each commit from before its grant", |_, it: &State| {
                let is_lock = it.operation.is_some_and(|it| it.locks);
                !(it.has_old_answer() && is_lock && it.reading.is_some_and(|it| it.is_after_commit))
            }),
            Property::sometimes(
                "a read is answered by a question from before it",
                |_, it: &State| it.has_answered && it.echo.is_some_and(|it| !it.is_after_reading),
            ),
            Property::sometimes("an evicted node gives an earlier reading", |_, it: &State| {
                it.has_answered
                    && it.has_committed
                    && it.reading.is_some_and(|it| !it.is_by_next_life)
            }),
        ]
    }
}
