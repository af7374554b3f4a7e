//! What is left of a leaf that was emptied, and how the leaf to its left takes over its keys.

use serde::{Deserialize, Serialize};
use tidepool_base::Timestamp;

use crate::{Body, Leaf, Page};

/// A retired page keeps its fences and its right link for ever, and never holds a row again.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Retired {
    /// The last deletion on the page. All its other changes lie below.
    pub forgotten: Timestamp,
    /// A page further left, and probably the one that has the keys now.
    pub heir: Option<u64>,
}

impl Page {
    pub fn retired(&self) -> Option<Retired> {
        if let Body::Retired(retired) = self.body { Some(retired) } else { None }
    }

    /// When the last row was deleted, if this is a leaf without rows. The first leaf has no heir,
    /// and the last is where new rows are expected, so those two never count.
    pub fn deserted_since(&self) -> Option<Timestamp> {
        let since = self.leaf()?.deserted_since()?;
        (!self.range.start.is_empty() && self.right.is_some()).then_some(since)
    }

    /// What the page would be if it were retired. It must have no trace of any row.
    pub fn to_retired(&self) -> Option<Page> {
        let forgotten =
            self.deserted_since().filter(|_| self.leaf().is_some_and(Leaf::is_blank))?;
        let body = Body::Retired(Retired { forgotten, heir: None });
        Some(Page { range: self.range.clone(), right: self.right, body })
    }

    /// Takes over the keys of the retired page to the right. This leaf must already have every
    /// change through the other's last deletion, since it will decline those from now on.
    pub fn absorb(&mut self, neighbour: &Page) {
        assert_eq!(self.range.end.as_ref(), Some(&neighbour.range.start));
        let retired = neighbour.retired().expect("only a retired page is absorbed");
        self.leaf_mut().expect("only a leaf absorbs").forget_through(retired.forgotten);
        (self.range.end, self.right) = (neighbour.range.end.clone(), neighbour.right);
    }
}
