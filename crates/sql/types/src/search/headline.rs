//! `ts_headline`: the stretch of a text that shows best why a query found it.

use std::ops::Range;

use super::Configuration;
use super::parser::{Kind, tokens};
use super::query::Query;
use crate::{Result, SqlError, Type, bail, check_interrupt, integer};

struct Options {
    start: String,
    stop: String,
    most_words: i64,
    fewest_words: i64,
    short_word: i64,
    shows_all: bool,
}

struct Token<'a> {
    kind: Kind,
    text: &'a str,
    /// The lexeme and its place, if the query names it.
    hit: Option<(String, u32)>,
    /// PostgreSQL counts a word once for each time that the query names it.
    mentions: usize,
}

impl Token<'_> {
    /// Its parts follow.
    fn is_whole(&self) -> bool {
        matches!(self.kind, Kind::Url | Kind::Compound | Kind::CompoundCode)
    }

    fn words(&self) -> i64 {
        let is_word = !self.is_whole() && !matches!(self.kind, Kind::Blank | Kind::Tag);
        if is_word { self.mentions.max(1) as i64 } else { 0 }
    }
}

impl Options {
    fn parse(mut text: &str) -> Result<Options> {
        let mut options = Options {
            start: "<b>".into(),
            stop: "</b>".into(),
            most_words: 35,
            fewest_words: 15,
            short_word: 3,
            shows_all: false,
        };
        let ends = |it: char| it == ',' || it.is_whitespace();
        while !text.trim_matches(ends).is_empty() {
            let Some((name, rest)) = text.split_once('=') else {
                bail!(SYNTAX_ERROR, "invalid parameter list format: \"{text}\"")
            };
            let value;
            (value, text) = match rest.trim_start() {
                quoted if quoted.starts_with(['"', '\'']) => {
                    quoted[1..].split_once(&quoted[..1]).unwrap_or((quoted, ""))
                }
                bare => bare.split_once(ends).unwrap_or((bare, "")),
            };
            if value.len() > i16::MAX as usize {
                bail!(INVALID_PARAMETER_VALUE, "value for \"{name}\" is too long");
            }
            let number = || integer::parse(value, &Type::Int4);
            match name.trim_matches(ends).to_ascii_lowercase().as_str() {
                "startsel" => options.start = value.into(),
                "stopsel" => options.stop = value.into(),
                "maxwords" => options.most_words = number()?,
                "minwords" => options.fewest_words = number()?,
                "shortword" => options.short_word = number()?,
                "highlightall" => {
                    options.shows_all =
                        ["1", "on", "true", "t", "y", "yes"].contains(&&*value.to_ascii_lowercase())
                }
                "maxfragments" if number()? != 0 => {
                    return Err(SqlError::unsupported("MaxFragments in ts_headline"));
                }
                "maxfragments" | "fragmentdelimiter" => {}
                other => {
                    bail!(INVALID_PARAMETER_VALUE, "unrecognized headline parameter: \"{other}\"")
                }
            }
        }
        if !options.shows_all
            && (!(1..options.most_words).contains(&options.fewest_words) || options.short_word < 0)
        {
            bail!(INVALID_PARAMETER_VALUE, "MinWords should be positive, and less than MaxWords");
        }
        Ok(options)
    }

    fn is_poor_end(&self, token: &Token<'_>) -> bool {
        let is_word = token.words() > 0 && !matches!(token.kind, Kind::Number | Kind::Markup);
        token.hit.is_none() && (!is_word || token.text.len() as i64 <= self.short_word)
    }

    /// Stretches or shortens `cover` to a length that is allowed, with good words at its ends.
    fn fit(&self, tokens: &[Token<'_>], cover: &Range<usize>) -> Range<usize> {
        let (mut start, mut end, mut words) = (cover.start, cover.start, 0);
        while end < cover.end && words < self.most_words {
            (words, end) = (words + tokens[end].words(), end + 1);
        }
        if words >= self.most_words {
            let mut last = end.min(cover.end - 1);
            while words > self.fewest_words && self.is_poor_end(&tokens[last]) {
                (words, end, last) = (words - tokens[last].words(), last, last - 1);
            }
            return start..end;
        }
        let is_done = |words, edge| {
            words >= self.most_words || (words >= self.fewest_words && !self.is_poor_end(edge))
        };
        while end < tokens.len() && !is_done(words, &tokens[end - 1]) {
            (words, end) = (words + tokens[end].words(), end + 1);
        }
        if words < self.fewest_words {
            while start > 0 && !is_done(words, &tokens[start]) {
                (words, start) = (words + tokens[start - 1].words(), start - 1);
            }
        }
        start..end
    }

    fn choose(&self, tokens: &[Token<'_>], query: &Query) -> Result<Range<usize>> {
        let hits: Vec<usize> = (0..tokens.len()).filter(|&at| tokens[at].hit.is_some()).collect();
        let (reach, mut best) = ((10 * self.most_words as usize).max(100), None);
        for (index, &first) in hits.iter().enumerate() {
            check_interrupt()?;
            let covers = |last: &&usize| {
                query.holds(&|word| {
                    let found = tokens[first..=**last].iter().filter_map(|it| it.hit.as_ref());
                    Some(found.filter(|it| word.is_like(&it.0)).map(|it| it.1).collect())
                })
            };
            let Some(&last) =
                hits[index..].iter().take_while(|last| *last - first < reach).find(covers)
            else {
                continue;
            };
            let shown = self.fit(tokens, &(first..last + 1));
            let count = hits.iter().filter(|at| shown.contains(at)).count();
            let merit = (shown.contains(&last), count, !self.is_poor_end(&tokens[shown.end - 1]));
            if best.as_ref().is_none_or(|(known, _)| merit > *known) {
                best = Some((merit, shown));
            }
        }
        check_interrupt()?;
        let counts = tokens
            .iter()
            .scan(0, |words, token| Some(std::mem::replace(words, *words + token.words())));
        Ok(best.map_or_else(
            || 0..counts.take_while(|words| *words < self.fewest_words).count(),
            |it| it.1,
        ))
    }
}

pub(crate) fn headline(
    configuration: Configuration,
    text: &str,
    query: &Query,
    options: &str,
) -> Result<String> {
    let (options, words, mut at) = (Options::parse(options)?, Vec::from_iter(query.words()), 0);
    let tokens = Vec::from_iter(tokens(text)?.into_iter().map(|(kind, text)| {
        let lexeme = configuration.lexeme(kind, text).inspect(|_| at += 1);
        let mentions =
            words.iter().filter(|word| lexeme.as_ref().is_some_and(|it| word.is_like(it))).count();
        Token { kind, text, hit: lexeme.filter(|_| mentions > 0).map(|it| (it, at)), mentions }
    }));
    let shown = if options.shows_all { 0..tokens.len() } else { options.choose(&tokens, query)? };
    let mut headline = String::new();
    for token in tokens[shown].iter().filter(|token| !token.is_whole()) {
        match token.hit {
            Some(_) => headline.extend([&options.start, token.text, &options.stop]),
            None if token.kind == Kind::Tag && !options.shows_all => headline.push(' '),
            None => headline.push_str(token.text),
        }
        crate::Value::check_size(headline.len())?;
    }
    Ok(headline)
}
