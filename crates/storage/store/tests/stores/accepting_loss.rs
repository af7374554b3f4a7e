//! An operator gives up only what the command names, and all that the other stores have is taken first.

use tidepool_base::switches::Planted;
use tidepool_store::Party;
use tidepool_store::outlook::{Risk, risk_without};

use crate::cluster::{A, B, C, Cluster, append, image, store_id};
use crate::handovers::{D, expect_all, hand_over, save_on_a_and_b, try_to_read, with_a_successor};
use crate::witnesses::{WITNESSES, is_noticed, lose_two_disks};

fn tell_all(cluster: &mut Cluster, without: &[Party]) {
    for store in cluster.stores() {
        if cluster.machine(store).store.is_some() {
            cluster.accept_loss(store, without);
        }
    }
}

fn give_up_in_a_handover(dead: Party, mishap: impl Fn(&mut Cluster)) -> Cluster {
    let mut cluster = with_a_successor();
    save_on_a_and_b(&mut cluster);
    hand_over(&mut cluster);
    cluster.crash(dead);
    mishap(&mut cluster);
    cluster.heal();
    assert_eq!(try_to_read(&mut cluster), None);
    tell_all(&mut cluster, &[dead]);
    cluster
}

#[test]
fn a_successor_that_does_without_a_peer_copies_from_the_former_holder() {
    for restarted in [A, D] {
        expect_all(&mut give_up_in_a_handover(B, |it| it.boot(restarted)));
    }
    let _bug = Planted::new("excused_boot_skips_former");
    assert_eq!(try_to_read(&mut give_up_in_a_handover(B, |it| it.boot(D))).as_deref(), Some("old"));
}

#[test]
fn so_does_a_peer_that_does_without_the_successor() {
    expect_all(&mut give_up_in_a_handover(D, |it| it.boot_empty(B)));
}

#[test]
fn what_a_successor_has_copied_ahead_is_taken_too() {
    let mut cluster = with_a_successor();
    save_on_a_and_b(&mut cluster);
    cluster.heal();
    cluster.cut(C, &[A, B, D]);
    cluster.boot(D);
    cluster.run(2000);
    [A, B].into_iter().for_each(|store| cluster.boot_empty(store));
    cluster.heal();
    assert_eq!(try_to_read(&mut cluster), None);
    tell_all(&mut cluster, &[]);
    expect_all(&mut cluster);
}

#[test]
fn giving_up_a_store_accepts_no_bad_disks_elsewhere() {
    for are_witnesses_late in [false, true] {
        let mut cluster = Cluster::with(6, 0);
        lose_two_disks(&mut cluster, 200, &WITNESSES);
        cluster.nodes.clear();
        if are_witnesses_late {
            [A, B, C].into_iter().for_each(|store| cluster.cut(store, &WITNESSES));
        }
        [C, WITNESSES[1], WITNESSES[2]].into_iter().for_each(|store| cluster.boot(store));
        cluster.run(2000);
        tell_all(&mut cluster, &WITNESSES[..1]);
        cluster.run(2000);
        assert!(!cluster.status(B).is_ready());
        cluster.heal();
        assert!(is_noticed(&mut cluster) && cluster.status(WITNESSES[1]).is_ready());
        tell_all(&mut cluster, &[]);
        cluster.run_until(|it| [A, B, C].into_iter().all(|store| it.status(store).is_ready()));
    }
}

#[test]
fn a_store_that_was_given_up_and_is_back_is_copied_from() {
    let mut cluster = Cluster::new();
    cluster.save(1, image(0, 1, "old"));
    let old = cluster.snapshot(B);
    cluster.save(1, image(0, 2, "saved"));
    cluster.save(1, append(0, "saved"));
    cluster.run(100);
    cluster.crash(C);
    cluster.boot_empty(A);
    cluster.boot_from(B, old);
    cluster.start(1, image(1, 1, "tells B that it is old"));
    cluster.run(1000);
    cluster.nodes.clear();
    tell_all(&mut cluster, &[C]);
    assert_eq!(try_to_read(&mut cluster), None);
    cluster.boot(C);
    cluster.run(1000);
    tell_all(&mut cluster, &[]);
    cluster.await_ready();
    cluster.crash(C);
    assert_eq!(try_to_read(&mut cluster).as_deref(), Some("saved"));
}

#[test]
fn a_former_holder_with_an_empty_disk_is_named_as_a_risk() {
    let risk = || {
        let mut cluster = with_a_successor();
        save_on_a_and_b(&mut cluster);
        hand_over(&mut cluster);
        cluster.crash(B);
        cluster.boot_empty(A);
        cluster.heal();
        assert_eq!(try_to_read(&mut cluster), None);
        let statuses = [A, B, C, D].map(|store| cluster.status(store));
        risk_without(&cluster.map, &[store_id(B)], |it| statuses.get(usize::from(it.0)))
    };
    assert_eq!(risk(), Risk::Beside(store_id(A)));
    let _bug = Planted::new("former_holder_hides_its_loss");
    assert_eq!(risk(), Risk::Nothing);
}
