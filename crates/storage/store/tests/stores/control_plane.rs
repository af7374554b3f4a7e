//! A control plane for the stores in memory: one map, which the leader's planner changes at once.

use std::sync::Arc;

use tidepool_base::StoreId;
use tidepool_store::planner::{self, Refusal};
use tidepool_store::{Party, Store};
use tidepool_store_client::Lane;
use tidepool_store_client::map::StoreState;

use crate::cluster::{Cluster, Machine, store_id};

impl Cluster {
    pub fn plan(&mut self) {
        let (now, mut map) = (self.now, self.map.clone());
        let machine = self.leader.map(|it| &mut self.machines[usize::from(store_id(it).0)]);
        let Some(leader) = machine.and_then(|it| it.store.as_mut()) else { return };
        map = self.planner.take_turn(&map, &leader.surveys()).map_or(map, Arc::new);
        leader.handle_map(now, &map);
        self.map = map;
    }

    /// The stores that have not been removed.
    pub fn members(&self) -> Vec<Party> {
        let is_removed = |it: &Party| {
            self.map.store(store_id(*it)).is_some_and(|it| it.state == StoreState::Removed)
        };
        self.stores().into_iter().filter(|store| !is_removed(store)).collect()
    }

    pub fn elect(&mut self) -> &mut Store {
        let mut members = self.members().into_iter();
        let running = members.find(|store| self.machine(*store).store.is_some());
        self.leader = running;
        self.machine(running.expect("a store runs")).store.as_mut().unwrap()
    }

    pub fn add_store(&mut self, zone: Option<&str>) -> Party {
        let address = format!("machine {}", self.machines.len());
        let (map, store) = planner::enlist(&self.map, None, &address, zone).unwrap();
        self.map = Arc::new(map);
        self.machines.push(Machine::default());
        self.boot(Party::Store(store));
        Party::Store(store)
    }

    pub fn remove_store(&mut self, store: Party) -> Result<(), Refusal> {
        let surveys = self.elect().surveys();
        self.map = Arc::new(planner::remove(&self.map, store_id(store), &surveys)?);
        Ok(())
    }

    /// Until the planner has had nothing to do for longer than any of its delays.
    #[track_caller]
    pub fn await_balance(&mut self) {
        for _ in 0..30 {
            self.elect();
            let before = self.map.version;
            self.run(3200);
            let is_at_rest = self.map.all_placements().all(|(.., it)| it.handover.is_none());
            if is_at_rest && self.map.version == before {
                return;
            }
        }
        panic!("the slices never come to rest: {}", self.describe());
    }

    pub fn seats_of(&self, lane: Lane, store: Party) -> usize {
        self.map.seats_of(lane, store_id(store)).count()
    }

    /// The dead stores whose logs and pages `store` is known to hold.
    pub fn stood_in_for(&mut self, store: Party) -> Vec<Party> {
        let status = self.status(store);
        let is_in_both = |dead: &StoreId| status.pages.stands_in_for.contains(dead);
        status.logs.stands_in_for.iter().copied().filter(is_in_both).map(Party::Store).collect()
    }

    pub fn describe(&mut self) -> String {
        let mut lines = Vec::new();
        for store in self.stores() {
            let status = self.status(store);
            let lanes =
                [status.logs, status.pages].map(|it| (it.condition, it.serving, it.lost_items));
            lines.push(format!("{store:?} {lanes:?}"));
        }
        for (lane, slice, it) in self.map.all_placements() {
            let holders = Vec::from_iter(it.holders().map(|store| store.0));
            lines.push(format!("{lane} {slice}: {holders:?} {:?}", it.handover));
        }
        lines.join("\n")
    }
}
