//! What goes wrong with a store.

use std::time::Duration;

use tidepool_store_client::COPIES;

use super::disk::Files;
use crate::faults::{Fault, Saboteur};
use crate::network::{Place, Route};
use crate::time::{NEVER, millis, seconds};
use crate::world::{World, note};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StoreFault {
    Crash,
    Pause,
    Slow,
    Full,
    Cut,
    FlipBits,
    Wipe,
    RollBack,
    /// Leaves no quorum, until they are back.
    CrashTwo,
    /// The nodes lose one store after another, so that no two quorums are alike. Meanwhile a disk
    /// forgets, and nodes die.
    TakeTurns,
}

impl StoreFault {
    /// Commits go on with the other two stores, so clients must not notice these.
    pub const ONE_AT_A_TIME: [StoreFault; 10] = [
        StoreFault::Crash,
        StoreFault::Pause,
        StoreFault::Slow,
        StoreFault::Full,
        StoreFault::Cut,
        StoreFault::FlipBits,
        StoreFault::Wipe,
        StoreFault::Wipe,
        StoreFault::RollBack,
        StoreFault::RollBack,
    ];

    fn destroys_data(self) -> bool {
        matches!(self, StoreFault::FlipBits | StoreFault::Wipe | StoreFault::RollBack)
    }
}

impl World {
    /// Promise 6 covers the loss of one disk, so no second may lose data until the
    /// first has recovered. In fair weather, no second may be harmed at all.
    fn may_harm(&self, store: usize, fault: StoreFault, is_stormy: bool) -> bool {
        let others = self.stores.iter().enumerate().filter(|(other, _)| *other != store);
        let mut peers = others.map(|(_, peer)| peer);
        match fault.destroys_data() {
            _ if !is_stormy
                && self.stores.iter().any(|each| each.is_harmed || !each.is_sound()) =>
            {
                false
            }
            true => {
                !self.stores[store].is_harmed
                    && peers.all(|peer| !peer.has_flipped_bits && !peer.is_harmed)
            }
            false => is_stormy || peers.all(|peer| !peer.has_flipped_bits),
        }
    }
}

impl Saboteur {
    pub async fn harm_store(&mut self, fault: StoreFault) {
        let is_stormy = self.is_stormy();
        let candidates: Vec<usize> = self.world.with(|world| {
            (0..world.stores.len())
                .filter(|&store| world.may_harm(store, fault, is_stormy))
                .collect()
        });
        let Some(store) = self.random.pick_any(&candidates) else { return };
        let is_exclusive = fault.destroys_data() || !is_stormy;
        self.world.with(|world| {
            note!(world, "FAULT {fault:?} of store{store}");
            world.stores[store].is_harmed |= is_exclusive;
        });
        let silence = matches!(fault, StoreFault::Pause | StoreFault::Cut).then(|| {
            self.world.with(|world| {
                world.history.silent_stores.push((store, world.now()..NEVER));
                world.history.silent_stores.len() - 1
            })
        });
        match fault {
            StoreFault::Crash => self.crash_stores(&[store]).await,
            StoreFault::CrashTwo => {
                let other = store - store % COPIES + (store + 1) % COPIES;
                let other = other % self.world.with(|world| world.stores.len());
                self.crash_stores(&[store, other]).await;
            }
            StoreFault::Pause => {
                self.world.with(|world| world.pause(Place::Store(store)));
                self.last(seconds(5)).await;
                self.world.with(|world| world.resume(Place::Store(store)));
            }
            StoreFault::Slow => {
                let extra = self.random.millis(5..=1000);
                self.world.with(|world| world.stores[store].extra_sync_time = extra);
                self.last(seconds(5)).await;
                self.world.with(|world| world.stores[store].extra_sync_time = Duration::ZERO);
                self.world.sleep(extra).await;
            }
            StoreFault::Full => {
                let set = |world: &mut World, is_full| {
                    world.stores[store]
                        .disks
                        .iter()
                        .for_each(|disk| disk.state().is_full = is_full);
                };
                let spell = self.world.with(|world| {
                    set(world, true);
                    world.history.full_disks.push((store, world.now()..NEVER));
                    world.history.full_disks.len() - 1
                });
                self.last(seconds(5)).await;
                self.world.with(|world| {
                    set(world, false);
                    world.history.full_disks[spell].1.end = world.now();
                });
            }
            StoreFault::TakeTurns => self.take_turns(store - store % COPIES).await,
            StoreFault::Cut => self.cut_store(store).await,
            StoreFault::FlipBits => self.flip_bits(store).await,
            StoreFault::Wipe => self.replace_disks(store, Default::default()).await,
            StoreFault::RollBack => {
                let copy = |world: &mut World| {
                    world.stores[store].disks.each_ref().map(|disk| disk.state().files.clone())
                };
                let backup = self.world.with(copy);
                self.world.sleep(self.random.millis(1..=2000)).await;
                self.replace_disks(store, backup).await;
            }
        }
        if let Some(spell) = silence {
            self.world.with(|world| world.history.silent_stores[spell].1.end = world.now());
        }
        if is_exclusive {
            self.await_recovery(store).await;
        }
    }

