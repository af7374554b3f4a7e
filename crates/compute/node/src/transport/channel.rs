//! All that passes between two nodes: batched into frames, and delivered once and in order over a
//! transport that may lose frames. So a broken connection costs a resend and not a recovery.
//!
//! ```text
//! frame = from:u32 to:u32 number:u64 acknowledged:u64 time_of_day:i64 distant_time:i64 flags:u8 (section* | stamps)
//! ```
//!
//! A long section is cut into several frames, so there is no limit to its length.
//!
//! A frame with no sections repeats the number of the last one sent. That is how a receiver finds
//! that it has missed some, and nothing is ever resent on a mere timeout, when the peer may only
//! be slow. A *heartbeat* is such a frame with stamps (`stopwatch.rs`), and goes however busy the channel is.
//!
//! A small frame may go by way of a *relay*, and be overtaken by later ones. So frames that come
//! early are kept for a while. The relay is trusted with nothing: a channel that makes no progress
//! goes direct, as do all resends and heartbeats. So a bad relay makes no peer suspect.
//!
//! A node that others queue behind for a hot row is *in a hurry*: its frames go direct, and so do
//! the answers to them.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};
use tidepool_base::{Incarnation, Moment};
use tidepool_cache::Urgency;
use tidepool_membership::PeerReport;

use crate::transport::stopwatch::Stopwatch;

pub const HEADER_BYTES: usize = 41;
const TIME_OF_DAY_AT: usize = 24;
const IS_MISSING: u8 = 1;
const IS_HURRIED: u8 = 2;
/// Its last section goes on in the next frame.
const IS_CONTINUED: u8 = 4;
const IS_HEARTBEAT: u8 = 8;
const FULL_FRAME_BYTES: usize = 256 << 10;
/// The most that may be sent and not acknowledged, unless it is a single frame.
const WINDOW_BYTES: usize = 4 << 20;
/// How long a message that no one waits for, or an acknowledgment, waits for a ride.
const LINGER: Duration = Duration::from_millis(10);

const PROMPT_AFTER: Duration = Duration::from_millis(40);
const RESEND_INTERVAL: Duration = Duration::from_millis(100);
const SUSPECT_AFTER: Duration = Duration::from_secs(1);
/// A peer is as good as silent if it is heard, and yet its next frame has not come for this long.
const SUSPECT_AFTER_GAP: Duration = Duration::from_secs(2);
/// A node that has just joined has all its shards to start and all its links to make.
pub const TIME_TO_CONNECT: Duration = Duration::from_secs(4);
const SUSPECT_AGAIN_AFTER: Duration = Duration::from_millis(200);
/// A larger frame is worth a system call of its own.
const MAX_RELAYED_BYTES: usize = 4 << 10;
const MAX_EARLY_FRAMES: usize = 64;
/// How long a frame that was overtaken may take, before it is asked for again.
const GAP_PATIENCE: Duration = Duration::from_millis(20);
/// A channel with no acknowledgment for this long does without the relay, for the time below.
const RELAY_PATIENCE: Duration = Duration::from_millis(100);
const DIRECT_AFTER_TROUBLE: Duration = Duration::from_secs(2);
/// A longer gap between ticks is this node's own pause, and says nothing about its peers.
const MAX_TICK: Duration = Duration::from_millis(50);

/// From one node to another.
pub struct Frame {
    pub from: Incarnation,
    pub to: Incarnation,
    pub bytes: Bytes,
    /// Whether it may go by way of a relay.
    pub may_relay: bool,
    /// Whether the queue for a hot row may be waiting for it.
    pub is_hurried: bool,
}

/// The node that sent a frame, and the one that it is for: all that a relay needs to know.
#[inline]
pub fn ends_of(mut frame: &[u8]) -> Option<(Incarnation, Incarnation)> {
    Some((Incarnation(frame.try_get_u32_le().ok()?), Incarnation(frame.try_get_u32_le().ok()?)))
}

/// See `time_of_day.rs`.
pub fn time_of_day_in(frame: &[u8]) -> Option<[i64; 2]> {
    let mut times = frame.get(TIME_OF_DAY_AT..HEADER_BYTES - 1)?;
    Some([times.get_i64_le(), times.get_i64_le()])
}

