//! The calls to one lane of one store: batching, flow control and noticing losses.
//!
//! Nothing is resent on a timer, which would bury a store that is merely slow. Each reply names
//! the oldest call that the store still works on, which proves any loss before that. When replies
//! stop, empty calls probe.
//!
//! Reads of pages and confirmations go in calls of their own, with a window of their own. So they wait
//! neither for writes to be sent, nor for those to be synced.

use std::collections::VecDeque;
use std::time::Duration;

use tidepool_base::Moment;

use crate::map::Version;
use crate::protocol::{PageCopy, RUN_BYTES, Request, Response, Ticket};
use crate::{Seat, Slice};

const PROBE_INTERVAL: Duration = Duration::from_millis(50);
/// Well below [`OVERDUE`], so that an idle node knows of an outage before a busy one complains.
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(500);
const OVERDUE: Duration = Duration::from_secs(1);
/// What is on its way gets this much time on top, so that a huge commit is not taken for a cut.
const SLOWEST_BYTES_PER_MILLISECOND: usize = 8 << 10;
/// A store that owes a reply for this long is passed over, where there is a choice.
const SILENCE: Duration = Duration::from_millis(100);
/// One that does for this long may be dead, where another that lags is only busy.
const HESITATION: Duration = Duration::from_millis(30);
/// What a read of a page is expected to bring back, until replies show that pages are smaller.
const PAGE_BYTES: usize = 4 << 10;
const LEAST_PAGE_BYTES: usize = 128;
const MAX_GATHERED_BYTES: usize = 16 << 10;

#[derive(Default)]
pub(super) struct Channel {
    /// For reads of pages and confirmations, and for all else.
    flows: [Flow; 2],
    page_size: PageSize,
    next_call: u64,
    /// Above the number of every reply so far.
    next_reply: u64,
    last_call: Option<Moment>,
    /// Since when a reply has been due.
    waiting_since: Option<Moment>,
    /// A late reply is missed only from here on: see [`Self::missed_for`].
    pub excused_until: Moment,
    /// Why the store abstained, if that is what its last reply did.
    pub abstention: Option<String>,
    /// Whether the store's last reply said that it takes no more data.
    pub is_full: bool,
    /// The largest write that it then had space for, if there was a limit.
    pub room: Option<u64>,
    /// Whether page writes were kept from it, because its peers had no space for them.
    pub has_withheld: bool,
    /// Whether it abstained or was overdue, at the last tick.
    pub is_away: bool,
    /// The version of its map, as of its last reply.
    pub map_version: Option<Version>,
    pub next_whole_map: Moment,
    /// Whether that reply left out a slice that it holds, or spoke for an earlier boot.
    pub has_idle_seats: bool,
    next_reminder: Moment,
    /// Whether it is among the client's `due`.
    pub is_due: bool,
    /// The seats that its store holds, in order.
    pub seats: Vec<(Slice, Seat)>,
}

/// Requests that share calls and a window.
#[derive(Default)]
struct Flow {
    queue: VecDeque<(Ticket, Request)>,
    queued_bytes: usize,
    /// What was left in the queue when it was last purged.
    needed_bytes: usize,
    /// The number and cost of each unanswered call, in order.
    in_flight: VecDeque<(u64, usize)>,
    in_flight_bytes: usize,
    /// All that is queued may wait for company.
    is_gathering: bool,
    setback: Option<Setback>,
}

/// A run of lost calls, which ends when what was lost gets through. Answers to other calls prove
/// nothing, since a path may pass only small packets.
struct Setback {
    first_loss: Moment,
    last_loss: Moment,
    /// The first call since, which asks again.
    retry: Option<u64>,
}

/// A moving average of the pages that the store has sent. If small ones counted as [`PAGE_BYTES`],
/// reads would queue for a window that is nearly empty, and over a slow link for seconds.
#[derive(Clone, Copy)]
struct PageSize(usize);

