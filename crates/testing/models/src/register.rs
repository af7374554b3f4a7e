//! A store that returns while one of its two peers is missing, though any one disk may go back.
//!
//! Follows `storage/store/src/replica/register.rs` and `warrant.rs`, and extends `standing_in`. At the start C is written off.
//! A and B stand in for it, and each has saved that the other names the first of two arbiters. One of the five disks may later
//! go back to that moment, unnoticed. A store that is not serving answers its peers all the same.

use stateright::{Model, Property};

const C: usize = 2;
const STORES: usize = 3;
const ARBITERS: usize = 2;
const WRITTEN_OFF: u8 = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Safeguard {
    /// C has an arbiter save its return.
    ReturnIsRegistered,
    /// A boot that leaves C out asks the arbiter first.
    WordIsChecked,
    /// C asks whether it has returned before, beside the other peer.
    WarrantIsProved,
    /// C goes only by a panel that the missing peer has saved.
    PanelIsSaved,
    /// A panel is replaced only on the word of a store that serves.
    ServingNamer,
}

pub struct Register {
    pub without: Option<Safeguard>,
    pub boots: u8,
    pub panels: u8,
}

/// For each store. An odd one is written off.
type Numbers = [u8; STORES];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Panel {
    serial: u8,
    arbiter: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Disk {
    numbers: Numbers,
    has_write: bool,
    /// Its own and its partner's. C has no use for them.
    panels: [Panel; 2],
}

const FIRST_DISK: Disk = Disk {
    numbers: [0, 0, WRITTEN_OFF],
    has_write: false,
    panels: [Panel { serial: 0, arbiter: 0 }; 2],
};

/// `giver` is a peer and its boot number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Process {
    Starting,
    Sparing { arbiter: usize },
    Proved { giver: (usize, u8) },
    Announced { giver: (usize, u8), arbiter: usize },
    Registered { giver: (usize, u8) },
    Serving,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    disks: [Disk; STORES],
    processes: [Process; STORES],
    /// Under which boot number the partner has told this store's panel back.
    echoes: [Option<u8>; 2],
    /// The number that each arbiter has for C.
    returns: [u8; ARBITERS],
    boots: u8,
    panels: u8,
    is_acknowledged: bool,
    has_gone_back: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Acknowledge {
        absent: usize,
    },
    Restart(usize),
    GoBack(usize),
    ArbiterGoesBack(usize),
    Name {
        store: usize,
        arbiter: usize,
    },
    TellPartner(usize),
    BootFromBoth(usize),
    BootWithoutC(usize),
    Return {
        giver: usize,
    },
    /// The next step of either of the last two.
    GoOn(usize),
}

fn pair(absent: usize) -> [usize; 2] {
    [(absent + 1) % STORES, (absent + 2) % STORES]
}

impl State {
    /// Both serve, and neither knows of a later number for the other.
    fn is_quorum(&self, pair: [usize; 2]) -> bool {
        let is_current =
            |it: usize| pair.iter().all(|by| self.disks[*by].numbers[it] <= self.number(it));
        pair.into_iter().all(|it| self.processes[it] == Process::Serving && is_current(it))
    }

    fn number(&self, store: usize) -> u8 {
        self.disks[store].numbers[store]
    }

    fn serves_as(&self, (store, number): (usize, u8)) -> bool {
        self.processes[store] == Process::Serving && self.number(store) == number
    }

    fn stands_in(&self, store: usize) -> bool {
        self.disks[store].numbers[C] == WRITTEN_OFF
    }

    fn hear(&mut self, store: usize, source: usize) {
        for seat in (0..STORES).filter(|seat| *seat != store) {
            let heard = self.disks[source].numbers[seat];
            self.disks[store].numbers[seat] = heard.max(self.disks[store].numbers[seat]);
        }
    }

    fn choose_boot(&mut self, store: usize, sources: &[usize]) {
        let known = sources.iter().chain([&store]).map(|it| self.disks[*it].numbers[store]);
        self.disks[store].numbers[store] = (known.max().unwrap_or(0) | 1) + 1;
        self.boots += 1;
    }

    fn serve_from(&mut self, store: usize, sources: &[usize]) {
        for &source in sources {
            self.hear(source, store);
            self.hear(store, source);
            self.disks[store].has_write |= self.disks[source].has_write;
        }
        self.processes[store] = Process::Serving;
    }

    fn restart(&mut self, store: usize) {
        self.processes[store] = Process::Starting;
        self.echoes.get_mut(store).into_iter().for_each(|echo| *echo = None);
    }
}

impl Register {
    fn has(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }

