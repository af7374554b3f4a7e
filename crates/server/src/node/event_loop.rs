//! The threads that run SQL and the host.

use std::net::TcpStream;
use std::rc::Rc;
use std::sync::Arc;
use std::thread;

use parking_lot::Mutex;
use tidepool_net::Listener;
use tidepool_wire::Worker;
use tokio::runtime::{Builder, LocalOptions, LocalRuntime};
use tokio::sync::{mpsc, oneshot};
use tokio::task::spawn_local;

use super::Process;
use super::desk::DeskEngine;
use super::engine::LocalEngine;
use super::links::Links;
use super::pace::Pace;
use crate::ServerError;

/// SQL recurses as deeply as its expressions nest. Only what is touched takes memory.
const STACK_BYTES: usize = 64 << 20;
/// With this many threads, the first has enough to do with the host.
const THREADS_TO_SPARE_THE_FIRST: usize = 3;

/// Takes new clients to an event loop.
pub(super) type Inbox = mpsc::Sender<TcpStream>;

/// Returns the inboxes of the loops that take clients.
pub(super) async fn start_all(process: &Arc<Process>) -> Result<Vec<Inbox>, ServerError> {
    let mut inboxes = Vec::new();
    for number in 0..process.threads {
        let ((inbox, clients), (report, started)) = (mpsc::channel(128), oneshot::channel());
        let process = process.clone();
        let thread = thread::Builder::new().name(format!("loop {number}")).stack_size(STACK_BYTES);
        thread.spawn(move || match paced_event_loop(process.clone()) {
            Ok(event_loop) => event_loop.block_on(run(process, number, clients, report)),
            Err(error) => drop(report.send(Err(error.into()))),
        })?;
        started.await.expect("a thread that panics ends the process")?;
        inboxes.push(inbox);
    }
    let (watched, thread) = (process.clone(), thread::Builder::new().name("stand-in".to_owned()));
    thread.stack_size(STACK_BYTES).spawn(move || watched.keep_watch())?;
    Ok(inboxes.split_off(usize::from(process.threads >= THREADS_TO_SPARE_THE_FIRST)))
}

fn paced_event_loop(process: Arc<Process>) -> std::io::Result<LocalRuntime> {
    let pace = Arc::new(Mutex::new(Pace::new()));
    let same_pace = pace.clone();
    Builder::new_current_thread()
        .enable_all()
        .on_thread_park(move || {
            pace.lock().rest(|| process.core.lock().requests() / process.threads)
        })
        .on_thread_unpark(move || same_pace.lock().begin_round())
        .build_local(LocalOptions::default())
}

async fn run(
    process: Arc<Process>,
    number: usize,
    mut clients: mpsc::Receiver<TcpStream>,
    report: oneshot::Sender<Result<(), ServerError>>,
) {
    let (server, views) = (process.clients.clone(), super::views::all(&process));
    let worker = match number.checked_sub(1) {
        Some(desk) => Worker::new(server, DeskEngine::start(process, desk), views),
        None => {
            let engine = Rc::new(LocalEngine { process: process.clone() });
            let worker = Worker::new(server, engine.clone(), views);
            spawn_local(keep_collecting_garbage(engine.clone()));
            match Listener::bind(&process.options.listen, process.secret.clone()).await {
                Ok(listener) => Links::start(engine, worker.clone(), listener),
                Err(error) => return drop(report.send(Err(error.into()))),
            }
            spawn_local(async move { process.keep_flushing().await });
            worker
        }
    };
    report.send(Ok(())).ok();

    while let Some(stream) = clients.recv().await {
        match tokio::net::TcpStream::from_std(stream) {
            Ok(stream) => drop(spawn_local(worker.clone().serve(stream))),
            Err(error) => tracing::warn!(%error, "could not take a client"),
        }
    }
    // The loop has other work, until the process ends.
    std::future::pending().await
}

/// Frees the trees of loads and drops that a failure cut short.
async fn keep_collecting_garbage(engine: Rc<dyn tidepool_engine::Engine>) {
    loop {
        tokio::time::sleep(std::time::Duration::from_secs(60)).await;
        if let Ok(trees @ 1..) = tidepool_catalog::collect_garbage(&engine).await {
            tracing::info!(trees, "freed abandoned trees");
        }
    }
}
