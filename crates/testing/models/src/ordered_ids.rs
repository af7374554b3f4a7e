//! Ids that commit in their order on a row, though its writers only share it.
//!
//! The code has only writers whose clients have not heard, and a simpler rule (`journal/ranked-draws.md`). A writer asks
//! the row's owner for its lock and the coordinator for an id at the same time, so either may be first.
//! The coordinator keeps the row's drawers in a line, and stamps only its head. Each writer also
//! locks one unique key, which stands for any other lock that it may wait for.
//!
//! It leaves out a second row, since one order of ids serves all rows, and the log, since a stamped
//! commit that is lost is only a gap.

use stateright::{Model, Property};

const WRITERS: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Safeguard {
    /// A timestamp waits until the row's earlier drawers are stamped or gone.
    HoldTheStamp,
    /// A writer that has the row to itself stands in the line too.
    HoldersNameTheRow,
    /// One that must wait for a lock gives its id up, if its client has not heard it.
    WaitersLeave,
    /// The search for deadlocks knows whom a held commit waits for.
    HeldIsAnEdge,
    /// The next one went at the first timestamp, so a commit that needs another has lost its place.
    OneStampForAPlace,
    /// A second draw turns out those who have drawn since the first.
    SecondDrawTurnsOut,
    /// A new epoch stamps nothing until the drawers have registered again.
    RegisterAgain,
}

