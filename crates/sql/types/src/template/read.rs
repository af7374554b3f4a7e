//! `to_date` and `to_timestamp`, for templates of calendar dates and clock times.

use super::{Field, Item, parse};
use crate::datetime::{Civil, DAY_NAMES, HOUR, MINUTE, MONTH_NAMES, SECOND, join};
use crate::format::is_space;
use crate::{Result, SqlError, bail, sql_error};

/// Zero stands for a field that was not given, as in PostgreSQL.
#[derive(Default)]
struct Reader<'text> {
    rest: &'text str,
    year: i64,
    month: i64,
    day: i64,
    hour: i64,
    minute: i64,
    second: i64,
    micros: i64,
    afternoon: i64,
    has_twelve_hours: bool,
    offset: Option<i64>,
    offset_is_negative: bool,
}

/// The local time, and its offset if the text has one.
pub(crate) fn read_datetime(text: &str, template: &str) -> Result<(i64, Option<i64>)> {
    let items = parse(template)?;
    for item in &items {
        if let Item::Field(field) = item
            && digits(field.keyword).is_none()
            && !["MONTH", "MON", "AM", "PM", "DAY", "DY", "TZH"].contains(&field.keyword)
        {
            return Err(SqlError::unsupported(format_args!(
                "reading \"{}\" with a template",
                field.written
            )));
        }
    }
    let mut reader = Reader { rest: text, ..Reader::default() };
    // Spaces that were skipped, less separators that were expected and not there.
    let mut slack = 0;
    for (index, item) in items.iter().enumerate() {
        if index == 0 || matches!(item, Item::Field(_)) {
            slack += reader.skip_spaces();
        }
        let Some(next) = reader.rest.chars().next() else { break };
        match *item {
            Item::Literal(expected, false) if is_separator(expected) => match is_separator(next) {
                true => reader.rest = &reader.rest[1..],
                false => slack -= 1,
            },
            Item::Literal(..) if slack > 0 => slack -= 1,
            Item::Literal(..) => reader.rest = &reader.rest[next.len_utf8()..],
            Item::Field(field) => {
                let runs_on = match items.get(index + 1) {
                    Some(Item::Field(next)) => digits(next.keyword).is_some(),
                    Some(Item::Literal(next, _)) => next.is_ascii_digit(),
                    None => false,
                };
                let after_minus =
                    slack > 0 && text[..text.len() - reader.rest.len()].ends_with('-');
                reader.take(
                    field,
                    runs_on && !field.is_tight && field.ordinal.is_none(),
                    after_minus,
                )?;
                slack = reader.skip_spaces();
            }
        }
    }
    let local = reader.finish()?.ok_or_else(|| {
        sql_error!(DATETIME_FIELD_OVERFLOW, "date/time field value out of range: \"{text}\"")
    })?;
    Ok((
        local,
        reader.offset.map(|offset| if reader.offset_is_negative { -offset } else { offset }),
    ))
}

fn is_separator(character: char) -> bool {
    character.is_ascii_punctuation() || is_space(character)
}

/// How many digits a numeric field has.
fn digits(keyword: &str) -> Option<usize> {
    match keyword {
        "MM" | "DD" | "HH" | "HH12" | "HH24" | "MI" | "SS" | "YY" | "TZM" => Some(2),
        "MS" => Some(3),
        "YYYY" => Some(4),
        "US" => Some(6),
        _ if keyword.starts_with("FF") => keyword[2..].parse().ok(),
        _ => None,
    }
}

fn invalid(text: &str, field: Field<'_>) -> SqlError {
    let shown: String = text.chars().take(field.keyword.len()).collect();
    sql_error!(INVALID_DATETIME_FORMAT, "invalid value \"{shown}\" for \"{}\"", field.written)
}

