//! Transactions that spill, each step at a moment that the test chooses.

mod delegates;
mod gated;

use std::pin::{Pin, pin};
use std::rc::Rc;
use std::task::{Context, Poll, Waker};

use gated::Gated;
use tidepool_base::{Field, Fields, KeyRange, Row, TreeId};
use tidepool_txn::{
    Engine, EngineError, Isolation, LockMode, Request, RowKey, Transaction, WaitPolicy,
    clean_up_after_writers,
};

const TABLE: TreeId = TreeId(2000);
const ACCOUNT: u8 = 1;
/// Written with no lock of its own, like an index's entry of the account.
const ENTRY: u8 = 9;
const DELETED: u8 = 2;

fn key(number: u8) -> RowKey {
    RowKey { tree: TABLE, key: [number][..].into() }
}

fn row(balance: i64) -> Row {
    Row::from_iter([Field::Integer(balance)])
}

fn balance(row: Option<Row>) -> Option<i64> {
    match Fields::of(&row?).next() {
        Some(Field::Integer(balance)) => Some(balance),
        other => panic!("no one wrote {other:?}"),
    }
}

/// Polls many times, since a future may yield without waiting for anything.
fn attempt<T>(mut future: Pin<&mut impl Future<Output = T>>) -> Option<T> {
    let context = &mut Context::from_waker(Waker::noop());
    (0..100).find_map(|_| match future.as_mut().poll(context) {
        Poll::Ready(value) => Some(value),
        Poll::Pending => None,
    })
}

#[track_caller]
fn now<T>(future: impl Future<Output = Result<T, EngineError>>) -> T {
    attempt(pin!(future)).expect("it should not wait").unwrap()
}

/// The account holds 100.
fn bank() -> Rc<Gated> {
    let engine = Gated::new();
    let loader = begin(&engine, Isolation::ReadCommitted);
    loader.put(&key(ACCOUNT), row(100)).unwrap();
    now(loader.commit());
    engine
}

fn begin(engine: &Rc<Gated>, isolation: Isolation) -> Transaction {
    let transaction = Transaction::begin(engine.clone(), isolation).unwrap();
    now(transaction.fix_snapshot());
    transaction
}

/// It spills all that it has at each [`spill`], and at no other time.
fn large(engine: &Rc<Gated>) -> Transaction {
    let transaction = begin(engine, Isolation::ReadCommitted);
    transaction.set_memory(0);
    spill(&transaction);
    transaction
}

fn spill(transaction: &Transaction) {
    now(transaction.breathe());
}

async fn lock(transaction: &Transaction, mode: LockMode) -> Result<Option<i64>, EngineError> {
    let locked = transaction.view().lock(&key(ACCOUNT), mode, WaitPolicy::Wait).await?;
    Ok(balance(locked.expect("it has waited").row))
}

fn set(transaction: &Transaction, balance: i64) {
    now(lock(transaction, LockMode::NoKeyUpdate));
    transaction.put(&key(ACCOUNT), row(balance)).unwrap();
}

fn committed(engine: &Rc<Gated>, number: u8) -> Option<i64> {
    balance(now(begin(engine, Isolation::ReadCommitted).view().get(&key(number))))
}

fn clean_up(engine: &Rc<Gated>) {
    now(clean_up_after_writers(&(engine.clone() as Rc<dyn Engine>)));
}

fn is_batch(request: &Request) -> bool {
    matches!(request, Request::Spill { .. })
}

#[test]
fn a_rollback_undoes_a_write_that_came_back_under_a_later_savepoint() {
    for mode in [LockMode::KeyShare, LockMode::NoKeyUpdate] {
        let engine = bank();
        let writer = large(&engine);
        let outer = writer.savepoint();
        set(&writer, 70);
        spill(&writer);
        let inner = writer.savepoint();
        now(lock(&writer, mode));
        now(writer.rollback_to(inner));
        now(writer.rollback_to(outer));
        now(writer.commit());
        assert_eq!(committed(&engine, ACCOUNT), Some(100), "{mode:?}");
    }
}

