//! A statement that reads at a guess, and settles on a snapshot only if it must.
//!
//! Follows `compute/txn/src/transaction/guess.rs`. The statement reads key 0 and then key 1, and may wait or show a
//! row in between. A key also stands for a range, and for a row that is absent. Two writers never wait for each other,
//! so their installs come in any order, as those of increments and chains do. A probe is answered at once.

use stateright::{Model, Property};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Safeguard {
    /// A read at a guess waits for each holder that has a timestamp, also one above the guess.
    AwaitStamped,
    /// It is refused if the key has a newer version,
    RefuseNewer,
    /// or the page has forgotten a newer deletion,
    RefuseForgotten,
    /// or an intent. The code refuses only once an inquiry finds its commit, which `intents.rs` checks.
    RefuseIntent,
    /// A lock that writes first revokes the page's copies.
    RevokeCopies,
    /// An early timestamp is given up if the key is read before the commit has all its locks.
    Floor,
    /// The snapshot goes back to just before a change to what has been read,
    Rewind,
    /// which is the first such change,
    FirstChange,
    /// and may have yet to be installed.
    AwaitInstalls,
    /// No version above a guess is pruned.
    HoldVersions,
    /// The statement settles before it waits or shows a row.
    SettleFirst,
}

pub struct Guesses {
    pub without: Option<Safeguard>,
}

