//! The store process. This thread answers calls and runs the control plane; logs and pages have a
//! thread each, so that no load on them can delay a lease.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use futures_util::future::join_all;
use tidepool_base::{ClusterId, StoreId};
use tidepool_membership::{State, voters};
use tidepool_net::{Link, Listener, Party, Secret, Service};
use tidepool_raft::ControlPlane;
use tidepool_store::{DataDirectory, DataPath, LaneStatus, Marker};
use tokio::time::sleep;

use crate::admin::{self, ForStore, Question, ask_store};
use crate::http::{self, Monitored};
use crate::metrics::Exposition;
use crate::process::{self, StopSignals};
use crate::{Milestone, ServerError, StoreOptions, StoreStatus};

/// How long a store looks for itself among the addresses of `--stores`.
const SEARCH_LIMIT: Duration = Duration::from_secs(10);

struct Store {
    id: StoreId,
    stores: usize,
    secret: Secret,
    started: Instant,
    directory: PathBuf,
    marker: Marker,
    data: DataPath,
    milestones: parking_lot::Mutex<BTreeMap<Milestone, SystemTime>>,
    /// Only the first three stores have it.
    control: Option<ControlPlane>,
    recorder: Arc<dyn Recorder>,
}

/// Keeps the cluster's recent past. The voters run one each, and answer [`crate::Operator::histories`] with it.
pub trait Recorder: Send + Sync {
    fn start(self: Arc<Self>) -> std::io::Result<()>;
    fn history(&self) -> String;
}

/// Runs until SIGTERM or SIGINT, or until the store can't go on.
pub fn run_store(
    options: StoreOptions,
    console: axum::Router,
    recorder: Arc<dyn Recorder>,
) -> Result<(), ServerError> {
    tidepool_txn::panics::abort_unless_contained();
    process::run(async {
        let StoreOptions {
            dir,
            listen,
            http,
            cluster,
            key_file,
            index_mib,
            catch_up_mib,
            trust_old_files,
            tolerated_silence_ms,
        } = options;
        let secret = cluster.admission()?;
        let mut listener = Listener::bind(&listen, secret.clone()).await?;
        let http = process::listen(&http).await?;
        let id = find_self(&listen, &mut listener, &cluster.stores, &secret).await?;
        let key = key_file.as_deref().map(Secret::from_file).transpose()?;
        let directory = DataDirectory::open(&dir)?.with_key(key.as_ref())?;
        let mut signals = StopSignals::catch()?;
        let config = tidepool_store::Config {
            index_bytes: index_mib.get().saturating_mul(1 << 20),
            copy_bytes_per_second: u64::from(catch_up_mib.get()) << 20,
            trusts_old_files: trust_old_files,
            ..tidepool_store::Config::new(id, cluster.stores.len(), rand::random())
        };
        let silence = Duration::from_millis(tolerated_silence_ms);
        let store = Store::start(config, silence, directory, cluster.stores, secret, recorder)?;
        tracing::info!(store = %id, listen, dir = %dir.display(), "the store has started");

        http::start(http, store.clone(), console, tidepool_pgwire::self_signed_tls()?)?;
        if let Some(control) = &store.control {
            tokio::spawn(keep_out_old_releases(control.states(), store.secret.clone()));
            store.recorder.clone().start()?;
        }
        let answering = async {
            loop {
                store.accept(listener.accept().await);
            }
        };
        let stopping = async {
            signals.next().await;
            tracing::info!("stopping");
            if let Some(control) = &store.control {
                control.step_down().await;
            }
        };
        let voting = async {
            match &store.control {
                Some(control) => control.run().await,
                None => std::future::pending().await,
            }
        };
        tokio::select! {
            () = answering => unreachable!(),
            () = stopping => Ok(()),
            error = voting => Err(error.into()),
            error = store.data.failure() => Err(error.into()),
        }
    })
}

