//! Handing over one seat as the stores do it (`replica/succession.rs`), while any one disk may be wiped.
//!
//! The successor either carries on the former holder's boot, or boots in a new generation. Each store hears of
//! the handover when it will, and two talk only if both or neither have. Any stores restart, twice in all.
//! One entry is written, and later read.

use stateright::{Model, Property};

use crate::healing::{BootNumber, Client, QUORUM, SEATS, Word, Words, seat_of};

const FORMER: usize = 0;
const SUCCESSOR: usize = SEATS;
const RESTARTS: u8 = 2;
const NEW_GENERATION: BootNumber = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Safeguard {
    /// A former holder acknowledges nothing once it has heard of the handover.
    FormerAbstains,
    /// Only a boot that was finished is inherited.
    FormerServed,
    /// With it go the numbers that it knows of the other seats.
    InheritsNumbers,
    /// A successor that has restarted does not inherit.
    OneRun,
    /// Nor before a peer knows of the handover, since the former holder may forget it.
    PeerKnows,
    /// A successor that boots beside a booting peer sweeps the former holder too.
    SweepsFormer,
    /// It answers no peer before it has served.
    SoundSource,
}

pub struct Inheritance {
    pub without: Option<Safeguard>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Store {
    knows_handover: bool,
    serves: bool,
    /// `None` until a successor has chosen a way.
    boot: Option<BootNumber>,
    is_new_in_seat: bool,
    needs_former: bool,
    holds_entry: bool,
    words: Words,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    stores: [Store; SEATS + 1],
    client: Client,
    is_heir_running: bool,
    restarts: u8,
    has_wiped: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Call { store: usize },
    HearOfHandover { store: usize },
    Restart { store: usize, is_wiped: bool },
    Inherit,
    BootSuccessor,
    Copy { store: usize, peer: usize },
}

impl Inheritance {
    fn has(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }

    fn copy(&self, state: &mut State, store: usize, peer: usize) {
        let boots = state.stores[store].words.boots;
        state.stores[peer].words.learn(boots, true);
        let (source, own) = (state.stores[peer], &mut state.stores[store]);
        own.holds_entry |= source.holds_entry;
        if seat_of(peer) == seat_of(store) {
            own.needs_former &= !own.words.have_quorum();
        } else {
            let word = Word { boot: source.boot.unwrap_or(0), holds_entry: false };
            own.words.hear(peer, word, source.words.boots, true);
            own.needs_former |=
                own.is_new_in_seat && !source.serves && self.has(Safeguard::SweepsFormer);
        }
        if own.words.have_quorum() && !own.needs_former {
            (own.serves, own.is_new_in_seat, own.words.by_seat) = (true, false, [None; SEATS]);
        }
    }
}

impl State {
    fn boot(&mut self, store: usize) {
        let floor = if store == SUCCESSOR { NEW_GENERATION } else { 0 };
        let known = self.stores.iter().map(|it| it.words.boots[seat_of(store)]);
        let known = known.filter(|number| store != FORMER || *number < NEW_GENERATION);
        let (number, own) = (1 + known.fold(floor, BootNumber::max), &mut self.stores[store]);
        (own.serves, own.boot, own.words.by_seat) = (false, Some(number), [None; SEATS]);
        (own.needs_former, own.words.boots[seat_of(store)]) = (false, number);
    }
}

impl Model for Inheritance {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut stores = [Store { serves: true, boot: Some(0), ..Store::default() }; SEATS + 1];
        stores[SUCCESSOR] =
            Store { knows_handover: true, is_new_in_seat: true, ..Store::default() };
        let client = Client::Writing(Words::default());
        vec![State { stores, client, is_heir_running: true, restarts: 0, has_wiped: false }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let (former, successor) = (state.stores[FORMER], state.stores[SUCCESSOR]);
        for (store, own) in state.stores.iter().enumerate() {
            let has_seat = store != FORMER || !own.knows_handover;
            if own.serves && (has_seat || !self.has(Safeguard::FormerAbstains)) {
                actions.push(Action::Call { store });
            }
            actions.push(Action::HearOfHandover { store });
            if state.restarts < RESTARTS {
                actions.push(Action::Restart { store, is_wiped: false });
                actions.push(Action::Restart { store, is_wiped: !state.has_wiped });
            }
            let answers = |&peer: &usize| {
                let source = state.stores[peer];
                peer != store
                    && source.knows_handover == own.knows_handover
                    && (peer != FORMER || !source.knows_handover || store == SUCCESSOR)
                    && !(source.is_new_in_seat && self.has(Safeguard::SoundSource))
            };
            if has_seat && !own.serves && own.boot.is_some() {
                actions
                    .extend((0..=SEATS).filter(answers).map(|peer| Action::Copy { store, peer }));
            }
        }
        if successor.boot.is_none() {
            actions.push(Action::BootSuccessor);
            let is_known = state.stores[1..SEATS].iter().any(|peer| peer.knows_handover);
            if former.knows_handover
                && (is_known || !self.has(Safeguard::PeerKnows))
                && (former.serves || !self.has(Safeguard::FormerServed))
                && (state.is_heir_running || !self.has(Safeguard::OneRun))
            {
                actions.push(Action::Inherit);
            }
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        match action {
            Action::Call { store } => {
                let own = &mut state.stores[store];
                own.holds_entry |= matches!(state.client, Client::Writing(_));
                let word = Word { boot: own.boot?, holds_entry: own.holds_entry };
                state.client.hear(store, word, own.words.boots, true);
            }
            Action::HearOfHandover { store } if !before.stores[store].knows_handover => {
                let own = &mut state.stores[store];
                (own.knows_handover, own.words.by_seat) = (true, [None; SEATS]);
            }
            Action::HearOfHandover { .. } => {}
            Action::Restart { store, is_wiped } => {
                let own = &mut state.stores[store];
                if is_wiped {
                    let (knows_handover, is_new_in_seat) = (store == SUCCESSOR, store == SUCCESSOR);
                    *own = Store { knows_handover, is_new_in_seat, ..Store::default() };
                }
                (own.serves, own.boot) = (false, None);
                if !own.is_new_in_seat {
                    state.boot(store);
                }
                state.is_heir_running &= store != SUCCESSOR;
                state.has_wiped |= is_wiped;
                state.restarts += 1;
            }
            Action::Inherit => {
                let former = before.stores[FORMER];
                let words = Some(former.words).filter(|_| self.has(Safeguard::InheritsNumbers));
                let words = words.unwrap_or_default();
                state.stores[SUCCESSOR] = Store { serves: true, words, ..former };
            }
            Action::BootSuccessor => state.boot(SUCCESSOR),
            Action::Copy { store, peer } => self.copy(&mut state, store, peer),
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("an acknowledged entry is read", |_, state: &State| {
                state.client != Client::Read { found_entry: false }
            }),
            Property::always("two holders have it, or abstain", |_, state: &State| {
                let holders = state.stores[1..].iter().filter(|it| it.holds_entry || !it.serves);
                matches!(state.client, Client::Writing(_)) || holders.count() >= QUORUM
            }),
            Property::sometimes("an heir brings a wiped peer up to date", |_, state: &State| {
                let Store { serves, knows_handover, boot, .. } = state.stores[1];
                let is_inherited = state.stores[SUCCESSOR].boot == Some(0);
                is_inherited && state.has_wiped && serves && knows_handover && boot > Some(0)
            }),
        ]
    }
}
