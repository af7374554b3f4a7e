//! The one way in to the [`Supervisor`], and the one way out of it to the network.

use std::sync::atomic::Ordering::SeqCst;
use std::task::Waker;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use tidepool_base::{Moment, TransactionId};
use tidepool_net::now;
use tidepool_node::{Route, Supervisor};
use tidepool_txn::{EngineError, Reply, Request};

use super::desk::Desks;
use super::member::LocalMember;
use super::ports::Ports;
use super::report::{Cause, Tally};
use crate::Relaying;

pub(super) type Answer = Result<Reply, EngineError>;
/// Waking another thread is a system call, so it waits until the lock is free.
pub(super) type Wakers = SmallVec<[Waker; 8]>;

/// What the mutex guards.
pub(super) struct Core {
    pub supervisor: Supervisor,
    pub ports: Ports,
    pub desks: Desks,
    pub tally: Tally,
    waiters: FxHashMap<TransactionId, Waiter>,
}

/// A request whose reply has not been taken.
struct Waiter {
    cause: Cause,
    since: Moment,
    asker: Asker,
}

pub(super) enum Asker {
    /// A task of the supervisor's own loop, which takes the reply itself.
    Task(Option<Waker>),
    Desk(usize),
}

impl Core {
    pub fn new(supervisor: Supervisor, desks: usize, relaying: Relaying) -> Core {
        let (desks, waiters) = (Desks::new(desks), FxHashMap::default());
        Core { supervisor, ports: Ports::new(relaying), desks, tally: Tally::default(), waiters }
    }

    pub fn choose_relay(&mut self) {
        let via = self.supervisor.relay_of_view().map(|member| member.incarnation);
        let route =
            self.supervisor.incarnation().zip(via).map(|(local, via)| Route::Relay { local, via });
        self.supervisor
            .use_relay(via.filter(|_| route.is_some_and(|route| self.ports.prefers(route))));
    }

    /// How many requests SQL is waiting for.
    pub fn requests(&self) -> usize {
        self.waiters.len()
    }

    /// What the transaction has asked for, and when.
    pub fn request_of(&self, transaction: TransactionId) -> Option<(Cause, Moment)> {
        self.waiters.get(&transaction).map(|waiter| (waiter.cause, waiter.since))
    }

    pub fn submit(&mut self, now: Moment, transaction: TransactionId, request: Request, by: Asker) {
        let waiter = Waiter { cause: Cause::of(&request), since: now, asker: by };
        self.waiters.insert(transaction, waiter);
        self.ports.choice.note_request(matches!(request, Request::Commit(_)));
        self.supervisor.submit(now, transaction, request);
    }

    pub fn take_reply(&mut self, now: Moment, transaction: TransactionId) -> Option<Answer> {
        let reply = self.supervisor.take_reply(now, transaction)?;
        let waiter = self.waiters.remove(&transaction).expect("a request was submitted");
        self.tally.record(waiter.cause, now - waiter.since, reply.as_ref().err());
        Some(reply)
    }

    pub fn wake_on_reply(&mut self, transaction: TransactionId, waker: &Waker) {
        let waiter = self.waiters.get_mut(&transaction).expect("a request was submitted");
        waiter.asker = Asker::Task(Some(waker.clone()));
    }

    pub fn end(&mut self, now: Moment, transaction: TransactionId) {
        self.waiters.remove(&transaction);
        self.supervisor.end(now, transaction);
    }

    /// Follows every input: no desk is left with an old admission, and no reply unclaimed.
    fn settle(&mut self, now: Moment, to_wake: &mut Wakers) {
        loop {
            self.renew_admissions(now);
            let Some(first) = self.supervisor.poll_ready() else { return };
            let mut ready = Some(first);
            while let Some(transaction) = ready {
                match self.waiters.get_mut(&transaction).map(|waiter| &mut waiter.asker) {
                    Some(Asker::Task(waker)) => to_wake.extend(waker.take()),
                    Some(&mut Asker::Desk(desk)) => {
                        let reply = self.take_reply(now, transaction);
                        self.desks.answer(desk, reply.map(|reply| (transaction, reply)));
                    }
                    None => {}
                }
                ready = self.supervisor.poll_ready();
            }
        }
    }
}

impl LocalMember {
    /// Gives the supervisor some input, and then wakes whoever that concerns. The clock is read under
    /// the lock, so a lease is never checked against a time from before the wait for it.
    pub(super) fn input<T>(&self, input: impl FnOnce(&mut Core, Moment) -> T) -> T {
        self.with_core(|core, now, to_wake| {
            let result = input(core, now);
            self.collect_grants(core);
            core.settle(now, to_wake);
            result
        })
    }

    /// Takes the desks' orders, lets `end_batch` make the supervisor's frames, and sends what has come
    /// of it all: one write for each link, and one wake-up for each desk.
    pub(super) fn send(&self, end_batch: impl FnOnce(&mut Core, Moment)) {
        let senders = self.with_core(|core, now, to_wake| {
            core.take_all_orders();
            end_batch(core, now);
            self.collect_grants(core);
            core.settle(now, to_wake);
            core.desks.deliver(to_wake);
            while let Some((route, frame)) = core.supervisor.poll_frame() {
                core.ports.queue(route, frame);
            }
            core.ports.take_unflushed()
        });
        senders.iter().for_each(|sender| sender.flush());
    }

    pub(super) fn request_flush(&self) {
        if !self.flush_is_due.load(SeqCst) && !self.flush_is_due.swap(true, SeqCst) {
            self.flusher.notify_one();
        }
    }

    pub(super) async fn keep_flushing(&self) {
        loop {
            self.flusher.notified().await;
            // Every task that can run, and all input that has arrived, goes first and joins this
            // batch. The busier the node, the more each system call carries.
            tokio::task::yield_now().await;
            self.flush_is_due.store(false, SeqCst);
            self.send(|core, now| core.supervisor.flush(now));
        }
    }

    fn with_core<T>(&self, action: impl FnOnce(&mut Core, Moment, &mut Wakers) -> T) -> T {
        let mut to_wake = Wakers::new();
        let mut core = self.core.lock();
        let result = action(&mut core, now(), &mut to_wake);
        let wants_flush = !self.flush_is_due.load(SeqCst)
            && (core.desks.have_answers() || core.supervisor.wants_flush());
        drop(core);
        to_wake.into_iter().for_each(Waker::wake);
        if wants_flush {
            self.request_flush();
        }
        result
    }
}
