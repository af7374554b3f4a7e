//! A short lease that a node gets from one group of stores, and the wait that outlasts it.
//!
//! This is a design, which the code does not follow yet: see `journal/leases-from-the-stores.md`.
//!
//! A node may answer for [`LEASE`] after it *sent* a heartbeat that a quorum of the group has granted.
//! A store grants until it has fenced the node. An evictor fences a quorum, hears from each how long
//! ago it last granted, and waits out the rest of [`WAIT`] before it opens the node's pages.
//!
//! At any moment the first seat may get a successor with an empty disk, while its former holder goes on
//! answering. That covers a restart too. The node's clock may miss one tick. A grant may be on its way for
//! any time. The evictor's replies come at once, since a late one only makes it wait longer.

use stateright::{Model, Property};

const SEATS: usize = 3;
const QUORUM: usize = 2;
const FORMER: usize = 0;
const SUCCESSOR: usize = 3;

type Ticks = u8;
const LEASE: Ticks = 2;
/// One more, for the slow clock.
const WAIT: Ticks = LEASE + 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Safeguard {
    /// A store that has fenced the node grants no more.
    Fence,
    /// The evictor waits for the lease, and does not rely on the fence alone.
    Wait,
    /// It waits longer than the lease, by a margin for drift.
    Margin,
    /// It goes by the latest grant of its quorum.
    LatestGrant,
    /// The lease runs from when the heartbeat was sent, and not from when the grant came.
    CountFromSending,
    /// A store that boots presumes that it has just granted.
    PresumeGrant,
    /// It presumes so when both peers know of its boot, and not when its process starts.
    PresumeAfterAnnouncing,
    /// It learns the fences of both peers before it grants.
    LearnFences,
    /// A node that hears of a boot counts no more grants of that seat's former holder.
    NodeHeedsBoots,
    /// Nor does the evictor count that one's fence.
    EvictorHeedsBoots,
    /// A proof of death spares the wait only for the incarnation that it names.
    NameTheIncarnation,
}

