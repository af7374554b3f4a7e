//! The store process. This thread answers calls and runs the control plane; logs and pages have a
//! thread each, so that no load on them can delay a lease.

mod displacement;
mod lineage;
mod lobby;
mod placing;
mod steps;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use std::time::SystemTime;

use tidepool_base::{ClusterId, Format, StoreId};
use tidepool_net::{Key, Link, Listener, Party, Service};
use tidepool_raft::{ControlError, ControlPlane};
use tidepool_store::planner::Planner;
use tidepool_store::{Condition, DataDirectory, DataPath, LaneStatus, Marker};
use tidepool_store_client::map::FEW_STORES;

use self::displacement::{Strangers, UNPLACED};
use self::lobby::Arrival;
use crate::admin::{self, ForStore, Question};
use crate::http::{self, Monitored};
use crate::metrics::Exposition;
use crate::process::{self, StopSignals};
use crate::program::Readiness;
use crate::{Milestone, ServerError, StoreBook, StoreOptions, StoreStatus, Successor};

struct Store {
    id: StoreId,
    arrival: Arrival,
    marker: Marker,
    data: DataPath,
    milestones: parking_lot::Mutex<BTreeMap<Milestone, SystemTime>>,
    former_addresses: parking_lot::Mutex<BTreeSet<String>>,
    control: ControlPlane,
    /// Held from reading the map until its next version is committed.
    planning: tokio::sync::Mutex<Planner>,
    /// Held while the lineage is read or written.
    settling: tokio::sync::Mutex<()>,
    recorder: Arc<dyn Recorder>,
    /// Set once it has found its peers.
    strangers: OnceLock<Strangers>,
    successors: tokio::sync::mpsc::Sender<Successor>,
}

/// Keeps the cluster's recent past. The voters run one each, and answer [`crate::Operator::histories`] with it.
pub trait Recorder: Send + Sync {
    fn start(self: Arc<Self>) -> std::io::Result<()>;
    fn history(&self) -> String;
}

/// Runs until SIGTERM, SIGINT or a rollout, or until the store can't go on.
pub fn run_store(
    options: StoreOptions,
    console: axum::Router,
    recorder: Arc<dyn Recorder>,
) -> Result<Option<Successor>, ServerError> {
    tidepool_txn::panics::abort_unless_contained();
    crate::program::keep_name();
    process::run_with(steps::meter, async {
        let secret = options.cluster.admission()?;
        let key = options.key_file.as_deref().map(Key::for_data).transpose()?;
        if options.programs.check_files {
            DataDirectory::check_key(&options.dir, key.as_ref())?;
            return Ok(None);
        }
        let http = process::listen(&options.http).await?;
        let mut listener = Listener::bind(&options.listen, secret.clone()).await?;
        let directory = DataDirectory::open(&options.dir)?.with_key(key.as_ref())?;
        // Before the listener gets to run. The control plane tells the format only once it has a leader.
        secret.require_format(directory.format());
        let (mut signals, monitored) = (StopSignals::catch()?, Arc::new(OnceLock::new()));
        http::start(http, monitored.clone(), console, tidepool_pgwire::self_signed_tls()?)?;

        let mut arrival = Arrival::new(options, secret.clone());
        let id = tokio::select! {
            id = arrival.find_id(&mut listener, &directory) => id?,
            () = signals.next() => return Ok(None),
        };
        let (successors, mut named) = tokio::sync::mpsc::channel(1);
        let store = Store::start(id, arrival, directory, recorder, successors)?;
        let StoreOptions { listen, dir, .. } =
            &monitored.get_or_init(|| store.clone()).arrival.options;
        tracing::info!(store = %id, listen, dir = %dir.display(), build = %crate::this_build(), "the store has started");

        tokio::spawn(store.clone().keep_out_old_releases());
        tokio::spawn(store.clone().stay_enlisted());
        tokio::spawn(store.clone().keep_planning());
        tokio::spawn(store.clone().lead_only_while_fit());
        tokio::spawn(store.clone().settle_in());
        let last_incarnation = store.control.stored_state().last_incarnation;
        let looking = async {
            store.find_peers(last_incarnation).await?;
            tokio::spawn(store.clone().share_maps());
            tokio::spawn(store.clone().inherit_lineage());
            store.book().keep_up(&secret, || !store.data.status().is_ready()).await;
            unreachable!()
        };
        let answering = async {
            loop {
                store.accept(listener.accept().await);
            }
        };
        let stopping = async {
            let successor = tokio::select! {
                () = signals.next() => None,
                successor = named.recv() => successor,
            };
            tracing::info!("stopping");
            store.control.step_down().await;
            successor
        };
        tokio::select! {
            () = answering => unreachable!(),
            successor = stopping => Ok(successor),
            refusal = looking => refusal,
            error = store.vote() => Err(error.into()),
            error = store.data.failure() => Err(error.into()),
        }
    })
}

