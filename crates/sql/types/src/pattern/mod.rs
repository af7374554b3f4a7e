//! Pattern matching: LIKE, SIMILAR TO and regular expressions.

pub(crate) mod like;
mod translate;

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;

use regex_automata::meta::Regex;
use regex_automata::{Anchored, Input, MatchKind};

use self::translate::{Translation, translate};
use crate::error::check_work;
use crate::{Result, SqlError, sql_error};

const CACHED_PATTERNS: usize = 16;
const MAX_AUTOMATON_BYTES: usize = 16 << 20;

/// The regular expressions that a connection compiled last.
#[derive(Clone, Default)]
pub struct PatternCache(RefCell<Vec<Rc<Pattern>>>);

/// PostgreSQL takes the longest match at a position, and the library the first in the pattern's
/// own order. Whether there is a match is the same for both; where it ends is checked.
pub(crate) struct Pattern {
    source: String,
    flags: String,
    first: Regex,
    longest: Regex,
    translation: Translation,
}

/// Where the whole match is, and then each group that took part.
pub(crate) type Groups = Vec<Option<Range<usize>>>;

impl PatternCache {
    pub(crate) fn compile(&self, source: &str, flags: &str) -> Result<Rc<Pattern>> {
        let mut cache = self.0.borrow_mut();
        if let Some(known) =
            cache.iter().find(|known| known.source == source && known.flags == flags)
        {
            return Ok(known.clone());
        }
        let translation = translate(source, flags)?;
        let build = |kind| {
            let config = Regex::config()
                .match_kind(kind)
                .nfa_size_limit(Some(MAX_AUTOMATON_BYTES))
                .hybrid_cache_capacity(MAX_AUTOMATON_BYTES / 32);
            Regex::builder()
                .configure(config)
                .build(&translation.syntax)
                .map_err(|_| SqlError::unsupported("a regular expression this large"))
        };
        let (first, longest) = (build(MatchKind::LeftmostFirst)?, build(MatchKind::All)?);
        let pattern = Rc::new(Pattern {
            source: source.into(),
            flags: flags.into(),
            first,
            longest,
            translation,
        });
        cache.truncate(CACHED_PATTERNS - 1);
        cache.insert(0, pattern.clone());
        Ok(pattern)
    }
}

impl Pattern {
    pub fn is_match(&self, text: &str) -> Result<bool> {
        check_work(text.len(), self.source.len())?;
        Ok(self.first.is_match(text))
    }

    pub fn has_groups(&self) -> bool {
        self.first.captures_len() > 1
    }

    /// All matches from a byte on that don't overlap. After an empty one, a character is skipped.
    pub fn matches<'a>(
        &'a self,
        text: &'a str,
        mut from: usize,
        with_groups: bool,
    ) -> impl Iterator<Item = Result<(Range<usize>, Groups)>> + 'a {
        std::iter::from_fn(move || {
            let found = self.find(text, from, with_groups).transpose()?;
            from = match &found {
                Ok((whole, _)) if whole.is_empty() => {
                    whole.end + text[whole.end..].chars().next().map_or(1, char::len_utf8)
                }
                Ok((whole, _)) => whole.end,
                Err(_) => usize::MAX,
            };
            Some(found)
        })
    }

    fn find(
        &self,
        text: &str,
        from: usize,
        with_groups: bool,
    ) -> Result<Option<(Range<usize>, Groups)>> {
        if from > text.len() {
            return Ok(None);
        }
        check_work(text.len(), self.source.len())?;
        let mut captures = self.first.create_captures();
        self.first.search_captures(&Input::new(text).range(from..), &mut captures);
        let Some(first) = captures.get_match().map(|found| found.range()) else { return Ok(None) };
        let Translation { has_lazy, has_greedy, has_doubtful_groups, .. } = self.translation;
        let at_start = Input::new(text).range(first.start..).anchored(Anchored::Yes);
        let end = if has_lazy {
            first.end
        } else {
            self.longest.search_half(&at_start).map_or(first.end, |end| end.offset())
        };
        if has_lazy && has_greedy
            || with_groups && self.has_groups() && (has_doubtful_groups || end != first.end)
        {
            return Err(SqlError::unsupported(
                "a regular expression whose result depends on POSIX's rules of preference",
            ));
        }
        let mut groups: Groups =
            captures.iter().map(|group| group.map(|span| span.range())).collect();
        groups[0] = Some(first.start..end);
        Ok(Some((first.start..end, groups)))
    }
}

fn invalid(reason: &str) -> SqlError {
    sql_error!(INVALID_REGULAR_EXPRESSION, "invalid regular expression: {reason}")
}
