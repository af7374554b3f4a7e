//! `tidepool add-stores` and `remove-store`. The stores move the data by themselves, so either may be interrupted
//! and run again.

use std::time::Duration;

use tidepool_base::StoreId;
use tidepool_store::planner::Refusal;
use tidepool_store_client::map::StoreState;
use tokio::time::{Instant, sleep};

use crate::admin::ForStore;
use crate::store::{Amended, Amendment};
use crate::{ClusterOptions, ClusterStatus, ServerError, cluster_status, operate};

/// A store that has just become ready may take this long to count as well at the leader.
const LONGEST_REPORT_LAG: Duration = Duration::from_secs(4);
const POLL: Duration = Duration::from_millis(100);
const REMINDER: Duration = Duration::from_secs(3);
/// Longer than the planner waits before it gives a new store its share.
const QUIET: Duration = Duration::from_secs(3);

/// Returns once all of `--stores` have joined, and nothing moves any more.
pub async fn add_stores(options: &ClusterOptions) -> Result<(), ServerError> {
    let mut last_change = (0, Instant::now());
    wait(options, |cluster| {
        if cluster.map.stores.len() == 1 {
            return Err(ServerError::Refused(Refusal::Alone.to_string()));
        } else if cluster.map.version != last_change.0 {
            last_change = (cluster.map.version, Instant::now());
        }
        let is_ready = |address: &String| {
            let mut stores = cluster.stores.values().filter(|store| store.address == *address);
            stores.any(|store| store.status.as_ref().is_ok_and(|it| it.obstacle().is_none()))
        };
        let missing = options.stores.iter().find(|address| !is_ready(address));
        let missing = missing.map(|address| format!("waiting for the store at {address} to join"));
        let settling =
            (last_change.1.elapsed() < QUIET).then(|| "waiting for the stores to settle".into());
        Ok(missing.or(cluster.health.healing.as_ref().map(ToString::to_string)).or(settling))
    })
    .await
}

/// Returns once the store at `address` holds nothing and has no vote.
pub async fn remove_store(options: &ClusterOptions, address: &str) -> Result<StoreId, ServerError> {
    let (secret, book) = (options.admission()?, options.book());
    let (stores, map) = (book.ask_all(&secret).await?, book.map());
    map.cluster.ok_or(ServerError::Refused("no store of a cluster answers".into()))?;
    let reached = stores.iter().find(|(_, it)| it.address == address).map(|(store, _)| *store);
    let named = map.stores.iter().rposition(|entry| entry.address == address);
    let Some(store) = reached.or(named.map(|id| StoreId(id as u16))) else {
        let all = Vec::from_iter(stores.into_values().map(|store| store.address)).join(", ");
        return Err(ServerError::Refused(format!(
            "no store of the cluster is at {address}; they are at {all}"
        )));
    };
    let (request, deadline) =
        (|| ForStore::Amend(Amendment::Remove(store)), Instant::now() + LONGEST_REPORT_LAG);
    while let Err(why) = operate::ask_leader::<Amended>(options, request).await? {
        if !matches!(why, Refusal::NotHeardOfYet(_)) || Instant::now() >= deadline {
            return Err(ServerError::Refused(format!(
                "cannot remove store {store} at {address}: {why}"
            )));
        }
        sleep(POLL).await;
    }

    wait(options, |cluster| {
        let is_removed = cluster.map.store(store).is_some_and(|it| it.state == StoreState::Removed);
        let has_no_vote = cluster.voters.as_ref().is_some_and(|voters| !voters.contains(&store));
        let held =
            cluster.map.all_placements().filter(|(.., it)| it.role_of(store).is_some()).count();
        Ok((!is_removed || !has_no_vote).then(|| match &cluster.health.healing {
            _ if held == 0 => format!("waiting for store {store} to hand over its vote"),
            Some(healing) => format!("store {store} still has {held} slices. {healing}"),
            None => {
                format!("store {store} still has {held} slices, and no other can take them yet")
            }
        }))
    })
    .await?;
    Ok(store)
}

/// Until `obstacle` finds none.
async fn wait(
    options: &ClusterOptions,
    mut obstacle: impl FnMut(&ClusterStatus) -> Result<Option<String>, ServerError>,
) -> Result<(), ServerError> {
    let mut reminder = Instant::now() + REMINDER;
    while let Some(obstacle) = obstacle(&cluster_status(options).await?)? {
        if Instant::now() >= reminder {
            reminder = Instant::now() + REMINDER;
            tracing::info!("{obstacle}");
        }
        sleep(POLL).await;
    }
    Ok(())
}
