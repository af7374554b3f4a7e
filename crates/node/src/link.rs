//! Messages between two nodes: batched into frames, and delivered once and in order over a
//! transport that may lose frames. So a broken connection costs a resend and not a recovery.
//!
//! ```text
//! frame = number:u64 acknowledged:u64 epoch:u32 is_missing:u8 message*
//! ```
//!
//! A frame with no messages repeats the number of the last one sent. That is how a receiver finds
//! that it has missed some, and nothing is ever resent on a mere timeout, when the peer may only
//! be slow.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};
use tidepool_base::control::View;
use tidepool_base::{Epoch, Incarnation, Moment};

use tidepool_fusion::Urgency;

use crate::message::Message;

pub const HEADER_BYTES: usize = 21;
const FULL_FRAME_BYTES: usize = 256 << 10;
/// The most that may be sent and not acknowledged, unless it is a single frame.
const WINDOW_BYTES: usize = 4 << 20;
/// How long a message that no one waits for, or an acknowledgment, waits for a ride.
const LINGER: Duration = Duration::from_millis(10);
const BRIEF_LINGER: Duration = Duration::from_millis(3);
const PROMPT_AFTER: Duration = Duration::from_millis(40);
const HEARTBEAT_AFTER: Duration = Duration::from_millis(200);
const RESEND_INTERVAL: Duration = Duration::from_millis(100);
const SUSPECT_AFTER: Duration = Duration::from_secs(1);
const SUSPECT_AGAIN_AFTER: Duration = Duration::from_millis(200);
/// A longer gap between ticks is this node's own pause, and says nothing about its peers.
const MAX_TICK: Duration = Duration::from_millis(50);

type Frames = VecDeque<(Incarnation, Bytes)>;

impl crate::Node {
    /// A frame that says nothing, whenever it arrives, except that its sender lives.
    pub const SIGN_OF_LIFE: &[u8] = &[0; HEADER_BYTES];
}

#[derive(Default)]
struct Link {
    peer: Incarnation,
    /// The frame being filled. It starts with room for the header.
    filling: Vec<u8>,
    is_urgent: bool,
    /// Whether the frame has a message that must go soon, if not now.
    has_lingering: bool,
    /// The frames after number `acknowledged`. The first `transmitted` of them are on their way.
    unacknowledged: VecDeque<Bytes>,
    acknowledged: u64,
    transmitted: usize,
    transmitted_bytes: usize,
    /// The last frame with a message that must not be lost if this node leaves.
    last_vital: u64,
    last_sent: Moment,
    last_resent: Moment,

    received: u64,
    /// The highest number that the peer is known to have sent.
    announced: u64,
    bytes_to_acknowledge: usize,
    silence: Duration,
}

impl Link {
    fn header(&self, number: u64, epoch: Epoch) -> [u8; HEADER_BYTES] {
        let mut header = [0; HEADER_BYTES];
        let mut writer = &mut header[..];
        writer.put_u64_le(number);
        writer.put_u64_le(self.received);
        writer.put_u32_le(epoch.0);
        writer.put_u8((self.announced > self.received).into());
        header
    }

    fn finish_frame(&mut self, epoch: Epoch) {
        if !self.filling.is_empty() {
            let number = self.acknowledged + self.unacknowledged.len() as u64 + 1;
            let header = self.header(number, epoch);
            self.filling[..HEADER_BYTES].copy_from_slice(&header);
            self.unacknowledged.push_back(std::mem::take(&mut self.filling).into());
        }
    }

    /// Sends what the window allows, or else an empty frame.
    fn transmit(&mut self, epoch: Epoch, now: Moment, frames: &mut Frames) {
        let carries_fresh_header = !self.filling.is_empty();
        self.finish_frame(epoch);
        while self.transmitted_bytes < WINDOW_BYTES
            && let Some(frame) = self.unacknowledged.get(self.transmitted)
        {
            self.transmitted += 1;
            self.transmitted_bytes += frame.len();
            frames.push_back((self.peer, frame.clone()));
        }
        if !carries_fresh_header || self.transmitted < self.unacknowledged.len() {
            let header = self.header(self.acknowledged + self.transmitted as u64, epoch);
            frames.push_back((self.peer, Bytes::copy_from_slice(&header)));
        }
        self.has_lingering = false;
        (self.is_urgent, self.last_sent, self.bytes_to_acknowledge) = (false, now, 0);
    }

    fn receive<'a>(&mut self, mut frame: &'a [u8], now: Moment) -> Option<(Epoch, &'a [u8])> {
        let (number, acknowledged) = (frame.try_get_u64_le().ok()?, frame.try_get_u64_le().ok()?);
        let (epoch, is_missing) = (Epoch(frame.try_get_u32_le().ok()?), frame.try_get_u8().ok()?);
        self.silence = Duration::ZERO;
        while self.acknowledged < acknowledged
            && let Some(done) = self.unacknowledged.pop_front()
        {
            self.acknowledged += 1;
            if self.transmitted > 0 {
                self.transmitted -= 1;
                self.transmitted_bytes -= done.len();
            }
            self.is_urgent |= self.transmitted < self.unacknowledged.len();
        }
        if is_missing != 0 && now - self.last_resent >= RESEND_INTERVAL {
            (self.transmitted, self.transmitted_bytes) = (0, 0);
            (self.last_resent, self.is_urgent) = (now, true);
        }

        let was_missing = self.announced > self.received;
        self.announced = self.announced.max(number);
        let is_next = number == self.received + 1 && !frame.is_empty();
        self.received += u64::from(is_next);
        self.bytes_to_acknowledge += frame.len();
        self.is_urgent |= self.bytes_to_acknowledge > WINDOW_BYTES / 4
            || !was_missing && self.announced > self.received;
        is_next.then_some((epoch, frame))
    }

    fn is_due(&self, now: Moment) -> bool {
        let patience = if self.has_lingering {
            BRIEF_LINGER
        } else if !self.filling.is_empty() {
            LINGER
        } else if !self.is_settled() || self.bytes_to_acknowledge > 0 {
            PROMPT_AFTER
        } else {
            HEARTBEAT_AFTER
        };
        now - self.last_sent >= patience
    }

    fn is_settled(&self) -> bool {
        self.filling.is_empty() && self.unacknowledged.is_empty() && self.announced == self.received
    }
}

