//! One key's intents, their writer's outcome, and an owner that resolves them and may die.
//!
//! Follows `compute/cache/src/intents` and `compute/btree/src/leaf/uncommitted.rs`. The key holds 0. The writer spills 1
//! and then 2. A worker that it has given up spills 9, at any time. A small transaction adds 100, and another reads the
//! newest row. The owner may save its page, prune it, and lose it once, after which the log is replayed in any order.

use stateright::{Model, Property};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Safeguard {
    /// The outcome is written only when the intents that count are in their pages.
    LandFirst,
    /// It names the attempts that don't.
    UndoAttempt,
    /// An operation goes only by an inquiry that began after it.
    FreshInquiry,
    /// A locker waits for the writer of an intent.
    IntentIsLock,
    /// A key is not pruned past an intent.
    PruningLimit,
    /// Nothing is resolved during a replay.
    AwaitReplay,
}

pub struct Intents {
    pub without: Option<Safeguard>,
}

const VALUES: [u8; 3] = [1, 2, 9];
const GIVEN_UP: usize = 2;
const INCREMENT: usize = 3;
const READER: usize = 0;
const LOCKER: usize = 1;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Page {
    /// The three intents, and the increment.
    has: [bool; 4],
    /// The version at the commit's timestamp.
    resolved: Option<u8>,
    /// The increment has been merged into the row, so that no earlier version can be added.
    is_pruned: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Operation {
    #[default]
    NotBegun,
    Waiting,
    Inquiring,
    Cleared,
    Done,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    logged: [bool; 4],
    installing: [bool; 4],
    is_committed: bool,
    page: Page,
    stored: Page,
    has_died: bool,
    is_replaying: bool,
    /// With its answer, once the outcome key has given one.
    inquiry: Option<Option<bool>>,
    knows_outcome: bool,
    operations: [Operation; 2],
    /// What the key has held, as clients have been told.
    history: Vec<u8>,
    /// How much of that was past when the reader began.
    stale: usize,
    is_wrong: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Spill(usize),
    Install(usize),
    Commit,
    Begin(usize),
    Inquire,
    Run(usize),
    Resolve,
    Prune,
    Save,
    Die,
    Open,
}

impl Intents {
    fn has(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }

    fn allows(&self, state: &State, action: Action) -> bool {
        let State { logged, installing, page, operations, .. } = state;
        let has_intents = page.has[..INCREMENT].contains(&true);
        match action {
            Action::Install(write) => installing[write],
            Action::Save => true,
            Action::Open => !installing.contains(&true),
            Action::Resolve => {
                state.knows_outcome && !(state.is_replaying && self.has(Safeguard::AwaitReplay))
            }
            _ if state.is_replaying => false,
            Action::Spill(GIVEN_UP) => !logged[GIVEN_UP],
            Action::Spill(0) => !logged[0] && !installing[INCREMENT],
            Action::Spill(_) => logged[0] && !installing[0] && !logged[1],
            Action::Commit => {
                !state.is_committed
                    && logged[1]
                    && !(installing[1] && self.has(Safeguard::LandFirst))
            }
            Action::Begin(who) => operations[who] == Operation::NotBegun,
            Action::Inquire => true,
            // A lock in memory lasts until its install.
            Action::Run(_) if installing[INCREMENT] => false,
            Action::Run(LOCKER) if installing[0] || installing[1] => false,
            Action::Run(LOCKER) if has_intents && self.has(Safeguard::IntentIsLock) => false,
            Action::Run(who) if has_intents => {
                operations[who] == Operation::Cleared && !state.knows_outcome
            }
            Action::Run(who) => !matches!(operations[who], Operation::NotBegun | Operation::Done),
            Action::Prune => {
                page.has[INCREMENT] && !(has_intents && self.has(Safeguard::PruningLimit))
            }
            Action::Die => !state.has_died,
        }
    }
}

impl State {
    fn newest(&self) -> u8 {
        self.history[self.history.len() - 1]
    }

    /// Whether the increment has the later timestamp.
    fn is_incremented_last(&self) -> bool {
        self.newest() >= 100
    }

    fn row(&self) -> u8 {
        let is_on_top = self.page.resolved.is_none() || self.is_incremented_last();
        self.page.resolved.unwrap_or(0) + 100 * u8::from(self.page.has[INCREMENT] && is_on_top)
    }

    fn move_operations(&mut self, from: Operation, to: Operation) {
        self.operations.iter_mut().filter(|it| **it == from).for_each(|it| *it = to);
    }
}

impl Model for Intents {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State { history: vec![0], ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend((0..INCREMENT).map(Spill).chain((0..=INCREMENT).map(Install)));
        actions.extend([READER, LOCKER].into_iter().flat_map(|who| [Begin(who), Run(who)]));
        actions.extend([Commit, Inquire, Resolve, Prune, Save, Die, Open]);
        actions.retain(|&action| self.allows(state, action));
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        match action {
            Action::Spill(intent) => {
                (state.logged[intent], state.installing[intent]) = (true, true)
            }
            Action::Install(write) => {
                (state.page.has[write], state.installing[write]) = (true, false)
            }
            Action::Commit => {
                state.is_committed = true;
                state.history.push(VALUES[1]);
            }
            Action::Begin(who) => {
                state.operations[who] = Operation::Waiting;
                if who == READER {
                    state.stale = state.history.len() - 1;
                }
            }
            Action::Inquire => {
                state.inquiry = match before.inquiry {
                    None => {
                        state.move_operations(Operation::Waiting, Operation::Inquiring);
                        Some(None)
                    }
                    Some(None) => Some(Some(state.is_committed)),
                    Some(Some(is_committed)) => {
                        state.knows_outcome |= is_committed;
                        state.move_operations(Operation::Inquiring, Operation::Cleared);
                        if !self.has(Safeguard::FreshInquiry) {
                            state.move_operations(Operation::Waiting, Operation::Cleared);
                        }
                        None
                    }
                }
            }
            Action::Run(who) => {
                state.operations[who] = Operation::Done;
                let from = if who == READER { state.stale } else { state.history.len() - 1 };
                state.is_wrong |= !state.history[from..].contains(&state.row());
                if who == LOCKER {
                    state.is_wrong |= state.logged[0] && !state.is_committed;
                    state.history.push(state.newest() + 100);
                    (state.logged[INCREMENT], state.installing[INCREMENT]) = (true, true);
                }
            }
            Action::Resolve => {
                let page = &mut state.page;
                let counts = |&it: &usize| {
                    page.has[it] && (it != GIVEN_UP || !self.has(Safeguard::UndoAttempt))
                };
                let last = (0..INCREMENT).rfind(counts).filter(|_| !page.is_pruned);
                page.resolved = page.resolved.or(last.map(|it| VALUES[it]));
                page.has[..INCREMENT].fill(false);
            }
            Action::Prune => {
                state.page.is_pruned = state.is_committed && state.is_incremented_last()
            }
            Action::Save => state.stored = state.page,
            // The next owner may know the outcome from another page.
            Action::Die => {
                (state.page, state.installing) = (state.stored, state.logged);
                (state.has_died, state.is_replaying, state.inquiry) = (true, true, None);
                state.move_operations(Operation::Inquiring, Operation::Waiting);
                state.move_operations(Operation::Cleared, Operation::Waiting);
            }
            Action::Open => state.is_replaying = false,
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("each operation finds a row of its own time", |_, state: &State| {
                !state.is_wrong
            }),
            Property::sometimes(
                "an increment lies on top of an unresolved intent",
                |_, state: &State| {
                    state.newest() == 102
                        && state.page.has[INCREMENT]
                        && state.page.resolved.is_none()
                },
            ),
        ]
    }
}
