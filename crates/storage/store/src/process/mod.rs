//! A store's logs and pages in a real process: a directory, their threads, and their links.

mod directory;
mod encrypted;
mod files;
mod lane;
mod lineage;
mod read_errors;
pub(crate) mod scheduling;
mod workers;

use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::thread::{self, JoinHandle};

use tidepool_base::StoreId;
use tidepool_net::{Addresses, Link, Secret, Service};
use tidepool_store_client::{Lane, StoreMap};
use tokio::sync::{mpsc, oneshot, watch};

pub use self::directory::{DataDirectory, DirectoryError, Marker};
use self::encrypted::Encrypted;
pub use self::files::Files;
use self::lane::{Command, LaneThread, Published};
pub use self::lineage::{Lineage, Seat};
use self::workers::Workers;
use crate::planner::Survey;
use crate::{Config, Disk, Status, StoreError};

/// Each has several reads at the disk at once, so together they keep it busy.
const PAGE_READERS: usize = 16;

/// The running lanes. Dropping it stops them, and waits until they have closed their files.
pub struct DataPath {
    /// By lane.
    lanes: Vec<LaneHandle>,
    failure: watch::Receiver<Option<Arc<StoreError>>>,
    directory: DataDirectory,
}

struct LaneHandle {
    commands: mpsc::UnboundedSender<Command>,
    status: watch::Receiver<Published>,
    thread: JoinHandle<()>,
}

impl DataPath {
    /// Returns at once: the lanes read their files in the background.
    pub fn start(
        directory: DataDirectory,
        mut config: Config,
        addresses: &Addresses,
        secret: &Secret,
    ) -> io::Result<DataPath> {
        // An encrypted file shows nothing of what it held before.
        config.trusts_old_files |= directory.key.is_some();
        let (fail, failure) = watch::channel(None);
        let mut path = DataPath { lanes: Vec::new(), failure, directory };
        for lane in Lane::ALL {
            let (commands, inbox) = mpsc::unbounded_channel();
            let (publish, status) = watch::channel(Published::default());
            let (addresses, secret, fail) = (addresses.clone(), secret.clone(), fail.clone());
            let (report, reports) = mpsc::unbounded_channel();
            let reader_count = if lane == Lane::Log { 1 } else { PAGE_READERS };
            let work = LaneThread {
                config,
                lane,
                addresses,
                secret,
                commands: inbox,
                status: publish,
                writer: Workers::start(format!("{lane}-writer"), 1, &report)?,
                readers: Workers::start(format!("{lane}-reader"), reader_count, &report)?,
                reports,
            };
            let segment_bytes = *config.segment_sizes(lane).start();
            let files = Files::open(path.directory.lane(lane), segment_bytes, lane == Lane::Log)?;
            let disk: Box<dyn Disk> = match &path.directory.key {
                Some(key) => Box::new(Encrypted::new(files, key)),
                None => Box::new(files),
            };
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            let thread = thread::Builder::new().name(lane.to_string()).spawn(move || {
                scheduling::prefer_short_slices();
                // A panic has been reported by the time that it is caught.
                let run = AssertUnwindSafe(|| work.run(runtime, disk));
                if let Err(error) = catch_unwind(run).unwrap_or(Err(StoreError::Stopped)) {
                    fail.send_replace(Some(Arc::new(error)));
                }
            })?;
            path.lanes.push(LaneHandle { commands, status, thread });
        }
        Ok(path)
    }

    pub fn directory(&self) -> &DataDirectory {
        &self.directory
    }

    /// Takes a link for [`Service::Log`] or [`Service::Page`] that has not been used yet.
    pub fn accept(&self, link: Link) {
        let lane = match link.greeting.service {
            Service::Log => Lane::Log,
            Service::Page => Lane::Page,
            _ => return,
        };
        self.command(lane, Command::Accept(link));
    }

    /// Makes the store part of a new cluster, and returns once that is synced.
    pub async fn found(&self, map: &Arc<StoreMap>) -> Result<(), StoreError> {
        for lane in Lane::ALL {
            let (reply, result) = oneshot::channel();
            self.command(lane, Command::Found(map.clone(), reply));
            result.await.map_err(|_| StoreError::Stopped)??;
        }
        Ok(())
    }

    /// Hands the map to the lanes that had an older one at their last tick.
    pub fn handle_map(&self, map: &Arc<StoreMap>) {
        for lane in Lane::ALL.into_iter().filter(|lane| self.map_of(*lane).version < map.version) {
            self.command(lane, Command::Map(map.clone()));
        }
    }

    /// The newer of the lanes' maps, as of their last ticks.
    pub fn map(&self) -> Arc<StoreMap> {
        let [logs, pages] = Lane::ALL.map(|lane| self.map_of(lane));
        std::cmp::max_by_key(logs, pages, |map| map.version)
    }

    /// By lane.
    pub async fn surveys(&self) -> Option<[Survey; 2]> {
        let [logs, pages] = Lane::ALL.map(|lane| {
            let (reply, survey) = oneshot::channel();
            self.command(lane, Command::Survey(reply));
            survey
        });
        Some([logs.await.ok()?, pages.await.ok()?])
    }

    /// See [`Replica::accept_loss`](crate::Replica::accept_loss).
    pub fn accept_loss(&self, without: &[StoreId]) {
        for lane in Lane::ALL {
            self.command(lane, Command::AcceptLoss(without.to_vec()));
        }
    }

    /// How many pages of each tree this store has.
    pub async fn count_pages(
        &self,
        trees: Vec<tidepool_base::TreeId>,
    ) -> Option<crate::PageCounts> {
        let (reply, counts) = oneshot::channel();
        self.command(Lane::Page, Command::CountPages(trees, reply));
        counts.await.ok()
    }

    /// As of the last tick.
    pub fn status(&self) -> Status {
        let [logs, pages] =
            Lane::ALL.map(|lane| self.lanes[lane as usize].status.borrow().status());
        Status { logs, pages }
    }

    /// Waits until a lane has stopped for good. The process should then report that and exit.
    pub async fn failure(&self) -> Arc<StoreError> {
        let mut failure = self.failure.clone();
        let error = failure.wait_for(Option::is_some).await.ok().and_then(|error| error.clone());
        error.expect("a lane stops without an error only when this is dropped")
    }

    fn map_of(&self, lane: Lane) -> Arc<StoreMap> {
        self.lanes[lane as usize].status.borrow().map.clone()
    }

    fn command(&self, lane: Lane, command: Command) {
        // A lane that has stopped is reported by `failure`.
        let _ = self.lanes[lane as usize].commands.send(command);
    }
}

impl Drop for DataPath {
    fn drop(&mut self) {
        let threads: Vec<JoinHandle<()>> = self.lanes.drain(..).map(|lane| lane.thread).collect();
        threads.into_iter().for_each(|thread| drop(thread.join()));
    }
}
