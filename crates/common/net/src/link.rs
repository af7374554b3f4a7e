//! The two ends of an established link.
//!
//! A frame is a little-endian `u32` length and that many bytes. The greatest length stands for a
//! heartbeat, which has no bytes and which the receiver never shows.

use std::io::ErrorKind::{Interrupted, WouldBlock};
use std::io::{self, Read};
use std::net::Shutdown;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU16, AtomicU32};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use socket2::SockRef;
use tidepool_base::Incarnation;
use tokio::io::Interest;
use tokio::net::TcpStream;
use tokio::sync::Notify;
use tokio::time::MissedTickBehavior;

use crate::congestion::{self, Flow};
use crate::encryption::Session;
use crate::handshake::Admission;
use crate::loss::LossCount;
use crate::{Greeting, NetError, tcp};

/// Room for the largest log entry and what wraps it.
pub const MAX_FRAME_BYTES: usize = 160 << 20;
/// A link whose other end is this far behind is closed.
const MAX_BACKLOG_BYTES: usize = 256 << 20;
const HEADER_BYTES: usize = 4;
const HEARTBEAT: u32 = u32::MAX;
/// The usual size of a buffer. One that grew far beyond it is given back once it is empty.
const BUFFER_BYTES: usize = 128 << 10;
const OVERGROWN_BYTES: usize = 16 * BUFFER_BYTES;

const BEAT: Duration = Duration::from_millis(400);
/// Silence is counted in our own beats, not in time, so that our own pause is not held against
/// the other end.
const MAX_SILENT_BEATS: u32 = 6;

pub struct Link {
    pub greeting: Greeting,
    pub sender: Sender,
    pub receiver: Receiver,
}

/// Sends from any thread, and never blocks. Frames for a closed link are dropped.
#[derive(Clone)]
pub struct Sender(Arc<Shared>);

/// Dropping the receiver closes the link.
pub struct Receiver {
    shared: Arc<Shared>,
    /// Frames not yet shown lie in `buffer[start..end]`.
    buffer: Vec<u8>,
    start: usize,
    end: usize,
    /// Empty unless the link is encrypted.
    ciphertext: Vec<u8>,
    /// The frame that is arriving is a large one.
    awaits_bulk: bool,
}

struct Shared {
    socket: TcpStream,
    output: Mutex<Output>,
    /// Tells the upkeep task that the socket is full or the link is closed.
    upkeep: Notify,
    drained: Notify,
    receiver_waits: AtomicBool,
    silent_beats: AtomicU32,
    quietness: AtomicU32,
    loss_per_mille: AtomicU16,
    admission: Admission,
    flow: Mutex<Flow>,
}

#[derive(Default)]
struct Output {
    session: Option<Session>,
    /// Frames queued since the last flush.
    queued: Vec<u8>,
    /// Flushed, and encrypted if need be. The socket has taken the first `written` bytes.
    backlog: Vec<u8>,
    written: usize,
    flushed_since_beat: bool,
    /// When [`Sender::keep_up_now`] last sent a heartbeat.
    last_watchdog: Option<Instant>,
    closed: Option<&'static str>,
}

impl Link {
    pub(crate) fn start(
        socket: TcpStream,
        session: Option<Session>,
        greeting: Greeting,
        admission: Admission,
    ) -> Link {
        let ciphertext = vec![0; if session.is_some() { BUFFER_BYTES } else { 0 }];
        let shared = Arc::new(Shared {
            socket,
            output: Mutex::new(Output { session, ..Output::default() }),
            upkeep: Notify::new(),
            drained: Notify::new(),
            receiver_waits: AtomicBool::new(false),
            silent_beats: AtomicU32::new(0),
            quietness: AtomicU32::new(1),
            loss_per_mille: AtomicU16::new(0),
            admission,
            flow: Mutex::default(),
        });
        tokio::spawn(shared.clone().keep_up());
        let sender = Sender(shared.clone());
        let receiver = Receiver {
            shared,
            buffer: Vec::new(),
            start: 0,
            end: 0,
            ciphertext,
            awaits_bulk: false,
        };
        Link { greeting, sender, receiver }
    }

