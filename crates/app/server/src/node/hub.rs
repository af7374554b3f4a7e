//! The one way in to a thread's [`Shard`], and the one way out of it.
//!
//! A thread works in *rounds*: it takes in all the input there is, runs all the SQL that can run,
//! and then sends what has come of it. The busier the thread, the more each frame carries.

use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use tidepool_base::{Incarnation, Moment, Shortcut, TransactionId};
use tidepool_net::{Receiver, now, shard_of};
use tidepool_node::{Kind, Posted, Report, Shard, StorageRoute, Switch};
use tidepool_store_client::Lane;
use tidepool_txn::{EngineError, Reply, Request, RowKey};
use tokio::sync::{Notify, mpsc};

use super::bell::{Bell, News};
use super::lost_time::{LostTime, lead_of_day};
use super::outbox::Outbox;
use super::ports::{Outlets, Route};
use super::tally::{Cause, Tally};
use super::vitals::Vitals;
use crate::Relaying;

pub(super) const LONG_WAIT: Duration = Duration::from_millis(10);

/// The transactions that have waited long for a row, and for how long so far.
pub(super) type LongWaits = FxHashMap<TransactionId, (RowKey, Duration)>;

pub(super) type Answer = Result<Reply, EngineError>;

/// How many sleeping siblings a thread serves in a row, before it wakes the rest.
const MAX_BORROWED_ROUNDS: usize = 6;

/// What the hubs of a node have in common.
pub(super) struct Shared {
    pub switch: Arc<Switch>,
    pub outbox: Outbox,
    pub bells: Box<[Bell]>,
    /// To the supervisor, with the index of the shard. Shards report only changes.
    reports: mpsc::UnboundedSender<(usize, Report)>,
}

#[repr(align(128))]
pub(super) struct Hub {
    /// Among the node's threads.
    pub index: usize,
    /// Its own thread takes this lock. Others do only for reports, or while that thread is held up.
    pub core: Mutex<Core>,
    pub shared: Arc<Shared>,
    pub vitals: Vitals,
    /// Ends a doze.
    needed: Notify,
}

pub(super) struct Core {
    pub shard: Shard,
    /// For its pages.
    pub outlets: Outlets,
    pub shares_page_links: bool,
    pub tally: Tally,
    pub writes: u64,
    pub borrowed_rounds: u64,
    waiters: FxHashMap<TransactionId, Waiter>,
    lost_time: LostTime,
    pub post_waker: Option<Waker>,
}

/// A request whose reply has not been taken.
struct Waiter {
    cause: Cause,
    since: Moment,
    waker: Option<Waker>,
    /// The shard has said that it has the reply.
    is_ready: bool,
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

    pub fn long_waits(&self, now: Moment) -> LongWaits {
        let old = self.waiters.iter().filter(|(_, waiter)| now - waiter.since >= LONG_WAIT);
        let waits = old.filter_map(|(&transaction, _)| {
            let waited = self.shard.lock_wait(transaction).filter(|it| *it >= LONG_WAIT)?;
            Some((transaction, (self.shard.live()?.awaited_row(transaction)?.clone(), waited)))
        });
        waits.collect()
    }

    pub fn submit(&mut self, now: Moment, transaction: TransactionId, request: Request) {
        let waiter =
            Waiter { cause: Cause::of(&request), since: now, waker: None, is_ready: false };
        self.waiters.insert(transaction, waiter);
        self.shard.submit(now, transaction, request);
    }

    pub fn take_reply(&mut self, now: Moment, transaction: TransactionId) -> Option<Answer> {
        let reply = self.shard.take_reply(now, transaction)?;
        let waiter = self.waiters.remove(&transaction).expect("a request was submitted");
        self.tally.record(waiter.cause, now - waiter.since, reply.as_ref().err());
        Some(reply)
    }

    /// Has `waker` woken when the shard says that it has the reply. Returns false if it has said so since the last call.
    pub fn await_reply(&mut self, transaction: TransactionId, waker: &Waker) -> bool {
        let waiter = self.waiters.get_mut(&transaction).expect("a request was submitted");
        let must_wait = !std::mem::take(&mut waiter.is_ready);
        if must_wait {
            waiter.waker = Some(waker.clone());
        }
        must_wait
    }

    pub fn end(&mut self, now: Moment, transaction: TransactionId) {
        self.waiters.remove(&transaction);
        self.shard.end(now, transaction);
    }

