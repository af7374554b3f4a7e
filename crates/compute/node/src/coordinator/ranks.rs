//! The order in which the sharers of a row have drawn their ids, and so must commit.
//!
//! A draw that names rows gets the next *rank* (`transactions/ranking.rs`).
//!
//! **Invariant.** No rank is stamped after a later one that names one of its rows. Nor is an unheard one after a later one that has
//! claimed such a row. A heard one needs no such rule, since claims wait for it at the row.
//!
//! [`Ranks::stamp`] alone keeps that, by refusing. The rest only makes refusals rare: a commit is *held* until each earlier rank on
//! its rows has come for its stamp, has stepped aside, or is overdue. Holds point only backwards, and a transaction steps aside before
//! it waits for a lock. So no hold is part of a deadlock.
//!
//! A rank that is *heard* can't run again, and its client may be slow. So it is overdue only once a commit has been held for that long.
//!
//! Ranks outlive an epoch if their coordinator does. It refuses those of any other, since it can't know who has overtaken them.
//!
//! Rows are known only by their tags. Two that share one are ordered as one row, which is more than is needed.

use std::collections::VecDeque;
use std::time::Duration;

use smallvec::SmallVec;
use tidepool_base::{Moment, mark, planted};

use crate::transactions::ranking::{Rank, RowTag};

/// It bounds how many drawers are kept.
const LIMITS_PER_HEARD_RANK: u32 = 25;

/// `T` is what a commit asks for.
pub struct Ranks<T> {
    /// By tag: the numbers of its newest ranks, or zero. Empty until the first draw.
    rows: Vec<[u64; 3]>,
    /// From the oldest that has not passed.
    drawers: VecDeque<Drawer<T>>,
    /// The number of the first of those.
    first: u64,
    /// The number of the first of all.
    oldest: u64,
    /// No time counts before this.
    restarted: Moment,
    /// Those that have passed, each after its predecessors.
    due: VecDeque<T>,
    /// Since when each commit has been held, oldest first. It is kept once a rank has been heard.
    holds: Option<VecDeque<(Moment, u64)>>,
}

/// A row's numbers are an array, which the allocator can hand out zeroed without touching it.
const DRAWN: usize = 0;
const STAMPED: usize = 1;
const CLAIMED: usize = 2;

struct Drawer<T> {
    since: Moment,
    is_heard: bool,
    /// How many of those straight before it have yet to pass.
    predecessors: u32,
    /// It also waits for all earlier ranks, since it can't tell which of them name a row that it has claimed.
    awaits_all: bool,
    successors: SmallVec<[u64; 2]>,
    stage: Stage<T>,
}

enum Stage<T> {
    Running,
    /// With nothing if it has stepped aside. Its successors still wait for its predecessors.
    Held(Option<Box<T>>),
    Passed,
}

impl<T> Ranks<T> {
    pub fn numbered_from(first: u64) -> Ranks<T> {
        Ranks {
            rows: Vec::new(),
            drawers: VecDeque::new(),
            first,
            oldest: first,
            restarted: Moment::ZERO,
            due: VecDeque::new(),
            holds: None,
        }
    }

    /// Returns the number of the new rank.
    pub fn draw(&mut self, rows: &[RowTag], is_heard: bool, now: Moment) -> u64 {
        if is_heard {
            self.holds.get_or_insert_default();
        }
        if self.rows.is_empty() {
            self.rows = vec![[0; 3]; RowTag::COUNT];
        }
        let (number, mut predecessors) = (self.first + self.drawers.len() as u64, 0);
        for row in rows {
            let before = std::mem::replace(&mut self.rows[row.index()][DRAWN], number);
            if let Some(before) = self.unpassed(before) {
                before.successors.push(number);
                predecessors += 1;
            }
        }
        let (successors, stage) = (SmallVec::new(), Stage::Running);
        self.drawers.push_back(Drawer {
            since: now,
            is_heard,
            predecessors,
            awaits_all: false,
            successors,
            stage,
        });
        number
    }

    /// Comes before a commit arrives. It will be held for the earlier drawers of the rows that it has claimed too.
    pub fn follow_on_claims(&mut self, rank: &mut Rank, now: Moment) {
        if rank.number == 0 {
            rank.number = self.draw(&[], false, now);
        }
        let number = rank.number;
        for row in &rank.claimed {
            if self.unpassed(number).is_none() {
                return;
            }
            let (newest, is_oldest) = (self.rows[row.index()][DRAWN], number == self.first);
            let Some(other) = self.unpassed(newest).filter(|_| !is_oldest && newest != number)
            else {
                continue;
            };
            if newest < number {
                other.successors.push(number);
            }
            let drawer = self.unpassed(number).expect("it has yet to pass");
            let is_new = newest < number || !std::mem::replace(&mut drawer.awaits_all, true);
            drawer.predecessors += u32::from(is_new);
        }
    }

