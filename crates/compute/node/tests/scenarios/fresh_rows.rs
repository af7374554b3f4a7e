//! A busy shard answers reads of what it has just committed.

use tidepool_base::Timestamp;
use tidepool_cache::Placement;
use tidepool_protocol::{Premise, Reply, Request, Write};

use crate::cluster::{Cluster, key, put};

const WRITER: u32 = 2;

/// The writer has just committed the row that is returned, and read it back by itself.
fn with_fresh_row(before_each: impl Fn(&mut Cluster)) -> (Cluster, u32) {
    let mut cluster = Cluster::start(5, |config| config.cache.placement = Placement::Operations);
    assert_eq!(cluster.read_latest(3, 0), None);
    for number in 1..20 {
        before_each(&mut cluster);
        let noise = cluster.begin(WRITER);
        cluster.submit(noise, Request::Glimpse(vec![key(0); 1000]));
        cluster.commit(WRITER, [Write { claim: Premise::Absent, ..put(number, 1) }]);
        let before = cluster.steps;
        assert_eq!(cluster.read_latest(WRITER, number), Some(1));
        if cluster.steps == before {
            assert_eq!(cluster.count(|it| it.fresh_reads), 1);
            return (cluster, number);
        }
    }
    panic!("every read went to the owner");
}

#[test]
fn others_read_and_write_the_row_and_then_its_writer_sees_theirs() {
    let (mut cluster, number) = with_fresh_row(|_| {});
    let before = cluster.steps;
    assert_eq!(cluster.read_latest(3, number), Some(1));
    assert_eq!(cluster.steps - before, 4);
    cluster.commit(3, [put(number, 2)]);
    assert_eq!(cluster.read_latest(WRITER, number), Some(2));
}

#[test]
fn an_older_snapshot_does_not_see_it() {
    let last = std::cell::Cell::new(None);
    let (mut cluster, number) = with_fresh_row(|cluster| {
        let reader = cluster.begin(WRITER);
        last.set(Some((reader, cluster.snapshot(reader))));
    });
    let (reader, snapshot): (_, Timestamp) = last.get().unwrap();
    assert_eq!(cluster.read(reader, number, snapshot), Ok(None));
}

#[test]
fn a_guess_sees_a_commit_that_the_shard_has_forwarded() {
    let (mut cluster, number) = with_fresh_row(|_| {});
    let forwarded = cluster.count(|it| it.forwarded_commits);
    let (writer, reader) = (cluster.begin(WRITER), cluster.begin(WRITER));
    let lock = (key(number), tidepool_protocol::LockMode::Update, Premise::Fetch);
    cluster.ask(writer, Request::Acquire(vec![lock])).unwrap();
    let write = Write { claim: Premise::Held, ..put(number, 2) };
    assert_eq!(cluster.ask(writer, crate::cluster::commit([write])), Ok(Reply::Committed));
    assert_eq!(cluster.count(|it| it.forwarded_commits), forwarded + 1);
    let Ok(Reply::Guess(snapshot)) = cluster.ask(reader, Request::Guess) else {
        panic!("no guess")
    };
    let read = Request::Read { rows: vec![key(number)], snapshot, is_guess: true };
    assert!(matches!(cluster.ask(reader, read), Ok(Reply::Rows(_))));
}

#[test]
fn it_outlives_any_node() {
    for dead in 1..=5 {
        let (mut cluster, number) = with_fresh_row(|_| {});
        cluster.replace(&[dead], [6]);
        assert_eq!(cluster.read_latest(6, number), Some(1));
    }
}
