//! A hot row goes to its next increment when the holder's commit begins.

use tidepool_base::{Change, Edit, Increment, TransactionId};
use tidepool_protocol::{
    Commit, EngineError, LockMode, Premise, Reply, Request, RowKey, WaitPolicy, Write,
};

use crate::cluster::{Cluster, commit, key, lock, put, value_of};

const HOT: u32 = 0;
const COORDINATOR: u32 = 1;
const OWNER: u32 = 5;

fn one_more() -> Increment {
    Increment { edits: [Edit::Add { column: 0, amount: 1.into() }].into(), guards: Vec::new() }
}

fn reserve() -> Request {
    Request::Reserve { row: key(HOT), increment: one_more(), is_exclusive: true }
}

fn hot_need() -> (RowKey, LockMode, Premise) {
    let reservation = Premise::Allows { increment: one_more().into(), is_exclusive: true };
    (key(HOT), LockMode::NoKeyUpdate, reservation)
}

fn added() -> Write {
    Write { row: key(HOT), change: Change::Edit(one_more().edits), claim: Premise::Held }
}

/// Node 2's transaction holds the hot row, and knows that it is in demand. Node 3's has asked for it with `request`.
fn start(request: Request) -> (Cluster, [TransactionId; 2]) {
    let mut cluster = Cluster::start(5, |_| {});
    cluster.commit(COORDINATOR, [put(HOT, 0), put(1, 0)]);
    cluster.rest();
    assert_eq!(cluster.owner_of_first_leaf(), OWNER);
    let [first, holder, next] = [4, 2, 3].map(|node| cluster.begin(node));
    assert_eq!(cluster.ask(first, reserve()), Ok(Reply::Reserved));
    cluster.submit(holder, reserve());
    assert!(is_kept_waiting(&mut cluster, holder));
    cluster.end(first);
    assert_eq!(cluster.answer(holder), Ok(Reply::Reserved));
    cluster.submit(next, request);
    assert!(is_kept_waiting(&mut cluster, next));
    (cluster, [holder, next])
}

fn is_kept_waiting(cluster: &mut Cluster, transaction: TransactionId) -> bool {
    (0..30).for_each(|_| cluster.step());
    let now = cluster.now;
    cluster.node(transaction.node.0).take_reply(now, transaction).is_none()
}

#[test]
fn the_next_writer_has_the_row_one_hop_after_commit() {
    let (mut cluster, [holder, next]) = start(reserve());
    let before = cluster.steps;
    cluster.submit(holder, commit([added(), put(7, 7)]));
    assert_eq!(cluster.answer(next), Ok(Reply::Reserved));
    assert_eq!(cluster.steps - before, 1);
    assert_eq!(cluster.ask(next, commit([added()])), Ok(Reply::Committed));
    assert_eq!(cluster.answer(holder), Ok(Reply::Committed));
    assert_eq!(cluster.scan(4), [2, 0, 7]);
}

#[test]
fn a_successor_reads_nothing_until_its_predecessor_is_stamped() {
    let (mut cluster, [holder, next]) = start(reserve());
    cluster.deaf = vec![COORDINATOR];
    cluster.submit(holder, commit([added(), put(7, 7)]));
    assert_eq!(cluster.answer(next), Ok(Reply::Reserved));
    cluster.submit(next, lock(1, LockMode::Share, WaitPolicy::Wait));
    assert!(is_kept_waiting(&mut cluster, next));
    cluster.deaf.clear();
    assert!(matches!(cluster.answer(next), Ok(Reply::Locked(_))));
    let snapshot = cluster.snapshot(next);
    assert_eq!(cluster.read(next, 7, snapshot), Ok(Some(7)));
}

#[test]
fn a_lock_that_follows_in_the_same_request_sees_what_the_holder_wrote() {
    let needs = vec![hot_need(), (key(7), LockMode::NoKeyUpdate, Premise::Fetch)];
    let (mut cluster, [holder, next]) = start(Request::Acquire(needs));
    cluster.deaf = vec![COORDINATOR];
    cluster.submit(holder, commit([added(), put(7, 7)]));
    assert!(is_kept_waiting(&mut cluster, next));
    cluster.deaf.clear();
    let Ok(Reply::Locked(rows)) = cluster.answer(next) else { panic!("it has no locks") };
    assert_eq!(rows[1].as_ref().and_then(|it| it.row.as_deref()).map(value_of), Some(7));
    assert_eq!(cluster.count(|metrics| metrics.handovers), 0);
}

