//! The threads that run SQL and the supervisor.

use std::net::TcpStream;
use std::rc::Rc;
use std::sync::Arc;
use std::thread;

use parking_lot::Mutex;
use tidepool_net::Link;
use tidepool_pgwire::{Courier, Worker};
use tokio::runtime::{Builder, LocalOptions, LocalRuntime};
use tokio::sync::{mpsc, oneshot};
use tokio::task::spawn_local;

use super::Process;
use super::desk::DeskEngine;
use super::engine::LocalEngine;
use super::links::Links;
use super::member::LocalMember;
use super::pace::{Load, Pace};
use crate::ServerError;

/// SQL recurses as deeply as its expressions nest. Only what is touched takes memory.
pub(super) const STACK_BYTES: usize = 64 << 20;
/// With this many threads, the first has enough to do with the supervisor.
const THREADS_TO_SPARE_THE_FIRST: usize = 3;
/// With fewer it takes clients, but each counts as this many.
const WEIGHT_BESIDE_THE_HOST: usize = 8;

/// Takes new clients to an event loop.
pub(super) struct Inbox {
    sender: mpsc::Sender<(TcpStream, Presence)>,
    presence: Presence,
    weight: usize,
}

/// Each client of a loop holds a clone, and so is counted.
type Presence = Arc<()>;

impl Inbox {
    pub fn load(&self) -> usize {
        (Arc::strong_count(&self.presence) - 1) * self.weight
    }

    pub async fn send(&self, client: TcpStream) {
        self.sender.send((client, self.presence.clone())).await.ok();
    }
}

enum Role {
    /// Runs the supervisor, and takes the links that are meant for it.
    Supervisor(mpsc::Receiver<Link>),
    Desk(usize),
}

/// Starts the threads of one member. Returns the inboxes of the loops that take clients.
pub(super) async fn start_all(
    process: &Arc<Process>,
    member_number: usize,
    calls: mpsc::Receiver<Link>,
) -> Result<Vec<Inbox>, ServerError> {
    let (member, mut inboxes) = (&process.members[member_number], Vec::new());
    let roles =
        std::iter::once(Role::Supervisor(calls)).chain((0..member.threads - 1).map(Role::Desk));
    for (number, role) in roles.enumerate() {
        let ((sender, clients), (report, started)) = (mpsc::channel(128), oneshot::channel());
        let (process, its_member) = (process.clone(), member.clone());
        let thread = thread::Builder::new().name(format!("loop {member_number}.{number}"));
        thread.stack_size(STACK_BYTES).spawn(move || {
            if let Some(share) = process.options.core_share {
                share.enter(process.members.iter().map(|member| member.threads).sum());
            }
            match paced_event_loop(its_member.clone()) {
                Ok(event_loop) => {
                    event_loop.block_on(run(process, its_member, role, clients, report))
                }
                Err(error) => drop(report.send(Err(error.into()))),
            }
        })?;
        started.await.expect("a thread that panics ends the process")?;
        let weight = if number == 0 && member.threads > 1 { WEIGHT_BESIDE_THE_HOST } else { 1 };
        inboxes.push(Inbox { sender, presence: Presence::default(), weight });
    }
    let (watched, thread) = (member.clone(), thread::Builder::new().name("watchdog".to_owned()));
    thread.spawn(move || watched.keep_watch())?;
    Ok(inboxes.split_off(usize::from(member.threads >= THREADS_TO_SPARE_THE_FIRST)))
}

fn paced_event_loop(member: Arc<LocalMember>) -> std::io::Result<LocalRuntime> {
    let pace = Arc::new(Mutex::new(Pace::new()));
    let same_pace = pace.clone();
    Builder::new_current_thread()
        .enable_all()
        .on_thread_park(move || {
            let load = || {
                let core = member.core.lock();
                let requests = core.requests() / member.threads;
                Load { requests, uses_relay: core.ports.choice.is_relay() }
            };
            pace.lock().rest(load, || member.core.lock().supervisor.is_hurried());
        })
        .on_thread_unpark(move || same_pace.lock().begin_round())
        .build_local(LocalOptions::default())
}

async fn run(
    process: Arc<Process>,
    member: Arc<LocalMember>,
    role: Role,
    mut clients: mpsc::Receiver<(TcpStream, Presence)>,
    report: oneshot::Sender<Result<(), ServerError>>,
) {
    let (server, catalog) = (member.clients.clone(), member.catalog.clone());
    let views = super::views::all(&process);
    let sender = process.clone();
    let courier: Option<Courier> =
        Some(Box::new(move |signal| Box::pin(sender.clone().carry_signal(signal))));
    let worker = match role {
        Role::Desk(desk) => {
            Worker::new(server, DeskEngine::start(member, desk), catalog, views, courier)
        }
        Role::Supervisor(calls) => {
            let engine = Rc::new(LocalEngine { member: member.clone() });
            let worker = Worker::new(server, engine.clone(), catalog, views, courier);
            spawn_local(keep_collecting_garbage(engine.clone()));
            Links::start(engine, worker.clone(), calls);
            spawn_local(async move { member.keep_flushing().await });
            worker
        }
    };
    report.send(Ok(())).ok();

    while let Some((stream, presence)) = clients.recv().await {
        let serve = async move |worker: Rc<Worker>| {
            match tokio::net::TcpStream::from_std(stream) {
                Ok(stream) => worker.serve(stream).await,
                Err(error) => tracing::warn!(%error, "could not take a client"),
            }
            drop(presence);
        };
        spawn_local(serve(worker.clone()));
    }
    // The loop has other work, until the process ends.
    std::future::pending().await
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
