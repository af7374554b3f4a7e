//! Lazy transactions that draw ids under a row which they have only booked, and may then do anything.
//!
//! It follows `compute/cache/src/drawers.rs` and `compute/node/src/coordinator/draws_in_rank.rs`. Three transactions have
//! booked one row, and run any mix of [`PROGRAMS`]. Any may roll back at any step.
//!
//! It leaves out amounts and the waits for open bookings, which `lazy_turns` has, and the ends of epochs, which `ordered_ids` has.
//! The coordinator knows here that the second sequence follows the first.

use stateright::{Model, Property};

const WRITERS: usize = 3;
const SEQUENCES: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Safeguard {
    /// No writer without a rank has the row while it has a drawer.
    KeepOthersOut,
    /// A drawer reserves nothing, so an earlier one can have the row to itself.
    PassLaterDrawers,
    /// A drawer has the row to itself only after the earlier ones have ended.
    AwaitEarlierEnds,
    /// A drawer shares the row for its commit only after the earlier ones do.
    AwaitEarlierShares,
    /// The owner waits to hear the rank of one that is drawing.
    AwaitUntoldRanks,
    /// Commits are stamped in the order of their ranks.
    HoldTheStamp,
    /// A draw from the second sequence waits for the earlier ranks.
    HoldLaterDraws,
    /// No rank draws from a sequence after a later one.
    RefuseOvertakenDraws,
}

