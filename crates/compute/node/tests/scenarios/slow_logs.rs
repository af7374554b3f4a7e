//! A commit's wait for a log has a bound, and an interruption shortens it.

use tidepool_base::TransactionId;
use tidepool_protocol::{EngineError, Reply};

use crate::cluster::{Cluster, commit, put};

fn interrupt_a_stalled_commit(cluster: &mut Cluster) -> TransactionId {
    cluster.stalled_logs = vec![2];
    let writer = cluster.begin(2);
    cluster.submit(writer, commit([put(0, 1)]));
    cluster.rest();
    let now = cluster.now;
    cluster.node(2).cancel(now, writer);
    writer
}

#[test]
fn an_interrupted_commit_soon_says_that_its_outcome_is_unknown() {
    let mut cluster = Cluster::start(3, |_| {});
    let (writer, interrupted) = (interrupt_a_stalled_commit(&mut cluster), cluster.now);
    assert!(matches!(cluster.answer(writer), Err(EngineError::OutcomeUnknown(_))));
    assert_eq!((cluster.now - interrupted).as_secs(), 2);
    cluster.end(writer);
    cluster.stalled_logs.clear();
    assert_eq!(cluster.read_latest(1, 0), Some(1));
}

#[test]
fn an_interrupted_commit_tells_an_outcome_that_comes_soon() {
    let mut cluster = Cluster::start(3, |_| {});
    let writer = interrupt_a_stalled_commit(&mut cluster);
    (0..3).for_each(|_| cluster.rest());
    cluster.stalled_logs.clear();
    assert_eq!(cluster.answer(writer), Ok(Reply::Committed));
}

#[test]
fn a_commit_waits_no_longer_for_space_to_be_set_aside_than_for_its_log() {
    let mut cluster = Cluster::start(3, |_| {});
    cluster.stalled_logs = vec![2];
    cluster.step_time *= 5;
    cluster.node(2).note_room(1000);
    let (writer, began) = (cluster.begin(2), cluster.now);
    let answer = cluster.ask(writer, commit([put(0, 1)]));
    assert!(matches!(answer, Err(EngineError::NotServing(_))), "{answer:?}");
    assert_eq!((cluster.now - began).as_secs(), 10);
    cluster.end(writer);
    cluster.stalled_logs.clear();
    cluster.rest();
    cluster.commit(2, [put(1, 1)]);
    assert_eq!(cluster.read_latest(1, 0), None);
}