/// Every process has to get past a voter before it can take part.
async fn keep_out_old_releases(mut states: tokio::sync::watch::Receiver<State>, secret: Secret) {
    states.mark_changed();
    while states.changed().await.is_ok() {
        secret.require_format(states.borrow().format());
    }
}

/// A store's id is its position in the list of stores. If it listens on a wildcard, or behind a
/// name or a proxy, it calls each address and sees where it answers itself.
async fn find_self(
    listen: &str,
    listener: &mut Listener,
    stores: &[String],
    secret: &Secret,
) -> Result<StoreId, ServerError> {
    if let Some(position) = stores.iter().position(|store| store == listen) {
        return Ok(StoreId(position as u16));
    }
    let mark: u64 = rand::random();
    let answering = async {
        loop {
            let mut link = listener.accept().await;
            tokio::spawn(async move {
                if link.greeting.service == Service::Admin
                    && let Ok(Question::Store(ForStore::Identify)) = link.receiver.message().await
                {
                    admin::answer(link, &mark).await;
                }
            });
        }
    };
    let searching = async {
        loop {
            let ask = |store| ask_store::<u64>(store, secret, ForStore::Identify);
            let answers = join_all(stores.iter().map(String::as_str).map(ask)).await;
            match answers.iter().position(|answer| answer.as_ref().ok() == Some(&mark)) {
                Some(position) => return StoreId(position as u16),
                None => sleep(SEARCH_LIMIT / 50).await,
            }
        }
    };
    tokio::select! {
        () = answering => unreachable!(),
        id = searching => Ok(id),
        () = sleep(SEARCH_LIMIT) => Err(ServerError::NotListed(listen.to_owned())),
    }
}

impl Store {
    fn start(
        config: tidepool_store::Config,
        tolerated_silence: Duration,
        directory: DataDirectory,
        stores: Vec<String>,
        secret: Secret,
        recorder: Arc<dyn Recorder>,
    ) -> Result<Arc<Store>, ServerError> {
        let (id, count, control_directory) = (config.me, stores.len(), directory.control());
        let pages = directory.lane(tidepool_store_client::Lane::Page);
        let marker = directory.marker();
        if count == 1 {
            marker.raise()?;
        }
        let data = DataPath::start(directory, config, &stores, &secret)?;
        let config = tidepool_raft::Config {
            me: id,
            stores,
            secret: secret.clone(),
            directory: control_directory,
            tolerated_silence,
        };
        let votes = voters(count).any(|voter| voter == id);
        let control = votes.then(|| ControlPlane::open(config)).transpose()?;
        Ok(Arc::new(Store {
            id,
            stores: count,
            secret,
            started: Instant::now(),
            directory: pages,
            marker,
            data,
            milestones: Default::default(),
            control,
            recorder,
        }))
    }

    fn accept(self: &Arc<Self>, link: Link) {
        let greeting = link.greeting;
        let is_foreign =
            |theirs: ClusterId| self.data.status().cluster().is_some_and(|it| it != theirs);
        match (greeting.service, &self.control) {
            (Service::Admin, _) => drop(tokio::spawn(self.clone().answer(link))),
            _ if greeting.callee != Party::Store(self.id) => {
                let (caller, callee) = (greeting.caller, greeting.callee);
                tracing::warn!(?caller, ?callee, "refused a call for another; compare --stores");
            }
            (Service::Lease | Service::Consensus, Some(control)) => control.accept(link),
            (Service::Log | Service::Page, _) if !greeting.cluster.is_some_and(is_foreign) => {
                // One that is alone among stores of the last release serves no one, and may go back.
                let may_serve = matches!(greeting.caller, Party::Store(_));
                match if may_serve { self.marker.raise() } else { Ok(()) } {
                    Ok(()) => self.data.accept(link),
                    Err(error) => tracing::error!(%error, "cannot mark the directory's format"),
                }
            }
            _ => tracing::debug!(?greeting, "refused a call"),
        }
    }