pub struct LazyDraws {
    pub without: Option<Safeguard>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Statement {
    Draw(usize),
    /// It stands for all that needs the row to itself.
    Read,
}

type Program = &'static [Statement];

const DRAWS_TWICE: Program = &[Statement::Draw(0), Statement::Draw(0)];
const PROGRAMS: [Program; 8] = {
    use Statement::*;
    [
        &[],
        &[Draw(0)],
        &[Draw(1)],
        &[Draw(0), Draw(1)],
        &[Draw(0), Read],
        &[Draw(0), Read, Draw(1)],
        &[Read, Draw(0)],
        DRAWS_TWICE,
    ]
};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Turn {
    #[default]
    None,
    Shared,
    Own,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Writer {
    program: Program,
    done: usize,
    has_ended: bool,
    is_drawer: bool,
    rank: Option<u8>,
    /// Whether the row's owner has heard of that.
    is_told: bool,
    turn: Turn,
    /// Its first and last id of each sequence.
    ids: [Option<(u8, u8)>; SEQUENCES],
    /// How many had committed when it read.
    seen: Option<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Wrong {
    Disorder,
    StaleRead,
    NeedlessFailure,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    writers: [Writer; WRITERS],
    ranks: u8,
    drawn: [u8; SEQUENCES],
    /// The last rank that has drawn from each.
    newest: [Option<u8>; SEQUENCES],
    committed: [u8; SEQUENCES],
    commits: u8,
    wrong: Option<Wrong>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Step(usize),
    Tell(usize),
    RollBack(usize),
}

impl Writer {
    fn is_before(&self, other: &Writer) -> bool {
        self.rank.zip(other.rank).is_some_and(|(own, theirs)| own < theirs)
    }
}

impl State {
    fn any_other(&self, it: usize, test: impl Fn(&Writer) -> bool) -> bool {
        (0..WRITERS).any(|other| other != it && test(&self.writers[other]))
    }

    fn end(&mut self, it: usize) {
        self.writers[it] = Writer { has_ended: true, ..Writer::default() };
    }

    fn note(&mut self, wrong: Wrong, is_so: bool) {
        self.wrong = self.wrong.or(is_so.then_some(wrong));
    }

    fn commit(&mut self, it: usize) {
        let Writer { ids, seen, .. } = self.writers[it];
        for (sequence, ids) in ids.into_iter().enumerate() {
            let Some((first, last)) = ids else { continue };
            self.note(Wrong::Disorder, first < self.committed[sequence]);
            self.committed[sequence] = last;
        }
        self.note(Wrong::StaleRead, seen.is_some_and(|it| it != self.commits));
        self.commits += 1;
        self.end(it);
    }
}

impl LazyDraws {
    fn has(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }

    fn is_in_the_way(&self, own: &Writer, wanted: Turn, other: &Writer) -> bool {
        let overlaps =
            (wanted, other.turn, own.is_drawer) == (Turn::Shared, Turn::Shared, other.is_drawer);
        let is_drawer_in_the_way = || match wanted {
            _ if !own.is_drawer => self.has(Safeguard::KeepOthersOut),
            _ if !other.is_told => self.has(Safeguard::AwaitUntoldRanks),
            Turn::Own if other.is_before(own) => self.has(Safeguard::AwaitEarlierEnds),
            Turn::Own => !self.has(Safeguard::PassLaterDrawers),
            _ => {
                other.is_before(own)
                    && other.turn != Turn::Shared
                    && self.has(Safeguard::AwaitEarlierShares)
            }
        };
        other.turn != Turn::None && !overlaps || other.is_drawer && is_drawer_in_the_way()
    }

    fn take_turn(&self, state: &mut State, it: usize, turn: Turn) -> Option<()> {
        let own = state.writers[it];
        (!state.any_other(it, |other| self.is_in_the_way(&own, turn, other))).then_some(())?;
        (state.writers[it].turn, state.writers[it].is_told) = (turn, own.is_drawer);
        Some(())
    }

    fn draw(&self, state: &mut State, it: usize, sequence: usize) -> Option<()> {
        let own = state.writers[it];
        if !own.is_drawer && own.turn == Turn::None {
            let is_outsider = |other: &Writer| other.turn != Turn::None && !other.is_drawer;
            state.writers[it].is_drawer = (!state.any_other(it, is_outsider)).then_some(true)?;
            return Some(());
        } else if own.is_drawer && own.rank.is_none() {
            state.ranks += 1;
            state.writers[it].rank = Some(state.ranks);
            return Some(());
        }
        let may_yet_draw = |other: &Writer| {
            let next = other.program.get(other.done);
            let is_awaited = sequence > 0 && self.has(Safeguard::HoldLaterDraws)
                || next == Some(&Statement::Draw(sequence));
            other.is_before(&own) && is_awaited && next.is_some() && other.ids[sequence].is_none()
        };
        (!state.any_other(it, may_yet_draw)).then_some(())?;
        if own.rank.is_some()
            && state.newest[sequence] > own.rank
            && self.has(Safeguard::RefuseOvertakenDraws)
        {
            state.note(Wrong::NeedlessFailure, own.program != DRAWS_TWICE);
            state.end(it);
            return Some(());
        }
        state.drawn[sequence] += 1;
        state.newest[sequence] = state.newest[sequence].max(own.rank);
        let id = state.drawn[sequence];
        state.writers[it].ids[sequence] = Some((own.ids[sequence].map_or(id, |it| it.0), id));
        state.writers[it].done += 1;
        Some(())
    }

    fn step(&self, state: &mut State, it: usize) -> Option<()> {
        let own = state.writers[it];
        match (own.program.get(own.done), own.turn) {
            (Some(&Statement::Draw(sequence)), _) => self.draw(state, it, sequence)?,
            (Some(Statement::Read), Turn::None) => self.take_turn(state, it, Turn::Own)?,
            (Some(Statement::Read), _) => {
                (state.writers[it].seen, state.writers[it].done) =
                    (Some(state.commits), own.done + 1);
            }
            (None, Turn::None) => self.take_turn(state, it, Turn::Shared)?,
            (None, _) => {
                let is_held = state.any_other(it, |other| other.is_before(&own));
                (!is_held || !self.has(Safeguard::HoldTheStamp)).then_some(())?;
                state.commit(it);
            }
        }
        Some(())
    }

    fn is_stuck(&self, state: &State) -> bool {
        let mut steps = (0..WRITERS).flat_map(|it| [Action::Step(it), Action::Tell(it)]);
        state.writers.iter().any(|writer| !writer.has_ended)
            && steps.all(|step| self.next_state(state, step).is_none())
    }
}

impl Model for LazyDraws {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let start = |programs: [Program; WRITERS]| State {
            writers: programs.map(|program| Writer { program, ..Writer::default() }),
            ..State::default()
        };
        crate::triples(&PROGRAMS).map(start).collect()
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        actions.extend(
            (0..WRITERS).flat_map(|it| [Action::Step(it), Action::Tell(it), Action::RollBack(it)]),
        );
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let (Action::Step(it) | Action::Tell(it) | Action::RollBack(it)) = action;
        let (mut state, own) = (before.clone(), before.writers[it]);
        match action {
            _ if own.has_ended => return None,
            Action::Step(_) => self.step(&mut state, it)?,
            Action::Tell(_) if own.rank.is_none() || own.is_told => return None,
            Action::Tell(_) => state.writers[it].is_told = true,
            Action::RollBack(_) => state.end(it),
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("ids rise with the row's commits", |_, state: &State| {
                state.wrong != Some(Wrong::Disorder)
            }),
            Property::always("a row that was read stays until the commit", |_, state: &State| {
                state.wrong != Some(Wrong::StaleRead)
            }),
            Property::always("only a second id of one sequence fails", |_, state: &State| {
                state.wrong != Some(Wrong::NeedlessFailure)
            }),
            Property::always("someone can go on", |model: &Self, state| !model.is_stuck(state)),
            Property::sometimes("all have two ids at once", |_, state: &State| {
                state.writers.iter().all(|writer| writer.ids.iter().all(Option::is_some))
            }),
            Property::sometimes("one reads ahead of a later id", |_, state: &State| {
                (0..WRITERS).any(|it| {
                    let own = state.writers[it];
                    own.seen.is_some()
                        && state.any_other(it, |other| own.is_before(other) && other.done > 0)
                })
            }),
        ]
    }
}
