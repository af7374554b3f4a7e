//! A request asks for all its locks at once, and gives back those behind a busy one. No client hears that those were taken.

use tidepool_base::{KeyRange, Timestamp};
use tidepool_protocol::{LockMode, Pick, Reply, Request, WaitPolicy};

use crate::cluster::{Cluster, TREE, key, lock, put};

const MODE: LockMode = LockMode::Update;

fn is_locked(reply: &Reply) -> bool {
    matches!(reply, Reply::Locked(rows) if rows[0].is_some())
}

/// The holder of the first row asks for the second, at each moment of two others' requests for both.
fn finds_the_second_row_free(request: Request, is_free: fn(&Reply) -> bool) {
    let mut cluster = Cluster::start(4, |_| {});
    cluster.commit(1, [put(0, 0), put(1, 0)]);
    cluster.rest();
    for (first, second) in (0..8).flat_map(|first| (0..8).map(move |second| (first, second))) {
        let [holder, early, late, other] = [1, 2, 3, 3].map(|node| cluster.begin(node));
        assert!(is_locked(&cluster.ask(holder, lock(0, MODE, WaitPolicy::Wait)).unwrap()));
        let both =
            || Request::Lock { rows: vec![key(0), key(1)], mode: MODE, wait: WaitPolicy::Wait };
        cluster.submit(early, both());
        (0..first).for_each(|_| cluster.step());
        cluster.submit(holder, request.clone());
        (0..second).for_each(|_| cluster.step());
        cluster.submit(late, both());
        assert!(is_free(&cluster.answer(holder).unwrap()), "after {first} steps and {second}");
        assert!(!is_locked(&cluster.ask(other, lock(0, MODE, WaitPolicy::Probe)).unwrap()));
        [holder, early, late, other].into_iter().for_each(|it| cluster.end(it));
        cluster.rest();
    }
    assert!(!cluster.has_locks());
}

#[test]
fn a_probe_is_refused_only_for_a_lock_that_stays() {
    finds_the_second_row_free(lock(1, MODE, WaitPolicy::Probe), is_locked);
}

#[test]
fn a_taker_passes_only_a_lock_that_stays() {
    let (range, snapshot) = (KeyRange::only(key(1).key), Timestamp::MAX);
    let take =
        Request::LockFirst { tree: TREE, range, mode: MODE, count: 1, pick: Pick::Any, snapshot };
    finds_the_second_row_free(
        take,
        |it| matches!(it, Reply::Taken(taken) if taken.rows.len() == 1),
    );
}