#[test]
fn a_commit_that_may_be_refused_or_taken_back_keeps_its_row() {
    let absent = Write { claim: Premise::Absent, ..put(7, 7) };
    let tentative = Commit { writes: vec![added()], is_tentative: true, ..Commit::default() };
    for request in [commit([added(), absent]), Request::Commit(tentative)] {
        let (mut cluster, [holder, next]) = start(reserve());
        cluster.deaf = vec![COORDINATOR];
        cluster.submit(holder, request);
        assert!(is_kept_waiting(&mut cluster, next));
        cluster.deaf.clear();
        assert_eq!(cluster.answer(next), Ok(Reply::Reserved));
    }
}

#[test]
fn a_deadlock_through_a_handover_ends() {
    let needs = vec![(key(1), LockMode::Share, Premise::Fetch), hot_need()];
    let (mut cluster, [holder, next]) = start(Request::Acquire(needs));
    cluster.submit(holder, commit([added(), put(1, 7)]));
    assert!(matches!(cluster.answer(next), Ok(Reply::Locked(_))));
    assert_eq!(cluster.ask(next, commit([added()])), Ok(Reply::Committed));
    assert_eq!(cluster.answer(holder), Err(EngineError::Deadlock));
    assert_eq!(cluster.scan(4), [1, 0]);
}

#[test]
fn the_order_outlives_any_other_node() {
    for (dead, steps) in [1, 4, 5].into_iter().flat_map(|dead| (0..7).map(move |it| (dead, it))) {
        let (mut cluster, [holder, next]) = start(reserve());
        cluster.deaf = vec![COORDINATOR];
        cluster.submit(holder, commit([added(), put(7, 7)]));
        (0..steps).for_each(|_| cluster.step());
        cluster.deaf.clear();
        cluster.replace(&[dead], []);
        assert_eq!(cluster.answer(next), Ok(Reply::Reserved));
        let snapshot = cluster.snapshot(next);
        assert_eq!(cluster.read(next, 7, snapshot), Ok(Some(7)), "node {dead}, step {steps}");
        assert_eq!(cluster.ask(next, commit([added()])), Ok(Reply::Committed));
        assert_eq!(cluster.answer(holder), Ok(Reply::Committed));
        assert_eq!(cluster.scan(3), [2, 0, 7]);
    }
}

#[test]
fn a_successor_outlives_its_predecessor() {
    let (mut cluster, [holder, next]) = start(reserve());
    cluster.deaf = vec![COORDINATOR];
    cluster.submit(holder, commit([added()]));
    assert_eq!(cluster.answer(next), Ok(Reply::Reserved));
    cluster.submit(next, commit([added()]));
    cluster.deaf.clear();
    cluster.replace(&[holder.node.0], []);
    assert_eq!(cluster.answer(next), Ok(Reply::Committed));
    assert_eq!(cluster.scan(3), [1, 0]);
}

#[test]
fn a_holder_that_found_the_row_free_hands_it_over_too() {
    let mut cluster = Cluster::start(5, |_| {});
    cluster.commit(COORDINATOR, [put(HOT, 0)]);
    cluster.rest();
    let [holder, next] = [2, 3].map(|node| cluster.begin(node));
    assert_eq!(cluster.ask(holder, reserve()), Ok(Reply::Reserved));
    cluster.submit(next, reserve());
    assert!(is_kept_waiting(&mut cluster, next));
    cluster.deaf = vec![COORDINATOR, OWNER];
    cluster.submit(holder, commit([added()]));
    assert_eq!(cluster.answer(next), Ok(Reply::Reserved));
}

#[test]
fn a_holder_that_goes_on_to_lock_the_row_gets_it_and_keeps_it() {
    let (mut cluster, [holder, next]) = start(reserve());
    let locked = cluster.ask(holder, lock(HOT, LockMode::ForUpdate, WaitPolicy::Fail));
    assert!(matches!(locked, Ok(Reply::Locked(_))), "{locked:?}");
    cluster.stalled_logs = vec![holder.node.0];
    cluster.submit(holder, commit([Write { claim: Premise::Held, ..put(HOT, 10) }]));
    assert!(is_kept_waiting(&mut cluster, next));
    cluster.stalled_logs.clear();
    assert_eq!(cluster.answer(next), Ok(Reply::Reserved));
    assert_eq!(cluster.ask(next, commit([added()])), Ok(Reply::Committed));
    assert_eq!(cluster.scan(4), [11, 0]);
}

