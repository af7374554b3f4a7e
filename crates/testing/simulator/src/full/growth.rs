//! An operator who adds a group of stores, as `tidepool add-stores` does.

use tidepool_store::{Growth, Status};
use tidepool_store_client::Layout;

use crate::random::Random;
use crate::tasks::Handle;
use crate::world::note;

/// Asks the stores one after another, so what it acts on may be out of date.
pub async fn add_stores(world: Handle, mut random: Random) {
    let layout = Layout::new(world.with(|world| world.stores.len())).expect("they come in threes");
    world.sleep(random.millis(100..=4000)).await;
    loop {
        let mut statuses = Vec::new();
        while statuses.len() < layout.store_count() {
            world.sleep(random.micros(100..=30_000)).await;
            let lanes = world.with(|world| world.stores[statuses.len()].statuses());
            statuses.extend(lanes.map(|[logs, pages]| Status { logs, pages }));
        }
        match Growth::next(layout, &statuses) {
            Growth::Done => return world.with(|world| world.count("groups of stores added", 1)),
            Growth::Wait(_) => {}
            Growth::Tell { store, cluster, spread } => world.with(|world| {
                note!(world, "store{store} is told of {spread:?}");
                world.start_rush();
                if let Some((running, _)) = world.running(store.0.into()) {
                    // One whose disk is full refuses, and is told again.
                    let _ = running
                        .replicas
                        .iter_mut()
                        .try_for_each(|replica| replica.enrol(cluster, spread));
                    world.carry_out_for_store(store.0.into());
                }
            }),
        }
    }
}
