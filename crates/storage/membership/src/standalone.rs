//! A control plane with one copy and so no consensus, for tests of the layers above.

use bytes::Bytes;
use tidepool_base::{ClusterId, Moment};

use crate::{Caller, Keeper, KeeperOutput, State, Term};

const TERM: Term = 1;

pub struct Standalone {
    keeper: Keeper,
    state: State,
}

impl Standalone {
    pub fn new(now: Moment, cluster: ClusterId) -> Standalone {
        let (mut keeper, state) = (Keeper::new(), State::opened(cluster, String::new()));
        keeper.handle_state(now, &state);
        keeper.handle_leadership(now, Some(TERM));
        Standalone { keeper, state }
    }

    pub fn state(&self) -> &State {
        &self.state
    }

    pub fn handle_frame(&mut self, now: Moment, caller: Caller, frame: &[u8]) {
        self.keeper.handle_frame(now, caller, frame);
    }

    pub fn handle_tick(&mut self, now: Moment) {
        self.keeper.handle_tick(now);
    }

    pub fn poll_frame(&mut self, now: Moment) -> Option<(Caller, Bytes)> {
        loop {
            match self.keeper.poll_output()? {
                KeeperOutput::Send(caller, frame) => return Some((caller, frame)),
                KeeperOutput::Confirm(round) => self.keeper.handle_confirmed(round),
                KeeperOutput::Propose(proposal) => {
                    self.state.apply(TERM, &proposal);
                    self.keeper.handle_state(now, &self.state);
                }
            }
        }
    }
}