impl Frame {
    pub fn has_messages(&self) -> bool {
        self.bytes.len() > HEADER_BYTES && self.bytes[HEADER_BYTES - 1] & IS_HEARTBEAT == 0
    }
}

#[derive(Default)]
pub struct Channel {
    me: Incarnation,
    peer: Incarnation,
    /// The frame being filled. It starts with room for the header.
    filling: Vec<u8>,
    /// For the next frames' headers.
    pub time_of_day: [i64; 2],
    is_urgent: bool,

    /// The frames after number `acknowledged`. The first `transmitted` of them are on their way.
    unacknowledged: VecDeque<Bytes>,
    acknowledged: u64,
    transmitted: usize,
    transmitted_bytes: usize,
    last_sent: Moment,
    last_resent: Moment,
    /// Since when the oldest frame on its way has been the oldest.
    awaiting_since: Moment,
    direct_until: Moment,
    /// Whether this node, or the peer, is in a hurry for the next frame.
    is_hurried: bool,
    peer_is_hurried: bool,

    received: u64,
    /// The highest number that the peer is known to have sent.
    announced: u64,
    /// Frames that have overtaken the next one, and since when it has been overdue.
    early: BTreeMap<u64, Bytes>,
    gap_since: Moment,
    /// The sections of frames that are continued.
    unfinished: Vec<u8>,
    bytes_to_acknowledge: usize,
    silence: Duration,
    /// How long the next frame has been missing. Like `silence`, it leaves out this node's own pauses.
    standstill: Duration,
    is_heard: bool,
    stopwatch: Stopwatch,
}

impl Channel {
    pub fn new(me: Incarnation, peer: Incarnation) -> Channel {
        Channel { me, peer, ..Channel::default() }
    }

    /// Whether [`Channel::transmit`] should be called.
    pub fn is_urgent(&self) -> bool {
        self.is_urgent
    }

    pub fn is_hurried(&self) -> bool {
        self.is_hurried || self.peer_is_hurried
    }

    /// Adds whole sections to the next frame.
    pub fn send(&mut self, sections: &[u8], urgency: Urgency, is_hurried: bool, now: Moment) {
        if self.filling.is_empty() {
            self.filling.resize(HEADER_BYTES, 0);
        }
        self.filling.extend_from_slice(sections);
        match urgency {
            Urgency::Now => {
                (self.is_urgent, self.is_hurried) = (true, self.is_hurried | is_hurried)
            }
            Urgency::Soon | Urgency::Whenever => {}
        }
        if self.filling.len() >= FULL_FRAME_BYTES {
            self.finish_frame(now);
            self.is_urgent = true;
        }
    }

    fn header(&self, number: u64, now: Moment) -> [u8; HEADER_BYTES] {
        let mut header = [0; HEADER_BYTES];
        let mut writer = &mut header[..];
        writer.put_u32_le(self.me.0);
        writer.put_u32_le(self.peer.0);
        writer.put_u64_le(number);
        writer.put_u64_le(self.received);
        self.time_of_day.iter().for_each(|&time| writer.put_i64_le(time));
        let flag = |is_set, flag| if is_set { flag } else { 0 };
        writer.put_u8(flag(self.is_missing(now), IS_MISSING) | flag(self.is_hurried, IS_HURRIED));
        header
    }

    fn is_missing(&self, now: Moment) -> bool {
        self.announced > self.received && now - self.gap_since >= GAP_PATIENCE
    }

    fn next_number(&self) -> u64 {
        self.acknowledged + self.unacknowledged.len() as u64 + 1
    }

    fn finish_frame(&mut self, now: Moment) {
        if self.filling.is_empty() {
            return;
        }
        if self.filling.len() > 2 * FULL_FRAME_BYTES {
            let filling = std::mem::take(&mut self.filling);
            let mut pieces = filling[HEADER_BYTES..].chunks(FULL_FRAME_BYTES).peekable();
            while let Some(piece) = pieces.next() {
                let mut header = self.header(self.next_number(), now);
                header[HEADER_BYTES - 1] |= pieces.peek().map_or(0, |_| IS_CONTINUED);
                self.unacknowledged.push_back([&header, piece].concat().into());
            }
            return;
        }
        let header = self.header(self.next_number(), now);
        self.filling[..HEADER_BYTES].copy_from_slice(&header);
        // The buffer of a small frame is used again, while it is still in the processor's cache.
        self.unacknowledged.push_back(match self.filling.len() <= MAX_RELAYED_BYTES {
            true => Bytes::copy_from_slice(&self.filling),
            false => std::mem::take(&mut self.filling).into(),
        });
        self.filling.clear();
    }

