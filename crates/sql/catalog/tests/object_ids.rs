//! The ids of objects go round. No client can get there in seconds, so these set the counter themselves.

use std::rc::Rc;

use tidepool_base::{Change, Field, Key, TreeId};
use tidepool_catalog::{
    CatalogCache, CatalogSession, Errand, Grantable, ObjectId, PrimaryKey, Role, Table,
};
use tidepool_txn::{Engine, MemoryEngine, Premise, RowKey, Transaction, Write};
use tidepool_types::{Result, SqlState};

const LAST: i64 = i32::MAX as i64;
const FIRST: u32 = ObjectId::FIRST_UNRESERVED.0;

async fn set_counter(engine: &Rc<dyn Engine>, value: i64) {
    let row = RowKey { tree: TreeId(2), key: Key::from(&[0][..]) };
    let change = Change::Put([value, 1, 0].map(Field::Integer).into_iter().collect());
    let write = Write { row, change, claim: Premise::Any };
    Errand::begin(engine).unwrap().commit(vec![write]).await.unwrap();
}

async fn connect(engine: &Rc<dyn Engine>) -> Rc<CatalogSession> {
    let cache = CatalogCache::new(engine.clone(), Default::default(), None, Vec::new());
    let session = CatalogSession::new(cache);
    session.current().await.unwrap();
    session
}

/// It takes two ids, one of them for its primary key.
async fn create_table(session: &CatalogSession, schema: ObjectId) {
    let (id, tree) = (session.new_id().await.unwrap(), session.new_tree().unwrap());
    let access = Grantable::Table.first_access(ObjectId::FIRST_ROLE);
    let mut table = Table::new(id, schema, format!("t{id}"), tree, access);
    let (id, (name, columns, included, options, comment)) =
        (session.new_id().await.unwrap(), Default::default());
    table.primary_key = Some(PrimaryKey { id, name, columns, included, options, comment });
    session.put(table);
}

async fn commit(session: &CatalogSession) -> Result<()> {
    let engine = session.cache().engine().clone();
    session.commit(&Transaction::begin(engine, Default::default()).unwrap()).await
}

#[tokio::test]
async fn ids_are_used_again_after_the_last_but_for_those_in_use() {
    let engine: Rc<dyn Engine> = MemoryEngine::new();
    let (keeper, drawer) = (connect(&engine).await, connect(&engine).await);
    create_table(&keeper, ObjectId::PUBLIC_SCHEMA).await;
    let unused = keeper.new_id().await.unwrap();
    keeper.put(Role::new(keeper.new_id().await.unwrap(), "teller".into()));
    keeper.open_temporary_schema(Rc::new(|_, _, _| None));
    create_table(&keeper, ObjectId::TEMPORARY_SCHEMA).await;
    commit(&keeper).await.unwrap();

    for lap in [0, 1, 1000] {
        set_counter(&engine, LAST - 1 + lap * (LAST + 1 - i64::from(FIRST))).await;
        for expected in [LAST as u32, unused.0, FIRST + 6, FIRST + 7] {
            assert_eq!(drawer.new_id().await.unwrap(), ObjectId(expected));
        }
    }
}

#[tokio::test]
async fn a_transaction_that_the_ids_may_have_lapped_does_not_commit() {
    let engine: Rc<dyn Engine> = MemoryEngine::new();
    let session = connect(&engine).await;
    create_table(&session, ObjectId::PUBLIC_SCHEMA).await;
    set_counter(&engine, LAST).await;
    assert_eq!(commit(&session).await.unwrap_err().state, SqlState::SERIALIZATION_FAILURE);
}