    /// Hands a link that has not been used yet to the runtime of the calling thread.
    pub fn move_here(self) -> Result<Link, NetError> {
        assert!(self.receiver.buffer.is_empty(), "the link has been used");
        let shared = &self.receiver.shared;
        let socket = TcpStream::from_std(SockRef::from(&shared.socket).try_clone()?.into())?;
        // Marked as closed without closing, so that the old half ends and leaves the socket be.
        let moved = Output { closed: Some("it was moved"), ..Output::default() };
        let output = std::mem::replace(&mut *shared.output.lock(), moved);
        shared.upkeep.notify_one();
        match output.closed {
            Some(reason) => Err(NetError::Closed(reason)),
            None => {
                Ok(Link::start(socket, output.session, self.greeting, shared.admission.clone()))
            }
        }
    }

    pub fn is_encrypted(&self) -> bool {
        !self.receiver.ciphertext.is_empty()
    }
}

impl Sender {
    /// Adds a frame to the next [`Sender::flush`].
    pub fn queue(&self, frame: &[u8]) {
        self.queue_with(|buffer| buffer.extend_from_slice(frame));
    }

    /// Queues the frame that `encode` appends to the buffer.
    pub fn queue_with(&self, encode: impl FnOnce(&mut Vec<u8>)) {
        self.0.queue_with(&mut self.0.output.lock(), encode);
    }

    /// Queues a frame for one of the shards that share the link ([`Party::Shards`](crate::Party)), or
    /// without one a plain frame.
    pub fn queue_for(&self, shard: Option<Incarnation>, frame: &[u8]) {
        self.queue_with(|buffer| put_frame(shard, frame, buffer));
    }

    /// Queues the frames as [`Sender::queue_for`] does, and flushes. It drops those that come when
    /// `limit_bytes` are unsent.
    pub fn send_all_within(
        &self,
        limit_bytes: usize,
        frames: impl Iterator<Item = (Option<Incarnation>, impl AsRef<[u8]>)>,
    ) {
        let output = &mut *self.0.output.lock();
        for (shard, frame) in frames {
            if output.unsent_bytes() < limit_bytes {
                self.0.queue_with(output, |buffer| put_frame(shard, frame.as_ref(), buffer));
            }
        }
        self.0.flush(output);
    }

    /// Queues a message as one frame, in postcard's encoding.
    pub fn queue_message(&self, message: &impl Serialize) {
        self.queue_with(|buffer| {
            postcard::to_io(message, buffer).expect("a message can be encoded");
        });
    }

    /// Writes all that is queued with one system call, or none if there is nothing. What the
    /// socket can't take now is written in the background.
    pub fn flush(&self) {
        self.0.flush(&mut self.0.output.lock());
    }

    pub fn send(&self, frame: &[u8]) {
        self.queue(frame);
        self.flush();
    }

    pub fn send_message(&self, message: &impl Serialize) {
        self.queue_message(message);
        self.flush();
    }

    /// How many in a thousand of its last packets had to be sent again.
    pub fn loss_per_mille(&self) -> u16 {
        self.0.loss_per_mille.load(Relaxed)
    }

    /// Whether bulk is getting through, either way. It must be asked again and again, and says no at first.
    pub fn is_moving_bulk(&self) -> bool {
        self.0.flow.lock().is_moving(&self.0.socket)
    }

    pub fn unsent_bytes(&self) -> usize {
        self.0.output.lock().unsent_bytes()
    }

    /// Waits until the socket has taken all that was flushed, or the link is closed.
    pub async fn drained(&self) {
        loop {
            let drained = self.0.drained.notified();
            if self.0.output.lock().backlog.is_empty() {
                return;
            }
            drained.await;
        }
    }

    /// Does the background's work, for when the runtime that the link belongs to is held up.
    pub fn keep_up_now(&self) {
        let mut output = self.0.output.lock();
        if output.closed.is_some() {
            return;
        }
        if output.backlog.is_empty() && output.last_watchdog.is_none_or(|at| at.elapsed() > BEAT) {
            output.last_watchdog = Some(Instant::now());
            output.queued.extend_from_slice(&HEARTBEAT.to_le_bytes());
            self.0.flush(&mut output);
        } else if !output.backlog.is_empty() && output.write_to(&self.0.socket).is_err() {
            self.0.close(&mut output, "the other end hung up");
        }
    }

