//! What tells a cluster's stores from copies of them.

use std::sync::Arc;
use std::time::{Duration, SystemTime};
use std::{fs, io};

use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use tidepool_base::StoreId;
use tidepool_net::Secret;
use tidepool_store::{DataDirectory, Lineage, Seat};
use tidepool_store_client::Lane;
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

/// A copy that no release has run on yet still has its original's address in its map. Unless [`Store::note_former_address`]
/// then finds that to be elsewhere, it has taken the original's seat. To be called before the store writes.
pub(super) fn note_if_just_copied(directory: &DataDirectory, address: &str) -> io::Result<()> {
    // Only a copy can have been written before it was created.
    let is_untouched = |file: io::Result<fs::DirEntry>| {
        let facts = file?.metadata()?;
        Ok(facts.modified()? < facts.created()?)
    };
    let files = fs::read_dir(directory.control())?.chain(fs::read_dir(directory.lane(Lane::Log))?);
    let files: Vec<bool> = files.map(is_untouched).collect::<io::Result<_>>()?;
    let note = directory.former_address_file();
    if !files.is_empty() && !files.contains(&false) && !fs::exists(&note)? {
        fs::write(note, address)?;
    }
    Ok(())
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
            let former_address = fs::read_to_string(former).ok().or(at_first);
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
            tokio::task::spawn_blocking(|| fs::write(file, former)).await.ok();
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
