//! Whether a query finds a document.

use std::collections::BTreeSet;

use super::query::{Joint, Query, Word};
use super::vector::{Place, Vector};
use crate::{Result, check_interrupt};

/// Where a word is. `None` if it is there, but its places have been stripped.
pub(super) type Finder<'a> = &'a dyn Fn(&Word) -> Option<BTreeSet<u32>>;

/// Where the matches of a part of a phrase end.
struct Ends {
    places: BTreeSet<u32>,
    /// It is everywhere but there.
    is_negated: bool,
    /// How many places each match reaches back.
    width: u32,
}

impl Ends {
    fn is_empty(&self) -> bool {
        self.places.is_empty() && !self.is_negated
    }
}

impl Word {
    pub(super) fn is_like(&self, lexeme: &str) -> bool {
        if self.is_prefix { lexeme.starts_with(&self.lexeme) } else { lexeme == self.lexeme }
    }

    pub(super) fn admits(&self, place: &Place) -> bool {
        self.weights == 0 || self.weights & (1 << place.weight) != 0
    }
}

impl Vector {
    /// The places of each lexeme that the word stands for.
    pub(super) fn places_of<'a>(&'a self, word: &'a Word) -> impl Iterator<Item = &'a Vec<Place>> {
        self.0.range(word.lexeme.clone()..).take_while(|it| word.is_like(it.0)).map(|it| it.1)
    }
}

impl Query {
    pub(crate) fn finds(&self, document: &Vector) -> Result<bool> {
        let is_found = self.holds(&|word| {
            let is_stripped = document.places_of(word).any(Vec::is_empty);
            let places = document.places_of(word).flatten().filter(|place| word.admits(place));
            (!is_stripped).then(|| places.map(|place| place.at.into()).collect())
        });
        check_interrupt().map(|()| is_found)
    }

    /// Once the statement is interrupted this gives up, with any answer. So the caller must look too.
    pub(super) fn holds(&self, find: Finder<'_>) -> bool {
        match self {
            Query::Empty => false,
            _ if check_interrupt().is_err() => false,
            Query::Word(word) => find(word).is_none_or(|places| !places.is_empty()),
            Query::Not(inner) => !inner.holds(find),
            Query::Pair(Joint::And, sides) => sides.iter().all(|side| side.holds(find)),
            Query::Pair(Joint::Or, sides) => sides.iter().any(|side| side.holds(find)),
            Query::Pair(Joint::Phrase(_), _) => {
                self.ends(find).is_some_and(|ends| !ends.is_empty())
            }
        }
    }

    /// `None` if that cannot be told without places.
    fn ends(&self, find: Finder<'_>) -> Option<Ends> {
        let nowhere = Ends { places: BTreeSet::new(), is_negated: false, width: 0 };
        let (joint, [left, right]) = match self {
            Query::Empty => return Some(nowhere),
            _ if check_interrupt().is_err() => return Some(nowhere),
            Query::Word(word) => return Some(Ends { places: find(word)?, ..nowhere }),
            Query::Not(inner) => {
                return inner.ends(find).map(|it| Ends { is_negated: !it.is_negated, ..it });
            }
            Query::Pair(joint, sides) => (*joint, sides.each_ref().map(|side| side.ends(find))),
        };
        if joint != Joint::Or && [&left, &right].into_iter().flatten().any(Ends::is_empty) {
            return Some(nowhere);
        }
        let (left, right) = (left?, right?);
        let [left_width, right_width] =
            [&left, &right].map(|it| if it.is_empty() { 0 } else { it.width });
        let (width, right_shift) = match joint {
            Joint::Phrase(distance) => (u32::from(distance) + left_width + right_width, 0),
            _ => (left_width.max(right_width), left_width.saturating_sub(right_width)),
        };
        let shifted =
            |ends: &Ends, by: u32| ends.places.iter().map(|at| at + by).collect::<BTreeSet<_>>();
        let (lefts, rights) = (shifted(&left, width - left_width), shifted(&right, right_shift));
        let test = |left: bool, right: bool| {
            if joint == Joint::Or { left || right } else { left && right }
        };
        let is_negated = test(left.is_negated, right.is_negated);
        let places = lefts.union(&rights).copied().filter(|at| {
            test(lefts.contains(at) != left.is_negated, rights.contains(at) != right.is_negated)
                != is_negated
        });
        Some(Ends { places: places.collect(), is_negated, width })
    }

    /// Lexemes that a document must have all of.
    pub(crate) fn needs_all(&self) -> Vec<&str> {
        match self {
            Query::Word(word) if !word.is_prefix => vec![&word.lexeme],
            Query::Pair(Joint::And | Joint::Phrase(_), sides) => {
                sides.iter().flat_map(Query::needs_all).collect()
            }
            _ => Vec::new(),
        }
    }

    /// Lexemes that a document must have one of, if there are such.
    pub(crate) fn needs_any(&self) -> Option<Vec<&str>> {
        match self {
            Query::Word(word) if !word.is_prefix => Some(vec![&word.lexeme]),
            Query::Pair(Joint::Or, sides) => {
                Some([sides[0].needs_any()?, sides[1].needs_any()?].concat())
            }
            Query::Pair(_, sides) => sides.iter().find_map(Query::needs_any),
            _ => None,
        }
    }
}
