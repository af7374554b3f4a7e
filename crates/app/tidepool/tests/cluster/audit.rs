//! Clients on every node are recorded through faults, and the record must keep every promise.
//! `journal/audits/` has longer campaigns, with every fault in every placement mode.

use tidepool_blackbox::Fault::{self, *};
use tidepool_blackbox::{Campaign, Load, Plan, Shape, check, figures};
use tidepool_testbed::Ports;

fn audit(placement: &str, cache_mib: u32, journal_clients: usize, faults: &[Fault]) {
    audit_beside(&Plan::default(), placement, cache_mib, journal_clients, 0, faults);
}

fn audit_beside(
    plan: &Plan,
    placement: &str,
    cache_mib: u32,
    journal_clients: usize,
    retire_seconds: u16,
    faults: &[Fault],
) {
    let (ports, mut scratch) = (Ports::reserve(), tempfile::tempdir().unwrap());
    let small = Shape::new(crate::TIDEPOOL.as_ref(), &scratch.path().join("cluster"));
    let shape = Shape {
        port: ports.first,
        placement: placement.to_owned(),
        cache_mib,
        retire_seconds,
        ..small
    };
    let load = Load {
        clients: 3,
        rate: 300,
        seed: 1,
        schema_changes: false,
        fast_path: false,
        archived_rows: 0,
        journal_clients,
        sweeps: journal_clients > 0,
        spellings: None,
        indexed_balances: false,
        bank: Default::default(),
    };
    scratch.disable_cleanup(true);
    println!("if this fails, the logs and the history stay in {}", shape.dir.display());
    let history = Campaign::run(&shape, &load, plan, faults).unwrap();
    history.save(&shape.dir.join("history.jsonl")).unwrap();
    println!("{}", figures(&history));
    let violations = check(&history);
    assert!(violations.is_empty(), "{:#?}", &violations[..violations.len().min(10)]);
    scratch.disable_cleanup(false);
}

#[test]
fn nodes_die_pause_and_leave() {
    audit("adaptive", 64, 0, &[LeaveOldest, KillOldest, PauseNode, KillInRecovery, KillAllNodes]);
}

#[test]
fn nodes_serve_on_before_they_leave() {
    let faults = [LeaveOldest, KillDuringLeave, LeaveAllNodes];
    audit_beside(&Plan::default(), "adaptive", 64, 0, 5, &faults);
}

#[test]
fn nodes_are_cut_off() {
    audit("pages", 1, 0, &[CutOldestFromAll, CutFromPeers, CutFromStores, CutIncoming]);
}

#[test]
fn stores_fail() {
    let faults = [PauseStore, FlipBits, RollBackStore, LagThenWipe, KillTwoStores, KillEverything];
    audit("operations", 1, 0, &faults);
}

#[test]
fn the_sequencer_fails_under_chains_and_a_big_transaction() {
    audit("adaptive", 64, 8, &[KillOldest, StutterOldest, CutOldestFromAll, KillEverything]);
}

#[test]
fn the_change_feed_misses_nothing() {
    let faults = [LeaveOldest, KillInRecovery, CutFromPeers, KillEverything];
    audit_beside(&Plan { feed: true, ..Plan::default() }, "adaptive", 1, 4, 0, &faults);
}
