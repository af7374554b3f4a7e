//! Frees the trees that no definition names, even if their transaction's node has died.
//!
//! A reserved tree lists such trees. A tree is listed before it is filled in private, and the
//! commit that publishes it takes it off the list. The commit that drops a table lists its trees.
//! Whoever lists a tree holds that tree's table lock until it ends, so a listed tree whose table lock can be
//! closed is garbage.
//!
//! A temporary table's trees are listed all along, with the node that keeps them in the row. They
//! are garbage once that node has left the cluster.
//!
//! The change feed reads the old rows of commits a moment later, so a tree stays until it has passed the listing.

use std::rc::Rc;

use tidepool_base::{Change, Field, Fields, Incarnation, Key, KeyRange, Row, Timestamp, TreeId};
use tidepool_txn::{Engine, EngineError, LockMode, Premise, RowKey, WaitPolicy, Write};

use crate::{Errand, LiveTrees, feed, standby_mark, stored, table_locks};

pub fn entry(tree: TreeId) -> RowKey {
    RowKey { tree: stored::GARBAGE, key: Key::from(&tree.0.to_be_bytes()[..]) }
}

/// The tree of an [`entry`].
pub fn listed_tree(key: &[u8]) -> Option<TreeId> {
    Some(TreeId(u64::from_be_bytes(key.try_into().ok()?)))
}

pub(crate) fn kept_by(node: Incarnation) -> Row {
    Row::from_iter([Field::Integer(node.0.into())])
}

fn is_kept(engine: &Rc<dyn Engine>, row: &[u8]) -> bool {
    matches!(Fields::of(row).next(), Some(Field::Integer(node)) if !engine.has_left(Incarnation(node as u32)))
}

/// Lists a tree whose table lock the caller's transaction has entered.
pub(crate) async fn list(engine: &Rc<dyn Engine>, tree: TreeId) -> Result<(), EngineError> {
    let write = Write { row: entry(tree), change: Change::Put(Row::new()), claim: Premise::Any };
    Errand::begin(engine)?.commit(vec![write]).await.map(drop)
}

/// Frees trees that the caller knows to be garbage.
pub(crate) async fn free(engine: &Rc<dyn Engine>, trees: &[TreeId]) -> Result<(), EngineError> {
    if trees.is_empty() {
        return Ok(());
    }
    trees.iter().for_each(|&tree| engine.drop_tree(tree));
    let unlist = |&tree| Write { row: entry(tree), change: Change::Delete, claim: Premise::Any };
    Errand::begin(engine)?.commit(trees.iter().map(unlist).collect()).await.map(drop)
}

/// The same for trees that a commit has just listed. While there is a feed, they are left to the collector.
pub(crate) async fn free_unless_followed(
    engine: &Rc<dyn Engine>,
    trees: &[TreeId],
) -> Result<(), EngineError> {
    if trees.is_empty() || feed::needs_tree(&Errand::begin(engine)?, Timestamp::MAX).await? {
        return Ok(());
    }
    free(engine, trees).await
}

/// Frees every listed tree whose transaction has ended, and says how many there were. Any node may
/// call this at any time. It also cleans up after large transactions. It costs three
/// small reads when there is nothing to do.
pub async fn collect_garbage(engine: &Rc<dyn Engine>) -> Result<usize, EngineError> {
    let freed = free_abandoned_trees(engine).await?;
    if freed > 0 {
        // Their node may have left temporary definitions too, which reading them deletes.
        crate::temporary::register::entries(engine).await?;
    }
    // The writers of a standby's intents hold their locks at the first site, and would seem to have failed.
    if Errand::begin(engine)?.read(standby_mark(), None).await?.is_none() {
        tidepool_txn::clean_up_after_writers(engine).await?;
    }
    Ok(freed)
}

async fn free_abandoned_trees(engine: &Rc<dyn Engine>) -> Result<usize, EngineError> {
    let reader = Errand::begin(engine)?;
    let snapshot = reader.snapshot().await?;
    let mut rest = Some(KeyRange::default());
    let (mut freed, mut live) = (0, None);
    while let Some(rows) = reader.scan(stored::GARBAGE, &mut rest, snapshot, 256).await? {
        let keys = rows
            .iter()
            .filter(|(_, row)| !is_kept(engine, row))
            .filter_map(|(key, _)| key.try_into().ok());
        for tree in keys.map(|key| TreeId(u64::from_be_bytes(key))) {
            let errand = Errand::begin(engine)?;
            // The entry is locked by a commit that is still publishing the tree, and by a prepared transaction that will.
            if errand.close(table_locks::for_tree(tree), false).await?
                && let Some(Some(listing)) = errand
                    .lock_all(vec![entry(tree)], LockMode::Update, WaitPolicy::Skip)
                    .await?
                    .pop()
                && listing.row.is_some_and(|row| !is_kept(engine, &row))
                && !feed::needs_tree(&errand, listing.changed).await?
            {
                let live = match &mut live {
                    Some(live) => live,
                    unread => match LiveTrees::read(&reader, snapshot, |_, _| {}).await {
                        Ok(live) => unread.insert(live),
                        // Nothing is freed by a catalog that can't be read.
                        Err(error) => return error.engine.map_or(Ok(freed), Err),
                    },
                };
                // Freeing can't be undone, so the list alone is not believed.
                let is_garbage = !live.is_named(tree);
                if is_garbage {
                    engine.drop_tree(tree);
                } else if listing.changed > snapshot {
                    continue;
                }
                let unlist =
                    Write { row: entry(tree), change: Change::Delete, claim: Premise::Held };
                match errand.commit(vec![unlist]).await {
                    // It stays listed. Freeing the others may be what makes room.
                    Err(EngineError::DiskFull) => {}
                    outcome => freed += outcome.map(|_| usize::from(is_garbage))?,
                }
            }
        }
    }
    Ok(freed)
}
