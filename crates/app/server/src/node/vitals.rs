//! What a shard's thread leaves within reach of the other threads.

use std::collections::BTreeMap;
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tidepool_base::Moment;
use tidepool_net::{Receiver, Sender};

use super::holders::Holders;
use super::ports::Route;

/// A shard whose step takes longer is presumed to be broken, and its node is left to be evicted.
const LONGEST_STEP: Duration = Duration::from_secs(8);

/// What a thread's clients want of it.
#[derive(Clone, Copy, Default)]
pub(super) struct Demand {
    /// How many transactions wait to begin, and how long all have waited together.
    pub queued: usize,
    pub waited: Duration,
    /// How many have left the queue before their turn.
    pub given_up: u64,
    pub running: f64,
    /// Of the thread's time, without their background work.
    pub share_of_regulars: f64,
    pub login_cost: Duration,
    pub waiting_logins: usize,
}

#[derive(Default)]
pub(super) struct Vitals {
    turns: AtomicU64,
    is_awake: AtomicBool,
    is_stuck: AtomicBool,
    is_dozing: AtomicBool,
    last_tick_nanos: AtomicU64,
    links: Mutex<BTreeMap<Route, SharedLink>>,
    pub census: Census,
    /// As of the thread's last review of its pace (`pace.rs`), as are the two below.
    pub load: Mutex<Load>,
    gathers: AtomicBool,
    write_interval_nanos: AtomicU64,
    asleep_nanos: AtomicU64,
    pub demand: Mutex<Demand>,
    pub holders: Holders,
}

#[derive(Clone)]
pub(super) struct SharedLink {
    pub sender: Sender,
    pub receiver: Weak<Mutex<Receiver>>,
}

/// Of a thread, or summed over a node's.
#[derive(Clone, Copy, Default)]
pub(super) struct Load {
    /// Requests that SQL waits for, and active clients. Both are smoothed over a few reviews.
    pub requests: f64,
    pub clients: f64,
    /// How often in a second a client's task runs, smoothed too.
    pub steps: f64,
    /// The shares of the time in which it ran, and waited for a core.
    pub ran: f64,
    pub waited: f64,
}

impl std::ops::Add for Load {
    type Output = Load;

    fn add(self, other: Load) -> Load {
        Load {
            requests: self.requests + other.requests,
            clients: self.clients + other.clients,
            steps: self.steps + other.steps,
            ran: self.ran + other.ran,
            waited: self.waited + other.waited,
        }
    }
}

/// Counts the clients of a thread that are active between two reviews, and their steps.
#[derive(Default)]
pub(super) struct Census {
    reviews: AtomicU32,
    clients: AtomicU32,
    steps: AtomicU32,
}

impl Census {
    /// Runs a client's task.
    pub async fn follow(&self, mut client: Pin<&mut impl Future<Output = ()>>) {
        let mut counted_in = u32::MAX;
        std::future::poll_fn(|context| {
            if std::mem::replace(&mut counted_in, self.reviews.load(Relaxed)) != counted_in {
                self.clients.fetch_add(1, Relaxed);
            }
            self.steps.store(self.steps.load(Relaxed).wrapping_add(1), Relaxed);
            client.as_mut().poll(context)
        })
        .await;
    }

    /// For the clients' own thread. Returns how many they were, and their steps.
    pub fn take(&self) -> (u32, u32) {
        self.reviews.fetch_add(1, Relaxed);
        (self.clients.swap(0, Relaxed), self.steps.swap(0, Relaxed))
    }
}

impl Vitals {
    pub fn new(now: Moment) -> Vitals {
        Vitals { last_tick_nanos: now.as_nanos().into(), ..Vitals::default() }
    }

    /// For the shard's own thread, whenever it has done the shard's work.
    pub fn note_turn(&self) {
        self.turns.store(self.turns.load(Relaxed) + 1, Relaxed);
    }

    pub fn turns(&self) -> u64 {
        self.turns.load(Relaxed)
    }

    pub fn is_awake(&self) -> bool {
        self.is_awake.load(Relaxed)
    }

    /// Whether it has been held up for so long that a client would notice.
    pub fn is_stuck(&self) -> bool {
        self.is_stuck.load(Relaxed)
    }

    pub fn set_stuck(&self, is_stuck: bool) {
        self.is_stuck.store(is_stuck, Relaxed);
    }

    /// Whether it sends only once in a round.
    pub fn gathers(&self) -> bool {
        self.gathers.load(Relaxed)
    }

    /// How soon after its node's last write the thread makes another.
    pub fn write_interval(&self) -> Duration {
        Duration::from_nanos(self.write_interval_nanos.load(Relaxed))
    }

    pub fn set_pace(&self, gathers: bool, write_interval: Duration) {
        self.gathers.store(gathers, Relaxed);
        self.write_interval_nanos.store(write_interval.as_nanos() as u64, Relaxed);
    }

    pub fn set_awake(&self, is_awake: bool) {
        self.note_turn();
        self.is_awake.store(is_awake, Relaxed);
    }

    /// All the time for which the thread has rested or had nothing to do.
    pub fn time_asleep(&self) -> Duration {
        Duration::from_nanos(self.asleep_nanos.load(Relaxed))
    }

    pub fn note_sleep(&self, length: Duration) {
        self.asleep_nanos.store((self.time_asleep() + length).as_nanos() as u64, Relaxed);
    }

    /// Whether its ticks are rare because it has nothing to do.
    pub fn is_dozing(&self) -> bool {
        self.is_dozing.load(Relaxed)
    }

    pub fn set_dozing(&self, is_dozing: bool, now: Moment) {
        self.note_tick(now);
        self.is_dozing.store(is_dozing, Relaxed);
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

    pub fn links(&self) -> BTreeMap<Route, SharedLink> {
        self.links.lock().clone()
    }

    pub fn is_broken(&self, now: Moment) -> bool {
        self.since_tick(now) > LONGEST_STEP
    }

    pub fn since_tick(&self, now: Moment) -> Duration {
        now - Moment::from_nanos(self.last_tick_nanos.load(Relaxed))
    }
}
