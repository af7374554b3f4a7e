//! Giving a group's seats to other stores, while their former holders may still answer or return.
//!
//! The stores do less: they move one seat at a time, and give none back. See also [`crate::inheritance`].
//!
//! A successor takes a seat by an ordinary boot on an empty disk. Its boot number carries a
//! *generation*, which the control plane never gives twice. Seats 0 and 1 may each get a successor, at any
//! moment. The first holder of seat 0 may also restart, and may be given its seat back. One entry is
//! written, and later read. Every process knows the seats' holders only from the boot numbers that it has
//! heard, so no step needs the control plane's map.

use stateright::{Model, Property};

pub(crate) const SEATS: usize = 3;
pub(crate) const QUORUM: usize = 2;
/// The first holders, and then the successors of seats 0 and 1.
const STORES: usize = 5;

/// Twice the generation, plus the restarts within it.
pub(crate) type BootNumber = u8;
const RESTARTED: BootNumber = 1;
const SUCCEEDED: BootNumber = 2;
const GIVEN_BACK: BootNumber = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Safeguard {
    /// A successor's number can't be one that the former holder takes as it restarts.
    Generations,
    /// What a successor has copied ahead does not count. It copies again once the peer knows of it.
    CopyAfterAnnouncing,
    /// A booting store that hears of a seat's next holder copies from that one.
    FollowSuccessors,
    /// It does not copy from a successor that has yet to catch up.
    SoundSource,
    /// Nor from one that was given its seat back, whose disk lacks what its successor acknowledged.
    ReturnIsUnsound,
    /// A client counts no word of a seat's former holder.
    ClientHeedsBoots,
    /// A former holder frees its copy only when a later one has caught up.
    FreeWhenSound,
}