    /// A commit has come, or with `None` its transaction steps aside. This replaces whatever is held for the rank.
    pub fn arrive(&mut self, number: u64, commit: Option<T>, now: Moment) {
        match self.unpassed(number) {
            Some(drawer) if drawer.predecessors > 0 => {
                mark!(ranked_commit_is_held, commit.is_some());
                drawer.stage = Stage::Held(commit.map(Box::new));
                self.holds.iter_mut().for_each(|holds| holds.push_back((now, number)));
            }
            Some(_) => {
                self.due.extend(commit);
                self.pass(number);
            }
            None => self.due.extend(commit),
        }
    }

    /// While the cluster is closed, no one can come for a stamp.
    pub fn restart_clocks(&mut self, now: Moment) {
        self.restarted = now;
    }

    /// Stops waiting for those that drew longer ago.
    pub fn give_up_after(&mut self, limit: Duration, now: Moment) {
        if now - self.restarted <= limit {
            return;
        }
        let limit_of =
            |it: &Drawer<T>| if it.is_heard { limit * LIMITS_PER_HEARD_RANK } else { limit };
        while self.drawers.front().is_some_and(|it| now - it.since > limit_of(it)) {
            mark!(rank_is_overdue);
            self.pass(self.first);
        }
        let is_overdue = |hold: &mut (Moment, u64)| now - hold.0 > limit;
        while let Some((_, number)) = self.holds.as_mut().and_then(|it| it.pop_front_if(is_overdue))
        {
            if let Some(Drawer { stage: Stage::Held(commit), .. }) = self.unpassed(number) {
                mark!(hold_is_overdue);
                let commit = commit.take();
                self.due.extend(commit.map(|it| *it));
                self.pass(number);
            }
        }
    }

    /// The next commit that need wait no longer.
    pub fn take_due(&mut self) -> Option<T> {
        self.due.pop_front()
    }

    /// For the end of the epoch. Each is awaited again.
    pub fn take_held(&mut self) -> impl Iterator<Item = T> {
        self.drawers.iter_mut().filter_map(|it| match &mut it.stage {
            Stage::Held(commit @ Some(_)) => {
                let commit = commit.take();
                it.stage = Stage::Running;
                commit.map(|it| *it)
            }
            _ => None,
        })
    }

    /// Says whether the rank may have the next timestamp, and notes that it has. It may have several.
    pub fn stamp(&mut self, Rank { number, rows, claimed, is_heard }: &Rank) -> bool {
        if *number < self.oldest {
            return false;
        }
        let is_overtaken = (rows.iter().map(|row| self.rows[row.index()]))
            .any(|row| row[STAMPED] > *number || row[CLAIMED] > *number && !is_heard);
        if is_overtaken && !planted!(sql_overtaken_rank_is_stamped) {
            mark!(rank_is_overtaken);
            return false;
        }
        rows.iter().for_each(|row| self.rows[row.index()][STAMPED] = *number);
        for row in claimed {
            // A heard one has passed the bookings of those that it may overtake.
            let newest = &mut self.rows[row.index()][if *is_heard { STAMPED } else { CLAIMED }];
            *newest = (*newest).max(*number);
        }
        true
    }

    fn unpassed(&mut self, number: u64) -> Option<&mut Drawer<T>> {
        let drawer = self.drawers.get_mut(number.checked_sub(self.first)? as usize)?;
        (!matches!(drawer.stage, Stage::Passed)).then_some(drawer)
    }

