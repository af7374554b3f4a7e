//! Which trees are worth copying to every node, though each of their pages is seldom read.
//!
//! Take the index of a million account numbers. No page of it is hot, and none is ever written. A page
//! needs hundreds of reads of its own to show that, and the whole index a million. But its pages are
//! alike, so an owner judges the tree from all those that it has.
//!
//! A copy is paid for when its page is next written: every holder is asked to drop it. So a tree earns
//! credit for each read of a *calm* page, one with no write for a second or two, and loses some for each
//! write to one. Pages that are written all the time are never copied, and count for nothing. That is why
//! the old pages of a history are copied, however busy its tail.
//!
//! Its newest rows are read most, so pages in a mere lull are judged as well, but apart. If new rows are soon updated, only the old are copied.

use rustc_hash::FxHashMap;
use tidepool_base::TreeId;

use crate::usage::Calm;

/// The pages that are judged together.
type Kind = (TreeId, Calm);

/// These are in reads for each node. Copies just pay if there are two to a write.
const COST_OF_WRITE: f32 = 4.0;
const COST_OF_WRITE_WHILE_COPIED: f32 = 2.0;
const CREDIT_TO_START: f32 = 8.0;
/// An update of the whole table stops the copying after eight pages.
const MAX_CREDIT: f32 = 16.0;
const MAX_TREES: usize = 4096;

#[derive(Default)]
pub struct Appetites(FxHashMap<Kind, Appetite>);

#[derive(Default)]
struct Appetite {
    credit: f32,
    is_copied: bool,
}

impl Appetites {
    /// Notes a read of a calm page, and says whether its kind is worth copying. `own_share` is the
    /// node's count of shards if the owner itself reads, and otherwise zero.
    pub fn note_read(&mut self, kind: Kind, own_share: u32, node_count: usize) -> bool {
        if self.0.len() > MAX_TREES {
            self.0.clear();
        }
        let appetite = self.0.entry(kind).or_default();
        // Copies hide the other shards' reads, so the owner's own must then stand for them all.
        let earned = if appetite.is_copied { own_share as f32 } else { 1.0 / node_count as f32 };
        appetite.credit = MAX_CREDIT.min(appetite.credit + earned);
        appetite.is_copied |= appetite.credit >= CREDIT_TO_START;
        appetite.is_copied
    }

    /// For a write to a page that was calm, or a read from the stores.
    pub fn charge(&mut self, kind: Kind) {
        if let Some(Appetite { credit, is_copied }) = self.0.get_mut(&kind) {
            let cost = if *is_copied { COST_OF_WRITE_WHILE_COPIED } else { COST_OF_WRITE };
            *credit = (*credit - cost).max(0.0);
            *is_copied &= *credit > 0.0;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether it is copied for most of a hundred writes, on 24 nodes.
    fn is_copied(appetites: &mut Appetites, reads_per_write: usize) -> bool {
        let read = |number: &usize| {
            if number.is_multiple_of(reads_per_write) {
                appetites.charge((TreeId(1), Calm::Lasting));
            }
            appetites.note_read((TreeId(1), Calm::Lasting), number.is_multiple_of(24).into(), 24)
        };
        (0..100 * reads_per_write).filter(read).count() > 50 * reads_per_write
    }

    #[test]
    fn a_tree_is_copied_while_every_node_reads_a_page_twice_between_its_writes() {
        let appetites = &mut Appetites::default();
        let verdicts = [6, 72, 200, 72, 24, 72].map(|reads| is_copied(appetites, reads));
        assert_eq!(verdicts, [false, false, true, true, false, false]);
    }
}
