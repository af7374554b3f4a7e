//! Increments that are answered at once, and take their turn on the row only when it matters.
//!
//! `journal/lazy-turns.md` says where the code differs. Three open
//! transactions run any mix of [`PROGRAMS`] on two rows, neither of which may fall below zero. Any may
//! roll back at any step, and one eviction may take the owners' lines.
//!
//! A read stands for all that needs the turns: a query, another lock, or an insert that meets a duplicate.
//! Setting a row to zero stands for deleting it too.

use stateright::{Model, Property};

const WRITERS: usize = 3;
const ROWS: usize = 2;
const BALANCE: i8 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Safeguard {
    /// A reservation without the turn does not block whoever wants the turn.
    PassReservations,
    /// No sharer commits while another has the turn.
    SharersAwaitTheTurn,
    /// Turns are taken in the order of the statements.
    StatementOrder,
    /// A COMMIT waits until the earlier reservers have sent theirs, or ended.
    AwaitEarlier,
    /// That wait gives way in a cycle.
    Reorder,
    /// An increment that escrow can't vouch for takes its turns, and is judged again.
    DoubtTakesTheTurn,
    /// A holder's install fails the sharers whose guards it has broken.
    DoomSharers,
    /// A turn dates from its increment, and outlasts a rollback to a later savepoint.
    TurnOutlastsSavepoint,
    /// PREPARE takes its turns for itself.
    PrepareTakesTurns,
    /// After an eviction each guard is checked again, since word of a doom may have been lost.
    CheckAgain,
    /// After an eviction each reservation takes the place that it had.
    KeepPlaces,
}

