//! Appending, trimming, fencing and sealing.

use tidepool_base::Incarnation;
use tidepool_base::storage::{StorageCommand, StorageEvent};
use tidepool_store_client::Lane;

use crate::cluster::{A, B, C, Cluster, Weather, append, image, node};

const LOG: Incarnation = Incarnation(1);

/// Node 1's log holds "saved" everywhere and "doubtful" on store A alone.
fn with_doubtful_append() -> Cluster {
    let mut cluster = Cluster::new();
    cluster.save(1, append(0, "saved"));
    cluster.part_stores();
    cluster.cut(node(1), &[B, C]);
    cluster.start(1, append(1, "doubtful"));
    assert_eq!(cluster.event_within(1, 100), None);
    cluster
}

#[test]
fn appends_survive_a_power_cut_of_every_store() {
    for stores in [1, 3, 6] {
        let mut cluster = Cluster::with(stores, 0);
        cluster.save(1, append(0, "debit"));
        cluster.save(1, append(1, "credit"));
        cluster.stores().into_iter().for_each(|store| cluster.boot(store));
        assert_eq!(cluster.recover(2, 1), ["debit", "credit"]);
    }
}

#[test]
fn two_stores_are_enough_and_one_is_not() {
    let mut cluster = Cluster::new();
    cluster.crash(A);
    cluster.save(1, append(0, "first"));
    cluster.cut(node(1), &[B]);
    cluster.start(1, append(1, "second"));
    assert_eq!(cluster.event_within(1, 3000), None);
    let now = cluster.now;
    assert_eq!(
        cluster.node(1).client.waiting_for(now).unwrap(),
        "no quorum of stores for logs: store 0 does not answer; store 1 does not answer"
    );
    cluster.heal();
    assert_eq!(cluster.event(1), StorageEvent::Durable { end: 2 });
}

#[test]
fn a_store_with_a_gap_acknowledges_at_once() {
    let mut cluster = Cluster::new();
    cluster.part_stores();
    cluster.cut(node(1), &[C]);
    (0..300).for_each(|index| cluster.save(1, append(index, "missed by C")));
    cluster.crash(A);
    cluster.set(node(1), C, Weather::Clear);
    cluster.set(C, node(1), Weather::Clear);
    cluster.save(1, append(300, "needs C"));
    assert_eq!(cluster.recover(2, 1).len(), 301);
}

#[test]
fn an_append_on_one_store_that_was_counted_in_stays_in() {
    let mut cluster = with_doubtful_append();
    cluster.cut(node(2), &[C]);
    assert_eq!(cluster.recover(2, 1), ["saved", "doubtful"]);
    cluster.crash(A);
    assert_eq!(cluster.recover(3, 1), ["saved", "doubtful"]);
}

#[test]
fn an_append_on_one_store_that_was_counted_out_stays_out() {
    let mut cluster = with_doubtful_append();
    cluster.cut(node(2), &[A]);
    assert_eq!(cluster.recover(2, 1), ["saved"]);
    cluster.cut(node(3), &[B]);
    assert_eq!(cluster.recover(3, 1), ["saved"]);
}

#[test]
fn a_sealer_may_die_at_any_step() {
    for steps in 0..16 {
        let mut cluster = with_doubtful_append();
        cluster.cut(node(2), &[C]);
        cluster.start(2, StorageCommand::Seal { log: LOG });
        cluster.run(steps);
        cluster.nodes.remove(&Incarnation(2));

        cluster.cut(node(3), &[A]);
        cluster.cut(node(4), &[B]);
        assert_eq!(cluster.recover(3, 1), cluster.recover(4, 1));
    }
}

