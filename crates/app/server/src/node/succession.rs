//! How a node makes way for another build, and how that one takes its place.
//!
//! The control plane names the build, so a rollout goes on without the command that began it. To the next nodes it is
//! as if all had crashed: they fence the logs and replay them, and nothing here bears on safety.

use std::time::Duration;

use tidepool_base::Build;
use tidepool_membership::timing::LEASE;
use tidepool_net::now;
use tokio::time::sleep;

use super::leaving::wait_at_most;
use super::state::Process;
use crate::http::Monitored;
use crate::{Successor, this_build};

/// For transactions that are open when the rollout begins. All new ones wait meanwhile.
const TRANSACTION_GRACE: Duration = Duration::from_millis(300);
/// The leader dismisses all members sooner, if there is one.
const EVICTION_PATIENCE: Duration = Duration::from_secs(4);
/// How long clients wait in the socket's queue before they are told that the node does not serve.
const DOOR_PATIENCE: Duration = Duration::from_secs(5);
const SEARCH_INTERVAL: Duration = Duration::from_secs(1);
const HURRY: Duration = Duration::from_secs(30);

impl Process {
    pub(super) fn hurry_checkpoints(&self) {
        self.ask_each(|shard| shard.hurry_checkpoints(now() + HURRY));
    }

    /// Waits until the members are of another build, or are to make way for one.
    pub(super) async fn find_successor(&self) -> Successor {
        loop {
            let Some(build) = self.other_build() else {
                self.news_of_builds.notified().await;
                continue;
            };
            match self.options.programs.find(build).await {
                Some(successor) => return successor,
                None if self.supervisor.lock().incarnation().is_none() => {
                    sleep(SEARCH_INTERVAL).await
                }
                None => {
                    tracing::error!(%build, "its program is not installed, so this node will wait outside");
                    return Successor::this_program();
                }
            }
        }
    }

    /// A cluster without members asks for no build, or one that can't start would keep out all others.
    fn other_build(&self) -> Option<Build> {
        let supervisor = self.supervisor.lock();
        let state = supervisor.cluster();
        state.favourite().filter(|it| *it != this_build() && !state.view.members.is_empty())
    }

    pub(super) async fn make_way(&self) {
        tracing::info!(connections = self.clients.connections(), "making way for another build");
        self.standing.lock().expect_rollout();
        self.door_is_open.send_replace(false);
        self.supervisor.lock().stop_joining();
        // A client that is sent away must find every door shut. Within a lease, each node has heard the news or stopped serving.
        wait_at_most(LEASE, || self.supervisor.lock().incarnation().is_none()).await;
        self.clients.drain(TRANSACTION_GRACE).await;
        self.supervisor.lock().fall_quiet(now());
        wait_at_most(EVICTION_PATIENCE, || self.supervisor.lock().incarnation().is_none()).await;
    }

    /// So that a client who was sent away by the last build has to connect only once more.
    pub(super) async fn open_door_when_serving(&self) {
        wait_at_most(DOOR_PATIENCE, || self.obstacle().is_none()).await;
        self.door_is_open.send_replace(true);
    }
}
