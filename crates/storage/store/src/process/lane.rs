//! The thread of one lane: it reads its links, drives its [`Replica`], and replies.
//!
//! While a batch is being synced the next one gathers, in the journal or in the sockets, which is all
//! there is to group commit.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tidepool_base::{ClusterId, Incarnation, Moment, StoreId, TreeId};
use tidepool_net::{
    Addresses, Dialer, Greeting, Link, Receiver, Secret, Sender, Service, shard_of,
};
use tidepool_store_client::map::{FEW_STORES, quietness};
use tidepool_store_client::{Lane, StoreMap};
use tokio::sync::{Notify, mpsc, oneshot, watch};
use tokio::task::{LocalSet, spawn_local, yield_now};
use tokio::time::{MissedTickBehavior, timeout};

use super::workers::{Report, Workers};
use crate::planner::Survey;
use crate::{Condition, Config, Disk, Job, LaneStatus, Party, Replica, StoreError};

const TICK: Duration = Duration::from_millis(10);
const GATHERING: Duration = Duration::from_millis(2);
const STALL: Duration = Duration::from_secs(2);
const SLOW_SYNC: Duration = Duration::from_millis(10);

pub(super) enum Command {
    Accept(Link),
    CountPages(Vec<TreeId>, oneshot::Sender<crate::PageCounts>),
    Found(Arc<StoreMap>, Enrolment),
    Map(Arc<StoreMap>),
    Survey(oneshot::Sender<Survey>),
    AcceptLoss(Vec<StoreId>),
}

pub(super) struct LaneThread {
    pub config: Config,
    pub lane: Lane,
    pub addresses: Addresses,
    pub secret: Secret,
    pub commands: mpsc::UnboundedReceiver<Command>,
    pub status: watch::Sender<Published>,
    pub writer: Workers,
    pub readers: Workers,
    pub reports: mpsc::UnboundedReceiver<Report>,
}

#[derive(Clone, Default)]
pub(super) struct Published {
    status: LaneStatus,
    pub map: Arc<StoreMap>,
    /// When the write that is under way began, or else when this was published.
    busy_since: Option<Instant>,
}

impl Published {
    /// A lane that hangs can't say so itself.
    pub fn status(&self) -> LaneStatus {
        match self.busy_since.is_some_and(|since| since.elapsed() > STALL) {
            true => LaneStatus { condition: Condition::Stalled, ..self.status.clone() },
            false => self.status.clone(),
        }
    }
}

type Enrolment = oneshot::Sender<Result<(), StoreError>>;

struct Route {
    sender: Sender,
    /// If it shares the link with its siblings.
    shard: Option<Incarnation>,
}

struct Shared {
    replica: RefCell<Replica>,
    /// To those whom we call, the link that we made. To others, the link that they made last.
    routes: RefCell<BTreeMap<Party, Route>>,
    called: RefCell<BTreeSet<StoreId>>,
    addresses: Addresses,
    /// Of the page lane: shared links with replies that wait for the other reads that came in the same packet.
    gathered: Option<RefCell<Vec<(Instant, Sender)>>>,
    has_input: Notify,
    has_room: Notify,
    /// They are confirmed once they are synced.
    enrolments: RefCell<Vec<Enrolment>>,
    started: Instant,
    sync_time: Cell<Duration>,
    slow_syncs: Cell<u64>,
    writing_since: Cell<Option<Instant>>,
}

impl LaneThread {
    /// Returns when the sender of the commands is dropped, or the disk fails.
    pub fn run(
        self,
        runtime: tokio::runtime::Runtime,
        disk: Box<dyn Disk>,
    ) -> Result<(), StoreError> {
        let replica = Replica::open(self.config, self.lane, disk, Moment::ZERO)?;
        let shared = Rc::new(Shared {
            replica: RefCell::new(replica),
            routes: RefCell::default(),
            called: RefCell::default(),
            addresses: self.addresses.clone(),
            gathered: (self.lane == Lane::Page).then(RefCell::default),
            has_input: Notify::new(),
            has_room: Notify::new(),
            enrolments: RefCell::default(),
            started: Instant::now(),
            sync_time: Cell::default(),
            slow_syncs: Cell::default(),
            writing_since: Cell::default(),
        });
        LocalSet::new().block_on(&runtime, self.serve(shared))
    }

