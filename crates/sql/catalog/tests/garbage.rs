//! A tree that is filled in private is freed exactly if it is never published.

use std::rc::Rc;

use tidepool_base::{Change, Key, Row, TreeId};
use tidepool_catalog::{
    CatalogCache, CatalogSession, Errand, Grantable, ObjectId, Table, collect_garbage,
    garbage_entry, standby_mark,
};
use tidepool_txn::{
    Engine, EngineError, Isolation, MemoryEngine, Premise, RowKey, Transaction, Write,
};

struct Load {
    engine: Rc<dyn Engine>,
    session: Rc<CatalogSession>,
    transaction: Transaction,
    table: Table,
}

impl Load {
    /// A transaction that has made a table and begun to fill it.
    async fn start(engine: Rc<dyn Engine>) -> Load {
        let session = CatalogSession::new(CatalogCache::new(
            engine.clone(),
            Default::default(),
            None,
            Vec::new(),
        ));
        let transaction = Transaction::begin(engine.clone(), Isolation::ReadCommitted).unwrap();
        session.close_name(&transaction, ObjectId::PUBLIC_SCHEMA, "t").await.unwrap();
        let (id, tree) = (session.new_id().await.unwrap(), session.new_tree().unwrap());
        let access = Grantable::Table.first_access(ObjectId::FIRST_ROLE);
        let table = Table::new(id, ObjectId::PUBLIC_SCHEMA, "t".to_owned(), tree, access);
        session.open_tree(&transaction, tree).await.unwrap();
        session.put(table.clone());
        Load { engine, session, transaction, table }
    }
}

async fn is_freed(engine: &Rc<dyn Engine>, tree: TreeId) -> bool {
    let read = Errand::begin(engine).unwrap().read(RowKey { tree, key: Key::new() }, None).await;
    read == Err(EngineError::TreeDropped)
}

#[tokio::test]
async fn a_tree_lives_while_it_is_filled_and_until_its_table_is_dropped() {
    let Load { engine, session, transaction, table } = Load::start(MemoryEngine::new()).await;
    assert_eq!(collect_garbage(&engine).await, Ok(0));
    session.commit(&transaction).await.unwrap();
    assert_eq!(collect_garbage(&engine).await, Ok(0));
    assert!(!is_freed(&engine, table.tree).await);

    for commits in [false, true] {
        let transaction = Transaction::begin(engine.clone(), Isolation::ReadCommitted).unwrap();
        session.close(&transaction, table.id).await.unwrap();
        let mark = session.mark();
        session.remove(table.id);
        if !commits {
            session.rollback_to(mark);
        }
        session.commit(&transaction).await.unwrap();
        assert_eq!(is_freed(&engine, table.tree).await, commits);
    }
    assert_eq!(collect_garbage(&engine).await, Ok(0));
}

#[tokio::test]
async fn the_tree_of_a_node_that_died_is_collected() {
    let Load { engine, session, transaction, table } = Load::start(MemoryEngine::new()).await;
    transaction.rollback();
    std::mem::forget(session);
    assert!(!is_freed(&engine, table.tree).await);
    assert_eq!(collect_garbage(&engine).await, Ok(1));
    assert!(is_freed(&engine, table.tree).await);
    assert_eq!(collect_garbage(&engine).await, Ok(0));
}

#[tokio::test]
async fn every_abandoned_tree_is_freed_while_the_disks_are_full() {
    let memory = MemoryEngine::new();
    let mut trees = Vec::new();
    for _ in 0..2 {
        let Load { session, transaction, table, .. } = Load::start(memory.clone()).await;
        trees.push(table.tree);
        transaction.rollback();
        std::mem::forget(session);
    }
    memory.fill_disks();
    let engine: Rc<dyn Engine> = memory;
    _ = collect_garbage(&engine).await;
    for tree in trees {
        assert!(is_freed(&engine, tree).await);
    }
}

#[tokio::test]
async fn a_standby_sweeps_no_intents_until_it_is_promoted() {
    let engine: Rc<dyn Engine> = MemoryEngine::new();
    let errand = || Errand::begin(&engine).unwrap();
    let write = |row, change| vec![Write { row, change, claim: Premise::Any }];
    let key = Key::from([7, 1 << 40, 0].map(u64::to_be_bytes).as_flattened());
    let note = RowKey { tree: TreeId::SPILLS, key };
    errand().commit(write(note.clone(), Change::Put(Row::new()))).await.unwrap();
    for (mark, stays) in [(Change::Put(Row::new()), true), (Change::Delete, false)] {
        errand().commit(write(standby_mark(), mark)).await.unwrap();
        collect_garbage(&engine).await.unwrap();
        assert_eq!(errand().read(note.clone(), None).await.unwrap().is_some(), stays);
    }
}

#[tokio::test]
async fn a_tables_tree_is_not_freed_though_it_is_listed() {
    let Load { engine, session, transaction, table } = Load::start(MemoryEngine::new()).await;
    session.commit(&transaction).await.unwrap();
    let (errand, row) = (|| Errand::begin(&engine).unwrap(), garbage_entry(table.tree));
    let listing = Write { row: row.clone(), change: Change::Put(Row::new()), claim: Premise::Any };
    errand().commit(vec![listing]).await.unwrap();
    assert_eq!(collect_garbage(&engine).await, Ok(0));
    assert!(!is_freed(&engine, table.tree).await);
    assert_eq!(errand().read(row, None).await, Ok(None));
}
