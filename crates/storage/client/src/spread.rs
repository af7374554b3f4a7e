//! Which group holds which logs and pages, and how that changes when a group is added.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tidepool_base::{Incarnation, PageId, TreeId};

use crate::{COPIES, Group, Layout};

/// A point in the one sequence of steps that a cluster can grow by: open the next group, move its
/// share of the pages into it, and so on. Stores and nodes pass on the latest that they know.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Spread {
    /// Odd while pages move.
    step: u8,
    /// How many groups the cluster was created with, besides the first. Logs stay on those: they
    /// are a quarter of the traffic and take no space to speak of.
    founders: u8,
}

impl Spread {
    /// Of a new cluster.
    pub fn over(layout: Layout) -> Spread {
        let founders = u8::try_from(layout.groups().count() - 1).expect("layouts are limited");
        Spread { step: 0, founders }
    }

    /// Opens a group, or declares that it has all of its pages.
    pub fn next(self) -> Spread {
        Spread { step: self.step.saturating_add(1), ..self }
    }

    /// The group that pages are moving into, if any are.
    pub fn newcomer(self) -> Option<Group> {
        (self.step % 2 == 1).then(|| Group(self.group_count() - 1))
    }

    pub fn has_grown(self) -> bool {
        self.step > 0
    }

    /// All that hold pages, the newcomer included.
    pub fn groups(self) -> impl Iterator<Item = Group> + use<> {
        (0..self.group_count()).map(Group)
    }

    /// Those that the newcomer takes its pages from.
    pub fn sources(self) -> impl Iterator<Item = Group> + use<> {
        (0..self.newcomer().map_or(0, |newcomer| newcomer.0)).map(Group)
    }

    pub fn log_groups(self) -> impl Iterator<Item = Group> + use<> {
        (0..=self.founders.into()).map(Group)
    }

    /// Whether a list of stores reaches as far as the pages do.
    pub fn fits(self, layout: Layout) -> bool {
        self.groups().count() <= layout.groups().count()
    }

    /// How many stores hold pages, unless the cluster has only one.
    pub fn store_count(self) -> usize {
        usize::from(self.group_count()) * COPIES
    }

    pub fn group_of_log(self, log: Incarnation) -> Group {
        Group((log.0 % (u32::from(self.founders) + 1)) as u16)
    }

    /// Where the page is written.
    pub fn group_of_page(self, page: PageId) -> Group {
        place(page, 1..self.group_count())
    }

    /// Where the page is moving from, if it is.
    pub fn source_of_page(self, page: PageId) -> Option<Group> {
        let newcomer = self.newcomer().filter(|group| *group == self.group_of_page(page))?;
        Some(place(page, 1..newcomer.0))
    }

    fn group_count(self) -> u16 {
        1 + u16::from(self.founders) + u16::from(self.step).div_ceil(2)
    }
}

/// Every page starts in group 0, and each later group takes an equal share from all before it. So
/// a new group moves only the pages that it takes.
fn place(page: PageId, later_groups: Range<u16>) -> Group {
    let takes = |group: &u16| {
        let lot = PageId { tree: TreeId(page.stable_hash()), number: (*group).into() };
        lot.stable_hash().is_multiple_of(u64::from(*group) + 1)
    };
    Group(later_groups.rev().find(takes).unwrap_or(0))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_group_takes_its_share_and_nothing_else_moves() {
        let before = Spread::over(Layout::new(9).unwrap());
        let (moving, mut counts) = (before.next(), [0; 4]);
        for page in (0..40_000).map(|number| PageId { tree: TreeId(number % 7), number }) {
            let group = moving.group_of_page(page);
            assert_eq!(moving.source_of_page(page).unwrap_or(group), before.group_of_page(page));
            assert_eq!(moving.next().group_of_page(page), group);
            assert_eq!(moving.next().source_of_page(page), None);
            counts[usize::from(group.0)] += 1;
        }
        assert!(counts.iter().all(|count| (9_600..10_400).contains(count)), "{counts:?}");
    }
}
