//! Transactions that share a row and draw ids under it commit in the order of those ids.

use tidepool_base::{Change, Edit, Increment, TransactionId};
use tidepool_protocol::{
    Draw, EngineError, LockMode, Premise, Proviso, Reply, Request, SequenceCall, Values,
    WaitPolicy, Write,
};

use crate::cluster::{Cluster, commit, key, lock, put};
use crate::early_draws::{SEQUENCE, at_rest, call};

const ACCOUNT: u32 = 0;

fn one_more() -> Increment {
    Increment { edits: [Edit::Add { column: 0, amount: 1.into() }].into(), guards: Vec::new() }
}

fn share(cluster: &mut Cluster, node: u32) -> TransactionId {
    let payment = cluster.begin(node);
    assert_eq!(
        cluster.ask(
            payment,
            Request::Rank { early: Some(Draw { sequence: SEQUENCE, most: 1 }), later: Vec::new() }
        ),
        Ok(Reply::Noted)
    );
    let share = (key(ACCOUNT), LockMode::NoKeyUpdate, Premise::escrow(one_more()));
    cluster.submit(payment, Request::Acquire(vec![share]));
    payment
}

/// Returns its id too.
fn finish_drawing(cluster: &mut Cluster, payment: TransactionId) -> (TransactionId, u32) {
    assert!(matches!(cluster.answer(payment), Ok(Reply::Locked(_))));
    (payment, call(cluster, payment, SequenceCall::Draw(1)).values.next as u32)
}

fn draw(cluster: &mut Cluster, node: u32) -> (TransactionId, u32) {
    let payment = share(cluster, node);
    finish_drawing(cluster, payment)
}

fn start_commit(cluster: &mut Cluster, (payment, id): (TransactionId, u32)) {
    let (row, change) = (key(ACCOUNT), Change::Edit(one_more().edits));
    cluster.submit(payment, commit([Write { row, change, claim: Premise::Held }, put(id, 0)]));
}

fn is_silent(cluster: &mut Cluster, transaction: TransactionId) -> bool {
    (0..20).for_each(|_| cluster.step());
    let now = cluster.now;
    cluster.node(transaction.node.0).take_reply(now, transaction).is_none()
}

#[test]
fn a_later_drawer_is_held_until_the_earlier_commits_or_ends() {
    for commits in [true, false] {
        let cluster = &mut at_rest();
        let (first, second) = (draw(cluster, 2), draw(cluster, 3));
        start_commit(cluster, second);
        assert!(is_silent(cluster, second.0));
        match commits {
            true => start_commit(cluster, first),
            false => cluster.end(first.0),
        }
        let since = cluster.steps;
        assert_eq!(cluster.answer(second.0), Ok(Reply::Committed));
        assert!(cluster.steps - since < 10, "it was held until the first was overdue");
        assert_eq!(cluster.read_latest(1, ACCOUNT), Some(2 + i64::from(commits)));
        assert_eq!(cluster.count(|it| it.lost_ranks), 0);
    }
}

#[test]
fn one_that_is_overdue_is_overtaken_and_must_run_again() {
    let cluster = &mut at_rest();
    let (slow, quick) = (draw(cluster, 2), draw(cluster, 3));
    start_commit(cluster, quick);
    assert_eq!(cluster.answer(quick.0), Ok(Reply::Committed));
    start_commit(cluster, slow);
    assert_eq!(cluster.answer(slow.0), Err(EngineError::Cascade));
    cluster.rest();
    assert!(!cluster.has_locks());
}

#[test]
fn one_that_waits_for_a_lock_holds_no_one_up_and_keeps_its_rank_unless_overtaken() {
    for is_overtaken in [true, false] {
        let cluster = &mut at_rest();
        let (waiter, other) = (draw(cluster, 2), draw(cluster, 3));
        let holder = cluster.begin(1);
        assert!(cluster.ask(holder, lock(waiter.1, LockMode::Update, WaitPolicy::Wait)).is_ok());
        start_commit(cluster, waiter);
        assert!(is_silent(cluster, waiter.0));
        if is_overtaken {
            start_commit(cluster, other);
            let since = cluster.steps;
            assert_eq!(cluster.answer(other.0), Ok(Reply::Committed));
            assert!(cluster.steps - since < 10, "it was held for one that waits");
        }
        cluster.end(holder);
        let expected = if is_overtaken { Err(EngineError::Cascade) } else { Ok(Reply::Committed) };
        assert_eq!(cluster.answer(waiter.0), expected);
    }
}

