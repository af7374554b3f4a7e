//! Where to cut a page that has stretched.

use tidepool_base::{Key, Timestamp};

use crate::{Body, Page};

/// Inserts count as rising if this many of the newest rows lie close together.
const NEWEST_ROWS: usize = 8;

impl Page {
    /// The lower fences of the pages to split off, so that each piece holds at most about
    /// `page_bytes`. There is at least one, unless the page is too short to cut.
    pub fn split_keys(&self, page_bytes: usize) -> Vec<Key> {
        let (rows, least): (Vec<_>, _) = match &self.body {
            Body::Leaf(leaf) => (leaf.sizes().collect(), 1),
            // With single links, long keys would make the tree grow upward for ever.
            Body::Inner(inner) => {
                (inner.sizes().map(|(key, size)| (key, size, Timestamp::ZERO)).collect(), 2)
            }
            Body::Retired(_) | Body::Bequest(..) => return Vec::new(),
        };
        if rows.len() < 2 * least {
            return Vec::new();
        }
        let total: usize = rows.iter().map(|&(_, size, _)| size).sum();
        let tail =
            (total > page_bytes && self.level() == 0).then(|| end_of_newest(&rows)).flatten();
        // No insert will come back to the pages behind a tail, so they are left nearly full.
        let piece_bytes = match tail {
            Some(_) => page_bytes - page_bytes / 16,
            None => total.div_ceil((total / (page_bytes - page_bytes / 3)).max(2)),
        };
        let mut cuts = Vec::new();
        let (mut first, mut filled) = (0, 0);
        for (index, &(key, size, _)) in rows.iter().enumerate() {
            let is_full = filled + size / 2 > piece_bytes || Some(index) == tail;
            if is_full && index - first >= least && rows.len() - index >= least {
                cuts.push(Key::from(key));
                (first, filled) = (index, 0);
            }
            filled += size;
        }
        if cuts.is_empty() {
            cuts.push(Key::from(rows[rows.len() / 2].0));
        }
        cuts
    }
}

/// The index just past the newest rows, if they lie together. Rows beyond it belong to someone
/// else's block of a sequence.
fn end_of_newest(rows: &[(&[u8], usize, Timestamp)]) -> Option<usize> {
    let older = rows.len().checked_sub(NEWEST_ROWS).filter(|&older| older >= 3 * NEWEST_ROWS)?;
    let mut by_age: Vec<_> = rows.iter().zip(0..).map(|(row, index)| (row.2, index)).collect();
    by_age.select_nth_unstable(older);
    let newest = || by_age[older..].iter().map(|&(_, index): &(_, usize)| index);
    let (first, last) = (newest().min()?, newest().max()?);
    (last - first < rows.len() / 4).then_some(last + 1)
}
