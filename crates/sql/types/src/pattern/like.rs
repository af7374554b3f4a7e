//! LIKE, and the rewriting of SIMILAR TO as a regular expression.

use crate::error::check_work;
use crate::{Result, SqlError, bail, sql_error};

/// `%` and `_` are wildcards, and a backslash escapes. With `in_characters` both are UTF-8.
pub fn matches(mut text: &[u8], mut pattern: &[u8], in_characters: bool) -> Result<bool> {
    let after_one = |text: &[u8]| {
        1 + text[1..].iter().take_while(|byte| in_characters && **byte & 0xc0 == 0x80).count()
    };
    // Only the last `%` ever needs to take more: where the pattern and the text resume if it does.
    let mut retry: Option<(&[u8], &[u8])> = None;
    let mut steps = 0;
    loop {
        steps += 1;
        if steps % (1 << 16) == 0 {
            check_work(steps, 1)?;
        }
        (pattern, text) = match (pattern, text) {
            // PostgreSQL looks past the wildcards after a `%` before it looks at the text.
            ([b'\\'], [])
                if retry
                    .is_some_and(|(rest, _)| rest.iter().rev().skip(1).all(|it| *it == b'_')) =>
            {
                bail!(INVALID_ESCAPE_SEQUENCE, "LIKE pattern must not end with escape character")
            }
            (_, []) => return Ok(pattern.iter().all(|byte| *byte == b'%')),
            ([b'%'], _) => return Ok(true),
            ([b'%', rest @ ..], _) => *retry.insert((rest, text)),
            ([b'_', rest @ ..], _) => (rest, &text[after_one(text)..]),
            ([b'\\'], _) => {
                bail!(INVALID_ESCAPE_SEQUENCE, "LIKE pattern must not end with escape character")
            }
            ([b'\\', wanted, rest @ ..], [next, after @ ..]) if wanted == next => (rest, after),
            ([wanted, rest @ ..], [next, after @ ..]) if wanted == next && *wanted != b'\\' => {
                (rest, after)
            }
            _ => match retry {
                // A letter can match only where its first byte is, which is never within another.
                Some((rest @ [first, ..], [_, from @ ..])) if !b"%_\\".contains(first) => {
                    let Some(next) = memchr::memchr(*first, from) else { return Ok(false) };
                    *retry.insert((rest, &from[next..]))
                }
                Some((rest, from)) => *retry.insert((rest, &from[after_one(from)..])),
                None => return Ok(false),
            },
        };
    }
}

fn escape_character(escape: &str) -> Result<Option<char>, SqlError> {
    match escape.chars().nth(1) {
        None => Ok(escape.chars().next()),
        Some(_) => Err(sql_error!(INVALID_ESCAPE_SEQUENCE, "invalid escape string")
            .with_hint("Escape string must be empty or one character.")),
    }
}

/// Rewrites a pattern with its own ESCAPE as one that uses the backslash.
pub(crate) fn with_backslashes(pattern: &str, escape: &str) -> Result<String> {
    let escape = escape_character(escape)?;
    let mut rewritten = String::with_capacity(pattern.len());
    let mut characters = pattern.chars();
    while let Some(character) = characters.next() {
        match character {
            _ if Some(character) == escape => {
                rewritten.extend(['\\'].into_iter().chain(characters.next()))
            }
            '\\' => rewritten.push_str("\\\\"),
            _ => rewritten.push(character),
        }
    }
    Ok(rewritten)
}

pub(crate) fn similar_to_regex(pattern: &str, escape: &str) -> Result<String> {
    let escape = escape_character(escape)?;
    let mut regex = String::from("^(?:");
    let mut bracket_depth = 0_usize;
    let mut characters = pattern.chars();
    while let Some(character) = characters.next() {
        match character {
            _ if Some(character) == escape => match characters.next() {
                Some('"') => {
                    return Err(SqlError::unsupported("a SIMILAR pattern with a marked substring"));
                }
                escaped => regex.extend(escaped.into_iter().flat_map(|escaped| ['\\', escaped])),
            },
            '\\' => regex.push_str("\\\\"),
            '[' | ']' => {
                let is_first = regex.ends_with('[') || regex.ends_with("[^");
                bracket_depth = if character == '[' {
                    bracket_depth + 1
                } else {
                    bracket_depth.saturating_sub(usize::from(!is_first))
                };
                regex.push(character);
            }
            _ if bracket_depth > 0 => regex.push(character),
            '%' => regex.push_str(".*"),
            '_' => regex.push('.'),
            '(' => regex.push_str("(?:"),
            '.' | '^' | '$' => regex.extend(['\\', character]),
            _ => regex.push(character),
        }
    }
    Ok(regex + ")$")
}
