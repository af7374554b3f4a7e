//! Sealing a log while a store is wiped or rolled back.
//!
//! Follows `storage/client/src/client/{own_log,sealing}.rs` and `storage/store/src/replica/`. A writer appends one
//! entry, while two sealers race to settle whether the log ends before or after it. At any moment
//! the first store may go back to any earlier disk, or an empty one, and boot.
//!
//! A request that was ever sent may arrive at any time, any number of times, or never. A reply
//! arrives at once, and the client goes on acting on it however stale it becomes, which is what a
//! late reply would lead to. (The client drops a late reply from a boot that it knows to be over.)

use stateright::{Model, Property};

const STORES: usize = 3;
const QUORUM: usize = 2;
const FORGETFUL: usize = 0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Safeguard {
    /// A store that has promised refuses the writer.
    Fence,
    /// A store that has booted abstains until it has copied from its peers.
    CatchUp,
    /// It copies from both.
    BothPeers,
    /// A client that hears of a boot forgets what that store has said.
    BootNumbers,
    /// An entry that is counted in is first copied to a quorum.
    CopyTail,
    /// A sealer follows the highest proposal that a store has accepted.
    FollowProposal,
}

pub struct Sealing {
    pub without: Option<Safeguard>,
    pub sealers: usize,
}

/// Zero is no ballot.
type Ballot = u8;
/// Whether the log ends after the entry.
type End = bool;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Disk {
    holds_entry: bool,
    is_fenced: bool,
    promised: Ballot,
    accepted: Option<(Ballot, End)>,
    /// Whether it has heard of the forgetful store's boot.
    knows_boot: bool,
}

/// The steps of the forgetful store's boot, in order. Each names a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Boot {
    NotYet,
    Announce(usize),
    Sweep(usize),
    Done,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Request {
    Append,
    Promise,
    Copy,
    Accept(End),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Phase {
    Appending,
    Promising,
    Copying,
    Accepting(End),
    /// The writer has its acknowledgment, or the sealer its end.
    Done(End),
    /// Fenced or outbid. A further attempt is the other sealer's.
    GaveUp,
}

/// What a client needs of a store's reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Word {
    holds_entry: bool,
    accepted: Option<(Ballot, End)>,
}

/// The writer, whose ballot is zero, or a sealer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Client {
    phase: Phase,
    words: [Option<Word>; STORES],
    knows_boot: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    disks: [Disk; STORES],
    boot: Boot,
    /// By ballot.
    clients: Vec<Client>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Serve {
        client: Ballot,
        store: usize,
        request: Request,
    },
    /// The sweeps that stores run all the time.
    Compare {
        store: usize,
        peer: usize,
    },
    /// Each part of the disk goes back by itself, which is more than a real one can.
    Forget {
        holds_entry: bool,
        promised: Ballot,
        accepted: Option<(Ballot, End)>,
    },
    ContinueBoot,
}

impl Disk {
    fn earlier_selves(self) -> impl Iterator<Item = Action> {
        (0..=self.promised).flat_map(move |promised| {
            let kept = self.accepted.filter(|&(ballot, _)| ballot <= promised);
            let parts =
                [(false, None), (false, kept), (self.holds_entry, None), (self.holds_entry, kept)];
            parts.map(|(holds_entry, accepted)| Action::Forget { holds_entry, promised, accepted })
        })
    }

    fn learn_standing(&mut self, peer: Disk) {
        self.is_fenced |= peer.is_fenced;
        self.knows_boot |= peer.knows_boot;
    }

    fn sweep(&mut self, peer: Disk) {
        self.learn_standing(peer);
        self.holds_entry |= peer.holds_entry;
        self.promised = self.promised.max(peer.promised);
        self.accepted = self.accepted.max(peer.accepted);
    }
}

impl Sealing {
    fn has(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }

    fn serve(&self, state: &mut State, ballot: Ballot, store: usize, request: Request) {
        let is_serving = store != FORGETFUL || matches!(state.boot, Boot::NotYet | Boot::Done);
        let takes_writes = is_serving || matches!(state.boot, Boot::Sweep(_));
        let (disk, client) = (&mut state.disks[store], &mut state.clients[usize::from(ballot)]);
        if request == Request::Append && disk.is_fenced && self.has(Safeguard::Fence) {
            return;
        }
        disk.knows_boot |= client.knows_boot;
        disk.holds_entry |= request == Request::Append && takes_writes;
        if !is_serving {
            return;
        }
        disk.is_fenced |= request != Request::Append;
        match request {
            Request::Append => {}
            Request::Promise => disk.promised = disk.promised.max(ballot),
            Request::Copy => disk.holds_entry = true,
            Request::Accept(end) if ballot >= disk.promised => {
                (disk.promised, disk.accepted) = (ballot, Some((ballot, end)));
            }
            Request::Accept(_) => {}
        }
        if !matches!(client.phase, Phase::Done(_) | Phase::GaveUp) {
            self.hear(client, ballot, store, *disk);
        }
    }

    fn hear(&self, client: &mut Client, ballot: Ballot, store: usize, reply: Disk) {
        if reply.knows_boot && !client.knows_boot && self.has(Safeguard::BootNumbers) {
            (client.knows_boot, client.words[FORGETFUL]) = (true, None);
        }
        let is_sealer = client.phase != Phase::Appending;
        if is_sealer && reply.promised > ballot {
            client.phase = Phase::GaveUp;
        } else if !is_sealer || reply.promised == ballot {
            let accepted = reply.accepted.filter(|_| is_sealer);
            client.words[store] = Some(Word { holds_entry: reply.holds_entry, accepted });
            client.phase = self.next_phase(client, ballot);
        }
        // States that differ only in what no longer matters are one state.
        client.words = client.words.map(|word| match client.phase {
            Phase::Promising => word,
            Phase::Appending | Phase::Copying => {
                word.filter(|word| word.holds_entry).map(|word| Word { accepted: None, ..word })
            }
            Phase::Accepting(end) => word
                .filter(|word| word.accepted == Some((ballot, end)))
                .map(|word| Word { holds_entry: false, ..word }),
            Phase::Done(_) | Phase::GaveUp => None,
        });
        client.knows_boot &= !matches!(client.phase, Phase::Done(_) | Phase::GaveUp);
    }

    fn next_phase(&self, client: &Client, ballot: Ballot) -> Phase {
        let words = || client.words.iter().flatten();
        let holders = words().filter(|word| word.holds_entry).count();
        let votes = |end| words().filter(|word| word.accepted == Some((ballot, end))).count();
        let proposal = words().filter_map(|word| word.accepted).max();
        match client.phase {
            Phase::Appending if holders >= QUORUM => Phase::Done(true),
            Phase::Promising if words().count() >= QUORUM => match proposal {
                Some((_, end)) if self.has(Safeguard::FollowProposal) => Phase::Accepting(end),
                _ if holders == 1 && self.has(Safeguard::CopyTail) => Phase::Copying,
                _ => Phase::Accepting(holders > 0),
            },
            Phase::Copying if holders >= QUORUM => Phase::Accepting(true),
            Phase::Accepting(end) if votes(end) >= QUORUM => Phase::Done(end),
            phase => phase,
        }
    }

    fn continue_boot(&self, state: &mut State) {
        let (Boot::Announce(peer) | Boot::Sweep(peer)) = state.boot else { unreachable!() };
        let own = state.disks[FORGETFUL];
        state.disks[peer].learn_standing(own);
        let theirs = state.disks[peer];
        state.disks[FORGETFUL].learn_standing(theirs);
        if matches!(state.boot, Boot::Sweep(_)) {
            state.disks[FORGETFUL].sweep(theirs);
        }
        state.boot = match state.boot {
            Boot::Announce(1) => Boot::Announce(2),
            Boot::Announce(_) if self.has(Safeguard::CatchUp) => Boot::Sweep(1),
            Boot::Sweep(1) if self.has(Safeguard::BothPeers) => Boot::Sweep(2),
            _ => Boot::Done,
        };
    }
}

