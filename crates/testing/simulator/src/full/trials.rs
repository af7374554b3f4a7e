//! Faults of the stores and between zones that come with a demand of their own, *while* they last.

use std::collections::BTreeSet;
use std::time::Duration;

use tidepool_base::StoreId;
use tidepool_store::{Condition, Lane, LaneStatus, Status, outlook};
use tidepool_store_client::COPIES;
use tidepool_store_client::map::Placement;

use super::StoreProcess;
use super::disk::Damage;
use crate::check::Verdict;
use crate::director::Director;
use crate::network::{Place, Route};
use crate::random::Random;
use crate::time::{NEVER, millis, seconds};
use crate::world::{World, note};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trial {
    /// Some files of one store are damaged, missing or full of a client's bytes. It must recover.
    OneBadDisk,
    /// One store lags, the second loses its logs, and the third some of them. No one may go on without those.
    TwoBadDisks,
    /// Two of three zones lose each other. Some node must commit.
    CutBetweenZones,
    /// The last recovery and the last audit are on full disks.
    FullDisks,
    /// All nodes are slow, and then only one. That one must be demoted, and no other.
    SlowNodes,
    /// One node after another dies. No recovery may go back further than the first did.
    EvictionsInARow,
    /// A store stays dead until the others have its share, and then a second dies. Commits must go on.
    TwoDeadStores,
    /// A store restarts, and a second goes missing meanwhile. Commits must go on, and a bad disk must then lose none.
    ReturnBesideAMissingStore,
}

impl Trial {
    pub fn draw(random: &mut Random) -> Vec<Trial> {
        let all = [
            Trial::OneBadDisk,
            Trial::TwoBadDisks,
            Trial::CutBetweenZones,
            Trial::FullDisks,
            Trial::SlowNodes,
            Trial::EvictionsInARow,
        ];
        let of_many_stores = [Trial::TwoDeadStores, Trial::ReturnBesideAMissingStore];
        all.into_iter().filter(|_| random.percent(20)).chain(of_many_stores).collect()
    }
}

fn zone_of(place: Place) -> usize {
    let (Place::Node(number) | Place::Store(number)) = place;
    number % COPIES
}

impl World {
    /// Whether a disk may be lost.
    fn has_good_disks(&self) -> bool {
        self.stores.iter().all(|store| !store.has_flipped_bits && !store.is_harmed)
    }

    fn why_stores_are_unsound(&mut self) -> Option<String> {
        let unsound = self.stores.iter().position(|store| !store.is_sound())?;
        Some(format!("store{unsound} is unsound"))
    }

    /// By what the status would say.
    fn why_no_store_is_spare(&mut self) -> Option<String> {
        let status = |it: &StoreProcess| it.statuses().map(|[logs, pages]| Status { logs, pages });
        let statuses = Vec::from_iter(self.stores.iter().map(status));
        let spare = outlook::spare(&self.store_map(), |it, _| statuses[usize::from(it.0)].as_ref());
        (spare <= Some(0))
            .then(|| "a slice has only two copies".to_owned())
            .or(self.why_voters_change())
    }

    /// They do after a zone's last store has been healed away, until it serves its share again.
    fn why_copies_share_a_zone(&mut self) -> Option<String> {
        let zones = |it: &Placement| {
            let copies =
                it.seats.iter().enumerate().map(|(seat, own)| it.former_in(seat).unwrap_or(*own));
            BTreeSet::from_iter(copies.map(|it| zone_of(Place::Store(it.store.0.into()))))
        };
        let map = self.shape.has_zones.then(|| self.store_map())?;
        let (lane, slice, _) = map.all_placements().find(|it| zones(it.2).len() < COPIES)?;
        Some(format!("slice {slice} of the {lane} is in fewer"))
    }

