//! Ends the holders of advisory locks when the node has lost its lease, though their thread is held up.
//!
//! A session's own sentry does that with an error (`sql/session/src/vouching.rs`). But it can't run while
//! a neighbour is in one long function, and the lock's next holder waits only a fixed time.

use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tidepool_base::Incarnation;
use tidepool_pgwire::Holder;

/// Longer than a sentry's patience, and shorter than the next holder's wait.
const PATIENCE: Duration = Duration::from_millis(560);

/// All the sessions of one thread, since each may tell its client of a lock in the middle of any step.
#[derive(Default)]
pub(super) struct Holders(Mutex<Vec<Weak<Holder>>>);

impl Holders {
    /// It is listed for as long as the result is kept.
    pub fn add(&self, holder: Holder) -> Arc<Holder> {
        let holder = Arc::new(holder);
        let mut all = self.0.lock();
        if all.len() == all.capacity() {
            all.retain(|it| it.strong_count() > 0);
            let left = all.len();
            all.reserve(left);
        }
        all.push(Arc::downgrade(&holder));
        holder
    }

    /// Ends those whose locks are not from `leased`. If the thread `is_held_up`, a hang-up is all that they can be told.
    pub fn end(&self, leased: Option<Incarnation>, is_held_up: bool) {
        // The supervisor waits for no shard, and comes back with its next tick.
        let Some(all) = self.0.try_lock() else { return };
        for holder in all.iter().filter_map(Weak::upgrade).filter(|it| it.is_stale(leased)) {
            holder.terminate();
            if is_held_up {
                holder.try_hang_up();
            }
        }
    }
}

/// It counts ticks and not the time, since a node that was only paused may still be a member.
#[derive(Default)]
pub(super) struct Lapses {
    member: Option<Incarnation>,
    /// How long the present one has lasted.
    present: Duration,
}

impl Lapses {
    /// `leased` is the incarnation that has a lease now. Returns whether the lapse began too long ago.
    pub fn tick(&mut self, interval: Duration, leased: Option<Incarnation>) -> bool {
        let is_seen_to = self.present > 2 * PATIENCE;
        if leased.is_some() && (self.member.is_none() || self.member == leased || is_seen_to) {
            *self = Lapses { member: leased, present: Duration::ZERO };
            return false;
        }
        self.present += interval;
        self.present > PATIENCE
    }
}
