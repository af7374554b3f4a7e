//! The node process: a thread for each core, and a few that mostly sleep. `README.md` has the design.
//!
//! | Thread | Runs | Files |
//! |---|---|---|
//! | one for each shard | the shard, its clients' SQL, its links | `event_loop`, `hub`, `links`, `admission` |
//! | supervisor | the node's membership and lease | `supervision` |
//! | observer | how its shards and links fare | `observer` |
//! | watchdog | any shard whose thread is held up | `watchdog` |
//! | door | new clients until their startup packet, and cancel requests | `door`, `logins` |
//! | capture | the change feed, on one node, while there is a slot | `feed` |
//! | spool | a batch of the logs, on one node, while a backup is behind | `spool` |
//! | reload | SIGHUP | `../hangups` |
//! | main | makes links, answers questions, handles signals | this one |

mod admission;
mod allowance;
mod bell;
mod clearance;
mod courier;
mod door;
mod engine;
mod event_loop;
mod feed;
mod followers;
mod holders;
mod hub;
mod last_commits;
mod leaving;
mod line;
mod links;
mod logins;
mod lost_time;
mod memory;
mod observer;
mod outbox;
mod pace;
mod ports;
mod prefault;
mod prepared;
mod relay;
mod report;
mod spool;
mod standby;
mod state;
mod strain;
mod succession;
mod supervision;
mod tally;
mod tasks;
mod temporary_files;
mod ticker;
mod turns;
mod views;
mod vitals;
mod watchdog;
mod ways_back;

use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use axum::Router;
use futures_util::FutureExt;
use parking_lot::Mutex;
use tidepool_base::Shortcuts;
use tidepool_net::{Greeting, Link, Listener, Party, Service};
use tidepool_node::{Identity, Report, Shard, ShardConfig, Supervisor};
use tidepool_pgwire::Clearance;
use tokio::sync::{Notify, mpsc, watch};
use tokio::time::sleep;

use self::hub::{Hub, Shared};
use self::links::{Links, reader_of};
use self::state::Process;
use crate::admin;
use crate::http::Monitored;
use crate::process::{self, StopSignals, is_wildcard, reachable};
use crate::{NodeOptions, ServerError, Successor, http, this_build, watcher};

/// A shard's buffers and untrimmed log. All but the first pay for them out of `--cache-mib`.
const SHARD_OVERHEAD_MIB: usize = 96;
const OBSTACLE_LOG_INTERVAL: Duration = Duration::from_secs(1);
const WAITING_CALLS: usize = 1024;