impl Reader<'_> {
    fn skip_spaces(&mut self) -> i64 {
        let before = self.rest.len();
        self.rest = self.rest.trim_start_matches(is_space);
        (before - self.rest.len()) as i64
    }

    /// A number and its length. One that runs on into the next field has exactly its width.
    fn number(&mut self, field: Field<'_>, width: usize, runs_on: bool) -> Result<(i64, u32)> {
        let signed = usize::from(self.rest.starts_with(['+', '-']));
        let available = signed + self.rest[signed..].bytes().take_while(u8::is_ascii_digit).count();
        if available == signed || runs_on && available < width {
            return Err(invalid(self.rest, field));
        }
        let (number, rest) = self.rest.split_at(if runs_on { width } else { available });
        self.rest = rest;
        let value: i32 = number.parse().map_err(|_| {
            sql_error!(
                DATETIME_FIELD_OVERFLOW,
                "value for \"{}\" in source string is out of range",
                field.written
            )
        })?;
        if field.ordinal.is_some() {
            self.rest = self.rest.get(2..).unwrap_or_default();
        }
        Ok((value.into(), number.len() as u32))
    }

    /// The index of the word that comes next.
    fn word<'a>(
        &mut self,
        field: Field<'_>,
        words: impl IntoIterator<Item = &'a str>,
    ) -> Result<i64> {
        let comes_next = |word: &str| {
            self.rest.get(..word.len()).is_some_and(|next| next.eq_ignore_ascii_case(word))
        };
        let (index, word) = (0..)
            .zip(words)
            .find(|(_, word)| comes_next(word))
            .ok_or_else(|| invalid(self.rest, field))?;
        self.rest = &self.rest[word.len()..];
        Ok(index)
    }

    fn take(&mut self, field: Field<'_>, runs_on: bool, after_minus: bool) -> Result<()> {
        let (value, length) = match (field.keyword, digits(field.keyword)) {
            (_, Some(width)) => self.number(field, width, runs_on)?,
            ("MONTH", _) => (self.word(field, MONTH_NAMES)? + 1, 0),
            ("MON", _) => (self.word(field, MONTH_NAMES.map(|name| &name[..3]))? + 1, 0),
            ("AM" | "PM", _) => (self.word(field, ["am", "pm"])?, 0),
            ("DAY", _) => return self.word(field, DAY_NAMES).map(drop),
            ("DY", _) => return self.word(field, DAY_NAMES.map(|name| &name[..3])).map(drop),
            _ => {
                self.offset_is_negative =
                    self.rest.starts_with('-') || after_minus && !self.rest.starts_with('+');
                self.rest = self.rest.strip_prefix(['+', '-']).unwrap_or(self.rest);
                self.number(field, 2, runs_on)?
            }
        };
        self.has_twelve_hours |= matches!(field.keyword, "HH" | "HH12" | "AM" | "PM");
        let (slot, value) = match field.keyword {
            "YY" if length < 4 && (0..100).contains(&value) => {
                (&mut self.year, value + if value < 70 { 2000 } else { 1900 })
            }
            "YY" if length < 4 && value >= 100 => {
                (&mut self.year, value + if value < 520 { 2000 } else { 1000 })
            }
            "YYYY" | "YY" => (&mut self.year, value),
            "MM" | "MON" | "MONTH" => (&mut self.month, value),
            "DD" => (&mut self.day, value),
            "HH" | "HH12" | "HH24" => (&mut self.hour, value),
            "MI" => (&mut self.minute, value),
            "SS" => (&mut self.second, value),
            "AM" | "PM" => (&mut self.afternoon, value),
            "MS" | "US" => {
                self.micros +=
                    value * 10_i64.pow(6 - length.min(if field.keyword == "MS" { 3 } else { 6 }));
                return Ok(());
            }
            fraction if fraction.starts_with("FF") => {
                if Some(length as usize) > digits(fraction) {
                    return Err(SqlError::unsupported(format_args!(
                        "more digits than {fraction} holds"
                    )));
                }
                self.micros += value * 10_i64.pow(6 - length);
                return Ok(());
            }
            zone => {
                let (unit, limit) = if zone == "TZH" { (HOUR, 16) } else { (MINUTE, 60) };
                if !(0..limit).contains(&value) {
                    bail!(
                        INVALID_TIME_ZONE_DISPLACEMENT_VALUE,
                        "time zone displacement out of range"
                    );
                }
                *self.offset.get_or_insert(0) += value * unit;
                return Ok(());
            }
        };
        if *slot != 0 && *slot != value {
            bail!(
                INVALID_DATETIME_FORMAT,
                "conflicting values for \"{}\" field in formatting string",
                field.written
            );
        }
        *slot = value;
        Ok(())
    }

    /// `None` if a field is out of range.
    fn finish(&self) -> Result<Option<i64>> {
        let hour = match self.hour {
            hour if !self.has_twelve_hours => hour,
            hour @ 1..=12 => hour % 12 + 12 * self.afternoon,
            hour => {
                bail!(INVALID_DATETIME_FORMAT, "hour \"{hour}\" is invalid for the 12-hour clock")
            }
        };
        let or_first = |field: i64| if field == 0 { 1 } else { field };
        let date = Civil {
            year: self.year + i64::from(self.year < 0),
            month: or_first(self.month),
            day: or_first(self.day),
        };
        let clock = [
            (hour, 24, HOUR),
            (self.minute, 60, MINUTE),
            (self.second, 60, SECOND),
            (self.micros, SECOND, 1),
        ];
        if !date.is_valid() || clock.iter().any(|(value, limit, _)| !(0..*limit).contains(value)) {
            return Ok(None);
        }
        join(date.days(), clock.iter().map(|(value, _, unit)| value * unit).sum()).map(Some)
    }
}
