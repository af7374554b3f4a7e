//! A known issue: the ids of objects come to an end.

use std::rc::Rc;

use tidepool_base::{Change, Field, Key, TreeId};
use tidepool_catalog::{CatalogCache, CatalogSession, Errand};
use tidepool_txn::{Claim, Engine, MemoryEngine, RowKey, Write};

/// It is expected to fail. No client can get there in seconds, so it sets the counter itself.
#[tokio::test]
#[should_panic(expected = "reached maximum value")]
async fn ids_are_used_again_after_the_last() {
    let engine: Rc<dyn Engine> = MemoryEngine::new();
    let row = RowKey { tree: TreeId(2), key: Key::from(&[0][..]) };
    let change = Change::Put([i32::MAX.into(), 1, 0].map(Field::Integer).into_iter().collect());
    let write = Write { row, change, claim: Claim::Any };
    Errand::begin(&engine).unwrap().commit(vec![write]).await.unwrap();
    let cache = CatalogCache::new(engine, Default::default(), None, Vec::new());
    CatalogSession::new(cache).new_id().await.unwrap();
}
