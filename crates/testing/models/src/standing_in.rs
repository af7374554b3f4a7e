//! Booting while a store is dead, when one disk of the other two may be bad.
//!
//! Follows `storage/store/src/replica/write_off.rs`. Stores A and B have acknowledged a write that C
//! lacks, and A is dead and written off. B and C sweep each other, stand in, and boot, in any order.
//! One of them may come back with *any* part of its disk forgotten, and may or may not notice. That
//! includes forgetting the write but not the later record that it stands in.

use stateright::{Model, Property};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Safeguard {
    /// A boot does without the dead store on its own word only if the other disk is known to be the bad one.
    PeersWord,
    /// A store stands in only after a sweep of one that serves.
    ServingSource,
}

pub struct StandingIn {
    pub without: Option<Safeguard>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Disk {
    holds_write: bool,
    stands_in: bool,
    has_lost_data: bool,
}

/// Of B and C.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    disks: [Disk; 2],
    serves: [bool; 2],
    has_gone_bad: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Sweep(usize),
    Restart(usize),
    RestartWith(usize, Disk),
    FinishBoot(usize),
}

impl StandingIn {
    fn has(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }
}

impl Model for StandingIn {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let disks = [Disk { holds_write: true, ..Disk::default() }, Disk::default()];
        vec![State { disks, serves: [true; 2], has_gone_bad: false }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for (store, disk) in state.disks.into_iter().enumerate() {
            let next = if state.serves[store] { Action::Sweep } else { Action::FinishBoot };
            actions.extend([next(store), Action::Restart(store)]);
            for bits in (0..8).filter(|_| !state.has_gone_bad) {
                let [keeps_write, keeps_word, has_lost_data] = [1, 2, 4].map(|bit| bits & bit != 0);
                let holds_write = disk.holds_write && keeps_write;
                let stands_in = disk.stands_in && keeps_word && !has_lost_data;
                actions.push(Action::RestartWith(
                    store,
                    Disk { holds_write, stands_in, has_lost_data },
                ));
            }
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        match action {
            Action::Sweep(store) => {
                let own = &mut state.disks[store];
                own.holds_write |= before.disks[1 - store].holds_write;
                own.stands_in |= before.serves[1 - store] || !self.has(Safeguard::ServingSource);
            }
            Action::Restart(store) => state.serves[store] = false,
            Action::RestartWith(store, disk) => {
                (state.disks[store], state.serves[store], state.has_gone_bad) = (disk, false, true);
            }
            Action::FinishBoot(store) => {
                let (own, peer) = (&mut state.disks[store], before.disks[1 - store]);
                let is_trusted = peer.has_lost_data || !self.has(Safeguard::PeersWord);
                if peer.stands_in || (is_trusted && own.stands_in) {
                    own.stands_in |= own.has_lost_data;
                    (own.holds_write, own.has_lost_data) =
                        (own.holds_write || peer.holds_write, false);
                    state.serves[store] = true;
                }
            }
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("a quorum that serves has the write", |_, state: &State| {
                state.serves != [true; 2] || state.disks.iter().any(|disk| disk.holds_write)
            }),
            Property::sometimes("both serve after a disk has gone bad", |_, state: &State| {
                state.has_gone_bad && state.serves == [true; 2]
            }),
        ]
    }
}
