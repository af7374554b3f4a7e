//! What a busy shard does to save frames and appends, and that no one waits long for it.

use tidepool_base::TransactionId;
use tidepool_base::switches::Marks;
use tidepool_protocol::{LockMode, Premise, Reply, Request, RowKey, WaitPolicy, Write};

use crate::cluster::{Cluster, commit, key, lock, put};

const OWNER: u32 = 5;
const BUSY: u32 = 2;

fn start() -> Cluster {
    let mut cluster = Cluster::start(5, |config| {
        config.cache.placement = tidepool_cache::Placement::Operations;
    });
    cluster.commit(1, (0..4).map(|row| put(row, 10)));
    cluster.rest();
    assert_eq!(cluster.owner_of_first_leaf(), OWNER);
    cluster
}

/// It lasts for a dozen steps.
fn make_busy(cluster: &mut Cluster) {
    let reader = cluster.begin(BUSY);
    let rows: Vec<RowKey> = (0..2000).map(key).collect();
    cluster.ask(reader, Request::Glimpse(rows)).unwrap();
    cluster.end(reader);
    cluster.step();
}

fn open_with_row(cluster: &mut Cluster) -> TransactionId {
    let writer = cluster.begin(BUSY);
    cluster.ask(writer, lock(0, LockMode::Update, WaitPolicy::Wait)).unwrap();
    writer
}

fn write_row(cluster: &mut Cluster, writer: TransactionId, value: i64) {
    make_busy(cluster);
    let write = Write { claim: Premise::Held, ..put(0, value) };
    assert_eq!(cluster.ask(writer, commit([write])), Ok(Reply::Committed));
    cluster.end(writer);
}

#[test]
fn an_install_that_no_one_waits_for_takes_no_frame_of_its_own() {
    let mut cluster = start();
    cluster.commit(BUSY, [put(1, 1)]);
    assert!(cluster.node(BUSY).wants_flush());
    let writer = open_with_row(&mut cluster);
    write_row(&mut cluster, writer, 11);
    assert!(!cluster.node(BUSY).wants_flush());
    assert_eq!(cluster.read_latest(3, 0), Some(11));
}

#[test]
fn a_waiter_is_not_delayed_by_that() {
    let mut cluster = start();
    let (writer, waiter) = (open_with_row(&mut cluster), cluster.begin(3));
    cluster.submit(waiter, lock(0, LockMode::Update, WaitPolicy::Wait));
    cluster.rest();
    write_row(&mut cluster, writer, 11);
    assert!(cluster.node(BUSY).wants_flush());
    let committed = cluster.steps;
    cluster.answer(waiter).unwrap();
    assert_eq!(cluster.steps - committed, 2);
}

#[test]
fn a_commit_shares_the_log_of_the_sequencer_only_while_its_shard_is_busy() {
    let mut cluster = start();
    cluster.commit(BUSY, [put(1, 1)]);
    assert_eq!(cluster.node(BUSY).metrics().log_appends, 1);
    let writer = open_with_row(&mut cluster);
    write_row(&mut cluster, writer, 11);
    let metrics = cluster.node(BUSY).metrics();
    assert_eq!((metrics.log_appends, metrics.forwarded_commits), (1, 1));
}

#[test]
fn a_shared_record_is_replayed_once_whoever_dies() {
    for (dead, replayed) in
        [(&[1][..], 0), (&[3], 0), (&[OWNER], 1), (&[1, OWNER], 1), (&[BUSY, OWNER], 1)]
    {
        let mut cluster = start();
        cluster.least_urgency = tidepool_base::storage::Urgency::Awaited;
        let writer = open_with_row(&mut cluster);
        write_row(&mut cluster, writer, 11);
        cluster.rest();
        cluster.replace(dead, []);
        assert_eq!(cluster.count(|metrics| metrics.replayed_writes), replayed, "{dead:?}");
        assert_eq!(cluster.scan(4), [11, 10, 10, 10]);
    }
}

#[test]
fn a_late_waiter_sends_for_the_install() {
    let mut cluster = start();
    let (writer, waiter) = (open_with_row(&mut cluster), cluster.begin(OWNER));
    write_row(&mut cluster, writer, 11);
    let marks = Marks::start();
    assert!(cluster.ask(waiter, lock(0, LockMode::Update, WaitPolicy::Wait)).is_ok());
    assert_eq!(marks.count("lingering_install_is_awaited"), 1);
}
