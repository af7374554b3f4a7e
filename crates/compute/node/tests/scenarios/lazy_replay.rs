//! A cluster opens before its lost pages are read, and yet no one sees one without its writes.

use std::time::Duration;

use tidepool_base::shortcuts::{Shortcut, Shortcuts, ThreadShortcuts};
use tidepool_base::switches::Planted;
use tidepool_base::{Change, Edit, Increment, TreeId};
use tidepool_node::Config;
use tidepool_protocol::{Premise, Reply, Request, RowKey, Write};

use crate::cluster::{Cluster, TREE, commit, delete, key, put};

fn switched_on() -> ThreadShortcuts {
    Shortcuts::current().with(Shortcut::LazyReplay, true).set_for_thread()
}

/// Rows 0 to 99 are stored, on about ten leaves. The last node is home to all, and saves nothing more during a test.
fn start(nodes: u32, configure: fn(&mut Config)) -> Cluster {
    let mut cluster = Cluster::start(nodes, |config| {
        (config.cache.page_bytes, config.cache.checkpoint_lag) = (256, Duration::from_secs(3));
        config.cache.placement = tidepool_node::Placement::Operations;
        configure(config);
    });
    cluster.commit(1, (0..100).map(|number| put(number, 0)));
    (0..8).for_each(|_| cluster.rest());
    cluster
}

fn add_one(number: u32) -> Write {
    let change = Change::Edit([Edit::Add { column: 0, amount: 1.into() }].into());
    Write { change, ..put(number, 0) }
}

fn pending(cluster: &Cluster) -> u64 {
    cluster.count(|it| it.cache.pending_writes)
}

fn sum(cluster: &mut Cluster, node: u32) -> i64 {
    cluster.scan(node).into_iter().sum()
}

#[test]
fn other_tables_are_served_while_the_lost_pages_cannot_be_read() {
    let _lazily = switched_on();
    for dead in [&[3][..], &[1, 3], &[1, 2, 3]] {
        let mut cluster = start(3, |_| {});
        cluster.commit(1, (0..100).map(|number| put(number, 1)));
        cluster.rest();
        cluster.unreadable = Some(TREE);
        cluster.replace(dead, [4]);
        let row = RowKey { tree: TreeId(2), ..put(0, 0).row };
        cluster.commit(4, [Write { row, ..put(0, 0) }]);
        assert_eq!(pending(&cluster), 100);

        cluster.unreadable = None;
        (0..8).for_each(|_| cluster.rest());
        assert_eq!((pending(&cluster), cluster.count(|it| it.untrimmed_log_bytes)), (0, 0));
        assert_eq!(sum(&mut cluster, 4), 100);
    }
}

#[test]
fn increments_that_are_pending_through_several_deaths_count_once() {
    let _lazily = switched_on();
    let sum_at_the_end = || {
        let mut cluster = start(5, |_| {});
        (1..=5).for_each(|node| cluster.commit(node, (0..100).step_by(10).map(add_one)));
        cluster.rest();
        cluster.unreadable = Some(TREE);
        cluster.replace(&[5], []);
        (0..8).for_each(|_| cluster.rest());
        cluster.replace(&[4], []);
        cluster.unreadable = None;
        cluster.step_until(|it| pending(it) < 50);
        cluster.replace(&[2], []);
        cluster.rest();
        cluster.replace(&[3], []);
        sum(&mut cluster, 1)
    };
    assert_eq!(sum_at_the_end(), 50);
    let _bug = Planted::new("log_trimmed_past_pending_write");
    assert!(sum_at_the_end() < 50);
}

/// The stored heir is from before it absorbed the leaves on its right, so the write lies beyond its fences.
#[test]
fn an_heir_takes_the_pending_writes_of_a_retired_leaf() {
    let _lazily = switched_on();
    let sum_at_the_end = || {
        let mut cluster = start(2, |_| {});
        cluster.commit(1, (35..65).map(delete));
        cluster.step_until(|it| it.count(|it| it.cache.leaves_retired) > 0);
        cluster.rest();
        cluster.commit(1, [put(50, 2)]);
        cluster.rest();
        cluster.replace(&[2], []);
        sum(&mut cluster, 1)
    };
    assert_eq!(sum_at_the_end(), 2);
    let _bug = Planted::new("heir_skips_pending_writes");
    assert_eq!(sum_at_the_end(), 0);
}

/// The heir is loaded, takes a later deletion of its own and is pruned, all before it absorbs the leaves on its right again.
/// The keeper's drain is held up meanwhile. If another node then dies, an eager replay meets the pruned heir.
#[test]
fn an_heir_that_was_pruned_still_takes_the_pending_writes_of_a_retired_leaf() {
    let value_at_the_end = |dies_again: bool| {
        let lazily = switched_on();
        let mut cluster = start(3, |config| config.cache.drain_delay = Duration::from_secs(2));
        cluster.commit(1, (35..65).map(delete));
        cluster.step_until(|it| it.count(|it| it.cache.leaves_retired) > 0);
        cluster.rest();
        cluster.commit(1, [put(50, 2)]);
        cluster.commit(1, (26..35).map(delete));
        cluster.rest();
        cluster.replace(&[3], []);
        assert_eq!(cluster.read_latest(1, 34), None);
        (0..2).for_each(|_| cluster.rest());
        drop(lazily);
        if dies_again {
            cluster.replace(&[1], []);
        }
        cluster.read_latest(2, 50)
    };
    assert_eq!([false, true].map(value_at_the_end), [Some(2); 2]);
    let _bug = Planted::new("heir_forgets_past_pending_writes");
    assert_eq!([false, true].map(value_at_the_end), [None; 2]);
}