#[test]
fn a_sharer_that_has_waited_for_a_holder_draws_after_it() {
    let cluster = &mut at_rest();
    let holder = cluster.begin(2);
    assert!(cluster.ask(holder, lock(ACCOUNT, LockMode::NoKeyUpdate, WaitPolicy::Wait)).is_ok());
    let payment = share(cluster, 3);
    assert!(is_silent(cluster, payment));
    let holders_id = call(cluster, holder, SequenceCall::Draw(1)).values.next as u32;
    cluster.end(holder);
    assert_eq!((holders_id, finish_drawing(cluster, payment).1), (1, 2));
}

#[test]
fn an_increment_that_has_no_rank_waits_for_those_that_have() {
    let cluster = &mut at_rest();
    let (payment, deposit) = (draw(cluster, 2), cluster.begin(3));
    let (change, claim) = (Change::Edit(one_more().edits), Premise::escrow(one_more()));
    cluster.submit(deposit, commit([Write { row: key(ACCOUNT), change, claim }]));
    assert!(is_silent(cluster, deposit));
    start_commit(cluster, payment);
    assert_eq!(cluster.answer(deposit), Ok(Reply::Committed));
}

#[test]
fn sharers_that_wait_stand_together_past_those_who_wait_for_a_chain() {
    let cluster = &mut at_rest();
    let (holder, follower) = (cluster.begin(1), cluster.begin(2));
    assert!(cluster.ask(holder, lock(ACCOUNT, LockMode::NoKeyUpdate, WaitPolicy::Wait)).is_ok());
    let first = share(cluster, 3);
    assert!(is_silent(cluster, first));
    let follow = (key(ACCOUNT), LockMode::NoKeyUpdate, Premise::successor(None, false));
    cluster.submit(follower, Request::Acquire(vec![follow]));
    assert!(is_silent(cluster, follower));
    let second = share(cluster, 3);
    assert!(is_silent(cluster, second));
    cluster.end(holder);
    let sharers = [first, second].map(|it| finish_drawing(cluster, it));
    let third = share(cluster, 3);
    assert!(is_silent(cluster, third));
    sharers.into_iter().for_each(|it| start_commit(cluster, it));
    assert!(matches!(cluster.answer(follower), Ok(Reply::Locked(_))));
}

#[test]
fn a_row_that_many_read_sends_sharers_to_its_chain_and_soon_forgets_however_few_those_are() {
    let cluster = &mut at_rest();
    let follow = || {
        let premise = Premise::successor(Some(one_more().into()), false);
        Request::Acquire(vec![(key(ACCOUNT), LockMode::NoKeyUpdate, premise)])
    };
    // A row that no one holds forgets.
    let keeper = cluster.begin(1);
    assert!(cluster.ask(keeper, lock(ACCOUNT, LockMode::KeyShare, WaitPolicy::Wait)).is_ok());
    for _ in 0..4 {
        let reader = cluster.begin(2);
        assert!(cluster.ask(reader, follow()).is_ok());
        cluster.end(reader);
    }
    let is_sent_to_chain = |cluster: &mut Cluster| {
        let payment = share(cluster, 3);
        let is_sent = cluster.answer(payment) == Ok(Reply::Unranked);
        let Request::Acquire(needs) = follow() else { unreachable!() };
        let follow =
            Request::AcquireWith(needs, Proviso { could_rank: true, ..Proviso::default() });
        assert!(!is_sent || cluster.ask(payment, follow).is_ok());
        cluster.end(payment);
        is_sent
    };
    assert!((0..3).all(|_| is_sent_to_chain(cluster)));
    let later = cluster.now + std::time::Duration::from_secs(1);
    while cluster.now < later {
        cluster.step();
    }
    assert!(!is_sent_to_chain(cluster));
}

/// An earlier drawer that is still running and a later one that is held, across a change of members.
fn meet(change: fn(&mut Cluster)) -> [Result<Reply, EngineError>; 2] {
    let cluster = &mut at_rest();
    let (first, held) = (draw(cluster, 2), draw(cluster, 3));
    start_commit(cluster, held);
    assert!(is_silent(cluster, held.0));
    change(cluster);
    (0..20).for_each(|_| cluster.step());
    let now = cluster.now;
    let early = cluster.node(3).take_reply(now, held.0);
    assert!(early.as_ref().is_none_or(Result::is_err), "it has passed the earlier drawer");
    start_commit(cluster, first);
    let answers = [cluster.answer(first.0), early.unwrap_or_else(|| cluster.answer(held.0))];
    cluster.rest();
    assert!(!cluster.has_locks());
    answers
}

