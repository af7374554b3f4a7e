//! The templates of `to_char`, `to_date` and `to_timestamp`.

pub(crate) mod number;
mod read;
mod write;

use smallvec::SmallVec;

pub(crate) use self::read::read_datetime;
pub(crate) use self::write::write_datetime;
use crate::{Result, SqlError};

const MAX_TEMPLATE_BYTES: usize = 1 << 16;

/// By their first letters, and longer ones first where one starts another. All but the words may be in either case.
#[rustfmt::skip]
const DATETIME_KEYWORDS: &[&str] = &[
    "A.D.", "A.M.", "AD", "AM", "B.C.", "BC", "CC", "DAY", "DDD", "DD", "DY", "Day", "Dy", "D",
    "FF1", "FF2", "FF3", "FF4", "FF5", "FF6", "FX", "HH24", "HH12", "HH", "IDDD", "ID", "IW",
    "IYYY", "IYY", "IY", "I", "J", "MI", "MM", "MONTH", "MON", "MS", "Month", "Mon", "OF", "P.M.",
    "PM", "Q", "RM", "SSSSS", "SSSS", "SS", "TZH", "TZM", "TZ", "US", "WW", "W", "Y,YYY", "YYYY",
    "YYY", "YY", "Y",
];

#[derive(Clone, Copy)]
enum Item<'template> {
    Field(Field<'template>),
    /// A character, and whether it stood in quotes.
    Literal(char, bool),
}

#[derive(Clone, Copy)]
struct Field<'template> {
    /// In capitals.
    keyword: &'template str,
    /// As written, which gives the case of a word.
    written: &'template str,
    /// `FM`: no padding.
    is_tight: bool,
    /// `TH` or `th`.
    ordinal: Option<&'template str>,
}

fn parse(mut rest: &str) -> Result<Vec<Item<'_>>> {
    if rest.len() > MAX_TEMPLATE_BYTES {
        return Err(SqlError::unsupported("a template of more than 64 KiB"));
    }
    let mut items = Vec::new();
    while !rest.is_empty() {
        let is_tight = take_any(&mut rest, &["FM", "fm", "TM", "tm"]).is_some();
        let first = rest.as_bytes().first().map_or(0, u8::to_ascii_uppercase);
        let alike =
            &DATETIME_KEYWORDS[DATETIME_KEYWORDS.partition_point(|it| it.as_bytes()[0] < first)..];
        let alike = alike.iter().take_while(|it| it.as_bytes()[0] == first);
        let starts_it = |keyword: &&&str| {
            rest.get(..keyword.len()).is_some_and(|start| start.eq_ignore_ascii_case(keyword))
        };
        let is_in_its_case = |keyword: &&&str| {
            rest.starts_with(**keyword)
                || !rest.bytes().take(keyword.len()).any(|it| it.is_ascii_uppercase())
        };
        let candidates: SmallVec<[_; 8]> = alike.filter(starts_it).collect();
        let Some(known) = candidates.iter().copied().find(is_in_its_case) else {
            take_literal(&mut rest, |character, quoted| {
                items.push(Item::Literal(character, quoted))
            });
            continue;
        };
        let keyword = candidates.into_iter().find(|it| it.len() == known.len()).unwrap_or(known);
        let written;
        (written, rest) = rest.split_at(keyword.len());
        let ordinal = take_any(&mut rest, &["TH", "th"]);
        if ordinal.is_none() {
            take_any(&mut rest, &["SP"]);
        }
        items.push(Item::Field(Field { keyword, written, is_tight, ordinal }));
    }
    Ok(items)
}

fn take_any(rest: &mut &str, choices: &[&'static str]) -> Option<&'static str> {
    let found = choices.iter().find(|choice| rest.starts_with(**choice))?;
    *rest = &rest[found.len()..];
    Some(found)
}

/// One character, or a run of them in double quotes.
fn take_literal(rest: &mut &str, mut push: impl FnMut(char, bool)) {
    let mut characters = rest.chars();
    match characters.next() {
        Some('"') => {
            while let Some(character) = characters.next().filter(|character| *character != '"') {
                push(
                    if character == '\\' { characters.next().unwrap_or('\\') } else { character },
                    true,
                );
            }
        }
        Some('\\') if characters.as_str().starts_with('"') => {
            push(characters.next().unwrap_or('"'), false)
        }
        Some(character) => push(character, false),
        None => {}
    }
    *rest = characters.as_str();
}

/// `st`, `nd`, `rd` or `th`, in the case of `like`.
fn ordinal_suffix(number: &str, like: &str) -> String {
    let suffix = match number.as_bytes() {
        [.., b'1', _] => "th",
        [.., b'1'] => "st",
        [.., b'2'] => "nd",
        [.., b'3'] => "rd",
        _ => "th",
    };
    in_case_of(suffix, like)
}

/// All capitals or all lower case if the keyword is, and otherwise as it is.
fn in_case_of(word: &str, keyword: &str) -> String {
    match (keyword.contains(char::is_uppercase), keyword.contains(char::is_lowercase)) {
        (true, false) => word.to_ascii_uppercase(),
        (false, _) => word.to_ascii_lowercase(),
        (true, true) => word.into(),
    }
}