pub struct Leases {
    pub without: Option<Safeguard>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Store {
    is_fenced: bool,
    /// What is left of [`WAIT`] since its last grant. This is in memory only.
    wait: Ticks,
    knows_successor: bool,
    in_flight: Option<Grant>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Grant {
    /// Of the lease, on the node's clock.
    left: Ticks,
    knows_successor: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Boot {
    NotYet,
    /// The peer that the successor is next to announce itself to, and copy from.
    Announce(usize),
    Done,
}

/// The newest word of each seat, as a time that is left.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Words {
    by_seat: [Option<Ticks>; SEATS],
    knows_successor: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Evictor {
    Fencing(Words),
    Waiting(Ticks),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    stores: [Store; SEATS + 1],
    boot: Boot,
    grants: Words,
    /// Zero when it has lapsed, or the process has exited.
    lease: Ticks,
    has_exited: bool,
    has_missed_a_tick: bool,
    evictor: Evictor,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Tick {
        node_misses_it: bool,
    },
    Heartbeat {
        store: usize,
    },
    HearGrant {
        store: usize,
    },
    Fence {
        store: usize,
    },
    ContinueBoot,
    Exit,
    /// The watcher of an earlier incarnation may be heard at any time.
    ProveDeath {
        of_this_incarnation: bool,
    },
}

impl Words {
    fn hear(&mut self, store: usize, left: Ticks, knows_successor: bool, heeds_boots: bool) {
        if knows_successor && !self.knows_successor && heeds_boots {
            (self.knows_successor, self.by_seat[FORMER]) = (true, None);
        }
        if store != FORMER || !self.knows_successor {
            self.by_seat[store % SEATS] = Some(left);
        }
    }

    fn longest_first(&self) -> Vec<Ticks> {
        let mut times: Vec<Ticks> = self.by_seat.into_iter().flatten().collect();
        times.sort_unstable_by(|one, other| other.cmp(one));
        times
    }
}

impl State {
    fn is_open(&self) -> bool {
        self.evictor == Evictor::Waiting(0)
    }

    fn tick(&mut self, node_misses_it: bool) {
        let pass = |left: &mut Ticks| *left = left.saturating_sub(1);
        self.stores.iter_mut().for_each(|store| pass(&mut store.wait));
        match &mut self.evictor {
            Evictor::Fencing(words) => words.by_seat.iter_mut().flatten().for_each(pass),
            Evictor::Waiting(left) => pass(left),
        }
        self.has_missed_a_tick |= node_misses_it;
        if !node_misses_it {
            pass(&mut self.lease);
            let in_flight = self.stores.iter_mut().flat_map(|store| &mut store.in_flight);
            in_flight.for_each(|grant| pass(&mut grant.left));
            for word in &mut self.grants.by_seat {
                *word = word.map(|left| left.saturating_sub(1)).filter(|&left| left > 0);
            }
        }
    }
}

impl Leases {
    fn has(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }

    fn wait(&self) -> Ticks {
        if self.has(Safeguard::Margin) { WAIT } else { LEASE }
    }

    fn hear_grant(&self, state: &mut State, store: usize) -> Option<()> {
        let grant = state.stores[store].in_flight.take()?;
        let left = if self.has(Safeguard::CountFromSending) { grant.left } else { LEASE };
        state.grants.hear(store, left, grant.knows_successor, self.has(Safeguard::NodeHeedsBoots));
        let granted = state.grants.longest_first().get(QUORUM - 1).copied();
        state.lease = state.lease.max(granted.unwrap_or(0));
        Some(())
    }

    fn fence(&self, state: &mut State, store: usize) {
        state.stores[store].is_fenced = true;
        let Evictor::Fencing(words) = &mut state.evictor else { return };
        let Store { wait, knows_successor, .. } = state.stores[store];
        words.hear(store, wait, knows_successor, self.has(Safeguard::EvictorHeedsBoots));
        if let [longest, shortest] = words.longest_first()[..] {
            state.evictor = Evictor::Waiting(match self.without {
                Some(Safeguard::Wait) => 0,
                Some(Safeguard::LatestGrant) => shortest,
                _ => longest,
            });
        }
    }

    fn continue_boot(&self, state: &mut State) {
        state.stores[SUCCESSOR].knows_successor = true;
        if let Boot::Announce(peer) = state.boot {
            state.stores[peer].knows_successor = true;
            state.stores[SUCCESSOR].is_fenced |=
                state.stores[peer].is_fenced && self.has(Safeguard::LearnFences);
        }
        state.boot = match state.boot {
            Boot::NotYet => Boot::Announce(1),
            Boot::Announce(1) => Boot::Announce(2),
            _ => Boot::Done,
        };
        let presumes_at = if self.has(Safeguard::PresumeAfterAnnouncing) {
            Boot::Done
        } else {
            Boot::Announce(1)
        };
        if state.boot == presumes_at && self.has(Safeguard::PresumeGrant) {
            state.stores[SUCCESSOR].wait = self.wait();
        }
    }
}

impl Model for Leases {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            stores: Default::default(),
            boot: Boot::NotYet,
            grants: Words::default(),
            lease: 0,
            has_exited: false,
            has_missed_a_tick: false,
            evictor: Evictor::Fencing(Words::default()),
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.push(Action::Tick { node_misses_it: false });
        let serving = if state.boot == Boot::Done { SEATS + 1 } else { SEATS };
        for store in 0..serving {
            actions.push(Action::Fence { store });
            if !state.has_exited {
                actions.extend([Action::Heartbeat { store }, Action::HearGrant { store }]);
            }
        }
        if state.boot != Boot::Done {
            actions.push(Action::ContinueBoot);
        }
        if state.has_exited {
            actions.push(Action::ProveDeath { of_this_incarnation: true });
        } else {
            actions.extend([Action::Exit, Action::ProveDeath { of_this_incarnation: false }]);
        }
        if !state.has_missed_a_tick {
            actions.push(Action::Tick { node_misses_it: true });
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        match action {
            Action::Tick { node_misses_it } => state.tick(node_misses_it),
            Action::Heartbeat { store } => {
                let store = &mut state.stores[store];
                if !store.is_fenced || !self.has(Safeguard::Fence) {
                    let grant = Grant { left: LEASE, knows_successor: store.knows_successor };
                    (store.wait, store.in_flight) = (self.wait(), Some(grant));
                }
            }
            Action::HearGrant { store } => self.hear_grant(&mut state, store)?,
            Action::Fence { store } => self.fence(&mut state, store),
            Action::ContinueBoot => self.continue_boot(&mut state),
            Action::Exit => {
                (state.has_exited, state.lease, state.grants) = (true, 0, Words::default());
                state.stores.iter_mut().for_each(|store| store.in_flight = None);
            }
            // The fence is still needed, against the writes that are on their way.
            Action::ProveDeath { of_this_incarnation } => {
                let counts = of_this_incarnation || !self.has(Safeguard::NameTheIncarnation);
                if counts && matches!(state.evictor, Evictor::Waiting(_)) {
                    state.evictor = Evictor::Waiting(0);
                }
            }
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("no page opens while the node may answer", |_, state: &State| {
                !state.is_open() || state.lease == 0
            }),
            Property::sometimes("a fenced node still has its lease", |_, state: &State| {
                matches!(state.evictor, Evictor::Waiting(_)) && state.lease > 0
            }),
            Property::sometimes("a lease is renewed with the successor", |_, state: &State| {
                state.grants.knows_successor
                    && state.grants.by_seat[FORMER] == Some(LEASE)
                    && state.grants.by_seat[1].is_none()
                    && state.lease == LEASE
            }),
            Property::sometimes("a proof of death spares the wait", |_, state: &State| {
                state.is_open() && state.stores.iter().all(|store| store.wait == WAIT)
            }),
        ]
    }
}
