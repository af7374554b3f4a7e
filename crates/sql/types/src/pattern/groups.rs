//! Finding a regular expression's groups within a match.
//!
//! Each state of the automaton carries the bounds of all groups, so both time and memory grow with their number.

use std::ops::Range;

use regex_automata::meta::Regex;
use regex_automata::nfa::thompson::{NFA, WhichCaptures};
use regex_automata::{Anchored, Input, MatchKind};
use regex_syntax::hir::Hir;

use super::{build, too_large};
use crate::Result;
use crate::error::check_work;

const MAX_BOUNDS_BYTES: usize = 128 << 20;
/// Two bounds, for this byte and for the next.
const BYTES_PER_GROUP_AND_STATE: usize = 4 * size_of::<usize>();
/// With fewer, the longest search that is allowed still ends within about a second.
const GROUPS_PER_STEP: usize = 64;

/// Where the whole match is, and then each group that took part.
pub(crate) type Groups = Vec<Option<Range<usize>>>;

pub(super) struct GroupFinder {
    regex: Regex,
    /// What a search may allocate, and keep.
    bounds_bytes: usize,
}

impl GroupFinder {
    pub fn new(tree: &Hir) -> Result<GroupFinder> {
        let regex = build(tree, MatchKind::LeftmostFirst, WhichCaptures::All)?;
        // The library does not show the automaton that it has built.
        let states = NFA::compiler().build_from_hir(tree).map_err(|_| too_large())?.states().len();
        let bounds_bytes = states * regex.captures_len() * BYTES_PER_GROUP_AND_STATE;
        if bounds_bytes > MAX_BOUNDS_BYTES {
            return Err(too_large());
        }
        Ok(GroupFinder { regex, bounds_bytes })
    }

    pub fn size_bytes(&self) -> usize {
        self.regex.memory_usage() + self.bounds_bytes
    }

    /// `work_per_byte` is that of a search without groups.
    pub fn find(&self, text: &str, whole: Range<usize>, work_per_byte: usize) -> Result<Groups> {
        check_work(whole.len() * (1 + self.regex.captures_len() / GROUPS_PER_STEP), work_per_byte)?;
        let mut captures = self.regex.create_captures();
        let input = Input::new(text).range(whole).anchored(Anchored::Yes);
        self.regex.search_captures(&input, &mut captures);
        Ok(captures.iter().map(|group| group.map(|span| span.range())).collect())
    }
}
