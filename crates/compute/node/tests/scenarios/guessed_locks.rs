//! A request asks for all its locks at once, and gives back those behind a busy one. No client hears that those were taken.

use tidepool_base::{KeyRange, Timestamp, TreeId};
use tidepool_protocol::{LockMode, Pick, Reply, Request, RowKey, WaitPolicy};

use crate::cluster::{Cluster, TREE, key, lock, put};

const MODE: LockMode = LockMode::Update;

fn start() -> Cluster {
    let mut cluster = Cluster::start(4, |_| {});
    cluster.commit(1, [put(0, 0), put(1, 0)]);
    cluster.rest();
    assert_eq!(cluster.owner_of_first_leaf(), 4);
    cluster
}

fn lock_both(rows: [RowKey; 2]) -> Request {
    Request::Lock { rows: rows.into(), mode: MODE, wait: WaitPolicy::Wait }
}

fn step_a_while(cluster: &mut Cluster) {
    (0..10).for_each(|_| cluster.step());
}

#[test]
fn a_probe_is_refused_only_for_a_lock_that_stays() {
    for stays in [false, true] {
        let mut cluster = start();
        let [guesser, prober] = [1, 2].map(|node| cluster.begin(node));
        let first = RowKey { tree: TreeId(2), ..key(0) };
        cluster.unreadable = Some(first.tree);
        cluster.submit(guesser, lock_both([first, key(1)]));
        step_a_while(&mut cluster);
        cluster.submit(prober, lock(1, MODE, WaitPolicy::Probe));
        step_a_while(&mut cluster);
        if !stays {
            cluster.end(guesser);
        }
        cluster.unreadable = None;
        let Ok(Reply::Locked(rows)) = cluster.answer(prober) else { panic!("it has failed") };
        assert_eq!(rows[0].is_none(), stays);
    }
}

#[test]
fn a_taker_does_not_pass_a_row_that_a_newcomer_has_guessed_at() {
    let mut cluster = start();
    let [holder, taker, guesser] = [1, 2, 3].map(|node| cluster.begin(node));
    cluster.ask(holder, lock(0, MODE, WaitPolicy::Wait)).unwrap();
    // So that both know their ways to the page.
    for transaction in [taker, guesser] {
        cluster.ask(transaction, lock(0, MODE, WaitPolicy::Skip)).unwrap();
    }
    cluster.deaf = vec![1, 3];
    let (range, snapshot) = (KeyRange::default(), Timestamp::MAX);
    let take =
        Request::LockFirst { tree: TREE, range, mode: MODE, count: 1, pick: Pick::Any, snapshot };
    cluster.submit(taker, take);
    step_a_while(&mut cluster);
    cluster.submit(guesser, lock_both([key(0), key(1)]));
    step_a_while(&mut cluster);
    cluster.deaf = vec![3];
    step_a_while(&mut cluster);
    cluster.deaf.clear();
    let Ok(Reply::Taken(taken)) = cluster.answer(taker) else { panic!("it has failed") };
    assert_eq!(Vec::from_iter(taken.rows.iter().map(|(key, _)| key)), [&key(1).key[..]]);
}
