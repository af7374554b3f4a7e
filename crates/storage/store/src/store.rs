//! Both lanes of a store behind one interface, for callers that have one thread.

use std::sync::Arc;

use bytes::Bytes;
use tidepool_base::{ClusterId, Moment, StoreId};
use tidepool_store_client::{Lane, StoreMap};

use crate::planner::Survey;
use crate::{Config, Disk, Party, Replica, Status, StoreError};

/// Driven like a [`Replica`], whose methods say more.
pub struct Store {
    /// By lane.
    replicas: [Replica; 2],
}

impl Store {
    pub fn open(
        config: Config,
        log_disk: impl Disk + 'static,
        page_disk: impl Disk + 'static,
        now: Moment,
    ) -> Result<Store, StoreError> {
        let logs = Replica::open(config, Lane::Log, Box::new(log_disk), now)?;
        let pages = Replica::open(config, Lane::Page, Box::new(page_disk), now)?;
        Ok(Store { replicas: [logs, pages] })
    }

    pub fn found(&mut self, now: Moment, map: &Arc<StoreMap>) -> Result<(), StoreError> {
        match self.cluster() {
            Some(ours) if Some(ours) != map.cluster => Err(StoreError::AlreadyFounded(ours)),
            _ => self.replicas.iter_mut().try_for_each(|replica| replica.found(now, map)),
        }
    }

    pub fn handle_map(&mut self, now: Moment, map: &Arc<StoreMap>) {
        self.replicas.iter_mut().for_each(|replica| replica.handle_map(now, map));
    }

    pub fn surveys(&self) -> [Survey; 2] {
        self.replicas.each_ref().map(Replica::survey)
    }

    pub fn accept_loss(&mut self, now: Moment, without: &[StoreId]) {
        self.replicas.iter_mut().for_each(|replica| replica.accept_loss(now, without));
    }

    pub fn handle_frame(&mut self, now: Moment, from: Party, lane: Lane, frame: &[u8]) {
        self.replicas[lane as usize].handle_frame(now, from, frame);
    }

    pub fn handle_call_outcome(&mut self, store: StoreId, is_refused: bool) {
        self.replicas.iter_mut().for_each(|replica| replica.handle_call_outcome(store, is_refused));
    }

    pub fn handle_tick(&mut self, now: Moment) {
        self.replicas.iter_mut().for_each(|replica| replica.handle_tick(now));
    }

    pub fn replica(&mut self, lane: Lane) -> &mut Replica {
        &mut self.replicas[lane as usize]
    }

    pub fn run_jobs(&mut self, now: Moment) -> Result<(), StoreError> {
        self.replicas.iter_mut().try_for_each(|replica| replica.run_jobs(now))
    }

    pub fn wants_flush(&self) -> bool {
        self.replicas.iter().any(Replica::wants_flush)
    }

    pub fn flush(&mut self, now: Moment) -> Result<(), StoreError> {
        self.replicas.iter_mut().try_for_each(|replica| replica.flush(now))
    }

    pub fn poll_frame(&mut self) -> Option<(Party, Lane, Bytes)> {
        self.replicas
            .iter_mut()
            .zip(Lane::ALL)
            .find_map(|(replica, lane)| replica.poll_frame().map(|(to, frame)| (to, lane, frame)))
    }

    pub fn cluster(&self) -> Option<ClusterId> {
        self.status().cluster()
    }

    pub fn status(&self) -> Status {
        let [logs, pages] = self.replicas.each_ref().map(Replica::status);
        Status { logs, pages }
    }
}