#[test]
fn two_dozen_sealers_agree_without_a_duel() {
    let mut cluster = with_doubtful_append();
    let sealers = 2..26;
    for sealer in sealers.clone() {
        cluster.cut(node(sealer), &[[A, B, C][sealer as usize % 3]]);
        cluster.start(sealer, StorageCommand::Seal { log: LOG });
    }
    cluster.run(30);
    let mut logs = Vec::new();
    for sealer in sealers {
        let sealed = cluster.node(sealer).events.pop_front();
        assert_eq!(sealed, Some(StorageEvent::Sealed { log: LOG }));
        logs.push(cluster.recover(sealer, 1));
    }
    logs.dedup();
    assert_eq!(logs.len(), 1);
}

#[test]
fn a_fenced_node_can_neither_append_nor_trim_nor_write() {
    for late in [append(1, "late"), StorageCommand::Trim { before: 1 }, image(0, 2, "late")] {
        let mut cluster = Cluster::new();
        cluster.save(1, append(0, "saved"));
        cluster.save(1, image(0, 1, "saved"));
        assert_eq!(cluster.recover(2, 1), ["saved"]);
        cluster.boot_empty(A);
        cluster.await_ready();

        assert_eq!(cluster.ask(1, late), StorageEvent::Fenced);
        assert_eq!(cluster.recover(3, 1), ["saved"]);
        assert_eq!(cluster.read(3, 0), "saved");
    }
}

#[test]
fn a_deleted_log_is_empty_and_its_fence_stays() {
    let mut cluster = Cluster::new();
    cluster.save(1, append(0, "retired"));
    assert_eq!(cluster.recover(2, 1), ["retired"]);
    cluster.start(3, StorageCommand::DeleteLog { log: LOG });
    cluster.run(10);
    cluster.stores().into_iter().for_each(|store| cluster.boot(store));

    assert!(cluster.recover(2, 1).is_empty());
    assert!(cluster.recover(4, 1).is_empty());
    assert_eq!(cluster.ask(1, append(1, "late")), StorageEvent::Fenced);
}

#[test]
fn trimming_frees_the_disk_even_beside_idle_logs() {
    let mut cluster = Cluster::new();
    let entry = "x".repeat(1000);
    for index in 0..2000 {
        cluster.save(1, append(index, &entry));
        cluster.start(1, StorageCommand::Trim { before: index });
        if index % 10 == 0 {
            cluster.save(2, append(index / 10, "never trimmed"));
        }
        assert!(cluster.disk(A, Lane::Log).platter().size_bytes() < 250_000);
    }
    // Or the last trim would still be on its way, and race with the seal.
    cluster.run(10);
    cluster.stores().into_iter().for_each(|store| cluster.boot(store));
    assert_eq!(cluster.recover(3, 1), [entry]);
    assert_eq!(cluster.recover(3, 2).len(), 200);
}

/// After the first, the client asks only two of the stores at once.
#[test]
fn a_quorum_confirms_whichever_store_is_cut_off_until_the_log_is_sealed() {
    let mut cluster = Cluster::new();
    for store in cluster.stores() {
        assert_eq!(cluster.ask(1, StorageCommand::Confirm), StorageEvent::Confirmed);
        cluster.cut(node(1), &[store]);
        assert_eq!(cluster.ask(1, StorageCommand::Confirm), StorageEvent::Confirmed);
        cluster.heal();
    }
    cluster.recover(2, 1);
    assert_eq!(cluster.ask(1, StorageCommand::Confirm), StorageEvent::Fenced);
}

#[test]
fn the_logs_thread_leaves_its_syncs_to_another_only_while_confirmations_come() {
    let expects_calls = |cluster: &mut Cluster| {
        let store = cluster.machine(A).store.as_mut().unwrap();
        store.replica(Lane::Log).expects_calls_without_sync()
    };
    let mut cluster = Cluster::new();
    cluster.save(1, append(0, "first"));
    assert!(!expects_calls(&mut cluster));
    cluster.start(1, StorageCommand::Confirm);
    cluster.run_until(expects_calls);
    cluster.run(100);
    assert!(!expects_calls(&mut cluster));
}
