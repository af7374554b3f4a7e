//! Where the stores are, which changes while a process runs.

use std::collections::BTreeMap;

use tidepool_base::StoreId;
use tokio::sync::watch;

/// Clones share one list.
#[derive(Clone, Debug, Default)]
pub struct Addresses(watch::Sender<BTreeMap<StoreId, String>>);

impl Addresses {
    /// Takes each position for an id.
    pub fn in_order(addresses: &[String]) -> Addresses {
        Addresses(watch::Sender::new((0..).map(StoreId).zip(addresses.iter().cloned()).collect()))
    }

    pub fn replace(&self, addresses: BTreeMap<StoreId, String>) {
        self.0.send_replace(addresses);
    }

    pub fn get(&self, store: StoreId) -> Option<String> {
        self.0.borrow().get(&store).cloned()
    }

    pub fn stores(&self) -> Vec<StoreId> {
        self.0.borrow().keys().copied().collect()
    }

    pub fn all(&self) -> BTreeMap<StoreId, String> {
        self.0.borrow().clone()
    }

    pub(crate) async fn wait_for(&self, store: StoreId) -> String {
        let mut changes = self.0.subscribe();
        let all = changes.wait_for(|all| all.contains_key(&store)).await;
        all.expect("this is the sender")[&store].clone()
    }
}
