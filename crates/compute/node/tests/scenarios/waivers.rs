//! The entries of an index that no one reads are written without claims, and a reader sees them all the same.

use tidepool_base::{Timestamp, TransactionId, TreeId};
use tidepool_cache::Placement;
use tidepool_protocol::{
    EngineError, LockMode, Premise, Reply, Request, RowKey, WaitPolicy, Write,
};

use crate::cluster::{Cluster, commit, key, lock, put, value_of};

const WRITER: u32 = 2;
const READER: u32 = 3;
/// It is home to all pages.
const OWNER: u32 = 4;

fn entry_key(number: u32) -> RowKey {
    RowKey { tree: TreeId::FIRST_UNRESERVED, ..key(number) }
}

fn entry(number: u32, value: i64) -> Write {
    Write { row: entry_key(number), ..put(number, value) }
}

fn start() -> Cluster {
    Cluster::start(OWNER, |config| {
        (config.cache.placement, config.cache.rounds_before_waiver) = (Placement::Operations, 2);
    })
}

/// Returns whether the last claim was waived.
fn write_for_a_while(cluster: &mut Cluster) -> bool {
    for node in [1, WRITER].repeat(4) {
        cluster.commit(node, [entry(0, 0)]);
    }
    cluster.rest();
    let before = cluster.count(|it| it.waived_claims);
    cluster.commit(WRITER, [entry(0, 0)]);
    cluster.count(|it| it.waived_claims) > before
}

fn with_waiver() -> Cluster {
    let mut cluster = start();
    assert!(write_for_a_while(&mut cluster));
    cluster
}

fn start_reading(cluster: &mut Cluster, node: u32, number: u32) -> TransactionId {
    let reader = cluster.begin(node);
    let snapshot = cluster.snapshot(reader);
    cluster.submit(reader, read(number, snapshot));
    reader
}

fn read(number: u32, snapshot: Timestamp) -> Request {
    Request::Read { rows: vec![entry_key(number)], snapshot, is_guess: false }
}

fn value_read(cluster: &mut Cluster, reader: TransactionId) -> Option<i64> {
    let Ok(Reply::Rows(rows)) = cluster.answer(reader) else { panic!("the read has failed") };
    rows[0].as_deref().map(value_of)
}

/// The commit gets its timestamp, and waits for its log.
fn stall_a_commit(cluster: &mut Cluster, write: Write) {
    cluster.stalled_logs = vec![WRITER];
    let writer = cluster.begin(WRITER);
    cluster.submit(writer, commit([write]));
    (0..10).for_each(|_| cluster.step());
}

#[test]
fn a_commit_does_not_wait_for_the_owner_until_someone_reads() {
    let mut cluster = with_waiver();
    cluster.deaf = vec![OWNER];
    cluster.commit(WRITER, [entry(1, 7)]);
    let reader = start_reading(&mut cluster, READER, 1);
    cluster.deaf.clear();
    assert_eq!(value_read(&mut cluster, reader), Some(7));

    let waived = cluster.count(|it| it.waived_claims);
    cluster.commit(WRITER, [entry(2, 7)]);
    assert_eq!(cluster.count(|it| it.waived_claims), waived);
    cluster.end(reader);
    assert!(write_for_a_while(&mut cluster));
}

#[test]
fn a_snapshot_waits_for_an_earlier_commit_through_any_change_of_members() {
    let changes: [fn(&mut Cluster); 4] = [
        |_| {},
        Cluster::start_epoch,
        |cluster| cluster.demote(WRITER),
        |cluster| cluster.start_replacing(&[OWNER], [5]),
    ];
    for change in changes {
        let mut cluster = with_waiver();
        stall_a_commit(&mut cluster, entry(1, 7));
        let reader = cluster.begin(READER);
        let snapshot = cluster.snapshot(reader);
        change(&mut cluster);
        cluster.submit(reader, read(1, snapshot));
        (0..50).for_each(|_| cluster.step());
        cluster.stalled_logs.clear();
        assert_eq!(value_read(&mut cluster, reader), Some(7));
    }
}

#[test]
fn a_commit_that_is_still_locking_at_a_recall_makes_its_claims() {
    let mut cluster = with_waiver();
    cluster.unreadable = Some(key(0).tree);
    let writer = cluster.begin(WRITER);
    cluster.submit(writer, commit([Write { claim: Premise::Absent, ..put(1, 1) }, entry(1, 7)]));
    let early = start_reading(&mut cluster, READER, 1);
    assert_eq!(value_read(&mut cluster, early), None);

    (cluster.unreadable, cluster.stalled_logs) = (None, vec![WRITER]);
    (0..20).for_each(|_| cluster.step());
    let late = start_reading(&mut cluster, READER, 1);
    (0..20).for_each(|_| cluster.step());
    cluster.stalled_logs.clear();
    assert_eq!(value_read(&mut cluster, late), Some(7));
}

