//! One member of the cluster: a [`Supervisor`], and what the event loops that use it share.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use parking_lot::Mutex;
use tidepool_base::control::Member;
use tidepool_catalog::NodeCatalog;
use tidepool_net::{Secret, now};
use tidepool_node::{Identity, Supervisor};
use tokio::sync::Notify;
use tokio::time::sleep;

use super::POLL;
use super::hub::Core;
use super::watchdog::Watchdog;
use crate::{NodeOptions, Relaying};

/// How long a leaving member goes on without a lease, or without any page having been handed over.
const LEASE_PATIENCE: Duration = Duration::from_millis(500);
const HANDOVER_PATIENCE: Duration = Duration::from_secs(15);
/// How long a member that quits waits to hear that the others need not wait out its lease.
const FAREWELL: Duration = Duration::from_millis(300);

pub(super) struct LocalMember {
    pub options: NodeOptions,
    pub secret: Secret,
    pub threads: usize,
    pub core: Mutex<Core>,
    pub flush_is_due: AtomicBool,
    pub flusher: Notify,
    pub watchdog: Watchdog,
    /// The same for all members.
    pub clients: Arc<tidepool_pgwire::Server>,
    /// Each member draws its own blocks of ids, and so fills its own leaves.
    pub catalog: Arc<NodeCatalog>,
}

/// A member's part of the process.
pub(super) struct Share {
    pub identity: Identity,
    pub threads: usize,
    pub cache_bytes: usize,
}

impl LocalMember {
    pub fn new(
        options: NodeOptions,
        secret: Secret,
        clients: Arc<tidepool_pgwire::Server>,
        Share { identity, threads, cache_bytes }: Share,
    ) -> LocalMember {
        let mut node = tidepool_node::Config::default();
        node.cache.placement = options.placement;
        node.cache.cache_bytes = cache_bytes;
        node.cache.deltas_per_image = options.deltas_per_image.into();
        node.cache.checkpoint_lag = Duration::from_secs(options.checkpoint_seconds.into());
        let storage = tidepool_store_client::Config::new(options.cluster.stores.len());
        let config = tidepool_node::SupervisorConfig { identity, node, storage };
        let supervisor =
            Supervisor::new(config, Box::new(tidepool_pgwire::pushdown), rand::random());
        let relaying = match options.relay {
            Relaying::Auto if !options.is_on_one_machine() => Relaying::Never,
            relaying => relaying,
        };
        LocalMember {
            core: Mutex::new(Core::new(supervisor, threads - 1, relaying)),
            options,
            secret,
            threads,
            flush_is_due: AtomicBool::new(false),
            flusher: Notify::new(),
            watchdog: Watchdog::default(),
            clients,
            catalog: Arc::default(),
        }
    }

    /// Hands the pages over for as long as that gets anywhere. The error says why it didn't.
    pub async fn leave(&self) -> Result<(), &'static str> {
        self.core.lock().supervisor.start_leaving(now());
        let is_heir = |member: &Member| member.node_name() != self.options.name && !member.leaving;
        let (mut fewest_pages, mut progressed, mut leased) = (u64::MAX, now(), now());
        loop {
            sleep(POLL).await;
            let (supervisor, now) = (&mut self.core.lock().supervisor, now());
            let has_heirs = supervisor.view().members.iter().any(is_heir);
            let Some(node) = supervisor.node_mut() else { return Ok(()) };
            if node.metrics().cache.owned_pages < fewest_pages {
                (fewest_pages, progressed) = (node.metrics().cache.owned_pages, now);
            }
            if !node.status(now).lease_left.is_zero() {
                leased = now;
            }
            if !has_heirs {
                return Err("no other node is staying");
            } else if now - leased > LEASE_PATIENCE {
                return Err("the stores do not answer");
            } else if now - progressed > HANDOVER_PATIENCE {
                return Err("the other nodes are not taking its pages");
            }
        }
    }

    pub async fn quit(&self) {
        let deadline = now() + FAREWELL;
        self.core.lock().supervisor.quit(now());
        while !self.core.lock().supervisor.has_left() && now() < deadline {
            sleep(POLL).await;
        }
    }
}