    /// Sends what the window allows, or else an empty frame.
    pub fn transmit(&mut self, now: Moment, send: &mut impl FnMut(Frame)) {
        let carries_fresh_header = !self.filling.is_empty();
        self.finish_frame(now);
        if self.transmitted == 0 {
            self.awaiting_since = now;
        }
        while self.transmitted_bytes < WINDOW_BYTES
            && let Some(frame) = self.unacknowledged.get(self.transmitted)
        {
            self.transmitted += 1;
            self.transmitted_bytes += frame.len();
            self.stopwatch.count_frame(frame.len());
            let may_relay =
                frame.len() <= MAX_RELAYED_BYTES && now >= self.direct_until && !self.is_hurried();
            send(Frame {
                from: self.me,
                to: self.peer,
                bytes: frame.clone(),
                may_relay,
                is_hurried: self.is_hurried(),
            });
        }
        let is_heartbeat = self.stopwatch.is_due(now);
        if is_heartbeat || !carries_fresh_header || self.transmitted < self.unacknowledged.len() {
            let mut header = self.header(self.acknowledged + self.transmitted as u64, now);
            let bytes = if is_heartbeat {
                header[HEADER_BYTES - 1] |= IS_HEARTBEAT;
                [&header[..], &self.stopwatch.stamps(now)].concat().into()
            } else {
                Bytes::copy_from_slice(&header)
            };
            send(Frame {
                from: self.me,
                to: self.peer,
                bytes,
                may_relay: false,
                is_hurried: false,
            });
        }
        (self.is_hurried, self.peer_is_hurried) = (false, false);
        (self.is_urgent, self.last_sent, self.bytes_to_acknowledge) = (false, now, 0);
    }

    pub fn resend(&mut self, now: Moment) {
        self.direct_until = now + DIRECT_AFTER_TROUBLE;
        if now - self.last_resent >= RESEND_INTERVAL {
            (self.transmitted, self.transmitted_bytes) = (0, 0);
            (self.last_resent, self.is_urgent) = (now, true);
        }
    }

    /// Gives `deliver` the sections that are next in order, if there are any.
    pub fn receive(&mut self, frame: &[u8], now: Moment, mut deliver: impl FnMut(&[u8])) {
        let Some((header, mut sections)) = frame.split_at_checked(HEADER_BYTES) else { return };
        let mut header = &header[2 * size_of::<Incarnation>()..];
        let (number, acknowledged, flags) =
            (header.get_u64_le(), header.get_u64_le(), frame[HEADER_BYTES - 1]);
        self.peer_is_hurried |= flags & IS_HURRIED != 0;
        (self.silence, self.is_heard) = (Duration::ZERO, true);
        self.stopwatch.count_frame(frame.len());
        if flags & IS_HEARTBEAT != 0
            && let Some(stamps) = std::mem::take(&mut sections).first_chunk()
        {
            self.stopwatch.handle_stamps(*stamps, now);
        }
        while self.acknowledged < acknowledged
            && let Some(done) = self.unacknowledged.pop_front()
        {
            (self.acknowledged, self.awaiting_since) = (self.acknowledged + 1, now);
            if self.transmitted > 0 {
                self.transmitted -= 1;
                self.transmitted_bytes -= done.len();
            }
            self.is_urgent |= self.transmitted < self.unacknowledged.len();
        }
        if flags & IS_MISSING != 0 {
            self.resend(now);
        }

        let is_next = number == self.received + 1 && !sections.is_empty();
        if is_next || self.announced == self.received {
            (self.gap_since, self.standstill) = (now, Duration::ZERO);
        }
        self.announced = self.announced.max(number);
        self.received += u64::from(is_next);
        self.bytes_to_acknowledge += sections.len();
        self.is_urgent |= self.bytes_to_acknowledge > WINDOW_BYTES / 4;
        if number > self.received && !sections.is_empty() && self.early.len() < MAX_EARLY_FRAMES {
            self.early.insert(number, Bytes::copy_from_slice(frame));
        }
        if !is_next {
            return;
        }
        self.open(frame, &mut deliver);
        while let Some(first) = self.early.first_entry().filter(|it| *it.key() <= self.received + 1)
        {
            let (number, frame) = first.remove_entry();
            if number > self.received {
                self.received = number;
                self.open(&frame, &mut deliver);
            }
        }
    }

