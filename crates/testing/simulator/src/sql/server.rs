//! The SQL side of a node's process, and the timers that it needs.
//!
//! Sessions are tasks of tokio. Each process has a `LocalSet` of them, which is itself one task of
//! the simulator, so they pause and die with the process and run only when the timeline says so.

use std::rc::Rc;
use std::sync::Arc;

use tidepool_pgwire::{ClientOptions, Server, Worker};
use tidepool_txn::Engine;
use tokio::runtime::Runtime;
use tokio::sync::mpsc::unbounded_channel;
use tokio::task::{LocalSet, spawn_local};

use super::engine::SimulatedEngine;
use super::turnstile::Fickle;
use crate::tasks::Handle;
use crate::time::{Time, millis};

/// Tokio's clock, stopped, and moved on to follow true time. The time of day is simulated too.
pub struct Timers {
    pub runtime: Runtime,
    start: tokio::time::Instant,
}

impl Timers {
    pub fn new() -> Timers {
        tidepool_session::start_simulated_clock();
        let mut builder = tokio::runtime::Builder::new_current_thread();
        let runtime = builder.enable_time().start_paused(true).build().expect("it needs no I/O");
        Timers { start: runtime.block_on(async { tokio::time::Instant::now() }), runtime }
    }

    /// Wakes the sessions whose timers have run out.
    pub fn advance_to(&self, now: Time) {
        let lag = (self.start + now).saturating_duration_since(tokio::time::Instant::now());
        if lag >= millis(1) {
            self.runtime.block_on(tokio::time::advance(lag));
        }
    }
}

/// Starts to take connections in a process that has just booted.
pub fn serve(world: &Handle, process: usize) {
    let (listener, mut connections) = unbounded_channel();
    let (boot, threads, mut random) = world.with(|world| {
        world.sql.listeners.insert(process, listener);
        let threads = world.nodes[process].program.as_ref().map_or(0, |it| it.thread_count());
        (world.nodes[process].boot, threads, world.random.fork())
    });
    let engine = |thread| -> Rc<dyn Engine> {
        Rc::new(SimulatedEngine { world: world.clone(), process, boot, thread })
    };
    let engines = Vec::from_iter((0..threads).map(engine));
    let (sessions, all_sessions) =
        (LocalSet::new(), world.with(|world| Rc::downgrade(&world.sql.sessions)));
    sessions.spawn_local(async move {
        let server = Server::new(&ClientOptions::default()).expect("it reads no file");
        let worker = |engine: &Rc<dyn Engine>| {
            Worker::new(server.clone(), engine.clone(), Arc::default(), Vec::new(), None)
        };
        let workers = Vec::from_iter(engines.iter().map(worker));
        spawn_local(collect_garbage(engines[0].clone(), random.millis(200..=5000)));
        while let Some(stream) = connections.recv().await {
            let seed = std::array::from_fn(|_| random.bits() as u8);
            let (worker, turnstile) = (random.pick(&workers), Fickle::new(seed));
            let counted = all_sessions.upgrade();
            spawn_local(async move {
                let _counted = counted;
                worker.serve_in_memory(stream, seed, Some(&turnstile)).await
            });
        }
    });
    world.spawn_server(process, sessions);
    // Tokio's clock moves only when some task is polled.
    let ticker = world.clone();
    world.spawn_server(process, async move {
        loop {
            ticker.sleep(millis(10)).await;
        }
    });
}

/// Far more often than a real node does, so that it meets loads and builds in the act.
async fn collect_garbage(engine: Rc<dyn Engine>, interval: Time) {
    loop {
        tokio::time::sleep(interval).await;
        _ = tidepool_catalog::collect_garbage(&engine).await;
    }
}
