//! The state of a node's process. Each of its duties adds methods to it, in a file of its own.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Instant;

use parking_lot::Mutex;
use tidepool_base::control::View;
use tidepool_membership::Death;
use tidepool_net::Secret;
use tidepool_node::{LiveShard, Supervisor};
use tokio::sync::{Notify, watch};

use super::clearance::Standing;
use super::followers::Followers;
use super::hub::{Hub, Shared};
use super::prefault::Prefault;
use super::ways_back::WaysBack;
use crate::{NodeOptions, Operator};

/// What all threads share.
pub(super) struct Process {
    pub options: NodeOptions,
    pub secret: Secret,
    pub started: Instant,
    /// Never held while waiting for a shard.
    pub supervisor: Mutex<Supervisor>,
    /// What its watcher is to announce, should the process end.
    pub watched: watch::Sender<Option<Death>>,
    pub hubs: Vec<Arc<Hub>>,
    pub shared: Arc<Shared>,
    pub clients: Arc<tidepool_pgwire::Server>,
    pub catalogs: Arc<tidepool_catalog::SharedCatalogs>,
    pub prefault: Prefault,
    pub prepared: Mutex<Census>,
    pub ways_back: Mutex<WaysBack>,
    pub standing: Mutex<Standing>,
    /// Whenever its clearance is taken away.
    pub doubted: Notify,
    /// For the status: whether the site was stepping down or deposed at the last look.
    pub is_closed: Mutex<bool>,
    pub spool: Mutex<Gauges>,
    /// Whether the last batch that it made had nothing but ticks.
    pub was_spool_idle: Mutex<bool>,
    pub followers: Mutex<Followers>,
    pub drain_requested: Notify,
    pub news_of_builds: Notify,
    pub door_is_open: watch::Sender<bool>,
    /// How many requests to drain are looking for a node that stays.
    pub pending_drains: AtomicUsize,
    pub is_draining: AtomicBool,
    /// Whether clients on other machines may log in without TLS.
    pub admits_cleartext: AtomicBool,
}

/// What the last look at prepared transactions found. Only the coordinator looks, so a sum over the nodes is right.
#[derive(Clone, Copy, Default)]
pub(super) struct Census {
    pub count: u64,
    pub oldest_seconds: u64,
}

/// Of the spool, for the status. Only the scribe has any.
#[derive(Clone, Copy, Default)]
pub(super) struct Gauges {
    pub bytes: u64,
    /// Of the budget that is nearest to being used up.
    pub percent: u64,
    pub gaps: u64,
    pub standstill_seconds: u64,
}

impl Process {
    pub fn view(&self) -> View {
        self.supervisor.lock().cluster().view.clone()
    }

    /// The answers of the shards that have joined.
    pub fn ask_each<T>(&self, ask: impl Fn(&mut LiveShard) -> T) -> Vec<T> {
        let answers = self.hubs.iter().map(|hub| hub.core.lock().shard.live_mut().map(&ask));
        answers.flatten().collect()
    }

    pub fn with_first_shard<T>(&self, work: impl FnOnce(&mut LiveShard) -> T) -> Option<T> {
        self.hubs[0].core.lock().shard.live_mut().map(work)
    }

    pub fn operator(&self) -> Operator {
        Operator::with_secret(self.options.cluster.clone(), self.secret.clone())
    }
}
