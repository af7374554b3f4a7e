//! A thread's duties besides SQL: its shard's clock, its links for pages, and its share of the
//! node's links to other nodes and for logs.
//!
//! Of two nodes, the younger makes their link. A link names the incarnations that it is for, and
//! ends with either.
//!
//! The thread may be held up by its SQL for any length of time, so it only reads its links. The main
//! thread makes them, and puts them where the watchdog finds them too.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidepool_base::control::Member;
use tidepool_base::{Epoch, Incarnation};
use tidepool_net::{Dialer, Greeting, Link, Party, Sender, Service};
use tidepool_node::{Shard, StorageRoute};
use tidepool_store_client::map::{FEW_STORES, Version, quietness};
use tidepool_store_client::{Lane, StoreMap};
use tokio::runtime::Handle;
use tokio::task::{JoinHandle, spawn_blocking};

use super::hub::Hub;
use super::ports::Route;
use super::relay;
use super::state::Process;
use super::ticker::Ticker;
use crate::Relaying;

/// Hundreds of idle threads would otherwise keep several cores busy.
const IDLE_TICK: Duration = Duration::from_millis(100);
/// Everyone waits for a joining node's links to its peers, so its threads' links for pages don't all come first.
const PAGE_LINK_STAGGER: Duration = Duration::from_micros(500);
/// Nor do the links to many stores. They are made in waves, this far apart.
const LINK_WAVE: Duration = Duration::from_millis(20);

pub(super) struct Links {
    process: Arc<Process>,
    pub hub: Arc<Hub>,
    /// The event loops of the shard's thread and of the main one.
    own_loop: Handle,
    main_loop: Handle,
    dialing: Mutex<Dialing>,
}

/// Ends a link when whoever made it is no longer wanted.
struct HangUp(Sender);

impl Drop for HangUp {
    fn drop(&mut self) {
        self.0.close();
    }
}

#[derive(Default)]
struct Dialing {
    /// What `tasks` was last brought in line with.
    membership: Option<([Option<Incarnation>; 3], Epoch, Version)>,
    tasks: BTreeMap<Route, JoinHandle<()>>,
}

impl Links {
    /// On the shard's own thread.
    pub fn start(process: Arc<Process>, hub: Arc<Hub>, main_loop: Handle) -> Arc<Links> {
        let (own_loop, dialing) = (Handle::current(), Mutex::default());
        Arc::new(Links { process, hub, own_loop, main_loop, dialing })
    }

    pub async fn keep_time(self: Arc<Self>, mut ticker: Ticker, after_each: impl Fn()) {
        loop {
            ticker.tick().await;
            self.hub.tick();
            self.hub.vitals.note_turn();
            self.follow_membership();
            self.excuse_busy_stores();
            after_each();
            // The first thread ticks the switch for them all, and a queue of transactions moves by ticks.
            if self.hub.index > 0 && self.hub.vitals.demand.lock().queued == 0 {
                ticker.follow(*self.hub.vitals.load.lock());
                self.hub.doze(IDLE_TICK).await;
            }
        }
    }

    /// A large call may take seconds to cross a crowded network, and its store is not silent meanwhile.
    fn excuse_busy_stores(&self) {
        let (core, now) = (&mut *self.hub.core.lock(), tidepool_net::now());
        let Some((local, caller)) = core.shard.member().zip(core.shard.storage_caller()) else {
            return;
        };
        let outbox = &self.hub.shared.outbox;
        core.shard.excuse_busy_stores(now, |store, lane| {
            let port = match lane {
                Lane::Log => outbox.existing_port(Route::Logs { local, store }),
                Lane::Page if core.shares_page_links => {
                    outbox.existing_port(Route::SharedPages { local, store })
                }
                Lane::Page => {
                    core.outlets.existing_port(Route::Pages(StorageRoute { caller, store, lane }))
                }
            };
            port.is_some_and(|port| port.is_moving_bulk())
        });
    }

    /// Dials exactly the routes that the shard now has.
    pub fn follow_membership(self: &Arc<Self>) {
        let (core, map) = (&mut *self.hub.core.lock(), self.process.options.cluster.book().map());
        let (me, view) = (core.shard.member(), core.shard.view());
        let mut dialing = self.dialing.lock();
        let storage_caller = core.shard.storage_caller();
        let membership = (
            [me, storage_caller, self.hub.shared.switch.latest_incarnation()],
            view.epoch,
            map.version,
        );
        if dialing.membership.replace(membership) == Some(membership) {
            return;
        }
        core.shard.handle_map(tidepool_net::now(), &map);
        core.shares_page_links = shares_page_links(&map);
        let own_caller = storage_caller.filter(|_| !core.shares_page_links);
        core.outlets.retain(|it| matches!(it, Route::Pages(it) if Some(it.caller) == own_caller));
        self.hub.shared.outbox.follow_membership();
        let mut calls = self.calls(&core.shard, &map);
        for (_, task) in dialing.tasks.extract_if(.., |route, _| calls.remove(route).is_none()) {
            task.abort();
        }
        for (route, dialer) in calls {
            dialing
                .tasks
                .insert(route, self.main_loop.spawn(self.clone().stay_connected(route, dialer)));
        }
    }