    async fn crash_stores(&mut self, stores: &[usize]) {
        for &store in stores {
            let loses_power = self.random.percent(60);
            self.world.with(|world| world.crash_store(store, loses_power));
        }
        for &store in stores {
            self.last(seconds(4)).await;
            self.world.with(|world| world.boot_store(store));
        }
    }

    /// In fair weather from everyone.
    async fn cut_store(&mut self, store: usize) {
        let from = Place::Store(store);
        let mut places = self.world.with(|world| world.places());
        let percent = if self.is_stormy() { self.random.pick(&[30, 100]) } else { 100 };
        places.retain(|&to| to != from && self.random.percent(percent));
        self.sever(places.into_iter().map(|to| Route { from, to }).collect(), seconds(5)).await;
    }

    async fn take_turns(&mut self, first_of_group: usize) {
        let mut accomplices = Vec::new();
        for _ in 0..self.random.between(4..=16) {
            let from = Place::Store(
                (first_of_group + self.random.below(COPIES))
                    % self.world.with(|world| world.stores.len()),
            );
            let nodes = (0..self.world.with(|world| world.nodes.len())).map(Place::Node);
            let outward = nodes.map(|to| Route { from, to });
            let routes: Vec<Route> = outward.flat_map(|route| [route, route.reversed()]).collect();
            self.world.with(|world| {
                routes.iter().for_each(|&route| world.network.cut(route));
                world.start_rush();
            });
            self.world.sleep(self.random.millis(10..=600)).await;
            if self.random.percent(40) {
                let (wipe, roll_back) =
                    (Fault::Store(StoreFault::Wipe), Fault::Store(StoreFault::RollBack));
                let fault = self.random.pick(&[
                    wipe,
                    roll_back,
                    Fault::CrashTwice,
                    Fault::CrashAtStorageCommand,
                ]);
                accomplices.push(self.start_another(fault));
                self.world.sleep(self.random.millis(1..=100)).await;
            }
            self.world.with(|world| routes.iter().for_each(|&route| world.mend(route, true)));
        }
        self.world.join(&accomplices).await;
    }

    async fn flip_bits(&mut self, store: usize) {
        for _ in 0..self.random.scaled(1..=30) {
            let lane = self.random.below(2);
            self.world.with(|world| {
                world.stores[store].has_flipped_bits = true;
                world.stores[store].disks[lane].state().flip_a_bit();
                world.count("bits flipped", 1);
            });
            self.world.sleep(self.random.micros(1..=50_000)).await;
        }
        if self.random.percent(50) {
            self.crash_stores(&[store]).await;
        }
    }

    /// Often so quickly that the acknowledgments of the old disk are still on their way.
    async fn replace_disks(&mut self, store: usize, files: [Files; 2]) {
        self.world.with(|world| {
            world.crash_store(store, false);
            world.count("disks wiped or rolled back", 1);
            for (disk, files) in world.stores[store].disks.iter().zip(files) {
                disk.state().files = files;
            }
        });
        self.world.sleep(self.random.micros(1..=2_000_000)).await;
        self.world.with(|world| world.boot_store(store));
    }

    /// If the store never recovers, the director's demands will say so.
    async fn await_recovery(&mut self, store: usize) {
        let patience = self.world.now() + seconds(20);
        while self.world.now() < patience {
            self.world.sleep(millis(if self.is_stormy() { 10 } else { 300 })).await;
            if self.world.with(|world| world.stores[store].is_sound()) {
                return self.world.with(|world| world.stores[store].is_harmed = false);
            }
        }
    }
}