    #[inline(never)]
    fn handle_news(&mut self, now: Moment, news: Vec<News>) {
        for news in news {
            match news {
                News::Notice(notice) => self.shard.handle_notice(now, notice),
                News::Reply(route, frame) => self.shard.handle_storage_frame(now, route, &frame),
            }
        }
    }

    fn is_idle(&self) -> bool {
        self.shard.live().is_some_and(|shard| shard.is_idle())
    }

    fn next_waker(&mut self) -> Option<Waker> {
        while let Some(transaction) = self.shard.poll_ready() {
            let waker = match transaction {
                tidepool_txn::POST_BELL => self.post_waker.take(),
                _ => self.waiters.get_mut(&transaction).and_then(|waiter| {
                    waiter.is_ready = true;
                    waiter.waker.take()
                }),
            };
            if waker.is_some() {
                return waker;
            }
        }
        self.shard.poll_confirmed()
    }
}

#[inline(never)]
fn wake_all(first: Waker, mut core: MutexGuard<Core>) {
    let mut others = SmallVec::<[Waker; 16]>::new();
    while let Some(waker) = core.next_waker() {
        others.push(waker);
    }
    drop(core);
    first.wake();
    if !others.is_empty() {
        others.drain(..).for_each(Waker::wake);
    }
}

impl Shared {
    pub fn new(
        shards: usize,
        relaying: Relaying,
        reports: mpsc::UnboundedSender<(usize, Report)>,
    ) -> Shared {
        let mut switch = Switch::new(shards);
        switch.time_of_day.clock = Some(tidepool_pgwire::read_clock);
        let switch = Arc::new(switch);
        let bells = std::iter::repeat_with(Bell::default).take(shards).collect();
        Shared { outbox: Outbox::new(switch.clone(), relaying), switch, bells, reports }
    }

    pub fn wake(&self, posted: Posted) {
        posted.0.into_iter().for_each(|(index, _)| self.bells[index].request_round());
    }
}

impl Hub {
    pub fn new(index: usize, shard: Shard, shared: Arc<Shared>) -> Hub {
        let core = Core {
            shard,
            outlets: Outlets::default(),
            shares_page_links: false,
            tally: Tally::default(),
            writes: 0,
            borrowed_rounds: 0,
            waiters: FxHashMap::default(),
            lost_time: LostTime::new(|| lead_of_day(now())),
            post_waker: None,
        };
        Hub {
            index,
            core: Mutex::new(core),
            shared,
            vitals: Vitals::new(now()),
            needed: Notify::new(),
        }
    }

    pub fn bell(&self) -> &Bell {
        &self.shared.bells[self.index]
    }

    /// Gives the shard some input, and then wakes whoever that concerns.
    ///
    /// The clock is read under the lock, so a lease is never checked against a time from before the
    /// wait for it. The supervisor's notices go first, so a lease that was renewed during a long
    /// step is not taken to be over.
    pub fn input<T>(&self, input: impl FnOnce(&mut Core, Moment) -> T) -> T {
        self.input_to(self.core.lock(), input)
    }

    #[inline]
    pub fn input_to<T>(
        &self,
        mut core: MutexGuard<Core>,
        input: impl FnOnce(&mut Core, Moment) -> T,
    ) -> T {
        let (now, _) = self.catch_up(&mut core);
        let result = input(&mut core, now);
        self.announce(core, now);
        result
    }

    /// [`Self::input`], for a question that changes nothing.
    #[inline]
    pub fn look<T>(&self, look: impl FnOnce(&Shard, Moment) -> T) -> T {
        let mut core = self.core.lock();
        let (now, had_news) = self.catch_up(&mut core);
        let result = look(&core.shard, now);
        if had_news {
            self.announce(core, now);
        }
        result
    }

    /// Returns the time, and whether there was any news for the shard.
    #[inline(never)]
    fn catch_up(&self, core: &mut Core) -> (Moment, bool) {
        let now = now();
        let has_lost_time =
            core.lost_time.has_grown(lead_of_day(now), || lead_of_day(tidepool_net::now()));
        if has_lost_time {
            core.shard.handle_lost_time(tidepool_net::now());
        }
        let Some(news) = self.bell().take_news() else { return (now, has_lost_time) };
        core.handle_news(now, news);
        (now, true)
    }

