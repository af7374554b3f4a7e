//! Messages between two nodes: batched into frames, and delivered once and in order over a
//! transport that may lose frames. So a broken connection costs a resend and not a recovery.
//!
//! ```text
//! frame = from:u32 to:u32 number:u64 acknowledged:u64 epoch:u32 flags:u8 message*
//! ```
//!
//! A long message is cut into several frames, so there is no limit to its length.
//!
//! A frame with no messages repeats the number of the last one sent. That is how a receiver finds
//! that it has missed some, and nothing is ever resent on a mere timeout, when the peer may only
//! be slow.
//!
//! A small frame may go by way of a *relay*, and be overtaken by later ones. So frames that come
//! early are kept for a while. The relay is trusted with nothing: a channel that makes no progress
//! goes direct, as do all resends and heartbeats. So a bad relay makes no peer suspect.
//!
//! A node that others queue behind for a hot row is *in a hurry*: its frames go direct, and so do
//! the answers to them.

use std::borrow::Cow;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};
use tidepool_base::control::View;
use tidepool_base::{Epoch, Incarnation, Moment, planted};

use tidepool_cache::Urgency;

use crate::transport::message::Message;

pub const HEADER_BYTES: usize = 29;
const IS_MISSING: u8 = 1;
const IS_HURRIED: u8 = 2;
/// Its last message goes on in the next frame.
const IS_CONTINUED: u8 = 4;
/// Some message in it is not [routine](Message::is_routine).
const IS_DEMANDING: u8 = 8;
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
/// A larger frame is worth a system call of its own.
const MAX_RELAYED_BYTES: usize = 4 << 10;
const MAX_ROUTINE_BYTES: usize = 512;
const MAX_EARLY_FRAMES: usize = 64;
/// How long a frame that was overtaken may take, before it is asked for again.
const GAP_PATIENCE: Duration = Duration::from_millis(20);
/// A channel with no acknowledgment for this long does without the relay, for the time below.
const RELAY_PATIENCE: Duration = Duration::from_millis(100);
const DIRECT_AFTER_TROUBLE: Duration = Duration::from_secs(2);
/// Long enough for a client's COMMIT to come, or the answers to its claims.
const HURRY: Duration = Duration::from_millis(3);
/// A longer gap between ticks is this node's own pause, and says nothing about its peers.
const MAX_TICK: Duration = Duration::from_millis(50);

pub struct Frame {
    pub to: Incarnation,
    pub bytes: Bytes,
    /// Whether it may go by way of a relay.
    pub may_relay: bool,
}

type Frames = VecDeque<Frame>;
/// Encoded, with the epoch in which they were sent.
type Messages<'frame> = (Epoch, Cow<'frame, [u8]>);

/// Who sent a frame, and whom it is for: all that a relay needs to know.
#[inline]
pub fn ends_of(mut frame: &[u8]) -> Option<(Incarnation, Incarnation)> {
    Some((Incarnation(frame.try_get_u32_le().ok()?), Incarnation(frame.try_get_u32_le().ok()?)))
}

#[inline]
pub fn has_messages(frame: &[u8]) -> bool {
    frame.len() > HEADER_BYTES
}

/// Whether the frame will take its shard only a moment, and wakes none of that shard's clients.
#[inline]
pub fn is_routine(frame: &[u8]) -> bool {
    frame.len() <= MAX_ROUTINE_BYTES
        && frame.get(HEADER_BYTES - 1).is_some_and(|flags| flags & IS_DEMANDING == 0)
}

/// A frame that says nothing, whenever it arrives, except that its sender lives.
pub fn sign_of_life(from: Incarnation, to: Incarnation) -> Bytes {
    let mut frame = [from.0, to.0].map(u32::to_le_bytes).concat();
    frame.resize(HEADER_BYTES, 0);
    frame.into()
}

#[derive(Default)]
struct Channel {
    me: Incarnation,
    peer: Incarnation,
    /// The frame being filled. It starts with room for the header.
    filling: Vec<u8>,
    is_urgent: bool,
    is_demanding: bool,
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
    /// The messages of frames that are continued.
    unfinished: Vec<u8>,
    bytes_to_acknowledge: usize,
    silence: Duration,
}

