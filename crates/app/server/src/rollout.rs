//! `tidepool rollout`: has every store and then all nodes run this program's build.
//!
//! Each step leaves a cluster that serves, and the command may be run again after any of them.

use std::time::Duration;

use futures_util::future::join_all;
use tidepool_base::StoreId;
use tidepool_membership::Command;
use tidepool_net::Secret;
use tokio::time::{Instant, sleep};

use crate::admin::{ForNode, ForStore, ask_nodes, ask_store};
use crate::operate::{commit, obstacles};
use crate::program::{NO_PROGRAM, Readiness};
use crate::{ClusterOptions, ClusterStatus, ServerError, StoreStatus, cluster_status, this_build};

const POLL: Duration = Duration::from_millis(100);
/// For a process to answer again, or a cluster to be well enough for the next step.
const STEP_PATIENCE: Duration = Duration::from_secs(60);
const REMINDER: Duration = Duration::from_secs(5);
/// A hurried page is written within half a second, and its log trimmed soon after.
const TRIM_INTERVAL: Duration = Duration::from_millis(700);
const MOST_TRIM_INTERVALS: usize = 30;

#[derive(Default)]
pub struct Rolled {
    pub stores: usize,
    pub nodes: usize,
    /// Stores that did not answer at the end.
    pub absent: Vec<StoreId>,
}

struct Rollout<'a> {
    options: &'a ClusterOptions,
    secret: Secret,
}

pub async fn rollout(options: &ClusterOptions) -> Result<Rolled, ServerError> {
    let (rollout, mut rolled) =
        (Rollout { options, secret: options.admission()? }, Rolled::default());
    let status = rollout.wait_for("the cluster to be up", |it| it.health.is_up).await?;
    rollout.expect_programs(&status).await?;
    rollout.replace_stores(&mut rolled).await?;
    rolled.nodes = rollout.replace_nodes().await?;
    // One that was silent may have come back meanwhile.
    rollout.replace_stores(&mut rolled).await?;
    Ok(rolled)
}