pub struct OrderedIds {
    pub without: Option<Safeguard>,
    /// How many ids the sequence has, which bounds the second runs.
    pub ids: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Kind {
    /// It only adds to the row, and its answers are held back, so it can run again unseen.
    Pipelined,
    /// The same, with two draws.
    DrawsTwice,
    /// It only adds to the row, but its client hears the id.
    Interactive,
    /// It has the row to itself before it draws, and its client hears the id.
    Holder,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Stage {
    Running,
    /// The coordinator has given it this place among the commits. Its node may not know.
    Stamped(u8),
    Committed(u8),
    Failed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Writer {
    kind: Kind,
    stage: Stage,
    has_row: bool,
    has_key: bool,
    /// Its first and its last.
    ids: Option<(u8, u8)>,
    is_in_line: bool,
    must_register: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    writers: [Writer; WRITERS],
    drawn: u8,
    stamps: u8,
    has_changed_epoch: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    LockRow(usize),
    LockKey(usize),
    Draw(usize),
    LeaveToWait(usize),
    Stamp(usize),
    Commit(usize),
    Register(usize),
    BreakDeadlock(usize),
    /// Its timestamp was an early one that an owner refused, or the answer was lost.
    LoseStamp(usize),
    Abort(usize),
    ChangeEpoch,
}

impl Writer {
    fn new(kind: Kind) -> Writer {
        Writer {
            kind,
            stage: Stage::Running,
            has_row: false,
            has_key: false,
            ids: None,
            is_in_line: false,
            must_register: false,
        }
    }

    fn is_heard(&self) -> bool {
        matches!(self.kind, Kind::Interactive | Kind::Holder)
    }

    fn has_drawn_all(&self) -> bool {
        self.ids.is_some_and(|(first, last)| first != last || self.kind != Kind::DrawsTwice)
    }

    /// Two pipelined writers have keys of their own, so that they can overlap.
    fn needs_key(&self) -> bool {
        !self.has_key && self.kind != Kind::Pipelined
    }

    fn is_ready(&self) -> bool {
        self.stage == Stage::Running && self.has_row && !self.needs_key() && self.has_drawn_all()
    }

    fn end(&mut self, stage: Stage) {
        let ids = self.ids.filter(|_| stage != Stage::Failed);
        *self = Writer { stage, ids, ..Writer::new(self.kind) };
    }

    /// It runs again with the locks that it has, or fails.
    fn lose_place(&mut self) {
        if self.is_heard() {
            return self.end(Stage::Failed);
        }
        (self.stage, self.ids) = (Stage::Running, None);
        (self.is_in_line, self.must_register) = (false, false);
    }
}

impl State {
    fn row_blocks(&self, it: usize, other: usize) -> bool {
        let (own, theirs) = (self.writers[it], self.writers[other]);
        !own.has_row && theirs.has_row && [own.kind, theirs.kind].contains(&Kind::Holder)
    }

    fn key_blocks(&self, it: usize, other: usize) -> bool {
        let own = self.writers[it];
        own.has_row && own.has_drawn_all() && own.needs_key() && self.writers[other].has_key
    }

    fn lock_blocks(&self, it: usize, other: usize) -> bool {
        let is_running = self.writers[it].stage == Stage::Running;
        is_running && (self.row_blocks(it, other) || self.key_blocks(it, other))
    }

    fn line_blocks(&self, it: usize, other: usize) -> bool {
        let (own, theirs) = (self.writers[it], self.writers[other]);
        own.is_ready() && own.is_in_line && theirs.is_in_line && theirs.ids < own.ids
    }

    fn commits(&self) -> impl Iterator<Item = (u8, (u8, u8))> {
        self.writers.iter().filter_map(|writer| match writer.stage {
            Stage::Committed(place) => Some((place, writer.ids?)),
            _ => None,
        })
    }
}

fn anyone(test: impl Fn(usize) -> bool) -> bool {
    (0..WRITERS).any(test)
}

impl OrderedIds {
    fn has(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }

    /// A cycle with a writer that will leave to wait ends by itself, and fails no one.
    fn is_deadlocked(&self, state: &State, it: usize) -> bool {
        let waits = |from: usize, to: usize| {
            let will_leave = !state.writers[from].is_heard() && state.writers[from].is_in_line;
            (state.lock_blocks(from, to) && !will_leave)
                || (self.has(Safeguard::HeldIsAnEdge) && state.line_blocks(from, to))
        };
        crate::is_on_cycle(it, WRITERS, waits)
    }

    fn draw(&self, state: &mut State, it: usize) -> Option<()> {
        let writer = state.writers[it];
        let is_blocked = anyone(|other| state.row_blocks(it, other));
        // A first try goes out beside its lock. One that has waited draws once it has the row.
        let may_draw = writer.has_row || (!writer.is_heard() && !is_blocked);
        let is_due = !writer.has_drawn_all() && !writer.must_register;
        (may_draw && is_due && state.drawn < self.ids).then_some(())?;
        state.drawn += 1;
        if writer.ids.is_some() && self.has(Safeguard::SecondDrawTurnsOut) {
            let later = state.writers.iter_mut().filter(|it| it.is_in_line && it.ids > writer.ids);
            later.for_each(Writer::lose_place);
        }
        let own = &mut state.writers[it];
        own.ids = Some((writer.ids.map_or(state.drawn, |ids| ids.0), state.drawn));
        own.is_in_line = writer.kind != Kind::Holder || self.has(Safeguard::HoldersNameTheRow);
        Some(())
    }

    fn is_stuck(&self, state: &State) -> bool {
        use Action::*;
        let steps = [LockRow, LockKey, Draw, LeaveToWait, Stamp, Commit, Register, BreakDeadlock];
        let can_move = |it| steps.iter().any(|step| self.next_state(state, step(it)).is_some());
        let is_open = |it: usize| state.writers[it].stage == Stage::Running;
        state.drawn < self.ids && anyone(is_open) && !anyone(can_move)
    }
}

impl Model for OrderedIds {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let kinds = [Kind::Pipelined, Kind::DrawsTwice, Kind::Interactive, Kind::Holder];
        let start = |kinds: [Kind; WRITERS]| State {
            writers: kinds.map(Writer::new),
            drawn: 0,
            stamps: 0,
            has_changed_epoch: false,
        };
        crate::triples(&kinds).map(start).collect()
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        let steps = [LockRow, LockKey, Draw, LeaveToWait, Stamp, Commit, Register, BreakDeadlock];
        for it in 0..WRITERS {
            actions.extend(steps.iter().chain(&[LoseStamp, Abort]).map(|step| step(it)));
        }
        actions.push(ChangeEpoch);
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        let running = |it: usize| Some(before.writers[it]).filter(|it| it.stage == Stage::Running);
        let is_blocked = |it| anyone(|other| before.lock_blocks(it, other));
        let is_open = !before.writers.iter().any(|it| it.must_register);
        let is_open = is_open || !self.has(Safeguard::RegisterAgain);
        match action {
            Action::LockRow(it) => {
                running(it).filter(|_| !is_blocked(it))?;
                state.writers[it].has_row = true;
            }
            Action::LockKey(it) => {
                running(it).filter(|own| own.has_row && own.has_drawn_all() && own.needs_key())?;
                state.writers[it].has_key = !is_blocked(it);
            }
            Action::Draw(it) => {
                running(it).filter(|_| is_open)?;
                self.draw(&mut state, it)?;
            }
            Action::LeaveToWait(it) => {
                running(it).filter(|own| !own.is_heard() && own.is_in_line && is_blocked(it))?;
                self.has(Safeguard::WaitersLeave).then(|| state.writers[it].lose_place())?;
            }
            Action::Stamp(it) => {
                running(it).filter(|own| own.is_ready() && !own.must_register && is_open)?;
                let is_held = anyone(|other| before.line_blocks(it, other));
                (!is_held || !self.has(Safeguard::HoldTheStamp)).then_some(())?;
                // Only the order of the stamps in force matters, and this keeps their number small.
                state.stamps += 1;
                (state.stamps <= self.ids).then_some(())?;
                (state.writers[it].stage, state.writers[it].is_in_line) =
                    (Stage::Stamped(state.stamps), false);
            }
            Action::Commit(it) => {
                let Stage::Stamped(place) = before.writers[it].stage else { return None };
                state.writers[it].end(Stage::Committed(place));
            }
            Action::LoseStamp(it) => {
                let Stage::Stamped(_) = before.writers[it].stage else { return None };
                (before.stamps < self.ids - WRITERS as u8 + 1).then_some(())?;
                if self.has(Safeguard::OneStampForAPlace) {
                    state.writers[it].lose_place();
                } else {
                    (state.writers[it].stage, state.writers[it].is_in_line) =
                        (Stage::Running, true);
                }
            }
            Action::Register(it) => {
                running(it).filter(|own| own.must_register)?;
                (state.writers[it].must_register, state.writers[it].is_in_line) = (false, true);
            }
            Action::BreakDeadlock(it) => {
                running(it).filter(|_| self.is_deadlocked(before, it))?;
                state.writers[it].end(Stage::Failed);
            }
            Action::Abort(it) => {
                running(it)?;
                state.writers[it].end(Stage::Failed);
            }
            Action::ChangeEpoch => {
                (!before.has_changed_epoch).then_some(())?;
                state.has_changed_epoch = true;
                for writer in &mut state.writers {
                    writer.must_register = std::mem::take(&mut writer.is_in_line);
                }
            }
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("ids rise with the row's commits", |_, state: &State| {
                state.commits().all(|(place, ids)| {
                    state.commits().all(|(later, later_ids)| later <= place || ids.1 < later_ids.0)
                })
            }),
            Property::always("someone can go on", |model: &Self, state| !model.is_stuck(state)),
            Property::sometimes(
                "all share the row, and are stamped at once",
                |_, state: &State| {
                    state.writers.iter().all(|writer| matches!(writer.stage, Stage::Stamped(_)))
                },
            ),
            Property::sometimes("an abort is only a gap", |_, state: &State| {
                state.commits().count() == 2 && state.drawn == 3 && state.stamps == 2
            }),
        ]
    }
}
