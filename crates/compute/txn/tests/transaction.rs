//! [`Transaction`] over the engine in memory: scenarios, and random programs against a map.

use std::collections::BTreeMap;
use std::pin::{Pin, pin};
use std::rc::Rc;
use std::task::{Context, Poll, Waker};

use tidepool_base::{Amount, Edit, Field, Guard, Increment, KeyRange, Row, TreeId};
use tidepool_txn::{
    DrawingHabit, Engine, EngineError, Increments, Isolation, LockMode, MemoryEngine, Request,
    RowKey, SequenceCall, TableLock, TableLockMode, Transaction, Values, View, WaitPolicy,
};

const TREE: TreeId = TreeId(2000);

fn key(number: u8) -> RowKey {
    RowKey { tree: TREE, key: [number][..].into() }
}

fn row(balance: i64) -> Row {
    Row::from_iter([Field::Integer(balance)])
}

fn balance(row: &[u8]) -> i64 {
    let Some(Field::Integer(balance)) = Row::from(row).fields().next() else { panic!("{row:?}") };
    balance
}

/// Adds `amount`, if the balance stays at or above zero.
fn add(amount: i64) -> Increment {
    let guards = vec![Guard::AtLeast { column: 0, units: Amount::from(0).units() }];
    Increment { edits: [Edit::Add { column: 0, amount: amount.into() }].into(), guards }
}

/// Polls many times, since a future may yield without waiting for anything.
fn attempt<T>(mut future: Pin<&mut impl Future<Output = T>>) -> Option<T> {
    (0..1000).find_map(|_| match future.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
        Poll::Ready(value) => Some(value),
        Poll::Pending => None,
    })
}

fn now<T>(future: impl Future<Output = T>) -> T {
    attempt(pin!(future)).expect("it should not wait")
}

/// Rows 1 and 2, with 100 each.
fn bank() -> Rc<MemoryEngine> {
    let engine = MemoryEngine::new();
    let loader = begin(&engine);
    (1..=2).for_each(|number| loader.put(&key(number), row(100)).unwrap());
    now(loader.commit()).unwrap();
    engine
}

fn begin(engine: &Rc<MemoryEngine>) -> Transaction {
    Transaction::begin(engine.clone(), Isolation::ReadCommitted).unwrap()
}

fn speculating(engine: &Rc<MemoryEngine>) -> Transaction {
    let transaction = begin(engine);
    transaction.speculate();
    transaction
}

fn scan(view: &View, reverse: bool) -> Vec<(u8, i64)> {
    let (mut scanner, mut all) = (view.scan(TREE, KeyRange::default(), reverse), Vec::new());
    while let Some(batch) = now(scanner.next_batch(3)).unwrap() {
        all.extend(batch.iter().map(|(key, row)| (key[0], balance(row))));
    }
    all
}

fn committed(engine: &Rc<MemoryEngine>) -> Vec<(u8, i64)> {
    scan(&begin(engine).view(), false)
}

async fn update(transaction: &Transaction, number: u8, amount: i64) -> Result<(), EngineError> {
    let locked =
        transaction.view().lock(&key(number), LockMode::NoKeyUpdate, WaitPolicy::Wait).await?;
    transaction.put(&key(number), row(balance(&locked.unwrap().row.unwrap()) + amount))
}

#[test]
fn a_speculative_transfer_is_one_request() {
    let engine = bank();
    let (transfer, before) = (speculating(&engine), engine.requests());
    assert_eq!(now(transfer.increment(&key(1), add(-30), false)), Ok(true));
    assert_eq!(now(transfer.increment(&key(2), add(30), false)), Ok(true));
    assert_eq!(now(transfer.require(&key(2))), Ok(true));
    assert_eq!(now(transfer.insert(&key(3), row(0))), Ok(true));
    now(transfer.commit()).unwrap();
    assert_eq!(engine.requests() - before, 1);
    assert_eq!(committed(&engine), [(1, 70), (2, 130), (3, 0)]);
}

