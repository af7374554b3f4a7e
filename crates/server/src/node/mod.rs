//! The node process.
//!
//! The first of the `--threads` event loops runs the [`Host`]: it reads the links, keeps the time,
//! and flushes. Its SQL connections call the host directly. The other loops run only SQL, and deal
//! with the host in batches, each across a `desk`. The host sits in a mutex for the rare calls
//! that can't wait for a batch. The main thread accepts clients and handles signals.

mod desk;
mod engine;
mod event_loop;
mod hub;
mod links;
mod pace;
mod ports;
mod report;
mod stand_in;
mod tasks;
mod views;

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use axum::Router;
use parking_lot::Mutex;
use tidepool_host::{Host, Identity};
use tidepool_net::{Secret, now};
use tokio::net::TcpListener;
use tokio::sync::Notify;
use tokio::time::sleep;

use self::event_loop::Inbox;
use self::hub::Core;
use self::stand_in::StandIn;
use crate::admin::{ForStore, ask_store};
use crate::process::{self, StopSignals};
use crate::{NodeOptions, ServerError, StoreStatus, http};

/// The first loop runs the host for all the others, and more than this add nothing but its work.
const MAX_DEFAULT_THREADS: usize = 8;
const POLL: Duration = Duration::from_millis(5);
/// How long a leaving node goes on without a lease, or without any page having been handed over.
const LEASE_PATIENCE: Duration = Duration::from_millis(500);
const HANDOVER_PATIENCE: Duration = Duration::from_secs(15);
/// How long a node that quits waits to hear that the others need not wait out its lease.
const FAREWELL: Duration = Duration::from_millis(300);

/// What all threads share.
pub(crate) struct Process {
    options: NodeOptions,
    secret: Secret,
    threads: usize,
    started: Instant,
    core: Mutex<Core>,
    flush_is_due: AtomicBool,
    flusher: Notify,
    stand_in: StandIn,
    clients: Arc<tidepool_wire::Server>,
    drain_requested: Notify,
    is_draining: AtomicBool,
}

/// Runs until the node has left the cluster, after SIGTERM, SIGINT or `tidepool drain`.
pub fn run_node(options: NodeOptions, console: Router) -> Result<(), ServerError> {
    process::abort_on_panic();
    process::run(async {
        let node = Arc::new(Process::new(options)?);
        let mut signals = StopSignals::catch()?;
        let sql = process::listen(&node.options.sql).await?;
        let http = process::listen(&node.options.http).await?;
        let inboxes = event_loop::start_all(&node).await?;
        let NodeOptions { name, listen, sql: address, .. } = &node.options;
        tracing::info!(name, listen, sql = address, threads = node.threads, "the node has started");

        http::start(http, node.clone(), console)?;
        tokio::spawn(accept_clients(sql, inboxes));
        tokio::select! {
            () = signals.next() => {}
            () = node.drain_requested.notified() => {}
            count = node.find_unlisted_stores() => {
                node.quit().await;
                return Err(ServerError::UnlistedStores(count));
            }
            error = node.refusal_by_the_stores() => return Err(error),
        }
        tokio::select! {
            () = node.leave() => {}
            () = signals.next() => tracing::warn!("told again to stop, so not handing over"),
        }
        node.quit().await;
        Ok(())
    })
}

async fn accept_clients(listener: TcpListener, inboxes: Vec<Inbox>) {
    for inbox in inboxes.iter().cycle() {
        match listener.accept().await.and_then(|(stream, _)| stream.into_std()) {
            Ok(stream) => drop(inbox.send(stream).await),
            Err(error) => {
                tracing::warn!(%error, "could not accept a client");
                sleep(20 * POLL).await;
            }
        }
    }
}

