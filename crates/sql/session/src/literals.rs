//! Lifts the literals out of a simple query, so that similar queries share a plan.
//!
//! `UPDATE t SET n = n + 5 WHERE id = 7` becomes `UPDATE t SET n = n + $1 WHERE id = $2`. Each
//! parameter gets the type that its literal has, so the two bind alike. Where a parameter is not
//! allowed, the template fails to parse or bind and the query is taken as written. That leaves the
//! places where both are allowed and differ, as in `ORDER BY 1`: lifting stops before any of them.
//!
//! This is no full lexer. It gives up at casts, comments, dollar signs and strings with a prefix.

use std::borrow::Cow;
use std::ops::Range;

use smallvec::SmallVec;

const MAX_LITERALS: usize = 100;

/// Nothing is lifted after one of these words. They bring in positions (`ORDER BY 1`), casts
/// that read a literal specially, expressions that must match each other or an index, or constants
/// that the planner works with.
const STOP_WORDS: &[&str] = &[
    "case", "cast", "conflict", "currval", "distinct", "fetch", "group", "ilike", "interval",
    "like", "limit", "nextval", "offset", "order", "over", "setval", "similar", "window",
];

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Literal {
    Int4(i32),
    Int8(i64),
    /// These two are where they lie in the text. A string's range leaves out its outer quotes.
    Numeric(Range<usize>),
    String(Range<usize>),
}

pub(crate) type Literals = SmallVec<[Literal; 8]>;

/// The value of a string literal's inside.
pub(crate) fn unquote(inside: &str) -> Cow<'_, str> {
    if inside.contains('\'') { inside.replace("''", "'").into() } else { inside.into() }
}

/// Reads the statement that starts at `start`, and returns where it ends: at its semicolon, or at
/// the end of the text. `None` if it holds anything that this lexer doesn't know.
pub(crate) fn lift(
    text: &str,
    start: usize,
    template: &mut String,
    literals: &mut Literals,
) -> Option<usize> {
    let bytes = text.as_bytes();
    let skip = |from: usize, test: fn(&u8) -> bool| {
        from + bytes[from..].iter().take_while(|byte| test(byte)).count()
    };
    let (mut at, mut copied, mut may_lift) = (start, start, true);
    while let Some(&byte) = bytes.get(at) {
        let (literal, end) = match (byte, bytes.get(at + 1)) {
            (b';', _) => break,
            (b'$' | b'\\', _) | (b'-', Some(b'-')) | (b'&', Some(b'\'' | b'"')) => {
                return None;
            }
            (b'.', Some(b'0'..=b'9')) => return None,
            // A cast reads a literal in its own way, and PostgreSQL reports a constant division by
            // zero even if no row needs it.
            (b':' | b'/' | b'%', _) => return None,
            (b'"', _) => (None, closing_quote(bytes, at)? + 1),
            (b'\'', _) => {
                let close = closing_quote(bytes, at)?;
                (Some(Literal::String(at + 1..close)), close + 1)
            }
            (b'0'..=b'9', _) => {
                let whole = skip(at, u8::is_ascii_digit);
                let has_point = bytes.get(whole) == Some(&b'.');
                let end = if has_point { skip(whole + 1, u8::is_ascii_digit) } else { whole };
                if bytes.get(end).is_some_and(is_in_word) {
                    return None;
                }
                (
                    if has_point {
                        Some(Literal::Numeric(at..end))
                    } else {
                        integer(&text[at..end])
                    },
                    end,
                )
            }
            _ if is_in_word(&byte) => {
                let end = skip(at, is_in_word);
                if bytes.get(end) == Some(&b'\'') {
                    return None;
                }
                may_lift &=
                    !STOP_WORDS.iter().any(|word| word.eq_ignore_ascii_case(&text[at..end]));
                (None, end)
            }
            _ => (None, at + 1),
        };
        if let Some(literal) = literal.filter(|_| may_lift && literals.len() < MAX_LITERALS) {
            let next = bytes.get(skip(end, u8::is_ascii_whitespace));
            if !matches!(next, Some(b'[' | b'.')) && !bytes.get(end).is_some_and(is_in_word) {
                literals.push(literal);
                template.extend([
                    &text[copied..at],
                    "$",
                    itoa::Buffer::new().format(literals.len()),
                ]);
                copied = end;
            }
        }
        at = end;
    }
    template.push_str(&text[copied..at]);
    Some(at)
}

/// `None` for the two numbers whose type depends on a minus sign before them, and for any larger.
fn integer(digits: &str) -> Option<Literal> {
    let number: i64 = digits.parse().ok().filter(|&number| number != 1 << 31)?;
    Some(i32::try_from(number).map_or(Literal::Int8(number), Literal::Int4))
}

fn closing_quote(bytes: &[u8], open: usize) -> Option<usize> {
    let mut at = open + 1;
    loop {
        at += bytes[at..].iter().position(|&byte| byte == bytes[open])?;
        if bytes.get(at + 1) != Some(&bytes[open]) {
            return Some(at);
        }
        at += 2;
    }
}

fn is_in_word(byte: &u8) -> bool {
    byte.is_ascii_alphanumeric() || *byte == b'_' || !byte.is_ascii()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn template_of(text: &str) -> Option<String> {
        let mut template = String::new();
        lift(text, 0, &mut template, &mut Literals::new()).map(|_| template)
    }

    #[test]
    fn literals_become_parameters() {
        for (text, template) in [
            ("UPDATE t1 SET n = n + -5 WHERE id = 7;", "UPDATE t1 SET n = n + -$1 WHERE id = $2"),
            ("INSERT INTO \"a 1\" VALUES ('it''s;', 1.50)", "INSERT INTO \"a 1\" VALUES ($1, $2)"),
            ("INSERT INTO \"a/b\" VALUES ('5%', 'a/b::c')", "INSERT INTO \"a/b\" VALUES ($1, $2)"),
            ("SELECT a FROM t WHERE b = 1 ORDER BY 1", "SELECT a FROM t WHERE b = $1 ORDER BY 1"),
        ] {
            assert_eq!(template_of(text).as_deref(), Some(template));
        }
    }

    #[test]
    fn literals_that_mean_more_than_their_value_stay() {
        for text in ["SELECT DISTINCT ON (1) a FROM t", "SELECT -2147483648, -9223372036854775808"]
        {
            assert_eq!(template_of(text).as_deref(), Some(text));
        }
    }

    #[test]
    fn unusual_tokens_are_left_to_the_parser() {
        for text in [
            "SELECT E'\\''",
            "SELECT $$;$$",
            "SELECT 1e5",
            "SELECT 1 --;",
            "SELECT 'a",
            "SELECT ('1')::interval minute",
            "SELECT 1 / 0",
        ] {
            assert_eq!(template_of(text), None, "{text}");
        }
    }
}
