//! A control plane with one copy and so no consensus, for tests of the layers above.

use bytes::Bytes;
use tidepool_base::{ClusterId, Moment, StoreId};

use crate::timing::TOLERATED_SILENCE;
use crate::{Caller, Electorate, Keeper, KeeperOutput, ProcessId, State, Term};

const STORE: StoreId = StoreId(0);
const TERM: Term = 1;

pub struct Standalone {
    keeper: Keeper,
    state: State,
}

impl Standalone {
    pub fn new(now: Moment, cluster: ClusterId) -> Standalone {
        let keeper = Keeper::new(STORE, TOLERATED_SILENCE);
        let mut standalone = Standalone { keeper, state: State::opened(cluster, String::new()) };
        standalone.publish(now);
        standalone.keeper.handle_leadership(now, Some((STORE, TERM)));
        standalone
    }

    fn publish(&mut self, now: Moment) {
        self.keeper.handle_log(now, &self.state, Electorate::of([(STORE, ProcessId(1))].into()));
        self.keeper.handle_state(now, &self.state);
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
                KeeperOutput::Consult(..) => unreachable!("there is no other voter"),
                KeeperOutput::Propose(proposal) => {
                    self.state.apply(TERM, &proposal);
                    self.publish(now);
                }
            }
        }
    }
}
