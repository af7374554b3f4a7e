//! Intents at their owners: as locks, as rows, and through the loss of nodes.

use std::sync::Arc;

use tidepool_base::storage::Urgency;
use tidepool_base::{Change, Edit, Field, Increment, KeyRange, Row, TransactionId, TreeId};
use tidepool_protocol::intent::{Covered, Intent, Step, Uncommitted, Undone, WriterId};
use tidepool_protocol::{
    EngineError, LockMode, Premise, Reply, Request, RowKey, Scan, WaitPolicy, Write,
};

use crate::cluster::{Answer, Cluster, TREE, commit, delete, key, lock, put, scan, value_of};
use crate::handover::pages_travel;

pub const WRITER: WriterId = WriterId(77);

/// Rows 1 and 2 hold their numbers. Node 4 is home to all pages, and then node 3.
pub fn start() -> Cluster {
    let mut cluster = Cluster::start(4, |_| {});
    cluster.commit(1, [put(1, 1), put(2, 2)]);
    cluster.rest();
    cluster
}

pub fn begin_large(cluster: &mut Cluster, node: u32) -> TransactionId {
    let (large, rows) = (cluster.begin(node), vec![WRITER.outcome_key()]);
    cluster
        .ask(large, Request::Lock { rows, mode: WriterId::AT_WORK, wait: WaitPolicy::Wait })
        .unwrap();
    large
}

pub fn batch(
    writer: TransactionId,
    step: Step,
    writes: impl IntoIterator<Item = Write>,
) -> Request {
    let intend = |write: Write| {
        let row = if let Change::Put(row) = &write.change { Some(&row[..]) } else { None };
        let (mode, versions, marks) =
            (LockMode::NoKeyUpdate, [(step, row)].into(), Default::default());
        let intent = Intent { writer: WRITER, mode, is_whole: false, versions, marks }.encode();
        Write { change: Change::Put(intent), ..write }
    };
    Request::Spill { writer, writes: writes.into_iter().map(intend).collect() }
}

pub fn spill(
    cluster: &mut Cluster,
    large: TransactionId,
    step: Step,
    writes: impl IntoIterator<Item = Write>,
) {
    let carrier = cluster.begin(large.node.0);
    assert_eq!(cluster.ask(carrier, batch(large, step, writes)), Ok(Reply::Committed));
    cluster.end(carrier);
}

pub fn finish(cluster: &mut Cluster, large: TransactionId, undone: &Undone) {
    let outcome = Write {
        row: WRITER.outcome_key(),
        change: Change::Put(undone.encode()),
        claim: Premise::Held,
    };
    assert_eq!(cluster.ask(large, commit([outcome])), Ok(Reply::Committed));
    cluster.end(large);
}

pub fn locked_value(answer: Answer) -> Option<i64> {
    let Ok(Reply::Locked(rows)) = answer else { panic!("{answer:?} to a lock") };
    rows[0].as_ref()?.row.as_deref().map(value_of)
}

fn add(number: u32, amount: i64) -> Write {
    let increment = Increment {
        edits: [Edit::Add { column: 0, amount: amount.into() }].into(),
        guards: Vec::new(),
    };
    Write {
        row: key(number),
        change: Change::Edit(increment.edits.clone()),
        claim: Premise::escrow(increment),
    }
}

fn head(cluster: &mut Cluster) -> Vec<i64> {
    let (taker, range, mode) = (cluster.begin(1), KeyRange::default(), LockMode::ForUpdate);
    let answer = cluster.ask(
        taker,
        Request::LockFirst {
            tree: TREE,
            range,
            mode,
            count: 1,
            pick: tidepool_protocol::Pick::Any,
            snapshot: tidepool_base::Timestamp::MAX,
        },
    );
    cluster.ask(taker, Request::LetGo).unwrap();
    let Ok(Reply::Taken(tidepool_protocol::Taken { rows, .. })) = answer else {
        panic!("{answer:?} to a taker")
    };
    rows.iter().map(|(_, row)| value_of(row)).collect()
}

#[test]
fn an_intent_is_a_lock_exactly_until_its_writer_ends() {
    for commits in [false, true] {
        let mut cluster = start();
        let (large, other) = (begin_large(&mut cluster, 2), cluster.begin(1));
        spill(&mut cluster, large, 0, [put(1, 10)]);
        let try_lock = || lock(1, LockMode::ForUpdate, WaitPolicy::Fail);
        assert_eq!(cluster.ask(other, try_lock()), Err(EngineError::WouldWait));
        assert_eq!(
            locked_value(cluster.ask(other, lock(1, LockMode::KeyShare, WaitPolicy::Peek))),
            Some(1)
        );
        assert_eq!(head(&mut cluster), [2]);
        match commits {
            true => finish(&mut cluster, large, &Undone::default()),
            false => drop(cluster.ask(large, Request::LetGo)),
        }
        let expected = if commits { 10 } else { 1 };
        assert_eq!(head(&mut cluster), [expected]);
        assert_eq!(locked_value(cluster.ask(other, try_lock())), Some(expected));
    }
}

