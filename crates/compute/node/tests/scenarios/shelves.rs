//! What a log keeps only for a backup costs a recovery nothing.

use std::time::Duration;

use crate::cluster::{Cluster, put};

const COMMITS: u32 = 500;

/// The spool's floor never moves, and the last node has made all commits.
fn behind_a_stuck_backup() -> Cluster {
    let mut cluster = Cluster::start(4, |it| (it.serves_feed, it.max_log_bytes) = (true, 1000));
    let scribe = cluster.node(2);
    scribe.learn_of_feed(scribe.feed_inquiry().unwrap(), None);
    (1..=COMMITS).for_each(|value| cluster.commit(4, [put(0, value.into())]));
    cluster
}

#[test]
fn a_replay_reads_no_shelf() {
    let mut cluster = behind_a_stuck_backup();
    cluster.replace(&[4], []);
    assert!(cluster.entries_read < 100, "{}", cluster.entries_read);
    assert_eq!(cluster.scan(1), [i64::from(COMMITS)]);

    cluster.step_time = Duration::from_millis(20);
    cluster.commit(1, [put(1, 1)]);
    cluster.rest();
    cluster.replace(&[3], []);
    assert!(cluster.entries_read < 200, "{}", cluster.entries_read);
    assert_eq!(cluster.scan(1), [i64::from(COMMITS), 1]);
}

#[test]
fn nor_does_a_node_that_joins_as_the_other_dies() {
    let mut cluster = behind_a_stuck_backup();
    // Of five that stay, the last reads the fourth log.
    cluster.replace(&[4], [5, 6]);
    assert!(cluster.entries_read < 100, "{}", cluster.entries_read);
    assert_eq!(cluster.scan(6), [i64::from(COMMITS)]);
}