#[test]
fn a_cached_page_gets_a_dead_writers_last_commit_before_anyone_opens() {
    let _lazily = switched_on();
    let value_at_the_end = || {
        let mut cluster = start(3, |_| {});
        let writer = cluster.begin(2);
        cluster.submit(writer, commit([put(7, 1)]));
        assert_eq!(cluster.answer(writer), Ok(Reply::Committed));
        cluster.replace(&[2], []);
        cluster.read_latest(1, 7)
    };
    assert_eq!(value_at_the_end(), Some(1));
    let _bug = Planted::new("newest_writes_left_pending");
    assert_eq!(value_at_the_end(), Some(0));
}

/// The stored leaf has a later deletion of another key. Once it had forgotten that, it would decline the insert.
#[test]
fn a_leaf_is_not_pruned_before_it_has_its_pending_writes() {
    let _lazily = switched_on();
    let value_at_the_end = || {
        let mut cluster = start(3, |_| {});
        let writer = cluster.begin(2);
        cluster.submit(writer, commit([put(100, 1)]));
        assert_eq!(cluster.answer(writer), Ok(Reply::Committed));
        cluster.slow_link = Some((2, 3));
        cluster.end(writer);
        cluster.commit(1, [delete(99)]);
        (0..7).for_each(|_| cluster.rest());
        cluster.slow_link = None;
        cluster.rest();
        cluster.unreadable = Some(TREE);
        cluster.replace(&[3], []);
        cluster.rest();
        cluster.unreadable = None;
        cluster.read_latest(1, 100)
    };
    assert_eq!(value_at_the_end(), Some(1));
    let _bug = Planted::new("pruned_before_pending_writes");
    assert_eq!(value_at_the_end(), None);
}

#[test]
fn a_replay_that_has_too_much_to_keep_installs_it_all() {
    let _lazily = switched_on();
    let sum_at_the_end = || {
        let mut cluster = start(4, |config| config.cache.max_pending_bytes = 1000);
        (1..=3).for_each(|node| cluster.commit(node, (0..100).map(add_one)));
        cluster.rest();
        cluster.replace(&[4], []);
        assert_eq!(pending(&cluster), 0);
        sum(&mut cluster, 1)
    };
    assert_eq!(sum_at_the_end(), 300);
    let _bug = Planted::new("eager_replay_forgets_pending");
    assert!(sum_at_the_end() < 300);
}

/// Leaves are loaded without asking, and node 2's writes to them are still to come when it dies.
#[test]
fn a_replay_stays_eager_until_one_has_ended() {
    let _lazily = switched_on();
    let sum_at_the_end = || {
        let eagerly = Shortcuts::current().with(Shortcut::LazyReplay, false).set_for_thread();
        let mut cluster = start(4, |_| {});
        (1..=3).for_each(|node| cluster.commit(node, (0..100).map(add_one)));
        cluster.rest();
        cluster.start_replacing(&[4], []);
        cluster.step_until(|it| it.node(3).metrics().replayed_writes > 0);
        cluster.slow_link = Some((2, 3));
        cluster.rest();
        drop(eagerly);
        cluster.replace(&[2], []);
        sum(&mut cluster, 1)
    };
    assert_eq!(sum_at_the_end(), 300);
    let _bug = Planted::new("eager_replay_ends_with_its_era");
    assert!(sum_at_the_end() < 300);
}

/// Row 100 is only pending. A second replay would be eager, and the lock would get to the leaf before the row does.
#[test]
fn a_lock_that_is_being_taken_again_sees_pending_writes_after_a_join() {
    let _lazily = switched_on();
    let commits = || {
        let mut cluster = start(3, |_| {});
        cluster.commit(1, [put(100, 1)]);
        cluster.rest();
        let edits = [Edit::Add { column: 0, amount: 1.into() }].into();
        let increment = Increment { edits, guards: Vec::new() };
        let holder = cluster.begin(1);
        let reserve = Request::Reserve { row: key(100), increment, is_exclusive: true };
        assert_eq!(cluster.ask(holder, reserve), Ok(Reply::Reserved));
        cluster.unreadable = Some(TREE);
        cluster.start_replacing(&[3], []);
        cluster.rest();
        let _eagerly = Shortcuts::current().with(Shortcut::LazyReplay, false).set_for_thread();
        cluster.start_epoch();
        cluster.rest();
        cluster.unreadable = None;
        cluster.rest();
        let added = Write { claim: Premise::Held, ..add_one(100) };
        cluster.ask(holder, commit([added])) == Ok(Reply::Committed)
            && cluster.read_latest(2, 100) == Some(2)
    };
    assert!(commits());
    let _bug = Planted::new("join_replays_beside_relocks");
    assert!(!commits());
}

#[test]
fn outlines_outlast_the_death_of_another_node() {
    let _lazily = switched_on();
    let mut cluster = start(3, |config| {
        (config.cache.page_bytes, config.cache.cache_bytes) = (4096, 16 << 10);
    });
    for first in (100..4000).step_by(50) {
        cluster.commit(1, (first..first + 50).map(|half| put(2 * half, 0)));
    }
    let insert_all_over = |cluster: &mut Cluster, node, offset: u32| {
        let reads = cluster.count(|it| it.cache.store_reads);
        (offset..4000).step_by(100).for_each(|half| cluster.commit(node, [put(2 * half + 1, 1)]));
        cluster.count(|it| it.cache.store_reads) - reads
    };
    (100..102).for_each(|offset| _ = insert_all_over(&mut cluster, 2, offset));
    let reads = cluster.count(|it| it.cache.store_reads);
    cluster.replace(&[2], []);
    cluster.rest();
    insert_all_over(&mut cluster, 1, 102);
    assert!(cluster.count(|it| it.cache.store_reads) - reads < 8);
    assert_eq!(sum(&mut cluster, 1), 3 * 39);
}
