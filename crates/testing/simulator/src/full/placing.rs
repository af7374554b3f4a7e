//! The shipped planner on the stores' leader, an operator who adds and removes stores, and a trial of healing.

use std::sync::Arc;

use tidepool_base::StoreId;
use tidepool_membership::Command;
use tidepool_store::planner::{self, Survey};
use tidepool_store::{Config, Replica};
use tidepool_store_client::map::{StoreEntry, StoreState};
use tidepool_store_client::{COPIES, StoreMap};

use super::stores::CLUSTER;
use crate::check::Verdict;
use crate::director::Director;
use crate::random::Random;
use crate::tasks::Handle;
use crate::time::millis;
use crate::world::{World, note};

impl World {
    pub(super) fn first_map(&self) -> Arc<StoreMap> {
        let entry = |store| StoreEntry { zone: self.zone_of(store), ..StoreEntry::default() };
        let founders = (0..self.shape.founding_stores).map(entry).collect();
        planner::first_map(CLUSTER, founders, Config::small(StoreId(0), 0).section_mask).into()
    }

    fn zone_of(&self, store: usize) -> Option<String> {
        self.shape.has_zones.then(|| (store % COPIES).to_string())
    }

    pub(super) fn plan(&mut self) {
        self.propose_map(planner::next_map);
    }

    /// Has the leader, if there is one, propose what `make` makes of its map.
    fn propose_map(&mut self, make: impl FnOnce(&Arc<StoreMap>, &[Survey; 2]) -> Option<StoreMap>) {
        let Some((running, _)) = self.working_leader().and_then(|it| self.running(it)) else {
            return;
        };
        let committed = running.keeper.state().map();
        let next = make(&committed, &running.replicas.each_ref().map(Replica::survey));
        if let Some(map) =
            next.filter(|it| it.stores != committed.stores || it.slices != committed.slices)
        {
            for (lane, slice, it) in map.all_placements().filter(|it| it.2.revision == map.version)
            {
                note!(
                    self,
                    "MAP {}: {lane} {slice} on {:?}, {:?}",
                    map.version,
                    Vec::from_iter(it.holders()),
                    it.handover
                );
            }
            self.impose(Command::Place(map.into()));
        }
    }

    /// The newest that a running store has.
    pub(super) fn store_map(&self) -> Arc<StoreMap> {
        let replicas = self.stores.iter().flat_map(|it| &it.running).flat_map(|it| &it.replicas);
        replicas.map(Replica::map).max_by_key(|map| map.version).cloned().unwrap_or_default()
    }

    pub(super) fn why_slices_move(&self) -> Option<String> {
        let map = self.store_map();
        let (lane, slice, placement) = map.all_placements().find(|it| it.2.handover.is_some())?;
        Some(format!("slice {slice} of the {lane} is moving: {placement:?}"))
    }
}

/// Adds the stores that the cluster was not founded with, one by one, and may then remove one.
pub async fn change_stores(world: Handle, mut random: Random) {
    let (founders, all) = world.with(|world| (world.shape.founding_stores, world.stores.len()));
    for store in founders..all {
        world.sleep(random.millis(1..=4000)).await;
        while world.with(|world| world.store_map().stores.len() <= store) {
            world.with(|world| {
                let (id, zone) = (Some(StoreId(store as u16)), world.zone_of(store));
                world.start_rush();
                world.propose_map(|map, _| {
                    Some(planner::enlist(map, id, &store.to_string(), zone.as_deref()).ok()?.0)
                });
            });
            world.sleep(millis(100)).await;
        }
        world.with(|world| world.count("stores added", 1));
    }
    if random.percent(50) {
        let store = StoreId(random.between(COPIES..=all - 1) as u16);
        world.sleep(random.millis(1..=6000)).await;
        while world.with(|world| {
            world.store_map().store(store).is_none_or(|it| it.state != StoreState::Removed)
        }) {
            world.with(|world| {
                world.propose_map(|map, surveys| planner::remove(map, store, surveys).ok())
            });
            world.sleep(millis(100)).await;
        }
        world.with(|world| world.count("stores removed", 1));
    }
}

impl Director {
    /// One store dies. Once its share has been rebuilt, so does another.
    pub(super) async fn lose_two_stores(&mut self) -> Verdict {
        let map = self.world.with(|world| world.store_map());
        let mut members = Vec::from_iter(map.members().map(|(store, _)| usize::from(store.0)));
        self.random.shuffle(&mut members);
        let [first, second, _, _, ..] = members[..] else { return Ok(()) };
        self.world.with(|world| {
            world.start_rush();
            world.crash_store(first, true);
        });
        self.demand("a dead store's share is rebuilt", |world| {
            let (map, dead) = (world.store_map(), StoreId(first as u16));
            let has_a_part = map.has_role(dead) || map.voters().any(|it| it == dead);
            let obstacle = has_a_part.then(|| format!("store{first} still has a share"));
            obstacle.or(world.why_slices_move()).or(world.why_voters_change())
        })
        .await?;
        self.world.with(|world| {
            world.count("stores healed away", 1);
            world.crash_store(second, true);
        });
        self.demand_progress().await?;
        self.world.with(World::boot_stores);
        Ok(())
    }
}