impl Rollout<'_> {
    /// Nothing is touched unless every process has the program, and could start it.
    async fn expect_programs(&self, status: &ClusterStatus) -> Result<(), ServerError> {
        let build = this_build();
        let stores = status
            .stores
            .iter()
            .filter(|(_, it)| it.status.as_ref().is_ok_and(|it| it.build != build));
        let stores = join_all(stores.map(async |(id, store)| {
            let answer = ask_store(&store.address, &self.secret, ForStore::Expect(build)).await;
            (format!("store {id}"), answer.ok())
        }));
        let members = if status.build == Some(build) { &[][..] } else { &status.view.members };
        let nodes = ask_nodes(members, &self.secret, || ForNode::Expect(build)).await;
        let nodes =
            members.iter().zip(nodes).map(|(member, it)| (member.name.clone(), it.status.ok()));
        let Some(all) = obstacles(stores.await.into_iter().chain(nodes), Readiness::obstacle)
        else {
            return Ok(());
        };
        let mut refusal = format!("cannot roll out build {build}: {all}");
        if all.contains(NO_PROGRAM) {
            refusal += &format!(
                ". Install it on every machine, in place of the running one or as {build} in --programs"
            );
        }
        Err(ServerError::Refused(refusal))
    }

    async fn replace_stores(&self, rolled: &mut Rolled) -> Result<(), ServerError> {
        loop {
            let stores = cluster_status(self.options).await?.stores;
            let is_old = |it: &StoreStatus| it.build != this_build();
            let Some((&id, old)) = stores.iter().find(|it| it.1.status.as_ref().is_ok_and(is_old))
            else {
                rolled.absent =
                    stores.iter().filter(|it| it.1.status.is_err()).map(|it| *it.0).collect();
                return Ok(());
            };
            self.replace_store(id, &old.address).await?;
            rolled.stores += 1;
        }
    }

    async fn replace_store(&self, id: StoreId, address: &str) -> Result<(), ServerError> {
        let can_spare = |it: &ClusterStatus| it.health.spare_stores > 0 || it.stores.len() == 1;
        self.wait_for(&format!("the cluster to be able to spare store {id}"), can_spare).await?;
        tracing::info!("restarting store {id}");
        let answer = ask_store(address, &self.secret, ForStore::Become(this_build())).await?;
        if let Some(obstacle) = Readiness::obstacle(answer) {
            return Err(ServerError::Refused(format!("store {id} {obstacle}")));
        }
        let status_in = |it: &ClusterStatus| {
            let status = it.stores.get(&id)?.status.as_ref().ok();
            status.filter(|it| it.build == this_build()).map(|it| it.obstacle())
        };
        // It may take any time to read its disk and catch up, as long as it answers and the cluster serves.
        let (what, mut reminder) = (
            format!("store {id} to run this build, with the cluster up"),
            Instant::now() + REMINDER,
        );
        loop {
            let is_under_way = |it: &ClusterStatus| match status_in(it) {
                Some(Some(_)) => it.health.is_up || it.stores.len() == 1,
                ready => ready.is_some(),
            };
            let Some(Some(obstacle)) = status_in(&self.wait_for(&what, is_under_way).await?) else {
                return Ok(());
            };
            if Instant::now() > reminder {
                tracing::info!("store {id} is not ready yet: {obstacle}");
                reminder = Instant::now() + REMINDER;
            }
            sleep(POLL).await;
        }
    }

    async fn replace_nodes(&self) -> Result<usize, ServerError> {
        let before = self.wait_for("the cluster to be up", |it| it.health.is_up).await?;
        if before.build == Some(this_build()) {
            return Ok(0);
        }
        self.shorten_logs(&before).await?;
        // The stores may have taken hours, in which files change and nodes join.
        self.expect_programs(&cluster_status(self.options).await?).await?;
        tracing::info!("replacing all nodes");
        commit(self.options, Command::Rollout(this_build())).await?;
        let serves = |after: &ClusterStatus, name: &String| {
            let mut nodes = after.nodes.iter().flat_map(|it| &it.status);
            nodes.any(|it| it.name == *name && it.build == this_build() && it.obstacle.is_none())
        };
        let all_serve =
            |after: &ClusterStatus| before.view.members.iter().all(|it| serves(after, &it.name));
        self.wait_for("every node to serve with this build", all_serve).await?;
        Ok(before.view.members.len())
    }

    /// Writes pause while the new nodes read the logs. Returns when those have stopped shrinking.
    async fn shorten_logs(&self, status: &ClusterStatus) -> Result<(), ServerError> {
        tracing::info!("saving the nodes' pages");
        ask_nodes::<()>(&status.view.members, &self.secret, || ForNode::HurryCheckpoints).await;
        let mut least = u64::MAX;
        for _ in 0..MOST_TRIM_INTERVALS {
            sleep(TRIM_INTERVAL).await;
            let nodes = cluster_status(self.options).await?.nodes;
            let bytes = nodes
                .iter()
                .flat_map(|it| &it.status)
                .filter_map(|it| it.metrics.get("untrimmed_log_bytes"));
            match bytes.sum::<u64>() {
                bytes if bytes < least / 10 * 9 => least = bytes,
                _ => break,
            }
        }
        Ok(())
    }

    async fn wait_for(
        &self,
        what: &str,
        holds: impl Fn(&ClusterStatus) -> bool,
    ) -> Result<ClusterStatus, ServerError> {
        let (began, mut reminder) = (Instant::now(), REMINDER);
        loop {
            let status = cluster_status(self.options).await?;
            if holds(&status) {
                return Ok(status);
            } else if began.elapsed() > STEP_PATIENCE {
                let problems =
                    String::from_iter(status.health.problems.iter().map(|it| format!("\n  {it}")));
                return Err(ServerError::Refused(format!("gave up waiting for {what}{problems}")));
            } else if began.elapsed() > reminder {
                tracing::info!("waiting for {what}");
                reminder += REMINDER;
            }
            sleep(POLL).await;
        }
    }
}