    /// Makes the beats so many times longer, which the other end should do too. A packet that is not acknowledged
    /// still ends the link as soon as silence otherwise would.
    pub fn quieten(&self, times: u32) {
        if times > 1 {
            self.0.quietness.store(times, Relaxed);
            SockRef::from(&self.0.socket).set_tcp_user_timeout(Some(BEAT * MAX_SILENT_BEATS)).ok();
        }
    }

    pub fn close(&self) {
        self.0.close(&mut self.0.output.lock(), "this end hung up");
    }

    pub async fn closed(&self) {
        loop {
            let drained = self.0.drained.notified();
            if self.is_closed() {
                return;
            }
            drained.await;
        }
    }

    pub fn is_closed(&self) -> bool {
        self.0.output.lock().closed.is_some()
    }
}

impl Output {
    fn unsent_bytes(&self) -> usize {
        self.queued.len() + self.backlog.len() - self.written
    }

    fn move_queued_to_backlog(&mut self) -> io::Result<()> {
        match &mut self.session {
            Some(session) => session.encrypt(&self.queued, &mut self.backlog)?,
            None if self.backlog.is_empty() => std::mem::swap(&mut self.queued, &mut self.backlog),
            None => self.backlog.extend_from_slice(&self.queued),
        }
        empty(&mut self.queued);
        Ok(())
    }

    /// Returns whether the socket took the whole backlog.
    fn write_to(&mut self, socket: &TcpStream) -> io::Result<bool> {
        match SockRef::from(socket).send(&self.backlog[self.written..]) {
            Ok(bytes) => self.written += bytes,
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
            Err(error) => return Err(error),
        }
        if self.written == self.backlog.len() {
            empty(&mut self.backlog);
            self.written = 0;
        } else if self.written > self.backlog.len() / 2 {
            self.backlog.drain(..self.written);
            self.written = 0;
        }
        Ok(self.backlog.is_empty())
    }
}

fn put_frame(shard: Option<Incarnation>, frame: &[u8], buffer: &mut Vec<u8>) {
    buffer.extend(shard.iter().flat_map(|shard| shard.0.to_le_bytes()));
    buffer.extend_from_slice(frame);
}

/// Splits a frame of a link that shards share.
pub fn shard_of(frame: &[u8]) -> Option<(Incarnation, &[u8])> {
    let (shard, rest) = frame.split_first_chunk()?;
    Some((Incarnation(u32::from_le_bytes(*shard)), rest))
}

fn empty(buffer: &mut Vec<u8>) {
    buffer.clear();
    if buffer.capacity() > OVERGROWN_BYTES {
        buffer.shrink_to(BUFFER_BYTES);
    }
}

impl Shared {
    fn queue_with(&self, output: &mut Output, encode: impl FnOnce(&mut Vec<u8>)) {
        if output.unsent_bytes() > MAX_BACKLOG_BYTES {
            self.close(output, "the other end fell too far behind");
        }
        if output.closed.is_some() {
            return;
        }
        let header = output.queued.len();
        output.queued.extend_from_slice(&[0; HEADER_BYTES]);
        encode(&mut output.queued);
        let length = output.queued.len() - header - HEADER_BYTES;
        if length > MAX_FRAME_BYTES {
            tracing::error!(length, "closed a link rather than send a frame this long");
            return self.close(output, "a frame was too long");
        }
        output.queued[header..][..HEADER_BYTES].copy_from_slice(&(length as u32).to_le_bytes());
        if length > BUFFER_BYTES {
            congestion::note_bulk(&self.socket, length);
        }
    }

    fn flush(&self, output: &mut Output) {
        if output.queued.is_empty() {
            return;
        }
        output.flushed_since_beat = true;
        let socket_is_full = !output.backlog.is_empty();
        let written = output.move_queued_to_backlog().and_then(|()| match socket_is_full {
            true => Ok(false),
            false => output.write_to(&self.socket),
        });
        match written {
            Ok(false) if !socket_is_full => self.upkeep.notify_one(),
            Ok(_) => {}
            Err(_) => self.close(output, "the other end hung up"),
        }
    }