#[test]
fn a_write_that_was_undone_does_not_push_out_the_one_before_it() {
    let engine = bank();
    let writer = large(&engine);
    set(&writer, 105);
    let outer = writer.savepoint();
    set(&writer, -2);
    spill(&writer);
    let inner = writer.savepoint();
    set(&writer, 1000);
    now(writer.rollback_to(inner));
    now(writer.rollback_to(outer));
    writer.release(outer);
    spill(&writer);
    now(writer.commit());
    assert_eq!(committed(&engine, ACCOUNT), Some(105));
}

#[test]
fn a_batch_does_not_overtake_an_earlier_one() {
    let engine = bank();
    let writer = large(&engine);
    set(&writer, 70);
    writer.put(&key(ENTRY), row(1)).unwrap();
    engine.hold(is_batch);
    spill(&writer);
    let savepoint = writer.savepoint();
    writer.delete(&key(ENTRY)).unwrap();
    spill(&writer);
    engine.open();
    now(writer.rollback_to(savepoint));
    now(writer.commit());
    assert_eq!(committed(&engine, ENTRY), Some(1));
}

#[test]
fn a_batch_is_held_back_only_by_an_earlier_one_with_its_keys() {
    for (second, is_sent) in [(ENTRY, false), (ENTRY + 1, true)] {
        let engine = bank();
        let writer = large(&engine);
        set(&writer, 70);
        spill(&writer);
        writer.put(&key(ENTRY), row(1)).unwrap();
        engine.hold(is_batch);
        spill(&writer);
        writer.put(&key(second), vec![0; 1000].into()).unwrap();
        spill(&writer);
        assert_eq!(engine.largest_commit_bytes.get() >= 1000, is_sent);
    }
}

#[test]
fn a_rollback_keeps_a_row_until_its_entries_have_landed() {
    let engine = bank();
    let (first, second) = (begin(&engine, Isolation::ReadCommitted), large(&engine));
    let savepoint = first.savepoint();
    set(&first, 70);
    first.set_memory(0);
    spill(&first);
    first.put(&key(ENTRY), row(1)).unwrap();
    engine.hold(is_batch);
    spill(&first);

    let mut rollback = pin!(first.rollback_to(savepoint));
    let mut locking = pin!(lock(&second, LockMode::NoKeyUpdate));
    assert_eq!((attempt(rollback.as_mut()), attempt(locking.as_mut())), (None, None));
    engine.open();
    now(rollback);
    now(first.commit());
    now(locking);
    second.put(&key(ENTRY), row(2)).unwrap();
    spill(&second);
    now(second.commit());
    assert_eq!(committed(&engine, ENTRY), Some(2));
}

#[test]
fn a_glance_says_nothing_of_a_key_that_may_have_been_spilled() {
    let writer = large(&bank());
    set(&writer, 70);
    spill(&writer);
    assert_eq!(now(writer.glance(&key(ACCOUNT))), None);
}

#[test]
fn the_head_of_a_queue_is_locked_also_if_it_is_an_intent() {
    let engine = bank();
    let take = |worker: &Transaction| {
        let view = worker.view();
        now(view.lock_first(
            TABLE,
            KeyRange::default(),
            LockMode::ForUpdate,
            1,
            tidepool_txn::Pick::Any,
        ))
        .0
        .len()
    };
    let writer = large(&engine);
    set(&writer, 70);
    spill(&writer);
    let workers = [(); 2].map(|()| begin(&engine, Isolation::ReadCommitted));
    assert_eq!(take(&workers[0]), 0);
    now(writer.commit());
    assert_eq!(workers.each_ref().map(take), [1, 0]);
}