    pub(super) fn routes_where(&self, holds: impl Fn(Place, Place) -> bool) -> Vec<Route> {
        let places = self.places();
        let routes =
            places.iter().flat_map(|&from| places.iter().map(move |&to| Route { from, to }));
        routes
            .filter(|it| it.from != it.to && (holds(it.from, it.to) || holds(it.to, it.from)))
            .collect()
    }

    /// Their pages' disks have no more than the reserve, from the stores' next boot on. The reserve
    /// of a store that is nearly empty would not hold a page, at the sizes that are simulated.
    pub fn fill_disks(&mut self) {
        let has_reserve = |[_, pages]: [LaneStatus; 2]| pages.file_bytes > 96 << 10;
        for store in 0..self.stores.len() {
            if self.stores[store].statuses().is_some_and(has_reserve) {
                note!(self, "FAULT the pages of store{store} fill their disk");
                self.count("disks full in a recovery", 1);
                self.stores[store].disks[Lane::Page as usize].state().is_short = true;
                self.history.full_disks.push((store, self.now()..NEVER));
            }
        }
    }

    pub fn add_space(&mut self) {
        self.stores.iter().flat_map(|it| &it.disks).for_each(|it| it.state().is_short = false);
    }
}

impl Director {
    pub async fn hold(&mut self, trial: Trial) -> Verdict {
        let is_for_many = matches!(trial, Trial::TwoDeadStores | Trial::ReturnBesideAMissingStore);
        if is_for_many && self.world.with(|world| world.stores.len() <= COPIES) {
            return Ok(());
        }
        self.world.with(|world| note!(world, "FAULT {trial:?}"));
        self.demand("sound stores", World::why_stores_are_unsound).await?;
        if is_for_many || trial == Trial::CutBetweenZones {
            self.demand("a store can be lost", World::why_no_store_is_spare).await?;
        }
        let mut seats = [0, 1, 2];
        self.random.shuffle(&mut seats);
        match trial {
            Trial::CutBetweenZones => self.cut_between_zones(seats).await,
            Trial::SlowNodes => self.try_slow_nodes().await,
            Trial::EvictionsInARow => self.evict_in_a_row().await,
            _ if !self.world.with(|world| world.has_good_disks()) => Ok(()),
            Trial::OneBadDisk => self.damage_files(seats[0]).await,
            Trial::TwoBadDisks => self.lose_two_disks(seats).await,
            Trial::TwoDeadStores => self.lose_two_stores().await,
            Trial::ReturnBesideAMissingStore => self.return_beside_a_missing_store().await,
            Trial::FullDisks => Ok(()),
        }
    }

    async fn damage_files(&mut self, store: usize) -> Verdict {
        self.world.with(|world| {
            world.start_rush();
            world.crash_store(store, true);
            for _ in 0..world.random.between(1..=3) {
                let damage = world.random.pick(&Damage::ALL);
                world.stores[store].has_flipped_bits |= damage != Damage::StaleBytes;
                world.stores[store].disks[world.random.below(2)].state().damage(damage);
                world.count("files damaged", 1);
            }
            world.boot_store(store);
        });
        self.demand("a damaged store recovers", World::why_stores_are_unsound).await
    }

