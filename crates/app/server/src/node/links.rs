//! The first event loop's duties: a link for each of the supervisor's routes, and its clock.
//!
//! Two nodes share one link, which the younger makes. Links to peers and storage name the
//! incarnation that they are for, and end with it.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidepool_base::control::Member;
use tidepool_base::{Epoch, Incarnation, StoreId};
use tidepool_membership::voters;
use tidepool_net::{Dialer, Greeting, Link, Party, Service};
use tidepool_node::{Route, Supervisor};
use tidepool_pgwire::Worker;
use tidepool_store_client::Lane;
use tokio::sync::mpsc;
use tokio::task::{JoinHandle, spawn_local};
use tokio::time::{MissedTickBehavior, timeout};

use super::engine::LocalEngine;

const TICK: Duration = Duration::from_millis(5);
const PROBE_PATIENCE: Duration = Duration::from_secs(2);
const OBSTACLE_LOG_INTERVAL: Duration = Duration::from_secs(1);

pub(super) struct Links {
    engine: Rc<LocalEngine>,
    dialing: RefCell<Dialing>,
}

#[derive(Default)]
struct Dialing {
    /// What `tasks` was last brought in line with.
    membership: Option<([Option<Incarnation>; 2], Epoch)>,
    tasks: BTreeMap<Route, JoinHandle<()>>,
}

impl Links {
    pub fn start(engine: Rc<LocalEngine>, worker: Rc<Worker>, calls: mpsc::Receiver<Link>) {
        let links = Rc::new(Links { engine, dialing: RefCell::default() });
        spawn_local(links.clone().answer_calls(worker, calls));
        spawn_local(links.clone().log_obstacles());
        spawn_local(links.keep_time());
    }

    async fn keep_time(self: Rc<Self>) {
        let mut ticks = tokio::time::interval(TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            ticks.tick().await;
            self.engine.member.send(|core, now| {
                self.engine.member.watchdog.note_tick(now);
                core.choose_relay();
                core.supervisor.handle_tick(now);
                core.tally.collect(&mut core.supervisor);
            });
            self.follow_membership();
        }
    }

    async fn log_obstacles(self: Rc<Self>) {
        let mut last = None;
        loop {
            tokio::time::sleep(OBSTACLE_LOG_INTERVAL).await;
            let obstacle = self.engine.member.input(|core, now| core.supervisor.obstacle(now));
            match &obstacle {
                _ if obstacle == last => {}
                Some(obstacle) => tracing::warn!("not serving: {obstacle}"),
                None => tracing::info!("serving"),
            }
            last = obstacle;
        }
    }

    /// Starts the probes that the supervisor asks for, and dials exactly the routes that it now has.
    fn follow_membership(self: &Rc<Self>) {
        let core = &mut *self.engine.member.core.lock();
        while let Some(member) = core.supervisor.poll_probe() {
            let greeting = Greeting {
                callee: Party::Node(member.incarnation),
                cluster: core.supervisor.cluster().cluster,
                ..Greeting::anonymous(Service::Peer)
            };
            spawn_local(timeout(PROBE_PATIENCE, self.clone().probe(member, greeting)));
        }

        let (me, view) = (core.supervisor.incarnation(), core.supervisor.view());
        let mut dialing = self.dialing.borrow_mut();
        let storage_caller = core.supervisor.storage_caller();
        let membership = ([me, storage_caller], view.epoch);
        if dialing.membership.replace(membership) == Some(membership) {
            return;
        }
        self.engine.member.watchdog.set_vitals(core.supervisor.vitals());
        if let Some(me) = me {
            self.engine.member.clients.sessions().set_incarnation(me);
        }
        if let Some(verifier) = &core.supervisor.cluster().verifier {
            self.engine.member.clients.set_first_verifier(verifier.clone());
        }
        let newest = view.members.last().map(|member| member.incarnation);
        let relay = core.supervisor.relay_of_view().map(|member| member.incarnation);
        let is_wanted = |route| match route {
            Route::Peer { local, remote } => {
                let is_member = view.members.iter().any(|member| member.incarnation == remote);
                Some(local) == me && (is_member || Some(remote) > newest)
            }
            Route::Relay { local, via } => Some(local) == me && Some(via) == relay,
            Route::Storage { local, .. } => Some(local) == storage_caller,
            Route::Control(_) => true,
        };
        core.ports.retain(is_wanted);
        let mut calls = self.calls(&core.supervisor);
        for (_, task) in dialing.tasks.extract_if(.., |route, _| calls.remove(route).is_none()) {
            task.abort();
        }
        for (route, dialer) in calls {
            dialing.tasks.insert(route, spawn_local(self.clone().stay_connected(route, dialer)));
        }
    }