/// Runs until the node has left the cluster, after SIGTERM, SIGINT, `tidepool drain` or a rollout.
pub fn run_node(
    mut options: NodeOptions,
    console: Router,
) -> Result<Option<Successor>, ServerError> {
    tidepool_txn::panics::abort_unless_contained();
    crate::program::keep_name();
    tidepool_pgwire::load_time_zones();
    memory::fit(&mut options);
    temporary_files::choose_directory(options.temp_dir.as_deref())?;
    process::run(async {
        let (report, reports) = mpsc::unbounded_channel();
        let node = Arc::new(Process::new(options, report)?);
        if node.options.programs.check_files {
            return memory::Guard::new(&node.options).map(|_| None).map_err(Into::into);
        }
        let mut signals = StopSignals::catch()?;
        let clients = node.clients.clone();
        crate::hangups::on_hangup(move || clients.reload())?;
        let mut inherited_http = None;
        let sql = match crate::program::inherited_listener()? {
            Some(inherited) => {
                inherited_http = crate::program::inherited_http()?;
                node.door_is_open.send_replace(false);
                tokio::net::TcpListener::from_std(inherited)?
            }
            None => process::listen(&node.options.sql).await?,
        };
        let heirloom = sql.as_fd().try_clone_to_owned()?;
        let reach = sql.local_addr()?.ip();
        if !reach.is_loopback() && !node.options.clients.requires_tls_of(reach) {
            node.admits_cleartext.store(true, Ordering::Relaxed);
            tracing::warn!("clients on other machines may connect without TLS; see --require-tls");
        }
        let http = match inherited_http {
            Some(inherited) => tokio::net::TcpListener::from_std(inherited)?,
            None => process::listen(&node.options.http).await?,
        };
        let http_heirloom = http.as_fd().try_clone_to_owned()?;
        let peers = Listener::bind(&node.options.listen, node.secret.clone()).await?;
        let (mut inboxes, mut doors, mut links) = (Vec::new(), Vec::new(), Vec::new());
        for hub in &node.hubs {
            let (door, calls) = mpsc::channel(WAITING_CALLS);
            let (inbox, its_links) = event_loop::start(node.clone(), hub.clone(), calls).await?;
            inboxes.push(inbox);
            links.push(its_links);
            doors.push(door);
        }
        memory::warm_up(node.hubs.len());
        supervision::start(node.clone(), reports)?;
        let watcher =
            watcher::Watcher::start(node.options.cluster.clone(), node.watched.subscribe());
        watchdog::start(links.clone())?;
        let NodeOptions { name, listen, sql: address, .. } = &node.options;
        let threads = node.hubs.len();
        tracing::info!(name, listen, sql = address, threads, build = %this_build(), "the node has started");
        if Shortcuts::current() != Shortcuts::DEFAULT {
            tracing::warn!("its shortcuts are not as shipped: {}", Shortcuts::current());
        }

        tokio::spawn(node.clone().log_obstacles());
        let http = http::start(http, node.clone(), console, node.clients.tls()?)?;
        door::start(node.clone(), sql, inboxes)?;
        tokio::spawn(node.clone().accept_calls(peers, doors, links));
        tokio::spawn(node.clients.clone().keep_time());
        tokio::spawn(memory::Guard::new(&node.options)?.keep_watch(node.clone()));
        let succeeding = async {
            tokio::select! {
                successor = node.find_successor() => successor,
                () = node.open_door_when_serving() => node.find_successor().await,
            }
        };
        tokio::select! {
            successor = succeeding => {
                node.make_way().await;
                node.quit().await;
                watcher.dismiss().await;
                http.finish().await;
                // A signal that has come meanwhile would be lost with this program.
                let is_stopped = signals.next().now_or_never().is_some();
                let is_cleared = node.is_cleared();
                return Ok((!is_stopped).then(|| successor.with(heirloom, http_heirloom, is_cleared)));
            }
            () = signals.next() => {}
            () = node.drain_requested.notified() => {}
            error = node.refusal_by_the_stores() => {
                node.quit().await;
                return Err(error);
            }
        }
        node.stop(&mut signals).await;
        node.quit().await;
        Ok(None)
    })
}

impl Process {
    fn new(
        options: NodeOptions,
        reports: mpsc::UnboundedSender<(usize, Report)>,
    ) -> Result<Process, ServerError> {
        let secret = options.cluster.admission()?;
        let peer_address = options.advertise.clone().unwrap_or(options.listen.clone());
        if is_wildcard(&peer_address) {
            return Err(ServerError::Unadvertised(peer_address));
        }
        let (threads, stores) = (options.thread_count()?, options.cluster.stores.len());
        let identity = Identity {
            name: options.name.clone(),
            shards: threads,
            sql_address: reachable(&options.sql, &peer_address),
            http_address: reachable(&options.http, &peer_address),
            peer_address,
        };
        let shared = Arc::new(Shared::new(threads.into(), options.relaying(), reports));
        let config = shard_config(&options, threads.into());
        let hub = |index: u16| {
            let (switch, pushdown) = (shared.switch.clone(), Box::new(tidepool_pgwire::pushdown));
            let shard = Shard::new(config.clone(), index, switch, pushdown);
            Arc::new(Hub::new(index.into(), shard, shared.clone()))
        };
        let supervisor = Supervisor::new(identity, stores, rand::random()).of_build(this_build());
        let clients = tidepool_pgwire::Server::new(&memory::client_options(&options))?;
        if !crate::program::was_predecessor_cleared() {
            clients.sessions().set_clearance(Clearance::Awaited);
        }
        Ok(Process {
            supervisor: Mutex::new(supervisor),
            watched: watch::Sender::default(),
            catalogs: Arc::default(),
            hubs: (0..threads).map(hub).collect(),
            shared,
            clients,
            options,
            secret,
            started: Instant::now(),
            prefault: prefault::Prefault::default(),
            prepared: Mutex::default(),
            ways_back: Mutex::default(),
            standing: Mutex::new(clearance::Standing::new()),
            doubted: Notify::new(),
            is_closed: Mutex::default(),
            spool: Mutex::default(),
            was_spool_idle: Mutex::default(),
            followers: Mutex::default(),
            drain_requested: Notify::new(),
            news_of_builds: Notify::new(),
            door_is_open: watch::Sender::new(true),
            pending_drains: AtomicUsize::new(0),
            is_draining: AtomicBool::new(false),
            admits_cleartext: AtomicBool::new(false),
        })
    }