    /// Wakes whoever the shard has something for, once its lock is free.
    #[inline(never)]
    fn announce(&self, mut core: MutexGuard<Core>, now: Moment) {
        let wants_round = !self.bell().is_round_due() && core.shard.wants_flush();
        if self.vitals.is_dozing() && !core.is_idle() {
            self.vitals.set_dozing(false, now);
            self.needed.notify_one();
        }
        match core.next_waker() {
            Some(first) => wake_all(first, core),
            None => drop(core),
        }
        if wants_round {
            self.bell().request_round();
        }
    }

    /// Makes a round that wakes the siblings it has mail for, for a thread that can't borrow them.
    pub fn make_round(&self) {
        self.end_round(|core, now| core.shard.flush(now));
    }

    pub fn tick(&self) {
        if self.index == 0 {
            self.shared.outbox.choose_relay();
            self.shared.outbox.release_pages(now());
        }
        self.end_round(|core, now| {
            self.vitals.note_tick(now);
            core.shard.handle_tick(now);
            core.tally.collect(&mut core.shard);
        });
    }

    /// If the shard is idle, waits until it is not, or for so long.
    pub async fn doze(&self, most: Duration) {
        let begin =
            |core: MutexGuard<Core>| core.is_idle().then(|| self.vitals.set_dozing(true, now()));
        if begin(self.core.lock()).is_some() {
            _ = tokio::time::timeout(most, self.needed.notified()).await;
            self.vitals.set_dozing(false, now());
        }
    }

    fn end_round(&self, end_batch: impl FnOnce(&mut Core, Moment)) {
        self.input(|core, now| {
            end_batch(core, now);
            self.shared.wake(core.shard.take_posted());
            self.send_own_output(core);
        });
        self.write_if_due();
    }

    /// `hubs` are all those of the node.
    pub async fn keep_making_rounds(&self, hubs: &[Arc<Hub>], after_each: impl Fn()) {
        loop {
            self.bell().round_requested().await;
            self.begin_round(hubs);
            // The SQL that the mail has woken, and all input that has arrived, joins this round.
            tokio::task::yield_now().await;
            self.bell().close_round();
            self.flush_and_write(hubs);
            self.vitals.note_turn();
            after_each();
        }
    }

    fn begin_round(&self, hubs: &[Arc<Hub>]) {
        if self.shared.outbox.reaches_few_nodes() && !self.vitals.gathers() {
            // Others' operations are answered now, and don't wait for this thread's SQL.
            self.flush_and_write(hubs);
        } else {
            self.input(|core, now| core.shard.take_mail(now));
        }
    }

    fn flush_and_write(&self, hubs: &[Arc<Hub>]) {
        self.borrow(self.flush(self.core.lock(), hubs), hubs);
        self.write_if_due();
    }

    /// Sees to it that each shard in `posted` makes a round.
    pub fn deliver(&self, posted: Posted, hubs: &[Arc<Hub>]) {
        let sleeping = self.wake_or_borrow(posted, hubs, MAX_BORROWED_ROUNDS);
        self.borrow(sleeping, hubs);
        // This thread's own round, if one is due, will add to the write.
        if !self.bell().is_round_due() {
            self.write_if_due();
        }
    }

    /// To wake a thread costs both threads more than a few operations do, and takes far longer. So if
    /// a sibling sleeps and its mail is routine, this thread *borrows* its shard and makes the round
    /// itself. The answers are then here within microseconds, and the sibling sleeps on.
    fn borrow(&self, mut sleeping: Posted, hubs: &[Arc<Hub>]) {
        let mut done = 0;
        while let Some(&(index, _)) = sleeping.0.get(done) {
            done += 1;
            let Some(mut core) = hubs[index].core.try_lock() else {
                hubs[index].bell().request_round();
                continue;
            };
            core.borrowed_rounds += 1;
            let more = hubs[index].flush(core, hubs);
            let room = MAX_BORROWED_ROUNDS - sleeping.0.len();
            sleeping.0.extend(self.wake_or_borrow(more, hubs, room).0);
        }
    }

