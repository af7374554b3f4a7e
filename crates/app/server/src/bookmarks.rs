//! Proving by their indexes that the logs have lost nothing, across a time in which no member held them.
//!
//! A log loses commits when it is trimmed, which moves its first index, or when it is retired. A retirement takes all former
//! members' logs at once, so one that came after the last holder had left has taken that holder's too.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use tidepool_base::Incarnation;
use tidepool_base::control::View;
use tidepool_base::storage::LogIndex;

/// From each log's first untrimmed entry to its end, as it was read.
pub type LogExtents = BTreeMap<Incarnation, RangeInclusive<LogIndex>>;

/// Where a reading of all logs has left off.
pub struct Bookmarks {
    /// The first entry of each member's that may have a later commit.
    pub(crate) members: BTreeMap<Incarnation, LogIndex>,
    /// No one trims these any more.
    pub(crate) former: Vec<Incarnation>,
}

impl Bookmarks {
    /// Whether the next reading has missed nothing, given that some member held the logs from the last until it left.
    /// `view` is from after the reading.
    pub fn are_continued_by(&self, extents: &LogExtents, view: &View) -> bool {
        let is_listed = |log: &Incarnation| {
            extents.contains_key(log)
                && (view.former.contains(log) || view.member_with(*log).is_some())
        };
        self.members.keys().all(is_listed)
            && extents.iter().all(|(log, extent)| {
                self.former.contains(log) || extent.contains(self.members.get(log).unwrap_or(&0))
            })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_log_that_was_trimmed_cut_short_or_retired_is_noticed() {
        let [gone, holder, newcomer] = [1, 2, 3].map(Incarnation);
        let bookmarks = Bookmarks { members: [(holder, 5)].into(), former: vec![gone] };
        let is_whole = |of_holder, of_newcomer, former: &[Incarnation]| {
            let extents = [(gone, 7..=8), (holder, of_holder), (newcomer, of_newcomer)].into();
            bookmarks.are_continued_by(&extents, &View { former: former.into(), ..View::default() })
        };
        assert!(is_whole(5..=9, 0..=2, &[holder, newcomer]));
        assert!(!is_whole(6..=9, 0..=2, &[holder, newcomer]));
        assert!(!is_whole(0..=4, 0..=2, &[holder, newcomer]));
        assert!(!is_whole(5..=9, 1..=2, &[holder, newcomer]));
        assert!(!is_whole(5..=9, 0..=2, &[newcomer]));
    }
}
