//! The calls to one lane of one store: batching, flow control and noticing losses.
//!
//! Nothing is resent on a timer, which would bury a store that is merely slow. Replies come in
//! order, so a reply that skips a number proves a loss. When replies stop, empty calls probe.

use std::collections::VecDeque;
use std::time::Duration;

use tidepool_base::Moment;

use crate::protocol::{RUN_BYTES, Request, Ticket};

const PROBE_INTERVAL: Duration = Duration::from_millis(50);
/// Well below [`OVERDUE`], so that an idle node knows of an outage before a busy one complains.
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(500);
const OVERDUE: Duration = Duration::from_secs(1);
/// What is on its way gets this much time on top, so that a huge commit is not taken for a cut.
const SLOWEST_BYTES_PER_MILLISECOND: usize = 8 << 10;
/// A store that owes a reply for this long is passed over, where there is a choice.
const SILENCE: Duration = Duration::from_millis(100);
/// What a read of a page is expected to bring back.
const PAGE_BYTES: usize = 8 << 10;

#[derive(Default)]
pub(super) struct Channel {
    queue: VecDeque<(Ticket, Request)>,
    queued_bytes: usize,
    /// What was left in the queue when it was last purged.
    needed_bytes: usize,
    /// The number and cost of each unanswered call that holds requests.
    in_flight: VecDeque<(u64, usize)>,
    in_flight_bytes: usize,
    next_call: u64,
    next_reply: u64,
    last_call: Option<Moment>,
    /// Since when a reply has been due.
    waiting_since: Option<Moment>,
    /// Why the store abstained, if that is what its last reply did.
    pub abstention: Option<String>,
    /// Whether the store's last reply said that it takes no more data.
    pub is_full: bool,
}

/// Reads count by what they bring back, so that the window bounds replies too.
fn cost(request: &Request) -> usize {
    match request {
        Request::ReadPage { with_bytes: true, .. } => PAGE_BYTES,
        Request::ReadLog { .. } => RUN_BYTES,
        _ => request.size_bytes(),
    }
}

impl Channel {
    pub fn push(&mut self, ticket: Ticket, request: Request) {
        self.queued_bytes += cost(&request);
        self.queue.push_back((ticket, request));
    }

    pub fn clear(&mut self) {
        self.queue.clear();
        (self.queued_bytes, self.needed_bytes) = (0, 0);
    }

    /// Gives up on the third copy of what the other two stores have finished, once this one is
    /// `backlog_bytes` behind. It will fetch what it missed from them.
    pub fn purge(&mut self, backlog_bytes: usize, is_needed: impl Fn(Ticket, &Request) -> bool) {
        self.needed_bytes = self.needed_bytes.min(self.queued_bytes);
        if self.queued_bytes > backlog_bytes + 2 * self.needed_bytes {
            self.queue.retain(|(ticket, request)| is_needed(*ticket, request));
            self.queued_bytes = self.queue.iter().map(|(_, request)| cost(request)).sum();
            self.needed_bytes = self.queued_bytes;
        }
    }

    pub fn is_calm(&self) -> bool {
        self.waiting_since.is_none() && self.abstention.is_none()
    }

    pub fn is_probe_due(&self, now: Moment) -> bool {
        let interval =
            if self.is_calm() && !self.is_full { HEARTBEAT_INTERVAL } else { PROBE_INTERVAL };
        self.last_call.is_none_or(|last_call| now - last_call >= interval)
    }

    pub fn has_call(&self, window_bytes: usize) -> bool {
        !self.queue.is_empty() && self.in_flight_bytes < window_bytes
    }

    /// The number and the requests of the next call. There are none if the window is full.
    pub fn start_call(
        &mut self,
        now: Moment,
        window_bytes: usize,
    ) -> (u64, Vec<(Ticket, Request)>) {
        let number = self.next_call;
        self.next_call += 1;
        self.last_call = Some(now);
        self.waiting_since.get_or_insert(now);

        // Several calls to a window, so that the store works on one while the next travels.
        let room = window_bytes.saturating_sub(self.in_flight_bytes).min(window_bytes.div_ceil(4));
        let (mut count, mut bytes) = (0, 0);
        while bytes < room && count < self.queue.len() {
            bytes += cost(&self.queue[count].1);
            count += 1;
        }
        if count > 0 {
            self.in_flight.push_back((number, bytes));
            self.in_flight_bytes += bytes;
            self.queued_bytes -= bytes;
        }
        (number, self.queue.drain(..count).collect())
    }

    /// Whether a reply with this number is later than all before it.
    pub fn expects(&self, number: u64) -> bool {
        (self.next_reply..self.next_call).contains(&number)
    }

    /// Returns whether earlier requests, or their responses, were lost.
    pub fn finish_call(&mut self, now: Moment, number: u64) -> bool {
        self.next_reply = number + 1;
        self.waiting_since = (self.next_reply < self.next_call).then_some(now);
        let mut lost = false;
        while let Some((call, bytes)) = self.in_flight.pop_front_if(|(call, _)| *call <= number) {
            self.in_flight_bytes -= bytes;
            lost |= call < number;
        }
        lost
    }

    pub fn silent_for(&self, now: Moment) -> Duration {
        self.waiting_since.map_or(Duration::ZERO, |since| now - since)
    }

    pub fn is_overdue(&self, now: Moment) -> bool {
        let transit = self.in_flight_bytes / SLOWEST_BYTES_PER_MILLISECOND;
        self.silent_for(now) >= OVERDUE + Duration::from_millis(transit as u64)
    }

    pub fn is_responsive(&self, now: Moment) -> bool {
        self.abstention.is_none() && self.silent_for(now) < SILENCE
    }
}
