//! Models of the stores and the control plane that do everything their contracts in
//! `tidepool-base` allow, and nothing else. They test a node against the contract, including
//! corners that the real ones seldom reach, and they are fast.

mod control;
mod node;
mod storage;

use tidepool_base::Incarnation;
use tidepool_base::control::ControlEvent;
use tidepool_base::storage::StorageEvent;

pub use self::control::{Control, Renewal};
pub use self::node::IdealNode;
use self::storage::Step;
pub use self::storage::Storage;
use crate::network::{Place, Route};
use crate::time::millis;
use crate::world::{Event, Input, World};

/// Who asked, and so where the answer goes.
#[derive(Clone, Copy, Debug)]
pub struct Caller {
    pub process: usize,
    pub incarnation: Incarnation,
}

#[derive(Debug)]
pub enum IdealEvent {
    Storage(Caller, Step),
    Renewal(Renewal),
    /// The control plane looks for leases that have run out.
    Patrol,
    Answer(Caller, Answer),
}

#[derive(Debug)]
pub enum Answer {
    Storage(StorageEvent),
    Control(ControlEvent),
    Joined { attempt: u64 },
}

/// The ideal stores are all in one place.
fn route_from(process: usize) -> Route {
    Route { from: Place::Node(process), to: Place::Store(0) }
}

impl World {
    pub fn handle_ideal(&mut self, event: IdealEvent) {
        match event {
            IdealEvent::Storage(caller, step) => self.step_storage(caller, step),
            IdealEvent::Renewal(renewal) => self.handle_renewal(renewal),
            IdealEvent::Patrol => self.patrol(),
            IdealEvent::Answer(caller, answer) => {
                if !self.network.is_cut(route_from(caller.process).reversed()) {
                    self.deliver(caller.process, Input::Answer(caller.incarnation, answer));
                } else if matches!(answer, Answer::Storage(_)) && self.is_running(caller) {
                    self.retry_later(IdealEvent::Answer(caller, answer));
                }
            }
        }
    }

    fn answer(&mut self, caller: Caller, answer: Answer) {
        let delay = self.network.delay(route_from(caller.process).reversed());
        self.timeline.after(delay, Event::Ideal(IdealEvent::Answer(caller, answer)));
    }

    fn retry_later(&mut self, event: IdealEvent) {
        let delay = millis(10) + self.random.up_to(millis(100));
        self.timeline.after(delay, Event::Ideal(event));
    }

    fn is_running(&self, caller: Caller) -> bool {
        self.incarnation_in(caller.process) == Some(caller.incarnation)
    }
}
