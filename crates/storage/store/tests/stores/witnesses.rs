//! An old disk beside a lost one, when only someone outside their group can tell.

use tidepool_base::switches::Planted;
use tidepool_base::{Incarnation, StoreId};
use tidepool_store::{Condition, Party};
use tidepool_store_client::{Config, Heard, QuorumClient};

use crate::cluster::{A, B, C, Cluster, append, node};

pub const WITNESSES: [Party; 3] =
    [Party::Store(StoreId(3)), Party::Store(StoreId(4)), Party::Store(StoreId(5))];

/// C is down while node 2 appends for so many milliseconds. Then all of `stopping` lose power, A's disk is
/// lost, and B's is put back. None is booted but those two, which can't get far without C.
pub fn lose_two_disks(cluster: &mut Cluster, milliseconds: u64, stopping: &[Party]) {
    cluster.run(1000);
    cluster.crash(C);
    let old = cluster.snapshot(B);
    for index in 0..milliseconds / 10 {
        cluster.start(2, append(index, "on two"));
        cluster.run(10);
    }
    stopping.iter().for_each(|store| cluster.crash(*store));
    cluster.boot_empty(A);
    cluster.boot_from(B, old);
}

pub fn is_noticed(cluster: &mut Cluster) -> bool {
    cluster.run(3000);
    matches!(cluster.status(B).logs.condition, Condition::Bereft { .. })
}

fn is_noticed_after_a_power_cut(mut cluster: Cluster, milliseconds: u64) -> bool {
    let stores = cluster.stores();
    lose_two_disks(&mut cluster, milliseconds, &stores);
    cluster.nodes.clear();
    stores[2..].iter().for_each(|store| cluster.boot(*store));
    is_noticed(&mut cluster)
}

#[test]
fn another_group_notices_the_loss_of_a_tenth_of_a_second() {
    for seed in 0..20 {
        let mut cluster = Cluster::with(6, seed);
        cluster.run(7 * seed);
        assert!(is_noticed_after_a_power_cut(cluster, 120), "seed {seed}");
    }
    let _bug = Planted::new("witness_ignored");
    assert!(!is_noticed_after_a_power_cut(Cluster::with(6, 0), 1000));
}

#[test]
fn so_does_a_group_that_was_added() {
    let mut cluster = Cluster::new();
    (0..3).for_each(|_| _ = cluster.add_store(None));
    cluster.await_balance();
    cluster.leader = None;
    assert!(is_noticed_after_a_power_cut(cluster, 120));
}

#[test]
fn witnesses_that_start_late_are_waited_for() {
    let is_noticed_late = || {
        let mut cluster = Cluster::with(6, 0);
        lose_two_disks(&mut cluster, 200, &WITNESSES);
        cluster.nodes.clear();
        cluster.boot(C);
        cluster.run(5000);
        let waits = cluster.status(B).logs.condition == Condition::WaitingFor(StoreId(3));
        WITNESSES[1..].iter().for_each(|store| cluster.boot(*store));
        is_noticed(&mut cluster) && waits
    };
    assert!(is_noticed_late());
    let _bug = Planted::new("witness_not_awaited");
    assert!(!is_noticed_late());
}

#[test]
fn a_witness_remembers_through_the_turnover_of_its_segments() {
    let mut cluster = Cluster::with(6, 0);
    cluster.run(1000);
    cluster.crash(C);
    let old = cluster.snapshot(B);
    cluster.save(2, append(0, "on two"));
    cluster.run(200);
    [A, B].into_iter().for_each(|store| cluster.crash(store));
    cluster.nodes.clear();
    let before = cluster.snapshot(WITNESSES[0])[0].files.clone();
    for _ in 0..5 {
        WITNESSES.into_iter().for_each(|store| cluster.boot(store));
        cluster.run(1000);
    }
    let after = cluster.snapshot(WITNESSES[0])[0].files.clone();
    assert!(before.keys().all(|file| !after.contains_key(file)));
    WITNESSES.into_iter().for_each(|store| cluster.boot(store));
    cluster.boot(C);
    cluster.boot_empty(A);
    cluster.boot_from(B, old);
    assert!(is_noticed(&mut cluster));
}

#[test]
fn an_accepted_loss_is_not_held_against_later_boots() {
    let mut cluster = Cluster::with(6, 0);
    cluster.run(1000);
    let old = [A, B, C].map(|store| (store, cluster.snapshot(store)));
    for _ in 0..3 {
        [A, B, C].into_iter().for_each(|store| cluster.boot(store));
        cluster.await_ready();
        cluster.run(200);
    }
    old.into_iter().for_each(|(store, disks)| cluster.boot_from(store, disks));
    assert!(is_noticed(&mut cluster));
    [A, B, C].into_iter().for_each(|store| cluster.accept_loss(store, &[]));
    cluster.await_ready();
    cluster.stores().into_iter().for_each(|store| cluster.boot(store));
    cluster.await_ready();
}

#[test]
fn a_witness_lets_no_store_boot_without_its_peer() {
    let mut cluster = Cluster::with(6, 0);
    cluster.save(2, append(0, "saved"));
    cluster.run(1000);
    cluster.crash(A);
    cluster.boot(B);
    cluster.run(20_000);
    assert_eq!(cluster.status(B).logs.condition, Condition::WaitingFor(StoreId(0)));
}

#[test]
fn a_node_is_a_witness_in_its_next_incarnation_too() {
    for inherits in [true, false] {
        let mut cluster = Cluster::new();
        cluster.run(1000);
        cluster.crash(C);
        let old = cluster.snapshot(B);
        cluster.save(2, append(0, "on two"));
        let heard = cluster.nodes.pop_first().unwrap().1.client.heard();
        let heard = if inherits { heard } else { Heard::default() };
        cluster.node(3).client =
            QuorumClient::new(Config::default(), Incarnation(3), heard, cluster.now);
        cluster.boot_empty(A);
        cluster.boot_from(B, old);
        cluster.boot(C);
        cluster.cut(node(3), &[A, C]);
        assert_eq!(is_noticed(&mut cluster), inherits);
    }
}

#[test]
fn idle_witnesses_do_not_keep_each_other_writing() {
    let mut cluster = Cluster::with(9, 0);
    cluster.save(2, append(0, "saved"));
    cluster.run(5000);
    let syncs = |cluster: &mut Cluster| -> u64 {
        let statuses = cluster.stores().into_iter().map(|store| cluster.status(store));
        statuses.map(|it| it.logs.counters.syncs + it.pages.counters.syncs).sum()
    };
    let before = syncs(&mut cluster);
    cluster.run(5000);
    assert_eq!(syncs(&mut cluster), before);
}