/// A node's links to all other members.
#[derive(Default)]
pub struct Links {
    /// In order of incarnation.
    links: Vec<Link>,
    epoch: Epoch,
    /// Any incarnation above this that sends a frame has joined in a view still to be learnt.
    newest_member: Incarnation,
    has_urgent: bool,
    /// Whether each link can expect an urgent message within a few milliseconds.
    pub is_busy: bool,
    frames: Frames,
    pub sent_bytes: u64,
    pub sent_frames: u64,
}

impl Links {
    pub fn enter(&mut self, view: &View, me: Incarnation) {
        let members = || view.members.iter().map(|member| member.incarnation);
        self.newest_member = members().fold(self.newest_member, Ord::max);
        self.links
            .retain(|link| link.peer > self.newest_member || members().any(|it| it == link.peer));
        // A frame has one epoch.
        self.links.iter_mut().for_each(|link| link.finish_frame(self.epoch));
        self.epoch = view.epoch;
        for peer in members().filter(|&peer| peer != me) {
            if let Err(index) = self.find(peer) {
                self.links.insert(index, Link { peer, ..Link::default() });
            }
        }
    }

    fn find(&self, peer: Incarnation) -> Result<usize, usize> {
        self.links.binary_search_by_key(&peer, |link| link.peer)
    }

    /// A message to a former member is dropped.
    #[inline]
    pub fn send(&mut self, to: Incarnation, message: &Message) {
        let Ok(index) = self.find(to) else { return };
        let link = &mut self.links[index];
        if link.filling.is_empty() {
            link.filling.reserve(1024);
            link.filling.resize(HEADER_BYTES, 0);
        }
        postcard::to_io(message, &mut link.filling).expect("writing to memory can't fail");
        match message.urgency() {
            Urgency::Soon if self.is_busy => link.has_lingering = true,
            Urgency::Now | Urgency::Soon => link.is_urgent = true,
            Urgency::Whenever => {}
        }
        if message.is_vital() {
            link.last_vital = link.acknowledged + link.unacknowledged.len() as u64 + 1;
        }
        if link.filling.len() >= FULL_FRAME_BYTES {
            link.finish_frame(self.epoch);
            link.is_urgent = true;
        }
        self.has_urgent |= link.is_urgent;
    }

    /// The sender's epoch and the messages, if this is the next frame.
    pub fn receive<'a>(
        &mut self,
        peer: Incarnation,
        frame: &'a [u8],
        now: Moment,
    ) -> Option<(Epoch, &'a [u8])> {
        let index = match self.find(peer) {
            Ok(index) => index,
            Err(_) if peer <= self.newest_member => return None,
            Err(index) => {
                self.links.insert(index, Link { peer, ..Link::default() });
                index
            }
        };
        let messages = self.links[index].receive(frame, now);
        self.has_urgent |= self.links[index].is_urgent;
        messages
    }

    pub fn wants_flush(&self) -> bool {
        self.has_urgent || !self.frames.is_empty()
    }

    pub fn flush(&mut self, now: Moment) {
        if std::mem::take(&mut self.has_urgent) {
            for link in self.links.iter_mut().filter(|link| link.is_urgent) {
                link.transmit(self.epoch, now, &mut self.frames);
            }
        }
    }

    /// Sends what has lingered, and heartbeats. Returns the members that have been silent too long.
    pub fn tick(&mut self, now: Moment, elapsed: Duration) -> Vec<Incarnation> {
        let mut suspects = Vec::new();
        for link in self.links.iter_mut().filter(|link| link.peer <= self.newest_member) {
            if link.is_due(now) {
                link.transmit(self.epoch, now, &mut self.frames);
            }
            link.silence += elapsed.min(MAX_TICK);
            if link.silence >= SUSPECT_AFTER {
                link.silence -= SUSPECT_AGAIN_AFTER;
                suspects.push(link.peer);
            }
        }
        suspects
    }

    pub fn poll_frame(&mut self) -> Option<(Incarnation, Bytes)> {
        let (peer, frame) = self.frames.pop_front()?;
        self.sent_frames += 1;
        self.sent_bytes += frame.len() as u64;
        Some((peer, frame))
    }

    /// Whether every peer has handled all vital messages of this node, and this node all that they
    /// had sent by then.
    pub fn are_settled(&self) -> bool {
        let is_settled =
            |link: &Link| link.acknowledged >= link.last_vital && link.announced == link.received;
        self.links.iter().all(is_settled)
    }
}