    fn go_on(&self, state: &mut State, store: usize) -> Option<()> {
        match state.processes[store] {
            Process::Starting | Process::Serving => return None,
            Process::Sparing { arbiter } => {
                (state.returns[arbiter] <= WRITTEN_OFF || !self.has(Safeguard::WordIsChecked))
                    .then_some(())?;
                state.stands_in(1 - store).then_some(())?;
                state.serve_from(store, &[1 - store]);
            }
            Process::Proved { giver: giver @ (peer, _) } => {
                let is_saved = state.echoes[peer] == Some(state.disks[peer].numbers[1 - peer]);
                (state.serves_as(giver) && (is_saved || !self.has(Safeguard::PanelIsSaved)))
                    .then_some(())?;
                state.hear(peer, C);
                let arbiter = state.disks[peer].panels[peer].arbiter;
                state.processes[C] = Process::Announced { giver, arbiter };
            }
            Process::Announced { giver, arbiter } => {
                if self.has(Safeguard::ReturnIsRegistered) {
                    state.returns[arbiter] = state.returns[arbiter].max(state.number(C));
                }
                state.processes[C] = Process::Registered { giver };
            }
            Process::Registered { giver } => {
                state.serves_as(giver).then_some(())?;
                state.serve_from(C, &[giver.0]);
            }
        }
        Some(())
    }
}

impl Model for Register {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            disks: [FIRST_DISK; STORES],
            processes: [Process::Serving, Process::Serving, Process::Starting],
            echoes: [Some(0); 2],
            returns: [0; ARBITERS],
            boots: 0,
            panels: 0,
            is_acknowledged: false,
            has_gone_back: false,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        if !state.has_gone_back {
            actions.extend((0..STORES).map(GoBack).chain((0..ARBITERS).map(ArbiterGoesBack)));
        }
        let may_boot =
            |store: usize| state.processes[store] == Process::Starting && state.boots < self.boots;
        for store in 0..STORES {
            actions.extend([Acknowledge { absent: store }, Restart(store), GoOn(store)]);
            actions.extend(may_boot(store).then_some(BootFromBoth(store)));
        }
        for store in pair(C) {
            actions.push(TellPartner(store));
            actions.extend(may_boot(store).then_some(BootWithoutC(store)));
            actions.extend(may_boot(C).then_some(Return { giver: store }));
            let arbiters = (0..ARBITERS).filter(|_| state.panels < self.panels);
            actions.extend(arbiters.map(|arbiter| Name { store, arbiter }));
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        match action {
            Action::Acknowledge { absent } => {
                (before.is_quorum(pair(absent)) && !before.is_acknowledged).then_some(())?;
                state.is_acknowledged = true;
                pair(absent).into_iter().for_each(|store| state.disks[store].has_write = true);
            }
            Action::Restart(store) => state.restart(store),
            Action::GoBack(store) => {
                (state.disks[store], state.has_gone_back) = (FIRST_DISK, true);
                state.restart(store);
            }
            Action::ArbiterGoesBack(arbiter) => {
                (state.returns[arbiter], state.has_gone_back) = (0, true)
            }
            Action::Name { store, arbiter } => {
                state.panels += 1;
                state.disks[store].panels[store] = Panel { serial: state.panels, arbiter };
                state.echoes[store] = None;
            }
            Action::TellPartner(store) => {
                let (partner, named) = (1 - store, before.disks[store].panels[store]);
                state.hear(partner, store);
                let is_trusted = before.processes[store] == Process::Serving
                    || !self.has(Safeguard::ServingNamer);
                let saved = &mut state.disks[partner].panels[store];
                if is_trusted && named.serial > saved.serial {
                    *saved = named;
                }
                if *saved == named && before.disks[store].numbers[partner] == before.number(partner)
                {
                    state.echoes[store] = Some(before.number(partner));
                }
            }
            Action::BootFromBoth(store) => {
                state.choose_boot(store, &pair(store));
                state.serve_from(store, &pair(store));
            }
            Action::BootWithoutC(store) => {
                let source = 1 - store;
                state.choose_boot(store, &[source]);
                state.hear(source, store);
                state.stands_in(source).then_some(())?;
                state.processes[store] =
                    Process::Sparing { arbiter: before.disks[source].panels[store].arbiter };
            }
            Action::Return { giver } => {
                let registered = before.returns[before.disks[giver].panels[1 - giver].arbiter];
                let is_proved = registered <= WRITTEN_OFF || !self.has(Safeguard::WarrantIsProved);
                let is_given =
                    before.processes[giver] == Process::Serving && before.stands_in(giver);
                (is_given && is_proved && before.number(C) == WRITTEN_OFF).then_some(())?;
                state.choose_boot(C, &[giver]);
                state.processes[C] = Process::Proved { giver: (giver, before.number(giver)) };
            }
            Action::GoOn(store) => self.go_on(&mut state, store)?,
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
                state.is_quorum([1, C]) && state.disks[0] == FIRST_DISK && !state.has_gone_back
            }),
        ]
    }
}