impl Channel {
    fn header(&self, number: u64, epoch: Epoch, now: Moment) -> [u8; HEADER_BYTES] {
        let mut header = [0; HEADER_BYTES];
        let mut writer = &mut header[..];
        writer.put_u32_le(self.me.0);
        writer.put_u32_le(self.peer.0);
        writer.put_u64_le(number);
        writer.put_u64_le(self.received);
        writer.put_u32_le(epoch.0);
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

    fn finish_frame(&mut self, epoch: Epoch, now: Moment) {
        if self.filling.is_empty() {
            return;
        }
        if self.filling.len() > 2 * FULL_FRAME_BYTES {
            let filling = std::mem::take(&mut self.filling);
            let mut pieces = filling[HEADER_BYTES..].chunks(FULL_FRAME_BYTES).peekable();
            while let Some(piece) = pieces.next() {
                let mut header = self.header(self.next_number(), epoch, now);
                header[HEADER_BYTES - 1] |= pieces.peek().map_or(0, |_| IS_CONTINUED);
                self.unacknowledged.push_back([&header, piece].concat().into());
            }
            return;
        }
        let mut header = self.header(self.next_number(), epoch, now);
        header[HEADER_BYTES - 1] |=
            if std::mem::take(&mut self.is_demanding) { IS_DEMANDING } else { 0 };
        self.filling[..HEADER_BYTES].copy_from_slice(&header);
        // The buffer of a small frame is used again, while it is still in the processor's cache.
        self.unacknowledged.push_back(match self.filling.len() <= MAX_RELAYED_BYTES {
            true => Bytes::copy_from_slice(&self.filling),
            false => std::mem::take(&mut self.filling).into(),
        });
        self.filling.clear();
    }

    /// Sends what the window allows, or else an empty frame.
    fn transmit(&mut self, epoch: Epoch, now: Moment, frames: &mut Frames) {
        let carries_fresh_header = !self.filling.is_empty();
        self.finish_frame(epoch, now);
        if self.transmitted == 0 {
            self.awaiting_since = now;
        }
        while self.transmitted_bytes < WINDOW_BYTES
            && let Some(frame) = self.unacknowledged.get(self.transmitted)
        {
            self.transmitted += 1;
            self.transmitted_bytes += frame.len();
            let may_relay = frame.len() <= MAX_RELAYED_BYTES
                && now >= self.direct_until
                && !(self.is_hurried || self.peer_is_hurried);
            frames.push_back(Frame { to: self.peer, bytes: frame.clone(), may_relay });
        }
        if !carries_fresh_header || self.transmitted < self.unacknowledged.len() {
            let header = self.header(self.acknowledged + self.transmitted as u64, epoch, now);
            let bytes = Bytes::copy_from_slice(&header);
            frames.push_back(Frame { to: self.peer, bytes, may_relay: false });
        }
        (self.has_lingering, self.is_hurried, self.peer_is_hurried) = (false, false, false);
        (self.is_urgent, self.last_sent, self.bytes_to_acknowledge) = (false, now, 0);
    }

    fn resend(&mut self, now: Moment) {
        self.direct_until = now + DIRECT_AFTER_TROUBLE;
        if now - self.last_resent >= RESEND_INTERVAL {
            (self.transmitted, self.transmitted_bytes) = (0, 0);
            (self.last_resent, self.is_urgent) = (now, true);
        }
    }

    fn receive<'a>(&mut self, frame: &'a [u8], now: Moment) -> Option<Messages<'a>> {
        let (header, messages) = frame.split_at_checked(HEADER_BYTES)?;
        let mut header = &header[2 * size_of::<Incarnation>()..];
        let (number, acknowledged) = (header.get_u64_le(), header.get_u64_le());
        let flags = header[size_of::<Epoch>()];
        self.peer_is_hurried |= flags & IS_HURRIED != 0;
        self.silence = Duration::ZERO;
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

