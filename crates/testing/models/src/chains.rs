//! Writers of one hot row, each of which takes it from the one before while that has yet to commit.
//!
//! Follows `compute/cache/src/chain.rs` at the row's owner, `compute/node/src/transactions/following.rs`
//! at each writer's node, and `compute/node/src/coordinator/sequencer.rs`. A message is a flag that is
//! acted on at any later moment, so messages overtake each other freely. One recovery may come at any
//! step, and take with it any of the nodes: all locks go, and any tail of a log that was not synced.

use stateright::{Model, Property};

const WRITERS: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Safeguard {
    /// The sequencer holds a record until its predecessor's is in the log.
    AwaitPredecessor,
    /// A record vouches for an offer only if it writes the row that was offered.
    KeepOffer,
    /// An install confirms a follower only if it is the row that was offered.
    CompareInstall,
    /// An install that overtakes earlier ones takes their writers out of the chain too.
    DropOvertaken,
    /// After a recovery, a node says "retry" only if no log has its record.
    AskTheLog,
}

pub struct Chains {
    pub without: Option<Safeguard>,
}

/// A version of the row, named by its writer. `None` is the first.
type Version = Option<(usize, Value)>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Value {
    AsOffered,
    Other,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Stage {
    #[default]
    New,
    Running,
    /// Its record is on its way to the sequencer, or is held there.
    Forwarded,
    Logged,
    Acknowledged,
    Installed,
    /// Its client may run it again.
    Aborted,
    Released,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Writer {
    stage: Stage,
    read: Version,
    predecessor: Option<usize>,
    /// What the owner has said of the predecessor's offer.
    verdict: Option<bool>,
    wrote: Option<Value>,
    is_sequenced: bool,
    is_durable: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    writers: [Writer; WRITERS],
    chain: Vec<usize>,
    /// The writers that have timestamps, in their order.
    stamped: Vec<usize>,
    has_recovered: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Join(usize),
    Forward(usize, bool),
    LogAlone(usize, bool),
    Sequence(usize),
    Sync(usize),
    Acknowledge(usize),
    Install(usize),
    Abort(usize),
    Release(usize),
    Recover,
}

impl State {
    fn installed(&self) -> Version {
        let mut newest = self.stamped.iter().rev().map(|&it| (it, self.writers[it]));
        newest.find(|it| it.1.stage == Stage::Installed).map(|(it, by)| (it, by.wrote.unwrap()))
    }

    fn doom_from(&mut self, place: usize) {
        for follower in self.chain.split_off(place) {
            self.writers[follower].verdict = Some(false);
        }
    }

    fn durable(&self) -> impl Iterator<Item = (usize, Writer)> {
        self.stamped.iter().map(|&it| (it, self.writers[it])).filter(|it| it.1.is_durable)
    }
}

impl Chains {
    fn has(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }

    fn is_vouched_for(&self, state: &State, predecessor: usize) -> bool {
        let Writer { is_sequenced, wrote, .. } = state.writers[predecessor];
        is_sequenced && (wrote == Some(Value::AsOffered) || !self.has(Safeguard::KeepOffer))
    }

    fn install(&self, state: &mut State, index: usize) {
        state.writers[index].stage = Stage::Installed;
        let Some(place) = state.chain.iter().position(|&it| it == index) else { return };
        let is_as_offered = state.writers[index].wrote == Some(Value::AsOffered);
        if !is_as_offered && self.has(Safeguard::CompareInstall) {
            state.doom_from(place + 1);
        } else if let Some(&follower) = state.chain.get(place + 1) {
            state.writers[follower].verdict = Some(true);
        }
        state.chain.drain(if self.has(Safeguard::DropOvertaken) { 0 } else { place }..=place);
    }
}

impl Model for Chains {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        for it in (0..WRITERS).filter(|_| !state.has_recovered) {
            actions.extend(
                [Join, Sequence, Sync, Acknowledge, Install, Abort, Release].map(|f| f(it)),
            );
            actions.extend(
                [true, false].into_iter().flat_map(|kept| [Forward(it, kept), LogAlone(it, kept)]),
            );
        }
        actions.extend((!state.has_recovered).then_some(Recover));
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        let at = |index: usize, stage| (before.writers[index].stage == stage).then_some(());
        let is_free = |it: Writer| it.predecessor.is_none() || it.verdict == Some(true);
        let value = |is_kept| Some(if is_kept { Value::AsOffered } else { Value::Other });
        match action {
            Action::Join(it) => {
                at(it, Stage::New)?;
                let predecessor = before.chain.last().copied();
                let read = predecessor.map(|it| (it, Value::AsOffered)).or(before.installed());
                state.writers[it] =
                    Writer { stage: Stage::Running, read, predecessor, ..Writer::default() };
                state.chain.push(it);
            }
            Action::Forward(it, is_kept) => {
                at(it, Stage::Running)?;
                (state.writers[it].stage, state.writers[it].wrote) =
                    (Stage::Forwarded, value(is_kept));
            }
            Action::LogAlone(it, is_kept) => {
                at(it, Stage::Running).filter(|()| is_free(before.writers[it]))?;
                (state.writers[it].stage, state.writers[it].wrote) =
                    (Stage::Logged, value(is_kept));
                state.stamped.push(it);
            }
            Action::Sequence(it) => {
                let writer = before.writers[it];
                let may_go = is_free(writer)
                    || !self.has(Safeguard::AwaitPredecessor)
                    || writer.predecessor.is_some_and(|it| self.is_vouched_for(before, it));
                at(it, Stage::Forwarded).filter(|()| may_go)?;
                (state.writers[it].stage, state.writers[it].is_sequenced) = (Stage::Logged, true);
                state.stamped.push(it);
            }
            // One log is durable in its order.
            Action::Sync(it) => {
                at(it, Stage::Logged)?;
                let earlier = before.stamped.iter().take_while(|&&other| other != it);
                for &other in earlier.filter(|_| before.writers[it].is_sequenced) {
                    state.writers[other].is_durable |= before.writers[other].is_sequenced;
                }
                state.writers[it].is_durable = true;
            }
            Action::Acknowledge(it) => {
                at(it, Stage::Logged).filter(|()| before.writers[it].is_durable)?;
                state.writers[it].stage = Stage::Acknowledged;
            }
            Action::Install(it) => {
                at(it, Stage::Acknowledged)?;
                self.install(&mut state, it);
            }
            // A forwarded record is given up only once the sequencer has declined it.
            Action::Abort(it) => {
                at(it, Stage::Running).or(at(it, Stage::Forwarded))?;
                state.writers[it].stage = Stage::Aborted;
            }
            Action::Release(it) => {
                at(it, Stage::Aborted)?;
                state.writers[it].stage = Stage::Released;
                if let Some(place) = before.chain.iter().position(|&other| other == it) {
                    state.doom_from(place);
                }
            }
            Action::Recover => {
                state.has_recovered = true;
                for writer in &mut state.writers {
                    let is_found = writer.is_durable && self.has(Safeguard::AskTheLog);
                    if writer.stage == Stage::Logged && writer.is_sequenced {
                        writer.stage = if is_found { Stage::Acknowledged } else { Stage::Aborted };
                    }
                }
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("each durable commit read the one before it", |_, state: &State| {
                let mut version = None;
                state.durable().all(|(index, writer)| {
                    version.replace((index, writer.wrote.unwrap())) == writer.read
                })
            }),
            Property::always("what may be retried is not durable", |_, state: &State| {
                state.durable().all(|(_, it)| !matches!(it.stage, Stage::Aborted | Stage::Released))
            }),
            Property::sometimes(
                "a whole chain is stamped before any of it is durable",
                |_, state: &State| state.stamped.len() == WRITERS && state.durable().count() == 0,
            ),
        ]
    }
}
