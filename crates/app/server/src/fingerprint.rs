//! What tells a cluster's stores from copies of them.

use std::time::SystemTime;

use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use tidepool_base::StoreId;
use tidepool_net::Secret;
use tidepool_store::Lineage;
use tidepool_store_client::map::FEW_STORES;

use crate::admin::{ForStore, ask_store};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fingerprint {
    pub store: StoreId,
    /// As the store itself gives it.
    pub address: String,
    /// When its data came onto its file system, if that keeps such times.
    pub arrived: Option<SystemTime>,
    /// Where it was before it was moved, or where its original is. An earlier release may have moved it without a note of that.
    pub former_address: Option<String>,
    pub(crate) lineage: Lineage,
}

impl Fingerprint {
    /// Whether both are known, and no `present` store descends from an `earlier` one.
    pub fn are_copies(present: &[Fingerprint], earlier: &[Fingerprint]) -> bool {
        let descends =
            |own: &Fingerprint| earlier.iter().any(|it| it.lineage.is_kin_of(&own.lineage));
        !present.is_empty() && !earlier.is_empty() && !present.iter().any(descends)
    }

    /// Of those among the first few stores that answer.
    pub(crate) async fn gather(addresses: &[String], secret: &Secret) -> Vec<Fingerprint> {
        let mut asking = Vec::new();
        for address in addresses.iter().take(FEW_STORES) {
            asking.push(ask_store::<Option<Fingerprint>>(address, secret, ForStore::Fingerprint));
        }
        join_all(asking).await.into_iter().flatten().flatten().collect()
    }
}