#[test]
fn every_wrong_assumption_asks_for_a_rerun_that_no_savepoint_stops() {
    let guesses: [fn(&Transaction) -> _; 4] = [
        |it| now(it.increment(&key(1), add(-101), false)),
        |it| now(it.increment(&key(9), add(1), false)),
        |it| now(it.insert(&key(1), row(0))),
        |it| now(it.require(&key(9))),
    ];
    let engine = bank();
    for (guess, increments) in
        guesses.iter().flat_map(|it| [(it, Increments::Committing), (it, Increments::Deferred)])
    {
        let transaction = speculating(&engine);
        assert_eq!(guess(&transaction), Ok(true));
        assert_eq!(now(transaction.commit()), Err(EngineError::Rerun));

        let transaction = speculating(&engine);
        transaction.set_increments(increments);
        let savepoint = transaction.savepoint();
        assert_eq!(guess(&transaction), Ok(true));
        assert_eq!(now(transaction.rollback_to(savepoint)), Err(EngineError::Rerun));
        assert_eq!(now(transaction.commit()), Err(EngineError::Rerun));
    }
    assert_eq!(committed(&engine), [(1, 100), (2, 100)]);
}

#[test]
fn a_read_first_takes_the_locks_of_earlier_statements() {
    let engine = bank();
    let (holder, guesser) = (begin(&engine), speculating(&engine));
    now(update(&holder, 1, 5)).unwrap();
    now(update(&holder, 2, 5)).unwrap();
    now(guesser.increment(&key(1), add(1), false)).unwrap();
    let (view, other) = (guesser.view(), key(2));
    let mut read = pin!(view.get(&other));
    assert_eq!(attempt(read.as_mut()), None);
    now(holder.commit()).unwrap();
    assert_eq!(attempt(read), Some(Ok(Some(row(105)))));
    now(guesser.commit()).unwrap();
    assert_eq!(committed(&engine), [(1, 106), (2, 105)]);
}

#[test]
fn deferred_increments_overlap_until_one_is_read() {
    let engine = bank();
    let (first, second) = (begin(&engine), speculating(&engine));
    for transaction in [&first, &second] {
        transaction.set_increments(Increments::Deferred);
        assert_eq!(now(transaction.increment(&key(1), add(-40), false)), Ok(true));
        now(transaction.make_final()).unwrap();
    }
    let (view, reserved) = (second.view(), key(1));
    let mut read = pin!(view.get(&reserved));
    assert_eq!(attempt(read.as_mut()), None);
    now(first.commit()).unwrap();
    assert_eq!(attempt(read), Some(Ok(Some(row(20)))));
    now(second.commit()).unwrap();
    assert_eq!(committed(&engine), [(1, 20), (2, 100)]);
}

#[test]
fn reading_only_its_own_rows_settles_no_assumption() {
    let transaction = speculating(&bank());
    now(transaction.insert(&key(3), row(7))).unwrap();
    let view = transaction.view();
    assert!(view.guess(&Rc::default()));
    assert_eq!(now(view.get(&key(3))), Ok(Some(row(7))));
    assert!(transaction.is_unverified());
    assert_eq!(now(view.get_all(&[key(1), key(3)])), Ok(vec![Some(row(100)), Some(row(7))]));
    assert!(!transaction.is_unverified());
}

#[test]
fn an_increment_whose_row_was_read_last_time_is_locked_at_once() {
    let (engine, habit) = (bank(), Rc::default());
    for (expected, lock) in [(101, None), (102, Some(LockMode::NoKeyUpdate))] {
        let transaction = speculating(&engine);
        transaction.note_habit(TREE, &habit);
        assert_eq!(now(transaction.increment(&key(1), add(1), false)), Ok(true));
        now(transaction.make_final()).unwrap();
        assert_eq!(transaction.lock_held(&key(1)), lock);
        assert_eq!(now(transaction.view().get(&key(1))), Ok(Some(row(expected))));
        now(transaction.commit()).unwrap();
    }
}