impl State {
    fn ends(&self) -> impl Iterator<Item = End> {
        self.clients[1..].iter().filter_map(|client| match client.phase {
            Phase::Done(end) => Some(end),
            _ => None,
        })
    }

    fn is_acknowledged(&self) -> bool {
        self.clients[0].phase == Phase::Done(true)
    }

    /// A copy is first fetched from some store that has the entry.
    fn requests_of(&self, client: &Client) -> Vec<Request> {
        let can_copy = self.disks.iter().any(|disk| disk.holds_entry);
        match client.phase {
            Phase::Promising | Phase::GaveUp => vec![Request::Promise],
            Phase::Copying if can_copy => vec![Request::Promise, Request::Copy],
            Phase::Copying => vec![Request::Promise],
            Phase::Accepting(end) | Phase::Done(end) => {
                vec![Request::Promise, Request::Accept(end)]
            }
            Phase::Appending => vec![Request::Append],
        }
    }
}

impl Model for Sealing {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let client = |phase| Client { phase, words: [None; STORES], knows_boot: false };
        let mut clients = vec![client(Phase::Promising); 1 + self.sealers];
        clients[0] = client(Phase::Appending);
        vec![State { disks: Default::default(), boot: Boot::NotYet, clients }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for (client, each) in (0..).zip(&state.clients) {
            let requests =
                if client == 0 { vec![Request::Append] } else { state.requests_of(each) };
            for request in requests {
                actions.extend((0..STORES).map(|store| Action::Serve { client, store, request }));
            }
        }
        let is_booting = matches!(state.boot, Boot::Announce(_) | Boot::Sweep(_));
        for store in (0..STORES).filter(|&store| store != FORGETFUL || !is_booting) {
            let peers = (0..STORES).filter(|&peer| peer != store);
            actions.extend(peers.map(|peer| Action::Compare { store, peer }));
        }
        match state.boot {
            Boot::NotYet => actions.extend(state.disks[FORGETFUL].earlier_selves()),
            Boot::Announce(_) | Boot::Sweep(_) => actions.push(Action::ContinueBoot),
            Boot::Done => {}
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        match action {
            Action::Serve { client, store, request } => {
                self.serve(&mut state, client, store, request)
            }
            Action::Compare { store, peer } => {
                state.disks[peer].learn_standing(before.disks[store]);
                state.disks[store].sweep(before.disks[peer]);
            }
            Action::Forget { holds_entry, promised, accepted } => {
                let is_fenced = promised > 0;
                state.disks[FORGETFUL] =
                    Disk { holds_entry, is_fenced, promised, accepted, knows_boot: true };
                state.boot = Boot::Announce(1);
            }
            Action::ContinueBoot => self.continue_boot(&mut state),
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("all sealers agree", |_, state: &State| {
                state.ends().min() == state.ends().max()
            }),
            Property::always("an acknowledged entry is counted in", |_, state: &State| {
                !state.is_acknowledged() || state.ends().all(|end| end)
            }),
            Property::always("an entry that is counted in can be read", |_, state: &State| {
                state.ends().all(|end| !end) || state.disks.iter().any(|disk| disk.holds_entry)
            }),
            Property::sometimes("an entry on one store is counted out", |_, state: &State| {
                state.ends().any(|end| !end) && state.disks.iter().any(|disk| disk.holds_entry)
            }),
            Property::sometimes(
                "all seal after a store has forgotten",
                |model: &Sealing, state: &State| {
                    state.boot == Boot::Done
                        && state.is_acknowledged()
                        && state.ends().count() == model.sealers
                },
            ),
        ]
    }
}