/// A shortage of descriptors or of space passes, and is no reason for a running store to end.
async fn insist(what: &str, attempt: impl Fn() -> std::io::Result<()>) {
    while let Err(error) = attempt() {
        tracing::warn!(%error, "could not {what}; trying again");
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}

impl Store {
    fn start(
        id: StoreId,
        arrival: Arrival,
        directory: DataDirectory,
        recorder: Arc<dyn Recorder>,
        successors: tokio::sync::mpsc::Sender<Successor>,
    ) -> Result<Arc<Store>, ServerError> {
        let Arrival { options, secret, .. } = &arrival;
        let (book, marker) = (options.cluster.book(), directory.marker());
        if options.cluster.stores.len() == 1 {
            marker.raise(Format::OLDEST)?;
        }
        if book.map().cluster.is_some() && !directory.has_segments()? {
            directory.set_id(id)?;
        }
        let control = ControlPlane::open(tidepool_raft::Config {
            me: id,
            addresses: book.addresses().clone(),
            maps: book.maps(),
            secret: secret.clone(),
            directory: directory.control(),
            tolerated_silence: Duration::from_millis(options.tolerated_silence_ms),
        })?;
        let config = tidepool_store::Config {
            index_bytes: options.index_mib.get().saturating_mul(1 << 20),
            copy_bytes_per_second: options.copy_bytes_per_second(),
            cluster: secret.cluster(),
            trusts_old_files: options.trust_old_files,
            ..tidepool_store::Config::new(id, rand::random())
        };
        let former_addresses = BTreeSet::from_iter(directory.former_addresses()).into();
        let data = DataPath::start(directory, config, book.addresses(), secret)?;
        let (milestones, planning, settling, strangers) = Default::default();
        Ok(Arc::new(Store {
            id,
            arrival,
            marker,
            data,
            milestones,
            former_addresses,
            control,
            planning,
            settling,
            recorder,
            strangers,
            successors,
        }))
    }

    fn book(&self) -> &StoreBook {
        self.arrival.options.cluster.book()
    }

    /// Without a map, only a list that has the stores in the order of their ids tells where the voters are.
    async fn vote(&self) -> ControlError {
        if !self.arrival.is_listed_as(self.id) {
            self.book().maps().wait_for(|map| map.cluster.is_some()).await.ok();
        }
        self.control.run().await
    }

    /// Names the directory once its journals have a cluster, and keeps the history once the store is a voter.
    async fn settle_in(self: Arc<Self>) {
        while self.data.status().cluster().is_none() {
            tokio::time::sleep(placing::PLANNING_INTERVAL).await;
        }
        insist("note the store's id", || self.data.directory().set_id(self.id)).await;
        self.book().maps().wait_for(|map| map.voters().any(|voter| voter == self.id)).await.ok();
        insist("start keeping the history", || self.recorder.clone().start()).await;
    }

    /// Every process has to get past a voter before it can take part.
    async fn keep_out_old_releases(self: Arc<Self>) {
        let mut states = self.control.states();
        states.mark_changed();
        while states.changed().await.is_ok() {
            let format = states.borrow().format();
            self.arrival.secret.require_format(format);
            // The marker gets the oldest format when the store first meets a peer.
            if format > Format::OLDEST {
                insist("mark the directory's format", || self.marker.raise(format)).await;
            }
        }
    }

    fn is_foreign(&self, theirs: Option<ClusterId>) -> bool {
        // An empty store has its cluster from the book, and must not be filled by another that has its address.
        let own = self.data.status().cluster().or(self.arrival.secret.cluster());
        theirs.zip(own).is_some_and(|(theirs, own)| theirs != own)
    }

    fn accept(self: &Arc<Self>, link: Link) {
        let greeting = link.greeting;
        match greeting.service {
            Service::Admin => drop(tokio::spawn(self.clone().answer(link))),
            _ if greeting.callee != Party::Store(self.id) => {
                let (caller, callee) = (greeting.caller, greeting.callee);
                tracing::warn!(?caller, ?callee, "refused a call for another; compare --stores");
            }
            // A new node takes the cluster of the first voter that answers.
            Service::Lease if self.is_foreign(greeting.cluster) => {
                tracing::debug!(?greeting, "refused another cluster's node");
            }
            Service::Lease | Service::Consensus => self.control.accept(link),
            Service::Log | Service::Page if !self.is_foreign(greeting.cluster) => {
                // One that is alone among stores of the last release serves no one, and may go back.
                let may_serve = matches!(greeting.caller, Party::Store(_));
                match if may_serve { self.marker.raise(Format::OLDEST) } else { Ok(()) } {
                    Ok(()) => self.data.accept(link),
                    Err(error) => tracing::error!(%error, "cannot mark the directory's format"),
                }
            }
            _ => tracing::debug!(?greeting, "refused a call"),
        }
    }

    async fn answer(self: Arc<Self>, mut link: Link) {
        let Ok(Question::Store(question)) = link.receiver.message().await else { return };
        let control = &self.control;
        match question {
            ForStore::Status => admin::answer(link, &self.status()).await,
            _ if self.is_foreign(link.greeting.cluster) => {}
            ForStore::History => admin::answer(link, &self.recorder.history()).await,
            ForStore::Fingerprint => admin::answer(link, &self.fingerprint(Vec::new()).await).await,
            ForStore::Note(milestone, time) => {
                // One in the future came from a wrong clock, and must not hide later news.
                let known = self.milestones.lock().remove(&milestone);
                let known = known.filter(|known| known.elapsed().is_ok());
                self.milestones
                    .lock()
                    .extend(time.map(|it| (milestone, known.map_or(it, |known| it.max(known)))));
                admin::answer(link, &()).await;
            }
            ForStore::CountPages(trees) => {
                admin::answer(link, &self.data.count_pages(trees).await).await;
            }
            ForStore::Found(map) => {
                let outcome = self.data.found(&map).await.map_err(|error| error.to_string());
                admin::answer(link, &outcome).await;
            }
            ForStore::Amend(amendment) => admin::answer(link, &self.amend(amendment).await).await,
            ForStore::SettledVersion => admin::answer(link, &self.settled_version().await).await,
            ForStore::AcceptLoss { without, leap } => {
                if let Err(error) = self.marker.raise(Format::OLDEST) {
                    return tracing::error!(%error, "cannot mark the directory's format");
                }
                self.data.accept_loss(&without);
                control.accept_loss(&without, leap);
                admin::answer(link, &()).await;
            }
            ForStore::Expect(build) | ForStore::Become(build) => {
                let found = self.arrival.options.programs.find_and_rehearse(build).await;
                admin::answer(link, &Readiness::of(&found)).await;
                if let (ForStore::Become(_), Ok(successor)) = (question, found) {
                    self.successors.try_send(successor).ok();
                }
            }
            ForStore::Bootstrap => {
                control.bootstrap().await;
                admin::answer(link, &()).await;
            }
            ForStore::Commit(command) => {
                admin::answer(link, &control.commit(command).await).await;
            }
        }
    }

    fn status(&self) -> StoreStatus {
        let mut control = self.control.status();
        control.state.verifier.iter_mut().for_each(String::clear);
        let (map, mut status) = (self.data.map(), self.arrival.status());
        status.known_addresses.extend(self.former_addresses.lock().iter().cloned());
        if map.cluster.is_none() {
            status
                .known_addresses
                .extend(self.book().map().members().map(|it| it.1.address.clone()));
        }
        self.vouch_for(StoreStatus {
            id: Some(self.id),
            data: self.data.status(),
            map,
            milestones: self.milestones.lock().clone(),
            control: Some(control),
            ..status
        })
    }
}

type LaneMetric = (&'static str, &'static str, fn(&LaneStatus) -> u64);

const COUNTERS: &[LaneMetric] = &[
    ("store_syncs_total", "Calls of fdatasync.", |lane| lane.counters.syncs),
    ("store_sync_microseconds_total", "Time in them.", |lane| lane.counters.sync_microseconds),
    ("store_slow_syncs_total", "Those that took over 10 ms.", |lane| lane.counters.slow_syncs),
    ("store_written_bytes_total", "Bytes written to disk.", |lane| lane.counters.written_bytes),
    ("store_cleaned_bytes_total", "Bytes moved to free space.", |lane| lane.counters.cleaned_bytes),
    ("store_copied_bytes_total", "Bytes copied from peers.", |lane| lane.counters.copied_bytes),
    ("store_listed_pages_total", "Pages listed for peers.", |lane| lane.counters.listed_pages),
    ("store_inventory_bytes_total", "Index written down.", |lane| lane.counters.inventory_bytes),
    ("store_reads_total", "Entries and pieces of pages read.", |lane| lane.counters.reads),
    ("store_checksum_failures_total", "Damage found.", |lane| lane.counters.checksum_failures),
];

const GAUGES: &[LaneMetric] = &[
    ("store_slices", "Slices that it serves.", |lane| lane.serving.len() as u64),
    ("store_items", "Log entries or pages.", |lane| lane.items),
    ("store_lost_items", "Damaged items that await repair.", |lane| lane.lost_items),
    ("store_file_bytes", "Disk space taken.", |lane| lane.file_bytes),
    ("store_live_bytes", "Disk space that is still needed.", |lane| lane.live_bytes),
    ("store_full", "1 while the disk is too full to take data.", |lane| lane.is_full().into()),
    ("store_index_bytes", "Memory taken by the index.", |lane| lane.index_bytes),
];

/// Empty until the store knows which one it is.
impl Monitored for OnceLock<Arc<Store>> {
    fn obstacle(&self) -> Option<String> {
        self.get().map_or(Some(format!("it {}", Condition::Unfounded)), |store| store.obstacle())
    }

    fn export(&self, metrics: &mut Exposition) {
        self.get().inspect(|store| store.export(metrics));
    }
}

impl Monitored for Store {
    fn obstacle(&self) -> Option<String> {
        self.is_unplaced().then(|| UNPLACED.to_owned()).or_else(|| self.status().obstacle())
    }

    fn export(&self, metrics: &mut Exposition) {
        let StoreStatus { data, map, control, free_bytes, milestones, .. } = self.status();
        let reached = |milestone| {
            let since = milestones.get(&milestone)?.duration_since(SystemTime::UNIX_EPOCH);
            Some(since.ok()?.as_secs())
        };
        let [restorable, standby] =
            [Milestone::Restorable, Milestone::Standby].map(|it| reached(it).unwrap_or(0));
        metrics.gauge(
            "restorable_timestamp_seconds",
            "The newest moment that a backup has, or 0.",
            restorable,
        );
        metrics.gauge(
            "standby_timestamp_seconds",
            "The moment that this standby shows, or 0.",
            standby,
        );
        metrics.gauge("store_free_bytes", "Disk space that is left.", free_bytes);
        let moving = map.all_placements().filter(|(.., it)| it.handover.is_some()).count();
        metrics.gauge(
            "moving_slices",
            "Slices of which a copy is on its way to another store.",
            moving as u64,
        );
        let lanes = [(("lane", "logs"), &data.logs), (("lane", "pages"), &data.pages)];
        for (name, help, read) in COUNTERS {
            metrics.counters(name, help, lanes.map(|(labels, lane)| (labels, read(lane))));
        }
        for (name, help, read) in GAUGES {
            metrics.gauges(name, help, lanes.map(|(labels, lane)| (labels, read(lane))));
        }
        let (help, patience) = ("The silence that gets a node evicted.", self.control.patience());
        metrics.gauge("control_patience_milliseconds", help, patience.as_millis() as u64);
        steps::export(metrics);
        // Among many stores, only the voters follow the control plane.
        let is_informed =
            map.members().count() <= FEW_STORES || map.voters().any(|it| it == self.id);
        if let Some(control) = control.filter(|_| is_informed) {
            let (view, leads) = (&control.state.view, u8::from(control.leases.is_some()));
            metrics.gauge("control_leader", "Whether this store leads the control plane.", leads);
            metrics.gauge("control_term", "Rises with each election.", control.term);
            metrics.gauge("epoch", "Rises with each change of members.", view.epoch.0);
            metrics.gauge("era", "The last epoch that evicted a node.", view.era.0);
            metrics.gauge("members", "Nodes in the cluster.", view.members.len() as u64);
            let dead = control.state.dead().len() as u64;
            metrics.gauge("dead_nodes", "Nodes that were evicted and are not back.", dead);
        }
    }
}
