//! A request asks for all its locks at once, and gives back those behind a busy one. No client hears that those were taken.

use tidepool_protocol::{LockMode, Reply, Request, WaitPolicy};

use crate::cluster::{Cluster, key, lock, put};

#[test]
fn a_probe_is_refused_only_for_a_lock_that_stays() {
    let mut cluster = Cluster::start(4, |_| {});
    cluster.commit(1, [put(0, 0), put(1, 0)]);
    cluster.rest();
    let mode = LockMode::Update;
    let is_free =
        |reply: Result<Reply, _>| matches!(reply, Ok(Reply::Locked(ref rows)) if rows[0].is_some());
    for (first, second) in (0..8).flat_map(|first| (0..4).map(move |second| (first, second))) {
        let [holder, early, late, other] = [1, 2, 3, 3].map(|node| cluster.begin(node));
        assert!(is_free(cluster.ask(holder, lock(0, mode, WaitPolicy::Wait))));
        let both = || Request::Lock { rows: vec![key(0), key(1)], mode, wait: WaitPolicy::Wait };
        cluster.submit(early, both());
        (0..first).for_each(|_| cluster.step());
        cluster.submit(holder, lock(1, mode, WaitPolicy::Probe));
        (0..second).for_each(|_| cluster.step());
        cluster.submit(late, both());
        assert!(is_free(cluster.answer(holder)), "after {first} steps and {second}");
        assert!(!is_free(cluster.ask(other, lock(0, mode, WaitPolicy::Probe))));
        [holder, early, late, other].into_iter().for_each(|it| cluster.end(it));
        cluster.rest();
    }
    assert!(!cluster.has_locks());
}
