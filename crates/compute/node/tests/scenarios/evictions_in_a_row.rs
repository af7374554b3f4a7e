//! A recovery does not repeat the last one's work, and yet skips no write that may be lost.

use std::time::Duration;

use tidepool_base::switches::Planted;
use tidepool_protocol::Reply;

use crate::cluster::{Cluster, commit, put};

/// The last node owns the only page. No page is written in the ordinary way during a test.
fn start(nodes: u32) -> Cluster {
    let mut cluster = Cluster::start(nodes, |it| it.cache.checkpoint_lag = Duration::from_secs(5));
    cluster.commit(nodes, [put(0, 0)]);
    (0..12).for_each(|_| cluster.rest());
    assert_eq!(cluster.owner_of_first_leaf(), nodes);
    cluster
}

fn replayed_by_the_first_node(cluster: &mut Cluster, dead: u32) -> u64 {
    let before = cluster.node(1).metrics().replayed_writes;
    cluster.replace(&[dead], []);
    cluster.rest();
    cluster.node(1).metrics().replayed_writes - before
}

#[test]
fn a_survivors_word_holds_through_several_evictions() {
    let mut cluster = start(5);
    let replayed = [2, 3, 4].map(|dead| {
        cluster.commit(1, [put(dead, 1)]);
        cluster.rest();
        replayed_by_the_first_node(&mut cluster, dead)
    });
    assert_eq!(replayed, [0, 0, 0]);
    assert_eq!(replayed_by_the_first_node(&mut cluster, 5), 3);
    assert_eq!(cluster.scan(1), [0, 1, 1, 1]);
}

#[test]
fn it_holds_for_a_write_that_the_watermark_has_yet_to_pass() {
    let mut cluster = start(5);
    cluster.deaf.push(3);
    (0..200).for_each(|_| cluster.step());
    cluster.commit(1, [put(1, 1)]);
    cluster.rest();
    assert_eq!(replayed_by_the_first_node(&mut cluster, 3), 0);
    assert_eq!(replayed_by_the_first_node(&mut cluster, 5), 1);
    assert_eq!(cluster.scan(1), [0, 1]);
}

#[test]
fn what_has_been_replayed_is_soon_saved() {
    let replayed = || {
        let mut cluster = start(5);
        cluster.commit(1, [put(1, 1)]);
        cluster.rest();
        [5, 4, 3].map(|dead| replayed_by_the_first_node(&mut cluster, dead))
    };
    assert_eq!(replayed(), [1, 0, 0]);
    let _bug = Planted::new("replayed_page_waits");
    assert_eq!(replayed(), [1, 1, 1]);
}

#[test]
fn a_survivors_page_is_not_written_again_for_a_change_that_it_has() {
    let mut cluster = start(5);
    cluster.commit(2, [put(1, 1)]);
    cluster.rest();
    cluster.page_writes.clear();
    cluster.replace(&[2], []);
    cluster.rest();
    assert_eq!(cluster.count(|it| it.replayed_writes), 1);
    assert_eq!(cluster.page_writes, []);
    cluster.replace(&[5], []);
    assert_eq!(cluster.scan(1), [0, 1]);
}

#[test]
fn replayed_pages_are_written_a_few_at_a_time() {
    let mut cluster = Cluster::start(3, |it| {
        (it.cache.page_bytes, it.cache.checkpoint_lag) = (256, Duration::from_secs(5));
        it.cache.most_writes_after_replay = 2;
    });
    for start in (0..4000).step_by(100) {
        cluster.commit(3, (start..start + 100).map(|number| put(number, 0)));
    }
    (0..12).for_each(|_| cluster.rest());
    cluster.commit(3, (0..4000).step_by(20).map(|number| put(number, 1)));
    cluster.rest();
    cluster.page_writes.clear();
    cluster.start_replacing(&[3], []);
    let bursts = [(); 2000].map(|()| {
        cluster.step();
        cluster.page_writes.drain(..).count()
    });
    let (all, most) = (bursts.iter().sum::<usize>(), bursts.into_iter().max());
    assert!(all > 100 && most <= Some(32), "{all} writes, and {most:?} at once");
}

/// The page leaves node 4 clean, between the write's lock and its install. So that node lists no departure.
#[test]
fn no_word_holds_for_a_write_that_a_replay_has_installed() {
    let value_at_the_end = || {
        let mut cluster = start(4);
        let writer = cluster.begin(1);
        cluster.stalled_logs.push(1);
        cluster.submit(writer, commit([put(0, 7)]));
        cluster.step_until(|it| it.node(1).metrics().log_appends == 1);
        cluster.demote(4);
        cluster.step_until(|it| {
            it.owner_of(tidepool_btree::FIRST_LEAF).is_some_and(|owner| owner != 4)
        });
        cluster.start_replacing(&[2], [5]);
        cluster.stalled_logs.clear();
        assert_eq!(cluster.answer(writer), Ok(Reply::Committed));
        cluster.end(writer);
        cluster.rest();
        let owner = cluster.owner_of_first_leaf();
        cluster.replace(&[owner], []);
        cluster.read_latest(1, 0)
    };
    assert_eq!(value_at_the_end(), Some(7));
    let _bug = Planted::new("custody_covers_replayed_writes");
    assert_eq!(value_at_the_end(), Some(0));
}
