//! The one way in to a thread's [`Shard`], and the one way out of it.
//!
//! A thread works in *rounds*: it takes in all the input there is, runs all the SQL that can run,
//! and then sends what has come of it. The busier the thread, the more each frame carries.

use std::sync::Arc;
use std::task::Waker;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use tidepool_base::{Moment, TransactionId};
use tidepool_net::now;
use tidepool_node::Shard;
use tidepool_txn::{EngineError, Reply, Request};

use super::mailbox::{Frames, Mailbox};
use super::outbox::Outbox;
use super::report::{Cause, Tally};
use super::switch::Switch;
use super::watchdog::Vitals;
use crate::Relaying;

pub(super) type Answer = Result<Reply, EngineError>;
type Wakers = SmallVec<[Waker; 8]>;

#[repr(align(128))]
pub(super) struct Hub {
    /// Among the node's threads.
    pub index: usize,
    /// Its own thread takes this lock. Others do only for reports, or while that thread is held up.
    pub core: Mutex<Core>,
    pub switch: Arc<Switch>,
    pub vitals: Vitals,
}

pub(super) struct Core {
    pub shard: Shard,
    pub outbox: Outbox,
    pub tally: Tally,
    waiters: FxHashMap<TransactionId, Waiter>,
    /// Kept for its memory.
    frames: Frames,
}

/// A request whose reply has not been taken.
struct Waiter {
    cause: Cause,
    since: Moment,
    waker: Option<Waker>,
}

impl Core {
    /// How many requests SQL is waiting for.
    pub fn requests(&self) -> usize {
        self.waiters.len()
    }

    /// What the transaction has asked for, and when.
    pub fn request_of(&self, transaction: TransactionId) -> Option<(Cause, Moment)> {
        self.waiters.get(&transaction).map(|waiter| (waiter.cause, waiter.since))
    }

    pub fn submit(&mut self, now: Moment, transaction: TransactionId, request: Request) {
        let waiter = Waiter { cause: Cause::of(&request), since: now, waker: None };
        self.waiters.insert(transaction, waiter);
        self.outbox.choice.note_request(matches!(request, Request::Commit(_)));
        self.shard.submit(now, transaction, request);
    }

    pub fn take_reply(&mut self, now: Moment, transaction: TransactionId) -> Option<Answer> {
        let reply = self.shard.take_reply(now, transaction)?;
        let waiter = self.waiters.remove(&transaction).expect("a request was submitted");
        self.tally.record(waiter.cause, now - waiter.since, reply.as_ref().err());
        Some(reply)
    }

    pub fn wake_on_reply(&mut self, transaction: TransactionId, waker: &Waker) {
        let waiter = self.waiters.get_mut(&transaction).expect("a request was submitted");
        waiter.waker = Some(waker.clone());
    }

    pub fn end(&mut self, now: Moment, transaction: TransactionId) {
        self.waiters.remove(&transaction);
        self.shard.end(now, transaction);
    }

    fn take_wakers(&mut self) -> Wakers {
        let ready = std::iter::from_fn(|| self.shard.poll_ready());
        ready.filter_map(|transaction| self.waiters.get_mut(&transaction)?.waker.take()).collect()
    }
}

impl Hub {
    pub fn new(index: usize, shard: Shard, switch: Arc<Switch>, relaying: Relaying) -> Hub {
        let core = Core {
            shard,
            outbox: Outbox::new(switch.clone(), relaying),
            tally: Tally::default(),
            waiters: FxHashMap::default(),
            frames: Frames::default(),
        };
        Hub { index, core: Mutex::new(core), switch, vitals: Vitals::new(now()) }
    }

    pub fn mailbox(&self) -> &Mailbox {
        &self.switch.mailboxes[self.index]
    }

    /// Gives the shard some input, and then wakes whoever that concerns.
    ///
    /// The clock is read under the lock, so a lease is never checked against a time from before the
    /// wait for it. The supervisor's notices go first, so a lease that was renewed during a long
    /// step is not taken to be over.
    pub fn input<T>(&self, input: impl FnOnce(&mut Core, Moment) -> T) -> T {
        let mut core = self.core.lock();
        let now = now();
        for notice in self.mailbox().take_notices() {
            core.shard.handle_notice(now, notice);
        }
        let result = input(&mut core, now);
        let wakers = core.take_wakers();
        let wants_round = !self.mailbox().is_round_due() && core.shard.wants_flush();
        drop(core);
        wakers.into_iter().for_each(Waker::wake);
        if wants_round {
            self.mailbox().request_round();
        }
        result
    }

    /// Lets `end_batch` make the shard's frames, and sends them: one write for each link.
    pub fn end_round(&self, end_batch: impl FnOnce(&mut Core, Moment)) {
        self.input(|core, now| {
            self.take_in_frames(core, now);
            end_batch(core, now);
            core.outbox.send_frames_of(&mut core.shard);
            while let Some(report) = core.shard.poll_report() {
                self.switch.reports.send((self.index, report)).ok();
            }
        });
    }

    pub async fn keep_making_rounds(&self) {
        loop {
            self.mailbox().round_requested().await;
            self.input(|core, now| self.take_in_frames(core, now));
            // The SQL that those frames have woken, and all input that has arrived, joins this round.
            tokio::task::yield_now().await;
            self.mailbox().close_round();
            self.end_round(|core, now| core.shard.flush(now));
            self.vitals.note_turn();
        }
    }

    fn take_in_frames(&self, core: &mut Core, now: Moment) {
        self.mailbox().take_frames(&mut core.frames);
        core.shard.handle_peer_frames(now, core.frames.iter());
    }
}