    /// Returns at most `room` shards that are worth borrowing, and wakes the others.
    fn wake_or_borrow(&self, mut posted: Posted, hubs: &[Arc<Hub>], mut room: usize) -> Posted {
        // Most answers are only a step of a commit. One that ends a request then wakes its thread a
        // little later, which is worth it only while cores are short.
        let most = if self.vitals.write_interval().is_zero() { Kind::Routine } else { Kind::Brief };
        if !Shortcut::Borrowing.is_on() {
            room = 0;
        }
        posted.0.retain(|&mut (index, kind)| {
            let hub = &hubs[index];
            let is_worth_it =
                kind <= most && room > 0 && !hub.bell().is_round_due() && !hub.vitals.is_awake();
            match is_worth_it {
                true => room -= 1,
                false => hub.bell().request_round(),
            }
            is_worth_it
        });
        posted
    }

    /// Ends a round. Siblings are woken before the writes, except for those that are returned.
    fn flush(&self, core: MutexGuard<Core>, hubs: &[Arc<Hub>]) -> Posted {
        self.input_to(core, |core, now| {
            core.shard.flush(now);
            let sleeping = self.wake_or_borrow(core.shard.take_posted(), hubs, MAX_BORROWED_ROUNDS);
            self.send_own_output(core);
            sleeping
        })
    }

    /// What doesn't go through the switch.
    fn send_own_output(&self, core: &mut Core) {
        while let Some(report) = core.shard.poll_report() {
            self.shared.reports.send((self.index, report)).ok();
        }
        let (mut for_logs, mut for_pages) = (SmallVec::<[_; 3]>::new(), Vec::new());
        while let Some((route, frame)) = core.shard.poll_storage_frame() {
            match route.lane {
                Lane::Log => {
                    let local = Incarnation(route.caller.0 - self.index as u32);
                    for_logs.push((Route::Logs { local, store: route.store }, route.caller, frame));
                }
                Lane::Page if core.shares_page_links => {
                    let (local, store) =
                        (Incarnation(route.caller.0 - self.index as u32), route.store);
                    for_pages.push((Route::SharedPages { local, store }, route.caller, frame));
                }
                Lane::Page => core.outlets.hold(Route::Pages(route), (None, frame)),
            }
        }
        if !for_pages.is_empty() {
            self.shared.outbox.hold_for_pages(
                for_pages,
                tidepool_net::now(),
                core.shard.page_spacing(),
            );
        }
        if !for_logs.is_empty() {
            self.shared.outbox.hold_for_logs(for_logs, core.shard.is_hurried());
        }
        core.writes += core.outlets.take_unsent().map(|port| port.write()).sum::<u64>();
    }

    /// What it leaves is written after a sibling's round, or else after a rest (`pace.rs`).
    fn write_if_due(&self) {
        let outbox = &self.shared.outbox;
        if let Some(due) = outbox.due(self.vitals.write_interval()) {
            let now = now();
            if due <= now || self.vitals.write_interval().is_zero() {
                outbox.write(now);
            }
        }
    }

    /// Passes on the frames that a link has after `read`. Only those for pages need the shard's lock.
    pub fn take_in(
        &self,
        route: Route,
        receiver: &Mutex<Receiver>,
        read: impl FnOnce(&mut Receiver),
    ) -> Posted {
        let mut posted = Posted::default();
        match route {
            Route::Peer { .. } | Route::Relay { .. } => {
                let mut receiver = receiver.lock();
                read(&mut receiver);
                let now = now();
                receiver.frames().for_each(|it| self.shared.switch.receive(now, it, &mut posted));
            }
            Route::Logs { local, store } | Route::SharedPages { local, store } => {
                let lane = if matches!(route, Route::Logs { .. }) { Lane::Log } else { Lane::Page };
                let mut receiver = receiver.lock();
                read(&mut receiver);
                for (caller, frame) in receiver.frames().filter_map(shard_of) {
                    let index = caller.0.wrapping_sub(local.0) as usize;
                    let Some(bell) = self.shared.bells.get(index) else { continue };
                    let route = StorageRoute { caller, store, lane };
                    bell.post(News::Reply(route, frame.into()));
                    // The reader's own shard gets it with its next input, which needs no round.
                    if index != self.index {
                        posted.note(index, Kind::Routine);
                    }
                }
            }
            Route::Pages(route) => self.input(|core, now| {
                let mut receiver = receiver.lock();
                read(&mut receiver);
                receiver.frames().for_each(|it| core.shard.handle_storage_frame(now, route, it));
            }),
        }
        posted
    }
}
