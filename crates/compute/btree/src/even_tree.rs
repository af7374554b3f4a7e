//! A tree of rows that can be computed from their places in the order of keys.
//!
//! All leaves hold equally many rows, and all inner pages equally many links. So any page follows from its
//! *ordinal* alone, and many machines can make a tree of any size without a word to each other. Ordinals go
//! through the leaves, and then through each level above.

use std::ops::Range;

use tidepool_base::{Key, KeyRange, RowBatch};

use crate::build::{BUILDER, PAGE_BYTES, leaf_of};
use crate::packed::Entry;
use crate::{Body, FIRST_LEAF, Inner, Link, Page, ROOT};

/// So many of the last rows say how large a row is.
const SAMPLED_ROWS: u64 = 1024;

pub struct EvenTree<Rows> {
    rows: Rows,
    row_count: u64,
    rows_per_leaf: u64,
    links_per_page: u64,
    /// The ordinals of each level, from the leaves up.
    levels: Vec<Range<u64>>,
}

impl<Rows: Fn(Range<u64>) -> RowBatch> EvenTree<Rows> {
    /// There must be a row, and none may be much larger than the last ones.
    pub fn new(row_count: u64, rows: Rows) -> EvenTree<Rows> {
        let sample = rows(row_count.saturating_sub(SAMPLED_ROWS)..row_count);
        let fitting = |bytes: usize| (PAGE_BYTES * sample.len() / bytes) as u64;
        let rows_per_leaf =
            fitting(sample.iter().map(|it| Entry::size_of(it.0, it.1)).sum()).max(1);
        let links_per_page =
            fitting(sample.iter().map(|it| Entry::size_of(it.0, &[])).sum()).max(2);
        let (mut levels, mut level) = (Vec::new(), 0..row_count.div_ceil(rows_per_leaf));
        while levels.is_empty() || level.end - level.start > 1 {
            let above = level.end..level.end + (level.end - level.start).div_ceil(links_per_page);
            levels.push(std::mem::replace(&mut level, above));
        }
        levels.push(level);
        EvenTree { rows, row_count, rows_per_leaf, links_per_page, levels }
    }

    pub fn page_count(&self) -> u64 {
        self.levels.last().expect("there is a root").end
    }

    /// A page below [`Self::page_count`], with its number.
    pub fn page(&self, ordinal: u64) -> (u64, Page) {
        let level = self.levels.partition_point(|it| it.end <= ordinal);
        let index = ordinal - self.levels[level].start;
        let body = if level == 0 {
            let first = index * self.rows_per_leaf;
            let rows = (self.rows)(first..self.row_count.min(first + self.rows_per_leaf));
            Body::Leaf(leaf_of(&Vec::from_iter(rows.iter())))
        } else {
            let children = index * self.links_per_page..(index + 1) * self.links_per_page;
            let links = Vec::from_iter(children.map_while(|child| self.link(level - 1, child)));
            Body::Inner(Inner::new(level as u8, &links))
        };
        let Link { start, page } = self.link(level, index).expect("the level has this page");
        let (end, right) = self.link(level, index + 1).map(|it| (it.start, it.page)).unzip();
        (page, Page { range: KeyRange { start, end }, right, body })
    }

    /// `None` past the end of the level.
    fn link(&self, level: usize, index: u64) -> Option<Link> {
        let page = match self.levels[level].start + index {
            ordinal if ordinal >= self.levels[level].end => return None,
            0 => FIRST_LEAF,
            ordinal if ordinal + 1 == self.page_count() => ROOT,
            ordinal => BUILDER.unique_number(ordinal),
        };
        let start = match index * self.rows_per_leaf * self.links_per_page.pow(level as u32) {
            0 => Key::new(),
            first => (self.rows)(first..first + 1).iter().next().expect("one row").0.into(),
        };
        Some(Link { start, page })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn each_level_is_one_chain_that_the_level_above_links_to_and_the_leaves_have_all_rows() {
        for (count, key_bytes) in [(1, 8), (900, 8), (5000, 8), (243, 2500), (244, 2500)] {
            let rows = |places: Range<u64>| {
                let mut rows = RowBatch::default();
                let key = |place: u64| [&place.to_be_bytes()[..], &vec![7; key_bytes]].concat();
                places.for_each(|place| rows.push(&key(place), &[1, 2]));
                rows
            };
            let tree = EvenTree::new(count, rows);
            let mut pages = BTreeMap::from_iter((0..tree.page_count()).map(|it| tree.page(it)));
            let (mut links, mut found) = (vec![Link { start: Key::new(), page: ROOT }], 0);
            while !links.is_empty() {
                let level = std::mem::take(&mut links);
                for (index, link) in level.iter().enumerate() {
                    let (page, next) = (pages.remove(&link.page).unwrap(), level.get(index + 1));
                    assert_eq!((page.flaw(), &page.range.start), (None, &link.start));
                    assert_eq!(page.range.end.as_ref(), next.map(|it| &it.start));
                    assert_eq!(page.right, next.map(|it| it.page));
                    found += page.leaf().map_or(0, |leaf| leaf.sizes().count() as u64);
                    if let Some(inner) = page.inner() {
                        let below = (0..inner.link_count()).map(|index| inner.link(index));
                        links.extend(below.map(|(start, page)| Link { start: start.into(), page }));
                    }
                }
            }
            assert_eq!((found, pages.len()), (count, 0));
        }
    }
}
