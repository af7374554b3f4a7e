//! The shared [`Host`], as one event loop uses it: the [`Engine`] of its SQL, and its flusher.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use rustc_hash::FxHashMap;
use tidepool_base::{Moment, Timestamp, TransactionId, TreeId};
use tidepool_engine::{Cost, Engine, EngineError, Gate, Reply, Request, SchemaVersion};
use tidepool_host::Host;
use tidepool_net::now;

use super::Process;
use super::ports::Ports;
use super::report::{Cause, Tally};

/// What the mutex guards.
pub(super) struct Core {
    pub host: Host,
    pub ports: Ports,
    pub tally: Tally,
    waiters: FxHashMap<TransactionId, Waiter>,
}

/// A request whose reply has not been taken.
struct Waiter {
    cause: Cause,
    since: Moment,
    waker: Option<Waker>,
}

impl Core {
    pub fn new(host: Host) -> Core {
        let waiters = FxHashMap::default();
        Core { host, ports: Ports::default(), tally: Tally::default(), waiters }
    }

    /// How many requests SQL is waiting for.
    pub fn requests(&self) -> usize {
        self.waiters.len()
    }

    /// What the transaction has asked for, and when.
    pub fn request_of(&self, transaction: TransactionId) -> Option<(Cause, Moment)> {
        self.waiters.get(&transaction).map(|waiter| (waiter.cause, waiter.since))
    }
}

pub(super) struct LocalEngine {
    pub process: Arc<Process>,
    flush_is_due: Cell<bool>,
    flusher: Cell<Option<Waker>>,
    /// Empty between calls; kept for its capacity.
    to_wake: RefCell<Vec<Waker>>,
}

impl LocalEngine {
    pub fn new(process: Arc<Process>) -> LocalEngine {
        let (flush_is_due, flusher) = (Cell::new(false), Cell::new(None));
        LocalEngine { process, flush_is_due, flusher, to_wake: RefCell::default() }
    }

    /// Gives the host some input, and then wakes whoever that concerns. The clock is read under
    /// the lock, so a lease is never checked against a time from before the wait for it.
    pub fn input<T>(&self, input: impl FnOnce(&mut Core, Moment) -> T) -> T {
        let mut to_wake = self.to_wake.borrow_mut();
        let mut core = self.process.core.lock();
        let result = input(&mut core, now());
        while let Some(transaction) = core.host.poll_ready() {
            to_wake.extend(core.waiters.get_mut(&transaction).and_then(|it| it.waker.take()));
        }
        if !self.flush_is_due.get() && core.host.wants_flush() {
            self.flush_is_due.set(true);
            to_wake.extend(self.flusher.take());
        }
        // Waking another thread is a system call, so it waits until the lock is free.
        drop(core);
        to_wake.drain(..).for_each(Waker::wake);
        result
    }

    /// Lets `end_batch` make the host's frames, and writes them: one call for each link.
    pub fn send(&self, end_batch: impl FnOnce(&mut Core, Moment)) {
        let senders = self.input(|core, now| {
            end_batch(core, now);
            while let Some((route, frame)) = core.host.poll_frame() {
                core.ports.queue(route, frame);
            }
            core.ports.take_unflushed()
        });
        senders.iter().for_each(|sender| sender.flush());
    }

    pub async fn keep_flushing(&self) {
        loop {
            poll_fn(|context| {
                if self.flush_is_due.get() {
                    return Poll::Ready(());
                }
                self.flusher.set(Some(context.waker().clone()));
                Poll::Pending
            })
            .await;
            // Every task that can run, and all input that has arrived, goes first and joins this
            // batch. The busier the node, the more each system call carries.
            tokio::task::yield_now().await;
            self.flush_is_due.set(false);
            self.send(|core, now| core.host.flush(now));
        }
    }
}

impl Engine for LocalEngine {
    fn begin(&self) -> Result<TransactionId, EngineError> {
        self.process.core.lock().host.begin(now())
    }

    fn submit(&self, transaction: TransactionId, request: Request) {
        self.input(|core, now| {
            let waiter = Waiter { cause: Cause::of(&request), since: now, waker: None };
            core.waiters.insert(transaction, waiter);
            core.host.submit(now, transaction, request);
        });
    }

    fn poll_reply(
        &self,
        transaction: TransactionId,
        context: &mut Context<'_>,
    ) -> Poll<Result<Reply, EngineError>> {
        self.input(|core, now| {
            let Some(reply) = core.host.take_reply(now, transaction) else {
                let waiter = core.waiters.get_mut(&transaction).expect("a request was submitted");
                waiter.waker = Some(context.waker().clone());
                return Poll::Pending;
            };
            let waiter = core.waiters.remove(&transaction).expect("a request was submitted");
            core.tally.record(waiter.cause, now - waiter.since, reply.as_ref().err());
            Poll::Ready(reply)
        })
    }

    fn cancel(&self, transaction: TransactionId) {
        self.input(|core, now| core.host.cancel(now, transaction));
    }

    fn end(&self, transaction: TransactionId) {
        self.input(|core, now| {
            core.waiters.remove(&transaction);
            core.host.end(now, transaction);
        });
    }

    fn try_enter(&self, transaction: TransactionId, gate: Gate) -> Option<SchemaVersion> {
        self.process.core.lock().host.try_enter(transaction, gate)
    }

    fn release_snapshot(&self, transaction: TransactionId, snapshot: Timestamp) {
        self.process.core.lock().host.release_snapshot(transaction, snapshot);
    }

    fn cost(&self, transaction: TransactionId) -> Cost {
        self.process.core.lock().host.cost(transaction)
    }

    fn schema_version(&self) -> SchemaVersion {
        self.process.core.lock().host.schema_version()
    }

    fn new_tree(&self) -> Result<TreeId, EngineError> {
        self.process.core.lock().host.new_tree()
    }

    fn drop_tree(&self, tree: TreeId) {
        self.input(|core, _| core.host.drop_tree(tree));
    }
}
