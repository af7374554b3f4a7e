//! The thread that runs the node's [`Supervisor`]. It runs no SQL and waits for no shard, so that
//! nothing which a client does can keep it from renewing the lease.
//!
//! Nor does it touch the links between nodes. On a busy host a shard's thread may lose its core while it has
//! one locked, for longer than a lease. All such work is the observer's (`observer.rs`).

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use bytes::Bytes;
use tidepool_base::control::ControlEvent;
use tidepool_base::{Moment, StoreId};
use tidepool_net::{Dialer, Greeting, Party, Receiver, Sender, Service, now};
use tidepool_node::{Notice, Observations, Probe, Report, Supervisor};
use tokio::runtime::{Builder, LocalOptions};
use tokio::sync::mpsc;
use tokio::task::spawn_local;
use tokio::time::{MissedTickBehavior, timeout};

use super::bell::News;
use super::holders::Lapses;
use super::observer;
use super::state::Process;

const TICK: Duration = Duration::from_millis(20);
const PROBE_PATIENCE: Duration = Duration::from_secs(2);

struct Supervision {
    process: Arc<Process>,
    voters: RefCell<BTreeMap<StoreId, Sender>>,
    /// The newest request for each voter that has had no link yet.
    held: RefCell<BTreeMap<StoreId, Bytes>>,
    last_answer: Cell<Moment>,
}

pub(super) fn start(
    process: Arc<Process>,
    reports: mpsc::UnboundedReceiver<(usize, Report)>,
) -> std::io::Result<()> {
    let observed = observer::start(process.clone())?;
    thread::Builder::new().name("supervisor".to_owned()).spawn(move || {
        tidepool_store::prefer_short_slices();
        let event_loop =
            Builder::new_current_thread().enable_all().build_local(LocalOptions::default());
        let (voters, held) = Default::default();
        let supervision = Rc::new(Supervision { process, last_answer: now().into(), voters, held });
        let running = supervision.run(reports, observed);
        event_loop.expect("the supervisor needs an event loop").block_on(running);
    })?;
    Ok(())
}

