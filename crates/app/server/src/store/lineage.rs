//! A store's own [`Fingerprint`], and the lineage that it takes from its peers.

use std::sync::Arc;
use std::time::Duration;

use tidepool_store::{Lineage, Seat};
use tidepool_store_client::map::FEW_STORES;

use super::Store;
use crate::Fingerprint;

const FIRST_PAUSE: Duration = Duration::from_millis(250);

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
    pub(super) async fn note_former_address(self: &Arc<Self>) {
        let in_map = self.book().map().store(self.id).map(|it| it.address.clone());
        if let Some(former) = in_map.filter(|it| *it != self.arrival.address) {
            self.former_addresses.lock().insert(former.clone());
            let store = self.clone();
            let noting = move || store.data.directory().note_former_address(&former);
            tokio::task::spawn_blocking(noting).await.ok();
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
