//! A store that was written off returns while a second is away, and then the disk of the third goes back.

use tidepool_base::StoreId;
use tidepool_store::Lane;
use tidepool_store_client::map::Placement;
use tidepool_store_client::{COPIES, Slice, StoreMap};

use crate::check::{Verdict, require};
use crate::director::Director;
use crate::network::Place;
use crate::time::{NEVER, millis, seconds};
use crate::world::World;

/// Whether each slice of these two has a store outside it whose disk is good, if no slice has two bad ones.
fn has_arbiters(map: &StoreMap, both: [usize; 2]) -> bool {
    let holds = |placement: &Placement, store| placement.seat_of(store).is_some();
    map.all_placements().all(|(lane, _, own)| {
        let outsiders = |it: &Placement| it.holders().filter(|store| !holds(own, *store)).count();
        let are_partners =
            |one, other| map.placements(lane).iter().any(|it| holds(it, one) && holds(it, other));
        let mut others = map.members().map(|it| it.0).filter(|it| !holds(own, *it));
        !both.iter().all(|it| holds(own, StoreId(*it as u16)))
            || others.any(|other| own.holders().all(|holder| are_partners(holder, other)))
            || map.placements(lane).iter().any(|it| outsiders(it) >= 2)
    })
}

impl World {
    fn serves(&self, store: usize, slice: Slice) -> bool {
        self.stores[store].statuses().is_some_and(|it| it[Lane::Page as usize].serves(slice))
    }

    fn why_not_stood_in_for(&self, absent: usize) -> Option<String> {
        let (map, absent) = (self.store_map(), StoreId(absent as u16));
        let own = map.all_placements().filter(|it| it.2.seat_of(absent).is_some());
        let mut peers = own.flat_map(|(lane, _, it)| it.holders().map(move |peer| (lane, peer)));
        let is_behind = |&(lane, peer): &(Lane, StoreId)| {
            let statuses = self.stores[usize::from(peer.0)].statuses();
            statuses.is_some_and(|it| !it[lane as usize].stands_in_for.contains(&absent))
        };
        peers.find(is_behind).map(|(_, peer)| format!("store{peer} does not"))
    }
}

impl Director {
    pub(super) async fn return_beside_a_missing_store(&mut self) -> Verdict {
        self.demand("the slices come to rest", |world| {
            let obstacle = world.why_slices_move();
            world.consensus.is_planner_idle = obstacle.is_none();
            obstacle
        })
        .await?;
        self.world.sleep(millis(300)).await;
        let map = self.world.with(|world| world.store_map());
        let slice = self.random.below(map.placements(Lane::Page).len());
        let mut holders =
            Vec::from_iter(map.placements(Lane::Page)[slice].holders().map(|it| usize::from(it.0)));
        self.random.shuffle(&mut holders);
        let is_at_rest = self.world.with(|world| world.why_slices_move().is_none());
        if let (true, Ok(holders)) = (is_at_rest, <[usize; COPIES]>::try_from(holders)) {
            self.return_in(&map, slice, holders).await?;
        }
        self.world.with(|world| world.consensus.is_planner_idle = false);
        Ok(())
    }

    async fn return_in(
        &mut self,
        map: &StoreMap,
        slice: Slice,
        [staying, missing, returning]: [usize; COPIES],
    ) -> Verdict {
        self.world.with(|world| {
            world.start_rush();
            world.crash_store(returning, true);
        });
        self.demand("its peers stand in", |world| world.why_not_stood_in_for(returning)).await?;
        self.world.sleep(seconds(1)).await;
        let snapshot = self.world.with(|world| {
            world.stores[staying].disks.each_ref().map(|disk| disk.state().files.clone())
        });

        // Healing is sped up here, so it would always come first. With it, any outcome but a loss will do.
        let is_healing = self.random.percent(30);
        let (is_cut, is_wiped) = (self.random.percent(60), self.random.percent(30));
        let cut = self.world.with(|world| {
            world.consensus.is_planner_idle = !is_healing;
            let cut = world.routes_where(|it, _| is_cut && it == Place::Store(missing));
            cut.iter().for_each(|&route| world.network.cut(route));
            world.history.silent_stores.push((missing, world.now()..NEVER));
            if !is_cut {
                world.crash_store(missing, true);
            }
            for disk in world.stores[returning].disks.iter().filter(|_| is_wiped) {
                disk.state().files = Default::default();
            }
            world.boot_store(returning);
            cut
        });
        if !is_healing && has_arbiters(map, [missing, returning]) {
            self.demand_progress().await?;
            self.world.with(|world| world.count("returns beside a missing store", 1));
        } else {
            self.world.sleep(seconds(4)).await;
        }

        // The two that knew of the return are gone or have forgotten it, and the other two hear no one else.
        let has_returned = self.world.with(|it| it.stores[returning].is_sound());
        if has_returned && is_cut && !is_healing {
            let is_inside = |it| it == Place::Store(staying) || it == Place::Store(missing);
            let around = self.world.with(|world| {
                let around = world.routes_where(|from, to| is_inside(from) && !is_inside(to));
                around.iter().for_each(|&route| world.network.cut(route));
                [returning, staying].into_iter().for_each(|it| world.crash_store(it, false));
                for (disk, files) in world.stores[staying].disks.iter().zip(snapshot) {
                    disk.state().files = files;
                }
                around
            });
            self.world.sleep(millis(200)).await;
            self.world.with(|world| {
                cut.iter().for_each(|&route| world.mend(route, true));
                world.boot_store(staying);
            });
            self.world.sleep(seconds(2)).await;
            require!(
                !self.world.with(|world| world.serves(staying, slice)),
                "durable",
                self.world.now(),
                "store{staying} serves from an old disk, without store{returning}"
            );
            self.world.with(|world| around.iter().for_each(|&route| world.mend(route, true)));
        } else {
            self.world.with(|world| cut.iter().for_each(|&route| world.mend(route, true)));
        }
        self.world.with(|world| {
            let now = world.now();
            world.history.silent_stores.last_mut().expect("it was noted").1.end = now;
            world.boot_stores();
        });
        Ok(())
    }
}