#[test]
fn a_transaction_does_not_skip_its_own_row_in_a_batch() {
    let engine = bank();
    let writer = large(&engine);
    set(&writer, 70);
    engine.hold(is_batch);
    spill(&writer);
    let view = writer.view();
    let mut asking = pin!(view.are_free(vec![key(ACCOUNT)], LockMode::ForUpdate));
    let early = attempt(asking.as_mut());
    engine.open();
    assert_eq!(early.or_else(|| attempt(asking)), Some(Ok(vec![true])));
}

#[test]
fn a_late_mark_is_no_deletion_to_one_who_has_read_no_intent() {
    let engine = bank();
    let writer = large(&engine);
    now(lock(&writer, LockMode::Delete));
    writer.delete_and_mark(&key(ACCOUNT), DELETED).unwrap();
    writer.put(&key(ACCOUNT), row(70)).unwrap();
    now(writer.commit());

    let view = begin(&engine, Isolation::ReadCommitted).view();
    now(view.snapshot());
    clean_up(&engine);
    assert_eq!(now(view.were_written([key(ACCOUNT).marked(DELETED)])), [false]);
}

/// What a large transaction, the cleaning up or a small transaction does to the account.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Event {
    Snapshot,
    Locks,
    PutsBack,
    Commits,
    RollsBack,
    CleanUp,
    SmallPutsBack,
}

fn is_changed_after(events: &[Event]) -> bool {
    let (engine, mut reader, mut writer) = (bank(), None, None);
    for event in events {
        match event {
            Event::Snapshot => reader = Some(begin(&engine, Isolation::RepeatableRead)),
            Event::Locks | Event::PutsBack => {
                let writer = writer.get_or_insert_with(|| large(&engine));
                now(lock(writer, LockMode::ForUpdate));
                if *event == Event::PutsBack {
                    set(writer, 100);
                }
                spill(writer);
            }
            Event::Commits => now(writer.take().unwrap().commit()),
            Event::RollsBack => writer.take().unwrap().rollback(),
            Event::CleanUp => clean_up(&engine),
            Event::SmallPutsBack => {
                let small = begin(&engine, Isolation::ReadCommitted);
                set(&small, 100);
                now(small.commit());
            }
        }
    }
    match attempt(pin!(lock(&reader.unwrap(), LockMode::NoKeyUpdate))) {
        Some(Ok(Some(100))) => false,
        Some(Err(EngineError::ConcurrentUpdate)) => true,
        other => panic!("{other:?} after {events:?}"),
    }
}

#[test]
fn repeatable_read_notices_a_write_that_leaves_the_same_bytes() {
    use Event::*;
    for events in [
        &[Locks, Snapshot, RollsBack, SmallPutsBack][..],
        &[Locks, Snapshot, Commits, CleanUp, SmallPutsBack],
        &[Snapshot, SmallPutsBack, Locks, RollsBack],
        &[Locks, Snapshot, PutsBack, Commits],
        &[Locks, Snapshot, PutsBack, Commits, CleanUp],
        &[Locks, Snapshot, Commits, PutsBack, Commits, CleanUp],
    ] {
        assert!(is_changed_after(events), "{events:?}");
    }
}

#[test]
fn repeatable_read_overlooks_intents_that_changed_nothing() {
    use Event::*;
    for events in [
        &[Locks, Snapshot, Commits, CleanUp][..],
        &[PutsBack, Snapshot, RollsBack, CleanUp],
        &[PutsBack, Commits, Snapshot, CleanUp],
        &[Snapshot, PutsBack, RollsBack],
        &[PutsBack, Commits, Snapshot, CleanUp, Locks, Commits],
    ] {
        assert!(!is_changed_after(events), "{events:?}");
    }
}

#[test]
fn a_serializable_lock_beside_a_large_writer_counts_as_a_read_of_its_outcome() {
    let engine = bank();
    let writer = large(&engine);
    set(&writer, 70);
    spill(&writer);
    let reader = begin(&engine, Isolation::Serializable);
    assert_eq!(now(lock(&reader, LockMode::KeyShare)), Some(100));
    now(writer.commit());
    reader.put(&key(ENTRY), row(100)).unwrap();
    assert_eq!(attempt(pin!(reader.commit())), Some(Err(EngineError::ReadsChanged)));
}