pub struct LazyTurns {
    pub without: Option<Safeguard>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Statement {
    Add(usize, i8),
    Read,
    /// To a savepoint after the increments.
    RollBack,
    Empty(usize),
    Prepare,
}

type Program = &'static [Statement];

const AGAINST_THE_ORDER: Program = &[Statement::Add(1, 1), Statement::Add(0, 1), Statement::Read];
const PROGRAMS: [Program; 7] = {
    use Statement::*;
    [
        &[Add(0, -2), Add(1, 2)],
        &[Add(0, 1)],
        &[Add(0, -1), Add(1, 1), Read],
        &[Add(0, 1), Read, RollBack],
        &[Empty(0)],
        &[Add(0, -1), Prepare],
        AGAINST_THE_ORDER,
    ]
};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Stage {
    #[default]
    Open,
    /// Its COMMIT has arrived, and waits for the earlier reservers.
    InHand,
    /// It takes a share of each turn, and then installs.
    Committing,
    Ended,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Turn {
    #[default]
    None,
    Shared,
    Own,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Entry {
    change: i8,
    turn: Turn,
    /// The committed balance, when the transaction last relied on it.
    seen: Option<i8>,
    /// The transactions that came to the row before, as bits: as the owner has it, and in truth.
    earlier: u8,
    truly_earlier: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Writer {
    program: Program,
    done: usize,
    stage: Stage,
    entries: [Option<Entry>; ROWS],
    is_in_doubt: bool,
    is_prepared: bool,
    /// Only the owner knows, until the transaction's next step.
    is_doomed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Wrong {
    StaleRead,
    PassedAnOpenWriter,
    NeedlessRefusal,
    NeedlessDeadlock,
    PreparedFails,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    writers: [Writer; WRITERS],
    balances: [i8; ROWS],
    has_evicted: bool,
    wrong: Option<Wrong>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Step(usize),
    BreakCycle(usize),
    RollBack(usize),
    Evict,
}

impl Writer {
    fn statement(&self) -> Option<Statement> {
        self.program.get(self.done).copied()
    }

    fn turn(&self, row: usize) -> Turn {
        self.entries[row].map_or(Turn::None, |entry| entry.turn)
    }
}

impl State {
    fn others(&self, it: usize, row: usize) -> impl Iterator<Item = (usize, Entry)> {
        let others = (0..WRITERS).filter(move |&other| other != it);
        others.filter_map(move |other| Some((other, self.writers[other].entries[row]?)))
    }

    fn enter(&mut self, it: usize, row: usize) -> &mut Entry {
        let earlier = self.others(it, row).map(|(other, _)| 1 << other).sum();
        let entry = Entry { earlier, truly_earlier: earlier, ..Entry::default() };
        self.writers[it].entries[row].get_or_insert(entry)
    }

    /// The lowest that the row can get, whoever commits.
    fn worst(&self, row: usize) -> i8 {
        let entries = self.writers.iter().filter(|it| !it.is_doomed).flat_map(|it| it.entries[row]);
        self.balances[row] + entries.map(|entry| entry.change.min(0)).sum::<i8>()
    }

    fn doom_broken_guards(&mut self, row: usize) {
        for it in (0..WRITERS).rev() {
            let takes = self.writers[it].entries[row].is_some_and(|entry| entry.change < 0);
            let is_sharer = self.writers[it].turn(row) != Turn::Own;
            let is_broken = takes && is_sharer && self.worst(row) < 0;
            self.writers[it].is_doomed |= is_broken;
        }
    }

    fn end(&mut self, it: usize) {
        let program = self.writers[it].program;
        self.writers[it] = Writer { program, stage: Stage::Ended, ..Writer::default() };
        for entry in self.writers.iter_mut().flat_map(|it| it.entries.iter_mut().flatten()) {
            entry.earlier &= !(1 << it);
            entry.truly_earlier &= !(1 << it);
        }
    }

    fn awaits(&self, it: usize, other: usize, earlier: impl Fn(&Entry) -> u8) -> bool {
        let (own, theirs) = (self.writers[it], self.writers[other]);
        let is_earlier = own.entries.iter().flatten().any(|entry| earlier(entry) & 1 << other != 0);
        own.stage == Stage::InHand && theirs.stage == Stage::Open && is_earlier
    }

    fn note(&mut self, wrong: Wrong, is_so: bool) {
        self.wrong = self.wrong.or(is_so.then_some(wrong));
    }
}

impl LazyTurns {
    fn has(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }

    /// The turn that a transaction must get before it can go on.
    fn wanted(&self, state: &State, it: usize) -> Option<(usize, Turn)> {
        let writer = state.writers[it];
        let (statements, turn) = match (writer.stage, writer.statement()) {
            (Stage::Committing, _) => (writer.done, Turn::Shared),
            (Stage::Open, Some(Statement::Add(..))) if !writer.is_in_doubt => return None,
            (Stage::Open, Some(Statement::Prepare)) if !self.has(Safeguard::PrepareTakesTurns) => {
                return None;
            }
            (Stage::Open, Some(Statement::RollBack) | None) => return None,
            (Stage::Open, _) => (writer.done + 1, Turn::Own),
            (Stage::InHand | Stage::Ended, _) => return None,
        };
        let rows = writer.program[..statements].iter().filter_map(|statement| match statement {
            Statement::Add(row, _) | Statement::Empty(row) => Some(*row),
            _ => None,
        });
        let mut lacking = rows.filter(|&row| writer.turn(row) == Turn::None);
        let is_in_order = self.has(Safeguard::StatementOrder) || it == 0;
        Some((if is_in_order { lacking.next() } else { lacking.next_back() }?, turn))
    }

    fn turn_blocks(&self, state: &State, it: usize, other: usize) -> bool {
        let Some((row, wanted)) = self.wanted(state, it) else { return false };
        let theirs = state.others(it, row).find(|&(index, _)| index == other);
        theirs.is_some_and(|(_, entry)| match (wanted, entry.turn) {
            (Turn::Own, Turn::None) => !self.has(Safeguard::PassReservations),
            (Turn::Own, _) => true,
            (_, held) => held == Turn::Own && self.has(Safeguard::SharersAwaitTheTurn),
        })
    }

    fn run(&self, state: &mut State, it: usize, statement: Statement) {
        let writer = state.writers[it];
        match statement {
            Statement::Add(row, amount) => {
                let is_judged = writer.is_in_doubt || !self.has(Safeguard::DoubtTakesTheTurn);
                let is_admitted = amount >= 0 || state.worst(row) + amount >= 0;
                let is_allowed = state.balances[row] + amount >= 0;
                if !is_admitted && !is_judged {
                    return state.writers[it].is_in_doubt = true;
                } else if !(is_admitted || writer.is_in_doubt && is_allowed) {
                    state.note(Wrong::NeedlessRefusal, is_allowed);
                    return state.end(it);
                }
                state.enter(it, row).change += amount;
                state.writers[it].is_in_doubt = false;
            }
            Statement::Read => {
                for (entry, balance) in state.writers[it].entries.iter_mut().zip(state.balances) {
                    entry.iter_mut().for_each(|entry| entry.seen = Some(balance));
                }
            }
            Statement::RollBack if self.has(Safeguard::TurnOutlastsSavepoint) => {}
            Statement::RollBack => {
                state.writers[it].entries.iter_mut().flatten().for_each(|it| it.turn = Turn::None);
            }
            Statement::Empty(row) => {
                let balance = state.balances[row];
                let entry = state.enter(it, row);
                (entry.change, entry.seen) = (-balance, Some(balance));
            }
            Statement::Prepare => state.writers[it].is_prepared = true,
        }
        state.writers[it].done += 1;
    }

    fn install(&self, state: &mut State, it: usize) {
        let entries = state.writers[it].entries;
        state.end(it);
        for (row, entry) in entries.into_iter().enumerate() {
            let Some(entry) = entry else { continue };
            state.note(Wrong::StaleRead, entry.seen.is_some_and(|it| it != state.balances[row]));
            state.balances[row] += entry.change;
            if self.has(Safeguard::DoomSharers) {
                state.doom_broken_guards(row);
            }
        }
    }

    fn step(&self, state: &mut State, it: usize) -> Option<()> {
        let writer = state.writers[it];
        let anyone = |test: &dyn Fn(usize) -> bool| (0..WRITERS).any(test);
        if writer.is_doomed {
            state.note(Wrong::PreparedFails, writer.is_prepared);
            state.end(it);
        } else if let Some((row, turn)) = self.wanted(state, it) {
            (!anyone(&|other| self.turn_blocks(state, it, other))).then_some(())?;
            state.enter(it, row).turn = turn;
        } else {
            match (writer.stage, writer.statement()) {
                (Stage::Open, Some(statement)) => self.run(state, it, statement),
                (Stage::Open, None) => state.writers[it].stage = Stage::InHand,
                (Stage::InHand, _) => {
                    let waits = anyone(&|other| state.awaits(it, other, |entry| entry.earlier));
                    (!waits || !self.has(Safeguard::AwaitEarlier)).then_some(())?;
                    let passes = anyone(&|other| state.awaits(it, other, |it| it.truly_earlier));
                    state.note(Wrong::PassedAnOpenWriter, passes);
                    state.writers[it].stage = Stage::Committing;
                }
                (Stage::Committing, _) => self.install(state, it),
                (Stage::Ended, _) => return None,
            }
        }
        Some(())
    }

    fn break_cycle(&self, state: &mut State, it: usize) -> Option<()> {
        let for_turn = |from, to| self.turn_blocks(state, from, to);
        let for_any = |from, to| for_turn(from, to) || state.awaits(from, to, |it| it.earlier);
        if state.writers[it].stage == Stage::InHand {
            let gives_way = self.has(Safeguard::Reorder);
            (gives_way && crate::is_on_cycle(it, WRITERS, for_any)).then_some(())?;
            state.writers[it].stage = Stage::Committing;
        } else {
            crate::is_on_cycle(it, WRITERS, for_turn).then_some(())?;
            let is_in_order = state.writers.iter().all(|it| it.program != AGAINST_THE_ORDER);
            state.note(Wrong::NeedlessDeadlock, is_in_order);
            state.note(Wrong::PreparedFails, state.writers[it].is_prepared);
            state.end(it);
        }
        Some(())
    }

    fn evict(&self, state: &mut State) {
        state.has_evicted = true;
        for (it, writer) in state.writers.iter_mut().enumerate() {
            writer.is_doomed = false;
            for entry in writer.entries.iter_mut().flatten() {
                // Otherwise they come back in any order, such as that of their numbers.
                entry.earlier &= if self.has(Safeguard::KeepPlaces) { !0 } else { (1 << it) - 1 };
            }
        }
        for row in (0..ROWS).filter(|_| self.has(Safeguard::CheckAgain)) {
            state.doom_broken_guards(row);
        }
    }

    fn is_stuck(&self, state: &State) -> bool {
        let steps = (0..WRITERS).flat_map(|it| [Action::Step(it), Action::BreakCycle(it)]);
        state.writers.iter().any(|writer| writer.stage != Stage::Ended)
            && steps.into_iter().all(|step| self.next_state(state, step).is_none())
    }
}

impl Model for LazyTurns {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let start = |programs: [Program; WRITERS]| State {
            writers: programs.map(|program| Writer { program, ..Writer::default() }),
            balances: [BALANCE; ROWS],
            has_evicted: false,
            wrong: None,
        };
        crate::triples(&PROGRAMS).map(start).collect()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for it in (0..WRITERS).filter(|&it| state.writers[it].stage != Stage::Ended) {
            actions.extend([Action::Step(it), Action::BreakCycle(it)]);
            actions
                .extend((state.writers[it].stage == Stage::Open).then_some(Action::RollBack(it)));
        }
        actions.extend((!state.has_evicted).then_some(Action::Evict));
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        match action {
            Action::Step(it) => self.step(&mut state, it)?,
            Action::BreakCycle(it) => self.break_cycle(&mut state, it)?,
            Action::RollBack(it) => state.end(it),
            Action::Evict => self.evict(&mut state),
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("no row is below zero", |_, state: &State| {
                state.balances.iter().all(|&balance| balance >= 0)
            }),
            Property::always("a row that was read stays until the commit", |_, state: &State| {
                state.wrong != Some(Wrong::StaleRead)
            }),
            Property::always("a commit waits for an open writer", |_, state: &State| {
                state.wrong != Some(Wrong::PassedAnOpenWriter)
            }),
            Property::always("only the committed row refuses", |_, state: &State| {
                state.wrong != Some(Wrong::NeedlessRefusal)
            }),
            Property::always("writers in one order don't deadlock", |_, state: &State| {
                state.wrong != Some(Wrong::NeedlessDeadlock)
            }),
            Property::always("a prepared transaction can commit", |_, state: &State| {
                state.wrong != Some(Wrong::PreparedFails)
            }),
            Property::always("someone can go on", |model: &Self, state| !model.is_stuck(state)),
            Property::sometimes("all commit to one row at once", |_, state: &State| {
                state.writers.iter().all(|writer| writer.turn(0) == Turn::Shared)
            }),
            Property::sometimes("a sharer is doomed", |_, state: &State| {
                state.writers.iter().any(|writer| writer.is_doomed)
            }),
        ]
    }
}
