//! What is left of a leaf that had few rows or none, and how the leaf to its left takes it over.

use serde::{Deserialize, Serialize};
use tidepool_base::Timestamp;

use crate::{Body, Leaf, Page};

/// A retired page keeps its fences and its right link for ever, and never takes a change again.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Retired {
    /// The last deletion on the page.
    pub forgotten: Timestamp,
    /// A page further left, and probably the one that has the keys now.
    pub heir: Option<u64>,
}

impl Page {
    pub fn retired(&self) -> Option<Retired> {
        match self.body {
            Body::Retired(retired) | Body::Bequest(retired, _) => Some(retired),
            Body::Leaf(_) | Body::Inner(_) => None,
        }
    }

    /// The rows that a retired page still keeps for its heir.
    pub fn bequest(&self) -> Option<&Leaf> {
        if let Body::Bequest(_, rows) = &self.body { Some(rows) } else { None }
    }

    /// When the last row was deleted, if this is a leaf without rows.
    pub fn deserted_since(&self) -> Option<Timestamp> {
        self.sparse_since(0)
    }

    /// When it last changed, if this is a leaf without rows, or one that deletions have left with
    /// at most `most_bytes` of them. The first leaf has no heir, and the last is where new rows are
    /// expected, so those two never count.
    pub fn sparse_since(&self, most_bytes: usize) -> Option<Timestamp> {
        let since = self.leaf()?.sparse_since(most_bytes)?;
        (!self.range.start.is_empty() && self.right.is_some()).then_some(since)
    }

    /// Whether a prune may yet let [`Page::to_retired`] give a page with rows.
    pub fn may_come_to_merge(&self) -> bool {
        self.leaf().is_some_and(|leaf| leaf.forgotten() > Timestamp::ZERO || !leaf.has_no_past())
    }

    /// What the leaf would be if it were retired. It must have one version of each row, and no
    /// trace of any other.
    ///
    /// One with rows must have forgotten a deletion. Its stored form then shows a deletion too, and
    /// is known for sparse when it is loaded. A split's piece may remember one that only its
    /// neighbour stores.
    pub fn to_retired(&self) -> Option<Page> {
        let rows = self.leaf().filter(|leaf| leaf.has_no_past())?;
        let retired = Retired { forgotten: rows.forgotten(), heir: None };
        let body = match rows.size_bytes() {
            0 => Body::Retired(retired),
            _ if retired.forgotten == Timestamp::ZERO => return None,
            _ => Body::Bequest(retired, rows.clone()),
        };
        Some(Page { range: self.range.clone(), right: self.right, body })
    }

    /// Takes over the keys and rows of the retired page to the right. This leaf must already have
    /// every change through the other's last deletion, since it will decline those from now on.
    pub fn absorb(&mut self, neighbour: &Page) {
        assert_eq!(self.range.end.as_ref(), Some(&neighbour.range.start));
        let retired = neighbour.retired().expect("only a retired page is absorbed");
        let leaf = self.leaf_mut().expect("only a leaf absorbs");
        leaf.forget_through(retired.forgotten);
        neighbour.bequest().into_iter().for_each(|rows| leaf.append(rows));
        (self.range.end, self.right) = (neighbour.range.end.clone(), neighbour.right);
    }

    /// For a retired page. Its rows go if no version of any page will ever absorb it again.
    pub fn name_heir(&mut self, heir: u64, is_absorbed_for_good: bool) {
        let (Body::Retired(retired) | Body::Bequest(retired, _)) = &mut self.body else {
            panic!("a page that was retired is in use again");
        };
        retired.heir = Some(heir);
        if is_absorbed_for_good {
            self.body = Body::Retired(*retired);
        }
    }
}

#[cfg(test)]
mod tests {
    use tidepool_base::{Change, Key, KeyRange, Row};

    use super::*;
    use crate::{FIRST_LEAF, Horizon};

    #[test]
    fn a_leaf_is_merged_only_if_its_stored_form_is_known_for_sparse() {
        let key = |byte: u8| Key::from(&[byte][..]);
        let mut whole = Page::initial(FIRST_LEAF).unwrap();
        let leaf = whole.leaf_mut().unwrap();
        leaf.install(&key(1), Timestamp(1), Change::Delete);
        leaf.install(&key(5), Timestamp(2), Change::Put(Row::new()));

        let mut piece = whole.slice(KeyRange { start: key(4), end: Some(key(6)) }, Some(9));
        let stored = Page::from_stored(&piece.clone().take_image()).unwrap();
        piece.leaf_mut().unwrap().prune(&Horizon { through: Timestamp(2), pinned: Vec::new() });
        assert!(stored.sparse_since(100).is_none() && piece.to_retired().is_none());
    }
}