    /// Lets a rank pass, and then all that were held only for it.
    fn pass(&mut self, number: u64) {
        let mut passing = SmallVec::<[u64; 8]>::from_elem(number, 1);
        while let Some(number) = passing.pop() {
            let drawer = self.unpassed(number).expect("it passes once");
            drawer.stage = Stage::Passed;
            let mut freed = std::mem::take(&mut drawer.successors);
            while self.drawers.pop_front_if(|it| matches!(it.stage, Stage::Passed)).is_some() {
                self.first += 1;
            }
            if self.drawers.front_mut().is_some_and(|it| std::mem::take(&mut it.awaits_all)) {
                freed.push(self.first);
            }
            for number in freed {
                let Some(successor) = self.unpassed(number) else { continue };
                successor.predecessors -= 1;
                if let (0, Stage::Held(commit)) = (successor.predecessors, &mut successor.stage) {
                    let commit = commit.take();
                    self.due.extend(commit.map(|it| *it));
                    passing.push(number);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tidepool_base::{Key, TreeId};
    use tidepool_protocol::RowKey;

    use super::*;

    fn draw(ranks: &mut Ranks<u64>, rows: &[i64], millis: u64) -> Rank {
        let tag = |&row| RowTag::of(&RowKey { tree: TreeId(2000), key: Key::of_integer(row) });
        let rows: SmallVec<_> = rows.iter().map(tag).collect();
        Rank {
            number: ranks.draw(&rows, false, Moment::ZERO + Duration::from_millis(millis)),
            rows,
            ..Rank::default()
        }
    }

    fn claiming(ranks: &mut Ranks<u64>, rank: &Rank, row: i64) -> Rank {
        let claimed = draw(&mut Ranks::numbered_from(1), &[row], 0).rows;
        let mut rank = Rank { claimed, ..rank.clone() };
        ranks.follow_on_claims(&mut rank, Moment::ZERO);
        rank
    }

    fn commit(ranks: &mut Ranks<u64>, rank: &Rank) -> Vec<u64> {
        ranks.arrive(rank.number, Some(rank.number), Moment::ZERO);
        Vec::from_iter(std::iter::from_fn(|| ranks.take_due()))
    }

    #[test]
    fn a_commit_waits_only_for_the_earlier_drawers_of_its_rows() {
        let ranks = &mut Ranks::numbered_from(1);
        let all = [&[1, 2][..], &[2, 3, 3], &[4], &[3, 1]].map(|rows| draw(ranks, rows, 0));
        assert_eq!(commit(ranks, &all[3]), []);
        assert_eq!(commit(ranks, &all[2]), [3]);
        assert_eq!(commit(ranks, &all[1]), []);
        assert_eq!(commit(ranks, &all[0]), [1, 2, 4]);
        assert!(ranks.drawers.is_empty());
    }

    #[test]
    fn a_claim_follows_the_earlier_drawers_of_its_row_and_no_later_one() {
        let ranks = &mut Ranks::numbered_from(1);
        let [earlier, own, later] = [&[1][..], &[2], &[1, 2]].map(|rows| draw(ranks, rows, 0));
        let own = claiming(ranks, &own, 1);
        assert_eq!(commit(ranks, &own), []);
        let unranked = claiming(ranks, &Rank::default(), 1);
        assert_eq!(commit(ranks, &unranked), []);
        assert_eq!(commit(ranks, &earlier), [1, 2]);
        assert_eq!(commit(ranks, &later), [3, 4]);
        assert!(ranks.drawers.is_empty());

        assert!(ranks.stamp(&unranked) && ranks.stamp(&own) && !ranks.stamp(&later));
        assert!(ranks.stamp(&Rank { is_heard: true, ..later }));
    }

    #[test]
    fn one_that_steps_aside_lets_no_one_past_its_predecessor_and_is_refused_once_overtaken() {
        let ranks = &mut Ranks::numbered_from(1);
        let [first, second, third] = [(); 3].map(|()| draw(ranks, &[1], 0));
        ranks.arrive(second.number, None, Moment::ZERO);
        assert_eq!(commit(ranks, &third), []);
        assert_eq!(commit(ranks, &first), [1, 3]);
        assert!(ranks.stamp(&first) && ranks.stamp(&first) && ranks.stamp(&third));
        assert_eq!(commit(ranks, &second), [2]);
        assert!(!ranks.stamp(&second) && !ranks.stamp(&first));
    }

    #[test]
    fn a_heard_rank_is_overdue_only_when_a_commit_has_been_held_for_long() {
        let (ranks, at) =
            (&mut Ranks::numbered_from(1), |millis| Moment::ZERO + Duration::from_millis(millis));
        let rows = draw(&mut Ranks::numbered_from(1), &[1], 0).rows;
        let [_, quick] = [(); 2].map(|()| ranks.draw(&rows, true, at(0)));
        ranks.give_up_after(Duration::from_millis(20), at(100));
        ranks.arrive(quick, Some(quick), at(100));
        ranks.give_up_after(Duration::from_millis(20), at(115));
        assert_eq!(ranks.take_due(), None);
        ranks.give_up_after(Duration::from_millis(20), at(125));
        assert_eq!(ranks.take_due(), Some(quick));
    }

    #[test]
    fn few_commits_are_held_for_strangers_among_as_many_as_a_large_cluster_has_running() {
        let ranks = &mut Ranks::numbered_from(1);
        let all = Vec::from_iter((0..10_000).map(|it| draw(ranks, &[2 * it, 2 * it + 1], 0)));
        let held = all.iter().rev().filter(|it| commit(ranks, it).is_empty()).count();
        assert!(held < 300, "{held} were held");
    }

    #[test]
    fn the_rank_of_an_earlier_coordinator_is_refused() {
        let (old, ranks) =
            (draw(&mut Ranks::numbered_from(1), &[1], 0), &mut Ranks::numbered_from(9));
        assert_eq!(commit(ranks, &old), [1]);
        assert!(!ranks.stamp(&old));
    }

    #[test]
    fn no_one_waits_for_one_that_is_overdue() {
        let ranks = &mut Ranks::numbered_from(1);
        let [_, slow, quick] = [0, 20, 30].map(|millis| draw(ranks, &[1], millis));
        assert_eq!(commit(ranks, &quick), []);
        ranks.give_up_after(Duration::from_millis(20), Moment::ZERO + Duration::from_millis(30));
        assert_eq!(ranks.take_due(), None);
        assert_eq!(commit(ranks, &slow), [2, 3]);
    }
}
