//! Loading the pages of many operations into the processor's cache at once.
//!
//! An operation follows six pointers in a row to its row, and each is a miss of about 200 ns. Taken
//! a step at a time across a batch, the misses of each step overlap. Nothing here changes what any
//! operation does.

use tidepool_base::{PageId, prefetch};
use tidepool_btree::{Position, Step};

use crate::batch::Batch;
use crate::message::Operation;
use crate::pool::{Owned, Pool};

impl Operation {
    #[inline]
    pub fn key(&self) -> Option<&[u8]> {
        let Some(Position::At(key)) = self.action.position() else { return None };
        Some(key)
    }
}

impl Pool {
    /// Each with a key to search for, or with none for a write and a prune.
    pub fn warm_pages<'a>(&self, pages: impl Iterator<Item = (PageId, Option<&'a [u8]>)>) {
        let mut wanted = Batch::new();
        pages.for_each(|it| wanted.push(it));
        let mut found = Batch::<(&Owned, _)>::new();
        for &(page, key) in &wanted {
            if let Some(owned) = self.owned.get(&page) {
                prefetch::<Owned>(owned);
                found.push((owned, key));
            }
        }
        for &(owned, key) in &found {
            owned.contents.locks.prefetch();
            owned.contents.page.prefetch(key, Step::Changes);
        }
        found.iter().for_each(|(owned, key)| owned.contents.page.prefetch(*key, Step::Slots));
        for &(owned, key) in &found {
            key.inspect(|key| owned.contents.locks.prefetch_holders(key));
            owned.contents.page.prefetch(key, Step::Entry);
        }
    }
}
