//! A node's threads. Each runs one shard, and the SQL of its own clients.

use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::thread;

use parking_lot::Mutex;
use tidepool_base::{Footprint, keep_warm, prefetch};
use tidepool_catalog::NodeCatalog;
use tidepool_net::{Link, Party};
use tidepool_pgwire::{Arrival, Courier, Worker};
use tokio::runtime::{Builder, Handle, LocalOptions, LocalRuntime};
use tokio::sync::{mpsc, oneshot};
use tokio::task::spawn_local;

use super::admission::{Admission, Seat};
use super::engine::LocalEngine;
use super::hub::Hub;
use super::links::Links;
use super::memory;
use super::pace::{BUSY, Pace};
use super::state::Process;
use super::ticker::Ticker;
use crate::ServerError;

/// Half is for functions that call each other, and half for the deepest statement of the last of them.
/// Only what is touched takes memory.
pub(super) const STACK_BYTES: usize = 128 << 20;

/// Takes new clients to an event loop.
pub(super) struct Inbox {
    sender: mpsc::Sender<(Arrival, Presence)>,
    presence: Presence,
}

/// Each client of a loop holds a clone, and so is counted.
type Presence = Arc<()>;

impl Inbox {
    pub fn load(&self) -> usize {
        Arc::strong_count(&self.presence) - 1
    }

    pub async fn send(&self, client: Arrival) {
        let presence = self.presence.clone();
        if let Some(Ok(room)) = client.wait_for(self.sender.reserve()).await {
            room.send((client, presence));
        }
    }
}

/// Starts the thread of one shard, which performs the operators' tasks that come by `calls`.
pub(super) async fn start(
    process: Arc<Process>,
    hub: Arc<Hub>,
    calls: mpsc::Receiver<Link>,
) -> Result<(Inbox, Arc<Links>), ServerError> {
    let ((sender, clients), (report, started)) = (mpsc::channel(128), oneshot::channel());
    let main_loop = Handle::current();
    let thread = thread::Builder::new().name(format!("shard {}", hub.index));
    thread.stack_size(STACK_BYTES).spawn(move || {
        if let Some(share) = process.options.core_share {
            share.enter(hub.index, process.hubs.len());
        }
        crate::allocator::cache_on_this_thread();
        let pace =
            Arc::new(Mutex::new(Pace::new(process.hubs.clone(), process.options.relaying())));
        match paced_event_loop(pace.clone(), hub.clone()) {
            Ok(event_loop) => {
                event_loop.block_on(run(process, hub, pace, main_loop, calls, clients, report));
            }
            Err(error) => drop(report.send(Err(error.into()))),
        }
    })?;
    let links = started.await.expect("a thread that panics ends the process")?;
    Ok((Inbox { sender, presence: Presence::default() }, links))
}

fn paced_event_loop(pace: Arc<Mutex<Pace>>, hub: Arc<Hub>) -> std::io::Result<LocalRuntime> {
    let (same_pace, same_hub) = (pace.clone(), hub.clone());
    Builder::new_current_thread()
        .enable_all()
        .on_thread_park(move || {
            pace.lock().rest(&hub);
            hub.vitals.set_awake(false);
        })
        .on_thread_unpark(move || {
            same_hub.vitals.set_awake(true);
            same_pace.lock().begin_round(&same_hub);
        })
        .build_local(LocalOptions::default())
}

