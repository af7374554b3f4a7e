//! Reading dates, times and timestamps, in the many ways that people write them. Where the order
//! of a date's fields is in doubt, DateStyle says.

use super::{
    Civil, DAY, DAY_NAMES, HOUR, MINUTE, MONTH_NAMES, SECOND, TimeZone, UNIX_EPOCH, checked_date,
    checked_timestamp, join, split,
};
use crate::integer::{read_plain, split_sign};
use crate::{Context, Result, SqlError, sql_error};

const MAX_BYTES: usize = 256;

pub(crate) fn date(text: &str, context: &Context) -> Result<i32> {
    let fields = Fields::read(text, "date", context)?;
    match fields.special {
        Some(timestamp) => Ok(super::timestamp_to_date(timestamp)),
        None => checked_date(fields.date().map_err(|failure| failure.into_error("date", text))?),
    }
}

pub(crate) fn time(text: &str, context: &Context) -> Result<i64> {
    let fields = Fields::read(text, "time", context)?;
    if fields.has_some_date() || fields.zone.as_ref().is_some_and(|zone| zone.name().contains('/'))
    {
        fields.date().map_err(|failure| failure.into_error("time", text))?;
    }
    fields.time.ok_or_else(|| Failure::Syntax.into_error("time", text))
}

/// The time and its offset. A zone's offset is that of the date, or else of today.
pub(crate) fn zoned_time(text: &str, context: &Context) -> Result<(i64, i64)> {
    let (micros, fields) = (time(text, context)?, Fields::read(text, "time", context)?);
    let zone = fields.zone.as_ref().unwrap_or(&context.time_zone);
    let today = super::timestamp_to_date(zone.to_local(context.transaction_time)?);
    let local = join(fields.date().unwrap_or(today.into()), micros)?;
    Ok((micros, fields.offset.map_or_else(|| zone.to_instant(local).map(|it| local - it), Ok)?))
}

pub(crate) fn timestamp(text: &str, with_zone: bool, context: &Context) -> Result<i64> {
    let kind = if with_zone { "timestamp with time zone" } else { "timestamp" };
    let fields = Fields::read(text, kind, context)?;
    if let Some(timestamp) = fields.special {
        return Ok(timestamp);
    }
    let days = fields.date().map_err(|failure| failure.into_error(kind, text))?;
    let local = join(days, fields.time.unwrap_or(0))?;
    match (fields.offset, &fields.zone) {
        _ if !with_zone => checked_timestamp(Some(local)),
        (Some(offset), _) => checked_timestamp(local.checked_sub(offset)),
        (None, zone) => zone.as_ref().unwrap_or(&context.time_zone).to_instant(local),
    }
}

pub(super) enum Failure {
    Syntax,
    Overflow,
    Displacement,
    Other(SqlError),
}

impl Failure {
    pub fn unsupported(feature: &str) -> Failure {
        Failure::Other(SqlError::unsupported(feature))
    }

