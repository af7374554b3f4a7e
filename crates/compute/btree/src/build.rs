//! Making a whole tree from sorted rows, without installing them one by one.
//!
//! The rows come in *runs*, each a range of keys, which are made into pages side by side and in any
//! order. A page must know its own number and its neighbour's. So every run is first gone through for its
//! [`Outline`], and the outlines give a [`Blueprint`], which numbers all pages.
//!
//! ```text
//!                      root                    Blueprint::upper_pages
//!           /            |            \
//!      parent         parent   parent          Blueprint::pages_of(run)
//!      / | \          / | \     / | \
//!     leaves          leaves   leaves
//!   |--run 0--|     |------run 1------|
//! ```
//!
//! The same runs always give the same pages. An interrupted restore relies on that, so how pages are cut
//! is part of its format.

use tidepool_base::{Incarnation, Key, KeyRange, RowBatch, Timestamp};

use crate::packed::{Entry, Kind};
use crate::{Body, FIRST_LEAF, Inner, Leaf, Link, Page, ROOT};

/// As full as a split leaves the pages behind a tail.
pub(crate) const PAGE_BYTES: usize = 7680;
/// Below every snapshot.
const BEGINNING: Timestamp = Timestamp(1);
/// No node has this number, so none will make a page with one of its numbers.
pub(crate) const BUILDER: Incarnation = Incarnation(0);

type Rows<'run> = [(&'run [u8], &'run [u8])];

/// How many pages a run makes.
#[derive(Debug, PartialEq, Eq)]
pub struct Outline {
    leaves: u64,
    /// The first key under each of its parents.
    parents: Vec<Key>,
}

impl Outline {
    /// `None` if it has no rows.
    pub fn of(run: &RowBatch) -> Option<Outline> {
        (!run.is_empty()).then(|| Outline::of_leaves(&cut_leaves(&Vec::from_iter(run.iter()))))
    }

    fn of_leaves(leaves: &[&Rows<'_>]) -> Outline {
        let parents = cut_parents(leaves).into_iter().map(|leaves| leaves[0][0].0.into());
        Outline { leaves: leaves.len() as u64, parents: parents.collect() }
    }
}

/// Where every page of one tree goes.
pub struct Blueprint {
    /// In order of key, each with how many pages come before its own.
    runs: Vec<(Outline, u64)>,
    page_count: u64,
}

impl Blueprint {
    /// There must be at least one.
    pub fn new(mut outlines: Vec<Outline>) -> Blueprint {
        assert!(!outlines.is_empty());
        outlines.sort_by(|one, other| one.parents[0].cmp(&other.parents[0]));
        let (mut runs, mut page_count) = (Vec::new(), 0);
        for outline in outlines {
            let pages = outline.leaves + outline.parents.len() as u64;
            runs.push((outline, page_count));
            page_count += pages;
        }
        Blueprint { runs, page_count }
    }

    /// A run's leaves and their parents, with their numbers. `None` if it is not one of those that were
    /// outlined, or if its keys are out of order, or among another run's.
    pub fn pages_of(&self, rows: &RowBatch) -> Option<Vec<(u64, Page)>> {
        let rows = Vec::from_iter(rows.iter());
        let (first_key, leaves) = (rows.first()?.0, cut_leaves(&rows));
        let run = self.runs.binary_search_by(|(it, _)| it.parents[0][..].cmp(first_key)).ok()?;
        let next_start = self.runs.get(run + 1).map(|(next, _)| &next.parents[0][..]);
        let is_sound = self.runs[run].0 == Outline::of_leaves(&leaves)
            && rows.iter().map(|row| row.0).chain(next_start).is_sorted_by(|one, next| one < next);
        if !is_sound {
            return None;
        }

        let links = (0..).zip(&leaves).map(|(index, rows)| self.leaf_link(run, index, rows[0].0));
        let links = Vec::from_iter(links);
        let next_leaf = next_start.map(|start| self.leaf_link(run + 1, 0, start));
        let bodies = leaves.iter().map(|rows| Body::Leaf(leaf_of(rows)));
        let mut pages = chain(&links, next_leaf, bodies);

        let mut children = &links[..];
        let bodies = cut_parents(&leaves).into_iter().map(|leaves| {
            let own = children.split_off(..leaves.len()).expect("each leaf has a link");
            Body::Inner(Inner::new(1, own))
        });
        let next_parent = next_start.and_then(|_| self.parent_links(run + 1).next());
        pages.extend(chain(&Vec::from_iter(self.parent_links(run)), next_parent, bodies));
        Some(pages)
    }

    /// All pages above the leaves' parents.
    pub fn upper_pages(&self) -> Vec<(u64, Page)> {
        let mut below = Vec::from_iter((0..self.runs.len()).flat_map(|run| self.parent_links(run)));
        let (mut pages, mut level) = (Vec::new(), 1);
        while below.len() > 1 {
            level += 1;
            let groups = cut(&below, 2, |link| Entry::size_of(&link.start, &[]));
            let link = |(counter, children): (u64, &&[Link])| Link {
                start: children[0].start.clone(),
                page: if groups.len() == 1 { ROOT } else { BUILDER.unique_number(counter) },
            };
            let counters = self.page_count + pages.len() as u64..;
            let links = Vec::from_iter(counters.zip(&groups).map(link));
            let bodies = groups.iter().map(|children| Body::Inner(Inner::new(level, children)));
            pages.extend(chain(&links, None, bodies));
            below = links;
        }
        pages
    }