    /// The routes on which this node is the caller.
    fn calls(&self, supervisor: &Supervisor) -> BTreeMap<Route, Dialer> {
        let (secret, stores) =
            (&self.engine.member.secret, &self.engine.member.options.cluster.stores);
        let (me, cluster) = (supervisor.storage_caller(), supervisor.cluster().cluster);
        let dialer = |address: &str, service, callee| {
            let caller = me.map_or(Party::Anyone, Party::Node);
            Dialer::new(address, secret.clone(), Greeting { service, caller, callee, cluster })
        };
        let to_store = |store: StoreId, service| {
            dialer(&stores[usize::from(store.0)], service, Party::Store(store))
        };

        let to_voter = |store| (Route::Control(store), to_store(store, Service::Lease));
        let mut calls: BTreeMap<_, _> = voters(stores.len()).map(to_voter).collect();
        let Some(local) = me else { return calls };
        for store in (0..stores.len() as u16).map(StoreId) {
            for (lane, service) in [(Lane::Log, Service::Log), (Lane::Page, Service::Page)] {
                calls.insert(Route::Storage { local, store, lane }, to_store(store, service));
            }
        }
        let is_elder = |member: &&Member| Some(member.incarnation) < supervisor.incarnation();
        for elder in supervisor.view().members.iter().filter(is_elder) {
            let remote = elder.incarnation;
            let to_elder = dialer(&elder.peer_address, Service::Peer, Party::Node(remote));
            calls.insert(Route::Peer { local, remote }, to_elder);
        }
        if let Some(Member { incarnation: via, peer_address, .. }) = supervisor.relay_of_view() {
            let to_relay = dialer(peer_address, Service::Relay, Party::Node(*via));
            calls.insert(Route::Relay { local, via: *via }, to_relay);
        }
        calls
    }

    async fn stay_connected(self: Rc<Self>, route: Route, mut dialer: Dialer) {
        loop {
            self.clone().carry(route, dialer.dial().await).await;
        }
    }

    async fn carry(self: Rc<Self>, route: Route, Link { sender, receiver, .. }: Link) {
        let receiver = Arc::new(Mutex::new(receiver));
        self.engine.member.watchdog.share(route, sender.clone(), &receiver);
        self.engine.member.core.lock().ports.attach(route, sender);
        let error = loop {
            let receiving = poll_fn(|context| pin!(receiver.lock().receive()).poll(context));
            if let Err(error) = receiving.await {
                break error;
            }
            self.engine.member.input(|core, now| {
                core.supervisor.handle_frames(now, route, receiver.lock().frames());
            });
            if matches!(route, Route::Control(_)) {
                self.follow_membership();
            }
        };
        tracing::debug!(?route, %error, "a link ended");
    }

    async fn probe(self: Rc<Self>, member: Member, greeting: Greeting) {
        let secret = self.engine.member.secret.clone();
        let mut dialer = Dialer::new(&member.peer_address, secret, greeting);
        while dialer.dial().await.receiver.message::<bool>().await.is_err() {}
        self.engine
            .member
            .input(|core, now| core.supervisor.handle_reached(now, member.incarnation));
    }

    async fn answer_calls(self: Rc<Self>, worker: Rc<Worker>, mut calls: mpsc::Receiver<Link>) {
        let mut relay = None;
        while let Some(link) = calls.recv().await {
            let Ok(link) = link.move_here() else { continue };
            let (me, cluster) = {
                let supervisor = &self.engine.member.core.lock().supervisor;
                (supervisor.incarnation(), supervisor.cluster().cluster)
            };
            match link.greeting {
                Greeting { service: Service::Admin, callee: Party::Node(me), .. } => {
                    spawn_local(super::tasks::perform(
                        self.engine.clone(),
                        worker.clone(),
                        me,
                        link,
                    ));
                }
                Greeting { service: Service::Peer, caller, callee: Party::Node(local), .. }
                    if (Some(local), link.greeting.cluster) == (me, cluster) =>
                {
                    match caller {
                        Party::Node(remote) => {
                            spawn_local(self.clone().carry(Route::Peer { local, remote }, link))
                        }
                        _ => spawn_local(crate::admin::answer(link, &true)),
                    };
                }
                Greeting { service: Service::Relay, callee: Party::Node(local), .. }
                    if (Some(local), link.greeting.cluster) == (me, cluster) =>
                {
                    relay = relay.or_else(|| super::relay::start().ok());
                    if let Some(relay) = &relay {
                        relay.try_send(link).ok();
                    }
                }
                greeting => tracing::debug!(?greeting, "refused a call for another"),
            }
        }
    }
}