    pub fn into_error(self, kind: &str, text: &str) -> SqlError {
        match self {
            Failure::Syntax => sql_error!(
                INVALID_DATETIME_FORMAT,
                "invalid input syntax for type {kind}: \"{text}\""
            ),
            Failure::Overflow => sql_error!(
                DATETIME_FIELD_OVERFLOW,
                "date/time field value out of range: \"{text}\""
            ),
            Failure::Displacement => sql_error!(
                INVALID_TIME_ZONE_DISPLACEMENT_VALUE,
                "time zone displacement out of range: \"{text}\""
            ),
            Failure::Other(error) => error,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Token<'text> {
    /// `12`, `12.5`, `20270101`.
    Number(&'text str),
    /// `12:30`, `12:30:15.5`.
    Time(&'text str),
    /// `2027-01-01`, `1/jan/2027`, and also `europe/paris`.
    Date(&'text str),
    /// `+01`, `-05:30`, and in an interval any number with a sign.
    Offset(&'text str),
    Word(&'text str),
}

/// Splits text in lower case. Spaces and most punctuation only separate.
pub(super) fn tokenize(text: &str) -> Result<Vec<Token<'_>>, Failure> {
    if text.len() > MAX_BYTES {
        return Err(Failure::Syntax);
    }
    let bytes = text.as_bytes();
    let at = |index: usize| bytes.get(index).copied().unwrap_or(0);
    let skip = |from: usize, wanted: &dyn Fn(u8) -> bool| {
        (from..).find(|&index| !wanted(at(index))).unwrap_or(from)
    };
    let digits_and = |from: usize, others: &[u8]| {
        skip(from, &|byte| byte.is_ascii_digit() || others.contains(&byte))
    };
    let letters = |from: usize| skip(from, &|byte| byte.is_ascii_alphabetic());
    let mut tokens = Vec::with_capacity(4);
    let mut start = 0;
    while start < bytes.len() {
        let (kind, end): (fn(_) -> _, usize) = match bytes[start] {
            b'0'..=b'9' => {
                let end = digits_and(start, b"");
                let second_end = digits_and(end + 1, b"");
                match at(end) {
                    b':' => (Token::Time, digits_and(end, b":.")),
                    mark @ (b'-' | b'/' | b'.') if second_end == end + 1 => (
                        Token::Date,
                        skip(end, &|byte| byte.is_ascii_alphanumeric() || byte == mark),
                    ),
                    mark @ (b'-' | b'/' | b'.') if at(second_end) == mark => {
                        (Token::Date, digits_and(end, &[mark]))
                    }
                    b'.' => (Token::Number, second_end),
                    b'-' | b'/' => (Token::Date, second_end),
                    _ => (Token::Number, end),
                }
            }
            b'.' => (Token::Number, digits_and(start + 1, b"")),
            b'a'..=b'z' => {
                let end = letters(start);
                let goes_on = match at(end) {
                    b'-' | b'/' | b'.' => true,
                    b'+' | b'0'..=b'9' => !is_keyword(&text[start..end]),
                    _ => false,
                };
                match goes_on {
                    true => (
                        Token::Date,
                        skip(end, &|byte| {
                            byte.is_ascii_alphanumeric() || b"+-/_.:".contains(&byte)
                        }),
                    ),
                    false => (Token::Word, end),
                }
            }
            b'+' | b'-' => {
                let after_sign = skip(start + 1, &|byte| byte == b' ');
                match at(after_sign) {
                    b'0'..=b'9' => (Token::Offset, digits_and(after_sign, b":.-")),
                    b'a'..=b'z' => (Token::Word, letters(after_sign)),
                    _ => return Err(Failure::Syntax),
                }
            }
            byte if byte.is_ascii_whitespace() || byte.is_ascii_punctuation() => {
                start += 1;
                continue;
            }
            _ => return Err(Failure::Syntax),
        };
        tokens.push(kind(&text[start..end]));
        start = end;
    }
    Ok(tokens)
}

fn is_keyword(word: &str) -> bool {
    matches!(
        word,
        "t" | "j" | "y" | "m" | "d" | "h" | "s" | "mm" | "am" | "pm" | "at" | "on" | "ad" | "bc"
    ) || month_named(word).is_some()
        || is_weekday(word)
}

fn is_short_for(word: &str, name: &str) -> bool {
    word.eq_ignore_ascii_case(name) || word.eq_ignore_ascii_case(&name[..3])
}

fn month_named(word: &str) -> Option<i64> {
    let index = MONTH_NAMES.iter().position(|name| is_short_for(word, name));
    index.or((word == "sept").then_some(8)).map(|index| index as i64 + 1)
}

fn is_weekday(word: &str) -> bool {
    DAY_NAMES.iter().any(|name| is_short_for(word, name))
        || matches!(word, "tues" | "weds" | "thur" | "thurs")
}

/// Of `.5`, or of nothing.
pub(super) fn fraction_micros(fraction: &str) -> Result<i64, Failure> {
    match fraction {
        "" | "." => Ok(0),
        _ => fraction
            .parse::<f64>()
            .map(|seconds| (seconds * 1e6).round_ties_even() as i64)
            .map_err(|_| Failure::Syntax),
    }
}

fn number(digits: &str) -> Result<i64, Failure> {
    if digits.is_empty() || !digits.bytes().all(|byte| byte.is_ascii_digit()) {
        return Err(Failure::Syntax);
    }
    digits.parse::<i32>().map(i64::from).map_err(|_| Failure::Overflow)
}

fn set_once<T>(field: &mut Option<T>, value: T) -> Result<(), Failure> {
    field.replace(value).map_or(Ok(()), |_| Err(Failure::Syntax))
}

#[derive(Default)]
struct Fields {
    year: Option<i64>,
    month: Option<i64>,
    day: Option<i64>,
    day_of_year: Option<i64>,
    time: Option<i64>,
    offset: Option<i64>,
    zone: Option<TimeZone>,
    before_christ: Option<bool>,
    afternoon: Option<bool>,
    /// A word that is the whole timestamp.
    special: Option<i64>,
    order: crate::FieldOrder,
    month_is_named: bool,
    year_is_short: bool,
    /// A run of digits is a time: there was a `T`, or a time is all that is wanted.
    expects_time: bool,
}

impl Fields {
    fn read(text: &str, kind: &str, context: &Context) -> Result<Fields> {
        if let Some(fields) = Fields::as_drivers_write(text.as_bytes()).filter(|_| kind != "time") {
            return Ok(fields);
        }
        let mut fields = Fields {
            expects_time: kind == "time",
            order: context.styles.order,
            ..Fields::default()
        };
        let lower = text.to_ascii_lowercase();
        let outcome = tokenize(&lower).and_then(|tokens| {
            tokens.iter().try_for_each(|token| fields.take(*token, context))?;
            if fields.special.is_some() && tokens.len() > 1 {
                return Err(Failure::Syntax);
            }
            fields.apply_meridian()
        });
        outcome.map(|()| fields).map_err(|failure| failure.into_error(kind, text))
    }

    /// `2027-01-31`, perhaps with `12:30:15.5`, and then perhaps `+01` or `-05:30`. Only the date may yet be out of range.
    fn as_drivers_write(mut text: &[u8]) -> Option<Fields> {
        // So many digits, after one of the marks if there are any.
        let take = |text: &mut &[u8], marks: &[u8], digits: usize, limit: i64| {
            let has_mark = marks.is_empty() || marks.contains(text.split_off_first()?);
            let digits = text.split_off(..digits).filter(|it| has_mark && it[0] != b'-')?;
            read_plain(digits).filter(|&number| number < limit)
        };
        let text = &mut text;
        let (year, month) = (take(text, b"", 4, 10_000)?, take(text, b"-", 2, 100)?);
        let (year, month, day) = (Some(year), Some(month), Some(take(text, b"-", 2, 100)?));
        let mut fields = Fields { year, month, day, ..Fields::default() };
        if text.is_empty() {
            return Some(fields);
        }
        let mut time = take(text, b" T", 2, 24)? * HOUR + take(text, b":", 2, 60)? * MINUTE;
        time += take(text, b":", 2, 60)? * SECOND;
        if let [b'.', rest @ ..] = text {
            let digits = rest.iter().take(6).take_while(|it| it.is_ascii_digit()).count().max(1);
            time += take(text, b".", digits, SECOND)? * 10_i64.pow(6 - digits as u32);
        }
        fields.time = Some(time);
        if let Some(&sign) = text.first() {
            let hours = take(text, b"+-", 2, 16)?;
            let minutes = if text.is_empty() { 0 } else { take(text, b":", 2, 60)? };
            fields.offset =
                Some((hours * HOUR + minutes * MINUTE) * if sign == b'-' { -1 } else { 1 });
        }
        text.is_empty().then_some(fields)
    }

    fn take(&mut self, token: Token<'_>, context: &Context) -> Result<(), Failure> {
        match token {
            Token::Time(clock) => self.take_clock(clock),
            Token::Offset(offset) => self.take_offset(offset),
            Token::Word(word) => self.take_word(word, context),
            Token::Date(text)
                if self.month.is_some() && self.day.is_some()
                    || self.expects_time
                        && (self.time.is_some() || text.starts_with(char::is_alphabetic)) =>
            {
                if !text.starts_with(|first: char| first.is_ascii_digit()) {
                    return self.take_zone(TimeZone::find(text).map_err(Failure::Other)?);
                }
                let (time, offset) = text.split_at(text.find('-').ok_or(Failure::Syntax)?);
                self.take_packed_time(time)?;
                self.take_offset(offset)
            }
            Token::Date(text) => self.take_date(text),
            Token::Number(text) if self.expects_time => self.take_packed_time(text),
            Token::Number(text) if text.contains('.') && !self.has_some_date() => {
                self.take_date(text)
            }
            Token::Number(text) if text.contains('.') || self.has_whole_date() => {
                self.take_packed_time(text)
            }
            Token::Number(text) if text.len() >= 6 && !self.has_some_date() => {
                let (year, rest) = text.split_at(text.len() - 4);
                self.year_is_short = year.len() == 2;
                self.set_date(Civil {
                    year: number(year)?,
                    month: number(&rest[..2])?,
                    day: number(&rest[2..])?,
                })
            }
            Token::Number(text) => self.take_date_number(text),
        }
    }

    fn has_some_date(&self) -> bool {
        self.year.or(self.month).or(self.day).is_some()
    }

    fn has_whole_date(&self) -> bool {
        self.year.and(self.month).and(self.day).is_some()
    }

    fn set_date(&mut self, date: Civil) -> Result<(), Failure> {
        set_once(&mut self.year, date.year)?;
        set_once(&mut self.month, date.month)?;
        set_once(&mut self.day, date.day)
    }

    fn take_date(&mut self, text: &str) -> Result<(), Failure> {
        if self.time.is_some() {
            return Err(Failure::Syntax);
        }
        let parts =
            text.split(|mark: char| !mark.is_ascii_alphanumeric()).filter(|part| !part.is_empty());
        let (names, numbers): (Vec<&str>, Vec<&str>) =
            parts.partition(|part| part.starts_with(char::is_alphabetic));
        for name in names {
            set_once(&mut self.month, month_named(name).ok_or(Failure::Syntax)?)?;
            self.month_is_named = true;
        }
        numbers.into_iter().try_for_each(|digits| self.take_date_number(digits))?;
        if self.has_whole_date() { Ok(()) } else { Err(Failure::Syntax) }
    }

    /// What a number means depends on its length and on the fields so far.
    fn take_date_number(&mut self, digits: &str) -> Result<(), Failure> {
        let value = number(digits)?;
        let is_long = digits.len() > 2;
        match (self.year, self.month, self.day) {
            (Some(_), None, None) if digits.len() == 3 && (1..=366).contains(&value) => {
                (self.month, self.day, self.day_of_year) = (Some(1), Some(1), Some(value));
            }
            (None, None, None) if is_long => self.year = Some(value),
            (None, Some(_), None) if is_long && self.month_is_named => self.year = Some(value),
            (None, None, None) | (None, Some(_), None) if self.order == crate::FieldOrder::Ymd => {
                (self.year, self.year_is_short) = (Some(value), true)
            }
            (None, None, None) if self.order == crate::FieldOrder::Dmy => self.day = Some(value),
            (_, None, _) => self.month = Some(value),
            // What was taken for a short year was the day.
            (Some(day), Some(_), None) if is_long && self.month_is_named && self.year_is_short => {
                (self.day, self.year, self.year_is_short) = (Some(day), Some(value), false)
            }
            (_, Some(_), None) => self.day = Some(value),
            (None, Some(_), Some(_)) => (self.year, self.year_is_short) = (Some(value), !is_long),
            (Some(_), Some(_), Some(_)) => return Err(Failure::Syntax),
        }
        Ok(())
    }

    fn take_clock(&mut self, text: &str) -> Result<(), Failure> {
        let (clock, fraction) = text.split_at(text.find('.').unwrap_or(text.len()));
        let parts = clock.split(':').map(|part| if part.is_empty() { Ok(0) } else { number(part) });
        let (hours, minutes, seconds) = match parts.collect::<Result<Vec<_>, _>>()?[..] {
            [minutes, seconds] if !fraction.is_empty() => (0, minutes, seconds),
            [hours, minutes] => (hours, minutes, 0),
            [hours, minutes, seconds] => (hours, minutes, seconds),
            _ => return Err(Failure::Syntax),
        };
        let time = time_of_day(hours, minutes, seconds * SECOND + fraction_micros(fraction)?);
        set_once(&mut self.time, time.filter(|_| seconds <= 60).ok_or(Failure::Overflow)?)
    }

    /// `0405`, `040506` or `040506.789`.
    fn take_packed_time(&mut self, text: &str) -> Result<(), Failure> {
        match text.find('.').unwrap_or(text.len()) {
            4 => self.take_clock(&format!("{}:{}:0{}", &text[..2], &text[2..4], &text[4..])),
            6 => self.take_clock(&format!("{}:{}:{}", &text[..2], &text[2..4], &text[4..])),
            _ => Err(Failure::Syntax),
        }
    }

    fn take_offset(&mut self, text: &str) -> Result<(), Failure> {
        let (negative, clock) = split_sign(text);
        let clock = clock.trim_start();
        let (hours, minutes, seconds) =
            match clock.split(':').map(number).collect::<Result<Vec<_>, _>>()?[..] {
                [packed] if clock.len() > 2 => (packed / 100, packed % 100, 0),
                [hours] => (hours, 0, 0),
                [hours, minutes] => (hours, minutes, 0),
                [hours, minutes, seconds] => (hours, minutes, seconds),
                _ => return Err(Failure::Syntax),
            };
        if hours > 15 || minutes > 59 || seconds > 59 {
            return Err(Failure::Displacement);
        }
        if self.zone.is_some() {
            return Err(Failure::Syntax);
        }
        let offset = hours * HOUR + minutes * MINUTE + seconds * SECOND;
        set_once(&mut self.offset, if negative { -offset } else { offset })
    }

    fn take_zone(&mut self, zone: TimeZone) -> Result<(), Failure> {
        if self.offset.is_some() { Err(Failure::Syntax) } else { set_once(&mut self.zone, zone) }
    }

    fn take_word(&mut self, word: &str, context: &Context) -> Result<(), Failure> {
        let offset = || context.time_zone.offset_at(context.transaction_time);
        let now = || split(context.transaction_time + offset());
        match word {
            "infinity" | "+infinity" => set_once(&mut self.special, i64::MAX),
            "-infinity" => set_once(&mut self.special, i64::MIN),
            "epoch" => set_once(&mut self.special, UNIX_EPOCH),
            "now" => {
                self.set_date(now().0)?;
                set_once(&mut self.time, now().1)?;
                set_once(&mut self.offset, offset())
            }
            "today" => self.set_date(now().0),
            "tomorrow" => self.set_date(Civil::of(now().0.days() + 1)),
            "yesterday" => self.set_date(Civil::of(now().0.days() - 1)),
            "allballs" => set_once(&mut self.time, 0).and(set_once(&mut self.offset, 0)),
            "am" | "pm" => set_once(&mut self.afternoon, word == "pm"),
            "ad" | "bc" => set_once(&mut self.before_christ, word == "bc"),
            "t" if self.has_whole_date() || self.expects_time => {
                self.expects_time = true;
                Ok(())
            }
            "j" | "jd" | "julian" | "dst" => {
                Err(Failure::unsupported(&format!("\"{word}\" in a date")))
            }
            _ if word == "at" || word == "on" || is_weekday(word) => Ok(()),
            _ => match (
                month_named(word),
                TimeZone::abbreviated(word).or_else(|| TimeZone::named(word)),
            ) {
                (Some(month), _) => self.take_month(month),
                (None, Some(zone)) => self.take_zone(zone),
                (None, None)
                    if TimeZone::could_be_abbreviation(word)
                        && (self.time.is_some() || self.has_whole_date()) =>
                {
                    Err(Failure::unsupported(&format!("time zone abbreviation \"{word}\"")))
                }
                (None, None) => Err(Failure::Syntax),
            },
        }
    }

    fn take_month(&mut self, month: i64) -> Result<(), Failure> {
        // In "8 January", what was taken for the month turns out to be the day.
        if !self.month_is_named && self.day.is_none() {
            self.day = self.month.take_if(|number| (1..=31).contains(number));
        }
        self.month_is_named = true;
        set_once(&mut self.month, month)
    }

    fn apply_meridian(&mut self) -> Result<(), Failure> {
        if let (Some(afternoon), Some(time)) = (self.afternoon, &mut self.time) {
            if *time >= 13 * HOUR {
                return Err(Failure::Overflow);
            }
            *time = *time % (12 * HOUR) + if afternoon { 12 * HOUR } else { 0 };
        }
        Ok(())
    }

    fn date(&self) -> Result<i64, Failure> {
        let within =
            |field: Option<i64>, last| field.is_none_or(|value| (1..=last).contains(&value));
        let before_christ = self.before_christ == Some(true);
        if !within(self.month, 12)
            || !within(self.day, 31)
            || self.year == Some(0) && (before_christ || !self.year_is_short)
        {
            return Err(Failure::Overflow);
        }
        let (Some(year), Some(month), Some(day)) = (self.year, self.month, self.day) else {
            return Err(Failure::Syntax);
        };
        let year = match year {
            _ if before_christ => 1 - year,
            ..70 if self.year_is_short => year + 2000,
            _ if self.year_is_short => year + 1900,
            _ => year,
        };
        let date = Civil { year, month, day };
        if date.is_valid() {
            Ok(date.days() + self.day_of_year.map_or(0, |day| day - 1))
        } else {
            Err(Failure::Overflow)
        }
    }
}

/// Allows a leap second, and 24:00:00.
pub(crate) fn time_of_day(hours: i64, minutes: i64, micros: i64) -> Option<i64> {
    let valid = (0..=24).contains(&hours)
        && (0..60).contains(&minutes)
        && (0..61 * SECOND).contains(&micros);
    valid.then(|| hours * HOUR + minutes * MINUTE + micros).filter(|time| *time <= DAY)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::FieldOrder;

    /// A space before it leaves a text to the tokenizer.
    #[test]
    fn what_drivers_write_is_read_as_the_tokenizer_would() {
        let (mut context, mut quick) = (Context::default(), 0);
        context.time_zone = TimeZone::fixed(-90 * MINUTE).unwrap();
        for order in [FieldOrder::Mdy, FieldOrder::Dmy, FieldOrder::Ymd] {
            context.styles.order = order;
            for whole in ["2024-02-29 23:59:59.1234567-15:30:1", "0001-12-01T00:00:00.5+05:45"] {
                let places = (1..=whole.len()).flat_map(|end| (0..end).map(move |at| (end, at)));
                for ((end, at), other) in
                    places.flat_map(|it| b"01369-+:. T".map(|byte| (it, byte)))
                {
                    let mut text = whole[..end].to_owned();
                    text.replace_range(at..=at, &char::from(other).to_string());
                    let read = |text: &str| {
                        let stamps = [true, false].map(|it| timestamp(text, it, &context));
                        let day = date(text, &context).map_err(|it| it.state);
                        (stamps.map(|it| it.map_err(|it| it.state)), day)
                    };
                    assert_eq!(read(&text), read(&format!(" {text}")), "{text}");
                    quick += usize::from(Fields::as_drivers_write(text.as_bytes()).is_some());
                }
            }
        }
        assert!(quick > 1000, "{quick}");
    }
}