impl Default for PageSize {
    fn default() -> PageSize {
        PageSize(PAGE_BYTES)
    }
}

impl PageSize {
    fn note(&mut self, bytes: usize) {
        self.0 = ((7 * self.0 + bytes) / 8).clamp(LEAST_PAGE_BYTES, PAGE_BYTES);
    }

    fn share_of_window(self, request: &Request) -> usize {
        match request {
            Request::ReadPage { with_bytes: true, .. } => self.0,
            _ => cost(request),
        }
    }
}

/// Reads count by what they bring back, so that the window bounds replies too.
fn cost(request: &Request) -> usize {
    match request {
        Request::ReadPage { with_bytes: true, .. } => PAGE_BYTES,
        Request::ReadLog { .. } => RUN_BYTES,
        _ => request.size_bytes(),
    }
}

impl Flow {
    fn has_call(&self, window_bytes: usize) -> bool {
        !self.queue.is_empty() && !self.is_gathering && self.in_flight_bytes < window_bytes
    }

    fn start_call(
        &mut self,
        number: u64,
        window_bytes: usize,
        page_size: PageSize,
    ) -> Vec<(Ticket, Request)> {
        // Several calls to a window, so that the store works on one while the next travels.
        let room = (window_bytes - self.in_flight_bytes).min(window_bytes.div_ceil(4));
        let (mut count, mut bytes) = (0, 0);
        while bytes < room && count < self.queue.len() {
            let (_, request) = &self.queue[count];
            bytes += page_size.share_of_window(request);
            self.queued_bytes -= cost(request);
            count += 1;
        }
        if let Some(setback) = &mut self.setback {
            setback.retry.get_or_insert(number);
        }
        self.in_flight.push_back((number, bytes));
        self.in_flight_bytes += bytes;
        self.queue.drain(..count).collect()
    }

    fn position_of(&self, number: u64) -> Option<usize> {
        self.in_flight.binary_search_by_key(&number, |(call, _)| *call).ok()
    }

    fn finish_call(&mut self, now: Moment, number: u64, oldest_owed: u64) -> bool {
        let answered = self.position_of(number).and_then(|at| self.in_flight.remove(at));
        self.in_flight_bytes -= answered.map_or(0, |(_, bytes)| bytes);
        let mut has_lost = false;
        while let Some((_, bytes)) = self.in_flight.pop_front_if(|(call, _)| *call < oldest_owed) {
            self.in_flight_bytes -= bytes;
            has_lost = true;
        }
        let is_idle = self.queue.is_empty() && self.in_flight.is_empty();
        self.setback.take_if(|it| it.retry == Some(number) || is_idle && !has_lost);
        if has_lost {
            let first_loss = self.setback.as_ref().map_or(now, |it| it.first_loss);
            self.setback = Some(Setback { first_loss, last_loss: now, retry: None });
        }
        has_lost
    }
}

impl Channel {
    /// Returns whether it is to be sent as soon as the window allows.
    pub fn push(&mut self, ticket: Ticket, request: Request, may_wait: bool) -> bool {
        let only_reads = matches!(request, Request::ReadPage { .. } | Request::Confirm);
        let flow = &mut self.flows[usize::from(!only_reads)];
        flow.queued_bytes += cost(&request);
        flow.is_gathering = may_wait
            && (flow.is_gathering || flow.queue.is_empty())
            && flow.queued_bytes < MAX_GATHERED_BYTES;
        flow.queue.push_back((ticket, request));
        !flow.is_gathering
    }

    /// Returns whether anything had gathered.
    pub fn stop_gathering(&mut self) -> bool {
        std::mem::take(&mut self.flows[1].is_gathering)
    }

    pub fn clear(&mut self) {
        for flow in &mut self.flows {
            flow.queue.clear();
            (flow.queued_bytes, flow.needed_bytes) = (0, 0);
        }
    }