#[test]
fn a_reader_does_not_wait_for_a_commit_that_waits_for_its_lock() {
    let mut cluster = with_waiver();
    let (reader, writer) = (cluster.begin(READER), cluster.begin(WRITER));
    cluster.ask(reader, lock(1, LockMode::Update, WaitPolicy::Wait)).unwrap();
    cluster.submit(writer, commit([entry(1, 7), put(1, 1)]));
    cluster.submit(reader, Request::ReadLatest(entry_key(1)));
    assert_eq!(value_read(&mut cluster, reader), None);
    cluster.end(reader);
    assert_eq!(cluster.answer(writer), Ok(Reply::Committed));
}

#[test]
fn nothing_is_waived_while_anyone_may_hold_a_lock_in_the_tree() {
    let mut cluster = start();
    let (holder, rows) = (cluster.begin(READER), vec![entry_key(1)]);
    cluster
        .ask(holder, Request::Lock { rows, mode: LockMode::Update, wait: WaitPolicy::Wait })
        .unwrap();
    assert!(!write_for_a_while(&mut cluster));
    cluster.end(holder);
    assert!(write_for_a_while(&mut cluster));
}

#[test]
fn a_write_that_is_overtaken_by_a_later_one_keeps_its_place_in_the_past() {
    for cache_bytes in [1 << 30, 4 << 10, 256] {
        let mut cluster = Cluster::start(OWNER, |config| {
            let cache = &mut config.cache;
            (cache.placement, cache.rounds_before_waiver) = (Placement::Operations, 2);
            cache.cache_bytes = cache_bytes;
        });
        assert!(write_for_a_while(&mut cluster));
        stall_a_commit(&mut cluster, entry(1, 7));
        let reader = cluster.begin(READER);
        let snapshot = cluster.snapshot(reader);
        cluster.commit(1, [entry(1, 8)]);
        // The page is stored, and pruned or pushed out.
        cluster.commit(1, (0..500).map(|number| put(number, 0)));
        cluster.rest();
        cluster.commit(1, [Write { change: tidepool_base::Change::Delete, ..entry(0, 0) }]);
        cluster.rest();
        cluster.stalled_logs.clear();
        cluster.submit(reader, read(1, snapshot));
        assert_eq!(value_read(&mut cluster, reader), Some(7));
    }
}

#[test]
fn a_recall_reaches_a_claim_behind_a_run_of_inserts_that_is_broken_up() {
    for steps in 0..12 {
        let mut cluster = start();
        cluster.commit(1, [put(501, 0)]);
        assert!(write_for_a_while(&mut cluster));
        let run = (0..500).map(|number| Write { claim: Premise::Absent, ..put(2 * number, 1) });
        let (recaller, writer) = (cluster.begin(WRITER), cluster.begin(WRITER));
        cluster.stalled_logs = vec![WRITER];
        cluster.submit(writer, commit(run.chain([entry(1, 7)])));
        (0..steps).for_each(|_| cluster.step());
        cluster.submit(recaller, Request::ReadLatest(entry_key(2)));
        (0..20).for_each(|_| cluster.step());

        let reader = start_reading(&mut cluster, READER, 1);
        (0..20).for_each(|_| cluster.step());
        cluster.stalled_logs.clear();
        assert_eq!(value_read(&mut cluster, reader), Some(7), "after {steps} steps");
    }
}

#[test]
fn an_entry_for_a_leaf_that_cannot_be_read_is_not_committed_and_holds_up_no_recovery() {
    let mut cluster = Cluster::start(OWNER, |config| {
        (config.cache.placement, config.cache.rounds_before_waiver) = (Placement::Operations, 2);
        config.patience /= 10;
    });
    cluster.commit(1, (0..5000).map(|number| entry(number, 0)));
    (0..2).for_each(|_| cluster.rest());
    cluster.replace(&[OWNER], [5]);
    assert!(write_for_a_while(&mut cluster));

    cluster.unreadable = Some(entry_key(0).tree);
    let writer = cluster.begin(WRITER);
    assert_eq!(cluster.ask(writer, commit([entry(4000, 7)])), Err(EngineError::NO_ANSWER));
    cluster.end(writer);
    cluster.replace(&[READER], []);
    cluster.commit(1, [put(1, 1)]);
}
