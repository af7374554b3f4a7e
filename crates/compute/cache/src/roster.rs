//! A row's holders, its waiters or its bookings: nearly always one or two, and now and then 100,000.
//!
//! Members stand in the order of their *ranks*. Each is of one *kind*, which has all that the row's rules ask of it but its name
//! and its amounts. However many members there are, they are of few kinds.
//!
//! **Invariant.** A question about a kind, a rank or a transaction looks at no member that is not part of its answer, or
//! else at no more than [`MOST_FEW`]. Only [`Roster::iter`] and [`Roster::for_each_mut`] walk them all.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Debug;

use either::Either::{Left, Right};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;
use tidepool_base::{Incarnation, TransactionId};

use crate::escrow::{Tally, Terms};

/// To walk so many is cheaper than to keep an index, which is dropped again at a quarter of that.
const MOST_FEW: usize = 16;

pub type Rank = u128;
pub type Ranks = SmallVec<[Rank; 2]>;

pub trait Member {
    type Kind: Copy + Debug + Ord;

    fn kind(&self) -> Self::Kind;

    fn transaction(&self) -> TransactionId;

    /// What it counts for in [`Roster::sum`].
    fn terms(&self) -> Option<&Terms> {
        None
    }

    /// See [`Roster::last_in_cohort`].
    fn cohort(&self) -> Option<Incarnation> {
        None
    }
}

/// Up to `INLINE` members need no allocation.
#[derive(Debug)]
pub struct Roster<T: Member, const INLINE: usize>(Members<T, INLINE>);

#[derive(Debug)]
enum Members<T: Member, const INLINE: usize> {
    Few(SmallVec<[(Rank, T); INLINE]>),
    Many(Box<Crowd<T>>),
}

use Members::{Few, Many};

#[derive(Debug)]
struct Crowd<T: Member> {
    all: BTreeMap<Rank, T>,
    by_transaction: BTreeSet<(TransactionId, Rank)>,
    by_cohort: BTreeSet<(Incarnation, Rank)>,
    groups: Vec<Group<T::Kind>>,
}

#[derive(Debug)]
struct Group<Kind> {
    kind: Kind,
    ranks: BTreeSet<Rank>,
    tally: Tally,
}

impl<T: Member> Crowd<T> {
    fn of(members: impl Iterator<Item = (Rank, T)>) -> Box<Crowd<T>> {
        let mut crowd = Box::new(Crowd {
            all: BTreeMap::new(),
            by_transaction: BTreeSet::new(),
            by_cohort: BTreeSet::new(),
            groups: Vec::new(),
        });
        members.for_each(|(rank, member)| crowd.insert(rank, member));
        crowd
    }

    fn insert(&mut self, rank: Rank, member: T) {
        let kind = member.kind();
        // In order, so that answers do not depend on where the page has been.
        let index = self.groups.binary_search_by_key(&kind, |it| it.kind).unwrap_or_else(|index| {
            self.groups
                .insert(index, Group { kind, ranks: BTreeSet::new(), tally: Tally::default() });
            index
        });
        let group = &mut self.groups[index];
        group.ranks.insert(rank);
        member.terms().into_iter().for_each(|terms| group.tally.add(terms));
        self.by_transaction.insert((member.transaction(), rank));
        self.by_cohort.extend(member.cohort().map(|cohort| (cohort, rank)));
        self.all.insert(rank, member);
    }

    fn remove(&mut self, rank: Rank) -> T {
        let member = self.all.remove(&rank).expect("it is a member");
        let index = self.groups.binary_search_by_key(&member.kind(), |it| it.kind);
        let index = index.expect("its kind has not changed");
        let group = &mut self.groups[index];
        group.ranks.remove(&rank);
        member.terms().into_iter().for_each(|terms| group.tally.subtract(terms));
        if group.ranks.is_empty() {
            self.groups.remove(index);
        }
        self.by_transaction.remove(&(member.transaction(), rank));
        member.cohort().into_iter().for_each(|cohort| _ = self.by_cohort.remove(&(cohort, rank)));
        member
    }

    fn groups(&self, test: impl Fn(T::Kind) -> bool) -> impl Iterator<Item = &Group<T::Kind>> {
        self.groups.iter().filter(move |group| test(group.kind))
    }

    fn entry(&self, rank: Rank) -> (Rank, &T) {
        seen((rank, &self.all[&rank]))
    }
}

impl<T: Member, const INLINE: usize> Default for Roster<T, INLINE> {
    fn default() -> Self {
        Roster(Few(SmallVec::new()))
    }
}

