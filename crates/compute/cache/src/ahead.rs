//! Routes to the leaves of busy tails (`tail.rs`).
//!
//! A tail gains hundreds of leaves a second, so any copy of their parent is stale at once. The node
//! that makes them tells everyone instead, and this is where the newest are kept. Like all routes
//! they may be stale, and then lead to the left of the right leaf.
//!
//! It is also where a shard sees a tail move, as rows reach its own leaves there. Those further on are not retired meanwhile:
//! their rows would all detour to one heir, which slows the tail, so that more leaves are retired.

use std::time::Duration;

use tidepool_base::{Key, Moment, PageId, Shortcut, TreeId};
use tidepool_btree::{Link, Position};

/// A tail that has neither moved nor had a new batch for this long is found through its parents again.
const LIFETIME: Duration = Duration::from_secs(1);
/// Or for so many times as long as the last one took to come.
const INTERVALS_AWAITED: u32 = 3;
const LONGEST_LIFETIME: Duration = Duration::from_secs(10);
/// A new batch comes while rows go into the one before, and stragglers into the one before that.
const BATCHES_KEPT: usize = 3;

#[derive(Default)]
pub struct LeavesAhead(Vec<Tail>);

struct Tail {
    tree: TreeId,
    /// Neighbours, from left to right.
    links: Vec<Link>,
    end: Option<Key>,
    /// The start of the furthest of this shard's leaves that rows have reached.
    reached: Key,
    /// When the last batch came, and when it did or rows reached another leaf.
    heard: Moment,
    moved: Moment,
    lifetime: Duration,
}

impl Tail {
    fn covers(&self, tree: TreeId, key: &[u8]) -> bool {
        self.tree == tree
            && *self.links[0].start <= *key
            && self.end.as_ref().is_none_or(|end| *key < **end)
    }
}

impl LeavesAhead {
    /// `page` has been split, and `links` are its pieces.
    pub fn learn(&mut self, page: PageId, mut links: Vec<Link>, end: Option<Key>, now: Moment) {
        let known = self.0.iter().position(|tail| tail.covers(page.tree, &links[0].start));
        let interval = known.map_or(Duration::ZERO, |index| now - self.0[index].heard);
        let lifetime = LIFETIME.max(interval * INTERVALS_AWAITED);
        let reached = known.map(|index| self.0[index].reached.clone());
        if let Some(Tail { links: mut older, .. }) = known.map(|index| self.0.swap_remove(index))
            && older.last().is_some_and(|last| last.page == page.number)
        {
            older.drain(..older.len().saturating_sub((BATCHES_KEPT - 1) * links.len()));
            older.append(&mut links);
            links = older;
        }
        let reached = reached.unwrap_or_default();
        self.0.push(Tail {
            tree: page.tree,
            links,
            end,
            reached,
            heard: now,
            moved: now,
            lifetime,
        });
    }

    /// For a leaf of this shard's that has been written.
    #[inline]
    pub fn note_rows(&mut self, tree: TreeId, start: &Key, now: Moment) {
        let is_further = |tail: &&mut Tail| tail.covers(tree, start) && tail.reached < *start;
        if let Some(tail) = self.0.iter_mut().find(is_further)
            && Shortcut::PatientTails.is_on()
        {
            tail.lifetime =
                tail.lifetime.max((now - tail.moved) * INTERVALS_AWAITED).min(LONGEST_LIFETIME);
            (tail.reached, tail.moved) = (start.clone(), now);
        }
    }

    /// Whether rows are on their way to the leaf that starts here.
    pub fn expects_rows(&self, tree: TreeId, start: &Key) -> bool {
        let is_moving = |tail: &Tail| !tail.reached.is_empty() && tail.reached < *start;
        self.0.iter().any(|tail| tail.covers(tree, start) && is_moving(tail))
    }

    #[inline]
    pub fn find(&self, tree: TreeId, key: &[u8]) -> Option<&Link> {
        let links = &self.0.iter().find(|tail| tail.covers(tree, key))?.links;
        Some(&links[links.partition_point(|link| *link.start <= *key) - 1])
    }

    /// Forgets the tail that has misled an operation at `position`.
    pub fn doubt(&mut self, tree: TreeId, position: Position<'_>) {
        if let Position::At(key) = position {
            self.0.retain(|tail| !tail.covers(tree, key));
        }
    }

    /// While the cluster serves no one, no tail can move. Its rows will come all the quicker afterwards.
    pub fn excuse_pause(&mut self, now: Moment) {
        self.0.iter_mut().for_each(|tail| (tail.heard, tail.moved) = (now, now));
    }

    pub fn expire(&mut self, now: Moment) {
        self.0.retain(|tail| now - tail.moved < tail.lifetime);
    }
}
