//! What nodes and stores have in common as processes.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use tokio::net::TcpListener;
use tokio::runtime::Builder;
use tokio::signal::unix::{Signal, SignalKind, signal};

use crate::ServerError;

const RESERVED_DESCRIPTORS: u64 = 16 << 10;

/// Runs `main` on this thread, and doesn't wait for what it leaves behind, such as a name lookup.
pub(crate) fn run<T>(main: impl Future<Output = Result<T, ServerError>>) -> Result<T, ServerError> {
    run_with(|_| {}, main)
}

pub(crate) fn run_with<T>(
    set_up: impl FnOnce(&mut Builder),
    main: impl Future<Output = Result<T, ServerError>>,
) -> Result<T, ServerError> {
    let mut builder = Builder::new_current_thread();
    set_up(builder.enable_all());
    let event_loop = builder.build()?;
    let outcome = event_loop.block_on(main);
    event_loop.shutdown_timeout(Duration::ZERO);
    outcome
}

/// For a process that has no other thread yet. Once it has, each doubling of its table of descriptors stops
/// all that opens one until every core has been through the scheduler: tens of milliseconds on a busy machine.
pub fn reserve_descriptors() {
    let limit = rustix::process::getrlimit(rustix::process::Resource::Nofile).current;
    let last = limit.unwrap_or(u64::MAX).min(RESERVED_DESCRIPTORS).saturating_sub(1);
    _ = rustix::io::fcntl_dupfd_cloexec(io::stderr(), last as i32);
}

pub(crate) async fn listen(address: &str) -> Result<TcpListener, ServerError> {
    let binding = tidepool_net::listen(address);
    binding.await.map_err(|source| ServerError::Listen { address: address.to_owned(), source })
}

/// SIGTERM and SIGINT, which from now on don't end the process by themselves.
pub struct StopSignals([Signal; 2]);

impl StopSignals {
    pub fn catch() -> io::Result<StopSignals> {
        Ok(StopSignals([signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?]))
    }

    pub async fn next(&mut self) {
        let [terminate, interrupt] = &mut self.0;
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    }
}

pub(crate) fn processor_time() -> Duration {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

/// How long this process's threads could have run, but had no core.
pub(crate) fn time_without_a_core() -> Duration {
    let threads = std::fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    let waited = threads.filter_map(|thread| {
        let account = std::fs::read_to_string(thread.path().join("schedstat")).ok()?;
        account.split(' ').nth(1)?.parse().ok().map(Duration::from_nanos)
    });
    waited.sum()
}

pub(crate) fn is_wildcard(address: &str) -> bool {
    address.parse::<SocketAddr>().is_ok_and(|address| address.ip().is_unspecified())
}

/// Where others find what listens on `address`, given where they find this process.
pub(crate) fn reachable(address: &str, peer_address: &str) -> String {
    match (address.rsplit_once(':'), peer_address.rsplit_once(':')) {
        (Some((_, port)), Some((host, _))) if is_wildcard(address) => {
            format!("{host}:{port}")
        }
        _ => address.to_owned(),
    }
}