impl Supervision {
    async fn run(
        self: Rc<Self>,
        mut reports: mpsc::UnboundedReceiver<(usize, Report)>,
        mut observed: mpsc::Receiver<Observations>,
    ) {
        spawn_local(self.clone().call_voters());
        let mut ticks = tokio::time::interval(TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut lapses = Lapses::default();
        loop {
            tokio::select! {
                biased;
                _ = ticks.tick() => {
                    self.tick(&mut observed);
                    self.end_stale_holders(&mut lapses);
                }
                Some((shard, report)) = reports.recv() => {
                    self.input(|supervisor, now| supervisor.handle_report(now, shard, report));
                }
            }
        }
    }

    fn tick(self: &Rc<Self>, observed: &mut mpsc::Receiver<Observations>) {
        self.input(|supervisor, now| {
            while let Ok(observations) = observed.try_recv() {
                supervisor.handle_observations(observations);
            }
            if !self.process.hubs.iter().any(|hub| hub.vitals.is_broken(now)) {
                supervisor.handle_tick(now);
            }
        });
    }

    fn end_stale_holders(&self, lapses: &mut Lapses) {
        let leased = {
            let supervisor = self.process.supervisor.lock();
            supervisor.incarnation().filter(|_| now() < supervisor.lease_until())
        };
        if lapses.tick(TICK, leased) {
            for hub in self.process.hubs.iter() {
                hub.vitals.holders.end(leased, hub.vitals.is_stuck());
            }
        }
    }

    /// Gives the supervisor some input, and carries out all that it then wants.
    fn input(self: &Rc<Self>, input: impl FnOnce(&mut Supervisor, Moment)) {
        let (process, mut has_notices) = (&self.process, false);
        let mut supervisor = process.supervisor.lock();
        let lease_until = supervisor.lease_until();
        input(&mut supervisor, now());
        process.note_lease(&supervisor);
        // A shard takes its lease with its next input. It is woken for that only if answers may be waiting.
        let mut is_urgent = now() + TICK >= lease_until;
        while let Some(notice) = supervisor.poll_notice() {
            if matches!(notice, Notice::Joined(_)) {
                process.clients.sessions().doubt_role();
            }
            process.shared.bells.iter().for_each(|it| it.post(News::Notice(notice.clone())));
            has_notices = true;
            is_urgent |= !matches!(notice, Notice::Control(ControlEvent::Lease { .. }));
        }
        process.options.cluster.book().learn(&supervisor.cluster().map());
        process.secret.require_format(supervisor.cluster().format());
        if supervisor.cluster().favourite().is_some_and(|it| it != crate::this_build()) {
            process.news_of_builds.notify_one();
        }
        process.clients.set_demoted(supervisor.is_demoted(now()));
        if has_notices {
            if let Some(me) = supervisor.incarnation() {
                process.clients.sessions().set_incarnation(me);
                let death = supervisor.death();
                process.watched.send_if_modified(|last| std::mem::replace(last, death) != death);
            }
            if let Some(verifier) = &supervisor.cluster().verifier {
                process.clients.set_first_verifier(verifier.clone());
            }
            if is_urgent {
                process.hubs.iter().for_each(|hub| hub.bell().request_round());
            }
        }
        while let Some((store, frame)) = supervisor.poll_frame() {
            match self.voters.borrow().get(&store) {
                Some(voter) => voter.send(&frame),
                None => drop(self.held.borrow_mut().insert(store, frame)),
            }
        }
        while let Some(probe) = supervisor.poll_probe() {
            let greeting = Greeting {
                callee: probe.member.map_or(Party::Anyone, Party::Node),
                cluster: supervisor.cluster().cluster,
                ..Greeting::anonymous(Service::Peer)
            };
            spawn_local(timeout(PROBE_PATIENCE, self.clone().probe(probe, greeting)));
        }
    }

    /// Keeps a link to each store that is or has been a voter.
    async fn call_voters(self: Rc<Self>) {
        let (book, secret) = (self.process.options.cluster.book(), &self.process.secret);
        book.find(secret).await;
        let following = async {
            let (mut maps, mut called) = (book.maps(), BTreeSet::new());
            maps.mark_changed();
            while maps.changed().await.is_ok() {
                let map = maps.borrow_and_update().clone();
                self.input(|supervisor, _| supervisor.handle_map(&map));
                for store in map.voters().filter(|store| called.insert(*store)) {
                    spawn_local(self.clone().stay_connected(store));
                }
            }
        };
        // The voters that it knows may all have been replaced.
        let is_lost = || now() - self.last_answer.get() > PROBE_PATIENCE;
        tokio::join!(following, book.keep_up(secret, is_lost));
    }

    async fn stay_connected(self: Rc<Self>, store: StoreId) {
        let (book, greeting) =
            (self.process.options.cluster.book(), Greeting::anonymous(Service::Lease));
        let dialer =
            Dialer::to_store(book.addresses(), store, self.process.secret.clone(), greeting);
        let connected = |sender: Sender| {
            self.held.borrow_mut().remove(&store).inspect(|frame| sender.send(frame));
            self.voters.borrow_mut().insert(store, sender);
        };
        let received = |receiver: &mut Receiver| {
            self.input(|supervisor, now| {
                self.last_answer.set(now);
                receiver.frames().for_each(|frame| supervisor.handle_frame(now, store, frame));
            })
        };
        dialer.stay_connected(connected, received).await
    }

    async fn probe(self: Rc<Self>, probe: Probe, greeting: Greeting) {
        let mut dialer = Dialer::new(&probe.address, self.process.secret.clone(), greeting);
        while dialer.dial().await.receiver.message::<bool>().await.is_err() {}
        self.input(|supervisor, now| supervisor.handle_reached(now, probe));
    }
}