    /// Gives up on the third copy of what the other two stores have finished, once this one is
    /// `backlog_bytes` behind. It will fetch what it missed from them.
    pub fn purge(&mut self, backlog_bytes: usize, is_needed: impl Fn(Ticket, &Request) -> bool) {
        for flow in &mut self.flows {
            flow.needed_bytes = flow.needed_bytes.min(flow.queued_bytes);
            if flow.queued_bytes > backlog_bytes + 2 * flow.needed_bytes {
                flow.queue.retain(|(ticket, request)| is_needed(*ticket, request));
                flow.queued_bytes = flow.queue.iter().map(|(_, request)| cost(request)).sum();
                flow.needed_bytes = flow.queued_bytes;
            }
        }
    }

    fn is_calm(&self) -> bool {
        self.waiting_since.is_none() && self.abstention.is_none()
    }

    /// For a probe that is due. Those of a full store come too often to ask again with each.
    pub fn is_time_to_ask_again(&mut self, now: Moment) -> bool {
        let is_time = self.is_calm() && (!self.is_full || now >= self.next_reminder);
        if is_time {
            self.next_reminder = now + HEARTBEAT_INTERVAL;
        }
        is_time
    }

    /// Whether the store answers, and has yet to answer some request.
    pub fn is_at_work(&self, now: Moment) -> bool {
        let is_well = self.abstention.is_none() && !self.is_full && !self.is_overdue(now);
        is_well && self.flows.iter().any(|flow| flow.queued_bytes + flow.in_flight_bytes > 0)
    }

    pub fn is_probe_due(&self, now: Moment, quietness: u32, is_lookout: bool) -> bool {
        let is_well = self.is_calm() && !self.is_full && !self.has_idle_seats;
        // The intervals differ a little, so that the heartbeats to many stores don't all go at once.
        let drift =
            self.seats.first().map_or(0, |&(slice, seat)| (7 * slice + 5 * seat) as u32 % 64);
        let interval = match is_well {
            true if is_lookout && quietness > 1 => {
                HEARTBEAT_INTERVAL - Duration::from_millis(drift.into())
            }
            true => {
                HEARTBEAT_INTERVAL * quietness + Duration::from_millis(2) * drift * (quietness - 1)
            }
            false => PROBE_INTERVAL * quietness.min(3),
        };
        self.last_call.is_none_or(|last_call| now - last_call >= interval)
    }

    pub fn has_queue(&self) -> bool {
        self.flows.iter().any(|flow| !flow.queue.is_empty() && !flow.is_gathering)
    }

    pub fn has_call(&self, window_bytes: usize) -> bool {
        self.flows.iter().any(|flow| flow.has_call(window_bytes))
    }

    /// The number and the requests of the next call. There are none if the windows are full.
    pub fn start_call(
        &mut self,
        now: Moment,
        window_bytes: usize,
    ) -> (u64, Vec<(Ticket, Request)>) {
        let number = self.next_call;
        self.next_call += 1;
        self.last_call = Some(now);
        self.waiting_since.get_or_insert(now);
        let flow = self.flows.iter_mut().find(|flow| flow.has_call(window_bytes));
        let requests = flow.map(|flow| flow.start_call(number, window_bytes, self.page_size));
        (number, requests.unwrap_or_default())
    }

    pub fn note_response(&mut self, response: &Response) {
        if let Response::Page(PageCopy::Sent(piece)) = response {
            self.page_size.note(piece.bytes.len());
        }
    }

    /// Whether a reply with this number is awaited, or is later than all before it.
    pub fn expects(&self, number: u64) -> bool {
        (self.next_reply..self.next_call).contains(&number)
            || self.flows.iter().any(|flow| flow.position_of(number).is_some())
    }