    async fn lose_two_disks(&mut self, [lagging, wiped, damaged]: [usize; COPIES]) -> Verdict {
        let logs_of = |world: &mut World, store: usize| world.stores[store].disks[0].clone();
        let disks = self.world.with(|world| [wiped, damaged].map(|store| logs_of(world, store)));
        let snapshot = disks[1].state().files.clone();
        self.demand_progress().await?;
        self.world.sleep(seconds(2)).await;
        // The store that will lag has then heard of more than the snapshot has.
        let has_moved_on = self.world.with(|world| world.stores.len() == COPIES);

        let routes =
            self.world.with(|world| world.routes_where(|it, _| it == Place::Store(lagging)));
        self.world.with(|world| routes.iter().for_each(|&route| world.network.cut(route)));
        self.demand_progress().await?;
        let running = self.world.with(|world| world.running_nodes());
        self.world.with(|world| {
            world.cut_power();
            routes.iter().for_each(|&route| world.mend(route, true));
            world.count("two disks lost", 1);
        });
        let intact = disks.each_ref().map(|disk| disk.state().files.clone());
        disks[0].state().files = Default::default();
        match has_moved_on && self.random.percent(50) {
            true => disks[1].state().files = snapshot,
            false => disks[1].state().damage(self.random.pick(&[Damage::Missing, Damage::Zeroed])),
        }
        self.world.with(World::boot_stores);
        running.into_iter().for_each(|process| self.world.boot_node(process));
        self.world.sleep(seconds(4)).await;

        // If they wait, an operator finds the disks again. If they don't, the checkers see whether they were right.
        self.world.with(|world| {
            let waits = |[logs, _]: [LaneStatus; 2]| logs.condition != Condition::Serving;
            if !world.stores[wiped].statuses().is_some_and(waits) {
                return;
            }
            // They shared no slice until a later map. The first disks are old by now, and the checkers excuse no loss.
            if [wiped, damaged].into_iter().all(|store| world.stores[store].has_caught_up()) {
                world.accept_bad_disks();
            } else {
                for ((store, disk), files) in [wiped, damaged].into_iter().zip(&disks).zip(intact) {
                    world.crash_store(store, false);
                    disk.state().files = files;
                }
                world.boot_stores();
            }
        });
        Ok(())
    }

    async fn cut_between_zones(&mut self, [one, other, _]: [usize; COPIES]) -> Verdict {
        self.demand("copies in three zones", World::why_copies_share_a_zone).await?;
        // Stores that name no zone get their shares by size alone. One that holds a slice's second copy in a zone is put in none.
        let is_in_a_zone = self.world.with(|world| {
            let (has_zones, founders) = (world.shape.has_zones, world.shape.founding_stores);
            let map = world.store_map();
            // Nor may a move make it one.
            world.consensus.is_planner_idle = !has_zones;
            move |place| {
                let Place::Store(store) = place else { return true };
                let has_role = |it: &Placement, store| it.role_of(StoreId(store as u16)).is_some();
                let is_second = |it: &Placement| {
                    store >= COPIES && has_role(it, store) && has_role(it, store - COPIES)
                };
                has_zones || (store < founders && !map.all_placements().any(|it| is_second(it.2)))
            }
        });
        let is_in = |place, zone| is_in_a_zone(place) && zone_of(place) == zone;
        let is_across = |from, to| is_in(from, one) && is_in(to, other);
        let routes = self.world.with(|world| world.routes_where(is_across));
        self.world.with(|world| {
            routes.iter().for_each(|&route| world.network.cut(route));
            world.count("cuts between zones", 1);
        });
        self.demand_any_commit(seconds(3)).await?;

        // It can't catch up across the cut, so the nodes beside it have only one store left.
        let is_elsewhere = |&node: &usize| zone_of(Place::Node(node)) != one;
        if self.world.with(|world| world.staying_nodes().iter().any(is_elsewhere)) {
            self.world.with(|world| {
                world.crash_store(one, false);
                world.boot_store(one);
            });
            self.demand_any_commit(seconds(1)).await?;
        }
        self.world.with(|world| routes.iter().for_each(|&route| world.mend(route, true)));
        self.world.with(|world| world.consensus.is_planner_idle = false);
        self.world.sleep(millis(100)).await;
        Ok(())
    }

    async fn demand_any_commit(&mut self, after: Duration) -> Verdict {
        self.world.with(World::start_rush);
        self.world.sleep(after).await;
        let since = self.world.now();
        self.world.with(|world| world.clients.must_commit = true);
        let obstacle = |world: &mut World| {
            let has_committed = world.clients.last_commit.values().any(|&time| time >= since);
            (!has_committed).then(|| "no node commits".to_owned())
        };
        self.demand("progress in spite of a cut", obstacle).await?;
        self.world.with(|world| world.clients.must_commit = false);
        Ok(())
    }
}