    fn close(&self, output: &mut Output, reason: &'static str) {
        if output.closed.is_none() {
            *output = Output { closed: Some(reason), ..Output::default() };
            // This wakes the receiver. It fails only on a socket that is already dead.
            let _ = SockRef::from(&self.socket).shutdown(Shutdown::Both);
            self.upkeep.notify_one();
            self.drained.notify_waiters();
        }
    }

    /// Does what is off the common path: writes the backlog, sends heartbeats, notices silence.
    async fn keep_up(self: Arc<Self>) {
        let mut beats = tokio::time::interval(BEAT);
        beats.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut losses = LossCount::default();
        loop {
            let has_backlog = match &*self.output.lock() {
                Output { closed: Some(_), .. } => return,
                output => !output.backlog.is_empty(),
            };
            tokio::select! {
                () = self.upkeep.notified() => {}
                _ = beats.tick() => {
                    let per_mille = tcp::info(&self.socket).map_or(0, |info| losses.update(&info));
                    self.loss_per_mille.store(per_mille, Relaxed);
                    self.beat();
                    if let times @ 2.. = self.quietness.load(Relaxed) {
                        beats.reset_after(BEAT * times);
                    }
                }
                _ = self.socket.writable(), if has_backlog => self.write_backlog(),
            }
        }
    }

    fn write_backlog(&self) {
        let mut output = self.output.lock();
        let written = self.socket.try_io(Interest::WRITABLE, || {
            output.write_to(&self.socket)?.then_some(()).ok_or(io::ErrorKind::WouldBlock.into())
        });
        match written {
            Ok(()) => self.drained.notify_waiters(),
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
            Err(_) => self.close(&mut output, "the other end hung up"),
        }
    }

    fn beat(&self) {
        let mut output = self.output.lock();
        let receiver_waits = self.receiver_waits.load(Relaxed);
        if receiver_waits && self.silent_beats.fetch_add(1, Relaxed) >= MAX_SILENT_BEATS {
            self.close(&mut output, "the other end fell silent");
        } else if let Some(reason) = self.admission.end() {
            self.close(&mut output, reason);
        }
        if !output.flushed_since_beat && output.closed.is_none() {
            output.queued.extend_from_slice(&HEARTBEAT.to_le_bytes());
            self.flush(&mut output);
        }
        output.flushed_since_beat = false;
    }

    /// Waits for input and reads it. A short read has emptied the socket, so the next call waits
    /// for the kernel's word rather than asking only to hear `EAGAIN`.
    async fn read(&self, buffer: &mut [u8]) -> Result<usize, NetError> {
        self.receiver_waits.store(true, Relaxed);
        let mut bytes = None;
        while bytes.is_none() {
            std::future::poll_fn(|context| self.socket.poll_read_ready(context)).await?;
            let outcome = self.socket.try_io(Interest::READABLE, || {
                let filled = *bytes.insert((&*SockRef::from(&self.socket)).read(buffer)?);
                (filled == buffer.len()).then_some(()).ok_or(io::ErrorKind::WouldBlock.into())
            });
            match outcome {
                Err(error) if error.kind() != io::ErrorKind::WouldBlock => return Err(error.into()),
                _ => {}
            }
        }
        self.receiver_waits.store(false, Relaxed);
        self.silent_beats.store(0, Relaxed);
        bytes.filter(|&bytes| bytes > 0).ok_or_else(|| {
            NetError::Closed(self.output.lock().closed.unwrap_or("the other end hung up"))
        })
    }
}

impl Receiver {
    /// Waits until [`Receiver::next_frame`] has at least one frame. Safe to cancel.
    pub async fn receive(&mut self) -> Result<(), NetError> {
        while !self.has_frame()? {
            let room = room(&mut self.buffer[self.end..], &mut self.ciphertext);
            let bytes = self.shared.read(room).await?;
            self.take_in(bytes)?;
        }
        Ok(())
    }

