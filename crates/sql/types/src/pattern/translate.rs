//! From PostgreSQL's regular expressions to the library's. Classes and case are those of the
//! locale C.UTF-8, or of "C" if the pattern starts with [`IN_ASCII`].

use std::fmt::Write;

use super::invalid;
use crate::{Result, SqlError, bail, letters};

/// The binder puts this before a pattern whose collation is "C". No valid pattern starts so.
pub const IN_ASCII: &str = "***C";
const MAX_PATTERN_BYTES: usize = 1 << 16;
/// Finding the other case of all that a class holds can take milliseconds.
const MAX_CLASSES_IGNORING_CASE: usize = 200;
const WORD: &str = r"\p{Alphabetic}\p{Nd}_";
const NOT_WORD: &str = r"^\p{Alphabetic}\p{Nd}_";
const NOT_DIGIT: &str = "[:^digit:]";
const ALPHABETIC: &str = r"[\p{Alphabetic}\p{Nd}]--0-9";
/// A space that forbids a break is none.
const SPACE: &str = r"\s--[\x85\xa0\u2007\u202f]";
const NOT_SPACE: &str = r"\S\x85\xa0\u2007\u202f";
/// Each with what stands for it within brackets.
const CLASSES: [(&str, &str); 14] = [
    ("[:alnum:]", r"\p{Alphabetic}\p{Nd}"),
    ("[:alpha:]", ALPHABETIC),
    ("[:ascii:]", "[:ascii:]"),
    ("[:blank:]", "[:blank:]"),
    ("[:cntrl:]", r"\p{Cc}"),
    ("[:digit:]", "[:digit:]"),
    ("[:graph:]", r"^\p{Cc}\p{Cn}[\s--[\xa0\u2007\u202f]]"),
    ("[:lower:]", r"\p{Lowercase}"),
    ("[:print:]", r"^\p{Cc}\p{Cn}\u2028\u2029"),
    ("[:punct:]", r"^\p{Cc}\p{Cn}\p{Alphabetic}\p{Nd}[\s--[\xa0\u2007\u202f]]"),
    ("[:space:]", SPACE),
    ("[:upper:]", r"\p{Uppercase}\p{Lt}"),
    ("[:word:]", WORD),
    ("[:xdigit:]", "[:xdigit:]"),
];

#[derive(Default)]
pub(super) struct Translation {
    pub syntax: String,
    pub has_lazy: bool,
    /// Alternatives count, since they too prefer the longest.
    pub has_greedy: bool,
    /// The library forgets one that is repeated no times.
    pub has_groups: bool,
    /// The same match might be split among the groups differently by the two sets of rules.
    pub has_doubtful_groups: bool,
}

#[derive(Default)]
struct Translator<'pattern> {
    rest: &'pattern str,
    output: Translation,
    ignores_case: bool,
    /// Only ASCII has letters, spaces and the like.
    is_in_ascii: bool,
    /// `^` and `$` match at each line.
    by_line: bool,
    /// `.` and `[^x]` don't match a newline.
    stops_at_lines: bool,
    is_literal: bool,
    depth: usize,
    /// The depth of the last `|`, and whether its group has closed since.
    alternative: Option<(usize, bool)>,
}

