//! What tells a cluster's stores from copies of them.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use tidepool_base::StoreId;
use tidepool_net::Secret;
use tidepool_store::{Lineage, Seat};
use tidepool_store_client::map::FEW_STORES;

use super::Store;
use crate::admin::{ForStore, ask_store};

const FIRST_PAUSE: Duration = Duration::from_millis(250);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fingerprint {
    pub store: StoreId,
    /// As the store itself gives it.
    pub address: String,
    /// When its data came onto its file system, if that keeps such times.
    pub arrived: Option<SystemTime>,
    /// Where it was before it was moved, or where its original is. An earlier release may have moved it without a note of that.
    pub former_address: Option<String>,
    lineage: Lineage,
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

impl Store {
    pub(super) async fn fingerprint(&self, peers: Vec<Lineage>) -> Option<Fingerprint> {
        let _alone = self.settling.lock().await;
        let (directory, address) = (self.arrival.options.dir.clone(), self.status().address);
        let seat = Seat { host: crate::options::machine_name(), address: address.clone() };
        let control = self.data.directory().control();
        let (store, former) = (self.id, self.data.directory().former_address_file());
        let first_map = Some(self.own_map()).filter(|map| map.version == 1);
        let at_first = first_map.and_then(|map| Some(map.store(store)?.address.clone()));
        let taking = move || {
            let arrived = control.metadata().and_then(|it| it.created()).ok();
            let former_address = std::fs::read_to_string(former).ok().or(at_first);
            let lineage = Lineage::settle(&directory, seat, peers).ok()?;
            Some(Fingerprint { store, address, arrived, former_address, lineage })
        };
        tokio::task::spawn_blocking(taking).await.ok()?
    }

    /// Before the map forgets it.
    pub(super) async fn note_former_address(&self) {
        let in_map = self.book().map().store(self.id).map(|it| it.address.clone());
        if let Some(former) = in_map.filter(|it| *it != self.arrival.address) {
            let file = self.data.directory().former_address_file();
            tokio::task::spawn_blocking(|| std::fs::write(file, former)).await.ok();
        }
    }

    /// So a lineage outlasts stores that are moved or replaced one at a time. Only listed stores are asked, since a copy's map leads to the original.
    pub(super) async fn inherit_lineage(self: Arc<Self>) {
        self.book().maps().wait_for(|map| map.cluster.is_some()).await.ok();
        let (listed, mut pause) = (&self.arrival.options.cluster.stores, FIRST_PAUSE);
        loop {
            let peers = Fingerprint::gather(listed, &self.arrival.secret).await;
            self.fingerprint(peers.iter().map(|it| it.lineage.clone()).collect()).await;
            if peers.len() == listed.len().min(FEW_STORES) {
                return;
            }
            tokio::time::sleep(pause).await;
            pause *= 2;
        }
    }
}