#[test]
fn repeatable_read_refuses_the_second_writer_and_serializable_refuses_write_skew() {
    for (isolation, skew) in [
        (Isolation::RepeatableRead, Ok(())),
        (Isolation::Serializable, Err(EngineError::ReadsChanged)),
    ] {
        let engine = bank();
        let [first, second, third] =
            [(); 3].map(|()| Transaction::begin(engine.clone(), isolation).unwrap());
        for transaction in [&first, &second, &third] {
            assert_eq!(scan(&transaction.view(), false).len(), 2);
        }
        now(update(&first, 1, -150)).unwrap();
        now(update(&second, 2, -150)).unwrap();
        now(first.commit()).unwrap();
        assert_eq!(now(update(&third, 1, 1)), Err(EngineError::ConcurrentUpdate));
        assert_eq!(now(second.commit()), skew);
    }
}

#[test]
fn a_forecast_is_withdrawn_if_ddl_has_come_during_its_wait() {
    for has_ddl in [false, true] {
        let engine = bank();
        let (holder, waiter, hot) = (begin(&engine), speculating(&engine), key(1));
        now(update(&holder, 1, 1)).unwrap();
        let view = waiter.view();
        let mut waiting = pin!(view.lock_incumbent(&hot, LockMode::NoKeyUpdate, Some(add(1))));
        assert_eq!(attempt(waiting.as_mut()), None);
        if has_ddl {
            now(holder.hold_table_lock(
                TableLock { space: 0, id: 1 },
                TableLockMode::Exclusive,
                true,
            ))
            .unwrap();
        }
        now(holder.commit()).unwrap();
        now(waiting).unwrap().unwrap();
        // Only a forecast that still stands is left to be withdrawn now.
        let before = engine.requests();
        now(waiter.make_final()).unwrap();
        assert_eq!(engine.requests() - before, u64::from(!has_ddl));
    }
}

/// Without that promise each follower on a hot row draws only after its predecessor's commit, and a convoy forms.
#[test]
fn a_waiter_does_not_keep_later_transactions_from_promising_their_last_draw() {
    let (engine, sequence, habit) = (bank(), TreeId(3000), Rc::new(DrawingHabit::default()));
    let empty = now(begin(&engine).draw(sequence)).unwrap();
    let stock = SequenceCall::Stock(empty.generation, 0, Values { next: 1, step: 1, count: 32 });
    let stocker = engine.begin().unwrap();
    engine.submit(stocker, Request::Sequence(sequence, stock));
    now(std::future::poll_fn(|context| engine.poll_reply(stocker, context))).unwrap();
    let payment = || {
        let payment = speculating(&engine);
        payment.share_habit(&habit);
        payment
    };
    // Only a promise is left to be withdrawn.
    let promises = || {
        let payment = payment();
        assert_eq!(now(payment.draw(sequence)).unwrap().values.count, 1);
        payment.take_drawn(sequence).unwrap();
        let before = engine.requests();
        now(payment.make_final()).unwrap();
        engine.requests() > before
    };
    assert!(!promises(), "the first has yet to learn how many draws there are");

    let (holder, waiter) = (begin(&engine), payment());
    now(update(&holder, 1, 1)).unwrap();
    let mut waiting = pin!(update(&waiter, 1, 1));
    assert_eq!(attempt(waiting.as_mut()), None);
    now(holder.commit()).unwrap();
    now(waiting).unwrap();
    now(waiter.draw(sequence)).unwrap();
    assert!(now(waiter.insert(&key(3), row(0))).unwrap());
    now(waiter.commit()).unwrap();
    assert!(promises());
}