    /// The routes on which this thread is the caller.
    fn calls(&self, shard: &Shard, map: &StoreMap) -> BTreeMap<Route, Dialer> {
        let (secret, options) = (&self.process.secret, &self.process.options);
        let cluster = self.process.supervisor.lock().cluster().cluster;
        let dialer = |address: &str, service, caller, callee| {
            let greeting = Greeting { service, caller, callee, cluster };
            Dialer::new(address, secret.clone(), greeting)
        };
        let mut calls = BTreeMap::new();
        let threads = self.process.hubs.len();
        for (store, _) in map.members() {
            let to_store = |service, caller| {
                let greeting = Greeting { caller, cluster, ..Greeting::anonymous(service) };
                Dialer::to_store(
                    options.cluster.book().addresses(),
                    store,
                    secret.clone(),
                    greeting,
                )
            };
            if let Some(caller) = shard.storage_caller().filter(|_| !shares_page_links(map)) {
                let route = Route::Pages(StorageRoute { caller, store, lane: Lane::Page });
                calls.insert(route, to_store(Service::Page, Party::Node(caller)));
            }
            // It outlasts its incarnation, since any shard may then be looking for the stores. A
            // quorum's links have different readers, so one that is held up delays no commit.
            if let Some(local) = self.hub.shared.switch.latest_incarnation()
                && usize::from(store.0) % threads == self.hub.index
            {
                calls.insert(
                    Route::Logs { local, store },
                    to_store(Service::Log, Party::Shards(local)),
                );
                if shares_page_links(map) {
                    let dialer = to_store(Service::Page, Party::Shards(local));
                    calls.insert(Route::SharedPages { local, store }, dialer);
                }
            }
        }

        let Some(local) = shard.member() else { return calls };
        let relay =
            relay::route(local, shard.view()).filter(|_| options.relaying() != Relaying::Never);
        for Member { incarnation: remote, peer_address, .. } in &shard.view().members {
            let remote = *remote;
            if reader_of(remote, threads) != self.hub.index {
                continue;
            }
            let to_node =
                |service| dialer(peer_address, service, Party::Node(local), Party::Node(remote));
            if remote < local {
                calls.insert(Route::Peer { local, remote }, to_node(Service::Peer));
            }
            if relay == Some(Route::Relay { local, via: remote }) {
                calls.insert(Route::Relay { local, via: remote }, to_node(Service::Relay));
            }
        }
        calls
    }

    async fn stay_connected(self: Arc<Self>, route: Route, mut dialer: Dialer) {
        match route {
            Route::Pages(_) => tokio::time::sleep(PAGE_LINK_STAGGER * self.hub.index as u32).await,
            Route::Logs { store, .. } | Route::SharedPages { store, .. }
                if let wave @ 1.. = usize::from(store.0) / FEW_STORES =>
            {
                tokio::time::sleep(LINK_WAVE * wave as u32).await;
            }
            _ => {}
        }
        loop {
            let (link, links) = (dialer.dial().await, self.clone());
            let adopt = move || links.adopt(route, link).map(HangUp);
            let adopted = match route {
                Route::Pages(_) => spawn_blocking(adopt).await.ok().flatten(),
                _ => adopt(),
            };
            if let Some(link) = adopted {
                link.0.closed().await;
            }
        }
    }

    /// The main thread has checked that the call is for this node, and chosen this thread.
    pub fn answer(self: Arc<Self>, local: Incarnation, remote: Incarnation, link: Link) {
        spawn_blocking(move || {
            // A shard in a long step keeps no peer waiting, once a sibling has joined.
            let joined = self.hub.shared.switch.membership().map(|(node, _)| node);
            if joined.or_else(|| self.hub.input(|core, _| core.shard.member())) == Some(local) {
                self.adopt(Route::Peer { local, remote }, link);
            }
        });
    }

    /// Makes the link the thread's, without its help. One for pages waits for the shard, which may be in a long step.
    fn adopt(self: Arc<Self>, route: Route, link: Link) -> Option<Sender> {
        let _on_own_loop = self.own_loop.enter();
        let link = link.move_here().ok()?;
        if matches!(route, Route::SharedPages { .. } | Route::Logs { .. }) {
            link.sender
                .quieten(quietness(self.process.options.cluster.book().map().members().count()));
        }
        let (sender, receiver) = (link.sender, Arc::new(Mutex::new(link.receiver)));
        self.hub.vitals.share(route, sender.clone(), &receiver);
        match route {
            Route::Pages(_) => self.hub.core.lock().outlets.port(route).attach(sender.clone()),
            _ => self.hub.shared.outbox.port(route).attach(sender.clone()),
        }
        tokio::spawn(self.clone().carry(route, receiver));
        Some(sender)
    }

    async fn carry(self: Arc<Self>, route: Route, receiver: Arc<Mutex<tidepool_net::Receiver>>) {
        let error = loop {
            let receiving = poll_fn(|context| pin!(receiver.lock().receive()).poll(context));
            if let Err(error) = receiving.await {
                break error;
            }
            let posted = self.hub.take_in(route, &receiver, |_| {});
            if matches!(route, Route::Logs { .. } | Route::SharedPages { .. }) {
                self.hub.input(|_, _| ());
            }
            self.hub.deliver(posted, &self.process.hubs);
        };
        tracing::debug!(?route, %error, "a link ended");
    }
}

/// A thread's own link spares a copy and a hand-over. But among many stores, each would be too quiet to batch anything.
fn shares_page_links(map: &StoreMap) -> bool {
    map.stores.len() > FEW_STORES
}

/// The thread that reads the links with another node. Nodes like this one are numbered a node's shards
/// apart, so their links go to one thread after another.
pub(super) fn reader_of(node: Incarnation, threads: usize) -> usize {
    node.0 as usize / threads % threads
}
