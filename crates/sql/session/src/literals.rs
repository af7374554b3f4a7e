//! Makes a statement's template: its text without its literals and comments.
//!
//! `UPDATE t SET n = n + 5 WHERE id = 7` becomes `UPDATE t SET n = n + $1 WHERE id = $2`. Each
//! parameter gets the type that its literal has, so the two bind alike. Where a parameter is not
//! allowed, the template fails to parse or bind and the query is taken as written. That leaves the
//! places where both are allowed and differ, as in `ORDER BY 1`: nothing is lifted in those clauses.
//! They also find their expressions in the select list by comparing them, so then nothing is lifted there.
//! HAVING, and a comparison in ORDER BY, do give up their literals if there is no earlier one for them to match.
//!
//! Comments are left out, since tracers put a new id into each. This is no full lexer: it gives up at
//! dollar quotes and at strings with a prefix.

use std::borrow::Cow;
use std::ops::Range;

use smallvec::SmallVec;

const MAX_LITERALS: usize = 100;

/// What is done with a statement's literals and parameters.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Lifting {
    /// Both stay.
    Nothing,
    /// It may have no parameters of its own.
    Literals,
    /// Its literals are numbered after its own parameters, of which there are at least so many.
    LiteralsAfter(usize),
}

/// Literals that must stay as they are written.
#[derive(Clone, Copy, PartialEq)]
enum Kept {
    /// Only the next one.
    Next,
    /// All up to one of these words, or else to the end of the query or of the brackets around it.
    Until(&'static [&'static str]),
}

/// The words that bring in positions (`ORDER BY 1`), expressions that must match an index, or
/// constants that the planner works with.
const KEEPING_WORDS: &[(&str, Kept)] = &[
    ("conflict", Kept::Until(&["do"])),
    ("currval", Kept::Next),
    ("fetch", Kept::Until(&[])),
    ("group", Kept::Until(&[])),
    ("ilike", Kept::Next),
    ("like", Kept::Next),
    ("limit", Kept::Next),
    ("nextval", Kept::Next),
    ("order", Kept::Until(AFTER_ORDER)),
    ("setval", Kept::Next),
    ("similar", Kept::Next),
    ("window", Kept::Until(&[])),
];

const AFTER_ORDER: &[&str] = &["conflict", "limit", "offset", "returning"];

/// The other words that [`Clauses::note_keyword`] asks for.
const OTHER_KEYWORDS: &[&str] = &["do", "from", "having", "offset", "on", "returning", "select"];

/// Rules out most words that are in neither list, by their first letters and their lengths.
#[inline]
fn may_be_notable(word: &str) -> bool {
    const fn place_of(word: &str) -> (usize, u32) {
        (word.as_bytes()[0] as usize % 32, 1 << (word.len() % 32))
    }
    const LENGTHS: [u32; 32] = {
        let (mut all, mut at) = ([0; 32], 0);
        while at < KEEPING_WORDS.len() + OTHER_KEYWORDS.len() {
            let (letter, length) = place_of(match at.checked_sub(KEEPING_WORDS.len()) {
                None => KEEPING_WORDS[at].0,
                Some(at) => OTHER_KEYWORDS[at],
            });
            all[letter] |= length;
            at += 1;
        }
        all
    };
    let (letter, length) = place_of(word);
    LENGTHS[letter] & length != 0
}

/// The last words of the types that are often written before a string, as in `date '2020-01-31'`.
const PREFIXED_TYPES: &[&str] = &["date", "interval", "time", "timestamp", "timestamptz"];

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
    highest_parameter: usize,
    last_word: &'text str,
    keeps_next: bool,
    /// Whether any literal so far has stayed.
    has_kept: bool,
    is_after_comparison: bool,
    /// How many SELECTs have begun. Each has one bit of these two sets, and the last bit stands for all later ones too.
    selects: u32,
    /// Those whose lists are kept.
    kept_lists: u64,
    /// Those with a clause whose expressions are the same as one in the list if they look it.
    matched_lists: u64,
    /// For the whole text and each open bracket: the first SELECT that a clause there may belong to.
    first_selects: SmallVec<[u32; 8]>,
    /// The depth of each ORDER BY that has not ended, and its lists.
    orders: SmallVec<[(usize, u64); 2]>,
    /// The depth of brackets at which a clause began, and the words that end it.
    keeps_until: Option<(usize, &'static [&'static str])>,
}