/// Until then other takers pass its row without asking whether it has ended.
#[test]
fn a_taker_locks_a_row_again_before_it_commits_unless_the_row_goes_with_it() {
    let requests_to_commit = |deletes: bool| {
        let engine = bank();
        let taker = begin(&engine);
        now(taker.view().lock_first(
            TREE,
            KeyRange::default(),
            LockMode::Delete,
            1,
            tidepool_txn::Pick::Any,
        ))
        .unwrap();
        if deletes {
            taker.delete(&key(1)).unwrap();
        }
        taker.put(&key(3), row(0)).unwrap();
        let before = engine.requests();
        now(taker.commit()).unwrap();
        engine.requests() - before
    };
    assert_eq!(requests_to_commit(false), requests_to_commit(true) + 1);
}

#[test]
fn a_savepoint_releases_only_later_locks() {
    let engine = bank();
    let (holder, other) = (speculating(&engine), begin(&engine));
    now(holder.require(&key(1))).unwrap();
    let savepoint = holder.savepoint();
    now(holder.increment(&key(1), add(1), false)).unwrap();
    now(update(&holder, 2, 1)).unwrap();
    now(holder.rollback_to(savepoint)).unwrap();
    now(update(&other, 2, 7)).unwrap();
    let required = key(1);
    let mut blocked = pin!(other.lock_newest(&required, LockMode::Update));
    assert_eq!(attempt(blocked.as_mut()), None);
    other.interrupt().raise(EngineError::LockTimeout);
    assert_eq!(attempt(blocked), Some(Err(EngineError::LockTimeout)));
    drop(holder);
    other.interrupt().clear();
    now(update(&other, 1, 7)).unwrap();
}

#[test]
fn a_transaction_has_a_size_limit_but_may_rewrite_a_row_without_end() {
    let (transaction, large) = (begin(&bank()), Row::from_iter([Field::Bytes(&[0; 1 << 20])]));
    for _ in 0..200 {
        let _statement = transaction.view();
        transaction.put(&key(1), large.clone()).unwrap();
    }
    let outcome = (0..100).try_for_each(|number| transaction.put(&key(number), large.clone()));
    assert_eq!(outcome, Err(EngineError::TooLarge));
}

#[test]
fn random_programs_see_what_a_map_would() {
    for seed in 1..=400_u64 {
        let mut state = seed.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let mut below = |limit: u64| {
            state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            (state >> 33) % limit
        };
        let engine = bank();
        let transaction = if seed % 2 == 0 { speculating(&engine) } else { begin(&engine) };
        transaction.set_increments(if seed % 3 == 0 {
            Increments::Deferred
        } else {
            Increments::Committing
        });
        let mut model = BTreeMap::from([(1, 100), (2, 100)]);
        let (mut views, mut savepoints) = (Vec::new(), Vec::new());
        for _ in 0..80 {
            let number = below(if seed % 5 == 0 { 4 } else { 20 }) as u8;
            match (below(9), model.get(&number).copied()) {
                (0..=2, None) => {
                    assert_eq!(now(transaction.insert(&key(number), row(1))), Ok(true));
                    model.insert(number, 1);
                }
                (0 | 1, Some(old)) => {
                    if !now(transaction.increment(&key(number), add(3), false)).unwrap() {
                        now(update(&transaction, number, 3)).unwrap();
                    }
                    model.insert(number, old + 3);
                }
                (2, Some(_)) => {
                    now(transaction.lock_newest(&key(number), LockMode::Update)).unwrap();
                    transaction.delete(&key(number)).unwrap();
                    model.remove(&number);
                }
                (3, _) => views.push((transaction.view(), model.clone(), savepoints.len())),
                (4, _) => savepoints.push((transaction.savepoint(), model.clone())),
                (5, _) if !savepoints.is_empty() => {
                    savepoints.truncate(1 + below(savepoints.len() as u64) as usize);
                    views.retain(|view| view.2 < savepoints.len());
                    let (savepoint, then) = savepoints.last().unwrap();
                    now(transaction.rollback_to(*savepoint)).unwrap();
                    model = then.clone();
                }
                (6, _) if !savepoints.is_empty() => {
                    transaction.release(savepoints.pop().unwrap().0);
                    views.iter_mut().for_each(|view| view.2 = view.2.min(savepoints.len()));
                }
                (7, Some(_)) => assert_eq!(now(transaction.require(&key(number))), Ok(true)),
                _ if !views.is_empty() => {
                    let (view, then, _) = views.swap_remove(below(views.len() as u64) as usize);
                    assert_eq!(
                        now(view.get(&key(number))).unwrap(),
                        then.get(&number).copied().map(row)
                    );
                    assert_eq!(
                        scan(&view, true),
                        then.into_iter().rev().collect::<Vec<_>>(),
                        "{seed}"
                    );
                }
                _ => {}
            }
        }
        now(transaction.commit()).unwrap();
        assert_eq!(committed(&engine), model.into_iter().collect::<Vec<_>>(), "{seed}");
    }
}