    /// Returns whether earlier requests, or their responses, were lost.
    pub fn finish_call(&mut self, now: Moment, number: u64, oldest_owed: u64) -> bool {
        self.next_reply = self.next_reply.max(number + 1);
        let has_lost = self.flows.each_mut().map(|flow| flow.finish_call(now, number, oldest_owed));
        let is_waiting = self.next_reply < self.next_call
            || self.flows.iter().any(|flow| !flow.in_flight.is_empty());
        self.waiting_since = is_waiting.then_some(now);
        has_lost.contains(&true)
    }

    /// To lose the same requests again and again counts as silence.
    pub fn silent_for(&self, now: Moment) -> Duration {
        self.silent_after(Moment::ZERO, now)
    }

    /// The same, without the time that a large call or reply has spent on its way, or in which its node was held up.
    pub fn missed_for(&self, now: Moment) -> Duration {
        self.silent_after(self.excused_until, now)
    }

    /// For time in which its node has not looked for replies.
    pub fn excuse(&mut self, now: Moment, deaf_for: Duration) {
        if let Some(since) = self.waiting_since {
            self.excused_until = now.min(self.excused_until.max(since) + deaf_for);
        }
    }

    fn silent_after(&self, start: Moment, now: Moment) -> Duration {
        let silence = self.waiting_since.map_or(Duration::ZERO, |since| now - since.max(start));
        let setbacks = self.flows.iter().flat_map(|flow| &flow.setback);
        setbacks.map(|it| it.last_loss - it.first_loss).fold(silence, Ord::max)
    }

    pub fn is_overdue(&self, now: Moment) -> bool {
        let in_flight_bytes: usize = self.flows.iter().map(|flow| flow.in_flight_bytes).sum();
        let transit = in_flight_bytes / SLOWEST_BYTES_PER_MILLISECOND;
        self.missed_for(now) >= OVERDUE + Duration::from_millis(transit as u64)
    }

    pub fn is_prompt(&self, now: Moment) -> bool {
        self.abstention.is_none() && self.silent_for(now) < HESITATION
    }

    pub fn is_responsive(&self, now: Moment) -> bool {
        self.abstention.is_none() && self.silent_for(now) < SILENCE
    }
}

#[cfg(test)]
mod tests {
    use tidepool_base::{PageId, TreeId};

    use super::*;

    #[test]
    fn the_window_holds_as_many_reads_as_their_replies_would_fill() {
        const WINDOW_BYTES: usize = 8 << 10;
        let mut channel = Channel::default();
        let reads_at_once = [256, 0, 64 << 10].map(|page_bytes| {
            (0..100).for_each(|_| channel.page_size.note(page_bytes));
            for number in 0..100 {
                let page = PageId { tree: TreeId(1), number };
                channel.push(Ticket(1), Request::ReadPage { page, with_bytes: true }, false);
            }
            let mut reads = 0;
            while channel.has_call(WINDOW_BYTES) {
                reads += channel.start_call(Moment::ZERO, WINDOW_BYTES).1.len();
            }
            let last = channel.next_call - 1;
            channel.finish_call(Moment::ZERO, last, last);
            reads
        });
        assert_eq!(reads_at_once, [32, 64, 2]);
    }

    #[test]
    fn a_store_that_answers_only_probes_is_overdue_until_the_request_gets_through() {
        let (mut channel, mut now) = (Channel::default(), Moment::ZERO);
        let append = |channel: &mut Channel, now| {
            let request = Request::Append { index: 0, entry: vec![0; 2000].into(), durable: 0 };
            channel.push(Ticket(0), request, false);
            channel.start_call(now, 1 << 20).0
        };
        let overdue = [(); 30].map(|()| {
            now += PROBE_INTERVAL;
            append(&mut channel, now);
            let (probe, _) = channel.start_call(now, 1 << 20);
            assert!(channel.finish_call(now, probe, probe));
            channel.is_overdue(now)
        });
        assert!(!overdue[10] && overdue[29]);
        let number = append(&mut channel, now);
        channel.finish_call(now, number, number);
        assert!(channel.is_prompt(now));
    }
}
