//! Carrying the map between the control plane and a store's lanes, and, on the leader, changing it.
//!
//! This thread sends Raft's heartbeats and grants leases, so **no plan is worked out on it.**

use std::sync::Arc;
use std::time::Duration;

use tidepool_membership::Command;
use tidepool_store::planner::{self, Planner, Survey};
use tidepool_store_client::map::{Handover, StoreState, Version};
use tidepool_store_client::{COPIES, StoreMap};
use tokio::time::{sleep, timeout};

use super::Store;
use crate::admin::{Amended, Amendment};
use crate::{ServerError, StoreStatus};

pub(super) const PLANNING_INTERVAL: Duration = Duration::from_millis(100);

async fn on_another_thread<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    let outcome = tokio::task::spawn_blocking(work).await;
    outcome.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
}

impl Store {
    /// Whichever of the control plane, the lanes and the other stores has the newest, all get it.
    pub(super) async fn share_maps(self: Arc<Self>) {
        let (book, mut states) = (self.book(), self.control.states());
        loop {
            book.learn(&self.data.map());
            book.learn(&states.borrow_and_update().map());
            self.data.handle_map(&book.map());
            timeout(PLANNING_INTERVAL, states.changed()).await.ok();
        }
    }

    /// Sees to it that the map has this store's address and zone.
    pub(super) async fn stay_enlisted(self: Arc<Self>) {
        let (book, arrival) = (self.book(), &self.arrival);
        let (mut maps, mut pause) = (book.maps(), PLANNING_INTERVAL);
        let is_wrong = |map: &Arc<StoreMap>| {
            let is_right = map.store(self.id).is_some_and(|it| {
                it.state == StoreState::Removed
                    || (it.address == arrival.address && it.zone == arrival.options.zone)
            });
            map.cluster.is_some() && !is_right
        };
        while maps.wait_for(is_wrong).await.is_ok() {
            self.note_former_address().await;
            let asking = book.ask_leader(&arrival.secret, || arrival.enlistment(Some(self.id)));
            let outcome = match arrival.twin(self.id, &book.map()).await {
                // The journals have yet to confirm which store this is.
                _ if self.status().is_starting() => None,
                Some(StoreStatus { address, .. }) => {
                    Some(Err(ServerError::Twin { id: self.id, address }))
                }
                None => asking.await.map(Amendment::outcome),
            };
            match outcome {
                Some(Ok((_, map))) => book.learn(&map),
                Some(Err(error)) => {
                    tracing::warn!(%error, "could not enter this store's address and zone in the map");
                    pause = (2 * pause).min(600 * PLANNING_INTERVAL);
                }
                None => {}
            }
            sleep(pause).await;
        }
    }

    pub(super) async fn keep_planning(self: Arc<Self>) {
        loop {
            sleep(PLANNING_INTERVAL).await;
            // Three stores have nowhere to move anything.
            if self.book().map().members().count() > COPIES
                || self.committed_map() != self.book().map()
            {
                self.plan().await;
            }
        }
    }

    /// `None` unless this store leads.
    pub(super) async fn amend(&self, amendment: Amendment) -> Option<Amended> {
        let _turn = self.planning.lock().await;
        let (surveys, committed) = (self.surveys_as_leader().await?, self.committed_map());
        let base = planner::newest(&committed, &surveys).clone();
        base.cluster?;
        let amending = on_another_thread(move || match amendment {
            Amendment::Enlist { store, address, zone } => {
                planner::enlist(&base, store, &address, zone.as_deref())
            }
            Amendment::Remove(store) => {
                planner::remove(&base, store, &surveys).map(|map| (map, store))
            }
        });
        Some(match amending.await {
            Ok((map, store)) => Ok((store, self.commit(map).await?)),
            Err(refusal) => Err(refusal),
        })
    }

    async fn plan(&self) -> Option<Arc<StoreMap>> {
        let mut turn = self.planning.lock().await;
        let (surveys, committed) = (self.surveys_as_leader().await?, self.committed_map());
        let mut planner: Planner = std::mem::take(&mut turn);
        let planning =
            on_another_thread(move || (planner.take_turn(&committed, &surveys), planner));
        let next;
        (next, *turn) = planning.await;
        self.commit(next?).await
    }

    /// `None` unless this store leads.
    pub(super) async fn settled_version(&self) -> Option<Option<Version>> {
        let (surveys, committed) = (self.surveys_as_leader().await?, self.committed_map());
        Some(on_another_thread(move || planner::settled_version(&committed, &surveys)).await)
    }

    /// A leader plans by what its own lanes hear. So one whose disk takes no write makes way, for a store whose disk does.
    pub(super) async fn lead_only_while_fit(self: Arc<Self>) {
        loop {
            sleep(10 * PLANNING_INTERVAL).await;
            if self.control.leads()
                && !self.data.status().can_write()
                && self.book().map().members().count() > COPIES
                && let Ok(stores) = self.book().ask_all(&self.arrival.secret).await
            {
                let statuses = stores.into_values().flat_map(|it| it.status);
                let fit = Vec::from_iter(
                    statuses.filter(|it| it.data.can_write()).filter_map(|it| it.id),
                );
                self.control.make_way_for(&fit).await;
            }
        }
    }

    async fn surveys_as_leader(&self) -> Option<[Survey; 2]> {
        let is_open = self.control.states().borrow().verifier.is_some();
        (is_open && self.control.leads()).then_some(())?;
        timeout(20 * PLANNING_INTERVAL, self.data.surveys()).await.ok().flatten()
    }

    pub(super) fn committed_map(&self) -> Arc<StoreMap> {
        self.control.states().borrow().map()
    }

    async fn commit(&self, map: StoreMap) -> Option<Arc<StoreMap>> {
        let map = Arc::new(map);
        let state = self.control.commit(Some(Command::Place(map.clone()))).await?;
        (state.map() == map).then_some(())?;
        for (lane, slice, placement) in
            map.all_placements().filter(|it| it.2.revision == map.version)
        {
            if let Some(Handover::Copying { seat, successor: to, cause }) = placement.handover {
                let from = placement.seats[seat].store;
                tracing::info!(%lane, slice, %from, %to, ?cause, "moving a copy");
            }
        }
        Some(map)
    }
}
