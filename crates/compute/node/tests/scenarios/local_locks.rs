//! A shared lock on a row of a copied page costs no message, and keeps writers out all the same.

use tidepool_base::TransactionId;
use tidepool_protocol::intent::WriterId;
use tidepool_protocol::{
    Commit, EngineError, LockMode, Premise, Reply, Request, WaitPolicy, Write,
};

use crate::cluster::{Cluster, commit, key, lock, put};
use crate::intents::{WRITER, batch};

const CHECKER: u32 = 2;

fn with_copy() -> Cluster {
    copy_in(Cluster::start(4, |_| {}))
}

fn copy_in(mut cluster: Cluster) -> Cluster {
    cluster.commit(1, [put(0, 5)]);
    (0..5).for_each(|_| cluster.rest());
    // One that stays open, as some always is at a busy bank, must not keep the page from being copied.
    let open = share(&mut cluster, LockMode::KeyShare);
    cluster.step_until(|cluster| {
        // With one user, the page itself would come.
        cluster.read_latest(1, 0);
        let transaction = share(cluster, LockMode::KeyShare);
        cluster.end(transaction);
        cluster.count(|it| it.cache.local_locks) > 0
    });
    cluster.end(open);
    cluster.rest();
    cluster
}

fn share(cluster: &mut Cluster, mode: LockMode) -> TransactionId {
    let transaction = cluster.begin(CHECKER);
    let locked = cluster.ask(transaction, lock(0, mode, WaitPolicy::Wait));
    assert!(matches!(&locked, Ok(Reply::Locked(rows)) if rows[0].as_ref().unwrap().row.is_some()));
    transaction
}

fn is_free_for(cluster: &mut Cluster, mode: LockMode) -> bool {
    let writer = cluster.begin(3);
    let answer = cluster.ask(writer, lock(0, mode, WaitPolicy::Fail));
    assert_eq!(cluster.ask(writer, Request::LetGo), Ok(Reply::Released));
    cluster.end(writer);
    answer != Err(EngineError::WouldWait)
}

#[test]
fn it_is_taken_and_given_up_without_a_hop() {
    let mut cluster = with_copy();
    let before = cluster.steps;
    let transaction = share(&mut cluster, LockMode::Share);
    assert_eq!(cluster.ask(transaction, Request::LetGo), Ok(Reply::Released));
    let (checker, required) = (cluster.begin(CHECKER), vec![key(0)]);
    let check = Request::Commit(Commit { required, ..Commit::default() });
    assert_eq!(cluster.ask(checker, check), Ok(Reply::Committed));
    assert_eq!(cluster.steps, before);
    assert!(is_free_for(&mut cluster, LockMode::Delete));
}

#[test]
fn a_writer_finds_it_whatever_has_become_of_the_members() {
    let events: [fn(&mut Cluster); 4] = [
        |_| {},
        |cluster| cluster.start_epoch(),
        |cluster| cluster.demote(CHECKER),
        |cluster| cluster.replace(&[4], []),
    ];
    for (index, event) in events.into_iter().enumerate() {
        let mut cluster = with_copy();
        let transaction = share(&mut cluster, LockMode::KeyShare);
        event(&mut cluster);
        assert!(!is_free_for(&mut cluster, LockMode::Delete), "after event {index}");
        assert!(is_free_for(&mut cluster, LockMode::NoKeyUpdate));
        assert_eq!(cluster.ask(transaction, Request::LetGo), Ok(Reply::Released));
        assert!(is_free_for(&mut cluster, LockMode::Delete), "after event {index}");
    }
}

#[test]
fn its_holder_may_go_on_to_write_the_row() {
    let mut cluster = with_copy();
    let transaction = share(&mut cluster, LockMode::Share);
    assert_eq!(cluster.ask(transaction, commit([put(0, 6)])), Ok(Reply::Committed));
    cluster.rest();
    assert!(!cluster.has_locks() && !cluster.node(CHECKER).cache().has_local_locks());
    assert_eq!(cluster.read_latest(CHECKER, 0), Some(6));
}

#[test]
fn a_batch_that_fails_after_its_writer_leaves_no_surrendered_lock() {
    let mut cluster =
        copy_in(Cluster::start(4, |it| it.cache.placement = tidepool_cache::Placement::Pages));
    assert_eq!(cluster.owner_of_first_leaf(), 1, "the release must have another way to go");
    let (large, rows) = (share(&mut cluster, LockMode::Share), vec![WRITER.outcome_key()]);
    cluster
        .ask(large, Request::Lock { rows, mode: WriterId::AT_WORK, wait: WaitPolicy::Wait })
        .unwrap();
    cluster.slow_link = Some((CHECKER, 1));
    let other = cluster.begin(3);
    cluster.submit(other, lock(0, LockMode::NoKeyUpdate, WaitPolicy::Wait));
    (0..10).for_each(|_| cluster.step());

    let carrier = cluster.begin(CHECKER);
    cluster
        .submit(carrier, batch(large, 0, [Write { claim: Premise::Held, ..put(0, 6) }, put(1, 1)]));
    cluster.end(large);
    cluster.end(carrier);
    (0..10).for_each(|_| cluster.step());
    cluster.slow_link = None;
    assert!(matches!(cluster.answer(other), Ok(Reply::Locked(_))));
}
