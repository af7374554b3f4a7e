//! A slot that is being streamed: what has been sent, and what its consumer has said.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use tidepool_feed::{HeldSlot, Lsn, Progress, Reader, Sender};
use tidepool_types::Result;

use crate::Session;
use crate::clock::now;
use crate::settings::milliseconds;

/// A consumer that says nothing for longer has its lag measured more coarsely.
const MOST_SAMPLES: usize = 4096;

pub struct Stream {
    slot: Rc<HeldSlot>,
    sender: RefCell<Sender>,
    saved: Cell<Option<Progress>>,
    /// Positions that have been sent and not yet flushed, each with the time of its transaction.
    samples: RefCell<VecDeque<(Lsn, i64)>>,
    /// How long the consumer may stay silent.
    pub timeout: Option<Duration>,
}

impl Stream {
    pub(super) fn new(session: &Session, slot: Rc<HeldSlot>, reader: &Reader) -> Stream {
        let sender = Sender {
            role: session.login.role.id,
            application: session.settings.get("application_name").to_owned(),
            address: session.login.address,
            connected: session.activity.lock().connected,
            progress: Progress { sent: reader.position(), ..Progress::default() },
        };
        let timeout = milliseconds(session.settings.get("wal_sender_timeout")).filter(|&it| it > 0);
        let timeout = timeout.map(Duration::from_millis);
        Stream {
            slot,
            sender: sender.into(),
            saved: Cell::new(None),
            samples: RefCell::default(),
            timeout,
        }
    }

    /// How far all has been sent, and the time, for a keepalive message.
    pub fn standing(&self) -> (u64, i64) {
        (self.sender.borrow().progress.sent.0, now())
    }

    pub fn note_sent(&self, reader: &Reader, is_at_end: bool) {
        let (progress, samples) =
            (&mut self.sender.borrow_mut().progress, &mut self.samples.borrow_mut());
        if reader.position() > progress.sent && samples.len() < MOST_SAMPLES {
            samples.push_back((reader.position(), reader.last_commit_time()));
        }
        progress.sent = reader.position();
        progress.has_caught_up |= is_at_end;
    }

    /// How far the consumer has written, flushed and applied.
    pub fn note_reply(&self, positions: [u64; 3]) {
        let (progress, samples, now) =
            (&mut self.sender.borrow_mut().progress, &mut self.samples.borrow_mut(), now());
        for ((position, known), lag) in
            positions.map(Lsn).into_iter().zip(&mut progress.reported).zip(&mut progress.lags)
        {
            let reached = samples.iter().rfind(|sample| *known < sample.0 && sample.0 <= position);
            (*known, *lag) = (position, reached.map(|sample| (now - sample.1).max(0)).or(*lag));
        }
        samples.retain(|sample| sample.0 > progress.reported[1]);
        progress.replied = Some(now);
    }

    /// Moves the slot on to what the consumer has flushed.
    pub async fn save(&self) -> Result<()> {
        let sender = self.sender.borrow().clone();
        let progress = sender.progress;
        if self.saved.get() != Some(progress) {
            self.slot.confirm(progress.reported[1].min(progress.sent), Some(sender)).await?;
            self.saved.set(Some(progress));
        }
        Ok(())
    }

    pub async fn finish(self) -> Result<()> {
        self.save().await?;
        self.slot.release().await;
        Ok(())
    }
}
