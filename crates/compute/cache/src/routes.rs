//! A node's private copies of inner pages, by which it sends an operation straight to a leaf.
//! They need no read right: a stale copy leads to the left of the right page, never past it.

use std::cell::Cell;
use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tidepool_base::{Key, KeyRange, Moment, PageId, TreeId, prefetch};
use tidepool_btree::{Inner, Link, Page, Position, ROOT, Step};

use crate::ahead::LeavesAhead;
use crate::batch::Batch;
use crate::message::Operation;

/// A copy this young is not fetched again, however many operations it has misled.
const FRESH: Duration = Duration::from_millis(20);
/// The same while the copy below it is being fetched. Over a slow link, each doubt would start that descent again.
const FRESH_IN_A_DESCENT: Duration = Duration::from_secs(1);
/// A copy that hints have grown to this many times its size is fetched again.
const MAX_GROWTH: usize = 3;
/// After so many steps to the right among copies, and each time that they have doubled, those above are in doubt.
const STEPS_BEFORE_DOUBT: usize = 2;
const MIN_BYTES: usize = 1 << 20;
/// These lead to some 8 GB of leaves. In larger trees most copies would be used only once (`journal/three-terabytes.md`).
const MOST_BYTES_ON_SIGHT: usize = 32 << 20;
/// Beyond that, or when there is no room for more copies, one is fetched for so many that are missed.
const MISSES_PER_FETCH: u32 = 32;

struct Copy {
    page: Page,
    fetched: Moment,
    fetched_links: usize,
}

/// An operation that waits for a copy, and the furthest page that it has already reached.
pub type Waiting = (Operation, Option<Link>);

#[derive(Default)]
pub struct Routes {
    copies: FxHashMap<PageId, Copy>,
    oldest_first: VecDeque<(PageId, Moment)>,
    bytes: usize,
    misses: Cell<u32>,
    pub fetching: FxHashMap<PageId, Vec<Waiting>>,
    /// Operations that wait for the survey which starts at this page.
    pub surveying: FxHashMap<PageId, Vec<Operation>>,
    pub ahead: LeavesAhead,
}

/// The copy of this inner page is needed to go on.
pub struct Missing(pub PageId);

impl Routes {
    /// The copy at `level` that covers `position`, or the root's if that is lower still.
    #[inline]
    fn descend(
        &self,
        tree: TreeId,
        level: u8,
        position: Position<'_>,
        mut visit: impl FnMut(PageId, &Copy),
    ) -> Result<(PageId, &Page, &Inner), Missing> {
        let mut id = PageId { tree, number: ROOT };
        loop {
            let copy = self.copies.get(&id).ok_or(Missing(id))?;
            visit(id, copy);
            let inner = copy.page.inner().expect("routes are inner pages");
            id.number = match copy.page.step_right(position) {
                Some(right) => right.page,
                None if inner.level() <= level => return Ok((id, &copy.page, inner)),
                None => inner.link(inner.index_for(position)).1,
            };
        }
    }

    /// The lower fence and number of a page at `level` that is at or to the left of `position`.
    #[inline]
    pub fn find(
        &self,
        tree: TreeId,
        level: u8,
        position: Position<'_>,
    ) -> Result<(&[u8], u64), Missing> {
        if let (0, Position::At(key)) = (level, position)
            && let Some(link) = self.ahead.find(tree, key)
        {
            return Ok((&link.start, link.page));
        }
        let (_, _, parent) = self.descend(tree, level + 1, position, |_, _| {})?;
        Ok(if parent.level() > level {
            parent.link(parent.index_for(position))
        } else {
            (&[], ROOT)
        })
    }

    /// The leaf for each key, where the copies are here. All keys go down a level together, so that
    /// their cache misses overlap (`warming.rs`).
    pub fn find_leaves(&self, keys: &[(TreeId, &[u8])]) -> Batch<Option<u64>> {
        let ahead = |&(tree, key): &(TreeId, &[u8])| Some(self.ahead.find(tree, key)?.page);
        let mut leaves: Batch<_> = keys.iter().map(ahead).collect();
        let unknown = (0..keys.len()).filter(|&index| leaves[index].is_none());
        let mut next: Batch<_> = unknown.map(|index| (index, ROOT)).collect();
        while !next.is_empty() {
            let fetch = |(index, number): (usize, u64)| {
                let page = &self.copies.get(&PageId { tree: keys[index].0, number })?.page;
                prefetch(page);
                Some((index, page, keys[index].1))
            };
            let pages: Batch<_> = next.drain(..).filter_map(fetch).collect();
            for step in [Step::Slots, Step::Entry] {
                pages.iter().for_each(|(_, page, key)| page.prefetch(Some(key), step));
            }
            for (index, page, key) in pages {
                let inner = page.inner().expect("routes are inner pages");
                let child = || inner.link(inner.index_for(Position::At(key))).1;
                match page.step_right(Position::At(key)) {
                    Some(right) => next.push((index, right.page)),
                    None if inner.level() > 1 => next.push((index, child())),
                    None => leaves[index] = Some(child()),
                }
            }
        }
        leaves
    }

