//! Pattern matching: LIKE, SIMILAR TO and regular expressions.

mod groups;
pub(crate) mod like;
mod translate;

use std::cell::{OnceCell, RefCell};
use std::ops::Range;
use std::rc::Rc;

use regex_automata::meta::Regex;
use regex_automata::nfa::thompson::WhichCaptures;
use regex_automata::{Anchored, Input, MatchKind};
use regex_syntax::hir::{Hir, HirKind, Look};

use self::groups::{GroupFinder, Groups};
pub use self::translate::IN_ASCII;
use self::translate::{Translation, translate};
use crate::error::check_work;
use crate::{Result, SqlError, check_interrupt, sql_error};

const CACHED_PATTERNS: usize = 16;
/// Of all but the newest.
const MAX_CACHED_BYTES: usize = 8 << 20;
const MAX_AUTOMATON_BYTES: usize = 16 << 20;
/// Following one state of the automaton for one byte, in the units of [`check_work`].
const WORK_PER_STATE: usize = 4;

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
    /// The other two know no groups, which would cost memory with the square of their number.
    groups: OnceCell<Result<GroupFinder>>,
    translation: Translation,
    /// The most work that a search may take for each byte of text.
    work_per_byte: usize,
    /// How far into a text it can look.
    reach_bytes: usize,
}

/// Fails if the text is no regular expression. One that we can't run is refused when it is used.
pub(crate) fn check_syntax(source: &str, flags: &str) -> Result<()> {
    match translate(source, flags) {
        Err(error) if error.state != crate::SqlState::FEATURE_NOT_SUPPORTED => Err(error),
        _ => Ok(()),
    }
}

impl PatternCache {
    pub fn clear(&self) {
        self.0.take();
    }

    pub(crate) fn compile(&self, source: &str, flags: &str) -> Result<Rc<Pattern>> {
        let mut cache = self.0.borrow_mut();
        if let Some(known) =
            cache.iter().find(|known| known.source == source && known.flags == flags)
        {
            return Ok(known.clone());
        }
        let translation = translate(source, flags)?;
        let tree = parse(&translation)?;
        let is_anchored = tree.properties().look_set_prefix().contains(Look::Start);
        let reach = tree.properties().maximum_len().filter(|_| is_anchored);
        let pattern = Rc::new(Pattern {
            source: source.into(),
            flags: flags.into(),
            first: build(&tree, MatchKind::LeftmostFirst, WhichCaptures::Implicit)?,
            longest: build(&tree, MatchKind::All, WhichCaptures::Implicit)?,
            groups: OnceCell::new(),
            translation,
            work_per_byte: source.len().max(positions(&tree, false).saturating_mul(WORK_PER_STATE)),
            reach_bytes: reach.unwrap_or(usize::MAX),
        });
        cache.truncate(CACHED_PATTERNS - 1);
        trim(&mut cache, MAX_CACHED_BYTES);
        cache.insert(0, pattern.clone());
        Ok(pattern)
    }
}

fn parse(translation: &Translation) -> Result<Hir> {
    regex_syntax::parse(&translation.syntax).map_err(|_| too_large())
}

fn build(tree: &Hir, kind: MatchKind, captures: WhichCaptures) -> Result<Regex> {
    check_interrupt()?;
    let config = Regex::config()
        .match_kind(kind)
        .which_captures(captures)
        .nfa_size_limit(Some(MAX_AUTOMATON_BYTES))
        .hybrid_cache_capacity(MAX_AUTOMATON_BYTES / 32);
    Regex::builder().configure(config).build_from_hir(tree).map_err(|_| too_large())
}

fn too_large() -> SqlError {
    SqlError::unsupported("a regular expression this large")
}

/// Keeps the first patterns that fit.
fn trim(patterns: &mut Vec<Rc<Pattern>>, mut room: usize) {
    patterns.retain(|it| room.checked_sub(it.size_bytes()).inspect(|&rest| room = rest).is_some());
}

impl Pattern {
    fn size_bytes(&self) -> usize {
        let automata = self.first.memory_usage() + self.longest.memory_usage();
        let groups = self.groups.get().into_iter().flatten().map(GroupFinder::size_bytes);
        self.source.len() + self.translation.syntax.len() + automata + groups.sum::<usize>()
    }

    /// One search can't be interrupted, so one that might take long is refused.
    fn check_work(&self, text: &str) -> Result<()> {
        check_work(text.len().min(self.reach_bytes), self.work_per_byte)
    }

    pub fn is_match(&self, text: &str) -> Result<bool> {
        self.check_work(text)?;
        Ok(self.first.is_match(text))
    }

    pub fn has_groups(&self) -> bool {
        self.translation.has_groups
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
        self.check_work(text)?;
        let Some(first) = self.first.search(&Input::new(text).range(from..)) else {
            return Ok(None);
        };
        let first = first.range();
        let with_groups = with_groups && self.translation.has_groups;
        let Translation { has_lazy, has_greedy, has_doubtful_groups, .. } = self.translation;
        let at_start = Input::new(text).range(first.start..).anchored(Anchored::Yes);
        let end = if has_lazy {
            first.end
        } else {
            self.longest.search_half(&at_start).map_or(first.end, |end| end.offset())
        };
        if has_lazy && has_greedy || with_groups && (has_doubtful_groups || end != first.end) {
            return Err(SqlError::unsupported(
                "a regular expression whose result depends on POSIX's rules of preference",
            ));
        }
        let groups = if with_groups {
            let finder = self.groups.get_or_init(|| GroupFinder::new(&parse(&self.translation)?));
            finder.as_ref().map_err(SqlError::clone)?.find(
                text,
                first.clone(),
                self.work_per_byte,
            )?
        } else {
            vec![Some(first.start..end)]
        };
        Ok(Some((first.start..end, groups)))
    }
}

/// How many characters and classes the pattern has within repetitions, once `x{3}` is written out
/// as `xxx`. A search may have to follow them all at once.
fn positions(tree: &Hir, is_repeated: bool) -> usize {
    match tree.kind() {
        HirKind::Empty | HirKind::Look(_) => 0,
        HirKind::Literal(literal) => literal.0.len() * usize::from(is_repeated),
        HirKind::Class(_) => is_repeated.into(),
        HirKind::Capture(group) => positions(&group.sub, is_repeated),
        HirKind::Repetition(it) => {
            positions(&it.sub, true).saturating_mul(it.max.unwrap_or(it.min).max(1) as usize)
        }
        HirKind::Concat(parts) | HirKind::Alternation(parts) => {
            parts.iter().map(|part| positions(part, is_repeated)).fold(0, usize::saturating_add)
        }
    }
}

fn invalid(reason: &str) -> SqlError {
    sql_error!(INVALID_REGULAR_EXPRESSION, "invalid regular expression: {reason}")
}
