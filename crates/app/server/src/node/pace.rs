//! Trades a little waiting for a lot of CPU, when CPU is short.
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
//!
//! The only thread of a node rests there with fewer clients too, while its work is *choppy*: it is busy, and yet falls
//! asleep thousands of times a second (`journal/choppy-threads.md`).
//!
//! If asked to, a node of several threads also rests while it is *leisurely*: it has many clients, and each is mostly silent, as a bank's
//! pools are. Every thread would otherwise wake, with cold caches, for each message (`journal/a-banks-load.md`).
//!
//! All is judged for the whole node, whose threads then also gather their output for a round (`outbox.rs`).

use std::fs::File;
use std::ops::RangeInclusive;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tidepool_base::Shortcut;

use super::hub::Hub;
use super::vitals::Load;
use crate::Relaying;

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
pub(super) const BUSY: f64 = 0.2;
/// A loop that runs for this share of the time has little to spare. It gathers even with a core of its own.
const FULL: f64 = 0.7;
const FULL_WRITE_INTERVAL: Duration = Duration::from_micros(200);
/// How many active clients, and what share of its time, make a thread crowded and keep it so.
const TO_BECOME_CROWDED: (f64, f64) = (15.0, 0.4);
const TO_STAY_CROWDED: (f64, f64) = (13.0, 0.15);
/// How many active clients, what share of its time, and how many wake-ups a second make a thread's work choppy.
const TO_BECOME_CHOPPY: (f64, f64, f64) = (7.5, 0.5, 2600.0);
const TO_STAY_CHOPPY: (f64, f64, f64) = (6.5, 0.35, 1400.0);
const LONGEST_CHOPPY_ROUND: Duration = Duration::from_micros(350);
const CHOPPY_ROUND_PER_REQUEST: Duration = Duration::from_micros(40);
/// A leisurely round is this share of the time between two steps of a client. So clients that send as fast as they are
/// answered lose about as much of their rate, at worst.
const LEISURELY_SHARE: f64 = 0.05;
/// A shorter one is not worth its timer.
const LEISURELY_ROUNDS: RangeInclusive<Duration> =
    Duration::from_micros(150)..=Duration::from_micros(800);
/// How many steps a second, on an average thread, make a node leisurely and keep it so. Fewer would seldom share a round.
const LEISURELY_STEPS: (f64, f64) = (1500.0, 1000.0);

pub(super) struct Pace {
    /// The kernel's account of this thread. Without it, the loop never rests.
    account: Option<File>,
    last_review: (Instant, Usage),
    /// All those of the node.
    hubs: Vec<Arc<Hub>>,
    /// A crowd matters only on a machine that the nodes share.
    shares_machine: bool,
    is_crowded: bool,
    is_choppy: bool,
    is_leisurely: bool,
    /// Of the node, and of this thread, which is zero if it has little to gather.
    node_round: Duration,
    round: Duration,
    round_began: Instant,
    round_ended: Instant,
}

#[derive(Clone, Copy, Default)]
struct Usage {
    ran: Duration,
    waited: Duration,
    wake_ups: u64,
}

impl Pace {
    /// For the calling thread.
    pub fn new(hubs: Vec<Arc<Hub>>, relaying: Relaying) -> Pace {
        let (account, now) = (File::open("/proc/thread-self/schedstat").ok(), Instant::now());
        Pace {
            account,
            last_review: (now, Usage::default()),
            hubs,
            shares_machine: relaying != Relaying::Never,
            is_crowded: false,
            is_choppy: false,
            is_leisurely: false,
            node_round: Duration::ZERO,
            round: Duration::ZERO,
            round_began: now,
            round_ended: now,
        }
    }

    /// To be called when the loop has nothing left to do, before it waits for input. Meanwhile it
    /// counts as awake, so that siblings leave their frames for its next round.
    pub fn rest(&mut self, hub: &Hub) {
        let now = Instant::now();
        self.round_ended = now;
        let outbox = &hub.shared.outbox;
        let rest = (self.round_began + self.round).saturating_duration_since(now);
        let rest = Some(rest).filter(|it| !it.is_zero());
        let due = outbox.due(hub.vitals.write_interval());
        if rest.is_none() && due.is_none() {
            return;
        } else if hub.core.lock().shard.is_hurried() {
            return outbox.write(tidepool_net::now());
        }
        // Some thread must make a round when the output that has gathered is due.
        let keeper =
            due.and_then(|due| Some((outbox.timekeeper.try_lock()?, due - tidepool_net::now())));
        if let Some(rest) = rest.max(keeper.as_ref().map(|(_, wait)| *wait)) {
            hub.vitals.note_turn();
            std::thread::sleep(rest);
        }
        if keeper.map(drop).is_some() && outbox.due(Duration::ZERO).is_some() {
            hub.bell().request_round();
        }
    }

    /// To be called when the loop has been woken.
    pub fn begin_round(&mut self, hub: &Hub) {
        self.round_began = Instant::now();
        hub.vitals.note_sleep(self.round_began - self.round_ended);
    }