impl<'text> Clauses<'text> {
    fn keeping(kept_lists: u64) -> Clauses<'text> {
        Clauses { kept_lists, first_selects: SmallVec::from_slice(&[0]), ..Clauses::default() }
    }

    fn note_word(&mut self, word: &'text str) {
        self.is_after_comparison = false;
        if may_be_notable(word) {
            self.note_keyword(word);
        }
        self.last_word = word;
    }

    fn note_keyword(&mut self, word: &str) {
        let is = |other: &str| {
            debug_assert!(may_be_notable(other));
            word.eq_ignore_ascii_case(other)
        };
        // After IS DISTINCT, FROM is part of an operator. CONFLICT is no reserved word.
        let is_after_distinct = self.last_word.eq_ignore_ascii_case("distinct");
        let is_name = is("conflict") && !self.last_word.eq_ignore_ascii_case("on");
        self.keeps_until.take_if(|(depth, ends)| {
            *depth == self.depth && ends.iter().any(|it| is(it)) && !is_after_distinct && !is_name
        });
        self.keeps_until.take_if(|it| it.0 == self.depth && is("having") && !self.has_kept);
        let mut kept = KEEPING_WORDS.iter().find(|it| is(it.0)).map(|it| it.1);
        if is("select") {
            let number = self.selects.min(u64::BITS - 1);
            (self.first_selects[self.depth], self.selects) = (number, self.selects + 1);
            kept = (self.kept_lists >> number & 1 == 1).then_some(Kept::Until(&["from"]));
        } else if is("group") || is("on") && is_after_distinct {
            self.matched_lists |= self.own_lists();
        } else if is("order") {
            self.orders.push((self.depth, self.own_lists()));
        } else if !is_name && AFTER_ORDER.iter().any(|it| is(it)) {
            self.orders.retain(|it| it.0 < self.depth);
        }
        match kept {
            Some(Kept::Next) => self.keeps_next = true,
            Some(Kept::Until(ends)) => _ = self.keeps_until.get_or_insert((self.depth, ends)),
            None => {}
        }
    }

    /// Those that a clause which begins here may be matched against.
    fn own_lists(&self) -> u64 {
        (self.first_selects[self.depth]..self.selects.min(u64::BITS)).map(|it| 1 << it).sum()
    }

    fn note_sign(&mut self, sign: u8) {
        if sign == b'(' {
            self.depth += 1;
            self.first_selects.push(self.selects.min(u64::BITS - 1));
            if SIZED_TYPES.iter().any(|it| it.eq_ignore_ascii_case(self.last_word)) {
                self.keeps_until.get_or_insert((self.depth, &[]));
            }
        } else if sign == b')' {
            self.keeps_until.take_if(|(depth, _)| *depth >= self.depth);
            self.orders.retain(|it| it.0 < self.depth);
            self.depth = self.depth.saturating_sub(1);
            self.first_selects.truncate(self.depth + 1);
        }
        if !sign.is_ascii_whitespace() {
            self.last_word = "";
            self.is_after_comparison = sign == b'=';
        }
    }

    fn note_parameter(&mut self, number: u16) {
        self.note_sign(b'$');
        self.keeps_next = false;
        self.highest_parameter = self.highest_parameter.max(number.into());
    }

    /// `rest` is the text after it.
    fn lifts_literal(&mut self, rest: &str) -> bool {
        // An ORDER BY without literals matches the same expressions either way.
        self.matched_lists = self.orders.iter().fold(self.matched_lists, |all, it| all | it.1);
        const AS_INTERVAL: &str = "::interval";
        let is_typed = PREFIXED_TYPES.iter().any(|it| it.eq_ignore_ascii_case(self.last_word))
            || rest.get(..AS_INTERVAL.len()).is_some_and(|it| it.eq_ignore_ascii_case(AS_INTERVAL));
        let is_unmatched = std::mem::take(&mut self.is_after_comparison) && !self.has_kept;
        let is_free = self.keeps_until.is_none_or(|it| is_unmatched && it == (0, AFTER_ORDER));
        !std::mem::take(&mut self.keeps_next) && is_free && !is_typed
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
///
/// If literals are lifted, `lifting` is left with the number of parameters before them.
pub(crate) fn lift(
    text: &str,
    start: usize,
    lifting: &mut Lifting,
    template: &mut String,
    literals: &mut Literals,
) -> Option<usize> {
    let mut clauses = Clauses::keeping(0);
    let end = lift_by(&mut clauses, text, start, *lifting, template, literals)?;
    let mut has_clashed = false;
    if let Lifting::LiteralsAfter(own) = lifting {
        has_clashed = clauses.highest_parameter > *own;
        *own = clauses.highest_parameter.max(*own);
    }
    if clauses.matched_lists == 0 && !has_clashed || literals.is_empty() {
        return Some(end);
    }
    template.clear();
    literals.clear();
    let mut clauses = Clauses::keeping(clauses.matched_lists);
    lift_by(&mut clauses, text, start, *lifting, template, literals)
}

fn lift_by<'text>(
    clauses: &mut Clauses<'text>,
    text: &'text str,
    start: usize,
    lifting: Lifting,
    template: &mut String,
    literals: &mut Literals,
) -> Option<usize> {
    let bytes = text.as_bytes();
    let skip = |from: usize, test: fn(&u8) -> bool| {
        from + bytes[from..].iter().take_while(|byte| test(byte)).count()
    };
    let is_after_dot = |at: usize| text[..at].trim_ascii_end().ends_with('.');
    let (mut at, mut copied) = (start, start);
    let (own_parameters, most_literals) = match lifting {
        Lifting::Nothing => (0, 0),
        Lifting::Literals => (0, MAX_LITERALS),
        Lifting::LiteralsAfter(own) => (own, MAX_LITERALS),
    };
    while let Some(&byte) = bytes.get(at) {
        let (literal, end) = match (byte, bytes.get(at + 1)) {
            (b' ', _) => {
                at += 1;
                continue;
            }
            (b';', _) => break,
            (b'$', Some(b'1'..=b'9')) if lifting != Lifting::Literals => {
                let end = skip(at + 1, is_in_word);
                clauses.note_parameter(text[at + 1..end].parse().ok()?);
                (None, end)
            }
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
            // Without the comment, it might continue the string before that.
            (b'\'', _)
                if text[copied..at].trim_ascii().is_empty()
                    && template.trim_ascii_end().ends_with('\'') =>
            {
                return None;
            }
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
        let is_literal = byte == b'\'' || byte.is_ascii_digit();
        if let Some(literal) = literal
            .filter(|_| clauses.lifts_literal(&text[end..]) && literals.len() < most_literals)
        {
            let next = bytes.get(skip(end, u8::is_ascii_whitespace));
            if !matches!(next, Some(b'[' | b'.')) && !bytes.get(end).is_some_and(is_in_word) {
                literals.push(literal);
                template.extend([
                    &text[copied..at],
                    "$",
                    itoa::Buffer::new().format(own_parameters + literals.len()),
                ]);
                copied = end;
            }
        }
        clauses.has_kept |= is_literal && copied < end;
        at = end;
    }
    template.push_str(&text[copied..at]);
    Some(at)
}

/// The text from its first word on.
pub(crate) fn after_comments(mut text: &str) -> &str {
    loop {
        text = text.trim_start_matches(|it: char| it.is_ascii_whitespace() || it == ';');
        let is_comment = text.starts_with("--") || text.starts_with("/*");
        match is_comment.then(|| end_of_comment(text, 0)).flatten() {
            Some(end) => text = &text[end..],
            None => return text,
        }
    }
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

#[inline]
fn is_in_word(byte: &u8) -> bool {
    const TABLE: [bool; 256] = {
        let (mut all, mut byte) = ([true; 256], 0_u8);
        while byte.is_ascii() {
            all[byte as usize] = byte.is_ascii_alphanumeric() || byte == b'_';
            byte += 1;
        }
        all
    };
    TABLE[usize::from(*byte)]
}

#[cfg(test)]
mod tests {
    use super::*;

    fn template_by(mut lifting: Lifting, text: &str) -> Option<String> {
        let mut template = String::new();
        lift(text, 0, &mut lifting, &mut template, &mut Literals::new()).map(|_| template)
    }

    fn template_of(text: &str) -> Option<String> {
        template_by(Lifting::Literals, text)
    }

    #[test]
    fn literals_are_numbered_after_a_statements_own_parameters() {
        let text = "SELECT 5, $2, '$9', $1 /* $8 */";
        for (lifting, template) in [
            (Lifting::LiteralsAfter(0), Some("SELECT $3, $2, $4, $1  ")),
            (Lifting::LiteralsAfter(3), Some("SELECT $4, $2, $5, $1  ")),
            (Lifting::Nothing, Some("SELECT 5, $2, '$9', $1  ")),
            (Lifting::Literals, None),
        ] {
            assert_eq!(template_by(lifting, text).as_deref(), template);
        }
        for text in ["SELECT $1a", "SELECT $99999", "SELECT 'a' /* b */\n'c'"] {
            assert_eq!(template_by(Lifting::Nothing, text), None, "{text}");
        }
    }

    #[test]
    fn literals_become_parameters() {
        for (text, template) in [
            ("UPDATE t1 SET n = n + -5 WHERE id = 7;", "UPDATE t1 SET n = n + -$1 WHERE id = $2"),
            ("INSERT INTO \"a 1\" VALUES ('it''s;', 1.50)", "INSERT INTO \"a 1\" VALUES ($1, $2)"),
            ("INSERT INTO \"a/b\" VALUES ('5%', 'a/b::c')", "INSERT INTO \"a/b\" VALUES ($1, $2)"),
            ("SELECT 'a'::uuid, 7 % 2::numeric(9, 2)", "SELECT $1::uuid, $2 % $3::numeric(9, 2)"),
            ("COMMIT /* now */", "COMMIT  "),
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
            (
                "SELECT 5 * (SELECT a ORDER BY b LIMIT 1)",
                "SELECT $1 * (SELECT a ORDER BY b LIMIT 1)",
            ),
            ("SELECT 5, (SELECT a + 1 GROUP BY a + 1)", "SELECT $1, (SELECT a + 1 GROUP BY a + 1)"),
            ("SELECT 5 FROM t ORDER BY a RETURNING 6", "SELECT $1 FROM t ORDER BY a RETURNING $2"),
            (
                "SELECT '1 day'::interval, date '2020-01-31', 7",
                "SELECT '1 day'::interval, date '2020-01-31', $1",
            ),
            ("SELECT a FROM t WHERE b = 1 ORDER BY 1", "SELECT a FROM t WHERE b = $1 ORDER BY 1"),
            (
                "SELECT a GROUP BY a HAVING sum(b) > 5 ORDER BY 1",
                "SELECT a GROUP BY a HAVING sum(b) > $1 ORDER BY 1",
            ),
            ("SELECT a FROM t ORDER BY a = 7 DESC, 1", "SELECT a FROM t ORDER BY a = $1 DESC, 1"),
        ] {
            assert_eq!(template_of(text).as_deref(), Some(template));
        }
    }

    #[test]
    fn literals_that_mean_more_than_their_value_stay() {
        for text in [
            "SELECT a ORDER BY (SELECT b OFFSET 1), 2",
            "SELECT a ORDER BY t.offset, 2",
            "SELECT a ORDER BY conflict, 2",
            "((SELECT f(1))) ORDER BY f(1)",
            "SELECT f(1) FROM t WINDOW w AS () ORDER BY (f(1))",
            "SELECT a IS DISTINCT FROM 1, a + 2 FROM t GROUP BY ROLLUP (a, a + 2)",
            "SELECT a GROUP BY ROLLUP (a, a + 2) HAVING a + 2 > 3",
            "SELECT a + 2 AS b GROUP BY ROLLUP (a, b) HAVING a + 2 > 3",
            "SELECT random() >= 0.5 FROM t ORDER BY random() >= 0.5",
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
