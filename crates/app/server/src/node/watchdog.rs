//! Keeps a shard going while its thread is held up.
//!
//! A thread runs its clients' SQL as well as its shard, and neither has only short steps. A parse or
//! a call of a function can't yield, and some steps of a commit grow with its size. Meanwhile
//! transactions on every node need the shard's pages.
//!
//! - If the thread is **in SQL**, the shard is free. The *watchdog* thread notices within a few
//!   milliseconds, and makes the shard's rounds. Only the clients of that thread wait.
//! - If the shard itself is **in a long step**, others can only wait for it. The supervisor's thread
//!   reads its links for its siblings and shows its peers that it lives, up to a limit.
//!
//! Nothing here bears on safety. A process that is dead or paused has no watchdog either.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::thread::{self, sleep};
use std::time::Duration;

use parking_lot::Mutex;
use tidepool_base::control::View;
use tidepool_base::{Incarnation, Moment};
use tidepool_net::{Receiver, Sender, now};
use tidepool_node::sign_of_life;

use super::event_loop::STACK_BYTES;
use super::hub::Hub;
use super::links::Links;
use super::switch::Route;

/// A thread that is awake and ends no round between two looks is held up.
const WATCH_INTERVAL: Duration = Duration::from_millis(3);
const ROUND: Duration = Duration::from_micros(300);
const TICK: Duration = Duration::from_millis(5);
/// A shard that no one has ticked for this long is in a long step.
const LONG_STEP: Duration = Duration::from_millis(150);
/// One that takes longer is presumed to be broken, and its node is left to be evicted.
const LONGEST_STEP: Duration = Duration::from_secs(8);
const WORTH_LOGGING: Duration = Duration::from_millis(500);

/// What a thread leaves within reach of those that watch it.
#[derive(Default)]
pub(super) struct Vitals {
    turns: AtomicU64,
    is_awake: AtomicBool,
    is_stuck: AtomicBool,
    last_tick_nanos: AtomicU64,
    links: Mutex<BTreeMap<Route, SharedLink>>,
}

#[derive(Clone)]
struct SharedLink {
    sender: Sender,
    receiver: Weak<Mutex<Receiver>>,
}

/// What the watchdog remembers of one thread.
#[derive(Clone, Default)]
struct Watch {
    turns: u64,
    /// When it was first seen with that many.
    since: Moment,
}

impl Vitals {
    pub fn new(now: Moment) -> Vitals {
        Vitals { last_tick_nanos: now.as_nanos().into(), ..Vitals::default() }
    }

    /// For the shard's own thread, whenever it has done the shard's work.
    pub fn note_turn(&self) {
        self.turns.store(self.turns.load(Relaxed) + 1, Relaxed);
    }

    pub fn is_awake(&self) -> bool {
        self.is_awake.load(Relaxed)
    }

    /// Whether it has been held up for so long that a client would notice.
    pub fn is_stuck(&self) -> bool {
        self.is_stuck.load(Relaxed)
    }

    pub fn set_awake(&self, is_awake: bool) {
        self.note_turn();
        self.is_awake.store(is_awake, Relaxed);
    }

    pub fn note_tick(&self, now: Moment) {
        self.last_tick_nanos.store(now.as_nanos(), Relaxed);
    }

    /// Until the receiver is dropped.
    pub fn share(&self, route: Route, sender: Sender, receiver: &Arc<Mutex<Receiver>>) {
        let mut links = self.links.lock();
        links.retain(|_, link| link.receiver.strong_count() > 0);
        links.insert(route, SharedLink { sender, receiver: Arc::downgrade(receiver) });
    }

    pub fn is_broken(&self, now: Moment) -> bool {
        self.since_tick(now) > LONGEST_STEP
    }

    fn since_tick(&self, now: Moment) -> Duration {
        now - Moment::from_nanos(self.last_tick_nanos.load(Relaxed))
    }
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
                hub.stand_in();
                links.follow_membership();
                pause = ROUND;
            }
        }
    }
}

impl Watch {
    fn finds_held_up(&mut self, hub: &Hub) -> bool {
        let (turns, now) = (hub.vitals.turns.load(Relaxed), now());
        let held_up_for = now - self.since;
        let is_still = turns == self.turns && hub.vitals.is_awake();
        hub.vitals.is_stuck.store(is_still && held_up_for >= WORTH_LOGGING, Relaxed);
        if is_still {
            return held_up_for >= WATCH_INTERVAL;
        } else if held_up_for >= WORTH_LOGGING && self.turns > 0 {
            tracing::warn!(thread = hub.index, ?held_up_for, "a thread was held up");
        }
        *self = Watch { turns, since: now };
        false
    }
}

impl Hub {
    /// Makes one round in place of the shard's own thread.
    fn stand_in(&self) {
        self.tend_links(|_| true);
        match self.vitals.since_tick(now()) >= TICK {
            true => self.tick(),
            false => self.end_round(|core, now| core.shard.flush(now)),
        }
    }

    /// Does what the thread's runtime would: writes backlogs and heartbeats, and reads.
    fn tend_links(&self, may_read: impl Fn(Route) -> bool) {
        let links = self.vitals.links.lock().clone();
        for (route, SharedLink { sender, receiver }) in links {
            sender.keep_up_now();
            if let Some(receiver) = receiver.upgrade().filter(|_| may_read(route)) {
                self.switch.wake(self.take_in(route, &receiver, Receiver::receive_now));
            }
        }
    }

    /// For the supervisor's thread, which must never wait for a shard. `local` is its node.
    pub fn outlast_a_long_step(&self, now: Moment, local: Incarnation, view: &View) {
        if self.vitals.since_tick(now) < LONG_STEP {
            return;
        }
        self.tend_links(|route| !matches!(route, Route::Storage(_)));
        let me = Incarnation(local.0 + self.index as u32);
        for member in view.members.iter().filter(|member| member.incarnation != local) {
            let port = self.switch.port(Route::Peer { local, remote: member.incarnation });
            port.send(&mut member.shards().map(|peer| sign_of_life(me, peer)).collect());
        }
    }
}
