//! Trades a little waiting for a lot of CPU, when and only when CPU is short.
//!
//! An event loop that wakes for every frame sends a frame for nearly every message, and each
//! wake-up and each send costs several times what the message does. With cores to spare, that is
//! the way to the lowest latency. Without, it only makes others wait for a core. So a loop watches
//! how long it waits for one itself. While that is long it rests between rounds, deaf to its
//! sockets, and every round then carries all that arrived meanwhile.
//!
//! A thread that uses the relay, or has a crowd of short transactions, rests too, and more briefly.
//! It shares its machine with many others, and those who wait for a core may be its clients.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

const REVIEW_INTERVAL: Duration = Duration::from_millis(50);
/// A commit takes about five rounds in a row.
const LONGEST_ROUND: Duration = Duration::from_micros(1500);
const LONGEST_CHOSEN_ROUND: Duration = Duration::from_micros(800);
const LENGTHEN: Duration = Duration::from_micros(100);
const SHORTEN: Duration = Duration::from_micros(50);
/// Resting gathers nothing from clients that are all waiting for their answers. So a round is no
/// longer than the requests in flight would take to handle anyway. This also bounds the harm when
/// resting doesn't end the shortage: at five rounds a commit, a loop still does 8,000 a second.
const ROUND_PER_REQUEST: Duration = Duration::from_micros(25);
/// CPU is short if the loop waits for a core for this share of the time that it runs.
const SHORTAGE: f64 = 0.25;
/// A loop that runs for less than this share of the time has little to save.
const BUSY: f64 = 0.2;

pub(super) struct Pace {
    /// The kernel's account of this thread. Without it, the loop never rests.
    account: Option<File>,
    last_review: (Instant, Usage),
    /// Smoothed over a few reviews.
    requests: f64,
    round: Duration,
    round_began: Instant,
}

pub(super) struct Load {
    /// This loop's share of those in flight.
    pub requests: usize,
    pub favours_long_rounds: bool,
}

#[derive(Clone, Copy, Default)]
struct Usage {
    ran: Duration,
    waited: Duration,
}

impl Pace {
    /// For the calling thread.
    pub fn new() -> Pace {
        let (account, now) = (File::open("/proc/thread-self/schedstat").ok(), Instant::now());
        Pace {
            account,
            last_review: (now, Usage::default()),
            requests: 0.0,
            round: Duration::ZERO,
            round_began: now,
        }
    }

    /// To be called when the loop has nothing left to do, before it waits for input.
    pub fn rest(&mut self, load: impl FnOnce() -> Load, is_hurried: impl FnOnce() -> bool) {
        let now = Instant::now();
        if now - self.last_review.0 >= REVIEW_INTERVAL {
            self.review(now, load());
        }
        let end = self.round_began + self.round;
        if end > now && !is_hurried() {
            std::thread::sleep(end - now);
        }
    }

    /// To be called when the loop has been woken.
    pub fn begin_round(&mut self) {
        self.round_began = Instant::now();
    }

    fn review(&mut self, now: Instant, Load { requests, favours_long_rounds }: Load) {
        let usage = self.usage().unwrap_or_default();
        let (then, before) = std::mem::replace(&mut self.last_review, (now, usage));
        let ran = usage.ran.saturating_sub(before.ran);
        let waited = usage.waited.saturating_sub(before.waited);
        let is_short = favours_long_rounds || waited > ran.mul_f64(SHORTAGE);
        let longest = if favours_long_rounds { LONGEST_CHOSEN_ROUND } else { LONGEST_ROUND };
        self.round = match ran > (now - then).mul_f64(BUSY) && is_short {
            true => (self.round + LENGTHEN).min(longest),
            false => self.round.saturating_sub(SHORTEN),
        };
        self.requests += (requests as f64 - self.requests) / 4.0;
        self.round = self.round.min(ROUND_PER_REQUEST.mul_f64(self.requests));
    }

    fn usage(&self) -> Option<Usage> {
        let mut text = [0; 64];
        let length = self.account.as_ref()?.read_at(&mut text, 0).ok()?;
        let mut fields = str::from_utf8(&text[..length]).ok()?.split(' ');
        let mut next = || fields.next()?.parse().ok().map(Duration::from_nanos);
        Some(Usage { ran: next()?, waited: next()? })
    }
}