#[test]
fn no_intent_is_larger_than_a_commit() {
    let wide = |byte: u8| Row::from(vec![byte; 15 << 20]);
    let engine = Gated::new();
    let loader = begin(&engine, Isolation::ReadCommitted);
    loader.put(&key(ACCOUNT), wide(0)).unwrap();
    now(loader.commit());

    let writer = large(&engine);
    let outcomes = [1, 2, 3, 4, 5].map(|byte| {
        writer.savepoint();
        now(writer.lock_newest(&key(ACCOUNT), LockMode::NoKeyUpdate));
        writer.put(&key(ACCOUNT), wide(byte))?;
        attempt(pin!(writer.breathe())).expect("it should not wait")
    });
    assert_eq!(outcomes, [Ok(()), Ok(()), Ok(()), Ok(()), Err(EngineError::TooLarge)]);
}

#[test]
fn rows_that_were_locked_before_the_first_spill_may_grow_to_any_size() {
    let (engine, wide) = (bank(), Row::from(vec![0; 1 << 20]));
    let writer = begin(&engine, Isolation::ReadCommitted);
    writer.set_memory(1 << 20);
    let keys = Vec::from_iter((0..100).map(key));
    now(writer.lock_all(&keys, LockMode::NoKeyUpdate));
    for at in &keys {
        now(writer.lock_newest(at, LockMode::NoKeyUpdate));
        writer.put(at, wide.clone()).unwrap();
        spill(&writer);
    }
    let other = begin(&engine, Isolation::ReadCommitted);
    assert_eq!(committed(&engine, ACCOUNT), Some(100));
    let mut locking = pin!(other.lock_newest(&keys[1], LockMode::NoKeyUpdate));
    assert!(attempt(locking.as_mut()).is_none());
    now(writer.commit());
    assert!(now(locking).row == Some(wide));
}

#[test]
fn wide_rows_are_spilled_a_few_at_a_time() {
    let (engine, keys) = (Gated::new(), Vec::from_iter((0..80).map(key)));
    let wide = |byte: u8| Row::from(vec![byte; 1 << 20]);
    let rewrite = |writer: &Transaction, keys: &[RowKey], row: &Row| {
        for at in keys {
            now(writer.lock_newest(at, LockMode::NoKeyUpdate));
            writer.put(at, row.clone()).unwrap();
            spill(writer);
        }
    };
    let loader = large(&engine);
    // The batches' ranges overlap, so they are swept as one.
    for (low, high) in keys[..40].iter().zip(keys.iter().rev()) {
        loader.put(low, wide(0)).unwrap();
        rewrite(&loader, std::slice::from_ref(high), &wide(0));
    }
    now(loader.commit());
    clean_up(&engine);

    // Its first writes are small, and stay in memory until the last ones have grown.
    let writer = begin(&engine, Isolation::ReadCommitted);
    writer.set_memory(2 << 20);
    rewrite(&writer, &keys, &row(1));
    rewrite(&writer, &keys[..16], &wide(1));
    now(writer.commit());
    assert_eq!(committed(&engine, 79), Some(1));
    assert!(engine.largest_commit_bytes.get() < 20 << 20);
}

#[test]
fn a_list_of_wide_rows_is_not_locked_all_at_once() {
    let (engine, keys) = (Gated::new(), Vec::from_iter((0..16).map(key)));
    let [loader, writer] = [(); 2].map(|()| begin(&engine, Isolation::ReadCommitted));
    keys.iter().for_each(|at| loader.put(at, vec![0; 1 << 20].into()).unwrap());
    now(loader.commit());
    assert!(!now(writer.lock_incumbents(&keys, LockMode::NoKeyUpdate)));
    assert_eq!(writer.lock_held(&keys[15]), None);
}