#[test]
fn a_nominee_that_is_cancelled_as_it_gets_the_row_keeps_no_lock() {
    for steps in 0..4 {
        let (mut cluster, [holder, next]) = start(reserve());
        let now = cluster.now;
        cluster.node(next.node.0).cancel(now, next);
        (0..steps).for_each(|_| cluster.step());
        assert_eq!(cluster.ask(holder, commit([added()])), Ok(Reply::Committed));
        assert_eq!(cluster.answer(next), Err(EngineError::Cancelled));
        cluster.rest();
        assert!(!cluster.has_locks(), "after {steps} steps");
    }
}

#[test]
fn a_nominee_can_be_cancelled_while_its_patron_stays_open() {
    let (mut cluster, [_, next]) = start(reserve());
    let (now, before) = (cluster.now, cluster.steps);
    cluster.node(next.node.0).cancel(now, next);
    assert_eq!(cluster.answer(next), Err(EngineError::Cancelled));
    assert_eq!(cluster.steps - before, 2);
}

#[test]
fn a_deadlock_through_a_nominee_ends() {
    let needs = vec![(key(1), LockMode::Share, Premise::Fetch), hot_need()];
    let (mut cluster, [holder, next]) = start(Request::Acquire(needs));
    let closing = lock(1, LockMode::ForUpdate, WaitPolicy::Wait);
    assert_eq!(cluster.ask(holder, closing), Err(EngineError::Deadlock));
    cluster.end(holder);
    assert!(matches!(cluster.answer(next), Ok(Reply::Locked(_))));
}

#[test]
fn a_commit_that_shares_a_row_keeps_nothing_for_its_next_run() {
    for is_exclusive in [false, true] {
        let mut cluster = Cluster::start(5, |_| {});
        cluster.commit(COORDINATOR, [put(HOT, 0)]);
        let [holder, other] = [2, 3].map(|node| cluster.begin(node));
        let reserve = || Request::Reserve { row: key(HOT), increment: one_more(), is_exclusive };
        assert_eq!(cluster.ask(holder, reserve()), Ok(Reply::Reserved));
        cluster.submit(other, reserve());
        assert_eq!(is_kept_waiting(&mut cluster, other), is_exclusive);

        cluster.deaf = vec![OWNER];
        let refuted = tidepool_protocol::SchemaPremise { version: u64::MAX, ..Default::default() };
        let (writes, schema) = (vec![added(), put(7, 7)], Some(refuted));
        cluster.submit(holder, Request::Commit(Commit { writes, schema, ..Commit::default() }));
        assert!(is_kept_waiting(&mut cluster, holder));
        cluster.deaf.clear();
        assert_eq!(cluster.answer(holder), Ok(Reply::Refused));
    }
}

/// The nodes of the waiters, in the order in which they get the row.
fn order_of_service(arrivals: &[u32]) -> Vec<u32> {
    let (mut cluster, [holder, next]) = start(reserve());
    let mut waiting = vec![next];
    for &node in arrivals {
        let waiter = cluster.begin(node);
        cluster.submit(waiter, reserve());
        assert!(is_kept_waiting(&mut cluster, waiter));
        waiting.push(waiter);
    }
    cluster.submit(holder, commit([added()]));
    let mut order = Vec::new();
    cluster.step_until(|cluster| {
        let now = cluster.now;
        let has_row = |it: &TransactionId| cluster.node(it.node.0).take_reply(now, *it).is_some();
        if let Some(place) = waiting.iter().position(has_row) {
            order.push(waiting[place].node.0);
            cluster.submit(waiting.remove(place), commit([added()]));
        }
        waiting.is_empty()
    });
    cluster.rest();
    assert_eq!(cluster.read_latest(4, HOT), Some(arrivals.len() as i64 + 2));
    order.split_off(1)
}

#[test]
fn only_in_a_long_queue_do_the_waiters_of_one_node_stand_together() {
    let first = [2, 3, 4].repeat(4);
    assert_eq!(order_of_service(&first), first);
    let order = order_of_service(&[2, 3, 4].repeat(6));
    assert_eq!(order, [&first[..9], &[2, 2, 2, 3, 3, 3, 4, 4, 4]].concat());
}

#[test]
fn a_nomination_that_crosses_the_commit_is_answered_without_the_owner() {
    let (mut cluster, [holder, next]) = start(reserve());
    assert_eq!(cluster.ask(holder, commit([added()])), Ok(Reply::Committed));
    assert_eq!(cluster.answer(next), Ok(Reply::Reserved));
    let third = cluster.begin(4);
    cluster.deaf = vec![next.node.0];
    cluster.submit(third, reserve());
    assert!(is_kept_waiting(&mut cluster, third));
    cluster.submit(next, commit([added()]));
    cluster.deaf = vec![OWNER];
    assert_eq!(cluster.answer(third), Ok(Reply::Reserved));
    assert_eq!(cluster.ask(third, commit([added()])), Ok(Reply::Committed));
    cluster.deaf.clear();
    assert_eq!(cluster.scan(4), [3, 0]);
}

