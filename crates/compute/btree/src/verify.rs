//! What must be true of any page by itself.

use crate::{Body, Page};

impl Page {
    /// Completes "the page ...", if something is wrong with it.
    pub fn flaw(&self) -> Option<&'static str> {
        let keys: Vec<&[u8]> = match &self.body {
            Body::Leaf(leaf) | Body::Bequest(_, leaf) => {
                leaf.sizes().map(|(key, _, _)| key).collect()
            }
            Body::Inner(inner) => inner.sizes().map(|(key, _)| key).collect(),
            Body::Retired(_) => Vec::new(),
        };
        if self.range.is_empty() {
            Some("has fences in the wrong order")
        } else if self.range.end.is_some() != self.right.is_some() {
            Some("has only one of an upper fence and a right neighbour")
        } else if !keys.is_sorted_by(|earlier, later| earlier < later) {
            Some("has keys out of order")
        } else if !keys.iter().all(|key| self.range.contains(key)) {
            Some("has keys outside its fences")
        } else if self.level() > 0 && keys.first() != Some(&&self.range.start[..]) {
            Some("has no link for its first keys")
        } else if self
            .rows()
            .is_some_and(|it| it.intents().all().iter().any(|it| it.intent().is_none()))
        {
            Some("has a malformed intent")
        } else {
            None
        }
    }
}