enum Escape {
    Character(char),
    Class(&'static str),
    Constraint(&'static str),
}

pub(super) fn translate(pattern: &str, flags: &str) -> Result<Translation> {
    let is_in_ascii = pattern.starts_with(IN_ASCII);
    let pattern = pattern.strip_prefix(IN_ASCII).unwrap_or(pattern);
    if pattern.len() > MAX_PATTERN_BYTES {
        return Err(invalid("regular expression is too complex"));
    }
    if pattern.starts_with("***") {
        return Err(unsupported("a director"));
    }
    let mut translator = Translator { rest: pattern, is_in_ascii, ..Translator::default() };
    translator.set_flags(flags)?;
    if let Some((embedded, rest)) = pattern.strip_prefix("(?").and_then(|rest| rest.split_once(')'))
        && embedded.starts_with(|flag: char| flag.is_ascii_alphabetic())
        && !translator.is_literal
    {
        translator.set_flags(embedded).map_err(|error| {
            if embedded.contains(['b', 'e', 'x']) {
                error
            } else {
                invalid("invalid embedded option")
            }
        })?;
        translator.rest = rest;
    }
    if translator.ignores_case && pattern.matches('[').count() > MAX_CLASSES_IGNORING_CASE {
        return Err(invalid("regular expression is too complex"));
    }
    translator.run()
}

fn unsupported(feature: &str) -> SqlError {
    SqlError::unsupported(format_args!("{feature} in a regular expression"))
}

impl Translator<'_> {
    fn set_flags(&mut self, flags: &str) -> Result<()> {
        for flag in flags.chars() {
            match flag {
                'i' | 'c' => self.ignores_case = flag == 'i',
                'n' | 'm' | 's' | 'p' | 'w' => {
                    (self.by_line, self.stops_at_lines) =
                        ("nmw".contains(flag), "nmp".contains(flag))
                }
                'q' => self.is_literal = true,
                'g' | 't' => {}
                'b' | 'e' | 'x' => {
                    return Err(unsupported(&format!("the option \"{flag}\"")));
                }
                _ => {
                    bail!(INVALID_PARAMETER_VALUE, "invalid regular expression option: \"{flag}\"")
                }
            }
        }
        Ok(())
    }

    fn next(&mut self) -> Option<char> {
        let next = self.rest.chars().next()?;
        self.rest = &self.rest[next.len_utf8()..];
        Some(next)
    }

    fn eat(&mut self, prefix: &str) -> bool {
        self.rest.strip_prefix(prefix).map(|rest| self.rest = rest).is_some()
    }

    fn push(&mut self, syntax: &str) {
        self.output.syntax.push_str(syntax);
    }

    fn run(mut self) -> Result<Translation> {
        self.push(if self.by_line { "(?m)" } else { "" });
        self.push(if self.stops_at_lines { "" } else { "(?s)" });
        let mut may_repeat = false;
        while let Some(character) = self.next() {
            may_repeat = match character {
                _ if self.is_literal => self.literal(character),
                '*' | '+' | '?' => self.quantifier(character, may_repeat)?,
                '{' if self.rest.starts_with(|next: char| next.is_ascii_digit()) => {
                    self.quantifier(character, may_repeat)?
                }
                '(' => self.open_group()?,
                ')' => {
                    if let Some((depth, closed)) = &mut self.alternative {
                        *closed |= *depth == self.depth;
                    }
                    self.depth = self
                        .depth
                        .checked_sub(1)
                        .ok_or_else(|| invalid("parentheses () not balanced"))?;
                    self.push(")");
                    true
                }
                '|' => {
                    self.note_choice(false);
                    self.alternative = Some((self.depth, false));
                    self.push("|");
                    false
                }
                '.' | '^' | '$' => {
                    self.output.syntax.push(character);
                    character == '.'
                }
                '[' => self.bracket()?,
                '\\' => match self.escape()? {
                    Escape::Character(character) => self.literal(character),
                    Escape::Class(class) => {
                        self.push(&self.class(class));
                        true
                    }
                    Escape::Constraint(constraint) => {
                        self.push(constraint);
                        false
                    }
                },
                _ => self.literal(character),
            };
        }
        if self.depth == 0 { Ok(self.output) } else { Err(invalid("parentheses () not balanced")) }
    }

    /// A choice that follows a group of alternatives can make up for taking the shorter one.
    fn note_choice(&mut self, is_lazy: bool) {
        self.output.has_doubtful_groups |= matches!(self.alternative, Some((_, true)));
        self.output.has_lazy |= is_lazy;
        self.output.has_greedy |= !is_lazy;
    }

    fn open_group(&mut self) -> Result<bool> {
        if ["?=", "?!", "?<=", "?<!", "?#"].iter().any(|kind| self.rest.starts_with(kind)) {
            return Err(unsupported("lookaround or a comment"));
        }
        let opening = if self.eat("?:") { "(?:" } else { "(" };
        self.output.has_groups |= opening == "(";
        self.push(opening);
        self.depth += 1;
        Ok(false)
    }

    fn quantifier(&mut self, first: char, may_repeat: bool) -> Result<bool> {
        if !may_repeat {
            return Err(invalid("quantifier operand invalid"));
        }
        self.output.has_doubtful_groups |= first != '?' && self.output.syntax.ends_with(')');
        self.output.syntax.push(first);
        if first == '{' {
            let (bounds, rest) =
                self.rest.split_once('}').ok_or_else(|| invalid("braces {} not balanced"))?;
            let (least, most) = bounds.split_once(',').unwrap_or((bounds, bounds));
            match (least.parse::<u8>(), if most.is_empty() { Ok(u8::MAX) } else { most.parse() }) {
                (Ok(least), Ok(most)) if least <= most => self.push(&format!("{bounds}}}")),
                _ => return Err(invalid("invalid repetition count(s)")),
            }
            self.rest = rest;
            if !bounds.contains(',') {
                self.eat("?");
                return Ok(false);
            }
        }
        let is_lazy = self.eat("?");
        self.push(if is_lazy { "?" } else { "" });
        self.note_choice(is_lazy);
        Ok(false)
    }

    fn literal(&mut self, character: char) -> bool {
        self.push("[");
        self.range(character, character);
        self.push("]");
        true
    }

    /// Within brackets, with the other case of any letters.
    fn range(&mut self, first: char, last: char) {
        let mut write = |first: u32, last: u32| {
            write!(self.output.syntax, "\\x{{{first:x}}}-\\x{{{last:x}}}").ok()
        };
        write(first.into(), last.into());
        if self.ignores_case {
            // No later character has a case.
            for character in first..=last.min(if self.is_in_ascii { 'z' } else { '\u{1f000}' }) {
                let cases = [letters::lower(character), letters::upper(character)];
                for other in cases.into_iter().filter(|other| !(first..=last).contains(other)) {
                    write(other.into(), other.into());
                }
            }
        }
    }

    /// In brackets.
    fn class(&self, class: &str) -> String {
        match (self.is_in_ascii, class) {
            (false, _) => format!("[{class}]"),
            (true, NOT_WORD | NOT_SPACE | NOT_DIGIT) => format!("[[{class}][:^ascii:]]"),
            (true, _) => format!("[[{class}]&&[:ascii:]]"),
        }
    }

    fn bracket(&mut self) -> Result<bool> {
        let negated = self.eat("^");
        self.push(if !negated {
            "["
        } else if self.stops_at_lines {
            "[^\\n"
        } else {
            "[^"
        });
        let mut is_first = true;
        while std::mem::take(&mut is_first) || !self.eat("]") {
            let item = self.bracket_item()?;
            let is_range = !self.rest.starts_with("-]") && self.eat("-");
            match (item, is_range.then(|| self.bracket_item()).transpose()?) {
                (Escape::Character(only), None) => self.range(only, only),
                (Escape::Character(first), Some(Escape::Character(last))) if first <= last => {
                    self.range(first, last)
                }
                (Escape::Class(class), None) => self.push(&self.class(class)),
                _ => return Err(invalid("invalid character range")),
            }
        }
        self.push("]");
        Ok(true)
    }

    fn bracket_item(&mut self) -> Result<Escape> {
        if let Some((name, class)) = CLASSES.into_iter().find(|class| self.eat(class.0)) {
            let is_one_case = name == "[:lower:]" || name == "[:upper:]";
            return Ok(Escape::Class(if self.ignores_case && is_one_case {
                ALPHABETIC
            } else {
                class
            }));
        }
        if ["[.", "[=", "[:<", "[:>"].iter().any(|kind| self.rest.starts_with(kind)) {
            return Err(unsupported("a collating element"));
        }
        if self.eat("[:") {
            return Err(invalid("invalid character class"));
        }
        match self.next().ok_or_else(|| invalid("brackets [] not balanced"))? {
            '\\' => self.escape(),
            character => Ok(Escape::Character(character)),
        }
    }

    fn escape(&mut self) -> Result<Escape> {
        let bad = || invalid("invalid escape \\ sequence");
        Ok(match self.next().ok_or_else(bad)? {
            'd' => Escape::Class("[:digit:]"),
            'D' => Escape::Class(NOT_DIGIT),
            's' => Escape::Class(SPACE),
            'S' => Escape::Class(NOT_SPACE),
            'w' => Escape::Class(WORD),
            'W' => Escape::Class(NOT_WORD),
            'A' => Escape::Constraint(r"\A"),
            'Z' => Escape::Constraint(r"\z"),
            'm' => Escape::Constraint(r"\b{start}"),
            'M' => Escape::Constraint(r"\b{end}"),
            'y' => Escape::Constraint(r"\b"),
            'a' => Escape::Character('\u{7}'),
            'b' => Escape::Character('\u{8}'),
            'B' => Escape::Character('\\'),
            'e' => Escape::Character('\u{1b}'),
            'f' => Escape::Character('\u{c}'),
            'n' => Escape::Character('\n'),
            'r' => Escape::Character('\r'),
            't' => Escape::Character('\t'),
            'v' => Escape::Character('\u{b}'),
            kind @ ('u' | 'U' | 'x') => {
                let available = self.rest.bytes().take_while(u8::is_ascii_hexdigit).count();
                let length = match kind {
                    'u' => 4,
                    'U' => 8,
                    _ => available,
                };
                let (digits, rest) = self
                    .rest
                    .split_at_checked(length)
                    .filter(|_| length <= available)
                    .ok_or_else(bad)?;
                self.rest = rest;
                Escape::Character(
                    u32::from_str_radix(digits, 16)
                        .ok()
                        .and_then(char::from_u32)
                        .ok_or_else(bad)?,
                )
            }
            kind @ ('0'..='9' | 'c' | 'Y') => return Err(unsupported(&format!("\\{kind}"))),
            letter if letter.is_ascii_alphabetic() => return Err(bad()),
            itself => Escape::Character(itself),
        })
    }
}