        let is_next = number == self.received + 1 && !messages.is_empty();
        if is_next || self.announced == self.received {
            self.gap_since = now;
        }
        self.announced = self.announced.max(number);
        self.received += u64::from(is_next);
        self.bytes_to_acknowledge += messages.len();
        self.is_urgent |= self.bytes_to_acknowledge > WINDOW_BYTES / 4;
        if number > self.received && !messages.is_empty() && self.early.len() < MAX_EARLY_FRAMES {
            self.early.insert(number, Bytes::copy_from_slice(frame));
        }
        is_next.then(|| self.open(frame))
    }

    /// The messages that are whole with this frame, which is the next.
    fn open<'a>(&mut self, frame: &'a [u8]) -> Messages<'a> {
        let (header, messages) = frame.split_at(HEADER_BYTES);
        let mut end = &header[HEADER_BYTES - size_of::<Epoch>() - 1..];
        let (epoch, is_continued) = (Epoch(end.get_u32_le()), end.get_u8() & IS_CONTINUED != 0);
        if self.unfinished.is_empty() && !is_continued {
            return (epoch, messages.into());
        }
        self.unfinished.extend_from_slice(messages);
        (epoch, if is_continued { Vec::new() } else { std::mem::take(&mut self.unfinished) }.into())
    }

    fn take_early(&mut self) -> Option<Messages<'static>> {
        while let Some(first) = self.early.first_entry().filter(|it| *it.key() <= self.received + 1)
        {
            let (number, frame) = first.remove_entry();
            if number > self.received {
                self.received = number;
                let (epoch, messages) = self.open(&frame);
                return Some((epoch, messages.into_owned().into()));
            }
        }
        None
    }

    fn is_due(&self, now: Moment) -> bool {
        let patience = if self.has_lingering {
            BRIEF_LINGER
        } else if !self.filling.is_empty() || self.is_missing(now) {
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

/// A node's channels to all other members.
#[derive(Default)]
pub struct Channels {
    me: Incarnation,
    /// As of the last flush.
    now: Moment,
    /// In order of incarnation.
    channels: Vec<Channel>,
    epoch: Epoch,
    /// Any incarnation above this that sends a frame has joined in a view still to be learnt.
    newest_member: Incarnation,
    has_urgent: bool,
    /// Whether each channel can expect an urgent message within a few milliseconds.
    pub is_busy: bool,
    hurried_until: Moment,
    frames: Frames,
}

impl Channels {
    pub fn new(me: Incarnation) -> Channels {
        Channels { me, ..Channels::default() }
    }

    pub fn enter(&mut self, view: &View) {
        let me = self.me;
        let members = || view.shards();
        self.newest_member = members().fold(self.newest_member, Ord::max);
        self.channels.retain(|channel| {
            channel.peer > self.newest_member || view.member_with(channel.peer).is_some()
        });
        // A frame has one epoch.
        self.channels.iter_mut().for_each(|channel| channel.finish_frame(self.epoch, self.now));
        self.epoch = view.epoch;
        for peer in members().filter(|&peer| peer != me) {
            if let Err(index) = self.find(peer) {
                self.channels.insert(index, Channel { me, peer, ..Channel::default() });
            }
        }
    }

    fn find(&self, peer: Incarnation) -> Result<usize, usize> {
        self.channels.binary_search_by_key(&peer, |channel| channel.peer)
    }

    /// A message to a former member is dropped.
    #[inline]
    pub fn send(&mut self, to: Incarnation, message: &Message) {
        let Ok(index) = self.find(to) else { return };
        let channel = &mut self.channels[index];
        if channel.filling.is_empty() {
            channel.filling.resize(HEADER_BYTES, 0);
        }
        postcard::to_io(message, &mut channel.filling).expect("writing to memory can't fail");
        channel.is_demanding |= !message.is_routine();
        match message.urgency() {
            Urgency::Soon if self.is_busy => channel.has_lingering = true,
            Urgency::Now | Urgency::Soon => channel.is_urgent = true,
            Urgency::Whenever => {}
        }
        let mut number = channel.next_number();
        if channel.filling.len() >= FULL_FRAME_BYTES {
            channel.finish_frame(self.epoch, self.now);
            (channel.is_urgent, number) = (true, channel.next_number() - 1);
        }
        if message.is_vital() || planted!(leaver_waits_for_reports) {
            channel.last_vital = number;
        }
        self.has_urgent |= channel.is_urgent;
    }

    /// The sender's epoch and the messages, if this is the next frame.
    pub fn receive<'a>(
        &mut self,
        peer: Incarnation,
        frame: &'a [u8],
        now: Moment,
    ) -> Option<Messages<'a>> {
        let index = match self.find(peer) {
            Ok(index) => index,
            Err(_) if peer <= self.newest_member => return None,
            Err(index) => {
                self.channels.insert(index, Channel { me: self.me, peer, ..Channel::default() });
                index
            }
        };
        let messages = self.channels[index].receive(frame, now);
        self.has_urgent |= self.channels[index].is_urgent;
        messages
    }

    /// The next frame, if it came early.
    #[inline]
    pub fn take_early(&mut self, peer: Incarnation) -> Option<Messages<'static>> {
        let index = self.find(peer).ok()?;
        self.channels[index].take_early()
    }

    /// The relay had no channel to the peer.
    pub fn handle_bounce(&mut self, peer: Incarnation, now: Moment) {
        if let Ok(index) = self.find(peer) {
            self.channels[index].resend(now);
            self.has_urgent = true;
        }
    }

    pub fn hurry(&mut self, now: Moment) {
        if crate::knob!("K_HURRY", 1) == 0 { return; }
        self.hurried_until = now + HURRY;
    }

    pub fn is_hurried(&self, now: Moment) -> bool {
        now < self.hurried_until
    }

    pub fn wants_flush(&self) -> bool {
        self.has_urgent || !self.frames.is_empty()
    }

    pub fn flush(&mut self, now: Moment) {
        self.now = now;
        if std::mem::take(&mut self.has_urgent) {
            let is_hurried = self.is_hurried(now);
            for channel in self.channels.iter_mut().filter(|channel| channel.is_urgent) {
                channel.is_hurried = is_hurried;
                channel.transmit(self.epoch, now, &mut self.frames);
            }
        }
    }

    /// Sends what has lingered, and heartbeats. Returns the members that have been silent too long.
    pub fn tick(&mut self, now: Moment, elapsed: Duration) -> Vec<Incarnation> {
        let mut suspects = Vec::new();
        for channel in self.channels.iter_mut().filter(|channel| channel.peer <= self.newest_member)
        {
            if channel.transmitted > 0 && now - channel.awaiting_since >= RELAY_PATIENCE {
                channel.direct_until = now + DIRECT_AFTER_TROUBLE;
            }
            if channel.is_due(now) {
                channel.transmit(self.epoch, now, &mut self.frames);
            }
            channel.silence += elapsed.min(MAX_TICK);
            if channel.silence >= SUSPECT_AFTER {
                channel.silence -= SUSPECT_AGAIN_AFTER;
                suspects.push(channel.peer);
            }
        }
        suspects
    }

    pub fn poll_frame(&mut self) -> Option<Frame> {
        self.frames.pop_front()
    }

    /// Whether every peer has handled all vital messages of this node, and this node all that they
    /// had sent by then.
    pub fn are_settled(&self) -> bool {
        let is_settled = |channel: &Channel| {
            channel.acknowledged >= channel.last_vital && channel.announced == channel.received
        };
        self.channels.iter().all(is_settled)
    }
}

#[cfg(test)]
mod tests {
    use tidepool_base::control::Member;
    use tidepool_base::{PageId, TreeId};

    use super::*;

    #[test]
    fn a_long_message_travels_in_short_frames() {
        let ends = [Incarnation(1), Incarnation(2)];
        let members = ends.map(|incarnation| Member { incarnation, ..Member::default() }).into();
        let view = View { epoch: Epoch(1), members, ..View::default() };
        let [mut sender, mut receiver] = ends.map(Channels::new);
        sender.enter(&view);
        receiver.enter(&view);

        let pages = (0..1 << 18).map(|number| PageId { tree: TreeId(1), number });
        let message = Message::Holdings(pages.collect());
        sender.send(ends[1], &message);
        sender.flush(Moment::ZERO);
        let mut arrived = Vec::new();
        while let Some(Frame { bytes, .. }) = sender.poll_frame() {
            assert!(bytes.len() <= HEADER_BYTES + FULL_FRAME_BYTES && arrived.is_empty());
            arrived = receiver.receive(ends[0], &bytes, Moment::ZERO).unwrap().1.into_owned();
            if !arrived.is_empty() {
                break;
            }
        }
        assert_eq!(arrived, postcard::to_stdvec(&message).unwrap());
    }
}
