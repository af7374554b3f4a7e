//! A disk that lacks something must not pass for whole, if anyone can tell.

use tidepool_base::StoreId;
use tidepool_store::{Condition, FileId};
use tidepool_store_client::Lane;

use crate::catching_up::save_without_c;
use crate::cluster::{A, B, C, Cluster, append, image, node};
use crate::memory_disk::Platter;

fn is_bereft(condition: &Condition) -> bool {
    matches!(condition, Condition::Bereft { .. })
}

/// Several segments in each lane.
fn fill_segments(cluster: &mut Cluster) {
    let filler = "x".repeat(3000);
    for index in 0..40 {
        cluster.save(1, append(index, &filler));
        cluster.save(1, image(index, 1, &filler));
    }
}

type Damage = fn(&mut Platter, FileId);
const MISSING: Damage = |platter, file| drop(platter.files.remove(&file));
const ZEROED: Damage = |platter, file| platter.files.get_mut(&file).unwrap().fill(0);
const SHORTENED: Damage = |platter, file| {
    let bytes = platter.files.get_mut(&file).unwrap();
    bytes.truncate(bytes.len() - 16);
};

/// No peer knows better, so its own files must show it.
fn lone_store_notices(lane: Lane, damage: Damage, from_newest: usize) -> bool {
    let mut cluster = Cluster::with(1, 0);
    fill_segments(&mut cluster);
    cluster.nodes.clear();
    cluster.boot(A);
    cluster.await_ready();
    cluster.crash(A);
    let disk = cluster.disk(A, lane);
    let file = *disk.platter().files.keys().nth_back(from_newest).unwrap();
    damage(&mut disk.platter(), file);
    // What the first boot writes must not hide it from the second.
    for _ in 0..2 {
        cluster.boot(A);
        cluster.run(200);
    }
    is_bereft(cluster.status(A).conditions()[lane as usize])
}

#[test]
fn a_closed_segment_that_is_missing_or_shortened_is_damage() {
    for lane in Lane::ALL {
        assert!(!lone_store_notices(lane, |_, _| {}, 1));
        for (number, damage) in [MISSING, ZEROED, SHORTENED].into_iter().enumerate() {
            assert!(lone_store_notices(lane, damage, 1), "damage {number} to {lane}");
        }
    }
}

#[test]
fn so_is_a_newest_segment_that_is_gone() {
    for lane in Lane::ALL {
        assert!(lone_store_notices(lane, MISSING, 0) && lone_store_notices(lane, ZEROED, 0));
    }
}

#[test]
fn a_store_does_not_boot_without_a_dead_peer_on_its_own_word() {
    let mut cluster = Cluster::new();
    save_without_c(&mut cluster);
    cluster.nodes.clear();
    // C can't get the entry from B, so only B comes to stand in for A.
    cluster.crash(A);
    cluster.disk(B, Lane::Log).platter().spoil(b"saved");
    cluster.run(4000);
    cluster.refuse_calls(A, true);
    cluster.heal();
    cluster.run(1000);
    assert_eq!(cluster.status(B).logs.stands_in_for, [StoreId(0)]);
    assert_eq!(cluster.status(C).logs.stands_in_for, []);

    cluster.boot(B);
    cluster.run(2000);
    assert_eq!(cluster.status(B).logs.condition, Condition::WaitingFor(StoreId(0)));
}

#[test]
fn two_bad_disks_wait_if_the_third_store_has_heard_more() {
    let mut cluster = Cluster::new();
    cluster.run(1000);
    let old = cluster.snapshot(B);
    cluster.save(2, append(0, "on all three"));
    cluster.save(2, image(1, 1, "on all three"));
    cluster.run(2000);
    save_without_c(&mut cluster);
    cluster.nodes.clear();
    [A, B, C].into_iter().for_each(|store| cluster.crash(store));
    cluster.heal();
    cluster.boot_empty(A);
    cluster.boot_from(B, old);
    cluster.boot(C);
    cluster.run(3000);
    assert!(cluster.status(B).conditions().into_iter().all(is_bereft));

    cluster.accept_loss(A, &[]);
    cluster.await_ready();
    assert_eq!(cluster.read(3, 1), "on all three");
}

#[test]
fn two_bad_disks_wait_if_only_a_node_has_heard_more() {
    for is_second_empty in [true, false] {
        let mut cluster = Cluster::new();
        cluster.run(1000);
        let [first, second] = [B, A].map(|store| cluster.snapshot(store));
        save_without_c(&mut cluster);
        [A, B].into_iter().for_each(|store| cluster.crash(store));
        cluster.run(1000);
        cluster.heal();
        cluster.cut(node(1), &[C]);
        cluster.boot_from(A, if is_second_empty { Default::default() } else { second });
        cluster.boot_from(B, first);
        cluster.run(3000);
        assert!(cluster.status(B).conditions().into_iter().all(is_bereft));
    }
}

/// The limit of promise 6. These three disks are also what a power cut at the snapshot, and one lost disk,
/// would have left, and from that the cluster must start. One bad disk alone loses nothing.
#[test]
fn two_bad_disks_pass_for_an_earlier_power_cut_if_no_survivor_has_heard_more() {
    for (is_one_lost, is_one_old) in [(true, false), (false, true), (true, true)] {
        let mut cluster = Cluster::new();
        cluster.save(2, append(0, "on all three"));
        cluster.run(2000);
        cluster.crash(C);
        let old = cluster.snapshot(B);
        cluster.save(1, append(0, "on two"));
        cluster.nodes.clear();
        [A, B].into_iter().for_each(|store| cluster.crash(store));
        let [first, second] = [A, B].map(|store| cluster.snapshot(store));
        cluster.boot_from(A, if is_one_lost { Default::default() } else { first });
        cluster.boot_from(B, if is_one_old { old } else { second });
        cluster.boot(C);
        cluster.await_ready();
        assert_eq!(cluster.recover(3, 2), ["on all three"]);
        let later = if is_one_lost && is_one_old { &[][..] } else { &["on two"] };
        assert_eq!(cluster.recover(3, 1), later);
    }
}

#[test]
fn idle_stores_do_not_keep_each_other_writing() {
    let mut cluster = Cluster::new();
    fill_segments(&mut cluster);
    cluster.run(5000);
    let syncs = |cluster: &mut Cluster| {
        let status = cluster.status(A);
        status.logs.counters.syncs + status.pages.counters.syncs
    };
    let before = syncs(&mut cluster);
    cluster.run(5000);
    assert_eq!(syncs(&mut cluster), before);
}
