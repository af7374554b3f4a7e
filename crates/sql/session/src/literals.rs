//! Lifts the literals out of a simple query, so that similar queries share a plan.
//!
//! `UPDATE t SET n = n + 5 WHERE id = 7` becomes `UPDATE t SET n = n + $1 WHERE id = $2`. Each
//! parameter gets the type that its literal has, so the two bind alike. Where a parameter is not
//! allowed, the template fails to parse or bind and the query is taken as written. That leaves the
//! places where both are allowed and differ, as in `ORDER BY 1`: nothing is lifted in those clauses.
//! They also find their expressions in the select list by comparing them, so then nothing is lifted there.
//!
//! Comments are left out, since tracers put a new id into each. This is no full lexer: it gives up at
//! dollar signs and at strings with a prefix.

use std::borrow::Cow;
use std::ops::Range;

use smallvec::SmallVec;

const MAX_LITERALS: usize = 100;

/// Literals that must stay as they are written.
#[derive(Clone, Copy, PartialEq)]
enum Kept {
    /// Only the next one.
    Next,
    /// All up to this word, or else to the end of the query or of the brackets around it.
    Until(&'static str),
}

/// The words that bring in positions (`ORDER BY 1`), expressions that must match an index, or
/// constants that the planner works with.
const KEEPING_WORDS: &[(&str, Kept)] = &[
    ("conflict", Kept::Until("do")),
    ("currval", Kept::Next),
    ("fetch", Kept::Until("")),
    ("group", Kept::Until("")),
    ("ilike", Kept::Next),
    ("interval", Kept::Next),
    ("like", Kept::Next),
    ("limit", Kept::Next),
    ("nextval", Kept::Next),
    ("order", Kept::Until("offset")),
    ("setval", Kept::Next),
    ("similar", Kept::Next),
    ("window", Kept::Until("")),
];

/// The words that bring in expressions which are the same as one in the select list if they look it.
const MATCHING_WORDS: &[&str] = &["group", "order"];

/// Types whose brackets hold no expression.
const SIZED_TYPES: &[&str] = &[
    "bit",
    "char",
    "character",
    "decimal",
    "numeric",
    "time",
    "timestamp",
    "timestamptz",
    "varchar",
    "varying",
];

/// Which literals are to be lifted, at one place in a statement.
#[derive(Default)]
struct Clauses<'text> {
    depth: usize,
    last_word: &'text str,
    keeps_next: bool,
    keeps_select_lists: bool,
    /// A clause has come that is matched against a select list.
    is_matched: bool,
    /// The depth of brackets at which a clause began, and the word that ends it.
    keeps_until: Option<(usize, &'static str)>,
}

impl<'text> Clauses<'text> {
    fn note_word(&mut self, word: &'text str) {
        let is = |other: &str| word.eq_ignore_ascii_case(other);
        // After IS DISTINCT, FROM is part of an operator.
        let is_after_distinct = self.last_word.eq_ignore_ascii_case("distinct");
        self.keeps_until
            .take_if(|(depth, end)| *depth == self.depth && is(end) && !is_after_distinct);
        self.is_matched |= is("on") && is_after_distinct || MATCHING_WORDS.iter().any(|it| is(it));
        let kept = KEEPING_WORDS.iter().find(|it| is(it.0)).map(|it| it.1);
        match kept.or((self.keeps_select_lists && is("select")).then_some(Kept::Until("from"))) {
            Some(Kept::Next) => self.keeps_next = true,
            Some(Kept::Until(end)) => _ = self.keeps_until.get_or_insert((self.depth, end)),
            None => {}
        }
        self.last_word = word;
    }

    fn note_sign(&mut self, sign: u8) {
        if sign == b'(' {
            self.depth += 1;
            if SIZED_TYPES.iter().any(|it| it.eq_ignore_ascii_case(self.last_word)) {
                self.keeps_until.get_or_insert((self.depth, ""));
            }
        } else if sign == b')' {
            self.keeps_until.take_if(|(depth, _)| *depth >= self.depth);
            self.depth = self.depth.saturating_sub(1);
        }
        if !sign.is_ascii_whitespace() {
            self.last_word = "";
        }
    }

    fn lifts_literal(&mut self) -> bool {
        !std::mem::take(&mut self.keeps_next) && self.keeps_until.is_none()
    }
}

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
    let mut clauses = Clauses::default();
    let end = lift_by(&mut clauses, text, start, template, literals)?;
    if !clauses.is_matched || literals.is_empty() {
        return Some(end);
    }
    template.clear();
    literals.clear();
    let mut clauses = Clauses { keeps_select_lists: true, ..Clauses::default() };
    lift_by(&mut clauses, text, start, template, literals)
}