    fn leaf_link(&self, run: usize, index: u64, first_key: &[u8]) -> Link {
        match self.runs[run].1 + index {
            0 => Link { start: Key::new(), page: FIRST_LEAF },
            counter => Link { start: first_key.into(), page: BUILDER.unique_number(counter) },
        }
    }

    fn parent_links(&self, run: usize) -> impl Iterator<Item = Link> {
        let (outline, before) = &self.runs[run];
        let is_root = self.runs.len() == 1 && outline.parents.len() == 1;
        (0..).zip(&outline.parents).map(move |(index, first_key)| Link {
            start: if (run, index) == (0, 0) { Key::new() } else { first_key.clone() },
            page: if is_root {
                ROOT
            } else {
                BUILDER.unique_number(before + outline.leaves + index)
            },
        })
    }
}

/// Neighbours on one level. Each ends where the next starts, and the last where `after` does.
fn chain(
    links: &[Link],
    after: Option<Link>,
    bodies: impl Iterator<Item = Body>,
) -> Vec<(u64, Page)> {
    let page = |(index, body): (usize, Body)| {
        let (link, next) = (&links[index], links.get(index + 1).or(after.as_ref()));
        let range = KeyRange { start: link.start.clone(), end: next.map(|it| it.start.clone()) };
        (link.page, Page { range, right: next.map(|it| it.page), body })
    };
    bodies.enumerate().map(page).collect()
}

pub(crate) fn leaf_of(rows: &Rows<'_>) -> Leaf {
    let mut leaf = Leaf::default();
    leaf.pack(
        rows.iter().map(|&(key, row)| {
            (Err(0), Entry { key, kind: Kind::FirstRow, stamp: BEGINNING.0, row })
        }),
    );
    leaf
}

fn cut_leaves<'rows, 'run>(rows: &'rows Rows<'run>) -> Vec<&'rows Rows<'run>> {
    cut(rows, 1, |(key, row)| Entry::size_of(key, row))
}

fn cut_parents<'a, 'b, 'run>(leaves: &'a [&'b Rows<'run>]) -> Vec<&'a [&'b Rows<'run>]> {
    cut(leaves, 2, |rows| Entry::size_of(rows[0].0, &[]))
}

/// Into as few pages as hold them. All but the last get `least`, whatever their size.
fn cut<Item>(mut items: &[Item], least: usize, size: impl Fn(&Item) -> usize) -> Vec<&[Item]> {
    let mut pages = Vec::new();
    while !items.is_empty() {
        let mut filled = 0;
        let fitting = items.iter().take_while(|item| {
            filled += size(item);
            filled <= PAGE_BYTES
        });
        let (page, rest) = items.split_at(fitting.count().max(least).min(items.len()));
        pages.push(page);
        items = rest;
    }
    pages
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;
    use crate::Position;

    fn run_of(rows: &[(Vec<u8>, Vec<u8>)]) -> RowBatch {
        let mut run = RowBatch::default();
        rows.iter().for_each(|(key, row)| run.push(key, row));
        run
    }

    /// By number, as they come back from the stores.
    fn build(runs: &[RowBatch]) -> BTreeMap<u64, Page> {
        let blueprint = Blueprint::new(runs.iter().rev().filter_map(Outline::of).collect());
        let lower = runs.iter().flat_map(|run| blueprint.pages_of(run).unwrap());
        let mut tree = BTreeMap::new();
        for (number, mut page) in lower.chain(blueprint.upper_pages()) {
            assert_eq!(page.flaw(), None);
            assert!(tree.insert(number, Page::from_stored(&page.take_image()).unwrap()).is_none());
        }
        tree
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(64))]
        #[test]
        fn every_row_is_found_from_the_root_and_along_the_leaves(
            sizes in prop::collection::vec((prop_oneof![Just(0), 0..5000_usize], 0..9000_usize), 1..300),
            rows_per_run in 1..200_usize,
        ) {
            let row = |(number, (key, row)): (u16, (usize, usize))| {
                ([&number.to_be_bytes()[..], &vec![7; key]].concat(), vec![number as u8; row])
            };
            let rows = Vec::from_iter((0..).zip(sizes).map(row));
            let tree = build(&Vec::from_iter(rows.chunks(rows_per_run).map(run_of)));

            for (key, row) in &rows {
                let mut page = &tree[&ROOT];
                while let Some(inner) = page.inner() {
                    let (start, child) = inner.link(inner.index_for(Position::At(key)));
                    page = &tree[&child];
                    assert_eq!((&page.range.start[..], page.level() + 1), (start, inner.level()));
                }
                let found = page.leaf().unwrap().read(key, Timestamp(1)).unwrap();
                assert_eq!(found.as_deref(), Some(&row[..]));
            }
            for page in tree.values() {
                let neighbour = page.right.map(|number| &tree[&number]);
                assert_eq!(page.range.end.as_ref(), neighbour.map(|it| &it.range.start));
                assert!(neighbour.is_none_or(|it| it.level() == page.level()));
            }
            let leaves = std::iter::successors(Some(FIRST_LEAF), |number| tree[number].right);
            let count = |number| tree[&number].leaf().unwrap().sizes().count();
            assert_eq!(leaves.map(count).sum::<usize>(), rows.len());
        }
    }

    #[test]
    fn runs_that_overlap_are_refused() {
        let run =
            |keys: &[u8]| run_of(&Vec::from_iter(keys.iter().map(|&key| (vec![key], vec![]))));
        let runs = [run(&[1, 5]), run(&[4, 6])];
        let blueprint = Blueprint::new(runs.iter().filter_map(Outline::of).collect());
        assert!(blueprint.pages_of(&runs[0]).is_none() && blueprint.pages_of(&run(&[2])).is_none());
    }
}