impl Process {
    fn new(options: NodeOptions) -> Result<Process, ServerError> {
        let secret = options.cluster.admission()?;
        let peer_address = options.advertise.clone().unwrap_or(options.listen.clone());
        if is_wildcard(&peer_address) {
            return Err(ServerError::Unadvertised(peer_address));
        }
        let identity = Identity {
            name: options.name.clone(),
            sql_address: reachable(&options.sql, &peer_address),
            http_address: reachable(&options.http, &peer_address),
            peer_address,
        };
        let mut node = tidepool_node::Config::default();
        node.cache.placement = options.placement;
        node.cache.cache_bytes = options.cache_mib.get().saturating_mul(1 << 20);
        let storage = tidepool_quorum::Config::new(options.cluster.stores.len());
        let config = tidepool_host::Config { identity, node, storage };
        let host = Host::new(config, Box::new(tidepool_wire::pushdown), rand::random());
        let threads = match options.threads {
            Some(threads) => threads.get(),
            None => std::thread::available_parallelism()?.get().min(MAX_DEFAULT_THREADS),
        };
        Ok(Process {
            threads,
            clients: tidepool_wire::Server::new(&options.clients)?,
            options,
            secret,
            started: Instant::now(),
            core: Mutex::new(Core::new(host, threads - 1)),
            flush_is_due: AtomicBool::new(false),
            flusher: Notify::new(),
            stand_in: StandIn::default(),
            drain_requested: Notify::new(),
            is_draining: AtomicBool::new(false),
        })
    }

    /// A node that can't reach all pages would only hold the others up.
    async fn find_unlisted_stores(&self) -> usize {
        loop {
            if let Some(count) = self.core.lock().host.unlisted_stores() {
                return count;
            }
            sleep(20 * POLL).await;
        }
    }

    /// A node that the stores refuse from the start has a wrong flag or file, and would wait for
    /// ever. Once it has heard of a cluster, it is the stores that must be put right.
    async fn refusal_by_the_stores(&self) -> ServerError {
        let stores = &self.options.cluster.stores;
        loop {
            sleep(Duration::from_secs(1)).await;
            if self.core.lock().host.cluster().cluster.is_some() {
                return std::future::pending().await;
            }
            let mut refusals = Vec::new();
            for (position, address) in stores.iter().enumerate() {
                match ask_store::<StoreStatus>(address, &self.secret, ForStore::Status).await {
                    Ok(it) if usize::from(it.id.0) != position => {
                        refusals.push(ServerError::OtherStores(address.clone()));
                    }
                    Err(error) if error.is_misconfiguration() => refusals.push(error),
                    _ => {}
                }
            }
            if refusals.len() > stores.len() / 2 {
                return refusals.swap_remove(0);
            }
        }
    }

    /// Lets open transactions finish, and hands the pages over for as long as that gets anywhere.
    async fn leave(&self) {
        tracing::info!(connections = self.clients.connections(), "draining");
        self.is_draining.store(true, Ordering::Relaxed);
        self.clients.drain(Duration::from_secs(self.options.drain_seconds.into())).await;
        self.core.lock().host.start_leaving(now());

        let (mut fewest_pages, mut progressed, mut leased) = (u64::MAX, now(), now());
        let trouble = loop {
            sleep(POLL).await;
            let (host, now) = (&mut self.core.lock().host, now());
            let me = host.incarnation();
            let mut others = host.view().members.iter().filter(|it| Some(it.incarnation) != me);
            let has_heirs = others.any(|member| !member.leaving);
            let Some(node) = host.node_mut() else {
                return tracing::info!("left the cluster");
            };
            if node.metrics().cache.owned_pages < fewest_pages {
                (fewest_pages, progressed) = (node.metrics().cache.owned_pages, now);
            }
            if !node.status(now).lease_left.is_zero() {
                leased = now;
            }
            if !has_heirs {
                break "no other node is staying";
            } else if now - leased > LEASE_PATIENCE {
                break "the stores do not answer";
            } else if now - progressed > HANDOVER_PATIENCE {
                break "the other nodes are not taking its pages";
            }
        };
        tracing::info!(
            "stopping without handing over, because {trouble}; its log has every commit"
        );
    }

    async fn quit(&self) {
        let deadline = now() + FAREWELL;
        self.core.lock().host.quit(now());
        while !self.core.lock().host.has_left() && now() < deadline {
            sleep(POLL).await;
        }
    }
}

fn is_wildcard(address: &str) -> bool {
    address.parse::<SocketAddr>().is_ok_and(|address| address.ip().is_unspecified())
}

/// Where others find what listens on `address`, given where they find this node.
fn reachable(address: &str, peer_address: &str) -> String {
    match (address.rsplit_once(':'), peer_address.rsplit_once(':')) {
        (Some((_, port)), Some((host, _))) if is_wildcard(address) => format!("{host}:{port}"),
        _ => address.to_owned(),
    }
}