async fn run(
    process: Arc<Process>,
    hub: Arc<Hub>,
    pace: Arc<Mutex<Pace>>,
    main_loop: Handle,
    calls: mpsc::Receiver<Link>,
    mut clients: mpsc::Receiver<(Arrival, Presence)>,
    report: oneshot::Sender<Result<Arc<Links>, ServerError>>,
) {
    let ticker = match Ticker::new() {
        Ok(ticker) => ticker,
        Err(error) => return drop(report.send(Err(error.into()))),
    };
    let views = super::views::all(&process);
    let courier: Option<Rc<dyn Courier>> = Some(Rc::new(super::courier::Calls(process.clone())));
    let admission = Admission::new(hub.clone());
    let engine = Rc::new(LocalEngine { hub: hub.clone(), admission: admission.clone() });
    // Each shard draws its own blocks of ids, and so fills its own leaves.
    let limit_bytes = memory::catalog_bytes(&process.options, process.hubs.len());
    let catalog = Arc::new(NodeCatalog::within(limit_bytes, process.catalogs.clone()));
    let worker = Worker::new(process.clients.clone(), engine.clone(), catalog, views, courier);
    if hub.index == 0 {
        spawn_local(keep_collecting_garbage(engine.clone()));
        spawn_local(super::feed::keep(process.clone(), engine.clone()));
        spawn_local(super::spool::keep(process.clone(), engine.clone()));
        spawn_local(super::standby::review_at_each_join(process.clone(), engine.clone()));
        spawn_local(super::clearance::keep(process.clone(), engine.clone()));
        spawn_local(super::standby::keep_reporting(process.clone(), engine.clone()));
        spawn_local(super::prepared::keep_watching(process.clone(), engine.clone()));
    }
    let links = Links::start(process.clone(), hub.clone(), main_loop);
    let (same_hub, same_admission) = (hub.clone(), admission.clone());
    let same_process = process.clone();
    spawn_local(links.clone().keep_time(ticker, move || {
        same_admission.review();
        pace.lock().review(&same_hub);
        if same_hub.vitals.load.lock().ran > BUSY {
            same_process.prefault.sample();
        }
    }));
    spawn_local(perform_tasks(process.clone(), engine, worker.clone(), calls));
    let (same_hub, same_admission) = (hub.clone(), admission.clone());
    spawn_local(async move {
        same_hub.keep_making_rounds(&process.hubs, || same_admission.end_round()).await
    });
    report.send(Ok(links)).ok();

    while let Some((arrival, presence)) = clients.recv().await {
        // Every step passes through the task, so it is kept small.
        let (seat, arrival) = (admission.seat(arrival.kind, arrival.goes_ahead), Box::new(arrival));
        let serve = async move |worker: Rc<Worker>, hub: Arc<Hub>, seat: Seat| {
            let mut serving = worker.serve_arrival(*arrival, Some(&seat));
            let task = pin!(poll_fn(|context| {
                let progress = serving.as_mut().poll(context);
                keep_warm(&*serving);
                progress
            }));
            hub.vitals.census.follow(pin!(seat.follow(task))).await;
            drop(presence);
        };
        let mut task = Box::pin(serve(worker.clone(), hub.clone(), seat));
        let mut footprint = Footprint::default();
        spawn_local(poll_fn(move |context| {
            prefetch(&*task);
            footprint.retrace(|| task.as_mut().poll(context))
        }));
    }
    // The loop has other work, until the process ends.
    std::future::pending().await
}

async fn perform_tasks(
    process: Arc<Process>,
    engine: Rc<LocalEngine>,
    worker: Rc<Worker>,
    mut calls: mpsc::Receiver<Link>,
) {
    while let Some(link) = calls.recv().await {
        if let (Party::Node(me), Ok(link)) = (link.greeting.callee, link.move_here()) {
            let (process, engine) = (process.clone(), engine.clone());
            spawn_local(super::tasks::perform(process, engine, worker.clone(), me, link));
        }
    }
}

/// Frees the trees of loads and drops that a failure cut short.
async fn keep_collecting_garbage(engine: Rc<dyn tidepool_txn::Engine>) {
    loop {
        tokio::time::sleep(std::time::Duration::from_secs(60)).await;
        if let Ok(trees @ 1..) = tidepool_catalog::collect_garbage(&engine).await {
            tracing::info!(trees, "freed abandoned trees");
        }
    }
}
