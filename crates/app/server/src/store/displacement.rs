//! A store is *displaced* if its disk's map has it at another address. It has moved, or it runs on a copy, and can't tell which.
//!
//! **The rule.** A displaced store neither uses nor passes on an address that only its disk has told it, since that may be the
//! original's. It goes by its `--stores`, and by what those say.

use std::sync::Arc;
use std::time::Duration;

use tidepool_base::Incarnation;
use tidepool_base::control::Member;
use tidepool_store_client::StoreMap;
use tokio::time::sleep;

use super::Store;
use crate::{ServerError, StoreStatus};

const START_POLL: Duration = Duration::from_millis(5);
const RETRY: Duration = Duration::from_millis(100);
pub(super) const UNPLACED: &str = "its directory was last used at another address, and no listed \
    store tells where the others are now; list them all in --stores";

/// The nodes that may be the original's. They are in a copy's view until they are evicted.
#[derive(Default)]
pub(super) struct Strangers {
    /// The last that the disk knew of.
    through: Incarnation,
    /// The disk may be older than its peers'.
    of_twin: Vec<Member>,
}

impl Strangers {
    fn include(&self, node: &Member) -> bool {
        let is_same = |it: &Member| {
            it.peer_address == node.peer_address && it.incarnation >= node.incarnation
        };
        node.incarnation <= self.through || self.of_twin.iter().any(is_same)
    }
}

impl Store {
    /// Returns once its map may be used. `last_incarnation` is as the disk had it at the start.
    pub(super) async fn find_peers(
        &self,
        last_incarnation: Incarnation,
    ) -> Result<(), ServerError> {
        let (book, mut has_warned) = (self.book(), false);
        let strangers = loop {
            let (is_starting, map) = (self.status().is_starting(), self.own_map());
            if map.cluster.is_none() && is_starting {
                sleep(START_POLL).await;
                continue;
            } else if let (Some(found), Some(named)) =
                (map.cluster, self.arrival.options.cluster.id)
                && found != named
            {
                return Err(ServerError::ForeignDirectory { found, named });
            } else if !self.is_displaced_in(&map) {
                break Strangers::default();
            }
            let listed = &self.arrival.options.cluster.stores;
            if self.arrival.is_listed() && listed.len() >= map.members().count() {
                // The list may be in any order, and ids may have gaps, so a place in it tells nothing.
                book.seek_all_in_the_list(&map);
            }
            let twin = self.arrival.twin(self.id, &map).await;
            let called = book.addresses_by(&map);
            if let Some(twin) = &twin
                && twin.map.members().any(|(store, its)| called.get(&store) == Some(&its.address))
            {
                return Err(ServerError::Twin { id: self.id, address: twin.address.clone() });
            }
            // Only a listed store that has found its own peers gives the book a map.
            let is_told = || book.map().cluster == map.cluster;
            book.ask_around(&self.arrival.secret, |_| is_told()).await;
            if is_told()
                || called.iter().all(|(store, at)| *store == self.id || listed.contains(at))
            {
                let of_twin = twin.and_then(|it| it.control).map(|it| it.state.view.members);
                let is_apart = 2 * book.detours(&map, true).len() > map.members().count();
                break Strangers {
                    through: if is_apart { last_incarnation } else { Incarnation::default() },
                    of_twin: of_twin.unwrap_or_default(),
                };
            } else if !std::mem::replace(&mut has_warned, true) {
                tracing::warn!("the store waits, because {UNPLACED}");
            }
            sleep(RETRY).await;
        };
        self.strangers.get_or_init(|| strangers);
        Ok(())
    }

    /// Leaves out of its status whatever may lead to the original.
    pub(super) fn vouch_for(&self, mut status: StoreStatus) -> StoreStatus {
        let is_displaced = self.is_displaced_in(&status.map)
            || status.control.as_ref().is_some_and(|it| self.is_displaced_in(&it.state.map()));
        let strangers = self.strangers.get();
        if is_displaced && (strangers.is_none() || status.map.cluster.is_none()) {
            return StoreStatus { map: Arc::default(), control: None, ..status };
        }
        if let Some((control, strangers)) = status.control.as_mut().zip(strangers) {
            control.state.view.members.retain(|node| !strangers.include(node));
        }
        StoreStatus { detours: self.book().detours(&status.map, is_displaced), ..status }
    }

    pub(super) fn is_unplaced(&self) -> bool {
        self.strangers.get().is_none() && self.is_displaced_in(&self.own_map())
    }

    fn is_displaced_in(&self, map: &StoreMap) -> bool {
        let in_map = map.store(self.id).map(|it| &it.address);
        in_map.is_some_and(|it| !it.is_empty() && *it != self.arrival.address)
    }

    pub(super) fn own_map(&self) -> Arc<StoreMap> {
        std::cmp::max_by_key(self.committed_map(), self.data.map(), |it| it.version)
    }
}
