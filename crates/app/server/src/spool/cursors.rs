//! The spool's row, and every change that it allows.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidepool_base::{Timestamp, TreeId};
use tidepool_catalog::{FeedKey, FeedRow};
use tidepool_txn::RowKey;

/// More than this many come only of processes that keep taking over, and store nothing.
const MOST_PLEDGES: usize = 64;
const REELS_PER_BUDGET: u64 = 64;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Spool {
    /// By the tag of each one's series.
    pub cursors: BTreeMap<u32, Cursor>,
    pub through: Timestamp,
    /// Where the last batch ends. A stretch without commits has none.
    pub(super) last_batch: Timestamp,
    pub(super) reels: Vec<Reel>,
    /// Those that no one needs or writes, until they are dropped.
    pub(crate) spent: Vec<TreeId>,
}

impl FeedRow for Spool {}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Reel {
    pub(super) tree: TreeId,
    /// None of its batches ends later.
    pub(super) through: Timestamp,
    bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Cursor {
    pub terms: Terms,
    /// The place has all commits up to this. A new cursor is at zero, which holds the floor, until the next amendment.
    pub stored: Timestamp,
    /// The process that ships, until it leaves in good order.
    pub runner: Option<u64>,
    /// Rises with each sign of life.
    pub beats: u64,
    /// The random tokens of the segments that may be the place's last, with their ends. A token is committed after its
    /// segment's commits and before that is stored, so a copy of the cluster's disks that has it lacks none of them.
    pledges: Vec<(u64, Timestamp)>,
    /// Whether it goes when its runner falls silent: it has no segment yet, or another series has taken its place.
    pub is_in_doubt: bool,
    /// Why commits have been given up that the place lacks.
    pub gap: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Terms {
    /// A hash of its name. Directories on two machines may share that.
    pub place: u32,
    pub is_followed: bool,
    pub budget_bytes: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Amendment {
    /// Refused if the place has a followed cursor that is not among those `known`.
    Begin {
        tag: u32,
        runner: u64,
        terms: Terms,
        known: Vec<u32>,
        replaced: Vec<u32>,
    },
    /// For a standby that takes over a series whose last segment has that token. It changes no cursor that is there.
    Inherit {
        tag: u32,
        terms: Terms,
        token: u64,
    },
    /// For a process that goes on from the place's last segment.
    Take {
        tag: u32,
        runner: u64,
        terms: Terms,
        token: u64,
        stored: Timestamp,
    },
    Advance {
        tag: u32,
        runner: u64,
        stored: Timestamp,
    },
    /// For a segment that has been read. Refused unless the cluster has the token of the one before.
    Pledge {
        tag: u32,
        runner: u64,
        previous: Option<u64>,
        token: u64,
        through: Timestamp,
    },
    Leave {
        tag: u32,
        runner: u64,
    },
    /// Refused if there has been a sign of life since then.
    End {
        tag: u32,
        beats: Option<u64>,
    },
    Break {
        tag: u32,
        why: String,
    },
    /// Comes with rows of a batch that ends at `through`. The tree must be the last reel's, or new. All its `bytes` come with its header.
    Fill {
        tree: TreeId,
        is_new: bool,
        through: Timestamp,
        bytes: u64,
    },
    /// With its header, which names the `previous`, unless the stretch had no commit.
    Publish {
        after: Timestamp,
        through: Timestamp,
        previous: Option<(TreeId, Timestamp)>,
    },
    Forget(Vec<TreeId>),
}

impl Cursor {
    pub fn lapses(&self) -> bool {
        self.is_in_doubt || !self.terms.is_followed
    }

    pub fn shares_name_with(&self, terms: &Terms) -> bool {
        self.terms.is_followed && self.terms.place == terms.place
    }

    pub fn has_pledged(&self, token: u64) -> bool {
        self.pledges.iter().any(|it| it.0 == token)
    }

    fn advance(&mut self, stored: Timestamp) {
        self.stored = self.stored.max(stored);
        self.pledges.retain(|it| it.1 >= self.stored);
        self.is_in_doubt &= self.pledges.iter().all(|it| it.1 > stored);
        self.beats += 1;
    }
}

impl Spool {
    /// Commits that begin with this row are no part of any archive or feed.
    pub fn key() -> RowKey {
        FeedKey::Spool.of(&[])
    }

    pub fn unbroken(&self) -> impl Iterator<Item = (u32, &Cursor)> {
        self.cursors.iter().filter(|it| it.1.gap.is_none()).map(|(&tag, cursor)| (tag, cursor))
    }

    fn hindmost(&self) -> Option<Timestamp> {
        self.unbroken().map(|it| it.1.stored).min()
    }

    /// The logs must keep all commits above this.
    pub fn floor(&self) -> Option<Timestamp> {
        let hindmost = self.hindmost()?;
        Some(if hindmost == Timestamp::ZERO { hindmost } else { hindmost.max(self.through) })
    }

    /// What is kept for a cursor that stands there.
    pub fn bytes_after(&self, stored: Timestamp) -> u64 {
        self.reels.iter().filter(|it| it.through > stored).map(|it| it.bytes).sum()
    }

    pub(crate) fn reel_with_room(&self) -> Option<TreeId> {
        let budget = self.unbroken().map(|it| it.1.terms.budget_bytes).min()?;
        self.reels.last().filter(|it| it.bytes < budget / REELS_PER_BUDGET).map(|it| it.tree)
    }

    pub(crate) fn last_batch(&self) -> Timestamp {
        self.last_batch
    }

    pub(crate) fn has_new_cursor(&self) -> bool {
        self.hindmost() == Some(Timestamp::ZERO)
    }

    /// `snapshot` was taken after the new cursors were committed, and so after the floor had stopped.
    pub(crate) fn start_new_cursors(&mut self, snapshot: Timestamp) {
        let new = self.cursors.values_mut().filter(|it| it.stored == Timestamp::ZERO);
        for cursor in new {
            cursor.stored = snapshot;
            cursor.pledges.iter_mut().for_each(|inherited| inherited.1 = snapshot);
        }
    }

    /// `None` if it is refused.
    pub(crate) fn amended(mut self, amendment: Amendment) -> Option<Spool> {
        match amendment {
            Amendment::Begin { tag, runner, terms, known, replaced } => {
                self.begin(tag, runner, terms, &known, &replaced)?
            }
            Amendment::Inherit { tag, terms, token } => {
                self.cursors.entry(tag).or_insert(Cursor {
                    terms,
                    stored: Timestamp::ZERO,
                    runner: None,
                    // So that an `End` for the cursor of an earlier term does not fit.
                    beats: u64::from(token as u32),
                    pledges: vec![(token, Timestamp::ZERO)],
                    is_in_doubt: false,
                    gap: None,
                });
            }
            Amendment::Take { tag, runner, terms, token, stored } => {
                let cursor = self.cursors.get_mut(&tag)?;
                (cursor.gap.is_none() && cursor.has_pledged(token)).then_some(())?;
                (cursor.runner, cursor.terms) = (Some(runner), terms);
                cursor.advance(stored);
            }
            Amendment::Advance { tag, runner, stored } => self.run_by(tag, runner)?.advance(stored),
            Amendment::Pledge { tag, runner, previous, token, through } => {
                let cursor = self.run_by(tag, runner)?;
                previous.is_none_or(|it| cursor.has_pledged(it)).then_some(())?;
                if cursor.pledges.len() == MOST_PLEDGES {
                    cursor.pledges.remove(MOST_PLEDGES / 2);
                }
                cursor.pledges.push((token, through));
            }
            Amendment::Leave { tag, runner } => self.run_by(tag, runner)?.runner = None,
            Amendment::End { tag, beats } => {
                self.cursors.remove(&tag).filter(|it| beats.is_none_or(|seen| seen == it.beats))?;
            }
            Amendment::Break { tag, why } => self.cursors.get_mut(&tag)?.gap = Some(why),
            Amendment::Fill { tree, is_new, through, bytes } => {
                if is_new {
                    self.reels.push(Reel { tree, through, bytes: 0 });
                }
                let reel = self.reels.last_mut().filter(|it| it.tree == tree)?;
                (reel.through, reel.bytes) = (reel.through.max(through), reel.bytes + bytes);
            }
            Amendment::Publish { after, through, previous } => {
                // If a backup has moved the floor meanwhile, what the batch may lack is below that, and needed by no one.
                (after..through).contains(&self.floor()?).then_some(())?;
                if let Some((tree, previous)) = previous {
                    self.reels
                        .last()
                        .filter(|it| it.tree == tree && previous == self.last_batch)?;
                    self.last_batch = through;
                }
                self.through = through;
            }
            Amendment::Forget(trees) => self.spent.retain(|it| !trees.contains(it)),
        }
        let hindmost = self.hindmost().unwrap_or(Timestamp::MAX);
        self.spent.extend(self.reels.extract_if(.., |it| it.through <= hindmost).map(|it| it.tree));
        Some(self)
    }

    fn begin(
        &mut self,
        tag: u32,
        runner: u64,
        terms: Terms,
        known: &[u32],
        replaced: &[u32],
    ) -> Option<()> {
        if let Some(own) = self.cursors.get(&tag) {
            return (own.runner == Some(runner)).then_some(());
        }
        for (other, cursor) in self.cursors.iter_mut().filter(|_| terms.is_followed) {
            if replaced.contains(other) {
                cursor.is_in_doubt = true;
            } else if cursor.shares_name_with(&terms) && !known.contains(other) {
                return None;
            }
        }
        self.cursors.retain(|other, it| it.gap.is_none() || !replaced.contains(other));
        let (stored, pledges, runner) = (Timestamp::ZERO, Vec::new(), Some(runner));
        let cursor =
            Cursor { terms, stored, runner, beats: 0, pledges, is_in_doubt: true, gap: None };
        self.cursors.insert(tag, cursor);
        Some(())
    }

    fn run_by(&mut self, tag: u32, runner: u64) -> Option<&mut Cursor> {
        self.cursors.get_mut(&tag).filter(|it| it.runner == Some(runner) && it.gap.is_none())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TERMS: Terms = Terms { place: 1, is_followed: true, budget_bytes: 1 << 20 };

    fn begun_at(snapshot: u64) -> Spool {
        let (known, replaced) = Default::default();
        let begin = Amendment::Begin { tag: 1, runner: 7, terms: TERMS, known, replaced };
        let mut spool = Spool::default().amended(begin).unwrap();
        assert_eq!(spool.floor(), Some(Timestamp::ZERO));
        spool.start_new_cursors(Timestamp(snapshot));
        spool
    }

    #[test]
    fn only_a_cluster_that_has_pledged_the_last_segment_goes_on_from_it() {
        let copy = begun_at(10);
        let (token, stored) = (42, Timestamp(20));
        let pledge =
            Amendment::Pledge { tag: 1, runner: 7, previous: None, token, through: stored };
        let take = Amendment::Take { tag: 1, runner: 8, terms: TERMS, token, stored };
        let original = copy.clone().amended(pledge).unwrap().amended(take.clone()).unwrap();
        assert_eq!(original.floor(), Some(stored));
        assert_eq!(copy.amended(take), None);
        assert_eq!(original.amended(Amendment::Advance { tag: 1, runner: 7, stored }), None);
    }

    #[test]
    fn a_batch_leaves_no_hole_and_goes_when_it_is_stored() {
        let (tree, through) = (TreeId(5000), Timestamp(30));
        let publish = |after| Amendment::Publish {
            after: Timestamp(after),
            through,
            previous: Some((tree, Timestamp::ZERO)),
        };
        let fill = Amendment::Fill { tree, is_new: true, through, bytes: 100 };
        let filled = begun_at(10).amended(fill).unwrap();
        assert_eq!(filled.clone().amended(publish(11)), None);
        let spool = filled.amended(publish(10)).unwrap();
        assert_eq!((spool.floor(), spool.bytes_after(Timestamp(10))), (Some(through), 100));
        assert_eq!(spool.clone().amended(publish(10)), None);
        let advance = Amendment::Advance { tag: 1, runner: 7, stored: through };
        assert_eq!(spool.amended(advance).unwrap().spent, [tree]);
    }
}