fn lift_by<'text>(
    clauses: &mut Clauses<'text>,
    text: &'text str,
    start: usize,
    template: &mut String,
    literals: &mut Literals,
) -> Option<usize> {
    let bytes = text.as_bytes();
    let skip = |from: usize, test: fn(&u8) -> bool| {
        from + bytes[from..].iter().take_while(|byte| test(byte)).count()
    };
    let is_after_dot = |at: usize| text[..at].trim_ascii_end().ends_with('.');
    let (mut at, mut copied) = (start, start);
    while let Some(&byte) = bytes.get(at) {
        let (literal, end) = match (byte, bytes.get(at + 1)) {
            (b';', _) => break,
            (b'$' | b'\\', _) | (b'&', Some(b'\'' | b'"')) | (b'.', Some(b'0'..=b'9')) => {
                return None;
            }
            (b'-', Some(b'-')) | (b'/', Some(b'*')) if is_after_dot(at) => return None,
            (b'-', Some(b'-')) | (b'/', Some(b'*')) => {
                template.extend([&text[copied..at], " "]);
                copied = end_of_comment(text, at)?;
                (None, copied)
            }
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
                // After a dot even a reserved word is a name.
                if !is_after_dot(at) {
                    clauses.note_word(&text[at..end]);
                }
                (None, end)
            }
            _ => {
                clauses.note_sign(byte);
                (None, at + 1)
            }
        };
        if let Some(literal) =
            literal.filter(|_| clauses.lifts_literal() && literals.len() < MAX_LITERALS)
        {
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
    // With nothing lifted, the template is run for what it is, and errors must point into it.
    if literals.is_empty() {
        template.clear();
        copied = start;
    }
    template.push_str(&text[copied..at]);
    Some(at)
}

/// The text from its first word on.
pub(crate) fn after_comments(mut text: &str) -> &str {
    while (text.starts_with("--") || text.starts_with("/*"))
        && let Some(end) = end_of_comment(text, 0)
    {
        text = text[end..].trim_ascii_start();
    }
    text
}

/// `None` if it has no end, or holds another.
fn end_of_comment(text: &str, start: usize) -> Option<usize> {
    let inside = &text[start + 2..];
    if text[start..].starts_with("--") {
        return Some(start + 2 + inside.find(['\n', '\r']).unwrap_or(inside.len()));
    }
    let end = inside.find("*/")?;
    (!inside[..=end].contains("/*")).then_some(start + 2 + end + 2)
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
            ("SELECT 'a'::uuid, 7 % 2::numeric(9, 2)", "SELECT $1::uuid, $2 % $3::numeric(9, 2)"),
            ("/* id=7; */SELECT 1 -- it's\n+ 2", " SELECT $1  \n+ $2"),
            ("SELECT DISTINCT ON (1) 2 FROM t WHERE 3", "SELECT DISTINCT ON (1) 2 FROM t WHERE $1"),
            (
                "(SELECT a FROM t ORDER BY 1 LIMIT 2 OFFSET 3) = 4",
                "(SELECT a FROM t ORDER BY 1 LIMIT 2 OFFSET $1) = $2",
            ),
            (
                "ON CONFLICT (a) WHERE 1 DO UPDATE SET a = 2",
                "ON CONFLICT (a) WHERE 1 DO UPDATE SET a = $1",
            ),
            ("SELECT a FROM t WHERE b = 1 ORDER BY 1", "SELECT a FROM t WHERE b = $1 ORDER BY 1"),
        ] {
            assert_eq!(template_of(text).as_deref(), Some(template));
        }
    }

    #[test]
    fn literals_that_mean_more_than_their_value_stay() {
        for text in [
            "SELECT a ORDER BY (SELECT b OFFSET 1), 2",
            "SELECT a ORDER BY t.offset, 2",
            "SELECT a IS DISTINCT FROM 1, a + 2 FROM t GROUP BY ROLLUP (a, a + 2)",
            "COMMIT /* now */",
            "SELECT -2147483648, -9223372036854775808",
        ] {
            assert_eq!(template_of(text).as_deref(), Some(text));
        }
    }

    #[test]
    fn unusual_tokens_are_left_to_the_parser() {
        for text in
            ["SELECT E'\\''", "SELECT $$;$$", "SELECT 1e5", "SELECT 1 /* /* */ ; */", "SELECT 'a"]
        {
            assert_eq!(template_of(text), None, "{text}");
        }
    }
}
