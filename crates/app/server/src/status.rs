//! What a store or a node says about itself.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};
use tidepool_base::{Build, ClusterId, Epoch, Format, Incarnation, StoreId};
use tidepool_membership::PeerReport;
use tidepool_node::Wait;
use tidepool_raft::ControlStatus;
use tidepool_store::Condition;
use tidepool_store_client::{Lane, StoreMap};

use crate::{Histogram, ServerError};

pub(crate) const OLDEST_PREPARED: &str = "oldest_prepared_transaction_seconds";
pub(crate) const SITE_CLOSED: &str = "site_closed";
pub(crate) const SPOOL_BYTES: &str = "spool_bytes";
pub(crate) const SPOOL_PERCENT: &str = "spool_budget_percent";
pub(crate) const SPOOL_STANDSTILL: &str = "archive_standstill_seconds";
pub(crate) const RELOAD_FAILED: &str = "reload_failed";
pub(crate) const ARCHIVE_GAPS: &str = "archive_gaps";
pub(crate) const STOPPED_WAYS_BACK: &str = "stopped_ways_back";
pub(crate) const WAY_BACK_LAG: &str = "way_back_lag_seconds";

/// By an address in the map, the one to call instead.
pub(crate) type Detours = BTreeMap<String, String>;

/// By address.
pub(crate) type Answers = BTreeMap<String, Result<StoreStatus, ServerError>>;

pub type StoreStatuses = BTreeMap<StoreId, Reached<StoreStatus>>;

/// A moment up to which some copy has every commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Milestone {
    /// A backup of this cluster.
    Restorable,
    /// This cluster, of the one that it stands by for.
    Standby,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoreStatus {
    /// `None` until it knows.
    pub id: Option<StoreId>,
    /// Drawn at its start. A store finds itself in a list of addresses by it.
    pub mark: u64,
    /// Where it takes itself to be.
    pub address: String,
    pub zone: Option<String>,
    pub build: Build,
    pub newest_format: Format,
    /// How many its `--stores` lists.
    pub stores: usize,
    /// Those, and others that its `map` may lack: its own earlier ones, and all that it has been told while it has no map.
    pub(crate) known_addresses: Vec<String>,
    pub uptime: Duration,
    pub processor_time: Duration,
    pub data: tidepool_store::Status,
    pub map: Arc<StoreMap>,
    /// Where it has a peer at another address than that map has.
    pub detours: Detours,
    /// On the disk that holds its pages.
    pub free_bytes: u64,
    pub copy_bytes_per_second: u64,
    /// What it has been told since it started.
    pub milestones: BTreeMap<Milestone, SystemTime>,
    /// Without the password's verifier.
    pub control: Option<ControlStatus>,
    pub http_address: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeStatus {
    pub name: String,
    pub build: Build,
    pub newest_format: Format,
    pub incarnation: Option<Incarnation>,
    pub epoch: Epoch,
    /// Why it does not serve, if it doesn't.
    pub obstacle: Option<String>,
    /// Whether it serves the timestamps.
    pub is_coordinator: bool,
    pub lease_left: Duration,
    pub uptime: Duration,
    pub processor_time: Duration,
    pub time_without_a_core: Duration,
    pub threads: usize,
    pub zone: Option<String>,
    /// The counters and gauges of `/metrics`, by their names without the prefix `tidepool_`.
    pub metrics: BTreeMap<String, u64>,
    /// How long SQL waited for the engine, by what it had asked for, such as `commit` or `lock`.
    pub waits: BTreeMap<String, Histogram>,
    /// The lasting waits for locks on this node's pages.
    pub lock_waits: Vec<Wait>,
    /// To each of the view's members, since the two have both been members.
    pub sent_bytes: Vec<(Incarnation, u64)>,
    /// How it hears each of them.
    pub peers: Vec<PeerReport>,
    /// Those that do not answer it.
    pub missed_stores: BTreeSet<(StoreId, Lane)>,
}

impl StoreStatus {
    /// Why the store is not ready, if it is not.
    pub fn obstacle(&self) -> Option<String> {
        if !self.data.is_ready() {
            return Some(format!("it {}", self.data));
        }
        let waiting_for = self.control.as_ref()?.waiting_for.as_ref()?;
        Some(format!("its control plane waits for {waiting_for}"))
    }

    /// Those of its data and of its control plane, as far as they have any.
    pub(crate) fn clusters(&self) -> impl Iterator<Item = ClusterId> {
        self.map.cluster.into_iter().chain(self.control.as_ref().and_then(|it| it.state.cluster))
    }

    pub(crate) fn is_starting(&self) -> bool {
        [&self.data.logs, &self.data.pages].iter().any(|lane| lane.condition == Condition::Starting)
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct Reached<Status> {
    pub address: String,
    /// Or why it did not answer.
    pub status: Result<Status, String>,
}

impl<Status> Reached<Status> {
    pub(crate) fn new((address, answer): (&String, Result<Status, ServerError>)) -> Self {
        let status = answer.map_err(|error| match error {
            ServerError::Unreachable { source, .. } => source.to_string(),
            other => other.to_string(),
        });
        Reached { address: address.clone(), status }
    }

    pub(crate) fn problem(&self, obstacle: impl Fn(&Status) -> Option<String>) -> Option<String> {
        match &self.status {
            Ok(status) => obstacle(status).map(|why| format!("is not ready: {why}")),
            Err(why) => Some(format!("does not answer at {}: {why}", self.address)),
        }
    }
}