type Timestamp = u8;
/// A bit for each writer.
type Writers = u8;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Kind {
    #[default]
    Update,
    Delete,
    /// Its installs are intents. It commits later, and writes nothing at its keys then.
    Large,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Writer {
    kind: Kind,
    writes: [bool; 2],
    locked: [bool; 2],
    installed: [bool; 2],
    early: Option<Timestamp>,
    stamp: Option<Timestamp>,
    /// Its client may hear of it from then on.
    commit: Option<Timestamp>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Work {
    #[default]
    Unstarted,
    Idle,
    Reading(Writers),
    Refused,
    /// It has asked for a snapshot, and got this.
    Stamped(Timestamp),
    Validating(Timestamp, Writers),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    clock: Timestamp,
    writers: [Writer; 2],
    /// Whose installs the statement's node has in its copy of each key's page.
    copies: [Option<Writers>; 2],
    pruned_through: Timestamp,
    work: Work,
    guess: Timestamp,
    snapshot: Option<Timestamp>,
    seen: [Option<Writers>; 2],
    committed_at_start: Writers,
    clock_at_wait: Option<Timestamp>,
    is_too_old: bool,
    was_rewound: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    AskEarly(usize),
    Lock(usize, usize),
    Stamp(usize),
    Install(usize, usize),
    CommitIntents(usize),
    Copy(usize),
    Prune,
    Start(Timestamp),
    Read,
    Answer,
    TakeSnapshot,
    Validate,
    Wait,
}

impl State {
    fn writers(&self, test: impl Fn(&Writer) -> bool) -> Writers {
        (0..2).filter(|&index| test(&self.writers[index])).map(|index| 1 << index).sum()
    }

    fn among(&self, writers: Writers) -> impl Iterator<Item = &Writer> {
        (0..2).filter(move |index| writers >> index & 1 == 1).map(|index| &self.writers[index])
    }

    fn tick(&mut self) -> Timestamp {
        self.clock += 1;
        self.clock
    }

    fn next_key(&self) -> Option<usize> {
        self.seen.iter().position(Option::is_none)
    }

    /// Whose installs the statement finds at a key.
    fn found(&self, key: usize) -> Writers {
        self.copies[key].unwrap_or(self.writers(|it| it.installed[key]))
    }

    /// The versions that a page still tells apart, and the last deletion that has left no trace.
    fn versions(&self, key: usize) -> (Vec<Timestamp>, Timestamp) {
        let all = || self.among(self.found(key)).filter_map(|it| Some((it.stamp?, it.kind)));
        let mut versions =
            Vec::from_iter(all().map(|it| it.0).filter(|&it| it > self.pruned_through));
        match all().filter(|it| it.0 <= self.pruned_through).max_by_key(|it| it.0) {
            Some((stamp, Kind::Delete)) => return (versions, stamp),
            packed => versions.extend(packed.map(|it| it.0)),
        }
        (versions, 0)
    }

    fn visible(&self, key: usize, at: Timestamp) -> Writers {
        self.writers(|it| it.writes[key] && it.commit.is_some_and(|commit| commit <= at))
    }

    fn shows_one_moment(&self) -> bool {
        let fits = |key: usize, at| self.seen[key].is_none_or(|seen| seen == self.visible(key, at));
        (0..=self.clock).any(|at| fits(0, at) && fits(1, at))
    }
}

impl Guesses {
    fn has(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }

    /// An operation comes to a key's page. Returns the holders that it waits for.
    fn arrive(&self, state: &mut State, key: usize, through: Timestamp) -> Writers {
        for writer in state.writers.iter_mut().filter(|it| it.writes[key]) {
            writer.early = writer.early.filter(|_| !self.has(Safeguard::Floor));
        }
        let is_awaited = |it: &Writer| it.locked[key] && it.stamp.is_some_and(|it| it <= through);
        if state.copies[key].is_some() { 0 } else { state.writers(is_awaited) }
    }

    fn answer_read(&self, state: &mut State, key: usize) {
        let ((versions, forgotten), found) = (state.versions(key), state.found(key));
        let intents = found & state.writers(|it| it.kind == Kind::Large);
        state.work = Work::Idle;
        match state.snapshot {
            Some(snapshot) => {
                let is_merged = |&it: &Timestamp| snapshot < it && it <= state.pruned_through;
                state.is_too_old |= versions.iter().chain([&forgotten]).any(is_merged);
                state.seen[key] = Some(found & state.visible(key, snapshot));
            }
            None if versions.iter().any(|&it| it > state.guess)
                && self.has(Safeguard::RefuseNewer)
                || forgotten > state.guess && self.has(Safeguard::RefuseForgotten)
                || intents != 0 && self.has(Safeguard::RefuseIntent) =>
            {
                state.work = Work::Refused
            }
            None => state.seen[key] = Some(found & !intents & state.visible(key, state.guess)),
        }
    }

    fn answer_validation(&self, state: &mut State, through: Timestamp) {
        let changes =
            state.versions(0).0.into_iter().filter(|&it| state.guess < it && it <= through);
        let change = if self.has(Safeguard::FirstChange) { changes.min() } else { changes.max() };
        state.was_rewound = change.is_some();
        (state.snapshot, state.work) = (Some(change.map_or(through, |it| it - 1)), Work::Idle);
    }
}

impl Model for Guesses {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let transfer = Writer { writes: [true; 2], ..Writer::default() };
        let mut states = Vec::new();
        for kind in [Kind::Update, Kind::Delete, Kind::Large] {
            for writes in [[true, false], [false, true], [true, true]] {
                let writers = [transfer, Writer { kind, writes, ..transfer }];
                states.push(State { writers, ..State::default() });
            }
        }
        states
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for (index, writer) in state.writers.iter().enumerate() {
            let keys = (0..2).filter(|&key| writer.writes[key]);
            if writer.stamp.is_some() {
                let held = keys.filter(|&key| writer.locked[key]);
                actions.extend(held.map(|key| Action::Install(index, key)));
                if writer.commit.is_none() && writer.installed == writer.writes {
                    actions.push(Action::CommitIntents(index));
                }
            } else if writer.locked == writer.writes {
                actions.push(Action::Stamp(index));
            } else {
                let free = keys.filter(|&key| !writer.locked[key]);
                actions.extend(free.map(|key| Action::Lock(index, key)));
                if writer.early.is_none() && writer.locked == [false; 2] {
                    actions.push(Action::AskEarly(index));
                }
            }
        }
        let is_free = |&key: &usize| state.writers(|it| it.locked[key]) == 0;
        actions.extend((0..2).filter(is_free).map(Action::Copy).chain([Action::Prune]));
        let Some(next) = state.next_key() else { return };
        let is_done = |key, awaited| awaited & state.writers(|it| it.locked[key]) == 0;
        match state.work {
            Work::Unstarted => actions.extend((0..=state.clock).map(Action::Start)),
            Work::Idle => {
                actions.push(Action::Read);
                if state.snapshot.is_none() {
                    actions.push(Action::TakeSnapshot);
                }
                if state.snapshot.is_some() || !self.has(Safeguard::SettleFirst) {
                    actions.push(Action::Wait);
                }
            }
            Work::Refused => actions.push(Action::TakeSnapshot),
            Work::Stamped(_) => actions.push(Action::Validate),
            Work::Reading(awaited) if is_done(next, awaited) => actions.push(Action::Answer),
            Work::Validating(_, awaited) if is_done(0, awaited) => actions.push(Action::Answer),
            Work::Reading(_) | Work::Validating(..) => {}
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        match action {
            Action::AskEarly(index) => state.writers[index].early = Some(state.tick()),
            Action::Lock(index, key) => {
                state.writers[index].locked[key] = true;
                state.copies[key].take_if(|_| self.has(Safeguard::RevokeCopies));
            }
            Action::Stamp(index) => {
                let stamp = state.writers[index].early.take().unwrap_or_else(|| state.tick());
                let writer = &mut state.writers[index];
                writer.stamp = Some(stamp);
                writer.commit = writer.stamp.filter(|_| writer.kind != Kind::Large);
            }
            Action::Install(index, key) => {
                let writer = &mut state.writers[index];
                (writer.locked[key], writer.installed[key]) = (false, true);
            }
            Action::CommitIntents(index) => state.writers[index].commit = Some(state.tick()),
            Action::Copy(key) => state.copies[key] = Some(state.found(key)),
            Action::Prune => {
                let unfinished = state.writers.iter().filter(|it| it.installed != it.writes);
                let below = unfinished.filter_map(|it| Some(it.stamp.or(it.early)? - 1));
                let is_guessing = state.work != Work::Unstarted && state.snapshot.is_none();
                let guess =
                    Some(state.guess).filter(|_| is_guessing && self.has(Safeguard::HoldVersions));
                let asked = match state.work {
                    Work::Stamped(it) | Work::Validating(it, _) => Some(it),
                    _ => state.snapshot,
                };
                let horizon = below.chain(guess).chain(asked).fold(state.clock, Ord::min);
                state.pruned_through = state.pruned_through.max(horizon);
            }
            Action::Start(guess) => {
                (state.guess, state.work) = (guess, Work::Idle);
                state.committed_at_start = state.writers(|it| it.commit.is_some());
            }
            Action::Read => {
                let at_a_guess =
                    if self.has(Safeguard::AwaitStamped) { Timestamp::MAX } else { state.guess };
                let (key, through) = (state.next_key()?, state.snapshot.unwrap_or(at_a_guess));
                state.work = Work::Reading(self.arrive(&mut state, key, through));
            }
            Action::TakeSnapshot if state.seen[0].is_some() && self.has(Safeguard::Rewind) => {
                state.work = Work::Stamped(state.clock)
            }
            Action::TakeSnapshot => (state.snapshot, state.work) = (Some(state.clock), Work::Idle),
            Action::Validate => {
                let Work::Stamped(through) = state.work else { return None };
                let awaited = self.arrive(&mut state, 0, through);
                let awaited = if self.has(Safeguard::AwaitInstalls) { awaited } else { 0 };
                state.work = Work::Validating(through, awaited);
            }
            Action::Answer => match state.work {
                Work::Validating(through, _) => self.answer_validation(&mut state, through),
                _ => self.answer_read(&mut state, before.next_key()?),
            },
            Action::Wait => _ = state.clock_at_wait.get_or_insert(state.clock),
        }
        // A writer that keeps losing its early timestamp would count for ever.
        (state != *before && state.clock <= 4).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("it sees every commit from before it", |_, state: &State| {
                (0..2).all(|key| {
                    let due = state.committed_at_start & state.writers(|it| it.writes[key]);
                    state.seen[key].is_none_or(|seen| seen & due == due)
                })
            }),
            Property::always("it sees one moment", |_, state: &State| state.shows_one_moment()),
            Property::always("it sees nothing from after its wait", |_, state: &State| {
                let seen = state.seen.iter().flatten().fold(0, |all, seen| all | seen);
                state
                    .clock_at_wait
                    .is_none_or(|at| state.among(seen).all(|it| it.commit <= Some(at)))
            }),
            Property::always("its snapshot is never too old", |_, state: &State| !state.is_too_old),
            Property::sometimes("it ends with no snapshot", |_, state: &State| {
                state.seen[1].is_some_and(|seen| seen != 0) && state.snapshot.is_none()
            }),
            Property::sometimes("it ends at a snapshot that went back", |_, state: &State| {
                state.seen[1].is_some() && state.was_rewound
            }),
        ]
    }
}