fn set_balances(engine: &Rc<MemoryEngine>, balances: &[(u8, i64)]) {
    let writer = Transaction::begin(engine.clone(), Isolation::ReadCommitted).unwrap();
    for &(number, balance) in balances {
        now(writer.view().lock(&key(number), LockMode::Update, WaitPolicy::Wait)).unwrap();
        writer.put(&key(number), row(balance)).unwrap();
    }
    now(writer.commit()).unwrap();
}

/// A view that has read at a guess: row 1, and that there are no rows from 5 on.
fn guessing(engine: &Rc<MemoryEngine>) -> View {
    let view = Transaction::begin(engine.clone(), Isolation::ReadCommitted).unwrap().view();
    assert!(view.guess(&Rc::default()));
    assert_eq!(now(view.get(&key(1))), Ok(Some(row(100))));
    let rest = KeyRange { start: key(5).key, end: None };
    assert_eq!(now(view.scan(TREE, rest, false).next_batch(9)), Ok(None));
    assert!(!view.has_snapshot());
    view
}

#[test]
fn a_guess_that_is_refused_goes_on_from_just_before_the_first_change_to_its_reads() {
    for changed in [1, 7] {
        let engine = bank();
        let view = guessing(&engine);
        set_balances(&engine, &[(2, 101)]);
        set_balances(&engine, &[(changed, 0), (2, 102)]);
        set_balances(&engine, &[(1, 0), (2, 103)]);
        assert_eq!(now(view.get_all(&[key(1), key(2)])), Ok(vec![Some(row(100)), Some(row(101))]));
    }
}

#[test]
fn a_guess_is_settled_before_a_lock_an_output_another_view_and_long_work() {
    let events: [fn(&Transaction); 4] = [
        |it| drop(now(it.view().lock(&key(3), LockMode::Update, WaitPolicy::Wait)).unwrap()),
        |it| _ = now(it.make_final()).unwrap(),
        |it| drop(now(it.view().get_alone(&key(2))).unwrap()),
        |it| (0..20_000).for_each(|_| now(it.breathe()).unwrap()),
    ];
    for event in events {
        let engine = bank();
        let view = guessing(&engine);
        event(view.transaction());
        set_balances(&engine, &[(2, 101)]);
        assert_eq!(now(view.get(&key(2))), Ok(Some(row(100))));
    }
}

/// Each lock keeps a leaf in a cache, however little the transaction itself keeps of the row.
#[test]
fn a_purge_of_a_few_wide_rows_spills() {
    let (engine, wide) = (MemoryEngine::new(), Row::from_iter([Field::Bytes(&[0; 64 << 10])]));
    let loader = begin(&engine);
    (0..100).for_each(|number| loader.put(&key(number), wide.clone()).unwrap());
    now(loader.commit()).unwrap();

    let purge = begin(&engine);
    purge.set_memory(256 << 10);
    for number in 0..100 {
        now(purge.lock_ahead(&[key(number)], LockMode::Delete)).unwrap();
        purge.delete(&key(number)).unwrap();
        assert!((0..100).filter_map(|it| purge.lock_held(&key(it))).count() < 20);
    }
    now(purge.commit()).unwrap();
    assert_eq!(committed(&engine), []);
}
