//! Nodes that meet at a sequence's counter.

use std::collections::BTreeSet;
use std::pin::{Pin, pin};
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use tidepool_base::Key;
use tidepool_catalog::{
    CatalogCache, CatalogSession, Errand, Grantable, ObjectId, Sequence, SequencePosition,
};
use tidepool_txn::{Engine, EngineError, Isolation, MemoryEngine, RowKey, Transaction};
use tidepool_types::{Result, Type};

/// A connection to a node of its own.
fn connect(engine: &Rc<dyn Engine>) -> Rc<CatalogSession> {
    CatalogSession::new(CatalogCache::new(engine.clone(), Default::default(), None, Vec::new()))
}

fn begin(engine: &Rc<dyn Engine>) -> Transaction {
    Transaction::begin(engine.clone(), Isolation::ReadCommitted).unwrap()
}

async fn create_sequence(cache: i64) -> (Rc<dyn Engine>, Arc<Sequence>) {
    let engine: Rc<dyn Engine> = MemoryEngine::new();
    let (session, transaction) = (connect(&engine), begin(&engine));
    session.close_name(&transaction, ObjectId::PUBLIC_SCHEMA, "s").await.unwrap();
    let sequence = Sequence {
        id: session.new_id().await.unwrap(),
        schema: ObjectId::PUBLIC_SCHEMA,
        name: "s".to_owned(),
        tree: session.new_tree().unwrap(),
        origin: SequencePosition { last_value: 1, is_called: false },
        data_type: Type::Int8,
        start: 1,
        increment: 1,
        minimum: 1,
        maximum: i64::MAX,
        cycles: false,
        cache,
        owned_by: None,
        access: Grantable::Sequence.first_access(ObjectId::FIRST_ROLE),
        comment: None,
        unlogged: false,
    };
    session.put(sequence.clone());
    session.commit(&transaction).await.unwrap();
    (engine, Arc::new(sequence))
}

async fn hold_counter(engine: &Rc<dyn Engine>, sequence: &Sequence) -> Errand {
    let errand = Errand::begin(engine).unwrap();
    errand.lock(RowKey { tree: sequence.tree, key: Key::from(&[0][..]) }).await.unwrap();
    errand
}

/// Runs a draw for as long as it gets anywhere.
fn advance(mut draw: Pin<&mut impl Future<Output = Result<i64>>>) -> Option<Result<i64>> {
    (0..100).find_map(|_| match draw.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
        Poll::Ready(outcome) => Some(outcome),
        Poll::Pending => None,
    })
}

#[tokio::test]
async fn quiet_nodes_that_take_turns_leave_no_gaps() {
    let (engine, sequence) = create_sequence(1).await;
    let nodes = [(); 3].map(|()| connect(&engine));
    for (expected, node) in (1..=12).zip(nodes.iter().cycle()) {
        assert_eq!(node.next_value(&begin(&engine), &sequence).await.unwrap(), expected);
    }
}

#[tokio::test]
async fn busy_nodes_keep_the_order_and_give_back_what_they_drew_ahead() {
    let (engine, sequence) = create_sequence(1).await;
    let (nodes, mut expected) = ([(); 3].map(|()| connect(&engine)), 1..);
    for (rows, node) in [1, 700, 3, 10, 5000, 1, 1].into_iter().zip(nodes.iter().cycle()) {
        let transaction = begin(&engine);
        for value in expected.by_ref().take(rows) {
            assert_eq!(node.next_value(&transaction, &sequence).await.unwrap(), value);
        }
        transaction.commit().await.unwrap();
    }
}

#[tokio::test]
async fn quiet_nodes_that_have_queued_do_not_come_back_soon() {
    let (engine, sequence) = create_sequence(2).await;
    let nodes = [(); 24].map(|()| (connect(&engine), begin(&engine)));
    let holder = hold_counter(&engine, &sequence).await;
    let mut draws = nodes.each_ref().map(|(node, it)| Box::pin(node.next_value(it, &sequence)));
    assert!(draws.iter_mut().all(|draw| advance(draw.as_mut()).is_none()));
    drop(holder);
    let mut values = BTreeSet::new();
    for draw in draws {
        assert!(values.insert(draw.await.unwrap()));
    }
    for (node, it) in &nodes[3..] {
        assert!((0..200).all(|_| values.insert(node.try_next_value(it, &sequence).unwrap())));
    }
}

#[tokio::test]
async fn an_interrupt_ends_the_wait_for_the_counter() {
    let (engine, sequence) = create_sequence(1).await;
    let (node, transaction) = (connect(&engine), begin(&engine));
    let holder = hold_counter(&engine, &sequence).await;
    for reason in [EngineError::StatementTimeout, EngineError::LockTimeout, EngineError::Cancelled]
    {
        let mut draw = pin!(node.next_value(&transaction, &sequence));
        assert!(advance(draw.as_mut()).is_none());
        assert!(transaction.interrupt().lock_wait().is_some());
        transaction.interrupt().raise(reason);
        assert_eq!(draw.await.unwrap_err().engine, Some(reason));
        transaction.interrupt().clear();
    }
    drop(holder);
    assert_eq!(node.next_value(&transaction, &sequence).await.unwrap(), 1);
}

#[tokio::test]
async fn ended_transactions_can_be_listed_while_the_disks_are_full() {
    let memory = MemoryEngine::new();
    let engine: Rc<dyn Engine> = memory.clone();
    let (session, doomed, writer) = (connect(&engine), begin(&engine), begin(&engine));
    let id = connect(&engine).transaction_id(&doomed).await.unwrap();
    session.transaction_id(&writer).await.unwrap();
    session.commit(&writer).await.unwrap();
    doomed.rollback();
    memory.fill_disks();
    assert_eq!(session.current_snapshot(&begin(&engine)).await.unwrap().oldest, id);
}

#[tokio::test]
async fn a_transaction_keeps_no_lock_on_an_id_that_a_sweep_has_taken_from_it() {
    let engine: Rc<dyn Engine> = MemoryEngine::new();
    let sweeper = begin(&engine);
    let taken = connect(&engine).transaction_id(&sweeper).await.unwrap() + 1;
    let key = [&[9][..], &taken.to_be_bytes()].concat()[..].into();
    let mark = RowKey { tree: tidepool_catalog::TRANSACTION_NUMBERS, key };
    assert!(sweeper.insert(&mark, tidepool_base::Row::new()).await.unwrap());
    sweeper.commit().await.unwrap();

    let late = begin(&engine);
    assert!(connect(&engine).transaction_id(&late).await.unwrap() > taken);
    assert_eq!(late.lock_held(&mark), None);
}
