//! Faults aimed at sessions: see `client/ambush.rs`.

use std::cell::Cell;
use std::rc::Rc;

use super::Client;
use super::connection::sql;
use super::jobs::{Job, Style};
use crate::client::{await_eviction, until};
use crate::network::{Place, Route};
use crate::random::Random;
use crate::tasks::Handle;
use crate::time::{Clock, millis, seconds};
use crate::world::World;

const FOLLOWERS: usize = 16;

/// A session has a row lock, and another an advisory lock, when their node is cut off and evicted.
/// Neither may then answer as if it still had it.
pub async fn outstay(world: Handle, process: usize) {
    let Some(me) = world.with(|world| world.incarnation_in(process)) else { return };
    let others = world.with(|world| world.staying_nodes());
    let Some(&other) = others.iter().find(|&&other| other != process) else { return };
    let [mut reader, mut holder, mut writer] = [process, process, other].map(|process| {
        let mut client = Client::new(world.clone(), process);
        (client.is_patient, client.workload.fee_percent) = (true, 100);
        client
    });
    let has_lock = holder.attempt(async |it| it.query("select pg_advisory_lock(99)").await).await;

    let mut routes = Vec::new();
    let read_twice = async |reader: &mut Client| {
        let read = "select id, version, balance from accounts where id = $1";
        let collector = reader.workload.accounts as i64;
        reader.query("begin").await?;
        reader.account(sql(format!("{read} for share"), [collector])).await?;
        routes = world.with(|world| world.cut_off(process));
        await_eviction(&world, me).await;
        writer.attempt(async |it| it.work(Job::Transfer(Style::Pipeline)).await).await;
        let asked = reader.now();
        let again = reader.account(sql(read, [collector])).await?;
        reader.saw(asked, Vec::from_iter(again), false);
        reader.query("rollback").await
    };
    reader.attempt(read_twice).await;
    world.with(|world| routes.iter().for_each(|&route| world.mend(route, true)));

    if has_lock.is_some() && !world.with(|world| world.membership.has(me)) {
        until(&world, |world| world.incarnation_in(process).is_some_and(|it| it != me)).await;
        world.sleep(millis(500)).await;
        let answer = holder.query("select count(*) from rates").await;
        holder.require(answer.is_err(), "exclusion", || "it has lost its lock".to_owned());
    }
}

/// A session has a row lock when its machine is frozen, and asks for the row again when that wakes with its lease.
/// Or else it then lets go, and another that has waited all along gets the row.
pub async fn wake_frozen(world: Handle, process: usize) {
    let (machine, others) = world.with(|world| {
        let machine = world.machine_with(process);
        let others = world.staying_nodes().into_iter().filter(|it| !machine.contains(it));
        (machine.clone(), Vec::from_iter(others))
    });
    let (Some(me), Some(&other)) = (world.with(|it| it.incarnation_in(process)), others.first())
    else {
        return;
    };
    let [mut reader, mut waiter, mut writer] = [process, process, other].map(|process| {
        let mut client = Client::new(world.clone(), process);
        (client.is_patient, client.workload.fee_percent) = (true, 100);
        client
    });
    let read_twice = async |reader: &mut Client| {
        let read = "select id, version, balance from accounts where id = $1";
        let collector = reader.workload.accounts as i64;
        reader.query("begin").await?;
        reader.account(sql(format!("{read} for share"), [collector])).await?;
        let (has_waiter, released) = (reader.random.percent(50), Rc::new(Cell::new(None)));
        if has_waiter {
            let released = released.clone();
            let wait = async move |waiter: &mut Client| {
                waiter.query("begin").await?;
                let asked = waiter.now();
                let row = waiter.account(sql(format!("{read} for update"), [collector])).await?;
                // A holder that has lost its lock meanwhile has not released it.
                waiter.saw(released.get().unwrap_or(asked), Vec::from_iter(row), false);
                waiter.query("rollback").await
            };
            world.spawn(None, async move { _ = waiter.attempt(wait).await });
            world.sleep(millis(100)).await;
        }
        let routes = world.with(|world| {
            world.set_rates(&machine, 0);
            world.cut_machine(&machine)
        });
        let (is_written, delay) = (Rc::new(Cell::new(false)), reader.random.millis(5..=2000));
        let thaw = (world.clone(), machine.clone(), is_written.clone());
        world.spawn(None, async move {
            let (world, machine, is_written) = &thaw;
            // It gives up if the writer waits for a client of the frozen machine, such as one that has prepared a transaction.
            until(world, |_| is_written.get()).await;
            world.with(|world| world.set_rates(machine, Clock::EXACT));
            world.sleep(delay).await;
            world.with(|world| routes.iter().for_each(|&route| world.mend(route, true)));
        });
        await_eviction(&world, me).await;
        writer.attempt(async |it| it.work(Job::Transfer(Style::Pipeline)).await).await;
        is_written.set(true);
        if has_waiter {
            released.set(Some(reader.now()));
            return reader.query("rollback").await;
        }
        let asked = reader.now();
        let again = reader.account(sql(read, [collector])).await?;
        reader.saw(asked, Vec::from_iter(again), false);
        reader.query("rollback").await
    };
    reader.attempt(read_twice).await;
    world.sleep(millis(2100)).await;
}

/// The records of a chain pile up at a sequencer that can't sync, and die with it. The followers' own
/// nodes lose their leases before they can learn of that, and so must say "unknown" of transactions
/// whose answers rest on rows that were never committed.
pub async fn strand_a_chain(world: Handle, mut random: Random) {
    let mut nodes = world.with(|world| world.staying_nodes());
    let Some(sequencer) = world.with(|world| world.oldest_node()) else { return };
    nodes.retain(|&node| node != sequencer);
    if nodes.is_empty() {
        return;
    }
    let is_over = Rc::new(Cell::new(false));
    for _ in 0..FOLLOWERS {
        let (mut client, is_over) =
            (Client::new(world.clone(), random.pick(&nodes)), is_over.clone());
        let job = Job::Transfer(random.pick(&[Style::Function, Style::Pipeline]));
        client.is_patient = true;
        (client.workload.fee_percent, client.workload.increments) = (100, "committing");
        world.spawn(None, async move {
            while !is_over.get() {
                client.attempt(async |client| client.work(job).await).await;
            }
        });
    }

    let (enough, deadline) = (world.with(forwarded_commits) + 10, world.now() + seconds(3));
    while world.with(forwarded_commits) < enough && world.now() < deadline {
        world.sleep(millis(1)).await;
    }
    let mut routes = world.with(|world| cut_from_stores(world, sequencer));
    world.sleep(random.millis(20..=200)).await;
    is_over.set(true);
    world.with(|world| {
        world.crash_node(sequencer);
        nodes.iter().for_each(|&node| routes.extend(cut_from_stores(world, node)));
    });
    world.sleep(seconds(3)).await;
    world.with(|world| routes.iter().for_each(|&route| world.mend(route, true)));
}

fn forwarded_commits(world: &mut World) -> u64 {
    let shards = world.nodes.iter().flat_map(|node| node.shards());
    shards.map(|shard| shard.metrics().forwarded_commits).sum()
}

/// And so from the control plane too.
fn cut_from_stores(world: &mut World, node: usize) -> Vec<Route> {
    let stores = world.places().into_iter().filter(|to| !matches!(to, Place::Node(_)));
    let routes = Vec::from_iter(stores.map(|to| Route { from: Place::Node(node), to }));
    routes.iter().for_each(|&route| world.network.cut(route));
    routes
}
