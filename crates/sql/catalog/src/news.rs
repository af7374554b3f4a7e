//! Which definitions have changed lately, so that a node reads only those again.
//!
//! A commit that writes definitions adds an *item* that names them, under a key of its own. So it takes no lock, and items have no
//! order that matters. A reader lists them all, and goes by those that it has not seen. Old items are deleted by a commit that
//! adds one with their keys.
//!
//! **Invariant:** if an item was committed between two of a reader's snapshots, the second shows it, or shows a new item which
//! has deleted one that the reader never saw. In that case the reader reads all definitions.
//!
//! Items are about this cluster's caches, so backups leave them out.

use std::collections::BTreeSet;
use std::rc::Rc;

use serde::{Deserialize, Serialize};
use tidepool_base::{Change, Field, Fields, Key, KeyRange, Row, Timestamp};
use tidepool_txn::{Engine, Premise, RowKey, Write};
use tidepool_types::Result;

use crate::stored::{self, NEWS, OBJECTS};
use crate::{Errand, ObjectId};

/// A node may sleep through so many changes. There are up to twice as many items.
const KEPT_ITEMS: usize = 32;
/// Every thread reads every item, whenever the schema version rises.
const MOST_NAMED_OBJECTS: usize = 256;

#[derive(Serialize, Deserialize)]
enum Item {
    Everything,
    /// Each as its database and its id.
    Changed(BTreeSet<(ObjectId, ObjectId)>),
    Trimmed(Vec<Key>),
}

impl Item {
    /// `time` only decides which items are deleted first.
    fn row(&self, engine: &Rc<dyn Engine>, time: Timestamp) -> Result<(RowKey, Row)> {
        let key = [time.0, engine.new_tree()?.0].map(u64::to_be_bytes);
        let row = Row::from_iter([Field::Bytes(&stored::encode(self))]);
        Ok((RowKey { tree: NEWS, key: key.as_flattened().into() }, row))
    }

    fn decode(row: &[u8]) -> Item {
        let Some(Field::Bytes(bytes)) = Fields::of(row).next() else { return Item::Everything };
        postcard::from_bytes(bytes).unwrap_or(Item::Everything)
    }
}

/// The row that **every commit must add** which writes these, if any of them is a definition.
pub async fn news_of<'a>(
    engine: &Rc<dyn Engine>,
    written: impl Iterator<Item = &'a RowKey>,
) -> Result<Option<(RowKey, Row)>> {
    let definitions = written.filter(|row| row.tree == OBJECTS);
    let changed: BTreeSet<_> = definitions.filter_map(|row| stored::subject_of(&row.key)).collect();
    let item = match changed.len() {
        0 => return Ok(None),
        1..=MOST_NAMED_OBJECTS => Item::Changed(changed),
        _ => Item::Everything,
    };
    item.row(engine, Errand::begin(engine)?.snapshot().await?).map(Some)
}

/// The items that one snapshot shows, in the order of their keys.
pub(crate) struct News {
    pub keys: Vec<Key>,
    rows: Vec<Row>,
}

impl News {
    pub async fn read(errand: &Errand, snapshot: Timestamp) -> Result<News> {
        let (mut all, mut rest) = ((Vec::new(), Vec::new()), Some(KeyRange::default()));
        while let Some(rows) = errand.scan(NEWS, &mut rest, snapshot, 4 * KEPT_ITEMS).await? {
            all.extend(rows.iter().map(|(key, row)| (Key::from(key), Row::from(row))));
        }
        Ok(News { keys: all.0, rows: all.1 })
    }

    /// What has changed since an earlier snapshot, which showed the items `seen`. `None` if anything may have.
    pub fn since(&self, seen: &[Key]) -> Option<BTreeSet<(ObjectId, ObjectId)>> {
        let (mut changed, mut trimmed) = (BTreeSet::new(), BTreeSet::new());
        for (_, row) in
            self.keys.iter().zip(&self.rows).filter(|it| seen.binary_search(it.0).is_err())
        {
            match Item::decode(row) {
                Item::Everything => return None,
                Item::Changed(objects) => changed.extend(objects),
                Item::Trimmed(keys) => trimmed.extend(keys),
            }
        }
        let gone = seen.iter().filter(|key| self.keys.binary_search(key).is_err());
        gone.eq(&trimmed).then_some(changed)
    }
}

pub(crate) fn needs_trimming(items: usize) -> bool {
    items >= 2 * KEPT_ITEMS
}

/// Deletes the oldest items, if there are many. It is for whoever has added one, and a failure leaves it to the next.
pub async fn trim_news(engine: &Rc<dyn Engine>) -> Result<()> {
    let errand = Errand::begin(engine)?;
    let snapshot = errand.snapshot().await?;
    let mut keys = News::read(&errand, snapshot).await?.keys;
    if needs_trimming(keys.len()) {
        keys.truncate(keys.len() - KEPT_ITEMS);
        let (row, item) = Item::Trimmed(keys.clone()).row(engine, snapshot)?;
        let deletions = keys.into_iter().map(|key| (RowKey { tree: NEWS, key }, Change::Delete));
        let writes = deletions.chain([(row, Change::Put(item))]);
        let writes = writes.map(|(row, change)| Write { row, change, claim: Premise::Any });
        Errand::begin(engine)?.commit(writes.collect()).await?;
    }
    Ok(())
}
