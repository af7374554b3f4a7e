//! For a simulator's checker: the installs that leaves have dropped because they have pruned past them.
//!
//! Such a leaf no longer has the change, and only infers that it once did. So it says what it goes by, and the logs can be asked.

use std::cell::RefCell;

use tidepool_base::{Key, Row, Timestamp, TreeId};
use tidepool_btree::Leaf;

/// The leaf holds that all commits `through` there have left the key with `row`.
#[derive(Debug)]
pub struct Repeat {
    pub tree: TreeId,
    pub key: Key,
    pub dropped: Timestamp,
    pub through: Timestamp,
    pub row: Option<Row>,
}

thread_local! {
    static REPEATS: RefCell<Option<Vec<Repeat>>> = const { RefCell::new(None) };
}

/// Collects those of this thread until it is dropped. There are none without debug assertions.
#[must_use]
pub struct Repeats(());

impl Repeats {
    pub fn start() -> Repeats {
        REPEATS.set(Some(Vec::new()));
        Repeats(())
    }

    pub fn take(&self) -> Vec<Repeat> {
        REPEATS.with_borrow_mut(|all| all.as_mut().map(std::mem::take).unwrap_or_default())
    }
}

impl Drop for Repeats {
    fn drop(&mut self) {
        REPEATS.set(None);
    }
}

/// Comes before an install.
#[inline]
pub(crate) fn note_install(tree: TreeId, leaf: &Leaf, key: &Key, dropped: Timestamp) {
    if cfg!(debug_assertions) {
        REPEATS.with_borrow_mut(|all| {
            if let Some(all) = all
                && let Some((through, row)) = leaf.pruned_past(key, dropped)
            {
                all.push(Repeat { tree, key: key.clone(), dropped, through, row });
            }
        });
    }
}