    async fn serve(mut self, shared: Rc<Shared>) -> Result<(), StoreError> {
        let mut ticks = tokio::time::interval(TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            let end_of_gathering = async {
                match shared.end_of_gathering() {
                    Some(end) => tokio::time::sleep_until(end.into()).await,
                    None => std::future::pending().await,
                }
            };
            tokio::select! {
                biased;
                _ = ticks.tick() => {
                    shared.replica.borrow_mut().handle_tick(shared.now());
                    self.call_new_stores(&shared);
                    self.status.send_replace(shared.status());
                    // If ticks are slow, one is always due. The links must be read all the same.
                    yield_now().await;
                }
                Some(report) = self.reports.recv() => {
                    let more = std::iter::from_fn(|| self.reports.try_recv().ok());
                    [report].into_iter().chain(more).try_for_each(|it| shared.handle_report(it))?;
                }
                command = self.commands.recv() => match command {
                    Some(command) => self.obey(&shared, command),
                    None => return Ok(()),
                },
                () = shared.has_input.notified() => {}
                () = end_of_gathering => {}
            }
            self.carry_out(&shared)?;
        }
    }

    /// The disk gets its work first, so that it is busy while the replies go out.
    fn carry_out(&self, shared: &Shared) -> Result<(), StoreError> {
        let wants_flush = shared.replica.borrow().wants_flush();
        if wants_flush {
            shared.replica.borrow_mut().start_flush(shared.now())?;
            shared.has_room.notify_waiters();
        }
        let jobs = std::iter::from_fn(|| shared.replica.borrow_mut().poll_job());
        let (writes, reads): (Vec<_>, Vec<_>) = jobs.partition(Job::is_write);
        if !writes.is_empty() {
            shared.writing_since.set(Some(Instant::now()));
        }
        if writes.is_empty() || shared.replica.borrow().expects_calls_without_sync() {
            self.writer.submit(writes);
        } else {
            // Each commit would otherwise wait for the writer to wake, and for this thread again.
            shared.send();
            // A write that met a full disk may have left another job.
            shared.has_input.notify_one();
            writes.into_iter().try_for_each(|job| shared.handle_report(Report::of(job)))?;
        }
        self.readers.submit(reads);
        shared.send();

        let mut enrolments = shared.enrolments.borrow_mut();
        if !enrolments.is_empty() && shared.replica.borrow().is_standing_synced() {
            self.status.send_replace(shared.status());
            enrolments.drain(..).for_each(|reply| drop(reply.send(Ok(()))));
        }
        Ok(())
    }

    fn obey(&self, shared: &Rc<Shared>, command: Command) {
        match command {
            Command::Accept(link) => match link.move_here() {
                Ok(link) => drop(spawn_local(shared.clone().serve_link(link))),
                Err(error) => tracing::debug!(%error, "lost a link before it was used"),
            },
            Command::CountPages(trees, reply) => {
                _ = reply.send(shared.replica.borrow().count_pages(&trees));
            }
            Command::Map(map) => shared.replica.borrow_mut().handle_map(shared.now(), &map),
            Command::Survey(reply) => drop(reply.send(shared.replica.borrow().survey())),
            Command::Found(map, reply) => {
                match shared.replica.borrow_mut().found(shared.now(), &map) {
                    Ok(()) => shared.enrolments.borrow_mut().push(reply),
                    refusal => drop(reply.send(refusal)),
                }
            }
            Command::AcceptLoss(without) => {
                shared.replica.borrow_mut().accept_loss(shared.now(), &without)
            }
        }
    }

    fn call_new_stores(&self, shared: &Rc<Shared>) {
        let (known, replica) = (self.addresses.stores(), shared.replica.borrow());
        let are_few = known.len() <= FEW_STORES;
        let is_wanted =
            |it: &StoreId| *it != self.config.me && (are_few || replica.circle().contains(it));
        let stores = known.into_iter().filter(is_wanted);
        for store in stores.filter(|store| shared.called.borrow_mut().insert(*store)) {
            spawn_local(shared.clone().keep_link(store, self.dialer(store, replica.map().cluster)));
        }
    }

    fn dialer(&self, peer: StoreId, cluster: Option<ClusterId>) -> Dialer {
        let greeting = Greeting {
            service: match self.lane {
                Lane::Log => Service::Log,
                Lane::Page => Service::Page,
            },
            caller: tidepool_net::Party::Store(self.config.me),
            callee: tidepool_net::Party::Store(peer),
            cluster,
        };
        Dialer::to_store(&self.addresses, peer, self.secret.clone(), greeting)
    }
}