#[test]
fn waiters_keep_their_order_as_a_lock_becomes_an_intent_and_its_writer_passes_them() {
    let mut cluster = start();
    let (large, first, second) = (begin_large(&mut cluster, 2), cluster.begin(1), cluster.begin(3));
    let wait = || lock(1, LockMode::NoKeyUpdate, WaitPolicy::Wait);
    cluster.ask(large, wait()).unwrap();
    cluster.submit(first, wait());
    cluster.rest();
    spill(&mut cluster, large, 0, [put(1, 10)]);
    cluster.submit(second, wait());
    cluster.rest();
    let Ok(Reply::Locked(own)) = cluster.ask(large, lock(1, LockMode::Update, WaitPolicy::Fail))
    else {
        panic!("the writer had to wait");
    };
    assert!(own[0].as_ref().and_then(|it| Covered::decode(it.row.as_ref()?)).is_some());
    spill(&mut cluster, large, 1, [put(1, 20)]);
    finish(&mut cluster, large, &Undone::default());
    assert_eq!(locked_value(cluster.answer(first)), Some(20));
    cluster.ask(first, commit([put(1, 21)])).unwrap();
    assert_eq!(locked_value(cluster.answer(second)), Some(21));
}

#[test]
fn the_death_of_a_writer_frees_its_rows_and_that_of_their_owner_does_not() {
    let mut cluster = start();
    let (large, other) = (begin_large(&mut cluster, 2), cluster.begin(1));
    spill(&mut cluster, large, 0, [put(1, 10)]);
    cluster.replace(&[4], []);
    assert_eq!(
        cluster.ask(other, lock(1, LockMode::Share, WaitPolicy::Fail)),
        Err(EngineError::WouldWait)
    );
    cluster.submit(other, lock(1, LockMode::Share, WaitPolicy::Wait));
    cluster.rest();
    cluster.replace(&[2], []);
    assert_eq!(locked_value(cluster.answer(other)), Some(1));
}

#[test]
fn intents_that_left_unsaved_with_their_page_are_replayed() {
    let mut cluster = pages_travel();
    let (large, other) = (begin_large(&mut cluster, 1), cluster.begin(2));
    spill(&mut cluster, large, 0, [put(1, 10), put(2, 20)]);
    cluster.rest();
    spill(&mut cluster, large, 1, [put(3, 30)]);
    cluster.ask(other, lock(9, LockMode::Update, WaitPolicy::Wait)).unwrap();
    (0..3).for_each(|_| cluster.rest());
    assert_eq!(cluster.owner_of_first_leaf(), 2);
    cluster.replace(&[2], []);
    finish(&mut cluster, large, &Undone::default());
    assert_eq!(cluster.scan(1), [10, 20, 30]);
}

/// The resolution is in no log, and is lost with its page. The increment is replayed onto the row from before.
#[test]
fn a_lost_resolution_is_made_again_beneath_later_commits() {
    let mut cluster = start();
    let (large, reader) = (begin_large(&mut cluster, 2), cluster.begin(1));
    spill(&mut cluster, large, 0, [put(1, 10), delete(2), put(3, 30)]);
    cluster.rest();
    let before = cluster.snapshot(reader);
    finish(&mut cluster, large, &Undone::default());
    let between = cluster.snapshot(reader);
    cluster.commit(1, [add(1, 1), add(3, 1), delete(4)]);
    cluster.unreadable = Some(WRITER.outcome_key().tree);
    cluster.start_replacing(&[4], []);
    (0..20).for_each(|_| cluster.step());
    cluster.unreadable = None;
    cluster.rest();
    for (snapshot, expected) in [(before, [1, 2]), (between, [10, 30])] {
        let answer = cluster.ask(reader, Request::Scan(scan(KeyRange::default(), snapshot)));
        let Ok(Reply::Scanned { rows, .. }) = answer else { panic!("{answer:?} to a scan") };
        assert_eq!(Vec::from_iter(rows.iter().map(|(_, row)| value_of(row))), expected);
    }
    assert_eq!(cluster.scan(1), [11, 31]);
}

