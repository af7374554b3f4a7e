//! One channel's part in confirmations (`confirmation/mod.rs`).
//!
//! Every frame says when it was made, and a *guarantor* echoes the latest such time. So any exchange of frames confirms
//! that the node was a member after the first of them. A node echoes only what it has got while it held a lease and
//! counted the sender a member: no era without the sender can have opened by then, since each waits for all its members.

use std::time::Duration;

use tidepool_base::{MachineId, Moment};

/// A peer that has not answered for this long is not asked again until it has.
pub const PATIENCE: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct Guarantee {
    /// The peer's, once a heartbeat has told.
    pub machine: MachineId,
    /// Whether its answers come about as soon as any other's.
    pub is_near: bool,
    /// For the next frames, on the peer's clock.
    pub echo: Moment,
    /// The latest that the peer has sent back.
    pub echoed: Moment,
    /// The next frame asks for an echo at once.
    pub is_asking: bool,
    /// The peer has done so.
    pub is_asked: bool,
    /// Of the oldest question that has no answer.
    asked_at: Option<Moment>,
}

impl Guarantee {
    pub fn ask(&mut self, now: Moment) {
        self.is_asking = true;
        self.asked_at.get_or_insert(now);
    }

    pub fn hear_echo(&mut self, echo: Moment) {
        self.echoed = self.echoed.max(echo);
        self.asked_at.take_if(|at| *at <= echo);
    }

    pub fn is_overdue(&self, now: Moment) -> bool {
        self.asked_at.is_some_and(|at| now - at > PATIENCE)
    }
}