    /// For the next frame.
    fn open(&mut self, frame: &[u8], deliver: &mut impl FnMut(&[u8])) {
        let (header, sections) = frame.split_at(HEADER_BYTES);
        let is_continued = header[HEADER_BYTES - 1] & IS_CONTINUED != 0;
        if self.unfinished.is_empty() && !is_continued {
            return deliver(sections);
        }
        self.unfinished.extend_from_slice(sections);
        if !is_continued {
            deliver(&std::mem::take(&mut self.unfinished));
        }
    }

    /// Makes urgent what has lingered, or a heartbeat.
    pub fn review(&mut self, now: Moment) {
        if self.transmitted > 0 && now - self.awaiting_since >= RELAY_PATIENCE {
            self.direct_until = now + DIRECT_AFTER_TROUBLE;
        }
        // On a channel that is in use, a heartbeat shares the next write.
        let is_quiet = now - self.last_sent >= LINGER || !self.is_heard;
        self.is_urgent |= self.stopwatch.is_due(now) && is_quiet || self.is_due(now);
    }

    /// Says whether it is time to complain of the peer's silence, or that its frames don't get through.
    pub fn count_silence(&mut self, elapsed: Duration) -> bool {
        let count = |wait: &mut Duration, limit| {
            *wait += elapsed.min(MAX_TICK);
            let is_suspect = *wait >= limit;
            if is_suspect {
                *wait -= SUSPECT_AGAIN_AFTER;
            }
            is_suspect
        };
        let is_stuck =
            self.announced > self.received && count(&mut self.standstill, SUSPECT_AFTER_GAP);
        count(&mut self.silence, if self.is_heard { SUSPECT_AFTER } else { TIME_TO_CONNECT })
            || is_stuck
    }

    pub fn report(&self) -> PeerReport {
        PeerReport { peer: self.peer, round_trip: self.stopwatch.round_trip(), loss_per_mille: 0 }
    }

    fn is_due(&self, now: Moment) -> bool {
        let patience = if !self.filling.is_empty() || self.is_missing(now) {
            LINGER
        } else if !self.is_settled() || self.bytes_to_acknowledge > 0 {
            PROMPT_AFTER
        } else {
            return false;
        };
        now - self.last_sent >= patience
    }

    fn is_settled(&self) -> bool {
        self.filling.is_empty() && self.unacknowledged.is_empty() && self.announced == self.received
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_section_travels_in_short_frames() {
        let (one, other, now) = (Incarnation(1), Incarnation(2), Moment::ZERO);
        let (mut sender, mut receiver) = (Channel::new(one, other), Channel::new(other, one));
        let section = Vec::from_iter((0..1 << 18).flat_map(u32::to_le_bytes));
        sender.send(&section, Urgency::Now, false, now);
        let mut arrived = Vec::new();
        sender.transmit(now, &mut |Frame { bytes, .. }| {
            assert!(bytes.len() <= HEADER_BYTES + FULL_FRAME_BYTES);
            receiver.receive(&bytes, now, |it| arrived.push(it.to_vec()));
        });
        assert_eq!(arrived, [section]);
    }

    #[test]
    fn a_peer_is_suspect_if_only_its_small_frames_arrive() {
        let is_ever_suspect = |largest_bytes| {
            let (one, other, mut now) = (Incarnation(1), Incarnation(2), Moment::ZERO);
            let (mut sender, mut receiver) = (Channel::new(one, other), Channel::new(other, one));
            sender.send(&[0; 2000], Urgency::Now, false, now);
            let pass = |from: &mut Channel, to: &mut Channel, now| {
                from.transmit(now, &mut |Frame { bytes, .. }| {
                    if bytes.len() <= largest_bytes {
                        to.receive(&bytes, now, |_| {});
                    }
                })
            };
            (0..100).any(|_| {
                now += MAX_TICK;
                pass(&mut sender, &mut receiver, now);
                pass(&mut receiver, &mut sender, now);
                receiver.count_silence(MAX_TICK)
            })
        };
        assert_eq!([1400, 9000].map(is_ever_suspect), [true, false]);
    }
}
