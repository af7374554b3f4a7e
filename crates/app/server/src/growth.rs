//! `tidepool add-stores` and `remove-store`. The stores move the data by themselves, so either may be interrupted
//! and run again.

use std::time::Duration;

use tidepool_base::StoreId;
use tidepool_store::planner::Refusal;
use tidepool_store_client::Lane;
use tidepool_store_client::map::StoreState;
use tokio::time::{Instant, sleep};

use crate::admin::{Amended, Amendment, ForStore};
use crate::{ClusterOptions, ClusterStatus, Reached, ServerError, cluster_status, operate};

/// A store that has just become ready may take this long to count as well at the leader.
const LONGEST_REPORT_LAG: Duration = Duration::from_secs(4);
const POLL: Duration = Duration::from_millis(100);
const REMINDER: Duration = Duration::from_secs(3);

/// Returns once all of `--stores` have joined and hold pages, and nothing more is to move. Says how many stores hold pages.
pub async fn add_stores(options: &ClusterOptions) -> Result<usize, ServerError> {
    let (secret, mut count) = (options.admission()?, 0);
    wait(options, async |cluster| {
        if cluster.map.stores.len() == 1 {
            return Err(ServerError::Refused(Refusal::Alone.to_string()));
        }
        let is_ready = |address: &String| {
            let mut stores = cluster.stores.values().filter(|store| store.address == *address);
            stores.any(|store| store.status.as_ref().is_ok_and(|it| it.obstacle().is_none()))
        };
        if let Some(address) = options.stores.iter().find(|address| !is_ready(address)) {
            return Ok(Some(format!("waiting for the store at {address} to join")));
        } else if let Some(healing) = &cluster.health.healing {
            return Ok(Some(healing.to_string()));
        }
        let settled = options.book().ask_leader(&secret, || ForStore::SettledVersion).await;
        if settled != Some(Some(cluster.map.version)) {
            return Ok(Some("waiting for the stores to settle".into()));
        }
        let has_pages = |store| cluster.map.seats_of(Lane::Page, store).next().is_some();
        count = cluster.stores.keys().filter(|store| has_pages(**store)).count();
        let mut listed =
            cluster.stores.iter().filter(|(_, it)| options.stores.contains(&it.address));
        match listed.find(|(store, _)| !has_pages(**store)) {
            Some((store, Reached { address, .. })) => Err(ServerError::Refused(format!(
                "store {store} at {address} has joined, but can be given no pages; has its disk \
                 room for them?"
            ))),
            None => Ok(None),
        }
    })
    .await?;
    Ok(count)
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

    wait(options, async |cluster| {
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
    mut obstacle: impl AsyncFnMut(&ClusterStatus) -> Result<Option<String>, ServerError>,
) -> Result<(), ServerError> {
    let mut reminder = Instant::now() + REMINDER;
    while let Some(obstacle) = obstacle(&cluster_status(options).await?).await? {
        if Instant::now() >= reminder {
            reminder = Instant::now() + REMINDER;
            tracing::info!("{obstacle}");
        }
        sleep(POLL).await;
    }
    Ok(())
}