    /// Reads what the socket has, without waiting and without the runtime that the link belongs to.
    /// A link that has ended is closed, for [`Receiver::receive`] to report.
    pub fn receive_now(&mut self) {
        while let Ok(false) = self.has_frame() {
            let room = room(&mut self.buffer[self.end..], &mut self.ciphertext);
            let bytes = match (&*SockRef::from(&self.shared.socket)).read(room) {
                Ok(bytes @ 1..) => bytes,
                Err(error) if matches!(error.kind(), WouldBlock | Interrupted) => return,
                _ => {
                    return self
                        .shared
                        .close(&mut self.shared.output.lock(), "the other end hung up");
                }
            };
            self.shared.silent_beats.store(0, Relaxed);
            if self.take_in(bytes).is_err() {
                return self
                    .shared
                    .close(&mut self.shared.output.lock(), "its input was malformed");
            }
        }
    }

    /// If it has none, it makes room for the next read.
    fn has_frame(&mut self) -> Result<bool, NetError> {
        let wanted = next_length(&self.buffer[..self.end], &mut self.start)
            .map_or(0, |length| HEADER_BYTES + length);
        if wanted > HEADER_BYTES + MAX_FRAME_BYTES {
            return Err(NetError::Malformed);
        } else if wanted > 0 && wanted <= self.end - self.start {
            return Ok(true);
        }
        self.make_room(wanted);
        self.awaits_bulk = wanted > BUFFER_BYTES;
        Ok(false)
    }

    fn take_in(&mut self, bytes: usize) -> Result<(), NetError> {
        if self.awaits_bulk {
            congestion::note_bulk(&self.shared.socket, bytes);
        }
        if self.ciphertext.is_empty() {
            self.end += bytes;
        } else {
            let mut output = self.shared.output.lock();
            let session = output.session.as_mut().ok_or(NetError::Closed("it was dropped"))?;
            session.decrypt(&self.ciphertext[..bytes], &mut self.buffer)?;
            self.end = self.buffer.len();
        }
        Ok(())
    }

    /// The next frame that has already arrived.
    pub fn next_frame(&mut self) -> Option<&[u8]> {
        self.frames().next()
    }

    /// All the frames that have already arrived.
    pub fn frames(&mut self) -> impl Iterator<Item = &[u8]> {
        let (arrived, start) = (&self.buffer[..self.end], &mut self.start);
        std::iter::from_fn(move || {
            let length = next_length(arrived, start)?;
            let frame = arrived[*start + HEADER_BYTES..].get(..length)?;
            *start += HEADER_BYTES + length;
            Some(frame)
        })
    }

    /// Waits for the next frame and decodes it, as [`Sender::queue_message`] encoded it.
    pub async fn message<M: DeserializeOwned>(&mut self) -> Result<M, NetError> {
        self.receive().await?;
        let frame = self.next_frame().expect("a frame has arrived");
        postcard::from_bytes(frame).map_err(|_| NetError::Malformed)
    }

    /// Moves the unfinished frame, of `frame_bytes` in all, to the front of a buffer that fits it.
    fn make_room(&mut self, frame_bytes: usize) {
        if self.start > 0 {
            self.buffer.copy_within(self.start..self.end, 0);
            (self.start, self.end) = (0, self.end - self.start);
        }
        let size = frame_bytes.max(BUFFER_BYTES);
        if !self.ciphertext.is_empty() {
            self.buffer.truncate(self.end);
        } else if self.buffer.is_empty() {
            // Zeroed by the allocator, so a quiet link touches little of it.
            self.buffer = vec![0; size];
        } else if self.buffer.len() < size {
            self.buffer.resize(size, 0);
        }
        if self.end == 0 && self.buffer.capacity() > OVERGROWN_BYTES {
            self.buffer.truncate(size);
            self.buffer.shrink_to(size);
        }
    }
}

/// Skips heartbeats, and reads the header after them if it has arrived.
fn next_length(arrived: &[u8], start: &mut usize) -> Option<usize> {
    loop {
        match u32::from_le_bytes(*arrived[*start..].first_chunk()?) {
            HEARTBEAT => *start += HEADER_BYTES,
            length => return Some(length as usize),
        }
    }
}

/// Where a read goes.
fn room<'a>(plain: &'a mut [u8], ciphertext: &'a mut [u8]) -> &'a mut [u8] {
    if ciphertext.is_empty() { plain } else { ciphertext }
}

impl Drop for Receiver {
    fn drop(&mut self) {
        self.shared.close(&mut self.shared.output.lock(), "this end hung up");
    }
}