    async fn answer(self: Arc<Self>, mut link: Link) {
        let Ok(Question::Store(question)) = link.receiver.message().await else { return };
        match (question, &self.control) {
            (ForStore::Status, _) => admin::answer(link, &self.status()).await,
            (ForStore::History, _) => admin::answer(link, &self.recorder.history()).await,
            (ForStore::Note(milestone, time), _) => {
                // One in the future came from a wrong clock, and must not hide later news.
                let known = self.milestones.lock().remove(&milestone);
                let known = known.filter(|known| known.elapsed().is_ok());
                self.milestones
                    .lock()
                    .extend(time.map(|it| (milestone, known.map_or(it, |known| it.max(known)))));
                admin::answer(link, &()).await;
            }
            (ForStore::CountPages(trees), _) => {
                admin::answer(link, &self.data.count_pages(trees).await).await;
            }
            (ForStore::Found(cluster), _) => {
                let outcome = self.data.found(cluster).await.map_err(|error| error.to_string());
                admin::answer(link, &outcome).await;
            }
            (ForStore::Enrol(cluster, spread), _) => {
                let outcome = self.data.enrol(cluster, spread).await;
                admin::answer(link, &outcome.map_err(|error| error.to_string())).await;
            }
            (ForStore::AcceptLoss { without, leap }, control) => {
                if let Err(error) = self.marker.raise() {
                    return tracing::error!(%error, "cannot mark the directory's format");
                }
                self.data.accept_loss(&without);
                control.iter().for_each(|control| control.accept_loss(&without, leap));
                admin::answer(link, &()).await;
            }
            (ForStore::Bootstrap, Some(control)) => {
                control.bootstrap().await;
                admin::answer(link, &()).await;
            }
            (ForStore::Commit(command), Some(control)) => {
                admin::answer(link, &control.commit(command).await).await;
            }
            (ForStore::Identify | ForStore::Bootstrap | ForStore::Commit(_), _) => {}
        }
    }

    fn status(&self) -> StoreStatus {
        let mut control = self.control.as_ref().map(ControlPlane::status);
        control.iter_mut().flat_map(|it| &mut it.state.verifier).for_each(String::clear);
        let disk = rustix::fs::statvfs(&self.directory).ok();
        StoreStatus {
            free_bytes: disk.map_or(0, |disk| disk.f_bavail * disk.f_frsize),
            id: self.id,
            newest_format: *self.secret.formats().end(),
            stores: self.stores,
            uptime: self.started.elapsed(),
            processor_time: process::processor_time(),
            data: self.data.status(),
            milestones: self.milestones.lock().clone(),
            control,
        }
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
    ("store_items", "Log entries or pages.", |lane| lane.items),
    ("store_lost_items", "Damaged items that await repair.", |lane| lane.lost_items),
    ("store_file_bytes", "Disk space taken.", |lane| lane.file_bytes),
    ("store_live_bytes", "Disk space that is still needed.", |lane| lane.live_bytes),
    ("store_full", "1 while the disk is too full to take data.", |lane| lane.is_full().into()),
    ("store_index_bytes", "Memory taken by the index.", |lane| lane.index_bytes),
];

impl Monitored for Store {
    fn obstacle(&self) -> Option<String> {
        self.status().obstacle()
    }

    fn export(&self, metrics: &mut Exposition) {
        let StoreStatus { data, control, free_bytes, milestones, .. } = self.status();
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
        let lanes = [(("lane", "logs"), &data.logs), (("lane", "pages"), &data.pages)];
        for (name, help, read) in COUNTERS {
            metrics.counters(name, help, lanes.map(|(labels, lane)| (labels, read(lane))));
        }
        for (name, help, read) in GAUGES {
            metrics.gauges(name, help, lanes.map(|(labels, lane)| (labels, read(lane))));
        }
        if let Some(control) = &self.control {
            let (help, patience) = ("The silence that gets a node evicted.", control.patience());
            metrics.gauge("control_patience_milliseconds", help, patience.as_millis() as u64);
        }
        if let Some(control) = control {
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
