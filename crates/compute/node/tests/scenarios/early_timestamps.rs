//! A commit asks for its timestamp beside its claims, and keeps it if no one could tell.

use tidepool_protocol::{LockMode, Reply, WaitPolicy};

use crate::cluster::{Cluster, commit, lock, put};

/// Row 0 is 1, and no one has looked at its page for many rounds.
fn at_rest() -> Cluster {
    let mut cluster = Cluster::start(3, |_| {});
    cluster.commit(1, [put(0, 1)]);
    cluster.rest();
    cluster
}

/// Whether a commit of row 0 keeps its early timestamp.
fn is_early(cluster: &mut Cluster) -> bool {
    let before = cluster.count(|it| it.early_commits);
    cluster.commit(3, [put(0, 2)]);
    cluster.count(|it| it.early_commits) > before
}

#[test]
fn a_commit_to_a_quiet_page_keeps_its_early_timestamp() {
    assert!(is_early(&mut at_rest()));
}

/// The owner can't tell whether the reader's snapshot lay above that timestamp.
#[test]
fn a_commit_asks_again_if_its_page_has_just_been_read() {
    let mut cluster = at_rest();
    assert_eq!(cluster.read_latest(2, 0), Some(1));
    assert!(!is_early(&mut cluster));

    cluster.rest();
    assert!(is_early(&mut cluster));
}

/// An empty leaf is asked in every round whether it can be retired. That tells no client anything.
#[test]
fn commits_to_the_new_leaves_of_a_busy_tail_keep_their_early_timestamps() {
    let mut cluster = crate::busy_tails::start(1000);
    crate::busy_tails::rush(&mut cluster, 8000);
    let early = cluster.count(|it| it.early_commits);
    assert!(early > 6000, "only {early} of 8000");
}

/// Had the commit kept its first timestamp, it would have appeared in the past of the snapshot.
#[test]
fn a_snapshot_taken_while_a_commit_waits_for_its_lock_never_sees_it() {
    let mut cluster = at_rest();
    let (holder, writer, reader) = (cluster.begin(1), cluster.begin(3), cluster.begin(2));
    assert!(cluster.ask(holder, lock(0, LockMode::Update, WaitPolicy::Wait)).is_ok());
    cluster.submit(writer, commit([put(0, 2)]));
    (0..5).for_each(|_| cluster.step());

    let snapshot = cluster.snapshot(reader);
    assert_eq!(cluster.read(reader, 0, snapshot), Ok(Some(1)));
    cluster.end(holder);
    assert_eq!(cluster.answer(writer), Ok(Reply::Committed));
    assert_eq!(cluster.read(reader, 0, snapshot), Ok(Some(1)));
    assert_eq!(cluster.read_latest(2, 0), Some(2));
}