#[test]
fn a_row_goes_on_before_the_sync_also_if_its_nominee_rolls_back() {
    let (mut cluster, [holder, nominee]) = start(reserve());
    cluster.stalled_logs = vec![holder.node.0];
    cluster.submit(holder, commit([added()]));
    assert_eq!(cluster.answer(nominee), Ok(Reply::Reserved));
    cluster.end(nominee);
    let third = cluster.begin(4);
    assert_eq!(cluster.ask(third, reserve()), Ok(Reply::Reserved));
    assert_eq!(cluster.ask(third, commit([added()])), Ok(Reply::Committed));
    cluster.stalled_logs.clear();
    assert_eq!(cluster.answer(holder), Ok(Reply::Committed));
    assert_eq!(cluster.scan(4), [2, 0]);
}

fn shared_increment() -> Write {
    Write { claim: Premise::escrow(one_more()), ..added() }
}

/// The holder of `start` commits, and has a sharer and then an open transaction behind it. None can get a timestamp.
fn start_behind_a_sharer() -> (Cluster, [TransactionId; 3]) {
    let (mut cluster, [holder, sharer]) = start(commit([shared_increment(), put(8, 8)]));
    let next = cluster.begin(4);
    cluster.submit(next, reserve());
    assert!(is_kept_waiting(&mut cluster, next));
    cluster.slow_link = Some((sharer.node.0, COORDINATOR));
    cluster.submit(holder, commit([added(), put(7, 7)]));
    assert_eq!(cluster.answer(next), Ok(Reply::Reserved));
    (cluster, [holder, sharer, next])
}

#[test]
fn a_holder_behind_a_sharer_reads_only_once_that_is_stamped() {
    for dead in [None, Some(OWNER), Some(2), Some(3)] {
        let (mut cluster, [_, sharer, next]) = start_behind_a_sharer();
        cluster.submit(next, lock(1, LockMode::Share, WaitPolicy::Wait));
        assert!(is_kept_waiting(&mut cluster, next));
        cluster.slow_link = None;
        dead.into_iter().for_each(|dead| cluster.replace(&[dead], []));
        assert!(matches!(cluster.answer(next), Ok(Reply::Locked(_))));
        let before = cluster.scan(1);
        cluster.rest();
        assert_eq!(cluster.scan(1), before, "a sharer has committed under the holder");
        assert!(dead.is_some() || before == [2, 0, 7, 8]);
        assert_eq!(cluster.ask(next, commit([added()])), Ok(Reply::Committed));
        if dead != Some(sharer.node.0) {
            assert_eq!(cluster.answer(sharer), Ok(Reply::Committed));
            assert_eq!(cluster.scan(1), [3, 0, 7, 8]);
        }
    }
}

#[test]
fn a_holder_behind_a_sharer_commits_only_once_that_is_stamped() {
    let (mut cluster, [_, sharer, next]) = start_behind_a_sharer();
    cluster.submit(next, commit([added()]));
    assert!(is_kept_waiting(&mut cluster, next));
    cluster.slow_link = None;
    assert_eq!(cluster.answer(sharer), Ok(Reply::Committed));
    assert_eq!(cluster.answer(next), Ok(Reply::Committed));
    assert_eq!(cluster.scan(1), [3, 0, 7, 8]);
}

#[test]
fn a_sharer_commits_only_after_the_holder_that_let_it_in() {
    let (mut cluster, [holder, sharer]) = start(commit([shared_increment(), put(8, 8)]));
    cluster.slow_link = Some((holder.node.0, COORDINATOR));
    cluster.submit(holder, commit([added()]));
    assert!(is_kept_waiting(&mut cluster, sharer));
    assert_eq!(cluster.count(|metrics| metrics.handovers), 1);
    // It keeps no reader waiting meanwhile.
    let reader = cluster.begin(4);
    let snapshot = cluster.snapshot(reader);
    assert_eq!(cluster.read(reader, 8, snapshot), Ok(None));
    cluster.slow_link = None;
    assert_eq!(cluster.answer(sharer), Ok(Reply::Committed));
    assert_eq!(cluster.scan(1), [2, 0, 8]);
}
