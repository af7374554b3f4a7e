//! An ambush for the followers of a chain. Their records pile up at a sequencer that can't sync, and
//! die with it. Their own nodes lose their leases before they can learn of that, and so must say
//! "unknown" of transactions whose answers rest on rows that were never committed.

use super::Client;
use super::jobs::{Job, Style};
use crate::network::{Place, Route};
use crate::random::Random;
use crate::tasks::Handle;
use crate::time::{millis, seconds};
use crate::world::World;

const FOLLOWERS: usize = 8;

pub async fn strand_a_chain(world: Handle, mut random: Random) {
    let mut nodes = world.with(|world| world.staying_nodes());
    let Some(sequencer) = world.with(|world| world.oldest_node()) else { return };
    nodes.retain(|&node| node != sequencer);
    if nodes.is_empty() {
        return;
    }
    let stall = world.now() + random.millis(150..=400);
    for _ in 0..FOLLOWERS {
        let mut client = Client::new(world.clone(), random.pick(&nodes));
        let job = Job::Transfer(random.pick(&[Style::Function, Style::Pipeline]));
        (client.is_patient, client.workload.fee_percent) = (true, 100);
        world.spawn(None, async move {
            while client.world.now() < stall + millis(100) {
                client.attempt(async |client| client.work(job).await).await;
            }
        });
    }

    world.sleep(stall - world.now()).await;
    let mut routes = world.with(|world| cut_from_stores(world, sequencer));
    world.sleep(random.millis(5..=100)).await;
    world.with(|world| {
        world.crash_node(sequencer);
        nodes.iter().for_each(|&node| routes.extend(cut_from_stores(world, node)));
    });
    world.sleep(seconds(3)).await;
    world.with(|world| routes.iter().for_each(|&route| world.mend(route, true)));
}

/// And so from the control plane too.
fn cut_from_stores(world: &mut World, node: usize) -> Vec<Route> {
    let stores = world.places().into_iter().filter(|to| !matches!(to, Place::Node(_)));
    let routes = Vec::from_iter(stores.map(|to| Route { from: Place::Node(node), to }));
    routes.iter().for_each(|&route| world.network.cut(route));
    routes
}
