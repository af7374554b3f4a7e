//! A store that returns while one of its two peers is dead, though any one disk may be old.
//!
//! This is a design, which no code follows yet (`journal/models-of-the-fourth-design.md`). It extends
//! `standing_in`. The stores' boot numbers are kept in a *register* of four seats: the three stores
//! and one more. Three seats take each write, and answer each read. At the start C is written off, and
//! A and B stand in for it. One of the four disks may later go back to that moment, unnoticed.
//!
//! A step reads and writes its three seats at once. A write that reaches fewer only raises numbers,
//! which can void a word but never make one good.

use stateright::{Model, Property};

const STORES: usize = 3;
const SEATS: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Safeguard {
    /// With three seats and quorums of two, the only seat that two share may be the old disk.
    FourthSeat,
    /// Only a store that serves trades its word, since any other's disk may be old.
    ServingTrader,
    /// A trader stops if the register has it written off, since its partner has then traded first.
    TraderHeeds,
}

pub struct Register {
    pub without: Option<Safeguard>,
    pub boots: u8,
}

/// For each store. An odd one is written off.
type Numbers = [u8; STORES];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Disk {
    numbers: Numbers,
    /// It holds all that was acknowledged with that store, for as long as that has this number.
    word: Option<(usize, u8)>,
    has_write: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Process {
    Down,
    Booting(u8),
    Serving(u8),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    disks: [Disk; SEATS],
    processes: [Process; STORES],
    boots: u8,
    is_acknowledged: bool,
    has_gone_back: bool,
}

/// `absent` is the seat that takes no part.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Acknowledge {
        absent: usize,
    },
    Stop(usize),
    GoBack(usize),
    Boot {
        store: usize,
        absent: usize,
    },
    CopyFromBoth(usize),
    CopyFromOne {
        store: usize,
        source: usize,
    },
    /// A store that was in every quorum writes off its partner, and stands in for that one instead.
    Trade {
        store: usize,
        absent: usize,
    },
}

fn first_disk(seat: usize) -> Disk {
    Disk { numbers: [0, 0, 1], word: (seat < 2).then_some((2, 1)), has_write: false }
}

fn third(one: usize, other: usize) -> usize {
    STORES - one - other
}

fn merge(into: &mut Numbers, from: Numbers) {
    into.iter_mut().zip(from).for_each(|(own, theirs)| *own = theirs.max(*own));
}

impl State {
    /// Both serve, and neither knows of a later number for the other.
    fn is_quorum(&self, pair: [usize; 2]) -> bool {
        let known =
            |it: usize| self.disks[pair[0]].numbers[it].max(self.disks[pair[1]].numbers[it]);
        pair.into_iter().all(|it| self.processes[it] == Process::Serving(known(it)))
    }

    /// The source first notes the number of the boot.
    fn copy(&mut self, store: usize, source: usize) {
        let (own, theirs) = (self.disks[store], self.disks[source]);
        merge(&mut self.disks[source].numbers, own.numbers);
        merge(&mut self.disks[store].numbers, theirs.numbers);
        self.disks[store].has_write |= theirs.has_write;
    }
}

fn pair(absent: usize) -> [usize; 2] {
    [(absent + 1) % STORES, (absent + 2) % STORES]
}

impl Register {
    fn has(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }

    fn seats(&self) -> std::ops::Range<usize> {
        0..if self.has(Safeguard::FourthSeat) { SEATS } else { STORES }
    }

    fn read(&self, state: &State, absent: usize) -> Numbers {
        let mut numbers = Numbers::default();
        let seats = self.seats().filter(|&seat| seat != absent);
        seats.for_each(|seat| merge(&mut numbers, state.disks[seat].numbers));
        numbers
    }

    fn write(&self, state: &mut State, absent: usize, numbers: Numbers) {
        let seats = self.seats().filter(|&seat| seat != absent);
        seats.for_each(|seat| merge(&mut state.disks[seat].numbers, numbers));
    }
}

impl Model for Register {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            disks: std::array::from_fn(first_disk),
            processes: [Process::Serving(0), Process::Serving(0), Process::Down],
            boots: 0,
            is_acknowledged: false,
            has_gone_back: false,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend(self.seats().filter(|_| !state.has_gone_back).map(GoBack));
        for store in 0..STORES {
            actions.extend([Acknowledge { absent: store }, Stop(store), CopyFromBoth(store)]);
            actions.extend(pair(store).map(|source| CopyFromOne { store, source }));
            for absent in self.seats().filter(|&seat| seat != store) {
                actions.extend([Boot { store, absent }, Trade { store, absent }]);
            }
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        let booting = |store: usize| match before.processes[store] {
            Process::Booting(number) => Some(number),
            _ => None,
        };
        match action {
            Action::Acknowledge { absent } => {
                (before.is_quorum(pair(absent)) && !before.is_acknowledged).then_some(())?;
                state.is_acknowledged = true;
                pair(absent).into_iter().for_each(|store| state.disks[store].has_write = true);
            }
            Action::Stop(store) => state.processes[store] = Process::Down,
            Action::GoBack(seat) => {
                (state.disks[seat], state.has_gone_back) = (first_disk(seat), true);
                state.processes.get_mut(seat).into_iter().for_each(|it| *it = Process::Down);
            }
            Action::Boot { store, absent } => {
                (before.processes[store] == Process::Down && before.boots < self.boots)
                    .then_some(())?;
                let mut numbers = self.read(before, absent);
                numbers[store] = (numbers[store] | 1) + 1;
                self.write(&mut state, absent, numbers);
                state.processes[store] = Process::Booting(numbers[store]);
                state.boots += 1;
            }
            Action::CopyFromBoth(store) => {
                state.processes[store] = Process::Serving(booting(store)?);
                pair(store).into_iter().for_each(|source| state.copy(store, source));
            }
            Action::CopyFromOne { store, source } => {
                state.processes[store] = Process::Serving(booting(store)?);
                let (away, number) = before.disks[source].word.filter(|word| word.0 != store)?;
                state.copy(store, source);
                (state.disks[source].numbers[away] == number).then_some(())?;
                state.disks[store].word = Some((away, number));
            }
            Action::Trade { store, absent } => {
                let own = before.disks[store];
                let (away, number) = own.word?;
                let (partner, mut numbers) = (third(store, away), self.read(before, absent));
                let own_number = match before.processes[store] {
                    Process::Serving(number) => number,
                    Process::Booting(number) if !self.has(Safeguard::ServingTrader) => number,
                    _ => return None,
                };
                let is_out = numbers[store] != own_number && self.has(Safeguard::TraderHeeds);
                (own.numbers[away] == number && !is_out).then_some(())?;
                numbers[partner] |= 1;
                self.write(&mut state, absent, numbers);
                state.disks[store].word = Some((partner, numbers[partner]));
            }
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("every quorum has the write", |_, state: &State| {
                let has_write = |pair: [usize; 2]| pair.iter().any(|&it| state.disks[it].has_write);
                let mut quorums = (0..STORES).map(pair).filter(|&pair| state.is_quorum(pair));
                !state.is_acknowledged || quorums.all(has_write)
            }),
            Property::sometimes("C returns, and A never hears of it", |_, state: &State| {
                state.is_quorum([1, 2]) && state.disks[0].numbers == first_disk(0).numbers
            }),
        ]
    }
}