impl<T: Member, const INLINE: usize> Roster<T, INLINE> {
    pub fn len(&self) -> usize {
        match &self.0 {
            Few(few) => few.len(),
            Many(crowd) => crowd.all.len(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// In order.
    pub fn entries(&self) -> impl DoubleEndedIterator<Item = (Rank, &T)> {
        self.entries_through(Rank::MAX)
    }

    pub fn entries_through(&self, last: Rank) -> impl DoubleEndedIterator<Item = (Rank, &T)> {
        match &self.0 {
            Few(few) => Left(entries(few).filter(move |(rank, _)| *rank <= last)),
            Many(crowd) => Right(crowd.all.range(..=last).map(|(rank, it)| seen((*rank, it)))),
        }
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &T> {
        self.entries().map(|(_, member)| member)
    }

    pub fn front(&self) -> Option<&T> {
        self.iter().next()
    }

    pub fn last_rank(&self) -> Option<Rank> {
        self.entries().next_back().map(|(rank, _)| rank)
    }

    pub fn entries_of(&self, transaction: TransactionId) -> impl Iterator<Item = (Rank, &T)> {
        match &self.0 {
            Few(few) => Left(entries(few).filter(move |(_, it)| it.transaction() == transaction)),
            Many(crowd) => {
                let own = crowd.by_transaction.range((transaction, 0)..=(transaction, Rank::MAX));
                Right(own.map(|&(_, rank)| crowd.entry(rank)))
            }
        }
    }

    pub fn of(&self, transaction: TransactionId) -> impl Iterator<Item = &T> {
        self.entries_of(transaction).map(|(_, member)| member)
    }

    /// Those from a rank on whose kinds pass a test. Only those of one kind come in order.
    pub fn entries_alike(
        &self,
        from: Rank,
        test: impl Fn(T::Kind) -> bool,
    ) -> impl Iterator<Item = (Rank, &T)> {
        match &self.0 {
            Few(few) => {
                Left(entries(few).filter(move |(rank, it)| *rank >= from && test(it.kind())))
            }
            Many(crowd) => {
                let ranks = crowd.groups(test).flat_map(move |group| group.ranks.range(from..));
                Right(ranks.map(|&rank| crowd.entry(rank)))
            }
        }
    }

    pub fn alike(&self, test: impl Fn(T::Kind) -> bool) -> impl Iterator<Item = &T> {
        self.entries_alike(0, test).map(|(_, member)| member)
    }

    /// [`Self::alike`], in order, and dearer for each.
    pub fn in_order(&self, test: impl Fn(T::Kind) -> bool) -> impl Iterator<Item = &T> {
        let mut from = 0;
        std::iter::from_fn(move || {
            let (rank, member) = self.first(from, &test)?;
            from = rank + 1;
            Some(member)
        })
    }

    pub fn count(&self, test: impl Fn(T::Kind) -> bool) -> usize {
        match &self.0 {
            Few(_) => self.alike(test).count(),
            Many(crowd) => crowd.groups(test).map(|group| group.ranks.len()).sum(),
        }
    }

    pub fn any(&self, test: impl Fn(T::Kind) -> bool) -> bool {
        self.count(test) > 0
    }

    pub fn first(&self, from: Rank, test: impl Fn(T::Kind) -> bool) -> Option<(Rank, &T)> {
        match &self.0 {
            Few(_) => self.entries_alike(from, test).next(),
            Many(crowd) => {
                let firsts = crowd.groups(test).filter_map(|it| it.ranks.range(from..).next());
                firsts.min().map(|&rank| crowd.entry(rank))
            }
        }
    }

    /// The first of each kind, at least.
    pub fn leaders(&self) -> impl Iterator<Item = &T> {
        match &self.0 {
            Few(_) => Left(self.iter()),
            Many(crowd) => {
                let firsts = crowd.groups.iter().filter_map(|group| group.ranks.first());
                Right(firsts.map(|&rank| crowd.entry(rank).1))
            }
        }
    }

    pub fn last(&self, test: impl Fn(T::Kind) -> bool) -> Option<(Rank, &T)> {
        match &self.0 {
            Few(few) => entries(few).rfind(|(_, it)| test(it.kind())),
            Many(crowd) => {
                let lasts = crowd.groups(test).filter_map(|group| group.ranks.last());
                lasts.max().map(|&rank| crowd.entry(rank))
            }
        }
    }

    pub fn last_in_cohort(&self, cohort: Incarnation) -> Option<Rank> {
        match &self.0 {
            Few(few) => Some(entries(few).rfind(|(_, it)| it.cohort() == Some(cohort))?.0),
            Many(crowd) => {
                Some(crowd.by_cohort.range((cohort, 0)..=(cohort, Rank::MAX)).next_back()?.1)
            }
        }
    }

    pub fn sum(&self, test: impl Fn(T::Kind) -> bool) -> Terms {
        let mut sum = Terms::default();
        match &self.0 {
            Few(_) => self.alike(test).filter_map(T::terms).for_each(|terms| sum.add(terms)),
            Many(crowd) => crowd.groups(test).for_each(|group| sum.add(&group.tally.sum())),
        }
        sum
    }

    /// At the end.
    pub fn push(&mut self, member: T) {
        self.insert(self.last_rank().map_or(0, |last| last + 1), member);
    }

    /// At the first rank from this one on that is free.
    pub fn insert(&mut self, mut rank: Rank, member: T) {
        if let Few(few) = &mut self.0
            && few.len() >= MOST_FEW
        {
            self.0 = Many(Crowd::of(few.drain(..)));
        }
        match &mut self.0 {
            Few(few) => {
                let mut index = few.partition_point(|(other, _)| *other < rank);
                while few.get(index).is_some_and(|(other, _)| *other == rank) {
                    (index, rank) = (index + 1, rank + 1);
                }
                few.insert(index, (rank, member));
            }
            Many(crowd) => {
                while crowd.all.contains_key(&rank) {
                    rank += 1;
                }
                crowd.insert(rank, member);
            }
        }
    }

    pub fn remove(&mut self, rank: Rank) -> T {
        match &mut self.0 {
            Few(few) => few.remove(index_of(few, rank)).1,
            Many(crowd) => {
                let member = crowd.remove(rank);
                if crowd.all.len() <= MOST_FEW / 4 {
                    self.0 = Few(std::mem::take(&mut crowd.all).into_iter().collect());
                }
                member
            }
        }
    }

    pub fn change(&mut self, rank: Rank, change: impl FnOnce(&mut T)) {
        match &mut self.0 {
            Few(few) => {
                let index = index_of(few, rank);
                change(&mut few[index].1);
            }
            Many(crowd) => {
                let mut member = crowd.remove(rank);
                change(&mut member);
                crowd.insert(rank, member);
            }
        }
    }

    /// Changes those of a transaction's members that pass a test, and says how many they are.
    pub fn change_own(
        &mut self,
        transaction: TransactionId,
        test: impl Fn(&T) -> bool,
        mut change: impl FnMut(&mut T),
    ) -> usize {
        let ranks = ranks_where(self.entries_of(transaction), test);
        ranks.iter().for_each(|&rank| self.change(rank, &mut change));
        ranks.len()
    }

    pub fn change_alike(&mut self, test: impl Fn(T::Kind) -> bool, mut change: impl FnMut(&mut T)) {
        for rank in ranks_where(self.entries_alike(0, test), |_| true) {
            self.change(rank, &mut change);
        }
    }

    pub fn remove_own(&mut self, transaction: TransactionId, test: impl Fn(&T) -> bool) {
        self.remove_all(ranks_where(self.entries_of(transaction), test));
    }

    pub fn remove_all(&mut self, ranks: Ranks) {
        ranks.into_iter().for_each(|rank| drop(self.remove(rank)));
    }

    /// For a change that leaves each one's kind, transaction, terms and cohort as they are.
    pub fn for_each_mut(&mut self, change: impl FnMut(&mut T)) {
        match &mut self.0 {
            Few(few) => few.iter_mut().map(|(_, member)| member).for_each(change),
            Many(crowd) => crowd.all.values_mut().map(seen).for_each(change),
        }
    }

    pub fn take_all(&mut self) -> impl Iterator<Item = T> + use<T, INLINE> {
        match std::mem::take(self).0 {
            Few(few) => Left(few.into_iter().map(|(_, member)| member)),
            Many(crowd) => Right(crowd.all.into_values()),
        }
    }
}

/// In order.
pub fn ranks_where<'a, T: 'a>(
    entries: impl Iterator<Item = (Rank, &'a T)>,
    test: impl Fn(&T) -> bool,
) -> Ranks {
    let mut ranks: Ranks = entries.filter(|(_, it)| test(it)).map(|(rank, _)| rank).collect();
    ranks.sort_unstable();
    ranks
}

fn entries<T>(few: &[(Rank, T)]) -> impl DoubleEndedIterator<Item = (Rank, &T)> {
    few.iter().map(|(rank, member)| seen((*rank, member)))
}

fn index_of<T>(few: &[(Rank, T)], rank: Rank) -> usize {
    few.binary_search_by_key(&rank, |(rank, _)| *rank).expect("it is a member")
}

/// For each member that is looked at. Tests count them.
#[inline]
pub fn seen<T>(member: T) -> T {
    #[cfg(test)]
    crate::crowd_tests::count_work();
    member
}

impl<T: Member + Serialize, const INLINE: usize> Serialize for Roster<T, INLINE> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match &self.0 {
            Few(few) => serializer.collect_seq(few),
            Many(crowd) => serializer.collect_seq(&crowd.all),
        }
    }
}

impl<'de, T: Member + Deserialize<'de>, const INLINE: usize> Deserialize<'de>
    for Roster<T, INLINE>
{
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let all = SmallVec::<[(Rank, T); INLINE]>::deserialize(deserializer)?;
        Ok(Roster(if all.len() > MOST_FEW { Many(Crowd::of(all.into_iter())) } else { Few(all) }))
    }
}
