//! `tidepool add-stores`: spreading the pages over more stores while the cluster works.

use std::time::Duration;

use tidepool_store::{Growth, Status};
use tidepool_store_client::Layout;
use tokio::time::{Instant, sleep};

use crate::admin::{ForStore, ask_store};
use crate::{ClusterOptions, ClusterStatus, ServerError, cluster_status};

const POLL: Duration = Duration::from_millis(100);
const REMINDER: Duration = Duration::from_secs(3);

/// Returns once the pages are spread over all of `--stores`. It waits for every process for as
/// long as that takes, and may be interrupted and run again.
pub async fn add_stores(options: &ClusterOptions) -> Result<(), ServerError> {
    let secret = options.admission()?;
    let layout = Layout::new(options.stores.len()).expect("the list has been checked");
    let mut reminder = Instant::now() + REMINDER;
    loop {
        let cluster = cluster_status(options).await?;
        check_lists(&cluster, layout)?;
        let awaited = match gather(&cluster) {
            Err(silent) => silent,
            Ok(statuses) => match Growth::next(layout, &statuses) {
                Growth::Done => return Ok(()),
                Growth::Tell { store, cluster, spread } => {
                    let (address, question) =
                        (&options.stores[usize::from(store.0)], ForStore::Enrol(cluster, spread));
                    match ask_store::<Result<(), String>>(address, &secret, question).await {
                        Ok(Ok(())) => continue,
                        Ok(Err(why)) => {
                            return Err(ServerError::Refused(format!("{address}: {why}")));
                        }
                        Err(error) => error.to_string(),
                    }
                }
                Growth::Wait(store) => match &statuses[usize::from(store.0)] {
                    status if status.is_ready() => {
                        format!("store {store} has fetched {} pages", status.pages.items)
                    }
                    status => format!("store {store} {status}"),
                },
            },
        };
        if Instant::now() >= reminder {
            reminder = Instant::now() + REMINDER;
            tracing::info!("{awaited}");
        }
        sleep(POLL).await;
    }
}

/// Every store's status, or who does not answer. Nodes must too, or their lists are unchecked.
fn gather(cluster: &ClusterStatus) -> Result<Vec<Status>, String> {
    let silent = |address| format!("{address} does not answer");
    if let Some(node) = cluster.nodes.iter().find(|node| node.status.is_err()) {
        return Err(silent(&node.address));
    }
    let statuses = cluster.stores.iter().map(|store| match &store.status {
        Ok(status) => Ok(status.data.clone()),
        Err(_) => Err(silent(&store.address)),
    });
    statuses.collect()
}

fn check_lists(cluster: &ClusterStatus, layout: Layout) -> Result<(), ServerError> {
    let refuse = |why| Err(ServerError::Refused(why));
    for (id, store) in layout.stores().zip(&cluster.stores) {
        let (address, Ok(status)) = (&store.address, &store.status) else { continue };
        if status.id != id || (status.stores == 1) != (layout.quorum() == 1) {
            return refuse(format!("the store at {address} was given a different --stores"));
        } else if status.data.cluster().zip(cluster.cluster).is_some_and(|(its, ours)| its != ours)
        {
            return refuse(format!("the store at {address} belongs to another cluster"));
        } else if let Some(spread) = status.data.spread().filter(|spread| !spread.fits(layout)) {
            return Err(ServerError::UnlistedStores(spread.store_count()));
        }
    }
    let mut nodes = cluster.nodes.iter().filter_map(|node| node.status.as_ref().ok());
    match nodes.find(|node| node.stores < layout.store_count()) {
        Some(node) => refuse(format!(
            "{} lists only {} stores; restart the nodes, one at a time, with the longer --stores",
            node.name, node.stores
        )),
        None => Ok(()),
    }
}