#[test]
fn the_head_of_a_queue_passes_over_no_intent_for_being_wide() {
    let engine = Gated::new();
    let writer = large(&engine);
    (0..16).for_each(|number| writer.put(&key(number), vec![0; 1 << 20].into()).unwrap());
    spill(&writer);
    now(writer.commit());
    let view = begin(&engine, Isolation::ReadCommitted).view();
    let (taken, _) = now(view.lock_first(
        TABLE,
        KeyRange::default(),
        LockMode::ForUpdate,
        16,
        tidepool_txn::Pick::Any,
    ));
    assert_eq!(taken.len(), 16);
}

#[test]
fn only_locks_that_are_taken_ahead_are_given_back_for_their_width() {
    let (engine, keys) = (Gated::new(), Vec::from_iter((0..10).map(key)));
    let [loader, locker] = [(); 2].map(|()| begin(&engine, Isolation::ReadCommitted));
    keys.iter().for_each(|at| loader.put(at, vec![0; 1 << 20].into()).unwrap());
    now(loader.commit());
    let held = || keys.iter().filter(|at| locker.lock_held(at).is_some()).count();
    now(locker.lock_ahead(&keys, LockMode::NoKeyUpdate));
    assert_eq!(held(), 4);
    now(locker.lock_all(&keys, LockMode::NoKeyUpdate));
    assert_eq!(held(), 10);
}

fn is_free(engine: &Rc<Gated>) -> bool {
    let view = begin(engine, Isolation::ReadCommitted).view();
    now(view.lock(&key(ACCOUNT), LockMode::ForUpdate, WaitPolicy::Skip)).is_some()
}

#[test]
fn a_rollback_is_answered_only_when_its_locks_and_intents_hold_no_row() {
    for is_spilled in [false, true] {
        let engine = bank();
        let writer = large(&engine);
        set(&writer, 70);
        if is_spilled {
            spill(&writer);
        }
        engine.delay_releases();
        attempt(pin!(writer.let_go())).unwrap();
        assert!(is_free(&engine), "spilled: {is_spilled}");
    }
}

#[test]
fn a_rollback_or_a_cancelled_commit_is_answered_only_when_no_batch_holds_a_row() {
    // A rollback sets a timer, which never fires here.
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
    let _within = runtime.enter();
    for commits in [false, true] {
        let engine = bank();
        let writer = large(&engine);
        set(&writer, 70);
        engine.hold(is_batch);
        spill(&writer);
        engine.delay_releases();
        writer.interrupt().raise(EngineError::Cancelled);
        let mut ending = pin!(async {
            match commits {
                true => assert_eq!(writer.commit().await, Err(EngineError::Cancelled)),
                false => writer.let_go().await,
            }
        });
        if attempt(ending.as_mut()).is_none() {
            engine.open();
            attempt(ending).unwrap();
        }
        assert!(is_free(&engine), "commits: {commits}");
    }
}

/// Rows 10 and up, which are more than a transaction with no memory keeps locked by itself.
fn ledger(engine: &Rc<Gated>) -> Vec<RowKey> {
    let (loader, keys) =
        (begin(engine, Isolation::ReadCommitted), Vec::from_iter((10..60).map(key)));
    keys.iter().for_each(|at| loader.put(at, row(1)).unwrap());
    now(loader.commit());
    keys
}

fn free_rows(engine: &Rc<Gated>, keys: &[RowKey], mode: LockMode) -> usize {
    let view = begin(engine, Isolation::ReadCommitted).view();
    keys.iter().filter_map(|at| now(view.lock(at, mode, WaitPolicy::Skip))).count()
}

