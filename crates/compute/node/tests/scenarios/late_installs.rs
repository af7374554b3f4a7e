//! A cluster opens while a table still lacks its newest writes, and only that table waits.

use std::time::Duration;

use tidepool_base::TreeId;
use tidepool_base::shortcuts::{Shortcut, Shortcuts, ThreadShortcuts};
use tidepool_base::switches::{Marks, Planted};
use tidepool_protocol::intent::Undone;
use tidepool_protocol::{LockMode, Reply, Request, RowKey, WaitPolicy, Write};

use crate::cluster::{Cluster, TREE, commit, key, lock, put, value_of};
use crate::intents::{begin_large, finish, spill};

fn switched_on() -> ThreadShortcuts {
    let lazily = Shortcuts::current().with(Shortcut::LazyReplay, true);
    lazily.with(Shortcut::LateInstalls, true).set_for_thread()
}

/// Node 4 has the table, and has just taken `rows` from node 1. Node 2 has a page too, so a replay must install those.
fn start(rows: u32) -> Cluster {
    let mut cluster = Cluster::start(4, |config| {
        (config.cache.page_bytes, config.cache.checkpoint_lag) = (256, Duration::from_secs(3));
    });
    cluster.commit(1, (0..100).map(|number| put(number, 0)));
    (0..200).for_each(|_| commit_to_another_table(&mut cluster, 2));
    (0..8).for_each(|_| cluster.rest());
    let writer = cluster.begin(1);
    assert_eq!(cluster.ask(writer, commit((0..rows).map(|it| put(it, 1)))), Ok(Reply::Committed));
    cluster.end(writer);
    cluster
}

fn commit_to_another_table(cluster: &mut Cluster, node: u32) {
    let row = RowKey { tree: TreeId(TREE.0 + 1), ..put(0, 0).row };
    cluster.commit(node, [Write { row, ..put(0, 0) }]);
}

fn sum(cluster: &mut Cluster, node: u32) -> i64 {
    cluster.scan(node).into_iter().sum()
}

#[test]
fn other_tables_are_served_through_epochs_and_deaths_while_a_page_cannot_be_read() {
    let _on = switched_on();
    let sum_at_the_end = || {
        let mut cluster = start(100);
        cluster.unreadable = Some(TREE);
        cluster.replace(&[4], []);
        commit_to_another_table(&mut cluster, 2);
        cluster.start_epoch();
        commit_to_another_table(&mut cluster, 3);
        (0..8).for_each(|_| cluster.rest());
        cluster.replace(&[3], [5]);
        commit_to_another_table(&mut cluster, 5);
        cluster.unreadable = None;
        let sum = sum(&mut cluster, 5);
        (0..8).for_each(|_| cluster.rest());
        assert_eq!(cluster.count(|it| it.untrimmed_log_bytes), 0);
        sum
    };
    assert_eq!(sum_at_the_end(), 100);
    let _bug = Planted::new("watermark_passes_late_write");
    assert!(sum_at_the_end() < 100);
}

#[test]
fn no_one_reads_a_table_before_it_has_its_late_writes() {
    let _on = switched_on();
    let value_of_the_last = || {
        let (marks, mut cluster) = (Marks::start(), start(20_000));
        cluster.unreadable = Some(TREE);
        cluster.replace(&[4], []);
        cluster.start_epoch();
        cluster.rest();
        assert!(marks.count("replayed_write_is_put_off") > 0);
        let reader = cluster.begin(2);
        cluster.submit(reader, Request::ReadLatest(key(19_999)));
        cluster.rest();
        cluster.unreadable = None;
        let Ok(Reply::Rows(rows)) = cluster.answer(reader) else { panic!("it was not read") };
        rows[0].as_deref().map(value_of)
    };
    assert_eq!(value_of_the_last(), Some(1));
    let _bug = Planted::new("epoch_forgets_unclaimed_writes");
    assert_eq!(value_of_the_last(), None);
}

/// The second write of row 0 is put off behind thousands of others, and its node then hears nothing for a while.
#[test]
fn intents_are_not_resolved_before_the_last_is_installed() {
    let _on = switched_on();
    let value_at_the_end = || {
        let mut cluster = start(1);
        cluster.rest();
        let large = begin_large(&mut cluster, 1);
        spill(&mut cluster, large, 1, (0..10_000).map(|it| put(it, 5)));
        spill(&mut cluster, large, 2, [put(0, 6)]);
        finish(&mut cluster, large, &Undone::default());
        cluster.unreadable = Some(TREE);
        cluster.replace(&[4], []);
        cluster.unreadable = None;
        cluster.step_until(|it| it.owner_of(tidepool_btree::FIRST_LEAF).is_some());
        cluster.deaf = vec![1];
        (0..4).for_each(|_| cluster.rest());
        cluster.deaf.clear();
        cluster.read_latest(2, 0)
    };
    assert_eq!(value_at_the_end(), Some(6));
    let _bug = Planted::new("intent_resolved_before_late_one");
    assert_eq!(value_at_the_end(), Some(5));
}

#[test]
fn a_lock_on_a_page_that_cannot_be_read_does_not_keep_the_cluster_closed() {
    let mut cluster = start(1);
    cluster.rest();
    let holder = cluster.begin(2);
    assert!(cluster.ask(holder, lock(50, LockMode::Update, WaitPolicy::Wait)).is_ok());
    cluster.unreadable = Some(TREE);
    cluster.start_replacing(&[4], []);
    (0..25).for_each(|_| cluster.rest());
    commit_to_another_table(&mut cluster, 3);
    assert!(cluster.ask(holder, commit([put(50, 7)])).is_err());
    cluster.end(holder);

    cluster.unreadable = None;
    cluster.commit(1, [put(50, 2)]);
    cluster.rest();
    assert!(!cluster.has_locks());
}