impl Shared {
    fn now(&self) -> Moment {
        Moment::ZERO + self.started.elapsed()
    }

    fn handle_report(&self, Report { done, sync_time }: Report) -> Result<(), StoreError> {
        if let Some(taken) = sync_time {
            self.writing_since.set(None);
            self.sync_time.update(|total| total + taken);
            self.slow_syncs.update(|count| count + u64::from(taken > SLOW_SYNC));
        }
        self.replica.borrow_mut().handle_done(self.now(), done?)
    }

    fn status(&self) -> Published {
        let mut status = self.replica.borrow().status();
        status.counters.sync_microseconds = self.sync_time.get().as_micros() as u64;
        status.counters.slow_syncs = self.slow_syncs.get();
        let map = self.replica.borrow().map().clone();
        Published { status, map, busy_since: self.writing_since.get().or(Some(Instant::now())) }
    }

    /// One system call for each link, however many frames it gets.
    fn send(&self) {
        let (routes, mut replica) = (self.routes.borrow(), self.replica.borrow_mut());
        let mut used = Vec::new();
        while let Some((to, frame)) = replica.poll_frame() {
            if let Some(Route { sender, shard }) = routes.get(&to) {
                sender.queue_for(*shard, &frame);
                match self.gathered.as_ref().filter(|_| shard.is_some()) {
                    Some(gathered) => gathered.borrow_mut().push((Instant::now(), sender.clone())),
                    None => used.push(sender),
                }
            }
        }
        used.into_iter().for_each(Sender::flush);
        if let Some(gathered) = &self.gathered
            && self
                .end_of_gathering()
                .is_some_and(|end| !replica.is_reading() || end <= Instant::now())
        {
            gathered.borrow_mut().drain(..).for_each(|(_, sender)| sender.flush());
        }
    }

    fn end_of_gathering(&self) -> Option<Instant> {
        Some(self.gathered.as_ref()?.borrow().first()?.0 + GATHERING)
    }

    async fn keep_link(self: Rc<Self>, peer: StoreId, mut dialer: Dialer) {
        loop {
            let report =
                |is_refused| self.replica.borrow_mut().handle_call_outcome(peer, is_refused);
            let Link { sender, receiver, .. } = dialer.dial_noting_refusals(|| report(true)).await;
            report(false);
            sender.quieten(quietness(self.addresses.stores().len()));
            self.routes.borrow_mut().insert(Party::Store(peer), Route { sender, shard: None });
            self.read(receiver, |frame| Some((Party::Store(peer), frame))).await;
        }
    }

    async fn serve_link(self: Rc<Self>, link: Link) {
        let Link { greeting, sender, receiver } = link;
        sender.quieten(quietness(self.addresses.stores().len()));
        let route = |from, shard| {
            if !matches!(from, Party::Store(store) if self.called.borrow().contains(&store)) {
                let route = Route { sender: sender.clone(), shard };
                self.routes.borrow_mut().insert(from, route).inspect(|old| old.sender.close());
            }
        };
        let (from, first_shard) = match greeting.caller {
            tidepool_net::Party::Node(node) => (Party::Node(node), None),
            tidepool_net::Party::Shards(node) => (Party::Node(node), Some(node)),
            tidepool_net::Party::Store(peer) => (Party::Store(peer), None),
            tidepool_net::Party::Anyone => return,
        };
        route(from, first_shard);
        let mut shards = BTreeSet::from_iter(first_shard);
        self.read(receiver, |frame| {
            if first_shard.is_none() {
                return Some((from, frame));
            }
            // A link that has been replaced must not take a route back.
            let (shard, frame) = shard_of(frame)?;
            if shards.insert(shard) && !sender.is_closed() {
                route(Party::Node(shard), Some(shard));
            }
            Some((Party::Node(shard), frame))
        })
        .await;
        self.routes.borrow_mut().retain(|_, route| !route.sender.is_closed());
    }

    /// `open` says whom a frame is from, and what it holds.
    async fn read(
        &self,
        mut receiver: Receiver,
        mut open: impl FnMut(&[u8]) -> Option<(Party, &[u8])>,
    ) {
        while receiver.receive().await.is_ok() {
            let now = self.now();
            for (from, frame) in receiver.frames().filter_map(&mut open) {
                self.replica.borrow_mut().handle_frame(now, from, frame);
            }
            self.has_input.notify_one();
            while self.replica.borrow().is_batch_full() {
                let _ = timeout(TICK, self.has_room.notified()).await;
            }
        }
    }
}
