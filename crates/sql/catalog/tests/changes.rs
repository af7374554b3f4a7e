//! A cache that reads only what has changed must end up like one that reads everything.

use std::rc::Rc;
use std::sync::Arc;

use tidepool_catalog::{
    Catalog, CatalogCache, CatalogSession, Grantable, NodeCatalog, ObjectId, SharedCatalogs, Table,
};
use tidepool_txn::{Engine, MemoryEngine, Transaction};

const PUBLIC: ObjectId = ObjectId::PUBLIC_SCHEMA;

fn thread_of(node: &Arc<SharedCatalogs>, engine: &Rc<dyn Engine>) -> Rc<CatalogCache> {
    let own = Arc::new(NodeCatalog::within(usize::MAX, node.clone()));
    CatalogCache::new(engine.clone(), own, None, Vec::new())
}

fn new_node(engine: &Rc<dyn Engine>) -> Rc<CatalogCache> {
    thread_of(&Arc::default(), engine)
}

/// Creates the table, or else gives it a comment, or else drops it.
async fn change(session: &CatalogSession, name: &str) {
    let transaction =
        Transaction::begin(session.cache().engine().clone(), Default::default()).unwrap();
    let catalog = session.close_name(&transaction, PUBLIC, name).await.unwrap();
    match catalog.relation_in(PUBLIC, name).and_then(|it| catalog.table(it.id())) {
        None => {
            let (id, tree) = (session.new_id().await.unwrap(), session.new_tree().unwrap());
            let access = Grantable::Table.first_access(ObjectId::FIRST_ROLE);
            session.put(Table::new(id, PUBLIC, name.to_owned(), tree, access));
        }
        Some(table) if table.comment.is_none() => {
            session.put(Table { comment: Some("altered".into()), ..Table::clone(table) })
        }
        Some(table) => session.remove(table.id),
    }
    session.commit(&transaction).await.unwrap();
}

fn table<'a>(catalog: &'a Catalog, name: &str) -> &'a Arc<Table> {
    catalog.table(catalog.relation_in(PUBLIC, name).unwrap().id()).unwrap()
}

#[tokio::test]
async fn a_node_catches_up_however_many_changes_it_has_slept_through() {
    let engine: Rc<dyn Engine> = MemoryEngine::new();
    let writers = [(); 2].map(|()| CatalogSession::new(new_node(&engine)));
    let sleepers = [1, 7, 31, 33, 63, 65, 150].map(|pause| (pause, new_node(&engine)));
    for step in 0..600 {
        change(&writers[step % 2], &format!("t{}", step * 37 % 211)).await;
        let whole = new_node(&engine).current().await.unwrap();
        for (pause, sleeper) in sleepers.iter().filter(|it| step % it.0 == 0) {
            let caught_up = sleeper.current().await.unwrap();
            assert!(
                caught_up.objects().eq(whole.objects()),
                "step {step}, after a pause of {pause}"
            );
        }
    }
}

#[tokio::test]
async fn the_threads_of_a_node_share_one_copy() {
    let (engine, node): (Rc<dyn Engine>, _) = (MemoryEngine::new(), Arc::default());
    let (one, other) = (thread_of(&node, &engine), thread_of(&node, &engine));
    change(&CatalogSession::new(new_node(&engine)), "t").await;
    let (one, other) = (one.current().await.unwrap(), other.current().await.unwrap());
    assert!(Arc::ptr_eq(table(&one, "t"), table(&other, "t")));
}

#[tokio::test]
async fn a_stamp_lasts_until_something_changes_that_was_asked_about() {
    let engine: Rc<dyn Engine> = MemoryEngine::new();
    let (writer, reader) = (CatalogSession::new(new_node(&engine)), new_node(&engine));
    change(&writer, "used").await;
    let used = table(&writer.current().await.unwrap(), "used").id;
    let outlives = async |ask: &dyn Fn(&Catalog), changed: &str| {
        let before = reader.current().await.unwrap();
        ask(&before);
        let stamp = before.stamp();
        change(&writer, changed).await;
        let after = reader.current().await.unwrap();
        assert_ne!(
            before.stamp(),
            after.stamp(),
            "what is bound by the old one from now on is stale"
        );
        after.stamp() == stamp
    };
    assert!(outlives(&|it| _ = it.table(used), "other").await);
    assert!(outlives(&|_| (), "other").await);
    assert!(!outlives(&|_| (), "used").await, "it was asked about two changes ago");
    assert!(!outlives(&|it| assert!(it.relation_in(PUBLIC, "new").is_none()), "new").await);
    assert!(outlives(&|it| _ = it.views().count(), "third").await);
    assert!(!outlives(&|it| _ = it.tables().count(), "fourth").await);
}
