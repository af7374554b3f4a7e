//! The one way in to a thread's [`Shard`], and the one way out of it.
//!
//! A thread works in *rounds*: it takes in all the input there is, runs all the SQL that can run,
//! and then sends what has come of it. The busier the thread, the more each frame carries.

use std::sync::Arc;
use std::task::Waker;

use parking_lot::{Mutex, MutexGuard};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use tidepool_base::{Moment, TransactionId};
use tidepool_net::now;
use tidepool_node::Shard;
use tidepool_txn::{EngineError, Reply, Request};

use super::mailbox::{Frames, Mailbox};
use super::outbox::Outbox;
use super::pace::Census;
use super::report::{Cause, Tally};
use super::switch::{Posted, Switch};
use super::watchdog::Vitals;
use crate::Relaying;

pub(super) type Answer = Result<Reply, EngineError>;
type Wakers = SmallVec<[Waker; 8]>;

/// How many sleeping siblings a thread serves in a row, before it wakes the rest.
const MAX_BORROWED_ROUNDS: usize = 6;

#[repr(align(128))]
pub(super) struct Hub {
    /// Among the node's threads.
    pub index: usize,
    /// Its own thread takes this lock. Others do only for reports, or while that thread is held up.
    pub core: Mutex<Core>,
    pub switch: Arc<Switch>,
    pub vitals: Vitals,
    pub census: Census,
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
        Hub {
            index,
            core: Mutex::new(core),
            switch,
            vitals: Vitals::new(now()),
            census: Census::default(),
        }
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
        self.input_to(self.core.lock(), input)
    }

    fn input_to<T>(
        &self,
        mut core: MutexGuard<Core>,
        input: impl FnOnce(&mut Core, Moment) -> T,
    ) -> T {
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
            let posted = self.collect_output(core, now, end_batch);
            self.switch.wake(posted);
            core.outbox.write();
        });
    }

    /// `hubs` are all those of the node.
    pub async fn keep_making_rounds(&self, hubs: &[Arc<Hub>]) {
        loop {
            self.mailbox().round_requested().await;
            self.begin_round(hubs);
            // The SQL that those frames have woken, and all input that has arrived, joins this round.
            if tidepool_node::knob!("K_YIELD", 0) == 0 {
                tokio::task::yield_now().await;
            } else {
                let mut has_yielded = false;
                std::future::poll_fn(|context| {
                    if std::mem::replace(&mut has_yielded, true) {
                        return std::task::Poll::Ready(());
                    }
                    context.waker().wake_by_ref();
                    std::task::Poll::Pending
                })
                .await;
            }
            self.mailbox().close_round();
            self.deliver(self.flush(self.core.lock(), hubs), hubs);
            self.vitals.note_turn();
        }
    }

    fn begin_round(&self, hubs: &[Arc<Hub>]) {
        let core = self.core.lock();
        if core.outbox.choice.favours_answering_first() {
            // Others' operations are answered now, and don't wait for this thread's SQL.
            self.deliver(self.flush(core, hubs), hubs);
        } else {
            self.input_to(core, |core, now| self.take_in_frames(core, now));
        }
    }

    /// Sees to it that each shard in `posted` makes a round.
    ///
    /// To wake a thread costs both threads more than a few operations do, and takes far longer. So if
    /// a sibling sleeps and its frames are routine, this thread *borrows* its shard and makes the round
    /// itself. The answers are then here within microseconds, and the sibling sleeps on.
    pub fn deliver(&self, posted: Posted, hubs: &[Arc<Hub>]) {
        let (mut borrowed, mut done) = (self.wake_or_borrow(posted, hubs, MAX_BORROWED_ROUNDS), 0);
        while let Some(&(index, _)) = borrowed.0.get(done) {
            done += 1;
            let Some(mut core) = hubs[index].core.try_lock() else {
                hubs[index].mailbox().request_round();
                continue;
            };
            core.outbox.counters.borrowed_rounds += 1;
            let more = hubs[index].flush(core, hubs);
            let room = MAX_BORROWED_ROUNDS - borrowed.0.len();
            borrowed.0.extend(self.wake_or_borrow(more, hubs, room).0);
        }
    }

    /// Returns at most `room` shards that are worth borrowing, and wakes the others.
    fn wake_or_borrow(&self, mut posted: Posted, hubs: &[Arc<Hub>], mut room: usize) -> Posted {
        posted.0.retain(|&mut (index, are_routine)| {
            let is_worth_it = are_routine && room > 0 && !hubs[index].vitals.is_awake();
            match is_worth_it {
                true => room -= 1,
                false => hubs[index].mailbox().request_round(),
            }
            is_worth_it
        });
        posted
    }

    /// Ends a round. Siblings are woken before the writes, except for those that are returned.
    fn flush(&self, core: MutexGuard<Core>, hubs: &[Arc<Hub>]) -> Posted {
        self.input_to(core, |core, now| {
            let posted = self.collect_output(core, now, |core, now| core.shard.flush(now));
            let sleeping = self.wake_or_borrow(posted, hubs, MAX_BORROWED_ROUNDS);
            core.outbox.write();
            sleeping
        })
    }

    fn collect_output(
        &self,
        core: &mut Core,
        now: Moment,
        end_batch: impl FnOnce(&mut Core, Moment),
    ) -> Posted {
        self.take_in_frames(core, now);
        end_batch(core, now);
        while let Some(report) = core.shard.poll_report() {
            self.switch.reports.send((self.index, report)).ok();
        }
        core.outbox.sort_frames_of(&mut core.shard)
    }

    fn take_in_frames(&self, core: &mut Core, now: Moment) {
        self.mailbox().take_frames(&mut core.frames);
        core.shard.handle_peer_frames(now, core.frames.iter());
    }
}
