//! The node process.
//!
//! A [`Supervisor`](tidepool_node::Supervisor) runs on one thread, which keeps only one or two more busy with
//! SQL. So a process with many `--threads` runs several supervisors, each a *member* of the cluster like
//! any other. They share the addresses and the list of clients, and operators see them as one node.
//!
//! A member's first event loop runs its supervisor: it reads the links, keeps the time, and flushes. Its
//! SQL connections call the supervisor directly. The other loops run only SQL, and deal with the supervisor in
//! batches, each across a `desk`. The supervisor sits in a mutex for the rare calls that can't wait for a
//! batch. The main thread accepts clients and links, answers questions and handles signals.

mod cores;
mod desk;
mod engine;
mod event_loop;
mod hub;
mod links;
mod member;
mod memory;
mod pace;
mod ports;
mod relay;
mod report;
mod tasks;
mod views;
mod watchdog;

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use axum::Router;
use futures_util::future::join_all;
use tidepool_base::control::{Member, View};
use tidepool_net::{Link, Listener, Party, Secret, Service};
use tidepool_node::Identity;
use tokio::net::TcpListener;
use tokio::sync::{Notify, mpsc};
use tokio::time::sleep;

pub use self::cores::CoreShare;
use self::event_loop::Inbox;
use self::member::{LocalMember, Share};
use crate::admin::{ForStore, ask_store};
use crate::process::{self, StopSignals};
use crate::{NodeOptions, ServerError, StoreStatus, http};

const MAX_DEFAULT_THREADS: usize = 32;
/// A member's buffers and untrimmed log. All but the first pay for them out of `--cache-mib`.
const MEMBER_OVERHEAD_MIB: usize = 96;
const LEAST_MEMBER_CACHE_MIB: usize = 256;
const WAITING_CALLS: usize = 1024;
const POLL: Duration = Duration::from_millis(5);

/// What all threads share.
pub(crate) struct Process {
    options: NodeOptions,
    secret: Secret,
    started: Instant,
    members: Vec<Arc<LocalMember>>,
    clients: Arc<tidepool_pgwire::Server>,
    drain_requested: Notify,
    is_draining: AtomicBool,
}