    /// Cuts the start of a scan into up to `most` ranges, each probably on one leaf. Also lists
    /// the copies to fetch, if it is for want of one that there are fewer.
    pub fn leaves(
        &self,
        tree: TreeId,
        range: &KeyRange,
        reverse: bool,
        most: usize,
    ) -> (Vec<KeyRange>, Vec<PageId>) {
        let (mut parts, mut rest) = (Vec::new(), range.clone());
        while parts.len() < most && !rest.is_empty() {
            let Ok(next) = self.leaves_of_one_parent(tree, &rest, reverse, most - parts.len())
            else {
                return (parts, self.missing_ahead(tree, &rest, reverse, most));
            };
            let reached = next.last().and_then(|last| match reverse {
                false => last.end.clone(),
                true => Some(last.start.clone()),
            });
            parts.extend(next);
            match (reached, reverse) {
                (None, _) => break,
                (Some(start), false) => rest.start = start,
                (end, true) => rest.end = end,
            }
        }
        (parts, Vec::new())
    }

    /// The inner pages to fetch for the first `leaves` leaves of `range`, and as many again. If each
    /// were fetched when the scan came to it, a cold scan would never be wider than one parent.
    fn missing_ahead(
        &self,
        tree: TreeId,
        range: &KeyRange,
        reverse: bool,
        leaves: usize,
    ) -> Vec<PageId> {
        let (mut missing, mut level) = (Vec::new(), vec![ROOT]);
        while !level.is_empty() {
            let (mut children, mut fan_out) = (Vec::new(), 1);
            for id in level.into_iter().map(|number| PageId { tree, number }) {
                let Some(Copy { page, .. }) = self.copies.get(&id) else {
                    missing.push(id);
                    continue;
                };
                let inner = page.inner().expect("routes are inner pages");
                fan_out = fan_out.max(inner.link_count());
                if inner.level() > 1 {
                    children.extend(links_in(page, range, reverse).map(|(_, child)| child));
                }
            }
            children.truncate(2 + 2 * leaves / fan_out);
            level = children;
        }
        missing
    }

    fn leaves_of_one_parent(
        &self,
        tree: TreeId,
        range: &KeyRange,
        reverse: bool,
        most: usize,
    ) -> Result<Vec<KeyRange>, Missing> {
        let position = Position::first_in(range, reverse);
        let (_, page, parent) = self.descend(tree, 1, position, |_, _| {})?;
        // Its leaves were retired, and perhaps those of many more parents. Only the heir can tell.
        if parent.link_count() == 1 {
            return Ok(vec![range.clone()]);
        }
        Ok(links_in(page, range, reverse).map(|(part, _)| part).take(most).collect())
    }

    pub fn insert(&mut self, id: PageId, page: Page, now: Moment) {
        self.remove(id);
        self.bytes += page.memory_bytes();
        let fetched_links = page.inner().expect("routes are inner pages").link_count();
        self.copies.insert(id, Copy { page, fetched: now, fetched_links });
        self.oldest_first.push_back((id, now));
    }

    fn remove(&mut self, id: PageId) {
        self.bytes -= self.copies.remove(&id).map_or(0, |copy| copy.page.memory_bytes());
    }

    /// Patches in a link to a page at `level`.
    pub fn learn(&mut self, tree: TreeId, level: u8, link: &Link) {
        let parent = self.descend(tree, level + 1, Position::At(&link.start), |_, _| {});
        let Ok((id, ..)) = parent else { return };
        let copy = self.copies.get_mut(&id).expect("it was just found");
        self.bytes -= copy.page.memory_bytes();
        let inner = copy.page.inner_mut().expect("routes are inner pages");
        if inner.level() == level + 1 {
            inner.insert(link);
        }
        let is_overgrown = inner.link_count() > MAX_GROWTH * copy.fetched_links.max(64);
        self.bytes += copy.page.memory_bytes();
        if is_overgrown {
            self.remove(id);
        }
    }