#[test]
fn large_transactions_share_rows_with_each_other_and_with_small_ones() {
    let engine = Gated::new();
    let keys = ledger(&engine);
    let small = begin(&engine, Isolation::ReadCommitted);
    now(small.lock_all(&keys[..5], LockMode::Share));
    let sharers = [(); 2].map(|()| large(&engine));
    for sharer in &sharers {
        now(sharer.lock_all(&keys, LockMode::Share));
        assert_eq!(free_rows(&engine, &keys, LockMode::Share), keys.len());
        spill(sharer);
        assert_eq!(free_rows(&engine, &keys, LockMode::Share), keys.len());
    }
    now(small.commit());
    for sharer in sharers {
        assert_eq!(free_rows(&engine, &keys, LockMode::NoKeyUpdate), 0);
        now(sharer.commit());
    }
    assert_eq!(free_rows(&engine, &keys, LockMode::Update), keys.len());
}

#[test]
fn locks_that_no_one_else_shares_leave_the_memory() {
    let engine = Gated::new();
    let keys = ledger(&engine);
    let sharer = large(&engine);
    now(sharer.lock_all(&keys, LockMode::Share));
    spill(&sharer);
    assert_eq!(sharer.memory_bytes(), 0);
    assert_eq!(free_rows(&engine, &keys, LockMode::NoKeyUpdate), 0);
    now(sharer.commit());
    assert_eq!(now(clean_up_after_writers(&(engine.clone() as Rc<dyn Engine>))), 1);
    assert_eq!(committed(&engine, 59), Some(1));
}

#[test]
fn an_insert_waits_only_for_an_intent_that_may_free_its_key() {
    for (mode, waits) in [(LockMode::ForUpdate, false), (LockMode::Delete, true)] {
        let engine = bank();
        let holder = large(&engine);
        now(lock(&holder, mode));
        spill(&holder);
        for inserter in [begin(&engine, Isolation::ReadCommitted), large(&engine)] {
            let outcome = attempt(pin!(inserter.insert(&key(ACCOUNT), row(1))));
            assert_eq!(outcome, (!waits).then_some(Ok(false)), "{mode:?}");
        }
    }
}

#[test]
fn an_insert_does_not_wait_for_a_mere_lock_on_a_row_that_was_spilled() {
    let engine = bank();
    let writer = large(&engine);
    set(&writer, 70);
    now(writer.commit());
    let [holder, inserter] = [(); 2].map(|()| begin(&engine, Isolation::ReadCommitted));
    now(lock(&holder, LockMode::ForUpdate));
    assert!(!now(inserter.insert(&key(ACCOUNT), row(1))));
}

#[test]
fn small_batches_share_one_note() {
    let engine = Gated::new();
    let (keys, writer) = (ledger(&engine), large(&engine));
    for pair in keys.chunks(2) {
        engine.hold(is_batch);
        for at in pair {
            now(writer.lock_newest(at, LockMode::NoKeyUpdate));
            spill(&writer);
        }
        engine.open();
        now(writer.view().are_free(Vec::new(), LockMode::Share));
    }
    now(writer.commit());
    let view = begin(&engine, Isolation::ReadCommitted).view();
    let (mut notes, mut count) = (view.scan(TreeId::SPILLS, KeyRange::default(), false), 0);
    while let Some(batch) = now(notes.next_batch(100)) {
        count += batch.len();
    }
    assert_eq!(count, 1);
}

#[test]
fn few_rows_are_asked_for_until_their_width_is_known() {
    let (engine, keys) = (Gated::new(), Vec::from_iter((0..200).map(key)));
    let [loader, locker] = [(); 2].map(|()| begin(&engine, Isolation::ReadCommitted));
    keys.iter().for_each(|at| loader.put(at, vec![0; 200 << 10].into()).unwrap());
    now(loader.commit());
    engine.hold(|request| match request {
        Request::Lock { rows, .. } => rows.len() > 32,
        Request::Acquire(needs) => needs.len() > 32,
        _ => false,
    });
    assert!(!now(locker.lock_incumbents(&keys, LockMode::NoKeyUpdate)));
    now(locker.lock_free(&keys, LockMode::NoKeyUpdate));
    now(locker.lock_ahead(&keys[50..], LockMode::NoKeyUpdate));
    now(locker.lock_all_to_insert(&keys[100..]));
}