    /// To be called on each tick, since a loop that is full never comes to rest.
    pub fn review(&mut self, hub: &Hub) {
        let now = Instant::now();
        if now - self.last_review.0 < REVIEW_INTERVAL {
            return;
        }
        let usage = self.usage().unwrap_or_default();
        let (then, before) = std::mem::replace(&mut self.last_review, (now, usage));
        let share =
            |after: Duration, before| after.saturating_sub(before).div_duration_f64(now - then);
        let (requests, demand) = (hub.core.lock().requests(), *hub.vitals.demand.lock());
        let (heard_from, steps) = hub.vitals.census.take();
        // Clients that wait to begin bring nothing to gather.
        let clients = if demand.queued > 0 { demand.running } else { heard_from.into() };
        let mut own = *hub.vitals.load.lock();
        own.requests += (requests as f64 - own.requests) / 4.0;
        own.clients += (clients - own.clients) / 4.0;
        own.steps += (f64::from(steps) / (now - then).as_secs_f64() - own.steps) / 4.0;
        (own.ran, own.waited) = (share(usage.ran, before.ran), share(usage.waited, before.waited));
        *hub.vitals.load.lock() = own;
        let node = self.hubs.iter().fold(Load::default(), |sum, it| sum + *it.vitals.load.lock());

        // Threads that are far from busy count as the fewer threads that could do their work.
        let threads = (node.ran / FULL).clamp(1.0, self.hubs.len() as f64);
        let (clients, least_share) =
            if self.is_crowded { TO_STAY_CROWDED } else { TO_BECOME_CROWDED };
        let is_crowded =
            self.shares_machine && node.clients / threads > clients && node.ran > least_share;
        let is_alone = self.hubs.len() == 1;
        let wake_ups =
            usage.wake_ups.saturating_sub(before.wake_ups) as f64 / (now - then).as_secs_f64();
        let least = if self.is_choppy { TO_STAY_CHOPPY } else { TO_BECOME_CHOPPY };
        let is_choppy = own.clients > least.0 && own.ran > least.1 && wake_ups > least.2;
        let may_rest = Shortcut::Rests.is_on();
        self.is_choppy = may_rest && is_choppy && is_alone && self.shares_machine && !is_crowded;
        self.is_crowded = is_crowded;
        let is_short = is_crowded || node.ran > BUSY && node.waited > node.ran * SHORTAGE;
        let longest = if is_crowded { LONGEST_CROWDED_ROUND } else { LONGEST_ROUND };
        let round = match is_short && may_rest {
            true => (self.node_round + LENGTHEN).min(longest),
            false => self.node_round.saturating_sub(SHORTEN),
        };
        let worthwhile = ROUND_PER_REQUEST.mul_f64(node.requests / threads);
        self.node_round = round.min(worthwhile);

        self.round = match own.ran > BUSY {
            _ if self.is_choppy => self
                .node_round
                .max(CHOPPY_ROUND_PER_REQUEST.mul_f64(own.requests).min(LONGEST_CHOPPY_ROUND)),
            _ if is_alone => self.node_round,
            false => Duration::ZERO,
            true if hub.shared.outbox.reaches_few_nodes() => self.node_round,
            // What comes from another node waits for two threads: its link's reader, and its shard's.
            true => self.node_round / 2,
        };
        // A hop already waits for the rests of busy threads, so the more there are, the sooner they write.
        let interval = self.node_round.div_f64(threads);
        let write_interval = match own.ran > FULL {
            _ if is_alone || !may_rest => Duration::ZERO,
            true => interval.max(FULL_WRITE_INTERVAL.min(worthwhile)),
            false => interval,
        };
        let leisure = leisurely_round(node, self.hubs.len(), self.is_leisurely)
            .filter(|_| may_rest && Shortcut::Leisure.is_on());
        self.is_leisurely = leisure.is_some();
        let leisure = leisure.unwrap_or_default();
        self.round = self.round.max(leisure);
        let gathers = is_crowded || self.is_choppy || self.is_leisurely;
        hub.vitals.set_pace(gathers, write_interval.max(leisure / 2));
        if hub.index == 0 {
            hub.shared.outbox.note_crowd(is_crowded);
        }
    }

    fn usage(&self) -> Option<Usage> {
        let mut text = [0; 64];
        let length = self.account.as_ref()?.read_at(&mut text, 0).ok()?;
        let mut fields = str::from_utf8(&text[..length]).ok()?.split_whitespace();
        let mut next = || fields.next()?.parse().ok();
        let [ran, waited] = [next()?, next()?].map(Duration::from_nanos);
        Some(Usage { ran, waited, wake_ups: next()? })
    }
}

fn leisurely_round(node: Load, threads: usize, was_leisurely: bool) -> Option<Duration> {
    let least_steps = if was_leisurely { LEISURELY_STEPS.1 } else { LEISURELY_STEPS.0 };
    if threads == 1 || node.steps < least_steps * threads as f64 {
        return None;
    }
    let round = Duration::from_secs_f64(LEISURELY_SHARE * node.clients / node.steps);
    (round >= *LEISURELY_ROUNDS.start()).then(|| round.min(*LEISURELY_ROUNDS.end()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_many_clients_that_are_mostly_silent_make_a_node_leisurely() {
        let round = |threads, clients, steps| {
            let load = Load { clients, steps, ..Load::default() };
            leisurely_round(load, threads, false).map(|it| it.as_micros())
        };
        assert_eq!(round(8, 160.0, 16_000.0), Some(500));
        assert_eq!(round(8, 800.0, 16_000.0), Some(800));
        assert_eq!(round(8, 24.0, 100_000.0), None, "these wait for nothing but their answers");
        assert_eq!(round(8, 40.0, 2000.0), None, "these seldom meet");
        assert_eq!(round(1, 20.0, 2000.0), None);
    }

    #[test]
    fn the_kernels_account_is_understood() {
        let pace = Pace::new(Vec::new(), Relaying::Auto);
        assert_eq!(pace.usage().is_some(), pace.account.is_some());
    }
}