#[test]
fn ranks_end_with_their_coordinator_or_their_era() {
    let changes: [fn(&mut Cluster); 3] = [
        |cluster| cluster.replace(&[1], [4]),
        |cluster| cluster.demote(1),
        |cluster| cluster.replace(&[], [4]),
    ];
    for change in changes {
        assert_eq!(meet(change), [Err(EngineError::Cascade), Err(EngineError::Cascade)]);
    }
}

#[test]
fn ranks_keep_their_order_across_any_other_epoch() {
    let changes: [fn(&mut Cluster); 3] =
        [Cluster::start_epoch, |cluster| cluster.demote(2), |cluster| cluster.demote(3)];
    for change in changes {
        assert_eq!(meet(change), [Ok(Reply::Committed), Ok(Reply::Committed)]);
    }
}

#[test]
fn an_epoch_at_any_step_of_a_draw_and_a_commit_costs_no_rank_and_leaves_no_hold() {
    for (steps, is_drawing) in (0..8).flat_map(|it| [(it, false), (it, true)]) {
        let cluster = &mut at_rest();
        let payment = share(cluster, 3);
        let meet_epoch = |cluster: &mut Cluster| {
            (0..steps).for_each(|_| cluster.step());
            cluster.demote(2);
        };
        if is_drawing {
            meet_epoch(cluster);
        }
        assert!(matches!(cluster.answer(payment), Ok(Reply::Locked(_))));
        let mut dispensed = call(cluster, payment, SequenceCall::Draw(1));
        if dispensed.values.count == 0 {
            let values = Values { next: 100, step: 1, count: 10 };
            call_aside(cluster, SequenceCall::Stock(dispensed.generation, 0, values));
            dispensed = call(cluster, payment, SequenceCall::Draw(1));
        }
        start_commit(cluster, (payment, dispensed.values.next as u32));
        if !is_drawing {
            meet_epoch(cluster);
        }
        let since = cluster.steps;
        assert_eq!(cluster.answer(payment), Ok(Reply::Committed), "{steps}, {is_drawing}");
        assert!(cluster.steps - since < 20, "it was held for a rank that no one has");
    }
}

fn call_aside(cluster: &mut Cluster, request: SequenceCall) {
    let other = cluster.begin(1);
    call(cluster, other, request);
    cluster.end(other);
}

/// DDL keeps such a row's transfers waiting for their table, and must not leave them in a queue for the row.
#[test]
fn a_row_that_many_share_counts_as_crowded() {
    let cluster = &mut at_rest();
    let is_crowded_after = |_: &u32| {
        draw(cluster, 2);
        cluster.node(2).is_crowded(&key(ACCOUNT))
    };
    assert_eq!((0..20).find(is_crowded_after), Some(8));
}

#[test]
fn early_timestamps_return_once_the_lost_ranks_are_paid_for() {
    const LOST: usize = 40;
    let cluster = &mut at_rest();
    let stocker = cluster.begin(1);
    let generation = call(cluster, stocker, SequenceCall::Peek).generation;
    let stock = Values { next: 33, step: 1, count: 10_000 };
    call(cluster, stocker, SequenceCall::Stock(generation, 1, stock));
    let commit_on = |cluster: &mut Cluster, payment: (TransactionId, u32)| {
        start_commit(cluster, payment);
        let answer = cluster.answer(payment.0);
        cluster.end(payment.0);
        answer
    };
    let slow = [2; LOST].map(|node| draw(cluster, node));
    let quick = draw(cluster, 3);
    assert_eq!(commit_on(cluster, quick), Ok(Reply::Committed));
    slow.into_iter().for_each(|payment| start_commit(cluster, payment));
    assert!(slow.iter().all(|it| cluster.answer(it.0) == Err(EngineError::Cascade)));
    slow.into_iter().for_each(|payment| cluster.end(payment.0));

    let [in_debt, afterwards] = [16 * LOST, 100].map(|commits| {
        let before = cluster.count(|it| it.early_commits);
        for _ in 0..commits {
            let payment = draw(cluster, 2);
            assert_eq!(commit_on(cluster, payment), Ok(Reply::Committed));
        }
        cluster.count(|it| it.early_commits) - before
    });
    assert!(in_debt < 100 && afterwards > 90, "{in_debt} early commits, and then {afterwards}");
}
