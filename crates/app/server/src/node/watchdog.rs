//! A thread that keeps the node in the cluster while the first event loop is held up.
//!
//! That loop reads the links and keeps the time, but it also runs SQL, and neither SQL nor the supervisor
//! has only short steps. A pattern match or a parse can't be interrupted, and some steps of a
//! commit grow with its size. A second of that would get the node evicted.
//!
//! - If the loop is **in SQL**, the supervisor is free. The watchdog runs it, so the other nodes notice
//!   nothing. Only the clients of that loop wait.
//! - If the loop is **in the supervisor**, the watchdog can only renew the lease and show the peers that
//!   the node lives. They are waiting for it meanwhile, so this has a limit.
//!
//! Nothing here bears on safety. The grants are still read and checked by the supervisor, and a process
//! that is dead or paused has no watchdog either.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::thread::{self, sleep};
use std::time::Duration;

use parking_lot::Mutex;
use tidepool_base::Moment;
use tidepool_net::{Receiver, Sender, now};
use tidepool_node::{Route, Vitals};

use super::event_loop::STACK_BYTES;
use super::hub::Core;
use super::member::LocalMember;

const WATCH_INTERVAL: Duration = Duration::from_millis(100);
/// A loop that has not ticked for this long is held up, and not just busy.
const HELD_UP: Duration = Duration::from_millis(150);
const ROUND: Duration = Duration::from_millis(1);
/// A supervisor that takes longer for one step is presumed to be broken, and is left to be evicted.
const LONGEST_STEP: Duration = Duration::from_secs(8);
const WORTH_LOGGING: Duration = Duration::from_millis(500);

/// What the first loop leaves within the watchdog's reach.
#[derive(Default)]
pub(super) struct Watchdog {
    last_tick_nanos: AtomicU64,
    /// Grants are waiting in the links.
    has_renewed: AtomicBool,
    vitals: Mutex<Option<Vitals>>,
    links: Mutex<BTreeMap<Route, SharedLink>>,
}

#[derive(Clone)]
struct SharedLink {
    sender: Sender,
    receiver: Weak<Mutex<Receiver>>,
}

impl Watchdog {
    pub fn note_tick(&self, now: Moment) {
        self.last_tick_nanos.store(now.as_nanos(), Relaxed);
    }

    pub fn set_vitals(&self, vitals: Option<Vitals>) {
        *self.vitals.lock() = vitals;
    }

    /// Until the receiver is dropped.
    pub fn share(&self, route: Route, sender: Sender, receiver: &Arc<Mutex<Receiver>>) {
        let mut links = self.links.lock();
        links.retain(|_, link| link.receiver.strong_count() > 0);
        links.insert(route, SharedLink { sender, receiver: Arc::downgrade(receiver) });
    }

    fn links(&self) -> BTreeMap<Route, SharedLink> {
        self.links.lock().clone()
    }

    fn last_tick(&self) -> Moment {
        Moment::from_nanos(self.last_tick_nanos.load(Relaxed))
    }
}

impl LocalMember {
    pub(super) fn keep_watch(&self) -> ! {
        loop {
            sleep(WATCH_INTERVAL);
            let last_tick = self.watchdog.last_tick();
            if now() - last_tick < HELD_UP {
                continue;
            }
            let is_held_up = || self.watchdog.last_tick() == last_tick;
            // The long step may come to either thread that runs the supervisor, so this one doesn't.
            thread::scope(|scope| {
                let builder = thread::Builder::new().stack_size(STACK_BYTES);
                let running = builder.spawn_scoped(scope, || {
                    while is_held_up() {
                        self.run_supervisor_once();
                        sleep(ROUND);
                    }
                });
                while is_held_up() || running.as_ref().is_ok_and(|it| !it.is_finished()) {
                    self.outlast_a_step();
                    sleep(WATCH_INTERVAL / 10);
                }
            });
            let held_up_for = now() - last_tick;
            if held_up_for >= WORTH_LOGGING {
                tracing::warn!(?held_up_for, "the first event loop was held up");
            }
        }
    }

    /// To be called at the end of each step, before anything can find the lease to be over.
    #[inline]
    pub(super) fn collect_grants(&self, core: &mut Core) {
        if self.watchdog.has_renewed.load(Relaxed) && self.watchdog.has_renewed.swap(false, Relaxed)
        {
            for (route, link) in self.watchdog.links() {
                while matches!(route, Route::Control(_)) && link.read(route, core) {}
            }
        }
    }

    fn run_supervisor_once(&self) {
        for (route, link) in self.watchdog.links() {
            link.sender.keep_up_now();
            self.input(|core, _| link.read(route, core));
        }
        self.send(|core, now| core.supervisor.handle_tick(now));
    }

    fn outlast_a_step(&self) {
        let since = now();
        while self.core.try_lock_for(WATCH_INTERVAL).is_none() {
            let vitals = *self.watchdog.vitals.lock();
            let Some(vitals) = vitals.filter(|_| now() - since < LONGEST_STEP) else { continue };
            self.watchdog.has_renewed.store(true, Relaxed);
            for (route, SharedLink { sender, .. }) in self.watchdog.links() {
                if let Some(frame) = vitals.frame(now(), route) {
                    sender.send(&frame);
                }
                sender.keep_up_now();
            }
        }
    }
}

impl SharedLink {
    /// Hands the supervisor what has arrived, and says whether that was anything.
    fn read(&self, route: Route, core: &mut Core) -> bool {
        let Some(receiver) = self.receiver.upgrade() else { return false };
        let (mut receiver, now, mut has_read) = (receiver.lock(), now(), false);
        receiver.receive_now();
        while let Some(frame) = receiver.next_frame() {
            core.supervisor.handle_frame(now, route, frame);
            has_read = true;
        }
        has_read
    }
}