    /// Takes out a link to a retired page. Returns whether it was there, and could go.
    pub fn forget(&mut self, tree: TreeId, link: &Link) -> bool {
        self.ahead.doubt(tree, Position::At(&link.start));
        let parent = self.descend(tree, 1, Position::At(&link.start), |_, _| {});
        let Ok((id, ..)) = parent else { return false };
        let page = &mut self.copies.get_mut(&id).expect("it was just found").page;
        self.bytes -= page.memory_bytes();
        let was_there = page.inner_mut().expect("routes are inner pages").remove(link);
        self.bytes += page.memory_bytes();
        was_there
    }

    /// Drops the copies that lead to `position`, unless they are fresh.
    pub fn doubt(&mut self, tree: TreeId, position: Position<'_>, now: Moment) {
        self.ahead.doubt(tree, position);
        let mut path = Vec::new();
        // A path that ends at a missing copy has been doubted as far as it goes.
        let end = self.descend(tree, 1, position, |id, copy| path.push((id, now - copy.fetched)));
        let is_being_fetched = matches!(end, Err(Missing(id)) if self.fetching.contains_key(&id));
        let fresh = if is_being_fetched { FRESH_IN_A_DESCENT } else { FRESH };
        path.into_iter().filter(|&(_, age)| age > fresh).for_each(|(id, _)| self.remove(id));
    }

    /// For a path that ends at a missing copy. If it has gone far to the right on its last level, the copies
    /// above lack links, and fetching them again is quicker than walking on. Returns whether any was dropped.
    pub fn doubt_above_a_walk(&mut self, tree: TreeId, position: Position<'_>) -> bool {
        let mut path = Vec::new();
        let note = |id, copy: &Copy| {
            path.push((
                id,
                copy.page.level(),
                copy.fetched,
                copy.page.step_right(position).is_some(),
            ));
        };
        let _ = self.descend(tree, 1, position, note);
        let steps = path.iter().rev().take_while(|(.., steps_right)| *steps_right).count();
        if steps < STEPS_BEFORE_DOUBT || !steps.is_power_of_two() {
            return false;
        }
        // Those that are fetched now will be younger than this one, so the walk does go on.
        let (_, walked_level, last_fetched, _) = path[path.len() - 1];
        path.retain(|&(_, level, fetched, _)| level > walked_level && fetched < last_fetched);
        path.iter().for_each(|&(id, ..)| self.remove(id));
        !path.is_empty()
    }

    /// Whether to do without a copy that is missing. Those that are missed often still get in.
    pub fn forgoes_copy(&self, budget: usize) -> bool {
        self.misses.update(|misses| (misses + 1) % MISSES_PER_FETCH);
        self.bytes > MOST_BYTES_ON_SIGHT.min(budget - budget / 8) && self.misses.get() > 0
    }

    pub fn memory_bytes(&self) -> usize {
        self.bytes
    }

    pub fn shrink_to(&mut self, bytes: usize) {
        let is_current = |copies: &FxHashMap<PageId, Copy>, &(id, fetched): &(PageId, Moment)| {
            copies.get(&id).is_some_and(|copy| copy.fetched == fetched)
        };
        while self.bytes > bytes.max(MIN_BYTES)
            && let Some(oldest) = self.oldest_first.pop_front()
        {
            if is_current(&self.copies, &oldest) {
                self.remove(oldest.0);
            }
        }
        if self.oldest_first.len() > 2 * self.copies.len() + 1024 {
            self.oldest_first.retain(|entry| is_current(&self.copies, entry));
        }
    }
}

/// The children of an inner page that have keys of `range`, in a scan's order, each with its part.
fn links_in(page: &Page, range: &KeyRange, reverse: bool) -> impl Iterator<Item = (KeyRange, u64)> {
    let inner = page.inner().expect("routes are inner pages");
    let start = |index| (index < inner.link_count()).then(|| Key::from(inner.link(index).0));
    let step = move |&index: &usize| if reverse { index.checked_sub(1) } else { Some(index + 1) };
    let own = page.range.intersection(range);
    let first = (!own.is_empty()).then(|| inner.index_for(Position::first_in(&own, reverse)));
    std::iter::successors(first, step)
        .map_while(move |index| {
            let end = start(index + 1).or_else(|| page.range.end.clone());
            Some((KeyRange { start: start(index)?, end }.intersection(range), inner.link(index).1))
        })
        .take_while(|(part, _)| !part.is_empty())
}
