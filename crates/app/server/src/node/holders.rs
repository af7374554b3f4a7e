//! Ends the holders of advisory locks when the node has lost its lease, though their thread is held up.
//!
//! A session's own sentry does that with an error (`sql/session/src/vouching.rs`). But it can't run while
//! a neighbour is in one long function, and the lock's next holder waits only a fixed time.

use std::net::{Shutdown, TcpStream};
use std::os::fd::AsFd;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tidepool_base::{Incarnation, Moment};
use tidepool_txn::{EngineError, Interrupt};

/// Longer than a sentry's patience, and shorter than the next holder's wait.
const PATIENCE: Duration = Duration::from_millis(560);

pub(super) struct Holder {
    socket: TcpStream,
    interrupt: Arc<Interrupt>,
    since: Moment,
}

/// Those of one thread.
#[derive(Default)]
pub(super) struct Holders(Mutex<Vec<Weak<Holder>>>);

impl Holders {
    /// It is listed for as long as the result is kept. There is none if descriptors have run out.
    pub fn add(
        &self,
        now: Moment,
        socket: impl AsFd,
        interrupt: &Arc<Interrupt>,
    ) -> Option<Arc<Holder>> {
        let socket = socket.as_fd().try_clone_to_owned().ok()?.into();
        let holder = Arc::new(Holder { socket, interrupt: interrupt.clone(), since: now });
        let mut all = self.0.lock();
        if all.len() == all.capacity() {
            all.retain(|it| it.strong_count() > 0);
            let left = all.len();
            all.reserve(left);
        }
        all.push(Arc::downgrade(&holder));
        Some(holder)
    }

    /// Ends those that had their locks by `lapse`. If the thread `is_held_up`, a hang-up is all that they can be told.
    pub fn end(&self, lapse: Moment, is_held_up: bool) {
        // The supervisor waits for no shard, and comes back with its next tick.
        let Some(all) = self.0.try_lock() else { return };
        for holder in all.iter().filter_map(Weak::upgrade).filter(|it| it.since <= lapse) {
            holder.interrupt.raise(EngineError::Terminated);
            if is_held_up {
                _ = holder.socket.shutdown(Shutdown::Both);
            }
        }
    }
}

/// It counts ticks and not the time, since a node that was only paused may still be a member.
#[derive(Default)]
pub(super) struct Lapses {
    member: Option<Incarnation>,
    /// When the present one began, and how long it has lasted.
    present: Option<(Moment, Duration)>,
}

impl Lapses {
    /// `leased` is the incarnation that has a lease now. Returns when the lapse began, once that is too long ago.
    pub fn tick(
        &mut self,
        now: Moment,
        interval: Duration,
        leased: Option<Incarnation>,
    ) -> Option<Moment> {
        let is_seen_to = self.present.is_some_and(|(_, length)| length > 2 * PATIENCE);
        if leased.is_some() && (self.member.is_none() || self.member == leased || is_seen_to) {
            *self = Lapses { member: leased, present: None };
            return None;
        }
        let (start, length) = self.present.get_or_insert((now, Duration::ZERO));
        *length += interval;
        (*length > PATIENCE).then_some(*start)
    }
}