    /// Takes each call to the thread that it is for.
    async fn accept_calls(
        self: Arc<Self>,
        mut listener: Listener,
        doors: Vec<mpsc::Sender<Link>>,
        links: Vec<Arc<Links>>,
    ) {
        let mut relay = None;
        loop {
            let link = listener.accept().await;
            let Greeting { service, caller, callee, cluster } = link.greeting;
            let (me, is_ours) = {
                let supervisor = self.supervisor.lock();
                (supervisor.incarnation(), supervisor.cluster().cluster == cluster)
            };
            let is_for_me = is_ours && me.map(Party::Node) == Some(callee);
            let is_foreign =
                cluster.zip(self.secret.cluster()).is_some_and(|(its, own)| its != own);
            match (service, caller, callee) {
                _ if is_foreign => tracing::debug!(?cluster, "refused a call for another cluster"),
                // If no shard has that incarnation, the first one refuses the task.
                (Service::Admin, _, Party::Node(shard)) => {
                    let door = me.and_then(|me| doors.get(shard.0.checked_sub(me.0)? as usize));
                    door.unwrap_or(&doors[0]).try_send(link).ok();
                }
                (Service::Admin, ..) => drop(tokio::spawn(self.clone().answer(link))),
                (Service::Peer, Party::Node(remote), Party::Node(local)) if is_for_me => {
                    links[reader_of(remote, links.len())].clone().answer(local, remote, link);
                }
                // A node that wants to join is finding out whether it can reach this one.
                (Service::Peer, ..) if is_for_me || is_ours && callee == Party::Anyone => {
                    tokio::spawn(admin::answer(link, &true));
                }
                (Service::Relay, ..) if is_for_me => {
                    relay = relay.or_else(|| relay::start().ok());
                    relay.as_ref().and_then(|relay| relay.try_send(link).ok());
                }
                _ => tracing::debug!(greeting = ?link.greeting, "refused a call for another"),
            }
        }
    }

    async fn log_obstacles(self: Arc<Self>) {
        let mut last = None;
        loop {
            sleep(OBSTACLE_LOG_INTERVAL).await;
            let obstacle = self.obstacle();
            match &obstacle {
                _ if obstacle == last => {}
                Some(obstacle) => tracing::warn!("not serving: {obstacle}"),
                None => tracing::info!("serving"),
            }
            last = obstacle;
        }
    }

    /// A node that the stores refuse from the start has a wrong flag or file, and would wait for
    /// ever. Once it has heard of a cluster, it is the stores that must be put right.
    async fn refusal_by_the_stores(&self) -> ServerError {
        loop {
            let has_heard_of_cluster = self.supervisor.lock().cluster().cluster.is_some();
            match self
                .options
                .cluster
                .book()
                .ask_some(&self.secret, tidepool_store_client::map::FEW_STORES)
                .await
            {
                // Its own stores may be yet to start.
                Err(ServerError::UnprovedCluster { .. } | ServerError::ForeignStore { .. }) => {
                    sleep(Duration::from_secs(1)).await;
                }
                Err(error) if !(has_heard_of_cluster && error.is_misconfiguration()) => {
                    return error;
                }
                _ if has_heard_of_cluster => return std::future::pending().await,
                _ => sleep(Duration::from_secs(1)).await,
            }
        }
    }
}

fn shard_config(options: &NodeOptions, threads: usize) -> ShardConfig {
    let cache_mib = options.cache_mib.get();
    let overhead_mib = ((threads - 1) * SHARD_OVERHEAD_MIB).min(cache_mib / 2);
    let mut node = tidepool_node::Config { serves_feed: true, ..Default::default() };
    node.cache.placement = options.placement;
    // The allocator rounds sizes up and leaves holes, so four bytes of pages take five of memory.
    let page_bytes = (cache_mib - overhead_mib).saturating_mul(1 << 20) / 5 * 4;
    node.cache.cache_bytes = page_bytes / threads;
    // Pending writes lie beside the cache, and are copied several times on their way into a leaf.
    let pending_bytes = memory::room_bytes(options) / 32 / threads;
    node.cache.max_pending_bytes = node.cache.max_pending_bytes.min(pending_bytes);
    node.cache.deltas_per_image = options.deltas_per_image.into();
    node.cache.checkpoint_lag = Duration::from_secs(options.checkpoint_seconds.into());
    ShardConfig { node, storage: tidepool_store_client::Config::default() }
}
