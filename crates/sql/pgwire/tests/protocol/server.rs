//! A server on a thread of its own, for one test.

use std::rc::Rc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use tidepool_catalog::VirtualSource;
use tidepool_pgwire::{ClientOptions, Server, Worker, pushdown, scram_verifier};
use tidepool_session::Shortage;
use tidepool_testbed::RawClient;
use tidepool_txn::MemoryEngine;
use tokio::net::TcpListener;
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::task::{LocalSet, spawn_local};

use crate::turnstile::Barrier;

pub const PASSWORD: &str = "a password for tests";

type Errand = Box<dyn FnOnce(&Rc<MemoryEngine>) + Send>;

pub struct TestServer {
    pub port: u16,
    server: Arc<Server>,
    errands: UnboundedSender<Errand>,
    has_panicked: Arc<AtomicBool>,
    pub expected_panics: u64,
    pub barrier: Arc<Barrier>,
}

impl TestServer {
    pub fn start() -> TestServer {
        TestServer::with(ClientOptions::default())
    }

    pub fn with(options: ClientOptions) -> TestServer {
        TestServer::with_views(options, Vec::new)
    }

    pub fn with_views(options: ClientOptions, views: fn() -> Vec<VirtualSource>) -> TestServer {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        listener.set_nonblocking(true).unwrap();
        let server = Server::new(&options).unwrap();
        server.set_first_verifier(scram_verifier(PASSWORD));
        let (errands, mut inbox) = unbounded_channel::<Errand>();
        let (port, has_panicked) =
            (listener.local_addr().unwrap().port(), Arc::<AtomicBool>::default());
        let handle = TestServer {
            port,
            server: server.clone(),
            errands,
            has_panicked: has_panicked.clone(),
            expected_panics: 0,
            barrier: Arc::default(),
        };
        let barrier = handle.barrier.clone();
        let serve = async move || {
            let (listener, engine) =
                (TcpListener::from_std(listener).unwrap(), MemoryEngine::with_pushdown(pushdown()));
            tokio::spawn(server.clone().keep_time());
            let worker = Worker::new(server, engine.clone(), Arc::default(), views(), None);
            spawn_local(async move {
                loop {
                    let (stream, _) = listener.accept().await.unwrap();
                    let (worker, barrier) = (worker.clone(), barrier.clone());
                    let connection =
                        spawn_local(async move { worker.serve(stream, Some(&*barrier)).await });
                    let has_panicked = has_panicked.clone();
                    spawn_local(async move {
                        has_panicked.fetch_or(connection.await.is_err(), Ordering::Relaxed)
                    });
                }
            });
            while let Some(errand) = inbox.recv().await {
                errand(&engine);
            }
        };
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(1)
            .enable_all()
            .build()
            .unwrap();
        let thread = std::thread::Builder::new().stack_size(8 << 20);
        thread.spawn(move || LocalSet::new().block_on(&runtime, serve())).unwrap();
        handle
    }

    pub fn connect(&self) -> RawClient {
        RawClient::log_in(self.port, "tidepool", PASSWORD).unwrap()
    }

    pub fn ask<T: Send + 'static>(&self, question: fn(&MemoryEngine) -> T) -> T {
        let (sender, answer) = mpsc::channel();
        self.errands.send(Box::new(move |engine| sender.send(question(engine)).unwrap())).unwrap();
        answer.recv().unwrap()
    }

    /// As when the node is near its memory limit.
    pub fn run_short_of_memory(&self, share_bytes: usize) {
        self.server.sessions().set_shortage(Some(Shortage { share_bytes, is_severe: false }));
    }

    /// As when it is over that limit.
    pub fn run_out_of_memory(&self, share_bytes: usize) {
        self.server.sessions().set_shortage(Some(Shortage { share_bytes, is_severe: true }));
    }

    /// Returns once logins are refused.
    pub fn start_retiring(&self) {
        let server = self.server.clone();
        let retire = async move { server.retire(Duration::from_secs(600)).await };
        self.errands.send(Box::new(move |_| drop(spawn_local(retire)))).unwrap();
        tidepool_testbed::eventually("logins are refused", || {
            RawClient::log_in(self.port, "tidepool", PASSWORD).is_err_and(|it| it == "FATAL 57P03")
        });
    }

    pub fn start_draining(&self, grace: Duration) {
        let server = self.server.clone();
        let drain = move |_: &Rc<_>| drop(spawn_local(async move { server.drain(grace).await }));
        self.errands.send(Box::new(drain)).unwrap();
    }

    pub fn connections(&self) -> usize {
        self.server.connections()
    }

    pub fn has_panicked(&self) -> bool {
        self.ask(|_| ());
        self.has_panicked.load(Ordering::Relaxed) || self.server.panics() > self.expected_panics
    }
}

impl Drop for TestServer {
    fn drop(&mut self) {
        assert!(std::thread::panicking() || !self.has_panicked(), "a connection panicked");
    }
}

/// Runs a test against PostgreSQL, to show that it asks for the right answers, and then against tidepool.
pub fn on_both(test: impl Fn(&dyn Fn() -> RawClient)) {
    let postgres = tidepool_testbed::Postgres::start();
    test(&|| RawClient::log_in(postgres.port(), "postgres", "").expect("a login"));
    let server = TestServer::start();
    test(&|| server.connect());
}