/// Runs until the node has left the cluster, after SIGTERM, SIGINT or `tidepool drain`.
pub fn run_node(options: NodeOptions, console: Router) -> Result<(), ServerError> {
    tidepool_txn::panics::abort_unless_contained();
    process::run(async {
        let node = Arc::new(Process::new(options)?);
        let mut signals = StopSignals::catch()?;
        let sql = process::listen(&node.options.sql).await?;
        let http = process::listen(&node.options.http).await?;
        let peers = Listener::bind(&node.options.listen, node.secret.clone()).await?;
        let (mut inboxes, mut doors) = (Vec::new(), Vec::new());
        for number in 0..node.members.len() {
            let (door, calls) = mpsc::channel(WAITING_CALLS);
            inboxes.extend(event_loop::start_all(&node, number, calls).await?);
            doors.push(door);
        }
        let NodeOptions { name, listen, sql: address, .. } = &node.options;
        let (threads, members) = (node.threads(), node.members.len());
        tracing::info!(name, listen, sql = address, threads, members, "the node has started");

        http::start(http, node.clone(), console, node.clients.tls().clone())?;
        tokio::spawn(accept_clients(sql, inboxes));
        tokio::spawn(node.clone().accept_calls(peers, doors));
        tokio::spawn(node.clients.clone().keep_time());
        tokio::spawn(memory::keep_within(memory::limit_bytes(&node.options), node.clients.clone()));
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

/// Each goes to the first of the least loaded loops. So clients that come one after another meet
/// the same member, with its pages and its block of ids.
async fn accept_clients(listener: TcpListener, inboxes: Vec<Inbox>) {
    loop {
        match listener.accept().await.and_then(|(stream, _)| stream.into_std()) {
            Ok(stream) => {
                let inbox = inboxes.iter().min_by_key(|inbox| inbox.load());
                inbox.expect("there is a loop").send(stream).await;
            }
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
        let threads = match options.threads {
            Some(threads) => threads.get(),
            None => std::thread::available_parallelism()?.get().min(MAX_DEFAULT_THREADS),
        };
        let cache_mib = options.cache_mib.get();
        let usual = usual_members(&options, threads).min(cache_mib / LEAST_MEMBER_CACHE_MIB);
        let members = options.members.map_or(usual, usize::from).clamp(1, threads);
        let overhead_mib = ((members - 1) * MEMBER_OVERHEAD_MIB).min(cache_mib / 2);
        let share = |number| Share {
            identity: Identity {
                name: match number {
                    0 => options.name.clone(),
                    _ => format!("{}{}{number}", options.name, Member::NUMBER_SIGN),
                },
                sql_address: reachable(&options.sql, &peer_address),
                http_address: reachable(&options.http, &peer_address),
                peer_address: peer_address.clone(),
            },
            threads: (number..threads).step_by(members).len(),
            cache_bytes: (cache_mib - overhead_mib).saturating_mul(1 << 20) / members,
        };
        let clients = tidepool_pgwire::Server::new(&options.clients)?;
        let member =
            |share| LocalMember::new(options.clone(), secret.clone(), clients.clone(), share);
        Ok(Process {
            members: (0..members).map(share).map(member).map(Arc::new).collect(),
            clients,
            options,
            secret,
            started: Instant::now(),
            drain_requested: Notify::new(),
            is_draining: AtomicBool::new(false),
        })
    }

    fn threads(&self) -> usize {
        self.members.iter().map(|member| member.threads).sum()
    }

    /// The newest that any member knows.
    fn view(&self) -> View {
        let views = self.members.iter().map(|member| member.core.lock().supervisor.view().clone());
        views.max_by_key(|view| view.epoch).expect("there is a member")
    }

    /// A call for an incarnation goes to its member. If none has it, the first one refuses it.
    async fn accept_calls(self: Arc<Self>, mut listener: Listener, doors: Vec<mpsc::Sender<Link>>) {
        loop {
            let link = listener.accept().await;
            match (link.greeting.callee, link.greeting.service) {
                (Party::Node(callee), _) => {
                    let is_callee = |member: &Arc<LocalMember>| {
                        member.core.lock().supervisor.incarnation() == Some(callee)
                    };
                    let number = self.members.iter().position(is_callee).unwrap_or(0);
                    doors[number].try_send(link).ok();
                }
                (_, Service::Admin) => drop(tokio::spawn(self.clone().answer(link))),
                _ => tracing::debug!(greeting = ?link.greeting, "refused a call for another"),
            }
        }
    }

    /// A node that can't reach all pages would only hold the others up.
    async fn find_unlisted_stores(&self) -> usize {
        loop {
            if let Some(count) = self.members[0].core.lock().supervisor.unlisted_stores() {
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
            if self.members[0].core.lock().supervisor.cluster().cluster.is_some() {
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
        match join_all(self.members.iter().map(|member| member.leave())).await.into_iter().collect()
        {
            Ok(()) => tracing::info!("left the cluster"),
            Err(trouble) => tracing::info!(
                "stopping without handing over, because {trouble}; its log has every commit"
            ),
        }
    }

    async fn quit(&self) {
        join_all(self.members.iter().map(|member| member.quit())).await;
    }
}

/// The more members share the threads, the better the threads are used. But every two members have
/// a link, and only a cluster on one machine is known to be small. There, clients and stores need
/// about a quarter of the cores.
fn usual_members(options: &NodeOptions, threads: usize) -> usize {
    if options.is_on_one_machine() { threads * 3 / 4 } else { threads / 3 }
}

fn is_wildcard(address: &str) -> bool {
    address.parse::<SocketAddr>().is_ok_and(|address| address.ip().is_unspecified())
}

/// Where others find what listens on `address`, given where they find this node.
fn reachable(address: &str, peer_address: &str) -> String {
    match (address.rsplit_once(':'), peer_address.rsplit_once(':')) {
        (Some((_, port)), Some((supervisor, _))) if is_wildcard(address) => {
            format!("{supervisor}:{port}")
        }
        _ => address.to_owned(),
    }
}