/// The first worker is given up for dead, and its steps with it, but goes on writing before and after the commit.
#[test]
fn workers_on_other_nodes_write_under_one_outcome_and_none_counts_twice() {
    let mut cluster = start();
    let (leader, slow, second) = (begin_large(&mut cluster, 1), cluster.begin(2), cluster.begin(3));
    let mut undone = Undone::default();
    spill(&mut cluster, slow, 100, [put(1, -1), put(3, -1)]);
    undone.add(100..200);
    spill(&mut cluster, second, 200, [put(1, 10), put(2, 20)]);
    spill(&mut cluster, slow, 101, [put(2, -1)]);
    assert_eq!(cluster.scan(1), [1, 2]);
    finish(&mut cluster, leader, &undone);
    assert_eq!(cluster.scan(1), [10, 20]);
    spill(&mut cluster, slow, 102, [put(1, -1)]);
    cluster.replace(&[2, 3, 4], []);
    assert_eq!(cluster.scan(1), [10, 20]);
}

#[test]
fn a_backup_gets_the_intents_of_its_snapshot_or_is_told_that_they_have_gone() {
    let mut cluster = start();
    let (large, backup) = (begin_large(&mut cluster, 2), cluster.begin(1));
    spill(&mut cluster, large, 0, [put(3, 30)]);
    let snapshot = cluster.snapshot(backup);
    spill(&mut cluster, large, 1, [put(1, 10)]);
    let read = || {
        Request::Scan(Scan {
            uncommitted: Some(Arc::new(Uncommitted::All)),
            ..scan(KeyRange::default(), snapshot)
        })
    };
    let Ok(Reply::Scanned { rows, .. }) = cluster.ask(backup, read()) else { panic!("it failed") };
    assert_eq!(
        Vec::from_iter(rows.iter().map(|(_, row)| Covered::decode(row).is_some())),
        [false, false, true]
    );
    finish(&mut cluster, large, &Undone::default());
    assert_eq!(cluster.scan(1), [10, 2, 30]);
    cluster.rest();
    cluster.replace(&[4], []);
    assert_eq!(cluster.ask(backup, read()), Err(EngineError::SnapshotTooOld));
}

/// A batch may be what has filled the stores, and a recovery must get by without room for its pages.
#[test]
fn pages_with_intents_are_read_without_a_write_and_go_once_they_are_resolved() {
    let mut cluster = Cluster::start(4, |config| config.cache.page_bytes = 512);
    let large = begin_large(&mut cluster, 2);
    spill(&mut cluster, large, 0, (0..500).map(|number| put(number, 1)));
    cluster.rest();
    cluster.replace(&[4], []);
    let (leaves, writes) = (cluster.stored_leaves_and_bequests().0, cluster.page_writes.len());
    assert!(cluster.scan(1).is_empty() && leaves > 20);
    assert_eq!(cluster.page_writes.len(), writes);
    finish(&mut cluster, large, &Undone::everything());
    (0..8).for_each(|_| cluster.rest());
    assert!(cluster.stored_leaves_and_bequests().0 < 5);
}

#[test]
fn a_batch_waits_while_wide_pages_leave_the_cache_more_slowly_than_they_come() {
    let mut cluster = Cluster::start(1, |config| config.cache.cache_bytes = 1 << 20);
    cluster.least_urgency = Urgency::Awaited;
    let change = Change::Put(Row::from_iter([Field::Bytes(&vec![0; 2 << 20])]));
    // A tree for each, so that no one waits for a split.
    for tree in (2..8).map(TreeId) {
        let row = RowKey { tree, ..key(1) };
        cluster.commit(1, [Write { row, change: change.clone(), claim: Premise::Any }]);
    }
    cluster.rest();

    let (large, carrier) = (begin_large(&mut cluster, 1), cluster.begin(1));
    cluster.submit(carrier, batch(large, 1, [put(1, 1)]));
    cluster.rest();
    let now = cluster.now;
    assert_eq!(cluster.node(1).take_reply(now, carrier), None);
    cluster.least_urgency = Urgency::Routine;
    assert_eq!(cluster.answer(carrier), Ok(Reply::Committed));
}

#[test]
fn a_writer_that_begins_again_under_a_new_name_gets_its_own_intents_back() {
    let mut cluster = start();
    let large = cluster.begin(1);
    for writer in [WriterId(76), WRITER] {
        let (rows, mode) = (vec![writer.outcome_key()], WriterId::AT_WORK);
        cluster.ask(large, Request::Lock { rows, mode, wait: WaitPolicy::Wait }).unwrap();
    }
    spill(&mut cluster, large, 1, [put(1, 7)]);
    let answer = cluster.ask(large, lock(1, LockMode::NoKeyUpdate, WaitPolicy::Wait));
    let Ok(Reply::Locked(rows)) = answer else { panic!("{answer:?} to a lock") };
    let found = rows[0].as_ref().and_then(|it| it.row.as_deref()).unwrap();
    let own = tidepool_protocol::intent::Covered::decode(found).expect("it comes with the intent");
    assert_eq!(own.intents[0].versions[0].1.map(value_of), Some(7));
}