pub struct Healing {
    pub without: Option<Safeguard>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Phase {
    /// It has no seat yet, or has freed its copy.
    #[default]
    Spare,
    Booting,
    Serving,
}

/// The last word of each seat, and the highest boot numbers that any word has carried.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Words {
    pub by_seat: [Option<Word>; SEATS],
    pub boots: [BootNumber; SEATS],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Word {
    pub boot: BootNumber,
    pub holds_entry: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Store {
    phase: Phase,
    boot: BootNumber,
    is_sound: bool,
    holds_entry: bool,
    /// Of the peers that this boot has copied from.
    words: Words,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Client {
    Writing(Words),
    /// Another client, which knows nothing of the boots so far.
    Reading(Words),
    Read {
        found_entry: bool,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    stores: [Store; STORES],
    client: Client,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Write {
        store: usize,
    },
    Read {
        store: usize,
    },
    Boot {
        store: usize,
        number: BootNumber,
    },
    CopyAhead {
        store: usize,
        peer: usize,
    },
    /// Announces its boot to the peer, and copies from it.
    Copy {
        store: usize,
        peer: usize,
    },
    Free {
        store: usize,
    },
}

pub(crate) fn seat_of(store: usize) -> usize {
    store % SEATS
}

impl Words {
    pub fn learn(&mut self, boots: [BootNumber; SEATS], heeds_boots: bool) {
        for ((known, word), boot) in self.boots.iter_mut().zip(&mut self.by_seat).zip(boots) {
            *known = boot.max(*known);
            word.take_if(|word| heeds_boots && word.boot < *known);
        }
    }

    pub fn hear(
        &mut self,
        store: usize,
        word: Word,
        boots: [BootNumber; SEATS],
        heeds_boots: bool,
    ) {
        self.by_seat[seat_of(store)] = Some(word);
        self.learn(boots, heeds_boots);
    }

    pub fn have_quorum(&self) -> bool {
        self.by_seat.iter().flatten().count() >= QUORUM
    }
}

impl Client {
    pub fn hear(
        &mut self,
        store: usize,
        word: Word,
        boots: [BootNumber; SEATS],
        heeds_boots: bool,
    ) {
        let (Client::Writing(words) | Client::Reading(words)) = self else { return };
        words.hear(store, word, boots, heeds_boots);
        let found_entry = words.by_seat.iter().flatten().any(|word| word.holds_entry);
        if words.have_quorum() {
            *self = match self {
                Client::Writing(_) => Client::Reading(Words::default()),
                _ => Client::Read { found_entry },
            };
        }
    }
}

impl Store {
    fn word(&self) -> Word {
        Word { boot: self.boot, holds_entry: self.holds_entry }
    }

    fn finish_boot_if_copied(&mut self) {
        if self.words.have_quorum() {
            (self.phase, self.is_sound, self.words.by_seat) = (Phase::Serving, true, [None; SEATS]);
        }
    }
}

impl Healing {
    fn has(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }

    fn call(&self, state: &mut State, store: usize) {
        let (own, heeds_boots) = (state.stores[store], self.has(Safeguard::ClientHeedsBoots));
        state.client.hear(store, own.word(), own.words.boots, heeds_boots);
    }

    fn boot(&self, store: &mut Store, seat: usize, number: BootNumber) {
        (store.phase, store.boot, store.words.by_seat) = (Phase::Booting, number, [None; SEATS]);
        store.words.boots[seat] = number.max(store.words.boots[seat]);
        store.is_sound &= number != GIVEN_BACK || !self.has(Safeguard::ReturnIsUnsound);
    }

    fn copy(&self, state: &mut State, store: usize, peer: usize) {
        let heeds_boots = self.has(Safeguard::FollowSuccessors);
        let boots = state.stores[store].words.boots;
        state.stores[peer].words.learn(boots, heeds_boots);
        let (source, own) = (state.stores[peer], &mut state.stores[store]);
        own.holds_entry |= source.holds_entry;
        if source.is_sound || !self.has(Safeguard::SoundSource) {
            // What it has copied is in `holds_entry`, so states need not differ by where that came from.
            let word = Word { holds_entry: false, ..source.word() };
            own.words.hear(peer, word, source.words.boots, heeds_boots);
        }
        own.finish_boot_if_copied();
    }

    fn may_free(&self, state: &State, store: usize) -> bool {
        let own = state.stores[store];
        let mut others = (0..STORES).filter(|&other| seat_of(other) == seat_of(store));
        others.any(|other| {
            let other = state.stores[other];
            other.boot > own.boot
                && (other.phase == Phase::Serving || !self.has(Safeguard::FreeWhenSound))
        })
    }
}

impl Model for Healing {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut stores = [Store::default(); STORES];
        stores[..SEATS].fill(Store { phase: Phase::Serving, is_sound: true, ..Store::default() });
        vec![State { stores, client: Client::Writing(Words::default()) }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let succeeded = if self.has(Safeguard::Generations) { SUCCEEDED } else { RESTARTED };
        for (store, each) in state.stores.iter().enumerate() {
            let peers = (0..STORES).filter(|&peer| {
                seat_of(peer) != seat_of(store) && state.stores[peer].phase != Phase::Spare
            });
            match each.phase {
                Phase::Serving if matches!(state.client, Client::Writing(_)) => {
                    actions.push(Action::Write { store });
                }
                Phase::Serving => actions.push(Action::Read { store }),
                Phase::Booting => {
                    for peer in peers {
                        actions.push(Action::Copy { store, peer });
                        actions.push(Action::CopyAhead { store, peer });
                    }
                }
                Phase::Spare if store >= SEATS && each.boot == 0 => {
                    actions.push(Action::Boot { store, number: succeeded });
                }
                Phase::Spare => {}
            }
            if each.phase != Phase::Spare && self.may_free(state, store) {
                actions.push(Action::Free { store });
            }
        }
        if state.stores[0].boot == 0 {
            actions.push(Action::Boot { store: 0, number: RESTARTED });
        }
        if state.stores[0].boot < GIVEN_BACK && state.stores[SEATS].boot > 0 {
            actions.push(Action::Boot { store: 0, number: GIVEN_BACK });
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        match action {
            Action::Write { store } => {
                state.stores[store].holds_entry = true;
                self.call(&mut state, store);
            }
            Action::Read { store } => self.call(&mut state, store),
            Action::Boot { store, number } => {
                self.boot(&mut state.stores[store], seat_of(store), number);
            }
            Action::CopyAhead { store, peer } => {
                let (source, own) = (before.stores[peer], &mut state.stores[store]);
                own.holds_entry |= source.holds_entry;
                if source.is_sound && !self.has(Safeguard::CopyAfterAnnouncing) {
                    own.words.hear(peer, source.word(), source.words.boots, true);
                    own.finish_boot_if_copied();
                }
            }
            Action::Copy { store, peer } => self.copy(&mut state, store, peer),
            Action::Free { store } => {
                state.stores[store] = Store { boot: before.stores[store].boot, ..Store::default() };
            }
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        fn serves(state: &State, store: usize) -> bool {
            state.stores[store].phase == Phase::Serving
        }
        vec![
            Property::always("an acknowledged entry is read", |_, state: &State| {
                state.client != Client::Read { found_entry: false }
            }),
            Property::always("an acknowledged entry is on two disks", |_, state: &State| {
                let copies = state.stores.iter().filter(|store| store.holds_entry).count();
                matches!(state.client, Client::Writing(_)) || copies >= QUORUM
            }),
            Property::sometimes("two seats are handed over", |_, state: &State| {
                let are_freed = state.stores[..2].iter().all(|store| store.phase == Phase::Spare);
                are_freed && state.client == Client::Read { found_entry: true }
            }),
            Property::sometimes("healing is called off halfway", |_, state: &State| {
                state.stores[SEATS].words.by_seat[2].is_some()
                    && state.stores[0].boot == GIVEN_BACK
                    && serves(state, 0)
            }),
        ]
    }
}
