//! The queue in memory by which everything reaches a shard from outside its thread.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use parking_lot::Mutex;
use tidepool_node::Notice;
use tokio::sync::Notify;

/// Beyond this, frames are dropped, and their senders will send them again. Each sender has a
/// window, so it takes many of them and a shard that has stopped.
const MAX_BYTES: usize = 64 << 20;
const KEPT_BYTES: usize = 1 << 20;

/// On a cache line of its own, since every thread of the node writes to it.
#[derive(Default)]
#[repr(align(128))]
pub(super) struct Mailbox {
    frames: Mutex<Frames>,
    /// Whether the thread is sure to look here without being told. A busy one nearly always is, so
    /// its siblings make no system call to reach it.
    round_is_due: AtomicBool,
    bell: Notify,
    has_notices: AtomicBool,
    notices: Mutex<Vec<Notice>>,
}

/// Copied end to end, so that no allocation passes between threads and the reader has one stream
/// of memory to fetch.
#[derive(Default)]
pub(super) struct Frames(Vec<u8>);

impl Frames {
    fn push(&mut self, frame: &[u8]) {
        self.0.extend_from_slice(&(frame.len() as u32).to_le_bytes());
        self.0.extend_from_slice(frame);
    }

    pub fn iter(&self) -> impl Iterator<Item = &[u8]> {
        let mut rest = &self.0[..];
        std::iter::from_fn(move || {
            let (length, tail) = rest.split_first_chunk()?;
            let frame;
            (frame, rest) = tail.split_at(u32::from_le_bytes(*length) as usize);
            Some(frame)
        })
    }
}

impl Mailbox {
    /// The caller sees to it that a round follows.
    pub fn post(&self, frame: &[u8]) {
        let mut frames = self.frames.lock();
        if frames.0.len() < MAX_BYTES {
            frames.push(frame);
        }
    }

    /// Replaces `frames` with those that have been posted.
    pub fn take_frames(&self, frames: &mut Frames) {
        frames.0.clear();
        frames.0.shrink_to(KEPT_BYTES);
        std::mem::swap(frames, &mut self.frames.lock());
    }

    /// The caller requests a round once all shards have the notice, so that a shard which has
    /// joined seldom writes to one that has not.
    pub fn post_notice(&self, notice: Notice) {
        self.notices.lock().push(notice);
        self.has_notices.store(true, SeqCst);
    }

    #[inline]
    pub fn take_notices(&self) -> Vec<Notice> {
        match self.has_notices.load(SeqCst) && self.has_notices.swap(false, SeqCst) {
            true => std::mem::take(&mut self.notices.lock()),
            false => Vec::new(),
        }
    }

    pub fn is_round_due(&self) -> bool {
        self.round_is_due.load(SeqCst)
    }

    pub fn request_round(&self) {
        if !self.is_round_due() && !self.round_is_due.swap(true, SeqCst) {
            self.bell.notify_one();
        }
    }

    pub async fn round_requested(&self) {
        self.bell.notified().await;
    }

    /// Comes before the round's last look at the frames, so that none is left unannounced.
    pub fn close_round(&self) {
        self.round_is_due.store(false, SeqCst);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn no_frame_is_lost_or_left_waiting_among_many_senders() {
        const FRAMES: u32 = 20_000;
        let mailbox = std::sync::Arc::new(Mailbox::default());
        for sender in 0..4 {
            let mailbox = mailbox.clone();
            let frame = move |number: u32| [&[sender][..], &number.to_le_bytes()].concat();
            std::thread::spawn(move || {
                (0..FRAMES).for_each(|number| {
                    mailbox.post(&frame(number));
                    mailbox.request_round();
                })
            });
        }
        let (mut frames, mut next) = (Frames::default(), [0; 4]);
        while next != [FRAMES; 4] {
            mailbox.round_requested().await;
            mailbox.close_round();
            mailbox.take_frames(&mut frames);
            for frame in frames.iter() {
                let expected = &mut next[usize::from(frame[0])];
                assert_eq!(frame[1..], expected.to_le_bytes());
                *expected += 1;
            }
        }
    }
}
