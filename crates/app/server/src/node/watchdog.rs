//! Keeps a shard going while its thread is held up.
//!
//! A thread runs its clients' SQL as well as its shard, and neither has only short steps. A parse or
//! a call of a function can't yield, and some steps of a commit grow with its size. Meanwhile
//! transactions on every node need the shard's pages.
//!
//! - If the thread is **in SQL**, the shard is free. The *watchdog* thread notices within a few
//!   milliseconds, and makes the shard's rounds. Only the clients of that thread wait.
//! - If the shard itself is **in a long step**, others can only wait for it. The observer's thread
//!   reads its links for its siblings and shows its peers that it lives, up to a limit.
//!
//! Nothing here bears on safety. A process that is dead or paused has no watchdog either.

use std::sync::Arc;
use std::thread::{self, sleep};
use std::time::Duration;

use tidepool_base::Moment;
use tidepool_net::{Receiver, now};

use super::event_loop::STACK_BYTES;
use super::hub::Hub;
use super::links::Links;
use super::ports::Route;
use super::vitals::SharedLink;

/// A thread that is awake and ends no round between two looks is held up.
const WATCH_INTERVAL: Duration = Duration::from_millis(3);
const ROUND: Duration = Duration::from_micros(300);
const TICK: Duration = Duration::from_millis(5);
/// A shard that no one has ticked for this long is in a long step.
const LONG_STEP: Duration = Duration::from_millis(150);
const WORTH_LOGGING: Duration = Duration::from_millis(500);

/// What the watchdog remembers of one thread.
#[derive(Clone, Default)]
struct Watch {
    turns: u64,
    /// When it was first seen with that many.
    since: Moment,
}

pub(super) fn start(threads: Vec<Arc<Links>>) -> std::io::Result<()> {
    let thread = thread::Builder::new().name("watchdog".to_owned()).stack_size(STACK_BYTES);
    thread.spawn(move || keep_watch(&threads)).map(drop)
}

fn keep_watch(threads: &[Arc<Links>]) -> ! {
    tidepool_store::prefer_short_slices();
    let (mut watches, mut pause) = (vec![Watch::default(); threads.len()], WATCH_INTERVAL);
    loop {
        sleep(pause);
        pause = WATCH_INTERVAL;
        for (links, watch) in threads.iter().zip(&mut watches) {
            let hub = &links.hub;
            if watch.finds_held_up(hub) && !hub.core.is_locked() {
                stand_in(hub);
                links.follow_membership();
                pause = ROUND;
            }
        }
    }
}

impl Watch {
    fn finds_held_up(&mut self, hub: &Hub) -> bool {
        let (turns, now) = (hub.vitals.turns(), now());
        let held_up_for = now - self.since;
        let is_still = turns == self.turns && !super::trial(32) && (hub.vitals.is_awake() || super::trial(8) && !hub.vitals.is_dozing() && hub.vitals.gathers());
        hub.vitals.set_stuck(is_still && held_up_for >= WORTH_LOGGING);
        if is_still {
            return held_up_for >= WATCH_INTERVAL;
        } else if held_up_for >= WORTH_LOGGING && self.turns > 0 {
            tracing::warn!(thread = hub.index, ?held_up_for, "a thread was held up");
        }
        *self = Watch { turns, since: now };
        false
    }
}

/// Makes one round in place of the shard's own thread.
fn stand_in(hub: &Hub) {
    tend_links(hub, |_| true);
    match hub.vitals.since_tick(now()) >= TICK {
        true => hub.tick(),
        false => hub.make_round(),
    }
    hub.shared.outbox.write(now());
}

/// Does what the thread's runtime would: writes backlogs and heartbeats, and reads.
fn tend_links(hub: &Hub, may_read: impl Fn(Route) -> bool) {
    for (route, SharedLink { sender, receiver }) in hub.vitals.links() {
        sender.keep_up_now();
        if let Some(receiver) = receiver.upgrade().filter(|_| may_read(route)) {
            hub.shared.wake(hub.take_in(route, &receiver, Receiver::receive_now));
        }
    }
}

/// For the observer's thread, which must never wait for a shard.
pub(super) fn outlast_a_long_step(hub: &Hub, now: Moment) {
    if hub.vitals.since_tick(now) >= LONG_STEP {
        tend_links(hub, |route| !matches!(route, Route::Pages(_)));
        hub.shared.switch.keep_alive(now);
        hub.shared.outbox.write(now);
    }
}
