//! Trades a little waiting for a lot of CPU, when and only when CPU is short.
//!
//! An event loop that wakes for every frame sends a frame for nearly every message, and each
//! wake-up and each send costs several times what the message does. With cores to spare, that is
//! the way to the lowest latency. Without, it only makes others wait for a core. So a loop watches
//! how long it waits for one itself. While that is long it rests between rounds, deaf to its
//! sockets, and every round then carries all that arrived meanwhile.
//!
//! A thread with a core of its own never waits for one, but on a shared machine its clients and the
//! stores may. So it also rests, more briefly, while it is *crowded*: busy with so many clients that
//! most of their time is spent in some queue, and not on their hops.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::pin::Pin;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};

use super::hub::Hub;

const REVIEW_INTERVAL: Duration = Duration::from_millis(50);
/// A commit takes about five rounds in a row.
const LONGEST_ROUND: Duration = Duration::from_micros(1500);
const LONGEST_CROWDED_ROUND: Duration = Duration::from_micros(800);
const LENGTHEN: Duration = Duration::from_micros(100);
const SHORTEN: Duration = Duration::from_micros(50);
/// Resting gathers nothing from clients that are all waiting for their answers. So a round is no
/// longer than the requests in flight would take to handle anyway. This also bounds the harm when
/// resting doesn't end the shortage: at five rounds a commit, a loop still does 13,000 a second.
const ROUND_PER_REQUEST: Duration = Duration::from_micros(15);
/// CPU is short if the loop waits for a core for this share of the time that it runs.
const SHORTAGE: f64 = 0.25;
/// A loop that runs for less than this share of the time has little to save.
const BUSY: f64 = 0.2;
/// How many active clients, and what share of its time, make a thread crowded and keep it so.
const TO_BECOME_CROWDED: (f64, f64) = (15.0, 0.4);
const TO_STAY_CROWDED: (f64, f64) = (13.0, 0.15);

pub(super) struct Pace {
    /// The kernel's account of this thread. Without it, the loop never rests.
    account: Option<File>,
    last_review: (Instant, Usage),
    /// These two are smoothed over a few reviews.
    requests: f64,
    clients: f64,
    round: Duration,
    round_began: Instant,
}

/// Counts the clients of a thread that are active between two reviews.
#[derive(Default)]
pub(super) struct Census {
    reviews: AtomicU32,
    clients: AtomicU32,
}

#[derive(Clone, Copy, Default)]
struct Usage {
    ran: Duration,
    waited: Duration,
}

impl Census {
    /// Runs a client's task.
    pub async fn follow(&self, mut client: Pin<&mut impl Future<Output = ()>>) {
        let mut counted_in = u32::MAX;
        std::future::poll_fn(|context| {
            if std::mem::replace(&mut counted_in, self.reviews.load(Relaxed)) != counted_in {
                self.clients.fetch_add(1, Relaxed);
            }
            client.as_mut().poll(context)
        })
        .await;
    }

    fn take(&self) -> u32 {
        self.reviews.fetch_add(1, Relaxed);
        self.clients.swap(0, Relaxed)
    }
}

impl Pace {
    /// For the calling thread.
    pub fn new() -> Pace {
        let (account, now) = (File::open("/proc/thread-self/schedstat").ok(), Instant::now());
        Pace {
            account,
            last_review: (now, Usage::default()),
            requests: 0.0,
            clients: 0.0,
            round: Duration::ZERO,
            round_began: now,
        }
    }

    /// To be called when the loop has nothing left to do, before it waits for input. Meanwhile it
    /// counts as awake, so that siblings leave their frames for its next round.
    pub fn rest(&mut self, hub: &Hub) {
        let now = Instant::now();
        if now - self.last_review.0 >= REVIEW_INTERVAL {
            self.review(now, hub);
        }
        let end = self.round_began + self.round;
        if end > now && (tidepool_node::knob!("K_HURRY", 1) == 0 || !hub.core.lock().shard.is_hurried()) {
            hub.vitals.note_turn();
            std::thread::sleep(end - now);
        }
    }

    /// To be called when the loop has been woken.
    pub fn begin_round(&mut self) {
        self.round_began = Instant::now();
    }

    fn review(&mut self, now: Instant, hub: &Hub) {
        let usage = self.usage().unwrap_or_default();
        let (then, before) = std::mem::replace(&mut self.last_review, (now, usage));
        let ran = usage.ran.saturating_sub(before.ran);
        let waited = usage.waited.saturating_sub(before.waited);
        let share = ran.div_duration_f64(now - then);

        let core = &mut *hub.core.lock();
        self.requests += (core.requests() as f64 - self.requests) / 4.0;
        self.clients += (f64::from(hub.census.take()) - self.clients) / 4.0;
        let choice = &mut core.outbox.choice;
        let (clients, least_share) =
            if choice.is_crowded() { TO_STAY_CROWDED } else { TO_BECOME_CROWDED };
        choice.note_crowd(self.clients > clients * f64::from(tidepool_node::knob!("K_CROWD", 15)) / 15.0 && share > least_share);

        let is_short = choice.is_crowded() || share > BUSY && waited > ran.mul_f64(SHORTAGE);
        let longest = if choice.is_crowded() { LONGEST_CROWDED_ROUND } else { LONGEST_ROUND };
        self.round = match is_short {
            true => (self.round + LENGTHEN).min(longest),
            false => self.round.saturating_sub(SHORTEN),
        };
        self.round = self.round.min(ROUND_PER_REQUEST.mul_f64(self.requests * f64::from(tidepool_node::knob!("K_ROUND", 15)) / 15.0));
    }

    fn usage(&self) -> Option<Usage> {
        let mut text = [0; 64];
        let length = self.account.as_ref()?.read_at(&mut text, 0).ok()?;
        let mut fields = str::from_utf8(&text[..length]).ok()?.split(' ');
        let mut next = || fields.next()?.parse().ok().map(Duration::from_nanos);
        Some(Usage { ran: next()?, waited: next()? })
    }
}
